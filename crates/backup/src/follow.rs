//! Follows a world: takes a base, and then a cut every few seconds, with what has changed. [`crate::timeline`] has the files.
//!
//! The nodes remember which keys their replicas have written since the last cut. If none of a cell's nodes does, the chain ends,
//! and another begins. So does one that has grown old or long, but it goes on until the next one's base is whole.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join;

use crate::archive::MANIFEST;
use crate::call::Caller;
use crate::copy::{ChainEnds, Copier, Made};
use crate::holders::{MomentLost, Tool};
use crate::reach::{Cluster, RETRY};
use crate::time::Time;
use crate::timeline::{Name, layers_among};
use crate::{Dispatch, Folder, Manifest, Origin, Plan, claim};

/// Chains are deleted whole, so this many of them share the time that is kept.
const CHAINS_KEPT: u32 = 4;
/// A chain's cuts may have as many bytes as its base, which bounds the time of a restore. But they may always have these.
const LEAST_BYTES_OF_CUTS: u64 = 16 << 20;
/// A cut is tried so often again before its chain is given up.
const RESTARTS_OF_A_CUT: u32 = 2;

/// The settings of [`follow`], besides those of any backup.
#[derive(Clone, Copy)]
pub struct Following {
    /// From the start of one cut to that of the next.
    pub every: Duration,
    /// Nothing older stays, except for the last chain.
    pub keep: Duration,
}

#[derive(Debug, thiserror::Error)]
#[error("another `backup --follow` has taken the folder over, or the folder has been emptied")]
struct Displaced;

/// Goes on through any trouble of the cluster's or the folder's, and tells of it. `origin` is for a backup that begins now.
pub async fn follow(
    reach: &impl Dispatch,
    folder: &impl Folder,
    plan: &Plan,
    following: Following,
    origin: impl Fn() -> Origin,
) -> Result<Infallible> {
    take_over(folder, &plan.origin).await?;
    let (last_ms, wanted, open, based, oldest_ms) = Default::default();
    let follower =
        Follower { reach, folder, plan, following, origin, last_ms, wanted, open, based, oldest_ms };
    Ok(try_join(follower.make_chains(0), follower.make_chains(1)).await?.0)
}

/// The folder may have only what earlier followers of this world have left.
async fn take_over(folder: &impl Folder, origin: &Origin) -> Result<()> {
    let files = folder.list(usize::MAX).await.context("cannot list what is there")?;
    if let Some(other) = files.iter().find(|file| Name::of(file).is_none() && !claim::is_one(file)) {
        anyhow::bail!("it has {other:?}, which `backup --follow` has not written: choose an empty folder");
    }
    if let Some(last) = layers_among(&files).last() {
        let world = last.read(folder).await?.manifest.origin.world;
        ensure!(world == origin.world, "it follows another world. A restored one needs a folder of its own");
    }
    for file in files.iter().filter(|file| claim::is_one(file)) {
        folder.remove(file).await.with_context(|| format!("cannot remove {file}"))?;
    }
    Ok(())
}

struct Follower<'a, D, F, O> {
    reach: &'a D,
    folder: &'a F,
    plan: &'a Plan,
    following: Following,
    origin: O,
    /// When the last layer of any chain began.
    last_ms: Cell<u64>,
    /// The number of the last chain that should begin.
    wanted: Cell<u64>,
    /// The times of the bases of the chains that are being extended, by their numbers.
    open: RefCell<BTreeMap<u64, u64>>,
    /// The number of the last chain that has got its base.
    based: Cell<u64>,
    /// The time of the first base in the folder, or 0 if that is not known.
    oldest_ms: Cell<u64>,
}

