//! Whatever is done to its files, a store comes back as it once was, or empty, or says that it is damaged.
//!
//! `UNZONED_DAMAGE_SEEDS=100 cargo test -p unzoned-store --test damage -- --nocapture` tries many more.

mod support;

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use support::image::Image;
use support::workload::Workload;
use support::{Node, World, append, checkpoint, options};
use tempfile::tempdir;
use unzoned_cell::disk::{Append, DiskRequest, Entry};
use unzoned_store::{Fault, Options};

const JOURNAL: &str = "data/objects/0.jnl";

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
    let folder = ["data/log", "data/objects", "data/objects/keyspaces/1", JOURNAL].choose(random).unwrap();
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

/// The folder after each request. The sizes are such that all stays in one log file and one journal.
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
    let log = "data/log/0000000000000001.raftlog";
    for (file, last) in [(log, append(4..=6, 1)), (JOURNAL, checkpoint(3, &["a", "b"], &[7; 500]))] {
        let [_, mut before, mut after] = images([checkpoint(1, &["a"], b"one"), append(1..=3, 1), last]);
        let written = before.file(file).len()..after.file(file).len();
        for at in written.clone().step_by(written.len() / 12) {
            let (mut cut, mut holed) = (after.clone(), after.clone());
            cut.file(file).truncate(at);
            holed.file(file)[at..written.end.min(at + 64)].fill(0);
            assert_same(&cut, &before);
            assert_same(&holed, &before);
        }
    }
}

#[test]
fn batches_lost_from_an_older_journal_are_detected() {
    let [mut first, mut second, mut third] =
        images([1, 2, 3].map(|n| checkpoint(n, &[&n.to_string()], b"value")));
    // As if the journal had been rotated after the second, whose first byte was then damaged.
    let newer = third.file(JOURNAL).split_off(second.file(JOURNAL).len());
    third.0.insert("data/objects/1.jnl".into(), newer);
    third.file(JOURNAL)[first.file(JOURNAL).len()] = 0xff;
    assert_set_aside(&third);
}

#[test]
fn a_batch_whose_number_has_changed_does_not_outrank_later_ones() {
    let requests = [checkpoint(1, &[], b""), checkpoint(2, &["a"], b"old"), checkpoint(3, &["a"], b"new")];
    let [mut first, _, mut third] = images(requests);
    // A batch starts with a tag, a count and its number, and its checksum covers none of them.
    third.file(JOURNAL)[first.file(JOURNAL).len() + 6] ^= 1;
    assert_set_aside(&third);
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
    let log = "data/log/0000000000000001.raftlog";
    let appends = images([1, 2, 3].map(|n| append(n..=n, 1)));
    let checkpoints = images([1, 2, 3].map(|n| checkpoint(n, &["a"], b"value")));
    for (file, [mut first, mut second, third]) in [(log, appends), (JOURNAL, checkpoints)] {
        let written = first.file(file).len()..second.file(file).len();
        // The first byte is in the log's header.
        for at in written.step_by(7).chain([0]) {
            let mut image = third.clone();
            image.file(file)[at] ^= 0x40;
            let dir = image.restore();
            if Node::open(dir.path()).store.cells().is_empty() {
                let aside = std::fs::read(dir.path().join(file.replace("data", "damaged"))).unwrap();
                assert!(aside == *image.file(file), "{file} was changed, after damage at byte {at}");
            } else {
                // The byte had no meaning, or lay in a write of which nothing is needed any more.
                assert_same(&image, &third);
            }
        }
    }
}

/// No earlier batch then says which number the bad one had.
#[test]
fn damage_to_the_receipt_of_a_journals_first_batch_does_not_destroy_the_second() {
    let [mut image] = images([checkpoint(1, &["a"], b"value")]);
    let journal = image.file(JOURNAL);
    let end = journal.windows(4).position(|bytes| bytes == b"FJL\x03").unwrap();
    // The receipt is a batch's last item, and nine bytes follow it.
    journal[end - 10] ^= 1;
    let dir = image.restore();
    assert!(Node::open(dir.path()).store.cells().is_empty());
    let aside = std::fs::read(dir.path().join("damaged/objects/0.jnl")).unwrap();
    assert!(aside == *image.file(JOURNAL), "the journal was cut");
}

