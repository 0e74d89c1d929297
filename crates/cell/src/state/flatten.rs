//! Works out one cell's objects at a backup's cut, off the replica's thread, so that each key has one value.
//!
//! A [`Rerun`] replays the cell's log from a checkpoint to the cut. What is then under way between cells is settled
//! as the cells themselves would: each returns what it has borrowed, and takes the letters that are left.
//! That needs the other cells' [`Dealings`].

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use unzoned_api::Key;

use crate::disk::{Changes, Checkpoint, Damaged};
use crate::planted::{self, Bug};
use crate::query::Tallies;
use crate::state::books::{Books, Effect, Letter, LetterNo, Note, Op, Tenure};
use crate::state::overlay::Layer;
use crate::{CellId, SlotMap};

pub struct Rerun {
    books: Books,
    index: u64,
    changes: Layer,
}

/// What one cell has under way at the cut.
#[derive(Clone, Serialize, Deserialize)]
pub struct Dealings {
    pub cell: CellId,
    pub tallies: Tallies,
    /// By receiver. The loans that were returned after the cut have no numbers.
    letters: BTreeMap<CellId, Vec<(Option<LetterNo>, Letter)>>,
    /// What it has lent, and to whom.
    pub lent: Vec<(Key, CellId)>,
}

/// What a cell has done to a borrowed object, and its owner may not have heard.
pub struct Unreturned {
    pub key: Key,
    pub changes: Changes,
    /// The object was still on loan at the cut, so no cell can have changed it since.
    pub is_latest: bool,
}

impl Dealings {
    /// The changes that are on their way to `owner`, the oldest first.
    pub fn unreturned_to(&self, owner: CellId) -> Vec<Unreturned> {
        let mut all = Vec::new();
        for (number, letter) in self.letters.get(&owner).into_iter().flatten() {
            letter.clone().expand(|letter| match letter {
                Letter::Return { key, changes: made, .. } if !made.is_empty() => {
                    let mut changes = Changes::default();
                    made.into_iter().for_each(|change| changes.push(1, change));
                    all.push(Unreturned { key, changes, is_latest: number.is_none() });
                }
                _ => {}
            });
        }
        all
    }

    /// Only what [`Rerun::receive`] needs in that cell, if it needs anything.
    pub fn left_for(&self, cell: CellId) -> Option<Dealings> {
        let letters = self.letters.get(&cell).filter(|letters| !letters.is_empty())?;
        Some(Dealings {
            cell: self.cell,
            tallies: Tallies::default(),
            letters: [(cell, letters.clone())].into(),
            lent: Vec::new(),
        })
    }
}

impl Rerun {
    pub fn new(cell: CellId, founders: u32, checkpoint: Option<&Checkpoint>) -> Result<Rerun, Damaged> {
        Ok(Rerun {
            books: checkpoint.map_or(Ok(Books::new(cell, founders)), |it| Books::decode(&it.books))?,
            index: checkpoint.map_or(0, |it| it.index),
            changes: Layer::default(),
        })
    }

    /// Replays the log's next entry, as far as the cut. True if that was in it.
    pub fn enter(&mut self, entry: &[u8], cut: u64) -> Result<bool, Damaged> {
        let mut entry = Op::in_entry(entry)?;
        self.index += 1;
        let mut has_cut = false;
        while !entry.is_empty() && !has_cut {
            if let Some((key, change)) = Op::decode_write(&mut entry) {
                self.changes.push(key.into(), self.index, change);
                continue;
            }
            match Op::decode(&mut entry)? {
                Op::Note(Note::Cut(number)) if number >= cut => has_cut = true,
                op => self.apply(op, |_, _| {}),
            }
        }
        self.changes.link();
        Ok(has_cut)
    }

