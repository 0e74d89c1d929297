//! A connection's open session: which tasks get in at the door, and what the client hears of them.

use std::cmp::Ordering;
use std::ops::Range;
use std::time::Duration;

use smol_str::SmolStr;
use unzoned_api::Key;
use unzoned_protocol::{MAX_FRAME_BYTES, Numbers, ServerMessage, code};
use unzoned_recording::{Sent, Tape};
use unzoned_wire::request::{Connection, Header, Request, Requests, Seq, Task, TaskRef, Work};
use unzoned_wire::{CellId, Now, Time};

use crate::context::Context;
use crate::limiter::Promptness;
use crate::line::{Entry, Fate, Line, Standing};
use crate::{Config, ConnectionId, Event, Pace};

/// Against a player's rate, this much of a task's arguments counts as one more task. So does this much of its answers,
/// if those are the larger.
const BYTES_FOR_A_TASK: usize = 1024;
/// So does this much of unacknowledged answers, each time that a cell has to go through them.
const SESSION_BYTES_FOR_A_TASK: usize = 64 << 10;
/// A bystander may have this many tasks here, however low the limit on all of them has fallen.
const BYSTANDER_TASKS: usize = 4;

pub(crate) struct Session {
    pub key: Key,
    pub epoch: u64,
    /// Where the next request should go.
    pub at: CellId,
    pub line: Line,
    pub keep_alive_at: Time,
    /// If the game has hooks: how often the session must be touched, or its player counts as dropped.
    pub heartbeat: Option<Duration>,
    /// The client has sent `logout`, which goes once the line is empty.
    pub is_leaving: bool,
    /// Unless it is queued, it is a bystander: whatever overload there is, it has no part in it.
    pub promptness: Promptness,
    /// `None` for an operator.
    pub pace: Option<Pace>,
}

impl Session {
    pub fn handle_task(
        &mut self,
        now: Now,
        (id, account): (ConnectionId, &SmolStr),
        task: unzoned_protocol::Task,
        is_stalled: bool,
        context: &mut Context,
    ) {
        let unzoned_protocol::Task { seq, name, args, ack, id: caller_id } = task;
        // Even a task that is refused carries its `ack`: that may be what makes room for it.
        self.line.acknowledge(ack);
        let refusal = match self.line.arrive(seq) {
            Standing::Acknowledged => return forgotten(id, seq, context),
            Standing::Repeated => return context.counters.count(Event::TasksRepeated),
            Standing::OutOfTurn => Some(Event::BusyOutOfTurn),
            // To refuse an old answer puts answers out of order, so that is done only for the connection's own excess.
            Standing::Finished => {
                self.lacks_room(context).or_else(|| self.is_too_fast(now.time, args.len(), &context.config))
            }
            Standing::Next => self
                .lacks_room(context)
                .or_else(|| self.must_wait(now, is_stalled, context))
                .or_else(|| self.is_too_fast(now.time, args.len(), &context.config)),
        };
        match refusal {
            Some(reason) => context.busy(id, seq, reason),
            None => {
                context.counters.count(Event::TasksAdmitted);
                let task = Task { seq, name, args: args.into(), id: caller_id };
                if let Some(tape) = &mut context.tape {
                    self.record(now.time, account, &task, tape);
                }
                if self.pace.is_none() {
                    crate::operators::log_task(id, account, &task);
                }
                self.line.admit(task, now.wall_us, now.time >= context.calm_from);
            }
        }
    }

    /// An operator's tasks are not the game's traffic, and may well hold secrets.
    #[cold]
    fn record(&self, now: Time, account: &SmolStr, task: &Task, tape: &mut Tape) {
        if self.pace.is_some() {
            let Task { seq, name, args, id } = task.clone();
            let (session, account) = (self.key.name().into(), account.clone());
            let had_run = seq < self.line.next();
            tape.note(&Sent {
                at_us: now.0,
                session,
                seq,
                had_run,
                account,
                name,
                args: args.to_bytes(),
                id,
                ack: self.line.ack(),
            });
        }
    }

    pub fn refuse_unread(
        &mut self,
        id: ConnectionId,
        task: Numbers,
        is_late: bool,
        context: &mut Context,
    ) -> bool {
        // While its door is behind, the gateway lets little in, so that the time goes on catching up. It lets
        // some in, or a crowd that is too large even to refuse would stop all work.
        let sheds = is_late && context.load.moving_tasks >= context.config.min_in_flight;
        let reason = match task.seq.cmp(&self.line.next()) {
            Ordering::Greater => Event::BusyOutOfTurn,
            Ordering::Equal if sheds => Event::BusyLate,
            _ => return false,
        };
        self.line.acknowledge(task.ack);
        context.busy(id, task.seq, reason);
        true
    }

    fn lacks_room(&self, context: &Context) -> Option<Event> {
        let config = &context.config;
        if self.line.len() >= config.connection_tasks || self.line.bytes() >= config.connection_bytes {
            return Some(Event::BusyConnectionFull);
        }
        // As with the limit on tasks, a connection may hold no more than is left free.
        (context.load.bytes + self.line.bytes() >= config.total_bytes).then_some(Event::BusyOverloaded)
    }

    fn is_too_fast(&mut self, now: Time, bytes: usize, config: &Config) -> Option<Event> {
        let (rate, pace) = (config.task_rate?, self.pace.as_mut()?);
        if !pace.admit(now, rate) {
            return Some(Event::BusyTooFast);
        }
        pace.charge(bytes / BYTES_FOR_A_TASK, rate);
        None
    }

