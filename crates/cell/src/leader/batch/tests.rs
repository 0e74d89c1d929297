use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use unzoned_api::Key;
use unzoned_api::host::{Access, Call, Effects, Host, Logic, Rejection, Value};

use crate::leader::Stopwatch;
use crate::leader::scheduler::Dispatch;
use crate::leader::scheduler::Scheduler;
use crate::leader::testing::{A, Bench, Game, OneThread, clock, work_for};
use crate::packet::Body;
use crate::request::{Connection, Header, Identity, Outcome, Requests, TaskRef};
use crate::state::session::Session;
use crate::{Event, GatewayId, NodeId, Workers};

const GATEWAY: GatewayId = GatewayId { node: NodeId(1), shard: 0 };

fn counter(number: u8) -> Key {
    Key::new("counter", &format!("~0.{number}"))
}

/// A task sets its second counter to one more than its first, and replies with that.
fn count(call: &Call<'_>, host: &mut dyn Host) -> Result<Effects, Rejection> {
    let [from, to] = [0, 1].map(|at| counter(call.args[at]));
    let read = host.get(&from, Access::Read).unwrap().unwrap();
    host.get(&to, Access::Write).unwrap();
    let reply = bytes::Bytes::from(vec![read.bytes()[0].wrapping_add(1)]);
    let value = Value::new([&reply, &read.bytes()[1..]].concat().into());
    Ok(Effects { writes: vec![(to, Some(value))], reply, alarms: Vec::new() })
}

struct RealThreads(Arc<dyn Logic>);

impl Workers for RealThreads {
    fn threads(&self) -> usize {
        4
    }

    fn run(&self, threads: usize, _: bool, work: &(dyn Fn(&dyn Logic) + Sync)) {
        std::thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(|| work(&*self.0))));
    }
}

/// Each task is its session, its number there, and its counters. Returns the replies by session and number, and how many
/// tasks finished in a batch.
fn play(tasks: &[(u64, u64, [u8; 2])]) -> (Vec<u8>, u64) {
    replies_of(run_on(Arc::new(Game(count)), |_| vec![0], tasks))
}

/// Runs the tasks on counters that begin with these values, and commits nothing.
fn run_on(game: Arc<dyn Logic>, value_of: impl Fn(u8) -> Vec<u8>, tasks: &[(u64, u64, [u8; 2])]) -> Bench {
    let (mut bench, requests) = bench_for(&game, value_of, tasks);
    let Bench { cx, objects, peers } = &mut bench;
    let jobs = &mut Scheduler::new(cx, &objects.draft, game, 1);
    let (placement, broker) = (&mut Default::default(), &mut Default::default());
    let mut dispatch = Dispatch { cx, objects, peers, placement, broker, jobs };
    dispatch.handle_requests(requests);
    while dispatch.jobs.has_work(&dispatch.objects.draft) {
        dispatch.work();
    }
    bench
}

fn bench_for(
    game: &Arc<dyn Logic>,
    value_of: impl Fn(u8) -> Vec<u8>,
    tasks: &[(u64, u64, [u8; 2])],
) -> (Bench, Requests) {
    let (mut bench, mut requests) = (Bench::new(A), Requests::new(GATEWAY));
    let Bench { cx, objects, .. } = &mut bench;
    cx.workers = Some(Box::new(RealThreads(game.clone())));
    cx.config.thread_work = Duration::ZERO;
    for &(connection, seq, ref args) in tasks {
        let (session, identity) =
            (&format!("$s/~0.{connection}"), Identity { account: "7".into(), operator: false });
        let value =
            Session::new(identity, Connection { gateway: GATEWAY, number: connection }, 0, 1).to_value();
        objects.write(cx.now.time, session[..].into(), Some(value));
        args.iter()
            .for_each(|&it| objects.write(cx.now.time, counter(it), Some(Value::new(value_of(it).into()))));
        let header = Header { connection, ticket: 1, born_us: seq, session, epoch: 1, ack: 0 };
        requests.push_tasks(header, [TaskRef { seq, name: "count", args, id: None }]);
    }
    bench.commit();
    (bench, requests)
}

fn replies_of(mut bench: Bench) -> (Vec<u8>, u64) {
    bench.commit();
    bench.peers.send(&mut bench.cx, Default::default(), Default::default());
    let mut replies = Vec::new();
    for packet in &bench.cx.output.packets {
        let Body::Gateway { responses, .. } = &packet.body else { continue };
        for response in responses.owned() {
            let Outcome::Finished { seq, answer } = response.outcome else { panic!("{response:?}") };
            replies.push((response.connection, seq, answer.unwrap()[0]));
        }
    }
    replies.sort();
    (replies.iter().map(|it| it.2).collect(), bench.cx.counters.get(Event::TasksInParallel))
}

#[test]
fn requests_that_share_only_what_they_read_all_count() {
    let tasks = Vec::from_iter((1..=200).map(|n| (n.into(), 1, [0, n])));
    assert_eq!(play(&tasks), (vec![1; 200], 200));
}

