//! Requests and responses as they travel: many in one buffer.
//!
//! A buffer is the same between threads and between nodes. Tasks and replies are written straight into it and read
//! where they lie, so neither side allocates or frees anything for a task. Everything else is rare, and is decoded
//! into its owned type. A record that cannot be decoded ends its batch, as if the rest had been lost.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::request::{Connection, Outcome, Request, Response, Seq, Task, Work};
use crate::encoding::{append, take_bytes, take_number, take_text};
use crate::{CellId, GatewayId, Path};

/// A batch of this size takes no more records.
const FULL_BYTES: usize = 256 << 10;
/// A batch starts with this much room, which spares small ones from growing.
const FIRST_BYTES: usize = 2 << 10;

/// One gateway's requests to one cell, in the order in which they were sent.
#[derive(Clone, Serialize, Deserialize)]
pub struct Requests {
    pub gateway: GatewayId,
    records: Records,
}

#[derive(Debug)]
pub enum RequestRef<'a> {
    Tasks(Header<'a>, Tasks<'a>),
    /// Never [`Work::Tasks`] from a gateway.
    Other(Request),
}

/// All of a [`Work::Tasks`] request but its gateway and its tasks.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Header<'a> {
    /// [`Connection::number`].
    #[serde(with = "postcard::fixint::le")]
    pub connection: u64,
    pub ticket: u32,
    #[serde(with = "postcard::fixint::le")]
    pub born_us: u64,
    /// The session's whole key.
    pub session: &'a str,
    pub epoch: u64,
    pub ack: Seq,
}

/// The tasks of a request that have not been read yet.
#[derive(Clone, Debug)]
pub struct Tasks<'a>(&'a [u8]);

/// A [`Task`] where it lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct TaskRef<'a> {
    pub seq: Seq,
    pub name: &'a str,
    #[serde(with = "serde_bytes")]
    pub args: &'a [u8],
    pub id: Option<&'a str>,
}

/// One cell's responses to one gateway, in the order in which they were sent.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Responses {
    /// Added to the [`Path::commit_us`] of each finished task as it is read. So a reply can be written when its task
    /// runs, before that time is known.
    pub commit_us: u32,
    records: Records,
}

#[derive(Debug)]
pub enum ResponseRef<'a> {
    Committed(Committed<'a>),
    Other(Response),
}

/// A [`Response`] whose task has finished with a reply.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Committed<'a> {
    /// It comes first, for [`Responses::connections`].
    #[serde(with = "postcard::fixint::le")]
    pub connection: u64,
    pub ticket: u32,
    pub session_at: CellId,
    pub seq: Seq,
    pub path: Path,
    #[serde(with = "serde_bytes")]
    pub reply: &'a [u8],
}

/// Each has its length, in four bytes, and then a [`Record`]. A request's tasks follow that, up to the length.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Records(#[serde(with = "serde_bytes")] Vec<u8>);

#[derive(Serialize, Deserialize)]
enum Record<U, O> {
    Usual(U),
    Other(O),
}

impl Records {
    #[inline]
    fn push(&mut self, fill: impl FnOnce(&mut Vec<u8>)) {
        let start = self.0.len();
        self.0.reserve(FIRST_BYTES.saturating_sub(start));
        self.0.extend_from_slice(&[0; 4]);
        fill(&mut self.0);
        let length = u32::try_from(self.0.len() - start - 4).expect("tasks and answers are bounded");
        self.0[start..start + 4].copy_from_slice(&length.to_le_bytes());
    }

    /// From the one that starts at `at`. Each comes with the start of the next.
    #[inline]
    fn encoded(&self, at: usize) -> impl Iterator<Item = (&[u8], usize)> {
        let mut rest = &self.0[at..];
        std::iter::from_fn(move || {
            let (length, after) = rest.split_first_chunk()?;
            let record;
            (record, rest) = after.split_at_checked(u32::from_le_bytes(*length) as usize)?;
            Some((record, self.0.len() - rest.len()))
        })
    }

    #[inline]
    fn iter<'a, T: Deserialize<'a>>(&'a self) -> impl Iterator<Item = T> {
        self.encoded(0).map_while(|(record, _)| postcard::from_bytes(record).ok())
    }
}

impl Requests {
    pub fn new(gateway: GatewayId) -> Requests {
        Requests { gateway, records: Records::default() }
    }

