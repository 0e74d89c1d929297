//! Nodes with clocks of their own, and a recorder, under virtual time.

use bytes::Bytes;
use unzoned_recording::{Hole, LEASE_US, Losses, Recorder, Sent, Spool, Tape};

const MS: u64 = 1_000;
const NAMES: [&str; 2] = ["a", "b"];

#[derive(Default)]
struct Node {
    spool: Spool,
    tape: Option<Tape>,
    ahead_us: u64,
    /// Asks reach it, but its answers are lost.
    is_mute: bool,
    is_deaf: bool,
}

struct Rig {
    now_us: u64,
    began_us: u64,
    nodes: [Node; 2],
    recorder: Recorder,
    trace: Vec<Sent>,
}

fn sent(at_us: u64, session: &str, seq: u64, args: Bytes) -> Sent {
    Sent {
        at_us,
        session: session.into(),
        seq,
        had_run: false,
        account: "7".into(),
        name: "hit".into(),
        args,
        id: None,
        ack: 0,
    }
}

impl Rig {
    fn new() -> Rig {
        let nodes = [Node::default(), Node { ahead_us: 3_600_000 * MS, ..Node::default() }];
        let mut rig = Rig { now_us: 0, began_us: 0, nodes, recorder: Recorder::new(1), trace: Vec::new() };
        while rig.now_us == 0 || !rig.recorder.has_begun() {
            rig.pass(100 * MS);
        }
        Rig { began_us: rig.now_us, ..rig }
    }

    fn admit_with(&mut self, node: usize, session: &str, seq: u64, args: Bytes) {
        self.now_us += 1;
        let Node { tape, ahead_us, .. } = &mut self.nodes[node];
        tape.iter_mut()
            .for_each(|tape| tape.note(&sent(self.now_us + *ahead_us, session, seq, args.clone())));
    }

    fn admit(&mut self, node: usize, session: &str, seq: u64) {
        self.admit_with(node, session, seq, unzoned_protocol::NO_ARGS);
    }

    fn pass(&mut self, time_us: u64) {
        for _ in 0..time_us / (100 * MS) {
            self.now_us += 100 * MS;
            for (node, name) in self.nodes.iter_mut().zip(NAMES) {
                let (ask, shown_us) = (self.recorder.ask(self.now_us, name), self.now_us + node.ahead_us);
                node.spool.collect(shown_us, 0, &mut node.tape);
                let batch = (!node.is_deaf).then(|| node.spool.handle_ask(shown_us, ask, shown_us).unwrap());
                if let Some(batch) = batch.filter(|_| !node.is_mute) {
                    self.recorder.handle_batch(name, self.now_us..self.now_us, &batch()).unwrap();
                }
            }
            self.trace.extend(std::iter::from_fn(|| self.recorder.poll(self.now_us)));
        }
    }

    /// The trace, as each task's session and `seq`.
    fn finish(mut self) -> (String, Losses) {
        let end_us = self.now_us;
        self.pass(3_000 * MS);
        self.trace.extend(std::iter::from_fn(|| self.recorder.drain()));
        assert!(self.trace.is_sorted_by_key(|sent| sent.at_us));
        let tasks: Vec<_> = self.trace.iter().map(|sent| format!("{}{}", sent.session, sent.seq)).collect();
        (tasks.join(" "), self.recorder.losses(self.began_us..end_us))
    }
}

#[test]
fn tasks_of_two_nodes_are_in_their_true_order_though_the_clocks_are_an_hour_apart() {
    let mut rig = Rig::new();
    for (node, session, seq) in [(1, "x", 1), (0, "y", 1), (1, "x", 2), (0, "y", 2)] {
        rig.admit(node, session, seq);
    }
    assert_eq!(rig.finish(), ("x1 y1 x2 y2".into(), Losses::default()));
}

