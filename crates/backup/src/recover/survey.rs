//! Finds the cells that cannot go on by themselves, and their survivors. Each leader only commits an empty note.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use unzoned_cell::query::{Looks, Query, Reply};
use unzoned_cell::{CellId, Era, Layout, NodeId, Origin};

use super::PROOF;
use super::looks::{self, Looked, leaders, look};
use crate::Reach;
use crate::reach::{AT_ONCE, Cluster, RETRY};

/// A cell that was founded just before the loss needs a moment to come into the layout.
const NEWBORN_SHOWS_IN: Duration = Duration::from_secs(2);
/// How long a cell must have had no leader. That is ample for an election, or for a muster that has all its seats.
const LEADERLESS_FOR: Duration = Duration::from_secs(6);

/// A cell that cannot go on by itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wreck {
    pub cell: CellId,
    /// The nodes that answer and have data of it. With none, only a salvage or a backup helps.
    pub survivors: Vec<NodeId>,
    /// Whether the survivors are most of its seats. Then they have every commit, unless a disk is an old copy.
    pub is_whole: bool,
    /// etcd may have lost data, so the cell may have gone on with nodes that the map lacks, and that nobody has asked.
    pub is_doubted: bool,
    /// The nodes on which an earlier run has held it, from a log that is worse than a survivor's. They give way.
    pub(super) outdone: Vec<NodeId>,
    pub origin: Origin,
}

/// Fails if a cell may yet recover by itself, or waits for a node that is not among the `lost`.
pub async fn survey(reach: &impl Reach, lost: &[NodeId], patience: Duration) -> Result<Vec<Wreck>> {
    let cluster = Cluster::find(reach, patience).await?;
    reach.sleep(NEWBORN_SHOWS_IN).await;
    // More may come into it while the others are watched.
    let (mut watched, mut suspects, mut last_era) = (BTreeSet::new(), Vec::new(), Era(0));
    loop {
        let new: Vec<CellId> = cluster.cells().into_iter().filter(|&cell| watched.insert(cell)).collect();
        if new.is_empty() {
            break;
        }
        suspects.extend(leaderless(&cluster, new, &mut last_era).await?);
        cluster.refresh().await;
    }
    suspects.retain(|&cell| cluster.has(cell));
    let mut layout = Layout::clone(&cluster.layout());
    // The map lacks the eras that have begun while etcd was away.
    layout.last_era = layout.last_era.max(last_era);
    let judge = async |&cell: &CellId| {
        let began = reach.now();
        loop {
            let looked = looks::look_everywhere(&cluster, cell).await?;
            let is_patient = reach.now() < began + LEADERLESS_FOR;
            let heard_of = looked.values().flatten().find_map(|looks| looks.leader);
            let is_led = leaders(&looked).next().is_some();
            if is_patient
                && (looks::check_one_era(reach, cell, &looked).is_err() || heard_of.is_some() && !is_led)
            {
                reach.sleep(RETRY).await;
                continue;
            }
            looks::check_one_era(reach, cell, &looked)?;
            if let Some(node) = heard_of.filter(|_| !is_led) {
                bail!("cell {cell} has a leader, {}, whose admin port does not answer", reach.name(node))
            }
            if !is_led {
                return judge(reach, cell, &looked, lost, &layout).map(Some);
            }
            let summary = cluster.order(cell, PROOF).await?;
            let Some(held) = summary.filter(|it| it.held_at.is_some()) else { return Ok(None) };
            // An earlier run has held it. Nodes may have returned since, and this run may name others.
            let wreck = judge(reach, cell, &looked, lost, &layout)?;
            if !wreck.outdone.is_empty() {
                return Ok(Some(wreck));
            }
            return looks::check_none_is_ahead(reach, cell, &looked, &held).map(|()| None);
        }
    };
    let at_once = looks::cells_at_once(&layout);
    stream::iter(&suspects).map(judge).buffered(at_once).try_filter_map(async |it| Ok(it)).try_collect().await
}