    #[inline]
    pub fn push_tasks<'a>(&mut self, header: Header, tasks: impl IntoIterator<Item = TaskRef<'a>>) {
        self.records.push(|bytes| {
            append(bytes, &Record::<_, ()>::Usual(header));
            tasks.into_iter().for_each(|task| append(bytes, &task));
        });
    }

    /// Adds the requests that lie in these bytes of another batch.
    #[inline]
    pub fn extend_from(&mut self, other: &Requests, bytes: Range<usize>) {
        self.records.0.extend_from_slice(&other.records.0[bytes]);
    }

    pub fn push(&mut self, request: &Request) {
        let &Request { connection: Connection { gateway, number }, ticket, born_us, ref work } = request;
        assert_eq!(gateway, self.gateway, "a batch has one gateway's requests");
        match *work {
            Work::Tasks { ref session, epoch, ack, ref tasks, .. } => self.push_tasks(
                Header { connection: number, ticket, born_us, session: session.as_str(), epoch, ack },
                tasks.iter().map(TaskRef::from),
            ),
            _ => self.records.push(|bytes| append(bytes, &Record::<(), _>::Other(request))),
        }
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = RequestRef<'_>> {
        self.iter_from(0).map(|(request, _)| request)
    }

    /// From the request that starts at this byte. Each comes with the start of the next.
    #[inline]
    pub fn iter_from(&self, at: usize) -> impl Iterator<Item = (RequestRef<'_>, usize)> {
        self.records.encoded(at).map_while(|(record, next)| match record.split_first()? {
            (0, mut rest) => Some((RequestRef::Tasks(Header::take(&mut rest)?, Tasks(rest)), next)),
            (1, rest) => Some((RequestRef::Other(postcard::from_bytes(rest).ok()?), next)),
            _ => None,
        })
    }

    /// Where whole requests end that start at this byte, and have at least so many bytes, if there are enough.
    pub fn end_of_part(&self, start: usize, bytes: usize) -> usize {
        let mut at = if self.size() - start <= bytes { self.size() } else { start };
        while at - start < bytes && at < self.size() {
            let length = self.records.0[at..].first_chunk().map_or(0, |it| u32::from_le_bytes(*it));
            at = self.size().min(at + 4 + length as usize);
        }
        at
    }

    /// The requests that are not for tasks. It passes over the others without decoding them.
    pub fn others(&self) -> impl Iterator<Item = Request> {
        self.records.iter::<Record<(), _>>().filter_map(|record| match record {
            Record::Usual(()) => None,
            Record::Other(request) => Some(request),
        })
    }

    /// Copies each request out of the buffer.
    pub fn owned(&self) -> impl Iterator<Item = Request> {
        self.iter().map(|request| request.into_owned(self.gateway))
    }

    #[inline]
    pub fn size(&self) -> usize {
        self.records.0.len()
    }

    /// Whether it should go in a packet as it is.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.size() >= FULL_BYTES
    }
}

impl RequestRef<'_> {
    #[inline]
    pub fn into_owned(self, gateway: GatewayId) -> Request {
        match self {
            RequestRef::Tasks(header, tasks) => header.to_request(gateway, tasks),
            RequestRef::Other(request) => request,
        }
    }
}

impl<'h> Header<'h> {
    #[inline]
    fn take(rest: &mut &'h [u8]) -> Option<Header<'h>> {
        let fixed = |rest: &mut &[u8]| rest.split_off(..8)?.try_into().ok().map(u64::from_le_bytes);
        Some(Header {
            connection: fixed(rest)?,
            ticket: take_number(rest)?.try_into().ok()?,
            born_us: fixed(rest)?,
            session: take_text(rest)?,
            epoch: take_number(rest)?,
            ack: take_number(rest)?,
        })
    }

    /// The request with these of its tasks, for one that has to outlive its buffer.
    pub fn to_request<'a>(self, gateway: GatewayId, tasks: impl Iterator<Item = TaskRef<'a>>) -> Request {
        let Header { connection: number, ticket, born_us, session, epoch, ack } = self;
        let tasks = tasks.map(Task::from).collect();
        let work = Work::Tasks { session: session.into(), epoch, ack, tasks, spared: 0 };
        Request { connection: Connection { gateway, number }, ticket, born_us, work }
    }
}

impl Tasks<'_> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl<'a> Iterator for Tasks<'a> {
    type Item = TaskRef<'a>;

    #[inline]
    fn next(&mut self) -> Option<TaskRef<'a>> {
        let rest = &mut std::mem::take(&mut self.0);
        let (seq, name, args) = (take_number(rest)?, take_text(rest)?, take_bytes(rest)?);
        let id = if *rest.split_off_first()? == 0 { None } else { Some(take_text(rest)?) };
        self.0 = rest;
        Some(TaskRef { seq, name, args, id })
    }
}

impl<'a> From<&'a Task> for TaskRef<'a> {
    #[inline]
    fn from(task: &'a Task) -> TaskRef<'a> {
        TaskRef { seq: task.seq, name: &task.name, args: &task.args, id: task.id.as_deref() }
    }
}

impl From<TaskRef<'_>> for Task {
    #[inline]
    fn from(TaskRef { seq, name, args, id }: TaskRef) -> Task {
        Task { seq, name: name.into(), args: args.into(), id: id.map(Into::into) }
    }
}

impl Responses {
    #[inline]
    pub fn push_committed(&mut self, committed: Committed) {
        self.records.push(|bytes| append(bytes, &Record::<_, ()>::Usual(committed)));
    }

