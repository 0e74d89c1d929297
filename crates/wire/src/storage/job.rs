//! A checkpoint that has yet to be written.

use std::sync::Arc;

use bytes::Bytes;
use unzoned_base::Key;

use super::changes::{Change, Changes};
use super::delta::Delta;
use super::layer::Layer;
use super::records::Checkpoint;

/// A cell's books. They may be large, so they are encoded on the disk's thread.
pub trait Encode: std::fmt::Debug + Send + Sync {
    fn encode(&self) -> Bytes;
}

impl Encode for Bytes {
    fn encode(&self) -> Bytes {
        self.clone()
    }
}

/// The work of one checkpoint, to be done off the cell's thread.
#[derive(Debug)]
pub struct CheckpointJob {
    index: u64,
    term: u64,
    digest: u64,
    marks: Vec<u8>,
    books: Box<dyn Encode>,
    objects: Arc<Layer>,
}

impl CheckpointJob {
    pub fn new(
        index: u64,
        term: u64,
        digest: u64,
        books: Box<dyn Encode>,
        objects: Arc<Layer>,
    ) -> CheckpointJob {
        CheckpointJob { index, term, digest, marks: Vec::new(), books, objects }
    }

    /// A job that puts or deletes whole objects, for testing a store.
    pub fn for_tests(index: u64, term: u64, objects: Vec<(Key, Option<Bytes>)>) -> CheckpointJob {
        CheckpointJob::with_deltas_for_tests(index, term, objects, [])
    }

    /// The same, with deltas after the whole objects.
    pub fn with_deltas_for_tests(
        index: u64,
        term: u64,
        objects: Vec<(Key, Option<Bytes>)>,
        deltas: impl IntoIterator<Item = (Key, Delta)>,
    ) -> CheckpointJob {
        let mut layer = Layer::default();
        for (key, bytes) in objects {
            layer.push(key, index, (&bytes.map_or(Change::Delete, Change::Put)).into());
        }
        deltas.into_iter().for_each(|(key, delta)| layer.push(key, index, (&Change::Patch(delta)).into()));
        layer.link();
        CheckpointJob::new(index, term, 0, Box::new(Bytes::from("books")), Arc::new(layer))
    }

    pub fn with_marks(self, marks: Vec<u8>) -> CheckpointJob {
        CheckpointJob { marks, ..self }
    }

    /// The last entry that it covers.
    pub fn index(&self) -> u64 {
        self.index
    }

    /// The objects that changed since the last checkpoint, in no particular order.
    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.objects.keys()
    }

    /// The same, each with the entry of its last change.
    pub fn last_changes(&self) -> impl Iterator<Item = (&Key, u64)> {
        self.objects.last_changes()
    }

    /// Makes [`CheckpointJob::changes`] quicker for these keys, if they are few.
    pub fn prefetch(&self, keys: &[&Key]) {
        self.objects.prefetch(keys);
    }

    pub fn changes(&self, key: &Key) -> Changes {
        let mut changes = Changes::default();
        self.objects.read(key, &mut changes);
        changes
    }

    /// Encodes the checkpoint.
    pub fn checkpoint(&self) -> Checkpoint {
        Checkpoint::new(self.index, self.term, self.books.encode(), &self.marks, self.digest)
    }
}
