//! Readers, erasures and periods keep their terms, whichever build of the game comes to them.

use std::time::Duration;

use serde_json::json;
use unzoned::Unsigned;
use unzoned::events::{Batch, READ, Read};
use unzoned::outside::{Request, Service};
use unzoned::prelude::*;
use unzoned::testing::World;
use unzoned_shop::accounts::{Customer, quit, say};
use unzoned_shop::purchases::report;

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_hours(1);

fn plain() -> Game {
    Game::new().track_accounts().task(report).task(quit).task(say).task(brood)
}

fn read_by(readers: &'static [&'static str]) -> Game {
    plain().topic("sales", readers)
}

fn sell(world: &World, account: &str, key: &str, count: i64) {
    let player = world.player(account);
    player.call(report(key.into(), 0, count, true)).unwrap();
    player.log_out();
    world.advance(10 * SECOND);
}

fn sales(world: &World, reader: &str) -> usize {
    world.read_events::<i64>("sales", reader).len()
}

fn erase(world: &World, account: &str) {
    world.run(|tx| tx.erase_account(account)).unwrap();
}

#[task]
fn brood(tx: &mut Tx, secret: String) -> Result<()> {
    tx.schedule_after(HOUR, brood(secret)).map(drop)
}

#[test]
fn a_build_that_lacks_a_reader_keeps_its_events_from_its_first_read_of_any_part() {
    let world = World::new(read_by(&["warehouse", "fraud"]));
    let first = Read { topic: "sales".into(), reader: "fraud".into(), part: 0, done: 0 };
    world.operator("op").call_by_name::<Batch<i64>>(READ, &first).unwrap();
    world.deploy(read_by(&["warehouse"]));
    (0..20).for_each(|key| sell(&world, "ann", &format!("market {key}"), 1));
    assert_eq!(sales(&world, "warehouse"), 20);
    world.deploy(read_by(&["warehouse", "fraud"]));
    assert_eq!((sales(&world, "fraud"), world.traces_of("market").len()), (20, 0));
}

#[test]
fn a_build_that_lacks_a_topic_serves_its_readers_and_deletes_nothing() {
    let world = World::new(read_by(&["warehouse", "fraud"]));
    assert_eq!(sales(&world, "warehouse"), 0);
    sell(&world, "ann", "market", 3);
    world.deploy(plain());
    assert_eq!(sales(&world, "warehouse"), 3);
    world.deploy(read_by(&["warehouse", "fraud"]));
    assert_eq!((sales(&world, "warehouse"), sales(&world, "fraud")), (0, 3));
}

#[test]
fn all_that_only_a_removed_reader_had_not_passed_is_deleted_after_one_more_read() {
    let world = World::new(read_by(&["warehouse", "fraud"]));
    sell(&world, "ann", "market", 900);
    assert_eq!(sales(&world, "warehouse"), 900);
    world.deploy(read_by(&["warehouse"]));
    assert_eq!(sales(&world, "warehouse"), 0);
    world.settle();
    assert_eq!(world.traces_of("market"), [""; 0]);
}

#[test]
fn a_reader_that_has_read_keeps_its_events_until_it_is_retired() {
    let world = World::new(read_by(&["warehouse", "fraud"]));
    assert_eq!(sales(&world, "fraud"), 0);
    sell(&world, "ann", "market", 900);
    world.deploy(read_by(&["warehouse"]));
    assert_eq!((sales(&world, "warehouse"), world.traces_of("market").is_empty()), (900, false));
    world.deploy(read_by(&["warehouse"]).retire_reader("sales", "fraud"));
    assert_eq!(sales(&world, "warehouse"), 0);
    world.settle();
    assert_eq!(world.traces_of("market"), [""; 0]);
}

#[test]
fn an_erasure_finds_the_events_that_its_account_emitted_in_a_build_without_tracking() {
    let world = World::new(Game::new().task(report).topic("sales", &["warehouse"]));
    ["annabel", "robert"].into_iter().for_each(|account| sell(&world, account, "market", 2));
    world.deploy(read_by(&["warehouse"]));
    world.run(|tx| tx.emit("sales", "market", &0)).unwrap();
    world.track_accounts(Unsigned::Forget);
    erase(&world, "annabel");
    world.advance(HOUR);
    assert_eq!((world.traces_of("annabel").len(), sales(&world, "warehouse")), (0, 3));
}

fn is_being_erased(world: &World, account: &str) -> bool {
    world.advance(HOUR);
    world.run(|tx| tx.is_being_erased(account)).unwrap()
}

