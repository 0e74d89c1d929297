//! What passes between a cell and one attempt at a task. It knows none of the features, so all of them may use it.

mod hooks;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use unzoned_base::ViewId;

pub(crate) use self::hooks::TRACK_SESSION;
pub use self::hooks::{Hook, HookSet, Leaving, Patience};
use crate::periods::Unrun;
use crate::value::Value;
use crate::{Error, Key, code, reject};

/// The largest encoded object, without its [`Stamp`](crate::host::Stamp).
pub const MAX_OBJECT_BYTES: usize = 1 << 20;
/// The most that one task may write, all its objects together.
pub const MAX_WRITTEN_BYTES: usize = 8 << 20;
/// What one attempt decodes before it offers to [pause](Host::pause).
pub const MAX_DECODED_BYTES: usize = 4 << 20;
/// The most objects that one task may touch.
pub const MAX_OBJECTS: usize = 1024;
/// The largest encoded reply.
pub const MAX_REPLY_BYTES: usize = 256 << 10;
/// The most lists and maps, one in another, in anything that is stored or sent to a client.
pub const MAX_NESTING: usize = 1000;
/// The longest name of an object.
pub const MAX_NAME_BYTES: usize = 256;
/// The kind of the objects that hold a [`Timer`].
pub const TIMER_KIND: &str = "$timer";
/// The kind of the object that holds an outside call.
pub(crate) const CALL_KIND: &str = "@call";
/// The kind of the object that counts what an account has used of its quotas.
pub const USAGE_KIND: &str = "$usage";

/// The object that lists a world's indexes, if it has any.
pub const INDEXES_KEY: &str = "@indexes";
/// The name of the call for [`Origin::NewWorld`] that a restored world makes in its place.
pub const RESTORED: &str = "$restored";

/// The runtime's task by which an operator deletes a timer. It takes `{"timer": NAME}`, and says whether there was one.
/// With `{"session": NAME}` it deletes a session, so that none of its hooks runs.
pub const CANCEL_TASK: &str = "$cancel";

/// The code of a live query's rejection if its permit is not this process's. No client ever sees it.
pub const OTHER_PROCESS: &str = "$other_process";

/// The name of the live query that is watched by this key, such as `@live:cheapest/{"kind":7}`.
pub fn live_query_of(key: &Key) -> Option<&str> {
    key.kind().strip_prefix("@live:")
}

/// The account of the operator with this name. No player's name has a `#`, so the two never share an inbox,
/// or anything else that is named after the caller.
pub fn operator_account(name: &str) -> SmolStr {
    smol_str::format_smolstr!("operator#{name}")
}

/// Whether an account is neither an operator's, nor the empty one of the world's own tasks.
pub fn is_player(account: &str) -> bool {
    !account.is_empty() && !account.contains('#')
}

/// Whether this is the name of one of the runtime's own tasks, or of a hook.
#[inline]
pub fn is_builtin(task: &str) -> bool {
    task.starts_with('$')
}

pub(crate) fn unregistered_indexes(kind: &str) -> Error {
    reject!(
        code = code::UNINDEXED,
        "the game has not registered the indexes of `{kind}`: add `.indexes::<T>()` with its type to the `Game`"
    )
}

pub(crate) fn unheeded_in_backup(kind: &str) -> Error {
    reject!(
        "the backup has indexes of {kind}, and a node runs a build that has none: restart the nodes with the build \
         that has them, or with --had-indexes and that kind"
    )
}

/// The rejections as `outdated`, or as a stored value's `wrong_type`, since the process started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Misfits {
    /// Each try at a timer or a hook counts.
    pub count: u64,
    /// When the last was, in milliseconds since the Unix epoch.
    pub last_ms: u64,
    /// Its message.
    pub last: String,
}

/// A cell, as an attempt sees it.
pub trait Host {
    /// The object as it was before this attempt, or `None` if it does not exist. An attempt must ask
    /// with [`Access::Write`] for every key that it writes, creates or deletes, except minted ones.
    fn get(&mut self, key: &Key, access: Access) -> Result<Option<Value>, Missing>;

