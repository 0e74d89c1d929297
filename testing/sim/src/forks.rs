//! No two replicas apply different entries of one term and index. It reads the disks, and knows nothing of marks.

use std::collections::BTreeMap;

use bytes::Bytes;
use unzoned_cell::{CellId, Event, NodeId, Stage, Status};
use unzoned_control::ClusterMap;

use crate::disk::Volume;
use crate::env::Life;
use crate::node::Node;

#[derive(Default)]
pub(crate) struct Applied {
    /// By cell, term and index, with the first node that was seen to apply it.
    entries: BTreeMap<(CellId, u64, u64), (Bytes, NodeId)>,
    /// The last number counts snapshots. For a moment after one, the disk may still have the log that it replaced.
    checked: BTreeMap<(NodeId, Life, CellId, u64), u64>,
}

impl Applied {
    pub fn check(&mut self, node: &Node, statuses: &[Status], map: &ClusterMap) {
        let (id, disk) = (node.machine.id, &node.machine.disk);
        for &Status { cell, applied, .. } in statuses {
            // Until then a cell may be founded again from nothing.
            let is_founded = |map: &ClusterMap| {
                map.opened && map.cells.get(&cell).is_some_and(|wish| wish.stage != Stage::Founding)
            };
            let mut snapshots = node.vitals.process.iter().flat_map(|it| it.count(Event::SnapshotsInstalled));
            let snapshots = snapshots.find(|&(of, _)| of == cell).map_or(0, |(_, count)| count);
            let is_own_log =
                || snapshots == 0 && !disk.volumes.get(&cell).is_some_and(Volume::has_replaced_log);
            let checked = self.checked.insert((id, node.machine.life, cell, snapshots), applied);
            let checked = checked.unwrap_or_else(|| if is_own_log() { 0 } else { applied });
            if !is_founded(map) || !disk.map.as_deref().is_some_and(is_founded) {
                continue;
            }
            let entries = disk.volumes.get(&cell).into_iter().flat_map(|it| it.entries().iter().rev());
            for entry in entries.skip_while(|it| it.index > applied).take_while(|it| it.index > checked) {
                let (term, index) = (entry.term, entry.index);
                let (data, first) =
                    self.entries.entry((cell, term, index)).or_insert((entry.data.clone(), id));
                assert!(
                    *data == entry.data,
                    "the log of cell {cell} has forked: nodes {first} and {id} applied different entries {index} of term {term}"
                );
            }
        }
    }
}

/// A replica that takes an honest log for a fork stays out until an operator comes.
pub(crate) fn check_none_is_imagined(nodes: &[Node], statuses: &[Status]) {
    let is_forked = |it: &&Status| it.trouble.as_ref().is_some_and(|it| it.contains("differ at entry"));
    if let Some(status) = statuses.iter().find(is_forked) {
        assert!(nodes.iter().any(|it| it.machine.has_gone_back), "no machine has gone back: {status:?}");
    }
}
