//! Runs the transcripts that all clients share, in `clients/transcripts`. Their README says what each line means.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::time::Duration;

use serde_json::{Value, json};
use unzoned_client::session::{Action, Session, Ticket};
use unzoned_client::{
    Answer, Call, Change, Delivery, Encoding, Error, Known, Member, Reply, Scene, Since, Timeouts,
};
use unzoned_protocol::{ClientMessage, ServerMessage};

/// A session, with what its driver would keep.
struct Stage {
    session: Session,
    now: Duration,
    connections: usize,
    present: Option<usize>,
    spare: Option<usize>,
    frozen: BTreeSet<usize>,
    unanswered: VecDeque<Ticket>,
    near: Option<(Scene, Known)>,
    /// By connection, or `game`.
    outputs: BTreeMap<String, VecDeque<(String, Value)>>,
}

impl Stage {
    fn connect(options: &Value) -> Stage {
        let usual = Timeouts::default();
        // The largest that JSON and the other clients can say stands for the largest here.
        let silence =
            millis(&options["silenceMs"]).map(|it| if it.as_secs() > 1 << 30 { Duration::MAX } else { it });
        let mut session =
            Session::new("t".into(), Timeouts { silence: silence.unwrap_or(usual.silence), ..usual }, 1);
        session.follow_hints();
        options["takeOver"].as_str().into_iter().for_each(|name| session.take_over(name));
        let (frozen, unanswered, outputs) = Default::default();
        Stage {
            session,
            now: Duration::ZERO,
            connections: 0,
            present: None,
            spare: None,
            near: None,
            frozen,
            unanswered,
            outputs,
        }
    }

    fn game(&mut self, verb: &str, json: &Value) {
        match verb {
            "connect" => {}
            "call" => {
                let call = Call {
                    id: json["id"].as_str().map(Into::into),
                    slot: json["slot"].as_str().map(Into::into),
                    time_to_live: millis(&json["timeToLiveMs"]),
                    ..Call::new(json["name"].as_str().unwrap(), &json["args"]).unwrap()
                };
                self.unanswered.push_back(self.session.submit(call));
            }
            "watch" | "join" => self.session.watch(json.as_str().unwrap()),
            "near" => {
                self.near = Some(Default::default());
                let [space, account] = ["space", "account"].map(|it| json[it].as_str().unwrap());
                self.session.watch(&unzoned_protocol::near::key(space, account))
            }
            "unwatch" => self.session.unwatch(json.as_str().unwrap()),
            "listen" => {
                let since = |cursors| match serde_json::from_value(json["trail"].clone()) {
                    Ok(trail) => Since::Trail(cursors, trail),
                    Err(_) => Since::Cursors(cursors),
                };
                self.session.listen(serde_json::from_value(json.clone()).map_or(Since::Now, since))
            }
            "logout" => self.session.log_out(),
            "wait" | "await" => {
                let has_acted = (0..json.as_u64().unwrap() / 10).any(|_| {
                    self.now += Duration::from_millis(10);
                    if self.present.is_some_and(|it| !self.frozen.contains(&it)) {
                        self.session.handle_sign_of_life(self.now);
                    }
                    self.collect();
                    verb == "await" && self.outputs.values().any(|it| !it.is_empty())
                });
                assert!(has_acted || verb == "wait", "the client did nothing");
            }
            _ => panic!("what is `{verb}`?"),
        }
    }

