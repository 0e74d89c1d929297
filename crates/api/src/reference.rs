//! Typed names of objects, and how they are written in arguments, replies and other objects.

use std::borrow::Cow;
use std::cell::{Cell, RefCell};
use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::marker::PhantomData;

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use smol_str::SmolStr;

use crate::boundary::{Access, MAX_NAME_BYTES};
use crate::codec::{Codec, Input, Sink};
use crate::shape::KIND_KEYWORD;
use crate::storable::without_versions;
use crate::{Key, Object};

/// The largest integer that a JavaScript client can hold exactly. Larger names travel as strings.
const MAX_EXACT_INTEGER: u64 = (1 << 53) - 1;
const NO_NUMBER: i64 = i64::MIN;

/// The name of an object of type `T`, which may or may not exist. Cheap to clone, and fit to be stored.
///
/// It is written as its name: `7` if that is a number, or else `"aurora"`. It is read from `7`, `"7"` or
/// `"ship/7"`. References in a task's arguments are fetched together before the task first runs.
///
/// ```
/// # use unzoned_api::prelude::*;
/// # #[derive(Object, Serialize, Deserialize, Clone)] struct Ship;
/// # #[derive(Object, Serialize, Deserialize, Clone)] struct Pack;
/// let ship = Ref::<Ship>::named(7);
/// assert_eq!(ship, Ref::named("7"));
/// assert_eq!(ship.to_string(), "ship/7");
/// assert_eq!(ship.sibling::<Pack>().to_string(), "pack/7");
/// ```
pub struct Ref<T> {
    key: Key,
    /// What it is written as, if that is a number. Otherwise [`NO_NUMBER`].
    number: i64,
    object: PhantomData<fn() -> T>,
}

impl<T: Object> Ref<T> {
    /// The object with this name: a string or an integer. Its length is checked when it is used.
    pub fn named(name: impl Name) -> Ref<T> {
        let key = name.key(T::KIND);
        let number = exact_integer(key.as_str().as_bytes().get(T::KIND.len() + 1..).unwrap_or_default());
        Ref { key, number: number.unwrap_or(NO_NUMBER), object: PhantomData }
    }

    /// The one object of its kind, whose name is empty and whose key is the kind alone.
    pub fn singleton() -> Ref<T> {
        Ref::named("")
    }

    /// The object of another type that has the same name.
    pub fn sibling<U: Object>(&self) -> Ref<U> {
        Ref::named(self.name())
    }

    /// What it is written as, unless that is a number. `None` if whatever held it could be stored, but never read again.
    #[inline]
    fn text(&self) -> Option<&str> {
        let name = self.name();
        // Alone, the start of the name would be taken for a kind.
        (name.len() <= MAX_NAME_BYTES).then(|| if name.contains('/') { self.key.as_str() } else { name })
    }

    /// The key without its kind.
    pub fn name(&self) -> &str {
        self.key.as_str().get(T::KIND.len() + 1..).unwrap_or("")
    }

    /// The name as a number, if it is one.
    pub fn number(&self) -> Option<u64> {
        let is_canonical = |name: &&str| !name.starts_with(['0', '+']);
        self.number.try_into().ok().or_else(|| Some(self.name()).filter(is_canonical)?.parse().ok())
    }

    /// Tells [`Tx::prefetch`](crate::Tx::prefetch) that the task will read this object.
    pub fn for_read(&self) -> Need<'_> {
        Need { key: &self.key, access: Access::Read }
    }

    /// Tells [`Tx::prefetch`](crate::Tx::prefetch) that the task will write, create or delete this object.
    pub fn for_write(&self) -> Need<'_> {
        Need { key: &self.key, access: Access::Write }
    }
}

impl<T> Ref<T> {
    pub(crate) fn from_key(key: Key) -> Ref<T> {
        Ref { number: exact_integer(key.name().as_bytes()).unwrap_or(NO_NUMBER), key, object: PhantomData }
    }

    /// The kind and the name together.
    pub fn key(&self) -> &Key {
        &self.key
    }
}

/// An object, and what a task wants it for. Made by [`Ref::for_read`] and [`Ref::for_write`].
#[derive(Clone, Copy, Debug)]
pub struct Need<'a> {
    pub(crate) key: &'a Key,
    pub(crate) access: Access,
}

/// What an object can be named by. An integer is the same name as its decimal digits.
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot be the name of an object",
    label = "use a string or an integer",
    note = "for the object of another type with the same name as a `Ref`, use `.sibling()`"
)]
pub trait Name {
    /// The key of the object of this kind with this name.
    fn key(&self, kind: &str) -> Key;
}

impl Name for str {
    #[inline(always)]
    fn key(&self, kind: &str) -> Key {
        Key::new(kind, self)
    }
}

impl<N: Name + ?Sized> Name for &N {
    #[inline(always)]
    fn key(&self, kind: &str) -> Key {
        (**self).key(kind)
    }
}

macro_rules! names {
    ($($($name:ty),+: |$it:ident, $kind:ident| $key:expr;)*) => {$($(
        impl Name for $name {
            #[inline(always)]
            fn key(&self, $kind: &str) -> Key {
                let $it = self;
                $key
            }
        }
    )+)*};
}

names! {
    u8, u16, u32, u64, u128, usize, i8, i16, i32, i64, i128, isize: |it, kind| Key::numbered(kind, *it);
    String, SmolStr: |it, kind| Key::new(kind, it);
}

