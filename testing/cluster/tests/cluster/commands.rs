//! `dev`, `cluster up`, `cluster down` and `status`.

use serde_json::json;
use unzoned_control::local::ClusterFile;
use unzoned_e2e::{Cluster, Program, Running, until, within};

use crate::{TESTBED, append, cluster, entries};

/// With no etcd to be found, to show that it needs none.
async fn dev(folder: &Cluster) -> Running {
    dev_with(folder, &[]).await
}

async fn dev_with(folder: &Cluster, flags: &[&str]) -> Running {
    let command =
        folder.command(&["dev", "--dir", "DIR"]).args(flags).env("PATH", None).env("UNZONED_ETCD_BIN", None);
    let dev = command.start(&folder.log("dev"));
    let is_listed = |file: ClusterFile| Some(file.nodes[0].pid) == dev.id();
    until("cluster.json", async || ClusterFile::load(folder.dir()).unwrap().is_some_and(is_listed)).await;
    dev
}

#[tokio::test]
async fn dev_keeps_its_world_however_it_is_stopped() {
    let folder = Cluster::new(TESTBED);
    for (run, signal) in [(1, "INT"), (2, "KILL"), (3, "TERM")] {
        let mut dev = dev(&folder).await;
        let client = folder.client(0, 1).await;
        assert_eq!(append(&client, "runs", 0).await, run);
        assert_eq!(entries(&client, "foundings").await.len(), 1);
        folder.signal(folder.node(0).pid, signal).await;
        assert_eq!(within("dev to stop", dev.wait()).await.unwrap().success(), signal != "KILL");
    }
}

#[tokio::test]
async fn dev_and_cluster_keep_out_of_each_others_folders() {
    let folder = Cluster::new(TESTBED);
    let mut dev = dev(&folder).await;
    folder.command(&["dev", "--dir", "DIR"]).fails_saying(&["in use", "--dir"]).await;
    dev.kill().await.unwrap();
    folder.up_command(&[]).fails_saying(&["`dev`", "--dir"]).await;

    let cluster = cluster(&["--nodes", "1"]).await;
    cluster.command(&["dev", "--dir", "DIR"]).fails_saying(&["cluster up"]).await;
}

#[tokio::test]
async fn up_starts_only_what_is_not_running_and_refuses_another_shape() {
    let cluster = cluster(&["--zones", "3"]).await;
    let before = cluster.file();
    cluster.up_command(&["--nodes", "5"]).fails_saying(&["--nodes 3"]).await;
    cluster.kill(1).await;
    cluster.up(&["--nodes", "3", "--zones", "3"]).await;
    let mut after = cluster.file();
    assert_ne!(after.nodes[1].pid, before.nodes[1].pid);
    after.nodes[1].pid = before.nodes[1].pid;
    assert_eq!(after, before);
}

#[tokio::test]
async fn down_stops_paused_and_restarted_nodes_but_no_stranger() {
    let cluster = cluster(&[]).await;
    cluster.kill(0).await;
    let mut restarted = cluster.start_by_hand(0);
    until("the node to be ready", async || cluster.status().await["nodes"][0]["ready"] == true).await;
    cluster.signal(cluster.node(1).pid, "STOP").await;
    let mut stranger = Program::new(["tail", "-f", "/dev/null"]).start(&cluster.log("stranger"));
    let mut file = cluster.file();
    file.nodes[0].pid = stranger.id().unwrap();
    file.save(cluster.dir()).unwrap();

    cluster.down().await;
    assert!(within("the node to stop", restarted.wait()).await.unwrap().success());
    assert!(stranger.try_wait().unwrap().is_none());
    for url in file.nodes.iter().map(|node| &node.admin).chain([&cluster.etcd().url]) {
        assert!(tokio::net::TcpStream::connect(url.trim_start_matches("http://")).await.is_err(), "{url}");
    }
}

#[tokio::test]
async fn a_copy_of_a_clusters_folder_runs_beside_the_original() {
    let (original, copy) = (cluster(&["--nodes", "2"]).await, Cluster::new(TESTBED));
    append(&original.client(0, 1).await, "l", 1).await;
    original.down().await;
    Program::new(["cp".into(), "-R".into(), original.dir().join("."), copy.dir().into()]).succeeds().await;
    tokio::join!(original.up(&[]), copy.up(&["--copy"]));
    append(&copy.client(0, 1).await, "l", 2).await;
    assert_eq!(entries(&copy.client(1, 1).await, "l").await, [1, 2]);
    copy.down().await;
    assert_eq!(entries(&original.client(0, 1).await, "l").await, [1]);
}

