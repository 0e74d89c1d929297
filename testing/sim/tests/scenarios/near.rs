//! Creatures that tick, and players who see those that are near.

use unzoned_sim::{Fault, MS, SECOND, Setup};

use crate::stage::{A, B, C, Stage, play_with};

/// Placement is even, so that neighbouring tiles are often in different cells.
fn spread_out() -> unzoned_cell::Config {
    unzoned_cell::Config { pack_to: None, ..unzoned_cell::Config::default() }
}

#[test]
fn watchers_see_only_what_has_committed_and_is_for_them_and_end_on_the_latest_through_failovers() {
    play_with(spread_out(), 5, 3, |stage| {
        let nodes = stage.cluster.node_ids();
        let players = Vec::from_iter(nodes.iter().map(|&node| stage.add_player(Some(node))));
        players.iter().for_each(|&player| stage.watch_beasts(player));
        stage.loose_beasts(players[0]);
        for (turn, &node) in nodes.iter().enumerate() {
            stage.run_for(1500 * MS);
            match turn % 3 {
                0 => stage.apply(Fault::Crash(node)),
                1 => stage.apply(Fault::Pause(node)),
                _ => _ = stage.isolate(node),
            }
            stage.run_for(1500 * MS);
            stage.heal_all();
            stage.apply(if turn % 3 == 1 { Fault::Resume(node) } else { Fault::Start(node) });
            // A real client would have pinged its node. That one has had its turn, so none fails under a player again.
            stage.move_player(players[turn], nodes[0]);
        }
        stage.await_beasts();
    });
}

#[test]
fn a_periodic_timer_moves_to_what_it_writes() {
    let mut stage = Stage::new(Setup { cell: spread_out(), ..Setup::quiet(0, 5, 3) });
    let players = [A, B, C].map(|cell| stage.player_in(cell));
    stage.loose_beasts(players[0]);
    players.into_iter().for_each(|player| stage.hire_groom(player));
    stage.run_for(14 * SECOND);
    let [loans, ticks] = ["loans_granted", "timers_fired"].map(|name| stage.coverage().times(name));
    assert!(ticks > 4000 && loans < 200, "{loans} loans for {ticks} ticks");
}
