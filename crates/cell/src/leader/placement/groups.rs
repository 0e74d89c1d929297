//! Sorts a cell's objects into groups that are used together, so that it can be split along the weakest ties.
//!
//! A heavy object founds a group. A session votes for the group of the heaviest object that each task shares, its
//! player's objects go with it, and other light objects vote for the groups of their users. A founder that is often
//! needed with another joins that one's group. That is label propagation, by much the same votes that move objects between cells. So the tasks that cross groups foretell
//! those that would cross cells.

use std::time::Duration;

use smallvec::SmallVec;
use unzoned_api::Key;

use super::SETTLING;
use super::household::SHARED;
use super::load::Rate;
use crate::leader::objects::Usage;
use crate::leader::objects::heat::{Group, HEAVY, HOT, Heat, Tie};
use crate::request::SESSION_KIND;
use crate::{CellId, Time};

/// Half are for heavy objects. Each half is dealt out in turn, and then shared.
const GROUPS: usize = 1024;
const MAX_LEAD: u8 = 6;
/// A task that needs another founder is worth this many that do not, so a fifth of an object's uses can bind it.
const JOINT_VOTES: u8 = 4;
const LEAD_TO_JOIN: u8 = 4 * JOINT_VOTES;
/// A founder stays one until it has lost this much of the weight that made it one.
const FADED: f32 = 0.7;
/// A group with no founder and so many tasks a second has grown by chance, as when one session has made all its members.
/// It is dealt out afresh. If its ties are real, they then show as crossings.
const OVERGROWN_PER_S: f32 = 200.0;
/// A member leaves at its next task. One that is idle for longer finds its own way.
const LEAVES_FOR: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(crate) struct Groups {
    all: Vec<Record>,
    /// How many have been dealt to loose sessions, and to founders.
    dealt: [usize; 2],
}

#[derive(Debug, Default)]
struct Record {
    tasks: Rate,
    /// When a founder of it was last used.
    founder_at: Option<Time>,
    /// Its founder has just come.
    settles_until: Time,
    leaves: Option<(CellId, Time)>,
}

/// One of the cell's own objects, as a task used it.
pub(super) struct Used<'a> {
    pub key: &'a Key,
    pub weight: f32,
    /// It is named after the caller.
    pub own: bool,
}

/// What a task has shown.
pub(super) struct Verdict {
    /// Of its session or timer, if that lives here.
    pub group: Option<Group>,
    pub crosses: bool,
}

impl Default for Groups {
    fn default() -> Groups {
        Groups { all: (0..GROUPS).map(|_| Record::default()).collect(), dealt: [0; 2] }
    }
}

impl Groups {
    pub(super) fn note_task(
        &mut self,
        now: Time,
        objects: &mut Usage,
        anchor: &Key,
        used: &[Used],
        count: u8,
    ) -> Verdict {
        let mut founders = SmallVec::<[(&Key, Group, f32); 4]>::new();
        let mut drawn: Option<(Group, f32)> = None;
        for &Used { key, weight, own } in used {
            let heat = objects.heat_mut(key).expect("it is ours");
            self.found_if_heavy(now, heat, weight);
            let Some(group) = group_of(heat.tie) else { continue };
            if heat.tie.founded.is_some() {
                founders.push((key, group, weight));
                self.record(group).founder_at = Some(now);
            }
            if (heat.tie.founded.is_some() || !own)
                && self.is_sound(now, group)
                && drawn.is_none_or(|(_, most)| weight > most)
            {
                drawn = Some((group, weight));
            }
        }
        // A timer that has used nothing leaves nothing behind that could move.
        if used.is_empty() && anchor.kind() != SESSION_KIND && objects.cached(anchor).is_some() {
            return Verdict { group: None, crosses: false };
        }
        let group = objects.heat_mut(anchor).map(|Heat { tie, .. }| match (drawn, group_of(*tie)) {
            (Some((group, weight)), _) => vote(tie, group, if weight >= SHARED { 2 } else { 1 }, MAX_LEAD),
            (None, Some(group)) if self.is_sound(now, group) => group,
            (None, _) => tie.leading.insert((self.deal(false), 1)).0,
        });
        // A task runs where its heavy object is.
        let heavy = drawn.filter(|&(_, weight)| weight >= HEAVY).map(|(group, _)| group);
        if let Some(host) = heavy.or(group) {
            self.record(host).tasks.add(count.into());
        }
        let mut crosses = group.is_none();
        for &Used { key, own, .. } in used {
            let Heat { tie, attended_at, .. } = objects.heat_mut(key).expect("it is ours");
            crosses |= (tie.founded.is_some() || !own) && group_of(*tie).is_some_and(|it| Some(it) != group);
            match group {
                _ if tie.founded.is_some() => bind(tie, key, &mut founders),
                Some(group) if own => tie.leading = Some((group, MAX_LEAD)),
                Some(group) if attended_at.is_none() => _ = vote(tie, group, 1, MAX_LEAD),
                _ => {}
            }
        }
        Verdict { group, crosses }
    }

