//! Keeps a shelf's runs few and its garbage small: when that is due, and how it is done.
//!
//! Heads and bulks may each take one and a half times their live bytes, and a file or two more. On a disk that is tight they may
//! take a sixteenth more. No step begins unless what it writes fits.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use unzoned_base::Key;

use super::draft::{Draft, in_order};
use super::run::{Heads, Run, RunWriter};
use super::shelf::{Segment, Shelf};
use crate::error::Result;
use crate::progress;

/// A run or a segment is small if so many of it would not fill a file. With more small segments than that, they are joined.
const SMALL_PER_FILE: u64 = 16;
/// With this many runs that nobody is merging, a checkpoint first merges the newest third of them itself.
const MAX_RUNS: usize = 24;

/// What the disk allows.
#[derive(Clone, Copy)]
pub(super) struct Means {
    /// Even a little garbage is worth collecting.
    pub(super) is_eager: bool,
    pub(super) scratch_bytes: u64,
}

impl Means {
    /// Whether that is too much garbage, beside so many files of it.
    fn is_wasteful(self, shelf: &Shelf, (garbage, live): (u64, u64), files: u64) -> bool {
        let slack = files * shelf.files.file_bytes;
        garbage > if self.is_eager { (live + slack) / 16 } else { live / 2 + slack }
    }
}

/// The most that a merge of these runs writes.
pub(super) fn merged_bytes(shelf: &Shelf, runs: Range<usize>) -> u64 {
    let most = if runs.start == 0 { shelf.live_head_bytes } else { u64::MAX };
    shelf.runs[runs].iter().map(|run| run.bytes()).sum::<u64>().min(most)
}

/// The runs that are due to be merged. They always include the newest.
pub(super) fn runs_due(shelf: &Shelf, means: Means) -> Option<Range<usize>> {
    let (count, file_bytes) = (shelf.runs.len(), shelf.files.file_bytes);
    let (bytes, live) = (shelf.runs.iter().map(|run| run.bytes()).sum::<u64>(), shelf.live_head_bytes);
    let fits = |runs: &Range<usize>| merged_bytes(shelf, runs.clone()) < means.scratch_bytes;
    if count > 1 && means.is_wasteful(shelf, (bytes.saturating_sub(live), live), 2) && fits(&(0..count)) {
        return Some(0..count);
    }
    // A run waits until those after it are twice its size, so a head is copied once each time that its run triples.
    let weights = Vec::from_iter(shelf.runs.iter().map(|run| run.bytes().max(file_bytes / SMALL_PER_FILE)));
    let is_due = |&run: &usize| weights[run + 1..].iter().sum::<u64>() >= 2 * weights[run];
    (0..count).filter(is_due).map(|run| run..count).find(fits)
}

/// The runs that must be merged before another is added. The first `taken` are not to be touched.
pub(super) fn runs_overdue(shelf: &Shelf, taken: usize, means: Means) -> Option<Range<usize>> {
    let count = shelf.runs.len();
    (count - taken >= MAX_RUNS)
        .then(|| count - MAX_RUNS / 3..count)
        .filter(|runs| merged_bytes(shelf, runs.clone()) < means.scratch_bytes)
}

/// One run that says what these do. Gives up, with `None`, if `goes_on` turns false. That is told how much has been written.
pub(super) fn merge(
    shelf: &Shelf,
    runs: Range<usize>,
    goes_on: impl Fn(u64) -> bool,
) -> Result<Option<Vec<Arc<Run>>>> {
    let (mut merged, hides_older, mut bytes) = (RunWriter::new(&shelf.files), runs.start > 0, 0);
    for (count, pair) in Heads::new(&shelf.files, &shelf.runs[runs]).from(&[])?.enumerate() {
        if count % 1024 == 0 && !goes_on(bytes) {
            return Ok(None);
        }
        progress::advance();
        let (key, head) = pair?;
        if hides_older || !head.is_empty() {
            merged.push(&key, &head)?;
            bytes += (key.len() + head.len()) as u64;
        }
    }
    Ok(Some(Vec::from_iter(merged.finish()?)))
}

/// The garbage in segments, and the live bytes.
fn garbage(shelf: &Shelf) -> (u64, u64) {
    let sum = |bytes: fn(&Segment) -> u64| shelf.segments.values().map(bytes).sum();
    (sum(|it| it.bytes() - it.live_bytes), sum(|it| it.live_bytes))
}

/// Whether garbage must be collected before more is made.
pub(super) fn garbage_is_overdue(shelf: &Shelf) -> bool {
    let (garbage, live) = garbage(shelf);
    garbage > live + 4 * shelf.files.file_bytes
}

/// The ids of the segments that are due to be emptied. They hold about one file's worth.
pub(super) fn segments_due(shelf: &Shelf, means: Means) -> BTreeSet<u64> {
    let file_bytes = shelf.files.file_bytes;
    let mut due = Vec::from_iter(shelf.segments.values());
    let is_wasteful =
        |it: &&Segment| means.is_wasteful(shelf, (it.bytes() - it.live_bytes, it.live_bytes), 0);
    // A sixteenth of a large cell is many times the disk's reserve, so an eager one goes by each segment alone.
    if means.is_eager && due.iter().any(is_wasteful)
        || !means.is_eager && means.is_wasteful(shelf, garbage(shelf), 1)
    {
        due.retain(is_wasteful);
        due.sort_unstable_by_key(|it| 1000 * it.live_bytes / it.bytes());
    } else {
        due.retain(|it| it.live_bytes < file_bytes / SMALL_PER_FILE);
        if due.len() as u64 <= SMALL_PER_FILE {
            due.clear();
        }
    }
    let mut taken = 0;
    let fits = |it: &&Segment| {
        let has_room = taken < file_bytes;
        // A segment that is nearly all garbage still has its keys to be looked up.
        taken += it.live_bytes.max(it.bytes() / SMALL_PER_FILE);
        has_room && taken <= means.scratch_bytes
    };
    due.into_iter().take_while(fits).map(|it| it.file.id()).collect()
}

/// The shelf without these segments.
pub(super) fn collect(shelf: &Shelf, segments: &BTreeSet<u64>) -> Result<Shelf> {
    let mut keys: Vec<Key> = Vec::new();
    for id in segments {
        keys.extend(shelf.segments[id].file.notes(&shelf.files)?);
    }
    let mut draft = Draft::new(shelf.clone());
    in_order(keys.iter()).into_iter().try_for_each(|key| draft.move_out(key, segments))?;
    let next = draft.finish()?;
    assert!(segments.iter().all(|id| !next.segments.contains_key(id)), "live bytes are counted exactly");
    Ok(next)
}
