//! A leader's threads, as one. Lanes share nothing, so their order is all the same.

use std::sync::Arc;

use unzoned_api::host::Logic;
use unzoned_cell::Workers;

pub(crate) struct InTurn(pub Arc<dyn Logic>);

impl Workers for InTurn {
    fn threads(&self) -> usize {
        2
    }

    fn run(&self, _: usize, _: bool, work: &(dyn Fn(&dyn Logic) + Sync)) {
        work(&*self.0);
    }
}
