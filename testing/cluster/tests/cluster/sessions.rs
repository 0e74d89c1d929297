//! What a session promises: send order, at most once, and resuming anywhere.

use futures_util::future::join_all;
use serde_json::{Value, json};
use unzoned_client::{Call, Client, Encoding, Options};
use unzoned_e2e::{Cluster, Socket, until, within};

use crate::backups::{back_up, restore};
use crate::{append, cluster, entries};

/// What a takeover adds to each `highest`.
const STEP: u64 = 1 << 20;

#[tokio::test]
async fn both_encodings_play_in_the_same_world() {
    let cluster = cluster(&[]).await;
    let client = async |node, encoding| {
        Client::open(Options { encoding, ..cluster.options(node, "dev:1") }).await.unwrap()
    };
    let (text, binary) = (client(0, Encoding::Json).await, client(1, Encoding::MessagePack).await);
    append(&text, "both", u64::MAX).await;
    append(&binary, "both", 7).await;
    assert_eq!(entries(&text, "both").await, [u64::MAX, 7]);
    assert_eq!(entries(&binary, "both").await, [u64::MAX, 7]);
}

#[tokio::test]
async fn pipelined_tasks_commit_in_send_order_across_cells() {
    // More than may be unacknowledged at once.
    const TASKS: u64 = 1500;
    const LISTS: u64 = 10;
    let cluster = cluster(&[]).await;
    let client = cluster.client(0, 1).await;
    let send = |entry| client.call::<u64, _>("append", &json!({"list": entry % LISTS, "entry": entry}));
    for (entry, length) in (0..).zip(within("the answers", join_all((0..TASKS).map(send))).await) {
        assert_eq!(length, Ok(entry / LISTS + 1));
    }
    let witness = cluster.client(1, 2).await;
    for list in 0..LISTS {
        let expected: Vec<u64> = (list..TASKS).step_by(LISTS as usize).collect();
        assert_eq!(entries(&witness, &list.to_string()).await, expected);
    }
}

#[tokio::test]
async fn a_session_resumed_at_another_node_repeats_its_answers_but_not_its_tasks() {
    let cluster = cluster(&[]).await;
    let args = |entry| json!({"list": "l", "entry": entry});
    let committed = |seq| json!({"type": "committed", "seq": seq, "reply": seq});
    let (mut first, session) = Socket::open(&cluster.node(0).url, "dev:1").await;
    assert_eq!(first.task(1, "append", args(10)).await, committed(1));
    assert_eq!(first.task(1, "append", args(10)).await, committed(1));
    assert_eq!(first.task(2, "append", args(20)).await, committed(2));

    let (mut second, opened) = Socket::resume(&cluster.node(1).url, "dev:1", &session).await;
    assert_eq!(opened, json!({"type": "opened", "session": session, "next": 3}));
    assert_eq!(first.task(3, "append", args(99)).await["code"], "superseded");
    assert_eq!(second.task(2, "append", args(20)).await, committed(2));
    assert_eq!(second.task(3, "append", args(30)).await, committed(3));
    assert_eq!(entries(&cluster.client(2, 2).await, "l").await, [10, 20, 30]);
}

#[tokio::test]
async fn a_task_with_an_id_commits_once_whichever_sessions_race_to_send_it() {
    const IDS: u64 = 30;
    let cluster = cluster(&[]).await;
    let task = |id: u64| Call::new("append", &json!({"list": "l", "entry": id})).unwrap().with_id(id);
    let race = async |node| {
        let client = cluster.client(node, 1).await;
        let replies = within("the answers", join_all((0..IDS).map(|id| client.send(task(id))))).await;
        replies.into_iter().map(|reply| reply.unwrap().decode().unwrap()).collect::<Vec<u64>>()
    };
    let first_replies: Vec<u64> = (1..=IDS).collect();
    assert_eq!(join_all((0..3).map(race)).await, vec![first_replies.clone(); 3]);

    cluster.down().await;
    cluster.up(&[]).await;
    assert_eq!(race(0).await, first_replies);

    let stranger = cluster.client(0, 2).await;
    assert_eq!(stranger.send(task(0)).await.unwrap().decode(), Ok(IDS + 1), "ids belong to an account");
}

#[tokio::test]
async fn an_unused_session_expires_and_is_never_started_afresh() {
    let cluster = cluster(&["--", "--session-ttl-ms", "300"]).await;
    let url = cluster.node(0).url;
    let (_, session) = Socket::open(&url, "dev:1").await;
    // Each look is a use, but the looks grow further apart than the session can bear.
    let is_unknown = async || Socket::resume(&url, "dev:1", &session).await.1["code"] == "unknown_session";
    until("the session to expire", is_unknown).await;
    assert!(is_unknown().await);
}

/// A proxy has answered a handshake itself, and holds what the client sends: a resume, and a task again and again. The
/// client gives up and resumes elsewhere. Then the proxy reaches its node. See journal/bugs/late-resume.md.
#[tokio::test]
async fn a_resume_that_a_proxy_has_held_back_runs_no_task_with_a_number_or_without() {
    let cluster = cluster(&[]).await;
    let url = cluster.node(0).url;
    let (_, session) = Socket::open(&url, "dev:1").await;
    let resume = |number| json!({"type": "resume", "token": "dev:1", "session": session, "number": number});
    let (_present, opened) = Socket::log_in(&url, resume(Some(2))).await;
    assert_eq!(opened["next"], 1);

    for (number, code) in [(None, "malformed"), (Some(1), "superseded")] {
        let (mut proxy, refusal) = Socket::log_in(&url, resume(number)).await;
        proxy.task(1, "append", json!({"list": "l", "entry": 7})).await;
        let entries = entries(&cluster.client(0, 2).await, "l").await;
        assert!(entries.is_empty(), "a task ran after a resume had said that it never would");
        assert_eq!(refusal["code"], code);
    }
}