    pub fn push(&mut self, response: &Response) {
        let &Response { connection, ticket, session_at, path, ref outcome } = response;
        match *outcome {
            Outcome::Finished { seq, answer: Ok(ref reply) } => {
                self.push_committed(Committed { connection, ticket, session_at, seq, path, reply })
            }
            _ => self.records.push(|bytes| append(bytes, &Record::<(), _>::Other(response))),
        }
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = ResponseRef<'_>> {
        let add_commit = |path: &mut Path| path.commit_us = path.commit_us.saturating_add(self.commit_us);
        self.records.iter::<Record<Committed, Response>>().map(move |record| match record {
            Record::Usual(mut committed) => {
                add_commit(&mut committed.path);
                ResponseRef::Committed(committed)
            }
            Record::Other(mut response) => {
                if let Outcome::Finished { .. } = response.outcome {
                    add_commit(&mut response.path);
                }
                ResponseRef::Other(response)
            }
        })
    }

    /// Adds those that another batch took while its [size](Responses::size) went through this range.
    #[inline]
    pub fn extend_from(&mut self, other: &Responses, sizes: Range<usize>) {
        self.records.0.extend_from_slice(&other.records.0[sizes]);
    }

    /// Goes back to an earlier size.
    #[inline]
    pub fn truncate(&mut self, size: usize) {
        self.records.0.truncate(size);
    }

    /// The connections that its replies are for, found without reading those.
    #[inline]
    pub fn connections(&self) -> impl Iterator<Item = u64> {
        self.records.iter().filter_map(|record| match record {
            Record::Usual(connection) => Some(u64::from_le_bytes(connection)),
            Record::Other(()) => None,
        })
    }

    /// Copies each response out of the buffer.
    pub fn owned(&self) -> impl Iterator<Item = Response> {
        self.iter().map(|response| match response {
            ResponseRef::Committed(Committed { connection, ticket, session_at, seq, path, reply }) => {
                let outcome = Outcome::Finished { seq, answer: Ok(reply.to_vec().into()) };
                Response { connection, ticket, session_at, outcome, path }
            }
            ResponseRef::Other(response) => response,
        })
    }

    #[inline]
    pub fn size(&self) -> usize {
        self.records.0.len()
    }

    /// Whether it should go in a packet as it is.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.size() >= FULL_BYTES
    }
}

impl From<Vec<Response>> for Responses {
    fn from(all: Vec<Response>) -> Responses {
        let mut responses = Responses::default();
        all.iter().for_each(|response| responses.push(response));
        responses
    }
}

impl fmt::Debug for Requests {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.owned()).finish()
    }
}

impl fmt::Debug for Responses {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.owned()).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeId;

    const GATEWAY: GatewayId = GatewayId { node: NodeId(1), shard: 2 };

    fn requests() -> (Vec<Request>, Requests) {
        let task = |seq, id| Task::from(TaskRef { seq, name: "pay", args: &vec![7; seq as usize * 50], id });
        let session = || "$session/a".into();
        let works = [
            Work::Tasks {
                session: session(),
                epoch: 1,
                ack: 0,
                tasks: [task(1, None), task(2, Some("x"))].into(),
                spared: 0,
            },
            Work::Drop { session: session() },
            Work::Tasks { session: session(), epoch: 2, ack: 2, tasks: [].into(), spared: 0 },
        ];
        let connection = Connection { gateway: GATEWAY, number: u64::MAX };
        let sent = Vec::from(works.map(|work| Request { connection, ticket: 3, born_us: 4, work }));
        let mut batch = Requests::new(GATEWAY);
        sent.iter().for_each(|request| batch.push(request));
        (sent, batch)
    }

    #[test]
    fn requests_come_out_of_a_batch_whole_and_in_order() {
        let (sent, batch) = requests();
        assert_eq!(format!("{:?}", Vec::from_iter(batch.owned())), format!("{sent:?}"));
    }

    #[test]
    fn a_batch_that_is_cut_short_gives_only_its_whole_requests() {
        let (sent, mut batch) = requests();
        while batch.records.0.pop().is_some() {
            let read = Vec::from_iter(batch.owned());
            assert!(read.len() < sent.len());
            assert_eq!(format!("{read:?}"), format!("{:?}", &sent[..read.len()]));
        }
    }

    #[test]
    fn the_time_of_a_commit_is_added_to_the_finished_tasks_of_its_batch() {
        let rejection = unzoned_base::Rejection { code: "rejected".into(), message: "no".into() };
        let outcomes = [
            Outcome::Finished { seq: 1, answer: Ok(vec![1, 2].into()) },
            Outcome::Alive,
            Outcome::Finished { seq: 2, answer: Err(rejection) },
        ];
        let path = Path::default();
        let response = |outcome| Response { connection: 1, ticket: 2, session_at: CellId(3), outcome, path };
        let mut batch = Responses::from(Vec::from(outcomes.clone().map(response)));
        batch.commit_us = 9;
        assert_eq!(Vec::from_iter(batch.connections()), [1]);
        let read = Vec::from_iter(batch.owned().map(|it| (it.outcome, it.path.commit_us)));
        assert_eq!(read, Vec::from_iter(outcomes.into_iter().zip([9, 0, 9])));
    }
}
