//! A node stays away until its seats are given to others, and more goes wrong before they have caught up.

use anyhow::{Context, Result};
use unzoned_cell::{CellId, Status};
use unzoned_chaos::lists::Round;
use unzoned_chaos::rig::{Crash, Dial, Rig, Signal, Trouble, disk};
use unzoned_chaos::until;

use crate::{CROWD, conclude, homed_in, on_cluster};

const CELL: CellId = CellId(0);
const FLAGS: &str = "--gateways 1 --task-deadline-ms 2000 --replace-after-ms 3000 \
                     --checkpoint-after 64KiB --retained-log 32KiB";

/// The four nodes, by their part in [`CELL`].
struct Cast {
    lost: usize,
    staying: [usize; 2],
    newcomer: usize,
}

#[tokio::test(flavor = "multi_thread")]
async fn crashes_during_a_rebuild_stop_a_cell_until_the_lost_node_is_back_and_lose_nothing() {
    on_cluster(4, FLAGS, async |rig| {
        let (round, Cast { lost, staying, newcomer }) = begin(rig).await?;
        // With this disk the rebuild starts, but is nowhere near its end when the disk hangs altogether.
        rig.shims[newcomer].set(Dial::SyncDelayMs, 1000);
        rig.stop(&[lost], Signal::KILL).await?;
        until("the rebuild to start", async || replica(rig, newcomer).await.is_some()).await?;
        rig.shims[newcomer].set(Dial::SyncDelayMs, i32::MAX.into());
        round.goes_on(100).await?;

        rig.crash(&[staying[0], newcomer], Crash::PowerCut).await?;
        rig.shims[newcomer].set(Dial::SyncDelayMs, 0);
        rig.restart(&[staying[0], newcomer])?;
        await_plea(rig, &staying).await?;
        for nodes in [&[staying[1]][..], &[staying[0], staying[1], newcomer]] {
            rig.crash(nodes, Crash::PowerCut).await?;
            rig.restart(nodes)?;
            await_plea(rig, &staying).await?;
        }

        rig.restart(&[lost])?;
        round.goes_on(300).await?;
        conclude(rig, round).await
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_returns_after_it_was_replaced_is_dismissed_by_its_cells() {
    on_cluster(4, FLAGS, async |rig| {
        let (round, Cast { lost, newcomer, .. }) = begin(rig).await?;
        rig.process(lost).signal(Signal::STOP);
        until("the newcomer to have the seat", async || {
            let health = rig.health().await;
            let id = health.0[newcomer].as_ref().map(|node| node.id);
            health.leaders().any(|(_, it)| it.cell == CELL && id.is_some_and(|id| it.voters.contains(&id)))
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
async fn a_muster_summons_a_node_that_has_neither_its_disk_nor_a_place_in_the_layout() {
    on_cluster(4, FLAGS, async |rig| {
        let (round, Cast { lost, staying, newcomer }) = begin(rig).await?;
        // The newcomer cannot catch up, so the seat does not change hands.
        let links = staying.map(|node| [rig.link(node, newcomer), rig.link(newcomer, node)]).concat();
        rig.network.spoil(&links, Trouble::BlackHole);
        rig.stop(&[lost], Signal::KILL).await?;
        disk::erase(&rig.process(lost).data)?;
        until("the rebuild to start", async || replica(rig, newcomer).await.is_some()).await?;
        rig.crash(&[staying[0]], Crash::PowerCut).await?;
        rig.restart(&[staying[0]])?;
        await_plea(rig, &staying).await?;

        rig.network.heal(&links);
        rig.restart(&[lost])?;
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

    let mut round = Round::new(&rig.urls());
    round.fill(homed_in(rig, CELL).take(10_000).collect()).await?;
    round.play(CROWD, 1);
    round.goes_on(200).await?;
    Ok((round, Cast { lost, staying: [one, other], newcomer: spare[0] }))
}

async fn replica(rig: &Rig, node: usize) -> Option<Status> {
    rig.health().await.0.swap_remove(node)?.replicas.into_iter().find(|it| it.cell == CELL)
}

/// Waits until the cell has stopped, with both of these running, and says that it needs the lost node.
async fn await_plea(rig: &Rig, staying: &[usize; 2]) -> Result<()> {
    until("the cell to ask for its lost node", async || {
        let health = rig.health().await;
        let Some(nodes) = staying.iter().map(|&node| health.0[node].as_ref()).collect::<Option<Vec<_>>>()
        else {
            return false;
        };
        let replicas = nodes.iter().flat_map(|node| &node.replicas).filter(|it| it.cell == CELL);
        let mut troubles = replicas.filter_map(|it| it.trouble.as_ref());
        troubles.any(|trouble| trouble.contains("lost its majority"))
            && health.leaders().all(|(_, it)| it.cell != CELL)
    })
    .await
}
