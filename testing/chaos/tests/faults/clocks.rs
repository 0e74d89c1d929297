//! The machines' clocks go back, also for the store, which asks the kernel itself.

#![cfg(target_arch = "x86_64")]

use anyhow::Result;
use unzoned_chaos::lists::Round;
use unzoned_chaos::rig::{Crash, Dial, Rig};

use crate::{CROWD, conclude, on_cluster};

const FAST_BY_S: i64 = 600;
/// The crowd takes longer over these than a node takes to tell etcd how far it has written, and when.
const TASKS: usize = 1200;

#[tokio::test(flavor = "multi_thread")]
async fn a_world_goes_on_after_a_power_cut_though_its_clocks_had_been_fast() {
    on_cluster(3, "", async |rig| put_the_clocks_back(rig, Crash::PowerCut).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_world_goes_on_when_its_clocks_are_put_back_under_load_and_all_nodes_are_then_killed() {
    on_cluster(3, "", async |rig| put_the_clocks_back(rig, Crash::Kill).await).await;
}

async fn put_the_clocks_back(rig: &Rig, crash: Crash) -> Result<()> {
    let all = Vec::from_iter(rig.nodes());
    let shift_clocks = |by_s| rig.shims.iter().for_each(|shim| shim.set(Dial::KernelClockShiftS, by_s));
    rig.crash(&all, Crash::Kill).await?;
    shift_clocks(FAST_BY_S);
    rig.restart(&all)?;
    rig.whole().await?;
    let mut round = Round::new(&rig.urls());
    round.play(CROWD, 1);
    round.goes_on(TASKS).await?;

    if let Crash::Kill = crash {
        shift_clocks(0);
        round.goes_on(10).await?;
    }
    rig.crash(&all, crash).await?;
    shift_clocks(0);
    rig.restart(&all)?;
    round.goes_on(200).await?;
    conclude(rig, round).await.map(drop)
}