    /// A key of this kind that no object has ever had, ready to be written.
    fn mint(&mut self, kind: &str) -> Key;

    /// The object by which the task runs only once: its timer, or [that](crate::host::key_of_id) for the caller's own id, if it gave one.
    fn task_id(&self) -> Option<Key> {
        None
    }

    /// Reads the machine's clocks. `None` if there is only [`Call::now_ms`], and that never jumps.
    fn clocks(&self) -> Option<Clocks> {
        None
    }

    /// Whether all nodes are known to run this build, and to [drop fields](crate::host::Logic::drops_fields).
    fn is_only_build(&self) -> bool {
        true
    }

    /// Whether every node has this among its [`indexed_kinds`](crate::host::Logic::indexed_kinds), and none without it can ever take part again.
    fn all_heed_indexes_of(&self, _kind: &str) -> bool {
        true
    }

    /// Whose session this object is. Only the host knows how it stores one.
    fn account_in(&self, _session: &Value) -> Option<String> {
        None
    }

    /// The session that has sent the task, and the `seq` under which it will hold the answer.
    fn sent_as(&self) -> Option<(Key, u64)> {
        None
    }

    /// The last `seq` whose answer this session no longer holds.
    fn acknowledged_in(&self, _session: &Value) -> Option<u64> {
        None
    }

    /// The replies that this session holds, each with its `seq`, if it is an operator's.
    fn operators_replies_in(&self, _session: &Value) -> Option<Vec<(u64, Bytes)>> {
        None
    }

    /// The session without these answers. It refuses a repeat of their tasks.
    fn without_answers(&self, _session: &Value, _seqs: &[u64]) -> Option<Value> {
        None
    }

    /// The attempt has decoded [`MAX_DECODED_BYTES`], and is about to decode more. The host may end it here. What
    /// has been decoded stays with its [`Value`], so the next attempt gets further.
    fn pause(&mut self) -> Result<(), Missing> {
        Ok(())
    }
}

/// What a machine can tell of how much time has passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Clocks {
    /// Names one run of the steady clock. A node begins one at each start.
    pub boot: u64,
    /// By a clock that nobody can set. It says nothing of the readings of another boot.
    pub uptime_ms: u64,
    /// Since the Unix epoch.
    pub wall_ms: u64,
    /// For how long the wall clock is known not to have jumped.
    pub steady_ms: u64,
}

/// The object is elsewhere or on disk, so this attempt is over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Missing;

/// What a task needs an object for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Access {
    /// Only to look at it, which a copy can serve.
    Read,
    /// To change, create or delete it.
    Write,
}

/// One attempt's inputs.
#[derive(Clone, Copy)]
pub struct Call<'a> {
    /// The task's name. For [`Origin::NewWorld`] it is empty, or [`RESTORED`].
    pub name: &'a str,
    /// A MessagePack map from parameter names to values.
    pub args: &'a [u8],
    /// The account that sent or scheduled the task. Empty if there is none.
    pub caller: &'a str,
    /// Who asks for it.
    pub origin: Origin,
    /// Milliseconds since the Unix epoch.
    pub now_ms: u64,
    /// The seed of the random numbers. All attempts at one task should have the same.
    pub seed: &'a dyn Seed,
}

/// Many tasks draw no random number, so a host need not work their seeds out beforehand.
pub trait Seed {
    /// It is the same each time.
    fn get(&self) -> u64;

    /// The same, for numbers that the handler will see. What the task goes on to do may depend on them.
    fn draw(&self) -> u64 {
        self.get()
    }
}

impl Seed for u64 {
    fn get(&self) -> u64 {
        *self
    }
}

