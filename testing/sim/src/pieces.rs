//! Reads the whole of some lists at one instant, though they may be too long for one reply.
//!
//! One task reads the end of every list, and reports a digest of each start. Further tasks fetch the starts in pieces.
//! If those have the same digest, they are what the first task saw, and the history is told that it read them.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use unzoned_api::prelude::*;
use unzoned_check::{Answer, Heard, Key, Mark, Read, Reply};

use crate::World;
use crate::game::{List, Witness};
use crate::workload::Order;
use crate::world::PATIENCE;

/// The most marks of one list in one reply. Far more would fit, but then few runs would have pieces.
const PIECE: usize = 500;

/// A [`Reply`], with figures that are not for the checkers.
#[derive(Serialize, Deserialize)]
pub struct Annotated {
    #[serde(flatten)]
    pub reply: Reply,
    #[serde(default)]
    pub notes: Vec<u64>,
}

#[task]
pub fn read_ends(tx: &mut Tx, mark: Mark, lists: Vec<Ref<List>>) -> Result<Annotated> {
    let (mut witness, mut notes) = (Witness::new(tx, mark), Vec::new());
    for list in &lists {
        let marks = witness.read(list, PIECE)?.marks;
        notes.push(digest(&marks[..marks.len().saturating_sub(PIECE)]));
    }
    Ok(Annotated { reply: witness.notes, notes })
}

#[task]
pub fn read_piece(tx: &mut Tx, mark: Mark, list: Ref<List>, from: usize) -> Result<Annotated> {
    let mut witness = Witness::new(tx, mark);
    let notes = witness.read(&list, 1)?.marks.into_iter().skip(from).take(PIECE).collect();
    Ok(Annotated { reply: witness.notes, notes })
}

fn digest(marks: &[Mark]) -> u64 {
    FxBuildHasher.hash_one(marks)
}

impl World {
    /// `keys` must all differ.
    pub(crate) fn read_whole(&mut self, keys: &[Key]) -> Vec<Read> {
        let lists = Vec::from_iter(keys.iter().map(Ref::named));
        let (reader, digests) = self.insist(|mark| Order::new(mark, read_ends(mark, lists.clone()), &[]));
        let mut reads = self.record.by_mark(reader).reads().to_vec();
        if reads.iter().all(|read| read.skipped == 0) {
            return reads;
        }
        self.cluster.env.coverage.count("sim_readings_in_pieces");
        for ((read, list), expected) in reads.iter_mut().zip(&lists).zip(digests) {
            let mut start = Vec::new();
            for from in (0..read.skipped).step_by(PIECE) {
                start.extend(
                    self.insist(|mark| Order::new(mark, read_piece(mark, list.clone(), from), &[])).1,
                );
            }
            start.truncate(std::mem::take(&mut read.skipped));
            assert!(
                digest(&start) == expected,
                "the start of {list} has changed since task {reader} read it"
            );
            read.marks.splice(..0, start);
        }

        // As a task of its own, since repeats of the first one's answer may still come.
        let (mark, task) = (self.record.next_mark(), self.record.by_mark(reader));
        let answer = Answer::Committed(Reply { mark, reads: reads.clone(), appends: Vec::new() });
        let heard = vec![Heard { answer, ..task.outcome().expect("it has committed").clone() }];
        let whole = unzoned_check::Task { mark, sent: task.sent.clone(), heard, ..Default::default() };
        self.record.history.tasks.push(whole);
        reads
    }

    /// Sends tasks until one commits, since a session may have expired. Returns its mark and its notes.
    fn insist(&mut self, order: impl Fn(Mark) -> Order) -> (Mark, Vec<u64>) {
        let end = self.now() + PATIENCE;
        while self.now() < end {
            let mark = self.submit(0, &order);
            self.await_answers();
            if let Some(Answer::Committed(_)) = self.answer(mark) {
                return (mark, self.record.notes.remove(&mark).unwrap_or_default());
            }
        }
        panic!("no progress: the lists cannot be read{}", self.describe());
    }
}
