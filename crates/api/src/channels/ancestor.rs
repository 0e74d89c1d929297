//! What a restored world knows of the world that its backup was made of.
//!
//! A backup's manifest has it, and a restore stores it as an object that never changes. Later backups carry that object on,
//! so the objects form a chain back to the first world.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Key;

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

    /// As the object stores them.
    pub fn encode(&self) -> Bytes {
        rmp_serde::to_vec_named(self).expect("it is plain data").into()
    }

    /// From the object's bytes.
    pub fn decode(stored: &[u8]) -> Option<Starts> {
        rmp_serde::from_slice(stored).ok()
    }
}
