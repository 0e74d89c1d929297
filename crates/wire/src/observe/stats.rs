//! Counts of what a replica has done. They feed the metrics, and tell the simulator which paths it reached.

use std::marker::PhantomData;

use strum::{EnumCount, IntoEnumIterator};

/// Something worth counting. Its name in metrics is its name here, in snake case, and its comment is its help text.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, EnumCount, strum::EnumIter, strum::EnumMessage, strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum Event {
    /// A task ran to the end and succeeded. Counted when it runs, a moment before it commits.
    TasksCommitted,
    /// It did so in a batch that ran on several threads.
    TasksInParallel,
    /// A task of such a batch used what an earlier one had written, so its handler ran in turn.
    TasksConflicted,
    /// A task was refused by its handler, failed, or was unknown, malformed or `unavailable`.
    TasksRejected,
    /// A finished task had waited for another cell, or travelled to one.
    TasksWaited,
    /// Bytes of entries that this replica wrote to its log.
    LogBytes,
    /// A leader added an entry to its log.
    EntriesProposed,
    /// From sealing each entry until it had committed, summed.
    CommitMicros,
    /// A busy leader sealed an entry, and will wait for its next beat to seal another.
    Beats,

    /// A task went to a cell that held more of the weight that it needed.
    TasksTravelled,
    /// Such a task finished while its letter was being taken.
    VisitsServedAtOnce,
    /// A task that only read ran in another cell, with nothing lent.
    RemoteReads,
    /// That cell turned it down, so it gathered its objects after all.
    RemoteReadsDeclined,
    /// A request came to a cell that did not have its session, and was passed on.
    RequestsForwarded,
    /// Times that a request had to wait in the cell for an earlier task of its session.
    RequestsBehind,
    /// A leader answered a request with `busy`.
    RequestsRefused,
    /// A handler touched an object that was elsewhere or on disk, and had to run again.
    AttemptsAbandoned,
    /// A task was sent again after it had finished, and got the same answer.
    AnswersRepeated,
    /// A task's id had been used before, and it got the first reply.
    IdsRepeated,
    /// A task's needs kept changing, so it reserved what it had read.
    TasksReserving,
    /// So many tasks were gathering objects already that this one queued, without pins, for its turn.
    TasksDeferred,
    /// Some of the requests that queued apart for a hot object had their turn.
    CrowdTurns,
    /// So many tasks were on their way to another cell's hot object that this one waited at home.
    DeparturesDeferred,
    /// A request was refused, having queued too long for a hot object.
    CrowdsRefused,
    /// A task waited so long for an object that it dropped its pins.
    TasksStalled,
    /// A task was rejected, because an object stayed out of reach until its deadline.
    TasksUnavailable,
    /// A scheduled task ran.
    TimersFired,
    /// A leader made a session.
    SessionsOpened,
    /// A session was taken up on another connection.
    SessionsResumed,
    /// A session ended, because nobody used it or came back to it.
    SessionsExpired,
    /// A task ended a session.
    SessionsEnded,
    /// A player ended a session.
    SessionsLoggedOut,
    /// A session lost its connection, and the game's hooks were told.
    SessionsDropped,
    /// A session was dropped because its gateway had said nothing for too long.
    SessionsFellSilent,
    /// The game's login hook turned a player away.
    LoginsRefused,
    /// A hook panicked, or one that cannot refuse was rejected.
    HooksFailed,
    /// The runtime refused to run a hook, so its session has not taken the step.
    HooksPutOff,
    /// A scheduled task's handler said no or panicked, which counts as its run.
    TimersRejected,

    /// A task or a hook was given up, because each attempt asked for other objects.
    TasksUnsettled,
    /// A task was rejected, because it would have taken an account over a quota.
    TasksOverQuota,
    /// A task, a timer or a hook would have written to a disk that is full. It was told `busy`, or stays pending.
    TasksWithoutRoom,
    /// Work was given up at once, because it needed a cell that is silent.
    NeedsOutOfReach,
    /// An alarm was not answered in time, and will ring again later.
    AlarmsPutOff,
    /// Some alarms were moved from memory into an object.
    AlarmSheetsFilled,

    /// A backup's cut reached this cell by mail, before the order did.
    CutsPassedOn,
    /// Mail came from replicas that an operator has given up for lost.
    MailFenced,

    /// An object was lent to another cell.
    LoansGranted,
    /// A borrower was asked to give an object back.
    LoansRecalled,
    /// It was asked again, because the object had not come back in time.
    RecallsRepeated,
    /// Another cell was asked again for an object, because that had not come in time.
    WantsRepeated,
    /// A borrower kept an object for good.
    LoansKept,
    /// An object stayed, whoever wanted it, because a hot object's next task is likely to need it.
    LoansLingered,
    /// An object was asked for before the task that was expected to need it had come.
    ObjectsAskedAhead,
    /// An object that is pulled to and fro stayed a while before its next loan.
    LoansDelayed,
    /// A session was given to another cell, with its player's objects.
    HouseholdsMoved,
    /// A player's object was asked for by the cell that has the session, and given for good.
    ObjectsFollowed,
    /// A loan was returned at once, because its borrower's leader did not have the value.
    LoansWithoutValue,
    /// An object left a cell where a younger task had pinned it.
    PinsBroken,
    /// Another cell was sent a copy of an object, to read.
    CopiesGranted,
    /// A copy was called in, for a write or a loan or because it was old.
    CopiesRevoked,
    /// A copy was granted past a waiting writer, because one of the holders is silent.
    CopiesGrantedPastWriter,
    /// A task that kept losing its copies asked for a loan instead.
    CopiesShunned,
    /// An idle object was sent back to its home.
    ObjectsSentHome,
    /// An overloaded cell handed a heavy object to an idler one.
    ObjectsShed,
    /// The load was spread over more cells.
    Spreads,
    /// It was gathered in fewer.
    Gatherings,
    /// Slots that went to another cell.
    SlotsHandedOver,
    /// Some keys and titles went ahead of a handover that has too many for one entry.
    HandoverPieces,
    /// An object was sent after its slot, or out of a cell that is retiring.
    ObjectsResettled,
    /// News of a keep came to a cell that had handed the slot on.
    NewsForwarded,
    /// Alarms that a retiring cell left to another.
    AlarmsHandedOver,
    /// The cell promised one that is closing to send it nothing more.
    Farewells,
    /// An object was read from disk.
    ObjectsLoaded,
    /// A leader needed no read for an object, since its replica had kept that in memory as a follower.
    ObjectsFoundWarm,
    /// An object was dropped from a leader's cache, to make room.
    ObjectsEvicted,
    /// A packet went to another cell's leader, with letters, hints or only a receipt.
    MailsSent,
    /// A letter to another cell was sent again.
    LettersResent,
    /// A letter came that had been taken already.
    LettersRepeated,
    /// A letter came before one that precedes it.
    LettersOutOfOrder,
    /// A cell said that it lacked some letters, and was sent all that it had not acknowledged.
    GapsReported,
    /// A packet had come before, or was meant for another leader, so its requests were dropped.
    PacketsMisdirected,
    /// A leader that had been deposed without knowing it got mail that was meant for the next one.
    MailForSuccessor,
    /// A leader in office got mail that its books cannot explain, and has stopped its cell.
    MailUnexplained,

    /// The game's rules were asked about a watcher.
    WatchersJudged,
    /// A message went to a gateway, with all the updates that were due for it.
    Pushes,
    /// An update of a watched object went to a gateway.
    UpdatesPushed,
    /// A gateway was told to subscribe at another cell.
    SubscriptionsMoved,
    /// A loan was recalled, because watchers were waiting to see what the borrower had done.
    SubjectsRecalled,
    /// A gateway stopped renewing its feed.
    FeedsLapsed,

    /// A replica began to lead its cell.
    LeadersStarted,
    /// A follower had reason to think that its leader had died.
    LeadersSuspected,
    /// A leader made way for another replica.
    LeadershipsHandedOver,
    /// A leader proposed a change of its cell's replicas.
    MembershipChanges,
    /// Raft was kept from asking something of a node that is off the cell's roll.
    PacketsOffTheRoll,
    /// A replica joined a muster, because its cell could not elect a leader.
    MustersJoined,
    /// A muster got a cell going again.
    MustersFounded,
    /// A replica finished merging its log into its store.
    Checkpoints,
    /// A follower took no entries, because its checkpoint was too far behind.
    AppendsDeclined,
    /// A replica was too far behind for the log, and began to pull a snapshot.
    SnapshotsStarted,
    /// A replica caught up from a snapshot.
    SnapshotsInstalled,
    /// A replica copied its data to `preserved/` before it gave it up, since it may have commits that its cell lacks.
    ReplicasPreserved,
}

impl From<Event> for usize {
    fn from(event: Event) -> usize {
        event as usize
    }
}

/// One count for each [`Event`], since the replica started.
pub type Counters = Counts<Event, { Event::COUNT }>;

/// One count for each of the `N` variants of `E`.
#[derive(Clone, Debug)]
pub struct Counts<E, const N: usize>([u64; N], PhantomData<E>);

impl<E, const N: usize> Default for Counts<E, N> {
    fn default() -> Self {
        Counts([0; N], PhantomData)
    }
}

impl<E: Copy + IntoEnumIterator + Into<usize> + Into<&'static str>, const N: usize> Counts<E, N> {
    pub fn get(&self, event: E) -> u64 {
        self.0[Into::<usize>::into(event)]
    }

    /// Every count, with its name.
    pub fn iter(&self) -> impl Iterator<Item = (&'static str, u64)> {
        E::iter().map(|event| (event.into(), self.get(event)))
    }

    pub fn count(&mut self, event: E) {
        self.add(event, 1);
    }

    pub fn add(&mut self, event: E, amount: u64) {
        self.0[Into::<usize>::into(event)] += amount;
    }
}
