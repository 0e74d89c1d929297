//! An object as a cell holds it: its bytes, its Rust value, or both.
//!
//! An object whose type has a [codec](crate::codec) leaves its task unencoded. All that could fail has been checked by then,
//! so the next task may read it, and any thread may later ask for its changes or its bytes.
//!
//! ```text
//!   loaded, lent:  bytes ---- a task decodes it ----> bytes and value
//!   written:       value ---- something needs it ---> bytes and value
//! ```

use std::any::Any;
use std::fmt;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;

use crate::codec::{Changes, Sink, audit};
use crate::prefetch::{prefetch, prefetch_counted};
use crate::schema::stamp::{STAMP_BYTES, Stamp, Stored};
use crate::{Result, panics};

/// An object's bytes and its decoded form, each made once somebody needs it. Cheap to clone.
#[derive(Clone)]
pub struct Value(Arc<Forms>);

enum Forms {
    Stored { bytes: Bytes, decoded: OnceLock<Decoded>, is_checked: AtomicBool },
    Written(Written),
}

struct Written {
    object: Arc<dyn Proved>,
    /// What the bytes will start with.
    stamp: [u8; STAMP_BYTES],
    /// At least their length.
    max_len: u32,
    /// Theirs, once it is known. Until then, zero.
    len: AtomicU32,
    bytes: OnceLock<Bytes>,
}

/// An object as its handlers know it.
pub(crate) enum Decoded {
    /// Its codec encodes it as just the bytes that are stored.
    Proved(Arc<dyn Proved>),
    Other(Arc<dyn Any + Send + Sync>),
}

/// A cell drops values whenever it overwrites or evicts them, and that may run the game's code.
impl Drop for Forms {
    fn drop(&mut self) {
        if let Forms::Stored { decoded, .. } = self
            && let Some(Decoded::Other(object)) = decoded.take()
        {
            panics::discard(object);
        }
    }
}

impl Value {
    /// An object that nobody has decoded yet.
    #[inline]
    pub fn new(bytes: Bytes) -> Value {
        Value(Arc::new(Forms::Stored { bytes, decoded: OnceLock::new(), is_checked: false.into() }))
    }

    /// Changes the bytes: where they lie, if nobody else has them and they are not decoded.
    #[inline]
    pub fn edit<T>(&mut self, edit: impl FnOnce(&mut Vec<u8>) -> T) -> T {
        if let Some(Forms::Stored { bytes, decoded, is_checked }) = Arc::get_mut(&mut self.0)
            && decoded.get().is_none()
        {
            let mut own = Vec::from(std::mem::take(bytes));
            let result = edit(&mut own);
            (*bytes, *is_checked) = (own.into(), false.into());
            return result;
        }
        *self = Value::new(self.bytes().clone());
        self.edit(edit)
    }

    /// What is stored and replicated. The first call encodes the object, if it [is not yet](Value::is_encoded). That cannot
    /// fail, and runs none of the game's code.
    #[inline]
    pub fn bytes(&self) -> &Bytes {
        match &*self.0 {
            Forms::Stored { bytes, .. } => bytes,
            Forms::Written(written) => written.bytes.get_or_init(|| {
                let mut buffer = Vec::with_capacity(written.len());
                written.encode(&mut buffer);
                buffer.into()
            }),
        }
    }

    /// The same for bytes that are needed only once. If they have to be made, they replace what is in `scratch`.
    #[inline]
    pub fn bytes_in<'a>(&'a self, scratch: &'a mut Vec<u8>) -> &'a [u8] {
        match &*self.0 {
            Forms::Written(written) if written.bytes.get().is_none() => {
                written.encode(scratch);
                scratch
            }
            _ => self.bytes(),
        }
    }

    /// The length of [`bytes`](Value::bytes), without making them.
    #[inline]
    #[expect(clippy::len_without_is_empty, reason = "an object is no collection")]
    pub fn len(&self) -> usize {
        match &*self.0 {
            Forms::Stored { bytes, .. } => bytes.len(),
            Forms::Written(written) => written.len(),
        }
    }

    /// At least [`len`](Value::len), without a pass over the object.
    #[inline]
    pub fn max_len(&self) -> usize {
        match &*self.0 {
            Forms::Stored { bytes, .. } => bytes.len(),
            Forms::Written(written) => written.max_len as usize,
        }
    }

    /// Starts to bring the value into the processor's cache, without what it holds.
    #[inline]
    pub fn prefetch(&self) {
        prefetch_counted(&*self.0);
    }

    /// The same for what it holds, in the form that a task would use.
    #[inline]
    pub fn prefetch_contents(&self) {
        match &*self.0 {
            Forms::Written(written) => prefetch_counted(&*written.object),
            Forms::Stored { bytes, decoded, .. } => match decoded.get() {
                Some(Decoded::Proved(object)) => prefetch_counted(&**object),
                Some(Decoded::Other(object)) => prefetch_counted(&**object),
                None => prefetch(&bytes[..]),
            },
        }
    }

