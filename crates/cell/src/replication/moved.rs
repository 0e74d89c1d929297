//! Keeps a muster from founding a cell that has moved on to other nodes.
//!
//! All the seats of some earlier day may meet, each a leftover, or erased, or with an old disk. No log of theirs
//! need tell of the move, so their layouts must.

use std::collections::BTreeSet;

use super::muster::{Founding, Report, Reports};
use crate::planted::{self, Bug};

/// Fails, with words for an operator, if a layout hints at seats that these replicas do not know.
pub(super) fn check_not_moved(hellos: &Reports, founding: &Founding) -> Result<(), String> {
    let is_planted = planted::is(Bug::ForgetMoves) || planted::is(Bug::VoteFromOldDisk);
    // A seat may have moved away and been wished back, and then the names are the same.
    let since = hellos.values().map(|report| report.since).max();
    let known = hellos.values().flat_map(Report::memberships).map(|it| it.version).max();
    if since > known && !is_planted {
        return Err(
            "its seats have moved since these disks were written: start all nodes, or see `recover`".into()
        );
    }
    // An older layout may name a node that has left for good. That of an erased seat shows the way all the same.
    let is_blank = |report: &Report| report.last.index == 0;
    let has_blank_seat = founding.membership.seats.iter().filter_map(|node| hellos.get(node)).any(is_blank);
    let is_heeded = |it: &&Report| Some(it.since) == since && !is_planted || has_blank_seat && is_blank(it);
    let named = hellos.values().filter(is_heeded).flat_map(|report| &report.wished);
    let unheard: BTreeSet<_> = named.filter(|node| !hellos.contains_key(node)).map(|node| node.0).collect();
    let excused = if is_planted { (founding.membership.seats.len() - 1) / 2 } else { 0 };
    if unheard.len() > excused {
        let unheard = Vec::from_iter(unheard);
        return Err(format!(
            "it may have moved to the nodes with ids {unheard:?}: start them, or see `recover`"
        ));
    }
    Ok(())
}
