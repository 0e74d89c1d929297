//! What moves for good because of a task: its player's household to its anchor, or what it has used away from a full cell.
//!
//! A session and the objects that are named after its player are a *household*. They move together, rather than each finding
//! its own way, one wait at a time.

use std::time::Duration;

use rand::Rng;
use smallvec::SmallVec;
use unzoned_api::Key;
use unzoned_api::host::Access;

use super::anchors::{Shared, tag};
use super::packing::ROUND;
use super::{Gift, Placement, SETTLING, is_cold};
use crate::leader::Context;
use crate::leader::objects::heat::{HEAVY, HOT, Heat, Tag};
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

/// A task that has finished here.
#[derive(Clone, Copy)]
pub(crate) struct Finished<'a> {
    pub caller: &'a str,
    /// The first is its session or timer, whose use is counted elsewhere.
    pub touched: &'a [Need],
    /// How many tasks it stands for.
    pub count: u8,
    pub took: Duration,
}

type Used<'a> = SmallVec<[Shared<'a>; 4]>;

impl Placement {
    /// Returns where the task's timers should go, if what they work on is leaving.
    pub fn handle_task(
        &mut self,
        cx: &mut Context,
        mut objects: Usage,
        peers: &Peers,
        task: Finished,
        rng: &mut impl Rng,
    ) -> Option<CellId> {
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

        let placed = newborn.and_then(|key| Some((key, self.balance.shedding.place_new(rng)?)));
        placed.into_iter().for_each(|(key, to)| self.shed(cx, &mut objects, key, to));
        let shed = placed.or_else(|| self.shed_shared(cx, &mut objects, &used, task.took, rng));
        let follows = anchor.and_then(|anchor| match shed {
            Some((key, to)) if key == anchor.key => Some(to),
            _ => Some(anchor.owner).filter(|&to| to != here && self.balance.may_move_to(peers, to)),
        });
        let is_loose = lives_with.is_none() || self.balance.gives_all_away();
        let heat = objects.heat_mut(session).filter(|it| is_household && self.has_rested(now, it, HOUSEHOLD_RESTS));
        let to = heat.and_then(|heat| {
            let may_go = is_loose && self.balance.gives_load_away();
            follows.or_else(|| may_go.then(|| self.balance.take(heat.tasks_per_s(now), task.took, rng))?)
        });
        let Some(to) = to.filter(|&to| objects.draft.may_settle(to)) else { return shed.map(|(_, to)| to) };
        let household = self.leave(cx, &mut objects, session, task.caller);
        self.send_away(household, to);
        Some(to)
    }

    /// A task is setting out for another cell. Returns its household, if that should stay there.
    pub fn handle_departure(
        &mut self,
        cx: &mut Context,
        mut objects: Usage,
        peers: &Peers,
        (session, needs): (&Key, &[Need]),
        to: CellId,
    ) -> Vec<Key> {
        let (now, mut used, mut player) = (cx.now.time, Used::new(), None);
        for Need { key, access, own, .. } in needs.iter().filter(|need| !need.key.is_internal()) {
            let (at, is_written) = (self.locations.locate(now, &objects, key), *access == Access::Write);
            if *own {
                self.anchors.note_own(key);
                player = Some(key.name());
            } else if is_written || !at.read_mostly {
                used.push(Shared { key, owner: at.owner, weight: at.weight, is_written });
            }
        }
        let may_go = objects.draft.may_settle(to) && self.balance.may_move_to(peers, to);
        let Some(heat) = objects.heat_mut(session).filter(|_| session.kind() == SESSION_KIND) else {
            return Vec::new();
        };
        let is_drawn = self.anchors.note_task(&mut heat.habits, &used, 1).is_some_and(|it| it.owner == to);
        match may_go && (is_drawn || self.balance.is_emptying()) && self.has_rested(now, heat, HOUSEHOLD_RESTS) {
            true => self.leave(cx, &mut objects, session, player.unwrap_or_default()),
            false => Vec::new(),
        }
    }

