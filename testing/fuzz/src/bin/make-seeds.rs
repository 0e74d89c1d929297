//! Writes the seeds in `corpus/` afresh, from the traffic and disks of a small cluster that plays every
//! task, restarts a node and rebuilds another from a snapshot. Run it after changing an encoding.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::time::Duration;

use base64::Engine;
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD};
use protobuf::Message;
use serde_json::{Value, json};
use tidefall::Size;
use tidefall_load::traffic::{Generator, Plan, Scenario, trace};
use unzoned::host::Timer;
use unzoned_cell::packet::Packet;
use unzoned_cell::{Config, Estate, NodeId, Time, Wish};
use unzoned_control::{ClusterId, ClusterMap, Health, LedCell, Planner, Policy, Profile, Report};
use unzoned_fuzz::rig::{Disk, Disks, Rig};
use unzoned_fuzz::{SEPARATOR, TARGETS, Target, game};
use unzoned_gateway::ConnectionId;
use unzoned_protocol::{ClientMessage, Cursors, Delivery, Encoding, ServerMessage, Task};

const MAX_SEED_BYTES: usize = 6 << 10;

fn main() {
    for target in TARGETS {
        fs::create_dir_all(target.corpus()).unwrap();
        let files = fs::read_dir(target.corpus()).unwrap().map(Result::unwrap);
        let seeds = files.filter(|file| file.file_name().to_string_lossy().starts_with("seed-"));
        seeds.for_each(|seed| fs::remove_file(seed.path()).unwrap());
    }
    let config = Config { checkpoint_bytes: 4 << 10, retained_log_bytes: 0, ..Config::default() };
    let mut rig = Rig::new(3, config, Disks::new());
    rig.wiretap = Some(Vec::new());
    rig.play(ConnectionId(1), "dev-operator:ann", &game::seeding());
    let said = rig.play(ConnectionId(2), "dev:0", &game::playing());
    rig.disks.values().take(2).for_each(disk);
    rig.disks.retain(|(node, _), _| *node != NodeId(3));
    for nodes in [3..=3, 1..=3] {
        nodes.for_each(|node| rig.start(NodeId(node)));
        rig.run(Duration::from_secs(5));
    }
    rig.disks.values().take(2).for_each(log);
    packets(rig.wiretap.take().unwrap());
    players();
    tokens();
    answers(said);
    map();
    files();
    save("recording", &unzoned_fuzz::targets::recording::seed());
    backup();
}

fn save(target: &str, parts: &[impl AsRef<[u8]>]) {
    let seed = parts.iter().map(AsRef::as_ref).collect::<Vec<_>>().join(&SEPARATOR[..]);
    let corpus = Target::named(target).unwrap().corpus();
    let mut names = (1..).map(|number| corpus.join(format!("seed-{number:02}")));
    if seed.len() <= MAX_SEED_BYTES {
        fs::write(names.find(|name| !name.exists()).unwrap(), seed).unwrap();
    }
}

fn postcard(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).unwrap()
}

/// Keeps each packet that has a variant which no smaller one has.
fn packets(packets: Vec<Packet>) {
    let mut packets: Vec<_> =
        packets.iter().map(|packet| (postcard(packet), format!("{packet:?}"))).collect();
    packets.sort_by_key(|(bytes, _)| bytes.len());
    let mut seen = BTreeSet::new();
    for (bytes, text) in &packets {
        let words = text.split([' ', '(', ')', ',', '[', ']']);
        let is_variant =
            |word: &&str| word.starts_with(char::is_uppercase) && word.chars().all(char::is_alphabetic);
        if words.filter(is_variant).filter(|word| seen.insert(*word)).count() > 0 {
            save("packet", &[bytes]);
        }
    }
    let (card, postscript) = (unzoned_node::fuzzing::peer_card(), (Vec::<String>::new(), 0u64, None::<()>));
    save(
        "peer",
        &[postcard(&(1u8, 1u32, ClusterId(1), NodeId(1), NodeId(2), &card, None::<()>, &postscript))],
    );
    save("peer", &[postcard(&(2u8, Ok::<_, String>(&card), None::<()>, &postscript))]);
    save("peer", &[[&[3], &packets[0].0[..]].concat(), postcard(&(4u8, "sail", 7u64, 1u8))]);
}

fn disk(disk: &Disk) {
    let kinds: BTreeMap<_, _> = disk.objects.iter().map(|(key, stored)| (key.kind(), stored)).collect();
    for (kind, stored) in kinds {
        save("objects", &[kind.as_bytes(), &stored.bytes]);
    }
    save("records", &[postcard(disk.objects.values().min_by_key(|stored| stored.bytes.len()).unwrap())]);
    log(disk);
}

