//! Enters a committed entry in the books, and finds its changes to objects.

use unzoned_api::Key;

use crate::disk::Damaged;
use crate::state::books::{Books, Directory, Effect, Op};
use crate::state::overlay::{Change, ChangeRef};

/// So much is decoded before any of it is entered, so that its waits for the books' records overlap.
const STRETCH_BYTES: usize = 8 << 10;

/// An op, or a change that it has made.
enum Step<'a, T> {
    /// An [`Op::Write`], which changes nothing in the books, and is read where it lies.
    Write(Key, ChangeRef<'a>),
    Other(T),
}

/// Shows `file` the changes in order, a stretch at a time. Returns the titles that are of no more use.
pub(crate) fn enter(
    books: &mut Books,
    entry: &[u8],
    mut file: impl FnMut(Vec<Key>, &[ChangeRef]),
) -> Result<Vec<Directory>, Damaged> {
    let (mut ops, mut discarded) = (Op::in_entry(entry)?, Vec::new());
    let room = ops.len().min(STRETCH_BYTES) / 32;
    let (mut steps, mut made) = (Vec::with_capacity(room), Vec::<Step<(Key, Change)>>::new());
    while !ops.is_empty() {
        let left = ops.len().saturating_sub(STRETCH_BYTES);
        while ops.len() > left {
            steps.push(match Op::decode_write(&mut ops) {
                Some((key, change)) => Step::Write(key.into(), change),
                None => Step::Other(Op::decode(&mut ops)?),
            });
        }
        books.prefetch(
            steps.iter().filter_map(|it| if let Step::Other(op) = it { op.moved_key() } else { None }),
        );
        made.reserve(steps.len());
        for step in steps.drain(..) {
            match step {
                Step::Write(key, change) => {
                    if cfg!(debug_assertions) {
                        books.check_write(&key);
                    }
                    made.push(Step::Write(key, change))
                }
                Step::Other(op) => books.replay(op, &mut |effect| match effect {
                    Effect::Changed(key, change) => made.push(Step::Other((key, change))),
                    Effect::Discarded(titles) => discarded.push(titles),
                    Effect::Posted(..) | Effect::Revoked(_) => {}
                }),
            }
        }
        let (keys, changes): (_, Vec<_>) = Iterator::unzip(made.iter().map(|step| match step {
            Step::Write(key, change) => (key.clone(), *change),
            Step::Other((key, change)) => (key.clone(), change.into()),
        }));
        file(keys, &changes);
        made.clear();
    }
    Ok(discarded)
}
