//! One run's view of the cell: the snapshot, what the batch has written before it, and what it has written itself.
//!
//! It changes nothing. All that it reads and writes is noted as a [`Use`], and all else that it does as a [`Deed`].

use unzoned_api::Key;
use unzoned_api::host::{Access, Value};

use super::deeds::{Deed, Deeds};
use super::order::Order;
use super::scene::Scene;
use super::uses::{Row, Use, Uses, Written};
use crate::leader::Context;
use crate::request::Responses;
use crate::state::books::Alarm;
use crate::state::session::Session;
use crate::wire::errand::Age;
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
        Txn { scene, age, deeds, order, first: uses.all.len(), uses, written_bytes: 0 }
    }

    /// The object, if this run may use it so.
    #[inline]
    pub fn get(&mut self, key: &Key, access: Access) -> Option<Option<Value>> {
        if self.scene.waiting.is_reserved(key, access, self.age) {
            return None;
        }
        let Some((place, value)) = self.scene.objects.find(key, access) else {
            return self
                .latest(Row::Born(key.clone()))
                .or_else(|| self.scene.objects.copy(key, access).cloned());
        };
        self.latest(Row::At(place)).or_else(|| Some(value.clone()))
    }

    /// Notes a use of the row, and returns what this batch has last written there.
    #[inline]
    fn latest(&mut self, row: Row) -> Option<Option<Value>> {
        let own = self.uses.all[self.first..].iter().position(|it| it.row == row);
        let value = own.and_then(|nth| self.uses.value(self.first + nth));
        let value = value.or_else(|| self.order?.latest(&row, self.uses));
        if own.is_none() && matches!(row, Row::At(_)) {
            self.uses.all.push(Use::of(row));
        }
        value
    }

    /// Writes an object that [`Txn::get`] gave for writing, or one whose key has been minted.
    #[inline]
    pub fn put(&mut self, key: &Key, value: Option<Value>) {
        let bytes = value.as_ref().map_or(0, Value::max_len);
        self.write(key, Written::Value(value), bytes);
    }

    #[inline]
    pub fn put_session(&mut self, key: &Key, session: Session) {
        let bytes = session.unacknowledged_bytes();
        self.uses.sessions.push(session);
        self.write(key, Written::Session(self.uses.sessions.len() - 1), bytes);
    }

    #[inline]
    fn write(&mut self, key: &Key, written: Written, bytes: usize) {
        let (objects, all) = (self.scene.objects, &mut self.uses.all);
        let at = (self.first..all.len()).find(|&at| all[at].key(objects) == key).unwrap_or_else(|| {
            // A minted name has a row if somebody has guessed it, and relies on its absence.
            let place = objects.find(key, Access::Write).map(|(place, _)| place);
            all.push(Use::of(place.map_or_else(|| Row::Born(key.clone()), Row::At)));
            all.len() - 1
        });
        (all[at].written, all[at].bytes) = (written, bytes as u32);
        self.written_bytes += bytes;
    }

    pub fn written_bytes(&self) -> usize {
        self.written_bytes
    }

    /// For [`Txn::forget_since`].
    #[inline]
    pub fn mark(&self) -> usize {
        self.uses.all.len()
    }

    /// An attempt has been abandoned, so what it read need not hold.
    pub fn forget_since(&mut self, mark: usize) {
        debug_assert!(!self.uses.all[mark..].iter().any(Use::writes));
        self.uses.all.truncate(mark);
    }

    /// The cell that owns the first object that this run has used.
    #[inline]
    pub fn owner_of_anchor(&self) -> CellId {
        let place = self.uses.all.get(self.first).and_then(Use::place);
        place.and_then(|it| self.scene.objects.at(it).lender).unwrap_or(self.scene.objects.here())
    }

    /// Whether this cell has the alarm of a timer that the run has read. One that the batch has set is not in the books yet.
    pub fn has_alarm(&mut self, alarm: &Alarm) -> bool {
        let objects = self.scene.objects;
        let row = objects
            .find(&alarm.key, Access::Write)
            .map_or_else(|| Row::Born(alarm.key.clone()), |it| Row::At(it.0));
        objects.draft().books().alarms().contains_key(alarm) || self.latest(row).is_some()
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
