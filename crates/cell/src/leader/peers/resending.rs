//! Sends letters again. Those that are only late must not be, since the repeats would make them later still.

use std::time::Duration;

use super::{FULL_PACKET_BYTES, LAST_RESEND, Peer, Peers};
use crate::leader::Context;
use crate::leader::commit::SMALL_BYTES;
use crate::leader::objects::Objects;
use crate::state::books::LetterNo;
use crate::wire::mail::{Hint, Parcel};
use crate::{CellId, Event, Time};

/// No more than about this is sent again at once. The cell reports the gap that follows it.
const RESEND_BYTES: usize = 4 * FULL_PACKET_BYTES;
/// Mail that goes by way of another replica may overtake letters. So after a rewind no gap is believed for this long...
pub(super) const GAP_PAUSE: Duration = Duration::from_millis(50);
/// ...nor, unless a receipt comes, while the rewind may still be on a link as slow as this.
const SLOW_LINK_BYTES_PER_S: f32 = 10e6;

impl Peers {
    /// Each mail that is on its way reports the same gap, for as long as the queues are. One resend fills it.
    pub fn handle_gap(
        &mut self,
        cx: &mut Context,
        objects: &Objects,
        from: CellId,
        lacks: LetterNo,
        rewinds: u32,
    ) {
        let is_new = |peer: &Peer| rewinds == peer.rewinds && cx.now.time >= peer.ignores_gaps_until;
        if self.peers.get(&from).is_some_and(is_new) {
            cx.counters.count(Event::GapsReported);
            self.rewind(cx, objects, from, lacks);
        }
    }

    /// Sends the letters again that the cell has not acknowledged.
    pub fn resend(&mut self, cx: &mut Context, objects: &Objects, to: CellId) {
        self.rewind(cx, objects, to, LetterNo(0));
    }

    /// A cell that is only slow must be sent nothing again. It gets the last letter's number, and says so if it lacks any.
    /// But while probes try its other replicas, those get that letter, if it is small.
    pub(super) fn remind(&mut self, cx: &mut Context, objects: &Objects, to: CellId) {
        let Peer { sent: letter, rewinds, .. } = self.peers[&to];
        let tries_others = self.doubted.contains_key(&to) && cx.layout.replicas(to).len() > 1;
        let again = self.repack(cx.now.time, objects, to, if tries_others { letter } else { letter.next() });
        if again.is_empty() || again.iter().any(|parcel| parcel.size() > SMALL_BYTES) {
            self.hint(to, Hint::Sent { letter, rewinds });
        } else {
            self.put_first(cx, to, again);
        }
    }

    fn rewind(&mut self, cx: &mut Context, objects: &Objects, to: CellId, first: LetterNo) {
        let again = self.repack(cx.now.time, objects, to, first);
        if let Some(peer) = self.peers.get_mut(&to).filter(|peer| peer.unanswered.is_some()) {
            let seconds = again.iter().map(Parcel::size).sum::<usize>() as f32 / SLOW_LINK_BYTES_PER_S;
            peer.rewinds = peer.rewinds.wrapping_add(1);
            peer.ignores_gaps_until = cx.now.time + GAP_PAUSE.max(Duration::from_secs_f32(seconds));
            self.put_first(cx, to, again);
        }
    }

    /// The letters from `first` on that have left and are unacknowledged. The wait for their receipt begins again.
    fn repack(&mut self, now: Time, objects: &Objects, to: CellId, first: LetterNo) -> Vec<Parcel> {
        let patience = self.patience(to);
        let Some(Peer { unanswered: Some(unanswered), sent, .. }) = self.peers.get_mut(&to) else {
            return Vec::new();
        };
        let channel = objects.draft.books().channel(to).expect("letters were posted to it");
        unanswered.resend_at = now + (now - unanswered.since).min(LAST_RESEND).max(patience);
        let fresh = self.bags.get(&to).and_then(|bag| bag.parcels.first());
        let before = fresh.map_or(sent.next(), |parcel| parcel.number);
        let letters = channel.unacknowledged().filter(|(number, _)| (first..before).contains(number));
        let mut bytes = 0;
        Vec::from_iter(letters.map_while(|(number, letter)| {
            (bytes < RESEND_BYTES).then(|| {
                let parcel =
                    Parcel { number, letter: letter.clone(), cargo: objects.repack(now, to, number, letter) };
                bytes += parcel.size();
                parcel
            })
        }))
    }

    fn put_first(&mut self, cx: &mut Context, to: CellId, again: Vec<Parcel>) {
        cx.counters.add(Event::LettersResent, again.len() as u64);
        self.bags.entry(to).or_default().parcels.splice(..0, again);
    }
}
