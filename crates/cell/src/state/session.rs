//! A session: an object like any other, which each of its tasks writes.
//!
//! It holds the next sequence number and the answers not yet acknowledged. Send order, reading one's own
//! writes and at-most-once follow from that, with no mechanism of their own.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use unzoned_api::Key;
use unzoned_api::host::{HookSet, Rejection, Start, Value};

use super::delta::Delta;
use super::takeover::{self, Offers};
use crate::encoding::{append, length, put_numbers, take_number, take_text};
use crate::finding::SessionRecord;
use crate::planted::{self, Bug};
use crate::request::{Answer, Connection, Identity, MAX_UNACKNOWLEDGED, Outcome, SESSION_KIND, Seq, Task};
use crate::{GatewayId, NodeId, Now};

/// A session with this many bytes of answers unacknowledged runs no more tasks.
const MAX_UNACKNOWLEDGED_BYTES: usize = 2 << 20;
/// A session up to this size is logged whole.
const SMALL_BYTES: usize = 128;
/// Stands in for an answer that has been withdrawn. No reply is empty.
const WITHDRAWN: Answer = Ok(Bytes::new());

/// It is stored in the order of its fields.
#[derive(Debug)]
pub(crate) struct Session {
    pub identity: Identity,
    pub connection: Connection,
    /// Older backups have a time here.
    unused: u64,
    /// The highest `number` of a resume that it has taken, or 0. It is stored after all else, with `hooks`.
    pub highest_resume: u64,
    /// Raised by each resume and drop, which shuts out the connections before it.
    pub epoch: u64,
    /// The one alarm that counts.
    pub alarm_ms: u64,
    pub used_ms: u64,
    pub next: Seq,
    /// Those of the tasks just before `next`.
    answers: Answers,
    pub presence: Presence,
    /// Those of the build that logged it in. They are stored after all else, with `highest_resume` and `is_stuck`,
    /// unless all three are empty.
    pub hooks: HookSet,
    /// The runtime has refused the hook that its alarm was to run, and it has not been used since.
    pub is_stuck: bool,
    /// What it has told programs that asked to take it over. It is stored after those, unless it and all after it are empty.
    offers: Offers,
    /// Task `next`, if [its draw has bound it](crate::leader::run::binding). It is stored at the very end.
    bound: Option<Box<Bound>>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Bound {
    task: Task,
    /// The [world](takeover::world_of) in which it was bound.
    world: u64,
}

/// They stay encoded, since few are ever read again.
#[derive(Debug, Default)]
struct Answers {
    count: u64,
    encoded: SmallVec<[u8; 256]>,
}

/// An [`Answer`] where it lies.
type AnswerRef<'a> = Result<&'a [u8], (&'a [u8], &'a [u8])>;
/// What is stored between the account and the answers: whether it is an operator, the connection's three numbers, `unused`,
/// `epoch`, `alarm_ms`, `used_ms`, `next`, and the count of answers.
type Numbers = [u64; 10];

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
    Ended {
        reason: String,
        /// Its gateway has yet to confirm that the connection is closed.
        is_connected: bool,
    },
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
            answers: Answers::default(),
            presence: Presence::Ignored,
            hooks: HookSet::default(),
            is_stuck: false,
            offers: Offers::default(),
            bound: None,
        }
    }

    #[inline]
    pub fn is_key(key: &Key) -> bool {
        key.is_of_kind(SESSION_KIND)
    }

    #[inline]
    pub fn from_value(value: &Value) -> Option<Session> {
        let mut answers = &value.bytes()[..];
        let (account, numbers) = take_head(&mut answers)?;
        let [operator @ 0..2, node, shard, number, unused, epoch, alarm_ms, used_ms, next, count] = numbers
        else {
            return None;
        };
        let gateway = GatewayId { node: NodeId(node.try_into().ok()?), shard: shard.try_into().ok()? };
        let (answers, rest) = answers.split_at(length_of(count, answers).filter(|_| count < next)?);
        let (presence, rest) = postcard::take_from_bytes(rest).ok()?;
        let ((hooks, resume, is_stuck), rest) = take_unless_ended::<(_, Option<StoredResume>, _)>(rest)?;
        let (last, rest) = take_unless_ended(rest)?;
        let (run, rest) = take_unless_ended(rest)?;
        let bound = if rest.is_empty() { None } else { Some(read_bound(rest, next)?) };
        Some(Session {
            identity: Identity { account: account.into(), operator: operator == 1 },
            connection: Connection { gateway, number },
            unused,
            highest_resume: resume.map_or(0, |resume| resume.highest),
            epoch,
            alarm_ms,
            used_ms,
            next,
            answers: Answers { count, encoded: SmallVec::from_slice(answers) },
            presence,
            hooks: HookSet(hooks),
            is_stuck,
            offers: Offers { last, run },
            bound,
        })
    }

    /// It is stored first, so this costs the same however many answers the session holds.
    pub fn identity_in(value: &Value) -> Option<Identity> {
        postcard::from_bytes(value.bytes()).ok()
    }

    #[inline]
    pub fn account_in(value: &Value) -> Option<&str> {
        take_text(&mut &value.bytes()[..])
    }

    pub fn acknowledged_in(value: &Value) -> Option<Seq> {
        oldest_answer(value.bytes())?.0.checked_sub(1)
    }

    pub fn next_in(value: &Value) -> Option<Seq> {
        take_head(&mut &value.bytes()[..]).map(|(_, [.., next, _])| next)
    }

    pub fn to_value(&self) -> Value {
        let Session { identity, connection: Connection { gateway, number }, answers, presence, .. } = self;
        let (account, operator, node) =
            (identity.account.as_bytes(), identity.operator.into(), gateway.node.0.into());
        let &Session { unused, epoch, alarm_ms, used_ms, next, .. } = self;
        let numbers: Numbers = [
            operator,
            node,
            gateway.shard.into(),
            *number,
            unused,
            epoch,
            alarm_ms,
            used_ms,
            next,
            answers.count,
        ];
        let resume = StoredResume { unused: [0; 4], highest: self.highest_resume };
        let trailer = (self.hooks.0, (resume.highest > 0).then_some(resume), self.is_stuck);
        let offer =
            Some((self.offers.last, self.offers.run)).filter(|&(last, _)| last > 0 || self.bound.is_some());
        let trailer = (offer.is_some() || trailer != (0, None, false)).then_some(trailer);
        // With no room to spare, the buffer is taken over as it is.
        let (room, more_room) = (&mut [0; 10], &mut [0; 100]);
        let head = [put_numbers(room, &[account.len() as u64]), account, put_numbers(more_room, &numbers)];
        let length = head.iter().map(|part| part.len()).sum::<usize>()
            + length(presence)
            + answers.encoded.len()
            + trailer.as_ref().map_or(0, length)
            + offer.as_ref().map_or(0, length)
            + self.bound.as_ref().map_or(0, length);
        let mut bytes = Vec::with_capacity(length);
        head.into_iter().for_each(|part| bytes.extend_from_slice(part));
        bytes.extend_from_slice(&answers.encoded);
        append(&mut bytes, presence);
        trailer.iter().for_each(|trailer| append(&mut bytes, trailer));
        offer.iter().for_each(|offer| append(&mut bytes, offer));
        self.bound.iter().for_each(|bound| append(&mut bytes, bound));
        Value::new(bytes.into())
    }

    /// Writes nothing if the session is better logged whole. There is no search: players choose what is in their answers,
    /// and could hide from one that those which remain have only shifted.
    pub fn write_delta(old: &[u8], new: &[u8], delta: &mut Vec<u8>) {
        let places = || {
            let ((was_oldest, from), (oldest, at)) = (oldest_answer(old)?, oldest_answer(new)?);
            Some((from + length_of(oldest.checked_sub(was_oldest)?, &old[from..])?, at))
        };
        if let Some((from, at)) = (old.len() > SMALL_BYTES).then(places).flatten() {
            Delta::write_lined_up(old, from, new, at, delta);
        }
    }

    pub fn into_record(self) -> SessionRecord {
        let Session { identity, connection, epoch, used_ms, next, answers, presence, .. } = self;
        let answers = (0..answers.count).map(|nth| answers.get(nth)).collect();
        let (node, presence) = (connection.gateway.node, presence.into());
        SessionRecord { identity, node, presence, epoch, used_ms, next, answers }
    }

    /// If this resume asks to take the session over, reserves numbers for it, and returns the `highest` that leads to them.
    pub fn offer(&mut self, connection: Connection, number: u64, start: Start) -> Option<u64> {
        if connection == self.connection || !takeover::is_request(number, self.highest_resume) {
            return None;
        }
        // Format 7 let programs into odd blocks, so this may be the holder or a taker. The first to come gets in, so that
        // a holder can fetch its answers after the upgrade. No second can follow it.
        if self.offers.last == 0 && takeover::counts_on(number, self.highest_resume) {
            self.offers.last = number;
            return None;
        }
        Some(self.offers.make(number.max(self.highest_resume), start))
    }

    /// The `highest` with which to refuse a resume that asks for no offer, unless it may come in.
    pub fn refusal(&self, connection: Connection, number: u64, start: Start) -> Option<u64> {
        if self.is_late(connection, number) {
            return Some(self.highest_resume);
        }
        let has_right = connection == self.connection
            || takeover::counts_on(number, self.highest_resume)
            || self.offers.lead_to(number, start);
        (!has_right).then(|| takeover::rebuff(number))
    }

    /// Whether the player may have sent this resume before the last one, and given it up. The same resume may come twice.
    fn is_late(&self, connection: Connection, number: u64) -> bool {
        connection != self.connection && number <= self.highest_resume
    }

    /// Takes a resume that is not refused. Returns the connection that this shuts out.
    pub fn resume(&mut self, connection: Connection, number: u64) -> Option<Connection> {
        if connection == self.connection {
            return None;
        }
        self.highest_resume = number;
        self.epoch += u64::from(!planted::is(Bug::TaskAfterResume));
        Some(std::mem::replace(&mut self.connection, connection))
    }

    /// Whether a connection that was opened with this epoch still has the session. The epoch alone cannot tell, since
    /// a recovery may lose a resume, and the next then gets the same one.
    #[inline]
    pub fn is_held_by(&self, connection: Connection, epoch: u64) -> bool {
        self.epoch == epoch && (self.connection == connection || planted::is(Bug::TaskAfterResume))
    }

    pub fn bind(&mut self, task: Task, start: Start) {
        self.bound = Some(Box::new(Bound { task, world: takeover::world_of(start) }));
    }

    #[inline]
    pub fn bound(&self) -> Option<&Task> {
        self.bound.as_ref().map(|bound| &bound.task)
    }

    /// A restore or a recovery frees a bound task. The lost world may have answered it, and only a session that lacks it
    /// shows its client that.
    pub fn free_unless_bound_in(&mut self, start: Start) {
        self.bound.take_if(|bound| bound.world != takeover::world_of(start));
    }

    pub fn note_use(&mut self, now: Now) {
        (self.used_ms, self.is_stuck) = (now.wall_ms(), false);
    }

    #[inline]
    pub fn acknowledge(&mut self, through: Seq) {
        let Answers { count, encoded } = &mut self.answers;
        let left = (self.next - 1).saturating_sub(through).min(*count);
        let gone = if left == 0 { encoded.len() } else { length_of(*count - left, encoded).expect(WHOLE) };
        encoded.copy_within(gone.., 0);
        encoded.truncate(encoded.len() - gone);
        *count = left;
    }

    /// Those of the committed tasks whose answers it holds.
    pub fn replies(&self) -> impl Iterator<Item = (Seq, Bytes)> {
        let first = self.next - self.answers.count;
        (0..self.answers.count).filter_map(move |nth| Some((first + nth, self.answers.get(nth).ok()?)))
    }

    /// Forgets these answers, though they may not have been acknowledged. Only an operator's are ever withdrawn.
    pub fn withdraw(&mut self, seqs: &[Seq]) {
        let Answers { count, encoded } = &mut self.answers;
        let old = std::mem::take(encoded);
        let mut rest = &old[..];
        for seq in self.next - *count..self.next {
            let answer = rest.split_off(..length_of(1, rest).expect(WHOLE)).expect(WHOLE);
            if seqs.contains(&seq) { append(encoded, &WITHDRAWN) } else { encoded.extend_from_slice(answer) }
        }
    }

    /// What to say to a task that is not to be run now. `None` if it is.
    #[inline]
    pub fn outcome_without_running(&self, seq: Seq) -> Option<Outcome> {
        if seq < self.next {
            let answer = seq.checked_sub(self.next - self.answers.count).map(|nth| self.answers.get(nth));
            return Some(match answer {
                Some(answer) if self.identity.operator && answer == WITHDRAWN => Outcome::Refused {
                    message: format!(
                        "the answer to task {seq} has been erased with an account: open a new session, and read again"
                    ),
                },
                Some(answer) => Outcome::Finished { seq, answer },
                None => Outcome::Forgotten { seq },
            });
        }
        let is_early = seq > self.next && !planted::is(Bug::TaskOutOfTurn);
        (is_early || !self.has_room_after(0, 0)).then_some(Outcome::Busy { seq })
    }

    /// Whether it could run another task, after so many more answers of this size in all.
    #[inline]
    pub fn has_room_after(&self, answers: usize, bytes: usize) -> bool {
        self.answers.count + (answers as u64) < MAX_UNACKNOWLEDGED as u64
            && self.unacknowledged_bytes() + bytes < MAX_UNACKNOWLEDGED_BYTES
    }

    #[inline]
    pub fn finish(&mut self, answer: &Answer) {
        append(&mut self.answers.encoded, answer);
        self.answers.count += 1;
        self.next += 1;
        self.bound = None;
    }

    pub fn unacknowledged_bytes(&self) -> usize {
        self.answers.encoded.len()
    }

    /// The object that remembers one of this account's own ids for a task.
    pub fn key_of_id(&self, id: &str) -> Key {
        unzoned_api::host::key_of_id(&self.identity.account, self.identity.operator, id)
    }
}

