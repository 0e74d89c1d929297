//! What the rest of the replica, the control plane and operators may ask about replication. Nothing here changes it.

use std::time::Duration;

use super::Replication;
use super::membership::ReplicaId;
use super::position::Position;
use super::quiescence::Phase;
use super::restart::is_leaderless;
use super::setting::Setting;
use crate::query::Looks;
use crate::{Era, Fitness, NodeId, Objection, Petition, Role, Roll, Time, Wish};

impl Replication {
    /// The term in which this replica leads and may propose, if it does.
    pub fn term_in_office(&self) -> Option<u64> {
        (self.group.is_in_office() && !self.restart.is_dismissed() && !self.restart.has_stopped())
            .then(|| self.group.term())
    }

    /// Whether this replica leads, and has a successor in view.
    pub fn is_handing_over(&self) -> bool {
        self.group.is_leader() && (self.steward.has_successor() || !self.group.is_in_office())
    }

    /// Whether this replica leads a cell that has long had nothing to do.
    pub fn is_quiescent(&self) -> bool {
        self.quiescence.phase != Phase::Awake
    }

    /// See [`Status::fellows`](unzoned_wire::Status::fellows).
    pub fn fellows(&self, setting: &Setting) -> Vec<(NodeId, Fitness)> {
        let leader = self.leaders_fitness.filter(|&(node, _)| self.leader_heard(setting) == Some(node));
        self.steward.fellows(setting, &self.group).chain(leader).collect()
    }

    pub fn term(&self) -> u64 {
        self.group.term()
    }

    pub fn leader(&self) -> Option<NodeId> {
        self.group.leader()
    }

    /// Raft remembers a leader until there is an election, and a replica without a vote never holds one.
    pub fn leader_heard(&self, setting: &Setting) -> Option<NodeId> {
        self.group.leader().filter(|_| !is_leaderless(setting, &self.group) && !self.restart.has_stopped())
    }

    /// How long ago it last heard that a majority of the cell is alive, if it ever has.
    pub fn majority_missed_for(&self, setting: &Setting) -> Option<Duration> {
        let missed_for = self.group.majority_missed_for(setting.now, setting.config.election_timeout);
        missed_for.filter(|_| !self.restart.has_stopped())
    }

    /// See `evidence::standing`.
    pub fn counted_until(&self) -> Option<Time> {
        let votes = matches!(self.role(), Role::Leader | Role::Follower) && !self.download.is_active();
        self.standing.counted_until(self.group.id).filter(|_| votes)
    }

    pub fn applied(&self) -> Position {
        self.group.log().applied
    }

    pub fn applied_digest(&self) -> u64 {
        self.group.marks.at(self.applied().index).expect("no snapshot is on its way").digest
    }

    /// For a checkpoint of what has been applied.
    pub fn marks_to_save(&self) -> Vec<u8> {
        self.group.marks_to_save()
    }

    pub fn committed(&self) -> u64 {
        self.group.committed()
    }

    pub fn last_index(&self) -> u64 {
        self.group.last_index()
    }

    pub fn role(&self) -> Role {
        let (group, membership) = (&self.group, self.group.membership());
        if self.restart.is_dismissed() {
            Role::Dismissed
        } else if !membership.voters.contains(&group.id)
            || self.restart.has_stopped()
            || group.log().applied < membership.version
            || !group.has_caught_up()
        {
            Role::Recovering
        } else if group.is_leader() {
            Role::Leader
        } else {
            Role::Follower
        }
    }

    pub fn voters(&self) -> Vec<NodeId> {
        self.group.membership().electors().map(ReplicaId::node).collect()
    }

    pub fn vacant(&self) -> Vec<NodeId> {
        let membership = self.group.membership();
        let is_vacant = |&id: &ReplicaId| {
            id == ReplicaId::absent(id.node()) || !membership.roll.nodes.contains(&id.node())
        };
        membership.electors().filter(is_vacant).map(ReplicaId::node).collect()
    }

    /// See [`Status::struck`](unzoned_wire::Status::struck).
    pub fn struck(&self) -> Vec<NodeId> {
        let roll = &self.group.log().newest_membership().roll;
        self.voters().into_iter().filter(|node| !roll.nodes.contains(node)).collect()
    }

    /// See [`Status::unfilled`](unzoned_wire::Status::unfilled).
    pub fn unfilled(&self) -> Vec<(NodeId, u64)> {
        let membership = self.group.membership();
        let is_unfilled =
            |&node: &NodeId| membership.electors().all(|id| id.node() != node || id.is_absent());
        let nodes = membership.electors().map(ReplicaId::node).filter(is_unfilled);
        nodes.map(|node| (node, membership.roll.edition)).collect()
    }

