//! The write-ahead log that all of a node's cells share, kept by `raft-engine`.

mod cuts;
mod files;
mod history;
pub(crate) mod ledger;
mod occupancy;
mod outline;
mod receipt;
mod shrinking;
mod survey;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;
use std::{fs, io, thread};

use bytes::Bytes;
use parking_lot::Mutex;
use raft_engine::internals::LogQueue;
use raft_engine::{LogBatch, ReadableSize};
use unzoned_wire::disk::{Append, Entry, Write};
use unzoned_wire::query::ENTRY_OVERHEAD_BYTES;
use unzoned_wire::{CellId, Position};

use self::files::{Files, Meter};
use self::ledger::Ledger;
use self::occupancy::Occupancy;
use self::outline::Outline;
use self::receipt::Receipts;
use crate::engines::{Pairing, Start, Synced};
use crate::error::{Result, Trouble, contain, contain_with_pool};
use crate::lineage::{History, Remains};
use crate::record::sync_dir;
use crate::space::Leeway;
use crate::{Options, Stats};

type Engine = raft_engine::Engine<Files>;

/// How many files [`Options::log_bytes`] is divided into.
const FILES: u64 = 32;

pub(crate) enum Change {
    Append(Append),
    Truncate { before: u64 },
    Erase,
}

impl Change {
    /// Roughly what it adds to a write.
    pub(crate) fn bytes(&self) -> usize {
        match self {
            Change::Append(append) => append.entries.iter().map(|entry| entry.data.len()).sum(),
            Change::Truncate { .. } | Change::Erase => 0,
        }
    }
}

pub(crate) struct Log {
    engine: Engine,
    dir: PathBuf,
    meter: Arc<Meter>,
    /// Locked before the ledger.
    history: Mutex<History>,
    /// If it was found in an earlier format.
    pub(crate) remains: Option<Remains>,
    ledger: Mutex<Ledger>,
    pub(crate) receipts: Receipts,
    /// Each cell's, for readers that must not wait for the ledger, which is locked through each sync.
    regions: Mutex<BTreeMap<CellId, u64>>,
    synced: Arc<Synced>,
    /// See [`Options::log_bytes`].
    pub(crate) limit_bytes: u64,
    /// Locked after the ledger, and only for a moment.
    occupancy: Mutex<Occupancy>,
    /// The file that was being written at the last purge.
    purged_at: AtomicU64,
    purging: Mutex<()>,
}

impl Log {
    /// Cuts and deletes nothing. Call [`Log::finish_recovery`] before the first write.
    pub(crate) fn open(dir: &Path, options: &Options, start: Start, synced: Arc<Synced>) -> Result<Log> {
        let config = raft_engine::Config {
            dir: dir.to_str().ok_or_else(|| Trouble::Io("its path is not valid UTF-8".into()))?.to_owned(),
            target_file_size: ReadableSize(options.log_bytes / FILES),
            // Only checked against the files' size. `Log::purge` decides what goes.
            purge_threshold: ReadableSize(options.log_bytes),
            // Never: LZ4 saved a sixth of the bytes, for half of this thread's time. See journal 150.
            batch_compression_threshold: ReadableSize(0),
            recovery_threads: 1,
            // A file that is written over has players' bytes past its end. See `survey`.
            enable_log_recycle: false,
            ..raft_engine::Config::default()
        };
        let meter = Arc::new(Meter::new(options.sync_delay.clone()));
        let found = survey::survey(dir, &meter.cuts)?;
        if found.is_empty() && matches!(start, Start::Existing) {
            return Err(Trouble::damaged("the log has no files"));
        }
        meter.expect(found);
        let (engine, ledger, occupancy) = checked(&meter, || {
            let files = Arc::new(Files(meter.clone()));
            let engine = contain_with_pool(|| Ok(Engine::open_with_file_system(config, files)?));
            let engine = meter.check_all_opened().map_err(Trouble::from).and(engine)?;
            let (file_bytes, (first, last)) = (options.log_bytes / FILES, engine.file_span(LogQueue::Append));
            let mut occupancy = Occupancy::new(file_bytes, first..=last, copies_bytes(&engine, file_bytes));
            let ledger = match start {
                Start::New(pairing) => Ledger::new(pairing),
                Start::Existing => on_fresh_thread(|| Ledger::audit(&engine, &mut occupancy))?,
            };
            Ok((engine, ledger, occupancy))
        })?;
        ledger.check_tear(&meter.cuts.tails()?)?;
        let (history, remains) = history::read(&engine, &ledger)?;
        Ok(Log {
            history: Mutex::new(history),
            remains,
            engine,
            dir: dir.into(),
            receipts: Receipts::new(dir.parent().expect("the log has a folder in the store's")),
            meter,
            regions: Mutex::new(ledger.outlines().iter().map(|(&cell, it)| (cell, it.region)).collect()),
            ledger: Mutex::new(ledger),
            synced,
            limit_bytes: options.log_bytes,
            occupancy: Mutex::new(occupancy),
            purged_at: AtomicU64::new(0),
            purging: Mutex::new(()),
        })
    }

