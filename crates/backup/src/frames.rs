//! A file as a run of frames. Each has its length and a checksum before it, and is checked before it is decoded.

use std::io::Read;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Folder;

/// A frame of objects is closed once it is this large.
const FULL_FRAME_BYTES: usize = 512 << 10;
const HEADER_BYTES: usize = 16;

/// Each checksum builds on the last, so frames cannot be dropped or swapped, and the last stands for the file.
pub(crate) struct Writer<'a> {
    folder: &'a dyn Folder,
    name: String,
    pub checksum: u64,
    pub bytes: u64,
}

impl<'a> Writer<'a> {
    /// Replaces any file of that name.
    pub fn create(folder: &'a dyn Folder, name: String) -> Result<Writer<'a>> {
        let created = folder.remove(&name).and_then(|()| folder.append(&name, &[]));
        created.with_context(|| format!("cannot write {name}"))?;
        Ok(Writer { folder, name, checksum: 0, bytes: 0 })
    }

    pub fn write(&mut self, contents: &impl Serialize) -> Result<()> {
        let mut frame = postcard::to_io(contents, vec![0; HEADER_BYTES])?;
        let (header, body) = frame.split_at_mut(HEADER_BYTES);
        self.checksum = xxh3_64_with_seed(body, self.checksum);
        header.copy_from_slice([body.len() as u64, self.checksum].map(u64::to_le_bytes).as_flattened());
        self.bytes += frame.len() as u64;
        self.folder.append(&self.name, &frame).with_context(|| format!("cannot write {}", self.name))
    }
}

/// Gathers small things into frames.
pub(crate) struct Packer<'a, T> {
    writer: Writer<'a>,
    items: Vec<T>,
    bytes: usize,
}

impl<'a, T: Serialize> Packer<'a, T> {
    pub fn create(folder: &'a dyn Folder, name: String) -> Result<Packer<'a, T>> {
        Ok(Packer { writer: Writer::create(folder, name)?, items: Vec::new(), bytes: 0 })
    }

    pub fn push(&mut self, item: T, bytes: usize) -> Result<()> {
        self.items.push(item);
        self.bytes += bytes;
        if self.bytes >= FULL_FRAME_BYTES {
            self.bytes = 0;
            self.writer.write(&std::mem::take(&mut self.items))?;
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<Writer<'a>> {
        self.writer.write(&self.items)?;
        Ok(self.writer)
    }
}

pub(crate) struct Reader {
    file: Box<dyn Read>,
    name: String,
    pub checksum: u64,
}

impl Reader {
    pub fn open(folder: &dyn Folder, name: &str) -> Result<Reader> {
        let file = folder.open(name).with_context(|| format!("cannot read {name}"))?;
        Ok(Reader { file, name: name.into(), checksum: 0 })
    }

    /// `None` at the end of the file.
    pub fn read<T: DeserializeOwned>(&mut self) -> Result<Option<T>> {
        let header = self.take(HEADER_BYTES as u64)?;
        let (length, checksum) = match header.as_chunks() {
            ([], []) => return Ok(None),
            (&[length, checksum], _) => (u64::from_le_bytes(length), u64::from_le_bytes(checksum)),
            _ => anyhow::bail!("{} is cut short", self.name),
        };
        // No cell's books are this large, and a damaged length should not fill the memory.
        ensure!(length < 1 << 31, "{} fails its checksum", self.name);
        let body = self.take(length)?;
        ensure!(body.len() as u64 == length, "{} is cut short", self.name);
        self.checksum = xxh3_64_with_seed(&body, self.checksum);
        ensure!(self.checksum == checksum, "{} fails its checksum", self.name);
        postcard::from_bytes(&body).map(Some).with_context(|| format!("{} makes no sense", self.name))
    }

    fn take(&mut self, limit: u64) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        let read = self.file.by_ref().take(limit).read_to_end(&mut bytes);
        read.map(|_| bytes).with_context(|| format!("cannot read {}", self.name))
    }
}
