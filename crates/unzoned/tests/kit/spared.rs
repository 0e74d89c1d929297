//! The timers that an erasure has spared do all that they could do before it.

use std::time::Duration;

use unzoned::prelude::*;
use unzoned::testing::{Options, World};
use unzoned_shop::purchases::report;

const MINUTE: Duration = Duration::from_mins(1);
/// Nearly as many as a player's task can set.
const MANY: usize = 900;

#[task]
fn stock(tx: &mut Tx) -> Result<Vec<TimerHandle>> {
    (0..MANY).map(|_| tx.schedule_after(60 * MINUTE, prize())).collect()
}

#[task]
fn stock_later(tx: &mut Tx) -> Result<()> {
    tx.schedule_after(MINUTE, stock()).map(drop)
}

#[task]
fn prize(_: &mut Tx) -> Result<()> {
    Ok(())
}

#[derive(Object, Serialize, Deserialize, Clone)]
struct Lamp(TimerHandle);

#[task]
fn light(tx: &mut Tx) -> Result<()> {
    tx.create(Ref::named("only"), Lamp(tx.schedule_every(MINUTE, burn_out())?))
}

#[task]
fn burn_out(tx: &mut Tx) -> Result<()> {
    tx.cancel(&tx.read(Ref::<Lamp>::named("only"))?.0)?;
    tx.schedule_after(60 * MINUTE, prize()).map(drop)
}

#[task]
fn fidget(tx: &mut Tx) -> Result<()> {
    tx.cancel(&tx.schedule(prize())?)?;
    tx.schedule_after(MINUTE, fidget()).map(drop)
}

/// An erasure waits for ten minutes.
fn game() -> Game {
    let game = Game::new().topic("sales", &["audit"]).task(report).erase_events_after(10 * MINUTE);
    game.task(stock).task(stock_later).scheduled(prize).task(light).scheduled(burn_out).task(fidget)
}

fn world() -> World {
    World::with_options(game(), Options { rehearse: false, ..<_>::default() })
}

fn erase_for(world: &World, time: Duration) {
    world.player("annabel").call(report("market".into(), 0, 1, true)).unwrap();
    world.run(|tx| tx.erase_account("annabel")).unwrap();
    world.advance(time);
}

fn tags(world: &World) -> usize {
    world.traces_of("$timer/").iter().filter(|key| key.starts_with("@timer_tag/")).count()
}

#[test]
fn a_spared_timer_that_keeps_setting_and_cancelling_another_piles_nothing_up() {
    let world = world();
    world.player("annabel").call(fidget()).unwrap();
    erase_for(&world, 9 * MINUTE);
    assert_eq!(tags(&world), 1);
}

#[test]
fn a_task_cancels_as_many_timers_of_an_account_during_its_erasure_and_after_it_as_before() {
    for (time, is_under_way) in [(MINUTE, true), (20 * MINUTE, false)] {
        let world = world();
        let timers = world.player("annabel").call(stock()).unwrap();
        erase_for(&world, time);
        assert_eq!(world.run(|tx| tx.is_being_erased("annabel")), Ok(is_under_way));
        assert_eq!(world.run(|tx| timers.iter().map(|it| tx.cancel(it)).collect()), Ok(vec![true; MANY]));
        world.advance(20 * MINUTE);
        assert_eq!((tags(&world), world.traces_of("annabel").len()), (0, 0));
    }
}

#[test]
fn a_spared_timer_sets_as_many_others_as_before_and_a_later_build_finds_them_all() {
    let world = world();
    world.player("annabel").call(stock_later()).unwrap();
    erase_for(&world, 2 * MINUTE);
    assert_eq!((world.take_unheard().len(), world.traces_of("prize").len()), (0, MANY));
    world.deploy(game().cancel_on_erase(prize));
    world.advance(20 * MINUTE);
    assert_eq!([world.traces_of("prize"), world.traces_of("annabel")].concat(), [""; 0]);
}

#[test]
fn a_later_build_finds_what_a_spared_timer_has_set_after_it_cancelled_itself() {
    let world = world();
    world.player("annabel").call(light()).unwrap();
    erase_for(&world, 2 * MINUTE);
    assert_eq!(world.traces_of("prize").len(), 1);
    world.deploy(game().cancel_on_erase(prize));
    world.advance(20 * MINUTE);
    assert_eq!([world.traces_of("prize"), world.traces_of("annabel")].concat(), [""; 0]);
}

#[test]
fn an_account_lists_no_timer_that_has_cancelled_itself() {
    let world = world();
    world.player("annabel").call(light()).unwrap();
    world.advance(100 * MINUTE);
    assert!(!world.traces_of("annabel").contains(&"@timers/annabel".into()));
}
