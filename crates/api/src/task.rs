//! What `#[task]` makes of a handler.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::codec::proof::Proof;
use crate::shape::Signature;
use crate::{Result, Tx};

/// A call of a task, with its arguments, that has not run yet: what `settle(lot)` returns if `settle` is
/// marked `#[task]`. Give it to [`Tx::schedule`] or one of its kin, or [`run`](Task::run) it in place.
#[must_use = "calling a task only describes it: pass this to `tx.schedule(...)`, or call `.run(tx)` on it"]
#[diagnostic::on_unimplemented(
    message = "this is not a task",
    label = "expected a function marked `#[task]`, or a call of one",
    note = "register a task by its name, as in `.task(pay)`, and schedule a call of it, as in `tx.schedule(pay(to, 5))`"
)]
pub trait Task: Serialize + DeserializeOwned + 'static {
    /// The name by which clients and stored timers know the task.
    const NAME: &'static str;
    /// What the handler returns if it succeeds.
    type Reply: Serialize;

    /// Runs the handler now, as a part of `tx`. If it fails and you carry on, its changes so far remain.
    fn run(self, tx: &mut Tx<'_>) -> Result<Self::Reply>;

    /// What the task takes and returns, for generating clients' types.
    fn signature() -> Signature;

    #[doc(hidden)]
    #[inline]
    fn proof() -> Option<Proof<Self>> {
        None
    }

    /// As the tuple that [`Handler`] names.
    #[doc(hidden)]
    fn into_arguments(self) -> Box<dyn std::any::Any> {
        Box::new(())
    }

    /// Makes a sum overflow. `#[task]` has this compiled in the task's own crate, with that crate's settings.
    #[doc(hidden)]
    fn overflow() {}
}

/// A function marked `#[task]`. `Arguments` is the tuple of its arguments' types, and is always inferred.
#[diagnostic::on_unimplemented(
    message = "this is not a task",
    label = "expected the name of a function marked `#[task]`"
)]
pub trait Handler<Arguments> {
    /// What a call of the function returns.
    type Task: Task;
}

macro_rules! handlers_of_up_to {
    ($($first:ident $($rest:ident)*)?) => {
        impl<Function, T: Task, $($first, $($rest),*)?> Handler<($($first, $($rest),*)?)> for Function
        where
            Function: Fn($($first, $($rest),*)?) -> T,
        {
            type Task = T;
        }
        $(handlers_of_up_to!($($rest)*);)?
    };
}

handlers_of_up_to!(A B C D E F G H I J K L);

/// Finds the reply's type in a handler's return type, whatever alias spells it.
#[diagnostic::on_unimplemented(
    message = "a task returns the prelude's `Result`, not `{Self}`",
    label = "write `Result<Reply>`, wrap the reply in `Ok(...)`, and fail with `reject!(\"...\")` or `?`"
)]
pub trait Outcome {
    /// What is inside `Ok`.
    type Reply;

    /// The same value, with its type spelled out.
    fn into_result(self) -> Result<Self::Reply>;
}

#[diagnostic::do_not_recommend]
impl<Reply> Outcome for Result<Reply> {
    type Reply = Reply;

    fn into_result(self) -> Self {
        self
    }
}
