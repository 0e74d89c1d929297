//! Follows a world: takes a base, and then a cut every few seconds, with what has changed. [`crate::timeline`] has the files.
//!
//! The nodes remember which keys their replicas have written since the last cut. If none of a cell's nodes does, the chain ends,
//! and another begins. Beside that, the tool [folds](crate::fold) the chain, which keeps it quick to read and lets old layers go.

use std::cell::{Cell, RefCell};
use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join3;

use crate::call::Caller;
use crate::claim::{Displaced, Tenure};
use crate::copy::{ChainEnds, Copier, Made};
use crate::fold::fold;
use crate::frames::Unread;
use crate::holders::{MomentLost, Tool};
use crate::manifest::Layer;
use crate::name::{Kind, Name, Number};
use crate::prune::{Pruning, ROUNDS};
use crate::reach::Cluster;
use crate::{Dispatch, Folder, Manifest, Origin, Plan, Timeline};

/// A base can go once the next is three quarters of the time that is kept old, and must by the end of that time.
const BASES_KEPT: u32 = 5;
/// A manifest that was sent and not confirmed, or that a displaced command was about to send, is waited for this long at most.
const LATE_MANIFESTS_COME_WITHIN: Duration = Duration::from_secs(60);
/// Each round lists the folder.
const PRUNE_AT_LEAST_EVERY: Duration = Duration::from_secs(600);
/// What lies above a base is folded once it has this many times its bytes. A restore reads far faster than it loads: journal 471.
const MOST_ABOVE_A_BASE: u64 = 3;
/// Folding reads no node, and must outrun the cuts. So it has this many times their rate.
const FOLDS_FASTER: f64 = 8.0;
/// So many cuts are folded, however small they are. Each takes a restore a few reads.
const CUTS_IN_A_FOLD: usize = 256;
/// A cut is tried so often again before its chain is given up.
const RESTARTS_OF_A_CUT: u32 = 2;
/// A chain ends once so many folds could not read it, though the store took a cut before each.
const MOST_UNREAD: usize = 3;

/// The settings of [`follow`], besides those of any backup.
#[derive(Clone, Copy)]
pub struct Following {
    /// From the start of one cut to that of the next.
    pub every: Duration,
    /// Three quarters of it stay. Nothing older than all of it does, unless those need it, or a restore.
    pub keep: Duration,
    /// So much may lie above a base, however small that is.
    pub unfolded_bytes: u64,
}

impl Following {
    pub fn new(every: Duration, keep: Duration) -> Following {
        Following { every, keep, unfolded_bytes: 8 << 20 }
    }

    /// The place from which a chain should be folded now, if it should. `age` is that of its base.
    fn start_of_a_fold(&self, chain: &[Layer], age: Duration, may_be_base: bool) -> Option<usize> {
        let (base, rest) = chain.split_first().filter(|(_, rest)| !rest.is_empty())?;
        let folds = rest.partition_point(|it| it.manifest.is_folded());
        let (cuts, base_bytes) = (rest.len() - folds, base.manifest.bytes());
        let room = self.unfolded_bytes.max(MOST_ABOVE_A_BASE * base_bytes);
        let is_large = rest.iter().map(|it| it.manifest.bytes()).sum::<u64>() > room;
        let is_due = age >= self.keep / BASES_KEPT || is_large && rest[0].manifest.bytes() >= base_bytes;
        if is_due && may_be_base {
            Some(0)
        } else if is_large && cuts > 0 {
            Some(1)
        } else {
            (cuts >= CUTS_IN_A_FOLD).then_some(1 + folds)
        }
    }
}

/// Goes on through any trouble of the cluster's or the folder's, and tells of it. `origin` is for a backup that begins now.
pub async fn follow(
    reach: &impl Dispatch,
    folder: &impl Folder,
    plan: &Plan,
    following: Following,
    origin: impl Fn() -> Origin,
) -> Result<Infallible> {
    let tenure = Tenure::take(reach, folder, &origin()).await?;
    let (began, (last_tick, attempts, open, chain, is_broken)) = (reach.now(), Default::default());
    let follower = Follower {
        reach,
        folder,
        plan,
        following,
        origin,
        tenure,
        began,
        last_tick,
        attempts,
        open,
        chain,
        is_broken,
    };
    Ok(try_join3(follower.make_chains(), follower.make_folds(), follower.prune()).await?.0)
}

