//! Deletes a bucket's file for good. Where versions are kept, a plain deletion would only hide it, with any erased account in it.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use object_store::aws::AmazonS3;
use object_store::client::{HttpClient, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse};
use object_store::path::Path;
use object_store::signer::{SignedUrlOptions, Signer};
use object_store::{Error, ObjectStoreExt};
use reqwest_of_object_store::Method;

const SIGNATURE_LASTS: Duration = Duration::from_secs(900);
/// A file has a further version for each time that its upload was sent again.
const MAX_VERSIONS: usize = 32;
/// That of a file from a time when the bucket kept none.
const NO_VERSION: &str = "null";
const RETRIES: u32 = 5;
const FIRST_RETRY_AFTER: Duration = Duration::from_millis(100);

pub struct Eraser {
    store: AmazonS3,
    prefix: Path,
    /// The library has no call that deletes a version, but it signs one.
    client: HttpClient,
    /// Once that is known, no file is hidden first: after a kill, nobody would see it again.
    keeps_versions: AtomicBool,
}

impl Eraser {
    pub fn new(store: AmazonS3, prefix: Path, client: HttpClient) -> Eraser {
        Eraser { store, prefix, client, keeps_versions: false.into() }
    }

    pub async fn erase(&self, name: &str) -> io::Result<()> {
        let path = Path::from_iter(self.prefix.parts().chain(Path::from(name).parts()));
        let may_hide = !unzoned_backup::is_of_a_layer(name);
        if !may_hide
            && !self.keeps_versions.load(Relaxed)
            && self.version_of(&path).await?.is_some_and(|it| it != NO_VERSION)
        {
            self.keeps_versions.store(true, Relaxed);
        }
        if !self.keeps_versions.load(Relaxed) {
            let Some(marker) = self.delete(&path, None).await? else { return Ok(()) };
            self.keeps_versions.store(true, Relaxed);
            self.delete(&path, Some(&marker)).await?;
        }
        for _ in 0..MAX_VERSIONS {
            let Some(version) = self.version_of(&path).await? else { return Ok(()) };
            if let Err(error) = self.delete(&path, Some(&version)).await {
                // A plain backup needs no more than that its spare files are out of sight. A cut's must be found again.
                if may_hide && error.kind() == io::ErrorKind::PermissionDenied {
                    _ = self.delete(&path, None).await;
                }
                return Err(error);
            }
        }
        Err(io::Error::other("the bucket keeps versions of it that it does not delete"))
    }

    /// `None` if there is no such file.
    async fn version_of(&self, path: &Path) -> io::Result<Option<String>> {
        match self.store.head(path).await {
            Err(Error::NotFound { .. }) => Ok(None),
            file => Ok(Some(file?.version.unwrap_or(NO_VERSION.into()))),
        }
    }

    /// Returns the version of the marker that now hides the file, if there is one.
    async fn delete(&self, path: &Path, version: Option<&str>) -> io::Result<Option<String>> {
        let options = SignedUrlOptions::default().with_query(version.map(|it| ("versionId", it)));
        let url = self.store.signed_url_opts(Method::DELETE, path, SIGNATURE_LASTS, &options).await?;
        let answer = self.send(url.as_str()).await?;
        let (status, header) = (answer.status(), |name| answer.headers().get(name)?.to_str().ok());
        if status.is_success() || status.as_u16() == 404 {
            let is_hidden = header("x-amz-delete-marker") == Some("true");
            return Ok(header("x-amz-version-id").filter(|_| is_hidden).map(String::from));
        }
        Err(match version.filter(|_| matches!(status.as_u16(), 400 | 403 | 405)) {
            Some(_) => io::Error::new(
                io::ErrorKind::PermissionDenied,
                format!(
                    "the bucket keeps versions, and answers {status} to deleting one. Allow s3:DeleteObjectVersion, \
                     and use a bucket without a lock on its objects"
                ),
            ),
            None => io::Error::other(format!("the bucket answers {status}")),
        })
    }

    async fn send(&self, url: &str) -> io::Result<HttpResponse> {
        let mut retries = 0;
        loop {
            let mut request = HttpRequest::new(HttpRequestBody::empty());
            *request.method_mut() = Method::DELETE;
            *request.uri_mut() = url.parse().map_err(io::Error::other)?;
            let answer = self.client.execute(request).await;
            let may_pass = match &answer {
                Ok(answer) => answer.status().is_server_error() || answer.status().as_u16() == 429,
                Err(error) => error.kind() != HttpErrorKind::Timeout,
            };
            if !may_pass || retries == RETRIES {
                return answer.map_err(io::Error::other);
            }
            tokio::time::sleep(FIRST_RETRY_AFTER * (1 << retries)).await;
            retries += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use axum::http::{Method, StatusCode, Uri};
    use unzoned_backup::Bucket;

    use super::*;

    /// Whether the file is hidden by a try to erase it, in a bucket that refuses to delete versions.
    async fn is_hidden_by_a_refusal(file: &str) -> bool {
        let (port, is_hidden) =
            (tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::new(AtomicBool::new(false)));
        let (endpoint, hidden) = (format!("http://{}", port.local_addr().unwrap()), is_hidden.clone());
        let answer = move |method: Method, uri: Uri| {
            let is_of_a_version = uri.query().is_some_and(|it| it.contains("versionId"));
            hidden.fetch_or(method == Method::DELETE && !is_of_a_version, Relaxed);
            let status = if is_of_a_version { StatusCode::FORBIDDEN } else { StatusCode::OK };
            std::future::ready((status, [("x-amz-version-id", "1"), ("x-amz-delete-marker", "true")], "file"))
        };
        tokio::spawn(axum::serve(port, axum::Router::new().fallback(answer)).into_future());
        let [region, name, prefix, key_id, secret] = ["word"; 5].map(String::from);
        let bucket = Bucket { endpoint, region, name, prefix, key_id, secret, session_token: None };
        let refusal = super::super::bucket::open(&bucket).unwrap().1.erase(file).await.unwrap_err();
        assert_eq!(refusal.kind(), io::ErrorKind::PermissionDenied, "{refusal}");
        is_hidden.load(Relaxed)
    }

    #[tokio::test]
    async fn a_file_of_a_cut_that_cannot_be_deleted_stays_in_sight() {
        assert!(!is_hidden_by_a_refusal("20-cut-0.objects").await);
        assert!(is_hidden_by_a_refusal("0.objects").await);
    }
}
