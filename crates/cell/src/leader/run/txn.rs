//! One run's view of the cell: the snapshot, what the batch has written before it, and what it has written itself.
//!
//! It changes nothing. All that it reads and writes is noted as a [`Use`], and all else that it does as a [`Deed`].

use unzoned_api::Key;
use unzoned_api::host::{Access, Value};

use super::deeds::{Deed, Deeds};
use super::order::Order;
use super::scene::Scene;
use super::uses::{Use, Uses};
use crate::leader::Context;
use crate::leader::objects::Place;
use crate::request::Responses;
use crate::state::books::Alarm;
use crate::wire::errand::{Age, Need, Needs};
use crate::{CellId, Event, GatewayId};

pub(crate) struct Txn<'a> {
    pub scene: &'a Scene<'a>,
    pub age: Age,
    pub deeds: &'a mut Deeds,
    /// `None` while it runs ahead of its lane's turn.
    order: Option<&'a Order<'a>>,
    uses: &'a mut Uses,
    /// Where its stretch of the uses begins.
    first: usize,
    /// Where those of its latest attempt begin.
    attempt: usize,
    written_bytes: usize,
}

impl<'a> Txn<'a> {
    #[inline]
    pub fn new(
        scene: &'a Scene<'a>,
        order: Option<&'a Order<'a>>,
        (uses, deeds): (&'a mut Uses, &'a mut Deeds),
        age: Age,
    ) -> Txn<'a> {
        Txn { scene, age, deeds, order, first: uses.len(), attempt: uses.len(), uses, written_bytes: 0 }
    }

    /// The object, if this run may use it so.
    #[inline]
    pub fn get(&mut self, key: &Key, access: Access) -> Option<Option<Value>> {
        let Scene { objects, waiting, .. } = *self.scene;
        let (place, stored) = objects.find(key, access).unzip();
        let own = match self.position(key) {
            Some(at) => self.use_again(at, place, access),
            None => {
                self.uses.push(Use::of(key, place, access));
                None
            }
        };
        if waiting.is_reserved(key, access, self.age) {
            return None;
        }
        own.or_else(|| self.order?.latest(key, place, self.uses))
            .or_else(|| stored.or_else(|| objects.copy(key, access)).cloned())
    }

    #[inline(always)]
    fn position(&self, key: &Key) -> Option<usize> {
        self.uses[self.first..].iter().position(|it| it.key == *key).map(|nth| self.first + nth)
    }

    /// Returns what this run has written to the object.
    #[inline(never)]
    fn use_again(&mut self, at: usize, place: Option<Place>, access: Access) -> Option<Option<Value>> {
        let it = &mut self.uses[at];
        (it.place, it.access) = (it.place.or(place), it.access.max(access));
        let (key, written) = (it.key.clone(), it.written.clone());
        // Each attempt lists all that it has touched, whatever came before it.
        match self.uses[self.attempt..].iter_mut().find(|it| it.key == key) {
            Some(it) => it.access = it.access.max(access),
            None => self.uses.push(Use::of(&key, None, access)),
        }
        written
    }

    /// Writes an object that [`Txn::get`] gave for writing, or one whose key has been minted. Says whether it was the former.
    #[inline]
    pub fn put(&mut self, key: &Key, value: Option<Value>) -> bool {
        let asked = self.position(key).filter(|&at| self.uses[at].access == Access::Write);
        let (at, bytes) =
            (asked.unwrap_or_else(|| self.use_minted(key)), value.as_ref().map_or(0, Value::max_len));
        let it = &mut self.uses[at];
        (it.written, it.bytes) = (Some(value), bytes as u32);
        self.written_bytes += bytes;
        asked.is_some()
    }

    /// A minted name has a place if somebody has guessed it, and relies on its absence.
    #[inline(never)]
    fn use_minted(&mut self, key: &Key) -> usize {
        self.position(key).unwrap_or_else(|| {
            let place = self.scene.objects.find(key, Access::Write).map(|(place, _)| place);
            self.uses.push(Use::of(key, place, Access::Write));
            self.uses.len() - 1
        })
    }

    pub fn written_bytes(&self) -> usize {
        self.written_bytes
    }

    /// Returns a [mark](Txn::mark).
    #[inline]
    pub fn begin_attempt(&mut self) -> usize {
        self.attempt = self.mark();
        self.attempt
    }

    /// Adds the anchor, and then what the latest attempt has asked for, in the order of first use.
    pub fn add_touched(&self, anchor: Option<&Key>, needs: &mut Needs) {
        needs.extend(anchor.map(|key| Need::sure(key, Access::Write)));
        for it in &self.uses[self.attempt..] {
            if Some(&it.key) != anchor {
                needs.push(Need::sure(&it.key, it.access));
            }
        }
    }

    /// For [`Txn::forget_since`].
    #[inline]
    pub fn mark(&self) -> usize {
        self.uses.len()
    }

    /// Nothing has come of these reads, so they need not hold.
    pub fn forget_since(&mut self, mark: usize) {
        debug_assert!(!self.uses[mark..].iter().any(Use::writes));
        self.uses.truncate(mark);
    }

    /// The cell that owns the first object that this run has used.
    #[inline]
    pub fn owner_of_anchor(&self) -> CellId {
        let place = self.uses.get(self.first).and_then(|it| it.place);
        place.and_then(|it| self.scene.objects.at(it).lender).unwrap_or(self.scene.objects.here())
    }

    /// Whether this cell has the alarm of a timer that the run has read. One that the batch has set is not in the books yet.
    pub fn has_alarm(&self, alarm: &Alarm) -> bool {
        let is_new = |it: &Use| {
            it.writes()
                || self.order.is_some_and(|order| order.latest(&it.key, it.place, self.uses).is_some())
        };
        self.scene.objects.draft().books().alarms().contains_key(alarm)
            || self.position(&alarm.key).is_some_and(|at| is_new(&self.uses[at]))
    }

    #[inline]
    pub fn deed(&mut self, deed: Deed) {
        self.deeds.all.push(deed);
    }

    #[inline]
    pub fn count(&mut self, event: Event) {
        self.deed(Deed::Count(event));
    }

    pub fn remark(&mut self, remark: impl FnOnce(&mut Context) + Send + 'static) {
        self.deed(Deed::Remark(Box::new(remark)));
    }

    #[inline]
    pub fn respond(&mut self, gateway: GatewayId, push: impl FnOnce(&mut Responses)) {
        let start = self.deeds.responses.size();
        push(&mut self.deeds.responses);
        self.written_bytes += self.deeds.responses.size() - start;
        self.deed(Deed::Respond(gateway, start..self.deeds.responses.size()));
    }
}