async fn copy_of(original: &Cluster) -> Cluster {
    let copy = Cluster::new(TESTBED);
    Program::new(["cp".into(), "-R".into(), original.dir().join("."), copy.dir().into()]).succeeds().await;
    copy
}

#[tokio::test]
async fn a_cluster_and_its_copy_each_go_on_after_the_other_has_written() {
    let original = cluster(&["--nodes", "1"]).await;
    original.down().await;
    let copy = copy_of(&original).await;
    // First side by side, and then in turn.
    for round in 1..=3 {
        for (world, other) in [(&original, &copy), (&copy, &original)] {
            world.down().await;
            if round == 3 {
                other.down().await;
            }
            // New flags replace only the user's own.
            world.up(&["--copy", "--", "--build", "same"]).await;
            assert_eq!(append(&world.client(0, 1).await, "l", 0).await, round);
        }
    }
    let log = std::fs::read_to_string(copy.log("n1")).unwrap();
    assert!(log.rsplit_once("the disk is ").unwrap().1.starts_with("proved"), "the copy keeps no note");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_copy_keeps_its_notes_apart_whatever_proof_dir_it_is_given() {
    let (original, shared) = (cluster(&["--nodes", "1"]).await, tempfile::tempdir_in("/dev/shm").unwrap());
    original.down().await;
    let copy = copy_of(&original).await;
    let (given, other) = (["--", "--proof-dir", shared.path().to_str().unwrap()], ["--", "--build", "same"]);
    for (round, flags) in (1..).zip([given, given, other, other]) {
        for world in [&original, &copy] {
            world.up(&[&["--copy"], &flags[..]].concat()).await;
            assert_eq!(append(&world.client(0, 1).await, "l", 0).await, round);
            world.down().await;
        }
    }
}

/// Puts a copy of `old` in the place of `world`. The command must ask what that is, and change nothing.
#[cfg(target_os = "linux")]
async fn replace(world: &Cluster, old: &Cluster, command: Program) {
    std::fs::remove_dir_all(world.dir()).unwrap();
    Program::new(["cp".into(), "-R".into(), old.dir().to_owned(), world.dir().into()]).succeeds().await;
    command.fails_saying(&["--moved", "--copy", old.dir().to_str().unwrap()]).await;
    assert_eq!(world.file(), old.file());
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn an_old_copy_is_marked_in_the_place_of_a_folder_of_dev_that_has_been_moved() {
    let (old, moved) = (Cluster::new(TESTBED), Cluster::new(TESTBED));
    let mut first = dev(&old).await;
    append(&old.client(0, 1).await, "l", 0).await;
    first.kill().await.unwrap();
    replace(&moved, &old, moved.command(&["dev", "--dir", "DIR"])).await;
    let mut second = dev_with(&moved, &["--moved"]).await;
    assert_eq!(append(&moved.client(0, 1).await, "l", 0).await, 2);
    second.kill().await.unwrap();

    replace(&moved, &old, moved.command(&["dev", "--dir", "DIR"])).await;
    let _third = dev_with(&moved, &["--moved"]).await;
    moved.until_logged("dev", "no other replica is sure to have them").await;
    let marks = std::fs::read_dir(moved.dir().join("dev/store")).unwrap().map(|it| it.unwrap().file_name());
    assert!(
        Vec::from_iter(marks).iter().any(|it| it.to_string_lossy().starts_with("lost-writes")),
        "the old copy is served"
    );
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn an_old_copy_is_not_served_in_the_place_of_a_clusters_folder_that_has_been_moved() {
    let (old, moved) = (cluster(&["--nodes", "1"]).await, Cluster::new(TESTBED));
    append(&old.client(0, 1).await, "l", 0).await;
    old.down().await;
    replace(&moved, &old, moved.up_command(&[])).await;
    moved.up(&["--moved"]).await;
    assert_eq!(append(&moved.client(0, 1).await, "l", 0).await, 2);
    moved.down().await;

    replace(&moved, &old, moved.up_command(&[])).await;
    let _up = moved.up_command(&["--moved"]).start(&moved.log("up"));
    moved.until_logged("n1", "no other replica is sure to have them").await;
}

#[tokio::test]
async fn a_world_of_dev_and_its_copy_each_go_on_after_the_other_has_written() {
    let original = Cluster::new(TESTBED);
    let mut first = dev(&original).await;
    append(&original.client(0, 1).await, "l", 0).await;
    first.kill().await.unwrap();
    let copy = copy_of(&original).await;
    let mut running: [Option<Running>; 2] = [None, None];
    // First side by side, and then in turn.
    for round in 2..=4 {
        for (at, world) in [&original, &copy].into_iter().enumerate() {
            let stopping = if round == 4 { 0..=1 } else { at..=at };
            for mut last in running[stopping].iter_mut().filter_map(Option::take) {
                last.kill().await.unwrap();
            }
            running[at] = Some(dev_with(world, &["--copy"]).await);
            assert_eq!(append(&world.client(0, 1).await, "l", 0).await, round);
        }
    }
}

#[tokio::test]
async fn a_failed_up_gives_the_nodes_reason_and_leaves_no_cluster() {
    let cluster = Cluster::new(TESTBED);
    cluster.up_command(&["--", "--etcd", "ftp://nowhere"]).fails_saying(&["ftp://nowhere", ".log"]).await;
    assert_eq!(ClusterFile::load(cluster.dir()).unwrap(), None);
    cluster.up(&["--nodes", "1"]).await;
}

#[tokio::test]
async fn up_without_etcd_says_what_to_install() {
    let cluster = Cluster::new(TESTBED);
    let up = cluster.up_command(&[]).env("PATH", Some("/nowhere")).env("UNZONED_ETCD_BIN", None);
    up.fails_saying(&["apt-get install etcd-server"]).await;
}

#[tokio::test]
async fn status_finds_the_other_nodes_from_one_address() {
    let cluster = cluster(&[]).await;
    let text = cluster.command(&["status", "--cluster", &cluster.node(1).admin]).succeeds().await;
    assert!(text.contains("3 of 3 nodes are ready") && !text.contains("no word"), "{text}");

    cluster.kill(2).await;
    let text = cluster.command(&["status", "--cluster", &cluster.node(1).admin]).succeeds().await;
    assert!(text.contains("no word from n3") && !text.contains("no word from n1"), "{text}");
}

#[tokio::test]
async fn status_takes_a_folder_or_addresses_and_copes_with_dead_nodes() {
    let cluster = cluster(&[]).await;
    cluster.kill(2).await;
    let status = cluster.status().await;
    assert_eq!(
        status["nodes"][2],
        json!({"name": "n3", "admin": cluster.node(2).admin, "ready": false, "state": "down"})
    );
    assert_eq!(status["cells"].as_array().unwrap().len(), 6);

    let addresses = format!("{},{}", cluster.node(0).admin, cluster.node(2).admin);
    let text = cluster.command(&["status", "--cluster", &addresses]).succeeds().await;
    assert!(text.contains("n1") && text.contains("down"), "{text}");

    cluster.down().await;
    cluster.command(&["status", "--cluster", "DIR"]).fails_saying(&["no node answers"]).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_command_does_its_work_though_its_remarks_meet_a_full_disk() {
    let cluster = cluster(&[]).await;
    let (dir, backup) = (cluster.dir().display(), cluster.dir().join("backup"));
    let muted = |words: String| Program::new(["sh", "-c", &format!("\"$0\" {words} 2> /dev/full"), TESTBED]);
    muted(format!("backup --cluster {dir} --to {}", backup.display())).succeeds().await;
    muted(format!("export --cluster {dir}")).succeeds().await;
    muted(format!("status --cluster {dir}/none")).fails_saying(&[]).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_command_fails_if_its_output_meets_a_full_disk() {
    for command in ["check-release --print", "types"] {
        let print = Program::new(["sh", "-c", &format!("\"$0\" {command} > /dev/full"), TESTBED]);
        print.fails_saying(&["cannot print", "No space left"]).await;
    }
}
