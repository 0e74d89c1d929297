//! When an object should move for good: to a cell that borrows it again and again, unless that would pile load on load.

use std::time::Duration;

use unzoned_api::Key;
use unzoned_api::host::TIMER_KIND;

use super::SETTLING;
use super::packing::Packing;
use crate::leader::objects::Usage;
use crate::leader::objects::heat::{self, HEAVY, HOT};
use crate::leader::peers::Peers;
use crate::{CellId, Time};

/// A borrower that leads by this many uses keeps an object. It takes one more for each [`BYTES_PER_LEAD`],
/// since a keep logs the whole value.
const LEAD_TO_KEEP: usize = 2;
const BYTES_PER_LEAD: usize = 2048;
/// Fewer loans than this in a row go to one cell by chance. A hot object cannot afford to wait for them.
const ASKED_IN_A_ROW: u8 = 4;
/// How long a player's object is taken to be with its session, after a use or a move.
const ATTENDED_FOR: Duration = Duration::from_secs(5);
/// Differences in load of fewer tasks a second than this are not worth acting on.
const LOAD_NOISE: f32 = 500.0;

/// Why an object is lent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lending {
    /// It `follows` if it is named after a player whose session lives in the asking cell.
    Asked { follows: bool },
    /// It goes along with a task.
    Carried,
    /// It is to stay there.
    Gift,
}

/// How busy this cell is, and how busy the others say that they are. One that is behind with its mail is busier than any other.
#[derive(Clone, Copy)]
pub(super) struct Loads<'a> {
    pub ours: f32,
    pub peers: &'a Peers,
    pub packing: &'a Packing,
}

impl Loads<'_> {
    fn of(self, cell: CellId) -> f32 {
        if self.peers.lags.was_behind_of_late(cell) {
            return f32::INFINITY;
        }
        self.peers.heard(cell).map_or(0.0, |(_, load)| load.tasks_per_s as f32)
    }

    /// Whether the cell rests and runs next to nothing, so that nothing is gained by leaving an object there.
    pub fn is_dormant(self, cell: CellId) -> bool {
        let load = if cell == self.peers.news().cell { self.ours } else { self.of(cell) };
        !self.packing.works(cell) && load < LOAD_NOISE
    }

    /// Whether load should go to that cell, if only one of the two works. It goes towards that one, while it has room.
    pub fn would_send_to(self, cell: CellId) -> Option<bool> {
        let works = self.packing.works(cell);
        let has_room = || {
            self.is_dormant(self.peers.news().cell)
                || self.peers.heard(cell).is_some_and(|(_, load)| load.room > 0.0)
        };
        (works != self.packing.works(self.peers.news().cell)).then(|| works && has_room())
    }

    /// Whether the cell can take on a household of ours. Unless a heavy object draws it, the cell must not be
    /// busier than this one: players who meet at random meet most in the largest cell, and would all end up there.
    pub fn has_room_at(self, cell: CellId, is_drawn: bool) -> bool {
        let (theirs, ours) = (self.of(cell), self.ours);
        if is_drawn { has_room(theirs, ours, 0.0) } else { theirs < 1.1 * ours + LOAD_NOISE / 5.0 }
    }
}

/// Notes that one of our objects is being lent, and says whether the borrower should keep it.
pub(super) fn should_give(
    now: Time,
    mut objects: Usage,
    load: Loads,
    (key, to): (&Key, CellId),
    why: Lending,
    portable_bytes: usize,
) -> bool {
    let bytes = objects.size(key).unwrap_or(0);
    let heat = objects.heat_mut(key).expect("only what is in memory is lent");
    let is_light = heat.weight(now) < HEAVY;
    let follows = why == Lending::Asked { follows: true };
    let may_go = load.would_send_to(to);
    match why {
        Lending::Gift => return true,
        // A session moves only with its household. A periodic timer follows its task, as any object would.
        Lending::Carried if key.is_internal() && key.kind() != TIMER_KIND => return false,
        Lending::Carried => {}
        Lending::Asked { .. } => {
            let in_a_row = heat.note_asked_loan(now, to);
            let is_habit = in_a_row >= if heat.weight(now) >= HOT { 2 } else { ASKED_IN_A_ROW };
            // It keeps being needed with something heavier over there.
            let may_go = may_go.unwrap_or(true) && !load.peers.is_congested(now, to);
            if heat.is_often(now, heat.churn_per_s) && is_habit && may_go {
                return true;
            }
        }
    }
    // A player with two sessions must not pull an object to and fro.
    let is_contested = heat.was_kept_within(now, SETTLING / 3) && heat.attended_at > heat.kept_at;
    if follows && is_light && (1..=portable_bytes).contains(&bytes) && !is_contested {
        return true;
    }
    // A player's object stays with the session, unless it has grown into an attraction of its own.
    if !follows && is_light && heat.attended_at.is_some_and(|at| now - at < ATTENDED_FOR) {
        return false;
    }
    let lead_needed = (LEAD_TO_KEEP + bytes / BYTES_PER_LEAD).min(15);
    let leads = bytes > 0 && usize::from(heat.court(Some(to), 1)) >= lead_needed;
    // A light object that no other cell uses costs the borrower less to own than to borrow.
    let is_devoted = usize::from(heat.unopposed) >= lead_needed && is_light;
    leads && may_go.unwrap_or_else(|| is_devoted || has_room(load.of(to), load.ours, heat.uses_per_s(now)))
}

/// Whether a cell with load `taker` should take an object from one with load `giver`.
fn has_room(taker: f32, giver: f32, uses_per_s: f32) -> bool {
    if heat::weight(uses_per_s) >= HEAVY {
        taker + uses_per_s < giver + LOAD_NOISE / 2.0
    } else {
        taker < 2.0 * giver + 8.0 * LOAD_NOISE
    }
}
