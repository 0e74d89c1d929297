//! The tasks by which a command finds out whether it has logged in to the world that its other inputs are of.

use serde::Deserialize;

use crate::boundary::Access;
use crate::builtin::Start::FromOperator;
use crate::channels::Channel;
use crate::{Handlers, Key, Need, Ref, Result, Tx};

/// The task by which an operator gets a `number` back. The reply stays in the session, where an admin port can show it.
pub const ECHO: &str = "$echo";
/// The task by which an operator learns how many of some `keys` have objects.
pub const COUNT: &str = "$count";

#[derive(Deserialize)]
struct Said {
    number: u64,
}

fn echo(_: &mut Tx<'_>, Said { number }: Said) -> Result<u64> {
    Ok(number)
}

#[derive(Deserialize)]
struct Named {
    keys: Vec<Key>,
}

fn count(tx: &mut Tx<'_>, Named { keys }: Named) -> Result<usize> {
    tx.prefetch(keys.iter().map(|key| Need { key, access: Access::Read }))?;
    // Nothing is decoded, so any type will do.
    keys.into_iter().map(|key| tx.exists(Ref::<Channel>::from_key(key)).map(usize::from)).sum()
}

pub(crate) fn register(handlers: &mut Handlers) {
    handlers
        .add_builtins(&[(ECHO, FromOperator, |it| it.run(echo)), (COUNT, FromOperator, |it| it.run(count))]);
}
