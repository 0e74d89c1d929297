//! The packets that are on their way, and how long each takes.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;
use unzoned_cell::Time;
use unzoned_cell::packet::{Body, Packet};

use crate::conditions::Conditions;
use crate::world::STEP;

/// When a packet arrives, and its number.
type Slot = (Time, u64);

pub struct Network {
    /// Each with its size.
    packets: BTreeMap<Slot, (usize, Packet)>,
    sent: u64,
    /// For each pair of cells, the mail of its latest write.
    held: Vec<Vec<Slot>>,
    /// By how many standard deviations each cell is further away than the median one. They are the same for every seed.
    deviations: Vec<f64>,
    /// Each cell's part of a hop, and that of a follower or a gateway.
    legs: Vec<Duration>,
    usual_leg: Duration,
    beat_us: u64,
    has_far_players: bool,
}

impl Network {
    pub fn new(cells: usize) -> Network {
        const DRAWS: usize = 100;
        let mut rng = SmallRng::seed_from_u64(7);
        let mut draws = Vec::from_iter((0..DRAWS * cells).map(|_| rng.sample::<f64, _>(StandardNormal)));
        draws.sort_by(f64::total_cmp);
        let mut deviations = Vec::from_iter(draws.into_iter().skip(DRAWS / 2).step_by(DRAWS));
        deviations.shuffle(&mut rng);
        let (packets, sent, usual_leg, beat_us, has_far_players) = Default::default();
        Network {
            packets,
            sent,
            held: vec![Vec::new(); cells * cells],
            deviations,
            legs: vec![usual_leg; cells],
            usual_leg,
            beat_us,
            has_far_players,
        }
    }

    pub fn set_conditions(&mut self, conditions: &Conditions) {
        self.usual_leg = conditions.round_trip / 4;
        let times = |deviation: &f64| (deviation * conditions.uneven).exp().min(conditions.farthest);
        self.legs = self.deviations.iter().map(|it| self.usual_leg.mul_f64(times(it))).collect();
        (self.beat_us, self.has_far_players) = (conditions.beat.as_micros() as u64, conditions.far_players);
    }

    /// It comes from a replica of this cell.
    pub fn post_from_cell(&mut self, cell: usize, left_at: Time, bytes: usize, packet: Packet) {
        let arrives_at = match &packet.body {
            // The gateway cannot read ahead, as a host does.
            Body::Gateway { .. } => Time(left_at.0 + STEP.as_micros() as u64 - 1) + self.way_to_players(cell),
            Body::Cell { cell: to, message } if !message.is_replication() => {
                return self.post_mail((cell, to.0 as usize), left_at, message.is_urgent(), bytes, packet);
            }
            _ => left_at + self.legs[cell] + self.usual_leg,
        };
        self.post(arrives_at, bytes, packet);
    }

    pub fn post_from_gateway(&mut self, now: Time, bytes: usize, packet: Packet) {
        let way = match &packet.body {
            Body::Cell { cell, .. } => self.way_to_players(cell.0 as usize),
            _ => Duration::ZERO,
        };
        self.post(now + STEP + way, bytes, packet);
    }

    /// The next packet that arrives before then, with when it does and its size.
    pub fn poll(&mut self, before: Time) -> Option<(Time, usize, Packet)> {
        let entry = self.packets.first_entry().filter(|it| it.key().0 < before)?;
        let ((at, _), (bytes, packet)) = entry.remove_entry();
        Some((at, bytes, packet))
    }

    /// What `is_urgent` is written at once, with all that was held for its link.
    fn post_mail(
        &mut self,
        (from, to): (usize, usize),
        left_at: Time,
        is_urgent: bool,
        bytes: usize,
        packet: Packet,
    ) {
        let written_at = if is_urgent { left_at } else { self.next_sweep(from, left_at) };
        let (arrives_at, link) = (written_at + self.legs[from] + self.legs[to], from * self.legs.len() + to);
        let mut held = std::mem::take(&mut self.held[link]);
        for slot in held.extract_if(.., |(at, _)| *at != arrives_at).filter(|(at, _)| *at > arrives_at) {
            self.packets
                .remove(&slot)
                .into_iter()
                .for_each(|(bytes, packet)| self.post(arrives_at, bytes, packet));
        }
        self.post(arrives_at, bytes, packet);
        held.push((arrives_at, self.sent));
        self.held[link] = held;
    }

    fn post(&mut self, arrives_at: Time, bytes: usize, packet: Packet) {
        self.sent += 1;
        self.packets.insert((arrives_at, self.sent), (bytes, packet));
    }

    /// No two nodes keep time with each other.
    fn next_sweep(&self, cell: usize, at: Time) -> Time {
        let past = (at.0 + cell as u64 * 6181).checked_rem(self.beat_us).filter(|&past| past > 0);
        Time(at.0 + past.map_or(0, |past| self.beat_us - past))
    }

    fn way_to_players(&self, cell: usize) -> Duration {
        match self.has_far_players {
            true => self.legs[cell] + self.usual_leg + Duration::from_micros(self.beat_us / 2),
            false => Duration::ZERO,
        }
    }
}
