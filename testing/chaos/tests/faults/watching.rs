//! Watchers lose their nodes, and lists their owners. Then anomalies are planted in what was seen.

use unzoned_chaos::judge::{judge, judge_watches};
use unzoned_chaos::lists::{Record, Round};
use unzoned_chaos::rig::Signal;
use unzoned_check::watching::Sight;

use crate::{CROWD, on_cluster};

/// Each is given the values of a watch, which has had three at least.
type Plant = fn(&mut Vec<Sight>);

const ANOMALIES: [(&str, Plant); 4] = [
    ("a value goes backwards", |sights| sights.last_mut().unwrap().read.marks.clear()),
    ("a value was never committed", |sights| sights.last_mut().unwrap().read.marks[0] = u64::MAX),
    ("a value did not last", |sights| sights.last_mut().unwrap().read.skipped = 1000),
    ("values come faster than the tick", |sights| {
        sights.extend(vec![sights.last().unwrap().clone(); 10_000])
    }),
];

#[tokio::test(flavor = "multi_thread")]
async fn watchers_never_go_backwards_and_end_on_the_latest_while_each_node_is_killed_in_turn() {
    let Record { history, watches, .. } = on_cluster(3, "", async |rig| {
        let mut round = Round::new(&rig.urls());
        round.play(CROWD, 1);
        round.watch(6, 1);
        for node in rig.nodes() {
            round.is_seen(200).await?;
            rig.stop(&[node], Signal::KILL).await?;
            round.is_seen(200).await?;
            rig.restart(&[node])?;
            rig.whole().await?;
        }
        round.finish().await?;
        let record = round.into_record();
        judge(&record.history)?;
        judge_watches(&record.history, &record.watches, true).map(|()| record)
    })
    .await;

    let victim = watches.iter().position(|watch| watch.sights.len() > 2).expect("some list changed twice");
    for (what, plant) in ANOMALIES {
        let mut watches = watches.clone();
        plant(&mut watches[victim].sights);
        assert!(judge_watches(&history, &watches, true).is_err(), "{what}");
    }
}
