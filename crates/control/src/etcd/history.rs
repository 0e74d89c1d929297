//! Keeps an etcd that nobody compacts from filling up.
//!
//! Nodes write milestones for as long as they commit, and by default etcd keeps every write until it is full. Compaction
//! takes the history of etcd's other users too, so it is left to the operator for as long as etcd is small.

use std::convert::Infallible;
use std::time::Duration;

use tracing::warn;

use super::client::Client;

pub(super) struct Limits {
    /// An etcd that uses no more than this is left alone.
    bytes: i64,
    /// History that is younger than this always stays.
    kept_for: Duration,
}

/// An eighth of etcd's default quota, and as long as Kubernetes keeps its own history.
pub(super) const LIMITS: Limits = Limits { bytes: 256 << 20, kept_for: Duration::from_secs(300) };

/// For one lease, since an etcd that was wiped counts its revisions afresh. A failure costs nothing: this user may not
/// be allowed to compact, or somebody else has done it already.
pub(super) async fn keep_short(client: &Client, limits: Limits) -> Infallible {
    let mut earlier = None;
    loop {
        if let Ok((bytes, revision)) = client.bytes_in_use().await
            && let Some(earlier) = earlier.replace(revision)
            && bytes > limits.bytes
            && client.compact(earlier).await.is_ok()
        {
            warn!(
                bytes,
                "compacted etcd's history. To choose how much it keeps, set its --auto-compaction-retention"
            );
        }
        tokio::time::sleep(limits.kept_for).await;
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::process::{Child, Command, Stdio};

    use super::*;

    struct Server(Child);

    impl Drop for Server {
        fn drop(&mut self) {
            drop(self.0.kill().and_then(|()| self.0.wait()));
        }
    }

    #[tokio::test]
    async fn an_etcd_that_nobody_compacts_takes_twice_its_quota_in_writes() {
        const QUOTA: usize = 16 << 20;
        const VALUE_BYTES: usize = 16 << 10;
        let dir = tempfile::tempdir().unwrap();
        let url = format!("http://{}", TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap());
        let mut etcd = Command::new("etcd");
        etcd.args(["--listen-client-urls", &url, "--advertise-client-urls", &url]);
        etcd.args(["--listen-peer-urls", "http://127.0.0.1:0", "--quota-backend-bytes", &QUOTA.to_string()]);
        etcd.arg("--data-dir").arg(dir.path()).stderr(Stdio::null());
        let _server = Server(etcd.spawn().expect("etcd is on the PATH"));
        let client = Client::new(&[url], None).unwrap();

        let limits = Limits { bytes: 1 << 20, kept_for: Duration::from_millis(50) };
        let write = async {
            for _ in 0..2 * QUOTA / VALUE_BYTES {
                // A real etcd has hours between these two sizes.
                while !client.bytes_in_use().await.is_ok_and(|(bytes, _)| bytes < QUOTA as i64 / 4) {
                    tokio::time::sleep(Duration::from_millis(20)).await;
                }
                client.put_if(&[], "key", &"x".repeat(VALUE_BYTES), None).await.unwrap();
            }
        };
        tokio::select! {
            written = tokio::time::timeout(Duration::from_secs(120), write) => written.expect("etcd stays large"),
            never = keep_short(&client, limits) => match never {},
        }
    }
}
