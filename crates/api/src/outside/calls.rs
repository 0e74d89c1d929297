//! A call from its handler to its answer. It is an object with one timer, and each step is a task.
//!
//! ```text
//!   tx.call ──> waiting ── DUE, by its timer ──> due ── CLAIM, by a node ──> being tried ── REPORT ──> deleted, and its
//!                  ^                              ^──── DUE: the node has died ────┤                   task is scheduled
//!                  └────────────────────── REPORT of a failure ────────────────────┘
//! ```
//!
//! The node that runs `DUE` takes it as a hint to claim the call. Only the claim's reply has the request, and a reply
//! leaves only after a commit, so nothing is sent for a task that is undone. Only one task can delete the call.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::{MAX_REQUEST_BYTES, Outcome, Request, Response, Service, Try};
use crate::accounts::ERASED;
use crate::host::{Origin, Timer};
use crate::timers::{self, whole_ms};
use crate::{Key, Object, Ref, Result, Task, TimerHandle, Tx, code, reject};

pub const DUE: &str = "$call_due";
pub const CLAIM: &str = "$claim_call";
pub const REPORT: &str = "$report_call";
/// The operator that alone may claim and report. No token names an account with two `#`.
pub const CALLER: &str = "operator##calls";

/// A call's request, its task, and room for the rest.
pub(crate) const MAX_STORED_BYTES: usize = 3 * MAX_REQUEST_BYTES;

/// After a try has failed. Each pause is twice the last.
const FIRST_PAUSE_MS: u64 = 100;
/// Until a node is given the hint again, and beyond a try's timeout until its node counts as dead.
const PATIENCE_MS: u64 = 1000;
const LONGEST_PAUSE_MS: u64 = 60_000;
const LONGEST_RETRY_AFTER_MS: u64 = 3_600_000;
/// Begins the arguments of a timer that answers a call, before the [`Outcome`]. MessagePack never uses it.
const HAS_OUTCOME: u8 = 0xc1;

#[derive(Clone, Serialize, Deserialize)]
struct Pending {
    /// The last one.
    tried: Try,
    /// The timer that is set when it ends, but for its caller.
    then: Bytes,
    timer: Option<TimerHandle>,
    caller: SmolStr,
    /// How often it has been due since it was last claimed.
    hints: u32,
    first_tried_ms: Option<u64>,
    last_failure: String,
}

#[diagnostic::do_not_recommend]
impl Object for Pending {
    const KIND: &'static str = "@call";
}

/// The arguments of [`DUE`] and [`CLAIM`]. The reply to a claim is an `Option<Try>`.
#[derive(Serialize, Deserialize)]
pub struct Claim {
    pub call: Key,
}

/// The arguments of [`REPORT`].
#[derive(Serialize, Deserialize)]
pub struct Report {
    pub call: Key,
    /// Of the try.
    pub number: u32,
    pub result: Result<Outcome, Failure>,
}

/// Why a call is worth another try.
#[derive(Debug, Serialize, Deserialize)]
pub struct Failure {
    pub why: String,
    pub retry_after_ms: u64,
}

impl From<String> for Failure {
    fn from(why: String) -> Failure {
        Failure { why, retry_after_ms: 0 }
    }
}

/// Services answer 409 while an earlier try with the same key is still under way.
pub fn judge(response: Response, retry_after_ms: u64) -> Result<Outcome, Failure> {
    match response.status {
        status @ (408 | 409 | 425 | 429 | 500..) => {
            Err(Failure { why: format!("the service answered {status}"), retry_after_ms })
        }
        _ => Ok(Outcome::Answered(response)),
    }
}

