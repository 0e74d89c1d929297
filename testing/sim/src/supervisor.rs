//! Seeds in which one node fails soon after every start, and a supervisor starts it again.
//!
//! See journal/bugs/crash-loop-is-never-replaced.md.

use crate::dice::Dice;
use crate::env::{MS, SECOND};
use crate::faults::Fault;
use crate::nemesis::Menace;
use crate::world::PATIENCE;
use crate::{Mode, Seed, Setup, World};

/// No other harm comes to nodes or to etcd.
pub(crate) fn draw(seed: Seed) -> Setup {
    use Menace::*;
    let base = Dice::new(seed.entropy().rotate_left(44)).pick(&[Mode::Plain, Mode::Hooks]);
    let mut setup = Setup::draw(seed.base(base, seed.extras));
    setup
        .temper
        .menaces
        .retain(|(it, _)| matches!(it, Weather | Censor | Slander | SlowNotice | SlowDisk | Overload));
    setup.temper.menaces.push((Slander, 1));
    (setup.has_a_crash_loop, setup.temper.early) = (setup.policy.replicas >= 3, false);
    setup.policy.replace_after = setup.policy.replace_after.min(std::time::Duration::from_secs(15));
    setup
}

impl World {
    /// The loop outlasts the storm, until the world has shown that it does without the node.
    pub(crate) fn crash_in_a_loop(&mut self) {
        let dice = &mut Dice::new(self.cluster.setup.seed.rotate_left(14));
        let node = dice.pick(&self.cluster.layout().cells.into_values().next().expect("it has cells").seats);
        // A fault of the disk ends its lineage, as a power cut does.
        let fault = dice.pick(&[Fault::Crash(node), Fault::PowerCut(node)]);
        let (longest_life, pause) = (dice.scale(50 * MS..=4 * SECOND), dice.scale(100 * MS..=5 * SECOND));
        let mut deadline = None;
        loop {
            self.cluster.env.coverage.count("sim_restarts_by_a_supervisor");
            self.cluster.apply(fault.clone());
            self.run_for(pause);
            self.cluster.apply(Fault::Start(node));
            self.cluster.node_mut(node).machine.is_starting = true;
            self.run_for(dice.within(longest_life / 4..=longest_life));
            if self.now() < self.nemesis.until {
                continue;
            }
            self.players.iter_mut().for_each(|player| (player.habits, player.node) = (None, None));
            if self.now() < self.nemesis.busy_until {
                continue;
            }
            let is_replaceable = matches!(fault, Fault::PowerCut(_))
                && self.cluster.setup.policy.nodes > self.cluster.setup.policy.replicas;
            let obstacle = if self.players.iter().any(|player| player.unanswered().next().is_some()) {
                "a task is still waiting"
            } else if is_replaceable && self.cluster.layout().cells_on(node).next().is_some() {
                "it is not replaced"
            } else {
                return;
            };
            let deadline = *deadline.get_or_insert(self.now() + PATIENCE);
            assert!(
                self.now() < deadline,
                "no progress while node {node} fails within {longest_life} µs of each start, and is down for {pause} µs: {obstacle}{}",
                self.describe()
            );
        }
    }
}
