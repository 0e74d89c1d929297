//! Watches of objects that move between nodes, each of which honours only its own permits.

use unzoned_cell::NodeId;
use unzoned_sim::{Costs, Fault, MS, SECOND, Setup};

use crate::stage::{A, B, C, D, Stage, play_on};

#[test]
fn a_watcher_keeps_up_with_an_object_that_goes_from_node_to_node() {
    let setup = |seed| Setup { packs: false, ..Setup::quiet(seed, 4, 3) };
    play_on(setup, |stage| {
        // Each writer has a busier list, which draws the ball to its cell.
        let writers = [A, B, C].map(|cell| (stage.player_in(cell), stage.list_in(cell, "anchor")));
        let (watcher, ball) = (stage.player_in(D), stage.list_in(A, "ball"));
        stage.watch(watcher, &ball);
        stage.commit(watcher, &[], &[]);
        for _ in 0..300 {
            for (writer, anchor) in &writers {
                stage.send(*writer, &[], &[anchor], None);
            }
            stage.run_for(3 * MS);
        }
        let (start, mut kicks) = (stage.now(), 0);
        while stage.now() < start + 3 * SECOND {
            for (writer, anchor) in writers.iter().flat_map(|it| [it; 3]) {
                stage.send(*writer, &[], &[anchor], None);
            }
            let (writer, anchor) = &writers[kicks / 5 % writers.len()];
            stage.commit(*writer, &[], &[anchor, &ball]);
            kicks += 1;
        }
        assert!(stage.coverage().times("subscriptions_moved") >= 30, "the ball hardly moves");
        let sightings = stage.sightings(&ball).into_iter().filter(|&at| at > start);
        let times = Vec::from_iter([start].into_iter().chain(sightings).chain([stage.now()]));
        let longest = times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
        assert!(longest <= 250 * MS, "the watcher was shown nothing for {} ms", longest / MS);
    });
}

/// See `journal/bugs/renewals-fill-a-cell.md`.
#[test]
fn tasks_go_before_more_renewals_of_watches_than_a_cell_has_time_for() {
    let stage = &mut Stage::new(Setup { costs: Some(Costs::times(1)), ..Setup::quiet(0, 1, 1) });
    let player = stage.add_player(None);
    // For three accounts in ten, the rule reads an object, and so is asked every four seconds.
    for watcher in Vec::from_iter((0..20).map(|_| stage.add_player(None))) {
        (0..20).for_each(|list| stage.watch(watcher, &format!("sight-{list}")));
        stage.commit(watcher, &[], &[]);
    }
    stage.apply(Fault::Costs(NodeId(1), Costs { attempt: 200 * MS, ..Costs::times(1) }));
    stage.run_for(20 * SECOND);
    let start = stage.now();
    (0..10).for_each(|_| stage.commit(player, &[], &["x"]));
    let each = (stage.now() - start) / 10;
    assert!(each < SECOND, "renewals keep a task waiting for {} ms", each / MS);
}
