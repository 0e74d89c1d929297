//! Checks that the cells agree at the cut, before any is copied. So a cut that does not add up is found on a day when
//! another can be taken. A salvage goes on all the same, and notes its doubts.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use unzoned_api::{Key, SLOTS};
use unzoned_cell::flatten::Dealings;
use unzoned_cell::{CellId, Run, SlotMap};

use crate::ceded::Ceded;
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

    /// Each slot must have one home, and each traveller one owner. Returns what each cell must leave to another.
    pub fn check_owners(&mut self, estates: BTreeMap<CellId, Estate>) -> Result<BTreeMap<CellId, Ceded>> {
        let mut all_ceded = self.check_homes(&estates)?;
        // Of two cells that own one object, the one that has forgotten nothing has the later value.
        let mut estates = Vec::from_iter(estates);
        estates.sort_by_key(|(cell, _)| self.forgetful.contains(cell));
        for (cell, (doubts, homes, owned)) in estates {
            doubts.into_iter().try_for_each(|doubt| self.doubt(doubt))?;
            self.latest_slot_version = self.latest_slot_version.max(latest_version(&homes));
            let ceded = all_ceded.entry(cell).or_default();
            for key in owned {
                let first = *self.travellers.entry(key.clone()).or_default().get_or_insert(cell);
                if first != cell {
                    self.doubt(format!(
                        "{key} was in cells {first} and {cell}, and has the value from cell {first}"
                    ))?;
                    ceded.keys.insert(key);
                } else if ceded.has_slot_of(&key) {
                    ceded.spared.insert(key);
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
        Ok(all_ceded)
    }

    /// Of two cells that hold one slot, the one with the later version of it is its home.
    fn check_homes(&mut self, estates: &BTreeMap<CellId, Estate>) -> Result<BTreeMap<CellId, Ceded>> {
        let mut runs = Vec::from_iter(estates.iter().flat_map(|(&cell, (_, homes, _))| homes.runs_of(cell)));
        runs.sort_by_key(|run| Reverse(run.version));
        let (mut homes, mut all_ceded) = (vec![None; SLOTS as usize], BTreeMap::<_, Ceded>::new());
        for Run { slots, holder, .. } in runs {
            let mut start = slots.start;
            for stretch in homes[slots.start as usize..slots.end as usize].chunk_by_mut(PartialEq::eq) {
                let end = start + stretch.len() as u32;
                match stretch[0] {
                    None => stretch.fill(Some(holder)),
                    Some(home) => {
                        self.doubt(format!(
                            "slots {start} to {} were at home in cells {holder} and {home}, and their objects are as cell {home} has them",
                            end - 1
                        ))?;
                        all_ceded.entry(holder).or_default().slots.push(start..end);
                    }
                }
                start = end;
            }
        }
        if homes.contains(&None) {
            self.doubt("some slots have no home".into())?;
        }
        Ok(all_ceded)
    }
}

#[cfg(test)]
mod tests {
    use unzoned_cell::{Layout, NodeId};

    use super::*;

    #[test]
    fn a_cell_that_has_forgotten_a_handover_of_slots_keeps_of_them_only_what_had_yet_to_move() {
        let (stale, new) = (CellId(0), CellId(1));
        let mut handed_over = SlotMap::founded(1);
        handed_over.learn(Run { slots: SLOTS / 2..SLOTS, holder: new, version: 1 });
        let keys = Vec::from_iter((0..100).map(|number| Key::new("account", &number.to_string())));
        let (stayed, moved): (Vec<_>, Vec<_>) = keys.into_iter().partition(|key| key.slot().0 < SLOTS / 2);
        let [yet_to_move, in_both] = [moved[0].clone(), moved[1].clone()];

        let plan = Plan { salvage: true, ..Plan::new(Origin::default()) };
        let layout = Layout::founded(vec![NodeId(1)], vec![vec![NodeId(1)]], true);
        let cut = Cut { layout, cells: vec![stale, new], tears: Vec::new(), starts: Default::default() };
        let mut audit = Audit::new(&plan, &cut);
        audit.forgetful.insert(stale);
        let travellers = audit.note_travellers([yet_to_move.clone(), in_both.clone()].into_iter());
        let estates = [
            (stale, (Vec::new(), SlotMap::founded(1), travellers)),
            (new, (Vec::new(), handed_over, vec![in_both])),
        ];
        let ceded = audit.check_owners(estates.into()).unwrap();

        let kept_by =
            |cell, keys: &[Key]| Vec::from_iter(keys.iter().filter(|it| !ceded[&cell].has(it)).cloned());
        assert_eq!(kept_by(stale, &moved), [yet_to_move]);
        assert_eq!((kept_by(stale, &stayed), kept_by(new, &moved)), (stayed, moved));
        assert!(audit.doubts[0].starts_with("slots 8192 to 16383 were at home in cells 0 and 1"));
    }
}
