//! The checks that come before a node writes anything about itself to etcd.

use serde_json::Value;

use super::{Etcd, Setback, presence};
use crate::{ClusterId, ClusterMap, ControlError, Profile, Settings, Terms, admission};

const LIVE_WORLD: &str = "it has --await-restore, and this etcd holds a live world. To restore a backup beside that, give \
                          the new nodes another --cluster-name. To add a node to the live world, leave the flag out";

/// The node's profile, with what its certificates say now.
pub(super) fn profile(settings: &Settings) -> Result<Profile, ControlError> {
    let trust = settings.credentials.as_ref().map(|it| it.borrow().trust.clone()).transpose();
    let trust = trust.map_err(ControlError::Unwelcome)?.unwrap_or_default();
    Ok(Profile { trust, ..settings.profile.clone() })
}

/// Looks at the format alone, since a map in another one may not even parse. The terms of a cluster that is not `ours` are no
/// reason to stop a node.
pub(super) fn check_format(
    json: &[u8],
    ours: Option<ClusterId>,
    settings: &Settings,
) -> Result<(), ControlError> {
    let Ok(terms) = serde_json::from_slice::<Terms>(json) else { return Ok(()) };
    let theirs = terms.unknown.get("cluster").and_then(Value::as_u64).map(ClusterId);
    check_terms(&Terms::new(terms.format), settings).map_err(|error| match ours.zip(theirs) {
        Some((ours, theirs)) if ours != theirs => {
            ControlError::OtherCluster { dir: settings.dir.clone(), ours, theirs }
        }
        _ => error,
    })
}

pub(super) fn check_terms(terms: &Terms, settings: &Settings) -> Result<(), ControlError> {
    let refusal = |why| ControlError::Incompatible { what: "the cluster in etcd".into(), why };
    terms.admit(&settings.profile.build).map_err(refusal)
}

/// `map` is as it was before the node wrote itself in.
pub(super) async fn check<F: Future<Output = Result<ClusterMap, Setback>>>(
    etcd: &Etcd,
    settings: &Settings,
    map: &ClusterMap,
    read_again: impl Fn() -> F,
) -> Result<(), Setback> {
    let profile = profile(settings)?;
    check_terms(&map.terms, settings)?;
    if settings.policy.restored
        && map.is_founded()
        && !map.restored
        && map.named(&profile.name).is_none()
        && settings.owner.is_none()
    {
        return Err(ControlError::Unwelcome(LIVE_WORLD.into()).into());
    }
    if admission::is_like_all(map, &profile) {
        return Ok(());
    }
    // Nodes that have just been stopped for an upgrade still hold their leases.
    let mut vigil = presence::Vigil::default();
    loop {
        let (entries, seen) = etcd.client.list::<Value>(&etcd.live_prefix).await?;
        // After the keys, so that it describes every node that they show to have registered.
        let map = &read_again().await?;
        check_terms(&map.terms, settings)?;
        let names = entries.iter().filter_map(|entry| {
            let member = map.named(entry.key.strip_prefix(&etcd.live_prefix)?)?;
            presence::is_registered(&entry.value, &member.profile).then(|| member.profile.name.clone())
        });
        let Err(why) = admission::judge(map, &profile, &Vec::from_iter(names)) else { return Ok(()) };
        if admission::judge(map, &profile, &[]).is_err()
            || !vigil.goes_on(etcd, &etcd.live_prefix, seen).await?
        {
            return Err(ControlError::Unwelcome(why).into());
        }
    }
}
