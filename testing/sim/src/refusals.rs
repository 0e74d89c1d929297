//! Has the runtime refuse timers and hooks, as an older build or a ban does. They must all run in the end.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rustc_hash::FxBuildHasher;
use unzoned_api::host::{Call, Effects, HookSet, Host, Logic, Origin, Patience, Rejection};
use unzoned_api::{Handlers, Key, code};

use crate::dice::Dice;
use crate::workers::give_way;
use crate::{Mode, Seed, Setup};

const CODES: [&str; 6] =
    [code::OUTDATED, code::WRONG_TYPE, code::UNSETTLED, code::RUNAWAY, code::UNKNOWN_TASK, code::TOO_LARGE];

pub(crate) fn draw(seed: Seed) -> Setup {
    let dice = &mut Dice::new(seed.entropy().rotate_left(20));
    let setup = Setup::draw(seed.base(Mode::Hooks, seed.extras));
    // Nothing uses this draw. It stays, so that each seed keeps its run.
    dice.chance(0.15);
    Setup { refusal_percent: dice.pick(&[5, 20, 60]), ..setup }
}

pub(crate) struct Refusing {
    pub game: Arc<Handlers>,
    /// Of the tries at timers and hooks.
    pub percent: AtomicU64,
}

impl Logic for Refusing {
    fn run(&self, call: &Call<'_>, host: &mut dyn Host) -> Result<Effects, Rejection> {
        give_way();
        crate::effort::spend_on_attempt(call);
        let (outcome, lot) = (self.game.run(call, host), FxBuildHasher.hash_one(call.seed.get()));
        give_way();
        if matches!(call.origin, Origin::Timer | Origin::Hook(_)) && lot % 100 < self.percent.load(Relaxed) {
            return Err(Rejection::new(
                CODES[(lot / 100) as usize % CODES.len()],
                "the simulator refuses it",
            ));
        }
        outcome
    }

    fn has_task(&self, name: &str) -> bool {
        self.game.has_task(name)
    }

    fn references(&self, name: &str, args: &[u8]) -> Vec<Key> {
        self.game.references(name, args)
    }

    fn kinds(&self) -> Vec<&'static str> {
        self.game.kinds()
    }

    fn peek_references(&self, name: &str, args: &[u8], keys: &mut Vec<Key>) -> bool {
        self.game.peek_references(name, args, keys)
    }

    fn patience(&self) -> Option<Patience> {
        self.game.patience()
    }

    fn hooks(&self) -> HookSet {
        self.game.hooks()
    }

    fn game(&self) -> &str {
        self.game.game()
    }
}