    fn node(&mut self, who: usize, verb: &str, text: &str) {
        let (now, is_spare) = (self.now, self.spare == Some(who));
        assert!(is_spare || self.present == Some(who), "{who} has been dropped");
        let message = || Encoding::Json.decode_server(text.as_bytes()).unwrap();
        match verb {
            "accepts" if is_spare => {
                self.frozen.remove(&who);
                self.session.handle_spare_connected(now)
            }
            "accepts" => {
                self.frozen.remove(&who);
                self.session.handle_connected(now)
            }
            "freezes" => _ = self.frozen.insert(who),
            "says" | "ends" if is_spare => self.hear_spare(message()),
            "says" | "ends" => self.session.handle_message(now, message()),
            _ => assert_eq!(verb, "closes"),
        }
        if verb == "closes" || verb == "ends" {
            match is_spare {
                true => self.spare.take().map(|_| self.session.handle_spare_lost(now)),
                false => self.present.take().map(|_| self.session.handle_disconnected(now)),
            };
        }
    }

    fn hear_spare(&mut self, message: ServerMessage) {
        if self.session.handle_spare_message(self.now, message) {
            let old = std::mem::replace(&mut self.present, self.spare.take());
            self.note(old, "is dropped", Value::Null);
        }
    }

    fn collect(&mut self) {
        while let Some(action) = self.session.poll(self.now) {
            self.act(action);
        }
        assert!(self.session.wake_at().is_none_or(|at| at > self.now), "the driver would spin");
    }

    fn act(&mut self, action: Action) {
        match action {
            Action::Connect => self.present = self.dial(),
            Action::ConnectSpare { address } if address == "b:80" => self.spare = self.dial(),
            Action::ConnectSpare { .. } => self.session.handle_spare_lost(self.now),
            Action::Disconnect => {
                let dropped = self.present.take();
                self.note(dropped, "is dropped", Value::Null)
            }
            Action::DisconnectSpare => {
                let dropped = self.spare.take();
                self.note(dropped, "is dropped", Value::Null)
            }
            Action::Send(message) => self.note(self.present, "gets", as_json(&message)),
            Action::SendSpare(message) => self.note(self.spare, "gets", as_json(&message)),
            Action::Opened if self.outputs.contains_key("game") => {}
            Action::Opened => self.see(json!({ "opened": self.session.name() })),
            Action::Answer { answer, .. } => self.answer(self.unanswered[0], answer),
            Action::Withdrawn { ticket, rejection } => self.answer(ticket, Err(rejection)),
            Action::Changed { sight: Ok(Some(value)), .. } if self.near.is_some() => self.see_near(&value.0),
            Action::Changed { key, sight: Ok(value) } => {
                self.see(json!({ "key": key, "value": value.map(decode) }))
            }
            Action::Changed { key, sight: Err(why) } => self.see(json!({ "key": key, "error": why.code })),
            Action::Moved | Action::Busy { .. } | Action::Deliver(Delivery::Listening { .. }) => {}
            Action::Deliver(delivery) => {
                let frame = Encoding::Json.encode_server(&ServerMessage::Delivery(delivery));
                let mut fields: BTreeMap<String, Value> = serde_json::from_slice(&frame).unwrap();
                fields.remove("after");
                let kind = fields.remove("type").unwrap();
                fields.insert("delivery".into(), kind);
                self.see(json!(fields));
            }
            Action::End(error) => {
                self.act(Action::Disconnect);
                for call in std::mem::take(&mut self.unanswered) {
                    self.see(json!({ "call": call, "error": code(&error) }));
                }
                self.see(json!({ "ended": code(&error) }));
            }
        }
    }

    fn see_near(&mut self, value: &[u8]) {
        let (scene, known) = self.near.as_mut().unwrap();
        scene.apply(value).unwrap();
        let show =
            |what: &str, it: Member<Value>| json!({what: it.id, "x": it.at.0, "y": it.at.1, "look": it.look});
        for change in known.catch_up(scene).unwrap() {
            self.see(match change {
                Change::Entered(member) => show("entered", member),
                Change::Changed(member) => show("changed", member),
                Change::Left(id) => json!({ "left": id }),
            });
        }
    }

    /// A connection shows no signs of life until it is accepted.
    fn dial(&mut self) -> Option<usize> {
        self.connections += 1;
        self.frozen.insert(self.connections);
        self.note(Some(self.connections), "is dialed", Value::Null);
        Some(self.connections)
    }

