//! Debug builds, the simulator and the fuzzers take no codec at its word. A failure here is the runtime's bug, and fatal.

use std::any::type_name;

use serde::Serialize;
use serde::de::DeserializeOwned;
use unzoned_base::Stretch;

use super::Changes;
use super::proof::Proof;
use crate::panics;
use crate::schema::reader;
use crate::schema::writer::Writer;

pub(crate) const IS_ON: bool = cfg!(any(debug_assertions, fuzzing));

/// The value is encoded as serde would have it, within its bound, and both the codec and serde read that back.
/// If it has been decoded, that was from `stored`.
#[inline]
pub(super) fn value<T: Serialize + DeserializeOwned>(proof: &Proof<T>, value: &T, stored: Option<&[u8]>) {
    if IS_ON {
        panics::in_runtime(|| check_value(proof, value, stored));
    }
}

/// Serde makes the same of what a client has `sent`.
#[inline]
pub(super) fn arguments<T: Serialize + DeserializeOwned>(proof: &Proof<T>, value: &T, sent: &[u8]) {
    if IS_ON {
        panics::in_runtime(|| {
            let by_serde = reader::decode::<T, false>(sent, &Default::default());
            let agrees = by_serde.is_ok_and(|it| (proof.is_same)(&it, value));
            assert!(agrees, "the codec of `{}` does not read what serde does", type_name::<T>());
        });
    }
}

fn check_value<T: Serialize + DeserializeOwned>(proof: &Proof<T>, value: &T, stored: Option<&[u8]>) {
    let encode = |value: &T| {
        let mut bytes = Vec::new();
        (proof.encode)(value, &mut bytes);
        bytes
    };
    let (bytes, name) = (encode(value), type_name::<T>());
    let mut by_serde = Vec::new();
    let is_written = rmp_serde::encode::write_named(&mut by_serde, &Writer::<_, false>(value)).is_ok();
    let read_by_serde = reader::decode::<T, false>(&bytes, &Default::default()).ok();
    assert!(stored.is_none_or(|it| it == bytes), "the codec of `{name}` has read what it does not write");
    assert!(is_written && by_serde == bytes, "the codec of `{name}` does not write what serde does");
    assert!((proof.size)(value) == bytes.len(), "the codec of `{name}` has miscounted");
    assert!((proof.bound)(value) >= Some(bytes.len()), "the codec of `{name}` has gone over its bound");
    for again in [proof.decode_unaudited(&bytes, None), read_by_serde] {
        assert!(again.is_some_and(|it| encode(&it) == bytes), "a `{name}` does not come back as it was");
    }
}

pub(crate) fn changes(changes: &Changes, old: &[u8], new: &[u8]) {
    let mut built = Vec::new();
    for Stretch { fresh, from, len } in changes.stretches() {
        built.extend([fresh, &old[from..from + len]].concat());
    }
    assert!(built == new && changes.new_len() == new.len(), "a codec's changes do not make the new value");
    assert!(changes.is_empty() == (old == new), "a codec is wrong about whether a value has changed");
}
