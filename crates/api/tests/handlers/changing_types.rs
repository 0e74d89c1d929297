//! Objects that one build of a game has stored, in the hands of another: `docs/changing-types.md`.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use serde_json::{Value as Json, json};
use unzoned_api::host::{Rejection, Value};
use unzoned_api::prelude::*;

use crate::world::{World, assert_rejected};

/// Types that take turns at being the game's `hero`.
macro_rules! heroes {
    ($($item:item)*) => {$(
        #[derive(Object, Serialize, Deserialize, Clone, Debug, PartialEq)]
        #[object(kind = "hero")]
        $item
    )*};
}

macro_rules! parts {
    ($($item:item)*) => {$(
        #[derive(Serialize, Deserialize, Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
        $item
    )*};
}

parts! {
    struct Sword { edge: u8 }
    enum Order { Rest, Sail { knots: u8 } }
}

heroes! {
    struct Hero { gold: u32, swords: Vec<Sword> }

    #[object(version = 2, upgrade = to_pennies)]
    struct Second { pennies: u64 }

    #[object(version = 3, upgrade = to_purse)]
    struct Third(String);
}

fn to_pennies(old: Hero) -> Second {
    Second { pennies: u64::from(old.gold) * 100 }
}

fn to_purse(old: Second) -> Third {
    Third(format!("{} pennies", old.pennies))
}

fn world_with(hero: Json) -> World {
    let mut world = World::default();
    world.put("hero", hero);
    world
}

fn bytes(world: &World) -> Bytes {
    world.objects[&"hero".into()].bytes().clone()
}

fn stored(world: &World) -> Json {
    rmp_serde::from_slice(&bytes(world)).unwrap()
}

fn read<T: Object>(world: &mut World) -> Result<T, Rejection> {
    world.eval(|tx| Ok(T::clone(&*tx.read(Ref::<T>::singleton())?)))
}

fn change<T: Object>(world: &mut World, how: fn(&mut T)) -> Result<(), Rejection> {
    world.eval(move |tx| tx.write(Ref::<T>::singleton()).map(|mut hero| how(&mut hero)))
}

#[test]
fn an_added_field_is_zero_or_empty() {
    parts! {
        struct Id(u128);
        struct Inner { id: Id, pair: (i8, bool) }
    }
    heroes! {
        struct Wider {
            gold: u32, speed: f64, name: String, lore: Bytes, mate: Option<Ref<Hero>>, swords: Vec<Sword>,
            debts: BTreeMap<String, u8>, grid: [u8; 2], rest: Duration, inner: Inner,
        }
    }
    let mut world = world_with(json!({"gold": 5}));
    change::<Wider>(&mut world, |hero| hero.gold += 1).unwrap();
    let Wider { gold, speed, name, lore, mate, swords, debts, grid, rest, inner } = read(&mut world).unwrap();
    assert_eq!((gold, speed, mate, grid, rest), (6, 0.0, None, [0, 0], Duration::ZERO));
    assert!(name.is_empty() && lore.is_empty() && swords.is_empty() && debts.is_empty());
    assert_eq!(inner, Inner { id: Id(0), pair: (0, false) });
}

