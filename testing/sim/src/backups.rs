//! Backups that are taken in the storm, judged against the history, and restored into another storm.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use serde::Deserialize;
use tracing::info;
use unzoned_api::Ref;
use unzoned_backup::{Archive, InMemory, Manifest, Origin, Plan, Reach, Source, back_up, restore};
use unzoned_cell::CellId;
use unzoned_check::cut::Cut;
use unzoned_check::{Answer, History, Key, Mark, Task};

use crate::dice::Dice;
use crate::env::{Happening, MS, Micros, SECOND};
use crate::game::{self, MARK_STEP};
use crate::tools::Run;
use crate::workload::{Order, account_of};
use crate::{Fault, Setup, World};

/// No fault lasts this long, so a tool that gives up has failed.
pub const ENDLESS: Duration = Duration::from_secs(3600);

const CRAWL_BYTES_PER_S: u64 = 100_000;

/// What an operator does in one run.
#[derive(Clone, Debug)]
pub struct Chores {
    /// How long into the storm each backup starts. They may overlap.
    backups: Vec<Micros>,
    poll: Micros,
    bytes_per_s: u64,
    step_bytes: usize,
    /// Whether the run goes on to lose a majority for good.
    pub disaster: bool,
}

impl Chores {
    pub(crate) fn draw(dice: &mut Dice, setup: &mut Setup) -> Chores {
        // With only a few entries of log kept, no backup would be cut until the players had gone.
        setup.cell.retained_log_bytes =
            setup.cell.retained_log_bytes.max(dice.scale(1000..=1 << 20) as usize);
        Chores {
            backups: (0..dice.within(1..=6)).map(|_| dice.within(0..=setup.storm)).collect(),
            poll: dice.scale(5 * MS..=100 * MS),
            bytes_per_s: dice.scale(200_000..=20_000_000),
            step_bytes: dice.scale(2000..=1 << 22) as usize,
            disaster: dice.chance(0.4),
        }
    }
}

/// A backup that is under way, and when it began.
pub(crate) type Backup = (Run<anyhow::Result<InMemory>>, Micros);

impl World {
    /// The world must have begun, or be about to.
    pub(crate) fn start_backups(&mut self) {
        let delays = self.cluster.setup.chores.clone().map_or(Vec::new(), |chores| chores.backups);
        delays.into_iter().for_each(|delay| self.cluster.env.after(delay, Happening::BackUp));
    }

    pub(crate) fn start_backup(&mut self) {
        if !self.cluster.statuses().any(|(_, status)| status.begun) {
            return self.cluster.env.after(100 * MS, Happening::BackUp);
        }
        if self.cluster.env.dice.chance(0.2) && self.backups.pop_if(|(run, _)| !run.is_over()).is_some() {
            self.cluster.env.coverage.count("sim_backups_killed");
        }
        let backup = (self.back_up(None), self.now());
        self.backups.push(backup);
    }

    /// With `salvage`, the cells that are left out.
    pub(crate) fn back_up(&mut self, salvage: Option<Vec<CellId>>) -> Run<anyhow::Result<InMemory>> {
        let Chores { poll, bytes_per_s, step_bytes, .. } =
            self.cluster.setup.chores.clone().expect("it has chores");
        let plan = Plan {
            salvage: salvage.is_some(),
            without: salvage.unwrap_or_default(),
            bytes_per_s,
            patience: ENDLESS,
            max_restarts: u32::MAX,
            poll: Duration::from_micros(poll),
            step_bytes,
            ..Plan::new(Origin { id: self.cluster.env.dice.seed(), ..Origin::default() })
        };
        self.start_tool(async move |terminal| {
            let folder = InMemory::default();
            // Some crawl, so that faults come in the middle of their parts.
            let plan = match plan.origin.id % 3 {
                0 => Plan { bytes_per_s: bytes_per_s.min(CRAWL_BYTES_PER_S), step_bytes: 2000, ..plan },
                _ => plan,
            };
            let plan =
                Plan { shared: plan.origin.id.is_multiple_of(2).then(|| terminal.share(&folder)), ..plan };
            back_up(&terminal, &folder, &plan).await.map(|_| folder)
        })
    }

