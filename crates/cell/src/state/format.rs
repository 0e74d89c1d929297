//! The number that log entries and books begin with, so that a later build can tell them from its own.
//!
//! A log's entries are never rewritten, since replicas compare their digests. So what format 6 wrote is read in
//! place, and format 7 only adds to it. The exception is *advances*, loans that left before their commits. No build
//! can settle those any more, so a folder that has any is refused before it is changed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use unzoned_api::Key;

use crate::disk::{Damaged, Recovered};
use crate::state::books::{Books, Op};

/// Of all that is stored: a cell's entries, books and sessions, the store, and the cluster map. Any change to
/// those needs a new one, by the steps in `docs/upgrading.md`.
pub const FORMAT: u8 = 7;
/// Folders from this format on come forward when a node starts on them.
pub const OLDEST_FORMAT: u8 = 6;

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

impl Recovered {
    /// Fails unless this build can read the checkpoint and every entry. For a folder of an earlier format, while
    /// the build that wrote it can still open it.
    pub fn check_readable(&self) -> Result<(), Damaged> {
        if let Some(checkpoint) = &self.checkpoint {
            Books::decode(&checkpoint.books)?;
        }
        for entry in
            self.entries.iter().filter(|it| it.get_entry_type() == raft::eraftpb::EntryType::EntryNormal)
        {
            let mut ops = Op::in_entry(&entry.data)?;
            while !ops.is_empty() {
                Op::decode(&mut ops)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::Entry;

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
        assert!(log_of(&[&[6], begun, call_off].concat()).check_readable().is_ok());
        assert!(log_of(&[&[6], begun, hail].concat()).check_readable().is_err());
        assert!(log_of(&[&[5], begun].concat()).check_readable().is_err());
    }

    #[test]
    fn a_channel_of_format_6_is_read_once_its_advances_are_settled() {
        let decodes = |bytes: [u8; 3]| postcard::from_bytes::<NoAdvances>(&bytes).is_ok();
        assert_eq!([[0, 0, 0], [0, 9, 0], [1, 9, 0]].map(decodes), [true, true, false]);
    }
}
