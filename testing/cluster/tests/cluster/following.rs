//! A backup that follows a world, and the commands that read a backup with no cluster.

use std::fs;
use std::path::PathBuf;

use serde_json::{Value, json};
use unzoned_client::Client;
use unzoned_e2e::{Cluster, Program, Running, until};

use crate::backups::{back_up, text_of, total_gold};
use crate::load::Load;
use crate::observing::{metrics, sample};
use crate::{ARCHIVE, append, call, cluster, entries};

pub const FOLLOW: [&str; 8] =
    ["backup", "--cluster", "DIR", "--to", "DIR/cuts", "--follow", "--every-s", "1"];

pub fn follow(cluster: &Cluster, flags: &[&str]) -> Running {
    cluster.command(&FOLLOW).args(flags).start(&cluster.log("follower"))
}

/// The manifests, in order.
pub fn layers(cluster: &Cluster) -> Vec<(PathBuf, Value)> {
    let paths = fs::read_dir(cluster.dir().join("cuts")).into_iter().flatten().map(|it| it.unwrap().path());
    let read = |path: PathBuf| Some((path.clone(), serde_json::from_slice(&fs::read(path).ok()?).unwrap()));
    let mut all: Vec<(PathBuf, Value)> =
        paths.filter(|it| it.extension() == Some("json".as_ref())).filter_map(read).collect();
    all.sort_by_key(|(_, it)| it["origin"]["began_ms"].as_u64());
    all
}

fn time_of(path: &std::path::Path) -> String {
    path.file_name().unwrap().to_str().unwrap().split('-').next().unwrap().into()
}

/// Waits for a layer that begins after this call. Returns its time.
pub async fn next_cut(cluster: &Cluster) -> String {
    let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let is_new = |(_, it): &(PathBuf, Value)| it["origin"]["began_ms"].as_u64() > Some(now_ms);
    until("another cut", async || layers(cluster).last().is_some_and(is_new)).await;
    let found =
        cluster.command(&["inspect", "$world", "--from", "DIR/cuts", "--json", "--raw"]).succeeds().await;
    serde_json::from_str::<Value>(&found).unwrap()["at"].as_str().unwrap().into()
}

async fn lines(program: Program) -> Vec<Value> {
    let mut lines =
        Vec::from_iter(program.succeeds().await.lines().map(|it| serde_json::from_str::<Value>(it).unwrap()));
    lines.sort_by_key(|it| it["key"].to_string());
    lines
}

#[tokio::test]
async fn a_world_that_is_followed_through_a_failover_is_read_and_restored_as_of_any_cut() {
    let old = cluster(&["--", "--checkpoint-after", "64KiB"]).await;
    let (mut follower, client) = (follow(&old, &[]), old.client(0, "ann").await);
    let load = Load::start(&old).await;
    append(&client, "l", 1).await;
    call::<u64>(&client, "stamp_later", json!({"list": "far", "after_ms": 3_600_000, "repeat": false})).await;
    let first = next_cut(&old).await;
    old.kill(2).await;
    append(&client, "l", 2).await;
    assert!(call::<(bool, Vec<u64>)>(&client, "cancel", json!({"list": "far"})).await.0);
    load.goes_on().await;
    let second = next_cut(&old).await;
    append(&client, "l", 3).await;
    load.audit(&old).await;
    next_cut(&old).await;
    assert!(layers(&old).iter().any(|(_, it)| it["after"].is_object()), "every layer is a base");
    until("the metric", async || sample(&metrics(&old, 0).await, "backup_cut_time_seconds") > Some(0.0))
        .await;
    old.signal(follower.id().unwrap(), "TERM").await;
    assert!(follower.wait().await.unwrap().success());

    let export = |flags: &[&str]| lines(old.command(&["export"]).args(flags));
    let cuts = old.dir().join("cuts").display().to_string();
    for kind in ["wallet", "list", "$timer"] {
        let live = export(&["--cluster", old.dir().to_str().unwrap(), "--kind", kind]).await;
        assert_eq!(export(&["--from", &cuts, "--kind", kind]).await, live);
    }
    old.down().await;

    let history = lines(old.command(&["history", "list/l", "--from", "DIR/cuts", "--since", &first])).await;
    let lengths = history.iter().map(|it| it["object"]["value"]["entries"].as_array().unwrap().len());
    assert_eq!(Vec::from_iter(lengths), [1, 2, 3]);
    let diff = ["diff", "--from", "DIR/cuts", "--since", &first, "--until", &second, "--kind", "$timer"];
    let gone = lines(old.command(&diff)).await;
    assert!(gone.len() == 1 && gone[0]["before"].is_object() && gone[0]["after"].is_null(), "{gone:?}");

    let new = cluster(&["--nodes", "1", "--restore", &cuts, "--at", &second]).await;
    let client = new.client(0, "ann").await;
    assert_eq!((total_gold(&client).await, entries(&client, "l").await), (0, vec![1, 2]));
    assert_eq!(new.command(&["list", "--cluster", "DIR", "--kind", "$timer"]).succeeds().await, "");
}

