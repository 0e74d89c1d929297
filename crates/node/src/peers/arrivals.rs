//! The last step of a frame's way: to the router, at once or after a simulated delay.
//!
//! The round trip is measured here too. Now and then a packet is answered with a probe, which the other node
//! echoes. Both go the way of replication's packets, so the figure includes both nodes' queues and threads.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use unzoned_cell::packet::Packet;
use unzoned_cell::{Fitness, NodeId, Time};

use super::delay::DelayLine;
use super::frame::{self, Kind};
use super::hello::Accord;
use crate::clock::{self, Throttle};
use crate::router::Router;

/// For the whole node, so that it costs the same in a cluster of any size.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);

#[allow(clippy::large_enum_variant, reason = "nearly all are packets")]
pub enum Arrival {
    /// With its encoded size.
    Packet(Packet, usize),
    /// Both carry the time at which the probe was sent, in µs on its sender's clock.
    Probe(u64),
    Echo((u64, Option<Fitness>)),
    /// The end of the connection, which must not overtake what came through it.
    Closed,
}

pub struct Arrivals {
    router: Arc<Router>,
    delay: Option<Arc<DelayLine<Arrival>>>,
    probes: Throttle,
}

/// What one read from one node brought.
pub struct Batch<'a> {
    arrivals: &'a Arrivals,
    from: NodeId,
    delay: Option<(&'a DelayLine<Arrival>, Instant)>,
    may_probe: bool,
}

impl Arrivals {
    pub fn new(router: Arc<Router>, one_way: Option<RangeInclusive<Duration>>) -> std::io::Result<Arrivals> {
        let ours = router.clone();
        let release = move |from, arrival: Arrival| arrival.land(from, &ours);
        let delay = one_way.map(|one_way| DelayLine::start(one_way, release)).transpose()?;
        Ok(Arrivals { router, delay, probes: Throttle::new() })
    }

    pub fn batch(&self, from: NodeId, accord: Accord) -> Batch<'_> {
        let delay = self.delay.as_deref().map(|line| (line, line.draw()));
        // Another build may take a probe for damage.
        Batch { arrivals: self, from, delay, may_probe: accord.is_same_build }
    }
}

impl Batch<'_> {
    pub fn add(&mut self, arrival: Arrival) {
        let Arrivals { router, probes, .. } = self.arrivals;
        // Only a packet sets off a probe, so that an idle link stays idle.
        if matches!(arrival, Arrival::Packet(..))
            && std::mem::take(&mut self.may_probe)
            && probes.allows_every(PROBE_INTERVAL)
        {
            router.links.probe(self.from);
        }
        match self.delay {
            Some((line, due)) => line.hold(self.from, due, arrival),
            None => arrival.land(self.from, router),
        }
    }
}

impl Arrival {
    fn land(self, from: NodeId, router: &Router) {
        match self {
            Arrival::Packet(packet, bytes) => router.deliver(packet, bytes),
            Arrival::Probe(sent_us) => {
                let fitness = router.board.checkup.lock().findings().fitness;
                router.links.send_frame(from, &frame::of(Kind::Echo, &(sent_us, fitness)))
            }
            Arrival::Echo((sent_us, fitness)) => {
                router.board.reach.lock().note_echo(from);
                router.board.checkup.lock().note_echo(clock::time(), from, Time(sent_us), fitness);
                // One from the future answers a process that had this node's name before.
                if let Some(took_us) = clock::time().0.checked_sub(sent_us) {
                    let took = Duration::from_micros(took_us);
                    router.board.round_trips.lock().record(took);
                    router.links.beat.note_round_trip(from, took);
                }
            }
            Arrival::Closed => router.suspect(from),
        }
    }
}
