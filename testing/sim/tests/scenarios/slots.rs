//! Slots that change hands.

use std::time::Duration;

use unzoned_api::{Key, SLOTS, Slot};
use unzoned_cell::CellId;
use unzoned_check::Answer;
use unzoned_sim::{Damage, Fault, Latency, MS, SECOND, Setup, Weather};

use crate::stage::{A, C, D, Stage, play_on};

/// A's leader commits by way of its followers while one write to its own log hangs. Meanwhile it deletes some guests,
/// they go home to C, C forgets them, and their slots come to A. Two limits are shrunk, to save time.
#[test]
fn a_deleted_object_does_not_come_back_with_its_slot_while_the_leaders_log_hangs() {
    let setup = |seed| {
        let mut setup = Setup::quiet(seed, 6, 3);
        (setup.cell.checkpoint_bytes, setup.cell.drift_after) = (20_000, Duration::from_secs(3));
        setup.policy.reshape_after = Duration::ZERO;
        setup
    };
    play_on(setup, |stage| {
        let layout = stage.cluster.layout();
        // Once D has retired, the planner evens things out with these slots of C's.
        let fits = |name: &String| {
            layout.home(&Key::new("list", name)) == A
                && (7782..8192).contains(&Key::new("flag", name).slot().0)
        };
        let names = Vec::from_iter((0..).map(|n| format!("flag-{n}")).filter(fits).take(5));
        let ([ours, theirs], anchor) = ([A, C].map(|cell| stage.player_in(cell)), stage.list_in(A, "anchor"));
        let toggle_all = |stage: &mut Stage| {
            for name in &names {
                // Or the session would follow the flags.
                (0..2).for_each(|_| stage.commit(ours, &[], &[&anchor]));
                let mark = stage.toggle(ours, name);
                assert!(matches!(stage.await_answer(mark), Answer::Committed(_)));
            }
        };
        // A keeps the flags, since it borrows them again and again. They exist.
        (0..7).for_each(|_| toggle_all(stage));
        stage.run_for(100 * MS);

        let [leader, home, leaving] = [A, C, D].map(|cell| stage.leader(cell));
        stage.apply(Fault::DiskLatency(leader, Latency(3600 * SECOND)));
        stage.commit(ours, &[], &[]);
        stage.apply(Fault::DiskLatency(leader, Latency(500)));
        // They are deleted, and drift home.
        toggle_all(stage);
        stage.run_for(5 * SECOND);

        // C writes checkpoints, and a restart empties its cache.
        let filler = stage.list_in(C, "large");
        (0..1000).for_each(|_| stage.commit(theirs, &[], &[&filler]));
        stage.apply(Fault::Crash(home));
        stage.apply(Fault::Start(home));
        stage.run_for(10 * SECOND);
        stage.apply(Fault::Resize(leaving, 0));
        stage.run_for(10 * SECOND);

        toggle_all(stage);
        stage.apply(Fault::Crash(leader));
    });
}

/// Stands for a frame's 64 MiB. Ordinary packets are closed at 2 MiB.
const FRAME_BYTES: usize = 3 << 20;
/// The slot that C gives away last when a fourth cell is born.
const CROWDED: u32 = SLOTS - 1;

fn with_a_spare(seed: u64) -> Setup {
    let mut setup = Setup::quiet(seed, 4, 3);
    (setup.shares, setup.policy.nodes, setup.policy.reshape_after) = (vec![1; 3], 3, Duration::ZERO);
    // The crowd stays where it is, so that the books of both homes stay large.
    setup.cell.move_bytes_per_s = 100_000;
    (setup.cell.checkpoint_bytes, setup.cell.retained_log_bytes) = (1 << 20, 0);
    setup
}

/// Fills one slot with more keys than a frame holds, and has a fourth cell born. Some of the keys are lists, which
/// the audit reads back. The others spell out their slot, and are only looked for.
fn crowd_and_grow(stage: &mut Stage) {
    let player = stage.player_in(C);
    let fits = |name: &String| Key::new("list", name).slot().0 == CROWDED;
    for list in (0..).map(|n| format!("aimed-{n}")).filter(fits).take(20) {
        stage.commit(player, &[], &[&list]);
    }
    let absent = Vec::from_iter((0..14_000).map(|n| format!("~{CROWDED:x}.{n:x<240}.{n}")));
    for names in absent.chunks(100) {
        stage.commit(player, &Vec::from_iter(names.iter().map(String::as_str)), &[]);
    }
    let spare = stage.cluster.node_ids()[3];
    stage.apply(Fault::Resize(spare, 1));
    stage.apply(Fault::Start(spare));
}

fn await_move(stage: &mut Stage) {
    stage.until("the slot to move", |world| world.cluster.layout().homes.holder(Slot(CROWDED)) == D);
}

fn await_some_pieces(stage: &mut Stage) {
    // Nothing else in this world logs so much.
    let logged = stage.coverage().times("log_bytes");
    stage.until("some keys to be logged", |world| world.coverage().times("log_bytes") > logged + (2 << 20));
}

