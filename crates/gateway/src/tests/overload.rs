//! Many connections against a queue of known capacity, in virtual time.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use unzoned_api::Key;
use unzoned_protocol::{ClientMessage, ServerMessage};
use unzoned_wire::CellId;
use unzoned_wire::request::{Outcome, Response, Work};

use super::{at_ms, gateway, task};
use crate::{Config, ConnectionId, Output, ToClient};

const CLIENTS: u64 = 3000;
/// Tasks a millisecond. A repeated task costs as much as a new one.
const CAPACITY: u64 = 20;
const RUN_MS: u64 = 10_000;
const WARM_UP_MS: u64 = 5000;

#[derive(Clone, Copy)]
struct Scenario {
    /// Tasks offered in this millisecond, dealt evenly to all the clients but the first.
    offered: fn(u64) -> u64,
    /// Tasks that the first client offers each millisecond.
    flood: u64,
    delay_ms: u64,
    /// A third of the sessions are in a cell that answers no tasks.
    has_dead_cell: bool,
    /// So many in a hundred clients need nothing that the others queue for, and only their refusals are counted.
    bystanders: u64,
    /// Their answers take this long all the same.
    bystanders_wait_ms: u64,
    /// The cell says that the time in the queue was a wait for another cell.
    queues_elsewhere: bool,
    /// A task that is sent again takes no second place in the queue.
    merges_repeats: bool,
}

const QUIET: Scenario = Scenario {
    offered: |_| CAPACITY / 2,
    flood: 0,
    delay_ms: 2,
    has_dead_cell: false,
    bystanders: 0,
    bystanders_wait_ms: 0,
    queues_elsewhere: false,
    merges_repeats: false,
};

/// All but `most_tasks` are counted after the warm-up.
#[derive(Debug, Default)]
struct Figures {
    share_of_capacity: f64,
    /// Not counting the flooder, or sessions in the dead cell.
    busy: u64,
    longest_queue_ms: u64,
    most_tasks: usize,
}

fn run(scenario: Scenario) -> Figures {
    let mut gateway = gateway(Config::default());
    let is_dead = |client: u64| scenario.has_dead_cell && client % 3 == 2;
    let is_bystander = |client: u64| (1..=scenario.bystanders).contains(&(client % 100));
    let mut bystanders = BTreeSet::new();
    for client in 0..CLIENTS {
        gateway.handle_connected(at_ms(0), ConnectionId(client));
        gateway.handle_message(
            at_ms(0),
            ConnectionId(client),
            ClientMessage::Open { token: format!("dev:{client}"), moves: false, confirms: false },
        );
    }
    for (_, request) in gateway.take_requests(at_ms(0)) {
        let Work::Open { identity } = request.work else { unreachable!() };
        let session_at = CellId(if is_dead(identity.account.parse().unwrap()) { 2 } else { 0 });
        bystanders
            .extend(is_bystander(identity.account.parse().unwrap()).then_some(request.connection.number));
        let session = Key::from(format!("$s/~{:x}.1", session_at.0 * 8000).as_str());
        let (connection, outcome) =
            (request.connection.number, Outcome::Opened { session, epoch: 1, next: 1, heartbeat: None });
        gateway.handle_responses(
            at_ms(0),
            vec![Response {
                connection,
                ticket: request.ticket,
                session_at,
                outcome,
                path: Default::default(),
            }],
        );
    }

    let mut figures = Figures::default();
    let mut next = vec![1; CLIENTS as usize];
    let (mut queue, mut aside) = (VecDeque::<(u64, Response)>::new(), VecDeque::new());
    let mut queued = BTreeSet::new();
    let mut turns = (1..CLIENTS).cycle();
    for ms in 1..=RUN_MS {
        let (now, counts) = (at_ms(ms), ms > WARM_UP_MS);
        let flood = std::iter::repeat_n(0, scenario.flood as usize);
        for client in flood.chain(turns.by_ref().take((scenario.offered)(ms) as usize)) {
            gateway.handle_message(now, ConnectionId(client), task(next[client as usize], 0));
            next[client as usize] += 1;
        }
        for _ in 0..CAPACITY {
            let Some((due_ms, mut response)) = queue.pop_front_if(|(due_ms, _)| *due_ms <= ms) else { break };
            if scenario.queues_elsewhere {
                response.path.waits_us[0] = 1000 * (ms - due_ms) as u32;
            }
            figures.longest_queue_ms = figures.longest_queue_ms.max(if counts { ms - due_ms } else { 0 });
            gateway.handle_responses(now, vec![response]);
        }
        let is_due =
            |(due_ms, _): &mut (u64, _)| *due_ms + scenario.bystanders_wait_ms <= ms + scenario.delay_ms;
        let due = std::iter::from_fn(|| aside.pop_front_if(is_due));
        gateway.handle_responses(now, Vec::from_iter(due.map(|(_, response)| response)));
        for (session_at, request) in gateway.take_requests(now).into_iter().filter(|(cell, _)| cell.0 != 2) {
            let Work::Tasks { tasks, .. } = request.work else { unreachable!() };
            let queue = if bystanders.contains(&request.connection.number) { &mut aside } else { &mut queue };
            let mut is_new =
                |seq| !scenario.merges_repeats || queued.insert((request.connection.number, seq));
            queue.extend(tasks.iter().filter(|task| is_new(task.seq)).map(|task| {
                let outcome = Outcome::Finished { seq: task.seq, answer: Ok(Bytes::new()) };
                let (connection, ticket) = (request.connection.number, request.ticket);
                (
                    ms + scenario.delay_ms,
                    Response { connection, ticket, session_at, outcome, path: Default::default() },
                )
            }));
        }
        let mut output = Output::default();
        gateway.poll(now, &mut output);
        for (ConnectionId(client), said) in output.clients {
            match said {
                ToClient::Message(ServerMessage::Committed { .. }) if counts => {
                    figures.share_of_capacity += 1.0 / (CAPACITY * (RUN_MS - WARM_UP_MS)) as f64;
                }
                ToClient::Message(ServerMessage::Busy { seq, .. }) => {
                    next[client as usize] = next[client as usize].min(seq);
                    figures.busy += u64::from(
                        counts
                            && is_bystander(client) == (scenario.bystanders > 0)
                            && client != 0
                            && !is_dead(client),
                    );
                }
                ToClient::Close => assert!(is_dead(client), "client {client} was closed at {ms} ms"),
                _ => {}
            }
        }
        figures.most_tasks = figures.most_tasks.max(gateway.status().tasks);
    }
    println!("{figures:?}");
    figures
}

