//! Who gets a place in a cell that is full, and for how long.

use crate::leader::run::mint::Mint;
use crate::leader::scheduler::{Dispatch, Scheduler};
use crate::wire::errand::Errand;
use std::sync::Arc;
use unzoned_api::Key;
use unzoned_api::host::Access;
use unzoned_api::host::{Call, Effects, Host, TIMER_KIND, Timer, Value};

use crate::leader::testing::{A, Bench, Game, clock, work_for, x};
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

/// Each waits for the disk, and so keeps its place.
fn watch(number: u64, born_us: u64) -> Request {
    let connection = Connection { gateway: GatewayId { node: NodeId(1), shard: 0 }, number };
    let work = Work::Watch { session: Key::new(SESSION_KIND, &format!("~0.{number}")), key: x() };
    Request { connection, ticket: 1, born_us, work }
}

#[test]
fn the_oldest_watch_gets_the_next_free_place_and_watches_leave_one_for_other_work() {
    let Bench { cx, objects, peers } = &mut Bench::new(A);
    cx.config.max_waiting = 1;
    let jobs = &mut Scheduler::new(cx, &objects.draft, Arc::new(unzoned_api::Handlers::new()), 1);
    let (placement, broker) = (&mut Default::default(), &mut Default::default());
    let mut dispatch = Dispatch { cx, objects, peers, placement, broker, jobs };
    let mut requests = crate::request::Requests::new(GatewayId { node: NodeId(1), shard: 0 });
    [(1, 9), (2, 5), (3, 2), (2, 5), (4, 7)]
        .into_iter()
        .for_each(|(number, age)| requests.push(&watch(number, age)));
    dispatch.handle_requests(requests);
    let served = std::iter::from_fn(|| {
        (0..3).for_each(|_| dispatch.work());
        assert!(
            dispatch.jobs.waiting.len() <= 1 && !dispatch.jobs.refuses(dispatch.cx, &dispatch.objects.draft)
        );
        let (id, _) = dispatch.jobs.waiting.iter().next()?;
        Some(dispatch.unpark(id).age.born_us)
    });
    assert_eq!(Vec::from_iter(served), [2, 5, 7, 9]);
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
