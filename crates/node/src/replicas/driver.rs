//! A replica's thread: take a batch of inputs, poll, send what comes out, and again.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tracing::{info, warn};
use unzoned_cell::disk::{Damaged, DiskReply};
use unzoned_cell::{CellId, Filing, Layout, Replica, Role, Status, Time};
use unzoned_host::{Fate, Roster, Surroundings, keeps_its_lead};
use unzoned_store::Progress;

use super::Shared;
use super::excuses::Turn;
use super::hosted::{Hold, Hosted, Leave};
use super::inbox::{Inbox, Input};
use super::outlet::Outlet;
use super::pool::Pool;
use super::questions::Questions;
use super::stage::Stage;
use super::watched::Watched;
use crate::births::Label;
use crate::board::{POST_INTERVAL, Tally};
use crate::clock;
use crate::priority;
use crate::queries::Askers;
use crate::runaway::Probe;

/// A thread that wakes this late was paused, and the threads that read its sockets with it.
const PAUSE: Duration = Duration::from_millis(150);
/// How long they get to catch up, so that the pause is not taken for the silence of the others.
const GRACE: Duration = Duration::from_millis(20);
/// Trouble is logged after this long.
const LASTING: Duration = Duration::from_secs(2);
/// A cell that works has this many times the cache of one that rests.
const WORKING_SHARES: usize = 8;
/// A leader whose thread is this busy has its packets sent by another.
const SENDS_APART_FROM_PERCENT: u64 = 50;
/// On a node with more, the threads that read the links and write the log would be held up by all their brief turns.
const BRIEF_TURNS_UP_TO_REPLICAS: usize = 24;
/// How often the diary is read.
const PAGE_INTERVAL: Duration = Duration::from_secs(1);

/// One incarnation of a replica.
pub struct Driver {
    pub shared: Arc<Shared>,
    pub cell: CellId,
    pub layout: Arc<Layout>,
    pub inbox: Arc<Inbox>,
    pub probe: &'static Probe,
    pub threads: Arc<Mutex<Vec<Watched>>>,
    pub progress: Arc<Progress>,
    pub turn: Arc<Turn>,
}

impl Driver {
    /// Returns once the replica is no longer needed, or with an error that must stop the node.
    pub fn run(mut self, roster: &Mutex<Roster>) -> anyhow::Result<()> {
        let Driver { cell, probe, .. } = self;
        let shared = self.shared.clone();
        let (id, inbox) = (shared.router.id, self.inbox.clone());
        let guard = Arc::new(shared.guard(probe, &cell.to_string())?);
        let (disk, mut recovered) = shared.store.recover(cell, move |reply| {
            // That comes from the thread that writes the log.
            if matches!(reply, DiskReply::Appended) {
                priority::wake_promptly();
            }
            inbox.push_certain(Input::Disk(reply))
        })?;
        let mut config = shared.config.cell(self.layout.cells_on(id).count());
        config.secret = self.secret();
        let (seed, layout) = (rand::random(), self.layout.clone());
        let ending = Label::peel(cell, &mut recovered).and_then(|label| {
            let mut replica =
                Replica::new(clock::now(), id, cell, seed, config, layout, guard.clone(), recovered)?;
            replica.set_warm_room(shared.warm_room.clone());
            replica.set_stopwatch(clock::time);
            replica.set_work_clock(clock::time);
            let (shared, threads, watched) =
                (shared.clone(), shared.config.handler_threads().into(), self.threads.clone());
            replica.set_workers(Box::new(Pool {
                shared,
                cell,
                guard,
                threads,
                watched,
                started: Default::default(),
            }));
            let outlet = Outlet::new(cell, self.shared.router.clone(), disk, label);
            self.drive(Hold::new(replica, outlet, self.shared.clone(), &self.inbox))
        });
        self.progress.rest();
        if ending.is_err() {
            shared.router.board.count("replicas_damaged");
        }
        let fate = roster.lock().fate(cell, &self.layout, ending)?;
        if fate == Fate::Erase {
            shared.store.erase(cell)?;
        }
        Ok(())
    }

