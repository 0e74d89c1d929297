//! Bounds what one gateway's players hold together, in unfinished frames and in output that they have not taken.
//!
//! A player who keeps up holds something only for moments. So beyond the limit, those are disconnected who
//! have held the most for the longest.

use std::cmp::Reverse;
use std::time::Duration;

use unzoned_api::host::SaltedMap;
use unzoned_cell::Time;
use unzoned_gateway::ConnectionId;

/// Age counts up to this. A busy player may always have the start of some frame waiting.
const OLD: Duration = Duration::from_secs(1);

pub struct Buffers {
    limit_bytes: usize,
    total_bytes: usize,
    /// How much each holds, and since when it has held anything.
    holders: SaltedMap<ConnectionId, (usize, Time)>,
}

impl Buffers {
    pub fn new(limit_bytes: usize) -> Buffers {
        Buffers { limit_bytes, total_bytes: 0, holders: SaltedMap::default() }
    }

    pub fn note(&mut self, now: Time, id: ConnectionId, bytes: usize) {
        let (before, since) = self.holders.remove(&id).unwrap_or((0, now));
        self.total_bytes = self.total_bytes - before + bytes;
        if bytes > 0 {
            self.holders.insert(id, (bytes, since));
        }
    }

    /// Who must go. They free an eighth more than they need to, so that the next byte does not cost another sort.
    pub fn excess(&self, now: Time) -> Vec<ConnectionId> {
        if self.total_bytes <= self.limit_bytes {
            return Vec::new();
        }
        let mut holders = Vec::from_iter(&self.holders);
        holders.sort_by_key(|&(_, &(bytes, since))| {
            Reverse(bytes as u128 * ((now - since).min(OLD).as_millis() + 1))
        });
        let (mut left, goal) = (self.total_bytes, self.limit_bytes / 8 * 7);
        let going = holders.into_iter().take_while(|(_, (bytes, _))| {
            let was_over = left > goal;
            left -= bytes;
            was_over
        });
        going.map(|(id, _)| *id).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn those_who_sit_on_much_go_before_one_who_has_more_for_a_moment_and_one_who_always_has_a_little() {
        let [steady, hoarder, idler, uploader] = [1, 2, 3, 4].map(ConnectionId);
        let (mut buffers, now) = (Buffers::new(1000), Time(3_600_000_000));
        buffers.note(Time(0), steady, 10);
        buffers.note(Time(now.0 - 2_000_000), hoarder, 300);
        buffers.note(Time(now.0 - 2_000_000), idler, 200);
        buffers.note(now, uploader, 490);
        assert_eq!(buffers.excess(now), []);
        buffers.note(now, uploader, 500);
        assert_eq!(buffers.excess(now), [hoarder]);
        buffers.note(now, uploader, 800);
        assert_eq!(buffers.excess(now), [hoarder, idler]);
        buffers.note(now, uploader, 0);
        assert_eq!(buffers.excess(now), []);
    }
}
