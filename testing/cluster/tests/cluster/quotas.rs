//! One account can leave only so much behind. Other accounts, and operators, are not held back with it.

use serde_json::json;
use unzoned_client::{Call, Client, Error};
use unzoned_e2e::{Socket, within};

use crate::{call, cluster, entries, rejection};

#[tokio::test]
async fn an_account_with_too_many_timers_may_set_another_once_it_has_cancelled_one() {
    let cluster = cluster(&["--", "--account-timers", "3"]).await;
    let args = |list: usize| json!({"list": list, "after_ms": 3_600_000, "repeat": false});
    for node in 0..3 {
        call::<u64>(&cluster.client(node, "ann").await, "stamp_later", args(node)).await;
    }
    let ann = cluster.client(0, "ann").await;
    let refusal = rejection(ann.call::<u64, _>("stamp_later", &args(3))).await;
    assert!(refusal.code == "over_quota" && refusal.message.contains("3 scheduled tasks"), "{refusal}");

    call::<u64>(&cluster.client(0, "bob").await, "stamp_later", args(4)).await;
    let operator = Client::open(cluster.options(0, "dev-operator:ann")).await.unwrap();
    for list in 5..10 {
        call::<u64>(&operator, "stamp_later", args(list)).await;
    }
    assert!(call::<(bool, Vec<u64>)>(&ann, "cancel", json!({"list": 1})).await.0);
    call::<u64>(&ann, "stamp_later", args(3)).await;
}

#[tokio::test]
async fn an_account_that_has_used_too_many_ids_may_still_repeat_them() {
    let cluster = cluster(&["--", "--account-ids-per-day", "1"]).await;
    let task = |id: u64| Call::new("append", &json!({"list": "l", "entry": id})).unwrap().with_id(id);
    let ann = cluster.client(0, "ann").await;
    let first = within("the first id", ann.send(task(0))).await.unwrap();
    // The count starts afresh at midnight, which may fall within the test.
    let is_new_day = within("the second id", ann.send(task(1))).await.is_ok();
    let refusal = rejection(ann.send(task(2))).await;
    assert!(refusal.code == "over_quota" && refusal.message.contains("1 new ids"), "{refusal}");

    assert_eq!(within("a repeat", ann.send(task(0))).await, Ok(first));
    within("another's id", cluster.client(1, "bob").await.send(task(7))).await.unwrap();
    assert_eq!(entries(&ann, "l").await, if is_new_day { vec![0, 1, 7] } else { vec![0, 7] });
}

#[tokio::test]
async fn an_account_that_has_opened_too_many_sessions_may_still_resume() {
    let cluster = cluster(&["--", "--account-sessions-per-hour", "1", "--account-session-burst", "2"]).await;
    let url = cluster.node(0).url;
    let (_, session) = Socket::open(&url, "dev:ann").await;
    Socket::open(&url, "dev:ann").await;
    let refusal = Client::open(cluster.options(0, "dev:ann")).await.unwrap_err();
    assert!(matches!(&refusal, Error::OverQuota(why) if why.contains("1 an hour")), "{refusal}");

    for _ in 0..3 {
        assert_eq!(Socket::resume(&url, "dev:ann", &session).await.1["type"], "opened");
        Socket::open(&url, "dev-operator:ann").await;
    }
    Socket::open(&url, "dev:bob").await;
}
