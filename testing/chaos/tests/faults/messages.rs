//! Listeners lose their nodes, and channels their leaders. Then anomalies are planted in what was heard.

use unzoned_chaos::rig::Signal;
use unzoned_chaos::talk::{Record, Round};
use unzoned_check::messages::{Push, Said};

use crate::on_cluster;

/// Each is given a listener's transcript, and a place in it where a message of a channel came.
type Plant = fn(&Record, &mut Vec<(u64, Push)>, usize);

const ANOMALIES: [(&str, Plant); 4] = [
    ("a message comes twice", |_, heard, at| heard.insert(at, heard[at].clone())),
    ("a message is lost", |_, heard, at| drop(heard.remove(at))),
    ("a message comes from a rejected task", |record, heard, at| {
        let rejected = record.talk.acts.iter().find(|(_, act)| act.committed == Some(false));
        if let Push::Message { said, .. } = &mut heard[at].1 {
            *said = Said(*rejected.expect("some tasks refuse").0, 0);
        }
    }),
    ("a message comes before the join", |_, heard, at| heard[..=at].rotate_right(1)),
];

#[tokio::test(flavor = "multi_thread")]
async fn messages_come_in_order_and_once_while_each_node_is_killed_in_turn() {
    let sound = on_cluster(3, "", async |rig| {
        let round = Round::start(&rig.urls(), 12, 1);
        for node in rig.nodes() {
            round.goes_on(300).await?;
            rig.stop(&[node], Signal::KILL).await?;
            round.goes_on(300).await?;
            rig.restart(&[node])?;
            rig.whole().await?;
        }
        let record = round.finish().await?;
        record.judge().map(|()| record)
    })
    .await;

    // The first of two in a row, so that its loss shows.
    let is_run = |pair: &[(u64, Push)]| match pair {
        [(_, Push::Message { channel: Some(a), .. }), (_, Push::Message { channel: Some(b), .. })] => a == b,
        _ => false,
    };
    let mut listeners = sound.talk.listeners.iter().enumerate();
    let found = listeners.find_map(|(number, it)| Some((number, it.heard.windows(2).position(is_run)?)));
    let (listener, at) = found.expect("somebody had two messages of a channel in a row");
    for (what, plant) in ANOMALIES {
        let mut record = sound.clone();
        plant(&sound, &mut record.talk.listeners[listener].heard, at);
        assert!(record.judge().expect_err(what).to_string().starts_with("Messages"), "{what}");
    }
}
