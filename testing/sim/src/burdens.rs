//! Seeds in which size and time count: links have a bandwidth, and a replica's work takes time.

use crate::dice::Dice;
use crate::game::HUGE_BYTES;
use crate::workload::Kind;
use crate::{Costs, Fault, Habits, MS, Mode, SECOND, Seed, Setup, World};

pub(crate) fn draw(seed: Seed) -> Setup {
    let dice = &mut Dice::new(seed.entropy().rotate_left(36));
    let base = dice.pick(&[Mode::Plain, Mode::Hooks, Mode::Reshaping]);
    let mut setup = Setup::draw(seed.base(base, seed.extras));
    setup.reshapes_under_load =
        base == Mode::Reshaping && Dice::new(seed.entropy().rotate_left(38)).chance(0.5);
    match seed.mode {
        Mode::SlowLinks => {
            // A channel is 64 KB, and nearly every task that speaks has it sent somewhere.
            let times = if setup.chatter.is_some() { 8 } else { 1 };
            setup.link_bytes_per_s = Some(times * dice.scale(100_000..=3_000_000));
        }
        Mode::HugeObjects => add_huge_objects(&mut setup, dice),
        Mode::SlowHandlers => {
            // They take up to about a third of one thread, and each stays under the time at which it would be a runaway.
            let (time, tasks_per_s) = (dice.scale(30 * MS..=950 * MS), tasks_per_s(&setup));
            let slow_tasks = Some((1 + dice.scale(3..=12) * tasks_per_s * time / SECOND, time));
            setup.costs = Some(Costs { slow_tasks, ..Costs::times(1) });
        }
        Mode::Overloads => {
            setup.storm = setup.storm.min(4 * SECOND);
            let habits = Habits { pause: 100 * MS, burst: 3, window: 8, ..setup.players[0].clone() };
            setup.players.resize(dice.scale(40..=120) as usize, habits);
            setup.costs = Some(Costs::times(dice.scale(20..=120)));
        }
        other => unreachable!("{other} has no burden"),
    }
    setup
}

/// While all goes well.
fn tasks_per_s(setup: &Setup) -> u64 {
    setup.players.iter().map(|it| SECOND * (it.burst + 1) / (2 * it.pause)).sum::<u64>().max(1)
}

fn add_huge_objects(setup: &mut Setup, dice: &mut Dice) {
    // From 100 Mbit/s to 1 Gbit/s.
    setup.link_bytes_per_s = Some(dice.scale(12_500_000..=125_000_000));
    let (tasks_per_s, mix) = (tasks_per_s(setup), &mut setup.workload.mix);
    let others: u64 = mix.iter().map(|(_, weight)| weight).sum();
    mix.iter_mut().for_each(|(_, weight)| *weight *= tasks_per_s);
    mix.push((Kind::Huge, others * dice.scale(4..=40)));
    // Other seeds shrink these to suit objects of a few bytes.
    let (cell, usual) = (&mut setup.cell, unzoned_cell::Config::default());
    (cell.snapshot_bytes_per_s, cell.move_bytes_per_s) = (usual.snapshot_bytes_per_s, usual.move_bytes_per_s);
    (cell.snapshot_chunk_bytes, cell.catch_up_bytes) = (usual.snapshot_chunk_bytes, usual.catch_up_bytes);
    cell.cache_bytes = cell.cache_bytes.max(HUGE_BYTES * dice.scale(1..=32) as usize);
}

impl World {
    /// The backlog must go while all is as slow as it was, so an overload that feeds itself fails here. Then the slow tasks
    /// end, since a handler that outlasts a task's deadline is a fault too. The cores stay slow, and the links narrow.
    pub(crate) fn work_off_burdens(&mut self) {
        let Setup { costs, link_bytes_per_s, .. } = self.cluster.setup;
        if costs.is_none() && link_bytes_per_s.is_none() {
            return;
        }
        self.recover_if_asked();
        self.await_answers();
        for node in self.cluster.node_ids() {
            self.cluster.apply(Fault::Costs(node, Costs { slow_tasks: None, ..costs.unwrap_or_default() }));
        }
        // The last long turns end.
        self.run_for(2 * SECOND);
    }
}
