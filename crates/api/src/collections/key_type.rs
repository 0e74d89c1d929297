//! Whether this build's type of key would find the entries that other builds have stored.
//!
//! A sorted map finds a key by its order, and a `Map` by its encoding. If a release changed either, entries would seem
//! to be gone. So a root keeps [made-up keys](super::sampler), in order, and a build must put those in the same order and,
//! for a `Map`, encode them as they are. The real keys of each object that another build has stored are held to the same.
//!
//! Samples can stand for all keys only because no code of the game's [orders or encodes them](super::keys).

use std::any::type_name;
use std::cell::RefCell;
use std::cmp::Ordering;
use std::collections::HashSet;
use std::rc::Rc;

use bytes::Bytes;
use rmpv::ValueRef;
use rmpv::decode::read_value_ref;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::handle::MAX_KEY_BYTES;
use super::hashed::HASH_BYTES;
use super::node::Sortable;
use super::sampler::samples;
use crate::schema::{Reading, Stamp, Writer};
use crate::{Storable, encoding, panics};

/// Of all the samples of one type.
const MAX_SAMPLE_BYTES: usize = 32 << 10;
/// How many verdicts a thread remembers.
const MAX_VERDICTS: usize = 256;

pub(super) const OTHER_ORDER: &str = "puts them in another order";
const OTHER_ENCODING: &str = "encodes them in another way";
const OTHER_VALUES: &str = "cannot read all of them";

/// What a game's type does with encoded keys.
pub(super) struct KeyType {
    pub name: fn() -> &'static str,
    pub is_hashed: bool,
    samples: fn() -> (Vec<Vec<u8>>, bool),
    /// Reads a key, and encodes it again.
    rewrite: fn(&[u8]) -> Option<Vec<u8>>,
    compare: fn(&[u8], &[u8]) -> Option<Ordering>,
}

/// A root's samples fit the type.
pub(super) struct Fit {
    /// What the root should have from now on, unless it has just that.
    pub more_samples: Option<Bytes>,
    /// They show all of the type.
    pub is_whole: bool,
}

/// An error says what the type does with the stored keys.
type Verdict = Result<Rc<Fit>, &'static str>;

