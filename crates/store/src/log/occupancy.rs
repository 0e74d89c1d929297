//! How much of each of the log's files is still needed, and so which files are worth emptying.
//!
//! The engine deletes only its oldest files, after copying out what is live in them. Left to itself it copies whatever has
//! stayed for long, even the gigabytes that are kept for a laggard. That is slower than the log grows, and frees nothing.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Range, RangeInclusive};

use unzoned_wire::CellId;

/// Files are emptied only if that frees this many times what it copies.
const GAIN: u64 = 2;
/// No file goes until a copy has ended, so one is about this many files' worth at most.
const FILES_PER_COPY: u64 = 4;

pub(super) struct Occupancy {
    /// The size at which the engine begins a new file.
    file_bytes: u64,
    /// By number, the entries that each was given.
    files: BTreeMap<u64, u64>,
    cells: BTreeMap<CellId, VecDeque<Stretch>>,
    /// What is live of the files up to this one has been copied out.
    emptied: u64,
    /// The oldest file at the start.
    first_found: u64,
    /// Since the copies were last compacted, with what that kept.
    copied_bytes: u64,
}

/// One cell's entries in one file.
struct Stretch {
    file: u64,
    indexes: Range<u64>,
    bytes: u64,
}

impl Occupancy {
    pub(super) fn new(file_bytes: u64, files: RangeInclusive<u64>, copied_bytes: u64) -> Occupancy {
        let (emptied, files) = (files.start() - 1, files.map(|file| (file, 0)).collect());
        Occupancy {
            file_bytes,
            files,
            cells: BTreeMap::new(),
            emptied,
            first_found: emptied + 1,
            copied_bytes,
        }
    }

    /// The engine does not say where these are. They count as in the oldest file, so none is copied unless all may be.
    pub(super) fn note_found(&mut self, cell: CellId, indexes: Range<u64>, bytes: u64) {
        self.cells.entry(cell).or_default().push_back(Stretch { file: self.first_found, indexes, bytes });
    }

    /// A write to this file is complete.
    pub(super) fn note_file(&mut self, file: u64) {
        self.files.entry(file).or_default();
    }

    pub(super) fn note_entries(&mut self, cell: CellId, file: u64, indexes: Range<u64>, bytes: u64) {
        *self.files.entry(file).or_default() += bytes;
        let stretches = self.cells.entry(cell).or_default();
        while stretches.pop_back_if(|it| it.indexes.start >= indexes.start).is_some() {}
        match stretches.back_mut().filter(|it| it.file == file) {
            Some(last) => (last.indexes.end, last.bytes) = (indexes.end, last.bytes + bytes),
            None => stretches.push_back(Stretch { file, indexes, bytes }),
        }
    }

    /// The cell's log now begins with this entry, or has none.
    pub(super) fn note_first(&mut self, cell: CellId, first: Option<u64>) {
        let Some((first, stretches)) = first.zip(self.cells.get_mut(&cell)) else {
            return drop(self.cells.remove(&cell));
        };
        while stretches.pop_front_if(|it| it.indexes.end <= first).is_some() {}
        if let Some(Stretch { indexes, bytes, .. }) =
            stretches.front_mut().filter(|it| it.indexes.start < first)
        {
            *bytes = *bytes / (indexes.end - indexes.start) * (indexes.end - first);
            indexes.start = first;
        }
    }

    /// About what all the files take.
    pub(super) fn bytes(&self) -> u64 {
        self.files.values().map(|&bytes| bytes.max(self.file_bytes)).sum::<u64>() + self.copied_bytes
    }

    /// The last file that a complete write has gone to.
    pub(super) fn newest(&self) -> u64 {
        *self.files.last_key_value().expect("the newest is never deleted").0
    }

