//! Writes the history: each copy of a task just before it is sent, and each answer just after it arrives.

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};
use unzoned_check::watching::{self, Sight, Watch};
use unzoned_check::{Answer, Heard, History, Key, Mark, Micros, Read, Resume, Task, Turn};
use unzoned_protocol::{Seq, ServerMessage, code};

use crate::game::{Order, REFUSED};
use crate::now;

/// One connection of one session.
#[derive(Clone, Copy)]
pub struct Line {
    pub session: usize,
    pub node: usize,
    pub dialled_at: Micros,
}

/// A task's mark is its place in the history.
#[derive(Clone, Default)]
pub struct Record {
    pub history: History,
    pub commits: usize,
    pub resumes: usize,
    pub watches: Vec<Watch>,
    /// By session and list: the place of its latest watch.
    places: HashMap<(usize, Key), usize>,
    /// The marks of each session's tasks.
    sessions: Vec<Vec<Mark>>,
    /// When each task was first sent, and to which node.
    first_copies: Vec<(Micros, u16)>,
}

impl Record {
    pub fn new_session(&mut self) -> usize {
        self.sessions.push(Vec::new());
        self.sessions.len() - 1
    }

    /// The order is the session's next task. `id` is unique among accounts.
    pub fn submitted(&mut self, session: usize, order: &Order, id: Option<&str>) -> Mark {
        let mark = self.history.tasks.len() as Mark;
        self.sessions[session].push(mark);
        self.history.tasks.push(Task {
            mark,
            turn: Some(Turn { session: session as u64, seq: self.sessions[session].len() as u64 }),
            id: id.map(Into::into),
            intends: order.appends.clone(),
            ..Task::default()
        });
        mark
    }

    pub fn sending(&mut self, line: Line, seq: Seq) -> Result<()> {
        let (task, at) = (self.task(line.session, seq)?, now());
        task.sent.push(at);
        if task.sent.len() == 1 {
            self.first_copies.push((at, line.node as u16));
        }
        Ok(())
    }

    pub fn watching(&mut self, line: Line, key: &str) {
        self.places.insert((line.session, list_of(key)), self.watches.len());
        self.watches.push(Watch { key: list_of(key), sent: now(), sights: Vec::new() });
    }

    /// What keeps the session's watch of the list from being up to date.
    pub fn lag(&self, session: usize, list: &Key) -> Option<String> {
        let Some(&place) = self.places.get(&(session, list.clone())) else {
            return Some(format!("the watcher of {list} has not connected"));
        };
        watching::check_latest(&self.history, &self.watches[place]).err().map(|lag| lag.to_string())
    }

    /// How many values watchers were sent.
    pub fn sights(&self) -> usize {
        self.watches.iter().map(|watch| watch.sights.len()).sum()
    }

    /// How many new tasks went to the smaller side of a split. These are what puts promise 5 to the test.
    pub fn sent_to_minorities(&self) -> usize {
        let is_cut_off = |&&(at, node): &&(Micros, u16)| {
            let mut splits = self.history.splits.iter();
            splits.any(|split| split.from < at && at < split.until && split.minority.contains(&node))
        };
        self.first_copies.iter().filter(is_cut_off).count()
    }

    /// Fails on a message that the protocol does not allow here.
    pub fn heard(&mut self, line: Line, message: &ServerMessage) -> Result<()> {
        let (seq, answer) = match message {
            ServerMessage::Move { .. } => bail!("a client that did not ask was told to move"),
            ServerMessage::Pong => bail!("a pong came with no ping"),
            ServerMessage::LoggedOut => bail!("a session was logged out unasked"),
            ServerMessage::Changed { key, value } => return self.saw(line, list_of(key), value.as_deref()),
            ServerMessage::WatchEnded { key, message, .. } => bail!("the watch of {key} ended: {message}"),
            ServerMessage::Opened { next, .. } => return self.check_next(line, *next),
            ServerMessage::Made { .. } | ServerMessage::Delivery(_) => return Ok(()),
            ServerMessage::Busy { seq, .. } => (seq, Answer::Busy),
            ServerMessage::Committed { seq, reply } => {
                self.commits += 1;
                (
                    seq,
                    Answer::Committed(rmp_serde::from_slice(reply).context("a reply is not the handler's")?),
                )
            }
            ServerMessage::Rejected { seq, code, message } => {
                let reads = match code.as_str() {
                    REFUSED => serde_json::from_str(message).context("a refusal is not the handler's")?,
                    code::UNAVAILABLE => Vec::new(),
                    _ => bail!("{} was rejected as {code}: {message}", self.task(line.session, *seq)?),
                };
                (seq, Answer::Rejected { code: code.clone(), reads })
            }
            ServerMessage::Superseded { .. } => return Ok(()),
            ServerMessage::Error { code, message } => match code.as_str() {
                code::UNAVAILABLE | code::LOGIN_TIMEOUT | code::FORGOTTEN => return Ok(()),
                _ => bail!("session {} got the error {code}: {message}", line.session),
            },
        };
        self.task(line.session, *seq)?.heard.push(Heard { at: now(), node: line.node as u16, answer });
        Ok(())
    }

    fn saw(&mut self, line: Line, key: Key, value: Option<&[u8]>) -> Result<()> {
        let place = self
            .places
            .get(&(line.session, key.clone()))
            .with_context(|| format!("nobody asked for {key}"))?;
        let marks =
            value.map_or(Ok(Vec::new()), rmp_serde::from_slice).context("a value is not the view's")?;
        let (node, at, read) = (line.node as u16, now(), Read { key, skipped: 0, marks });
        self.watches[*place].sights.push(Sight { node, left: at, at, read });
        Ok(())
    }

    /// `next` is past every task that was answered before the connection began, and past none that is unsent.
    fn check_next(&mut self, line: Line, next: Seq) -> Result<()> {
        let tasks = self.sessions[line.session].iter().map(|&mark| &self.history.tasks[mark as usize]);
        let count = |place: Option<usize>| place.map_or(0, |place| place as Seq + 1);
        let is_answered = |task: &Task| task.outcome().is_some_and(|heard| heard.at < line.dialled_at);
        let answered = count(tasks.clone().rposition(is_answered));
        let sent = count(tasks.clone().rposition(|task| !task.sent.is_empty()));
        ensure!(
            (answered + 1..=sent + 1).contains(&next),
            "session {} was told to go on from {next}, with {sent} tasks sent and {answered} answered",
            line.session
        );
        self.resumes += usize::from(sent > 0);
        let next = Turn { session: line.session as u64, seq: next };
        self.history.resumes.push(Resume { dialled: line.dialled_at, next });
        Ok(())
    }

    fn task(&mut self, session: usize, seq: Seq) -> Result<&mut Task> {
        let mark = seq.checked_sub(1).and_then(|earlier| self.sessions[session].get(earlier as usize));
        let mark = mark.with_context(|| format!("session {session} never had a task {seq}"))?;
        Ok(&mut self.history.tasks[*mark as usize])
    }
}

fn list_of(key: &str) -> Key {
    key.trim_start_matches("list/").into()
}
