//! The number that log entries and books begin with, so that a later build can tell them from its own.
//!
//! A log's entries are never rewritten, since replicas compare their digests. So what format 6 wrote is read in
//! place, and format 7 only adds to it. The exception is *advances*, loans that left before their commits. No build
//! can settle those any more, so a folder that has any is refused before it is changed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use unzoned_api::Key;
pub(crate) use unzoned_wire::{FORMAT, OLDEST_FORMAT};

use crate::disk::{Damaged, Recovered};
use crate::state::books::{Books, Op};

/// Another format can only be damage: a node is refused long before, if its world has moved on to one.
pub(crate) fn strip<'a>(what: &str, bytes: &'a [u8]) -> Result<&'a [u8], Damaged> {
    match bytes {
        [OLDEST_FORMAT..=FORMAT, rest @ ..] => Ok(rest),
        _ => Err(Damaged(format!(
            "{what}: it is not in format {FORMAT}, and begins with {:?}",
            &bytes[..bytes.len().min(8)]
        ))),
    }
}

/// Keeps the place of an op or a letter of advances, since variants are stored by their positions. None decodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Retired {}

/// Keeps the place of a channel's record of advances. It decodes only if none is under way.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Advances", into = "Advances")]
pub(crate) struct NoAdvances;

#[derive(Default, Serialize, Deserialize)]
struct Advances {
    may_have_sent: bool,
    term: u64,
    taken: BTreeMap<u64, Key>,
}

impl From<NoAdvances> for Advances {
    fn from(_: NoAdvances) -> Advances {
        Advances::default()
    }
}

impl TryFrom<Advances> for NoAdvances {
    type Error = &'static str;

    fn try_from(it: Advances) -> Result<NoAdvances, &'static str> {
        if it.may_have_sent || !it.taken.is_empty() { Err("advances are under way") } else { Ok(NoAdvances) }
    }
}

/// Fails unless this build can read the checkpoint and every entry. For a folder of an earlier format, while
/// the build that wrote it can still open it.
pub fn check_readable(disk: &Recovered) -> Result<(), Damaged> {
    if let Some(checkpoint) = &disk.checkpoint {
        Books::decode(&checkpoint.books)?;
    }
    for entry in disk.entries.iter().filter(|it| it.get_entry_type() == raft::eraftpb::EntryType::EntryNormal)
    {
        let mut ops = Op::in_entry(&entry.data)?;
        while !ops.is_empty() {
            Op::decode(&mut ops)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::{Checkpoint, Entry};

    fn log_of(entry: &[u8]) -> Recovered {
        Recovered {
            entries: vec![Entry { data: entry.to_vec().into(), ..Entry::default() }],
            ..Recovered::default()
        }
    }

    #[test]
    fn an_entry_of_format_6_is_read_unless_it_has_advances() {
        let (begun, hail, call_off) = ([11].as_slice(), [18, 1, 5].as_slice(), [21].as_slice());
        assert_eq!(Op::decode(&mut { call_off }).unwrap(), Op::CallOffDeparture);
        assert!(check_readable(&log_of(&[&[6], begun, call_off].concat())).is_ok());
        assert!(check_readable(&log_of(&[&[6], begun, hail].concat())).is_err());
        assert!(check_readable(&log_of(&[&[5], begun].concat())).is_err());
    }

    #[test]
    fn a_channel_of_format_6_is_read_once_its_advances_are_settled() {
        let decodes = |bytes: [u8; 3]| postcard::from_bytes::<NoAdvances>(&bytes).is_ok();
        assert_eq!([[0, 0, 0], [0, 9, 0], [1, 9, 0]].map(decodes), [true, true, false]);
    }

    #[test]
    fn marks_change_neither_the_books_nor_the_digest_and_none_are_found_where_there_are_none() {
        let books = Books::default();
        let [without, with] = [&b""[..], b"marks"].map(|it| Checkpoint::new(9, 1, books.encode(), it, 7));
        assert_eq!(without.books, [&books.encode()[..], &7u64.to_le_bytes()].concat());
        assert_eq!((without.marks(), with.marks()), (None, Some(&b"marks"[..])));
        assert_eq!((Books::decode(&with.books).unwrap(), with.digest()), (books, 7));
    }
}
