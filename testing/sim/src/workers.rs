//! A leader's threads, as one. Lanes run on the snapshot all the same, and take their turns in the order of arrival.

use std::sync::Arc;

use unzoned_api::host::Logic;
use unzoned_cell::Workers;

pub(crate) struct InTurn(pub Arc<dyn Logic>);

impl Workers for InTurn {
    fn threads(&self) -> usize {
        2
    }

    fn run(&self, _: usize, work: &(dyn Fn(&dyn Logic) + Sync)) {
        work(&*self.0);
    }
}
