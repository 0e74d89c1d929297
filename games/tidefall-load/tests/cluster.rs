//! `tidefall-load` against real node processes.
//!
//! Cargo gives a test only its own package's binaries, so this program is also the game's server: with
//! a command such as `node` as its first argument, it does what `tidefall` does.

use std::process::ExitCode;

use libtest_mimic::{Arguments, Trial};
use serde_json::Value;
use unzoned_rig::{Cluster, Program, until, within};

fn main() -> ExitCode {
    if let Some("cluster" | "node" | "found" | "status" | "backup") = std::env::args().nth(1).as_deref() {
        return tidefall::game().main();
    }
    let trial =
        Trial::test("a_run_passes_though_a_node_is_killed_and_so_does_the_next_on_the_same_world", || {
            tokio::runtime::Runtime::new()?.block_on(kill_a_node_and_run_again());
            Ok(())
        });
    let backup =
        Trial::test("a_backup_under_load_outlives_a_node_and_passes_the_audit_on_other_nodes", || {
            tokio::runtime::Runtime::new()?.block_on(back_up_and_restore());
            Ok(())
        });
    let shares = Trial::test("a_world_is_seeded_once_every_share_is_however_they_were_cut", || {
        tokio::runtime::Runtime::new()?.block_on(seed_in_shares());
        Ok(())
    });
    let fleet = Trial::test("machines_keep_in_step_past_a_build_that_cannot_start", || {
        tokio::runtime::Runtime::new()?.block_on(keep_machines_in_step());
        Ok(())
    });
    let giving_up = Trial::test("tasks_that_are_given_up_while_a_node_is_frozen_leave_no_mark", || {
        tokio::runtime::Runtime::new()?.block_on(give_tasks_up());
        Ok(())
    });
    let ramp = Trial::test("a_ramp_passes_on_a_world_that_is_restarted_once_it_has_been_read", || {
        tokio::runtime::Runtime::new()?.block_on(ramp_after_a_restart());
        Ok(())
    });
    let fleet = fleet.with_ignored_flag(!cfg!(target_os = "linux"));
    libtest_mimic::run(&Arguments::from_args(), vec![backup, fleet, giving_up, ramp, shares, trial])
        .exit_code()
}

async fn ramp_after_a_restart() {
    let server = std::env::current_exe().unwrap().to_str().unwrap().to_owned();
    let cluster = Cluster::new(&server);
    let path = |name| cluster.dir().join(name).to_str().unwrap().to_owned();
    let run = |words: &str| {
        let run = "run --players 60 --seed 1 --warm-up 0 --seconds 5 --processes 2"
            .split(' ')
            .chain(words.split(' '));
        Program::new([env!("CARGO_BIN_EXE_tidefall-load")].into_iter().chain(run))
            .args(&["--cluster", &path("")])
    };
    cluster.up(&["--nodes", "3"]).await;
    run("--scenario peak --ramp 6").fails_saying(&["ramp is longer"]).await;
    run("--scenario crowd --ramp 2").fails_saying(&["leave out --ramp"]).await;
    run("--scenario peak --before-connecting false").fails_saying(&["--before-connecting"]).await;

    let restart =
        format!("'{server}' cluster down --dir '{0}' && '{server}' cluster up --dir '{0}'", path(""));
    let processes = || std::fs::read_to_string(path("cluster.json")).unwrap();
    let before = processes();
    let flags = ["--before-connecting", &restart, "--report", &path("report.json")];
    run("--scenario peak --ramp 4").args(&flags).succeeds().await;
    let report: Value = serde_json::from_slice(&std::fs::read(path("report.json")).unwrap()).unwrap();
    assert_eq!(report["unanswered"], 0);
    let offered = |second: usize| report["timeline"][second]["offered"].as_u64().unwrap();
    assert!(3 * offered(0) < offered(4), "{}", report["timeline"]);
    let nodes = report["nodes"].as_array().unwrap();
    let sum = |name| nodes.iter().map(|node| node["counters"][name].as_u64().unwrap()).sum::<u64>();
    assert!(sum("gateway_sessions_opened") > 0, "all logged in before the start");
    assert_ne!(processes(), before, "the cluster was not restarted");
}

