//! A [bound](super::binding) task claims its id.
//!
//! Otherwise its player could use the id in another session, and the task would be answered as a repeat and never run.
//! The claim is in the account's [usage](super::quota), which every task that uses up an id writes anyway. It holds only while
//! the session that it names has that task bound, so one that is left behind, as by a restore, stops nothing.

use unzoned_api::host::{Access, Host, Missing};

use super::attempt::Attempt;
use super::quota::{self, Claim, Usage};
use super::runner::Assignment;
use super::txn::Txn;
use crate::state::session::Session;

/// Whether a task of another session is bound with this one's id.
pub(super) fn is_taken(attempt: &mut Attempt, task: &Assignment) -> Result<bool, Missing> {
    let (Some(id), Some(key)) = (&task.id, quota::key_of(task.caller)) else { return Ok(false) };
    let usage = attempt.get(&key, Access::Write)?.as_ref().and_then(Usage::from_value).unwrap_or_default();
    let Some(claim) = usage.claims.iter().find(|it| it.id == *id && it.session != *task.anchor) else {
        return Ok(false);
    };
    let holder = attempt.get(&claim.session, Access::Write)?.as_ref().and_then(Session::from_value);
    Ok(holder.is_some_and(|mut holder| {
        holder.free_unless_bound_in(attempt.serving.scene.objects.draft().start());
        holder.bound().and_then(|it| it.id.as_ref()).is_some_and(|it| holder.key_of_id(it) == *id)
    }))
}

/// For a task that is being bound. Its attempt has found the id unused and not [taken](is_taken).
pub(super) fn make(txn: &mut Txn, task: &Assignment) {
    let Some(id) = &task.id else { return };
    // That attempt's reads have been forgotten, and this one must hold.
    txn.get(id, Access::Write);
    change(txn, task, |claims| {
        claims.retain(|it| it.id != *id && it.session != *task.anchor);
        claims.push(Claim { id: id.clone(), session: task.anchor.clone() });
    });
}

/// For a bound task that has finished.
pub(super) fn release(txn: &mut Txn, task: &Assignment) {
    if task.id.is_some() {
        change(txn, task, |claims| claims.retain(|it| it.session != *task.anchor));
    }
}

fn change(txn: &mut Txn, task: &Assignment, edit: impl FnOnce(&mut Vec<Claim>)) {
    let (Some(key), mark) = (quota::key_of(task.caller), txn.mark()) else { return };
    // It can be missing only if the task has ended with no run of its handler.
    let Some(stored) = txn.get(&key, Access::Write) else { return txn.forget_since(mark) };
    let mut usage = stored.as_ref().and_then(Usage::from_value).unwrap_or_default();
    edit(&mut usage.claims);
    txn.put(&key, usage.to_value());
}
