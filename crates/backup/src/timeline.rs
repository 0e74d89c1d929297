//! The moments that a folder holds. A plain backup has one. A folder that [follows](crate::follow) a world has *chains*.
//!
//! A chain is a *base*, which is a whole backup, and *cuts*, each with what has changed since the one before. All are
//! *layers*, as is a [fold](crate::fold), which stands for several. The names of a layer's files begin with its time and its
//! kind, so one listing finds them all.

use std::io::ErrorKind;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use unzoned_api::Key;

use crate::archive::{Layer, MANIFEST};
use crate::time::Time;
use crate::{Archive, Folder, Manifest};

/// A bucket takes tens of milliseconds for each read.
const LAYERS_AT_ONCE: usize = 32;

/// Names a layer of a chain, by when it began. Of the layers that have one moment, the last is the quickest to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Name {
    pub ms: u64,
    pub kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    Cut,
    /// It has what several cuts have changed.
    Fold,
    /// From the world, or folded from an earlier one and its cuts.
    Base,
}

impl Name {
    pub fn prefix(self) -> String {
        let kind = match self.kind {
            Kind::Cut => "cut",
            Kind::Fold => "fold",
            Kind::Base => "base",
        };
        format!("{}-{kind}-", self.ms)
    }

    /// With the rest of the file's name.
    pub fn of(file: &str) -> Option<(Name, &str)> {
        let ms = file.split_once('-')?.0.parse().ok()?;
        let names = [Kind::Cut, Kind::Fold, Kind::Base].map(|kind| Name { ms, kind });
        names.into_iter().find_map(|name| Some((name, file.strip_prefix(&name.prefix())?)))
    }

    pub async fn read(self, folder: &impl Folder) -> Result<Layer> {
        let prefix = self.prefix();
        let manifest = Manifest::read_in(folder, &prefix).await?;
        let is_as_named =
            manifest.origin.began_ms == self.ms && manifest.is_a_cut() == (self.kind != Kind::Base);
        ensure!(is_as_named, "it is damaged: {prefix}{MANIFEST} is of another cut");
        Ok(Layer { prefix, manifest })
    }
}

/// The finished layers among these files, in order.
pub(crate) fn layers_among(files: &[String]) -> Vec<Name> {
    let manifests = files.iter().filter_map(|file| Name::of(file)).filter(|(_, rest)| *rest == MANIFEST);
    let mut names = Vec::from_iter(manifests.map(|(name, _)| name));
    names.sort_unstable();
    names
}

/// What a folder held when it was listed.
pub struct Timeline<'a, F> {
    folder: &'a F,
    /// Empty for a plain backup.
    names: Vec<Name>,
}

