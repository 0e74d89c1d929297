//! Tasks that make up their objects' names, never settle, or set timers by the thousand.

use std::collections::BTreeSet;
use std::time::Duration;

use unzoned_api::Key;
use unzoned_api::host::Patience;
use unzoned_cell::{CellId, Config, NodeId, Stuck};
use unzoned_check::Answer;
use unzoned_sim::{Costs, Cut, Fault, Hang, Latency, MS, Micros, SECOND, Setup, Unruly};

use crate::stage::{A, B, C, D, Stage, play, play_on, play_with};

fn answer(stage: &mut Stage, player: usize, task: Unruly) -> String {
    let mark = stage.send_unruly(player, task);
    match stage.await_answer(mark) {
        Answer::Rejected { code, .. } => code.into(),
        _ => "committed".into(),
    }
}

#[test]
fn a_thousand_objects_with_made_up_names_are_created_in_a_few_attempts() {
    play(5, 3, |stage| {
        let player = stage.player_in(A);
        for task in [1, 2, 3].map(Unruly::Christen).into_iter().chain([Unruly::ChristenAtOnce(1000)]) {
            let before = stage.coverage().times("attempts_abandoned");
            assert_eq!(answer(stage, player, task), "committed");
            let attempts = stage.coverage().times("attempts_abandoned") - before;
            assert!(attempts <= 8, "{task:?} took {attempts} attempts");
        }
    });
}

#[test]
fn a_thousand_objects_that_are_not_prefetched_are_created_with_at_most_an_attempt_for_each() {
    play(5, 3, |stage| {
        let (player, before) = (stage.player_in(A), stage.coverage().times("attempts_abandoned"));
        assert_eq!(answer(stage, player, Unruly::Christen(1000)), "committed");
        assert!(stage.coverage().times("attempts_abandoned") - before <= 1008);
    });
}

#[test]
fn a_players_task_that_never_settles_is_rejected_and_the_session_goes_on() {
    play(3, 3, |stage| {
        let player = stage.player_in(A);
        assert_eq!(answer(stage, player, Unruly::Wander), "unsettled");
        stage.commit(player, &[], &["x"]);
    });
}

#[test]
fn a_task_that_never_settles_is_named_as_the_cause_however_slow_its_attempts_are() {
    for latency in [30 * MS, 300 * MS] {
        play(3, 3, |stage| {
            let player = stage.player_in(A);
            (1..=3).for_each(|node| stage.apply(Fault::DiskLatency(NodeId(node), Latency(latency))));
            assert_eq!(answer(stage, player, Unruly::Wander), "unsettled");
        });
    }
}

#[test]
fn a_sound_task_that_asks_in_any_order_is_not_blamed_for_an_object_that_does_not_come() {
    let setup = |seed| {
        let mut setup = Setup::quiet(seed, 3, 3);
        setup.client.silence = Duration::from_secs(60);
        setup
    };
    play_on(setup, |stage| {
        let player = stage.player_in(A);
        let (before, mark) =
            (stage.coverage().times("attempts_abandoned"), stage.send_unruly(player, Unruly::Browse));
        stage.until("some attempts", |world| world.coverage().times("attempts_abandoned") > before + 6);
        (1..=3).for_each(|node| stage.apply(Fault::DiskHang(NodeId(node), Hang::Reads, 6 * SECOND)));
        let answer = stage.await_answer(mark);
        assert!(matches!(&answer, Answer::Rejected { code, .. } if code == "unavailable"), "{answer:?}");
        stage.run_for(2 * SECOND);
    });
}

