//! Real clusters, playing the `testbed` and `archive` games. Each test has a cluster of its own.

mod accepted_losses;
mod advice;
mod backups;
mod bad_input;
mod buckets;
mod calls;
mod changing_types;
mod collections;
mod commands;
mod control_plane;
mod cut_links;
mod damage;
mod delays;
mod dormant;
mod etcd_copies;
mod exporting;
mod faults;
mod followed_folders;
mod following;
mod full_stops;
mod gone_keys;
mod histories;
mod indexes;
mod load;
mod mistakes;
mod moving;
mod names;
mod observing;
mod overload;
mod preserved;
mod quotas;
mod readiness;
mod recording;
mod recovery;
mod reshaping;
mod runaways;
mod security;
mod sessions;
mod shop;
mod small_disks;
mod timers;
mod versions;
mod watching;
mod which_world;

use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use unzoned_client::{Client, Error, Rejection};
use unzoned_e2e::{Cluster, within};

const ARCHIVE: &str = env!("CARGO_BIN_EXE_archive");
const TESTBED: &str = env!("CARGO_BIN_EXE_testbed");

/// Three nodes, unless `flags` say otherwise.
async fn cluster(flags: &[&str]) -> Cluster {
    let cluster = Cluster::new(TESTBED);
    cluster.up(&[&["--cells-per-node", "2"], flags].concat()).await;
    cluster
}

/// Sends a task that should commit. `unavailable` changes nothing, and is a fair answer on a slow machine.
async fn call<R: DeserializeOwned + serde::Serialize>(client: &Client, name: &str, args: Value) -> R {
    within(name, async {
        loop {
            match client.call(name, &args).await {
                Err(error) if is_unavailable(&error) => {}
                answer => return answer.unwrap_or_else(|error| panic!("{name} {args}: {error}")),
            }
        }
    })
    .await
}

/// Waits for an answer that should be a rejection.
async fn rejection<R: std::fmt::Debug>(answer: impl Future<Output = Result<R, Error>>) -> Rejection {
    match within("a rejection", answer).await {
        Err(Error::Rejected(rejection)) => rejection,
        other => panic!("expected a rejection, not {other:?}"),
    }
}

fn is_unavailable(error: &Error) -> bool {
    matches!(error, Error::Rejected(rejection) if rejection.code == "unavailable")
}

async fn entries(client: &Client, list: &str) -> Vec<u64> {
    call(client, "entries", json!({"list": list})).await
}

async fn append(client: &Client, list: &str, entry: u64) -> usize {
    call(client, "append", json!({"list": list, "entry": entry})).await
}