async fn give_tasks_up() {
    let cluster = Cluster::new(std::env::current_exe().unwrap().to_str().unwrap());
    let path = |name| cluster.dir().join(name).to_str().unwrap().to_owned();
    cluster.up(&["--nodes", "3"]).await;
    let words = "run --scenario peak --players 60 --seed 1 --warm-up 0 --seconds 8 --give-up-after 0.1";
    let run = Program::new([env!("CARGO_BIN_EXE_tidefall-load")].into_iter().chain(words.split(' ')));
    let mut run =
        run.args(&["--cluster", &path(""), "--report", &path("report.json")]).start(&cluster.log("load"));
    let printed = || std::fs::read_to_string(cluster.log("load")).unwrap();
    until("the players to connect", async || printed().contains("connecting")).await;
    let frozen = cluster.node(1).pid;
    cluster.signal(frozen, "STOP").await;
    assert!(within("the run", run.wait()).await.unwrap().success(), "{}", printed());
    cluster.kill(1).await;

    let report: Value = serde_json::from_slice(&std::fs::read(path("report.json")).unwrap()).unwrap();
    assert_eq!([&report["check"], &report["audit"]], ["passed"; 2]);
    assert_eq!([&report["unanswered"], &report["replies_not_compared"]], [0; 2]);
    assert!(report["given_up"].as_u64() > Some(0) && report["committed"].as_u64() > Some(0), "{report}");
}

async fn kill_a_node_and_run_again() {
    let cluster = Cluster::new(std::env::current_exe().unwrap().to_str().unwrap());
    let path = |name| cluster.dir().join(name).to_str().unwrap().to_owned();
    let load =
        |words: &str| Program::new([env!("CARGO_BIN_EXE_tidefall-load")].into_iter().chain(words.split(' ')));
    let on_cluster = |words| load(words).args(&["--cluster", &path("")]);
    cluster.up(&["--nodes", "3"]).await;
    on_cluster("audit").fails_saying(&["empty", "seed"]).await;

    let run = on_cluster("run --scenario peak --players 60 --seed 1 --warm-up 0 --seconds 8 --processes 2");
    let mut run = run.args(&["--report", &path("report.json")]).start(&cluster.log("load"));
    let printed = || std::fs::read_to_string(cluster.log("load")).unwrap();
    until("the players to connect", async || printed().contains("connecting")).await;
    let before = commits(&cluster).await;
    until("the players to play", async || commits(&cluster).await > before + 200).await;
    cluster.kill(1).await;
    assert!(within("the run", run.wait()).await.unwrap().success(), "{}", printed());

    let report: Value = serde_json::from_slice(&std::fs::read(path("report.json")).unwrap()).unwrap();
    assert_eq!([&report["check"], &report["audit"]], ["passed"; 2]);
    assert_eq!([&report["unanswered"], &report["replies_not_compared"]], [0; 2]);
    assert!(report["resumes"].as_u64().unwrap() > 0, "no player noticed the kill");
    let figures = "offered_per_s committed_per_s rejected p50_ms p99_ms p999_ms max_ms \
                   server_cpu_us_per_task log_bytes_per_task waited_share most_moved_per_s \
                   peer_packets_per_task peer_writes_per_task peer_bytes_per_task";
    figures.split(' ').for_each(|field| assert!(report[field].is_number(), "{field} is {}", report[field]));
    ["round_trip", "sync"]
        .iter()
        .for_each(|it| assert!(report[it]["mean_ms"].is_number(), "{it} is missing"));
    assert!(report["within_tick"].is_boolean());
    let per_commit = report["per_commit"].as_object().unwrap();
    assert!(per_commit.len() == 10 && per_commit.values().all(Value::is_number), "{per_commit:?}");

    let trace = path("trace.zst");
    load("trace --scenario uniform --players 60 --seed 2 --warm-up 0 --seconds 1 --out")
        .args(&[&trace])
        .succeeds()
        .await;
    on_cluster("run --warm-up 0").args(&["--trace", &trace]).succeeds().await;

    let crowd = on_cluster("run --scenario crowd --seed 3 --warm-up 0 --seconds 3 --processes 2");
    crowd.args(&["--report", &path("crowd.json")]).succeeds().await;
    let report: Value = serde_json::from_slice(&std::fs::read(path("crowd.json")).unwrap()).unwrap();
    assert_eq!(report["to_watchers"]["watches"], 61);
    for watched in ["ships", "boss"].map(|name| &report["to_watchers"][name]) {
        assert!(watched["pairs"].as_u64() > watched["unseen"].as_u64(), "{watched}");
    }
    on_cluster("audit").succeeds().await;
    on_cluster("seed --players 61").fails_saying(&["60 players", "61 players"]).await;
}

