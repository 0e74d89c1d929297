//! A client's decisions: when to connect, what to send, and what to send again. No I/O and no clock.
//!
//! ```text
//!   Down ── Connect ──> Connecting ── open, resume ──> LoggingIn ── opened ──> Open
//!    ^──────────────────────┴──── a close, `unavailable` or silence ──┴─────────┘
//! ```
//!
//! While it is open, it may be `moving` to another node, on a spare connection.

mod moving;
mod tasks;
mod watching;

use std::collections::VecDeque;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use smol_str::SmolStr;
use unzoned_protocol::{ClientMessage, Delivery, Seq, ServerMessage, TAKEOVER_STEP, Task, code};

use self::moving::Move;
use self::tasks::Tasks;
use self::watching::Watches;
use crate::listening::Listening;
use crate::sending::Sending;
use crate::{Answer, Call, Error, Rejection, Reply, Sight, Since, Timeouts};

/// How long the slowest link takes over a byte: 8 kbit/s.
const SLOWEST_BYTE: Duration = Duration::from_millis(1);

/// Counts the tasks that a session has been given, from 1.
pub type Ticket = u64;

/// What a [`Session`] asks its driver to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Connect to the next node, and report with `handle_connected` or `handle_disconnected`.
    Connect,
    /// Drop the connection, or the attempt at one, and pass on nothing more from it.
    Disconnect,
    /// Send this on the present connection.
    Send(ClientMessage),
    /// Make a spare connection to the node at this `host:port`, and report with `handle_spare_connected`. If that
    /// fails, or the address is not one to trust with the token, report with `handle_spare_lost`.
    ConnectSpare { address: SmolStr },
    /// Send this on the spare connection.
    SendSpare(ClientMessage),
    /// Drop the spare connection, or the attempt at one, if there is one.
    DisconnectSpare,
    /// The session has been resumed on what was the spare connection.
    Moved,
    /// The session has been opened or resumed.
    Opened,
    /// For the oldest task that has been neither answered nor withdrawn.
    Answer { seq: Seq, answer: Answer },
    /// This task has expired or been replaced before it was sent. That is its final answer.
    Withdrawn { ticket: Ticket, rejection: Rejection },
    /// Each comes once, in order, across all connections.
    Deliver(Delivery),
    /// Of a watched object. It never goes backwards, across all connections.
    Changed { key: SmolStr, sight: Sight },
    /// For counting only: the task will be sent again.
    Busy { seq: Seq },
    /// The last action. Drop the connection.
    End(Error),
}

/// One session, across all of its connections. `now` is the time since any fixed moment.
#[derive(Debug)]
pub struct Session {
    token: String,
    name: Option<SmolStr>,
    /// The session that it has confirmed, until that is open. Its login may be under way, so no other is opened.
    made: Option<SmolStr>,
    /// Until a node has let it in to a session that another program opened.
    is_taking_over: bool,
    timeouts: Timeouts,
    /// When the present node was last known to be alive.
    alive_at: Duration,
    rng: SmallRng,
    state: State,
    tasks: Tasks,
    /// Connections lost, and nodes left for their silence, since the last answer.
    failures: u32,
    silences: u32,
    /// The number of its last resume. Each is higher than the one before, so that none can undo a later one.
    resumes: u64,
    /// Where the next connection is to listen from, if the session listens.
    listens: Option<Listening>,
    logout: Logout,
    /// Whether it asks nodes where it would be better off.
    moves: bool,
    moving: Option<Move>,
    watches: Watches,
    actions: VecDeque<Action>,
}

