//! Worlds that three games of 92b0118b and of ac1c0aa7 wrote come forward whole, by their folders and by their backups.
//!
//! `examples/make_old_worlds.rs` made the fixtures. Each world has the folders of three nodes, which were killed, a `backup`
//! from just before that, and `facts.json`, with what its clients had been told.
//!
//! - In the shop, twenty buyers had each been given 10 gems, and the last five had a second call pending.
//! - In the archive, 600 players had scores, and 24 clients were raising theirs. All but the first of 600 numbers were queued.
//! - In the testbed, 48 clients were paying each other. A client's nth payment was of n gold, to the nth client after it.

use std::collections::BTreeMap;
use std::fs;
use std::ops::RangeInclusive;

use axum::response::IntoResponse;
use futures_util::future::join_all;
use serde_json::{Value, json};
use unzoned::collections::Page;
use unzoned_client::Client;
use unzoned_e2e::payments::Payments;
use unzoned_e2e::{Cluster, until};

use super::old_worlds::{FLAGS, assert_accounts_are_whole, take_folders, unpack, unread};
use crate::observing::{metrics, sample};
use crate::{ARCHIVE, TESTBED, call};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");

#[derive(Clone, Copy)]
enum Way {
    Folders,
    Backup,
}

/// Returns the running world, and its facts.
async fn bring_forward(
    program: &str,
    game: &str,
    (format, way): (u8, Way),
    payments: Option<&str>,
) -> (Cluster, Value) {
    let cluster = Cluster::new(program);
    let old = unpack(&cluster, &format!("{FIXTURES}/format-{format}.tar.gz")).await.join(game);
    let backup = old.join("backup");
    let flags = match way {
        Way::Folders => {
            take_folders(&cluster, &old).await;
            Vec::new()
        }
        Way::Backup => [&["--restore", backup.to_str().unwrap()], &FLAGS[..]].concat(),
    };
    cluster.up_command(&flags).env("SHOP_PAYMENTS", payments).succeeds().await;
    until("the new format", async || cluster.saved_map(0)["format"] == unzoned_control::FORMATS.newest).await;
    (cluster, serde_json::from_slice(&fs::read(old.join("facts.json")).unwrap()).unwrap())
}

async fn assert_shop_is_whole(format: u8, way: Way) {
    let payments = Payments::start(|_| Some("5".into_response())).await;
    let (cluster, facts) =
        bring_forward(env!("CARGO_BIN_EXE_shop"), "shop", (format, way), Some(&payments.url)).await;
    assert_accounts_are_whole(&cluster, &facts["session"]).await;

    let name = |number: usize| format!("buyer{number:02}");
    let buyers = join_all((0..20).map(|number| cluster.client(number % 3, name(number)))).await;
    for (number, buyer) in buyers.iter().enumerate().skip(15) {
        let purchase =
            async || call::<Value>(buyer, "purchase", json!({"receipt": format!("pending{number}")})).await;
        until("a pending call to end", async || purchase().await != "Pending").await;
        assert_eq!(purchase().await, "Delivered");
    }
    for charge in payments.charges() {
        assert_eq!(facts["keys"][&charge.path], charge.idempotency_key, "{}", charge.path);
    }
    for (number, buyer) in buyers.iter().enumerate() {
        let standing = if number < 15 { (10, number + 5) } else { (15, number - 15) };
        assert_eq!(call::<(i64, usize)>(buyer, "standing", json!({})).await, standing);
    }

    for (reader, anns) in [("warehouse", vec![3, 4]), ("audit", vec![0, 1, 2, 3, 4])] {
        let sales = (0..20).map(|number| (name(number), if number < 15 { vec![10] } else { vec![10, 15] }));
        let expected = BTreeMap::from_iter(sales.chain([("ann".into(), anns)]));
        let mut read = BTreeMap::<String, Vec<i64>>::new();
        until("the last sales to be posted", async || {
            for event in unread(&cluster, reader).await {
                let bodies = read.entry(event["key"].as_str().unwrap().into()).or_default();
                bodies.push(event["body"].as_i64().unwrap());
            }
            read.values().flatten().count() >= expected.values().flatten().count()
        })
        .await;
        assert_eq!(read, expected, "{reader}");
    }
}

/// How many of a client's tasks the world may have.
fn allowed(facts: &Value, way: Way, client: u64) -> RangeInclusive<u64> {
    let fact = |name: &str| facts[name][client as usize].as_u64();
    let least = match way {
        Way::Folders => fact("confirmed"),
        Way::Backup => fact("before_backup"),
    };
    least.unwrap_or(0)..=fact("confirmed").map_or(0, |it| it + 1)
}

