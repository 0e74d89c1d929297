//! Backups that the nodes write and read themselves: in a shared folder, and in a bucket of a real MinIO.

use std::fs;

use serde_json::json;
use tempfile::TempDir;
use unzoned_e2e::{Cluster, Program, Running, Subnet, until, within};

use crate::{TESTBED, append, call, cluster, entries};

const KEY_ID: &str = "tests";
const SECRET: &str = "only-for-tests";
const URL: &str = "s3://backups/world one/monday";

/// A server on loopback, with an empty bucket.
struct Minio {
    endpoint: String,
    _process: Running,
    _subnet: Subnet,
    folder: TempDir,
}

impl Minio {
    async fn start() -> Minio {
        let folder = tempfile::tempdir().unwrap();
        let [data, certs] = ["data", "certs"].map(|name| folder.path().join(name).display().to_string());
        fs::create_dir_all(format!("{data}/backups")).unwrap();
        let subnet = Subnet::any().unwrap();
        let address = format!("{}:9000", subnet.address(1));
        let settings = [
            ("MINIO_ROOT_USER", KEY_ID),
            ("MINIO_ROOT_PASSWORD", SECRET),
            ("MINIO_BROWSER", "off"),
            ("MINIO_UPDATE", "off"),
            ("MINIO_CALLHOME_ENABLE", "off"),
        ];
        let server =
            Program::new(["minio", "server", "--quiet", "--certs-dir", &certs, "--address", &address, &data]);
        let server = settings.into_iter().fold(server, |server, (name, value)| server.env(name, Some(value)));
        let (process, endpoint) = (server.start(&folder.path().join("log")), format!("http://{address}"));
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        until("MinIO to serve", async || {
            http.get(format!("{endpoint}/minio/health/cluster"))
                .send()
                .await
                .is_ok_and(|it| it.status().is_success())
        })
        .await;
        Minio { endpoint, _process: process, _subnet: subnet, folder }
    }

    /// `path` is below the bucket.
    async fn put(&self, path: &str, body: &str) {
        let (user, url) = (format!("{KEY_ID}:{SECRET}"), format!("{}/backups{path}", self.endpoint));
        let signed = [
            "--aws-sigv4",
            "aws:amz:us-east-1:s3",
            "--user",
            &user,
            "-H",
            "x-amz-content-sha256: UNSIGNED-PAYLOAD",
        ];
        let curl =
            Program::new(["curl", "--fail-with-body", "--noproxy", "*", "-X", "PUT", "-d", body, &url]);
        curl.args(&signed).succeeds().await;
    }

    fn admit(&self, program: Program) -> Program {
        let program =
            program.env("AWS_ACCESS_KEY_ID", Some(KEY_ID)).env("AWS_SECRET_ACCESS_KEY", Some(SECRET));
        let program = program
            .env("AWS_SESSION_TOKEN", None)
            .env("AWS_REGION", None)
            .env("NO_PROXY", Some("127.0.0.0/8"));
        program.env("AWS_ENDPOINT_URL", Some(&self.endpoint))
    }
}

/// A list, and this many blobs of half a MiB.
async fn fill(cluster: &Cluster, blobs: usize) {
    let client = cluster.client(0, 1).await;
    append(&client, "l", 7).await;
    for blob in 0..blobs {
        call::<serde_json::Value>(&client, "fill", json!({"blob": blob, "bytes": 512 << 10})).await;
    }
}

async fn assert_restored(cluster: &Cluster, blobs: usize) {
    assert_eq!(entries(&cluster.client(0, 1).await, "l").await, [7]);
    let keys = cluster.command(&["list", "--cluster", "DIR", "--kind", "blob"]).succeeds().await;
    assert_eq!(keys.lines().count(), blobs);
}

