//! The world grows, shrinks and is restarted under players, watchers and talkers, and nodes die halfway through.

use anyhow::{Context, Result, ensure};
use unzoned_cell::Role;
use unzoned_chaos::judge::{judge, judge_watches};
use unzoned_chaos::lists::{self, Crowd, Legacy};
use unzoned_chaos::rig::{Crash, Dial, Rig, Signal};
use unzoned_chaos::{talk, until};
use unzoned_check::Key;

use crate::{on_cluster, with_latecomers};

/// Objects move slowly enough for a retiring cell to be caught at it.
const FLAGS: &str = "--gateways 1 --move-rate 192KiB --checkpoint-after 256KiB --retained-log 128KiB";
const CROWD: Crowd = Crowd { list_players: 12, list_rate: 200 };
const NEWCOMER: usize = 3;

struct Players {
    lists: lists::Round,
    talk: talk::Round,
}

impl Players {
    async fn start(rig: &Rig) -> Result<Players> {
        let mut lists = lists::Round::new(&rig.urls());
        lists.fill((0..2000).map(|number: u32| Key::from(number.to_string())).collect()).await?;
        lists.play(CROWD, 1);
        lists.watch(4, 1);
        let players = Players { lists, talk: talk::Round::start(&rig.urls(), 6, 1) };
        players.go_on().await.map(|()| players)
    }

    async fn go_on(&self) -> Result<()> {
        self.lists.goes_on(100).await?;
        self.lists.is_seen(20).await?;
        self.talk.goes_on(20).await
    }

    /// Judges all that they saw, and tries their ids again.
    async fn conclude(mut self, rig: &Rig) -> Result<()> {
        self.go_on().await?;
        self.lists.finish().await?;
        let record = self.lists.into_record();
        judge(&record.history)?;
        judge_watches(&record.history, &record.watches, true)?;
        Legacy::of(&record.history).verify(&rig.urls()).await?;
        self.talk.finish().await?.judge()
    }
}

async fn await_first(rig: &Rig, counter: &str) -> Result<()> {
    until(counter, async || rig.health().await.total(counter) > 0).await
}

/// `victim` is given the founder that is the planner.
async fn grow_and_kill(victim: fn(usize) -> usize) {
    with_latecomers(3, 1, FLAGS, async |rig| {
        let players = Players::start(rig).await?;
        let planner = rig.nodes().find(|&node| rig.process(node).times_logged("is now the planner") > 0);
        let victim = victim(planner.context("no node is the planner")?);
        // Three cells hand it slots, one after another, and each step takes a few syncs.
        let slow_down = |ms| rig.shims.iter().for_each(|shim| shim.set(Dial::SyncDelayMs, ms));
        slow_down(50);
        rig.restart(&[NEWCOMER])?;
        await_first(rig, "slots_handed_over").await?;
        rig.stop(&[victim], Signal::KILL).await?;
        slow_down(0);
        players.go_on().await?;
        rig.restart(&[victim])?;
        let map = rig.in_shape().await?;
        ensure!(map.cells.len() == 4, "the world has not grown: {map:?}");
        players.conclude(rig).await
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_world_grows_though_an_old_node_is_killed_halfway() {
    grow_and_kill(|planner| (planner + 1) % 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_world_grows_though_the_new_node_is_killed_halfway() {
    grow_and_kill(|_| NEWCOMER).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_world_grows_though_the_planner_is_killed_halfway() {
    grow_and_kill(|planner| planner).await;
}

/// Drains the first of four founders, and does `harm` while its cell is sending its objects away.
async fn drain_and(flags: &str, harm: impl AsyncFnOnce(&Rig, &Players) -> Result<()>) {
    on_cluster(4, &format!("{FLAGS} {flags}"), async |rig| {
        let players = Players::start(rig).await?;
        rig.drain(&[0], 0).await?;
        await_first(rig, "objects_resettled").await?;
        harm(rig, &players).await?;
        let map = rig.in_shape().await?;
        ensure!(map.cells.len() == 3 && map.departed == ["n1"], "the world has not shrunk: {map:?}");
        players.conclude(rig).await
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_founder_is_drained_though_it_is_killed_halfway_and_stays_dead() {
    drain_and("--replace-after-ms 3000", async |rig, players| {
        rig.stop(&[0], Signal::KILL).await?;
        players.go_on().await?;
        until("it to leave the map", async || rig.map().await.is_some_and(|map| map.named("n1").is_none()))
            .await?;
        // It finds that it has been drained, and stops.
        rig.restart(&[0])
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drain_ends_though_every_node_is_killed_halfway_and_etcd_is_wiped() {
    crash_all_and_wipe_etcd(Crash::Kill).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drain_ends_though_every_node_loses_power_halfway_and_etcd_is_wiped() {
    crash_all_and_wipe_etcd(Crash::PowerCut).await;
}

async fn crash_all_and_wipe_etcd(crash: Crash) {
    drain_and("", async |rig, _| {
        let all = Vec::from_iter(rig.nodes().chain([rig.etcd()]));
        rig.crash(&all, crash).await?;
        unzoned_chaos::rig::disk::erase(&rig.process(rig.etcd()).data)?;
        rig.restart(&all)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn sessions_ids_watches_and_messages_outlive_every_cell_and_node_that_the_world_began_with() {
    with_latecomers(3, 3, "--gateways 1", async |rig| {
        let players = Players::start(rig).await?;
        rig.restart(&[3, 4, 5])?;
        rig.in_shape().await?;
        rig.drain(&[0, 1, 2], 0).await?;
        let map = rig.in_shape().await?;
        ensure!(map.cells.keys().all(|cell| cell.0 >= map.founders), "a first cell is left: {map:?}");
        players.conclude(rig).await
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rolling_restart_has_no_election_but_its_handovers() {
    // A busy machine must not cause an election either.
    on_cluster(3, "--gateways 1 --election-timeout-ms 1000", async |rig| {
        let players = Players::start(rig).await?;
        let handovers = || rig.nodes().map(|node| rig.process(node).times_logged("handing over the lead"));
        let (terms_before, handovers_before) = (terms_at_rest(rig).await?, handovers().sum::<usize>());
        for node in rig.nodes() {
            rig.stop(&[node], Signal::TERM).await?;
            players.go_on().await?;
            ensure!(rig.health().await.total("leaders_suspected") == 0, "node {node} stopped while it led");
            rig.restart(&[node])?;
            rig.whole().await?;
        }
        let (terms, handovers) = (terms_at_rest(rig).await?, handovers().sum::<usize>() - handovers_before);
        let elections = (terms - terms_before) as usize;
        ensure!((3..=handovers).contains(&elections), "{elections} elections, and {handovers} handovers");
        players.conclude(rig).await
    })
    .await
}

/// The sum of the cells' terms, once each node leads its own cell.
async fn terms_at_rest(rig: &Rig) -> Result<u64> {
    let (map, mut sum) = (rig.in_shape().await?, 0);
    until("each cell to be led where it should be", async || {
        let health = rig.health().await;
        let nodes = health.0.iter().flatten();
        let replicas = nodes.flat_map(|node| node.replicas.iter().map(|it| (node.id, it)));
        let own = replicas.filter(|(id, it)| it.role == Role::Leader && map.cells[&it.cell].seats[0] == *id);
        let terms = Vec::from_iter(own.map(|(_, it)| it.term));
        sum = terms.iter().sum();
        terms.len() == map.cells.len()
    })
    .await?;
    Ok(sum)
}
