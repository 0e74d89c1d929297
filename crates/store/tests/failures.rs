//! A process that is killed, and a system that refuses. Neither may cost an acknowledged write.
//!
//! Some of these run this same program again as a child, with one of the ignored tests as its work.

mod support;

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use support::image::Image;
use support::power::{self, Trial};
use support::workload::Workload;
use support::{Node, append, checkpoint, entries, options};
use tempfile::tempdir;
use unzoned_store::{Fault, OpenError, Options};
use unzoned_wire::disk::DiskRequest;

/// For an instant a new child shares every file lock of its parent, so these tests take turns.
static TURN: Mutex<()> = Mutex::new(());

/// Runs an ignored test of this program, after `launcher` if there is one.
fn child(launcher: &[&str], test: &str, dir: &Path) -> Command {
    let mut command = Command::new("env");
    command.args(launcher).arg(env::current_exe().unwrap());
    command.args(["--exact", test, "--ignored", "--nocapture", "--quiet"]).env("STORE_DIR", dir);
    command
}

fn childs_dir() -> Option<PathBuf> {
    env::var_os("STORE_DIR").map(PathBuf::from)
}

/// Checks that the folder holds the `done` steps that were acknowledged, and perhaps the next.
fn assert_kept(dir: &Path, seed: u64, done: usize) {
    let mut workload = Workload::new(seed);
    (0..=done).for_each(|_| drop(workload.next_step()));
    let found = Node::open(dir).contents().unwrap();
    assert!(!dir.join("damaged").exists(), "seed {seed}: good data was set aside");
    assert!(
        workload.explains(&found, done) || workload.explains(&found, done + 1),
        "seed {seed}, step {done}"
    );
}

#[test]
fn a_killed_process_keeps_all_that_it_acknowledged() {
    let _turn = TURN.lock();
    let seeds = env::var("UNZONED_KILL_SEEDS").map_or(12, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let dir = tempdir().unwrap();
        let mut writer = child(&[], "child_writes_until_it_is_killed", dir.path());
        let mut writer = writer.env("STORE_SEED", seed.to_string()).stdout(Stdio::piped()).spawn().unwrap();
        let mut done = 0;
        for line in BufReader::new(writer.stdout.take().unwrap()).lines() {
            let Ok(steps) = line.unwrap().parse() else { continue };
            done = steps;
            if done == seed as usize * 37 % 500 {
                writer.kill().unwrap();
            }
        }
        assert_eq!(writer.wait().unwrap().code(), None, "the child ended by itself");
        assert_kept(dir.path(), seed, done);
    }
}

#[test]
#[ignore = "run as a child"]
fn child_writes_until_it_is_killed() {
    let Some(dir) = childs_dir() else { return };
    let mut workload = Workload::new(env::var("STORE_SEED").unwrap().parse().unwrap());
    println!("0");
    let node = Node::open(&dir);
    for done in 1..20_000 {
        workload.next_step().run(&node).unwrap();
        println!("{done}");
    }
}

/// Half of the children are killed while they open the store, and the rest while three cells write to it.
#[test]
#[cfg(target_os = "linux")]
fn a_process_that_is_killed_at_any_instant_keeps_its_lineage() {
    let _turn = TURN.lock();
    let (dir, memory) = (tempdir().unwrap(), tempfile::tempdir_in(unzoned_store::DEFAULT_PROOF_DIR).unwrap());
    let lineage = || {
        let node = Node::with(Options { proof_dir: memory.path().into(), ..options(dir.path()) }).unwrap();
        (node.replica(1).unwrap().recovered.lineage, node.store.doubt().cloned())
    };
    let (first, _) = lineage();
    let mut opening = Duration::ZERO;
    for round in 0..env::var("UNZONED_KILL_SEEDS").map_or(30, |seeds| seeds.parse().unwrap()) {
        let mut writer = child(&[], "child_writes_for_three_cells_at_once", dir.path());
        let mut writer = writer.env("STORE_PROOF_DIR", memory.path()).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(writer.stdout.take().unwrap()).lines().map(Result::unwrap);
        lines.find(|line| line == "opening").unwrap();
        if round % 2 == 0 {
            let began = Instant::now();
            lines.find(|line| line == "open").unwrap();
            opening = began.elapsed();
            lines.nth(round % 50).unwrap();
        }
        // This waits for nothing: it picks the instant.
        thread::sleep(opening.mul_f64(rand::random()));
        writer.kill().unwrap();
        assert_eq!(writer.wait().unwrap().code(), None, "the child ended by itself");
        // Or else the next child starts from what this one left.
        if round % 3 == 2 {
            assert_eq!(lineage(), (first, None), "round {round}");
        }
    }
}

