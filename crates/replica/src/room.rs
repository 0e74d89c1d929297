//! What a replica does for want of room on its own disk, and what its cell does for want of it on any.

use super::Replication;
use super::membership::ReplicaId;
use super::setting::Setting;
use crate::{Fullness, Headroom};

impl Replication {
    pub fn set_headroom(&mut self, headroom: Headroom) {
        self.headroom = headroom;
    }

    pub fn headroom(&self) -> &Headroom {
        &self.headroom
    }

    /// See [`Status::lacks_bytes`](unzoned_wire::Status::lacks_bytes).
    pub fn lacks_bytes(&self) -> Option<u64> {
        let refused = self.refused.filter(|_| self.group.leader().is_some() && !self.group.is_leader());
        refused
            .and_then(|bytes| self.shortfall(bytes))
            .or((self.headroom.fullness == Fullness::Exhausted).then_some(1))
    }

    pub fn pulled_bytes(&self) -> u64 {
        self.download.pulled_bytes()
    }

    /// What has yet to come of a snapshot.
    pub fn awaited_bytes(&self) -> u64 {
        self.download.awaited_bytes()
    }

    /// Whether it has room to begin a snapshot of this size, and a little more, since the cell goes on meanwhile.
    pub(super) fn takes_snapshot(&mut self, bytes: u64) -> bool {
        self.takes(bytes + bytes / 8)
    }

    /// A voter's cell may need it, so only a replica that is being built turns entries down while the disk has any room.
    pub(super) fn takes_entries(&mut self) -> bool {
        let is_being_built = self.is_newcomer
            && !self.group.has_caught_up()
            && !self.group.membership().voters.contains(&self.group.id);
        self.takes(if is_being_built { 1 } else { 0 })
    }

    /// Gives up a snapshot whose rest no longer fits.
    pub(super) fn review_download(&mut self) {
        if self.download.is_pulling() && !self.takes(self.download.awaited_bytes().max(1)) {
            self.download.abandon();
        }
    }

    fn takes(&mut self, bytes: u64) -> bool {
        self.refused = self.shortfall(bytes).map(|_| bytes);
        self.refused.is_none()
    }

    fn shortfall(&self, bytes: u64) -> Option<u64> {
        let Headroom { for_new_replica_bytes, for_replacement_bytes, .. } = self.headroom;
        let is_new = self.is_newcomer && !self.group.has_caught_up();
        let room = if is_new { for_new_replica_bytes } else { for_replacement_bytes };
        (bytes > room).then(|| bytes - room)
    }

    /// What it tells its leader.
    pub(super) fn own_fullness(&self) -> Fullness {
        if self.lacks_bytes().is_some() { Fullness::Exhausted } else { self.headroom.fullness }
    }

    /// For a leader: that of the fullest disk that the cell needs.
    ///
    /// It needs a majority. It also keeps every voter that it can: one that was left behind for its data would have no room for a
    /// snapshot either. But it does not wait for one that is silent, is to be replaced, or is full for a reason of its machine's.
    pub fn cells_fullness(&self, setting: &Setting) -> Fullness {
        let (group, own) = (&self.group, self.headroom.fullness);
        if !self.steward.knows_of_full_disk() {
            return own;
        }
        let condition = |id: ReplicaId| self.steward.condition_if_there(setting, group, id);
        let is_kept = |id: ReplicaId| setting.wish.seats.contains(&id.node());
        let kept = group.membership().electors().filter(|&id| is_kept(id)).filter_map(condition);
        let kept = kept.filter(|it| !it.is_crowded_out && it.fullness < Fullness::Exhausted);
        let has_quorum_at = |&most: &Fullness| {
            let fits = |id| id == group.id || condition(id).is_some_and(|it| it.fullness <= most);
            group.membership().is_quorum(fits)
        };
        let of_quorum =
            [Fullness::Tight, Fullness::Full, Fullness::InReserve].into_iter().find(has_quorum_at);
        kept.map(|it| it.fullness).fold(own.max(of_quorum.unwrap_or(Fullness::Closed)), Fullness::max)
    }
}