/// Those of these cells that show no leader for [`LEADERLESS_FOR`], or one that is held. A leader must commit, or else step down.
///
/// It raises `last_era` to that of each replica that it sees.
async fn leaderless<R: Reach>(
    cluster: &Cluster<'_, R>,
    mut cells: Vec<CellId>,
    last_era: &mut Era,
) -> Result<Vec<CellId>> {
    let reach = cluster.reach;
    let (mut until, give_up) = (reach.now() + LEADERLESS_FOR, reach.now() + cluster.patience);
    while !cells.is_empty() && reach.now() < until {
        // The cell's era. Unless it serves, also the cell, and any node that claims to lead it, and does not commit.
        let probe = async |&cell: &CellId| {
            let (looked, _) = look(cluster, cell, &cluster.replicas(cell)).await;
            let (mut serves, mut is_held, mut claimant) = (false, false, None);
            for node in leaders(&looked) {
                match cluster.ask(node, cell, &Query::Order(PROOF)).await {
                    Some(Reply::Done(summary)) if summary.held_at.is_some() => is_held = true,
                    Some(Reply::Done(_)) => serves = true,
                    _ => claimant = claimant.or(Some(node)),
                }
            }
            let term = looked.values().flatten().map(|looks| looks.term).max();
            (Era::of(term.unwrap_or(0)), (is_held || !serves).then_some((cell, claimant)))
        };
        let (eras, left): (Vec<_>, Vec<_>) = stream::iter(&cells).map(probe).buffered(AT_ONCE).unzip().await;
        *last_era = eras.into_iter().fold(*last_era, Era::max);
        let left = Vec::from_iter(left.into_iter().flatten());
        if let Some((cell, node)) = left.iter().find_map(|&(cell, node)| Some((cell, node?))) {
            ensure!(
                reach.now() < give_up,
                "{} leads cell {cell}, but has neither committed nor stepped down in {} s. Try again",
                reach.name(node),
                cluster.patience.as_secs()
            );
            until = reach.now() + LEADERLESS_FOR;
        }
        cells = left.into_iter().map(|(cell, _)| cell).collect();
        reach.sleep(RETRY).await;
    }
    Ok(cells)
}

fn judge(
    reach: &impl Reach,
    cell: CellId,
    looked: &Looked,
    lost: &[NodeId],
    layout: &Layout,
) -> Result<Wreck> {
    let wish = layout.cells.get(&cell);
    let wished =
        &Vec::from_iter(wish.into_iter().flat_map(|it| it.seats.iter().chain(&it.roll.nodes)).copied());
    looks::check_are_lost(reach, cell, looked, lost)?;
    let best = looks::with_data(looked).map(|(_, looks)| looks).max_by_key(|looks| (looks.end, looks.last));
    // What is left of the replicas that an earlier recovery gave up does not count.
    let era = best.map_or(Era(0), |best| Era::of(best.last.term));
    let mut survivors: BTreeMap<NodeId, &Looks> =
        looks::with_data(looked).filter(|(_, looks)| Era::of(looks.term) >= era).collect();
    let seats: BTreeSet<NodeId> = match best {
        Some(best) => best.seats.iter().copied().collect(),
        None => wished.iter().copied().collect(),
    };
    let missing: Vec<NodeId> = seats.iter().copied().filter(|node| !survivors.contains_key(node)).collect();
    let is_awaited = |node: &&NodeId| !looked.contains_key(node) && !lost.contains(node);
    // All of them, or after a power cut an operator would find them out one run at a time.
    let silent =
        Vec::from_iter(layout.nodes.iter().filter(is_awaited).map(|&node| reach.name(node))).join(",");
    if let Some(node) = missing.iter().chain(wished).find(is_awaited) {
        bail!(
            "cell {cell} could still recover: it waits for {}. Start that, or name it in --lost. \
             All that neither answer nor are named: {silent}",
            reach.name(*node)
        );
    }
    let doubted = wish.filter(|it| it.doubted);
    if let Some(node) = layout.nodes.iter().find(is_awaited).filter(|_| doubted.is_some()) {
        bail!(
            "etcd may have lost data, so a replica of cell {cell} may have moved to {}. Start that, or name it in --lost. \
             All that neither answer nor are named: {silent}",
            reach.name(*node)
        );
    }
    let is_whole = 2 * missing.len() < seats.len();
    let is_half_done = survivors.values().any(|looks| Era::of(looks.term) > era);
    let waits_for_none =
        survivors.values().flat_map(|looks| &looks.seats).chain(wished).all(|node| looked.contains_key(node));
    let is_blank = |node: &&NodeId| matches!(looked.get(node), Some(Some(looks)) if looks.last.index == 0);
    // A muster on a doubted roll may wait for a node that nobody can name.
    let may_have_moved = doubted.is_some();
    // A muster counts the empty disks of learners too.
    let is_emptied = wish.is_some_and(|it| it.holders.iter().filter(is_blank).count() > it.seats.len() / 2);
    let is_held = leaders(looked).next().is_some();
    ensure!(
        !(is_whole && waits_for_none) || is_held || is_half_done || may_have_moved || is_emptied,
        "cell {cell} has all the nodes that it needs, and should recover by itself. Can they reach each other, and etcd?"
    );
    let newest =
        survivors.values().map(|looks| Era::of(looks.term)).chain(wish.map(|it| it.era)).fold(era, Era::max);
    let outdone =
        survivors.extract_if(.., |_, looks| Era::of(looks.last.term) > era).map(|(node, _)| node).collect();
    if let Some(best) = best {
        check_none_was_rebuilding(reach, cell, &survivors, best)?;
    }
    let survivors = Vec::from_iter(survivors.into_keys());
    let era =
        newest.next(layout.time_for_era(reach.unix_s()), survivors.first().copied().unwrap_or(NodeId(0)));
    let after = wish.iter().flat_map(|it| it.past_eras.iter().copied().chain([it.era])).collect();
    let mut origin = Origin { era, after, at: reach.uptime() };
    origin.give_up(lost);
    Ok(Wreck { cell, survivors, is_whole, is_doubted: doubted.is_some(), outdone, origin })
}

