//! The traffic has the shape that `games/tidefall-load/README.md` gives it, and survives a trip through a trace.

use std::collections::{BTreeMap, BTreeSet};

use tidefall::Size;

use super::*;

const SIZE: Size = Size { players: 6_000, accounts: 24_000, shrunk: false };

fn plan(scenario: Scenario, seconds: u64) -> Plan {
    let timed_us = 2 * SECOND_US..seconds * SECOND_US;
    Plan {
        scenario,
        size: SIZE,
        seed: 7,
        storm_per_s: 10_000,
        timed_us,
        ramp_us: 0,
        closed_lots: BTreeSet::new(),
    }
}

fn draw(plan: Plan) -> Vec<Arrival> {
    Generator::new(plan).unwrap().collect()
}

fn assert_near(what: &str, found: usize, expected: f64) {
    assert!((found as f64 / expected - 1.0).abs() < 0.05, "{what}: {found}, and not about {expected}");
}

#[test]
fn peak_has_five_tasks_a_second_for_each_player_in_the_fixed_shares() {
    let arrivals = draw(plan(Scenario::Peak, 22));
    assert!(arrivals.is_sorted_by_key(|arrival| arrival.due_us));
    let mut counts = BTreeMap::<_, usize>::new();
    for arrival in arrivals.iter().filter(|arrival| arrival.due_us >= 2 * SECOND_US) {
        *counts.entry(arrival.task.name()).or_default() += 1;
    }
    let names = ["sail", "strike", "broadside", "gather", "craft", "quest", "buy", "deposit", "withdraw"];
    let names = names.into_iter().chain(["bid", "inspect", "hit_boss"]);
    for (name, percent) in names.zip([30, 25, 3, 10, 10, 5, 5, 3, 1, 2, 4, 2]) {
        assert_near(name, counts[name], 600_000.0 * f64::from(percent) / 100.0);
    }
    assert_eq!((counts["retune"], counts["close_lot"]), (20, 2));
}

#[test]
fn every_player_sails_first_and_mostly_strikes_its_neighbours() {
    let mut sectors = BTreeMap::new();
    let (mut strikes, mut near) = (0, 0);
    for Arrival { player, task, due_us, .. } in draw(plan(Scenario::Peak, 6)) {
        match task {
            Task::Sail { sector, .. } => drop(sectors.insert(player, sector)),
            _ if !sectors.contains_key(&player) => panic!("player {player} begins with {task:?}"),
            Task::Strike { target } if due_us > 3 * SECOND_US => {
                assert_ne!(target, player);
                strikes += 1;
                near += usize::from(sectors.get(&target) == sectors.get(&player));
            }
            _ => {}
        }
    }
    assert_near("near strikes", near, 0.9 * f64::from(strikes));
}

#[test]
fn a_storm_starts_when_the_warm_up_ends_and_has_its_own_rate() {
    for (scenario, players) in
        [(Scenario::Boss, 5_000.0), (Scenario::Auction, 6_000.0), (Scenario::Thrash, 5_000.0)]
    {
        let storm: Vec<_> = draw(plan(scenario, 6)).into_iter().filter(|arrival| arrival.storm).collect();
        assert!(storm[0].due_us >= 2 * SECOND_US);
        assert_near("tasks", storm.len(), 40_000.0);
        assert_near(
            "players",
            storm.iter().map(|arrival| arrival.player).collect::<BTreeSet<_>>().len(),
            players,
        );
    }
}

#[test]
fn the_auction_is_on_an_open_lot_and_settles_a_second_before_the_end() {
    let arrivals = draw(Plan { closed_lots: (1..SIZE.lots()).collect(), ..plan(Scenario::Auction, 5) });
    assert!(
        arrivals.iter().all(|arrival| !arrival.storm || matches!(arrival.task, Task::Bid { lot: 0, .. }))
    );
    let hammer = arrivals.iter().find(|arrival| arrival.task == Task::CloseLot { lot: 0, after_ms: 1_000 });
    assert_eq!(hammer.unwrap().due_us, 3 * SECOND_US);
}

#[test]
fn uniform_is_only_trade_among_online_players() {
    let arrivals = draw(plan(Scenario::Uniform, 3));
    assert_near("tasks", arrivals.len(), 90_000.0);
    assert!(
        arrivals
            .iter()
            .all(|a| matches!(a.task, Task::Buy { seller, .. } if seller < 6_000 && seller != a.player))
    );
}

#[test]
fn roaming_crowds_move_on_every_few_seconds() {
    let mut seconds_hot = BTreeMap::<_, BTreeSet<u64>>::new();
    for Arrival { task, due_us, .. } in draw(plan(Scenario::Roaming, 22)).into_iter().filter(|a| a.storm) {
        let (Task::HitBoss { boss: spot } | Task::Bid { lot: spot, .. } | Task::Join { guild: spot }) = task
        else {
            continue;
        };
        seconds_hot.entry((task.name(), spot)).or_default().insert(due_us / SECOND_US);
    }
    assert!(seconds_hot.len() >= 16 && seconds_hot.values().all(|seconds| seconds.len() < 15));
}

#[test]
fn a_fickle_ship_is_either_read_or_written_for_seconds_on_end() {
    let storm = draw(plan(Scenario::Fickle, 22)).into_iter().filter(|arrival| arrival.storm);
    let mut spells: Vec<_> = storm.map(|arrival| arrival.task.name()).collect();
    assert_near("tasks", spells.len(), 200_000.0);
    spells.retain(|name| ["inspect", "strike"].contains(name));
    spells.dedup();
    assert!((4..=10).contains(&spells.len()), "{spells:?}");
}

