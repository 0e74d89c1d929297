//! Follows a world: takes a base, and then a cut every few seconds, with what has changed. [`crate::timeline`] has the files.
//!
//! The nodes remember which keys their replicas have written since the last cut. If none of a cell's nodes does, the chain ends,
//! and another begins. Beside that, the tool [folds](crate::fold) the chain, which keeps it quick to read and lets old layers go.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join;

use crate::archive::{Layer, MANIFEST};
use crate::call::Caller;
use crate::copy::{ChainEnds, Copier, Made};
use crate::fold::fold;
use crate::holders::{MomentLost, Tool};
use crate::reach::Cluster;
use crate::timeline::{Kind, Name, layers_among};
use crate::{Dispatch, Folder, Manifest, Origin, Plan, claim};

/// All that lies between two bases is deleted together, so at least this many share the time that is kept.
const BASES_KEPT: u32 = 4;
/// What lies above a base is folded once it has this many times its bytes. A restore reads far faster than it loads: journal 471.
const MOST_ABOVE_A_BASE: u64 = 3;
/// Folding reads no node, and must outrun the cuts. So it has this many times their rate.
const FOLDS_FASTER: f64 = 8.0;
/// So many cuts are folded, however small they are. Each takes a restore a few reads.
const CUTS_IN_A_FOLD: usize = 256;
/// A cut is tried so often again before its chain is given up.
const RESTARTS_OF_A_CUT: u32 = 2;

/// The settings of [`follow`], besides those of any backup.
#[derive(Clone, Copy)]
pub struct Following {
    /// From the start of one cut to that of the next.
    pub every: Duration,
    /// Nothing older stays, except for the last base.
    pub keep: Duration,
    /// So much may lie above a base, however small that is.
    pub unfolded_bytes: u64,
}

impl Following {
    pub fn new(every: Duration, keep: Duration) -> Following {
        Following { every, keep, unfolded_bytes: 8 << 20 }
    }

    /// The place from which a chain should be folded now, if it should.
    fn start_of_a_fold(&self, chain: &[Layer], now_ms: u64) -> Option<usize> {
        let (base, rest) = chain.split_first().filter(|(_, rest)| !rest.is_empty())?;
        let folds = rest.partition_point(|it| it.manifest.is_folded());
        let (cuts, base_bytes) = (rest.len() - folds, base.manifest.bytes());
        let room = self.unfolded_bytes.max(MOST_ABOVE_A_BASE * base_bytes);
        let is_large = rest.iter().map(|it| it.manifest.bytes()).sum::<u64>() > room;
        let age = Duration::from_millis(now_ms.saturating_sub(base.manifest.origin.began_ms));
        if age >= self.keep / BASES_KEPT || is_large && rest[0].manifest.bytes() >= base_bytes {
            Some(0)
        } else if is_large && cuts > 0 {
            // A fold is named after its last cut, so it needs one that has none yet.
            Some(1)
        } else {
            (cuts >= CUTS_IN_A_FOLD).then_some(1 + folds)
        }
    }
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
    let (last_ms, run) = (take_over(folder, &plan.origin).await?.into(), origin().id);
    claim::write(folder, run).await?;
    let (run, (chain, is_broken, oldest_ms)) = (run.into(), Default::default());
    let follower =
        Follower { reach, folder, plan, following, origin, run, last_ms, chain, is_broken, oldest_ms };
    Ok(try_join(follower.make_chains(), follower.tidy()).await?.0)
}

/// The folder may have only what earlier followers of this world have left. Returns the time of their last layer.
async fn take_over(folder: &impl Folder, origin: &Origin) -> Result<u64> {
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
    Ok(files.iter().filter_map(|file| Some(Name::of(file)?.0.ms)).max().unwrap_or(0))
}

struct Follower<'a, D, F, O> {
    reach: &'a D,
    folder: &'a F,
    plan: &'a Plan,
    following: Following,
    origin: O,
    /// The one whose claim is in the folder. Each chain has another.
    run: Cell<u64>,
    /// When the last layer began.
    last_ms: Cell<u64>,
    /// The fewest layers that make up the last moment: a base, folds, and cuts.
    chain: RefCell<Vec<Layer>>,
    /// One of them has been found damaged or missing.
    is_broken: Cell<bool>,
    /// The time of the first base in the folder, or 0 if that is not known.
    oldest_ms: Cell<u64>,
}

