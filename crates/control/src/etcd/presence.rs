//! A node's key in etcd. It shows that the node is alive, reserves its name, and carries its report.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};
use tracing::info;

use super::client::{Guard, Hiccup, Lease, Revision, Status};
use super::{Etcd, Setback};
use crate::{ClusterMap, ControlError, EtcdTerm, Health, Profile, Report, Span, Trust};

/// Cells fail over by themselves, long before this. It only starts the planner's much longer wait.
const LEASE_TTL: Duration = Duration::from_secs(5);
const RENEW_INTERVAL: Duration = Duration::from_millis(1500);
const ALARM_INTERVAL: Duration = Duration::from_secs(5);
/// By this long after the end of a lease, etcd has deleted its key.
const EXPIRY_LAG: Duration = Duration::from_secs(3);

/// Outwaits the leases of dead nodes. Each new leader of etcd extends them all by its election timeout, and so begins the wait again.
#[derive(Default)]
pub(super) struct Vigil(Option<(EtcdTerm, Instant)>);

impl Vigil {
    /// Waits until `key` is worth reading again. False if its holders have outlived their leases, and so are alive.
    pub async fn goes_on(&mut self, etcd: &Etcd, key: &str, seen: Revision) -> Result<bool, Hiccup> {
        let (.., term) = etcd.client.last_changed(key).await?;
        let give_up = match self.0 {
            Some((began_in, give_up)) if began_in == term => give_up,
            _ => {
                let mut longest = LEASE_TTL;
                for entry in etcd.client.list::<Value>(key).await?.0 {
                    longest = longest.max(etcd.client.time_left(entry.lease).await?);
                }
                self.0.insert((term, Instant::now() + longest + EXPIRY_LAG)).1
            }
        };
        if Instant::now() >= give_up {
            return Ok(false);
        }
        timeout_at(give_up, etcd.client.watch(key, seen)).await.unwrap_or(Ok(()))?;
        Ok(true)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Record {
    /// Fields may be added without raising it: nobody rewrites another's record.
    #[serde(default)]
    format: u32,
    peer: String,
    report: Report,
    /// Only until its first report. A node takes its name before it registers, so the map may still describe its last process.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    brings: Option<Brings>,
}

/// What decides whether two nodes can work together.
type Brings = (Span, Trust);

fn brings(profile: &Profile) -> Brings {
    (profile.build.wire, profile.trust.clone())
}

/// Whether this record, of any format, is of the process that the map describes so.
pub(super) fn is_registered(record: &Value, as_in_map: &Profile) -> bool {
    Brings::deserialize(&record["brings"]).ok().is_none_or(|it| it == brings(as_in_map))
}

pub(super) struct Presence<'a> {
    etcd: &'a Etcd,
    profile: &'a Profile,
    key: String,
    pub lease: Lease,
}

impl<'a> Presence<'a> {
    /// Takes the node's name, unless another live process has it.
    pub async fn claim(etcd: &'a Etcd, profile: &'a Profile) -> Result<Presence<'a>, Setback> {
        let key = format!("{}{}", etcd.live_prefix, profile.name);
        let mut vigil = Vigil::default();
        while let (Some(holder), seen) = etcd.client.get::<Record>(&key).await? {
            let peer = holder.value.peer;
            if peer == profile.peer {
                // We listen on the holder's address, so it is dead, or it is this very process.
                etcd.client.revoke(holder.lease).await?;
            } else {
                info!("waiting to see if the node of this name at {peer} is still alive");
                if !vigil.goes_on(etcd, &key, seen).await? {
                    return Err(ControlError::NameTaken { name: profile.name.clone(), peer }.into());
                }
            }
        }
        let presence = Presence { etcd, profile, key, lease: etcd.client.grant(LEASE_TTL).await? };
        let is_free = Guard::LastChanged(&presence.key, Revision::default());
        presence.put(is_free, Report::starting(), Some(brings(profile))).await?;
        Ok(presence)
    }

    pub async fn keep(&self) -> Result<Infallible, Hiccup> {
        loop {
            sleep(RENEW_INTERVAL).await;
            self.etcd.client.renew(self.lease).await?;
        }
    }

    /// A full etcd takes no writes, though it still answers reads and renews leases. A quiet node writes nothing, and
    /// would otherwise learn of that only when it needs a muster.
    pub async fn watch_alarms(&self) -> Result<Infallible, Hiccup> {
        loop {
            sleep(ALARM_INTERVAL).await;
            // A call that fails is made again at the next turn. The lease shows whether etcd is there.
            if let Ok(Some(Status { alarm: Some(alarm), .. })) = self.etcd.client.status().await {
                return Err(Hiccup(format!("etcd takes no writes ({alarm}): see `etcdctl alarm list`")));
            }
        }
    }

    /// Writes the node's report whenever it changes.
    pub async fn report(&self, mut reports: watch::Receiver<Report>) -> Result<Infallible, Hiccup> {
        let mut written = Report::starting();
        loop {
            let Ok(report) = reports.wait_for(|report| *report != written).await.map(|it| it.clone()) else {
                return Err(Hiccup("the node is stopping".into()));
            };
            self.put(Guard::HeldBy(&self.key, self.lease), report.clone(), None).await?;
            written = report;
        }
    }

    async fn put(&self, guard: Guard<'_>, report: Report, brings: Option<Brings>) -> Result<(), Hiccup> {
        let format = self.profile.build.formats.oldest;
        let record = Record { format, peer: self.profile.peer.clone(), report, brings };
        let written = self.etcd.client.put_if(&[guard], &self.key, &record, Some(self.lease)).await?;
        written.then_some(()).ok_or_else(|| Hiccup(format!("{} changed hands", self.key)))
    }
}

/// The reports of the live nodes that are in `map`.
pub(super) async fn health(etcd: &Etcd, map: &ClusterMap) -> Result<Health, Hiccup> {
    let (entries, _) = etcd.client.list(&etcd.live_prefix).await?;
    Ok(health_of(etcd, map, &entries.into_iter().map(|entry| (entry.key, entry.value)).collect()))
}

/// `records` are by their keys in etcd.
pub(super) fn health_of(etcd: &Etcd, map: &ClusterMap, records: &BTreeMap<String, Record>) -> Health {
    let record = |name: &str| records.get(&format!("{}{name}", etcd.live_prefix));
    map.nodes.iter().filter_map(|it| Some((it.id, record(&it.profile.name)?.report.clone()))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_has_yet_to_register_is_not_taken_for_its_last_process() {
        let record = |brings| {
            let record = Record { format: 0, peer: String::new(), report: Report::starting(), brings };
            serde_json::to_value(record).unwrap()
        };
        let [old, mut upgraded, mut certified] = [(); 3].map(|()| Profile::default());
        upgraded.build.wire = Span { oldest: 98, newest: 99 };
        certified.trust.signer = Some("a".into());
        for new in [upgraded, certified] {
            let first = record(Some(brings(&new)));
            assert!(!is_registered(&first, &old) && is_registered(&first, &new));
        }
        assert!(is_registered(&record(None), &old) && is_registered(&Value::Null, &old));
    }
}
