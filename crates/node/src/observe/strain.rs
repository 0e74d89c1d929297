//! When a node is slow or refuses players. The console, `top` and `status` all say so in these words.

use std::time::Duration;

use unzoned_cell::Fullness;

use super::history::Step;

/// A step counts for this long, since a node that is far behind answers nothing in most steps.
const WINDOW_S: u64 = 10;
/// The limits of the alerts `UnzonedSlowTasks` and `UnzonedDiskSlow`.
const TICK: Duration = Duration::from_millis(50);
const SLOW_SYNC: Duration = Duration::from_millis(25);

/// Each step is judged by itself, as it is shown. The words have no figures, so that nodes can be listed together.
pub fn of<'a>(steps: impl Iterator<Item = &'a Step>, now_s: u64) -> Vec<String> {
    let recent = Vec::from_iter(steps.filter(|step| step.at_s + WINDOW_S > now_s));
    let is_over = |p99_ms: Option<f64>, limit: Duration| p99_ms > Some(limit.as_millis() as f64);
    let any = |test: &dyn Fn(&Step) -> bool| recent.iter().any(|step| test(step));
    [
        (any(&|step| step.count("busy") > 0), "tasks told `busy`"),
        (any(&|step| is_over(step.task.within_ms(0.99), TICK)), "over 1% of tasks slower than 50 ms"),
        (any(&|step| is_over(step.sync.within_ms(0.99), SLOW_SYNC)), "over 1% of syncs slower than 25 ms"),
    ]
    .into_iter()
    .filter(|&(is_so, _)| is_so)
    .map(|(_, words)| words.into())
    .collect()
}

/// It lasts even when players have stopped asking.
pub fn of_disk(fullness: Fullness) -> Option<&'static str> {
    match fullness {
        Fullness::Roomy | Fullness::Tight => None,
        Fullness::Full => Some("a disk too full for more data"),
        Fullness::InReserve => Some("a disk too full for writes"),
        Fullness::Closed => Some("a disk too full for writes and logins"),
        Fullness::Exhausted => Some("a disk too full to log anything"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn step(at_s: u64, task_us: u64, sync_us: u64, busy: u64) -> Step {
        let mut step = Step { at_s, counts: [("busy".into(), busy)].into(), ..Step::default() };
        step.task.record(Duration::from_micros(task_us));
        step.sync.record(Duration::from_micros(sync_us));
        step
    }

    #[test]
    fn a_node_is_strained_only_beyond_a_limit_and_only_for_a_while() {
        let count = |step: Step| of([step].iter(), 100).len();
        assert_eq!(
            [step(100, 50_000, 25_000, 0), Step::default(), step(90, 60_000, 30_000, 1)].map(count),
            [0; 3]
        );
        assert_eq!([step(100, 50_001, 1, 0), step(100, 1, 25_001, 0), step(92, 1, 1, 1)].map(count), [1; 3]);
    }
}