impl<D: Dispatch, F: Folder, O: Fn() -> Origin> Follower<'_, D, F, O> {
    async fn make_chains(&self) -> Result<Infallible> {
        loop {
            if let Err(error) = self.make_chain().await {
                self.outlast("no base was made, and another will be tried", error)?;
                self.reach.sleep(self.following.every).await;
            }
        }
    }

    /// Only the loss of the folder ends the command.
    fn outlast(&self, trouble: &str, error: anyhow::Error) -> Result<()> {
        if error.is::<Displaced>() {
            return Err(error);
        }
        self.reach.tell(&format!("{trouble}: {error:#}"));
        Ok(())
    }

    async fn make_chain(&self) -> Result<()> {
        let (reach, patience, run) = (self.reach, self.plan.patience, (self.origin)().id);
        self.check_claim().await?;
        claim::write(self.folder, run).await?;
        claim::withdraw(self.folder, self.run.replace(run)).await;
        let (cluster, caller) = (Cluster::find(reach, patience).await?, Caller::new(reach, run, patience));
        let tool = Tool { cluster, caller, plan: self.plan };
        let chain = async {
            let (began, base) = (reach.now(), self.make_layer(&tool, None).await?);
            self.extend(&tool, began, base).await
        };
        tool.caller.during(chain).await
    }

    /// Adds cuts, until the chain cannot go on.
    async fn extend(&self, tool: &Tool<'_, D>, mut due: Duration, mut last: Made) -> Result<()> {
        loop {
            due = (due + self.following.every).max(self.reach.now());
            self.reach.sleep(due.saturating_sub(self.reach.now())).await;
            if self.is_broken.get() {
                return Ok(());
            }
            match self.make_layer(tool, Some(&last)).await {
                Ok(cut) => last = cut,
                Err(error) if error.is::<ChainEnds>() || error.is::<MomentLost>() => {
                    return self.outlast("a new base is needed", error);
                }
                Err(error) => self.outlast("no cut was made, and another will be tried", error)?,
            }
        }
    }

    /// A cut if it comes `after` another layer. Otherwise a base.
    async fn make_layer(&self, tool: &Tool<'_, D>, after: Option<&Made>) -> Result<Made> {
        self.check_claim().await?;
        let origin = (self.origin)();
        let ms = origin.began_ms.max(self.last_ms.get() + 1);
        self.last_ms.set(ms);
        let prefix = Name { ms, kind: if after.is_some() { Kind::Cut } else { Kind::Base } }.prefix();
        let copier = Copier::of_layer(tool, self.folder, Origin { began_ms: ms, ..origin }, &prefix, after);
        let outcome =
            copier.attempts(if after.is_some() { RESTARTS_OF_A_CUT } else { tool.plan.max_restarts }).await;
        copier.remove_unused_parts(&outcome, None).await;
        let made = outcome?;
        let layer = Layer { prefix, manifest: made.manifest.clone() };
        self.publish(&layer).await?;
        if after.is_none() {
            self.chain.take();
            self.is_broken.set(false);
        }
        self.chain.borrow_mut().push(layer);
        tool.caller.tell_of_a_stored_cut().await;
        Ok(made)
    }

    async fn publish(&self, Layer { prefix, manifest }: &Layer) -> Result<()> {
        self.check_claim().await?;
        manifest.publish(self.folder, prefix).await?;
        self.reach.tell(&describe(manifest));
        Ok(())
    }

    async fn check_claim(&self) -> Result<()> {
        loop {
            let run = self.run.get();
            match claim::check(self.folder, run).await {
                Err(_) if self.run.get() != run => {}
                Err(error) if kind_of(&error) == Some(ErrorKind::NotFound) => return Err(Displaced.into()),
                outcome => return outcome,
            }
        }
    }

    async fn tidy(&self) -> Result<Infallible> {
        loop {
            self.reach.sleep(self.following.every).await;
            self.fold().await.or_else(|error| self.outlast("cannot fold old cuts", error))?;
            self.prune().await.or_else(|error| self.outlast("cannot delete old cuts", error))?;
        }
    }

    async fn fold(&self) -> Result<()> {
        let start = self.following.start_of_a_fold(&self.chain.borrow(), (self.origin)().began_ms);
        let Some(start) = start.filter(|_| !self.is_broken.get()) else { return Ok(()) };
        let layers = Vec::from_iter(self.chain.borrow()[start..].iter().rev().cloned());
        let (end, last) = (start + layers.len(), layers[0].prefix.clone());
        // Another chain may begin meanwhile.
        let is_same_chain = || self.chain.borrow().get(end - 1).is_some_and(|it| it.prefix == last);
        let per_s = FOLDS_FASTER * self.plan.bytes_per_s as f64;
        let pace = async |bytes| self.reach.sleep(Duration::from_secs_f64(bytes as f64 / per_s)).await;
        let folded = fold(self.folder, layers, pace).await.inspect_err(|error| {
            let is_lasting = kind_of(error).is_none_or(|it| it == ErrorKind::NotFound);
            self.is_broken.update(|is_broken| is_broken || is_lasting && is_same_chain());
        })?;
        self.publish(&folded).await?;
        if is_same_chain() {
            self.chain.borrow_mut().splice(start..end, [folded]);
        }
        Ok(())
    }

    /// Deletes all that comes before the first base that is young enough, or else before the last. The latest manifests go first,
    /// so what a kill leaves is whole.
    async fn prune(&self) -> Result<()> {
        let too_old_ms = (self.origin)().began_ms.saturating_sub(self.following.keep.as_millis() as u64);
        let own_ms = self.chain.borrow().first().map_or(u64::MAX, |it| it.manifest.origin.began_ms);
        let kept_ms = too_old_ms.min(own_ms);
        if self.oldest_ms.get() >= kept_ms {
            return Ok(());
        }
        let files = self.folder.list(usize::MAX).await?;
        let bases = Vec::from_iter(layers_among(&files).into_iter().filter(|it| it.kind == Kind::Base));
        let Some(&first) = bases.iter().find(|it| it.ms >= kept_ms).or(bases.last()) else { return Ok(()) };
        let named =
            files.iter().filter_map(|file| Name::of(file).map(|(name, rest)| (rest == MANIFEST, name, file)));
        let mut old = Vec::from_iter(named.filter(|&(_, name, _)| name < first));
        old.sort_unstable();
        self.check_claim().await?;
        for (.., file) in old.into_iter().rev() {
            self.folder.remove(file).await.with_context(|| format!("cannot remove {file}"))?;
        }
        self.oldest_ms.set(first.ms);
        Ok(())
    }
}

