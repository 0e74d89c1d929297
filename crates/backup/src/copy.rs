//! Copies one moment of the world: all of it for a backup, the objects that have a prefix, or what has changed since a layer of a chain.
//!
//! The nodes work side by side, each on one cell at a time. The tool sets the pace, and never reads a log.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use unzoned_api::Key;
use unzoned_cell::flatten::Dealings;
use unzoned_cell::{CellId, NodeId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::audit::Audit;
use crate::call::{Answer, Caller, Copied, Keys, Moment, Page, PageStart, Selection, Since, Step};
use crate::claim;
use crate::cut::make_cut;
use crate::frames::{Objects, Part, Writer, check_size};
use crate::gone::Digest;
use crate::holders::{Holders, MomentLost, NoRoom, Tool};
use crate::manifest::MANIFEST;
use crate::prune::discard;
use crate::reach::Cluster;
use crate::{Archive, Dispatch, Folder, InMemory, Manifest, NewFile, Origin, Plan};

/// A node takes at least this many steps a second, so that a low rate is an even one.
const STEPS_PER_S: u64 = 16;
const LEAST_STEP_BYTES: u64 = 16 << 10;
const ASK_FOR_ROOM_EVERY: Duration = Duration::from_secs(1);
const OTHER_BUILD: &str = "a node's answer makes no sense: use the same build as the nodes";

/// Backs the world up into an empty folder. After an error, what is in the folder does not pass for a backup.
pub async fn back_up(reach: &impl Dispatch, folder: &impl Folder, plan: &Plan) -> Result<Manifest> {
    let claim = claim::for_a_backup(reach, folder, plan.origin.id).await?;
    let make = async {
        let Made { manifest, .. } = copy(reach, folder, plan, Selection::default(), Some(&claim)).await?;
        claim::check(folder, &claim).await?;
        let published = manifest.publish(folder, "").await;
        // Only the last sync may have failed, or the store's answer have been lost.
        if published.is_err() && claim::check(folder, &claim).await.is_ok() {
            discard(folder, [MANIFEST]).await;
        }
        published.map(|()| manifest)
    };
    let outcome = make.await;
    discard(folder, [&claim]).await;
    outcome
}

/// Copies the objects that have these keys into an empty folder, where they do not pass for a backup.
pub async fn export<F: Folder>(
    reach: &impl Dispatch,
    folder: F,
    plan: &Plan,
    keys: Keys,
) -> Result<Archive<F>> {
    let selection = Selection { keys, ..Selection::default() };
    let Made { manifest, .. } = copy(reach, &folder, plan, selection, None).await?;
    Ok(Archive::plain(folder, manifest))
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// In order.
    pub keys: Vec<Key>,
    /// How many objects have the prefix, on all pages.
    pub total: u64,
    /// Whether there is another page.
    pub more: bool,
}

/// The first of these keys from `start`, at one moment.
pub async fn list(
    reach: &impl Dispatch,
    plan: &Plan,
    keys: Keys,
    start: PageStart,
    limit: usize,
) -> Result<Listing> {
    let page = Some(Page { start: start.clone(), limit: limit.saturating_add(1) });
    let (folder, selection) = (InMemory::default(), Selection { keys, page, ..Selection::default() });
    let Made { manifest, matches: total, .. } = copy(reach, &folder, plan, selection, None).await?;
    let mut keys = Vec::new();
    let gather = |key, _| {
        keys.extend(start.rank(key));
        Ok(())
    };
    Archive::plain(folder, manifest).for_each(gather).await?;
    keys.sort_unstable();
    let more = keys.len() > limit;
    Ok(Listing { keys: keys.into_iter().take(limit).map(|(_, key)| key).collect(), total, more })
}

async fn copy(
    reach: &impl Dispatch,
    folder: &impl Folder,
    plan: &Plan,
    selection: Selection,
    claim: Option<&str>,
) -> Result<Made> {
    let (began, run) = (reach.now(), plan.origin.id);
    let (cluster, caller) =
        (Cluster::find(reach, plan.patience).await?, Caller::new(reach, run, plan.patience));
    let tool = Tool { cluster, caller, plan };
    let copier =
        Copier { selection, began, ..Copier::of_layer(&tool, folder, claim, plan.origin.clone(), "", None) };
    let outcome = tool.caller.during(copier.attempts(plan.max_restarts)).await;
    copier.discard_unused_parts(&outcome).await;
    outcome
}

/// A moment whose parts have been written.
pub(crate) struct Made {
    pub manifest: Manifest,
    /// How many objects have the prefix.
    matches: u64,
    /// Each cell's moment, and the entry that has its cut.
    places: BTreeMap<CellId, (Moment, u64)>,
}

/// Nobody knows what that cell has deleted since the last layer.
#[derive(Debug, thiserror::Error)]
#[error("cell {0} has been retired or recovered")]
pub(crate) struct ChainEnds(CellId);

pub(crate) struct Copier<'a, D, F> {
    tool: &'a Tool<'a, D>,
    folder: &'a F,
    /// Nobody else knows of a folder that has none.
    claim: Option<&'a str>,
    origin: Origin,
    /// The origin's time, by the tool's own clock.
    began: Duration,
    /// Of the files' names. It is empty unless they are a layer of a chain.
    prefix: &'a str,
    /// For a cut of a chain: the layer before.
    after: Option<&'a Made>,
    selection: Selection,
    /// No two tries share a file, since a node that was given up may yet finish its own.
    parts_begun: Cell<u32>,
    /// Of the present moment.
    copied_bytes: Cell<u64>,
    /// When the rate allows the next step, of any node.
    next_step_at: Cell<Duration>,
}

