//! What is on the move between nodes and cells: wherever the map's wish differs from what the cells report.

use serde::{Deserialize, Serialize};
use unzoned_cell::{CellId, NodeId, Status};
use unzoned_control::ClusterMap;

use super::overview::Names;

/// Something that is under way, or that waits for its turn.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Migration {
    /// `replica` or `leader`.
    pub kind: String,
    /// Such as `cell 7` or `n3`.
    pub subject: String,
    /// Such as `n1 → n4`.
    pub detail: String,
}

impl Migration {
    fn new(kind: &str, subject: String, detail: String) -> Migration {
        Migration { kind: kind.into(), subject, detail }
    }
}

/// `status` gives the newest account of a cell.
pub fn under_way<'a>(
    map: &ClusterMap,
    names: &Names,
    status: impl Fn(CellId) -> Option<&'a Status>,
) -> Vec<Migration> {
    let layout = map.layout();
    let of_cell = |cell| of_seats(layout.replicas(cell), status(cell)?, names);
    layout.cell_ids().filter_map(of_cell).collect()
}

fn of_seats(wished: &[NodeId], status: &Status, names: &Names) -> Option<Migration> {
    let beyond = |these: &[NodeId], those: &[NodeId]| {
        let names = these.iter().filter(|node| !those.contains(node)).map(|&node| names.of(node));
        Vec::from_iter(names).join(", ")
    };
    let (from, to) = (beyond(&status.voters, wished), beyond(wished, &status.voters));
    let (kind, detail) = match (from.is_empty(), to.is_empty()) {
        (false, false) => ("replica", format!("{from} → {to}")),
        (false, true) => ("replica", format!("leaving {from}")),
        (true, false) => ("replica", format!("joining at {to}")),
        (true, true) => {
            let (from, to) = status.leader.zip(wished.first().copied()).filter(|(from, to)| from != to)?;
            // While the wished leader is dead, nothing is moving.
            names.is_heard(to).then(|| ("leader", format!("{} → {}", names.of(from), names.of(to))))?
        }
    };
    Some(Migration::new(kind, format!("cell {}", status.cell), detail))
}
