//! All that a run may look at. Any number of threads may do so at once, since nothing changes it until the batch has ended.

use super::mint::Mint;
use crate::leader::gate::bindings::Bindings;
use crate::leader::objects::Snapshot;
use crate::leader::peers::FullCells;
use crate::leader::placement::Sampling;
use crate::leader::route::job::Turn;
use crate::leader::route::waiting::Waiting;
use crate::observe::common::Common;
use crate::{Config, Fullness, Now, Time};
use unzoned_api::host::Patience;

pub(crate) struct Scene<'a> {
    pub objects: Snapshot<'a>,
    pub waiting: &'a Waiting,
    pub mint: &'a Mint,
    pub bindings: &'a Bindings,
    pub config: &'a Config,
    pub term: u64,
    /// `None` if the game has no hooks.
    pub patience: Option<Patience>,
    /// That of a task which has not been tried before.
    pub first_turn: Turn,
    pub now: Now,
    pub clock: fn() -> Time,
    /// Where the wall clock has landed, if it has lately jumped.
    pub landed_ms: Option<u64>,
    pub sampling: Sampling,
    pub common: Common,
    /// How often the new world's handler has been rejected.
    pub false_starts: u64,
    pub is_packed: bool,
    pub is_in_storm: bool,
    pub fullness: Fullness,
    pub full_cells: &'a FullCells,
    /// This cell is full, or another is.
    pub is_any_full: bool,
    /// The node is about to stop.
    pub is_stopping: bool,
}
