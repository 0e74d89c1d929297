//! A node's disk. It takes every liberty that `unzoned_cell::disk` allows, and no other.
//!
//! A request is served in steps at random instants, and answered later still, so a crash can fall between
//! any two steps, and loads and scans can see a checkpoint half written.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use unzoned_api::Key;
use unzoned_cell::CellId;
use unzoned_cell::disk::{
    Append, Changes, Checkpoint, Damaged, Delta, DiskReply, DiskRequest, Entry, Patched, Recovered, Stored,
};
use unzoned_control::ClusterMap;

use crate::dice::Dice;
use crate::env::Micros;
use crate::strains::Hang;

/// All that a node keeps in its data folder.
#[derive(Default)]
pub struct Disk {
    pub map: Option<Arc<ClusterMap>>,
    pub volumes: BTreeMap<CellId, Volume>,
    /// By cell and name. Nothing changes or deletes one.
    pub preserved: BTreeMap<(CellId, String), Arc<Volume>>,
}

/// The keys that checkpoints have written, for a backup's job. The volume lets go of it when its objects are replaced.
pub type Noted = Arc<std::sync::Mutex<BTreeMap<Key, u64>>>;

/// One cell's part of a disk.
#[derive(Default)]
pub struct Volume {
    /// The most entries that one write to the log has had.
    pub longest_append: usize,
    /// No object reflects the log past this entry.
    pub last_checkpoint_begun: u64,
    pub noted: Vec<Noted>,
    log: Log,
    checkpoint: Option<Checkpoint>,
    objects: BTreeMap<Key, Stored>,
    staged: BTreeMap<Key, Stored>,
    /// Writes to the log that are not synced yet, in order.
    unsynced: VecDeque<LogWrite>,
    /// What the checkpoint under way has overwritten, and a crash may bring back.
    overwritten: Vec<(Key, Option<Stored>)>,
    storing: bool,
    /// Objects as the real store would have them: an old version and one delta.
    patched: BTreeMap<Key, (Bytes, Patched)>,
}

#[derive(Clone, Default)]
struct Log {
    entries: Vec<Entry>,
    state: Option<Bytes>,
}

enum LogWrite {
    Append(Append),
    Truncate { before: u64 },
}

impl LogWrite {
    fn append(&self) -> Option<&Append> {
        if let LogWrite::Append(append) = self { Some(append) } else { None }
    }
}

fn size_of(objects: &BTreeMap<Key, Stored>) -> u64 {
    objects.iter().map(|(key, it)| (key.as_str().len() + it.bytes.len()) as u64).sum()
}

fn only_lengthens(last: &Append, next: &Append) -> bool {
    let ends = last.entries.last().zip(next.entries.first());
    [last, next].iter().all(|it| !it.reset && it.state.is_none())
        && ends.is_some_and(|(last, next)| last.index + 1 == next.index)
}

/// A request that is being served.
pub struct Job {
    /// The run of the replica that asked.
    pub run: u64,
    /// `None` is a sync of the log.
    request: Option<DiskRequest>,
    /// How many of a checkpoint's objects are merged.
    merged: usize,
}

impl Job {
    pub fn part(&self) -> Hang {
        match self.request {
            None => Hang::Log,
            Some(
                DiskRequest::Load { .. }
                | DiskRequest::ReadLog { .. }
                | DiskRequest::Warm { .. }
                | DiskRequest::Scan { .. }
                | DiskRequest::List { .. },
            ) => Hang::Reads,
            Some(_) => Hang::Store,
        }
    }
}

pub enum Progress {
    Unfinished(Job),
    Done(DiskReply),
}

/// How long a disk's steps take.
#[derive(Clone, Copy, Debug)]
pub struct Latency(pub Micros);

impl Latency {
    pub(crate) fn draw(self, dice: &mut Dice) -> Micros {
        let hiccup = if dice.chance(0.01) { 10 } else { 1 };
        dice.within(1..=self.0 * hiccup)
    }
}

impl Disk {
    /// What would be found if the power failed now.
    pub fn after_crash(&self, dice: &mut Dice) -> Disk {
        let volumes = self.volumes.iter().map(|(&cell, volume)| (cell, volume.after_crash(dice))).collect();
        Disk { map: self.map.clone(), volumes, preserved: self.preserved.clone() }
    }