    /// Takes a backup with the usual settings, and throws it away.
    pub fn try_backup(&mut self) -> anyhow::Result<()> {
        let run = self.start_usual_backup();
        self.outcome_of("backup", run).map(drop)
    }

    /// The starts of the recoveries that a backup's manifest would name.
    pub fn recoveries_in_a_backup(&mut self) -> BTreeSet<u64> {
        let run = self.start_usual_backup();
        let folder = self.outcome_of("backup", run).expect("the backup is made");
        let manifest = Manifest::read(&folder).now_or_never().expect("it is in memory");
        manifest.expect("it is whole").starts.recoveries
    }

    /// Restores a backup of this world into another, with no faults but those of `meanwhile`. `None` if the tool fails.
    pub fn restored_while(&mut self, meanwhile: impl FnOnce(&mut World)) -> Option<World> {
        let (folder, mut setup) = (self.take_backup(), self.cluster.setup.clone());
        setup.policy.restored = true;
        let mut world = World::new(setup);
        world.run_while(MS, |world| (!world.cluster.etcd.map.opened).then(|| "no opening".into()));
        world.run_for(SECOND);
        let run = world.start_tool(async move |terminal| {
            restore(&terminal, &Source::Here(&Archive::open(folder).await?), Duration::from_secs(30)).await
        });
        meanwhile(&mut world);
        world.outcome_of("restore", run).ok().map(|_| world)
    }

    /// How many a backup has.
    pub fn count_objects(&mut self) -> u64 {
        let archive = Archive::open(self.take_backup()).now_or_never().expect("memory never waits");
        archive.expect("a finished backup is whole").manifest.objects()
    }

    pub(crate) fn take_backup(&mut self) -> InMemory {
        let run = self.start_usual_backup();
        self.await_tool("backup", run)
    }

    fn start_usual_backup(&mut self) -> Run<anyhow::Result<InMemory>> {
        self.start_backup_at(u64::MAX, InMemory::default())
    }

    fn start_backup_at(&mut self, bytes_per_s: u64, folder: InMemory) -> Run<anyhow::Result<InMemory>> {
        self.start_tool(async move |terminal| {
            let origin = Origin { id: terminal.new_run(), ..Origin::default() };
            let plan = Plan {
                shared: Some(terminal.share(&folder)),
                bytes_per_s,
                step_bytes: 4000,
                ..Plan::new(origin)
            };
            back_up(&terminal, &folder, &plan).await.map(|_| folder)
        })
    }

    /// Starts two backups into one folder, this far apart. Returns how many succeed, and fails unless it then holds a whole one.
    pub fn back_up_twice(&mut self, apart: Micros) -> anyhow::Result<usize> {
        let folder = InMemory::default();
        let first = self.start_backup_at(u64::MAX, folder.clone());
        self.run_for(apart);
        let runs = [first, self.start_backup_at(u64::MAX, folder.clone())];
        let made = runs.into_iter().filter_map(|run| self.outcome_of("backup", run).ok()).count();
        Archive::open(folder).now_or_never().expect("memory never waits").map(|_| made)
    }

    /// Starts a backup, for [`World::finish_backup`].
    pub fn begin_backup(&mut self, bytes_per_s: u64) {
        let backup = (self.start_backup_at(bytes_per_s, InMemory::default()), self.now());
        self.backups.push(backup);
    }

    pub fn is_backing_up(&self) -> bool {
        self.backups.iter().any(|(run, _)| !run.is_over())
    }

    /// Checks that the backup is a moment of the history, and returns that.
    pub fn finish_backup(&mut self) -> Cut {
        let (run, began) = self.backups.pop().expect("a backup was begun");
        let (folder, history) = (self.await_tool("backup", run), self.history());
        let cut = Cut { began, ..lists_in(&folder, &history) };
        unzoned_check::cut::check(&history, &cut).unwrap_or_else(|anomaly| panic!("{anomaly}"));
        cut
    }

