//! Events that commit with their task, for readers outside the game. `docs/game/events.md` specifies them.
//!
//! ```text
//!   tx.emit ──> the key's outbox ── a timer, soon after ──> one of the topic's parts ── READ ──> each reader
//! ```
//!
//! A task writes only the outbox, which is named after the key. So tasks with different keys share no object, and none
//! waits for a part or a reader.

pub(crate) mod batches;
mod erasure;
mod outbox;
mod parts;
mod readers;
mod reading;
mod topics;
mod unlisted;

pub(crate) use self::batches::{forget_read_ids, withdraw_batches};
pub(crate) use self::erasure::{Found, KEYS_KIND, Search, mend_keys};
pub(crate) use self::outbox::{OUTBOX_KIND, mend_outbox};
pub(crate) use self::parts::{PART_KIND, mend_part};
pub use self::reading::{Batch, Event, MAX_EVENT_BYTES, MAX_KEY_BYTES, PARTS, READ, Read};
pub(crate) use self::topics::Topics;
pub(crate) use self::unlisted::{mend_read_id, mend_session};
use crate::Handlers;
use crate::builtin::OnCancel::Refused;
use crate::builtin::Start::{FromOperator, Scheduled};

pub(crate) fn register(handlers: &mut Handlers) {
    handlers.registry_mut::<Topics>();
    handlers.add_builtins(&[
        (READ, FromOperator, |it| it.run(readers::read)),
        (batches::LIST_REPEAT, FromOperator, |it| it.run_bare(|tx| batches::list_repeat(tx))),
        (batches::UNLIST_BATCHES, Scheduled(Refused), |it| it.run(batches::unlist_batches)),
        (erasure::RELIST_KEYS, Scheduled(Refused), |it| it.run(erasure::relist_keys)),
        (erasure::UNLIST_KEY, Scheduled(Refused), |it| it.run(erasure::unlist_key)),
        (outbox::FORWARD, Scheduled(Refused), |it| it.run(outbox::forward)),
        (parts::TRIM, Scheduled(Refused), |it| it.run(parts::trim)),
    ]);
}
