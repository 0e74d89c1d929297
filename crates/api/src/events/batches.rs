//! The batches that readers' sessions hold, listed so that an erasure finds those with its account's events.
//!
//! A session stores each answer until it is acknowledged. An erasure withdraws the answer, which only a repeat of that very
//! read can notice. A read's `id` stores the answer too. An erasure forgets the id, so a repeat reads afresh.

use std::collections::{BTreeMap, BTreeSet};

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use unzoned_base::{Rejection, SESSION_KIND};

use super::parts::{Emitter, Record, hash};
use super::reading::{Batch, READ};
use crate::boundary::{MAX_REPLY_BYTES, Origin};
use crate::collections::SortedMap;
use crate::{Key, Object, Ref, Result, Storable, Tx, Unsigned, code, encoding};

/// See [`Repeat::Listed`].
pub const LIST_REPEAT: &str = "$list_repeat";
pub(crate) const UNLIST_BATCHES: &str = "$unlist_batches";
/// How often a listed session is looked at, to see whether it has ended.
const LISTED_MS: u64 = 600_000;
/// A session has up to 2.25 MiB of answers, and its list may be as large as any object.
const SESSIONS_PER_STEP: usize = 2;
/// Each may have to be fetched from its home.
const IDS_PER_STEP: usize = 128;

/// What an id holds in place of a reply that `mend` has withdrawn. MessagePack never uses it.
pub(super) const WITHDRAWN: &[u8] = &[0xc1];

/// What becomes of a task whose `id` has committed.
pub enum Repeat {
    /// It gets the id's reply.
    Answered,
    /// The same, once [`LIST_REPEAT`] has run in its place. Its session is about to hold events, and an erasure must find them.
    Listed,
    /// The reply has been withdrawn. It is a read, so it runs as if it had no id.
    Afresh,
    /// The reply has been withdrawn, and it must not run again.
    Refused(Rejection),
}

impl Repeat {
    /// `stored` is what the id holds.
    #[inline]
    pub fn of(task: &str, origin: Origin, stored: &[u8]) -> Repeat {
        match stored {
            _ if origin != Origin::Operator => Repeat::Answered,
            WITHDRAWN if task == READ => Repeat::Afresh,
            WITHDRAWN => Repeat::Refused(Rejection::new(
                code::WITHDRAWN,
                "a task with this id has committed, and `mend` has withdrawn its reply: do not send it under another id",
            )),
            _ if is_batch(stored) => Repeat::Listed,
            _ => Repeat::Answered,
        }
    }
}

/// It is named after the session. While it exists, that is among the [`holders`], and an [`UNLIST_BATCHES`] is pending.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Batches {
    batches: Vec<Held>,
}

#[diagnostic::do_not_recommend]
impl Object for Batches {
    const KIND: &'static str = "@batches";
}

/// Names would not fit, so it has their hashes. If two collide, an answer is withdrawn for nothing.
#[derive(Clone, Serialize, Deserialize)]
struct Held {
    seq: u64,
    topic: String,
    emitters: BTreeSet<u32>,
    keys: BTreeSet<u32>,
    /// Each event is known to name its emitter. Format 8 did not say, and passed over those that name none.
    #[serde(default)]
    are_all_signed: bool,
}

impl Held {
    /// Format 8 at first left ids listed that had expired, and another task may have taken such an id since.
    fn is_stored_in(&self, tx: &Tx<'_>, id: &Key) -> Result<bool> {
        let batch = tx.reply_of(id)?.and_then(|it| rmp_serde::from_slice::<Batch<IgnoredAny>>(&it).ok());
        Ok(batch.is_some_and(|it| hashes_of(it.events.iter().map(|event| &event.key)) == self.keys))
    }
}

/// Whether a batch may have an event of the account. `topics` say whether their keys are accounts.
///
/// An event that names no emitter may be anybody's, unless an operator has given its word.
fn may_have_event_of(
    tx: &Tx<'_>,
    account: &str,
    topics: &BTreeMap<String, bool>,
) -> Result<impl Fn(&Held) -> bool> {
    let (account, doubts_unsigned) = (hash(account) as u32, tx.unsigned()? != Some(Unsigned::Keep));
    Ok(move |held: &Held| {
        doubts_unsigned && !held.are_all_signed
            || held.emitters.contains(&account)
            || held.keys.contains(&account) && topics.get(&held.topic) == Some(&true)
    })
}

#[diagnostic::do_not_recommend]
impl Storable for Held {
    const STORED_NAME: &'static str = "@held";
}

fn hashes_of<'a>(keys: impl Iterator<Item = &'a String>) -> BTreeSet<u32> {
    keys.map(|key| hash(key) as u32).collect()
}

/// By the keys of the ids.
fn held_by_ids() -> SortedMap<String, Held> {
    SortedMap::of_kind("@read_ids", "all")
}

/// The names of the sessions.
fn holders() -> SortedMap<String, ()> {
    SortedMap::of_kind("@holders", "all")
}

/// Whether the reply is, byte for byte, one that a read with events could have given.
pub(super) fn is_batch(reply: &[u8]) -> bool {
    let is_as_encoded =
        |batch| encoding::encode(&batch, "a batch", MAX_REPLY_BYTES).is_ok_and(|it| it == reply);
    rmp_serde::from_slice::<Batch<rmpv::Value>>(reply)
        .is_ok_and(|it| !it.events.is_empty() && is_as_encoded(it))
}

