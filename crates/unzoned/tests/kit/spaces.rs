//! Spaces, against a plain list of their members, and at their limits.

use rand::SeedableRng;
use rand::rngs::SmallRng;
use unzoned::prelude::*;
use unzoned::space::Member;
use unzoned::testing::World;

const FIELD: Space<String> = Space::new("field", 10);

fn world() -> World {
    World::new(Game::new().space(FIELD))
}

#[test]
fn an_eye_sees_just_those_within_its_radius_wherever_they_go_even_at_the_ends_of_the_plane() {
    for middle in [0, i32::MAX - 15, i32::MIN + 15] {
        let (world, mut rng) = (world(), SmallRng::seed_from_u64(1));
        let (ann, mut all) = (world.player("ann"), Vec::<(Spot, String)>::new());
        for _ in 0..1000 {
            let [at, from] =
                [(); 2].map(|()| (middle + rng.random_range(-15..=15), middle + rng.random_range(-15..=15)));
            let (look, radius) = ("x".repeat(rng.random_range(0..50)), rng.random_range(0..=10));
            let (which, deed) = (rng.random_range(0..40), rng.random_range(0..5));
            let change = |tx: &mut Tx| match (all.get_mut(which), deed) {
                (None, _) => FIELD.enter(tx, at, look.clone()).map(|spot| all.push((spot, look))),
                (Some(_), 0) => FIELD.leave(tx, &all.swap_remove(which).0),
                (Some((spot, old)), 1) => FIELD.show(tx, spot, look.clone()).map(|()| *old = look),
                (Some((spot, _)), _) => FIELD.move_to(tx, spot, at),
            };
            world.run(change).unwrap();
            world.run(|tx| FIELD.set_eye(tx, "ann", Eye::new(from, radius))).unwrap();
            let members =
                all.iter().map(|(spot, look)| Member { id: spot.id(), at: spot.at(), look: look.clone() });
            let is_near = |it: &Member<_>| {
                (it.at.0 - from.0).pow(2) + (it.at.1 - from.1).pow(2) <= radius.pow(2) as i32
            };
            let mut near = Vec::from_iter(members.filter(is_near));
            near.sort_by_key(|it| it.id);
            assert_eq!(ann.near(FIELD).unwrap(), near);
        }
    }
}

#[test]
fn in_a_crowd_an_eye_sees_the_nearest_and_the_hidden_take_no_place() {
    let seen = world().run(|tx| {
        FIELD.enter(tx, (0, 0), Looks::hidden().to("friends", "0".to_owned()))?;
        (1..9).try_for_each(|x| FIELD.enter(tx, (x, 0), x.to_string()).map(drop))?;
        FIELD.seen_by(tx, Eye::new((0, 0), 10).nearest(2))
    });
    let mut looks = Vec::from_iter(seen.unwrap().into_iter().map(|it| it.look));
    looks.sort();
    assert_eq!(looks, ["1", "2"]);
}

#[test]
fn a_build_with_another_reach_takes_a_member_over_when_it_moves() {
    const WIDER: Space<String> = Space::new("field", 25);
    let seen = world().run(|tx| {
        WIDER.move_to(tx, &mut FIELD.enter(tx, (30, 30), String::new())?, (30, 30))?;
        Ok([FIELD, WIDER].map(|space| space.seen_by(tx, Eye::new((30, 30), 5)).unwrap().len()))
    });
    assert_eq!(seen, Ok([0, 1]));
}

#[test]
fn an_eye_that_an_earlier_build_set_sees_those_who_have_moved_as_far_as_the_new_reach_allows() {
    for (reach, expected) in [(25, vec![(32, 30), (39, 30)]), (4, vec![(32, 30)])] {
        let changed: Space<String> = Space::new("field", reach);
        let seen = world().run(|tx| {
            FIELD.set_eye(tx, "ann", Eye::new((30, 30), 10))?;
            for x in [32, 39] {
                changed.move_to(tx, &mut FIELD.enter(tx, (30, 30), String::new())?, (x, 30))?;
            }
            Ok(std::collections::BTreeSet::from_iter(changed.in_sight(tx, "ann")?.iter().map(|it| it.at)))
        });
        assert_eq!(Vec::from_iter(seen.unwrap()), expected);
    }
}

#[test]
fn what_is_beyond_a_limit_or_no_longer_there_is_refused_clearly() {
    let world = world();
    let refusal = |task: &dyn Fn(&Tx) -> Result<()>| world.run(|tx| task(tx)).unwrap_err().to_string();
    let eye = |eye: Eye| refusal(&|tx| FIELD.set_eye(tx, "ann", eye.clone()));
    assert_eq!(
        eye(Eye::new((0, 0), 11)),
        "an eye's radius in this space may be 10 at most, not 11 (too_large)"
    );
    assert!(eye(Eye::new((0, 0), 1).nearest(1001)).contains("1000 at most"));
    assert!(eye((0..17).fold(Eye::new((0, 0), 1), |eye, _| eye.tag("a"))).contains("16 at most"));
    assert!(refusal(&|tx| FIELD.enter(tx, (0, 0), "x".repeat(300)).map(drop)).contains("a member's look"));
    let spot = world.run(|tx| FIELD.enter(tx, (0, 0), String::new())).unwrap();
    world.run(|tx| FIELD.leave(tx, &spot)).unwrap();
    assert!(refusal(&|tx| FIELD.move_to(tx, &mut spot.clone(), (50, 0))).ends_with("(not_found)"));
    let unknown = world.player("ann").near(Space::<u8>::new("moor", 1)).unwrap_err();
    assert!(unknown.message.contains("no space `moor`"), "{unknown}");
}

#[test]
fn the_next_owner_of_an_erased_accounts_name_does_not_get_its_eye() {
    let world = World::new(Game::new().space(FIELD).track_accounts());
    world.run(|tx| FIELD.enter(tx, (0, 0), String::new())).unwrap();
    world.run(|tx| FIELD.set_eye(tx, "ann", Eye::new((0, 0), 1))).unwrap();
    world.run(|tx| tx.erase_account("ann")).unwrap();
    world.settle();
    assert_eq!(world.player("ann").near(FIELD), Ok(vec![]));
}
