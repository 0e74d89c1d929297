//! Whose offence it is when a view runs away.
//!
//! A view is worked out once for all its watchers, so it has no caller. It is put down to the account that last wrote the
//! object, or if this node has not seen that, to the one that last asked to watch it. Nothing is noted about a kind until
//! one of its views has run away.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::{Mutex, RwLock};
use smol_str::SmolStr;
use unzoned_api::Key;
use unzoned_api::host::{Call, Effects, Origin};

use super::bans::Fingerprint;

/// What a cell calls a kind's views and its rules for watching, before the kind.
const WATCH: &str = "watch ";
/// Beyond this many objects, all are forgotten.
const MAX_OBJECTS: usize = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Suspect {
    Writer(Fingerprint),
    Watcher(Fingerprint),
}

#[derive(Default)]
pub struct Blame {
    /// Spares every task of a healthy game the lock.
    any: AtomicBool,
    kinds: RwLock<BTreeSet<SmolStr>>,
    suspects: Mutex<HashMap<Key, Suspect>>,
}

impl Blame {
    pub fn note_offence(&self, name: &str) {
        if let Some(kind) = name.strip_prefix(WATCH) {
            self.kinds.write().insert(kind.into());
            self.any.store(true, Relaxed);
        }
    }

    /// This call, of this account, has succeeded.
    pub fn note_success(&self, call: &Call<'_>, account: Fingerprint, effects: &Effects) {
        if !self.any.load(Relaxed) || call.caller.is_empty() {
            return;
        }
        let watched = matches!(call.origin, Origin::Watcher { .. }).then(|| key_of(call));
        let written = effects.writes.iter().map(|(key, _)| (key, Suspect::Writer(account)));
        let kinds = self.kinds.read();
        for (key, suspect) in written.chain(watched.iter().map(|key| (key, Suspect::Watcher(account)))) {
            if kinds.contains(key.kind()) {
                self.note(key, suspect);
            }
        }
    }

    fn note(&self, key: &Key, suspect: Suspect) {
        let mut suspects = self.suspects.lock();
        if suspects.len() >= MAX_OBJECTS {
            suspects.clear();
        }
        let known = suspects.entry(key.clone()).or_insert(suspect);
        if !matches!((*known, suspect), (Suspect::Writer(_), Suspect::Watcher(_))) {
            *known = suspect;
        }
    }

    pub fn suspect(&self, view: &Call<'_>) -> Option<Suspect> {
        self.any.load(Relaxed).then(|| self.suspects.lock().get(&key_of(view)).copied()).flatten()
    }
}

fn key_of(call: &Call<'_>) -> Key {
    Key::from(&*String::from_utf8_lossy(call.args))
}
