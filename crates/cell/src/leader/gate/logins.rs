//! Logins that wait for the objects of earlier ones to be fetched.
//!
//! A cell can open sessions several times as fast as it can take in their players' objects. A crowd that is let in at once
//! sends tasks that all wait, and leaves a backlog for minutes. A moment at the door costs it less.

use std::collections::VecDeque;
use std::time::Duration;

use unzoned_api::host::SaltedMap;

use crate::Time;
use crate::request::{Connection, Request};

/// Far less than a gateway allows for a login.
const MAX_WAIT: Duration = Duration::from_secs(2);
const MAX_LOGINS: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Logins {
    order: VecDeque<(Time, Connection)>,
    requests: SaltedMap<Connection, Request>,
}

impl Logins {
    /// One that has been sent again takes the place of the first.
    pub fn push(&mut self, now: Time, request: Request) {
        let connection = request.connection;
        if self.requests.insert(connection, request).is_none() {
            self.order.push_back((now, connection));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    /// The next, if the cell `has_room`, or it can wait no more.
    pub fn pop(&mut self, now: Time, has_room: bool) -> Option<Request> {
        let must_go = has_room || self.order.len() > MAX_LOGINS;
        let (_, connection) = self.order.pop_front_if(|(since, _)| must_go || now - *since >= MAX_WAIT)?;
        self.requests.remove(&connection)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::request::{Identity, Work};
    use crate::{GatewayId, NodeId};

    #[test]
    fn a_login_that_is_sent_twice_goes_on_once_in_its_first_place_and_waits_only_so_long() {
        let mut logins = Logins::default();
        for (number, ticket) in [(1, 1), (2, 1), (1, 2)] {
            let connection = Connection { gateway: GatewayId { node: NodeId(1), shard: 0 }, number };
            let work = Work::Open { identity: Identity { account: "7".into(), operator: false } };
            logins.push(Time(0), Request { connection, ticket, born_us: 0, work });
        }
        let popped = [(Time(0), false), (Time(0), true), (Time(0) + MAX_WAIT, false), (Time(0), true)]
            .map(|(now, has_room)| logins.pop(now, has_room).map(|it| (it.connection.number, it.ticket)));
        assert_eq!(popped, [None, Some((1, 2)), Some((2, 1)), None]);
    }
}