#[test]
fn a_task_is_recorded_once_however_late_and_wherever_it_is_sent_again() {
    let mut rig = Rig::new();
    for node in [1, 0, 1] {
        rig.admit(node, "x", 1);
        rig.admit(node, "y", 1);
    }
    rig.pass(60_000 * MS);
    rig.admit(0, "x", 1);
    rig.admit(0, "x", 2);
    assert_eq!(rig.finish(), ("x1 y1 x2".into(), Losses::default()));
}

#[test]
fn a_session_keeps_its_order_when_times_contradict_it() {
    let mut rig = Rig::new();
    rig.admit(1, "x", 2);
    rig.pass(300 * MS);
    rig.admit(0, "y", 1);
    rig.admit(0, "x", 1);
    assert_eq!(rig.finish(), ("x1 x2 y1".into(), Losses::default()));
}

#[test]
fn a_node_that_is_unheard_for_a_few_seconds_loses_nothing() {
    let mut rig = Rig::new();
    rig.nodes[0].is_mute = true;
    rig.admit(0, "x", 1);
    rig.admit(1, "x", 2);
    rig.pass(LEASE_US / 2);
    rig.nodes[0].is_mute = false;
    assert_eq!(rig.finish(), ("x1 x2".into(), Losses::default()));
}

#[test]
fn a_node_that_restarts_takes_part_again_and_what_it_lost_is_reported() {
    let mut rig = Rig::new();
    rig.admit(1, "x", 1);
    rig.pass(100 * MS);
    let heard_until_us = rig.now_us;
    rig.admit(1, "x", 2);
    rig.nodes[1] = Node::default();
    rig.pass(200 * MS);
    let during_us = heard_until_us..rig.now_us;
    rig.admit(1, "x", 3);
    let holes = vec![Hole { node: "b".into(), during_us }];
    assert_eq!(rig.finish(), ("x1 x3".into(), Losses { holes, missing: 1, ..Losses::default() }));
}

#[test]
fn a_node_that_is_no_longer_asked_stops_and_the_trace_goes_on_without_it() {
    let mut rig = Rig::new();
    rig.nodes[0].is_deaf = true;
    rig.admit(1, "x", 1);
    rig.pass(LEASE_US + 200 * MS);
    assert!(rig.nodes[0].tape.is_none() && !rig.nodes[0].spool.is_recording());
    assert_eq!(rig.trace.len(), 1);
    let holes = vec![Hole { node: "a".into(), during_us: rig.began_us..rig.now_us }];
    assert_eq!(rig.finish().1.holes, holes);
}

#[test]
fn what_finds_no_room_is_dropped_and_counted_exactly() {
    let (mut rig, args) = (Rig::new(), Bytes::from(vec![0; 200_000]));
    rig.nodes[0].is_mute = true;
    for seq in 1..=600 {
        rig.admit_with(0, "x", seq, args.clone());
        rig.pass(if seq % 30 == 0 { 100 * MS } else { 0 });
    }
    rig.nodes[0].is_mute = false;
    let (trace, losses) = rig.finish();
    let written = trace.split(' ').count() as u64;
    assert!((300..360).contains(&written), "{written} tasks were kept");
    assert_eq!((losses.dropped, losses.holes), (vec![("a".into(), 600 - written)], vec![]));
}

#[test]
fn a_second_recording_is_refused_until_the_first_has_stopped() {
    let Rig { now_us, nodes: [Node { mut spool, .. }, _], .. } = Rig::new();
    let ask = Recorder::new(2).ask(0, "a");
    spool.stop(2);
    assert!(spool.handle_ask(now_us, ask, 9).is_err());
    spool.stop(1);
    assert!(spool.handle_ask(now_us, ask, 9).is_ok());
}

