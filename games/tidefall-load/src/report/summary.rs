//! A report as a person reads it.

use std::fmt::{self, Display, Formatter};

use indicatif::{HumanBytes, HumanCount};

use super::recovery::Target;
use super::timing::{FOREVER_MS, Figures};
use super::{Cost, Reach, Recovery, Report, Setup, Surroundings, Verdict};
use crate::fleet::Fleet;

/// Of more nodes than this, only the busiest are shown.
const NODES_SHOWN: usize = 12;
/// How much of the start is shown second by second, be it warm-up or not.
const FIRST_SECONDS: usize = 10;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "\n{}\n", self.setup)?;
        self.table(f)?;
        self.cost.time_spent.fmt(f)?;
        self.servers(f)?;
        let (timing, all) = (&self.timing, &self.timing.all);
        let per_s = |rate: f64| HumanCount(rate.round() as u64);
        let (committed, offered) = (per_s(timing.committed_per_s), per_s(timing.offered_per_s));
        line(f, "committed", format_args!("{committed} tasks a second, of {offered} offered"))?;
        let mishaps = [
            (all.rejected, "rejected by the game"),
            (all.unavailable, "unavailable"),
            (all.given_up, "given up"),
            (all.refused, "told busy"),
            (all.late, "late"),
            (all.unanswered, "unanswered"),
            (self.resumes, "reconnections"),
        ];
        let mishaps = mishaps.iter().filter(|(count, _)| *count > 0);
        let mishaps: Vec<_> = mishaps.map(|(count, what)| format!("{} {what}", HumanCount(*count))).collect();
        if !mishaps.is_empty() {
            line(f, "also", mishaps.join(", "))?;
        }
        if let Some(Figures { refused, .. }) = timing.bystanders {
            line(f, "bystanders", format_args!("{} told busy", HumanCount(refused)))?;
        }
        self.first_seconds(f)?;
        let cpu =
            self.generator_cpu_us_per_task.map_or(String::new(), |us| format!(", {us:.0} µs of CPU a task"));
        line(f, "generator", format_args!("{} ms behind at p99{cpu}", ms(timing.generator_lateness.p99_ms)))?;
        if let Some(late_ms) = timing.settled_within_ms {
            line(f, "the lot", format_args!("settled within {} ms of its time", ms(late_ms)))?;
        }
        let worst_ms = timing.windows.iter().map(|window| window.figures.wait.p99_ms).fold(0.0, f64::max);
        let within = if timing.within_tick { "yes" } else { "NO" };
        line(f, "within the tick", format_args!("{within}: p99 is {} ms in the worst 10 s", ms(worst_ms)))?;
        self.to_watchers.iter().try_for_each(|reach| reach.fmt(f))?;
        self.recovery.iter().chain(&self.later_recoveries).try_for_each(|recovery| recovery.fmt(f))?;
        self.fleet.iter().try_for_each(|fleet| fleet.fmt(f))?;
        write!(f, "{}", self.verdict)
    }
}

impl Report {
    fn table(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "{:>18} {:>11} {:>9} {:>9} {:>9} {:>9}",
            "", "tasks", "p50 ms", "p99 ms", "p99.9 ms", "max ms"
        )?;
        let timing = &self.timing;
        let sides = [
            ("storm", &timing.storm),
            ("outside the storm", &timing.outside_storm),
            ("participants", &timing.participants),
            ("bystanders", &timing.bystanders),
        ];
        let sides = sides.into_iter().filter_map(|(name, figures)| Some((name, figures.as_ref()?)));
        let kinds = timing.kinds.iter().map(|(name, figures)| (name.as_str(), figures));
        for (name, Figures { offered, wait, .. }) in kinds.chain(sides).chain([("all", &timing.all)]) {
            let [p50, p99, p999, max] = [wait.p50_ms, wait.p99_ms, wait.p999_ms, wait.max_ms].map(ms);
            let offered = HumanCount(*offered).to_string();
            writeln!(f, "{name:>18} {offered:>11} {p50:>9} {p99:>9} {p999:>9} {max:>9}")?;
        }
        writeln!(f)
    }

    fn first_seconds(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let seconds = self.timing.timeline.iter().take(FIRST_SECONDS).map(|second| &second.figures);
        let (p99, busy): (String, String) = seconds
            .filter(|it| it.offered > 0)
            .map(|it| (format!("{:>7}", ms(it.wait.p99_ms)), format!("{:>7}", it.refused)))
            .unzip();
        line(f, "first seconds: p99", p99)?;
        line(f, "told busy", busy)
    }

    fn servers(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let seconds = self.setup.seconds;
        let mut shown: Vec<_> = self.nodes.iter().collect();
        if shown.len() > NODES_SHOWN {
            line(f, "nodes", format_args!("the {NODES_SHOWN} busiest of {}:", shown.len()))?;
            shown.sort_by_key(|node| std::cmp::Reverse(node.cpu_us));
        }
        for node in shown.into_iter().take(NODES_SHOWN) {
            let cores = node.cpu_us as f64 / 1e6 / seconds;
            let per_s = HumanCount((node.counter("tasks_committed") as f64 / seconds) as u64);
            let mut text =
                format!("{per_s} tasks a second, {cores:.2} cores, {}", HumanBytes(node.max_rss_bytes));
            if node.missed_samples + node.restarts > 0 {
                text += &format!(" (silent for {} s; restarts: {})", node.missed_samples, node.restarts);
            }
            line(f, &node.name, text)?;
        }
        let cost @ Cost { server_cpu_us_per_task: Some(cpu), log_bytes_per_task: Some(log), .. } = &self.cost
        else {
            return Ok(());
        };
        let waited = cost.waited_share.unwrap_or(0.0) * 100.0;
        line(
            f,
            "each task",
            format_args!("{cpu:.0} µs of CPU, {log:.0} bytes of log; {waited:.0}% waited for another cell"),
        )?;
        line(f, "for each commit", &cost.per_commit)?;
        if let (Some(packets), Some(writes), Some(bytes)) =
            (cost.peer_packets_per_task, cost.peer_writes_per_task, cost.peer_bytes_per_task)
        {
            let text = format!("{packets:.2} packets in {writes:.2} writes, {bytes:.0} bytes, for each task");
            line(f, "between nodes", text)?;
        }
        if let (Some(share), Some(moves)) = (cost.beside_share, cost.player_moves) {
            let text = format!(
                "{:.0}% of tasks came in at their cell's node; players moved {moves} times",
                share * 100.0
            );
            line(f, "beside", text)?;
        }
        if let (Some(object), Some(times)) = (&cost.most_moved_object, cost.most_moved_per_s) {
            line(f, "most moved", format_args!("{object}, {times} times in a second"))?;
        }
        writeln!(f, "{}", cost.surroundings)
    }
}

