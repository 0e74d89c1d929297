//! The books: all of a cell's replicated state except the objects' bytes.
//!
//! Every replica applies each committed [`Op`] to its books. The leader also keeps a second set that runs
//! ahead of the commit. Both go through [`Books::apply`], whose assertions are the rules of ownership.

mod channel;
mod claim;
mod directory;
mod homes;
mod notes;
mod op;
mod reports;
mod shard;
mod table;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod wandering;

use std::collections::BTreeMap;

use bytes::Bytes;
use indexmap::IndexMap;
use indexmap::map::Entry;
use serde::{Deserialize, Serialize};
use unzoned_api::Key;
use unzoned_api::host::{Access, Salted};

pub(crate) use self::channel::Channel;
use self::claim::{Claim, Loan};
pub(crate) use self::claim::{CopyState, Holder, Tenure};
pub(crate) use self::directory::{Directory, Title};
pub(crate) use self::homes::{Departure, Handover, Stamp, Titles};
pub(crate) use self::notes::{Note, Notes};
pub(crate) use self::op::{Alarm, Letter, LetterNo, LoanChanges, LoanId, Loans, Op, Returned, Ring};
use self::table::{Lookup, Table};
use crate::cell_map::CellMap;
use crate::disk::{Damaged, Encode};
use crate::planted::{self, Bug};
use crate::state::format::{self, FORMAT};
use crate::state::overlay::Change;
use crate::{CellId, Run, SlotMap};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Books {
    here: CellId,
    /// The truth about this cell's own slots. Of the rest, it names no cell that this one has said farewell to.
    homes: SlotMap,
    /// How many of them are this cell's.
    slots: u32,
    /// No keep that this cell knows of is later.
    clock: Stamp,
    /// What this cell owns and is not the home of. There may be millions, and to look one up is to wait for memory.
    /// Around a handover it also has keys whose home is here. Each of those has a title too, which it overrides.
    guests: Table<()>,
    /// A title for each key of this cell's slots that does not simply rest here.
    directory: Directory,
    departure: Option<Departure>,
    /// Few enough to stay in the processor's cache.
    claims: IndexMap<Key, Claim, Salted>,
    channels: CellMap<Channel>,
    /// With the time at which each rings next.
    alarms: BTreeMap<Alarm, Ring>,
    begun: bool,
    notes: Box<Notes>,
}

/// What an op means beyond the books.
pub(crate) enum Effect<'a> {
    /// An object in this cell's store changes.
    Changed(Key, Change),
    /// A letter is ready to be sent, once its entry has committed.
    Posted(CellId, LetterNo, &'a Letter),
    /// One copy fewer is out.
    Revoked(Key),
    /// Titles that are of no more use. There may be too many to free on this thread.
    Discarded(Directory),
}

impl Books {
    /// Those of a cell whose log is empty, in a world that began with so many cells.
    pub fn new(here: CellId, founders: u32) -> Books {
        let homes = SlotMap::founded(founders);
        let slots = homes.runs_of(here).map(|run| run.slots.len() as u32).sum();
        Books { here, homes, slots, ..Books::default() }
    }

    pub fn here(&self) -> CellId {
        self.here
    }

    pub fn slots(&self) -> u32 {
        self.slots
    }

    pub fn homes(&self) -> &SlotMap {
        &self.homes
    }

    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(&(FORMAT, self)).expect("the books are plain data").into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Books, Damaged> {
        let bytes = format::strip("the checkpoint", bytes)?;
        postcard::from_bytes(bytes).map_err(|error| Damaged(format!("the checkpoint: {error}")))
    }

    pub fn tenure(&self, key: &Key) -> Tenure {
        match self.tenure_by_loan(key) {
            Some(tenure) => tenure,
            None if self.guests.contains(key) => Tenure::Owned,
            None if !self.is_home(key) => Tenure::Elsewhere { owner: None },
            None => {
                self.directory.get(key).map_or(Tenure::Owned, |it| Tenure::Elsewhere { owner: Some(it.0) })
            }
        }
    }

