//! Each of several builds reads what each other has written, in every shape that serde offers. It gets the right
//! answer or a refusal, and it is refused only where `docs/changing-types.md` says so.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use serde::de::DeserializeOwned;
use unzoned_api::host::{Rejection, Value};
use unzoned_api::prelude::*;

use crate::world::World;

/// What an item means, whatever a build calls it: whether it is a belt, its sword, and its age.
type Meaning = (bool, Option<u8>, Option<u8>);

trait Item: Serialize + DeserializeOwned + Clone + Ord + Send + Sync + 'static {
    fn new(meaning: Meaning) -> Self;
    fn meaning(&self) -> Meaning;
}

/// Makes an enum whose two variants have the fields of a ring and of a belt, or hold those structs.
macro_rules! shape {
    ($(#[$how:meta])? $name:ident, $sword:ident, $ring:tt, $belt:tt) => {
        #[derive(Serialize, Deserialize, Clone, PartialEq, Eq, PartialOrd, Ord)]
        $(#[$how])?
        pub enum $name { Ring $ring, Belt $belt }

        impl Item for $name {
            fn new((is_belt, $sword, age): Meaning) -> Self {
                if is_belt { Self::Belt { $sword, age, gem: 1 } } else { Self::Ring { $sword, age, gem: 1 } }
            }

            fn meaning(&self) -> Meaning {
                let (Self::Ring { $sword, age, .. } | Self::Belt { $sword, age, .. }) = *self;
                (matches!(self, Self::Belt { .. }), $sword, age)
            }
        }
    };
    ($(#[$how:meta])? $name:ident holds $(#[$field:meta])? $inner:ty) => {
        #[derive(Serialize, Deserialize, Clone, PartialEq, Eq, PartialOrd, Ord)]
        $(#[$how])?
        pub enum $name { Only { $(#[$field])? inner: $inner } }

        impl Item for $name {
            fn new(meaning: Meaning) -> Self {
                Self::Only { inner: Item::new(meaning) }
            }

            fn meaning(&self) -> Meaning {
                let Self::Only { inner } = self;
                inner.meaning()
            }
        }
    };
}

/// A build, by the attributes of a ring's sword, of a belt's, and of the gem that only some builds have.
macro_rules! build {
    ($build:ident, $sword:ident, ring($($ring:tt)*), belt($($belt:tt)*), gem($($gem:tt)*)) => {
        build!(@shapes $build, $sword,
            { #[serde($($ring)*)] $sword: Option<u8>, age: Option<u8>, #[serde($($gem)*)] gem: u8 },
            { #[serde($($belt)*)] $sword: Option<u8>, age: Option<u8>, #[serde($($gem)*)] gem: u8 });
    };
    (@shapes $build:ident, $sword:ident, $ring:tt, $belt:tt) => {
        mod $build {
            use super::*;
            shape!(Plain, $sword, $ring, $belt);
            shape!(#[serde(tag = "is")] Tagged, $sword, $ring, $belt);
            shape!(#[serde(tag = "is", content = "with")] Adjacent, $sword, $ring, $belt);
            shape!(#[serde(untagged)] Untagged holds Plain);
            shape!(#[serde(tag = "of")] Nested holds Tagged);
            shape!(FlatTagged holds #[serde(flatten)] Tagged);
            shape!(FlatPlain holds #[serde(flatten)] Plain);

            pub const SHAPES: [Shape; 7] = [
                Shape::of::<Plain>(), Shape::of::<Tagged>(), Shape::of::<Adjacent>(), Shape::of::<Untagged>(),
                Shape::of::<Nested>(), Shape::of::<FlatTagged>(), Shape::of::<FlatPlain>(),
            ];
        }
    };
}

build!(old, sword, ring(alias = "weapon"), belt(), gem(skip));
build!(sparse, sword, ring(alias = "weapon"), belt(skip_serializing_if = "Option::is_none"), gem(skip));
build!(wider, sword, ring(alias = "weapon"), belt(), gem(default));
build!(
    renamed,
    weapon,
    ring(alias = "sword"),
    belt(alias = "sword", skip_serializing_if = "Option::is_none"),
    gem(skip)
);

const BUILDS: [(&str, [Shape; 7]); 4] = [
    ("old", old::SHAPES),
    ("sparse", sparse::SHAPES),
    ("wider", wider::SHAPES),
    ("renamed", renamed::SHAPES),
];
/// The shapes from here on are flattened.
const FIRST_FLAT: usize = 5;

#[derive(Serialize, Deserialize, Clone)]
#[serde(bound = "")]
struct Bag<T: Item> {
    list: Vec<T>,
    set: BTreeSet<T>,
    map: BTreeMap<usize, T>,
    keys: BTreeMap<T, ()>,
}

impl<T: Item> Object for Bag<T> {
    const KIND: &'static str = "bag";
}

#[derive(Clone, Copy)]
struct Shape {
    write: fn(Vec<Meaning>, u8) -> Bytes,
    read: fn(Bytes) -> Result<BTreeSet<Meaning>, Rejection>,
}

impl Shape {
    const fn of<T: Item>() -> Shape {
        Shape { write: write::<T>, read: read::<T> }
    }
}

/// Puts the items in one of the bag's fields.
fn write<T: Item>(items: Vec<Meaning>, field: u8) -> Bytes {
    let items = |of| items.iter().filter(move |_| field == of).copied().map(T::new);
    let bag = Bag {
        list: items(0).collect(),
        set: items(1).collect(),
        map: items(2).enumerate().collect(),
        keys: items(3).map(|item| (item, ())).collect(),
    };
    let mut world = World::default();
    world.eval(move |tx| tx.create(Ref::singleton(), bag.clone()).map(drop)).unwrap();
    world.objects[&"bag".into()].bytes().clone()
}

fn read<T: Item>(bytes: Bytes) -> Result<BTreeSet<Meaning>, Rejection> {
    let mut world = World::default();
    world.objects.insert("bag".into(), Value::new(bytes));
    world.eval(|tx| {
        let Bag { list, set, map, keys } = &*tx.read(Ref::<Bag<T>>::singleton())?;
        Ok(list.iter().chain(set).chain(map.values()).chain(keys.keys()).map(T::meaning).collect())
    })
}

fn may_refuse(writer: &str, reader: &str, shape: usize, field: u8, items: &[Meaning]) -> bool {
    let has_belt = |with_sword| items.iter().any(|item| item.0 && item.1.is_some() == with_sword);
    match (writer, reader) {
        (_, _) if writer == reader => false,
        ("renamed", _) => has_belt(true),
        // An unknown field: in a flattened struct, in a map's key, or beside an alias out of our sight.
        ("wider", _) => shape >= FIRST_FLAT || field == 3 || reader == "renamed" && shape > 0,
        _ => false,
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn no_build_misreads_what_another_has_written(
        items in prop::collection::vec((any::<bool>(), prop::option::of(0..3u8), prop::option::of(0..3u8)), 1..6),
        field in 0..4u8,
    ) {
        for shape in 0..7 {
            for (writer, writes) in BUILDS {
                let bytes = (writes[shape].write)(items.clone(), field);
                for (reader, reads) in BUILDS {
                    let case = format!("{reader} reads shape {shape} of {writer}");
                    match (reads[shape].read)(bytes.clone()) {
                        Ok(read) => prop_assert_eq!(read, BTreeSet::from_iter(items.clone()), "{}", case),
                        Err(why) => prop_assert!(may_refuse(writer, reader, shape, field, &items), "{case}: {why}"),
                    }
                }
            }
        }
    }
}
