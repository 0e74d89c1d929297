//! A new build with the same types reads every value, in whatever order its maps and sets were stored.

use std::collections::{BTreeSet, BinaryHeap, HashMap, HashSet};
use std::hash::{BuildHasherDefault, DefaultHasher, Hash, Hasher};

use serde::{Deserializer, Serializer};
use unzoned_api::prelude::*;
use unzoned_api::rand::SeedableRng;
use unzoned_api::rand::rngs::StdRng;

use crate::heroes::*;
use crate::world::assert_rejected;

/// Equal by its bits, so that it can be a key.
#[derive(Serialize, Deserialize, Clone, Copy, Debug)]
struct Real(f64);

impl PartialEq for Real {
    fn eq(&self, other: &Real) -> bool {
        self.0.to_bits() == other.0.to_bits()
    }
}

impl Eq for Real {}

impl Hash for Real {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.to_bits().hash(state);
    }
}

/// Its order is the same in every process, but depends on how large it has once been.
type FixedSet = HashSet<u8, BuildHasherDefault<DefaultHasher>>;

macro_rules! hashed_parts {
    ($($item:item)*) => {$(#[derive(Serialize, Deserialize, Clone, Debug, PartialEq, Eq)] $item)*};
}

hashed_parts! {
    enum Tree {
        Unit,
        Whole(i8),
        Real(Real),
        Text(String),
        Tiles(HashSet<(i8, i8)>),
        Paths(BTreeSet<Vec<i8>>),
        Pair(Box<(Tree, Tree)>),
        List(Vec<Tree>),
        Set(HashSet<Tree>),
        Map(HashMap<Tree, Tree>),
        ByName(HashMap<String, Tree>),
        ByReal(HashMap<Real, Tree>),
        ByPlace(HashMap<[i8; 3], Tree>),
        AsPairs(#[serde(serialize_with = "as_pairs", deserialize_with = "from_pairs")] HashMap<i8, Tree>),
        Converted(Converted),
        Tagged(Box<Tagged>),
        Untagged(Box<Untagged>),
        Flat(Box<Flat>),
        Labelled(Box<Labelled>),
    }
    #[serde(tag = "is")]
    enum Tagged { One { tree: Tree } }
    #[serde(untagged)]
    enum Untagged { Many { trees: HashSet<Tree> }, Two(Tree, Tree) }
    enum Class { Mage { spells: HashSet<Tree>, fixed: FixedSet }, Monk(Tree, Tree) }
    struct Flat { #[serde(flatten)] class: Class }
    #[serde(tag = "is")]
    struct Labelled { tree: Tree }
    #[serde(from = "Vec<i8>", into = "Vec<i8>")]
    struct Converted(HashSet<i8>);
}

impl Hash for Tree {
    fn hash<H: Hasher>(&self, state: &mut H) {
        std::mem::discriminant(self).hash(state);
        match self {
            Tree::Whole(it) => it.hash(state),
            Tree::Pair(it) => it.hash(state),
            Tree::List(it) => it.hash(state),
            _ => {}
        }
    }
}

impl From<Vec<i8>> for Converted {
    fn from(items: Vec<i8>) -> Converted {
        Converted(items.into_iter().collect())
    }
}

impl From<Converted> for Vec<i8> {
    fn from(set: Converted) -> Vec<i8> {
        set.0.into_iter().collect()
    }
}

fn as_pairs<S: Serializer>(map: &HashMap<i8, Tree>, to: S) -> Result<S::Ok, S::Error> {
    to.collect_seq(map.iter().map(|(key, value)| (*key, value)))
}

fn from_pairs<'de, D: Deserializer<'de>>(from: D) -> Result<HashMap<i8, Tree>, D::Error> {
    Ok(Vec::deserialize(from)?.into_iter().collect())
}

fn some<C: FromIterator<T>, T>(dice: &mut StdRng, mut item: impl FnMut(&mut StdRng) -> T) -> C {
    (0..dice.random_range(0..6)).map(|_| item(dice)).collect()
}

/// There are few plain values, so that many items differ only in the order of their parts.
fn tree(dice: &mut StdRng, depth: u8) -> Tree {
    let whole = |dice: &mut StdRng| dice.random_range(0..3);
    let real = |dice: &mut StdRng| {
        Real([0.0, -0.0, 0.1, f64::NAN, -f64::NAN, f64::INFINITY][dice.random_range(0..6)])
    };
    let text = |dice: &mut StdRng| ["is", "tree", "Unit", ""][dice.random_range(0..4)].to_owned();
    let below = |dice: &mut StdRng| tree(dice, depth - 1);
    match dice.random_range(0..if depth == 0 { 7 } else { 22 }) {
        0 => Tree::Unit,
        1 => Tree::Whole(whole(dice)),
        2 => Tree::Real(real(dice)),
        3 => Tree::Text(text(dice)),
        4 => Tree::Tiles(some(dice, |dice| (whole(dice), whole(dice)))),
        5 => Tree::Paths(some(dice, |dice| some(dice, whole))),
        6 => Tree::Converted(Converted(some(dice, whole))),
        7 => Tree::Pair((below(dice), below(dice)).into()),
        8 => Tree::List(some(dice, below)),
        9 => Tree::Set(some(dice, below)),
        10 => {
            let (one, other) = (below(dice), below(dice));
            Tree::Set([(one.clone(), other.clone()), (other, one)].map(|it| Tree::Pair(it.into())).into())
        }
        11 => Tree::Map(some(dice, |dice| (below(dice), below(dice)))),
        12 => Tree::ByName(some(dice, |dice| (text(dice), below(dice)))),
        13 => Tree::ByReal(some(dice, |dice| (real(dice), below(dice)))),
        14 => {
            let same = below(dice);
            Tree::ByPlace(some(dice, |dice| ([(); 3].map(|()| whole(dice)), same.clone())))
        }
        15 => Tree::AsPairs(some(dice, |dice| (whole(dice), below(dice)))),
        16 => Tree::Tagged(Tagged::One { tree: below(dice) }.into()),
        17 => Tree::Untagged(Untagged::Many { trees: some(dice, below) }.into()),
        18 => Tree::Untagged(Untagged::Two(below(dice), below(dice)).into()),
        19 => {
            let mut fixed = FixedSet::from_iter(0..200);
            fixed.retain(|it| it % 30 == 0);
            Tree::Flat(Flat { class: Class::Mage { spells: some(dice, below), fixed } }.into())
        }
        20 => Tree::Flat(Flat { class: Class::Monk(below(dice), below(dice)) }.into()),
        _ => Tree::Labelled(Labelled { tree: below(dice) }.into()),
    }
}

fn trees() -> impl Iterator<Item = (u64, Tree)> {
    (0..600).map(|seed| (seed, tree(&mut StdRng::seed_from_u64(seed), 1 + seed as u8 % 4)))
}

#[test]
fn a_new_build_with_the_same_types_reads_every_value() {
    heroes! { struct Hero { tree: Tree } }
    let map = || Map::<u8, Hero>::named("heroes");
    for (seed, tree) in trees() {
        let hero = Hero { tree };
        let (mut world, value) = (written(hero.clone()), hero.clone());
        world.eval(move |tx| map().insert(tx, &1, value.clone())).unwrap();
        let both = move |tx: &Tx| Ok((Hero::clone(&*tx.read(Ref::singleton())?), map().get(tx, &1)?));
        assert_eq!(world.use_build("again").eval(both), Ok((hero.clone(), Some(hero))), "seed {seed}");
    }
}

#[test]
fn an_older_build_changes_a_field_beside_any_value_that_it_has_to_keep() {
    hashed_parts! { struct Aim { tree: Tree } struct KeenAim { tree: Tree, streak: u8 } }
    heroes! { struct Older { gold: u8, aim: Aim } struct Newer { gold: u8, aim: KeenAim } }
    for (seed, tree) in trees() {
        let aim = KeenAim { tree, streak: 7 };
        let mut world = written(Newer { gold: 0, aim: aim.clone() });
        for _ in 0..2 {
            assert_eq!(change::<Older>(&mut world, |it| it.gold += 1), Ok(()), "seed {seed}");
        }
        assert_eq!(read(&mut world), Ok(Newer { gold: 2, aim }), "seed {seed}");
    }
}

#[test]
fn a_change_of_a_zeros_sign_in_a_part_that_is_kept_is_refused_and_not_lost() {
    #[derive(Serialize, Deserialize, Clone, Debug, PartialEq)]
    struct Aim {
        drift: f64,
    }
    heroes! { struct Archer { aim: Aim } }
    let world = &mut world_with(serde_json::json!({"aim": {"drift": 0.0, "streak": 1}}));
    assert_rejected(change::<Archer>(world, |it| it.aim.drift = -0.0), "outdated", "`streak`");
}

#[test]
fn thousands_of_keys_that_differ_only_in_their_order_are_read() {
    #[derive(Object, Serialize, Deserialize, Clone)]
    #[object(kind = "hero")]
    struct Hero(HashMap<Vec<bool>, HashSet<u8>>, BinaryHeap<Vec<bool>>);
    let keys = (0..1u16 << 14).filter(|it| it.count_ones() == 7);
    let keys = keys.map(|it| Vec::from_iter((0..14).map(|bit| it >> bit & 1 == 1)));
    let hero = Hero(keys.clone().map(|key| (key, [1, 2, 3].into())).collect(), keys.collect());
    let again = written(hero.clone()).use_build("again").eval(|tx| tx.read(Ref::<Hero>::singleton()));
    assert!(again.unwrap().0 == hero.0);
}

#[test]
fn the_items_of_a_hash_set_can_gain_fields_and_aliases() {
    parts! {
        #[derive(Hash)] enum Old { Rope, Ring { worth: u8, level: u8 }, Belt { worth: u8 }, Band(u8, u8) }
        #[derive(Hash)] enum New {
            Rope { length: u8 },
            Ring { worth: u8, level: u8 },
            Belt { #[serde(alias = "worth")] price: u8, level: u8 },
            #[serde(alias = "Band")] Torc(u8, u8),
        }
    }
    heroes! { struct Older(HashSet<Old>); struct Newer(HashSet<New>); }
    let old =
        |worth| [Old::Rope, Old::Ring { worth, level: 1 }, Old::Belt { worth }, Old::Band(worth, 40 - worth)];
    let new = |worth| {
        let belt = New::Belt { price: worth, level: 0 };
        [New::Rope { length: 0 }, New::Ring { worth, level: 1 }, belt, New::Torc(worth, 40 - worth)]
    };
    let world = &mut written(Older((0..40).flat_map(old).collect()));
    assert_eq!(read(world), Ok(Newer((0..40).flat_map(new).collect())));
}

#[test]
fn an_object_that_is_written_as_a_hash_map_keeps_unknown_fields_under_their_own_keys() {
    parts! { struct Sword { edge: u8 } }
    heroes! {
        #[serde(from = "HashMap<String, Sword>", into = "HashMap<String, Sword>")]
        struct Rack(Vec<(String, Sword)>);
    }
    impl From<HashMap<String, Sword>> for Rack {
        fn from(swords: HashMap<String, Sword>) -> Rack {
            Rack(swords.into_iter().collect())
        }
    }
    impl From<Rack> for HashMap<String, Sword> {
        fn from(rack: Rack) -> Self {
            rack.0.into_iter().collect()
        }
    }
    let mut rack = serde_json::Value::from_iter(
        (0..20).map(|n| (format!("no. {n}"), serde_json::json!({"edge": n, "rune": n}))),
    );
    let world = &mut world_with(rack.clone());
    change::<Rack>(world, |it| it.0.push(("new".into(), Sword { edge: 1 }))).unwrap();
    rack["new"] = serde_json::json!({"edge": 1});
    assert_eq!(stored(world), rack);
}

#[test]
fn a_new_field_gets_its_default_beside_a_struct_of_the_same_name_that_has_none() {
    mod arena {
        use super::*;
        parts! { pub struct Stats { pub wins: u8, #[serde(default = "thousand")] pub rating: u32 } }
        fn thousand() -> u32 {
            1000
        }
    }
    parts! { struct Stats { wins: u8, rating: u32 } }
    heroes! { struct Career { arena: arena::Stats, raid: Stats } }
    let world = &mut world_with(serde_json::json!({"arena": {"wins": 1}, "raid": {"wins": 2}}));
    let Career { arena, raid } = read(world).unwrap();
    assert_eq!((arena.rating, raid.rating), (1000, 0));
}

#[test]
fn the_values_of_a_hash_map_can_gain_a_field_whose_name_is_in_them_already() {
    parts! { struct Crop { level: u8 } struct Plot { crop: Crop } struct RaisedPlot { crop: Crop, level: u8 } }
    heroes! { struct Older(HashMap<(u8, u8), Plot>); struct Newer(HashMap<(u8, u8), RaisedPlot>); }
    let crops = || (0..60).flat_map(|x| (0..60).map(move |y| ((x, y), Crop { level: x })));
    let world = &mut written(Older(crops().map(|(at, crop)| (at, Plot { crop })).collect()));
    assert!(
        read(world) == Ok(Newer(crops().map(|(at, crop)| (at, RaisedPlot { crop, level: 0 })).collect()))
    );
}
