//! Real cells and a real gateway on one thread, under virtual time. Each cell has one replica, and a disk in memory.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use unzoned_api::Key;
use unzoned_api::host::Logic;
use unzoned_cell::disk::{DiskReply, DiskRequest, Stored};
use unzoned_cell::packet::{Body, CellMessage, Packet};
use unzoned_cell::{CellId, Config, Filing, GatewayId, Layout, NodeId, Now, Output, Replica, Role, Time};
use unzoned_gateway::{ConnectionId, DevTokens, Gateway, ToClient};
use unzoned_protocol::{ClientMessage, ServerMessage, Task};

/// A packet takes one step, and so does a sync.
pub const STEP: Duration = Duration::from_micros(500);
const NODE: NodeId = NodeId(1);

pub struct World {
    pub cells: Vec<Cell>,
    pub now: Now,
    /// Tasks that have been sent and not answered.
    pub pending: u64,
    layout: Arc<Layout>,
    gateway: Gateway,
    players: Vec<Player>,
    packets: Vec<Packet>,
}

pub struct Cell {
    pub replica: Replica,
    /// What its thread would have spent.
    pub spent: Duration,
    messages: Vec<CellMessage>,
    replies: Vec<DiskReply>,
    wake_at: Time,
    listens_from: Time,
    objects: HashMap<Key, Stored>,
}

#[derive(Default)]
struct Player {
    sent: u64,
    answered: u64,
}

impl World {
    pub fn new(cells: u32, config: &Config, logic: Arc<dyn Logic>) -> World {
        let now = Now { time: Time(1_000_000), wall_us: 1_800_000_000_000_000 };
        let layout = Arc::new(Layout::founded(vec![NODE], vec![vec![NODE]; cells as usize], false));
        let cells = Vec::from_iter((0..cells).map(|cell| {
            let (config, layout, logic) = (config.clone(), layout.clone(), logic.clone());
            let replica =
                Replica::new(now, NODE, CellId(cell), cell.into(), config, layout, logic, Default::default());
            let (spent, messages, replies, wake_at, listens_from, objects) = Default::default();
            Cell {
                replica: replica.expect("the disk is empty"),
                spent,
                messages,
                replies,
                wake_at,
                listens_from,
                objects,
            }
        }));
        let id = GatewayId { node: NODE, shard: 0 };
        let door =
            unzoned_gateway::Config { min_in_flight: 1 << 20, max_in_flight: 1 << 20, ..Default::default() };
        let gateway = Gateway::new(id, door, layout.clone(), Box::new(DevTokens), 1);
        let mut world =
            World { cells, now, pending: 0, layout, gateway, players: Vec::new(), packets: Vec::new() };
        while world.cells.iter().any(|cell| cell.replica.status().role != Role::Leader) {
            world.grant_petitions();
            world.run(Duration::from_millis(50));
        }
        Arc::make_mut(&mut world.layout).opened = true;
        world.grant_petitions();
        world.run(Duration::from_secs(2));
        world
    }

    /// Does etcd's part in founding a cell.
    fn grant_petitions(&mut self) {
        for (wish, cell) in Arc::make_mut(&mut self.layout).cells.values_mut().zip(&self.cells) {
            if let Some(petition) =
                cell.replica.status().petition.filter(|it| it.edition == wish.roll.edition)
            {
                (wish.granted, wish.roll.edition) = (Some(petition.nonce), petition.edition + 1);
            }
        }
        self.gateway.set_layout(self.layout.clone());
        self.cells.iter_mut().for_each(|cell| cell.replica.handle_layout(self.layout.clone()));
    }

    /// Players are numbered from 0, in the order in which they log in.
    pub fn log_in(&mut self, token: String) -> usize {
        let (number, id) = (self.players.len(), ConnectionId(self.players.len() as u64));
        self.players.push(Player::default());
        self.gateway.handle_connected(self.now, id);
        self.gateway.handle_message(self.now, id, ClientMessage::Open { token, moves: false });
        if number % 16 == 0 {
            self.step();
        }
        number
    }

