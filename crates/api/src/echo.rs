//! A task that only replies with its argument. The reply stays in the session until the next task, so a command can see
//! whether an admin port belongs to the world that it has logged in to.

use serde::Deserialize;

use crate::builtin::Start::FromOperator;
use crate::{Handlers, Result, Tx};

/// The task by which an operator gets a `number` back.
pub const ECHO: &str = "$echo";

#[derive(Deserialize)]
struct Said {
    number: u64,
}

fn echo(_: &mut Tx<'_>, Said { number }: Said) -> Result<u64> {
    Ok(number)
}

pub(crate) fn register(handlers: &mut Handlers) {
    handlers.add_builtins(&[(ECHO, FromOperator, |it| it.run(echo))]);
}
