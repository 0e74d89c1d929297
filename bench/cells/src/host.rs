//! One replica, with the thread, the queue and the disk that a node would give it.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use unzoned_cell::disk::{DiskReply, DiskRequest};
use unzoned_cell::packet::{Body, CellMessage, Packet};
use unzoned_cell::{Filing, NodeId, Now, Output, Replica, Time};
use unzoned_host::Inbox;

use crate::disk::Disk;
use crate::world::STEP;
use crate::{clock, costs};

/// How a host spends virtual time.
#[derive(Clone, Copy, Default)]
pub enum Pace {
    /// Once in each step it does all that there is to do, in no time.
    #[default]
    Stepwise,
    /// It answers at once, and does nothing unasked. So it never stands for election.
    Follower,
    /// Its work takes `slowness` times as long as is measured, or counted.
    Leader { slowness: f64, is_counted: bool },
}

pub struct Arrival {
    pub at: Time,
    pub bytes: usize,
    pub from: NodeId,
    pub message: CellMessage,
}

pub struct Host {
    pub replica: Replica,
    pub pace: Pace,
    pub sync: Duration,
    /// No sync ends before this.
    pub stalled_until: Time,
    /// What its thread would have spent.
    pub spent: Duration,
    /// To other replicas, of any cell.
    pub bytes_sent: u64,
    /// Each with when it left, and its size.
    pub sent: Vec<(Time, usize, Packet)>,
    /// What has come, or will in this step. It goes into the inbox when the next turn begins.
    arrivals: VecDeque<Arrival>,
    inbox: Inbox,
    replies: Vec<(Time, DiskReply)>,
    wake_at: Time,
    listens_from: Time,
    busy_until: Time,
    disk: Disk,
}

impl Host {
    pub fn new(replica: Replica, disk: Disk) -> Host {
        let (pace, sync, stalled_until, spent, sent) = Default::default();
        let (arrivals, inbox, replies, wake_at, listens_from, busy_until) = Default::default();
        Host {
            replica,
            pace,
            sync,
            stalled_until,
            spent,
            bytes_sent: 0,
            sent,
            arrivals,
            inbox,
            replies,
            wake_at,
            listens_from,
            busy_until,
            disk,
        }
    }

    pub fn receive(&mut self, arrival: Arrival) {
        self.arrivals.push_back(arrival);
    }

    /// Its thread stands still.
    pub fn pause(&mut self, now: Time, length: Duration) {
        self.busy_until = self.busy_until.max(now) + length;
    }

    /// Takes the turns that begin in this step.
    pub fn step(&mut self, step: Now) {
        if let Pace::Stepwise = self.pace {
            if self.due_at() <= step.time {
                self.turn(step);
            }
            return;
        }
        loop {
            let time = self.due_at().max(self.busy_until).max(step.time);
            if time >= step.time + STEP {
                return;
            }
            self.turn(Now { time, wall_us: step.wall_us + time.0 - step.time.0 });
        }
    }

    fn due_at(&self) -> Time {
        if !self.inbox.is_empty() {
            return Time(0);
        }
        let wake_at = if let Pace::Follower = self.pace { Time(u64::MAX) } else { self.wake_at };
        let heard_at =
            |it: &Arrival| if it.message.is_replication() { it.at } else { it.at.max(self.listens_from) };
        self.replies
            .iter()
            .map(|(at, _)| *at)
            .chain(self.arrivals.iter().map(heard_at))
            .fold(wake_at, Time::min)
    }

    fn turn(&mut self, now: Now) {
        while let Some(Arrival { at, bytes, from, message }) =
            self.arrivals.pop_front_if(|it| it.at <= now.time)
        {
            // A node too drops what does not fit.
            drop(self.inbox.push_message(at, from, message, bytes));
        }
        let (mut batch, mut output) = (Vec::new(), Output::default());
        let (frames, took) = match self.pace {
            Pace::Leader { slowness, is_counted } => {
                self.replica.set_inbox_delay(now.time - self.inbox.oldest().unwrap_or(now.time));
                self.inbox.take(&mut batch);
                let (before, taken) = (self.replica.counters().clone(), batch.len());
                clock::begin_turn(now.time, slowness, is_counted);
                let frames = self.work(now, batch, 1, &mut output);
                costs::charge_turn(taken + frames.len(), &before, self.replica.counters());
                let took = clock::end_turn();
                self.replica.note_awake(took);
                self.spent += took;
                (frames, took)
            }
            Pace::Stepwise | Pace::Follower => {
                while !self.inbox.is_empty() {
                    self.inbox.take(&mut batch);
                }
                let began = Instant::now();
                let frames = self.work(now, batch, 64, &mut output);
                self.spent += began.elapsed();
                (frames, Duration::ZERO)
            }
        };
        self.busy_until = now.time + took;
        let decode = |frame: &Vec<u8>| (frame.len(), Packet::decode(frame).expect("it was just encoded"));
        let packets = output.packets.into_iter().map(|packet| (0, packet)).chain(frames.iter().map(decode));
        self.sent.extend(packets.map(|(bytes, packet)| (self.busy_until, bytes, packet)));
        output.filing.iter().for_each(Filing::run);
        for request in output.disk {
            let synced_at = self.busy_until.max(self.stalled_until) + self.sync;
            let at = if let DiskRequest::Append(_) = request { synced_at } else { now.time };
            self.replies.extend(self.disk.serve(request).map(|reply| (at, reply)));
        }
    }

    /// All that is timed. It has a frame of its own, for profilers. What is for the cell's other replicas stays in `output`,
    /// so that they share the log's memory.
    #[inline(never)]
    fn work(
        &mut self,
        now: Now,
        batch: Vec<(NodeId, CellMessage)>,
        polls: usize,
        output: &mut Output,
    ) -> Vec<Vec<u8>> {
        for (_, reply) in self.replies.extract_if(.., |(at, _)| *at <= now.time) {
            self.replica.handle_disk(now, reply).expect("the disk is good");
        }
        batch.into_iter().for_each(|(from, message)| self.replica.handle_message(now, from, message));
        for _ in 0..polls {
            self.wake_at = self.replica.poll(now, output);
            if self.wake_at > now.time {
                break;
            }
        }
        self.listens_from = self.replica.listens_from(now);
        let stays = |it: &Packet| matches!(&it.body, Body::Cell { message, .. } if message.is_replication());
        output.packets.extract_if(.., |packet| !stays(packet)).map(|packet| encode(&packet)).collect()
    }
}

pub fn encode(packet: &Packet) -> Vec<u8> {
    let mut frame = Vec::with_capacity(4096);
    packet.encode(&mut frame);
    frame
}
