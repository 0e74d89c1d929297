//! A backup's files in an S3-compatible store.

use std::borrow::Cow;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use object_store::aws::{AmazonS3Builder, AwsCredential};
use object_store::buffered::BufWriter;
use object_store::client::HttpConnector;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    Attribute, AttributeValue, ClientOptions, Error, GetOptions, ObjectStore, ObjectStoreExt, PutMode,
    RetryConfig, StaticCredentialProvider,
};
use reqwest::Url;
use tokio::io::AsyncWriteExt;
use unzoned_backup::Bucket;

use super::transfer::Connector;
use super::versions::Eraser;

/// An upload has at most 10,000 pieces, so this allows 156 GiB for a cell.
const PIECE_BYTES: usize = 16 << 20;
const PIECES_AT_ONCE: usize = 2;
/// Within a tool's patience, so that the operator hears the store's own words.
const RETRY_FOR: Duration = Duration::from_secs(20);
const MARK: Attribute = Attribute::Metadata(Cow::Borrowed("upload"));

/// It talks to the bucket's endpoint, and to nothing else. Without credentials of ours, the library would go and ask the
/// machine's metadata service for some, so there is no way to leave them out.
pub fn open(bucket: &Bucket) -> anyhow::Result<(Arc<dyn ObjectStore>, Eraser)> {
    let Bucket { endpoint, region, name, prefix, key_id, secret, session_token } = bucket.clone();
    // The library panics on what a header or an address cannot hold.
    let is_word = |text: &String| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_graphic());
    ensure!(
        [&key_id, &secret, &region].into_iter().chain(&session_token).all(is_word),
        "the credentials or the region are empty, or have a space or a line end in them"
    );
    let is_name =
        is_word(&name) && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
    ensure!(is_name, "{name:?} is no bucket's name: write s3://BUCKET/FOLDER");
    let url = Url::parse(&endpoint).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    let url = url.with_context(|| format!("{endpoint:?} is no endpoint: write https://HOST[:PORT]"))?;
    let prefix = Path::parse(&prefix).with_context(|| format!("{prefix:?} is no folder of a bucket"))?;

    // It fails if there is one already, which is as good.
    _ = Arc::unwrap_or_clone(crate::security::tls::provider()).install_default();
    let credentials = AwsCredential { key_id, secret_key: secret, token: session_token };
    let store = AmazonS3Builder::new()
        .with_credentials(Arc::new(StaticCredentialProvider::new(credentials)))
        .with_endpoint(url)
        .with_region(region)
        .with_bucket_name(name)
        .with_allow_http(true)
        .with_http_connector(Connector)
        .with_retry(RetryConfig { retry_timeout: RETRY_FOR, ..RetryConfig::default() });
    let (store, client) = (store.build()?, Connector.connect(&ClientOptions::new())?);
    Ok((Arc::new(PrefixStore::new(store.clone(), prefix.clone())), Eraser::new(store, prefix, client)))
}

/// See [`unzoned_backup::Folder::publish`].
pub async fn publish(store: &dyn ObjectStore, name: &str, bytes: Bytes) -> io::Result<()> {
    let path = Path::from(name);
    match store.put_opts(&path, bytes.clone().into(), PutMode::Create.into()).await {
        // A request whose answer was lost is sent again, and then meets its own file.
        Err(Error::AlreadyExists { .. }) if store.get(&path).await?.bytes().await? == bytes => Ok(()),
        Err(Error::AlreadyExists { .. }) => Err(io::ErrorKind::AlreadyExists.into()),
        // Some stores refuse the condition, as others ignore it. Claims keep writers apart there too.
        Err(error) if error.to_string().contains("501 Not Implemented") => {
            Ok(store.put(&path, bytes.into()).await.map(drop)?)
        }
        put => Ok(put.map(drop)?),
    }
}

pub struct Upload {
    /// `None` once it is being finished.
    writer: Option<Box<BufWriter>>,
    store: Arc<dyn ObjectStore>,
    path: Path,
    /// Random. It is stored with the file, and tells that from an earlier one of the same name.
    mark: AttributeValue,
}

impl Upload {
    pub fn new(store: Arc<dyn ObjectStore>, name: &str) -> Upload {
        let (path, mark) = (Path::from(name), AttributeValue::from(rand::random::<u64>().to_string()));
        let writer = BufWriter::with_capacity(store.clone(), path.clone(), PIECE_BYTES)
            .with_max_concurrency(PIECES_AT_ONCE)
            .with_attributes([(MARK, mark.clone())].into_iter().collect());
        Upload { writer: Some(Box::new(writer)), store, path, mark }
    }

    pub async fn append(&mut self, bytes: Bytes) -> io::Result<()> {
        Ok(self.writer.as_mut().expect("it is not finished").put(bytes).await?)
    }

    pub async fn finish(mut self) -> io::Result<()> {
        let finished = self.writer.take().expect("it is not finished").shutdown().await;
        // A completion whose answer was lost is sent again, and the store then no longer knows the upload.
        if finished.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
            && let Ok(file) = self.store.get_opts(&self.path, GetOptions::new().with_head(true)).await
            && file.attributes.get(&MARK) == Some(&self.mark)
        {
            return Ok(());
        }
        finished
    }
}