impl KeyType {
    pub fn sorted<K: Sortable>() -> &'static KeyType {
        const {
            &KeyType {
                name: type_name::<K>,
                is_hashed: false,
                samples: || encoded_samples::<K>(write_sorted),
                rewrite: |key| write_sorted(&read_sorted::<K>(key)?),
                compare: |one, other| Some(read_sorted::<K>(one)?.cmp(&read_sorted(other)?)),
            }
        }
    }

    pub fn hashed<K: Serialize + DeserializeOwned>() -> &'static KeyType {
        const {
            &KeyType {
                name: type_name::<K>,
                is_hashed: true,
                samples: || encoded_samples::<K>(write),
                rewrite: |key| write(&rmp_serde::from_slice::<K>(key).ok()?),
                compare: |one, other| Some(one.cmp(other)),
            }
        }
    }

    /// Judges the samples of a root, which may have none.
    #[inline]
    pub fn fit(&'static self, stored: &[u8]) -> Verdict {
        thread_local! {
            static VERDICTS: RefCell<Vec<(&'static KeyType, Vec<u8>, Verdict)>> = const { RefCell::new(Vec::new()) };
        }
        let known = VERDICTS.with_borrow(|all| {
            all.iter().find(|it| std::ptr::eq(it.0, self) && it.1 == stored).map(|it| it.2.clone())
        });
        known.unwrap_or_else(|| {
            let verdict = self.judge(stored).map(Rc::new);
            VERDICTS.with_borrow_mut(|all| {
                all.truncate(MAX_VERDICTS - 1);
                all.insert(0, (self, stored.into(), verdict.clone()));
            });
            verdict
        })
    }

    /// Judges a real key of a `Map`, as it is stored.
    pub fn check_hashed(&self, stored: &[u8]) -> Result<(), &'static str> {
        let key = stored.get(HASH_BYTES..).ok_or(OTHER_VALUES)?;
        if (self.rewrite)(key).ok_or(OTHER_VALUES)? == key { Ok(()) } else { Err(OTHER_ENCODING) }
    }

    #[cold]
    fn judge(&self, stored: &[u8]) -> Result<Fit, &'static str> {
        let (stored, mut known) = (split(stored).ok_or(OTHER_VALUES)?, Vec::new());
        for &key in &stored {
            let Some(again) = panics::attempt(|| (self.rewrite)(key)) else { continue };
            // Such as a newer variant, which `#[serde(other)]` has turned into one that the root has too.
            if again != key && stored.contains(&&again[..]) {
                continue;
            } else if self.is_hashed && again != key {
                return Err(OTHER_ENCODING);
            }
            known.push(again);
        }
        if !self.is_ascending(&known) {
            return Err(OTHER_ORDER);
        }
        let (own, is_whole) = panics::attempt(|| Some((self.samples)())).unwrap_or_default();
        let is_whole = is_whole && !stored.is_empty();
        let fit = Fit { more_samples: None, is_whole };
        match self.merge(&known, own) {
            Some(all) if all.len() == known.len() => Ok(fit),
            Some(_) if self.sorts_integers_as_text(&known) => Err(OTHER_ORDER),
            // An older build only lacks some, and a newer one only has more. To do both looks like a rename.
            // But it may well combine what both have in other ways.
            Some(all) if known.len() < stored.len() => {
                match leaves(&all).is_subset(&(&leaves(&stored) | &leaves(&known))) {
                    true => Ok(fit),
                    false => Err(OTHER_VALUES),
                }
            }
            Some(all) => Ok(Fit { more_samples: Some(join(&all)), ..fit }),
            None => Ok(Fit { is_whole: false, ..fit }),
        }
    }

    /// Whether a reference has taken the place of an integer. It is stored alike, and agrees on the samples 1 and 2, but puts 10
    /// between them. Its own samples have that 10. Integers cannot get it now, since a build that also lacks a variant would look renamed.
    fn sorts_integers_as_text(&self, known: &[Vec<u8>]) -> bool {
        let all: HashSet<_> = known.iter().collect();
        let order = |one: &[u8], other: &[u8]| panics::attempt(|| (self.compare)(one, other));
        // MessagePack has a small number as that byte.
        let is_text_at = |two: &[u8], at: usize| {
            let [one, ten] = [1, 10].map(|it| [&two[..at], &[it], &two[at + 1..]].concat());
            all.contains(&one)
                && !all.contains(&ten)
                && order(&one, &ten).is_some_and(|it| it.is_ne() && Some(it) == order(&ten, two))
        };
        known.iter().any(|key| (0..key.len()).any(|at| key[at] == 2 && is_text_at(key, at)))
    }

    /// `None` if the type has no order for them. The game's code may fail at a key that the game would never make.
    fn merge(&self, known: &[Vec<u8>], own: Vec<Vec<u8>>) -> Option<Vec<Vec<u8>>> {
        let all = panics::attempt(|| {
            let comes_back = |key: &Vec<u8>| panics::attempt(|| (self.rewrite)(key)).as_ref() == Some(key);
            let mut all = Vec::from_iter(known.iter().cloned().chain(own.into_iter().filter(comes_back)));
            all.sort_by(|one, other| (self.compare)(one, other).unwrap_or(Ordering::Equal));
            all.dedup_by(|one, other| (self.compare)(one, other) == Some(Ordering::Equal));
            Some(all)
        });
        all.filter(|all| self.is_ascending(all))
    }

    fn is_ascending(&self, keys: &[Vec<u8>]) -> bool {
        keys.is_sorted_by(|one, next| panics::attempt(|| (self.compare)(one, next)) == Some(Ordering::Less))
    }
}

