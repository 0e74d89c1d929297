//! A store in a temporary folder, asked one thing at a time.
#![allow(dead_code, reason = "each test program uses a part of this")]

pub mod format6;
pub mod format7;
pub mod growth;
pub mod image;
pub mod machine;
pub mod power;
pub mod workload;

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::RangeInclusive;
use std::path::Path;

use bytes::Bytes;
use crossbeam_channel::{Receiver, select, unbounded};
use unzoned_base::Key;
use unzoned_store::{Disk, Fault, Identity, OpenError, Options, Store};
use unzoned_wire::CellId;
use unzoned_wire::disk::{
    Append, Checkpoint, CheckpointJob, DiskReply, DiskRequest, Entry, Recovered, Stored,
};

/// Tiny sizes, so that a short test rotates, purges, merges and collects garbage.
pub fn options(dir: &Path) -> Options {
    let identity = Identity { cluster: "atlantis".into(), node: "n1".into() };
    Options { file_bytes: 16 << 10, log_bytes: 64 << 10, ..Options::new(dir, identity) }
}

/// Not by a child process, which would hold the locks of other tests' stores for a moment.
pub fn unpack(fixture: &str, into: &Path) {
    let packed = format!("{}/tests/fixtures/{fixture}", env!("CARGO_MANIFEST_DIR"));
    tar::Archive::new(flate2::read::GzDecoder::new(File::open(packed).unwrap())).unpack(into).unwrap();
}

pub struct Node {
    pub store: Store,
    pub faults: Receiver<Fault>,
}

impl Node {
    pub fn open(dir: &Path) -> Node {
        Node::with(options(dir)).unwrap()
    }

    /// Under whichever name the folder has, and with no note in memory.
    pub fn unproved(dir: &Path) -> Node {
        let usual = options(dir);
        let identity = Identity::read(dir).unwrap().unwrap_or(usual.identity.clone());
        Node::with(Options { identity, proves: false, proof_dir: dir.join("none"), ..usual }).unwrap()
    }

    pub fn with(options: Options) -> Result<Node, OpenError> {
        let (report, faults) = unbounded();
        let store = Store::open(options, move |fault| drop(report.send(fault)))?;
        Ok(Node { store, faults })
    }

    pub fn replica(&self, cell: u32) -> Result<Replica, Fault> {
        let (send, replies) = unbounded();
        let (disk, recovered) = self.store.recover(CellId(cell), move |reply| drop(send.send(reply)))?;
        Ok(Replica { disk, recovered, replies, faults: self.faults.clone() })
    }

    /// Everything, as replicas that started now would see it.
    pub fn contents(&self) -> Result<World, Fault> {
        let read = |CellId(cell)| {
            let replica = self.replica(cell)?;
            let objects = replica.objects()?;
            for (key, stored) in &objects {
                assert_eq!(
                    replica.load(key.as_str())?.as_ref(),
                    Some(stored),
                    "a load disagrees with a scan"
                );
            }
            let Recovered { checkpoint, state, entries, .. } = replica.recovered;
            Ok((cell, Contents { checkpoint, state, entries, objects }))
        };
        self.store.cells().into_iter().map(read).collect()
    }
}

pub type World = BTreeMap<u32, Contents>;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Contents {
    pub checkpoint: Option<Checkpoint>,
    pub state: Option<Bytes>,
    pub entries: Vec<Entry>,
    pub objects: BTreeMap<Key, Stored>,
}

pub struct Replica {
    pub disk: Disk,
    pub recovered: Recovered,
    pub replies: Receiver<DiskReply>,
    faults: Receiver<Fault>,
}

impl Replica {
    pub fn ask(&self, request: DiskRequest) -> Result<DiskReply, Fault> {
        self.disk.submit(request);
        select! {
            recv(self.replies) -> reply => Ok(reply.unwrap()),
            recv(self.faults) -> fault => Err(fault.unwrap()),
        }
    }

    pub fn load(&self, key: &str) -> Result<Option<Stored>, Fault> {
        match self.ask(DiskRequest::Load { ticket: 7, key: key.into() })? {
            DiskReply::Loaded { ticket: 7, stored, .. } => Ok(stored),
            other => panic!("a load was answered by {other:?}"),
        }
    }

    pub fn objects(&self) -> Result<BTreeMap<Key, Stored>, Fault> {
        let mut all = Vec::<(Key, Stored)>::new();
        loop {
            let after = all.last().map(|(key, _)| key.clone());
            match self.ask(DiskRequest::Scan { ticket: 8, after, max_bytes: 4096 })? {
                DiskReply::Scanned { ticket: 8, objects } if objects.is_empty() => {
                    let (scanned, objects) = (all.len(), BTreeMap::from_iter(all));
                    assert_eq!(objects.len(), scanned, "a scan gave an object twice");
                    return Ok(objects);
                }
                DiskReply::Scanned { ticket: 8, objects } => all.extend(objects),
                other => panic!("a scan was answered by {other:?}"),
            }
        }
    }
}

pub fn entries(indexes: RangeInclusive<u64>, term: u64) -> Vec<Entry> {
    let data = |index| format!("entry {index} of term {term}, ").repeat(8).into();
    indexes.map(|index| Entry { index, term, data: data(index), ..Entry::default() }).collect()
}

pub fn append(indexes: RangeInclusive<u64>, term: u64) -> DiskRequest {
    DiskRequest::Append(Append { entries: entries(indexes, term), ..Append::default() })
}

/// A checkpoint that sets each of `keys` to `value`.
pub fn checkpoint(index: u64, keys: &[&str], value: &[u8]) -> DiskRequest {
    let changes = keys.iter().map(|&key| (key.into(), Some(Bytes::copy_from_slice(value))));
    DiskRequest::Checkpoint(CheckpointJob::for_tests(index, 1, changes.collect()))
}
