//! The busiest node is killed, paused, cut off or stopped under load. All times are the simulator's.

use unzoned_cell::{Config, Event, NodeId};
use unzoned_sim::{Costs, Cut, Errand, Fault, Hang, MS, SECOND, Setup};

use crate::stage::{A, B, Stage};

const TICK: u64 = 50 * MS;
const PLAYERS: usize = 40;
const LISTS_EACH: u64 = 3;
const TASKS_PER_S: u64 = 200;

/// The players' objects are all in one cell, and in its store rather than its overlay.
struct Peak {
    stage: Stage,
    players: Vec<usize>,
}

impl Peak {
    fn new(seed: u64) -> Peak {
        let cell = Config { checkpoint_bytes: 20_000, ..Config::default() };
        let costs = Some(Costs::times(10));
        let mut stage = Stage::new(Setup { cell, costs, packs: true, ..Setup::quiet(seed, 3, 3) });
        let players = Vec::from_iter((0..PLAYERS).map(|n| stage.add_player(Some(NodeId(1 + n as u16 % 3)))));
        for &player in &players {
            let lists = Vec::from_iter((0..LISTS_EACH).map(|n| stage.list_in(A, &format!("{player}-{n}"))));
            stage.give_script(player, move |dice| Errand::Append(vec![dice.pick(&lists)]));
        }
        stage.offer(&players, TASKS_PER_S);
        stage.run_for(11 * SECOND);
        Peak { stage, players }
    }

    fn leader(&self) -> NodeId {
        self.stage.leader(A)
    }

    fn loaded(&self, node: NodeId) -> u64 {
        self.stage.cluster.count(node, A, Event::ObjectsLoaded)
    }

    /// Its players have all left. They go where they would have gone by themselves.
    fn move_players_from(&mut self, lost: NodeId) {
        let others = self.stage.others(lost);
        for (n, &player) in self.players.iter().enumerate().filter(|(n, _)| 1 + *n as u16 % 3 == lost.0) {
            self.stage.move_player(player, others[n % 2]);
        }
    }

    /// Nobody is refused, the new leader reads next to nothing, and from `back_after` on all are within the tick. Returns the
    /// longest wait.
    fn check_recovery(&mut self, lost: NodeId, began: u64, back_after: u64) -> u64 {
        self.stage.run_for(3 * SECOND);
        let ended = self.stage.now() - 200 * MS;
        let [all, late] =
            [began - TICK, began + back_after].map(|from| self.stage.tally(&self.players, from..ended));
        assert_ne!(self.leader(), lost);
        assert_eq!((all.refused, all.unavailable), (0, 0));
        assert!(late.sent > TASKS_PER_S && late.p99 <= TICK, "{late:?}");
        let loaded = self.loaded(self.leader());
        assert!(loaded < 10, "the new leader has read {loaded} objects from its disk");
        all.longest_silence
    }
}

fn at_peak(scenario: impl Fn(&mut Peak, NodeId, u64)) {
    for seed in 0..2 {
        let mut peak = Peak::new(seed);
        let (leader, now) = (peak.leader(), peak.stage.now());
        scenario(&mut peak, leader, now);
        if let Err(anomaly) = unzoned_check::check(&peak.stage.history()) {
            panic!("{anomaly}");
        }
    }
}

/// As a real node does when a connection closes, or has been silent for 200 ms.
fn suspect(stage: &mut Stage, lost: NodeId) {
    stage.others(lost).into_iter().for_each(|node| stage.apply(Fault::Suspect(node, lost)));
}

fn kill(peak: &mut Peak, lost: NodeId) {
    peak.stage.apply(Fault::Crash(lost));
    peak.stage.run_for(20 * MS);
    suspect(&mut peak.stage, lost);
    peak.move_players_from(lost);
}

fn go_silent(peak: &mut Peak, lost: NodeId) {
    peak.stage.run_for(200 * MS);
    suspect(&mut peak.stage, lost);
    peak.stage.run_for(50 * MS);
    peak.move_players_from(lost);
}

#[test]
fn players_are_back_within_the_tick_a_fifth_of_a_second_after_a_kill() {
    at_peak(|peak, leader, began| {
        kill(peak, leader);
        peak.check_recovery(leader, began, 200 * MS);
    });
}

#[test]
fn players_are_back_within_the_tick_two_fifths_of_a_second_after_a_pause() {
    at_peak(|peak, leader, began| {
        peak.stage.apply(Fault::Pause(leader));
        go_silent(peak, leader);
        peak.check_recovery(leader, began, 400 * MS);
    });
}

#[test]
fn players_are_back_within_the_tick_two_fifths_of_a_second_after_a_cut() {
    at_peak(|peak, leader, began| {
        peak.stage.isolate(leader);
        go_silent(peak, leader);
        peak.check_recovery(leader, began, 400 * MS);
    });
}

