//! Random runs: a few hundred of them, those that have failed before, and those with a bug planted.

use std::ops::ControlFlow;

use unzoned_sim::{Kind, Seed, Setup, run, sweep};

/// Leaves room for the other tests.
fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(8)
}

fn all_pass(seeds: impl Iterator<Item = Seed> + Send) {
    sweep(seeds, threads(), None, |seed, outcome| match outcome.failure {
        Some(failure) => panic!("seed {seed} failed: {failure}"),
        None => ControlFlow::Continue(()),
    });
}

/// So many seeds from each of these on.
fn first(count: usize, names: &[&str]) -> impl Iterator<Item = Seed> + Send {
    names.iter().flat_map(move |name| Seed::named(name).onwards().take(count))
}

#[test]
fn the_first_seeds_pass() {
    all_pass(first(200, &["plain"]));
}

fn all_pass_and_reach(seeds: impl Iterator<Item = Seed> + Send, paths: &[&str]) {
    let mut coverage = unzoned_sim::Coverage::default();
    sweep(seeds, threads(), None, |seed, outcome| {
        assert_eq!(outcome.failure, None, "seed {seed}");
        coverage.merge(&outcome.coverage);
        ControlFlow::Continue(())
    });
    paths.iter().for_each(|it| assert!(coverage.times(it) >= 10, "{it} was hardly reached"));
}

#[test]
fn the_first_seeds_that_pack_pass_and_split_and_gather() {
    let kinds = ["plain+packed", "hooks+talk+watchers+packed", "reshaping-backups+packed", "strains+packed"];
    all_pass_and_reach(first(30, &kinds), &["spreads", "gatherings", "objects_shed"]);
}

#[test]
fn the_first_seeds_of_storms_pass_and_queue_their_crowds_apart() {
    let paths = ["crowd_turns", "departures_deferred", "crowds_refused"];
    all_pass_and_reach(first(10, &["storms", "storms+packed"]), &paths);
}

#[test]
fn the_first_seeds_with_slow_links_or_huge_objects_pass_though_packets_queue() {
    all_pass_and_reach(first(12, &["slow-links", "huge-objects"]), &["sim_packets_queued_long"]);
}

#[test]
fn the_first_seeds_with_slow_handlers_pass() {
    all_pass_and_reach(first(12, &["slow-handlers"]), &["sim_turns_excused"]);
}

#[test]
fn the_first_seeds_of_overloads_pass() {
    all_pass_and_reach(first(6, &["overloads"]), &["requests_refused", "tasks_stalled"]);
}

#[test]
fn the_first_seeds_with_a_node_that_fails_at_every_start_pass() {
    all_pass_and_reach(first(12, &["crash-loops"]), &["sim_restarts_by_a_supervisor"]);
}

#[test]
fn runs_with_full_disks_pass() {
    all_pass_and_reach(first(24, &["full-disks"]), &["fault_full_disk", "tasks_without_room"]);
}

#[test]
fn the_first_seeds_pass_when_strangers_get_no_news_of_leaders() {
    all_pass(first(20, &["plain+watchers+large", "hooks+talk+packed+large", "reshaping+large"]));
}

#[test]
fn the_first_seeds_with_watchers_pass() {
    all_pass(first(100, &["plain+watchers"]));
}

#[test]
fn the_first_seeds_with_repeated_watches_pass() {
    // The last two have caught a client that hands a new watch the old one's values.
    all_pass(first(10, &["repeated-watches"]));
    all_pass(first(1, &["repeated-watches/152", "repeated-watches/182"]));
}

#[test]
fn the_first_seeds_with_talk_pass() {
    all_pass(first(20, &["plain+talk", "plain+talk+watchers", "hooks+talk", "hooks+talk+watchers"]));
}

#[test]
fn the_first_seeds_that_delete_channels_pass() {
    all_pass(first(30, &["channel-sweeps+talk"]));
}

#[test]
fn the_first_seeds_that_grow_and_shrink_pass() {
    all_pass(first(
        15,
        &[
            "reshaping",
            "reshaping+talk",
            "reshaping+watchers",
            "reshaping+talk+watchers",
            "reshaping/125000000",
            "reshaping+talk/125000000",
            "reshaping+watchers/125000000",
            "reshaping+talk+watchers/125000000",
        ],
    ));
}

#[test]
fn the_first_seeds_that_grow_and_shrink_with_no_fault_pass() {
    all_pass(first(15, &["calm-reshaping"]));
}

