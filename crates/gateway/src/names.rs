//! The numbers by which cells know a gateway's connections.
//!
//! A cell may answer long after it was asked, so a number must not be given out twice. Counting from a random start is not
//! enough: a machine that is resumed from a snapshot counts the same stretch again, and its dice repeat themselves too.
//! What does not repeat is the very microsecond at which a player comes.

use unzoned_wire::Now;

use crate::ConnectionId;

/// The low bits of a number are the connection's id, and the rest are salt.
const ID_BITS: u32 = 40;

pub(crate) struct Names {
    /// Drawn anew at each start.
    pub first: u64,
}

impl Names {
    pub fn give(&self, now: Now, id: ConnectionId) -> u64 {
        self.first.wrapping_add(id.0).wrapping_add(salt(now) << ID_BITS)
    }

    /// The only connection that may have this number.
    pub fn bearer(&self, number: u64) -> ConnectionId {
        ConnectionId(number.wrapping_sub(self.first) % (1 << ID_BITS))
    }
}

/// Either clock may have gone back with the machine, or have been put right since. Their rates do not cancel out.
pub(crate) fn salt(now: Now) -> u64 {
    now.wall_us.wrapping_add(now.time.0.wrapping_mul(2))
}
