//! The `changed` messages of a watch of what is near. Each says how the set in sight differs from the last.
//!
//! A member in sight has a *slot*, a small number that stands for it until it leaves. So a short step takes three bytes.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Malformed;

const PREFIX: &str = "@eye:";

/// What a client watches, to see what the account's eye does.
pub fn key(space: &str, account: &str) -> String {
    format!("{PREFIX}{space}/{account}")
}

/// The space's name, if this is such a key, or its kind.
pub fn space_of(key: &str) -> Option<&str> {
    key.strip_prefix(PREFIX)?.split('/').next()
}

/// A member in sight.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member<L = Bytes> {
    pub id: u64,
    pub at: (i32, i32),
    /// MessagePack, until it is decoded.
    pub look: L,
}

/// On the wire it is an array. The parts take effect in this order.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Changes {
    /// All that was in sight before is forgotten.
    is_first: bool,
    left: Vec<u16>,
    /// The slot, id, x, y and look.
    entered: Vec<(u16, u64, i32, i32, Bytes)>,
    /// Three numbers for each: the slot, and what is added to x and to y, which wrap round.
    moved: Vec<i32>,
    /// The slot, how many bytes of the look stay at its start and at its end, and what comes between them.
    edited: Vec<(u16, usize, usize, Bytes)>,
}

/// A node's end: what it has told one watcher.
#[derive(Default)]
pub struct Told {
    /// By id, with their slots.
    members: Vec<(u16, Member)>,
    free_slots: Vec<u16>,
    slots: u16,
    has_begun: bool,
}

impl Told {
    pub fn has_begun(&self) -> bool {
        self.has_begun
    }

    /// Takes what is in sight now, by id. Returns the value to send, unless there is no news.
    pub fn update<'a>(&mut self, seen: impl ExactSizeIterator<Item = Member<&'a Bytes>>) -> Option<Bytes> {
        let mut changes =
            Changes { is_first: !std::mem::replace(&mut self.has_begun, true), ..Changes::default() };
        let mut before =
            std::mem::replace(&mut self.members, Vec::with_capacity(seen.len())).into_iter().peekable();
        for Member { id, at, look } in seen {
            changes.left.extend(std::iter::from_fn(|| before.next_if(|it| it.1.id < id)).map(|it| it.0));
            let (slot, mut known) = before.next_if(|it| it.1.id == id).unwrap_or_else(|| {
                let slot = self.free_slots.pop().unwrap_or(self.slots);
                self.slots = self.slots.max(slot + 1);
                changes.entered.push((slot, id, at.0, at.1, look.clone()));
                (slot, Member { id, at, look: look.clone() })
            });
            if known.at != at {
                changes.moved.extend([
                    slot.into(),
                    at.0.wrapping_sub(known.at.0),
                    at.1.wrapping_sub(known.at.1),
                ]);
                known.at = at;
            }
            if !std::ptr::eq::<[u8]>(&*known.look, &**look) {
                changes.edited.extend((known.look != look).then(|| edit(slot, &known.look, look)));
                known.look = look.clone();
            }
            self.members.push((slot, known));
        }
        changes.left.extend(before.map(|it| it.0));
        self.free_slots.extend(&changes.left);
        (changes != Changes::default()).then(|| rmp_serde::to_vec(&changes).expect("it is plain data").into())
    }
}

fn edit(slot: u16, old: &[u8], new: &Bytes) -> (u16, usize, usize, Bytes) {
    let head = old.iter().zip(new).take_while(|(a, b)| a == b).count();
    let tail = old[head..].iter().rev().zip(new[head..].iter().rev()).take_while(|(a, b)| a == b).count();
    (slot, head, tail, new.slice(head..new.len() - tail))
}

/// A client's end: what is in sight.
#[derive(Debug, Default)]
pub struct Scene {
    ids: BTreeMap<u16, u64>,
    members: BTreeMap<u64, Member>,
}

impl Scene {
    pub fn members(&self) -> &BTreeMap<u64, Member> {
        &self.members
    }

    /// Takes the value of the watch's next `changed`.
    pub fn apply(&mut self, value: &[u8]) -> Result<(), Malformed> {
        let changes = rmp_serde::from_slice(value).map_err(Malformed::new)?;
        self.change(changes).ok_or_else(|| Malformed::new("a change does not fit what is in sight"))
    }

    fn change(&mut self, changes: Changes) -> Option<()> {
        if changes.is_first {
            *self = Scene::default();
        }
        for slot in changes.left {
            self.members.remove(&self.ids.remove(&slot)?);
        }
        for (slot, id, x, y, look) in changes.entered {
            self.ids.insert(slot, id);
            self.members.insert(id, Member { id, at: (x, y), look });
        }
        for &[slot, dx, dy] in changes.moved.as_chunks().0 {
            let Member { at, .. } = self.members.get_mut(self.ids.get(&slot.try_into().ok()?)?)?;
            *at = (at.0.wrapping_add(dx), at.1.wrapping_add(dy));
        }
        for (slot, head, tail, middle) in changes.edited {
            let Member { look, .. } = self.members.get_mut(self.ids.get(&slot)?)?;
            *look = [look.get(..head)?, &middle, &look[look.len().checked_sub(tail)?..]].concat().into();
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn tell(told: &mut Told, members: &BTreeMap<u64, Member>) -> Option<Bytes> {
        told.update(members.values().map(|it| Member { id: it.id, at: it.at, look: &it.look }))
    }

    #[test]
    fn a_client_has_what_the_node_sees_after_any_changes_and_no_change_sends_nothing() {
        let (mut rng, mut members) = (SmallRng::seed_from_u64(1), BTreeMap::new());
        let (mut told, mut scene) = (Told::default(), Scene::default());
        for _ in 0..20_000 {
            for _ in 0..rng.random_range(0..20) {
                let id = rng.random_range(0..30);
                let look = (0..rng.random_range(0..6)).map(|_| rng.random_range(0..2u8)).collect();
                members.insert(id, Member { id, at: (rng.random(), rng.random_range(0..2)), look });
                members.remove(&rng.random_range(0..30));
            }
            tell(&mut told, &members).into_iter().for_each(|value| scene.apply(&value).unwrap());
            assert_eq!((scene.members(), tell(&mut told, &members)), (&members, None));
        }
        assert!(told.slots <= 60, "slots are not used again");
    }

    #[test]
    fn a_short_step_takes_three_bytes_whatever_the_look() {
        let crowd =
            |x| (0..100).map(|id| (id, Member { id, at: (x, -x), look: vec![7; 200].into() })).collect();
        let mut told = Told::default();
        tell(&mut told, &crowd(1_000_000));
        assert_eq!(tell(&mut told, &crowd(1_000_030)).unwrap().len(), 8 + 3 * 100);
    }
}
