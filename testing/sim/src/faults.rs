//! Everything that can be done to a cluster, and undone.

use unzoned_cell::NodeId;

use crate::disk::Latency;
use crate::effort::Costs;
use crate::env::Micros;
use crate::network::{Cut, CutId, Weather};
use crate::strains::Hang;

#[derive(Clone, Debug)]
pub enum Fault {
    /// The process dies, and unsynced writes may be lost. A failed sync or a full disk ends the same way.
    Crash(NodeId),
    /// A crash that takes the machine's memory with it, and so the proof that its disk is current.
    PowerCut(NodeId),
    /// Does nothing to a node that is running.
    Start(NodeId),
    /// The node hands over its leads and sends its players away, as it does before a planned crash.
    Stop(NodeId),
    /// The node registers with this share. One that has been drained comes back with an empty disk.
    Resize(NodeId, u16),
    /// An operator orders the node drained, or calls that off. The order may be refused.
    Drain(NodeId, bool),
    Pause(NodeId),
    Resume(NodeId),
    /// Copies the disk as a power cut would leave it.
    BackUp(NodeId),
    /// A crash, and then harm to the disk. Keeping this to a minority is the caller's business.
    Damage(NodeId, Damage),
    /// The first node finds the connection from the second closed, whether or not that one has died.
    Suspect(NodeId, NodeId),
    Cut(CutId, Cut),
    Heal(CutId),
    Weather(Weather),
    DiskLatency(NodeId, Latency),
    /// What its store tells its replicas. The disk itself is left as it is.
    LostWrites(NodeId, unzoned_cell::LostWrites),
    /// Whether other files have brought the disk down to its reserve.
    DiskFull(NodeId, bool),
    /// The disk ends so many bytes beyond what it holds now, or has no limit.
    DiskRoom(NodeId, Option<u64>),
    /// One part of the disk does nothing for this long.
    DiskHang(NodeId, Hang, Micros),
    /// The longest that inputs wait, and whether the node tells its replicas that it is congested.
    Load(NodeId, Micros, bool),
    /// What work costs on this node, in a run that has [`Setup::costs`](crate::Setup).
    Costs(NodeId, Costs),
    /// Moves the wall clock by this many microseconds.
    ClockJump(NodeId, i64),
    /// In thousandths of true time.
    ClockPace(NodeId, u64),
    /// No node reaches etcd.
    EtcdDown(bool),
    /// etcd begins a new term, as it does at any restart.
    EtcdElection,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    Empty,
    /// One of its backups, or empty if it has none.
    OldCopy,
    /// Corruption has cost it the end of its log, but not its objects.
    ShortLog,
}
