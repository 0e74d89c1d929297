//! What moves for good because of a task: its player's household to its anchor, or what it has used away from a full cell.
//!
//! A session and the objects that are named after its player are a *household*. They move together, rather than each finding
//! its own way, one wait at a time.

use std::time::Duration;

use rand::Rng;
use smallvec::SmallVec;
use smol_str::SmolStr;
use unzoned_api::Key;
use unzoned_api::host::Access;

use super::anchors::Shared;
use super::packing::ROUND;
use super::{Gift, Placement, SETTLING, Sighting, is_cold};
use crate::leader::Context;
use crate::leader::objects::heat::{HEAVY, HOT, Heat, Tag, tag};
use crate::leader::objects::{Objects, Usage};
use crate::leader::peers::Peers;
use crate::request::SESSION_KIND;
use crate::state::books::Tenure;
use crate::wire::errand::Need;
use crate::{CellId, Event, Time};

/// A household stays this long, so that a player on a border does not move it with every step.
const HOUSEHOLD_RESTS: Duration = Duration::from_millis(500);
/// Heavy objects that are needed together in this share of their uses are shed only together.
const TIED: f32 = 0.2;
const RECENT_TASKS: usize = 64;

/// A task that has finished here.
#[derive(Clone, Copy)]
pub(crate) struct Finished<'a> {
    pub caller: &'a str,
    /// The first is its session or timer, whose use is counted elsewhere.
    pub touched: &'a [Need],
    /// How many tasks it stands for.
    pub count: u8,
    pub took: Duration,
    /// Those that it has set or renewed, which go where its objects go.
    pub timers: &'a [Key],
}

/// What a task has used that could be shed. A full cell may finish hardly any more, so it must remember some.
#[derive(Debug)]
pub(super) struct Recent {
    /// With its player, if it lives here.
    session: Option<(Key, SmolStr)>,
    shared: SmallVec<[Key; 2]>,
    timers: Vec<Key>,
    took: Duration,
}

type Used<'a> = SmallVec<[Shared<'a>; 4]>;

impl Placement {
    pub fn handle_task(
        &mut self,
        cx: &mut Context,
        mut objects: Usage,
        peers: &Peers,
        task: Finished,
        rng: &mut impl Rng,
    ) {
        let (now, here, session) = (cx.now.time, objects.here(), &task.touched[0].key);
        self.balance.meter.note_tasks(task.count, task.took, cx.config.task_overhead);
        let used = self.note_uses(cx, &mut objects, task);
        let (mut anchor, mut lives_with) = (None, None);
        let heat = objects.heat_mut(session).filter(|_| session.kind() == SESSION_KIND);
        let is_household = heat.is_some();
        if let Some(Heat { habits, .. }) = heat {
            anchor = self.anchors.note_task(habits, &used, task.count);
            lives_with = self.anchors.anchor_of(habits);
        }
        let heaviest = used.iter().max_by(|a, b| a.weight.total_cmp(&b.weight));
        let centre = lives_with.unwrap_or_else(|| match heaviest.filter(|_| !is_household) {
            Some(heaviest) => tag(heaviest.key.as_str()),
            None => tag(session.as_str()),
        });
        let is_new = |it: &&Shared| it.is_written && self.is_new_anchor(now, &objects, it.key);
        let newborn = used.iter().find(is_new).map(|it| it.key);
        self.note_ties(cx, &mut objects, task, &used, centre);

        if let Some((key, to)) = newborn.and_then(|key| Some((key, self.balance.shedding.place_new(rng)?))) {
            self.shed(cx, &mut objects, [key.clone()], to);
        } else if let Some((key, home)) = heaviest.and_then(|it| self.stray(now, &objects, peers, it.key)) {
            self.shed(cx, &mut objects, [key], home);
        } else if let Some(Shared { owner: to, .. }) = anchor.filter(|it| it.owner != here)
            && self.may_follow(now, &objects, peers, session, to)
        {
            let household = self.leave(cx, &mut objects, session, task.caller);
            self.send_away(household.into_iter().chain(task.timers.iter().cloned()), to);
        }
        if self.recent.len() == RECENT_TASKS {
            self.recent.pop_front();
        }
        self.recent.push_back(Recent {
            session: is_household.then(|| (session.clone(), task.caller.into())),
            shared: used.iter().filter(|it| it.owner == here).map(|it| it.key.clone()).collect(),
            timers: task.timers.to_vec(),
            took: task.took,
        });
        self.shed_recent(cx, &mut objects, rng);
    }

