//! Whether a cell's survivors know of all that the rest of the world has seen that cell do.
//!
//! If they do, what they lack had no effect outside the cell, and the world is as it might have been had those
//! tasks never run. If not, an object may have two owners or none, and the cells must not meet.

use std::collections::{BTreeMap, BTreeSet};

use unzoned_cell::query::{Step, Summary};
use unzoned_cell::{CellId, Era, Layout};

/// In words, all that a held cell has forgotten and the world has not.
pub(crate) fn tears(layout: &Layout, summaries: &BTreeMap<CellId, Summary>) -> Vec<String> {
    let known = summaries
        .values()
        .flat_map(|summary| summary.tallies.peers())
        .chain((0..layout.founders).map(CellId));
    let retired: BTreeSet<CellId> = known.filter(|&cell| layout.is_gone(cell)).collect();
    let step = |summary: &Summary| summary.restore.map(|it| it.step);
    let is_opened = summaries.values().any(|it| step(it) == Some(Step::Open));
    let mut tears = Vec::new();
    for (&cell, summary) in summaries {
        let Some(end) = summary.held_at else { continue };
        if summary.filled_to > end && Era::of(summary.filled_to.term) < summary.era {
            tears.push(format!("cell {cell} was being rebuilt, and may have some tasks only in part"));
        }
        if is_opened && cell.0 < layout.founders && step(summary) < Some(Step::Sealed) {
            tears.push(format!("cell {cell} lacks part of the backup from which the world was restored"));
        }
        for (&peer, theirs) in summaries {
            let (ours, theirs) = (summary.tallies.with(peer), theirs.tallies.with(cell));
            if let Some(what) = ours.forgotten(theirs) {
                tears.push(format!("cell {cell} lacks {what} cell {peer}"));
            } else if theirs.heard > end {
                tears.push(format!("cell {cell} lacks entries of its log that cell {peer} has acted on"));
            }
        }
        // A retired cell cannot be asked. But it went only after every cell had taken its share, and said farewell.
        let has_met =
            |peer: &CellId| *peer > cell || summary.elders.as_ref().is_none_or(|it| it.contains(peer));
        for peer in retired.iter().filter(|&peer| has_met(peer) && !summary.tallies.with(*peer).closed) {
            tears.push(format!("cell {cell} lacks the retirement of cell {peer}"));
        }
        let mut news = layout.homes.runs().flat_map(|run| summary.homes.news_in(run));
        if news.any(|(run, holder)| run.holder == cell || holder == cell) {
            tears.push(format!("cell {cell} lacks a move of its slots that the map has"));
        }
    }
    tears
}
