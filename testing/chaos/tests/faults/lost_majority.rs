//! One cell loses its majority. Only what needs it fails, and says so, and it resumes with nothing lost.

use anyhow::{Context, bail};
use unzoned_cell::NodeId;
use unzoned_chaos::game::Order;
use unzoned_chaos::lists::Round;
use unzoned_chaos::rig::Crash;
use unzoned_check::Answer;

use crate::{CROWD, commit, conclude, homed_in, on_cluster};

const FLAGS: &str = "--gateways 1 --task-deadline-ms 2000";

#[tokio::test(flavor = "multi_thread")]
async fn the_world_carries_on_round_a_cell_that_has_lost_its_majority() {
    lose_a_majority(Crash::Kill).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_world_carries_on_round_a_cell_whose_majority_has_lost_power() {
    lose_a_majority(Crash::PowerCut).await;
}

async fn lose_a_majority(crash: Crash) {
    on_cluster(5, FLAGS, async |rig| {
        let health = rig.health().await;
        let (_, lost) = health.leaders().next().context("no cell has a leader")?;
        let doomed = &lost.voters[..2];
        let is_spared = |voters: &[NodeId]| !doomed.iter().all(|id| voters.contains(id));
        let (_, spared) =
            health.leaders().find(|(_, it)| is_spared(&it.voters)).context("no cell is spared")?;
        let is_doomed = |&node: &usize| health.0[node].as_ref().is_some_and(|it| doomed.contains(&it.id));
        let (victims, survivors): (Vec<usize>, Vec<usize>) = rig.nodes().partition(is_doomed);

        let mut round = Round::new(&rig.urls());
        round.play(CROWD, 1);
        round.goes_on(300).await?;
        rig.crash(&victims, crash).await?;

        let append = |key| Order { appends: vec![key], ..Order::default() };
        let (mut lost_lists, mut spared_lists) = (homed_in(rig, lost.cell), homed_in(rig, spared.cell));
        let needy = append(lost_lists.next().expect("there is no end to them"));
        match round.ask(&needy, Some(survivors[0])).await? {
            Answer::Rejected { code, .. } if code == "unavailable" => {}
            other => bail!("a task that needs the lost cell got {other:?}"),
        }
        for (&node, key) in survivors.iter().zip(&mut spared_lists) {
            commit(&round, &append(key), node).await?;
        }

        rig.restart(&victims)?;
        commit(&round, &needy, victims[0]).await?;
        conclude(rig, round).await
    })
    .await;
}
