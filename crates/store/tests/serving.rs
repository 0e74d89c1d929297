//! What a healthy store does with requests.

mod support;

use std::fs;
use std::time::{Duration, Instant};

use crossbeam_channel::bounded;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use support::growth::Growth;
use support::image::Image;
use support::workload::Workload;
use support::{Node, Replica, append, checkpoint, entries, options};
use tempfile::{tempdir, tempdir_in};
use unzoned_store::{DEFAULT_PROOF_DIR, Options};
use unzoned_wire::CellId;
use unzoned_wire::disk::{Append, Checkpoint, CheckpointJob, Delta, DiskReply, DiskRequest, Stored};

fn stage(first: bool, keys: impl IntoIterator<Item = String>, stamp: u64) -> DiskRequest {
    let objects = keys.into_iter().map(|key| (key.as_str().into(), Stored { stamp, bytes: "staged".into() }));
    DiskRequest::Stage { first, objects: objects.collect() }
}

fn install(index: u64) -> DiskRequest {
    DiskRequest::Install(Checkpoint { index, term: 1, books: "books".into() })
}

fn preserve(name: &str) -> DiskRequest {
    DiskRequest::Preserve { name: name.into() }
}

#[test]
fn a_log_is_read_back_in_pieces_as_far_as_it_is_kept() {
    let dir = tempdir().unwrap();
    let node = Node::open(dir.path());
    let replica = node.replica(1).unwrap();
    replica.ask(append(1..=100, 1)).unwrap();
    replica.disk.submit(DiskRequest::Truncate { before: 20 });
    replica.ask(append(101..=200, 1)).unwrap();
    let read = |indexes, max_bytes| match replica.ask(DiskRequest::ReadLog { indexes, max_bytes }).unwrap() {
        DiskReply::LogRead { entries, .. } => entries,
        other => panic!("{other:?}"),
    };
    assert_eq!(read(20..150, usize::MAX), entries(20..=149, 1));
    assert_eq!(read(90..150, 0), entries(90..=90, 1));
    assert_eq!(read(190..250, usize::MAX), entries(190..=200, 1));
    assert_eq!(read(19..150, usize::MAX), []);
}

#[test]
fn a_replica_starts_with_all_of_its_log_since_its_checkpoint_and_little_from_before() {
    let dir = tempdir().unwrap();
    let node = Node::with(Options { log_bytes: 1 << 30, ..options(dir.path()) }).unwrap();
    let large = |entry| unzoned_wire::disk::Entry { data: vec![7; 1 << 20].into(), ..entry };
    let (replica, entries) = (node.replica(1).unwrap(), entries(1..=30, 1).into_iter().map(large).collect());
    replica.ask(DiskRequest::Append(Append { entries, ..Append::default() })).unwrap();
    replica.ask(checkpoint(20, &["a"], b"a")).unwrap();
    let recovered = &node.replica(1).unwrap().recovered;
    assert_eq!(Vec::from_iter(recovered.entries.iter().map(|it| it.index)), Vec::from_iter(12..=30));
}

#[test]
fn a_preserved_replica_is_a_store_of_its_own_that_outlasts_the_original() {
    let (dir, proofs) = (tempdir().unwrap(), tempdir_in(DEFAULT_PROOF_DIR).unwrap());
    let open = || Node::with(Options { proof_dir: proofs.path().into(), ..options(dir.path()) }).unwrap();
    let node = open();
    let (lineage, replica) = (node.store.lineage(), node.replica(1).unwrap());
    // Both the log and the objects take several pieces.
    replica.ask(append(1..=8000, 1)).unwrap();
    replica.ask(DiskRequest::Append(Append { state: Some("state".into()), ..Append::default() })).unwrap();
    replica.ask(checkpoint(9, &["a", "b", "c", "d", "e"], &[7; 600_000])).unwrap();
    let before = node.contents().unwrap();
    node.replica(2).unwrap().ask(append(1..=3, 1)).unwrap();

    let replica = node.replica(1).unwrap();
    for request in [stage(true, ["new".into()], 9000), preserve("x"), install(9000), preserve("x")] {
        replica.ask(request).unwrap();
    }
    assert_eq!(Vec::from_iter(replica.objects().unwrap().into_keys()), ["new".into()]);
    node.store.erase(CellId(1)).unwrap();
    drop((replica, node));
    let cut_short = dir.path().join("preserved/cell-2-y.unfinished");
    fs::create_dir_all(cut_short.join("data")).unwrap();
    assert_eq!(open().store.lineage(), lineage, "the copy has cost the node its proof");
    assert!(!cut_short.exists());
    assert!(Node::open(&dir.path().join("preserved/cell-1-x")).contents().unwrap() == before);
}

