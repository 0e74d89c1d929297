//! What else may be in a followed folder, or be reading it.

use std::fs;

use unzoned_e2e::{Cluster, until};

use crate::backups::back_up;
use crate::following::{FOLLOW, follow, layers, next_cut};
use crate::{TESTBED, append, cluster, entries};

#[tokio::test]
async fn a_damaged_last_manifest_and_a_strangers_file_stop_neither_a_follower_nor_a_reader_of_the_cut_before()
{
    let cluster = cluster(&["--nodes", "1"]).await;
    let mut first = follow(&cluster, &[]);
    let sound = next_cut(&cluster).await;
    next_cut(&cluster).await;
    first.kill().await.unwrap();
    let (damaged, aside) = (layers(&cluster).pop().unwrap().0, cluster.dir().join("cuts/notes.txt"));
    fs::write(damaged, "{}").and(fs::write(&aside, "mine")).unwrap();
    let check = || cluster.command(&["restore", "--check", "--from", "DIR/cuts"]);
    check().fails_saying(&["damaged"]).await;
    check().args(&["--at", &sound]).succeeds().await;
    let _second = follow(&cluster, &[]);
    next_cut(&cluster).await;
    check().succeeds().await;
    assert!(aside.exists());
}

#[tokio::test]
async fn a_folder_that_has_both_a_plain_backup_and_cuts_is_refused() {
    let cluster = cluster(&["--nodes", "1"]).await;
    let (mut follower, plain) = (follow(&cluster, &[]), back_up(&cluster, &[]).await);
    next_cut(&cluster).await;
    follower.kill().await.unwrap();
    for file in fs::read_dir(plain).unwrap().map(Result::unwrap) {
        fs::rename(file.path(), cluster.dir().join("cuts").join(file.file_name())).unwrap();
    }
    cluster.command(&["restore", "--check", "--from", "DIR/cuts"]).fails_saying(&["both"]).await;
    cluster.command(&FOLLOW).fails_saying(&["backup.json"]).await;
}

#[tokio::test]
async fn a_local_restore_that_is_run_again_goes_on_with_its_own_cut() {
    let (old, new) = (cluster(&["--nodes", "1"]).await, Cluster::new(TESTBED));
    let (_follower, cuts) = (follow(&old, &[]), old.dir().join("cuts").display().to_string());
    let time = next_cut(&old).await;
    new.up(&["--nodes", "1", "--restore", &cuts, "--at", &time]).await;
    // As if it had been killed just before its end.
    fs::write(new.dir().join("restoring"), format!("{cuts} --at {time}")).unwrap();
    next_cut(&old).await;
    new.up(&["--nodes", "1", "--restore", &cuts]).await;
}

#[tokio::test]
async fn a_cut_that_a_restore_has_begun_with_outlasts_its_keep_and_the_restores_death() {
    let (old, new) = (cluster(&["--nodes", "1"]).await, Cluster::new(TESTBED));
    append(&old.client(0, "ann").await, "l", 7).await;
    let mut up =
        new.up_command(&["--nodes", "2", "--replicas", "2", "--", "--await-restore"]).start(&new.log("up"));
    let status = || new.command(&["status", "--cluster", "DIR", "--json"]).prints();
    until("the cluster to wait", async || status().await.contains("`restore` to fill the world")).await;
    up.kill().await.unwrap();
    // Without this node, the restore gets no further than its check.
    new.kill(1).await;

    let (mut first, cuts) = (follow(&old, &[]), old.dir().join("cuts").display().to_string());
    let time = next_cut(&old).await;
    let restore = || new.command(&["restore", "--cluster", "DIR", "--from", &cuts, "--at", &time]);
    let mut killed = restore().start(&new.log("restore"));
    let is_pin = |file: fs::DirEntry| file.file_name().to_string_lossy().starts_with("restoring-");
    until("its pin", async || fs::read_dir(&cuts).unwrap().flatten().any(is_pin)).await;
    killed.kill().await.unwrap();
    next_cut(&old).await;
    first.kill().await.unwrap();

    let later = layers(&old).pop().unwrap().0;
    let _second = follow(&old, &["--keep", "2s"]);
    until("a later cut to be deleted", async || !later.exists()).await;
    let _node = new.start_by_hand(1);
    restore().succeeds().await;
    assert_eq!(entries(&new.client(0, "ann").await, "l").await, [7]);
}
