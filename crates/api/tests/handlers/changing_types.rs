//! Objects that one build of a game has stored, in the hands of another: `docs/game/changing-types.md`.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::time::Duration;

use serde_json::{Value as Json, json};
use unzoned_api::host::{Rejection, STAMP_BYTES, Value};
use unzoned_api::prelude::*;

use crate::heroes::*;
use crate::world::{World, assert_rejected};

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
    }
    heroes! {
        struct Optional { sword: Option<u8> }
        struct Defaulted { #[serde(default)] sword: u8 }
        struct Sparse { #[serde(skip_serializing_if = "Option::is_none")] sword: Option<u8> }
        struct Within { belts: Vec<Belt> }
    }
    #[track_caller]
    fn check<T: Object>(newer: Json) {
        assert_rejected(read::<T>(&mut world_with(newer)), "wrong_type", "`weapon` is stored but unknown");
    }
    check::<Optional>(json!({"weapon": 7}));
    check::<Defaulted>(json!({"weapon": 7}));
    check::<Sparse>(json!({"weapon": 7}));
    check::<Within>(json!({"belts": [{"sword": 1}, {"weapon": 7}]}));
}

/// The bytes are the same as after a rename.
#[test]
fn an_older_build_refuses_an_added_field_beside_one_that_was_skipped() {
    heroes! {
        struct Old { #[serde(skip_serializing_if = "Option::is_none")] sword: Option<u8> }
        struct New { #[serde(skip_serializing_if = "Option::is_none")] sword: Option<u8>, title: String }
    }
    let world = &mut written(New { sword: None, title: "Sir".into() });
    assert_rejected(read::<Old>(world), "wrong_type", "`title` is stored but unknown");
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
        struct Ring { worth: u8 }
        struct Belt { worth: u8, level: u8 }
        struct Worn { ring: Ring, belt: Belt }
    }
    heroes! {
        struct A { gold: u8, gear: Vec<Gear> }
        struct C { gold: u8, gear: Worn }
        struct D { gold: u8, gear: (Ring, Belt) }
        struct E { gold: u8, gear: BTreeSet<Gear> }
    }
    let mut lost = Vec::new();
    let mut check = |gear: Json, pay: fn(&mut World) -> Result<(), Rejection>| {
        let mut world = world_with(json!({"gold": 5, "gear": gear}));
        pay(&mut world).unwrap();
        lost.extend((stored(&world) != json!({"gold": 6, "gear": gear})).then_some(gear));
    };
    let (ring, belt) = (json!({"worth": 1, "level": 9}), json!({"worth": 1}));
    check(json!([{"Ring": ring}, {"Belt": belt}]), |world| change::<A>(world, |bag| bag.gold += 1));
    check(json!({"ring": ring, "belt": belt}), |world| change::<C>(world, |bag| bag.gold += 1));
    check(json!([ring, belt]), |world| change::<D>(world, |bag| bag.gold += 1));
    check(json!([{"worth": 1, "level": 0}, belt]), |world| change::<D>(world, |bag| bag.gold += 1));
    check(json!([{"Belt": belt}, {"Ring": ring}]), |world| change::<E>(world, |bag| bag.gold += 1));
    assert!(lost.is_empty(), "the level was lost in {}", json!(lost));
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

/// Leaves out those that have run down to zero.
#[derive(Serialize, Deserialize, Clone, Debug, PartialEq)]
#[serde(from = "HashMap<String, u8>")]
struct Spells(HashMap<String, u8>);

impl From<HashMap<String, u8>> for Spells {
    fn from(spells: HashMap<String, u8>) -> Spells {
        Spells(spells.into_iter().filter(|(_, turns)| *turns > 0).collect())
    }
}

#[test]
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
    assert_rejected(read::<New>(&mut world), "outdated", "raise its `Game::revision` above 0");
    world.revision = 1;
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
    assert_rejected(read::<New>(&mut world), "outdated", "raise its `Game::revision` above 0");
    world.revision = 1;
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
    let mut world = revised(json!({"name": "Ann", "gold": 0, "purse": {"gems": 0, "tokens": 10}}));
    for _ in 0..3 {
        change::<Bag>(&mut world, |bag| bag.gold += std::mem::take(&mut bag.purse.tokens)).unwrap();
    }
    assert_eq!(stored(&world)["gold"], 10);
}

#[test]
fn what_a_conversion_has_moved_or_an_alias_has_renamed_is_not_kept() {
    parts! {
        enum Metal { #[serde(alias = "Orichalcum")] Gold }
        struct Coin { #[serde(alias = "material")] of: Metal }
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
    let mut world = revised(json!({"gold": 5, "gifts": {"gold": 10}}));
    assert_rejected(change::<Bag>(&mut world, |bag| bag.gold += 1), "outdated", "`gold`");
    let game = unzoned_api::Handlers::new().drop_field("hero.gifts.gold");
    world.run_in(game, |tx| tx.write(Ref::<Bag>::singleton()).map(|mut bag| bag.gold += 1)).unwrap();
    assert_eq!(stored(&world), json!({"gold": 16, "gifts": {}}));
    let mut world = world_with(json!({"coin": {"material": "Orichalcum"}}));
    change::<Purse>(&mut world, |purse| purse.coin.of = Metal::Gold).unwrap();
    assert_eq!(stored(&world), json!({"coin": {"of": "Gold"}}));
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
fn an_alias_or_a_tag_is_not_taken_for_a_rename() {
    heroes! {
        struct Aliased { #[serde(alias = "sword", alias = "blade")] weapon: Option<u8> }
        #[serde(tag = "is")] struct Labelled { gold: u8, added: Option<u8> }
    }
    for name in ["weapon", "sword"] {
        let mut world = world_with(json!({name: 7, "title": "Sir"}));
        change::<Aliased>(&mut world, |hero| hero.weapon = hero.weapon.map(|edge| edge + 1)).unwrap();
        assert_eq!(stored(&world), json!({"weapon": 8, "title": "Sir"}));
    }
    let labelled = read(&mut world_with(json!({"is": "Labelled", "gold": 5})));
    assert_eq!(labelled, Ok(Labelled { gold: 5, added: None }));
}

#[test]
fn a_tagged_struct_gains_fields_as_any_other_does_also_under_an_alias() {
    parts! { #[serde(tag = "is")] struct Rank { stars: u8, #[serde(default)] stripes: u8, bars: u8 } }
    heroes! { struct Badge { #[serde(alias = "grade")] rank: Rank } }
    let rank = json!({"is": "Rank", "stars": 6, "stripes": 0, "bars": 0});
    for world in [world_with, revised] {
        for old in [json!({"is": "Rank", "stars": 5, "bars": 0}), json!({"is": "Rank", "stars": 5})] {
            let mut world = world(json!({"grade": old, "title": "Sir"}));
            change::<Badge>(&mut world, |badge| badge.rank.stars += 1).unwrap();
            assert_eq!(stored(&world), json!({"rank": rank, "title": "Sir"}));
        }
        let renamed = json!({"grade": {"is": "Rank", "stars": 5, "bars": 0, "chevrons": "Rank"}});
        assert_rejected(read::<Badge>(&mut world(renamed)), "wrong_type", "`chevrons` is stored but unknown");
    }
}

#[test]
fn tagged_structs_that_would_be_left_out_gain_fields_of_all_sorts_and_a_rename_is_still_refused() {
    parts! {
        #[derive(Default)] enum Metal { #[default] Tin, Gold }
        #[derive(Default)] #[serde(tag = "is", default)] struct Rank<T: Default> { stars: u8, new: T }
    }
    heroes! {
        #[derive(Default)] #[serde(default)] struct Badge {
            #[serde(skip_serializing_if = "is_default")] a: Rank<Option<Metal>>,
            #[serde(skip_serializing_if = "is_default")] b: Rank<Vec<String>>,
            #[serde(skip_serializing_if = "is_default", alias = "c")] renamed: Rank<Metal>,
            #[serde(skip_serializing_if = "is_default")] d: (u8, Rank<bool>),
        }
    }
    let old = json!({"is": "Rank", "stars": 0});
    let mut world = revised(json!({"a": old, "b": old, "c": old, "d": [0, old]}));
    assert_eq!(read(&mut world), Ok(Badge::default()));
    change::<Badge>(&mut world, |badge| badge.a.stars = 2).unwrap();
    assert_eq!(read::<Badge>(&mut world).unwrap().a, Rank { stars: 2, new: None });
    let renamed = json!({"a": {"is": "Rank", "stars": 0, "former": "Rank"}});
    assert_rejected(read::<Badge>(&mut world_with(renamed)), "wrong_type", "`former` is stored but unknown");
}

#[test]
fn a_tagged_struct_gains_a_field_though_it_would_now_be_left_out() {
    fn is_blank(rank: &Rank) -> bool {
        (rank.stars, rank.bars) == (0, 0)
    }
    parts! { #[derive(Default)] #[serde(tag = "is")] struct Rank { stars: u8, #[serde(default)] bars: u8 } }
    heroes! { struct Badge { #[serde(default, skip_serializing_if = "is_blank")] rank: Rank } }
    let badge = |stars: u8| read::<Badge>(&mut world_with(json!({"rank": {"is": "Rank", "stars": stars}})));
    assert!(badge(1).is_ok());
    assert!(badge(0).is_ok(), "a sound object is refused");
}

#[test]
fn a_tagged_struct_that_would_be_left_out_gains_a_tagged_enum() {
    fn is_blank(rank: &Rank) -> bool {
        rank.metal == Metal::Tin
    }
    parts! {
        #[derive(Default)] #[serde(tag = "of")] enum Metal { #[default] Tin, Gold }
        #[derive(Default)] #[serde(tag = "is")] struct Rank { #[serde(default)] metal: Metal }
    }
    heroes! { struct Badge { #[serde(default, skip_serializing_if = "is_blank")] rank: Rank } }
    assert!(
        read::<Badge>(&mut revised(json!({"rank": {"is": "Rank"}}))).is_ok(),
        "a sound object is refused"
    );
}

/// Text that takes no sample.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
struct Title(String);

impl TryFrom<String> for Title {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Title, &'static str> {
        ["Squire", "Knight"].contains(&&text[..]).then_some(Title(text)).ok_or("that is no title")
    }
}

impl Default for Title {
    fn default() -> Title {
        Title("Squire".into())
    }
}

fn is_default<T: Default + PartialEq>(it: &T) -> bool {
    *it == T::default()
}

/// A known bug: `journal/bugs/left-out-tagged-struct.md`.
#[test]
#[should_panic(expected = "a sound object is refused")]
fn known_bug_a_tagged_struct_that_would_be_left_out_gains_a_field_that_takes_no_sample() {
    parts! { #[derive(Default)] #[serde(tag = "is")] struct Rank { #[serde(default)] title: Title } }
    heroes! { struct Badge { #[serde(default, skip_serializing_if = "is_default")] rank: Rank } }
    assert!(
        read::<Badge>(&mut revised(json!({"rank": {"is": "Rank"}}))).is_ok(),
        "a sound object is refused"
    );
}

/// The bytes of the test above, and its types without the tag. Here `is` was a field, whose value must not be lost.
#[test]
fn a_renamed_field_that_holds_the_name_of_its_struct_is_not_taken_for_a_tag() {
    parts! { #[derive(Default)] struct Rank { #[serde(default)] title: Title } }
    heroes! { struct Badge { #[serde(default, skip_serializing_if = "is_default")] rank: Rank } }
    let badge = read::<Badge>(&mut revised(json!({"rank": {"is": "Rank"}})));
    assert_rejected(badge, "wrong_type", "`is` is stored but unknown");
}

#[test]
fn a_renamed_field_is_still_refused_beside_a_new_tagged_enum() {
    parts! {
        #[derive(Default)] #[serde(tag = "of")] enum Metal { #[default] Tin, Gold }
        #[derive(Default)] #[serde(tag = "is")] struct Rank { #[serde(default)] metal: Metal }
    }
    heroes! { struct Badge { #[serde(default, skip_serializing_if = "is_default")] rank: Rank } }
    let badge = read::<Badge>(&mut revised(json!({"rank": {"is": "Rank", "alloy": {"of": "Gold"}}})));
    assert_rejected(badge, "wrong_type", "`alloy` is stored but unknown");
}

#[test]
fn a_new_spot_or_key_is_not_made_up_of_zeros() {
    use unzoned_api::space;
    parts! { struct Spot { id: u64 } }
    heroes! {
        struct Placed { new: space::Spot }
        struct Paired { new: (u8, Box<space::Spot>) }
        struct Keyed { new: unzoned_api::Key }
        struct Own { new: Spot, maybe: Option<space::Spot> }
    }
    let world = || world_with(json!({}));
    assert_rejected(read::<Placed>(&mut world()), "wrong_type", "no zero");
    assert_rejected(read::<Paired>(&mut world()), "wrong_type", "no zero");
    assert_rejected(read::<Keyed>(&mut world()), "wrong_type", "no zero");
    assert_eq!(read(&mut world()), Ok(Own { new: Spot { id: 0 }, maybe: None }));
}

#[test]
fn a_spot_that_an_earlier_release_made_up_of_zeros_is_not_found() {
    use unzoned_api::space::{Space, Spot};
    heroes! { struct Placed { spot: Spot } }
    let mut world = world_with(json!({"spot": {"id": 0, "at": [0, 0], "reach": 0}}));
    let leave = |tx: &Tx| Space::<()>::new("road", 10).leave(tx, &tx.read(Ref::<Placed>::singleton())?.spot);
    assert_rejected(world.eval(leave), "not_found", "member 0");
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
fn a_newer_field_in_a_variant_or_a_set_is_kept_but_cannot_be_changed() {
    #[track_caller]
    fn check<T: Object + PartialEq>(known: Json, newer: Json, how: fn(&mut T)) {
        change(&mut world_with(known), how).unwrap();
        let mut world = world_with(newer.clone());
        change::<T>(&mut world, |_| ()).unwrap();
        assert_eq!(stored(&world), newer);
        assert_rejected(change(&mut world, how), "outdated", "`new`");
    }
    heroes! {
        struct D(Order);
        struct E(BTreeSet<Sword>);
    }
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
        assert_rejected(read::<Hidden>(&mut with(gold)), "outdated", "`gold`");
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
    assert_eq!(&bytes(&world)[..5], b"\x92\xd7s\x00\x02");
    assert_eq!(&bytes(&world)[STAMP_BYTES..], b"\x81\xa7pennies\xcd\x01\xf5");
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
