//! The gateway's end of its [feeds](unzoned_wire::feed). It keeps each subscription with the cell that owns
//! its object, through moves, lost packets and changes of leader, and passes on updates that never go backwards.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use unzoned_api::Key;
use unzoned_api::host::SaltedMap;
use unzoned_wire::feed::{
    Content, LEASE, Lens, NODE_WINDOW_BYTES, Order, Orders, Push, Round, SubscriptionId, Update,
};
use unzoned_wire::request::{Connection, Request, Work};
use unzoned_wire::{CellId, GatewayId, Layout, Now, Time};

use crate::Event;
use crate::context::Context;
use crate::live::{Wish, Wishes};
use crate::names::salt;

/// An idle feed is renewed this often. The answer shows whether its last push was lost.
const RENEW_AFTER: Duration = Duration::from_millis(500);
/// One batch is under way at a time, so this also paces a feed that starts again.
const BATCH_ORDERS: usize = 512;
/// Pushes are confirmed as soon as there is this much of them, so that the gateways of a node, if they keep up,
/// never find the window full that they share.
const CONFIRM_BYTES: usize = NODE_WINDOW_BYTES / 64;
/// A batch skips fewer rounds than this, by chance. So it does not get the round of one that its machine has forgotten.
const MAX_SKIPPED_ROUNDS: u64 = 1 << 16;

pub(crate) struct Feeds {
    gateway: GatewayId,
    subscriptions: SaltedMap<SubscriptionId, Subscription>,
    feeds: BTreeMap<CellId, Feed>,
    last_id: u64,
    /// Starts at random, so that no feed is taken for one of an earlier run.
    last_name: u64,
    /// The next batch has this round, or a higher one.
    round: Round,
    /// The subscriptions to live queries, which are not with cells.
    pub wishes: Wishes,
    /// These cells have a feed even without subscriptions, since its pushes show who leads them.
    kept: BTreeSet<CellId>,
}

struct Subscription {
    key: Key,
    lens: Lens,
    cell: CellId,
    /// Updates of earlier rounds are from an earlier stay at this cell.
    since: Round,
}

#[derive(Default)]
struct Feed {
    name: u64,
    members: BTreeSet<SubscriptionId>,
    /// Those of which the cell must be told: to subscribe if they are members, and otherwise to cancel.
    untold: BTreeSet<SubscriptionId>,
    untaken: Option<Orders>,
    /// The round of the orders before those.
    taken: Round,
    sent_at: Time,
    send_at: Time,
    /// The incarnation and number of the last push.
    last_push: Option<(u64, u64)>,
    /// Of the updates that have come since the last orders were sent.
    unconfirmed_bytes: usize,
    /// When orders were first sent since the last push.
    silent_since: Option<Time>,
}

impl Feeds {
    pub fn new(gateway: GatewayId, shards: u16, seed: u64) -> Feeds {
        let ((subscriptions, feeds, kept), wishes) = (Default::default(), Wishes::new(gateway.shard, shards));
        Feeds { gateway, subscriptions, feeds, last_id: 0, last_name: seed, round: Round(1), wishes, kept }
    }

    /// The search begins at `cell`: the key's home, or where the object was last heard of.
    pub fn subscribe(&mut self, key: Key, lens: Lens, cell: CellId) -> SubscriptionId {
        self.last_id += 1;
        let id = SubscriptionId(self.last_id);
        self.place(id, Subscription { key, lens, cell, since: self.round });
        id
    }

    /// Replaces the wish of a subscription that is `known`. Nothing is asked for until it is refreshed.
    pub fn subscribe_to_query(&mut self, known: Option<SubscriptionId>, wish: Wish) -> SubscriptionId {
        self.last_id += u64::from(known.is_none());
        let id = known.unwrap_or(SubscriptionId(self.last_id));
        self.wishes.add(id, wish);
        id
    }

    pub fn set_kept(&mut self, cell: CellId, is_kept: bool) {
        if !is_kept {
            self.kept.remove(&cell);
        } else if self.kept.insert(cell) {
            self.feed(cell);
        }
    }

    /// Asks for an update whether or not anything has changed. Those of the returned round, and of later ones,
    /// are no older than this moment.
    pub fn refresh(&mut self, id: SubscriptionId) -> Round {
        let round = self.round;
        if let Some(cell) = self.subscriptions.get(&id).map(|subscription| subscription.cell) {
            self.feed(cell).untold.insert(id);
        } else if self.wishes.refresh(id, round) {
            self.round = Round(round.0 + 1);
        }
        round
    }

    /// Updates of this round, and of later ones, are newer than all that have come so far.
    pub fn next_round(&self) -> Round {
        self.round
    }

    pub fn cancel(&mut self, id: SubscriptionId) {
        if self.take(id).is_none() {
            self.wishes.cancel(id);
        }
    }

    fn place(&mut self, id: SubscriptionId, subscription: Subscription) {
        let feed = self.feed(subscription.cell);
        feed.members.insert(id);
        feed.untold.insert(id);
        self.subscriptions.insert(id, subscription);
    }

    fn take(&mut self, id: SubscriptionId) -> Option<Subscription> {
        let subscription = self.subscriptions.remove(&id)?;
        let feed = self.feed(subscription.cell);
        feed.members.remove(&id);
        feed.untold.insert(id);
        // A cell that is down must not be owed more cancellations without end.
        if feed.untold.len() > 2 * feed.members.len() + 8 * BATCH_ORDERS {
            self.restart(subscription.cell);
        }
        Some(subscription)
    }

