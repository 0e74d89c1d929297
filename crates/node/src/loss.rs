//! A disk that is known to lack synced writes. The node is not ready until other replicas have made that good, or an
//! operator has accepted it. Each cell decides at its muster whether it can go on meanwhile.

use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use tracing::{error, info};
use unzoned_cell::disk::MapWrite;
use unzoned_control::{ClusterMap, saved_map};
use unzoned_store::{Shortfall, Store};

use crate::NodeConfig;
use crate::admin::Admin;

const INTERVAL: Duration = Duration::from_millis(50);

/// Lets the node that has this data folder go on with what its disk holds, whether it is running or not.
pub fn accept_loss(data: &Path, code: &str) -> anyhow::Result<()> {
    let store = NodeConfig { data: data.into(), ..NodeConfig::default() }.store_dir();
    let is_known = unzoned_store::accept_loss(&store, code).with_context(|| {
        format!("cannot use {}: pass the node's --data, and run this as the node's user", store.display())
    })?;
    ensure!(
        is_known,
        "the node in {} knows of no loss with the code {code:?}. If it waits for one, its log and `status` give the code",
        data.display()
    );
    Ok(())
}

/// See [`unzoned_store::Options::earlier_maps`]. Call it before the node joins, which may bring it a later map.
pub(crate) fn earlier_maps(config: &NodeConfig) -> Vec<MapWrite> {
    let is_earlier = |map: &Arc<ClusterMap>| {
        map.named(&config.name).is_some_and(|member| member.profile.build.formats.newest < 9)
    };
    saved_map(&config.data).filter(is_earlier).map_or(Vec::new(), |map| map.writes().collect())
}

/// What a node with such a disk is waiting for.
pub(crate) fn advice(data: &Path, code: &str) -> String {
    let ways_out = ways_out(data, code);
    format!(
        "other replicas to make good the synced writes that its disk has lost. If they cannot, {ways_out}"
    )
}

pub(crate) fn advice_on(shortfall: &Shortfall, data: &Path) -> String {
    let ways_out = ways_out(data, shortfall.code());
    format!(
        "an operator, since its log has lost synced writes, and no other replica is sure to have them: {ways_out}"
    )
}

fn ways_out(data: &Path, code: &str) -> String {
    format!(
        "stop the node and put its data back, or give up the tasks in those writes with `accept-loss {code} --data {}`",
        data.display()
    )
}

/// The store in `dir` stays closed meanwhile, so that its files can still be mended.
pub(crate) async fn await_consent(admin: &Admin, dir: &Path, shortfall: &Shortfall) -> anyhow::Result<()> {
    error!("this node waits for {}", advice_on(shortfall, &admin.observer.config.data));
    *admin.shortfall.lock() = Some(shortfall.clone());
    let changed =
        || format!("the data folder {} has changed under the node, so start it again", dir.display());
    while !shortfall.is_accepted(dir).with_context(changed)? {
        tokio::time::sleep(INTERVAL).await;
    }
    *admin.shortfall.lock() = None;
    info!("the loss of writes has been accepted");
    Ok(())
}

/// Returns only if the disk has failed.
pub(crate) fn watch(admin: &Admin, store: &Store) -> anyhow::Result<()> {
    let mut announced = None;
    loop {
        store.note_caught_up(&admin.caught_up())?;
        if store.has_loss_to_review() {
            store.review_loss(admin.caught_up_under(store.lineage()))?;
        }
        let code = store.loss_code();
        match &code {
            _ if code == announced => {}
            Some(code) => error!("this node waits for {}", advice(&admin.observer.config.data, code)),
            None => info!("the loss of writes has been made good, or accepted"),
        }
        announced = code;
        thread::sleep(INTERVAL);
    }
}
