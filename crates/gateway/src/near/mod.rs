//! Watches of what is near. Each follows its eye and the tiles around that, and is sent how its sight has changed.
//!
//! Nothing is queued. A watcher who must wait is later sent the difference from what it was last told.

mod hops;
mod tiles;

use std::collections::BTreeSet;
use std::time::Duration;

use smol_str::SmolStr;
use unzoned_api::host::SaltedMap;
use unzoned_api::space::{Eye, tile};
use unzoned_api::{Bytes, Key};
use unzoned_protocol::ServerMessage;
use unzoned_protocol::near::{Member, Told};
use unzoned_wire::Time;
use unzoned_wire::feed::{Lens, Round, SubscriptionId, Update};

use self::hops::Hops;
use self::tiles::Tiles;
use crate::config::{LEASE, RENEW_AFTER};
use crate::context::Context;
use crate::feeds::Feeds;
use crate::sources::stored_after;
use crate::{ConnectionId, Event};

/// The least time between two messages of one watch. A step may already have waited as long at its tile.
const INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Near {
    /// A watcher goes by its own subscription to its eye.
    ids: SaltedMap<(ConnectionId, Key), SubscriptionId>,
    all: SaltedMap<SubscriptionId, Watcher>,
    tiles: Tiles,
    /// One for each watcher that `is_due`, at its `next_at`.
    turns: BTreeSet<(Time, SubscriptionId)>,
    /// When eyes are asked for again. At most one for each watcher.
    renewals: BTreeSet<(Time, SubscriptionId)>,
}

struct Watcher {
    who: ConnectionId,
    key: SmolStr,
    space: SmolStr,
    /// A tile of an earlier round may be older than what the client has seen elsewhere.
    needs: Round,
    stored: Bytes,
    eye: Option<Eye>,
    /// The eye is a right, so it is good only for a lease from when it was last asked for.
    eye_asked_at: Option<Time>,
    /// The ask that has not been answered.
    inquiry: Option<(Round, Time)>,
    /// By the rules.
    allowed_until: Time,
    tiles: Vec<SubscriptionId>,
    told: Told,
    hops: Hops,
    next_at: Time,
    is_due: bool,
}

impl Near {
    /// Starts the watch, unless it is under way.
    pub fn allow(
        &mut self,
        now: Time,
        (who, key): (ConnectionId, &Key),
        until: Time,
        feeds: &mut Feeds,
        context: &Context,
    ) {
        let subscribe = || feeds.subscribe(key.clone(), Lens::Stored, context.cells.layout().home(key));
        let id = *self.ids.entry((who, key.clone())).or_insert_with(subscribe);
        let watcher = self.all.entry(id).or_insert_with(|| {
            let (stored, eye, eye_asked_at, allowed_until, tiles, told, next_at, is_due) = Default::default();
            let (space, needs) = (Eye::space_of(key).unwrap_or_default().into(), feeds.refresh(id));
            let (key, inquiry) = (key.as_str().into(), Some((needs, now)));
            Watcher {
                who,
                key,
                space,
                needs,
                stored,
                eye,
                eye_asked_at,
                inquiry,
                allowed_until,
                tiles,
                told,
                hops: Hops::default(),
                next_at,
                is_due,
            }
        });
        watcher.allowed_until = until;
        self.wake([id]);
    }

    pub fn leave(&mut self, who: ConnectionId, key: &Key, feeds: &mut Feeds) {
        let Some(id) = self.ids.remove(&(who, key.clone())) else { return };
        let watcher = self.all.remove(&id).expect("an id goes with its watcher");
        self.turns.remove(&(watcher.next_at, id));
        watcher.eye_asked_at.map(|at| self.renewals.remove(&(at + RENEW_AFTER, id)));
        feeds.cancel(id);
        self.leave_tiles(id, watcher.tiles, feeds);
    }

    /// The watcher may be behind.
    pub fn catch_up(&mut self, who: ConnectionId, key: &Key) {
        self.wake(self.ids.get(&(who, key.clone())).copied());
    }

    pub fn has(&self, id: SubscriptionId) -> bool {
        self.all.contains_key(&id) || self.tiles.has(id)
    }

