//! The tiles that a gateway follows, each decoded once for all the eyes that see into it.
//!
//! Neighbouring tiles come at different ages, so a member that crosses between them may be in both for a moment, or in
//! neither. Of two copies, the one with fewer hops is *outdated*. One that has gone *lingers*, until each neighbour to
//! which it may have gone has caught up with that crossing.
//!
//! A recovery can take hops and crossings back. So they say nothing of a tile that was asked for after they came.

use std::collections::BTreeSet;
use std::ops::Range;

use smol_str::SmolStr;
use unzoned_api::Bytes;
use unzoned_api::host::SaltedMap;
use unzoned_api::space::tile::{self, Crossings, Figure, Square};
use unzoned_wire::feed::{Lens, Round, SubscriptionId, Update};

use crate::context::Context;
use crate::feeds::Feeds;
use crate::sources::stored_after;

#[derive(Default)]
pub(super) struct Tiles {
    ids: SaltedMap<(SmolStr, Square), SubscriptionId>,
    all: SaltedMap<SubscriptionId, Tile>,
}

/// When a tile was read: after the orders of the first round were sent, and before those of the second.
pub(super) type Date = Range<Round>;

struct Tile {
    place: (SmolStr, Square),
    stored: Bytes,
    /// That of the last update.
    round: Option<Round>,
    /// The first round that is newer than the last update.
    came_before: Round,
    /// By id, each with the round until which it is outdated.
    figures: Vec<(Figure, Round)>,
    /// With the counts that the neighbours must reach. The date spans its last sighting and its going.
    lingering: Vec<(Figure, Crossings, Date)>,
    crossings: Crossings,
    /// By the subscriptions to their eyes.
    watchers: BTreeSet<SubscriptionId>,
}

impl Tiles {
    /// The tile will come in the round `needs` or a later one, unless it has.
    pub fn join(
        &mut self,
        (watcher, needs): (SubscriptionId, Round),
        place: (SmolStr, Square),
        feeds: &mut Feeds,
        context: &Context,
    ) -> SubscriptionId {
        let id = *self.ids.entry(place.clone()).or_insert_with(|| {
            let key = place.1.key(&place.0);
            let home = context.cells.layout().home(&key);
            feeds.subscribe(key, Lens::Stored, home)
        });
        let (stored, round, came_before, figures, lingering, crossings, watchers) = Default::default();
        let new = || Tile { place, stored, round, came_before, figures, lingering, crossings, watchers };
        let tile = self.all.entry(id).or_insert_with(new);
        if tile.watchers.insert(watcher) && tile.round < Some(needs) {
            feeds.refresh(id);
        }
        id
    }

    /// Returns the watchers for whom that is news.
    pub fn leave(
        &mut self,
        watcher: SubscriptionId,
        id: SubscriptionId,
        feeds: &mut Feeds,
    ) -> Vec<SubscriptionId> {
        let tile = self.tile(id);
        tile.watchers.remove(&watcher);
        if !tile.watchers.is_empty() {
            return Vec::new();
        }
        let Tile { place, .. } = self.all.remove(&id).expect("it was just seen");
        self.ids.remove(&place);
        feeds.cancel(id);
        self.settle(self.neighbours(&place), Vec::new())
    }

    pub fn has(&self, id: SubscriptionId) -> bool {
        self.all.contains_key(&id)
    }

    /// What is in the tile, once that has come in the round `needs` or a later one.
    pub fn figures(&self, id: SubscriptionId, needs: Round) -> Option<impl Iterator<Item = &Figure>> {
        let Tile { figures, lingering, round, .. } = &self.all[&id];
        let current = figures.iter().filter_map(|(figure, from)| (Some(*from) <= *round).then_some(figure));
        let lingering =
            lingering.iter().filter_map(move |(figure, _, date)| (date.start >= needs).then_some(figure));
        (*round >= Some(needs)).then(|| current.chain(lingering))
    }

    /// Of a figure that one of these tiles has.
    pub fn date_of(&self, ids: &[SubscriptionId], figure: &Figure) -> Date {
        let mut dates = ids.iter().map(|id| &self.all[id]).filter_map(|tile| {
            let place =
                tile.figures.binary_search_by_key(&(figure.id, figure.hops), |(it, _)| (it.id, it.hops));
            if place.is_ok() {
                return Some(tile.round?..tile.came_before);
            }
            let lingering =
                tile.lingering.iter().find(|(it, ..)| (it.id, it.hops) == (figure.id, figure.hops));
            lingering.map(|(.., date)| date.clone())
        });
        dates.next().unwrap_or_default()
    }

