//! Takes the measurements for the node's [`Checkup`](unzoned_host::Checkup), and acts on what it finds.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::thread;
use std::time::Duration;

use tracing::{debug, info, warn};
use unzoned_cell::{Ailment, Layout};
use unzoned_host::Findings;

use crate::board::Board;
use crate::clock::{self, Throttle};
use crate::router::Router;

/// It belongs to the thread that made it.
pub struct Examiner {
    schedstat: Option<File>,
    last: Findings,
    logging: Throttle,
}

/// For how long in all, and how often, a thread has waited for a core.
#[derive(Clone, Copy)]
struct Waits {
    total: Duration,
    count: u64,
}

impl Waits {
    fn parse(schedstat: &str) -> Option<Waits> {
        let mut numbers = schedstat.split_whitespace().skip(1).map(|it| it.parse().ok());
        let (total, count) = (Duration::from_nanos(numbers.next()??), numbers.next()??);
        (!total.is_zero()).then_some(Waits { total, count })
    }

    /// Each stop of the process wakes a sleeping thread twice, and only the last wait of a nap has made it late.
    fn each_since(self, before: Waits) -> Duration {
        self.total.saturating_sub(before.total).div_f64(self.count.saturating_sub(before.count).max(1) as f64)
    }
}

impl Examiner {
    pub fn new() -> Examiner {
        let schedstat = File::open("/proc/thread-self/schedstat").ok();
        Examiner { schedstat, last: Findings::default(), logging: Throttle::new() }
    }

    pub fn sleep(&self, board: &Board, on_average: Duration) {
        let nap = board.checkup.lock().next_nap(on_average);
        let (before, due_at) = (self.waits(), clock::time() + nap);
        thread::sleep(nap);
        let now = clock::time();
        // Without the kernel's figure, any of the delay may have been a wait for a core.
        let queued =
            self.waits().zip(before).map_or(Duration::MAX, |(after, before)| after.each_since(before));
        board.checkup.lock().note_wake(now, nap, now - due_at, queued);
    }

    fn waits(&self) -> Option<Waits> {
        let mut text = [0; 64];
        let length = self.schedstat.as_ref()?.read_at(&mut text, 0).ok()?;
        Waits::parse(str::from_utf8(&text[..length]).ok()?)
    }

    pub fn look(&mut self, Router { id, board, links, gateways, .. }: &Router, layout: &Layout) {
        let (to_probe, findings) = {
            let (replicas, mut checkup) = (board.replicas.lock(), board.checkup.lock());
            (checkup.look(clock::time(), *id, layout, &Vec::from_iter(replicas.values())), checkup.findings())
        };
        to_probe.into_iter().for_each(|node| links.probe(node));
        if self.logging.allows() {
            debug!(lost = ?findings.lost.map(|it| it.0), "thousandths of the time lost to {:?}", Ailment::ALL);
        }
        let last = std::mem::replace(&mut self.last, findings);
        match (last.shunned_for, findings.shunned_for) {
            (None, Some(ailment)) => {
                board.count("shunnings");
                warn!("this node {}", ailment.remark());
            }
            (Some(_), None) => info!("this node may lead again"),
            _ => {}
        }
        if last.sends_players_away != findings.sends_players_away {
            gateways.iter().for_each(|mailbox| mailbox.push_unsteady(findings.sends_players_away));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_waits_of_a_nap_that_was_often_interrupted_do_not_add_up_to_excuse_its_end() {
        let since_start =
            |text| Waits::parse(text).unwrap().each_since(Waits::parse("7 1000000 40\n").unwrap());
        assert_eq!(["8 4000000 41\n", "8 4000000 52\n"].map(|it| since_start(it).as_micros()), [3000, 250]);
    }
}
