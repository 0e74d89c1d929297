//! Hands slots to the cells that the layout names, and sends their idle objects after them. In a cell that is
//! retiring, it sends every object home, and the alarms last.
//!
//! ```text
//!   list some slots' objects ──> hand the slots over ──> send the idle ones home, at a bounded rate ──┐
//!              ^──────────────────────────────────────────────────────────────────────────────────────┘
//! ```
//!
//! Only the handover is logged, in pieces if a slot is crowded. A new leader starts from the top, and what the last had yet to send drifts home.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use indexmap::IndexSet;
use unzoned_api::Key;
use unzoned_api::host::Salted;

use super::pace::Pace;
use crate::disk::{DiskRequest, Garbage};
use crate::leader::Context;
use crate::leader::commit::Draft;
use crate::leader::objects::Objects;
use crate::leader::peers::Peers;
use crate::leader::placement::Placement;
use crate::planted::{self, Bug};
use crate::state::books::{Alarm, Books, Op, Tenure};
use crate::{CellId, Event, Move, Stage, Time};

/// To find a batch's keys, the leader looks through all that it has in memory. So it rests this long for each.
const REST_PER_KEY: Duration = Duration::from_micros(2);
/// A batch is at least one in this many of those keys. Or else the mover would slow down as the memory fills, and
/// players could make new keys faster than it moves them, whatever rate it is allowed.
const SEEN_PER_MOVE: usize = 32;
/// An object that has been used this lately is better off where it is, unless that was its only use, as when it was made.
const IN_USE_FOR: Duration = Duration::from_secs(10);
/// How many objects are read from disk before their turn.
const READ_AHEAD: usize = 64;
/// How many objects that need not go are passed over at a time.
const SKIPS_AT_A_TIME: usize = 4096;
const ALARMS_AT_A_TIME: usize = 1024;

#[derive(Debug)]
pub(crate) struct Mover {
    listing: Option<Listing>,
    /// Starts at random, as the cache's does.
    ticket: u64,
    rests_until: Time,
    /// It looks for the next batch after each batch, and after each sweep.
    is_due_to_look: bool,
    /// How many keys it looked through for the last batch.
    seen: usize,
    /// Guests that should go home.
    leaving: VecDeque<Key>,
    pace: Pace,
    /// When it last looked, it had slots to give, or was retiring.
    is_moving: bool,
    /// The cell is retiring, and has come to its last slot. Until then, what is in use leaves by shedding.
    is_clearing_out: bool,
    /// Where in the books a retiring cell looks for more guests.
    position: usize,
}

#[derive(Debug)]
struct Listing {
    to: CellId,
    /// The slots, until the store has been asked.
    unasked: Option<Range<u32>>,
    answer: Option<Batch>,
}

/// Slots that are about to be handed over.
#[derive(Debug)]
struct Batch {
    slots: Range<u32>,
    /// Those that have yet to be logged.
    keys: IndexSet<Key, Salted>,
    /// More of those, all from the store and in the last slot. They may be too many to look through at once.
    crowd: Vec<Key>,
    logged: Vec<Key>,
    has_begun: bool,
}

impl Batch {
    /// Its pieces go no faster than they commit.
    fn is_due(&self, draft: &Draft) -> bool {
        !self.has_begun || draft.has_room()
    }

    /// An object is in the store, or in the overlay, or else in the cache. Adds those of the last two, and returns
    /// how many keys it has looked through.
    fn add_memory(&mut self, cx: &Context, objects: &Objects) -> usize {
        let (Batch { slots, keys, .. }, books) = (self, objects.draft.books());
        let mut seen = books.keys_on_record();
        let mut add = |key: &Key| {
            seen += 1;
            keys.extend((slots.contains(&key.slot().0) && !books.has_title(key)).then(|| key.clone()));
        };
        cx.overlay.for_each_key(&mut add);
        objects.keys_in_memory().for_each(add);
        seen
    }

    /// Keeps only as many slots as have `enough` keys.
    fn shorten(&mut self, cx: &mut Context, enough: usize) {
        let Batch { slots, keys, crowd, .. } = self;
        keys.sort_by_cached_key(Key::slot);
        if let Some(last) = keys.get_index(enough) {
            slots.end = last.slot().0 + 1;
            keys.truncate(keys.partition_point(|key| key.slot().0 < slots.end));
        }
        if crowd.last().is_some_and(|key| !slots.contains(&key.slot().0)) {
            cx.output.disk.push(DiskRequest::Free(Garbage::new(std::mem::take(crowd))));
        }
    }