impl Drop for Upload {
    /// The store would keep the pieces, and charge for them.
    fn drop(&mut self) {
        if let Some(mut writer) = self.writer.take() {
            tokio::spawn(async move { writer.abort().await });
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
    use tokio::net::TcpSocket;

    use super::*;

    const FILE_MIB: usize = 15;

    fn upload_to(address: std::net::SocketAddr) -> Upload {
        let [region, name, prefix, key_id, secret] = ["word"; 5].map(String::from);
        let endpoint = format!("http://{address}");
        let store = open(&Bucket { endpoint, region, name, prefix, key_id, secret, session_token: None });
        Upload::new(store.unwrap().0, "0.objects")
    }

    /// To a store that takes three seconds for each MiB, and falls silent after so many.
    async fn upload(taken_mib: usize) -> io::Result<()> {
        // While this thread lives, the clock moves only when it is told to.
        let (keeps_it_alive, ended) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || ended.recv());
        let socket = TcpSocket::new_v4()?;
        socket.set_recv_buffer_size(128 << 10).and(socket.bind(([127, 0, 0, 1], 0).into()))?;
        let (mut upload, port) = (upload_to(socket.local_addr()?), socket.listen(1)?);
        tokio::spawn(async move {
            let _keeps_it_alive = keeps_it_alive;
            let (mut link, mut head) = (BufReader::new(port.accept().await?.0), String::new());
            while link.read_line(&mut head).await? > 2 {}
            for _ in 0..taken_mib {
                link.read_exact(&mut vec![0; 1 << 20]).await?;
                tokio::time::advance(Duration::from_secs(3)).await;
            }
            match taken_mib {
                FILE_MIB => {
                    link.write_all(b"HTTP/1.1 200 OK\r\nETag: 1\r\nContent-Length: 0\r\n\r\n").await?
                }
                _ => loop {
                    tokio::time::advance(Duration::from_secs(1)).await;
                },
            }
            link.read_u8().await
        });
        upload.append(vec![0; FILE_MIB << 20].into()).await?;
        upload.finish().await
    }

    /// In pieces, to a store that hangs up on the completion, and has forgotten the upload when that comes again. The
    /// file that it then has is this upload's if it `completes`, and else an earlier one's.
    async fn upload_unanswered(completes: bool) -> io::Result<()> {
        let port = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        let mut upload = upload_to(port.local_addr()?);
        tokio::spawn(async move {
            let (mut metadata, mut has_hung_up) = (String::new(), false);
            while let Ok((link, _)) = port.accept().await {
                let (mut link, mut head) = (BufReader::new(link), String::new());
                while link.read_line(&mut head).await? > 2 {}
                let length = head.lines().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
                link.read_exact(&mut vec![0; length.unwrap_or(0)]).await?;
                let (status, body) = if head.contains("?uploads") {
                    let lines = head.lines().filter(|it| it.starts_with("x-amz-meta-"));
                    metadata = lines.flat_map(|it| [it, if completes { "" } else { "0" }, "\r\n"]).collect();
                    (200, "<Result><UploadId>1</UploadId></Result>")
                } else if !head.starts_with("POST") {
                    (200, "")
                } else if std::mem::replace(&mut has_hung_up, true) {
                    (404, "<Error><Code>NoSuchUpload</Code></Error>")
                } else {
                    continue;
                };
                let headers =
                    format!("ETag: 1\r\nConnection: close\r\n{metadata}Content-Length: {}", body.len());
                link.write_all(format!("HTTP/1.1 {status} -\r\n{headers}\r\n\r\n{body}").as_bytes()).await?;
            }
            io::Result::Ok(())
        });
        upload.append(vec![0; PIECE_BYTES + 1].into()).await?;
        upload.finish().await
    }

    #[tokio::test]
    async fn an_upload_whose_completion_goes_unanswered_succeeds_only_if_the_stored_file_is_its_own() {
        upload_unanswered(true).await.unwrap();
        assert!(upload_unanswered(false).await.unwrap_err().to_string().contains("NoSuchUpload"));
    }

    #[tokio::test]
    async fn a_redirect_is_not_followed() {
        let port = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let elsewhere = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (upload, to) = (upload_to(port.local_addr().unwrap()), elsewhere.local_addr().unwrap());
        tokio::spawn(async move {
            while let Ok((link, _)) = port.accept().await {
                let (mut link, mut head) = (BufReader::new(link), String::new());
                while link.read_line(&mut head).await? > 2 {}
                let headers = format!("Location: http://{to}/\r\nConnection: close\r\nContent-Length: 0");
                link.write_all(format!("HTTP/1.1 303 -\r\n{headers}\r\n\r\n").as_bytes()).await?;
            }
            io::Result::Ok(())
        });
        tokio::select! {
            _ = elsewhere.accept() => panic!("it was followed"),
            ended = upload.finish() => assert!(ended.unwrap_err().to_string().contains("303")),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_takes_as_long_as_it_needs_while_the_store_takes_its_bytes() {
        upload(FILE_MIB).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_fails_if_the_store_falls_silent() {
        upload(2).await.unwrap_err();
    }
}
