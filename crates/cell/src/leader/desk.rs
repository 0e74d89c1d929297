//! What all of a leader's workers share: its objects, its waiting jobs, its guesses and its post.

use rustc_hash::FxHashMap;
use unzoned_api::Key;
use unzoned_api::host::{Access, Value};

use super::Context;
use super::holdings::Holdings;
use super::job::{Age, Need, Needs};
use super::placement::{Lending, Placement};
use super::post::Post;
use super::reach::Hearsay;
use super::shedding::Shedding;
use super::trail::Trails;
use super::waiting::Waiting;
use crate::request::Request;
use crate::{CellId, Event, Time};

#[derive(Debug)]
pub(super) struct Desk {
    pub holdings: Holdings,
    pub waiting: Waiting,
    pub placement: Placement,
    pub post: Post,
    pub shedding: Shedding,
    pub trails: Trails,
    pub hearsay: Hearsay,
    /// Objects that should go to another cell for good, until the broker takes them.
    pub gifts: Vec<(Key, CellId)>,
    /// How often each object has been lent since the count was last taken.
    pub moves: FxHashMap<Key, u32>,
}

impl Desk {
    pub fn here(&self) -> CellId {
        self.holdings.draft.here()
    }

    /// A cell that is retiring, or has no slots yet, gives back whatever it is lent.
    pub fn may_keep(&self) -> bool {
        self.holdings.draft.books().slots() > 0 && self.holdings.draft.may_settle(self.here())
    }

    pub fn may_lend_to(&self, now: Time, cell: CellId) -> bool {
        !self.post.is_quiet(now, cell) && self.holdings.draft.may_send(cell)
    }

    /// The object, if a job of this age may use it so right now.
    pub fn get(&self, key: &Key, access: Access, age: Age) -> Option<&Option<Value>> {
        self.holdings.get(key, access).filter(|_| !self.waiting.is_reserved(key, access, age))
    }

    pub fn require(&self, key: &Key, access: Access, age: Age) -> Result<Option<Value>, Needs> {
        self.get(key, access, age).cloned().ok_or_else(|| vec![Need::sure(key, access)])
    }

    /// Lends an object, and tells the borrower to keep it if it belongs there.
    pub fn lend(&mut self, cx: &mut Context, key: &Key, to: CellId, why: Lending) {
        let keep = self.placement.should_give(cx.now.time, &mut self.holdings, &self.post, (key, to), why);
        tracing::trace!(target: "placement", kind = key.kind(), ?why, keep, "lent");
        cx.counters.add(Event::ObjectsFollowed, (keep && why == Lending::Asked { follows: true }).into());
        if keep {
            let now = cx.now;
            cx.diary.note_gift(now, key, to, || self.holdings.weight(now.time, key));
        }
        self.holdings.lend(cx, key, to, keep);
        if !key.is_internal() {
            *self.moves.entry(key.clone()).or_default() += 1;
        }
    }

    /// Answers `busy`, at once.
    pub fn refuse(&mut self, request: &Request) {
        self.post.respond(request.connection.gateway, request.response(self.here(), request.busy()));
    }

    /// Call it only between tasks.
    pub fn seal_if_full(&mut self) {
        if self.holdings.draft.is_full() {
            self.holdings.draft.seal();
        }
    }
}
