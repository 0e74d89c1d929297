//! Many players fill, change, read and clear the same collections, and every answer is checked.

use std::time::Instant;

use futures_util::future::join_all;
use hdrhistogram::Histogram;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use unzoned::collections::Page;
use unzoned_client::Client;
use unzoned_e2e::{Cluster, until};

use crate::{ARCHIVE, call};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn collections_stay_right_with_concurrent_writers_while_a_node_is_killed() {
    let (cluster, writers) = start(24).await;
    let fault = async {
        let probe = cluster.client(0, "probe").await;
        until("the first scores", async || !call::<bool>(&probe, "is_clear", json!({})).await).await;
        cluster.kill(1).await;
        cluster.up(&[]).await;
    };
    tokio::join!(exercise(&writers, 2400), fault);
}

#[tokio::test]
async fn a_map_is_exported_as_its_entries_in_order() {
    let (cluster, writers) = start(3).await;
    let entry = |player| json!({"player": player, "score": score(player, 0)});
    share::<Option<u64>>(&writers, "record", 300, entry).await;
    share::<bool>(&writers, "rank", 300, entry).await;
    let export = |root| cluster.command(&["export", "--cluster", "DIR", "--collection", root]);
    let entries =
        |lines: String| Vec::from_iter(lines.lines().map(|it| serde_json::from_str::<Value>(it).unwrap()));

    let mut scores = entries(export("@map/scores").succeeds().await);
    scores.sort_by_key(|it| it["key"].as_u64());
    assert_eq!(scores, Vec::from_iter((0..300).map(|it| json!({"key": it, "value": score(it, 0)}))));
    let ranking = entries(export("@sorted/ranking").succeeds().await);
    assert!(
        ranking.len() == 300 && ranking.is_sorted_by_key(|it| it["key"][0].as_u64().unwrap()),
        "{ranking:?}"
    );
    export("@map/nothing").fails_saying(&["does not exist"]).await;
    export("@queue/line").fails_saying(&["A queue cannot"]).await;
}

/// `docs/game/collections.md` has the command and its figures.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "takes minutes"]
async fn collections_hold_a_million_entries() {
    let (_cluster, writers) = start(250).await;
    exercise(&writers, 1_000_000).await;
}

async fn start(writers: usize) -> (Cluster, Vec<Client>) {
    let cluster = Cluster::new(ARCHIVE);
    cluster.up(&["--cells-per-node", "2"]).await;
    let writers = join_all((0..writers).map(|writer| cluster.client(writer % 3, writer))).await;
    (cluster, writers)
}

/// Scattered, with some ties.
fn score(player: u64, round: u64) -> u64 {
    (2 * player + round).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 44
}

async fn exercise(writers: &[Client], entries: u64) {
    leaderboard(writers, entries).await;
    queue(writers, entries).await;
    let started = Instant::now();
    call::<()>(&writers[0], "clear_all", json!({})).await;
    until("all to be cleared", async || call(&writers[0], "is_clear", json!({})).await).await;
    println!("clearing all three: {:.1?}", started.elapsed());
}

async fn leaderboard(writers: &[Client], players: u64) {
    let entry = |round| move |player| json!({"player": player, "score": score(player, round)});
    let old = share::<Option<u64>>(writers, "record", players, entry(0)).await;
    assert!(old.iter().flatten().all(Option::is_none));
    assert!(share::<bool>(writers, "rank", players, entry(0)).await.iter().flatten().all(|is_new| *is_new));

    let rescored = players / 5;
    for (writer, old) in share::<u64>(writers, "rescore", rescored, entry(1)).await.into_iter().enumerate() {
        let theirs = (writer as u64..rescored).step_by(writers.len());
        assert!(theirs.map(|player| score(player, 0)).eq(old), "writer {writer} was told a wrong score");
    }

    let expected = (0..players).map(|player| (player, score(player, (player < rescored).into())));
    let mut scores = all_pages::<u64, u64>(&writers[0], "list_scores").await;
    scores.sort();
    assert!(expected.clone().eq(scores), "the map does not hold what was written");
    let mut ranking: Vec<_> = expected.map(|(player, score)| ((score, player), ())).collect();
    ranking.sort_by(|a, b| b.cmp(a));
    assert!(all_pages(&writers[0], "list_best").await == ranking, "the sorted map does not");
}

/// Fills it, and then has half of the writers push while the others pop.
async fn queue(writers: &[Client], entries: u64) {
    let (producers, consumers) = writers.split_at(writers.len() / 2);
    let push_from = |first: u64| move |value: u64| json!({"value": first + value});
    share::<()>(writers, "push", entries, push_from(0)).await;
    let pushing = share::<()>(producers, "push", entries / 2, push_from(entries));
    let (_, popped) = tokio::join!(pushing, share::<u64>(consumers, "pop", entries / 2, |_| json!({})));

    // What each writer pushed first must have come out first: for each consumer, and for all together.
    let count = writers.len();
    let is_in_order = |values: &[u64], may_skip: bool| {
        let mut next = Vec::from_iter(0..count as u64);
        values.iter().all(|&value| {
            let expected = std::mem::replace(&mut next[value as usize % count], value + count as u64);
            value < entries && (value == expected || may_skip && value > expected)
        })
    };
    assert!(popped.iter().all(|values| is_in_order(values, true)), "values were reordered");
    let mut all = popped.concat();
    all.sort();
    assert!(is_in_order(&all, false), "a value was lost or repeated");
}

/// Deals tasks `0..count` round the writers, who each send one at a time. Returns each writer's replies.
async fn share<R: DeserializeOwned + serde::Serialize + Send + 'static>(
    writers: &[Client],
    task: &'static str,
    count: u64,
    args: impl Fn(u64) -> Value + Copy + Send + 'static,
) -> Vec<Vec<R>> {
    let (started, step) = (Instant::now(), writers.len());
    let work = writers.iter().cloned().zip(0..).map(|(writer, first)| {
        tokio::spawn(async move {
            let (mut replies, mut waits_us) = (Vec::new(), Histogram::<u64>::new(2).unwrap());
            for number in (first..count).step_by(step) {
                let sent = Instant::now();
                replies.push(call(&writer, task, args(number)).await);
                waits_us.record(sent.elapsed().as_micros() as u64).unwrap();
            }
            (replies, waits_us)
        })
    });
    let (replies, waits): (Vec<_>, Vec<_>) = join_all(work).await.into_iter().map(Result::unwrap).unzip();
    let waits_us = waits.into_iter().reduce(|all, more| all + more).unwrap();
    let [p50, p99] = [0.5, 0.99].map(|share| waits_us.value_at_quantile(share) as f64 / 1e3);
    let per_s = count as f64 / started.elapsed().as_secs_f64();
    println!("{count} x {task}: {per_s:.0} a second, p50 {p50:.1} ms, p99 {p99:.1} ms");
    replies
}

async fn all_pages<K, V>(client: &Client, task: &str) -> Vec<(K, V)>
where
    K: serde::Serialize + DeserializeOwned,
    V: serde::Serialize + DeserializeOwned,
{
    let (started, mut entries, mut after) = (Instant::now(), Vec::new(), None::<K>);
    loop {
        let page: Page<K, V> = call(client, task, json!({"after": after})).await;
        entries.extend(page.entries);
        after = page.next;
        if after.is_none() {
            println!("{task}, {} entries: {:.1?}", entries.len(), started.elapsed());
            return entries;
        }
    }
}