#[test]
fn tasks_and_timers_that_decode_more_than_the_cache_holds_run_once_while_others_want_their_objects() {
    play_with(Config { cache_bytes: 4 << 20, ..Config::default() }, 3, 3, |stage| {
        let ([student, _, first], second) = ([A, A, B].map(|cell| stage.player_in(cell)), stage.player_in(C));
        (0..16).for_each(|tome| assert_eq!(answer(stage, first, Unruly::Pen(tome)), "committed"));
        for (writes, later) in [(false, false), (true, false), (false, true), (true, true)] {
            let mark = stage.send_unruly(student, Unruly::Study { tomes: 16, writes, later });
            for tome in 0..8 {
                let marks = [(first, tome), (second, 15 - tome)]
                    .map(|(by, it)| stage.send_unruly(by, Unruly::Pen(it)));
                marks
                    .into_iter()
                    .for_each(|it| assert!(matches!(stage.await_answer(it), Answer::Committed(_))));
            }
            let answer = stage.await_answer(mark);
            assert!(matches!(answer, Answer::Committed(_)), "{answer:?}");
        }
        stage.run_for(5 * SECOND);
        assert_eq!(answer(stage, student, Unruly::Count(4)), "committed");
    });
}

#[test]
fn a_cell_whose_values_fill_a_narrow_link_for_seconds_is_not_taken_for_lost() {
    let setup = |seed| Setup { link_bytes_per_s: Some(1_250_000), ..Setup::quiet(seed, 3, 3) };
    play_on(setup, |stage| {
        let [student, first, second] = [A, B, C].map(|cell| stage.player_in(cell));
        for (tome, author) in (0..16).zip([first, second].into_iter().cycle()) {
            assert_eq!(answer(stage, author, Unruly::Pen(tome)), "committed");
        }
        assert_eq!(
            answer(stage, student, Unruly::Study { tomes: 16, writes: false, later: false }),
            "committed"
        );
    });
}

#[test]
fn the_list_of_stuck_tasks_goes_with_the_lead() {
    play(3, 3, |stage| {
        let player = stage.player_in(A);
        assert_eq!(answer(stage, player, Unruly::WanderLater), "committed");
        stage.run_for(70 * SECOND);
        let cell = stage.cluster.diaries().stuck[0].cell;
        let old = stage.leader(cell);
        assert_eq!(stage.cluster.stuck_at(old, cell).len(), 1);
        stage.apply(Fault::Stop(old));
        stage.until("a new leader", |world| world.cluster.leader(cell).is_some_and(|(node, _)| node != old));
        let listed = [old, stage.leader(cell)].map(|node| stage.cluster.stuck_at(node, cell).len());
        assert_eq!(listed, [0, 1], "by the old leader, and by the new");
    });
}

#[test]
fn a_leader_that_was_elected_after_a_crash_says_what_its_list_of_stuck_tasks_lacks() {
    play(3, 3, |stage| {
        let player = stage.player_in(A);
        assert_eq!(answer(stage, player, Unruly::WanderLater), "committed");
        stage.run_for(70 * SECOND);
        let stuck = stage.cluster.diaries().stuck[0].clone();
        stage.apply(Fault::Crash(stage.leader(stuck.cell)));
        stage.run_for(2 * SECOND);
        let listed = stage.ask_for_stuck(stuck.cell);
        assert!(listed.iter().any(|it| it.anchor == stuck.anchor), "the list passes for whole: {listed:?}");
        assert!(listed.iter().any(Stuck::is_loss));
        stage.run_for(35 * SECOND);
        let mut listed = stage.ask_for_stuck(stuck.cell);
        listed.retain(|it| !it.is_loss());
        assert_eq!(Vec::from_iter(listed.iter().map(|it| (&*it.task, it.is_untried()))), [("wander", false)]);
    });
}

#[test]
fn a_leader_whose_handover_comes_to_nothing_still_lists_its_stuck_tasks() {
    play(3, 3, |stage| {
        let player = stage.player_in(A);
        assert_eq!(answer(stage, player, Unruly::WanderLater), "committed");
        stage.run_for(70 * SECOND);
        let cell = stage.cluster.diaries().stuck[0].cell;
        let (old, term) = stage.cluster.leader(cell).map(|(node, it)| (node, it.term)).unwrap();
        let only = Some("MsgTimeoutNow".into());
        stage.cut(Cut { only, ..Cut::one_way(&[old], &stage.others(old)) });
        let started = stage.coverage().times("leaders_started");
        stage.apply(Fault::Stop(old));
        stage.until("it to lead again", |world| world.coverage().times("leaders_started") > started);
        assert!(stage.cluster.leader(cell).is_some_and(|(node, it)| (node, it.term) == (old, term)));
        assert_eq!(stage.cluster.stuck_at(old, cell).len(), 1);
    });
}

