//! The fan-out. All of a gateway's watchers of one view of one object are an audience, with one subscription.
//!
//! An audience keeps only the latest value. So a watcher who must wait, for its tick or because its client is
//! not reading, costs no memory, and later gets the latest.

use std::collections::{BTreeMap, BTreeSet};

use smol_str::SmolStr;
use unzoned_api::host::{SaltedMap, SaltedSet, ViewId};
use unzoned_api::{Bytes, Key};
use unzoned_protocol::ServerMessage;
use unzoned_wire::Time;
use unzoned_wire::feed::{Round, SubscriptionId, TICK};

use crate::context::Context;
use crate::feeds::Feeds;
use crate::{ConnectionId, Event, room};

/// About how much one poll sends to one connection. The driver can then say whether it has room for more. All the
/// values that a watcher has waited for could overflow its backlog, or put it in debt for half a minute.
const TURN_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct Audiences {
    ids: SaltedMap<(Key, ViewId), SubscriptionId>,
    all: SaltedMap<SubscriptionId, Audience>,
    /// At most one for each audience.
    alarms: BTreeSet<(Time, SubscriptionId)>,
    /// Connections whose clients are not taking what they have been sent, or have had more than their rate allows.
    stalled: SaltedSet<ConnectionId>,
    /// Of all audiences.
    bytes: usize,
    /// The part of that which runners hold.
    runners_bytes: usize,
}

struct Audience {
    key: Key,
    text: SmolStr,
    view: ViewId,
    value: Option<Bytes>,
    /// Counts the values from 1.
    edition: u64,
    round: Round,
    watchers: BTreeMap<ConnectionId, Watcher>,
    alarm: Option<Time>,
    /// What a live query's runner holds for it, besides the value.
    runner_bytes: usize,
    /// All watchers have been stalled since the value came, so a live query need not run.
    is_paused: bool,
}

impl Audience {
    fn bytes(&self) -> usize {
        room::subscription_bytes(&self.key) + self.value.as_ref().map_or(0, Bytes::len) + self.runner_bytes
    }
}

struct Watcher {
    /// A value of an earlier round may be older than what the client has seen elsewhere.
    needs: Round,
    edition: u64,
    next_at: Time,
    /// Its right lapses then, unless it has been renewed.
    allowed_until: Time,
    /// The view has failed while its right had lapsed. So the audience's value is not the latest, and no update may follow.
    has_missed_failure: bool,
    /// Its [`Past::sent`], until it has had its first turn here.
    sent_before: Option<Box<Option<Bytes>>>,
}

impl Watcher {
    /// The one rule for values and errors alike, since both tell of the world.
    fn may_see(&self, now: Time, round: Round) -> bool {
        self.needs <= round && now < self.allowed_until
    }
}

/// What a watcher takes from one view of an object to the next.
pub(crate) struct Past {
    /// When its tick ends.
    pub next_at: Time,
    /// The last value that it was sent, if that is known.
    pub sent: Option<Box<Option<Bytes>>>,
}

impl Audiences {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn runners_bytes(&self) -> usize {
        self.runners_bytes
    }

    /// The part of an audience's bytes that is put down to each of its watchers.
    pub fn share(&self, (key, view): (&Key, ViewId)) -> usize {
        let audience = &self.all[&self.ids[&(key.clone(), view)]];
        audience.bytes() / audience.watchers.len()
    }

    pub fn set_runner_bytes(&mut self, id: SubscriptionId, bytes: usize) {
        let Some(audience) = self.all.get_mut(&id) else { return };
        self.runners_bytes = self.runners_bytes + bytes - audience.runner_bytes;
        self.bytes = self.bytes + bytes - std::mem::replace(&mut audience.runner_bytes, bytes);
    }

    /// The watcher is sent nothing until it has been allowed. `subscribe` is given the audience's subscription, if it has one.
    pub fn join(
        &mut self,
        who: ConnectionId,
        (key, view): (&Key, ViewId),
        Past { next_at, sent }: Past,
        subscribe: impl FnOnce(Option<SubscriptionId>, &mut Feeds) -> SubscriptionId,
        feeds: &mut Feeds,
    ) {
        let id = subscribe(self.ids.get(&(key.clone(), view)).copied(), feeds);
        self.ids.insert((key.clone(), view), id);
        let audience = self.all.entry(id).or_insert_with(|| {
            let (value, edition, round, watchers, alarm, runner_bytes, is_paused) = Default::default();
            self.bytes += room::subscription_bytes(key);
            Audience {
                key: key.clone(),
                text: key.as_str().into(),
                view,
                value,
                edition,
                round,
                watchers,
                alarm,
                runner_bytes,
                is_paused,
            }
        });
        let watcher = Watcher {
            needs: feeds.refresh(id),
            edition: 0,
            next_at,
            allowed_until: Time(0),
            has_missed_failure: false,
            sent_before: sent,
        };
        audience.watchers.insert(who, watcher);
    }

    pub fn allow(
        &mut self,
        now: Time,
        who: ConnectionId,
        (key, view): (&Key, ViewId),
        until: Time,
        feeds: &mut Feeds,
    ) {
        let id = self.ids[&(key.clone(), view)];
        let audience = self.all.get_mut(&id).expect("an id goes with its audience");
        let watcher = audience.watchers.get_mut(&who).expect("only a watcher is allowed");
        let had_lapsed = std::mem::replace(&mut watcher.allowed_until, until) <= now;
        if now < until && std::mem::take(&mut watcher.has_missed_failure) {
            watcher.needs = feeds.refresh(id);
        }
        if had_lapsed && watcher.needs <= audience.round {
            self.wake(now, id);
        }
    }

