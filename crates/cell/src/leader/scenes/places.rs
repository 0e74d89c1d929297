//! Who gets a place in a cell that is full, and for how long.

use crate::leader::run::mint::Mint;
use crate::leader::scheduler::{Dispatch, Scheduler};
use crate::wire::errand::Errand;
use std::sync::Arc;
use unzoned_api::Key;
use unzoned_api::host::Access;
use unzoned_api::host::{Call, Effects, Host, TIMER_KIND, Timer, Value};

use crate::leader::testing::{A, B, Bench, Game, clock, work_for, x};
use crate::request::{Connection, Identity, Request, SESSION_KIND, Work};
use crate::state::books::{Alarm, Note, Op};
use crate::state::session::Session;
use crate::{Event, GatewayId, NodeId};

#[test]
fn a_recovered_cell_mints_other_names_than_a_lost_leader_that_began_at_the_same_index() {
    let Bench { mut objects, .. } = Bench::new(A);
    let names = [0, 7, 8].map(|era| {
        objects.draft.record(Op::Note(Note::Release(crate::Era(era))));
        Mint::new(40).key(objects.draft.books(), "sword")
    });
    assert_eq!(std::collections::BTreeSet::from(names).len(), 3);
}

#[test]
fn another_cells_alarm_has_a_place_in_a_cell_that_is_full_of_watches() {
    let Bench { mut cx, objects, .. } = Bench::new(A);
    cx.config.max_waiting = 0;
    let jobs = Scheduler::new(&cx, &objects.draft, Arc::new(unzoned_api::Handlers::new()), 1);
    let connection = Connection { gateway: GatewayId { node: NodeId(1), shard: 0 }, number: 1 };
    let watch = Request { connection, ticket: 1, born_us: 0, work: Work::Watch { session: x(), key: x() } };
    let alarm = Errand::Alarm { alarm: Alarm { due_ms: 0, key: x() }, set_by: B, is_early: false };
    assert_eq!(
        [Errand::Request(watch), alarm].map(|it| jobs.refuses(&cx, &objects.draft, &it)),
        [true, false]
    );
}

#[test]
fn the_oldest_watch_that_a_full_cell_has_refused_gets_the_next_free_place() {
    let Bench { cx, objects, peers } = &mut Bench::owner("no session");
    cx.config.max_waiting = 1;
    let jobs = &mut Scheduler::new(cx, &objects.draft, Arc::new(unzoned_api::Handlers::new()), 1);
    let (placement, broker) = (&mut Default::default(), &mut Default::default());
    let mut dispatch = Dispatch { cx, objects, peers, placement, broker, jobs };
    for (number, born_us) in [(1, 10_000_000), (2, 5_000_000), (3, 2_000_000), (4, 7_000_000)] {
        let connection = Connection { gateway: GatewayId { node: NodeId(1), shard: 0 }, number };
        let ask = Request { connection, ticket: 1, born_us, work: Work::Watch { session: x(), key: x() } };
        dispatch.admit(crate::wire::mail::Forward { errand: Errand::Request(ask), born_us, forwards: 0 });
    }
    dispatch.work();
    assert_eq!(Vec::from_iter(jobs.fresh.iter().map(|job| job.age.born_us)), [2_000_000]);
}

#[test]
fn an_old_watch_is_kept_for_the_next_place_also_if_the_cell_has_filled_up_since_it_came() {
    let Bench { cx, objects, peers } = &mut Bench::new(A);
    cx.config.max_waiting = 1;
    let jobs = &mut Scheduler::new(cx, &objects.draft, Arc::new(unzoned_api::Handlers::new()), 1);
    let (placement, broker) = (&mut Default::default(), &mut Default::default());
    let mut dispatch = Dispatch { cx, objects, peers, placement, broker, jobs };
    let gateway = GatewayId { node: NodeId(1), shard: 0 };
    let mut requests = crate::request::Requests::new(gateway);
    for number in [1, 2] {
        // It waits for the disk.
        let work = Work::Watch { session: Key::new(SESSION_KIND, "~0.1"), key: x() };
        requests.push(&Request {
            connection: Connection { gateway, number },
            ticket: 1,
            born_us: number,
            work,
        });
    }
    dispatch.handle_requests(requests);
    dispatch.work();
    assert_eq!(jobs.standby.peek().map(|ask| ask.born_us), Some(2));
}

#[test]
fn a_slow_attempt_uses_up_none_of_the_time_that_its_job_may_wait() {
    let Bench { cx, objects, peers } = &mut Bench::new(A);
    cx.work_clock = clock;
    let (key, (name, args, caller)) = (Key::new(TIMER_KIND, "~0.1"), Default::default());
    let timer = Timer { name, args, caller, due_ms: 0, period_ms: None, skips: false, unrun: Vec::new() };
    objects.write(cx.now.time, key.clone(), Some(timer.to_value()));
    let slow = Game(|_: &Call, host: &mut dyn Host| {
        work_for(6000);
        drop(host.get(&x(), Access::Write));
        Ok(Effects::default())
    });
    let jobs = &mut Scheduler::new(cx, &objects.draft, Arc::new(slow), 1);
    let (placement, broker) = (&mut Default::default(), &mut Default::default());
    let mut dispatch = Dispatch { cx, objects, peers, placement, broker, jobs };
    dispatch.enqueue(Errand::Alarm { alarm: Alarm { due_ms: 0, key }, set_by: A, is_early: false }, 0);
    dispatch.work();
    dispatch.cx.now.time = clock();
    dispatch.sweep();
    assert_eq!((jobs.waiting.len(), jobs.waiting.stalled()), (1, 0));
}

/// They may be two megabytes, and a player may start 500 watches a second. Here they cannot be read at all.
#[test]
fn a_watch_is_judged_without_reading_its_sessions_answers() {
    let Bench { cx, objects, peers } = &mut Bench::new(A);
    let connection = Connection { gateway: GatewayId { node: NodeId(1), shard: 0 }, number: 1 };
    let mut session = Session::new(Identity { account: "7".into(), operator: false }, connection, 0, 1);
    session.finish(&Ok(vec![0; 1000].into()));
    let (key, cut) = (Key::new(SESSION_KIND, "~0.1"), session.to_value().bytes().slice(..500));
    objects.write(cx.now.time, key.clone(), Some(Value::new(cut)));

    let jobs = &mut Scheduler::new(cx, &objects.draft, Arc::new(unzoned_api::Handlers::new()), 1);
    let (placement, broker) = (&mut Default::default(), &mut Default::default());
    let mut dispatch = Dispatch { cx, objects, peers, placement, broker, jobs };
    let work = Work::Watch { session: key, key: x() };
    dispatch.enqueue(Errand::Request(Request { connection, ticket: 1, born_us: 0, work }), 0);
    dispatch.work();
    assert_eq!(cx.counters.get(Event::WatchersJudged), 1);
}
