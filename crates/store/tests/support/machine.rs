//! A machine with a disk, and a memory for the store's note.

use std::cell::Cell;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use tempfile::{TempDir, tempdir, tempdir_in};
use unzoned_store::{CaughtUp, DEFAULT_PROOF_DIR, Doubt, Options};

use super::image::Image;
use super::{Node, append, checkpoint, options};

pub struct Machine {
    pub memory: TempDir,
    pub disk: TempDir,
}

impl Machine {
    pub fn new() -> Machine {
        Machine { memory: tempdir_in(DEFAULT_PROOF_DIR).unwrap(), disk: tempdir().unwrap() }
    }

    /// The sizes are such that all stays in one log file.
    pub fn options(&self) -> Options {
        let dir = self.disk.path();
        Options { proof_dir: self.memory.path().into(), ..Options::new(dir, options(dir).identity) }
    }

    pub fn start(&self) -> Node {
        Node::with(self.options()).unwrap()
    }

    /// Starts, writes to the log and then to the objects, and stops. Returns the lineage that it had.
    pub fn run(&self) -> u64 {
        let node = self.start();
        write_log(&node);
        write_objects(&node);
        lineage(&node)
    }

    pub fn copy(&self) -> Image {
        Image::of(self.disk.path())
    }

    pub fn put_back(&self, copy: &Image) {
        fs::remove_dir_all(self.disk.path()).unwrap();
        fs::rename(copy.restore().keep(), self.disk.path()).unwrap();
    }

    pub fn note(&self) -> PathBuf {
        let only = |dir: &Path| fs::read_dir(dir).unwrap().next().unwrap().unwrap().path();
        only(&only(self.memory.path()))
    }

    /// A note that is written late passes for a copy. So the start is made again until the kernel shows that it was not.
    pub fn start_and_copy_note(&self) -> (Node, TempDir) {
        loop {
            let (node, early) = (self.start(), tempdir_in(DEFAULT_PROOF_DIR).unwrap());
            let copy = early.path().join(self.note().file_name().unwrap());
            fs::copy(self.note(), &copy).unwrap();
            let copied_ms =
                copy.metadata().map(|it| it.ctime() * 1000 + it.ctime_nsec() / 1_000_000).unwrap();
            if copied_ms <= node.store.milestone().unwrap().at_ms + 100 {
                return (node, early);
            }
        }
    }

    /// Only its folder is moved, which leaves its time alone.
    pub fn put_note_back(&self, early: TempDir) {
        let folder = self.note().parent().unwrap().to_owned();
        fs::set_permissions(&early, fs::metadata(&folder).unwrap().permissions()).unwrap();
        fs::remove_dir_all(&folder).and_then(|()| fs::rename(early.keep(), folder)).unwrap();
    }

    /// Starts, which must end `old`, and says why it did.
    #[track_caller]
    pub fn doubt(&self, old: u64) -> Doubt {
        let node = self.start();
        assert_ne!(lineage(&node), old);
        node.store.doubt().unwrap().clone()
    }
}

pub fn lineage(node: &Node) -> u64 {
    node.replica(1).unwrap().recovered.lineage
}

pub fn write_log(node: &Node) {
    node.replica(1).unwrap().ask(append(1..=3, 1)).unwrap();
}

thread_local! {
    /// The test's latest term, and that of its last muster.
    static TERM: Cell<u64> = const { Cell::new(10) };
    static FOUNDED_IN: Cell<u64> = const { Cell::new(1) };
}

/// Logs entries that come after all that any folder has.
pub fn go_on(node: &Node, cell: u32) {
    TERM.set(TERM.get() + 1);
    node.replica(cell).unwrap().ask(append(1..=3, TERM.get())).unwrap();
}

/// What a node does when all its replicas are counted, each with an identity that lasts as long as the lineage.
pub fn catch_up(node: &Node, is_mustered: bool) {
    if is_mustered {
        FOUNDED_IN.set(TERM.get());
    }
    let (identity, founded_in) = (node.store.lineage(), FOUNDED_IN.get());
    let replicas = node.store.cells().into_iter().map(|cell| CaughtUp { cell, identity, founded_in });
    node.store.note_caught_up(&Vec::from_iter(replicas)).unwrap();
    if node.store.has_loss_to_review() {
        node.store.review_loss(Some(identity)).unwrap();
    }
}

pub fn write_objects(node: &Node) {
    node.replica(1).unwrap().ask(checkpoint(3, &["a"], b"value")).unwrap();
}
