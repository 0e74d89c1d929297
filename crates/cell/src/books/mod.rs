//! The books: all of a cell's replicated state except the objects' bytes.
//!
//! Every replica applies each committed [`Op`] to its books. The leader also keeps a second set that runs
//! ahead of the commit. Both go through [`Books::apply`], whose assertions are the rules of ownership.

mod channel;
mod claim;
mod op;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use unzoned_api::Key;

pub(crate) use self::channel::Channel;
use self::claim::{Claim, Loan, Title};
pub(crate) use self::claim::{CopyState, Holder, Tenure};
pub(crate) use self::op::{Alarm, Letter, LetterNo, LoanId, Op};
use crate::CellId;
use crate::disk::Damaged;
use crate::layout::Homes;
use crate::overlay::Change;
use crate::planted::{self, Bug};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Books {
    /// There may be millions, and to look one up is to wait for memory. Only a move changes one.
    titles: IndexMap<Key, Title, FxBuildHasher>,
    /// Few enough to stay in the processor's cache.
    claims: IndexMap<Key, Claim, FxBuildHasher>,
    channels: BTreeMap<CellId, Channel>,
    alarms: BTreeSet<Alarm>,
    begun: bool,
}

/// What an op means beyond the books.
pub(crate) enum Effect<'a> {
    /// An object in this cell's store changes.
    Changed(Key, Change),
    /// A letter is ready to be sent, once its entry has committed.
    Posted(CellId, LetterNo, &'a Letter),
    /// One copy fewer is out.
    Revoked(Key),
}

impl Books {
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("the books are plain data").into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Books, Damaged> {
        postcard::from_bytes(bytes).map_err(|error| Damaged(format!("the checkpoint: {error}")))
    }

    pub fn tenure(&self, homes: Homes, key: &Key) -> Tenure {
        self.tenure_by_loan(key).unwrap_or_else(|| match self.titles.get(key) {
            Some(Title::Guest) => Tenure::Owned,
            Some(&Title::Away(owner)) => Tenure::Elsewhere { owner: Some(owner) },
            None if homes.is_here(key) => Tenure::Owned,
            None => Tenure::Elsewhere { owner: None },
        })
    }

    /// The tenure of an object that is lent or borrowed.
    pub fn tenure_by_loan(&self, key: &Key) -> Option<Tenure> {
        self.claims.get(key)?.tenure()
    }

    pub fn holders(&self, key: &Key) -> &[Holder] {
        self.claims.get(key).map_or(&[], |claim| &claim.holders)
    }

    pub fn has_record(&self, key: &Key) -> bool {
        self.claims.contains_key(key) || self.titles.contains_key(key)
    }

    /// The keys on record, by position, for sweeps that take a few at a time. A key may come twice.
    pub fn key_on_record(&self, position: usize) -> Option<&Key> {
        match position.checked_sub(self.titles.len()) {
            Some(position) => self.claims.get_index(position).map(|(key, _)| key),
            None => self.titles.get_index(position).map(|(key, _)| key),
        }
    }

    pub fn keys_on_record(&self) -> usize {
        self.titles.len() + self.claims.len()
    }

    pub fn borrowed(&self) -> impl Iterator<Item = &Key> {
        self.claims
            .iter()
            .filter(|(_, claim)| matches!(claim.loan, Some(Loan::In { .. })))
            .map(|(key, _)| key)
    }

    pub fn channel(&self, peer: CellId) -> Option<&Channel> {
        self.channels.get(&peer)
    }

    pub fn channels(&self) -> impl Iterator<Item = (CellId, &Channel)> {
        self.channels.iter().map(|(&peer, channel)| (peer, channel))
    }

    pub fn taken_from(&self, peer: CellId) -> LetterNo {
        self.channel(peer).map_or(LetterNo(0), |channel| channel.taken)
    }

    pub fn alarms(&self) -> &BTreeSet<Alarm> {
        &self.alarms
    }

    pub fn begun(&self) -> bool {
        self.begun
    }

