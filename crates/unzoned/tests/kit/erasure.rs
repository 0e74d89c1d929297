//! What an erasure does with an account's timers, outside calls and events.

use std::time::Duration;

use unzoned::outside::{Response, Service};
use unzoned::prelude::*;
use unzoned::testing::World;
use unzoned::{ERASED, Handlers};
use unzoned_shop::accounts::{plan, quit, restockers};
use unzoned_shop::purchases::{Purchase, buy, deliver, purchase, report};

const SECOND: Duration = Duration::from_secs(1);

fn shop() -> Handlers {
    unzoned_shop::game(Service::at("https://payments.invalid"))
}

fn sales(world: &World, reader: &str) -> Vec<i64> {
    let mut bodies = Vec::from_iter(world.read_events::<i64>("sales", reader).into_iter().map(|it| it.body));
    bodies.sort();
    bodies
}

#[test]
fn an_erased_accounts_timers_leave_no_trace_and_those_that_the_world_needs_still_run_once() {
    let world = World::new(shop());
    let annabel = world.player("annabel");
    (0..100).for_each(|_| annabel.call(plan("secret".into(), 60_000)).unwrap());
    world.player("bob").call(plan("milk".into(), 61_000)).unwrap();
    annabel.call(quit()).unwrap();
    world.advance(SECOND);
    assert_eq!([world.traces_of("annabel"), world.traces_of("secret")].concat(), [""; 0]);

    world.player("annabel");
    world.advance(200 * SECOND);
    let callers = world.operator("op").call(restockers()).unwrap();
    assert_eq!(callers, [&[ERASED; 100][..], &["bob"]].concat());
    assert_eq!((world.take_unheard().len(), world.traces_of("nag").len()), (100, 1));
}

#[test]
fn an_account_lists_no_timer_that_has_run_been_rejected_or_been_cancelled() {
    #[task]
    fn set(tx: &mut Tx) -> Result<TimerHandle> {
        tx.cancel(&tx.schedule(ring(true))?)?;
        tx.schedule(ring(true)).and(tx.schedule(ring(false))).and(tx.schedule_every(SECOND, ring(false)))
    }
    #[task]
    fn ring(_tx: &mut Tx, commits: bool) -> Result<()> {
        if commits { Ok(()) } else { Err(reject!("as asked")) }
    }
    let world = World::new(Game::new().track_accounts().task(set).scheduled(ring));
    let periodic = world.player("ann").call(set()).unwrap();
    world.advance(2 * SECOND);
    let has_list = || world.traces_of("ann").contains(&"@timers/ann".into());
    assert_eq!((world.take_unheard().len(), has_list()), (3, true));
    assert_eq!(world.run(|tx| tx.cancel(&periodic)), Ok(true));
    assert!(!has_list());
}

#[task]
fn carry(tx: &mut Tx, load: String) -> Result<()> {
    tx.schedule_after(60 * SECOND, carry(load)).map(drop)
}

#[test]
fn large_timers_from_before_tracking_are_erased_once_an_operator_has_listed_them() {
    let world = World::new(Game::new().task(carry));
    let annabel = world.player("annabel");
    (0..12).for_each(|_| annabel.call(carry("x".repeat(900_000))).unwrap());
    annabel.log_out();
    world.deploy(Game::new().track_accounts().task(carry).task(quit));
    world.track_accounts(unzoned::Unsigned::Keep);
    world.player("annabel").call(quit()).unwrap();
    world.advance(SECOND);
    assert_eq!((world.traces_of("annabel").len(), world.traces_of("carry").len()), (0, 12));
}

#[test]
fn an_erased_accounts_call_is_still_answered_unless_the_game_has_it_cancelled() {
    for (game, end) in
        [(shop(), Purchase::Declined(402)), (shop().cancel_on_erase(deliver), Purchase::Pending)]
    {
        let world = World::new(game);
        world.player("annabel").call(buy(Ref::named(1))).unwrap();
        world.player("annabel").call(quit()).unwrap();
        world.advance(SECOND);
        // The shop's request names its buyer.
        assert_eq!(world.traces_of("annabel").len(), usize::from(end != Purchase::Pending));
        world.serve("payments", |_| Some(Response::new(402, "")));
        world.advance(100 * SECOND);
        assert_eq!(world.traces_of("annabel"), [""; 0]);
        assert_eq!(world.player("bob").call(purchase(Ref::named(1))), Ok(end));
    }
}