#[test]
fn a_scheduled_task_that_never_settles_is_named_and_backs_off_even_through_a_restart() {
    play(3, 3, |stage| {
        let (player, node) = (stage.player_in(A), stage.leader(A));
        assert_eq!(answer(stage, player, Unruly::WanderLater), "committed");
        stage.run_for(70 * SECOND);
        assert_eq!(Vec::from_iter(stage.cluster.diaries().stuck.iter().map(|it| &*it.task)), ["wander"]);

        let tries = stage.coverage().times("tasks_unsettled");
        [Fault::Crash(node), Fault::Start(node)].into_iter().for_each(|fault| stage.apply(fault));
        stage.run_for(60 * SECOND);
        assert!((1..=3).contains(&(stage.coverage().times("tasks_unsettled") - tries)));
    });
}

#[test]
fn far_more_timers_than_a_cell_keeps_in_memory_each_run_once_and_hold_up_nobody() {
    for spread_ms in [0, 3000] {
        play_with(Config { alarms_in_memory: 512, ..Config::default() }, 3, 3, |stage| {
            let ([flooder, _, bystander], x) =
                ([A; 3].map(|cell| stage.player_in(cell)), &stage.list_in(A, "x"));
            for _ in 0..10 {
                let flood = Unruly::Flood { timers: 1000, after_ms: 5000, spread_ms };
                assert_eq!(answer(stage, flooder, flood), "committed");
            }
            let node = stage.leader(A);
            [Fault::PowerCut(node), Fault::Start(node)].into_iter().for_each(|fault| stage.apply(fault));
            stage.run_for(4 * SECOND);
            for _ in 0..400 {
                let began = stage.now();
                stage.commit(bystander, &[], &[x]);
                assert!(stage.now() - began < 50 * MS);
                stage.run_for(20 * MS);
            }
            assert_eq!(answer(stage, flooder, Unruly::Count(10_000)), "committed");
            // Each alarm goes to disk a few times, and not once for each sheet that is opened.
            let sheets = stage.coverage().times("alarm_sheets_filled");
            assert!((1000..10_000).contains(&sheets), "{sheets} sheets of 8");
        });
    }
}

#[test]
fn an_account_has_one_quota_of_timers_in_all_cells_and_gets_it_back_as_they_run() {
    play_with(Config { account_timers: 100, ..Config::default() }, 3, 3, |stage| {
        let flood = |timers| Unruly::Flood { timers, after_ms: 3000, spread_ms: 1000 };
        // The first two players share an account.
        let [first, second] = [A, B].map(|cell| stage.leader(cell)).map(|node| stage.add_player(Some(node)));
        let other = stage.add_player(None);
        for _ in 0..2 {
            assert_eq!(answer(stage, first, flood(60)), "committed");
            assert_eq!(answer(stage, second, flood(41)), "over_quota");
            assert_eq!(answer(stage, second, flood(40)), "committed");
            assert_eq!(answer(stage, other, flood(100)), "committed");
            stage.run_for(6 * SECOND);
        }
        assert_eq!(answer(stage, first, Unruly::Count(200)), "committed");
    });
}

#[test]
fn timers_that_wait_for_a_lost_cell_do_not_hold_up_those_of_other_accounts() {
    play(7, 3, |stage| {
        let layout = stage.cluster.layout();
        let is_spared = |cell: CellId, lost| {
            layout.replicas(cell).iter().all(|node| !layout.replicas(lost)[..2].contains(node))
        };
        // Two players share each account.
        let home = |kind, player: usize| layout.home(&Key::new(kind, &(player / 2).to_string()));
        let lost = home("tally", 0);
        let cell = layout.cell_ids().find(|&cell| is_spared(cell, lost)).expect("some cell is spared");
        let flooder = stage.player_in(cell);
        assert_eq!(flooder / 2, 0);
        let bystander = loop {
            let player = stage.player_in(cell);
            if player > 1 && ["tally", "$usage"].iter().all(|kind| is_spared(home(kind, player), lost)) {
                break player;
            }
        };
        for _ in 0..20 {
            let flood = Unruly::Flood { timers: 1000, after_ms: 10_000, spread_ms: 0 };
            assert_eq!(answer(stage, flooder, flood), "committed");
        }
        let timer = Unruly::Flood { timers: 1, after_ms: 15_000, spread_ms: 0 };
        assert_eq!(answer(stage, bystander, timer), "committed");
        layout.replicas(lost)[..2].iter().for_each(|&node| stage.apply(Fault::Crash(node)));
        let fired = stage.coverage().times("timers_fired");
        stage.run_for(15 * SECOND);
        let due_at = stage.now();
        stage.run_while(100 * MS, |world| {
            (world.coverage().times("timers_fired") == fired).then(|| "waiting for the timer".into())
        });
        assert!(stage.now() - due_at < SECOND, "it ran {} ms late", (stage.now() - due_at) / MS);
    });
}

