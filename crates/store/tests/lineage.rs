//! A store keeps its lineage through any death of its process, and through nothing that could lose a write.
#![cfg(target_os = "linux")]

mod support;

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};
use std::path::{Path, PathBuf};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use support::image::Image;
use support::{Node, append, checkpoint, options};
use tempfile::{TempDir, tempdir, tempdir_in};
use unzoned_store::{DEFAULT_PROOF_DIR, Doubt, Options, drop_proof};
use unzoned_wire::CellId;
use unzoned_wire::disk::Milestone;

const LOG: &str = "data/log/0000000000000001.raftlog";
const MANIFEST: &str = "data/objects/manifest";

struct Machine {
    memory: TempDir,
    disk: TempDir,
}

impl Machine {
    fn new() -> Machine {
        Machine { memory: tempdir_in(DEFAULT_PROOF_DIR).unwrap(), disk: tempdir().unwrap() }
    }

    /// The sizes are such that all stays in one log file.
    fn options(&self) -> Options {
        let dir = self.disk.path();
        Options { proof_dir: self.memory.path().into(), ..Options::new(dir, options(dir).identity) }
    }

    fn start(&self) -> Node {
        Node::with(self.options()).unwrap()
    }

    /// Starts, writes to the log and then to the objects, and stops. Returns the lineage that it had.
    fn run(&self) -> u64 {
        let node = self.start();
        write_log(&node);
        write_objects(&node);
        lineage(&node)
    }

    fn copy(&self) -> Image {
        Image::of(self.disk.path())
    }

    fn put_back(&self, copy: &Image) {
        fs::remove_dir_all(self.disk.path()).unwrap();
        fs::rename(copy.restore().keep(), self.disk.path()).unwrap();
    }

    fn note(&self) -> PathBuf {
        let only = |dir: &Path| fs::read_dir(dir).unwrap().next().unwrap().unwrap().path();
        only(&only(self.memory.path()))
    }

    /// A note that is written late passes for a copy. So the start is made again until the kernel shows that it was not.
    fn start_and_copy_note(&self) -> (Node, TempDir) {
        loop {
            let (node, early) = (self.start(), tempdir_in(DEFAULT_PROOF_DIR).unwrap());
            let copy = early.path().join(self.note().file_name().unwrap());
            fs::copy(self.note(), &copy).unwrap();
            let copied_ms =
                copy.metadata().map(|it| it.ctime() * 1000 + it.ctime_nsec() / 1_000_000).unwrap();
            if copied_ms <= node.store.milestone().unwrap().at_ms + 100 {
                return (node, early);
            }
        }
    }

    /// Only its folder is moved, which leaves its time alone.
    fn put_note_back(&self, early: TempDir) {
        let folder = self.note().parent().unwrap().to_owned();
        fs::set_permissions(&early, fs::metadata(&folder).unwrap().permissions()).unwrap();
        fs::remove_dir_all(&folder).and_then(|()| fs::rename(early.keep(), folder)).unwrap();
    }

    /// Starts, which must end `old`, and says why it did.
    #[track_caller]
    fn doubt(&self, old: u64) -> Doubt {
        let node = self.start();
        assert_ne!(lineage(&node), old);
        node.store.doubt().unwrap().clone()
    }
}

fn lineage(node: &Node) -> u64 {
    node.replica(1).unwrap().recovered.lineage
}

fn write_log(node: &Node) {
    node.replica(1).unwrap().ask(append(1..=3, 1)).unwrap();
}

fn write_objects(node: &Node) {
    node.replica(1).unwrap().ask(checkpoint(3, &["a"], b"value")).unwrap();
}

#[test]
fn a_milestone_from_further_on_withdraws_the_lineage_and_the_new_one_outlives_the_process() {
    let machine = Machine::new();
    let first = machine.run();
    let node = machine.start();
    let reached = node.store.milestone().unwrap();
    drop(node);

    let node = machine.start();
    node.store.hear_of(reached).unwrap();
    assert_eq!(lineage(&node), first);
    node.store.hear_of(Milestone { write: reached.write + 100, ..reached }).unwrap();
    let second = lineage(&node);
    node.store.withdraw(first).unwrap();
    assert!(second != first && second == lineage(&node));
    drop(node);
    assert_eq!(machine.run(), second);
}

