//! Durable tasks: how they are set, stored and cancelled.

use std::fmt::Display;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::boundary::{MAX_OBJECT_BYTES, Timer, is_builtin};
use crate::periods::whole_ms;
use crate::schema::{self, Reading, STAMP_BYTES, Stamp, Stored};
use crate::value::Value;
use crate::{Error, Result, Storable, Task, TimerHandle, Tx, arguments, code, encoding, reject};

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
    let timer = Timer { period_ms, skips, ..Timer::once(T::NAME, args, caller, due_ms) };
    encoding::encode(&timer, what, MAX_OBJECT_BYTES + STAMP_BYTES).map(|bytes| timer.into_value(bytes))
}

fn encode_by_serde<T: Task>(task: T, stamp: Stamp, what: &dyn Display) -> Result<Bytes> {
    // What is too deep, or what `decode` would refuse, is refused now, while there is a caller to tell.
    drop(arguments::decode_scheduled::<T>(&encoding::encode(&task, what, MAX_OBJECT_BYTES)?)?);
    let args = schema::write(&Pending(task), stamp, None, what, None, MAX_OBJECT_BYTES)?;
    match Reading::new(&args, stamp, what).read_back::<Pending<T>>()? {
        (_, Some(lost)) => {
            Err(encoding::unreadable(what, &format_args!("the field `{}` is lost", lost.example())))
        }
        (_, None) => Ok(args),
    }
}

/// Durable tasks. Each is stored if this task commits, and then runs as a transaction of its own, with the
/// same caller. Scheduling fails with `unknown_task` if the game has not registered the task.
impl Tx<'_> {
    /// Runs `task` once, as soon as possible after this one.
    pub fn schedule(&self, task: impl Task) -> Result<TimerHandle> {
        self.schedule_after(Duration::ZERO, task)
    }

    /// Runs `task` once, when `delay` has passed.
    ///
    /// ```
    /// # use std::time::Duration;
    /// # use unzoned_api::prelude::*;
    /// #[derive(Object, Serialize, Deserialize, Clone)]
    /// struct Keg { fuse: Option<TimerHandle> }
    ///
    /// #[task]
    /// fn light(tx: &mut Tx, keg: Ref<Keg>) -> Result<()> {
    ///     let fuse = tx.schedule_after(Duration::from_secs(5), explode(keg.clone()))?;
    ///     if let Some(older) = tx.write(keg)?.fuse.replace(fuse) {
    ///         tx.cancel(&older)?;
    ///     }
    ///     Ok(())
    /// }
    ///
    /// #[task]
    /// fn explode(tx: &mut Tx, keg: Ref<Keg>) -> Result<()> {
    ///     tx.delete(keg)
    /// }
    /// ```
    pub fn schedule_after(&self, delay: Duration, task: impl Task) -> Result<TimerHandle> {
        self.set_timer(task, whole_ms(delay), None)
    }

    /// Runs `task` one `period` from now, and at every multiple of it until cancelled. Runs that it misses, as in an
    /// outage, are all made up. Fails with `bad_arguments` if `period` is zero.
    pub fn schedule_every(&self, period: Duration, task: impl Task) -> Result<TimerHandle> {
        let period = Period::making_up(period)?;
        self.set_timer(task, period.ms, Some(period))
    }

    /// As [`schedule_every`](Tx::schedule_every), but runs that it misses are skipped: after a late run, the next is at
    /// the next multiple of `period`. So creatures slow down in an overload, and do not race afterwards.
    pub fn tick_every(&self, period: Duration, task: impl Task) -> Result<TimerHandle> {
        let period = Period::skipping(period)?;
        self.set_timer(task, period.ms, Some(period))
    }

    /// Makes sure that the task does not start again, and says whether it was still pending. A periodic
    /// task may cancel itself.
    pub fn cancel(&self, timer: &TimerHandle) -> Result<bool> {
        self.cancel_or(timer, |_| Ok(false))
    }
}

impl Tx<'_> {
    fn set_timer<T: Task>(&self, task: T, delay_ms: u64, period: Option<Period>) -> Result<TimerHandle> {
        self.handlers.check_registered::<T>()?;
        let due_ms = self.call.now_ms.saturating_add(delay_ms);
        let timer = encode(task, self.handlers.stamp, self.call.caller, due_ms, period)?;
        self.store_timer(timer, self.call.caller, due_ms)
    }

    /// The timer counts against the quota of `caller`, which may be empty.
    pub(crate) fn schedule_builtin(
        &self,
        name: &'static str,
        args: &impl Serialize,
        caller: &str,
        delay_ms: u64,
    ) -> Result<TimerHandle> {
        let (args, due_ms) =
            (encoding::encode(args, name, MAX_OBJECT_BYTES)?, self.now_ms().saturating_add(delay_ms));
        self.store_timer(Timer::once(name, args, caller, due_ms).to_value(), caller, due_ms)
    }

    pub(crate) fn store_timer(&self, timer: Value, caller: &str, due_ms: u64) -> Result<TimerHandle> {
        self.mint_timer(timer, due_ms, |key| self.list_work(caller, key).map(drop)).map(TimerHandle)
    }

    /// For a timer of a call's, since the call stands for it on its caller's list.
    pub(crate) fn store_unlisted_timer(&self, timer: &Timer) -> Result<TimerHandle> {
        self.mint_timer(timer.to_value(), timer.due_ms, |_| Ok(())).map(TimerHandle)
    }

    /// Cancels a game's timer, and says whether it was pending. One of the runtime's own is left to `if_builtin`.
    pub(crate) fn cancel_or(
        &self,
        timer: &TimerHandle,
        if_builtin: impl FnOnce(&Timer) -> Result<bool>,
    ) -> Result<bool> {
        match self.timer(&timer.0)? {
            Some(stored) if is_builtin(&stored.name) => if_builtin(&stored),
            _ => self.delete_timer(timer),
        }
    }

    /// A game's or the runtime's. Says whether there was one.
    pub(crate) fn delete_timer(&self, timer: &TimerHandle) -> Result<bool> {
        self.track_cancellation(&timer.0)?;
        self.remove(&timer.0)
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
    let why = match Reading::new(arguments::or_empty_map(args), stamp, &"it").read::<Pending<T>>() {
        Ok((Pending(task), None)) => return Ok(task),
        Ok((_, Some(unknown))) => format!("it does not know the field `{}`", unknown.example()),
        // Plain serde names the argument at fault. But if it finds none, it has misread one.
        Err(misfit) => {
            arguments::decode_scheduled::<T>(Stored::of(args).body)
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