#[test]
fn timers_that_the_runtime_refuses_are_listed_keep_their_place_in_the_quota_and_run_later() {
    play_with(Config { account_timers: 50, ..Config::default() }, 3, 3, |stage| {
        let (player, node) = (stage.player_in(A), stage.leader(A));
        let flood = |timers| Unruly::Flood { timers, after_ms: 100, spread_ms: 100 };
        stage.cluster.refuse(100);
        assert_eq!(answer(stage, player, flood(50)), "committed");
        stage.run_for(2 * SECOND);
        [Fault::Crash(node), Fault::Start(node)].into_iter().for_each(|fault| stage.apply(fault));
        stage.run_for(10 * SECOND);
        assert!(stage.cluster.diaries().stuck.iter().any(|it| it.task == "tick"));
        assert_eq!(answer(stage, player, flood(1)), "over_quota");

        stage.cluster.refuse(0);
        stage.run_for(32 * SECOND);
        assert_eq!(answer(stage, player, Unruly::Count(50)), "committed");
        assert_eq!(answer(stage, player, flood(50)), "committed");
    });
}

#[test]
fn a_long_task_is_not_unsettled_because_another_cell_elected_a_leader() {
    play(6, 3, |stage| {
        let player = stage.player_in(A);
        let before = stage.coverage().times("attempts_abandoned");
        let mark = stage.send_unruly(player, Unruly::Chase(255));
        stage.until("it to get far", |world| world.coverage().times("attempts_abandoned") > before + 200);
        let leader = stage.leader(D);
        stage.apply(Fault::Crash(leader));
        let answer = stage.await_answer(mark);
        assert!(matches!(answer, Answer::Committed(_)), "{answer:?}");
    });
}

#[test]
fn a_task_that_keeps_getting_further_outlasts_the_patience_of_its_gateway_and_its_session() {
    let patience =
        Patience { drop_after: Duration::from_secs(6), grace_period: Some(Duration::from_secs(10)) };
    for hooks in [None, Some(patience)] {
        let mut setup = Setup { hooks, ..Setup::quiet(0, 6, 3) };
        // A real client would ping its node, and these do not.
        setup.client.silence = Duration::from_secs(60);
        let mut stage = Stage::new(setup);
        let player = stage.player_in(A);
        for node in stage.cluster.node_ids() {
            stage.apply(Fault::DiskLatency(node, Latency(20 * MS)));
        }
        let began = stage.now();
        let answer = answer(&mut stage, player, Unruly::Chase(255));
        // A disk's hiccup may make it let go of more than it can gather again within its deadline.
        assert!(answer == "committed" || stage.coverage().times("tasks_stalled") > 0, "{answer}");
        assert_eq!(stage.coverage().times("sessions_resumed"), 0);
        assert!(stage.now() - began > 9 * SECOND, "the task is no longer a long one");
        stage.finish();
    }
}

