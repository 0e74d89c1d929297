//! A cell's limits and timeouts.

use std::time::Duration;

/// The defaults suit a data centre. Tests shrink them to reach rare paths sooner.
#[derive(Clone, Debug)]
pub struct Config {
    /// What tasks' random numbers are derived from. All of a world's cells have the same, and no player may learn it.
    pub secret: u128,
    /// A follower that hears nothing for between one and two of these stands for election.
    pub election_timeout: Duration,
    /// The most that a leader keeps in memory of objects that it could read back from disk.
    pub cache_bytes: usize,
    /// A checkpoint is written once the log has grown by this much.
    pub checkpoint_bytes: usize,
    /// If the log grows by this much more while a checkpoint is written, the disk is not keeping up. Until
    /// it is done, a leader answers `busy`, starts no timers and lends nothing, and a follower takes no entries.
    /// A leader does the same while this much waits behind one write to its log.
    pub max_backlog_bytes: usize,
    /// With over this many bytes at once, a replica has its committed entries filed on another thread.
    pub file_apart_bytes: usize,
    /// How much log is kept from before the checkpoint, for replicas that are a little behind.
    pub retained_log_bytes: usize,
    /// A busy leader sends replicas that are behind this much log in each of Raft's ticks, or more if it grows fast.
    pub catch_up_bytes: usize,
    /// The size of each piece of a snapshot.
    pub snapshot_chunk_bytes: usize,
    /// The fastest that a replica pulls a snapshot.
    pub snapshot_bytes_per_s: u64,
    /// That limit is lifted while the cell's log grows nearly as fast. Without this, a replica of a large cell that logs faster never
    /// catches up. A node turns it on, unless its operator has set the limit. See journal/188-limits-for-a-packed-cell.md.
    pub snapshots_keep_pace: bool,
    /// The fastest that a leader sends objects after their slots, or out of a cell that is retiring.
    pub move_bytes_per_s: u64,
    /// Slots are handed over with about this many objects at a time, or more by a leader that has many in memory.
    pub handover_keys: usize,
    /// A handover logs at most this many keys in one entry. The rest go ahead of it, in entries of their own.
    pub entry_keys: usize,
    /// With this many requests queued or waiting for objects, a leader answers new ones with `busy`.
    pub max_waiting: usize,
    /// At least this many tasks may gather objects from other cells at once, and more while they seldom conflict.
    pub gathering: usize,
    /// A player's own objects up to this size move with the session. A larger one is borrowed until it has earned its
    /// move, which logs the whole of it.
    pub portable_bytes: usize,
    /// A task that gets no further in gathering its objects for this long is rejected as `unavailable`.
    pub task_deadline: Duration,
    /// A session that is not used for this long expires.
    pub session_ttl: Duration,
    /// A cell with more timers and sessions than this keeps the alarms of the later ones on disk. At least 16.
    pub alarms_in_memory: usize,
    /// How many scheduled tasks one player's account may have pending. Each KiB of arguments counts as one more.
    pub account_timers: u64,
    /// How many new ids for tasks it may use in a day. Each KiB of a reply counts as one more.
    pub account_ids_per_day: u64,
    /// How many alarms of cancelled timers it may leave behind in a day, before it can set no more timers.
    pub account_dead_alarms_per_day: u64,
    /// In a cluster of more nodes than this, a cell tells only its partners who leads it. Otherwise many elections at once
    /// have every node call every other, and the handshakes bring more elections.
    pub all_get_news: usize,
    /// An object that is not used for this long goes home.
    pub drift_after: Duration,
    /// Read copies are recalled after this long, so that the owner's list of holders stays short.
    pub copy_ttl: Duration,
    /// The longest that an object is held for a hot object's next task, beside twice the time that commits are taking.
    pub linger: Duration,
    /// From this many tasks a second a leader's beat has its full period. Below a quarter of it, there is no beat.
    pub busy_tasks_per_s: f32,
    /// The load is packed into as few cells as keep their threads about this busy. `None` spreads it evenly over all, which
    /// costs several times the CPU at low loads, but a failover touches fewer players and a sudden storm finds every
    /// thread at work. See journal/120-packing.md.
    pub pack_to: Option<f32>,
    /// A batch of tasks gets one thread for each this much work. With less, waking a thread costs more than it gives.
    pub thread_work: Duration,
    /// A batch is cut into lanes of at most about this many tasks. A lane prefetches for all of its tasks at once.
    pub lane_tasks: usize,
    /// What a task costs its leader outside of its attempt, which is timed. A simulation has no other cost.
    pub task_overhead: Duration,
    /// Whether leaders note tasks by name, and the hottest and most moved objects. Nothing else depends on it.
    pub keeps_diary: bool,
}

impl Config {
    pub(crate) fn replication(&self) -> unzoned_replica::Config {
        unzoned_replica::Config {
            election_timeout: self.election_timeout,
            checkpoint_bytes: self.checkpoint_bytes,
            retained_log_bytes: self.retained_log_bytes,
            catch_up_bytes: self.catch_up_bytes,
            snapshot_chunk_bytes: self.snapshot_chunk_bytes,
            snapshot_bytes_per_s: self.snapshot_bytes_per_s,
            snapshots_keep_pace: self.snapshots_keep_pace,
        }
    }
}

impl Config {
    /// How often a gateway is to touch the session of an idle connection.
    pub fn keep_alive(&self) -> Duration {
        Duration::from_secs(600).min(self.session_ttl / 4)
    }
}

impl Default for Config {
    fn default() -> Config {
        Config {
            secret: 0,
            election_timeout: Duration::from_millis(300),
            cache_bytes: 256 << 20,
            checkpoint_bytes: 96 << 20,
            max_backlog_bytes: 96 << 20,
            file_apart_bytes: 64 << 10,
            retained_log_bytes: 64 << 20,
            catch_up_bytes: 256 << 10,
            snapshot_chunk_bytes: 1 << 20,
            snapshot_bytes_per_s: 64 << 20,
            snapshots_keep_pace: false,
            move_bytes_per_s: 4 << 20,
            handover_keys: 2048,
            entry_keys: 4096,
            max_waiting: 4096,
            gathering: 256,
            portable_bytes: 128 << 10,
            task_deadline: Duration::from_secs(5),
            session_ttl: Duration::from_secs(3600),
            alarms_in_memory: 16_384,
            account_timers: 100_000,
            account_ids_per_day: 100_000,
            account_dead_alarms_per_day: 100_000,
            all_get_news: 64,
            drift_after: Duration::from_secs(300),
            copy_ttl: Duration::from_secs(60),
            linger: Duration::from_millis(20),
            busy_tasks_per_s: 600.0,
            pack_to: Some(0.6),
            thread_work: Duration::from_micros(400),
            lane_tasks: 24,
            task_overhead: Duration::from_nanos(300),
            keeps_diary: true,
        }
    }
}