#[test]
fn friends_keep_to_a_few_dozen_others_wherever_they_sail() {
    let mut met = BTreeMap::<u32, BTreeSet<u32>>::new();
    let size = Size { players: 250, accounts: 250, shrunk: false };
    for Arrival { player, task, .. } in draw(Plan { size, ..plan(Scenario::Friends, 300) }) {
        if let Task::Broadside { targets } = task {
            assert!(!targets.contains(&player));
            met.entry(player).or_default().extend(targets);
        }
    }
    assert!(met.values().all(|friends| friends.len() <= 2 * 33));
}

#[test]
fn bursts_keep_the_mean_rate_and_treble_it_at_times() {
    let size = Size { players: 1_000, accounts: 1_000, shrunk: false };
    let arrivals = draw(Plan { size, ..plan(Scenario::Bursts, 100) });
    assert_near("tasks", arrivals.len(), 500_000.0);
    let tenths = arrivals.chunk_by(|a, b| a.due_us / 100_000 == b.due_us / 100_000);
    assert!(tenths.map(<[_]>::len).max().unwrap() > 1_500);
}

#[test]
fn a_surge_adds_to_the_first_two_thirds_of_the_timed_part() {
    let (size, timed_us) =
        (Size { players: 1_000, accounts: 1_000, shrunk: false }, 10 * SECOND_US..40 * SECOND_US);
    let arrivals = draw(Plan { size, timed_us, storm_per_s: 10_000, ..plan(Scenario::Surge, 0) });
    let stretches = arrivals.chunk_by(|a, b| a.due_us / (10 * SECOND_US) == b.due_us / (10 * SECOND_US));
    assert_eq!(Vec::from_iter(stretches.map(|tasks| (tasks.len() + 5_000) / 10_000)), [5, 15, 15, 5]);
}

#[test]
fn a_scenario_comes_back_from_a_trace_unchanged() {
    let (folder, plan) = (tempfile::tempdir().unwrap(), plan(Scenario::Boss, 3));
    for name in ["plain.jsonl", "packed.jsonl.zst"] {
        let path = folder.path().join(name);
        trace::write(&path, SIZE, Generator::new(plan.clone()).unwrap()).unwrap();
        let reader = trace::Reader::open(&path).unwrap();
        assert_eq!(reader.size, SIZE);
        assert!(reader.map(Result::unwrap).eq(draw(plan.clone())));
    }
}

#[test]
fn a_bad_line_in_a_trace_is_named() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for (line, problem) in [
        (r#"{"t": 4, "player": 0, "task": "gather"}"#, "sort the lines"),
        (r#"{"t": 6, "player": 2, "task": "gather"}"#, "not one of the 2 online"),
        (r#"{"t": 6, "player": 0, "task": "fly"}"#, "unknown variant `fly`"),
        (r#"{"t": 6, "player": 0, "task": "strike", "args": {}}"#, "missing field `target`"),
    ] {
        let first = r#"{"t": 5, "player": 1, "task": "strike", "args": {"target": 77}}"#;
        std::fs::write(&file, format!("{{\"players\": 2}}\n{first}\n{line}\n")).unwrap();
        let error = format!("{:#}", trace::Reader::open(file.path()).unwrap().validate().unwrap_err());
        assert!(error.contains("line 3") && error.contains(problem), "{error}");
    }
}

#[test]
fn a_recording_is_played_without_what_is_not_tidefalls_and_need_not_describe_its_world() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let lines = [
        r#"{"recorded_at": 1800000000}"#,
        r#"{"t": 1, "player": "ann", "task": "gather", "args": {}}"#,
        r#"{"t": 2, "player": 90, "task": "fly", "args": {}}"#,
        r#"{"t": 3, "player": 6, "task": "sail", "args": {"sector": 1, "x": 2, "y": 3, "chat": true}, "id": "k"}"#,
    ];
    std::fs::write(&file, lines.join("\n")).unwrap();
    let reader = trace::Reader::open(file.path()).unwrap();
    assert_eq!(reader.size, Size { players: 7, accounts: 28, shrunk: false });
    let (last_us, skipped) = reader.validate().unwrap();
    assert_eq!((last_us, skipped.lines), (3, 2));
    assert_eq!(trace::Reader::open_in(file.path(), Some(SIZE)).unwrap().size, SIZE);
}

#[test]
fn a_trace_may_have_a_byte_order_mark_and_crlf() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "\u{feff}{\"players\": 3000, \"accounts\": 12000}\r\n").unwrap();
    assert_eq!(trace::Reader::open(file.path()).unwrap().size.players, 3000);
}

#[test]
fn in_a_ramp_players_begin_evenly_and_strike_neighbours_who_have_begun() {
    let plan = Plan { ramp_us: 10 * SECOND_US, ..plan(Scenario::Peak, 12) };
    let (mut sectors, mut by_second, mut strikes, mut near) = (BTreeMap::new(), [0; 12], 0, 0);
    for Arrival { player, task, due_us, .. } in draw(plan.clone()) {
        assert!(due_us >= plan.begins_at_us(player), "player {player} is early");
        by_second[(due_us / SECOND_US) as usize] += 1;
        match task {
            Task::Sail { sector, .. } => drop(sectors.insert(player, sector)),
            Task::Strike { target } if (2 * SECOND_US..6 * SECOND_US).contains(&due_us) => {
                strikes += 1;
                near += usize::from(sectors.get(&target) == sectors.get(&player));
            }
            _ => {}
        }
    }
    for (second, share) in [(2, 0.25), (7, 0.75), (11, 1.0)] {
        assert_near("tasks", by_second[second], share * 30_000.0);
    }
    assert_near("near strikes", near, 0.9 * f64::from(strikes));
}
