//! Objects, arguments and replies to and from MessagePack, within their limits.

use std::any::Any;
use std::cell::{Cell, OnceCell};
use std::fmt::Display;
use std::mem::needs_drop;
use std::sync::Arc;

use bytes::Bytes;
use serde::Serialize;
use unzoned_base::BAD_ARGUMENT;

use crate::depth::{MAX_VALUES, Shallow};
use crate::host::{CACHING_AS_WRITTEN, MAX_OBJECT_BYTES, STAMP_BYTES, Stored};
use crate::schema::{self, Reading, Stamp, Unknown};
use crate::value::{Decoded, Value};
use crate::{Key, Object, Result, Storable, Task, code, nesting, panics, reference, reject};

/// Room for a few numbers to grow, so that a rewritten object seldom outgrows its buffer.
const SPARE_BYTES: usize = 64;
/// To name the argument at fault takes a slow second decoding, which larger arguments do not get.
const MAX_EXPLAINED_BYTES: usize = 4096;
const MAX_SCRATCH_BYTES: usize = 16 << 10;
const NIL: u8 = 0xc0;
const EMPTY_MAP: u8 = 0x80;

/// Encodes `value`. Errors call it `what`.
pub(crate) fn encode(value: &impl Serialize, what: impl Display, max_bytes: usize) -> Result<Bytes> {
    thread_local! {
        /// Nothing tells how long a reply will be. This saves growing a buffer for each, and then shrinking it.
        static SCRATCH: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
    }
    let mut buffer = SCRATCH.take();
    buffer.clear();
    append(&mut buffer, value, &what)?;
    nesting::check(&buffer, None, &what)?;
    check_size(buffer.len(), &what, max_bytes)?;
    if buffer.capacity() > MAX_SCRATCH_BYTES {
        return Ok(finish(buffer));
    }
    let bytes = if buffer == [NIL] { Bytes::from_static(&[NIL]) } else { Bytes::copy_from_slice(&buffer) };
    SCRATCH.set(buffer);
    Ok(bytes)
}

#[inline]
pub(crate) fn buffer(expected_bytes: usize) -> Vec<u8> {
    Vec::with_capacity(expected_bytes + SPARE_BYTES)
}

#[inline]
pub(crate) fn append(buffer: &mut Vec<u8>, value: &impl Serialize, what: &dyn Display) -> Result<()> {
    rmp_serde::encode::write_named(buffer, value)
        .map_err(|error| reject!(code = code::BAD_VALUE, "{what} cannot be encoded: {error}"))
}

#[inline]
pub(crate) fn check_size(length: usize, what: &dyn Display, max_bytes: usize) -> Result<()> {
    if length > max_bytes {
        return Err(reject!(
            code = code::TOO_LARGE,
            "{what} would take {length} bytes, and the limit is {max_bytes}: split it up"
        ));
    }
    Ok(())
}

pub(crate) fn is_nil(value: &impl Serialize) -> bool {
    let mut room = [0];
    rmp_serde::encode::write(&mut &mut room[..], value).is_ok() && room == [NIL]
}

#[inline]
pub(crate) fn finish(mut buffer: Vec<u8>) -> Bytes {
    // The cell keeps the buffer for long, and counts only its length.
    if buffer.capacity() - buffer.len() > 2 * SPARE_BYTES {
        buffer.shrink_to_fit();
    }
    buffer.into()
}

pub(crate) fn unreadable(what: &dyn Display, why: &dyn Display) -> crate::Error {
    reject!(code = code::BAD_VALUE, "{what} could not be read back: {why}; check its serde attributes")
}

/// An [`Object`] of any type.
pub(crate) trait AnyObject: Any + Send + Sync {
    /// What to store, and at least its length without the stamp.
    fn into_value(
        self: Arc<Self>,
        key: &Key,
        stamp: Stamp,
        unknown: Option<Arc<Unknown>>,
        before: Option<&Value>,
    ) -> Result<(Value, usize)>;

    /// Whether to write it would change nothing but the stamp of `value`, from which it has been decoded.
    fn is_stored_as(&self, key: &Key, value: &Value, stamp: Stamp) -> bool;
}

/// How an object is cached if more is stored than its type knows. Others are cached as themselves.
struct Partial<T>(Arc<T>, Arc<Unknown>);

