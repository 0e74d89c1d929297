//! A session: an object like any other, which each of its tasks writes.
//!
//! It holds the next sequence number and the answers not yet acknowledged. Send order, reading one's own
//! writes and at-most-once follow from that, with no mechanism of their own.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use unzoned_api::Key;
use unzoned_api::host::{HookSet, Value};

use super::delta::Delta;
use crate::finding::SessionRecord;
use crate::planted::{self, Bug};
use crate::request::{Answer, Connection, Identity, MAX_UNACKNOWLEDGED, Outcome, Seq, answer_size};

/// A session with this many bytes of answers unacknowledged runs no more tasks.
const MAX_UNACKNOWLEDGED_BYTES: usize = 2 << 20;
/// Above this size, a search for a session's delta could be led astray at some cost.
const SMALL_BYTES: usize = 2048;

/// The fields that every task changes come near the end, which keeps its delta short.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Session {
    pub identity: Identity,
    pub connection: Connection,
    /// Older backups have a time here.
    unused: u64,
    /// The highest `number` of a resume that it has taken, or 0. It is stored after all else, with `hooks`.
    #[serde(skip)]
    pub highest_resume: u64,
    /// Raised by each resume and drop, which shuts out the connections before it.
    pub epoch: u64,
    /// The one alarm that counts.
    pub alarm_ms: u64,
    pub used_ms: u64,
    pub next: Seq,
    /// Those of the tasks just before `next`.
    answers: VecDeque<Answer>,
    pub presence: Presence,
    /// Those of the build that logged it in. They are stored after all else, with `highest_resume` and `is_stuck`,
    /// unless all three are empty.
    #[serde(skip)]
    pub hooks: HookSet,
    /// The runtime has refused the hook that its alarm was to run, and it has not been used since.
    #[serde(skip)]
    pub is_stuck: bool,
}

/// How `highest_resume` is stored, unless it is 0.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct StoredResume {
    /// Format 6 has a cell, a term, a count and a flag here.
    unused: [u64; 4],
    highest: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Presence {
    /// It is an operator's, or the game had no hooks when it was opened.
    Ignored,
    Arriving,
    /// Kept for a while, so that every copy of the login gets the same answer.
    Refused(String),
    Present,
    Dropped,
    /// The player has logged out, and `on_leave` has yet to run.
    Leaving,
    /// A task has ended it for this reason, and `on_leave` has yet to run.
    Ended(String),
}

impl Session {
    pub fn new(identity: Identity, connection: Connection, now_ms: u64, ttl_ms: u64) -> Session {
        let (used_ms, alarm_ms) = (now_ms, now_ms + ttl_ms);
        Session {
            identity,
            connection,
            unused: 0,
            highest_resume: 0,
            epoch: 1,
            alarm_ms,
            used_ms,
            next: 1,
            answers: VecDeque::new(),
            presence: Presence::Ignored,
            hooks: HookSet::default(),
            is_stuck: false,
        }
    }

    pub fn from_value(value: &Value) -> Option<Session> {
        let (session, rest) = postcard::take_from_bytes(value.bytes()).ok()?;
        let (hooks, resume, is_stuck): (_, Option<StoredResume>, _) =
            if rest.is_empty() { (0, None, false) } else { postcard::from_bytes(rest).ok()? };
        let highest_resume = resume.map_or(0, |resume| resume.highest);
        Some(Session { hooks: HookSet(hooks), highest_resume, is_stuck, ..session })
    }

    /// It is stored first, so this costs the same however many answers the session holds.
    pub fn identity_in(value: &Value) -> Option<Identity> {
        postcard::from_bytes(value.bytes()).ok()
    }

    pub fn to_value(&self) -> Value {
        let mut bytes = postcard::to_io(self, Vec::with_capacity(96 + self.unacknowledged_bytes()));
        let resume = StoredResume { unused: [0; 4], highest: self.highest_resume };
        let trailer = (self.hooks.0, (resume.highest > 0).then_some(resume), self.is_stuck);
        if trailer != (0, None, false) {
            bytes = bytes.and_then(|bytes| postcard::to_io(&trailer, bytes));
        }
        Value::new(bytes.expect("a session is plain data").into())
    }

