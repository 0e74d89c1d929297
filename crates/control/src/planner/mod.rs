//! Decides every change to the map: founding the world, replacing lost replicas, and growing and shrinking.
//!
//! ```text
//! registering ──enough nodes──> founded ──every cell has been whole──> opened
//! ```
//!
//! From then on, a lost node's replicas, and those that get nowhere ([`stalls`]), come first ([`rebuilds`]). While no node is missing, cells get the
//! [`replicas`] that were asked for, are born and retired ([`lives`]), [`slots`] follow, and bytes ([`level`]), replicas ([`balance`]) and
//! [`leads`] are evened out. The cells' [`rolls`] are kept at all times. No step sends a node more than it has [`room`] for, and
//! operators are told what [`waits`].
//!
//! It has no I/O, clock or randomness, and remembers nothing that matters: a new planner can take over
//! at any moment, and is only slower to conclude that a node is lost.

mod balance;
mod cut_off;
mod doubts;
mod leads;
mod level;
mod lives;
mod rebuilds;
mod relapses;
mod replicas;
mod rolls;
mod room;
mod sizes;
mod slots;
mod stalls;
mod survey;
mod waits;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use unzoned_wire::{CellId, Era, Layout, NodeId, Stage, Time, Wish};

use self::relapses::Relapses;
use self::room::Room;
use self::sizes::Sizes;
use self::stalls::Stalls;
use self::survey::Survey;
use crate::map::MAX_CELLS;
use crate::placement;
use crate::{ClusterMap, Health};

/// A planner that was not called for this long was paused or cut off, and cannot say who else was.
const LONGEST_BLINK: Duration = Duration::from_secs(5);

/// What the planner aims for. `nodes` and `restored` matter only until the world is founded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Policy {
    /// The world is founded once this many nodes are alive. With 0, this node never founds one.
    pub nodes: usize,
    /// Replicas of each cell, unless the nodes ask for another number.
    pub replicas: usize,
    /// Whether the world is to be filled from a backup.
    pub restored: bool,
    /// The time of day for a world that this planner founds, in microseconds since 1970.
    pub founded_us: Option<u64>,
    /// How long a node may stay away or full, or a replica may get nowhere, before that is rebuilt elsewhere.
    pub replace_after: Duration,
    /// The most replicas that one node is given to rebuild at once, and the most that it is to send.
    pub rebuilds_per_node: usize,
    /// Nodes often come and go in groups, so the world is reshaped only this long after the last. It is also the
    /// pause between two moves of one node's leads.
    pub reshape_after: Duration,
}

impl Default for Policy {
    fn default() -> Policy {
        let replace_after = Duration::from_secs(60);
        Policy {
            nodes: 3,
            replicas: 3,
            restored: false,
            founded_us: None,
            replace_after,
            rebuilds_per_node: 4,
            reshape_after: Duration::from_secs(5),
        }
    }
}

#[derive(Debug)]
pub struct Planner {
    policy: Policy,
    /// With the time that an earlier planner had counted.
    away_since: BTreeMap<NodeId, (Time, Duration)>,
    relapses: Relapses,
    sizes: Sizes,
    stalls: Stalls,
    last_called: Time,
    /// The live nodes' shares, and since when they have been these.
    shares: (Vec<(NodeId, usize)>, Time),
    leader_moved_at: Time,
    /// Until the world opens: the cells that have been whole, each with the muster that had last founded it.
    once_whole: BTreeMap<CellId, Option<u64>>,
}

impl Planner {
    pub fn new(policy: Policy) -> Planner {
        Planner {
            policy,
            away_since: BTreeMap::new(),
            relapses: Relapses::default(),
            sizes: Sizes::default(),
            stalls: Stalls::default(),
            last_called: Time(0),
            shares: Default::default(),
            leader_moved_at: Time(0),
            once_whole: BTreeMap::new(),
        }
    }

    /// The next version of the map, if it should change. Store it only if `map` is still the latest.
    ///
    /// Call this when either input changes and at least once a second, but only with fresh `health`.
    pub fn plan(&mut self, now: Time, map: &ClusterMap, health: &Health) -> Option<ClusterMap> {
        let health = &*cut_off::sift(map, health);
        let health = &*self.relapses.sift(now, map, health);
        self.take_attendance(now, map, health);
        let (mut sizes, mut stalls) = (std::mem::take(&mut self.sizes), std::mem::take(&mut self.stalls));
        sizes.learn(now, health);
        stalls.learn(now, map, health, self.policy.replace_after);
        let next = self.decide(now, &Survey::new(map, health, &sizes, &stalls));
        (self.sizes, self.stalls) = (sizes, stalls);
        next
    }

