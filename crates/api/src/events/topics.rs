//! The topics that a game declares.

use std::collections::BTreeMap;

use super::reading::MAX_KEY_BYTES;
use crate::{Handlers, Result, code, reject};

/// The topics that this build declares.
#[derive(Default)]
pub(crate) struct Topics(pub(super) BTreeMap<&'static str, Topic>);

#[derive(Default)]
pub(super) struct Topic {
    pub readers: &'static [&'static str],
    pub retired: Vec<&'static str>,
    pub is_keyed_by_account: bool,
}

impl Topics {
    pub fn has(&self, topic: &str) -> bool {
        self.0.contains_key(topic)
    }

    /// Each topic, and whether its keys are accounts.
    pub fn keyings(&self) -> impl Iterator<Item = (&'static str, bool)> {
        self.0.iter().map(|(&name, topic)| (name, topic.is_keyed_by_account))
    }

    #[track_caller]
    fn declared(&mut self, topic: &str) -> &mut Topic {
        let Some(declared) = self.0.get_mut(topic) else {
            panic!("the game has no topic `{topic}`: first declare it with `.topic(name, readers)`")
        };
        declared
    }

    pub(super) fn get(&self, topic: &str) -> Result<&Topic> {
        self.0.get(topic).ok_or_else(|| {
            reject!(
                code = code::BAD_NAME,
                "the game has no topic `{topic}`: it declares one with `.topic(name, readers)`"
            )
        })
    }
}

impl Handlers {
    /// Declares a topic of events, and the names of its readers.
    #[track_caller]
    pub fn topic(mut self, name: &'static str, readers: &'static [&'static str]) -> Handlers {
        assert!(
            (1..=MAX_KEY_BYTES).contains(&name.len()),
            "a topic's name must have 1 to {MAX_KEY_BYTES} bytes"
        );
        assert!(
            !readers.is_empty(),
            "the topic `{name}` needs a reader, or its events would be kept for ever"
        );
        assert!(
            self.registry_mut::<Topics>().0.insert(name, Topic { readers, ..Topic::default() }).is_none(),
            "the topic `{name}` is declared twice: remove one"
        );
        self
    }

    /// Keeps no more events for a reader that the topic once had.
    #[track_caller]
    pub fn retire_reader(mut self, topic: &str, reader: &'static str) -> Handlers {
        let declared = self.registry_mut::<Topics>().declared(topic);
        assert!(!declared.readers.contains(&reader), "`{topic}` still lists `{reader}`: remove it there too");
        declared.retired.push(reader);
        self
    }

    /// Declares that all of a topic's keys are accounts, so that an erasure deletes the events with its account as key.
    #[track_caller]
    pub fn erase_events_by_key(mut self, topic: &str) -> Handlers {
        self.registry_mut::<Topics>().declared(topic).is_keyed_by_account = true;
        self.track_accounts()
    }
}