#[test]
fn no_task_waits_for_three_ticks_when_a_leader_is_stopped() {
    at_peak(|peak, leader, began| {
        peak.move_players_from(leader);
        peak.stage.apply(Fault::Stop(leader));
        let longest = peak.check_recovery(leader, began, 500 * MS);
        assert!(longest < 3 * TICK, "{longest} us");
    });
}

/// See journal/bugs/read-outwaits-a-new-leader.md.
#[test]
fn a_task_that_was_sent_to_read_at_a_lost_leader_goes_on_as_soon_as_there_is_another() {
    crate::stage::play(3, 3, |stage| {
        let (player, lost) = (stage.player_in(A), stage.leader(B));
        // Only a cell that has just been heard from is sent reads.
        let list = stage.list_in(B, "seen");
        stage.commit(player, &[], &[&list]);
        stage.run_for(50 * MS);
        let hold = stage.hold(A, "Read(Read");
        let mark = stage.look(player, &list);
        stage.until("the read", |world| world.held(hold) > 0);
        stage.apply(Fault::Crash(lost));
        suspect(stage, lost);
        stage.until("a new leader", |world| world.cluster.leader(B).is_some());
        let elected_at = stage.now();
        stage.await_answer(mark);
        assert!(stage.now() - elected_at < TICK, "{} us", stage.now() - elected_at);
        stage.apply(Fault::Start(lost));
    });
}

#[test]
fn a_split_vote_is_tried_again_well_before_an_election_timeout() {
    crate::stage::play(3, 3, |stage| {
        let (lost, before) = stage.cluster.leader(A).expect("it has one");
        let others = stage.others(lost);
        stage.apply(Fault::Crash(lost));
        stage.run_for(5 * MS);
        // Each hears the other's wish to stand only once it has the same.
        stage.cut(Cut { holds: true, ..Cut::between(&others[..1], &others[1..]) });
        suspect(stage, lost);
        stage.run_for(110 * MS);
        stage.heal_all();
        let healed_at = stage.now();
        stage.until("a new leader", |world| world.cluster.leader(A).is_some());
        let (took, term) = (stage.now() - healed_at, stage.cluster.leader(A).expect("it has one").1.term);
        assert!(term > before.term + 1, "the vote was not split");
        assert!(took < 200 * MS, "{took} us");
        stage.apply(Fault::Start(lost));
    });
}

/// It follows and votes, but reads nothing for so long.
fn restart_cold(peak: &mut Peak, node: NodeId, cold_for: u64) {
    peak.stage.apply(Fault::Crash(node));
    peak.stage.apply(Fault::DiskHang(node, Hang::Reads, cold_for));
    peak.stage.apply(Fault::Start(node));
    peak.stage.run_for(2 * SECOND);
}

/// In the order in which the layout would have them take over.
fn followers(peak: &Peak) -> Vec<NodeId> {
    let seats = peak.stage.cluster.layout().wish(A).seats;
    seats.into_iter().filter(|&node| node != peak.leader()).collect()
}

#[test]
fn a_follower_that_is_still_cold_lets_a_warm_one_win_the_election() {
    at_peak(|peak, leader, _| {
        let followers = followers(peak);
        restart_cold(peak, followers[0], 10 * SECOND);
        // Of two logs that differ, the longer must win.
        peak.stage.offer(&peak.players, 1);
        peak.stage.run_for(SECOND);
        kill(peak, leader);
        peak.stage.run_for(SECOND);
        assert_eq!(peak.leader(), followers[1]);
    });
}

#[test]
fn a_leader_that_is_stopped_hands_over_to_a_warm_follower_rather_than_to_the_first() {
    at_peak(|peak, leader, _| {
        let followers = followers(peak);
        restart_cold(peak, followers[0], 10 * SECOND);
        peak.stage.apply(Fault::Stop(leader));
        peak.stage.run_for(SECOND);
        assert_eq!(peak.leader(), followers[1]);
    });
}

#[test]
fn a_leader_that_is_stopped_waits_for_a_follower_to_get_warm_but_not_for_ever() {
    for (cold_for, goes_after) in [(4 * SECOND, SECOND..3 * SECOND), (60 * SECOND, 8 * SECOND..10 * SECOND)] {
        let peak = &mut Peak::new(0);
        let (leader, followers) = (peak.leader(), followers(peak));
        restart_cold(peak, followers[0], 60 * SECOND);
        restart_cold(peak, followers[1], cold_for);
        peak.stage.apply(Fault::Stop(leader));
        let began = peak.stage.now();
        peak.stage
            .until("a handover", |world| world.cluster.leader(A).is_some_and(|(node, _)| node != leader));
        assert!(goes_after.contains(&(peak.stage.now() - began)), "after {} us", peak.stage.now() - began);
    }
}
