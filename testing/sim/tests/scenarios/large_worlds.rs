//! What cells do differently when there are too many for all to hear from each other.

use unzoned_cell::CellId;
use unzoned_check::Answer;
use unzoned_sim::{Fault, MS, Setup};

use crate::stage::{A, B, Stage, play_on};

const NODES: usize = 40;

fn play_large(cell: unzoned_cell::Config, scenario: impl Fn(&mut Stage)) {
    play_on(|seed| Setup { cell: cell.clone(), ..Setup::quiet(seed, NODES, 3) }, scenario)
}

#[test]
fn a_busy_cell_finds_idle_ones_that_have_never_written_to_it() {
    play_large(Default::default(), |stage| {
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
fn tasks_that_wait_for_a_silent_node_give_up_their_places_at_the_turnstile() {
    play_large(unzoned_cell::Config { gathering: 8, ..Default::default() }, |stage| {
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
