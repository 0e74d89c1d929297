//! One cell: a lone replica, with a disk in memory.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use unzoned_api::Key;
use unzoned_cell::disk::{DiskReply, DiskRequest, Stored};
use unzoned_cell::packet::{CellMessage, Packet};
use unzoned_cell::{Filing, Now, Output, Replica, Time};

use crate::clock;
use crate::world::{NODE, STEP};

/// With delays: half a round trip, and a round trip with a sync.
const HOP: Duration = Duration::from_millis(1);
const COMMIT: Duration = Duration::from_millis(3);
/// As much as a node hands a replica at once.
const BATCH_BYTES: usize = 256 << 10;

pub struct Cell {
    pub replica: Replica,
    /// What its thread would have spent.
    pub spent: Duration,
    /// Each with when it came, and its size.
    pub messages: VecDeque<(Time, usize, CellMessage)>,
    /// Each with when it arrives, and its size.
    pub sent: VecDeque<(Time, usize, Packet)>,
    /// Nothing commits before this.
    pub stalled_until: Time,
    replies: Vec<(Time, DiskReply)>,
    wake_at: Time,
    listens_from: Time,
    busy_until: Time,
    objects: HashMap<Key, Stored>,
}

impl Cell {
    pub fn new(replica: Replica) -> Cell {
        let (spent, messages, sent, replies, wake_at, listens_from, busy_until, objects) = Default::default();
        Cell {
            replica,
            stalled_until: Time(0),
            spent,
            messages,
            sent,
            replies,
            wake_at,
            listens_from,
            busy_until,
            objects,
        }
    }

    /// Does all that there is to do, in no virtual time.
    pub fn step(&mut self, now: Now) {
        if self.is_due(now.time) {
            self.turn(now, false);
        }
    }

    /// Does what a thread of its own would get done in the step.
    pub fn step_with_delays(&mut self, step: Now) {
        self.busy_until = self.busy_until.max(step.time);
        while self.busy_until < step.time + STEP && self.is_due(self.busy_until) {
            let now = Now { time: self.busy_until, wall_us: step.wall_us + self.busy_until.0 - step.time.0 };
            let waited = self.messages.front().map_or(Duration::ZERO, |(since, ..)| now.time - *since);
            self.replica.set_inbox_delay(waited);
            self.turn(now, true);
        }
    }

    fn is_due(&self, now: Time) -> bool {
        let hears = !self.messages.is_empty() && now >= self.listens_from;
        hears || self.replies.iter().any(|(at, _)| *at <= now) || now >= self.wake_at
    }

    fn turn(&mut self, now: Now, has_delays: bool) {
        let (mut output, cpu_time, began) = (Output::default(), clock::cpu_time(), Instant::now());
        clock::set(now.time);
        let frames = self.work(now, has_delays, &mut output);
        let mut spent = began.elapsed();
        let (mut arrives_at, mut commits_at) = (now.time, now.time);
        if has_delays {
            // Other programs on this machine must not pass for stalls.
            let share = (clock::cpu_time() - cpu_time).div_duration_f64(began.elapsed()).min(1.0);
            self.busy_until = now.time + (clock::time() - now.time).mul_f64(share) + Duration::from_micros(1);
            spent = self.busy_until - now.time;
            self.replica.note_awake(spent);
            (arrives_at, commits_at) =
                (self.busy_until + HOP, self.busy_until.max(self.stalled_until) + COMMIT);
        }
        self.spent += spent;
        for frame in frames {
            self.sent.push_back((
                arrives_at,
                frame.len(),
                Packet::decode(&frame).expect("it was just encoded"),
            ));
        }
        output.filing.iter().for_each(Filing::run);
        for request in output.disk {
            let at = if let DiskRequest::Append(_) = request { commits_at } else { now.time };
            let reply = self.serve(request);
            self.replies.extend(reply.map(|reply| (at, reply)));
        }
    }

    /// All that is timed. It has a frame of its own, for profilers.
    #[inline(never)]
    fn work(&mut self, now: Now, has_delays: bool, output: &mut Output) -> Vec<Vec<u8>> {
        let (mut room, polls) = if has_delays { (BATCH_BYTES, 1) } else { (usize::MAX, 64) };
        for (_, reply) in self.replies.extract_if(.., |(at, _)| *at <= now.time) {
            self.replica.handle_disk(now, reply).expect("the disk is good");
        }
        while let Some((_, bytes, message)) = self.messages.pop_front_if(|_| room > 0) {
            room = room.saturating_sub(bytes);
            self.replica.handle_message(now, NODE, message);
        }
        for _ in 0..polls {
            self.wake_at = self.replica.poll(now, output);
            if self.wake_at > now.time {
                break;
            }
        }
        self.listens_from = if self.messages.is_empty() { self.replica.listens_from(now) } else { now.time };
        output.packets.drain(..).map(|packet| encode(&packet)).collect()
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

pub fn encode(packet: &Packet) -> Vec<u8> {
    let mut frame = Vec::with_capacity(4096);
    packet.encode(&mut frame);
    frame
}
