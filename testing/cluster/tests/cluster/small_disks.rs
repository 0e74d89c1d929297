//! Real nodes on small file systems in memory. Each test runs again in a namespace of its own, so that no mount outlives it.

use std::process::Command;
use std::time::Duration;

use futures_util::future::join_all;
use serde_json::json;
use unzoned_client::Client;
use unzoned_e2e::{Cluster, until};

use crate::{TESTBED, call};

const IS_INSIDE: &str = "UNZONED_TEST_HAS_ITS_OWN_MOUNTS";
const DISK_BYTES: usize = 64 << 20;
const BLOB_BYTES: usize = 100_000;

/// Whether this is the run that may mount. Otherwise that one has passed, or cannot be made here.
fn has_own_mounts() -> bool {
    if std::env::var_os(IS_INSIDE).is_some() {
        return true;
    }
    let dir = tempfile::tempdir().unwrap();
    let mounts = |flags: &&str| {
        let trial = Command::new("unshare")
            .arg(flags)
            .args(["mount", "-t", "tmpfs", "none"])
            .arg(dir.path())
            .output();
        trial.is_ok_and(|it| it.status.success())
    };
    let Some(flags) = ["-m", "-rm"].into_iter().find(mounts) else {
        eprintln!("skipped, since no file system can be mounted here");
        return false;
    };
    let mut again = Command::new("unshare");
    again
        .arg(flags)
        .arg(std::env::current_exe().unwrap())
        .args(["--exact", std::thread::current().name().unwrap()]);
    let output = again.env(IS_INSIDE, "1").env("TMPDIR", dir.path()).output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && said.contains("1 passed"), "{said}");
    false
}

/// Three nodes, with the limits of a far larger machine.
async fn cluster_on_small_disks() -> Cluster {
    let cluster = Cluster::new(TESTBED);
    cluster.up(&["--cells-per-node", "1", "--", "--memory", "1GiB"]).await;
    cluster.down().await;
    for node in cluster.file().nodes {
        // The shell still stands in the folder that it has mounted over.
        let script = format!(r#"mount -t tmpfs -o size={DISK_BYTES},mode=700 none "$PWD" && cp -a . "$PWD""#);
        assert!(Command::new("sh").args(["-c", &script]).current_dir(node.data).status().unwrap().success());
    }
    cluster.up(&[]).await;
    cluster
}

/// Makes blobs until one has been refused for seconds on end. Returns the names of the others.
async fn fill_until_busy(cluster: &Cluster, player: usize) -> Vec<String> {
    let (client, mut made) = (cluster.client(player % 3, player).await, Vec::new());
    loop {
        let blob = format!("{player}-{}", made.len());
        let task = call::<()>(&client, "fill", json!({"blob": blob, "bytes": BLOB_BYTES}));
        let is_refused = async {
            tokio::time::sleep(Duration::from_secs(3)).await;
            for node in 0..3 {
                cluster.until_logged(&cluster.node(node).name, "disk is nearly full").await;
            }
        };
        tokio::select! {
            () = task => made.push(blob),
            () = is_refused => return made,
        }
    }
}

async fn discard(client: &Client, blob: &str) {
    assert_eq!(call::<usize>(client, "discard", json!({"blob": blob})).await, BLOB_BYTES);
}

#[tokio::test]
async fn a_world_that_outgrows_its_disks_stops_no_node_and_grows_again_after_deletions() {
    if !has_own_mounts() {
        return;
    }
    let cluster = cluster_on_small_disks().await;
    let made = join_all((0..6).map(|player| fill_until_busy(&cluster, player))).await.concat();
    assert!(made.len() * BLOB_BYTES > DISK_BYTES / 4, "only {} blobs were made", made.len());

    let cleaner = cluster.client(0, "cleaner").await;
    for blob in made.iter().step_by(3) {
        discard(&cleaner, blob).await;
    }
    for n in 0..20 {
        call::<()>(&cleaner, "fill", json!({"blob": format!("new-{n}"), "bytes": BLOB_BYTES})).await;
    }
    for blob in made.iter().skip(1).step_by(3) {
        discard(&cleaner, blob).await;
    }
    until("every node to be ready", async || {
        cluster.status().await["nodes"].as_array().unwrap().iter().all(|it| it["ready"] == true)
    })
    .await;
}