impl Display for Surroundings {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for (name, times) in [("round trip", &self.round_trip), ("sync", &self.sync)] {
            let Some(times) = times else { continue };
            line(f, name, format_args!("mean {:.2} ms, p99 within {} ms", times.mean_ms, ms(times.p99_ms)))?;
        }
        if let (Some(all), Some(most)) = (self.stolen_share, self.most_stolen_share) {
            let (all, most) = (all * 100.0, most * 100.0);
            line(f, "stolen time", format_args!("{all:.0}%, and {most:.0}% on the worst machine"))?;
        }
        self.simulated.iter().try_for_each(|delays| line(f, "SIMULATED", delays))
    }
}

impl Display for Setup {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Setup { scenario, seconds, warm_up_s, .. } = self;
        let players = HumanCount(self.players.into());
        write!(
            f,
            "Tidefall, {scenario}: {players} players, {seconds:.0} s timed after {warm_up_s:.0} s of warm-up"
        )?;
        self.seed.map_or(Ok(()), |seed| write!(f, ", seed {seed}"))
    }
}

impl Display for Reach {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for (name, it) in
            [("ship to watcher", &self.ships), ("boss to watchers", &self.boss), ("chat", &self.messages)]
        {
            let [p50, p99, max] = [it.delay.p50_ms, it.delay.p99_ms, it.delay.max_ms].map(ms);
            line(f, name, format_args!("p50 {p50}, p99 {p99}, max {max} ms, of {}", HumanCount(it.pairs)))?;
        }
        if self.messages_missed > 0 {
            line(f, "", format_args!("{} messages were lost in gaps", HumanCount(self.messages_missed)))?;
        }
        let (within, per_s) =
            (if self.within_100_ms { "yes" } else { "NO" }, HumanCount(self.values_per_s as u64));
        line(f, "seen within 100 ms", format_args!("{within}: watchers got {per_s} values a second"))
    }
}

impl Display for Recovery {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Recovery { at_s, back_s, sessions_affected, elections, .. } = self;
        let during = format!("from {at_s:.1} to {back_s:.1} s");
        match &self.target {
            Some(Target { fault, node, objects_owned, .. }) => {
                line(f, fault, format_args!("{node}, with {objects_owned} objects, {during}"))?;
            }
            None => line(f, "fault", during)?,
        }
        let took =
            self.time_to_recover_ms.map_or("not before the node was back".into(), |ms| format!("{ms} ms"));
        line(f, "recovery", format_args!("{took}, for {sessions_affected} sessions; {elections} elections"))?;
        line(f, "the others", format_args!("p99 is {} ms", ms(self.others.wait.p99_ms)))?;
        line(f, "second stall", if self.second_stall { "YES" } else { "no" })
    }
}

impl Display for Fleet {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let mut longest: Vec<_> = self.stalls.iter().collect();
        longest.sort_by_key(|stall| std::cmp::Reverse(stall.lasted_ms));
        let longest: Vec<_> =
            longest.iter().take(3).map(|it| format!("{} ms from {:.1} s", it.lasted_ms, it.from_s)).collect();
        if !longest.is_empty() {
            line(f, "longest stalls", longest.join(", "))?;
        }
        if let Some(seconds) = self.seeding_s {
            line(
                f,
                "seeding",
                format_args!("{} objects in {seconds:.1} s", HumanCount(self.objects_seeded)),
            )?;
        }
        line(f, "logging in", format_args!("{:.1} s, from {} machines", self.login_s, self.parts))?;
        if let Some(seconds) = self.audit_s {
            line(
                f,
                "auditing",
                format_args!("{seconds:.1} s; runs checked together: {}", self.runs_checked_together),
            )?;
        }
        Ok(())
    }
}

impl Display for Verdict {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let tasks = HumanCount(self.tasks_checked as u64);
        line(f, "check", format_args!("{} ({}, {tasks} tasks)", self.check, self.check_depth))?;
        if self.tasks_of_unknown_fate > 0 {
            let (unknown, skipped) =
                (HumanCount(self.tasks_of_unknown_fate), HumanCount(self.replies_not_compared));
            line(
                f,
                "",
                format_args!("{unknown} were never answered, so {skipped} replies could not be compared"),
            )?;
        }
        line(f, "audit", &self.audit)
    }
}

fn line(f: &mut Formatter<'_>, name: &str, text: impl Display) -> fmt::Result {
    writeln!(f, "{name:>18} {text}")
}

fn ms(value: f64) -> String {
    if value >= FOREVER_MS { "∞".into() } else { format!("{value:.1}") }
}
