//! A cell's leader: runs tasks one at a time against objects in memory, ahead of the commit.
//!
//! Nothing in here is replicated. It reaches the log only as entries that [`draft`] seals, and the world only
//! through [`post`]. When the replica is deposed the whole of it is dropped, and those who were waiting resend.
//!
//! | to follow a task     | to follow an object | what may be wrong without harm |
//! |----------------------|---------------------|--------------------------------|
//! | [`scheduler`]        | [`broker`]          | [`placement`]                  |
//! | [`requests`]         | [`holdings`]        | [`heat`]                       |
//! | [`runner`]           | [`post`]            | [`habits`]                     |
//!
//! What watchers see goes through [`subjects`], [`publisher`] and [`views`]. What operators see goes through
//! [`diary`] and [`inspector`]. [`mover`] and [`parting`] act when the world grows or shrinks.

mod alarms;
mod attempt;
mod broker;
mod cache;
mod dateline;
mod desk;
mod diary;
mod draft;
mod habits;
mod heat;
mod holdings;
mod household;
mod housekeeping;
mod inspector;
mod job;
mod load;
mod mail;
mod mailroom;
mod mover;
pub(crate) mod orders;
mod panel;
mod parting;
mod placement;
mod post;
mod presence;
mod publisher;
mod pulse;
mod quota;
mod reach;
mod requests;
mod ringer;
mod runner;
mod scheduler;
mod session;
mod shedding;
mod stopwatch;
mod subjects;
mod trail;
mod travel;
mod turnstile;
mod views;
mod waiting;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use unzoned_api::Key;
use unzoned_api::host::Logic;

use self::dateline::Dateline;
use self::desk::Desk;
pub(crate) use self::diary::Diary;
use self::draft::Draft;
use self::holdings::Holdings;
use self::housekeeping::Housekeeping;
use self::inspector::Inspector;
use self::job::Errand;
pub(crate) use self::mail::Mail;
use self::mail::{Hint, Load};
use self::mailroom::Mailroom;
use self::mover::Mover;
use self::post::Post;
use self::publisher::Publisher;
use self::pulse::Pulse;
use self::ringer::Ringer;
use self::runner::Runner;
use self::scheduler::{MAX_UNCOMMITTED_BYTES, Scheduler};
pub(crate) use self::session::Session;
pub(crate) use self::stopwatch::Stopwatch;
use crate::books::Books;
use crate::disk::{Damaged, Stored};
use crate::overlay::Overlay;
use crate::packet::{Body, Input, LeaderNews, Packet};
use crate::postmark::Seen;
use crate::query::{Order, Reply};
use crate::request::Work;
use crate::stuck::StuckTasks;
use crate::{Config, Counters, Event, Latencies, Layout, Now, Output, Routes, Time};

/// How often timeouts are looked for, and ops that nobody waits for are committed.
const SWEEP_INTERVAL: Duration = Duration::from_millis(25);
const BEGIN_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// How many alarms ring before the players get a turn.
const ALARMS_AT_A_TIME: usize = 16;

/// What a leader borrows from its replica.
pub(crate) struct Context {
    pub now: Now,
    pub config: Config,
    pub layout: Arc<Layout>,
    pub committed_books: Books,
    pub overlay: Overlay,
    /// What the replica has heard of other cells' leaders, for the day when it leads.
    pub routes: Routes,
    pub postmarks: Seen,
    pub counters: Counters,
    pub commit_latencies: Latencies,
    pub diary: Diary,
    pub stuck: StuckTasks,
    pub output: Output,
    /// The driver's queue is too long.
    pub congested: bool,
    pub stopwatch: Stopwatch,
}

