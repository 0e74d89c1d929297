//! Seeds that overdo what the others seldom reach: requests that are born in one instant, players who leave right
//! behind a task, remote reads, disks that hang, handovers that fail, deletions, and even numbers of replicas.

use std::time::Duration;

use unzoned_cell::Now;

use crate::dice::Dice;
use crate::env::{MS, Micros, SECOND};
use crate::nemesis::Menace;
use crate::seed::{Extras, Mode, Seed};
use crate::workload::Kind;
use crate::{Setup, Weather};

#[derive(Clone, Copy, Debug, Default)]
pub struct Strains {
    /// Until the calm, the wall clock that gateways see moves in steps of this. A real one reads it once a round.
    pub gateway_grain: Micros,
    /// The same for cells.
    pub cell_grain: Micros,
    /// The chance that a player closes, logs out or resumes right behind a task.
    pub haste: f64,
    /// Whether such a logout goes at once, as the protocol allows. The production client waits for its answers.
    pub rash_logouts: bool,
    /// The chance that a player sends its unanswered tasks right behind a resume, as the protocol allows.
    pub eagerness: f64,
    /// The chance that both then crawl along a connection which the player gives up.
    pub strays: f64,
    /// Players watch a list again on the same connection.
    pub watches_again: bool,
    /// The chance that the word which ends a handover is lost or late.
    pub fumbles: f64,
    /// If so, one node's disk hangs at a time, and always in this part.
    pub hang: Option<Hang>,
}

/// The part of a disk that hangs, while the rest works.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hang {
    Log,
    Reads,
    Store,
    /// The work is done, but the word of it is held up.
    LogReplies,
    ReadReplies,
}

pub(crate) fn coarsen(now: Now, grain: Micros) -> Now {
    Now { wall_us: now.wall_us - now.wall_us % grain.max(1), ..now }
}

pub(crate) fn draw(seed: Seed) -> Setup {
    use Mode::*;
    let dice = &mut Dice::new(seed.entropy().rotate_left(12));
    let bases = [(Plain, 4), (Hooks, 6), (Reshaping, 8), (Backups, 1), (ReshapingBackups, 1), (Plots, 1)];
    let base = dice.weighted(&bases).expect("they have weights");
    let base = if seed.mode == Themes { Reshaping } else { base };
    let watches_again = seed.mode == RepeatedWatches;
    let [moves, talk, watchers] = [0.3, 0.15, if watches_again { 1.0 } else { 0.4 }].map(|p| dice.chance(p));
    let mut setup = Setup::draw(seed.base(base, Extras { moves, talk, watchers, ..Extras::default() }));
    setup.strains.watches_again = watches_again;
    // Nothing uses this draw. It stays, so that each seed keeps its run.
    dice.chance(0.15);
    setup.late_listings = dice.chance(0.5);

    let others = 1 + setup.temper.menaces.iter().map(|(_, weight)| weight).sum::<u64>();
    if dice.chance(0.6) {
        setup.strains.gateway_grain = dice.pick(&[500, 2 * MS, 2 * MS, 20 * MS, 200 * MS, 3 * SECOND]);
    }
    if dice.chance(0.15) {
        setup.strains.cell_grain = dice.pick(&[4 * MS, 20 * MS, 100 * MS]);
        setup.temper.menaces.push((Menace::Clock, 1));
        setup.workload.skew_ms = None;
    }
    if dice.chance(0.6) {
        setup.strains.haste = dice.pick(&[0.02, 0.1, 0.3]);
    }
    if dice.chance(0.5) {
        setup.strains.fumbles = dice.pick(&[0.3, 0.6, 0.9]);
        setup.temper.menaces.push((Menace::Restart, 1 + others / 2));
        setup.temper.menaces.push((Menace::Pause, 1 + others / 4));
    }
    if dice.chance(0.5) {
        setup.temper.menaces.push((Menace::Hang, others * dice.within(1..=3) / 2 + 1));
    }
    // The judge of a drain under load counts only the usual kinds' new keys.
    let weight = setup.workload.mix.iter().map(|(_, weight)| weight).sum::<u64>();
    if dice.chance(0.6) {
        setup.workload.mix.push((Kind::Look, weight * dice.pick(&[1, 2, 4])));
    }
    if dice.chance(0.4) && !setup.reshapes_under_load {
        setup.workload.mix.push((Kind::Churn, weight * dice.pick(&[1, 2, 4])));
        setup.cell.drift_after = Duration::from_millis(dice.scale(50..=1000));
    }
    if dice.chance(0.25) {
        setup.cell.cache_bytes = dice.scale(1..=2000) as usize;
        setup.cell.checkpoint_bytes = dice.scale(300..=5000) as usize;
        setup.cell.max_backlog_bytes = dice.pick(&[setup.cell.checkpoint_bytes, 1 << 20]);
    }
    setup.hooks_set_timers = setup.hooks.is_some() && !setup.reshapes_under_load && dice.chance(0.3);
    if dice.chance(0.15) && matches!(base, Plain | Hooks | Reshaping) && setup.policy.replicas > 1 {
        setup.policy.replicas = dice.pick(&[2, 4, 4]).min(setup.policy.nodes & !1);
    }
    if dice.chance(0.5) {
        setup.strains.eagerness = dice.pick(&[0.3, 1.0]);
        setup.strains.strays = dice.pick(&[0.0, 0.0, 0.2]);
    }
    if seed.mode == Themes {
        add_theme(&mut setup, dice);
    } else if seed.mode == RashLogouts && setup.chores.is_none() {
        setup.hooks = setup.hooks.or(Some(crate::hooks::draw(dice)));
        (setup.strains.haste, setup.strains.rash_logouts) = (dice.pick(&[0.1, 0.3]), true);
        setup.workload.mix.push((Kind::Look, weight));
    }
    if dice.chance(0.5) && !setup.reshapes_under_load {
        setup.cell.entry_keys = dice.scale(1..=8) as usize;
    }
    setup
}

