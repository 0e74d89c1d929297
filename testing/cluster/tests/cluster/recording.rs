//! `record` at its edges: what it says of a trace's first and last moments must be true.

use std::fs;
use std::path::PathBuf;

use serde_json::{Value, json};
use unzoned_e2e::{Cluster, Running, Socket, until, within};

use crate::cluster;

struct Recording {
    command: Running,
    log: PathBuf,
    trace: PathBuf,
}

impl Recording {
    fn start(cluster: &Cluster) -> Recording {
        let (log, trace) = (cluster.log("record"), cluster.dir().join("trace"));
        let record = cluster.command(&["record", "--cluster", "DIR", "--out", "DIR/trace"]);
        Recording { command: record.start(&log), log, trace }
    }

    async fn begun(self, cluster: &Cluster) -> Recording {
        cluster.until_logged("record", "Recording").await;
        self
    }

    /// The `entry` of each task that is in the file so far.
    fn entries(&self) -> Vec<u64> {
        let trace = fs::read_to_string(&self.trace).unwrap();
        let tasks = trace.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        tasks.filter_map(|task| task["args"]["entry"].as_u64()).collect()
    }

    /// What the command said, and the trace's entries.
    async fn finish(mut self, cluster: &Cluster) -> (String, Vec<u64>) {
        cluster.signal(self.command.id().unwrap(), "TERM").await;
        assert!(within("the recorder", self.command.wait()).await.unwrap().success());
        let (said, entries) = (fs::read_to_string(&self.log).unwrap(), self.entries());
        [self.log, self.trace].iter().try_for_each(fs::remove_file).unwrap();
        (said, entries)
    }
}

fn append(entry: u64) -> Value {
    json!({"list": entry, "entry": entry})
}

#[tokio::test]
async fn a_resend_of_a_task_from_before_the_recording_makes_no_other_count_as_missing() {
    let cluster = cluster(&["--nodes", "1"]).await;
    let url = cluster.node(0).url;
    let (mut socket, session) = Socket::open(&url, "dev:1").await;
    for seq in 1..=5 {
        socket.task(seq, "append", append(seq)).await;
    }
    let recording = Recording::start(&cluster).begun(&cluster).await;
    let (mut socket, _) = Socket::resume(&url, "dev:1", &session).await;
    for seq in [2, 6, 1] {
        socket.task(seq, "append", append(seq)).await;
    }
    let (said, entries) = recording.finish(&cluster).await;
    assert!(said.contains("Nothing was lost") && entries.contains(&6), "{said}The trace has {entries:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_paused_as_a_recording_begins_leaves_no_hole_that_goes_unreported() {
    let cluster = cluster(&["--", "--election-timeout-ms", "1500"]).await;
    let (mut steady, _) = Socket::open(&cluster.node(0).url, "dev:1").await;
    let (mut waking, _) = Socket::open(&cluster.node(1).url, "dev:2").await;
    let paused = cluster.node(1).pid;
    cluster.signal(paused, "STOP").await;
    let recording = Recording::start(&cluster);
    cluster.until_logged("n1", "being recorded").await;
    // No node shows when its gateways have started their tapes, which takes 50 ms.
    tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    for (socket, entry) in [(&mut steady, 100), (&mut waking, 200)] {
        socket
            .send(json!({"type": "task", "seq": 1, "name": "append", "args": append(entry)}).to_string())
            .await;
    }
    cluster.signal(paused, "CONT").await;
    for socket in [&mut steady, &mut waking] {
        assert!(socket.receive().await["seq"] == 1);
    }
    let recording = recording.begun(&cluster).await;
    steady.task(2, "append", append(101)).await;

    let (said, entries) = recording.finish(&cluster).await;
    let has_a_hole = entries.contains(&100) && !entries.contains(&200);
    assert!(!has_a_hole || said.contains("n2 was not heard"), "{said}The trace has {entries:?}");
    assert!(entries.contains(&101), "{said}The trace has {entries:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_joins_just_before_a_recording_ends_is_reported() {
    let cluster = cluster(&[]).await;
    // The recorder also looks for new nodes twice a second, and so finds some by chance. Each joins at another phase.
    for node in 3..7 {
        let recording = Recording::start(&cluster).begun(&cluster).await;
        tokio::time::sleep(std::time::Duration::from_millis(125) * node as u32).await;
        cluster.command(&["cluster", "add", "--dir", "DIR", "--cells-per-node", "0"]).succeeds().await;
        let (mut late, _) = Socket::open(&cluster.node(node).url, "dev:2").await;
        late.task(1, "append", append(200)).await;
        let (said, entries) = recording.finish(&cluster).await;
        let unheard = format!("{} was not heard", cluster.node(node).name);
        assert!(said.contains(&unheard), "{said}The trace has {entries:?}");
    }
}

#[tokio::test]
async fn tasks_before_a_lull_reach_the_file_while_it_lasts() {
    let cluster = cluster(&["--nodes", "1"]).await;
    let (mut socket, _) = Socket::open(&cluster.node(0).url, "dev:1").await;
    let recording = Recording::start(&cluster).begun(&cluster).await;
    for seq in 1..=5 {
        socket.task(seq, "append", append(seq)).await;
    }
    until("the tasks to be written", async || recording.entries() == [1, 2, 3, 4, 5]).await;
}

#[tokio::test]
async fn a_recording_begins_without_a_paused_node_after_three_seconds() {
    let cluster = cluster(&[]).await;
    cluster.signal(cluster.node(1).pid, "STOP").await;
    let started = std::time::Instant::now();
    let _recording = Recording::start(&cluster).begun(&cluster).await;
    let took = started.elapsed();
    cluster.signal(cluster.node(1).pid, "CONT").await;
    assert!(took.as_secs() < 5, "it waited for the paused node twice, and began after {took:?}");
}