    /// Takes the next keys to log.
    fn next_piece(&mut self, count: usize) -> Vec<Key> {
        self.keys.extend(self.crowd.drain(self.crowd.len().saturating_sub(count)..));
        let piece = Vec::from_iter(self.keys.drain(self.keys.len().saturating_sub(count)..));
        self.logged.extend(piece.iter().cloned());
        piece
    }

    /// Whether one entry has room for all that is left to log and to send.
    fn is_nearly_done(&self, books: &Books, count: usize) -> bool {
        self.keys.len() + self.crowd.len() + books.directory().unsent(self.slots.clone()) <= count
    }
}

impl Mover {
    pub fn new(now: Time, ticket: u64) -> Mover {
        let (listing, leaving) = Default::default();
        Mover {
            listing,
            ticket,
            rests_until: now,
            is_due_to_look: false,
            seen: 0,
            leaving,
            pace: Pace::new(now),
            is_moving: false,
            is_clearing_out: false,
            position: 0,
        }
    }

    pub fn handle_listed(&mut self, ticket: u64, slots: Range<u32>, mut crowd: Vec<Key>) {
        if let Some(listing) = self.listing.as_mut().filter(|_| ticket == self.ticket) {
            // The keys come by slot. Those before the last slot change places with as many from the end.
            let before = crowd.partition_point(|key| key.slot().0 + 1 < slots.end);
            let keys = (0..before).rev().map(|at| crowd.swap_remove(at)).collect();
            listing.answer = Some(Batch { slots, keys, crowd, logged: Vec::new(), has_begun: false });
        }
    }

    /// Whether the object should stay in memory until its turn.
    pub fn wants(&self, key: &Key) -> bool {
        self.leaving.iter().take(READ_AHEAD).any(|next| next == key)
    }

    /// No checkpoint may begin meanwhile. It could take an object from the overlay after the store had been read.
    pub fn is_listing(&self) -> bool {
        self.listing.is_some() && !planted::is(Bug::CheckpointWhileListing)
    }

    /// When its rest ends, or its rate allows the next object.
    pub fn wake_at(&self) -> Option<Time> {
        if self.leaving.is_empty() {
            return (self.is_due_to_look && self.listing.is_none()).then_some(self.rests_until);
        }
        self.pace.wake_at()
    }

    fn rest(&mut self, now: Time, keys: usize) {
        // Never none at all, or listings would follow each other with no room for a checkpoint between them.
        self.rests_until = now + REST_PER_KEY * keys.max(1) as u32;
        self.seen = keys;
    }

    fn batch_keys(&self, cx: &Context) -> usize {
        cx.config.handover_keys.max(self.seen / SEEN_PER_MOVE) + self.pace.extra_objects_per_s()
    }

    pub fn sweep(&mut self, cx: &mut Context, objects: &mut Objects, peers: &Peers) {
        self.is_due_to_look = true;
        let draft = &mut objects.draft;
        if draft.books().departure().is_some() && self.listing.is_none() && next_move(cx, draft).is_none() {
            draft.record(Op::CallOffDeparture);
        }
        if is_retiring(cx, objects) && objects.draft.books().slots() == 0 {
            hand_over_alarms(cx, objects, peers);
        }
    }

    /// Takes each step as soon as the last is done, so that small batches do not slow it down.
    pub fn work(
        &mut self,
        cx: &mut Context,
        objects: &mut Objects,
        peers: &Peers,
        placement: &mut Placement,
    ) {
        let is_due =
            |listing: &mut Listing| listing.answer.as_ref().is_some_and(|it| it.is_due(&objects.draft));
        if let Some(Listing { to, answer: Some(batch), .. }) = self.listing.take_if(is_due) {
            self.hand_over(cx, objects, peers, to, batch);
        }
        self.send_home(cx, objects, peers, placement);
        if self.is_due_to_look
            && self.listing.is_none()
            && self.leaving.is_empty()
            && cx.now.time >= self.rests_until
        {
            self.is_due_to_look = false;
            // Objects that are still here when the last slot goes could not be used, so the guests go before it.
            let order = next_move(cx, &objects.draft);
            let held = objects.draft.books().slots();
            self.is_moving = order.is_some() || is_retiring(cx, objects);
            self.is_clearing_out = is_retiring(cx, objects) && held <= 1;
            if self.is_clearing_out {
                self.find_guests(cx, objects, peers);
                self.rest(cx.now.time, objects.draft.books().keys_on_record());
            }
            if let Some(Move { mut slots, to, .. }) = order.filter(|_| self.leaving.is_empty()) {
                slots.end -= u32::from(held > 1 && slots.len() as u32 == held);
                self.listing = Some(Listing { to, unasked: Some(slots), answer: None });
            }
        }
        if let Some(slots) =
            self.listing.as_mut().and_then(|it| it.unasked.take_if(|_| !cx.overlay.is_frozen()))
        {
            self.ticket = self.ticket.wrapping_add(1);
            let enough = self.batch_keys(cx);
            cx.output.disk.push(DiskRequest::List { ticket: self.ticket, slots, enough });
        }
    }