    /// From the bytes that it was read from, to its own. Players choose what is in their answers, and could hide from a
    /// search that those which remain have only shifted.
    pub fn delta(&self, old: &[u8], new: &[u8]) -> Delta {
        let oldest = self.next - self.answers.len() as u64;
        let places = || Some((place_of_answer(old, oldest)?, place_of_answer(new, oldest)?));
        match (old.len() > SMALL_BYTES).then(places).flatten() {
            Some((from, at)) => Delta::lined_up(old, from, new, at),
            None => Delta::between(old, new),
        }
    }

    pub fn into_record(self) -> SessionRecord {
        let Session { identity, connection, epoch, used_ms, next, answers, presence, .. } = self;
        let (node, presence, answers) = (connection.gateway.node, presence.into(), answers.into());
        SessionRecord { identity, node, presence, epoch, used_ms, next, answers }
    }

    /// Whether the player may have sent this resume before the last one, and given it up. The same resume may come twice.
    pub fn is_late(&self, connection: Connection, number: u64) -> bool {
        connection != self.connection && number <= self.highest_resume
    }

    /// Takes a resume that is not late. Returns the connection that this shuts out.
    pub fn resume(&mut self, connection: Connection, number: u64) -> Option<Connection> {
        if connection == self.connection {
            return None;
        }
        self.highest_resume = number;
        self.epoch += u64::from(!planted::is(Bug::TaskAfterResume));
        Some(std::mem::replace(&mut self.connection, connection))
    }

    pub fn acknowledge(&mut self, through: Seq) {
        let unacknowledged = (self.next - 1).saturating_sub(through);
        self.answers.drain(..self.answers.len().saturating_sub(unacknowledged as usize));
    }

    /// What to say to a task that is not to be run now. `None` if it is.
    pub fn outcome_without_running(&self, seq: Seq) -> Option<Outcome> {
        if seq < self.next {
            let answer =
                seq.checked_sub(self.next - self.answers.len() as u64).map(|at| &self.answers[at as usize]);
            return Some(
                answer.map_or(Outcome::Forgotten { seq }, |it| Outcome::Finished { seq, answer: it.clone() }),
            );
        }
        let full = self.answers.len() >= MAX_UNACKNOWLEDGED
            || self.unacknowledged_bytes() >= MAX_UNACKNOWLEDGED_BYTES;
        (seq > self.next && !planted::is(Bug::TaskOutOfTurn) || full).then_some(Outcome::Busy { seq })
    }

    pub fn finish(&mut self, answer: Answer) {
        self.answers.push_back(answer);
        self.next += 1;
    }

    pub fn unacknowledged_bytes(&self) -> usize {
        self.answers.iter().map(answer_size).sum()
    }

    /// The object that remembers one of this account's own ids for a task.
    pub fn key_of_id(&self, id: &str) -> Key {
        unzoned_api::host::key_of_id(&self.identity.account, self.identity.operator, id)
    }
}

