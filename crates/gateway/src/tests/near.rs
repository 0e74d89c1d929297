//! A watcher of what is near, whose tiles come at different ages. Each sight is written as its members' x.

use unzoned_api::space::{Eye, Space, Spot};
use unzoned_protocol::{ClientMessage, near};

use super::at_ms;
use super::listening::{ANN, Scene};
use crate::ConnectionId;

const ROAD: Space<()> = Space::new("road", 10);
const WEST: &str = "@tile/road.10.-1.0";
const EAST: &str = "@tile/road.10.0.0";
const FAR_EAST: &str = "@tile/road.10.1.0";

/// Ann stands between two tiles, and sees one member in the western.
fn watching() -> (Scene, Spot) {
    let (mut scene, mut spot) = (Scene::new(), None);
    scene.commit(|tx| ROAD.enter(tx, (-1, 0), ()).map(|it| spot = Some(it)));
    scene.commit(|tx| ROAD.set_eye(tx, "ann", Eye::new((0, 0), 5)));
    scene.listen(0, &[]);
    scene.gateway.handle_message(
        at_ms(scene.now_ms),
        ANN,
        ClientMessage::Watch { key: near::key("road", "ann") },
    );
    assert_eq!(scene.settle(), "[-1]");
    (scene, spot.unwrap())
}

fn after_a_tick(scene: &mut Scene, prefix: &str) -> String {
    scene.now_ms += 50;
    scene.publish(prefix)
}

#[test]
fn an_eye_that_an_earlier_build_set_looks_into_the_tiles_of_this_one() {
    const WIDER: Space<()> = Space::new("road", 20);
    let mut scene = Scene::new();
    let reaches = unzoned_api::host::Logic::reaches(&unzoned_api::Handlers::new().space(WIDER));
    scene.gateway = super::gateway(crate::Config { reaches, ..Default::default() });
    scene.commit(|tx| ROAD.set_eye(tx, "ann", Eye::new((0, 0), 5)));
    scene.commit(|tx| WIDER.move_to(tx, &mut ROAD.enter(tx, (1, 0), ())?, (2, 0)));
    scene.listen(0, &[]);
    let watch = ClientMessage::Watch { key: near::key("road", "ann") };
    scene.gateway.handle_message(at_ms(scene.now_ms), ANN, watch);
    assert_eq!(scene.settle(), "[2]");
}

#[test]
fn a_member_that_crosses_is_seen_once_all_the_while_whichever_tile_comes_first() {
    for (order, sights) in [([WEST, EAST], ["", "[1]"]), ([EAST, WEST], ["[1]", ""])] {
        let (mut scene, mut spot) = watching();
        scene.commit(|tx| ROAD.move_to(tx, &mut spot, (1, 0)));
        assert_eq!(order.map(|tile| after_a_tick(&mut scene, tile)), sights);
    }
}

#[test]
fn a_member_that_has_crossed_and_left_does_not_come_back_from_an_old_tile() {
    let (mut scene, mut spot) = watching();
    scene.commit(|tx| ROAD.move_to(tx, &mut spot, (1, 0)));
    assert_eq!(after_a_tick(&mut scene, EAST), "[1]");
    scene.commit(|tx| ROAD.leave(tx, &spot));
    assert_eq!(after_a_tick(&mut scene, EAST), "[]");
}

#[test]
fn a_member_that_goes_where_nobody_looks_leaves_at_once() {
    for x in [-11, 1000] {
        let (mut scene, mut spot) = watching();
        scene.commit(|tx| ROAD.move_to(tx, &mut spot, (x, 0)));
        assert_eq!(after_a_tick(&mut scene, WEST), "[]");
    }
}

#[test]
fn a_watcher_that_does_not_read_gets_the_latest_sight_and_no_backlog() {
    let (mut scene, mut spot) = watching();
    scene.gateway.set_stalled(at_ms(scene.now_ms), ANN, true);
    for x in 0..5 {
        scene.commit(|tx| ROAD.move_to(tx, &mut spot, (x, 0)));
        assert_eq!(after_a_tick(&mut scene, "@tile"), "");
    }
    scene.gateway.set_stalled(at_ms(scene.now_ms), ANN, false);
    assert_eq!(scene.settle(), "[4]");
}

