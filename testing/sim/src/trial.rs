//! One seed's run, from an empty cluster to a verdict.
//!
//! ```text
//! found ──> storm: players and faults ──> calm: all is answered, every replica votes ──> audit ──> check
//! ```

use std::collections::{BTreeMap, BTreeSet};

use strum::IntoEnumIterator;
use tracing::info;
use unzoned_api::Ref;
use unzoned_cell::Role;
use unzoned_check::{Answer, Key, Mark};

use crate::env::{Happening, MS, Micros, SECOND};
use crate::faults::Fault;
use crate::game::{self, Ending, REFUSED};
use crate::nemesis::Menace;
use crate::player::Player;
use crate::workload::Order;
use crate::world::PATIENCE;
use crate::{Coverage, Setup, World, trace};

/// How a run went.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    pub failure: Option<String>,
    /// A hash of every packet and answer, and when it was sent.
    pub digest: u64,
    pub coverage: Coverage,
    pub tasks: usize,
    pub steps: u64,
    pub virtual_time: Micros,
}

pub fn run(setup: Setup) -> Outcome {
    info!("{setup:#?}");
    let mut world = World::new(setup);
    let failure = trace::catch(|| {
        world.storm();
        world.finish();
        world.count_draws();
        world.judge_backups();
        if world.cluster.setup.chores.as_ref().is_some_and(|chores| chores.disaster) {
            world.lose_majority();
        }
    });
    // A wrong answer says more than the panic or the stall that it led to.
    let failure = failure.err().map(|words| match unzoned_check::check(&world.history()) {
        Err(anomaly) if !words.contains(&anomaly.evidence) => format!("{anomaly}\nand then {words}"),
        _ => words,
    });
    let mut coverage = world.coverage();
    coverage.add(Menace::iter().map(|menace| (menace.into(), 0)));
    let (digest, tasks) = (world.cluster.env.digest(), world.record.history.tasks.len());
    Outcome { failure, digest, coverage, tasks, steps: world.steps, virtual_time: world.now() }
}

pub(crate) fn is_unavailable(task: &unzoned_check::Task) -> bool {
    matches!(task.outcome().map(|heard| &heard.answer), Some(Answer::Rejected { code, .. }) if code == "unavailable")
}

impl World {
    /// Ends all faults, demands progress, reads everything back, and checks the history. Panics on a failure.
    pub fn finish(&mut self) {
        self.check();
        info!("calm");
        self.cluster.mend(self.latest_wall_us());
        for player in &mut self.players {
            (player.habits, player.node) = (None, None);
        }
        self.work_off_burdens();
        let has_had_faults = !self.cluster.setup.temper.menaces.is_empty();
        if has_had_faults {
            self.recover_if_asked();
            self.await_return();
            // A write would freshen what a watcher or a listener has missed, before that is checked.
            let setup = &self.cluster.setup;
            if setup.chatter.is_none() && setup.players.iter().all(|habits| habits.watches == 0.0) {
                let auditors = self.add_auditors();
                self.write_all(&auditors, &self.used_lists());
            }
        }
        self.settle();
        if has_had_faults {
            self.cluster.drain_the_dead();
            self.settle();
        }
        self.await_answers();
        // What follows gives players tasks, which must not come after a logout.
        self.run_while(10 * MS, |world| {
            let is_leaving = |player: &Player| player.is_logging_out() && !player.is_gone();
            world.players.iter().any(is_leaving).then(|| "a player cannot log out".into())
        });
        self.await_watchers();
        self.check_talk();
        info!("audit");
        self.audit();
        self.await_watchers();
        self.check_watches(true);
        if self.cluster.setup.hooks.is_some() {
            self.judge_hooks();
        }
        self.settle();
        self.check();
        self.check_recording();
    }

    pub(crate) fn latest_wall_us(&self) -> u64 {
        let nodes = self.cluster.nodes.iter();
        nodes.map(|node| node.machine.clock.latest_wall_us(self.now())).max().unwrap_or(0)
    }

