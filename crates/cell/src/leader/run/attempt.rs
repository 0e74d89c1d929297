//! One attempt at a task: the cell as a handler sees it. It changes nothing, and only notes what is touched.

use unzoned_api::host::{Access, Holdings, Host, Missing, Value};
use unzoned_api::{Key, SLOTS, Slot};

use super::quota;
use crate::Run;
use crate::leader::objects::Objects;
use crate::leader::route::waiting::Waiting;
use crate::request::Seq;
use crate::state::books::Books;
use crate::state::session::Session;
use crate::wire::errand::{Age, Need, Needs};

pub(crate) struct Attempt<'a> {
    objects: &'a Objects,
    waiting: &'a Waiting,
    mint: &'a mut Mint,
    age: Age,
    /// In the order of first use.
    pub touched: Needs,
    /// Those of this attempt, and then the rest of those that earlier attempts were given.
    minted: &'a mut Vec<Key>,
    mints: usize,
    pub missed: bool,
    /// It has ended for having decoded enough, which counts as a miss too.
    pub has_paused: bool,
    pub id: Option<&'a Key>,
    /// See [`Host::sent_as`].
    pub sent_as: Option<(&'a Key, Seq)>,
}

/// Makes keys that have never been used.
#[derive(Debug)]
pub(crate) struct Mint {
    /// The committed index at which this leader started. No other leader of the cell that has committed
    /// anything started there, unless a recovery has given that one up.
    era: u64,
    count: u64,
    /// The cell's slots take turns, so that none grows too large to hand over.
    slot: u32,
}

impl Mint {
    pub fn new(era: u64) -> Mint {
        Mint { era, count: 0, slot: 0 }
    }

    /// The cell must hold a slot.
    pub fn key(&mut self, books: &Books, kind: &str) -> Key {
        let era = self.era;
        loop {
            let from = |slot| books.homes().within(slot..SLOTS);
            let run = from(self.slot + 1).chain(from(0)).find(|run| run.holder == books.here());
            let Run { slots, version, .. } = run.expect("a cell without slots runs nothing");
            (self.slot, self.count) = (slots.start, self.count + 1);
            // The version keeps these keys apart from those that the slot's earlier holders made.
            let (slot, count) = (Slot(self.slot), self.count);
            let key = match books.notes().released.0 {
                0 => Key::minted(kind, slot, format_args!("{version:x}.{era:x}.{count:x}")),
                recovery => {
                    Key::minted(kind, slot, format_args!("{version:x}.{era:x}.{count:x}.{recovery:x}"))
                }
            };
            // Somebody may have guessed the key, and be relying on its absence.
            if !books.has_record(&key) {
                return key;
            }
        }
    }
}

/// Names for an attempt that cannot mint, and is thrown away once it has asked to. No object ever has one of them.
#[derive(Default)]
pub(crate) struct Placeholders(u64);

impl Placeholders {
    pub fn key(&mut self, kind: &str) -> Key {
        self.0 += 1;
        Key::minted(kind, Slot(0), format_args!(".{:x}", self.0))
    }
}

/// Whether a minted key may be written without asking anybody. Since it was minted, its task may have travelled, its slot may
/// have gone, or somebody may have come to rely on its absence.
pub(crate) fn is_unclaimed(books: &Books, key: &Key) -> bool {
    books.is_home(key) && !books.has_record(key)
}

impl<'a> Attempt<'a> {
    /// `touched` is what the runtime has already used for this task.
    pub fn new(
        objects: &'a Objects,
        waiting: &'a Waiting,
        mint: &'a mut Mint,
        minted: &'a mut Vec<Key>,
        age: Age,
        touched: Needs,
    ) -> Attempt<'a> {
        Attempt {
            objects,
            waiting,
            mint,
            age,
            touched,
            minted,
            mints: 0,
            missed: false,
            has_paused: false,
            id: None,
            sent_as: None,
        }
    }

    fn has_minted(&self, key: &Key) -> bool {
        self.minted[..self.mints].contains(key)
    }

    pub fn may_write(&self, key: &Key) -> bool {
        self.touched.iter().any(|need| need.key == *key && need.access == Access::Write)
            || self.has_minted(key)
    }
}

impl Host for Attempt<'_> {
    fn get(&mut self, key: &Key, access: Access) -> Result<Option<Value>, Missing> {
        if self.has_minted(key) {
            return Ok(None);
        }
        let new = Need::raise(&mut self.touched, key, access);
        self.touched.extend(new);
        let value = self.waiting.get(self.objects, key, access, self.age);
        self.missed |= value.is_none();
        value.cloned().ok_or(Missing)
    }

    fn mint(&mut self, kind: &str) -> Key {
        let (objects, books) = (self.objects, self.objects.draft.books());
        let is_at_hand =
            |key: &Key| matches!(self.waiting.get(objects, key, Access::Write, self.age), Some(None));
        let key = match self.minted.get(self.mints).filter(|earlier| earlier.kind() == kind).cloned() {
            Some(key) if is_unclaimed(books, &key) => key,
            Some(key) if is_at_hand(&key) => {
                let new = Need::raise(&mut self.touched, &key, Access::Write);
                self.touched.extend(new);
                key
            }
            _ => self.mint.key(books, kind),
        };
        match self.minted.get_mut(self.mints) {
            Some(earlier) => *earlier = key.clone(),
            None => self.minted.push(key.clone()),
        }
        self.mints += 1;
        key
    }

    fn account_in(&self, session: &Value) -> Option<String> {
        Session::identity_in(session).map(|identity| identity.account.into())
    }

    fn sent_as(&self) -> Option<(Key, Seq)> {
        self.sent_as.map(|(session, seq)| (session.clone(), seq))
    }

    fn acknowledged_in(&self, session: &Value) -> Option<Seq> {
        Session::acknowledged_in(session)
    }

    fn operators_replies_in(&self, session: &Value) -> Option<Vec<(Seq, bytes::Bytes)>> {
        Some(Session::from_value(session).filter(|it| it.identity.operator)?.replies().collect())
    }

    fn holdings_in(&self, usage: &Value) -> Option<Holdings> {
        quota::holdings_in(usage)
    }

    fn with_ids_listed(&self, usage: &Value, ids: u64) -> Option<Value> {
        quota::with_ids_listed(usage, ids)
    }

    fn without_answers(&self, session: &Value, seqs: &[Seq]) -> Option<Value> {
        let mut session = Session::from_value(session)?;
        session.withdraw(seqs);
        Some(session.to_value())
    }

    fn task_id(&self) -> Option<Key> {
        self.id.cloned()
    }

    fn pause(&mut self) -> Result<(), Missing> {
        (self.missed, self.has_paused) = (true, true);
        Err(Missing)
    }
}
