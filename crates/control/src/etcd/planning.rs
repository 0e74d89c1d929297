//! Runs the planner on one node at a time: whichever holds the planner's key.

use std::convert::Infallible;
use std::panic::resume_unwind;
use std::time::{Duration, Instant};

use tokio::task::spawn_blocking;
use tracing::{info, warn};
use unzoned_wire::{Move, Time};

use super::client::{Guard, Hiccup, Lease, Revision};
use super::mirror::Mirror;
use super::restores::Restores;
use super::{Etcd, history, stopwatch};
use crate::map::MAX_BIRTHS;
use crate::{ClusterMap, Planner, Settings};

const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// When many nodes report at once, one look covers them all.
const SHORTEST_PAUSE: Duration = Duration::from_millis(50);

pub(super) async fn run(etcd: &Etcd, settings: &Settings, lease: Lease) -> Result<Infallible, Hiccup> {
    get_elected(etcd, &settings.profile.name, lease).await?;
    info!("this node is now the planner");
    tokio::select! {
        ended = plan(etcd, settings, lease) => ended,
        never = history::warn_if_kept(etcd, history::LIMITS) => match never {},
    }
}

async fn plan(etcd: &Etcd, settings: &Settings, lease: Lease) -> Result<Infallible, Hiccup> {
    // A new planner for each lease, so that time without etcd never counts against a node.
    let mut planner = Planner::new(settings.policy.clone());
    let (started, mut mirror) = (Instant::now(), Mirror::default());
    let mut restores = Restores::default();
    restores.doubt_the_map(etcd).await?;
    loop {
        tokio::time::sleep(SHORTEST_PAUSE).await;
        let stored = etcd.read_map().await?.ok_or_else(|| Hiccup("the map in etcd was removed".into()))?;
        let (map, term) = (stored.map()?, stored.term);
        if term.raft_term == 0 {
            return Err(Hiccup("etcd's replies have no Raft term, so a restore would go unnoticed".into()));
        }
        if !map.is_believed_in(term) || !stopwatch::is_running(etcd, map).await? {
            stopwatch::restart(etcd, lease).await?;
            continue;
        }
        let (health, health_seen) = mirror.look(etcd, map).await?;
        let is_planner = Some(Guard::HeldBy(&etcd.planner_key, lease));
        let now = Time::default() + started.elapsed();
        // In a large cluster a plan can take longer than the lease lasts, which this task must go on renewing.
        let current = map.clone();
        let planning = spawn_blocking(move || (planner.plan(now, &current, &health), planner));
        let next;
        (next, planner) = match planning.await {
            Ok(planned) => planned,
            Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
            Err(_) => return Err(Hiccup("the node is stopping".into())),
        };
        // This node may have been paused while etcd was restored, and its lease may be in the snapshot.
        restores.doubt_the_map(etcd).await?;
        if let Some(next) = next {
            if etcd.put_map(Some(&stored), is_planner, &next, map.births).await? {
                log_change(map, &next);
            }
            continue;
        }
        tokio::select! {
            news = etcd.await_change(&stored) => news?,
            news = etcd.client.watch(&etcd.live_prefix, health_seen) => news?,
            () = tokio::time::sleep(LONGEST_PAUSE) => {}
        }
    }
}

async fn get_elected(etcd: &Etcd, name: &str, lease: Lease) -> Result<(), Hiccup> {
    let key = &etcd.planner_key;
    loop {
        let (holder, seen) = etcd.client.get::<String>(key).await?;
        let vacant = Guard::LastChanged(key, Revision::default());
        if holder.is_some() {
            etcd.client.watch(key, seen).await?;
        } else if etcd.client.put_if(&[vacant], key, &name, Some(lease)).await? {
            return Ok(());
        }
    }
}

fn log_change(old: &ClusterMap, new: &ClusterMap) {
    if !old.is_founded() {
        info!(cluster = %new.cluster, cells = new.cells.len(), replicas = new.replicas, "founded the world");
    } else if new.opened && !old.opened {
        info!("opened the world");
    }
    for (cell, wish) in new.cells.iter().filter(|_| old.is_founded()) {
        match old.cells.get(cell) {
            Some(before) if before == wish => {}
            Some(before) if (&before.seats, before.stage) == (&wish.seats, wish.stage) => {
                info!(%cell, roll = ?wish.roll.nodes, away = ?wish.away, "a cell's roll has a new edition")
            }
            Some(before) if before.stage == wish.stage => {
                info!(%cell, from = ?before.seats, to = ?wish.seats, "moving a cell's replica or its lead")
            }
            _ => info!(%cell, stage = ?wish.stage, seats = ?wish.seats, "a cell is in a new stage"),
        }
    }
    if new.births > old.births.max(MAX_BIRTHS / 10 * 9) {
        let left = MAX_BIRTHS.saturating_sub(new.births);
        warn!(
            left,
            "this world can have few more new cells. One that is restored from its backup begins afresh"
        );
    }
    for cell in old.cells.keys().filter(|cell| !new.cells.contains_key(cell)) {
        info!(%cell, "a cell is gone");
    }
    for Move { slots, from, to } in new.moves.iter().filter(|order| !old.moves.contains(order)) {
        info!(?slots, %from, %to, "moving slots between cells");
    }
    for member in old.nodes.iter().filter(|member| new.member(member.id).is_none()) {
        info!(node = member.profile.name, "a node has been drained");
    }
}
