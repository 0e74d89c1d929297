//! Running a sweep in a test, as an operator's `sweep` would.

use std::collections::BTreeMap;

use serde_json::json;
use unzoned_api::indexes::DROP_INDEX;
use unzoned_api::sweeps::{Place, Progress, SWEEP, Step};

use super::{Rejection, World};

/// Sweeps and indexes.
impl World {
    /// Runs one of the game's sweeps to its end, or fills the index of that name, such as `listing.by_price`. Returns how
    /// many objects it has visited. After a rejection, another call goes on from the object that failed.
    #[track_caller]
    pub fn sweep(&self, name: &str) -> Result<u64, Rejection> {
        let operator = self.operator("sweep");
        let mut step = Step::Begin { name: name.into(), again: false };
        let mut listed = None;
        let outcome = loop {
            let Progress { name, kind, run } = match operator.call_by_name::<[Progress; 1]>(SWEEP, &step) {
                Ok([progress]) => progress,
                Err(rejection) => break Err(rejection),
            };
            let from = run.expect("it has begun");
            if from.is_done {
                break Ok(from.visited);
            }
            let rest = listed.get_or_insert_with(|| {
                let stage = self.stage();
                let all = stage.state.shelf.keys_of(&kind).map(|key| (Place::of(key), key.clone()));
                BTreeMap::from_iter(all).split_off(&from.reached).into_values().peekable()
            });
            step = Step::Visit { name, from, keys: Vec::from_iter(rest.next()), next: rest.peek().cloned() };
        };
        operator.log_out();
        outcome
    }

    /// Has the world give up an index, as `drop-index` does. Panics if it has none of that name.
    #[track_caller]
    pub fn drop_index(&self, name: &str) {
        let operator = self.operator("sweep");
        let dropped = operator.call_by_name(DROP_INDEX, &json!({"name": name}));
        assert_eq!(dropped, Ok(true), "the world has no index `{name}`");
        operator.log_out();
    }
}
