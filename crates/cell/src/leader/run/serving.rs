//! Serves a gateway's request: opens, resumes or ends a session, or runs its tasks in order.

use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use unzoned_api::Key;
use unzoned_api::host::{Access, Logic, Origin, Rejection, Value};

use super::deeds::Deed;
use super::outcome::{Go, Halt};
use super::runner::{self, Assignment, Finished};
use super::scene::Scene;
use super::txn::Txn;
use super::{binding, live, presence, rules};
use crate::leader::Stopwatch;
use crate::leader::commit::Released;
use crate::leader::gate::bindings::Excess;
use crate::leader::route::job::{Phase, Turn};
use crate::planted::Bug;
use crate::request::{
    Committed, Connection, Identity, Outcome, Request, Response, Responses, SESSION_KIND, Seq, TaskRef, Work,
};
use crate::state::session::{Presence, Session};
use crate::wire::errand::{Need, Needs};
use crate::{CellId, Event, Fullness, Path};

/// After this many of one request's tasks, or this much of their writes and answers, the others get a turn.
pub(crate) const TASKS_AT_A_TIME: usize = 64;
const BYTES_AT_A_TIME: usize = 1 << 20;
/// While a task is still finding its objects, its gateway hears of it this often.
const WORD_EVERY: Duration = Duration::from_secs(1);

/// One go at a piece of work.
pub(crate) struct Serving<'a> {
    pub scene: &'a Scene<'a>,
    pub logic: &'a dyn Logic,
    pub stopwatch: &'a Stopwatch,
    /// See [`Desk::owed`](super::Desk::owed).
    pub owed: usize,
    /// Picks the tasks that are sampled.
    pub rng: &'a mut SmallRng,
    pub txn: Txn<'a>,
    /// That of the present task, as it was before this go.
    pub turn: &'a Turn,
    pub go: Go,
    pub path: Path,
    pub outcome: super::outcome::Outcome,
}

/// One copy of a request.
#[derive(Clone, Copy)]
pub(crate) struct Asker {
    pub connection: Connection,
    pub ticket: u32,
}

