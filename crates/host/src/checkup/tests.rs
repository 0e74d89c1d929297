use super::*;

const NAP: Duration = Duration::from_millis(25);
const ZERO: Duration = Duration::ZERO;

/// The first of three nodes, whose cell is in use. The others lose time only to their processors.
struct Patient {
    checkup: Checkup,
    now: Time,
    status: Status,
    /// Each with when it is due, its sender, and when its probe was sent.
    echoes: Vec<(Time, NodeId, Time)>,
    layout: Layout,
    /// What the layout's other nodes say of themselves.
    strangers: Option<Fitness>,
}

fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

impl Patient {
    fn beside(fellows: [u16; 2]) -> Patient {
        let mut status = crate::leads::tests::status(0, "leader", 30, false);
        status.voters = [1, 2, 3].map(NodeId).into();
        let fitness = |lost| Fitness {
            lost: [lost, 0, 0, 0, 0].map(LostTime),
            watched_s: 30,
            probed_s: 30,
            ..Fitness::default()
        };
        status.fellows = (2..).map(NodeId).zip(fellows.map(fitness)).collect();
        let (layout, (checkup, now, echoes, strangers)) =
            (Layout::founded(vec![], vec![], true), Default::default());
        let mut patient = Patient { checkup, now, status, echoes, layout, strangers };
        patient.rest(11);
        patient
    }

    /// For `seconds`, or until it is shunned or ceases to be. Returns how many have passed. `wake` gives how late a
    /// wake-up is and how long it has queued, and `echo` how long a probe takes.
    fn live(
        &mut self,
        seconds: u64,
        wake: impl Fn(Time) -> (Duration, Duration),
        echo: impl Fn(Time, NodeId) -> Duration,
    ) -> f64 {
        let (began, before) = (self.now, self.shunned_for());
        while self.now - began < Duration::from_secs(seconds) && self.shunned_for() == before {
            let nap = self.checkup.next_nap(NAP);
            let (late, queued) = wake(self.now + nap);
            self.now = self.now + nap + late;
            self.checkup.note_wake(self.now, nap, late, queued);
            for (due, from, sent_at) in self.echoes.extract_if(.., |it| it.0 <= self.now) {
                self.checkup.note_echo(due, from, sent_at, self.strangers);
            }
            self.status.applied += 1;
            let probed = self.checkup.look(self.now, NodeId(1), &self.layout, &[&self.status]);
            self.echoes.extend(probed.into_iter().map(|to| (self.now + echo(self.now, to), to, self.now)));
        }
        (self.now - began).as_secs_f64()
    }

    fn rest(&mut self, seconds: u64) -> f64 {
        self.live(seconds, |_| (ZERO, ZERO), |_, _| ms(2))
    }

    fn freeze_often(&mut self, seconds: u64) -> f64 {
        self.live(seconds, |_| (ms(5), ZERO), |_, _| ms(2))
    }

    fn shunned_for(&self) -> Option<Ailment> {
        self.checkup.findings().shunned_for
    }

    fn lead(&mut self, seconds: u64, hands_over: bool) {
        (self.status.role, self.status.is_handing_over) = (Role::Leader, hands_over);
        self.rest(seconds);
        (self.status.role, self.status.is_handing_over) = (Role::Follower, false);
        self.rest(2);
    }
}

/// A link that stands still for the first 200 ms of every second.
fn stalling(sent_at: Time) -> Duration {
    ms(2 + 200u64.saturating_sub(sent_at.0 / 1000 % 1000))
}

#[test]
fn a_process_that_runs_for_a_third_of_every_ten_milliseconds_is_shunned_within_a_second() {
    let mut patient = Patient::beside([0, 0]);
    assert!(patient.freeze_often(60) < 1.0);
    assert_eq!(patient.shunned_for(), Some(Ailment::Processor));
}

