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

impl Examiner {
    pub fn new() -> Examiner {
        let schedstat = File::open("/proc/thread-self/schedstat").ok();
        Examiner { schedstat, last: Findings::default(), logging: Throttle::new() }
    }

    pub fn sleep(&self, board: &Board, nap: Duration) {
        let (queued_before, due_at) = (self.queued(), clock::time() + nap);
        thread::sleep(nap);
        let now = clock::time();
        // Without the kernel's figure, any of the delay may have been a wait for a core.
        let queued = self
            .queued()
            .zip(queued_before)
            .map_or(Duration::MAX, |(after, before)| after.saturating_sub(before));
        board.checkup.lock().note_wake(now, nap, now - due_at, queued);
    }

    /// For how long this thread has waited for a core in its life.
    fn queued(&self) -> Option<Duration> {
        let mut text = [0; 64];
        let length = self.schedstat.as_ref()?.read_at(&mut text, 0).ok()?;
        let nanos = str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()?;
        Some(Duration::from_nanos(nanos)).filter(|it| !it.is_zero())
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
