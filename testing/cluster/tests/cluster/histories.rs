//! A restore or a recovery begins a new history: no name, cursor or number of the lost one is taken for one of its own.

use std::collections::BTreeSet;
use std::time::Duration;

use serde_json::{Value, json};
use unzoned_client::{Client, Delivery, Event, Options, Since, decode_body};
use unzoned_e2e::{Cluster, Program, Socket, until};

use crate::accepted_losses::{copy_the_first_folder, put_the_copy_back, start_and_accept};
use crate::backups::back_up;
use crate::call;

const SHOP: &str = env!("CARGO_BIN_EXE_shop");
/// The part of a topic that has the key `17`.
const PART: u32 = 11;

async fn shop(flags: &[&str]) -> Cluster {
    let cluster = Cluster::new(SHOP);
    cluster.up(&[&["--nodes", "1"], flags].concat()).await;
    cluster
}

#[tokio::test]
async fn no_two_worlds_give_a_session_one_name_whether_they_are_new_or_restored_from_one_backup() {
    let first_session =
        async |world: &Cluster| Socket::open(&world.node(0).url, "dev:ann").await.1.to_string();
    let one_cell = ["--cells-per-node", "1"];
    let old = shop(&one_cell).await;
    let mut names = BTreeSet::from([first_session(&old).await]);
    let backup = back_up(&old, &[]).await;
    for flags in [&[][..], &["--restore", &backup], &["--restore", &backup]] {
        let name = first_session(&shop(&[&one_cell, flags].concat()).await).await;
        assert!(names.insert(name.clone()), "two worlds have a session {name}");
    }
}

/// Bob sends each number to the room, and directly to each of these.
async fn talk(world: &Cluster, numbers: std::ops::Range<u32>, listeners: &[&str]) {
    let bob = world.client(0, "bob").await;
    for text in numbers.map(|number| number.to_string()) {
        call::<()>(&bob, "say", json!({"room": "inn", "text": text})).await;
        for to in listeners {
            call::<()>(&bob, "whisper", json!({"to": to, "text": text})).await;
        }
    }
}

/// Stands for a gap that is unsure.
const UNSURE: u32 = u32::MAX;

/// Listens until `last` has come so many times. Returns the numbers that bob has sent, sorted, and moves the cursors.
async fn hear(world: &Cluster, account: &str, cursors: &mut Value, last: u32, times: usize) -> Vec<u32> {
    let heard = hear_all(world, account, cursors, last, times).await;
    assert!(!heard.contains(&UNSURE), "a gap is unsure: {heard:?}");
    heard
}

/// The same, with an [`UNSURE`] for each such gap.
async fn hear_all(world: &Cluster, account: &str, cursors: &mut Value, last: u32, times: usize) -> Vec<u32> {
    let mut socket = Socket::open(&world.node(0).url, &format!("dev:{account}")).await.0;
    socket.send(json!({"type": "listen", "cursors": cursors}).to_string()).await;
    let mut heard = Vec::new();
    while heard.iter().filter(|&&number| number == last).count() < times {
        let frame = socket.receive().await;
        match (frame["type"].as_str().unwrap(), frame["channel"].as_str()) {
            ("joined", Some(channel)) => {
                (cursors["inbox"], cursors["channels"][channel]) =
                    (frame["number"].clone(), frame["after"].clone())
            }
            ("message" | "gap", Some(channel)) => cursors["channels"][channel] = frame["number"].clone(),
            ("message" | "gap", None) => cursors["inbox"] = frame["number"].clone(),
            _ => panic!("{frame}"),
        }
        let is_unsure = frame["unsure"] == true;
        assert!(frame["type"] != "gap" || frame["missed"] == u8::from(is_unsure), "{frame}");
        heard.extend(is_unsure.then_some(UNSURE));
        heard.extend(frame["body"].as_str().and_then(|body| body.strip_prefix("bob: ")?.parse::<u32>().ok()));
    }
    heard.sort();
    heard
}