impl<D: Dispatch, F: Folder, O: Fn() -> Origin> Follower<'_, D, F, O> {
    /// Makes every other chain, so that each can go on while the next begins.
    async fn make_chains(&self, mut number: u64) -> Result<Infallible> {
        loop {
            while self.wanted.get() < number {
                self.reach.sleep(RETRY).await;
            }
            let run = (self.origin)().id;
            let outcome = self.make_chain(number, run).await;
            self.open.borrow_mut().remove(&number);
            claim::withdraw(self.folder, run).await;
            match outcome {
                Err(error) if error.is::<Displaced>() => return Err(error),
                Err(error) => {
                    self.reach.tell(&format!("no base was made, and another will be tried: {error:#}"));
                    self.reach.sleep(self.following.every).await;
                }
                Ok(()) => {
                    self.wanted.update(|it| it.max(number + 1));
                    number += 2;
                }
            }
        }
    }

    async fn make_chain(&self, number: u64, run: u64) -> Result<()> {
        let (reach, patience) = (self.reach, self.plan.patience);
        claim::write(self.folder, run).await?;
        let (cluster, caller) = (Cluster::find(reach, patience).await?, Caller::new(reach, run, patience));
        let tool = Tool { cluster, caller, plan: self.plan };
        let chain = async {
            let (began, base) = (reach.now(), self.make_layer(&tool, run, None).await?);
            self.open.borrow_mut().insert(number, base.manifest.origin.began_ms);
            self.based.set(number);
            self.extend(&tool, (number, run), began, base).await
        };
        tool.caller.during(chain).await
    }

    /// Adds cuts, until the next chain has its base or this one cannot go on.
    async fn extend(
        &self,
        tool: &Tool<'_, D>,
        (number, run): (u64, u64),
        began: Duration,
        base: Made,
    ) -> Result<()> {
        let Following { every, keep } = self.following;
        let (base_ms, mut room) =
            (base.manifest.origin.began_ms, base.manifest.bytes().max(LEAST_BYTES_OF_CUTS));
        let (mut last, mut due) = (base, began);
        loop {
            if let Err(error) = self.prune().await {
                self.reach.tell(&format!("cannot delete old cuts: {error:#}"));
            }
            due = (due + every).max(self.reach.now());
            self.reach.sleep(due.saturating_sub(self.reach.now())).await;
            if self.based.get() > number {
                return Ok(());
            }
            match self.make_layer(tool, run, Some((base_ms, &last))).await {
                Ok(cut) => (room, last) = (room.saturating_sub(cut.manifest.bytes()), cut),
                Err(error) if error.is::<Displaced>() => return Err(error),
                Err(error) if error.is::<ChainEnds>() || error.is::<MomentLost>() => {
                    self.reach.tell(&format!("a new base is needed: {error:#}"));
                    return Ok(());
                }
                Err(error) => {
                    self.reach.tell(&format!("no cut was made, and another will be tried: {error:#}"))
                }
            }
            if room == 0 || self.reach.now() >= began + keep / CHAINS_KEPT {
                self.wanted.update(|it| it.max(number + 1));
            }
        }
    }

    /// A cut if it comes `after` another layer, of the chain that began at that time. Otherwise a base.
    async fn make_layer(&self, tool: &Tool<'_, D>, run: u64, after: Option<(u64, &Made)>) -> Result<Made> {
        self.check_claim(run).await?;
        let origin = (self.origin)();
        let ms = origin.began_ms.max(self.last_ms.get() + 1);
        self.last_ms.set(ms);
        let prefix = Name { ms, base_ms: after.map_or(ms, |(base_ms, _)| base_ms) }.prefix();
        let copier = Copier::of_layer(
            tool,
            self.folder,
            Origin { began_ms: ms, ..origin },
            &prefix,
            after.map(|it| it.1),
        );
        let outcome =
            copier.attempts(if after.is_some() { RESTARTS_OF_A_CUT } else { tool.plan.max_restarts }).await;
        copier.remove_unused_parts(&outcome, None).await;
        let made = outcome?;
        self.check_claim(run).await?;
        made.manifest.publish(self.folder, &prefix).await?;
        tool.caller.tell_of_a_stored_cut().await;
        self.reach.tell(&describe(&made.manifest));
        Ok(made)
    }

    async fn check_claim(&self, run: u64) -> Result<()> {
        claim::check(self.folder, run).await.map_err(|error| match error.downcast_ref::<std::io::Error>() {
            Some(it) if it.kind() == std::io::ErrorKind::NotFound => Displaced.into(),
            _ => error,
        })
    }

    /// Deletes the chains that have ended, and whose bases are too old. Each loses its last manifest first, so what a kill leaves of it is whole.
    async fn prune(&self) -> Result<()> {
        let too_old_ms = self.last_ms.get().saturating_sub(self.following.keep.as_millis() as u64);
        let kept_ms = self.open.borrow().values().copied().fold(too_old_ms, u64::min);
        if self.oldest_ms.get() >= kept_ms {
            return Ok(());
        }
        let files = self.folder.list(usize::MAX).await?;
        let named =
            files.iter().filter_map(|file| Name::of(file).map(|(name, rest)| (rest == MANIFEST, name, file)));
        let (mut old, kept): (Vec<_>, Vec<_>) = named.partition(|(_, name, _)| name.base_ms < kept_ms);
        old.sort_unstable();
        for (.., file) in old.into_iter().rev() {
            self.folder.remove(file).await.with_context(|| format!("cannot remove {file}"))?;
        }
        self.oldest_ms.set(kept.iter().map(|(_, name, _)| name.base_ms).min().unwrap_or(0));
        Ok(())
    }
}

fn describe(manifest: &Manifest) -> String {
    let (at, objects, bytes): (Time, _, _) = (manifest.taken(), manifest.objects(), manifest.bytes());
    match manifest.after {
        None => format!("stored the base of {at}: {objects} objects in {bytes} bytes"),
        Some(_) => format!("stored the cut of {at}: {objects} changed objects in {bytes} bytes"),
    }
}