/// The cells, by the node that is first to work on each.
struct Shares(BTreeMap<NodeId, Vec<Holders>>);

impl Shares {
    fn new(cells: Vec<Holders>) -> Shares {
        let mut shares = BTreeMap::<NodeId, Vec<Holders>>::new();
        for mut holders in cells {
            let node = holders.prefer(|node| shares.get(&node).map_or(0, Vec::len));
            shares.entry(node).or_default().push(holders);
        }
        Shares(shares)
    }

    async fn each<T>(
        &mut self,
        work: impl AsyncFn(&mut Holders) -> Result<T>,
    ) -> Result<BTreeMap<CellId, T>> {
        let share = async |cells: &mut Vec<Holders>| {
            let mut outcomes = Vec::new();
            for holders in cells {
                outcomes.push((holders.moment.cell, work(holders).await?));
            }
            anyhow::Ok(outcomes)
        };
        Ok(try_join_all(self.0.values_mut().map(share)).await?.into_iter().flatten().collect())
    }
}

impl<'a, D: Dispatch, F: Folder> Copier<'a, D, F> {
    pub fn of_layer(
        tool: &'a Tool<'a, D>,
        folder: &'a F,
        claim: Option<&'a str>,
        origin: Origin,
        prefix: &'a str,
        after: Option<&'a Made>,
    ) -> Self {
        let (selection, parts_begun, copied_bytes, next_step_at) = Default::default();
        let began = tool.cluster.reach.now();
        Copier {
            tool,
            folder,
            claim,
            origin,
            began,
            prefix,
            after,
            selection,
            parts_begun,
            copied_bytes,
            next_step_at,
        }
    }

    pub async fn discard_unused_parts(&self, outcome: &Result<Made>) {
        let is_used =
            |number| outcome.as_ref().is_ok_and(|it| it.manifest.all_parts().any(|it| it.number == number));
        // Somebody may have emptied the folder while a plain backup stalled, and begun another, whose parts have the same names.
        if let Some(claim) = self.claim.filter(|_| !self.is_of_a_chain())
            && claim::check(self.folder, claim).await.is_err()
        {
            return;
        }
        let unused = (0..self.parts_begun.get()).filter(|&number| !is_used(number));
        discard(self.folder, unused.map(|number| Part::new(number).file(self.prefix))).await;
    }

    fn is_of_a_chain(&self) -> bool {
        !self.prefix.is_empty()
    }

    /// A chain would say it every few seconds.
    fn tell_progress(&self, news: &str) {
        if !self.is_of_a_chain() {
            self.tool.cluster.reach.tell(news);
        }
    }

    pub async fn attempts(&self, max_restarts: u32) -> Result<Made> {
        let (Tool { cluster, caller, plan }, mut restarts, mut waits) = (self.tool, 0, 0_u64);
        loop {
            match self.attempt().await {
                Err(lost) if lost.is::<MomentLost>() && restarts < max_restarts => {
                    restarts += 1;
                    cluster.reach.tell(&format!("{lost}, so a later moment is taken"));
                }
                // If it kept its places on other nodes, two tools could wait for each other.
                Err(full) if full.is::<NoRoom>() => {
                    if waits == 0 {
                        cluster.reach.tell(&format!("{full}, so this one waits"));
                    }
                    waits += 1;
                    caller.end_all().await;
                    let jitter = xxh3_64_with_seed(&waits.to_le_bytes(), plan.origin.id) % 100;
                    cluster.reach.sleep(ASK_FOR_ROOM_EVERY * (50 + jitter as u32) / 100).await;
                }
                outcome => return outcome,
            }
            cluster.back_off().await;
        }
    }