    /// Counts the task's uses of its objects. Returns those that others may use too.
    fn note_uses<'a>(&mut self, cx: &Context, objects: &mut Usage, task: Finished<'a>) -> Used<'a> {
        let (now, here, session) = (cx.now.time, objects.here(), &task.touched[0].key);
        let lives_here = objects.cached(session).is_some();
        let user = if lives_here { here } else { self.locations.locate(now, objects, session).owner };
        let (mut used, mut hottest) = (Used::new(), None::<(&Key, f32)>);
        for Need { key, access, own, .. } in task.touched[1..].iter().filter(|need| !need.key.is_internal()) {
            let Some((owner, weight)) = objects.note_use(now, key, *access, task.count) else { continue };
            if *own {
                self.anchors.note_own(key);
            } else {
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
        let is_joint = used.iter().filter(|it| it.weight >= HEAVY).count() > 1;
        let mut crosses = objects.cached(&task.touched[0].key).is_none();
        for shared in used {
            let Some(heat) = objects.heat_mut(shared.key) else {
                crosses |= objects.borrowed(shared.key).is_some_and(|loan| !is_cold(cx, objects, loan));
                continue;
            };
            if is_free(heat, shared) {
                let own = tag(shared.key.as_str());
                let is_anchor = shared.weight >= HEAVY || own == centre;
                crosses |= centre != if is_anchor { own } else { heat.with } && heat.with != 0;
                heat.with = if is_anchor { own } else { centre };
            } else {
                crosses |= heat.with != centre;
            }
            if shared.weight >= HEAVY {
                heat.tied += (f32::from(is_joint) - heat.tied) / 32.0;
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
            && objects.cached(key).is_some_and(|it| {
                it.heat.with == 0 && it.heat.kept_at.is_none() && now - it.since < ROUND
            })
    }

    /// If load is to leave, sends the heaviest of these away, with those that are tied to it. Its followers go at their next use.
    fn shed_shared<'a>(
        &mut self,
        cx: &mut Context,
        objects: &mut Usage,
        used: &Used<'a>,
        took: Duration,
        rng: &mut impl Rng,
    ) -> Option<(&'a Key, CellId)> {
        if !self.balance.gives_load_away() {
            return None;
        }
        let (now, all_go) = (cx.now.time, self.balance.gives_all_away());
        let ours = used.iter().filter_map(|it| Some((it, &objects.cached(it.key)?.heat)));
        let ours = ours.filter(|(it, heat)| is_free(heat, it));
        let (heaviest, heat) = ours.clone().max_by(|a, b| a.0.weight.total_cmp(&b.0.weight))?;
        let is_tied = |it: &Shared, heat: &Heat| it.weight >= HEAVY && heat.tied >= TIED;
        let leaving = ours.filter(|(it, heat)| all_go || it.key == heaviest.key || is_tied(it, heat));
        let leaving = SmallVec::<[&Key; 2]>::from_iter(leaving.map(|(it, _)| it.key));
        let is_whole = all_go || !is_tied(heaviest, heat) || leaving.len() > 1;
        if !is_whole || !self.has_rested(now, heat, SETTLING) {
            return None;
        }
        let to = self.balance.take(heat.tasks_per_s(now) * self.anchors.retinue(heaviest.key), took, rng)?;
        leaving.into_iter().for_each(|key| self.shed(cx, objects, key, to));
        Some((heaviest.key, to))
    }

    fn shed(&mut self, cx: &mut Context, objects: &mut Usage, key: &Key, to: CellId) {
        cx.counters.count(Event::ObjectsShed);
        objects.heat_mut(key).expect("it is ours").kept_at = Some(cx.now.time);
        self.gifts.push(Gift { key: key.clone(), to, insists: true });
    }

    /// Whether it has neither come nor been sent away for so long. A cell that gives all away does not wait for that.
    fn has_rested(&self, now: Time, heat: &Heat, rest: Duration) -> bool {
        !heat.was_kept_within(now, if self.balance.gives_all_away() { ROUND } else { rest })
    }

    /// The session is about to move. Returns it and what goes along: its player's objects, but for the hot and the very large.
    fn leave(&self, cx: &mut Context, objects: &mut Usage, session: &Key, player: &str) -> Vec<Key> {
        let now = cx.now.time;
        cx.counters.count(Event::HouseholdsMoved);
        objects.heat_mut(session).expect("it lives here").kept_at = Some(now);
        let goes_along = |key: &Key| {
            let is_used = || objects.cached(key).is_some_and(|it| it.heat.attended_at.is_some());
            objects.size(key).is_some_and(|bytes| bytes <= cx.config.portable_bytes && (bytes > 0 || is_used()))
                && matches!(objects.tenure(key), Tenure::Owned | Tenure::Lent { .. })
                && objects.holders(key).is_empty()
                && objects.weight(now, key) < HOT
        };
        let belongings = self.anchors.own_kinds().iter().map(|kind| Key::new(kind, player));
        belongings.filter(goes_along).chain([session.clone()]).collect()
    }
}

/// A player's own object moves only with its household, unless it has become an attraction.
fn is_free(heat: &Heat, shared: &Shared) -> bool {
    heat.attended_at.is_none() || shared.weight >= HOT
}
