//! The network between nodes. It loses, delays, repeats and reorders packets, and links can be cut.

use std::collections::BTreeMap;

use tracing::trace;
use unzoned_cell::NodeId;
use unzoned_cell::packet::Packet;

use crate::dice::Dice;
use crate::env::{Env, Happening, MS, Micros, SECOND};
use crate::links::Links;
use crate::traffic::Traffic;

/// Where etcd stands in the network, so that cuts can reach it too. Real nodes count from 1.
pub const ETCD: NodeId = NodeId(0);

/// What befalls each packet, by chance.
#[derive(Clone, Copy, Debug)]
pub struct Weather {
    pub delay: Micros,
    /// Extra delay of up to this much, which reorders packets. With none, links keep their order.
    pub jitter: Micros,
    pub loss: f64,
    pub repeat: f64,
    /// The chance of being held up for as much as a minute.
    pub late: f64,
}

impl Weather {
    pub const FAIR: Weather = Weather { delay: 300, jitter: 0, loss: 0.0, repeat: 0.0, late: 0.0 };

    /// `severity` is the greatest chance of each mishap.
    pub(crate) fn draw(dice: &mut Dice, severity: f64) -> Weather {
        let mut mishap = || dice.pick(&[0.0, 0.0, 0.03, 0.2, 1.0]) * severity;
        let (loss, repeat, late) = (mishap(), mishap(), mishap());
        let jitter = dice.pick(&[0, 1, 1]) * dice.scale(100..=500 + (severity * 200_000.0) as u64);
        Weather { delay: dice.scale(50..=4 * MS), jitter, loss, repeat, late }
    }
}

/// Links that carry nothing, each in one direction.
#[derive(Clone, Debug, Default)]
pub struct Cut {
    pub links: Vec<(NodeId, NodeId)>,
    /// Packets wait until the cut heals, as they do in a TCP connection that outlasts it.
    pub holds: bool,
    /// Stops only the packets whose `Debug` text contains this.
    pub only: Option<String>,
}

impl Cut {
    /// From each of `senders` to each of `receivers`.
    pub fn one_way(senders: &[NodeId], receivers: &[NodeId]) -> Cut {
        let links = senders.iter().flat_map(|&from| receivers.iter().map(move |&to| (from, to)));
        Cut { links: links.filter(|(from, to)| from != to).collect(), ..Cut::default() }
    }

    pub fn between(these: &[NodeId], those: &[NodeId]) -> Cut {
        let links = [Cut::one_way(these, those).links, Cut::one_way(those, these).links].concat();
        Cut { links, ..Cut::default() }
    }

    fn stops(&self, packet: &Packet) -> bool {
        self.links.contains(&(packet.from, packet.to))
            && self.only.as_ref().is_none_or(|text| format!("{packet:?}").contains(text))
    }
}

/// Names a cut, to heal it by.
pub type CutId = u64;

#[derive(Clone)]
pub struct InFlight {
    sent_at: Micros,
    bytes: Vec<u8>,
}

pub struct Network {
    pub weather: Weather,
    pub traffic: Traffic,
    /// A longer packet fails the run. No link could carry it, however often it was sent.
    pub max_packet_bytes: usize,
    pub(crate) links: Option<Links>,
    cuts: BTreeMap<CutId, (Cut, Vec<InFlight>)>,
    /// For each node, the moments before its last crash: what it sent then never left its buffers.
    unsent: BTreeMap<NodeId, (Micros, Micros)>,
}

impl Network {
    pub fn new(weather: Weather, link_bytes_per_s: Option<u64>) -> Network {
        let (traffic, cuts, unsent) = Default::default();
        Network {
            weather,
            traffic,
            max_packet_bytes: 64 << 20,
            links: link_bytes_per_s.map(Links::new),
            cuts,
            unsent,
        }
    }

