//! What one listening connection is owed, worked out from its cursors, its inbox and its channels.
//!
//! The objects are seen at different ages, and the cursors come from a stranger. So a message is delivered
//! only on proof that it lies within a membership: its start is in the inbox, and either its end is there
//! too, or the very version of the channel that has the message still lists the member.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;

use smol_str::SmolStr;
use unzoned_api::Bytes;
use unzoned_api::channels::{Membership, Missed, Notice, was_taken_back};
use unzoned_protocol::{Cursors, Delivery, Trail};
use unzoned_wire::planted::{self, Bug};

use crate::gaps::{Source, gap};
use crate::{ChannelView, History, InboxView};

/// About how much one turn delivers. It keeps a crowd that is catching up from filling the node's buffers.
const TURN_BYTES: usize = 64 << 10;
/// What a delivery costs besides its body.
const FRAME_BYTES: usize = 48;

/// One account's place in its messages.
#[derive(Debug)]
pub struct Listener {
    pub(crate) account: SmolStr,
    /// `None` until a client that gave none has been told where it starts.
    cursors: Option<Cursors>,
    /// As the client gave it. It counts only for a cursor of another history.
    trail: Trail,
    /// The memberships at the inbox's cursor. `None` until the channels' cursors are known to match them.
    memberships: Option<BTreeMap<SmolStr, Membership>>,
    /// The number of a leave whose channel is known to have been deleted since.
    written_off: Option<u64>,
    /// Turns go round the inbox and the channels. This is where the next begins, and `None` is the inbox.
    first: Option<SmolStr>,
}

/// The deliveries of one turn.
#[derive(Debug, Default)]
pub struct Turn {
    pub deliveries: Vec<Delivery>,
    /// The leave with this number waits for the last messages of a channel that was seen not to exist. That
    /// may be from before it was made. If a later look says the same, call [`Listener::write_off`].
    pub missing: Option<(SmolStr, u64)>,
    bytes: usize,
}

impl Turn {
    /// Whether there may be more for another turn.
    pub fn is_full(&self) -> bool {
        self.bytes >= TURN_BYTES
    }

    fn give(&mut self, cursors: &mut Cursors, delivery: Delivery) {
        self.bytes +=
            FRAME_BYTES + if let Delivery::Message { body, .. } = &delivery { body.len() } else { 0 };
        cursors.advance(&delivery);
        self.deliveries.push(delivery);
    }
}

impl Listener {
    pub fn new(account: SmolStr, cursors: Option<Cursors>) -> Listener {
        Listener {
            account,
            cursors,
            trail: Trail::default(),
            memberships: None,
            written_off: None,
            first: None,
        }
    }

    pub fn with_trail(self, trail: Trail) -> Listener {
        Listener { trail, ..self }
    }

    /// Stops waiting for what was [`Turn::missing`]. The client gets a gap in its place.
    pub fn write_off(&mut self, leave: u64) {
        self.written_off = Some(leave);
    }

    /// The channels that the next turn should be able to see.
    pub fn needs<'a>(&'a self, inbox: &'a InboxView) -> impl Iterator<Item = &'a SmolStr> {
        let channels = if self.cursors.is_some() { self.memberships.as_ref() } else { Some(&inbox.channels) };
        channels.into_iter().flat_map(BTreeMap::keys)
    }