#[tokio::test]
async fn listeners_get_all_of_a_restored_worlds_messages_wherever_their_cursors_stood() {
    let twice = |numbers: &[u32]| Vec::from_iter(numbers.iter().flat_map(|&number| [number; 2]));
    let old = shop(&[]).await;
    call::<()>(&old.client(0, "ann").await, "say", json!({"room": "inn", "text": "hello"})).await;
    talk(&old, 0..1, &["ann"]).await;
    let (mut behind, mut newcomer) = (json!({}), json!({}));
    hear(&old, "ann", &mut behind, 0, 2).await;
    talk(&old, 1..2, &["ann"]).await;
    let (backup, mut ahead) = (back_up(&old, &[]).await, behind.clone());
    talk(&old, 2..4, &["ann", "cy"]).await;
    hear(&old, "ann", &mut ahead, 3, 2).await;
    hear(&old, "cy", &mut newcomer, 3, 1).await;

    let new = shop(&["--restore", &backup]).await;
    talk(&new, 10..14, &["ann", "cy"]).await;
    assert_eq!(hear(&new, "ann", &mut ahead, 13, 2).await, twice(&[10, 11, 12, 13]));
    assert_eq!(hear(&new, "ann", &mut behind, 13, 2).await, twice(&[1, 10, 11, 12, 13]));
    assert_eq!(hear(&new, "cy", &mut newcomer, 13, 1).await, [10, 11, 12, 13]);
}

/// As [`hear`], for Ann with the Rust client.
async fn hear_since(world: &Cluster, since: &mut Since, last: u32) -> Vec<u32> {
    let (sender, mut events) = tokio::sync::mpsc::unbounded_channel();
    let options = Options { listen: Some(since.clone()), ..world.options(0, "dev:ann") };
    let _ann = Client::open_with(options, move |event| _ = sender.send(event)).await.unwrap();
    let mut heard = Vec::new();
    while heard.iter().filter(|&&number| number == last).count() < 2 {
        let Event::Delivered { delivery, .. } = events.recv().await.unwrap() else { continue };
        since.advance(&delivery);
        assert!(!matches!(delivery, Delivery::Gap { missed: 1.., .. }), "{delivery:?}");
        if let Delivery::Message { body, .. } = delivery {
            let text = decode_body::<String>(&body).unwrap();
            heard.extend(text.strip_prefix("bob: ").and_then(|it| it.parse::<u32>().ok()));
        }
    }
    heard.sort();
    heard
}

#[tokio::test]
async fn a_listener_that_has_had_messages_after_an_older_backup_gets_what_only_a_newer_one_has_and_only_once()
{
    let (first, mut since) = (shop(&[]).await, Since::Trail(Default::default(), Default::default()));
    call::<()>(&first.client(0, "ann").await, "say", json!({"room": "inn", "text": "hello"})).await;
    talk(&first, 0..1, &["ann"]).await;
    assert_eq!(hear_since(&first, &mut since, 0).await, [0, 0]);
    let older = first.dir().join("older").display().to_string();
    std::fs::rename(back_up(&first, &[]).await, &older).unwrap();
    talk(&first, 1..3, &["ann"]).await;
    let newer = back_up(&first, &[]).await;

    for (backup, new, expected) in
        [(&older, 10, &[10, 10][..]), (&newer, 20, &[1, 1, 2, 2, 20, 20]), (&newer, 30, &[30, 30])]
    {
        // Worlds are told apart by when they began, to about a second.
        tokio::time::sleep(Duration::from_secs(2)).await;
        let world = shop(&["--restore", backup]).await;
        talk(&world, new..new + 1, &["ann"]).await;
        assert_eq!(hear_since(&world, &mut since, new).await, expected);
    }
}

async fn emit(world: &Cluster, from: i64, count: i64) {
    let args = json!({"key": "17", "from": from, "count": count, "commits": true});
    call::<()>(&world.client(0, "ann").await, "report", args).await;
}

/// Reads as docs/game/events.md says, until the event `last`.
async fn read(world: &Cluster, done: &mut u64, last: i64) -> Vec<i64> {
    let (reader, mut bodies) = (Client::open(world.options(0, "dev-operator:op")).await.unwrap(), Vec::new());
    until("the last event", async || {
        let args = json!({"topic": "sales", "reader": "warehouse", "part": PART, "done": *done});
        let Ok(batch) = reader.call::<Value, _>("$read_events", &args).await else { return false };
        for event in batch["events"].as_array().unwrap() {
            *done = event["number"].as_u64().unwrap();
            bodies.push(event["body"].as_i64().unwrap());
        }
        assert!(batch["more"] == 0 && *done < 1 << 53, "{batch}");
        bodies.contains(&last)
    })
    .await;
    bodies
}

#[tokio::test]
async fn a_reader_that_was_ahead_of_the_backup_gets_all_of_the_restored_worlds_events() {
    let (mut world, mut done) = (shop(&[]).await, 0);
    for from in [100, 200] {
        let backup = back_up(&world, &[]).await;
        emit(&world, 0, 20).await;
        read(&world, &mut done, 19).await;
        world = shop(&["--restore", &backup]).await;
        emit(&world, from, 25).await;
        let got = read(&world, &mut done, from + 24).await;
        assert!(got.ends_with(&Vec::from_iter(from..from + 25)), "{got:?}");
    }
}