#[test]
#[ignore = "run as a child"]
fn child_writes_for_three_cells_at_once() {
    let (Some(dir), Some(memory)) = (childs_dir(), env::var_os("STORE_PROOF_DIR")) else { return };
    println!("opening");
    let node = Node::with(Options { proof_dir: memory.into(), ..options(&dir) }).unwrap();
    println!("open");
    thread::scope(|scope| {
        for replica in [1, 2, 3].map(|cell| node.replica(cell).unwrap()) {
            scope.spawn(move || {
                for term in 1..20_000 {
                    replica.ask(append(1..=4, term)).unwrap();
                    replica.ask(checkpoint(term, &["a", "b"], &[7; 600])).unwrap();
                    println!("written");
                }
            });
        }
    });
}

/// The kernel refuses to write to `/dev/full`, and to sync `/dev/null`.
#[test]
#[cfg(target_os = "linux")]
fn a_failed_write_or_sync_is_fatal_and_never_acknowledged() {
    let _turn = TURN.lock();
    for (device, verb) in [("/dev/full", "writing"), ("/dev/null", "syncing")] {
        let dir = tempdir().unwrap();
        let node = Node::open(dir.path());
        let replica = node.replica(1).unwrap();
        replica.ask(append(1..=20, 1)).unwrap();
        let next_file = dir.path().join("data/log/0000000000000002.raftlog");
        symlink(device, &next_file).unwrap();

        let fault = replica.ask(append(21..=21, 1)).unwrap_err();
        assert!(matches!(&fault, Fault::Io { cause, .. } if cause.starts_with(verb)), "{fault}");
        fs::remove_file(next_file).unwrap();
        replica.disk.submit(append(21..=21, 1));
        replica.disk.submit(checkpoint(1, &["a"], b"value"));
        assert!(node.replica(2).is_err());
        let Node { store, faults } = node;
        drop(store);
        assert_eq!((replica.replies.len(), faults.len()), (0, 0));

        let recovered = Node::open(dir.path()).replica(1).unwrap().recovered;
        assert_eq!((recovered.entries, recovered.checkpoint), (entries(1..=20, 1), None));
    }
}

