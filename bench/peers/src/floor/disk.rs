//! One preallocated file, written round and round past the page cache. All three logs of a node share it.

use std::fs::File;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result};
use memmap2::MmapMut;

const BLOCK_BYTES: usize = 4096;
const CHUNK_BYTES: usize = 4 << 20;
const FILE_BYTES: usize = 16 * CHUNK_BYTES;

pub struct Disk {
    file: File,
    aligned: MmapMut,
    at: usize,
}

impl Disk {
    pub fn create() -> Result<Disk> {
        let file = File::create_new("wal").context("cannot make the log")?;
        #[cfg(target_os = "linux")]
        rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::DIRECT).context("the floor needs a real disk")?;
        let mut disk = Disk { file, aligned: pages(CHUNK_BYTES)?, at: 0 };
        // Real zeros and not holes, so that no later sync has to touch the file system's journal.
        disk.write_and_sync(&vec![0; FILE_BYTES])?;
        Ok(disk)
    }

    pub fn write_and_sync(&mut self, bytes: &[u8]) -> Result<()> {
        for chunk in bytes.chunks(CHUNK_BYTES) {
            let padded = chunk.len().next_multiple_of(BLOCK_BYTES);
            self.aligned[..chunk.len()].copy_from_slice(chunk);
            self.aligned[chunk.len()..padded].fill(0);
            self.at = if self.at + padded > FILE_BYTES { 0 } else { self.at };
            self.file.write_all_at(&self.aligned[..padded], self.at as u64)?;
            self.at += padded;
        }
        Ok(self.file.sync_data()?)
    }
}

/// Zeroed, aligned memory, in huge pages if the kernel grants them.
pub fn pages(bytes: usize) -> Result<MmapMut> {
    let mut pages = MmapMut::map_anon(bytes)?;
    #[cfg(target_os = "linux")]
    let _ = pages.advise(memmap2::Advice::HugePage);
    pages.fill(0);
    Ok(pages)
}