    fn answer(&mut self, call: Ticket, answer: Answer) {
        self.unanswered.retain(|&other| other != call);
        self.see(match answer {
            Ok(reply) => json!({ "call": call, "reply": decode(reply) }),
            Err(why) => json!({ "call": call, "error": why.code }),
        });
    }

    fn see(&mut self, event: Value) {
        self.note(Some("game"), "sees", event);
    }

    fn note(&mut self, who: Option<impl ToString>, verb: &str, json: Value) {
        if let Some(who) = who {
            self.outputs.entry(who.to_string()).or_default().push_back((verb.into(), json));
        }
    }

    fn assert_nothing_else(&self, when: &str) {
        assert!(self.outputs.values().all(VecDeque::is_empty), "{when}: {:?}", self.outputs);
    }
}

fn millis(json: &Value) -> Option<Duration> {
    json.as_u64().map(Duration::from_millis)
}

fn as_json(message: &ClientMessage) -> Value {
    serde_json::from_slice(&Encoding::Json.encode_client(message).unwrap()).unwrap()
}

fn decode(reply: Reply) -> Value {
    reply.decode().unwrap()
}

fn code(error: &Error) -> &str {
    match error {
        Error::LoggedOut => "logged_out",
        Error::OverQuota(_) => "over_quota",
        Error::Refused(_) => "refused",
        Error::SessionLost { code, .. } => code,
        Error::CannotOpen(why) => why.rsplit(['(', ')']).nth(1).unwrap(),
        other => panic!("{other}"),
    }
}

fn play(lines: &[&str]) {
    let mut stage =
        Stage::connect(&serde_json::from_str(lines[0].strip_prefix("do connect").unwrap()).unwrap());
    for line in lines {
        let (who, rest) = line.split_once(' ').unwrap();
        let (verb, text) = rest.split_once(' ').filter(|(verb, _)| *verb != "is").unwrap_or((rest, "null"));
        let json: Value = serde_json::from_str(text).unwrap();
        if matches!(verb, "is dialed" | "is dropped" | "gets" | "sees") {
            let next = stage.outputs.get_mut(who).and_then(VecDeque::pop_front);
            assert_eq!(next, Some((verb.into(), json)), "at `{line}`");
            continue;
        }
        stage.assert_nothing_else(&format!("before `{line}`"));
        match who.parse() {
            Ok(connection) => stage.node(connection, verb, text),
            Err(_) if verb == "stall" => {
                stage.now += millis(&json).unwrap();
                continue;
            }
            Err(_) => stage.game(verb, &json),
        }
        stage.collect();
    }
    stage.assert_nothing_else("at the end");
}

#[test]
fn the_client_follows_every_shared_transcript() {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/transcripts");
    let files = BTreeSet::from_iter(std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()));
    let files = files.iter().filter(|it| it.extension().is_some_and(|it| it == "txt"));
    let files = files.filter(|it| !it.ends_with("tokens.txt") && !it.ends_with("idle.txt"));
    let texts = Vec::from_iter(files.map(|file| std::fs::read_to_string(file).unwrap()));
    let (mut known, mut failed) = (HashMap::<_, Vec<_>>::new(), Vec::new());
    for text in texts.iter().flat_map(|text| text.split("\n= ").skip(1)) {
        let mut lines = text.lines().filter(|line| !line.is_empty() && !line.starts_with('#'));
        let title = lines.next().unwrap();
        let expand =
            |line| str::strip_prefix(line, "as in ").map_or(vec![line], |other| known[other].clone());
        let lines = Vec::from_iter(lines.flat_map(expand));
        failed.extend(std::panic::catch_unwind(|| play(&lines)).is_err().then_some(title));
        known.insert(title, lines);
    }
    assert!(!known.is_empty() && failed.is_empty(), "these failed: {failed:#?}");
}
