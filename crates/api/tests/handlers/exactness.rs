//! Where serde reads out of our sight, a build refuses just what it would round, and freezes just what would lose a field.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use proptest::collection::vec;
use proptest::prelude::*;
use serde::de::{Error as _, SeqAccess, Visitor};
use serde_json::{Value as Json, json};
use unzoned_api::host::{Rejection, Value};
use unzoned_api::prelude::*;

use crate::world::{World, assert_rejected};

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

fn world_with(hero: Json) -> World {
    let mut world = World::default();
    world.put("hero", hero);
    world
}

/// Nothing is cached in it.
fn written<T: Object>(hero: T) -> Result<World, Rejection> {
    let mut world = World::default();
    world.eval(move |tx| tx.create(Ref::singleton(), hero.clone()))?;
    let bytes = world.objects[&"hero".into()].bytes().clone();
    world.objects.insert("hero".into(), Value::new(bytes));
    Ok(world)
}

fn read<T: Object>(world: &mut World) -> Result<T, Rejection> {
    world.eval(|tx| Ok(T::clone(&*tx.read(Ref::<T>::singleton())?)))
}

fn change<T: Object>(world: &mut World, how: fn(&mut T)) -> Result<(), Rejection> {
    world.eval(move |tx| tx.write(Ref::<T>::singleton()).map(|mut hero| how(&mut hero)))
}

const GOLD: u64 = 1_000_000_031;

fn gold() -> u64 {
    GOLD
}

fn billion() -> f32 {
    1e9
}

fn is_billion(number: &f32) -> bool {
    *number == 1e9
}

