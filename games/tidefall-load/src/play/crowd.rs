//! The players of one process. One thread draws the traffic ahead of time and deals it out. Each of the
//! others has its own event loop, connections and ledger, so they never wait for one another.

use std::cell::Cell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard, Once, mpsc as blocking};
use std::task::Poll;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::{mpsc, oneshot};
use unzoned_client::{Group, Lookout, Options, Since};

use super::ledger::Ledger;
use super::{Clock, Job, Played, Players, Pulse, Share};
use crate::object::Kind;
use crate::traffic::{Arrival, Traffic};

/// Traffic is dealt in slices of this much time, and at most [`SLICES_AHEAD`] before it is due.
const SLICE_US: u64 = 10_000;
const SLICES_AHEAD: usize = 100;
/// A thread that is behind still lets its connections work after this many tasks.
const BURST: usize = 256;
/// A thread with nothing to do sleeps until this long after its last such sleep, whatever arrives. Its players'
/// waits include that, but a wake-up for each answer would cost more than the answer does.
const ROUND: Duration = Duration::from_millis(1);
const LOGINS_AT_ONCE: usize = 256;
/// A player knows its own node and this many others, to resume at. Each keeps a copy of those addresses, and there
/// may be 1,000. The list of those that it may be told to move to is shared.
const OTHER_NODES: usize = 15;
/// How long the watches may take to show their first values.
const WATCHES_WITHIN: Duration = Duration::from_secs(60);
/// Watchers stay this long after their own last answer, to see the last of everybody's tasks.
const LINGER: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(10);
const PULSE_EVERY: Duration = Duration::from_millis(100);

#[derive(Clone)]
struct SharedLedger(Arc<Mutex<Ledger>>);

impl SharedLedger {
    fn lock(&self) -> MutexGuard<'_, Ledger> {
        self.0.lock().expect("no thread panics while it keeps the books")
    }
}

struct Shard {
    ledger: SharedLedger,
    start: oneshot::Sender<Clock>,
    thread: JoinHandle<Result<()>>,
}

pub struct Crowd {
    shards: Vec<Shard>,
    dealer: JoinHandle<Result<()>>,
}

impl Crowd {
    /// Returns when every player of the job has a session, but for those who come later in a ramp.
    pub fn connect(job: &Job) -> Result<Crowd> {
        let (traffic, raiders) = (job.script.traffic()?, job.script.raiders()?);
        let tasks = (job.script.most_per_s() * job.script.timed_us().end as f64 / 1e6) as usize;
        let (connected, all_connected) = blocking::channel();
        let (mut shards, mut hands) = (Vec::new(), Vec::new());
        for share in job.share.split(job.threads) {
            let players = share.players(job.script.size()).len();
            let ledger = Ledger::new(players, 2 * tasks / share.of as usize, job.give_up_after);
            let ledger = SharedLedger(Arc::new(Mutex::new(ledger)));
            let (hand, slices) = mpsc::channel(SLICES_AHEAD);
            let (start, started) = oneshot::channel();
            let (job, books, connected) = (Job { share, ..job.clone() }, ledger.clone(), connected.clone());
            let raiders = raiders.clone();
            let play = async move {
                let mut table = Table::new(&job, books);
                let logged_in = table.log_in(&job, raiders.as_deref()).await;
                let _ = connected.send(logged_in.is_ok());
                drop(connected);
                logged_in?;
                if let Ok(clock) = table.serve_until(started).await {
                    table.send_on_time(&job, slices, clock).await;
                    let deadline = clock.instant(job.script.timed_us().end + job.patience_us);
                    while table.group.unanswered() > 0 && Instant::now() < deadline {
                        table.serve_for(LOOK_EVERY).await;
                    }
                    if raiders.is_some() {
                        table.serve_for(LINGER).await;
                    }
                }
                Ok(())
            };
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .on_thread_park(sit_out_the_round)
                .build()?;
            let thread =
                thread::Builder::new().name("players".into()).spawn(move || runtime.block_on(play))?;
            shards.push(Shard { ledger, start, thread });
            hands.push(hand);
        }
        drop(connected);
        if all_connected.iter().any(|connected| !connected) {
            let threads: Vec<_> = shards.into_iter().map(|shard| shard.thread).collect();
            return Err(threads.into_iter().find_map(|thread| join(thread).err()).expect("one has failed"));
        }
        let share = job.share;
        let dealer =
            thread::Builder::new().name("dealer".into()).spawn(move || deal(traffic, share, &hands))?;
        Ok(Crowd { shards, dealer })
    }
}

