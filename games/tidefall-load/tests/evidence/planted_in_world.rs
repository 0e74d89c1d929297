//! Each test damages the stored world, and names the rules of the audit that must notice.

use tidefall::Lore;
use tidefall::objects::{Journal, Lot, Pack, Piece, Player, Sector, Ship};
use tidefall_load::anomaly::Rule::{self, *};
use tidefall_load::check::Depth;
use tidefall_load::object::Kind;
use tidefall_load::task::Task::{Bid, Craft};

use crate::table::{SIZE, Table};

/// With the shrunken check there is no model to compare with, so each rule stands alone.
fn audit<T: Piece>(damage: impl FnOnce(&mut T)) -> Vec<Rule> {
    let mut table = Table::new();
    table.play(1, Craft { recipe: 3 });
    table.play(1, Bid { lot: 1, raise: 9 });
    table.tamper(1, damage);
    table.judge(Depth::Shrunken, 0)
}

#[test]
fn an_undamaged_world_passes() {
    assert_eq!(audit(|_: &mut Player| {}), []);
}

#[test]
fn lost_or_minted_gold_is_found() {
    assert_eq!(audit(|player: &mut Player| player.gold -= 1), [Gold]);
    assert_eq!(audit(|lot: &mut Lot| lot.price += 1), [Gold]);
}

#[test]
fn a_duplicated_item_is_found() {
    assert_eq!(audit(|pack: &mut Pack| pack.items[0].id.0 = 2), [UniqueItems]);
    assert_eq!(audit(|lot: &mut Lot| lot.item.as_mut().unwrap().id.1 = 33), [UniqueItems]);
    assert_eq!(audit(|pack: &mut Pack| pack.items.push_back(pack.items[0])), [UniqueItems, ItemCount]);
}

#[test]
fn a_lost_item_is_found() {
    assert_eq!(audit(|pack: &mut Pack| pack.items.truncate(32)), [ItemCount]);
}

#[test]
fn a_wrong_count_of_ships_is_found() {
    assert_eq!(audit(|sector: &mut Sector| sector.ships += 1), [SectorCounts]);
    assert_eq!(audit(|ship: &mut Ship| ship.sector = unzoned::Ref::named(0)), [SectorCounts]);
}

#[test]
fn the_lore_of_another_object_is_found() {
    let foreign = Lore::of(&Kind::Journal.at(2).key(), Journal::LORE_BYTES);
    assert_eq!(audit(|journal: &mut Journal| journal.lore = foreign), [Rule::Lore]);
}

#[test]
fn in_a_shrunk_world_only_offline_accounts_may_lack_their_lore() {
    let mut table = Table::shrunk();
    assert_eq!(table.broken_rules(), []);
    table.tamper(SIZE.players, |journal: &mut Journal| {
        assert_eq!((journal.quests.len(), &journal.lore), (0, &Lore::default()));
    });
    table.tamper(SIZE.players - 1, |journal: &mut Journal| journal.lore = Lore::default());
    assert_eq!(table.broken_rules(), [Rule::Lore]);
}

#[test]
fn a_wrong_rev_is_found() {
    assert_eq!(audit(|ship: &mut Ship| ship.rev += 1), [FinalRevs]);
}

#[test]
fn a_missing_object_is_found() {
    let mut table = Table::new();
    table.remove(Kind::Boss.at(7));
    assert_eq!(table.broken_rules(), [Existence]);
}

#[test]
fn after_a_full_check_damage_to_any_field_is_found() {
    let mut table = Table::new();
    table.tamper(1, |journal: &mut Journal| journal.quests[200].progress = 1);
    assert_eq!(table.broken_rules(), [FinalState]);
}