#[tokio::test]
async fn a_restore_that_is_run_again_goes_on_with_its_own_cut_though_the_folder_has_later_ones() {
    let (old, new) = (cluster(&["--nodes", "1"]).await, Cluster::new(crate::TESTBED));
    let (_follower, cuts) = (follow(&old, &[]), old.dir().join("cuts").display().to_string());
    next_cut(&old).await;
    new.up(&["--nodes", "1", "--restore", &cuts]).await;
    next_cut(&old).await;
    new.command(&["restore", "--from", &cuts, "--cluster", "DIR"])
        .fails_saying(&["restored here already"])
        .await;
}

#[tokio::test]
async fn a_time_with_no_cut_a_gap_and_a_damaged_file_are_refused() {
    let cluster = cluster(&["--nodes", "1"]).await;
    let (mut follower, client, mut times) =
        (follow(&cluster, &[]), cluster.client(0, "ann").await, Vec::new());
    for entry in 0..3 {
        append(&client, "l", entry).await;
        times.push(next_cut(&cluster).await);
    }
    follower.kill().await.unwrap();
    let export = |at: &str| cluster.command(&["export", "--from", "DIR/cuts", "--kind", "list", "--at", at]);
    export("2001-01-01T00:00:00Z").fails_saying(&["nothing that early"]).await;
    export("14:02").fails_saying(&["a date", "a zone"]).await;
    cluster.command(&FOLLOW[..5]).fails_saying(&["is not empty"]).await;
    cluster
        .command(&["backup", "--cluster", "DIR", "--to", "DIR/n1", "--follow"])
        .fails_saying(&["has not written"])
        .await;
    cluster.command(&FOLLOW).args(&["--keep", "soon"]).fails_saying(&["a unit"]).await;

    // The last cut with a change is that of the third entry, or a later one.
    let all = layers(&cluster);
    let at = all.iter().rposition(|(_, it)| it["parts"][0].is_object()).unwrap();
    let (manifest, part) = (&all[at].0, &all[at].1["parts"][0]["cell"]);
    let part = manifest.to_str().unwrap().replace("backup.json", &format!("{part}.objects"));
    let mut bytes = fs::read(&part).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&part, bytes).unwrap();
    let end = "2999-01-01T00:00:00Z";
    export(end).fails_saying(&["damaged", "checksum"]).await;
    assert_eq!(export(end).prints().await, "");
    cluster.command(&["restore", "--check", "--from", "DIR/cuts"]).fails_saying(&["damaged"]).await;
    export(&times[1]).succeeds().await;

    fs::remove_file(&all[at - 1].0).unwrap();
    export(end).fails_saying(&["gap"]).await;
    cluster.command(&["history", "list/l", "--from", "DIR/cuts"]).fails_saying(&["gap"]).await;
}

#[tokio::test]
async fn the_time_of_a_deleted_cut_is_refused_though_the_next_that_stays_begins_another_chain() {
    let cluster = cluster(&["--nodes", "1"]).await;
    let (mut first, client) = (follow(&cluster, &[]), cluster.client(0, "ann").await);
    let kept = next_cut(&cluster).await;
    let layers_kept = layers(&cluster).len();
    append(&client, "l", 1).await;
    let deleted = next_cut(&cluster).await;
    first.kill().await.unwrap();
    let mut second = follow(&cluster, &[]);
    next_cut(&cluster).await;
    second.kill().await.unwrap();
    let since_kept = || cluster.command(&["history", "list/l", "--from", "DIR/cuts", "--since", &kept]);
    assert_eq!(since_kept().succeeds().await.lines().count(), 2);

    // As pruning leaves the folder beside a pinned cut.
    let all = layers(&cluster);
    let second_base = all.iter().rposition(|(_, it)| it["after"].is_null()).unwrap();
    for (path, _) in &all[layers_kept..second_base] {
        fs::remove_file(path).unwrap();
    }
    let export = |at: &str| cluster.command(&["export", "--from", "DIR/cuts", "--kind", "list", "--at", at]);
    export(&deleted).fails_saying(&["gap"]).await;
    since_kept().fails_saying(&["gap"]).await;
    export(&kept).succeeds().await;
}

