//! What counts as evidence that a folder has lost entries, over random lives of one node on two machines.
//!
//! 1. Evidence of a loss is neither erased nor ignored until the loss is mended or accepted.
//! 2. A folder that has every entry is never marked.
//!
//! Each cell has one true log, from which the node copies. It also logs tails that never commit.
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
use unzoned_store::{CaughtUp, DEFAULT_PROOF_DIR, Options, accept_loss, drop_proof};
use unzoned_wire::CellId;
use unzoned_wire::disk::Milestone;

/// The first and the last differ by 64.
const CELLS: [u32; 3] = [1, 2, 65];

#[derive(Clone, Default)]
struct Folder {
    image: Image,
    cells: [Part; 3],
    /// It lacked a write when it was marked, and has since neither caught up in every cell nor had that accepted.
    may_be_marked: bool,
}

/// What a folder has of one cell.
#[derive(Clone, Default)]
struct Part {
    /// So many of the true log's first entries.
    has: usize,
    /// To accept a loss may give up whatever the node had logged, up to this entry.
    excused: usize,
    /// The node's writes for the cell, by their places in the order in which it made them.
    writes: BTreeSet<usize>,
    /// It has caught up with so many of the first writes, or has been told of them and given them up.
    settled: usize,
    told_of: usize,
}

#[derive(Default)]
struct Cell {
    /// The term of each entry.
    log: Vec<u64>,
    term: u64,
    writes: usize,
    /// The last entry that the node has logged, in any folder.
    reached: usize,
}

/// What a machine's note, or etcd, must know.
#[derive(Clone, Default)]
struct Witness {
    /// For each cell: so many entries, and the writes that a folder may be marked for.
    cells: [(usize, BTreeSet<usize>); 3],
    milestone: Option<Milestone>,
}

impl Witness {
    fn learn(&mut self, folder: &Folder) {
        for ((entries, writes), part) in self.cells.iter_mut().zip(&folder.cells) {
            *entries = if *entries <= part.excused { part.has } else { part.has.max(*entries) };
            writes.extend(&part.writes);
        }
    }
}

struct World {
    random: StdRng,
    story: String,
    place: TempDir,
    cells: [Cell; 3],
    folder: Folder,
    copies: Vec<Folder>,
    machine: usize,
    notes: [Witness; 2],
    etcd: Witness,
    old_etcds: Vec<Witness>,
}

