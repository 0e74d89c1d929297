//! All deleting. A follower deletes what no moment within its `keep` and no [pinned](crate::pin) one needs.
//!
//! Ages are in [ticks](Number::tick), which only a follower's monotonic clock advances. So no wall clock can make a cut old.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::claim::Tenure;
use crate::manifest::Layer;
use crate::name::{Kind, Name, Number, layers_among};
use crate::{Archive, Folder, Pin, way};

/// Pruning comes round at least this often in the time that is kept.
pub(crate) const ROUNDS: u32 = 64;
/// A bucket takes tens of milliseconds for each.
const FILES_AT_ONCE: usize = 16;
/// Two followers of release 0.4 could write their chains in turns, so the ways to a few more moments than the first are kept.
const WAYS_KEPT: usize = 4;

/// In any order. It begins no more after the first failure.
pub(crate) async fn delete(folder: &impl Folder, files: impl IntoIterator<Item: AsRef<str>>) -> Result<()> {
    let remove =
        async |file: &str| folder.remove(file).await.with_context(|| format!("cannot remove {file}"));
    let removals = stream::iter(files).map(async |file| remove(file.as_ref()).await);
    removals.buffer_unordered(FILES_AT_ONCE).try_collect().await
}

/// For the caller's own files, which nothing has been published with. One that stays only takes room.
pub(crate) async fn discard(folder: &impl Folder, files: impl IntoIterator<Item: AsRef<str>>) {
    _ = delete(folder, files).await;
}

/// One round of pruning.
pub(crate) struct Pruning<'a, F> {
    pub folder: &'a F,
    pub tenure: &'a Tenure,
    pub keep: Duration,
    /// The present tick.
    pub now: u64,
    /// Whether a try may yet be published, or is part of the follower's chain. It must tell of a time before the round.
    pub is_in_use: &'a dyn Fn(Name) -> bool,
    /// The layers that the last round has read from end to end.
    pub sound: &'a mut BTreeSet<Name>,
}

impl<F: Folder> Pruning<'_, F> {
    /// `pace` is told of the bytes that have been read.
    pub async fn run(mut self, pace: impl AsyncFn(u64)) -> Result<()> {
        let files = self.folder.list(usize::MAX).await?;
        self.tenure.check(self.folder).await?;
        let names = layers_among(&files);
        let ages = Ages::of(&names, self.tenure.first, self.now);
        let is_old = |name: Name| {
            name.number < self.tenure.first
                && Duration::from_millis(self.now.saturating_sub(name.number.tick)) >= self.keep
        };
        let is_litter =
            |name: Name| names.binary_search(&name).is_err() && (!(self.is_in_use)(name) || is_old(name));
        let litter = files.iter().filter(|file| match Pin::named(file) {
            Some(pin) => !self.counts(&pin, &ages),
            None => Name::of(file).is_some_and(|(name, _)| is_litter(name)),
        });
        delete(self.folder, litter).await?;

        let mut old = self.unneeded(&ages, pace).await?;
        // A listing may miss a pin that is being renewed, so the first counts too.
        self.spare_those_pinned_among(&files, &mut old, &ages);
        // The latest manifests go first, so what a kill leaves is whole. A restore pins, and then looks for its manifests.
        // So it either finds one gone before it has loaded anything, or its pin is seen before the parts go.
        self.spare_pinned(&mut old, &ages).await?;
        for name in old.iter().rev() {
            delete(self.folder, [name.manifest()]).await?;
        }
        self.spare_pinned(&mut old, &ages).await?;
        let is_old_part = |(name, is_manifest): (Name, bool)| !is_manifest && old.contains(&name);
        delete(self.folder, files.iter().filter(|file| Name::of(file).is_some_and(is_old_part))).await
    }

    fn counts(&self, pin: &Pin, ages: &Ages<'_>) -> bool {
        ages.of_pin(pin.made_after) < Pin::LASTS.max(self.keep / 4)
    }

    async fn spare_pinned(&self, old: &mut BTreeSet<Name>, ages: &Ages<'_>) -> Result<()> {
        if !old.is_empty() {
            let files = self.folder.list(usize::MAX).await?;
            self.tenure.check(self.folder).await?;
            self.spare_those_pinned_among(&files, old, ages);
        }
        Ok(())
    }

    fn spare_those_pinned_among(&self, files: &[String], old: &mut BTreeSet<Name>, ages: &Ages<'_>) {
        for pin in files.iter().filter_map(|file| Pin::named(file)).filter(|pin| self.counts(pin, ages)) {
            old.retain(|name| !pin.span.contains(&name.number));
        }
    }

    /// The layers before the first moment that stays, but for those that make it up. It has read those, and found them sound.
    async fn unneeded(&mut self, ages: &Ages<'_>, pace: impl AsyncFn(u64)) -> Result<BTreeSet<Name>> {
        let names = Vec::from_iter(ages.0.iter().map(|it| *it.0));
        let Some(first) = ages.first_that_stays(self.keep) else { return Ok(BTreeSet::new()) };
        let (earlier, later) = names.split_at(names.partition_point(|it| it.number < first));
        let is_in_chain = |name: Name| name.number >= self.tenure.first && (self.is_in_use)(name);
        let mut old = BTreeSet::from_iter(earlier.iter().copied().filter(|&name| !is_in_chain(name)));
        let (mut shunned, mut trouble) = (BTreeSet::new(), None::<anyhow::Error>);
        while !old.is_empty() {
            let found = way::find(self.folder, &names, (first, None), &mut shunned).await;
            let way = found.map_err(|error| trouble.take().unwrap_or(error))?;
            // What could not be read this time stays too, since that may have been the store's fault.
            old.retain(|name| !shunned.contains(name));
            spare(&mut old, &way);
            if old.is_empty() {
                break;
            }
            match self.first_damaged(&way, &pace).await {
                Some((name, error)) => {
                    shunned.insert(name);
                    trouble.get_or_insert(error);
                }
                None => break,
            }
        }
        for name in later.iter().filter(|it| it.number > first).take(WAYS_KEPT) {
            if name.number.writer == 0 && !old.is_empty() {
                match way::find(self.folder, &names, (name.number, None), &mut shunned).await {
                    Err(error) if error.is::<std::io::Error>() => return Err(error),
                    way => spare(&mut old, &way.unwrap_or_default()),
                }
            }
        }
        Ok(old)
    }

    async fn first_damaged(
        &mut self,
        way: &[Layer],
        pace: impl AsyncFn(u64),
    ) -> Option<(Name, anyhow::Error)> {
        let named = Vec::from_iter(way.iter().filter_map(|layer| Some((layer.name?, layer))));
        self.sound.retain(|name| named.iter().any(|it| it.0 == *name));
        for (name, layer) in named {
            let archive = Archive::of(self.folder, vec![layer.clone()]);
            let mut contents = archive.contents();
            while !self.sound.contains(&name) {
                match contents.read_any().await {
                    Ok(Some(_)) => pace(std::mem::take(&mut contents.read_bytes)).await,
                    Ok(None) => _ = self.sound.insert(name),
                    Err(error) => return Some((name, error)),
                }
            }
        }
        None
    }
}

