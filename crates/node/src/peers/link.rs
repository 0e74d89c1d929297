//! The sending end of one link: connect when there is something to say, change to a better connection
//! when there is one, and hang up when there has long been nothing.
//!
//! One connection empties the outbox at a time. It is a direct one whenever that can be had, and it is
//! not given up while another is being looked for.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::{broadcast, watch};
use tokio::time::{Instant, sleep};
use tracing::{debug, info, warn};
use unzoned_cell::NodeId;
use unzoned_control::ClusterMap;

use super::Caller;
use super::connection::{Connection, Doubt};
use super::frame::{self, Kind};
use super::outbound::Outboxes;
use super::outbox::Outbox;
use super::search::Search;
use crate::board::Board;
use crate::clock;

const MIN_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_millis(100);
/// While a relay is in use, the pause between direct calls.
const RETURN_PAUSE: Duration = Duration::from_millis(500);
/// Each cut stalls players, and a relay does not. So the first of those pauses is four times as long whenever
/// the direct way fails again within this time, up to this time.
const FLAP_MEMORY: Duration = Duration::from_secs(30);
/// etcd may know nothing of a shorter time than this.
const LONG_PAUSE: Duration = Duration::from_millis(1500);
/// A connection that has carried nothing for this long, or up to twice as long, is closed after so much notice.
const IDLE_AFTER: Duration = Duration::from_secs(if cfg!(test) { 4 } else { 30 });
const NOTICE: Duration = Duration::from_secs(2);

pub struct Link {
    pub to: NodeId,
    pub caller: Arc<Caller>,
    pub outbox: Arc<Outbox>,
    pub doubted: broadcast::Sender<NodeId>,
    pub others: Arc<Outboxes>,
    pub board: Arc<Board>,
}

impl Link {
    pub async fn run(self) {
        let (mut complaint, mut stay, mut returned_at) = (None, RETURN_PAUSE, None::<Instant>);
        let mut connection = self.connect(&mut complaint).await;
        let on_losses = |sent, lost, queued| {
            self.board.checkup.lock().note_losses(clock::time(), self.to, sent, lost, queued)
        };
        loop {
            let (relay, doubt) = (connection.relay, Doubt::new(false));
            self.outbox.is_indirect.store(relay.is_some(), Relaxed);
            let outcome = tokio::select! {
                biased;
                error = connection.carry(&self.outbox, &self.caller.lock, &doubt, on_losses) => Err(error),
                next = self.find_return(stay), if relay.is_some() => Ok(Some(next)),
                next = self.find_detour(relay, &doubt) => Ok(Some(next)),
                next = self.renew_after_pause() => Ok(Some(next)),
                next = self.follow_node() => Ok(Some(next)),
                () = self.fall_idle() => Ok(None),
            };
            connection = match outcome {
                Ok(None) => {
                    drop(connection);
                    self.outbox.is_indirect.store(false, Relaxed);
                    self.connect(&mut complaint).await
                }
                Ok(Some(next)) => {
                    self.report(next.relay, relay.is_some());
                    next.replacing(connection)
                }
                Err(error) => {
                    drop(connection);
                    self.fail(error, &mut complaint);
                    sleep(MIN_BACKOFF).await;
                    self.connect(&mut complaint).await
                }
            };
            match (relay, connection.relay) {
                (Some(_), None) => returned_at = Some(Instant::now()),
                (None, Some(_)) if returned_at.is_some_and(|at| at.elapsed() < FLAP_MEMORY) => {
                    stay = (4 * stay).min(FLAP_MEMORY)
                }
                (None, Some(_)) => stay = RETURN_PAUSE,
                _ => {}
            }
        }
    }

    /// For a link without a connection. It calls only while there is something to send.
    async fn connect(&self, complaint: &mut Option<String>) -> Connection {
        let (search, (wanted, is_wanted)) = (self.search(None), watch::channel(false));
        let direct = async {
            let mut backoff = MIN_BACKOFF;
            loop {
                wanted.send_replace(false);
                self.outbox.wait().await;
                wanted.send_replace(true);
                match search.call(None).await {
                    Ok(connection) => return connection,
                    Err(error) => self.fail(error, complaint),
                }
                self.outbox.clear();
                sleep(backoff).await;
                backoff = (2 * backoff).min(MAX_BACKOFF);
            }
        };
        let connection = search.run(direct, is_wanted).await;
        self.outbox.is_down.store(false, Relaxed);
        self.report(connection.relay, complaint.take().is_some());
        connection
    }

