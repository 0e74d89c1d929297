//! What a leader does for replicas that are behind: it serves their snapshots, and keeps the log that they will need.

use std::time::Duration;

use unzoned_base::Key;

use super::group::Group;
use super::membership::ReplicaId;
use super::message::Message;
use super::position::Position;
use super::retention::{Retention, usual_bytes};
use super::setting::Setting;
use super::snapshot::Uploads;
use super::steward::GONE_AFTER;
use crate::disk::{Checkpoint, DiskRequest, Garbage, Stored};
use crate::{Config, NodeId, Time};

/// In election timeouts: a snapshot that has not been pulled for so long is offered again.
const UPLOAD_PATIENCE: u32 = 4;
/// An urgent chunk of a snapshot is this many times the usual, since each costs a round trip.
const URGENT_CHUNK: usize = 4;
/// However small the limits, a log may take this much. It holds what is left of 65,000 spilled entries.
const LEAST_MEMORY_BYTES: usize = 8 << 20;

#[derive(Debug, Default)]
pub(super) struct Supply {
    uploads: Uploads,
    retention: Retention,
    /// What this replica has proposed in the last second, and in this one.
    logged_bytes: [u64; 2],
    second_ends_at: Time,
}

impl Supply {
    pub fn note_logged(&mut self, bytes: usize) {
        self.logged_bytes[1] += bytes as u64;
    }

    /// Whether the log grows at over half the usual rate of snapshots.
    fn is_urgent(&self, config: &Config) -> bool {
        config.snapshots_keep_pace && self.logged_bytes.iter().any(|&it| it > config.snapshot_bytes_per_s / 2)
    }

    pub fn note_offer(&mut self, now: Time, to: NodeId) {
        self.uploads.note_offer(now, to);
    }

    pub fn has_sent(&self, to: NodeId, ticket: u64) -> bool {
        self.uploads.has_sent(to, ticket)
    }

    /// Of the checkpoint at `index`.
    pub fn piece_of_books(
        &mut self,
        setting: &Setting,
        group: &Group,
        (to, ticket): (NodeId, u64),
        index: u64,
        offset: usize,
    ) -> Option<Message> {
        let books = self.uploads.books_for(setting.now, to, index, group.log().checkpoint.as_ref());
        let books = books.filter(|books| offset <= books.len())?;
        let end = books.len().min(offset + setting.config.snapshot_chunk_bytes.max(1));
        if offset == 0 {
            self.retention.note_first_pull(setting.config, to);
        }
        self.uploads.note_sent(to, ticket);
        self.retention.note_chunk(to, end - offset);
        let (piece, is_urgent) = (books.slice(offset..end), self.is_urgent(setting.config));
        Some(Message::Books { ticket, piece, is_last: end == books.len(), is_urgent })
    }

    pub fn handle_pull(
        &mut self,
        setting: &Setting,
        from: NodeId,
        ticket: u64,
        after: Option<Key>,
    ) -> Option<DiskRequest> {
        let times = if self.is_urgent(setting.config) { URGENT_CHUNK } else { 1 };
        let max_bytes = times * setting.config.snapshot_chunk_bytes;
        self.uploads.handle_pull(setting.now, from, ticket).then_some(DiskRequest::Scan {
            ticket,
            after,
            max_bytes,
        })
    }

    pub fn handle_staging(&mut self, now: Time, from: NodeId) {
        self.uploads.note_activity(now, from);
    }

    pub fn handle_scanned(
        &mut self,
        config: &Config,
        ticket: u64,
        objects: Vec<(Key, Stored)>,
        reflects: Position,
    ) -> Option<(NodeId, Message)> {
        let node = self.uploads.handle_scanned(ticket)?;
        self.uploads.note_sent(node, ticket);
        let sizes = objects.iter().map(|(key, stored)| key.as_str().len() + stored.bytes.len());
        self.retention.note_chunk(node, sizes.sum());
        Some((node, Message::Chunk { ticket, objects, reflects, is_urgent: self.is_urgent(config) }))
    }

    pub fn sweep(&mut self, setting: &Setting) {
        if setting.now >= self.second_ends_at {
            self.second_ends_at = setting.now + Duration::from_secs(1);
            self.logged_bytes = [self.logged_bytes[1], 0];
        }
        self.uploads.sweep(setting.now, GONE_AFTER * setting.config.election_timeout);
    }

