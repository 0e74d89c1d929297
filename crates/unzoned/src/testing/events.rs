//! Reading a topic's events in a test, as a reader outside the game would.

use serde::de::DeserializeOwned;
use unzoned_api::events::{Batch, Event, PARTS, READ, Read};

use super::World;

/// Events.
impl World {
    /// The events that this reader has not had, part by part, and moves its cursors past them. An event takes 100 ms to
    /// get there, so [`advance`](World::advance) first. Panics if there is no such topic or reader, or an event is no `T`.
    #[track_caller]
    pub fn read_events<T: DeserializeOwned>(&self, topic: &str, reader: &str) -> Vec<Event<T>> {
        let (operator, mut events) = (self.operator(reader), Vec::new());
        for part in 0..PARTS {
            let mut read = Read { topic: topic.into(), reader: reader.into(), part, done: 0 };
            loop {
                let batch: Batch<T> = match operator.call_by_name(READ, &read) {
                    Ok(batch) => batch,
                    Err(rejection) => panic!("{rejection}"),
                };
                let Some(last) = batch.events.last() else { break };
                read.done = last.number;
                events.extend(batch.events);
            }
        }
        operator.log_out();
        events
    }
}
