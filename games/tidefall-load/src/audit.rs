//! The audit: is the world whole? It sees each object once, in any order, and keeps only sums and bits.
//!
//! Several machines can each audit a share, and add up their [`Sums`]. Only "no item occurs twice" is not a sum.
//! For that, an item is the business of the share with its maker's pack, which also looks for it wherever it can
//! have gone: in the lots, and in the packs of those who play.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tidefall::Size;

use crate::anomaly::{Anomaly, Rule};
use crate::check::{Doubts, Replayed};
use crate::history::History;
use crate::model::{Item, Model, STARTING_GOLD, STARTING_ITEMS, State};
use crate::object::{Kind, Object};
use crate::play::Share;
use crate::world::Found;
use crate::world::batches::lane_of;

/// What a run's history says that the world must be like afterwards.
#[derive(Debug)]
pub struct Expected {
    revs: FxHashMap<Object, u64>,
    pub doubts: Doubts,
    /// Known once a full check has passed.
    pub replayed: Option<Replayed>,
}

impl Expected {
    pub fn after(history: &History, opening: &Model) -> Expected {
        let mut revs: FxHashMap<_, _> = opening.revs().collect();
        for (_, record) in history.iter() {
            let Some(reply) = record.reply() else { continue };
            for &(object, _) in &reply.seen {
                if record.task.wrote(record.player, object, reply.seen.len()) {
                    *revs.entry(object).or_default() += 1;
                }
            }
        }
        Expected { revs, doubts: Doubts::of(history), replayed: None }
    }
}

pub struct Audit<'a> {
    size: Size,
    share: Share,
    expected: Option<&'a Expected>,
    sums: Sums,
    /// A bit for each item id that has been met, 64 counts of one maker to a word.
    ids: FxHashMap<(u32, u32), u64>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Sums {
    /// The first anomaly under each rule, and how many there were.
    anomalies: BTreeMap<Rule, (String, u64)>,
    /// The sum of all revs.
    pub writes: u128,
    gold: u128,
    /// Items found, plus those scrapped, less those crafted.
    original_items: i128,
    /// For each sector, its own count and the number of ships that say they are there.
    sectors: BTreeMap<u32, (u64, u64)>,
}

/// Whether the audit of `share` needs this object, which is in `lane`.
pub fn must_read(size: Size, share: Share, object: Object, lane: u32) -> bool {
    share.place(lane).is_some() || may_hold_any_item(size, object)
}

fn may_hold_any_item(size: Size, object: Object) -> bool {
    object.kind == Kind::Lot || object.kind == Kind::Pack && object.number < size.players
}

/// The end of an audit.
#[derive(Debug)]
pub struct Findings {
    /// At most one for each rule.
    pub anomalies: Vec<Anomaly>,
    /// The sum of all revs. If two audits agree on it, the world stood still during the second.
    pub writes: u128,
}

impl<'a> Audit<'a> {
    /// Without `expected`, only the rules that need no history apply.
    pub fn new(size: Size, expected: Option<&'a Expected>) -> Audit<'a> {
        Audit { expected, ..Audit::of_share(size, Share::ALL) }
    }

    pub fn of_share(size: Size, share: Share) -> Audit<'a> {
        Audit { size, share, expected: None, sums: Sums::default(), ids: FxHashMap::default() }
    }

    pub fn covers(&self, object: Object) -> bool {
        self.share == Share::ALL || self.share.place(lane_of(self.size, object)).is_some()
    }

    pub fn take(&mut self, object: Object, found: Option<&Found>) {
        let Some(found) = found else {
            return self.sums.flag(Rule::Existence, || format!("{object} is missing"));
        };
        if !found.lore_intact {
            self.sums.flag(Rule::Lore, || format!("the lore of {object} is damaged"));
        }
        self.sums.writes += u128::from(found.entry.rev);
        self.compare(object, found);
        match &found.entry.state {
            State::Player(player) => self.sums.gold += u128::from(player.gold),
            State::Vault(vault) => self.sums.gold += u128::from(vault.gold),
            State::House(house) => self.sums.gold += u128::from(house.gold),
            State::Ship(ship) => self.sums.sectors.entry(ship.sector).or_default().1 += 1,
            State::Sector(sector) => self.sums.sectors.entry(object.number).or_default().0 = sector.ships,
            State::Pack(pack) => {
                self.sums.original_items += i128::from(pack.scrapped) - i128::from(pack.crafted);
                pack.items.iter().for_each(|item| self.count(item, object));
            }
            State::Lot(lot) => {
                self.sums.gold += u128::from(if lot.open { lot.price } else { 0 });
                lot.item.iter().for_each(|item| self.count(item, object));
            }
            State::Journal(_) | State::Recipe(_) | State::Boss(_) => {}
        }
    }

