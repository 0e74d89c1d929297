//! Gets back the memory that runaways hold.
//!
//! A parked thread keeps its stack, its replica and all that its handler has allocated, and none of that can be freed
//! safely. So past a budget the node runs its program again, in the same process. That needs no supervisor, and to its
//! cells it is a restart that proves its disk.

use std::collections::VecDeque;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::bans::{Bans, Offence};
use super::probe;
use crate::board::Board;

/// In the environment, for the program that is run again. It is no setting, so it lacks their prefix.
const LEGACY: &str = "_UNZONED_AFTER_RUNAWAYS";
const COUNTER: &str = "runaways";
const MAX_PARKED: u64 = 32;
/// Growth of less than this is never worth a restart.
const LEAST_ALLOWANCE_BYTES: u64 = 128 << 20;
const INTERVAL: Duration = Duration::from_millis(250);
/// A runaway may allocate for so many intervals before it is caught.
const LOOK_BACK: usize = 16;

#[derive(Serialize, Deserialize)]
struct Legacy {
    /// Each with its age.
    offences: Vec<(Offence, Duration)>,
    /// Or an alert would miss those that came after the last scrape.
    counted: u64,
}

/// Returns once runaways may hold too much. What they hold is not known, so all growth since the first counts.
pub async fn await_excess(budget_bytes: u64) {
    let mut before = VecDeque::new();
    loop {
        let resident = memory_stats::memory_stats().map_or(0, |memory| memory.physical_mem as u64);
        match probe::parked() {
            0 => {
                before.truncate(LOOK_BACK);
                before.push_front(resident);
            }
            MAX_PARKED.. => return,
            _ if before.iter().min().is_some_and(|&it| resident > limit(it, budget_bytes)) => return,
            _ => {}
        }
        tokio::time::sleep(INTERVAL).await;
    }
}

fn limit(before_bytes: u64, budget_bytes: u64) -> u64 {
    before_bytes + (before_bytes / 2).min(budget_bytes / 4).max(LEAST_ALLOWANCE_BYTES)
}

/// Returns only if that fails.
pub fn begin_afresh(board: &Board) -> anyhow::Error {
    let offences = board.bans.get().map_or(Vec::new(), |bans| bans.all());
    let legacy = Legacy { offences, counted: board.counters.lock().get(COUNTER).copied().unwrap_or(0) };
    // The link leads to the program that runs, even if an upgrade has replaced its file.
    let program =
        if cfg!(target_os = "linux") { Ok("/proc/self/exe".into()) } else { std::env::current_exe() };
    crate::logging::flush();
    let mut arguments = std::env::args_os();
    let error = match program {
        Ok(program) => Command::new(program)
            .arg0(arguments.next().unwrap_or_default())
            .args(arguments)
            .env(LEGACY, serde_json::to_string(&legacy).expect("it is plain data"))
            .exec(),
        Err(error) => error,
    };
    anyhow::Error::new(error)
        .context("cannot run this program again, to free what runaways hold: restart the node")
}

/// Takes over from the program that ran in this process before, if any did.
pub fn inherit(bans: &Bans, board: &Board) {
    let legacy = std::env::var(LEGACY).ok().and_then(|text| serde_json::from_str(&text).ok());
    let Some(Legacy { offences, counted }) = legacy else { return };
    offences.into_iter().for_each(|(offence, ago)| bans.insert(offence, ago));
    board.counters.lock().insert(COUNTER, counted);
    // Or `ps` would call it `exe`.
    let program = std::path::PathBuf::from(std::env::args_os().next().unwrap_or_default());
    drop(std::fs::write("/proc/self/comm", program.file_name().unwrap_or_default().as_encoded_bytes()));
}
