//! The upkeep, driven by hand so that each step falls at a chosen moment.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use unzoned_wire::disk::Delta;

use super::*;
use crate::Identity;

const CELL: CellId = CellId(1);
const FILE_BYTES: u64 = 16 << 10;

/// One cell's objects, and what they should be.
struct Bench {
    objects: Objects,
    expected: Mutex<BTreeMap<Key, Bytes>>,
    dir: TempDir,
}

impl Bench {
    fn new() -> Bench {
        let dir = tempfile::tempdir().unwrap();
        Bench { objects: open(&dir, Start::New(Pairing::default())), expected: Mutex::default(), dir }
    }

    fn restart(self) -> Bench {
        drop(self.objects);
        Bench { objects: open(&self.dir, Start::Existing), ..self }
    }

    /// One checkpoint. Each of `whole` gets that many new bytes, or is deleted. Then each of `edited` gets a delta.
    fn write(
        &self,
        whole: impl IntoIterator<Item = (u32, Option<usize>)>,
        edited: impl IntoIterator<Item = u32>,
    ) {
        let mut expected = self.expected.lock();
        let index = self.objects.last_checkpoint(CELL).unwrap().map_or(1, |last| last.index + 1);
        let noise = |bytes| Bytes::from_iter(rand::random_iter().take(bytes));
        let whole = Vec::from_iter(whole.into_iter().map(|(number, bytes)| (key(number), bytes.map(noise))));
        for (key, value) in whole.clone() {
            match value {
                Some(bytes) => expected.insert(key, bytes),
                None => expected.remove(&key),
            };
        }
        let edit = |number| {
            let value = expected.get_mut(&key(number))?;
            let old = std::mem::replace(value, [value.clone(), noise(3)].concat().into());
            Some((key(number), Delta::between(&old, value)))
        };
        let job = CheckpointJob::with_deltas_for_tests(index, 1, whole, edited.into_iter().filter_map(edit));
        self.objects.checkpoint(CELL, &job).unwrap();
    }

    fn fill(&self, numbers: impl IntoIterator<Item = u32>, bytes: usize) {
        self.write(numbers.into_iter().map(|number| (number, Some(bytes))), []);
    }

    fn settle(&self) {
        while self.objects.keep_up(|| true).unwrap() {}
    }

    /// Merges what is due, with `meanwhile` in the middle of that.
    fn merge_around(&self, meanwhile: impl FnOnce()) {
        let meanwhile = Cell::new(Some(meanwhile));
        self.objects.merge_out_of_turn(CELL, || meanwhile.take().map(|it| it()).is_some()).unwrap();
        assert!(meanwhile.take().is_none(), "no merge was due");
    }

    fn bytes_on_disk(&self) -> u64 {
        let files = fs::read_dir(&self.objects.files.dir).unwrap();
        files.map(|file| file.unwrap().metadata().unwrap().len()).sum()
    }

    /// The contents, and the counts of live bytes.
    #[track_caller]
    fn check(&self) {
        let shelf = self.objects.shelf(CELL);
        let scanned = shelf.scan(None, usize::MAX).unwrap();
        scanned.iter().for_each(|(key, stored)| assert_eq!(shelf.load(key).unwrap().as_ref(), Some(stored)));
        let found = BTreeMap::from_iter(scanned.into_iter().map(|(key, stored)| (key, stored.bytes)));
        assert!(found == *self.expected.lock(), "the objects are not as they were written");
        let mut live = BTreeMap::new();
        for (_, head) in shelf.heads().from(&[]).unwrap().map(Result::unwrap).filter(|it| !it.1.is_empty()) {
            let bulk = head::Head::decode(&key(0), &head).unwrap().bulk();
            bulk.inspect(|bulk| *live.entry(bulk.file).or_default() += bulk.bytes);
        }
        assert_eq!(BTreeMap::from_iter(shelf.segments.iter().map(|(&id, it)| (id, it.live_bytes))), live);
    }
}

fn open(dir: &TempDir, start: Start) -> Objects {
    let options = Options::new(dir.path(), Identity { cluster: "c".into(), node: "n".into() });
    let options = Options { file_bytes: FILE_BYTES, ..options };
    let objects = Objects::open(&dir.path().join("objects"), &options, start, 0, Arc::default()).unwrap();
    objects.finish_recovery().unwrap();
    objects
}

fn key(number: u32) -> Key {
    Key::new("ship", &number.to_string())
}

fn write_at_random(bench: &Bench, random: &mut StdRng) {
    let sizes = [None, Some(40), Some(500), Some(2000), Some(2000)];
    let whole =
        Vec::from_iter((0..30).map(|_| (random.random_range(..200), sizes[random.random_range(..5usize)])));
    bench.write(whole, (0..100).map(|_| random.random_range(..200)));
}

