//! The control plane over etcd.
//!
//! ```text
//! PREFIX/map        the cluster map, changed only by compare-and-swap
//! PREFIX/live/NAME  a node's presence and report, under its lease
//! PREFIX/planner    the name of the node that plans, under the same lease
//! PREFIX/disk/NAME  how far a node's disk had got. It outlives the lease
//! ```
//!
//! A node does all this under one lease. After any hiccup it takes a new lease and starts from the top, so
//! a blip, a restart of etcd and a wiped etcd all take the path that every start takes.

pub(crate) mod client;
mod doorstep;
mod draining;
pub(crate) mod milestones;
mod mirror;
mod planning;
pub(crate) mod presence;
mod registry;

use std::convert::Infallible;
use std::time::Duration;

use tokio::sync::mpsc;
use tracing::{error, info, warn};

use crate::control::{Link, Order};
use crate::memory::Memory;
use crate::{ControlError, Settings};
use client::{Client, Hiccup};
use presence::Presence;
use registry::Registry;

const RETRY_PAUSE_MS: std::ops::Range<u64> = 100..500;
/// In pauses between two reads of the map, which are long only in a large cluster.
const LONGEST_SPREAD: u64 = 6;
/// While a trouble lasts, it is logged once in this many attempts: about every half minute.
const ATTEMPTS_PER_COMPLAINT: u64 = 100;

/// One cluster's corner of an etcd.
struct Etcd {
    client: Client,
    map_key: String,
    live_prefix: String,
    planner_key: String,
    milestone_prefix: String,
}

#[derive(Debug, thiserror::Error)]
enum Setback {
    #[error(transparent)]
    Hiccup(#[from] Hiccup),
    #[error(transparent)]
    Refused(#[from] ControlError),
}

/// Keeps the node in the cluster for as long as it may be.
pub(crate) async fn run(
    settings: &Settings,
    endpoints: &[String],
    prefix: &str,
    memory: Option<Memory>,
    link: &mut Link,
    orders: &mut mpsc::Receiver<Order>,
) -> Result<Infallible, ControlError> {
    let prefix = prefix.trim_end_matches('/');
    let etcd = Etcd {
        client: Client::new(endpoints, settings.credentials.clone())?,
        map_key: format!("{prefix}/map"),
        live_prefix: format!("{prefix}/live/"),
        planner_key: format!("{prefix}/planner"),
        milestone_prefix: format!("{prefix}/disk/"),
    };
    let mut registry = Registry::new(&etcd, settings, memory);
    let mut failures = 0;
    loop {
        let Err(setback) = attend(&etcd, settings, &mut registry, link, orders, &mut failures).await;
        link.in_touch.send_replace(false);
        let complain = failures % ATTEMPTS_PER_COMPLAINT == 0;
        failures += 1;
        match setback {
            Setback::Refused(error @ (ControlError::NameTaken { .. } | ControlError::Drained { .. })) => {
                return Err(error);
            }
            Setback::Refused(error) if !link.is_admitted() => return Err(error),
            Setback::Refused(error) if complain => error!("ignoring etcd: {error}"),
            Setback::Hiccup(hiccup) if complain => {
                warn!("out of touch with etcd, and trying again: {hiccup}")
            }
            _ => {}
        }
        // Every endpoint gets its chance to object to this node before the node goes ahead without etcd.
        if failures >= endpoints.len() as u64 {
            registry.fall_back(link);
        }
        if link.is_admitted() || failures >= endpoints.len() as u64 {
            // Each attempt reads the map. If many nodes tried at once, they would keep etcd from answering any.
            let spread = rand::random_range(0.0..(2 * failures).min(LONGEST_SPREAD) as f32);
            tokio::time::sleep(registry.read_pause().mul_f32(spread)).await;
        }
        etcd.client.try_another();
        tokio::time::sleep(Duration::from_millis(rand::random_range(RETRY_PAUSE_MS))).await;
    }
}

/// The life of one lease.
async fn attend(
    etcd: &Etcd,
    settings: &Settings,
    registry: &mut Registry<'_>,
    link: &mut Link,
    orders: &mut mpsc::Receiver<Order>,
    failures: &mut u64,
) -> Result<Infallible, Setback> {
    // A node from another cluster must leave no trace here, so this comes before any write.
    registry.check().await?;
    let presence = Presence::claim(etcd, &settings.profile).await?;
    let (milestones, crowd) = (link.milestones.clone(), registry.crowd());
    milestones.read(etcd, &settings.profile.name).await?;
    let reports = link.reports.clone();
    let follow = async {
        let id = registry.register().await?;
        info!(%id, "registered in etcd");
        *failures = 0;
        link.in_touch.send_replace(true);
        registry.follow(id, link).await
    };
    tokio::select! {
        ended = follow => ended,
        ended = draining::run(etcd, orders) => Ok(ended?),
        ended = presence.keep() => Ok(ended?),
        ended = milestones.keep(etcd, &settings.profile.name, crowd) => Ok(ended?),
        ended = presence.report(reports) => Ok(ended?),
        ended = planning::run(etcd, settings, presence.lease) => Ok(ended?),
    }
}
