//! Where a backup is, as an operator says it.

use anyhow::Context;
use tokio::runtime::Builder;
use unzoned_backup::{Bucket, Place};
use unzoned_node::Storage;

/// The flags that go with `s3://`.
#[derive(clap::Args)]
pub(in crate::cli) struct S3 {
    /// For s3://: the store's address. Its credentials are in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY
    #[arg(long, env = "AWS_ENDPOINT_URL", value_name = "URL")]
    s3_endpoint: Option<String>,
    /// For s3://: the bucket's region
    #[arg(long, env = "AWS_REGION", default_value = "us-east-1", value_name = "NAME")]
    s3_region: String,
}

impl S3 {
    /// `text` is a folder's path, or `s3://BUCKET/FOLDER`.
    pub fn place(&self, text: &str) -> anyhow::Result<Place> {
        let Some((scheme, rest)) = text.split_once("://") else {
            anyhow::ensure!(
                !text.get(..3).is_some_and(|it| it.eq_ignore_ascii_case("s3:")),
                "{text:?} is no bucket's address: write s3://BUCKET/FOLDER, or ./{text} for a folder of that name"
            );
            return Ok(Place::Disk(
                std::path::absolute(text).with_context(|| format!("{text:?} is no folder"))?,
            ));
        };
        anyhow::ensure!(
            scheme.eq_ignore_ascii_case("s3"),
            "a backup is in a folder or at s3://, and not at {scheme}://"
        );
        let (name, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        // A secret that was kept in a file often has that file's line end.
        let variable =
            |name| std::env::var(name).ok().map(|it| it.trim().to_owned()).filter(|it| !it.is_empty());
        let (key_id, secret) = variable("AWS_ACCESS_KEY_ID").zip(variable("AWS_SECRET_ACCESS_KEY")).with_context(|| {
            format!("{text} needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. None are looked for elsewhere")
        })?;
        let endpoint = self.s3_endpoint.clone();
        Ok(Place::Bucket(Bucket {
            endpoint: endpoint
                .with_context(|| format!("{text} needs its store's address: pass --s3-endpoint"))?,
            region: self.s3_region.clone(),
            name: name.into(),
            prefix: prefix.trim_end_matches('/').into(),
            key_id,
            secret,
            session_token: variable("AWS_SESSION_TOKEN"),
        }))
    }
}

/// A bucket's connections last only as long as their runtime, so each has a folder of its own.
pub(super) fn within<T>(
    place: &Place,
    work: impl AsyncFnOnce(Storage) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    Builder::new_current_thread().enable_all().build()?.block_on(work(Storage::open(place)?))
}

/// Whether the nodes get at the place themselves.
pub(super) fn is_shared(place: &Place, flag: bool) -> bool {
    flag || matches!(place, Place::Bucket(_))
}
