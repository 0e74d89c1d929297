//! Thousands of sessions on one task, for bots and load tests.
//!
//! A session that sends a few tasks a second has left the processor's cache by its next, so what it costs is the
//! memory that it touches. Here a session lies in one piece, and has no task, channel or timer of its own.

use std::collections::BTreeSet;
use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Wake, Waker};

use futures_util::FutureExt;
use futures_util::task::AtomicWaker;
use tokio::task::coop::unconstrained;
use tokio::time::{Instant, Sleep};
use unzoned_protocol::ClientMessage;

use crate::call::check;
use crate::driver::{Driver, IDLE, Submission, Waiter, Wish};
use crate::lookout::lock;
use crate::watch::Interest;
use crate::{Call, Error, Event, Options};

/// Sessions that behave as a [`Client`](crate::Client)'s does, but only work while the group is [polled](Group::poll).
/// Each is known by its place, which counts from 0 in the order of opening.
pub struct Group {
    seats: Vec<Seat>,
    /// The places to poll next.
    due: Vec<usize>,
    woken: Arc<Woken>,
    /// At most one for each place. An alarm may be early, so that it need not be moved for every task.
    alarms: BTreeSet<(Instant, usize)>,
    bell: Pin<Box<Sleep>>,
    unanswered: Arc<AtomicUsize>,
}

/// One session of a [`Group`].
pub struct Seat {
    driver: Result<Driver, Error>,
    waker: Waker,
    alarm: Option<Instant>,
}

#[derive(Default)]
struct Woken {
    places: Mutex<Vec<usize>>,
    task: AtomicWaker,
}

struct WakesPlace(usize, Arc<Woken>);

impl Wake for WakesPlace {
    fn wake(self: Arc<Self>) {
        lock(&self.1.places).push(self.0);
        self.1.task.wake();
    }
}

impl Default for Group {
    /// It must be made inside a tokio runtime.
    fn default() -> Group {
        let (seats, due, woken, alarms, unanswered) = Default::default();
        Group { seats, due, woken, alarms, bell: Box::pin(tokio::time::sleep(IDLE)), unanswered }
    }
}

impl Group {
    /// Opens a session at the next place. The future has its name, and the one of [`Options::urls`] that opened it.
    pub fn open(
        &mut self,
        options: Options,
    ) -> Result<impl Future<Output = Result<(Arc<str>, usize), Error>> + use<>, Error> {
        let ((driver, opening), place) = (Driver::new(options, self.unanswered.clone())?, self.seats.len());
        let waker = Arc::new(WakesPlace(place, self.woken.clone())).into();
        self.seats.push(Seat { driver: Ok(driver), waker, alarm: None });
        self.due.push(place);
        Ok(opening)
    }

    /// The sessions, by their places.
    pub fn seats(&self) -> &[Seat] {
        &self.seats
    }

    /// The places that the next poll will serve, so that the caller can have their memory fetched side by side.
    pub fn due(&mut self) -> impl Iterator<Item = (usize, &Seat)> {
        self.due.append(&mut lock(&self.woken.places));
        self.due.iter().map(|&place| (place, &self.seats[place]))
    }

    /// How many tasks of all the sessions are waiting for their answers.
    pub fn unanswered(&self) -> usize {
        self.unanswered.load(Ordering::Relaxed)
    }

    /// As [`Client::submit`](crate::Client::submit).
    pub fn submit(&mut self, place: usize, call: Call, tag: u64) -> Result<(), Error> {
        let driver = self.stir(place)?;
        call.check(driver.options.encoding)?;
        if driver.backlog() >= driver.options.max_backlog {
            return Err(Error::Backlog(driver.backlog()));
        }
        driver.submit(Submission::new(call, Waiter::Listener { tag }));
        self.unanswered.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }

    /// As [`Client::follow`](crate::Client::follow).
    pub fn follow(&mut self, place: usize, key: &str) -> Result<(), Error> {
        let driver = self.stir(place)?;
        check(driver.options.encoding, &ClientMessage::Watch { key: key.into() })?;
        driver.handle_wish(Wish::Watch(key.into(), Interest::Listener(true)));
        Ok(())
    }

    /// Sends and receives what it can, and tells the listener of each event, with its session's place. Call it after
    /// the other methods, and whenever `cx` is woken.
    pub fn poll(&mut self, cx: &mut Context<'_>, mut listener: impl FnMut(usize, Event)) {
        self.woken.task.register(cx.waker());
        let (mut due, now) = (std::mem::take(&mut self.due), Instant::now());
        due.append(&mut lock(&self.woken.places));
        while let Some(&(_, place)) = self.alarms.first().filter(|(at, _)| *at <= now) {
            self.alarms.pop_first();
            self.seats[place].alarm = None;
            due.push(place);
        }
        // Tokio lets one task use only a few sockets in a turn.
        let turns = async { due.drain(..).for_each(|place| self.poll_seat(place, &mut listener)) };
        unconstrained(turns).now_or_never();
        self.due = due;
        if let Some(&(at, _)) = self.alarms.first() {
            if at != self.bell.deadline() {
                self.bell.as_mut().reset(at);
            }
            if self.bell.poll_unpin(cx).is_ready() {
                cx.waker().wake_by_ref();
            }
        }
    }

    fn stir(&mut self, place: usize) -> Result<&mut Driver, Error> {
        self.due.push(place);
        self.seats[place].driver.as_mut().map_err(|error| error.clone())
    }

    fn poll_seat(&mut self, place: usize, listener: &mut impl FnMut(usize, Event)) {
        let (seat, listener) = (&mut self.seats[place], &mut |event| listener(place, event));
        let Ok(driver) = &mut seat.driver else { return };
        match driver.poll(&mut Context::from_waker(&seat.waker), listener) {
            Ok(at) if seat.alarm.is_some_and(|alarm| alarm <= at) => {}
            Ok(at) => {
                seat.alarm.replace(at).map(|later| self.alarms.remove(&(later, place)));
                self.alarms.insert((at, place));
            }
            Err(error) => {
                let ended = std::mem::replace(&mut seat.driver, Err(error.clone()));
                ended.into_iter().for_each(|driver| driver.end(&error, listener));
            }
        }
    }
}

impl Seat {
    /// Why the session has ended, if it has.
    pub fn ending(&self) -> Option<&Error> {
        self.driver.as_ref().err()
    }
}
