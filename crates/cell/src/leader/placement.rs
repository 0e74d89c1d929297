//! Where tasks should run and objects should live. Everything here is a guess, and a wrong one costs only time.
//!
//! The light side travels: a task runs in the cell that holds the most weight of what it needs. An object
//! moves for good to a cell that borrows it again and again, unless that would pile load on load.

use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use unzoned_api::Key;
use unzoned_api::host::Access;

use super::heat::{self, HEAVY, HOT};
use super::holdings::Holdings;
use super::household::PORTABLE_BYTES;
use super::job::Need;
use super::load::LoadMeter;
use super::mail::Sighting;
use super::post::Post;
use crate::books::Tenure;
use crate::{CellId, Time};

/// How many sightings are remembered: between this many and twice that.
const SIGHTINGS: usize = 1 << 16;
/// Another cell must hold this much more weight for a task to go there.
pub(super) const MARGIN: f32 = 0.5;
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
/// An object that has come is left in peace for this long, and a heavy one takes as long to show its weight.
pub(super) const SETTLING: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(super) struct Placement {
    sightings: FxHashMap<Key, Sighting>,
    older_sightings: FxHashMap<Key, Sighting>,
    pub load: LoadMeter,
}

/// Why an object is lent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lending {
    /// It `follows` if it is named after a player whose session lives in the asking cell.
    Asked { follows: bool },
    /// It goes along with a task.
    Carried,
    /// It is to stay there.
    Gift,
}

/// Where a task's needs are.
#[derive(Debug)]
pub(super) struct Reckoning {
    pub weight_here: f32,
    /// The cell that holds clearly more, with the heaviest need there and its weight.
    pub better: Option<(CellId, Key, f32)>,
    pub needs_other_cells: bool,
}

impl Placement {
    pub fn note_sighting(&mut self, key: Key, sighting: Sighting) {
        if self.sightings.len() >= SIGHTINGS {
            std::mem::swap(&mut self.sightings, &mut self.older_sightings);
            self.sightings.clear();
        }
        self.sightings.insert(key, sighting);
    }

    pub fn forget(&mut self, key: &Key) {
        self.sightings.remove(key);
        self.older_sightings.remove(key);
    }

    pub fn forget_cells(&mut self, is_void: impl Fn(CellId) -> bool) {
        self.sightings.retain(|_, sighting| !is_void(sighting.owner));
        self.older_sightings.retain(|_, sighting| !is_void(sighting.owner));
    }

    /// What this cell knows or believes of an object.
    pub fn sighting(&self, now: Time, holdings: &Holdings, key: &Key) -> Sighting {
        let (draft, here) = (&holdings.draft, holdings.draft.here());
        let unseen = |owner| Sighting { owner, weight: 1.0, read_mostly: false };
        let seen = || self.sightings.get(key).or_else(|| self.older_sightings.get(key)).copied();
        match holdings.tenure(key) {
            Tenure::Owned | Tenure::Lent { .. } => Sighting {
                owner: here,
                weight: holdings.weight(now, key),
                read_mostly: holdings.cache.get(key).is_some_and(|entry| entry.heat.is_read_mostly()),
            },
            Tenure::Borrowed { from, .. } => Sighting { weight: holdings.weight(now, key), ..unseen(from) },
            Tenure::Elsewhere { owner: Some(owner) } if owner != here => {
                Sighting { owner, ..seen().unwrap_or(unseen(owner)) }
            }
            Tenure::Elsewhere { .. } => {
                seen().filter(|seen| seen.owner != here).unwrap_or_else(|| unseen(draft.home(key)))
            }
        }
    }

    /// Whom to ask for an object that is not ours. Unless `by_sighting`, only what is certain to lead to it.
    pub fn whom_to_ask(&self, now: Time, holdings: &Holdings, key: &Key, by_sighting: bool) -> CellId {
        match holdings.tenure(key) {
            Tenure::Elsewhere { owner: None } if !by_sighting => holdings.draft.home(key),
            _ => self.sighting(now, holdings, key).owner,
        }
    }

