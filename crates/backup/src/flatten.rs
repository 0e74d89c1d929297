//! Turns the copies of the cells into an archive, one cell at a time, in bounded memory.
//!
//! It is done when the backup is taken, and not when it is restored. So a cut that does not add up is found on
//! a day when another can be taken.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use unzoned_api::{Key, SLOTS};
use unzoned_cell::disk::{Checkpoint, Damaged, Stored};
use unzoned_cell::flatten::{Dealings, Rerun};
use unzoned_cell::{CellId, SlotMap};

use crate::archive::Part;
use crate::copy::Files;
use crate::cut::Cut;
use crate::frames::{Packer, Reader};
use crate::{Folder, Manifest, Plan};

/// A salvage names no more doubts than this, and counts the rest.
const MAX_DOUBTS: usize = 10_000;

struct Flattening<'a> {
    folder: &'a dyn Folder,
    plan: &'a Plan,
    cut: &'a Cut,
    doubts: Vec<String>,
    unnamed_doubts: usize,
    /// The slots that the cells so far hold.
    slots: Vec<Range<u32>>,
    latest_slot_version: u32,
    /// In a salvage: each key that is not simply at home, and the first cell that has been found to own it.
    travellers: BTreeMap<Key, Option<CellId>>,
}

pub(crate) fn flatten(folder: &dyn Folder, plan: &Plan, cut: &Cut) -> Result<Manifest> {
    let mut work = Flattening {
        folder,
        plan,
        cut,
        doubts: Vec::new(),
        unnamed_doubts: 0,
        slots: Vec::new(),
        latest_slot_version: latest_version(&cut.layout.homes),
        travellers: BTreeMap::new(),
    };
    for cell in &plan.without {
        work.doubt(format!("all that cell {cell} held is lost"))?;
    }
    let dealings: Vec<Dealings> = cut.cells.iter().map(|&cell| work.dealings(cell)).collect::<Result<_>>()?;
    let forgetful = work.compare(&dealings)?;
    for tear in &cut.tears {
        if !work.doubts.contains(tear) {
            work.doubt(tear.clone())?;
        }
    }
    dealings.iter().try_for_each(|one| work.check_peers(one))?;
    // Of two cells that own one object, the one that has forgotten nothing has the later value.
    let mut cells = cut.cells.clone();
    cells.sort_by_key(|cell| forgetful.contains(cell));
    let parts = cells.into_iter().map(|cell| work.part(cell, &dealings)).collect::<Result<_>>()?;
    for (key, _) in std::mem::take(&mut work.travellers).into_iter().filter(|(_, owner)| owner.is_none()) {
        work.doubt(format!("{key} is lost, if it existed: it had moved to a cell that does not have it"))?;
    }
    work.slots.sort_by_key(|slots| slots.start);
    if work.slots.iter().try_fold(0, |end, slots| (slots.start == end).then_some(slots.end)) != Some(SLOTS) {
        work.doubt("some slots have two homes, or none".into())?;
    }

    let Flattening { mut doubts, unnamed_doubts, latest_slot_version, .. } = work;
    doubts.extend((unnamed_doubts > 0).then(|| format!("and {unnamed_doubts} more")));
    let manifest =
        Manifest::new(plan.origin.clone(), latest_slot_version + 1, parts, plan.salvage.then_some(doubts));
    manifest.publish(folder)?;
    Ok(manifest)
}

fn latest_version(homes: &SlotMap) -> u32 {
    homes.runs().map(|run| run.version).max().unwrap_or(0)
}