    async fn attempt(&self) -> Result<Made> {
        let (tool, plan) = (self.tool, self.tool.plan);
        self.copied_bytes.set(0);
        let before = self.after.map(|it| it.places.clone()).unwrap_or_default();
        let follows = before.values().next().map_or(0, |(moment, _)| moment.cut);
        let (cut, holders) = make_cut(tool, self.is_of_a_chain().then_some(follows)).await?;
        let taken_ms = self.origin.began_ms + (tool.cluster.reach.now() - self.began).as_millis() as u64 + 1;
        for &(Moment { cell, era, .. }, _) in before.values() {
            ensure!(holders.iter().any(|it| (it.moment.cell, it.moment.era) == (cell, era)), ChainEnds(cell));
        }
        let (mut shares, mut audit) = (Shares::new(holders), Audit::new(plan, &cut));

        let settled = shares.each(async |holders| {
            match holders
                .prepare(tool, Step::Settle { moment: holders.moment, salvage: plan.salvage })
                .await?
            {
                Answer::Settled { dealings, on_record, index } => {
                    Ok(((dealings, on_record), (holders.moment, index)))
                }
                _ => bail!(OTHER_BUILD),
            }
        });
        let settled = settled.await?;
        let places = settled.iter().map(|(&cell, &(_, place))| (cell, place)).collect();
        let (dealings, on_record): (Vec<Dealings>, Vec<Vec<Key>>) =
            settled.into_values().map(|it| it.0).unzip();
        audit.check_dealings(&dealings)?;
        let travellers = audit.note_travellers(on_record.into_iter().flatten());

        let received = shares.each(async |holders| {
            let moment = holders.moment;
            let mail = dealings.iter().filter_map(|theirs| theirs.left_for(moment.cell)).collect();
            match holders
                .prepare(tool, Step::Receive { moment, mail, travellers: travellers.clone() })
                .await?
            {
                Answer::Received { doubts, homes, owned } => Ok((doubts, homes, owned)),
                _ => bail!(OTHER_BUILD),
            }
        });
        let taken = audit.check_owners(received.await?)?;
        self.tell_progress(&format!(
            "the moment is taken, and {} nodes copy its {} cells",
            shares.0.len(),
            cut.cells.len()
        ));

        let even_bytes =
            (plan.bytes_per_s / STEPS_PER_S / shares.0.len().max(1) as u64).max(LEAST_STEP_BYTES);
        let (step_bytes, audit) = (even_bytes.min(plan.step_bytes as u64) as usize, RefCell::new(audit));
        let copy_part = async |holders: &mut Holders, since: Option<Since>| {
            let selection =
                Selection { except: taken[&holders.moment.cell].clone(), since, ..self.selection.clone() };
            let mut last = loop {
                holders.catch_up(tool).await?;
                if let Some(last) = self.try_part(holders, selection.clone(), step_bytes).await? {
                    break last;
                }
            };
            last.doubts.drain(..).try_for_each(|doubt| audit.borrow_mut().doubt(doubt))?;
            anyhow::Ok(last)
        };
        let copied = shares.each(async |holders| {
            let cell = holders.moment.cell;
            // A cell that is new to the chain is copied whole.
            let since = before.get(&cell).map(|&(moment, index)| Since::Changed { cut: moment.cut, index });
            let is_done = since.is_none();
            let last = copy_part(holders, since).await?;
            self.tell_progress(&format!("cell {cell}: copied"));
            if is_done {
                self.release(holders).await;
            }
            Ok(last)
        });
        let copied = copied.await?;
        // An object that has left a cell may have been in another since before the last layer.
        let stayed = shares.each(async |holders| {
            let cell = holders.moment.cell;
            let Some(&(_, index)) = before.get(&cell) else { return Ok(None) };
            let keys =
                Vec::from_iter(copied.iter().filter(|it| *it.0 != cell).flat_map(|it| it.1.gone.clone()));
            let since = (!keys.is_empty()).then_some(Since::UnchangedAmong { index, keys });
            let part = if since.is_some() { Some(copy_part(holders, since).await?.part) } else { None };
            self.release(holders).await;
            Ok(part)
        });
        let mut parts =
            Vec::from_iter(copied.values().map(|it| it.part).chain(stayed.await?.into_values().flatten()));
        parts.retain(|part| self.after.is_none() || part.objects > 0);
        let audit = audit.into_inner();
        parts.extend(self.write_part(audit.rescued.clone()).await?);
        let gone = BTreeSet::from_iter(copied.values().flat_map(|it| &it.gone).map(Digest::of));
        let gone = Vec::from_iter(gone.into_iter().map(|it| (it.entry(), Bytes::new())));

        let mut manifest = audit.into_manifest(self.origin.clone(), parts);
        (manifest.starts, manifest.taken_ms) = (cut.starts.clone(), Some(taken_ms));
        (manifest.after, manifest.gone) =
            (self.after.map(|it| it.manifest.link()), self.write_part(gone).await?);
        Ok(Made { manifest, matches: copied.values().map(|it| it.matches).sum(), places })
    }