/// The integer that prints as exactly `name`, so not `007`, `+7` or `-0`, unless it is beyond [`MAX_EXACT_INTEGER`].
#[inline]
fn exact_integer(name: &[u8]) -> Option<i64> {
    let digits = name.strip_prefix(b"-").unwrap_or(name);
    if name != b"0" && (!matches!(digits, [b'1'..=b'9', ..]) || digits.len() > 16) {
        return None;
    }
    let add = |sum: u64, byte: &u8| {
        byte.is_ascii_digit().then(|| sum.wrapping_mul(10).wrapping_add((byte & 15).into()))
    };
    let size = digits.iter().try_fold(0, add).filter(|&it| it <= MAX_EXACT_INTEGER)? as i64;
    Some(if digits.len() < name.len() { -size } else { size })
}

fn too_long(kind: &str, name: &str) -> String {
    format!(
        "a name of kind `{kind}` may have at most {MAX_NAME_BYTES} bytes, and this one has {}",
        name.len()
    )
}

impl<T: Object> Serialize for Ref<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.number {
            NO_NUMBER => serializer.serialize_str(
                self.text().ok_or_else(|| ser::Error::custom(too_long(T::KIND, self.name())))?,
            ),
            number => serializer.serialize_i64(number),
        }
    }
}

impl<T: Object> Codec for Ref<T> {
    #[inline]
    fn encode<S: Sink>(&self, sink: &mut S) {
        sink.refer(&self.key);
        if self.number != NO_NUMBER {
            return sink.signed(self.number);
        }
        match self.text() {
            Some(text) => sink.text(text),
            None => sink.refuse(),
        }
    }

    #[inline]
    fn decode(input: &mut Input<'_>) -> Option<Self> {
        if input.is_at_text() {
            let text = input.text()?;
            let it = Ref::named(text.split_once('/').map_or(text, |(_, name)| name));
            return (it.number == NO_NUMBER && it.text() == Some(text)).then_some(it);
        }
        let number = input.signed().filter(|it| it.unsigned_abs() <= MAX_EXACT_INTEGER)?;
        Some(Ref { key: Key::numbered(T::KIND, number), number, object: PhantomData })
    }

    #[inline]
    fn is_same(&self, other: &Self) -> bool {
        self.number == other.number && (self.number != NO_NUMBER || self.name() == other.name())
    }
}

impl<'de, T: Object> Deserialize<'de> for Ref<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(KeyVisitor { kind: T::KIND }).map(Ref::from_key)
    }
}

impl<T: Object> JsonSchema for Ref<T> {
    fn inline_schema() -> bool {
        true
    }

    fn schema_name() -> Cow<'static, str> {
        format!("Ref_{}", T::KIND).into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({ "type": ["integer", "string"], KIND_KEYWORD: T::KIND })
    }
}

without_versions!([T]: Ref<T>);

struct KeyVisitor {
    kind: &'static str,
}

impl KeyVisitor {
    fn accept(self, name: impl Name) -> Key {
        let key = name.key(self.kind);
        note(|seen| seen.keys.push(key.clone()));
        key
    }
}

impl de::Visitor<'_> for KeyVisitor {
    type Value = Key;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a name of kind `{0}`, such as 7, \"7\" or \"{0}/7\"", self.kind)
    }

    fn visit_u64<E>(self, name: u64) -> Result<Key, E> {
        Ok(self.accept(name))
    }

    fn visit_i64<E>(self, name: i64) -> Result<Key, E> {
        Ok(self.accept(name))
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Key, E> {
        let (kind, name) = text.split_once('/').unwrap_or((self.kind, text));
        if name.len() > MAX_NAME_BYTES {
            return Err(E::custom(too_long(self.kind, name)));
        }
        if kind != self.kind {
            WRONG_KIND.set(true);
            return Err(E::custom(format_args!(
                "expected the kind `{}`, but `{text}` is of kind `{kind}`",
                self.kind
            )));
        }
        Ok(self.accept(name))
    }
}

/// The references that were met while something was decoded.
#[derive(Default)]
pub(crate) struct Seen {
    pub keys: Vec<Key>,
}

thread_local! {
    // Serde passes no context down. This finds references at any depth, with no trait for games to derive.
    static SEEN: RefCell<Option<Seen>> = const { RefCell::new(None) };
    static WRONG_KIND: Cell<bool> = const { Cell::new(false) };
}

/// Whether a reference of the wrong kind has been met since the last call.
pub(crate) fn take_wrong_kind() -> bool {
    WRONG_KIND.take()
}

fn note(update: impl FnOnce(&mut Seen)) {
    SEEN.with_borrow_mut(|seen| seen.as_mut().map(update));
}

/// Runs `decode`, and reports the references that it met.
pub(crate) fn observe<R>(decode: impl FnOnce() -> R) -> (R, Seen) {
    struct StopOnDrop;
    impl Drop for StopOnDrop {
        fn drop(&mut self) {
            SEEN.set(None);
        }
    }

    let _even_after_a_panic = StopOnDrop;
    SEEN.set(Some(Seen::default()));
    (decode(), SEEN.take().unwrap_or_default())
}

// Written by hand, because derives would ask the same of `T`.

impl<T> Clone for Ref<T> {
    fn clone(&self) -> Self {
        Ref { key: self.key.clone(), ..*self }
    }
}

impl<T> PartialEq for Ref<T> {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl<T> Eq for Ref<T> {}

impl<T> PartialOrd for Ref<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// By name as text, so `10` comes before `9`.
impl<T> Ord for Ref<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.key.cmp(&other.key)
    }
}

impl<T> Hash for Ref<T> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.key.hash(state);
    }
}

/// Lets [`Tx`](crate::Tx) take both `ship` and `&ship`.
impl<T> AsRef<Ref<T>> for Ref<T> {
    fn as_ref(&self) -> &Ref<T> {
        self
    }
}

impl<T> fmt::Display for Ref<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.key, f)
    }
}

impl<T> fmt::Debug for Ref<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.key, f)
    }
}