impl Players for Crowd {
    fn play(self: Box<Self>, clock: Clock, report: &mut dyn FnMut(Pulse)) -> Result<Played> {
        let (mut ledgers, mut threads, cpu_before_us) = (Vec::new(), Vec::new(), process_cpu_us());
        for Shard { ledger, start, thread } in self.shards {
            ledger.lock().clock = Some(clock);
            let _ = start.send(clock);
            ledgers.push(ledger);
            threads.push(thread);
        }
        let (mut cpu_us, mut finished) = (0, 0);
        while !threads.iter().all(JoinHandle::is_finished) {
            thread::sleep(PULSE_EVERY);
            let pulse = ledgers.iter().fold(Pulse::default(), |sum, ledger| sum + ledger.lock().pulse);
            // Not at the very end, by when the connections have been closed.
            if std::mem::replace(&mut finished, pulse.finished) < pulse.finished
                && pulse.finished < pulse.sent
            {
                cpu_us = process_cpu_us() - cpu_before_us;
            }
            report(pulse);
        }
        threads.into_iter().chain([self.dealer]).try_for_each(join)?;
        let mut played = Played { clocks: 1, cpu_us, ..Played::default() };
        ledgers.iter().for_each(|ledger| played.absorb(ledger.lock().close()));
        Ok(played)
    }
}

fn process_cpu_us() -> u64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

fn sit_out_the_round() {
    thread_local!(static BEGAN: Cell<Instant> = Cell::new(Instant::now()));
    thread::sleep(ROUND.saturating_sub(BEGAN.get().elapsed()));
    BEGAN.set(Instant::now());
}

fn join(thread: JoinHandle<Result<()>>) -> Result<()> {
    thread.join().map_err(|_| anyhow!("a thread of the load generator panicked"))?
}

/// Every process draws all of the traffic, since who is near whom depends on all of it, and keeps its share.
fn deal(traffic: Traffic, share: Share, hands: &[mpsc::Sender<Vec<Arrival>>]) -> Result<()> {
    let mut slices = vec![Vec::new(); hands.len()];
    let hand_out = |slices: &mut Vec<Vec<Arrival>>| {
        let mut full = slices.iter_mut().zip(hands).filter(|(slice, _)| !slice.is_empty());
        full.try_for_each(|(slice, hand)| hand.blocking_send(std::mem::take(slice)))
            .context("the players have left")
    };
    let mut slice_end_us = 0;
    for arrival in traffic {
        let arrival = arrival?;
        if arrival.due_us >= slice_end_us {
            hand_out(&mut slices)?;
            slice_end_us = arrival.due_us + SLICE_US;
        }
        if let Some(place) = share.place(arrival.player) {
            slices[place % hands.len()].push(arrival);
        }
    }
    hand_out(&mut slices)
}

/// The nodes that a player knows, its own first.
fn known_nodes(player: usize, all: usize) -> Vec<usize> {
    let mut nodes: Vec<_> = (0..all).collect();
    nodes.rotate_left(player % all);
    // Players who lose their node scatter over the others, and do not all try the next.
    let others = &mut nodes[1..];
    others.rotate_left(player / all % others.len().max(1));
    let others = nodes[1..].iter().step_by((all - 1).div_ceil(OTHER_NODES).max(1));
    nodes[..1].iter().chain(others).copied().collect()
}

/// On Linux, `connect` takes a long time to find a port once one address has 14,000 connections to a node. If
/// the nodes are on this machine, the players can come from many addresses instead.
fn source(job: &Job, player: u32) -> Option<IpAddr> {
    let is_local = cfg!(target_os = "linux") && job.urls.iter().all(|url| url.contains("://127."));
    is_local.then(|| IpAddr::from([127, 0, 1, (player % 251) as u8]))
}

/// One thread's players.
struct Table {
    group: Group,
    ledger: SharedLedger,
    lookout: Lookout,
    everywhere: Arc<[String]>,
    /// Those who have yet to log in, each with its place, and with when it will.
    outside: VecDeque<(usize, u32, u64)>,
    /// The logins that are under way during the play.
    late_logins: FuturesUnordered<BoxFuture<'static, Result<Login>>>,
}

struct Login {
    place: usize,
    player: u32,
    name: Arc<str>,
    node: usize,
}

impl Table {
    fn new(job: &Job, ledger: SharedLedger) -> Table {
        let players = job.share.players(job.script.size()).enumerate();
        let outside =
            VecDeque::from_iter(players.map(|(place, it)| (place, it, job.script.logs_in_at_us(it))));
        for &(place, player, _) in &outside {
            ledger.lock().enrol(place, player, known_nodes(player as usize, job.urls.len()));
        }
        let (group, lookout, late_logins) = Default::default();
        Table { group, ledger, lookout, everywhere: job.urls[..].into(), outside, late_logins }
    }

