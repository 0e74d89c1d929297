//! The control plane over etcd.
//!
//! ```text
//! PREFIX/map        the cluster map, changed only by compare-and-swap. Its changes are below it: see `stored`
//! PREFIX/live/NAME  a node's presence and report, under its lease
//! PREFIX/planner    the name of the node that plans, under the same lease
//! PREFIX/disk/NAME  how far a node's disk had got. It outlives the lease
//! PREFIX/restored   written once the map has been doubted, after etcd was restored from a snapshot
//! PREFIX/lease/ID   under each lease of a `stopwatch`, so that it can be found and revoked
//! ```
//!
//! A node does all this under one lease. After any hiccup it takes a new lease and starts from the top, so
//! a blip, a restart of etcd and a wiped etcd all take the path that every start takes.

mod alone;
pub(crate) mod client;
mod doorstep;
mod draining;
mod dropping;
mod history;
pub(crate) mod login;
pub(crate) mod milestones;
mod mirror;
mod packing;
mod planning;
pub(crate) mod presence;
mod registry;
mod restores;
mod stopwatch;
mod stored;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::time::Duration;

use tokio::sync::{Mutex, Notify, mpsc};
use tracing::{error, info, warn};

use crate::control::{Link, Order};
use crate::memory::Memory;
use crate::{ClusterMap, ControlError, Policy, Settings, founding};
use client::{Client, Hiccup};
use presence::Presence;
use registry::Registry;
use stored::Stored;

const RETRY_PAUSE_MS: std::ops::Range<u64> = 100..500;
/// In pauses between two reads of the map, which are long only in a large cluster.
const LONGEST_SPREAD: u64 = 6;
/// While a trouble lasts, it is logged once in this many attempts: about every half minute.
const ATTEMPTS_PER_COMPLAINT: u64 = 100;

/// One cluster's corner of an etcd.
struct Etcd {
    client: Client,
    last_read: Mutex<Option<Stored>>,
    map_key: String,
    digest_key: String,
    live_prefix: String,
    planner_key: String,
    milestone_prefix: String,
    restore_key: String,
    stopwatch_prefix: String,
}

impl Etcd {
    fn new(client: Client, prefix: &str) -> Etcd {
        let prefix = prefix.trim_end_matches('/');
        Etcd {
            client,
            last_read: Mutex::default(),
            map_key: format!("{prefix}/map"),
            digest_key: format!("{prefix}/map/digest"),
            live_prefix: format!("{prefix}/live/"),
            planner_key: format!("{prefix}/planner"),
            milestone_prefix: format!("{prefix}/disk/"),
            restore_key: format!("{prefix}/restored"),
            stopwatch_prefix: format!("{prefix}/lease/"),
        }
    }
}

/// For tests: the map in an etcd that needs no credentials, if it has one and answers.
pub async fn map_in_etcd(endpoint: &str, prefix: &str) -> Option<ClusterMap> {
    let stored = Etcd::new(Client::new(&[endpoint.into()], None).ok()?, prefix).read_map().await.ok()??;
    stored.map().ok().map(|map| ClusterMap::clone(map))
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
    let etcd = Etcd::new(Client::new(endpoints, settings.credentials.clone())?, prefix);
    let milestones = link.milestones.clone();
    tokio::select! {
        ended = stay(&etcd, settings, endpoints, memory, link, orders) => ended,
        never = milestones.answer_checks(&etcd, &settings.profile.name) => match never {},
    }
}

/// One lease after another.
async fn stay(
    etcd: &Etcd,
    settings: &Settings,
    endpoints: &[String],
    memory: Option<Memory>,
    link: &mut Link,
    orders: &mut mpsc::Receiver<Order>,
) -> Result<Infallible, ControlError> {
    let mut registry = Registry::new(etcd, settings, memory)?;
    let mut failures = 0;
    loop {
        let Err(setback) = attend(etcd, settings, &mut registry, link, orders, &mut failures).await;
        link.contact.send_replace(None);
        link.may_drop_until.send_replace(None);
        let complain = failures % ATTEMPTS_PER_COMPLAINT == 0;
        failures += 1;
        match setback {
            // Others could take this node, or its replicas, for what they are not.
            Setback::Refused(
                error @ (ControlError::NameTaken { .. }
                | ControlError::Drained { .. }
                | ControlError::OtherId { .. }
                | ControlError::Forked { .. }),
            ) => return Err(error),
            // It has started on a map that was out of date, and would do what the terms are there to prevent.
            Setback::Refused(error @ ControlError::Incompatible { .. }) => return Err(error),
            // It may not act on a map that it could forget, and on the old one it would hold up every cell that it is given.
            Setback::Refused(error @ ControlError::File { .. }) => return Err(error),
            Setback::Refused(error) if !link.is_admitted() => return Err(error),
            Setback::Refused(error) if complain => error!("ignoring etcd: {error}"),
            Setback::Hiccup(hiccup) if complain => {
                warn!("out of touch with etcd, and trying again: {hiccup}")
            }
            _ => {}
        }
        if let Some(why) = registry.awaits_etcd().filter(|_| complain) {
            warn!("the first start of this release waits for etcd, {why}");
        }
        // Every endpoint gets its chance to object to this node before the node goes ahead without etcd.
        if failures >= endpoints.len() as u64 {
            registry.fall_back(link);
        }
        if link.is_admitted() || failures >= endpoints.len() as u64 {
            // If many nodes tried at once, they would keep etcd from answering any.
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
    registry.check(link).await?;
    let profile = doorstep::profile(settings)?;
    let presence = Presence::claim(etcd, &profile).await?;
    let (milestones, crowd) = (link.milestones.clone(), registry.crowd());
    milestones.read(etcd, &settings.profile.name).await?;
    let work = async {
        // No report and no plan may meet a map that this node knows to be old.
        let id = registry.register(link).await?;
        info!(%id, "registered in etcd");
        *failures = 0;
        link.contact.send_replace(Some(rand::random()));
        let (reports, founded) = (link.reports.clone(), Notify::new());
        let plan = async {
            // A planner that will not found a world must not keep out one that will.
            let nodes = tokio::select! {
                () = founded.notified() => 0,
                nodes = founding::await_order(&settings.dir) => nodes?,
            };
            let settings =
                Settings { policy: Policy { nodes, ..settings.policy.clone() }, ..settings.clone() };
            tokio::select! {
                ended = planning::run(etcd, &settings, presence.lease) => Ok(ended?),
                () = founding::await_correction(&settings.dir, nodes), if nodes > 0 => {
                    Err(Hiccup("`found` has been given another number of nodes".into()).into())
                }
            }
        };
        tokio::select! {
            ended = registry.follow(id, link, &founded) => ended,
            ended = draining::run(etcd, orders) => Ok(ended?),
            ended = alone::run(etcd, &settings.dir) => Ok(ended?),
            ended = presence.report(reports) => Ok(ended?),
            ended = plan => ended,
        }
    };
    tokio::select! {
        ended = work => ended,
        ended = presence.keep() => Ok(ended?),
        ended = milestones.keep(etcd, &settings.profile.name, crowd) => Ok(ended?),
        ended = presence.watch_alarms() => Ok(ended?),
    }
}
