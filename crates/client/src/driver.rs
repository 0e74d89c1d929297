//! Gives a [`Session`] a socket and a clock, and hands out its answers. A client's own task polls it, or a group.

use std::collections::VecDeque;
use std::fmt::Display;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use smol_str::SmolStr;
use tokio::sync::oneshot;
use tokio::time::Instant;
use unzoned_protocol::{ClientMessage, ServerMessage};

use crate::keep_alive::Step;
use crate::link;
use crate::listening::Listening;
use crate::session::{Action, Session, Ticket};
use crate::watch::{Interest, Watchers};
use crate::wire::{Input, Wire};
use crate::{Answer, Call, Error, Event, Options, Seq};

/// How often a session with nothing to do looks whether anybody still wants it.
pub(crate) const IDLE: Duration = Duration::from_secs(60);

/// The session's name and the index of its first node, or why it was never opened.
pub(crate) type Opened = Result<(Arc<str>, usize), Error>;

/// Where a task's answer goes.
#[derive(Debug)]
pub(crate) enum Waiter {
    Future(oneshot::Sender<Answer>),
    Listener { tag: u64 },
}

/// A task on its way to the session.
#[derive(Debug)]
pub(crate) struct Submission {
    call: Call,
    waiter: Waiter,
    /// When its time to live began, if it has one.
    made_at: Option<Instant>,
}

impl Submission {
    pub fn new(call: Call, waiter: Waiter) -> Submission {
        Submission { made_at: call.time_to_live.map(|_| Instant::now()), call, waiter }
    }
}

/// What a handle asks of the session itself.
#[derive(Debug)]
pub(crate) enum Wish {
    /// The driver drops this when it stops.
    LogOut(oneshot::Sender<()>),
    UseToken(String),
    Watch(SmolStr, Interest),
}

pub(crate) struct Driver {
    pub options: Options,
    session: Session,
    started: Instant,
    wire: Option<Wire>,
    /// The connection that it is moving to, and that node's index among the destinations.
    spare: Option<(Box<Wire>, usize)>,
    /// The index of the URL in use, or of the last one before a move.
    node: usize,
    /// The destination that the present connection goes to, if it was made by a move.
    moved_to: Option<usize>,
    last_failure: String,
    /// One for each of the session's unanswered tasks, in order.
    waiters: VecDeque<(Ticket, Waiter)>,
    /// Whoever submits a task adds one. It is taken off just before the answer is handed out.
    unanswered: Arc<AtomicUsize>,
    watchers: Watchers,
    logouts: Vec<oneshot::Sender<()>>,
    opened: Option<oneshot::Sender<Opened>>,
}

impl Driver {
    pub fn new(
        options: Options,
        unanswered: Arc<AtomicUsize>,
    ) -> Result<(Driver, impl Future<Output = Opened> + use<>), Error> {
        let last = options.urls.len().checked_sub(1);
        let node = last.ok_or_else(|| Error::CannotOpen("give the URL of at least one node".into()))?;
        for url in options.urls.iter().chain(options.destinations()) {
            link::request(url, options.encoding).map_err(Error::CannotOpen)?;
        }
        let (token, name) = (options.token.clone(), options.take_over.as_deref());
        let session = name.unwrap_or_default().into();
        let longest = ClientMessage::Resume { token, session, moves: false, cell: None, number: 1 };
        options.encoding.encode_client(&longest).map_err(|error| Error::CannotOpen(error.message))?;
        let mut session = Session::new(options.token.clone(), options.timeouts, rand::random());
        name.into_iter().for_each(|name| session.take_over(name));
        if options.may_move() {
            session.follow_hints();
        }
        if let Some(since) = &options.listen {
            options
                .encoding
                .encode_client(&Listening::new(since.clone()).request())
                .map_err(|error| Error::CannotOpen(error.message))?;
            session.listen(since.clone());
        }
        let (opened, opening) = oneshot::channel();
        let driver = Driver {
            options,
            session,
            started: Instant::now(),
            wire: None,
            spare: None,
            moved_to: None,
            node,
            last_failure: "no node has answered".into(),
            waiters: VecDeque::new(),
            unanswered,
            watchers: Watchers::default(),
            logouts: Vec::new(),
            opened: Some(opened),
        };
        Ok((driver, async { opening.await.unwrap_or_else(|_| Err(Error::shut_down())) }))
    }

    /// The call must have been [checked](Call::check).
    pub fn submit(&mut self, Submission { call, waiter, made_at }: Submission) {
        let made_at = made_at.map(|at| at - self.started);
        self.waiters.push_back((self.session.submit_made_at(call, made_at), waiter));
    }

