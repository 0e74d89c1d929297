//! A file as a run of frames of objects. Each has its length and a checksum before it, and is checked before it is decoded.
//!
//! Each checksum builds on the last, so frames cannot be dropped or swapped, and the last stands for the file.

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use unzoned_api::Key;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Folder;

/// A frame is closed once it is this large.
pub(crate) const FULL_FRAME_BYTES: usize = 512 << 10;
const HEADER_BYTES: usize = 16;
/// A bucket takes tens of milliseconds for each read, however small.
const READ_AHEAD_BYTES: u64 = 4 << 20;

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

    pub fn file(&self) -> String {
        format!("{}.objects", self.number)
    }

    /// Adds the file's next frame to `frames`.
    pub fn frame(&mut self, objects: &[(Key, Bytes)], frames: &mut Vec<u8>) {
        let start = frames.len();
        frames.extend([0; HEADER_BYTES]);
        postcard::to_io(objects, &mut *frames).expect("objects are plain data");
        let (header, body) = frames[start..].split_at_mut(HEADER_BYTES);
        self.checksum = xxh3_64_with_seed(body, self.checksum);
        header.copy_from_slice([body.len() as u64, self.checksum].map(u64::to_le_bytes).as_flattened());
        self.bytes += (frames.len() - start) as u64;
        self.objects += objects.len() as u64;
    }
}

/// A place between two frames.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Cursor {
    pub offset: u64,
    checksum: u64,
}

pub(crate) struct Reader<'a, F> {
    folder: &'a F,
    part: Part,
    size: u64,
    pub at: Cursor,
    /// What has been fetched of the file from the cursor on.
    ahead: Bytes,
}

impl<'a, F: Folder> Reader<'a, F> {
    pub async fn open(folder: &'a F, part: Part, at: Cursor) -> Result<Reader<'a, F>> {
        let size = folder.size(&part.file()).await.with_context(|| format!("cannot read {}", part.file()));
        Ok(Reader { folder, part, size: size.context(DAMAGED)?, at, ahead: Bytes::new() })
    }

    /// `None` at the end of the file, if it is the whole of the part.
    pub async fn read(&mut self) -> Result<Option<Objects>> {
        self.next().await.context(DAMAGED)
    }

    async fn next(&mut self) -> Result<Option<Objects>> {
        let name = self.part.file();
        if self.at.offset == self.size {
            ensure!(
                self.at.checksum == self.part.checksum,
                "{name} is cut short, or belongs to another backup"
            );
            return Ok(None);
        }
        let mut header = self.take(HEADER_BYTES as u64).await?;
        let (length, checksum) = (header.get_u64_le(), header.get_u64_le());
        // A damaged length should not fill the memory.
        ensure!(length < 1 << 28, "{name} fails its checksum");
        let body = self.take(length).await?;
        self.at.checksum = xxh3_64_with_seed(&body, self.at.checksum);
        ensure!(self.at.checksum == checksum, "{name} fails its checksum");
        postcard::from_bytes(&body).map(Some).with_context(|| format!("{name} makes no sense"))
    }

    async fn take(&mut self, bytes: u64) -> Result<Bytes> {
        let (name, start) = (self.part.file(), self.at.offset);
        ensure!(start.saturating_add(bytes) <= self.size, "{name} is cut short");
        if (self.ahead.len() as u64) < bytes {
            let range = start + self.ahead.len() as u64..self.size.min(start + bytes + READ_AHEAD_BYTES);
            let more = self.folder.read(&name, range).await.with_context(|| format!("cannot read {name}"))?;
            self.ahead = [&self.ahead[..], &more].concat().into();
            ensure!(self.ahead.len() as u64 >= bytes, "{name} is cut short");
        }
        self.at.offset += bytes;
        Ok(self.ahead.split_to(bytes as usize))
    }
}

const DAMAGED: &str = "it is damaged or partial";
