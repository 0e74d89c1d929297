//! Keeps a request that the network has repeated from being refused once and run once.
//!
//! Running a task twice is its session's business to prevent. But `busy` tells a player that a copy will
//! never run, and a refusal is not logged. So each packet is for one leader only, and it takes each once.

use serde::{Deserialize, Serialize};
use unzoned_base::SaltedMap;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Postmark {
    /// The term of the leader that it is for, as far as the sender knows.
    pub term: u64,
    /// Drawn at random when the sender starts.
    pub sender: u64,
    /// Counts the sender's packets to this cell.
    pub serial: u64,
}

/// The postmarks that a replica has seen in its latest term of office.
#[derive(Debug, Default)]
pub struct Seen {
    term: u64,
    /// For each sender: the highest serial, and a bit for that and each of those just before it.
    senders: SaltedMap<u64, (u64, u128)>,
}

impl Seen {
    /// Whether a packet is for the leader of `term`, and has surely not come before.
    pub fn is_first(&mut self, term: u64, postmark: Postmark) -> bool {
        if std::mem::replace(&mut self.term, term) != term {
            self.senders.clear();
        }
        if postmark.term != term {
            return false;
        }
        let (highest, bits) = self.senders.entry(postmark.sender).or_default();
        let shifted = |bits: u128, by: u64| bits.unbounded_shl(by.min(128) as u32);
        *bits = shifted(*bits, postmark.serial.saturating_sub(*highest));
        *highest = postmark.serial.max(*highest);
        let bit = shifted(1, *highest - postmark.serial);
        std::mem::replace(bits, *bits | bit) & bit != bit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_packet_is_taken_once_even_out_of_order_and_only_by_the_leader_that_it_is_for() {
        let mut seen = Seen::default();
        let arrivals = [(3, 2), (3, 1), (3, 2), (2, 3), (3, 500), (3, 3), (3, 499), (3, 499)];
        let taken = arrivals.map(|(term, serial)| seen.is_first(3, Postmark { term, sender: 9, serial }));
        assert_eq!(taken, [true, true, false, false, true, false, true, false]);
    }
}
