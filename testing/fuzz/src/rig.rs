//! Real replicas and a real gateway, joined with no delay and no faults. Unlike the simulator, it starts in
//! a fraction of a millisecond, so that each input can have a world of its own.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use serde_json::Value;
use unzoned::Key;
use unzoned_cell::disk::{DiskReply, DiskRequest, Recovered, Stored};
use unzoned_cell::packet::{Body, Packet};
use unzoned_cell::{CellId, Config, GatewayId, Layout, NodeId, Now, Output, Replica, Role, Time};
use unzoned_gateway::{ConnectionId, DevTokens, Gateway, ToClient};
use unzoned_protocol::{ClientMessage, ServerMessage, Task};

use crate::game::{self, GAME};

const CELLS: u32 = 2;
pub const START: Now = Now { time: Time(1_000_000), wall_us: 1_800_000_000_000_000 };

pub type Disks = BTreeMap<(NodeId, CellId), Disk>;

pub struct Rig {
    pub now: Now,
    pub gateway: Gateway,
    pub disks: Disks,
    /// What the gateway has said to its clients.
    pub said: Vec<(ConnectionId, ToClient)>,
    /// Every packet, if this is set.
    pub wiretap: Option<Vec<Packet>>,
    replicas: BTreeMap<(NodeId, CellId), Replica>,
    layout: Arc<Layout>,
    config: Config,
    starts: u64,
}

pub fn layout(nodes: u16, opened: bool) -> Arc<Layout> {
    let nodes: Vec<NodeId> = (1..=nodes).map(NodeId).collect();
    Arc::new(Layout::founded(nodes.clone(), vec![nodes; CELLS as usize], opened))
}

impl Rig {
    /// Returns when every cell has a leader.
    pub fn new(nodes: u16, config: Config, disks: Disks) -> Rig {
        let (layout, id) = (layout(nodes, false), GatewayId { node: NodeId(1), shard: 0 });
        let gateway = Gateway::new(id, Default::default(), layout.clone(), Box::new(DevTokens), 1);
        let (said, wiretap, replicas, starts) = (Vec::new(), None, BTreeMap::new(), disks.len() as u64);
        let mut rig = Rig { now: START, gateway, disks, said, wiretap, replicas, layout, config, starts };
        (1..=nodes).for_each(|node| rig.start(NodeId(node)));
        let leaders = |rig: &Rig| rig.replicas.values().filter(|it| it.status().role == Role::Leader).count();
        while leaders(&rig) < CELLS as usize {
            assert!(rig.now.time < START.time + Duration::from_secs(60), "a cell finds no leader");
            rig.run(Duration::from_millis(50));
        }
        rig.amend_layout(|layout| layout.opened = true);
        rig.run(Duration::from_millis(100));
        rig
    }

    fn amend_layout(&mut self, amend: impl FnOnce(&mut Layout)) {
        amend(Arc::make_mut(&mut self.layout));
        self.gateway.set_layout(self.layout.clone());
        self.replicas.values_mut().for_each(|replica| replica.handle_layout(self.layout.clone()));
    }

    /// Does etcd's part in a muster.
    fn grant_petition(&mut self) {
        let current = self.replicas.iter().find_map(|(&(_, cell), replica)| {
            let edition = self.layout.cells[&cell].roll.edition;
            Some((cell, replica.status().petition.filter(|petition| petition.edition == edition)?))
        });
        let Some((cell, petition)) = current else { return };
        self.amend_layout(|layout| {
            let wish = layout.cells.get_mut(&cell).expect("it was just read");
            (wish.granted, wish.roll.edition) = (Some(petition.nonce), petition.edition + 1);
        });
    }

    /// Starts a node's replicas, or starts them again, from their disks.
    pub fn start(&mut self, node: NodeId) {
        for cell in (0..CELLS).map(CellId) {
            self.starts += 1;
            let disk = self.disks.entry((node, cell)).or_default().recovered.clone();
            let (config, layout) = (self.config.clone(), self.layout.clone());
            let replica = Replica::new(self.now, node, cell, self.starts, config, layout, GAME.clone(), disk);
            self.replicas.insert((node, cell), replica.expect("the disk is good"));
        }
    }

    /// Opens a session, and sends these tasks. Returns all that was said.
    pub fn play(&mut self, id: ConnectionId, token: &str, tasks: &[(&str, Value)]) -> Vec<ServerMessage> {
        self.gateway.handle_connected(self.now, id);
        self.gateway.handle_message(
            self.now,
            id,
            ClientMessage::Open { token: token.into(), moves: false, confirms: false },
        );
        for (seq, (name, args)) in (1..).zip(tasks) {
            let task = Task { seq, name: (*name).into(), args: game::pack(args).into(), ack: seq, id: None };
            self.gateway.handle_message(self.now, id, ClientMessage::Task(task));
            self.run(Duration::from_millis(100));
        }
        let message = |(_, said)| if let ToClient::Message(message) = said { Some(message) } else { None };
        self.said.drain(..).filter_map(message).collect()
    }

