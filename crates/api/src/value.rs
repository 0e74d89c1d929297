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
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;

use crate::codec::{Changes, Sink, audit};
use crate::schema::{STAMP_BYTES, Stored};
use crate::{Object, panics};

/// An object's bytes and its decoded form, each made once somebody needs it. Cheap to clone.
#[derive(Clone)]
pub struct Value(Arc<Forms>);

/// It has bytes, or is `Decoded::Proved`.
struct Forms {
    bytes: OnceLock<Bytes>,
    decoded: OnceLock<Decoded>,
    /// What the bytes will start with, if it is made without them.
    stamp: [u8; STAMP_BYTES],
    /// Theirs, once it is known. Until then, zero.
    len: AtomicUsize,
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
        if let Some(Decoded::Other(object)) = self.decoded.take() {
            panics::discard(object);
        }
    }
}

impl Value {
    /// An object that nobody has decoded yet.
    pub fn new(bytes: Bytes) -> Value {
        Value::of(OnceLock::from(bytes), OnceLock::new(), [0; STAMP_BYTES])
    }

    /// What is stored and replicated. The first call encodes the object, if it [is not yet](Value::is_encoded). That cannot
    /// fail, and runs none of the game's code.
    #[inline]
    pub fn bytes(&self) -> &Bytes {
        self.0.bytes.get_or_init(|| self.encode())
    }

    /// The length of [`bytes`](Value::bytes), without making them.
    #[inline]
    #[expect(clippy::len_without_is_empty, reason = "an object is no collection")]
    pub fn len(&self) -> usize {
        match (self.0.bytes.get(), self.0.len.load(Relaxed)) {
            (Some(bytes), _) => bytes.len(),
            (None, 0) => {
                let len = STAMP_BYTES + self.proved().expect("it has one form or the other").size();
                self.0.len.store(len, Relaxed);
                len
            }
            (None, len) => len,
        }
    }

    /// How this value's bytes are made from those of `old`, found from the types with neither being encoded. `old` may be
    /// any number of writes earlier. It cannot fail, and runs none of the game's code, so it suits any thread.
    ///
    /// `None` if only the bytes can tell: the type has no codec, `old` is stored in another form than the codec's or has
    /// not been decoded, or so much has been replaced that a search may do better.
    pub fn changes_since(&self, old: &Value) -> Option<Changes> {
        let (after, before): (_, &dyn Any) = (self.proved()?, old.proved()?);
        if (after as &dyn Any).type_id() != before.type_id() {
            return None;
        }
        let changes = Changes::find(old.len(), |changes| {
            match (old.stamp(), self.stamp()) {
                (was, is) if was == is => changes.keep(is.len()),
                (was, is) => {
                    changes.leave_out(was.len());
                    changes.put(is);
                }
            }
            after.compare(before, changes);
        })?;
        if audit::IS_ON {
            let [old, new] = [old, self].map(|it| it.0.bytes.get().cloned().unwrap_or_else(|| it.encode()));
            audit::changes(&changes, &old, &new);
        }
        self.0.len.store(changes.new_len(), Relaxed);
        Some(changes)
    }

    /// Whether [`bytes`](Value::bytes) has nothing left to do.
    pub fn is_encoded(&self) -> bool {
        self.0.bytes.get().is_some()
    }

    /// Whether an attempt has made or read the Rust value.
    pub fn is_decoded(&self) -> bool {
        self.0.decoded.get().is_some()
    }

    /// The object has passed its proof's check.
    pub(crate) fn unencoded(object: Arc<dyn Proved>, stamp: [u8; STAMP_BYTES]) -> Value {
        Value::of(OnceLock::new(), OnceLock::from(Decoded::Proved(object)), stamp)
    }

    /// `object` must be what `bytes` decode to.
    pub(crate) fn with_decoded(bytes: Bytes, object: Arc<dyn Any + Send + Sync>) -> Value {
        Value::of(OnceLock::from(bytes), OnceLock::from(Decoded::Other(object)), [0; STAMP_BYTES])
    }

    pub(crate) fn decoded(&self) -> &OnceLock<Decoded> {
        &self.0.decoded
    }

    fn of(bytes: OnceLock<Bytes>, decoded: OnceLock<Decoded>, stamp: [u8; STAMP_BYTES]) -> Value {
        Value(Arc::new(Forms { bytes, decoded, stamp, len: AtomicUsize::new(0) }))
    }

    fn proved(&self) -> Option<&dyn Proved> {
        if let Decoded::Proved(object) = self.0.decoded.get()? { Some(&**object) } else { None }
    }

    fn stamp(&self) -> &[u8] {
        self.0.bytes.get().map_or(&self.0.stamp, |bytes| &bytes[..bytes.len() - Stored::of(bytes).body.len()])
    }

    fn encode(&self) -> Bytes {
        let mut buffer = Vec::with_capacity(self.len());
        buffer.extend(self.0.stamp);
        self.proved().expect("it has one form or the other").encode(&mut buffer);
        assert_eq!(buffer.len(), self.len(), "a codec has miscounted the bytes of a value");
        buffer.into()
    }
}

impl fmt::Debug for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Value").field(self.bytes()).finish()
    }
}

/// An [`Object`] of any type that has a proof.
pub(crate) trait Proved: Any + Send + Sync {
    fn size(&self) -> usize;
    fn encode(&self, buffer: &mut Vec<u8>);
    fn compare(&self, old: &dyn Any, changes: &mut Changes);
}

const UNPROVED: &str = "only an object with a proof is kept as `Proved`";

impl<T: Object> Proved for T {
    fn size(&self) -> usize {
        (T::proof().expect(UNPROVED).size)(self)
    }

    fn encode(&self, buffer: &mut Vec<u8>) {
        (T::proof().expect(UNPROVED).encode)(self, buffer);
    }

    fn compare(&self, old: &dyn Any, changes: &mut Changes) {
        (T::proof().expect(UNPROVED).compare)(self, old.downcast_ref().expect("it is of this type"), changes);
    }
}
