//! A mark that lives only in the memory of etcd's leader, so that no snapshot has it.
//!
//! Two leases have the same very long life, and one is granted later. Each new leader of etcd gives both their full life
//! again. So while their ages differ, etcd has not been restored since the first.
//!
//! ```text
//! the first lease ──> the doubt ──> the second lease ──> the map names both ──> plans
//! ```
//!
//! In between, nodes take the doubted map, and their cells confirm their rolls. `testing/model` checks each rule here.

use std::time::Duration;

use serde_json::Value;
use tokio::time::{Instant, sleep, sleep_until};
use tracing::info;

use super::Etcd;
use super::client::{Guard, Hiccup, Lease};
use super::stored::Stored;
use crate::ClusterMap;
use crate::etcd_term::Stopwatch;

pub(super) const LIFE: Duration = Duration::from_secs(1 << 31);
/// etcd tells what is left of a lease in whole seconds.
const GRAIN: Duration = Duration::from_secs(1);
/// A new leader renews its leases one by one, so the ages of a stopwatch that has stopped may differ by a grain.
const LEAST_DIFFERENCE: Duration = Duration::from_secs(2);
/// With time for one call.
pub(super) const GAP: Duration = Duration::from_millis(2100);
const SECOND_LOOK_AFTER: Duration = Duration::from_millis(50);

/// Whether a map that has just been read has a stopwatch, and etcd has had one leader since that was started.
pub(super) async fn is_running(etcd: &Etcd, read: &ClusterMap) -> Result<bool, Hiccup> {
    let Some(Stopwatch { first, second }) = read.ancestry.stopwatch else { return Ok(false) };
    loop {
        let asked = Instant::now();
        let ages = age(etcd, Lease(first)).await?.zip(age(etcd, Lease(second)).await?);
        match ages.map_or(Some(false), |(first, second)| judge(first, second, asked.elapsed())) {
            Some(is_running) => return Ok(is_running),
            None => sleep(SECOND_LOOK_AFTER).await,
        }
    }
}

/// `None` if the two calls `took` too long to tell. Time between them hides the gap, and a new leader between them feigns one.
fn judge(first: Duration, second: Duration, took: Duration) -> Option<bool> {
    if first >= second + LEAST_DIFFERENCE && second >= took {
        Some(true)
    } else {
        (first + GRAIN + took <= second + GAP).then_some(false)
    }
}

/// Doubts the map, and gives it a new stopwatch. If anything comes in between, it leaves a map that has none.
///
/// A doubt that the planner only finds will not do, since a restore may have brought that back too.
pub(super) async fn restart(etcd: &Etcd, planner: Lease) -> Result<(), Hiccup> {
    let is_planner = || Some(Guard::HeldBy(&etcd.planner_key, planner));
    let first = grant(etcd).await?;
    let began = Instant::now();
    let doubt = loop {
        let stored = read(etcd, planner).await?;
        let doubt = stored.map()?.doubted_in(stored.term, rand::random());
        if etcd.put_map(Some(&stored), is_planner(), &doubt, doubt.births).await? {
            break doubt;
        }
    };
    if doubt.is_founded() {
        info!("etcd may have a new leader or old data, so each cell is to confirm its roll");
    }
    revoke_all_but(etcd, first).await?;

    sleep_until(began + GAP).await;
    let second = grant(etcd).await?;
    let waited = began.elapsed();
    if age(etcd, first).await?.is_none_or(|age| age < waited) {
        return Ok(());
    }
    loop {
        let stored = read(etcd, planner).await?;
        let mut map = ClusterMap::clone(stored.map()?);
        if map.cells != doubt.cells || map.etcd_term() != doubt.etcd_term() {
            return Ok(());
        }
        map.ancestry.stopwatch = Some(Stopwatch { first: first.0, second: second.0 });
        map.version = map.version.saturating_add(1);
        if etcd.put_map(Some(&stored), is_planner(), &map, map.births).await? {
            return Ok(());
        }
    }
}

/// Fails if no write of this planner's could succeed.
async fn read(etcd: &Etcd, planner: Lease) -> Result<Stored, Hiccup> {
    if etcd.client.get::<Value>(&etcd.planner_key).await?.0.is_none_or(|it| it.lease != planner) {
        return Err(Hiccup("this node is no longer the planner".into()));
    }
    etcd.read_map().await?.ok_or_else(|| Hiccup("the map in etcd was removed".into()))
}

/// Rounded up to a grain. `None` if etcd has no such lease.
async fn age(etcd: &Etcd, lease: Lease) -> Result<Option<Duration>, Hiccup> {
    let left = etcd.client.time_left(lease).await?;
    Ok((!left.is_zero()).then(|| LIFE.saturating_sub(left)))
}

/// It never runs out, so it gets a key by which a later planner finds it.
async fn grant(etcd: &Etcd) -> Result<Lease, Hiccup> {
    let lease = etcd.client.grant(LIFE).await?;
    etcd.client.put_if(&[], &format!("{}{:x}", etcd.stopwatch_prefix, lease.0), &(), Some(lease)).await?;
    Ok(lease)
}

async fn revoke_all_but(etcd: &Etcd, kept: Lease) -> Result<(), Hiccup> {
    for key in etcd.client.list::<Value>(&etcd.stopwatch_prefix).await?.0 {
        if key.lease != kept {
            // One that stays is tried again next time.
            drop(etcd.client.revoke(key.lease).await);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The leases are so old when the first is asked for, and the second is asked for so much later.
    fn verdict(first_ms: u64, second_ms: u64, took_ms: u64) -> Option<bool> {
        let told = |ms: u64| Duration::from_secs(ms.div_ceil(1000));
        judge(told(first_ms), told(second_ms + took_ms), Duration::from_millis(took_ms))
    }

    #[test]
    fn slow_calls_give_no_verdict_rather_than_a_wrong_one() {
        for age in (1..3000).step_by(7) {
            for took in (0..4000).step_by(13) {
                let is_quick = took <= 100;
                let [running, stopped, skewed] = [2100, 0, 999].map(|gap| verdict(age + gap, age, took));
                assert!(running == Some(true) || running.is_none() && !is_quick, "{age} ms, {took} ms");
                for it in [stopped, skewed] {
                    assert!(it == Some(false) || it.is_none() && !is_quick, "{age} ms, {took} ms");
                }
            }
        }
    }

    #[test]
    fn a_new_leader_between_the_two_calls_does_not_pass_for_the_gap() {
        let [long, short] = [60, 3].map(Duration::from_secs);
        assert_eq!(judge(long, short, short + GRAIN), None);
        assert_eq!(judge(long, Duration::ZERO, Duration::from_millis(1)), None);
    }
}
