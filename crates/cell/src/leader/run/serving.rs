//! Serves a gateway's request: opens, resumes or ends a session, or runs its tasks in order.

use std::time::Duration;

use unzoned_api::Key;
use unzoned_api::host::{Access, Origin, Rejection, Value};

use super::presence;
use super::runner::{self, Assignment, Finished, Runner};
use crate::leader::Context;
use crate::leader::commit::Released;
use crate::leader::objects::Objects;
use crate::leader::peers::Peers;
use crate::leader::placement::Placement;
use crate::leader::route::job::{Phase, Remote, Turn};
use crate::leader::route::waiting::Waiting;
use crate::leader::run::rules;
use crate::planted::Bug;
use crate::request::{Connection, Identity, Outcome, Request, Response, SESSION_KIND, Task, Work};
use crate::state::books::Tenure;
use crate::state::session::{Presence, Session};
use crate::wire::errand::{Age, Need, Needs};
use crate::{CellId, Event, Path};

/// After this many of one request's tasks, the others get a turn.
pub(crate) const TASKS_AT_A_TIME: usize = 64;
/// While a task is still finding its objects, its gateway hears of it this often.
const WORD_EVERY: Duration = Duration::from_secs(1);

/// Why a job has not finished.
pub(crate) enum Halt {
    /// It needs these first, which is nothing if it has only had its turn.
    Needs(Needs),
    /// The runtime has refused its timer or its hook, which stays pending. The job ends, and another tries again.
    PutOff,
}

impl From<Needs> for Halt {
    fn from(needs: Needs) -> Halt {
        Halt::Needs(needs)
    }
}

/// One go at a request.
pub(crate) struct Serving<'a> {
    pub cx: &'a mut Context,
    pub objects: &'a mut Objects,
    pub peers: &'a mut Peers,
    pub placement: &'a mut Placement,
    pub waiting: &'a Waiting,
    pub runner: &'a mut Runner,
    pub age: Age,
    pub turn: &'a mut Turn,
    pub path: &'a mut Path,
}