    /// How this value's bytes are made from those of `old`, found from the types with neither being encoded. `old` may be
    /// any number of writes earlier. It cannot fail, and runs none of the game's code, so it suits any thread.
    ///
    /// `None` if only the bytes can tell: the type has no codec, `old` is stored in another form than the codec's or has
    /// not been decoded, or so much has been replaced that a search may do better.
    #[inline]
    pub fn changes_since<'c>(&self, old: &Value, changes: &'c mut Changes) -> Option<&'c Changes> {
        let (after, before): (_, &dyn Any) = (self.proved()?, old.proved()?);
        changes.find(old.len(), |changes| {
            match (old.stamp(), self.stamp()) {
                // Arrays are compared in line.
                (was, is)
                    if was.as_array::<STAMP_BYTES>().is_some_and(|was| Some(was) == is.as_array())
                        || was == is =>
                {
                    changes.keep(is.len())
                }
                (was, is) => {
                    changes.leave_out(was.len());
                    changes.fresh().put(is);
                }
            }
            after.compare(before, changes)
        })?;
        if audit::IS_ON {
            let [old, new] = [old, self].map(|it| it.bytes_in(&mut Vec::new()).to_vec());
            audit::changes(changes, &old, &new);
        }
        if let Forms::Written(written) = &*self.0 {
            written.len.store(changes.new_len() as u32, Relaxed);
        }
        Some(changes)
    }

    /// Whether [`bytes`](Value::bytes) has nothing left to do.
    pub fn is_encoded(&self) -> bool {
        !matches!(&*self.0, Forms::Written(written) if written.bytes.get().is_none())
    }

    /// Whether an attempt has made or read the Rust value.
    #[inline]
    pub fn is_decoded(&self) -> bool {
        !matches!(&*self.0, Forms::Stored { decoded, .. } if decoded.get().is_none())
    }

    /// The object has passed its proof's check, which has found this bound on its length.
    #[inline]
    pub(crate) fn unencoded(object: Arc<dyn Proved>, stamp: [u8; STAMP_BYTES], bound: usize) -> Value {
        let (max_len, len, bytes) = ((STAMP_BYTES + bound) as u32, AtomicU32::new(0), OnceLock::new());
        Value(Arc::new(Forms::Written(Written { object, stamp, max_len, len, bytes })))
    }

    /// `object` must be what `bytes` decode to.
    pub(crate) fn with_decoded(bytes: Bytes, object: Arc<dyn Any + Send + Sync>) -> Value {
        Value(Arc::new(Forms::Stored {
            bytes,
            decoded: OnceLock::from(Decoded::Other(object)),
            is_checked: true.into(),
        }))
    }

    #[inline]
    pub(crate) fn decoded(&self) -> Option<Arc<dyn Any + Send + Sync>> {
        Some(match &*self.0 {
            Forms::Written(written) => written.object.clone(),
            Forms::Stored { decoded, .. } => match decoded.get()? {
                Decoded::Proved(object) => object.clone(),
                Decoded::Other(object) => object.clone(),
            },
        })
    }

    /// The object, if it has been decoded as this type, and that knows all of it.
    #[inline]
    pub(crate) fn decoded_as<T: Any + Send + Sync>(&self) -> Option<Arc<T>> {
        self.decoded()?.downcast().ok()
    }

    /// Unless it has a decoded form already.
    pub(crate) fn keep_decoded(&self, object: impl FnOnce() -> Decoded) {
        if let Forms::Stored { decoded, .. } = &*self.0 {
            decoded.get_or_init(object);
        }
    }

    /// Makes the check, unless this very build has written the value, or it has passed before.
    #[inline]
    pub(crate) fn check_once(&self, build: Stamp, check: impl FnOnce() -> Result<()>) -> Result<()> {
        if let Forms::Stored { bytes, is_checked, .. } = &*self.0
            && !is_checked.load(Relaxed)
        {
            if !build.has_written(Stored::of(bytes)) {
                check()?;
            }
            is_checked.store(true, Relaxed);
        }
        Ok(())
    }

    /// Whether the bytes are just what the codec of `T` writes.
    #[inline]
    pub(crate) fn is_proved<T: Any>(&self) -> bool {
        self.proved().is_some_and(|object| (object as &dyn Any).is::<T>())
    }

    #[inline]
    fn proved(&self) -> Option<&dyn Proved> {
        match &*self.0 {
            Forms::Written(written) => Some(&*written.object),
            Forms::Stored { decoded, .. } => {
                if let Decoded::Proved(object) = decoded.get()? {
                    Some(&**object)
                } else {
                    None
                }
            }
        }
    }

    #[inline]
    fn stamp(&self) -> &[u8] {
        match &*self.0 {
            Forms::Written(written) => &written.stamp,
            Forms::Stored { bytes, .. } => &bytes[..bytes.len() - Stored::of(bytes).body.len()],
        }
    }
}

impl Written {
    #[inline]
    fn len(&self) -> usize {
        if self.len.load(Relaxed) == 0 {
            self.len.store((STAMP_BYTES + self.object.size()) as u32, Relaxed);
        }
        self.len.load(Relaxed) as usize
    }

    fn encode(&self, buffer: &mut Vec<u8>) {
        buffer.clear();
        buffer.extend_from_slice(&self.stamp);
        self.object.encode(buffer);
        assert_eq!(buffer.len(), self.len(), "a codec has miscounted the bytes of a value");
    }
}

impl fmt::Debug for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Value").field(self.bytes()).finish()
    }
}

/// An [`Object`](crate::Object) of any type that has a proof.
pub(crate) trait Proved: Any + Send + Sync {
    fn size(&self) -> usize;
    fn encode(&self, buffer: &mut Vec<u8>);
    /// `None` if `old` is of another type.
    fn compare(&self, old: &dyn Any, changes: &mut Changes) -> Option<()>;
}
