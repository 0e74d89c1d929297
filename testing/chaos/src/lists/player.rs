//! A player with bad habits: it pipelines, hangs up, walks out of sessions, and uses its ids again.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::rngs::SmallRng;
use tokio::time::Instant;

use super::Table;
use super::wire::Wire;

const ID_CHANCE: f64 = 0.2;
/// Per second of play.
const HANG_UP_CHANCE: f64 = 0.15;
const WALK_OUT_CHANCE: f64 = 0.05;

pub struct Player {
    table: Arc<Table>,
    number: usize,
    rng: SmallRng,
    wire: Wire,
    ids: u64,
}

impl Player {
    pub fn new(table: &Arc<Table>, number: usize, rng: SmallRng) -> Player {
        Player { table: table.clone(), number, rng, wire: wire(table, number), ids: 0 }
    }

    /// Sends about `per_s` tasks a second until the table closes, and then waits for their answers.
    pub async fn play(mut self, per_s: f64) -> Result<()> {
        // The most tasks that it sends at once, and the most that it leaves unanswered.
        let (burst, window) = [(1, 64), (1, 1), (12, 64), (1, 256), (3, 8)][self.number / 2 % 5];
        let mean_pause_s = f64::from(burst + 1) / 2.0 / per_s;
        while !self.table.is_closed.load(Relaxed) {
            let pause_s = self.rng.random_range(0.0..2.0) * mean_pause_s;
            let next_move = Instant::now() + Duration::from_secs_f64(pause_s.min(5.0));
            for _ in 0..self.rng.random_range(1..=burst) {
                if self.wire.unanswered.len() < window {
                    let id = self.rng.random_bool(ID_CHANCE).then(|| self.id());
                    self.submit(id)?;
                }
            }
            // Trouble comes just after sending, when it can do the most harm.
            self.wire.step(Instant::now()).await?;
            if self.rng.random::<f64>() < HANG_UP_CHANCE * pause_s {
                self.wire.hang_up();
            } else if self.rng.random::<f64>() < WALK_OUT_CHANCE * pause_s {
                self.walk_out()?;
            }
            while Instant::now() < next_move {
                self.wire.step(next_move).await?;
            }
        }
        self.wire.finish().await
    }

    /// Usually the next one, which its twin is also about to use or has just used.
    fn id(&mut self) -> String {
        self.ids += 1;
        let number = if self.rng.random_bool(0.15) { self.rng.random_range(1..=self.ids) } else { self.ids };
        format!("{}.{number}", self.table.name)
    }

    fn submit(&mut self, id: Option<String>) -> Result<()> {
        let order = self.table.orders.lock().draw(&mut self.rng, self.number);
        self.wire.submit(&order, id).map(drop)
    }

    /// Opens a new session, and uses again the ids of the tasks whose fate it does not know.
    fn walk_out(&mut self) -> Result<()> {
        let old = std::mem::replace(&mut self.wire, wire(&self.table, self.number));
        old.unanswered.into_iter().flatten().try_for_each(|id| self.submit(Some(id)))
    }
}

/// Players come in twins who share an account. One of each stays with its node through any partition.
fn wire(table: &Arc<Table>, player: usize) -> Wire {
    let account = player / 2;
    let stays_at = (account + account / 5) % table.urls.len();
    Wire::new(table, account, player.is_multiple_of(2).then_some(stays_at))
}
