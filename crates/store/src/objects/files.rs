//! The files of objects. Each is written once, under a random name, and never changed.
//!
//! A file is a row of *records*, each followed by a checksum that also covers its place. The last record, the *trailer*,
//! has a note on each of the others.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use crate::error::{Result, Trouble};
use crate::record::{self, if_present, sync_dir};
use crate::sectors::read_from_disk;

/// A file is synced after each piece of this size, so the log's syncs never queue behind much.
const PIECE_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Kind {
    Heads,
    Bulks,
    Books,
}

/// Where a record lies, with its checksum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Span {
    pub(super) file: u64,
    offset: u64,
    pub(super) bytes: u64,
}

impl Span {
    fn checksum(self, record: &[u8]) -> [u8; 8] {
        record::checksum([self.file, self.offset].map(u64::to_le_bytes).as_flattened(), record)
    }
}

/// What the manifest says of a file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Listed {
    kind: Kind,
    trailer: Span,
    checksum: u64,
}

/// A file that is complete and synced. It stays for as long as a clone of this does.
#[derive(Clone)]
pub(super) struct DataFile {
    pub(super) listed: Listed,
    path: Arc<Path>,
}

impl DataFile {
    pub(super) fn id(&self) -> u64 {
        self.listed.trailer.file
    }

    pub(super) fn bytes(&self) -> u64 {
        self.record_bytes() + self.listed.trailer.bytes
    }

    /// Without the trailer.
    pub(super) fn record_bytes(&self) -> u64 {
        self.listed.trailer.offset
    }

    pub(super) fn notes<T: DeserializeOwned>(&self, files: &Arc<Files>) -> Result<Vec<T>> {
        let trailer = Reader::new(files, self.listed.kind).read(self.listed.trailer)?;
        postcard::from_bytes(&trailer)
            .map_err(|_| damaged(&self.path, "has a trailer that cannot be decoded"))
    }

    /// Reads all of it, from the disk.
    pub(super) fn check(&self) -> Result<()> {
        let mut hasher = Xxh3::new();
        read_from_disk(&self.path, |piece| hasher.update(piece)).map_err(unreadable(&self.path))?;
        let is_sound = hasher.digest() == self.listed.checksum;
        if is_sound { Ok(()) } else { Err(damaged(&self.path, "fails its checksum")) }
    }
}

/// The folder, and every file in it that is ours.
pub(super) struct Files {
    pub(super) dir: PathBuf,
    /// See [`Options::file_bytes`](crate::Options::file_bytes).
    pub(super) file_bytes: u64,
    /// A file that nothing else refers to is garbage.
    known: Mutex<Vec<Arc<Path>>>,
    pieces_written: AtomicU64,
}

impl Files {
    pub(super) fn new(dir: &Path, file_bytes: u64) -> Arc<Files> {
        Arc::new(Files { dir: dir.into(), file_bytes, known: Mutex::default(), pieces_written: 0.into() })
    }

    /// Takes up a file that the manifest names. Any other version of it is one that was copied half way, and is shorter.
    pub(super) fn adopt(&self, listed: Listed) -> Result<DataFile> {
        let file = DataFile { listed, path: self.register(listed.kind, listed.trailer.file) };
        let is_whole = fs::metadata(&file.path).map_err(unreadable(&file.path))?.len() == file.bytes();
        if is_whole { Ok(file) } else { Err(damaged(&file.path, "has the wrong length")) }
    }

    /// Deletes all that is in the folder and has been neither adopted nor written since, but for `kept`.
    pub(super) fn delete_strays(&self, kept: impl Fn(&Path) -> bool) -> Result<()> {
        let known = HashSet::<_>::from_iter(self.known.lock().clone());
        for entry in fs::read_dir(&self.dir)? {
            let path = entry?.path();
            if !known.contains(&*path) && !kept(&path) {
                if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
            }
        }
        Ok(sync_dir(&self.dir)?)
    }

    /// Deletes one file that is garbage. Returns whether there was one.
    pub(super) fn sweep(&self) -> Result<bool> {
        let garbage = self.known.lock().extract_if(.., |path| Arc::strong_count(path) == 1).next();
        Ok(garbage.map(|path| if_present(fs::remove_file(path))).transpose()?.is_some())
    }

    pub(super) fn pieces_written(&self) -> u64 {
        self.pieces_written.load(Relaxed)
    }

    fn register(&self, kind: Kind, id: u64) -> Arc<Path> {
        let path = Arc::<Path>::from(self.path(kind, id));
        self.known.lock().push(path.clone());
        path
    }

    fn path(&self, kind: Kind, id: u64) -> PathBuf {
        let ending = match kind {
            Kind::Heads => "heads",
            Kind::Bulks => "bulks",
            Kind::Books => "books",
        };
        self.dir.join(format!("{id:016x}.{ending}"))
    }
}