    /// Lets the faults that have struck run their course.
    pub(crate) fn outlast_faults(&mut self) {
        self.run_for(self.nemesis.busy_until.saturating_sub(self.now()) + MS);
        // A slow disk is not over until it has finished what it began while it was slow.
        let disks = self.cluster.nodes.iter().map(|node| node.machine.disk_busy_until);
        self.run_for(disks.max().unwrap_or(0).saturating_sub(self.now()));
    }

    pub(crate) fn begin_storm(&mut self) {
        let setup = self.cluster.setup.clone();
        if setup.temper.early {
            self.run_while(MS, |world| (!world.cluster.etcd.map.is_founded()).then(|| "no founding".into()));
        } else {
            self.settle();
        }
        info!("storm");
        self.cluster.node_ids().into_iter().for_each(|node| self.cluster.apply(Fault::Start(node)));
        for habits in setup.players {
            // Those who stay with one node end up on the wrong side of splits.
            let (nodes, dice) = (self.cluster.node_ids(), &mut self.cluster.env.dice);
            let node = dice.chance(0.3).then(|| dice.pick(&nodes));
            let player = self.add_player(node);
            self.players[player].habits = Some(habits);
            if setup.chatter.is_some() {
                self.with_player(player, Player::listen);
            }
            self.cluster.env.after(0, Happening::Play(player));
        }
        self.nemesis.until = self.now() + setup.storm;
        let delay = self.cluster.env.dice.within(0..=setup.temper.gap);
        self.cluster.env.after(delay, Happening::Nemesis);
        self.start_backups();
    }

    pub(crate) fn storm(&mut self) {
        let setup = self.cluster.setup.clone();
        self.begin_storm();
        if setup.resumes_a_process {
            self.resume_a_process();
        }
        if setup.has_a_crash_loop {
            self.crash_in_a_loop();
        }
        if setup.needs_a_stand_in {
            self.die_beside_a_reboot();
        }
        self.run_for(self.nemesis.until.saturating_sub(self.now()));
        self.count_backups_in_storm();

        // Long faults run their course, with the players slowed so that the run stays short.
        let left = self.nemesis.busy_until.saturating_sub(self.now());
        for habits in self.players.iter_mut().flat_map(|player| &mut player.habits) {
            habits.pause *= 2 + 4 * left / setup.storm.max(1);
        }
        self.outlast_faults();
        if setup.reshapes_under_load {
            self.reshape_under_load();
        }

        let is_patient = setup.cell.task_deadline >= unzoned_cell::Config::default().task_deadline;
        if let Some(task) = self.record.history.tasks.iter().find(|task| is_unavailable(task)) {
            let is_faultless = setup.temper.menaces.iter().all(|&(menace, _)| menace == Menace::Reshape);
            assert!(!(is_faultless && is_patient), "{task} starved, with no fault to blame");
        }
    }

    fn check(&self) {
        if let Err(anomaly) = unzoned_check::check(&self.history()) {
            panic!("{anomaly}");
        }
        self.check_watches(false);
    }

    pub(crate) fn await_answers(&mut self) {
        self.run_while(10 * MS, |world| {
            let order = world.players.iter().find_map(|player| player.unanswered().next())?;
            Some(format!("{}, a `{}`, is still waiting", world.record.by_mark(order.mark), order.call.name))
        });
    }

    /// Waits until every cell has been back for as long as a silence may outlast that. A cell is back once it has a
    /// leader, and a majority of voters who have all that this one had applied when it was first seen.
    pub(crate) fn await_return(&mut self) {
        let allowance = 2 * self.cluster.setup.cell.election_timeout.as_micros() as u64;
        let (mut last, mut since, mut first_seen) = (None, self.now(), BTreeMap::new());
        self.run_while(10 * MS, |world| {
            let (layout, statuses) = (world.cluster.layout(), Vec::from_iter(world.cluster.statuses()));
            let term_if_back = |cell| {
                let (_, leader) = world.cluster.leader(cell).filter(|it| it.1.estate.is_some())?;
                let applied = *first_seen.entry((cell, leader.term)).or_insert(leader.applied);
                let abreast = statuses.iter().filter(|(node, it)| {
                    let votes =
                        leader.voters.contains(node) && matches!(it.role, Role::Leader | Role::Follower);
                    it.cell == cell && votes && it.applied >= applied
                });
                (2 * abreast.count() > leader.voters.len()).then_some(leader.term)
            };
            let terms: Option<Vec<u64>> = layout.cell_ids().map(term_if_back).collect();
            if terms.is_none() || !layout.opened || terms != last {
                (last, since) = (terms, world.now());
            }
            (world.now() < since + allowance).then(|| "a cell is not back".into())
        });
    }