#[test]
fn a_snapshot_stays_as_it_was_through_later_checkpoints_and_the_replicas_erasure() {
    let dir = tempdir().unwrap();
    let node = Node::open(dir.path());
    let replica = node.replica(1).unwrap();
    replica.ask(checkpoint(1, &["a", "b"], &[1; 600_000])).unwrap();
    let (snapshot, before) = (node.store.snapshot(CellId(1)), replica.objects().unwrap());
    for index in 2..20 {
        replica.ask(checkpoint(index, &["a", "b", "c"], &[index as u8; 600_000])).unwrap();
    }
    node.store.erase(CellId(1)).unwrap();

    assert_eq!(snapshot.checkpoint().unwrap().unwrap().index, 1);
    let mut found = snapshot.scan(None, usize::MAX, &|key| key.as_str() == "a").unwrap();
    found.sort_by(|one, other| one.0.cmp(&other.0));
    assert!(found == [("a".into(), before.get(&"a".into()).cloned()), ("b".into(), None)]);
    assert!(snapshot.load(&[&"b".into()]).unwrap()[0].as_ref() == before.get(&"b".into()));
}

/// A cell whose checkpoint waits for long stops taking tasks.
#[test]
fn a_copy_does_not_hold_up_the_checkpoints_of_other_cells() {
    let dir = tempdir().unwrap();
    let node = Node::with(Options { writers: 1, ..options(dir.path()) }).unwrap();
    let other = node.replica(2).unwrap();
    // The thread that makes the copy is held in its answer, as it would be by a large cell.
    let (hold, held) = bounded::<()>(0);
    let (disk, _) = node.store.recover(CellId(1), move |_| _ = held.recv()).unwrap();
    disk.submit(preserve("x"));
    other.disk.submit(checkpoint(1, &["a"], b"a"));
    let answer = other.replies.recv_timeout(std::time::Duration::from_secs(60));
    drop(hold);
    assert!(answer.is_ok(), "a checkpoint waits for another cell's copy");
}

#[test]
fn a_small_change_to_a_large_object_does_not_write_the_object_again() {
    let dir = tempdir().unwrap();
    let node = Node::with(Options::new(dir.path(), options(dir.path()).identity)).unwrap();
    let replica = node.replica(1).unwrap();
    let mut value: Vec<u8> = rand::random_iter().take(100_000).collect();
    replica.ask(checkpoint(1, &["vault"], &value)).unwrap();
    let first = value.clone();
    for index in 2..50 {
        let old = value.clone();
        value[index as usize * 100] ^= 1;
        let deltas = [("vault".into(), Delta::between(&old, &value))];
        let job = CheckpointJob::with_deltas_for_tests(index, 1, Vec::new(), deltas);
        replica.ask(DiskRequest::Checkpoint(job)).unwrap();
    }
    let files = Image::of(dir.path()).0;
    let bytes: usize = files.values().map(|file| file.len()).sum();
    assert!(bytes < 2 * value.len(), "the store has {bytes} bytes");
    let mut large = files.values().filter(|file| file.len() >= value.len());
    assert!(large.next().unwrap().starts_with(&first) && large.next().is_none());
    assert_eq!(replica.load("vault").unwrap(), Some(Stored { stamp: 49, bytes: value.into() }));
}

