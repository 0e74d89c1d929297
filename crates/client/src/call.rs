//! A task as its caller writes it, and the answer that comes back.

use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use smol_str::{SmolStr, ToSmolStr};
use unzoned_protocol::{ClientMessage, Encoding, NO_ARGS, Seq, Task};

use crate::Error;

/// A task that has not been given its place in a session yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Call {
    /// The name by which the game knows the task.
    pub name: SmolStr,
    /// A MessagePack map from parameter names to values.
    pub args: Bytes,
    /// See [`Call::with_id`].
    pub id: Option<SmolStr>,
    /// See [`Call::with_time_to_live`].
    pub time_to_live: Option<Duration>,
    /// See [`Call::in_slot`].
    pub slot: Option<SmolStr>,
}

impl Call {
    /// `args` is a struct or a map, or `&()` for a task that takes none.
    pub fn new(name: &str, args: &(impl Serialize + ?Sized)) -> Result<Call, Error> {
        let args = rmp_serde::to_vec_named(args).map_err(|error| Error::BadCall(error.to_string()))?;
        let is_nil = args == [0xc0];
        Ok(Call::raw(name, if is_nil { NO_ARGS } else { args.into() }))
    }

    /// `args` is a MessagePack map.
    pub fn raw(name: &str, args: impl Into<Bytes>) -> Call {
        Call { name: name.into(), args: args.into(), id: None, time_to_live: None, slot: None }
    }

    /// For one account, a task with this id commits at most once, whatever the session.
    pub fn with_id(self, id: impl std::fmt::Display) -> Call {
        Call { id: Some(id.to_smolstr()), ..self }
    }

    /// After this long, the task is given up and rejected as `expired`, unless a node has taken it already.
    pub fn with_time_to_live(self, time: Duration) -> Call {
        Call { time_to_live: Some(time), ..self }
    }

    /// If an earlier task with the same slot has not been sent yet, that one is rejected as `replaced`.
    pub fn in_slot(self, slot: &str) -> Call {
        Call { slot: Some(slot.into()), ..self }
    }

    /// A task that no node will take must not be given a number: it would hold back all later ones.
    pub(crate) fn check(&self, encoding: Encoding) -> Result<(), Error> {
        let Call { name, args, id, .. } = self.clone();
        check(encoding, &ClientMessage::Task(Task { seq: Seq::MAX, name, args, ack: Seq::MAX, id }))
    }
}

/// Fails for a message that no node would take.
pub(crate) fn check(encoding: Encoding, message: &ClientMessage) -> Result<(), Error> {
    encoding.encode_client(message).map(drop).map_err(|error| Error::BadCall(error.message))
}

/// A task's final answer.
pub type Answer = Result<Reply, Rejection>;

/// What a committed task returned, as MessagePack.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reply(pub Bytes);

impl Reply {
    /// Reads the reply as an `R`, or fails with [`Error::BadReply`]. A float takes any number, and rounds it.
    pub fn decode<R: DeserializeOwned>(&self) -> Result<R, Error> {
        rmp_serde::from_slice(&self.0).map_err(|error| Error::BadReply(error.to_string()))
    }
}

/// Why a task changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message} ({code})")]
pub struct Rejection {
    /// For programs: `rejected`, `not_found`, `unavailable`, `over_quota`, `unsettled` and so on.
    pub code: SmolStr,
    /// For people.
    pub message: String,
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A known bug: `journal/bugs/csharp-rounds-a-widened-float.md`.
    #[test]
    #[should_panic(expected = "it was rounded")]
    fn known_bug_a_number_that_an_f32_cannot_hold_is_a_bad_reply() {
        let read = Reply(rmp_serde::to_vec(&1_000_000_031.0_f64).unwrap().into()).decode::<f32>();
        assert!(matches!(read, Err(Error::BadReply(_))), "it was rounded to {read:?}");
    }
}
