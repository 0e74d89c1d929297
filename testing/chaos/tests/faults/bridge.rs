//! Two nodes of five are cut off from two others, in silence. Only the fifth reaches all, so for each cut link
//! two of the three possible relays are of no use, and do not say so.

use anyhow::{Result, ensure};
use unzoned_cell::CellId;
use unzoned_chaos::game::Order;
use unzoned_chaos::lists::Round;
use unzoned_chaos::rig::{Link, Rig, Trouble};
use unzoned_check::Answer;

use crate::{CROWD, conclude, homed_in, on_cluster};

const CUTS: [(usize, usize); 4] = [(0, 2), (0, 3), (1, 2), (1, 3)];

#[tokio::test(flavor = "multi_thread")]
async fn every_node_commits_in_every_cell_while_only_one_node_joins_two_pairs() {
    let both_ways = |rig: &Rig| CUTS.map(|(a, b)| [rig.link(a, b), rig.link(b, a)]).concat();
    on_cluster(5, "", async |rig| play_across(rig, &both_ways(rig)).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_same_holds_if_the_pairs_are_cut_one_way() {
    on_cluster(5, "", async |rig| play_across(rig, &CUTS.map(|(a, b)| rig.link(a, b))).await).await;
}

async fn play_across(rig: &Rig, cut: &[Link]) -> Result<()> {
    let mut round = Round::new(&rig.urls());
    round.play(CROWD, 1);
    round.goes_on(500).await?;

    rig.network.spoil(cut, Trouble::BlackHole);
    for node in rig.nodes() {
        let lists = (0..rig.shape.cells()).filter_map(|cell| homed_in(rig, CellId(cell as _)).nth(node));
        let order = Order { appends: lists.collect(), ..Order::default() };
        let commits = async {
            while !matches!(round.ask(&order, Some(node)).await?, Answer::Committed(_)) {}
            anyhow::Ok(())
        };
        unzoned_chaos::within("a task to commit across the cut", commits).await??;
    }
    round.goes_on(500).await?;
    ensure!(rig.health().await.total("links_relayed") > 0, "nothing went through a relay");

    rig.network.heal(cut);
    round.goes_on(500).await?;
    conclude(rig, round).await.map(drop)
}
