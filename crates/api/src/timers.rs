//! Durable tasks: the timer objects that hold them, and the handles that cancel them.

use std::fmt::Display;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smol_str::SmolStr;

use crate::codec::{Codec, Input, Sink};
use crate::host::{CANCEL_TASK, MAX_NAME_BYTES, MAX_OBJECT_BYTES, TIMER_KIND, Timer, Value};
use crate::schema::{Reading, STAMP_BYTES, Stamp, Stored};
use crate::{Error, Key, Result, Storable, Task, Tx, builtin, code, encoding, guessable, reject, schema};

/// Names a scheduled task. Store it in an object, to [`cancel`](crate::Tx::cancel) the task later.
///
/// Dropping it cancels nothing. Handles can be guessed, so a player's task that has one in its arguments is `forbidden`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TimerHandle(pub(crate) Key);

impl Serialize for TimerHandle {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.0.name())
    }
}

impl<'de> Deserialize<'de> for TimerHandle {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        TimerHandle::named(&SmolStr::deserialize(deserializer)?).ok_or_else(|| {
            de::Error::custom("expected a timer's handle, as returned when its task was scheduled")
        })
    }
}

impl Codec for TimerHandle {
    fn encode<S: Sink>(&self, sink: &mut S) {
        sink.text(self.0.name());
    }

    fn decode(input: &mut Input<'_>) -> Option<Self> {
        TimerHandle::named(input.text()?)
    }

    fn is_same(&self, other: &Self) -> bool {
        self == other
    }
}

impl TimerHandle {
    fn named(name: &str) -> Option<TimerHandle> {
        (name.starts_with('~') && name.len() <= MAX_NAME_BYTES)
            .then(|| TimerHandle(Key::new(TIMER_KIND, name)))
            .inspect(|_| guessable::note_handle())
    }
}

/// How a task repeats.
#[derive(Clone, Copy)]
pub(crate) struct Period {
    pub ms: u64,
    skips: bool,
}

impl Period {
    pub fn making_up(period: Duration) -> Result<Period> {
        if period.is_zero() {
            return Err(reject!(
                code = code::BAD_ARGUMENTS,
                "a task cannot repeat every 0 ms: use 1 ms or more"
            ));
        }
        Ok(Period { ms: whole_ms(period), skips: false })
    }

    pub fn skipping(period: Duration) -> Result<Period> {
        Ok(Period { skips: true, ..Period::making_up(period)? })
    }
}

/// The object that will start `task`.
pub(crate) fn encode<T: Task>(
    task: T,
    stamp: Stamp,
    caller: &str,
    due_ms: u64,
    period: Option<Period>,
) -> Result<Value> {
    let what = format_args!("the scheduled task `{}`", T::NAME);
    let proved = T::proof().and_then(|proof| proof.write(&task, stamp.with_version(1), MAX_OBJECT_BYTES));
    let args = proved.map_or_else(|| encode_by_serde(task, stamp, &what), Ok)?;
    let (period_ms, skips) = (period.map(|it| it.ms), period.is_some_and(|it| it.skips));
    let timer = Timer { period_ms, skips, ..once(T::NAME, args, caller, due_ms) };
    encoding::encode(&timer, what, MAX_OBJECT_BYTES + STAMP_BYTES).map(|bytes| timer.into_value(bytes))
}

fn encode_by_serde<T: Task>(task: T, stamp: Stamp, what: &dyn Display) -> Result<Bytes> {
    // What is too deep, or what `decode` would refuse, is refused now, while there is a caller to tell.
    drop(encoding::decode_scheduled::<T>(&encoding::encode(&task, what, MAX_OBJECT_BYTES)?)?);
    let args = schema::write(&Pending(task), stamp, None, what, None, MAX_OBJECT_BYTES)?;
    match Reading::new(&args, stamp, what).read_back::<Pending<T>>()? {
        (_, Some(lost)) => {
            Err(encoding::unreadable(what, &format_args!("the field `{}` is lost", lost.example())))
        }
        (_, None) => Ok(args),
    }
}

pub(crate) fn once(name: &'static str, args: Bytes, caller: &str, due_ms: u64) -> Timer {
    let (name, caller) = (SmolStr::new_static(name), caller.into());
    Timer { name, args, caller, due_ms, period_ms: None, skips: false, unrun: Vec::new() }
}

impl Tx<'_> {
    /// Cancels a game's timer, and says whether it was pending. One of the runtime's own is left to `if_builtin`.
    pub(crate) fn cancel_or(
        &self,
        timer: &TimerHandle,
        if_builtin: impl FnOnce(&Timer) -> Result<bool>,
    ) -> Result<bool> {
        match self.timer(&timer.0)? {
            Some(stored) if builtin::is_builtin(&stored.name) => if_builtin(&stored),
            _ => self.delete_timer(timer),
        }
    }

    /// A game's or the runtime's. Says whether there was one.
    pub(crate) fn delete_timer(&self, timer: &TimerHandle) -> Result<bool> {
        self.track_cancellation(&timer.0)?;
        self.remove(&timer.0)
    }
}

pub(crate) fn cancel_by_name(tx: &Tx<'_>, args: &[u8]) -> Result<bool> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Cancel {
        timer: Option<TimerHandle>,
        session: Option<SmolStr>,
    }
    let misuse = |why: &dyn Display| {
        reject!(code = code::BAD_ARGUMENTS, "`{CANCEL_TASK}` takes one `timer` or one `session`: {why}")
    };
    tx.track_operators_id()?;
    match rmp_serde::from_slice(args).map_err(|error| misuse(&error))? {
        Cancel { timer: Some(timer), session: None } => tx.cancel_or(&timer, |it| builtin::cancel(tx, it)),
        Cancel { timer: None, session: Some(name) } => tx.cancel_session(&name),
        _ => Err(misuse(&"name exactly one")),
    }
}

/// A call that has been stored, perhaps by another build.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct Pending<T>(T);

#[diagnostic::do_not_recommend]
impl<T: Task> Storable for Pending<T> {
    const STORED_NAME: &'static str = T::NAME;
}

/// Reads a timer's arguments as an object is read, so what has been added since is filled in. They fitted
/// the build that stored them, so any misfit is `outdated`.
pub(crate) fn decode<T: Task>(args: &[u8], stamp: Stamp) -> Result<T> {
    if let Some(task) = T::proof().and_then(|proof| proof.decode(Stored::of(args).body, None)) {
        return Ok(task);
    }
    let why = match Reading::new(encoding::or_empty_map(args), stamp, &"it").read::<Pending<T>>() {
        Ok((Pending(task), None)) => return Ok(task),
        Ok((_, Some(unknown))) => format!("it does not know the field `{}`", unknown.example()),
        // Plain serde names the argument at fault. But if it finds none, it has misread one.
        Err(misfit) => {
            encoding::decode_scheduled::<T>(Stored::of(args).body)
                .err()
                .unwrap_or(misfit)
                .into_rejection()
                .message
        }
    };
    Err(outdated(T::NAME, &why))
}

pub(crate) fn outdated(task: &str, why: &str) -> Error {
    reject!(
        code = code::OUTDATED,
        "another build scheduled `{task}`, and this one cannot run it ({why}): keep a task as it was until \
         its timers have fired"
    )
}

/// Rounds up, so that nothing is due early.
pub(crate) fn whole_ms(duration: Duration) -> u64 {
    duration.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u64::MAX)
}
