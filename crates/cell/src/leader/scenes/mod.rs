//! Tests of a leader's tasks from their arrival to their answers. There is no Raft, and the tests play the disk and the network.

mod bindings;
mod cargo;
mod claims;
mod dice;
mod gaps;
mod heirs;
mod lanes;
mod lines;
mod luggage;
mod names;
mod places;
mod players;

use std::sync::Arc;

use unzoned_api::Key;
use unzoned_api::host::Logic;

use crate::leader::inbox::Inbox;
use crate::leader::scheduler::Dispatch;
use crate::leader::scheduler::Scheduler;
use crate::leader::testing::Bench;
use crate::packet::{Body, CellMessage, Input, Message};
use crate::request::{Connection, Header, Identity, Outcome, Requests, TaskRef};
use crate::state::session::Session;
use crate::wire::mail::Mail;
use crate::{GatewayId, NodeId};

const GATEWAY: GatewayId = GatewayId { node: NodeId(1), shard: 0 };

/// A new leader is given something, and does all that it can.
fn lead(bench: &mut Bench, game: &Arc<dyn Logic>, leader: u64, give: impl FnOnce(&mut Inbox)) {
    let Bench { cx, objects, peers } = bench;
    let jobs = &mut Scheduler::new(cx, &objects.draft, game.clone(), leader);
    let (placement, broker) = (&mut Default::default(), &mut Default::default());
    let mut inbox = Inbox(Dispatch { cx, objects, peers, placement, broker, jobs });
    give(&mut inbox);
    (0..10).for_each(|_| inbox.0.work());
}

/// A task is its session, its number there, its name and its arguments.
fn send(leader: &mut Inbox, task: (u64, u64, &str, &[u8])) {
    send_born(leader, 1, task);
}

fn send_born(leader: &mut Inbox, born_us: u64, task: (u64, u64, &str, &[u8])) {
    open(leader, task.0, task.1);
    ask_born(leader, (born_us, 1), task);
}

fn session_of(player: u64) -> Key {
    format!("$s/~0.{player}")[..].into()
}

/// Writes a session afresh.
fn open(Inbox(dispatch): &mut Inbox, player: u64, next: u64) {
    let identity = Identity { account: "7".into(), operator: false };
    let mut stored = Session::new(identity, Connection { gateway: GATEWAY, number: player }, 0, 1);
    stored.next = next;
    dispatch.objects.write(dispatch.cx.now.time, session_of(player), Some(stored.to_value()));
}

/// Sends a task to its session as that is.
fn ask(leader: &mut Inbox, ticket: u32, task: (u64, u64, &str, &[u8])) {
    ask_born(leader, (1, ticket), task);
}

fn ask_born(
    leader: &mut Inbox,
    (born_us, ticket): (u64, u32),
    (player, seq, name, args): (u64, u64, &str, &[u8]),
) {
    let (key, mut requests) = (session_of(player), Requests::new(GATEWAY));
    let header = Header { connection: player, ticket, born_us, session: key.as_str(), epoch: 1, ack: 0 };
    requests.push_tasks(header, [TaskRef { seq, name, args, id: None }]);
    leader.0.handle_requests(requests);
}

/// Works, commits, and returns what is sent.
fn turn(Inbox(dispatch): &mut Inbox) -> Vec<Body> {
    dispatch.work();
    let Dispatch { cx, objects, peers, .. } = dispatch;
    crate::leader::testing::commit(cx, objects, peers);
    peers.send(cx, Default::default(), Default::default());
    cx.output.packets.drain(..).map(|packet| packet.body).collect()
}

/// The mail that a turn sends. Its answers are added to `outcomes`.
fn mail_of(leader: &mut Inbox, outcomes: &mut Vec<Outcome>) -> Vec<Mail> {
    let mut all = Vec::new();
    for body in turn(leader) {
        match body {
            Body::Cell {
                message: CellMessage(Message::ForLeader { input: Input::Mail(_, mail), .. }),
                ..
            } => all.push(mail),
            Body::Gateway { responses, .. } => outcomes.extend(responses.owned().map(|it| it.outcome)),
            _ => {}
        }
    }
    all
}