/// Whether a task that needs about 20 s to find its objects commits within 200 s. Its player loses the connection at each
/// `cut_every`, and never leaves by itself.
fn commits_a_slow_task(cut_every: Option<Micros>) -> bool {
    let mut setup = Setup { costs: Some(Costs::times(1)), ..Setup::quiet(0, 3, 3) };
    setup.client.silence = Duration::from_secs(3600);
    let stage = &mut Stage::new(setup);
    let player = stage.player_in(A);
    for node in stage.cluster.node_ids() {
        stage.apply(Fault::Costs(node, Costs { attempt: 530 * MS, ..Costs::times(1) }));
    }
    let (end, mark) = (stage.now() + 200 * SECOND, stage.send_unruly(player, Unruly::Christen(30)));
    while stage.now() < end && stage.answer(mark).is_none() {
        stage.run_for(cut_every.unwrap_or(SECOND));
        if cut_every.is_some() {
            stage.close_connection(player);
        }
    }
    let answer = stage.answer(mark);
    assert!(matches!(answer, None | Some(Answer::Committed(_))), "{answer:?}");
    answer.is_some()
}

#[test]
fn a_slow_task_commits_on_a_connection_that_lasts() {
    assert!(commits_a_slow_task(None));
}

/// See `journal/bugs/resume-restarts-a-slow-task.md`.
#[test]
fn a_slow_task_commits_though_no_connection_lasts_as_long_as_it_takes() {
    assert!(commits_a_slow_task(Some(5 * SECOND)), "each resume starts the task afresh");
}

#[test]
fn a_timer_that_is_renewed_again_and_again_leaves_no_alarms_behind() {
    let cell = Config { alarms_in_memory: 64, account_dead_alarms_per_day: 20, ..Config::default() };
    play_with(cell, 3, 3, |stage| {
        let player = stage.player_in(A);
        (0..200).for_each(|_| assert_eq!(answer(stage, player, Unruly::Renew(1)), "committed"));
        assert_eq!(stage.coverage().times("alarm_sheets_filled"), 0);
    });
}

#[test]
fn an_account_that_has_left_too_many_alarms_on_disk_may_cancel_timers_but_set_none() {
    let cell = Config { alarms_in_memory: 16, account_dead_alarms_per_day: 250, ..Config::default() };
    play_with(cell, 3, 3, |stage| {
        let player = stage.player_in(A);
        let answers = [100, 100, 100, 100, 0, 1].map(|timers| answer(stage, player, Unruly::Renew(timers)));
        assert_eq!(answers, ["committed", "committed", "committed", "over_quota", "committed", "over_quota"]);
    });
}

#[test]
fn a_cell_retires_while_its_timers_are_stuck_and_each_runs_once_afterwards() {
    play_with(Config { alarms_in_memory: 64, ..Config::default() }, 4, 3, |stage| {
        let (player, node) = (stage.player_in(D), stage.leader(D));
        stage.cluster.refuse(100);
        let flood = Unruly::Flood { timers: 200, after_ms: 100, spread_ms: 100 };
        assert_eq!(answer(stage, player, flood), "committed");
        stage.run_for(SECOND);
        stage.apply(Fault::Resize(node, 0));
        stage.until("the cell to go", |world| world.cluster.layout().is_gone(D));
        stage.cluster.refuse(0);
        stage.run_for(32 * SECOND);
        assert_eq!(answer(stage, player, Unruly::Count(200)), "committed");
    });
}

/// What `stuck` makes of all leaders' answers: the tasks that it lists, and whether it says that there may be more.
fn survey(stage: &mut Stage) -> (BTreeSet<Key>, bool) {
    let cells = Vec::from_iter(stage.cluster.layout().cell_ids());
    stage.until("leaders", |world| cells.iter().all(|&cell| world.cluster.leader(cell).is_some()));
    let all = Vec::from_iter(cells.into_iter().flat_map(|cell| stage.ask_for_stuck(cell)));
    let may_be_more = Stuck::count_missing(&all) > 0;
    (BTreeSet::from_iter(all.into_iter().filter(|it| !it.is_untried()).map(|it| it.anchor)), may_be_more)
}

/// Once they have backed off, each leader crashes in turn.
fn check_that_no_short_list_passes_for_whole(stage: &mut Stage, stuck: usize) {
    stage.run_for(70 * SECOND);
    for cell in Vec::from_iter(stage.cluster.layout().cell_ids()) {
        let (listed, may_be_more) = survey(stage);
        assert_eq!((listed.len(), may_be_more), (stuck, false), "before the crash in {cell}");
        let node = stage.leader(cell);
        [Fault::Crash(node), Fault::Start(node)].into_iter().for_each(|fault| stage.apply(fault));
        for _ in 0..20 {
            stage.run_for(2 * SECOND);
            let (listed, may_be_more) = survey(stage);
            assert!(listed.len() == stuck || may_be_more, "{} of {stuck} pass for all", listed.len());
        }
        stage.run_for(30 * SECOND);
    }
}

