//! Tells cells of connections that have ended, for games that care. This only makes the news quick: a cell
//! notices by itself, later, that a session has gone quiet.

use std::collections::VecDeque;
use std::time::Duration;

use unzoned_api::Key;
use unzoned_api::host::SaltedMap;
use unzoned_wire::request::{Connection, Outcome, Request, Work};
use unzoned_wire::{CellId, Now, Time};

use crate::ConnectionId;
use crate::cells::Cells;

const RESEND_AFTER: Duration = Duration::from_millis(500);
const MAX_COPIES: u32 = 8;
const MAX_PENDING: usize = 65_536;

pub(crate) struct Farewell {
    pub connection: Connection,
    pub last_ticket: u32,
    pub session: Key,
    pub at: CellId,
}

#[derive(Default)]
pub(crate) struct Farewells {
    /// Each with when it was born, and how many copies have been sent.
    pending: SaltedMap<ConnectionId, (Farewell, u64, u32)>,
    resends: VecDeque<(Time, ConnectionId)>,
}

impl Farewells {
    pub fn begin(&mut self, now: Now, id: ConnectionId, farewell: Farewell, cells: &mut Cells) {
        if self.resends.len() < MAX_PENDING && !self.pending.contains_key(&id) {
            self.pending.insert(id, (farewell, now.wall_us, 0));
            self.send(now.time, id, cells);
        }
    }

    pub fn handle_outcome(&mut self, id: ConnectionId, outcome: &Outcome) {
        if matches!(outcome, Outcome::Dropped | Outcome::UnknownSession) {
            self.pending.remove(&id);
        }
    }

    pub fn poll(&mut self, now: Time, cells: &mut Cells) {
        while let Some((_, id)) = self.resends.pop_front_if(|(at, _)| *at <= now) {
            self.send(now, id, cells);
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.resends.front().map(|&(at, _)| at)
    }

    fn send(&mut self, now: Time, id: ConnectionId, cells: &mut Cells) {
        let Some((farewell, born_us, copies)) = self.pending.get_mut(&id) else { return };
        *copies += 1;
        // The session may have left a cell that has since died. Its home knows where it went.
        let cell = if *copies % 3 == 0 {
            cells.layout().home(&farewell.session)
        } else {
            cells.or_home(farewell.at, &farewell.session)
        };
        let (ticket, work) =
            (farewell.last_ticket.wrapping_add(*copies), Work::Drop { session: farewell.session.clone() });
        cells.send(cell, Request { connection: farewell.connection, ticket, born_us: *born_us, work });
        if *copies < MAX_COPIES {
            self.resends.push_back((now + RESEND_AFTER, id));
        } else {
            self.pending.remove(&id);
        }
    }
}
