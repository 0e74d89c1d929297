use std::time::Duration;

use unzoned::prelude::*;

/// Named after a player's account: `digger/ann`.
#[derive(Object, Serialize, Deserialize, Clone, JsonSchema)]
struct Digger {
    gold: u64,
}

/// Named after its spot: `hole/3,4`.
#[derive(Object, Serialize, Deserialize, Clone, JsonSchema)]
struct Hole {
    dug_by: Ref<Digger>,
}

fn me(tx: &Tx) -> Ref<Digger> {
    Ref::named(tx.caller())
}

/// Digs at a spot, and replies with all the gold that the player has.
#[task]
fn dig(tx: &mut Tx, x: u8, y: u8) -> Result<u64> {
    let spot = Ref::<Hole>::named(format!("{x},{y}"));
    if let Some(hole) = tx.try_read(&spot)? {
        return Err(reject!("{} got here first", hole.dug_by.name()));
    }
    tx.create(&spot, Hole { dug_by: me(tx) })?;

    let minutes = tx.rng().random_range(5..=10);
    tx.schedule_after(Duration::from_mins(minutes), fill(spot))?;

    let mut digger = tx.write(me(tx))?;
    digger.gold += 10;
    Ok(digger.gold)
}

/// The tide comes in.
#[task]
fn fill(tx: &mut Tx, spot: Ref<Hole>) -> Result<()> {
    tx.delete(spot)
}

#[task]
fn give(tx: &mut Tx, to: Ref<Digger>, gold: u64) -> Result<u64> {
    tx.write(to)?.gold += gold;
    let mut giver = tx.write(me(tx))?;
    giver.gold = giver.gold.checked_sub(gold).ok_or(reject!("you have only {} gold", giver.gold))?;
    Ok(giver.gold)
}

fn welcome(tx: &mut Tx, _session: &str) -> Result<()> {
    if !tx.exists(me(tx))? {
        tx.create(me(tx), Digger { gold: 0 })?;
    }
    Ok(())
}

fn game() -> Game {
    Game::new()
        .task(dig)
        .task(give)
        .scheduled(fill)
        .on_login(welcome)
        .watch(watch::owner, Digger::clone)
        .watch(watch::anyone, Hole::clone)
}

fn main() -> std::process::ExitCode {
    game().main()
}

#[test]
fn a_spot_is_dug_once_until_the_tide_fills_it() {
    let world = unzoned::testing::World::new(game());
    let (ann, bob) = (world.player("ann"), world.player("bob"));

    assert_eq!(ann.call(dig(3, 4)), Ok(10));
    assert_eq!(bob.call(dig(3, 4)).unwrap_err().message, "ann got here first");

    world.advance(Duration::from_mins(10));
    assert_eq!(bob.call(dig(3, 4)), Ok(10));
}
