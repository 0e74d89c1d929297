//! A type's codec writes what serde would, reads nothing else, and finds changes that rebuild the new bytes: `docs/game/codecs.md`.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::json;
use unzoned_api::host::{MAX_OBJECT_BYTES, STAMP_BYTES, Stored, Value};
use unzoned_api::prelude::*;
use unzoned_api::{Handlers, has_codec};

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "handlers/world.rs"]
mod world;

use self::world::{World, assert_rejected, pack};

/// The same definitions with a codec, and with serde's derives alone.
macro_rules! twins {
    ($($item:item)*) => {
        $(#[derive(Codec, Clone, Debug)] $item)*

        #[allow(dead_code, reason = "only serde reads them")]
        mod by_serde {
            use super::*;
            $(#[derive(Serialize, Deserialize, Clone, Debug)] $item)*
        }
    };
}

twins! {
    #[derive(Object, Default)]
    #[serde(default)]
    pub struct Hero {
        gold: u64,
        debt: i64,
        small: (u8, i8, u16, i32, bool, char),
        wide: (u128, i128),
        speed: f32,
        luck: Option<f64>,
        #[serde(rename = "called", alias = "title")]
        name: String,
        lore: Bytes,
        rest: Duration,
        mates: Latest<Ref<Hero>, 8>,
        items: Vec<Item>,
        grid: [[u8; 2]; 3],
        tags: BTreeSet<String>,
        prices: BTreeMap<Metal, Box<Price>>,
        r#type: Nothing,
    }

    pub struct Latest<T, const N: usize>(pub VecDeque<T>);

    #[serde(rename_all = "kebab-case")]
    pub enum Item {
        OldRope,
        Ore(u32),
        Pair(i16, Option<Metal>),
        Empty {},
        #[serde(rename_all = "camelCase")]
        LongSword { cutting_edge: u8, runes: Vec<i64> },
    }

    #[derive(PartialEq, Eq, PartialOrd, Ord)]
    pub enum Metal { Tin, Gold, Alloy(u8) }

    #[serde(transparent)]
    pub struct Price { pennies: u64 }

    #[derive(Default)]
    pub struct Nothing;
}

impl<T, const N: usize> Default for Latest<T, N> {
    fn default() -> Self {
        Latest(VecDeque::new())
    }
}

impl<T, const N: usize> Default for by_serde::Latest<T, N> {
    fn default() -> Self {
        by_serde::Latest(VecDeque::new())
    }
}

/// Near a power of two, where the encoding changes.
fn number(rng: &mut SmallRng) -> i128 {
    ((1 << rng.random_range(0..127)) % (1 << [8, 17, 33, 65, 126][rng.random_range(0..5)])
        + rng.random_range(-2..2))
        * [1, -1][rng.random_range(0..2)]
}

fn text(rng: &mut SmallRng) -> String {
    let length = [0, 1, 5, 31, 32, 255, 256][rng.random_range(0..7)];
    (0..length).map(|_| rng.random_range('a'..='c')).collect()
}

fn metal(rng: &mut SmallRng) -> Metal {
    [Metal::Tin, Metal::Gold, Metal::Alloy(rng.random()), Metal::Alloy(rng.random())][rng.random_range(0..4)]
        .clone()
}

fn item(rng: &mut SmallRng) -> Item {
    match rng.random_range(0..5) {
        0 => Item::OldRope,
        1 => Item::Ore(number(rng) as u32),
        2 => Item::Pair(number(rng) as i16, rng.random::<bool>().then(|| metal(rng))),
        3 => Item::Empty {},
        _ => Item::LongSword {
            cutting_edge: rng.random(),
            runes: vec![number(rng) as i64; rng.random_range(0..18)],
        },
    }
}

fn edit(hero: &mut Hero, rng: &mut SmallRng) {
    let (n, at) = (number(rng), rng.random_range(0..=hero.items.len()));
    match rng.random_range(0..20) {
        0 => (hero.gold, hero.debt) = (n as u64, number(rng) as i64),
        1 => hero.small = (n as u8, n as i8, n as u16, n as i32, n > 0, rng.random()),
        2 => hero.wide = (n as u128, n),
        3 => hero.speed = [0.0, -0.0, f32::NAN, n as f32][rng.random_range(0..4)],
        4 => hero.luck = [None, Some(0.0), Some(-0.0), Some(n as f64)][rng.random_range(0..4)],
        5 => hero.name = text(rng),
        6 => hero.lore = text(rng).repeat([1, 300][rng.random_range(0..2)]).into(),
        7 => hero.rest = Duration::from_nanos(n as u64),
        8 => hero.mates.0.push_back(Ref::named(n)),
        9 => hero
            .mates
            .0
            .push_back(Ref::named(["", "007", "-0", "a/b", "hero/7", "~1.2"][rng.random_range(0..6)])),
        10 => drop(hero.mates.0.pop_front()),
        11 => hero.items.extend((0..rng.random_range(0..20)).map(|_| item(rng))),
        12 => hero.items.insert(at, item(rng)),
        13 => drop(hero.items.drain(at..hero.items.len().min(at + rng.random_range(0..7)))),
        14 => hero.items.iter_mut().skip(at).take(2).for_each(|it| *it = item(rng)),
        15 => hero.grid[at % 3][at % 2] = n as u8,
        16 => drop(hero.tags.insert(text(rng)) || hero.tags.pop_first().is_some()),
        17 => drop(hero.prices.insert(metal(rng), Box::new(Price { pennies: n as u64 }))),
        18 => drop(hero.prices.remove(&metal(rng))),
        _ => {}
    }
}

fn value(world: &World) -> Value {
    world.objects.values().next().unwrap().clone()
}

fn world_of(key: &str, bytes: impl Into<Bytes>) -> World {
    let mut world = World::default();
    world.objects.insert(key.into(), Value::new(bytes.into()));
    world
}

fn written<T: Object>(object: T) -> World {
    let mut world = World::default();
    world.eval(move |tx| tx.create(Ref::singleton(), object.clone())).unwrap();
    world
}

/// The values before and after.
fn change<T: Object>(world: &mut World, how: impl Fn(&mut T) + Send + Sync + 'static) -> [Value; 2] {
    let before = value(world);
    world.eval(move |tx| tx.write(Ref::<T>::singleton()).map(|mut it| how(&mut it))).unwrap();
    [before, value(world)]
}

/// Applies the changes, if the types find them, and says how many bytes are new.
#[track_caller]
fn fresh_bytes([old, new]: &[Value; 2]) -> Option<usize> {
    let room = &mut Default::default();
    let changes = new.changes_since(old, room)?;
    let (length, mut built) = (new.len(), Vec::new());
    changes.stretches().for_each(|it| built.extend([it.fresh, &old.bytes()[it.from..][..it.len]].concat()));
    assert_eq!((&built[..], length), (&new.bytes()[..], built.len()));
    assert_eq!(changes.is_empty(), old.bytes() == new.bytes());
    Some(changes.stretches().map(|it| it.fresh.len()).sum())
}

proptest! {
    #[test]
    fn any_edits_give_serdes_bytes_and_changes_that_rebuild_them(seed: u64) {
        let rng = Arc::new(Mutex::new(SmallRng::seed_from_u64(seed)));
        let mut world = written(Hero::default());
        let mut earlier = value(&world);
        for round in 0..40 {
            let rng = rng.clone();
            let [old, new] = change(&mut world, move |hero| (0..1 + round % 4).for_each(|_| edit(hero, &mut rng.lock().unwrap())));
            prop_assert!(!new.is_encoded());
            fresh_bytes(&[old, new.clone()]);
            fresh_bytes(&[earlier.clone(), new.clone()]);
            if round % 5 == 0 {
                earlier = new.clone();
                let [_, by_serde] = change::<by_serde::Hero>(&mut world_of("hero", new.bytes().clone()), |_| ());
                prop_assert_eq!(by_serde.bytes(), new.bytes());
                world = world_of("hero", new.bytes().clone());
                let unchanged = change::<Hero>(&mut world, |_| ());
                prop_assert_eq!(fresh_bytes(&unchanged), Some(0), "the codec reads what it has written");
            }
        }
    }

    /// The audit of a debug build checks that whatever the codec reads is just what it would write.
    #[test]
    fn damaged_bytes_are_read_as_serde_reads_them(seed: u64) {
        let (rng, mut hero) = (&mut SmallRng::seed_from_u64(seed), Hero::default());
        (0..30).for_each(|_| edit(&mut hero, rng));
        (hero.lore, hero.name, hero.tags) = Default::default();
        let whole = value(&written(hero)).bytes().to_vec();
        for _ in 0..20 {
            let mut bytes = whole.clone();
            bytes[rng.random_range(STAMP_BYTES..whole.len())] = rng.random();
            let [one, other] = [0, 1].map(|_| world_of("hero", bytes.clone())).map(Mutex::new);
            let one = one.into_inner().unwrap().eval(|tx| Ok(format!("{:?}", tx.read(Ref::<Hero>::singleton())?)));
            let other = other.into_inner().unwrap().eval(|tx| Ok(format!("{:?}", tx.read(Ref::<by_serde::Hero>::singleton())?)));
            prop_assert_eq!(one.map_err(|it| it.code), other.map_err(|it| it.code));
        }
    }
}

#[derive(Object, Codec, Clone, Default)]
struct Log {
    entries: VecDeque<(u32, String)>,
    blob: Bytes,
}

fn log(entries: u32) -> World {
    written(Log {
        entries: (1000..1000 + entries).map(|n| (n, "entry".into())).collect(),
        blob: vec![7; 9000].into(),
    })
}

#[test]
fn a_list_costs_only_the_items_that_have_come_or_changed() {
    let cost = |how: fn(&mut VecDeque<(u32, String)>)| {
        fresh_bytes(&change(&mut log(500), move |it: &mut Log| how(&mut it.entries)))
    };
    assert_eq!(cost(|it| it[250].0 = 7), Some(1));
    assert_eq!(cost(|it| it.rotate_left(3)), Some(30));
    assert_eq!(cost(|it| drop(it.remove(250))), Some(3));
    assert_eq!(cost(|it| it.insert(250, (7, "".into()))), Some(3 + 3));
    assert_eq!(cost(|it| it.truncate(1)), Some(1));
}

#[test]
fn a_large_replacement_is_left_to_a_search_of_the_bytes() {
    let edit_blob = |it: &mut Log| it.blob = [&it.blob[..], b"!"].concat().into();
    assert_eq!(fresh_bytes(&change(&mut log(1), edit_blob)), None);
    assert_eq!(fresh_bytes(&change(&mut log(500), |it: &mut Log| it.entries.rotate_left(100))), None);
}

#[test]
fn changes_are_found_on_another_thread_with_neither_value_encoded() {
    let world = &mut log(3);
    let [first, _] = change(world, |it: &mut Log| it.entries[0].0 = 1);
    let [_, third] = change(world, |it: &mut Log| it.entries[0].0 += 1);
    std::thread::scope(|scope| {
        scope.spawn(|| _ = third.changes_since(&first, &mut Default::default()).unwrap()).join().unwrap()
    });
    assert!(!first.is_encoded() && !third.is_encoded());
    assert_eq!(fresh_bytes(&[first, third]), Some(1));
}

#[derive(Object, Codec, Clone, Debug, PartialEq)]
#[object(keep_unknown_fields)]
struct Purse {
    gold: u64,
    gems: u8,
}

#[test]
fn bytes_in_any_other_form_are_read_by_serde_and_get_no_changes_from_the_type() {
    let long_number = b"\x82\xa4gold\xcd\x00\x05\xa4gems\x00".to_vec();
    for bytes in [pack(&json!({"gems": 0, "gold": 5})), pack(&json!({"gold": 5})), long_number] {
        let world = &mut world_of("purse", bytes);
        let [old, new] = change(world, |it: &mut Purse| it.gold += 1);
        assert!(new.changes_since(&old, &mut Default::default()).is_none());
        assert_eq!(Stored::of(new.bytes()).body, b"\x82\xa4gold\x06\xa4gems\x00");
        assert_eq!(fresh_bytes(&change(world, |it: &mut Purse| it.gold += 1)), Some(1));
    }
}

#[test]
fn a_newer_field_is_kept_and_a_newer_version_is_refused() {
    let mut world = World::default();
    world.put("purse", json!({"gold": 5, "gems": 0, "title": "Sir"}));
    for gold in [6, 7] {
        let [old, new] = change(&mut world, |it: &mut Purse| it.gold += 1);
        let stored: serde_json::Value = rmp_serde::from_slice(Stored::of(new.bytes()).body).unwrap();
        assert_eq!(stored, json!({"gold": gold, "gems": 0, "title": "Sir"}));
        assert!(new.changes_since(&old, &mut Default::default()).is_none());
    }
    let newer = &mut world_of("purse", &b"\x92\xd5v\x00\x02\x82\xa4gold\x06\xa4gems\x00"[..]);
    assert_rejected(newer.eval(|tx| tx.read(Ref::<Purse>::singleton())), "outdated", "version 2");
}

#[test]
fn the_first_write_after_format_6_or_another_build_changes_the_stamp() {
    for stamp in [&b""[..], b"\x92\xd7s\x00\x01\x00\x09anew"] {
        let world = &mut world_of("purse", [stamp, b"\x82\xa4gold\x06\xa4gems\x00"].concat());
        assert_eq!(fresh_bytes(&change(world, |it: &mut Purse| it.gold += 1)), Some(STAMP_BYTES + 1));
    }
}

#[test]
fn a_value_of_another_type_gives_no_changes() {
    let (purse, log) = (value(&written(Purse { gold: 1, gems: 1 })), value(&log(1)));
    assert!(purse.changes_since(&log, &mut Default::default()).is_none());
}

#[test]
fn a_long_name_and_a_large_value_are_refused_by_the_task_that_writes_them() {
    #[derive(Object, Codec, Clone)]
    struct Crew(Vec<Ref<Purse>>, Vec<u8>);
    let write = |objects: u32, name: usize, bytes: usize| {
        let crew = Crew(vec![Ref::named("x".repeat(name))], vec![0; bytes]);
        World::default().eval(move |tx| (0..objects).try_for_each(|n| tx.create(Ref::named(n), crew.clone())))
    };
    write(1, 256, 0).unwrap();
    assert_rejected(write(1, 257, 0), "bad_value", "at most 256 bytes");
    write(8, 0, MAX_OBJECT_BYTES - 8).unwrap();
    assert_rejected(write(1, 0, MAX_OBJECT_BYTES - 7), "too_large", "would take 1048577 bytes");
    assert_rejected(write(9, 0, MAX_OBJECT_BYTES - 8), "too_large", "may write at most");
    write(80, 0, 100_000).expect("its bound is over the limit, but its size is not");
}

#[test]
#[allow(unreachable_patterns, reason = "an alias hides a variant")]
fn a_type_that_might_not_come_back_is_left_to_serde() {
    macro_rules! unproved {
        ($($item:item)*) => {$({
            #[derive(Object, Codec, Clone)]
            #[allow(dead_code)]
            $item
            assert!(!has_codec::<It>(), "{}", stringify!($item));
        })*};
    }
    #[derive(Serialize, Deserialize, Clone)]
    struct Foreign;
    #[derive(Codec, Clone)]
    struct Maybe(Option<u8>);
    unproved! {
        struct It(Vec<Foreign>);
        struct It(Latest<Foreign, 1>);
        struct It(HashMap<u8, u8>);
        struct It(Arc<Mutex<u8>>);
        struct It(std::time::SystemTime);
        struct It(Vec<Option<Option<u8>>>);
        struct It(Option<Box<Maybe>>);
        struct It(Option<()>);
        struct It(Vec<It>);
        enum It { End, In(Box<Self>) }
        struct It { #[serde(skip_serializing_if = "Option::is_none")] a: Option<u8> }
        struct It { #[serde(flatten)] a: Purse }
        #[serde(untagged)] enum It { A(u8), B(u16) }
        #[serde(tag = "is")] enum It { A }
        struct It { #[serde(rename(serialize = "b"))] a: u8 }
        enum It { #[serde(alias = "B")] A, B }
    }
    assert!(has_codec::<Hero>() && !has_codec::<by_serde::Hero>());

    #[derive(Object, Codec, Clone)]
    struct Wish(Option<Option<u8>>);
    let wish = written(Wish(Some(None))).eval(|tx| Ok(tx.read(Ref::<Wish>::singleton())?.0));
    assert_eq!(wish, Ok(None), "it is cached as it comes back");
}

#[test]
fn every_rule_of_renaming_gives_serdes_names() {
    macro_rules! check {
        ($($rule:literal)*) => {$({
            #[derive(Object, Codec, Clone)]
            #[serde(rename_all = $rule)]
            enum It { A, HTTPPort2, #[serde(rename_all = $rule)] LongSword { a: u8, two_long_words: u8, _x_y2: u8 } }
            assert!(has_codec::<It>());
            for it in [It::A, It::HTTPPort2, It::LongSword { a: 1, two_long_words: 2, _x_y2: 3 }] {
                assert_eq!(Stored::of(value(&written(it.clone())).bytes()).body, rmp_serde::to_vec_named(&it).unwrap());
            }
        })*};
    }
    check!("lowercase" "UPPERCASE" "PascalCase" "camelCase" "snake_case" "SCREAMING_SNAKE_CASE" "kebab-case" "SCREAMING-KEBAB-CASE");
}

#[test]
fn handles_and_the_objects_of_collections_have_codecs() {
    #[derive(Object, Codec, Clone)]
    struct Guild(Map<String, Purse>, SortedMap<u64, u64>, Queue<String>, Option<TimerHandle>);
    #[task]
    fn ring(_tx: &mut Tx, _purse: Purse) -> Result<()> {
        Ok(())
    }
    let mut world = World::default();
    let found = |tx: &mut Tx| {
        let timer = tx.schedule(ring(Purse { gold: 1, gems: 2 }))?;
        let guild = Guild(Map::new(tx)?, SortedMap::new(tx)?, Queue::new(tx)?, Some(timer));
        guild.0.insert(tx, &"ann".into(), Purse { gold: 1, gems: 2 })?;
        guild.1.insert(tx, &1, 2)?;
        guild.2.push(tx, "hello".into())?;
        tx.create(Ref::singleton(), guild)
    };
    let effects = world.run_in(Handlers::new().scheduled(ring), found).unwrap();
    let encoded =
        effects.writes.iter().filter(|it| it.1.as_ref().unwrap().is_encoded()).map(|it| it.0.kind());
    assert_eq!(Vec::from_iter(encoded), ["$timer"]);
    let purse = world.at_revision(0).eval(|tx| tx.read(Ref::<Guild>::singleton())?.0.get(tx, &"ann".into()));
    assert_eq!(purse, Ok(Some(Purse { gold: 1, gems: 2 })));
}

#[test]
fn the_derive_takes_what_serdes_derives_take() {
    fn doubled<S: serde::Serializer>(number: &u8, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_u8(number * 2)
    }
    #[derive(Codec, Clone, Copy, Debug, PartialEq, JsonSchema)]
    #[repr(u8)]
    #[non_exhaustive]
    enum Rank {
        Low = 3,
        High = 7,
    }
    #[derive(Codec, Clone, Debug, PartialEq)]
    pub struct Pair<A, B = u8>(A, B)
    where
        A: Clone;
    #[derive(Codec, Clone, Debug, PartialEq)]
    #[serde(bound = "")]
    struct Link<T: Object>(Ref<T>);
    #[derive(Codec, Clone, Debug, PartialEq)]
    #[serde(from = "u8", into = "u8")]
    struct Level(u8);
    impl From<u8> for Level {
        fn from(level: u8) -> Level {
            Level(level)
        }
    }
    impl From<Level> for u8 {
        fn from(level: Level) -> u8 {
            level.0
        }
    }
    #[derive(Object, Codec, Clone, Debug, PartialEq)]
    #[rustfmt::skip]
    pub struct Wide {
        a: u8, b: u8, c: u8, d: u8, e: u8, f: u8, g: u8, h: u8, i: u8, j: u8, k: u8, l: u8, m: u8,
        #[cfg(any())] absent: Foreign,
        a_name_of_more_than_thirty_one_bytes: Pair<Rank>,
        größe: Link<Purse>,
        next: Option<Ref<Self>>,
    }
    #[derive(Object, Codec, Clone, Debug, PartialEq)]
    struct Odd(Level, #[serde(serialize_with = "doubled")] u8);

    let mut wide = json!({"a_name_of_more_than_thirty_one_bytes": ["High", 1], "größe": 7, "next": null});
    ('a'..='m').for_each(|name| wide[name.to_string()] = json!(1));
    let wide: Wide = serde_json::from_value(wide).unwrap();
    assert!(has_codec::<Wide>() && !has_codec::<Odd>());
    assert_eq!(
        Stored::of(value(&written(wide.clone())).bytes()).body,
        rmp_serde::to_vec_named(&wide).unwrap()
    );
    assert_eq!(Stored::of(value(&written(Odd(Level(1), 2))).bytes()).body, [0x92, 1, 4]);
}