    /// Logs the handover, or the next piece of it if it has too many keys for one entry. Then the listing goes on.
    fn hand_over(
        &mut self,
        cx: &mut Context,
        objects: &mut Objects,
        peers: &Peers,
        to: CellId,
        mut batch: Batch,
    ) {
        if !peers.may_lend_to(cx.now.time, &objects.draft, to) {
            cx.output.disk.push(DiskRequest::Free(Garbage::new(batch)));
            return self.rest(cx.now.time, self.seen);
        }
        // Tasks run between the pieces, so the memory is looked through again right before the handover.
        let (count, mut seen) = (cx.config.entry_keys, 0);
        if !std::mem::replace(&mut batch.has_begun, true) {
            seen = batch.add_memory(cx, objects);
            batch.shorten(cx, self.batch_keys(cx));
            // To grow, it would have to move them all.
            batch.logged.reserve(2 * (batch.keys.len() + batch.crowd.len()));
        } else if batch.is_nearly_done(objects.draft.books(), count) {
            seen = batch.add_memory(cx, objects);
        }
        let draft = &mut objects.draft;
        // Titles that were sent for another departure are all sent again.
        let slots = batch.slots.clone();
        if draft.books().departure().is_some_and(|it| *it != (slots.clone(), to)) {
            draft.record(Op::CallOffDeparture);
        }
        let is_last = batch.is_nearly_done(draft.books(), count);
        let keys = batch.next_piece(count);
        if is_last {
            cx.counters.add(Event::SlotsHandedOver, slots.len() as u64);
            self.rest(cx.now.time, seen);
            self.is_due_to_look = true;
            // It is empty during a listing.
            self.leaving = batch.logged.into();
            draft.record_and_free(Op::HandOver { slots, to, keys }, &mut cx.output.disk);
            draft.seal_if_full();
        } else {
            cx.counters.count(Event::HandoverPieces);
            draft.record(Op::Entitle { slots, to, keys, send: count });
            draft.seal();
            self.listing = Some(Listing { to, unasked: None, answer: Some(batch) });
        }
    }

    /// Goes on through the books, and queues the guests whose homes would take them.
    fn find_guests(&mut self, cx: &Context, objects: &Objects, peers: &Peers) {
        let books = objects.draft.books();
        for _ in 0..books.keys_on_record() {
            self.position = (self.position + 1) % books.keys_on_record();
            let key = books.key_on_record(self.position).expect("the position is in range");
            self.leaving.extend(home_for(cx.now.time, objects, peers, key, true).map(|_| key.clone()));
            if self.leaving.len() >= self.batch_keys(cx) {
                return;
            }
        }
    }

    fn send_home(
        &mut self,
        cx: &mut Context,
        objects: &mut Objects,
        peers: &Peers,
        placement: &mut Placement,
    ) {
        let now = cx.now.time;
        let growth = objects.take_growth();
        placement.balance.handle_growth(cx, objects.here(), growth.made_bytes);
        self.pace.advance(now, cx.config.move_bytes_per_s, self.is_moving.then_some(growth));
        let (mut position, mut skips) = (0, 0);
        while let Some(key) =
            self.leaving.get(position).filter(|_| position < READ_AHEAD && skips < SKIPS_AT_A_TIME)
        {
            let heat = objects.cached(key).map(|entry| &entry.heat).filter(|heat| heat.was_used_again());
            let last_used = heat.and_then(|heat| heat.last_used);
            let stays = !self.is_clearing_out && last_used.is_some_and(|at| now - at < IN_USE_FOR);
            let Some(home) = home_for(now, objects, peers, key, self.is_clearing_out).filter(|_| !stays)
            else {
                self.leaving.remove(position);
                skips += 1;
                continue;
            };
            objects.load(cx, key);
            match objects.size(key) {
                Some(bytes) if !peers.is_congested(now, home) && self.pace.take(bytes) => {
                    cx.counters.count(Event::ObjectsResettled);
                    placement.send_away(self.leaving.remove(position), home);
                }
                _ => position += 1,
            }
        }
    }
}

fn is_retiring(cx: &Context, objects: &Objects) -> bool {
    cx.layout.stage(objects.here()) >= Some(Stage::Retiring)
}

