//! What a replica remembers for its defence, and the parts of it that the defence may touch.

use std::time::Duration;

use raft::eraftpb::{self, MessageType};

use super::muster::Caller;
use super::recovery::Recovery;
use crate::evidence::report::Report;
use crate::group::Group;
use crate::membership::ReplicaId;
use crate::position::Mark;
use crate::query::Decree;
use crate::snapshot::Download;
use crate::{NodeId, Time};

const AWAITS_A_MAP: &str = "this replica needs etcd before its vote can count: let its node reach etcd";

/// A [`Restart`] at work.
pub(crate) struct Defence<'a> {
    pub restart: &'a mut Restart,
    pub group: &'a mut Group,
    pub download: &'a mut Download,
    /// The store is writing nothing but entries.
    pub is_store_free: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Restart {
    pub(super) recovery: Recovery,
    pub(super) dismissal: Option<Dismissal>,
    /// That node has committed all of the log that ends there.
    pub(super) outgrown_by: Option<(NodeId, Mark)>,
    /// A node that has the cell in another era, which may or may not be the later. See [`survivors`](super::survivors).
    pub(super) rival: Option<NodeId>,
    /// It has stopped for another era, and is to be erased once its data has been preserved.
    pub(super) makes_way: Option<Preservation>,
    pub(super) next_proclamation: Time,
    /// The lineage under which this replica was found to have forgotten something.
    pub(super) refuted: Option<u64>,
    pub(super) fork: Option<Fork>,
    /// Its vote [does not count yet](crate::setting::Setting::is_unrecorded), and its node is out of touch with etcd.
    pub(super) awaits_a_map: bool,
}

/// What becomes of the data of a replica that the cell has no more use for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Dismissal {
    Erase,
    Keep,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Preservation {
    Due,
    Begun,
}

impl Restart {
    pub fn is_dismissed(&self) -> bool {
        self.dismissal.is_some()
    }

    pub fn is_to_be_erased(&self) -> bool {
        self.dismissal == Some(Dismissal::Erase)
    }

    /// For the sake of another era.
    pub fn has_stopped(&self) -> bool {
        self.rival.is_some() || self.makes_way.is_some()
    }

    /// It has joined a muster, and takes no part in Raft until that ends.
    pub fn is_pledged(&self) -> bool {
        self.recovery.is_pledged()
    }

    pub fn caller(&self) -> &Caller {
        &self.recovery.caller
    }

    pub fn hellos(&mut self, now: Time, within: Duration) -> impl Iterator<Item = &Report> {
        self.recovery.caller.heard(now, within)
    }

    pub fn take_refuted_lineage(&mut self) -> Option<u64> {
        self.refuted.take()
    }

    pub fn trouble(&self) -> Option<String> {
        self.rivalry()
            .or_else(|| self.fork.as_ref().map(Fork::trouble))
            .or_else(|| self.recovery.caller.trouble.clone())
            .or_else(|| self.awaits_a_map.then(|| AWAITS_A_MAP.into()))
    }

    fn rivalry(&self) -> Option<String> {
        let rival = self.rival.filter(|_| self.dismissal.is_none() && self.makes_way.is_none())?;
        Some(format!(
            "`recover` has parted this replica from that of the node with id {rival}, and nothing shows which was the \
             later, or else the earlier was not named in --lost. Each may have tasks that the other lacks, so it has \
             stopped, and keeps its data. If it was named, it joins afresh once its node reaches etcd. Otherwise stop all \
             nodes, move the folders of one side away, and start them again"
        ))
    }
}

impl Defence<'_> {
    pub fn refute(&mut self) {
        tracing::error!(
            "this replica lacks entries that it has acknowledged: its machine has gone back in time"
        );
        self.restart.refuted = Some(self.group.lineage);
        self.restart.recovery.give_up_identity(self.group);
    }
}

#[derive(Debug)]
pub(crate) struct Fork {
    pub with: NodeId,
    pub index: u64,
    pub until: Time,
}

impl Fork {
    /// After a restart, a request for a vote names too old a commit to show a fork across terms.
    pub fn bars(&self, message: &eraftpb::Message) -> bool {
        matches!(message.get_msg_type(), MessageType::MsgRequestVote | MessageType::MsgRequestPreVote)
            && ReplicaId(message.from).node() == self.with
    }

    /// A decree chooses a branch only if it leaves the other out. In its era their commits would not be compared.
    pub fn is_settled_by(&self, caller: &Caller) -> bool {
        caller.decree.as_ref().is_some_and(|(decree, _)| !decree.survivors.contains(&self.with))
    }

    /// While a decree names both, silence does not end it: the other may be down, or have joined the muster.
    pub fn has_lapsed(&self, now: Time, caller: &Caller) -> bool {
        let is_awaited =
            |(decree, until): &(Decree, Time)| now < *until && decree.survivors.contains(&self.with);
        now >= self.until && !caller.decree.as_ref().is_some_and(is_awaited)
    }

    pub fn trouble(&self) -> String {
        let Fork { with, index, .. } = self;
        format!(
            "its log and that of node {with} differ at entry {index}, since a machine has gone back in time. Either may have \
             committed tasks, so both are kept: see \"Logs that have forked\" in docs/operate/recovery.md"
        )
    }
}