#[test]
fn at_ten_times_capacity_commits_stay_high_and_the_queue_stays_short() {
    let figures = run(Scenario { offered: |_| 10 * CAPACITY, ..QUIET });
    assert!(figures.share_of_capacity > 0.9);
    assert!(figures.longest_queue_ms < 250);
    assert!(figures.most_tasks < 3 * Config::default().max_in_flight);
}

/// See journal/bugs/waits-hide-an-overload.md.
#[test]
fn a_queue_that_shows_only_as_waits_for_other_cells_is_kept_short_too() {
    let figures = run(Scenario { offered: |_| 2 * CAPACITY, queues_elsewhere: true, ..QUIET });
    assert!(figures.share_of_capacity > 0.9 && figures.longest_queue_ms < 500);
}

/// See journal/bugs/prompt-answers-hide-a-backlog.md.
#[test]
fn a_backlog_is_kept_short_though_many_others_are_answered_and_none_of_those_is_refused() {
    let offered = |_| 3 * CAPACITY;
    let figures = run(Scenario {
        offered,
        bystanders: 30,
        bystanders_wait_ms: 80,
        queues_elsewhere: true,
        merges_repeats: true,
        ..QUIET
    });
    assert_eq!(figures.busy, 0);
    assert!(figures.longest_queue_ms < 800);
}

#[test]
fn nothing_is_refused_once_an_overload_has_passed() {
    let figures =
        run(Scenario { offered: |ms| if ms < 2000 { 10 * CAPACITY } else { CAPACITY / 2 }, ..QUIET });
    assert_eq!(figures.busy, 0);
}

#[test]
fn bursts_that_the_cluster_can_absorb_are_not_refused() {
    let figures =
        run(Scenario { offered: |ms| if ms % 500 == 0 { 200 * CAPACITY } else { CAPACITY / 4 }, ..QUIET });
    assert_eq!(figures.busy, 0);
}

#[test]
fn a_cluster_that_is_slow_but_not_full_is_not_refused() {
    assert_eq!(run(Scenario { delay_ms: 180, ..QUIET }).busy, 0);
}

#[test]
fn a_flooding_client_harms_nobody_else() {
    let figures = run(Scenario { flood: 10 * CAPACITY, ..QUIET });
    assert_eq!(figures.busy, 0);
    assert!(figures.longest_queue_ms < 50);
}

#[test]
fn a_dead_cell_does_not_use_up_the_allowance_of_the_others() {
    assert_eq!(run(Scenario { offered: |_| CAPACITY, has_dead_cell: true, ..QUIET }).busy, 0);
    let figures = run(Scenario { offered: |_| 10 * CAPACITY, has_dead_cell: true, ..QUIET });
    assert!(figures.share_of_capacity > 0.9);
}

#[test]
fn a_storm_that_is_refused_at_the_door_does_not_shut_it_to_those_who_are_answered_promptly() {
    let offered = |ms| if ms < 1000 { CAPACITY / 2 } else { 3 * CAPACITY };
    let figures = run(Scenario { offered, bystanders: 1, ..QUIET });
    assert_eq!(figures.busy, 0);
    assert!(figures.share_of_capacity > 0.9 && figures.longest_queue_ms < 250);
}
