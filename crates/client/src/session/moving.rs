//! Following a node's hint to another node, without giving up the old connection until the new one works.
//!
//! ```text
//!   move ──> Connecting ──> Connected ── no task is out: resume ──> Resuming ── opened ──> the spare takes over
//!                └──────────────┴────────── a close, an error or silence ─┴──> the old connection carries on
//! ```
//!
//! Tasks use the old connection until the resume is sent, and then follow right behind it. So the most that a
//! task waits for is the resume's one commit. Pushes come from the old connection until `opened`.

use std::time::Duration;

use smol_str::SmolStr;
use unzoned_protocol::{ClientMessage, MAX_EARLY_TASK_BYTES, ServerMessage};

use super::{Action, Logout, Session, State};
use crate::sending::Sending;

/// A session that always has tasks out moves after this long all the same, and sends them again.
const WAIT_FOR_A_LULL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug)]
pub(super) struct Move {
    cell: u32,
    step: Step,
    since: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Connecting,
    Connected,
    Resuming { has_old_connection: bool },
}

impl Session {
    /// Asks nodes to say where the session would be served sooner, and goes there. Call it before the first poll.
    pub fn follow_hints(&mut self) {
        self.moves = true;
    }

    /// Whether it is the node at the spare connection that owes it something.
    pub fn is_resuming_on_spare(&self) -> bool {
        matches!(self.moving, Some(Move { step: Step::Resuming { .. }, .. }))
    }

    /// The spare connection has been made.
    pub fn handle_spare_connected(&mut self, now: Duration) {
        if let Some(moving @ Move { step: Step::Connecting, .. }) = &mut self.moving {
            (moving.step, moving.since) = (Step::Connected, now);
        }
    }

    /// The spare connection has failed, or could not be made.
    pub fn handle_spare_lost(&mut self, now: Duration) {
        let step = self.moving.map(|moving| moving.step);
        self.drop_spare();
        if let Some(Step::Resuming { has_old_connection }) = step {
            self.state = State::Open { sending: Sending::new(self.tasks.ack(), true) };
            if !has_old_connection {
                self.leave(now);
            }
        }
    }

    /// The node at the spare connection has said something. If this returns true, the spare is the present
    /// connection from now on: drop the old one at once, and pass on nothing more from it.
    #[must_use]
    pub fn handle_spare_message(&mut self, now: Duration, message: ServerMessage) -> bool {
        match message {
            ServerMessage::Opened { next, .. } if self.is_resuming_on_spare() && self.agrees_with(next) => {
                self.lose_old_connection();
                self.moving = None;
                self.actions.push_back(Action::Moved);
                self.ask_for_pushes();
                return true;
            }
            ServerMessage::Busy { seq, retry_after_ms } if self.is_resuming_on_spare() => {
                self.busy(now, seq, Duration::from_millis(retry_after_ms))
            }
            // Even `bad_token`: a token that has expired is no reason to leave a connection that it has opened.
            ServerMessage::Error { .. } | ServerMessage::Superseded { .. } => self.handle_spare_lost(now),
            _ => {}
        }
        false
    }

    pub(super) fn begin_move(&mut self, now: Duration, address: SmolStr, cell: u32) {
        if self.moves && self.moving.is_none() && self.can_send() {
            self.moving = Some(Move { cell, step: Step::Connecting, since: now });
            self.actions.push_back(Action::ConnectSpare { address });
        }
    }

    pub(super) fn advance_move(&mut self, now: Duration) {
        let Some(Move { cell, step, .. }) = self.moving else { return };
        let is_overdue = self.move_wakes_at().is_some_and(|at| now >= at);
        match (step, self.name.clone()) {
            (Step::Connected, _) if self.logout != Logout::Unwanted => self.drop_spare(),
            (Step::Connected, Some(session)) if self.tasks.is_empty() || is_overdue => {
                let step = Step::Resuming { has_old_connection: true };
                self.moving = Some(Move { cell, step, since: now });
                self.state = State::Open { sending: Sending::new(self.tasks.ack(), true) };
                let resume = self.next_resume(session, Some(cell));
                self.actions.push_back(Action::SendSpare(resume));
            }
            _ if is_overdue => self.handle_spare_lost(now),
            _ => {}
        }
    }

    pub(super) fn move_wakes_at(&self) -> Option<Duration> {
        let Move { step, since, .. } = self.moving?;
        Some(since + if step == Step::Connected { WAIT_FOR_A_LULL } else { self.timeouts.silence })
    }

    /// The next task to send behind the resume. A large one would get `busy`, so it waits for `opened`.
    pub(super) fn next_early_task(&mut self, now: Duration) -> Option<Action> {
        let State::Open { sending } = &mut self.state else { return None };
        sending.paused_until.take_if(|until| now >= *until);
        if self.tasks.args_bytes(sending.next)? > MAX_EARLY_TASK_BYTES {
            return None;
        }
        self.next_task(now).map(|task| Action::SendSpare(ClientMessage::Task(task)))
    }

    /// Whether the session is open, and still has the connection that it was opened on.
    pub(super) fn can_send(&self) -> bool {
        let is_between =
            self.moving.is_some_and(|it| it.step == Step::Resuming { has_old_connection: false });
        matches!(self.state, State::Open { .. }) && !is_between
    }

    pub(super) fn lose_old_connection(&mut self) {
        self.actions.retain(|action| !matches!(action, Action::Send(_)));
        self.moving.iter_mut().for_each(|moving| moving.step = Step::Resuming { has_old_connection: false });
    }

    pub(super) fn drop_spare(&mut self) {
        if self.moving.take().is_some() {
            self.actions.retain(|action| !matches!(action, Action::SendSpare(_)));
            self.actions.push_back(Action::DisconnectSpare);
        }
    }
}