#[test]
fn a_lineage_outlives_stops_replicas_and_erasures_but_not_a_reboot() {
    let machine = Machine::new();
    let first = machine.run();
    let node = machine.start();
    assert_eq!((lineage(&node), node.store.doubt()), (first, None));
    node.store.erase(CellId(1)).unwrap();
    assert_eq!((lineage(&node), node.replica(2).unwrap().recovered.lineage), (first, first));
    drop(node);
    assert_eq!(machine.run(), first);

    drop_proof(machine.memory.path(), &machine.options().identity).unwrap();
    assert_eq!(machine.doubt(first), Doubt::NoNote);
    assert_eq!(machine.run(), machine.run());
}

#[test]
fn a_copy_from_a_running_node_is_proved_only_if_nothing_was_written_after_it() {
    let writes: [(fn(&Node), _); 3] = [
        (write_log, Some(Doubt::Behind("log"))),
        (write_objects, Some(Doubt::Behind("objects"))),
        (|_| {}, None),
    ];
    for (write, doubt) in writes {
        let machine = Machine::new();
        let node = machine.start();
        write_log(&node);
        let (old, copy) = (lineage(&node), machine.copy());
        write(&node);
        drop(node);
        machine.put_back(&copy);
        let node = machine.start();
        assert_eq!((lineage(&node) == old, node.store.doubt()), (doubt.is_none(), doubt.as_ref()));
    }
}

#[test]
fn the_note_is_up_to_date_by_the_time_of_an_answer() {
    for request in [append(1..=3, 1), checkpoint(3, &["a"], b"value")] {
        let machine = Machine::new();
        let node = machine.start();
        let (note, (send, seen)) = (machine.note(), crossbeam_channel::unbounded());
        let read_note = move |_| send.send(fs::read(&note).unwrap()).unwrap();
        let (disk, recovered) = node.store.recover(CellId(1), read_note).unwrap();
        let copy = machine.copy();
        disk.submit(request);
        let at_the_answer = seen.recv().unwrap();
        drop(node);
        fs::write(machine.note(), at_the_answer).unwrap();
        machine.put_back(&copy);
        assert!(matches!(machine.doubt(recovered.lineage), Doubt::Behind(_)));
    }
}

#[test]
fn a_last_write_that_is_cut_off_or_zeroed_ends_the_lineage() {
    let writes: [(fn(&Node), _, _); 2] = [(write_log, LOG, "log"), (write_objects, MANIFEST, "objects")];
    let harms: [fn(&mut Vec<u8>); 2] =
        [|file| file.truncate(file.len() - 9), |file| file.iter_mut().rev().take(9).for_each(|it| *it = 0)];
    for (write, file, engine) in writes {
        for harm in harms {
            let machine = Machine::new();
            let old = machine.run();
            write(&machine.start());
            let mut copy = machine.copy();
            harm(copy.file(file));
            machine.put_back(&copy);
            // A manifest cannot be torn, so that is damage, and the store starts with an empty log.
            assert_eq!(machine.doubt(old), Doubt::Behind("log"));
            assert_eq!(machine.disk.path().join("damaged").exists(), engine == "objects");
        }
    }
}

#[test]
fn a_store_that_is_emptied_or_set_aside_has_a_new_lineage() {
    let machine = Machine::new();
    for gone in ["data", "data/log", "data/objects", ""] {
        let old = machine.run();
        fs::remove_dir_all(machine.disk.path().join(gone)).unwrap();
        machine.doubt(old);
    }
    let old = machine.run();
    fs::write(machine.disk.path().join("data/found-damaged"), "").unwrap();
    machine.doubt(old);
}