fn to_cache<T: Object>(object: Arc<T>, unknown: Option<Arc<Unknown>>) -> Arc<dyn Any + Send + Sync> {
    match unknown {
        None => object,
        Some(unknown) => Arc::new(Partial(object, unknown)),
    }
}

impl<T: Object> AnyObject for T {
    fn into_value(
        self: Arc<Self>,
        key: &Key,
        stamp: Stamp,
        unknown: Option<Arc<Unknown>>,
        before: Option<&Value>,
    ) -> Result<(Value, usize)> {
        // If the check fails, serde's path says why.
        if let Some(bound) =
            T::proof().filter(|_| unknown.is_none()).and_then(|it| it.check(&self, MAX_OBJECT_BYTES))
        {
            return Ok((Value::unencoded(self, stamp.with_version(T::VERSION), bound), bound));
        }
        let before = before.map(|value| &value.bytes()[..]);
        let bytes = schema::write(&*self, stamp, unknown.as_deref(), key, before, MAX_OBJECT_BYTES)?;
        let as_written = CACHING_AS_WRITTEN.get().then(|| to_cache(self, unknown));
        // Cache what any other replica would see, so that a failover changes no answer.
        let (decoded, unknown) = Reading::new(&bytes, stamp, key).read_back::<T>()?;
        let decoded = to_cache(Arc::new(decoded), unknown.map(Arc::from));
        let length = bytes.len() - STAMP_BYTES;
        Ok((Value::with_decoded(bytes, as_written.unwrap_or(decoded)), length))
    }

    fn is_stored_as(&self, key: &Key, value: &Value, stamp: Stamp) -> bool {
        value.is_proved::<T>() || Reading::new(value.bytes(), stamp, key).is_up_to_date(self)
    }
}

/// How many times [`decode_object`] decodes an object that is not cached.
pub(crate) fn decodings<T: Object>() -> usize {
    if needs_drop::<T>() && T::proof().is_none() { 2 } else { 1 }
}

/// The object in `value`, which is decoded only if nobody has done so before. Stored fields that `T` does
/// not have are reported in `unknown`.
pub(crate) fn decode_object<T: Object>(
    key: &Key,
    value: &Value,
    stamp: Stamp,
    unknown: &OnceCell<Arc<Unknown>>,
) -> Result<Arc<T>> {
    if let Some(cached) = value.decoded() {
        let cached = match cached.downcast() {
            Ok(object) => return Ok(object),
            Err(other) => other,
        };
        // It may have been cached while no field could be dropped.
        if let Some(Partial(object, more)) = cached.downcast_ref::<Partial<T>>()
            && !Reading::new(value.bytes(), stamp, key).has_fields_to_drop::<T>()
        {
            unknown.get_or_init(|| more.clone());
            return Ok(object.clone());
        }
    }
    if let Some(object) = decode_proved::<T>(value.bytes()).map(Arc::new) {
        value.keep_decoded(|| Decoded::Proved(object.clone()));
        return Ok(object);
    }
    let reading = Reading::new(value.bytes(), stamp, key);
    let (object, more) = reading.read::<T>()?;
    // Two panics in one drop are an abort. Here that stops only the task, and in the cache it would end the node.
    if decodings::<T>() > 1 {
        panics::discard(reading.read_again::<T>());
    }
    let (object, more) = (Arc::new(object), more.map(Arc::<Unknown>::from));
    if let Some(more) = &more {
        unknown.get_or_init(|| more.clone());
    }
    // A later attempt may have to keep the dropped fields, so it must decode afresh.
    let cached =
        if reading.has_fields_to_drop::<T>() { Arc::new(()) } else { to_cache(object.clone(), more) };
    value.keep_decoded(|| Decoded::Other(cached));
    Ok(object)
}

/// `None` unless the type's codec would write just this value. Then nothing is lost, so it matters not who has stored it.
#[inline]
pub(crate) fn decode_proved<T: Storable>(bytes: &Bytes) -> Option<T> {
    let (proof, stored) = (T::stored_proof()?, Stored::of(bytes));
    (stored.version == T::STORED_VERSION).then(|| proof.decode(stored.body, Some(bytes)))?
}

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
