//! Sorts a cell's objects into groups that are used together, so that it can be split along the weakest ties.
//!
//! A heavy object founds a group. A session votes for the group of the heaviest object that each task shares, its
//! player's objects go with it, and other light objects vote for the groups of their users. That is label
//! propagation, by much the same votes that move objects between cells. So the tasks that cross groups foretell
//! those that would cross cells.

use std::time::Duration;

use unzoned_api::Key;

use super::SETTLING;
use super::household::SHARED;
use super::load::Rate;
use crate::leader::objects::Usage;
use crate::leader::objects::heat::{Group, HEAVY, HOT, Heat, Tie};
use crate::{CellId, Time};

/// Half are for heavy objects. Each half is dealt out in turn, and then shared.
const GROUPS: usize = 1024;
const MAX_LEAD: u8 = 6;
/// A founder stays one until it has lost this much of the weight that made it one.
const FADED: f32 = 0.7;
/// A member leaves at its next task. One that is idle for longer finds its own way.
const LEAVES_FOR: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(crate) struct Groups {
    all: Vec<Record>,
    /// How many have been dealt to loose sessions, and to founders.
    dealt: [usize; 2],
}

#[derive(Debug, Default)]
struct Record {
    tasks: Rate,
    /// Its founder has just come.
    settles_until: Time,
    /// Its founder is often needed together with another.
    joined_until: Time,
    leaves: Option<(CellId, Time)>,
}

/// One of the cell's own objects, as a task used it.
pub(super) struct Used<'a> {
    pub key: &'a Key,
    pub weight: f32,
    /// It is named after the caller.
    pub own: bool,
}

/// How badly a cell wants to be rid of load.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    Mild,
    /// Even groups that have just come may go.
    Gross,
    /// All are to go.
    Total,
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
    ) -> Verdict {
        let mut drawn: Option<(Group, f32)> = None;
        for &Used { key, weight, own } in used {
            let heat = objects.heat_mut(key).expect("it is ours");
            self.found_if_heavy(now, heat, weight);
            let draws = |tie: &Tie| (tie.is_founder || !own) && drawn.is_none_or(|(_, most)| weight > most);
            drawn = heat.tie.filter(draws).map(|tie| (tie.group, weight)).or(drawn);
        }
        let group = objects.heat_mut(anchor).map(|heat| match (drawn, heat.tie) {
            (Some((group, weight)), _) => vote(heat, group, if weight >= SHARED { 2 } else { 1 }),
            (None, Some(tie)) => tie.group,
            (None, None) => vote(heat, self.deal(false), 1),
        });
        // A task runs where its heavy object is.
        let heavy = drawn.filter(|&(_, weight)| weight >= HEAVY).map(|(group, _)| group);
        if let Some(host) = heavy.or(group) {
            self.record(host).tasks.add(1.0);
        }
        let Some(ours) = group else { return Verdict { group, crosses: true } };
        let mut crosses = false;
        for &Used { key, own, .. } in used {
            let heat = objects.heat_mut(key).expect("it is ours");
            let is_founder = heat.tie.is_some_and(|tie| tie.is_founder);
            crosses |= (is_founder || !own) && heat.tie.is_some_and(|tie| tie.group != ours);
            if !is_founder && (own || heat.attended_at.is_none()) {
                vote(heat, ours, if own { MAX_LEAD } else { 1 });
            }
        }
        Verdict { group, crosses }
    }

    /// A player's own object stays with the session, unless it has become an attraction.
    fn found_if_heavy(&mut self, now: Time, heat: &mut Heat, weight: f32) {
        let heavy = if heat.attended_at.is_some() { HOT } else { HEAVY };
        if heat.tie.is_some_and(|tie| tie.is_founder) {
            let is_joined = heat.is_often(now, 2.0 * heat.joint_per_s);
            let tie = heat.tie.as_mut().expect("it was just seen");
            tie.is_founder = weight >= FADED * heavy;
            if is_joined {
                self.record(tie.group).joined_until = now + SETTLING;
            }
        } else if weight >= heavy {
            let group = self.deal(true);
            heat.tie = Some(Tie { group, lead: MAX_LEAD, is_founder: true });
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

    pub fn has_founder(group: Group) -> bool {
        usize::from(group.0) >= GROUPS / 2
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

    /// The tasks a second of the busiest group.
    pub fn largest(&self) -> f32 {
        self.all.iter().map(|record| record.tasks.per_s).fold(0.0, f32::max)
    }

    /// The groups that could be sent away, with their tasks a second.
    pub(super) fn movable(&self, now: Time, urgency: Urgency) -> impl Iterator<Item = (Group, f32)> {
        let is_movable = move |it: &Record| {
            it.leaves.is_none()
                && (now >= it.settles_until || urgency >= Urgency::Gross)
                && (now >= it.joined_until || urgency == Urgency::Total)
        };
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

/// Returns the group that leads.
fn vote(heat: &mut Heat, group: Group, votes: u8) -> Group {
    let tie = match heat.tie {
        Some(tie) if tie.group == group => Tie { lead: (tie.lead + votes).min(MAX_LEAD), ..tie },
        Some(tie) if tie.lead > votes => Tie { lead: tie.lead - votes, ..tie },
        _ => Tie { group, lead: votes, is_founder: false },
    };
    heat.tie.insert(tie).group
}
