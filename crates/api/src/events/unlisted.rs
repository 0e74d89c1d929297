//! Withdrawing the batches that format 7 left on no list, in operators' ids and sessions.
//!
//! Nothing tells whose events those are, nor proves that a read gave them: a game's own reply may have the same form. So a
//! person names the operators who read, and a reply is only ever withdrawn. Its task cannot run again.

use smol_str::SmolStr;

use super::batches::{WITHDRAWN, is_batch, is_id_listed, listed_in};
use crate::accounts::ids::owner_of;
use crate::boundary::operator_account;
use crate::value::Value;
use crate::{Bytes, Key, Result, Tx, code, reject};

/// `key` is the account's, and has what looks like a batch.
fn is_a_readers(key: &Key, account: &str, readers: &[SmolStr]) -> Result<bool> {
    if readers.is_empty() {
        return Err(reject!(
            code = code::BAD_ARGUMENTS,
            "{key} of {account} has a reply that looks like a batch of events, but may be a task's of the game: name the \
             operators who have read events, with `--read-as NAME`, and only theirs are withdrawn"
        ));
    }
    Ok(readers.iter().any(|name| operator_account(name) == account))
}

pub(crate) fn mend_read_id(tx: &Tx<'_>, id: &Key, readers: &[SmolStr]) -> Result<()> {
    let is_unlisted = tx.reply_of(id)?.is_some_and(|it| is_batch(&it)) && !is_id_listed(tx, id)?;
    if is_unlisted && is_a_readers(id, owner_of(id).unwrap_or_default(), readers)? {
        tx.replace(id, Value::new(Bytes::from_static(WITHDRAWN)))?;
    }
    Ok(())
}

pub(crate) fn mend_session(tx: &Tx<'_>, session: &Key, readers: &[SmolStr]) -> Result<()> {
    let replies = tx.operators_replies(session)?;
    let mut seqs = Vec::from_iter(replies.iter().filter(|(_, it)| is_batch(it)).map(|&(seq, _)| seq));
    if seqs.is_empty() || tx.sent_as().is_some_and(|(own, _)| own == *session) {
        return Ok(());
    }
    let listed = listed_in(tx, session)?;
    seqs.retain(|seq| !listed.contains(seq));
    if !seqs.is_empty() && is_a_readers(session, &tx.account_of(session)?.unwrap_or_default(), readers)? {
        tx.withdraw_answers(session, &seqs)?;
    }
    Ok(())
}