    fn used_lists(&self) -> BTreeSet<Key> {
        let tasks = self.record.history.tasks.iter();
        let used =
            tasks.flat_map(|task| task.intends.iter().chain(task.reads().iter().map(|read| &read.key)));
        used.filter(|key| !key.starts_with('~')).cloned().collect()
    }

    /// A session's tasks run one after another. On slow cores, four could not read in time all that a crowd makes in a minute.
    fn add_auditors(&mut self) -> Vec<usize> {
        let needed = self.cluster.setup.costs.map_or(0, |_| self.used_lists().len() / 500);
        (0..needed.max(4)).map(|_| self.add_player(None)).collect()
    }

    fn write_all(&mut self, auditors: &[usize], lists: &BTreeSet<Key>) {
        let writable: Vec<&Key> = lists.iter().filter(|key| !key.starts_with("alarm")).collect();
        self.commit_all(auditors, &writable, |mark, key| match Ref::named(key) {
            list if game::has_flag(key) => Order::new(mark, game::toggle(mark, list.clone()), &[list]),
            list => Order::update(mark, vec![], vec![list], Ending::Commit),
        });
    }

    pub(crate) fn audit(&mut self) {
        let (lists, auditors) = (self.used_lists(), self.add_auditors());
        self.write_all(&auditors, &lists);
        self.commit_all(&auditors, &[&Key::default()], |mark, _| {
            Order::new(mark, game::count_gold(mark), &[])
        });

        // An alarm's audit commits once its timer is done. A timer that then runs again has a period to show it.
        let read = |mark, key: &Key| Order::new(mark, game::audit(mark, Ref::named(key)), &[]);
        let alarms: Vec<&Key> = lists.iter().filter(|key| key.starts_with("alarm")).collect();
        if !alarms.is_empty() {
            self.commit_all(&auditors, &alarms, read);
            self.run_for(1100 * MS);
        }
        let earlier = self.record.history.tasks.len();
        self.commit_all(&auditors, &lists.iter().collect::<Vec<_>>(), read);
        let reads = self.record.history.tasks[earlier..].iter().flat_map(|task| task.reads());
        let too_long = BTreeSet::from_iter(reads.filter(|it| it.skipped > 0).map(|it| it.key.clone()));
        for key in too_long {
            self.read_whole(&[key]);
        }
    }

    /// Commits a task for each list. Only a pending timer or an expired session is a reason to try again.
    pub(crate) fn commit_all(
        &mut self,
        players: &[usize],
        lists: &[&Key],
        order: impl Fn(Mark, &Key) -> Order,
    ) {
        let (mut left, end) = (lists.to_vec(), self.now() + PATIENCE);
        loop {
            let turns = left.iter().zip(players.iter().cycle());
            let marks: Vec<Mark> =
                turns.map(|(key, &player)| self.submit(player, |mark| order(mark, key))).collect();
            self.await_answers();
            let mut marks = marks.into_iter();
            left.retain(|key| match marks.next().map(|mark| (mark, self.answer(mark))) {
                Some((_, Some(Answer::Committed(_)))) => false,
                Some((mark, Some(Answer::Rejected { code, .. }))) if code != REFUSED => {
                    panic!(
                        "{}, on {key}, was {code} after the faults{}",
                        self.record.by_mark(mark),
                        self.describe()
                    )
                }
                _ => true,
            });
            let Some(key) = left.first() else { return };
            assert!(self.now() < end, "no progress: the timer of {key} does not fire{}", self.describe());
            self.run_for(SECOND);
        }
    }
}
