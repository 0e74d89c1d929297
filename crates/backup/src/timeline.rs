//! The moments that a folder holds. A plain backup has one. A folder that [follows](crate::follow) a world has *chains*.
//!
//! A chain is a *base*, which is a whole backup, and *cuts*, each with what has changed since the one before. All are
//! *layers*, as is a [fold](crate::fold), which stands for several. [`crate::name`] has their order.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::rc::Rc;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use unzoned_api::Key;

use crate::manifest::{Layer, MANIFEST};
use crate::name::{Name, Number, layers_among, moments};
use crate::time::Time;
use crate::{Archive, Folder, Manifest, way};

/// A bucket takes tens of milliseconds for each read.
const LAYERS_AT_ONCE: usize = 32;
/// Of the moments up to a time, the nearest few by their labels are compared.
const NEAREST: usize = 4;

/// What a folder held when it was listed.
pub struct Timeline<'a, F> {
    folder: &'a F,
    /// In order. Empty for a plain backup.
    pub(crate) names: Rc<[Name]>,
}

impl<'a, F: Folder> Timeline<'a, F> {
    pub async fn read(folder: &'a F) -> Result<Timeline<'a, F>> {
        let files = match folder.list(usize::MAX).await {
            Ok(files) => files,
            // A plain backup can be read without the right to list it.
            Err(error) if error.kind() == ErrorKind::NotFound || folder.size(MANIFEST).await.is_ok() => {
                Vec::new()
            }
            Err(error) => return Err(error).context("cannot list what is there"),
        };
        let names = layers_among(&files);
        ensure!(
            names.is_empty() || !files.iter().any(|it| it == MANIFEST),
            "it has both a plain backup and cuts. Move the plain one to a folder of its own: its files are \
             {MANIFEST}, 0.objects, 1.objects and so on"
        );
        Ok(Timeline { folder, names: names.into() })
    }

    /// The time of the cut or the base that has this [id](crate::Origin::id).
    pub async fn time_of(&self, id: u64) -> Result<Option<Time>> {
        let reads = stream::iter(moments(&self.names).rev()).map(|copies| self.manifest_of(copies));
        let (mut manifests, mut trouble) = (std::pin::pin!(reads.buffered(LAYERS_AT_ONCE)), None);
        while let Some(manifest) = manifests.next().await {
            match manifest {
                Ok(manifest) if manifest.origin.id == id => return Ok(Some(manifest.taken())),
                Ok(_) => {}
                Err(error) => trouble = Some(error),
            }
        }
        trouble.map_or(Ok(None), Err)
    }

    async fn manifest_of(&self, copies: &[Name]) -> Result<Manifest> {
        first_sound(copies, async |name| Ok(Layer::read(self.folder, name).await?.manifest)).await
    }

    /// The last moment at or before `at`. It reads none of the parts.
    pub(crate) async fn archive_at(&self, at: Option<Time>) -> Result<Archive<&'a F>> {
        if self.names.is_empty() {
            let manifest = Manifest::read(self.folder).await?;
            let taken = manifest.taken();
            ensure!(at.is_none_or(|at| taken <= at), "it has nothing that early: it was taken at {taken}");
            return Ok(Archive::plain(self.folder, manifest));
        }
        let name = self.moment_at(at).await?;
        if let Some(at) = at {
            self.check_next(name, at).await?;
        }
        self.archive_of(name.number).await
    }

