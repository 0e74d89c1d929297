//! The names of objects, and the slots that they fall into.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::num::NonZeroU64;
use std::sync::Arc;

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smol_str::format_smolstr;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::tables;
use crate::text::as_text;

/// How many slots a world has. Each slot belongs to one cell, the home of its keys.
pub const SLOTS: u32 = 1 << 14;

/// One of the [`SLOTS`] parts of the key space.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Slot(pub u32);

/// The full name of an object: `kind/name`, or only `kind` for the one object of its kind.
///
/// Kinds that start with `$` belong to the runtime. Names that start with `~` were minted by it, and
/// spell out their slot, so that an object is homed where it was made.
#[derive(Clone)]
pub struct Key(Text);

/// Keys are copied and compared dozens of times for each task, so one is four whole words, with no tag of a byte among
/// them. A text has only one form. For the hash, see [`hash_of`].
#[derive(Clone)]
enum Text {
    /// UTF-8, then zeros, and last its length.
    Short {
        hash: NonZeroU64,
        bytes: [u8; INLINE_BYTES + 1],
    },
    Long {
        hash: NonZeroU64,
        text: Arc<str>,
    },
}

/// The longest text that needs no allocation.
const INLINE_BYTES: usize = 23;
const ALWAYS_SET: NonZeroU64 = NonZeroU64::new(SLOTS as u64).unwrap();
/// The key was made after the process had settled its secret.
const IS_SALTED: u64 = 2 * SLOTS as u64;
const _: () = assert!(size_of::<Key>() == 32);

impl Key {
    /// The key of the object of this kind with this name, which may be empty.
    #[inline(always)]
    pub fn new(kind: &str, name: &str) -> Key {
        if name.is_empty() { Key::from(kind) } else { Key::joined([kind, "/", name]) }
    }

    #[inline(always)]
    fn joined<const PARTS: usize>(parts: [&str; PARTS]) -> Key {
        if parts.iter().map(|part| part.len()).sum::<usize>() <= INLINE_BYTES {
            let (mut bytes, mut length) = ([0; INLINE_BYTES + 1], 0);
            for part in parts {
                bytes[length..length + part.len()].copy_from_slice(part.as_bytes());
                length += part.len();
            }
            bytes[INLINE_BYTES] = length as u8;
            return Key(Text::Short { hash: hash_of_short(&bytes), bytes });
        }
        Key::long(&parts)
    }

    #[inline(never)]
    fn long(parts: &[&str]) -> Key {
        let text: Arc<str> = if let [whole] = *parts { whole.into() } else { parts.concat().into() };
        Key(Text::Long { hash: hash_of(text.as_bytes()), text })
    }

    /// The same for a name that is an integer.
    #[doc(hidden)]
    #[inline(always)]
    pub fn numbered(kind: &str, number: impl itoa::Integer) -> Key {
        Key::joined([kind, "/", itoa::Buffer::new().format(number)])
    }

    /// A key in `slot`. The caller vouches that `unique` has never been used before.
    pub fn minted(kind: &str, slot: Slot, unique: impl fmt::Display) -> Key {
        Key::from(&*format_smolstr!("{kind}/~{:x}.{unique}", slot.0))
    }

    /// The whole key.
    #[inline]
    #[allow(unsafe_code)]
    pub fn as_str(&self) -> &str {
        match &self.0 {
            // SAFETY: only `joined` makes this form, by laying whole strings end to end.
            Text::Short { bytes, .. } => unsafe {
                str::from_utf8_unchecked(&bytes[..bytes[INLINE_BYTES].into()])
            },
            Text::Long { text, .. } => text,
        }
    }

    /// The part before the first slash.
    #[inline]
    pub fn kind(&self) -> &str {
        split(self.as_str()).0
    }

    /// Whether that is this, which has no slash. It is quicker than to compare them.
    #[doc(hidden)]
    #[inline]
    pub fn is_of_kind(&self, kind: &str) -> bool {
        matches!(self.as_str().as_bytes().strip_prefix(kind.as_bytes()), Some([] | [b'/', ..]))
    }

    /// The part after the first slash.
    #[inline]
    pub fn name(&self) -> &str {
        split(self.as_str()).1
    }

    /// Whether this is one of the runtime's own objects: a session, a timer, a caller's id.
    #[inline]
    pub fn is_internal(&self) -> bool {
        self.as_str().starts_with('$')
    }

