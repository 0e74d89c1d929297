//! The shrunken check, and the audit's rule about revs, for histories that stay on their machines.

use serde::{Deserialize, Serialize};

use super::sketch::{Mismatch, Sketch};
use super::survey::Survey;
use crate::anomaly::{Anomaly, Rule};
use crate::check::Doubts;
use crate::check::settlements::Closings;
use crate::history::{Fate, History, NEVER, Record};
use crate::judge::TIMER_HORIZON_US;
use crate::model::{Entry, Lot, Model, State};
use crate::object::Kind;
use crate::task::Task;

/// A summary names at most this many objects that unanswered tasks could have written. It is far more than a
/// sketch can list.
const MAX_DOUBTED_OBJECTS: usize = 50_000;

/// What some players saw written.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Writes {
    pub tasks: usize,
    pub doubts: Doubts,
    seen: Sketch,
    count: u64,
    first_garbled: Option<String>,
    /// Every `close_lot`, with its answer's time counted from 1970, so that several runs can be put together.
    closings: Vec<Record>,
    last_answer_unix_us: u64,
}

#[derive(Debug, Default)]
pub struct Judgement {
    /// The first anomaly that the check found.
    pub check: Option<Anomaly>,
    pub audit: Vec<Anomaly>,
    /// So many tasks went unanswered that their writes cannot be told from wrong ones.
    pub is_undecided: bool,
}

impl Writes {
    pub fn of(history: &History, start_unix_us: u64) -> Writes {
        let doubts = Doubts::of(history).blurred(MAX_DOUBTED_OBJECTS);
        let mut writes = Writes { tasks: history.len(), doubts, ..Writes::default() };
        for (_, record) in history.iter() {
            writes.add(&record);
            if let Fate::Garbled(problem) = &record.fate {
                let evidence = || format!("the reply to {record} is unreadable: {problem}");
                writes.first_garbled.get_or_insert_with(evidence);
            }
            let answered_us = record.answered_us.saturating_add(start_unix_us);
            if answered_us != NEVER {
                writes.last_answer_unix_us = writes.last_answer_unix_us.max(answered_us);
            }
            if matches!(record.task, Task::CloseLot { .. }) {
                writes.closings.push(Record { answered_us, ..record });
            }
        }
        writes
    }

    fn add(&mut self, record: &Record) {
        let seen = record.reply().map_or(&[][..], |reply| &reply.seen);
        for &(object, rev) in seen {
            if record.task.wrote(record.player, object, seen.len()) {
                self.seen.stride(object, rev..rev.saturating_add(1));
                self.count += 1;
            }
        }
    }

    pub fn absorb(&mut self, other: &Writes) {
        self.tasks += other.tasks;
        self.doubts.absorb(&other.doubts);
        self.seen.add(&other.seen);
        self.count += other.count;
        self.first_garbled = self.first_garbled.take().or(other.first_garbled.clone());
        self.closings.extend(other.closings.iter().cloned());
        self.last_answer_unix_us = self.last_answer_unix_us.max(other.last_answer_unix_us);
    }

    /// These must be all the writes between two surveys of the whole world.
    pub fn judge(mut self, before: &Survey, after: &Survey) -> Judgement {
        let garbled = self.first_garbled.take().map(|evidence| Rule::Replies.broken(evidence));
        let settlements = self.add_settlements(before, after).err();
        let mut judgement = self.compare(before, after);
        judgement.check = garbled.or(settlements).or(judgement.check);
        judgement.audit.splice(..0, after.sums.clone().findings(after.size).anomalies);
        judgement
    }

    fn add_settlements(&mut self, before: &Survey, after: &Survey) -> Result<(), Anomaly> {
        let mut opening = Model::new(before.size);
        for &lot in before.settled.keys() {
            opening.adopt(Kind::Lot.at(lot), Entry { rev: 1, state: State::Lot(Lot::default()) });
        }
        let (closings, mut settles) =
            (Closings::of(&self.closings.iter().collect(), &opening), History::default());
        let horizon_us = self.last_answer_unix_us + TIMER_HORIZON_US;
        let outcome = closings.record(&mut settles, &opening, &after.settled, horizon_us);
        settles.iter().for_each(|(_, record)| self.add(&record));
        outcome
    }

    fn compare(mut self, before: &Survey, after: &Survey) -> Judgement {
        self.seen.add(&before.revs);
        self.seen.subtract(&after.revs);
        let Some(mismatches) = self.seen.mismatches() else {
            let (seen, made) =
                (i128::from(self.count), after.sums.writes as i128 - before.sums.writes as i128);
            let most_unseen = i128::from(self.doubts.most_unseen_writes());
            if (1..=most_unseen).contains(&(made - seen)) {
                return Judgement { is_undecided: true, ..Judgement::default() };
            }
            let evidence =
                format!("too many writes are wrong to list: players saw {seen}, and the world has {made}");
            let audit = (seen != made).then(|| Rule::FinalRevs.broken(evidence.clone()));
            return Judgement {
                check: Some(Rule::Revs.broken(evidence)),
                audit: Vec::from_iter(audit),
                is_undecided: false,
            };
        };

        let (mut revs, mut final_revs) = (Vec::new(), Vec::new());
        for (object, mismatches) in mismatches {
            let writes = |it: &Mismatch| i128::from(it.revs.end - it.revs.start) * i128::from(it.excess);
            let unseen: i128 =
                mismatches.iter().map(writes).filter(|&writes| writes < 0).map(i128::abs).sum();
            let is_excused = self.doubts.excuse(object, unseen.try_into().unwrap_or(u64::MAX));
            let lost = mismatches.iter().find(|it| it.excess > 0);
            if let Some(Mismatch { revs: at, .. }) = lost {
                revs.push(format!(
                    "two writers saw {object} at rev {}, or one did and the world never got past it: a write was lost",
                    at.start
                ));
            } else if !is_excused {
                revs.push(format!(
                    "no answered task wrote rev {} of {object}: a task committed twice, or a rejected one left a mark",
                    mismatches[0].revs.start + 1
                ));
            }
            let surplus = -mismatches.iter().map(writes).sum::<i128>();
            if surplus < 0 || surplus > 0 && !is_excused {
                final_revs
                    .push(format!("the rev of {object} is {surplus:+} off from the writes that players saw"));
            }
        }
        let first =
            |rule: Rule, all: Vec<String>| Some(rule.broken_often(all.first()?.clone(), all.len() as u64));
        Judgement {
            check: first(Rule::Revs, revs),
            audit: Vec::from_iter(first(Rule::FinalRevs, final_revs)),
            is_undecided: false,
        }
    }
}
