//! Followers that share a folder on bad storage, by bad clocks. Each cut that they report must stay whole for as long as is promised.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use unzoned_api::Key;
use unzoned_backup::{
    Answer, Archive, Call, Dispatch, Folder, Following, InMemory, Manifest, NewFile, Origin, Pin, Plan,
    Reach, Time, Timeline, back_up, follow,
};
use unzoned_cell::query::{Query, Reply};
use unzoned_cell::{CellId, Layout, NodeId};
use unzoned_check::cut::Cut;

use crate::backups::{lists_among, objects_in};
use crate::dice::Dice;
use crate::env::{MS, Micros, SECOND};
use crate::tools::{Run, Terminal};
use crate::{Setup, World};

const EVERY: Duration = Duration::from_millis(200);
const KEEP: Micros = 8 * SECOND;
const ROUNDS: usize = 50;
const DAY_MS: u64 = 86_400_000;
const MANIFEST: &str = "backup.json";

/// What the followers share.
struct Scene {
    dice: RefCell<Dice>,
    files: InMemory,
    /// Each file that was copied from the world, as it was written.
    originals: InMemory,
    names: RefCell<BTreeSet<String>>,
    /// The chance that a request is lost, and that its answer is.
    loss: Cell<f64>,
    /// For larger files, the disk is full.
    room_bytes: Cell<usize>,
    has_room_for_a_base: Cell<bool>,
    /// Files that the disk cannot read.
    unreadable: RefCell<BTreeSet<String>>,
    /// Each time in a report of a stored moment, and when that came.
    reports: RefCell<Vec<(Time, Micros)>>,
}

/// One follower's machine.
#[derive(Clone)]
struct Machine(Terminal, Rc<Scene>);

impl Scene {
    fn new(seed: u64) -> Rc<Scene> {
        let (files, originals, names, loss, unreadable, reports) = Default::default();
        let (dice, room_bytes) = (Dice::new(seed).into(), usize::MAX.into());
        Rc::new(Scene {
            dice,
            files,
            originals,
            names,
            loss,
            room_bytes,
            has_room_for_a_base: true.into(),
            unreadable,
            reports,
        })
    }

    fn chance(&self, probability: f64) -> bool {
        self.dice.borrow_mut().chance(probability)
    }

    fn put(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        if bytes.len() > self.room_bytes.get() || name.contains("-base-") && !self.has_room_for_a_base.get() {
            return Err(ErrorKind::StorageFull.into());
        }
        assert!(self.names.borrow_mut().insert(name.into()), "{name} is written twice");
        self.files.0.borrow_mut().insert(name.into(), bytes.into());
        if !name.ends_with(MANIFEST) || !manifest_in(bytes).is_folded() {
            self.originals.0.borrow_mut().insert(name.into(), bytes.into());
        }
        Ok(())
    }

    /// Flips a bit in a fold whose cuts are all there. It does not wait until a follower has read the fold to rely on it.
    fn damage_a_fold(&self, earlier: &BTreeSet<String>) -> bool {
        let mut files = self.files.0.borrow_mut();
        let is_new_fold =
            |name: &&String| !earlier.contains(*name) && !self.originals.0.borrow().contains_key(*name);
        let Some(fold) = files.keys().filter(is_new_fold).find_map(|it| it.strip_suffix(MANIFEST)) else {
            return false;
        };
        let own = Vec::from_iter(files.keys().filter(|it| it.starts_with(fold)).cloned());
        let dice = &mut *self.dice.borrow_mut();
        let file = files.get_mut(&dice.pick(&own)).expect("it was listed");
        let at = dice.below(file.len());
        file[at] ^= 1 << dice.below(8);
        true
    }
}

fn manifest_in(text: &[u8]) -> Manifest {
    serde_json::from_slice(text).expect("it is whole")
}

