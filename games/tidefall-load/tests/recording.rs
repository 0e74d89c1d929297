//! Traffic is recorded from real nodes, one of which is killed, and replayed on another cluster.
//!
//! Cargo gives a test only its own package's binaries, so this program is also the game's server.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::ExitCode;

use libtest_mimic::{Arguments, Trial};
use serde_json::Value;
use tidefall_load::task::Task;
use tidefall_load::traffic::trace::Reader;
use unzoned_rig::{Cluster, Program, Running, until, within};

const SCENARIO: &str = "--scenario peak --players 60 --seed 1 --warm-up 0";

fn main() -> ExitCode {
    if let Some("cluster" | "node" | "status" | "record") = std::env::args().nth(1).as_deref() {
        return tidefall::game().main();
    }
    let trial =
        Trial::test("a_recording_holds_what_was_sent_says_what_a_kill_cost_and_can_be_replayed", || {
            tokio::runtime::Runtime::new()?.block_on(record_and_replay());
            Ok(())
        });
    libtest_mimic::run(&Arguments::from_args(), vec![trial]).exit_code()
}

async fn record_and_replay() {
    let program = std::env::current_exe().unwrap();
    let [cluster, other] = [(); 2].map(|()| Cluster::new(program.to_str().unwrap()));
    let path = |name| cluster.dir().join(name).to_str().unwrap().to_owned();
    let record =
        |from: &str, out| Program::new([&program]).args(&["record", "--cluster", from, "--out", &path(out)]);
    let play = |trace, on: &Cluster| {
        load("run --warm-up 0 --trace").args(&[&path(trace), "--cluster", on.dir().to_str().unwrap()])
    };
    cluster.up(&["--nodes", "3"]).await;
    for (out, seconds) in [("short", "2"), ("long", "8")] {
        load(&format!("trace {SCENARIO} --seconds {seconds} --out")).args(&[&path(out)]).succeeds().await;
    }

    // One address is enough. The seeding and the audit are an operator's tasks, which are left out.
    let recording = start(record(&cluster.node(0).admin, "calm"), &cluster.log("calm")).await;
    record(&path(""), "second").fails_saying(&["another recording"]).await;
    record(&path(""), "short").fails_saying(&["short", "new name"]).await;
    play("short", &cluster).succeeds().await;
    assert!(stop(&cluster, recording, "calm").await.contains("Nothing was lost"));
    assert_eq!(by_player(&path("calm")), by_player(&path("short")));
    assert!(!std::fs::read_to_string(path("calm")).unwrap().contains("dev:"), "a token was recorded");

    let world = ["--world", "players=60", "accounts=240"];
    let recording = start(record(&path(""), "kill.zst").args(&world), &cluster.log("kill")).await;
    let mut run = play("long", &cluster).start(&cluster.log("load"));
    let printed = |name| std::fs::read_to_string(cluster.log(name)).unwrap();
    until("the players to connect", async || printed("load").contains("connecting")).await;
    let before = admitted(&cluster).await;
    until("the players to play", async || admitted(&cluster).await > before + 300).await;
    cluster.kill(1).await;
    until("the node to be missed", async || printed("kill").contains("n2 is not being heard")).await;
    let _back = cluster.start_by_hand(1);
    assert!(within("the run", run.wait()).await.unwrap().success(), "{}", printed("load"));
    until("the node to be back", async || printed("kill").contains("n2 is being heard again")).await;
    let summary = stop(&cluster, recording, "kill").await;
    assert!(summary.contains("n2 was not heard") && !summary.contains("n1 was"), "{summary}");

    // A third of the players moved to other nodes, and sent tasks again. Only they can have lost any.
    let (recorded, sent) = (by_player(&path("kill.zst")), by_player(&path("long")));
    for (player, recorded) in &recorded {
        let mut unmatched = sent[player].iter();
        let is_in_order_and_once = recorded.iter().all(|task| unmatched.any(|sent| sent == task));
        assert!(is_in_order_and_once, "{player}: {recorded:?}");
    }
    assert!(sent.iter().filter(|(player, sent)| recorded[player] == **sent).count() >= 40);

    cluster.down().await;
    other.up(&["--nodes", "1"]).await;
    play("kill.zst", &other).args(&["--report", &path("report")]).succeeds().await;
    let report: Value = serde_json::from_slice(&std::fs::read(path("report")).unwrap()).unwrap();
    assert_eq!([&report["check"], &report["audit"]], ["passed"; 2]);
    assert!(report["tasks_checked"].as_u64().unwrap() >= recorded.values().flatten().count() as u64);
}

fn load(words: &str) -> Program {
    Program::new([env!("CARGO_BIN_EXE_tidefall-load")].into_iter().chain(words.split(' ')))
}

async fn start(record: Program, log: &Path) -> Running {
    let running = record.start(log);
    until("the recording to begin", async || {
        std::fs::read_to_string(log).unwrap().contains("Recording 3 of 3")
    })
    .await;
    running
}

/// Returns what it printed.
async fn stop(cluster: &Cluster, mut recording: Running, log: &str) -> String {
    cluster.signal(recording.id().unwrap(), "INT").await;
    let status = within("the recording to end", recording.wait()).await.unwrap();
    let printed = std::fs::read_to_string(cluster.log(log)).unwrap();
    assert!(status.success(), "{printed}");
    printed
}

/// The reader fails on a trace that is not sorted.
fn by_player(trace: &str) -> BTreeMap<u32, Vec<Task>> {
    let open = || Reader::open(Path::new(trace)).unwrap();
    assert_eq!(open().validate().unwrap().1.lines, 0, "{trace} holds what no player sent");
    let mut tasks = BTreeMap::<u32, Vec<Task>>::new();
    open()
        .map(Result::unwrap)
        .for_each(|arrival| tasks.entry(arrival.player).or_default().push(arrival.task));
    tasks
}

async fn admitted(cluster: &Cluster) -> u64 {
    let statuses = cluster.node_statuses().await;
    statuses.iter().map(|node| node["counters"]["gateway_tasks_admitted"].as_u64().unwrap()).sum()
}