    fn decide(&mut self, now: Time, survey: &Survey) -> Option<ClusterMap> {
        let (map, mut next) = (survey.map, survey.map.clone());
        if !map.is_founded() {
            self.found(survey, &mut next);
        } else if !map.opened {
            next.opened = self.may_open(survey);
        } else {
            self.tend(now, survey, &mut next);
        }
        if next.is_founded() {
            next.asked_replicas = replicas::asked(map, self.policy.replicas);
        }
        for (cell, wish) in &mut next.cells {
            // A new era sifts the holders, once. Only a report with a roll shows whether that may be done.
            let led = survey.led.get(cell).filter(|led| led.roll.is_some());
            if let Some(era) = led.map(|led| Era::of(led.term)).filter(|&era| era > wish.era) {
                wish.past_eras.insert(std::mem::replace(&mut wish.era, era));
            }
        }
        rolls::keep(survey, |node| map.opened && self.away_since.contains_key(&node), &mut next);
        if next == *map {
            return None;
        }
        for member in &mut next.nodes {
            member.away_ms = self.away_for(now, member.id).map_or(0, |time| time.as_millis() as u64);
        }
        Some(ClusterMap { version: map.version.saturating_add(1), ..next })
    }

    /// Until a world opens, its cells may be founded on empty disks. So it opens only when none needs that. Among many
    /// cells there is always an election somewhere, so they need not all be whole at one moment.
    fn may_open(&mut self, survey: &Survey) -> bool {
        let mut foundings = survey.map.cells.iter().map(|(&cell, wish)| (cell, wish.granted));
        self.once_whole.extend(foundings.clone().filter(|&(cell, _)| survey.is_whole(cell)));
        foundings
            .all(|(cell, granted)| self.once_whole.get(&cell) == Some(&granted) && survey.has_all_data(cell))
    }

    fn away_for(&self, now: Time, id: NodeId) -> Option<Duration> {
        self.away_since.get(&id).map(|&(since, before)| now - since + before)
    }

    /// Takes the first kind of step that is due, so that each kind sees the map as it is.
    fn tend(&mut self, now: Time, survey: &Survey, next: &mut ClusterMap) {
        let lost = self.give_up_on_lost(now, survey, next);
        let mut waits = Vec::new();
        if next.cells == survey.map.cells && (!lost.is_empty() || !survey.stalls.hopeless().is_empty()) {
            let rebuild = |survey: &Survey, room: &mut Room, next: &mut ClusterMap| {
                rebuilds::start(survey, room, &lost, self.policy.rebuilds_per_node, next)
            };
            waits.extend(waits::attempt("Rebuilding a replica", rebuild, survey, next));
            waits.extend(rebuilds::obstacles(survey));
        }
        for step in [slots::learn, lives::advance, lives::release] {
            if next == survey.map {
                step(survey, next);
            }
        }
        let may_reshape = survey.is_calm() && now - self.shares.1 >= self.policy.reshape_after;
        if may_reshape {
            waits.extend(reshape(survey, next));
        }
        let is_rested = now - self.leader_moved_at >= self.policy.reshape_after;
        if may_reshape && is_rested && next == survey.map {
            leads::even_out(survey, next);
            if next != survey.map {
                self.leader_moved_at = now;
            }
        }
        // After a step, the later ones have not been looked at.
        if next == survey.map {
            next.waits = waits;
        }
    }

    fn take_attendance(&mut self, now: Time, map: &ClusterMap, health: &Health) {
        let away: BTreeSet<NodeId> = map
            .cells
            .values()
            .flat_map(|wish| wish.seats.iter().chain(&wish.leaving))
            .copied()
            .filter(|id| !health.contains_key(id))
            .collect();
        // When most nodes seem gone the fault is more likely in what we see, and they will all be back.
        if now - self.last_called > LONGEST_BLINK || away.len() > health.len() {
            self.away_since.clear();
            self.relapses.forgive();
        }
        self.last_called = now;
        let live = map.nodes.iter().filter(|member| health.contains_key(&member.id));
        let shares = live.map(|member| (member.id, member.share())).collect();
        if self.shares.0 != shares {
            self.shares = (shares, now);
        }
        self.away_since.retain(|id, _| away.contains(id));
        if away.len() <= health.len() {
            for id in away {
                let before = Duration::from_millis(map.member(id).map_or(0, |member| member.away_ms));
                // A life that was cut short has not ended the absence before it.
                let since = self.relapses.unsteady_since(id).filter(|_| before.is_zero());
                self.away_since.entry(id).or_insert((since.unwrap_or(now), before));
            }
        }
    }

