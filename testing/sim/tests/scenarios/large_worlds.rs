//! What cells do differently when there are too many for all to hear from each other.

use unzoned_cell::CellId;
use unzoned_check::Answer;
use unzoned_sim::{Cut, Fault, MS, Setup};

use crate::stage::{A, B, Stage, play_on};

const NODES: usize = 40;

fn play_large(cell: unzoned_cell::Config, scenario: impl Fn(&mut Stage)) {
    play_on(|seed| Setup { cell: cell.clone(), ..Setup::quiet(seed, NODES, 3) }, scenario)
}

#[test]
fn a_busy_cell_finds_idle_ones_that_have_never_written_to_it() {
    let task_overhead = std::time::Duration::from_millis(1);
    play_large(unzoned_cell::Config { task_overhead, ..Default::default() }, |stage| {
        let stalls =
            Vec::from_iter((0..10).map(|n| (stage.player_in(A), stage.list_in(A, &format!("stall{n}")))));
        for _ in 0..600 {
            stalls.iter().for_each(|(player, list)| _ = stage.send(*player, &[], &[list], None));
            stage.run_for(10 * MS);
        }
        assert!(stage.coverage().times("objects_shed") > 0);
    });
}

#[test]
fn tasks_that_wait_for_a_silent_node_use_up_no_credit_at_any_other() {
    play_large(unzoned_cell::Config { gathering: 4, ..Default::default() }, |stage| {
        let players = Vec::from_iter((0..9).map(|_| stage.player_in(A)));
        for cell in (1..NODES as u32).map(CellId) {
            let list = stage.list_in(cell, "met");
            stage.commit(players[0], &[], &[&list]);
        }
        let far = CellId(NODES as u32 / 2);
        stage.apply(Fault::Pause(stage.leader(far)));
        stage.run_for(60 * MS);
        for (n, &player) in players[1..].iter().enumerate() {
            let list = stage.list_in(far, &format!("lost{n}"));
            stage.send(player, &[], &[&list], None);
        }
        stage.run_for(5 * MS);
        let list = stage.list_in(B, "sound");
        let mark = stage.send(players[0], &[], &[&list], None);
        // Before they stall, or the silent cell has a new leader.
        stage.run_for(120 * MS);
        assert!(stage.coverage().times("tasks_deferred") > 0);
        assert!(matches!(stage.answer(mark), Some(Answer::Committed(_))));
    });
}

#[test]
fn a_new_leader_tells_its_partners_at_once_and_a_stranger_when_it_asks() {
    play_large(unzoned_cell::Config { all_get_news: NODES - 1, ..Default::default() }, |stage| {
        let layout = stage.cluster.layout();
        let is_apart =
            |one, other| layout.replicas(one).iter().all(|it| !layout.replicas(other).contains(it));
        let partner = layout.cell_ids().find(|&it| is_apart(it, A)).unwrap();
        let stranger = layout.cell_ids().find(|&it| is_apart(it, A) && is_apart(it, partner)).unwrap();
        let (known, unknown) = (stage.player_in(partner), stage.player_in(stranger));
        let (first, second) = (stage.list_in(A, "first"), stage.list_in(A, "second"));
        stage.commit(known, &[], &[&first]);

        let [to_partner, to_stranger] = [partner, stranger].map(|cell| {
            let cut = Cut::one_way(layout.replicas(A), &[stage.leader(cell)]);
            stage.cut(Cut { holds: true, only: Some("body: News".into()), ..cut })
        });
        stage.apply(Fault::Crash(stage.leader(A)));
        stage.until("the partner is told", |world| world.held(to_partner) > 0);
        assert_eq!(stage.held(to_stranger), 0);
        stage.commit(unknown, &[], &[&second]);
        assert!(stage.held(to_stranger) > 0);
    });
}
