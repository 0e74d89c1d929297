//! Live progress on standard error: a bar on a terminal, and a plain line now and then anywhere else.

use std::io::{IsTerminal, stderr};
use std::time::{Duration, Instant};

use indicatif::{HumanCount, ProgressBar, ProgressStyle};

use crate::play::Pulse;

const LINE_EVERY: Duration = Duration::from_secs(5);

pub struct Progress {
    name: &'static str,
    bar: Option<ProgressBar>,
    began: Instant,
    last_line: Instant,
    done: u64,
    total: u64,
}

impl Progress {
    pub fn of_objects(name: &'static str, total: u64) -> Progress {
        let style = ProgressStyle::with_template("{prefix:>18.bold} {bar:24.cyan/dim} {msg}");
        let bar = stderr().is_terminal().then(|| {
            let style = style.expect("the template is valid").progress_chars("━╸─");
            ProgressBar::new(total).with_style(style).with_prefix(name)
        });
        Progress { name, bar, began: Instant::now(), last_line: Instant::now(), done: 0, total }
    }

    pub fn advance(&mut self, objects: usize) {
        let before = self.done;
        self.done += objects as u64;
        if before / 1024 != self.done / 1024 {
            self.show(self.done, format!("{} of {} objects", HumanCount(self.done), HumanCount(self.total)));
        }
    }

    pub fn finish(self) {
        let line =
            format!("{} objects in {:.1} s", HumanCount(self.total), self.began.elapsed().as_secs_f64());
        self.close(&line);
    }

    fn show(&mut self, position: u64, message: String) {
        if let Some(bar) = &self.bar {
            bar.set_position(position);
            bar.set_message(message);
        } else if self.last_line.elapsed() >= LINE_EVERY {
            self.last_line = Instant::now();
            step(self.name, &message);
        }
    }

    fn close(self, line: &str) {
        self.bar.inspect(|bar| bar.finish_and_clear());
        step(self.name, line);
    }
}

/// Reports one step of the work, in line with the bars.
pub fn step(name: &str, message: &str) {
    unzoned_node::remark!("{name:>18} {message}");
}

/// The progress of the players.
pub struct Scoreboard {
    progress: Progress,
    warm_up_us: u64,
    /// A pulse of at least a second ago, and when it was taken.
    earlier: (u64, Pulse),
    rates: String,
}

impl Scoreboard {
    pub fn new(timed_us: &std::ops::Range<u64>) -> Scoreboard {
        let progress = Progress::of_objects("playing", timed_us.end);
        Scoreboard {
            progress,
            warm_up_us: timed_us.start,
            earlier: (0, Pulse::default()),
            rates: String::new(),
        }
    }

    pub fn show(&mut self, now_us: u64, pulse: Pulse) {
        let (then_us, then) = self.earlier;
        let seconds = now_us.saturating_sub(then_us) as f64 / 1e6;
        if seconds >= 1.0 {
            let per_s = HumanCount(((pulse.committed - then.committed) as f64 / seconds) as u64);
            let slow =
                100.0 * (pulse.slow - then.slow) as f64 / (pulse.finished - then.finished).max(1) as f64;
            self.rates = format!("{per_s} commits/s, {slow:.1}% over the tick, ");
            self.earlier = (now_us, pulse);
        }
        let phase = match now_us {
            now_us if now_us < self.warm_up_us => "warm-up",
            now_us if now_us < self.progress.total => "timed",
            _ => "draining",
        };
        let (at, waiting) = (now_us / 1_000_000, HumanCount(pulse.sent - pulse.finished));
        self.progress.show(now_us, format!("{at:>3} s, {phase}: {}{waiting} in flight", self.rates));
    }

    pub fn finish(self, tasks: usize) {
        let line = format!(
            "{} tasks in {:.1} s",
            HumanCount(tasks as u64),
            self.progress.began.elapsed().as_secs_f64()
        );
        self.progress.close(&line);
    }
}