fn log(Disk { recovered, .. }: &Disk) {
    let (state, checkpoint) = (recovered.state.clone().unwrap(), recovered.checkpoint.clone().unwrap());
    let entries = recovered.entries.iter().map(|entry| entry.write_to_bytes().unwrap());
    save(
        "recovered",
        &[state.to_vec(), postcard(&checkpoint)].into_iter().chain(entries).collect::<Vec<_>>(),
    );
    save("records", &[postcard(&checkpoint)]);
    save("log", &[&checkpoint.books]);
    // The state is a term, of one byte, and then a membership.
    save("log", &[[&postcard(&checkpoint), &state[1..]].concat()]);
    let ops = recovered.entries.iter().flat_map(|entry| entry.data.iter().skip(1).copied());
    save("log", &[[unzoned_cell::FORMAT].into_iter().chain(ops).collect::<Vec<_>>()]);
}

fn task(seq: u64, (name, args): &(&str, Value)) -> ClientMessage {
    let id = seq.is_multiple_of(3).then(|| format!("id{seq}").into());
    ClientMessage::Task(Task { seq, name: (*name).into(), args: game::pack(args).into(), ack: seq - 1, id })
}

fn cursors() -> Cursors {
    Cursors { inbox: 0, channels: [("sector/1".into(), 0)].into() }
}

fn players() {
    let newcomers = json!({"size": {"players": 2, "accounts": 8}, "batch": {"lots": [5]}});
    let operating =
        [("seed", newcomers), ("survey", json!({"batch": {"lots": [0]}})), ("settle", json!({"lot": 0}))];
    let tasks = [&game::playing()[..], &game::seeding()[..2], &operating].concat();
    tasks.iter().for_each(|(name, args)| save("arguments", &[name.as_bytes(), &game::pack(args)]));

    let open = || ClientMessage::Open { token: "dev:0".into(), moves: false, confirms: false };
    let mut rig = Rig::new(1, Config::default(), unzoned_fuzz::targets::players::WORLD.clone());
    let ServerMessage::Opened { session, .. } = rig.play(ConnectionId(0), "dev:0", &tasks[..1]).remove(0)
    else {
        panic!("the session was not opened");
    };
    let resume =
        ClientMessage::Resume { token: "dev:0".into(), session, moves: false, cell: None, number: 1 };
    for encoding in Encoding::ALL {
        let frame = |message: &ClientMessage| encoding.encode_client(message).unwrap();
        let watch = ClientMessage::Watch { key: "ship/1".into() };
        let listen = ClientMessage::Listen { cursors: Some(cursors()), trail: Default::default() };
        [open(), resume.clone(), watch, listen.clone(), task(3, &tasks[0])]
            .iter()
            .for_each(|it| save("frames", &[frame(it)]));
        for tasks in tasks.chunks(6) {
            let step = |how: u8, message| [vec![how], frame(&message)].concat();
            let mut script = vec![step(b'H', open()), step(b'D', listen.clone())];
            script.extend(
                ["ship/0", "vault/0"].map(|key| step(b'H', ClientMessage::Watch { key: key.into() })),
            );
            script.extend((1..).zip(tasks).map(|(seq, it)| step(b'D', task(seq, it))));
            script.extend([step(b'I', resume.clone()), step(b'I', task(tasks.len() as u64, &tasks[0]))]);
            save("gateway", &script);
        }
        // Masked with zeros: a first fragment, a ping, the last fragment and a close.
        let open = frame(&open());
        let first = [0x02, 0x80 | open.len() as u8, 0, 0, 0, 0];
        let rest = [0x89, 0x80, 0, 0, 0, 0, 0x80, 0x80, 0, 0, 0, 0, 0x88, 0x82, 0, 0, 0, 0, 3, 232];
        save("websocket", &[[&first[..], &open, &rest].concat()]);
    }
    let upgrade = "GET /play HTTP/1.1\r\nHost: a\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
        Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\
        Sec-WebSocket-Protocol: chat, unzoned.json\r\n\r\n";
    save("websocket", &[upgrade]);
}

fn tokens() {
    let (header, claims) =
        (json!({"alg": "HS256", "kid": "a"}), json!({"sub": "7", "exp": 4e9, "nbf": 1, "iss": "us"}));
    let (x, y) = ("A".repeat(43), "Q".repeat(43));
    let keys = json!({"keys": [
        {"kty": "EC", "crv": "P-256", "x": x, "y": y, "kid": "a", "use": "sig", "alg": "ES256"},
        {"kty": "OKP", "crv": "Ed25519", "x": x},
        {"kty": "RSA", "n": "w".repeat(342), "e": "AQAB"},
    ]});
    let pem = format!("-----BEGIN PUBLIC KEY-----\nMCowBQYDK2VwAyEA{x}=\n-----END PUBLIC KEY-----\n");
    for (algorithm, bytes, keys) in [
        ("HS256", 32, &pem),
        ("EdDSA", 64, &pem),
        ("ES256", 64, &keys.to_string()),
        ("RS256", 256, &keys.to_string()),
    ] {
        let forged = [json!({"alg": algorithm}).to_string(), claims.to_string(), "!".repeat(bytes)];
        let forged = forged.map(|part| BASE64_URL_SAFE_NO_PAD.encode(part)).join(".");
        save("token", &[forged, header.to_string(), claims.to_string(), keys.clone()]);
    }
}

