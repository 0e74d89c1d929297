//! Random runs: a few hundred of them, those that have failed before, and those with a bug planted.

use std::ops::ControlFlow;

use unzoned_sim::{FIRST_SEED_WITH_TALK, FIRST_SEED_WITH_WATCHERS, Kind, Setup, run, sweep};

/// Leaves room for the other tests.
fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(8)
}

fn all_pass(seeds: impl Iterator<Item = u64> + Send) {
    sweep(seeds, threads(), None, |seed, outcome| match outcome.failure {
        Some(failure) => panic!("seed {seed} failed: {failure}"),
        None => ControlFlow::Continue(()),
    });
}

#[test]
fn the_first_seeds_pass() {
    all_pass(0..200);
}

#[test]
fn the_first_seeds_with_watchers_pass() {
    all_pass((FIRST_SEED_WITH_WATCHERS..).take(100));
}

#[test]
fn the_first_seeds_with_repeated_watches_pass() {
    // The last two have caught a client that hands a new watch the old one's values.
    all_pass((0..10).chain([152, 182]).map(|seed| unzoned_sim::FIRST_SEED_WITH_REPEATED_WATCHES + seed));
}

#[test]
fn the_first_seeds_with_talk_pass() {
    // Alone, with watchers, with hooks, and with both.
    all_pass([1, 3, 5, 7].into_iter().flat_map(|stretch| (stretch * FIRST_SEED_WITH_TALK..).take(20)));
}

#[test]
fn the_first_seeds_that_delete_channels_pass() {
    all_pass((unzoned_sim::FIRST_SEED_WITH_SWEEPS..).take(30));
}

#[test]
fn the_first_seeds_that_grow_and_shrink_pass() {
    let first = unzoned_sim::FIRST_SEED_WITH_RESHAPING;
    all_pass((0..8).flat_map(|stretch| (first + stretch * FIRST_SEED_WITH_TALK..).take(15)));
}

#[test]
fn the_first_seeds_that_grow_and_shrink_with_no_fault_pass() {
    all_pass((unzoned_sim::FIRST_SEED_WITH_ONLY_RESHAPING..).take(15));
}

/// No slot of a random run has keys enough for a piece of the usual size.
#[test]
fn the_first_seeds_that_grow_and_shrink_pass_with_handovers_in_small_pieces() {
    let reshaping = unzoned_sim::FIRST_SEED_WITH_RESHAPING;
    // Alone, with late listings, and with backups.
    let firsts = [0, unzoned_sim::FIRST_SEED_WITH_LATE_LISTINGS].map(|it| it + reshaping);
    let count = std::env::var("UNZONED_PIECE_SEEDS").map_or(12, |seeds| seeds.parse().unwrap());
    std::thread::scope(|scope| {
        for first in firsts.into_iter().chain([6_000_000_000]) {
            scope.spawn(move || {
                let mut pieces = 0;
                for seed in (first..).take(count) {
                    let mut setup = Setup::draw(seed);
                    setup.cell.entry_keys = 1 + seed as usize % 3;
                    let outcome = run(setup);
                    assert_eq!(outcome.failure, None, "seed {seed}");
                    pieces += outcome.coverage.times("handover_pieces");
                }
                assert!(pieces > 0, "no title went ahead in the seeds from {first}");
            });
        }
    });
}

#[test]
fn the_first_seeds_with_late_listings_pass() {
    all_pass(
        (unzoned_sim::FIRST_SEED_WITH_LATE_LISTINGS + unzoned_sim::FIRST_SEED_WITH_RESHAPING..).take(60),
    );
}

#[test]
fn the_first_seeds_in_which_players_move_pass() {
    // Alone, with talk, with watchers, with both, with hooks, and with both while the world grows and shrinks.
    let firsts = [1, 3, 5, 7, 9, 23].map(|stretch| stretch * unzoned_sim::FIRST_SEED_WITH_MOVES);
    all_pass(firsts.into_iter().flat_map(|first| (first..).take(15)));
}

#[test]
fn the_first_seeds_with_backups_pass() {
    // Alone, and while the world grows and shrinks.
    all_pass(
        [unzoned_sim::FIRST_SEED_WITH_BACKUPS, 6_000_000_000]
            .into_iter()
            .flat_map(|first| (first..).take(60)),
    );
}

#[test]
fn the_first_seeds_with_plots_against_the_muster_pass() {
    all_pass((unzoned_sim::FIRST_SEED_WITH_PLOTS..).take(40));
}

#[test]
fn the_first_seeds_that_make_up_names_during_a_drain_pass() {
    let makes_names = |&seed: &u64| {
        let setup = Setup::draw(seed);
        setup.reshapes_under_load && setup.workload.mix.iter().any(|(kind, _)| matches!(kind, Kind::Christen))
    };
    all_pass((unzoned_sim::FIRST_SEED_WITH_NAMES_IN_DRAINS..).filter(makes_names).take(8));
}