    pub fn handle_wish(&mut self, wish: Wish) {
        match wish {
            Wish::UseToken(token) => self.session.set_token(token),
            Wish::Watch(key, interest) => self.watchers.handle_interest(key, interest, &mut self.session),
            Wish::LogOut(until_the_end) => {
                self.logouts.push(until_the_end);
                self.session.log_out();
            }
        }
    }

    pub fn backlog(&self) -> usize {
        self.waiters.len()
    }

    /// Whether it must go on though nobody has a handle any more.
    pub fn is_awaited(&self) -> bool {
        let awaits = |(_, waiter): &(_, _)| matches!(waiter, Waiter::Future(sender) if !sender.is_closed());
        self.session.is_logging_out() || self.waiters.iter().any(awaits)
    }

    /// Futures learn of the end when their senders are dropped, with the rest of the driver.
    pub fn end(self, error: &Error, listener: &mut impl FnMut(Event)) {
        self.opened.into_iter().for_each(|opened| _ = opened.send(Err(error.clone())));
        for (_, waiter) in self.waiters {
            self.unanswered.fetch_sub(1, Ordering::Relaxed);
            if let Waiter::Listener { tag } = waiter {
                listener(Event::Unanswered { tag, error: error.clone() });
            }
        }
    }

    /// Returns when it must be polled again at the latest, or why the session has ended.
    pub fn poll(&mut self, cx: &mut Context<'_>, listener: &mut impl FnMut(Event)) -> Result<Instant, Error> {
        loop {
            // Input comes before timeouts: after a pause of this process, the answers may be there already.
            let had_input = self.take_input(cx);
            let now = self.started.elapsed();
            let mut has_acted = self.heed_lookout(now) | self.keep_alive(now);
            while let Some(action) = self.session.poll(now) {
                has_acted = true;
                self.act(cx, now, action, listener)?;
            }
            if had_input || has_acted {
                continue;
            }
            if let Some((spare, _)) = &mut self.spare {
                spare.visit.set_waiting(self.session.is_resuming_on_spare());
            }
            if let Some(Wire { visit, .. }) = &mut self.wire {
                // Who waits for pushes cannot tell a quiet world from a node that has stopped.
                let awaits_push = !self.watchers.is_empty() || self.session.listened().is_some();
                visit.set_waiting(self.session.is_waiting() || awaits_push);
            }
            let open_by = self.opened.as_ref().map(|_| self.options.open_timeout);
            if open_by.is_some_and(|deadline| now >= deadline) {
                return Err(Error::CannotOpen(self.last_failure.clone()));
            }
            let wakes = [self.session.wake_at(), self.wire.as_ref().and_then(Wire::wake_at), open_by];
            let wake_at = wakes.into_iter().flatten().fold(now + IDLE, Duration::min);
            return Ok(self.started + wake_at);
        }
    }

    /// True if there is now a ping to write.
    fn heed_lookout(&mut self, now: Duration) -> bool {
        if self.spare.take_if(|(spare, _)| spare.visit.is_lost()).is_some() {
            self.session.handle_spare_lost(now);
        }
        let pings_spare = self.spare.as_mut().is_some_and(|(spare, _)| spare.ping_if_asked());
        let Some(wire) = &mut self.wire else { return pings_spare };
        if self.session.may_be_uploading(now) {
            wire.visit.ignore_verdict();
        }
        if wire.visit.is_lost() && (self.options.urls.len() > 1 || self.moved_to.is_some()) {
            self.lose_wire(&"it has stopped answering");
            return pings_spare;
        }
        if wire.visit.is_alive() {
            self.session.handle_sign_of_life(now);
        }
        wire.ping_if_asked() || pings_spare
    }

    /// True if it has done anything.
    fn keep_alive(&mut self, now: Duration) -> bool {
        let has_tasks = self.session.unanswered() > 0;
        let step = self.wire.as_mut().and_then(|wire| wire.keep_alive(now, has_tasks));
        if let Some(Step::Leave) = step {
            self.lose_wire(&"it has answered no ping");
        }
        step.is_some()
    }

    fn lose_wire(&mut self, failure: &dyn Display) {
        let options = &self.options;
        let url = self.moved_to.map_or(&options.urls[self.node], |node| &options.destinations()[node]);
        tracing::debug!(url, %failure, "lost a connection");
        // A node that gave its reason before it closed has made the session leave already.
        if self.session.is_connected() {
            self.last_failure = format!("{url}: {failure}");
        }
        self.wire = None;
        self.session.handle_disconnected(self.started.elapsed());
    }

