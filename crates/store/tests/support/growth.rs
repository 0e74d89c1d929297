//! A store that is written to until it is large or old, with all of its sizes divided by one number.
//!
//! `UNZONED_SHRINK=1` gives a node's real sizes. That takes minutes, and some gigabytes in `TMPDIR`.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tempfile::TempDir;
use unzoned_base::{Key, SLOTS, Slot};
use unzoned_store::Options;
use unzoned_wire::CellId;
use unzoned_wire::disk::{CheckpointJob, DiskRequest};

use super::{Node, Replica, options};

/// A checkpoint takes a fraction of a second, and one that waits for compactions some seconds.
const PATIENCE: Duration = Duration::from_secs(90);

pub struct Growth {
    pub shrink: u64,
    pub replica: Replica,
    /// Taken away if it hangs, since dropping it would wait.
    node: Option<Node>,
    dir: TempDir,
    index: u64,
}

impl Growth {
    pub fn new() -> Growth {
        Growth::with(std::env::var("UNZONED_SHRINK").map_or(64, |shrink| shrink.parse().unwrap()))
    }

    pub fn with(shrink: u64) -> Growth {
        let dir = tempfile::tempdir().unwrap();
        let real = Options::new(dir.path(), options(dir.path()).identity);
        let node =
            Node::with(Options { proves: false, file_bytes: real.file_bytes / shrink, ..real }).unwrap();
        Growth { shrink, replica: node.replica(1).unwrap(), node: Some(node), dir, index: 0 }
    }

    /// One checkpoint.
    pub fn write(&mut self, kind: &str, names: impl Iterator<Item = u64>, bytes: usize) {
        let byte = (self.index + 1) as u8;
        self.set(kind, names, Some(vec![byte; bytes].into()));
    }

    pub fn delete(&mut self, kind: &str, names: impl Iterator<Item = u64>) {
        self.set(kind, names, None);
    }

    /// What follows is written to this cell.
    pub fn turn_to(&mut self, cell: u32) {
        self.replica = self.node.as_ref().unwrap().replica(cell).unwrap();
    }

    /// Writes or deletes objects that were all made in one slot, and sort after the others.
    pub fn write_minted(&mut self, names: impl Iterator<Item = u64>, bytes: Option<usize>) {
        self.checkpoint(
            names.map(|n| Key::minted("reply", Slot(SLOTS - 1), n)),
            bytes.map(|bytes| vec![1; bytes].into()),
        );
    }

    fn set(&mut self, kind: &str, names: impl Iterator<Item = u64>, value: Option<Bytes>) {
        self.checkpoint(names.map(|n| Key::new(kind, &n.to_string())), value);
    }

    fn checkpoint(&mut self, keys: impl Iterator<Item = Key>, value: Option<Bytes>) {
        self.index += 1;
        let objects = BTreeSet::from_iter(keys).into_iter().map(|key| (key, value.clone()));
        let job = CheckpointJob::for_tests(self.index, 1, objects.collect());
        self.replica.disk.submit(DiskRequest::Checkpoint(job));
        if self.replica.replies.recv_timeout(PATIENCE).is_err() {
            std::mem::forget(self.node.take());
            panic!("checkpoint {} never ended. Fault: {:?}", self.index, self.replica.faults.try_recv());
        }
    }

    pub fn erase(&self) {
        self.node.as_ref().unwrap().store.erase(CellId(1)).unwrap();
    }

    /// Waits until the objects take no more room than this.
    pub fn assert_shrinks_to(&self, bytes: u64) {
        let deadline = Instant::now() + PATIENCE;
        while let taken = self.bytes_on_disk()
            && taken > bytes
        {
            assert!(Instant::now() < deadline, "the objects take {taken} bytes, and may take {bytes}");
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    fn bytes_on_disk(&self) -> u64 {
        fn size(path: &Path) -> u64 {
            match fs::read_dir(path) {
                Ok(entries) => entries.flatten().map(|entry| size(&entry.path())).sum(),
                Err(_) => fs::metadata(path).map_or(0, |file| file.len()),
            }
        }
        size(&self.dir.path().join("data/objects"))
    }
}
