//! What a world's random numbers are derived from. It is in the map, so only etcd and the nodes' folders have it.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::ClusterMap;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret([u64; 2]);

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("(hidden)")
    }
}

impl From<Secret> for u128 {
    fn from(Secret([low, high]): Secret) -> u128 {
        u128::from(high) << 64 | u128::from(low)
    }
}

impl ClusterMap {
    /// Gives a map that has no secret the one that a node remembers, or else a new one. Every node does so as it registers.
    pub(crate) fn ensure_secret(&mut self, remembered: Option<Secret>) {
        if self.secret.is_none() {
            self.secret = remembered.or_else(|| Some(Secret(rand::random())));
            self.version = self.version.saturating_add(1);
        }
    }

    /// What a node may show of it.
    pub fn without_secret(&self) -> ClusterMap {
        ClusterMap { secret: None, ..self.clone() }
    }
}