/// Each plain value in these keys, with the way to it.
fn leaves(keys: &[impl AsRef<[u8]>]) -> HashSet<String> {
    fn walk(value: &ValueRef, way: &str, leaves: &mut HashSet<String>) {
        match value {
            ValueRef::Array(items) if !items.is_empty() => {
                items.iter().zip(0..).for_each(|(item, at)| walk(item, &format!("{way}.{at}"), leaves));
            }
            ValueRef::Map(entries) if !entries.is_empty() => {
                entries.iter().for_each(|(name, part)| walk(part, &format!("{way}.{name}"), leaves));
            }
            plain => _ = leaves.insert(format!("{way}={plain:?}")),
        }
    }
    let mut leaves = HashSet::new();
    let parsed = keys.iter().filter_map(|key| read_value_ref(&mut key.as_ref()).ok());
    parsed.for_each(|key| walk(&key, "", &mut leaves));
    leaves
}

fn encoded_samples<K: DeserializeOwned>(write: fn(&K) -> Option<Vec<u8>>) -> (Vec<Vec<u8>>, bool) {
    let ((samples, is_whole), mut room) = (samples::<K>(), MAX_SAMPLE_BYTES);
    let has_room = |key: &Vec<u8>| room.checked_sub(key.len()).map(|rest| room = rest).is_some();
    let encoded = Vec::from_iter(samples.iter().filter_map(write).take_while(has_room));
    let is_whole = is_whole && encoded.len() == samples.len();
    (encoded, is_whole)
}

fn write(key: &impl Serialize) -> Option<Vec<u8>> {
    encoding::encode(key, "a sample", MAX_KEY_BYTES).ok().map(Vec::from)
}

/// A sorted map's keys are parts of its objects, and so are written and read as those are.
fn write_sorted(key: &impl Serialize) -> Option<Vec<u8>> {
    write(&Writer::<_, false>(key))
}

fn read_sorted<K: Serialize + DeserializeOwned>(key: &[u8]) -> Option<K> {
    #[derive(Serialize, Deserialize)]
    #[serde(transparent)]
    struct Sample<K>(K);
    #[diagnostic::do_not_recommend]
    impl<K: Serialize + DeserializeOwned> Storable for Sample<K> {}

    Reading::new(key, Stamp::default(), &"a sample").read().ok().map(|(Sample(key), _)| key)
}

/// Samples are stored as one MessagePack list.
fn join(samples: &[Vec<u8>]) -> Bytes {
    let length = u32::try_from(samples.len()).expect("samples are few").to_be_bytes();
    [&[LONG_LIST][..], &length, &samples.concat()].concat().into()
}

const LONG_LIST: u8 = 0xdd;

fn split(stored: &[u8]) -> Option<Vec<&[u8]>> {
    let (mut rest, mut samples) = (stored.get(1 + size_of::<u32>()..).unwrap_or_default(), Vec::new());
    while !rest.is_empty() {
        let before = rest;
        read_value_ref(&mut rest).ok()?;
        samples.push(&before[..before.len() - rest.len()]);
    }
    Some(samples)
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;

    use super::*;
    use crate::{Object, Ref};

    #[derive(Clone, Serialize, Deserialize)]
    struct Pet;

    impl Object for Pet {
        const KIND: &'static str = "pet";
    }

    fn samples_of<K: Sortable>() -> Bytes {
        KeyType::sorted::<K>().judge(&[]).unwrap().more_samples.unwrap()
    }

    fn refusal<Old: Sortable, New: Sortable>() -> Option<&'static str> {
        KeyType::sorted::<New>().judge(&samples_of::<Old>()).err()
    }

    #[test]
    fn a_reference_does_not_sort_as_the_integer_that_it_replaces() {
        // What 0.4 stored.
        assert_eq!(samples_of::<u64>(), [LONG_LIST, 0, 0, 0, 2, 1, 2][..]);
        assert_eq!(refusal::<u64, Ref<Pet>>(), Some(OTHER_ORDER));
        assert_eq!(refusal::<Ref<Pet>, u64>(), Some(OTHER_ORDER));
        assert_eq!(refusal::<(Ref<Pet>, Reverse<u32>), (Ref<Pet>, Reverse<Ref<Pet>>)>(), Some(OTHER_ORDER));
        assert_eq!(refusal::<(Ref<Pet>, Reverse<u8>), (Option<Ref<Pet>>, Reverse<i64>)>(), None);
    }
}