/// The home of one of our guests, if it may go there now. If that is retiring too, another cell will do for one
/// that `must_go`, since it cannot be used in a cell that has no slots.
fn home_for(now: Time, objects: &Objects, peers: &Peers, key: &Key, must_go: bool) -> Option<CellId> {
    let (draft, home) = (&objects.draft, objects.draft.home(key));
    if objects.tenure(key) != Tenure::Owned || home == objects.here() {
        return None;
    }
    let others = draft.layout().open_cells().filter(|_| must_go && !draft.may_settle(home));
    [home].into_iter().chain(others).find(|&cell| draft.may_settle(cell) && !peers.is_quiet(now, cell))
}

/// The first slots that the cell should hand over, and still has.
fn next_move(cx: &Context, draft: &Draft) -> Option<Move> {
    let is_due =
        |order: &&Move| order.from == draft.here() && order.to != order.from && draft.may_settle(order.to);
    let order = cx.layout.moves.iter().find(is_due).filter(|_| draft.books().begun())?;
    Some(Move { slots: order.rest(&cx.layout.homes, draft.books().homes())?, ..*order })
}

fn hand_over_alarms(cx: &mut Context, objects: &mut Objects, peers: &Peers) {
    let (draft, mut heirs) = (&mut objects.draft, BTreeMap::<CellId, Vec<Alarm>>::new());
    for alarm in draft.books().alarms().keys().take(ALARMS_AT_A_TIME) {
        heirs.entry(draft.home(&alarm.key)).or_default().push(alarm.clone());
    }
    for (to, alarms) in heirs {
        if draft.may_settle(to) && !peers.is_quiet(cx.now.time, to) {
            cx.counters.add(Event::AlarmsHandedOver, alarms.len() as u64);
            draft.record(Op::HandOverAlarms { to, alarms });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::leader::testing::{A, B, Bench, C};
    use crate::state::books::Letter;

    /// Moves the first slot, whose objects in the store are these. Returns the most titles that one entry has sent.
    fn move_slot(from: &mut Bench, to: &mut Bench, stored: Vec<Key>) -> usize {
        let (mut mover, mut placement) =
            (Mover::new(from.cx.now.time, 0), Placement::new(&from.cx, Vec::new()));
        mover.listing = Some(Listing { to: to.objects.here(), unasked: None, answer: None });
        mover.handle_listed(0, 0..1, stored);
        let mut most = 0;
        while mover.is_listing() {
            mover.work(&mut from.cx, &mut from.objects, &from.peers, &mut placement);
            from.commit();
            let mut titles = 0;
            for parcel in from.sent().into_iter().flat_map(|(_, mail)| mail.parcels) {
                match &parcel.letter {
                    Letter::Titles(some) => titles += some.len(),
                    Letter::Slots(handover) => titles += handover.titles.len(),
                    _ => {}
                }
                to.objects.draft.record(Op::Take { from: from.objects.here(), letter: parcel.letter });
            }
            most = most.max(titles);
        }
        most
    }

    #[test]
    fn an_object_that_has_only_just_been_made_follows_its_slot_and_one_that_is_in_use_stays() {
        let Bench { cx, objects, peers } = &mut Bench::new(A);
        let (now, keys) = (cx.now.time, [1, 2].map(|uses| (Key::new("y", &format!("~0.{uses}")), uses)));
        for (key, uses) in &keys {
            objects.write(now, key.clone(), Some(unzoned_api::host::Value::new("value".into())));
            objects.load(cx, key).heat.note_uses(now, unzoned_api::host::Access::Write, *uses);
        }
        let (mut mover, mut placement) = (Mover::new(now, 0), Placement::new(cx, Vec::new()));
        mover.listing = Some(Listing { to: B, unasked: None, answer: None });
        mover.handle_listed(0, 0..1, Vec::new());
        cx.now.time = now + Duration::from_millis(10);
        mover.work(cx, objects, peers, &mut placement);
        assert_eq!(Vec::from_iter(placement.take_gifts().map(|gift| gift.key)), [keys[0].0.clone()]);
    }

    #[test]
    fn a_crowded_slot_goes_in_pieces_whether_its_objects_are_at_home_or_away() {
        let crowd = Vec::from_iter((0..40_000).map(|n| Key::new("y", &format!("~0.{n}"))));
        let [mut a, mut b, mut c] = [A, B, C].map(Bench::new);
        let most = [move_slot(&mut a, &mut b, crowd.clone()), move_slot(&mut b, &mut c, Vec::new())];
        assert_eq!(most, [a.cx.config.entry_keys; 2]);
        assert!(crowd.iter().all(|key| c.objects.tenure(key) == Tenure::Elsewhere { owner: Some(A) }));
    }
}
