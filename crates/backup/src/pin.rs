//! How a restore keeps a follower from deleting the layers that it reads.
//!
//! A *pin* is an empty file. Its name has the first and the last moment that it covers, and the folder's last when it was made,
//! by which a follower tells its age. A restore that is killed leaves its pin, so that it can be run again.

use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;

use crate::name::Number;
use crate::prune::discard;
use crate::{Archive, Folder, Timeline};

const PREFIX: &str = "restoring-";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pin {
    pub(crate) span: RangeInclusive<Number>,
    pub(crate) made_after: Number,
    /// Random.
    id: u64,
}

impl Pin {
    pub const RENEW_EVERY: Duration = Duration::from_secs(60);
    /// The least time for which a pin counts.
    pub(crate) const LASTS: Duration = Duration::from_secs(600);

    /// For the layers by which the archive is read at present. `None` for a plain backup, which nothing deletes.
    /// It counts once it has been [renewed](Pin::renew), and if the archive [is still there](Archive::confirm) after that.
    pub fn of(archive: &Archive<impl Folder>, id: u64) -> Option<Pin> {
        archive.span().map(|span| Pin { span, made_after: Number::default(), id })
    }

    pub fn covers(&self, archive: &Archive<impl Folder>) -> bool {
        archive.span().is_none_or(|span| self.span.start() <= span.start())
    }

    pub async fn renew(&mut self, folder: &impl Folder) -> Result<()> {
        let last = Timeline::read(folder).await?.names.last().map_or(*self.span.end(), |it| it.number);
        if last != self.made_after {
            let next = Pin { made_after: last, ..self.clone() };
            folder.publish(&next.file(), Bytes::new()).await.context("cannot write there")?;
            std::mem::replace(self, next).release(folder).await;
        }
        Ok(())
    }

    pub async fn release(self, folder: &impl Folder) {
        discard(folder, [self.file()]).await;
    }

    pub(crate) fn file(&self) -> String {
        format!("{PREFIX}{}-{}-{}-{:x}", self.span.start(), self.span.end(), self.made_after, self.id)
    }

    pub(crate) fn named(file: &str) -> Option<Pin> {
        let [first, last, made_after, id] = Vec::from_iter(file.strip_prefix(PREFIX)?.split('-'))[..] else {
            return None;
        };
        let (span, id) = (Number::parse(first)?..=Number::parse(last)?, u64::from_str_radix(id, 16).ok()?);
        Some(Pin { span, made_after: Number::parse(made_after)?, id })
    }
}