    /// For when it is certain that the data will not be set aside.
    pub(crate) fn finish_recovery(&self) -> Result<()> {
        self.meter.cuts.make()?;
        delete_forgotten_files(&self.dir, &self.engine)?;
        // The engine does not do this for the first files that it creates.
        Ok(sync_dir(&self.dir)?)
    }

    pub(crate) fn pairing(&self) -> Pairing {
        self.ledger.lock().pairing()
    }

    pub(crate) fn cells(&self) -> Vec<CellId> {
        self.ledger.lock().outlines().keys().copied().collect()
    }

    pub(crate) fn state(&self, cell: CellId) -> Option<Bytes> {
        self.ledger.lock().outlines().get(&cell)?.state.clone()
    }

    pub(crate) fn last(&self, cell: CellId) -> Option<Position> {
        self.ledger.lock().outlines().get(&cell)?.last()
    }

    pub(crate) fn stats(&self) -> Stats {
        self.meter.stats()
    }

    /// Makes all the changes durable, with one write and one sync.
    pub(crate) fn write<'a>(&self, changes: impl IntoIterator<Item = (CellId, &'a Change)>) -> Result<()> {
        self.write_with(&mut self.history.lock(), false, changes)
    }

    /// It waits for any sync.
    pub(crate) fn with_history<T>(&self, look: impl FnOnce(&History) -> T) -> T {
        look(&self.history.lock())
    }

    /// A run's first write, with the history as `judge` leaves it.
    pub(crate) fn begin_run<T>(&self, judge: impl FnOnce(&mut History) -> Result<T>) -> Result<T> {
        let mut history = self.history.lock();
        let verdict = judge(&mut history)?;
        self.write_with(&mut history, true, []).map(|()| verdict)
    }

    /// Changes the history durably. No entry is logged meanwhile.
    pub(crate) fn amend<T>(&self, change: impl FnOnce(&mut History) -> Result<T>) -> Result<T> {
        let mut history = self.history.lock();
        let mut changed = history.clone();
        let result = change(&mut changed)?;
        if changed != *history {
            self.write_with(&mut changed, true, [])?;
            *history = changed;
        }
        Ok(result)
    }

    fn write_with<'a>(
        &self,
        history: &mut History,
        mut saves_history: bool,
        changes: impl IntoIterator<Item = (CellId, &'a Change)>,
    ) -> Result<()> {
        let (mut ledger, mut batch) = (self.ledger.lock(), LogBatch::default());
        let write = Write { run: self.synced.witness.run(), number: ledger.pairing().own + 1 };
        let mut recorded = Vec::new();
        for (cell, change) in changes {
            ledger.record(&mut batch, cell, change)?;
            recorded.push((cell, change, ledger.outlines().get(&cell).and_then(Outline::first)));
            match ledger.outlines().get(&cell) {
                Some(outline) => self.regions.lock().insert(cell, outline.region),
                None => self.regions.lock().remove(&cell),
            };
            if let Change::Append(append) = change
                && let Some(end) = append.entries.last().map(Position::of)
            {
                saves_history |= history.note_founding(cell, append.founding);
                saves_history |= history.note_entries(cell, write, end);
                history::put_last(&mut batch, cell, write, end)?;
            } else if matches!(change, Change::Erase) {
                history.note_erased(cell, |it| ledger.outlines().contains_key(it));
                history::delete_last(&mut batch, cell);
                saves_history = true;
            }
        }
        if saves_history {
            history::put(&mut batch, history)?;
        }
        ledger.seal(&mut batch, &self.synced)?;
        let began = Instant::now();
        checked(&self.meter, || Ok(self.engine.write(&mut batch, true)?))?;
        self.note_written(&recorded);
        self.receipts.give(ledger.pairing())?;
        self.meter.latencies.lock().record(began.elapsed());
        self.synced.log.store(ledger.pairing().own, Ordering::Release);
        self.synced.witness.log_synced(ledger.pairing().own, history)
    }

    /// Each change comes with the first entry that it has left its cell.
    fn note_written(&self, changes: &[(CellId, &Change, Option<u64>)]) {
        let (file, mut occupancy) = (self.current_file(), self.occupancy.lock());
        occupancy.note_file(file);
        for &(cell, change, first) in changes {
            if let Change::Append(Append { entries, .. }) = change
                && let Some((from, to)) = entries.first().zip(entries.last())
            {
                let bytes = entries.iter().map(ledger::stored_bytes).sum();
                occupancy.note_entries(cell, file, from.index..to.index + 1, bytes);
            }
            occupancy.note_first(cell, first);
        }
    }

    /// About what its files take. Never waits for the disk.
    pub(crate) fn bytes(&self) -> u64 {
        self.occupancy.lock().bytes()
    }

    /// The state and the entries of a cell that is not being written.
    pub(crate) fn read(&self, cell: CellId) -> Result<(Option<Bytes>, Vec<Entry>)> {
        self.read_recent(cell, 0, 0)
    }

    /// The same, but of the entries before `needed` only about the last `earlier_bytes`.
    pub(crate) fn read_recent(
        &self,
        cell: CellId,
        needed: u64,
        earlier_bytes: usize,
    ) -> Result<(Option<Bytes>, Vec<Entry>)> {
        let Some(outline) = self.ledger.lock().outlines().get(&cell).cloned() else {
            return Ok((None, Vec::new()));
        };
        let indexes = outline.first().map_or(0..0, |first| first..outline.end());
        let read = || {
            let (mut entries, mut bytes) = (Vec::new(), 0);
            for index in indexes.rev() {
                let entry = ledger::entry(&self.engine, outline.region, index)?;
                bytes += if index < needed { entry.data.len() + ENTRY_OVERHEAD_BYTES } else { 0 };
                entries.push(entry);
                if bytes > earlier_bytes {
                    break;
                }
            }
            entries.reverse();
            Ok(entries)
        };
        // A purge could delete a file between the engine's finding an entry and its reading it.
        let _no_purge = self.purging.lock();
        let entries = checked(&self.meter, || on_fresh_thread(read))?;
        Ok((outline.state, entries))
    }

    /// See [`DiskRequest::ReadLog`](unzoned_wire::disk::DiskRequest::ReadLog). Only for a thread that reads no other log.
    pub(crate) fn read_some(
        &self,
        cell: CellId,
        indexes: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<Entry>> {
        let Some(region) = self.regions.lock().get(&cell).copied() else { return Ok(Vec::new()) };
        let read = |index| checked(&self.meter, || ledger::entry_if_kept(&self.engine, region, index));
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for index in indexes {
            // A purge takes long, so it is waited for only if it may have moved this very entry.
            let read_again = |_| {
                let _no_purge = self.purging.lock();
                read(index)
            };
            let Some(entry) = read(index).or_else(read_again)? else { break };
            bytes += entry.data.len() + ENTRY_OVERHEAD_BYTES;
            entries.push(entry);
            if bytes > max_bytes {
                break;
            }
        }
        Ok(entries)
    }

    /// Once for each new file.
    pub(crate) fn wants_purge(&self) -> bool {
        self.current_file() != self.purged_at.load(Ordering::Relaxed)
    }

    /// Deletes old files, after copying forward what idle cells still have in them.
    pub(crate) fn purge(&self, leeway: &Leeway) -> Result<()> {
        self.purged_at.store(self.current_file(), Ordering::Relaxed);
        let file_bytes = self.limit_bytes / FILES;
        let limit_bytes = if leeway.is_tight() { 2 * file_bytes } else { self.limit_bytes };
        let due = self.occupancy.lock().due(limit_bytes, self.limit_bytes.min(leeway.scratch_bytes()));
        if let Some(through) = due {
            let _no_reads = self.purging.lock();
            checked(&self.meter, || self.empty_files(through))?;
        }
        let due = self.occupancy.lock().compaction_due(copies_bytes(&self.engine, file_bytes));
        if let Some(live_bytes) = due.filter(|&bytes| bytes <= leeway.scratch_bytes()) {
            let _no_reads = self.purging.lock();
            checked(&self.meter, || {
                self.engine.purge_manager().must_rewrite_rewrite_queue();
                Ok(())
            })?;
            self.occupancy.lock().note_compacted(live_bytes);
        }
        Ok(self.meter.shrinking.finish(&self.dir, || leeway.is_tight())?)
    }

    /// The engine first copies the marks that end regions, then the entries, and then deletes every file that nothing is left in.
    /// A region that ends meanwhile must not lose its mark, or its copies would come back at the next start. So the files that are
    /// written meanwhile are spared, until the marks have been copied again.
    fn empty_files(&self, through: u64) -> Result<()> {
        const ONLY_THE_MARKS: Option<u64> = Some(1);
        let (purger, newest) = (self.engine.purge_manager(), self.occupancy.lock().newest());
        self.meter.spared_from.store(newest, Ordering::Relaxed);
        purger.must_rewrite_append_queue(Some(through), None);
        let (first, _) = self.engine.file_span(LogQueue::Append);
        if first > newest {
            purger.must_rewrite_append_queue(Some(through), ONLY_THE_MARKS);
            self.meter.check()?;
            delete_forgotten_files(&self.dir, &self.engine)?;
        }
        self.occupancy.lock().note_purged(through, first);
        Ok(())
    }

    fn current_file(&self) -> u64 {
        self.engine.file_span(LogQueue::Append).1
    }
}