/// Nothing excuses an `unavailable` then.
pub(crate) fn only_reshaping(mut setup: Setup) -> Setup {
    setup.temper.menaces.retain(|&(menace, _)| menace == Menace::Reshape);
    setup.cell.task_deadline = unzoned_cell::Config::default().task_deadline;
    setup.gateway.answer_deadline = setup.cell.task_deadline + Duration::from_secs(3);
    setup.weather = Weather { loss: 0.0, repeat: 0.0, late: 0.0, ..setup.weather };
    setup
}

/// Slots move and objects are deleted, made again, kept and forgotten, while one disk hangs or handovers fail.
fn add_theme(setup: &mut Setup, dice: &mut Dice) {
    setup.policy.replicas = setup.policy.replicas.max(3);
    setup.policy.nodes = setup.policy.nodes.max(setup.policy.replicas);
    setup.nodes = setup.nodes.max(setup.policy.nodes + 1);
    setup.shares = vec![1; setup.policy.nodes];
    setup.workload.mix =
        vec![(Kind::Churn, 16), (Kind::Look, dice.pick(&[0, 4])), (Kind::Shelf, dice.pick(&[0, 4]))];
    setup.workload.mix.push((dice.pick(&[Kind::Timer, Kind::Roam, Kind::Large, Kind::Many]), 4));
    setup.workload.many = dice.scale(30..=120) as usize;
    for habits in &mut setup.players {
        habits.pause /= 2;
    }
    setup.cell.drift_after = Duration::from_millis(dice.scale(50..=1500));
    setup.cell.cache_bytes = dice.scale(1..=2000) as usize;
    setup.cell.checkpoint_bytes = dice.scale(300..=3000) as usize;
    setup.cell.max_backlog_bytes = 1 << 20;
    setup.cell.max_waiting = unzoned_cell::Config::default().max_waiting;
    setup.cache_changes = 0.0;
    setup.cell.handover_keys = dice.scale(1..=16) as usize;
    setup.temper.longest = 6 * SECOND;
    setup.temper.gap = setup.storm / 24;
    setup.temper.menaces.retain(|&(menace, _)| menace == Menace::Clock);
    setup.temper.menaces.iter_mut().for_each(|(_, weight)| *weight = 0);
    setup.temper.menaces.extend([(Menace::Reshape, 8), (Menace::Crash, dice.pick(&[0, 1]))]);
    if dice.chance(0.75) {
        let parts =
            [Hang::Log, Hang::Log, Hang::Log, Hang::LogReplies, Hang::Reads, Hang::ReadReplies, Hang::Store];
        setup.strains.hang = Some(dice.pick(&parts));
        setup.temper.menaces.push((Menace::Hang, 12));
    } else {
        setup.strains.fumbles = 0.8;
        setup.temper.menaces.extend([(Menace::Restart, 6), (Menace::Censor, 4), (Menace::Weather, 2)]);
    }
}