impl Serving<'_> {
    pub fn serve(&mut self, request: &Request) -> Result<(), Halt> {
        let (&Request { connection, ticket, .. }, here) = (request, self.scene.objects.here());
        let asker = Asker { connection, ticket };
        let outcome = match &request.work {
            Work::Tasks { session, epoch, ack, tasks, .. } => {
                return self.serve_tasks(asker, session, (*epoch, *ack), tasks.iter().map(TaskRef::from));
            }
            // Orders go straight to the publisher, and are never a job.
            Work::Orders(_) => return Ok(()),
            Work::Open { identity } => {
                let outcome = self.open(connection, identity.clone())?;
                self.respond(asker, here, outcome);
                return Ok(());
            }
            Work::WatchHere { session, key, identity } => {
                let verdict = rules::judge(self, session, identity, key, None)?;
                self.respond(asker, here, Outcome::Verdict(verdict));
                return Ok(());
            }
            Work::Query { key, view } => {
                let run = live::run(self, key, *view)?;
                self.respond(asker, here, Outcome::Ran(run.into()));
                return Ok(());
            }
            Work::Watch { session, key } => {
                match self.stored_session(session)?.as_ref().and_then(Session::identity_in) {
                    Some(identity) => {
                        Outcome::Verdict(rules::judge(self, session, &identity, key, Some(session))?)
                    }
                    None => Outcome::UnknownSession,
                }
            }
            Work::Resume { identity, session: key, number } => {
                match self.session(key)?.filter(|session| session.identity == *identity) {
                    Some(session) if let Some(refusal) = presence::refusal(&session) => refusal,
                    Some(session) => self.resume(connection, *number, key, session)?,
                    None => Outcome::UnknownSession,
                }
            }
            Work::Drop { session: key } => match self.session(key)? {
                Some(mut session) if session.connection == connection => {
                    presence::hang_up(self, key, &mut session)?;
                    Outcome::Dropped
                }
                Some(_) => Outcome::Dropped,
                None => Outcome::UnknownSession,
            },
            Work::Logout { session: key, epoch } => {
                match held_by(self.session(key)?.as_mut(), connection, *epoch) {
                    Ok(session) => presence::log_out(self, key, session)?,
                    Err(refusal) => refusal,
                }
            }
        };
        self.respond(asker, self.txn.owner_of_anchor(), outcome);
        Ok(())
    }

    fn open(&mut self, connection: Connection, identity: Identity) -> Result<Outcome, Halt> {
        let (scene, draft) = (self.scene, self.scene.objects.draft());
        let lacks_room = scene.fullness >= Fullness::Closed && !identity.operator;
        if !draft.books().begun() || !draft.may_keep() || lacks_room {
            return Err(Halt::PutOff);
        }
        self.txn.count(Event::SessionsOpened);
        if !identity.operator {
            self.txn.deed(Deed::Newcomer(identity.account.clone()));
        }
        let has_hooks = scene.patience.is_some() && !identity.operator;
        let presence = if has_hooks { Presence::Arriving } else { Presence::Ignored };
        let ttl_ms = presence::allowance_ms(scene, &presence);
        let mut session = Session::new(identity, connection, scene.now.wall_ms(), ttl_ms);
        session.presence = presence;
        let (key, due_ms) = (scene.mint.key(draft.books(), SESSION_KIND), session.alarm_ms);
        presence::set_alarm(self, &key, &mut session, due_ms);
        self.save(&key, &mut session);
        Ok(if has_hooks { Outcome::Made { session: key } } else { self.opened(&key, &session) })
    }

    /// A resume is a write, so that a deposed leader cannot answer it with an old `next`.
    fn resume(
        &mut self,
        connection: Connection,
        number: u64,
        key: &Key,
        mut session: Session,
    ) -> Result<Outcome, Halt> {
        let start = self.scene.objects.draft().start();
        if let Some(highest) = session.offer(connection, number, start) {
            self.write(key, &session);
            return Ok(Outcome::Superseded { highest });
        }
        if let Some(highest) = session.refusal(connection, number, start) {
            return Ok(Outcome::Superseded { highest });
        }
        let is_login = session.presence == Presence::Arriving;
        if let Some(refusal) = presence::arrive(self, key, &mut session, connection, number)? {
            return Ok(refusal);
        }
        if !is_login {
            self.txn.count(Event::SessionsResumed);
        }
        if let Some(shut_out) = session.resume(connection, number) {
            self.notify(shut_out, Outcome::Superseded { highest: number });
        }
        let outcome = self.opened(key, &session);
        self.save(key, &mut session);
        Ok(outcome)
    }

    fn opened(&self, key: &Key, session: &Session) -> Outcome {
        let heartbeat = presence::heartbeat(self, session);
        Outcome::Opened { session: key.clone(), epoch: session.epoch, next: session.next, heartbeat }
    }

    #[inline]
    pub fn serve_tasks<'t>(
        &mut self,
        asker: Asker,
        key: &Key,
        (epoch, ack): (u64, Seq),
        tasks: impl Iterator<Item = TaskRef<'t>>,
    ) -> Result<(), Halt> {
        let mut session = self.stored_session(key)?.as_ref().and_then(Session::from_value);
        let owner = self.txn.owner_of_anchor();
        let session = match held_by(session.as_mut(), asker.connection, epoch) {
            Ok(session) => session,
            Err(refusal) => {
                self.respond(asker, owner, refusal);
                return Ok(());
            }
        };
        let mut session_bytes = session.unacknowledged_bytes() as u32;
        session.acknowledge(ack);
        let (first, mut result, mut keeps_alive) = (session.next, Ok(()), true);
        // A cell in a storm has no time for a visitor's other tasks, which would nearly all lack something.
        let (is_passing, mut came_for) = (self.scene.is_in_storm && owner != self.scene.objects.here(), None);
        for task in tasks {
            keeps_alive = false;
            if let Some(outcome) = session.outcome_without_running(task.seq) {
                if task.seq > session.next && self.turn.phase != Phase::Expired {
                    result = Err(Halt::Behind);
                    break;
                }
                let is_busy = matches!(outcome, Outcome::Busy { .. });
                self.txn.count(if is_busy { Event::RequestsRefused } else { Event::AnswersRepeated });
                let mut path = Path::default();
                path.session_bytes = std::mem::take(&mut session_bytes);
                self.txn
                    .respond(asker.connection.gateway, |it| it.push(&asker.response(owner, outcome, path)));
                if is_busy {
                    break;
                }
            } else if is_passing && *came_for.get_or_insert(task.name) != task.name {
                result = Err(Halt::GoesHome(owner));
                break;
            } else if session.next > first
                && self.outcome.done >= self.owed
                && self.has_had_its_turn(session.next - first)
            {
                result = Err(Halt::Yields);
                break;
            } else {
                match self.run_task(key, session, task) {
                    Ok(Finished { lacks_room: true, .. }) => {
                        self.txn.count(Event::RequestsRefused);
                        self.respond(asker, owner, Outcome::Busy { seq: task.seq });
                        // Or the session would end while its player keeps trying.
                        keeps_alive = self.has_long_been_quiet(session);
                        break;
                    }
                    Ok(finished) => {
                        session.finish(&finished.answer);
                        self.answer(asker, (owner, std::mem::take(&mut session_bytes)), task, finished);
                    }
                    Err(halt) => {
                        self.go.sender = session.bound().is_none().then(|| session.identity.clone());
                        (result, keeps_alive) = (Err(halt), self.has_long_been_quiet(session));
                        break;
                    }
                }
            }
            self.outcome.done += 1;
        }
        if keeps_alive {
            self.respond(asker, owner, Outcome::Alive);
        }
        if session.next > first || keeps_alive {
            self.save(key, session);
        }
        result
    }

    #[inline]
    fn has_had_its_turn(&self, tasks: u64) -> bool {
        tasks >= TASKS_AT_A_TIME as u64
            || self.txn.written_bytes() >= BYTES_AT_A_TIME
            || self.stopwatch.is_up()
    }

    /// If so, the gateway or the session's alarm might give the connection up, and the task would start from nothing.
    fn has_long_been_quiet(&self, session: &Session) -> bool {
        let interval = presence::heartbeat(self, session).map_or(WORD_EVERY, |it| it.min(WORD_EVERY));
        let since_ms = session.used_ms.max(self.txn.age.born_us / 1000);
        u128::from(self.scene.now.wall_ms().abs_diff(since_ms)) >= interval.as_millis()
    }

    #[inline]
    fn run_task(&mut self, key: &Key, session: &mut Session, task: TaskRef) -> Result<Finished, Halt> {
        self.start(task.seq);
        if binding::holds(self, session) {
            return binding::run(self, key, session);
        }
        let assignment = assignment(self.scene, key, session, task);
        let excess = self.scene.bindings.excess_of(task.name);
        if self.turn.phase == Phase::Expired || excess.is_some() {
            return Ok(self.turn_down(&assignment, excess));
        }
        match runner::run(self, &assignment) {
            Ok(finished) if !finished.lacks_room => Ok(finished),
            unfinished if self.outcome.drawn > self.outcome.done => {
                Err(binding::bind(self, key, session, task, unfinished.err()))
            }
            unfinished => Ok(unfinished?),
        }
    }

    /// The task is not run. With no `excess`, that is because its deadline has passed.
    #[cold]
    fn turn_down(&mut self, task: &Assignment, excess: Option<Excess>) -> Finished {
        let message =
            "an object that the task needs could not be reached in time; nothing changed, so try again later";
        let (message, complaint) = match excess {
            None => (message, format!("{} cannot be reached", self.turn.story.last_wait())),
            Some(_) => (
                "too many tasks of this name have drawn random numbers and are waiting; nothing changed, so try again later",
                "too many of its name are bound, and get no further".into(),
            ),
        };
        let rejection = Rejection::new(unzoned_api::code::UNAVAILABLE, message);
        if let Some(Excess::UnderWay) = excess {
            return Finished { answer: Err(rejection), wrote: false, lacks_room: true };
        }
        self.txn.count(Event::TasksUnavailable);
        runner::reject(self, task, rejection, Some(complaint))
    }

    #[inline]
    fn answer(
        &mut self,
        asker: Asker,
        (session_at, session_bytes): (CellId, u32),
        task: TaskRef,
        finished: Finished,
    ) {
        let (Finished { answer, wrote, .. }, Asker { connection, ticket }, seq) = (finished, asker, task.seq);
        let mut path = self.path.finish(self.scene.now.time);
        // A reply to an id, or that of a bound task, may be given under any name.
        path.is_of_known_task =
            answer.is_ok() && task.id.is_none() && self.go.bound == 0 || self.logic.has_task(task.name);
        (path.is_packed, path.session_bytes) = (self.scene.is_packed, session_bytes);
        let push = |responses: &mut Responses| match &answer {
            Ok(reply) => responses.push_committed(Committed {
                connection: connection.number,
                ticket,
                session_at,
                seq,
                path,
                reply,
            }),
            Err(_) => responses.push(&asker.response(
                session_at,
                Outcome::Finished { seq, answer: answer.clone() },
                path,
            )),
        };
        if !wrote
            && let Some(early) =
                Released::forged(Bug::ReadWithoutConfirming, |it| push(it.responses.to(connection.gateway)))
        {
            self.txn.deed(Deed::Leak(Box::new(early)));
        }
        self.txn.respond(connection.gateway, push);
    }

    /// It is this task's turn. A job that has only just found out which task is next keeps its story.
    #[inline]
    pub fn start(&mut self, seq: Seq) {
        if *self.go.seq.get_or_insert(seq) != seq {
            self.end_turn();
            self.go.seq = Some(seq);
        }
    }

    #[inline]
    pub fn end_turn(&mut self) {
        (self.turn, self.go) = (&self.scene.first_turn, Go { is_another_turn: true, ..Go::default() });
    }

    /// How many tasks the present one stands for with placement.
    #[inline]
    pub fn draw(&mut self) -> u8 {
        if self.turn.waited && !self.turn.is_routine {
            1
        } else {
            self.scene.sampling.draw(self.rng.random())
        }
    }

    #[inline]
    pub fn tally(&mut self, has_committed: bool) {
        *if has_committed { &mut self.outcome.committed } else { &mut self.outcome.rejected } += 1;
    }

    #[inline]
    pub fn require(&mut self, key: &Key, access: Access) -> Result<Option<Value>, Needs> {
        self.txn.get(key, access).ok_or_else(|| vec![Need::sure(key, access)])
    }

    #[inline]
    fn stored_session(&mut self, key: &Key) -> Result<Option<Value>, Needs> {
        Ok(self.require(key, Access::Write)?.filter(|_| Session::is_key(key)))
    }

    /// As it is once its bound task has finished.
    fn session(&mut self, key: &Key) -> Result<Option<Session>, Halt> {
        let mut session = self.stored_session(key)?.as_ref().and_then(Session::from_value);
        session.iter_mut().try_for_each(|session| binding::finish(self, key, session))?;
        Ok(session)
    }

    pub fn save(&mut self, key: &Key, session: &mut Session) {
        session.note_use(self.scene.now);
        if let count @ 1.. = self.draw() {
            self.txn.deed(Deed::Used(key.clone(), Access::Write, count));
        }
        self.write(key, session);
    }

    /// Unlike a save, this does not count as a use.
    pub fn write(&mut self, key: &Key, session: &Session) {
        self.txn.put(key, Some(session.to_value()));
    }

    /// Tells a connection something that it has not asked.
    pub fn notify(&mut self, connection: Connection, outcome: Outcome) {
        self.respond(Asker { connection, ticket: 0 }, self.scene.objects.here(), outcome);
    }

    fn respond(&mut self, asker: Asker, session_at: CellId, outcome: Outcome) {
        let response = asker.response(session_at, outcome, Path::default());
        self.txn.respond(asker.connection.gateway, |it| it.push(&response));
    }
}

