//! The kinds of work, and the one function that runs them.

use rand::rngs::SmallRng;
use unzoned_api::Key;
use unzoned_api::host::Logic;

use super::deeds::Deeds;
use super::order::Order;
use super::outcome::{Go, Halt, Outcome, Rest};
use super::scene::Scene;
use super::serving::{Asker, Serving};
use super::txn::Txn;
use super::uses::Uses;
use super::{alarms, reads};
use crate::leader::Stopwatch;
use crate::leader::route::job::Job;
use crate::request::{Connection, Header, Tasks};
use crate::wire::errand::{Age, Errand};
use crate::wire::mail::Read;
use crate::wire::path::Step;
use crate::{GatewayId, Path, Time};

#[derive(Clone)]
pub(crate) enum Work<'a> {
    /// A player's tasks, where they lie in a gateway's buffer.
    Arrival {
        since: Time,
        gateway: GatewayId,
        session: Key,
        header: Header<'a>,
        tasks: Tasks<'a>,
    },
    Job(&'a Job),
    Read(&'a Read),
}

/// What a lane's runs share.
pub(crate) struct Desk<'a> {
    pub scene: &'a Scene<'a>,
    /// The game, as this thread must run it.
    pub logic: &'a dyn Logic,
    pub uses: &'a mut Uses,
    pub deeds: &'a mut Deeds,
    pub rng: SmallRng,
    /// The next run is to get through so many of its request's tasks, however long that takes.
    pub owed: usize,
}

impl Work<'_> {
    /// Runs it on the snapshot, or after all that is in the `order`. A request starts no further task once the stopwatch is up.
    #[inline]
    pub fn run(&self, desk: &mut Desk, order: Option<&Order>, stopwatch: &Stopwatch) -> Outcome {
        let &mut Desk { scene, logic, ref mut uses, ref mut deeds, ref mut rng, ref mut owed } = desk;
        let (mut path, first_turn) = (Path::default(), &scene.first_turn);
        let (age, turn) = match *self {
            Work::Arrival { since, header, .. } => {
                path.enter(since, Step::Queued);
                (Age::of(header.born_us, scene.now, scene.objects.here()), first_turn)
            }
            Work::Job(job) => {
                path = job.path;
                (job.age, &job.turn)
            }
            Work::Read(_) => (Age::OLDEST, first_turn),
        };
        let go = Go { seq: turn.seq, minted: turn.luck.minted.clone(), ..Go::default() };
        let (txn, outcome) = (Txn::new(scene, order, (uses, deeds), age), Outcome::default());
        let owed = std::mem::take(owed);
        let mut serving = Serving { scene, logic, stopwatch, owed, rng, txn, turn, go, path, outcome };
        let result = match self {
            Work::Arrival { gateway, session, header, tasks, .. } => {
                let connection = Connection { gateway: *gateway, number: header.connection };
                let asker = Asker { connection, ticket: header.ticket };
                serving.serve_tasks(asker, session, (header.epoch, header.ack), tasks.clone())
            }
            Work::Job(job) => match &job.errand {
                Errand::Request(request) => serving.serve(request),
                Errand::Alarm { alarm, is_early: true, .. } => alarms::answer_early(&mut serving, alarm),
                Errand::Alarm { alarm, set_by, .. } => alarms::answer(&mut serving, alarm, *set_by),
                Errand::Begin => alarms::begin(&mut serving).map_err(Halt::Needs),
            },
            Work::Read(read) => reads::serve(&mut serving, read),
        };
        let Serving { go, path, outcome, .. } = serving;
        Outcome { rest: result.err().map(|halt| Box::new(Rest { halt, go, path })), ..outcome }
    }

    /// The name of a player's next task.
    #[inline]
    pub fn task_name(&self) -> Option<&str> {
        match self {
            Work::Arrival { tasks, .. } => tasks.clone().next().map(|task| task.name),
            Work::Job(job) => job.errand.next_task().map(|task| &*task.name),
            Work::Read(_) => None,
        }
    }
}