    /// If load is to leave, sends away what the latest tasks have used. Other households follow their anchors at the next use.
    pub(super) fn shed_recent(&mut self, cx: &mut Context, objects: &mut Usage, rng: &mut impl Rng) {
        if !self.balance.gives_load_away() {
            return;
        }
        let (now, mut recent) = (cx.now.time, std::mem::take(&mut self.recent));
        let mut gone = SmallVec::<[(Tag, CellId); 4]>::new();
        for task in recent.iter_mut().rev() {
            let Some((keys, to)) = self.pick_shared(now, objects, task, rng) else { continue };
            gone.extend(keys.iter().map(|key| (tag(key.as_str()), to)));
            self.shed(cx, objects, keys, to);
            self.send_away(task.timers.drain(..), to);
        }
        for Recent { session, timers, took, .. } in recent.drain(..).rev() {
            let Some((session, player)) = session else { continue };
            let Some(heat) = objects.cached(&session).map(|it| &it.heat) else { continue };
            let to = match self.anchors.anchor_of(&heat.habits) {
                _ if !self.has_rested(now, heat, HOUSEHOLD_RESTS) => None,
                Some(anchor) if !self.balance.gives_all_away() => {
                    let follows = gone.iter().find(|it| it.0 == anchor).map(|it| it.1);
                    follows.or_else(|| {
                        let must_go = self.balance.shedding.is_drowning();
                        must_go.then(|| self.balance.take(heat.tasks_per_s(now), took, rng))?
                    })
                }
                None if !self.is_hurried() && self.anchors.expects_anchor(&heat.habits) => None,
                _ => self.balance.take(heat.tasks_per_s(now), took, rng),
            };
            if let Some(to) = to.filter(|&to| objects.draft.may_settle(to)) {
                let household = self.leave(cx, objects, &session, &player).into_iter().chain(timers);
                self.gifts.extend(household.map(|key| Gift { key, to, insists: true }));
            }
        }
        self.recent = recent;
    }

    /// A task is setting out for another cell. Returns its household, if that should stay there.
    pub fn handle_departure(
        &mut self,
        cx: &mut Context,
        mut objects: Usage,
        peers: &Peers,
        (session, needs, sightings): (&Key, &[Need], &[Sighting]),
        to: CellId,
    ) -> Vec<Key> {
        let (now, mut used, mut player) = (cx.now.time, Used::new(), None);
        for (Need { key, access, own, .. }, seen) in
            needs.iter().zip(sightings).filter(|it| !it.0.key.is_internal())
        {
            let (at, is_written) = (seen.location, *access == Access::Write);
            if *own {
                player = Some(key.name());
            } else if is_written || !at.read_mostly {
                used.push(Shared { key, owner: at.owner, weight: at.weight, is_written });
            }
        }
        let Some(heat) = objects.heat_mut(session).filter(|_| session.kind() == SESSION_KIND) else {
            return Vec::new();
        };
        let is_drawn = self.anchors.note_task(&mut heat.habits, &used, 1).is_some_and(|it| it.owner == to);
        match (is_drawn || self.balance.is_emptying()) && self.may_follow(now, &objects, peers, session, to) {
            true => self.leave(cx, &mut objects, session, player.unwrap_or_default()),
            false => Vec::new(),
        }
    }

    /// An anchor's cell takes its households however busy it is, since they would cost it more as visitors.
    fn may_follow(&self, now: Time, objects: &Objects, peers: &Peers, session: &Key, to: CellId) -> bool {
        objects.cached(session).is_some_and(|it| self.has_rested(now, &it.heat, HOUSEHOLD_RESTS))
            && objects.draft.may_settle(to)
            && self.balance.may_move_to(now, peers, to)
    }