    pub fn run(&mut self, time: Duration) {
        let end = self.now.time + time;
        self.grant_petition();
        while self.now.time < end {
            // Time always moves, so that work without end shows as a stuck task and not as a stuck test.
            let next = self.step().min(end).max(self.now.time + Duration::from_micros(50));
            self.now = Now { time: next, wall_us: self.now.wall_us + next.0 - self.now.time.0 };
        }
    }

    /// Returns when there is more to do.
    fn step(&mut self) -> Time {
        let (now, mut door) = (self.now, unzoned_gateway::Output::default());
        let mut wake_at = self.gateway.poll(now, &mut door).unwrap_or(Time(u64::MAX));
        self.said.append(&mut door.clients);
        let mut output =
            Output { packets: door.packets.into_iter().map(Into::into).collect(), ..Output::default() };
        for (replica, disk) in self.replicas.values_mut().zip(self.disks.values_mut()) {
            wake_at = wake_at.min(replica.poll(now, &mut output));
            for reply in output.disk.drain(..).filter_map(|request| disk.serve(request)) {
                replica.handle_disk(now, reply).expect("the disk is good");
                wake_at = now.time;
            }
        }
        for packet in output.packets {
            self.wiretap.iter_mut().for_each(|packets| packets.push(packet.clone()));
            self.deliver(packet);
            wake_at = now.time;
        }
        wake_at
    }

    fn deliver(&mut self, Packet { from, to, body }: Packet) {
        let mut replicas = self.replicas.iter_mut().filter(|((node, _), _)| *node == to);
        match body {
            Body::Cell { cell, message } => {
                let (_, replica) = replicas.find(|((_, it), _)| *it == cell).expect("there is such a cell");
                replica.handle_message(self.now, from, message);
            }
            Body::Gateway { responses, .. } => self.gateway.handle_responses(self.now, responses),
            Body::News(news) => {
                replicas.for_each(|(_, replica)| replica.handle_news(self.now, news));
                self.gateway.handle_news(self.now, news);
            }
        }
    }
}

#[derive(Clone, Default)]
pub struct Disk {
    pub recovered: Recovered,
    pub objects: BTreeMap<Key, Stored>,
    staged: BTreeMap<Key, Stored>,
}

impl Disk {
    fn serve(&mut self, request: DiskRequest) -> Option<DiskReply> {
        let Recovered { checkpoint, state, entries, .. } = &mut self.recovered;
        Some(match request {
            DiskRequest::List { ticket, slots, .. } => DiskReply::Listed { ticket, slots, keys: Vec::new() },
            DiskRequest::ReadLog { indexes, .. } => {
                let entries = entries.iter().filter(|it| indexes.contains(&it.index)).cloned().collect();
                DiskReply::LogRead { first: indexes.start, entries }
            }
            DiskRequest::Append(append) => {
                let first = append.entries.first().map_or(u64::MAX, |entry| entry.index);
                entries.retain(|entry| !append.reset && entry.index < first);
                entries.extend(append.entries);
                *state = append.state.or(state.take());
                DiskReply::Appended
            }
            DiskRequest::Truncate { before } => {
                entries.retain(|entry| entry.index >= before);
                return None;
            }
            DiskRequest::Free(_) => return None,
            DiskRequest::Load { ticket, key } => {
                DiskReply::Loaded { ticket, stored: self.objects.get(&key).cloned(), key }
            }
            DiskRequest::Checkpoint(job) => {
                for key in job.keys() {
                    let changes = job.changes(key);
                    let base = self.objects.remove(key).filter(|_| changes.needs_base());
                    let merged = changes.merge(base).expect("the changes fit");
                    self.objects.extend(merged.map(|stored| (key.clone(), stored)));
                }
                DiskReply::Checkpointed(checkpoint.insert(job.checkpoint()).clone())
            }
            DiskRequest::Scan { ticket, after, .. } => {
                let rest =
                    self.objects.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
                let objects = rest.take(1).map(|(key, stored)| (key.clone(), stored.clone())).collect();
                DiskReply::Scanned { ticket, objects }
            }
            DiskRequest::Stage { first, objects } => {
                self.staged.retain(|_, _| !first);
                self.staged.extend(objects);
                DiskReply::Staged
            }
            DiskRequest::Install(installed) => {
                (self.objects, *checkpoint) = (std::mem::take(&mut self.staged), Some(installed));
                DiskReply::Installed
            }
            DiskRequest::Warm { .. } => DiskReply::Warmed(Vec::new()),
            DiskRequest::Preserve { .. } => DiskReply::Preserved,
        })
    }
}
