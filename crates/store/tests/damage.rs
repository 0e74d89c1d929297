//! Whatever is done to its files, a store comes back as it once was, or empty, or says that it is damaged.
//!
//! `UNZONED_DAMAGE_SEEDS=100 cargo test -p unzoned-store --test damage -- --nocapture` tries many more.

mod support;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use support::image::Image;
use support::workload::Workload;
use support::{Node, World, append, checkpoint, options};
use tempfile::tempdir;
use unzoned_store::{Fault, Options};
use unzoned_wire::disk::{Append, DiskRequest, Entry};

const LOG: &str = "data/log/0000000000000001.raftlog";
const MANIFEST: &str = "data/objects/manifest";

enum Outcome {
    Opened(World),
    SetAsideAtOpen,
    SetAsideAfterFault,
}

fn outcome(image: &Image) -> Outcome {
    let dir = image.restore();
    let mut faults = 0;
    // A fault in the engine's own thread has no known cause, and then the start after it verifies.
    loop {
        if let Ok(world) = Node::open(dir.path()).contents() {
            let set_aside = dir.path().join("damaged").exists();
            assert!(!set_aside || world.is_empty());
            return match (set_aside, faults) {
                (false, _) => Outcome::Opened(world),
                (true, 0) => Outcome::SetAsideAtOpen,
                (true, _) => Outcome::SetAsideAfterFault,
            };
        }
        faults += 1;
        assert!(faults < 2, "a restart did not get past the damage");
    }
}

/// Returns what it did.
fn damage(image: &mut Image, older: &Image, random: &mut StdRng) -> String {
    // A folder first, or the log's many files would take nearly all of the blows.
    let folder = ["data/log", "data/objects", "data/objects", MANIFEST].choose(random).unwrap();
    let files = image.0.iter().filter(|(path, bytes)| path.starts_with(folder) && !bytes.is_empty());
    let Some(path) = files.map(|(path, _)| path.clone()).choose(random) else { return "nothing".into() };
    let bytes = image.0.get_mut(&path).unwrap();
    let at = random.random_range(..bytes.len());
    let how = random.random_range(0..10);
    match how {
        0..5 => bytes[at] ^= 1 << random.random_range(0..8),
        5 => bytes.truncate(at),
        6 => bytes.iter_mut().skip(at / 512 * 512).take(512).for_each(|byte| *byte = 0),
        7 => drop(image.0.remove(&path)),
        8 => image.take_from(older, &path),
        _ => image.take_from(older, path.parent().unwrap()),
    }
    format!("damage {how} at byte {at} of {}", path.display())
}

#[test]
fn random_damage_leaves_an_earlier_state_or_is_detected() {
    let seeds = std::env::var("UNZONED_DAMAGE_SEEDS").map_or(3, |seeds| seeds.parse().unwrap());
    let mut tally = BTreeMap::<&str, u32>::new();
    let mut wrong = Vec::new();
    for seed in 0..seeds {
        let dir = tempdir().unwrap();
        let mut workload = Workload::new(seed);
        let [older, newest] = [220, 40].map(|steps| {
            let node = Node::open(dir.path());
            (0..steps).for_each(|_| workload.next_step().run(&node).unwrap());
            drop(node);
            Image::of(dir.path())
        });
        let mut random = StdRng::seed_from_u64(seed);
        for _ in 0..100 {
            let mut image = newest.clone();
            let blows: Vec<_> =
                (0..random.random_range(1..=2)).map(|_| damage(&mut image, &older, &mut random)).collect();
            let verdict = match outcome(&image) {
                Outcome::SetAsideAtOpen => "set aside at open",
                Outcome::SetAsideAfterFault => "set aside after a fault",
                Outcome::Opened(world) if world == *workload.world() => "unharmed",
                Outcome::Opened(world)
                    if (0..workload.history.len()).any(|n| workload.explains(&world, n)) =>
                {
                    "earlier"
                }
                Outcome::Opened(_) => {
                    wrong.push((seed, blows));
                    "WRONG"
                }
            };
            *tally.entry(verdict).or_default() += 1;
        }
    }
    println!("{tally:?}");
    assert!(wrong.is_empty(), "these gave contents that the store never had: {wrong:#?}");
}

