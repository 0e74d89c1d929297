//! Writes the history: every task that crosses a player's connection, and every answer.

use std::collections::BTreeMap;

use smol_str::SmolStr;
use unzoned_api::code::PANICKED;
use unzoned_cell::NodeId;
use unzoned_check::{Answer, Heard, History, Key, Mark, Resume, Task, Turn};
use unzoned_client::Call;
use unzoned_protocol::{Seq, ServerMessage, code};

use crate::env::{Env, Micros};
use crate::farewells::Farewells;
use crate::game::{GENESIS, MARK_STEP, PURSES, REFUSED, named};
use crate::hooks::Visits;
use crate::lines::{Line, LineId};
use crate::pieces::Annotated;
use crate::talk::Transcripts;
use crate::watching::Watches;
use crate::workload::Order;
use crate::{Setup, unruly};

pub struct Record {
    pub history: History,
    pub watches: Watches,
    /// By player.
    pub gazes: BTreeMap<usize, crate::near::Gaze>,
    pub transcripts: Transcripts,
    /// For each session, the place in the history of each of its tasks.
    sessions: Vec<Vec<usize>>,
    /// Each session's tasks as they were sent, with its account.
    pub calls: BTreeMap<(usize, Seq), (usize, Call)>,
    /// Where and when each copy of a task was sent.
    pub copies: BTreeMap<(usize, Seq), Vec<(NodeId, Micros)>>,
    /// The sessions, by the cluster's names for them.
    pub names: BTreeMap<SmolStr, usize>,
    /// The marks of the tasks that set timers.
    pub armed: Vec<Mark>,
    /// What some tasks reported besides their replies.
    pub notes: BTreeMap<Mark, Vec<u64>>,
    pub visits: Visits,
    pub farewells: Farewells,
    last_mark: Mark,
    /// Whether anything in this run could make a session expire.
    expiry_is_possible: bool,
    moves_are_allowed: bool,
}

impl Record {
    pub fn new(setup: &Setup) -> Record {
        let intends = (0..PURSES).map(|n| Key::from(named("purse", n).name())).collect();
        let tasks = vec![Task { mark: GENESIS, intends, ..Task::default() }];
        let history = History { tasks, ..History::default() };
        Record {
            history,
            sessions: Vec::new(),
            calls: BTreeMap::new(),
            copies: BTreeMap::new(),
            names: BTreeMap::new(),
            armed: Vec::new(),
            notes: BTreeMap::new(),
            visits: Visits::default(),
            watches: Watches::default(),
            gazes: BTreeMap::new(),
            transcripts: Transcripts::new(setup),
            farewells: Farewells::new(setup),
            last_mark: 0,
            expiry_is_possible: setup.sessions_may_expire(),
            moves_are_allowed: setup.players_move && setup.hooks.is_none(),
        }
    }

    pub fn next_mark(&mut self) -> Mark {
        self.last_mark += MARK_STEP;
        self.last_mark
    }

    pub fn next_session(&mut self) -> usize {
        self.sessions.push(Vec::new());
        self.sessions.len() - 1
    }

    /// The order is the session's next task.
    pub fn submitted(&mut self, env: &Env, session: usize, account: usize, order: &Order) {
        self.transcripts.submitted(env.now, order);
        let tasks = &mut self.history.tasks;
        self.sessions[session].push(tasks.len());
        self.calls.insert((session, self.sessions[session].len() as Seq), (account, order.call.clone()));
        tasks.push(Task {
            mark: order.mark,
            turn: Some(Turn { session: session as u64, seq: self.sessions[session].len() as u64 }),
            id: order.call.id.as_ref().map(|id| format!("{account}/{id}").into()),
            intends: order.intends.clone(),
            ..Task::default()
        });
        if let Some((runs, intends)) = &order.timer {
            let run = |n| Task {
                mark: order.mark + n,
                intends: intends.clone(),
                sent: vec![env.now],
                ..Task::default()
            };
            tasks.extend((1..=*runs).map(run));
            self.armed.push(order.mark);
        }
    }

    pub fn sent(&mut self, env: &Env, session: usize, seq: Seq, to: NodeId) {
        self.task(session, seq).sent.push(env.now);
        self.copies.entry((session, seq)).or_default().push((to, env.now));
    }