#[test]
fn a_longer_copy_from_before_a_fork_is_not_taken_for_the_present() {
    for part in ["data", "data/objects"] {
        let machine = Machine::new();
        let first = machine.run();
        let short = machine.copy();
        let node = machine.start();
        (0..9).for_each(|_| write_objects(&node));
        if part == "data" {
            (0..9).for_each(|_| write_log(&node));
        }
        drop(node);
        let long = machine.copy();

        machine.put_back(&short);
        let node = machine.start();
        write_objects(&node);
        let second = lineage(&node);
        drop(node);
        let mut mixed = machine.copy();
        mixed.take_from(&long, part);
        machine.put_back(&mixed);
        let node = machine.start();
        assert_eq!(node.store.doubt(), Some(&Doubt::OtherHistory));
        assert!(first != second && ![first, second].contains(&lineage(&node)));
    }
}

#[test]
fn a_write_that_was_never_answered_may_be_lost_but_cannot_come_back_in_place_of_another() {
    let machine = Machine::new();
    let (node, early) = machine.start_and_copy_note();
    let (first, without) = (lineage(&node), machine.copy());
    write_log(&node);
    drop(node);
    let with = machine.copy();
    // As if the process had been killed between that write and its note.
    machine.put_note_back(early);

    machine.put_back(&without);
    assert_eq!(lineage(&machine.start()), first);
    machine.put_back(&with);
    assert_eq!(machine.doubt(first), Doubt::OtherHistory);
}

#[test]
fn a_folder_that_has_run_on_another_machine_is_proved_on_neither() {
    let (here, there) = (Machine::new(), Machine::new());
    let first = here.run();
    there.put_back(&here.copy());
    let second = there.run();
    here.put_back(&there.copy());
    assert_eq!(here.doubt(first), Doubt::OtherHistory);
    there.put_back(&here.copy());
    assert_eq!(there.doubt(second), Doubt::OtherHistory);
}

#[test]
fn two_folders_of_one_node_never_share_a_lineage() {
    let machine = Machine::new();
    let running = machine.start();
    let (first, twin) = (lineage(&running), machine.copy().restore());
    let twin = Node::with(Options { dir: twin.path().into(), ..machine.options() }).unwrap();
    assert_eq!(twin.store.doubt(), Some(&Doubt::Twin));
    assert_ne!(lineage(&twin), first);
    write_log(&running);
    drop((twin, running));
    machine.doubt(first);
}

#[test]
fn a_run_without_the_proof_leaves_no_note_to_vouch_for_an_older_copy() {
    let machine = Machine::new();
    let (first, copy) = (machine.run(), machine.copy());
    let node = Node::with(Options { proves: false, ..machine.options() }).unwrap();
    assert!(lineage(&node) != first && node.store.doubt() == Some(&Doubt::TurnedOff));
    drop(node);
    machine.put_back(&copy);
    assert_eq!(machine.doubt(first), Doubt::NoNote);
}

#[test]
fn a_note_that_is_put_back_with_its_folder_proves_nothing() {
    let machine = Machine::new();
    let (first, copy, note) = (machine.run(), machine.copy(), fs::read(machine.note()).unwrap());
    let copied_at = std::time::Instant::now();
    while copied_at.elapsed().as_millis() < 500 {
        machine.run();
    }
    machine.put_back(&copy);
    fs::write(machine.note(), note).unwrap();
    assert_eq!(machine.doubt(first), Doubt::CopiedNote);
}

/// Returns the lineage of that run.
fn fail_a_sync(machine: &Machine) -> u64 {
    let node = Node::with(Options { log_bytes: 64 << 10, ..machine.options() }).unwrap();
    let replica = node.replica(1).unwrap();
    replica.ask(append(1..=20, 1)).unwrap();
    let next_file = machine.disk.path().join("data/log/0000000000000002.raftlog");
    symlink("/dev/null", &next_file).unwrap();
    replica.ask(append(21..=21, 1)).unwrap_err();
    drop(node);
    fs::remove_file(next_file).unwrap();
    replica.recovered.lineage
}

