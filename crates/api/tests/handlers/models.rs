//! Random histories of each collection, against the standard library's.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Bound, RangeBounds};

use proptest::collection::vec;
use proptest::prelude::{Just, Strategy, any, prop_oneof, proptest};
use unzoned_api::prelude::*;

use crate::world::World;

#[derive(Clone, Debug)]
enum Step {
    Insert(Vec<u16>, Bytes),
    /// Removes this many keys in a row.
    Remove(u16, u16),
    Get(u16),
    Scan {
        from: Bound<u16>,
        to: Bound<u16>,
        is_reversed: bool,
        after: Option<u16>,
        limit: usize,
    },
    Clear,
}

const KEYS: u16 = 600;

/// Mostly small, and now and then enough to fill an object alone.
fn value() -> impl Strategy<Value = Bytes> {
    let length = prop_oneof![12 => 0..8_usize, 2 => 200..900_usize, 1 => 15_000..20_000_usize];
    (any::<u8>(), length).prop_map(|(byte, length)| vec![byte; length].into())
}

fn step() -> impl Strategy<Value = Step> {
    let bound = || {
        prop_oneof![
            Just(Bound::Unbounded),
            (0..KEYS).prop_map(Bound::Included),
            (0..KEYS).prop_map(Bound::Excluded)
        ]
    };
    let scan = (bound(), bound(), any::<bool>(), proptest::option::of(0..KEYS), 1..300_usize);
    prop_oneof![
        20 => (vec(0..KEYS, 1..40), value()).prop_map(|(keys, value)| Step::Insert(keys, value)),
        12 => (0..KEYS, 1..120_u16).prop_map(|(first, count)| Step::Remove(first, count)),
        4 => (0..KEYS).prop_map(Step::Get),
        8 => scan.prop_map(|(from, to, is_reversed, after, limit)| Step::Scan { from, to, is_reversed, after, limit }),
        1 => Just(Step::Clear),
    ]
}

type Entries = Vec<(u16, Bytes)>;

fn all_pages(
    world: &mut World,
    mut after: Option<u16>,
    page: impl Fn(&Tx, Option<u16>) -> Result<Page<u16, Bytes>> + Clone + Send + Sync + 'static,
) -> Entries {
    let mut entries = Vec::new();
    loop {
        let page = page.clone();
        let page = world.eval(move |tx| page(tx, after)).unwrap();
        entries.extend(page.entries);
        after = page.next;
        if after.is_none() {
            return entries;
        }
    }
}

/// The two maps have the same methods but no trait in common. `$scan` returns what it found and what it should have.
macro_rules! check_map {
    ($type:ident, $steps:expr, $is_tiny:expr, $is_named:expr, $scan:ident) => {{
        let (mut world, mut model) = (World::default(), BTreeMap::new());
        let map = match $is_named {
            true => $type::<u16, Bytes>::named("it"),
            false => world.eval(|tx| $type::new(tx)).unwrap(),
        };
        let map = if $is_tiny { map.with_tiny_objects() } else { map };
        let everything = Step::Scan {
            from: Bound::Unbounded,
            to: Bound::Unbounded,
            is_reversed: false,
            after: None,
            limit: 99,
        };
        let emptying = (0..KEYS).step_by(50).map(|first| Step::Remove(first, 50));
        for step in $steps.into_iter().chain([everything.clone()]).chain(emptying) {
            let it = map.clone();
            match step {
                Step::Insert(keys, value) => {
                    let expected: Vec<_> = keys.iter().map(|key| model.insert(*key, value.clone())).collect();
                    let insert = move |tx: &Tx| {
                        it.prefetch(tx, &keys)?;
                        keys.iter().map(|key| it.insert(tx, key, value.clone())).collect()
                    };
                    assert_eq!(world.eval(insert), Ok(expected));
                }
                Step::Remove(first, count) => {
                    let expected: Vec<_> = (first..first + count).map(|key| model.remove(&key)).collect();
                    let remove =
                        move |tx: &Tx| (first..first + count).map(|key| it.remove(tx, &key)).collect();
                    assert_eq!(world.eval(remove), Ok(expected));
                }
                Step::Get(key) => {
                    let found = world.eval(move |tx| {
                        Ok((it.get(tx, &key)?, it.contains_key(tx, &key)?, it.is_empty(tx)?))
                    });
                    assert_eq!(
                        found,
                        Ok((model.get(&key).cloned(), model.contains_key(&key), model.is_empty()))
                    );
                }
                Step::Scan { .. } => {
                    let (found, expected) = $scan(&mut world, it, &model, &step);
                    assert_eq!(found, expected);
                }
                // One step only, so that the others meet a map that is partly cleared.
                Step::Clear => {
                    let is_done = world.eval(move |tx| it.clear(tx)).unwrap();
                    let (left, before) = $scan(&mut world, map.clone(), &model, &everything);
                    assert!(left.iter().all(|(key, value)| model[key] == value));
                    assert!(is_done == left.is_empty() && (is_done || left.len() < before.len()));
                    model = left.into_iter().collect();
                }
            }
        }
        assert_eq!(world.objects.len(), usize::from(!$is_named), "an empty map has objects left over");
    }};
}

