//! A session: an object like any other, which each of its tasks writes.
//!
//! It holds the next sequence number and the answers not yet acknowledged. Send order, reading one's own
//! writes and at-most-once follow from that, with no mechanism of their own.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use unzoned_api::Key;
use unzoned_api::host::{HookSet, Value};

use super::delta::Delta;
use crate::Takeover;
use crate::finding::SessionRecord;
use crate::planted::{self, Bug};
use crate::request::{Answer, Connection, Identity, MAX_UNACKNOWLEDGED, Outcome, Recency, Seq, answer_size};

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
    /// Older backups lack it, so it is stored after all else, with `hooks`.
    #[serde(skip)]
    last_resume: Option<LastResume>,
    /// Raised by each resume and drop, which shuts out the connections before it.
    pub epoch: u64,
    /// The one alarm that counts.
    pub alarm_ms: u64,
    pub used_ms: u64,
    pub next: Seq,
    /// Those of the tasks just before `next`.
    answers: VecDeque<Answer>,
    pub presence: Presence,
    /// Those of the build that logged it in. They are stored after all else, with `last_resume` and `is_stuck`,
    /// unless all three are empty.
    #[serde(skip)]
    pub hooks: HookSet,
    /// The runtime has refused the hook that its alarm was to run, and it has not been used since.
    #[serde(skip)]
    pub is_stuck: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct LastResume {
    /// Its own, or a later one.
    takeover: Takeover,
    was_numbered: bool,
    /// Of all the session's resumes.
    highest_number: u64,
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
}

impl Session {
    pub fn new(identity: Identity, connection: Connection, now_ms: u64, ttl_ms: u64) -> Session {
        let (used_ms, alarm_ms) = (now_ms, now_ms + ttl_ms);
        Session {
            identity,
            connection,
            unused: 0,
            last_resume: None,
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
        let (hooks, last_resume, is_stuck) =
            if rest.is_empty() { (0, None, false) } else { postcard::from_bytes(rest).ok()? };
        Some(Session { hooks: HookSet(hooks), last_resume, is_stuck, ..session })
    }

    /// It is stored first, so this costs the same however many answers the session holds.
    pub fn identity_in(value: &Value) -> Option<Identity> {
        postcard::from_bytes(value.bytes()).ok()
    }

    pub fn to_value(&self) -> Value {
        let mut bytes = postcard::to_io(self, Vec::with_capacity(96 + self.unacknowledged_bytes()));
        let trailer = (self.hooks.0, self.last_resume, self.is_stuck);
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

    /// What to say to a resume that the player may have sent before the last one, and given up. Two numbers settle
    /// that. Otherwise its connection must have been made after the last one was taken.
    pub fn outcome_if_late(&self, connection: Connection, recency: &Recency) -> Option<Outcome> {
        let last = self.last_resume.filter(|_| connection != self.connection)?;
        match recency.number {
            Some(number) if number <= last.highest_number => Some(Outcome::Superseded),
            Some(_) if last.was_numbered => None,
            _ => (!recency.heard.includes(last.takeover)).then_some(Outcome::Overtaken),
        }
    }

    /// A connection that was made after this takeover was also made after the last resume.
    pub fn renew_takeover(&mut self, takeover: Takeover) {
        self.last_resume.iter_mut().for_each(|last| last.takeover = takeover);
    }

    /// Returns the connection that this shuts out. The same resume may come twice.
    pub fn resume(
        &mut self,
        connection: Connection,
        number: Option<u64>,
        takeover: impl FnOnce() -> Takeover,
    ) -> Option<Connection> {
        if connection == self.connection {
            return None;
        }
        let highest_number = number.unwrap_or(self.last_resume.map_or(0, |last| last.highest_number));
        self.last_resume =
            Some(LastResume { takeover: takeover(), was_numbered: number.is_some(), highest_number });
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

    /// The object that remembers one of this account's own ids for a task, for good.
    pub fn key_of_id(&self, id: &str) -> Key {
        let Identity { account, operator } = &self.identity;
        Key::new(if *operator { "$operator_id" } else { "$id" }, &format!("{}:{account}:{id}", account.len()))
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
    use crate::{CellId, GatewayId, NodeId};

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
        assert_eq!(session.resume(connection(2), Some(1), || takeover(0, 1, 1)), Some(connection(1)));
        assert_eq!(session.outcome_if_late(connection(2), &recency(Some(1), &[])), None);
        assert_eq!(session.resume(connection(2), Some(1), || takeover(0, 1, 2)), None);
        assert_eq!(session.epoch, 2);
    }

    fn takeover(cell: u32, term: u64, count: u64) -> Takeover {
        Takeover { cell: CellId(cell), term, count }
    }

    fn recency(number: Option<u64>, heard: &[Takeover]) -> Recency {
        let mut recency = Recency { number, ..Recency::default() };
        heard.iter().for_each(|&takeover| recency.heard.note(takeover));
        recency
    }

    #[test]
    fn numbered_resumes_are_ordered_whatever_their_nodes_have_heard() {
        let mut session = after_tasks(1);
        session.resume(connection(2), Some(300), || takeover(0, 1, 5));
        let session = Session::from_value(&session.to_value()).unwrap();
        let outcomes = [(299, 9), (300, 9), (301, 1)].map(|(number, count)| {
            session.outcome_if_late(connection(3), &recency(Some(number), &[takeover(0, 1, count)]))
        });
        assert_eq!(outcomes, [Some(Outcome::Superseded), Some(Outcome::Superseded), None]);
    }

    #[test]
    fn unless_both_have_numbers_a_resume_needs_a_connection_that_was_made_after_the_last() {
        for (last, next) in [(None, None), (Some(1), None), (None, Some(1))] {
            let mut session = after_tasks(1);
            session.resume(connection(2), last, || takeover(0, 3, 5));
            let session = Session::from_value(&session.to_value()).unwrap();
            let outcome = |heard: &[_]| session.outcome_if_late(connection(3), &recency(next, heard));
            let too_little = [takeover(0, 3, 4), takeover(0, 2, 9), takeover(1, 9, 9)];
            assert_eq!([outcome(&[]), outcome(&too_little)], [const { Some(Outcome::Overtaken) }; 2]);
            assert_eq!(outcome(&[takeover(0, 3, 5), takeover(0, 3, 4)]), None);
            assert_eq!(outcome(&[takeover(0, 4, 1)]), None);
        }
    }

    #[test]
    fn a_session_that_was_stored_before_resumes_had_numbers_is_read_and_can_be_resumed() {
        let stored: &[u8] = &[1, b'7', 0, 1, 0, 1, 5, 2, 9, 8, 2, 1, 0, 1, b'1', 0];
        let session = Session::from_value(&Value::new(stored.into())).unwrap();
        assert_eq!((session.connection, session.epoch, session.next), (connection(1), 2, 2));
        assert_eq!(session.outcome_if_late(connection(2), &recency(Some(1), &[])), None);
        assert_eq!(session.to_value().bytes(), stored);
    }
}
