//! Between an object as a handler has it, and the [`Value`] that a cell caches.

use std::any::Any;
use std::cell::OnceCell;
use std::mem::needs_drop;
use std::sync::Arc;

use bytes::Bytes;

use crate::boundary::{CACHING_AS_WRITTEN, MAX_OBJECT_BYTES};
use crate::codec::Changes;
use crate::schema::{self, Reading, STAMP_BYTES, Stamp, Stored, Unknown};
use crate::value::{Decoded, Proved, Value};
use crate::{Key, Object, Result, Storable, panics};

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

const UNPROVED: &str = "only an object with a proof is kept as `Proved`";

impl<T: Object> Proved for T {
    fn size(&self) -> usize {
        (T::proof().expect(UNPROVED).size)(self)
    }

    fn encode(&self, buffer: &mut Vec<u8>) {
        (T::proof().expect(UNPROVED).encode)(self, buffer);
    }

    fn compare(&self, old: &dyn Any, changes: &mut Changes) -> Option<()> {
        old.downcast_ref().map(|old| (T::proof().expect(UNPROVED).compare)(self, old, changes))
    }
}
