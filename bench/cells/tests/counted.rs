//! The instrument shows what it is told to make believe. All times here are virtual.

use std::process::Command;

fn run(flags: &str) -> String {
    run_sized("--players 300 --warm-up 1", flags)
}

fn run_sized(size: &str, flags: &str) -> String {
    let cells = if size.contains("--cells") { "" } else { "--cells 3" };
    let flags = ["--waits --counted --shrunk --counters --seconds 2", cells, size, flags].join(" ");
    let output = Command::new(env!("CARGO_BIN_EXE_cells")).args(flags.split_whitespace()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// From the line that begins with this word.
fn figure(output: &str, word: &str, column: usize) -> f64 {
    let mut lines = output.lines().map(|line| Vec::from_iter(line.split_whitespace()));
    lines.find(|words| words[0] == word).expect(word)[column].trim_end_matches('%').parse().unwrap()
}

#[test]
fn a_counted_run_repeats_exactly_and_another_seed_differs() {
    let [first, again, other] = [1, 1, 2].map(|seed| run(&format!("--pauses-per-s 2 --seed {seed}")));
    assert_eq!(first, again);
    assert_ne!(first, other);
}

#[test]
fn a_commit_takes_one_round_trip_and_one_sync_though_others_are_under_way() {
    let output = run("--round-trip-ms 4 --sync-ms 1");
    let commit_us = figure(&output, "commit_micros", 1) / figure(&output, "entries_proposed", 1);
    assert!((5000.0..5800.0).contains(&commit_us), "{output}");
}

#[test]
fn every_count_for_each_commit_has_its_counter() {
    let output = run("");
    let counts = output.lines().find_map(|line| line.strip_prefix("for each commit: ")).unwrap();
    assert_eq!(counts.split(", ").count(), 10, "{counts}");
    assert!(figure(&output, "peer_packets_sent", 1) > figure(&output, "mails_sent", 1), "{output}");
}

#[test]
fn each_other_game_plays_across_cells_and_rejects_nothing() {
    for game in ["matches", "guilds", "city", "meadow"] {
        let output = run(&format!("--game {game}"));
        assert!(
            output.contains(" 0 rejected") && figure(&output, "tasks_waited", 1) > 0.0,
            "{game}: {output}"
        );
    }
}

#[test]
fn players_come_to_live_with_their_match_their_guild_their_zone_or_their_tile() {
    for (game, most) in [("matches", 0.025), ("guilds", 0.06), ("city", 0.05), ("meadow", 0.1)] {
        let output = run_sized("--players 600 --warm-up 4", &format!("--game {game}"));
        assert!(figure(&output, "tasks_waited", 1) < most, "{game}: {output}");
    }
}

/// Sectors and players are both numbered. See journal/bugs/namesakes.md.
#[test]
fn hardly_more_tasks_of_peak_wait_than_must() {
    let output = run_sized("--players 1500 --warm-up 6", "");
    assert!(figure(&output, "tasks_waited", 1) < 0.155, "{output}");
}

#[test]
fn a_cell_whose_host_has_become_slow_sheds_until_it_has_room() {
    let output =
        run_sized("--players 1000 --warm-up 7", "--cpu-scale 4 --slow-cell 3 --slow-from 3 --settle 2");
    let busiest = |second| figure(&output, second, 6);
    assert!(busiest("3") > 80.0 && busiest("8") < 80.0, "{output}");
}

#[test]
fn cells_whose_commits_are_slow_hand_their_players_to_the_others() {
    let flags = "--uneven 1.5 --round-trip-ms 12 --beat-ms 8 --settle 3";
    let output = run_sized("--cells 8 --players 1200 --warm-up 9", flags);
    assert!(figure(&output, "10", 3) < 430.0, "the p99 is over 500 ms if they stay: {output}");
}

#[test]
fn a_host_is_slow_from_the_second_that_is_given() {
    let output = run("--slow-cell 10 --slow-from 2");
    let excess = |second| figure(&output, second, 6) / figure(&output, second, 5);
    assert!(excess("1") < 3.0 && excess("2") > 3.0, "{output}");
}

/// The first cell has drawn in most sectors by then.
#[test]
fn a_rush_of_logins_spreads_the_world_and_leaves_the_first_cell_no_more_than_its_share() {
    let output = run_sized("--cells 9 --players 6000 --warm-up 1", "--packed --ramp 2");
    assert_eq!(figure(&output, "0", 7), 9.0, "{output}");
    assert!(figure(&output, "2", 6) < 2.0 * figure(&output, "2", 5), "{output}");
}
