//! Frames as strangers write them, and as strangers read them.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::Serialize;
use serde_json::{Value, json};
use unzoned_protocol::{
    ClientMessage, Cursors, Delivery, Encoding, MAX_DEPTH, MAX_FRAME_BYTES, Malformed, Numbers,
    ServerMessage, Task, Trail,
};

fn msgpack(value: &impl Serialize) -> Bytes {
    rmp_serde::to_vec_named(value).unwrap().into()
}

fn decode(frame: &Value) -> [Result<ClientMessage, Malformed>; 2] {
    [
        Encoding::Json.decode_client(frame.to_string().as_bytes()),
        Encoding::MessagePack.decode_client(&msgpack(frame)),
    ]
}

fn task(args: Value, ack: u64, id: Option<&str>) -> ClientMessage {
    ClientMessage::Task(Task {
        seq: 3,
        name: "pay".into(),
        args: msgpack(&args),
        ack,
        id: id.map(Into::into),
    })
}

fn nested(depth: usize) -> Value {
    (0..depth).fold(json!(1), |inner, _| json!({ "a": inner }))
}

#[test]
fn both_encodings_read_the_same_messages() {
    let args = json!({"gold": u64::MAX, "list": [-1, 0.1, null, true, "é\n"], "to": {}});
    let cases = [
        (
            json!({"type": "open", "token": "t", "later": [1]}),
            ClientMessage::Open { token: "t".into(), moves: false, confirms: false },
        ),
        (
            json!({"type": "open", "token": "t", "confirms": true}),
            ClientMessage::Open { token: "t".into(), moves: false, confirms: true },
        ),
        (json!({"type": "confirm"}), ClientMessage::Confirm),
        (
            json!({"type": "resume", "token": "t", "session": "s", "number": 1}),
            ClientMessage::Resume {
                token: "t".into(),
                session: "s".into(),
                moves: false,
                cell: None,
                number: 1,
            },
        ),
        (
            json!({"type": "resume", "token": "t", "session": "s", "moves": true, "cell": 0, "number": 3}),
            ClientMessage::Resume {
                token: "t".into(),
                session: "s".into(),
                moves: true,
                cell: Some(0),
                number: 3,
            },
        ),
        (json!({"type": "watch", "key": "ship/7"}), ClientMessage::Watch { key: "ship/7".into() }),
        (json!({"type": "task", "seq": 3, "name": "pay"}), task(json!({}), 0, None)),
        (
            json!({"type": "task", "seq": 3, "name": "pay", "args": null, "ack": null, "id": null}),
            task(json!({}), 0, None),
        ),
        (
            json!({"type": "task", "seq": 3, "name": "pay", "args": args, "ack": 2, "id": "5"}),
            task(args.clone(), 2, Some("5")),
        ),
        (json!({"type": "task", "seq": 3, "name": "pay", "id": 5}), task(json!({}), 0, Some("5"))),
        (
            json!({"type": "task", "seq": 3, "name": "pay", "args": nested(MAX_DEPTH)}),
            task(nested(MAX_DEPTH), 0, None),
        ),
    ];
    for (frame, message) in cases {
        assert_eq!(decode(&frame), [Ok(message.clone()), Ok(message.clone())]);
        for encoding in Encoding::ALL {
            assert_eq!(
                encoding.decode_client(&encoding.encode_client(&message).unwrap()),
                Ok(message.clone())
            );
        }
    }
}

/// An unknown field sends a frame to the general decoder.
#[test]
fn the_usual_task_is_read_as_the_general_decoder_reads_it() {
    let usual = json!({"type": "task", "seq": 3, "name": "pay", "args": {"to": 7}, "ack": 2});
    let odd =
        [json!(null), json!(0), json!(-1), json!(u64::MAX), json!(1.0), json!("é".repeat(65)), json!([])];
    for field in ["type", "seq", "name", "args", "ack"] {
        for value in
            odd.iter().cloned().chain([usual[field].clone(), nested(MAX_DEPTH), nested(MAX_DEPTH + 1)])
        {
            let mut frame = usual.clone();
            frame[field] = value;
            let read = Encoding::MessagePack.decode_client(&msgpack(&frame));
            assert!(Encoding::MessagePack.decode_client(&[&msgpack(&frame)[..], &[0]].concat()).is_err());
            frame["unknown"] = 1.into();
            assert_eq!(read, Encoding::MessagePack.decode_client(&msgpack(&frame)), "{frame}");
        }
    }
}