    /// Every founder gets as many cells as the smallest has a share for. The larger ones' are born later.
    fn found(&self, survey: &Survey, next: &mut ClusterMap) {
        let founders = survey.sharers();
        let share = founders.iter().map(|member| member.share()).min();
        // Spares count, but must not stand in for nodes that the cells' replicas need.
        let (nodes, asked) = (self.policy.nodes, replicas::asked(survey.map, self.policy.replicas));
        let is_due = (1..=survey.takers().len()).contains(&nodes) && founders.len() >= nodes.min(asked);
        let Some(share) = share.filter(|_| is_due) else { return };
        next.replicas = asked.clamp(1, founders.len());
        let seats = placement::found(&founders, next.replicas, share.min(MAX_CELLS / founders.len()).max(1));
        let Layout { cells, founders, births, homes, .. } = Layout::founded(Vec::new(), seats, false);
        (next.cells, next.founders, next.births, next.homes) = (cells, founders, births, homes);
        (next.restored, next.founded_us) = (self.policy.restored, self.policy.founded_us);
        next.settle_founders();
    }

    /// Returns the nodes whose replicas should go to others.
    fn give_up_on_lost(&self, now: Time, survey: &Survey, next: &mut ClusterMap) -> BTreeSet<NodeId> {
        for member in &mut next.nodes {
            let is_overdue =
                self.away_for(now, member.id).is_some_and(|time| time >= self.policy.replace_after);
            member.lost = is_overdue || member.lost && !survey.health.contains_key(&member.id);
        }
        // While most nodes seem gone, none is in `away_since`.
        let lost = next.nodes.iter().filter(|it| it.lost && self.away_since.contains_key(&it.id));
        let lost: BTreeSet<NodeId> = lost.map(|member| member.id).collect();
        // It has nothing yet, and may never have a leader.
        let abandoned = next.cells.extract_if(.., |_, wish| {
            wish.stage == Stage::Founding && wish.seats.iter().any(|id| lost.contains(id))
        });
        next.ancestry.abandoned.extend(abandoned.map(|(cell, _)| cell));
        lost
    }
}

/// Takes the first step that is due towards the shape that the nodes ask for. Returns those that wait for room.
fn reshape(survey: &Survey, next: &mut ClusterMap) -> Vec<String> {
    type Step = fn(&Survey, &mut Room, &mut ClusterMap);
    let steps: [(&str, Step); 5] = [
        ("Giving cells more replicas", replicas::grow),
        ("Making cells for new nodes", lives::bear),
        ("Retiring a cell", lives::retire),
        ("Moving data between cells", slots::plan),
        ("Evening out the cells' data", level::plan),
    ];
    let mut waits = Vec::new();
    for (what, step) in steps {
        if next == survey.map {
            waits.extend(waits::attempt(what, step, survey, next));
        }
    }
    if next == survey.map {
        let is_held_up = !waits.is_empty() && next.moves.is_empty();
        let step = |survey: &Survey, room: &mut Room, next: &mut ClusterMap| {
            balance::move_replicas(survey, room, is_held_up, next)
        };
        waits.extend(waits::attempt("Moving a replica", step, survey, next));
    }
    waits
}

/// Puts `newcomer` in a seat. If that was the leader's, the live replica that leads least is to lead.
fn reseat(next: &mut ClusterMap, survey: &Survey, cell: CellId, seat: usize, newcomer: NodeId) {
    let staying = next.cells.values().filter(|wish| wish.stage < Stage::Retiring);
    let leaders: Vec<NodeId> = staying.filter_map(|wish| wish.seats.first().copied()).collect();
    let Some(Wish { seats, .. }) = next.cells.get_mut(&cell) else { return };
    seats[seat] = newcomer;
    if seat == 0 {
        let takers = survey.takers();
        let is_unfit = |id: NodeId| takers.iter().all(|member| member.id != id);
        let led = |id: NodeId| leaders.iter().filter(|&&leader| leader == id).count();
        let idlest = (0..seats.len()).min_by_key(|&at| (is_unfit(seats[at]), led(seats[at])));
        seats.swap(0, idlest.unwrap_or(0));
    }
}
