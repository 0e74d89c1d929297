//! Keeps a full cell from starving any watch: of the asks that it has refused, the oldest gets the next free place.
//!
//! Renewals never end, and a connection sends its next as soon as one is answered. So they would take every place the
//! moment that it is free, and an ask that comes back by the clock would never find one.

use std::collections::VecDeque;

use crate::wire::mail::Forward;

/// A younger ask is only refused, so that a short overload ends as soon as it can.
const OLD_US: u64 = 1_000_000;
/// Those that were refused together come back together, about once a second, so it is not enough to keep one.
const MAX_ASKS: usize = 1024;

/// Oldest first.
#[derive(Default)]
pub(crate) struct Standby(VecDeque<Forward>);

impl Standby {
    /// Its gateway has been told `busy`, but still takes a verdict.
    pub fn handle_refused(&mut self, now_us: u64, ask: Forward) {
        if !ask.errand.is_watch() || ask.born_us >= now_us.saturating_sub(OLD_US) {
            return;
        }
        let place = self.0.partition_point(|it| it.born_us <= ask.born_us);
        let mut as_old = self.0.range(..place).rev().take_while(|it| it.born_us == ask.born_us);
        if place < MAX_ASKS && as_old.all(|it| it.errand.id() != ask.errand.id()) {
            self.0.insert(place, ask);
            self.0.truncate(MAX_ASKS);
        }
    }

    pub fn peek(&self) -> Option<&Forward> {
        self.0.front()
    }

    pub fn take(&mut self) -> Option<Forward> {
        self.0.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::leader::testing::x;
    use crate::request::{Connection, Request, Work};
    use crate::wire::errand::Errand;
    use crate::{GatewayId, NodeId};

    #[test]
    fn old_asks_that_are_refused_together_each_get_one_turn_and_the_oldest_first() {
        let mut standby = Standby::default();
        for (number, born_us) in [(1, 7), (2, 5), (3, 7), (1, 7), (4, 9 * OLD_US)] {
            let connection = Connection { gateway: GatewayId { node: NodeId(1), shard: 0 }, number };
            let ask =
                Request { connection, ticket: 1, born_us, work: Work::Watch { session: x(), key: x() } };
            standby
                .handle_refused(9 * OLD_US, Forward { errand: Errand::Request(ask), born_us, forwards: 0 });
        }
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| Some(standby.take()?.born_us))), [5, 7, 7]);
    }
}
