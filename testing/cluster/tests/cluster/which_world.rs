//! Two worlds side by side, and commands that are given some of each.

use std::fs;

use serde_json::{Value, json};
use unzoned_e2e::{Cluster, Program, until};

use crate::{ARCHIVE, TESTBED, cluster};

const SHOP: &str = env!("CARGO_BIN_EXE_shop");

fn market(program: Program) -> Program {
    program.env("ARCHIVE_BUILD", Some("market"))
}

#[tokio::test]
async fn a_command_with_the_players_address_of_one_world_and_the_admin_address_of_another_does_nothing() {
    let [one, other] = [(); 2].map(|()| Cluster::new(ARCHIVE));
    for world in [&one, &other] {
        market(world.up_command(&["--nodes", "1", "--", "--track-accounts"])).succeeds().await;
    }
    let run = |words: &[&str], admin_of: &Cluster| {
        let addresses = format!("{},{}", one.node(0).url, admin_of.node(0).admin);
        market(one.command(words).args(&["--as", "op", "--cluster", &addresses]))
    };
    let sweep = ["sweep", "listing.by_price", "--again"];
    let before = run(&["sweep"], &one).succeeds().await;
    for words in [sweep, ["track-accounts", "--unsigned", "keep"], ["cancel", "--task", "any"]] {
        run(&words, &other).fails_saying(&["different worlds"]).await;
    }
    assert_eq!(run(&["sweep"], &one).succeeds().await, before);
    assert!(run(&sweep, &one).succeeds().await.contains("done"));
}

#[tokio::test]
async fn mend_and_track_ids_do_not_report_another_worlds_objects_as_done() {
    let [one, other] = [(); 2].map(|()| Cluster::new(SHOP));
    for world in [&one, &other] {
        world.up(&["--nodes", "1"]).await;
    }
    crate::call::<Value>(&other.client(0, "ann").await, "note", json!({"text": "hers"})).await;
    let pipe = |input: &str, command: &str, to: &Cluster| {
        let script = format!(r#"{input} | "$0" {command} --cluster "$2" --as op"#);
        Program::new(["sh", "-c", &script, SHOP, other.dir().to_str().unwrap(), to.dir().to_str().unwrap()])
    };
    let export = r#""$0" export --cluster "$1" --prefix @account/ann"#;
    assert!(pipe(export, "mend", &other).succeeds().await.contains("Checked 1 objects"));
    pipe(export, "mend", &one).fails_saying(&["another world"]).await;
    pipe(r#"echo '{"key": "$id/3:ann:first"}'"#, "track-ids", &one).fails_saying(&["another world"]).await;
}

#[tokio::test]
async fn a_copy_is_another_world_to_a_following_backup_and_to_any_command_at_every_start() {
    let (original, copy) = (cluster(&["--nodes", "1", "--replicas", "1"]).await, Cluster::new(TESTBED));
    let cuts = tempfile::tempdir().unwrap();
    let follow = ["backup", "--cluster", "DIR", "--follow", "--to", cuts.path().to_str().unwrap()];
    original.down().await;
    let (from, to) = (format!("{}/.", original.dir().display()), copy.dir().display().to_string());
    Program::new(["cp", "-a", &from, &to]).succeeds().await;
    original.up(&[]).await;
    let mut follower = original.command(&follow).start(&original.log("follower"));
    original.until_logged("follower", "stored the base").await;

    let log = ["--", "--log", "info"];
    for flags in [&["--copy"][..], &log, &["--", "--copy-name", "staging"], &log] {
        copy.up(flags).await;
        let both = format!("{},{}", original.node(0).admin, copy.node(0).admin);
        copy.command(&["list", "--kind", "list", "--cluster", &both]).fails_saying(&["different"]).await;
        for words in [&["status"][..], &["drain", "n1"], &["next-turn", "n1"], &["inspect", "list/a"]] {
            copy.command(words).args(&["--cluster", &both]).fails_saying(&["different clusters"]).await;
        }
        copy.command(&follow).fails_saying(&["another world"]).await;
        copy.command(&["list", "--kind", "list", "--cluster", "DIR"]).succeeds().await;
        copy.down().await;
    }
    assert!(follower.try_wait().unwrap().is_none());
}

/// Each cell has one replica, so a cut needs every node.
#[tokio::test]
async fn a_follower_finds_the_node_that_it_was_given_at_its_new_address() {
    let cluster = cluster(&["--nodes", "2", "--replicas", "1"]).await;
    let given = cluster.node(0).admin;
    let follow = ["backup", "--cluster", &given, "--to", "DIR/cuts", "--follow", "--every-s", "1"];
    let _follower = cluster.command(&follow).start(&cluster.log("follower"));
    cluster.until_logged("follower", "stored the base").await;

    cluster.kill(0).await;
    let mut command = cluster.node(0).command;
    let at = command.iter().position(|word| word == "--admin-listen").unwrap() + 1;
    command[at] = "127.0.0.1:0".into();
    let _moved = Program::new(command).start(&cluster.log("moved"));
    let stored = || fs::read_to_string(cluster.log("follower")).unwrap().matches("stored the").count();
    let enough = stored() + 2;
    until("further cuts", async || stored() >= enough).await;
}
