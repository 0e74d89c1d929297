//! One session in one cell, whose client keeps losing its connection and all that it knew.
//!
//! After each resume the client sends one new task, numbered with the `next` that it was told. That task
//! may arrive at any time, any number of times, and at any leader.

use std::convert::Infallible;
use std::fmt;

use stateright::Property;

use crate::cells::{CellId, Cells, Protocol, Turn, View, World};
use crate::rules::Rule;

pub const OWN_REPLY: &str = "a task is never given another task's reply";
pub const FRESH_NEXT: &str = "a resume never names a task that has been answered";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Sessions {
    pub resumes: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Session {
    epoch: u8,
    /// The task that finished under each `seq`.
    replies: Vec<Task>,
}

impl Session {
    fn next(&self) -> u8 {
        self.replies.len() as u8 + 1
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Task {
    connection: u8,
    epoch: u8,
    seq: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    Resume { next: u8 },
    Run(Task),
    Repeat { task: Task, reply_of: Task },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Answer {
    Opened { epoch: u8, next: u8 },
    Committed { task: Task, reply_of: Task },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Client {
    sent: Vec<Task>,
    highest_answered: u8,
    old_next: bool,
    wrong_reply: bool,
}

impl Protocol for Sessions {
    type Books = Session;
    type Memory = ();
    type Letter = Infallible;
    type Step = Step;
    type Fact = Answer;
    type Witness = Client;

    fn books(&self, _: CellId) -> Session {
        Session::default()
    }

    fn steps(&self, view: View<'_, Self>) -> Vec<Step> {
        let (session, sent) = (&view.leader.logged.books, &view.world.witness.sent);
        let mut steps = vec![];
        if session.epoch.max(sent.len() as u8) < self.resumes {
            steps.push(Step::Resume { next: session.next() });
        }
        for &task in sent.iter().filter(|task| task.epoch == session.epoch || !view.rules.has(Rule::Epochs)) {
            match session.replies.get(usize::from(task.seq) - 1) {
                Some(&reply_of) => steps.push(Step::Repeat { task, reply_of }),
                None if task.seq == session.next() => steps.push(Step::Run(task)),
                None => {}
            }
        }
        steps
    }

    fn run(&self, turn: &mut Turn<'_, Self>, step: Step) {
        match step {
            Step::Resume { next } => {
                turn.books.epoch += 1;
                let opened = Answer::Opened { epoch: turn.books.epoch, next };
                if turn.rules.has(Rule::ResumeIsAWrite) {
                    turn.on_commit(opened)
                } else {
                    turn.at_once(opened)
                }
            }
            Step::Run(task) => {
                turn.books.replies.push(task);
                turn.on_commit(Answer::Committed { task, reply_of: task });
            }
            Step::Repeat { task, reply_of } => turn.on_commit(Answer::Committed { task, reply_of }),
        }
    }

    fn learn(client: &mut Client, answer: Answer) {
        match answer {
            Answer::Opened { epoch, next } => {
                client.old_next |= next <= client.highest_answered;
                client.sent.push(Task { connection: client.sent.len() as u8 + 1, epoch, seq: next });
            }
            Answer::Committed { task, reply_of } => {
                client.wrong_reply |= task != reply_of;
                client.highest_answered = client.highest_answered.max(task.seq);
            }
        }
    }

    fn properties(_: &Cells<Self>) -> Vec<Property<Cells<Self>>> {
        vec![
            Property::always(OWN_REPLY, |_, world: &World<Self>| !world.witness.wrong_reply),
            Property::always(FRESH_NEXT, |_, world: &World<Self>| !world.witness.old_next),
            Property::sometimes("every task is answered", |model: &Cells<Self>, world: &World<Self>| {
                world.witness.highest_answered == model.protocol.resumes
            }),
            Property::sometimes("a resume shuts out a task on its way", |_, world: &World<Self>| {
                world.witness.sent.windows(2).any(|pair| pair[0].seq == pair[1].seq)
            }),
        ]
    }
}

impl fmt::Display for Task {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "task {} of connection {}", self.seq, self.connection)
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Step::Resume { next } => write!(f, "takes a resume, with next = {next}"),
            Step::Run(task) => write!(f, "runs {task}"),
            Step::Repeat { task, reply_of } => write!(f, "answers {task} with the reply to {reply_of}"),
        }
    }
}