#[derive(Debug)]
enum State {
    Down { until: Duration },
    Connecting { since: Duration },
    LoggingIn { since: Duration, resumes: bool },
    Open { sending: Sending },
    Ended,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Logout {
    Unwanted,
    /// It goes once every task has its answer.
    Wanted,
    /// On some connection, so the session may have ended already.
    Sent,
}

impl Session {
    /// A session that has yet to connect. The seed spreads its pauses.
    pub fn new(token: String, timeouts: Timeouts, seed: u64) -> Session {
        let timeouts = timeouts.workable();
        let patience = timeouts.patience + timeouts.patience / 256 * u32::from(seed as u8);
        Session {
            token,
            name: None,
            made: None,
            is_taking_over: false,
            timeouts: Timeouts { patience, ..timeouts },
            alive_at: Duration::ZERO,
            rng: SmallRng::seed_from_u64(seed),
            state: State::Down { until: Duration::ZERO },
            tasks: Tasks::default(),
            failures: 0,
            silences: 0,
            resumes: 0,
            listens: None,
            logout: Logout::Unwanted,
            moves: false,
            moving: None,
            watches: Watches::default(),
            actions: VecDeque::new(),
        }
    }

    /// Takes this session from the program that has it, in place of opening a new one. Call it before the first poll.
    pub fn take_over(&mut self, name: &str) {
        (self.name, self.is_taking_over, self.resumes) = (Some(name.into()), true, TAKEOVER_STEP - 1);
    }

    /// Asks for the account's messages, on this connection and all later ones. A second call does nothing.
    pub fn listen(&mut self, since: Since) {
        let since = Listening::new(since);
        if self.listens.is_none() && self.can_send() {
            self.actions.push_back(Action::Send(since.request()));
        }
        self.listens.get_or_insert(since);
    }

    /// How far it has listened. A later session of the account can go on from there.
    pub fn listened(&self) -> Option<&Since> {
        self.listens.as_ref().map(Listening::since)
    }

    /// The cluster's name for the session, once it has been opened.
    pub fn name(&self) -> Option<&str> {
        self.name.as_deref()
    }

    /// Queues a task, at any time.
    pub fn submit(&mut self, call: Call) -> Ticket {
        self.submit_made_at(call, None)
    }

    /// Its time to live counts from `made_at`, or else from the next poll.
    pub(crate) fn submit_made_at(&mut self, call: Call, made_at: Option<Duration>) -> Ticket {
        let (ticket, replaced) = self.tasks.push(call, made_at);
        self.actions.extend(replaced.map(|(ticket, rejection)| Action::Withdrawn { ticket, rejection }));
        ticket
    }

    /// Ends the session once its tasks have their answers, with [`Error::LoggedOut`]. Submit no more.
    pub fn log_out(&mut self) {
        if self.logout == Logout::Unwanted {
            self.logout = Logout::Wanted;
        }
    }

    /// Whether it has been asked to log out.
    pub fn is_logging_out(&self) -> bool {
        self.logout != Logout::Unwanted
    }

    /// For the connections to come.
    pub fn set_token(&mut self, token: String) {
        self.token = token;
    }

    /// Watches an object, on this connection and all later ones. If it is watched already, its value comes again.
    pub fn watch(&mut self, key: &str) {
        self.actions.retain(|action| !matches!(action, Action::Changed { key: other, .. } if other == key));
        let messages = self.watches.watch(key);
        if self.can_send() {
            self.actions.extend(messages.into_iter().map(Action::Send));
        }
    }

    /// Stops watching the object.
    pub fn unwatch(&mut self, key: &str) {
        if let Some(message) = self.watches.unwatch(key).filter(|_| self.can_send()) {
            self.actions.push_back(Action::Send(message));
        }
    }

    /// How many tasks are waiting for their answers.
    pub fn unanswered(&self) -> usize {
        self.tasks.len()
    }

    /// Whether it has a connection, or is making one.
    pub fn is_connected(&self) -> bool {
        !matches!(self.state, State::Down { .. } | State::Ended)
    }

    /// Whether its node owes it something.
    pub fn is_waiting(&self) -> bool {
        self.gives_up_at().is_some()
    }

    /// The node is alive, though it may have said nothing to this session.
    pub fn handle_sign_of_life(&mut self, now: Duration) {
        self.alive_at = now;
    }

    /// More has come of a frame that is slow to arrive. It may be the answer, or in the answer's way.
    pub fn handle_progress(&mut self, now: Duration) {
        if let State::Open { sending: Sending { owed_since: Some(since), .. } } = &mut self.state {
            *since = now;
        }
    }

