//! What a connection makes of the cells' responses.

use unzoned_protocol::{ServerMessage, code};
use unzoned_wire::request::{Outcome, Response, Seq};
use unzoned_wire::{Now, Time};

use super::{Confirmation, Connection, Phase};
use crate::context::Context;
use crate::limiter::Promptness;
use crate::line::{Fate, Line};
use crate::pause::RETRY_AFTER;
use crate::session::Session;
use crate::{Event, Pace, ToClient};

/// How long after a cell's refusal the gateway sends nothing early, and advises no move if a player is told of it.
const UNSETTLED_FOR: std::time::Duration = std::time::Duration::from_secs(1);

impl Connection {
    pub fn handle_response(&mut self, now: Now, response: Response, context: &mut Context) {
        let Response { ticket, session_at, outcome, path, .. } = response;
        // Hints are taken only from the request in flight. An earlier one's may even be of another session.
        let asked = self.flight.as_ref().and_then(|flight| flight.copy(ticket));
        if let Some(copy) = asked {
            context.cells.heard(now.time, copy.cell, copy.at);
            if let Phase::Open(session) = &mut self.phase {
                session.at = session_at;
            }
        }
        if let Phase::Open(session) = &mut self.phase {
            session.charge_for_size(path.session_bytes as usize, &context.config);
        }
        // A late answer to earlier tasks must not pass for the answer to a keep-alive.
        let may_land = asked.is_some() || self.has_tasks_out();
        let is_logging_out = matches!(&self.phase, Phase::Open(session) if session.is_logging_out());
        let made = match &self.phase {
            Phase::Opening { is_new: true, resumes, .. } => resumes.as_ref(),
            _ => None,
        };
        match outcome {
            // Another copy of the `open` has reached a build without hooks.
            Outcome::Opened { session, .. } if made.is_some_and(|made| *made != session) => {}
            Outcome::Opened { session: key, epoch, next, heartbeat } => {
                let (line, keep_alive_at) = (Line::new(next), now.time);
                let mut session = Session {
                    key,
                    epoch,
                    at: session_at,
                    line,
                    keep_alive_at,
                    heartbeat,
                    is_leaving: false,
                    promptness: Promptness::Queued,
                    pace: None,
                };
                session.touch(now.time, &context.config);
                self.opened(now, session, next, context);
            }
            Outcome::Made { session } => {
                if let (Phase::Opening { resumes: resumes @ None, confirmation, .. }, Some(flight)) =
                    (&mut self.phase, &mut self.flight)
                {
                    if *confirmation == Confirmation::Promised {
                        context.say(self.id, ServerMessage::Made { session: session.name().into() });
                        *confirmation =
                            Confirmation::Awaited { until: now.time + context.config.login_timeout };
                        self.flight = None;
                    } else {
                        flight.hurry(now.time);
                    }
                    *resumes = Some(session);
                }
            }
            Outcome::Refused { message } => self.close(code::REFUSED, message, context),
            Outcome::Dropped => {
                let message = "the session heard nothing from this connection for too long; resume it";
                self.close(code::UNAVAILABLE, message, context);
            }
            Outcome::LoggedOut => self.logged_out(context),
            // An earlier copy has ended it.
            Outcome::UnknownSession if is_logging_out => self.logged_out(context),
            // A client that has confirmed it opens another only when it hears that this one is gone.
            Outcome::UnknownSession
                if matches!(
                    self.phase,
                    Phase::Opening { is_new: true, confirmation: Confirmation::Needless, .. }
                ) =>
            {
                self.close(code::UNAVAILABLE, "the login took too long; try again", context);
            }
            Outcome::Busy { .. } if is_logging_out => {
                return self.flight.iter_mut().for_each(|flight| flight.hurry(now.time + 2 * RETRY_AFTER));
            }
            Outcome::Finished { seq, answer } => {
                self.settled(now, seq, Fate::Finished(answer, path), context)
            }
            Outcome::Forgotten { seq } => self.settled(now, seq, Fate::Forgotten, context),
            Outcome::Busy { seq } if asked.is_some() => self.refused(now.time, ticket, seq, context),
            Outcome::Alive if asked.is_some() => {
                self.flight.iter_mut().for_each(|flight| flight.progressed_at = now.time)
            }
            Outcome::Busy { .. }
            | Outcome::Alive
            | Outcome::Verdict(_)
            | Outcome::Push(_)
            | Outcome::Ran(_) => {}
            Outcome::Superseded { highest } => {
                context.counters.count(Event::Errors);
                context.say(self.id, ServerMessage::Superseded { highest });
                self.hang_up(context);
            }
            Outcome::UnknownSession => {
                let message =
                    "the session has expired, never existed, or is another account's; open a new one";
                self.close(code::UNKNOWN_SESSION, message, context);
            }
        }
        if let Phase::Open(session) = &mut self.phase
            && may_land
            && !session.line.is_flying()
        {
            self.flight = None;
            session.line.shrink();
        }
    }

    fn logged_out(&mut self, context: &mut Context) {
        context.say(self.id, ServerMessage::LoggedOut);
        context.clients.push((self.id, ToClient::Close));
        (self.phase, self.flight) = (Phase::Closed(None), None);
    }

    fn opened(&mut self, now: Now, mut session: Session, next: Seq, context: &mut Context) {
        // A later copy of the resume may have taken the session back from a connection that was told that this one
        // would run nothing more. So the first epoch is kept.
        let Phase::Opening { identity: Some(identity), is_new, early, .. } = &mut self.phase else { return };
        session.pace = (!identity.operator).then(Pace::default);
        context.counters.count(if *is_new { Event::SessionsOpened } else { Event::SessionsResumed });
        context.say(self.id, ServerMessage::Opened { session: session.key.name().into(), next });
        let early = std::mem::take(early);
        (self.phase, self.flight) = (Phase::Open(session), None);
        for task in early {
            self.handle_task(now, task, context);
        }
    }

    fn settled(&mut self, now: Now, seq: Seq, fate: Fate, context: &mut Context) {
        let (Phase::Open(session), Some(flight)) = (&mut self.phase, &mut self.flight) else { return };
        let path = if let Fate::Finished(_, path) = fate { path } else { Default::default() };
        if session.line.settle(seq, fate) {
            if let Some(latency) = flight.progressed(now.time, context.resend_after()) {
                context.limiter.sample(now.time, latency, &path, context.load);
            }
            session.answer(now, self.id, context);
            session.line.oldest().into_iter().for_each(|next| flight.go_on_from(next.task.seq, next.born_us));
        }
    }

    fn refused(&mut self, now: Time, ticket: u32, seq: Seq, context: &mut Context) {
        let Some(flight) = &mut self.flight else { return };
        context.calm_from = now + UNSETTLED_FOR;
        let was_early = flight.copy(ticket).is_some_and(|copy| copy.is_early);
        match (&mut self.phase, flight.refused(ticket, seq)) {
            (Phase::Open(session), Some((from, is_whole))) => {
                // If another request may yet run some of these tasks, `busy` could be a lie. The resends carry on.
                context.counters.add(Event::BusyWithheld, (!is_whole).into());
                for seq in session.line.take_back(from, was_early) {
                    (session.promptness, context.moves_from) = (Promptness::Queued, now + UNSETTLED_FOR);
                    context.busy(self.id, seq, Event::BusyFromCell);
                }
            }
            _ => flight.hurry(now + 2 * RETRY_AFTER),
        }
    }
}