    /// Returns when the replica is dismissed.
    fn drive(&mut self, hold: Hold) -> Result<Status, Damaged> {
        let mut allows_brief_turns = false;
        let mut tally = Tally::default();
        let mut complaint = Complaint::default();
        let (mut questions, mut turn_at) = (Questions::default(), clock::time());
        let (mut askers, mut starvation) = (Askers::default(), clock::Starvation::default());
        let filing = Stage::new(format!("file-{}", self.cell), |filing: Filing| filing.run());
        let freeing = Stage::freeing(format!("free-{}", self.cell));
        let mut post_at = clock::time();
        let (mut wake_at, mut listens_from) = (post_at, post_at);
        loop {
            let asleep_at = clock::time();
            self.inbox.wait(wake_at - asleep_at, listens_from - asleep_at);
            if clock::time() - wake_at.max(asleep_at) > PAUSE {
                std::thread::sleep(GRACE);
            }

            let Hosted { replica, outlet, batch, output, leave, refuted_lineage } = &mut *hold.lock();
            let now = clock::now();
            self.turn.set(replica.is_elected().then_some(now.time));
            let oldest = self.inbox.take(batch, &self.shared.router.board.waits).unwrap_or(now.time);
            replica.set_inbox_delay(now.time - oldest);
            let surroundings = self.surroundings();
            surroundings.tell(replica);
            for input in batch.drain(..) {
                match input {
                    Input::Message(from, message) => replica.handle_message(now, from, message),
                    Input::Surroundings | Input::Leftovers => {}
                    Input::News(news) => replica.handle_news(now, news),
                    Input::Suspicion(node) => replica.handle_suspicion(node),
                    Input::Disk(reply) => replica.handle_disk(now, reply)?,
                    Input::Inspect(key, asker) => questions.ask(replica, key, asker),
                    Input::Query(asked) => askers.ask(now, replica, asked),
                    Input::Layout(layout) => {
                        self.layout = layout.clone();
                        replica.set_secret(self.secret());
                        replica.handle_layout(layout);
                    }
                }
            }
            for lineage in refuted_lineage.take().into_iter().chain(replica.take_refuted_lineage()) {
                // If that fails, the store has stopped the node.
                drop(self.shared.store.withdraw(lineage));
            }
            let poll_at = replica.poll_in_stages(now, output, |output| outlet.send(output));
            output.filing.take().filter(|_| filing.is_idle()).into_iter().for_each(|it| filing.push(it));
            output.former_leader.take().into_iter().for_each(|it| freeing.push(it));
            output.findings.drain(..).for_each(|finding| questions.answer(finding));
            askers.answer(&mut output.replies);

            if now.time >= turn_at {
                turn_at = now.time + PAGE_INTERVAL;
                let mut page = replica.turn_page();
                // A former leader would never hear that these have run, or been cancelled.
                if !page.stuck.is_empty() && replica.status().role != Role::Leader {
                    page.stuck.clear();
                }
                self.shared.router.board.page.lock().merge(&page);
            }
            let is_quiescent = poll_at > now.time + 2 * POST_INTERVAL;
            if now.time >= post_at || is_quiescent {
                post_at = now.time + POST_INTERVAL;
                tally.post(&self.shared.router.board, replica.counters().iter());
                tally.post_latencies(&self.shared.router.board.commit_latencies, replica.commit_latencies());
                self.progress.advance();
                let (leaders, share) = self.leaders_here();
                replica.set_cache_bytes(self.shared.config.cell_cache_bytes(share));
                replica.set_leaders_here(leaders);
                self.shared.router.board.leaders.store(leaders, Relaxed);
                let status = replica.status();
                if status.role == Role::Dismissed {
                    return Ok(status);
                }
                replica.set_keeps_lead(keeps_its_lead(
                    &status,
                    self.shared.router.board.replicas.lock().values(),
                ));
                if status.role != Role::Leader {
                    priority::go_first(false);
                }
                allows_brief_turns = self.shared.router.replicas.read().len() <= BRIEF_TURNS_UP_TO_REPLICAS;
                outlet.is_busy = status.busy_percent >= SENDS_APART_FROM_PERCENT;
                complaint.observe(now.time, status.trouble.as_deref());
                self.post(status);
            }
            let awake = clock::time() - now.time;
            replica.note_awake(awake);
            starvation.awake += awake;
            if starvation.awake >= POST_INTERVAL {
                replica.note_starved(starvation.take());
            }
            self.turn.set(None);
            (wake_at, listens_from) = (poll_at, replica.listens_from(now));
            *leave = allows_brief_turns.then_some(Leave { until: wake_at, lineage: surroundings.lineage });
        }
    }

    /// A node that has started without etcd, on a map from before there were secrets, makes one up meanwhile.
    fn secret(&self) -> u128 {
        self.shared.control.map().secret.map_or_else(rand::random, u128::from)
    }

    fn surroundings(&self) -> Surroundings {
        let Shared { store, control, router, .. } = &*self.shared;
        Surroundings {
            lineage: store.lineage(),
            lost_writes: store.lost_writes(self.cell),
            etcd_contact: control.contact(),
            is_stopping: router.board.stopping.load(Relaxed),
            is_stalled: router.board.stalls.any(),
            headroom: router.board.account.lock().headroom(self.cell),
            fitness: router.board.checkup.lock().findings().fitness,
        }
    }

    /// How many there are, and this one's share of the memory for caches, which only leaders have.
    fn leaders_here(&self) -> (usize, f64) {
        let replicas = self.shared.router.board.replicas.lock();
        let leaders = || replicas.values().filter(|status| status.role == Role::Leader);
        let shares = |status: &Status| if status.rests { 1 } else { WORKING_SHARES };
        let ours = replicas.get(&self.cell).map_or(WORKING_SHARES, shares);
        let others: usize = leaders().filter(|status| status.cell != self.cell).map(shares).sum();
        (leaders().count(), ours as f64 / (ours + others) as f64)
    }

    fn post(&self, status: Status) {
        let (role, term) = (status.role, status.term);
        let last = self.shared.router.board.replicas.lock().insert(self.cell, status);
        if last.is_none_or(|last| last.role != role) {
            info!(?role, term, "the replica has a new role");
        }
    }
}

/// Logs a replica's trouble once it has lasted. Any slow election looks like trouble for a moment.
#[derive(Default)]
struct Complaint {
    since: Option<Time>,
    logged: Option<String>,
}

impl Complaint {
    fn observe(&mut self, now: Time, trouble: Option<&str>) {
        let Some(trouble) = trouble else {
            if std::mem::take(self).logged.is_some() {
                info!("the trouble has passed");
            }
            return;
        };
        if now - *self.since.get_or_insert(now) >= LASTING && self.logged.as_deref() != Some(trouble) {
            warn!("{trouble}");
            *self = Complaint { since: Some(now), logged: Some(trouble.into()) };
        }
    }
}