/// Where this task's answer starts in a session's bytes, if it is there.
fn place_of_answer(session: &[u8], seq: Seq) -> Option<usize> {
    type FieldsBeforeNext = (Identity, Connection, [u64; 4]);
    let ((_, next, answers), mut rest) =
        postcard::take_from_bytes::<(FieldsBeforeNext, Seq, u64)>(session).ok()?;
    if !(next.checked_sub(answers)?..next).contains(&seq) {
        return None;
    }
    for _ in next - answers..seq {
        rest = postcard::take_from_bytes::<Answer>(rest).ok()?.1;
    }
    Some(session.len() - rest.len())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::request::LOGIN;
    use crate::{GatewayId, NodeId};

    fn connection(number: u64) -> Connection {
        Connection { gateway: GatewayId { node: NodeId(1), shard: 0 }, number }
    }

    fn after_tasks(count: usize) -> Session {
        let mut session =
            Session::new(Identity { account: "7".into(), operator: false }, connection(1), 0, 1);
        (1..=count).for_each(|n| session.finish(Ok(n.to_string().into())));
        session
    }

    #[test]
    fn a_session_is_read_as_format_5_stored_it_and_keeps_its_hooks() {
        let stored = [1, b'7', 0, 1, 0, 1, 0, 1, 1, 0, 2, 1, 0, 1, b'1', 3];
        let mut session = Session::from_value(&Value::new(stored.to_vec().into())).unwrap();
        let first = Some(Outcome::Finished { seq: 1, answer: Ok("1".into()) });
        assert_eq!((&session.presence, session.outcome_without_running(1)), (&Presence::Present, first));
        assert_eq!(session.to_value().bytes()[..], stored);
        session.hooks = HookSet(5);
        assert_eq!(Session::from_value(&session.to_value()).unwrap().hooks, HookSet(5));
    }

    #[test]
    fn a_large_sessions_delta_has_only_the_new_answer_whatever_is_in_the_others() {
        let answer = |seq: u64| {
            let byte = |at: u64| if at % 32 < 16 { 0 } else { (seq * 31 + at * seq / 7) as u8 };
            Ok(Vec::from_iter((0..1024).map(byte)).into())
        };
        let mut session = after_tasks(0);
        (1..=500).for_each(|seq| session.finish(answer(seq)));
        for acknowledged in [0, 1, 2, 400, 503] {
            let old = session.to_value();
            session.acknowledge(acknowledged);
            session.finish(answer(session.next));
            let new = session.to_value();
            let delta = session.delta(old.bytes(), new.bytes());
            assert_eq!(delta.apply(old.bytes()).unwrap(), new.bytes()[..]);
            assert!(delta.len() < 1100, "{} bytes", delta.len());
        }
    }

    #[test]
    fn an_answer_is_repeated_until_it_is_acknowledged() {
        let mut session = after_tasks(3);
        session.acknowledge(1);
        let outcomes = [1, 2, 4, 5].map(|seq| session.outcome_without_running(seq));
        let second = Outcome::Finished { seq: 2, answer: Ok("2".into()) };
        assert_eq!(
            outcomes,
            [Some(Outcome::Forgotten { seq: 1 }), Some(second), None, Some(Outcome::Busy { seq: 5 })]
        );
    }

    #[test]
    fn a_client_that_never_acknowledges_gets_busy() {
        let mut session = after_tasks(MAX_UNACKNOWLEDGED);
        assert_eq!(session.outcome_without_running(session.next), Some(Outcome::Busy { seq: session.next }));
        session.acknowledge(u64::MAX);
        assert_eq!(session.outcome_without_running(session.next), None);
    }

    #[test]
    fn a_resume_that_comes_twice_raises_the_epoch_once() {
        let mut session = after_tasks(0);
        assert_eq!(session.resume(connection(2), 1), Some(connection(1)));
        assert!(!session.is_late(connection(2), 1));
        assert_eq!(session.resume(connection(2), 1), None);
        assert_eq!(session.epoch, 2);
    }

    #[test]
    fn a_resume_is_late_unless_its_number_is_the_highest_so_far() {
        let mut session = after_tasks(1);
        session.resume(connection(2), 300);
        let session = Session::from_value(&session.to_value()).unwrap();
        assert_eq!([299, 300, 301].map(|number| session.is_late(connection(3), number)), [true, true, false]);
    }

    #[test]
    fn a_login_is_taken_only_on_the_connection_that_made_the_session_and_only_until_another_resumes() {
        let mut session = after_tasks(0);
        assert_eq!([1, 2].map(|it| session.is_late(connection(it), LOGIN)), [false, true]);
        session.resume(connection(2), 1);
        assert!(session.is_late(connection(1), LOGIN));
    }

    /// The last resume was the 500th that cell 300 took in term 2^40, with or without a number.
    #[test]
    fn a_session_of_format_6_keeps_its_highest_number() {
        let plain = [1, b'7', 0, 1, 0, 1, 0, 2, 9, 8, 2, 1, 0, 1, b'1', 3];
        let takeover = [1, 0xac, 2, 0x80, 0x80, 0x80, 0x80, 0x80, 0x20, 0xf4, 3];
        for was_numbered in [0, 1] {
            let stored = [&plain[..], &[5], &takeover, &[was_numbered, 7, 1]].concat();
            let session = Session::from_value(&Value::new(stored.into())).unwrap();
            assert_eq!((session.hooks, session.highest_resume, session.is_stuck), (HookSet(5), 7, true));
        }
    }

    #[test]
    fn a_session_that_was_stored_before_resumes_had_numbers_is_read_and_can_be_resumed() {
        let stored: &[u8] = &[1, b'7', 0, 1, 0, 1, 5, 2, 9, 8, 2, 1, 0, 1, b'1', 0];
        let session = Session::from_value(&Value::new(stored.into())).unwrap();
        assert_eq!((session.connection, session.epoch, session.next), (connection(1), 2, 2));
        assert!(!session.is_late(connection(2), 1));
        assert_eq!(session.to_value().bytes(), stored);
    }
}