    pub fn used_bytes(&self) -> u64 {
        self.volumes.values().map(|it| it.log_bytes() + it.stored_bytes() + size_of(&it.staged)).sum()
    }

    pub fn step(&mut self, dice: &mut Dice, cell: CellId, job: Job) -> Result<Progress, Damaged> {
        let volume = self.volumes.entry(cell).or_default();
        if let Some(DiskRequest::Preserve { name }) = &job.request {
            assert!(volume.unsynced.is_empty(), "a replica writes to its log while that is copied");
            self.preserved.entry((cell, name.clone())).or_insert_with(|| Arc::new(volume.synced()));
        }
        volume.step(dice, job)
    }

    /// The end of the log file is unreadable, while the store is as it was.
    pub fn shorten_logs(&mut self, dice: &mut Dice, earlier: Option<&Disk>) {
        for (cell, volume) in &mut self.volumes {
            let entries = volume.log.entries.len();
            match earlier.and_then(|disk| disk.volumes.get(cell)) {
                Some(earlier) => volume.log = earlier.log.clone(),
                None => volume.log.entries.truncate(entries.saturating_sub(dice.scale(1..=200) as usize)),
            }
        }
    }
}

impl Volume {
    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.objects.keys()
    }

    pub fn log_bytes(&self) -> u64 {
        self.log.entries.iter().map(|it| it.data.len() as u64).sum()
    }

    /// Its objects and its checkpoint.
    pub fn stored_bytes(&self) -> u64 {
        size_of(&self.objects) + self.checkpoint.as_ref().map_or(0, |it| it.books.len() as u64)
    }

    /// How many objects of a snapshot wait to be installed.
    pub fn staged_objects(&self) -> usize {
        self.staged.len()
    }

    /// Those that are synced.
    pub fn entries(&self) -> &[Entry] {
        &self.log.entries
    }

    pub fn is_blank(&self) -> bool {
        self.entries().is_empty() && self.checkpoint.as_ref().is_none_or(|it| it.index == 0)
    }

    /// Whether it has a snapshot, and still the log from before it.
    pub fn has_replaced_log(&self) -> bool {
        self.checkpoint.as_ref().is_some_and(|checkpoint| {
            let is_last_applied = |it: &Entry| (it.term, it.index) == (checkpoint.term, checkpoint.index);
            self.entries().first().is_some_and(|it| it.index <= checkpoint.index)
                && !self.entries().iter().any(is_last_applied)
        })
    }

    /// The saved state begins with the term.
    pub fn set_term(&mut self, term: u64) {
        let state = self.log.state.as_mut().expect("it has been saved");
        let (_, rest) = postcard::take_from_bytes::<u64>(state).expect("it has a term");
        *state = [&postcard::to_stdvec(&term).expect("it is a number"), rest].concat().into();
    }

    pub fn recovered(&self, lineage: u64) -> Recovered {
        let Log { entries, state } = self.log.clone();
        Recovered { lineage, checkpoint: self.checkpoint.clone(), state, entries }
    }

    /// Ends what a stopped replica has left under way, as the real store does before the next one starts. That store
    /// finishes a checkpoint too. Here it stays half merged, as after a crash.
    pub fn vacate(&mut self) {
        self.unsynced.drain(..).for_each(|write| self.log.write(&write));
        self.overwritten.clear();
        self.storing = false;
    }

    /// Takes a request. Returns the job that will answer it, if it has an answer.
    pub fn submit(&mut self, run: u64, request: DiskRequest) -> Option<Job> {
        let request = match request {
            DiskRequest::Truncate { before } => {
                self.unsynced.push_back(LogWrite::Truncate { before });
                return None;
            }
            DiskRequest::Free(_) => return None,
            DiskRequest::Append(append) => {
                let outstanding = self.unsynced.iter().rev().find_map(LogWrite::append);
                let follows = outstanding.is_none_or(|last| only_lengthens(last, &append));
                assert!(follows, "a replica has two appends outstanding that do more than lengthen its log");
                self.longest_append = self.longest_append.max(append.entries.len());
                self.unsynced.push_back(LogWrite::Append(append));
                None
            }
            DiskRequest::Load { .. }
            | DiskRequest::ReadLog { .. }
            | DiskRequest::Warm { .. }
            | DiskRequest::Scan { .. }
            | DiskRequest::List { .. } => Some(request),
            DiskRequest::Checkpoint(_)
            | DiskRequest::Stage { .. }
            | DiskRequest::Install(_)
            | DiskRequest::Preserve { .. } => {
                assert!(!self.storing, "a replica has two writes to its store outstanding");
                self.storing = true;
                Some(request)
            }
        };
        Some(Job { run, request, merged: 0 })
    }

    fn step(&mut self, dice: &mut Dice, job: Job) -> Result<Progress, Damaged> {
        let Some(request) = job.request else {
            self.sync_log();
            return Ok(Progress::Done(DiskReply::Appended));
        };
        let reply = match request {
            DiskRequest::Load { ticket, key } => {
                DiskReply::Loaded { ticket, stored: self.objects.get(&key).cloned(), key }
            }
            DiskRequest::ReadLog { indexes, max_bytes } => {
                let (rest, mut bytes) = (self.entries().iter().skip_while(|it| it.index != indexes.start), 0);
                let entries = rest.take_while(|entry| {
                    let fits = bytes <= max_bytes;
                    bytes += entry.data.len();
                    fits && entry.index < indexes.end
                });
                DiskReply::LogRead { first: indexes.start, entries: entries.cloned().collect() }
            }
            DiskRequest::Warm { keys, .. } => DiskReply::Warmed(
                keys.into_iter().map(|key| (key.clone(), self.objects.get(&key).cloned())).collect(),
            ),
            DiskRequest::Scan { ticket, after, max_bytes } => {
                DiskReply::Scanned { ticket, objects: self.scan(after, max_bytes) }
            }
            DiskRequest::List { ticket, mut slots, enough } => {
                let mut found: Vec<_> =
                    self.objects.keys().map(|key| key.slot().0).filter(|slot| slots.contains(slot)).collect();
                found.sort_unstable();
                slots.end = found.get(enough).map_or(slots.end, |last| last + 1);
                let listed = self.objects.keys().filter(|key| slots.contains(&key.slot().0));
                let mut keys = Vec::from_iter(listed.cloned());
                keys.sort_by_key(Key::slot);
                DiskReply::Listed { ticket, slots, keys }
            }
            DiskRequest::Checkpoint(work) => {
                self.last_checkpoint_begun = self.last_checkpoint_begun.max(work.index());
                self.noted.retain(|it| Arc::strong_count(it) > 1);
                for noted in self.noted.iter().filter(|_| job.merged == 0) {
                    noted
                        .lock()
                        .unwrap()
                        .extend(work.last_changes().map(|(key, index)| (key.clone(), index)));
                }
                let left = work.keys().count() - job.merged;
                if left > 0 {
                    let batch = 1 + dice.below(left);
                    for key in work.keys().skip(job.merged).take(batch) {
                        let changes = work.changes(key);
                        let old = self.objects.get(key).cloned();
                        let new = changes.merge(old.clone().filter(|_| changes.needs_base()))?;
                        self.check_composition(key, &changes, old.as_ref(), new.as_ref())?;
                        self.put(key, new);
                        self.overwritten.push((key.clone(), old));
                    }
                    let request = Some(DiskRequest::Checkpoint(work));
                    return Ok(Progress::Unfinished(Job { request, merged: job.merged + batch, ..job }));
                }
                let checkpoint = work.checkpoint();
                (self.checkpoint, self.storing) = (Some(checkpoint.clone()), false);
                self.overwritten.clear();
                DiskReply::Checkpointed(checkpoint)
            }
            DiskRequest::Stage { first, objects } => {
                if first {
                    self.staged.clear();
                }
                self.staged.extend(objects);
                self.storing = false;
                DiskReply::Staged
            }
            DiskRequest::Install(checkpoint) => {
                self.last_checkpoint_begun = checkpoint.index;
                self.objects = std::mem::take(&mut self.staged);
                self.noted.clear();
                (self.checkpoint, self.storing) = (Some(checkpoint), false);
                DiskReply::Installed
            }
            DiskRequest::Preserve { .. } => {
                self.storing = false;
                DiskReply::Preserved
            }
            DiskRequest::Append(_) | DiskRequest::Truncate { .. } | DiskRequest::Free(_) => {
                unreachable!("these are no work for the store")
            }
        };
        Ok(Progress::Done(reply))
    }

    /// Joining the changes to a stored delta must give the same object as applying them.
    fn check_composition(
        &mut self,
        key: &Key,
        changes: &Changes,
        old: Option<&Stored>,
        new: Option<&Stored>,
    ) -> Result<(), Damaged> {
        let Some(Stored { stamp, bytes }) = old else { return Ok(()) };
        let is_current = |(base, it): &(Bytes, Patched)| {
            it.stamp == *stamp && it.delta.apply(base).is_ok_and(|it| it == *bytes)
        };
        let whole = || (bytes.clone(), Patched { stamp: *stamp, delta: Delta::between(bytes, bytes) });
        let (base, patched) = self.patched.remove(key).filter(is_current).unwrap_or_else(whole);
        if let Some(patched) = changes.merge_patched(&patched)? {
            let composed = Stored { stamp: patched.stamp, bytes: patched.delta.apply(&base)?.into() };
            assert!(Some(&composed) == new, "the composed delta of {key} builds another object");
            self.patched.insert(key.clone(), (base, patched));
        }
        Ok(())
    }

    fn sync_log(&mut self) {
        while let Some(write) = self.unsynced.pop_front() {
            self.log.write(&write);
            if matches!(write, LogWrite::Append(_)) {
                break;
            }
        }
    }

    pub fn contents(&self) -> (Option<Checkpoint>, BTreeMap<Key, Stored>) {
        (self.checkpoint.clone(), self.objects.clone())
    }

    fn scan(&self, after: Option<Key>, max_bytes: usize) -> Vec<(Key, Stored)> {
        let (mut objects, mut bytes) = (Vec::new(), 0);
        for (key, stored) in
            self.objects.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded))
        {
            objects.push((key.clone(), stored.clone()));
            bytes += key.as_str().len() + stored.bytes.len();
            if bytes > max_bytes {
                break;
            }
        }
        objects
    }

    fn put(&mut self, key: &Key, stored: Option<Stored>) {
        match stored {
            Some(stored) => self.objects.insert(key.clone(), stored),
            None => self.objects.remove(key),
        };
    }

    /// Without what is staged, or on its way to the log.
    fn synced(&self) -> Volume {
        let (log, checkpoint, objects) = (self.log.clone(), self.checkpoint.clone(), self.objects.clone());
        Volume { log, checkpoint, objects, ..Volume::default() }
    }

    fn after_crash(&self, dice: &mut Dice) -> Volume {
        let mut found = Volume { staged: self.staged.clone(), ..self.synced() };
        for write in self.unsynced.iter().take(dice.below(self.unsynced.len() + 1)) {
            found.log.write(write);
        }
        for (key, old) in self.overwritten.iter().filter(|_| dice.chance(0.5)) {
            found.put(key, old.clone());
        }
        found
    }
}

impl Log {
    fn write(&mut self, write: &LogWrite) {
        let position = |entries: &[Entry], index| entries.partition_point(|entry| entry.index < index);
        match write {
            LogWrite::Truncate { before } => drop(self.entries.drain(..position(&self.entries, *before))),
            LogWrite::Append(append) => {
                if append.reset {
                    self.entries.clear();
                }
                if let Some(first) = append.entries.first() {
                    self.entries.truncate(position(&self.entries, first.index));
                }
                for entry in &append.entries {
                    let last = self.entries.last().map(|last| last.index);
                    let follows = last.is_none_or(|last| last + 1 == entry.index);
                    assert!(follows, "entry {} was appended after {last:?}", entry.index);
                    self.entries.push(entry.clone());
                }
                self.state = append.state.clone().or(self.state.take());
            }
        }
    }
}