#[test]
fn a_list_of_stuck_tasks_does_not_pass_for_whole_while_their_alarms_are_on_sheets() {
    play_with(Config { alarms_in_memory: 16, ..Config::default() }, 3, 3, |stage| {
        let player = stage.player_in(A);
        stage.cluster.refuse(100);
        assert_eq!(
            answer(stage, player, Unruly::Flood { timers: 40, after_ms: 100, spread_ms: 100 }),
            "committed"
        );
        check_that_no_short_list_passes_for_whole(stage, 40);
        stage.cluster.refuse(0);
    });
}

/// Forty timers are stuck. Some are listed by a new cell, and their alarms are in another.
fn strand_timers(stage: &mut Stage) {
    let player = stage.player_in(A);
    // Keys are minted in one slot after another, and a cell gives its last slots away.
    for _ in 0..9 {
        let flood = Unruly::Flood { timers: 500, after_ms: 100, spread_ms: 100 };
        assert_eq!(answer(stage, player, flood), "committed");
        stage.run_for(SECOND);
    }
    stage.cluster.refuse(100);
    let flood = Unruly::Flood { timers: 40, after_ms: 60_000, spread_ms: 100 };
    assert_eq!(answer(stage, player, flood), "committed");
    stage.run_for(30 * SECOND);
    // Some timers follow their slots to a new cell, and their alarms stay.
    stage.apply(Fault::Resize(stage.leader(C), 2));
    stage.until("a new cell", |world| world.cluster.layout().stage(D) == Some(unzoned_cell::Stage::Open));
    stage.run_for(70 * SECOND);
    assert!(!stage.ask_for_stuck(D).is_empty());
}

#[test]
fn a_list_of_stuck_tasks_does_not_pass_for_whole_when_they_are_tried_in_other_cells() {
    play(3, 3, |stage| {
        strand_timers(stage);
        check_that_no_short_list_passes_for_whole(stage, 40);
        stage.cluster.refuse(0);
    });
}

#[test]
fn a_list_of_stuck_tasks_does_not_pass_for_whole_before_other_cells_have_heard_of_an_election() {
    play(3, 3, |stage| {
        strand_timers(stage);
        let (node, nodes) = (stage.leader(D), stage.cluster.node_ids());
        assert_ne!(node, stage.leader(A));
        // Replicas of one node tell each other, so the heir must be neither that node nor the one with the alarms.
        let gag = Cut::one_way(&[stage.leader(A)], &nodes);
        stage.cut(Cut { only: Some("MsgRequestPreVote ".into()), ..gag });
        stage.cut(Cut { only: Some("LeaderNews".into()), ..Cut::one_way(&nodes, &nodes) });
        stage.apply(Fault::Crash(node));
        stage.run_for(2 * SECOND);
        let (listed, may_be_more) = survey(stage);
        assert!(listed.len() < 40, "the list was not lost");
        assert!(may_be_more, "{} of 40 pass for all", listed.len());
        stage.heal_all();
        stage.apply(Fault::Start(node));
        stage.cluster.refuse(0);
    });
}

#[test]
fn a_list_of_stuck_tasks_does_not_pass_for_whole_when_the_cell_that_kept_it_has_retired() {
    play(3, 3, |stage| {
        strand_timers(stage);
        stage.apply(Fault::Resize(stage.leader(D), 1));
        stage.until("the cell to go", |world| world.cluster.layout().is_gone(D));
        let (listed, may_be_more) = survey(stage);
        assert!(listed.len() == 40 || may_be_more, "{} of 40 pass for all", listed.len());
        stage.run_for(35 * SECOND);
        let (listed, may_be_more) = survey(stage);
        assert_eq!((listed.len(), may_be_more), (40, false));
        stage.cluster.refuse(0);
    });
}