#[test]
fn a_copy_for_which_there_is_no_room_stops_the_store_and_leaves_only_the_original() {
    let _turn = TURN.lock();
    let (dir, launcher) = (tempdir().unwrap(), ["sh", "-c", r#"trap "" XFSZ && exec "$0" "$@""#]);
    let output = child(&launcher, "child_preserves_in_small_files", dir.path()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
#[ignore = "run as a child"]
fn child_preserves_in_small_files() {
    let Some(dir) = childs_dir() else { return };
    let (usual, node) =
        (getrlimit(Resource::Fsize), Node::with(Options::new(&dir, options(&dir).identity)).unwrap());
    let value = Vec::from_iter(rand::random_iter().take(100_000));
    node.replica(1).unwrap().ask(checkpoint(1, &["a"], &value)).unwrap();
    let (before, preserve) = (node.contents().unwrap(), || DiskRequest::Preserve { name: "x".into() });
    setrlimit(Resource::Fsize, Rlimit { current: Some(50_000), ..usual }).unwrap();
    let fault = node.replica(1).unwrap().ask(preserve()).unwrap_err();
    assert!(matches!(&fault, Fault::Io { cause, .. } if cause.contains("needs room for a copy")), "{fault}");
    assert_eq!(fs::read_dir(dir.join("preserved")).unwrap().count(), 0);
    drop(node);
    setrlimit(Resource::Fsize, usual).unwrap();
    let node = Node::open(&dir);
    assert!(node.contents().unwrap() == before);
    node.replica(1).unwrap().ask(preserve()).unwrap();
    assert!(Node::open(&dir.join("preserved/cell-1-x")).contents().unwrap() == before);
}

/// A user namespace may mount a small file system without being root. Where there are none, files are kept small instead.
#[test]
fn a_full_disk_stops_the_store_and_loses_nothing() {
    let _turn = TURN.lock();
    let dir = tempdir().unwrap();
    let launcher = ["unshare", "--map-root-user", "--mount"];
    let mut probe = Command::new("env");
    probe.args(launcher).args(["mount", "-t", "tmpfs", "tmpfs"]).arg(dir.path());
    if !probe.output().unwrap().status.success() {
        return fill_small_files(dir.path());
    }
    assert!(child(&launcher, "child_fills_a_small_disk", dir.path()).status().unwrap().success());
}

#[test]
fn a_file_that_may_not_grow_stops_the_store_and_loses_nothing() {
    let _turn = TURN.lock();
    fill_small_files(tempdir().unwrap().path());
}

fn fill_small_files(dir: &Path) {
    let launcher = ["sh", "-c", r#"trap "" XFSZ && exec "$0" "$@""#];
    // Through pipes, since the limit holds for a file that takes its output too.
    let output = child(&launcher, "child_fills_small_files", dir).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
#[ignore = "run as a child"]
fn child_fills_small_files() {
    let Some(dir) = childs_dir() else { return };
    let usual = getrlimit(Resource::Fsize);
    for seed in 0..12 {
        let dir = dir.join(seed.to_string());
        let node = Node::open(&dir);
        setrlimit(Resource::Fsize, Rlimit { current: Some(5000 + seed * 3000), ..usual }).unwrap();
        fill(node, &dir, seed, || setrlimit(Resource::Fsize, usual).unwrap());
    }
}

#[test]
#[ignore = "run as a child"]
fn child_fills_a_small_disk() {
    let Some(dir) = childs_dir() else { return };
    let mount = |how: &str| {
        let status = Command::new("mount").args(["-t", "tmpfs", "-o", how, "tmpfs"]).arg(&dir).status();
        assert!(status.unwrap().success());
    };
    for seed in 0..12 {
        mount(&format!("size={}k", 200 + seed * 150));
        fill(Node::open(&dir), &dir, seed, || mount("remount,size=100m"));
    }
}

/// Writes until the system refuses.
fn fill(node: Node, dir: &Path, seed: u64, make_room: impl FnOnce()) {
    let mut workload = Workload::new(seed);
    let (done, fault) = (0..).find_map(|done| Some((done, workload.next_step().run(&node).err()?))).unwrap();
    assert!(!matches!(fault, Fault::Damaged { .. }), "{fault}");
    drop(node);
    // A supervisor would start it again before anybody had made room.
    assert!(matches!(Node::with(options(dir)), Ok(_) | Err(OpenError::Io { .. })));
    make_room();
    assert_kept(dir, seed, done);
}

/// A crash or a full disk can come between the making of a file and the writing of its header.
#[test]
fn a_log_file_that_never_got_its_header_is_not_taken_for_damage() {
    let _turn = TURN.lock();
    let dir = tempdir().unwrap();
    let mut workload = Workload::new(1);
    let node = Node::open(dir.path());
    (0..20).for_each(|_| workload.next_step().run(&node).unwrap());
    drop(node);
    let log = dir.path().join("data/log");
    let names = fs::read_dir(&log).unwrap().map(|file| file.unwrap().file_name().into_string().unwrap());
    let last: u64 = names.filter_map(|name| name.strip_suffix(".raftlog")?.parse().ok()).max().unwrap();
    fs::File::create(log.join(format!("{:016}.raftlog", last + 1))).unwrap();
    // The first start mends the file, and the second reads what that wrote.
    drop(Node::open(dir.path()));
    assert_kept(dir.path(), 1, 20);
}

#[test]
fn running_out_of_file_descriptors_is_not_taken_for_damage() {
    let _turn = TURN.lock();
    let dir = tempdir().unwrap();
    let mut workload = Workload::new(1);
    let node = Node::open(dir.path());
    (0..60).for_each(|_| workload.next_step().run(&node).unwrap());
    drop(node);
    let launcher = ["sh", "-c", r#"ulimit -n 128 && exec "$0" "$@""#];
    assert!(
        child(&launcher, "child_opens_with_ever_more_descriptors", dir.path()).status().unwrap().success()
    );
    assert_kept(dir.path(), 1, 60);
}

#[test]
#[ignore = "run as a child"]
fn child_opens_with_ever_more_descriptors() {
    let Some(dir) = childs_dir() else { return };
    let mut taken: Vec<_> = std::iter::from_fn(|| fs::File::open("/dev/null").ok()).collect();
    while let Err(error) = Node::with(options(&dir)) {
        assert!(matches!(error, OpenError::Io { .. }), "{error}");
        taken.pop().unwrap();
    }
}

#[test]
fn a_damaged_length_in_a_journal_of_format_6_reserves_no_memory() {
    let _turn = TURN.lock();
    let mut image = Image::of(&support::format6::unpack(tempdir().unwrap().path()));
    // The start of a batch, and an item whose value is said to have 4 GB.
    let journal = image.file("data/objects/0.jnl");
    journal.extend([&[1, 1][..], &[0; 11], &[2, 0, 0], &1u64.to_le_bytes(), &[0; 2], &[0xf0; 8]].concat());
    let dir = image.restore();
    let launcher = ["sh", "-c", r#"ulimit -d 2000000 && exec "$0" "$@""#];
    assert!(child(&launcher, "child_opens", dir.path()).status().unwrap().success());
    assert!(!dir.path().join("damaged").exists());
}

#[test]
#[ignore = "run as a child"]
fn child_opens() {
    childs_dir().iter().for_each(|dir| drop(Node::unproved(dir)));
}

/// Whether the store in `dir` opens while `strace` makes these system calls fail on this path.
fn opens_despite(calls: &str, when: &str, path: &Path, dir: &Path) -> bool {
    let (trace, inject) = (format!("--trace={calls}"), format!("--inject={calls}:error=EIO:when={when}"));
    let launcher = ["strace", "-f", "-o", "/dev/null", "-P", path.to_str().unwrap(), &trace, &inject];
    let output = child(&launcher, "child_opens", dir).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("test result"), "{output:?}");
    output.status.success()
}

/// It has three files of the log, and a checkpoint that is older than the last two.
fn small_store() -> Image {
    let dir = tempdir().unwrap();
    let node = Node::unproved(dir.path());
    for request in
        [checkpoint(1, &["a"], &[1; 600]), append(1..=20, 1), append(21..=40, 1), append(41..=60, 1)]
    {
        node.replica(1).unwrap().ask(request).unwrap();
    }
    drop(node);
    Image::of(dir.path())
}

#[test]
#[cfg(target_os = "linux")]
fn a_stat_that_fails_during_a_start_costs_no_data() {
    let _turn = TURN.lock();
    for image in [small_store(), Image::of(&support::format6::unpack(tempdir().unwrap().path()))] {
        let world = Node::unproved(image.restore().path()).contents().unwrap();
        let mut refusals = 0;
        for path in BTreeSet::from_iter(image.0.keys().flat_map(|path| path.ancestors())) {
            for when in ["1", "2"] {
                let dir = image.restore();
                refusals += u32::from(!opens_despite("statx", when, &dir.path().join(path), dir.path()));
                assert!(Node::unproved(dir.path()).contents().unwrap() == world, "stat {when} of {path:?}");
            }
        }
        assert!(refusals > 3);
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_file_is_taken_for_damaged_if_it_stays_unreadable_while_others_can_be_read() {
    let _turn = TURN.lock();
    let image = small_store();
    for file in
        ["data/log/0000000000000001.raftlog", "data/log/0000000000000003.raftlog", "data/objects/manifest"]
    {
        let dir = image.restore();
        let opens = || opens_despite("read,pread64", "1+", &dir.path().join(file), dir.path());
        assert!(!opens());
        assert_eq!(
            Node::unproved(dir.path()).store.cells().len(),
            1,
            "an error that has passed is no damage"
        );
        assert!(!opens() && !dir.path().join("damaged").exists());
        assert!(opens() && dir.path().join("damaged").exists(), "{file} would stop every start");
    }
}

/// `UNZONED_POWER_SEEDS=100` tries more.
#[test]
#[cfg(target_os = "linux")]
fn a_power_cut_loses_nothing_even_where_a_name_is_kept_only_if_its_folder_was_synced() {
    cut_the_power(Trial::Workload, 1);
}

#[test]
#[cfg(target_os = "linux")]
fn a_folder_of_format_6_comes_forward_whole_through_a_power_cut_at_any_point() {
    cut_the_power(Trial::Upgrade(support::format6::unpack), 2);
}

#[test]
#[cfg(target_os = "linux")]
fn a_folder_of_format_7_comes_forward_whole_through_a_power_cut_at_any_point() {
    cut_the_power(Trial::Upgrade(support::format7::unpack), 2);
}

#[test]
#[cfg(target_os = "linux")]
fn power_cuts_find_each_sync_of_the_objects_that_is_left_out() {
    for ending in [".bulks", ".heads", ".books", "manifest.unfinished", "objects"] {
        let panic = std::panic::catch_unwind(|| cut_the_power(Trial::Unsynced(ending), 1)).expect_err(ending);
        let said = panic.downcast::<String>().unwrap();
        assert!(said.contains("set aside") || said.contains("Damaged") || said.contains(", step "), "{said}");
    }
}

#[cfg(target_os = "linux")]
fn cut_the_power(trial: Trial, usual_seeds: u64) {
    let _turn = TURN.lock();
    let probe = Command::new("strace").args(power::STRACE).arg("true").output();
    let probe = probe.expect("strace is missing: run the tests through `scripts/tools.sh --strace`");
    assert!(probe.status.success(), "strace cannot run: {}", String::from_utf8_lossy(&probe.stderr));
    let writer = |launcher: &[&str], dir: &Path| child(launcher, "child_writes_for_the_trace", dir);
    for seed in 0..env::var("UNZONED_POWER_SEEDS").map_or(usual_seeds, |seeds| seeds.parse().unwrap()) {
        for folders in [power::Folders::Strict, power::Folders::Journalled] {
            power::explore(trial, folders, seed, writer);
        }
    }
}

#[test]
#[ignore = "run as a child"]
fn child_writes_for_the_trace() {
    childs_dir().iter().for_each(|dir| power::write(dir));
}
