//! A task's arguments from MessagePack, within their limits.

use std::cell::Cell;

use unzoned_base::BAD_ARGUMENT;

use crate::depth::{MAX_VALUES, Shallow};
use crate::encoding::NIL;
use crate::{Result, Task, code, panics, reference, reject, schema};

/// To name the argument at fault takes a slow second decoding, which larger arguments do not get.
const MAX_EXPLAINED_BYTES: usize = 4096;
const EMPTY_MAP: u8 = 0x80;

/// A task from a client's bytes. No bytes, or nil, mean no arguments.
pub(crate) fn decode_arguments<T: Task>(bytes: &[u8]) -> Result<T> {
    // Each value takes a byte, so these are not too many.
    let proved =
        T::proof().filter(|_| bytes.len() <= MAX_VALUES / 2).and_then(|it| it.decode_arguments(bytes));
    proved.map_or_else(|| decode_by_serde(bytes), Ok)
}

/// The same, in the way that lets [`reference::observe`] see its references.
pub(crate) fn decode_by_serde<T: Task>(bytes: &[u8]) -> Result<T> {
    decode_task(bytes, MAX_VALUES)
}

/// The same for a task that the game has scheduled, which may hold any number of values.
pub(crate) fn decode_scheduled<T: Task>(bytes: &[u8]) -> Result<T> {
    decode_task(bytes, usize::MAX)
}

pub(crate) fn or_empty_map(arguments: &[u8]) -> &[u8] {
    if matches!(arguments, [] | [NIL]) { &[EMPTY_MAP] } else { arguments }
}

fn decode_task<T: Task>(bytes: &[u8], max_values: usize) -> Result<T> {
    let bytes @ [0x80..=0x8f | 0xde | 0xdf, ..] = or_empty_map(bytes) else {
        return Err(reject!(code = code::BAD_ARGUMENTS, "send the arguments of `{}` as a map", T::NAME));
    };
    let decode = |bytes: &[u8]| {
        T::deserialize(Shallow::new(
            &mut rmp_serde::Deserializer::from_read_ref(bytes),
            &Cell::new(max_values),
        ))
    };
    reference::take_wrong_kind();
    decode(bytes)
        .and_then(|task| {
            // The game's own code may panic at a number that nobody has sent.
            let again = |bytes: &[u8]| panics::contain(T::NAME, || Ok(decode(bytes)?)).ok();
            schema::check_narrowed(bytes, &task, again)
                .map(|()| task)
                .map_err(rmp_serde::decode::Error::Syntax)
        })
        .map_err(|error| explain::<T>(bytes, error))
}

#[cold]
fn explain<T: Task>(bytes: &[u8], error: rmp_serde::decode::Error) -> crate::Error {
    let code = if reference::take_wrong_kind() { code::WRONG_TYPE } else { code::BAD_ARGUMENTS };
    let (mut decoder, values) = (rmp_serde::Deserializer::from_read_ref(bytes), Cell::new(MAX_VALUES));
    let again = (bytes.len() <= MAX_EXPLAINED_BYTES)
        .then(|| serde_path_to_error::deserialize::<_, T>(Shallow::new(&mut decoder, &values)));
    let error = match error {
        // The decoder's own words are about MessagePack, which a client that sent JSON has never seen.
        rmp_serde::decode::Error::TypeMismatch(_) => "a value has the wrong type".to_owned(),
        other => other.to_string(),
    };
    match again.and_then(Result::err).filter(|again| again.path().iter().len() > 0) {
        Some(again) => reject!(code = code, "{BAD_ARGUMENT} `{}` for `{}`: {error}", again.path(), T::NAME),
        None => reject!(code = code, "{BAD_ARGUMENT}s for `{}`: {error}", T::NAME),
    }
}