#[test]
fn an_erasure_does_not_end_while_a_message_from_a_build_without_tracking_is_kept() {
    for unsigned in [Unsigned::Forget, Unsigned::Keep] {
        let world = World::new(Game::new().task(say).task(whisper));
        let (robert, annabel) = (world.player("robert"), world.player("annabel"));
        robert.call(say("inn".into(), "hello".into())).unwrap();
        annabel.call(say("inn".into(), "her secret".into())).unwrap();
        annabel.call(whisper("robert".into(), "her secret".into())).unwrap();
        world.deploy(plain());
        robert.call(say("inn".into(), "sealed".into())).unwrap();
        erase(&world, "annabel");
        assert!(is_being_erased(&world, "annabel"), "the erasure has ended without her message");
        assert!(world.take_unheard()[0].rejection.message.contains("`track-accounts`"));

        world.track_accounts(unsigned);
        assert!(!is_being_erased(&world, "annabel"));
        let kept = if unsigned == Unsigned::Keep { 2 } else { 0 };
        assert_eq!([world.traces_of("her secret").len(), world.traces_of("sealed").len()], [kept, 1]);
        assert_eq!(world.run(|tx| tx.channels_of("robert")).unwrap(), ["inn"]);
    }
}

#[task]
fn whisper(tx: &mut Tx, to: String, words: String) -> Result<()> {
    tx.send_to(to, &words)
}

#[test]
fn an_erasure_does_not_end_while_an_event_that_format_8_stored_without_tracking_is_kept() {
    let world = World::new(Game::new().task(report).topic("sales", &["warehouse"]));
    sell(&world, "annabel", "market", 1);
    let part = world.traces_of("market").pop().unwrap();
    let unsigned = rmp_serde::to_vec(&("market", 0, Bytes::from_static(&[7]), ())).unwrap();
    world.plant_raw(&part, &json!({"height": 0, "keys": [1], "values": [unsigned], "children": []}));
    world.deploy(read_by(&["warehouse"]));
    erase(&world, "annabel");
    assert!(is_being_erased(&world, "annabel"), "the erasure has ended without her event");
    world.track_accounts(Unsigned::Forget);
    assert!(is_being_erased(&world, "annabel"), "the erasure has ended without her event");
    assert_eq!(sales(&world, "warehouse"), 1);
    assert!(!is_being_erased(&world, "annabel"));
}

#[test]
fn an_erasure_spares_the_events_of_a_market_that_has_the_accounts_name() {
    let world = World::new(read_by(&["warehouse"]));
    sell(&world, "ann", "17", 5);
    sell(&world, "17", "17", 10);
    world.run(|tx| tx.emit("sales", 17, &0)).unwrap();
    erase(&world, "17");
    world.advance(HOUR);
    assert_eq!(sales(&world, "warehouse"), 6);
}

#[test]
fn an_erasure_spares_the_events_and_messages_of_an_account_whose_name_has_the_same_xxh3() {
    // XXH3 multiplies these names' first two words, each mixed with a constant. The second name swaps the factors.
    let word = u64::from_be_bytes(*b"%AAa%!A!");
    let names = [word, word ^ 0xb8fe_6c39_23a4_4bbe ^ 0x7c01_812c_f721_ad1c]
        .map(|word| String::from_utf8(word.to_be_bytes().repeat(2)).unwrap() + " of the same sum");
    let world = World::new(read_by(&["warehouse"]));
    for (name, text) in names.iter().zip(["kept", "erased"]) {
        world.player(name).call(say("inn".into(), text.into())).unwrap();
        sell(&world, name, "market", 1);
    }
    erase(&world, &names[1]);
    world.advance(HOUR);
    let said = [": kept", ": erased"].map(|text| world.traces_of(text).len());
    assert_eq!((sales(&world, "warehouse"), said), (1, [1, 0]));
}

#[test]
fn an_erasure_finds_the_events_of_a_topic_and_the_eye_of_a_space_that_have_been_removed() {
    const TOWN: Space<u8> = Space::new("town", 10);
    let world = World::new(read_by(&["warehouse"]).space(TOWN));
    sell(&world, "annabel", "stall of annabel", 1);
    world.run(|tx| TOWN.set_eye(tx, "annabel", Eye::new((0, 0), 1))).unwrap();
    world.deploy(plain());
    erase(&world, "annabel");
    world.advance(HOUR);
    assert_eq!(world.traces_of("annabel"), [""; 0]);
}

#[test]
fn an_erasure_waits_for_a_build_that_has_the_on_erase_with_which_it_began() {
    let forgetful =
        || plain().on_erase(|tx, account| tx.delete(Ref::<Customer>::named(account)).map(|()| true));
    for older in [plain(), Game::new()] {
        let world = World::new(forgetful());
        world.plant(Ref::named("annabel"), Customer::default());
        erase(&world, "annabel");
        world.deploy(older);
        world.advance(HOUR);
        assert!(world.take_unheard().iter().map(|it| &it.rejection.code).eq(["outdated"]));
        world.deploy(forgetful());
        assert!(world.try_player("annabel").is_err());
        world.track_accounts(Unsigned::Keep);
        world.advance(SECOND);
        assert_eq!(world.traces_of("annabel"), [""; 0]);
    }
}

