//! What this node has heard of resumes, and how it catches up on those that it has missed.
//!
//! News is missed when a connection ends or a process starts. So each connection begins with all that its sender has
//! heard, and a node that starts or wakes has the others connect before it answers a player. None of this is needed for
//! safety: a node that knows too little only refuses a resume without a number.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};
use unzoned_cell::packet::{Body, Packet};
use unzoned_cell::{NodeId, Takeover, Takeovers};

use super::Links;
use super::frame::{self, Kind};
use crate::births::Births;

/// The other nodes may all be down, so a node asks only so often.
const ASKS: usize = 10;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
const PAUSE: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct Briefing {
    heard: Mutex<Takeovers>,
    echoed: Notify,
}

impl Briefing {
    pub fn note(&self, takeover: Takeover) {
        self.heard.lock().note(takeover);
    }

    pub fn heard(&self) -> Takeovers {
        self.heard.lock().clone()
    }

    /// What a connection begins with.
    pub(super) fn frames(&self, births: &Births, from: NodeId, to: NodeId) -> Vec<Vec<u8>> {
        let frame_of = |takeover| {
            let (packet, mut frame) = (Packet { from, to, body: Body::Takeover(takeover) }, Vec::new());
            frame::write(&mut frame, Kind::Packet, |body| births.encode(&packet, body));
            frame
        };
        self.heard().iter().map(frame_of).collect()
    }

    /// It has come behind all that its sender had heard.
    pub(super) fn note_echo(&self) {
        self.echoed.notify_waiters();
    }
}

/// Returns once another node has briefed this one, or it has given up on that.
pub async fn ask(links: &Links) {
    let layout = links.caller.map().layout();
    let others = Vec::from_iter(layout.nodes.iter().filter(|&&node| node != links.caller.id));
    if !layout.opened || others.is_empty() {
        return;
    }
    // A probe from the future measures nothing, and this one may wait for two connections to be made.
    let probe = frame::of(Kind::Probe, &u64::MAX);
    for _ in 0..ASKS {
        let echoed = links.briefing.echoed.notified();
        others.iter().for_each(|&&node| links.send_frame(node, &probe));
        if timeout(ASK_AGAIN_AFTER, echoed).await.is_ok() {
            return;
        }
    }
}

/// The others give up their connections to a process that is paused.
pub async fn ask_if_paused_in<T>(links: &Links, wait: impl Future<Output = T>) -> T {
    let mut wait = std::pin::pin!(wait);
    loop {
        let asleep_at = Instant::now();
        let outcome = timeout(PAUSE / 4, &mut wait).await;
        if asleep_at.elapsed() >= PAUSE {
            ask(links).await;
        }
        if let Ok(outcome) = outcome {
            return outcome;
        }
    }
}