    pub fn is_uploading(&self, &Setting { now, config, .. }: &Setting, group: &Group) -> bool {
        let is_pulling = |id: ReplicaId| {
            group.progress(id).is_some_and(|it| it.snapshot.is_some())
                && self.uploads.has_taken_up_offer(id.node())
                && self.uploads.idle_for(now, id.node()) <= UPLOAD_PATIENCE * config.election_timeout
        };
        group.membership().members().any(is_pulling)
    }

    /// Drops the log behind a new checkpoint, except for what a backup's `bookmark` and replicas that are catching up still need.
    /// If the disk `is_tight`, only what fits in memory is kept for them.
    pub fn truncate(
        &mut self,
        setting: &Setting,
        group: &mut Group,
        checkpoint: Checkpoint,
        bookmark: Option<u64>,
        is_tight: bool,
    ) -> [DiskRequest; 2] {
        let (config, through) = (setting.config, checkpoint.index);
        self.keep_offered_books(group);
        let (behind, reached): (Vec<_>, Vec<_>) = self.lagging(setting, group, through).unzip();
        let unneeded = reached.into_iter().chain(bookmark).fold(through, u64::min);
        let (log, mut dropped) = (group.log_mut(), Vec::new());
        log.checkpoint = Some(checkpoint);
        let forced = log.truncate(through, self.retention.allowance_bytes(config, &behind), &mut dropped);
        log.truncate(unneeded, config.retained_log_bytes, &mut dropped);
        // A backup reads only from memory.
        let (read, kept_bytes) = (bookmark.map_or(through, |it| it.min(through)), log.bytes());
        if is_tight {
            log.forget_spilled();
            // Checkpoints come early, which leaves their share of the memory.
            log.truncate(read, config.retained_log_bytes + 2 * config.checkpoint_bytes, &mut dropped);
        }
        let forced = forced + kept_bytes - log.bytes();
        log.spill(read, config.retained_log_bytes, &mut dropped);
        log.spill(through, usual_bytes(config), &mut dropped);
        // Small entries take nearly as much once they are spilled. Without more room, each snapshot would be in vain.
        let room = usual_bytes(config).max(LEAST_MEMORY_BYTES) + self.retention.extra_bytes();
        let crowded_out = log.fit_in_memory(through, room, &mut dropped);
        self.retention.note_dropped(forced + crowded_out);
        // What nobody is known to need is retained only in memory. On disk it would make a start slower.
        let before = log.release_disk(if is_tight { through } else { unneeded.max(log.base().index) });
        [DiskRequest::Truncate { before }, DiskRequest::Free(Garbage::new(dropped))]
    }

    /// The first pull may still be on its way when the checkpoint that was offered is replaced.
    fn keep_offered_books(&mut self, group: &Group) {
        let Some(checkpoint) = &group.log().checkpoint else { return };
        for id in group.membership().members() {
            if group.progress(id).is_some_and(|it| it.snapshot == Some(checkpoint.index)) {
                self.uploads.keep_books(id.node(), checkpoint);
            }
        }
    }

    /// The members that need entries up to `index` and are worth waiting for, with how far each has come.
    fn lagging(&self, setting: &Setting, group: &Group, index: u64) -> impl Iterator<Item = (NodeId, u64)> {
        group.membership().members().filter_map(move |id| {
            // A moment's silence should not waste a whole snapshot.
            let patience = if self.retention.is_catching_up(id.node()) { GONE_AFTER } else { 1 };
            let is_heard = group.silent_for(setting.now, id) <= patience * setting.config.election_timeout;
            let progress = group.progress(id).filter(|_| is_heard)?;
            let reached = progress.snapshot.unwrap_or(progress.matched);
            (reached < index).then_some((id.node(), reached))
        })
    }

    pub fn retry_snapshots(&mut self, &Setting { now, config, .. }: &Setting, group: &mut Group) {
        let membership = group.membership();
        for id in membership.members().collect::<Vec<_>>() {
            let Some(index) = group.progress(id).and_then(|progress| progress.snapshot) else {
                continue;
            };
            let log = group.log();
            let is_in_vain = index < log.base().index;
            if self.uploads.idle_for(now, id.node()) > UPLOAD_PATIENCE * config.election_timeout
                || is_in_vain && self.retention.cut_short(config, id.node(), log.bytes())
            {
                group.snapshot_failed(id);
            }
        }
    }
}

#[cfg(test)]
mod tests;