#[test]
fn an_erasure_waits_for_readers_and_then_deletes_the_accounts_events_and_no_others() {
    let world = World::new(shop().erase_events_by_key("sales"));
    let (annabel, bob) = (world.player("annabel"), world.player("bob"));
    for round in 0..6 {
        annabel.call(report("market".into(), -200, 200, true)).unwrap();
        bob.call(report("market".into(), 100 * round, 100, true)).unwrap();
        annabel.call(report(format!("stall {round} of annabel"), -1, 1, true)).unwrap();
        bob.call(report("annabel".into(), -1, 1, true)).unwrap();
    }
    annabel.call(quit()).unwrap();
    world.advance(4 * SECOND);
    assert_eq!(sales(&world, "warehouse").len(), 6 * 302);
    world.advance(2 * SECOND);
    assert_eq!(world.traces_of("annabel"), [""; 0]);
    assert_eq!(sales(&world, "audit"), Vec::from_iter(0..600));
}

#[test]
fn an_erasure_that_waits_for_ever_ends_once_every_reader_has_had_the_events() {
    let world = World::new(shop().erase_events_after(Duration::MAX));
    world.player("annabel").call(report("market".into(), 7, 1, true)).unwrap();
    world.player("annabel").call(quit()).unwrap();
    for reader in ["warehouse", "audit"] {
        world.advance(3600 * SECOND);
        assert_eq!(
            (world.run(|tx| tx.is_being_erased("annabel")), sales(&world, reader)),
            (Ok(true), vec![7])
        );
    }
    world.advance(10 * SECOND);
    assert_eq!(world.traces_of("annabel"), [""; 0]);
}

#[test]
fn an_erasure_that_does_not_wait_finds_events_in_outboxes_and_spares_those_of_on_erase() {
    let game =
        Game::new().topic("sales", &["audit"]).task(report).task(quit).erase_events_after(Duration::ZERO);
    let game = game.erase_events_by_key("sales");
    let world = World::new(game.on_erase(|tx, account| tx.emit("sales", account, &0).map(|()| true)));
    let ann = world.player("ann");
    ["ann", "market"].iter().for_each(|&key| ann.call(report(key.into(), 1, 300, true)).unwrap());
    ann.call(quit()).unwrap();
    world.advance(SECOND);
    assert_eq!(sales(&world, "audit"), [0]);
}

#[task]
fn mail(tx: &mut Tx, to: String, touched: u32) -> Result<bool> {
    let others = Vec::from_iter((0..touched).map(Ref::<Purchase>::named));
    tx.prefetch(others.iter().map(Ref::for_write))?;
    Ok(tx.send_to(to.as_str(), "hello").is_ok())
}

#[test]
fn a_message_to_a_name_that_is_too_long_does_not_hold_up_its_senders_erasure() {
    let world = World::new(shop().task(mail));
    let annabel = world.player("annabel");
    assert_eq!(annabel.call(mail("x".repeat(257), 0)), Ok(false));
    annabel.call(quit()).unwrap();
    world.advance(10 * SECOND);
    assert_eq!(world.traces_of("annabel"), [""; 0]);
}

#[test]
fn a_message_that_finds_no_room_leaves_no_trace_of_its_recipient() {
    let sent = Vec::from_iter((1005..1024).map(|touched| {
        let world = World::new(shop().task(mail));
        let has_sent = world.player("bob").call(mail("annabel".into(), touched)) == Ok(true);
        world.player("annabel").call(quit()).unwrap();
        world.advance(10 * SECOND);
        assert_eq!(world.traces_of("annabel"), [""; 0], "{touched}");
        has_sent
    }));
    assert!(sent.contains(&true) && sent.contains(&false));
}