fn scan_sorted(
    world: &mut World,
    map: SortedMap<u16, Bytes>,
    model: &BTreeMap<u16, Bytes>,
    step: &Step,
) -> (Entries, Entries) {
    let &Step::Scan { from, to, is_reversed, after, limit } = step else { unreachable!() };
    let found = all_pages(world, after, move |tx, after| {
        let range = map.range((from, to)).after(after);
        let page = if is_reversed { range.rev() } else { range }.page(tx, limit)?;
        assert!(page.entries.len() <= limit);
        Ok(page)
    });
    let is_after = |key: u16| after.is_none_or(|after| if is_reversed { key < after } else { key > after });
    let mut expected: Entries =
        model.clone().into_iter().filter(|(key, _)| (from, to).contains(key) && is_after(*key)).collect();
    if is_reversed {
        expected.reverse();
    }
    (found, expected)
}

fn scan_hashed(
    world: &mut World,
    map: Map<u16, Bytes>,
    model: &BTreeMap<u16, Bytes>,
    step: &Step,
) -> (Entries, Entries) {
    let &Step::Scan { limit, .. } = step else { unreachable!() };
    let mut found = all_pages(world, None, move |tx, after| map.page(tx, after, limit));
    found.sort();
    (found, model.clone().into_iter().collect())
}

#[derive(Clone, Debug)]
enum Turn {
    Push(usize, Bytes),
    Pop(usize),
    Clear,
}

fn turn() -> impl Strategy<Value = Turn> {
    let push = (1..100_usize, value()).prop_map(|(count, value)| Turn::Push(count, value));
    prop_oneof![10 => push, 10 => (1..100_usize).prop_map(Turn::Pop), 1 => Just(Turn::Clear)]
}

fn check_queue(turns: Vec<Turn>, is_tiny: bool, is_named: bool) {
    let (mut world, mut model, mut pushed) = (World::default(), VecDeque::new(), 0_usize);
    let queue = if is_named { Queue::named("it") } else { world.eval(Queue::new).unwrap() };
    let queue = if is_tiny { queue.with_tiny_objects() } else { queue };
    for turn in turns {
        let it = queue.clone();
        match turn {
            Turn::Push(count, padding) => {
                let values: Vec<_> =
                    (pushed..pushed + count).map(|number| (number, padding.clone())).collect();
                model.extend(values.clone());
                pushed += count;
                world.eval(move |tx| values.iter().try_for_each(|value| it.push(tx, value.clone()))).unwrap();
            }
            Turn::Pop(count) => {
                let expected: Vec<_> = (0..count).map(|_| model.pop_front()).collect();
                assert_eq!(world.eval(move |tx| (0..count).map(|_| it.pop(tx)).collect()), Ok(expected));
            }
            Turn::Clear => {
                let (is_done, left) =
                    world.eval(move |tx| Ok((it.clear(tx)?, it.len(tx)? as usize))).unwrap();
                assert!(is_done == (left == 0) && (is_done || left < model.len()));
                model.drain(..model.len() - left);
            }
        }
        let it = queue.clone();
        let found = world.eval(move |tx| Ok((it.peek(tx)?, it.len(tx)?, it.is_empty(tx)?)));
        assert_eq!(found, Ok((model.front().cloned(), model.len() as u64, model.is_empty())));
    }
    let delete = move |tx: &Tx| queue.delete(tx);
    while !world.eval(delete.clone()).unwrap() {}
    assert!(world.objects.is_empty());
}

proptest! {
    #[test]
    fn a_sorted_map_behaves_as_a_btree_map(steps in vec(step(), 1..60), is_tiny: bool, is_named: bool) {
        check_map!(SortedMap, steps, is_tiny, is_named, scan_sorted);
    }

    #[test]
    fn a_map_behaves_as_a_btree_map_but_for_its_order(steps in vec(step(), 1..60), is_tiny: bool, is_named: bool) {
        check_map!(Map, steps, is_tiny, is_named, scan_hashed);
    }

    #[test]
    fn a_queue_behaves_as_a_deque(turns in vec(turn(), 1..40), is_tiny: bool, is_named: bool) {
        check_queue(turns, is_tiny, is_named);
    }
}
