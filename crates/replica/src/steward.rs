//! The leader's care of its group: who joins, who leaves, and who should lead instead.

use std::collections::BTreeMap;
use std::time::Duration;

use super::evidence::listing::Listing;
use super::evidence::standing::Counted;
use super::group::{Group, Progress};
use super::membership::{Health, Membership, ReplicaId};
use super::message::Condition;
use super::rounds::Rounds;
use super::setting::Setting;
use crate::{Fitness, Fullness, NodeId, Time, Wish};

/// A replica this many entries behind the commit counts as caught up.
const NEARLY: u64 = 64;
/// In election timeouts: so does one that stays no longer behind than this, though it is not handed the lead.
const STEADY_LAG: u32 = 10;
/// Or than so many of its own writes take. An entry waits for the one under way and for its own, so it can come no nearer.
const STEADY_LAG_SYNCS: u32 = 3;
/// In election timeouts: how long a voter must be silent before it may be taken off the roll.
const ABSENT_AFTER: u32 = 10;
/// In election timeouts: how long a silent learner is waited for.
pub(super) const GONE_AFTER: u32 = 30;
/// In election timeouts: how long a replica must have been caught up before it is handed the lead.
const STEADY_FOR: u32 = 5;
/// In election timeouts: how long a leader that is asked to stop waits for a follower to get warm.
const WARM_WITHIN: u32 = 30;
/// In election timeouts. A new leader is slow at first, so a node that returns takes its cells back one at a time.
const TURN_LASTS: u32 = 4;
/// A node with more cells than this moves several at a time.
const TURNS: u32 = 8;
/// A handover stalls its cell for some six syncs. So a lead stays out of place while fewer than this fit in an election timeout.
const QUICK_SYNCS: u32 = 3;
/// In election timeouts: unless the cell has written nothing for so long.
const UNUSED_AFTER: u32 = 10;
/// The wait before a handover doubles each time that it has failed, up to so many times.
const MAX_DOUBLINGS: u32 = 4;

/// All but `tried` is made afresh for each term.
#[derive(Debug, Default)]
pub(super) struct Steward {
    first_seen: BTreeMap<ReplicaId, Time>,
    successor: Option<(ReplicaId, Time)>,
    /// When each node last said that it is about to stop.
    stopping: BTreeMap<NodeId, Time>,
    /// What each last said of itself.
    conditions: BTreeMap<ReplicaId, Condition>,
    rounds: BTreeMap<ReplicaId, Rounds>,
    /// Who was last handed the lead and has not been seen to take it, and how many times.
    tried: Option<(ReplicaId, u32)>,
}

/// One look at the group.
pub(super) struct Survey<'a> {
    pub now: Time,
    pub group: &'a Group,
    pub wish: &'a Wish,
    pub election_timeout: Duration,
}

impl Survey<'_> {
    /// Whether a majority has answered the last few heartbeats.
    pub fn has_quorum(&self) -> bool {
        let (group, lately) = (self.group, self.election_timeout / 2);
        group.membership().is_quorum(|id| id == group.id || group.silent_for(self.now, id) <= lately)
    }

    /// Its disk would not be missed, so it must not get a vote.
    fn is_unlisted_learner(&self, id: ReplicaId) -> bool {
        let (membership, listings) = (self.group.membership(), &self.group.listings);
        let listing = Listing::of(id.node(), membership);
        membership.learners.contains(&id)
            && !listing.is_shown_by(self.wish)
            && !listings.show(listing, self.wish)
    }
}

impl Steward {
    /// Call it at each tick out of office. One that is elected, and cannot take office, must know whom it could make way for.
    pub fn rest(&mut self, group: &Group) {
        let conditions =
            if group.is_leader() { std::mem::take(&mut self.conditions) } else { BTreeMap::new() };
        let tried = self.tried.filter(|(id, _)| Some(id.node()) != group.leader());
        *self = Steward { conditions, tried, ..Steward::default() };
    }

    /// Call it at each tick in office.
    pub fn time_rounds(&mut self, &Survey { now, group, .. }: &Survey) {
        let matched = |id| group.progress(id).filter(|it| it.streaming).map(|it| it.matched);
        self.rounds.retain(|&id, _| matched(id).is_some());
        for (id, matched) in group.membership().members().filter_map(|id| Some((id, matched(id)?))) {
            self.rounds.entry(id).or_default().note(now, matched, group.committed());
        }
    }

    pub fn sync_time(&self, group: &Group, id: ReplicaId) -> Duration {
        match id == group.id {
            true => group.writer.times.usual(),
            false => self.conditions.get(&id).map_or(Duration::ZERO, Condition::sync_time),
        }
    }