#[test]
fn no_order_of_checkpoints_upkeep_and_restarts_changes_an_object_or_miscounts_a_byte() {
    let (mut bench, mut random) = (Bench::new(), StdRng::seed_from_u64(1));
    for _ in 0..300 {
        match random.random_range(0..10) {
            0 => bench = bench.restart(),
            1..3 => _ = bench.objects.keep_up(|| true).unwrap(),
            _ => write_at_random(&bench, &mut random),
        }
        bench.check();
    }
}

#[test]
fn a_checkpoint_of_small_edits_tells_how_much_it_has_written_again() {
    let bench = Bench::new();
    bench.fill(0..100, 400);
    assert_eq!(bench.objects.bytes(CELL).rewritten, 0);
    bench.write([], 0..100);
    assert!((40_000..42_000).contains(&bench.objects.bytes(CELL).rewritten));
}

/// The account of the disk only learns of it afterwards. See journal/bugs/small-edits-fill-a-disk.md.
#[test]
#[should_panic(expected = "a checkpoint is far larger than its log")]
fn known_bug_checkpoints_of_equally_small_edits_take_about_equal_room() {
    let bench = Bench::new();
    bench.fill(0..200, 2000);
    let edit_all = || {
        let before = bench.objects.bytes(CELL).files;
        bench.write([], 0..200);
        bench.objects.bytes(CELL).files.saturating_sub(before)
    };
    let first = edit_all();
    assert!((0..200).all(|_| edit_all() < 3 * first), "a checkpoint is far larger than its log");
}

#[test]
fn objects_that_are_loaded_together_are_what_was_written_and_stop_at_their_limit() {
    let (bench, mut random) = (Bench::new(), StdRng::seed_from_u64(3));
    let (objects, keys) = (&bench.objects, Vec::from_iter((0..200).map(key)));
    for _ in 0..40 {
        write_at_random(&bench, &mut random);
        objects.keep_up(|| true).unwrap();
        let loaded = objects.load_many(CELL, &keys, usize::MAX).unwrap();
        assert_eq!(loaded.len(), keys.len());
        loaded.iter().for_each(|(key, stored)| {
            assert_eq!(stored.as_ref().map(|it| &it.bytes), bench.expected.lock().get(key))
        });
    }
    assert_eq!(objects.load_many(CELL, &keys, 0).unwrap().len(), 1);
}

#[test]
fn garbage_that_is_collected_beside_checkpoints_costs_no_delta_and_no_reader_its_files() {
    let (bench, mut random) = (Bench::new(), StdRng::seed_from_u64(2));
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for _ in 0..200 {
                write_at_random(&bench, &mut random);
                bench.check();
            }
        });
        while !writer.is_finished() {
            bench.objects.keep_up(|| true).unwrap();
        }
    });
    bench.restart().check();
}

#[test]
fn a_file_stays_for_as_long_as_a_reader_has_it() {
    let bench = Bench::new();
    bench.fill(0..100, 2000);
    let old = bench.objects.shelf(CELL);
    bench.objects.begin_erasing(CELL).unwrap();
    bench.settle();
    assert_eq!(old.scan(None, usize::MAX).unwrap().len(), 100);
    drop(old);
    bench.settle();
    assert!(bench.bytes_on_disk() < 100, "more than the manifest is left");
}

#[test]
fn a_merge_keeps_what_was_written_meanwhile_even_if_that_was_merged_too() {
    let bench = Bench::new();
    (0..20).for_each(|round| bench.fill([round, 99], 40));
    bench.merge_around(|| (0..60).for_each(|round| bench.write([(round, None), (99, Some(40))], [])));
    bench.restart().check();
}

#[test]
fn a_merge_does_not_bring_back_objects_that_a_snapshot_or_an_erasure_has_replaced() {
    let checkpoint = Checkpoint { index: 9, term: 1, books: "".into() };
    for is_erased in [false, true] {
        let bench = Bench::new();
        (0..3).for_each(|round| bench.fill([round], 40));
        bench.merge_around(|| {
            if is_erased {
                bench.objects.begin_erasing(CELL)
            } else {
                bench.objects.install(CELL, &checkpoint)
            }
            .unwrap();
            bench.expected.lock().clear();
            (10..14).for_each(|round| bench.fill([round], 40));
        });
        bench.check();
    }
}

#[test]
fn a_deletion_outlives_a_merge_that_leaves_out_the_run_with_its_object() {
    let bench = Bench::new();
    bench.fill(0..300, 100);
    (0..3).for_each(|number| bench.write([(number, None)], []));
    bench.settle();
    assert_eq!(bench.objects.shelf(CELL).runs.len(), 2);
    bench.check();
}

