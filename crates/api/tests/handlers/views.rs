//! One process's rule may let a watcher in, while another process shows the object.

use unzoned_api::Handlers;
use unzoned_api::host::{Call, Origin, Permit};
use unzoned_api::prelude::*;
use unzoned_api::watch::{anyone, operators, owner};

use crate::world::{Player, World, call};

/// What player 1 is shown of player 2, or the code of the refusal.
fn shown(judge: Handlers, shower: Handlers) -> Result<u64, String> {
    shown_by(&judge, &shower)
}

fn shown_by(judge: &Handlers, shower: &Handlers) -> Result<u64, String> {
    let (mut world, call) = (World::new(), call("", b"player/2"));
    let permit = world.attempt(judge, Call { origin: Origin::Watcher { operator: false }, ..call }).unwrap();
    let origin = Origin::View(Permit::from_reply(&permit.reply).unwrap().view);
    let shown = world.attempt(shower, Call { origin, ..call }).map_err(|it| it.code)?;
    Ok(rmp_serde::from_slice(&shown.reply).unwrap())
}

#[test]
fn a_permit_is_good_for_no_other_view_of_the_same_type_in_another_build() {
    let (public, secret) = (|_: &Player| 0u64, |it: &Player| it.gold);
    let (all, none) = (|_: &Tx, _: &Ref<Player>| Ok(true), |_: &Tx, _: &Ref<Player>| Ok(false));
    let game = Handlers::new;
    for (judge, shower) in [
        (game().watch(anyone, public), game().watch(owner, secret).watch(anyone, public)),
        (game().watch(all, public), game().watch(none, secret).watch(all, public)),
        (game().watch(anyone, public), game().watch(owner, secret)),
        (
            game().watch(anyone, public).watch(operators, secret),
            game().watch(operators, secret).watch(anyone, public),
        ),
    ] {
        assert_eq!(shown(judge, shower.built_as(Some(2))), Err("forbidden".into()));
    }
}

#[test]
fn a_permit_is_good_only_in_the_build_that_gave_it_though_all_names_are_the_same() {
    let game = || Handlers::new().watch(owner, Player::clone).watch(anyone, |_: &Player| 7u64);
    let process = game();
    assert_eq!(shown_by(&process, &process), Ok(7));
    assert_eq!(shown(game(), game().built_as(Some(2))), Err("forbidden".into()));
}

#[test]
fn a_permit_is_not_good_where_the_same_program_has_added_its_closures_in_another_order() {
    let (public, secret) = (|_: &Player| 0u64, |it: &Player| it.gold);
    let (all, none) = (|_: &Tx, _: &Ref<Player>| Ok(true), |_: &Tx, _: &Ref<Player>| Ok(false));
    let judge = Handlers::new().watch(all, public).watch(none, secret);
    let shower = Handlers::new().watch(none, secret).watch(all, public);
    assert_eq!(shown(judge, shower), Err("forbidden".into()));
}

#[test]
fn a_permit_is_not_good_where_one_line_has_added_its_views_in_another_order() {
    let add = |game: Handlers, team: u64| {
        game.watch(move |_: &Tx, _: &Ref<Player>| Ok(team == 1), move |_: &Player| team)
    };
    let [judge, shower] = [[1, 2], [2, 1]].map(|teams| teams.into_iter().fold(Handlers::new(), add));
    assert_eq!(shown(judge, shower), Err("forbidden".into()));
}

#[test]
fn a_permit_is_not_good_where_the_same_program_has_another_setting() {
    let game = |team: u64| {
        Handlers::new().watch(move |_: &Tx, _: &Ref<Player>| Ok(team == 1), move |_: &Player| team)
    };
    assert_eq!(shown(game(1), game(2)), Err("forbidden".into()));
}