/// The folder after each request. The sizes are such that all stays in one log file.
fn images<const N: usize>(requests: [DiskRequest; N]) -> [Image; N] {
    let dir = tempdir().unwrap();
    let node = Node::with(Options::new(dir.path(), options(dir.path()).identity)).unwrap();
    let replica = node.replica(1).unwrap();
    requests.map(|request| {
        replica.ask(request).unwrap();
        Image::of(dir.path())
    })
}

fn assert_set_aside(image: &Image) {
    assert!(matches!(outcome(image), Outcome::SetAsideAtOpen));
}

fn assert_same(image: &Image, expected: &Image) {
    match (outcome(image), outcome(expected)) {
        (Outcome::Opened(found), Outcome::Opened(expected)) => assert_eq!(found, expected),
        _ => panic!("good data was set aside"),
    }
}

#[test]
fn a_torn_last_write_is_dropped_and_the_rest_is_kept() {
    let [_, mut before, mut after] =
        images([checkpoint(1, &["a"], b"one"), append(1..=3, 1), append(4..=6, 1)]);
    let written = before.file(LOG).len()..after.file(LOG).len();
    for at in written.clone().step_by(written.len() / 12) {
        let (mut cut, mut holed) = (after.clone(), after.clone());
        cut.file(LOG).truncate(at);
        holed.file(LOG)[at..written.end.min(at + 64)].fill(0);
        assert_same(&cut, &before);
        assert_same(&holed, &before);
    }
}

/// The folder before and after a checkpoint, and the files of objects that only the second has.
fn around_a_checkpoint() -> (Image, Image, Vec<PathBuf>) {
    let dir = tempdir().unwrap();
    let [before, after] =
        [checkpoint(1, &["a", "b"], &[1; 600]), checkpoint(2, &["a"], &[2; 600])].map(|request| {
            Node::with(Options::new(dir.path(), options(dir.path()).identity))
                .unwrap()
                .replica(1)
                .unwrap()
                .ask(request)
                .unwrap();
            Image::of(dir.path())
        });
    let new = Vec::from_iter(
        after
            .0
            .keys()
            .filter(|path| path.starts_with("data/objects") && !before.0.contains_key(*path))
            .cloned(),
    );
    assert_eq!(new.len(), 3, "{new:?}");
    (before, after, new)
}

#[test]
fn a_checkpoint_that_was_cut_short_is_dropped_with_its_files() {
    let (before, after, new) = around_a_checkpoint();
    for twelfths in 0..=12 {
        let part = |path: &Path| after.0[path][..after.0[path].len() * twelfths / 12].to_vec();
        let mut image = before.clone();
        image.0.extend(new.iter().map(|path| (path.clone(), part(path))));
        image.0.insert("data/objects/manifest.unfinished".into(), part(MANIFEST.as_ref()));
        assert_same(&image, &before);
        let dir = image.restore();
        drop(Node::open(dir.path()));
        assert!(new.iter().all(|path| !dir.path().join(path).exists()));
    }
}

/// Nothing that the manifest names can be torn, so any flaw is damage. The other files may be the only copy.
#[test]
fn a_file_of_objects_that_is_missing_or_short_is_found_at_the_start_and_the_others_are_kept() {
    let (_, after, new) = around_a_checkpoint();
    for path in new.iter().chain([&MANIFEST.into()]) {
        let (mut missing, mut short) = (after.clone(), after.clone());
        missing.0.remove(path);
        short.0.get_mut(path).unwrap().pop();
        for image in [missing, short] {
            let dir = image.restore();
            assert!(Node::open(dir.path()).store.cells().is_empty(), "{} went unnoticed", path.display());
            let aside = Image::of(&dir.path().join("damaged"));
            let mut objects = image.0.iter().filter(|(path, _)| path.starts_with("data/objects"));
            assert!(objects.all(|(path, bytes)| aside.0[path.strip_prefix("data").unwrap()] == *bytes));
        }
    }
}

