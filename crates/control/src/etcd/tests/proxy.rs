//! Stands between a node and etcd, and refuses calls for etcd's status.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

/// Answers the first `count` of them with this HTTP status. Returns the URL that a node should call.
pub async fn refusing_status(etcd_url: &str, status: u16, count: usize) -> String {
    let port = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, left) = (format!("http://{}", port.local_addr().unwrap()), Arc::new(AtomicUsize::new(count)));
    let etcd = etcd_url.trim_start_matches("http://").to_owned();
    tokio::spawn(async move {
        while let Ok((node, _)) = port.accept().await {
            tokio::spawn(relay(node, etcd.clone(), status, left.clone()));
        }
    });
    url
}

async fn relay(
    mut node: TcpStream,
    etcd: String,
    status: u16,
    left: Arc<AtomicUsize>,
) -> std::io::Result<()> {
    let (mut etcd, mut request, mut reply) = (TcpStream::connect(etcd).await?, [0; 4096], [0; 4096]);
    loop {
        tokio::select! {
            count = node.read(&mut request) => {
                let request = &request[..count?];
                let is_refused = request.starts_with(b"POST /v3/maintenance/status ")
                    && left.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1)).is_ok();
                if is_refused {
                    let refusal = format!("HTTP/1.1 {status} No\r\ncontent-length: 0\r\nconnection: close\r\n\r\n");
                    node.write_all(refusal.as_bytes()).await?;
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
