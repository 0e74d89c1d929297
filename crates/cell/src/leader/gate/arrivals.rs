//! Gateways' requests, between their arrival and their first attempt.
//!
//! ```text
//!   buffers, as they came ── a few requests ──> decode ──> prefetch sessions ──> prefetch objects ──> ready
//! ```
//!
//! A task spends more time waiting for memory than computing. Its objects are known beforehand, from its arguments and from
//! what its kind has used before, so those of a few dozen tasks are asked for together.

use std::collections::VecDeque;
use std::ops::Range;

use smallvec::SmallVec;
use smol_str::SmolStr;
use unzoned_api::Key;
use unzoned_api::host::{Logic, SaltedMap, Value};

use crate::leader::Context;
use crate::leader::objects::Objects;
use crate::request::{Request, RequestRef, Requests, Work};
use crate::state::session::Session;
use crate::wire::errand::Need;
use crate::{GatewayId, Time};

/// Enough for the waits to overlap, and few enough that their objects stay in the processor's cache.
const TASKS_AT_A_TIME: usize = 32;
/// One finished task in this many is learnt from.
const LEARN_EVERY: u32 = 61;
const MAX_OWN_KINDS: usize = 4;

#[derive(Default)]
pub(crate) struct Arrivals {
    /// Each with the time at which it came.
    buffers: VecDeque<(Time, Requests)>,
    /// How much of the first has been decoded.
    read: usize,
    bytes: usize,
    /// Those that a batch has left, which come before the buffers.
    left: VecDeque<(Time, Request)>,
    ready: VecDeque<(Time, Request)>,
    keys: Vec<Key>,
}

/// Where a request starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Arrival {
    buffer: usize,
    at: usize,
}

/// By task name: the kinds of its caller's own objects that it has used.
#[derive(Default)]
pub(crate) struct OwnKinds {
    by_task: SaltedMap<SmolStr, SmallVec<[SmolStr; MAX_OWN_KINDS]>>,
    tasks: u32,
}

impl OwnKinds {
    /// Only a task that exists can touch anything, so the game bounds the table.
    #[inline]
    pub fn learn(&mut self, task: &str, touched: &[Need]) {
        self.tasks = self.tasks.wrapping_add(1);
        if self.tasks.is_multiple_of(LEARN_EVERY) && touched.iter().any(|need| !need.key.is_internal()) {
            let kinds = touched.iter().filter(|need| need.own).map(|need| need.key.kind().into());
            self.by_task.insert(task.into(), kinds.take(MAX_OWN_KINDS).collect());
        }
    }

    /// Adds those of the session's player that these tasks will probably use.
    #[inline]
    pub fn add_keys<'a, 'v>(
        &self,
        tasks: impl Iterator<Item = &'a str>,
        session: impl FnOnce() -> Option<&'v Value>,
        keys: &mut Vec<Key>,
    ) {
        let mut kinds = SmallVec::<[&SmolStr; 8]>::new();
        for kind in tasks.filter_map(|task| self.by_task.get(task)).flatten() {
            if !kinds.contains(&kind) {
                kinds.push(kind);
            }
        }
        if !kinds.is_empty()
            && let Some(identity) = session().and_then(Session::identity_in)
        {
            keys.extend(kinds.iter().map(|kind| Key::new(kind, &identity.account)));
        }
    }
}

impl Arrivals {
    pub fn push(&mut self, now: Time, requests: Requests) {
        self.bytes += requests.size();
        self.buffers.extend((requests.size() > 0).then_some((now, requests)));
    }

    /// Replaces each buffer that has not been begun by what `keep` leaves of it.
    pub fn retain(&mut self, mut keep: impl FnMut(Time, Requests) -> Requests) {
        for (since, requests) in self.buffers.split_off(usize::from(self.read > 0)) {
            self.bytes -= requests.size();
            self.push(since, keep(since, requests));
        }
    }

    /// When the next request came.
    #[inline]
    pub fn since(&self) -> Option<Time> {
        self.ready
            .front()
            .or(self.left.front())
            .map(|(since, _)| *since)
            .or_else(|| self.buffers.front().map(|(since, _)| *since))
    }

    /// Of the requests that have not been decoded.
    pub fn bytes(&self) -> usize {
        self.bytes - self.read
    }

    /// At least this many requests are here, up to `most`.
    pub fn count(&self, most: usize) -> usize {
        let starts = [self.read].into_iter().chain(std::iter::repeat(0));
        let unread = self.buffers.iter().zip(starts).flat_map(|((_, requests), at)| requests.iter_from(at));
        let decoded = self.ready.len() + self.left.len();
        decoded + unread.take(most.saturating_sub(decoded)).count()
    }

