//! What operators, the planner and backups are told of the books.

use std::collections::BTreeSet;

use super::{Books, Tenure};
use crate::query::{Tallies, Tally};
use crate::{Census, Estate, Layout, Stage};

impl Books {
    pub fn census(&self, number: u64) -> Census {
        let mut census = Census { cell: self.here(), number, guests: Vec::new(), copied: Vec::new() };
        for key in (0..).map_while(|position| self.key_on_record(position)).collect::<BTreeSet<_>>() {
            if matches!(self.tenure(key), Tenure::Owned | Tenure::Lent { .. }) && !self.is_home(key) {
                census.guests.push(key.clone());
            }
            if let holders @ [_, ..] = self.holders(key) {
                census.copied.push((key.clone(), holders.iter().map(|holder| holder.cell).collect()));
            }
        }
        census
    }

    /// They must be committed.
    pub fn estate(&self, layout: &Layout) -> Estate {
        let (here, stage) = (self.here(), layout.stage(self.here()));
        let is_empty = stage >= Some(Stage::Retiring) && self.is_empty();
        let has_left =
            |cell| cell == here || self.channel(cell).is_some_and(|channel| channel.closed_by_peer);
        let is_closed = is_empty && stage == Some(Stage::Closing) && layout.cell_ids().all(has_left);
        Estate { slots: self.homes().runs_of(here).collect(), is_empty, is_closed }
    }

    pub fn tallies(&self) -> Tallies {
        let peers = self.channels().map(|(peer, _)| peer).chain(self.notes().peers());
        let tally = |peer| Tally {
            posted: self.channel(peer).map_or(0, |channel| channel.last_posted().0),
            acknowledged: self.channel(peer).map_or(0, |channel| channel.acknowledged.0),
            taken: self.taken_from(peer).0,
            heard: self.notes().of(peer).heard,
            closed: self.is_closed_to(peer),
        };
        Tallies(peers.map(|peer| (peer, tally(peer))).collect())
    }
}
