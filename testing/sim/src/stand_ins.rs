//! Seeds in which a node dies for good, while another is down for a reboot.
//!
//! See journal/bugs/death-and-reboot.md.

use crate::dice::Dice;
use crate::env::{MS, SECOND};
use crate::faults::{Damage, Fault};
use crate::nemesis::Menace;
use crate::{Mode, Seed, Setup, World};

/// No other harm comes to nodes or to etcd.
pub(crate) fn draw(seed: Seed) -> Setup {
    use Menace::*;
    let mut setup = Setup::draw(seed.base(Mode::Plain, seed.extras));
    setup.temper.menaces.retain(|(it, _)| matches!(it, Weather | Censor | Slander | SlowNotice));
    setup.temper.menaces.push((Slander, 1));
    (setup.needs_a_stand_in, setup.temper.early) = (setup.policy.replicas >= 3, false);
    setup.storm = setup.storm.max(8 * SECOND);
    setup
}

impl World {
    pub(crate) fn die_beside_a_reboot(&mut self) {
        let dice = &mut Dice::new(self.cluster.setup.seed.rotate_left(10));
        let mut seats = self.cluster.layout().cells.into_values().next().expect("it has cells").seats;
        dice.shuffle(&mut seats);
        let (away, dead) = (seats[0], seats[1]);
        self.cluster.apply(Fault::BackUp(away));
        self.run_for(dice.scale(MS..=SECOND));
        let damage = dice.pick(&[None, None, Some(Damage::OldCopy), Some(Damage::Empty)]);
        self.cluster.apply(damage.map_or(Fault::PowerCut(away), |it| Fault::Damage(away, it)));
        while self.now() < self.nemesis.until && !self.cluster.has_stand_ins(dead) {
            self.run_for(10 * MS);
        }
        let returns_in = dice.scale(MS..=SECOND);
        if dice.chance(0.5) && self.cluster.has_stand_ins(dead) {
            self.cluster.apply(Fault::Start(away));
            self.run_for(returns_in);
        }
        if self.cluster.has_stand_ins(dead) {
            self.cluster.env.coverage.count("sim_deaths_beside_a_reboot");
            self.cluster.node_mut(dead).retired = true;
            self.cluster.apply(Fault::Damage(dead, Damage::Empty));
        }
        self.nemesis.later(&mut self.cluster, returns_in, Fault::Start(away));
    }
}