    /// Searches whenever the connection is in doubt. A receipt calls the search off.
    async fn find_detour(&self, relay: Option<NodeId>, doubt: &Doubt) -> Connection {
        let search = self.search(relay);
        let until = async |wanted| drop(doubt.subscribe().wait_for(|&it| it == wanted).await);
        loop {
            until(true).await;
            self.outbox.is_indirect.store(true, Relaxed);
            _ = self.doubted.send(self.to);
            tokio::select! {
                biased;
                () = until(false) => self.outbox.is_indirect.store(relay.is_some(), Relaxed),
                found = search.run(self.keep_calling(MAX_BACKOFF), doubt.subscribe()) => return found,
            }
        }
    }

    /// The receiver's machine may have gone back in time meanwhile, and it checks that at each new connection.
    async fn renew_after_pause(&self) -> Connection {
        loop {
            let asleep_at = Instant::now();
            sleep(LONG_PAUSE / 2).await;
            if asleep_at.elapsed() >= LONG_PAUSE {
                return self.keep_calling(RETURN_PAUSE).await;
            }
        }
    }

    /// A node that was replaced may leave a process behind, which would take our packets for ever.
    async fn follow_node(&self) -> Connection {
        let address = |map: &ClusterMap| map.member(self.to).map(|it| it.profile.peer.clone());
        let (known, mut maps) = (address(&self.caller.map()), self.caller.maps.clone());
        let has_moved =
            async { maps.wait_for(|map| address(map).is_some_and(|it| Some(it) != known)).await.is_ok() };
        tokio::select! {
            true = has_moved => {}
            () = self.outbox.superseded.notified() => {}
        }
        self.keep_calling(RETURN_PAUSE).await
    }

    /// Returns once the connection has long had nothing to carry, and the receiver has been told so.
    async fn fall_idle(&self) {
        let notice = frame::of(Kind::Idle, &());
        let has_carried = |frames| self.outbox.sent().frames == frames && self.outbox.is_empty();
        while !self.outbox.is_vital.load(Relaxed) {
            let frames = self.outbox.sent().frames;
            sleep(IDLE_AFTER).await;
            if has_carried(frames) {
                self.outbox.push(&notice, true);
                self.outbox.flush();
                sleep(NOTICE).await;
                if has_carried(frames + 1) {
                    return;
                }
            }
        }
        std::future::pending().await
    }

    async fn find_return(&self, after: Duration) -> Connection {
        sleep(after).await;
        self.keep_calling(RETURN_PAUSE).await
    }

    async fn keep_calling(&self, pause: Duration) -> Connection {
        loop {
            match self.search(None).call(None).await {
                Ok(direct) => return direct,
                Err(_) => sleep(pause).await,
            }
        }
    }

    fn search(&self, except: Option<NodeId>) -> Search<'_> {
        Search { to: self.to, caller: &self.caller, links: &self.others, except }
    }

    fn report(&self, relay: Option<NodeId>, was_in_trouble: bool) {
        let name = self.name(self.to);
        match relay {
            Some(relay) => {
                self.board.count("links_relayed");
                warn!("reached node {name} only through node {}", self.name(relay));
            }
            None if was_in_trouble => info!("reached node {name} directly again"),
            None => debug!("made a new connection to node {name}"),
        }
    }

    fn fail(&self, error: anyhow::Error, complaint: &mut Option<String>) {
        self.outbox.is_down.store(true, Relaxed);
        let reason = error.to_string();
        if complaint.as_ref() != Some(&reason) {
            warn!("cannot reach node {}: {reason}", self.name(self.to));
            *complaint = Some(reason);
        }
    }

    fn name(&self, node: NodeId) -> String {
        match self.caller.map().member(node) {
            Some(member) => format!("{} at {}", member.profile.name, member.profile.peer),
            None => node.to_string(),
        }
    }
}

#[cfg(test)]
mod tests;
