//! The inboxes and channels that a gateway is subscribed to, each decoded once for all of its listeners.

use std::collections::{BTreeMap, BTreeSet};

use smol_str::SmolStr;
use unzoned_api::channels::{Channel, Inbox, Membership, Notice, Roster, Window};
use unzoned_api::host::SaltedMap;
use unzoned_api::host::Start;
use unzoned_api::{Bytes, Key, Object};
use unzoned_wire::feed::{Content, Lens, Round, SubscriptionId, Update};

use crate::context::Context;
use crate::feeds::Feeds;
use crate::{ConnectionId, Event};

/// One version of a channel.
#[derive(Debug)]
pub struct ChannelView {
    pub(crate) exists: bool,
    pub(crate) roster: Roster<SmolStr>,
    pub(crate) log: Window<Bytes>,
}

/// One version of an inbox.
#[derive(Debug)]
pub struct InboxView {
    pub(crate) channels: BTreeMap<SmolStr, Membership>,
    pub(crate) log: Window<Notice>,
}

#[derive(Default)]
pub(crate) struct Sources {
    ids: SaltedMap<Key, SubscriptionId>,
    all: SaltedMap<SubscriptionId, Source>,
}

struct Source {
    key: Key,
    /// What the next edit applies to. Empty if the object does not exist.
    stored: Bytes,
    /// That of the last update.
    round: Round,
    view: Option<View>,
    listeners: BTreeSet<ConnectionId>,
}

enum View {
    Inbox(InboxView),
    Channel(ChannelView),
}

impl ChannelView {
    pub fn new(channel: Channel, exists: bool) -> unzoned_api::Result<ChannelView> {
        Ok(ChannelView { exists, roster: channel.roster()?, log: channel.log.window()? })
    }
}

impl InboxView {
    pub fn new(inbox: Inbox) -> unzoned_api::Result<InboxView> {
        Ok(InboxView { log: inbox.log.window()?, channels: inbox.channels })
    }

    /// The memberships as they were just after the entry `number`, which is kept or the last one forgotten.
    pub(crate) fn channels_at(&self, number: u64) -> BTreeMap<SmolStr, Membership> {
        let mut channels = self.channels.clone();
        for later in self.log.after(number).iter().rev() {
            match later {
                Notice::Direct(_) => None,
                Notice::Joined(channel, _) => channels.remove(channel),
                Notice::Left(channel, membership, _) => channels.insert(channel.clone(), *membership),
            };
        }
        channels
    }
}

impl Sources {
    pub fn join(
        &mut self,
        who: ConnectionId,
        key: Key,
        feeds: &mut Feeds,
        context: &Context,
    ) -> SubscriptionId {
        let subscribe = || feeds.subscribe(key.clone(), Lens::Stored, context.cells.layout().home(&key));
        let id = *self.ids.entry(key.clone()).or_insert_with(subscribe);
        let (stored, round, view, listeners) = Default::default();
        let new = || Source { key, stored, round, view, listeners };
        self.all.entry(id).or_insert_with(new).listeners.insert(who);
        id
    }

    pub fn leave(&mut self, who: ConnectionId, id: SubscriptionId, feeds: &mut Feeds) {
        let source = self.all.get_mut(&id).expect("only a joined source is left");
        source.listeners.remove(&who);
        if source.listeners.is_empty() {
            self.ids.remove(&source.key);
            self.all.remove(&id);
            feeds.cancel(id);
        }
    }

    pub fn has(&self, id: SubscriptionId) -> bool {
        self.all.contains_key(&id)
    }

    /// The inbox, once it has come in the round `needs` or a later one.
    pub fn inbox(&self, id: SubscriptionId, needs: Round) -> Option<&InboxView> {
        let View::Inbox(view) = self.all[&id].view.as_ref()? else { return None };
        (self.round(id) >= needs).then_some(view)
    }

    /// What it shows is no older than the orders of this round.
    pub fn round(&self, id: SubscriptionId) -> Round {
        self.all[&id].round
    }

    pub fn channel(&self, id: SubscriptionId) -> Option<&ChannelView> {
        if let View::Channel(view) = self.all[&id].view.as_ref()? { Some(view) } else { None }
    }

    /// Returns the listeners, if there is news for them.
    pub fn handle_update(
        &mut self,
        update: Update,
        context: &mut Context,
    ) -> Option<&BTreeSet<ConnectionId>> {
        let source = self.all.get_mut(&update.id)?;
        // A recovery's skip cannot be foreseen: the cell may hear of it later, and give out more of the old numbers.
        let start = Start { recovery: 0, ..context.cells.layout().start() };
        let Some(is_news) = source.update(update, start) else {
            context.counters.count(Event::SourcesUnreadable);
            return None;
        };
        is_news.then_some(&source.listeners)
    }
}

impl Source {
    /// Says whether there is news. `None` if the update cannot be read.
    fn update(&mut self, update: Update, start: Start) -> Option<bool> {
        self.stored = stored_after(update.content, &std::mem::take(&mut self.stored))?;
        if self.key.kind() == Inbox::KIND {
            let mut inbox = Inbox::decode(&self.stored).ok()?;
            inbox.log.enter_world(start);
            (self.view, self.round) = (Some(View::Inbox(InboxView::new(inbox).ok()?)), update.round);
            return Some(true);
        }
        let mut channel = Channel::decode(&self.stored).ok()?;
        let exists = !self.stored.is_empty();
        if exists {
            channel.log.enter_world(start);
        }
        // Joins and leaves are no news: an older version serves until its messages change.
        if matches!(&self.view, Some(View::Channel(view)) if view.exists == exists && view.log.shows(&channel.log))
        {
            self.round = update.round;
            // A listener may be waiting to hear again that it does not exist.
            return Some(!exists);
        }
        (self.view, self.round) =
            (Some(View::Channel(ChannelView::new(channel, exists).ok()?)), update.round);
        Some(true)
    }
}

/// An object's bytes after an update through [`Lens::Stored`]. They are empty if it does not exist.
pub(crate) fn stored_after(content: Content, before: &Bytes) -> Option<Bytes> {
    match content {
        Content::Shown(stored) => Some(stored.unwrap_or_default()),
        Content::Edited(delta) => delta.apply(before).ok().map(Bytes::from),
        Content::Failed(_) | Content::Moved(_) | Content::OtherBuild(_) | Content::Digest(_) => None,
    }
}
