//! The location cache: where other cells' objects were last seen, and so where a task should run.
//!
//! The light side travels: a task runs in the cell that holds the most weight of what it needs.

use smallvec::SmallVec;
use unzoned_api::Key;
use unzoned_api::host::{Access, SaltedMap};

use super::SETTLING;
use crate::leader::objects::heat::HOT;
use crate::leader::objects::{Entry, Objects};
use crate::state::books::Tenure;
use crate::wire::errand::Need;
use crate::wire::mail::Location;
use crate::{CellId, Time};

/// How many locations are remembered: between this many and twice that.
const LOCATIONS: usize = 1 << 16;
/// Another cell must hold this much more weight for a task to go there.
pub(crate) const MARGIN: f32 = 0.5;

#[derive(Debug, Default)]
pub(crate) struct Locations {
    newer: SaltedMap<Key, Location>,
    older: SaltedMap<Key, Location>,
}

/// What this cell knows or believes of one of a job's needs. Each is looked up once, for all that decides on the job.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sighting {
    pub tenure: Tenure,
    pub is_cached: bool,
    /// A task could use it now, but for reservations.
    pub is_at_hand: bool,
    pub location: Location,
}

/// Where a task's needs are.
#[derive(Debug)]
pub(crate) struct Reckoning {
    pub weight_here: f32,
    /// The cell that holds clearly more, with the heaviest need there and its weight.
    pub better: Option<(CellId, Key, f32)>,
    pub needs_other_cells: bool,
}

impl Locations {
    pub fn note(&mut self, key: Key, location: Location) {
        if self.newer.len() >= LOCATIONS {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
        }
        self.newer.insert(key, location);
    }

    pub fn forget(&mut self, key: &Key) {
        self.newer.remove(key);
        self.older.remove(key);
    }

    pub fn forget_cells(&mut self, is_void: impl Fn(CellId) -> bool) {
        self.newer.retain(|_, location| !is_void(location.owner));
        self.older.retain(|_, location| !is_void(location.owner));
    }

    /// What this cell knows or believes of an object.
    pub fn locate(&self, now: Time, objects: &Objects, key: &Key) -> Location {
        let cached = objects.cached(key);
        self.locate_by(now, objects, key, (objects.tenure_of(key, cached), cached))
    }

    pub fn sight(&self, now: Time, objects: &Objects, Need { key, access, .. }: &Need) -> Sighting {
        let cached = objects.cached(key);
        let tenure = objects.tenure_of(key, cached);
        let may_be_at_hand = *access == Access::Read || !matches!(tenure, Tenure::Elsewhere { .. });
        Sighting {
            tenure,
            is_cached: cached.is_some(),
            is_at_hand: may_be_at_hand && objects.get_of(key, cached, *access).is_some(),
            location: self.locate_by(now, objects, key, (tenure, cached)),
        }
    }

    #[inline]
    fn locate_by(
        &self,
        now: Time,
        objects: &Objects,
        key: &Key,
        (tenure, cached): (Tenure, Option<&Entry>),
    ) -> Location {
        let (draft, here) = (&objects.draft, objects.draft.here());
        let unseen = |owner| Location { owner, weight: 1.0, read_mostly: false };
        let seen = || self.newer.get(key).or_else(|| self.older.get(key)).copied();
        match tenure {
            Tenure::Owned | Tenure::Lent { .. } => Location {
                owner: here,
                weight: cached.map_or(1.0, |entry| entry.heat.draw(now)),
                read_mostly: cached.is_some_and(|entry| entry.heat.is_read_mostly()),
            },
            Tenure::Borrowed { from, .. } => Location { weight: objects.weight(now, key), ..unseen(from) },
            Tenure::Elsewhere { owner: Some(owner) } if owner != here => {
                Location { owner, ..seen().unwrap_or(unseen(owner)) }
            }
            Tenure::Elsewhere { .. } => {
                seen().filter(|seen| seen.owner != here).unwrap_or_else(|| unseen(draft.home(key)))
            }
        }
    }

    /// Whom to ask for an object that is not ours. Unless `by_guess`, only what is certain to lead to it.
    pub fn whom_to_ask(&self, now: Time, objects: &Objects, key: &Key, by_guess: bool) -> CellId {
        match objects.tenure(key) {
            Tenure::Elsewhere { owner: None } if !by_guess => objects.draft.home(key),
            tenure => self.locate_by(now, objects, key, (tenure, None)).owner,
        }
    }

    /// Unless the task `has_travelled`, a session and its objects that an earlier task brought count at their home.
    pub fn reckon(
        objects: &Objects,
        needs: &[Need],
        sightings: &[Sighting],
        has_travelled: bool,
    ) -> Reckoning {
        let here = objects.draft.here();
        let (mut weight_here, mut needs_other_cells) = (0.0, false);
        let mut others: SmallVec<[(CellId, f32, &Key, f32); 4]> = SmallVec::new();
        for (Need { key, access, own, .. }, sighting) in needs.iter().zip(sightings) {
            let Sighting { tenure, is_at_hand: at_hand, location, .. } = *sighting;
            let Location { owner, weight, read_mostly } = location;
            // The player's own objects go where the session goes, so they hold a task back less than others do.
            let weight = if *own { weight / 2.0 } else { weight };
            needs_other_cells |= !at_hand && (tenure != Tenure::Owned || !objects.holders(key).is_empty());
            if *access == Access::Read
                && (read_mostly || at_hand && matches!(tenure, Tenure::Elsewhere { .. }))
            {
                continue;
            }
            // A hot loan is soon recalled. If it drew its fellows after it, they would be passed round and round.
            if owner == here || at_hand && weight < HOT && (has_travelled || !(*own || key.is_internal())) {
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
    pub fn correction(&self, now: Time, objects: &Objects, key: &Key, believed: f32) -> Option<Location> {
        let location = self.locate(now, objects, key);
        let is_proven = objects.cached(key).is_some_and(|entry| now - entry.since >= SETTLING);
        let mistaken = location.owner != objects.draft.here()
            || location.read_mostly
            || location.weight > 1.5 * believed + MARGIN
            || is_proven && location.weight < believed / 1.5;
        mistaken.then_some(location)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::leader::testing::{B, Bench, x};

    #[test]
    fn a_task_is_drawn_by_a_heavy_object_unless_it_could_have_a_copy() {
        let (Bench { cx, objects, .. }, far) = (Bench::owner("value"), Key::from("far/~2000.1"));
        let drawn_to = |weight, read_mostly| {
            let mut locations = Locations::default();
            locations.note(far.clone(), Location { owner: B, weight, read_mostly });
            let needs = [Need::sure(&x(), Access::Write), Need::sure(&far, Access::Read)];
            let sightings = needs.each_ref().map(|need| locations.sight(cx.now.time, &objects, need));
            Locations::reckon(&objects, &needs, &sightings, false).better.map(|(cell, ..)| cell)
        };
        assert_eq!([drawn_to(1.0, false), drawn_to(5.0, false), drawn_to(5.0, true)], [None, Some(B), None]);
    }
}
