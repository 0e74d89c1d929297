//! Notices when this node hears from no other, or can reach none, so that its players can go elsewhere.
//!
//! A node whose cells are idle hears little. So silence counts only once something has been sent into it, and the nodes that
//! share its cells are then probed. If none answers, they are choosing new leaders, and nothing that a player sends here can commit.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tracing::{info, warn};

use crate::router::Router;

/// An election timeout is this many waits. Silence is counted in those, so that a pause of our own is only one of them.
const WAITS: u32 = 6;
/// By then the others have begun to suspect this node.
const SILENT_WAITS: u32 = 4;

/// Must run on the thread that sets `heard`, so that a backlog there is never taken for silence.
pub async fn watch(router: Arc<Router>, heard: Arc<AtomicBool>, election_timeout: Duration) {
    let has_company = || router.board.replicas.lock().values().any(|replica| replica.voters.len() > 1);
    let (links, mut silent_waits, mut frames) = (&router.links, 0u32, 0);
    loop {
        tokio::time::sleep(election_timeout / WAITS).await;
        let was_cut_off = silent_waits >= SILENT_WAITS;
        let has_sent = std::mem::replace(&mut frames, links.frames_sent()) != frames;
        let is_owed = has_sent || silent_waits > 0;
        let is_silent = (!heard.swap(false, Relaxed) && is_owed || links.are_all_down()) && has_company();
        silent_waits = if is_silent { silent_waits.saturating_add(1) } else { 0 };
        if is_silent {
            links.probe_companions();
        }
        let is_cut_off = silent_waits >= SILENT_WAITS;
        if is_cut_off == was_cut_off {
            continue;
        }
        if is_cut_off {
            warn!("this node is cut off from the others, so players are being sent away");
            router.board.count("isolations");
        } else {
            info!("this node is in touch with another, so players are welcome again");
        }
        router.gateways.iter().for_each(|gateway| gateway.push_cut_off(is_cut_off));
    }
}

/// A node whose receipts have stopped is paused or cut off, and not only busy with a cell. Its followers need not wait out
/// their election timeouts. If only one of them thinks so, or a heartbeat comes first, nothing happens.
pub async fn suspect_the_silent(router: Arc<Router>, election_timeout: Duration) {
    let mut doubted = router.links.doubted.subscribe();
    // Whoever has raised the timeout wants longer pauses to be borne.
    let grace = election_timeout.saturating_sub(unzoned_cell::Config::default().election_timeout);
    loop {
        // A suspicion that is missed costs only time.
        let (Ok(node), router) = (doubted.recv().await, router.clone()) else { continue };
        tokio::spawn(async move {
            tokio::time::sleep(grace).await;
            if router.links.is_troubled(node) {
                router.suspect(node);
            }
        });
    }
}