#[test]
fn a_failed_sync_ends_the_lineage() {
    let machine = Machine::new();
    assert_eq!(machine.doubt(fail_a_sync(&machine)), Doubt::NoNote);
}

#[test]
fn a_fault_of_the_disk_does_not_make_the_machine_forget_what_was_logged() {
    let machine = Machine::new();
    fail_a_sync(&machine);
    machine.put_back(&Image::default());
    assert!(machine.start().store.has_lost_writes(CellId(1)));
}

#[test]
fn a_damaged_note_proves_nothing_and_is_replaced() {
    let machine = Machine::new();
    let harms: [fn(&mut Vec<u8>); 3] = [|note| note[9] ^= 1, |note| note.truncate(20), |note| note.push(0)];
    for harm in harms {
        let old = machine.run();
        let mut note = fs::read(machine.note()).unwrap();
        harm(&mut note);
        fs::write(machine.note(), note).unwrap();
        assert_eq!(machine.doubt(old), Doubt::DamagedNote);
        assert_eq!(machine.start().store.doubt(), None);
    }
}

#[test]
fn a_note_that_others_could_have_written_is_not_believed() {
    fn link(path: &Path) {
        fs::rename(path, path.with_extension("real")).unwrap();
        symlink(path.with_extension("real"), path).unwrap();
    }
    let mut tricks: Vec<fn(&Path)> = vec![link, |note| link(note.parent().unwrap()), |note| {
        fs::set_permissions(note.parent().unwrap(), Permissions::from_mode(0o777)).unwrap()
    }];
    // Only root can give a file away.
    if tempdir().unwrap().path().metadata().unwrap().uid() == 0 {
        tricks.push(|note| drop(chown(note, Some(1), None)));
        tricks.push(|note| drop(chown(note.parent().unwrap(), Some(1), None)));
    }
    for trick in tricks {
        let machine = Machine::new();
        let old = machine.run();
        trick(&machine.note());
        assert!(matches!(machine.doubt(old), Doubt::NoPlace(_)));
    }
}

#[test]
fn without_a_tmpfs_a_store_runs_and_proves_nothing() {
    let machine = Machine::new();
    for proof_dir in ["/proc", "/no/such/folder"] {
        let start = || Node::with(Options { proof_dir: proof_dir.into(), ..machine.options() }).unwrap();
        let first = lineage(&start());
        let node = start();
        assert!(lineage(&node) != first && matches!(node.store.doubt(), Some(Doubt::NoPlace(_))));
    }
}

/// Each write has a term of its own, so the contents tell any two moments apart.
#[test]
fn whichever_old_files_are_put_back_a_lineage_is_kept_only_with_all_that_was_answered() {
    let seeds = std::env::var("UNZONED_LINEAGE_SEEDS").map_or(3, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let (machine, mut random) = (Machine::new(), StdRng::seed_from_u64(seed));
        let (mut copies, mut lineages, mut answered) = (Vec::new(), Vec::new(), None);
        let mut terms = 1..;
        for _ in 0..25 {
            let node = machine.start();
            let (found, contents) = (lineage(&node), node.contents().unwrap());
            if lineages.last() == Some(&found) {
                assert_eq!(Some(contents), answered, "seed {seed}");
            } else {
                assert!(!lineages.contains(&found), "seed {seed}: a lineage came back");
                lineages.push(found);
            }
            for term in terms.by_ref().take(random.random_range(0..4)) {
                copies.push(machine.copy());
                let value = term.to_string();
                let request = if random.random() {
                    append(1..=2, term)
                } else {
                    checkpoint(term, &["a"], value.as_bytes())
                };
                node.replica(1).unwrap().ask(request).unwrap();
            }
            answered = Some(node.contents().unwrap());
            drop(node);

            let mut disk = machine.copy();
            copies.push(disk.clone());
            let part = ["data", "data", "data/log", "data/objects", MANIFEST].choose(&mut random).unwrap();
            let recent = &copies[copies.len().saturating_sub(8)..];
            disk.take_from(recent.choose(&mut random).unwrap(), part);
            machine.put_back(&disk);
        }
    }
}