/// An item in the journal gives the length of its value twice, and a sector may end between the two.
#[test]
fn a_tear_inside_the_header_of_a_journals_item_is_no_damage() {
    let [mut before, after] = images([1, 2].map(|n| checkpoint(n, &["a"], b"value")));
    let start = before.file(JOURNAL).len();
    for at in start..start + 40 {
        let mut torn = after.clone();
        torn.file(JOURNAL)[at..].fill(0);
        assert_same(&torn, &before);
    }
}

/// A full disk refuses a batch half way, and a flush that was already due then begins the next journal.
#[test]
fn a_torn_batch_before_a_journal_that_was_never_written_to_is_no_damage() {
    let [mut before, mut after] = images([1, 2].map(|n| checkpoint(n, &["a"], &[7; 9000])));
    let tear = (before.file(JOURNAL).len() + after.file(JOURNAL).len()) / 2;
    after.file(JOURNAL).truncate(tear);
    for padding in [0, 1 << 20] {
        after.0.insert("data/objects/1.jnl".into(), vec![0; padding]);
        assert_same(&after, &before);
    }
}

/// A power cut or a full disk can end a new table anywhere, and so within a player's object.
#[test]
fn an_unfinished_table_is_no_damage_whatever_it_ends_with() {
    let [image] = images([checkpoint(1, &["a"], b"value")]);
    let mut crashed = image.clone();
    let looks_like_a_damaged_end = [&b"TOC!\xff\xff\xff\xff"[..], &[0; 504]].concat();
    crashed.0.insert("data/objects/keyspaces/1/tables/7".into(), looks_like_a_damaged_end);
    assert_same(&crashed, &image);
}

#[test]
fn a_finished_table_whose_list_of_sections_is_damaged_is_set_aside_with_the_rest() {
    let dir = tempdir().unwrap();
    let node = Node::open(dir.path());
    let replica = node.replica(1).unwrap();
    // A writer waits once two flushes are due.
    (1..=4).for_each(|n| drop(replica.ask(checkpoint(n, &["a"], &[n as u8; 20_000])).unwrap()));
    drop((replica, node));
    let mut image = Image::of(dir.path());
    for (_, table) in
        image.0.iter_mut().filter(|(path, _)| path.starts_with("data/objects/keyspaces/1/tables"))
    {
        let list = table.windows(4).rposition(|bytes| bytes == b"TOC!");
        list.inspect(|list| table[list + 7] = 0xff);
    }
    let dir = image.restore();
    assert!(Node::open(dir.path()).store.cells().is_empty());
    assert_ne!(std::fs::read_dir(dir.path().join("damaged/objects/doubtful")).unwrap().count(), 0);
}

#[test]
fn damage_to_an_object_that_nobody_reads_is_found() {
    let dir = tempdir().unwrap();
    let node = Node::open(dir.path());
    let replica = node.replica(1).unwrap();
    replica.ask(checkpoint(1, &["a", "b", "c", "d", "e", "f"], &[0xab; 5000])).unwrap();
    replica.ask(checkpoint(2, &["other"], b"value")).unwrap();
    let holds_it = |path: &Path, bytes: &[u8]| {
        path.starts_with("data/objects/keyspaces") && bytes.windows(99).any(|window| window == [0xab; 99])
    };
    let current = dir.path().join("data/objects/keyspaces/1/current");
    // It names the version of the list of tables, which is 0 until the first is written.
    while std::fs::read(&current).unwrap()[0] == 0 {
        std::thread::yield_now();
    }
    drop((replica, node));
    let mut image = Image::of(dir.path());
    let (_, file) = image.0.iter_mut().find(|(path, bytes)| holds_it(path, bytes)).unwrap();
    file[15_000] ^= 1;

    let dir = image.restore();
    let node = Node::with(Options { scrub_pause: Duration::ZERO, ..options(dir.path()) }).unwrap();
    assert!(!dir.path().join("damaged").exists(), "the start has read it");
    let fault = node.faults.recv_timeout(Duration::from_secs(60)).expect("the damage went unnoticed");
    assert!(matches!(fault, Fault::Damaged { .. }), "{fault}");
}