/// Outside services. See [`outside`](crate::outside).
impl Tx<'_> {
    /// Sends the request once this task has committed, and again under the same idempotency key until it is answered.
    /// Then `then` runs exactly once, as a scheduled task, and finds the answer in [`outcome`](Tx::outcome).
    ///
    /// Fails with `forbidden` if the game has not listed the service.
    pub fn call<T: Task>(&self, request: Request, then: T) -> Result<()> {
        if !self.handlers.services.by_name.contains_key(&*request.service) {
            return Err(reject!(
                code = code::FORBIDDEN,
                "the game lists no service `{}`: add it with `.service(name, Service::at(url))`",
                request.service
            ));
        }
        request.check()?;
        self.handlers.check_registered::<T>()?;
        let then = timers::encode(then, self.handlers.stamp, "", 0, None)?.bytes().clone();
        if then.len() > MAX_REQUEST_BYTES {
            return Err(reject!(
                code = code::TOO_LARGE,
                "`{}` answers a call, so its arguments may have at most {MAX_REQUEST_BYTES} bytes",
                T::NAME
            ));
        }
        self.check_room(2)?;
        let tried = Try { request, idempotency_key: String::new(), number: 0 };
        let (caller, (timer, hints, first_tried_ms, last_failure)) =
            (self.caller().into(), Default::default());
        let call =
            self.insert(Pending { tried, then, timer, caller, hints, first_tried_ms, last_failure })?;
        let mut pending = self.write(&call)?;
        // The name is unique in this world, and the rest tells worlds apart.
        let unique = format!("{call} {} {}", self.call.now_ms, self.call.seed);
        pending.tried.idempotency_key = format!("{:032x}", xxhash_rust::xxh3::xxh3_128(unique.as_bytes()));
        pending.wake_after(self, &call, 0)
    }

    /// How the call has ended that this task answers. Fails with `forbidden` in any other task, so no client can forge it.
    pub fn outcome(&self) -> Result<Outcome> {
        split(self.call.args).filter(|_| self.call.origin == Origin::Timer).map(|(outcome, _)| outcome).ok_or(
            reject!(
                code = code::FORBIDDEN,
                "this task answers no call: only one that was given to `tx.call` has an outcome"
            ),
        )
    }
}

fn split(args: &[u8]) -> Option<(Outcome, &[u8])> {
    let mut rest = args.strip_prefix(&[HAS_OUTCOME])?;
    Some((rmp_serde::from_read(&mut rest).ok()?, rest))
}

/// A timer's own arguments.
#[inline]
pub(crate) fn without_outcome(args: &[u8]) -> &[u8] {
    split(args).map_or(args, |(_, own)| own)
}

impl Pending {
    /// The timer is the caller's, so an account's quota of timers bounds its calls too.
    fn wake_after(&mut self, tx: &Tx<'_>, call: &Ref<Pending>, delay_ms: u64) -> Result<()> {
        let next = tx.schedule_builtin(DUE, &Claim { call: call.key().clone() }, &self.caller, delay_ms)?;
        self.timer.replace(next).map_or(Ok(()), |earlier| tx.cancel(&earlier).map(drop))
    }

    fn service<'t>(&self, tx: &'t Tx<'_>) -> Result<&'t Service> {
        let name = &*self.tried.request.service;
        tx.handlers.services.by_name.get(name).ok_or_else(|| {
            reject!(
                code = code::OUTDATED,
                "a call to `{name}` is pending, and this build does not list that service"
            )
        })
    }

    /// Calls that have failed together do not come back together.
    fn pause_ms(&self, first_ms: u64, earlier: u32) -> u64 {
        let longest_ms = LONGEST_PAUSE_MS.min(first_ms << earlier.min(16));
        let lot = xxhash_rust::xxh3::xxh3_64_with_seed(self.tried.idempotency_key.as_bytes(), earlier.into());
        longest_ms - lot % (longest_ms / 4)
    }
}