#[test]
fn a_field_can_be_added_at_any_depth_and_keeps_a_default_of_its_own() {
    fn seven() -> u8 {
        7
    }
    parts! {
        struct Gem { #[serde(default = "seven")] carats: u8, cuts: u8 }
        struct Flag { colour: u8 }
    }
    heroes! {
        struct Wider { gems: Vec<Gem>, orders: BTreeMap<String, Order>, flag: Flag, spare: Gem }
    }
    let hero = json!({"gems": [{}, {"cuts": 2}], "orders": {"a": {"Sail": {}}}, "flag": []});
    let Wider { gems, orders, flag, spare } = read(&mut world_with(hero)).unwrap();
    assert_eq!(gems, [Gem { carats: 7, cuts: 0 }, Gem { carats: 7, cuts: 2 }]);
    assert_eq!((&orders["a"], flag.colour, spare.carats), (&Order::Sail { knots: 0 }, 0, 7));
}

#[test]
fn a_field_can_be_added_to_a_variant_that_had_none() {
    parts! {
        enum NewOrder { Rest { hours: u8, inn: Option<u8> } }
    }
    heroes! {
        struct Old { gold: u8, order: Order }
        struct New { gold: u8, order: NewOrder }
    }
    let mut world = world_with(json!({"gold": 5, "order": "Rest"}));
    assert_eq!(read(&mut world), Ok(New { gold: 5, order: NewOrder::Rest { hours: 0, inn: None } }));
    change::<New>(&mut world, |hero| hero.order = NewOrder::Rest { hours: 8, inn: None }).unwrap();

    change::<Old>(&mut world, |hero| hero.gold += 1).unwrap();
    let sailed = change::<Old>(&mut world, |hero| hero.order = Order::Sail { knots: 1 });
    assert_rejected(sailed, "outdated", "changing `order`");
    assert_eq!(read(&mut world), Ok(New { gold: 6, order: NewOrder::Rest { hours: 8, inn: None } }));

    let other_contents = json!({"gold": 5, "order": {"Rest": 8}});
    assert_rejected(read::<New>(&mut world_with(other_contents.clone())), "wrong_type", "");
    assert_rejected(read::<Old>(&mut world_with(other_contents)), "wrong_type", "");
}

#[test]
fn an_older_build_keeps_the_fields_of_a_struct_that_had_none() {
    parts! {
        struct Flag;
    }
    heroes! {
        struct Old { gold: u8, flag: Flag }
    }
    let mut world = world_with(json!({"gold": 5, "flag": {"colour": 3}}));
    change::<Old>(&mut world, |hero| hero.gold += 1).unwrap();
    assert_eq!(stored(&world), json!({"gold": 6, "flag": {"colour": 3}}));
}

#[test]
fn nothing_is_made_up_for_an_added_enum_reference_or_collection() {
    heroes! {
        struct WithEnum { order: Order }
        struct WithRef { mate: Ref<Hero> }
        struct WithMap { debts: Map<u8, u8> }
    }
    assert_rejected(
        read::<WithEnum>(&mut world_with(json!({}))),
        "wrong_type",
        "`order`, whose type has no zero",
    );
    assert_rejected(read::<WithRef>(&mut world_with(json!({}))), "wrong_type", "make it an `Option`");
    assert_rejected(read::<WithMap>(&mut world_with(json!({}))), "wrong_type", "make it an `Option`");
}

#[test]
fn a_renamed_field_is_not_taken_for_a_new_one() {
    heroes! {
        struct Renamed { coins: u32 }
        struct Aliased { #[serde(alias = "gold")] coins: u32, added: u8 }
    }
    let mut world = world_with(json!({"gold": 5}));
    assert_rejected(read::<Renamed>(&mut world), "wrong_type", "#[serde(alias = \"gold\")]");
    change::<Aliased>(&mut world, |hero| hero.coins += 1).unwrap();
    assert_eq!(stored(&world), json!({"coins": 6, "added": 0}));
}

#[test]
fn a_renamed_field_that_may_be_left_out_is_not_read_as_left_out() {
    parts! {
        struct Belt { sword: Option<u8> }
        #[serde(tag = "is")] enum Tagged { Belt { sword: Option<u8> } }
    }
    heroes! {
        struct Optional { sword: Option<u8> }
        struct Defaulted { #[serde(default)] sword: u8 }
        struct Sparse { #[serde(skip_serializing_if = "Option::is_none")] sword: Option<u8> }
        struct Within { belts: Vec<Belt> }
        struct Hidden { belt: Tagged }
        struct Flat { #[serde(flatten)] belt: Belt }
    }
    #[track_caller]
    fn check<T: Object>(newer: Json) {
        assert_rejected(read::<T>(&mut world_with(newer)), "wrong_type", "`weapon` is stored but unknown");
    }
    check::<Optional>(json!({"weapon": 7}));
    check::<Defaulted>(json!({"weapon": 7}));
    check::<Sparse>(json!({"weapon": 7}));
    check::<Within>(json!({"belts": [{"sword": 1}, {"weapon": 7}]}));
    check::<Hidden>(json!({"belt": {"is": "Belt", "weapon": 7}}));
    check::<Flat>(json!({"weapon": 7}));
}

#[test]
fn a_renamed_field_in_a_tagged_enum_is_not_read_as_its_default() {
    fn one() -> u8 {
        1
    }
    heroes! {
        #[serde(tag = "is")] enum Tagged { Belt { #[serde(default = "one")] sword: u8 } }
    }
    let outcome = read::<Tagged>(&mut world_with(json!({"is": "Belt", "weapon": 7})));
    assert_rejected(outcome, "wrong_type", "`weapon` is stored but unknown");
}

#[test]
fn a_renamed_field_in_a_tagged_enum_is_not_read_as_one_that_was_skipped() {
    parts! {
        struct Belt { #[serde(skip_serializing_if = "Option::is_none")] sword: Option<u8> }
        #[serde(untagged)] enum Untagged { Belt(Belt), Bare {} }
    }
    heroes! {
        #[serde(tag = "is")]
        enum Tagged { Belt { #[serde(skip_serializing_if = "Option::is_none")] sword: Option<u8> } }
        struct Within { belts: Vec<Untagged> }
    }
    let outcome = read::<Tagged>(&mut world_with(json!({"is": "Belt", "weapon": 7})));
    assert_rejected(outcome, "wrong_type", "missing field `sword`, and `weapon` is stored");
    let outcome = read::<Within>(&mut world_with(json!({"belts": [{"sword": 1, "gem": 1}, {"weapon": 7}]})));
    assert_rejected(outcome, "wrong_type", "missing field `sword`, and `weapon` is stored");

    let added = json!({"belts": [{}, {"sword": 1, "gem": 1}, {"sword": null, "gem": 1}]});
    let belts = [None, Some(1), None].map(|sword| Untagged::Belt(Belt { sword })).into();
    assert_eq!(read(&mut world_with(added)), Ok(Within { belts }));
}

#[test]
fn a_renamed_field_that_serde_hides_is_not_read_as_a_default_that_resembles_it() {
    fn stick() -> String {
        "stick".into()
    }
    parts! {
        struct Belt { #[serde(default = "stick")] sword: String }
    }
    heroes! {
        #[serde(tag = "is")] enum Tagged { Belt(Belt) }
        struct Flat { #[serde(flatten)] belt: Belt }
    }
    let outcome = read::<Tagged>(&mut world_with(json!({"is": "Belt", "weapon": "axe"})));
    assert_rejected(outcome, "wrong_type", "`weapon` is stored but unknown");
    let outcome = read::<Flat>(&mut world_with(json!({"weapon": "axe"})));
    assert_rejected(outcome, "wrong_type", "`weapon` is stored but unknown");
}

#[test]
fn a_renamed_field_in_a_flattened_struct_is_not_read_as_one_that_was_skipped() {
    parts! {
        struct Belt { #[serde(skip_serializing_if = "Option::is_none")] sword: Option<u8> }
    }
    heroes! {
        struct Flat { #[serde(flatten)] belt: Belt }
    }
    let outcome = read::<Flat>(&mut world_with(json!({"weapon": 7})));
    assert!(outcome != Ok(Flat { belt: Belt { sword: None } }), "a renamed field is read as left out");
}

/// A known bug: `journal/bugs/skipped-looks-renamed.md`.
#[test]
#[should_panic(expected = "an added field is taken for a rename")]
fn an_older_build_reads_an_added_field_beside_one_that_was_skipped() {
    heroes! {
        struct Old { #[serde(skip_serializing_if = "Option::is_none")] sword: Option<u8> }
        struct New { #[serde(skip_serializing_if = "Option::is_none")] sword: Option<u8>, title: String }
    }
    let mut world = World::default();
    world.run(|tx| tx.create(Ref::singleton(), New { sword: None, title: "Sir".into() })).unwrap();
    let outcome = read::<Old>(&mut world);
    assert!(outcome == Ok(Old { sword: None }), "an added field is taken for a rename");
}

/// A known bug: `journal/bugs/skipped-looks-renamed.md`.
#[test]
#[should_panic(expected = "an added field is taken for a rename")]
fn an_older_build_reads_a_field_that_was_added_to_a_flattened_struct() {
    heroes! {
        /// Its padding has room for a skipped field.
        struct Flat { gold: u32, #[serde(flatten)] sword: Sword }
    }
    let outcome = read::<Flat>(&mut world_with(json!({"gold": 5, "edge": 1, "new": 1})));
    assert!(
        outcome == Ok(Flat { gold: 5, sword: Sword { edge: 1 } }),
        "an added field is taken for a rename"
    );
}

#[test]
fn a_flattened_struct_with_no_room_for_a_skipped_field_may_have_an_unknown_one() {
    parts! {
        struct Purse { gold: u64, name: String }
        struct Belt { #[serde(default, skip_serializing_if = "std::ops::Not::not")] sword: bool }
    }
    heroes! {
        struct Full { level: u64, #[serde(flatten)] purse: Purse }
        struct Padded { level: u64, #[serde(flatten)] belt: Belt }
        struct Boxed { level: u64, #[serde(flatten)] belt: Box<Belt> }
    }
    let world = || world_with(json!({"level": 1, "gold": 5, "name": "Ann", "weapon": true}));
    assert_eq!(read::<Full>(&mut world()).map(|hero| hero.purse.gold), Ok(5));
    assert_rejected(read::<Padded>(&mut world()), "wrong_type", "is stored but unknown");
    assert_rejected(read::<Boxed>(&mut world()), "wrong_type", "is stored but unknown");
}

#[test]
fn a_field_that_is_only_read_or_only_written_or_converted_is_not_taken_for_a_rename() {
    fn in_words<'de, D: serde::Deserializer<'de>>(from: D) -> Result<String, D::Error> {
        Json::deserialize(from).map(|it| it.as_str().map_or_else(|| it.to_string(), String::from))
    }
    parts! {
        #[serde(tag = "is")]
        enum Retired { Belt { #[serde(skip_serializing)] sword: Option<u8>, #[serde(default)] gem: u8 } }
        #[serde(tag = "is")]
        enum Converted { Belt { #[serde(alias = "sword", deserialize_with = "in_words")] weapon: String } }
        struct Summed { sword: u8, #[serde(skip_deserializing)] sum: u8 }
    }
    heroes! {
        struct A(Retired);
        struct B(Converted);
        struct C(Summed);
    }
    let world = || world_with(json!({"is": "Belt", "sword": 7}));
    assert_eq!(read(&mut world()), Ok(A(Retired::Belt { sword: Some(7), gem: 0 })));
    assert_eq!(read(&mut world()), Ok(B(Converted::Belt { weapon: "7".into() })));
    assert_eq!(read(&mut world()), Ok(C(Summed { sword: 7, sum: 0 })));
}

#[test]
fn keys_that_change_as_they_are_read_take_few_passes() {
    static READS: AtomicUsize = AtomicUsize::new(0);
    impl From<String> for Lower {
        fn from(name: String) -> Lower {
            READS.fetch_add(usize::from(name == "K0"), Relaxed);
            Lower(name.to_lowercase())
        }
    }
    parts! {
        #[serde(from = "String")] struct Lower(String);
    }
    heroes! {
        #[serde(tag = "is")] enum Tagged { Debts { to: BTreeMap<Lower, u8> } }
    }
    for (keys, most_reads) in [(1000, 200), (80_000, 20)] {
        let to = BTreeMap::from_iter((0..keys).map(|number| (format!("K{number}"), 1)));
        let Tagged::Debts { to } = read(&mut world_with(json!({"is": "Debts", "to": to}))).unwrap();
        let reads = READS.swap(0, Relaxed);
        assert!(to.len() == keys && reads < most_reads, "{keys} keys were read {reads} times");
    }
}

parts! {
    #[serde(tag = "is")]
    enum Item {
        Ring {
            #[serde(alias = "price")] worth: u8,
            #[serde(skip_serializing_if = "Option::is_none")] a: Option<u8>,
            #[serde(skip_serializing_if = "Option::is_none")] b: Option<u8>,
            #[serde(skip_serializing_if = "Option::is_none")] c: Option<u8>,
            #[serde(skip_serializing_if = "Option::is_none")] d: Option<u8>,
            #[serde(skip_serializing_if = "Option::is_none")] e: Option<u8>,
            #[serde(skip_serializing_if = "Option::is_none")] f: Option<u8>,
        },
        Belt { #[serde(skip_serializing_if = "Option::is_none")] sword: Option<u8> },
    }
}

/// One for each choice of the optional fields, all with the old name of `worth`.
fn rings() -> Vec<Json> {
    let ring = |choice: u8| {
        let mut ring = json!({"is": "Ring", "price": 1});
        let chosen =
            ["a", "b", "c", "d", "e", "f"].into_iter().zip(0..).filter(|(_, bit)| choice >> bit & 1 == 1);
        chosen.for_each(|(name, _)| ring[name] = json!(1));
        ring
    };
    (0..64).map(ring).collect()
}

#[test]
fn a_renamed_field_is_noticed_behind_items_of_many_shapes() {
    heroes! {
        struct Bag { items: Vec<Item> }
    }
    let items = [rings(), vec![json!({"is": "Belt", "weapon": 7})]].concat();
    let outcome = read::<Bag>(&mut world_with(json!({"items": items})));
    assert_rejected(outcome, "wrong_type", "missing field `sword`, and `weapon` is stored");
}

#[test]
fn a_renamed_field_is_noticed_behind_three_aliases_in_a_large_object() {
    parts! {
        #[serde(tag = "is")] enum Cloak { Plain { #[serde(alias = "hue", alias = "dye")] colour: u8 } }
    }
    heroes! {
        struct Bag { lore: String, cloaks: Vec<Cloak>, items: Vec<Item> }
    }
    let mut bag = json!({
        "lore": "x".repeat(900_000),
        "cloaks": [{"is": "Plain", "hue": 1}, {"is": "Plain", "dye": 1}],
        "items": [{"is": "Ring", "price": 1}, {"is": "Belt", "weapon": 7}],
    });
    let outcome = read::<Bag>(&mut world_with(bag.clone()));
    assert_rejected(outcome, "wrong_type", "missing field `sword`, and `weapon` is stored");
    bag["items"][1] = json!({"is": "Belt", "sword": 7});
    assert!(read::<Bag>(&mut world_with(bag)).is_ok());
}

#[test]
fn one_variants_alias_does_not_vouch_for_another_with_the_same_fields() {
    parts! {
        #[serde(tag = "is")]
        enum Tagged { Ring { #[serde(alias = "weapon")] sword: Option<u8>, a: u8 }, Belt { sword: Option<u8>, a: u8 } }
        #[serde(untagged)]
        enum Untagged { Ring { #[serde(alias = "weapon")] sword: Option<u8>, a: u8 }, Belt { sword: Option<u8>, a: bool } }
    }
    heroes! {
        struct A(Vec<Tagged>);
        struct B(Vec<Untagged>);
    }
    let items = json!([{"is": "Ring", "weapon": 7, "a": 1}, {"is": "Belt", "weapon": 7, "a": 1}]);
    assert_rejected(read::<A>(&mut world_with(items)), "wrong_type", "missing field `sword`");
    let items = json!([{"weapon": 7, "a": 1}, {"weapon": 7, "a": true}]);
    assert_rejected(read::<B>(&mut world_with(items)), "wrong_type", "missing field `sword`");
}

#[test]
fn an_untagged_twins_default_is_not_taken_for_the_stored_value() {
    fn seven() -> u8 {
        7
    }
    heroes! {
        #[serde(untagged)]
        enum Gear {
            Ring { #[serde(alias = "weapon")] sword: u8, shield: Option<u8>, a: u8 },
            Belt { #[serde(default = "seven")] sword: u8, shield: Option<u8>, a: bool },
        }
        struct Bag(Vec<Gear>);
    }
    // The newer build calls a belt's shield `weapon`.
    let items = json!([{"weapon": 7, "a": 1}, {"weapon": 7, "a": true}]);
    assert_rejected(read::<Bag>(&mut world_with(items)), "wrong_type", "`weapon`");
}

#[test]
fn untagged_twins_that_only_a_function_tells_apart_share_no_trial() {
    fn seven() -> u8 {
        7
    }
    fn odd<'de, D: serde::Deserializer<'de>>(from: D) -> Result<u8, D::Error> {
        Some(u8::deserialize(from)?).filter(|it| it % 2 == 1).ok_or(serde::de::Error::custom("even"))
    }
    heroes! {
        #[serde(untagged)]
        enum Gear {
            Ring { #[serde(alias = "weapon")] sword: u8, shield: Option<u8>, #[serde(deserialize_with = "odd")] a: u8 },
            Belt { #[serde(default = "seven")] sword: u8, shield: Option<u8>, a: u8 },
        }
        struct Bag(Vec<Gear>);
    }
    let outcome = read::<Bag>(&mut world_with(json!([{"weapon": 200, "a": 1}, {"weapon": 7, "a": 2}])));
    assert!(outcome.is_err(), "one untagged twin has answered for another");
}

#[test]
fn a_rename_does_not_turn_an_untagged_variant_into_another() {
    heroes! {
        #[serde(untagged)] enum Gear { Armed { a: u8, sword: u8 }, Plain { a: u8 }, Other { b: u8 } }
    }
    assert_rejected(read::<Gear>(&mut world_with(json!({"a": 1, "weapon": 7}))), "wrong_type", "`weapon`");
    assert_eq!(read(&mut world_with(json!({"a": 1, "title": "Sir"}))), Ok(Gear::Plain { a: 1 }));
    assert_eq!(
        read(&mut world_with(json!({"a": 1, "sword": 2, "b": 3}))),
        Ok(Gear::Armed { a: 1, sword: 2 })
    );
    assert_eq!(read(&mut world_with(json!({"b": 1, "level": 7}))), Ok(Gear::Other { b: 1 }));
}

#[test]
fn a_rename_further_in_does_not_turn_an_untagged_variant_into_another() {
    heroes! {
        #[serde(untagged)] enum Gear { Armed { a: u8, sword: Sword }, Plain { a: u8 } }
    }
    let outcome = read::<Gear>(&mut world_with(json!({"a": 1, "sword": {"sharpness": 7}})));
    assert!(outcome != Ok(Gear::Plain { a: 1 }), "one untagged variant is read as another");
}

#[test]
fn an_untagged_enum_gets_no_answer_from_a_struct_like_its_variant_elsewhere() {
    parts! {
        #[serde(tag = "is")] enum Tagged { Boxed { it: Sword } }
        #[serde(untagged)] enum Gear { Pair { edge: u8, other: u8 }, One(Sword) }
    }
    heroes! {
        struct Bag { chest: Tagged, gear: Gear }
    }
    let sword = json!({"edge": 1, "second": 7});
    let outcome = read::<Bag>(&mut world_with(json!({"chest": {"is": "Boxed", "it": sword}, "gear": sword})));
    assert_rejected(outcome, "wrong_type", "`second`");
}

#[test]
fn a_field_that_is_only_read_is_no_sign_of_another_untagged_variant() {
    parts! {
        #[serde(untagged)] enum Gear { Ring { id: u8 }, Belt { worth: u8, #[serde(default, skip_serializing)] old: u8 } }
    }
    heroes! {
        struct Bag(Vec<Gear>);
    }
    let outcome = read(&mut world_with(json!([{"worth": 1, "old": 2}, {"worth": 3, "old": 4}])));
    assert_eq!(outcome, Ok(Bag(vec![Gear::Belt { worth: 1, old: 2 }, Gear::Belt { worth: 3, old: 4 }])));
}

#[test]
fn an_untagged_variant_that_falls_through_in_a_set_is_not_mistaken_for_its_neighbour() {
    parts! {
        #[serde(untagged)] enum Gear { Armed { a: u8, sword: Sword }, Plain { a: u8 } }
    }
    heroes! {
        struct Bag(BTreeSet<Gear>);
    }
    let items = json!([{"a": 1, "sword": {"edge": 300}}, {"a": 1, "sword": {"edge": 2}}]);
    assert_rejected(read::<Bag>(&mut world_with(items)), "wrong_type", "is stored but unknown");
}

fn written<T: Object>(hero: T) -> World {
    let mut world = World::default();
    world.eval(move |tx| tx.create(Ref::singleton(), hero.clone())).unwrap();
    world
}

/// A known bug, which has no cure: `journal/bugs/untagged-falls-through.md`.
#[test]
#[should_panic(expected = "a new untagged variant is read as an old one")]
fn a_new_untagged_variant_is_told_from_an_added_field() {
    heroes! {
        #[serde(untagged)] enum Old { Plain { a: u8 } }
        #[serde(untagged)] enum WithField { Plain { a: u8, spell: u8 } }
        #[serde(untagged)] enum WithVariant { Magic { a: u8, spell: u8 }, Plain { a: u8 } }
    }
    assert_eq!(read(&mut written(WithField::Plain { a: 1, spell: 7 })), Ok(Old::Plain { a: 1 }));
    let outcome = read::<Old>(&mut written(WithVariant::Magic { a: 1, spell: 7 }));
    assert!(outcome.is_err(), "a new untagged variant is read as an old one");
}

/// A known bug, which has no cure: `journal/bugs/untagged-falls-through.md`.
#[test]
#[should_panic(expected = "a widened untagged variant is read as a later one")]
fn a_widened_untagged_variant_is_told_from_a_later_one_that_is_stored_alike() {
    heroes! {
        #[serde(untagged)] enum Old { Slot(u8), Id(u64) }
        #[serde(untagged)] enum Widened { Slot(u16), Id(u64) }
    }
    assert_eq!(read(&mut written(Old::Id(300))), Ok(Old::Id(300)));
    let outcome = read::<Old>(&mut written(Widened::Slot(300)));
    assert!(outcome.is_err(), "a widened untagged variant is read as a later one");
}

#[test]
fn many_added_fields_are_read_in_maps_of_maps() {
    parts! {
        #[serde(tag = "is")] enum Tagged { Ring { id: u16 }, Belt { worth: u16 } }
        #[serde(untagged)] enum Untagged { Ring { id: u16 }, Belt { worth: u16 } }
    }
    heroes! {
        struct A(BTreeMap<String, BTreeMap<String, Tagged>>);
        struct B(BTreeMap<String, BTreeMap<String, Untagged>>);
    }
    let added = (0..30).map(|number| (format!("new{number}"), json!(number)));
    let item = Json::from_iter(added.chain([("is".into(), json!("Belt")), ("worth".into(), json!(1))]));
    let map_of = |it: Json| Json::from_iter((0..32).map(|key| (format!("{key}"), it.clone())));
    let hero = map_of(map_of(item));
    assert_eq!(read::<A>(&mut world_with(hero.clone())).unwrap().0.len(), 32);
    assert_eq!(read::<B>(&mut world_with(hero)).unwrap().0.len(), 32);
}

#[test]
fn a_renamed_field_is_noticed_in_a_set_that_comes_back_in_another_order() {
    parts! {
        #[serde(untagged)] enum Gear { Ring { a: Vec<u8> }, Belt { a: Vec<bool>, sword: Option<u8> } }
    }
    heroes! {
        struct Bag(BTreeSet<Gear>);
    }
    let items = json!([{"a": [true], "weapon": 7}, {"a": [1]}]);
    assert_rejected(read::<Bag>(&mut world_with(items)), "wrong_type", "`weapon`");
}

#[test]
fn a_renamed_field_is_noticed_in_a_type_that_writes_itself_by_hand() {
    use serde::ser::{SerializeMap, SerializeStruct};

    #[derive(Deserialize, Clone, Debug, PartialEq)]
    struct Belt<const AS_MAP: bool> {
        sword: Option<u8>,
        a: u8,
    }
    impl<const AS_MAP: bool> Serialize for Belt<AS_MAP> {
        fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
            let fields =
                Vec::from_iter(self.sword.map(|it| ("sword", it)).into_iter().chain([("a", self.a)]));
            if AS_MAP {
                let mut map = to.serialize_map(Some(fields.len()))?;
                fields.iter().try_for_each(|(name, it)| map.serialize_entry(name, it))?;
                return map.end();
            }
            let mut belt = to.serialize_struct("Belt", fields.len())?;
            fields.iter().try_for_each(|(name, it)| belt.serialize_field(name, it))?;
            belt.end()
        }
    }
    heroes! {
        #[serde(tag = "is")] enum Gear { Map(Belt<true>), Struct(Belt<false>) }
    }
    let is_read = |is, name: &str| read::<Gear>(&mut world_with(json!({"is": is, name: 7, "a": 1}))).is_ok();
    assert_eq!(["Map", "Struct"].map(|is| [is_read(is, "sword"), is_read(is, "weapon")]), [[true, false]; 2]);
}

#[test]
fn a_field_that_was_added_to_every_variant_is_read_in_a_large_object() {
    parts! {
        #[derive(Hash)] struct Gem { cuts: u16, name: String }
        #[derive(Hash)] #[serde(tag = "is")] enum Tagged { Ring { gem: Gem }, Belt { worth: u16 }, Cloak(Gem) }
        #[serde(untagged)] enum Untagged { Ring { gem: Gem }, Belt { worth: u16 }, Cloak(Gem) }
    }
    heroes! {
        struct A { list: std::collections::HashSet<Tagged>, grid: Vec<Vec<Tagged>> }
        struct B { list: BTreeSet<Untagged>, grid: Vec<Vec<Untagged>> }
    }
    let item = |n: u16| match n % 3 {
        0 => json!({"is": "Ring", "gem": {"cuts": n, "name": "a", "new": n}, "new": [n]}),
        1 => json!({"is": "Belt", "worth": n, "new": format!("{n}")}),
        _ => json!({"is": "Cloak", "cuts": n, "name": "b", "new": n}),
    };
    let items = |count| Vec::from_iter((0..count).rev().map(item));
    let hero = json!({"list": items(6000), "grid": vec![items(32); 32]});
    assert_eq!(read::<A>(&mut world_with(hero.clone())).unwrap().list.len(), 6000);
    assert_eq!(read::<B>(&mut world_with(hero)).unwrap().list.len(), 6000);
}

#[test]
fn an_untagged_variant_is_read_with_every_choice_of_eight_added_fields() {
    heroes! {
        #[serde(untagged)] enum Gear { Ring { id: u16 }, Belt { worth: u16 } }
        struct Bag(Vec<Gear>);
    }
    let item = |n: u16| {
        let added = (0..8).filter(|bit| n >> bit & 1 == 1).map(|bit| (format!("new{bit}"), json!("gem")));
        Json::Object(added.chain([("id".into(), json!(n))]).collect())
    };
    assert_eq!(read::<Bag>(&mut world_with((0..256).map(item).collect())).unwrap().0.len(), 256);
}

#[test]
fn an_added_field_is_read_beside_one_that_is_converted_out_of_sight() {
    fn lower<'de, D: serde::Deserializer<'de>>(from: D) -> Result<String, D::Error> {
        Ok(String::deserialize(from)?.to_lowercase())
    }
    parts! {
        struct Pet { #[serde(deserialize_with = "lower")] name: String }
    }
    heroes! {
        #[serde(tag = "is")] enum Stable { Pets { pets: BTreeSet<Pet> } }
    }
    let pets = json!([{"name": "Zed", "new": 1}, {"name": "ann", "new": 2}]);
    let outcome = read::<Stable>(&mut world_with(json!({"is": "Pets", "pets": pets})));
    assert!(outcome.is_ok(), "an added field is refused beside a converted one");
}

#[test]
fn a_set_of_variants_that_are_converted_shows_a_rename_and_bears_an_added_field() {
    fn lower<'de, D: serde::Deserializer<'de>>(from: D) -> Result<String, D::Error> {
        Ok(String::deserialize(from)?.to_lowercase())
    }
    parts! {
        #[serde(untagged)]
        enum Pet {
            Cat { #[serde(deserialize_with = "lower")] name: String, toys: Vec<u8> },
            Dog { #[serde(deserialize_with = "lower")] name: String, toys: Vec<bool>, lead: Option<u8> },
        }
    }
    heroes! {
        struct Pets(BTreeSet<Pet>);
    }
    let cat = json!({"name": "Zed", "toys": [1, 2], "new": {"since": 1}});
    let dog = json!({"name": "Ann", "toys": [true, false], "lead": 1, "new": {"since": 1}});
    assert_eq!(read::<Pets>(&mut world_with(json!([dog, cat]))).unwrap().0.len(), 2);
    let dog = json!({"name": "Ann", "toys": [true, false], "leash": 1});
    assert_rejected(read::<Pets>(&mut world_with(json!([dog, cat]))), "wrong_type", "`leash`");
}

#[test]
fn an_alias_is_read_in_any_number_of_untagged_variants_that_have_no_twin() {
    heroes! {
        #[serde(untagged)] enum Gear { Gold(u64), Ring { id: u16 }, Belt { #[serde(alias = "price")] worth: u16 } }
        struct Bag(Vec<Gear>);
    }
    let items = (0..10_000).map(|price| json!({"price": price})).collect();
    assert_eq!(read::<Bag>(&mut world_with(items)).unwrap().0[9999], Gear::Belt { worth: 9999 });
}

#[test]
fn a_renamed_field_is_noticed_inside_a_field_that_is_aliased_or_skipped() {
    fn is_bare(item: &Item) -> bool {
        *item == Item::Belt { sword: None }
    }
    heroes! {
        struct Aliased { #[serde(alias = "bag")] items: Vec<Item> }
        struct Skipped { #[serde(skip_serializing_if = "is_bare")] bag: Item }
    }
    let belt = json!({"is": "Belt", "weapon": 7});
    assert_rejected(read::<Aliased>(&mut world_with(json!({"bag": [belt]}))), "wrong_type", "`weapon`");
    assert_rejected(read::<Skipped>(&mut world_with(json!({"bag": belt}))), "wrong_type", "`weapon`");
}

#[test]
fn a_renamed_field_is_noticed_though_its_new_name_is_missing_elsewhere() {
    parts! {
        #[serde(tag = "is")] enum Tagged { Ring { weapon: Option<u8> }, Belt { sword: Option<u8> } }
    }
    heroes! {
        struct Bag(Vec<Tagged>);
    }
    let items = json!([{"is": "Ring"}, {"is": "Belt", "weapon": 7}]);
    assert_rejected(read::<Bag>(&mut world_with(items)), "wrong_type", "missing field `sword`");
}

#[test]
fn an_unknown_field_is_kept_though_a_field_of_its_name_is_missing_elsewhere() {
    parts! {
        enum Gear { Ring { worth: u8 }, Belt { level: u8 } }
    }
    heroes! {
        struct Bag { gold: u8, gear: Vec<Gear> }
    }
    let gear = json!([{"Ring": {"worth": 1, "level": 9}}, {"Belt": {}}]);
    let mut world = world_with(json!({"gold": 5, "gear": gear}));
    change::<Bag>(&mut world, |bag| bag.gold += 1).unwrap();
    assert_eq!(stored(&world), json!({"gold": 6, "gear": gear}));
}

#[test]
fn an_unknown_field_is_kept_though_its_variant_and_another_have_traded_their_sets_of_names() {
    parts! {
        enum Gear { Ring { worth: u8 }, Belt { worth: u8, level: u8 } }
        #[serde(tag = "is")] enum Tagged { Ring { worth: u8 }, Belt { worth: u8, #[serde(default)] level: u8 } }
        struct Ring { worth: u8 }
        struct Belt { worth: u8, level: u8 }
        struct Worn { ring: Ring, belt: Belt }
    }
    heroes! {
        struct A { gold: u8, gear: Vec<Gear> }
        struct B { gold: u8, gear: Vec<Tagged> }
        struct C { gold: u8, gear: Worn }
        struct D { gold: u8, gear: (Ring, Belt) }
        struct E { gold: u8, gear: BTreeSet<Gear> }
        struct F { gold: u8, gear: BTreeSet<Tagged> }
    }
    let mut lost = Vec::new();
    let mut check = |gear: Json, pay: fn(&mut World) -> Result<(), Rejection>| {
        let mut world = world_with(json!({"gold": 5, "gear": gear}));
        pay(&mut world).unwrap();
        lost.extend((stored(&world) != json!({"gold": 6, "gear": gear})).then_some(gear));
    };
    let (ring, belt) = (json!({"worth": 1, "level": 9}), json!({"worth": 1}));
    let tagged = [json!({"is": "Ring", "worth": 1, "level": 9}), json!({"is": "Belt", "worth": 1})];
    check(json!([{"Ring": ring}, {"Belt": belt}]), |world| change::<A>(world, |bag| bag.gold += 1));
    check(json!(tagged), |world| change::<B>(world, |bag| bag.gold += 1));
    check(json!({"ring": ring, "belt": belt}), |world| change::<C>(world, |bag| bag.gold += 1));
    check(json!([ring, belt]), |world| change::<D>(world, |bag| bag.gold += 1));
    check(json!([{"worth": 1, "level": 0}, belt]), |world| change::<D>(world, |bag| bag.gold += 1));
    check(json!([{"Belt": belt}, {"Ring": ring}]), |world| change::<E>(world, |bag| bag.gold += 1));
    check(json!([tagged[1], tagged[0]]), |world| change::<F>(world, |bag| bag.gold += 1));
    assert!(lost.is_empty(), "the level was lost in {}", json!(lost));
}

#[test]
fn an_unknown_field_is_kept_in_a_set_of_untagged_variants_though_another_variant_is_given_one_of_its_name() {
    parts! {
        struct Ring { worth: u8 }
        struct Belt { worth: u8, #[serde(default)] level: u8 }
        #[serde(untagged)] enum ByName { Ring { gems: Vec<u8> }, Belt { holes: Vec<u8>, #[serde(default)] level: u8 } }
        #[serde(untagged)] enum ByKind { Ring { marks: Vec<u8> }, Belt { marks: Vec<String>, #[serde(default)] level: u8 } }
        #[serde(untagged)] enum Beside { Ring { gems: Vec<u8>, stats: Ring }, Belt { holes: Vec<u8>, stats: Belt } }
        #[serde(untagged)] enum InTuple { Ring(String, Ring), Belt(u8, Belt) }
    }
    macro_rules! check {
        ($gear:ty: $belt:tt, $ring:tt) => {{
            heroes! { struct Bag { gold: u8, gear: BTreeSet<$gear> } }
            let mut world = world_with(json!({"gold": 5, "gear": [$belt, $ring]}));
            change::<Bag>(&mut world, |bag| bag.gold += 1).unwrap();
            assert_eq!(stored(&world), json!({"gold": 6, "gear": [$belt, $ring]}));
            assert_rejected(change::<Bag>(&mut world, |bag| drop(bag.gear.pop_last())), "outdated", "`level`");
        }};
    }
    check!(ByName: {"holes": [1]}, {"gems": [2], "level": 9});
    check!(ByKind: {"marks": ["a"]}, {"marks": [2], "level": 9});
    check!(Beside: {"holes": [1], "stats": {"worth": 1}}, {"gems": [2], "stats": {"worth": 1, "level": 9}});
    check!(InTuple: [1, {"worth": 1}], ["a", {"worth": 1, "level": 9}]);
}

parts! {
    /// Stored as a float, so a whole number is converted.
    #[serde(from = "f64", into = "f64")]
    struct Halves(i64);
}

impl From<f64> for Halves {
    fn from(number: f64) -> Halves {
        Halves((number * 2.0) as i64)
    }
}

impl From<Halves> for f64 {
    fn from(halves: Halves) -> f64 {
        halves.0 as f64 / 2.0
    }
}

#[test]
fn an_unknown_field_is_kept_in_a_set_whose_items_only_a_converted_value_tells_apart() {
    parts! {
        #[serde(tag = "is")]
        enum ByTag {
            #[serde(alias = "Ring")] Band { worth: u8 },
            #[serde(alias = "Belt")] Sash { worth: u8, #[serde(default)] level: u8 },
        }
        #[serde(untagged)] enum BySize { Belt { size: u8, #[serde(default)] level: u8 }, Ring { size: Halves } }
        struct Chest { level: u8, gear: BTreeSet<ByTag> }
    }
    macro_rules! check {
        ($gear:ty: $($stored:tt)*) => {{
            heroes! { struct Bag { gold: u8, gear: $gear } }
            let mut world = world_with(json!({"gold": 5, "gear": $($stored)*}));
            change::<Bag>(&mut world, |bag| bag.gold += 1).unwrap();
            assert_eq!(stored(&world), json!({"gold": 6, "gear": $($stored)*}));
            assert_rejected(change::<Bag>(&mut world, |bag| bag.gear.clear()), "outdated", "`level`");
        }};
    }
    for level in [9, 0] {
        let pair = json!([{"is": "Belt", "worth": 1}, {"is": "Ring", "worth": 1, "level": level}]);
        check!(BTreeSet<ByTag>: pair);
        check!(Vec<Chest>: [{"level": 1, "gear": []}, {"level": 2, "gear": pair}]);
        check!(BTreeMap<String, BTreeSet<ByTag>>: {"a": [{"is": "Belt", "worth": 2}], "b": pair});
        check!(Vec<(BTreeSet<ByTag>, Chest)>: [
            [[{"is": "Belt", "worth": 2}], {"level": 1, "gear": []}],
            [pair, {"level": 1, "gear": []}],
        ]);
        check!(BTreeSet<BySize>: [{"size": 300, "level": level}, {"size": 1}]);
    }
}

parts! {
    #[serde(tag = "is")]
    enum Worn {
        #[serde(alias = "Ring")] Band { gems: Vec<Cut> },
        #[serde(alias = "Belt")] Sash { gems: Vec<Cut>, #[serde(default)] level: u8 },
    }
    struct Cut { level: u8 }
    /// Cannot be read with one item alone.
    #[serde(try_from = "BTreeSet<Worn>")]
    struct Outfit(BTreeSet<Worn>);
}

impl TryFrom<BTreeSet<Worn>> for Outfit {
    type Error = &'static str;

    fn try_from(parts: BTreeSet<Worn>) -> Result<Outfit, &'static str> {
        if parts.len() < 2 { Err("too few") } else { Ok(Outfit(parts)) }
    }
}

/// Whether a change to the object's gold keeps this gear as it is stored, and a change to the gear is refused.
macro_rules! is_frozen {
    ($gear:ty: $($stored:tt)*) => {{
        heroes! { struct Bag { gold: u8, gear: Option<$gear> } }
        let mut world = world_with(json!({"gold": 5, "gear": $($stored)*}));
        change::<Bag>(&mut world, |bag| bag.gold += 1).unwrap();
        stored(&world)["gear"] == json!($($stored)*) && change::<Bag>(&mut world, |bag| bag.gear = None).is_err()
    }};
}

#[test]
fn an_unknown_field_is_kept_among_converted_items_whatever_is_around_them() {
    parts! {
        #[serde(tag = "of")] enum Rack { Pair { on: (u8, u8) }, Heap { on: BTreeSet<Worn> } }
        struct Shelf { on: BTreeSet<Worn>, #[serde(flatten)] labels: BTreeMap<String, u8> }
    }
    let gems = |count| Json::from_iter((0..count).map(|it| json!({"level": 20 + it})));
    let belt = |count| json!({"is": "Belt", "gems": gems(count)});
    let ring = json!({"is": "Ring", "gems": gems(1), "level": 9});
    let mut shelf = Json::from_iter((0..200).map(|n| (format!("a{n}"), 1)));
    shelf["on"] = json!([belt(1), ring]);
    let outcomes = [
        is_frozen!(BTreeSet<Worn>: [belt(1), belt(3), ring]),
        is_frozen!(Shelf: shelf),
        is_frozen!(Outfit: [belt(1), ring]),
        is_frozen!(Outfit: [belt(1), {"is": "Belt", "gems": gems(2), "level": 1}, ring]),
        is_frozen!(Vec<Rack>: [{"of": "Pair", "on": [1, 2]}, {"of": "Heap", "on": [belt(1), ring]}]),
    ];
    assert_eq!(outcomes, [true; 5]);
}

#[test]
fn an_unknown_field_is_kept_among_untagged_variants_that_cannot_be_read_in_part() {
    parts! {
        enum Ring { #[serde(alias = "Ring")] Band }
        enum Belt { #[serde(alias = "Belt")] Sash }
        #[serde(untagged)]
        enum Gear { Ring { is: Ring }, Belt { is: Belt, #[serde(default)] level: u8 } }
        #[serde(try_from = "BTreeSet<Gear>")]
        struct Suit(BTreeSet<Gear>);
    }
    impl TryFrom<BTreeSet<Gear>> for Suit {
        type Error = &'static str;

        fn try_from(parts: BTreeSet<Gear>) -> Result<Suit, &'static str> {
            if parts.len() < 3 { Err("too few") } else { Ok(Suit(parts)) }
        }
    }
    let gear = json!([{"is": "Belt"}, {"is": "Belt", "level": 1}, {"is": "Ring", "level": 9}]);
    assert!(is_frozen!(BTreeSet<Gear>: gear), "any number of them can be read");
    assert!(is_frozen!(Suit: gear), "a field is lost where another variant reads one of its name");
}

#[test]
fn an_unknown_field_is_kept_among_untagged_variants_whose_set_panics_when_read_in_part() {
    parts! {
        enum Ring { #[serde(alias = "Ring")] Band }
        enum Belt { #[serde(alias = "Belt")] Sash }
        #[serde(untagged)]
        enum Gear { Ring { is: Ring }, Belt { is: Belt, #[serde(default)] level: u8 } }
        #[serde(from = "BTreeSet<Gear>")]
        struct Suit(BTreeSet<Gear>);
    }
    impl From<BTreeSet<Gear>> for Suit {
        fn from(parts: BTreeSet<Gear>) -> Suit {
            assert!(parts.len() >= 3);
            Suit(parts)
        }
    }
    heroes! { struct Bag { gold: u8, gear: Suit } }
    let gear = json!([{"is": "Belt"}, {"is": "Belt", "level": 1}, {"is": "Ring", "level": 9}]);
    let mut world = world_with(json!({"gold": 5, "gear": gear}));
    let outcome = change::<Bag>(&mut world, |bag| bag.gold += 1);
    assert!(
        stored(&world)["gear"] == gear,
        "a field is lost where another variant reads one of its name: {outcome:?}"
    );
}

#[test]
fn a_list_that_is_skipped_when_empty_or_padded_or_of_a_least_length_has_lost_nothing() {
    fn pad<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Vec<Worn>, D::Error> {
        let mut slots = Vec::deserialize(from)?;
        slots.resize(2, Worn::Band { gems: vec![] });
        Ok(slots)
    }
    parts! {
        #[serde(tag = "is")]
        enum Tree {
            #[serde(alias = "Old")]
            Skill { #[serde(default, skip_serializing_if = "Vec::is_empty")] next: Vec<Tree> },
        }
        struct Slots(#[serde(deserialize_with = "pad")] Vec<Worn>);
    }
    let (leaf, fork) = (json!({"is": "Old"}), |next: &Json| json!({"is": "Old", "next": [next]}));
    let worn = json!([{"is": "Belt", "gems": [], "level": 1}, {"is": "Ring", "gems": []}]);
    let outcomes = [
        is_frozen!(Vec<Tree>: [fork(&leaf), fork(&fork(&leaf)), leaf]),
        is_frozen!(BTreeSet<Tree>: [fork(&leaf), leaf]),
        is_frozen!(Slots: worn),
        is_frozen!(Outfit: worn),
    ];
    assert_eq!(outcomes, [false; 4]);
}

#[test]
fn a_conversion_may_panic_at_a_list_that_the_game_never_stores() {
    fn cap<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Vec<Perk>, D::Error> {
        let mut slots = Vec::deserialize(from)?;
        if let Perk::Luck { odds } = &mut slots[1] {
            *odds = 100.min(*odds);
        }
        Ok(slots)
    }
    heroes! {
        #[serde(tag = "is")]
        enum Perk { Speed { knots: u8 }, Luck { odds: u8 } }
        struct Bag { #[serde(deserialize_with = "cap")] slots: Vec<Perk> }
    }
    let mut world = written(Bag { slots: vec![Perk::Speed { knots: 1 }, Perk::Luck { odds: 100 }] });
    change::<Bag>(&mut world, |bag| bag.slots[1] = Perk::Luck { odds: 101 }).unwrap();
    assert_eq!(read::<Bag>(&mut world).unwrap().slots[1], Perk::Luck { odds: 100 });
    change::<Bag>(&mut world, |bag| bag.slots[0] = Perk::Speed { knots: 2 }).unwrap();
}

#[test]
fn such_a_conversion_reads_an_alias_and_loses_no_unknown_field() {
    fn three<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Vec<Perk>, D::Error> {
        Vec::deserialize(from).inspect(|slots| assert_eq!(slots.len(), 3))
    }
    heroes! {
        #[serde(tag = "is")]
        enum Perk {
            #[serde(alias = "Fast")] Speed { #[serde(alias = "pace")] knots: u8 },
            #[serde(alias = "Lucky")] Luck { #[serde(default)] level: u8 },
        }
        struct Bag { gold: u8, #[serde(deserialize_with = "three")] slots: Vec<Perk> }
    }
    let luck = json!({"is": "Luck", "level": 0});
    for (first, second) in [
        (json!({"is": "Fast", "knots": 1, "level": 9}), json!({"is": "Lucky"})),
        (json!({"is": "Speed", "knots": 1, "new": 9}), luck.clone()),
        (json!({"is": "Speed", "pace": 1}), luck),
    ] {
        let mut world = world_with(json!({"gold": 0, "slots": [first, second, {"is": "Speed", "knots": 2}]}));
        assert_eq!(read::<Bag>(&mut world).unwrap().slots[0], Perk::Speed { knots: 1 });
        change::<Bag>(&mut world, |bag| bag.gold += 1).unwrap();
        assert_eq!(stored(&world)["slots"][0], first);
    }
}

#[test]
fn a_set_is_told_from_a_tuple_that_another_variant_has_under_the_same_name() {
    parts! {
        #[serde(tag = "is")] enum Perk { Speed { knots: u8 }, Luck { odds: u8 } }
        struct Ring { worth: u8 }
        struct Belt { worth: u8, #[serde(default)] level: u8 }
        #[serde(tag = "of")] enum Rack { Pair { on: (Ring, Belt) }, Heap { on: BTreeSet<Perk> } }
    }
    let heap = json!({"of": "Heap", "on": [{"is": "Luck", "odds": 1}, {"is": "Speed", "knots": 2}]});
    let pair = |ring, belt| json!({"of": "Pair", "on": [ring, belt]});
    let (plain, with_level) = (json!({"worth": 1}), json!({"level": 0, "worth": 1}));
    assert!(!is_frozen!(Vec<Rack>: [pair(&plain, &with_level), heap]), "only the set's order differs");
    assert!(is_frozen!(Vec<Rack>: [pair(&with_level, &plain), heap]), "the ring loses its level");
}

#[test]
fn converted_items_that_have_lost_nothing_can_be_changed() {
    parts! {
        #[serde(tag = "is")]
        enum Gear { #[serde(alias = "Ring")] Band { size: Halves }, #[serde(alias = "Belt")] Sash { level: u8 } }
        struct Chest { gear: BTreeSet<Gear> }
        #[serde(untagged)] enum Rack { Few { marks: Vec<u8>, on: Vec<Few> }, Many { marks: Vec<u16>, on: Vec<Gear> } }
        struct Few {}
    }
    heroes! {
        struct Bag { chests: BTreeSet<Chest>, rack: Rack }
    }
    let gear = |size| json!([{"is": "Belt", "level": 1}, {"is": "Ring", "size": size}]);
    // Without their rings, the chests are equal. Without its marks, the rack is another variant.
    let chests = json!([{"gear": gear(1)}, {"gear": gear(2)}]);
    let mut world = world_with(json!({"chests": chests, "rack": {"marks": [300], "on": gear(3)}}));
    let clear =
        |bag: &mut Bag| *bag = Bag { chests: [].into(), rack: Rack::Few { marks: vec![], on: vec![] } };
    change(&mut world, clear).unwrap();
}

#[test]
fn a_long_tuple_whose_parts_have_traded_a_field_is_not_taken_for_a_set_in_another_order() {
    type N = u8;
    parts! {
        struct Ring { worth: u8 }
        struct Belt { worth: u8, #[serde(default)] level: u8 }
        struct Long(Ring, Belt, N, N, N, N, N, N, N, N, N, N, N, N, N, N, N, N, N, N, N, N, N, N, N, N, N, N, N, N, N, N, N);
    }
    heroes! {
        struct Bag { gold: u8, gear: Long }
    }
    let gear = [vec![json!({"worth": 1, "level": 0}), json!({"worth": 1})], vec![json!(0); 31]].concat();
    let mut world = world_with(json!({"gold": 5, "gear": gear}));
    change::<Bag>(&mut world, |bag| bag.gold += 1).unwrap();
    assert_eq!(stored(&world), json!({"gold": 6, "gear": gear}));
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

/// A known bug: `journal/bugs/converted-by-hand.md`.
#[test]
#[should_panic(expected = "a key that the game's own conversion ignores is lost")]
fn an_unknown_key_is_kept_by_a_type_that_is_made_from_a_map() {
    heroes! {
        struct Bag { gold: u8, stats: Might }
    }
    let mut world = world_with(json!({"gold": 5, "stats": {"might": 1, "luck": 9}}));
    let _ = change::<Bag>(&mut world, |bag| bag.gold += 1);
    assert!(stored(&world)["stats"]["luck"] == 9, "a key that the game's own conversion ignores is lost");
}

/// A known bug: `journal/bugs/converted-by-hand.md`.
#[test]
#[should_panic(expected = "a field of JSON in a string is lost")]
fn an_unknown_field_is_kept_by_a_type_that_is_made_from_json_in_a_string() {
    fn parse<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Sword, D::Error> {
        serde_json::from_str(&String::deserialize(from)?).map_err(serde::de::Error::custom)
    }
    fn print<S: serde::Serializer>(sword: &Sword, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(&json!(sword))
    }
    heroes! {
        struct Bag { gold: u8, #[serde(deserialize_with = "parse", serialize_with = "print")] sword: Sword }
    }
    let sword = r#"{"edge":1,"level":9}"#;
    let mut world = world_with(json!({"gold": 5, "sword": sword}));
    let _ = change::<Bag>(&mut world, |bag| bag.gold += 1);
    assert!(stored(&world)["sword"] == sword, "a field of JSON in a string is lost");
}

/// A known bug: `journal/bugs/converted-by-hand.md`.
#[test]
#[should_panic(expected = "a key that the game's own conversion ignores is lost")]
fn an_unknown_key_is_kept_though_the_map_that_it_is_in_changes() {
    heroes! {
        struct Bag { stats: Might }
    }
    let mut world = world_with(json!({"stats": {"might": 1, "luck": 9}}));
    let _ = change::<Bag>(&mut world, |bag| bag.stats.0 += 1);
    assert!(stored(&world)["stats"]["luck"] == 9, "a key that the game's own conversion ignores is lost");
}

/// Leaves out those that have run down to zero.
#[derive(Serialize, Deserialize, Clone, Debug, PartialEq)]
#[serde(from = "HashMap<String, u8>")]
struct Spells(HashMap<String, u8>);

impl From<HashMap<String, u8>> for Spells {
    fn from(spells: HashMap<String, u8>) -> Spells {
        Spells(spells.into_iter().filter(|(_, turns)| *turns > 0).collect())
    }
}

/// A known bug: `journal/bugs/converted-by-hand.md`.
#[test]
#[should_panic(expected = "a build's own object is frozen")]
fn a_map_inside_a_tagged_enum_may_drop_keys_on_purpose() {
    heroes! {
        #[serde(tag = "is")]
        enum Bag { Open { spells: Spells } }
    }
    let mut world = written(Bag::Open { spells: Spells([("poison".into(), 0)].into()) });
    let cast = change(&mut world, |Bag::Open { spells }| spells.0.extend([("haste".into(), 1)]));
    assert!(cast.is_ok(), "a build's own object is frozen");
}

/// Stands for a clock, or for a table that the game has loaded.
#[test]
fn a_conversion_may_let_keys_lapse_that_it_kept_when_they_were_written() {
    thread_local! { static TODAY: Cell<u8> = const { Cell::new(1) }; }
    fn unexpired<'de, D: serde::Deserializer<'de>>(from: D) -> Result<BTreeMap<String, u8>, D::Error> {
        let spells = BTreeMap::<String, u8>::deserialize(from)?;
        Ok(spells.into_iter().filter(|(_, last_day)| *last_day >= TODAY.get()).collect())
    }
    heroes! {
        struct Bag { gold: u8, #[serde(deserialize_with = "unexpired")] spells: BTreeMap<String, u8> }
    }
    let mut world = written(Bag { gold: 0, spells: [("haste".into(), 1)].into() });
    world.objects.insert("hero".into(), Value::new(bytes(&world)));
    TODAY.set(2);
    change::<Bag>(&mut world, |bag| bag.gold += 1).unwrap();
    assert_eq!(stored(&world), json!({"gold": 1, "spells": {}}));
}

#[test]
fn a_field_may_be_added_to_json_in_a_string() {
    fn parse<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Blade, D::Error> {
        serde_json::from_str(&String::deserialize(from)?).map_err(serde::de::Error::custom)
    }
    fn print<S: serde::Serializer>(sword: &Blade, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(&json!(sword))
    }
    parts! { struct Blade { edge: u8, #[serde(default)] level: u8 } }
    heroes! {
        struct Old { gold: u8, sword: String }
        struct New { gold: u8, #[serde(deserialize_with = "parse", serialize_with = "print")] sword: Blade }
    }
    let mut world = written(Old { gold: 0, sword: r#"{"edge":1}"#.into() });
    change::<New>(&mut world, |bag| bag.gold += 1).unwrap();
    assert_eq!(stored(&world), json!({"gold": 1, "sword": r#"{"edge":1,"level":0}"#}));
}

#[test]
fn a_string_may_become_an_enum_whose_alias_is_read_by_hand() {
    parts! { #[serde(from = "String")] enum Metal { Gold, Tin } }
    impl From<String> for Metal {
        fn from(name: String) -> Metal {
            if matches!(&*name, "Gold" | "Orichalcum") { Metal::Gold } else { Metal::Tin }
        }
    }
    heroes! {
        struct Old { gold: u8, of: String }
        struct New { gold: u8, of: Metal }
    }
    let mut world = written(Old { gold: 0, of: "Orichalcum".into() });
    change::<New>(&mut world, |bag| bag.gold += 1).unwrap();
    assert_eq!(stored(&world), json!({"gold": 1, "of": "Gold"}));
}

#[test]
fn what_a_conversion_has_set_aside_is_paid_out_once() {
    heroes! {
        #[serde(from = "BTreeMap<String, u8>", into = "BTreeMap<String, u8>")]
        struct Loans { running: BTreeMap<String, u8>, due: usize }
        struct Bag { gold: usize, loans: Loans }
    }
    impl From<BTreeMap<String, u8>> for Loans {
        fn from(all: BTreeMap<String, u8>) -> Loans {
            let (running, due): (BTreeMap<_, _>, _) = all.into_iter().partition(|(_, days)| *days > 0);
            Loans { running, due: due.len() }
        }
    }
    impl From<Loans> for BTreeMap<String, u8> {
        fn from(loans: Loans) -> Self {
            loans.running
        }
    }
    let mut world = written(Bag { gold: 0, loans: Loans { running: [("ann".into(), 0)].into(), due: 0 } });
    for _ in 0..3 {
        change::<Bag>(&mut world, |bag| bag.gold += std::mem::take(&mut bag.loans.due)).unwrap();
    }
    assert_eq!(stored(&world), json!({"gold": 1, "loans": {}}));
}

#[test]
fn a_retired_field_that_is_read_but_not_written_is_paid_out_once() {
    parts! {
        struct Name(String);
        struct Purse { gems: u8, #[serde(default, skip_serializing)] tokens: u8 }
    }
    heroes! {
        struct Bag { name: Name, gold: u8, purse: Purse }
    }
    let mut world = world_with(json!({"name": "Ann", "gold": 0, "purse": {"gems": 0, "tokens": 10}}));
    for _ in 0..3 {
        change::<Bag>(&mut world, |bag| bag.gold += std::mem::take(&mut bag.purse.tokens)).unwrap();
    }
    assert_eq!(stored(&world)["gold"], 10);
}

#[test]
fn what_a_conversion_has_moved_or_an_alias_has_renamed_is_not_kept() {
    parts! {
        enum Metal { #[serde(alias = "Orichalcum")] Gold }
        struct Coin { #[serde(alias = "material")] of: Metal, mint: Might }
    }
    heroes! {
        struct Purse { coin: Coin }
        struct Raw { gold: u8, gifts: Spells }
        #[serde(from = "Raw")]
        struct Bag { gold: u8, gifts: Spells }
    }
    impl From<Raw> for Bag {
        fn from(Raw { gold, mut gifts }: Raw) -> Bag {
            Bag { gold: gold + gifts.0.remove("gold").unwrap_or(0), gifts }
        }
    }
    let mut world = world_with(json!({"gold": 5, "gifts": {"gold": 10}}));
    change::<Bag>(&mut world, |bag| bag.gold += 1).unwrap();
    assert_eq!(stored(&world), json!({"gold": 16, "gifts": {}}));
    let mut world = world_with(json!({"coin": {"material": "Orichalcum", "mint": {"might": 1}}}));
    change::<Purse>(&mut world, |purse| purse.coin.of = Metal::Gold).unwrap();
    assert_eq!(stored(&world), json!({"coin": {"of": "Gold", "mint": {"might": 1}}}));
}

thread_local! {
    static DECODINGS: Cell<usize> = const { Cell::new(0) };
}

/// Counts how often its object is decoded.
#[derive(Serialize, Deserialize, Clone, Debug, PartialEq)]
#[serde(from = "u8")]
struct Counted(u8);

impl From<u8> for Counted {
    fn from(number: u8) -> Counted {
        DECODINGS.set(DECODINGS.get() + 1);
        Counted(number)
    }
}

#[test]
fn a_hash_map_that_comes_back_in_another_order_takes_no_careful_pass() {
    heroes! {
        #[serde(tag = "is")]
        enum Guild { Open { rank: Counted, members: HashMap<String, HashSet<(u8, u8)>> } }
    }
    let members = (0..200).map(|n| (format!("no. {n}"), (0..n % 50).map(|it| (it, n)).collect())).collect();
    written(Guild::Open { rank: Counted(1), members });
    assert_eq!(DECODINGS.take(), 1);
}

#[test]
fn nor_does_a_variant_that_is_given_a_default() {
    heroes! {
        #[serde(tag = "is")]
        enum Guild { Open { #[serde(default)] motto: String, rank: Counted } }
    }
    read::<Guild>(&mut world_with(json!({"is": "Open", "rank": 1}))).unwrap();
    assert_eq!(DECODINGS.take(), 2, "once to be cached, and once to be dropped");
}

#[test]
fn small_hash_sets_of_different_variants_take_no_careful_pass() {
    parts! {
        #[derive(Hash)] #[serde(tag = "is")] enum Perk { Luck { odds: u8 }, Speed { knots: u8 } }
    }
    heroes! {
        struct Crew(Counted, Vec<HashSet<Perk>>);
    }
    let perks = (0..200).map(|n| [Perk::Luck { odds: n }, Perk::Speed { knots: n }].into());
    written(Crew(Counted(1), perks.collect()));
    assert!(DECODINGS.take() == 1, "a build's own object is compared name by name");
}

#[test]
fn converted_items_are_not_decoded_again_for_each_of_their_names() {
    heroes! {
        #[serde(tag = "is")]
        enum Perk {
            #[serde(alias = "Old")] Luck { a: Counted, b: u8, c: u8, d: u8, e: u8, f: u8 },
            Speed,
        }
        struct Crew(Vec<Perk>);
    }
    let luck = json!({"is": "Old", "a": 1, "b": 1, "c": 1, "d": 1, "e": 1, "f": 1});
    read::<Crew>(&mut world_with(json!([luck, {"is": "Speed"}]))).unwrap();
    assert_eq!(DECODINGS.take(), 4, "at first, with care, in its group, and to be dropped");
}

#[test]
fn a_hash_map_beside_a_default_takes_no_careful_pass() {
    heroes! {
        #[serde(tag = "is")]
        enum Guild { Open { members: HashMap<String, u8>, #[serde(default)] motto: String, rank: Counted } }
    }
    let members = Json::from_iter((0..200).map(|n| (format!("no. {n}"), n)));
    read::<Guild>(&mut world_with(json!({"is": "Open", "members": members, "rank": 1}))).unwrap();
    assert!(DECODINGS.take() == 2, "an object that has lost nothing is compared name by name");
}

/// A known bug: `journal/bugs/comparison-runs-away.md`.
#[test]
#[should_panic(expected = "an object that has lost nothing is compared name by name")]
fn a_widened_float_in_a_tagged_enum_takes_no_careful_pass() {
    heroes! {
        #[serde(tag = "is")] enum Old { Open { dues: f32, rank: u8, motto: String } }
        #[serde(tag = "is")] enum New { Open { dues: f64, rank: Counted, motto: String } }
    }
    let mut world = written(Old::Open { dues: 0.5, rank: 1, motto: "On".into() });
    read::<New>(&mut world).unwrap();
    assert!(DECODINGS.take() == 2, "an object that has lost nothing is compared name by name");
}

#[test]
fn a_flattening_variant_whose_own_number_is_widened_beside_a_rename_does_not_turn_into_another() {
    parts! {
        #[serde(untagged)]
        enum Gear { Carved { level: u8, #[serde(flatten)] sword: Sword, rune: u8 }, Plain { level: u64, edge: u8 } }
    }
    heroes! {
        struct Bag(Gear);
    }
    let carved = json!({"level": 300, "edge": 3, "sign": 2});
    assert_rejected(read::<Bag>(&mut world_with(carved)), "wrong_type", "`sign`");
    let plain = json!({"level": 3, "edge": 3, "title": "the Blunt"});
    assert_eq!(read(&mut world_with(plain)), Ok(Bag(Gear::Plain { level: 3, edge: 3 })));
}

#[test]
fn a_rename_is_not_misread_by_a_type_that_is_made_from_json() {
    fn via_json<'de, D: serde::Deserializer<'de>, T: serde::de::DeserializeOwned>(
        from: D,
    ) -> Result<T, D::Error> {
        serde_json::from_value(Json::deserialize(from)?).map_err(serde::de::Error::custom)
    }
    parts! {
        struct Belt { a: u8, #[serde(alias = "blade")] sword: Option<u8> }
        #[serde(untagged)] enum Gear { Armed { a: u8, sword: u8 }, Plain { a: u8 } }
    }
    heroes! {
        struct Worn(#[serde(deserialize_with = "via_json")] Vec<Belt>);
        struct Bag(#[serde(deserialize_with = "via_json")] Gear);
    }
    assert_rejected(read::<Worn>(&mut world_with(json!([{"a": 1, "weapon": 2}]))), "wrong_type", "`weapon`");
    assert_rejected(read::<Bag>(&mut world_with(json!({"a": 1, "weapon": 2}))), "wrong_type", "`weapon`");
    assert_rejected(read::<Bag>(&mut world_with(json!({"a": 1, "sword": 300}))), "wrong_type", "`sword`");
    assert_eq!(read(&mut world_with(json!({"a": 1, "sword": 2}))), Ok(Bag(Gear::Armed { a: 1, sword: 2 })));

    let belts = Vec::from_iter(
        (0..6000u16).map(|n| Belt { a: (n / 50) as u8, sword: (n % 9 > 0).then_some(n as u8) }),
    );
    let older = belts.iter().map(|it| json!({"a": it.a, "blade": it.sword})).collect();
    assert!(read(&mut world_with(older)) == Ok(Worn(belts)));
}

#[test]
fn a_set_in_another_order_whose_items_gain_a_field_and_have_one_converted_has_lost_nothing() {
    #[derive(Serialize, Deserialize, Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
    #[serde(from = "u8")]
    struct Doubled(u8);
    impl From<u8> for Doubled {
        fn from(number: u8) -> Doubled {
            Doubled(2 * number)
        }
    }
    parts! {
        #[serde(tag = "is")]
        enum Gear { Ring { worth: Doubled, level: u8 }, Belt { worth: Doubled, #[serde(default)] level: u8 } }
    }
    heroes! {
        struct Bag { gear: BTreeSet<Gear> }
    }
    let gear =
        (0..50).map(|n| json!([{"is": "Belt", "worth": n}, {"is": "Ring", "worth": n % 7, "level": n}]));
    let gear = Vec::from_iter(gear.flat_map(|pair| pair.as_array().unwrap().clone()));
    change::<Bag>(&mut world_with(json!({"gear": gear})), |bag| bag.gear.clear()).unwrap();
}

#[test]
fn a_set_that_comes_back_in_another_order_has_lost_nothing() {
    #[derive(Serialize, Deserialize, Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
    #[serde(untagged)]
    enum Gear {
        Ring { worth: u8, level: u8 },
        Belt { worth: u8 },
    }
    heroes! {
        struct Bag { gear: BTreeSet<Gear>, added: u8 }
    }
    let mut world = world_with(json!({"gear": [{"worth": 1}, {"worth": 1, "level": 9}]}));
    change::<Bag>(&mut world, |bag| bag.gear.clear()).unwrap();
}

#[test]
fn an_alias_whose_values_are_converted_is_read_and_never_taken_on_trust() {
    #[derive(Serialize, Deserialize, Clone, Debug, PartialEq)]
    struct Ring {
        #[serde(alias = "price")]
        worth: f64,
    }
    heroes! {
        #[serde(tag = "is")] enum Tagged { Ring(Ring) }
        #[serde(untagged)] enum Untagged { Ring(Ring) }
        struct A(Vec<Tagged>);
        struct B(Vec<Untagged>);
    }
    let rings = |count| world_with((0..count).map(|price| json!({"is": "Ring", "price": price})).collect());
    assert_eq!(read::<A>(&mut rings(10_000)).unwrap().0[9999], Tagged::Ring(Ring { worth: 9999.0 }));
    let rings = |count| world_with((0..count).map(|price| json!({"price": price})).collect());
    assert_eq!(read::<B>(&mut rings(1000)).unwrap().0[999], Untagged::Ring(Ring { worth: 999.0 }));
    assert_rejected(read::<B>(&mut rings(10_000)), "wrong_type", "too many places");
}

#[test]
fn a_large_field_that_was_removed_is_gone_over_in_few_passes() {
    static READS: AtomicUsize = AtomicUsize::new(0);
    impl From<u8> for Counted {
        fn from(number: u8) -> Counted {
            READS.fetch_add(1, Relaxed);
            Counted(number)
        }
    }
    parts! {
        #[serde(from = "u8")] struct Counted(u8);
    }
    heroes! {
        struct Bag { gold: Counted, items: Vec<Item> }
    }
    let mut world = world_with(json!({"gold": 1, "items": rings(), "visited": vec![0; 900_000]}));
    read::<Bag>(&mut world).unwrap();
    let reads = READS.load(Relaxed);
    assert!(reads < 20, "the trials go over a large object {reads} times");
}

#[test]
fn an_alias_or_a_tag_is_not_taken_for_a_rename() {
    parts! {
        #[serde(tag = "is")] enum Tagged { Belt { #[serde(alias = "sword")] weapon: u8, gem: Option<u8> } }
    }
    heroes! {
        struct Aliased { #[serde(alias = "sword", alias = "blade")] weapon: Option<u8> }
        struct Hidden { belt: Tagged }
        #[serde(tag = "is")] struct Labelled { gold: u8, added: Option<u8> }
    }
    for name in ["weapon", "sword"] {
        let mut world = world_with(json!({name: 7, "title": "Sir"}));
        change::<Aliased>(&mut world, |hero| hero.weapon = hero.weapon.map(|edge| edge + 1)).unwrap();
        assert_eq!(stored(&world), json!({"weapon": 8, "title": "Sir"}));
    }
    let hidden = read(&mut world_with(json!({"belt": {"is": "Belt", "sword": 7}})));
    assert_eq!(hidden, Ok(Hidden { belt: Tagged::Belt { weapon: 7, gem: None } }));
    let labelled = read(&mut world_with(json!({"is": "Labelled", "gold": 5})));
    assert_eq!(labelled, Ok(Labelled { gold: 5, added: None }));
}

#[test]
fn an_older_build_keeps_a_newer_field_through_any_number_of_writes() {
    let mut world = world_with(json!({"title": {"of": ["Sir"]}, "gold": 5, "swords": []}));
    for _ in 0..3 {
        change::<Hero>(&mut world, |hero| *hero = Hero { gold: hero.gold + 1, swords: vec![] }).unwrap();
    }
    assert_eq!(stored(&world), json!({"title": {"of": ["Sir"]}, "gold": 8, "swords": []}));
}

#[test]
fn a_field_with_a_newer_one_inside_is_kept_but_cannot_be_changed() {
    let mut world = world_with(json!({"gold": 5, "swords": [{"edge": 1}, {"edge": 2, "rune": 9}]}));
    for _ in 0..2 {
        change::<Hero>(&mut world, |hero| hero.gold += 1).unwrap();
        let reordered = change::<Hero>(&mut world, |hero| hero.swords.reverse());
        assert_rejected(
            reordered,
            "outdated",
            "changing `swords` of hero would lose the stored field `rune`",
        );
    }
    assert_eq!(stored(&world), json!({"gold": 7, "swords": [{"edge": 1}, {"edge": 2, "rune": 9}]}));
}

#[test]
fn a_newer_field_is_noticed_however_serde_hides_it() {
    parts! {
        #[serde(tag = "is")] enum Tagged { Sail { knots: u8 } }
        #[serde(untagged)] enum Untagged { Sail { knots: u8 } }
        struct Flat { #[serde(flatten)] sword: Sword }
    }
    #[track_caller]
    fn check<T: Object + PartialEq>(known: Json, newer: Json, how: fn(&mut T)) {
        change(&mut world_with(known), how).unwrap();
        let mut world = world_with(newer.clone());
        change::<T>(&mut world, |_| ()).unwrap();
        assert_eq!(stored(&world), newer);
        assert_rejected(change(&mut world, how), "outdated", "`new`");
    }
    heroes! {
        struct A { it: Option<Tagged> }
        struct B { it: Option<Untagged> }
        struct C { #[serde(flatten)] it: Flat }
        struct D(Order);
        struct E(BTreeSet<Sword>);
    }
    let sail = json!({"it": {"is": "Sail", "knots": 1}});
    check::<A>(sail, json!({"it": {"is": "Sail", "knots": 1, "new": 1}}), |a| a.it = None);
    check::<B>(json!({"it": {"knots": 1}}), json!({"it": {"knots": 1, "new": 1}}), |b| b.it = None);
    check::<C>(json!({"edge": 1}), json!({"edge": 1, "new": 1}), |c| c.it.sword.edge = 2);
    check::<D>(json!({"Sail": {"knots": 1}}), json!({"Sail": {"knots": 1, "new": 1}}), |d| d.0 = Order::Rest);
    check::<E>(json!([{"edge": 2}, {"edge": 1}]), json!([{"edge": 2}, {"edge": 1, "new": 1}]), |e| {
        e.0.clear()
    });
}

#[test]
fn a_float_is_never_rounded_to_fit() {
    #[derive(Serialize, Deserialize, Clone, Debug, PartialEq)]
    #[serde(untagged)]
    enum Untagged {
        Gold(f32),
    }
    heroes! {
        struct Narrow { gold: f32 }
        struct Wide { gold: f64 }
        struct Hidden { gold: Untagged }
    }
    let with = |gold: Json| world_with(json!({"gold": gold}));
    for gold in [json!(1_000_000_031.0), json!(1e39), json!(0.1)] {
        assert_rejected(read::<Narrow>(&mut with(gold.clone())), "wrong_type", "rounded");
        assert_rejected(read::<Hidden>(&mut with(gold)), "wrong_type", "rounded");
    }
    assert_rejected(read::<Narrow>(&mut with(json!(1_000_000_031))), "wrong_type", "rounded");
    assert_rejected(read::<Wide>(&mut with(json!(u64::MAX))), "wrong_type", "rounded");
    assert_eq!(read(&mut with(json!(0.5))), Ok(Narrow { gold: 0.5 }));
    assert_eq!(read(&mut with(json!(-3))), Ok(Narrow { gold: -3.0 }));
    assert_eq!(read(&mut with(json!(0.5))), Ok(Hidden { gold: Untagged::Gold(0.5) }));

    let mut world = with(json!(0.0));
    change::<Wide>(&mut world, |hero| hero.gold = f64::NAN).unwrap();
    assert!(read::<Narrow>(&mut world).unwrap().gold.is_nan());
}

#[test]
fn an_integer_in_a_tagged_enum_is_not_rounded_to_fit_a_float() {
    heroes! {
        #[serde(tag = "is")] enum Tagged { Purse { gold: f32 } }
    }
    let with = |gold: i64| read::<Tagged>(&mut world_with(json!({"is": "Purse", "gold": gold})));
    assert_rejected(with(1_000_000_031), "wrong_type", "rounded");
    assert_eq!(with(-3), Ok(Tagged::Purse { gold: -3.0 }));
}

#[test]
fn nor_is_one_that_is_read_there_through_an_alias() {
    heroes! {
        #[serde(tag = "is")] enum Tagged { Purse { #[serde(alias = "coins")] gold: f32 } }
    }
    let with = |coins: i64| read::<Tagged>(&mut world_with(json!({"is": "Purse", "coins": coins})));
    assert!(with(1_000_000_031).is_err());
    assert_eq!(with(-3), Ok(Tagged::Purse { gold: -3.0 }));
}

#[test]
fn an_integer_that_is_all_there_is_of_an_untagged_enum_is_not_rounded_to_fit_a_float() {
    heroes! {
        #[serde(untagged)] enum Price { Gold(f32) }
        struct Trader { price: Price, sales: u8 }
    }
    let with = |price: Json| world_with(json!({"price": price, "sales": 0}));
    assert!(read::<Trader>(&mut with(json!(1_000_000_031.0))).is_err());
    let world = &mut with(json!(1_000_000_031));
    let outcome = change::<Trader>(world, |it| it.sales = 1);
    assert!(outcome.is_err(), "an integer is rounded to fit a float: {}", stored(world));
    assert_rejected(outcome, "wrong_type", "1000000031 would be rounded");
}

#[test]
fn nor_is_one_in_a_list_a_map_an_option_or_another_untagged_enum() {
    heroes! {
        #[serde(untagged)] enum Price { Free, Named(String), Gold(f32), Barter { swords: u8 } }
        #[serde(untagged)] enum Wide { Gold(f64) }
        #[serde(untagged)] enum Nested { Flag(bool), One(Price), Many(Vec<Option<Price>>) }
        struct List(Vec<Price>);
        struct Named(HashMap<String, Price>);
        struct Maybe(Option<Price>);
        struct Grown { price: Price, added: u8 }
        struct Twice { before: u64, price: Price, after: u64 }
    }
    #[track_caller]
    fn check<T: Object + std::fmt::Debug>(exact: i64, with: fn(i64) -> Json) {
        for sign in [1, -1] {
            read::<T>(&mut world_with(with(sign * exact))).unwrap();
            assert_rejected(read::<T>(&mut world_with(with(sign * (exact + 1)))), "wrong_type", "rounded");
        }
    }
    check::<Price>(1 << 24, |gold| json!(gold));
    check::<Price>(1 << 40, |gold| json!(gold));
    check::<Wide>(1 << 53, |gold| json!(gold));
    check::<Nested>(1 << 30, |gold| json!(gold));
    check::<Nested>(1 << 30, |gold| json!([1, null, gold]));
    check::<List>(1 << 30, |gold| json!([1, gold, "dear"]));
    check::<Named>(1 << 30, |gold| json!({"axe": 1, "bow": gold, "cap": 2}));
    check::<Maybe>(1 << 30, |gold| json!(gold));
    check::<Grown>(1 << 30, |gold| json!({"price": gold}));
    check::<Twice>(1 << 30, |gold| json!({"before": gold.abs(), "price": gold, "after": gold.abs()}));
    assert_rejected(read::<Wide>(&mut world_with(json!(u64::MAX))), "wrong_type", "rounded");
    assert_eq!(read(&mut world_with(json!(1_000_000_031))), Ok(Wide::Gold(1_000_000_031.0)));
}

#[test]
fn a_large_integer_is_read_as_it_was_written_or_is_not_stored() {
    #[track_caller]
    fn refused<T: Object>(how: fn(&mut T)) {
        assert_rejected(change(&mut world_with(json!([])), how), "bad_value", "1000000031 would be rounded");
    }
    #[track_caller]
    fn write_and_read<T: Object>(how: fn(&mut T)) -> T {
        let mut world = world_with(json!([]));
        change(&mut world, how).unwrap();
        world.objects.insert("hero".into(), Value::new(bytes(&world)));
        let hero = read(&mut world).unwrap();
        change::<T>(&mut world, |_| ()).unwrap();
        hero
    }
    heroes! {
        struct Coins(u64);
        #[serde(untagged)] enum Exact { Whole(u64), Part(f32) }
        #[serde(untagged)] enum Hidden { Part(f32), Whole(u64) }
        #[serde(untagged)] enum Wrapped { Part(f32), Named(String), Whole(Option<Coins>) }
        #[serde(untagged)] enum Blob { Part(f32), Raw(Bytes), Whole(u64) }
        #[serde(untagged)] enum Lists { Parts(Vec<f32>), Wholes(Vec<u64>) }
        struct A(Vec<Exact>);
        struct B(Vec<Hidden>);
        struct C(Vec<Wrapped>);
        struct D(Vec<Blob>);
        struct E(Vec<Lists>);
        #[serde(untagged)] enum Reward { Part(f32), Mate(Ref<Hero>) }
        struct F(Vec<Reward>);
    }
    const GOLD: u64 = 1_000_000_031;
    let exact = write_and_read::<A>(|it| it.0 = vec![Exact::Whole(GOLD), Exact::Part(1e9)]);
    assert_eq!(exact.0, [Exact::Whole(GOLD), Exact::Part(1e9)]);
    refused::<B>(|it| it.0.push(Hidden::Whole(GOLD)));
    refused::<C>(|it| it.0.push(Wrapped::Whole(Some(Coins(GOLD)))));
    refused::<D>(|it| it.0.push(Blob::Whole(GOLD)));
    refused::<E>(|it| it.0.push(Lists::Wholes(vec![GOLD])));
    refused::<F>(|it| it.0.push(Reward::Mate(Ref::named(GOLD))));
}

#[test]
fn nor_is_one_that_is_read_exactly_beside_a_float_of_nearly_its_value() {
    fn sure<'de, D: serde::Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
        Ok(u64::deserialize(from).expect("a score"))
    }
    heroes! {
        #[serde(untagged)] enum Look { Shade(f32), Picture(Bytes) }
        #[serde(untagged)] enum Id { Number(u64), Name(String) }
        struct Plain { id: Id, look: Look, score: u64, shown: f32, items: HashMap<u8, u8> }
        struct Sure { id: Id, #[serde(deserialize_with = "sure")] score: u64, shown: f32, items: HashMap<u8, u8> }
    }
    let (id, score, shown) = (Id::Number(1 << 40), 1_000_000_031, 1e9);
    // These come back in another order, so what is understood differs from what is stored.
    let items = HashMap::from_iter((0..30).map(|n| (n, n)));
    written(Plain { id: id.clone(), look: Look::Picture("png".into()), score, shown, items: items.clone() });
    written(Sure { id, score, shown, items });
}

#[test]
fn a_rounded_integer_is_found_among_its_neighbours_and_beside_any_variant_that_takes_no_number() {
    heroes! {
        #[serde(untagged)]
        enum Price { Gold(f32), Pair((u8, u8)), Row([u8; 3]), Order(Order), Rune(char), Free(()) }
        #[serde(untagged)] enum Gold { Gold(f32) }
        struct Crowd { before: Vec<u64>, price: Gold, rest: Vec<u64> }
    }
    let (gold, near) = (1_000_000_031, [1_000_000_030; 9]);
    let crowd = json!({"before": near, "price": gold, "rest": near});
    assert_rejected(read::<Crowd>(&mut world_with(crowd)), "wrong_type", "rounded");
    assert_rejected(read::<Price>(&mut world_with(json!(gold))), "wrong_type", "rounded");
}

#[test]
fn an_integer_is_not_rounded_beside_a_variant_that_takes_bytes() {
    heroes! {
        #[serde(untagged)] enum Price { Gold(f32), Voucher(Bytes) }
    }
    let price = read::<Price>(&mut world_with(json!(1_000_000_031)));
    assert_ne!(price, Ok(Price::Gold(1e9)), "an integer is rounded to fit a float");
}

#[test]
fn an_integer_variant_that_a_float_variant_hides_is_not_rounded() {
    heroes! {
        #[serde(untagged)] enum Price { Part(f32), Whole(u64) }
    }
    let world = &mut world_with(json!(0));
    let outcome = change::<Price>(world, |it| *it = Price::Whole(1_000_000_031));
    let price = outcome.and_then(|()| read::<Price>(world));
    assert_ne!(price, Ok(Price::Part(1e9)), "an integer is rounded to fit a float");
}

#[test]
fn an_integer_is_not_rounded_beside_a_default_of_the_same_value() {
    fn most() -> u32 {
        u32::MAX
    }
    heroes! {
        #[serde(untagged)] enum Price { Gold(f32) }
        struct Shop { price: Price, #[serde(default = "most")] limit: u32 }
    }
    let shop = read::<Shop>(&mut world_with(json!({"price": u32::MAX})));
    assert!(shop.is_err(), "an integer is rounded to fit a float: {shop:?}");
}

#[test]
fn an_exact_integer_is_not_refused_once_a_field_has_been_added() {
    heroes! {
        #[serde(untagged)] enum Look { Shade(f32), Picture(Bytes) }
        #[serde(untagged)] enum Id { Number(u64), Name(String) }
        struct Old { id: Id, look: Look, score: u64, shown: f32 }
        struct New { id: Id, look: Look, score: u64, shown: f32, #[serde(default)] added: u8 }
    }
    fn old() -> Old {
        Old { id: Id::Number(1 << 40), look: Look::Picture("png".into()), score: 1_000_000_031, shown: 1e9 }
    }
    let mut world = World::default();
    world.run(|tx| tx.create(Ref::singleton(), old())).unwrap();
    world.objects.insert("hero".into(), Value::new(bytes(&world)));
    read::<Old>(&mut world).unwrap();
    read::<New>(&mut world).expect("an exact integer is refused");
}

heroes! {
    struct Signed(Vec<i128>);
    struct Unsigned(Vec<u128>);
}

#[test]
fn the_widest_integers_keep_their_signs() {
    let mut world = world_with(json!([-1]));
    assert_rejected(read::<Unsigned>(&mut world), "wrong_type", "expected u128");
    change::<Signed>(&mut world, |hero| hero.0 = vec![-1, i128::MIN, i128::MAX]).unwrap();
    assert_eq!(read(&mut world), Ok(Signed(vec![-1, i128::MIN, i128::MAX])));
    assert_rejected(read::<Unsigned>(&mut world), "wrong_type", "expected u128");

    change::<Signed>(&mut world, |hero| hero.0 = vec![5]).unwrap();
    change::<Unsigned>(&mut world, |hero| hero.0.push(u128::MAX)).unwrap();
    assert_eq!(read(&mut world), Ok(Unsigned(vec![5, u128::MAX])));
    assert_rejected(read::<Signed>(&mut world), "wrong_type", "expected i128");
}

#[test]
fn the_widest_integers_that_were_stored_without_a_sign_are_read_as_before() {
    let mut world = World::default();
    world.objects.insert("hero".into(), Value::new([&b"\x91\xc4\x10"[..], &[0xff; 16]].concat().into()));
    assert_eq!(read(&mut world), Ok(Signed(vec![-1])));
    assert_eq!(read(&mut world), Ok(Unsigned(vec![u128::MAX])));
}

#[test]
fn an_older_build_cannot_move_an_object_that_it_only_partly_knows() {
    let mut world = world_with(json!({"gold": 5, "swords": [], "title": "Sir"}));
    let moved = world.run(|tx| {
        tx.create(Ref::named(1), Hero::clone(&*tx.read(Ref::<Hero>::singleton())?))?;
        tx.delete(Ref::<Hero>::singleton())
    });
    assert_rejected(moved, "outdated", "removing hero would lose the stored field `title`");
    world.run(|tx| tx.delete(Ref::<Hero>::singleton())).expect("it was not read, so it is not being moved");
}

#[test]
fn upgrades_run_in_a_chain_on_read_and_are_stored_by_the_next_write() {
    let mut world = world_with(json!({"gold": 5}));
    assert_eq!(read(&mut world), Ok(Third("500 pennies".into())));
    assert_eq!(stored(&world), json!({"gold": 5}));
    change::<Second>(&mut world, |hero| hero.pennies += 1).unwrap();
    assert_eq!(bytes(&world).as_ref(), b"\x92\xd5v\x00\x02\x81\xa7pennies\xcd\x01\xf5");
    assert_eq!(read(&mut world), Ok(Third("501 pennies".into())));
}

#[test]
fn a_newer_version_is_never_misread_even_if_it_would_fit() {
    heroes! {
        struct First { pennies: u64 }
    }
    let mut world = World::default();
    world.run(|tx| tx.create(Ref::singleton(), Second { pennies: 1 })).unwrap();
    assert_rejected(read::<First>(&mut world), "outdated", "hero is stored as version 2");
    world.objects.insert("hero".into(), Value::new(b"\x92\xd5v\x00\x00\x80"[..].into()));
    assert_rejected(read::<Second>(&mut world), "wrong_type", "no upgrade function");
}

#[test]
fn values_in_collections_change_by_the_same_rules() {
    heroes! {
        struct Narrow { gold: u32 }
    }
    fn map<V>() -> Map<u8, V> {
        Map::named("heroes")
    }
    let (mut world, hero) = (World::default(), || Hero { gold: 5, swords: vec![Sword { edge: 1 }] });
    world.eval(move |tx| map().insert(tx, &1, hero()).and(Queue::named("line").push(tx, hero()))).unwrap();

    world.eval(|tx| map().insert(tx, &1, Narrow { gold: 6 })).unwrap();
    assert_eq!(world.eval(|tx| map().get(tx, &1)), Ok(Some(Hero { gold: 6, ..hero() })));
    assert_rejected(world.eval(|tx| map::<Narrow>().remove(tx, &1)), "outdated", "`swords`");
    assert_rejected(world.eval(|tx| Queue::<Narrow>::named("line").pop(tx)), "outdated", "`swords`");

    assert_eq!(world.eval(|tx| Queue::named("line").pop(tx)), Ok(Some(Second { pennies: 500 })));
    let older = world.eval(|tx| map().insert(tx, &1, Second { pennies: 1 }));
    assert_eq!(older, Ok(Some(Second { pennies: 600 })));
    assert_rejected(world.eval(|tx| map::<Hero>().get(tx, &1)), "outdated", "version 2");
    assert_eq!(world.eval(|tx| map::<Hero>().discard(tx, &1)), Ok(true));
}
