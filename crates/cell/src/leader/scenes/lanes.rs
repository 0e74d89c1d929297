//! Tasks that mint names, set timers or have ids, in lanes that do not take their turns in order.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use unzoned_api::Key;
use unzoned_api::host::{
    Access, Call, Effects, Host, Logic, Rejection, TIMER_KIND, Timer, USAGE_KIND, Value, key_of_id,
};

use super::{GATEWAY, lead, mail_of};
use crate::leader::run::mint::Mint;
use crate::leader::testing::{A, Bench, Game, x};
use crate::request::{Connection, Header, Identity, Outcome, Requests, TaskRef};
use crate::state::books::Books;
use crate::state::session::Session;
use crate::{Event, Workers};

/// [`x`] holds the name of the last thing that was made.
fn play(call: &Call, host: &mut dyn Host) -> Result<Effects, Rejection> {
    let text = |value: Value| String::from_utf8(value.bytes().to_vec()).unwrap();
    let value = |text: &str| Some(Value::new(text.to_owned().into()));
    let mut get = |key: &Key, access| host.get(key, access).ok().flatten();
    let mut effects = Effects { reply: "done".into(), ..Effects::default() };
    match call.name {
        "link" => {
            let last = Key::from(&*text(get(&x(), Access::Write).unwrap()));
            let chain = get(&last, Access::Read).map_or(String::new(), text) + "o";
            let node = host.mint("node");
            (effects.reply, effects.writes) =
                (chain.clone().into(), vec![(x(), value(node.as_str())), (node, value(&chain))]);
        }
        "set" => {
            get(&x(), Access::Write);
            let (key, due_ms, (name, args, unrun)) = (host.mint(TIMER_KIND), 9_000_000, Default::default());
            let timer = Timer {
                name,
                args,
                caller: call.caller.into(),
                due_ms,
                period_ms: None,
                skips: false,
                unrun,
            };
            effects.writes = vec![(x(), value(key.as_str())), (key.clone(), Some(timer.to_value()))];
            effects.alarms = vec![(key, due_ms)];
        }
        "cancel" => {
            let timer = Key::from(&*text(get(&x(), Access::Write).unwrap()));
            effects.writes = Vec::from_iter(get(&timer, Access::Write).map(|_| (timer, None)));
            effects.writes.push((x(), value("x/~0.1")));
        }
        "make" => {
            get(&x(), Access::Read);
            effects.writes = vec![(host.mint("node"), value("made"))];
        }
        "guess" => {
            let guessed = get(&std::str::from_utf8(call.args).unwrap().into(), Access::Read);
            get(&x(), Access::Write);
            (effects.reply, effects.writes) =
                (guessed.map_or("absent".into(), text).into(), vec![(x(), value("guessed"))]);
        }
        _ => {}
    }
    Ok(effects)
}

/// All other lanes have their turns while the first is in its first handler.
struct FirstIsSlow;

impl Workers for FirstIsSlow {
    fn threads(&self) -> usize {
        2
    }

    fn run(&self, _: usize, _: bool, work: &(dyn Fn(&dyn Logic) + Sync)) {
        let is_first = AtomicBool::new(true);
        work(&Game(|call: &Call, host: &mut dyn Host| {
            if is_first.swap(false, Relaxed) {
                work(&Game(play));
            }
            play(call, host)
        }));
    }
}

fn bench() -> Bench {
    let mut bench = Bench::owner("x/~0.1");
    (bench.cx.config.thread_work, bench.cx.config.lane_tasks) = (Duration::ZERO, 0);
    bench.cx.workers = Some(Box::new(FirstIsSlow));
    bench.objects.note_absent(bench.cx.now.time, &usage());
    bench
}

/// One whose quota and id are both at home in the bench's cell.
fn account() -> String {
    let books = Books::new(A, 3);
    let is_here = |it: &String| {
        books.is_home(&Key::new(USAGE_KIND, it)) && books.is_home(&key_of_id(it, false, "once"))
    };
    (0..).map(|number| number.to_string()).find(is_here).unwrap()
}