    pub fn next_membership(&mut self, survey: &Survey, applicants: &[ReplicaId]) -> Option<Membership> {
        let membership = survey.group.membership();
        self.first_seen.retain(|&id, _| membership.contains(id));
        self.conditions.retain(|&id, _| membership.contains(id));
        for id in membership.members() {
            self.first_seen.entry(id).or_insert(survey.now);
        }
        // A change cannot be taken back, so it counts on nobody who has missed the last two heartbeats.
        let (group, lately) = (survey.group, survey.election_timeout / 3);
        // A strike ends the count of a voter before it has committed, so the rest must have answered the very last one.
        let has_just_answered = |id| id == group.id || group.silent_for(survey.now, id) <= lately / 2;
        let at_worst = if membership.is_quorum(has_just_answered) { Health::Gone } else { Health::Silent };
        membership.next(group.id, survey.wish, applicants, |id| {
            let is_quiet = id != group.id && group.silent_for(survey.now, id) > lately;
            let at_best = match is_quiet {
                true => Health::Silent,
                false if survey.is_unlisted_learner(id) || self.must_vouch_first(survey, id) => {
                    Health::Behind
                }
                false => Health::CaughtUp,
            };
            self.health(survey, id).clamp(at_best, at_worst)
        })
    }

    /// A learner that etcd trusts can stand in at a muster, while the cell is a voter short. Once an entry gives it a vote,
    /// it can do so only if it vouches for etcd. Any voter may be struck off right after that entry.
    fn must_vouch_first(&self, &Survey { group, wish, .. }: &Survey, id: ReplicaId) -> bool {
        let Membership { voters, learners, roll, .. } = group.membership();
        learners.contains(&id)
            && voters.iter().filter(|it| roll.nodes.contains(&it.node())).count() + 1 >= wish.seats.len()
            && voters.iter().all(|voter| voter.node() != id.node())
            && wish.trusted.contains_key(&id.node())
            && !self.conditions.get(&id).is_some_and(|it| it.is_settled)
    }

    pub fn note_condition(&mut self, id: ReplicaId, condition: Condition) {
        self.conditions.insert(id, condition);
    }

    /// `None` while its old self has a vote. The cell is then a vote short.
    pub fn counts(&self, survey: &Survey, id: ReplicaId) -> Option<Counted> {
        let mut others = survey.group.membership().voters.iter().filter(|&&voter| voter != id);
        // Between two offers of a snapshot, Raft has none on record.
        let can_follow = |it: Progress| it.snapshot.is_none() && it.next > survey.group.log().base().index;
        match self.health(survey, id) {
            _ if others.any(|voter| voter.node() == id.node()) => None,
            Health::CaughtUp => Some(Counted::CaughtUp),
            Health::Behind if can_follow(survey.group.progress(id)?) => Some(Counted::Behind),
            _ => None,
        }
    }

    pub fn note_stopping(&mut self, now: Time, node: NodeId) {
        self.stopping.insert(node, now);
    }

    pub fn knows_of_full_disk(&self) -> bool {
        self.conditions.values().any(|it| it.fullness >= Fullness::Full)
    }

    pub fn condition_if_there(&self, setting: &Setting, group: &Group, id: ReplicaId) -> Option<Condition> {
        let is_there = group.silent_for(setting.now, id) <= ABSENT_AFTER * setting.config.election_timeout;
        self.conditions.get(&id).copied().filter(|_| is_there)
    }

    /// Of the followers that are there.
    pub fn fellows(&self, setting: &Setting, group: &Group) -> impl Iterator<Item = (NodeId, Fitness)> {
        let fitness =
            move |&id: &ReplicaId| Some((id.node(), self.condition_if_there(setting, group, id)?.fitness?));
        self.conditions.keys().filter_map(fitness)
    }

    /// Whether every member has the whole log, knows that it has committed, and waits for nothing else from its leader.
    pub fn is_all_well(&self, survey: &Survey) -> bool {
        let (group, last) = (survey.group, survey.group.last_index());
        let is_content = |id| {
            self.health(survey, id) == Health::CaughtUp
                && group.progress(id).is_some_and(|it| it.committed == last)
                && self.conditions.get(&id).is_some_and(|it| it.is_settled && it.is_warm)
        };
        let mut others = group.membership().members().filter(|&id| id != group.id);
        !self.has_successor() && group.committed() == last && others.all(is_content)
    }

    pub fn has_successor(&self) -> bool {
        self.successor.is_some()
    }