    /// Counts the task's uses of its objects. Returns those that others may use too.
    fn note_uses<'a>(&mut self, cx: &Context, objects: &mut Usage, task: Finished<'a>) -> Used<'a> {
        let (now, here, session) = (cx.now.time, objects.here(), &task.touched[0].key);
        let lives_here = objects.cached(session).is_some();
        let user = if lives_here { here } else { self.locations.locate(now, objects, session).owner };
        let (mut used, mut hottest) = (Used::new(), None::<(&Key, f32)>);
        for Need { key, access, own, .. } in task.touched[1..].iter().filter(|need| !need.key.is_internal()) {
            let Some((owner, weight)) = objects.note_use(now, key, *access, task.count) else { continue };
            if !own {
                used.push(Shared { key, owner, weight, is_written: *access == Access::Write });
            }
            let Some(heat) = objects.heat_mut(key) else { continue };
            if hottest.map_or_else(|| heat.draw(now) >= HEAVY, |(_, most)| weight >= most) {
                hottest = Some((key, weight));
            }
            if weight >= HEAVY && !self.heavy.contains(key) {
                self.heavy.insert(key.clone());
            }
            heat.note_user(user);
            heat.attended_at = if *own && lives_here { Some(now) } else { heat.attended_at };
        }
        hottest.into_iter().for_each(|hottest| self.note_trail(cx, objects, hottest, &task.touched[1..]));
        used
    }

    /// Notes what would be torn apart if each anchor had a cell of its own. The task's own is `centre`.
    fn note_ties(&mut self, cx: &Context, objects: &mut Usage, task: Finished, used: &Used, centre: Tag) {
        let (now, count) = (cx.now.time, f32::from(task.count));
        // A player who moves on ties no two anchors together, so they count as one.
        let is_place = |it: &&Shared| it.weight < HOT && self.anchors.draws_players(it.key);
        let heavy = || used.iter().filter(|it| it.weight >= HEAVY);
        let is_joint = heavy().count() - heavy().filter(is_place).count().saturating_sub(1) > 1;
        let mut crosses = objects.cached(&task.touched[0].key).is_none();
        for shared in used {
            let Some(heat) = objects.heat_mut(shared.key) else {
                crosses |= objects.borrowed(shared.key).is_some_and(|loan| !is_cold(cx, objects, loan));
                continue;
            };
            // A busy cell sees too few of each player's tasks to know who is at which anchor. They are taken to keep to theirs.
            let is_near = self.anchors.draws_players(shared.key) || self.anchors.holds_in_place(shared.key);
            let mut is_apart = heat.with != centre;
            if is_free(heat, shared.weight) {
                let own = tag(shared.key.as_str());
                let is_anchor = shared.weight >= HEAVY || own == centre;
                is_apart = centre != if is_anchor { own } else { heat.with } && heat.with != 0;
                heat.with = if is_anchor { own } else { centre };
            }
            crosses |= is_apart && !is_near;
            if shared.weight >= HEAVY {
                heat.tied += (f32::from(is_joint) - heat.tied) * count / (count + 31.0);
                self.balance.note_anchor(heat.tasks_per_s(now) * self.anchors.retinue(shared.key));
            }
        }
        for need in task.touched.iter().take(1).chain(task.touched.iter().filter(|need| need.own)) {
            objects.heat_mut(&need.key).into_iter().for_each(|heat| heat.with = centre);
        }
        self.balance.meter.crossings.add(if crosses { count } else { 0.0 });
    }

    /// One that has just been made would otherwise draw its players to wherever that happened, as to a lobby's cell.
    fn is_new_anchor(&self, now: Time, objects: &Objects, key: &Key) -> bool {
        key.name().starts_with('~')
            && self.anchors.is_of_anchor_kind(key)
            && objects
                .cached(key)
                .is_some_and(|it| it.heat.with == 0 && it.heat.kept_at.is_none() && now - it.since < ROUND)
    }

    /// The object and its home, if it was drawn here while cells rested, and none does now. Homes are spread evenly, and are
    /// where every cell looks first.
    fn stray(&self, now: Time, objects: &Objects, peers: &Peers, key: &Key) -> Option<(Key, CellId)> {
        let heat = &objects.cached(key)?.heat;
        heat.kept_at.filter(|&at| self.balance.packing.has_spread_since(at))?;
        let home = objects.draft.home(key);
        let goes = home != objects.here()
            && !self.anchors.belongings.includes(key)
            && objects.draft.may_settle(home)
            && peers.heard(home).is_some_and(|(at, load)| now - at < SETTLING && !load.stuck)
            && !peers.is_quiet(now, home)
            && self.balance.may_move_to(now, peers, home)
            && !self.balance.is_fuller(peers, home);
        goes.then(|| (key.clone(), home))
    }

    /// The heaviest of the task's objects, with those that are tied to it, and where they should go.
    fn pick_shared(
        &mut self,
        now: Time,
        objects: &Objects,
        task: &Recent,
        rng: &mut impl Rng,
    ) -> Option<(SmallVec<[Key; 2]>, CellId)> {
        let all_go = self.balance.gives_all_away();
        let ours = task.shared.iter().filter_map(|key| Some((key, &objects.cached(key)?.heat)));
        // What has been used only once, as by a bulk load, may never be needed by a cell that works.
        let ours = ours.filter(|(_, heat)| !all_go || heat.is_in_use(now));
        // Few tasks are looked at, so an object may well be with its player though that has not been seen.
        let is_loose = |key, weight| self.is_hurried() || weight >= HOT || !self.anchors.holds_in_place(key);
        let ours =
            ours.filter(|(key, heat)| is_free(heat, heat.weight(now)) && is_loose(key, heat.weight(now)));
        let (heaviest, heat) = ours.clone().max_by(|a, b| a.1.weight(now).total_cmp(&b.1.weight(now)))?;
        let is_tied = |heat: &Heat| heat.tied >= TIED && heat.weight(now) >= HEAVY;
        let leaving = ours.filter(|&(key, heat)| all_go || key == heaviest || is_tied(heat));
        let leaving = SmallVec::from_iter(leaving.map(|(key, _)| key.clone()));
        let is_whole = all_go || !is_tied(heat) || leaving.len() > 1;
        if !is_whole || !self.has_rested(now, heat, SETTLING) {
            return None;
        }
        let tasks_per_s = heat.tasks_per_s(now) * self.anchors.retinue(heaviest);
        Some((leaving, self.balance.take(tasks_per_s, task.took, rng)?))
    }

    fn shed(
        &mut self,
        cx: &mut Context,
        objects: &mut Usage,
        keys: impl IntoIterator<Item = Key>,
        to: CellId,
    ) {
        for key in keys {
            cx.counters.count(Event::ObjectsShed);
            objects.heat_mut(&key).expect("it is ours").kept_at = Some(cx.now.time);
            self.gifts.push(Gift { key, to, insists: true });
        }
    }

    /// Whether it has neither come nor been sent away for so long. A cell that gives all away does not wait for that,
    /// and nor does what it drew in before more cells were called on.
    fn has_rested(&self, now: Time, heat: &Heat, rest: Duration) -> bool {
        let rest = rest.min(self.balance.packing.unchanged_for(now).max(ROUND));
        !heat.was_kept_within(now, if self.is_hurried() { ROUND } else { rest })
    }

    fn is_hurried(&self) -> bool {
        self.balance.gives_all_away() || self.balance.shedding.is_drowning()
    }

    /// The session is about to move. Returns it and what goes along: its player's objects, but for the hot and the very large.
    fn leave(&self, cx: &mut Context, objects: &mut Usage, session: &Key, player: &str) -> Vec<Key> {
        let now = cx.now.time;
        cx.counters.count(Event::HouseholdsMoved);
        objects.heat_mut(session).expect("it lives here").kept_at = Some(now);
        let goes_along = |key: &Key| {
            let is_used = || objects.cached(key).is_some_and(|it| it.heat.attended_at.is_some());
            objects
                .size(key)
                .is_some_and(|bytes| bytes <= cx.config.portable_bytes && (bytes > 0 || is_used()))
                && matches!(objects.tenure(key), Tenure::Owned | Tenure::Lent { .. })
                && objects.holders(key).is_empty()
                && objects.weight(now, key) < HOT
        };
        let belongings = self.anchors.belongings.kinds().map(|kind| Key::new(kind, player));
        belongings.filter(goes_along).chain([session.clone()]).collect()
    }
}

/// A player's own object moves only with its household, unless it has become an attraction.
fn is_free(heat: &Heat, weight: f32) -> bool {
    heat.attended_at.is_none() || weight >= HOT
}