#[test]
fn only_a_task_is_skimmed() {
    let cases = [
        (json!({"type": "task", "seq": 3, "name": "pay"}), Some(Numbers { seq: 3, ack: 0 })),
        (
            json!({"type": "task", "seq": 300, "ack": 2, "args": {"seq": 5}}),
            Some(Numbers { seq: 300, ack: 2 }),
        ),
        (json!({"type": "open", "seq": 3, "token": "t"}), None),
        (json!({"type": "task", "seq": -3}), None),
        (json!({"type": "task"}), None),
        (json!({"seq": 3}), None),
        (json!(["task", 3, 2]), None),
    ];
    for (frame, expected) in cases {
        assert_eq!(Encoding::Json.skim_task(frame.to_string().as_bytes()), expected);
        assert_eq!(Encoding::MessagePack.skim_task(&msgpack(&frame)), expected);
    }
}

#[test]
fn a_bad_frame_is_told_what_is_wrong_with_it() {
    let cases = [
        (json!(["open", "t"]), "must be one"),
        (json!({}), "`type`"),
        (json!({"type": "dance"}), "not `dance`"),
        (json!({"type": "open"}), "`token`"),
        (json!({"type": "resume", "token": "t", "session": "s"}), "needs a `number`"),
        (json!({"type": "resume", "token": "t", "session": "s", "number": 0}), "needs a `number`"),
        (json!({"type": "task", "name": "pay"}), "`seq`"),
        (json!({"type": "task", "seq": -1, "name": "pay"}), "-1"),
        (json!({"type": "task", "seq": 1, "name": "x".repeat(129)}), "`name` is 129 bytes"),
        (json!({"type": "task", "seq": 1, "name": "pay", "id": ""}), "`id` is empty"),
        (json!({"type": "task", "seq": 1, "name": "pay", "id": 1.5}), "a string or an integer"),
        (json!({"type": "task", "seq": 1, "name": "pay", "args": nested(MAX_DEPTH + 1)}), "depth limit"),
        (json!({"type": "open", "token": "x".repeat(MAX_FRAME_BYTES)}), "bytes at most"),
    ];
    for (frame, expected) in cases {
        for result in decode(&frame) {
            let message = result.unwrap_err().message;
            assert!(message.contains(expected), "`{message}` should mention `{expected}`");
        }
    }
}