    /// Whether the node may be silent only because a large task has yet to reach it, with the pings behind that.
    pub fn may_be_uploading(&self, now: Duration) -> bool {
        self.uploading_until().is_some_and(|until| now < until)
    }

    /// The connection that it asked for has been made.
    pub fn handle_connected(&mut self, now: Duration) {
        if let State::Connecting { .. } = self.state {
            self.state = State::LoggingIn { since: now, resumes: self.name.is_some() };
            let login = match self.name.clone().or_else(|| self.made.clone()) {
                Some(session) => self.next_resume(session, None),
                None => ClientMessage::Open { token: self.token.clone(), moves: self.moves, confirms: true },
            };
            self.actions.push_back(Action::Send(login));
        }
    }

    fn next_resume(&mut self, session: SmolStr, cell: Option<u32>) -> ClientMessage {
        self.resumes += 1;
        let (token, moves, number) = (self.token.clone(), self.moves, self.resumes);
        ClientMessage::Resume { token, session, moves, cell, number }
    }

    /// The connection has failed, or could not be made.
    pub fn handle_disconnected(&mut self, now: Duration) {
        if self.is_resuming_on_spare() {
            return self.lose_old_connection();
        }
        if self.is_connected() {
            self.go_down(now);
        }
    }

    /// The node has said something.
    pub fn handle_message(&mut self, now: Duration, message: ServerMessage) {
        if !matches!(self.state, State::LoggingIn { .. }) && !self.can_send() {
            return;
        }
        match message {
            // Its tasks have gone to the spare connection, so this one has no say in when they are sent.
            ServerMessage::Busy { .. } if self.is_resuming_on_spare() => {}
            ServerMessage::Error { code, .. } if code != code::FORGOTTEN && self.is_resuming_on_spare() => {
                self.handle_disconnected(now)
            }
            ServerMessage::Superseded { .. } if self.is_resuming_on_spare() => self.handle_disconnected(now),
            ServerMessage::Superseded { highest } => self.superseded(now, highest),
            ServerMessage::Move { address, cell } => self.begin_move(now, address, cell),
            ServerMessage::Made { session } => {
                self.made = Some(session);
                self.actions.push_back(Action::Send(ClientMessage::Confirm));
            }
            ServerMessage::Opened { session, next } => self.opened(session, next),
            ServerMessage::Committed { seq, reply } => self.answered(now, seq, Ok(Reply(reply))),
            ServerMessage::Rejected { seq, code, message } => {
                self.answered(now, seq, Err(Rejection { code, message }))
            }
            ServerMessage::Busy { seq, retry_after_ms } => {
                self.busy(now, seq, Duration::from_millis(retry_after_ms))
            }
            ServerMessage::Delivery(delivery) => {
                if let Some(since) = &mut self.listens {
                    since.advance(&delivery);
                    self.actions.push_back(Action::Deliver(delivery));
                }
            }
            ServerMessage::Pong => self.watches.handle_pong(),
            ServerMessage::LoggedOut => self.end_with(Error::LoggedOut),
            ServerMessage::Changed { key, value } => {
                if self.watches.handle_changed(&key) {
                    self.actions.push_back(Action::Changed { key, sight: Ok(value.map(Reply)) });
                }
            }
            ServerMessage::WatchEnded { key, code, message } => {
                if self.watches.handle_ended(now, &key, &code) {
                    self.actions.push_back(Action::Changed { key, sight: Err(Rejection { code, message }) });
                }
            }
            ServerMessage::Error { code, message } => match code.as_str() {
                code::OVER_QUOTA => self.end_with(Error::OverQuota(message)),
                // Nothing is lost with a session that was never open.
                code::UNKNOWN_SESSION if self.made.is_some() => {
                    (self.made, self.resumes) = (None, 0);
                    self.leave(now)
                }
                code::UNKNOWN_SESSION if self.logout == Logout::Sent => self.end_with(Error::LoggedOut),
                code::REFUSED if self.logout != Logout::Sent => self.end_with(Error::Refused(message)),
                code::UNAVAILABLE | code::LOGIN_TIMEOUT | code::TOO_MANY_CONNECTIONS => self.leave(now),
                // Only of a task that was sent twice, and whose answer has come.
                code::FORGOTTEN => {}
                _ => self.end(code, message),
            },
        }
    }

