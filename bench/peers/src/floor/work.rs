//! The stand-ins for a handler. Their requests, answers and log records each have a fixed size.

use std::hint::black_box;

use anyhow::Result;
use memmap2::MmapMut;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::disk::pages;
use crate::bank::workload::STARTING_GOLD;

/// One replica of one log's state.
pub trait Work: 'static {
    const REQUEST_BYTES: usize;
    const ANSWER_BYTES: usize;
    const RECORD_BYTES: usize;

    /// On the leader.
    fn run(&mut self, request: &[u8], answer: &mut [u8], record: &mut [u8]);
    /// On a follower.
    fn apply(&mut self, record: &[u8]);
    fn balances(&self) -> &[i64];
}

/// Real transfers between accounts in an array. The request itself is logged.
pub struct Bank(Vec<i64>);

impl Bank {
    pub fn new(accounts: usize) -> Bank {
        Bank(vec![STARTING_GOLD; accounts + 1])
    }

    fn transfer(&mut self, request: &[u8]) -> i64 {
        let [from, to, gold, fee] = std::array::from_fn(|nth| i32::from_le_bytes(request.as_chunks().0[nth]));
        let left = self.0[from as usize] - i64::from(gold + fee);
        if left >= 0 {
            self.0[from as usize] = left;
            self.0[to as usize] += i64::from(gold);
            self.0[0] += i64::from(fee);
        }
        left.max(-1)
    }
}

impl Work for Bank {
    const REQUEST_BYTES: usize = 16;
    const ANSWER_BYTES: usize = 8;
    const RECORD_BYTES: usize = 16;

    fn run(&mut self, request: &[u8], answer: &mut [u8], record: &mut [u8]) {
        answer.copy_from_slice(&self.transfer(request).to_le_bytes());
        record.copy_from_slice(request);
    }

    fn apply(&mut self, record: &[u8]) {
        self.transfer(record);
    }

    fn balances(&self) -> &[i64] {
        &self.0
    }
}

const OBJECTS: usize = 65_536;
const OBJECT_BYTES: usize = 2048;
const CHANGED_BYTES: usize = 32;
/// A place, and the bytes that changed there.
const PATCH_BYTES: usize = 8 + CHANGED_BYTES;

/// Like a task of Tidefall: it copies three whole objects, as undoing would need, and changes each.
/// The answer begins with the request's first eight bytes.
pub struct Game {
    objects: MmapMut,
    undo: [u8; OBJECT_BYTES],
    random: Xoshiro256PlusPlus,
}

impl Game {
    pub fn new() -> Result<Game> {
        let random = Xoshiro256PlusPlus::from_rng(&mut rand::rng());
        Ok(Game { objects: pages(OBJECTS * OBJECT_BYTES)?, undo: [0; OBJECT_BYTES], random })
    }
}

impl Work for Game {
    const REQUEST_BYTES: usize = 60;
    const ANSWER_BYTES: usize = 100;
    /// Three patches, and 30 bytes for the session and its answer.
    const RECORD_BYTES: usize = 3 * PATCH_BYTES + 30;

    fn run(&mut self, request: &[u8], answer: &mut [u8], record: &mut [u8]) {
        answer[..8].copy_from_slice(&request[..8]);
        for patch in record.chunks_exact_mut(PATCH_BYTES) {
            let start = self.random.random_range(0..OBJECTS) * OBJECT_BYTES;
            let object = &mut self.objects[start..][..OBJECT_BYTES];
            black_box(&mut self.undo).copy_from_slice(object);
            object[..CHANGED_BYTES].copy_from_slice(&request[..CHANGED_BYTES]);
            patch[..8].copy_from_slice(&(start as u64).to_le_bytes());
            patch[8..].copy_from_slice(&object[..CHANGED_BYTES]);
        }
    }

    fn apply(&mut self, record: &[u8]) {
        for (start, changed) in record.chunks_exact(PATCH_BYTES).filter_map(<[u8]>::split_first_chunk) {
            self.objects[u64::from_le_bytes(*start) as usize..][..CHANGED_BYTES].copy_from_slice(changed);
        }
    }

    fn balances(&self) -> &[i64] {
        &[]
    }
}