#[test]
fn any_mix_of_requests_reads_back_exactly_across_restarts() {
    for seed in 0..3 {
        let dir = tempdir().unwrap();
        let mut workload = Workload::new(seed);
        for _ in 0..6 {
            let node = Node::open(dir.path());
            assert!(node.contents().unwrap() == *workload.world(), "seed {seed}, after a restart");
            (0..150).for_each(|_| workload.next_step().run(&node).unwrap());
            assert!(node.contents().unwrap() == *workload.world(), "seed {seed}");
        }
    }
}

#[test]
fn entries_that_do_not_join_the_log_replace_all_of_it() {
    let dir = tempdir().unwrap();
    for (first, term) in [(10, 1), (50, 2), (5, 3)] {
        Node::open(dir.path()).replica(1).unwrap().ask(append(first..=first + 2, term)).unwrap();
        let recovered = Node::open(dir.path()).replica(1).unwrap().recovered;
        assert_eq!(recovered.entries, entries(first..=first + 2, term));
    }
}

#[test]
fn a_reset_drops_the_entries_and_keeps_the_state() {
    let dir = tempdir().unwrap();
    let node = Node::open(dir.path());
    let replica = node.replica(1).unwrap();
    let first = Append { entries: entries(1..=3, 1), state: Some("term 1".into()), ..Append::default() };
    replica.ask(DiskRequest::Append(first)).unwrap();
    replica.ask(DiskRequest::Append(Append { reset: true, ..Append::default() })).unwrap();
    drop(node);
    let recovered = Node::open(dir.path()).replica(1).unwrap().recovered;
    assert_eq!((recovered.state, recovered.entries), (Some("term 1".into()), vec![]));
}

#[test]
fn one_replicas_appends_that_share_a_sync_are_each_answered_and_all_kept() {
    let dir = tempdir().unwrap();
    let node = Node::with(options(dir.path())).unwrap();
    let (gate, held) = bounded(0);
    let (blocker, _) =
        node.store.recover(CellId(99), move |_| (0..2).for_each(|_| gate.send(()).unwrap())).unwrap();
    let replica = node.replica(1).unwrap();
    blocker.submit(append(1..=1, 1));
    held.recv().unwrap();
    replica.disk.submit(append(1..=2, 1));
    replica.disk.submit(append(3..=3, 1));
    replica.disk.submit(DiskRequest::Truncate { before: 2 });
    replica.disk.submit(append(4..=6, 2));
    held.recv().unwrap();

    assert!((0..3).all(|_| matches!(replica.replies.recv(), Ok(DiskReply::Appended))));
    drop((replica, blocker, node));
    let kept = Node::with(options(dir.path())).unwrap().replica(1).unwrap().recovered.entries;
    assert_eq!(kept, [entries(2..=3, 1), entries(4..=6, 2)].concat());
}

#[test]
fn appends_that_wait_together_share_one_sync() {
    let dir = tempdir().unwrap();
    let node = Node::with(Options { log_bytes: 1 << 30, ..options(dir.path()) }).unwrap();
    // Hold the log's thread inside a reply while the others queue up.
    let (gate, held) = bounded(0);
    let (blocker, _) =
        node.store.recover(CellId(99), move |_| (0..2).for_each(|_| gate.send(()).unwrap())).unwrap();
    let replicas: Vec<_> = (0..50).map(|cell| node.replica(cell).unwrap()).collect();
    blocker.submit(append(1..=1, 1));
    held.recv().unwrap();
    let before = node.store.stats();
    replicas.iter().for_each(|replica| replica.disk.submit(append(1..=1, 1)));
    held.recv().unwrap();

    assert!(replicas.iter().all(|replica| matches!(replica.replies.recv(), Ok(DiskReply::Appended))));
    assert_eq!(node.store.stats().wal_syncs, before.wal_syncs + 1);
    let on_disk = fs::read_dir(dir.path().join("data/log"))
        .unwrap()
        .map(|file| file.unwrap().metadata().unwrap().len());
    assert_eq!(node.store.stats().wal_bytes, on_disk.sum::<u64>());
}

