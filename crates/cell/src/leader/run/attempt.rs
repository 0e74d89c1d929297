//! One attempt at a task: the cell as a handler sees it. It changes nothing, and only notes what is touched.

use unzoned_api::Key;
use unzoned_api::host::{Access, Host, Missing, Value};

use super::mint::is_unclaimed;
use super::txn::Txn;
use crate::request::Seq;
use crate::state::session::Session;
use crate::wire::errand::Need;

pub(super) struct Attempt<'t, 'a> {
    pub txn: &'t mut Txn<'a>,
    /// Where its stretch of [`Deeds::touched`](super::deeds::Deeds::touched) begins.
    first: usize,
    /// Those of this attempt, and then the rest of those that earlier attempts were given.
    minted: &'t mut Vec<Key>,
    mints: usize,
    pub missed: bool,
    /// It has ended for having decoded enough, which counts as a miss too.
    pub has_paused: bool,
    /// To ask for writing, or for a name, counts as a miss.
    pub only_reads: bool,
    pub id: Option<&'t Key>,
    /// See [`Host::sent_as`].
    pub sent_as: Option<(&'t Key, Seq)>,
}

impl<'t, 'a> Attempt<'t, 'a> {
    /// `touched` is what the runtime has already used for this task.
    #[inline]
    pub fn new(txn: &'t mut Txn<'a>, minted: &'t mut Vec<Key>, touched: &[Need]) -> Attempt<'t, 'a> {
        let first = txn.deeds.touched.len();
        txn.deeds.touched.extend_from_slice(touched);
        let (missed, has_paused, only_reads) = Default::default();
        Attempt { txn, first, minted, mints: 0, missed, has_paused, only_reads, id: None, sent_as: None }
    }

    /// In the order of first use.
    #[inline]
    pub fn touched(&mut self) -> &mut [Need] {
        &mut self.txn.deeds.touched[self.first..]
    }

    /// Ends an attempt that is no sample.
    pub fn into_touched(self) -> Vec<Need> {
        self.txn.deeds.touched.drain(self.first..).collect()
    }

    #[inline]
    fn has_minted(&self, key: &Key) -> bool {
        self.minted[..self.mints].contains(key)
    }

    #[inline]
    pub fn may_write(&mut self, key: &Key) -> bool {
        self.touched().iter().any(|need| need.key == *key && need.access == Access::Write)
            || self.has_minted(key)
    }

    #[inline]
    fn touch(&mut self, key: &Key, access: Access) {
        let new = Need::raise(self.touched(), key, access);
        self.txn.deeds.touched.extend(new);
    }
}

impl Host for Attempt<'_, '_> {
    fn get(&mut self, key: &Key, access: Access) -> Result<Option<Value>, Missing> {
        if self.has_minted(key) {
            return Ok(None);
        }
        self.touch(key, access);
        let value = self.txn.get(key, access).filter(|_| !self.only_reads || access == Access::Read);
        self.missed |= value.is_none();
        value.ok_or(Missing)
    }

    fn mint(&mut self, kind: &str) -> Key {
        let books = self.txn.scene.objects.draft().books();
        let key = match self.minted.get(self.mints).filter(|earlier| earlier.kind() == kind).cloned() {
            // The cell may have no slot. No object ever has such a name.
            _ if self.only_reads => {
                self.missed = true;
                Key::minted(kind, unzoned_api::Slot(0), format_args!(".{:x}", self.mints))
            }
            Some(key) if is_unclaimed(books, &key) => key,
            Some(key) if matches!(self.txn.get(&key, Access::Write), Some(None)) => {
                self.touch(&key, Access::Write);
                key
            }
            _ => self.txn.scene.mint.key(books, kind),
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