    /// Delivers what these versions allow. The inbox must be no older than the cursors or than an earlier
    /// turn's. Any committed version of a channel will do.
    pub fn turn<'a>(
        &mut self,
        history: &History,
        inbox: &InboxView,
        view: impl Fn(&str) -> Option<&'a ChannelView>,
    ) -> Turn {
        let mut turn = Turn::default();
        if was_taken_back(&self.trail.inbox) && !history.is_whole() {
            return turn;
        }
        let source = Source::inbox(inbox, history, &self.trail);
        if let Some(cursors) = &mut self.cursors
            && let Some(gap) = source.gap_if_foreign(cursors.inbox)
        {
            if !history.is_whole() {
                return turn;
            }
            turn.give(cursors, gap);
            self.memberships = None;
        }
        // Its last entries were lost in a recovery. The channels' cursors are still good.
        if let Some(cursors) = &mut self.cursors
            && cursors.inbox > inbox.log.last()
            && inbox.log.awaits(history.start.recovery)
        {
            // Otherwise the next entry's skip takes it along, and until then it tells a restored world how far it had got.
            if cursors.inbox >= history.start.recovery {
                let gap = source.gap_to(cursors.inbox, inbox.log.last());
                if source.must_wait(&gap) {
                    return turn;
                }
                turn.give(cursors, gap);
            }
            self.memberships = None;
        } else {
            // Such cursors are of another world, and would skip this one's messages in silence.
            self.cursors.take_if(|cursors| cursors.inbox > inbox.log.last());
        }
        if self.cursors.is_none() {
            let latest = |(name, membership): (&SmolStr, &Membership)| {
                Some((name.clone(), view(name)?.log.last().max(membership.after)))
            };
            let Some(channels) = inbox.channels.iter().map(latest).collect() else { return turn };
            let cursors = Cursors { inbox: inbox.log.last(), channels };
            turn.give(self.cursors.insert(Cursors::default()), Delivery::Listening { cursors });
        }
        let cursors = self.cursors.as_mut().expect("it has started");
        // A skip before an inbox's first entry is no news.
        if cursors.inbox == 0 && inbox.log.forgotten() == 0 {
            cursors.inbox = inbox.log.past_gap(0);
        }
        if let Some(gap) = source.gap(cursors.inbox) {
            if source.must_wait(&gap) {
                return turn;
            }
            turn.give(cursors, gap);
            self.memberships = None;
        }
        self.memberships.get_or_insert_with(|| reconcile(inbox, cursors, &mut turn));
        self.go_round(history, inbox, &view, &mut turn);
        turn
    }

    /// The source that fills a turn begins the next, unless it began this one. So busy ones cannot shut out the rest.
    fn go_round<'a>(
        &mut self,
        history: &History,
        inbox: &InboxView,
        view: &impl Fn(&str) -> Option<&'a ChannelView>,
        turn: &mut Turn,
    ) {
        let first = self.first.take();
        let (mut source, mut has_read_inbox) = (first.clone(), false);
        while source.is_some() || !std::mem::replace(&mut has_read_inbox, true) {
            match &source {
                None => self.read_inbox(history, inbox, view, turn),
                Some(channel) => self.read_channel(history, channel, view(channel), turn),
            }
            let later = (source.as_ref().map_or(Unbounded, Excluded), Unbounded);
            let next = self.memberships.as_ref().and_then(|all| all.range::<SmolStr, _>(later).next());
            let next = next.map(|(channel, _)| channel.clone());
            if turn.is_full() {
                self.first = if source == first { next } else { source };
                return;
            }
            source = next;
        }
    }

    fn read_inbox<'a>(
        &mut self,
        history: &History,
        inbox: &InboxView,
        view: &impl Fn(&str) -> Option<&'a ChannelView>,
        turn: &mut Turn,
    ) {
        let (Some(cursors), Some(memberships)) = (&mut self.cursors, &mut self.memberships) else { return };
        while let Some(notice) = inbox.log.get(cursors.inbox + 1).filter(|_| !turn.is_full()) {
            let number = cursors.inbox + 1;
            let delivery = match notice.clone() {
                Notice::Direct(body) => message(None, number, body),
                Notice::Joined(channel, after) => {
                    memberships.insert(channel.clone(), Membership { joined: number, after });
                    Delivery::Joined { channel, number, after }
                }
                Notice::Left(channel, Membership { after, .. }, until) => {
                    let is_missing = view(&channel).is_some_and(|view| !view.exists);
                    if let Some(view) = view(&channel).filter(|_| !is_missing) {
                        relay(&channel, view, after..until, history, &self.trail, cursors, turn);
                    }
                    // One beyond the end is of another history, and only the channel can tell what its holder has had.
                    if let Some(&cursor) = cursors.channels.get(&channel).filter(|&&cursor| cursor != until) {
                        if (cursor < until || is_missing) && self.written_off != Some(number) {
                            turn.missing = is_missing.then_some((channel, number));
                            break;
                        }
                        let Some(view) = view(&channel).filter(|_| history.is_whole()) else { break };
                        let (trail, lineage) = (self.trail.of(Some(&channel)), &history.lineage);
                        let place = view.log.rewind(cursor, trail, lineage).filter(|_| !trail.is_empty());
                        let from = place.map_or(cursor, |place| place.max(after));
                        let missed = view.log.missed(after, from, until, trail, lineage);
                        if cursor < until || missed != Missed::Exactly(0) {
                            turn.give(cursors, gap(Some(channel.clone()), until, missed));
                        }
                    }
                    memberships.remove(&channel);
                    Delivery::Left { channel, number }
                }
            };
            turn.give(cursors, delivery);
            if let Some(skip) = Source::inbox(inbox, history, &self.trail).gap(cursors.inbox) {
                turn.give(cursors, skip);
            }
        }
    }

    fn read_channel(
        &mut self,
        history: &History,
        channel: &SmolStr,
        view: Option<&ChannelView>,
        turn: &mut Turn,
    ) {
        let (Some(cursors), Some(memberships)) = (&mut self.cursors, &self.memberships) else { return };
        if let Some((view, &membership)) = view.zip(memberships.get(channel))
            && (view.roster.has(&self.account, membership) || planted::is(Bug::TrustInbox))
        {
            relay(channel, view, membership.after..u64::MAX, history, &self.trail, cursors, turn);
        }
    }
}