fn restart_leader(stage: &mut Stage, cell: CellId) {
    let node = stage.leader(cell);
    stage.apply(Fault::Crash(node));
    stage.apply(Fault::Start(node));
    stage.run_for(MS);
    stage.until("a leader", |world| world.cluster.leader(cell).is_some());
}

fn play_crowded(scenario: impl Fn(&mut Stage)) {
    let mut stage = Stage::new(with_a_spare(0));
    crowd_and_grow(&mut stage);
    scenario(&mut stage);
    stage.finish();
}

#[test]
fn a_slot_with_more_keys_than_a_frame_holds_is_handed_over() {
    play_crowded(|stage| {
        stage.limit_packets(FRAME_BYTES);
        await_move(stage);
    });
}

#[test]
fn a_crowded_slot_arrives_whole_though_both_leaders_are_lost_among_its_pieces() {
    play_crowded(|stage| {
        stage.limit_packets(FRAME_BYTES);
        await_some_pieces(stage);
        restart_leader(stage, C);
        let last = stage.hold(C, &format!("..{SLOTS}, holder"));
        stage.until("the last piece", |world| world.held(last) > 0);
        stage.run_for(100 * MS);
        [D, C].into_iter().for_each(|cell| restart_leader(stage, cell));
        stage.apply(Fault::Heal(last));
        await_move(stage);
    });
}

#[test]
fn a_backup_is_whole_while_a_crowded_slot_has_half_arrived() {
    play_crowded(|stage| {
        let last = stage.hold(C, &format!("..{SLOTS}, holder"));
        stage.until("the last piece", |world| world.held(last) > 0);
        stage.check_backup();
    });
}

#[test]
fn a_replica_is_rebuilt_though_its_books_are_larger_than_a_frame() {
    play_crowded(|stage| {
        await_move(stage);
        stage.run_for(SECOND);
        stage.limit_packets(FRAME_BYTES);
        let follower = stage.cluster.layout().replicas(D)[1];
        stage.apply(Fault::Damage(follower, Damage::Empty));
        stage.apply(Fault::Start(follower));
        stage.settle();
        assert!(stage.coverage().times("snapshots_installed") > 0);
    });
}

/// The fourth cell has large books and few objects, and one of its followers starts again with an empty disk.
fn empty_a_follower_of_large_books(mut setup: Setup) -> Stage {
    (setup.cell.snapshot_chunk_bytes, setup.cell.snapshot_bytes_per_s) = (50_000, 500_000);
    let mut stage = Stage::new(setup);
    crowd_and_grow(&mut stage);
    await_move(&mut stage);
    stage.run_for(SECOND);
    let follower = stage.cluster.layout().replicas(D)[1];
    stage.apply(Fault::Damage(follower, Damage::Empty));
    stage.apply(Fault::Start(follower));
    stage.run_for(SECOND);
    stage
}

#[test]
fn large_books_are_pulled_though_pieces_are_lost_and_repeated_and_the_leader_changes() {
    let mut stage = empty_a_follower_of_large_books(with_a_spare(0));
    stage.apply(Fault::Weather(Weather { loss: 0.05, repeat: 0.2, late: 0.05, ..Weather::FAIR }));
    stage.run_for(2 * SECOND);
    restart_leader(&mut stage, D);
    stage.settle();
    stage.finish();
}

#[test]
fn the_log_is_kept_for_a_replica_while_it_pulls_large_books() {
    let mut setup = with_a_spare(0);
    setup.cell.checkpoint_bytes = 20_000;
    let mut stage = empty_a_follower_of_large_books(setup);
    let (player, list) = (stage.player_in(D), stage.list_in(D, "x"));
    // Reading fills the log, and leaves the snapshot as large as it is.
    let caught_up = (0..30_000).any(|_| {
        stage.commit(player, &[&list], &[]);
        stage.cluster.unhealthy().is_none()
    });
    assert!(caught_up, "{:?}", stage.cluster.unhealthy());
    let layout = stage.cluster.layout();
    let emptied = layout.cell_ids().filter(|&cell| layout.replicas(cell).contains(&layout.replicas(D)[1]));
    let installed = stage.coverage().times("snapshots_installed");
    assert!(installed <= emptied.count() as u64, "some of {installed} snapshots were in vain");
}

#[test]
fn a_crowded_slot_stays_whole_at_home_when_its_move_is_called_off_among_its_pieces() {
    play_crowded(|stage| {
        await_some_pieces(stage);
        let (leader, spare) = (stage.leader(C), stage.cluster.node_ids()[3]);
        stage.apply(Fault::Crash(leader));
        stage.apply(Fault::Resize(spare, 0));
        stage.run_for(SECOND);
        stage.apply(Fault::Start(leader));
        stage.until("the fourth cell to go", |world| world.cluster.layout().is_gone(D));
        assert_eq!(stage.cluster.layout().homes.holder(Slot(CROWDED)), C);
        stage.check_backup();
    });
}