impl World {
    fn new(seed: u64) -> World {
        World {
            random: StdRng::seed_from_u64(seed),
            story: format!("seed {seed}:\n"),
            place: tempdir_in(DEFAULT_PROOF_DIR).unwrap(),
            cells: [(); 3].map(|()| Cell { term: 1, ..Cell::default() }),
            folder: Folder::default(),
            copies: vec![Folder::default()],
            machine: 0,
            notes: Default::default(),
            etcd: Witness::default(),
            old_etcds: vec![Witness::default()],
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
        Options { proof_dir, awaits_check: true, readers: 1, writers: 1, ..usual }
    }

    fn suffer_while_stopped(&mut self) {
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
        } else if self.happens(0.4, "the folder with the most entries") {
            let entries = |it: &&Folder| it.cells.iter().map(|it| it.has).sum::<usize>();
            self.folder = self.copies.iter().max_by_key(entries).unwrap().clone();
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
        self.story += &format!("starts with {:?}, ", self.folder.cells.each_ref().map(|it| it.has));
        let node = Node::with(self.options()).unwrap();
        self.check(&node, &self.notes[self.machine].clone());
        self.work(&node, 0.25);
        if self.happens(0.65, "hears etcd") {
            self.hear_etcd(&node);
            self.work(&node, 0.5);
            if self.happens(0.05, "etcd is restored under it") {
                let heard = self.etcd.clone();
                self.etcd = self.old_etcds.choose(&mut self.random).unwrap().clone();
                self.hear_etcd(&node);
                let both = self.etcd.cells.iter_mut().zip(heard.cells);
                both.for_each(|(ours, theirs)| *ours = (ours.0.max(theirs.0), &ours.1 | &theirs.1));
                self.tell_etcd(&node);
            } else if self.happens(0.9, "tells etcd") {
                self.tell_etcd(&node);
            }
            self.work(&node, 0.15);
        }
        let code = node.store.loss_code();
        self.notes[self.machine].learn(&self.folder);
        // A store writes nothing as it stops, so this is also a crash.
        drop(node);
        code.into_iter().for_each(|code| self.maybe_accept(&code));
        self.copy();
        self.story += "stops\n";
    }

    fn hear_etcd(&mut self, node: &Node) {
        // A process knows its own milestones.
        let run = node.store.milestone().map(|it| it.run);
        let others = self.etcd.milestone.iter().filter(|it| Some(it.run) != run);
        others.for_each(|it| node.store.hear_of(it).unwrap());
        node.store.note_checked();
        self.check(node, &self.etcd.clone());
    }

    fn tell_etcd(&mut self, node: &Node) {
        let at_ms = self.random.random();
        self.etcd.milestone = node.store.milestone().map(|it| Milestone { at_ms, ..it });
        self.etcd.learn(&self.folder);
        self.old_etcds.push(self.etcd.clone());
    }

    fn work(&mut self, node: &Node, chance: f64) {
        let at = self.random.random_range(0..CELLS.len());
        if self.happens(chance, &format!("cell {} goes on", CELLS[at])) {
            if self.happens(0.5, "and all catch up") {
                (0..CELLS.len()).for_each(|at| self.catch_up(node, at));
                review(node, Some(node.store.lineage()));
                self.folder.may_be_marked = false;
            } else if self.happens(0.3, "and catches up") {
                self.catch_up(node, at);
            } else {
                self.follow(node, at);
            }
            if self.happens(0.2, "is copied") {
                self.copy();
            }
        }
        node.store.loss_code().into_iter().for_each(|code| self.maybe_accept(&code));
        review(node, None);
        self.check(node, &Witness::default());
    }

    fn follow(&mut self, node: &Node, at: usize) {
        let Cell { log, term, .. } = &mut self.cells[at];
        log.push(*term);
        let (all, has) = (log.len(), self.folder.cells[at].has);
        if self.happens(0.3, "a part of the way") {
            let some = self.random.random_range(has + 1..=all);
            return self.log(node, at, some, 0);
        }
        let tail = if self.happens(0.2, "with a tail") { self.random.random_range(1..10) } else { 0 };
        self.log(node, at, all, tail);
        self.cells[at].term += u64::from(tail > 0);
    }

    /// A running group takes the replica in under a new identity, by an entry.
    fn catch_up(&mut self, node: &Node, at: usize) {
        let Cell { log, term, .. } = &mut self.cells[at];
        log.push(*term);
        self.log(node, at, self.cells[at].log.len(), 0);
        let identity = self.random.random();
        node.store.note_caught_up(&[CaughtUp { cell: CellId(CELLS[at]), identity, founded_in: 1 }]).unwrap();
        self.folder.cells[at].settled = self.cells[at].writes;
    }

    fn log(&mut self, node: &Node, at: usize, entries: usize, tail: u64) {
        let (cell, part) = (&mut self.cells[at], &mut self.folder.cells[at]);
        let indexes = entries as u64..=entries as u64 + tail;
        node.replica(CELLS[at]).unwrap().ask(append(indexes, cell.log[entries - 1])).unwrap();
        part.writes.insert(cell.writes);
        (part.has, cell.writes, cell.reached) = (entries, cell.writes + 1, cell.reached.max(entries));
    }

    fn maybe_accept(&mut self, code: &str) {
        if self.happens(0.06, "the loss is accepted") {
            assert!(accept_loss(&self.options().dir, code).unwrap());
            self.folder.may_be_marked = false;
            for (part, cell) in self.folder.cells.iter_mut().zip(&self.cells) {
                (part.settled, part.excused) = (part.settled.max(part.told_of), cell.reached);
            }
        }
    }

    fn copy(&mut self) {
        self.folder.image = Image::of(&self.options().dir);
        self.copies.push(self.folder.clone());
    }

    fn check(&mut self, node: &Node, witness: &Witness) {
        let World { folder, cells, story, .. } = self;
        let mut has_everything = true;
        for (at, (part, (entries, writes))) in folder.cells.iter_mut().zip(&witness.cells).enumerate() {
            let (cell, is_marked) = (CELLS[at], node.store.has_lost_writes(CellId(CELLS[at])));
            assert!(
                is_marked || *entries <= part.has.max(part.excused),
                "{story}and does not miss cell {cell}"
            );
            while writes.contains(&part.told_of) || part.writes.contains(&part.told_of) {
                part.told_of += 1;
            }
            has_everything &= (part.settled..cells[at].writes).all(|it| part.writes.contains(&it));
        }
        let is_marked = node.store.loss_code().is_some();
        assert!(
            !has_everything || !is_marked || folder.may_be_marked,
            "{story}and is marked though it has everything"
        );
        folder.may_be_marked = is_marked;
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
    // These two have each shown a fault.
    for seed in (0..seeds).chain([950, 2544]) {
        let mut world = World::new(seed);
        for _ in 0..16 {
            world.suffer_while_stopped();
            world.live();
        }
    }
}
