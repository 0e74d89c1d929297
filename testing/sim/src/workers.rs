//! A leader's threads, as one. Lanes run on the snapshot all the same, and take their turns in the order of arrival.

use std::cell::Cell;
use std::sync::Arc;

use unzoned_api::host::Logic;
use unzoned_cell::Workers;

pub(crate) struct InTurn {
    logic: Arc<dyn Logic>,
    asked: Cell<u64>,
    /// At every so many questions there is only one thread, so that batches are called off.
    lapses_every: u64,
}

impl InTurn {
    pub fn new(logic: Arc<dyn Logic>, seed: u64) -> InTurn {
        InTurn { logic, asked: Cell::new(0), lapses_every: 3 + seed % 61 }
    }
}

impl Workers for InTurn {
    fn threads(&self) -> usize {
        self.asked.set(self.asked.get() + 1);
        if self.asked.get().is_multiple_of(self.lapses_every) { 1 } else { 2 }
    }

    fn run(&self, _: usize, _: bool, work: &(dyn Fn(&dyn Logic) + Sync)) {
        work(&*self.logic);
    }
}