/// No slot of a random run has keys enough for a piece of the usual size.
#[test]
fn the_first_seeds_that_grow_and_shrink_pass_with_handovers_in_small_pieces() {
    let count = std::env::var("UNZONED_PIECE_SEEDS").map_or(12, |seeds| seeds.parse().unwrap());
    std::thread::scope(|scope| {
        for (name, offset) in [("reshaping", 0), ("reshaping+late-listings", 2), ("reshaping-backups", 0)] {
            scope.spawn(move || {
                let mut pieces = 0;
                for seed in first(count, &[name]) {
                    let mut setup = Setup::draw(seed);
                    setup.cell.entry_keys = 1 + (setup.seed as usize + offset) % 3;
                    let outcome = run(setup);
                    assert_eq!(outcome.failure, None, "seed {seed}");
                    pieces += outcome.coverage.times("handover_pieces");
                }
                assert!(pieces > 0, "no title went ahead in the seeds of {name}");
            });
        }
    });
}

#[test]
fn the_first_seeds_with_late_listings_pass() {
    all_pass(first(60, &["reshaping+late-listings"]));
}

#[test]
fn the_first_seeds_in_which_players_move_pass() {
    all_pass(first(
        15,
        &[
            "plain+moves",
            "plain+moves+talk",
            "plain+moves+watchers",
            "plain+moves+talk+watchers",
            "hooks+moves",
            "reshaping+moves+talk+watchers",
        ],
    ));
}

#[test]
fn the_first_seeds_with_backups_pass() {
    all_pass(first(60, &["backups", "reshaping-backups"]));
}

#[test]
fn each_cut_of_a_backup_that_follows_a_storm_is_a_moment_of_the_history_and_most_are_no_bases() {
    let count = std::env::var("UNZONED_FOLLOW_SEEDS").map_or(4, |seeds| seeds.parse().unwrap());
    let (mut layers, mut bases, mut folds) = (0, 0, 0);
    for seed in first(count, &["backups", "reshaping-backups"]) {
        println!("seed {seed}");
        let stored = unzoned_sim::follow_a_storm(Setup::draw(seed));
        (layers, bases, folds) = (layers + stored.0, bases + stored.1, folds + stored.2);
    }
    println!("{bases} of {layers} layers are bases, and {folds} more were folded");
    assert!(folds > 0, "nothing was folded");
    assert!(layers > 5 * bases, "{bases} of {layers} layers are bases");
}

#[test]
fn every_reported_cut_outlasts_bad_storage_bad_clocks_and_a_second_follower() {
    let (mut cuts, mut damaged) = (0, 0);
    for seed in 0..std::env::var("UNZONED_FOLDER_SEEDS").map_or(8, |seeds| seeds.parse().unwrap()) {
        println!("seed {seed}");
        let run = unzoned_sim::follow_into_a_bad_folder(seed);
        (cuts, damaged) = (cuts + run.0, damaged + run.1);
    }
    println!("{cuts} cuts were reported, and {damaged} folds damaged");
    assert!(cuts > 1000 && damaged > 10);
}

#[test]
fn a_chain_that_cannot_be_read_gives_way_to_a_new_one() {
    assert!(unzoned_sim::follow_on_a_bad_sector());
}

#[test]
fn of_a_plain_backup_and_a_follower_that_start_together_on_one_folder_just_one_is_refused() {
    let outcomes = std::collections::BTreeSet::from_iter((0..40).map(unzoned_sim::back_up_beside_a_follower));
    assert_eq!(Vec::from_iter(outcomes), [[false, true], [true, false]]);
}

#[test]
fn a_follower_makes_room_on_a_disk_that_its_last_chain_has_filled() {
    let [before, after] = unzoned_sim::keep_less_on_a_full_disk();
    assert!(after < before / 2, "{after} of {before} files are left");
}

#[test]
fn the_first_seeds_with_plots_against_the_muster_pass() {
    all_pass(first(40, &["plots"]));
}

#[test]
fn the_first_seeds_that_make_up_names_during_a_drain_pass() {
    let makes_names = |&seed: &Seed| {
        let setup = Setup::draw(seed);
        setup.reshapes_under_load && setup.workload.mix.iter().any(|(kind, _)| matches!(kind, Kind::Christen))
    };
    all_pass(Seed::named("names-in-drains").onwards().filter(makes_names).take(8));
}

