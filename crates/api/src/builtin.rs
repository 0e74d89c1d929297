//! The runtime's own tasks. Their names start with `$`, which no game's can, and a cell runs them like any other.
//!
//! Other work waits for each of them, so they differ from a game's in three ways. A quota counts what they store, but
//! refuses none. A timer whose task fails stays pending, whatever the error. And [`ALL`] says what `cancel` does.

use serde::Serialize;
use serde::de::DeserializeOwned;

use self::OnCancel::{EndsCall, FindsNothing, Refused};
use self::Start::{FromNode, FromOperator, Scheduled};
use crate::host::{Call, Effects, Host, LIST_REPEAT, MAX_OBJECT_BYTES, Origin, Rejection, Timer};
use crate::outside::calls;
use crate::{Error, Handlers, Result, TimerHandle, Tx};
use crate::{accounts, channels, code, encoding, events, mend, reject, timers};

type Run = fn(Attempt<'_>) -> Result<Effects>;

pub(crate) type Builtin = (&'static str, Start, Run);

/// Those that every game has. Others come with what it registers.
const ALL: &[Builtin] = &[
    // The cell has done the work, in the same entry.
    (accounts::END_SESSION, Scheduled(Refused), |it| it.run(|_, _: accounts::Ending| Ok(()))),
    (accounts::ERASE, Scheduled(Refused), |it| it.run(accounts::erase)),
    (accounts::EXPIRE_IDS, Scheduled(Refused), |it| it.run(accounts::expire_ids)),
    (accounts::UNLIST_SESSIONS, Scheduled(Refused), |it| it.run(accounts::unlist_sessions)),
    (accounts::UNLIST_TIMER, Scheduled(FindsNothing), |it| {
        let timer = it.host.task_id();
        it.run(|tx, account: String| timer.map_or(Ok(()), |timer| tx.unlist_timer(&account, &timer)))
    }),
    (accounts::TRACK_ACCOUNTS, FromOperator, |it| it.run(accounts::track_accounts)),
    (accounts::TRACK_IDS, FromOperator, |it| it.run(accounts::track_ids)),
    (calls::DUE, Scheduled(EndsCall), |it| it.run(calls::fall_due)),
    (calls::CLAIM, FromNode, |it| it.run(calls::claim)),
    (calls::REPORT, FromNode, |it| it.run(calls::report)),
    (channels::MEND_PLACES, Scheduled(Refused), |it| {
        it.run(|tx, (account, after): (String, _)| channels::mend_places(tx, &account, after))
    }),
    (channels::SWEEP, Scheduled(Refused), |Attempt { handlers, call, host }| {
        Tx::attempt(handlers, call, host, |tx| tx.sweep(str::from_utf8(call.args)?))
    }),
    (events::FORWARD, Scheduled(Refused), |it| it.run(events::forward)),
    (LIST_REPEAT, FromOperator, |Attempt { handlers, call, host }| {
        Tx::attempt(handlers, call, host, |tx| events::list_repeat(tx))
    }),
    (events::RELIST_KEYS, Scheduled(Refused), |it| it.run(events::relist_keys)),
    (events::TRIM, Scheduled(Refused), |it| it.run(events::trim)),
    (events::UNLIST_BATCHES, Scheduled(Refused), |it| it.run(events::unlist_batches)),
    (events::UNLIST_KEY, Scheduled(Refused), |it| it.run(events::unlist_key)),
    (events::READ, FromOperator, |it| it.run(events::read)),
    (mend::MEND, FromOperator, |it| it.run(mend::mend)),
];

#[derive(Clone, Copy)]
pub(crate) enum Start {
    Scheduled(OnCancel),
    FromOperator,
    /// Through a session of its own.
    FromNode,
}

/// What an operator's `cancel` comes to. A game's finds nothing.
#[derive(Clone, Copy)]
pub(crate) enum OnCancel {
    /// Nothing else would ever do its work.
    Refused,
    /// It has the key of a game's timer that has run.
    FindsNothing,
    /// As `Unknown`. That is the remedy for a call to a service that has been removed.
    EndsCall,
}

/// Whether this is the name of one of the runtime's own tasks, or of a hook.
#[inline]
pub fn is_builtin(task: &str) -> bool {
    task.starts_with('$')
}

fn find(handlers: &Handlers, task: &str) -> Option<(Start, Run)> {
    ALL.iter().chain(&handlers.builtins).find(|(name, ..)| *name == task).map(|&(_, start, run)| (start, run))
}

/// Whether sessions send it.
pub(crate) fn is_sent(handlers: &Handlers, task: &str) -> bool {
    matches!(find(handlers, task), Some((FromOperator | FromNode, _)))
}

/// `None` if the call is not for one of them, or may not know of it.
pub(crate) fn attempt(handlers: &Handlers, call: &Call<'_>, host: &mut dyn Host) -> Option<Result<Effects>> {
    let ((start, run), attempt) = (find(handlers, call.name)?, Attempt { handlers, call, host });
    Some(match (start, call.origin) {
        (Scheduled(_), Origin::Timer) => run(attempt).map_err(keep_pending),
        (FromOperator, Origin::Operator) => run(attempt),
        (FromNode, Origin::Operator) if call.caller == calls::CALLER => run(attempt),
        (FromOperator | FromNode, Origin::Player | Origin::Operator) => {
            Err(reject!(code = code::FORBIDDEN, "`{}` is not open to this caller", call.name))
        }
        _ => return None,
    })
}

fn keep_pending(error: Error) -> Error {
    if error == Error::MISSING || !Rejection::new(error.code(), "").is_verdict() {
        return error;
    }
    reject!(code = code::UNFINISHED, "it cannot be finished for now: {error} ({})", error.code())
}

/// For an operator. Says whether the timer was pending.
pub(crate) fn cancel(tx: &Tx<'_>, timer: &Timer) -> Result<bool> {
    match find(tx.handlers, &timer.name) {
        Some((Scheduled(FindsNothing), _)) => Ok(false),
        Some((Scheduled(EndsCall), _)) => calls::cancel(tx, timer),
        _ => Err(reject!(
            code = code::FORBIDDEN,
            "`{}` is the runtime's own task, and other work waits for it, so it cannot be cancelled. It runs by \
             itself once the cause that `stuck` gives has gone",
            timer.name
        )),
    }
}

pub(crate) struct Attempt<'a> {
    handlers: &'a Handlers,
    call: &'a Call<'a>,
    host: &'a mut dyn Host,
}

impl Attempt<'_> {
    pub fn run<A: DeserializeOwned, R: Serialize>(
        self,
        task: impl FnOnce(&mut Tx<'_>, A) -> Result<R>,
    ) -> Result<Effects> {
        let Call { name, args, .. } = *self.call;
        Tx::attempt(self.handlers, self.call, self.host, |tx| {
            let misfit = |why| reject!(code = code::BAD_ARGUMENTS, "bad arguments for `{name}`: {why}");
            let reply = task(tx, rmp_serde::from_slice(args).map_err(misfit)?)?;
            tx.track_operators_id().map(|()| reply)
        })
    }
}

impl Handlers {
    pub(crate) fn add_builtins(&mut self, tasks: &[Builtin]) {
        self.builtins.retain(|(known, ..)| tasks.iter().all(|(name, ..)| name != known));
        self.builtins.extend(tasks);
    }
}

impl Tx<'_> {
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
        self.store_timer(timers::once(name, args, caller, due_ms).to_value(), caller, due_ms)
    }
}