/// See journal/bugs/naps-fall-into-step.md.
#[test]
fn a_process_that_is_stopped_for_a_few_milliseconds_at_even_intervals_is_shunned_within_two_seconds() {
    for period_us in [4000, 4150, 5000, 8333] {
        let (mut patient, runs_us) = (Patient::beside([0, 0]), period_us * 3 / 10);
        let late =
            |due: Time| Some(due.0 % period_us).filter(|&at| at >= runs_us).map_or(0, |at| period_us - at);
        let took_s = patient.live(60, |due| (Duration::from_micros(late(due)), ZERO), |_, _| ms(2));
        assert!(took_s < 2.0, "{took_s} s, with a period of {period_us} us");
    }
}

#[test]
fn a_node_is_not_shunned_beside_fellows_that_are_about_as_bad() {
    let mut patient = Patient::beside([500, 900]);
    patient.freeze_often(60);
    assert_eq!(patient.shunned_for(), None);
}

#[test]
fn short_waits_for_a_core_and_one_long_pause_are_no_ailment() {
    let mut patient = Patient::beside([0, 0]);
    patient.live(60, |_| (ms(5), ms(5)), |_, _| ms(2));
    patient.live(1, |_| (ms(20_000), ZERO), |_, _| ms(2));
    patient.rest(1);
    assert_eq!(patient.shunned_for(), None);
}

#[test]
fn a_node_all_of_whose_links_stall_is_shunned_within_five_seconds() {
    let mut patient = Patient::beside([0, 0]);
    assert!(patient.live(60, |_| (ZERO, ZERO), |at, _| stalling(at)) < 5.0);
    assert_eq!(patient.shunned_for(), Some(Ailment::Links));
}

#[test]
fn a_node_is_not_blamed_for_one_bad_link_for_one_long_cut_or_for_its_own_overload() {
    let mut patient = Patient::beside([0, 0]);
    patient.live(60, |_| (ZERO, ZERO), |at, to| if to == NodeId(2) { stalling(at) } else { ms(2) });
    patient.status.role = Role::Follower;
    let heals_at = patient.now + ms(20_000);
    patient.live(60, |_| (ZERO, ZERO), |at, _| heals_at - at + ms(2));
    (patient.status.role, patient.status.busy_percent) = (Role::Leader, 99);
    patient.live(60, |_| (ZERO, ZERO), |at, _| stalling(at));
    assert_eq!(patient.shunned_for(), None);
}

#[test]
fn a_node_that_is_well_as_a_follower_tells_the_worst_that_it_has_seen_for_longer_at_each_relapse() {
    let mut patient = Patient::beside([0, 0]);
    for shunned_s in [30.0, 60.0, 120.0] {
        patient.freeze_often(60);
        patient.rest(25);
        assert!(patient.checkup.findings().fitness.is_some_and(|it| it.lost[0] > LostTime(300)));
        assert!((shunned_s..shunned_s + 2.0).contains(&(25.0 + patient.rest(1000))));
        patient.rest(60);
    }
}

#[test]
fn a_node_that_loses_a_lead_twice_running_is_shunned_and_after_that_once_is_enough() {
    let mut patient = Patient::beside([0, 0]);
    patient.lead(1, false);
    patient.lead(1, true);
    patient.lead(10, false);
    assert_eq!(patient.shunned_for(), None);
    for shunned_s in [59.0, 89.0] {
        patient.lead(1, false);
        assert_eq!(patient.shunned_for(), Some(Ailment::Elections));
        assert!(patient.rest(1000) > shunned_s);
    }
}

#[test]
fn an_idle_node_probes_nobody() {
    let (mut patient, layout) = (Patient::beside([0, 0]), Layout::founded(vec![], vec![], true));
    let mut look = |after| patient.checkup.look(patient.now + after, NodeId(1), &layout, &[&patient.status]);
    assert_eq!((look(ms(100)).len(), look(ms(4000)).len()), (2, 0));
}