    /// Another world, from a backup of this one.
    pub fn restored_copy(&mut self) -> World {
        let folder = self.take_backup();
        self.restore(folder, |_| ())
    }

    /// Takes a backup with the usual settings, and checks that it is a moment of the history.
    pub fn check_backup(&mut self) {
        self.begin_backup(u64::MAX);
        self.finish_backup();
    }

    pub(crate) fn count_backups_in_storm(&mut self) {
        let done = self.backups.iter().filter(|(run, _)| run.is_over()).count() as u64;
        self.cluster.env.coverage.add([("sim_backups_cut_in_storm", done)]);
    }

    /// Checks every backup, and restores one.
    pub(crate) fn judge_backups(&mut self) {
        let (history, mut judged) = (self.history(), Vec::new());
        for (run, began) in std::mem::take(&mut self.backups) {
            let folder = self.await_tool("backup", run);
            let cut = Cut { began, ..lists_in(&folder, &history) };
            unzoned_check::cut::check(&history, &cut).unwrap_or_else(|anomaly| panic!("{anomaly}"));
            judged.push((folder, cut));
        }
        if !judged.is_empty() {
            let (folder, cut) = judged.swap_remove(self.cluster.env.dice.below(judged.len()));
            let mut restored = self.restore(folder, |world| world.ask_early(&cut));
            restored.check_restored(&history, &cut);
            self.cluster.env.coverage.count("sim_backups_restored");
        }
    }

    /// A world of another shape, which was filled from the backup during faults, by a tool that may have died.
    pub(crate) fn restore(&mut self, folder: InMemory, meanwhile: impl FnOnce(&mut World)) -> World {
        info!("restore");
        let (mut setup, wall_us) = (self.cluster.setup.clone(), self.latest_wall_us());
        let dice = &mut Dice::new(self.cluster.env.dice.seed());
        setup.seed = dice.seed();
        setup.policy.nodes = setup.policy.replicas + dice.below(3);
        setup.shares = vec![dice.pick(&[1, 1, 2]); setup.policy.nodes];
        (setup.nodes, setup.policy.restored) = (setup.policy.nodes, true);
        setup.policy.founded_us = Some(wall_us);
        let mut world = World::new(setup);
        for node in world.cluster.node_ids() {
            let behind = wall_us - world.cluster.node(node).machine.clock.read(0).wall_us.min(wall_us);
            world.cluster.apply(Fault::ClockJump(node, behind as i64));
        }
        world.run_while(MS, |world| (!world.cluster.etcd.map.opened).then(|| "no opening".into()));
        meanwhile(&mut world);
        world.nemesis.until = world.now() + SECOND;
        world.cluster.env.after(0, Happening::Nemesis);
        let start = |world: &mut World, delay| {
            let folder = folder.clone();
            world.start_tool(async move |terminal| {
                terminal.sleep(Duration::from_micros(delay)).await;
                let (place, archive) = (&terminal.share(&folder), Archive::open(folder).await?);
                let shared = Source::Shared { manifest: &archive.manifest, place, run: terminal.new_run() };
                restore(&terminal, &if delay % 2 == 0 { shared } else { Source::Here(&archive) }, ENDLESS)
                    .await
            })
        };
        let delay = dice.within(0..=500 * MS);
        let first = start(&mut world, delay);
        world.run_for(delay + dice.scale(10 * MS..=SECOND));
        self.cluster.env.coverage.add([("sim_restores_killed", u64::from(!first.is_over()))]);
        drop(first);
        let second = start(&mut world, dice.within(0..=SECOND));
        world.run_for(SECOND);
        world.outlast_faults();
        world.cluster.mend(world.latest_wall_us());
        world.recover_if_asked();
        world.await_return();
        world.await_tool("restore", second);
        world.settle();
        world
    }

    /// A player who does not wait for the restore. Whenever it gets in, it must find the world whole.
    fn ask_early(&mut self, cut: &Cut) {
        let player = self.add_player(None);
        for key in cut.lists.keys().take(50) {
            self.submit(player, |mark| read(mark, key));
        }
    }

