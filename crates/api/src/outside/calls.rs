//! A call from its handler to its answer. It is an object with one timer, and each step is a task.
//!
//! ```text
//!   tx.call ──> waiting ── DUE, by its timer ──> due ── CLAIM, by a node ──> being tried ── REPORT ──> deleted, and its
//!                  ^                              ^──── DUE: the node has died ────┤                   task is scheduled
//!                  └────────────────────── REPORT of a failure ────────────────────┘
//! ```
//!
//! The node that runs `DUE` takes it as a hint to claim the call. It sends the request only on the claim's reply, which
//! leaves only after a commit, so nothing is sent for a task that is undone. Only one task can delete the call.
//!
//! The request is in the hint and not in that reply, since a session stores its replies, where no erasure finds them.
//!
//! A try needs only the call and its timer, so no dead cell can hold it up. Hence an account lists the call itself, and
//! not its timers, which change at each step.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

pub use super::message::Hint;
use super::message::{MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES, Outcome, Request, Response, Try};
use super::service::{Service, Services};
use crate::accounts::settings::ERASED;
use crate::boundary::{CALL_KIND, MAX_OBJECT_BYTES, Origin, Timer};
use crate::periods::whole_ms;
use crate::{Key, Object, Ref, Result, Task, TimerHandle, Tx, code, encoding, reject, timers};

pub const KIND: &str = CALL_KIND;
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
    /// From then until the last try began or failed.
    #[serde(default)]
    tried_for_ms: u64,
    /// Of the try that is under way.
    #[serde(default)]
    claimant: Option<u64>,
    last_failure: String,
    /// Whether its caller or an erasure lists it. Formats 7 and 8 do not say, and listed its timer if anything.
    #[serde(default)]
    is_listed: Option<bool>,
}

#[diagnostic::do_not_recommend]
impl Object for Pending {
    const KIND: &'static str = KIND;
}

/// The arguments of [`DUE`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Due {
    call: Key,
    /// About how large the call is.
    #[serde(default)]
    bytes: usize,
}

impl Due {
    fn of(timer: &Timer) -> Option<Due> {
        (timer.name == DUE).then(|| rmp_serde::from_slice(&timer.args).ok())?
    }
}

impl Timer {
    /// What it holds, for its caller's quota: its arguments, and its call if it has one.
    pub fn held_bytes(&self) -> usize {
        self.args.len() + Due::of(self).map_or(0, |due| due.bytes)
    }

    fn call(&self) -> Option<Ref<Pending>> {
        Due::of(self).map(|due| Ref::from_key(due.call))
    }
}

impl Hint {
    /// For the test kit. `None` unless this is the timer of a call that is pending.
    pub fn of(tx: &Tx<'_>, timer: &Timer) -> Result<Option<Hint>> {
        let Some(call) = timer.call() else { return Ok(None) };
        Ok(tx.try_read(&call)?.map(|pending| pending.hint(&call)))
    }

    /// `claimant` must differ from that of the call's last claim.
    pub fn claim(&self, claimant: u64) -> Claim {
        Claim { call: self.call.clone(), idempotency_key: self.tried.idempotency_key.clone(), claimant }
    }
}