struct Follower<'a, D, F, O> {
    reach: &'a D,
    folder: &'a F,
    plan: &'a Plan,
    following: Following,
    origin: O,
    tenure: Tenure,
    /// When it took the folder over.
    began: Duration,
    /// That of its last moment.
    last_tick: Cell<u64>,
    /// How many tries at a layer it has begun.
    attempts: Cell<u64>,
    /// The tries that may yet be published, and until when.
    open: RefCell<BTreeMap<Name, Duration>>,
    /// The fewest layers that make up the last moment: a base, folds, and cuts.
    chain: RefCell<Vec<Layer>>,
    /// One of them has been found damaged or missing.
    is_broken: Cell<bool>,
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
        self.tenure.check(self.folder).await?;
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
        self.tenure.check(self.folder).await?;
        let follows = match after {
            Some(_) => None,
            None => Timeline::read(self.folder).await?.names.last().map(|it| it.number),
        };
        self.last_tick.update(|last| self.tick().max(last + 1));
        let (origin, number) = ((self.origin)(), Number { tick: self.last_tick.get(), ..self.tenure.first });
        let (kind, restarts) = if after.is_some() {
            (Kind::Cut, RESTARTS_OF_A_CUT)
        } else {
            (Kind::Base, tool.plan.max_restarts)
        };
        let name = self.begin(number, origin.began_ms, kind);
        let prefix = name.prefix();
        let copier = Copier::of_layer(tool, self.folder, Some(&self.tenure.claim), origin, &prefix, after);
        let outcome = copier.attempts(restarts).await;
        copier.discard_unused_parts(&outcome).await;
        let mut made = outcome.inspect_err(|_| self.close(name, Duration::ZERO))?;
        made.manifest.follows = follows;
        let layer = Layer { name: Some(name), manifest: made.manifest.clone() };
        self.publish(name, &layer.manifest).await?;
        if after.is_none() {
            self.chain.take();
            self.is_broken.set(false);
        }
        self.chain.borrow_mut().push(layer);
        tool.caller.tell_of_a_stored_cut().await;
        Ok(made)
    }

    fn tick(&self) -> u64 {
        self.tenure.first.tick + (self.reach.now() - self.began).as_millis() as u64
    }

    /// Names a new try, whose files stay until it is [closed](Self::close).
    fn begin(&self, number: Number, label_ms: u64, kind: Kind) -> Name {
        self.attempts.update(|count| count + 1);
        let name = Name { number, kind, attempt: self.attempts.get(), label_ms };
        self.open.borrow_mut().insert(name, Duration::MAX);
        name
    }

    /// If the try has no manifest by then, its files are deleted.
    fn close(&self, name: Name, after: Duration) {
        self.open.borrow_mut().insert(name, self.reach.now() + after);
    }

    fn wait_for_a_manifest(&self) -> Duration {
        LATE_MANIFESTS_COME_WITHIN.min(self.following.keep / BASES_KEPT)
    }

    /// The first check shows that its moment is before any of a later command's. The second shows that such a command will find it.
    async fn publish(&self, name: Name, manifest: &Manifest) -> Result<()> {
        self.tenure.check(self.folder).await.inspect_err(|_| self.close(name, Duration::ZERO))?;
        let published = manifest.publish(self.folder, &name.prefix()).await;
        self.close(name, if published.is_ok() { Duration::ZERO } else { self.wait_for_a_manifest() });
        published?;
        self.tenure.check(self.folder).await?;
        self.reach.tell(&describe(manifest));
        Ok(())
    }

    /// Waits until the rate of folding allows for these bytes.
    async fn pace(&self, bytes: u64) {
        let per_s = FOLDS_FASTER * self.plan.bytes_per_s as f64;
        self.reach.sleep(Duration::from_secs_f64(bytes as f64 / per_s)).await;
    }

    async fn make_folds(&self) -> Result<Infallible> {
        let (mut may_be_base, mut unread) = (true, BTreeSet::new());
        loop {
            self.reach.sleep(self.following.every).await;
            let outcome = self.fold(may_be_base, &mut unread).await;
            // A disk that has no room for a base may have it for a fold, which lets old cuts go.
            may_be_base = outcome.is_ok() || !may_be_base;
            outcome.or_else(|error| self.outlast("cannot fold old cuts", error))?;
        }
    }

    /// `unread` has the cuts up to which a fold has failed to read the chain.
    async fn fold(&self, may_be_base: bool, unread: &mut BTreeSet<Name>) -> Result<()> {
        let names = Vec::from_iter(self.chain.borrow().iter().filter_map(|layer| layer.name));
        let (Some(base), Some(&last)) = (names.first(), names.last()) else { return Ok(()) };
        let age = Duration::from_millis(self.tick().saturating_sub(base.number.tick));
        let start = self.following.start_of_a_fold(&self.chain.borrow(), age, may_be_base);
        let Some(start) = start.filter(|_| !self.is_broken.get()) else { return Ok(()) };
        let layers = Vec::from_iter(self.chain.borrow()[start..].iter().rev().cloned());
        // Another chain may begin meanwhile.
        let is_same_chain =
            || self.chain.borrow().get(names.len() - 1).is_some_and(|it| it.name == Some(last));
        let name = self.begin(last.number, last.label_ms, if start == 0 { Kind::Base } else { Kind::Fold });
        let folded = fold(self.folder, name, layers, async |bytes| self.pace(bytes).await).await;
        let folded = folded.inspect_err(|error| {
            self.close(name, Duration::ZERO);
            unread.retain(|it| it.number > base.number);
            unread.extend(error.is::<Unread>().then_some(last));
            let is_lasting =
                unread.len() >= MOST_UNREAD || kind_of(error).is_none_or(|it| it == ErrorKind::NotFound);
            self.is_broken.update(|is_broken| is_broken || is_lasting && is_same_chain());
        })?;
        self.publish(name, &folded.manifest).await?;
        if is_same_chain() {
            self.chain.borrow_mut().splice(start..names.len(), [folded]);
        }
        Ok(())
    }

    async fn prune(&self) -> Result<Infallible> {
        let (Follower { reach, folder, tenure, .. }, Following { every, keep, .. }) = (self, self.following);
        let mut sound = BTreeSet::new();
        loop {
            // The first rounds come sooner, since an earlier command may have left the disk full.
            reach
                .sleep((reach.now() - self.began).min(keep / ROUNDS).min(PRUNE_AT_LEAST_EVERY).max(every))
                .await;
            self.open.borrow_mut().retain(|_, until| *until > reach.now());
            let mut in_use = BTreeSet::from_iter(self.open.borrow().keys().copied());
            in_use.extend(self.chain.borrow().iter().filter_map(|layer| layer.name));
            let (attempts, is_early) =
                (self.attempts.get(), reach.now() < self.began + self.wait_for_a_manifest());
            let is_in_use = |name: Name| match name.number.writer.cmp(&tenure.first.writer) {
                Ordering::Less => is_early,
                Ordering::Equal => name.attempt > attempts || in_use.contains(&name),
                Ordering::Greater => true,
            };
            let round =
                Pruning { folder, tenure, keep, now: self.tick(), is_in_use: &is_in_use, sound: &mut sound };
            let outcome = round.run(async |bytes| self.pace(bytes).await).await;
            outcome.or_else(|error| self.outlast("cannot delete old cuts", error))?;
        }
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
                name: None,
                manifest: if is_folded { manifest.folded(None, parts, None) } else { manifest },
            }
        };
        let above = folds.iter().map(|&it| layer(it, true)).chain(cuts.iter().map(|&it| layer(it, false)));
        let following = Following { every: Duration::ZERO, keep: Duration::from_secs(5), unfolded_bytes: 50 };
        following.start_of_a_fold(
            &Vec::from_iter([layer(base, false)].into_iter().chain(above)),
            Duration::from_millis(now_ms),
            true,
        )
    }

    #[test]
    fn a_base_is_written_again_only_if_it_is_old_or_as_much_has_changed_as_it_has() {
        assert_eq!([start(100, &[], &[1], 1000), start(100, &[100], &[201], 0)], [Some(0); 2]);
        assert_eq!([start(100, &[99], &[99; 3], 0), start(1000, &[9, 9], &[1; 256], 0)], [Some(1), Some(3)]);
        let idle = [start(100, &[], &[], 1000), start(100, &[], &[99; 3], 999), start(1, &[], &[50], 0)];
        assert_eq!((idle, start(100, &[99; 4], &[], 0)), ([None; 3], None));
    }
}