#[test]
fn answers_are_spelled_as_the_documents_say() {
    let cases = [
        (ServerMessage::Made { session: "s".into() }, json!({"type": "made", "session": "s"})),
        (
            ServerMessage::Opened { session: "s".into(), next: 1 },
            json!({"type": "opened", "session": "s", "next": 1}),
        ),
        (
            ServerMessage::Committed { seq: 1, reply: msgpack(&json!({"hp": [7]})) },
            json!({"type": "committed", "seq": 1, "reply": {"hp": [7]}}),
        ),
        (
            ServerMessage::Committed { seq: 1, reply: msgpack(&()) },
            json!({"type": "committed", "seq": 1, "reply": null}),
        ),
        (
            ServerMessage::Rejected { seq: 1, code: "c".into(), message: "\"m\"".into() },
            json!({"type": "rejected", "seq": 1, "code": "c", "message": "\"m\""}),
        ),
        (
            ServerMessage::Busy { seq: 1, retry_after_ms: 50 },
            json!({"type": "busy", "seq": 1, "retry_after_ms": 50}),
        ),
        (ServerMessage::error("c", "m"), json!({"type": "error", "code": "c", "message": "m"})),
        (
            ServerMessage::Delivery(Delivery::Listening {
                cursors: Cursors { inbox: 2, channels: [("a".into(), 7)].into() },
            }),
            json!({"type": "listening", "cursors": {"inbox": 2, "channels": {"a": 7}}}),
        ),
        (
            ServerMessage::Delivery(Delivery::Message { channel: None, number: 3, body: msgpack(&"hi") }),
            json!({"type": "message", "number": 3, "body": "hi"}),
        ),
        (
            ServerMessage::Delivery(Delivery::Gap {
                channel: Some("a".into()),
                number: 9,
                missed: 2,
                unsure: false,
            }),
            json!({"type": "gap", "channel": "a", "number": 9, "missed": 2}),
        ),
        (
            ServerMessage::Delivery(Delivery::Joined { channel: "a".into(), number: 2, after: 7 }),
            json!({"type": "joined", "channel": "a", "number": 2, "after": 7}),
        ),
        (
            ServerMessage::Delivery(Delivery::Left { channel: "a".into(), number: 4 }),
            json!({"type": "left", "channel": "a", "number": 4}),
        ),
    ];
    for (message, frame) in cases {
        assert_eq!(serde_json::from_slice::<Value>(&Encoding::Json.encode_server(&message)).unwrap(), frame);
        assert_eq!(
            rmp_serde::from_slice::<Value>(&Encoding::MessagePack.encode_server(&message)).unwrap(),
            frame
        );
        for encoding in Encoding::ALL {
            assert_eq!(encoding.decode_server(&encoding.encode_server(&message)), Ok(message.clone()));
        }
    }
}

fn reply_in_json(reply: Bytes) -> Value {
    let frame = Encoding::Json.encode_server(&ServerMessage::Committed { seq: 1, reply });
    serde_json::from_slice::<Value>(&frame).unwrap()["reply"].take()
}

#[test]
fn a_reply_that_json_cannot_say_is_still_delivered() {
    let too_deep = msgpack(&nested(101));
    let cases = [
        (msgpack(&Bytes::from_static(&[1, 255])), json!([1, 255])),
        (msgpack(&BTreeMap::from([(7, true)])), json!({"7": true})),
        (msgpack(&[f64::NAN, f64::INFINITY]), json!([null, null])),
        (msgpack(&BTreeMap::from([((1, 2), 3)])), json!({"$msgpack": [0x81, 0x92, 1, 2, 3]})),
        (too_deep.clone(), json!({"$msgpack": too_deep})),
    ];
    for (reply, expected) in cases {
        assert_eq!(reply_in_json(reply), expected);
    }
}

