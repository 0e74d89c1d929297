//! What is on the move between nodes and cells: wherever the map's wish differs from what the cells report.

use serde::{Deserialize, Serialize};
use unzoned_cell::{CellId, Move, NodeId, Stage, Status, Wish};
use unzoned_control::ClusterMap;

use super::overview::Names;

/// Something that is under way, or that waits for its turn.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Migration {
    /// `drain`, `slots`, `replica`, `leader`, `birth` or `retiring`.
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
    let drains = map.nodes.iter().filter(|member| member.draining).map(|member| {
        let holds = |cell: &&CellId| {
            map.cells[cell].seats.contains(&member.id)
                || status(**cell).is_some_and(|it| it.voters.contains(&member.id))
        };
        let detail = format!("replicas left: {}", map.cells.keys().filter(holds).count());
        Migration::new("drain", member.profile.name.clone(), detail)
    });
    let slots = map.moves.iter().map(|order| of_slots(order, status(order.to)));
    let lives = map.cells.iter().filter_map(|(&cell, wish)| of_life(cell, wish, names));
    let settled = map.cells.iter().filter(|(_, wish)| wish.stage != Stage::Founding);
    let seats = settled.filter_map(|(&cell, wish)| of_seats(&wish.seats, status(cell)?, names));
    drains.chain(slots).chain(seats).chain(lives).collect()
}

fn of_slots(Move { slots, from, to }: &Move, taker: Option<&Status>) -> Migration {
    let held = taker.iter().flat_map(|status| &status.estate).flat_map(|estate| &estate.slots);
    let done: usize =
        held.map(|run| (run.slots.start.max(slots.start)..run.slots.end.min(slots.end)).len()).sum();
    Migration::new("slots", format!("cell {from}"), format!("→ {to}, {done} of {}", slots.len()))
}

fn of_life(cell: CellId, wish: &Wish, names: &Names) -> Option<Migration> {
    let (kind, detail) = match wish.stage {
        Stage::Founding => ("birth", format!("founding at {}", names.of(*wish.seats.first()?))),
        Stage::Filling => ("birth", "awaits its slots".into()),
        Stage::Open => return None,
        Stage::Retiring => ("retiring", "giving all away".into()),
        Stage::Closing => ("retiring", "awaits farewells".into()),
    };
    Some(Migration::new(kind, format!("cell {cell}"), detail))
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
            // While the wished leader is dead or shunned, nothing is moving.
            names.may_lead(to).then(|| ("leader", format!("{} → {}", names.of(from), names.of(to))))?
        }
    };
    Some(Migration::new(kind, format!("cell {}", status.cell), detail))
}
