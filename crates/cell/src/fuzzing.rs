//! The private decoders, for the fuzz targets. Each decodes, and does nothing that trusts the result.

use bytes::Bytes;
use unzoned_api::host::Value;

use crate::disk::Damaged;
use crate::replication;
use crate::state::books::{Books, Letter, Op};
use crate::state::session::Session;

/// Decodes a log entry, and applies each of its changes to `object`.
pub fn entry(entry: &[u8], object: &Bytes) -> Result<(), Damaged> {
    let mut entry = Op::in_entry(entry)?;
    while !entry.is_empty() {
        let changes = match Op::decode(&mut entry)? {
            Op::Write { change, .. } => vec![change],
            Op::Take { letter: Letter::Return { changes, .. }, .. } => changes.into_vec(),
            Op::Take { letter: Letter::Returns { all, .. }, .. } => {
                all.iter().flat_map(|it| it.change.clone()).collect()
            }
            _ => continue,
        };
        changes.iter().for_each(|change| drop(change.apply(Some(object))));
    }
    Ok(())
}

pub fn books(bytes: &[u8]) -> Result<(), Damaged> {
    let books = Books::decode(bytes)?;
    assert_eq!(Books::decode(&books.encode())?, books);
    Ok(())
}

pub fn snapshot(data: &[u8]) -> Result<(), Damaged> {
    books(&replication::decode_snapshot(data)?.0.books)
}

pub fn session(value: &Value) -> bool {
    Session::from_value(value).is_some()
}
