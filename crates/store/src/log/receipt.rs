//! The number of the log's last write, in a file of its own, for a store that has a cell's only copy.
//!
//! A last write that has been damaged looks just like one that a power cut tore, and is dropped. But only a whole one can have been
//! answered. So its number is synced here after the write and before the answer, and a log that ends sooner has lost it.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::engines::Pairing;
use crate::error::is_disks_error;
use crate::record::{self, if_present, replace_file, sync_dir};

const NAME: &str = "receipt";
/// The file has two slots that are written in turn. Each is a sector, so a tear spares the other.
const SLOT_BYTES: usize = 4096;

pub(crate) struct Receipts {
    dir: PathBuf,
    are_wanted: AtomicBool,
    /// From this run's first.
    file: OnceLock<File>,
}

/// Of a fixed length.
type Receipt = ([u8; 8], [u8; 8]);
const RECEIPT_BYTES: usize = 24;

fn encode(Pairing { id, own, .. }: Pairing) -> Vec<u8> {
    record::encode(NAME.as_bytes(), &(id.to_le_bytes(), own.to_le_bytes()))
}

impl Receipts {
    pub(super) fn new(dir: &Path) -> Receipts {
        Receipts { dir: dir.into(), are_wanted: false.into(), file: OnceLock::new() }
    }

    /// The last write of the pair `id` that has one. One that is itself damaged shows nothing.
    pub(crate) fn last(&self, id: u64) -> io::Result<Option<u64>> {
        let bytes = match if_present(fs::read(self.dir.join(NAME))) {
            Err(error) if is_disks_error(&error) => None,
            other => other?,
        };
        let decode =
            |slot: &[u8]| record::decode::<Receipt>(NAME.as_bytes(), slot.get(..RECEIPT_BYTES)?).ok();
        let receipts = bytes.iter().flat_map(|it| it.chunks(SLOT_BYTES)).filter_map(decode);
        Ok(receipts.filter(|it| it.0 == id.to_le_bytes()).map(|(_, own)| u64::from_le_bytes(own)).max())
    }

    /// For when the loss that they show has been recorded or accepted, since the log will use those numbers again.
    pub(crate) fn discard(&self) -> io::Result<()> {
        fs::remove_file(self.dir.join(NAME))?;
        sync_dir(&self.dir)
    }

    /// Those that are on disk stay true, whether or not more are wanted.
    pub(crate) fn want(&self, are_wanted: bool) {
        self.are_wanted.store(are_wanted, Ordering::Release);
    }

    /// The write must have been synced, and no other may be under way.
    pub(super) fn give(&self, write: Pairing) -> io::Result<()> {
        if !self.are_wanted.load(Ordering::Acquire) {
            return Ok(());
        }
        let mut slot = encode(write);
        if let Some(file) = self.file.get() {
            file.write_all_at(&slot, write.own % 2 * SLOT_BYTES as u64)?;
            return file.sync_data();
        }
        slot.resize(SLOT_BYTES, 0);
        replace_file(&self.dir, NAME, &slot.repeat(2))?;
        let file = File::options().write(true).open(self.dir.join(NAME))?;
        self.file.get_or_init(|| file);
        Ok(())
    }
}
