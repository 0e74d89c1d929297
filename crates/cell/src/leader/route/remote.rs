//! Remote reads: a task that only reads another cell's objects runs there, and nothing is lent.
//!
//! ```text
//!   session's cell:  it is this task's turn ── Read ──┐                  ┌──> logs the answer ──> commits ──> player
//!   owner:                                            └─> runs ─> commits ┘
//! ```
//!
//! The task takes effect when the owner runs it. That is after the session's last task has run, and before its next.
//! If it would write or draw, or needs anything that the owner lacks, it is declined, and gathers its objects as any other does.

use rand::Rng;
use unzoned_api::host::{Access, Origin, Seed};

use super::job::{Job, Phase, Remote};
use crate::leader::batch::Passenger;
use crate::leader::placement::Sighting;
use crate::leader::run::dice::Throw;
use crate::leader::scheduler::Dispatch;
use crate::request::{Answer, Identity};
use crate::state::books::Tenure;
use crate::wire::errand::Need;
use crate::wire::mail::{Hint, Read, ReadTicket};
use crate::wire::path::Step;
use crate::{CellId, Event};

/// A read follows one guess of each cell's, and then goes by way of the home.
const HOPS_BY_GUESS: u8 = 1;
const MAX_HOPS: u8 = 4;

impl Dispatch<'_> {
    /// Sends the job's task to the cell that has what it reads, or hands the job back.
    pub fn read_remotely(&mut self, mut job: Box<Job>, sightings: &[Sighting]) -> Option<Box<Job>> {
        let Some((to, read)) = self.plan_read(&job, sightings) else { return Some(job) };
        let now = self.cx.now.time;
        job.turn.remote = Remote::Sent {
            ticket: read.ticket.number,
            until: now + self.peers.patience(to),
            task: read.name.clone(),
        };
        job.turn.story.note_wait(&read.key);
        job.turn.waited = true;
        job.path.enter(now, Step::Waiting);
        job.needs.truncate(1);
        self.peers.hint(to, Hint::Read(Box::new(read)));
        self.jobs.waiting.park(job);
        None
    }

    fn plan_read(
        &mut self,
        Job { errand, needs, turn, .. }: &Job,
        sightings: &[Sighting],
    ) -> Option<(CellId, Read)> {
        let Remote::Untried(Some(Identity { account, operator })) = &turn.remote else { return None };
        let task = errand.next_task().filter(|task| Some(task.seq) == turn.seq && task.id.is_none())?;
        let (now, objects) = (self.cx.now.time, &*self.objects);
        let (Need { key: session, .. }, rest) = needs.split_first()?;
        let mut rest = rest.iter().zip(&sightings[1..]);
        let (Need { key, .. }, lacking) = rest.clone().find(|(_, it)| !it.is_at_hand)?;
        let may_go = matches!(turn.phase, Phase::Gathering { .. })
            && errand.anchor() == Some(session)
            && sightings[0].tenure == Tenure::Owned
            && rest.all(|(need, it)| {
                need.access == Access::Read && matches!(it.tenure, Tenure::Elsewhere { .. })
            })
            && !lacking.location.read_mostly;
        let to = may_go.then(|| self.placement.reach(now, objects, self.peers).whom_to_ask(key, true))??;
        if !self.peers.is_awake(now, to) || !self.placement.prefetch.may_read_remotely(&task.name) {
            return None;
        }
        let origin = if *operator { Origin::Operator } else { Origin::Player };
        let throw = Throw {
            secret: self.cx.config.secret,
            anchor: session,
            seq: task.seq,
            name: &task.name,
            args: &task.args,
            origin,
        };
        let read = Read {
            by: objects.here(),
            ticket: ReadTicket { session: session.clone(), number: self.jobs.runner.rng.random() },
            key: key.clone(),
            hops: 0,
            name: task.name.clone(),
            args: task.args.to_bytes(),
            caller: account.clone(),
            origin,
            seed: throw.get(),
        };
        Some((to, read))
    }

    /// Another cell's task wants to read here, or is looking for the owner.
    pub fn handle_read(&mut self, read: Read) {
        let now = self.cx.now.time;
        if !matches!(self.objects.tenure(&read.key), Tenure::Elsewhere { .. }) {
            // What is read this often should be copied instead.
            let is_popular = self.objects.cached(&read.key).is_some_and(|entry| entry.heat.is_read_mostly());
            return if is_popular { self.decline(read) } else { self.board(Passenger::Read(read)) };
        }
        let reach = self.placement.reach(now, self.objects, self.peers);
        match reach.whom_to_ask(&read.key, read.hops < HOPS_BY_GUESS).filter(|_| read.hops < MAX_HOPS) {
            Some(to) => self.peers.hint(to, Hint::Read(Box::new(Read { hops: read.hops + 1, ..read }))),
            None => self.decline(read),
        }
    }

    pub fn decline(&mut self, Read { by, ticket, key, .. }: Read) {
        if by == self.objects.here() {
            return self.handle_read_answer(ticket, None);
        }
        let location = self.placement.locations.locate(self.cx.now.time, self.objects, &key);
        self.peers.hint(by, Hint::Location { key, location });
        self.peers.hint(by, Hint::ReadDeclined(ticket));
    }

    /// A cell has a new leader, and any read may have been with the last. They gather their objects instead.
    pub fn give_up_reads(&mut self) {
        let (now, waiting) = (self.cx.now.time, &mut self.jobs.waiting);
        let is_away = |job: &Job| job.turn.awaits_read(now);
        let away = waiting.iter().filter(|(_, job)| is_away(job));
        for session in Vec::from_iter(away.filter_map(|(_, job)| job.errand.anchor().cloned())) {
            waiting
                .wake_one(now, &session, is_away)
                .into_iter()
                .for_each(|turn| turn.remote = Remote::Failed);
        }
    }

    /// `None` if the read was declined.
    pub fn handle_read_answer(&mut self, ReadTicket { session, number }: ReadTicket, answer: Option<Answer>) {
        let is_waiting =
            |job: &Job| matches!(job.turn.remote, Remote::Sent { ticket, .. } if ticket == number);
        let Some(turn) = self.jobs.waiting.wake_one(self.cx.now.time, &session, is_waiting) else { return };
        if let Remote::Sent { task, .. } = &turn.remote {
            self.placement.prefetch.note_remote_read(task, answer.is_some());
        }
        self.cx.counters.count(if answer.is_some() {
            Event::RemoteReads
        } else {
            Event::RemoteReadsDeclined
        });
        turn.remote = answer.map_or(Remote::Failed, Remote::Answered);
    }
}