    pub fn handle_update(&mut self, update: Update, feeds: &mut Feeds, context: &mut Context) {
        let news = match self.tiles.has(update.id) {
            true => self.tiles.handle_update(update, feeds.next_round()),
            false => self.handle_eye(update, feeds, context),
        };
        match news {
            Some(watchers) => self.wake(watchers),
            None => context.counters.count(Event::SourcesUnreadable),
        }
    }

    fn handle_eye(
        &mut self,
        update: Update,
        feeds: &mut Feeds,
        context: &Context,
    ) -> Option<Vec<SubscriptionId>> {
        let Update { id, round, content } = update;
        let watcher = self.all.get_mut(&id)?;
        watcher.stored = stored_after(content, &watcher.stored)?;
        watcher.eye = match (tile::decode(&watcher.stored), context.config.reaches.get(&*watcher.space)) {
            (Some(eye), Some(&reach)) => Some(Eye::under(eye, reach)),
            (eye, _) => eye,
        };
        if let Some((_, at)) = watcher.inquiry.take_if(|(needs, _)| *needs <= round) {
            watcher.eye_asked_at = Some(at);
            self.renewals.insert((at + RENEW_AFTER, id));
        }
        let join =
            |square| self.tiles.join((id, watcher.needs), (watcher.space.clone(), square), feeds, context);
        let tiles = watcher.eye.iter().flat_map(Eye::squares).map(join).collect();
        let mut behind = std::mem::replace(&mut watcher.tiles, tiles);
        behind.retain(|tile| !watcher.tiles.contains(tile));
        self.leave_tiles(id, behind, feeds);
        Some(vec![id])
    }

    fn leave_tiles(&mut self, id: SubscriptionId, tiles: Vec<SubscriptionId>, feeds: &mut Feeds) {
        for tile in tiles {
            let others = self.tiles.leave(id, tile, feeds);
            self.wake(others);
        }
    }

    fn wake(&mut self, ids: impl IntoIterator<Item = SubscriptionId>) {
        for id in ids {
            if let Some(watcher) = self.all.get_mut(&id).filter(|it| !it.is_due) {
                watcher.is_due = true;
                self.turns.insert((watcher.next_at, id));
            }
        }
    }

    /// Sends the changes that are due, and says when more are.
    pub fn poll(
        &mut self,
        now: Time,
        is_stalled: impl Fn(ConnectionId) -> bool,
        feeds: &mut Feeds,
        context: &mut Context,
    ) -> Option<Time> {
        while let Some(&(_, id)) = self.renewals.first().filter(|(at, _)| *at <= now) {
            self.renewals.pop_first();
            self.all.get_mut(&id).expect("a renewal goes with its watcher").inquiry =
                Some((feeds.refresh(id), now));
        }
        while let Some(&(_, id)) = self.turns.first().filter(|(at, _)| *at <= now) {
            self.turns.pop_first();
            let watcher = self.all.get_mut(&id).expect("a turn goes with its watcher");
            watcher.is_due = false;
            if watcher.eye_asked_at.is_some_and(|at| now < watcher.allowed_until.min(at + LEASE))
                && !is_stalled(watcher.who)
                && let value @ Some(_) = watcher.look(now, &self.tiles)
            {
                watcher.next_at = now + INTERVAL;
                context.counters.count(Event::ChangesSent);
                context.say(watcher.who, ServerMessage::Changed { key: watcher.key.clone(), value });
            }
        }
        self.turns.first().into_iter().chain(self.renewals.first()).map(|&(at, _)| at).min()
    }
}

impl Watcher {
    fn look(&mut self, now: Time, tiles: &Tiles) -> Option<Bytes> {
        let around = || self.tiles.iter().map(|&id| tiles.figures(id, self.needs));
        // A client that has resumed would take the rest to have left.
        if !self.told.has_begun() && around().any(|tile| tile.is_none()) {
            return None;
        }
        let mut seen = self.eye.as_ref().map_or(Vec::new(), |eye| eye.sees(around().flatten().flatten()));
        self.hops.drop_older(now, &mut seen, |figure| tiles.date_of(&self.tiles, figure));
        self.told.update(seen.into_iter().map(|(it, look)| Member { id: it.id, at: it.at, look }))
    }
}
