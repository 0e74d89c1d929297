//! Mistakes and malice get an error that says what to do. They stop no node, and change nothing.

use std::fs;
use std::net::TcpListener;

use serde_json::json;
use tokio::io::AsyncWriteExt;
use unzoned_e2e::{Cluster, Program, Socket};

use crate::{TESTBED, append, cluster, entries};

#[tokio::test]
async fn bad_frames_get_errors_and_the_node_carries_on() {
    let cluster = cluster(&["--nodes", "1"]).await;
    let url = cluster.node(0).url;
    let (mut socket, session) = Socket::open(&url, "dev:1").await;
    let nested = format!(r#"{{"type": "task", "seq": 1, "name": "x", "args": {}"#, "[".repeat(100_000));
    for frame in ["", "hello", "[]", r#"{"type": "dance"}"#, r#"{"type": "task", "seq": -1}"#, &nested] {
        socket.send(frame).await;
        assert_eq!(socket.receive().await["code"], "malformed", "{frame:.40}");
    }
    socket.send(vec![0xc1, 0xff]).await;
    assert_eq!(socket.receive().await["code"], "malformed");
    assert_eq!(socket.task(1, "append", json!({"list": "l", "entry": 1})).await["type"], "committed");

    let oversized = socket.task(2, "append", json!({"list": "l", "entry": "x".repeat(300_000)})).await;
    assert_eq!(oversized["code"], "too_large");
    assert_eq!(Socket::resume(&url, "dev:1", &session).await.1["next"], 2);
    assert_eq!(entries(&cluster.client(0, 2).await, "l").await, [1]);
}

#[tokio::test]
async fn a_mistyped_target_of_the_log_is_refused() {
    let cluster = Cluster::new(TESTBED);
    for target in ["unzoned_cells", "unzoned-cell", "unzoned_cell::replication", "unzoned_clel[cell{id=3}]"] {
        let up = cluster.up_command(&["--nodes", "1", "--", "--log", &format!("info,{target}=debug")]);
        up.fails_saying(&["nothing in this program is named"]).await;
    }
    let sound =
        "info,unzoned=info,unzoned_replica=debug,unzoned_cell::leader[cell{id=3}]=debug,any_library=off";
    cluster.up(&["--nodes", "1", "--", "--log", sound]).await;
}

#[tokio::test]
async fn track_ids_reads_an_empty_export_that_was_saved_with_a_bom_and_crlf() {
    let cluster = cluster(&["--nodes", "1"]).await;
    let (dir, file) = (cluster.dir().display().to_string(), cluster.dir().join("ids"));
    fs::write(file, "\u{feff}\r\n").unwrap();
    let line = r#""$0" track-ids --cluster "$1" --as ann <"$1/ids""#;
    assert_eq!(Program::new(["sh", "-c", line, TESTBED, &dir]).succeeds().await, "Tracked 0 ids\n");
}

#[tokio::test]
async fn bad_logins_are_refused() {
    let cluster = cluster(&["--nodes", "1"]).await;
    let url = cluster.node(0).url;
    let (_, session) = Socket::open(&url, "dev:1").await;
    for (message, code) in [
        (json!({"type": "open", "token": "guess"}), "bad_token"),
        (json!({"type": "resume", "token": "dev:1", "session": "never-was", "number": 1}), "unknown_session"),
        (json!({"type": "resume", "token": "dev:2", "session": session, "number": 1}), "unknown_session"),
        (json!({"type": "task", "seq": 1, "name": "gold", "args": {"of": 1}}), "not_open"),
    ] {
        assert_eq!(Socket::log_in(&url, message.clone()).await.1["code"], code, "{message}");
    }
}

#[tokio::test]
async fn bad_tasks_are_rejected_and_change_nothing() {
    let cluster = cluster(&[]).await;
    let (mut socket, _) = Socket::open(&cluster.node(0).url, "dev:1").await;
    let tasks = [
        ("dance", json!({}), "unknown_task", "dance"),
        ("stamp", json!({"list": "l"}), "forbidden", "stamp"),
        ("append", json!({"list": "l"}), "bad_arguments", "entry"),
        ("append", json!({"list": "l", "entry": "seven"}), "bad_arguments", "entry"),
        ("append", json!({"list": "l", "entry": 7, "colour": 1}), "bad_arguments", "colour"),
        ("gold", json!({"of": "nobody"}), "not_found", "wallet/nobody"),
        ("gold", json!({"of": "list/foundings"}), "wrong_type", "list/foundings"),
        ("append_and_fill", json!({"list": "l", "bytes": 2 << 20}), "too_large", "blob"),
        ("append_and_panic", json!({"list": "l"}), "panicked", "reference"),
    ];
    let next = tasks.len() as u64 + 1;
    for (seq, (name, args, code, mention)) in (1..).zip(tasks) {
        let answer = socket.task(seq, name, args).await;
        assert_eq!((&answer["type"], &answer["code"]), (&json!("rejected"), &json!(code)), "{answer}");
        assert!(answer["message"].as_str().unwrap().contains(mention), "{answer}");
    }
    assert_eq!(socket.task(next, "entries", json!({"list": "l"})).await["reply"], json!([]));
}

#[tokio::test]
async fn noise_on_any_port_stops_no_node() {
    let cluster = cluster(&[]).await;
    for node in cluster.file().nodes {
        for address in node.command.iter().filter(|word| word.starts_with("127.0.0.1:")) {
            for noise in [vec![0xff; 4096], vec![0; 4096], b"GET /nothing HTTP/1.1\r\n\r\n".to_vec()] {
                let mut stream = tokio::net::TcpStream::connect(address).await.unwrap();
                // The node may hang up first.
                let _ = stream.write_all(&noise).await;
            }
        }
    }
    for node in 0..3 {
        let (mut socket, _) = Socket::open(&cluster.node(node).url, "dev:1").await;
        assert_eq!(socket.task(1, "append", json!({"list": "l", "entry": 0})).await["reply"], node + 1);
    }
}

#[tokio::test]
async fn bad_flags_are_named() {
    let folder = Cluster::new(TESTBED);
    fs::write(folder.dir().join("node.toml"), "nmae = 'n1'").unwrap();
    for (words, mention) in [
        (&["node", "--nmae", "n1"][..], "--nmae"),
        (&["node", "--data", "DIR/n1"], "--name"),
        (&["node", "--name", "n1", "--listen", "everywhere"], "--listen"),
        (&["node", "--config", "DIR/node.toml"], "nmae"),
        (&["dev", "--dir", "DIR/node.toml"], "--dir"),
        (&["cluster", "up", "--dir", "DIR", "--nodes", "0"], "--nodes"),
        (&["cluster", "up", "--dir", "DIR", "--", "--memory", "lots"], "--memory"),
        (&["cluster", "down", "--dir", "DIR"], "no cluster"),
        (&["status", "--cluster", "DIR"], "cluster.json"),
    ] {
        folder.command(words).fails_saying(&[mention]).await;
    }
}

#[tokio::test]
async fn a_taken_port_is_named() {
    let cluster = cluster(&["--nodes", "1"]).await;
    cluster.down().await;
    let node = cluster.node(0);
    let address = node.admin.trim_start_matches("http://");
    let _squatter = TcpListener::bind(address).unwrap();
    Program::new(&node.command).fails_saying(&[address, "--admin-listen"]).await;
    cluster.up_command(&[]).fails_saying(&[address, "another program"]).await;
}

#[tokio::test]
async fn a_data_folder_that_is_in_use_is_refused() {
    let cluster = cluster(&["--nodes", "1"]).await;
    let client = cluster.client(0, 1).await;
    append(&client, "l", 1).await;
    let any = "127.0.0.1:0";
    let intruder =
        cluster.command(&["node", "--name", "n1", "--data", "DIR/n1", "--etcd", &cluster.etcd().url]);
    let intruder = intruder.args(&["--listen", any, "--admin-listen", any, "--peer-listen", any]);
    intruder.fails_saying(&["n1", "in use"]).await;
    assert_eq!(append(&client, "l", 2).await, 2);
}

#[tokio::test]
async fn a_data_folder_of_another_cluster_or_node_is_refused_and_left_alone() {
    let (ours, theirs) = tokio::join!(cluster(&[]), cluster(&["--nodes", "1"]));
    append(&theirs.client(0, 1).await, "l", 7).await;
    tokio::join!(theirs.down(), ours.kill(0), ours.kill(1));
    let on_their_folder = |node| {
        let (node, data) = (ours.node(node), theirs.node(0).data);
        Program::new(
            node.command
                .iter()
                .map(|word| if node.data == **word { data.as_os_str() } else { word.as_ref() }),
        )
    };
    on_their_folder(0).fails_saying(&["belongs to another cluster"]).await;
    on_their_folder(1).fails_saying(&["belongs to node n1"]).await;

    std::fs::write(theirs.node(0).data.join("map.json"), "noise").unwrap();
    on_their_folder(0).fails_saying(&["belongs to another cluster"]).await;
    on_their_folder(1).fails_saying(&["belongs to node n1"]).await;

    tokio::join!(ours.up(&[]), theirs.up(&[]));
    assert_eq!(entries(&ours.client(0, 1).await, "l").await, [0; 0]);
    assert_eq!(entries(&theirs.client(0, 1).await, "l").await, [7]);
}