/// The arguments of [`CLAIM`]. The reply is the try's number, or `None` if nothing is to be sent. If that is lost, the claim
/// may be sent again, in any session.
#[derive(Serialize, Deserialize)]
pub struct Claim {
    call: Key,
    idempotency_key: String,
    claimant: u64,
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

/// What a try's last response comes to, on a node and in the test kit. Services answer 409 while an earlier try with the
/// same key is still under way.
pub fn judge(response: Response, retry_after_ms: u64) -> Result<Outcome, Failure> {
    match response.status {
        status @ (408 | 409 | 425 | 429 | 500..) => {
            Err(Failure { why: format!("the service answered {status}"), retry_after_ms })
        }
        status @ (301..=303 | 307 | 308) => {
            Ok(Outcome::Unknown(format!("it was redirected by a {status} that has no address to follow")))
        }
        status if response.body.len() > MAX_RESPONSE_BYTES => Ok(Outcome::Unknown(format!(
            "the service answered {status}, with over {MAX_RESPONSE_BYTES} bytes"
        ))),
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
        let Some(service) = self.handlers.registered::<Services>().by_name.get(&*request.service) else {
            return Err(reject!(
                code = code::FORBIDDEN,
                "the game lists no service `{}`: add it with `.service(name, Service::at(url))`",
                request.service
            ));
        };
        request.check(service)?;
        self.handlers.check_registered::<T>()?;
        let then = timers::encode(then, self.handlers.stamp, "", 0, None)?.bytes().clone();
        if then.len() > MAX_REQUEST_BYTES {
            return Err(reject!(
                code = code::TOO_LARGE,
                "`{}` answers a call, so its arguments may have at most {MAX_REQUEST_BYTES} bytes",
                T::NAME
            ));
        }
        let tried = Try { request, idempotency_key: String::new(), number: 0 };
        let (caller, (timer, hints, first_tried_ms, tried_for_ms, claimant, last_failure)) =
            (self.caller().into(), Default::default());
        let call = self.insert(Pending {
            tried,
            then,
            timer,
            caller,
            hints,
            first_tried_ms,
            tried_for_ms,
            claimant,
            last_failure,
            is_listed: Some(false),
        })?;
        let mut pending = self.write(&call)?;
        // The name is unique in this world, and the rest tells worlds apart.
        let unique = format!("{call} {} {}", self.call.now_ms, self.call.seed.get());
        pending.tried.idempotency_key = format!("{:032x}", xxhash_rust::xxh3::xxh3_128(unique.as_bytes()));
        let begun =
            pending.set_timer(self, &call, 0).and_then(|()| self.list_work(self.caller(), call.key()));
        pending.is_listed = Some(begun == Ok(true));
        drop(pending);
        // The handler may catch the error, and commit.
        begun.map(drop).or_else(|error| delete(self, &call).and(Err(error)))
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

impl Timer {
    /// Whether its task takes the answer to an outside call.
    pub fn takes_an_answer(&self) -> bool {
        self.args.first() == Some(&HAS_OUTCOME)
    }
}

/// A timer's own arguments.
#[inline]
pub(crate) fn without_outcome(args: &[u8]) -> &[u8] {
    split(args).map_or(args, |(_, own)| own)
}

impl Pending {
    /// Needs a list once at most: for a call of an older format, or from before the game tracked accounts.
    fn bring_listing_up_to_date(&mut self, tx: &Tx<'_>, call: &Ref<Pending>) -> Result<()> {
        self.is_listed = Some(match (self.is_listed, &self.timer) {
            (None, Some(timer)) => tx.hand_over(&self.caller, &timer.0, call.key())?,
            (Some(true), _) => true,
            _ => tx.tracks(&self.caller) && tx.list_work(&self.caller, call.key())?,
        });
        Ok(())
    }

    fn wake_after(&mut self, tx: &Tx<'_>, call: &Ref<Pending>, delay_ms: u64) -> Result<()> {
        self.bring_listing_up_to_date(tx, call)?;
        self.set_timer(tx, call, delay_ms)
    }

    /// The timer is the caller's, so an account's quota of timers bounds its calls too.
    fn set_timer(&mut self, tx: &Tx<'_>, call: &Ref<Pending>, delay_ms: u64) -> Result<()> {
        let due = Due { call: call.key().clone(), bytes: self.tried.request.bytes() + self.then.len() };
        let (args, due_ms) =
            (encoding::encode(&due, DUE, MAX_OBJECT_BYTES)?, tx.now_ms().saturating_add(delay_ms));
        let next = tx.store_unlisted_timer(&Timer::once(DUE, args, &self.caller, due_ms))?;
        self.timer.replace(next).map_or(Ok(()), |earlier| tx.remove(&earlier.0).map(drop))
    }

    fn hint(&self, call: &Ref<Pending>) -> Hint {
        Hint { call: call.key().clone(), caller: self.caller.clone(), tried: self.tried.clone() }
    }

    fn since_first_try_ms(&self, tx: &Tx<'_>) -> u64 {
        self.first_tried_ms.map_or(0, |first_ms| tx.now_ms().saturating_sub(first_ms))
    }

    fn is_given_up(&self, service: &Service) -> bool {
        self.first_tried_ms.is_some() && self.tried_for_ms >= whole_ms(service.give_up_after)
    }

    fn service<'t>(&self, tx: &'t Tx<'_>) -> Result<&'t Service> {
        let name = &*self.tried.request.service;
        tx.handlers.registered::<Services>().by_name.get(name).ok_or_else(|| {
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
    let mut pending = tx.write(call)?;
    pending.bring_listing_up_to_date(tx, call)?;
    let then: Timer = rmp_serde::from_slice(&pending.then)?;
    let args = [&[HAS_OUTCOME], &*rmp_serde::to_vec_named(outcome)?, &then.args].concat().into();
    let then = Timer { args, due_ms: tx.now_ms(), caller: pending.caller.clone(), ..then };
    let next = tx.store_unlisted_timer(&then)?;
    if pending.is_listed == Some(true) {
        tx.hand_over(&then.caller, call.key(), &next.0)?;
    }
    drop(pending);
    delete(tx, call)
}

/// With its timer.
fn delete(tx: &Tx<'_>, call: &Ref<Pending>) -> Result<()> {
    let timer = tx.read(call)?.timer.clone();
    timer.map(|timer| tx.remove(&timer.0)).transpose()?;
    tx.delete(call)
}

/// Lists the call that has this timer, if the game tracks accounts.
pub(crate) fn track(tx: &Tx<'_>, due: &Timer) -> Result<()> {
    let Some(call) = due.call() else { return Ok(()) };
    tx.try_write(&call)?.map_or(Ok(()), |mut pending| pending.bring_listing_up_to_date(tx, &call))
}

/// The pending call for which this key stands on a list, if any.
pub(crate) fn listed_as(tx: &Tx<'_>, key: &Key) -> Result<Option<Key>> {
    let call = match key.kind() {
        KIND => Some(Ref::from_key(key.clone())),
        _ => tx.timer(key)?.and_then(|timer| timer.call()),
    };
    let Some(call) = call else { return Ok(None) };
    Ok(tx.try_write(&call)?.map(|_| call.key().clone()))
}

/// The call's caller is being erased. Deletes the call if its task `is_cancelled`, and says whether it goes on. If so, the
/// erasure must list it.
pub(crate) fn erase_caller(tx: &Tx<'_>, call: &Key, is_cancelled: impl Fn(&str) -> bool) -> Result<bool> {
    let call = Ref::<Pending>::from_key(call.clone());
    let mut pending = tx.write(&call)?;
    if is_cancelled(&rmp_serde::from_slice::<Timer>(&pending.then)?.name) {
        drop(pending);
        return delete(tx, &call).map(|()| false);
    }
    (pending.caller, pending.is_listed) = (ERASED.into(), Some(true));
    if let Some(TimerHandle(key)) = &pending.timer
        && let Some(timer) = tx.timer(key)?
    {
        tx.replace_timer(key, &Timer { caller: ERASED.into(), ..timer })?;
    }
    Ok(true)
}

/// An operator has cancelled this timer. Says whether its call was pending.
pub(crate) fn cancel(tx: &Tx<'_>, due: &Timer) -> Result<bool> {
    match due.call() {
        Some(call) if tx.try_write(&call)?.is_some() => {
            finish(tx, &call, &Outcome::Unknown("an operator has cancelled it".into())).map(|()| true)
        }
        _ => Ok(false),
    }
}

/// Deletes a call that has no timer. It was cancelled for good, or its task was told that it had failed.
pub(crate) fn mend(tx: &Tx<'_>, name: &str) -> Result<()> {
    let call = Ref::<Pending>::named(name);
    let Some(pending) = tx.try_read(&call)? else { return Ok(()) };
    match &pending.timer {
        Some(timer) if tx.timer(&timer.0)?.is_some() => Ok(()),
        _ => tx.delete(call),
    }
}

/// The handler of [`DUE`]. It gives up only after a try that was late enough, and never by the clock alone: the world may
/// have been down, or in a backup.
pub(crate) fn fall_due(tx: &mut Tx<'_>, Due { call, .. }: Due) -> Result<()> {
    let call = Ref::<Pending>::from_key(call);
    let Some(mut pending) = tx.try_write(&call)? else { return Ok(()) };
    if pending.is_given_up(pending.service(tx)?) {
        let why = format!("gave up after try {}: {}", pending.tried.number, pending.last_failure);
        drop(pending);
        return finish(tx, &call, &Outcome::Unknown(why));
    }
    let pause_ms = pending.pause_ms(PATIENCE_MS, pending.hints);
    pending.hints = pending.hints.saturating_add(1);
    pending.wake_after(tx, &call, pause_ms)?;
    if let Some(on_due) = tx.handlers.registered::<Services>().on_due.get() {
        on_due(pending.hint(&call));
    }
    Ok(())
}

/// The handler of [`CLAIM`].
pub(crate) fn claim(
    tx: &mut Tx<'_>,
    Claim { call, idempotency_key, claimant }: Claim,
) -> Result<Option<u32>> {
    let call = Ref::<Pending>::from_key(call);
    let Some(mut pending) = tx.try_write(&call)? else { return Ok(None) };
    let is_repeat = pending.claimant == Some(claimant);
    if pending.tried.idempotency_key != idempotency_key || pending.hints == 0 && !is_repeat {
        return Ok(None);
    }
    let timeout_ms = whole_ms(pending.service(tx)?.timeout);
    pending.wake_after(tx, &call, timeout_ms + PATIENCE_MS)?;
    pending.first_tried_ms.get_or_insert(tx.now_ms());
    (pending.tried_for_ms, pending.claimant) = (pending.since_first_try_ms(tx), Some(claimant));
    (pending.hints, pending.last_failure) = (0, "its node did not report".into());
    pending.tried.number += u32::from(!is_repeat);
    Ok(Some(pending.tried.number))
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
            (pending.hints, pending.claimant, pending.last_failure) = (0, None, why);
            pending.tried_for_ms = pending.since_first_try_ms(tx);
            if pending.service(tx).is_ok_and(|service| pending.is_given_up(service)) {
                return pending.wake_after(tx, &call, 0);
            }
            let pause_ms = pending.pause_ms(FIRST_PAUSE_MS, number.saturating_sub(1));
            pending.wake_after(tx, &call, pause_ms.max(retry_after_ms.min(LONGEST_RETRY_AFTER_MS)))
        }
        Err(_) => Ok(()),
    }
}