#[test]
fn no_changed_byte_in_a_file_of_objects_gives_a_wrong_answer() {
    let (_, after, new) = around_a_checkpoint();
    let Outcome::Opened(world) = outcome(&after) else { panic!("good data was set aside") };
    for path in new.iter().chain([&MANIFEST.into()]) {
        for at in (0..after.0[path].len()).step_by(7) {
            let mut image = after.clone();
            image.0.get_mut(path).unwrap()[at] ^= 0x40;
            assert!(
                !matches!(outcome(&image), Outcome::Opened(found) if found != world),
                "byte {at} of {path:?}"
            );
        }
    }
}

#[test]
fn a_file_of_the_same_length_in_the_place_of_another_is_never_served() {
    let ((_, mut image, ours), (_, twin, theirs)) = (around_a_checkpoint(), around_a_checkpoint());
    let bulks =
        |paths: Vec<PathBuf>| paths.into_iter().find(|it| it.extension().unwrap() == "bulks").unwrap();
    image.0.insert(bulks(ours), twin.0[&bulks(theirs)].clone());
    assert!(!matches!(outcome(&image), Outcome::Opened(_)));
}

/// Its files may be the only copy.
#[test]
fn an_old_manifest_beside_a_newer_log_costs_no_file_that_it_does_not_name() {
    let requests = [checkpoint(1, &["a"], b"one"), checkpoint(2, &["b"], &[2; 600]), append(3..=3, 1)];
    let [old, _, mut image] = images(requests);
    image.0.extend(old.0.into_iter().filter(|(path, _)| path.starts_with("data/objects")));
    let dir = image.restore();
    assert!(Node::open(dir.path()).store.cells().is_empty());
    assert!(Image::of(&dir.path().join("damaged")).0.values().any(|file| file.starts_with(&[2; 600])));
}

#[test]
fn replaced_entries_do_not_return_when_the_write_that_replaced_them_is_lost() {
    let dir = tempdir().unwrap();
    let node = Node::open(dir.path());
    // Each of these fills a file.
    for request in [append(1..=20, 1), append(5..=20, 2), append(21..=40, 2)] {
        node.replica(1).unwrap().ask(request).unwrap();
    }
    drop(node);
    let (mut flipped, mut emptied) = (Image::of(dir.path()), Image::of(dir.path()));
    let second = "data/log/0000000000000002.raftlog";
    flipped.file(second)[500] ^= 1;
    assert_set_aside(&flipped);
    let header_bytes = 69;
    emptied.file(second).truncate(header_bytes);
    assert_set_aside(&emptied);
}

#[test]
fn a_log_and_objects_of_different_ages_or_folders_are_detected() {
    let requests =
        || [append(1..=1, 1), checkpoint(1, &["a"], b"one"), append(2..=2, 1), checkpoint(2, &["a"], b"two")];
    let ([oldest, .., newest], [.., twin]) = (images(requests()), images(requests()));
    for (source, part) in [(&oldest, "data/log"), (&oldest, "data/objects"), (&twin, "data/log")] {
        let mut image = newest.clone();
        image.take_from(source, part);
        assert_set_aside(&image);
    }
}

#[test]
fn only_the_latest_damaged_copy_is_kept_if_the_node_has_caught_up_in_between() {
    let dir = tempdir().unwrap();
    for name in ["first", "second"] {
        drop(Node::open(dir.path()));
        unzoned_store::aside::note_replaced(&dir.path().join("damaged")).unwrap();
        std::fs::write(dir.path().join("data").join(name), "").unwrap();
        std::fs::remove_dir_all(dir.path().join("data/log")).unwrap();
    }
    drop(Node::open(dir.path()));
    let kept = |name| Image::of(dir.path()).0.keys().any(|path| path == &Path::new("damaged").join(name));
    assert_eq!((kept("first"), kept("earlier/first"), kept("second")), (false, false, true));
}

#[test]
fn damage_to_a_store_that_has_not_caught_up_does_not_destroy_the_copy_that_was_set_aside() {
    let dir = tempdir().unwrap();
    // The second is as if an operator had put an old copy back.
    for name in ["the world", "replaced", "nothing"] {
        drop(Node::open(dir.path()));
        std::fs::write(dir.path().join("data").join(name), "").unwrap();
        std::fs::remove_dir_all(dir.path().join("data/log")).unwrap();
    }
    drop(Node::open(dir.path()));
    assert!(dir.path().join("damaged/earlier/earlier/the world").exists(), "the only copy was deleted");
}