impl Serving<'_> {
    /// Takes the tasks that it finishes off the request.
    pub fn serve(&mut self, request: &mut Request) -> Result<(), Halt> {
        let key = match &request.work {
            Work::Open { identity } => {
                self.open(request, identity.clone());
                return Ok(());
            }
            Work::Resume { session, .. }
            | Work::Tasks { session, .. }
            | Work::Watch { session, .. }
            | Work::Drop { session }
            | Work::Logout { session, .. } => session.clone(),
            Work::WatchHere { session, key, identity } => {
                let verdict = rules::judge(self, session, identity, key, Needs::new())?;
                self.respond(request, self.objects.here(), Outcome::Verdict(verdict));
                return Ok(());
            }
            // Orders go straight to the publisher, and are never a job.
            Work::Orders(_) => return Ok(()),
        };
        let value = self.require(&key, Access::Write)?.filter(|_| key.kind() == SESSION_KIND);
        let owner = match self.objects.tenure(&key) {
            Tenure::Borrowed { from, .. } => from,
            _ => self.objects.here(),
        };
        if let Work::Watch { key: watched, .. } = &request.work
            && let Some(identity) = value.as_ref().and_then(Session::identity_in)
        {
            let verdict =
                rules::judge(self, &key, &identity, watched, vec![Need::sure(&key, Access::Write)])?;
            self.respond(request, owner, Outcome::Verdict(verdict));
            return Ok(());
        }
        let outcome = match (value.as_ref().and_then(Session::from_value), &request.work) {
            (Some(session), Work::Resume { identity, .. }) if session.identity != *identity => {
                Outcome::UnknownSession
            }
            (Some(mut session), Work::Drop { .. }) => {
                if session.connection == request.connection {
                    presence::hang_up(self, &key, &mut session)?;
                }
                Outcome::Dropped
            }
            (Some(session), _) if let Some(refusal) = presence::refusal(&session) => refusal,
            (Some(session), Work::Resume { number, .. }) => self.resume(request, *number, key, session)?,
            (Some(session), Work::Tasks { epoch, .. }) if session.is_held_by(request.connection, *epoch) => {
                return Ok(self.run_tasks(request, key, session, owner)?);
            }
            (Some(session), Work::Logout { epoch, .. }) if session.is_held_by(request.connection, *epoch) => {
                presence::log_out(self, &key, session)?
            }
            (Some(session), Work::Tasks { .. } | Work::Logout { .. }) => {
                let is_dropped =
                    session.presence == Presence::Dropped && session.connection == request.connection;
                if is_dropped {
                    Outcome::Dropped
                } else {
                    Outcome::Superseded { highest: session.highest_resume }
                }
            }
            _ => Outcome::UnknownSession,
        };
        self.respond(request, owner, outcome);
        Ok(())
    }

    fn open(&mut self, request: &Request, identity: Identity) {
        let here = self.objects.here();
        if !self.objects.draft.books().begun() || !self.objects.draft.may_keep() {
            return self.peers.refuse(request);
        }
        self.cx.counters.count(Event::SessionsOpened);
        if !identity.operator && self.placement.balance.packing.works_alone(here) {
            self.placement.newcomers.push(identity.account.clone());
        }
        let has_hooks = self.runner.patience.is_some() && !identity.operator;
        let presence = if has_hooks { Presence::Arriving } else { Presence::Ignored };
        let ttl_ms = presence::allowance_ms(self.cx, self.runner.patience, &presence);
        let mut session = Session::new(identity, request.connection, self.cx.now.wall_ms(), ttl_ms);
        session.presence = presence;
        let key = self.runner.mint.key(self.objects.draft.books(), SESSION_KIND);
        let due_ms = session.alarm_ms;
        presence::set_alarm(self, &key, &mut session, due_ms);
        let outcome =
            if has_hooks { Outcome::Made { session: key.clone() } } else { self.opened(&key, &session) };
        self.save(key, &mut session);
        self.respond(request, here, outcome);
    }

    /// A resume is a write, so that a deposed leader cannot answer it with an old `next`.
    fn resume(
        &mut self,
        request: &Request,
        number: u64,
        key: Key,
        mut session: Session,
    ) -> Result<Outcome, Halt> {
        let start = self.objects.draft.start();
        if let Some(highest) = session.offer(request.connection, number, start) {
            self.write(key, &session);
            return Ok(Outcome::Superseded { highest });
        }
        if let Some(highest) = session.refusal(request.connection, number, start) {
            return Ok(Outcome::Superseded { highest });
        }
        let is_login = session.presence == Presence::Arriving;
        if let Some(refusal) = presence::arrive(self, &key, &mut session, request.connection, number)? {
            return Ok(refusal);
        }
        self.cx.counters.add(Event::SessionsResumed, (!is_login).into());
        if let Some(shut_out) = session.resume(request.connection, number) {
            self.notify(shut_out, Outcome::Superseded { highest: number });
        }
        let outcome = self.opened(&key, &session);
        self.save(key, &mut session);
        Ok(outcome)
    }

    fn opened(&self, key: &Key, session: &Session) -> Outcome {
        let heartbeat = presence::heartbeat(self, session);
        Outcome::Opened { session: key.clone(), epoch: session.epoch, next: session.next, heartbeat }
    }

    fn run_tasks(
        &mut self,
        request: &mut Request,
        key: Key,
        mut session: Session,
        owner: CellId,
    ) -> Result<(), Needs> {
        let Work::Tasks { ack, tasks, .. } = &mut request.work else { unreachable!("it has tasks") };
        let mut session_bytes = session.unacknowledged_bytes() as u32;
        session.acknowledge(*ack);
        let mut tasks = std::mem::take(tasks);
        let (first, mut blocked) = (session.next, None);
        let mut keeps_alive = tasks.is_empty();
        while let Some(task) = tasks.front() {
            if let Some(outcome) = session.outcome_without_running(task.seq) {
                if task.seq > session.next && self.turn.phase != Phase::Expired {
                    (self.turn.phase, blocked) = (Phase::Behind, Some(vec![Need::sure(&key, Access::Write)]));
                    break;
                }
                let is_busy = matches!(outcome, Outcome::Busy { .. });
                self.cx.counters.count(if is_busy { Event::RequestsRefused } else { Event::AnswersRepeated });
                let mut response = request.response(owner, outcome);
                response.path.session_bytes = std::mem::take(&mut session_bytes);
                self.objects.draft.respond(request.connection.gateway, response);
                tasks.drain(..if is_busy { tasks.len() } else { 1 });
                continue;
            }
            let has_had_its_turn = session.next - first >= TASKS_AT_A_TIME as u64
                || session.next > first && (self.objects.draft.is_full() || self.cx.stopwatch.is_up());
            if has_had_its_turn {
                blocked = Some(Needs::new());
                break;
            }
            match self.run_task(&key, &session, task) {
                Ok(Finished { answer, wrote }) => {
                    session.finish(&answer);
                    let is_of_known_task =
                        answer.is_ok() && task.id.is_none() || self.runner.logic.has_task(&task.name);
                    let (outcome, mut path) =
                        (Outcome::Finished { seq: task.seq, answer }, self.path.finish(self.cx.now.time));
                    path.is_packed = self.placement.balance.is_packed();
                    path.is_of_known_task = is_of_known_task;
                    path.session_bytes = std::mem::take(&mut session_bytes);
                    let response = Response { path, ..request.response(owner, outcome) };
                    let early = Released::forged(Bug::ReadWithoutConfirming, |early| {
                        if !wrote {
                            early.responses.to(request.connection.gateway).push(&response);
                        }
                    });
                    early.into_iter().for_each(|early| self.peers.release(self.cx.now.time, early));
                    self.objects.draft.answer(self.cx.now.time, request.connection.gateway, &response);
                    tasks.pop_front();
                }
                Err(needs) => {
                    (blocked, keeps_alive) = (Some(needs), self.has_long_been_quiet(&session));
                    break;
                }
            }
        }
        if keeps_alive {
            self.respond(request, owner, Outcome::Alive);
        }
        if session.next > first || keeps_alive {
            self.save(key, &mut session);
        }
        if let Work::Tasks { tasks: rest, .. } = &mut request.work {
            *rest = tasks;
        }
        blocked.map_or(Ok(()), Err)
    }

    /// If so, the gateway or the session's alarm might give the connection up, and the task would start from nothing.
    fn has_long_been_quiet(&self, session: &Session) -> bool {
        let interval = presence::heartbeat(self, session).map_or(WORD_EVERY, |it| it.min(WORD_EVERY));
        let since_ms = session.used_ms.max(self.age.born_us / 1000);
        u128::from(self.cx.now.wall_ms().abs_diff(since_ms)) >= interval.as_millis()
    }

    fn run_task(&mut self, key: &Key, session: &Session, task: &Task) -> Result<Finished, Needs> {
        self.turn.start(self.cx.now.time, task.seq);
        let assignment = Assignment {
            name: &task.name,
            args: &task.args,
            caller: &session.identity.account,
            origin: if session.identity.operator { Origin::Operator } else { Origin::Player },
            now_ms: self.cx.now.wall_ms(),
            anchor: key,
            id: task.id.as_ref().map(|id| session.key_of_id(id)),
            timer: None,
        };
        if self.turn.phase == Phase::Expired {
            self.cx.counters.count(Event::TasksRejected);
            self.cx.counters.count(Event::TasksUnavailable);
            let message = "an object that the task needs could not be reached in time; nothing changed, so try again later";
            let rejection = Rejection::new("unavailable", message);
            self.cx.stuck.complain(
                &task.name,
                key,
                &format!("{} cannot be reached", self.turn.story.last_wait()),
            );
            self.cx.diary.note_task(
                self.cx.now,
                assignment.heading(self.age, &*self.runner.logic),
                &self.turn.story,
                &[],
                Some(&rejection),
            );
            return Ok(Finished { answer: Err(rejection), wrote: false });
        }
        let result = runner::run(self, assignment);
        if let (Err(_), Remote::Untried(caller @ None)) = (&result, &mut self.turn.remote) {
            *caller = Some(session.identity.clone());
        }
        result
    }

    pub fn require(&self, key: &Key, access: Access) -> Result<Option<Value>, Needs> {
        self.waiting
            .get(self.objects, key, access, self.age)
            .cloned()
            .ok_or_else(|| vec![Need::sure(key, access)])
    }

    pub fn save(&mut self, key: Key, session: &mut Session) {
        session.note_use(self.cx.now);
        self.objects.note_use(self.cx.now.time, &key, Access::Write, 1);
        self.write(key, session);
    }

    /// Unlike a save, this does not count as a use.
    pub fn write(&mut self, key: Key, session: &Session) {
        self.objects.write(self.cx.now.time, key, Some(session.to_value()));
    }

    /// Tells a connection something that it has not asked.
    pub fn notify(&mut self, connection: Connection, outcome: Outcome) {
        let notice = Response {
            connection: connection.number,
            ticket: 0,
            session_at: self.objects.here(),
            outcome,
            path: Path::default(),
        };
        self.objects.draft.respond(connection.gateway, notice);
    }

    fn respond(&mut self, request: &Request, session_at: CellId, outcome: Outcome) {
        self.objects.draft.respond(request.connection.gateway, request.response(session_at, outcome));
    }
}