    pub fn send(&mut self, number: usize, name: &str, args: Vec<u8>) {
        let player = &mut self.players[number];
        player.sent += 1;
        self.pending += 1;
        let task =
            Task { seq: player.sent, name: name.into(), args: args.into(), ack: player.answered, id: None };
        self.gateway.handle_message(self.now, ConnectionId(number as u64), ClientMessage::Task(task));
    }

    pub fn run(&mut self, time: Duration) {
        (0..time.as_micros() / STEP.as_micros()).for_each(|_| self.step());
    }

    pub fn step(&mut self) {
        self.now = Now { time: self.now.time + STEP, wall_us: self.now.wall_us + STEP.as_micros() as u64 };
        let (now, mut door) = (self.now, unzoned_gateway::Output::default());
        for Packet { body, .. } in self.packets.drain(..) {
            match body {
                Body::Cell { cell, message } => self.cells[cell.0 as usize].messages.push(message),
                Body::Gateway { responses, .. } => self.gateway.handle_responses(now, responses),
                Body::News(news) => {
                    self.cells.iter_mut().for_each(|cell| cell.replica.handle_news(now, news));
                    self.gateway.handle_news(now, news);
                }
            }
        }
        self.gateway.poll(now, &mut door);
        self.packets = door.packets.into_iter().map(Packet::from).collect();
        for (ConnectionId(number), said) in door.clients {
            if let ToClient::Message(
                ServerMessage::Committed { seq, .. } | ServerMessage::Rejected { seq, .. },
            ) = said
            {
                self.players[number as usize].answered = seq;
                self.pending -= 1;
            }
        }
        self.cells.iter_mut().for_each(|cell| cell.step(now, &mut self.packets));
    }
}

impl Cell {
    fn step(&mut self, now: Now, packets: &mut Vec<Packet>) {
        let hears = !self.messages.is_empty() && now.time >= self.listens_from;
        if !hears && self.replies.is_empty() && now.time < self.wake_at {
            return;
        }
        let (mut output, began) = (Output::default(), Instant::now());
        let frames = self.work(now, &mut output);
        self.spent += began.elapsed();
        packets.extend(frames.iter().map(|frame| Packet::decode(frame).expect("it was just encoded")));
        output.filing.iter().for_each(Filing::run);
        for request in output.disk {
            let reply = self.serve(request);
            self.replies.extend(reply);
        }
    }

    /// All that is timed. It has a frame of its own, for profilers.
    #[inline(never)]
    fn work(&mut self, now: Now, output: &mut Output) -> Vec<Vec<u8>> {
        self.replies
            .drain(..)
            .for_each(|reply| self.replica.handle_disk(now, reply).expect("the disk is good"));
        self.messages.drain(..).for_each(|message| self.replica.handle_message(now, NODE, message));
        self.wake_at = now.time;
        for _ in 0..64 {
            self.wake_at = self.replica.poll(now, output);
            if self.wake_at > now.time {
                break;
            }
        }
        self.listens_from = self.replica.listens_from(now);
        let encode = |packet: Packet| {
            let mut frame = Vec::with_capacity(4096);
            packet.encode(&mut frame);
            frame
        };
        output.packets.drain(..).map(encode).collect()
    }

    fn serve(&mut self, request: DiskRequest) -> Option<DiskReply> {
        match request {
            DiskRequest::Append(_) => Some(DiskReply::Appended),
            DiskRequest::Load { ticket, key } => {
                Some(DiskReply::Loaded { ticket, stored: self.objects.get(&key).cloned(), key })
            }
            DiskRequest::Checkpoint(job) => {
                for key in job.keys() {
                    let merged = job.changes(key).merge(self.objects.remove(key)).expect("the log is good");
                    self.objects.extend(merged.map(|stored| (key.clone(), stored)));
                }
                Some(DiskReply::Checkpointed(job.checkpoint()))
            }
            DiskRequest::Warm { .. } => Some(DiskReply::Warmed),
            DiskRequest::Truncate { .. } | DiskRequest::Free(_) => None,
            other => unreachable!("a lone replica whose slots stay has asked for {other:?}"),
        }
    }
}