    /// Unless the task `has_travelled`, a session and its objects that an earlier task brought count at their home.
    pub fn reckon(&self, now: Time, holdings: &Holdings, needs: &[Need], has_travelled: bool) -> Reckoning {
        let here = holdings.draft.here();
        let (mut weight_here, mut needs_other_cells) = (0.0, false);
        let mut others: SmallVec<[(CellId, f32, &Key, f32); 4]> = SmallVec::new();
        for Need { key, access, own, .. } in needs {
            let Sighting { owner, weight, read_mostly } = self.sighting(now, holdings, key);
            // The player's own objects go where the session goes, so they hold a task back less than others do.
            let weight = if *own { weight / 2.0 } else { weight };
            let tenure = holdings.tenure(key);
            let at_hand = holdings.get(key, *access).is_some();
            needs_other_cells |= !at_hand && (tenure != Tenure::Owned || !holdings.holders(key).is_empty());
            if *access == Access::Read
                && (read_mostly || at_hand && matches!(tenure, Tenure::Elsewhere { .. }))
            {
                continue;
            }
            if owner == here || at_hand && (has_travelled || !(*own || key.is_internal())) {
                weight_here += weight;
            } else if let Some((_, sum, heaviest, most)) = others.iter_mut().find(|(cell, ..)| *cell == owner)
            {
                *sum += weight;
                if weight > *most {
                    (*heaviest, *most) = (key, weight);
                }
            } else {
                others.push((owner, weight, key, weight));
            }
        }
        let best = others
            .into_iter()
            .max_by(|a, b| a.1.total_cmp(&b.1))
            .filter(|best| best.1 > weight_here + MARGIN);
        Reckoning {
            weight_here,
            better: best.map(|(cell, _, key, weight)| (cell, key.clone(), weight)),
            needs_other_cells,
        }
    }

    /// What to tell a cell that sent a task here for an object of this weight, if it is mistaken.
    pub fn correction(&self, now: Time, holdings: &Holdings, key: &Key, believed: f32) -> Option<Sighting> {
        let sighting = self.sighting(now, holdings, key);
        let is_proven = holdings.cache.get(key).is_some_and(|entry| now - entry.since >= SETTLING);
        let mistaken = sighting.owner != holdings.draft.here()
            || sighting.read_mostly
            || sighting.weight > 1.5 * believed + MARGIN
            || is_proven && sighting.weight < believed / 1.5;
        mistaken.then_some(sighting)
    }

    /// Notes that one of our objects is being lent, and says whether the borrower should keep it.
    pub fn should_give(
        &self,
        now: Time,
        holdings: &mut Holdings,
        post: &Post,
        (key, to): (&Key, CellId),
        why: Lending,
    ) -> bool {
        let bytes = holdings.size(key).unwrap_or(0);
        let heat = &mut holdings.cache.get_mut(key).expect("only what is in memory is lent").heat;
        let is_light = heat.weight(now) < HEAVY;
        let follows = why == Lending::Asked { follows: true };
        match why {
            Lending::Gift => return true,
            // A session moves only with its household.
            Lending::Carried if key.is_internal() => return false,
            Lending::Carried => {}
            Lending::Asked { .. } => {
                let in_a_row = heat.note_asked_loan(now, to);
                let is_habit = in_a_row >= if heat.weight(now) >= HOT { 2 } else { ASKED_IN_A_ROW };
                // It keeps being needed with something heavier over there.
                if heat.is_often(now, heat.churn_per_s) && is_habit && !post.is_congested(now, to) {
                    return true;
                }
            }
        }
        // A player with two sessions must not pull an object to and fro.
        let is_contested = heat.was_kept_within(now, SETTLING / 3) && heat.attended_at > heat.kept_at;
        if follows && is_light && (1..=PORTABLE_BYTES).contains(&bytes) && !is_contested {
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
        leads && (is_devoted || has_room(load_of(post, to), self.load.tasks_per_s, heat.uses_per_s(now)))
    }

    /// Whether the cell can take on a household of ours. Unless a heavy object draws it, the cell must not be
    /// busier than this one: players who meet at random meet most in the largest cell, and would all end up there.
    pub fn has_room_at(&self, post: &Post, cell: CellId, is_drawn: bool) -> bool {
        let (theirs, ours) = (load_of(post, cell), self.load.tasks_per_s);
        if is_drawn { has_room(theirs, ours, 0.0) } else { theirs < 1.1 * ours + LOAD_NOISE / 5.0 }
    }
}

fn load_of(post: &Post, cell: CellId) -> f32 {
    post.heard(cell).map_or(0.0, |(_, load)| load.tasks_per_s as f32)
}

/// Whether a cell with load `taker` should take an object from one with load `giver`.
fn has_room(taker: f32, giver: f32, uses_per_s: f32) -> bool {
    if heat::weight(uses_per_s) >= HEAVY {
        taker + uses_per_s < giver + LOAD_NOISE / 2.0
    } else {
        taker < 2.0 * giver + 8.0 * LOAD_NOISE
    }
}
