//! Finds a way to a node: direct if there is one, and otherwise through a third node.
//!
//! A third node that is cut off too says nothing, so nobody's answer is waited for before the next is asked.

use std::time::Duration;

use anyhow::Context;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tracing::debug;
use unzoned_api::host::SaltedSet;
use unzoned_cell::NodeId;

use super::connection::Connection;
use super::outbound::Outboxes;
use super::{Caller, hello};

/// Before each third node is asked, so the first is the direct call's head start. It doubles every second
/// time, since a node that many cannot reach is probably dead.
const MIN_PAUSE: Duration = Duration::from_millis(20);
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// A relay is used only if one more direct call fails, or takes this much longer than the relayed one did.
const DIRECT_MARGIN: Duration = Duration::from_millis(100);
const MAX_DIRECT_WAIT: Duration = Duration::from_millis(500);
/// That time is counted in this many waits, so that a pause of our own is only one of them.
const DIRECT_WAITS: u32 = 5;

pub struct Search<'a> {
    pub to: NodeId,
    pub caller: &'a Caller,
    /// All this node's links, which show who could be a relay.
    pub links: &'a Outboxes,
    /// The relay that is in use. To ask it again would end the connection that it carries.
    pub except: Option<NodeId>,
}

impl Search<'_> {
    pub async fn call(&self, relay: Option<NodeId>) -> anyhow::Result<Connection> {
        let hops = 1 + u32::from(relay.is_some());
        let called = timeout(hops * hello::TIMEOUT, self.caller.call(self.to, relay)).await;
        Ok(Connection::new(called.context("it does not answer")??, relay))
    }

    /// Races `direct` against the relays, which are asked only while `is_wanted`.
    pub async fn run(
        &self,
        direct: impl Future<Output = Connection>,
        is_wanted: watch::Receiver<bool>,
    ) -> Connection {
        let patient = self.call_patiently(is_wanted.clone());
        let relayed = async {
            let (relayed, took) = self.ask_relays(is_wanted).await;
            // A node that was only busy or starting answers now, as it has just answered the relay.
            let wait = (took + DIRECT_MARGIN).min(MAX_DIRECT_WAIT) / DIRECT_WAITS;
            let waits = async {
                for _ in 0..DIRECT_WAITS {
                    sleep(wait).await;
                }
            };
            tokio::select! {
                biased;
                direct = self.call(None) => direct.unwrap_or(relayed),
                () = waits => relayed,
            }
        };
        tokio::select! {
            biased;
            connection = direct => connection,
            connection = patient => connection,
            connection = relayed => connection,
        }
    }

    /// Begins once a first call has had its time.
    async fn call_patiently(&self, mut is_wanted: watch::Receiver<bool>) -> Connection {
        loop {
            drop(is_wanted.wait_for(|&is_wanted| is_wanted).await);
            sleep(hello::TIMEOUT).await;
            if let Ok(Ok(stream)) = timeout(hello::PATIENCE, self.caller.call(self.to, None)).await {
                return Connection::new(stream, None);
            }
        }
    }

    /// Returns the first call to get through, and how long it took.
    async fn ask_relays(&self, mut is_wanted: watch::Receiver<bool>) -> (Connection, Duration) {
        let (mut calls, mut busy, mut asked) = (FuturesUnordered::new(), Vec::new(), SaltedSet::default());
        let (mut pause, mut turn) = (MIN_PAUSE, 0u32);
        loop {
            let is_wanted = &mut is_wanted;
            let mut next = std::pin::pin!(async move {
                drop(is_wanted.wait_for(|&is_wanted| is_wanted).await);
                sleep(pause).await;
            });
            loop {
                let (relay, called, took) = tokio::select! {
                    biased;
                    Some(ended) = calls.next() => ended,
                    () = &mut next => break,
                };
                match called {
                    Ok(connection) => return (connection, took),
                    Err(error) => debug!("node {relay} is no relay to node {}: {error}", self.to),
                }
                busy.retain(|&other| other != relay);
            }
            if let Some(relay) = self.choose(&busy, &mut asked) {
                busy.push(relay);
                let began = Instant::now();
                calls.push(async move { (relay, self.call(Some(relay)).await, began.elapsed()) });
            }
            turn = turn.wrapping_add(1);
            pause = (pause * (2 - turn % 2)).min(MAX_PAUSE);
        }
    }

    /// Each third node has its turn before any has a second. Those that this node reaches directly go first.
    fn choose(&self, busy: &[NodeId], asked: &mut SaltedSet<NodeId>) -> Option<NodeId> {
        let mut thirds = Vec::from_iter(self.caller.map().nodes.iter().map(|node| node.id));
        thirds.retain(|&id| ![Some(self.caller.id), Some(self.to), self.except].contains(&Some(id)));
        thirds.retain(|id| !busy.contains(id));
        if thirds.iter().all(|id| asked.contains(id)) {
            asked.clear();
        }
        thirds.retain(|id| !asked.contains(id));
        thirds.shuffle(&mut rand::rng());
        let links = self.links.read();
        let relay = thirds.into_iter().min_by_key(|id| links.get(id).is_some_and(|it| it.is_troubled()))?;
        asked.insert(relay);
        Some(relay)
    }
}