heroes! {
    #[serde(untagged)] enum Exact { Whole(u64), Part(f32), Raw(Bytes) }
    #[serde(untagged)] enum Hidden { Small(u16), Part(f32), Raw(Bytes), Whole(u64) }
    #[serde(tag = "is")] enum Tally { Kept { score: u64, fine: f64, shown: f32 } }
    struct Shop {
        exact: HashMap<u8, Exact>,
        hidden: Vec<Hidden>,
        tallies: Vec<Tally>,
        #[serde(default = "billion", skip_serializing_if = "is_billion")] most: f32,
    }
    struct Grown {
        exact: HashMap<u8, Exact>,
        hidden: Vec<Hidden>,
        tallies: Vec<Tally>,
        #[serde(default = "billion")] most: f32,
        #[serde(default = "gold")] limit: u64,
    }
    /// Its integers have become floats.
    #[serde(untagged)] enum Float { Part(f32), Raw(Bytes) }
    struct Floats { exact: HashMap<u8, Float>, #[serde(default = "gold")] limit: u64 }
}

fn number() -> impl Strategy<Value = u64> {
    let near = [5, 1 << 24, 1_000_000_000, GOLD, 1 << 32, 1 << 53, u64::MAX - 2];
    (proptest::sample::select(near.to_vec()), prop_oneof![Just(0), 0..3u64])
        .prop_map(|(near, more)| near + more)
}

fn is_held(number: u64) -> bool {
    number as f32 as u128 == u128::from(number)
}

proptest! {
    #[test]
    fn a_number_is_refused_if_and_only_if_it_would_be_rounded(
        exact in vec((0..3u8, number()), 0..24), hidden in vec(number(), 0..2), tallies in vec(number(), 0..2), most in number(),
    ) {
        let item = |&(kind, number): &(u8, u64)| match kind {
            0 => Exact::Whole(number),
            1 => Exact::Part(number as f32),
            _ => Exact::Raw("png".into()),
        };
        let shop = Shop {
            exact: (0..).zip(exact.iter().map(item)).collect(),
            hidden: hidden.iter().copied().map(Hidden::Whole).collect(),
            tallies: tallies.iter().map(|&score| Tally::Kept { score, fine: score as f64, shown: score as f32 }).collect(),
            most: most as f32,
        };
        if !hidden.into_iter().all(is_held) {
            assert_rejected(written(shop).map(drop), "bad_value", "rounded");
            return Ok(());
        }
        let world = &mut written(shop.clone()).unwrap();
        let (own, grown) = (read::<Shop>(world).unwrap(), read::<Grown>(world).unwrap());
        assert_eq!((&own.exact, &own.tallies, own.most), (&shop.exact, &shop.tallies, shop.most));
        assert_eq!((&grown.exact, &grown.tallies, grown.most), (&shop.exact, &shop.tallies, shop.most));

        heroes! { struct Wholes { exact: HashMap<u8, Exact> } }
        let floats = read::<Floats>(&mut written(Wholes { exact: shop.exact }).unwrap());
        assert_eq!(floats.is_ok(), exact.iter().all(|&(kind, number)| kind != 0 || is_held(number)));
    }
}

#[test]
fn numbers_are_not_rounded_though_several_aliases_hide_which_is_which() {
    heroes! {
        #[serde(tag = "is")]
        enum Purse { Full { #[serde(alias = "coins")] gold: f32, #[serde(alias = "stones")] gems: f32 } }
    }
    let with =
        |coins: Json| read::<Purse>(&mut world_with(json!({"is": "Full", "coins": coins, "stones": 2})));
    assert_eq!(with(json!(3)), Ok(Purse::Full { gold: 3.0, gems: 2.0 }));
    for coins in [json!(GOLD), json!(-(GOLD as i64)), json!(0.1), json!(1e39), json!(1e-60)] {
        assert_rejected(with(coins), "wrong_type", "rounded");
    }
}

#[test]
fn a_number_is_not_taken_for_rounded_because_the_game_checks_it_or_works_out_a_float_from_it() {
    fn sure<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Exact, D::Error> {
        Exact::deserialize(from).inspect(|it| assert_eq!(*it, Exact::Whole(GOLD)))
    }
    heroes! {
        struct Sure { #[serde(deserialize_with = "sure")] score: Exact, #[serde(default = "billion")] shown: f32 }
        #[serde(from = "Score")] struct Shown { score: Exact, shown: f32 }
        struct Score { score: Exact }
    }
    impl From<Score> for Shown {
        fn from(Score { score }: Score) -> Shown {
            Shown { shown: if let Exact::Whole(it) = score { it as f32 } else { 0.0 }, score }
        }
    }
    let world = &mut world_with(json!({"score": GOLD}));
    assert_eq!(read(world), Ok(Sure { score: Exact::Whole(GOLD), shown: 1e9 }));
    assert_eq!(read(world), Ok(Shown { score: Exact::Whole(GOLD), shown: 1e9 }));
}

#[test]
fn a_number_is_not_rounded_though_the_game_checks_limits_or_merges_the_float() {
    fn listed<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Price, D::Error> {
        Some(Price::deserialize(from)?)
            .filter(|it| *it == Price::Gold(1e9))
            .ok_or_else(|| D::Error::custom("unlisted"))
    }
    fn raised<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Price, D::Error> {
        Price::deserialize(from).map(|Price::Gold(it)| Price::Gold(it.max(1e9)))
    }
    fn merged<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Vec<Price>, D::Error> {
        let mut prices = Vec::deserialize(from)?;
        prices.dedup();
        Ok(prices)
    }
    fn sure<'de, D: serde::Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
        u64::deserialize(from).inspect(|it| assert_eq!(*it, GOLD))
    }
    fn is_refused<T: Object>(hero: Json) -> bool {
        read::<T>(&mut world_with(hero)).is_err_and(|it| it.message.contains("1000000031 would be rounded"))
    }
    heroes! {
        #[serde(untagged)] enum Price { Gold(f32) }
        struct Listed { #[serde(deserialize_with = "listed")] price: Price, #[serde(default = "gold")] limit: u64 }
        struct Raised { #[serde(deserialize_with = "raised")] price: Price, #[serde(default = "gold")] limit: u64 }
        struct Merged { #[serde(deserialize_with = "merged")] price: Vec<Price>, #[serde(default = "gold")] limit: u64 }
        struct Sure { price: Price, #[serde(deserialize_with = "sure")] score: u64, #[serde(default = "gold")] limit: u64 }
    }
    let pair = [GOLD, 1_000_000_000];
    let outcomes = [
        is_refused::<Listed>(json!({"price": GOLD})),
        is_refused::<Raised>(json!({"price": GOLD})),
        is_refused::<Raised>(json!({"price": GOLD, "limit": 1})),
        is_refused::<Merged>(json!({"price": pair})),
        is_refused::<Merged>(json!({"price": pair, "limit": 1})),
        is_refused::<Sure>(json!({"price": GOLD, "score": GOLD})),
    ];
    assert_eq!(outcomes, [true; 6]);
}

#[test]
fn an_integer_that_a_float_variant_hides_is_read_once_the_variants_have_changed_places() {
    let world = &mut world_with(json!(GOLD));
    assert_rejected(read::<Hidden>(world), "wrong_type", "rounded");
    assert_eq!(read(world), Ok(Exact::Whole(GOLD)));
}

thread_local! {
    /// How many items the game insists on.
    static LEAST: Cell<usize> = const { Cell::new(0) };
    static DECODINGS: Cell<usize> = const { Cell::new(0) };
}

parts! {
    enum Ring { #[serde(alias = "Ring")] Band }
    enum Belt { #[serde(alias = "Belt")] Sash }
    enum Cape { #[serde(alias = "Cape")] Cloak }
    struct Dull { id: Id }
    struct Keen { id: Id, #[serde(default)] level: u8 }
    #[serde(untagged)]
    enum Gear {
        Ring { is: Ring, id: Id },
        Belt { is: Belt, id: Id, #[serde(default)] level: u8 },
        Cape { is: Cape, id: Id, #[serde(skip_serializing_if = "Option::is_none")] level: Option<u8> },
    }
    /// The structs inside have no tags of their own.
    #[serde(tag = "is")]
    enum Nest { #[serde(alias = "Ring")] Band { inside: Dull }, #[serde(alias = "Belt")] Sash { inside: Keen } }
    /// It is capped as it is read, so even a build's own objects differ from what it makes of them.
    #[serde(from = "u16")]
    struct Id(u16);
}

impl From<u16> for Id {
    fn from(id: u16) -> Id {
        DECODINGS.set(DECODINGS.get() + 1);
        Id(id.min(1000))
    }
}

fn fails<'de, D: serde::Deserializer<'de>, T: Deserialize<'de> + Ord>(
    from: D,
) -> Result<BTreeSet<T>, D::Error> {
    Some(BTreeSet::deserialize(from)?)
        .filter(|it| it.len() >= LEAST.get())
        .ok_or_else(|| D::Error::custom("too few"))
}

fn panics<'de, D: serde::Deserializer<'de>>(from: D) -> Result<BTreeSet<Gear>, D::Error> {
    BTreeSet::deserialize(from).inspect(|it| assert!(it.len() >= LEAST.get()))
}

/// Looks at no item unless there are enough.
fn counts_first<'de, D: serde::Deserializer<'de>>(from: D) -> Result<BTreeSet<Gear>, D::Error> {
    struct Counting;
    impl<'de> Visitor<'de> for Counting {
        type Value = BTreeSet<Gear>;

        fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            f.write_str("enough gear")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<BTreeSet<Gear>, A::Error> {
            if items.size_hint() < Some(LEAST.get()) {
                return Err(A::Error::custom("too few"));
            }
            std::iter::from_fn(|| items.next_element().transpose()).collect()
        }
    }
    from.deserialize_seq(Counting)
}

parts! {
    struct Suit(#[serde(deserialize_with = "fails")] BTreeSet<Gear>);
    #[serde(tag = "of")] enum Rack { Oak { pair: (Suit, Suit), marks: Vec<u8> } }
}

heroes! {
    struct Fails { gear: Option<Suit> }
    struct Panics { #[serde(deserialize_with = "panics")] gear: BTreeSet<Gear> }
    struct CountsFirst { #[serde(deserialize_with = "counts_first")] gear: BTreeSet<Gear> }
    struct Racks { gear: BTreeMap<String, Rack> }
    struct Nests { #[serde(deserialize_with = "fails")] gear: BTreeSet<Nest> }
}

/// Whether a change to the gear is refused. So is the read, if the unknown name may be an earlier variant's.
fn is_frozen<T: Object>(gear: Json, how: fn(&mut T)) -> bool {
    let refusal = change(&mut world_with(json!({"gear": gear})), how).err();
    refusal.inspect(|it| assert!(matches!(&*it.code, "outdated" | "wrong_type"), "{it:?}")).is_some()
}

/// One is converted, so that none tells which item is which.
fn ids() -> impl Iterator<Item = u16> {
    [2000].into_iter().chain(1..)
}

fn spare() -> Gear {
    Gear::Ring { is: Ring::Band, id: Id(999) }
}

proptest! {
    /// Only a ring has no field for a level.
    #[test]
    fn a_set_that_cannot_be_read_in_part_is_frozen_if_and_only_if_it_would_lose_a_field(
        items in vec((0..3usize, proptest::option::of(0..2u8)), 2..7),
    ) {
        let with_level = |mut item: Json, level: Option<u8>| {
            item.as_object_mut().unwrap().extend(level.map(|it| ("level".into(), it.into())));
            item
        };
        let (names, items) = (["Ring", "Belt", "Cape"], Vec::from_iter(ids().zip(items)));
        let gear = Json::from_iter(items.iter().map(|&(id, (is, level))| with_level(json!({"is": names[is], "id": id}), level)));
        let nest = |&(id, (is, level)): &(u16, (usize, _))| json!({"is": names[is.min(1)], "inside": with_level(json!({"id": id}), level)});
        let belts = Json::from_iter((0..items.len()).map(|id| json!({"is": "Sash", "id": id, "level": 1})));
        let racks = json!({"left": {"of": "Oak", "pair": [belts, gear], "marks": [1]}});
        LEAST.set(items.len());
        let outcomes = [
            is_frozen::<Fails>(gear.clone(), |it| it.gear = None),
            is_frozen::<Panics>(gear.clone(), |it| it.gear.extend([spare()])),
            is_frozen::<CountsFirst>(gear, |it| it.gear.extend([spare()])),
            is_frozen::<Racks>(racks, |it| it.gear.clear()),
            is_frozen::<Nests>(items.iter().map(nest).collect(), |it| it.gear.extend([Nest::Band { inside: Dull { id: Id(999) } }])),
        ];
        assert_eq!(outcomes, [items.iter().any(|(_, (is, level))| *is == 0 && level.is_some()); 5]);
    }

    #[test]
    fn such_a_set_that_a_build_has_written_itself_is_never_frozen(
        items in vec((0..3u8, proptest::option::of(0..2u8)), 2..7),
    ) {
        LEAST.set(items.len());
        let gear = ids().zip(items).map(|(id, (is, level))| match (is, Id(id)) {
            (0, id) => Gear::Ring { is: Ring::Band, id },
            (1, id) => Gear::Belt { is: Belt::Sash, id, level: level.unwrap_or(0) },
            (_, id) => Gear::Cape { is: Cape::Cloak, id, level },
        });
        let gear = BTreeSet::from_iter(gear);
        change::<Fails>(&mut written(Fails { gear: Some(Suit(gear.clone())) }).unwrap(), |it| it.gear = None).unwrap();
        change::<Panics>(&mut written(Panics { gear: gear.clone() }).unwrap(), |it| it.gear.extend([spare()])).unwrap();
        change::<CountsFirst>(&mut written(CountsFirst { gear }).unwrap(), |it| it.gear.extend([spare()])).unwrap();
    }
}

#[test]
fn a_large_set_of_that_kind_is_not_read_again_for_each_item() {
    let belt = |id| json!({"is": "Belt", "id": id, "level": 1});
    let with =
        |ring: Json| Json::from_iter((2..500).map(belt).chain([json!({"is": "Belt", "id": 2000}), ring]));
    LEAST.set(500);
    for (ring, has_loss) in
        [(json!({"is": "Ring", "id": 0}), false), (json!({"is": "Ring", "id": 0, "level": 0}), true)]
    {
        assert_eq!(is_frozen::<Fails>(with(ring), |it| it.gear = None), has_loss);
        assert!(DECODINGS.take() < 500 * 50);
    }
}

/// The most decodings of each item, when a build reads its own set of belts and a ring: in one that is counted first, or
/// in a tuple of two.
fn decodings_of_own_gear(more: Option<Gear>) -> usize {
    let belts = (1..100).map(|id| Gear::Belt { is: Belt::Sash, id: Id(id), level: 1 });
    let gear = Vec::from_iter(belts.chain([Gear::Ring { is: Ring::Band, id: Id(2000) }]).chain(more));
    LEAST.set(gear.len());
    read::<CountsFirst>(&mut world_with(json!({"gear": gear}))).unwrap();
    let counted = DECODINGS.take();
    let racks = json!({"gear": {"left": {"of": "Oak", "pair": [gear, gear], "marks": []}}});
    read::<Racks>(&mut world_with(racks)).unwrap();
    counted.max(DECODINGS.take() / 2) / gear.len()
}

#[test]
fn nor_is_one_whose_items_cannot_be_read_alone() {
    assert!(decodings_of_own_gear(None) < 50);
}

#[test]
fn nor_is_one_of_those_in_which_an_item_is_stored_without_a_field() {
    let cape = Gear::Cape { is: Cape::Cloak, id: Id(0), level: None };
    assert!(decodings_of_own_gear(Some(cape)) < 50, "the whole is read again for each item");
}

#[test]
fn an_unknown_field_is_kept_though_a_bare_number_becomes_a_struct_with_one_of_its_name() {
    parts! {
        #[serde(untagged)] enum Stored { Short(Id), Long(Gear) }
        #[serde(from = "Stored")] struct Worn(Gear);
    }
    impl From<Stored> for Worn {
        fn from(stored: Stored) -> Worn {
            match stored {
                Stored::Short(id) => Worn(Gear::Belt { is: Belt::Sash, id, level: 0 }),
                Stored::Long(gear) => Worn(gear),
            }
        }
    }
    heroes! { struct Outfit { #[serde(deserialize_with = "fails")] gear: BTreeSet<Worn> } }
    let with = |is, id| json!({"is": is, "id": id, "level": id});
    let gear = json!([3, with("Belt", 1), with("Ring", 2), {"is": "Ring", "id": 2000}]);
    LEAST.set(4);
    assert!(is_frozen::<Outfit>(gear, |it| it.gear.extend([Worn(spare())])));
}

parts! {
    /// A charm's level is written, and never read.
    #[serde(untagged)]
    enum Trinket {
        Ring { is: Ring, id: Id },
        Belt { is: Belt, id: Id, level: u8 },
        Charm { is: Cape, id: Id, #[serde(skip_deserializing)] level: u8 },
    }
}

heroes! {
    struct Trinkets { #[serde(deserialize_with = "fails")] gear: BTreeSet<Trinket> }
}

/// Whether a build can change the set that it has written, with a ring and a charm in it.
fn can_change_trinkets(more: Option<Trinket>) -> bool {
    let pair = [
        Trinket::Ring { is: Ring::Band, id: Id(2000) },
        Trinket::Charm { is: Cape::Cloak, id: Id(1), level: 0 },
    ];
    let gear = BTreeSet::from_iter(pair.into_iter().chain(more));
    LEAST.set(gear.len());
    let world = &mut written(Trinkets { gear }).unwrap();
    change::<Trinkets>(world, |it| it.gear.extend([Trinket::Ring { is: Ring::Band, id: Id(9) }])).is_ok()
}

#[test]
fn a_field_that_one_variant_reads_and_another_only_writes_is_not_taken_for_lost() {
    assert!(can_change_trinkets(Some(Trinket::Belt { is: Belt::Sash, id: Id(2), level: 1 })));
}

#[test]
fn nor_is_one_that_no_variant_reads() {
    assert!(can_change_trinkets(None), "a field that is written and never read is taken for lost");
}

#[test]
fn an_unknown_field_is_kept_though_another_variant_is_given_one_that_it_never_reads() {
    let gear = json!([{"is": "Cape", "id": 2000}, {"is": "Belt", "id": 1, "level": 1}, {"is": "Ring", "id": 2, "level": 9}]);
    LEAST.set(3);
    let is_kept =
        is_frozen::<Trinkets>(gear, |it| it.gear.extend([Trinket::Ring { is: Ring::Band, id: Id(9) }]));
    assert!(is_kept, "a field is lost where another variant writes one of its name");
}

#[test]
fn an_unknown_field_is_kept_in_a_hash_map_beside_a_default() {
    heroes! {
        #[serde(tag = "is")]
        enum Guild { Open { members: HashMap<String, Keen> } }
        struct Hall { gear: Option<Guild> }
    }
    let guild = |last: Json| {
        let mut members = Json::from_iter((0..20).map(|id| (format!("no. {id}"), json!({"id": id}))));
        members["no. 9"] = last;
        json!({"is": "Open", "members": members})
    };
    assert!(!is_frozen::<Hall>(guild(json!({"id": 9})), |it| it.gear = None));
    assert!(is_frozen::<Hall>(guild(json!({"id": 9, "level": 1, "rank": 1})), |it| it.gear = None));
}

fn or_zero<'de, D: serde::Deserializer<'de>>(from: D) -> Result<u8, D::Error> {
    Ok(u8::deserialize(from).unwrap_or(0))
}

#[test]
fn an_unknown_field_is_kept_though_the_variant_that_gains_one_falls_back_on_a_default() {
    parts! {
        #[serde(untagged)]
        enum Lenient { Ring { is: Ring, id: Id }, Belt { is: Belt, id: Id, #[serde(default, deserialize_with = "or_zero")] level: u8 } }
        #[serde(untagged)]
        enum Stored { Ring { is: Ring, id: Id }, Belt { is: Belt, id: Id, level: u8 }, OldBelt { is: Belt, id: Id } }
        #[serde(from = "Stored")] struct Worn(Gear);
    }
    impl From<Stored> for Worn {
        fn from(stored: Stored) -> Worn {
            Worn(match stored {
                Stored::Ring { is, id } => Gear::Ring { is, id },
                Stored::Belt { is, id, level } => Gear::Belt { is, id, level },
                Stored::OldBelt { is, id } => Gear::Belt { is, id, level: 0 },
            })
        }
    }
    heroes! {
        struct Kit { #[serde(deserialize_with = "fails")] gear: BTreeSet<Lenient> }
        struct Outfit { #[serde(deserialize_with = "fails")] gear: BTreeSet<Worn> }
    }
    LEAST.set(3);
    let outcomes = [json!({"is": "Ring", "id": 2, "level": 9}), json!({"is": "Ring", "id": 2})].map(|ring| {
        let gear = json!([{"is": "Belt", "id": 2000}, {"is": "Belt", "id": 1, "level": 1}, ring]);
        [
            is_frozen::<Kit>(gear.clone(), |it| {
                it.gear.extend([Lenient::Ring { is: Ring::Band, id: Id(9) }])
            }),
            is_frozen::<Outfit>(gear, |it| it.gear.extend([Worn(spare())])),
        ]
    });
    assert_eq!(outcomes, [[true; 2], [false; 2]]);
}

parts! {
    /// Each but the ring has a level, and treats it in its own way.
    #[serde(untagged)]
    enum Loot {
        Ring { is: Ring, id: Id },
        Belt { is: Belt, id: Id, level: u16 },
        Cape { is: Cape, id: Id, #[serde(default, deserialize_with = "or_zero")] level: u8 },
        Charm { is: Charm, id: Id, #[serde(skip_deserializing)] level: u8 },
    }
    enum Charm { #[serde(alias = "Charm")] Amulet }
    struct Hoard(#[serde(deserialize_with = "fails")] BTreeSet<Loot>);
}

heroes! {
    struct Hoarder { gear: Option<Hoard> }
    struct Hoards { gear: Vec<Hoard> }
}

/// The cape falls back on its default for a level that is too high for it, and for one that is the default.
#[test]
fn an_unknown_field_is_kept_though_a_third_variant_gains_one_and_would_ignore_the_seconds() {
    LEAST.set(3);
    let outcomes = [json!({"is": "Ring", "id": 2, "level": 9}), json!({"is": "Ring", "id": 2})].map(|ring| {
        [300, 0].map(|level| {
            let gear = json!([{"is": "Cape", "id": 2000}, {"is": "Belt", "id": 1, "level": level}, ring]);
            is_frozen::<Hoarder>(gear, |it| it.gear = None)
        })
    });
    assert_eq!(outcomes, [[true; 2], [false; 2]]);
}

#[test]
fn an_unknown_field_is_kept_though_the_item_that_gains_one_would_ignore_any() {
    parts! {
        #[serde(untagged)]
        enum Stored { Ring { is: Ring, id: Id }, Belt { is: Belt, id: Id, #[serde(default, deserialize_with = "or_zero")] level: u8 } }
        #[serde(from = "Stored")] struct Worn(Gear);
    }
    impl From<Stored> for Worn {
        fn from(stored: Stored) -> Worn {
            Worn(match stored {
                Stored::Ring { is, id } => Gear::Ring { is, id },
                Stored::Belt { is, id: id @ Id(1000), .. } => Gear::Belt { is, id, level: 0 },
                Stored::Belt { is, id, level } => Gear::Belt { is, id, level },
            })
        }
    }
    heroes! { struct Outfit { #[serde(deserialize_with = "fails")] gear: BTreeSet<Worn> } }
    let gear = json!([{"is": "Belt", "id": 2000}, {"is": "Belt", "id": 1, "level": 1}, {"is": "Ring", "id": 2, "level": 9}]);
    LEAST.set(3);
    assert!(is_frozen::<Outfit>(gear, |it| it.gear.extend([Worn(spare())])));
}

#[test]
fn an_unknown_field_is_kept_in_a_set_that_is_padded_or_emptied_when_it_is_read_in_part() {
    fn padded<'de, D: serde::Deserializer<'de>>(from: D) -> Result<BTreeSet<Gear>, D::Error> {
        let mut gear = BTreeSet::deserialize(from)?;
        gear.extend((gear.len()..3).map(|id| Gear::Belt { is: Belt::Sash, id: Id(id as u16), level: 0 }));
        Ok(gear)
    }
    fn emptied<'de, D: serde::Deserializer<'de>>(from: D) -> Result<BTreeSet<Gear>, D::Error> {
        BTreeSet::deserialize(from).map(|it| if it.len() < 3 { BTreeSet::new() } else { it })
    }
    heroes! {
        struct Padded { #[serde(deserialize_with = "padded")] gear: BTreeSet<Gear> }
        struct Emptied { #[serde(deserialize_with = "emptied")] gear: BTreeSet<Gear> }
    }
    let outcomes = [json!({"is": "Ring", "id": 2, "level": 9}), json!({"is": "Ring", "id": 2})].map(|ring| {
        let gear = json!([{"is": "Belt", "id": 2000}, {"is": "Belt", "id": 8, "level": 1}, ring]);
        [
            is_frozen::<Padded>(gear.clone(), |it| it.gear.extend([spare()])),
            is_frozen::<Emptied>(gear, |it| it.gear.extend([spare()])),
        ]
    });
    assert_eq!(outcomes, [[true; 2], [false; 2]]);
}

#[test]
fn so_it_is_in_one_that_falls_back_on_a_default_of_one_item() {
    fn or_belt<'de, D: serde::Deserializer<'de>>(from: D) -> Result<BTreeSet<Gear>, D::Error> {
        Ok(fails(from).unwrap_or_else(|_| [Gear::Belt { is: Belt::Sash, id: Id(1000), level: 0 }].into()))
    }
    heroes! { struct Outfit { #[serde(deserialize_with = "or_belt")] gear: BTreeSet<Gear> } }
    LEAST.set(2);
    let outcomes = [json!({"is": "Ring", "id": 2, "level": 9}), json!({"is": "Ring", "id": 2})].map(|ring| {
        is_frozen::<Outfit>(json!([{"is": "Belt", "id": 2000}, ring]), |it| it.gear.extend([spare()]))
    });
    assert_eq!(outcomes, [true, false]);
}

/// Whether a ring's level is kept, in a set to which the game adds a belt as it is read.
fn keeps_beside_a_free_belt(least: usize, other_ring: u16) -> bool {
    fn belted<'de, D: serde::Deserializer<'de>>(from: D) -> Result<BTreeSet<Nest>, D::Error> {
        let mut gear = fails(from)?;
        gear.insert(Nest::Sash { inside: Keen { id: Id(1000), level: 0 } });
        Ok(gear)
    }
    heroes! { struct Outfit { #[serde(deserialize_with = "belted")] gear: BTreeSet<Nest> } }
    let gear = json!([
        {"is": "Ring", "inside": {"id": 3, "level": 9}},
        {"is": "Ring", "inside": {"id": other_ring}},
        {"is": "Belt", "inside": {"id": 7, "level": 1}},
        {"is": "Ring", "inside": {"id": 2000}},
    ]);
    LEAST.set(least);
    is_frozen::<Outfit>(gear, |it| it.gear.extend([Nest::Band { inside: Dull { id: Id(999) } }]))
}

#[test]
fn an_unknown_field_is_kept_though_the_game_adds_an_item_that_has_one_of_its_name() {
    assert_eq!([0, 3].map(|least| keeps_beside_a_free_belt(least, 4)), [true; 2]);
}

#[test]
fn so_it_is_if_its_own_item_is_merged_with_another() {
    let outcomes = [0, 3].map(|least| keeps_beside_a_free_belt(least, 3));
    assert_eq!(outcomes, [true; 2], "an added item stands in for one that was merged");
}

/// The game adds one belt, or a twin of the first. The rings merge, since their ids are capped.
#[test]
fn so_it_is_if_no_item_reads_a_level_or_the_added_one_is_a_twin() {
    fn added<'de, D: serde::Deserializer<'de>, const IS_TWIN: bool>(
        from: D,
    ) -> Result<BTreeSet<Gear>, D::Error> {
        let mut gear = fails(from)?;
        if !IS_TWIN || gear.iter().any(|it| matches!(it, Gear::Belt { id: Id(1), .. })) {
            gear.insert(Gear::Belt { is: Belt::Sash, id: Id(1000), level: 0 });
        }
        Ok(gear)
    }
    heroes! {
        struct Free { #[serde(deserialize_with = "added::<_, false>")] gear: BTreeSet<Gear> }
        struct Twin { #[serde(deserialize_with = "added::<_, true>")] gear: BTreeSet<Gear> }
    }
    let outcomes = [(0, 0), (0, 3), (1, 3), (30, 3)].map(|(belts, rings)| {
        let gear = (1..=belts).map(|id| json!({"is": "Belt", "id": id, "level": 1}));
        let gear = gear.chain((0..rings).map(|id| json!({"is": "Ring", "id": id})));
        let merged = [json!({"is": "Ring", "id": 2000, "level": 0}), json!({"is": "Ring", "id": 3000})];
        let gear = Json::from_iter(gear.chain(merged));
        LEAST.set(belts + rings + 1);
        [
            is_frozen::<Free>(gear.clone(), |it| it.gear.extend([spare()])),
            is_frozen::<Twin>(gear, |it| it.gear.extend([spare()])),
        ]
    });
    assert_eq!(outcomes, [[true; 2]; 4]);
}

/// A known bug: `journal/bugs/loss-offset-by-a-gain.md`.
#[test]
#[should_panic(expected = "padding hides that the game has added a twin")]
fn so_it_is_if_the_set_that_adds_a_twin_also_pads_itself() {
    fn padded<'de, D: serde::Deserializer<'de>>(from: D) -> Result<BTreeSet<Gear>, D::Error> {
        let mut gear = BTreeSet::deserialize(from)?;
        if gear.iter().any(|it| matches!(it, Gear::Belt { id: Id(1), .. })) {
            gear.insert(Gear::Belt { is: Belt::Sash, id: Id(1000), level: 0 });
        }
        gear.extend((gear.len()..3).map(|id| Gear::Ring { is: Ring::Band, id: Id(id as u16) }));
        Ok(gear)
    }
    heroes! { struct Outfit { #[serde(deserialize_with = "padded")] gear: BTreeSet<Gear> } }
    let gear = json!([
        {"is": "Belt", "id": 1, "level": 1},
        {"is": "Ring", "id": 2000, "level": 9},
        {"is": "Ring", "id": 3000},
    ]);
    let is_kept = is_frozen::<Outfit>(gear, |it| it.gear.extend([spare()]));
    assert!(is_kept, "padding hides that the game has added a twin");
}

#[test]
fn an_unknown_field_is_kept_in_a_padded_list_though_its_struct_is_not_written_again() {
    parts! {
        #[derive(Default)] struct Plain {}
        struct Fine { #[serde(default)] level: u8 }
        #[serde(tag = "is")]
        enum Worn {
            #[serde(alias = "Ring")] Band { #[serde(default, skip_serializing_if = "is_plain")] inside: Plain },
            #[serde(alias = "Belt")] Sash { #[serde(default = "fine")] inside: Fine },
        }
    }
    fn is_plain(_: &Plain) -> bool {
        true
    }
    fn fine() -> Fine {
        Fine { level: 0 }
    }
    fn padded<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Vec<Worn>, D::Error> {
        let mut gear = Vec::deserialize(from)?;
        gear.resize(gear.len().max(3), Worn::Sash { inside: fine() });
        gear.sort();
        Ok(gear)
    }
    heroes! { struct Outfit { #[serde(deserialize_with = "padded")] gear: Vec<Worn> } }
    let outcomes = [json!({"level": 0}), json!({})].map(|inside| {
        let gear = json!([{"is": "Belt", "inside": {}}, {"is": "Belt"}, {"is": "Ring", "inside": inside}]);
        is_frozen::<Outfit>(gear, |it| it.gear.clear())
    });
    assert_eq!(outcomes, [true, false]);
}

parts! {
    #[serde(tag = "is")]
    enum Slot {
        Empty,
        #[serde(alias = "Blade")]
        Sword { id: Id, #[serde(skip_deserializing)] worth: u8 },
        #[serde(alias = "Flask")]
        Potion {
            id: Id,
            #[serde(skip_serializing_if = "Option::is_none")] a: Option<u8>,
            #[serde(skip_serializing_if = "Option::is_none")] b: Option<u8>,
            #[serde(skip_serializing_if = "Option::is_none")] c: Option<u8>,
            #[serde(skip_serializing_if = "Option::is_none")] d: Option<u8>,
            #[serde(skip_serializing_if = "Option::is_none")] e: Option<u8>,
        },
    }
    struct Bag { of: Ring, #[serde(deserialize_with = "three_or_more")] slots: Vec<Slot> }
}

heroes! { struct Bags { gear: Vec<Bag> } }

fn three_or_more<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Vec<Slot>, D::Error> {
    let mut slots = Vec::deserialize(from)?;
    slots.resize(slots.len().max(3), Slot::Empty);
    Ok(slots)
}

#[test]
fn a_padded_list_with_a_field_that_is_only_written_is_not_frozen_by_an_alias_beside_it() {
    let slots = json!([{"is": "Sword", "id": 1, "worth": 5}, {"is": "Empty"}, {"is": "Empty"}]);
    assert!(!is_frozen::<Bags>(json!([{"of": "Ring", "slots": slots}]), |it| it.gear.clear()));
}

#[test]
fn a_padded_list_is_not_read_again_for_each_set_of_optional_fields() {
    for (is, of) in [("Flask", "Band"), ("Potion", "Ring")] {
        let potion = |id: u8| {
            let names = (0..).zip(["a", "b", "c", "d", "e"]).filter(|(bit, _)| id >> bit & 1 == 1);
            let fields = names.map(|(_, name)| (name, json!(1)));
            Json::from_iter([("is", json!(is)), ("id", json!(id))].into_iter().chain(fields))
        };
        let slots =
            Json::from_iter([0; 68].into_iter().chain(0..32).map(potion).chain([json!({"is": "Empty"})]));
        read::<Bags>(&mut world_with(json!({"gear": [{"of": of, "slots": slots}]}))).unwrap();
        assert!(DECODINGS.take() < 100 * 30, "{is}");
    }
}

/// Whether the second item's level is kept, in a list that is read as a pair. Only the first has a field for it.
fn pair_keeps(level: u8) -> bool {
    parts! {
        #[serde(untagged)] enum Blade { Keen(Keen), Dull(Dull) }
        #[serde(from = "(Keen, Dull)")] struct Blades(Vec<Blade>);
    }
    impl From<(Keen, Dull)> for Blades {
        fn from((keen, dull): (Keen, Dull)) -> Blades {
            Blades(vec![Blade::Keen(keen), Blade::Dull(dull)])
        }
    }
    heroes! { struct Armed { gear: Blades } }
    is_frozen::<Armed>(json!([{"id": 1}, {"id": 1, "level": level}]), |it| it.gear.0.reverse())
}

#[test]
fn an_unknown_field_is_kept_in_a_list_that_is_read_as_a_tuple() {
    assert!(pair_keeps(9));
}

/// A known bug: `journal/bugs/loss-offset-by-a-gain.md`.
#[test]
#[should_panic(expected = "a list that is read as a tuple is taken for a set in another order")]
fn so_it_is_if_its_item_is_just_what_another_comes_back_as() {
    assert!(pair_keeps(0), "a list that is read as a tuple is taken for a set in another order");
}

fn hoards() -> impl Strategy<Value = Vec<Vec<(usize, Option<u16>)>>> {
    vec(vec((0..4usize, proptest::option::of(0..2u16)), 3..6), 1..3)
}

proptest! {
    #[test]
    fn no_level_is_lost_however_the_other_variants_treat_theirs(hoards in hoards()) {
        let item = |(id, &(is, level)): (u16, &(usize, Option<u16>))| {
            let mut item = json!({"is": (["Ring", "Belt", "Cape", "Charm"][is]), "id": id});
            let level = level.or((is == 1).then_some(300));
            item.as_object_mut().unwrap().extend(level.map(|it| ("level".into(), it.into())));
            item
        };
        let gear = Json::from_iter(hoards.iter().map(|it| Json::from_iter(ids().zip(it).map(item))));
        let has_loss = |hoard: &Vec<(usize, Option<u16>)>| hoard.iter().any(|it| it.0 == 0 && it.1.is_some());
        LEAST.set(hoards.iter().map(Vec::len).min().unwrap());
        assert!(!has_loss(&hoards[0]) || is_frozen::<Hoarder>(gear[0].clone(), |it| it.gear = None));
        assert!(!hoards.iter().any(has_loss) || is_frozen::<Hoards>(gear, |it| it.gear.clear()));
    }

    #[test]
    fn nor_are_such_sets_frozen_if_the_build_has_written_them_itself(hoards in hoards()) {
        let item = |(id, &(is, level)): (u16, &(usize, Option<u16>))| match (is, Id(id), level.unwrap_or(0)) {
            (0, id, _) => Loot::Ring { is: Ring::Band, id },
            (1, id, level) => Loot::Belt { is: Belt::Sash, id, level },
            (2, id, level) => Loot::Cape { is: Cape::Cloak, id, level: level as u8 },
            (_, id, level) => Loot::Charm { is: Charm::Amulet, id, level: level as u8 },
        };
        let gear = Vec::from_iter(hoards.iter().map(|it| Hoard(ids().zip(it).map(item).collect())));
        LEAST.set(hoards.iter().map(Vec::len).min().unwrap());
        change::<Hoarder>(&mut written(Hoarder { gear: Some(gear[0].clone()) }).unwrap(), |it| it.gear = None).unwrap();
        change::<Hoards>(&mut written(Hoards { gear }).unwrap(), |it| it.gear.clear()).unwrap();
    }
}

/// A known bug: `journal/bugs/loss-offset-by-a-gain.md`.
#[test]
#[should_panic(expected = "a field that is written and never read is taken for lost")]
fn nor_is_one_in_a_list_whose_item_has_another_converted_value() {
    heroes! { struct Chests { gear: Vec<(Id, Hoard)> } }
    let hoard = [
        Loot::Ring { is: Ring::Band, id: Id(1) },
        Loot::Belt { is: Belt::Sash, id: Id(2), level: 1 },
        Loot::Charm { is: Charm::Amulet, id: Id(3), level: 0 },
    ];
    LEAST.set(3);
    let world = &mut written(Chests { gear: vec![(Id(2000), Hoard(hoard.into()))] }).unwrap();
    let outcome = change::<Chests>(world, |it| it.gear.clear());
    assert!(outcome.is_ok(), "a field that is written and never read is taken for lost");
}

/// A known bug: `journal/bugs/comparison-runs-away.md`.
#[test]
#[should_panic(expected = "the whole is read again for each item")]
fn a_set_that_is_counted_first_is_not_read_again_for_each_item_though_one_gains_a_field() {
    let belts = (2..100).map(|id| json!({"is": "Belt", "id": id, "level": 1}));
    let gear = Json::from_iter(belts.chain([json!({"is": "Belt", "id": 0}), json!({"is": "Ring", "id": 1})]));
    LEAST.set(100);
    read::<CountsFirst>(&mut world_with(json!({"gear": gear}))).unwrap();
    assert!(DECODINGS.take() < 100 * 50, "the whole is read again for each item");
}

/// A known bug: `journal/bugs/narrowed-float.md`.
#[test]
#[should_panic(expected = "a capped integer is taken for rounded")]
fn an_integer_that_the_game_caps_is_read_beside_a_new_float_of_just_its_rounding() {
    fn capped<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Exact, D::Error> {
        Exact::deserialize(from)
            .map(|it| if let Exact::Whole(it) = it { Exact::Whole(it.min(1000)) } else { it })
    }
    heroes! {
        struct Capped { #[serde(deserialize_with = "capped")] score: Exact, #[serde(default = "billion")] most: f32 }
    }
    let hero = read::<Capped>(&mut world_with(json!({"score": GOLD})));
    assert!(
        !hero.as_ref().is_err_and(|it| it.message.contains("rounded")),
        "a capped integer is taken for rounded"
    );
    assert_eq!(hero, Ok(Capped { score: Exact::Whole(1000), most: 1e9 }));
}