/// The read that is running is about to reply with these events. A build without tracking lists them too, for a later one.
pub(super) fn list(tx: &Tx<'_>, topic: &str, events: &[(u64, Record)]) -> Result<()> {
    if events.is_empty() {
        return Ok(());
    }
    let records = || events.iter().map(|(_, record)| record);
    let emitters = records().filter_map(|(.., emitter)| emitter.as_ref().map(Emitter::hash));
    let emitters = emitters.map(|hash| hash as u32).collect();
    let keys = hashes_of(records().map(|(key, ..)| key));
    let are_all_signed = records().all(|(.., emitter)| emitter.is_some());
    let held = Held { seq: 0, topic: topic.into(), emitters, keys, are_all_signed };
    if let Some(id) = tx.task_id() {
        held_by_ids().insert(tx, &id.as_str().into(), held.clone())?;
    }
    list_in_session(tx, held)
}

/// The handler of [`LIST_REPEAT`].
pub(crate) fn list_repeat(tx: &Tx<'_>) -> Result<()> {
    let Some(id) = tx.task_id() else { return Ok(()) };
    held_by_ids().get(tx, &id.as_str().into())?.map_or(Ok(()), |held| list_in_session(tx, held))
}

fn list_in_session(tx: &Tx<'_>, held: Held) -> Result<()> {
    let Some((session, seq)) = tx.sent_as() else { return Ok(()) };
    let (name, list) = (session.name(), Ref::<Batches>::named(session.name()));
    if tx.try_write(&list)?.is_none() {
        holders().insert(tx, &name.into(), ())?;
        tx.schedule_builtin(UNLIST_BATCHES, &name, "", LISTED_MS)?;
    }
    tx.write_or_create(&list)?.batches.push(Held { seq, ..held });
    unlist_acknowledged(tx, name).map(drop)
}

/// Says whether none is left.
fn unlist_acknowledged(tx: &Tx<'_>, session: &str) -> Result<bool> {
    let acknowledged = tx.acknowledged_by(&Key::new(SESSION_KIND, session))?.unwrap_or(u64::MAX);
    let batches = &mut tx.write(Ref::<Batches>::named(session))?.batches;
    batches.retain(|held| held.seq > acknowledged);
    Ok(batches.is_empty())
}

/// The handler of [`UNLIST_BATCHES`].
pub(crate) fn unlist_batches(tx: &mut Tx<'_>, session: String) -> Result<()> {
    if !unlist_acknowledged(tx, &session)? {
        return tx.schedule_builtin(UNLIST_BATCHES, &session, "", LISTED_MS).map(drop);
    }
    holders().discard(tx, &session)?;
    tx.delete(Ref::<Batches>::named(session))
}

/// Withdraws the batches with an event of the account from some of the sessions `after` this one, and says whether those
/// were the last.
pub(crate) fn withdraw_batches(
    tx: &Tx<'_>,
    account: &str,
    topics: &BTreeMap<String, bool>,
    after: &mut Option<String>,
) -> Result<bool> {
    let may_be_its = may_have_event_of(tx, account, topics)?;
    let page = holders().range(..).after(after.take()).page(tx, SESSIONS_PER_STEP)?;
    for (session, ()) in &page.entries {
        let list = Ref::<Batches>::named(session);
        let mut batches = tx.read(&list)?.batches.clone();
        let seqs = Vec::from_iter(batches.extract_if(.., |held| may_be_its(held)).map(|held| held.seq));
        if !seqs.is_empty() {
            tx.withdraw_answers(&Key::new(SESSION_KIND, session), &seqs)?;
            tx.write(&list)?.batches = batches;
        }
    }
    *after = page.next;
    Ok(after.is_none())
}

/// As [`withdraw_batches`], for the ids of reads.
pub(crate) fn forget_read_ids(
    tx: &Tx<'_>,
    account: &str,
    topics: &BTreeMap<String, bool>,
    after: &mut Option<String>,
) -> Result<bool> {
    let may_be_its = may_have_event_of(tx, account, topics)?;
    let page = held_by_ids().range(..).after(after.take()).page(tx, IDS_PER_STEP)?;
    for (name, held) in page.entries.iter().filter(|(_, held)| may_be_its(held)) {
        let id = Key::from(&**name);
        if held.is_stored_in(tx, &id)? {
            tx.forget_id(&id)?;
        }
        held_by_ids().discard(tx, name)?;
    }
    *after = page.next;
    Ok(after.is_none())
}

/// These ids of an operator's are being forgotten.
pub(crate) fn unlist_read_ids(tx: &Tx<'_>, ids: &[String]) -> Result<()> {
    held_by_ids().prefetch(tx, ids)?;
    ids.iter().try_for_each(|id| held_by_ids().discard(tx, id).map(drop))
}

/// Whether the id's reply is a batch that an erasure would find.
pub(super) fn is_id_listed(tx: &Tx<'_>, id: &Key) -> Result<bool> {
    held_by_ids().get(tx, &id.as_str().into())?.map_or(Ok(false), |held| held.is_stored_in(tx, id))
}

/// The numbers of the session's answers that an erasure would find.
pub(super) fn listed_in(tx: &Tx<'_>, session: &Key) -> Result<BTreeSet<u64>> {
    let list = tx.try_read(Ref::<Batches>::named(session.name()))?;
    Ok(list.iter().flat_map(|list| &list.batches).map(|held| held.seq).collect())
}