#[test]
fn an_erasure_cancels_the_timers_that_the_build_which_began_it_names() {
    let world = World::new(plain().cancel_on_erase(brood));
    world.player("ann").call(brood("her secret".into())).unwrap();
    erase(&world, "ann");
    world.deploy(plain());
    world.advance(SECOND);
    assert_eq!(world.traces_of("her secret"), [""; 0]);
}

#[test]
fn an_erasure_waits_for_readers_as_long_as_the_build_which_began_it_would() {
    let patient = || read_by(&["warehouse"]).erase_events_after(Duration::MAX);
    for (older, stuck) in [(read_by(&["warehouse"]), 0), (plain(), 1)] {
        let world = World::new(patient());
        sell(&world, "annabel", "market", 1);
        erase(&world, "annabel");
        world.deploy(older);
        world.advance(HOUR);
        world.deploy(patient());
        assert_eq!((sales(&world, "warehouse"), world.take_unheard().len()), (1, stuck));
        world.advance(20 * SECOND);
        assert_eq!(world.traces_of("annabel"), [""; 0]);
    }
}

#[test]
fn an_erasure_that_has_been_begun_again_does_not_also_erase_the_names_next_owner() {
    let game = || read_by(&["warehouse"]).erase_events_after(Duration::MAX);
    let world = World::new(game());
    sell(&world, "ann", "market", 1);
    erase(&world, "ann");
    world.advance(200 * SECOND);
    world.deploy(game().cancel_on_erase(brood));
    assert_eq!(sales(&world, "warehouse"), 1);
    erase(&world, "ann");
    world.settle();
    let next = world.player("ann");
    world.advance(HOUR);
    assert_eq!(next.ended_because(), None);
}

#[test]
fn an_empty_channel_is_kept_as_long_as_the_build_which_emptied_it_would() {
    for (period, is_kept) in [(2 * HOUR, [true, false]), (Duration::MAX, [true, true])] {
        let brief = || plain().keep_empty_channels(SECOND);
        let world = World::new(brief());
        let visit = || {
            world.player("ann").call(say("inn".into(), "hello".into())).unwrap();
            world.run(|tx| tx.leave("inn", "ann")).unwrap();
        };
        visit();
        world.deploy(plain().keep_empty_channels(period));
        visit();
        world.deploy(brief());
        for is_kept in is_kept {
            world.advance(HOUR);
            assert_eq!(world.traces_of("hello").len(), usize::from(is_kept));
        }
    }
}

#[task]
fn fret(tx: &mut Tx, secret: String) -> Result<()> {
    tx.schedule_after(SECOND, fret(secret)).map(drop)
}

#[task]
fn confide(tx: &mut Tx, secret: String) -> Result<()> {
    tx.call(Request::get("friend", "/"), brood(secret))
}

fn with_worries(game: Game) -> Game {
    game.task(fret).task(confide).service("friend", Service::at("https://friend.invalid"))
}

#[test]
fn an_erasure_cancels_the_timers_and_calls_that_a_build_names_which_comes_while_it_waits_for_readers() {
    let older = || with_worries(read_by(&["warehouse"])).erase_events_after(Duration::MAX);
    for (task, is_named) in ["brood", "fret", "confide"].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let world = World::new(older());
        world.serve("friend", |_| None);
        let call =
            |account, secret| world.player(account).call_by_name::<()>(task, &json!({"secret": secret}));
        call("robert", "his secret").unwrap();
        let annabel = world.player("annabel");
        // More than one step's worth.
        (0..130).for_each(|_| annabel.call_by_name(task, &json!({"secret": "her secret"})).unwrap());
        sell(&world, "annabel", "market", 1);
        ["annabel", "robert"].into_iter().for_each(|account| erase(&world, account));
        world.advance(20 * SECOND);
        let newer = older().cancel_on_erase(say);
        world.deploy(if is_named { newer.cancel_on_erase(brood).cancel_on_erase(fret) } else { newer });
        assert_eq!(sales(&world, "warehouse"), 1);
        world.advance(10 * SECOND);
        let left = ["her secret", "his secret", "annabel", "robert"].map(|text| world.traces_of(text).len());
        assert_eq!(left, [if is_named { 0 } else { 130 }, 1, 0, 0], "{task}");
    }
}

#[test]
fn an_erasure_finds_a_call_that_a_build_without_tracking_has_tried_again() {
    let tracking = || with_worries(plain()).cancel_on_erase(brood);
    let world = World::new(tracking());
    world.serve("friend", |_| None);
    world.player("annabel").call(confide("her secret".into())).unwrap();
    world.deploy(with_worries(Game::new().task(brood)));
    world.advance(30 * SECOND);
    world.deploy(tracking());
    // With no visit, which would list the call anyway.
    world.operator("op").call_by_name::<()>("$track_accounts", &json!({"end": "keep"})).unwrap();
    assert_eq!(world.traces_of("her secret").len(), 1);
    erase(&world, "annabel");
    world.advance(SECOND);
    assert_eq!(["her secret", "annabel"].map(|text| world.traces_of(text)).concat(), [""; 0]);
}