/// If all survivors were, the cell is found to be torn once it is held.
fn check_none_was_rebuilding(
    reach: &impl Reach,
    cell: CellId,
    survivors: &BTreeMap<NodeId, &Looks>,
    best: &Looks,
) -> Result<()> {
    let longest = |was_rebuilding: bool| {
        let such = survivors.iter().filter(|(_, looks)| (looks.filled_to > best.last) == was_rebuilding);
        such.max_by_key(|(_, looks)| looks.last).map(|(&node, looks)| (reach.name(node), looks.last))
    };
    let (Some((rebuilt, further)), Some((sound, end))) = (longest(true), longest(false)) else {
        return Ok(());
    };
    let problem = format!(
        "{rebuilt} was rebuilding cell {cell}, and may have parts of tasks that no survivor's log has"
    );
    ensure!(
        further > end,
        "{problem}. Its log has nothing that {sound}'s lacks. Stop it, and name it in --lost. When it is started \
         again, it preserves what it has"
    );
    bail!(
        "{problem}. BUT IT HAS THE LONGEST LOG: that ends at entry {} of term {}, and {sound}'s at entry {} of term {}. \
         To keep the tasks in between, stop the cell's other survivors, name them in --lost, and salvage the world \
         as this command then says. A salvage may hold the last tasks in part. To go on in place and LOSE THE \
         TASKS IN BETWEEN, stop {rebuilt}, and name it in --lost. When it is started again, it preserves what it has",
        further.index,
        further.term,
        end.index,
        end.term
    )
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::FutureExt;
    use unzoned_cell::Position;

    use super::*;

    /// One cell. n1 has its data, and so has n2, which says `Later` until this time. n3 is dead.
    struct Busy {
        until: Duration,
        now: Cell<Duration>,
    }

    impl Reach for Busy {
        async fn layout(&self) -> Option<Layout> {
            let nodes = Vec::from([1, 2, 3].map(NodeId));
            Some(Layout::founded(nodes.clone(), vec![nodes], true))
        }

        async fn ask(&self, node: NodeId, _: CellId, _: &Query) -> Option<Reply> {
            let (last, seats) = (Position { term: 1, index: 9 }, [1, 2, 3].map(NodeId).into());
            match node.0 {
                2 if self.now() < self.until => Some(Reply::Later { leader: None }),
                1 | 2 => Some(Reply::Looks(Looks {
                    leader: None,
                    term: 1,
                    last,
                    end: last,
                    filled_to: last,
                    seats,
                })),
                _ => None,
            }
        }

        async fn sleep(&self, time: Duration) {
            self.now.set(self.now() + time);
        }

        fn now(&self) -> Duration {
            self.now.get()
        }

        fn name(&self, node: NodeId) -> String {
            format!("n{node}")
        }

        fn tell(&self, _: &str) {}
    }

    #[test]
    fn a_node_that_says_later_is_not_taken_for_an_empty_disk() {
        let survivors = |until| {
            let reach = Busy { until, now: Cell::default() };
            let wrecks = survey(&reach, &[NodeId(3)], LEADERLESS_FOR).now_or_never().unwrap();
            wrecks.map(|wrecks| wrecks[0].survivors.clone()).map_err(|error| error.to_string())
        };
        assert_eq!(survivors(2 * NEWBORN_SHOWS_IN + LEADERLESS_FOR), Ok(vec![NodeId(1), NodeId(2)]));
        assert!(survivors(Duration::MAX).unwrap_err().contains("n2 answers, but cannot say"));
    }

    #[test]
    fn a_new_era_is_above_that_of_every_cell_though_the_clock_is_behind() {
        let nodes = Vec::from([1, 2, 3].map(NodeId));
        let (last, filled_to) = (Position { term: 1, index: 9 }, Position::default());
        let looks = Looks { leader: None, term: 1, last, end: last, filled_to, seats: nodes.clone() };
        let reach = Busy { until: Duration::ZERO, now: Cell::default() };
        let layout =
            Layout { last_era: Era(1 << 36), ..Layout::founded(nodes.clone(), vec![nodes.clone()], true) };
        let wreck = judge(&reach, CellId(0), &[(NodeId(3), Some(looks))].into(), &nodes[..2], &layout);
        assert!(wreck.unwrap().origin.era > layout.last_era);
    }

    #[test]
    fn a_salvage_is_offered_if_the_survivor_that_was_rebuilding_has_the_longest_log() {
        let refusal = |rebuilt_to| {
            let nodes = Vec::from([1, 2, 3].map(NodeId));
            let looks = |last, filled_to| {
                let [last, filled_to] = [last, filled_to].map(|index| Position { term: 1, index });
                Some(Looks { leader: None, term: 1, last, end: last, filled_to, seats: nodes.clone() })
            };
            let looked = Looked::from([(NodeId(3), looks(9, 0)), (NodeId(4), looks(rebuilt_to, 300))]);
            let reach = Busy { until: Duration::ZERO, now: Cell::default() };
            let layout = Layout::founded(nodes.clone(), vec![nodes.clone()], true);
            judge(&reach, CellId(0), &looked, &nodes[..2], &layout).unwrap_err().to_string()
        };
        let said = refusal(240);
        assert!(["entry 240", "n3's at entry 9", "salvage"].iter().all(|it| said.contains(it)), "{said}");
        assert!(!refusal(8).contains("salvage"));
    }

    /// One cell. n2 and n3 are dead, and n1 takes itself for the leader until this time.
    struct Bereft(Busy);

    impl Reach for Bereft {
        async fn layout(&self) -> Option<Layout> {
            self.0.layout().await
        }

        async fn ask(&self, node: NodeId, _: CellId, _: &Query) -> Option<Reply> {
            let (last, seats) = (Position { term: 1, index: 9 }, [1, 2, 3].map(NodeId).into());
            let leader = (self.now() < self.0.until).then_some(node);
            (node == NodeId(1)).then_some(Reply::Looks(Looks {
                leader,
                term: 1,
                last,
                end: last,
                filled_to: last,
                seats,
            }))
        }

        async fn sleep(&self, time: Duration) {
            self.0.sleep(time).await;
        }

        fn now(&self) -> Duration {
            self.0.now()
        }

        fn name(&self, node: NodeId) -> String {
            self.0.name(node)
        }

        fn tell(&self, _: &str) {}
    }

    /// See journal/bugs/recover-misses-a-leader.md.
    #[test]
    fn a_cell_is_found_though_its_leader_takes_three_seconds_to_step_down() {
        let wrecks = |seconds| {
            let reach = Bereft(Busy { until: Duration::from_secs(seconds), now: Cell::default() });
            survey(&reach, &[NodeId(2), NodeId(3)], LEADERLESS_FOR).now_or_never().unwrap().unwrap().len()
        };
        assert_eq!(wrecks(1), 1);
        assert_eq!(wrecks(3), 1, "the cell was passed over");
    }

    #[test]
    fn a_leader_that_neither_commits_nor_steps_down_is_an_error() {
        let reach = Bereft(Busy { until: Duration::MAX, now: Cell::default() });
        let wrecks = survey(&reach, &[NodeId(2), NodeId(3)], LEADERLESS_FOR).now_or_never().unwrap();
        assert!(wrecks.unwrap_err().to_string().contains("n1 leads cell 0, but has neither committed nor"));
    }
}