    /// It differs from process to process, and seldom even between equal keys. So it can only serve for a guess.
    #[doc(hidden)]
    #[inline]
    pub fn quick_hash(&self) -> u64 {
        match self.0 {
            Text::Short { hash, .. } | Text::Long { hash, .. } => hash.get(),
        }
    }

    /// The slot that decides this key's home. Stored worlds depend on it, so it never changes.
    #[inline]
    pub fn slot(&self) -> Slot {
        Slot(self.quick_hash() as u32 % SLOTS)
    }
}

#[inline]
fn split(whole: &str) -> (&str, &str) {
    whole.bytes().position(|byte| byte == b'/').map_or((whole, ""), |at| (&whole[..at], &whole[at + 1..]))
}

/// One look at all of its bytes shows that most names are not minted.
fn hash_of_short(bytes: &[u8; INLINE_BYTES + 1]) -> NonZeroU64 {
    let whole = &bytes[..INLINE_BYTES.min(bytes[INLINE_BYTES].into())];
    let may_be_minted = bytes.iter().fold(false, |any, &byte| any | (byte == b'~'));
    hash_with_slot(whole, if may_be_minted { spelled_slot(whole) } else { None })
}

fn hash_of(whole: &[u8]) -> NonZeroU64 {
    hash_with_slot(whole, spelled_slot(whole))
}

/// The slot, then a bit that is always set, then [`IS_SALTED`], and then the hash for the runtime's tables.
#[inline(always)]
fn hash_with_slot(whole: &[u8], spelled: Option<u32>) -> NonZeroU64 {
    let salt = tables::salt_if_settled();
    let hash = xxh3_64_with_seed(whole, salt.flatten().unwrap_or(0));
    let slot = spelled.unwrap_or_else(|| xxh3_64(whole) as u32) % SLOTS;
    ALWAYS_SET | (hash & !(2 * IS_SALTED - 1) | salt.map_or(0, |_| IS_SALTED) | u64::from(slot))
}

/// Anybody can work it out. The low bits are the slot.
fn public_hash_of(whole: &[u8]) -> u64 {
    let hash = xxh3_64(whole);
    spelled_slot(whole).map_or(hash, |slot| hash & !u64::from(SLOTS - 1) | u64::from(slot % SLOTS))
}

fn spelled_slot(whole: &[u8]) -> Option<u32> {
    let name = whole[whole.iter().position(|&byte| byte == b'/')?..].strip_prefix(b"/~")?;
    let digits = &name[..name.iter().position(|&byte| byte == b'.')?];
    u32::from_str_radix(as_text(digits)?, 16).ok()
}

impl From<&str> for Key {
    fn from(whole: &str) -> Key {
        Key::joined([whole])
    }
}

impl PartialEq for Key {
    #[inline(always)]
    fn eq(&self, other: &Key) -> bool {
        match (&self.0, &other.0) {
            (Text::Short { hash, bytes }, Text::Short { hash: other_hash, bytes: other }) => {
                (hash.get() ^ other_hash.get()).is_multiple_of(SLOTS.into()) && bytes == other
            }
            (Text::Long { hash, text }, Text::Long { hash: other_hash, text: other }) => {
                (hash.get() ^ other_hash.get()).is_multiple_of(SLOTS.into()) && text == other
            }
            _ => false,
        }
    }
}

impl Eq for Key {}

impl Ord for Key {
    fn cmp(&self, other: &Key) -> Ordering {
        self.as_str().cmp(other.as_str())
    }
}

impl PartialOrd for Key {
    fn partial_cmp(&self, other: &Key) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for Key {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write_u64(match self.quick_hash() {
            _ if !tables::is_salted::<H>() => public_hash_of(self.as_str().as_bytes()),
            hash if hash & IS_SALTED != 0 => hash,
            _ => hash_again(self.as_str()),
        });
    }
}

#[cold]
fn hash_again(whole: &str) -> u64 {
    tables::settle_salt();
    hash_of(whole.as_bytes()).get()
}

impl Serialize for Key {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.as_str())
    }
}

impl<'de> Deserialize<'de> for Key {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Key, D::Error> {
        struct Text;
        impl de::Visitor<'_> for Text {
            type Value = Key;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("a key")
            }

            fn visit_str<E>(self, whole: &str) -> Result<Key, E> {
                Ok(Key::from(whole))
            }
        }
        deserializer.deserialize_str(Text)
    }
}

impl JsonSchema for Key {
    fn inline_schema() -> bool {
        true
    }

    fn schema_name() -> Cow<'static, str> {
        "Key".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({ "type": "string" })
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
