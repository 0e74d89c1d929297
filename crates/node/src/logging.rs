//! The node's log. No thread but its own ever waits for it.
//!
//! ```text
//! any thread ──> a pipe of our own, which never blocks ──> the thread `log` ──> standard error
//! ```
//!
//! The queue is a pipe because a runaway handler is stopped wherever it happens to be, which may be in the middle of
//! a line. It would keep a lock, or a place in a channel, for good. A line that finds the pipe full is dropped and counted.

use std::fs::File;
use std::io::{self, ErrorKind, IsTerminal, PipeReader, PipeWriter, Read, Write};
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{anyhow, ensure};
use serde::{Deserialize, Serialize};
use tracing::level_filters::LevelFilter;
use tracing::warn;
use tracing_subscriber::EnvFilter;

use crate::program;
use crate::threads::SpawnOwn;

/// The most that Linux gives without privileges. It holds several thousand lines.
#[cfg(target_os = "linux")]
const QUEUE_BYTES: usize = 1 << 20;
/// How long a process that is ending waits for its last lines to be taken.
pub const LAST_WORDS: Duration = Duration::from_secs(2);

static QUEUED_BYTES: AtomicU64 = AtomicU64::new(0);
static WRITTEN_BYTES: AtomicU64 = AtomicU64::new(0);
static DROPPED_LINES: AtomicU64 = AtomicU64::new(0);

/// How the log is written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    Text,
    /// One object on each line
    Json,
}

/// Reads `--log`.
pub fn filter(setting: &str) -> anyhow::Result<EnvFilter> {
    let advice = "use `error`, `warn`, `info`, `debug`, `trace` or `off`, as in `info,unzoned_cell=debug`";
    // The library takes a word that is no level for the name of a module, and logs nothing but that.
    for directive in setting.split(',').filter(|directive| !directive.contains(['[', ']'])) {
        let level = directive.rsplit('=').next().unwrap_or_default();
        let is_level = !level.is_empty() && level.parse::<LevelFilter>().is_ok();
        ensure!(is_level, "--log {setting:?} will not do, since `{level}` is not a level: {advice}");
    }
    for target in setting.split(',').filter_map(|directive| directive.split(['[', '=']).next()).map(str::trim)
    {
        ensure!(
            !is_mistyped(target),
            "--log {setting:?} will not do, since nothing in this program is named `{target}`: \
             name a crate or a module, such as `unzoned_cell` or `unzoned_node::peers`"
        );
    }
    EnvFilter::try_new(format!("operator=info,fjall=warn,lsm_tree=warn,raft_engine=warn,{setting}"))
        .map_err(|_| anyhow!("--log {setting:?} is not a filter: {advice}"))
}

/// Whether a target looks like one of ours, and can match no line.
///
/// A target matches those that begin with it. `tracing` cannot list them, but each is a constant in the program, the
/// game's too. Other names pass, since one filter may serve programs with different libraries.
fn is_mistyped(target: &str) -> bool {
    let has = |text: &str| program::mentions(text) == Some(true);
    // A program that is compressed, or cannot be read, shows nothing.
    if !target.starts_with("unzoned") || !has(module_path!()) {
        return false;
    }
    // A package's name is in the paths of its sources, but its crate's has no hyphen.
    !has(target) || target.contains('-') && has(&target.replace('-', "_"))
}

/// Logs to standard error, unless the game has already set up logging of its own.
pub fn start(setting: &str, format: LogFormat) -> anyhow::Result<()> {
    // Not through `stderr()`, whose lock a runaway handler may hold for good.
    let file = File::from(io::stderr().as_fd().try_clone_to_owned()?);
    let (reader, writer) = io::pipe()?;
    rustix::io::ioctl_fionbio(&writer, true)?;
    // If this user has too many pipes, the usual size will do.
    #[cfg(target_os = "linux")]
    let _ = rustix::pipe::fcntl_setpipe_size(&writer, QUEUE_BYTES);
    let logger = tracing_subscriber::fmt().with_env_filter(filter(setting)?).with_ansi(file.is_terminal());
    let logger = logger.log_internal_errors(false).with_writer(std::sync::Arc::new(Queue(writer)));
    thread::Builder::new().name("log".into()).spawn_own(move || pass_on(reader, file))?;
    drop(match format {
        LogFormat::Text => logger.with_target(false).try_init(),
        LogFormat::Json => {
            logger.with_ansi(false).json().flatten_event(true).with_span_list(false).try_init()
        }
    });
    Ok(())
}

/// Waits until all that has been logged so far is written, or for [`LAST_WORDS`].
pub fn flush() {
    let (queued, began) = (QUEUED_BYTES.load(Relaxed), Instant::now());
    while WRITTEN_BYTES.load(Relaxed) < queued && began.elapsed() < LAST_WORDS {
        thread::sleep(Duration::from_millis(1));
    }
}

pub fn dropped_lines() -> u64 {
    DROPPED_LINES.load(Relaxed)
}

struct Queue(PipeWriter);

impl Write for &Queue {
    /// A pipe takes up to 4 KiB whole or not at all. A longer line may be cut short.
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let taken = (&self.0).write(line).unwrap_or(0);
        QUEUED_BYTES.fetch_add(taken as u64, Relaxed);
        DROPPED_LINES.fetch_add(u64::from(taken < line.len()), Relaxed);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Writes a line at a time, since other processes may share the file.
fn pass_on(mut queue: PipeReader, mut file: File) {
    let (mut buffer, mut lines, mut reported) = (vec![0; 64 << 10], Vec::new(), 0);
    loop {
        let read = match queue.read(&mut buffer) {
            Ok(read @ 1..) => read,
            Err(error) if error.kind() == ErrorKind::Interrupted => continue,
            Ok(0) | Err(_) => return,
        };
        lines.extend(&buffer[..read]);
        let whole = lines.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1);
        for line in lines[..whole].split_inclusive(|&byte| byte == b'\n') {
            // A closed pipe or a full disk is no reason to stop.
            drop(file.write_all(line));
        }
        lines.drain(..whole);
        WRITTEN_BYTES.fetch_add(read as u64, Relaxed);
        let dropped = dropped_lines();
        if dropped > reported && read < buffer.len() {
            warn!("{} lines of this log were dropped, since it was read too slowly", dropped - reported);
            reported = dropped;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_filter_is_taken_only_if_each_part_has_a_level() {
        for good in ["warn", "INFO", "info,unzoned_cell=debug", "placement=trace", "info,[cell{id=3}]=debug"]
        {
            assert!(filter(good).is_ok(), "{good}");
        }
        for bad in ["warning", "", "info,unzoned_cell", "info,unzoned_cell=verbose", "info debug", "raft="] {
            assert!(filter(bad).unwrap_err().to_string().contains("is not a level"), "{bad}");
        }
    }
}
