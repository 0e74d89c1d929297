//! A store keeps its lineage through any death of its process, and through nothing that could lose a write.
#![cfg(target_os = "linux")]

mod support;

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};
use std::path::Path;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use support::image::Image;
use support::machine::{Machine, lineage, write_log, write_objects};
use support::{Node, append, checkpoint};
use tempfile::tempdir;
use unzoned_store::{Doubt, Options, drop_proof};
use unzoned_wire::CellId;
use unzoned_wire::disk::Milestone;

const LOG: &str = "data/log/0000000000000001.raftlog";
const MANIFEST: &str = "data/objects/manifest";

#[test]
fn a_milestone_from_further_on_withdraws_the_lineage_and_the_new_one_outlives_the_process() {
    let machine = Machine::new();
    let first = machine.run();
    let node = machine.start();
    let reached = node.store.milestone().unwrap();
    drop(node);

    let node = machine.start();
    node.store.hear_of(&reached).unwrap();
    assert_eq!(lineage(&node), first);
    node.store.hear_of(&Milestone { write: reached.write + 100, ..reached }).unwrap();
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
