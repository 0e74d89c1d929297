//! The simulated delays of a local cluster. They are flags in each node's command, so they last as long as that does.

use unzoned_control::local::ClusterFile;

use super::commands::set_flag;

#[derive(clap::Args)]
#[command(next_help_heading = "To feel like separate machines (kept until others are given; 0 is off)")]
pub(super) struct Delays {
    /// Add this to each round trip between nodes, such as 1.5
    #[arg(long, value_name = "MS")]
    round_trip_ms: Option<f64>,
    /// And up to this much more, at random
    #[arg(long, value_name = "MS")]
    round_trip_jitter_ms: Option<f64>,
    /// Add this to each sync of a node's log
    #[arg(long, value_name = "MS")]
    sync_ms: Option<f64>,
    /// And up to this much more, at random
    #[arg(long, value_name = "MS")]
    sync_jitter_ms: Option<f64>,
}

impl Delays {
    /// True if any command has changed.
    pub fn apply(&self, file: &mut ClusterFile) -> bool {
        let before = file.clone();
        for (flag, ms) in [
            ("--simulate-round-trip-ms", self.round_trip_ms),
            ("--simulate-round-trip-jitter-ms", self.round_trip_jitter_ms),
            ("--simulate-sync-ms", self.sync_ms),
            ("--simulate-sync-jitter-ms", self.sync_jitter_ms),
        ] {
            let Some(ms) = ms else { continue };
            file.nodes.iter_mut().for_each(|node| set_flag(&mut node.command, flag, ms));
        }
        *file != before
    }
}
