//! Which watch a `changed` belongs to.
//!
//! It names only its key, so one of an earlier watch may still come when the key is watched again. A node answers `ping`
//! in its turn, and so a `ping` between `unwatch` and `watch` puts a `pong` between their values.

use std::collections::BTreeMap;

use smol_str::SmolStr;
use unzoned_protocol::ClientMessage;

#[derive(Debug, Default)]
pub(super) struct Watches {
    /// With how many pongs must have come before anything is this watch's own.
    keys: BTreeMap<SmolStr, u64>,
    /// On the present connection.
    pings: u64,
    pongs: u64,
    /// Since the last ping.
    has_unwatched: bool,
}

impl Watches {
    /// Returns what to send. If that cannot be done, nothing counts until the next connection.
    pub fn watch(&mut self, key: &str) -> Vec<ClientMessage> {
        let mut messages = Vec::from_iter(self.unwatch(key));
        if std::mem::take(&mut self.has_unwatched) {
            self.pings += 1;
            messages.push(ClientMessage::Ping);
        }
        self.keys.insert(key.into(), self.pings);
        messages.push(ClientMessage::Watch { key: key.into() });
        messages
    }

    pub fn unwatch(&mut self, key: &str) -> Option<ClientMessage> {
        self.keys.remove(key)?;
        self.has_unwatched = true;
        Some(ClientMessage::Unwatch { key: key.into() })
    }

    /// Returns what to send on the new connection.
    pub fn handle_opened(&mut self) -> Vec<ClientMessage> {
        std::mem::take(self).keys.keys().flat_map(|key| self.watch(key)).collect()
    }

    pub fn handle_pong(&mut self) {
        self.pongs += 1;
    }

    /// True if it is the present watch of this key that has ended.
    pub fn handle_ended(&mut self, key: &str) -> bool {
        self.expects(key) && self.keys.remove(key).is_some()
    }

    /// Whether what comes now for this key is for a watch that is wanted.
    pub fn expects(&self, key: &str) -> bool {
        self.keys.get(key).is_some_and(|&pongs| pongs <= self.pongs)
    }
}