#[tokio::test]
async fn events_that_cannot_be_synced_to_their_file_stay_unread() {
    let world = shop(&[]).await;
    emit(&world, 0, 3).await;
    read(&world, &mut 0, 2).await;
    let script = r#"strace -f -o /dev/null -e trace=fdatasync -e inject=fdatasync:error=EIO \
        "$0" events sales --cluster "$1" --as op --once --reader warehouse > "$1/events""#;
    Program::new(["sh", "-c", script, SHOP, world.dir().to_str().unwrap()])
        .fails_saying(&["stay unread"])
        .await;
    assert_eq!(read(&world, &mut 0, 2).await, [0, 1, 2]);
}

#[tokio::test]
async fn events_stay_unread_if_the_folder_that_names_their_file_cannot_be_synced() {
    let world = shop(&[]).await;
    emit(&world, 0, 3).await;
    read(&world, &mut 0, 2).await;
    let script = r#"strace -f -o /dev/null -P "$(realpath "$1")" -e inject=fsync:error=EIO \
        "$0" events sales --cluster "$1" --as op --once --reader warehouse >> "$1/events""#;
    Program::new(["sh", "-c", script, SHOP, world.dir().to_str().unwrap()])
        .fails_saying(&["nothing was read"])
        .await;
    assert_eq!(read(&world, &mut 0, 2).await, [0, 1, 2]);
}

