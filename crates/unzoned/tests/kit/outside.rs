//! Calls to outside services.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use unzoned::outside::{Request, Response, Service, Try};
use unzoned::prelude::*;
use unzoned::testing::World;
use unzoned_shop::purchases::*;

const MINUTE: Duration = Duration::from_secs(60);

fn world() -> World {
    World::new(unzoned_shop::game(Service::at("https://payments.invalid").give_up_after(10 * MINUTE)))
}

/// The service gives these statuses in turn, with 0 for a lost connection. Returns what it is sent.
fn serve(world: &World, statuses: &'static [u16]) -> Rc<RefCell<Vec<Try>>> {
    let tries = Rc::new(RefCell::new(Vec::new()));
    let (seen, mut statuses) = (tries.clone(), statuses.iter().cycle());
    world.serve("payments", move |tried| {
        seen.borrow_mut().push(tried.clone());
        statuses.next().filter(|&&status| status > 0).map(|&status| Response::new(status, "5"))
    });
    tries
}

#[test]
fn a_call_is_tried_under_one_key_until_it_is_answered_and_its_task_runs_once() {
    let world = world();
    let (ann, tries) = (world.player("ann"), serve(&world, &[0, 503, 429, 200]));
    for receipt in ["first", "second"] {
        ann.call(buy(Ref::named(receipt))).unwrap();
        world.advance(60 * MINUTE);
    }
    assert_eq!(ann.call(standing()), Ok((10, 0)));
    let mut keys = Vec::from_iter(tries.borrow().iter().map(|it| it.idempotency_key.clone()));
    keys.dedup();
    assert_eq!((tries.borrow().len(), keys.len()), (8, 2));
    assert_eq!(tries.borrow()[0].request.path, ["charge", "first"]);
    assert_eq!(world.traces_of("charge"), [""; 0]);
}

#[test]
fn a_refusal_is_an_answer_and_a_service_that_stays_down_is_given_up() {
    let world = world();
    let (ann, lost, declined) = (world.player("ann"), Ref::named("lost"), Ref::named("declined"));
    ann.call(buy(lost.clone())).unwrap();
    world.advance(9 * MINUTE);
    assert_eq!(world.read(&lost), Purchase::Pending);
    world.advance(2 * MINUTE);
    assert!(matches!(world.read(lost), Purchase::Unknown(why) if why.contains("connection was lost")));

    let tries = serve(&world, &[402]);
    ann.call(buy(declined.clone())).unwrap();
    world.advance(MINUTE);
    assert_eq!((world.read(declined), tries.borrow().len()), (Purchase::Declined(402), 1));
}

#[test]
fn an_answer_that_is_too_large_or_a_redirect_leaves_the_outcome_unknown_as_on_a_node() {
    for (status, bytes, is_unknown) in [(402, 128 << 10, false), (402, 129 << 10, true), (302, 0, true)] {
        let (world, receipt) = (world(), Ref::named("first"));
        world.serve("payments", move |_| Some(Response::new(status, vec![b'5'; bytes])));
        world.player("ann").call(buy(receipt.clone())).unwrap();
        world.advance(MINUTE);
        assert_eq!(matches!(world.read(receipt), Purchase::Unknown(_)), is_unknown, "{status}, {bytes}");
    }
}

#[test]
fn a_task_that_is_rejected_calls_nobody_and_nor_does_a_request_that_could_not_be_sent() {
    let world = world();
    let tries = serve(&world, &[200]);
    let good = || Request::get("payments", "/a");
    for (request, code) in [
        (good(), "rejected"),
        (Request::get("other", "/"), "forbidden"),
        (good().segment(".."), "bad_arguments"),
        (good().segment(".\t."), "bad_arguments"),
        (good().header("x", "a\r\nb: c"), "bad_arguments"),
        (good().header("Host", "other"), "bad_arguments"),
        (good().body("text/plain", vec![0; 70_000]), "too_large"),
        (good().segment("%".repeat(22_000)), "too_large"),
        (good().query("q", "%".repeat(22_000)), "too_large"),
        (good().segment("%".repeat(21_000)), "rejected"),
    ] {
        let call = |tx: &mut Tx| tx.call(request, deliver(Ref::named(1))).and(Err::<(), _>(reject!("no")));
        assert_eq!(world.run(call).unwrap_err().code, code);
    }
    world.advance(MINUTE);
    assert!(tries.borrow().is_empty());
}

#[test]
fn no_client_can_forge_an_answer() {
    let world = World::new(Game::new().task(deliver));
    assert_eq!(world.player("ann").call(deliver(Ref::named(1))).unwrap_err().code, "forbidden");
    for task in ["$claim_call", "$report_call"] {
        assert_eq!(world.operator("calls").call_by_name::<()>(task, &()).unwrap_err().code, "forbidden");
    }
}

#[test]
fn a_call_waits_while_the_build_does_not_list_its_service() {
    let world = world();
    let (ann, tries) = (world.player("ann"), serve(&world, &[200]));
    ann.call(buy(Ref::named(1))).unwrap();
    world.deploy(Game::new());
    world.advance(60 * MINUTE);
    assert_eq!((&*world.take_unheard()[0].rejection.code, tries.borrow().len()), ("outdated", 0));
    world.deploy(unzoned_shop::game(Service::at("https://payments.invalid")));
    world.settle();
    assert_eq!(ann.call(standing()), Ok((5, 0)));
}

#[test]
fn a_call_is_tried_once_more_after_an_outage_that_outlasts_its_patience() {
    for (statuses, is_delivered) in [(&[200], true), (&[503], false)] {
        let world = world();
        world.player("ann").call(buy(Ref::named(1))).unwrap();
        world.advance(MINUTE);
        let tries = serve(&world, statuses);
        world.outage(60 * MINUTE);
        world.advance(60 * MINUTE);
        let purchase: Purchase = world.read(Ref::named(1));
        assert_eq!((purchase == Purchase::Delivered, tries.borrow().len()), (is_delivered, 1));
        assert_ne!(purchase, Purchase::Pending);
    }
}

#[test]
fn a_call_that_fails_for_lack_of_room_leaves_nothing_though_its_task_commits() {
    #[task]
    fn buy_late(tx: &mut Tx, touched: u32) -> Result<bool> {
        let others = Vec::from_iter((0..touched).map(Ref::<Purchase>::named));
        tx.prefetch(others.iter().map(Ref::for_write))?;
        Ok(tx.call(Request::post("payments", "/charge"), deliver(Ref::named(1))).is_ok())
    }
    let game = || unzoned_shop::game(Service::at("https://payments.invalid")).task(buy_late);
    let calls = Vec::from_iter((1000..1024).map(|touched| {
        let world = World::new(game());
        let has_called = world.player("ann").call(buy_late(touched)).unwrap();
        assert_eq!(world.traces_of("charge").len(), usize::from(has_called), "{touched}");
        has_called
    }));
    assert!(calls.contains(&true) && calls.contains(&false));
}
