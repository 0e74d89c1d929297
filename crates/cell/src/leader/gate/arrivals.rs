//! Gateways' requests, between their arrival and their first run. Lanes read them where they lie.

use std::collections::VecDeque;
use std::ops::Range;

use smallvec::SmallVec;

use crate::request::{Request, RequestRef, Requests};
use crate::{GatewayId, Time};

#[derive(Default)]
pub(crate) struct Arrivals {
    /// Each with the time at which it came.
    buffers: VecDeque<(Time, Requests)>,
    /// How much of the first has been decoded.
    read: usize,
    bytes: usize,
    /// Those that a batch has left, which come before the buffers.
    left: VecDeque<(Time, Request)>,
}

/// Where a request starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Arrival {
    buffer: usize,
    at: usize,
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
        self.left.front().map(|(since, _)| *since).or_else(|| self.buffers.front().map(|(since, _)| *since))
    }

    /// Of the requests that have not been decoded.
    pub fn bytes(&self) -> usize {
        self.bytes - self.read
    }

    /// At least this many requests are here, up to `most`.
    pub fn count(&self, most: usize) -> usize {
        let starts = [self.read].into_iter().chain(std::iter::repeat(0));
        let unread = self.buffers.iter().zip(starts).flat_map(|((_, requests), at)| requests.iter_from(at));
        let decoded = self.left.len();
        decoded + unread.take(most.saturating_sub(decoded)).count()
    }

    /// The next of those that a batch has left.
    pub fn pop_left(&mut self) -> Option<(Time, Request)> {
        self.left.pop_front()
    }

    /// The next of all, for one that will be refused.
    pub fn pop(&mut self) -> Option<(Time, Request)> {
        while self.left.is_empty() {
            let (since, requests) = self.buffers.front()?;
            let next = requests.iter_from(self.read).next();
            let end = next.as_ref().map_or(requests.size(), |&(_, end)| end);
            let request = next.map(|(request, _)| request.into_owned(requests.gateway));
            self.left.extend(request.filter(Request::is_job).map(|request| (*since, request)));
            self.skip_to(0, end);
        }
        self.left.pop_front()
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
    pub fn leave(&mut self, arrival: Arrival) {
        self.left.extend(Some(self.get(arrival, 0)).filter(|(_, request)| request.is_job()));
    }

    pub fn skip_to(&mut self, nth: usize, at: usize) {
        let is_whole = at == self.buffers[nth].1.size();
        self.bytes -=
            self.buffers.drain(..nth + usize::from(is_whole)).map(|(_, it)| it.size()).sum::<usize>();
        self.read = if is_whole { 0 } else { at };
    }
}
