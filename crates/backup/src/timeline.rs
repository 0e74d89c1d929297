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
use crate::name::{Kind, Name, Number, layers_among, moments};
use crate::time::Time;
use crate::{Archive, Folder, Manifest, way};

/// A bucket takes tens of milliseconds for each read.
const LAYERS_AT_ONCE: usize = 32;
/// Of the moments up to a time, the nearest few by their labels may have that very time.
const NEAREST: usize = 4;
/// A cut's label and its tick may part by this much with no clock being set.
const DRIFT_MS: u64 = 1000;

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
    /// and means the one that was stored later. If that one's clock never showed the time, nothing says whose clock was right.
    async fn moment_at(&self, at: Option<Time>) -> Result<Name> {
        let last = self.names[self.names.len() - 1];
        let Some(at) = at else { return Ok(last) };
        let mut begun =
            Vec::from_iter(moments(&self.names).rev().filter(|copies| copies[0].label_ms <= at.0));
        let Some(latest) = self.first_by(&begun, at).await else {
            let first = self.manifest_of(moments(&self.names).next().unwrap_or_default()).await?.taken();
            bail!("it has nothing that early: its first cut is of {first}")
        };
        begun.sort_by_key(|copies| Reverse(copies[0].label_ms));
        for copies in begun.iter().take(NEAREST) {
            if self.manifest_of(copies).await.is_ok_and(|it| it.taken() == at) {
                return Ok(copies[0]);
            }
        }
        let (nearest, number) = (self.first_by(&begun, at).await.unwrap_or(latest), latest[0].number);
        // By the ticks, since the clock may have been set forward before the next cut.
        let next =
            self.names.iter().map(|it| it.number).find(|it| *it > number && it.writer == number.writer);
        let goes_on = next.is_some_and(|it| at.0 - latest[0].label_ms <= it.tick - number.tick + DRIFT_MS);
        if nearest != latest && !goes_on && self.names.iter().any(|it| it.label_ms > at.0) {
            let (one, other) =
                (self.manifest_of(nearest).await?.taken(), self.manifest_of(latest).await?.taken());
            bail!(
                "a clock was set back, so two cuts fit that time: that of {one}, and that of {other}, which was stored \
                 later. Give one of these times"
            );
        }
        Ok(latest[0])
    }

    /// The first of these moments that is not after `at`. One that cannot be read may be the one that is meant.
    async fn first_by<'n>(&self, moments: &[&'n [Name]], at: Time) -> Option<&'n [Name]> {
        for &copies in moments {
            if !self.manifest_of(copies).await.is_ok_and(|it| it.taken() > at) {
                return Some(copies);
            }
        }
        None
    }

    /// Whether cuts are missing between two moments that are next to each other. `copies` are the later one's.
    fn is_gap(&self, earlier: &Manifest, later: &Manifest, copies: &[Name]) -> bool {
        if later.is_folded() {
            return copies[0].kind != Kind::Cut;
        } else if let Some(before) = later.follows {
            return self.names.iter().all(|it| !(before..copies[0].number).contains(&it.number));
        }
        let before = later.after.map_or(0, |it| it.began_ms);
        earlier.origin.began_ms < before && self.names.iter().all(|it| it.label_ms != before)
    }

    /// Refuses a time for which the chain may once have had a later cut than this.
    async fn check_next(&self, name: Name, at: Time) -> Result<()> {
        let mut from_it = moments(&self.names).skip_while(|copies| copies[0].number < name.number);
        let (Some(own), Some(next)) = (from_it.next(), from_it.next()) else { return Ok(()) };
        let (Ok(own), Ok(later)) = (self.manifest_of(own).await, self.manifest_of(next).await) else {
            return Ok(());
        };
        ensure!(
            at == own.taken() || !self.is_gap(&own, &later, next),
            gap(&own, &later, "Choose another time")
        );
        Ok(())
    }

    /// Gives an object's value as of `since`, or of the first moment after any gap, and then each other value up to `until`.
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
            Ok((Archive::of(self.folder, vec![layer.clone()]).find(key).await?, layer.manifest))
        };
        let later = moments(&self.names).filter(|copies| start < copies[0].number && copies[0].number <= end);
        let looks =
            stream::iter(later).map(async |copies| anyhow::Ok((copies, first_sound(copies, &look).await?)));
        let mut looks = std::pin::pin!(looks.buffered(LAYERS_AT_ONCE));
        while let Some((copies, (found, manifest))) = looks.try_next().await? {
            if self.is_gap(&last, &manifest, copies) {
                ensure!(since.is_none(), gap(&last, &manifest, "Begin after that, or end before it"));
                values.clear();
            }
            let now = match manifest.after {
                None => found.flatten(),
                Some(link) if link == last.link() => found.unwrap_or(value.clone()),
                Some(_) => self.archive_of(copies[0].number).await?.get(key).await?,
            };
            if now != value || values.is_empty() {
                values.push((manifest.taken(), now.clone()));
            }
            (last, value) = (manifest, now);
        }
        Ok(values)
    }
}

fn gap(earlier: &Manifest, later: &Manifest, advice: &str) -> String {
    format!("it has a gap: the cuts between {} and {} are missing. {advice}", earlier.taken(), later.taken())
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