/// Reads records of one kind. It keeps only the last file open, and leaves caching to the kernel.
pub(super) struct Reader {
    files: Arc<Files>,
    kind: Kind,
    open: Option<(u64, File)>,
}

impl Reader {
    pub(super) fn new(files: &Arc<Files>, kind: Kind) -> Reader {
        Reader { files: files.clone(), kind, open: None }
    }

    /// The caller must hold the [`DataFile`].
    pub(super) fn read(&mut self, span: Span) -> Result<Bytes> {
        let path = || self.files.path(self.kind, span.file);
        let mut bytes = vec![0; span.bytes as usize];
        let kept = self.open.take().filter(|(id, _)| *id == span.file);
        let file = kept.map_or_else(|| File::open(path()), |(_, file)| Ok(file));
        let file = file.and_then(|file| file.read_exact_at(&mut bytes, span.offset).map(|()| file));
        self.open = Some((span.file, file.map_err(|error| unreadable(&path())(error))?));
        match bytes.split_last_chunk() {
            Some((record, checksum)) if span.checksum(record) == *checksum => bytes.truncate(record.len()),
            _ => return Err(damaged(&path(), &format!("fails its checksum at byte {}", span.offset))),
        }
        Ok(bytes.into())
    }
}

/// Writes records of one kind, with notes of type `T`, to as many files as they fill.
pub(super) struct Writer<T> {
    files: Arc<Files>,
    kind: Kind,
    open: Option<Open>,
    notes: Vec<T>,
    done: Vec<DataFile>,
}

impl<T: Serialize> Writer<T> {
    pub(super) fn new(files: &Arc<Files>, kind: Kind) -> Writer<T> {
        Writer { files: files.clone(), kind, open: None, notes: Vec::new(), done: Vec::new() }
    }

    pub(super) fn push(&mut self, record: &[u8], note: impl FnOnce(Span) -> T) -> Result<Span> {
        let open = match &mut self.open {
            Some(open) => open,
            none => none.insert(Open::create(&self.files, self.kind)?),
        };
        let span = open.push(record);
        self.notes.push(note(span));
        if open.bytes >= self.files.file_bytes {
            self.close()?;
        } else if open.piece.len() >= PIECE_BYTES {
            open.flush(&self.files)?;
        }
        Ok(span)
    }

    /// Their contents are durable, but not yet their names.
    pub(super) fn finish(mut self) -> Result<Vec<DataFile>> {
        self.close().map(|()| self.done)
    }

    fn close(&mut self) -> Result<()> {
        let Some(mut open) = self.open.take() else { return Ok(()) };
        let trailer = open.push(&postcard::to_stdvec(&self.notes).expect("notes are plain data"));
        self.notes.clear();
        open.flush(&self.files)?;
        let listed = Listed { kind: self.kind, trailer, checksum: open.hasher.digest() };
        self.done.push(DataFile { listed, path: open.path });
        Ok(())
    }
}

struct Open {
    id: u64,
    path: Arc<Path>,
    file: File,
    /// With the piece, which has yet to be written.
    bytes: u64,
    piece: Vec<u8>,
    hasher: Xxh3,
}

impl Open {
    fn create(files: &Files, kind: Kind) -> Result<Open> {
        let id = rand::random();
        let file = File::create_new(files.path(kind, id))?;
        Ok(Open {
            id,
            path: files.register(kind, id),
            file,
            bytes: 0,
            piece: Vec::new(),
            hasher: Xxh3::new(),
        })
    }

    fn push(&mut self, record: &[u8]) -> Span {
        let span = Span { file: self.id, offset: self.bytes, bytes: record.len() as u64 + 8 };
        self.piece.extend_from_slice(record);
        self.piece.extend(span.checksum(record));
        self.bytes += span.bytes;
        span
    }

    fn flush(&mut self, files: &Files) -> Result<()> {
        self.hasher.update(&self.piece);
        for piece in self.piece.chunks(2 * PIECE_BYTES) {
            let written = self.file.write_all(piece).and_then(|()| self.file.sync_data());
            written.map_err(|error| Trouble::Io(format!("writing the objects: {error}")))?;
            files.pieces_written.fetch_add(1, Relaxed);
        }
        self.piece.clear();
        Ok(())
    }
}

fn damaged(path: &Path, how: &str) -> Trouble {
    Trouble::Damaged(format!("the objects: {} {how}", path.display()))
}

fn unreadable(path: &Path) -> impl Fn(io::Error) -> Trouble {
    move |error| Trouble::in_file(path, error, |error| Trouble::reading(&path.to_string_lossy(), &error))
}