    /// The last of the files to empty, if the log is over `limit_bytes`. Nothing is copied out of that much of its end, since a
    /// checkpoint will soon let that go. The copies that are live take `most_copied_bytes` at most, and a log that is longer than
    /// that is not begun on.
    pub(super) fn due(&self, limit_bytes: u64, most_copied_bytes: u64) -> Option<u64> {
        let mut left = self.bytes() - self.copied_bytes;
        if left <= limit_bytes {
            return None;
        }
        let (mut live, mut end) = (BTreeMap::<u64, u64>::new(), self.newest());
        for stretches in self.cells.values() {
            let mut uncopied = stretches.iter().filter(|it| it.file > self.emptied);
            if stretches.iter().map(|it| it.bytes).sum::<u64>() > most_copied_bytes {
                end = uncopied.next().map_or(end, |it| it.file.min(end));
            } else {
                uncopied.for_each(|it| *live.entry(it.file).or_default() += it.bytes);
            }
        }
        let room = most_copied_bytes.saturating_sub(self.live_through(self.emptied));
        // The last two are since the file that is due, so that each further stretch pays for itself.
        let (mut due, mut total, mut freed, mut copied) = (None, 0, 0, 0);
        for (&file, &bytes) in self.files.range(..end) {
            let live = live.get(&file).copied().unwrap_or(0);
            let is_enough = due.is_some() && total >= FILES_PER_COPY * self.file_bytes;
            if live > 0 && (left <= limit_bytes || total + live > room || is_enough) {
                break;
            }
            let bytes = bytes.max(self.file_bytes);
            (left, total, freed, copied) = (left - bytes, total + live, freed + bytes, copied + live);
            if freed >= GAIN * copied {
                (due, freed, copied) = (Some(file), 0, 0);
            }
        }
        due
    }

    /// The files up to `emptied` have had their entries copied, and those before `first` are gone.
    pub(super) fn note_purged(&mut self, emptied: u64, first: u64) {
        let before = self.live_through(self.emptied);
        self.emptied = self.emptied.max(emptied);
        self.copied_bytes += self.live_through(self.emptied) - before;
        self.files = self.files.split_off(&first.min(self.newest()));
    }

    /// What a compaction of the copies would keep, if most of them are garbage. The engine has `found_bytes` in their files,
    /// with what is no entry.
    pub(super) fn compaction_due(&self, found_bytes: u64) -> Option<u64> {
        // What was found at the start may be among them.
        let live = self.live_through(self.emptied.max(self.first_found));
        (self.copied_bytes.max(found_bytes) > GAIN * (live + self.file_bytes) + self.file_bytes)
            .then_some(live)
    }

    pub(super) fn note_compacted(&mut self, kept_bytes: u64) {
        self.copied_bytes = kept_bytes;
    }

    fn live_through(&self, file: u64) -> u64 {
        let copies = self.cells.values().flat_map(|it| it.iter().take_while(|it| it.file <= file));
        copies.map(|it| it.bytes).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const IDLE: CellId = CellId(1);
    const BUSY: CellId = CellId(2);

    /// Files of 100 bytes. The first has an idle cell's entry, and each has one of the busy cell.
    fn log_of(files: u64) -> Occupancy {
        let mut log = Occupancy::new(100, 1..=1, 0);
        log.note_entries(IDLE, 1, 1..2, 10);
        (1..=files).for_each(|file| log.note_entries(BUSY, file, file..file + 1, 90));
        log
    }

    #[test]
    fn a_log_that_is_kept_is_not_copied_however_long_it_grows() {
        assert_eq!(log_of(1000).due(1000, 1000), None);
    }

    #[test]
    fn an_idle_cells_entries_are_copied_out_of_the_files_that_a_busy_one_has_done_with() {
        let mut log = log_of(20);
        log.note_first(BUSY, Some(15));
        assert_eq!([log.due(2000, 1000), log.due(1000, 1000), log.due(1000, 9)], [None, Some(14), None]);
        log.note_purged(14, 15);
        assert_eq!(log.bytes(), 610);
    }

    #[test]
    fn copies_that_were_found_at_the_start_are_not_taken_for_garbage() {
        let mut log = Occupancy::new(100, 7..=9, 5000);
        log.note_found(IDLE, 1..51, 5000);
        assert_eq!(log.compaction_due(5000), None);
    }

    #[test]
    fn the_copies_are_compacted_once_most_of_them_are_garbage() {
        let mut log = log_of(20);
        log.note_purged(10, 11);
        assert_eq!(log.compaction_due(0), None);
        log.note_first(BUSY, Some(11));
        assert_eq!(log.compaction_due(0), Some(10));
    }
}
