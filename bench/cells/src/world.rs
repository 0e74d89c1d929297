//! Real cells and a real gateway on one thread, under virtual time. Each cell has one replica, and a disk in memory.

use std::sync::Arc;
use std::time::Duration;

use unzoned_api::host::Logic;
use unzoned_cell::packet::{Body, Packet};
use unzoned_cell::{CellId, Config, GatewayId, Layout, NodeId, Now, Replica, Role, Time};
use unzoned_gateway::{ConnectionId, DevTokens, Gateway, ToClient};
use unzoned_protocol::ClientMessage;

use crate::cell::{self, Cell};
use crate::clock::{self, Threads};
use crate::players::Players;
use crate::waits::Wait;

/// A packet takes one step, and so does a sync.
pub const STEP: Duration = Duration::from_micros(500);
pub const NODE: NodeId = NodeId(1);
const LOGINS_AT_ONCE: usize = 2048;

pub struct World {
    pub cells: Vec<Cell>,
    pub now: Now,
    pub players: Players,
    pub gateway: Gateway,
    layout: Arc<Layout>,
    logic: Arc<dyn Logic>,
    /// The gateway's, with their sizes.
    packets: Vec<(usize, Packet)>,
    has_delays: bool,
}

impl World {
    pub fn new(cells: u32, config: &Config, door: unzoned_gateway::Config, logic: Arc<dyn Logic>) -> World {
        let now = Now { time: Time(1_000_000), wall_us: 1_800_000_000_000_000 };
        let layout = Arc::new(Layout::founded(vec![NODE], vec![vec![NODE]; cells as usize], false));
        let cells = Vec::from_iter((0..cells).map(|cell| {
            let (config, layout, logic) = (config.clone(), layout.clone(), logic.clone());
            let replica =
                Replica::new(now, NODE, CellId(cell), cell.into(), config, layout, logic, Default::default());
            Cell::new(replica.expect("the disk is empty"))
        }));
        let id = GatewayId { node: NODE, shard: 0 };
        let gateway = Gateway::new(id, door, layout.clone(), Box::new(DevTokens), 1);
        let mut world = World {
            cells,
            now,
            layout,
            logic,
            gateway,
            players: Players::default(),
            packets: Vec::new(),
            has_delays: false,
        };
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

    /// From now on the cells' work takes virtual time, and so do packets and commits.
    pub fn add_delays(&mut self, threads: usize) {
        self.has_delays = true;
        for Cell { replica, .. } in &mut self.cells {
            replica.set_stopwatch(clock::time);
            replica.set_work_clock(clock::time);
            replica.set_workers(Box::new(Threads(self.logic.clone(), threads)));
        }
    }

    /// Players are numbered from 0, in the order in which they log in.
    pub fn log_in(&mut self, token: String) -> usize {
        let number = self.players.add();
        let id = ConnectionId(number as u64);
        self.gateway.handle_connected(self.now, id);
        self.gateway.handle_message(
            self.now,
            id,
            ClientMessage::Open { token, moves: false, confirms: false },
        );
        if number.is_multiple_of(16) {
            self.step();
        }
        self.await_logins(number.saturating_sub(LOGINS_AT_ONCE));
        number
    }

    pub fn await_logins(&mut self, count: usize) {
        let deadline = self.now.time + Duration::from_secs(10);
        while self.players.logged_in < count {
            assert!(
                self.now.time < deadline,
                "only {} of {count} players have logged in",
                self.players.logged_in
            );
            self.step();
        }
    }

    pub fn send(&mut self, player: usize, name: &str, args: Vec<u8>, is_of_storm: bool) {
        let wait = Wait { player, is_of_storm, due_at: self.now.time, answered_at: None, was_refused: false };
        self.players.push(wait, name, args);
    }

    pub fn run(&mut self, time: Duration) {
        (0..time.as_micros() / STEP.as_micros()).for_each(|_| self.step());
    }

    pub fn step(&mut self) {
        self.now = Now { time: self.now.time + STEP, wall_us: self.now.wall_us + STEP.as_micros() as u64 };
        let (now, mut door) = (self.now, unzoned_gateway::Output::default());
        for cell in &mut self.cells {
            while let Some((_, bytes, packet)) = cell.sent.pop_front_if(|(at, ..)| *at <= now.time) {
                self.packets.push((bytes, packet));
            }
        }
        for (bytes, Packet { body, .. }) in self.packets.drain(..) {
            match body {
                Body::Cell { cell, message } => {
                    self.cells[cell.0 as usize].messages.push_back((now.time, bytes, message))
                }
                Body::Gateway { responses, .. } => self.gateway.handle_responses(now, responses),
                Body::News(news) => {
                    self.cells.iter_mut().for_each(|cell| cell.replica.handle_news(now, news));
                    self.gateway.handle_news(now, news);
                }
            }
        }
        self.players.poll(now.time, |number, task| {
            self.gateway.handle_message(now, ConnectionId(number as u64), ClientMessage::Task(task));
        });
        self.gateway.poll(now, &mut door);
        self.packets.extend(
            door.packets.into_iter().map(Packet::from).map(|packet| (cell::encode(&packet).len(), packet)),
        );
        for (ConnectionId(number), said) in door.clients {
            if let ToClient::Message(message) = said {
                self.players.hear(now.time, number as usize, message);
            }
        }
        let step = if self.has_delays { Cell::step_with_delays } else { Cell::step };
        self.cells.iter_mut().for_each(|cell| step(cell, now));
    }
}