#[tokio::test]
async fn a_follower_that_is_started_again_takes_the_folder_over_and_deletes_what_is_too_old() {
    let cluster = cluster(&["--nodes", "1"]).await;
    let mut first = follow(&cluster, &[]);
    next_cut(&cluster).await;
    let oldest = time_of(&layers(&cluster)[0].0);
    let mut second = follow(&cluster, &["--keep", "2s"]);
    until("the first to give way", async || first.try_wait().unwrap().is_some()).await;
    cluster.until_logged("follower", "has taken the folder over").await;
    append(&cluster.client(0, "ann").await, "l", 7).await;
    let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis().to_string();
    until("all from before to go", async || {
        let mut files =
            fs::read_dir(cluster.dir().join("cuts")).unwrap().map(|it| time_of(&it.unwrap().path()));
        files.all(|time| time != oldest && time > now_ms)
    })
    .await;
    second.kill().await.unwrap();
    let kept =
        lines(cluster.command(&["export", "--from", "DIR/cuts", "--kind", "list", "--prefix", "l"])).await;
    assert_eq!(kept[0]["value"]["entries"], json!([7]));

    let other = crate::cluster(&["--nodes", "1"]).await;
    let cuts = cluster.dir().join("cuts");
    let theirs = other.command(&["backup", "--cluster", "DIR", "--follow", "--to", cuts.to_str().unwrap()]);
    theirs.fails_saying(&["another world"]).await;
}

/// Those that have this text, in a key or in a value.
fn files_with(cluster: &Cluster, text: &str) -> Vec<PathBuf> {
    let files = fs::read_dir(cluster.dir().join("cuts")).unwrap().map(|it| it.unwrap().path());
    files.filter(|file| text_of(file).contains(text)).collect()
}

#[tokio::test]
async fn an_erased_account_leaves_the_folder_by_folding_and_no_late_checkpoint_brings_its_name_back() {
    let cluster = Cluster::new(env!("CARGO_BIN_EXE_shop"));
    cluster.up(&["--nodes", "1", "--cells-per-node", "1", "--", "--checkpoint-after", "1MiB"]).await;
    let (annabel, robert) = (cluster.client(0, "annabel").await, cluster.client(0, "robert").await);
    call::<Value>(&annabel, "note", json!({"text": "her secret"})).await;
    let _follower = follow(&cluster, &["--keep", "4s"]);
    next_cut(&cluster).await;
    assert!(!files_with(&cluster, "her secret").is_empty());
    let op = Client::open(cluster.options(0, "dev-operator:op")).await.unwrap();
    call::<()>(&op, "erase", json!({"account": "annabel"})).await;
    crate::shop::end_erasure(&op, "annabel").await;
    op.log_out().await.unwrap();
    next_cut(&cluster).await;
    let is_gone = || ["annabel", "her secret"].iter().all(|text| files_with(&cluster, text).is_empty());
    until("her to be gone from every file", async || is_gone()).await;

    let checkpoints = async || sample(&metrics(&cluster, 0).await, "checkpoints_total");
    assert_eq!(checkpoints().await, Some(0.0));
    for n in 0..30 {
        call::<Value>(&robert, "note", json!({"text": n.to_string().repeat(50_000)})).await;
    }
    until("a checkpoint", async || checkpoints().await > Some(0.0)).await;
    for _ in 0..2 {
        next_cut(&cluster).await;
        assert!(is_gone(), "{:?}", files_with(&cluster, "annabel"));
    }
    let log = fs::read_to_string(cluster.log("follower")).unwrap();
    assert!(log.contains("folded a new base") && log.matches("stored the base").count() == 1, "{log}");
}

