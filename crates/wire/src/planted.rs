//! Bugs that tests switch on, to show that the tests can fail.
//!
//! The switch exists only in builds with debug assertions. In a release build each test of it is the
//! constant `false`, and the faulty branches are not in the binary.

/// One rule of the design, taken out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumIter, strum::EnumString, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub enum Bug {
    /// A resume does not shut out the session's earlier connections.
    TaskAfterResume,
    /// A task is admitted and run though one before it in its session is missing.
    TaskOutOfTurn,
    /// A task runs though one with the same caller's id has committed.
    ForgetIds,
    /// A cell tells the sender that it has taken a letter before that has committed.
    ReceiptBeforeCommit,
    /// A checkpoint may begin while slots are listed, so that an object is found neither in memory nor on disk.
    CheckpointWhileListing,
    /// A leader evicts an object whose changes have committed, and have yet to be filed.
    EvictBeforeFiling,
    /// A request that ran beside others counts, though one before it has written what it read.
    TrustStaleReads,
    /// An object's writes in a batch are taken in the order of their lanes, and not of their turns.
    LastLaneWins,
    /// A lane that has found an object absent does not notice that another has created it.
    AbsenceHasNoMark,
    /// What a visitor wrote to a loan that then stays is not logged.
    ForgetVisitorsWrites,
    /// A replica counts an entry as durable before its disk has said so.
    ReplyBeforeSync,
    /// A leader lets out what it read without committing an entry first.
    ReadWithoutConfirming,
    /// The same, for another cell's task.
    ReadRemotelyWithoutConfirming,
    /// A cell takes a repeated letter as if it were new.
    TakeTransferTwice,
    /// A cell takes a letter though one before it is missing.
    TakeLettersOutOfOrder,
    /// A leader takes requests and visits that come a second time, or were meant for its predecessor.
    IgnorePostmarks,
    /// An owner writes an object while copies of it are out.
    SkipRecall,
    /// Replicas that restart trust their disks, and found their cell again with a mere majority.
    VoteFromOldDisk,
    /// An object may be kept again while the news of its last keep is still on its way.
    KeepUnsettled,
    /// After a muster, a log that is worse than the best may win the election.
    SkipFloor,
    /// Watchers are shown what the leader has run, before it has committed.
    PushBeforeCommit,
    /// A new watcher is shown the owner's value of an object that is lent.
    ShowWhileLent,
    /// A gateway delivers a channel's messages to whoever its copy of the inbox still calls a member.
    TrustInbox,
    /// A drop does not shut out the tasks that its connection still has under way.
    TaskAfterDrop,
    /// Slots go to another cell without word of the objects that rest in them.
    SlotsWithoutRecords,
    /// A home believes news of a keep that has been overtaken.
    BelieveOldNews,
    /// A cell is cut for a backup only when it is told to, and not by the mail of one that has been.
    KeepCutToItself,
    /// A cut is logged before the held writes of tasks that ran before it.
    CutBeforeWrites,
    /// A backup lacks what was done to the objects that were on loan at its cut.
    ForgetLoans,
    /// A cell goes on from its survivors, whatever the other cells know that it did.
    TrustSurvivors,
    /// Replicas that were given up for lost are heard, and not erased, when they return.
    WelcomeTheLost,
    /// A muster goes by the caller's own copy of the roll, and does not ask etcd.
    TrustOldRoll,
    /// A cell asks for the votes and acknowledgements of nodes that are off its roll.
    CountOffRoll,
    /// A cell enrols nodes from a wish that is older than its roll.
    HeedOldWish,
    /// etcd strikes nodes off a roll on a report of an earlier edition.
    StrikeOnOldReport,
    /// Replicas answer, and etcd grants, a muster that has heard an earlier edition of the roll.
    GrantOldPetition,
    /// A replica takes up its old identity, whatever has become of its disk.
    TrustAnyDisk,
    /// A replica that takes up its old identity has forgotten whom it voted for.
    ForgetVote,
    /// Two entries are taken for the same if their term and index are.
    TrustTermAndIndex,
}

#[cfg(debug_assertions)]
thread_local!(static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) });

/// Plants a bug in every cell that runs on this thread, or removes it.
#[cfg(debug_assertions)]
pub fn plant(bug: Option<Bug>) {
    PLANTED.set(bug);
}

#[cfg(debug_assertions)]
/// Whether this bug is planted.
#[inline]
pub fn is(bug: Bug) -> bool {
    PLANTED.get() == Some(bug)
}

#[cfg(not(debug_assertions))]
/// Whether this bug is planted.
#[inline]
pub const fn is(_: Bug) -> bool {
    false
}
