//! Other cells' asks wait for the thread in one queue, and the credits that this cell grants keep it short.
//!
//! All else in a mail finishes work or frees something, and is read as it comes. So are the letters that a visitor brings,
//! since letters never overtake each other.

use std::collections::VecDeque;
use std::time::Duration;

use super::{SHORT_DELAY, TURN};
use crate::leader::peers::LEAST_CREDITS;
use crate::leader::route::visitors::Visitor;
use crate::leader::scheduler::Dispatch;
use crate::wire::mail::{Read, Want};
use crate::{CellId, Config, Time};

/// Asks may overdraw. Wants and reads beyond this many are lost, and visitors count among the jobs.
const MAX_ASKS: usize = 1 << 18;

pub(crate) enum Ask {
    Want(Want),
    Read(Box<Read>),
    Visitor(Visitor),
}

pub(crate) struct Asks {
    /// Each with when it came, and from where.
    queue: VecDeque<(Time, CellId, Ask)>,
    visitors: usize,
    credits: u32,
    granted_at: Time,
    /// Since then: the shortest wait of any ask, and the most that one cell has had here.
    least_wait: Option<Duration>,
    most_of_one: u32,
}

impl Asks {
    pub fn new(config: &Config) -> Asks {
        let (queue, visitors, granted_at, least_wait, most_of_one) = Default::default();
        Asks { queue, visitors, credits: most_credits(config), granted_at, least_wait, most_of_one }
    }

    pub fn visitors(&self) -> usize {
        self.visitors
    }

    /// When the next came.
    pub fn since(&self) -> Option<Time> {
        self.queue.front().map(|(since, ..)| *since)
    }

    /// How many asks each other cell may have on their way here.
    pub fn credits(&self) -> u32 {
        self.credits
    }
}

fn most_credits(config: &Config) -> u32 {
    u32::try_from(config.gathering).unwrap_or(u32::MAX).max(LEAST_CREDITS)
}

impl Dispatch<'_> {
    pub fn queue_ask(&mut self, from: CellId, ask: Ask) {
        let (asks, is_visitor) = (&mut self.jobs.asks, matches!(ask, Ask::Visitor(_)));
        if is_visitor || asks.queue.len() < MAX_ASKS {
            asks.visitors += usize::from(is_visitor);
            asks.most_of_one = asks.most_of_one.max(self.peers.note_unread(from));
            asks.queue.push_back((self.cx.now.time, from, ask));
        }
    }

    /// False if there is none.
    pub fn serve_ask(&mut self) -> bool {
        let Dispatch { cx, objects, peers, placement, broker, jobs } = self;
        let Some((since, from, ask)) = jobs.asks.queue.pop_front() else { return false };
        let wait = cx.inbox_delay + (cx.now.time - since);
        jobs.asks.least_wait = Some(jobs.asks.least_wait.map_or(wait, |least| least.min(wait)));
        peers.note_read(from);
        match ask {
            Ask::Want(want) => broker.handle_want(cx, objects, peers, placement, want),
            Ask::Read(read) => self.handle_read(*read),
            Ask::Visitor(visitor) => {
                jobs.asks.visitors -= 1;
                self.receive(visitor)
            }
        }
        true
    }

    /// Grants a quarter fewer if a queue of asks has stood since the last time, and otherwise a quarter more.
    pub fn grant_credits(&mut self) {
        let is_out_of_room = self.jobs.is_out_of_room(self.cx, &self.objects.draft);
        let (now, lag, asks) = (self.cx.now.time, self.cx.inbox_delay, &mut self.jobs.asks);
        if now - asks.granted_at < SHORT_DELAY {
            return;
        }
        // Raiders' own objects wait with them, and so do the bystanders who need those.
        let target = if self.jobs.runner.hot_spots.are_to_blame() { TURN } else { SHORT_DELAY };
        let credits = if asks.least_wait.take().unwrap_or(lag) > target || is_out_of_room {
            // Credits that nobody uses would take long to shrink.
            asks.most_of_one.max(self.peers.most_unread()).min(asks.credits) * 3 / 4
        } else {
            asks.credits.saturating_add(asks.credits.div_ceil(4))
        };
        asks.credits = credits.clamp(LEAST_CREDITS, most_credits(&self.cx.config));
        (asks.granted_at, asks.most_of_one) = (now, 0);
    }
}
