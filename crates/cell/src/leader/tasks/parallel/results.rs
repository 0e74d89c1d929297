//! What a lane hands the leader: all that its requests add to the entry, encoded, and the values for the cache.

use std::ops::Range;

use smallvec::SmallVec;
use smol_str::SmolStr;
use unzoned_api::host::{Logic, Rejection, Value};

use super::Scene;
use super::sizing::Tally;
use super::trial::{Finished, Ordinary, Run, Use};
use crate::leader::commit::{Logged, Write};
use crate::leader::objects::{Place, Snapshot};
use crate::leader::tasks::arrivals::Arrival;
use crate::request::{Committed, Header, Outcome, Response, Responses};
use crate::state::books::Op;
use crate::wire::errand::Need;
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
    /// The requests that are to become jobs, each with how many of its tasks have finished.
    pub left: Vec<(Arrival, usize)>,
    pub samples: Vec<Sample>,
    /// By the names of tasks.
    pub kinds: SmallVec<[(SmolStr, Kind); 8]>,
    pub tally: Tally,
    scratch: Vec<u8>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Kind {
    /// The tasks that have committed, and are not among the samples.
    pub unsampled: u32,
    /// The requests that began with such a task, and committed it.
    pub requests: u32,
    pub conflicted: u32,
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
    pub name: SmolStr,
    pub is_made_up: bool,
    pub count: u8,
    pub caller: SmolStr,
    pub born_us: u64,
    pub touched: Vec<Need>,
    pub rejection: Option<Rejection>,
}

impl Results {
    /// Adds a request that has taken effect.
    #[inline]
    pub fn add(
        &mut self,
        scene: Scene,
        logic: &dyn Logic,
        (arrival, request, run): (Arrival, &mut Ordinary, &Run),
        (uses, finished): (&[Use], &mut [Finished]),
    ) {
        let (since, gateway) = scene.arrivals.origin(arrival);
        let mut path = Path::default();
        path.queued_us = (scene.now.time - since).as_micros().try_into().unwrap_or(u32::MAX);
        (path.is_packed, path.session_bytes) =
            (scene.is_packed, request.session.unacknowledged_bytes() as u32);
        self.tally.conflicted += if run.has_conflicted { run.tasks.len() } else { 0 };
        if finished[run.tasks.start].answer.is_ok() {
            let kind = self.kind(request.tasks[0].name);
            (kind.requests, kind.conflicted) =
                (kind.requests + 1, kind.conflicted + u32::from(run.has_conflicted));
        }
        let start = self.responses.size();
        self.answer(scene, logic, path, request, &mut finished[run.tasks.clone()]);
        match self.gateways.last_mut().filter(|(last, _)| *last == gateway) {
            Some((_, stretch)) => stretch.end = self.responses.size(),
            None => self.gateways.push((gateway, start..self.responses.size())),
        }

        if run.tasks.len() < request.tasks.len() {
            self.left.push((arrival, run.tasks.len()));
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
        for (task, Finished { answer, count, touched }) in tasks.iter().zip(finished) {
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
                    name: task.name.into(),
                    is_made_up: !path.is_of_known_task,
                    count: *count,
                    caller: session.identity.account.clone(),
                    born_us: age.born_us,
                    touched: std::mem::take(touched),
                    rejection: answer.as_ref().err().cloned(),
                });
            } else {
                self.kind(task.name).unsampled += 1;
            }
        }
    }

    #[inline]
    fn log(&mut self, objects: Snapshot, uses: &[Use], at: usize, session: Option<Value>) {
        let Use { place, ref value, .. } = uses[at];
        let (key, entry) = objects.at(place);
        let (old, new) = (entry.value().and_then(Option::as_ref), session.as_ref().or(value.as_ref()));
        let (write, mut logged) = (Write { key, is_borrowed: false, old, new }, entry.logged);
        if let Some(change) = write.change(&mut logged, &mut self.scratch) {
            Op::encode_write(key, change, &mut self.ops);
            self.first_writes.push(FirstWrite { at, place, logged, session });
        }
    }

    #[inline]
    fn kind(&mut self, name: &str) -> &mut Kind {
        let at = self.kinds.iter().position(|(it, _)| it == name).unwrap_or_else(|| {
            self.kinds.push((name.into(), Kind::default()));
            self.kinds.len() - 1
        });
        &mut self.kinds[at].1
    }

    pub fn leave(&mut self, arrival: Arrival) {
        self.tally.left += 1;
        self.left.push((arrival, 0));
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
        self.kinds.clear();
        self.tally = Tally::default();
    }
}