    pub fn leave(&mut self, who: ConnectionId, (key, view): (&Key, ViewId), feeds: &mut Feeds) -> Past {
        let id = self.ids[&(key.clone(), view)];
        let audience = self.all.get_mut(&id).expect("an id goes with its audience");
        let watcher = audience.watchers.remove(&who).expect("only a watcher leaves");
        let sent = match watcher.edition {
            0 => watcher.sent_before,
            edition => (edition == audience.edition).then(|| audience.value.clone().into()),
        };
        if audience.watchers.is_empty() {
            if let Some(at) = audience.alarm {
                self.alarms.remove(&(at, id));
            }
            self.bytes -= audience.bytes();
            self.runners_bytes -= audience.runner_bytes;
            self.ids.remove(&(audience.key.clone(), audience.view));
            self.all.remove(&id);
            feeds.cancel(id);
        }
        Past { next_at: watcher.next_at, sent }
    }

    pub fn members(&self, id: SubscriptionId) -> Vec<(ConnectionId, Key)> {
        let audience = self.all.get(&id).into_iter();
        audience.flat_map(|it| it.watchers.keys().map(|&who| (who, it.key.clone()))).collect()
    }

    /// Those that an update of this round is recent enough for.
    pub fn members_as_of(&self, id: SubscriptionId, round: Round) -> Vec<(ConnectionId, Key)> {
        let mut members = self.members(id);
        members.retain(|(who, _)| self.all[&id].watchers[who].needs <= round);
        members
    }

    /// Returns those who are to be told. Any other gets a fresh look when it may see again.
    pub fn handle_failure(
        &mut self,
        now: Time,
        id: SubscriptionId,
        round: Round,
    ) -> Vec<(ConnectionId, Key)> {
        let Some(Audience { key, watchers, .. }) = self.all.get_mut(&id) else { return Vec::new() };
        watchers.values_mut().for_each(|it| it.has_missed_failure |= it.needs <= round);
        let told = watchers.iter().filter(|(_, it)| it.may_see(now, round));
        told.map(|(&who, _)| (who, key.clone())).collect()
    }

    pub fn handle_value(&mut self, now: Time, id: SubscriptionId, round: Round, value: Option<Bytes>) {
        let Some(audience) = self.all.get_mut(&id) else { return };
        // A change that the view hides must not give itself away by a message.
        if audience.edition == 0 || audience.value != value {
            self.bytes -= audience.bytes();
            (audience.value, audience.edition) = (value, audience.edition + 1);
            self.bytes += audience.bytes();
        } else if audience.round == round {
            return;
        }
        audience.round = round;
        self.wake(now, id);
    }

    pub fn is_stalled(&self, who: ConnectionId) -> bool {
        self.stalled.contains(&who)
    }

    pub fn set_stalled(&mut self, who: ConnectionId, is_stalled: bool) {
        _ = if is_stalled { self.stalled.insert(who) } else { self.stalled.remove(&who) };
    }

    /// The watcher may be behind. What it has gone without for longest comes first, or busy objects could shut out the rest.
    pub fn catch_up(&mut self, now: Time, who: ConnectionId, (key, view): (&Key, ViewId)) {
        let id = self.ids[&(key.clone(), view)];
        self.wake(self.all[&id].watchers[&who].next_at.min(now), id);
    }

    fn wake(&mut self, at: Time, id: SubscriptionId) {
        let alarm = &mut self.all.get_mut(&id).expect("only an audience is woken").alarm;
        if alarm.is_none_or(|other| at < other) {
            if let Some(other) = alarm.replace(at) {
                self.alarms.remove(&(other, id));
            }
            self.alarms.insert((at, id));
        }
    }

    /// Sends the values that are due, and says when more are.
    pub fn poll(&mut self, now: Time, feeds: &mut Feeds, context: &mut Context) -> Option<Time> {
        let (mut sent_bytes, mut later) = (SaltedMap::<ConnectionId, usize>::default(), Vec::new());
        while let Some(&(due_at, id)) = self.alarms.first().filter(|(at, _)| *at <= now) {
            self.alarms.pop_first();
            let Audience { text, value, edition, round, watchers, alarm, is_paused, .. } =
                self.all.get_mut(&id).expect("an alarm goes with its audience");
            *alarm = None;
            for (&who, watcher) in watchers.iter_mut() {
                if watcher.edition == *edition || !watcher.may_see(now, *round) || self.stalled.contains(&who)
                {
                    continue;
                }
                let sent_bytes = sent_bytes.entry(who).or_default();
                if now < watcher.next_at || *sent_bytes >= TURN_BYTES {
                    // One that has had its turn keeps its place in the queue.
                    let again_at = if now < watcher.next_at { watcher.next_at } else { due_at };
                    *alarm = Some(alarm.map_or(again_at, |at| at.min(again_at)));
                    continue;
                }
                if watcher.sent_before.take().is_some_and(|sent| *sent == *value) {
                    watcher.edition = *edition;
                    continue;
                }
                *sent_bytes += value.as_ref().map_or(0, Bytes::len);
                (watcher.edition, watcher.next_at) = (*edition, now + TICK);
                context.counters.count(Event::ChangesSent);
                context.say(who, ServerMessage::Changed { key: text.clone(), value: value.clone() });
            }
            let goes_without = |(who, it): (_, &Watcher)| {
                it.edition != *edition && (*is_paused || self.stalled.contains(who))
            };
            if watchers.iter().all(goes_without) != *is_paused {
                *is_paused ^= true;
                feeds.wishes.set_paused(id, *is_paused);
            }
            later.extend(alarm.map(|at| (at, id)));
        }
        self.alarms.extend(later);
        self.alarms.first().map(|&(at, _)| at.max(now))
    }
}