#[test]
fn a_line_names_the_player_by_a_number_only_if_that_is_its_exact_name() {
    let line = |account: &str, id: Option<&str>| {
        let sent = sent(1500, "secret", 3, Bytes::from_static(b"\x81\xa2to\x4d"));
        let mut line = Vec::new();
        Sent { account: account.into(), id: id.map(Into::into), ..sent }.write_line(&mut line);
        String::from_utf8(line).unwrap()
    };
    assert_eq!(line("17", None), "{\"t\":1500,\"player\":17,\"task\":\"hit\",\"args\":{\"to\":77}}\n");
    for account in ["ann", "017", "+17", "9007199254740993"] {
        assert!(line(account, None).contains(&format!("\"player\":\"{account}\"")));
    }
    assert!(
        line("0", Some("a\"b")).ends_with("0,\"task\":\"hit\",\"args\":{\"to\":77},\"id\":\"a\\\"b\"}\n")
    );
}

/// While the recorder cannot reach it, the node admits a task, and then goes back to a snapshot from before that.
fn losses_after_going_back(clock_goes_back_us: u64) -> Losses {
    let mut rig = Rig::new();
    rig.nodes[1].is_deaf = true;
    rig.pass(1_000 * MS);
    rig.admit(1, "x", 1);
    let node = &mut rig.nodes[1];
    (node.tape, node.is_deaf) = (Some(Tape::default()), false);
    node.ahead_us -= clock_goes_back_us;
    rig.pass(1_000 * MS);
    let (trace, losses) = rig.finish();
    assert_eq!(trace, "");
    losses
}

#[test]
fn a_node_whose_clock_has_lost_time_may_have_forgotten_tasks() {
    let holes = losses_after_going_back(500 * MS).holes;
    assert!(matches!(&holes[..], [Hole { node, .. }] if node == "b"), "{holes:?}");
}

/// See journal/bugs/resumed-recording.md.
#[test]
#[should_panic(expected = "a task was lost in silence")]
fn known_bug_a_node_that_has_gone_back_is_reported_though_its_clock_has_run_on() {
    assert_ne!(losses_after_going_back(0), Losses::default(), "a task was lost in silence");
}

#[test]
fn a_first_answer_that_was_slow_is_not_taken_for_a_clock_that_has_lost_time() {
    let (mut recorder, mut spool) = (Recorder::new(1), Spool::default());
    let mut tape = None;
    for exchange_us in [0..2_000 * MS, 2_000 * MS..3_000 * MS, 3_100 * MS..3_100 * MS] {
        spool.collect(exchange_us.end, 0, &mut tape);
        let batch = spool.handle_ask(exchange_us.end, recorder.ask(exchange_us.start, "a"), 7).unwrap();
        recorder.handle_batch("a", exchange_us, &batch()).unwrap();
    }
    assert_eq!(recorder.losses(3_000 * MS..3_100 * MS), Losses::default());
}

/// Its dice have gone back too, so it draws the id of the take that it has forgotten.
#[test]
fn a_node_that_goes_back_to_before_a_recording_does_not_pass_its_new_take_off_as_the_old() {
    let mut rig = Rig::new();
    rig.admit(0, "x", 1);
    let ask = rig.recorder.ask(rig.now_us, "a");
    rig.nodes[0] = Node::default();
    let batch = rig.nodes[0].spool.handle_ask(rig.now_us, ask, ask.take).unwrap()();
    rig.recorder.handle_batch("a", rig.now_us..rig.now_us, &batch).unwrap();
    let (trace, losses) = rig.finish();
    assert!(trace.is_empty() && !losses.holes.is_empty(), "a task was lost in silence");
}

