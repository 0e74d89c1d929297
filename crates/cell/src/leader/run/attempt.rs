//! One attempt at a handler: the cell as the game sees it. It changes nothing, and only notes what is touched.

use std::cell::Cell;

use unzoned_api::Key;
use unzoned_api::host::{Access, Call, Effects, Host, Missing, Origin, Rejection, Value};

use super::deeds::Deed;
use super::mint::{Ticket, is_unclaimed};
use super::room;
use super::serving::Serving;
use crate::Fullness;
use crate::request::Seq;
use crate::state::session::Session;
use crate::wire::errand::Needs;

pub(super) struct Attempt<'t, 'a> {
    pub serving: &'t mut Serving<'a>,
    /// The session or timer that it belongs to, if the run has that for writing.
    anchor: Option<&'t Key>,
    /// How many of [`Go::minted`](super::outcome::Go::minted) are its own. The rest are what earlier attempts were given.
    mints: usize,
    pub missed: bool,
    /// It has ended for having decoded enough, which counts as a miss too.
    pub has_paused: bool,
    /// To ask for writing, or for a name, counts as a miss.
    pub only_reads: bool,
    pub id: Option<&'t Key>,
    /// Only where it matters what the handler asks for before it draws.
    pub prelude: Option<Prelude<'t>>,
    is_sent: bool,
    mark: usize,
}

/// The part of an attempt before its first draw. That is the same for all outcomes, so it is fair to refuse a task for it.
pub(super) struct Prelude<'t> {
    pub is_over: &'t Cell<bool>,
    /// After it, every object counts as missing, and is not noted as needed.
    pub is_all: bool,
    /// The fullest cell that has lent what it has asked to write.
    pub fullness: Fullness,
}

impl<'t, 'a> Attempt<'t, 'a> {
    #[inline]
    pub fn new(serving: &'t mut Serving<'a>, anchor: Option<&'t Key>) -> Attempt<'t, 'a> {
        let (mark, (missed, has_paused, only_reads, is_sent)) =
            (serving.txn.begin_attempt(), Default::default());
        Attempt {
            serving,
            anchor,
            mints: 0,
            missed,
            has_paused,
            only_reads,
            id: None,
            prelude: None,
            is_sent,
            mark,
        }
    }

    /// Runs any of the game's handlers. If anything was `missed`, the result means nothing.
    #[inline]
    pub fn run(&mut self, call: &Call) -> Result<Effects, Rejection> {
        self.is_sent = matches!(call.origin, Origin::Player | Origin::Operator);
        self.serving.logic.run(call, self)
    }

    /// The same for a call that writes nothing. Returns what it has touched, with its result unless it lacks some of that.
    pub fn look(mut self, call: &Call) -> Result<(Result<Effects, Rejection>, Needs), Needs> {
        let result = self.run(call);
        if self.missed { Err(self.abandon()) } else { Ok((result, self.touched())) }
    }

    /// Its anchor, and then all else in the order of first use.
    fn touched(&self) -> Needs {
        // With room for what the leader goes on to guess.
        let mut needs = Needs::with_capacity(8);
        self.serving.txn.add_touched(self.anchor, &mut needs);
        needs
    }

    /// Returns what it has touched, none of which need hold now.
    pub fn abandon(&mut self) -> Needs {
        let needs = self.touched();
        self.serving.txn.forget_since(self.mark);
        self.serving.go.has_paused = Some(self.has_paused);
        needs
    }

    #[inline]
    pub fn has_minted(&self, key: &Key) -> bool {
        self.mints > 0 && self.serving.go.minted[..self.mints].contains(key)
    }

    /// Whether a name that an earlier attempt was given is still free.
    fn may_mint_again(&mut self, key: &Key, kind: &str) -> bool {
        let txn = &mut self.serving.txn;
        let mark = txn.mark();
        let is_free = key.kind() == kind
            && (is_unclaimed(txn.scene.objects.draft().books(), key)
                || matches!(txn.get(key, Access::Write), Some(None)));
        if !is_free {
            txn.forget_since(mark);
        }
        is_free
    }

    fn next_name(&mut self, kind: &str) -> Key {
        let (scene, go) = (self.serving.scene, &self.serving.go);
        let (earlier, ticket) =
            (go.minted.get(self.mints).cloned(), Ticket::of(self.anchor, go.seq, self.mints));
        if let Some(key) = earlier.filter(|key| self.may_mint_again(key, kind)) {
            return key;
        }
        let spare = scene.mint.take_spare(ticket).filter(|key| self.may_mint_again(key, kind));
        let key = spare.unwrap_or_else(|| scene.mint.key(scene.objects.draft().books(), kind));
        self.serving.txn.deed(Deed::Minted(ticket, key.clone()));
        key
    }
}

impl Host for Attempt<'_, '_> {
    fn get(&mut self, key: &Key, access: Access) -> Result<Option<Value>, Missing> {
        if self.has_minted(key) {
            return Ok(None);
        }
        match &mut self.prelude {
            Some(prelude) if prelude.is_over.get() && prelude.is_all => return Err(Missing),
            Some(prelude) if !prelude.is_over.get() && access == Access::Write => {
                prelude.fullness = prelude.fullness.max(room::of_lender(self.serving.scene, key));
            }
            _ => {}
        }
        let value = self.serving.txn.get(key, access).filter(|_| !self.only_reads || access == Access::Read);
        self.missed |= value.is_none();
        value.ok_or(Missing)
    }

    fn mint(&mut self, kind: &str) -> Key {
        self.missed |= self.only_reads;
        let key = match self.only_reads {
            // The cell may have no slot. No object ever has such a name.
            true => Key::minted(kind, unzoned_api::Slot(0), format_args!(".{:x}", self.mints)),
            false => self.next_name(kind),
        };
        match self.serving.go.minted.get_mut(self.mints) {
            Some(earlier) => *earlier = key.clone(),
            None => self.serving.go.minted.push(key.clone()),
        }
        self.mints += 1;
        key
    }

    fn account_in(&self, session: &Value) -> Option<String> {
        Session::account_in(session).map(Into::into)
    }

    fn sent_as(&self) -> Option<(Key, Seq)> {
        self.anchor.filter(|_| self.is_sent).cloned().zip(self.serving.go.seq)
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
