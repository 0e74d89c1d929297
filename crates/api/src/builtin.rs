//! The runtime's own tasks. Their names start with `$`, which no game's can, and a cell runs them like any other.
//!
//! Other work waits for each of them, so they differ from a game's in three ways. A quota counts what they store, but
//! refuses none. A timer whose task fails stays pending, whatever the error. And each says what `cancel` does.

use std::fmt::Display;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use unzoned_base::Rejection;

use self::OnCancel::{Ends, FindsNothing};
use self::Start::{FromNode, FromOperator, Scheduled};
use crate::boundary::{CANCEL_TASK, Call, Effects, Host, Origin, Timer};
use crate::{Error, Handlers, Result, TimerHandle, Tx, code, reject};

type Run = fn(Attempt<'_>) -> Result<Effects>;

pub(crate) type Builtin = (&'static str, Start, Run);

/// Each feature [adds](Handlers::add_builtins) its own.
#[derive(Default)]
struct Builtins(Vec<Builtin>);

#[derive(Clone, Copy)]
pub(crate) enum Start {
    Scheduled(OnCancel),
    FromOperator,
    /// Through a session of its own, as this caller.
    FromNode(&'static str),
}

/// What an operator's `cancel` comes to. A game's finds nothing.
#[derive(Clone, Copy)]
pub(crate) enum OnCancel {
    /// Nothing else would ever do its work.
    Refused,
    /// It has the key of a game's timer that has run.
    FindsNothing,
    /// This ends what the timer stands for, and says whether that was pending.
    Ends(fn(&Tx<'_>, &Timer) -> Result<bool>),
}

fn find(handlers: &Handlers, task: &str) -> Option<(Start, Run)> {
    handlers
        .registered::<Builtins>()
        .0
        .iter()
        .find(|(name, ..)| *name == task)
        .map(|&(_, start, run)| (start, run))
}

/// Whether sessions send it.
pub(crate) fn is_sent(handlers: &Handlers, task: &str) -> bool {
    matches!(find(handlers, task), Some((FromOperator | FromNode(_), _)))
}

/// `None` if the call is not for one of them, or may not know of it.
pub(crate) fn attempt(handlers: &Handlers, call: &Call<'_>, host: &mut dyn Host) -> Option<Result<Effects>> {
    let ((start, run), attempt) = (find(handlers, call.name)?, Attempt { handlers, call, host });
    Some(match (start, call.origin) {
        (Scheduled(_), Origin::Timer) => run(attempt).map_err(keep_pending),
        (FromOperator, Origin::Operator) => run(attempt),
        (FromNode(caller), Origin::Operator) if call.caller == caller => run(attempt),
        (FromOperator | FromNode(_), Origin::Player | Origin::Operator) => {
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

/// The handler of [`CANCEL_TASK`].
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
        Cancel { timer: Some(timer), session: None } => tx.cancel_or(&timer, |it| cancel(tx, it)),
        Cancel { timer: None, session: Some(name) } => tx.cancel_session(&name),
        _ => Err(misuse(&"name exactly one")),
    }
}

/// Says whether the timer was pending.
fn cancel(tx: &Tx<'_>, timer: &Timer) -> Result<bool> {
    match find(tx.handlers, &timer.name) {
        Some((Scheduled(FindsNothing), _)) => Ok(false),
        Some((Scheduled(Ends(end)), _)) => end(tx, timer),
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
    /// For a task that reads its own arguments, and whose id is on no list.
    pub fn run_bare(self, task: impl FnOnce(&mut Tx<'_>) -> Result<()>) -> Result<Effects> {
        Tx::attempt(self.handlers, self.call, self.host, task)
    }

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
        let all = &mut self.registry_mut::<Builtins>().0;
        all.retain(|(known, ..)| tasks.iter().all(|(name, ..)| name != known));
        all.extend(tasks);
    }
}