#[test]
fn a_loss_is_remembered_through_restarts_until_the_replicas_have_caught_up_under_the_present_lineage() {
    let machine = Machine::new();
    let (first, copy) = (machine.run(), machine.copy());
    machine.run();
    assert!(!machine.start().store.has_lost_writes(CellId(1)));
    machine.put_back(&copy);
    assert!(machine.start().store.has_lost_writes(CellId(1)));
    let node = Node::with(Options { proves: false, ..machine.options() }).unwrap();
    for caught_up_under in [None, Some(first)] {
        node.store.review_loss(caught_up_under).unwrap();
        assert!(node.store.has_lost_writes(CellId(1)));
    }
    node.store.review_loss(Some(lineage(&node))).unwrap();
    drop(node);
    assert!(!machine.start().store.has_lost_writes(CellId(1)));
}

#[test]
fn a_milestone_from_further_on_shows_a_loss_with_or_without_a_reboot() {
    for reboots in [false, true] {
        let machine = Machine::new();
        let (node, early) = machine.start_and_copy_note();
        let (reached, copy) = (node.store.milestone().unwrap(), machine.copy());
        write_log(&node);
        let further = node.store.milestone().unwrap();
        drop(node);
        machine.put_back(&copy);
        machine.put_note_back(early);
        if reboots {
            drop_proof(machine.memory.path(), &machine.options().identity).unwrap();
        }
        let node = machine.start();
        node.store.hear_of(reached).unwrap();
        assert!(!node.store.has_lost_writes(CellId(1)));
        node.store.hear_of(further).unwrap();
        drop(node);
        assert!(machine.start().store.has_lost_writes(CellId(1)));
    }
}

/// As when a volume has not mounted, or the wrong one has.
#[test]
fn the_right_folder_that_is_put_back_has_lost_only_what_was_logged_in_the_wrong_one() {
    for (is_empty, is_touched) in [(true, false), (false, false), (true, true)] {
        let machine = Machine::new();
        machine.run();
        let wrong = if is_empty { Image::default() } else { machine.copy() };
        let (last, right) = (machine.run(), machine.copy());
        machine.put_back(&wrong);
        drop(machine.start());
        let node = machine.start();
        assert!(node.store.has_lost_writes(CellId(1)));
        if is_touched {
            node.replica(2).unwrap().ask(append(1..=1, 1)).unwrap();
        }
        let witnessed = Milestone { write: 1000, ..node.store.milestone().unwrap() };
        drop(node);

        machine.put_back(&right);
        let node = machine.start();
        node.store.hear_of(witnessed).unwrap();
        assert_ne!(lineage(&node), last);
        drop(node);
        let node = machine.start();
        assert_eq!([1, 2].map(|cell| node.store.has_lost_writes(CellId(cell))), [false, is_touched]);
        assert_eq!((node.store.loss_code().is_some(), node.store.doubt()), (is_touched, None));
    }
}

#[test]
fn the_folder_from_before_a_loss_that_has_been_made_good_is_an_old_copy() {
    let machine = Machine::new();
    let (_, right) = (machine.run(), machine.copy());
    machine.put_back(&Image::default());
    let node = machine.start();
    write_log(&node);
    node.store.review_loss(Some(lineage(&node))).unwrap();
    drop(node);
    assert_eq!(machine.start().store.doubt(), None);
    machine.put_back(&right);
    assert!(machine.start().store.has_lost_writes(CellId(1)));
}

#[test]
fn a_clock_that_has_gone_back_is_no_sign_of_a_loss() {
    for restarts in [false, true] {
        let machine = Machine::new();
        let reached = machine.start().store.milestone().unwrap();
        drop_proof(machine.memory.path(), &machine.options().identity).unwrap();
        if restarts {
            machine.run();
        }
        let node = machine.start();
        node.store.hear_of(Milestone { at_ms: reached.at_ms + 3_600_000, ..reached }).unwrap();
        assert_eq!(node.store.loss_code(), None);
    }
}