const WHOLE: &str = "a session's answers are checked when it is read";

impl Answers {
    fn get(&self, nth: u64) -> Answer {
        let answer: AnswerRef =
            postcard::from_bytes(&self.encoded[length_of(nth, &self.encoded).expect(WHOLE)..]).expect(WHOLE);
        let text = String::from_utf8_lossy;
        answer
            .map(Bytes::copy_from_slice)
            .map_err(|(code, message)| Rejection::new(&text(code), text(message)))
    }
}

/// The account, and what follows it.
#[inline(always)]
fn take_head<'a>(rest: &mut &'a [u8]) -> Option<(&'a str, Numbers)> {
    let (account, mut numbers) = (take_text(rest)?, Numbers::default());
    for number in &mut numbers {
        *number = take_number(rest)?;
    }
    Some((account, numbers))
}

/// A field that is left out if it and all after it have their defaults.
#[inline]
fn take_unless_ended<'a, T: Deserialize<'a> + Default>(bytes: &'a [u8]) -> Option<(T, &'a [u8])> {
    if bytes.is_empty() { Some((T::default(), bytes)) } else { postcard::take_from_bytes(bytes).ok() }
}

#[cold]
fn read_bound(bytes: &[u8], next: Seq) -> Option<Box<Bound>> {
    postcard::from_bytes(bytes).ok().filter(|bound: &Bound| bound.task.seq == next).map(Box::new)
}

