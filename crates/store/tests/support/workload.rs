//! Random requests of every kind from a seed, and what the store should hold after each.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use unzoned_base::Key;
use unzoned_store::Fault;
use unzoned_wire::CellId;
use unzoned_wire::disk::{Append, Checkpoint, CheckpointJob, Delta, DiskRequest, Stored};

use super::{Contents, Node, World, entries};

/// The last is seldom written, so its entries grow old and the log must copy them forward.
const CELLS: [u32; 12] = [0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 70_000];

pub struct Step {
    cell: u32,
    /// None for an erasure.
    requests: Vec<DiskRequest>,
}

impl Step {
    pub fn run(self, node: &Node) -> Result<(), Fault> {
        if self.requests.is_empty() {
            return node.store.erase(CellId(self.cell));
        }
        let replica = node.replica(self.cell)?;
        for request in self.requests {
            if let DiskRequest::Truncate { .. } = request {
                // It has no answer, but a new replica waits for it.
                replica.disk.submit(request);
                return node.replica(self.cell).map(drop);
            }
            replica.ask(request)?;
        }
        Ok(())
    }
}

pub struct Workload {
    random: StdRng,
    /// The contents before any step, and after each.
    pub history: Vec<World>,
    /// The steps that need not be atomic.
    checkpoints: Vec<usize>,
}

impl Workload {
    pub fn new(seed: u64) -> Workload {
        Workload { random: StdRng::seed_from_u64(seed), history: vec![World::new()], checkpoints: Vec::new() }
    }

    pub fn world(&self) -> &World {
        self.history.last().unwrap()
    }

    /// Whether `found` is the contents after `steps` steps, perhaps with a part of the next checkpoint.
    pub fn explains(&self, found: &World, steps: usize) -> bool {
        let before = &self.history[steps];
        if !self.checkpoints.contains(&steps) {
            return found == before;
        }
        let after = &self.history[steps + 1];
        found.keys().all(|cell| after.contains_key(cell))
            && after.iter().all(|(cell, after)| {
                let [found, before] =
                    [found, before].map(|world| world.get(cell).cloned().unwrap_or_default());
                let either =
                    |key| [&before, after].iter().any(|c| c.objects.get(key) == found.objects.get(key));
                found.objects.keys().chain(before.objects.keys()).all(either)
                    && Contents { objects: before.objects.clone(), ..found.clone() } == before
            })
    }

    pub fn next_step(&mut self) -> Step {
        let mut world = self.world().clone();
        let cell = CELLS[self.random.random_range(..CELLS.len())];
        let contents = world.entry(cell).or_default();
        let requests = match self.random.random_range(0..100) {
            0 => {
                world.remove(&cell);
                Vec::new()
            }
            1..5 => self.snapshot(contents),
            5..30 => vec![self.checkpoint(contents)],
            30..42 if !contents.entries.is_empty() => {
                let dropped = self.random.random_range(..=contents.entries.len());
                let before = contents.entries[0].index + dropped as u64;
                contents.entries.drain(..dropped);
                vec![DiskRequest::Truncate { before }]
            }
            _ => vec![self.append(contents)],
        };
        self.history.push(world);
        Step { cell, requests }
    }

    /// Different at every step.
    fn now(&self) -> u64 {
        self.history.len() as u64
    }

    fn append(&mut self, contents: &mut Contents) -> DiskRequest {
        let log = &mut contents.entries;
        let reset = self.random.random_ratio(1, 40);
        let (first, term) = match log.last() {
            Some(last) if !reset && self.random.random_ratio(2, 3) => (last.index + 1, last.term),
            Some(last) if !reset => {
                (last.index.saturating_sub(self.random.random_range(0..8)).max(1), self.now())
            }
            _ => (self.random.random_range(1..300), self.now()),
        };
        let entries = entries(first..=first + self.random.random_range(0..10), term);
        log.retain(|entry| !reset && entry.index < first);
        log.extend(entries.clone());
        let state = self.random.random_ratio(1, 4).then(|| Bytes::from(format!("state {}", self.now())));
        contents.state = state.clone().or(contents.state.take());
        DiskRequest::Append(Append { reset, entries, state, founding: None })
    }

    fn changes(&mut self) -> BTreeMap<Key, Option<Bytes>> {
        // Now and then large enough to take several batches.
        let most_bytes = if self.random.random_ratio(1, 25) {
            60_000
        } else {
            [400, 400, 2500][self.random.random_range(0..3)]
        };
        let mut change = |_| {
            let key = Key::new("ship", &self.random.random_range(0..80).to_string());
            let mut value = vec![0; self.random.random_range(0..most_bytes)];
            self.random.fill(&mut value[..]);
            (key, self.random.random_ratio(4, 5).then(|| value.into()))
        };
        (0..20).map(&mut change).collect()
    }

    /// Enough to take an object from one way of being stored to the other, now and then.
    fn edit(&mut self, old: &[u8]) -> Bytes {
        let start = self.random.random_range(..=old.len());
        let end = old.len().min(start + self.random.random_range(0..300));
        let mut fresh = vec![0; self.random.random_range(0..300)];
        self.random.fill(&mut fresh[..]);
        [&old[..start], &fresh, &old[end..]].concat().into()
    }

    fn checkpoint(&mut self, contents: &mut Contents) -> DiskRequest {
        self.checkpoints.push(self.history.len() - 1);
        let (changes, stamp) = (self.changes(), self.now());
        for (key, value) in changes.clone() {
            match value {
                Some(bytes) => contents.objects.insert(key, Stored { stamp, bytes }),
                None => contents.objects.remove(&key),
            };
        }
        let mut deltas = Vec::new();
        for (key, stored) in &mut contents.objects {
            for _ in 0..self.random.random_range(0..8u32).saturating_sub(5) {
                let bytes = self.edit(&stored.bytes);
                deltas.push((key.clone(), Delta::between(&stored.bytes, &bytes)));
                *stored = Stored { stamp, bytes };
            }
        }
        let job = CheckpointJob::with_deltas_for_tests(stamp, 1, changes.into_iter().collect(), deltas);
        contents.checkpoint = Some(job.checkpoint());
        DiskRequest::Checkpoint(job)
    }

    fn snapshot(&mut self, contents: &mut Contents) -> Vec<DiskRequest> {
        let index = self.now();
        let mut requests = Vec::new();
        // The first piece belongs to an attempt that is abandoned.
        for first in [true, true, false] {
            let stored =
                |(key, bytes): (Key, Option<Bytes>)| Some((key, Stored { stamp: index, bytes: bytes? }));
            let objects: Vec<_> = self.changes().into_iter().filter_map(stored).collect();
            contents.objects.retain(|_, _| !first);
            contents.objects.extend(objects.clone());
            requests.push(DiskRequest::Stage { first, objects });
        }
        let checkpoint = Checkpoint { index, term: 1, books: "from a snapshot".into() };
        contents.checkpoint = Some(checkpoint.clone());
        requests.push(DiskRequest::Install(checkpoint));
        requests
    }
}