    fn feed(&mut self, cell: CellId) -> &mut Feed {
        self.feeds.entry(cell).or_insert_with(|| {
            self.last_name = self.last_name.wrapping_add(1);
            Feed { name: self.last_name, ..Feed::default() }
        })
    }

    /// Subscribes to everything at this cell again, as when it has a new leader.
    pub fn restart(&mut self, cell: CellId) {
        if let Some(Feed { members, .. }) = self.feeds.remove(&cell) {
            let feed = self.feed(cell);
            (feed.untold, feed.members) = (members.clone(), members);
        }
    }

    /// Returns the updates that count, in order. Only a view's may be `Moved`, and it has been followed already.
    pub fn handle_push(
        &mut self,
        now: Time,
        from: (CellId, u64),
        push: Push,
        context: &mut Context,
    ) -> Vec<Update> {
        let ((cell, name), Push { incarnation, number, taken, mut updates, .. }) = (from, push);
        let Some(feed) = self.feeds.get_mut(&cell).filter(|feed| feed.name == name) else {
            return Vec::new();
        };
        let (known, last) = feed.last_push.unwrap_or((incarnation, 0));
        // If the cell has taken other orders, they are from before this machine went back to a snapshot.
        let is_ours = taken == feed.taken || feed.untaken.as_ref().is_some_and(|it| it.round == taken);
        if incarnation != known || number > last + 1 || number > last && !is_ours {
            context.counters.count(Event::FeedsBroken);
            self.restart(cell);
            return Vec::new();
        } else if number <= last {
            return Vec::new();
        }
        (feed.last_push, feed.silent_since, feed.taken) = (Some((incarnation, number)), None, taken);
        feed.unconfirmed_bytes += updates.iter().map(Update::size).sum::<usize>();
        if feed.untaken.take_if(|orders| orders.round <= taken).is_some() {
            context.cells.reached(now, cell);
            feed.send_at = now + RENEW_AFTER;
        }
        updates.retain(|&Update { id, round, ref content }| {
            let counts = self.subscriptions.get(&id).is_some_and(|it| it.cell == cell && it.since <= round);
            let Content::Moved(to) = *content else { return counts };
            let Some(subscription) = counts.then(|| self.take(id)).flatten() else { return false };
            let is_view = matches!(subscription.lens, Lens::View(_));
            self.place(id, Subscription { cell: to, since: self.round, ..subscription });
            is_view
        });
        updates
    }

    /// An object may have left a cell that has gone, or has been silent for long. Its home knows where it went.
    /// Call this before each poll. Returns those cells.
    pub fn fall_back_on_homes(&mut self, now: Time, layout: &Layout) -> Vec<CellId> {
        let (mut lost, mut strays) = (Vec::new(), Vec::new());
        for (&cell, feed) in &mut self.feeds {
            if layout.is_gone(cell) || feed.silent_since.take_if(|since| now - *since >= LEASE).is_some() {
                lost.push(cell);
                strays.extend(
                    feed.members.iter().filter(|id| layout.home(&self.subscriptions[id].key) != cell),
                );
            }
        }
        for id in strays {
            let subscription = self.take(id).expect("a member is a subscription");
            let cell = layout.home(&subscription.key);
            self.place(id, Subscription { cell, since: self.round, ..subscription });
        }
        lost
    }

    /// Sends the orders that are due, and says when more may be.
    pub fn poll(&mut self, now: Now, context: &mut Context) -> Option<Time> {
        self.feeds.retain(|&cell, feed| {
            let has_news = !feed.untold.is_empty() || feed.unconfirmed_bytes >= CONFIRM_BYTES;
            if now.time < feed.send_at && (feed.untaken.is_some() || !has_news) {
                return true;
            }
            let is_needless = feed.members.is_empty() && !self.kept.contains(&cell);
            if is_needless && (feed.untold.is_empty() || feed.untaken.is_some()) {
                // Whatever the cell still has lapses with the feed.
                return false;
            }
            if feed.untaken.is_some() {
                context.cells.doubt(now.time, cell, feed.sent_at);
            }
            let orders = feed.untaken.get_or_insert_with(|| {
                let ids = std::iter::from_fn(|| feed.untold.pop_first()).take(BATCH_ORDERS);
                let orders = ids.map(|id| match self.subscriptions.get(&id).filter(|it| it.cell == cell) {
                    Some(Subscription { key, lens, .. }) => {
                        Order::Subscribe { id, key: key.clone(), lens: *lens }
                    }
                    None => Order::Cancel(id),
                });
                let (round, orders) =
                    (Round(self.round.0 + salt(now) % MAX_SKIPPED_ROUNDS), orders.collect());
                self.round = Round(round.0 + 1);
                Orders { round, confirms: 0, orders }
            });
            (orders.confirms, feed.unconfirmed_bytes) = (feed.last_push.map_or(0, |(_, number)| number), 0);
            feed.silent_since.get_or_insert(now.time);
            let (connection, work) =
                (Connection { gateway: self.gateway, number: feed.name }, Work::Orders(orders.clone()));
            context.cells.send(cell, Request { connection, ticket: 0, born_us: now.wall_us, work });
            (feed.sent_at, feed.send_at) = (now.time, now.time + context.resend_after().max(RENEW_AFTER / 2));
            true
        });
        self.feeds.values().map(|feed| feed.send_at).min()
    }
}
