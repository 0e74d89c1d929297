//! The machines and the network that `--waits` makes believe.

use std::time::Duration;

#[derive(Clone, Copy, clap::Args)]
#[command(next_help_heading = "With --waits")]
#[group(requires = "waits")]
pub struct Conditions {
    /// Count a thread's time from a table of costs, and measure nothing. A run then repeats exactly
    #[arg(long)]
    pub counted: bool,
    /// How many threads a cell is taken to have for its handlers
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..))]
    pub threads: u8,
    /// How many of this machine's cores run the cells. It changes no result that is counted
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    pub cores: u8,
    /// Between two nodes at the usual distance
    #[arg(long = "round-trip-ms", value_name = "MS", default_value = "2", value_parser = milliseconds)]
    pub round_trip: Duration,
    /// The cells' distances from the network are log-normal, with this sigma
    #[arg(long, value_name = "SIGMA", default_value_t = 0.0, value_parser = amount)]
    pub uneven: f64,
    /// None is more than so many times the usual one
    #[arg(long, value_name = "TIMES", default_value_t = 1000.0, value_parser = amount, requires = "uneven")]
    pub farthest: f64,
    /// A node writes mail and answers only once in this long, as it does on a full network
    #[arg(long = "beat-ms", value_name = "MS", default_value = "0", value_parser = milliseconds)]
    pub beat: Duration,
    /// No player is at the node that leads its cell
    #[arg(long)]
    pub far_players: bool,
    #[arg(long = "sync-ms", value_name = "MS", default_value = "1", value_parser = milliseconds)]
    pub sync: Duration,
    /// Every cell's work takes so many times as long
    #[arg(long, value_name = "TIMES", default_value_t = 1.0, value_parser = amount)]
    pub cpu_scale: f64,
    /// The first cell's takes so many times longer still
    #[arg(long, value_name = "TIMES", default_value_t = 1.0, value_parser = amount)]
    pub slow_cell: f64,
    /// It is slow only from this second of the play
    #[arg(long, value_name = "S", default_value_t = 0, requires = "slow_cell")]
    pub slow_from: u64,
    /// And only until this one, as if its leader were replaced then
    #[arg(long, value_name = "S", default_value_t = u64::MAX, hide_default_value = true, requires = "slow_cell")]
    pub slow_until: u64,
    /// Each leader stands still so often a second
    #[arg(long, value_name = "N", default_value_t = 0.0, value_parser = amount)]
    pub pauses_per_s: f64,
    /// For so long, on average
    #[arg(long = "pause-ms", value_name = "MS", default_value = "10", value_parser = milliseconds)]
    pub pause: Duration,
    /// Stall every sync for this long, in the middle of the timed part
    #[arg(long = "stall-ms", value_name = "MS", default_value = "0", value_parser = milliseconds)]
    pub stall: Duration,
    /// So much of the warm-up has fast threads and no delays, so that the rest is no cold start
    #[arg(long, value_name = "S", default_value_t = 0)]
    pub settle: u64,
}

impl Conditions {
    /// Those of this second of the play.
    pub fn in_second(self, second: u64) -> Conditions {
        if second < self.settle {
            self.ideal()
        } else if !(self.slow_from..self.slow_until).contains(&second) {
            Conditions { slow_cell: 1.0, ..self }
        } else {
            self
        }
    }

    pub fn ideal(self) -> Conditions {
        let (round_trip, beat, sync, pauses_per_s) = Default::default();
        Conditions {
            round_trip,
            beat,
            sync,
            pauses_per_s,
            cpu_scale: self.cpu_scale.min(0.1),
            slow_cell: 1.0,
            ..self
        }
    }

    pub fn slowness_of(&self, cell: usize) -> f64 {
        self.cpu_scale * if cell == 0 { self.slow_cell } else { 1.0 }
    }
}

fn amount(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|it| (0.0..=1000.0).contains(it)).ok_or("write a number from 0 to 1000")
}

pub fn milliseconds(text: &str) -> Result<Duration, &'static str> {
    let ms = text.parse().ok().filter(|it| (0.0..=60_000.0).contains(it));
    ms.map(|ms: f64| Duration::from_secs_f64(ms / 1e3)).ok_or("write a number from 0 to 60000")
}