impl Machine {
    /// A request may be lost, or be done and go unanswered, or be done after it has been given up.
    async fn request<T>(&self, work: impl FnOnce(&Scene) -> io::Result<T> + 'static) -> io::Result<T> {
        let Machine(terminal, scene) = self.clone();
        let longest_ms = if scene.chance(scene.loss.get() / 8.0) { 3000 } else { 2 };
        let [there, back] =
            [(); 2].map(|()| Duration::from_millis(scene.dice.borrow_mut().within(0..=longest_ms)));
        terminal.sleep(there).await;
        if !scene.chance(scene.loss.get()) {
            let outcome = work(&scene);
            terminal.sleep(back).await;
            return if scene.chance(scene.loss.get()) { Err(ErrorKind::TimedOut.into()) } else { outcome };
        } else if scene.chance(0.5) {
            self.0.spawn(async move {
                terminal.sleep(2 * EVERY).await;
                _ = work(&scene);
            });
        }
        Err(ErrorKind::TimedOut.into())
    }
}

fn now<T>(work: impl Future<Output = T>) -> T {
    work.now_or_never().expect("memory never waits")
}

impl Folder for Machine {
    type NewFile = Upload;

    async fn create(&self, name: &str) -> io::Result<Upload> {
        Ok(Upload(self.clone(), name.into(), Vec::new()))
    }

    async fn list(&self, limit: usize) -> io::Result<Vec<String>> {
        self.request(move |scene| now(scene.files.list(limit))).await
    }

    async fn size(&self, name: &str) -> io::Result<u64> {
        let name = name.to_owned();
        self.request(move |scene| now(scene.files.size(&name))).await
    }

    async fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        if self.1.unreadable.borrow().contains(name) {
            return Err(io::Error::other("input/output error"));
        }
        let name = name.to_owned();
        self.request(move |scene| now(scene.files.read(&name, range))).await
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        let name = name.to_owned();
        self.request(move |scene| now(scene.files.remove(&name))).await
    }

    async fn publish(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        Upload(self.clone(), name.into(), bytes.into()).finish().await
    }
}

struct Upload(Machine, String, Vec<u8>);

impl NewFile for Upload {
    async fn append(&mut self, bytes: Bytes) -> io::Result<()> {
        self.2.extend(bytes);
        Ok(())
    }

    async fn finish(self) -> io::Result<()> {
        let Upload(machine, name, bytes) = self;
        machine.request(move |scene| scene.put(&name, &bytes)).await
    }
}

impl Reach for Machine {
    async fn layout(&self) -> Option<Layout> {
        self.0.layout().await
    }

    async fn ask(&self, node: NodeId, cell: CellId, query: &Query) -> Option<Reply> {
        self.0.ask(node, cell, query).await
    }

    async fn sleep(&self, time: Duration) {
        self.0.sleep(time).await;
    }

    fn now(&self) -> Duration {
        self.0.now()
    }

    fn name(&self, node: NodeId) -> String {
        self.0.name(node)
    }

    fn tell(&self, news: &str) {
        if let Some(time) = news.strip_prefix("stored the ").and_then(|it| it.split(' ').nth(2)) {
            let time = time.trim_end_matches(':').parse().expect("it is a time");
            self.1.reports.borrow_mut().push((time, self.now().as_micros() as Micros));
        }
        self.0.tell(news);
    }
}

impl Dispatch for Machine {
    async fn call(&self, node: NodeId, call: &Call) -> Option<Answer> {
        self.0.call(node, call).await
    }
}

/// A follower, and how far its wall clock is from the start of the simulation.
struct Follower(Run<()>, Rc<Cell<u64>>);

fn start(world: &mut World, scene: &Rc<Scene>, clock_ms: u64, keep: Micros) -> Follower {
    let (scene, clock_ms) = (scene.clone(), Rc::new(Cell::new(clock_ms)));
    let ahead_ms = clock_ms.clone();
    let run = world.start_tool(async move |terminal| {
        let origin = || Origin {
            id: terminal.new_run(),
            began_ms: ahead_ms.get() + terminal.now().as_millis() as u64,
            ..Origin::default()
        };
        let (machine, keep) = (Machine(terminal.clone(), scene), Duration::from_micros(keep));
        let following = Following { every: EVERY, keep, unfolded_bytes: 0 };
        _ = follow(&machine, &machine, &Plan::new(origin()), following, origin).await;
    });
    Follower(run, clock_ms)
}