    /// Returns the watchers for whom there may be news. `None` if the update cannot be read.
    pub fn handle_update(
        &mut self,
        Update { id, round, content }: Update,
        next_round: Round,
    ) -> Option<Vec<SubscriptionId>> {
        let tile = self.tile(id);
        tile.stored = stored_after(content, &tile.stored)?;
        tile.came_before = next_round;
        let arrivals = tile.decode()?;
        tile.round = Some(round);
        let (neighbours, mut changed) = (self.neighbours(&self.all[&id].place), vec![id]);
        for (place, member, hops) in arrivals {
            for other in neighbours.into_iter().flatten().filter(|&other| other != id) {
                match self.tile(other).outdate(member, hops, next_round) {
                    Some(true) if !changed.contains(&other) => changed.push(other),
                    Some(false) => {
                        self.tile(id).figures[place].1 =
                            self.all[&other].came_before.max(self.all[&id].figures[place].1)
                    }
                    _ => {}
                }
            }
        }
        Some(self.settle(neighbours, changed))
    }

    /// Drops what need not linger in these tiles. Returns the watchers of those that changed, by that or before.
    fn settle(
        &mut self,
        ids: [Option<SubscriptionId>; 9],
        mut changed: Vec<SubscriptionId>,
    ) -> Vec<SubscriptionId> {
        for id in ids.into_iter().flatten() {
            let before = self.all[&id].lingering.len();
            if before == 0 {
                continue;
            }
            let neighbours = self.neighbours(&self.all[&id].place);
            let reached: [_; 9] = std::array::from_fn(|side| {
                let known = &self.all[&neighbours[side]?];
                Some((known.round?, known.crossings[8 - side]))
            });
            let lingering = &mut self.tile(id).lingering;
            lingering.retain(|(_, awaited, date)| {
                (0..9).any(|side| {
                    reached[side].is_some_and(|(round, has)| round < date.end && has < awaited[side])
                })
            });
            if lingering.len() < before && !changed.contains(&id) {
                changed.push(id);
            }
        }
        changed.iter().flat_map(|id| &self.all[id].watchers).copied().collect()
    }

    fn neighbours(&self, (space, square): &(SmolStr, Square)) -> [Option<SubscriptionId>; 9] {
        square.neighbours().map(|square| self.ids.get(&(space.clone(), square)).copied())
    }

    fn tile(&mut self, id: SubscriptionId) -> &mut Tile {
        self.all.get_mut(&id).expect("an id goes with its tile")
    }
}

impl Tile {
    /// Catches up with `stored`. Returns the place, the id and the hops of each member that has arrived.
    fn decode(&mut self) -> Option<Vec<(usize, u64, u64)>> {
        let new = if self.stored.is_empty() { tile::Tile::default() } else { tile::decode(&self.stored)? };
        let figures = new.figures(self.figures.iter().map(|(figure, _)| figure)).ok()?;
        let earlier = std::mem::replace(&mut self.crossings, new.crossings());
        let awaited =
            std::array::from_fn(|n| if earlier[n] < self.crossings[n] { self.crossings[n] } else { 0 });
        let mut before =
            std::mem::replace(&mut self.figures, Vec::with_capacity(figures.len())).into_iter().peekable();
        let (mut arrivals, mut gone) = (Vec::new(), Vec::new());
        for figure in figures {
            let name = (figure.id, figure.hops);
            gone.extend(std::iter::from_fn(|| before.next_if(|(it, _)| (it.id, it.hops) < name)));
            let was_outdated = before.next_if(|(it, _)| (it.id, it.hops) == name).map(|it| it.1);
            arrivals.extend(was_outdated.is_none().then_some((self.figures.len(), name.0, name.1)));
            self.figures.push((figure, was_outdated.unwrap_or_default()));
        }
        let gone = gone.into_iter().chain(before).filter(|(_, from)| Some(*from) <= self.round);
        let date = self.round.unwrap_or_default()..self.came_before;
        self.lingering.extend(gone.map(|(figure, _)| (figure, awaited, date.clone())));
        self.lingering.retain(|(it, ..)| self.figures.binary_search_by_key(&it.id, |(it, _)| it.id).is_err());
        Some(arrivals)
    }

    /// A neighbour has the member with these hops. If this tile has it too, says whether its own copy is the older.
    fn outdate(&mut self, id: u64, hops: u64, until: Round) -> Option<bool> {
        if let Some(place) = self.lingering.iter().position(|(it, ..)| it.id == id) {
            let is_older = self.lingering[place].0.hops < hops;
            is_older.then(|| self.lingering.swap_remove(place));
            return Some(is_older);
        }
        let place = self.figures.binary_search_by_key(&id, |(it, _)| it.id).ok()?;
        let (figure, outdated_until) = &mut self.figures[place];
        if figure.hops < hops {
            *outdated_until = until;
        }
        Some(figure.hops < hops)
    }
}
