use std::sync::Arc;
use std::time::Duration;

use unzoned_api::Key;
use unzoned_api::host::{Access, Call, Effects, Host, Logic, Patience, Rejection, Value};

use crate::leader::scheduler::Dispatch;
use crate::leader::scheduler::Scheduler;
use crate::leader::testing::{A, Bench};
use crate::packet::Body;
use crate::request::{Connection, Header, Identity, Outcome, Requests, TaskRef};
use crate::state::session::Session;
use crate::{Event, GatewayId, NodeId, Workers};

const GATEWAY: GatewayId = GatewayId { node: NodeId(1), shard: 0 };

fn counter(number: u8) -> Key {
    Key::new("counter", &format!("~0.{number}"))
}

/// A task sets its second counter to one more than its first, and replies with that.
#[derive(Clone)]
struct Counters;

impl Logic for Counters {
    fn run(&self, call: &Call<'_>, host: &mut dyn Host) -> Result<Effects, Rejection> {
        let [from, to] = [0, 1].map(|at| counter(call.args[at]));
        let read = host.get(&from, Access::Read).unwrap().unwrap();
        host.get(&to, Access::Write).unwrap();
        let reply = bytes::Bytes::from(vec![read.bytes()[0].wrapping_add(1)]);
        Ok(Effects {
            writes: vec![(to, Some(Value::new([&reply, &read.bytes()[1..]].concat().into())))],
            reply,
            alarms: Vec::new(),
        })
    }

    fn references(&self, _: &str, _: &[u8]) -> Vec<Key> {
        Vec::new()
    }

    fn has_task(&self, _: &str) -> bool {
        true
    }

    fn patience(&self) -> Option<Patience> {
        None
    }
}

impl Workers for Counters {
    fn threads(&self) -> usize {
        4
    }

    fn run(&self, threads: usize, _: bool, work: &(dyn Fn(&dyn Logic) + Sync)) {
        std::thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(|| work(self))));
    }
}

/// Each task is its session, its number there, and its counters. Returns the replies by session and number, and how many
/// tasks finished in a batch.
fn play(tasks: &[(u64, u64, [u8; 2])]) -> (Vec<u8>, u64) {
    play_with(1, tasks)
}

fn play_with(counter_bytes: usize, tasks: &[(u64, u64, [u8; 2])]) -> (Vec<u8>, u64) {
    replies_of(run_on(|_| vec![0; counter_bytes], tasks))
}

/// Runs the tasks on counters that begin with these values, and commits nothing.
fn run_on(value_of: impl Fn(u8) -> Vec<u8>, tasks: &[(u64, u64, [u8; 2])]) -> Bench {
    run_with(Counters, value_of, tasks)
}

fn run_with(
    game: impl Logic + Workers + Clone + 'static,
    value_of: impl Fn(u8) -> Vec<u8>,
    tasks: &[(u64, u64, [u8; 2])],
) -> Bench {
    let (mut bench, mut requests) = (Bench::new(A), Requests::new(GATEWAY));
    let Bench { cx, objects, .. } = &mut bench;
    cx.workers = Some(Box::new(game.clone()));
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
    let Bench { cx, objects, peers } = &mut bench;
    let jobs = &mut Scheduler::new(cx, &objects.draft, Arc::new(game), 1);
    let (placement, broker) = (&mut Default::default(), &mut Default::default());
    let mut dispatch = Dispatch { cx, objects, peers, placement, broker, jobs };
    dispatch.handle_requests(requests);
    while dispatch.jobs.has_work(&dispatch.objects.draft) {
        dispatch.work();
    }
    bench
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
    assert_eq!(play_with(48 << 10, &tasks), (vec![1; 200], 200));
}

#[test]
fn a_batch_that_changes_large_objects_a_little_and_then_replaces_them_makes_no_long_entry() {
    let touch_and_replace = |n: u8| [(2 * u64::from(n), 1, [n, n]), (2 * u64::from(n) + 1, 1, [0, n])];
    let tasks = Vec::from_iter((1..=250).flat_map(touch_and_replace));
    let mut draft = run_on(|n| vec![n; 100 << 10], &tasks).objects.draft;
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

/// A task's arguments, and the name that it has minted.
type Minting = (Vec<u8>, Key);

/// Mints a name before it counts, and notes it.
#[derive(Clone, Default)]
struct Minter(Arc<parking_lot::Mutex<Vec<Minting>>>);

impl Logic for Minter {
    fn run(&self, call: &Call<'_>, host: &mut dyn Host) -> Result<Effects, Rejection> {
        self.0.lock().push((call.args.to_vec(), host.mint("room")));
        Logic::run(&Counters, call, host)
    }

    fn references(&self, _: &str, _: &[u8]) -> Vec<Key> {
        Vec::new()
    }

    fn has_task(&self, _: &str) -> bool {
        true
    }

    fn patience(&self) -> Option<Patience> {
        None
    }
}

impl Workers for Minter {
    fn threads(&self) -> usize {
        4
    }

    fn run(&self, _: usize, _: bool, work: &(dyn Fn(&dyn Logic) + Sync)) {
        work(self)
    }
}

/// A known bug: `journal/bugs/snapshot-run-mints-other-names.md`.
#[test]
#[should_panic(expected = "the second run has minted another name")]
fn known_bug_a_task_that_runs_again_in_its_turn_gets_the_same_minted_names() {
    let minter = Minter::default();
    run_with(minter.clone(), |_| vec![0], &[(1, 1, [0, 1]), (2, 1, [1, 0])]);
    let runs = minter.0.lock();
    let names = Vec::from_iter(runs.iter().filter(|(args, _)| *args == [1, 0]).map(|(_, name)| name));
    assert_eq!(names.len(), 2, "the task has not been overtaken");
    assert_eq!(names[0], names[1], "the second run has minted another name");
}
