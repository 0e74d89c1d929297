//! A file as a run of frames of objects. Each has its length and a checksum before it, and is checked before it is decoded.
//!
//! Each checksum builds on the last, so frames cannot be dropped or swapped, and the last stands for the file.
//! A frame is compressed by itself, if that makes it smaller. Some frames are [indexes](crate::index).

use std::io::Read;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use unzoned_api::Key;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::index::{self, Index};
use crate::{Folder, NewFile};

/// A frame is closed once it is this large.
pub(crate) const FULL_FRAME_BYTES: usize = 512 << 10;
/// In one that has no values.
pub(crate) const KEYS_IN_A_FRAME: usize = 4096;
pub(crate) const HEADER_BYTES: usize = 16;
/// A damaged length should not fill the memory.
const MAX_FRAME_BYTES: u64 = 1 << 28;
/// Nodes compress beside their players. Journal 380 has the other levels.
const ZSTD_LEVEL: i32 = 1;
/// No plain frame begins so: its first key would be longer than any is.
const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];
/// A bucket takes tens of milliseconds for each read, however small.
const READ_AHEAD_BYTES: u64 = 4 << 20;
/// So a file of this size is sooner read whole than by its index.
const SMALL_FILE_BYTES: u64 = 32 << 10;

pub(crate) type Objects = Vec<(Key, Bytes)>;

/// One file of an archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    #[serde(rename = "cell")]
    pub number: u32,
    pub objects: u64,
    pub bytes: u64,
    pub checksum: u64,
}

impl Part {
    pub fn new(number: u32) -> Part {
        Part { number, objects: 0, bytes: 0, checksum: 0 }
    }

    /// `prefix` is that of its layer.
    pub fn file(&self, prefix: &str) -> String {
        format!("{prefix}{}.objects", self.number)
    }

    fn end(&self) -> Cursor {
        Cursor { offset: self.bytes, checksum: self.checksum }
    }

    /// The value of one key.
    pub(crate) async fn find(self, folder: &impl Folder, prefix: &str, key: &Key) -> Result<Option<Bytes>> {
        let (mut reader, mut found) = (Reader::open(folder, prefix, self, Cursor::default()).await?, None);
        let is_worth_it = reader.size == self.bytes && reader.size > SMALL_FILE_BYTES;
        let indexed =
            if is_worth_it { index::search(folder, &reader.name, self.end(), key).await } else { None };
        let whole = Cursor::default()..Cursor { offset: reader.size, checksum: self.checksum };
        for stretch in indexed.unwrap_or_else(|| Vec::from_iter([whole])) {
            (reader.at, reader.size, reader.part.checksum) =
                (stretch.start, stretch.end.offset, stretch.end.checksum);
            // Only its end shows that a stretch is the one which the manifest means.
            while let Some(objects) = reader.read().await? {
                found = found.or(objects.into_iter().find(|it| it.0 == *key));
            }
        }
        Ok(found.map(|(_, bytes)| bytes))
    }
}

/// Makes the frames of a part. Each method adds some to `frames`.
pub(crate) struct Framer {
    /// So far.
    pub part: Part,
    index: Index,
}

impl Framer {
    pub fn new(number: u32) -> Framer {
        Framer { part: Part::new(number), index: Index::default() }
    }

    /// Returns the frame's size before it was compressed.
    pub fn frame(&mut self, objects: &[(Key, Bytes)], frames: &mut Vec<u8>) -> u64 {
        let room = objects.iter().map(|(key, bytes)| key.as_str().len() + bytes.len() + 8).sum::<usize>() + 8;
        let plain = postcard::to_extend(objects, Vec::with_capacity(room)).expect("objects are plain data");
        let packed = zstd::bulk::compress(&plain, ZSTD_LEVEL).ok().filter(|it| it.len() < plain.len());
        let is_full = self.index.add(self.part.end(), objects);
        self.append(packed.as_ref().unwrap_or(&plain), frames);
        self.part.objects += objects.len() as u64;
        if is_full {
            self.close(frames);
        }
        (HEADER_BYTES + plain.len()) as u64
    }

    /// Adds the index of the last frames. A file ends with one.
    pub fn close(&mut self, frames: &mut Vec<u8>) {
        let body = std::mem::take(&mut self.index).encode(self.part.end());
        self.append(&body, frames);
    }

    fn append(&mut self, body: &[u8], frames: &mut Vec<u8>) {
        self.part.checksum = xxh3_64_with_seed(body, self.part.checksum);
        frames.extend([body.len() as u64, self.part.checksum].map(u64::to_le_bytes).as_flattened());
        frames.extend(body);
        self.part.bytes += (HEADER_BYTES + body.len()) as u64;
    }
}

/// Writes a part that the tool makes by itself.
pub(crate) struct Writer<F: Folder> {
    framer: Framer,
    name: String,
    file: F::NewFile,
    filling: Objects,
    filling_bytes: usize,
}