#[test]
fn loads_and_appends_do_not_wait_for_checkpoints() {
    let dir = tempdir().unwrap();
    let node = Node::open(dir.path());
    let (gate, held) = bounded(0);
    let (blocker, _) =
        node.store.recover(CellId(2), move |_| (0..2).for_each(|_| gate.send(()).unwrap())).unwrap();
    let replica = node.replica(1).unwrap();
    replica.ask(checkpoint(1, &["ship/1"], b"afloat")).unwrap();
    blocker.submit(checkpoint(1, &[], b""));
    held.recv().unwrap();

    assert_eq!(replica.load("ship/1").unwrap().unwrap().bytes, "afloat");
    assert!(matches!(replica.ask(append(1..=1, 1)), Ok(DiskReply::Appended)));
    held.recv().unwrap();
}

#[test]
fn a_new_replica_sees_the_old_ones_writes_and_none_of_its_replies() {
    let dir = tempdir().unwrap();
    let node = Node::open(dir.path());
    for index in 1..30 {
        let old = node.replica(1).unwrap();
        old.disk.submit(append(index..=index, 1));
        old.disk.submit(checkpoint(index, &["ship/1"], b"afloat"));
        let new = node.replica(1).unwrap();
        assert_eq!(new.recovered.entries, entries(1..=index, 1));
        assert_eq!(new.recovered.checkpoint.as_ref().unwrap().index, index);

        old.disk.submit(append(1..=1, 9));
        assert!(old.replies.iter().count() <= 2);
        assert!(new.replies.is_empty());
    }
}

#[test]
fn staged_objects_are_unseen_and_do_not_outlive_their_replica() {
    let dir = tempdir().unwrap();
    let node = Node::open(dir.path());
    let replica = node.replica(1).unwrap();
    replica.ask(checkpoint(1, &["old"], b"value")).unwrap();
    replica.ask(stage(true, ["abandoned".into()], 2)).unwrap();
    assert_eq!(replica.load("abandoned").unwrap(), None);
    assert_eq!(replica.objects().unwrap().len(), 1);

    let replica = node.replica(1).unwrap();
    replica.ask(install(3)).unwrap();
    assert!(replica.objects().unwrap().is_empty());
}

#[test]
fn a_load_that_races_with_snapshots_never_misses_an_object_that_all_of_them_hold() {
    let dir = tempdir().unwrap();
    let node = Node::open(dir.path());
    let replica = node.replica(1).unwrap();
    replica.ask(checkpoint(1, &["ship/1"], b"value")).unwrap();
    for index in 2..40 {
        replica.ask(stage(true, ["ship/1".into()], index)).unwrap();
        replica.disk.submit(install(index));
        (0..200).for_each(|ticket| replica.disk.submit(DiskRequest::Load { ticket, key: "ship/1".into() }));
        let mut replies = replica.replies.iter().take(201);
        assert!(!replies.any(|reply| matches!(reply, DiskReply::Loaded { stored: None, .. })));
    }
}

#[test]
fn a_key_too_long_to_store_is_simply_absent() {
    let dir = tempdir().unwrap();
    let node = Node::open(dir.path());
    let replica = node.replica(1).unwrap();
    replica.ask(checkpoint(1, &["ship/1"], b"value")).unwrap();
    assert_eq!(replica.load(&"x".repeat(100_000)).unwrap(), None);
}

