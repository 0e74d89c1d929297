//! Names that a player chooses, and that look like minted ones.

use std::time::Duration;

use unzoned::prelude::*;
use unzoned::testing::World;

fn name_of(collection: &impl std::fmt::Debug) -> String {
    format!("{collection:?}").split_once('/').unwrap().1.into()
}

#[test]
fn a_queue_with_a_chosen_name_is_never_a_minted_one() {
    let world = World::new(Game::new());
    let private = world.run(|tx| Queue::new(tx)).unwrap();
    world.run(|tx| private.push(tx, 0)).unwrap();
    let (name, longest) = (name_of(&private), "~".repeat(256));
    let (front, back) = name.split_once('+').unwrap();
    let chosen = [&name, front, back, &format!("~{name}"), &format!("~+{back}"), &name[1..], "~", &longest];
    for (name, letter) in chosen.iter().zip(1..) {
        assert_eq!(world.run(|tx| Queue::<u8>::named(name).pop(tx)), Ok(None), "{name}");
        world.run(|tx| Queue::<u8>::named(name).push(tx, letter)).unwrap();
    }
    for (name, letter) in chosen.iter().zip(1..) {
        assert_eq!(world.run(|tx| Queue::<u8>::named(name).pop(tx)), Ok(Some(letter)));
        assert_eq!(world.run(|tx| Queue::<u8>::named(name).delete(tx)), Ok(true));
    }
    assert_eq!(world.run(|tx| Ok((private.pop(tx)?, private.delete(tx)?))), Ok((Some(0u8), true)));
    assert_eq!(world.traces_of("~"), [""; 0]);
}

#[test]
fn a_map_with_a_chosen_name_is_never_a_minted_one_even_after_it_has_been_stored() {
    macro_rules! check {
        ($($map:ident)*) => {$(
            let world = World::new(Game::new());
            let private = world.run(|tx| $map::<u32, u32>::new(tx)).unwrap();
            world.run(|tx| private.insert(tx, &1, 7)).unwrap();
            let (chosen, shelf) = ($map::<u32, u32>::named(name_of(&private)), Queue::named("shelf"));
            let stored = world.run(|tx| shelf.push(tx, chosen.clone()).and_then(|()| shelf.pop(tx)));
            assert_eq!(stored, Ok(Some(chosen.clone())));
            assert_eq!(world.run(|tx| chosen.get(tx, &1)), Ok(None));
            world.run(|tx| (0..100).try_for_each(|key| chosen.insert(tx, &key, key).map(drop))).unwrap();
            assert_eq!(world.run(|tx| Ok((chosen.get(tx, &1)?, chosen.delete(tx)?))), Ok((Some(1), true)));
            assert_eq!(world.run(|tx| Ok((private.get(tx, &1)?, private.delete(tx)?))), Ok((Some(7), true)));
            assert_eq!(world.run(|tx| private.get(tx, &1)).unwrap_err().code, "not_found");
        )*};
    }
    check!(Map SortedMap RankedMap);
}

#[test]
fn an_account_a_channel_and_an_events_key_may_look_minted() {
    const TOWN: Space<u8> = Space::new("town", 10);
    const NAME: &str = "~5.a.b";
    #[task]
    fn play(tx: &mut Tx) -> Result<()> {
        tx.join(NAME, NAME)?;
        tx.send(NAME, "to all")?;
        tx.send_to(NAME, "to me")?;
        TOWN.set_eye(tx, NAME, Eye::new((0, 0), 1))?;
        tx.schedule_after(Duration::from_secs(600), play())?;
        tx.emit("plays", NAME, &1)
    }
    let world = World::new(Game::new().task(play).cancel_on_erase(play).space(TOWN).topic("plays", &["log"]));
    let player = world.player(NAME);
    let mut ear = player.listen();
    player.call_with_id("first", play()).unwrap();
    assert_eq!(ear.messages::<String>().len(), 2);
    world.advance(Duration::from_secs(1));
    assert_eq!(world.read_events::<u8>("plays", "log")[0].key, NAME);
    world.run(|tx| tx.erase_account(NAME)).unwrap();
    world.advance(Duration::from_hours(25));
    assert_eq!(world.traces_of(NAME), [""; 0]);
}