#[test]
fn bottomless_nesting_and_huge_lengths_are_refused() {
    let json = |field| format!(r#"{{"type":"task","seq":1,"name":"a","{field}":{}"#, "[".repeat(200_000));
    for field in ["args", "reply", "other"] {
        assert!(Encoding::Json.decode_client(json(field).as_bytes()).is_err());
    }
    for value in
        [&[0x91; 200_000][..], b"\xdb\xff\xff\xff\xff", b"\xdd\xff\xff\xff\xff", b"\xc9\xff\xff\xff\xff\0"]
    {
        for key in [&b"\x81\xa4args"[..], b"\x81\xa4name", b"\x81\xa1x", b"\x81"] {
            assert!(Encoding::MessagePack.decode_client(&[key, value].concat()).is_err());
        }
    }
}

#[test]
fn mangled_frames_never_panic() {
    let mut rng = StdRng::seed_from_u64(1);
    let message = task(json!({"a": [1, -2.5, "three", {"b": null}], "c": u64::MAX}), 2, Some("id"));
    for encoding in Encoding::ALL {
        let whole = encoding.encode_client(&message).unwrap();
        for _ in 0..50_000 {
            let mut frame = whole.clone();
            for _ in 0..rng.random_range(1..4) {
                frame[rng.random_range(0..whole.len())] = rng.random();
            }
            frame.truncate(rng.random_range(0..4 * whole.len()));
            _ = (encoding.decode_client(&frame), encoding.decode_server(&frame));
            if let (Some(skimmed), Ok(message)) = (encoding.skim_task(&frame), encoding.decode_client(&frame))
            {
                assert!(
                    matches!(message, ClientMessage::Task(Task { seq, ack, .. }) if skimmed == Numbers { seq, ack })
                );
            }
            reply_in_json(frame.into());
        }
    }
}

#[test]
fn cursors_may_be_absent_or_partial_but_not_endless() {
    let listen = |cursors: Value| {
        let frame = json!({"type": "listen", "cursors": cursors});
        let by_json = Encoding::Json.decode_client(frame.to_string().as_bytes());
        assert_eq!(Encoding::MessagePack.decode_client(&msgpack(&frame)), by_json);
        by_json
    };
    assert_eq!(listen(Value::Null), Ok(ClientMessage::Listen { cursors: None, trail: Trail::default() }));
    assert_eq!(
        listen(json!({})),
        Ok(ClientMessage::Listen { cursors: Some(Cursors::default()), trail: Trail::default() })
    );
    let channels = Value::from_iter((0..65).map(|n| (n.to_string(), 1)));
    assert!(listen(json!({"channels": channels})).unwrap_err().message.contains("64 channels"));
}

#[test]
fn a_trail_may_be_partial_but_not_endless() {
    let listen = |trail: Value| {
        let frame = json!({"type": "listen", "trail": trail});
        let by_json = Encoding::Json.decode_client(frame.to_string().as_bytes());
        assert_eq!(Encoding::MessagePack.decode_client(&msgpack(&frame)), by_json);
        by_json
    };
    let trail = Trail { inbox: vec![(7, 9)], ..Trail::default() };
    assert_eq!(listen(json!({"inbox": [[7, 9]]})), Ok(ClientMessage::Listen { cursors: None, trail }));
    let (long, wide) = (vec![(1, 2); 9], Value::from_iter((0..65).map(|n| (n.to_string(), json!([[1, 2]])))));
    for trail in [json!({"inbox": long}), json!({"channels": {"a": long}}), json!({"channels": wide})] {
        assert!(listen(trail).unwrap_err().message.contains("`trail` may have"));
    }
}

#[test]
fn arguments_that_json_would_change_are_refused_in_json_only() {
    let sendable = |args: Bytes| {
        let task = ClientMessage::Task(Task { seq: 1, name: "aim".into(), args, ack: 0, id: None });
        [Encoding::Json, Encoding::MessagePack].map(|it| it.encode_client(&task).is_ok())
    };
    fn args(value: impl Serialize) -> Bytes {
        msgpack(&BTreeMap::from([("at", ("text", vec![7; 70_000], value))]))
    }
    for float in [f64::INFINITY, f64::NEG_INFINITY, f64::NAN] {
        assert_eq!(sendable(args(Some(float))), [false, true]);
        assert_eq!(sendable(args([float as f32; 20])), [false, true]);
    }
    assert_eq!(sendable(args(BTreeMap::from([((1, 2), 3)]))), [false, true]);
    // The last has the bytes of an infinite `f32` in it.
    assert_eq!(sendable(args((f64::MAX, None::<f64>, 0xca_7f80_0000_u64))), [true, true]);
}

#[test]
fn a_value_that_json_carries_as_bytes_is_read_back_and_no_other_is_taken_for_one() {
    let lookalike = msgpack(&json!({"$msgpack": [7]}));
    assert_eq!(reply_in_json(lookalike.clone()), json!({"$msgpack": lookalike}));
    let inner = msgpack(&json!([{"$msgpack": [7]}]));
    for reply in [msgpack(&BTreeMap::from([((1, 2), 3)])), lookalike, inner] {
        let message = ServerMessage::Committed { seq: 1, reply };
        for encoding in Encoding::ALL {
            assert_eq!(encoding.decode_server(&encoding.encode_server(&message)), Ok(message.clone()));
        }
    }
}