fn usage() -> Key {
    Key::new(USAGE_KIND, &account())
}

/// Each task has a lane and a session of its own, all of one account. Returns the replies in the order of the turns.
fn one_batch(bench: &mut Bench, tasks: &[(&str, &str, Option<&str>)]) -> Vec<String> {
    let (mut requests, mut outcomes) = (Requests::new(GATEWAY), Vec::new());
    for (connection, &(name, args, id)) in (1..).zip(tasks) {
        let (session, identity) =
            (&format!("$s/~0.{connection}"), Identity { account: account().into(), operator: false });
        let stored = Session::new(identity, Connection { gateway: GATEWAY, number: connection }, 0, 1);
        bench.objects.write(bench.cx.now.time, session[..].into(), Some(stored.to_value()));
        let header = Header { connection, ticket: 1, born_us: connection, session, epoch: 1, ack: 0 };
        requests.push_tasks(header, [TaskRef { seq: 1, name, args: args.as_bytes(), id }]);
    }
    lead(bench, &(Arc::new(Game(play)) as Arc<dyn Logic>), 1, |leader| {
        leader.0.handle_requests(requests);
        mail_of(leader, &mut outcomes);
    });
    assert_eq!(bench.cx.counters.get(Event::AttemptsAbandoned), 0);
    assert_eq!(bench.cx.counters.get(Event::TasksInParallel), bench.cx.counters.get(Event::TasksCommitted));
    let reply = |outcome| match outcome {
        Outcome::Finished { answer: Ok(reply), .. } => String::from_utf8(reply.to_vec()).unwrap(),
        other => panic!("{other:?}"),
    };
    outcomes.into_iter().map(reply).collect()
}

#[test]
fn a_task_uses_what_another_lane_has_just_made() {
    let lengths =
        one_batch(&mut bench(), &[("link", "", None); 4]).into_iter().map(|chain| chain.matches('o').count());
    assert_eq!(Vec::from_iter(lengths), [1, 2, 3, 4]);
}

#[test]
fn a_timer_that_is_set_and_cancelled_in_one_batch_leaves_no_alarm_and_uses_no_quota() {
    let mut bench = bench();
    one_batch(&mut bench, &[("cancel", "", None), ("set", "", None)]);
    assert_eq!(bench.objects.draft.books().alarms().len(), 0);
    assert!(matches!(bench.objects.get(&usage(), Access::Read), Some(None)));
}

#[test]
fn a_timer_that_is_set_in_a_lane_has_its_alarm() {
    let mut bench = bench();
    one_batch(&mut bench, &[("set", "", None), ("cancel", "", None), ("set", "", None)]);
    assert_eq!(bench.objects.draft.books().alarms().len(), 2);
}

#[test]
fn two_lanes_that_have_the_same_id_commit_it_once() {
    let mut bench = bench();
    bench.objects.note_absent(bench.cx.now.time, &key_of_id(&account(), false, "once"));
    let replies = one_batch(&mut bench, &[("link", "", Some("once")); 2]);
    assert_eq!(replies[0], replies[1]);
    assert_eq!([Event::TasksCommitted, Event::IdsRepeated].map(|it| bench.cx.counters.get(it)), [1, 1]);
}

#[test]
fn a_task_that_has_guessed_a_name_notices_that_another_lane_has_minted_it() {
    let mut bench = bench();
    let (draft, now) = (&bench.objects.draft, bench.cx.now.time);
    let guessed = Mint::new(bench.cx.layout.mark() + draft.index() - 1).key(draft.books(), "node");
    bench.objects.note_absent(now, &guessed);
    assert_eq!(
        one_batch(&mut bench, &[("guess", guessed.as_str(), None), ("make", "", None)]),
        ["done", "made"]
    );
}