    /// Whether this cell could be sent that letter now. If not, these books are not the cell's latest.
    pub fn expects(&self, homes: Homes, from: CellId, letter: &Letter) -> bool {
        let tenure = || self.tenure(homes, letter.key());
        match *letter {
            Letter::Loan { .. } | Letter::Copy { .. } => matches!(tenure(), Tenure::Elsewhere { .. }),
            Letter::Return { loan, .. } | Letter::Kept { loan, .. } => {
                tenure() == Tenure::Lent { to: from, loan }
            }
            Letter::Moved { ref key } => matches!(self.titles.get(key), Some(Title::Away(_))),
            Letter::Revoke { .. } => true,
        }
    }

    /// Applies a committed op. The leader that made it has checked it against these same books, so only builds
    /// with debug assertions check it again.
    pub fn replay(&mut self, homes: Homes, op: Op, effects: &mut impl FnMut(Effect<'_>)) {
        if cfg!(debug_assertions) { self.apply(homes, op, effects) } else { self.enter(homes, op, effects) }
    }

    pub fn apply(&mut self, homes: Homes, op: Op, effects: &mut impl FnMut(Effect<'_>)) {
        let is_owned = |key| self.tenure(homes, key) == Tenure::Owned;
        match &op {
            Op::Write { key, .. } => {
                let is_alone = self.holders(key).is_empty() || planted::is(Bug::SkipRecall);
                // The leader found the object in its cache, which is as good as a title and spares a lookup.
                let is_ours =
                    if cfg!(debug_assertions) { is_owned(key) } else { self.tenure_by_loan(key).is_none() };
                assert!(is_ours && is_alone, "writing {key} without the sole right to it");
            }
            Op::Lend { key, .. } => {
                assert!(is_owned(key) && self.holders(key).is_empty(), "lending {key} without the sole right")
            }
            Op::Copy { key, .. } => assert!(is_owned(key), "copying {key}, which is not ours"),
            Op::Take { from, letter } => {
                assert!(self.expects(homes, *from, letter), "taking {letter:?} from cell {from}")
            }
            _ => {}
        }
        self.enter(homes, op, effects);
    }

    fn enter(&mut self, homes: Homes, op: Op, effects: &mut impl FnMut(Effect<'_>)) {
        match op {
            Op::Write { key, change } => effects(Effect::Changed(key, change)),
            Op::WriteBorrowed { key, change } => {
                let Some(Claim { loan: Some(Loan::In { changes, .. }), .. }) = self.claims.get_mut(&key)
                else {
                    panic!("writing {key}, which is not borrowed");
                };
                if !change.builds_on_earlier() {
                    changes.clear();
                }
                changes.push(change);
            }
            Op::Lend { key, to } => {
                let claim = self.claims.entry(key.clone()).or_default();
                let keepable = claim.unsettled == 0 || planted::is(Bug::KeepUnsettled);
                let letter = Letter::Loan { key, keepable };
                claim.loan = Some(Loan::Out { to, id: post(&mut self.channels, to, letter, effects) });
            }
            Op::Copy { key, to } => {
                let claim = self.claims.entry(key.clone()).or_default();
                let letter = post(&mut self.channels, to, Letter::Copy { key }, effects);
                claim.set_holder(to, CopyState::Granted(letter));
            }
            Op::Revoke { key, from } => {
                let claim = self.claims.get_mut(&key).expect("only a granted copy is revoked");
                let letter = post(&mut self.channels, from, Letter::Revoke { key }, effects);
                claim.set_holder(from, CopyState::Revoked(letter));
            }
            Op::Return { key, uses } => {
                let Some(Loan::In { from, id, changes, .. }) = self.edit(&key, |claim| claim.loan.take())
                else {
                    panic!("returning {key}, which is not borrowed");
                };
                post(&mut self.channels, from, Letter::Return { key, loan: id, changes, uses }, effects);
            }
            Op::Keep { key, value } => self.keep(homes, key, value, effects),
            Op::Take { from, letter } => self.take(homes, from, letter, effects),
            Op::Acknowledged { by, through } => self.acknowledged(by, through, effects),
            Op::SetAlarm(alarm) => drop(self.alarms.insert(alarm)),
            Op::ClearAlarm(alarm) => drop(self.alarms.remove(&alarm)),
            Op::Begun => self.begun = true,
        }
    }

    fn keep(&mut self, homes: Homes, key: Key, value: Option<Bytes>, effects: &mut impl FnMut(Effect<'_>)) {
        let claim = self.claims.get_mut(&key).expect("only a borrowed object is kept");
        let Some(Loan::In { from, id, keepable: true, .. }) = claim.loan.take() else {
            panic!("keeping {key} without leave");
        };
        let home = homes.of(&key);
        match home == homes.here {
            true => self.titles.swap_remove(&key),
            false => self.titles.insert(key.clone(), Title::Guest),
        };
        claim.unsettled += 1;
        post(&mut self.channels, from, Letter::Kept { key: key.clone(), loan: id }, effects);
        if home != homes.here && home != from {
            claim.unsettled += 1;
            post(&mut self.channels, home, Letter::Moved { key: key.clone() }, effects);
        }
        effects(Effect::Changed(key, value.map_or(Change::Delete, Change::Put)));
    }

    fn take(&mut self, homes: Homes, from: CellId, letter: Letter, effects: &mut impl FnMut(Effect<'_>)) {
        let channel = self.channels.entry(from).or_default();
        channel.taken = channel.taken.next();
        let number = channel.taken;
        let end_loan = |key: &Key, claim: &mut Claim, id| {
            assert_eq!(claim.loan.take(), Some(Loan::Out { to: from, id }), "ending a loan of {key}");
        };
        match letter {
            Letter::Loan { key, keepable } => self.edit(&key, |claim| {
                claim.loan = Some(Loan::In { from, id: number, keepable, changes: Vec::new() });
            }),
            // A copy lives only in its leader's memory, and goes with it.
            Letter::Copy { .. } | Letter::Revoke { .. } => {}
            Letter::Return { key, loan, changes, .. } => {
                self.edit(&key, |claim| end_loan(&key, claim, loan));
                changes.into_iter().for_each(|change| effects(Effect::Changed(key.clone(), change)));
            }
            Letter::Kept { key, loan } => {
                self.edit(&key, |claim| end_loan(&key, claim, loan));
                match homes.is_here(&key) {
                    true => self.titles.insert(key.clone(), Title::Away(from)),
                    false => self.titles.swap_remove(&key),
                };
                effects(Effect::Changed(key, Change::Delete));
            }
            Letter::Moved { key } => drop(self.titles.insert(key, Title::Away(from))),
        }
    }

    fn acknowledged(&mut self, by: CellId, through: LetterNo, effects: &mut impl FnMut(Effect<'_>)) {
        while let Some((number, letter)) = self.channels.entry(by).or_default().pop_through(through) {
            match letter {
                Letter::Kept { key, .. } | Letter::Moved { key } => {
                    self.edit(&key, |claim| claim.unsettled -= 1)
                }
                Letter::Revoke { key } => {
                    // The holder stays if it has been granted another copy since.
                    let gone = Holder { cell: by, copy: CopyState::Revoked(number) };
                    self.edit(&key, |claim| claim.holders.retain(|holder| *holder != gone));
                    effects(Effect::Revoked(key));
                }
                Letter::Loan { .. } | Letter::Copy { .. } | Letter::Return { .. } => {}
            }
        }
    }

    /// Changes a key's record, and forgets it if it then says nothing.
    fn edit<T>(&mut self, key: &Key, change: impl FnOnce(&mut Claim) -> T) -> T {
        let mut entry = match self.claims.entry(key.clone()) {
            indexmap::map::Entry::Occupied(entry) => entry,
            vacant => vacant.insert_entry(Claim::default()),
        };
        let result = change(entry.get_mut());
        if *entry.get() == Claim::default() {
            entry.swap_remove();
        }
        result
    }
}

fn post(
    channels: &mut BTreeMap<CellId, Channel>,
    to: CellId,
    letter: Letter,
    effects: &mut impl FnMut(Effect<'_>),
) -> LetterNo {
    let channel = channels.entry(to).or_default();
    effects(Effect::Posted(to, channel.last_posted().next(), &letter));
    channel.post(letter)
}