#[tokio::test]
async fn the_first_event_after_a_line_that_was_cut_short_has_a_line_of_its_own() {
    let (world, cut) = (shop(&[]).await, r#"{"part":3,"num"#);
    let file = world.dir().join("events");
    std::fs::write(&file, cut).unwrap();
    for number in 0..2 {
        emit(&world, number, 1).await;
        read(&world, &mut (number as u64), number).await;
        let script = r#""$0" events sales --cluster "$1" --as op --once --reader warehouse >> "$1/events""#;
        Program::new(["sh", "-c", script, SHOP, world.dir().to_str().unwrap()]).succeeds().await;
    }
    let text = std::fs::read_to_string(file).unwrap();
    let bodies = text.lines().map(|it| serde_json::from_str::<Value>(it).ok()?["body"].as_i64());
    assert_eq!(Vec::from_iter(bodies), [None, Some(0), Some(1)], "{text}");
}

#[tokio::test]
async fn events_stay_unread_if_their_file_has_been_deleted() {
    let world = shop(&[]).await;
    emit(&world, 0, 3).await;
    read(&world, &mut 0, 2).await;
    let script = r#"{ rm "$1/events"; "$0" events sales --cluster "$1" --as op --once --reader warehouse; } >> "$1/events""#;
    Program::new(["sh", "-c", script, SHOP, world.dir().to_str().unwrap()])
        .fails_saying(&["stay unread", "has been deleted"])
        .await;
    assert_eq!(read(&world, &mut 0, 2).await, [0, 1, 2]);
}

#[tokio::test]
async fn events_stay_unread_until_a_consumer_or_a_file_has_them() {
    let world = shop(&[]).await;
    emit(&world, 0, 50).await;
    read(&world, &mut 0, 49).await;
    let events = |rest: &str| {
        let script = format!(r#""$0" events sales --cluster "$1" --as op --reader warehouse {rest}"#);
        Program::new(["bash", "-o", "pipefail", "-c", &script, SHOP, world.dir().to_str().unwrap()])
    };
    for (rest, complaint) in [
        ("--once | sleep 3", "nothing was read"),
        ("--once > /dev/null", "nothing was read"),
        ("-- true", "before it read"),
        ("-- sh -c 'cat; exit 1'", "stay unread"),
        ("-- /no/such/program", "cannot be started"),
    ] {
        events(rest).fails_saying(&[complaint]).await;
    }
    // The command is killed while its consumer works.
    events("-- sh -c 'cat; sleep 1; kill -9 $PPID'").prints().await;
    assert_eq!(read(&world, &mut 0, 49).await, Vec::from_iter(0..50));

    for (from, rest) in [(0, "--once -- cat"), (600, r#"--once > "$1/events" && cat "$1/events""#)] {
        let (first, end) = (from.max(50), from + 600);
        emit(&world, first, end - first).await;
        let mut bodies = Vec::new();
        until("all events", async || {
            let lines = events(rest).succeeds().await;
            bodies.extend(lines.lines().map(|it| serde_json::from_str::<Value>(it).unwrap()["body"].take()));
            bodies.len() >= 600
        })
        .await;
        assert_eq!(bodies, Vec::from_iter(from..end));
    }
    assert_eq!(events("--once -- cat").succeeds().await, "");
}

#[tokio::test]
async fn listeners_and_readers_miss_nothing_in_a_cluster_that_has_stood_by_since_before_the_last_restore() {
    let standby = Cluster::new(SHOP);
    let _up = standby.up_command(&["--nodes", "1", "--", "--await-restore"]).start(&standby.log("up"));
    let status = || standby.command(&["status", "--cluster", "DIR", "--json"]).prints();
    until("the cluster to wait", async || status().await.contains("`restore` to fill the world")).await;
    let first = shop(&[]).await;
    call::<()>(&first.client(0, "ann").await, "say", json!({"room": "inn", "text": "hello"})).await;
    let backup = back_up(&first, &[]).await;
    // Worlds are told apart by when they began, to about a second.
    tokio::time::sleep(Duration::from_secs(2)).await;
    let (second, mut cursors, mut done) = (shop(&["--restore", &backup]).await, json!({}), 0);
    talk(&second, 0..2, &["ann"]).await;
    hear(&second, "ann", &mut cursors, 1, 2).await;
    let mut with_a_trail = Since::Trail(Default::default(), Default::default());
    hear_since(&second, &mut with_a_trail, 1).await;
    emit(&second, 0, 2).await;
    read(&second, &mut done, 1).await;

    standby.command(&["restore", "--cluster", "DIR", "--from", &backup]).succeeds().await;
    talk(&standby, 10..12, &["ann"]).await;
    assert_eq!(hear_since(&standby, &mut with_a_trail, 11).await, [10, 10, 11, 11]);
    // Without a trail, nothing shows that both worlds were made of one backup.
    assert_eq!(hear_all(&standby, "ann", &mut cursors, 11, 2).await, [10, 10, 11, 11, UNSURE, UNSURE]);
    emit(&standby, 10, 2).await;
    assert_eq!(read(&standby, &mut done, 11).await, [10, 11]);
}

/// `recover` founds a cell again in the same way.
#[tokio::test]
async fn listeners_and_readers_that_saw_an_accepted_loss_get_all_that_follows_it() {
    let (world, mut done) = (shop(&["--cells-per-node", "1"]).await, 0);
    call::<()>(&world.client(0, "ann").await, "say", json!({"room": "inn", "text": "hello"})).await;
    let (mut member, mut newcomer) = (json!({}), json!({}));
    talk(&world, 0..1, &["ann"]).await;
    emit(&world, 0, 1).await;
    read(&world, &mut done, 0).await;
    world.kill(0).await;
    copy_the_first_folder(&world).await;

    world.up(&[]).await;
    let lost_session = Socket::open(&world.node(0).url, "dev:ann").await.1;
    talk(&world, 1..4, &["ann", "cy"]).await;
    hear(&world, "ann", &mut member, 3, 2).await;
    hear(&world, "cy", &mut newcomer, 3, 1).await;
    emit(&world, 1, 20).await;
    read(&world, &mut done, 20).await;
    world.kill(0).await;
    put_the_copy_back(&world).await;

    let _node = start_and_accept(&world).await;
    world.up(&[]).await;
    assert_ne!(Socket::open(&world.node(0).url, "dev:ann").await.1, lost_session);
    emit(&world, 100, 25).await;
    // That it had finished with the first is lost too.
    assert_eq!(read(&world, &mut done, 124).await, Vec::from_iter([0].into_iter().chain(100..125)));
    // Her inbox has not changed since the loss, and her cursor is beyond its end.
    talk(&world, 8..10, &[]).await;
    assert_eq!(hear(&world, "ann", &mut member, 9, 1).await, [8, 9]);
    talk(&world, 10..14, &["ann", "cy", "dee"]).await;
    assert_eq!(hear(&world, "ann", &mut member, 13, 2).await, [10, 10, 11, 11, 12, 12, 13, 13]);
    assert_eq!(hear(&world, "cy", &mut newcomer, 13, 1).await, [10, 11, 12, 13]);

    let mut first_timer = Socket::open(&world.node(0).url, "dev:dee").await.0;
    first_timer.send(json!({"type": "listen", "cursors": {}}).to_string()).await;
    assert_eq!(first_timer.receive().await["type"], "message");
}
