//! The runtime's own tasks. Their names start with `$`, which no game's can, and a cell runs them like any other.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::host::{Call, Effects, Host, MAX_OBJECT_BYTES, Origin};
use crate::outside::calls;
use crate::{Handlers, Result, TimerHandle, Tx, accounts, code, encoding, events, reject, timers};

/// Those that sessions send.
pub(crate) const SENT: &[&str] = &[accounts::TRACK_IDS, calls::CLAIM, calls::REPORT, events::READ];

/// `None` if the call is not for one of them, or may not start it.
pub(crate) fn attempt(handlers: &Handlers, call: &Call<'_>, host: &mut dyn Host) -> Option<Result<Effects>> {
    let builtin = Builtin { handlers, call, host };
    Some(match (call.origin, call.name) {
        // The cell has done the work, in the same entry.
        (Origin::Timer, accounts::END_SESSION) => builtin.run(|_, _: accounts::Ending| Ok(())),
        (Origin::Timer, accounts::ERASE) => builtin.run(accounts::erase).map_err(accounts::keep_pending),
        (Origin::Timer, accounts::EXPIRE_IDS) => builtin.run(accounts::expire_ids),
        (Origin::Timer, accounts::UNLIST_TIMER) => {
            let timer = builtin.host.task_id()?;
            builtin.run(|tx, account: String| tx.unlist_timer(&account, &timer))
        }
        (Origin::Operator, accounts::TRACK_IDS) => builtin.run(accounts::track_ids),
        (Origin::Timer, calls::DUE) => builtin.run(calls::fall_due),
        (Origin::Operator, calls::CLAIM) if call.caller == calls::CALLER => builtin.run(calls::claim),
        (Origin::Operator, calls::REPORT) if call.caller == calls::CALLER => builtin.run(calls::report),
        (Origin::Timer, events::FORWARD) => builtin.run(events::forward),
        (Origin::Timer, events::UNLIST_KEY) => builtin.run(events::unlist_key),
        (Origin::Operator, events::READ) => builtin.run(events::read),
        (Origin::Player | Origin::Operator, name) if SENT.contains(&name) => {
            Err(reject!(code = code::FORBIDDEN, "`{name}` is not open to this caller"))
        }
        _ => return None,
    })
}

struct Builtin<'a> {
    handlers: &'a Handlers,
    call: &'a Call<'a>,
    host: &'a mut dyn Host,
}

impl Builtin<'_> {
    fn run<A: DeserializeOwned, R: Serialize>(
        self,
        task: impl FnOnce(&mut Tx<'_>, A) -> Result<R>,
    ) -> Result<Effects> {
        let Call { name, args, .. } = *self.call;
        Tx::attempt(self.handlers, self.call, self.host, |tx| {
            let misfit = |why| reject!(code = code::BAD_ARGUMENTS, "bad arguments for `{name}`: {why}");
            task(tx, rmp_serde::from_slice(args).map_err(misfit)?)
        })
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
