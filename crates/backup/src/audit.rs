//! Checks that the cells agree at the cut, before any is copied. So a cut that does not add up is found on a day when
//! another can be taken. A salvage goes on all the same, and notes its doubts.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use unzoned_api::{Key, SLOTS};
use unzoned_cell::flatten::Dealings;
use unzoned_cell::{CellId, SlotMap};

use crate::cut::Cut;
use crate::frames::{Objects, Part};
use crate::orphans::Orphans;
use crate::{Manifest, Origin, Plan};

/// A salvage names no more doubts than this, and counts the rest.
const MAX_DOUBTS: usize = 10_000;

pub(crate) struct Audit<'a> {
    plan: &'a Plan,
    cut: &'a Cut,
    doubts: Vec<String>,
    unnamed_doubts: usize,
    /// The cells that do not know of something that they did.
    forgetful: BTreeSet<CellId>,
    latest_slot_version: u32,
    /// In a salvage: each key that is not simply at home, and the first cell that has been found to own it.
    travellers: BTreeMap<Key, Option<CellId>>,
    orphans: Orphans,
    /// Those of the orphans that are kept, once the owners have been checked. No cell's part has them.
    pub rescued: Objects,
}

/// A cell once it has taken its mail: the letters that it could not explain, its slots, and the travellers that it owns.
type Estate = (Vec<String>, SlotMap, Vec<Key>);

fn latest_version(homes: &SlotMap) -> u32 {
    homes.runs().map(|run| run.version).max().unwrap_or(0)
}

impl<'a> Audit<'a> {
    pub fn new(plan: &'a Plan, cut: &'a Cut) -> Audit<'a> {
        let (doubts, forgetful, travellers, orphans, rescued) = Default::default();
        let latest_slot_version = latest_version(&cut.layout.homes);
        Audit {
            plan,
            cut,
            doubts,
            unnamed_doubts: 0,
            forgetful,
            latest_slot_version,
            travellers,
            orphans,
            rescued,
        }
    }

    pub fn into_manifest(self, origin: Origin, parts: Vec<Part>) -> Manifest {
        let Audit { plan, mut doubts, unnamed_doubts, latest_slot_version, .. } = self;
        doubts.extend((unnamed_doubts > 0).then(|| format!("and {unnamed_doubts} more")));
        Manifest::new(origin, latest_slot_version + 1, parts, plan.salvage.then_some(doubts))
    }

    pub fn doubt(&mut self, what: String) -> Result<()> {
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

    pub fn check_dealings(&mut self, all: &[Dealings]) -> Result<()> {
        for cell in &self.plan.without {
            self.doubt(format!("all that cell {cell} held is lost"))?;
        }
        for (one, other) in all.iter().flat_map(|one| all.iter().map(move |other| (one, other))) {
            if let Some(what) = one.tallies.with(other.cell).forgotten(other.tallies.with(one.cell)) {
                self.forgetful.insert(one.cell);
                self.doubt(format!("cell {} lacks {what} cell {}", one.cell, other.cell))?;
            }
        }
        for tear in &self.cut.tears {
            if !self.doubts.contains(tear) {
                self.doubt(tear.clone())?;
            }
        }
        all.iter().try_for_each(|one| self.check_peers(one))?;
        let without = &self.plan.without;
        self.orphans = Orphans::find(all, without);
        let mut lent = all.iter().flat_map(|one| &one.lent).filter(|(_, to)| without.contains(to));
        lent.try_for_each(|(key, to)| {
            self.doubt(format!("{key} was on loan to cell {to}, and lacks any change made there"))
        })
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

    /// Returns each of them once.
    pub fn note_travellers(&mut self, keys: impl Iterator<Item = Key>) -> Vec<Key> {
        self.travellers.extend(keys.chain(self.orphans.keys().cloned()).map(|key| (key, None)));
        self.travellers.keys().cloned().collect()
    }

    /// Each slot must have one home, and each traveller one owner. Returns the keys that each cell must leave to another.
    pub fn check_owners(
        &mut self,
        estates: BTreeMap<CellId, Estate>,
    ) -> Result<BTreeMap<CellId, BTreeSet<Key>>> {
        // Of two cells that own one object, the one that has forgotten nothing has the later value.
        let mut estates = Vec::from_iter(estates);
        estates.sort_by_key(|(cell, _)| self.forgetful.contains(cell));
        let (mut slots, mut all_taken) = (Vec::new(), BTreeMap::<_, BTreeSet<Key>>::new());
        for (cell, (doubts, homes, owned)) in estates {
            doubts.into_iter().try_for_each(|doubt| self.doubt(doubt))?;
            slots.extend(homes.runs_of(cell).map(|run| run.slots));
            self.latest_slot_version = self.latest_slot_version.max(latest_version(&homes));
            let taken = all_taken.entry(cell).or_default();
            for key in owned {
                let first = *self.travellers.entry(key.clone()).or_default().get_or_insert(cell);
                if first != cell {
                    self.doubt(format!(
                        "{key} was in cells {first} and {cell}, and has the value from cell {first}"
                    ))?;
                    taken.insert(key);
                }
            }
        }
        let (rescued, doubts) =
            std::mem::take(&mut self.orphans).settle(|key| self.travellers.remove(key)?);
        self.rescued = rescued;
        doubts.into_iter().try_for_each(|doubt| self.doubt(doubt))?;
        for (key, _) in std::mem::take(&mut self.travellers).into_iter().filter(|(_, owner)| owner.is_none())
        {
            self.doubt(format!(
                "{key} is lost, if it existed: it had moved to a cell that does not have it"
            ))?;
        }
        slots.sort_by_key(|slots| slots.start);
        if slots.iter().try_fold(0, |end, slots| (slots.start == end).then_some(slots.end)) != Some(SLOTS) {
            self.doubt("some slots have two homes, or none".into())?;
        }
        Ok(all_taken)
    }
}