#[tokio::test]
async fn a_chain_that_is_found_damaged_when_it_is_folded_is_followed_by_a_new_base() {
    let cluster = cluster(&["--nodes", "1"]).await;
    append(&cluster.client(0, "ann").await, "l", 7).await;
    let _follower = follow(&cluster, &["--keep", "16s"]);
    until("a new base", async || {
        let log = fs::read_to_string(cluster.log("follower")).unwrap();
        // Whichever the next fold will read.
        let base = layers(&cluster).into_iter().rfind(|(_, it)| it["after"].is_null());
        if let Some((path, manifest)) =
            base.filter(|_| !fs::read_to_string(cluster.log("follower")).unwrap().contains("cannot fold"))
        {
            let part = format!("{}.objects", manifest["parts"][0]["cell"]);
            fs::write(path.to_str().unwrap().replace("backup.json", &part), "damage").unwrap();
        }
        log.split_once("cannot fold old cuts").is_some_and(|(_, later)| later.contains("stored the base"))
    })
    .await;
    let kept =
        lines(cluster.command(&["export", "--from", "DIR/cuts", "--kind", "list", "--prefix", "l"])).await;
    assert_eq!(kept[0]["value"]["entries"], json!([7]));
}

#[tokio::test]
async fn a_backup_is_read_with_no_cluster_through_the_upgrades_of_the_build_that_reads_it() {
    let cluster = Cluster::new(ARCHIVE);
    cluster.up_command(&["--nodes", "1"]).env("ARCHIVE_BUILD", Some("first")).succeeds().await;
    let client = Client::open(cluster.options(0, "dev-operator:ann")).await.unwrap();
    for hero in ["ann", "bob"] {
        call::<()>(&client, "enlist", json!({"hero": hero, "value": {"gold": 3, "sword": {"edge": 1}}}))
            .await;
    }
    let backup = back_up(&cluster, &[]).await;
    cluster.down().await;

    let read = |words: &[&str]| cluster.command(words).args(&["--from", &backup]);
    let upgraded = json!({"pennies": 300, "sword": {"edge": 1, "rune": 0}, "title": ""});
    let heroes = lines(read(&["export", "--kind", "hero"])).await;
    assert_eq!(
        heroes,
        ["hero/ann", "hero/bob"].map(|key| json!({"key": key, "version": 2, "value": upgraded}))
    );
    let stored = lines(read(&["export", "--kind", "hero", "--raw"])).await;
    assert_eq!((&stored[0]["version"], &stored[0]["value"]["gold"]), (&json!(1), &json!(3)));
    assert!(read(&["inspect", "hero/bob"]).succeeds().await.contains(r#""pennies": 300"#));
    read(&["inspect", "hero/eve"]).fails_saying(&["no such object"]).await;
    assert_eq!(read(&["list", "--kind", "hero", "--after", "hero/ann"]).succeeds().await, "hero/bob\n");
    read(&["export", "--at", "2001-01-01T00:00:00Z"]).fails_saying(&["nothing that early"]).await;
    read(&["export", "--cluster", "DIR"]).fails_saying(&["cannot be used with"]).await;
    cluster.command(&["export", "--from", "DIR/nowhere"]).fails_saying(&["no backup"]).await;
    Program::new([crate::TESTBED, "export", "--from", &backup])
        .fails_saying(&["another game", "--raw"])
        .await;
}

#[tokio::test]
async fn a_token_that_can_only_read_reads_a_live_world_and_gives_no_orders() {
    let cluster = Cluster::new(crate::TESTBED);
    let files = ["stranger", "read"].map(|name| {
        let path = cluster.dir().join(format!("{name}.token"));
        fs::write(&path, format!("{name}-0123456789abcdef0123456789abcdef\n")).unwrap();
        path.display().to_string()
    });
    let flags = ["--nodes", "1", "--secure", "--", "--read-token-file", &files[1]];
    cluster.up(&flags).await;
    append(&cluster.client(0, "ann").await, "l", 7).await;
    let run = |words: &[&str]| cluster.command(words).args(&["--admin-token-file", &files[1]]);
    let lists = lines(run(&["export", "--cluster", "DIR", "--kind", "list", "--prefix", "l"])).await;
    assert_eq!(lists[0]["value"]["entries"], json!([7]));
    assert_eq!(
        run(&["list", "--cluster", "DIR", "--kind", "list", "--after", "list/k"]).succeeds().await,
        "list/l\n"
    );
    assert!(run(&["inspect", "list/l", "--cluster", "DIR"]).succeeds().await.contains('7'));
    run(&["backup", "--cluster", "DIR", "--to", "DIR/backup"]).fails_saying(&["can only read"]).await;
    run(&["recover", "--cluster", "DIR", "--accept-data-loss"]).fails_saying(&["can only read"]).await;
    let stranger = cluster.command(&["export", "--cluster", "DIR", "--admin-token-file", &files[0]]);
    stranger.fails_saying(&["needs a line"]).await;
}
