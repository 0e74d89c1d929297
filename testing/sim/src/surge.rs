//! Counts what a world commits before, during and after a load that is too much for it.

use crate::env::SECOND;
use crate::scale::{self, Plan};
use crate::{Costs, Coverage, World};

pub struct Surge {
    pub world: World,
}

/// What was counted over some seconds.
pub struct Counts {
    before: Coverage,
    after: Coverage,
    seconds: u64,
}

impl Counts {
    pub fn per_s(&self, counter: &str) -> u64 {
        (self.after.times(counter) - self.before.times(counter)) / self.seconds
    }
}

impl Surge {
    /// A world whose players have just begun to play.
    pub fn new(plan: Plan, costs: Costs) -> Surge {
        let mut world = scale::found_with(plan, |setup| setup.costs = Some(costs));
        scale::start_players(&mut world, plan.tasks_per_s);
        Surge { world }
    }

    /// Each player offers so many tasks a second.
    pub fn play(&mut self, tasks_per_s: u64, seconds: u64) -> Counts {
        let habits = self.world.players.iter_mut().flat_map(|player| &mut player.habits);
        habits.for_each(|habits| habits.pause = SECOND / tasks_per_s);
        let before = self.world.coverage();
        self.world.run_for(seconds * SECOND);
        Counts { before, after: self.world.coverage(), seconds }
    }

    pub fn unanswered(&self) -> usize {
        self.world.players.iter().map(|player| player.unanswered().count()).sum()
    }

    pub fn unavailable(&self) -> usize {
        self.world.record.history.tasks.iter().filter(|task| crate::trial::is_unavailable(task)).count()
    }
}
