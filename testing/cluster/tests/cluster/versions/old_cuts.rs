//! A plain backup and a followed folder that the `bank` of ac1c0aa7 wrote. `fixtures/make-old-cuts.sh` says what they hold.
//!
//! The testbed stands in for the bank, under its name.

use std::fs;
use std::path::Path;

use unzoned_e2e::{Cluster, until};

use super::old_worlds::unpack;
use crate::TESTBED;
use crate::following::{follow, layers, next_cut};

const PACKED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-9-cuts.tar.gz");
const FLAGS: [&str; 10] =
    ["--nodes", "1", "--replicas", "1", "--cells-per-node", "1", "--", "--no-proof", "--game", "bank"];

fn sorted(text: &str) -> Vec<String> {
    let mut lines = Vec::from_iter(text.lines().map(String::from));
    lines.sort();
    lines
}

/// Each time that the old program had reported, and the accounts that it exported for it.
fn moments(old: &Path) -> Vec<(String, Vec<String>)> {
    let files = fs::read_dir(old.join("exports")).unwrap().map(Result::unwrap);
    let read = |it: fs::DirEntry| {
        (it.file_name().into_string().unwrap(), sorted(&fs::read_to_string(it.path()).unwrap()))
    };
    let mut all = Vec::from_iter(files.map(read));
    all.sort();
    all
}

async fn accounts(cluster: &Cluster, flags: &[&str]) -> Vec<String> {
    sorted(&cluster.command(&[&["export", "--kind", "account", "--raw"], flags].concat()).succeeds().await)
}

#[tokio::test]
async fn a_plain_backup_and_a_cut_of_the_last_release_are_restored() {
    for (folder, place) in [("cuts", 9), ("backup", usize::MAX)] {
        let cluster = Cluster::new(TESTBED);
        let old = unpack(&cluster, PACKED).await;
        let (from, mut all) = (old.join(folder).display().to_string(), moments(&old));
        let (time, expected) = all.remove(place.min(all.len() - 1));
        let at = if folder == "cuts" { vec!["--at", &time] } else { Vec::new() };
        cluster.up_command(&[&["--restore", &from], &at[..], &FLAGS].concat()).succeeds().await;
        let again = crate::backups::back_up(&cluster, &[]).await;
        assert_eq!((accounts(&cluster, &["--from", &again]).await, expected.len()), (expected, 2));
    }
}

#[tokio::test]
async fn a_follower_goes_on_in_a_folder_of_the_last_release_and_deletes_its_cuts_only_when_they_are_old() {
    let cluster = Cluster::new(TESTBED);
    let old = unpack(&cluster, PACKED).await;
    cluster.up(&FLAGS).await;
    cluster.down().await;
    let node = cluster.node(0).data;
    fs::remove_dir_all(cluster.etcd().data).and(fs::remove_dir_all(&node)).unwrap();
    fs::rename(old.join("n1"), node).and(fs::rename(old.join("cuts"), cluster.dir().join("cuts"))).unwrap();
    cluster.up(&[]).await;
    let (mut cuts, old_layers) = (moments(&old), layers(&cluster));
    let (_, present) = cuts.pop().unwrap();

    let mut first = follow(&cluster, &["--keep", "1h"]);
    cluster.until_logged("follower", "stored the cut").await;
    for _ in 0..3 {
        next_cut(&cluster).await;
    }
    for (time, expected) in &cuts {
        assert_eq!(&accounts(&cluster, &["--from", "DIR/cuts", "--at", time]).await, expected, "at {time}");
    }
    let history =
        cluster.command(&["history", "account/ann", "--from", "DIR/cuts", "--raw"]).succeeds().await;
    cuts.dedup_by(|one, other| one.1 == other.1);
    assert!(cuts.len() > 8 && history.lines().count() >= cuts.len(), "{history}");
    first.kill().await.unwrap();

    let _second = follow(&cluster, &["--keep", "2s"]);
    until("the old layers to go", async || old_layers.iter().all(|(path, _)| !path.exists())).await;
    until("a whole reading", async || {
        let export = cluster.command(&["export", "--kind", "account", "--raw", "--from", "DIR/cuts"]);
        sorted(&export.prints().await) == present
    })
    .await;
}
