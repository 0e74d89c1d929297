//! The name by which a game cancels a task that it has scheduled.

use std::borrow::Cow;

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smol_str::SmolStr;

use crate::boundary::{MAX_NAME_BYTES, TIMER_KIND};
use crate::codec::{Codec, Input, Sink};
use crate::storable::without_versions;
use crate::{Key, Result, guessable};

/// Names a scheduled task. Store it in an object, to [`cancel`](crate::Tx::cancel) the task later.
///
/// Dropping it cancels nothing. Handles can be guessed, so a player's task that has one in its arguments is `forbidden`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TimerHandle(pub(crate) Key);

impl Serialize for TimerHandle {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.0.name())
    }
}

impl<'de> Deserialize<'de> for TimerHandle {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        TimerHandle::named(&SmolStr::deserialize(deserializer)?).ok_or_else(|| {
            de::Error::custom("expected a timer's handle, as returned when its task was scheduled")
        })
    }
}

impl Codec for TimerHandle {
    fn encode<S: Sink>(&self, sink: &mut S) {
        sink.text(self.0.name());
    }

    fn decode(input: &mut Input<'_>) -> Option<Self> {
        TimerHandle::named(input.text()?)
    }

    fn is_same(&self, other: &Self) -> bool {
        self == other
    }
}

impl TimerHandle {
    fn named(name: &str) -> Option<TimerHandle> {
        (name.starts_with('~') && name.len() <= MAX_NAME_BYTES)
            .then(|| TimerHandle(Key::new(TIMER_KIND, name)))
            .inspect(|_| guessable::note_handle())
    }
}

impl JsonSchema for TimerHandle {
    fn inline_schema() -> bool {
        true
    }

    fn schema_name() -> Cow<'static, str> {
        "TimerHandle".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({ "type": "string" })
    }
}

without_versions!(:TimerHandle);