    /// Looks for this share's items in an object of another share.
    pub fn search(&mut self, holder: Object, found: &Found) {
        match &found.entry.state {
            State::Pack(pack) => pack.items.iter().for_each(|item| _ = self.meet(item, holder)),
            State::Lot(lot) => lot.item.iter().for_each(|item| _ = self.meet(item, holder)),
            _ => {}
        }
    }

    pub fn finish(self) -> Findings {
        self.sums.findings(self.size)
    }

    pub fn into_sums(self) -> Sums {
        self.sums
    }

    fn compare(&mut self, object: Object, found: &Found) {
        let Some(expected) = self.expected else { return };
        let (rev, seen) = (found.entry.rev, expected.revs.get(&object).copied().unwrap_or(0));
        if !(seen..=seen + expected.doubts.unseen_writes(object)).contains(&rev) {
            self.sums
                .flag(Rule::FinalRevs, || format!("{object} is at rev {rev}, but players saw {seen} writes"));
        }
        if let Some(Replayed { model, unknowable, .. }) = &expected.replayed
            && model.rev(object) == rev
            && !unknowable.contains(&object)
        {
            model.with(object, |modelled| {
                let state = &found.entry.state;
                if modelled != state {
                    self.sums.flag(Rule::FinalState, || {
                        format!("{object} is {state:?}, but the model has {modelled:?}")
                    });
                }
            });
        }
    }

    fn count(&mut self, item @ &Item { maker, count, .. }: &Item, holder: Object) {
        self.sums.original_items += 1;
        if !self.meet(item, holder) && !may_hold_any_item(self.size, holder) {
            self.sums.flag(Rule::UniqueItems, || {
                format!("item [{maker}, {count}] is in {holder}, whose owner never plays and so cannot have got it")
            });
        }
    }

    /// False if the item is another share's business.
    fn meet(&mut self, &Item { maker, count, .. }: &Item, holder: Object) -> bool {
        if !self.covers(Kind::Pack.at(maker)) {
            return false;
        }
        let (word, bit) = (self.ids.entry((maker, count / 64)).or_default(), 1 << (count % 64));
        let met_before = *word & bit != 0;
        *word |= bit;
        if met_before {
            self.sums
                .flag(Rule::UniqueItems, || format!("item [{maker}, {count}] is in {holder}, and once more"));
        }
        true
    }
}

impl Sums {
    pub fn absorb(&mut self, other: Sums) {
        for (rule, (first, count)) in other.anomalies {
            self.anomalies.entry(rule).or_insert((first, 0)).1 += count;
        }
        self.writes += other.writes;
        self.gold += other.gold;
        self.original_items += other.original_items;
        for (sector, (counted, there)) in other.sectors {
            let sums = self.sectors.entry(sector).or_default();
            *sums = (sums.0 + counted, sums.1 + there);
        }
    }

    /// These must be the sums of the whole world.
    pub fn findings(mut self, size: Size) -> Findings {
        let (accounts, lots) = (size.accounts, size.lots());
        let (gold, minted) = (self.gold, u128::from(accounts) * u128::from(STARTING_GOLD));
        if gold != minted {
            self.flag(Rule::Gold, || format!("the world holds {gold} gold, and began with {minted}"));
        }
        let extra =
            self.original_items - i128::from(accounts) * i128::from(STARTING_ITEMS) - i128::from(lots);
        if extra != 0 {
            self.flag(Rule::ItemCount, || {
                format!("the items are {extra:+} off from seeded + crafted - scrapped")
            });
        }
        for (sector, (counted, there)) in std::mem::take(&mut self.sectors) {
            if counted != there {
                self.flag(Rule::SectorCounts, || {
                    format!("sector/{sector} counts {counted} ships, and has {there}")
                });
            }
        }
        let anomalies =
            self.anomalies.into_iter().map(|(rule, (first, count))| rule.broken_often(first, count));
        Findings { anomalies: anomalies.collect(), writes: self.writes }
    }

    fn flag(&mut self, rule: Rule, evidence: impl FnOnce() -> String) {
        self.anomalies.entry(rule).or_insert_with(|| (evidence(), 0)).1 += 1;
    }
}
