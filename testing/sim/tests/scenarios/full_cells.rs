//! One cell or one object has more to do than it can. Whatever holds its tasks back must stop or starve nobody else.

use std::cell::RefCell;
use std::ops::Range;

use unzoned_api::Key;
use unzoned_cell::CellId;
use unzoned_check::Answer;
use unzoned_sim::{Costs, Errand, Fault, Latency, MS, Micros, SECOND, Setup, Tally};

use crate::stage::{A, B, C, Stage};

const CELLS: usize = 6;
/// A cell can then run about 500 local tasks a second, or lend 150 objects.
const SLOWNESS: u64 = 120;

fn play_slowly(scenario: impl Fn(&mut Stage)) {
    play_slowly_on(0..3, scenario)
}

fn play_slowly_on(seeds: Range<u64>, scenario: impl Fn(&mut Stage)) {
    for seed in seeds {
        let stage =
            &mut Stage::new(Setup { costs: Some(Costs::times(SLOWNESS)), ..Setup::quiet(seed, CELLS, 1) });
        scenario(stage);
        for node in stage.cluster.node_ids() {
            stage.apply(Fault::Costs(node, Costs::default()));
        }
        stage.finish();
    }
}

fn cells_but(full: CellId) -> Vec<CellId> {
    (0..CELLS as u16).map(|it| CellId(it.into())).filter(|&cell| cell != full).collect()
}

/// So many in each of the cells, who have logged in.
fn players_in(stage: &mut Stage, cells: &[CellId], each: usize) -> Vec<usize> {
    cells.repeat(each).into_iter().map(|cell| stage.player_in(cell)).collect()
}

/// Each of their tasks needs an object that nobody has used, and that only its home can lend. So no move takes that load away.
fn send_to_the_home(stage: &mut Stage, players: &[usize], home: CellId, tasks_per_s: u64) {
    for &player in players {
        let layout = stage.cluster.layout();
        let names = (0..).map(move |n| format!("plot-{player}-{n}"));
        let names = RefCell::new(names.filter(move |name| layout.home(&Key::new("list", name)) == home));
        stage.give_script(player, move |_| Errand::Append(names.borrow_mut().next().into_iter().collect()));
    }
    stage.offer(players, tasks_per_s);
}

/// They hit a boss in `B`, about twice as often as it can take. Every other task is at their camp, which keeps them in their own cells.
fn raid(stage: &mut Stage) -> Vec<usize> {
    let (boss, mut raiders) = (stage.list_in(B, "boss"), Vec::new());
    for cell in cells_but(B).repeat(24) {
        let raider = stage.player_in(cell);
        let targets = [boss.clone(), stage.list_in(cell, "camp")];
        let pouch = stage.list_in(cell, &format!("pouch-{raider}"));
        stage.give_script(raider, move |dice| Errand::Append(vec![pouch.clone(), dice.pick(&targets)]));
        raiders.push(raider);
    }
    stage.offer(&raiders, 100);
    stage.run_for(2 * SECOND);
    stage.offer(&raiders, 600);
    stage.run_for(3 * SECOND);
    raiders
}

#[track_caller]
fn assert_overloaded(stage: &Stage, players: &[usize], stretch: Range<Micros>) {
    let tally = stage.tally(players, stretch);
    assert!(tally.refused > 0, "the scenario overloads nothing: {tally:?}");
}

/// Plays an auction, some of whose bidders are in a cell that is full. It must go on, with no bid given up.
fn play_auction(seeds: Range<u64>, judge: impl Fn(&[Tally])) {
    play_slowly_on(seeds, |stage| {
        let lot = stage.cluster.layout().home(&Key::new("list", "lot-0"));
        let full = cells_but(lot)[0];
        let (flood, bidders) = (players_in(stage, &[lot], 30), players_in(stage, &cells_but(full), 8));
        bidders.iter().for_each(|&bidder| stage.give_script(bidder, |_| Errand::Bid(10_000)));
        stage.offer(&bidders, 10);
        stage.run_for(2 * SECOND);
        stage.apply(Fault::Costs(stage.leader(full), Costs::times(4 * SLOWNESS)));
        send_to_the_home(stage, &flood, full, 80);
        let stretches = [(); 4].map(|()| stage.stretch(2 * SECOND));
        assert_overloaded(stage, &flood, stretches[0].start..stage.now());
        let tallies = stretches.map(|it| stage.tally(&bidders, it));
        assert!(
            tallies.iter().all(|it| it.committed > 0 && it.unavailable == 0),
            "the auction stops: {tallies:?}"
        );
        judge(&tallies);
    });
}

#[test]
fn an_auction_goes_on_though_some_who_are_outbid_are_in_a_cell_that_is_full() {
    play_auction(0..3, |_| ());
}