#[test]
fn large_objects_with_small_changes_do_not_fill_a_batch() {
    let tasks = Vec::from_iter((1..=200).map(|n| (n.into(), 1, [0, n])));
    assert_eq!(replies_of(run_on(Arc::new(Game(count)), |_| vec![0; 48 << 10], &tasks)), (vec![1; 200], 200));
}

#[test]
fn a_batch_that_changes_large_objects_a_little_and_then_replaces_them_makes_no_long_entry() {
    let touch_and_replace = |n: u8| [(2 * u64::from(n), 1, [n, n]), (2 * u64::from(n) + 1, 1, [0, n])];
    let tasks = Vec::from_iter((1..=250).flat_map(touch_and_replace));
    let mut draft = run_on(Arc::new(Game(count)), |n| vec![n; 100 << 10], &tasks).objects.draft;
    draft.seal();
    let entries = std::iter::from_fn(|| draft.poll_entry(Default::default()));
    let longest = entries.map(|(_, entry)| entry.len()).max().unwrap();
    assert!(longest < 10 << 20, "an entry has {longest} bytes");
}

#[test]
fn no_write_to_one_object_is_lost() {
    let (mut replies, in_batches) = play(&Vec::from_iter((1..=200).map(|n| (n, 1, [0, 0]))));
    replies.sort();
    assert_eq!((replies, in_batches), (Vec::from_iter(1..=200), 200));
}

#[test]
fn a_request_runs_again_if_an_earlier_one_has_written_what_it_only_read() {
    assert_eq!(play(&[(1, 1, [0, 1]), (2, 1, [1, 0])]), (vec![1, 2], 2));
}

#[test]
fn a_request_that_has_read_an_old_value_counts_as_the_first_if_nobody_has_used_what_it_wrote() {
    assert_eq!(play(&[(1, 1, [0, 1]), (2, 1, [1, 2]), (3, 1, [2, 2])]), (vec![1, 1, 2], 3));
}

#[test]
fn a_sessions_requests_in_one_batch_run_once_each_and_in_order() {
    assert_eq!(
        play(&[(1, 2, [0, 0]), (1, 1, [0, 0]), (1, 1, [0, 0]), (1, 3, [0, 0])]),
        (vec![1, 1, 2, 3], 3)
    );
}

#[test]
fn a_task_that_has_drawn_and_is_overtaken_runs_again_though_the_batch_is_out_of_time() {
    let left_by_a_batch = |draws: bool| {
        let game: Arc<dyn Logic> = Arc::new(Game(move |call: &Call, host: &mut dyn Host| {
            _ = draws.then(|| call.seed.draw());
            // Only the runs in a turn are slow.
            let is_again = host.get(&counter(0), Access::Write).unwrap().unwrap().bytes()[0] > 0;
            work_for(if is_again { 20 } else { 0 });
            count(call, host)
        }));
        let tasks = Vec::from_iter((1..=5).map(|n| (n, 1, [0, 0])));
        let (mut bench, requests) = bench_for(&game, |_| vec![0], &tasks);
        (bench.cx.stopwatch, bench.cx.work_clock) = (Stopwatch::new(clock), clock);
        bench.cx.workers = Some(Box::new(OneThread(game.clone())));
        let Bench { cx, objects, peers } = &mut bench;
        let jobs = &mut Scheduler::new(cx, &objects.draft, game, 1);
        let (placement, broker) = (&mut Default::default(), &mut Default::default());
        let mut dispatch = Dispatch { cx, objects, peers, placement, broker, jobs };
        dispatch.handle_requests(requests);
        dispatch.run_batch(true);
        dispatch.jobs.arrivals.count(usize::MAX)
    };
    assert_eq!([false, true].map(left_by_a_batch), [3, 0]);
}

/// Each task mints a name before it counts. Returns the names of those that have run twice.
fn names_of_second_runs(counter_bytes: usize, tasks: &[(u64, u64, [u8; 2])]) -> Vec<[Key; 2]> {
    let names = Arc::new(parking_lot::Mutex::new(BTreeMap::<_, Vec<_>>::new()));
    let noted = names.clone();
    let game = Game(move |call: &Call, host: &mut dyn Host| {
        noted.lock().entry(call.args.to_vec()).or_default().push(host.mint("room"));
        count(call, host)
    });
    run_on(Arc::new(game), |n| vec![n; counter_bytes], tasks);
    std::mem::take(&mut *names.lock()).into_values().filter_map(|it| it.try_into().ok()).collect()
}

#[test]
fn a_task_that_runs_again_in_its_turn_gets_the_same_minted_names() {
    let [[first, second]] = &names_of_second_runs(1, &[(1, 1, [0, 1]), (2, 1, [1, 0])])[..] else {
        panic!("the task has not been overtaken")
    };
    assert_eq!(first, second);
}

#[test]
fn a_task_that_a_full_batch_has_left_gets_the_same_minted_names() {
    let names = names_of_second_runs(1 << 20, &Vec::from_iter((1..=10).map(|n| (n.into(), 1, [0, n]))));
    assert!(!names.is_empty() && names.iter().all(|[first, second]| first == second), "{names:?}");
}
