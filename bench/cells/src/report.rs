//! What is printed: a line for each second, and a summary of the timed part.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use tidefall_load::report::PerCommit;
use unzoned_cell::Time;

use crate::waits::{Wait, Waits};
use crate::world::World;

/// What had been done by some moment.
pub struct Sample {
    at: Time,
    counts: BTreeMap<&'static str, u64>,
    /// By each leader's thread.
    spent: Vec<Duration>,
    bytes_sent: Vec<u64>,
    working: usize,
}

/// What was done between two samples.
pub struct Stretch {
    span: Range<Time>,
    counts: BTreeMap<&'static str, u64>,
    /// How much of that time each leader's thread was at work, from the least.
    busy_percents: Vec<f64>,
    /// By one leader.
    most_bytes_sent: u64,
}

impl Sample {
    pub fn of(world: &World) -> Sample {
        let spent = world.leaders().iter().map(|host| host.spent).collect();
        let working = world.leaders().iter().filter(|host| !host.replica.status().rests).count();
        let bytes_sent = world.leaders().iter().map(|host| host.bytes_sent).collect();
        Sample { at: world.now.time, counts: world.counts(), spent, bytes_sent, working }
    }

    pub fn since(&self, before: &Sample) -> Stretch {
        let counts = self.counts.iter().map(|(name, count)| (*name, count - before.counts[name])).collect();
        let spent = self.spent.iter().zip(&before.spent).map(|(now, before)| *now - *before);
        let mut busy_percents =
            Vec::from_iter(spent.map(|it| 100.0 * it.div_duration_f64(self.at - before.at)));
        busy_percents.sort_by(f64::total_cmp);
        let sent = self.bytes_sent.iter().zip(&before.bytes_sent).map(|(now, before)| now - before);
        Stretch { span: before.at..self.at, counts, busy_percents, most_bytes_sent: sent.max().unwrap_or(0) }
    }
}

impl Stretch {
    pub fn count(&self, name: &str) -> u64 {
        self.counts[name]
    }

    fn seconds(&self) -> f64 {
        (self.span.end - self.span.start).as_secs_f64()
    }

    fn per_commit(&self, name: &str) -> f64 {
        self.count(name) as f64 / self.count("tasks_committed").max(1) as f64
    }

    /// The median thread's, and the busiest's.
    fn busy_percents(&self) -> (f64, f64) {
        let all = &self.busy_percents;
        (all[all.len() / 2], all[all.len() - 1])
    }
}

/// Those who take part in a storm are shown apart from the rest.
pub fn print_waits(waits: Vec<Wait>, samples: &[Sample], timed: &Stretch) {
    let crowd = BTreeSet::from_iter(waits.iter().filter(|it| it.is_of_storm).map(|it| it.player));
    let group =
        |takes_part| waits.iter().copied().filter(|it| crowd.contains(&it.player) == takes_part).collect();
    let groups = (!crowd.is_empty()).then(|| [true, false].map(|it| Waits::new(group(it))));
    let all = Waits::new(waits);
    let apart = if groups.is_some() { "  bystanders' p99" } else { "" };
    println!("second  answered  refused  p99 ms  waited  median  busiest  cells  MB{apart}");
    for (second, pair) in samples.windows(2).enumerate() {
        let stretch = pair[1].since(&pair[0]);
        let (span, (median, busiest)) = (&stretch.span, stretch.busy_percents());
        println!(
            "{second:6} {:9} {:8} {:>7} {:6.1}% {median:6.0}% {busiest:7.0}% {:6} {:3}{}",
            all.answered(span),
            all.refused(span),
            all.percentile(span, 99),
            100.0 * stretch.per_commit("tasks_waited"),
            pair[1].working,
            stretch.most_bytes_sent / 1_000_000,
            groups.as_ref().map_or(String::new(), |[_, rest]| format!("{:>17}", rest.percentile(span, 99))),
        );
    }
    let groups = ["participants", "bystanders"].into_iter().zip(groups.iter().flatten());
    for (name, waits) in groups.chain([("all", &all)]) {
        let (per_s, refused) =
            (waits.answered(&timed.span) as f64 / timed.seconds(), waits.refused(&timed.span));
        let [p50, p99] = [50, 99].map(|percent| waits.percentile(&timed.span, percent));
        println!("{name}: {per_s:.0} answered/s, p50 {p50}, p99 {p99}, {refused} refused");
    }
}

pub fn print_costs(timed: &Stretch, unanswered: u64, with_counters: bool) {
    let (tasks_per_s, (median, busiest)) =
        (timed.count("tasks_committed") as f64 / timed.seconds(), timed.busy_percents());
    println!(
        "{tasks_per_s:.0} tasks/s, {:.2} µs and {:.0} log bytes each, {:.0} between nodes, median thread {median:.0}%, busiest {busiest:.0}%, \
         {:.1}% waited, {} rejected, {unanswered} unanswered",
        1e4 * timed.busy_percents.iter().sum::<f64>() / tasks_per_s,
        timed.per_commit("log_bytes"),
        timed.per_commit("peer_bytes_sent"),
        100.0 * timed.per_commit("tasks_waited"),
        timed.count("tasks_rejected"),
    );
    println!("for each commit: {}", PerCommit::new(|name| timed.counts.get(name).copied()));
    for name in timed.counts.keys().filter(|name| with_counters && timed.per_commit(name) >= 0.0005) {
        println!("{name} {:.3}", timed.per_commit(name));
    }
}
