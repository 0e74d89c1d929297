//! A build refuses what another has stored if it would change or drop any of it, unless its own revision is higher.
//! Even then it loses no name.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use serde::Deserializer;
use serde_json::{Value as Json, json};
use unzoned_api::Handlers;
use unzoned_api::host::{Call, Logic, Origin, Stamp, Stored, Timer};
use unzoned_api::prelude::*;

use crate::heroes::*;
use crate::world::{World, assert_rejected, call, pack};

/// At the same revision, `T` takes no part of this, and names the `field` at fault. A higher revision reads it, and so does any in
/// format 6. But they change nothing, since a name would be lost.
#[track_caller]
fn refuses<T: Object>(hero: Json, field: &str) {
    assert_rejected(read::<T>(&mut world_with(hero.clone())), "outdated", field);
    for mut world in [revised(hero.clone()), world_of(pack(&hero))] {
        read::<T>(&mut world).unwrap();
        let copy = |tx: &Tx| tx.insert(T::clone(&*tx.read(Ref::<T>::singleton())?));
        assert_rejected(world.eval(copy), "outdated", "`Game::drop_field`");
    }
}

/// The same, but only values would change, which a higher revision may do.
#[track_caller]
fn takes_a_revision<T: Object>(hero: Json, field: &str) {
    assert_rejected(read::<T>(&mut world_with(hero.clone())), "outdated", field);
    let world = &mut revised(hero.clone());
    change::<T>(world, |_| ()).unwrap();
    change::<T>(&mut world_of(bytes(world)).at_revision(1), |_| ()).unwrap();
    change::<T>(&mut world_of(pack(&hero)), |_| ()).unwrap();
}

#[track_caller]
fn accepts<T: Object>(hero: Json) {
    change::<T>(&mut world_with(hero), |_| ()).unwrap();
}

fn stamp(world: &World) -> Stamp {
    Stored::of(&bytes(world)).writer.unwrap()
}

fn seven() -> u8 {
    7
}