#[tokio::test]
async fn superseded_tells_the_highest_number_even_after_a_restart_and_a_restore() {
    let old = cluster(&["--nodes", "1"]).await;
    let (mut first, session) = Socket::open(&old.node(0).url, "dev:1").await;
    let resume =
        |number: u64| json!({"type": "resume", "token": "dev:1", "session": session, "number": number});
    assert_eq!(Socket::log_in(&old.node(0).url, resume(7)).await.1["type"], "opened");
    let notice = first.receive().await;
    assert_eq!((&notice["code"], &notice["highest"]), (&json!("superseded"), &json!(7)));

    old.kill(0).await;
    old.up(&[]).await;
    let new = restore(&back_up(&old, &[]).await, "1").await;
    for url in [old.node(0).url, new.node(0).url] {
        assert_eq!(Socket::log_in(&url, resume(7)).await.1["highest"], 7);
        assert_eq!(Socket::log_in(&url, resume(8)).await.1["type"], "opened");
    }
}

/// Each device numbers its resumes as docs/reference/protocol.md says, and some of those are lost.
#[tokio::test]
async fn a_device_that_was_taken_over_never_gets_its_session_back_whichever_resumes_are_lost() {
    let cluster = cluster(&["--nodes", "1"]).await;
    let url = cluster.node(0).url;
    for both_ask_at_once in [false, true] {
        let (_, session) = Socket::open(&url, "dev:1").await;
        // Returns whether it got in, and the device's next number.
        let take = async |number: u64| {
            let resume = json!({"type": "resume", "token": "dev:1", "session": session, "number": number});
            let answer = Socket::log_in(&url, resume).await.1;
            (answer["type"] == "opened", answer["highest"].as_u64().map_or(number + 1, |it| it + STEP))
        };
        let insist = async |mut number: u64| loop {
            match take(number).await {
                (true, next) => break next,
                (false, next) => number = next,
            }
        };
        let (mut phone, mut laptop) = (STEP, STEP);
        if both_ask_at_once {
            within("a third device", insist(STEP)).await;
            (phone, laptop) = (take(phone).await.1, take(laptop).await.1);
        }
        let phone = within("the phone", insist(phone)).await;
        let laptop = within("the laptop", insist(laptop + 1)).await;
        assert!(!take(phone + 5).await.0, "the phone is back, and would be given the laptop's answers");
        assert!(take(laptop).await.0);
    }
}

async fn resume(cluster: &Cluster, session: &Value, number: u64) -> Value {
    let resume = json!({"type": "resume", "token": "dev:1", "session": session, "number": number});
    Socket::log_in(&cluster.node(0).url, resume).await.1
}

/// Goes on from this number as docs/reference/protocol.md says, and returns the one that got in.
async fn take_over(cluster: &Cluster, session: &Value, mut number: u64) -> u64 {
    for _ in 0..3 {
        let answer = resume(cluster, session, number).await;
        if answer["type"] == "opened" {
            return number;
        }
        number = answer["highest"].as_u64().unwrap() + STEP;
    }
    panic!("the takeover does not get in");
}

#[tokio::test]
async fn a_device_whose_takeover_a_restore_has_lost_is_told_to_stop() {
    let old = cluster(&["--nodes", "1"]).await;
    let mut holders = Vec::new();
    for was_taken_over in [false, true] {
        let (_, session) = Socket::open(&old.node(0).url, "dev:1").await;
        holders.push((if was_taken_over { take_over(&old, &session, STEP).await } else { 0 }, session));
    }
    let new = restore(&back_up(&old, &[]).await, "1").await;
    let mut wrong = Vec::new();
    for (holder, session) in holders {
        let phone = take_over(&old, &session, STEP).await + 1;
        assert_eq!(resume(&new, &session, holder + 1).await["type"], "opened");
        // Let in, it would get the holder's answers. Told a lower number, it would take that for its own, and try for ever.
        let answer = resume(&new, &session, phone).await;
        wrong.extend((answer["highest"].as_u64() <= Some(phone)).then_some(answer));
        // One that had yet to hear `opened` goes on, and gets in.
        take_over(&new, &session, phone + 1).await;
    }
    assert!(wrong.is_empty(), "{wrong:?}");
}

#[tokio::test]
async fn a_world_gives_none_of_the_numbers_that_a_lost_one_gave_just_before() {
    let old = cluster(&["--nodes", "1"]).await;
    let (_, session) = Socket::open(&old.node(0).url, "dev:1").await;
    let backup = back_up(&old, &[]).await;
    let (lost, new) = (restore(&backup, "1").await, restore(&backup, "1").await);
    take_over(&new, &session, STEP).await;
    for _ in 0..30 {
        let phone = take_over(&lost, &session, STEP).await + 1;
        let answer = resume(&new, &session, phone).await;
        assert_eq!(
            answer["code"], "superseded",
            "the phone is back, and would be given the laptop's answers"
        );
    }
}