    pub fn heard(&mut self, env: &mut Env, (id, line): (LineId, &Line), message: &ServerMessage) {
        let (session, node) = (line.session, line.node);
        let began = match message {
            ServerMessage::Committed { seq, .. } | ServerMessage::Rejected { seq, .. } => {
                Some(self.task(session, *seq).began())
            }
            _ => None,
        };
        self.farewells.heard(env.now, (id, line), message, began);
        let (seq, answer) = match message {
            ServerMessage::Changed { .. } | ServerMessage::WatchEnded { .. } => return,
            ServerMessage::Opened { session: name, next } => {
                self.names.insert(name.clone(), session);
                let turn = Turn { session: session as u64, seq: *next };
                self.history.resumes.push(Resume { dialled: line.dialled_at, next: turn });
                return self.check_next(line, *next);
            }
            ServerMessage::Delivery(_) => return,
            ServerMessage::Move { .. } => {
                return assert!(
                    self.moves_are_allowed,
                    "session {session} was told to move, in a game with hooks or unasked"
                );
            }
            ServerMessage::Made { .. } | ServerMessage::LoggedOut | ServerMessage::Pong => return,
            ServerMessage::Busy { seq, .. } => (seq, Answer::Busy),
            ServerMessage::Committed { seq, reply } => {
                let Annotated { reply, notes } =
                    rmp_serde::from_slice(reply).expect("a reply is the handler's own");
                if !notes.is_empty() {
                    self.notes.insert(reply.mark, notes);
                }
                (seq, Answer::Committed(reply))
            }
            ServerMessage::Rejected { seq, code, message } => {
                let reads = match code.as_str() {
                    REFUSED => serde_json::from_str(message).expect("a refusal is the handler's own"),
                    PANICKED if crate::game::is_meant_to_panic(&self.calls[&(session, *seq)].1.args) => {
                        Vec::new()
                    }
                    code::UNAVAILABLE => {
                        env.coverage.count("sim_heard_unavailable");
                        Vec::new()
                    }
                    code if unruly::may_be_rejected(&self.calls[&(session, *seq)].1.name, code) => Vec::new(),
                    _ => panic!("{} was rejected as {code}: {message}", self.task(session, *seq)),
                };
                (seq, Answer::Rejected { code: code.clone(), reads })
            }
            ServerMessage::Superseded { .. } => return,
            ServerMessage::Error { code, message } => match code.as_str() {
                code::UNAVAILABLE | code::LOGIN_TIMEOUT | code::FORGOTTEN => return,
                code::REFUSED if message == "not now" => return,
                code::REFUSED if message.contains("`on_leave`") && self.farewells.has_logged_out(id) => {
                    return;
                }
                code::UNKNOWN_SESSION if self.expiry_is_possible => return,
                _ => panic!("session {session} got the error {code}: {message}"),
            },
        };
        self.task(session, *seq).heard.push(Heard { at: env.now, node: node.0, answer });
    }

    pub fn tasks_of(&self, session: usize) -> impl Iterator<Item = &Task> {
        self.sessions[session].iter().map(|&place| &self.history.tasks[place])
    }

    /// Tasks are submitted in the order of their marks.
    pub fn by_mark(&self, mark: Mark) -> &Task {
        let tasks = &self.history.tasks;
        &tasks[tasks.binary_search_by_key(&mark, |task| task.mark).expect("the mark is a task's")]
    }

    /// `next` is past every task that was answered before the connection began, and past none that is unsent.
    fn check_next(&self, line: &Line, next: Seq) {
        let tasks = self.sessions[line.session].iter().map(|&place| &self.history.tasks[place]);
        let is_answered = |task: &Task| task.outcome().is_some_and(|heard| heard.at < line.dialled_at);
        let answered = tasks.clone().rposition(is_answered).map_or(0, |place| place as Seq + 1);
        let sent = tasks.filter(|task| !task.sent.is_empty()).count() as Seq;
        assert!(
            (answered + 1..=sent + 1).contains(&next),
            "session {} was told to go on from {next}, with {sent} tasks sent and {answered} answered",
            line.session
        );
    }

    fn task(&mut self, session: usize, seq: Seq) -> &mut Task {
        let place = seq.checked_sub(1).and_then(|earlier| self.sessions[session].get(earlier as usize));
        &mut self.history.tasks[*place.unwrap_or_else(|| panic!("session {session} never had a task {seq}"))]
    }
}
