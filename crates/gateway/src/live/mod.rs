//! Live queries. To its watchers a query is like an object: they are an audience, with one subscription.
//!
//! That subscription is not with a cell, but with the one gateway of this node that *runs* the query for all of them.
//!
//! ```text
//!   audience ── Want, round 7 ──> runner ── Work::Query ────────> a cell      at most once a tick, one at a time
//!            <─ Update, round 7 ─        <─ the reply, and a digest of each object that it has read
//!                                        <─ feeds: those objects' digests     if one differs, it runs again
//!                                        <─ feeds: that cell's term           and so it does under a new leader
//! ```
//!
//! An update of round R is from a run that was sent after the `Want` of round R had come, just as in a
//! [feed](unzoned_wire::feed). Each run is sent after the last was answered, so none sees an older world.

mod inputs;
mod leaders;
mod places;
mod runner;
mod window;

use unzoned_api::Key;
use unzoned_api::host::{SaltedMap, ViewId};
use unzoned_wire::CellId;
use unzoned_wire::feed::{Round, SubscriptionId, Update};

pub(crate) use self::runner::Runner;

/// What one gateway tells another of its node. The driver must deliver each, in order.
#[derive(Debug)]
pub struct Note {
    pub(crate) from: u16,
    pub(crate) body: Body,
}

#[derive(Debug)]
pub(crate) enum Body {
    /// Answered by an update of this round, even if the subscription exists and nothing has changed.
    Want(SubscriptionId, Wish, Round),
    Cancel(SubscriptionId),
    /// While a subscription is paused, a change of what the query has read is no reason to run it.
    Pause(SubscriptionId, bool),
    /// With the memory that the query takes at its runner, besides its reply.
    Update(Update, usize),
}

#[derive(Clone, Debug)]
pub(crate) struct Wish {
    pub key: Key,
    pub view: ViewId,
    /// Whose rules have allowed it.
    pub cell: CellId,
    /// A run has been turned down there, and so that cell has just been asked.
    pub is_judge: bool,
}

/// The audiences' end.
pub(crate) struct Wishes {
    all: SaltedMap<SubscriptionId, Wish>,
    /// The gateways among which the node's queries are dealt out.
    runners: std::ops::Range<u16>,
    /// Each with the gateway that it is for.
    pub notes: Vec<(u16, Body)>,
}

impl Wishes {
    pub fn new(shard: u16, shards: u16) -> Wishes {
        let runners = if shard < shards { 0..shards } else { shard..shard.saturating_add(1) };
        Wishes { all: SaltedMap::default(), runners, notes: Vec::new() }
    }

    pub fn add(&mut self, id: SubscriptionId, wish: Wish) {
        self.all.insert(id, wish);
    }

    /// False if the subscription is not a query's.
    pub fn refresh(&mut self, id: SubscriptionId, round: Round) -> bool {
        let Some(kept) = self.all.get_mut(&id) else { return false };
        let wish = Wish { is_judge: std::mem::take(&mut kept.is_judge), ..kept.clone() };
        self.notes.push((self.runner_of(&wish.key), Body::Want(id, wish, round)));
        true
    }

    /// Does nothing if the subscription is not a query's.
    pub fn set_paused(&mut self, id: SubscriptionId, is_paused: bool) {
        if let Some(wish) = self.all.get(&id) {
            self.notes.push((self.runner_of(&wish.key), Body::Pause(id, is_paused)));
        }
    }

    pub fn cancel(&mut self, id: SubscriptionId) {
        if let Some(wish) = self.all.remove(&id) {
            self.notes.push((self.runner_of(&wish.key), Body::Cancel(id)));
        }
    }

    fn runner_of(&self, key: &Key) -> u16 {
        self.runners.start + (key.slot().0 as usize % self.runners.len().max(1)) as u16
    }
}