#[test]
fn checkpoints_keep_runs_and_garbage_within_bounds_by_themselves_if_the_upkeep_never_comes() {
    let (bench, mut random) = (Bench::new(), StdRng::seed_from_u64(3));
    bench.fill(0..1000, 2000);
    for _ in 0..150 {
        bench.fill((0..60).map(|_| random.random_range(..1000)), 2000);
        while bench.objects.sweep().unwrap() {}
        assert!(bench.objects.shelf(CELL).runs.len() <= 24);
        assert!(bench.bytes_on_disk() < 5_000_000, "2 MB take {}", bench.bytes_on_disk());
    }
    bench.check();
}

#[test]
fn many_small_checkpoints_do_not_leave_many_files() {
    let bench = Bench::new();
    (0..100).for_each(|number| bench.fill([number], 600));
    bench.settle();
    assert!(fs::read_dir(&bench.objects.files.dir).unwrap().count() < 30);
    bench.check();
}

#[test]
fn a_manifest_that_may_be_on_the_disk_keeps_its_files_and_none_is_written_after_it() {
    let bench = Bench::new();
    let obstacle = bench.objects.files.dir.join("manifest.unfinished");
    fs::create_dir(&obstacle).unwrap();
    let job = CheckpointJob::for_tests(1, 1, vec![(key(1), Some(vec![7; 600].into()))]);
    assert!(matches!(bench.objects.checkpoint(CELL, &job), Err(Trouble::Io(_))));
    fs::remove_dir(obstacle).unwrap();
    assert!(!bench.objects.sweep().unwrap());
    assert!(matches!(bench.objects.begin_erasing(CELL), Err(Trouble::Io(_))));
}

#[test]
fn objects_that_no_cell_uses_are_swept_away_even_after_a_restart() {
    let bench = Bench::new();
    let many = Vec::from_iter((0..300).map(|n| (key(n), Stored { stamp: 1, bytes: vec![7; 600].into() })));
    let checkpoint = Checkpoint { index: 1, term: 1, books: "".into() };
    let (erased, abandoned) = (CellId(2), CellId(3));
    for (cell, snapshot) in [(CELL, &many[..]), (CELL, &many[..2]), (erased, &many[..])] {
        bench.objects.stage(cell, true, snapshot.to_vec()).unwrap();
        bench.objects.install(cell, &checkpoint).unwrap();
    }
    bench.objects.begin_erasing(erased).unwrap();
    bench.objects.stage(abandoned, true, many.clone()).unwrap();
    let bench = bench.restart();
    assert_eq!(bench.objects.half_erased(), [erased]);
    assert!(bench.bytes_on_disk() < 2000);
    bench.expected.lock().extend(many.into_iter().take(2).map(|(key, stored)| (key, stored.bytes)));
    bench.check();
}

#[test]
fn a_listing_names_all_objects_of_the_slots_that_it_gets_through() {
    let Bench { objects, .. } = &Bench::new();
    let keys = ["a/~1.1", "a/~2.1", "b/~2.2", "a/~5.1", "a/~3fff.1"].map(Key::from);
    let bulky = keys.iter().map(|key| (key.clone(), Some(vec![7; 600].into())));
    objects.checkpoint(CELL, &CheckpointJob::for_tests(1, 1, bulky.collect())).unwrap();
    assert_eq!(objects.list(CELL, 2..9, 1).unwrap(), (2..5, keys[1..3].to_vec()));
    assert_eq!(objects.list(CELL, 2..4, 9).unwrap(), (2..4, keys[1..3].to_vec()));
    assert_eq!(objects.list(CELL, 3..0x4000, 9).unwrap(), (3..0x4000, keys[3..].to_vec()));
    assert_eq!(objects.list(CellId(2), 0..9, 9).unwrap(), (0..9, Vec::new()));
}

#[test]
fn damage_to_a_value_that_has_been_replaced_is_found() {
    let bench = Bench::new();
    bench.fill([1, 2], 2000);
    let id = *bench.objects.shelf(CELL).segments.keys().next().unwrap();
    let old = bench.expected.lock()[&key(1)].clone();
    bench.fill([1], 2000);
    let path = bench.objects.files.dir.join(format!("{id:016x}.bulks"));
    let mut bytes = fs::read(&path).unwrap();
    let at = bytes.windows(old.len()).position(|window| window == old).unwrap();
    bytes[at] ^= 1;
    fs::write(path, bytes).unwrap();
    bench.check();
    assert!(matches!(bench.objects.verify(), Err(Trouble::Damaged(_))));
}

#[test]
fn slots_are_weighed_without_their_garbage_and_a_crowded_run_by_a_sample() {
    let bench = Bench::new();
    bench.fill(0..20_000, 600);
    bench.write((0..20_000).filter(|number| number % 3 == 0).map(|number| (number, None)), []);
    for slots in [0..unzoned_base::SLOTS, 1000..3000] {
        let inside = bench.expected.lock().keys().filter(|key| slots.contains(&key.slot().0)).count();
        let each = bench.objects.slot_bytes(CELL, slots).unwrap() / inside as u64;
        assert!((580..700).contains(&each), "{each} bytes");
    }
}