    /// Call this until it returns `None`, after any input and at [`Session::wake_at`].
    pub fn poll(&mut self, now: Duration) -> Option<Action> {
        while let Some((ticket, rejection)) = self.tasks.pop_expired(now) {
            self.withdrawn(ticket, rejection);
        }
        let retries = self.watches.take_retries(now);
        if self.can_send() {
            self.actions.extend(retries.into_iter().map(Action::Send));
        }
        if self.actions.is_empty() {
            self.advance_move(now);
        }
        if self.actions.is_empty() && self.gives_up_at().is_some_and(|at| now >= at) {
            self.silences = self.silences.saturating_add(1);
            self.leave(now);
        }
        if let Some(action) = self.actions.pop_front() {
            crate::release_if_empty(&mut self.actions);
            return Some(action);
        }
        if self.is_resuming_on_spare() {
            return self.next_early_task(now);
        }
        match self.state {
            State::Down { until } if now >= until => {
                self.state = State::Connecting { since: now };
                Some(Action::Connect)
            }
            State::Open { ref mut sending }
                if self.logout != Logout::Unwanted && self.tasks.is_empty() && !sending.has_sent_logout =>
            {
                (self.logout, sending.has_sent_logout, sending.owed_since) = (Logout::Sent, true, Some(now));
                Some(Action::Send(ClientMessage::Logout))
            }
            _ => self.next_task(now).map(|task| Action::Send(ClientMessage::Task(task))),
        }
    }

    /// When it must be polled, if nothing happens before.
    pub fn wake_at(&self) -> Option<Duration> {
        let own = match &self.state {
            State::Down { until } => Some(*until),
            State::Open { sending } => sending.paused_until,
            _ => None,
        };
        own.into_iter()
            .chain(self.gives_up_at())
            .chain(self.move_wakes_at())
            .chain(self.tasks.expires_at())
            .chain(self.watches.retries_at())
            .min()
    }

    fn gives_up_at(&self) -> Option<Duration> {
        let Timeouts { silence, patience, .. } = self.timeouts;
        let doubled = silence * (1 << self.silences.min(2));
        // A resume starts a long task afresh, so it must get longer each time.
        let patience = patience * (1 << self.silences.min(4));
        let (since, silence) = match &self.state {
            // A node that is up accepts a connection at once, however slow its cells are. So a few dead ones are passed
            // quickly, before the link is suspected.
            State::Connecting { since } => (*since, silence * (1 << (self.silences / 3).min(2))),
            State::LoggingIn { since, .. } => (*since, doubled),
            State::Open { .. } if self.is_resuming_on_spare() => return None,
            State::Open { sending } => (sending.owed_since?, doubled),
            State::Down { .. } | State::Ended => return None,
        };
        Some((self.alive_at + silence).min(since + patience).max(since + silence)).max(self.uploading_until())
    }

    /// Nothing shows how far a task has got. So each connection that is lost over it gives the next twice as long, up to
    /// what its size could explain.
    fn uploading_until(&self) -> Option<Duration> {
        let (State::Open { sending }, 1..) = (&self.state, self.failures) else { return None };
        let bytes = self.tasks.args_bytes(self.tasks.ack() + 1)?;
        let doubled = self.timeouts.silence.saturating_mul(1 << self.failures.min(16));
        Some(sending.owed_since? + doubled.min(SLOWEST_BYTE * bytes as u32))
    }

    fn next_task(&mut self, now: Duration) -> Option<Task> {
        let State::Open { sending } = &mut self.state else { return None };
        let seq = sending.take_next(now, self.tasks.ack(), self.tasks.ack() + self.tasks.len() as u64)?;
        Some(self.tasks.send(seq))
    }