#[test]
fn an_idle_cell_does_not_stop_the_log_from_shrinking() {
    let dir = tempdir().unwrap();
    let node = Node::open(dir.path());
    node.replica(1).unwrap().ask(append(1..=100, 1)).unwrap();
    let busy = node.replica(2).unwrap();
    let first_file = dir.path().join("data/log/0000000000000001.raftlog");
    let freed = (1..20_000).step_by(10).any(|index| {
        busy.ask(append(index..=index + 9, 1)).unwrap();
        busy.disk.submit(DiskRequest::Truncate { before: index });
        !first_file.exists()
    });
    assert!(freed);
    drop(node);
    assert_eq!(Node::open(dir.path()).replica(1).unwrap().recovered.entries, entries(1..=100, 1));
}

#[test]
fn a_log_that_is_kept_for_long_is_not_written_twice() {
    let dir = tempdir().unwrap();
    let node = Node::open(dir.path());
    let busy = node.replica(1).unwrap();
    let first_file = dir.path().join("data/log/0000000000000001.raftlog");
    for index in (1..20_000).step_by(50) {
        busy.ask(append(index..=index + 49, 1)).unwrap();
        busy.disk.submit(DiskRequest::Truncate { before: index.saturating_sub(5000) });
    }
    while first_file.exists() {
        std::thread::yield_now();
    }
    let logged: usize = entries(1..=20_000, 1).iter().map(|it| it.data.len()).sum();
    assert!(node.store.stats().wal_bytes < logged as u64 * 5 / 4, "{:?}", node.store.stats().wal_bytes);
}

#[test]
fn on_a_tight_disk_a_few_deletions_free_their_space() {
    let dir = tempdir().unwrap();
    let node = Node::open(dir.path());
    let replica = node.replica(1).unwrap();
    let keys = Vec::from_iter((0..400).map(|n| format!("chest/{n}")));
    let keys = Vec::from_iter(keys.iter().map(String::as_str));
    replica.ask(checkpoint(1, &keys, &[7; 2000])).unwrap();
    delete_and_await_space(&node, &replica, &keys[..100], 140_000);
    assert_eq!(replica.objects().unwrap().len(), 300);
}

#[test]
fn on_a_tight_disk_one_file_of_garbage_is_collected_though_its_cell_is_large() {
    let dir = tempdir().unwrap();
    let node = Node::open(dir.path());
    let replica = node.replica(1).unwrap();
    let keys = Vec::from_iter((0..400).map(|n| format!("chest/{n}")));
    let keys = Vec::from_iter(keys.iter().map(String::as_str));
    replica.ask(checkpoint(1, &keys[..8], &[7; 2000])).unwrap();
    replica.ask(checkpoint(2, &keys[8..], &[7; 2000])).unwrap();
    delete_and_await_space(&node, &replica, &keys[..6], 6000);
}