#[test]
fn a_copy_that_is_put_back_with_an_earlier_one_inside_can_be_set_aside_again() {
    let dir = tempdir().unwrap();
    let [data, aside] = ["data", "damaged"].map(|name| dir.path().join(name));
    for file in [data.join("earlier/first"), aside.join("second")] {
        std::fs::create_dir_all(file.parent().unwrap()).unwrap();
        std::fs::write(file, "").unwrap();
    }
    unzoned_store::aside::set_aside(&data, &aside).unwrap();
    assert!(aside.join("earlier/first").exists() && aside.join("earlier/earlier/second").exists());
}

/// About 40 KB that do not compress.
fn bulky(index: u64) -> DiskRequest {
    let mut data = vec![0; 40_000];
    StdRng::seed_from_u64(index).fill(&mut data[..]);
    let entries = vec![Entry { index, term: 1, data: data.into(), ..Entry::default() }];
    DiskRequest::Append(Append { entries, ..Append::default() })
}

#[test]
fn zeros_ahead_of_the_log_are_no_damage_and_hide_no_torn_write() {
    let dir = tempdir().unwrap();
    // Files of 600 KiB, so that the zeros of each would run past its end.
    let options = Options { log_bytes: 32 * (600 << 10), ..options(dir.path()) };
    let node = Node::with(options).unwrap();
    let (replica, mut padded) = (node.replica(1).unwrap(), 0);
    let last_index = |image: &Image| match outcome(image) {
        Outcome::Opened(world) => world[&1].entries.last().unwrap().index,
        _ => panic!("good data was set aside"),
    };
    for index in 1..=34 {
        replica.ask(bulky(index)).unwrap();
        // As a crash would leave it.
        let mut image = Image::of(dir.path());
        assert_eq!(last_index(&image), index);
        let is_log = |path: &Path| path.extension().is_some_and(|ending| ending == "raftlog");
        let (_, file) = image.0.iter_mut().rfind(|(path, _)| is_log(path)).unwrap();
        if file.ends_with(&[0; 4096]) {
            padded += 1;
            let end = file.iter().rposition(|&byte| byte != 0).unwrap();
            file[end - 20_000..][..512].fill(0);
            assert_eq!(last_index(&image), index - 1);
        }
    }
    assert!(padded >= 10, "only {padded} writes had zeros ahead of them");
}

/// Only the last write can be torn. What follows a bad one in the middle may be the only copy.
#[test]
fn damage_before_the_last_write_is_not_taken_for_a_tear_and_destroys_nothing() {
    let [mut first, mut second, third] = images([1, 2, 3].map(|n| append(n..=n, 1)));
    let written = first.file(LOG).len()..second.file(LOG).len();
    // The first byte is in the log's header.
    for at in written.step_by(7).chain([0]) {
        let mut image = third.clone();
        image.file(LOG)[at] ^= 0x40;
        let dir = image.restore();
        if Node::open(dir.path()).store.cells().is_empty() {
            let aside = std::fs::read(dir.path().join(LOG.replace("data", "damaged"))).unwrap();
            assert!(aside == *image.file(LOG), "the log was changed, after damage at byte {at}");
        } else {
            // The byte had no meaning, or lay in a write of which nothing is needed any more.
            assert_same(&image, &third);
        }
    }
}

#[test]
fn damage_to_an_object_that_nobody_reads_is_found() {
    // In a segment, and in a run.
    for bytes in [5000, 400] {
        let [mut image] = images([checkpoint(1, &["a", "b", "c", "d", "e", "f"], &vec![0xab; bytes])]);
        let file =
            image.0.values_mut().find(|file| file.windows(99).any(|window| window == [0xab; 99])).unwrap();
        file[3 * bytes] ^= 1;

        let dir = image.restore();
        let node = Node::with(Options { scrub_pause: Duration::ZERO, ..options(dir.path()) }).unwrap();
        assert!(!dir.path().join("damaged").exists(), "the start has read it");
        let fault = node.faults.recv_timeout(Duration::from_secs(60)).expect("the damage went unnoticed");
        assert!(matches!(fault, Fault::Damaged { .. }), "{fault}");
    }
}
