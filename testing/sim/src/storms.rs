//! A crowd on a few hot objects, in cells that are often behind. So tasks queue apart, and wait at home for their turn to travel.

use std::time::Duration;

use crate::dice::Dice;
use crate::player::Habits;
use crate::workload::Kind;
use crate::{MS, Mode, SECOND, Seed, Setup};

pub(crate) fn draw(seed: Seed) -> Setup {
    let dice = &mut Dice::new(seed.entropy().rotate_left(28));
    let mut setup = Setup::draw(seed.base(dice.pick(&[Mode::Plain, Mode::Hooks]), seed.extras));
    let trusts_busy = setup.players[0].trusts_busy;
    let storm = setup.storm.min(3 * SECOND);
    setup.add_crowd(dice);
    setup.workload.mix.push((Kind::Auction, dice.scale(1..=16)));
    setup.players = vec![Habits { pause: 80 * MS, burst: 3, trusts_busy, ..setup.players[0].clone() }; 60];
    setup.cell.gathering = dice.scale(1..=12) as usize;
    if setup.chatter.is_some() {
        // With fewer, no loan is used often enough to be kept, so channels and inboxes never come together.
        setup.cell.gathering = 12;
    }
    setup.cell.task_overhead = Duration::from_millis(1);
    Setup { storm, inbox_delay: dice.pick(&[25 * MS, 100 * MS]), ..setup }
}
