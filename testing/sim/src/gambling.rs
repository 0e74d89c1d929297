//! A task whose draw decides what it needs, and the count of the draws that came to nothing.

use std::cell::RefCell;
use std::collections::BTreeMap;

use unzoned_api::prelude::*;
use unzoned_check::{Mark, Reply};

use crate::World;
use crate::game::{List, TAIL, Witness};
use crate::trial::is_unavailable;
use crate::workload::Order;

thread_local! {
    /// Whether each task that has got as far as its draw has won.
    static DRAWS: RefCell<BTreeMap<Mark, bool>> = const { RefCell::new(BTreeMap::new()) };
}

/// Reads the tables, and then draws. Half of them win, and append to the prize.
#[task]
pub(crate) fn gamble(tx: &mut Tx, mark: Mark, tables: Vec<String>, prize: String) -> Result<Reply> {
    let mut witness = Witness::new(tx, mark);
    tables.iter().try_for_each(|table| witness.read(&Ref::named(table), TAIL).map(drop))?;
    let has_won = tx.rng().random_bool(0.5);
    DRAWS.with_borrow_mut(|draws| draws.insert(mark, has_won));
    if has_won {
        witness.append(&Ref::named(prize), |_| ())?;
    }
    Ok(witness.notes)
}

pub(crate) fn order(mark: Mark, tables: Vec<String>, prize: String) -> Order {
    Order::new(mark, gamble(mark, tables, prize.clone()), &[Ref::<List>::named(prize)])
}

pub(crate) fn forget_draws() {
    DRAWS.take();
}

impl World {
    pub fn gamble(&mut self, player: usize, prize: &str) -> Mark {
        self.submit(player, |mark| order(mark, Vec::new(), prize.into()))
    }

    /// `None` until an attempt at the task has drawn.
    pub fn has_won(&self, mark: Mark) -> Option<bool> {
        DRAWS.with_borrow(|draws| draws.get(&mark).copied())
    }

    /// A failover may undo any draw, and its task may then be rejected before it draws again. Wins must fare no worse than losses.
    pub(crate) fn count_draws(&mut self) {
        for task in &self.record.history.tasks {
            if let Some(has_won) = self.has_won(task.mark) {
                let [drawn, undone] = match has_won {
                    true => ["sim_wins", "sim_wins_undone"],
                    false => ["sim_losses", "sim_losses_undone"],
                };
                self.cluster.env.coverage.add([(drawn, 1), (undone, is_unavailable(task).into())]);
            }
        }
    }
}