impl Asker {
    fn response(self, session_at: CellId, outcome: Outcome, path: Path) -> Response {
        Response { connection: self.connection.number, ticket: self.ticket, session_at, outcome, path }
    }
}

#[inline]
pub(super) fn assignment<'t>(
    scene: &Scene,
    key: &'t Key,
    session: &'t Session,
    task: TaskRef<'t>,
) -> Assignment<'t> {
    Assignment {
        name: task.name,
        args: task.args,
        caller: &session.identity.account,
        origin: if session.identity.operator { Origin::Operator } else { Origin::Player },
        now_ms: scene.now.wall_ms(),
        anchor: key,
        id: task.id.map(|id| session.key_of_id(id)),
        timer: None,
    }
}

/// The session, if it serves a connection that was opened with this epoch. Otherwise what to answer.
#[inline]
fn held_by(
    session: Option<&mut Session>,
    connection: Connection,
    epoch: u64,
) -> Result<&mut Session, Outcome> {
    match session {
        None => Err(Outcome::UnknownSession),
        Some(session) if let Some(refusal) = presence::refusal(session) => Err(refusal),
        Some(session) if session.is_held_by(connection, epoch) => Ok(session),
        Some(session) if session.presence == Presence::Dropped && session.connection == connection => {
            Err(Outcome::Dropped)
        }
        Some(session) => Err(Outcome::Superseded { highest: session.highest_resume }),
    }
}
