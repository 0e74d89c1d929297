//! How long the players waited, with those who take part in a storm apart from the rest.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use unzoned_cell::Time;

const SECOND: Duration = Duration::from_secs(1);

/// One task's.
#[derive(Clone, Copy)]
pub struct Wait {
    pub player: usize,
    pub is_of_storm: bool,
    pub due_at: Time,
    pub answered_at: Option<Time>,
    pub was_refused: bool,
}

/// Play began at `began`.
pub fn print(waits: &[Wait], began: Time, timed: Range<Time>) {
    let crowd = BTreeSet::from_iter(waits.iter().filter(|it| it.is_of_storm).map(|it| it.player));
    for (name, takes_part) in [("participants", true), ("bystanders", false)] {
        let theirs = Vec::from_iter(waits.iter().filter(|it| crowd.contains(&it.player) == takes_part));
        if theirs.is_empty() {
            continue;
        }
        let due = |span: &Range<Time>| {
            Vec::from_iter(theirs.iter().copied().filter(|it| span.contains(&it.due_at)))
        };
        let refused = |span: &Range<Time>| due(span).iter().filter(|it| it.was_refused).count();
        let per_s = |span: &Range<Time>| {
            let answered = theirs.iter().filter(|it| it.answered_at.is_some_and(|at| span.contains(&at)));
            answered.count() as f64 / (span.end - span.start).as_secs_f64()
        };
        let by_second = |figure: &dyn Fn(&Range<Time>) -> String| {
            let starts = (0..).map(|nth| began + nth * SECOND).take_while(|start| *start < timed.end);
            Vec::from_iter(starts.map(|start| figure(&(start..start + SECOND)))).join(" ")
        };
        let [p50, p99] = [50, 99].map(|percent| percentile(&due(&timed), percent));
        println!("{name}: {:.0}/s, p50 {p50}, p99 {p99}, busy {}", per_s(&timed), refused(&timed));
        println!("  p99 by second: {}", by_second(&|span| percentile(&due(span), 99)));
        println!("  thousands answered: {}", by_second(&|span| format!("{:.0}", per_s(span) / 1e3)));
        println!("  busy: {}", by_second(&|span| refused(span).to_string()));
    }
}

/// In milliseconds. X stands for a task that was refused, or never answered.
fn percentile(waits: &[&Wait], percent: usize) -> String {
    let length =
        |it: &&Wait| it.answered_at.filter(|_| !it.was_refused).map_or(Duration::MAX, |at| at - it.due_at);
    let mut lengths = Vec::from_iter(waits.iter().map(length));
    lengths.sort_unstable();
    match lengths.get(lengths.len() * percent / 100) {
        None => "-".into(),
        Some(&Duration::MAX) => "X".into(),
        Some(length) => length.as_millis().to_string(),
    }
}
