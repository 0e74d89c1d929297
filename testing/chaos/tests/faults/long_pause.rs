//! A leader's node is paused for longer than every timeout but a session's, and wakes believing that it leads.

use std::time::Duration;

use anyhow::{Context, Result};
use unzoned_chaos::lists::Round;
use unzoned_chaos::rig::{Rig, Signal};

use crate::{CROWD, conclude, on_cluster};

const PAUSE: Duration = Duration::from_secs(150);
/// Every timeout has its default. The log is short, so that the sleeper needs a snapshot.
const FLAGS: &str = "--gateways 1 --checkpoint-after 256KiB --retained-log 128KiB";

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes three minutes"]
async fn a_node_that_is_paused_for_minutes_catches_up() {
    on_cluster(3, FLAGS, pause_a_leader).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes three minutes"]
async fn a_node_that_is_paused_for_minutes_wakes_to_find_itself_replaced() {
    on_cluster(4, FLAGS, pause_a_leader).await;
}

async fn pause_a_leader(rig: &Rig) -> Result<()> {
    let mut round = Round::new(&rig.urls());
    round.play(CROWD, 1);
    round.goes_on(1000).await?;
    let (sleeper, _) = rig.health().await.leaders().next().context("no cell has a leader")?;

    rig.process(sleeper).signal(Signal::STOP);
    let pause = std::time::Instant::now();
    while pause.elapsed() < PAUSE {
        round.goes_on(200).await?;
    }
    rig.process(sleeper).signal(Signal::CONT);
    round.goes_on(1000).await?;
    conclude(rig, round).await.map(drop)
}
