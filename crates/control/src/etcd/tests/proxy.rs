//! Stands between a node and etcd, and refuses or ignores some calls.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

struct Rule {
    /// How a request that is to be refused begins.
    request: String,
    refusal: String,
    left: AtomicUsize,
}

/// Answers the first `count` calls of the method with this HTTP status and text. Returns the URL that a node should call.
pub async fn refusing(method: &str, etcd_url: &str, status: u16, text: &str, count: usize) -> String {
    let refusal =
        format!("HTTP/1.1 {status} No\r\ncontent-length: {}\r\nconnection: close\r\n\r\n{text}", text.len());
    answering(method, etcd_url, refusal, count).await
}

/// Leaves every call of the method open and unanswered.
pub async fn ignoring(method: &str, etcd_url: &str) -> String {
    answering(method, etcd_url, String::new(), usize::MAX).await
}

async fn answering(method: &str, etcd_url: &str, refusal: String, count: usize) -> String {
    let port = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", port.local_addr().unwrap());
    let rule = Arc::new(Rule { request: format!("POST /v3/{method} "), refusal, left: count.into() });
    let etcd = etcd_url.trim_start_matches("http://").to_owned();
    tokio::spawn(async move {
        while let Ok((node, _)) = port.accept().await {
            tokio::spawn(relay(node, etcd.clone(), rule.clone()));
        }
    });
    url
}

async fn relay(mut node: TcpStream, etcd: String, rule: Arc<Rule>) -> std::io::Result<()> {
    let (mut etcd, mut request, mut reply) = (TcpStream::connect(etcd).await?, [0; 4096], [0; 4096]);
    loop {
        tokio::select! {
            count = node.read(&mut request) => {
                let request = &request[..count?];
                let is_refused = request.starts_with(rule.request.as_bytes())
                    && rule.left.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1)).is_ok();
                if is_refused {
                    node.write_all(rule.refusal.as_bytes()).await?;
                    return node.read_to_end(&mut Vec::new()).await.map(drop);
                } else if request.is_empty() {
                    return Ok(());
                }
                etcd.write_all(request).await?;
            }
            count = etcd.read(&mut reply) => match count? {
                0 => return Ok(()),
                count => node.write_all(&reply[..count]).await?,
            }
        }
    }
}
