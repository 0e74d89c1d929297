//! A release that changes the type of a map's keys finds all of the entries, or is refused.
//!
//! This is a program of its own, since its many types take minutes to compile, much of that on one thread.

#[allow(dead_code)]
#[path = "../handlers/world.rs"]
mod world;

use std::any::type_name;
use std::cmp::{Ordering, Reverse};

use unzoned_api::collections::{MapKey, SortedKey as Key};
use unzoned_api::host::{Rejection, Stored, Value};
use unzoned_api::prelude::*;

use crate::world::{World, assert_rejected};

macro_rules! keys {
    ($($item:item)*) => {$(#[map_key] #[derive(Debug)] $item)*};
}

/// Keys that only release 0.4 and earlier could look for. They fill maps as those did, and try the checks of real keys.
macro_rules! earlier_keys {
    ($($(#[$option:meta])* $sort:ident $name:ident $parts:tt)*) => {$(
        earlier_keys!(@define $(#[$option])* $sort $name $parts);
        earlier_keys!(@allow $name);
    )*};
    (@define $(#[$option:meta])* enum $name:ident $parts:tt) => {
        #[derive(Serialize, Deserialize, Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
        $(#[$option])* enum $name $parts
    };
    (@define $(#[$option:meta])* struct $name:ident $parts:tt) => {
        #[derive(Serialize, Deserialize, Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
        $(#[$option])* struct $name $parts;
    };
    (@allow $name:ident) => {
        impl MapKey for $name {
            fn __encoding_is_derived() {}
        }
        impl Key for $name {
            fn __order_is_derived() {}
        }
    };
}

keys! {
    enum Metal { Copper, Silver, Gold }
    enum Reordered { Silver, Copper, Gold }
    enum Renumbered { Copper = 2, Silver = 1, Gold = 3 }
    enum Renamed { Copper, Silver, Aurum }
    enum Aliased { Copper, Silver, #[serde(alias = "Gold")] Aurum }
    enum More { Tin, Copper, Silver, Gold, Mithril }
    enum MoreReordered { Tin, Copper, Silver, Mithril, Gold }
    struct Plot { x: u8, y: u8 }
    struct Turned { y: u8, x: u8 }
    struct Raised { x: u8, y: u8, z: u8 }
    struct Seat { id: u8 }
    struct Numbered { id: u8, row: u8 }
}

#[derive(Object, Serialize, Deserialize, Clone)]
struct Ship;

#[derive(Clone, Copy, PartialEq, Debug)]
enum Kind {
    Sorted,
    Hashed,
}

use Kind::*;

fn sorted<K>() -> RankedMap<K, u8> {
    RankedMap::named("it").with_tiny_objects()
}

fn hashed<K>() -> Map<K, u8> {
    Map::named("it").with_tiny_objects()
}

/// Each type of key stands for a build, which starts with nothing cached.
fn deploy<K>(world: &mut World) -> &mut World {
    world.objects.values_mut().for_each(|value| *value = Value::new(value.bytes().clone()));
    world.use_build(type_name::<K>())
}

fn insert<K: Key>(world: &mut World, kind: Kind, key: K) -> Result<Option<u8>, Rejection> {
    deploy::<K>(world).eval(move |tx| match kind {
        Sorted => sorted().insert(tx, &key, 7),
        Hashed => hashed().insert(tx, &key, 7),
    })
}

fn get<K: Key>(world: &mut World, kind: Kind, key: K) -> Result<Option<u8>, Rejection> {
    deploy::<K>(world).eval(move |tx| match kind {
        Sorted => sorted().get(tx, &key),
        Hashed => hashed().get(tx, &key),
    })
}

fn filled<K: Key>(kind: Kind, keys: impl IntoIterator<Item = K>) -> World {
    let mut world = World::default();
    keys.into_iter().for_each(|key| assert_eq!(insert(&mut world, kind, key), Ok(None)));
    world
}

/// With a map of one object, of a few, and of many. Each of the keys is then found, or else none may be looked for.
#[track_caller]
fn check<Old: Key, New: Key>(kind: Kind, is_found: bool, key: impl Fn(u8) -> (Old, New)) {
    for count in [1, 3, 6, 40] {
        let mut world = filled(kind, (0..count).map(|n| key(n).0));
        for n in 0..count {
            match get(&mut world, kind, key(n).1) {
                found if is_found => assert_eq!(found, Ok(Some(7)), "{kind:?} of {count}"),
                refused => assert_rejected(refused, "wrong_type", "restore the type"),
            }
        }
        assert_eq!(insert(&mut world, kind, key(0).1).is_ok(), is_found);
        assert!(is_found || get(&mut world, kind, key(0).0) == Ok(Some(7)));
    }
}

macro_rules! metals {
    ($new:ident, $gold:ident) => {
        |n| {
            let at = usize::from(u8::rem_euclid(n, 3));
            let old = [Metal::Gold, Metal::Copper, Metal::Silver][at].clone();
            ((old, n), ([$new::$gold, $new::Copper, $new::Silver][at].clone(), n))
        }
    };
}

#[test]
fn variants_in_another_order_are_refused_by_a_sorted_map_only() {
    for kind in [Sorted, Hashed] {
        check(kind, kind == Hashed, metals!(Reordered, Gold));
        check(kind, kind == Hashed, metals!(Renumbered, Gold));
    }
}

#[test]
fn fields_in_another_order_are_refused_at_any_depth() {
    for kind in [Sorted, Hashed] {
        check(kind, false, |n| (Plot { x: n, y: 9 }, Turned { x: n, y: 9 }));
        check(kind, false, |n| {
            ((n, Some(vec![Plot { x: 1, y: 9 }])), (n, Some(vec![Turned { x: 1, y: 9 }])))
        });
    }
}

#[test]
fn a_renamed_variant_is_refused_unless_a_sorted_map_has_an_alias() {
    for kind in [Sorted, Hashed] {
        let mut world = filled(kind, (0..40).map(|n| (if n == 0 { Metal::Gold } else { Metal::Copper }, n)));
        assert_rejected(get(&mut world, kind, (Renamed::Aurum, 0)), "wrong_type", "");
        check(kind, kind == Sorted, metals!(Aliased, Aurum));
    }
}

#[test]
fn an_order_that_is_written_by_hand_is_refused_once_it_has_changed() {
    #[derive(Serialize, Deserialize, Clone, PartialEq, Eq)]
    struct Name(String);
    earlier_keys!(@allow Name);
    impl Ord for Name {
        fn cmp(&self, other: &Name) -> Ordering {
            (self.0.to_lowercase(), &self.0).cmp(&(other.0.to_lowercase(), &other.0))
        }
    }
    impl PartialOrd for Name {
        fn partial_cmp(&self, other: &Name) -> Option<Ordering> {
            Some(self.cmp(other))
        }
    }
    check(Sorted, false, |n| (format!("no. {n}"), Name(format!("no. {n}"))));
    check(Sorted, false, |n| ((n, 0u8), (Reverse(n), 0u8)));
}

#[test]
fn an_order_that_differs_only_for_real_keys_is_refused_where_they_are_read() {
    #[derive(Serialize, Deserialize, Clone, PartialEq, Eq)]
    struct Hour(u8);
    earlier_keys!(@allow Hour);
    impl Ord for Hour {
        fn cmp(&self, other: &Hour) -> Ordering {
            (self.0 % 12, self.0).cmp(&(other.0 % 12, other.0))
        }
    }
    impl PartialOrd for Hour {
        fn partial_cmp(&self, other: &Hour) -> Option<Ordering> {
            Some(self.cmp(other))
        }
    }
    let mut world = filled(Sorted, [9u8, 11, 13]);
    assert_rejected(get(&mut world, Sorted, Hour(13)), "wrong_type", "another order");
}

#[test]
fn a_key_that_is_encoded_in_another_way_is_refused_by_a_hashed_map() {
    check(Hashed, false, |n| (u64::from(n), u128::from(n)));
    check(Hashed, false, |n| (n, n.to_string()));
    check(Hashed, false, |n| (n.to_string(), Ref::<Ship>::named(n)));
    check(Hashed, false, |n| (Plot { x: n, y: 9 }, Raised { x: n, y: 9, z: 0 }));
}

#[test]
fn a_change_that_keeps_every_key_in_its_place_is_allowed() {
    for kind in [Sorted, Hashed] {
        check(kind, true, metals!(More, Gold));
        check(kind, true, |n| (n, i64::from(n)));
        check(kind, true, |n| (n, Some(n)));
    }
    check(Sorted, true, |n| (Seat { id: n }, Numbered { id: n, row: 0 }));
}

#[test]
fn added_variants_can_be_undone_but_not_reordered_later() {
    for kind in [Sorted, Hashed] {
        let mut world = filled(kind, (0..40).map(|n| (Metal::Copper, n)));
        insert(&mut world, kind, (More::Copper, 40)).unwrap();
        assert_eq!(insert(&mut world, kind, (Metal::Copper, 40)), Ok(Some(7)));
        assert_eq!(insert(&mut world, kind, (Metal::Silver, 0)), Ok(None));
        let reordered = get(&mut world, kind, (MoreReordered::Copper, 0));
        assert_eq!(reordered.is_ok(), kind == Hashed);
    }
}

#[test]
fn a_key_that_cannot_be_made_up_is_checked_by_the_real_ones() {
    earlier_keys! {
        #[serde(tag = "is")] enum Old { At { x: u8, y: u8 } }
        #[serde(tag = "is")] enum New { At { y: u8, x: u8 } }
    }
    check(Hashed, false, |n| (Some(Old::At { x: n, y: 9 }), Some(New::At { x: n, y: 9 })));
    check(Hashed, true, |n| (Old::At { x: n, y: 9 }, Box::new(Old::At { x: n, y: 9 })));
}

#[test]
fn a_key_that_panics_at_a_made_up_value_or_holds_itself_works_as_any_other() {
    earlier_keys! { #[serde(from = "u8")] struct Big(u8) }
    keys! { enum Path { End(u8), Fork(Box<Path>, Box<Path>) } }
    impl From<u8> for Big {
        fn from(it: u8) -> Big {
            Big(it.checked_sub(100).map(|_| it).expect("it is big"))
        }
    }
    for kind in [Sorted, Hashed] {
        check(kind, true, |n| (Big(100 + n), Box::new(Big(100 + n))));
        let mut world = filled(kind, (0..6).map(Path::End));
        assert_eq!(get(&mut world, kind, Box::new(Path::End(5))), Ok(Some(7)));
    }
}

#[test]
fn every_use_of_a_changed_key_is_refused_but_the_map_can_be_cleared_and_used_again() {
    let key = || Turned { x: 1, y: 9 };
    let uses: [fn(&Tx, Turned) -> Result<()>; 9] = [
        |tx, key| sorted().contains_key(tx, &key).map(drop),
        |tx, key| sorted().discard(tx, &key).map(drop),
        |tx, key| sorted().prefetch(tx, [&key]),
        |tx, key| sorted().range(key..).page(tx, 1).map(drop),
        |tx, key| sorted().rank(tx, &key).map(drop),
        |tx, _| sorted::<Turned>().key_at(tx, 0).map(drop),
        |tx, key| hashed().remove(tx, &key).map(drop),
        |tx, key| hashed().discard(tx, &key).map(drop),
        |tx, key| hashed().page(tx, Some(key), 1).map(drop),
    ];
    let mut world = filled(Sorted, (0..40).map(|x| Plot { x, y: 9 }));
    (0..40).for_each(|x| assert_eq!(insert(&mut world, Hashed, Plot { x, y: 9 }), Ok(None)));
    while !world.objects.is_empty() {
        let is_whole = ["@sorted/it", "@map/it"].iter().all(|it| world.objects.contains_key(&(*it).into()));
        for it in uses.into_iter().filter(|_| is_whole) {
            assert_rejected(deploy::<Turned>(&mut world).eval(move |tx| it(tx, key())), "wrong_type", "");
        }
        world.eval(|tx| sorted::<Turned>().clear(tx).and(hashed::<Turned>().delete(tx))).unwrap();
    }
    assert_eq!(insert(&mut world, Sorted, key()), Ok(None));
}

#[test]
fn a_minted_map_that_has_been_emptied_takes_another_type_of_key() {
    let mut world = World::default();
    let map = world.eval(|tx| {
        let map = Map::new(tx)?;
        map.insert(tx, &1u8, ()).and(map.remove(tx, &1)).map(|_| serde_json::json!(map))
    });
    let map: Map<String, ()> = serde_json::from_value(map.unwrap()).unwrap();
    assert_eq!(world.eval(move |tx| map.insert(tx, &"ann".into(), ())), Ok(None));
}

#[test]
fn a_small_sorted_map_does_without_the_samples_of_a_large_type() {
    let size = |count| {
        let world = filled(Sorted, (0..count).map(|n| [n; 32]));
        world.objects[&"@sorted/it".into()].len()
    };
    assert!(size(1) < 200 && size(5) > 2000);
    check(Hashed, false, |n| (([[n; 32]; 2], Plot { x: 1, y: 9 }), ([[n; 32]; 2], Turned { x: 1, y: 9 })));
}

#[test]
fn a_key_with_a_part_that_refuses_some_made_up_values_is_checked_by_others() {
    earlier_keys! { #[serde(try_from = "String")] struct Nick(String) }
    impl TryFrom<String> for Nick {
        type Error = &'static str;

        fn try_from(it: String) -> Result<Nick, &'static str> {
            (it.len() >= 3).then_some(Nick(it)).ok_or("too short")
        }
    }
    let (metal, nick) = (metals!(Reordered, Gold), |n| Nick(format!("no. {n}")));
    check(Sorted, false, |n| ((metal(n).0.0, nick(n)), (metal(n).1.0, nick(n))));
}

#[test]
fn a_small_sorted_map_whose_key_cannot_be_made_up_is_checked_by_its_ends() {
    earlier_keys! { #[serde(tag = "is")] enum Tagged { At { x: u8 } } }
    let old = [Metal::Copper, Metal::Copper, Metal::Silver, Metal::Silver, Metal::Gold];
    let mut world = filled(Sorted, old.into_iter().zip((0..).map(|x| Tagged::At { x })));
    let found = get(&mut world, Sorted, (Reordered::Copper, Tagged::At { x: 0 }));
    assert_rejected(found, "wrong_type", "another order");
}

#[test]
fn a_release_that_adds_a_variant_can_be_undone_in_a_map_that_it_has_made() {
    earlier_keys! {
        enum Open { Copper, #[serde(other)] Unknown }
        enum Wider { Copper, Tin, #[serde(other)] Unknown }
    }
    for kind in [Sorted, Hashed] {
        check(kind, true, |n| ((More::Copper, n), (Metal::Copper, n)));
        check(kind, true, |n| ((Wider::Copper, n), (Open::Copper, n)));
    }
}

#[test]
fn a_newer_variant_in_a_small_hashed_map_of_a_large_type_holds_up_no_other_key() {
    let mut world = filled(Hashed, [More::Copper, More::Mithril].map(|it| ([1u8; 8], it)));
    assert_eq!(get(&mut world, Hashed, ([1u8; 8], Metal::Copper)), Ok(Some(7)));
    assert_eq!(insert(&mut world, Hashed, ([1u8; 8], Metal::Gold)), Ok(None));
}

#[test]
fn a_variant_whose_contents_have_changed_is_not_taken_for_a_newer_one() {
    keys! {
        enum Old { Bank, Player(String) }
        enum New { Bank, Player(u8) }
    }
    check(Hashed, false, |n| (Old::Player(n.to_string()), New::Player(n)));
}

/// What 92b0118b has stored for `filled`: 40 keys of `metals!` in the sorted map, and 40 of `Plot` in the other.
fn format8() -> World {
    let objects: Vec<(String, Bytes)> =
        rmp_serde::from_slice(include_bytes!("format8_maps.msgpack")).unwrap();
    let mut world = World::default();
    world.objects.extend(objects.into_iter().map(|(key, bytes)| ((*key).into(), Value::new(bytes))));
    world.skip_names(1000);
    world
}

#[test]
fn maps_of_format_8_open_and_get_samples_at_their_first_change() {
    let (mut world, metal) = (format8(), metals!(More, Gold));
    let has_samples = |world: &World, root: &str| {
        let root = rmp_serde::from_slice(Stored::of(world.objects[&root.into()].bytes()).body);
        root.is_ok_and(|it: std::collections::BTreeMap<String, serde::de::IgnoredAny>| {
            it.contains_key("samples")
        })
    };
    for is_changed in [false, true] {
        assert_eq!(["@sorted/it", "@map/it"].map(|root| has_samples(&world, root)), [is_changed; 2]);
        for n in 0..40 {
            assert_eq!(get(&mut world, Sorted, metal(n).1), Ok(Some(7)));
            assert_eq!(get(&mut world, Hashed, Box::new(Plot { x: n, y: 9 })), Ok(Some(7)));
        }
        insert(&mut world, Sorted, (Metal::Gold, 99u8)).unwrap();
        insert(&mut world, Hashed, Plot { x: 99, y: 9 }).unwrap();
    }
}

#[test]
fn maps_of_format_8_refuse_a_changed_key_by_their_real_ones() {
    let (mut world, metal) = (format8(), metals!(Reordered, Gold));
    for n in 0..40 {
        // What is found on the way is right, whatever the order is elsewhere.
        match get(&mut world, Sorted, metal(n).1) {
            Ok(Some(7)) => {}
            other => assert_rejected(other, "wrong_type", "another order"),
        }
        assert_rejected(insert(&mut world, Sorted, metal(n).1), "wrong_type", "another order");
        assert_rejected(get(&mut world, Hashed, Turned { x: n, y: 9 }), "wrong_type", "another way");
    }
}

/// Its order is the derived one, but for one key.
#[derive(Serialize, Deserialize, Clone, PartialEq, Eq, Debug)]
struct Moved(Metal, u8);

earlier_keys!(@allow Moved);

impl Ord for Moved {
    fn cmp(&self, other: &Moved) -> Ordering {
        let place = |it: &Moved| (it.0 == Metal::Silver && it.1 == 17, it.0.clone(), it.1);
        place(self).cmp(&place(other))
    }
}

impl PartialOrd for Moved {
    fn partial_cmp(&self, other: &Moved) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

#[test]
fn a_sorted_map_that_has_always_had_an_order_of_its_own_is_not_refused() {
    let keys = || (0..40).flat_map(|n| [Metal::Silver, Metal::Gold].map(|it| Moved(it, n)));
    let mut world = filled(Sorted, keys());
    keys().for_each(|key| assert_eq!(get(&mut world, Sorted, key), Ok(Some(7))));
    assert_eq!(get(&mut world, Sorted, Moved(Metal::Silver, 99)), Ok(None));
}

/// Its order is that of its number, but for one, which has moved so far.
#[derive(Serialize, Deserialize, Clone, PartialEq, Eq, Debug)]
struct Stray(u8);

thread_local! {
    static STRAY: std::cell::Cell<(u8, i32)> = const { std::cell::Cell::new((0, 0)) };
}

earlier_keys!(@allow Stray);

impl Ord for Stray {
    fn cmp(&self, other: &Stray) -> Ordering {
        let (stray, by) = STRAY.get();
        let place = |it: &Stray| (i32::from(it.0) + if it.0 == stray { by } else { 0 }, it.0);
        place(self).cmp(&place(other))
    }
}

impl PartialOrd for Stray {
    fn partial_cmp(&self, other: &Stray) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

#[test]
fn to_page_through_a_sorted_map_is_refused_whichever_key_a_new_order_has_moved() {
    let stored = filled(Sorted, 10..50u8).objects;
    for (stray, by) in (14..46).flat_map(|stray| [-100, -3, 3, 100].map(|by| (stray, by))) {
        STRAY.set((stray, by));
        for (limit, changes_first) in [(1, false), (1000, false), (1, true)] {
            let (mut world, mut after) = (World::default(), None);
            world.objects = stored.clone();
            world.skip_names(1000);
            // What this build has written is not checked again.
            for other in
                (stray - 3..stray + 4).filter(|&it| changes_first && it != stray - 1 && it != stray + 2)
            {
                _ = deploy::<Stray>(&mut world).eval(move |tx| sorted().insert(tx, &Stray(other), 8));
            }
            let refusal = loop {
                let cursor = after.take();
                match deploy::<Stray>(&mut world)
                    .eval(move |tx| sorted::<Stray>().page(tx, cursor.clone(), limit))
                {
                    Ok(page) => {
                        after = Some(page.next.unwrap_or_else(|| panic!("{stray} has moved by {by} unseen")))
                    }
                    Err(refusal) => break refusal,
                }
            };
            assert_rejected(Err::<(), _>(refusal), "wrong_type", "another order");
        }
    }
}

/// The lookups and ranges that could miss it do not compile: `ui/map_keys.rs`.
#[test]
fn a_map_of_format_8_is_refused_under_an_order_that_has_moved_only_one_real_key() {
    let page = deploy::<Moved>(&mut format8()).eval(|tx| sorted::<Moved>().page(tx, None, 1000));
    assert_rejected(page, "wrong_type", "another order");
}

/// A leaderboard's key, with the highest first. It is no `SortedKey`.
#[derive(Serialize, Deserialize, Clone, PartialEq, Eq)]
struct Highest<const IS_EARLIER: bool>(u8);

impl<const IS_EARLIER: bool> Ord for Highest<IS_EARLIER> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.0.cmp(&self.0)
    }
}

impl<const IS_EARLIER: bool> PartialOrd for Highest<IS_EARLIER> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

type EarlierHighest = Highest<true>;
earlier_keys!(@allow EarlierHighest);

#[test]
fn a_board_that_was_sorted_highest_first_by_hand_opens_with_reverse_and_not_without() {
    keys! {
        struct Score(Reverse<u8>);
        struct Lowest(u8);
    }
    check(Sorted, true, |n| (Highest::<true>(n), Score(Reverse(n))));
    check(Sorted, false, |n| (Highest::<true>(n), Lowest(n)));
}

#[test]
fn the_entries_of_a_key_that_cannot_be_looked_for_can_be_moved_and_their_maps_deleted() {
    let mut world = filled(Sorted, (0..40).map(Highest::<true>));
    (0..40).for_each(|n| assert_eq!(insert(&mut world, Hashed, Highest::<true>(n)), Ok(None)));
    let moved = deploy::<Highest<false>>(&mut world).eval(|tx| {
        let (board, map) = (sorted::<Highest<false>>(), hashed::<Highest<false>>());
        let new = SortedMap::<(Reverse<u8>, bool), u8>::named("new");
        for is_hashed in [false, true] {
            let mut after = None;
            loop {
                let page = if is_hashed { map.page(tx, after, 7)? } else { board.page(tx, after, 7)? };
                for (key, value) in page.entries {
                    new.insert(tx, &(Reverse(key.0), is_hashed), value)?;
                }
                after = page.next;
                if after.is_none() {
                    break;
                }
            }
        }
        while !(board.delete(tx)? && map.delete(tx)?) {}
        Ok(new.page(tx, None, 1000)?.entries)
    });
    let all = (0..40).rev().flat_map(|n| [false, true].map(|it| ((Reverse(n), it), 7)));
    assert_eq!(moved, Ok(all.collect()));
}

#[test]
fn a_sound_map_of_format_8_takes_new_keys_and_misses_absent_ones_without_being_paged() {
    let mut world = format8();
    assert_eq!(get(&mut world, Sorted, (Metal::Silver, 99u8)), Ok(None));
    assert_eq!(get(&mut world, Hashed, Plot { x: 99, y: 9 }), Ok(None));
    assert_eq!(insert(&mut world, Sorted, (Metal::Silver, 99u8)), Ok(None));
    assert_eq!(insert(&mut world, Hashed, Plot { x: 99, y: 9 }), Ok(None));
}

#[test]
fn the_attribute_goes_with_a_types_own_derives_and_changes_nothing_that_is_stored() {
    #[map_key]
    #[derive(Codec, Object, JsonSchema, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
    #[serde(rename_all = "lowercase")]
    struct Fast {
        x: u8,
        y: u8,
    }
    #[map_key]
    #[derive(serde::Serialize, Deserialize, JsonSchema)]
    struct Any<T> {
        x: T,
        y: T,
    }
    #[map_key(unsorted)]
    struct Exact(f64);

    assert!(unzoned_api::has_codec::<Fast>());
    for kind in [Sorted, Hashed] {
        check(kind, true, |n| (Fast { x: n, y: 9 }, Any { x: n, y: 9 }));
    }
    let found = World::default().eval(|tx| {
        hashed().insert(tx, &Exact(0.5), 7)?;
        hashed().get(tx, &0.5)
    });
    assert_eq!(found, Ok(Some(7)));
}

#[test]
fn a_newer_variant_holds_up_no_read_of_another_key_in_a_hashed_map_without_samples() {
    earlier_keys! { #[serde(tag = "is")] enum Tagged { At { x: u8 } } }
    let key = |metal| (metal, Tagged::At { x: 1 });
    let mut world = filled(Hashed, [More::Copper, More::Mithril].map(|it| (it, Tagged::At { x: 1 })));
    assert_eq!(get(&mut world, Hashed, key(Metal::Copper)), Ok(Some(7)));
    // The strange key may be that one under an older name, and a write would have the object pass for this build's.
    assert_rejected(get(&mut world, Hashed, key(Metal::Gold)), "wrong_type", "cannot read all of them");
    assert_rejected(insert(&mut world, Hashed, key(Metal::Copper)), "wrong_type", "cannot read all of them");
}