    /// Only a leader in office knows that its membership has committed: a muster's is in no log. On this word etcd lets
    /// go of those who have left, so it is withheld while one of them may yet be needed.
    ///
    /// It also waits until a majority knows of the commit. Before that, nobody could stand in for this leader.
    pub fn committed_roll(&self) -> Option<Roll> {
        let (group, membership) = (&self.group, self.group.membership());
        let knows = |id| {
            id == group.id || group.progress(id).is_some_and(|it| it.committed >= membership.version.index)
        };
        let is_settled = !membership.has_leaver() && membership.is_quorum(knows);
        (group.is_in_office() && is_settled).then(|| membership.roll.clone())
    }

    pub fn petition(&self) -> Option<Petition> {
        self.restart.caller().petition()
    }

    /// A leader that is not in office reports no roll, and its followers may be waiting for an edition that etcd has lost.
    pub fn objection(&self, wish: &Wish) -> Option<Objection> {
        let (group, roll) = (&self.group, &self.group.membership().roll);
        if group.is_leader() && !group.is_in_office() && !roll.heeds(wish) {
            return Some(Objection { against: wish.roll.edition, logged: roll.clone() });
        }
        self.restart.caller().objection.clone()
    }

    pub fn vouches_for_etcd(&self) -> bool {
        self.group.vigil.is_unbroken()
    }

    pub fn lineage(&self) -> u64 {
        self.group.lineage
    }

    pub fn identity(&self) -> u64 {
        self.group.id.0
    }

    pub fn founded_in(&self) -> u64 {
        self.group.membership().founded_in
    }

    pub fn has_data(&self) -> bool {
        self.group.has_data()
    }

    /// It names the edition because the cell may dismiss this replica under a later one, and its data is then erased.
    pub fn new_holder(&self, wish: &Wish) -> Option<u64> {
        let node = self.group.id.node();
        let is_new = wish.roll.nodes.contains(&node) && !wish.holders.contains(&node);
        (is_new && self.has_data() && !self.restart.is_dismissed() && !self.restart.has_stopped())
            .then_some(wish.roll.edition)
    }

    pub fn trouble(&self) -> Option<String> {
        // A figure that changed all the time would be logged all the time.
        let lack = |bytes: u64| match bytes {
            ..=1 => "its disk is nearly full, so it takes no more of the log: make room on it".into(),
            _ => format!(
                "its disk is too nearly full for the snapshot that it needs: free up to {} MiB more, or start the node on a larger, empty disk",
                bytes.div_ceil(1 << 20).next_power_of_two()
            ),
        };
        self.restart.trouble().or_else(|| self.lacks_bytes().map(lack))
    }

    /// Whether nothing would be lost with this replica's data, or an operator has given it up.
    pub fn may_be_erased(&self) -> bool {
        self.last_index() == 0 || self.restart.is_to_be_erased()
    }

    /// Why this replica stays though its cell has been retired, if it does.
    pub fn last_copy(&self) -> Option<String> {
        let index = self.group.stranded_by()?.at.index;
        Some(format!(
            "its log and that of the retired cell differ at entry {index}. It may have the last copy of committed tasks, \
             so it is kept: see \"Logs that have forked\" in docs/operate/recovery.md"
        ))
    }

    pub fn looks(&self, setting: &Setting) -> Looks {
        let (group, log) = (&self.group, self.group.log());
        let mut seats: Vec<NodeId> = [group.membership(), log.newest_membership()]
            .iter()
            .flat_map(|it| &it.voters)
            .map(|id| id.node())
            .collect();
        seats.sort();
        seats.dedup();
        Looks {
            leader: self.leader_heard(setting),
            term: log.state.term,
            last: log.last(),
            end: log.firm_end(),
            filled_to: self.filled_to(),
            seats,
        }
    }

    /// See [`Looks::filled_to`].
    pub fn filled_to(&self) -> Position {
        self.group.log().state.filled_to
    }

    /// Where the log ended when this era did. Only for a held cell.
    pub fn end_of(&self, era: Era) -> Position {
        self.group.log().end_of(era)
    }

    /// Whether its era began with `accept-loss`.
    pub fn is_accepted_loss(&self) -> bool {
        self.group.membership().origin.is_accepted_loss()
    }
}