/// A known bug: `journal/bugs/one-slow-cell-holds-all-down.md`.
#[test]
#[should_panic(expected = "the auction stalls")]
fn known_bug_no_bid_hears_nothing_for_a_second_though_some_who_are_outbid_are_in_a_cell_that_is_full() {
    play_auction(0..12, |tallies| {
        assert!(tallies.iter().all(|it| it.longest_silence < SECOND), "the auction stalls: {tallies:?}")
    });
}

/// The young ones ask `B` for much, and all need what the old one has pinned. Only then does that learn that it needs `B` too.
#[test]
fn an_old_task_gets_an_object_from_a_cell_that_young_tasks_which_wait_for_it_have_asked_first() {
    play_slowly(|stage| {
        let (old, young) = (stage.player_in(A), players_in(stage, &[A, B], 20));
        let [pinned, late, last] =
            [(A, "pinned"), (C, "late"), (B, "last")].map(|(at, it)| stage.list_in(at, it));
        stage.apply(Fault::DiskLatency(stage.leader(C), Latency(100 * MS)));
        let (began, mark) =
            (stage.now(), stage.send_errand(old, Errand::Discover(vec![pinned.clone(), late, last])));
        stage.run_for(20 * MS);
        for &player in &young {
            let wares = (0..3).map(|n| stage.list_in(B, &format!("ware-{player}-{n}")));
            let lists = wares.chain([pinned.clone()]).collect();
            stage.send_errand(player, Errand::Append(lists));
        }
        assert!(stage.answer(mark).is_none(), "the old task has not waited");
        let answer = stage.await_answer(mark);
        let took = stage.now() - began;
        assert!(matches!(answer, Answer::Committed(_)) && took < 2 * SECOND, "{answer:?} after {took} µs");
        stage.until("the young tasks", |world| world.tally(&young, began..world.now() + 1).committed == 40);
    });
}

#[test]
fn a_raid_on_a_boss_has_nobody_refused_who_needs_other_objects_of_its_cell() {
    play_slowly_on(0..6, |stage| {
        let bystanders = players_in(stage, &cells_but(B), 4);
        let raiders = raid(stage);
        send_to_the_home(stage, &bystanders, B, 10);
        let stretch = stage.stretch(5 * SECOND);
        assert_overloaded(stage, &raiders, stretch.clone());
        let tally = stage.tally(&bystanders, stretch);
        assert!(
            tally.refused + tally.unavailable == 0 && tally.p99 < SECOND,
            "bystanders wait for the boss: {tally:?}"
        );
    });
}

#[test]
fn an_object_that_is_offered_twice_what_it_can_do_commits_on_and_refuses_the_rest_soon() {
    play_slowly(|stage| {
        let trader = stage.player_in(A);
        let raiders = raid(stage);
        let [first, last] = [(); 2].map(|()| stage.stretch(5 * SECOND));
        assert_overloaded(stage, &raiders, last.clone());
        // A raider who waits must not keep its own objects from others.
        let (pouch, began) = (stage.list_in(A, &format!("pouch-{}", raiders[0])), stage.now());
        stage.commit(trader, &[], &[&pouch]);
        assert!(stage.now() - began < 2 * SECOND, "a raider holds its pouch for {} µs", stage.now() - began);
        let [first, last] = [first, last].map(|it| stage.tally(&raiders, it));
        assert!(10 * last.committed >= 7 * first.committed, "commits fall from {first:?} to {last:?}");
        assert!(
            last.unavailable == 0 && last.longest_silence < 4 * SECOND,
            "the queue has no limit: {last:?}"
        );
    });
}

#[test]
fn a_raider_who_waits_for_an_overloaded_boss_keeps_nobody_from_its_own_objects() {
    play_slowly_on(0..6, |stage| {
        let trader = stage.player_in(A);
        let raiders = raid(stage);
        let stretch = stage.stretch(2 * SECOND);
        assert_overloaded(stage, &raiders, stretch);
        for raider in raiders.iter().step_by(cells_but(B).len()) {
            let (pouch, began) = (stage.list_in(A, &format!("pouch-{raider}")), stage.now());
            stage.commit(trader, &[], &[&pouch]);
            assert!(stage.now() - began < SECOND, "a raider holds its pouch for {} µs", stage.now() - began);
        }
    });
}

#[test]
fn a_cell_that_others_fill_still_serves_each_of_its_own_players() {
    play_slowly(|stage| {
        let (own, flood) = (players_in(stage, &[B], 8), players_in(stage, &cells_but(B), 12));
        for &player in &own {
            let list = stage.list_in(B, &format!("own-{player}"));
            stage.give_script(player, move |_| Errand::Append(vec![list.clone()]));
        }
        stage.offer(&own, 16);
        send_to_the_home(stage, &flood, B, 400);
        stage.run_for(2 * SECOND);
        let stretch = stage.stretch(6 * SECOND);
        assert_overloaded(stage, &flood, stretch.clone());
        let committed = Vec::from_iter(own.iter().map(|&it| stage.tally(&[it], stretch.clone()).committed));
        assert!(!committed.contains(&0), "the cell's own players starve: they have committed {committed:?}");
    });
}
