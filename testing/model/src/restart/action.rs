//! The steps of an execution, and the sentences that tell them.

use std::fmt;

use super::logs::{Edition, Log};
use super::nodes::{NodeId, Nodes};
use super::world::Nonce;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    Raft(RaftStep),
    Planner(PlannerStep),
    Muster(MusterStep),
    Fault(NodeId, Fault),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RaftStep {
    Elect {
        candidate: NodeId,
        voters: Nodes,
        entry: Log,
    },
    RunTask {
        leader: NodeId,
        entry: Log,
    },
    Propose {
        leader: NodeId,
        entry: Log,
        voters: Nodes,
        outgoing: Nodes,
        learners: Nodes,
        roll: Nodes,
        edition: Edition,
    },
    Acknowledge {
        follower: NodeId,
        entry: Log,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum PlannerStep {
    Move {
        from: NodeId,
        to: NodeId,
    },
    /// A node that has lost its seat is no longer enrolled.
    Release(NodeId),
    Lapse(NodeId),
    Return(NodeId),
    Strike {
        nodes: Nodes,
        report: Log,
    },
    /// etcd has lost its data, and gets this edition back, as it was before these became holders.
    PutBack(Edition, Nodes),
    /// The same after an election in etcd, by which the planner knows that it may have been restored.
    NewTerm {
        edition: Edition,
        unlisted: Nodes,
        doubted_as: Edition,
    },
    /// It goes back to this edition, and nobody notices.
    Restore(Edition),
    /// This node says that it has data.
    List(NodeId),
    /// These are named in the best log, and are not on a doubted roll.
    Object(Nodes),
    /// This node's log has an edition that a restored etcd has lost.
    Doubt(NodeId),
    /// A leader's report is the first of the new era.
    NoticeEra(Log),
    /// A leader's report ends the doubt.
    Confirm(Log),
    /// It sees this node's report from another machine.
    Notice(NodeId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum MusterStep {
    /// All the other steps at once.
    Whole {
        heard: Nodes,
        missed_by: Nodes,
        nonce: Nonce,
    },
    /// The same by `recover`, whose caller has this edition.
    Decree {
        survivors: Nodes,
        missed_by: Nodes,
        edition: Edition,
    },
    Call(Nonce, Edition),
    Report(NodeId, Nonce),
    LateHello(NodeId, Nonce),
    /// The planner grants it, and these nodes adopt its roster.
    Found(Nodes, Nonce),
    /// A voter that it did without adopts its roster.
    Hear(NodeId, Nonce),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fault {
    /// The process ends, and the machine can prove that the disk is current.
    Restart,
    /// The disk is current, and nothing proves it.
    Reboot,
    /// The log ends here.
    Damage(Log),
    /// The same, but the folder has gone back with its note, and so keeps its lineage.
    Rewind(Log),
    /// It is drained, and an empty machine takes its name.
    Replace,
    /// It obeys this edition's order to erase its replica.
    Erase(Edition),
    /// It is started on a second machine, where its log ends here. The first keeps its disk and its proof.
    Move(Log),
    /// It goes on where it left off on its other machine.
    GoBack,
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Action::Raft(step) => step.fmt(f),
            Action::Planner(step) => step.fmt(f),
            Action::Muster(step) => step.fmt(f),
            Action::Fault(node, fault) => write!(f, "{node} {fault}"),
        }
    }
}

impl fmt::Display for RaftStep {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            RaftStep::Elect { candidate, voters: Nodes::NONE, entry } => {
                write!(f, "{candidate} elects itself, and appends {entry}")
            }
            RaftStep::Elect { candidate, voters, entry } => {
                write!(f, "{candidate} is elected by {voters}, and appends {entry}")
            }
            RaftStep::RunTask { leader, entry } => write!(f, "{leader} appends {entry}"),
            RaftStep::Propose { leader, entry, voters, outgoing, learners, roll, edition } => {
                let joint = if outgoing.is_empty() { String::new() } else { format!(" with {outgoing}") };
                let learners =
                    if learners.is_empty() { String::new() } else { format!(", learners {learners}") };
                write!(
                    f,
                    "{leader} proposes {entry}: voters {voters}{joint}{learners}, roll {roll}, edition {edition}"
                )
            }
            RaftStep::Acknowledge { follower, entry } => write!(f, "{follower} acknowledges {entry}"),
        }
    }
}

impl fmt::Display for PlannerStep {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            PlannerStep::Move { from, to } => write!(f, "the planner moves {from}'s seat to {to}"),
            PlannerStep::Release(node) => write!(f, "the planner lets {node} go"),
            PlannerStep::Lapse(node) => write!(f, "{node}'s lease lapses"),
            PlannerStep::Return(node) => write!(f, "{node} is enrolled again"),
            PlannerStep::Strike { nodes, report } => {
                write!(f, "the planner strikes {nodes}, on a report of {report}")
            }
            PlannerStep::PutBack(edition, Nodes::NONE) => {
                write!(f, "etcd is wiped, and edition {edition} is put back")
            }
            PlannerStep::PutBack(edition, unlisted) => {
                write!(f, "etcd is wiped, and edition {edition} is put back, from before {unlisted} had data")
            }
            PlannerStep::NewTerm { edition, unlisted, doubted_as } => {
                let age = if unlisted.is_empty() {
                    String::new()
                } else {
                    format!(" from before {unlisted} had data")
                };
                write!(
                    f,
                    "etcd begins a term with edition {edition}{age}, which is doubted as edition {doubted_as}"
                )
            }
            PlannerStep::Restore(edition) => write!(f, "etcd is restored to edition {edition} in silence"),
            PlannerStep::List(node) => write!(f, "the planner lists {node} as a holder"),
            PlannerStep::Object(nodes) => write!(f, "the planner adds {nodes} to the roll, on an objection"),
            PlannerStep::Doubt(node) => write!(f, "{node} tells etcd of an edition that it has lost"),
            PlannerStep::NoticeEra(report) => {
                write!(f, "the planner hears of the new era, on a report of {report}")
            }
            PlannerStep::Notice(node) => write!(f, "the planner sees {node} on its other machine"),
            PlannerStep::Confirm(report) => write!(f, "the planner takes the roll from a report of {report}"),
        }
    }
}

