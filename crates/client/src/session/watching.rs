//! Which watch a `changed` belongs to.
//!
//! It names only its key, so one of an earlier watch may still come when the key is watched again. A node answers `ping`
//! in its turn, and so a `ping` between `unwatch` and `watch` puts a `pong` between their values.

use std::collections::BTreeMap;
use std::time::Duration;

use smol_str::SmolStr;
use unzoned_protocol::{ClientMessage, code};

/// A node may have no room for a fresh start, as for any new watch. For the older watchers' sake it is tried again.
const MAX_RETRIES: u32 = 30;
const RETRY_AFTER: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Watches {
    keys: BTreeMap<SmolStr, Watch>,
    /// When to try each start again that found no room.
    retries: BTreeMap<SmolStr, Duration>,
    /// On the present connection.
    pings: u64,
    pongs: u64,
    /// Since the last ping.
    has_unwatched: bool,
}

#[derive(Debug)]
struct Watch {
    /// How many pongs must have come before anything is this watch's own.
    starts_after: u64,
    retries_left: u32,
}

impl Watches {
    /// Returns what to send. If that cannot be done, nothing counts until the next connection.
    pub fn watch(&mut self, key: &str) -> Vec<ClientMessage> {
        let unwatch = self.unwatch(key);
        let retries = if unwatch.is_some() { MAX_RETRIES } else { 0 };
        unwatch.into_iter().chain(self.start(key, retries)).collect()
    }

    fn start(&mut self, key: &str, retries_left: u32) -> Vec<ClientMessage> {
        let mut messages = Vec::new();
        if std::mem::take(&mut self.has_unwatched) {
            self.pings += 1;
            messages.push(ClientMessage::Ping);
        }
        self.keys.insert(key.into(), Watch { starts_after: self.pings, retries_left });
        messages.push(ClientMessage::Watch { key: key.into() });
        messages
    }

    pub fn unwatch(&mut self, key: &str) -> Option<ClientMessage> {
        self.keys.remove(key)?;
        self.retries.remove(key);
        self.has_unwatched = true;
        Some(ClientMessage::Unwatch { key: key.into() })
    }

    /// Returns what to send on the new connection.
    pub fn handle_opened(&mut self) -> Vec<ClientMessage> {
        std::mem::take(self).keys.iter().flat_map(|(key, it)| self.start(key, it.retries_left)).collect()
    }

    pub fn handle_pong(&mut self) {
        self.pongs += 1;
    }

    /// True if the value is for the present watch of this key.
    pub fn handle_changed(&mut self, key: &str) -> bool {
        self.present(key).map(|watch| watch.retries_left = 0).is_some()
    }

    /// True if the present watch of this key has ended.
    pub fn handle_ended(&mut self, now: Duration, key: &str, code: &str) -> bool {
        let Some(watch) = self.present(key) else { return false };
        if code == code::TOO_MANY_WATCHES && watch.retries_left > 0 {
            watch.retries_left -= 1;
            self.retries.insert(key.into(), now + RETRY_AFTER);
            return false;
        }
        self.keys.remove(key).is_some()
    }

    pub fn retries_at(&self) -> Option<Duration> {
        self.retries.values().min().copied()
    }

    /// Returns what to send for the retries that are due.
    pub fn take_retries(&mut self, now: Duration) -> Vec<ClientMessage> {
        let due = Vec::from_iter(self.retries.extract_if(.., |_, at| *at <= now));
        due.iter().flat_map(|(key, _)| self.start(key, self.keys[key].retries_left)).collect()
    }

    /// The watch that what comes now for this key is for, if that is still wanted.
    fn present(&mut self, key: &str) -> Option<&mut Watch> {
        self.keys.get_mut(key).filter(|it| it.starts_after <= self.pongs && !self.retries.contains_key(key))
    }
}