    /// Starts to bring these keys' records into the processor's cache. Each step is taken for all before the next, so that
    /// their waits overlap.
    pub fn prefetch<'k>(&self, keys: impl IntoIterator<Item = &'k Key>) {
        const AT_ONCE: usize = 16;
        let mut keys = keys.into_iter().peekable();
        while keys.peek().is_some() {
            let mut lookups = [(None, None); AT_ONCE];
            for (lookup, key) in lookups.iter_mut().zip(&mut keys) {
                let title = self.is_home(key).then(|| self.directory.begin_lookup(key)).flatten();
                *lookup = (self.guests.begin_lookup(key), title);
            }
            for (guest, title) in lookups {
                guest.into_iter().for_each(Lookup::prefetch_record);
                title.into_iter().for_each(Lookup::prefetch_record);
            }
        }
    }

    /// Whether the tenure is [`Tenure::Elsewhere`].
    fn lacks(&self, key: &Key) -> bool {
        self.tenure_by_loan(key).is_none()
            && !self.guests.contains(key)
            && (!self.is_home(key) || self.has_title(key))
    }

    /// The tenure of an object that is lent or borrowed.
    pub fn tenure_by_loan(&self, key: &Key) -> Option<Tenure> {
        self.claims.get(key)?.tenure()
    }

    pub fn holders(&self, key: &Key) -> &[Holder] {
        self.claims.get(key).map_or(&[], |claim| &claim.holders)
    }

    pub fn has_record(&self, key: &Key) -> bool {
        self.claims.contains_key(key) || self.guests.contains(key) || self.has_title(key)
    }

    pub fn has_title(&self, key: &Key) -> bool {
        self.directory.get(key).is_some()
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    /// The guests and the keys with claims, by position, for sweeps that take a few at a time. A key may come twice.
    pub fn key_on_record(&self, position: usize) -> Option<&Key> {
        match position.checked_sub(self.guests.len()) {
            Some(position) => self.claims.get_index(position).map(|(key, _)| key),
            None => Some(&self.guests.at(position).0),
        }
    }

    pub fn keys_on_record(&self) -> usize {
        self.guests.len() + self.claims.len()
    }

    pub fn borrowed(&self) -> impl Iterator<Item = &Key> {
        self.claims
            .iter()
            .filter(|(_, claim)| matches!(claim.loan, Some(Loan::In { .. })))
            .map(|(key, _)| key)
    }

    pub fn lent(&self) -> impl Iterator<Item = (&Key, CellId)> {
        self.claims.iter().filter_map(|(key, claim)| match claim.loan {
            Some(Loan::Out { to, .. }) => Some((key, to)),
            _ => None,
        })
    }

    /// The size of the changes that would go back with the object, if it is borrowed.
    pub fn bytes_to_return(&self, key: &Key) -> usize {
        match self.claims.get(key).and_then(|claim| claim.loan.as_ref()) {
            Some(Loan::In { changes, .. }) => changes.iter().map(Change::len).sum(),
            _ => 0,
        }
    }

    /// The objects that this cell has granted another a copy of.
    pub fn copied_to(&self, cell: CellId) -> impl Iterator<Item = &Key> {
        let copied =
            self.claims.iter().filter(move |(_, claim)| claim.holders.iter().any(|it| it.cell == cell));
        copied.map(|(key, _)| key)
    }

    pub fn is_closed_to(&self, peer: CellId) -> bool {
        self.channel(peer).is_some_and(|channel| channel.closed)
    }

    /// Whether nothing would be lost with the cell.
    pub fn is_empty(&self) -> bool {
        self.keys_on_record() == 0
            && self.directory.is_empty()
            && self.alarms.is_empty()
            && self.slots == 0
            && self.channels.values().all(|channel| channel.unacknowledged().next().is_none())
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

    pub fn alarms(&self) -> &BTreeMap<Alarm, Ring> {
        &self.alarms
    }

    pub fn begun(&self) -> bool {
        self.begun
    }

    pub fn notes(&self) -> &Notes {
        &self.notes
    }

    /// Whether this cell could be sent that letter now. If not, these books are not the cell's latest.
    pub fn expects(&self, from: CellId, letter: &Letter) -> bool {
        match letter {
            Letter::Titles(_) | Letter::DropTitles => true,
            Letter::Loan { .. } | Letter::Loans(_) | Letter::Copy { .. } => {
                letter.keys().all(|key| self.lacks(key))
            }
            &Letter::Return { loan, .. } | &Letter::Returns { loan, .. } | &Letter::Kept { loan, .. } => {
                letter.keys().all(|key| self.tenure_by_loan(key) == Some(Tenure::Lent { to: from, loan }))
            }
            Letter::Slots(handover) => {
                let is_older = |run: Run| run.holder != self.here && run.version < handover.run.version;
                self.homes.within(handover.run.slots.clone()).all(is_older)
            }
            Letter::Revoke { .. } | Letter::Moved { .. } | Letter::Alarms(_) | Letter::Farewell => true,
            Letter::Retired9(never) | Letter::Retired10(never) => match *never {},
        }
    }

    /// Applies a committed op. The leader that made it has checked it against these same books, so only builds
    /// with debug assertions check it again.
    pub fn replay(&mut self, op: Op, effects: &mut impl FnMut(Effect<'_>)) {
        if cfg!(debug_assertions) { self.apply(op, effects) } else { self.enter(op, effects) }
    }

    #[inline]
    pub fn check_write(&self, key: &Key) {
        // The leader found the object in its cache, which is as good as a title and spares a lookup.
        let is_ours = !cfg!(debug_assertions) || self.tenure(key) == Tenure::Owned;
        assert!(is_ours && self.allows(key, Access::Write), "writing {key} without the sole right to it");
    }

    /// Whether one of our objects is neither lent nor copied.
    pub fn is_sole(&self, key: &Key) -> bool {
        self.claims.get(key).is_none_or(|claim| claim.loan.is_none() && claim.holders.is_empty())
    }

    /// Whether loans and copies leave one of our objects free for this use.
    #[inline]
    pub fn allows(&self, key: &Key, access: Access) -> bool {
        let is_shared = access == Access::Read || planted::is(Bug::SkipRecall);
        self.claims
            .get(key)
            .is_none_or(|claim| claim.loan.is_none() && (is_shared || claim.holders.is_empty()))
    }

    pub fn apply(&mut self, op: Op, effects: &mut impl FnMut(Effect<'_>)) {
        // What a leader lends or copies is in its cache too.
        let is_owned = |key| match cfg!(debug_assertions) {
            true => self.tenure(key) == Tenure::Owned,
            false => self.tenure_by_loan(key).is_none(),
        };
        let check_loan = |key| {
            assert!(is_owned(key) && self.holders(key).is_empty(), "lending {key} without the sole right")
        };
        match &op {
            Op::Write { key, .. } => self.check_write(key),
            Op::Lend { key, .. } => check_loan(key),
            Op::LendTogether { keys, .. } => keys.iter().for_each(check_loan),
            Op::Host { staying, returned, .. } => {
                let mut keys = staying.keys.iter().chain(returned.iter().map(|it| &it.key));
                assert!(keys.all(|key| self.lacks(key)), "hosting what is here already: {op:?}")
            }
            Op::Copy { key, .. } => assert!(is_owned(key), "copying {key}, which is not ours"),
            // Whoever takes a letter has asked that, since mail for a successor is no reason to panic.
            Op::Take { from, letter } => {
                debug_assert!(self.expects(*from, letter), "taking {letter:?} from cell {from}")
            }
            Op::HandOver { slots, keys, .. } | Op::Entitle { slots, keys, .. } => {
                assert!(self.holds(slots.clone()), "handing over others' slots");
                assert!(keys.iter().all(|key| slots.contains(&key.slot().0)), "entitling other slots' keys")
            }
            Op::Untitle(key) => assert!(self.has_needless_title(key), "dropping the title of {key}"),
            Op::Farewell(to) => {
                assert!(self.homes.runs_of(*to).next().is_none(), "news of keeps may still go to cell {to}")
            }
            _ => {}
        }
        self.enter(op, effects);
    }

    fn enter(&mut self, op: Op, effects: &mut impl FnMut(Effect<'_>)) {
        match op {
            Op::Write { key, change } => effects(Effect::Changed(key, change)),
            Op::WriteBorrowed { key, change } => self.write_borrowed(&key, change),
            Op::Lend { key, to } => {
                let (id, stamp) = self.next_loan(to);
                let keepable = self.lend(&key, to, id, stamp);
                post(&mut self.channels, to, Letter::Loan { key, keepable, stamp }, effects);
            }
            Op::LendTogether { keys, to } => {
                let (id, stamp) = self.next_loan(to);
                let mut keepable = true;
                keys.iter().for_each(|key| keepable &= self.lend(key, to, id, stamp));
                post(&mut self.channels, to, Letter::Loans(Loans { keys, keepable, stamp }), effects);
            }
            Op::Host { from, staying, returned } => {
                let loan = self.take(from, Letter::Loans(staying), effects);
                if !returned.is_empty() {
                    post(&mut self.channels, from, Letter::Returns { loan, all: returned.into() }, effects);
                }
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
                let (to, loan, changes) = self.end_borrowing(&key);
                post(&mut self.channels, to, Letter::Return { key, loan, changes, uses }, effects);
            }
            Op::ReturnTogether(keys) => self.return_together(keys, effects),
            Op::Keep { key, value, home } => self.keep(key, value, home, effects),
            Op::Take { from, letter } => _ = self.take(from, letter, effects),
            Op::Acknowledged { by, through } => self.acknowledged(by, through, effects),
            Op::SetAlarm { alarm, delay_ms, tries } => {
                let ring = Ring { at_ms: alarm.due_ms.saturating_add(delay_ms), tries };
                self.alarms.insert(alarm, ring);
            }
            Op::ClearAlarm(alarm) => drop(self.alarms.remove(&alarm)),
            Op::Begun => self.begun = true,
            Op::HandOver { slots, to, keys } => self.hand_over((slots, to), keys, effects),
            Op::Entitle { slots, to, keys, send } => {
                self.set_departure(Some((slots.clone(), to)), effects);
                self.entitle(keys);
                let titles = self.send_titles(slots, send);
                post(&mut self.channels, to, Letter::Titles(titles), effects);
            }
            Op::CallOffDeparture => self.set_departure(None, effects),
            Op::Untitle(key) => self.come_home(&key),
            Op::HandOverAlarms { to, alarms } => {
                alarms.iter().for_each(|alarm| _ = self.alarms.remove(alarm));
                post(&mut self.channels, to, Letter::Alarms(alarms), effects);
            }
            Op::Learn(run) => self.homes.learn(run),
            Op::Farewell(to) => {
                post(&mut self.channels, to, Letter::Farewell, effects);
                self.channel_mut(to).closed = true;
            }
            Op::Note(note) => self.note(note),
        }
    }

    /// What [`Op::WriteBorrowed`] does.
    pub fn write_borrowed(&mut self, key: &Key, change: Change) {
        let Some(Claim { loan: Some(Loan::In { changes, .. }), .. }) = self.claims.get_mut(key) else {
            panic!("writing {key}, which is not borrowed");
        };
        if !change.builds_on_earlier() {
            changes.clear();
        }
        changes.push(change);
    }

    fn channel_mut(&mut self, peer: CellId) -> &mut Channel {
        self.channels.get_or_default(peer)
    }

    fn next_loan(&self, to: CellId) -> (LoanId, Stamp) {
        (self.channel(to).map_or(LetterNo(0), Channel::last_posted).next(), Stamp(self.clock.0 + 1))
    }

    /// Returns whether it may be kept.
    fn lend(&mut self, key: &Key, to: CellId, id: LoanId, stamp: Stamp) -> bool {
        let claim = self.claims.entry(key.clone()).or_default();
        claim.loan = Some(Loan::Out { to, id, stamp, owes_news: false });
        claim.unsettled == 0 || planted::is(Bug::KeepUnsettled)
    }

    fn end_borrowing(&mut self, key: &Key) -> (CellId, LoanId, LoanChanges) {
        match self.edit(key, |claim| claim.loan.take()) {
            Some(Loan::In { from, id, changes, .. }) => (from, id, changes),
            _ => panic!("returning {key}, which is not borrowed"),
        }
    }

    fn return_together(&mut self, keys: Vec<(Key, u32)>, effects: &mut impl FnMut(Effect<'_>)) {
        let (mut all, mut first) = (Vec::with_capacity(keys.len()), None);
        for (key, uses) in keys {
            let (to, loan, mut changes) = self.end_borrowing(&key);
            assert!(*first.get_or_insert((to, loan)) == (to, loan), "{key} has come in another letter");
            if changes.len() > 1 {
                post(&mut self.channels, to, Letter::Return { key, loan, changes, uses }, effects);
            } else {
                let change =
                    changes.pop().filter(|_| !planted::is(Bug::ForgetVisitorsWrites) || key.is_internal());
                all.push(Returned { key, change, uses });
            }
        }
        if let Some((to, loan)) = first.filter(|_| !all.is_empty()) {
            post(&mut self.channels, to, Letter::Returns { loan, all: all.into() }, effects);
        }
    }

    fn keep(&mut self, key: Key, value: Option<Bytes>, home: CellId, effects: &mut impl FnMut(Effect<'_>)) {
        let claim = self.claims.get_mut(&key).expect("only a borrowed object is kept");
        let Some(Loan::In { from, id, keepable: true, stamp, .. }) = claim.loan.take() else {
            panic!("keeping {key} without leave");
        };
        claim.unsettled += 1;
        self.clock = self.clock.max(stamp);
        post(&mut self.channels, from, Letter::Kept { key: key.clone(), loan: id }, effects);
        if self.is_home(&key) {
            self.come_home(&key);
        } else {
            self.guests.insert(key.clone(), ());
            post(
                &mut self.channels,
                home,
                Letter::Moved { key: key.clone(), owner: self.here, stamp },
                effects,
            );
        }
        effects(Effect::Changed(key, value.map_or(Change::Delete, Change::Put)));
    }

    fn take(&mut self, from: CellId, letter: Letter, effects: &mut impl FnMut(Effect<'_>)) -> LetterNo {
        let channel = self.channel_mut(from);
        channel.taken = channel.taken.next();
        let number = channel.taken;
        letter.expand(|letter| self.read(from, number, letter, effects));
        number
    }

    fn read(&mut self, from: CellId, number: LetterNo, letter: Letter, effects: &mut impl FnMut(Effect<'_>)) {
        let end_loan = |key: &Key, claim: &mut Claim, loan| match claim.loan.take() {
            Some(Loan::Out { to, id, stamp, owes_news }) if (to, id) == (from, loan) => (stamp, owes_news),
            other => panic!("cell {from} ends a loan of {key}, but the books have {other:?}"),
        };
        match letter {
            Letter::Loan { key, keepable, stamp } => {
                self.claims.entry(key).or_default().loan =
                    Some(Loan::In { from, id: number, keepable, stamp, changes: LoanChanges::new() });
            }
            // A copy lives only in its leader's memory, and goes with it.
            Letter::Copy { .. } | Letter::Revoke { .. } => {}
            Letter::Return { key, loan, changes, .. } => {
                self.edit(&key, |claim| end_loan(&key, claim, loan));
                changes.into_iter().for_each(|change| effects(Effect::Changed(key.clone(), change)));
            }
            Letter::Kept { key, loan } => {
                let (stamp, owes_news) = self.edit(&key, |claim| end_loan(&key, claim, loan));
                self.guests.swap_remove(&key);
                if self.is_home(&key) {
                    self.directory.set(key.clone(), (from, stamp));
                } else if owes_news {
                    let news = Letter::Moved { key: key.clone(), owner: from, stamp };
                    post(&mut self.channels, self.homes.holder(key.slot()), news, effects);
                }
                effects(Effect::Changed(key, Change::Delete));
            }
            Letter::Moved { key, owner, stamp } => match self.homes.holder(key.slot()) {
                home if home == self.here => self.note_move(key, owner, stamp),
                home => _ = post(&mut self.channels, home, Letter::Moved { key, owner, stamp }, effects),
            },
            Letter::Titles(titles) => {
                let channel = self.channel_mut(from);
                titles.into_iter().for_each(|(key, title)| channel.titles.set(key, title))
            }
            Letter::DropTitles => {
                effects(Effect::Discarded(std::mem::take(&mut self.channel_mut(from).titles)))
            }
            Letter::Slots(handover) => {
                let sent_ahead = std::mem::take(&mut self.channel_mut(from).titles);
                self.take_over(*handover, sent_ahead)
            }
            Letter::Alarms(alarms) => {
                self.alarms.extend(alarms.iter().map(|it| (it.clone(), it.first_ring())))
            }
            Letter::Farewell => self.channel_mut(from).closed_by_peer = true,
            Letter::Loans(_) | Letter::Returns { .. } => unreachable!("it has been expanded"),
        }
    }

    fn acknowledged(&mut self, by: CellId, through: LetterNo, effects: &mut impl FnMut(Effect<'_>)) {
        while let Some((number, letter)) = self.channel_mut(by).pop_through(through) {
            match letter {
                Letter::Kept { key, .. } => self.edit(&key, |claim| claim.unsettled -= 1),
                Letter::Revoke { key } => {
                    // The holder stays if it has been granted another copy since.
                    let gone = Holder { cell: by, copy: CopyState::Revoked(number) };
                    self.edit(&key, |claim| claim.holders.retain(|holder| *holder != gone));
                    effects(Effect::Revoked(key));
                }
                _ => {}
            }
        }
    }

    /// Changes a key's record, and forgets it if it then says nothing.
    fn edit<T>(&mut self, key: &Key, change: impl FnOnce(&mut Claim) -> T) -> T {
        let mut claim = match self.claims.entry(key.clone()) {
            Entry::Occupied(claim) => claim,
            Entry::Vacant(place) => place.insert_entry(Claim::default()),
        };
        let result = change(claim.get_mut());
        if claim.get().is_blank() {
            claim.swap_remove();
        }
        result
    }
}

impl Encode for Books {
    fn encode(&self) -> Bytes {
        Books::encode(self)
    }
}

fn post(
    channels: &mut CellMap<Channel>,
    to: CellId,
    letter: Letter,
    effects: &mut impl FnMut(Effect<'_>),
) -> LetterNo {
    let channel = channels.get_or_default(to);
    let ends_loan = matches!(letter, Letter::Return { .. } | Letter::Returns { .. } | Letter::Kept { .. });
    assert!(!channel.closed || ends_loan, "posting {letter:?} to cell {to} after the farewell");
    effects(Effect::Posted(to, channel.last_posted().next(), &letter));
    channel.post(letter)
}
