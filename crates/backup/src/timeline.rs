//! The moments that a folder holds. A plain backup has one. A folder that [follows](crate::follow) a world has *chains*.
//!
//! A chain is a *base*, which is a whole backup, and *cuts*, each with what has changed since the one before. Both are
//! *layers*. The names of a layer's files begin with the times of its base and of itself, so one listing finds them all.

use std::io::ErrorKind;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use unzoned_api::Key;

use crate::archive::{Layer, MANIFEST};
use crate::time::Time;
use crate::{Archive, Folder, Manifest};

/// Names a layer of a chain, by when each began. Names are in the order of their layers' times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Name {
    pub ms: u64,
    pub base_ms: u64,
}

impl Name {
    pub fn prefix(self) -> String {
        format!("{}-{}-", self.base_ms, self.ms)
    }

    /// With the rest of the file's name.
    pub fn of(file: &str) -> Option<(Name, &str)> {
        let (base_ms, rest) = file.split_once('-')?;
        let name = Name { ms: rest.split_once('-')?.0.parse().ok()?, base_ms: base_ms.parse().ok()? };
        Some((name, file.strip_prefix(&name.prefix())?))
    }

    pub async fn read(self, folder: &impl Folder) -> Result<Layer> {
        let prefix = self.prefix();
        let manifest = Manifest::read_in(folder, &prefix).await?;
        let is_as_named =
            manifest.origin.began_ms == self.ms && manifest.after.is_none() == (self.ms == self.base_ms);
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
                return self.down_to_the_base(name, layer).await;
            }
        }
        let first = self.names[0].read(self.folder).await?.manifest.taken();
        bail!("it has nothing that early: its first cut is of {first}")
    }

    /// Refuses a time for which the chain once had a later cut than this.
    async fn check_next(&self, name: Name, at: Option<Time>) -> Result<()> {
        let Some(next) = self.names.iter().find(|it| it.base_ms == name.base_ms && it.ms > name.ms) else {
            return Ok(());
        };
        let before = next.read(self.folder).await?.manifest.after.map_or(0, |it| it.began_ms);
        ensure!(before <= name.ms || at.is_some_and(|at| at.0 < before), gap_at(before));
        Ok(())
    }

    async fn down_to_the_base(&self, name: Name, layer: Layer) -> Result<Vec<Layer>> {
        let mut layers = vec![layer];
        while let Some(link) = layers.last().and_then(|it| it.manifest.after) {
            let before = Name { ms: link.began_ms, ..name };
            ensure!(self.names.binary_search(&before).is_ok(), gap_at(before.ms));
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
        let began_ms = last.origin.began_ms;
        for name in self.names.iter().filter(|name| name.ms > began_ms) {
            let layer = name.read(self.folder).await?;
            let (manifest, follows) = (layer.manifest.clone(), layer.manifest.after == Some(last.link()));
            if until.is_some_and(|until| manifest.taken() > until) {
                break;
            }
            // Two chains take turns while the later one's base is being copied. Cuts that overlap are in no known order.
            if !follows && name.ms < last.taken().0 {
                continue;
            }
            let layers = if follows { vec![layer] } else { self.down_to_the_base(*name, layer).await? };
            let found = Archive::of(self.folder, layers).find(key).await?;
            let now = if follows { found.unwrap_or(value.clone()) } else { found.flatten() };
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