/// Deletes these objects of cell 1, and waits until a tight disk has got back so much.
fn delete_and_await_space(node: &Node, replica: &Replica, keys: &[&str], bytes: u64) {
    let before = node.store.object_bytes(CellId(1)).files;
    let deletions = keys.iter().map(|&key| (key.into(), None));
    replica.ask(DiskRequest::Checkpoint(CheckpointJob::for_tests(3, 1, deletions.collect()))).unwrap();
    node.store.set_leeway(true, 64 << 10);
    let give_up_at = Instant::now() + Duration::from_secs(60);
    while node.store.object_bytes(CellId(1)).files > before - bytes {
        assert!(Instant::now() < give_up_at, "the garbage stays");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn a_scan_may_begin_after_a_key_that_is_too_long_to_store() {
    let dir = tempdir().unwrap();
    let node = Node::open(dir.path());
    let replica = node.replica(1).unwrap();
    replica.ask(checkpoint(1, &["a/~1.1", "z/~1.1", "a/~2.1"], b"value")).unwrap();
    let after = Some(format!("{}/~1.1", "m".repeat(70_000)).as_str().into());
    let reply = replica.ask(DiskRequest::Scan { ticket: 1, after, max_bytes: 4096 }).unwrap();
    let DiskReply::Scanned { objects, .. } = reply else { panic!("a scan was answered by {reply:?}") };
    assert_eq!(Vec::from_iter(objects.iter().map(|(key, _)| key.as_str())), ["z/~1.1", "a/~2.1"]);
}

#[test]
fn checkpoints_go_on_while_a_world_of_small_objects_grows() {
    let mut world = Growth::new();
    let at_a_time = 40_000 / world.shrink;
    for round in 0..190 {
        world.write("item", round * at_a_time..(round + 1) * at_a_time, 400);
    }
    assert!(world.replica.load("item/0").unwrap().is_some());
}

#[test]
fn checkpoints_go_on_and_lose_nothing_when_one_object_is_larger_than_many_files() {
    let mut world = Growth::with(1 << 16);
    for round in 0..60 {
        world.write("pack", [round % 7, 7 + round].into_iter(), 10_000);
    }
    let written_by = |n: u64| world.replica.load(&format!("pack/{n}")).unwrap().unwrap().bytes[0];
    assert_eq!(Vec::from_iter((0..7).map(written_by)), [57, 58, 59, 60, 54, 55, 56]);
    assert_eq!(Vec::from_iter((7..67).map(written_by)), Vec::from_iter(1..=60));
}

#[test]
fn a_world_that_does_not_grow_does_not_fill_its_disk() {
    let (mut world, mut random) = (Growth::new(), SmallRng::seed_from_u64(1));
    // Each kind with its number, its size, and its writes in a round. The small ones make the tree deep.
    let kinds = [("item", 600_000, 100, 10_000), ("pack", 40_000, 5000, 1000)]
        .map(|(kind, count, bytes, writes)| (kind, count / world.shrink, bytes, writes / world.shrink));
    kinds.iter().for_each(|&(kind, count, bytes, _)| world.write(kind, 0..count, bytes));
    for _ in 0..250 {
        for (kind, count, bytes, writes) in kinds {
            world.write(kind, (0..writes).map(|_| random.random_range(0..count)), bytes);
        }
    }
    let live: u64 = kinds.iter().map(|&(_, count, bytes, _)| count * bytes as u64).sum();
    world.assert_shrinks_to(2 * live);
}

#[test]
fn objects_that_move_from_cell_to_cell_leave_no_copies_behind() {
    let mut world = Growth::new();
    let count = 200_000 / world.shrink;
    world.write("pack", 0..count, 5000);
    for cell in 2..5 {
        world.delete("pack", 0..count);
        world.turn_to(cell);
        world.write("pack", 0..count, 5000);
    }
    world.assert_shrinks_to(2 * count * 5000);
    assert_eq!(world.replica.objects().unwrap().len() as u64, count);
}

#[test]
fn objects_that_shrink_or_are_deleted_give_back_their_room_though_nothing_else_is_written() {
    for (before, after) in [(50_000, Some(600)), (400, None)] {
        let mut world = Growth::new();
        let bytes = (1 << 30) / world.shrink;
        let names = 0..bytes / before as u64;
        world.write("pack", names.clone(), before);
        match after {
            Some(after) => world.write("pack", names, after),
            None => world.delete("pack", names),
        }
        world.assert_shrinks_to(bytes * 2 / 3);
    }
}

#[test]
fn short_lived_objects_with_rising_names_in_one_slot_leave_nothing_behind() {
    let mut world = Growth::new();
    let count = 200_000 / world.shrink;
    world.write("pack", 0..count, 5000);
    let step = 2000 / world.shrink;
    for round in 0..1000 {
        let first = 1_000_000 + round * step;
        world.write_minted(first..first + step, Some(5000));
        world.write_minted(first..first + step, None);
    }
    world.assert_shrinks_to(3 * count * 5000);
    assert_eq!(world.replica.objects().unwrap().len() as u64, count);
}

#[test]
fn an_erased_replica_gives_back_its_room_though_nothing_else_is_written() {
    let mut world = Growth::new();
    let count = 160_000 / world.shrink;
    world.write("pack", 0..count, 5000);
    world.erase();
    world.assert_shrinks_to(count * 5000 / 4);
}