/// Who asks for a task, which decides the handlers that it may name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// A player's session.
    Player,
    /// An operator's session.
    Operator,
    /// A [`Timer`] that is due.
    Timer,
    /// The handler that runs once. A game without one succeeds with no effects.
    NewWorld,
    /// The call has the hook's name, and its `args` are the session's name, as plain UTF-8.
    Hook(Hook),
    /// The rules for watching an object, whose key is `args`, as text. The reply is a [`Permit`].
    Watcher {
        /// Whether the watcher is an operator.
        operator: bool,
    },
    /// One view of an object that exists, whose key is `args`, as text. It reads nothing else.
    /// Or a run of the [live query](live_query_of) with that key, which may read anything, and whose reply is a [`LiveReply`].
    View(ViewId),
}

/// What the rules give a watcher whom they let in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Permit {
    /// What it sees.
    pub view: ViewId,
    /// They used the time or a random number, so they may say otherwise though no object changes.
    pub is_fickle: bool,
}

impl Permit {
    /// Reads the reply of an attempt for [`Origin::Watcher`].
    pub fn from_reply(reply: &[u8]) -> Option<Permit> {
        rmp_serde::from_slice(reply).ok()
    }
}

/// What the run of a live query gives.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiveReply {
    /// For its watchers.
    pub shown: Bytes,
    /// Objects that it has read, but whose changes cannot change what is shown.
    pub passed: Vec<Key>,
}

impl LiveReply {
    /// Reads the reply of an attempt for [`Origin::View`] of a live query.
    pub fn from_reply(reply: &[u8]) -> Option<LiveReply> {
        rmp_serde::from_slice(reply).ok()
    }
}

/// All that a successful attempt did.
#[derive(Debug, Default)]
pub struct Effects {
    /// The handler's result, as MessagePack with named fields.
    pub reply: Bytes,
    /// Each key at most once. `None` deletes the object. A value may [not be encoded yet](Value::changes_since).
    pub writes: Vec<(Key, Option<Value>)>,
    /// The timers among `writes`, each with its `due_ms`.
    pub alarms: Vec<(Key, u64)>,
}

thread_local! {
    pub(crate) static CACHING_AS_WRITTEN: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// Has written objects cached as the handler left them, and not as serde reads them back. The test kit
/// compares the two, to catch a game that relies on what is not stored.
pub fn caching_as_written<R>(attempt: impl FnOnce() -> R) -> R {
    let outer = CACHING_AS_WRITTEN.replace(true);
    let outcome = attempt();
    CACHING_AS_WRITTEN.set(outer);
    outcome
}

/// A scheduled task. It is an object, consumed by the task that it starts, so it fires exactly once.
/// Deleting it cancels it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timer {
    /// The task's name.
    pub name: SmolStr,
    /// Its arguments, as in [`Call::args`], behind a [`Stamp`](crate::host::Stamp).
    pub args: Bytes,
    /// The caller of the task that scheduled it.
    pub caller: SmolStr,
    /// When it is next due, in milliseconds since the Unix epoch.
    pub due_ms: u64,
    /// Each run is due this long after the last one was due, however late that one ran. Never zero.
    pub period_ms: Option<u64>,
    /// The runs that it has missed are left out, and not made up.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub skips: bool,
    /// Some stretches of due times that it has left out, in order. They are still to come if a wrong clock skipped them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unrun: Vec<Unrun>,
}

impl Timer {
    pub(crate) fn once(name: &'static str, args: Bytes, caller: &str, due_ms: u64) -> Timer {
        let (name, caller) = (SmolStr::new_static(name), caller.into());
        Timer { name, args, caller, due_ms, period_ms: None, skips: false, unrun: Vec::new() }
    }

    /// The object that holds this timer.
    pub fn to_value(&self) -> Value {
        self.clone().into_value(rmp_serde::to_vec_named(self).expect("a timer is plain data").into())
    }

    /// The timer stays beside its bytes, since it is read for its quota and again at each run.
    pub(crate) fn into_value(self, bytes: Bytes) -> Value {
        Value::with_decoded(bytes, std::sync::Arc::new(self))
    }

    /// `None` if the object is no timer.
    pub fn from_value(value: &Value) -> Option<Timer> {
        value.decoded_as().map(|it| Timer::clone(&it)).or_else(|| rmp_serde::from_slice(value.bytes()).ok())
    }
}
