//! The fan-out of messages. A gateway subscribes once to each inbox and channel that its listeners need,
//! and gives a listener a turn whenever one of them has something new.
//!
//! Nothing is queued for anybody. A listener is only its cursors, so one whose client is not reading costs no
//! memory, and later gets what is still kept.

use std::collections::BTreeSet;
use std::time::Duration;

use smol_str::SmolStr;
use unzoned_api::channels::{Channel, Inbox};
use unzoned_api::host::SaltedMap;
use unzoned_api::{Key, Object};
use unzoned_protocol::{Cursors, Delivery, ServerMessage, Trail, code};
use unzoned_wire::Time;
use unzoned_wire::feed::{Round, SubscriptionId, Update};

use crate::context::Context;
use crate::feeds::Feeds;
use crate::history::History;
use crate::listener::Listener;
use crate::sources::Sources;
use crate::{ConnectionId, Event};

/// After a full turn, so that the driver can say whether the connection has room for more. It must be far less than the time
/// between a channel's updates, or a listener that has once fallen behind would never catch up.
const REST: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct Listeners {
    all: SaltedMap<ConnectionId, Seat>,
    sources: Sources,
    history: History,
    /// The turns that are due, at most one for each seat.
    turns: BTreeSet<(Time, ConnectionId)>,
}

struct Seat {
    listener: Listener,
    /// Once its session is open: the inbox, and the first round that is no older than the `listen`.
    inbox: Option<(SubscriptionId, Round)>,
    channels: Vec<(SmolStr, SubscriptionId)>,
    /// The leave whose channel was last missing, and the first round that is newer than that news.
    inquiry: Option<(u64, Round)>,
    /// After a full turn, the next is not before this.
    rests_until: Time,
    is_due: bool,
    is_stalled: bool,
}

impl Listeners {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    /// Nothing is delivered before [`Listeners::handle_open`].
    pub fn listen(
        &mut self,
        who: ConnectionId,
        cursors: Option<Cursors>,
        trail: Trail,
        context: &mut Context,
    ) {
        if self.all.contains_key(&who) {
            let message = "this connection listens already; use a new one to start from other cursors";
            return context.error(who, code::ALREADY_LISTENING, message);
        }
        let listener = Listener::new(SmolStr::default(), cursors).with_trail(trail);
        let (inbox, channels, inquiry, rests_until, is_due, is_stalled) = Default::default();
        self.all.insert(who, Seat { listener, inbox, channels, inquiry, rests_until, is_due, is_stalled });
    }

    /// The connection has its session. Its account is known only now: a `listen` may come while the token is checked.
    pub fn handle_open(
        &mut self,
        who: ConnectionId,
        account: &SmolStr,
        feeds: &mut Feeds,
        context: &Context,
    ) {
        if let Some(seat) = self.all.get_mut(&who).filter(|seat| seat.inbox.is_none()) {
            seat.listener.account = account.clone();
            let id = self.sources.join(who, Key::new(Inbox::KIND, account), feeds, context);
            seat.inbox = Some((id, feeds.refresh(id)));
        }
    }

    pub fn handle_closed(&mut self, who: ConnectionId, feeds: &mut Feeds) {
        let Some(seat) = self.all.remove(&who) else { return };
        self.turns.remove(&(seat.rests_until, who));
        let ids = seat.channels.iter().map(|&(_, id)| id).chain(seat.inbox.map(|(id, _)| id));
        ids.for_each(|id| self.sources.leave(who, id, feeds));
    }

    pub fn set_stalled(&mut self, who: ConnectionId, is_stalled: bool) {
        if let Some(seat) = self.all.get_mut(&who) {
            seat.is_stalled = is_stalled;
            seat.wake(who, &mut self.turns);
        }
    }

    pub fn has(&self, id: SubscriptionId) -> bool {
        self.sources.has(id) || self.history.awaits(id)
    }

    pub fn handle_update(&mut self, update: Update, feeds: &mut Feeds, context: &mut Context) {
        if self.history.awaits(update.id) {
            self.history.handle_ancestor(update.content, feeds, context);
            return self.all.iter_mut().for_each(|(&who, seat)| seat.wake(who, &mut self.turns));
        }
        for &who in self.sources.handle_update(update, context).into_iter().flatten() {
            self.all.get_mut(&who).expect("a seat leaves its sources").wake(who, &mut self.turns);
        }
    }

    /// Gives the turns that are due, and says when more are.
    pub fn poll(&mut self, now: Time, feeds: &mut Feeds, context: &mut Context) -> Option<Time> {
        if !self.turns.is_empty() {
            self.history.refresh(feeds, context);
        }
        while let Some(&(_, who)) = self.turns.first().filter(|(at, _)| *at <= now) {
            self.turns.pop_first();
            let seat = self.all.get_mut(&who).expect("a turn goes with its seat");
            seat.is_due = false;
            if !seat.is_stalled && seat.take_turn(now, who, &self.history, &mut self.sources, feeds, context)
            {
                seat.wake(who, &mut self.turns);
            }
        }
        self.turns.first().map(|&(at, _)| at)
    }
}

impl Seat {
    fn wake(&mut self, who: ConnectionId, turns: &mut BTreeSet<(Time, ConnectionId)>) {
        if !std::mem::replace(&mut self.is_due, true) {
            turns.insert((self.rests_until, who));
        }
    }

    /// True if another turn might deliver more.
    fn take_turn(
        &mut self,
        now: Time,
        who: ConnectionId,
        history: &History,
        sources: &mut Sources,
        feeds: &mut Feeds,
        context: &mut Context,
    ) -> bool {
        let Some(inbox) = self.inbox.and_then(|(id, needs)| sources.inbox(id, needs)) else { return false };
        let id_of = |name: &str| Some(self.channels.iter().find(|(channel, _)| channel == name)?.1);
        let turn = self.listener.turn(history, inbox, |name| sources.channel(id_of(name)?));
        let is_full = turn.is_full();
        if is_full {
            self.rests_until = now + REST;
        }
        for delivery in turn.deliveries {
            let is_gap = matches!(delivery, Delivery::Gap { .. });
            context.counters.count(if is_gap { Event::GapsSent } else { Event::DeliveriesSent });
            context.say(who, ServerMessage::Delivery(delivery));
        }
        if let Some((id, leave)) = turn.missing.and_then(|(channel, leave)| Some((id_of(&channel)?, leave))) {
            match self.inquiry.filter(|&(asked_for, _)| asked_for == leave) {
                None => self.inquiry = Some((leave, feeds.refresh(id))),
                Some((_, needs)) if sources.round(id) < needs => {}
                Some(_) => {
                    self.listener.write_off(leave);
                    return true;
                }
            }
        }
        if self.listener.needs(inbox).eq(self.channels.iter().map(|(name, _)| name)) {
            return is_full;
        }
        let needed = Vec::from_iter(self.listener.needs(inbox).cloned());
        for (_, id) in self.channels.extract_if(.., |(name, _)| !needed.contains(name)) {
            sources.leave(who, id, feeds);
        }
        let join =
            |name: SmolStr| (name.clone(), sources.join(who, Key::new(Channel::KIND, &name), feeds, context));
        self.channels = needed.into_iter().map(join).collect();
        true
    }
}