    /// The replica that the layout would rather see leading, once it has been fit for a while. If our own node is
    /// `stopping`, any that is fit will do. Otherwise it must be warm, and not shunned. While the cell is in use it must
    /// not be on probation either, nor do clearly worse than ours. If ours is shunned, any will do that does clearly better and is not crowded.
    ///
    /// A new leader would begin a snapshot again. So one that `is_uploading` goes only if it must.
    pub fn successor(&mut self, survey: &Survey, setting: &Setting, is_uploading: bool) -> Option<ReplicaId> {
        let Setting { turn, stopping, fitness, .. } = *setting;
        let Survey { now, group, wish: Wish { seats: wished, .. }, election_timeout } = *survey;
        self.stopping.retain(|_, at| now - *at < STEADY_FOR * election_timeout);
        // A leader that must go cannot wait for a better disk.
        let may_stay = !stopping && wished.contains(&group.id.node());
        let fit_on = |&node: &NodeId| {
            let voter = group.membership().voters.iter().rfind(|id| id.node() == node).copied();
            let is_staying = |&id: &ReplicaId| id != group.id && !self.stopping.contains_key(&node);
            let is_near = |&id: &ReplicaId| {
                group.progress(id).is_some_and(|it| it.matched + NEARLY >= group.committed())
            };
            voter.filter(is_staying).filter(is_near).filter(|&id| match self.health(survey, id) {
                // Each lost packet stops the stream for a moment, and on a busy cell the wait would never end.
                Health::Behind => self.successor.is_some_and(|(chosen, _)| chosen == id),
                health => health == Health::CaughtUp,
            })
        };
        let condition = |id| self.conditions.get(&id).copied().unwrap_or_default();
        let fitness_of = |id| condition(id).fitness.unwrap_or_default();
        let is_urgent =
            |id| stopping || fitness.zip(condition(id).fitness).is_some_and(|(own, its)| own.yields_to(its));
        let is_unused = now - group.writer.times.last_began_at >= UNUSED_AFTER * election_timeout;
        let is_quick = |id| is_unused || QUICK_SYNCS * self.sync_time(group, id) <= election_timeout;
        let is_smooth = |id| is_quick(id) && group.membership().is_quorum(is_quick);
        let is_well = |its: Fitness| {
            let is_doubtful =
                its.is_on_probation || fitness.is_some_and(|own| its.is_clearly_worse_than(own));
            !its.is_shunned && (is_unused || !is_doubtful)
        };
        let is_better = |&id: &ReplicaId| {
            let is_first_choice = wished[0] == id.node() && !is_uploading && !setting.keeps_lead;
            (stopping || condition(id).is_warm)
                && (!may_stay || is_urgent(id) || is_first_choice && is_well(fitness_of(id)) && is_smooth(id))
        };
        let candidates = || wished.iter().filter_map(fit_on).filter(is_better);
        let best = candidates().min_by_key(|&id| {
            let (is_cold, its) = (!condition(id).is_warm, fitness_of(id));
            let mut rivals = candidates().filter_map(|rival| condition(rival).fitness);
            (is_cold, rivals.any(|rival| its.is_clearly_worse_than(rival)), its.is_on_probation)
        });
        let failures = self.tried.filter(|&(id, _)| Some(id) == best).map_or(0, |(_, times)| times);
        let steady_for = STEADY_FOR << failures.min(MAX_DOUBLINGS);
        let wait = match best {
            Some(id) if setting.may_wait && !condition(id).is_warm => WARM_WITHIN,
            Some(id) if is_urgent(id) => 1,
            _ => steady_for + TURN_LASTS * (turn % TURNS),
        };
        self.successor = best.map(|best| self.successor.filter(|(id, _)| *id == best).unwrap_or((best, now)));
        let (due, _) = self.successor.take_if(|(_, since)| now - *since >= wait * election_timeout)?;
        self.tried = Some((due, failures.saturating_add(1)));
        Some(due)
    }

    fn health(&self, &Survey { now, group, election_timeout, .. }: &Survey, id: ReplicaId) -> Health {
        if id == group.id {
            return Health::CaughtUp;
        }
        let silent_for = group.silent_for(now, id);
        let known_for = self.first_seen.get(&id).map_or(Duration::ZERO, |&at| now - at);
        let lag = self.rounds.get(&id).and_then(|it| it.steady_lag(now));
        let longest_lag = (STEADY_LAG * election_timeout).max(STEADY_LAG_SYNCS * self.sync_time(group, id));
        let keeps_up = lag.is_some_and(|it| it <= longest_lag);
        let nearly_all = if keeps_up { 0 } else { group.committed().saturating_sub(NEARLY) };
        let needed = group.membership().version.index.max(nearly_all);
        match group.progress(id) {
            _ if silent_for.min(known_for) > GONE_AFTER * election_timeout => Health::Gone,
            _ if silent_for.min(known_for) > ABSENT_AFTER * election_timeout => Health::Absent,
            _ if silent_for > election_timeout => Health::Silent,
            // After a snapshot Raft streams again only with the next entry, and an idle cell has none.
            Some(progress) if progress.matched == group.last_index() => Health::CaughtUp,
            Some(progress) if progress.streaming && progress.matched >= needed => Health::CaughtUp,
            _ => Health::Behind,
        }
    }
}
