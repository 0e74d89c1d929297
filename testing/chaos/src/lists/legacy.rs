//! What a round leaves in the world. It must still be there after all the faults of later rounds.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use anyhow::{Context, Result, ensure};
use unzoned_check::{Answer, History, Key, Mark, Reply};

use super::Round;
use super::wire::Wire;
use crate::game::Order;
use crate::within;

const IDS_KEPT: usize = 50;

pub struct Legacy {
    /// The length and the hash of each list.
    lists: BTreeMap<Key, (usize, u64)>,
    /// Some ids that were used, with their accounts and their replies.
    ids: Vec<(usize, String, Reply)>,
}

impl Legacy {
    /// `history` has passed the checkers, so the longest read of a list includes all the others.
    pub fn of(history: &History) -> Legacy {
        let mut lists = BTreeMap::new();
        for read in history.tasks.iter().flat_map(|task| task.reads()).filter(|read| read.skipped == 0) {
            if lists.get(&read.key).is_none_or(|&(length, _)| length < read.marks.len()) {
                lists.insert(read.key.clone(), (read.marks.len(), hash(&read.marks)));
            }
        }
        let used = history.tasks.iter().filter_map(|task| {
            let (account, id) = task.id.as_ref()?.split_once('/')?;
            Some((account.parse().ok()?, id.into(), task.own_reply()?.clone()))
        });
        let step = used.clone().count() / IDS_KEPT + 1;
        Legacy { lists, ids: used.step_by(step).collect() }
    }

    /// Fails unless every list still starts as it did, and the ids still get their first replies.
    pub async fn verify(&self, urls: &[String]) -> Result<()> {
        let round = Round::new(urls);
        for read in round.read(&Vec::from_iter(self.lists.keys().cloned())).await? {
            let (length, was) =
                *self.lists.get(&read.key).context("a list was read that nobody asked for")?;
            ensure!(
                read.marks.get(..length).map(hash) == Some(was),
                "Durability: {} had {length} marks at the end of its round, and is now {:?}",
                read.key,
                read.marks
            );
        }
        for (account, id, first) in &self.ids {
            let again = within("an old id's reply", repeat(&round, *account, id)).await??;
            ensure!(again == *first, "AtMostOnce: id {id} got {first:?}, and in a later round {again:?}");
        }
        Ok(())
    }
}

async fn repeat(round: &Round, account: usize, id: &str) -> Result<Reply> {
    let mut wire = Wire::new(&round.table, account, None);
    loop {
        let mark = wire.submit(&Order::default(), Some(id.into()))?;
        wire.finish().await?;
        let outcome = round.table.record.lock().history.tasks[mark as usize].outcome().cloned();
        if let Some(Answer::Committed(reply)) = outcome.map(|heard| heard.answer) {
            return Ok(reply);
        }
    }
}

fn hash(marks: &[Mark]) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(marks)
}
