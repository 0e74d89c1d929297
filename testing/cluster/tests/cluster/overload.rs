//! What must hold under overload on any machine. How fast it all is, the `overload` program measures.

use serde_json::json;
use unzoned_e2e::crowd::{Crowd, Manners, Pace, Tally};
use unzoned_e2e::{Cluster, until};

use crate::{call, cluster};

fn urls(cluster: &Cluster) -> Vec<String> {
    cluster.file().nodes.into_iter().map(|node| node.url).collect()
}

async fn watch(crowd: &Crowd, tally: &mut Tally, what: &str, holds: impl Fn(&Tally) -> bool) {
    until(what, async || {
        tally.add(&crowd.take_tally());
        holds(tally)
    })
    .await;
}

#[tokio::test]
async fn under_overload_every_task_is_answered_and_none_that_got_busy_has_run() {
    let cluster = cluster(&[]).await;
    let crowd =
        Crowd::gather(&urls(&cluster), 90, |_| ("toil", json!({"wallet": "hot", "micros": 5000}))).await;
    let mut tally = Tally::default();
    crowd.set_pace(Pace::Rate { per_s: 3000.0, manners: Manners::Rude });
    watch(&crowd, &mut tally, "commits and refusals", |it| it.committed.len() > 200 && it.busy.len() > 2000)
        .await;
    crowd.set_pace(Pace::InFlight(0));
    watch(&crowd, &mut tally, "every answer", |it| it.sent == it.answered() + it.abandoned).await;

    let gold: u64 = call(&cluster.client(0, 1).await, "gold", json!({"of": "hot"})).await;
    let committed = tally.committed.len();
    assert!(
        (committed..=committed + tally.abandoned).contains(&gold),
        "{gold} gold from {committed} commits"
    );
}

#[tokio::test]
async fn a_player_shares_an_object_with_a_flood_of_slow_tasks() {
    let cluster = cluster(&[]).await;
    let flood =
        Crowd::gather(&urls(&cluster), 1, |_| ("toil", json!({"wallet": "hot", "micros": 20_000}))).await;
    flood.set_pace(Pace::Rate { per_s: 20_000.0, manners: Manners::Rude });
    watch(&flood, &mut Tally::default(), "the flood to rise", |it| !it.committed.is_empty()).await;

    let player = cluster.client(0, 1).await;
    for payments in 1..=10 {
        assert_eq!(call::<u64>(&player, "pay", json!({"to": "hot", "gold": 1})).await, payments);
    }
}
