//! The files under `raft-engine`. They count what is written, and go dead at the first error.
//!
//! Left to itself the engine retries a write on a full disk, takes a failed read for a torn tail and cuts
//! the log there, and panics on a failed sync, even while it is being dropped. With dead files it can do
//! no harm. The price is that its results mean nothing until [`Meter::check`] has passed.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};
use unzoned_wire::Latencies;

use super::cuts::Cuts;
use super::shrinking::Shrinking;
use crate::Stats;
use crate::error::{Result, Trouble, is_disks_error};

/// A file grows by this many zeros at a time, so that most syncs find its size and its blocks on disk already.
static ZEROS: [u8; 256 << 10] = [0; 256 << 10];

#[derive(Default)]
pub(super) struct Meter {
    bytes: AtomicU64,
    syncs: AtomicU64,
    pub(super) latencies: Mutex<Latencies>,
    pub(super) cuts: Cuts,
    pub(super) shrinking: Shrinking,
    /// The files that the folder has, and the engine has yet to open.
    unopened: Mutex<BTreeSet<PathBuf>>,
    /// The engine only forgets the files from this number on. See `Log::empty_files`.
    pub(super) spared_from: AtomicU64,
    failure: OnceLock<Trouble>,
    sync_delay: Option<RangeInclusive<Duration>>,
}

impl Meter {
    pub(super) fn new(sync_delay: Option<RangeInclusive<Duration>>) -> Meter {
        Meter { sync_delay, ..Meter::default() }
    }

    pub(super) fn stats(&self) -> Stats {
        let (wal_bytes, wal_syncs) = (self.bytes.load(Relaxed), self.syncs.load(Relaxed));
        Stats { wal_bytes, wal_syncs, sync_latencies: *self.latencies.lock() }
    }

    pub(super) fn check(&self) -> Result<()> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    pub(super) fn expect(&self, files: Vec<PathBuf>) {
        self.unopened.lock().extend(files);
    }

    /// The engine lists the folder itself, and passes over a file whose `stat` fails.
    pub(super) fn check_all_opened(&self) -> io::Result<()> {
        let skipped = |path: &PathBuf| Err(io::Error::other(format!("no status of {}", path.display())));
        self.attempt("finding", || self.unopened.lock().first().map_or(Ok(()), skipped))
    }

    fn attempt<T>(&self, verb: &str, call: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        self.check().map_err(io::Error::other)?;
        call().inspect_err(|error| {
            if error.kind() != io::ErrorKind::Interrupted {
                self.failure.get_or_init(|| Trouble::Io(format!("{verb} a log file: {error}")));
            }
        })
    }
}

/// That of a file which entries are appended to.
pub(super) fn number_of(path: &Path) -> Option<u64> {
    path.file_name()?.to_str()?.strip_suffix(".raftlog")?.parse().ok()
}

pub(super) struct Files(pub(super) Arc<Meter>);

impl Files {
    fn open_with(&self, path: &Path, writable: bool, create: bool) -> io::Result<LogFile> {
        let place = if create { self.0.cuts.place_for(path) } else { path.into() };
        let open = || File::options().read(true).write(writable).create(create).truncate(create).open(place);
        let file = self.0.attempt("opening", open)?;
        if writable && !create && self.0.cuts.are_held() {
            // The last process may have been killed before its sync, and there must never be two writes that can tear.
            self.0.attempt("syncing", || file.sync_data())?;
        }
        let sync_each_write = path.extension().is_some_and(|ending| ending == "rewrite");
        Ok(LogFile { file, path: path.into(), meter: self.0.clone(), writable, sync_each_write })
    }
}