fn finish(tx: &Tx<'_>, call: &Ref<Pending>, outcome: &Outcome) -> Result<()> {
    let pending = tx.read(call)?;
    pending.timer.iter().try_for_each(|timer| tx.cancel(timer).map(drop))?;
    let then: Timer = rmp_serde::from_slice(&pending.then)?;
    let args = [&[HAS_OUTCOME], &*rmp_serde::to_vec_named(outcome)?, &then.args].concat().into();
    let then = Timer { args, due_ms: tx.now_ms(), caller: pending.caller.clone(), ..then };
    tx.store_timer(then.to_value(), &then.caller, then.due_ms)?;
    tx.delete(call)
}

/// The caller of the call that has this timer is being erased. Deletes the call if its task `is_cancelled`, and says
/// whether it goes on.
pub(crate) fn erase_caller(tx: &Tx<'_>, due: &Timer, is_cancelled: impl Fn(&str) -> bool) -> Result<bool> {
    let call = Ref::<Pending>::from_key(rmp_serde::from_slice::<Claim>(&due.args)?.call);
    let Some(mut pending) = tx.try_write(&call)? else { return Ok(false) };
    if is_cancelled(&rmp_serde::from_slice::<Timer>(&pending.then)?.name) {
        drop(pending);
        return tx.delete(call).map(|()| false);
    }
    pending.caller = ERASED.into();
    Ok(true)
}

/// The handler of [`DUE`].
pub(crate) fn fall_due(tx: &mut Tx<'_>, Claim { call }: Claim) -> Result<()> {
    let call = Ref::<Pending>::from_key(call);
    let Some(mut pending) = tx.try_write(&call)? else { return Ok(()) };
    let patience_ms = whole_ms(pending.service(tx)?.give_up_after);
    if pending.first_tried_ms.is_some_and(|first_ms| tx.now_ms().saturating_sub(first_ms) >= patience_ms) {
        let why = format!("gave up after try {}: {}", pending.tried.number, pending.last_failure);
        drop(pending);
        return finish(tx, &call, &Outcome::Unknown(why));
    }
    let pause_ms = pending.pause_ms(PATIENCE_MS, pending.hints);
    pending.hints = pending.hints.saturating_add(1);
    pending.wake_after(tx, &call, pause_ms)?;
    if let Some(on_due) = tx.handlers.services.on_due.get() {
        on_due(&pending.tried.request.service, call.key());
    }
    Ok(())
}

/// The handler of [`CLAIM`].
pub(crate) fn claim(tx: &mut Tx<'_>, Claim { call }: Claim) -> Result<Option<Try>> {
    let call = Ref::<Pending>::from_key(call);
    let Some(mut pending) = tx.try_write(&call)?.filter(|pending| pending.hints > 0) else { return Ok(None) };
    let timeout_ms = whole_ms(pending.service(tx)?.timeout);
    pending.wake_after(tx, &call, timeout_ms + PATIENCE_MS)?;
    pending.first_tried_ms.get_or_insert(tx.now_ms());
    (pending.hints, pending.last_failure) = (0, "its node did not report".into());
    pending.tried.number += 1;
    Ok(Some(pending.tried.clone()))
}

/// The handler of [`REPORT`]. An answer counts whichever try it is to, and a failure only if no other try has begun.
pub(crate) fn report(tx: &mut Tx<'_>, Report { call, number, result }: Report) -> Result<()> {
    let call = Ref::<Pending>::from_key(call);
    let Some(mut pending) = tx.try_write(&call)? else { return Ok(()) };
    match result {
        Ok(outcome) => {
            drop(pending);
            finish(tx, &call, &outcome)
        }
        Err(Failure { why, retry_after_ms }) if number == pending.tried.number => {
            (pending.hints, pending.last_failure) = (0, why);
            let pause_ms = pending.pause_ms(FIRST_PAUSE_MS, number.saturating_sub(1));
            pending.wake_after(tx, &call, pause_ms.max(retry_after_ms.min(LONGEST_RETRY_AFTER_MS)))
        }
        Err(_) => Ok(()),
    }
}