async fn assert_archive_is_whole(format: u8, way: Way) {
    let (cluster, facts) = bring_forward(ARCHIVE, "archive", (format, way), None).await;
    let client = cluster.client(0, "reader").await;
    let read = async || {
        let scores = call::<Page<u64, u64>>(&client, "list_scores", json!({})).await.entries;
        let best = call::<Page<(u64, u64), ()>>(&client, "list_best", json!({})).await.entries;
        let mut expected = Vec::from_iter(scores.iter().map(|&(player, score)| ((score, player), ())));
        expected.sort_by(|one, other| other.cmp(one));
        assert_eq!(best, expected, "the ranking disagrees with the scores");
        BTreeMap::from_iter(scores)
    };
    let scores = read().await;
    assert_eq!(Vec::from_iter(scores.keys().copied()), Vec::from_iter(0..600));
    for (&player, &score) in &scores {
        let allowed = allowed(&facts, way, player);
        assert!(allowed.contains(&score), "player {player} has {score}, and not one of {allowed:?}");
    }

    // The old collections can be changed too.
    for (&player, &score) in scores.iter().step_by(20) {
        assert_eq!(call::<u64>(&client, "rescore", json!({"player": player, "score": 1000})).await, score);
    }
    assert_eq!(read().await.values().filter(|&&score| score == 1000).count(), 30);
    call::<()>(&client, "push", json!({"value": 600})).await;
    for number in (1..=600).map(Some).chain([None]) {
        assert_eq!(call::<Option<u64>>(&client, "pop", json!({})).await, number);
    }
}

async fn assert_payments_are_whole(cluster: &Cluster, facts: &Value, way: Way) {
    let mut expected = [0; 48];
    for payer in 0..48 {
        let client = cluster.client(0, payer).await;
        let count = call::<u64>(&client, "pay", json!({"to": payer, "gold": 0})).await - 1;
        assert!(allowed(facts, way, payer).contains(&count), "client {payer} has made {count} payments");
        for gold in 1..=count {
            expected[payer as usize] -= gold as i64;
            expected[(payer + gold) as usize % 48] += gold as i64;
        }
    }
    let reader = cluster.client(1, "reader").await;
    assert_eq!(join_all((0..48).map(|of| call::<i64>(&reader, "gold", json!({"of": of})))).await, expected);
}

macro_rules! tests_of {
    ($module:ident, $format:literal) => {
        mod $module {
            use super::*;

            const FORMAT: u8 = $format;

            #[tokio::test]
            async fn folders_keep_their_sessions_ids_timers_messages_events_and_pending_calls() {
                assert_shop_is_whole(FORMAT, Way::Folders).await;
            }

            #[tokio::test]
            async fn a_backup_keeps_its_sessions_ids_timers_messages_events_and_pending_calls() {
                assert_shop_is_whole(FORMAT, Way::Backup).await;
            }

            #[tokio::test]
            async fn folders_keep_their_collections() {
                assert_archive_is_whole(FORMAT, Way::Folders).await;
            }

            #[tokio::test]
            async fn a_backup_keeps_its_collections() {
                assert_archive_is_whole(FORMAT, Way::Backup).await;
            }

            #[tokio::test]
            async fn folders_that_were_killed_with_loans_in_flight_keep_every_payment() {
                let (cluster, facts) = bring_forward(TESTBED, "testbed", (FORMAT, Way::Folders), None).await;
                until("a loan of the old release to be returned", async || {
                    let pages = join_all((0..3).map(|node| metrics(&cluster, node))).await;
                    pages.iter().any(|page| sample(page, "loans_without_value_total") > Some(0.0))
                })
                .await;
                assert_payments_are_whole(&cluster, &facts, Way::Folders).await;
            }

            #[tokio::test]
            async fn a_backup_that_was_taken_with_loans_in_flight_has_no_half_of_a_payment() {
                let (cluster, facts) = bring_forward(TESTBED, "testbed", (FORMAT, Way::Backup), None).await;
                assert_payments_are_whole(&cluster, &facts, Way::Backup).await;
            }
        }
    };
}

tests_of!(format_8, 8);
tests_of!(format_9, 9);

/// 92b0118b backed up a game without tracking, whose account 1 had used an id. The fixture has only the runtime's objects of that.
#[tokio::test]
async fn an_erasure_does_not_end_while_an_id_that_format_8_stored_without_tracking_is_kept() {
    let cluster = Cluster::new(env!("CARGO_BIN_EXE_shop"));
    let backup = unpack(&cluster, &format!("{FIXTURES}/format-8-untracked.tar.gz")).await;
    cluster.up(&["--nodes", "1", "--restore", backup.to_str().unwrap(), "--", "--game", "tidefall"]).await;
    let op = Client::open(cluster.options(0, "dev-operator:op")).await.unwrap();
    let ids = async || cluster.command(&["export", "--cluster", "DIR", "--kind", "$id"]).succeeds().await;
    crate::shop::begin_erasure(&cluster, &op, "1").await;
    assert!(ids().await.contains("secret-id"));
    crate::shop::track_accounts(&cluster, "forget").await;
    crate::shop::end_erasure(&op, "1").await;
    assert!(!ids().await.contains("secret-id"));
}
