//! The tiles that a gateway follows, each decoded once for all the eyes that see into it.
//!
//! Neighbouring tiles come at different ages, so a member that crosses between them may be in both for a moment, or in
//! neither. Of two copies, the one with fewer hops is *outdated*. One that has gone *lingers*, until each neighbour to
//! which it may have gone has caught up with that crossing.

use std::collections::BTreeSet;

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

struct Tile {
    place: (SmolStr, Square),
    stored: Bytes,
    /// That of the last update.
    round: Option<Round>,
    /// By id, each with whether it is outdated.
    figures: Vec<(Figure, bool)>,
    /// With the counts that the neighbours must reach, and the round in which it was last there.
    lingering: Vec<(Figure, Crossings, Option<Round>)>,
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
        let (stored, round, figures, lingering, crossings, watchers) = Default::default();
        let new = || Tile { place, stored, round, figures, lingering, crossings, watchers };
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
        let current = figures.iter().filter_map(|(figure, is_outdated)| (!is_outdated).then_some(figure));
        let lingering =
            lingering.iter().filter_map(move |(figure, _, round)| (*round >= Some(needs)).then_some(figure));
        (*round >= Some(needs)).then(|| current.chain(lingering))
    }

    /// Returns the watchers for whom there may be news. `None` if the update cannot be read.
    pub fn handle_update(&mut self, Update { id, round, content }: Update) -> Option<Vec<SubscriptionId>> {
        let tile = self.tile(id);
        tile.stored = stored_after(content, &tile.stored)?;
        let arrivals = tile.decode()?;
        tile.round = Some(round);
        let (neighbours, mut changed) = (self.neighbours(&self.all[&id].place), vec![id]);
        for (place, member, hops) in arrivals {
            for other in neighbours.into_iter().flatten().filter(|&other| other != id) {
                match self.tile(other).outdate(member, hops) {
                    Some(true) if !changed.contains(&other) => changed.push(other),
                    Some(false) => self.tile(id).figures[place].1 = true,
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
            let reached: Crossings = std::array::from_fn(|side| {
                let known = neighbours[side].map(|it| &self.all[&it]).filter(|it| it.round.is_some());
                known.map_or(u64::MAX, |it| it.crossings[8 - side])
            });
            let lingering = &mut self.tile(id).lingering;
            lingering.retain(|(_, awaited, _)| reached.iter().zip(awaited).any(|(has, must)| has < must));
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
            self.figures.push((figure, was_outdated == Some(true)));
        }
        let gone = gone.into_iter().chain(before).filter(|(_, is_outdated)| !is_outdated);
        self.lingering.extend(gone.map(|(figure, _)| (figure, awaited, self.round)));
        self.lingering.retain(|(it, ..)| self.figures.binary_search_by_key(&it.id, |(it, _)| it.id).is_err());
        Some(arrivals)
    }

    /// A neighbour has the member with these hops. If this tile has it too, says whether its own copy is the older.
    fn outdate(&mut self, id: u64, hops: u64) -> Option<bool> {
        if let Some(place) = self.lingering.iter().position(|(it, ..)| it.id == id) {
            let is_older = self.lingering[place].0.hops < hops;
            is_older.then(|| self.lingering.swap_remove(place));
            return Some(is_older);
        }
        let place = self.figures.binary_search_by_key(&id, |(it, _)| it.id).ok()?;
        let (figure, is_outdated) = &mut self.figures[place];
        *is_outdated |= figure.hops < hops;
        Some(figure.hops < hops)
    }
}