/// `None` unless the folder itself has failed.
fn kind_of(error: &anyhow::Error) -> Option<ErrorKind> {
    error.downcast_ref::<io::Error>().map(io::Error::kind)
}

fn describe(manifest: &Manifest) -> String {
    let (at, objects, bytes) = (manifest.taken(), manifest.objects(), manifest.bytes());
    match (manifest.is_folded(), manifest.is_a_cut()) {
        (false, false) => format!("stored the base of {at}: {objects} objects in {bytes} bytes"),
        (false, true) => format!("stored the cut of {at}: {objects} changed objects in {bytes} bytes"),
        (true, false) => format!("folded a new base as of {at}: {objects} objects in {bytes} bytes"),
        (true, true) => format!("folded the cuts up to {at}: {objects} changed objects in {bytes} bytes"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frames::Part;

    /// The base is of the time 0. Its size, and those of the folds and the cuts above it.
    fn start(base: u64, folds: &[u64], cuts: &[u64], now_ms: u64) -> Option<usize> {
        let layer = |bytes: u64, is_folded: bool| {
            let parts = vec![Part { bytes, ..Part::new(0) }];
            let manifest = Manifest::new(Origin::default(), 1, parts.clone(), None);
            Layer {
                prefix: String::new(),
                manifest: if is_folded { manifest.folded(None, parts, None) } else { manifest },
            }
        };
        let above = folds.iter().map(|&it| layer(it, true)).chain(cuts.iter().map(|&it| layer(it, false)));
        let following = Following { every: Duration::ZERO, keep: Duration::from_secs(4), unfolded_bytes: 50 };
        following.start_of_a_fold(&Vec::from_iter([layer(base, false)].into_iter().chain(above)), now_ms)
    }

    #[test]
    fn a_base_is_written_again_only_if_it_is_old_or_as_much_has_changed_as_it_has() {
        assert_eq!([start(100, &[], &[1], 1000), start(100, &[100], &[201], 0)], [Some(0); 2]);
        assert_eq!([start(100, &[99], &[99; 3], 0), start(1000, &[9, 9], &[1; 256], 0)], [Some(1), Some(3)]);
        let idle = [start(100, &[], &[], 1000), start(100, &[], &[99; 3], 999), start(1, &[], &[50], 0)];
        assert_eq!((idle, start(100, &[99; 4], &[], 0)), ([None; 3], None));
    }
}