/// Starts, hears what etcd has, and logs so many writes. Returns what etcd then has.
fn run_after(machine: &Machine, witnessed: Option<Milestone>, writes: usize) -> Option<Milestone> {
    let node = machine.start();
    witnessed.into_iter().for_each(|it| node.store.hear_of(it).unwrap());
    (0..writes).for_each(|_| write_log(&node));
    node.store.review_loss(Some(lineage(&node))).unwrap();
    node.store.milestone()
}

fn shows_a_loss_after_a_reboot(machine: &Machine, witnessed: Option<Milestone>) -> bool {
    drop_proof(machine.memory.path(), &machine.options().identity).unwrap();
    let node = machine.start();
    node.store.hear_of(Milestone { at_ms: 0, ..witnessed.unwrap() }).unwrap();
    node.store.loss_code().is_some()
}

#[test]
fn a_new_disk_counts_on_from_the_old_one_even_if_it_is_restarted_before_its_first_entry() {
    for idle_runs in [0, 2] {
        let (old, new) = (Machine::new(), Machine::new());
        let of_old = run_after(&old, None, 30);
        // etcd never hears of these.
        run_after(&old, of_old, 30);
        let idle = (0..idle_runs).fold(of_old, |witnessed, _| run_after(&new, witnessed, 0));
        let of_new = run_after(&new, idle, 1);
        assert!(!shows_a_loss_after_a_reboot(&new, of_old) && !shows_a_loss_after_a_reboot(&new, of_new));
        assert!(shows_a_loss_after_a_reboot(&old, of_new));
    }
}

/// As when a volume did not mount, and a reboot has mended that.
#[test]
fn a_run_on_an_empty_folder_that_logged_no_entry_is_not_held_against_the_right_one() {
    let (right, empty) = (Machine::new(), Machine::new());
    let witnessed = run_after(&empty, run_after(&right, None, 30), 0);
    assert!(!shows_a_loss_after_a_reboot(&right, witnessed));
}

#[test]
fn what_an_old_disk_writes_before_it_hears_from_etcd_does_not_hide_its_loss() {
    for is_old in [false, true] {
        let machine = Machine::new();
        let (_, copy, witnessed) = (machine.run(), machine.copy(), run_after(&machine, None, 5));
        if is_old {
            machine.put_back(&copy);
        }
        drop_proof(machine.memory.path(), &machine.options().identity).unwrap();
        let start = || Node::with(Options { awaits_check: true, ..machine.options() }).unwrap();
        (0..9).for_each(|_| write_log(&start()));
        let node = start();
        assert_eq!(node.store.milestone(), None);
        node.store.hear_of(witnessed.unwrap()).and_then(|()| node.store.note_checked()).unwrap();
        assert_eq!(node.store.loss_code().is_some(), is_old);

        node.store.review_loss(Some(lineage(&node))).unwrap();
        let reached = node.store.milestone().unwrap();
        drop(node);
        let node = start();
        node.store.hear_of(reached).unwrap();
        assert_eq!(node.store.loss_code(), None);
    }
}

/// As a pod does that has a network volume.
#[test]
fn a_folder_that_returns_to_a_machine_has_lost_nothing_unless_it_left_as_an_old_copy() {
    for is_old in [false, true] {
        let (here, there) = (Machine::new(), Machine::new());
        let (_, copy) = (here.run(), here.copy());
        if is_old {
            here.run();
        }
        there.put_back(&copy);
        for _ in 0..4 {
            there.run();
            drop_proof(there.memory.path(), &there.options().identity).unwrap();
        }
        here.put_back(&there.copy());
        let node = here.start();
        assert_eq!(
            (node.store.doubt(), node.store.loss_code().is_some()),
            (Some(&Doubt::OtherHistory), is_old)
        );
    }
}