fn objects_at(folder: &InMemory, time: Time) -> BTreeMap<Key, Bytes> {
    let archive = now(Archive::at(folder.clone(), Some(time)));
    let archive = archive.unwrap_or_else(|error| panic!("the cut of {time} is refused: {error:#}"));
    assert_eq!(archive.manifest.taken(), time, "another cut is taken");
    objects_in(&archive)
}

/// Panics on a failure. Returns how many cuts were reported, and how many folds were damaged.
pub fn follow_into_a_bad_folder(seed: u64) -> (usize, usize) {
    let (mut world, mut dice) = (World::new(Setup::quiet(seed, 1, 1)), Dice::new(seed));
    let scene = Scene::new(dice.seed());
    let (player, mut followers) = (world.add_player(None), Vec::<Follower>::new());
    let (mut clock_ms, mut pinned, mut damaged) = (100 * DAY_MS, None::<(Pin, Time)>, 0);
    for round in 0..ROUNDS {
        followers.retain(|it| !it.0.is_over());
        scene.loss.set(dice.pick(&[0.0, 0.0, 0.02, 0.2]));
        scene.room_bytes.set(dice.pick(&[usize::MAX, usize::MAX, usize::MAX, usize::MAX, 1200, 0]));
        if dice.chance(0.15) {
            // Never to a time that a cut has already, since no time could then name either.
            clock_ms = dice.within(1..=200) * DAY_MS + round as u64 * 3_600_000 / 4;
            followers.iter().for_each(|it| it.1.set(clock_ms));
        }
        if followers.is_empty() || dice.chance(0.15) {
            followers.retain(|_| dice.chance(0.7));
            for _ in 0..dice.within(1..=2) {
                followers.push(start(&mut world, &scene, clock_ms, dice.pick(&[KEEP, KEEP, 100 * KEEP])));
            }
        }
        for _ in 0..10 {
            let (list, earlier) = (format!("l{}", dice.below(20)), scene.names.borrow().clone());
            world.send(player, &[], &[&list], None);
            world.run_for(100 * MS);
            damaged += usize::from(dice.chance(0.3) && scene.damage_a_fold(&earlier));
        }
        let reports = scene.reports.borrow();
        let young =
            Vec::from_iter(reports.iter().filter(|it| world.now() - it.1 < KEEP * 3 / 4).map(|it| it.0));
        for &time in young.iter().chain(reports.last().map(|it| &it.0)).chain(pinned.as_ref().map(|it| &it.1))
        {
            assert!(
                objects_at(&scene.files, time) == objects_at(&scene.originals, time),
                "{time} has changed"
            );
        }
        if let Some((pin, _)) = pinned.take_if(|_| dice.chance(0.1)) {
            now(pin.release(&scene.files));
        } else if let (None, Some(&time), true) = (&pinned, young.first(), dice.chance(0.2)) {
            let archive = now(Archive::at(&scene.files, Some(time))).expect("it was read");
            now(archive.check()).expect("it was read");
            let mut pin = Pin::of(&archive, round as u64).expect("it is of a chain");
            now(pin.renew(&scene.files)).and_then(|()| now(archive.confirm())).expect("it is young");
            pinned = Some((pin, time));
        }
    }

    // Of two, one ends. Once the other has run for all that is kept, nothing is left of the trouble.
    pinned.into_iter().for_each(|(pin, _)| now(pin.release(&scene.files)));
    scene.loss.set(0.0);
    scene.room_bytes.set(usize::MAX);
    world.run_for(KEEP);
    followers.extend([(); 2].map(|()| start(&mut world, &scene, clock_ms, KEEP)));
    let earlier = scene.names.borrow().clone();
    world.run_for(KEEP + SECOND);
    assert_eq!(followers.iter().filter(|it| !it.0.is_over()).count(), 1);
    assert_eq!(scene.files.0.borrow().keys().find(|name| earlier.contains(*name)), None);

    let (reports, history) = (scene.reports.take(), world.history());
    for &(time, _) in reports.iter().step_by(10) {
        let lists = lists_among(objects_at(&scene.originals, time), &history);
        unzoned_check::cut::check(&history, &Cut { began: 0, ..lists })
            .unwrap_or_else(|anomaly| panic!("{anomaly}"));
    }
    let (key, mut values) = (Key::new("list", "l0"), Vec::new());
    let note = |_, value: Option<&Bytes>| {
        values.push(value.cloned());
        Ok(())
    };
    now(async { Timeline::read(&scene.originals).await?.history(&key, (None, None), note).await })
        .expect("all is there");
    assert!(values.is_sorted_by_key(|it| it.as_ref().map(Bytes::len)), "a list has shrunk in its history");
    for &(time, _) in reports.iter().step_by(10) {
        assert!(
            values.contains(&objects_at(&scene.originals, time).remove(&key)),
            "the history lacks {time}"
        );
    }
    (reports.len(), damaged)
}