#[test]
fn the_first_seeds_in_which_machines_or_etcd_go_back_pass() {
    all_pass(first(60, &["rollbacks"]));
}

#[test]
fn the_first_seeds_in_which_a_process_is_resumed_pass() {
    // Two have caught a recording that lost tasks in silence, and the last a mistake in the check for forks.
    all_pass(first(40, &["resumed-process"]));
    all_pass(first(10, &["resumed-process+moves+talk+watchers"]));
    all_pass(first(1, &["resumed-process/68", "resumed-process/399", "resumed-process/1811"]));
}

#[test]
fn the_first_seeds_with_a_death_beside_a_reboot_pass() {
    let mut coverage = unzoned_sim::Coverage::default();
    for seed in first(20, &["stand-ins"]) {
        let outcome = unzoned_sim::run(Setup::draw(seed));
        assert_eq!(outcome.failure, None, "seed {seed}");
        coverage.merge(&outcome.coverage);
    }
    assert!(coverage.times("sim_deaths_beside_a_reboot") >= 10);
}

/// See journal/bugs/found-comes-late.md and journal/bugs/late-hello-ends-a-stand-in.md.
#[test]
fn seeds_in_which_packets_of_a_muster_with_a_stand_in_came_late_pass() {
    all_pass(first(
        1,
        &["stand-ins/56054110", "stand-ins/92701612", "stand-ins/68996814", "stand-ins/57808461"],
    ));
}

#[test]
fn the_first_seeds_with_refusals_pass() {
    all_pass(first(15, &["refusals/100", "refusals+talk/100", "refusals+watchers/100"]));
}

#[test]
fn the_first_seeds_with_strains_pass() {
    all_pass(first(25, &["strains", "rash-logouts", "themes"]));
}

#[test]
fn every_seed_that_ever_failed_passes() {
    all_pass(failed_seeds());
}

#[test]
fn every_seed_that_ever_failed_passes_when_drawn_plain() {
    for seed in failed_seeds() {
        assert_eq!(run(Setup::draw_plain(seed)).failure, None, "seed {seed}, drawn plain");
    }
}

fn failed_seeds() -> impl Iterator<Item = Seed> + Send {
    let lines = include_str!("failed-seeds.txt").lines().filter(|line| !line.starts_with('#'));
    lines.flat_map(str::split_whitespace).map(Seed::named)
}

#[test]
fn a_seed_replays_exactly() {
    sweep(first(16, &["plain"]), threads(), None, |seed, outcome| {
        assert_eq!(run(Setup::draw(seed)), outcome, "seed {seed}");
        ControlFlow::Continue(())
    });
}

#[cfg(debug_assertions)]
#[test]
fn every_planted_bug_is_caught() {
    use strum::IntoEnumIterator;
    use unzoned_cell::planted::Bug;
    use unzoned_sim::Menace;

    for bug in Bug::iter().filter(|bug| !unzoned_sim::LEFT_TO_SCENARIOS.contains(bug)) {
        // Few seeds catch this one, so time is not spent on those that hardly could.
        let is_apt =
            |&seed: &Seed| bug != Bug::KeepUnsettled || Setup::draw(seed).temper.has(Menace::SlowNotice);
        let kind = match bug {
            Bug::PushBeforeCommit | Bug::ShowWhileLent => "plain+watchers",
            Bug::TrustTermAndIndex => "resumed-process",
            Bug::TrustInbox => "plain+talk",
            Bug::LastLaneWins => "storms",
            Bug::TaskAfterDrop => "hooks",
            Bug::SlotsWithoutRecords | Bug::BelieveOldNews => "reshaping",
            Bug::CheckpointWhileListing => "reshaping+late-listings",
            Bug::KeepCutToItself
            | Bug::CutBeforeWrites
            | Bug::ForgetLoans
            | Bug::TrustSurvivors
            | Bug::WelcomeTheLost => "backups",
            _ => "plain",
        };
        let mut caught = None;
        sweep(
            Seed::named(kind).onwards().filter(is_apt).take(2000),
            threads(),
            Some(bug),
            |seed, outcome| {
                caught = outcome.failure.map(|_| seed);
                caught.map_or(ControlFlow::Continue(()), |_| ControlFlow::Break(()))
            },
        );
        let seed = caught.unwrap_or_else(|| panic!("no seed catches {bug}"));
        assert_eq!(run(Setup::draw(seed)).failure, None, "seed {seed} fails even without {bug}");
    }
}
