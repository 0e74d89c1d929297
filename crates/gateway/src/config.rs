//! A gateway's limits and timeouts.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use unzoned_api::space::Reaches;

use crate::{MovePolicy, Rate};

/// How long a right to watch that may lapse is good for, from when it was first asked for.
pub(crate) const LEASE: Duration = Duration::from_secs(5);
/// The next ask is due no later than this, to be answered before the lease ends.
pub(crate) const RENEW_AFTER: Duration = Duration::from_secs(4);

/// The defaults suit a data centre. Tests shrink them to reach rare paths sooner.
#[derive(Clone, Debug)]
pub struct Config {
    /// Connections beyond this many are refused as `unavailable`.
    pub max_connections: usize,
    /// A connection that sends no `open` or `resume` for this long is closed.
    pub login_timeout: Duration,
    /// An `open` or `resume` that no cell has served for this long is refused as `unavailable`.
    pub open_deadline: Duration,
    /// The wait before unanswered work is first sent again. It doubles, up to four times this.
    pub resend_after: Duration,
    /// A connection that has had no answer for this long is closed as `unavailable`. Keep it longer than
    /// the cells' `task_deadline`.
    pub answer_deadline: Duration,
    /// A cell that has answered nothing for this long counts as unreachable, and its new tasks get `busy`.
    pub unreachable_after: Duration,
    /// How often the session of an idle connection is touched. Keep it well under the cells' `session_ttl`.
    pub keep_alive: Duration,
    /// A player's connection gets `busy` for tasks beyond this, and a large one counts as many. An operator's does not.
    /// Any connection's new watches are held to it too, on a count of their own.
    pub task_rate: Option<Rate>,
    /// A task is sent on at once while its connection has fewer than this in flight. Otherwise it waits for their answers.
    pub early_below: usize,
    /// The most tasks of one connection that are in flight.
    pub request_tasks: usize,
    /// A request takes no more tasks once it has this many bytes.
    pub request_bytes: usize,
    /// The most unanswered tasks that one connection may have here.
    pub connection_tasks: usize,
    /// A connection with this many bytes of unanswered tasks gets `busy`.
    pub connection_bytes: usize,
    /// The same, for all connections together.
    pub total_bytes: usize,
    /// The most objects that one connection may watch.
    pub connection_watches: usize,
    /// The memory for all of the node's watches, with their values and what live queries have read. Beyond it, the accounts
    /// that hold the most lose watches.
    pub watch_bytes: usize,
    /// What they hold. The node's gateways share this count.
    pub watched_bytes: Arc<AtomicUsize>,
    /// How many of one connection's watches may be of live queries. A player chooses the arguments, so each may need its own runs.
    pub connection_queries: usize,
    /// How many gateways of this node, numbered from 0, share their runs of live queries.
    pub shards: u16,
    /// How often the rules are asked again about a watcher, if they read any object. More than the default changes nothing.
    pub watch_recheck: Duration,
    /// The least that the limit on unanswered tasks can shrink to.
    pub min_in_flight: usize,
    /// The most that it can grow to.
    pub max_in_flight: usize,
    /// The limit shrinks while most requests spend longer than this in queues.
    pub target_latency: Duration,
    /// When a player is told to move to the node that leads its session's cell. `None` is never.
    pub moves: Option<MovePolicy>,
    /// An eye looks into the tiles of this build's space, whichever build set it.
    pub reaches: Reaches,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            max_connections: 200_000,
            login_timeout: Duration::from_secs(10),
            open_deadline: Duration::from_secs(4),
            resend_after: Duration::from_millis(250),
            answer_deadline: Duration::from_secs(8),
            unreachable_after: Duration::from_millis(1500),
            keep_alive: Duration::from_secs(600),
            task_rate: None,
            early_below: 8,
            request_tasks: 256,
            request_bytes: 256 << 10,
            connection_tasks: 1024,
            connection_bytes: 4 << 20,
            total_bytes: 256 << 20,
            connection_watches: 256,
            watch_bytes: 1 << 30,
            watched_bytes: Arc::default(),
            connection_queries: 8,
            shards: 1,
            watch_recheck: Duration::from_secs(4),
            min_in_flight: 256,
            max_in_flight: 32_768,
            target_latency: Duration::from_millis(100),
            moves: Some(MovePolicy::default()),
            reaches: Reaches::new(),
        }
    }
}
