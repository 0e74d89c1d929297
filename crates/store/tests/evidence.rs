//! What counts as evidence that a folder has lost entries, over random lives of one node on two machines.
//!
//! 1. Evidence of a loss is neither erased nor ignored until the loss is mended or accepted.
//! 2. A folder that has every entry is never marked.
#![cfg(target_os = "linux")]

mod support;

use std::collections::BTreeSet;
use std::fs;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use support::image::Image;
use support::{Node, append, options};
use tempfile::{TempDir, tempdir_in};
use unzoned_store::{DEFAULT_PROOF_DIR, Options, accept_loss, drop_proof};
use unzoned_wire::CellId;
use unzoned_wire::disk::Milestone;

/// By their places in the order in which the node logged them.
type Entries = BTreeSet<usize>;

#[derive(Clone, Default)]
struct Folder {
    image: Image,
    logged: Entries,
    /// It has caught up with so many of the first entries, or has been told of them and given them up.
    settled: usize,
    /// So many had been logged by then. To accept a loss may give up more than the node had been told of.
    excused: usize,
    told_of: usize,
    /// It has neither heard from etcd nor caught up since a start that proved nothing.
    is_unchecked: bool,
}

/// What a machine's note, or etcd, must know.
#[derive(Clone, Default)]
struct Witness {
    entries: Entries,
    /// It has never heard of an entry from this one on.
    end: usize,
    milestone: Option<Milestone>,
}

impl Folder {
    fn end(&self) -> usize {
        self.logged.last().map_or(0, |last| last + 1)
    }

    fn lacks(&self, witness: &Witness) -> Entries {
        witness.entries.range(self.excused..).copied().filter(|it| !self.logged.contains(it)).collect()
    }
}

impl Witness {
    fn learn(&mut self, folder: &Folder, is_marked: bool) {
        if !is_marked {
            self.entries.retain(|&it| it >= folder.excused);
        }
        let has_passed = !is_marked && folder.end() >= self.end;
        self.entries.extend(folder.logged.range(if has_passed { 0 } else { self.end }..));
        self.end = self.end.max(folder.end());
    }
}

struct World {
    random: StdRng,
    story: String,
    place: TempDir,
    /// The cell of each entry.
    cells: Vec<u32>,
    folder: Folder,
    copies: Vec<Folder>,
    machine: usize,
    notes: [Witness; 2],
    etcd: Witness,
    old_etcds: Vec<Witness>,
    clock_us: u64,
    has_clock_gone_back: bool,
}

impl World {
    fn new(seed: u64) -> World {
        World {
            random: StdRng::seed_from_u64(seed),
            story: format!("seed {seed}:\n"),
            place: tempdir_in(DEFAULT_PROOF_DIR).unwrap(),
            cells: Vec::new(),
            folder: Folder::default(),
            copies: vec![Folder::default()],
            machine: 0,
            notes: Default::default(),
            etcd: Witness::default(),
            old_etcds: vec![Witness::default()],
            clock_us: 1 << 50,
            has_clock_gone_back: false,
        }
    }

    fn happens(&mut self, chance: f64, what: &str) -> bool {
        let happens = self.random.random_bool(chance);
        if happens {
            self.story += &format!("{what}, ");
        }
        happens
    }

    fn options(&self) -> Options {
        let [dir, proof_dir] = ["disk", &self.machine.to_string()].map(|it| self.place.path().join(it));
        fs::create_dir_all(&proof_dir).unwrap();
        let usual = Options::new(&dir, options(&dir).identity);
        Options {
            proof_dir,
            awaits_check: true,
            clock_us: Some(self.clock_us),
            readers: 1,
            writers: 1,
            ..usual
        }
    }

    fn suffer_while_stopped(&mut self) {
        self.clock_us += 1_000_000;
        if self.happens(0.03, "the clock goes back") {
            (self.clock_us, self.has_clock_gone_back) = (self.clock_us - 3_600_000_000, true);
        }
        if self.happens(0.15, "on the other machine") {
            self.machine ^= 1;
        }
        if self.happens(0.4, "reboot") {
            drop_proof(&self.options().proof_dir, &self.options().identity).unwrap();
            self.notes[self.machine] = Witness::default();
        }
        if self.happens(0.1, "empty folder") {
            self.folder = Folder::default();
        } else if self.happens(0.25, "some copy") {
            let recent = &self.copies[self.copies.len().saturating_sub(8)..];
            self.folder = recent.choose(&mut self.random).unwrap().clone();
        } else if self.happens(0.4, "the folder with the last entry") {
            self.folder = self.copies.iter().max_by_key(|it| it.end()).unwrap().clone();
        }
        if self.happens(0.08, "etcd wiped") {
            self.etcd = Witness::default();
        } else if self.happens(0.08, "etcd restored") {
            self.etcd = self.old_etcds.choose(&mut self.random).unwrap().clone();
        }
    }

