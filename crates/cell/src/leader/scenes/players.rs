//! What a leader runs for a player besides tasks: hooks, and the rules for watching.

use std::sync::Arc;

use unzoned_api::host::{Access, Logic};
use unzoned_api::{Handlers, Key, code, reject};

use super::{GATEWAY, lead, mail_of, turn};
use crate::Event;
use crate::leader::testing::{A, B, Bench, x};
use crate::request::{Connection, Identity, Outcome, Request, TaskRef, Work};
use crate::state::session::{Presence, Session};
use crate::wire::errand::Errand;

const SESSION: &str = "$s/~0.1";

/// That of an account whose home is [`A`].
fn list() -> Key {
    let layout = Bench::new(A).cx.layout;
    (0..100).map(|it| Key::new("@account", &it.to_string())).find(|key| layout.home(key) == A).unwrap()
}

fn identity() -> Identity {
    Identity { account: list().name().into(), operator: false }
}

fn serve(bench: &mut Bench, game: &Arc<dyn Logic>, work: Work) {
    let request =
        Request { connection: Connection { gateway: GATEWAY, number: 2 }, ticket: 1, born_us: 0, work };
    lead(bench, game, 1, |leader| leader.0.enqueue(Errand::Request(request), 0));
}

#[test]
fn a_session_is_listed_and_unlisted_though_the_games_hooks_reject() {
    let game = Handlers::new().track_accounts().on_resume(|_, _| Err(reject!("no")));
    let game: Arc<dyn Logic> = Arc::new(game.on_leave(|_, _, _| Err(reject!("no"))));
    let (mut bench, list) = (Bench::new(A), list());
    let mut stored = Session::new(identity(), Connection { gateway: GATEWAY, number: 1 }, 0, 1);
    stored.presence = Presence::Dropped;
    bench.objects.write(bench.cx.now.time, SESSION.into(), Some(stored.to_value()));
    bench.objects.note_absent(bench.cx.now.time, &list);
    let resume = Work::Resume { identity: identity(), session: SESSION.into(), number: 1 };
    let is_listed = [resume, Work::Logout { session: SESSION.into(), epoch: stored.epoch + 1 }].map(|work| {
        serve(&mut bench, &game, work);
        bench.objects.get(&list, Access::Read).unwrap().is_some()
    });
    assert_eq!((is_listed, bench.cx.counters.get(Event::HooksFailed)), ([true, false], 2));
}

#[test]
fn a_session_whose_login_is_put_off_is_given_up_after_two_seconds_however_often_it_is_tried() {
    let game = Handlers::new().on_login(|_, _| Err(reject!(code = code::OUTDATED, "not in this build")));
    let (mut bench, game): (_, Arc<dyn Logic>) = (Bench::new(A), Arc::new(game));
    let (key, connection) = (Key::from(SESSION), Connection { gateway: GATEWAY, number: 2 });
    let mut stored = Session::new(identity(), connection, 60_000, 15_000);
    stored.presence = Presence::Arriving;
    bench.objects.write(bench.cx.now.time, key.clone(), Some(stored.to_value()));
    let is_kept = [60_000, 61_000, 62_000].map(|now_ms| {
        bench.cx.now.wall_us = now_ms * 1000;
        serve(&mut bench, &game, Work::Resume { identity: identity(), session: key.clone(), number: 0 });
        lead(&mut bench, &game, 1, |leader| {
            turn(leader);
            leader.0.ring(true);
        });
        bench.objects.get(&key, Access::Read).unwrap().is_some()
    });
    assert_eq!(is_kept, [true, true, false]);
}

#[test]
fn a_connection_whose_resume_was_lost_is_not_served_though_another_has_been_given_its_epoch() {
    let (mut bench, game): (_, Arc<dyn Logic>) = (Bench::new(A), Arc::new(Handlers::new()));
    let mut stored = Session::new(identity(), Connection { gateway: GATEWAY, number: 1 }, 0, 1);
    stored.resume(Connection { gateway: GATEWAY, number: 3 }, 1);
    stored.finish(&Ok("the other's reply".into()));
    bench.objects.write(bench.cx.now.time, SESSION.into(), Some(stored.to_value()));
    let (epoch, mut outcomes) = (stored.epoch, Vec::new());
    let tasks = [TaskRef { seq: 1, name: "buy", args: b"", id: None }.into()].into();
    serve(&mut bench, &game, Work::Tasks { session: SESSION.into(), epoch, ack: 0, tasks, spared: 0 });
    serve(&mut bench, &game, Work::Logout { session: SESSION.into(), epoch });
    lead(&mut bench, &game, 1, |leader| drop(mail_of(leader, &mut outcomes)));
    assert!(matches!(outcomes[..], [Outcome::Superseded { .. }, Outcome::Superseded { .. }]), "{outcomes:?}");
}

#[test]
fn a_cell_that_is_asked_for_its_own_verdict_gives_it_though_the_session_is_elsewhere() {
    let (mut bench, game): (_, Arc<dyn Logic>) = (Bench::new(B), Arc::new(Handlers::new()));
    serve(
        &mut bench,
        &game,
        Work::WatchHere { session: SESSION.into(), key: x(), identity: identity().into() },
    );
    assert_eq!([Event::WatchersJudged, Event::RequestsForwarded].map(|it| bench.cx.counters.get(it)), [1, 0]);
}