impl Flattening<'_> {
    fn doubt(&mut self, what: String) -> Result<()> {
        if !self.plan.salvage {
            bail!(
                "the cut does not add up: {what}. Take another backup, and report this if it happens again"
            );
        }
        if self.doubts.len() < MAX_DOUBTS {
            self.doubts.push(what);
        } else {
            self.unnamed_doubts += 1;
        }
        Ok(())
    }

    /// Replays a cell up to the cut. `spill` must take the changes out of memory.
    fn replay(
        &mut self,
        cell: CellId,
        mut spill: impl FnMut(&mut Self, &mut Rerun) -> Result<()>,
    ) -> Result<Rerun> {
        let files = Files::of(cell);
        let checkpoint: Option<Checkpoint> = Reader::open(self.folder, &files.checkpoint)?.read()?.flatten();
        let mut rerun = Rerun::new(cell, &self.cut.layout, checkpoint.as_ref())?;
        let mut log = Reader::open(self.folder, &files.log)?;
        loop {
            let entries: Vec<Bytes> =
                log.read()?.with_context(|| format!("the log of cell {cell} has no cut"))?;
            for entry in entries {
                if rerun.enter(&entry, self.cut.number)? {
                    return Ok(rerun);
                }
                if rerun.changed_bytes() >= self.plan.memory_bytes {
                    spill(self, &mut rerun)?;
                }
            }
        }
    }

    fn dealings(&mut self, cell: CellId) -> Result<Dealings> {
        let mut rerun = self.replay(cell, |_, rerun| {
            drop(rerun.take_rest());
            Ok(())
        })?;
        if self.plan.salvage {
            self.travellers.extend(rerun.keys_on_record().map(|key| (key.clone(), None)));
        }
        Ok(rerun.settle())
    }

    /// Returns the cells that do not know of something that they did.
    fn compare(&mut self, all: &[Dealings]) -> Result<BTreeSet<CellId>> {
        let mut forgetful = BTreeSet::new();
        for (one, other) in all.iter().flat_map(|one| all.iter().map(move |other| (one, other))) {
            if let Some(what) = one.tallies.with(other.cell).forgotten(other.tallies.with(one.cell)) {
                forgetful.insert(one.cell);
                self.doubt(format!("cell {} lacks {what} cell {}", one.cell, other.cell))?;
            }
        }
        Ok(forgetful)
    }

    /// A cell that is left out may hold objects and no slots, so counting slots does not show that it is missing.
    /// But it has nothing unless it was written to. A farewell is no excuse until it is gone: it may still have a loan.
    fn check_peers(&mut self, one: &Dealings) -> Result<()> {
        for peer in one.tallies.peers() {
            let is_known = self.cut.cells.contains(&peer) || self.plan.without.contains(&peer);
            let tally = one.tallies.with(peer);
            let is_over = tally.closed && self.cut.layout.is_gone(peer);
            if !is_known && tally.posted > 0 && !is_over {
                self.doubt(format!("cell {} has dealings with cell {peer}, which was not copied", one.cell))?;
            }
        }
        Ok(())
    }

    fn part(&mut self, cell: CellId, dealings: &[Dealings]) -> Result<Part> {
        let (folder, files) = (self.folder, Files::of(cell));
        // A long log is folded into the objects piece by piece, each time into a new file.
        let (mut objects, mut spills) = (files.scan.clone(), 0);
        let mut rerun = self.replay(cell, |work, rerun| {
            spills += 1;
            let next = format!("{spills}.{}", files.scan);
            let mut packer = Packer::create(folder, next.clone())?;
            work.fold(rerun, &objects, |key, stored| {
                let bytes = key.as_str().len() + stored.bytes.len();
                packer.push((key, stored), bytes)
            })?;
            packer.finish()?;
            Ok(folder.remove(&std::mem::replace(&mut objects, next))?)
        })?;
        rerun.settle();
        for puzzle in dealings.iter().flat_map(|theirs| rerun.receive(theirs)).collect::<Vec<_>>() {
            self.doubt(puzzle)?;
        }
        let taken = self.claim(cell, &rerun)?;
        self.slots.extend(rerun.homes().runs_of(cell).map(|run| run.slots));
        self.latest_slot_version = self.latest_slot_version.max(latest_version(rerun.homes()));

        let (mut packer, mut count) = (Packer::create(folder, Part::file(cell.0))?, 0);
        self.fold(&mut rerun, &objects, |key, Stored { bytes, .. }| {
            if taken.contains(&key) {
                return Ok(());
            }
            count += 1;
            let size = key.as_str().len() + bytes.len();
            packer.push((key, bytes), size)
        })?;
        let written = packer.finish()?;
        folder.sync(&Part::file(cell.0))?;
        folder.remove(&objects)?;
        files.remove(folder)?;
        Ok(Part { cell: cell.0, objects: count, bytes: written.bytes, checksum: written.checksum })
    }

    /// Returns the keys that this cell owns, and another has been found to own before it.
    fn claim(&mut self, cell: CellId, rerun: &Rerun) -> Result<BTreeSet<Key>> {
        let owned = self.travellers.iter_mut().filter(|(key, _)| rerun.owns(key));
        let owners = owned.map(|(key, owner)| (key, *owner.get_or_insert(cell)));
        let taken: Vec<_> =
            owners.filter(|(_, first)| *first != cell).map(|(key, first)| (key.clone(), first)).collect();
        for (key, first) in &taken {
            self.doubt(format!(
                "{key} was in cells {first} and {cell}, and has the value from cell {first}"
            ))?;
        }
        Ok(taken.into_iter().map(|(key, _)| key).collect())
    }

    /// Gives `each` every object of the file, and every new one, with the rerun's changes in it.
    fn fold(
        &mut self,
        rerun: &mut Rerun,
        file: &str,
        mut each: impl FnMut(Key, Stored) -> Result<()>,
    ) -> Result<()> {
        let mut reader = Reader::open(self.folder, file)?;
        let mut pass = |key: Key, folded: Result<Option<Stored>, Damaged>| match folded {
            Ok(stored) => stored.map_or(Ok(()), |stored| each(key, stored)),
            Err(_) => {
                self.doubt(format!("{key} is lost: its last changes were made to another version of it"))
            }
        };
        while let Some(objects) = reader.read::<Vec<(Key, Stored)>>()? {
            for (key, stored) in objects {
                let folded = rerun.fold(&key, stored);
                pass(key, folded)?;
            }
        }
        rerun.take_rest().try_for_each(|(key, folded)| pass(key, folded))
    }
}