pub(crate) struct Leader {
    desk: Desk,
    scheduler: Scheduler,
    ringer: Ringer,
    publisher: Publisher,
    inspector: Inspector,
    housekeeping: Housekeeping,
    mover: Mover,
    /// The layout has not been looked through for cells that are closing or gone.
    partings_due: bool,
    pulse: Pulse,
    /// The open entry is not sealed before this.
    seal_at: Time,
    /// The open entry may hold ops that nobody waits for, and that should not stay there for ever.
    flush_due: bool,
    next_sweep: Time,
    next_begin: Time,
}

impl Leader {
    /// The replica must have applied its whole log, which ends at `last_index`.
    pub fn new(
        cx: &mut Context,
        here: LeaderNews,
        last_index: u64,
        logic: Arc<dyn Logic>,
        seed: u64,
    ) -> Leader {
        let now = cx.now.time;
        let mut draft = Draft::new(cx.layout.clone(), cx.committed_books.clone(), last_index);
        orders::note_birth(cx, &mut draft);
        Leader {
            ringer: Ringer::new(&draft),
            publisher: Publisher::new(logic.clone(), seed),
            inspector: Inspector::default(),
            desk: Desk {
                holdings: Holdings::new(cx, draft, seed),
                waiting: Default::default(),
                placement: Default::default(),
                post: Post::new(cx, here, seed),
                shedding: Default::default(),
                trails: Default::default(),
                hearsay: Default::default(),
                gifts: Vec::new(),
                moves: Default::default(),
            },
            scheduler: Scheduler::new(cx, Runner::new(logic, last_index, seed)),
            housekeeping: Housekeeping::new(now),
            mover: Mover::new(now, seed),
            partings_due: true,
            pulse: Pulse::default(),
            seal_at: now,
            flush_due: false,
            next_sweep: now,
            next_begin: now,
        }
    }

    pub fn handle_input(&mut self, cx: &mut Context, input: Input) {
        let (Input::Requests(postmark, _) | Input::Mail(postmark, _)) = input;
        let is_first = cx.postmarks.is_first(self.term(), postmark);
        cx.counters.add(Event::PacketsMisdirected, (!is_first).into());
        if postmark.term < self.term()
            && let Some(to) = input.sender()
        {
            let news = self.desk.post.news();
            cx.output.packets.push(Packet { from: news.leader, to, body: Body::News(news) });
        }
        match input {
            Input::Requests(..) if !is_first => {}
            Input::Requests(_, requests) if orders::awaits_restore(cx, &self.desk.holdings.draft) => {
                requests.iter().for_each(|request| self.desk.refuse(request))
            }
            Input::Requests(_, requests) => {
                for request in requests {
                    if let Work::Orders(orders) = request.work {
                        let subjects = &mut self.desk.holdings.subjects;
                        self.publisher.handle_orders(cx.now.time, subjects, request.connection, orders);
                        continue;
                    }
                    let born_us = request.born_us;
                    self.scheduler.admit(cx, &mut self.desk, Errand::Request(request), born_us, 0);
                }
            }
            // A leader that cannot commit must not run ahead without end. Letters are resent.
            Input::Mail(..) if self.desk.holdings.draft.uncommitted_bytes() > 4 * MAX_UNCOMMITTED_BYTES => {}
            Input::Mail(_, mut mail) => {
                mail.hints.retain(|hint| is_first || !matches!(hint, Hint::Visit(_)));
                self.mailroom().handle_mail(cx, mail);
            }
        }
    }

    /// Returns the index of the entry that does what an operator has ordered. A refusal of `None` means later.
    pub fn carry_out(&mut self, cx: &Context, order: Order) -> Result<u64, Option<Reply>> {
        let (term, draft) = (self.term(), &mut self.desk.holdings.draft);
        orders::record(cx, draft, term, order)?;
        draft.seal();
        Ok(draft.index() - 1)
    }

    pub fn handle_news(&mut self, cx: &mut Context, news: LeaderNews) {
        self.mailroom().handle_news(cx, news);
    }

