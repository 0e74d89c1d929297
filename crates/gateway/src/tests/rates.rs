//! What counts against a player's rate of tasks, and what is kept of them.

use unzoned_api::{Bytes, Key};
use unzoned_protocol::{ClientMessage, Seq, ServerMessage, Task};
use unzoned_wire::request::{Outcome, Response, SESSION_KIND, Work};
use unzoned_wire::{CellId, Path};

use super::{at_ms, gateway};
use crate::{Config, ConnectionId, Gateway, Output, Rate, ToClient};

const ID: ConnectionId = ConnectionId(1);

/// A player who may send 100 tasks a second, and has finished its first.
fn player() -> Gateway {
    let mut gateway =
        gateway(Config { task_rate: Some(Rate { per_s: 100, burst: 100 }), ..Config::default() });
    gateway.handle_connected(at_ms(0), ID);
    gateway.handle_message(
        at_ms(0),
        ID,
        ClientMessage::Open { token: "dev:1".into(), moves: false, confirms: false },
    );
    serve(&mut gateway, 0);
    assert!(send(&mut gateway, 0, 1, "pay", 1));
    gateway
}

/// True if the task reaches a cell, which answers it as it would a repeat.
fn send(gateway: &mut Gateway, ms: u64, seq: Seq, name: &str, bytes: usize) -> bool {
    let task = Task { seq, name: name.into(), args: vec![0; bytes].into(), ack: 0, id: None };
    gateway.handle_message(at_ms(ms), ID, ClientMessage::Task(task));
    serve(gateway, ms)
}

fn serve(gateway: &mut Gateway, ms: u64) -> bool {
    serve_with(gateway, ms, 0)
}

fn serve_with(gateway: &mut Gateway, ms: u64, session_bytes: u32) -> bool {
    answer(gateway, ms, Bytes::new(), session_bytes)
}

fn answer(gateway: &mut Gateway, ms: u64, reply: Bytes, session_bytes: u32) -> bool {
    let Some((_, request)) = gateway.take_requests(at_ms(ms)).pop() else { return false };
    let outcome = match request.work {
        Work::Tasks { tasks, .. } => Outcome::Finished { seq: tasks[0].seq, answer: Ok(reply) },
        _ => Outcome::Opened { session: Key::new(SESSION_KIND, "~0.1"), epoch: 1, next: 1, heartbeat: None },
    };
    let (connection, ticket) = (request.connection.number, request.ticket);
    let mut response = Response { connection, ticket, session_at: CellId(0), outcome, path: Path::default() };
    response.path.session_bytes = session_bytes;
    gateway.handle_responses(at_ms(ms), vec![response]);
    true
}

#[test]
fn to_fetch_an_old_answer_counts_against_the_rate() {
    let mut gateway = player();
    assert_eq!((0..1000).filter(|_| send(&mut gateway, 1000, 1, "pay", 1)).count(), 100);
}

#[test]
fn a_large_task_gets_in_and_then_counts_once_more_for_each_kib() {
    let mut gateway = player();
    assert!(send(&mut gateway, 1000, 2, "pay", 200 << 10));
    assert_eq!([1000, 2019, 2020].map(|ms| send(&mut gateway, ms, 3, "pay", 1)), [false, false, true]);
}

#[test]
fn a_task_of_a_session_with_2_mib_unacknowledged_counts_32_times_more() {
    let mut gateway = player();
    let is_served = |gateway: &mut Gateway| {
        gateway.handle_message(at_ms(1000), ID, super::task(1, 0));
        serve_with(gateway, 1000, 2 << 20)
    };
    assert_eq!((0..1000).filter(|_| is_served(&mut gateway)).count(), 100usize.div_ceil(33));
}

/// The player asks for an answer of so many KiB again and again, each time with so many copies. How many is it sent?
fn answers_at_once(kib: usize, copies: usize) -> usize {
    let (mut gateway, mut output) = (player(), Output::default());
    let reply = Bytes::from(vec![0; kib << 10]);
    for _ in 0..1000 {
        (0..copies).for_each(|_| gateway.handle_message(at_ms(1000), ID, super::task(1, 0)));
        answer(&mut gateway, 1000, reply.clone(), 0);
    }
    gateway.poll(at_ms(1000), &mut output);
    let is_answer = |(_, what): &&(_, ToClient)| matches!(what, ToClient::Message(ServerMessage::Committed { reply: it, .. }) if *it == reply);
    output.clients.iter().filter(is_answer).count()
}

#[test]
fn a_large_answer_counts_once_more_for_each_kib() {
    assert_eq!([9, 49, 250].map(|kib| answers_at_once(kib, 1)), [10, 2, 1]);
}

#[test]
fn copies_of_a_task_are_paid_for_and_do_not_multiply_a_large_answer() {
    assert_eq!([1, 4, 64, 256].map(|kib| answers_at_once(kib, 64)), [128, 64, 5, 2]);
}

#[test]
fn a_task_counts_by_its_arguments_or_its_answer_and_not_by_both() {
    let mut gateway = player();
    let task = Task { seq: 2, name: "echo".into(), args: vec![0; 200 << 10].into(), ack: 0, id: None };
    gateway.handle_message(at_ms(1000), ID, ClientMessage::Task(task.clone()));
    assert!(answer(&mut gateway, 1000, task.args, 0));
    assert_eq!([2019, 2020].map(|ms| send(&mut gateway, ms, 3, "pay", 1)), [false, true]);
}

#[test]
fn nothing_is_kept_under_a_name_that_no_cell_has_vouched_for() {
    let mut gateway = player();
    assert!(send(&mut gateway, 1000, 1, "made up", 1));
    assert_eq!(gateway.take_paths(), Default::default());
}
