//! A handler runs away on one of a busy leader's extra threads, in the middle of a batch.

use futures_util::future::join_all;
use serde_json::json;
use unzoned_client::Error;
use unzoned_e2e::{Cluster, until, within};

use crate::load::Load;
use crate::{call, cluster, is_unavailable};

const SESSIONS: usize = 16;

#[tokio::test]
async fn a_handler_that_loops_on_an_extra_thread_is_barred_and_nothing_is_lost() {
    run_away("loop", "computed for too long").await;
}

#[tokio::test]
async fn a_handler_that_blocks_on_an_extra_thread_is_barred_and_nothing_is_lost() {
    run_away("block", "blocked for too long").await;
}

#[tokio::test]
async fn a_handler_that_overflows_an_extra_threads_stack_is_barred_and_nothing_is_lost() {
    run_away("overflow", "overflowed its stack").await;
}

async fn run_away(how: &str, cause: &str) {
    let cluster = cluster(&["--", "--handler-threads", "4"]).await;
    // The very first `stray` may run away, and so create no wallet.
    call::<u64>(&cluster.client(0, "founder").await, "pay", json!({"to": "strays", "gold": 0})).await;
    let load = Load::start(&cluster).await;
    let sessions = (0..SESSIONS).map(|number| stray_until_barred(&cluster, number, how, cause));
    let commits: i64 = within("the call to be barred", join_all(sessions)).await.iter().sum();
    load.goes_on().await;

    let words = format!("runaway task `stray`: its handler {cause}");
    let log = |node| std::fs::read_to_string(cluster.log(&cluster.node(node).name)).unwrap();
    let struck = || (0..3).find(|&node| log(node).contains(&words));
    until("a node to name the runaway", async || struck().is_some()).await;
    // From here on, no commit is possible without the replica that the runaway took.
    cluster.kill((struck().unwrap() + 1) % 3).await;
    load.audit(&cluster).await;
    let auditor = cluster.client(0, "auditor").await;
    assert_eq!(call::<i64>(&auditor, "gold", json!({"of": "strays"})).await, commits);
}

/// Keeps the leader busy, and makes the same call as all other sessions. Returns how often that committed.
async fn stray_until_barred(cluster: &Cluster, number: usize, how: &str, cause: &str) -> i64 {
    let client = cluster.client(number % 3, "vandal").await;
    let (mut toils, mut commits, mut is_barred) = (0, 0, false);
    loop {
        toils += 1;
        let work = json!({"wallet": format!("toiler{number}"), "micros": 500});
        assert_eq!(call::<i64>(&client, "toil", work).await, toils, "a task was lost or repeated");
        if is_barred {
            return commits;
        }
        match client.call::<u64, _>("stray", &json!({"wallet": "strays", "how": how})).await {
            Ok(_) => commits += 1,
            Err(Error::Rejected(rejection)) if rejection.code == "runaway" => {
                assert!(rejection.message.contains(cause), "{rejection:?}");
                is_barred = true;
            }
            Err(error) => assert!(is_unavailable(&error), "{error}"),
        }
    }
}
