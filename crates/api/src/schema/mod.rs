//! Stored values outlive the types that wrote them. This reads what an older or a newer game has stored.
//!
//! | what is stored | what happens | where |
//! |---|---|---|
//! | just what the type has | one pass, as fast as plain serde | `reader` |
//! | just that, but in another order | one more walk | `glance` |
//! | fewer fields | they are filled in | `fields`, `variants`, `zero` |
//! | more fields | they are kept, or the write is refused | `unknown`, `offsets`, `sifting`, `blend` |
//! | fewer and more, as after a rename | `wrong_type` | `fields`, `misread`, `doubts`, `trials` |
//! | an untagged variant that has changed, and fits a later one | `wrong_type` | `complaints`, `trials` |
//! | a number that does not fit | `wrong_type` | `numbers`, `misread`, `rounding` |
//! | an older version | the game's upgrade function runs | here |
//! | a newer version | `outdated` | here |

mod blend;
mod complaints;
mod doubts;
mod excerpt;
mod fields;
mod glance;
mod misread;
mod noted;
mod numbers;
mod offsets;
mod reader;
mod rounding;
mod sifting;
mod storable;
mod trials;
mod unknown;
mod variants;
mod writer;
mod zero;

use std::any::type_name;
use std::cmp::Ordering;
use std::fmt::Display;

use bytes::Bytes;
use rmp_serde::decode::Error as Misfit;

use self::reader::{Notes, Reader};
pub use self::storable::Storable;
pub(crate) use self::unknown::Unknown;
use self::writer::Writer;
use crate::{Error, Result, code, encoding, nesting, reject};

/// Version 1 is stored bare. A later one is an array of two: the version, as the MessagePack extension `v`,
/// and the value. Serde writes no extensions, so nothing that a player can put in an object looks like this.
const STAMP: [u8; 3] = [0x92, 0xd5, b'v'];

/// A value, and whatever was stored with it that its type does not know.
pub(crate) type Read<T> = (T, Option<Box<Unknown>>);

/// Decodes a stored value of any version. Errors call it `what`.
#[inline]
pub(crate) fn read<T: Storable>(bytes: &[u8], what: &dyn Display) -> Result<Read<T>> {
    let (version, body) = unstamp(bytes);
    match version.cmp(&T::STORED_VERSION) {
        Ordering::Equal => {
            let notes = Notes::default();
            match decode::<T, false>(body, &notes) {
                Ok(value) if !notes.has_doubts() => unless_rounded(value, body, &notes, what),
                first_try => read_carefully(body, first_try.ok(), what),
            }
        }
        Ordering::Less => Ok((T::from_older(Older { bytes, what })?, None)),
        Ordering::Greater => Err(reject!(
            code = code::OUTDATED,
            "{what} is stored as version {version}, and this build knows `{}` only up to version {}: \
             try again when every node runs the newer build",
            type_name::<T>(),
            T::STORED_VERSION
        )),
    }
}

/// Another copy of what [`read`] has given, which shares nothing with that. It takes no second comparison.
pub(crate) fn read_again<T: Storable>(bytes: &[u8], what: &dyn Display) -> Option<T> {
    match unstamp(bytes) {
        (version, body) if version == T::STORED_VERSION => decode_unchecked(body),
        _ => T::from_older(Older { bytes, what }).ok(),
    }
}

/// Decodes what this build has just written. A field that is missing from that is lost, and not new.
pub(crate) fn read_back<T: Storable>(bytes: &[u8], what: &dyn Display) -> Result<Read<T>> {
    let notes = Notes::default();
    let body = unstamp(bytes).1;
    let outcome = match decode::<T, false>(body, &notes) {
        Ok(value) if notes.has_doubts() => read_carefully(body, Some(value), what),
        Ok(value) => unless_rounded(value, body, &notes, what),
        // A variant's unknown fields, which have been put back, take a careful pass.
        Err(error) => match read_carefully(body, None, what) {
            Ok((value, Some(unknown))) => Ok((value, Some(unknown))),
            _ => Err(error.into()),
        },
    };
    outcome.map_err(|error| unreadable(what, &error))
}

pub(crate) fn unreadable(what: &dyn Display, why: &dyn Display) -> Error {
    reject!(code = code::BAD_VALUE, "{what} could not be read back: {why}; check its serde attributes")
}

#[inline]
fn unstamp(bytes: &[u8]) -> (u16, &[u8]) {
    match bytes.strip_prefix(&STAMP) {
        Some([high, low, body @ ..]) => (u16::from_be_bytes([*high, *low]), body),
        _ => (1, bytes),
    }
}

fn decode<T: Storable, const CAREFUL: bool>(body: &[u8], notes: &Notes) -> Result<T, Misfit> {
    T::deserialize(Reader::<_, CAREFUL>::new(&mut rmp_serde::Deserializer::from_read_ref(body), notes))
        .map_err(|error| error.0)
}

fn wrong_type<T>(what: &dyn Display, error: &dyn Display) -> Error {
    reject!(
        code = code::WRONG_TYPE,
        "{what} is not stored as a `{}`: {error}; if the type has changed, give it a new version and an \
         upgrade function",
        type_name::<T>()
    )
}

/// Ends a pass that has left no doubts.
#[inline]
fn unless_rounded<T: Storable>(value: T, body: &[u8], notes: &Notes, what: &dyn Display) -> Result<Read<T>> {
    if !notes.long_numbers.borrow().is_empty()
        && let Ok(understood) = rewrite::<T, false>(&value, body, what)
    {
        check_rounding::<T>(body, &understood, notes, what)?;
    }
    Ok((value, None))
}