#[test]
fn a_node_that_loses_two_packets_in_a_hundred_is_shunned_within_five_seconds_and_one_that_loses_few_is_not() {
    for (lost, tenths, shunned_for) in [(20, 50, Some(Ailment::PacketLoss)), (2, 600, None)] {
        // Their processors hide nothing.
        let mut patient = Patient::beside([300, 300]);
        for _ in 0..tenths {
            patient.now = patient.now + ms(100);
            [2, 3]
                .into_iter()
                .for_each(|to| patient.checkup.note_losses(patient.now, NodeId(to), 1000, lost, ZERO));
        }
        patient.rest(1);
        assert_eq!(patient.shunned_for(), shunned_for);
    }
}

#[test]
fn a_leader_that_keeps_its_lead_and_gets_no_echo_is_shunned_within_two_seconds() {
    let mut patient = Patient::beside([0, 0]);
    assert!(patient.live(60, |_| (ZERO, ZERO), |_, _| ms(1_000_000)) < 2.0);
    assert_eq!(patient.shunned_for(), Some(Ailment::Links));
}

#[test]
fn a_node_takes_no_lead_from_a_shunned_one_once_it_has_twice_its_share_of_busy_ones() {
    let layout = Layout::founded(vec![], vec![vec![NodeId(1)]], true);
    let shunned = Fitness { lost: [LostTime::ALL; 5], is_shunned: true, ..Fitness::default() };
    for (busy_percent, takes) in [(5, true), (60, false)] {
        let mut patient = Patient::beside([0, 0]);
        let inherited = crate::leads::tests::status(1, "leader", busy_percent, false);
        patient.checkup.look(patient.now, NodeId(1), &layout, &[&patient.status, &inherited]);
        assert_eq!(shunned.yields_to(patient.checkup.findings().fitness.unwrap()), takes);
    }
}

#[test]
fn a_fellow_that_has_only_just_begun_to_measure_makes_nobody_look_bad() {
    let mut patient = Patient::beside([900, 0]);
    patient.rest(30);
    patient.status.fellows.iter_mut().for_each(|(_, it)| it.probed_s = 0);
    patient.status.fellows[1].1.watched_s = 11;
    patient.live(60, |_| (ms(5), ZERO), |at, _| stalling(at));
    assert_eq!(patient.shunned_for(), None);
}

#[test]
fn a_queue_of_tens_of_milliseconds_on_all_links_is_no_ailment_and_one_of_hundreds_is() {
    for (queue_ms, shunned_for) in [(45, None), (200, Some(Ailment::Links))] {
        let mut patient = Patient::beside([0, 0]);
        patient.live(60, |_| (ZERO, ZERO), |_, _| ms(queue_ms));
        assert_eq!(patient.shunned_for(), shunned_for);
    }
}

#[test]
fn beside_busy_fellows_only_long_waits_for_a_core_cost_a_node_its_leads() {
    let cases = [([0, 70], 200, true), ([60, 70], 200, false), ([60, 70], 1000, true)];
    for (busy_percents, crowded_ms_a_second, is_shunned) in cases {
        let mut patient = Patient::beside([0, 0]);
        patient
            .status
            .fellows
            .iter_mut()
            .zip(busy_percents)
            .for_each(|((_, it), busy)| it.busy_percent = busy);
        let wake =
            |now: Time| if now.0 / 1000 % 1000 < crowded_ms_a_second { (ms(9), ms(9)) } else { (ZERO, ZERO) };
        patient.live(60, wake, |_, _| ms(2));
        assert_eq!(patient.shunned_for().is_some(), is_shunned, "{busy_percents:?}, {crowded_ms_a_second}");
    }
}

#[test]
fn a_node_stays_away_while_its_successors_fare_as_badly_unless_they_are_all_busy() {
    for (busy_percent, shunned_s) in [(0, 600.0..700.0), (60, 30.0..35.0)] {
        let mut patient = Patient::beside([0, 0]);
        patient.freeze_often(60);
        for (_, fellow) in &mut patient.status.fellows {
            (fellow.lost[0], fellow.busy_percent) = (LostTime(400), busy_percent);
        }
        assert!(shunned_s.contains(&patient.rest(1000)));
    }
}

