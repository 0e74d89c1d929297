//! What a lane hands the leader: all that its requests add to the entry, encoded, and the values for the cache.

use std::ops::Range;
use std::time::Duration;

use smallvec::SmallVec;
use smol_str::SmolStr;
use unzoned_api::host::{Logic, Rejection, Value};

use super::sizing::Tally;
use super::trial::{Finished, Lack, Ordinary, Run, Use};
use super::{Scene, Source};
use crate::leader::commit::{Logged, Write};
use crate::leader::objects::{Place, Placed, Snapshot};
use crate::leader::route::waiting::JobId;
use crate::request::{Committed, Header, Outcome, Response, Responses};
use crate::state::books::Op;
use crate::wire::errand::{Errand, Need};
use crate::wire::path::Step;
use crate::{GatewayId, Path};

#[derive(Default)]
pub(super) struct Results {
    /// That of the lane's first use, in the batch's [order](super::order).
    pub first_number: u64,
    /// Those of the objects that no earlier request of the batch has written.
    pub ops: Vec<u8>,
    pub first_writes: Vec<FirstWrite>,
    /// The other writes, as places among the lane's uses.
    pub later_writes: Vec<usize>,
    pub responses: Responses,
    /// Each with its stretch of the responses.
    pub gateways: Vec<(GatewayId, Range<usize>)>,
    /// The first writes to loans, which the books must see.
    pub loan_changes: Vec<Op>,
    /// The jobs, and the requests that are to become jobs.
    pub left: Vec<Left>,
    pub samples: Vec<Sample>,
    pub kinds: Kinds,
    pub tally: Tally,
    scratch: Vec<u8>,
}

/// By the names of tasks.
#[derive(Default)]
pub(super) struct Kinds(pub SmallVec<[(SmolStr, Kind); 8]>);