#[tokio::test]
async fn a_backup_in_a_bucket_is_restored_on_other_nodes() {
    let (minio, old, new) = (Minio::start().await, Cluster::new(TESTBED), Cluster::new(TESTBED));
    old.up(&["--nodes", "1", "--cells-per-node", "1", "--", "--checkpoint-after", "4MiB"]).await;
    // Its one part is uploaded in three pieces, and read in two stretches.
    fill(&old, 70).await;
    let back_up = || minio.admit(old.command(&["backup", "--cluster", "DIR", "--to", URL]));
    back_up().succeeds().await;
    back_up().fails_saying(&["not empty"]).await;
    minio.admit(old.command(&["restore", "--check", "--from", &format!("{URL}/")])).succeeds().await;
    assert!(!fs::read_to_string(old.log("n1")).unwrap().contains(SECRET));

    minio
        .admit(new.up_command(&["--nodes", "3", "--cells-per-node", "1", "--restore", URL]))
        .succeeds()
        .await;
    assert_restored(&new, 70).await;
}

#[tokio::test]
async fn a_world_is_followed_into_a_bucket_which_is_folded_pruned_searched_and_restored() {
    let (minio, old, new) = (Minio::start().await, cluster(&[]).await, Cluster::new(TESTBED));
    let run = |words: &[&str]| minio.admit(old.command(words));
    let follow = ["backup", "--cluster", "DIR", "--to", URL, "--follow", "--every-s", "1", "--keep", "6s"];
    let mut follower = run(&follow).start(&old.log("follower"));
    old.until_logged("follower", "stored the base").await;
    let log = || fs::read_to_string(old.log("follower")).unwrap();
    let first = log().split_once("the base of ").unwrap().1.split_once(": ").unwrap().0.to_owned();
    fill(&old, 20).await;
    old.kill(2).await;
    append(&old.client(0, 1).await, "m", 8).await;
    until("the last entry to be stored, and the first base to go", async || {
        run(&["inspect", "list/m", "--from", URL]).prints().await.contains("entries")
            && run(&["inspect", "$world", "--from", URL, "--at", &first]).prints().await.is_empty()
    })
    .await;
    follower.kill().await.unwrap();
    run(&["inspect", "$world", "--from", URL, "--at", &first]).fails_saying(&["nothing that early"]).await;
    assert!(log().contains("folded a new base"), "{}", log());
    assert!(run(&["history", "list/m", "--from", URL]).succeeds().await.contains("[8]"));
    minio.admit(new.up_command(&["--nodes", "1", "--restore", URL])).succeeds().await;
    assert_restored(&new, 20).await;
}

