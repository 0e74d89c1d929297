//! The numbers to which a restored or recovered world's messages and events skip, and those of the world that it came from.
//!
//! A backup's manifest has the latter, and a restore stores them as an object that never changes. Later backups carry that object on,
//! so the objects form a chain back to the first world.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Key;

/// Above which numbers the world's messages and events go on. Each is 0 if there was no such thing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Start {
    /// The same everywhere in a world, for all its life.
    pub restore: u64,
    /// It rises with each recovery of any cell. Nodes hear of one at different times, so a lower one is only old news.
    pub recovery: u64,
}

/// All the numbers that one world's messages have skipped to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Starts {
    /// 0 if it was not restored.
    pub restore: u64,
    /// One for each.
    pub recoveries: BTreeSet<u64>,
}

impl Starts {
    /// Whether the world was neither restored nor recovered.
    pub fn is_empty(&self) -> bool {
        *self == Starts::default()
    }

    /// Where those of a world are, if its backup went into the world with this start. Empty ones are not stored.
    pub fn key_before(restore: u64) -> Key {
        Key::new("@ancestor", &restore.to_string())
    }

    /// They are here too if that backup was a salvage.
    pub fn key_of_salvage(restore: u64) -> Key {
        Key::new("@ancestor", &format!("{restore}.salvage"))
    }

    /// As the object stores them.
    pub fn encode(&self) -> Bytes {
        rmp_serde::to_vec_named(self).expect("it is plain data").into()
    }

    /// From the object's bytes.
    pub fn decode(stored: &[u8]) -> Option<Starts> {
        rmp_serde::from_slice(stored).ok()
    }
}