    async fn release(&self, holders: &Holders) {
        if self.is_of_a_chain() { holders.rest(self.tool).await } else { holders.release(self.tool).await }
    }

    /// For objects that are in no cell, if there are any.
    async fn write_part(&self, objects: Objects) -> Result<Option<Part>> {
        if objects.is_empty() {
            return Ok(None);
        }
        let number = self.parts_begun.replace(self.parts_begun.get() + 1);
        let mut writer = Writer::create(self.folder, self.prefix, number).await?;
        writer.push(objects).await?;
        writer.finish(self.folder).await.map(Some)
    }

    /// Counts a step's bytes, and waits until the rate allows for them.
    async fn pace(&self, bytes: u64) -> Result<()> {
        let (reach, plan) = (self.tool.cluster.reach, self.tool.plan);
        self.copied_bytes.update(|sum| sum + bytes);
        ensure!(
            self.copied_bytes.get() <= plan.max_bytes,
            "these objects have more than {} MiB: give a longer prefix, or use the `export` command with an admin token or on a backup",
            plan.max_bytes >> 20
        );
        // The step itself took some of this time, so a little of the past may be used.
        let earliest = reach.now().saturating_sub(Duration::from_secs(1) / STEPS_PER_S as u32);
        self.next_step_at
            .update(|at| at.max(earliest) + Duration::from_secs_f64(bytes as f64 / plan.bytes_per_s as f64));
        if let Some(early) = self.next_step_at.get().checked_sub(reach.now()) {
            reach.sleep(early).await;
        }
        Ok(())
    }

    /// Has the first holder make the cell's part. Returns its last answer, with the doubts and the gone keys of all. `None` if it drops out.
    async fn try_part(
        &self,
        holders: &mut Holders,
        selection: Selection,
        bytes: usize,
    ) -> Result<Option<Copied>> {
        let (tool, plan, prefix) = (self.tool, self.tool.plan, self.prefix.into());
        let part = self.parts_begun.replace(self.parts_begun.get() + 1);
        let shared = plan.shared.clone().zip(self.claim.map(String::from));
        let begin = Step::Begin { moment: holders.moment, prefix, part, selection, shared };
        if holders.ask_first(tool, begin).await?.is_none() {
            return Ok(None);
        }
        let name = Part::new(part).file(self.prefix);
        let cannot = || format!("cannot write {name}");
        let mut file = match plan.shared {
            None => Some(self.folder.create(&name).await.with_context(cannot)?),
            Some(_) => None,
        };
        let (mut step, mut paced, mut doubts, mut gone) = (0, 0, Vec::new(), Vec::new());
        loop {
            let mut copied = match holders.ask_first(tool, Step::Copy { part, step, bytes }).await? {
                Some(Answer::Copied(copied)) => copied,
                Some(_) => bail!(OTHER_BUILD),
                None => return Ok(None),
            };
            doubts.append(&mut copied.doubts);
            gone.append(&mut copied.gone);
            if let Some(file) = &mut file {
                file.append(std::mem::take(&mut copied.frames)).await.with_context(cannot)?;
            }
            self.pace(copied.plain_bytes - paced).await?;
            (step, paced) = (step + 1, copied.plain_bytes);
            if copied.is_last {
                if let Some(file) = file {
                    file.finish().await.with_context(cannot)?;
                }
                check_size(self.folder, &name, copied.part).await?;
                return Ok(Some(Copied { doubts, gone, ..copied }));
            }
        }
    }
}
