//! Copies one moment of the world: all of it for a backup, or the objects that have a prefix.
//!
//! The nodes work side by side, each on one cell at a time. The tool sets the pace, and never reads a log.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use unzoned_api::Key;
use unzoned_cell::flatten::Dealings;
use unzoned_cell::{CellId, NodeId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::audit::Audit;
use crate::call::{Answer, Caller, Copied, Keys, Page, Selection, Step};
use crate::claim;
use crate::cut::make_cut;
use crate::frames::{Objects, Part};
use crate::holders::{Holders, MomentLost, NoRoom, Tool};
use crate::reach::Cluster;
use crate::{Archive, Dispatch, Folder, InMemory, Manifest, NewFile, Plan};

/// A node takes at least this many steps a second, so that a low rate is an even one.
const STEPS_PER_S: u64 = 16;
const LEAST_STEP_BYTES: u64 = 16 << 10;
const ASK_FOR_ROOM_EVERY: Duration = Duration::from_secs(1);
const OTHER_BUILD: &str = "a node's answer makes no sense: use the same build as the nodes";

/// Backs the world up into an empty folder. After an error, what is in the folder does not pass for a backup.
pub async fn back_up(reach: &impl Dispatch, folder: &impl Folder, plan: &Plan) -> Result<Manifest> {
    claim::make(reach, folder, plan.origin.id).await?;
    let make = async {
        let (manifest, _) = copy(reach, folder, plan, Selection::default(), true).await?;
        claim::check(folder, plan.origin.id).await?;
        manifest.publish(folder).await.map(|()| manifest)
    };
    let outcome = make.await;
    claim::withdraw(folder, plan.origin.id).await;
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
    let (manifest, _) = copy(reach, &folder, plan, selection, false).await?;
    Ok(Archive { manifest, folder })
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

/// The first of these keys after `after`, at one moment.
pub async fn list(
    reach: &impl Dispatch,
    plan: &Plan,
    keys: Keys,
    after: Option<Key>,
    limit: usize,
) -> Result<Listing> {
    let page = Some(Page { after, limit: limit.saturating_add(1) });
    let (folder, selection) = (InMemory::default(), Selection { keys, page, ..Selection::default() });
    let (manifest, total) = copy(reach, &folder, plan, selection, false).await?;
    let mut keys = Vec::new();
    let gather = |key, _| {
        keys.push(key);
        Ok(())
    };
    Archive { manifest, folder }.for_each(gather).await?;
    keys.sort_unstable();
    let more = keys.len() > limit;
    keys.truncate(limit);
    Ok(Listing { keys, total, more })
}

/// Also returns how many objects have the prefix.
async fn copy(
    reach: &impl Dispatch,
    folder: &impl Folder,
    plan: &Plan,
    selection: Selection,
    is_claimed: bool,
) -> Result<(Manifest, u64)> {
    let (cluster, caller) =
        (Cluster::find(reach, plan.patience).await?, Caller::new(reach, plan.origin.id, plan.patience));
    let tool = Tool { cluster, caller, plan };
    let copier = Copier {
        tool,
        folder,
        selection,
        parts_begun: Cell::new(0),
        copied_bytes: Cell::new(0),
        next_step_at: Cell::default(),
    };
    let outcome = copier.tool.caller.during(copier.attempts()).await;
    let is_used =
        |number| outcome.as_ref().is_ok_and(|(it, _)| it.parts.iter().any(|it| it.number == number));
    for number in (0..copier.parts_begun.get()).filter(|&number| !is_used(number)) {
        // Somebody may have emptied the folder while this stalled, and begun another backup there.
        if is_claimed && claim::check(folder, plan.origin.id).await.is_err() {
            break;
        }
        // No manifest names it, so one that stays only takes room.
        _ = folder.remove(&Part::new(number).file()).await;
    }
    outcome
}

struct Copier<'a, D, F> {
    tool: Tool<'a, D>,
    folder: &'a F,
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

impl<D: Dispatch, F: Folder> Copier<'_, D, F> {
    async fn attempts(&self) -> Result<(Manifest, u64)> {
        let (Tool { cluster, caller, plan }, mut restarts, mut waits) = (&self.tool, 0, 0_u64);
        loop {
            match self.attempt().await {
                Err(lost) if lost.is::<MomentLost>() && restarts < plan.max_restarts => {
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

    async fn attempt(&self) -> Result<(Manifest, u64)> {
        let (tool, plan) = (&self.tool, self.tool.plan);
        self.copied_bytes.set(0);
        let (cut, holders) = make_cut(tool).await?;
        let (mut shares, mut audit) = (Shares::new(holders), Audit::new(plan, &cut));

        let settled = shares.each(async |holders| {
            match holders
                .prepare(tool, Step::Settle { moment: holders.moment, salvage: plan.salvage })
                .await?
            {
                Answer::Settled { dealings, on_record } => Ok((dealings, on_record)),
                _ => bail!(OTHER_BUILD),
            }
        });
        let (dealings, on_record): (Vec<Dealings>, Vec<Vec<Key>>) = settled.await?.into_values().unzip();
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
        tool.cluster.reach.tell(&format!(
            "the moment is taken, and {} nodes copy its {} cells",
            shares.0.len(),
            cut.cells.len()
        ));

        let even_bytes =
            (plan.bytes_per_s / STEPS_PER_S / shares.0.len().max(1) as u64).max(LEAST_STEP_BYTES);
        let (step_bytes, audit) = (even_bytes.min(plan.step_bytes as u64) as usize, RefCell::new(audit));
        let copied = shares.each(async |holders| {
            let selection =
                Selection { except: taken[&holders.moment.cell].clone(), ..self.selection.clone() };
            let last = loop {
                holders.catch_up(tool).await?;
                if let Some(last) = self.try_part(holders, selection.clone(), step_bytes).await? {
                    break last;
                }
            };
            last.doubts.into_iter().try_for_each(|doubt| audit.borrow_mut().doubt(doubt))?;
            tool.cluster.reach.tell(&format!("cell {}: copied", holders.moment.cell));
            holders.release(tool).await;
            Ok((last.part, last.matches))
        });
        let (mut parts, matches): (Vec<Part>, Vec<u64>) = copied.await?.into_values().unzip();
        let audit = audit.into_inner();
        if !audit.rescued.is_empty() {
            parts.push(self.write_part(&audit.rescued).await?);
        }
        Ok((audit.into_manifest(parts).with_starts(cut.starts.clone()), matches.iter().sum()))
    }

    /// For objects that are in no cell.
    async fn write_part(&self, objects: &Objects) -> Result<Part> {
        let (mut part, mut frames) =
            (Part::new(self.parts_begun.replace(self.parts_begun.get() + 1)), Vec::new());
        objects.chunks(1).for_each(|object| part.frame(object, &mut frames));
        let cannot = || format!("cannot write {}", part.file());
        let mut file = self.folder.create(&part.file()).await.with_context(cannot)?;
        file.append(frames.into()).await.with_context(cannot)?;
        file.finish().await.with_context(cannot)?;
        Ok(part)
    }

    /// Counts a step's bytes, and waits until the rate allows for them.
    async fn pace(&self, bytes: u64) -> Result<()> {
        let (reach, plan) = (self.tool.cluster.reach, self.tool.plan);
        self.copied_bytes.update(|sum| sum + bytes);
        ensure!(
            self.copied_bytes.get() <= plan.max_bytes,
            "these objects have more than {} MiB: give a longer prefix, or use the `export` command",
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

    /// Has the first holder make the cell's part. Returns its last answer, with the doubts of all. `None` if it drops out.
    async fn try_part(
        &self,
        holders: &mut Holders,
        selection: Selection,
        bytes: usize,
    ) -> Result<Option<Copied>> {
        let (tool, plan) = (&self.tool, self.tool.plan);
        let part = self.parts_begun.replace(self.parts_begun.get() + 1);
        let begin = Step::Begin { moment: holders.moment, part, selection, shared: plan.shared.clone() };
        if holders.ask_first(tool, begin).await?.is_none() {
            return Ok(None);
        }
        let name = Part::new(part).file();
        let cannot = || format!("cannot write {name}");
        let mut file = match plan.shared {
            None => Some(self.folder.create(&name).await.with_context(cannot)?),
            Some(_) => None,
        };
        let (mut step, mut written, mut doubts) = (0, 0, Vec::new());
        loop {
            let mut copied = match holders.ask_first(tool, Step::Copy { part, step, bytes }).await? {
                Some(Answer::Copied(copied)) => copied,
                Some(_) => bail!(OTHER_BUILD),
                None => return Ok(None),
            };
            doubts.append(&mut copied.doubts);
            if let Some(file) = &mut file {
                file.append(std::mem::take(&mut copied.frames)).await.with_context(cannot)?;
            }
            self.pace(copied.part.bytes - written).await?;
            (step, written) = (step + 1, copied.part.bytes);
            if copied.is_last {
                if let Some(file) = file {
                    file.finish().await.with_context(cannot)?;
                }
                let size = self.folder.size(&name).await.with_context(|| format!("cannot find {name}"))?;
                ensure!(size == written, "{name} has {size} bytes, though {written} were written");
                return Ok(Some(Copied { doubts, ..copied }));
            }
        }
    }
}
