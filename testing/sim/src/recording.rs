//! Every run's traffic is recorded, by the production recorder, and the trace is held against what the players
//! really sent. It has dice of its own and puts nothing on the agenda, so it does not change the run.

use std::collections::BTreeMap;

use unzoned_cell::NodeId;
use unzoned_recording::{Hole, Recorder, STANDSTILL_US, Sent};

use crate::World;
use crate::cluster::Cluster;
use crate::dice::Dice;
use crate::env::{MS, Micros, SECOND};

const INTERVAL: Micros = 100 * MS;
/// How far off the ends of a reported hole may be. Some machines' clocks run at four times the true pace.
const SLACK: Micros = 400 * MS;
/// No task is written sooner than this after its time.
const HELD_BACK: Micros = SECOND;

pub struct Recording {
    recorder: Recorder,
    trace: Vec<Sent>,
    dice: Dice,
    due_at: Micros,
    /// A node that is not heard until then, and whether the asks still reach it.
    unheard: Option<(NodeId, Micros, bool)>,
    /// When each node got the first ask since the last answer that was heard.
    first_asked_at: BTreeMap<NodeId, Micros>,
    /// The last chunks that were fetched from each node had not been sent before then.
    fetched_from: BTreeMap<NodeId, Micros>,
    /// What a machine admitted and forgot when it went back, with no chunk fetched meanwhile. If that was brief, nobody can know of it.
    forgotten: Option<(NodeId, std::ops::Range<Micros>)>,
}

impl Recording {
    pub fn new(seed: u64) -> Recording {
        let dice = Dice::new(!seed);
        Recording {
            recorder: Recorder::new(1),
            trace: Vec::new(),
            dice,
            due_at: 0,
            unheard: None,
            first_asked_at: BTreeMap::new(),
            fetched_from: BTreeMap::new(),
            forgotten: None,
        }
    }

    pub fn keep_up(&mut self, cluster: &mut Cluster) {
        let now = cluster.env.now;
        if now < self.due_at {
            return;
        }
        self.due_at = now + INTERVAL;
        self.unheard.take_if(|(_, until, _)| *until < now);
        if self.unheard.is_none() && self.dice.chance(0.01) {
            let until = now + self.dice.scale(INTERVAL..=20 * SECOND);
            self.unheard = Some((self.dice.pick(&cluster.node_ids()), until, self.dice.chance(0.5)));
        }
        for node in &mut cluster.nodes {
            let (id, shown_us) = (node.machine.id, node.machine.clock.read(now).time.0);
            let ask = self.recorder.ask(now, &id.to_string());
            let Some(spool) = node.vitals.running().map(|process| process.spool(shown_us)) else { continue };
            let unheard = self.unheard.filter(|(unheard, ..)| *unheard == id);
            if unheard.is_some_and(|(.., is_asked)| !is_asked) {
                continue;
            }
            let batch = spool.handle_ask(shown_us, ask, self.dice.seed()).expect("there is one recorder");
            let first_asked_at = *self.first_asked_at.entry(id).or_insert(now);
            if unheard.is_none() && !self.dice.chance(0.05) {
                let exchange = now.saturating_sub(self.dice.scale(100..=50 * MS))..now;
                self.recorder.handle_batch(&id.to_string(), exchange, &batch()).expect("a batch decodes");
                self.first_asked_at.remove(&id);
                if self.recorder.ask(now, &id.to_string()).next != ask.next {
                    self.fetched_from.insert(id, first_asked_at);
                }
            }
        }
        self.trace.extend(std::iter::from_fn(|| self.recorder.poll(now)));
    }
}

impl World {
    /// Tells the recording's check that this node is about to forget what was sent to it `since` then.
    /// Its snapshot is from a moment later, and knows of the chunks that were fetched until then.
    pub fn note_going_back(&mut self, node: NodeId, since: Micros, snapshot_at: Micros) {
        let was_fetched = self.recording.fetched_from.get(&node).is_some_and(|&from| from > snapshot_at);
        self.cluster.env.coverage.add([("sim_forgotten_chunks_fetched", u64::from(was_fetched))]);
        self.recording.forgotten = (!was_fetched).then_some((node, since..self.now()));
    }

    /// The trace is sorted, and holds only what was sent, once, in each session's order. It holds every task
    /// that was answered, unless a hole is reported at a node and time at which it was sent.
    pub(crate) fn check_recording(&mut self) {
        let (now, Recording { recorder, trace, forgotten, .. }) = (self.now(), &mut self.recording);
        trace.extend(std::iter::from_fn(|| recorder.drain()));
        assert!(trace.is_sorted_by_key(|sent| sent.at_us), "the recording is not sorted");
        let mut recorded = BTreeMap::new();
        for sent in trace.iter() {
            let (session, seq) = (self.record.names[&sent.session], sent.seq);
            let (account, call) = &self.record.calls[&(session, seq)];
            let is_true = (&sent.name, &sent.args, &sent.id) == (&call.name, &call.args, &call.id);
            assert!(is_true && sent.account == account.to_string(), "{sent:?} was recorded, and never sent");
            let is_in_order = recorded.range((session, seq)..(session + 1, 0)).next().is_none();
            assert!(is_in_order, "task {seq} of session {session} was recorded twice, or out of order");
            recorded.insert((session, seq), sent.at_us);
        }

        let (losses, standstills) = (recorder.losses(0..now), recorder.standstills(0..now));
        let (mut lost, mut overtaken) = (0, 0);
        for task in &self.record.history.tasks {
            let (Some(turn), Some(heard)) = (task.turn, task.outcome()) else { continue };
            let place = (turn.session as usize, turn.seq);
            let is_forgotten = forgotten.as_ref().is_some_and(|(node, during)| {
                let overlaps = |it: &Hole| it.during_us.start < during.end && during.start < it.during_us.end;
                let is_said = standstills.iter().any(|it| it.node == node.to_string() && overlaps(it));
                let is_brief = during.end - during.start <= STANDSTILL_US;
                node.0 == heard.node
                    && task.sent.last().is_some_and(|at| during.contains(at))
                    && (is_said || is_brief)
            });
            if recorded.contains_key(&place) || is_forgotten {
                continue;
            }
            let has_hole = |node: NodeId, sent_at: Micros| {
                let mut holes = losses.holes.iter().filter(|hole| hole.node == node.to_string());
                holes.any(|it| it.during_us.start <= heard.at + SLACK && sent_at <= it.during_us.end + SLACK)
            };
            lost += 1;
            if !has_hole(NodeId(heard.node), task.sent[0]) {
                // An earlier copy fell in a hole, and the one that was answered came after a successor was written.
                let successor = recorded.range(place..(place.0 + 1, 0)).next();
                let is_overtaken = successor.is_some_and(|(_, at_us)| at_us + HELD_BACK <= heard.at + SLACK);
                let fell = self.record.copies[&place].iter().any(|&(node, at)| has_hole(node, at));
                overtaken += 1;
                let is_reported = is_overtaken && fell && overtaken <= losses.missing;
                assert!(is_reported, "the recording lacks {task}, and admits to {losses:?}");
            }
        }
        let counts = [
            ("sim_tasks_recorded", recorded.len() as u64),
            ("sim_tasks_lost_to_the_recording", lost),
            ("sim_tasks_too_late_for_the_recording", overtaken),
        ];
        self.cluster.env.coverage.add(counts);
    }
}
