//! Seeds in which the load is packed into few cells. All others spread it evenly, which makes the most loans.

use std::time::Duration;

use crate::Setup;
use crate::dice::Dice;

/// Simulated handlers take no time, so each task is said to cost some. In most runs that is enough to fill a cell
/// or several, so that cells split and gather among the faults.
pub(crate) fn add_to(setup: &mut Setup) {
    let dice = &mut Dice::new(setup.seed.rotate_left(12));
    setup.packs = true;
    if dice.chance(0.8) {
        setup.cell.task_overhead = Duration::from_micros(dice.scale(500..=50_000));
    }
}