#[tokio::test]
async fn old_cuts_leave_a_bucket_that_keeps_versions_and_a_folders_marker_is_no_file() {
    let (minio, cluster) = (Minio::start().await, cluster(&["--nodes", "1"]).await);
    minio
        .put("?versioning=", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
        .await;
    minio.put("/cuts/", "").await;
    let follow = ["backup", "--cluster", "DIR", "--to", "s3://backups/cuts", "--follow", "--every-s", "1"];
    let _follower =
        minio.admit(cluster.command(&follow)).args(&["--keep", "2s"]).start(&cluster.log("follower"));
    // MinIO has a folder for each file of which any version is left.
    let stored = || {
        let files =
            fs::read_dir(minio.folder.path().join("data/backups/cuts")).into_iter().flatten().flatten();
        Vec::from_iter(files.map(|it| it.path()).filter(|it| !it.to_string_lossy().contains("following-")))
    };
    cluster.until_logged("follower", "stored the cut").await;
    let first = stored();
    assert!(!first.is_empty());
    until("every version of the first files to go", async || !first.iter().any(|it| it.exists())).await;
}

#[tokio::test]
async fn a_backup_goes_to_its_endpoint_whatever_proxy_the_environment_names() {
    let (minio, cluster) = (Minio::start().await, Cluster::new(TESTBED));
    let proxy = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", proxy.local_addr().unwrap());
    let proxied = |it: Program| it.env("HTTP_PROXY", Some(&url)).env("NO_PROXY", None).env("no_proxy", None);
    proxied(cluster.up_command(&["--nodes", "1"])).succeeds().await;
    let back_up = proxied(minio.admit(cluster.command(&["backup", "--cluster", "DIR", "--to", URL])));
    tokio::select! {
        _ = back_up.succeeds() => {}
        _ = proxy.accept() => panic!("the proxy was called"),
    }
}

#[tokio::test]
async fn each_mistake_with_a_bucket_is_named() {
    let (minio, cluster) = (Minio::start().await, cluster(&["--nodes", "1"]).await);
    let back_up = |url| minio.admit(cluster.command(&["backup", "--cluster", "DIR", "--to", url]));
    let check = || minio.admit(cluster.command(&["restore", "--check", "--from", URL]));
    for (name, value) in
        [("AWS_ACCESS_KEY_ID", None), ("AWS_SECRET_ACCESS_KEY", None), ("AWS_SECRET_ACCESS_KEY", Some(""))]
    {
        for command in [back_up(URL), check()] {
            command.env(name, value).fails_saying(&["needs credentials", name]).await;
        }
    }
    back_up(URL).env("AWS_SECRET_ACCESS_KEY", Some("wrong")).fails_saying(&["SignatureDoesNotMatch"]).await;
    back_up(URL).env("AWS_ACCESS_KEY_ID", Some("two\nlines")).fails_saying(&["line end"]).await;
    back_up(URL)
        .env("AWS_ENDPOINT_URL", minio.endpoint.strip_prefix("http://"))
        .fails_saying(&["no endpoint"])
        .await;
    back_up("s3://other/monday").fails_saying(&["NoSuchBucket"]).await;
    back_up("s3://").fails_saying(&["no bucket's name"]).await;
    back_up("s3:/backups/monday").fails_saying(&["no bucket's address"]).await;
    check().fails_saying(&["it has no backup.json"]).await;

    back_up(URL).env("AWS_SECRET_ACCESS_KEY", Some(&format!("{SECRET}\r\n"))).succeeds().await;
}

#[tokio::test]
async fn a_shared_backup_outlives_a_node_that_is_killed_while_it_writes() {
    let old = cluster(&["--", "--checkpoint-after", "1MiB"]).await;
    fill(&old, 24).await;
    let backup =
        old.command(&["backup", "--cluster", "DIR", "--to", "DIR/backup", "--shared", "--mib-per-s", "2"]);
    let mut backup = backup.start(&old.log("backup"));
    let folder = old.dir().join("backup");
    until("the nodes to write", async || folder.join("1.objects").exists()).await;
    append(&old.client(0, 1).await, "l", 8).await;
    old.kill(1).await;
    assert!(within("the backup", backup.wait()).await.unwrap().success());
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 6 + 1, "a part for each cell, and the manifest");

    assert_restored(&cluster(&["--nodes", "2", "--restore", folder.to_str().unwrap()]).await, 24).await;
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn a_folder_that_is_not_the_same_one_for_the_nodes_is_refused() {
    let cluster = cluster(&["--nodes", "1"]).await;
    // For each process, this path is in its own working folder.
    let script = "mkdir \"$1/mine\" && cd \"$1/mine\" && \"$0\" backup --cluster \"$1\" --to /proc/self/cwd/monday --shared";
    let backup = Program::new(["sh", "-c", script, TESTBED, cluster.dir().to_str().unwrap()]);
    backup.fails_saying(&["n1 cannot copy", "does not see the backup"]).await;
    assert_eq!(fs::read_dir(cluster.dir().join("mine/monday")).unwrap().count(), 0);
}

#[tokio::test]
async fn nodes_that_find_a_shared_backup_damaged_load_none_of_it() {
    let (old, new) = (cluster(&["--nodes", "1"]).await, Cluster::new(TESTBED));
    fill(&old, 2).await;
    let [damaged, whole] = ["damaged", "whole"].map(|name| old.dir().join(name).display().to_string());
    for folder in [&damaged, &whole] {
        old.command(&["backup", "--cluster", "DIR", "--to", folder]).succeeds().await;
    }
    fs::write(format!("{damaged}/1.objects"), "").unwrap();

    let mut up = new.up_command(&["--nodes", "1", "--", "--await-restore"]).start(&new.log("up"));
    let status = || new.command(&["status", "--cluster", "DIR", "--json"]).prints();
    until("the cluster to wait", async || status().await.contains("`restore` to fill the world")).await;
    let restore = |from| new.command(&["restore", "--cluster", "DIR", "--shared", "--from", from]);
    restore(&damaged).fails_saying(&["refused", "1.objects is cut short"]).await;
    restore(&whole).succeeds().await;
    assert!(within("`cluster up`", up.wait()).await.unwrap().success());
    assert_restored(&new, 2).await;
}
