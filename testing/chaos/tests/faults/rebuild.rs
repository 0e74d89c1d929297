//! A node stays away until its seats are given to others, and more goes wrong before they have caught up.

use anyhow::{Context, Result, ensure};
use unzoned_cell::{CellId, NodeId, Status, Wish};
use unzoned_chaos::game::Order;
use unzoned_chaos::lists::Round;
use unzoned_chaos::rig::{Crash, Dial, Rig, Signal, Trouble, disk};
use unzoned_chaos::until;

use crate::{CROWD, commit, conclude, homed_in, on_cluster};

const CELL: CellId = CellId(0);
const LISTS: usize = 10_000;
/// The delay of a disk that hangs. Cut links would not do to hold a newcomer back: a node that reaches no other gets no seat.
const HUNG_MS: i64 = i32::MAX as i64;
const FLAGS: &str = "--gateways 1 --task-deadline-ms 2000 --replace-after-ms 3000 \
                     --checkpoint-after 64KiB --retained-log 32KiB";

/// The four nodes, by their part in [`CELL`].
struct Cast {
    lost: usize,
    staying: [usize; 2],
    newcomer: usize,
    /// By the nodes' numbers.
    ids: Vec<NodeId>,
}

#[tokio::test(flavor = "multi_thread")]
async fn after_power_cuts_during_a_rebuild_a_cell_goes_on_without_its_lost_node_and_loses_nothing() {
    cut_power_during_a_rebuild(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rebuild_outlives_a_power_cut_at_one_of_the_nodes_that_stay() {
    cut_power_during_a_rebuild(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rebuild_outlives_a_power_cut_at_every_node_that_is_left() {
    cut_power_during_a_rebuild(2).await;
}

/// Makes the cuts from this one on. Only the first that is made is sure to come before the rebuild is over.
async fn cut_power_during_a_rebuild(first: usize) {
    on_cluster(4, FLAGS, async |rig| {
        let (round, Cast { lost, staying, newcomer, ids }) = begin(rig).await?;
        // With this disk the rebuild starts, but is nowhere near its end when the disk hangs altogether.
        rig.shims[newcomer].set(Dial::SyncDelayMs, 1000);
        rig.stop(&[lost], Signal::KILL).await?;
        until("the rebuild to start", async || replica(rig, newcomer).await.is_some()).await?;
        rig.shims[newcomer].set(Dial::SyncDelayMs, HUNG_MS);
        round.goes_on(100).await?;

        await_wish(rig, "the lost node to leave the roll", |it| !it.roll.nodes.contains(&ids[lost])).await?;
        ensure!(!has_vote(rig, ids[newcomer]).await, "the rebuild was over before the first power cut");

        let cuts = [&[staying[0], newcomer][..], &[staying[1]], &[staying[0], staying[1], newcomer]];
        for (turn, nodes) in cuts.into_iter().enumerate().skip(first) {
            rig.crash(nodes, Crash::PowerCut).await?;
            rig.shims[newcomer].set(Dial::SyncDelayMs, 0);
            rig.restart(nodes)?;
            commit_in_cell(rig, &round, turn, staying[0]).await?;
        }

        // The newcomer's disk may have kept other cells from striking it off, and those do need it.
        rig.restart(&[lost])?;
        round.goes_on(300).await?;
        conclude(rig, round).await
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_returns_after_it_was_replaced_is_dismissed_by_its_cells() {
    on_cluster(4, FLAGS, async |rig| {
        let (round, Cast { lost, newcomer, ids, .. }) = begin(rig).await?;
        rig.process(lost).signal(Signal::STOP);
        until("the newcomer to have the seat", async || {
            rig.health().await.leaders().any(|(_, it)| it.cell == CELL && it.voters.contains(&ids[newcomer]))
        })
        .await?;
        rig.process(lost).signal(Signal::CONT);
        until("the old replica to be erased", async || {
            rig.health().await.0[lost].as_ref().is_some_and(|it| it.replicas.iter().all(|it| it.cell != CELL))
        })
        .await?;
        round.goes_on(300).await?;
        conclude(rig, round).await
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_muster_during_a_rebuild_waits_for_the_newcomer_and_not_for_the_lost_node() {
    on_cluster(4, FLAGS, async |rig| {
        let (round, Cast { lost, staying, newcomer, ids }) = begin(rig).await?;
        // The newcomer cannot catch up, so the seat does not change hands.
        rig.shims[newcomer].set(Dial::SyncDelayMs, HUNG_MS);
        rig.stop(&[lost], Signal::KILL).await?;
        disk::erase(&rig.process(lost).data)?;
        let roll = [staying[0], staying[1], newcomer].map(|node| ids[node]).into();
        await_wish(rig, "the newcomer to replace the lost node on the roll", |it| it.roll.nodes == roll)
            .await?;
        rig.crash(&[staying[0]], Crash::PowerCut).await?;

        // The muster must not hear the newcomer. By now no majority is left to strike it off the roll.
        let links = staying.map(|node| [rig.link(node, newcomer), rig.link(newcomer, node)]).concat();
        rig.network.spoil(&links, Trouble::BlackHole);
        rig.shims[newcomer].set(Dial::SyncDelayMs, 0);
        until("the rebuild to start", async || replica(rig, newcomer).await.is_some()).await?;
        ensure!(!has_vote(rig, ids[newcomer]).await, "the rebuild was over before the power cut");
        rig.restart(&[staying[0]])?;
        await_plea(rig, &staying, ids[newcomer]).await?;

        rig.network.heal(&links);
        commit_in_cell(rig, &round, 0, staying[0]).await?;
        rig.restart(&[lost])?;
        conclude(rig, round).await
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_muster_summons_a_node_that_is_on_the_roll_but_has_neither_its_disk_nor_a_seat() {
    on_cluster(4, FLAGS, async |rig| {
        let (round, Cast { lost, staying, newcomer, ids }) = begin(rig).await?;
        // The planner moves a seat only on the word of a leader, so the leader must stay in touch with etcd.
        let health = rig.health().await;
        let mut seated = [lost, staying[0], staying[1]];
        seated.sort_by_key(|&node| health.leaders().any(|(at, it)| at == node && it.cell == CELL));
        let [lost, staying @ ..] = seated;

        // etcd gives it up, but the cell still hears it. The newcomer cannot catch up and take its vote.
        rig.shims[newcomer].set(Dial::SyncDelayMs, HUNG_MS);
        let links = [rig.link(lost, rig.etcd())];
        rig.network.spoil(&links, Trouble::BlackHole);
        await_wish(rig, "the node to lose its seat and stay on the roll", |it| {
            !it.seats.contains(&ids[lost]) && it.roll.nodes.contains(&ids[lost])
        })
        .await?;
        // Both at once, so that no leader is left to strike the first off the roll.
        rig.crash(&[lost, staying[0]], Crash::PowerCut).await?;
        disk::erase(&rig.process(lost).data)?;
        ensure!(!has_vote(rig, ids[newcomer]).await, "the rebuild was over before the power cut");
        rig.shims[newcomer].set(Dial::SyncDelayMs, 0);
        rig.network.heal(&links);
        rig.restart(&[staying[0]])?;
        await_plea(rig, &[staying[0], staying[1], newcomer], ids[lost]).await?;

        rig.restart(&[lost])?;
        commit_in_cell(rig, &round, 0, staying[0]).await?;
        conclude(rig, round).await
    })
    .await;
}

/// Fills the cell past what its log retains, and sets the players going.
async fn begin(rig: &Rig) -> Result<(Round, Cast)> {
    let health = rig.health().await;
    let hosts = |&node: &usize| health.0[node].iter().flat_map(|it| &it.replicas).any(|it| it.cell == CELL);
    let (seated, spare): (Vec<usize>, Vec<usize>) = rig.nodes().partition(hosts);
    let [lost, one, other] = seated.try_into().ok().context("the cell is not on three nodes")?;
    let ids = health.0.iter().map(|node| Some(node.as_ref()?.id)).collect::<Option<_>>();
    let ids = ids.context("a node does not answer")?;

    let mut round = Round::new(&rig.urls());
    round.fill(homed_in(rig, CELL).take(LISTS).collect()).await?;
    round.play(CROWD, 1);
    round.goes_on(200).await?;
    Ok((round, Cast { lost, staying: [one, other], newcomer: spare[0], ids }))
}

async fn replica(rig: &Rig, node: usize) -> Option<Status> {
    rig.health().await.0.swap_remove(node)?.replicas.into_iter().find(|it| it.cell == CELL)
}

async fn has_vote(rig: &Rig, id: NodeId) -> bool {
    rig.health().await.voters().any(|(_, it)| it.cell == CELL && it.voters.contains(&id))
}

async fn await_wish(rig: &Rig, what: &str, holds: impl Fn(&Wish) -> bool) -> Result<()> {
    until(what, async || rig.map().await.is_some_and(|map| holds(&map.cells[&CELL]))).await
}

/// Waits until the cell has no leader, and each of these nodes says that it needs `missing` and nobody else.
async fn await_plea(rig: &Rig, nodes: &[usize], missing: NodeId) -> Result<()> {
    let plea = format!("lost its majority, and waits for the nodes with ids [{}]", missing.0);
    until(&format!("the cell to say that it has {plea}"), async || {
        let health = rig.health().await;
        let pleads = |&node: &usize| {
            let mut replicas = health.0[node].iter().flat_map(|it| &it.replicas);
            replicas.any(|it| it.cell == CELL && it.trouble.as_ref().is_some_and(|it| it.contains(&plea)))
        };
        nodes.iter().all(pleads) && health.leaders().all(|(_, it)| it.cell != CELL)
    })
    .await
}

/// Writes a list that nobody has used, another in each turn. That takes a commit in its home, wherever the task runs.
async fn commit_in_cell(rig: &Rig, round: &Round, turn: usize, node: usize) -> Result<()> {
    let appends = Vec::from_iter(homed_in(rig, CELL).nth(LISTS + turn));
    commit(round, &Order { appends, ..Order::default() }, node).await
}
