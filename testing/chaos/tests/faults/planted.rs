//! The judges can fail. Anomalies are planted in a real history, and in a real cluster.

use unzoned_chaos::game::Order;
use unzoned_chaos::judge::{by_adya, judge};
use unzoned_chaos::lists::{Legacy, Round};
use unzoned_chaos::rig::{Signal, disk};
use unzoned_check::{Answer, History, Mark, Reply, Split, Task};

use crate::{CROWD, conclude, on_cluster};

/// Three tasks that append to one list, each sent after the last was answered, and then one that reads it.
const FIRST: usize = 0;
const SECOND: usize = 1;
const THIRD: usize = 2;
const READER: usize = 3;

type Plant = fn(&mut History);

/// What was done, what our checkers must call it, and whether `adya` is told enough to see it.
const ANOMALIES: [(&str, &str, bool, Plant); 7] = [
    ("an acknowledged append is lost", "Durability", true, |history| {
        for read in replies(history).skip(READER).flat_map(|reply| &mut reply.reads) {
            read.marks.retain(|&mark| mark != THIRD as Mark);
        }
    }),
    ("a read is stale, though serializable", "Serializability", true, |history| {
        reply(history, READER).reads[0].marks.pop();
    }),
    ("an update is overwritten", "Serializability", true, |history| {
        reply(history, THIRD).reads[0].marks.pop();
    }),
    ("a rejected task leaves a trace", "Serializability", true, |history| {
        history.tasks[FIRST].heard.iter_mut().for_each(|heard| {
            heard.answer = Answer::Rejected { code: "unavailable".into(), reads: Vec::new() };
        });
    }),
    ("a task runs twice", "AtMostOnce", true, |history| {
        reply(history, READER).reads[0].marks.push(THIRD as Mark);
    }),
    ("a session's tasks commit out of order", "SessionOrder", false, |history| {
        let turn = history.tasks[FIRST].turn.unwrap();
        history.tasks[SECOND].turn = Some(unzoned_check::Turn { seq: turn.seq - 1, ..turn });
    }),
    ("a minority commits", "Minority", false, |history| {
        let minority = vec![history.tasks[FIRST].outcome().unwrap().node];
        history.splits.push(Split { from: 0, until: u64::MAX, minority });
    }),
];

#[tokio::test(flavor = "multi_thread")]
async fn anomalies_planted_in_a_real_history_are_found() {
    let sound = on_cluster(3, "--task-deadline-ms 100000", async |rig| {
        let mut round = Round::new(&rig.urls());
        for _ in FIRST..=THIRD {
            round.ask(&Order { appends: vec!["x".into()], ..Order::default() }, None).await?;
        }
        round.ask(&Order { reads: vec!["x".into()], ..Order::default() }, None).await?;
        round.play(CROWD, 1);
        round.goes_on(300).await?;
        conclude(rig, round).await
    })
    .await;
    for (what, concern, adya_sees_it, plant) in ANOMALIES {
        let mut history = sound.clone();
        plant(&mut history);
        let verdict = judge(&history).expect_err(what).to_string();
        assert!(verdict.contains(concern), "{what}: {verdict}");
        assert_eq!(by_adya(&history).is_err(), adya_sees_it, "{what}");
    }
}

/// Nothing can survive every disk going back in time, so this is a real loss for the test to notice.
#[tokio::test(flavor = "multi_thread")]
async fn a_world_that_forgets_an_earlier_round_is_found_out() {
    let verdict = on_cluster(3, "", async |rig| {
        let nodes = Vec::from_iter(rig.nodes());
        let folders = Vec::from_iter(rig.nodes().map(|node| rig.process(node).data.clone()));
        rig.stop(&nodes, Signal::KILL).await?;
        folders.iter().try_for_each(|data| disk::copy(data, &data.with_extension("old")))?;
        rig.restart(&nodes)?;

        let mut round = Round::new(&rig.urls());
        round.play(CROWD, 1);
        round.goes_on(100).await?;
        let legacy = Legacy::of(&conclude(rig, round).await?);
        legacy.verify(&rig.urls()).await?;

        rig.stop(&nodes, Signal::KILL).await?;
        folders.iter().try_for_each(|data| disk::copy(&data.with_extension("old"), data))?;
        rig.restart(&nodes)?;
        // The nodes know, and wait for an operator.
        let (urls, mut accepted) = (rig.urls(), 0);
        let verdict = tokio::select! {
            verdict = legacy.verify(&urls) => verdict,
            () = accept_losses(&folders, &mut accepted) => unreachable!("it never ends"),
        };
        assert!(accepted >= 2, "the world went on with two old disks, and nobody had accepted that");
        Ok(verdict)
    })
    .await;
    assert!(verdict.unwrap_err().to_string().contains("Durability"));
}

async fn accept_losses(folders: &[std::path::PathBuf], accepted: &mut usize) {
    let mut ticks = tokio::time::interval(std::time::Duration::from_millis(500));
    loop {
        ticks.tick().await;
        for data in folders {
            for file in std::fs::read_dir(data.join("store")).unwrap().flatten() {
                // A dash follows the code if only some cells have lost writes.
                let name = file.file_name().to_string_lossy().into_owned();
                let code = name.strip_prefix("lost-writes-").and_then(|mark| mark.split('-').next());
                *accepted +=
                    usize::from(code.is_some_and(|code| unzoned_node::accept_loss(data, code).is_ok()));
            }
        }
    }
}

fn reply(history: &mut History, task: usize) -> &mut Reply {
    committed(&mut history.tasks[task]).next().expect("it committed")
}

fn replies(history: &mut History) -> impl Iterator<Item = &mut Reply> {
    history.tasks.iter_mut().flat_map(committed)
}

/// Its first reply. The repeats are dropped, since they would no longer match.
fn committed(task: &mut Task) -> impl Iterator<Item = &mut Reply> {
    task.heard = Vec::from_iter(task.outcome().cloned());
    task.heard.iter_mut().filter_map(|heard| match &mut heard.answer {
        Answer::Committed(reply) => Some(reply),
        _ => None,
    })
}