    /// Returns every loan, and says what the other cells have yet to take.
    pub fn settle(&mut self) -> Dealings {
        let outboxes = self.books.channels().map(|(to, channel)| {
            (to, channel.unacknowledged().map(|(number, letter)| (Some(number), letter.clone())).collect())
        });
        let (mut letters, tallies): (BTreeMap<_, Vec<_>>, _) = (outboxes.collect(), self.books.tallies());
        for key in
            self.books.borrowed().filter(|_| !planted::is(Bug::ForgetLoans)).cloned().collect::<Vec<_>>()
        {
            let post = |to, letter: &Letter| letters.entry(to).or_default().push((None, letter.clone()));
            self.apply(Op::Return { key, uses: 0 }, post);
        }
        self.changes.link();
        let lent = self.books.lent().map(|(key, to)| (key.clone(), to)).collect();
        Dealings { cell: self.books.here(), tallies, letters, lent }
    }

    /// Takes what another cell has left for this one. Returns, in words, each letter that these books cannot
    /// explain. There are none unless a cell has lost the end of its log.
    pub fn receive(&mut self, dealings: &Dealings) -> Vec<String> {
        let (from, mut puzzles) = (dealings.cell, Vec::new());
        let taken = self.books.taken_from(from);
        let letters = dealings.letters.get(&self.books.here()).into_iter().flatten();
        self.index += 1;
        let mut left = Vec::new();
        for (_, letter) in letters.filter(|(number, _)| number.is_none_or(|number| number > taken)) {
            letter.clone().expand(|letter| left.push(letter));
        }
        for letter in &left {
            let matters = match letter {
                Letter::Return { .. } | Letter::Kept { .. } => true,
                Letter::Titles(_) | Letter::DropTitles | Letter::Slots(_) => true,
                // These change neither a value nor its owner.
                Letter::Loan { .. } | Letter::Copy { .. } | Letter::Revoke { .. } => false,
                Letter::Moved { .. } | Letter::Alarms(_) | Letter::Farewell => false,
                Letter::Loans(_) | Letter::Returns { .. } => unreachable!("it has been expanded"),
                Letter::Retired9(never) | Letter::Retired10(never) => match *never {},
            };
            if matters && self.books.expects(from, letter) {
                self.apply(Op::Take { from, letter: letter.clone() }, |_, _| {});
            } else if let Letter::Return { key, changes, .. } = letter {
                let lost = format!("{key} lacks the changes that cell {from} made while it had it on loan");
                puzzles.extend((!changes.is_empty()).then_some(lost));
            }
        }
        self.changes.link();
        puzzles
    }

    /// The last entry that it has replayed.
    pub fn index(&self) -> u64 {
        self.index
    }

    /// Otherwise the object is as in the checkpoint.
    pub fn has_changed(&self, key: &Key) -> bool {
        self.changes.has(key)
    }

    /// Those of each key since the checkpoint, which may be none.
    pub fn changes_of(&self, keys: &[&Key]) -> Vec<Changes> {
        self.changes.prefetch(keys);
        let mut all = vec![Changes::default(); keys.len()];
        keys.iter().zip(&mut all).for_each(|(key, changes)| self.changes.read(key, changes));
        all
    }

    /// The objects that this entry or a later one has changed, in no order.
    pub fn changed_from(&self, index: u64) -> impl Iterator<Item = &Key> {
        self.changes.last_changes().filter(move |&(_, last)| last >= index).map(|(key, _)| key)
    }

    /// The keys that the books have a record of. The others rest at home.
    pub fn keys_on_record(&self) -> impl Iterator<Item = &Key> {
        (0..).map_while(|position| self.books.key_on_record(position)).chain(self.books.directory().keys())
    }

    /// The truth about this cell's own slots, and hints about the rest.
    pub fn homes(&self) -> &SlotMap {
        self.books.homes()
    }

    pub fn owns(&self, key: &Key) -> bool {
        matches!(self.books.tenure(key), Tenure::Owned | Tenure::Lent { .. })
    }

    fn apply(&mut self, op: Op, mut post: impl FnMut(CellId, &Letter)) {
        self.books.replay(op, &mut |effect| match effect {
            Effect::Changed(key, change) => self.changes.push(key, self.index, (&change).into()),
            Effect::Posted(to, _, letter) => post(to, letter),
            _ => {}
        });
    }
}