    pub fn charge_for_size(&mut self, session_bytes: usize, config: &Config) {
        if let (Some(rate), Some(pace)) = (config.task_rate, &mut self.pace) {
            pace.charge(session_bytes / SESSION_BYTES_FOR_A_TASK, rate);
        }
    }

    /// Returns how many copies of the task get the answer. A debt ends with its connection, so one answer must not run
    /// up a large one: the further copies share it once theirs would fill a frame.
    fn charge_for_answer(&mut self, entry: &Entry, bytes: usize, config: &Config) -> usize {
        let copies = entry.copies as usize;
        let (Some(rate), Some(pace)) = (config.task_rate, &mut self.pace) else { return copies };
        let copies = copies.min(1 + MAX_FRAME_BYTES / bytes.max(1));
        let paid_for_args = entry.task.args.len() / BYTES_FOR_A_TASK;
        pace.charge((copies * bytes / BYTES_FOR_A_TASK).saturating_sub(paid_for_args), rate);
        copies
    }

    fn must_wait(&mut self, now: Now, is_stalled: bool, context: &mut Context) -> Option<Event> {
        let waited_us = self.line.oldest().map_or(0, |oldest| now.wall_us.saturating_sub(oldest.born_us));
        let now = now.time;
        if context.cells.is_unreachable(now, self.at) {
            // The probe is a keep-alive, so that no player's task is put in doubt to find out.
            if context.cells.take_probe(now, self.at) {
                self.keep_alive_at = now;
            }
            return Some(Event::BusyUnreachable);
        }
        let is_admitted = if is_stalled {
            // Its tasks do not count against others, so it may queue only in room that nobody else needs.
            !context.limiter.is_overloaded() && context.load.tasks + self.line.len() < context.limiter.limit()
        } else if self.promptness != Promptness::Queued && self.line.len() < BYSTANDER_TASKS
            || context.limiter.spares(Duration::from_micros(waited_us))
        {
            context.load.moving_tasks < context.config.max_in_flight
        } else {
            context.limiter.admits(context.load.moving_tasks, self.line.len())
        };
        (!is_admitted).then_some(Event::BusyOverloaded)
    }

    /// A request is on its way, so the next keep-alive can wait.
    pub fn touch(&mut self, now: Time, config: &Config) {
        let interval = self.heartbeat.map_or(config.keep_alive, |heartbeat| heartbeat.min(config.keep_alive));
        self.keep_alive_at = if self.is_leaving { now } else { now + interval };
    }

    pub fn is_logging_out(&self) -> bool {
        self.is_leaving && self.line.len() == 0
    }

    /// Adds a request with the unanswered tasks from `from` on, and returns their numbers.
    pub fn request(
        &self,
        from: Seq,
        (connection, ticket, born_us): (Connection, u32, u64),
        batch: &mut Requests,
    ) -> Range<Seq> {
        let (session, epoch, ack) = (self.key.as_str(), self.epoch, self.line.ack());
        let mut numbers = None;
        if self.is_logging_out() {
            let work = Work::Logout { session: self.key.clone(), epoch };
            batch.push(&Request { connection, ticket, born_us, work });
        } else {
            let note = |task: &TaskRef| numbers.get_or_insert(task.seq..0).end = task.seq + 1;
            batch.push_tasks(
                Header { connection: connection.number, ticket, born_us, session, epoch, ack },
                self.line.unanswered(from).map(TaskRef::from).inspect(note),
            );
        }
        numbers.unwrap_or_default()
    }

    /// Passes on the answers that no earlier task holds back.
    pub fn answer(&mut self, now: Now, id: ConnectionId, context: &mut Context) {
        while let Some((fate, entry)) = self.line.pop_settled() {
            let (seq, took_us) = (entry.task.seq, now.wall_us.saturating_sub(entry.born_us));
            let copies = self.charge_for_answer(&entry, fate.answer_bytes(), &context.config);
            let message = match fate {
                Fate::Finished(Ok(reply), path) => {
                    if path.is_of_known_task {
                        context.paths.record(&entry.task.name, took_us, entry.held_us(), &path);
                    }
                    ServerMessage::Committed { seq, reply }
                }
                Fate::Finished(Err(why), _) => {
                    ServerMessage::Rejected { seq, code: why.code, message: why.message }
                }
                // The client has said, since it asked, that it has the answer.
                Fate::Forgotten if seq <= self.line.ack() => continue,
                Fate::Forgotten => {
                    forgotten(id, seq, context);
                    continue;
                }
            };
            if self.pace.is_none() {
                crate::operators::log_answer(id, &entry.task, &message);
            }
            context.counters.count(Event::TasksAnswered);
            context.latencies.record(Duration::from_micros(took_us));
            context.limiter.task_finished(Duration::from_micros(took_us));
            self.promptness.note_answer(entry.born_us, now.wall_us, &context.config);
            std::iter::repeat_n(message, copies).for_each(|message| context.say(id, message));
        }
    }
}

fn forgotten(id: ConnectionId, seq: Seq, context: &mut Context) {
    let message = format!("task {seq} finished and was acknowledged, so its answer is gone; use a new `seq`");
    context.error(id, code::FORGOTTEN, message);
}