#[test]
fn an_eye_that_has_not_been_confirmed_for_five_seconds_is_shown_nothing_until_it_is() {
    let (mut scene, mut spot) = watching();
    scene.commit(|tx| ROAD.close_eye(tx, "ann").and(ROAD.move_to(tx, &mut spot, (-2, 0))));
    scene.now_ms += 5000;
    assert_eq!(scene.publish(WEST), "[]");
}

#[test]
fn a_member_that_has_jumped_over_a_tile_and_gone_does_not_come_back_from_an_old_tile() {
    let (mut scene, mut spot) = watching();
    scene.commit(|tx| ROAD.set_eye(tx, "ann", Eye::new((5, 0), 10)));
    assert_eq!(after_a_tick(&mut scene, "@eye"), "");
    scene.commit(|tx| ROAD.move_to(tx, &mut spot, (12, 0)));
    assert_eq!(after_a_tick(&mut scene, FAR_EAST), "[12]");
    scene.commit(|tx| ROAD.move_to(tx, &mut spot, (1000, 0)));
    assert_eq!(after_a_tick(&mut scene, FAR_EAST), "[]");
    scene.commit(|tx| ROAD.enter(tx, (13, 0), ()).map(drop));
    assert_eq!(after_a_tick(&mut scene, FAR_EAST), "[13]");
    scene.commit(|tx| ROAD.move_to(tx, &mut spot, (-2, 0)));
    assert!(after_a_tick(&mut scene, WEST).contains("-2"));
}

#[test]
fn a_member_that_lingers_from_before_a_watch_began_is_not_shown_to_it() {
    let (mut scene, mut spot) = watching();
    // At another gateway, Bob may see both of these steps.
    scene.commit(|tx| ROAD.move_to(tx, &mut spot, (-2, 0)).and(ROAD.move_to(tx, &mut spot, (1, 0))));
    assert_eq!(after_a_tick(&mut scene, WEST), "");
    scene.commit(|tx| ROAD.set_eye(tx, "bob", Eye::new((-5, 0), 4)));
    let (now, bob) = (at_ms(scene.now_ms), ConnectionId(2));
    scene.gateway.handle_connected(now, bob);
    scene.gateway.handle_message(
        now,
        bob,
        ClientMessage::Open { token: "dev:bob".into(), moves: false, confirms: false },
    );
    scene.gateway.handle_message(now, bob, ClientMessage::Watch { key: near::key("road", "bob") });
    assert_eq!(scene.settle(), "[]");
}

#[test]
fn a_member_whose_crossing_a_recovery_has_lost_is_seen_where_it_was() {
    for heard in [&[WEST, EAST][..], &[EAST]] {
        let (mut scene, mut spot) = watching();
        let sight = scene.lose(|scene| {
            scene.commit(|tx| ROAD.move_to(tx, &mut spot, (1, 0)));
            assert_eq!(String::from_iter(heard.iter().map(|tile| after_a_tick(scene, tile))), "[1]");
        });
        assert_eq!(sight, "[-1]", "{heard:?}");
    }
}

#[test]
fn a_member_that_a_recovery_has_lost_during_its_crossing_does_not_linger() {
    let (mut scene, _) = watching();
    let sight = scene.lose(|scene| {
        let mut spot = None;
        scene.commit(|tx| ROAD.enter(tx, (-2, 0), ()).map(|it| spot = Some(it)));
        assert!(after_a_tick(scene, WEST).contains("-2"));
        scene.commit(|tx| ROAD.move_to(tx, &mut spot.unwrap(), (1, 0)));
        assert_eq!(after_a_tick(scene, WEST), "");
    });
    assert_eq!(sight, "[-1]");
}