/// Starts a plain backup and a follower on one folder, within a few milliseconds. Returns whether each has succeeded.
pub fn back_up_beside_a_follower(seed: u64) -> [bool; 2] {
    let (mut world, scene) = (World::new(Setup::quiet(seed, 1, 1)), Scene::new(seed));
    let (shared, delay) = (scene.clone(), Duration::from_millis(seed % 8));
    world.run_for(SECOND);
    let plain = world.start_tool(async move |terminal| {
        let origin = Origin { id: terminal.new_run(), ..Origin::default() };
        terminal.sleep(delay).await;
        let machine = Machine(terminal, shared);
        back_up(&machine, &machine, &Plan::new(origin)).await.is_ok()
    });
    world.run_for(4 * MS);
    let follower = start(&mut world, &scene, DAY_MS, KEEP);
    world.run_for(KEEP);
    now(Archive::open(&scene.files)).expect("the folder has a backup");
    [plain.take() == Some(true), !follower.0.is_over()]
}

/// Fills a disk with one chain, and starts a follower that is to keep little of it. Returns how many files it has before and after.
pub fn keep_less_on_a_full_disk() -> [usize; 2] {
    let (mut world, scene) = (World::new(Setup::quiet(0, 1, 1)), Scene::new(0));
    let (player, first) = (world.add_player(None), start(&mut world, &scene, DAY_MS, 100 * KEEP));
    for round in 0..400 {
        let list = format!("l{}", if round < 100 { round } else { 0 });
        world.send(player, &[], &[&list], None);
        world.run_for(50 * MS);
        // There is room for folds, and none for another base.
        scene.has_room_for_a_base.set(scene.reports.borrow().is_empty());
    }
    drop(first);
    scene.room_bytes.set(0);
    let (before, last) = (scene.files.0.borrow().len(), scene.reports.borrow().last().expect("it has run").0);
    let _second = start(&mut world, &scene, DAY_MS, KEEP);
    world.run_for(KEEP + SECOND);
    assert!(objects_at(&scene.files, last) == objects_at(&scene.originals, last));
    [before, scene.files.0.borrow().len()]
}

/// Makes the parts of a follower's first base unreadable. Returns whether its last cut can be read a while later.
pub fn follow_on_a_bad_sector() -> bool {
    let (mut world, scene) = (World::new(Setup::quiet(0, 1, 1)), Scene::new(0));
    let player = world.add_player(None);
    world.send(player, &[], &["l0"], None);
    world.run_for(SECOND);
    let _follower = start(&mut world, &scene, DAY_MS, KEEP);
    world.run_for(SECOND);
    let is_part_of_a_base = |name: &&String| name.contains("-base-") && !name.ends_with(MANIFEST);
    scene.unreadable.replace(scene.names.borrow().iter().filter(is_part_of_a_base).cloned().collect());
    world.run_for(KEEP);
    let mut files = scene.files.0.take();
    files.retain(|name, _| !scene.unreadable.borrow().contains(name));
    now(async { Archive::at(InMemory(Rc::new(files.into())), None).await?.check().await }).is_ok()
}