#[test]
fn a_node_that_goes_back_a_second_while_its_clock_runs_on_is_said_to_have_stood_still() {
    let [mut rig, mut snapshot] = [(); 2].map(|()| Rig::new());
    rig.nodes[1].is_deaf = true;
    rig.pass(500 * MS);
    rig.admit(1, "x", 1);
    let admitted_us = rig.now_us;
    rig.pass(500 * MS);
    rig.nodes[1] = Node { is_mute: true, ..std::mem::take(&mut snapshot.nodes[1]) };
    rig.pass(300 * MS);
    rig.nodes[1].is_mute = false;
    rig.pass(300 * MS);
    let said = rig.recorder.standstills(rig.began_us..rig.now_us);
    let covers = |it: &Hole| it.node == "b" && it.during_us.contains(&admitted_us);
    assert!(matches!(&said[..], [only] if covers(only)), "a task was lost in silence: {said:?}");
    assert_eq!(rig.finish(), (String::new(), Losses::default()));
}

#[test]
fn a_pause_is_not_taken_for_a_round_trip_and_times_are_as_good_as_the_quickest() {
    let (mut recorder, mut spool, mut tape) = (Recorder::new(1), Spool::default(), None);
    let mut exchange = |tape: &mut Option<Tape>, exchange_us: std::ops::Range<u64>| {
        spool.collect(exchange_us.end, 0, tape);
        let batch = spool.handle_ask(exchange_us.end, recorder.ask(exchange_us.start, "a"), 7).unwrap();
        recorder.handle_batch("a", exchange_us, &batch()).unwrap();
        recorder.round_trip_us()
    };
    assert_eq!(exchange(&mut tape, 0..1_800 * MS), 1_800 * MS);
    assert_eq!(exchange(&mut tape, 1_900 * MS..1_902 * MS), 2 * MS);
    tape.as_mut().unwrap().note(&sent(1_950 * MS, "s", 1, unzoned_protocol::NO_ARGS));
    assert_eq!(exchange(&mut tape, 2_000 * MS..3_900 * MS), 2 * MS);
    assert!(recorder.drain().unwrap().at_us.abs_diff(1_950 * MS) <= 2 * MS);
}

#[test]
fn a_task_that_takes_the_number_of_one_that_never_ran_is_recorded_too_and_once() {
    for pause_us in [0, 60_000 * MS] {
        let (mut rig, other) = (Rig::new(), Bytes::from_static(b"\x81\xa1a\x01"));
        (1..=3).for_each(|seq| rig.admit(0, "x", seq));
        for node in [1, 0] {
            rig.pass(pause_us);
            (2..=4).for_each(|seq| rig.admit_with(node, "x", seq, other.clone()));
        }
        assert_eq!(rig.finish(), ("x1 x2 x3 x2 x3 x4".into(), Losses::default()));
    }
}

#[test]
fn a_task_is_recorded_though_a_stand_in_has_had_its_number() {
    let mut rig = Rig::new();
    let Node { tape, ahead_us, .. } = &mut rig.nodes[0];
    let copy = sent(rig.now_us + *ahead_us + 1, "x", 1, unzoned_protocol::NO_ARGS);
    tape.as_mut().unwrap().note(&Sent { name: unzoned_protocol::STAND_IN.into(), ..copy });
    for node in [1, 0] {
        rig.pass(60_000 * MS);
        rig.admit(node, "x", 1);
    }
    rig.pass(3_000 * MS);
    assert_eq!(rig.trace.iter().filter(|it| it.name == "hit").count(), 1);
}

#[test]
fn what_is_sent_in_place_of_an_expired_task_is_a_copy_of_it() {
    for (node, pause_us) in [(0, 0), (1, 0), (0, 60_000 * MS)] {
        let mut rig = Rig::new();
        rig.admit(1 - node, "x", 1);
        rig.pass(pause_us);
        let Node { tape, ahead_us, .. } = &mut rig.nodes[node];
        let copy = sent(rig.now_us + *ahead_us + 1, "x", 1, unzoned_protocol::NO_ARGS);
        tape.as_mut().unwrap().note(&Sent { name: unzoned_protocol::STAND_IN.into(), ..copy });
        rig.pass(3_000 * MS);
        assert_eq!(Vec::from_iter(rig.trace.iter().map(|it| it.name.as_str())), ["hit"]);
    }
}
