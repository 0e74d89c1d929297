//! The named fault tests, on real processes. None has a limit on time but the one that calls it stuck.

#![cfg(target_os = "linux")]

mod big_owner;
mod bridge;
mod clocks;
mod long_pause;
mod lost_majority;
mod messages;
mod planted;
mod random;
mod rebuild;
mod reshaping;
mod watching;

use std::path::Path;

use anyhow::{Result, bail};
use unzoned_cell::{CellId, Layout};
use unzoned_chaos::game::{Order, list};
use unzoned_chaos::judge::judge;
use unzoned_chaos::lists::{Crowd, Round};
use unzoned_chaos::rig::{Rig, Shape};
use unzoned_chaos::within;
use unzoned_check::{Answer, History, Key};

const CROWD: Crowd = Crowd { list_players: 12, list_rate: 400 };

/// Runs `test` on a new cluster with three replicas, whose folder is kept if the test fails.
async fn on_cluster<T>(nodes: u8, flags: &str, test: impl AsyncFnOnce(&Rig) -> Result<T>) -> T {
    with_latecomers(nodes, 0, flags, test).await
}

/// The same, with further nodes that the test is to start.
async fn with_latecomers<T>(
    founders: u8,
    latecomers: u8,
    flags: &str,
    test: impl AsyncFnOnce(&Rig) -> Result<T>,
) -> T {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap().keep();
    let node_flags = flags.split_whitespace().map(Into::into).collect();
    let shape = Shape {
        nodes: founders + latecomers,
        latecomers,
        replicas: 3,
        cells_per_node: 1,
        pack_to_percent: None,
        node_flags,
    };
    let outcome = async {
        let rig = Rig::start(Path::new(env!("CARGO_BIN_EXE_arena")), &dir, shape).await?;
        rig.during(test(&rig)).await
    };
    let outcome =
        outcome.await.unwrap_or_else(|error| panic!("{error:#}\nSee the logs in {}", dir.display()));
    std::fs::remove_dir_all(dir).unwrap();
    outcome
}

/// Ends a round on a whole cluster, and judges it.
async fn conclude(rig: &Rig, mut round: Round) -> Result<History> {
    rig.whole().await?;
    round.finish().await?;
    let history = round.into_record().history;
    judge(&history).map(|()| history)
}

/// Asks at `node` until the task commits, since `unavailable` is a fair answer on a slow machine.
async fn commit(round: &Round, order: &Order, node: usize) -> Result<()> {
    let insist = async {
        loop {
            match round.ask(order, Some(node)).await? {
                Answer::Committed(_) => return Ok(()),
                Answer::Rejected { code, .. } if code == "unavailable" => {}
                other => bail!("a sound task got {other:?}"),
            }
        }
    };
    within("a task to commit", insist).await?
}

/// Names of lists whose home is `cell`.
fn homed_in(rig: &Rig, cell: CellId) -> impl Iterator<Item = Key> {
    let layout = Layout::founded(Vec::new(), vec![Vec::new(); rig.shape.cells()], true);
    (0u64..)
        .map(|number| Key::from(number.to_string()))
        .filter(move |key| layout.home(list(key).key()) == cell)
}
