//! What a gateway subscribes to in a cell, and what it is pushed.
//!
//! A *feed* joins one gateway to one cell's leader, and carries all the subscriptions between them. It is not
//! logged, and it is never repaired: a gateway that misses a push starts a new feed, and subscribes again.
//!
//! ```text
//!   gateway ── Orders, round 7 ──────────────> leader     one batch at a time, sent until it is taken
//!           <─ Push 1: taken 7, updates ──────            only once what it shows has committed
//!           <─ Push 2: taken 7, updates ──────            for one object, at most once a tick
//!           ── Orders, round 9: none ────────>            a feed that is not renewed is dropped
//! ```
//!
//! Orders also confirm the pushes that have arrived. A leader keeps only about a [`WINDOW_BYTES`] unconfirmed, so a feed
//! goes no faster than its link.
//!
//! An update with round R shows the object as it was at some moment after the orders of round R were sent,
//! or later. So a gateway that ignores rounds from before it last subscribed never goes backwards, wherever
//! the object has moved, and no object needs a version.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use unzoned_base::Key;
use unzoned_base::{Rejection, ViewId};

use crate::CellId;
pub use crate::disk::Delta;

/// The least time between two updates of one object.
pub const TICK: Duration = Duration::from_millis(50);
/// A leader drops a feed that has had no orders for this long.
pub const LEASE: Duration = Duration::from_secs(5);
/// A feed with this much unconfirmed is shown nothing more. One update may take it beyond.
pub const WINDOW_BYTES: usize = 512 << 10;
/// The same for all of a cell's feeds to one node together, since they share a link and its queue.
pub const NODE_WINDOW_BYTES: usize = 2 * WINDOW_BYTES;
/// The cells that one node leads share that link too. If they are many, each gets a part of this instead.
pub const LINK_WINDOW_BYTES: usize = 8 * NODE_WINDOW_BYTES;

/// A gateway's name for one of its subscriptions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SubscriptionId(pub u64);

/// Counts a gateway's batches of orders, to all cells together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Round(pub u64);

/// What a subscriber is shown of an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lens {
    /// One of the game's views, whole each time.
    View(ViewId),
    /// The stored bytes, whole at first in each round, and then as edits. It is never shown to a client.
    Stored,
    /// Only enough to tell whether it has changed.
    Digest,
}

/// Of an object's stored bytes, or of its absence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(pub u64);

impl Digest {
    /// With the world's `secret`, so that no player can make up a change that goes unnoticed.
    pub fn of(secret: u128, bytes: Option<&[u8]>) -> Digest {
        Digest(bytes.map_or(0, |it| xxhash_rust::xxh3::xxh3_64_with_seed(it, secret as u64)))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Orders {
    pub round: Round,
    /// The number of the last push that has arrived.
    pub confirms: u64,
    pub orders: Vec<Order>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Answered by an update of this round, even if the subscription exists and nothing has changed.
    Subscribe {
        id: SubscriptionId,
        key: Key,
        lens: Lens,
    },
    Cancel(SubscriptionId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Push {
    /// Drawn when the leader takes up the feed. If it changes, the subscriptions have been lost.
    pub incarnation: u64,
    /// The leader's.
    pub term: u64,
    /// From 1, without gaps.
    pub number: u64,
    /// The last orders that have been taken.
    pub taken: Round,
    /// All that the cell knows of, or none if an earlier push has had them. The map lacks those that began without etcd.
    pub eras: Vec<crate::Era>,
    pub updates: Vec<Update>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    pub id: SubscriptionId,
    /// That of the latest `Subscribe` that this answers.
    pub round: Round,
    pub content: Content,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    /// What the lens shows, as MessagePack. `None` if the object does not exist.
    Shown(Option<Bytes>),
    /// What turns the last bytes of [`Lens::Stored`] into the new ones.
    Edited(Delta),
    /// The game's view has failed.
    Failed(Rejection),
    /// The object is not this cell's, and the subscription is over. That cell may know more.
    Moved(CellId),
    /// The view is another process's, which may have another build or other settings.
    /// This cell shows only what [its own rules](crate::request::Work::WatchHere) allow.
    OtherBuild(CellId),
    Digest(Digest),
}

/// What has come of running a live query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Run {
    Replied {
        reply: Bytes,
        /// All that the reply depends on, each key once.
        reads: Vec<(Key, Digest)>,
        /// That of the leader whose build has run it.
        term: u64,
    },
    Failed(Rejection),
    /// As [`Content::OtherBuild`].
    OtherBuild,
    /// It has not run. Try again later.
    Busy,
}

/// What the game's rules say about one watcher of one object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// It `may_lapse` if the rules used any object, the time or a random number.
    Allowed {
        view: ViewId,
        may_lapse: bool,
    },
    Refused(Rejection),
    /// They were not asked. Try again later.
    Busy,
}

impl Update {
    /// Roughly its size on the wire.
    pub fn size(&self) -> usize {
        16 + match &self.content {
            Content::Shown(shown) => shown.as_ref().map_or(0, Bytes::len),
            Content::Edited(delta) => delta.len(),
            Content::Failed(rejection) => rejection.message.len(),
            Content::Moved(_) | Content::OtherBuild(_) | Content::Digest(_) => 0,
        }
    }
}

/// What a call of the game's code for watchers goes by in messages and bans.
pub fn call_name(key: &Key) -> smol_str::SmolStr {
    smol_str::format_smolstr!("watch {}", key.kind())
}
