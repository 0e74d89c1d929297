//! Counts of what a replica has done. They feed the metrics, and tell the simulator which paths it reached.

use std::marker::PhantomData;

use strum::{EnumCount, IntoEnumIterator};

/// Something worth counting. Its name in metrics is its name here, in snake case.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, strum::EnumIter, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Event {
    /// A task ran to the end and succeeded. Counted when it runs, a moment before it commits.
    TasksCommitted,
    TasksRejected,
    /// A finished task had waited for another cell, or travelled to one.
    TasksWaited,
    /// Bytes of entries that this replica wrote to its log.
    LogBytes,
    EntriesProposed,
    /// From sealing each entry until it had committed, summed.
    CommitMicros,
    /// A busy leader sealed an entry, and will wait for its next beat to seal another.
    Beats,

    TasksTravelled,
    /// A request came to a cell that did not have its session, and was passed on.
    RequestsForwarded,
    RequestsRefused,
    AttemptsAbandoned,
    /// A task was sent again after it had finished, and got the same answer.
    AnswersRepeated,
    /// A task's id had been used before, and it got the first reply.
    IdsRepeated,
    TasksReserving,
    /// So many tasks were gathering objects already that this one queued, without pins, for its turn.
    TasksDeferred,
    TasksStalled,
    TasksUnavailable,
    TimersFired,
    SessionsOpened,
    SessionsResumed,
    SessionsExpired,
    SessionsLoggedOut,
    SessionsDropped,
    /// A session was dropped because its gateway had said nothing for too long.
    SessionsFellSilent,
    LoginsRefused,
    /// A hook panicked, or one that cannot refuse was rejected.
    HooksFailed,

    LoansGranted,
    LoansRecalled,
    LoansKept,
    /// An object stayed, whoever wanted it, because a hot object's next task is likely to need it.
    LoansLingered,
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
    CopiesGranted,
    CopiesRevoked,
    /// A copy was granted past a waiting writer, because one of the holders is silent.
    CopiesGrantedPastWriter,
    /// A task that kept losing its copies asked for a loan instead.
    CopiesShunned,
    ObjectsSentHome,
    ObjectsShed,
    ObjectsLoaded,
    ObjectsEvicted,
    LettersResent,
    LettersRepeated,
    LettersOutOfOrder,
    /// A cell said that it lacked some letters, and was sent all that it had not acknowledged.
    GapsReported,
    /// A packet had come before, or was meant for another leader, so its requests were dropped.
    PacketsMisdirected,
    /// A leader that had been deposed without knowing it got mail that was meant for the next one.
    MailForSuccessor,

    /// The game's rules were asked about a watcher.
    WatchersJudged,
    /// A message went to a gateway, with all the updates that were due for it.
    Pushes,
    UpdatesPushed,
    /// A gateway was told to subscribe at another cell.
    SubscriptionsMoved,
    /// A loan was recalled, because watchers were waiting to see what the borrower had done.
    SubjectsRecalled,
    /// A gateway stopped renewing its feed.
    FeedsLapsed,

    LeadersStarted,
    /// A follower had reason to think that its leader had died.
    LeadersSuspected,
    LeadershipsHandedOver,
    MembershipChanges,
    MustersJoined,
    MustersFounded,
    Checkpoints,
    /// A follower took no entries, because its checkpoint was too far behind.
    AppendsDeclined,
    SnapshotsStarted,
    SnapshotsInstalled,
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