impl fmt::Display for MusterStep {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            MusterStep::Whole { heard, missed_by: Nodes::NONE, .. } => write!(f, "{heard} hold a muster"),
            MusterStep::Whole { heard, missed_by, .. } => {
                write!(f, "{heard} hold a muster, and {missed_by} misses the outcome")
            }
            MusterStep::Decree { survivors, missed_by: Nodes::NONE, edition } => {
                write!(f, "the cell is recovered from {survivors}, on edition {edition}")
            }
            MusterStep::Decree { survivors, missed_by, edition } => write!(
                f,
                "the cell is recovered from {survivors}, on edition {edition}, and {missed_by} misses the outcome"
            ),
            MusterStep::Call(nonce, edition) => {
                write!(f, "muster {} is called on edition {edition}", nonce + 1)
            }
            MusterStep::Report(node, nonce) => write!(f, "{node} reports to muster {}", nonce + 1),
            MusterStep::LateHello(node, nonce) => {
                write!(f, "an old hello from {node} reaches muster {}", nonce + 1)
            }
            MusterStep::Hear(node, nonce) => write!(f, "{node} hears of muster {}", nonce + 1),
            MusterStep::Found(nodes, nonce) => write!(f, "muster {} founds the cell at {nodes}", nonce + 1),
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Fault::Restart => write!(f, "restarts"),
            Fault::Reboot => write!(f, "reboots"),
            Fault::Damage(Log::EMPTY) => write!(f, "gets an empty disk"),
            Fault::Damage(log) => write!(f, "gets an old disk, which ends at {log}"),
            Fault::Rewind(log) => write!(f, "goes back to {log}, and keeps its lineage"),
            Fault::Move(Log::EMPTY) => write!(f, "moves to another machine, with an empty disk"),
            Fault::Move(log) => write!(f, "moves to another machine, with a disk that ends at {log}"),
            Fault::GoBack => write!(f, "goes back to the machine that it left"),
            Fault::Replace => write!(f, "is drained, and added again"),
            Fault::Erase(edition) => write!(f, "erases its replica, as edition {edition} tells it to"),
        }
    }
}