    pub fn send(&mut self, env: &mut Env, packet: &Packet) {
        let overtaking = self.links.as_ref().and_then(|links| links.overtaking(env.now, packet));
        if let Some(sign) = self.links.as_ref().and_then(|links| links.sign_of_life(env.now, packet)) {
            self.transmit(env, &sign, true);
        }
        self.transmit(env, overtaking.as_ref().unwrap_or(packet), false);
    }

    fn transmit(&mut self, env: &mut Env, packet: &Packet, is_sign: bool) {
        let mut flight = InFlight { sent_at: env.now, bytes: Vec::with_capacity(128) };
        packet.encode(&mut flight.bytes);
        let bytes = flight.bytes.len();
        assert!(bytes <= self.max_packet_bytes, "a packet of {bytes} bytes is too long for a frame");
        env.witness(&flight.bytes);
        self.traffic.add(packet, flight.bytes.len());
        if env.dice.chance(self.weather.loss) {
            return trace!(target: "sim::packet", "lost {packet:?}");
        }
        let Some(queued) =
            self.links.as_mut().map_or(Some(0), |it| it.queue(env.now, packet, bytes, is_sign))
        else {
            env.coverage.count("sim_links_overflowed");
            return trace!(target: "sim::packet", "no room for {packet:?}");
        };
        if queued >= 100 * MS {
            env.coverage.count("sim_packets_queued_long");
        }
        while env.dice.chance(self.weather.repeat) {
            self.launch(env, flight.clone(), queued);
        }
        self.launch(env, flight, queued);
    }

    pub fn send_late(&self, env: &mut Env, packet: &Packet, delay: Micros) {
        let mut flight = InFlight { sent_at: env.now, bytes: Vec::new() };
        packet.encode(&mut flight.bytes);
        env.after(delay, Happening::Arrival(flight));
    }

    fn launch(&self, env: &mut Env, flight: InFlight, queued: Micros) {
        let mut delay = queued + self.weather.delay + env.dice.within(0..=self.weather.jitter);
        if env.dice.chance(self.weather.late) {
            delay += env.dice.scale(10 * MS..=60 * SECOND);
        }
        env.after(delay, Happening::Arrival(flight));
    }

    /// The packet, unless something stops it at the door.
    pub fn arrive(&mut self, flight: InFlight) -> Option<Packet> {
        let packet = Packet::decode(&flight.bytes).expect("a packet decodes as it was encoded");
        if self.unsent.get(&packet.from).is_some_and(|&(from, to)| (from..=to).contains(&flight.sent_at)) {
            return None;
        }
        let Some((cut, held)) = self.cuts.values_mut().find(|(cut, _)| cut.stops(&packet)) else {
            return Some(packet);
        };
        trace!(target: "sim::packet", "stopped {packet:?}");
        if cut.holds {
            held.push(flight);
        }
        None
    }

    pub fn lose_unsent(&mut self, env: &mut Env, node: NodeId) {
        let since = (env.now + 1).saturating_sub(env.dice.pick(&[0, 20, 200]));
        self.unsent.insert(node, (since, env.now));
    }

    pub fn connects(&self, one: NodeId, other: NodeId) -> bool {
        let mut whole = self.cuts.values().filter(|(cut, _)| cut.only.is_none());
        !whole.any(|(cut, _)| cut.links.contains(&(one, other)) || cut.links.contains(&(other, one)))
    }

    pub fn cut(&mut self, id: CutId, cut: Cut) {
        self.cuts.insert(id, (cut, Vec::new()));
    }

    pub fn cuts(&self) -> Vec<CutId> {
        self.cuts.keys().copied().collect()
    }

    /// How many packets wait behind a cut.
    pub fn held(&self, id: CutId) -> usize {
        self.cuts.get(&id).map_or(0, |(_, held)| held.len())
    }

    pub fn heal(&mut self, env: &mut Env, id: CutId) {
        for flight in self.cuts.remove(&id).into_iter().flat_map(|(_, held)| held) {
            self.launch(env, flight, 0);
        }
    }
}
