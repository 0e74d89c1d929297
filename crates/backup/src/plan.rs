//! The settings of a backup, an export or a listing.

use std::time::Duration;

use unzoned_cell::CellId;

use crate::{Origin, Place};

#[derive(Clone)]
pub struct Plan {
    pub origin: Origin,
    /// Where the nodes find the folder, and write their parts themselves. Otherwise they send them to the tool.
    pub shared: Option<Place>,
    /// Take whatever can be had of a world whose cells disagree, and say what is doubtful.
    pub salvage: bool,
    /// With `salvage`: the cells of which nothing is left.
    pub without: Vec<CellId>,
    /// The rate at which objects are copied, by all nodes together, before they are compressed.
    pub bytes_per_s: u64,
    /// The most that a node reads in one step.
    pub step_bytes: usize,
    /// It fails once the parts are larger than this.
    pub max_bytes: u64,
    /// How long a cell may stay out of reach.
    pub patience: Duration,
    /// How often it may begin again, because no node holds some cell's moment any more.
    pub max_restarts: u32,
    /// How often a node looks whether its replica has reached the cut.
    pub poll: Duration,
}

impl Plan {
    pub fn new(origin: Origin) -> Plan {
        Plan {
            origin,
            shared: None,
            salvage: false,
            without: Vec::new(),
            bytes_per_s: u64::MAX,
            step_bytes: 4 << 20,
            max_bytes: u64::MAX,
            patience: Duration::from_secs(60),
            max_restarts: 20,
            poll: Duration::from_millis(20),
        }
    }
}