parts! {
    struct Sword { edge: u8 }
    #[derive(Hash)]
    #[serde(tag = "is")]
    enum Tagged {
        #[serde(alias = "Band")] Ring { #[serde(alias = "price")] worth: u8 },
        Belt { worth: u8, #[serde(default = "seven")] level: u8 },
        Cloak { #[serde(skip_serializing_if = "Option::is_none")] clasp: Option<u8> },
    }
    #[serde(untagged)]
    enum Untagged { Armed { a: u8, sword: Sword }, Plain { a: u8 } }
    struct Flat { gold: u32, #[serde(flatten)] sword: Sword }
}

heroes! {
    #[derive(Default)]
    #[serde(default)]
    struct Bag {
        list: Vec<Tagged>,
        set: HashSet<Tagged>,
        pair: Option<(Tagged, Tagged)>,
        map: HashMap<String, Tagged>,
        keys: BTreeMap<Tagged, u8>,
        gear: BTreeSet<Untagged>,
        flat: Option<Flat>,
    }
}

/// With every field, since a struct that lacks one and has an unknown one looks renamed.
fn bag(field: &str, value: Json) -> Json {
    let mut bag = json!(Bag::default());
    bag[field] = value;
    bag
}

#[test]
fn a_field_that_was_added_or_renamed_out_of_sight_is_refused() {
    let ring = json!({"is": "Ring", "worth": 1, "new": 1});
    refuses::<Bag>(bag("list", json!([ring])), "`new`");
    refuses::<Bag>(bag("set", json!([ring])), "`new`");
    refuses::<Bag>(bag("map", json!({"left": ring})), "`new`");
    refuses::<Bag>(bag("flat", json!({"gold": 5, "edge": 1, "new": 1})), "`new`");
    refuses::<Bag>(bag("list", json!([{"is": "Belt", "worth": 1, "rank": 7}])), "`rank`");
    refuses::<Bag>(bag("list", json!([{"is": "Cloak", "pin": 7}])), "`pin`");
}

#[test]
fn an_alias_out_of_sight_takes_a_higher_revision() {
    refuses::<Bag>(bag("list", json!([{"is": "Ring", "price": 1}])), "`price`");
    takes_a_revision::<Bag>(bag("list", json!([{"is": "Band", "worth": 1}])), "`is`");
}

/// Adds a ring to the set.
fn wear(world: &mut World, game: Handlers) -> Result<Json, unzoned_api::host::Rejection> {
    world.run_in(game, |tx| {
        tx.write(Ref::<Bag>::singleton()).map(|mut it| _ = it.set.insert(Tagged::Ring { worth: 2 }))
    })?;
    Ok(stored(world)["list"].clone())
}

#[test]
fn an_older_value_with_a_removed_field_in_a_tagged_enum_is_read_and_is_changed_only_once_that_is_dropped() {
    let hero = bag("list", json!([{"is": "Ring", "worth": 1, "curse": {"level": 3}}]));
    for mut world in [world_of(pack(&hero)), revised(hero.clone())] {
        world.has_other_builds = true;
        assert_eq!(read::<Bag>(&mut world).unwrap().list, [Tagged::Ring { worth: 1 }]);
        assert_rejected(wear(&mut world, Handlers::new()), "outdated", "`curse`");
        assert_eq!(stored(&world), hero);
        let list = wear(&mut world, Handlers::new().drop_field("hero.list.*.curse"));
        assert_eq!(list, Ok(json!([{"is": "Ring", "worth": 1}])));
    }
}

#[test]
fn an_alias_out_of_sight_is_read_before_its_name_is_dropped() {
    let hero = bag("list", json!([{"is": "Ring", "price": 9}]));
    for mut world in [revised(hero.clone()), world_with(hero)] {
        let list = wear(&mut world, Handlers::new().drop_field("hero.list.*.price"));
        assert_eq!(list, Ok(json!([{"is": "Ring", "worth": 9}])));
    }
}

#[test]
fn a_name_that_is_lost_out_of_sight_is_found_under_an_alias_and_beside_a_value_that_changes() {
    heroes! { struct Worn { #[serde(alias = "gear")] items: BTreeMap<String, Tagged> } }
    let worn = |ring| revised(json!({"gear": {"left": {"is": "Band", "worth": 1}, "right": ring}}));
    let strip = |mut world| change::<Worn>(&mut world, |it| it.items.clear());
    strip(worn(json!({"is": "Ring", "worth": 1}))).unwrap();
    assert_rejected(strip(worn(json!({"is": "Ring", "worth": 1, "curse": 3}))), "outdated", "`curse`");
}

#[test]
fn an_untagged_variant_that_is_new_or_has_changed_is_not_read_as_a_later_one() {
    for (item, field) in [
        (json!({"a": 1, "spell": 7}), "`spell`"),
        (json!({"a": 1, "weapon": {"edge": 1}}), "`weapon`"),
        (json!({"a": 1, "sword": {"sharpness": 7}}), "`sword`"),
        (json!({"a": 1, "sword": {"edge": 300}}), "`sword`"),
    ] {
        refuses::<Bag>(bag("gear", json!([item])), field);
        refuses::<Bag>(bag("gear", json!([item, {"a": 1, "sword": {"edge": 2}}])), "would change or drop");
    }
}

#[test]
fn the_same_bytes_with_a_new_meaning_are_told_apart_only_by_a_version() {
    heroes! {
        #[serde(untagged)] enum Old { Slot(u8), Id(u64) }
        #[object(version = 2, upgrade = widen)]
        #[serde(untagged)] enum Widened { Slot(u16), Id(u64) }
    }
    fn widen(old: Old) -> Widened {
        match old {
            Old::Slot(slot) => Widened::Slot(slot.into()),
            Old::Id(id) => Widened::Id(id),
        }
    }
    assert_eq!(read(&mut written(Old::Id(300))), Ok(Widened::Id(300)));
    assert_rejected(read::<Old>(&mut written(Widened::Slot(300))), "outdated", "version 2");
}

#[test]
fn a_lost_field_is_not_made_up_for_by_one_of_its_name_that_another_item_gains() {
    for level in [9, 7] {
        let items = json!([{"is": "Belt", "worth": 1}, {"is": "Ring", "worth": 1, "level": level}]);
        for field in ["list", "set", "pair"] {
            refuses::<Bag>(bag(field, items.clone()), "would change or drop");
        }
    }
}

#[test]
fn what_only_gains_fields_or_changes_its_order_is_read() {
    let belts = || (0..50).map(|worth| json!({"is": "Belt", "worth": worth}));
    let rings = (0..50).map(|worth| json!({"worth": worth, "is": "Ring"}));
    accepts::<Bag>(bag("list", belts().collect()));
    accepts::<Bag>(bag("set", belts().chain(rings).collect()));
    accepts::<Bag>(bag("map", belts().zip(0..).map(|(belt, n)| (format!("no. {n}"), belt)).collect()));
    accepts::<Bag>(bag("gear", json!([{"a": 2}, {"a": 1, "sword": {"edge": 2}}, {"a": 1}])));
}

#[test]
fn a_rebuild_with_the_same_types_reads_maps_and_sets_in_any_order() {
    let items = || (0..50).map(|worth| Tagged::Ring { worth }).chain([Tagged::Cloak { clasp: None }]);
    let hero = Bag {
        set: items().collect(),
        map: items().zip(0..).map(|(item, n)| (format!("no. {n}"), item)).collect(),
        keys: items().zip(0..).collect(),
        ..Bag::default()
    };
    let rebuilt = written(hero.clone()).use_build("again").eval(|tx| tx.read(Ref::<Bag>::singleton()));
    assert_eq!(*rebuilt.unwrap(), hero);
}

#[test]
fn a_list_whose_last_string_a_player_has_chosen_is_no_set() {
    heroes! { struct Names { #[serde(deserialize_with = "sorted")] names: Vec<String> } }
    fn sorted<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<String>, D::Error> {
        Ok(Vec::from_iter(BTreeSet::deserialize(from)?))
    }
    takes_a_revision::<Names>(json!({"names": ["{", "a"]}), "`names`");
}

#[test]
fn a_list_that_is_read_as_a_tuple_keeps_its_items_in_their_places() {
    parts! {
        struct Dull { id: u8 }
        struct Keen { id: u8, #[serde(default)] level: u8 }
        #[serde(untagged)] enum Blade { Keen(Keen), Dull(Dull) }
        #[serde(from = "(Keen, Dull)")] struct Blades(Vec<Blade>);
    }
    impl From<(Keen, Dull)> for Blades {
        fn from((keen, dull): (Keen, Dull)) -> Blades {
            Blades(vec![Blade::Keen(keen), Blade::Dull(dull)])
        }
    }
    heroes! { struct Armed { gear: Blades } }
    let world = &mut world_with(json!({"gear": [{"id": 1}, {"id": 1, "level": 0}]}));
    assert_rejected(change::<Armed>(world, |it| it.gear.0.reverse()), "outdated", "`level`");
}

#[test]
fn a_set_that_merges_pads_and_adds_items_as_it_is_read_is_refused() {
    fn padded<'de, D: Deserializer<'de>>(from: D) -> Result<BTreeSet<Tagged>, D::Error> {
        let mut gear = BTreeSet::deserialize(from)?;
        gear.insert(Tagged::Belt { worth: 200, level: 0 });
        gear.extend((gear.len()..3).map(|worth| Tagged::Ring { worth: worth as u8 }));
        Ok(gear)
    }
    heroes! { struct Outfit { #[serde(deserialize_with = "padded")] gear: BTreeSet<Tagged> } }
    let gear = json!([
        {"is": "Belt", "worth": 1, "level": 1},
        {"is": "Ring", "worth": 9, "level": 9},
        {"is": "Ring", "worth": 9},
    ]);
    refuses::<Outfit>(json!({"gear": gear}), "would change or drop");
}

parts! {
    /// Picks from a map what it knows.
    #[serde(from = "BTreeMap<String, u8>", into = "BTreeMap<String, u8>")]
    struct Might(u8);
}

impl From<BTreeMap<String, u8>> for Might {
    fn from(stats: BTreeMap<String, u8>) -> Might {
        Might(stats.get("might").copied().unwrap_or(0))
    }
}

impl From<Might> for BTreeMap<String, u8> {
    fn from(might: Might) -> Self {
        [("might".into(), might.0)].into()
    }
}

heroes! {
    struct Fighter { gold: u8, stats: Might }
}

#[test]
fn what_a_conversion_from_a_map_would_drop_is_refused() {
    refuses::<Fighter>(json!({"gold": 5, "stats": {"might": 1, "luck": 9}}), "`luck`");
    refuses::<Fighter>(json!({"gold": 5, "stats": {"might": 1, "luck": 0}}), "`luck`");
    refuses::<Fighter>(json!({"gold": 5, "stats": {"strength": 1}}), "`strength`");
    accepts::<Fighter>(json!({"gold": 5, "stats": {"might": 1}}));
}

#[test]
fn what_a_conversion_from_a_string_would_drop_is_refused_under_an_alias_too() {
    fn parse<'de, D: Deserializer<'de>>(from: D) -> Result<Sword, D::Error> {
        serde_json::from_str(&String::deserialize(from)?).map_err(serde::de::Error::custom)
    }
    fn print<S: serde::Serializer>(sword: &Sword, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(&json!(sword))
    }
    heroes! {
        struct Knight { #[serde(alias = "blade", deserialize_with = "parse", serialize_with = "print")] sword: Sword }
    }
    takes_a_revision::<Knight>(json!({"sword": r#"{"edge":1,"level":9}"#}), "`sword`");
    takes_a_revision::<Knight>(json!({"blade": r#"{"edge":1,"level":9}"#}), "`blade`");
    accepts::<Knight>(json!({"blade": r#"{"edge":1}"#}));
}

#[test]
fn a_number_that_would_be_rounded_or_capped_out_of_sight_is_refused() {
    fn capped<'de, D: Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
        Ok(u64::deserialize(from)?.min(1000))
    }
    heroes! {
        #[serde(untagged)] enum Price { Named(String), Gold(f32), Raw(Bytes), Many(Vec<Option<Price>>) }
        #[serde(tag = "is")] enum Purse { Full { gold: f64, #[serde(deserialize_with = "capped")] score: u64 } }
    }
    for exact in [1i64 << 24, -1 << 40] {
        accepts::<Price>(json!([1, null, exact]));
        takes_a_revision::<Price>(json!([1, null, exact + exact.signum()]), "some of it");
        takes_a_revision::<Price>(json!(exact + exact.signum()), "some of it");
    }
    takes_a_revision::<Price>(json!(0.1), "some of it");
    accepts::<Purse>(json!({"is": "Full", "gold": 1u64 << 53, "score": 1000}));
    takes_a_revision::<Purse>(json!({"is": "Full", "gold": (1u64 << 53) + 1, "score": 1}), "`gold`");
    takes_a_revision::<Purse>(json!({"is": "Full", "gold": 1, "score": 1001}), "`score`");
}

#[test]
fn plain_types_change_with_no_new_revision() {
    parts! {
        enum Metal { #[serde(alias = "Orichalcum")] Gold, #[serde(alias = "Alloy")] Mixed { parts: u8 } }
        struct Coin {
            #[serde(alias = "material")] of: Metal,
            #[serde(default, skip_serializing_if = "Option::is_none")] mint: Option<u8>,
        }
        struct Summed { coins: u8, #[serde(skip_deserializing)] sum: u8 }
    }
    heroes! {
        struct Purse { coins: Vec<Coin>, prices: BTreeMap<Metal, u8>, gold: u128, debt: i128, rate: f64, total: Summed }
    }
    let world = &mut world_with(json!({
        "coins": [{"material": "Orichalcum", "mint": null}, {"of": {"Alloy": {"parts": 2}}}],
        "prices": {"Orichalcum": 3}, "gold": u64::MAX, "debt": -5, "rate": 2, "total": {"coins": 2, "sum": 9},
    }));
    change::<Purse>(world, |purse| (purse.coins[0].mint, purse.total.coins) = (Some(1), 3)).unwrap();
    let Purse { coins, prices, gold, debt, .. } = read(world).unwrap();
    assert_eq!((&coins[1].of, prices[&Metal::Gold]), (&Metal::Mixed { parts: 2 }, 3));
    assert_eq!((gold, debt), (u64::MAX.into(), -5));
}

heroes! {
    struct Lucky { gold: u8, stats: BTreeMap<String, u8>, title: u8 }
    struct Poor { gold: u8 }
}

fn lucky_at(revision: u16) -> World {
    let hero = Lucky { gold: 5, stats: [("might".into(), 1), ("luck".into(), 9)].into(), title: 1 };
    let mut world = World::default().at_revision(revision);
    world.use_build("lucky").eval(move |tx| tx.create(Ref::singleton(), hero.clone())).unwrap();
    world
}

#[test]
fn a_build_that_keeps_a_higher_revisions_field_keeps_its_stamp() {
    let world = lucky_at(3);
    let (third, mut world) = (stamp(&world), world.at_revision(1));
    change::<Poor>(&mut world, |hero| hero.gold += 1).unwrap();
    assert_eq!(stamp(&world), third);
    assert_rejected(read::<Fighter>(&mut world.at_revision(2)), "outdated", "`luck`");
}

#[test]
fn no_build_takes_for_its_own_what_two_of_one_revision_have_written() {
    let mut world = lucky_at(1);
    change::<Poor>(&mut world, |hero| hero.gold += 1).unwrap();
    assert_eq!(stamp(&world), Stamp { revision: 1, build: Stamp::NO_BUILD });
    assert_rejected(read::<Fighter>(&mut world), "outdated", "`luck`");
    assert_eq!(read::<Lucky>(&mut world).unwrap().gold, 6);
}

#[test]
fn a_build_that_keeps_a_lower_revisions_field_gives_the_value_its_own_stamp() {
    let mut world = lucky_at(1).at_revision(2);
    change::<Poor>(&mut world, |hero| hero.gold += 1).unwrap();
    assert_eq!(stamp(&world), Stamp { revision: 2, build: world.build });
    assert_eq!(stored(&world)["title"], 1);
}

#[test]
fn an_upgrade_takes_no_new_revision_but_drops_nothing_of_a_higher_one() {
    heroes! {
        #[object(version = 2, upgrade = from_fighter)] struct Strong(u8);
        #[object(version = 2, upgrade = from_poor)] struct Rich(u8);
    }
    fn from_fighter(old: Fighter) -> Strong {
        Strong(old.stats.0)
    }
    fn from_poor(old: Poor) -> Rich {
        Rich(old.gold)
    }
    assert_eq!(read(&mut lucky_at(0)), Ok(Strong(1)));
    assert_rejected(read::<Strong>(&mut lucky_at(1).at_revision(0)), "outdated", "`luck`");
    assert_rejected(read::<Rich>(&mut lucky_at(1).at_revision(0)), "outdated", "`stats`");
}

#[test]
fn what_format_6_stored_is_read_and_stamped_by_the_next_write() {
    heroes! { #[object(version = 2, upgrade = from_poor)] struct Rich { pennies: u8 } }
    fn from_poor(old: Poor) -> Rich {
        Rich { pennies: old.gold }
    }
    assert_eq!(read(&mut world_of(&b"\x92\xd5v\x00\x02\x81\xa7pennies\x07"[..])), Ok(Rich { pennies: 7 }));
    let world = &mut world_of(pack(&json!({"gold": 5, "title": "Sir"})));
    change::<Poor>(world, |hero| hero.gold += 1).unwrap();
    assert_eq!(stored(world), json!({"gold": 6, "title": "Sir"}));
    assert_eq!(stamp(world), Stamp { revision: 0, build: world.build });
}

#[test]
fn a_value_in_a_collection_has_its_own_stamp() {
    let stats = || BTreeMap::from([("might".to_owned(), 1u8), ("luck".to_owned(), 9)]);
    let mut world = World::default();
    world.use_build("newer").eval(move |tx| Map::named("stats").insert(tx, &1u8, vec![stats()])).unwrap();
    let map = || Map::<u8, Vec<Might>>::named("stats");
    world.use_build("older").eval(move |tx| map().insert(tx, &2, vec![Might(2)])).unwrap();
    assert_rejected(world.eval(move |tx| map().get(tx, &1)), "outdated", "`luck`");
    assert_eq!(world.at_revision(1).eval(move |tx| map().get(tx, &1)), Ok(Some(vec![Might(1)])));
}

#[test]
fn a_timer_waits_for_a_build_that_reads_all_of_its_arguments() {
    mod newer {
        use super::*;
        #[task]
        pub fn train(_tx: &mut Tx, _who: Ref<Poor>, _stats: BTreeMap<String, u8>) -> Result<()> {
            Ok(())
        }
    }
    #[task]
    fn train(_tx: &mut Tx, _who: Ref<Poor>, _stats: Might) -> Result<()> {
        Ok(())
    }
    let mut world = World::default();
    let set = |tx: &mut Tx| tx.schedule(newer::train(Ref::named(7), [("luck".into(), 9)].into())).map(drop);
    let set = world.use_build("newer").run_in(Handlers::new().scheduled(newer::train), set).unwrap();
    let timer = Timer::from_value(&world.objects[&set.alarms[0].0]).unwrap();
    let (firing, game) =
        (Call { origin: Origin::Timer, ..call("train", &timer.args) }, Handlers::new().scheduled(train));
    assert_eq!(game.references("train", &timer.args), ["hero/7".into()]);
    assert_rejected(world.attempt(&game, firing), "outdated", "`luck`");
    let game = game.revision(1);
    assert_rejected(world.attempt(&game, firing), "outdated", "`luck`");
    world.attempt(&game.drop_field("train._stats.luck"), firing).unwrap();
}

#[test]
fn a_field_that_moves_into_a_new_part_is_refused_and_not_read_as_zero() {
    parts! {
        #[derive(Default)] struct Purse { #[serde(default)] gold: u32 }
        struct Pouch { coins: Option<u32> }
    }
    heroes! {
        struct Player { visits: u8, #[serde(default)] purse: Purse }
        struct Pair(Pouch, Purse);
    }
    let player = json!({"visits": 1, "gold": 500});
    for mut world in [world_with(player.clone()), revised(player.clone()), world_of(pack(&player))] {
        assert_rejected(change::<Player>(&mut world, |it| it.visits += 1), "wrong_type", "`gold`");
    }
    assert_rejected(read::<Pair>(&mut revised(json!([{"gold": 500}, {}]))), "wrong_type", "`gold`");
}

#[test]
fn an_unknown_field_is_kept_though_its_name_is_added_elsewhere_and_the_value_changes_as_it_is_read() {
    fn capped<'de, D: Deserializer<'de>>(from: D) -> Result<u8, D::Error> {
        Ok(u8::deserialize(from)?.min(9))
    }
    parts! {
        struct Purse { #[serde(default)] gold: u32 }
        struct Pack { #[serde(deserialize_with = "capped")] size: u8, purse: Purse }
    }
    heroes! { struct Player { visits: u8, pack: Pack } }
    let world = &mut revised(json!({"visits": 1, "pack": {"size": 20, "purse": {}, "gold": 500}}));
    change::<Player>(world, |it| it.visits += 1).unwrap();
    assert_eq!(stored(world)["pack"]["gold"], 500);
}

#[test]
fn a_struct_that_is_stored_under_an_alias_is_read_beside_a_new_field_of_its_type() {
    parts! { struct Stats { #[serde(alias = "atk")] attack: u8, speed: u8 } }
    heroes! { struct Hero { base: Stats, bonus: Stats } }
    let hero = read(&mut world_with(json!({"base": {"atk": 7}})));
    assert_eq!(hero, Ok(Hero { base: Stats { attack: 7, speed: 0 }, bonus: Stats { attack: 0, speed: 0 } }));
}