    /// A player's own object stays with the session, unless it has become an attraction.
    fn found_if_heavy(&mut self, now: Time, heat: &mut Heat, weight: f32) {
        let heavy = if heat.attended_at.is_some() { HOT } else { HEAVY };
        if heat.tie.founded.is_some() && weight < FADED * heavy {
            heat.tie = Tie { founded: None, leading: group_of(heat.tie).map(|group| (group, MAX_LEAD)) };
        } else if heat.tie.founded.is_none() && weight >= heavy {
            let group = self.deal(true);
            heat.tie = Tie { founded: Some(group), leading: None };
            let record = self.record(group);
            record.leaves = None;
            record.settles_until = record.settles_until.max(heat.kept_at.map_or(now, |at| at + SETTLING));
        }
    }

    fn deal(&mut self, to_founder: bool) -> Group {
        let half = usize::from(to_founder);
        self.dealt[half] += 1;
        Group((half * GROUPS / 2 + self.dealt[half] % (GROUPS / 2)) as u16)
    }

    pub fn has_founder(&self, now: Time, group: Group) -> bool {
        self.all[usize::from(group.0)].founder_at.is_some_and(|at| now - at < LEAVES_FOR)
    }

    fn is_sound(&self, now: Time, group: Group) -> bool {
        self.all[usize::from(group.0)].tasks.per_s < OVERGROWN_PER_S || self.has_founder(now, group)
    }

    fn record(&mut self, group: Group) -> &mut Record {
        &mut self.all[usize::from(group.0)]
    }

    pub fn update(&mut self, now: Time, seconds: f32) {
        for record in &mut self.all {
            record.tasks.update_eagerly(seconds);
            record.leaves.take_if(|(_, until)| now >= *until);
        }
    }

    /// Of all. It is too high, since a group's rate rises faster than it falls.
    pub fn total(&self) -> f32 {
        self.all.iter().map(|record| record.tasks.per_s).sum()
    }

    /// The tasks a second of the busiest group.
    pub fn largest(&self) -> f32 {
        self.all.iter().map(|record| record.tasks.per_s).fold(0.0, f32::max)
    }

    /// The groups that could be sent away, with their tasks a second. Those that have just come can if it `is_urgent`.
    pub fn movable(&self, now: Time, is_urgent: bool) -> impl Iterator<Item = (Group, f32)> {
        let is_movable = move |it: &Record| it.leaves.is_none() && (is_urgent || now >= it.settles_until);
        (0..)
            .map(Group)
            .zip(&self.all)
            .filter(move |(_, it)| is_movable(it))
            .map(|(at, it)| (at, it.tasks.per_s))
    }

    /// The tasks a second of those that are.
    pub fn leaving(&self) -> f32 {
        self.all.iter().filter(|record| record.leaves.is_some()).map(|record| record.tasks.per_s).sum()
    }

    pub fn send(&mut self, now: Time, group: Group, to: CellId) {
        self.record(group).leaves = Some((to, now + LEAVES_FOR));
    }

    pub fn call_off(&mut self) {
        self.all.iter_mut().for_each(|record| record.leaves = None);
    }

    pub fn leaves_for(&self, group: Group) -> Option<CellId> {
        self.all[usize::from(group.0)].leaves.map(|(to, _)| to)
    }
}

pub(super) fn group_of(Tie { founded, leading }: Tie) -> Option<Group> {
    leading.filter(|&(_, lead)| founded.is_none() || lead >= LEAD_TO_JOIN).map(|(group, _)| group).or(founded)
}

/// Counts a founder's use, for the group of the heaviest other one in the task, or else against any.
fn bind(tie: &mut Tie, key: &Key, founders: &mut [(&Key, Group, f32)]) {
    let others = founders.iter().filter(|&&(other, group, _)| other != key && Some(group) != tie.founded);
    match others.max_by(|a, b| a.2.total_cmp(&b.2)) {
        Some(&(_, group, _)) => _ = vote(tie, group, JOINT_VOTES, 2 * LEAD_TO_JOIN),
        None => tie.leading = tie.leading.and_then(|(group, lead)| Some((group, lead.checked_sub(1)?))),
    }
    // At once, or two that need each other would only swap groups.
    let ours = founders.iter_mut().find(|(other, ..)| *other == key);
    ours.zip(group_of(*tie)).into_iter().for_each(|(ours, group)| ours.1 = group);
}

/// Returns the group that leads.
fn vote(tie: &mut Tie, group: Group, votes: u8, max_lead: u8) -> Group {
    let leading = match tie.leading {
        Some((leader, lead)) if leader == group => (group, (lead + votes).min(max_lead)),
        Some((leader, lead)) if lead > votes => (leader, lead - votes),
        _ => (group, votes),
    };
    tie.leading.insert(leading).0
}
