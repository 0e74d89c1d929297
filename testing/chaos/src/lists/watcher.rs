//! A player who watches the lists that others are writing, and moves on from one to the next.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use rand::rngs::SmallRng;
use tokio::time::Instant;
use unzoned_check::Key;

use super::Table;
use super::wire::Wire;
use crate::game::Order;
use crate::within;

const LISTS_AT_ONCE: usize = 8;
const MOVE_EVERY: Duration = Duration::from_millis(300);
/// For each move.
const HANG_UP_CHANCE: f64 = 0.03;

pub struct Watcher {
    table: Arc<Table>,
    rng: SmallRng,
    wire: Wire,
    lists: VecDeque<Key>,
    /// None is watched twice, so that each value on a connection belongs to one watch.
    ever: BTreeSet<Key>,
}

impl Watcher {
    /// Every other one stays with its node through any partition.
    pub fn new(table: &Arc<Table>, number: usize, rng: SmallRng) -> Watcher {
        let node = number.is_multiple_of(2).then_some(number / 2 % table.urls.len());
        let (wire, lists, ever) = (Wire::new(table, 0, node), VecDeque::new(), BTreeSet::new());
        Watcher { table: table.clone(), rng, wire, lists, ever }
    }

    /// Until the table closes. Its last watches go on.
    pub async fn play(mut self) -> Result<Watcher> {
        while !self.table.is_closed.load(Relaxed) {
            self.move_on();
            if self.rng.random_bool(HANG_UP_CHANCE) {
                self.wire.hang_up();
            }
            self.look().await?;
        }
        Ok(self)
    }

    /// Waits until each of its watches shows the latest. Nothing is written, which would repair a missed push.
    pub async fn catch_up(mut self) -> Result<()> {
        let mut lag = None;
        let wait = async {
            loop {
                lag = self.lists.iter().find_map(|list| self.wire.lag(list));
                if lag.is_none() {
                    return anyhow::Ok(());
                }
                self.look().await?;
            }
        };
        within("the watchers to see the latest", wait).await.with_context(|| lag.unwrap_or_default())?
    }

    fn move_on(&mut self) {
        let record = self.table.record.lock();
        let mut recent = record.history.tasks.iter().rev().take(16).flat_map(|task| &task.intends);
        let Some(list) = recent.find(|&list| self.rng.random_bool(0.3) && self.ever.insert(list.clone()))
        else {
            return;
        };
        self.wire.set_watched(list, true);
        self.lists.push_back(list.clone());
        if self.lists.len() > LISTS_AT_ONCE {
            self.lists.pop_front().inspect(|oldest| self.wire.set_watched(oldest, false));
        }
    }

    async fn look(&mut self) -> Result<()> {
        // A real client pings a quiet node. This one finds out that its node has gone by sending a task.
        if self.wire.unanswered.is_empty() {
            let reads = vec![format!("{}.idle", self.table.name).into()];
            self.wire.submit(&Order { reads, ..Order::default() }, None)?;
        }
        let until = Instant::now() + MOVE_EVERY;
        while Instant::now() < until {
            self.wire.step(until).await?;
        }
        Ok(())
    }
}