impl<'a, F: Folder> Timeline<'a, F> {
    pub async fn read(folder: &'a F) -> Result<Timeline<'a, F>> {
        let files = match folder.size(MANIFEST).await {
            Err(error) if error.kind() == ErrorKind::NotFound => match folder.list(usize::MAX).await {
                Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
                listed => listed.context("cannot list what is there")?,
            },
            _ => Vec::new(),
        };
        Ok(Timeline { folder, names: layers_among(&files) })
    }

    /// The time of the cut or the base that has this [id](crate::Origin::id).
    pub async fn time_of(&self, id: u64) -> Result<Option<Time>> {
        let layers =
            stream::iter(self.names.iter().rev()).map(|name| name.read(self.folder)).buffered(LAYERS_AT_ONCE);
        let mut found =
            std::pin::pin!(layers.try_filter(|it| std::future::ready(it.manifest.origin.id == id)));
        Ok(found.try_next().await?.map(|it| it.manifest.taken()))
    }

    /// The layers that make up the last moment at or before `at`, the latest first. It reads none of their parts.
    pub(crate) async fn layers_at(&self, at: Option<Time>) -> Result<Vec<Layer>> {
        let is_in_time = |layer: &Layer| at.is_none_or(|at| layer.manifest.taken() <= at);
        if self.names.is_empty() {
            let layer = Layer { prefix: String::new(), manifest: Manifest::read(self.folder).await? };
            ensure!(
                is_in_time(&layer),
                "it has nothing that early: it was taken at {}",
                layer.manifest.taken()
            );
            return Ok(vec![layer]);
        }
        for &name in self.names.iter().rev().filter(|name| at.is_none_or(|at| name.ms <= at.0)) {
            let layer = name.read(self.folder).await?;
            if is_in_time(&layer) {
                self.check_next(name, at).await?;
                return self.down_to_the_base(layer).await;
            }
        }
        let first = self.names[0].read(self.folder).await?.manifest.taken();
        bail!("it has nothing that early: its first cut is of {first}")
    }

    /// Refuses a time for which the chain once had a later cut than this.
    async fn check_next(&self, name: Name, at: Option<Time>) -> Result<()> {
        let Some(next) = self.names.iter().find(|it| it.ms > name.ms) else {
            return Ok(());
        };
        let before = next.read(self.folder).await?.manifest.after.map_or(0, |it| it.began_ms);
        ensure!(before <= name.ms || at.is_some_and(|at| at.0 < before), gap_at(before));
        Ok(())
    }

    async fn down_to_the_base(&self, layer: Layer) -> Result<Vec<Layer>> {
        let mut layers = vec![layer];
        while let Some(link) = layers.last().and_then(|it| it.manifest.after) {
            let so_far = &self.names[..self.names.partition_point(|it| it.ms <= link.began_ms)];
            let before =
                so_far.last().filter(|it| it.ms == link.began_ms).with_context(|| gap_at(link.began_ms))?;
            let layer = before.read(self.folder).await?;
            ensure!(
                layer.manifest.link() == link,
                "it is damaged: the cut of {} is another",
                Time(before.ms)
            );
            layers.push(layer);
        }
        Ok(layers)
    }

    /// Gives an object's value as of `since`, or of the first moment, and then each other value up to `until`.
    pub async fn history(
        &self,
        key: &Key,
        (since, until): (Option<Time>, Option<Time>),
        mut each: impl FnMut(Time, Option<&Bytes>) -> Result<()>,
    ) -> Result<()> {
        let since = match (since, self.names.first()) {
            (None, Some(first)) => Some(first.read(self.folder).await?.manifest.taken()),
            _ => since,
        };
        let first = Archive::of(self.folder, self.layers_at(since).await?);
        let (mut last, mut value) = (first.manifest.clone(), first.find(key).await?.flatten());
        ensure!(until.is_none_or(|until| last.taken() <= until), "the history would end before it begins");
        each(last.taken(), value.as_ref())?;
        let is_in_span =
            |name: &&Name| name.ms > last.origin.began_ms && until.is_none_or(|it| name.ms <= it.0);
        let mut names = Vec::from_iter(self.names.iter().filter(is_in_span).copied());
        // A cut has fewer keys than what stands for it.
        names.dedup_by_key(|name| name.ms);
        let look = async |name: Name| {
            let layer = name.read(self.folder).await?;
            anyhow::Ok((Archive::of(self.folder, vec![layer.clone()]).find(key).await?, layer))
        };
        let mut looks = std::pin::pin!(stream::iter(names).map(look).buffered(LAYERS_AT_ONCE));
        while let Some((found, layer)) = looks.try_next().await? {
            let (manifest, follows) = (layer.manifest.clone(), layer.manifest.after == Some(last.link()));
            if until.is_some_and(|until| manifest.taken() > until) {
                break;
            }
            // Two commands may have written here for a moment. Cuts that overlap are in no known order.
            if !follows && manifest.origin.began_ms < last.taken().0 {
                continue;
            }
            let now = match follows {
                true => found.unwrap_or(value.clone()),
                false if manifest.is_a_cut() => {
                    Archive::of(self.folder, self.down_to_the_base(layer).await?).get(key).await?
                }
                false => found.flatten(),
            };
            if now != value {
                each(manifest.taken(), now.as_ref())?;
            }
            (last, value) = (manifest, now);
        }
        Ok(())
    }
}

fn gap_at(ms: u64) -> String {
    format!(
        "it has a gap: the cut that began at {} is missing. Choose an earlier time, or one of a later base",
        Time(ms)
    )
}