    fn mailroom(&mut self) -> Mailroom<'_> {
        Mailroom { desk: &mut self.desk, scheduler: &mut self.scheduler }
    }

    pub fn handle_loaded(
        &mut self,
        now: Time,
        ticket: u64,
        key: Key,
        stored: Option<Stored>,
    ) -> Result<(), Damaged> {
        if self.desk.holdings.cache.handle_loaded(ticket, &key, stored)? {
            self.desk.waiting.wake_all(now, &key);
            self.scheduler.broker.touch(key);
        }
        Ok(())
    }

    pub fn handle_listed(&mut self, ticket: u64, slots: Range<u32>, keys: Vec<Key>) {
        self.mover.handle_listed(ticket, slots, keys);
    }

    pub fn handle_layout(&mut self, cx: &Context) {
        self.desk.post.set_layout(cx.layout.clone());
        self.desk.holdings.draft.layout = cx.layout.clone();
        self.partings_due = true;
    }

    /// Lets out what waited for entries that have committed, and evicts what the overlay has too.
    pub fn handle_progress(&mut self, cx: &mut Context, committed: u64, applied: u64) {
        let Desk { holdings, waiting, post, .. } = &mut self.desk;
        while let Some((mut outputs, proposed_at)) = holdings.draft.release(committed) {
            cx.counters.add(Event::CommitMicros, (cx.now.time - proposed_at).as_micros() as u64);
            cx.commit_latencies.record(cx.now.time - proposed_at);
            cx.output.findings.append(&mut outputs.findings);
            post.release(cx.now.time, outputs);
        }
        let is_wanted = |key: &Key| {
            self.scheduler.broker.is_wanted(key) || self.inspector.wants(key) || self.mover.wants(key)
        };
        holdings.evict(cx, applied, |key| waiting.is_pinned(key) || is_wanted(key));
        holdings.trim_copies(cx, |key| waiting.is_pinned(key));
    }

    pub fn work(&mut self, cx: &mut Context) {
        let now = cx.now.time;
        let sweeps = now >= self.next_sweep;
        if sweeps {
            self.next_sweep = now + SWEEP_INTERVAL;
            self.sweep(cx);
        }
        for _ in 0..ALARMS_AT_A_TIME {
            // Alarms go on at a trickle under overload, as long as there is room for them.
            if !self.may_ring(cx) || !sweeps && !self.scheduler.has_time_to_spare(cx, &self.desk) {
                break;
            }
            let Some(alarm) = self.ringer.poll(cx.now, &self.desk.holdings.draft) else { break };
            let (born_us, set_by) = (alarm.due_ms.saturating_mul(1000), self.desk.here());
            self.scheduler.enqueue(cx, &mut self.desk, Errand::Alarm { alarm, set_by }, born_us);
        }
        self.scheduler.work(cx, &mut self.desk);
        self.ringer.tidy(cx, &mut self.desk, self.scheduler.mint());
        self.publisher.work(cx, &mut self.desk);
        self.inspector.work(cx, &mut self.desk);
        // What came in time for a beat should not miss it for being late in the queue.
        let grace = if self.scheduler.has_work(&self.desk) { self.pulse.period() } else { Duration::ZERO };
        let draft = &mut self.desk.holdings.draft;
        if now >= self.seal_at + grace
            && (draft.is_awaited() || self.flush_due && draft.has_nothing_in_flight())
        {
            draft.seal();
            cx.counters.add(Event::Beats, (!self.pulse.period().is_zero()).into());
            (self.seal_at, self.flush_due) = (self.pulse.next(cx.now), false);
        }
    }

    fn may_ring(&self, cx: &Context) -> bool {
        self.scheduler.has_room(cx, &self.desk) && !orders::awaits_restore(cx, &self.desk.holdings.draft)
    }

    fn sweep(&mut self, cx: &mut Context) {
        let (now, desk, scheduler, housekeeping) =
            (cx.now.time, &mut self.desk, &mut self.scheduler, &mut self.housekeeping);
        desk.placement.load.update(now);
        self.pulse.adjust(desk.placement.load.tasks_per_s, cx.config.busy_tasks_per_s);
        self.flush_due = true;
        desk.post.sweep(cx, &desk.holdings);
        desk.trails.sweep(now);
        desk.hearsay.sweep(now);
        self.publisher.sweep(cx, &mut desk.holdings.subjects);
        scheduler.sweep(cx, desk);
        housekeeping.tidy(cx, desk);
        housekeeping.balance(cx, desk, scheduler.rng());
        self.mover.sweep(cx, desk);
        if self.partings_due {
            self.partings_due = !parting::attend(cx, Mailroom { desk, scheduler });
        }
        let books = desk.holdings.draft.books();
        if cx.layout.opened && !books.begun() && books.slots() > 0 && now >= self.next_begin {
            self.next_begin = now + BEGIN_AGAIN_AFTER;
            self.scheduler.enqueue(cx, &mut self.desk, Errand::Begin, cx.now.wall_us);
        }
    }

    pub fn seal(&mut self) {
        self.desk.holdings.draft.seal();
    }

    /// The next entry to propose, with the index that it must get.
    pub fn poll_entry(&mut self, now: Time) -> Option<(u64, Vec<u8>)> {
        self.desk.holdings.draft.poll_entry(now)
    }

    pub fn skip_index(&mut self) {
        self.desk.holdings.draft.skip_index();
    }

    pub fn send(&mut self, cx: &mut Context, committed: u64) {
        let dateline = Dateline { cut: self.desk.holdings.draft.books().notes().cut, committed };
        let congested = self.scheduler.is_congested(cx, &self.desk) || self.scheduler.has_crowd(&self.desk);
        self.desk.post.send(
            cx,
            Load { tasks_per_s: self.desk.placement.load.tasks_per_s as u32, congested },
            dateline,
        );
    }

    pub fn wake_at(&self, cx: &Context) -> Time {
        let draft = &self.desk.holdings.draft;
        let alarm = self
            .ringer
            .wake_at(cx.now)
            .filter(|_| self.may_ring(cx) && self.scheduler.has_time_to_spare(cx, &self.desk));
        let jobs = self.scheduler.has_work(&self.desk).then_some(cx.now.time);
        let loans = self.scheduler.broker.wake_at().map(|at| at.max(self.listens_from(cx.now)));
        let pass = self.publisher.wake_at(&self.desk).map(|at| at.max(self.listens_from(cx.now)));
        [alarm, jobs, loans, pass, draft.is_awaited().then_some(self.seal_at)]
            .into_iter()
            .flatten()
            .fold(self.next_sweep, Time::min)
    }

    pub fn listens_from(&self, now: Now) -> Time {
        self.pulse.next(now)
    }

    pub fn has_nothing_in_flight(&self) -> bool {
        self.desk.holdings.draft.has_nothing_in_flight()
    }

    pub fn holds_back_checkpoints(&self) -> bool {
        self.mover.is_listing()
    }

    pub fn term(&self) -> u64 {
        self.desk.post.term()
    }

    pub fn tasks_per_s(&self) -> u64 {
        self.desk.placement.load.tasks_per_s as u64
    }

    pub fn waiting(&self) -> usize {
        self.desk.waiting.len()
    }

    pub fn cached_bytes(&self) -> usize {
        self.desk.holdings.cache.bytes()
    }

    pub fn inspect(&mut self, cx: &Context, ticket: u64, key: Key) -> bool {
        // The cache would go on saying that the object is absent after a restore had loaded it.
        !orders::awaits_restore(cx, &self.desk.holdings.draft) && self.inspector.ask(ticket, key)
    }

    pub fn note_heat(&self, cx: &mut Context) {
        cx.diary.note_heat(cx.now.time, &self.desk);
    }

    pub fn most_moved(&self) -> Option<(Key, u32)> {
        self.housekeeping.most_moved.clone()
    }
}