    /// Begins the next player's login, if that is due.
    fn let_in(&mut self, job: &Job, now_us: u64, listens: bool) -> Option<BoxFuture<'static, Result<Login>>> {
        let (place, player, _) = self.outside.pop_front_if(|(.., at_us)| *at_us <= now_us)?;
        let urls = known_nodes(player as usize, job.urls.len()).into_iter().map(|node| &job.urls[node]);
        let opening = self.group.open(Options {
            lookout: self.lookout.clone(),
            moves_to: Some(self.everywhere.clone()),
            bind: source(job, player),
            listen: listens.then_some(Since::Now),
            ..crate::credentials::options(urls, &player.to_string(), false)
        });
        let login = async move {
            let (name, node) = opening?.await.with_context(|| format!("player {player} cannot log in"))?;
            Ok(Login { place, player, name, node })
        };
        Some(login.boxed())
    }

    /// With `raiders`, all players watch and listen.
    async fn log_in(&mut self, job: &Job, raiders: Option<&[u32]>) -> Result<()> {
        let mut logins = VecDeque::new();
        loop {
            let room = LOGINS_AT_ONCE - logins.len();
            logins.extend(std::iter::from_fn(|| self.let_in(job, 0, raiders.is_some())).take(room));
            let Some(login) = logins.pop_front() else { break };
            let Login { place, player, name, node } = self.serve_until(login).await?;
            self.ledger.lock().logged_in(place, &name, node);
            let boss = raiders.is_some_and(|raiders| raiders.contains(&player)).then_some(Kind::Boss.at(0));
            for object in raiders.map(|_| Kind::Ship.at(player)).into_iter().chain(boss) {
                self.ledger.lock().watch(place, player, &mut self.group, object)?;
            }
        }
        let deadline = Instant::now() + WATCHES_WITHIN;
        while !self.ledger.lock().is_watching() {
            ensure!(Instant::now() < deadline, "some watches have shown nothing for {WATCHES_WITHIN:?}");
            self.serve_for(LOOK_EVERY).await;
        }
        Ok(())
    }

    async fn send_on_time(&mut self, job: &Job, mut slices: mpsc::Receiver<Vec<Arrival>>, clock: Clock) {
        let place =
            |it: &Arrival| job.share.place(it.player).expect("a thread is dealt only its own players");
        let mut sent_in_a_row = 0;
        while let Some(slice) = self.serve_until(slices.recv()).await {
            let mut slice = slice.into_iter();
            while let [next, ..] = slice.as_slice() {
                let due = clock.instant(next.due_us);
                if due > Instant::now() {
                    sent_in_a_row = 0;
                    self.serve_until(reach(due)).await;
                } else if sent_in_a_row >= BURST {
                    sent_in_a_row = 0;
                    self.serve_until(tokio::task::yield_now()).await;
                }
                let now_us = clock.now_us();
                while let Some(login) = self.let_in(job, now_us, false) {
                    self.late_logins.push(login);
                }
                let mut ledger = self.ledger.lock();
                let due = slice.as_slice().iter().take(BURST).take_while(|it| it.due_us <= now_us);
                let count =
                    due.inspect(|it| ledger.prefetch(place(it), &self.group.seats()[place(it)])).count();
                slice.by_ref().take(count).for_each(|it| ledger.send(place(&it), &mut self.group, it));
                sent_in_a_row += count;
            }
        }
    }

    async fn serve_for(&mut self, time: Duration) {
        self.serve_until(tokio::time::sleep(time)).await;
    }

    async fn serve_until<T>(&mut self, end: impl Future<Output = T>) -> T {
        let mut end = pin!(end);
        poll_fn(|cx| {
            let mut ledger = self.ledger.lock();
            self.group.due().for_each(|(place, seat)| ledger.prefetch(place, seat));
            self.group.poll(cx, |place, event| ledger.hear(place, event));
            while let Poll::Ready(Some(login)) = self.late_logins.poll_next_unpin(cx) {
                match login {
                    Ok(Login { place, name, node, .. }) => ledger.logged_in(place, &name, node),
                    Err(error) => {
                        static ONCE: Once = Once::new();
                        ONCE.call_once(|| {
                            unzoned_node::remark!(
                                "warning: {error:#}. The tasks of such players count as unanswered"
                            )
                        });
                    }
                }
            }
            end.as_mut().poll(cx)
        })
        .await
    }
}

/// Tokio's timers ring up to a millisecond late, and the thread may well be awake before that.
async fn reach(time: Instant) {
    let mut timer = pin!(tokio::time::sleep_until(time.into()));
    poll_fn(|cx| if Instant::now() >= time { Poll::Ready(()) } else { timer.as_mut().poll(cx) }).await;
}
