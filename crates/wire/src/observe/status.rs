//! What a replica tells operators and the planner about itself.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use unzoned_base::Key;

use crate::{CellId, Census, Fitness, NodeId, Objection, Petition, Roll, Run, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Has not caught up since it started, so it neither votes nor counts.
    Recovering,
    Follower,
    Leader,
    /// The cell has moved on without this node. Stop the replica, and see [`Status::may_be_erased`].
    Dismissed,
}

/// A replica at a glance.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub cell: CellId,
    pub role: Role,
    /// The cell's leader has lately said that this replica has caught up, and that its vote counts.
    #[serde(default)]
    pub is_counted: bool,
    /// When that lapses, for whoever reads a status that is no longer fresh.
    #[serde(skip)]
    pub counted_until: Option<Time>,
    /// `None` unless it has been heard within an election timeout.
    pub leader: Option<NodeId>,
    pub term: u64,
    /// The nodes whose replicas vote.
    pub voters: Vec<NodeId>,
    /// Those of them that cast no vote for now: they are off the roll, or a muster found their disks empty.
    #[serde(skip)]
    pub vacant: Vec<NodeId>,
    /// Those of the voters that the log has taken off the roll, whether or not that has committed.
    #[serde(skip)]
    pub struck: Vec<NodeId>,
    /// Those of the voters for which a muster has only kept a vote, each with the edition that says so. No replica has ever
    /// cast such a vote, so no commit rests on it.
    #[serde(skip)]
    pub unfilled: Vec<(NodeId, u64)>,
    /// From a leader: the roll that the cell has committed.
    #[serde(skip)]
    pub roll: Option<Roll>,
    /// For a muster that this replica has called.
    #[serde(skip)]
    pub petition: Option<Petition>,
    /// To the roll that a muster would be called on.
    #[serde(skip)]
    pub objection: Option<Objection>,
    /// Whether any of the cell's log is on this node's disk.
    #[serde(skip)]
    pub has_data: bool,
    /// Of a dismissed replica: it is shown to have no commit that the cell lacks, or an operator has given it up.
    #[serde(skip)]
    pub may_be_erased: bool,
    /// That of the disk, as far as the replica knows.
    #[serde(skip)]
    pub lineage: u64,
    /// Its name in Raft.
    #[serde(skip)]
    pub identity: u64,
    /// The term of its group's last muster.
    #[serde(skip)]
    pub founded_in: u64,
    /// Whether it has run, in touch with etcd, ever since a leader last counted it as caught up.
    #[serde(skip)]
    pub vouches_for_etcd: bool,
    /// If it has data and is on the roll, but is not yet among [the holders](crate::Wish::holders), that roll's edition.
    #[serde(skip)]
    pub new_holder: Option<u64>,
    pub applied: u64,
    /// The log since its last checkpoint.
    #[serde(skip)]
    pub unmerged_bytes: usize,
    /// What it has taken on, and has yet to write to the log or the store.
    #[serde(skip)]
    pub owed_bytes: u64,
    /// What has come of the snapshot that it is pulling, and what has yet to.
    #[serde(skip)]
    pub pulled_bytes: u64,
    #[serde(skip)]
    pub awaited_bytes: u64,
    /// It takes no snapshot, or no log, because its disk lacks at least this much.
    #[serde(skip)]
    pub lacks_bytes: Option<u64>,
    /// Whether the cell knows that the world's first handler has run. Until then it opens no sessions.
    pub begun: bool,
    /// It leads a cell that has gone on over an accepted loss, and is held until its node has compared it with the others.
    #[serde(default)]
    pub awaits_comparison: bool,
    /// It leads, and is about to pass that on.
    pub is_handing_over: bool,
    /// Its disk is often too far behind for it to take on tasks.
    #[serde(skip)]
    pub is_often_ahead_of_disk: bool,
    /// It leads, and some of its entries have yet to commit.
    #[serde(skip)]
    pub has_uncommitted: bool,
    /// What the nodes that it hears from say of themselves.
    #[serde(skip)]
    pub fellows: Vec<(NodeId, Fitness)>,
    /// From a leader that is at work.
    pub estate: Option<Estate>,
    /// Why the replica cannot go on by itself, if an operator should know.
    pub trouble: Option<String>,
    pub tasks_per_s: u64,
    /// How much of its time a leader's thread is in use.
    #[serde(default)]
    pub busy_percent: u64,
    /// How long the most overdue timer has been due, leaving out those that are stuck.
    #[serde(default)]
    pub timers_late_ms: u64,
    /// It leads a cell that the load does not need, and that is only the home of cold objects.
    #[serde(default)]
    pub rests: bool,
    pub waiting: usize,
    pub cached_bytes: usize,
    /// The object that this cell lent most often in the last full second, and how often.
    pub most_moved: Option<(Key, u32)>,
    /// The last one that was asked for.
    #[serde(skip)]
    pub census: Option<Arc<Census>>,
}

impl Status {
    /// Its trouble, for whoever knows whether the cell has a leader. A replica that hears none cannot know that.
    pub fn trouble_given(&self, is_led: bool) -> Option<&str> {
        let astray = "it does not hear the cell's leader: look at its links to the others, and to etcd";
        self.trouble.as_deref().map(|own| if is_led && self.leader.is_none() { astray } else { own })
    }
}

/// What the planner must know of a cell to move slots and retire cells. It seldom changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Estate {
    pub slots: Vec<Run>,
    /// It is retiring, and has nothing left.
    pub is_empty: bool,
    /// It is closing, has nothing, and has had every other cell's farewell. This is final.
    pub is_closed: bool,
}
