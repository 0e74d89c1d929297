//! A node that owns 100,000 objects fails in the middle of a commit.

use anyhow::Result;
use unzoned_cell::CellId;
use unzoned_chaos::lists::Round;
use unzoned_chaos::rig::{Dial, Rig, Signal};
use unzoned_chaos::until;

use crate::{CROWD, conclude, homed_in, on_cluster};

const OBJECTS: usize = 100_000;
const CELL: CellId = CellId(0);
/// A long election timeout lets the owner keep its cell while the test takes aim.
const FLAGS: &str = "--gateways 1 --election-timeout-ms 1000 --checkpoint-after 2MiB --retained-log 1MiB";

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_owns_100_000_objects_is_killed_mid_commit() {
    on_cluster(3, FLAGS, async |rig| {
        let (round, owner) = stall_mid_commit(rig).await?;
        rig.stop(&[owner], Signal::KILL).await?;
        carry_on_without_it(rig, &round).await?;
        rig.restart(&[owner])?;
        conclude(rig, round).await
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_owns_100_000_objects_is_paused_mid_commit() {
    on_cluster(3, FLAGS, async |rig| {
        let (round, owner) = stall_mid_commit(rig).await?;
        rig.process(owner).signal(Signal::STOP);
        carry_on_without_it(rig, &round).await?;
        rig.process(owner).signal(Signal::CONT);
        round.goes_on(200).await?;
        conclude(rig, round).await
    })
    .await;
}

/// Fills one cell and loads it. Returns its leader, which is waiting in a sync that no disk has finished.
async fn stall_mid_commit(rig: &Rig) -> Result<(Round, usize)> {
    let mut round = Round::new(&rig.urls());
    round.fill(homed_in(rig, CELL).take(OBJECTS).collect()).await?;
    round.play(CROWD, 1);
    round.goes_on(200).await?;

    let mut owner = None;
    until("the cell to have a leader", async || {
        let health = rig.health().await;
        let leaders = health.leaders().filter(|(_, replica)| replica.cell == CELL);
        owner = leaders.max_by_key(|(_, replica)| replica.term).map(|(node, _)| node);
        owner.is_some()
    })
    .await?;
    let owner = owner.expect("it was waited for");
    rig.shims.iter().for_each(|shim| shim.set(Dial::SyncDelayMs, i32::MAX.into()));
    until("the owner to start a sync", async || rig.shims[owner].get(Dial::CallsHit) > 0).await?;
    Ok((round, owner))
}

async fn carry_on_without_it(rig: &Rig, round: &Round) -> Result<()> {
    rig.shims.iter().for_each(|shim| shim.set(Dial::SyncDelayMs, 0));
    round.goes_on(200).await?;
    round.read_everything().await
}