    /// Takes all that the wires have, so that what is sent in return goes out in one write.
    fn take_input(&mut self, cx: &mut Context<'_>) -> bool {
        let mut had_input = self.take_spare_input(cx);
        while let Some(Poll::Ready(input)) = self.wire.as_mut().map(|wire| wire.poll(cx)) {
            match input {
                Ok(Input::Connected) => self.session.handle_connected(self.started.elapsed()),
                Ok(Input::Message(message)) => {
                    if let ServerMessage::Error { message, .. } = &message {
                        self.last_failure.clone_from(message);
                    }
                    self.session.handle_message(self.started.elapsed(), message);
                }
                Ok(Input::SignOfLife) => {}
                Ok(Input::Progress) => self.session.handle_progress(self.started.elapsed()),
                Err(failure) => self.lose_wire(&failure),
            }
            had_input = true;
        }
        had_input
    }

    fn take_spare_input(&mut self, cx: &mut Context<'_>) -> bool {
        let mut had_input = false;
        while let Some(Poll::Ready(input)) = self.spare.as_mut().map(|(spare, _)| spare.poll(cx)) {
            let now = self.started.elapsed();
            match input {
                Ok(Input::Connected) => self.session.handle_spare_connected(now),
                Ok(Input::Message(message)) => {
                    if self.session.handle_spare_message(now, message) {
                        (self.wire, self.moved_to) =
                            self.spare.take().map(|(spare, node)| (*spare, node)).unzip();
                    }
                }
                Ok(Input::SignOfLife | Input::Progress) => {}
                Err(failure) => {
                    tracing::debug!(%failure, "could not move");
                    self.spare = None;
                    self.session.handle_spare_lost(now);
                }
            }
            had_input = true;
        }
        had_input
    }

    fn connect(&mut self, cx: &Context<'_>) {
        let options @ Options { urls, lookout, .. } = &self.options;
        let left = self.moved_to.take().map_or(&urls[self.node], |node| &options.destinations()[node]);
        // From where it was before any move, so that the players of a lost node scatter as their lists say.
        let others = (1..=urls.len()).map(|step| (self.node + step) % urls.len());
        self.node =
            others.min_by_key(|&node| (urls[node] == *left, lookout.avoids(&urls[node]))).unwrap_or(0);
        self.wire = Some(Wire::connect(cx, &urls[self.node], options));
    }

    /// Returns what to tell the listener.
    fn answer(&mut self, now: Duration, waiter: usize, seq: Seq, answer: Answer) -> Option<Event> {
        self.unanswered.fetch_sub(1, Ordering::Relaxed);
        let (_, waiter) = self.waiters.remove(waiter).expect("each task has a waiter");
        crate::release_if_empty(&mut self.waiters);
        match waiter {
            Waiter::Future(sender) => {
                _ = sender.send(answer);
                None
            }
            Waiter::Listener { tag } => {
                Some(Event::Answered { tag, seq, answer, received_at: (self.started + now).into_std() })
            }
        }
    }

    fn act(
        &mut self,
        cx: &Context<'_>,
        now: Duration,
        action: Action,
        listener: &mut impl FnMut(Event),
    ) -> Result<(), Error> {
        match action {
            Action::Connect => self.connect(cx),
            Action::Disconnect => self.wire = None,
            Action::Send(message) => self.wire.iter_mut().for_each(|wire| wire.send(&message)),
            Action::ConnectSpare { address } => {
                let options = &self.options;
                match options.destination(&address).map(|node| (&options.destinations()[node], node)) {
                    Some((url, node)) if !options.lookout.avoids(url) => {
                        self.spare = Some((Wire::connect(cx, url, options).into(), node))
                    }
                    _ => self.session.handle_spare_lost(now),
                }
            }
            Action::SendSpare(message) => self.spare.iter_mut().for_each(|(spare, _)| spare.send(&message)),
            Action::DisconnectSpare => self.spare = None,
            Action::Moved => self.moved_to.into_iter().for_each(|node| listener(Event::Moved { node })),
            Action::Opened => match self.opened.take() {
                Some(opened) => {
                    _ = opened.send(Ok((self.session.name().unwrap_or_default().into(), self.node)))
                }
                None => listener(Event::Resumed { node: self.node }),
            },
            Action::Answer { seq, answer } => _ = self.answer(now, 0, seq, answer).map(listener),
            Action::Withdrawn { ticket, rejection } => {
                let waiter = self.waiters.partition_point(|&(other, _)| other < ticket);
                self.answer(now, waiter, 0, Err(rejection)).map(listener);
            }
            Action::Deliver(delivery) => {
                listener(Event::Delivered { delivery, received_at: (self.started + now).into_std() });
            }
            Action::Changed { key, sight } => {
                self.watchers
                    .handle_sight(key, sight, (self.started + now).into_std(), &mut self.session)
                    .map(listener);
            }
            Action::Busy { seq } => listener(Event::Busy { seq }),
            Action::End(error) => return Err(error),
        }
        Ok(())
    }
}