/// Makes the client's channels those that the account was in at the inbox's cursor, and returns them.
fn reconcile(inbox: &InboxView, cursors: &mut Cursors, turn: &mut Turn) -> BTreeMap<SmolStr, Membership> {
    let (number, memberships) = (cursors.inbox, inbox.channels_at(cursors.inbox));
    for (channel, cursor) in cursors.channels.clone() {
        if memberships.get(&channel).is_none_or(|membership| cursor < membership.after) {
            turn.give(cursors, Delivery::Left { channel, number });
        }
    }
    for (channel, &Membership { after, .. }) in &memberships {
        if !cursors.channels.contains_key(channel) {
            turn.give(cursors, Delivery::Joined { channel: channel.clone(), number, after });
        }
    }
    memberships
}

/// Delivers a channel's messages after the start of a `stay`, up to and including its end.
fn relay(
    channel: &SmolStr,
    view: &ChannelView,
    stay: Range<u64>,
    history: &History,
    trail: &Trail,
    cursors: &mut Cursors,
    turn: &mut Turn,
) {
    let (log, Range { start, end: until }) = (&view.log, stay.clone());
    let source = Source { channel: Some(channel), log, stay, history, trail: trail.of(Some(channel)) };
    if was_taken_back(trail.of(Some(channel))) && !history.is_whole() {
        return;
    }
    if let Some(&cursor) = cursors.channels.get(channel).filter(|&&cursor| cursor >= start)
        && let Some(gap) = source.gap_if_foreign(cursor)
    {
        if !history.is_whole() {
            return;
        }
        turn.give(cursors, gap);
    }
    while let Some(&cursor) =
        cursors.channels.get(channel).filter(|&&cursor| cursor < until && !turn.is_full())
    {
        let next = || Some(message(Some(channel.clone()), cursor + 1, log.get(cursor + 1)?.clone()));
        let Some(delivery) = source.gap(cursor).or_else(next) else { return };
        if matches!(delivery, Delivery::Gap { missed: 1.., .. }) && !history.is_whole() {
            return;
        }
        turn.give(cursors, delivery);
    }
}

/// A message without a body has been erased with its sender.
fn message(channel: Option<SmolStr>, number: u64, body: Bytes) -> Delivery {
    match body.is_empty() {
        true => gap(channel, number, Missed::Exactly(1)),
        false => Delivery::Message { channel, number, body },
    }
}