#[test]
fn a_node_that_loses_packets_behind_a_queue_keeps_its_leads_beside_fellows_that_are_full_or_shunned_already()
{
    let cases = [([(30, false); 2], true), ([(75, false); 2], false), ([(75, false), (0, true)], false)];
    for (fellows, is_shunned) in cases {
        let mut patient = Patient::beside([0, 0]);
        for ((_, fellow), state) in patient.status.fellows.iter_mut().zip(fellows) {
            (fellow.busy_percent, fellow.is_shunned) = state;
        }
        for _ in 0..300 {
            patient.now = patient.now + ms(100);
            [2, 3]
                .into_iter()
                .for_each(|to| patient.checkup.note_losses(patient.now, NodeId(to), 1000, 40, ms(11)));
        }
        patient.rest(1);
        assert_eq!(patient.shunned_for().is_some(), is_shunned, "{fellows:?}");
    }
}

#[test]
fn a_node_that_loses_packets_with_no_queue_is_shunned_within_five_seconds_beside_fellows_that_are_full() {
    let mut patient = Patient::beside([0, 0]);
    patient.status.fellows.iter_mut().for_each(|(_, fellow)| fellow.busy_percent = 75);
    patient.status.busy_percent = 95;
    patient.rest(1);
    for _ in 0..50 {
        patient.now = patient.now + ms(100);
        [2, 3]
            .into_iter()
            .for_each(|to| patient.checkup.note_losses(patient.now, NodeId(to), 1000, 20, ms(1)));
    }
    patient.rest(1);
    assert_eq!(patient.shunned_for(), Some(Ailment::PacketLoss));
}

/// Its host takes the processor away for so much of each second.
fn stolen(ms_a_second: u64) -> impl Fn(Time) -> (Duration, Duration) {
    move |now| (if now.0 / 1000 % 1000 < ms_a_second { ms(5) } else { ZERO }, ZERO)
}

#[test]
fn a_node_that_is_frozen_for_a_third_of_the_time_is_shunned_beside_busy_fellows_that_are_for_a_tenth() {
    for (stolen_ms, is_shunned) in [(360, true), (220, false)] {
        let mut patient = Patient::beside([110, 110]);
        patient.status.fellows.iter_mut().for_each(|(_, fellow)| fellow.busy_percent = 60);
        patient.live(60, stolen(stolen_ms), |_, _| ms(2));
        assert_eq!(patient.shunned_for().is_some(), is_shunned, "{stolen_ms} ms");
    }
}

#[test]
fn a_node_that_is_paused_again_and_again_is_shunned_on_noisy_hosts_too() {
    let mut patient = Patient::beside([110, 110]);
    let late = |due: Time| ms(Some(due.0 / 1000 % 400).filter(|&at| at >= 100).map_or(0, |at| 400 - at));
    assert!(patient.live(60, |due| (late(due), ZERO), |_, _| ms(2)) < 7.0);
}

#[test]
fn a_node_is_compared_with_the_whole_cluster_and_asks_only_a_few() {
    for (fellows, others, is_shunned) in [([400, 400], 100, true), ([0, 0], 400, false)] {
        let mut patient = Patient::beside(fellows);
        patient.layout = Layout::founded((1..=150).map(NodeId).collect(), vec![], true);
        patient.strangers =
            Some(Fitness { lost: [others, 0, 0, 0, 0].map(LostTime), ..patient.status.fellows[0].1 });
        patient.rest(4);
        let asked = std::cell::RefCell::new(std::collections::BTreeSet::new());
        patient.live(60, stolen(400), |_, to| {
            asked.borrow_mut().insert(to);
            ms(2)
        });
        assert_eq!((patient.shunned_for().is_some(), asked.borrow().len()), (is_shunned, 14));
    }
}
