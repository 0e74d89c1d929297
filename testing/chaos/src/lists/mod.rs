//! The list-append workload. It needs nothing of a cluster but the addresses that players connect to.
//!
//! A [`Round`] has lists and ids of its own, so its history can be judged alone and then dropped. What
//! later rounds must not undo is kept as a [`Legacy`].

mod legacy;
mod orders;
mod player;
mod record;
mod watcher;
mod wire;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::Result;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::task::JoinSet;
use unzoned_check::{Answer, Key};

pub use self::legacy::Legacy;
use self::orders::Orders;
use self::player::Player;
pub use self::record::Record;
use self::watcher::Watcher;
use self::wire::Wire;
use crate::game::Order;
use crate::{until, within};

const LISTS_PER_TASK: usize = 100;
const TASKS_AT_ONCE: usize = 16;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Crowd {
    /// Players of the list-append game. 0 leaves it out
    #[arg(long, default_value_t = 40)]
    pub list_players: u16,
    /// The tasks a second that they send together, while they get answers
    #[arg(long, default_value_t = 1500, value_parser = clap::value_parser!(u32).range(1..))]
    pub list_rate: u32,
}

/// What a round's players share.
struct Table {
    name: String,
    urls: Vec<String>,
    orders: Mutex<Orders>,
    record: Mutex<Record>,
    is_closed: AtomicBool,
}

pub struct Round {
    table: Arc<Table>,
    players: JoinSet<Result<()>>,
    watchers: JoinSet<Result<Watcher>>,
}

impl Round {
    pub fn new(urls: &[String]) -> Round {
        let name = format!("{:010x}", rand::random::<u64>() >> 24);
        let (orders, record) = (Mutex::new(Orders::new(&name)), Mutex::default());
        let table = Table { name, urls: urls.into(), orders, record, is_closed: AtomicBool::new(false) };
        Round { table: Arc::new(table), players: JoinSet::new(), watchers: JoinSet::new() }
    }

    /// Creates these lists, and makes them the cold ones that players use.
    pub async fn fill(&self, keys: Vec<Key>) -> Result<()> {
        let order = |keys: &[Key]| Order { appends: keys.into(), prefetch: true, ..Order::default() };
        self.insist(keys.chunks(LISTS_PER_TASK).map(order).collect(), None).await?;
        self.table.orders.lock().cold = keys;
        Ok(())
    }

    pub fn play(&mut self, crowd: Crowd, seed: u64) {
        let mut rng = SmallRng::seed_from_u64(seed);
        for number in 0..crowd.list_players {
            let player = Player::new(&self.table, number.into(), SmallRng::from_rng(&mut rng));
            self.players.spawn(player.play(f64::from(crowd.list_rate) / f64::from(crowd.list_players)));
        }
    }

    pub fn watch(&mut self, watchers: u16, seed: u64) {
        let mut rng = SmallRng::seed_from_u64(!seed);
        for number in 0..watchers {
            self.watchers
                .spawn(Watcher::new(&self.table, number.into(), SmallRng::from_rng(&mut rng)).play());
        }
    }

    /// Waits until watchers have been sent this many more values.
    pub async fn is_seen(&self, sights: usize) -> Result<()> {
        let goal = self.table.record.lock().sights() + sights;
        until("values to reach watchers", async || self.table.record.lock().sights() >= goal).await
    }

    /// Waits until players have heard of this many more commits.
    pub async fn goes_on(&self, commits: usize) -> Result<()> {
        let goal = self.table.record.lock().commits + commits;
        until("players' tasks to commit", async || self.table.record.lock().commits >= goal).await
    }

    /// Sends one task in a new session, at `node` or anywhere, and returns its final answer.
    pub async fn ask(&self, order: &Order, node: Option<usize>) -> Result<Answer> {
        Ok(self.send(std::slice::from_ref(order), &mut Wire::new(&self.table, 0, node)).await?.remove(0))
    }

    /// Reads every list that any task may have appended to.
    pub async fn read_everything(&self) -> Result<()> {
        let keys: BTreeSet<Key> =
            self.table.record.lock().history.tasks.iter().flat_map(|task| task.intends.clone()).collect();
        self.read(&Vec::from_iter(keys)).await.map(drop)
    }

    /// Ends the round, once the faults have stopped. Every task that is still wanted must get its answer,
    /// every node must commit a new one, and every watch must come to show the latest.
    pub async fn finish(&mut self) -> Result<()> {
        self.table.is_closed.store(true, Relaxed);
        while let Some(played) = within("the players' last answers", self.players.join_next()).await? {
            played??;
        }
        for node in 0..self.table.urls.len() {
            let order =
                Order { appends: vec![format!("{}.last", self.table.name).into()], ..Order::default() };
            self.insist(vec![order], Some(node)).await?;
        }
        self.read_everything().await?;
        while let Some(watcher) = within("the watchers to stop", self.watchers.join_next()).await? {
            watcher??.catch_up().await?;
        }
        Ok(())
    }

    /// Sends away any players who are left.
    pub fn into_record(self) -> Record {
        self.table.record.lock().clone()
    }

    async fn read(&self, keys: &[Key]) -> Result<Vec<unzoned_check::Read>> {
        let order = |keys: &[Key]| Order { reads: keys.into(), prefetch: true, ..Order::default() };
        let replies = self.insist(keys.chunks(LISTS_PER_TASK).map(order).collect(), None).await?;
        Ok(replies.into_iter().flat_map(|reply| reply.reads).collect())
    }

    /// Sends each order until it commits, for as long as it is `unavailable`. The replies are in no particular order.
    async fn insist(&self, mut orders: Vec<Order>, node: Option<usize>) -> Result<Vec<unzoned_check::Reply>> {
        let (mut wire, mut replies) = (Wire::new(&self.table, 0, node), Vec::new());
        while !orders.is_empty() {
            let mut batch = orders.split_off(orders.len().saturating_sub(TASKS_AT_ONCE));
            let commit = async {
                while !batch.is_empty() {
                    let answers = self.send(&batch, &mut wire).await?;
                    for (order, answer) in std::mem::take(&mut batch).into_iter().zip(answers) {
                        match answer {
                            Answer::Committed(reply) => replies.push(reply),
                            Answer::Rejected { code, .. } if code == "unavailable" => batch.push(order),
                            other => anyhow::bail!("a sound task got {other:?}"),
                        }
                    }
                }
                anyhow::Ok(())
            };
            within("a task to commit", commit).await??;
        }
        Ok(replies)
    }

    async fn send(&self, orders: &[Order], wire: &mut Wire) -> Result<Vec<Answer>> {
        let marks = orders.iter().map(|order| wire.submit(order, None)).collect::<Result<Vec<_>>>()?;
        within("a final answer", wire.finish()).await??;
        let tasks = &self.table.record.lock().history.tasks;
        let answer = |&mark| tasks[mark as usize].outcome().expect("it was answered").answer.clone();
        Ok(marks.iter().map(answer).collect())
    }
}
