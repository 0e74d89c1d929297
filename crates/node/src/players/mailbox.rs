//! What other threads have for one gateway. They wake it only if it sleeps.

use std::sync::Arc;
use std::thread::{self, Thread};

use mio::{Poll, Token, Waker};
use parking_lot::Mutex;
use smol_str::SmolStr;
use unzoned_cell::packet::LeaderNews;
use unzoned_cell::request::Responses;
use unzoned_cell::{Layout, Time};
use unzoned_gateway::{Addresses, ConnectionId, Note, Verdict};

use super::Arrival;
use crate::clock;
use crate::login::Seat;

/// With this much waiting, responses are dropped. The gateway asks again.
const MAX_BYTES: usize = 128 << 20;
/// No connection has this token: they count from 1.
const WAKER: Token = Token(0);

pub enum Mail {
    Connection(Arrival),
    Verdict(ConnectionId, Verdict, Option<Seat<SmolStr>>),
    Responses(Responses),
    Note(Note),
    News(LeaderNews),
    Layout(Arc<Layout>),
    Addresses(Addresses),
    CutOff(bool),
    Leaving(bool),
    Unsteady(bool),
}

pub struct Mailbox {
    state: Mutex<State>,
    waker: Waker,
}

#[derive(Default)]
struct State {
    mail: Vec<Mail>,
    bytes: usize,
    asleep: bool,
    /// Its thread is parked between two rounds, and wants mail that comes before this time.
    parked: Option<(Thread, Time)>,
}

impl Mailbox {
    /// With the poll that its gateway is to sleep in.
    pub fn new() -> std::io::Result<(Arc<Mailbox>, Poll)> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), WAKER)?;
        Ok((Arc::new(Mailbox { state: Mutex::default(), waker }), poll))
    }

    pub fn push_connection(&self, arrival: Arrival) {
        self.push(Mail::Connection(arrival), None);
    }

    pub fn push_verdict(&self, id: ConnectionId, verdict: Verdict, seat: Option<Seat<SmolStr>>) {
        self.push(Mail::Verdict(id, verdict, seat), None);
    }

    /// False if they were dropped.
    pub fn push_responses(&self, responses: Responses, bytes: usize) -> bool {
        let bytes = bytes + size_of::<Mail>();
        self.push(Mail::Responses(responses), Some(bytes))
    }

    /// Each subscription to a live query has at most one a tick.
    pub fn push_note(&self, note: Note) {
        self.push(Mail::Note(note), None);
    }

    pub fn push_news(&self, news: LeaderNews) {
        self.push(Mail::News(news), Some(size_of::<Mail>()));
    }

    pub fn push_layout(&self, layout: Arc<Layout>) {
        self.push(Mail::Layout(layout), None);
    }

    pub fn push_addresses(&self, addresses: Addresses) {
        self.push(Mail::Addresses(addresses), None);
    }

    pub fn push_cut_off(&self, is_cut_off: bool) {
        self.push(Mail::CutOff(is_cut_off), None);
    }

    pub fn push_unsteady(&self, is_unsteady: bool) {
        self.push(Mail::Unsteady(is_unsteady), None);
    }

    pub fn push_leaving(&self, is_leaving: bool) {
        self.push(Mail::Leaving(is_leaving), None);
    }

    /// Mail without `bytes` is never dropped.
    fn push(&self, mail: Mail, bytes: Option<usize>) -> bool {
        let mut state = self.state.lock();
        if bytes.is_some() && state.bytes >= MAX_BYTES {
            return false;
        }
        state.bytes += bytes.unwrap_or(0);
        state.mail.push(mail);
        let asleep = std::mem::take(&mut state.asleep);
        let parked = state.parked.take();
        drop(state);
        parked.filter(|(_, until)| clock::time() < *until).inspect(|(thread, _)| thread.unpark());
        if asleep {
            self.wake();
        }
        true
    }

    pub(super) fn wake(&self) {
        self.waker.wake().expect("a waker outlives its users");
    }

    /// Whether the gateway may sleep. If so, the next mail wakes it.
    pub(super) fn doze(&self) -> bool {
        let mut state = self.state.lock();
        state.asleep = state.mail.is_empty();
        state.asleep
    }

    /// Whether there is any. If not, the first to come before `until` unparks this thread.
    pub(super) fn expect_mail(&self, until: Time) -> bool {
        let mut state = self.state.lock();
        state.parked = state.mail.is_empty().then(|| (thread::current(), until));
        state.parked.is_none()
    }

    /// Moves all mail into `batch`.
    pub(super) fn take(&self, batch: &mut Vec<Mail>) {
        let mut state = self.state.lock();
        batch.append(&mut state.mail);
        (state.bytes, state.asleep, state.parked) = (0, false, None);
    }
}
