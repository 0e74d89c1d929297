//! The private decoders, for the fuzz targets. They add the checksums, which a fuzzer could never guess.

use unzoned_wire::disk::{Checkpoint, Stored};
use xxhash_rust::xxh3::xxh3_64;

use crate::lineage::{History, Note};
use crate::log::ledger::{Head, Seal};
use crate::objects::{head, manifest, run};
use crate::{identity, record};

/// Reads `body` as each kind of record and key, and as an identity. True if any made sense of it.
pub fn records(body: &[u8]) -> bool {
    let _ = (head::key_of(body), identity::parse(body));
    let _ = record::decode::<Vec<u8>>(b"name", body);
    let record = [body, &record::checksum(b"name", body)].concat();
    let identity = [body, format!("checksum {:016x}\n", xxh3_64(body)).as_bytes()].concat();
    record::decode::<Seal>(b"name", &record).is_ok()
        | record::decode::<Note>(b"name", &record).is_ok()
        | record::decode::<History>(b"name", &record).is_ok()
        | record::decode::<Head>(b"name", &record).is_ok()
        | record::decode::<manifest::Written>(b"name", &record).is_ok()
        | record::decode::<Vec<run::Block>>(b"name", &record).is_ok()
        | record::decode::<run::Entry>(b"name", &record).is_ok()
        | record::decode::<Checkpoint>(b"name", &record).is_ok()
        | record::decode::<head::Head>(b"name", &record).is_ok()
        | record::decode::<Stored>(b"name", &record).is_ok()
        | record::decode::<Vec<u8>>(b"name", &record).is_ok()
        | identity::parse(&identity).is_some()
}