fn answers(said: Vec<ServerMessage>) {
    let mut said = said[..3].to_vec();
    said.push(ServerMessage::Busy { seq: 3, retry_after_ms: 50 });
    said.push(ServerMessage::Rejected { seq: 3, code: "rejected".into(), message: "no gold".into() });
    let (channel, body) = (Some("sector/1".into()), game::pack(&json!("ahoy")).into());
    said.push(ServerMessage::Delivery(Delivery::Listening { cursors: cursors() }));
    said.push(ServerMessage::Delivery(Delivery::Message { channel, number: 1, body }));
    said.push(ServerMessage::error("unavailable", "try again"));
    for encoding in Encoding::ALL {
        let frames: Vec<_> = said.iter().map(|message| encoding.encode_server(message)).collect();
        frames.iter().for_each(|frame| save("frames", &[frame]));
        save("client", &frames);
    }
}

fn map() {
    let mut map = ClusterMap::new(ClusterId(1));
    let names = ["a", "b", "c", "d"].map(|name| Profile {
        name: name.into(),
        zone: name.into(),
        share: 1,
        ..Profile::default()
    });
    let mut health: Health = names.into_iter().map(|it| (map.register(it), Report::default())).collect();
    save("map", &[json!(map).to_string(), json!(health).to_string()]);
    let mut planner = Planner::new(Policy::default());
    let mut map = planner.plan(Time(0), &map, &health).unwrap();
    for (cell, Wish { seats: voters, .. }) in map.cells.clone() {
        let estate = Some(Estate { slots: map.homes.runs_of(cell).collect(), ..Estate::default() });
        let led = LedCell { cell, term: 1, voters, unfilled: Vec::new(), roll: None, estate };
        health.entry(led.voters[0]).or_default().led.push(led);
    }
    map.opened = true;
    health.pop_last();
    save("map", &[json!(map).to_string(), json!(health).to_string()]);
    let value = BASE64_STANDARD.encode(json!(map).to_string());
    let entry = json!({"key": "bWFw", "value": value, "mod_revision": "5", "lease": "7"});
    save("map", &[json!({"header": {"revision": "9"}, "kvs": [entry]}).to_string()]);
    let node = json!({"name": "n1", "pid": 7, "url": "ws://a:1/play", "admin": "a:2", "data": "n1", "command": ["game"]});
    save("map", &[json!({"nodes": [node]}).to_string()]);
}

fn backup() {
    use unzoned_backup::{InMemory, Manifest};
    use unzoned_cell::query::{Order, Query, Reply};

    let objects = vec![("ship/7".into(), "a ship".into())];
    let folder = InMemory::default();
    Manifest::for_tests(&folder, std::slice::from_ref(&objects));
    save(
        "backup",
        &folder.0.take().into_iter().flat_map(|(name, file)| [name.into(), file]).collect::<Vec<_>>(),
    );
    save("backup", &[Query::Order(Order::Load { backup: 1, objects }).encode()]);
    save("backup", &[Reply::Entries(vec!["an entry".into()]).encode()]);
}

fn files() {
    let toml = "name = 'n1'\nmemory = '8GiB'\netcd = ['http://e:2379']\nlisten = '0.0.0.0:1'\ngateways = 5\n";
    [toml, "ws://a:1,http://a:2/,b:2", "12345678123456780sail"].iter().for_each(|it| save("settings", &[it]));
    save("records", &["unzoned format 1\ncluster c\nnode n\n"]);
    let timer = Timer {
        name: "settle".into(),
        args: vec![0x80].into(),
        caller: "0".into(),
        due_ms: 5,
        period_ms: None,
        skips: false,
        unrun: Vec::new(),
    };
    save("objects", &[&b"$timer"[..], timer.to_value().bytes()]);
    [[0, 0, 0, 0], [3, 0, 40, 1], [9, 1, 7, 128]].iter().for_each(|damage| save("folder", &[damage]));

    let (size, dir) = (Size { players: 120, accounts: 150, shrunk: false }, tempfile::tempdir().unwrap());
    for name in ["trace", "trace.zst"] {
        let (scenario, timed_us, closed_lots) = (Scenario::Peak, 0..1_000_000, BTreeSet::new());
        let plan = Plan { scenario, size, seed: 1, storm_per_s: 1, timed_us, ramp_us: 0, closed_lots };
        trace::write(&dir.path().join(name), size, Generator::new(plan).unwrap().step_by(40)).unwrap();
        save("trace", &[fs::read(dir.path().join(name)).unwrap()]);
    }
}