impl<F: Folder> Writer<F> {
    pub async fn create(folder: &F, prefix: &str, number: u32) -> Result<Writer<F>> {
        let name = Part::new(number).file(prefix);
        let file = folder.create(&name).await.with_context(|| format!("cannot write {name}"))?;
        Ok(Writer { framer: Framer::new(number), name, file, filling: Vec::new(), filling_bytes: 0 })
    }

    pub fn bytes(&self) -> u64 {
        self.framer.part.bytes
    }

    pub async fn push(&mut self, objects: impl IntoIterator<Item = (Key, Bytes)>) -> Result<()> {
        for (key, bytes) in objects {
            self.filling_bytes += key.as_str().len() + bytes.len();
            self.filling.push((key, bytes));
            if self.filling_bytes >= FULL_FRAME_BYTES {
                self.flush(false).await?;
            }
        }
        Ok(())
    }

    pub async fn finish(mut self, folder: &F) -> Result<Part> {
        self.flush(true).await?;
        let (name, part) = (self.name, self.framer.part);
        self.file.finish().await.with_context(|| format!("cannot write {name}"))?;
        check_size(folder, &name, part).await.map(|()| part)
    }

    async fn flush(&mut self, is_last: bool) -> Result<()> {
        let (objects, mut frames) = (std::mem::take(&mut self.filling), Vec::new());
        self.filling_bytes = 0;
        if !objects.is_empty() {
            self.framer.frame(&objects, &mut frames);
        }
        if is_last {
            self.framer.close(&mut frames);
        }
        self.file.append(frames.into()).await.with_context(|| format!("cannot write {}", self.name))
    }
}

/// For a file that has just been finished.
pub(crate) async fn check_size(folder: &impl Folder, name: &str, part: Part) -> Result<()> {
    let size = folder.size(name).await.with_context(|| format!("cannot find {name}"))?;
    ensure!(size == part.bytes, "{name} has {size} bytes, though {} were written", part.bytes);
    Ok(())
}

fn unpack(body: Bytes) -> Option<Bytes> {
    if !body.starts_with(&ZSTD_MAGIC) {
        return Some(body);
    }
    let mut plain = Vec::new();
    zstd::Decoder::with_buffer(&body[..]).ok()?.take(MAX_FRAME_BYTES).read_to_end(&mut plain).ok()?;
    Some(plain.into())
}

/// A place between two frames.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Cursor {
    pub offset: u64,
    pub(crate) checksum: u64,
}

pub(crate) struct Reader<'a, F> {
    folder: &'a F,
    name: String,
    part: Part,
    size: u64,
    pub at: Cursor,
    /// Of the frames that it has read, as they were before they were compressed.
    pub plain_bytes: u64,
    /// What has been fetched of the file from the cursor on.
    ahead: Bytes,
}

impl<'a, F: Folder> Reader<'a, F> {
    pub async fn open(folder: &'a F, prefix: &str, part: Part, at: Cursor) -> Result<Reader<'a, F>> {
        let name = part.file(prefix);
        let size = folder.size(&name).await.with_context(|| format!("cannot read {name}")).context(Unread)?;
        Ok(Reader { folder, name, part, size, at, plain_bytes: 0, ahead: Bytes::new() })
    }

    /// `None` at the end of the file, if it is the whole of the part.
    pub async fn read(&mut self) -> Result<Option<Objects>> {
        self.next().await.context(Unread)
    }

    async fn next(&mut self) -> Result<Option<Objects>> {
        let name = self.name.clone();
        if self.at.offset == self.size {
            ensure!(
                self.at.checksum == self.part.checksum,
                "{name} is cut short, or belongs to another backup"
            );
            return Ok(None);
        }
        let mut header = self.take(HEADER_BYTES as u64).await?;
        let (length, checksum) = (header.get_u64_le(), header.get_u64_le());
        ensure!(length < MAX_FRAME_BYTES, "{name} fails its checksum");
        let body = self.take(length).await?;
        self.at.checksum = xxh3_64_with_seed(&body, self.at.checksum);
        ensure!(self.at.checksum == checksum, "{name} fails its checksum");
        let plain = unpack(body).inspect(|it| self.plain_bytes += (HEADER_BYTES + it.len()) as u64);
        let objects = plain.and_then(|it| postcard::from_bytes(&it).ok());
        objects.map(Some).with_context(|| format!("{name} makes no sense"))
    }

    async fn take(&mut self, bytes: u64) -> Result<Bytes> {
        let (name, start) = (&self.name, self.at.offset);
        ensure!(start.saturating_add(bytes) <= self.size, "{name} is cut short");
        if (self.ahead.len() as u64) < bytes {
            let range = start + self.ahead.len() as u64..self.size.min(start + bytes + READ_AHEAD_BYTES);
            let more = self.folder.read(name, range).await.with_context(|| format!("cannot read {name}"))?;
            self.ahead = [&self.ahead[..], &more].concat().into();
            ensure!(self.ahead.len() as u64 >= bytes, "{name} is cut short");
        }
        self.at.offset += bytes;
        Ok(self.ahead.split_to(bytes as usize))
    }
}

/// A part could not be read, which may also be the store's fault.
#[derive(Debug, thiserror::Error)]
#[error("it is damaged or partial")]
pub(crate) struct Unread;
