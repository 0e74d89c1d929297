//! Which of two processes of one node the others should deal with.
//!
//! A node can be replaced while its old process runs on without etcd, and so never hears of that. Both may advertise one
//! host name. The right one is that which etcd has registered, or failing that, the one that answers at the node's address.

use std::sync::LazyLock;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use unzoned_api::host::SaltedMap;
use unzoned_cell::NodeId;

/// What each end of a handshake says last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    nonce: u64,
    is_registered: bool,
}

impl Process {
    pub fn this(is_registered: bool) -> Process {
        static NONCE: LazyLock<u64> = LazyLock::new(rand::random);
        Process { nonce: *NONCE, is_registered }
    }
}

/// How a caller stands to the process that our own calls reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Claim {
    Uncontested,
    /// It has taken that one's place, so our link must connect again.
    Successor,
    /// It is not listened to while that one still answers.
    Doubtful,
}

/// The process that last answered at each node's address.
#[derive(Default)]
pub struct Namesakes(Mutex<SaltedMap<NodeId, u64>>);

impl Namesakes {
    pub fn note_answer(&self, node: NodeId, process: Process) {
        self.0.lock().insert(node, process.nonce);
    }

    pub fn judge(&self, node: NodeId, caller: Process) -> Claim {
        match self.0.lock().get(&node).is_some_and(|&nonce| nonce != caller.nonce) {
            false => Claim::Uncontested,
            true if caller.is_registered => Claim::Successor,
            true => Claim::Doubtful,
        }
    }
}