fn check_rounding<T: Storable>(
    body: &[u8],
    understood: &[u8],
    notes: &Notes,
    what: &dyn Display,
) -> Result<()> {
    let reread = |body: &[u8]| rewrite::<T, false>(&decode_unchecked(body)?, body, what).ok();
    rounding::check(body, understood, &notes.long_numbers.borrow(), notes.has_doubts(), &reread)
        .map_err(|why| wrong_type::<T>(what, &why))
}

#[cold]
fn read_carefully<T: Storable>(body: &[u8], first_try: Option<T>, what: &dyn Display) -> Result<Read<T>> {
    let is_all_kept = |value: &T, understood: &[u8]| {
        glance::is_all_kept(body, understood, &|| rewrite::<T, true>(value, body, what).ok())
    };
    let first_try = match first_try.map(|value| (rewrite::<T, false>(&value, body, what), value)) {
        Some((Ok(understood), value)) if is_all_kept(&value, &understood) => return Ok((value, None)),
        Some((understood, value)) => Some((understood?, value)),
        None => None,
    };
    let misfit = |error: &dyn Display| wrong_type::<T>(what, error);
    let reread = |body: &[u8]| rewrite::<T, true>(&decode_unchecked(body)?, body, what).ok();
    let find = |value: &T, understood: &[u8], notes| {
        let noted = rewrite::<T, true>(value, body, what)?;
        Unknown::find(body, [understood, &noted], notes, &reread).map_err(|error| misfit(&error))
    };
    match (decode_carefully(body), first_try) {
        (Ok((value, notes)), _) if !notes.has_doubts() => unless_rounded(value, body, &notes, what),
        (Ok((value, notes)), _) => {
            let understood = rewrite::<T, false>(&value, body, what)?;
            if is_all_kept(&value, &understood) {
                return Ok((value, None));
            }
            check_rounding::<T>(body, &understood, &notes, what)?;
            let unknown = find(&value, &understood, notes)?;
            Ok((value, unknown.map(Box::new)))
        }
        // A struct's own tag looks like an unknown field, but is written again.
        (Err(_), Some((understood, value))) if Unknown::is_nothing(body, &understood) == Ok(true) => {
            find(&value, &understood, Notes::default()).map(|_| (value, None))
        }
        (Err(error), _) => Err(misfit(&error)),
    }
}

fn decode_unchecked<T: Storable>(body: &[u8]) -> Option<T> {
    decode::<T, false>(body, &Notes::default()).or_else(|_| decode_carefully(body).map(|it| it.0)).ok()
}

/// Serde names only the first field that is missing, so each pass learns of one more.
fn decode_carefully<T: Storable>(body: &[u8]) -> Result<(T, Notes), Misfit> {
    let mut notes = Notes::default();
    loop {
        let lessons = notes.lessons();
        complaints::begin_pass();
        match decode::<T, true>(body, &notes) {
            Ok(value) => {
                notes.has_passed_over = complaints::has_any();
                return Ok((value, notes));
            }
            Err(_) if notes.lessons() > lessons => notes = notes.for_next_pass(),
            Err(error) => return Err(error),
        }
    }
}

/// Encodes a value that has been read from `body`, to compare the two.
fn rewrite<T: Storable, const NOTING: bool>(value: &T, body: &[u8], what: &dyn Display) -> Result<Vec<u8>> {
    let mut buffer = encoding::buffer(body.len());
    encoding::append(&mut buffer, &Writer::<_, NOTING>(value), what).map(|()| buffer)
}

/// Encodes a value for storing, with what was `unknown` in the one that was there `before`.
#[inline]
pub(crate) fn write<T: Storable>(
    value: &T,
    unknown: Option<&Unknown>,
    what: &dyn Display,
    before: Option<&[u8]>,
    max_bytes: usize,
) -> Result<Bytes> {
    let mut buffer = encoding::buffer(before.map_or(0, <[u8]>::len));
    if T::STORED_VERSION > 1 {
        buffer.extend(STAMP.into_iter().chain(T::STORED_VERSION.to_be_bytes()));
    }
    let body_at = buffer.len();
    encoding::append(&mut buffer, &Writer::<_, false>(value), what)?;
    nesting::check(&buffer[body_at..], before.map(|bytes| unstamp(bytes).1), what)?;
    if let Some(unknown) = unknown {
        let body = buffer.split_off(body_at);
        unknown.restore(&body, &mut buffer, what)?;
    }
    encoding::finish(buffer, what, max_bytes)
}

/// A stored value of an earlier version than its type's. For the derive's output only.
pub struct Older<'a> {
    bytes: &'a [u8],
    what: &'a dyn Display,
}

impl Older<'_> {
    /// Reads the value as the version before, which may take upgrades of its own, and converts it.
    pub fn upgrade<Old: Storable, New>(self, upgrade: fn(Old) -> New) -> Result<New> {
        Ok(upgrade(read(self.bytes, self.what)?.0))
    }

    /// For a type that has no earlier version.
    pub(crate) fn refuse<T>(self) -> Result<T> {
        Err(reject!(code = code::WRONG_TYPE, "{} is of a version that has no upgrade function", self.what))
    }
}

/// The version that an upgrade function starts from. For the derive's output only.
pub const fn version_before<Old: Storable, New>(_upgrade: fn(Old) -> New) -> u16 {
    Old::STORED_VERSION
}
