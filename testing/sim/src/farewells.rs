//! Judges each `logged_out` and `unknown_session` as it is heard: a session ends only when its client has asked
//! for that, or when its grace period has run out. One that is only made has none, but gets two seconds to log in.

use std::collections::BTreeMap;

use unzoned_check::Key;
use unzoned_protocol::{ClientMessage, ServerMessage, code};

use crate::Setup;
use crate::env::Micros;
use crate::lines::{Line, LineId};

const TIME_TO_LOG_IN: Micros = 2_000_000;

pub struct Farewells {
    /// How long after it was last present a session may first expire.
    grace: Micros,
    time_to_log_in: Micros,
    calls: BTreeMap<LineId, Call>,
    lives: BTreeMap<Key, Life>,
}

/// One connection, once it is known whose it is.
struct Call {
    session: Key,
    sent_logout: bool,
}

#[derive(Default)]
struct Life {
    /// It has been present at some moment since this.
    present_since: Micros,
    /// It was made after this, and no connection has heard `opened` of it.
    only_made_since: Option<Micros>,
    sent_logout: bool,
    told_gone_at: Option<Micros>,
}

impl Farewells {
    pub fn new(setup: &Setup) -> Farewells {
        let grace = setup.hooks.and_then(|patience| patience.grace_period).unwrap_or(setup.cell.session_ttl);
        let (calls, lives) = Default::default();
        let [grace, time_to_log_in] =
            [grace.as_micros() as Micros, TIME_TO_LOG_IN].map(|it| setup.at_least(it));
        // One that has logged in unheard is dropped, and then has its grace period, which may be shorter.
        Farewells { grace, time_to_log_in: time_to_log_in.min(grace), calls, lives }
    }

    pub fn sent(&mut self, line: LineId, message: &ClientMessage) {
        match message {
            ClientMessage::Resume { session, .. } => _ = self.attach(line, session),
            ClientMessage::Logout => {
                let call = self.calls.get_mut(&line).expect("only an open session logs out");
                call.sent_logout = true;
                self.lives.entry(call.session.clone()).or_default().sent_logout = true;
            }
            _ => {}
        }
    }

    /// `began` is when the task was first sent, if this is its final answer. Panics on a failure.
    pub fn heard(
        &mut self,
        now: Micros,
        (id, line): (LineId, &Line),
        message: &ServerMessage,
        began: Option<Micros>,
    ) {
        let name = self.calls.get(&id).map(|call| call.session.clone());
        match (message, name) {
            (ServerMessage::Made { session }, _) => {
                self.attach(id, session).only_made_since = Some(line.dialled_at)
            }
            (ServerMessage::Opened { session, .. }, name) => {
                assert!(name.is_none_or(|name| name == *session), "line {id} got another session, {session}");
                let life = self.attach(id, session);
                life.only_made_since = None;
                life.was_present(session, line.dialled_at)
            }
            (ServerMessage::LoggedOut, name) => {
                let call = self.calls.get(&id).filter(|call| call.sent_logout);
                let call =
                    call.unwrap_or_else(|| panic!("session {name:?} was logged out unasked, on line {id}"));
                self.lives.entry(call.session.clone()).or_default().told_gone_at.get_or_insert(now);
            }
            (ServerMessage::Error { code, .. }, name) if code == code::UNKNOWN_SESSION => {
                let name = name.unwrap_or_else(|| panic!("the `open` on line {id} got `unknown_session`"));
                let life = self.lives.entry(name.clone()).or_default();
                let (since, grace) = life
                    .only_made_since
                    .map_or((life.present_since, self.grace), |since| (since, self.time_to_log_in));
                assert!(
                    life.sent_logout || since + grace <= now,
                    "session {name} was unknown at {now} µs, but was present after {since} µs, and had {grace} µs of grace"
                );
                life.told_gone_at.get_or_insert(now);
            }
            (_, Some(name)) if let Some(began) = began => {
                self.lives.entry(name.clone()).or_default().was_present(&name, began)
            }
            _ => {}
        }
    }

    /// Whether `logout` has been sent in this connection's session, on any connection.
    pub fn has_logged_out(&self, line: LineId) -> bool {
        self.calls.get(&line).and_then(|call| self.lives.get(&call.session)).is_some_and(|it| it.sent_logout)
    }

    /// When any connection was first told that the session had ended.
    pub fn told_gone_at(&self, session: &Key) -> Option<Micros> {
        self.lives.get(session)?.told_gone_at
    }

    fn attach(&mut self, line: LineId, session: &Key) -> &mut Life {
        self.calls.entry(line).or_insert_with(|| Call { session: session.clone(), sent_logout: false });
        self.lives.entry(session.clone()).or_default()
    }
}

impl Life {
    fn was_present(&mut self, name: &Key, since: Micros) {
        if let Some(gone_at) = self.told_gone_at.filter(|&gone_at| gone_at < since) {
            panic!(
                "session {name} was said to have ended at {gone_at} µs, but served what was sent at {since} µs"
            );
        }
        self.present_since = self.present_since.max(since);
    }
}
