//! One build's rule may let a watcher in, while another build shows the object.

use unzoned_api::Handlers;
use unzoned_api::host::{Call, Origin, Permit};
use unzoned_api::prelude::*;
use unzoned_api::watch::{anyone, operators, owner};

use crate::world::{Player, World, call};

/// What player 1 is shown of player 2, or the code of the refusal.
fn shown(judge: Handlers, shower: Handlers) -> Result<u64, String> {
    let (mut world, call) = (World::new(), call("", b"player/2"));
    let permit = world.attempt(&judge, Call { origin: Origin::Watcher { operator: false }, ..call }).unwrap();
    let origin = Origin::View(Permit::from_reply(&permit.reply).unwrap().view);
    let shown = world.attempt(&shower.built_as(Some(2)), Call { origin, ..call }).map_err(|it| it.code)?;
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
        assert_eq!(shown(judge, shower), Err("forbidden".into()));
    }
}

#[test]
fn a_permit_is_good_in_another_build_with_the_same_views() {
    fn moved() -> Handlers {
        Handlers::new().watch(owner, Player::clone).watch(anyone, |_: &Player| 7u64)
    }
    assert_eq!(
        shown(Handlers::new().watch(owner, Player::clone).watch(anyone, |_: &Player| 0u64), moved()),
        Ok(7)
    );
}