/// About what the files take that old entries have been copied to.
fn copies_bytes(engine: &Engine, file_bytes: u64) -> u64 {
    let (first, last) = engine.file_span(LogQueue::Rewrite);
    (last - first) * file_bytes
}

/// An error from the files outranks whatever the engine made of it, success included.
fn checked<T>(meter: &Meter, call: impl FnOnce() -> Result<T>) -> Result<T> {
    let result = contain(call);
    meter.check()?;
    result
}

/// The engine keeps the last block that a thread read, by its position alone. On a thread that has read
/// another log, such as one just set aside, it could answer from that.
fn on_fresh_thread<T: Send>(read: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    thread::scope(|scope| {
        let reader =
            thread::Builder::new().name("store-recover".into()).spawn_scoped(scope, || contain(read))?;
        reader.join().expect("its panics are contained")
    })
}

/// A power cut can bring back a file that was deleted. The engine ignores all before a gap.
fn delete_forgotten_files(dir: &Path, engine: &Engine) -> Result<()> {
    let (first, _) = engine.file_span(LogQueue::Append);
    for file in fs::read_dir(dir)? {
        let path = file?.path();
        if files::number_of(&path).is_some_and(|number| number < first) {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}

impl From<raft_engine::Error> for Trouble {
    fn from(error: raft_engine::Error) -> Trouble {
        use raft_engine::Error::{Codec, Corruption, EntryCompacted, EntryNotFound, Io, Protobuf};
        let cause = format!("the log: {error}");
        match error {
            Corruption(_) | Codec(_) | Protobuf(_) | EntryCompacted | EntryNotFound => {
                Trouble::Damaged(cause)
            }
            Io(error) if error.kind() == io::ErrorKind::InvalidData => Trouble::Damaged(cause),
            _ => Trouble::Io(cause),
        }
    }
}