    #[inline]
    pub fn pop(
        &mut self,
        cx: &mut Context,
        objects: &mut Objects,
        logic: &dyn Logic,
        own: &OwnKinds,
    ) -> Option<(Time, Request)> {
        if self.ready.is_empty() {
            self.decode();
            self.prefetch(cx, objects, logic, own);
        }
        self.ready.pop_front()
    }

    /// For one that will be refused.
    pub fn pop_unprepared(&mut self) -> Option<(Time, Request)> {
        if self.ready.is_empty() {
            self.decode();
        }
        self.ready.pop_front()
    }

    pub fn has_decoded(&self) -> bool {
        !self.ready.is_empty() || !self.left.is_empty()
    }

    /// When it came, and from where.
    #[inline]
    pub fn origin(&self, Arrival { buffer, .. }: Arrival) -> (Time, GatewayId) {
        (self.buffers[buffer].0, self.buffers[buffer].1.gateway)
    }

    /// What has not been decoded, in shares of about so many bytes. Each stretch of a share has the number of its buffer.
    pub fn shares(&self, bytes: usize) -> impl Iterator<Item = SmallVec<[(usize, Range<usize>); 4]>> {
        let (mut nth, mut at) = (0, self.read);
        std::iter::from_fn(move || {
            let (mut share, mut room) = (SmallVec::new(), bytes.max(1));
            while let Some((_, requests)) = self.buffers.get(nth).filter(|_| room > 0) {
                let end = requests.end_of_part(at, room);
                share.push((nth, at..end));
                room = room.saturating_sub(end - at);
                (nth, at) = if end == requests.size() { (nth + 1, 0) } else { (nth, end) };
            }
            (!share.is_empty()).then_some(share)
        })
    }

    /// The requests in one such stretch.
    #[inline]
    pub fn read(
        &self,
        buffer: usize,
        bytes: Range<usize>,
    ) -> impl Iterator<Item = (Arrival, RequestRef<'_>)> {
        let (mut at, mut requests) = (bytes.start, self.buffers[buffer].1.iter_from(bytes.start));
        std::iter::from_fn(move || {
            let (request, next) = if at < bytes.end { requests.next()? } else { return None };
            Some((Arrival { buffer, at: std::mem::replace(&mut at, next) }, request))
        })
    }

    /// A request, with when it came, and without its first tasks, which are `done`.
    pub fn get(&self, Arrival { buffer, at }: Arrival, done: usize) -> (Time, Request) {
        let (since, requests) = &self.buffers[buffer];
        let (mut request, _) = requests.iter_from(at).next().expect("a lane has read it");
        if let RequestRef::Tasks(_, tasks) = &mut request {
            tasks.take(done).for_each(drop);
        }
        (*since, request.into_owned(requests.gateway))
    }

    /// That is to become a job, though it is about to be skipped.
    pub fn leave(&mut self, arrival: Arrival, done: usize) {
        self.left.extend(Some(self.get(arrival, done)).filter(|(_, request)| request.is_job()));
    }

    pub fn skip_to(&mut self, nth: usize, at: usize) {
        let is_whole = at == self.buffers[nth].1.size();
        self.bytes -=
            self.buffers.drain(..nth + usize::from(is_whole)).map(|(_, it)| it.size()).sum::<usize>();
        self.read = if is_whole { 0 } else { at };
    }

    fn decode(&mut self) {
        if !self.left.is_empty() {
            return self.ready.extend(self.left.drain(..self.left.len().min(TASKS_AT_A_TIME)));
        }
        let mut tasks = 0;
        while let Some((since, requests)) = self.buffers.front() {
            for (request, end) in requests.iter_from(self.read) {
                if tasks >= TASKS_AT_A_TIME {
                    return;
                }
                let request = request.into_owned(requests.gateway);
                tasks += if let Work::Tasks { tasks, .. } = &request.work { tasks.len().max(1) } else { 1 };
                if request.is_job() {
                    self.ready.push_back((*since, request));
                }
                self.read = end;
            }
            (self.bytes, self.read) = (self.bytes - requests.size(), 0);
            self.buffers.pop_front();
        }
    }

    fn prefetch(&mut self, cx: &mut Context, objects: &mut Objects, logic: &dyn Logic, own: &OwnKinds) {
        let requests = self.ready.iter().filter_map(|(_, request)| match &request.work {
            Work::Tasks { session, tasks, .. } => Some((session, tasks)),
            _ => None,
        });
        let keys = &mut self.keys;
        keys.clear();
        for (session, tasks) in requests.clone() {
            keys.push(session.clone());
            tasks.iter().for_each(|task| _ = logic.peek_references(&task.name, &task.args, keys));
        }
        objects.prefetch(cx, keys);
        keys.clear();
        for (session, tasks) in requests {
            let session = || objects.cached(session)?.value()?.as_ref();
            own.add_keys(tasks.iter().map(|task| &*task.name), session, keys);
        }
        objects.prefetch(cx, keys);
    }
}