impl FileSystem for Files {
    type Handle = LogFile;
    type Reader = Cursor;
    type Writer = Cursor;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<LogFile> {
        // It would begin a new log over the one that it has missed.
        self.0.check_all_opened()?;
        self.open_with(path.as_ref(), true, true)
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<LogFile> {
        self.0.unopened.lock().remove(path.as_ref());
        self.open_with(path.as_ref(), permission == Permission::ReadWrite, false)
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        if (1..=number_of(path.as_ref()).unwrap_or(0)).contains(&self.0.spared_from.load(Relaxed)) {
            return Ok(());
        }
        self.0.attempt("deleting", || fs::remove_file(path))
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        self.0.attempt("renaming", || fs::rename(from, to))
    }

    fn new_reader(&self, file: Arc<LogFile>) -> io::Result<Cursor> {
        Ok(Cursor { file, offset: 0, room: 0..0 })
    }

    fn new_writer(&self, file: Arc<LogFile>) -> io::Result<Cursor> {
        Ok(Cursor { file, offset: 0, room: 0..0 })
    }
}

pub(super) struct LogFile {
    file: File,
    path: PathBuf,
    meter: Arc<Meter>,
    writable: bool,
    /// For the files that old entries are copied to. The engine looks for a tear only in a file's last
    /// write, so there must never be two that are not synced.
    sync_each_write: bool,
}

impl Drop for LogFile {
    fn drop(&mut self) {
        if self.writable {
            self.meter.shrinking.keep_if_deleted(&self.file);
        }
    }
}

impl Handle for LogFile {
    fn truncate(&self, offset: usize) -> io::Result<()> {
        if !self.writable {
            // The engine wants to cut a bad write off a file that was complete and synced: that is no tear.
            return Err(io::Error::new(io::ErrorKind::InvalidData, "an older file has a damaged end"));
        }
        if self.meter.cuts.hold(&self.path, offset as u64) {
            return Ok(());
        }
        self.meter.attempt("truncating", || self.file.set_len(offset as u64))
    }

    fn file_size(&self) -> io::Result<usize> {
        let size = self.meter.attempt("measuring", || self.file.metadata())?.len();
        Ok(self.meter.cuts.file_size(&self.path).unwrap_or(size) as usize)
    }

    fn sync(&self) -> io::Result<()> {
        self.meter.syncs.fetch_add(1, Relaxed);
        if let Some(delay) = &self.meter.sync_delay {
            std::thread::sleep(rand::random_range(delay.clone()));
        }
        // The meter keeps the error. The engine would only panic at it.
        let _ = self.meter.attempt("syncing", || self.file.sync_data());
        Ok(())
    }
}

pub(super) struct Cursor {
    file: Arc<LogFile>,
    offset: u64,
    /// What the engine has asked for beyond the file's end. It cuts off what it has not used of that when it closes
    /// the file. Zeros anywhere else would stay, and be taken for damage.
    room: Range<u64>,
}

impl Cursor {
    /// If the last write has made the file longer, makes it longer still. A small log is left as it is.
    fn write_ahead(&mut self) -> io::Result<()> {
        let LogFile { file, meter, sync_each_write, .. } = &*self.file;
        if self.offset <= self.room.start || self.offset < ZEROS.len() as u64 || *sync_each_write {
            return Ok(());
        }
        let zeros = &ZEROS[..ZEROS.len().min(self.room.end.saturating_sub(self.offset) as usize)];
        meter.attempt("writing", || file.write_all_at(zeros, self.offset))?;
        self.room.start = self.offset + zeros.len() as u64;
        Ok(())
    }
}

impl Read for Cursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let LogFile { file, path, meter, .. } = &*self.file;
        let blame_file = |error: &io::Error| {
            if is_disks_error(error) {
                meter.failure.get_or_init(|| Trouble::Unreadable(path.clone()));
            }
        };
        let count = meter.attempt("reading", || file.read_at(buffer, self.offset).inspect_err(blame_file))?;
        self.offset += count as u64;
        Ok(count)
    }
}

impl Write for Cursor {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let LogFile { file, path, meter, sync_each_write, .. } = &*self.file;
        if !meter.cuts.hold_write(path, bytes) {
            meter.attempt("writing", || file.write_all_at(bytes, self.offset))?;
        }
        meter.bytes.fetch_add(bytes.len() as u64, Relaxed);
        self.offset += bytes.len() as u64;
        if *sync_each_write {
            self.file.sync()?;
        }
        // After a large write the zeros would serve too few others to pay.
        if bytes.len() < ZEROS.len() / 2 {
            self.write_ahead()?;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for Cursor {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.offset = match to {
            SeekFrom::Start(offset) => offset,
            SeekFrom::Current(by) => self.offset.saturating_add_signed(by),
            SeekFrom::End(by) => (self.file.file_size()? as u64).saturating_add_signed(by),
        };
        Ok(self.offset)
    }
}

impl WriteExt for Cursor {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        self.file.truncate(offset)?;
        (self.offset, self.room) = (offset as u64, 0..0);
        Ok(())
    }

    /// Space that is reserved but unwritten still costs a metadata update at each sync, so this only takes note.
    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        self.room = offset as u64..(offset + size) as u64;
        Ok(())
    }
}