#[test]
fn the_first_seeds_in_which_machines_or_etcd_go_back_pass() {
    all_pass((unzoned_sim::FIRST_SEED_WITH_ROLLBACKS..).take(60));
}

#[test]
fn the_first_seeds_in_which_a_process_is_resumed_pass() {
    // Two have caught a recording that lost tasks in silence, and the last a mistake in the check for forks.
    all_pass(
        (0..40)
            .chain([68, 399, 1811])
            .chain(875_000_000..875_000_010)
            .map(|seed| unzoned_sim::FIRST_SEED_WITH_RESUMED_PROCESSES + seed),
    );
}

/// See journal/bugs/memory-goes-back.md.
#[test]
fn a_leader_that_has_gone_back_spoils_no_object_by_an_advance() {
    all_pass([790_782_405_785].into_iter());
}

#[test]
fn the_first_seeds_with_a_death_beside_a_reboot_pass() {
    let mut coverage = unzoned_sim::Coverage::default();
    for seed in (unzoned_sim::FIRST_SEED_WITH_STAND_INS..).take(20) {
        let outcome = unzoned_sim::run(Setup::draw(seed));
        assert_eq!(outcome.failure, None, "seed {seed}");
        coverage.merge(&outcome.coverage);
    }
    assert!(coverage.times("sim_deaths_beside_a_reboot") >= 10);
}

/// See journal/bugs/found-comes-late.md and journal/bugs/late-hello-ends-a-stand-in.md.
#[test]
fn seeds_in_which_packets_of_a_muster_with_a_stand_in_came_late_pass() {
    all_pass([791_806_054_110, 791_717_701_612, 791_068_996_814, 791_932_808_461].into_iter());
}

#[test]
fn the_first_seeds_with_refusals_pass() {
    // Alone, with talk and with watchers.
    let first = unzoned_sim::FIRST_SEED_WITH_REFUSALS;
    all_pass((0..3).flat_map(|stretch| (first + stretch * FIRST_SEED_WITH_TALK + 100..).take(15)));
}

#[test]
fn the_first_seeds_with_strains_pass() {
    // Alone, with rash logouts, and with little else but moving slots and deletions.
    let firsts = [0, 25, 50].map(|part| unzoned_sim::FIRST_SEED_WITH_STRAINS + part * 1_000_000_000);
    all_pass(firsts.into_iter().flat_map(|first| (first..).take(25)));
}

#[test]
fn every_seed_that_ever_failed_passes() {
    let lines = include_str!("failed-seeds.txt").lines().filter(|line| !line.starts_with('#'));
    let seeds = lines.flat_map(str::split_whitespace).map(|seed| seed.parse().expect("a seed is a number"));
    all_pass(seeds.clone());
    for seed in seeds {
        assert_eq!(run(Setup::draw_plain(seed)).failure, None, "seed {seed}, drawn plain");
    }
}

#[test]
fn a_seed_replays_exactly() {
    sweep(0..16, threads(), None, |seed, outcome| {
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
            |&seed: &u64| bug != Bug::KeepUnsettled || Setup::draw(seed).temper.has(Menace::SlowNotice);
        let first = match bug {
            Bug::PushBeforeCommit | Bug::ShowWhileLent => FIRST_SEED_WITH_WATCHERS,
            Bug::TrustTermAndIndex => unzoned_sim::FIRST_SEED_WITH_RESUMED_PROCESSES,
            Bug::TrustInbox => FIRST_SEED_WITH_TALK,
            Bug::TaskAfterDrop => unzoned_sim::FIRST_SEED_WITH_HOOKS,
            Bug::SlotsWithoutRecords | Bug::BelieveOldNews => unzoned_sim::FIRST_SEED_WITH_RESHAPING,
            Bug::CheckpointWhileListing => {
                unzoned_sim::FIRST_SEED_WITH_LATE_LISTINGS + unzoned_sim::FIRST_SEED_WITH_RESHAPING
            }
            Bug::KeepCutToItself | Bug::ForgetLoans | Bug::TrustSurvivors | Bug::WelcomeTheLost => {
                unzoned_sim::FIRST_SEED_WITH_BACKUPS
            }
            _ => 0,
        };
        let mut caught = None;
        sweep((first..).filter(is_apt).take(2000), threads(), Some(bug), |seed, outcome| {
            caught = outcome.failure.map(|_| seed);
            caught.map_or(ControlFlow::Continue(()), |_| ControlFlow::Break(()))
        });
        let seed = caught.unwrap_or_else(|| panic!("no seed catches {bug}"));
        assert_eq!(run(Setup::draw(seed)).failure, None, "seed {seed} fails even without {bug}");
    }
}