/// Of the first so many answers.
#[inline]
fn length_of(count: u64, answers: &[u8]) -> Option<usize> {
    let mut rest = answers;
    for _ in 0..count {
        rest = match rest {
            [0, length @ 0..0x80, reply @ ..] => reply.get(usize::from(*length)..)?,
            _ => postcard::take_from_bytes::<AnswerRef>(rest).ok()?.1,
        };
    }
    Some(answers.len() - rest.len())
}

/// The task whose answer comes first in a session's bytes, and where that starts.
fn oldest_answer(session: &[u8]) -> Option<(Seq, usize)> {
    let mut answers = session;
    let (_, [.., next, count]) = take_head(&mut answers)?;
    Some((next.checked_sub(count)?, session.len() - answers.len()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::request::LOGIN;

    fn connection(number: u64) -> Connection {
        Connection { gateway: GatewayId { node: NodeId(1), shard: 0 }, number }
    }

    fn after_tasks(count: usize) -> Session {
        let mut session =
            Session::new(Identity { account: "7".into(), operator: false }, connection(1), 0, 1);
        (1..=count).for_each(|n| session.finish(&Ok(n.to_string().into())));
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
    fn a_session_is_stored_as_in_format_9_except_while_a_task_is_bound() {
        let plain = [1, b'7', 0, 1, 0, 1, 0, 1, 1, 0, 2, 1, 0, 1, b'1', 3];
        let with_offer = [&plain[..], &[5, 1, 0, 0, 0, 0, 7, 0], &[0x80, 0x80, 0x80, 1, 8, 9]].concat();
        for stored in [&plain[..], &with_offer] {
            let mut session = Session::from_value(&Value::new(stored.to_vec().into())).unwrap();
            assert_eq!((session.bound(), &session.to_value().bytes()[..]), (None, stored));
            let task = Task { seq: 2, name: "dig".into(), args: b"\x80"[..].into(), id: Some("a".into()) };
            session.bind(task.clone(), Start::default());
            let mut session = Session::from_value(&session.to_value()).unwrap();
            session.free_unless_bound_in(Start::default());
            assert_eq!(session.bound(), Some(&task));
            session.free_unless_bound_in(restored_at(1 << 50));
            assert_eq!(&session.to_value().bytes()[..], stored);
        }
    }

    #[test]
    fn a_large_sessions_delta_has_only_the_new_answer_whatever_is_in_the_others() {
        let answer = |seq: u64| {
            let byte = |at: u64| if at % 32 < 16 { 0 } else { (seq * 31 + at * seq / 7) as u8 };
            Ok(Vec::from_iter((0..1024).map(byte)).into())
        };
        let mut session = after_tasks(0);
        (1..=500).for_each(|seq| session.finish(&answer(seq)));
        for acknowledged in [0, 1, 2, 400, 503] {
            let old = session.to_value();
            session.acknowledge(acknowledged);
            session.finish(&answer(session.next));
            let new = session.to_value();
            let mut delta = Vec::new();
            Session::write_delta(old.bytes(), new.bytes(), &mut delta);
            let delta = Delta::from_encoded(&delta);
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
    fn a_repeat_is_refused_if_its_answer_has_been_withdrawn_and_the_other_answers_stay() {
        let mut session = after_tasks(4);
        session.identity.operator = true;
        session.acknowledge(1);
        session.withdraw(&[1, 3, 5]);
        assert_eq!(Session::acknowledged_in(&session.to_value()), Some(1));
        let session = Session::from_value(&session.to_value()).unwrap();
        assert!(matches!(session.outcome_without_running(3), Some(Outcome::Refused { .. })));
        let kept = |seq: Seq| Some(Outcome::Finished { seq, answer: Ok(seq.to_string().into()) });
        assert_eq!([2, 4, 5].map(|seq| session.outcome_without_running(seq)), [kept(2), kept(4), None]);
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
    fn an_offer_is_stored_and_never_made_twice_and_leaves_the_holder_alone() {
        let mut session = after_tasks(1);
        let first = session.offer(connection(2), 1 << 20, Start::default()).unwrap();
        let mut session = Session::from_value(&session.to_value()).unwrap();
        assert!(session.offer(connection(3), 1 << 20, Start::default()).unwrap() > first);
        assert_eq!((session.epoch, session.is_late(connection(4), 1)), (1, false));
    }

    fn restored_at(restore: u64) -> Start {
        Start { restore, recovery: 0 }
    }

    #[test]
    fn a_restored_session_does_not_repeat_an_offer_of_the_lost_world() {
        let [lost, restored] =
            [0, 1 << 50].map(|start| after_tasks(1).offer(connection(2), 1 << 20, restored_at(start)));
        assert_ne!(lost, restored);
    }

    #[test]
    fn numbers_that_a_lost_world_gave_do_not_undo_a_takeover_in_one_whose_start_is_lower() {
        let mut session = after_tasks(1);
        let lost = after_tasks(1).offer(connection(2), 1 << 20, restored_at(1 << 50)).unwrap() + (1 << 20);
        let own = session.offer(connection(3), 1 << 20, restored_at(1 << 49)).unwrap() + (1 << 20);
        assert_eq!(session.refusal(connection(3), own + 2, restored_at(1 << 49)), None);
        session.resume(connection(3), own + 2);
        let is_refused = |number| session.refusal(connection(4), number, restored_at(1 << 49)).is_some();
        assert_eq!([lost + 1, own + 3].map(is_refused), [true, false]);
    }

    #[test]
    fn a_session_that_was_taken_over_under_format_7_lets_only_one_more_resume_into_that_block() {
        let (mut session, first) = (after_tasks(1), 1 << 20);
        session.resume(connection(2), first);
        assert_eq!(session.offer(connection(3), first + 1, Start::default()), None);
        session.resume(connection(3), first + 1);
        assert!(session.offer(connection(4), first + 2, Start::default()).is_some());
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
