//! A world that was asked for several replicas, and still has one, does not vouch for itself.
//!
//! If its node and etcd both come back from an old copy, nothing that they can reach shows that the world has grown since.
//! So on a doubted roll it holds no muster without an operator's word. That is left in the node's folder, and names the
//! editions of one doubt. So a copy of it is of no use after the next.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use unzoned_wire::{CellId, Wish};

use crate::{ClusterMap, ControlError, files, saved_map};

const PAUSE: Duration = Duration::from_millis(250);

/// The cells that wait, with their rolls' editions.
pub(crate) type Word = BTreeSet<(CellId, u64)>;

impl ClusterMap {
    pub(crate) fn may_have_grown(&self, wish: &Wish) -> bool {
        wish.doubted && wish.roll.nodes.len() == 1 && self.asked_replicas > 1 && !self.ancestry.has_not_grown
    }

    fn awaited_word(&self) -> Word {
        let waiting = self.cells.iter().filter(|(_, wish)| self.may_have_grown(wish));
        waiting.map(|(&cell, wish)| (cell, wish.roll.edition)).collect()
    }

    /// `None` unless the word was given for this map's doubt.
    pub(crate) fn given(&self, word: &Word) -> Option<ClusterMap> {
        let mut map = (!self.awaited_word().is_disjoint(word)).then(|| self.clone())?;
        (map.ancestry.has_not_grown, map.version) = (true, map.version.saturating_add(1));
        Some(map)
    }
}

/// Whether the last map of the node whose folder is `dir` needs [`go_on_alone`] for a muster.
pub fn may_have_grown(dir: &Path) -> bool {
    saved_map(dir).is_some_and(|map| !map.awaited_word().is_empty())
}

/// Tells the node whose folder is `dir` that no other node has had a replica.
pub fn go_on_alone(dir: &Path) -> Result<(), ControlError> {
    match saved_map(dir).map(|map| map.awaited_word()).filter(|word| !word.is_empty()) {
        Some(word) => files::write(&path(dir), &word),
        None => Err(ControlError::NotAlone { dir: dir.into() }),
    }
}

/// A file that cannot be read is none, and the next one replaces it.
pub(crate) async fn await_word(dir: &Path) -> Word {
    loop {
        tokio::time::sleep(PAUSE).await;
        if let Ok(Some(word)) = files::read(&path(dir)) {
            return word;
        }
    }
}

pub(crate) fn forget_word(dir: &Path) {
    drop(std::fs::remove_file(path(dir)));
}

fn path(dir: &Path) -> PathBuf {
    dir.join("go-on-alone")
}

#[cfg(test)]
mod tests {
    use unzoned_wire::{NodeId, Stage};

    use super::*;
    use crate::ClusterId;

    fn world(seats: u16, asked_replicas: usize) -> ClusterMap {
        let wish = Wish::new((1..=seats).map(NodeId).collect(), Stage::Open);
        let cells = [(CellId(0), wish)].into();
        ClusterMap { cells, asked_replicas, opened: true, ..ClusterMap::new(ClusterId(1)) }
    }

    fn waits(map: &ClusterMap) -> bool {
        map.layout().cells[&CellId(0)].may_have_grown
    }

    #[test]
    fn only_a_doubted_world_of_one_that_was_asked_for_more_needs_the_word() {
        assert!(waits(&world(1, 3).put_back(None)) && waits(&world(1, 2).put_back(None)));
        assert!(!waits(&world(1, 3)) && !waits(&world(1, 1).put_back(None)));
        assert!(!waits(&world(2, 3).put_back(None)));
    }

    #[test]
    fn the_word_counts_for_one_doubt() {
        let [first, second] = [1, 2].map(|random| world(1, 3).put_back_with(None, random));
        let word = first.awaited_word();
        let vouched = first.given(&word).unwrap();
        assert!(!waits(&vouched) && waits(&vouched.put_back(None)));
        assert_eq!([second, vouched.put_back(None)].map(|map| map.given(&word)), [None, None]);
    }
}