    async fn archive_of(&self, moment: Number) -> Result<Archive<&'a F>> {
        let layers = way::find(self.folder, &self.names, (moment, None), &mut BTreeSet::new()).await?;
        Ok(Archive::among(self.folder, self.names.clone(), layers))
    }

    /// The time that a cut was reported with always means that cut. If a clock has been set back, any other time may fit two,
    /// and means the one that was stored later.
    async fn moment_at(&self, at: Option<Time>) -> Result<Name> {
        let last = self.names[self.names.len() - 1];
        let Some(at) = at else { return Ok(last) };
        let mut begun = Vec::from_iter(moments(&self.names).filter(|copies| copies[0].label_ms <= at.0));
        begun.sort_unstable_by_key(|copies| Reverse((copies[0].label_ms, copies[0].number)));
        let (mut nearest, all_have_begun) = (Vec::new(), self.names.iter().all(|it| it.label_ms <= at.0));
        if all_have_begun && begun[0][0].number != last.number {
            begun.retain(|copies| copies[0].number != last.number);
            begun.splice(..0, moments(&self.names).next_back());
        }
        for copies in begun {
            match self.manifest_of(copies).await.map(|it| it.taken()) {
                Ok(taken) if taken == at => return Ok(copies[0]),
                Ok(taken) if taken > at => {}
                // One that cannot be read may be the one that is meant.
                _ => nearest.push(copies[0]),
            }
            if nearest.len() == NEAREST {
                break;
            }
        }
        let Some(name) = nearest.into_iter().max() else {
            let first = self.manifest_of(moments(&self.names).next().unwrap_or_default()).await?.taken();
            bail!("it has nothing that early: its first cut is of {first}")
        };
        Ok(name)
    }

    /// Refuses a time for which the chain once had a later cut than this.
    async fn check_next(&self, name: Name, at: Time) -> Result<()> {
        let Some(next) = moments(&self.names).find(|copies| copies[0].number > name.number) else {
            return Ok(());
        };
        let before = self.manifest_of(next).await.ok().and_then(|it| it.after).map_or(0, |it| it.began_ms);
        let is_missing = name.label_ms < before && self.names.iter().all(|it| it.label_ms != before);
        ensure!(!is_missing || at.0 < before, way::gap_at(before));
        Ok(())
    }

    /// Gives an object's value as of `since`, or of the first moment, and then each other value up to `until`.
    pub async fn history(
        &self,
        key: &Key,
        span: (Option<Time>, Option<Time>),
        mut each: impl FnMut(Time, Option<&Bytes>) -> Result<()>,
    ) -> Result<()> {
        let mut timeline = Timeline { folder: self.folder, names: self.names.clone() };
        let values = loop {
            let error = match timeline.values(key, span).await {
                Ok(values) => break values,
                Err(error) => error,
            };
            // The first cuts are the next that a follower deletes.
            let now = Timeline::read(self.folder).await?;
            if timeline.names.iter().all(|name| now.names.binary_search(name).is_ok()) {
                return Err(error);
            }
            timeline = now;
        };
        values.iter().try_for_each(|(time, value)| each(*time, value.as_ref()))
    }

    async fn values(
        &self,
        key: &Key,
        (since, until): (Option<Time>, Option<Time>),
    ) -> Result<Vec<(Time, Option<Bytes>)>> {
        const BACKWARDS: &str = "the history would end before it begins";
        let first = match (since, self.names.first()) {
            (None, Some(first)) => self.archive_of(first.number).await?,
            _ => self.archive_at(since).await?,
        };
        let (mut last, mut value) = (first.manifest.clone(), first.get(key).await?);
        let mut values = vec![(last.taken(), value.clone())];
        let Some(span) = first.span() else {
            ensure!(until.is_none_or(|until| last.taken() <= until), BACKWARDS);
            return Ok(values);
        };
        let (start, end) = (*span.end(), self.moment_at(until).await.context(BACKWARDS)?.number);
        ensure!(start <= end, BACKWARDS);
        // A cut comes first, and has fewer keys than what stands for it.
        let look = async |name: Name| {
            let layer = Layer::read(self.folder, name).await?;
            Ok((name.number, Archive::of(self.folder, vec![layer.clone()]).find(key).await?, layer.manifest))
        };
        let later = moments(&self.names).filter(|copies| start < copies[0].number && copies[0].number <= end);
        let looks = stream::iter(later).map(|copies| first_sound(copies, &look));
        let mut looks = std::pin::pin!(looks.buffered(LAYERS_AT_ONCE));
        while let Some((number, found, manifest)) = looks.try_next().await? {
            let now = match manifest.after {
                None => found.flatten(),
                Some(link) if link == last.link() => found.unwrap_or(value.clone()),
                Some(_) => self.archive_of(number).await?.get(key).await?,
            };
            if now != value {
                values.push((manifest.taken(), now.clone()));
            }
            (last, value) = (manifest, now);
        }
        Ok(values)
    }
}

/// What `read` makes of the first of one moment's layers that it can read.
async fn first_sound<T>(copies: &[Name], read: impl AsyncFn(Name) -> Result<T>) -> Result<T> {
    let mut outcome = read(copies[0]).await;
    for &name in &copies[1..] {
        if outcome.is_err() {
            outcome = read(name).await.or(outcome);
        }
    }
    outcome
}