    fn live(&mut self) {
        let dir = self.options().dir;
        drop(fs::remove_dir_all(&dir));
        self.folder.image.write_to(&dir);
        self.story += &format!("starts with {:?}, ", self.folder.logged);
        let node = Node::with(self.options()).unwrap();
        self.folder.is_unchecked |= node.store.doubt().is_some();
        self.check(&node, &self.notes[self.machine].clone());
        self.work(&node, 0.25);
        if self.happens(0.65, "hears etcd") {
            self.etcd.milestone.into_iter().for_each(|it| node.store.hear_of(it).unwrap());
            node.store.note_checked().unwrap();
            self.folder.is_unchecked = false;
            self.check(&node, &self.etcd.clone());
            self.work(&node, 0.5);
            if self.happens(0.9, "tells etcd") {
                self.etcd.milestone = node.store.milestone();
                self.etcd.learn(&self.folder, node.store.loss_code().is_some());
                self.old_etcds.push(self.etcd.clone());
            }
            self.work(&node, 0.15);
        }
        let code = node.store.loss_code();
        self.notes[self.machine].learn(&self.folder, code.is_some());
        // A store writes nothing as it stops, so this is also a crash.
        drop(node);
        code.into_iter().for_each(|code| self.maybe_accept(&code));
        self.copy();
        self.story += "stops\n";
    }

    fn work(&mut self, node: &Node, chance: f64) {
        // Nothing but the clock can put an entry after one that the node has never been told of.
        let is_told = self.folder.told_of.max(self.folder.end()) == self.cells.len();
        if (is_told || !self.has_clock_gone_back) && self.happens(chance, "logs") {
            let cell = self.random.random_range(1..=3);
            node.replica(cell).unwrap().ask(append(1..=1, 1)).unwrap();
            self.folder.logged.insert(self.cells.len());
            self.cells.push(cell);
            if self.happens(0.2, "is copied") {
                self.copy();
            }
            if self.happens(0.6, "catches up") {
                // A folder that every witness has passed has no reason to think that it has replaced another.
                if std::mem::take(&mut self.folder.is_unchecked) || node.store.loss_code().is_some() {
                    self.folder.settled = self.cells.len();
                }
                self.folder.excused = self.cells.len();
                review(node, Some(node.store.lineage()));
            }
        }
        node.store.loss_code().into_iter().for_each(|code| self.maybe_accept(&code));
        review(node, None);
        self.check(node, &Witness::default());
    }

    fn maybe_accept(&mut self, code: &str) {
        if self.happens(0.06, "the loss is accepted") {
            assert!(accept_loss(&self.options().dir, code).unwrap());
            self.folder.settled = self.folder.settled.max(self.folder.told_of);
            self.folder.excused = self.cells.len();
        }
    }

    fn copy(&mut self) {
        self.folder.image = Image::of(&self.options().dir);
        self.copies.push(self.folder.clone());
    }

    fn check(&mut self, node: &Node, witness: &Witness) {
        let World { folder, cells, story, .. } = self;
        folder.told_of = folder.told_of.max(witness.entries.last().map_or(0, |last| last + 1));
        for entry in folder.lacks(witness) {
            assert!(
                node.store.has_lost_writes(CellId(cells[entry])),
                "{story}and does not miss entry {entry}"
            );
        }
        if (folder.settled..cells.len()).all(|it| folder.logged.contains(&it)) {
            assert_eq!(node.store.loss_code(), None, "{story}and is marked though it has everything");
        }
    }
}

/// As a node does.
fn review(node: &Node, caught_up_under: Option<u64>) {
    if node.store.has_loss_to_review() {
        node.store.review_loss(caught_up_under).unwrap();
    }
}

#[test]
fn a_folder_is_marked_if_a_witness_knew_of_an_entry_that_it_lacks_and_never_if_it_has_them_all() {
    let seeds = std::env::var("UNZONED_LINEAGE_SEEDS").map_or(60, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let mut world = World::new(seed);
        for _ in 0..16 {
            world.suffer_while_stopped();
            world.live();
        }
    }
}