/// `bench/fleet/run.py`, with loopback addresses for one server and two loaders.
async fn keep_machines_in_step() {
    let folder = tempfile::tempdir().unwrap();
    let path = |name: &str| folder.path().join(name).to_str().unwrap().to_owned();
    std::os::unix::fs::symlink(std::env::current_exe().unwrap(), path("tidefall")).unwrap();
    std::os::unix::fs::symlink(env!("CARGO_BIN_EXE_tidefall-load"), path("tidefall-load")).unwrap();
    if let Some(etcd) = std::env::var_os("UNZONED_ETCD_BIN") {
        std::os::unix::fs::symlink(std::path::absolute(etcd).unwrap(), path("etcd")).unwrap();
    }
    let network = format!("127.{}.{}", rand::random_range(16..250), rand::random::<u8>());
    let machine = |index: usize, players: &str| {
        Program::new(["python3", concat!(env!("CARGO_MANIFEST_DIR"), "/../../bench/fleet/run.py")])
            .args(&[
                "--index",
                &index.to_string(),
                "--hosts",
                &format!("{network}.1,{network}.2,{network}.3"),
            ])
            .args(&[
                "--servers",
                "1",
                "--players",
                players,
                "--warm-up",
                "0",
                "--seconds",
                "2",
                "--login-s",
                "12",
            ])
            .args(&[
                "--port",
                "7700",
                "--state",
                &path("state"),
                "--results",
                &path(&format!("results{index}")),
            ])
            .args(&["--build", &format!("bad={} --no-such-flag", path(""))])
            .args(&["--build", &format!("good={} --memory 256MiB --cells-per-node 1", path(""))])
    };
    machine(0, "8000").fails_saying(&["need 3 loaders"]).await;

    let log = |index| folder.path().join(format!("{index}.log"));
    for mut running in [0, 1, 2].map(|index| machine(index, "60").start(&log(index))) {
        assert_eq!(within("the runs", running.wait()).await.unwrap().code(), Some(1));
    }
    let printed = std::fs::read_to_string(log(0)).unwrap();
    for words in ["1-bad |  FAILED", "1-bad failed at nodes", "2-good |  passed"] {
        assert!(printed.contains(words), "{printed}");
    }
}

async fn seed_in_shares() {
    let cluster = Cluster::new(std::env::current_exe().unwrap().to_str().unwrap());
    let dir = cluster.dir().to_str().unwrap();
    let load = |words: &str| {
        let words = [env!("CARGO_BIN_EXE_tidefall-load")].into_iter().chain(words.split(' '));
        Program::new(words).args(&["--cluster", dir])
    };
    let seed = |part| {
        load("seed --players 60 --accounts 2000").args(&["--part", part, "--summary", &format!("{dir}/s")])
    };
    cluster.up(&["--nodes", "1"]).await;
    for part in ["1/3", "2/2"] {
        seed(part).succeeds().await;
        load("audit").fails_saying(&["partly seeded"]).await;
    }
    seed("1/2").succeeds().await;
    load("audit").succeeds().await;
}

async fn back_up_and_restore() {
    let program = std::env::current_exe().unwrap();
    let [old, new] = [(); 2].map(|()| Cluster::new(program.to_str().unwrap()));
    let load = |cluster: &Cluster, words: &str| {
        let words = [env!("CARGO_BIN_EXE_tidefall-load")].into_iter().chain(words.split(' '));
        Program::new(words).args(&["--cluster", cluster.dir().to_str().unwrap()])
    };
    let printed = |name| std::fs::read_to_string(old.log(name)).unwrap();
    old.up(&["--nodes", "3", "--cells-per-node", "2", "--", "--checkpoint-after", "256KiB"]).await;
    let run =
        "run --scenario peak --players 300 --accounts 1500 --seed 1 --warm-up 0 --seconds 300 --processes 1";
    let mut run = load(&old, run).start(&old.log("load"));
    until("the players to connect", async || printed("load").contains("connecting")).await;

    let backup = old.command(&["backup", "--cluster", "DIR", "--to", "DIR/backup", "--mib-per-s", "4"]);
    let mut backup = backup.start(&old.log("backup"));
    until("the backup to be under way", async || printed("backup").contains("copied")).await;
    old.kill(1).await;
    assert!(within("the backup", backup.wait()).await.unwrap().success(), "{}", printed("backup"));
    assert!(run.try_wait().unwrap().is_none(), "the cut was not made under load: {}", printed("load"));
    run.kill().await.unwrap();
    old.down().await;

    new.up(&["--nodes", "4", "--restore", old.dir().join("backup").to_str().unwrap()]).await;
    load(&new, "audit").succeeds().await;
    load(&new, "run --scenario peak --players 300 --seed 2 --warm-up 0 --seconds 2 --processes 1")
        .succeeds()
        .await;
}

async fn commits(cluster: &Cluster) -> u64 {
    let mut commits = 0;
    for node in cluster.file().nodes {
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let status: Value =
            http.get(format!("{}/status", node.admin)).send().await.unwrap().json().await.unwrap();
        commits += status["counters"]["tasks_committed"].as_u64().unwrap();
    }
    commits
}