impl Kinds {
    #[inline]
    pub fn of(&mut self, name: &str) -> &mut Kind {
        let at = self.0.iter().position(|(it, _)| it == name).unwrap_or_else(|| {
            self.0.push((name.into(), Kind::default()));
            self.0.len() - 1
        });
        &mut self.0[at].1
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct Kind {
    /// The tasks that have committed, and are not among the samples.
    pub unsampled: u32,
    /// The requests that began with such a task, and committed it.
    pub requests: u32,
    pub conflicted: u32,
}

pub(super) struct Left {
    pub source: Source,
    /// How many of its tasks have finished.
    pub done: usize,
    pub lack: Option<Box<Lack>>,
}

pub(super) struct FirstWrite {
    /// Among the lane's uses.
    pub at: usize,
    pub place: Place,
    pub logged: Logged,
    /// The value, if it is a session's. Once that is in the cache, this is the old one.
    pub session: Option<Value>,
}

/// A task that placement or the diary is to look at.
pub(super) struct Sample {
    /// Its job, if it has waited as one.
    pub job: Option<JobId>,
    pub name: SmolStr,
    pub is_made_up: bool,
    pub count: u8,
    pub caller: SmolStr,
    pub born_us: u64,
    pub touched: Vec<Need>,
    pub took: Duration,
    pub rejection: Option<Rejection>,
}

impl Results {
    /// Adds a request that has taken effect.
    #[inline]
    pub fn add(
        &mut self,
        scene: Scene,
        logic: &dyn Logic,
        (request, run): (&mut Ordinary, &Run),
        (uses, finished): (&[Use], &mut [Finished]),
    ) {
        let (gateway, mut path) = origin(scene, request.source);
        path.end(scene.now.time);
        (path.is_packed, path.session_bytes) =
            (scene.is_packed, request.session.unacknowledged_bytes() as u32);
        self.tally.conflicted += if run.has_conflicted { run.tasks.len() } else { 0 };
        if finished[run.tasks.start].answer.is_ok() {
            let kind = self.kinds.of(request.tasks[0].name);
            (kind.requests, kind.conflicted) =
                (kind.requests + 1, kind.conflicted + u32::from(run.has_conflicted));
        }
        let start = self.responses.size();
        self.answer(scene, logic, path, request, &mut finished[run.tasks.clone()]);
        match self.gateways.last_mut().filter(|(last, _)| *last == gateway) {
            Some((_, stretch)) => stretch.end = self.responses.size(),
            None => self.gateways.push((gateway, start..self.responses.size())),
        }

        if run.tasks.len() < request.tasks.len() || request.source.job().is_some() {
            self.left.push(Left { source: request.source, done: run.tasks.len(), lack: None });
        }
        request.session.note_use(scene.now);
        self.log(scene.objects, uses, run.uses.start, Some(request.session.to_value()));
        for at in run.uses.clone().filter(|&at| uses[at].value.is_some()) {
            if uses[at].is_first {
                self.log(scene.objects, uses, at, None)
            } else {
                self.later_writes.push(at)
            }
        }
    }

    #[inline]
    fn answer(
        &mut self,
        scene: Scene,
        logic: &dyn Logic,
        mut path: Path,
        request: &mut Ordinary,
        finished: &mut [Finished],
    ) {
        let Ordinary { header: Header { connection, ticket, ack, .. }, tasks, ref mut session, age, .. } =
            *request;
        session.acknowledge(ack);
        for (task, Finished { answer, count, touched, took }) in tasks.iter().zip(finished) {
            let (session_at, seq) = (scene.here, task.seq);
            path.is_of_known_task = answer.is_ok() || logic.has_task(task.name);
            if let Ok(reply) = answer {
                self.tally.committed += 1;
                self.responses.push_committed(Committed { connection, ticket, session_at, seq, path, reply });
            } else {
                self.tally.rejected += 1;
                let outcome = Outcome::Finished { seq, answer: answer.clone() };
                self.responses.push(&Response { connection, ticket, session_at, outcome, path });
            }
            path.session_bytes = 0;
            session.finish(answer);
            if !touched.is_empty() {
                self.samples.push(Sample {
                    job: request.source.job().filter(|_| seq == tasks[0].seq),
                    name: task.name.into(),
                    is_made_up: !path.is_of_known_task,
                    count: *count,
                    caller: session.identity.account.clone(),
                    born_us: age.born_us,
                    touched: std::mem::take(touched),
                    took: *took,
                    rejection: answer.as_ref().err().cloned(),
                });
            } else {
                self.kinds.of(task.name).unsampled += 1;
            }
        }
    }

    #[inline]
    fn log(&mut self, objects: Snapshot, uses: &[Use], at: usize, session: Option<Value>) {
        let Use { place, ref value, .. } = uses[at];
        let Placed { key, value: old, logged: &(mut logged), is_borrowed, .. } = objects.at(place);
        let write = Write { key, is_borrowed, old, new: session.as_ref().or(value.as_ref()) };
        if let Some(change) = write.change(&mut logged, &mut self.scratch) {
            match is_borrowed {
                true => self.loan_changes.push(Op::WriteBorrowed { key: key.clone(), change: change.into() }),
                false => Op::encode_write(key, change, &mut self.ops),
            }
            self.first_writes.push(FirstWrite { at, place, logged, session });
        }
    }

    pub fn leave(&mut self, source: Source, lack: Option<Box<Lack>>) {
        self.tally.left += 1;
        self.tally.lacking += usize::from(lack.is_some());
        self.left.push(Left { source, done: 0, lack });
    }

    pub fn old_sessions(&self) -> impl Iterator<Item = &Value> {
        self.first_writes.iter().filter_map(|it| it.session.as_ref())
    }

    pub fn clear(&mut self) {
        self.ops.clear();
        self.first_writes.clear();
        self.later_writes.clear();
        self.responses.truncate(0);
        self.gateways.clear();
        self.left.clear();
        self.samples.clear();
        self.kinds.0.clear();
        self.tally = Tally::default();
    }
}

#[inline]
pub(super) fn origin(scene: Scene, source: Source) -> (GatewayId, Path) {
    match source {
        Source::Arrival(arrival) => {
            let ((since, gateway), mut path) = (scene.arrivals.origin(arrival), Path::default());
            path.enter(since, Step::Queued);
            (gateway, path)
        }
        Source::Job(id) => match scene.waiting.job(id).map(|job| (&job.errand, job.path)) {
            Some((Errand::Request(request), path)) => (request.connection.gateway, path),
            _ => unreachable!("a lane has its request"),
        },
    }
}