fn spare(old: &mut BTreeSet<Name>, way: &[Layer]) {
    way.iter().filter_map(|layer| layer.name).for_each(|name| _ = old.remove(&name));
}

/// The layers in order, each with a time that has surely passed since it began.
struct Ages<'a>(Vec<(&'a Name, Duration)>);

impl<'a> Ages<'a> {
    fn of(names: &'a [Name], first_own: Number, now: u64) -> Ages<'a> {
        let mut least = now;
        let age = |name: &'a Name| {
            // No layer is younger than one that came after it, or than the command that took its folder over.
            least =
                least.min(name.number.tick).min(if name.number < first_own { first_own.tick } else { now });
            (name, Duration::from_millis(now - least))
        };
        let mut ages = Vec::from_iter(names.iter().rev().map(age));
        ages.reverse();
        Ages(ages)
    }

    /// That of the second moment after it. A pin cannot be renewed before the first is stored, which may take long.
    fn of_pin(&self, made_after: Number) -> Duration {
        let after = |number| self.0.iter().find(|(name, _)| name.number > number);
        after(made_after).and_then(|(name, _)| after(name.number)).map_or(Duration::ZERO, |it| it.1)
    }

    /// The one that was the last three quarters of `keep` ago must. So do earlier ones, unless that takes a layer which would be
    /// older than `keep` by the next round. `None` if all stay.
    fn first_that_stays(&self, keep: Duration) -> Option<Number> {
        let needed = self.0.iter().rfind(|&&(_, age)| age >= keep * 3 / 4)?.0.number;
        let young =
            self.0.iter().filter(|&&(name, age)| age < keep - 2 * keep / ROUNDS && name.number < needed);
        let first = young.clone().find(|(name, _)| name.kind == Kind::Base);
        let is_based = |&(name, _): &(&Name, _)| name.kind == Kind::Base && name.number == needed;
        let first = first.or_else(|| young.clone().next().filter(|_| !self.0.iter().any(is_based)));
        Some(first.map_or(needed, |(name, _)| name.number))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pin_is_not_as_old_as_the_base_that_was_being_made_beside_it() {
        let number = |tick| Number { writer: 1, tick };
        let names = [10, 20, 900_000].map(|tick| Name {
            number: number(tick),
            kind: Kind::Base,
            attempt: 0,
            label_ms: tick,
        });
        let age = |names| Ages::of(names, number(0), 900_007).of_pin(number(10)).as_millis();
        assert_eq!([age(&names[..2]), age(&names)], [0, 7]);
    }
}