    fn opened(&mut self, name: SmolStr, next: Seq) {
        let State::LoggingIn { resumes: resumed, .. } = self.state else { return };
        if std::mem::take(&mut self.is_taking_over) {
            self.tasks.start_at(next);
        }
        if !self.agrees_with(next) {
            return;
        }
        if self.tasks.is_empty() {
            (self.failures, self.silences) = (0, 0);
        }
        let sending = Sending::new(self.tasks.ack(), resumed);
        (self.name, self.made, self.state) = (Some(name), None, State::Open { sending });
        self.actions.push_back(Action::Opened);
        self.ask_for_pushes();
    }

    /// Ends the session unless the cluster's next task is one that it could be.
    fn agrees_with(&mut self, next: Seq) -> bool {
        if next > self.tasks.last_sent() + 1 {
            self.end(code::SUPERSEDED.into(), "somebody else has sent tasks in this session".into());
        } else if next <= self.tasks.ack() {
            let message = format!(
                "task {} was answered, but the cluster says that task {next} is next",
                self.tasks.ack()
            );
            self.end("rolled_back".into(), message);
        }
        !matches!(self.state, State::Ended)
    }

    fn ask_for_pushes(&mut self) {
        self.actions.extend(self.watches.handle_opened().into_iter().map(Action::Send));
        self.actions.extend(self.listens.as_ref().map(|since| Action::Send(since.request())));
    }

    fn answered(&mut self, now: Duration, seq: Seq, answer: Answer) {
        let State::Open { sending } = &mut self.state else { return };
        self.tasks.handle_answer(seq, answer);
        while let Some((seq, answer)) = self.tasks.pop_answered() {
            self.actions.push_back(Action::Answer { seq, answer });
            (self.failures, self.silences) = (0, 0);
            sending.handle_answer(now, !self.tasks.is_empty());
        }
    }

    fn withdrawn(&mut self, ticket: Ticket, rejection: Rejection) {
        self.actions.push_back(Action::Withdrawn { ticket, rejection });
        if let (State::Open { sending }, true) = (&mut self.state, self.tasks.is_empty()) {
            sending.owed_since = None;
        }
    }

    /// Only a takeover may go above a number that is somebody else's.
    fn superseded(&mut self, now: Duration, highest: u64) {
        if self.is_taking_over && highest.checked_add(2 * TAKEOVER_STEP).is_some() {
            self.resumes = highest + TAKEOVER_STEP - 1;
            return self.leave(now);
        }
        // If so, it was a late login on a connection that this client gave up.
        let is_own = match self.state {
            State::LoggingIn { .. } => highest < self.resumes,
            _ => highest <= self.resumes,
        };
        match is_own {
            true => self.leave(now),
            false => {
                self.end(code::SUPERSEDED.into(), "the session has been resumed on another connection".into())
            }
        }
    }

    fn busy(&mut self, now: Duration, seq: Seq, retry_after: Duration) {
        let State::Open { sending } = &mut self.state else { return };
        self.actions.push_back(Action::Busy { seq });
        if self.tasks.ack() < seq && seq < sending.next {
            sending.handle_busy(now, seq, retry_after, &mut self.rng);
        }
    }

    fn leave(&mut self, now: Duration) {
        self.actions.push_back(Action::Disconnect);
        self.handle_disconnected(now);
    }

    fn go_down(&mut self, now: Duration) {
        // What was meant for the old connection must not reach the next.
        self.actions.retain(|action| !matches!(action, Action::Send(_)));
        self.drop_spare();
        let backoff = self.timeouts.max_backoff.min(self.timeouts.min_backoff * (1 << self.failures.min(16)));
        self.failures = self.failures.saturating_add(1);
        self.state = State::Down { until: now + backoff.mul_f64(self.rng.random_range(0.5..1.0)) };
    }

    fn end(&mut self, code: SmolStr, message: String) {
        self.end_with(match self.name {
            Some(_) => Error::SessionLost { code, message },
            None => Error::CannotOpen(format!("{message} ({code})")),
        });
    }

    fn end_with(&mut self, error: Error) {
        self.drop_spare();
        (self.state, self.tasks) = (State::Ended, Tasks::default());
        self.actions.push_back(Action::End(error));
    }
}