    fn check_restored(&mut self, before: &History, cut: &Cut) {
        self.await_answers();
        let players: Vec<usize> = (0..4).map(|_| self.add_player(None)).collect();
        // These mint keys, which must be new. An alarm's list is read only once its timer is done.
        let shelf = Key::from("restored");
        self.commit_all(&players, &[&shelf; 8], |mark, key| {
            Order::new(mark, game::shelve(mark, Ref::named(key)), &[])
        });
        self.commit_all(&players, &cut.lists.keys().collect::<Vec<_>>(), read);
        for read in self.record.history.tasks.iter().flat_map(Task::reads) {
            let Some(held) = cut.lists.get(&read.key) else { continue };
            assert!(read.skipped == 0, "{} is too long for this check to compare", read.key);
            let is_timers = |mark: &Mark| (1..MARK_STEP - 1).contains(&(mark % MARK_STEP));
            let is_whole = read.marks.strip_prefix(&held[..]).is_some_and(|new| new.iter().all(is_timers));
            let is_once = read.marks.iter().collect::<BTreeSet<_>>().len() == read.marks.len();
            assert!(is_whole && is_once, "the backup has {held:?}, and the restored world {read:?}");
        }

        let marks: BTreeSet<&Mark> = cut.lists.values().flatten().collect();
        for player in players {
            let prefix = format!("{}/", account_of(player));
            let mut held = before.tasks.iter().filter(|task| marks.contains(&task.mark));
            let first = held.find_map(|task| Some((task.mark, task.id.as_ref()?.strip_prefix(&prefix)?)));
            let Some((first, id)) = first else { continue };
            let repeat = self.send(player, &[], &[], Some(id));
            self.await_answers();
            if let Some(Answer::Committed(reply)) = self.answer(repeat) {
                assert_eq!(reply.mark, first, "the restored world has forgotten the id {prefix}{id}");
            }
        }
    }
}

fn read(mark: Mark, key: &Key) -> Order {
    Order::new(mark, game::audit(mark, Ref::named(key)), &[])
}

pub(crate) fn objects_in(archive: &Archive<InMemory>) -> BTreeMap<unzoned_api::Key, Bytes> {
    let mut objects = BTreeMap::new();
    let gather = |key: unzoned_api::Key, bytes| {
        assert!(objects.insert(key.clone(), bytes).is_none(), "the backup has {key} twice");
        Ok(())
    };
    archive.for_each(gather).now_or_never().expect("memory never waits").expect("a finished backup is whole");
    objects
}

fn lists_in(folder: &InMemory, history: &History) -> Cut {
    let archive = Archive::open(folder.clone()).now_or_never().expect("memory never waits");
    lists_among(objects_in(&archive.expect("a finished backup is whole")), history)
}

/// A backup's lists. Those with minted names get deleted, so their absence says nothing.
pub(crate) fn lists_among(objects: BTreeMap<unzoned_api::Key, Bytes>, history: &History) -> Cut {
    #[derive(Deserialize)]
    struct List {
        marks: Vec<Mark>,
        children: Vec<String>,
    }

    let tasks = history.tasks.iter();
    let used = tasks.flat_map(|task| task.intends.iter().chain(task.reads().iter().map(|read| &read.key)));
    let lists = used.filter(|key| !key.starts_with('~')).map(|key| (key.clone(), Vec::new())).collect();
    let (mut cut, mut children) = (Cut { began: 0, lists }, Vec::new());
    for (key, bytes) in objects {
        if key.kind() == "list" {
            let list: List = rmp_serde::from_slice(unzoned_api::host::Stored::of(&bytes).body)
                .expect("a list is stored as a map");
            cut.lists.insert(key.name().into(), list.marks);
            children.extend(list.children);
        }
    }
    let is_held = |child: &&String| cut.lists.contains_key(child.trim_start_matches("list/"));
    assert_eq!(children.iter().find(|child| !is_held(child)), None, "the backup lacks a child of a shelf");
    cut
}
