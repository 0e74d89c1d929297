//! What nodes tell the planner.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use unzoned_wire::{CellId, Estate, NodeId, Objection, Petition, Role, Roll, Status};

/// The latest report of each node that is alive. A node that is missing here is away.
pub type Health = BTreeMap<NodeId, Report>;

/// One node's account of its cells. It holds nothing that changes under steady load, so a
/// quiet cluster writes no reports.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The node has yet to open its store, and so to learn its lineage.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_starting: bool,
    /// It has reached no other node of the world for some seconds, or since it joined.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_cut_off: bool,
    /// Another at each start of the node, and the same after a hiccup of etcd.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub process: Option<u64>,
    /// That of its disk, under which all the rest holds.
    #[serde(default)]
    pub lineage: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub space: Option<Space>,
    /// For the cells that it leads.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub homes: Vec<Homes>,
    pub led: Vec<LedCell>,
    /// The cells in which this node's replica has caught up, and votes.
    pub voting: Vec<CellId>,
    /// The other cells of which it has data.
    #[serde(default)]
    pub learning: Vec<CellId>,
    /// The cells in which its replica is behind, and takes no snapshot or log for want of room.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lacks_room: Vec<CellId>,
    /// Those in which it is behind and [gets no further](crate::Headway), for any reason.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stalled: Vec<CellId>,
    /// The cells of which it has data though it is not among their holders, each with the edition that says so.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub new_holder: Vec<(CellId, u64)>,
    /// For the musters that this node has called.
    pub petitions: Vec<(CellId, Petition)>,
    #[serde(default)]
    pub objections: Vec<(CellId, Objection)>,
}

/// A node's disk, in figures so coarse that they seldom change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    /// What new replicas may take, by the node's own account. With none, it builds no replica.
    pub room_bytes: u64,
    /// What each replica takes.
    pub cells: BTreeMap<CellId, u64>,
}

/// Where a cell's bytes are, in figures as coarse.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Homes {
    pub cell: CellId,
    /// Of all of its objects, without garbage, and of its log since the last checkpoint.
    pub bytes: u64,
    /// Its slots, in pieces that are evenly full, each with the bytes that its store has there.
    pub runs: Vec<(Range<u32>, u64)>,
}

/// A cell, as its leader sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedCell {
    pub cell: CellId,
    /// When two nodes claim a cell, the higher term is the newer news.
    pub term: u64,
    pub voters: Vec<NodeId>,
    /// See [`Status::unfilled`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unfilled: Vec<(NodeId, u64)>,
    /// The one that the cell has committed. `None` until the leader knows it.
    pub roll: Option<Roll>,
    /// `None` until the leader is at work.
    pub estate: Option<Estate>,
}

impl Report {
    pub(crate) fn starting() -> Report {
        Report { is_starting: true, ..Report::default() }
    }

    pub(crate) fn is_full(&self) -> bool {
        self.space.as_ref().is_some_and(|space| space.room_bytes == 0)
    }

    /// The report of a node whose disk has this lineage. A replica takes a moment to hear of a new one.
    pub fn under<'a>(lineage: u64, replicas: impl IntoIterator<Item = &'a Status> + Clone) -> Report {
        let is_known = replicas.clone().into_iter().all(|status| status.lineage == lineage);
        Report { lineage: is_known.then_some(lineage), ..Report::new(replicas) }
    }

    /// The report of a node with these replicas, in any order.
    pub fn new<'a>(replicas: impl IntoIterator<Item = &'a Status>) -> Report {
        let replicas: Vec<&Status> = replicas.into_iter().collect();
        let votes = |status: &&&Status| matches!(status.role, Role::Follower | Role::Leader);
        let mut voting: Vec<CellId> = replicas.iter().filter(votes).map(|status| status.cell).collect();
        voting.sort();
        let learns = |status: &&&Status| status.role == Role::Recovering && status.has_data;
        let mut learning: Vec<CellId> = replicas.iter().filter(learns).map(|status| status.cell).collect();
        learning.sort();
        let mut lacks_room = Vec::from_iter(replicas.iter().filter_map(|it| it.lacks_bytes.map(|_| it.cell)));
        lacks_room.sort();
        let mut new_holder = Vec::from_iter(replicas.iter().filter_map(|it| Some((it.cell, it.new_holder?))));
        new_holder.sort();
        let mut objections =
            Vec::from_iter(replicas.iter().filter_map(|it| Some((it.cell, it.objection.clone()?))));
        objections.sort_by_key(|&(cell, _)| cell);
        let mut petitions = Vec::from_iter(replicas.iter().filter_map(|it| Some((it.cell, it.petition?))));
        petitions.sort();
        let mut led: Vec<LedCell> = replicas
            .into_iter()
            .filter(|status| status.role == Role::Leader)
            .map(|status| LedCell {
                cell: status.cell,
                term: status.term,
                voters: status.voters.clone(),
                unfilled: status.unfilled.clone(),
                roll: status.roll.clone(),
                estate: status.estate.clone(),
            })
            .collect();
        led.sort_by_key(|led| led.cell);
        led.iter_mut().for_each(|led| led.voters.sort());
        Report { led, voting, learning, lacks_room, new_holder, petitions, objections, ..Report::default() }
    }
}

/// The newest account of each cell that has a live leader.
pub(crate) fn led_cells(health: &Health) -> BTreeMap<CellId, &LedCell> {
    let mut newest: BTreeMap<CellId, &LedCell> = BTreeMap::new();
    for led in health.values().flat_map(|report| &report.led) {
        let known = newest.entry(led.cell).or_insert(led);
        if led.term > known.term {
            *known = led;
        }
    }
    newest
}
