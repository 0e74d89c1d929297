//! The names of objects, and the slots that they fall into.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::num::NonZeroU64;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smol_str::format_smolstr;

use crate::tables::salt_for;

/// How many slots a world has. Each slot belongs to one cell, the home of its keys.
pub const SLOTS: u32 = 1 << 14;

/// One of the [`SLOTS`] parts of the key space.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Slot(pub u32);

/// The full name of an object: `kind/name`, or only `kind` for the one object of its kind.
///
/// Kinds that start with `$` belong to the runtime. Names that start with `~` were minted by it, and
/// spell out their slot, so that an object is homed where it was made.
#[derive(Clone, PartialEq, Eq)]
pub struct Key(Text);

/// Keys are copied and compared dozens of times for each task, so one is four whole words, with no tag of a byte among
/// them. Anybody can work out the hash. Its low bits are the slot. A text has only one form.
#[derive(Clone, PartialEq, Eq)]
enum Text {
    /// UTF-8, then zeros, and last its length.
    Short {
        hash: NonZeroU64,
        bytes: [u8; INLINE_BYTES + 1],
    },
    Long {
        hash: u64,
        text: Arc<str>,
    },
}

/// The longest text that needs no allocation.
const INLINE_BYTES: usize = 23;
const _: () = assert!(size_of::<Key>() == 32);

impl Key {
    /// The key of the object of this kind with this name, which may be empty.
    #[inline]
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
            let whole = if PARTS == 1 { parts[0].as_bytes() } else { &bytes[..length] };
            if let Some(hash) = NonZeroU64::new(hash_of(whole)) {
                return Key(Text::Short { hash, bytes });
            }
        }
        Key::long(&parts)
    }

    #[inline(never)]
    fn long(parts: &[&str]) -> Key {
        let text: Arc<str> = if let [whole] = *parts { whole.into() } else { parts.concat().into() };
        Key(Text::Long { hash: hash_of(text.as_bytes()), text })
    }

    /// The same for a name that is an integer.
    #[inline]
    pub(crate) fn numbered(kind: &str, number: impl itoa::Integer) -> Key {
        Key::new(kind, itoa::Buffer::new().format(number))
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

    /// The same on every node, so players can make it collide.
    #[doc(hidden)]
    #[inline]
    pub fn public_hash(&self) -> u64 {
        match self.0 {
            Text::Short { hash, .. } => hash.get(),
            Text::Long { hash, .. } => hash,
        }
    }

    /// The slot that decides this key's home. Stored worlds depend on it, so it never changes.
    #[inline]
    pub fn slot(&self) -> Slot {
        Slot(self.public_hash() as u32 % SLOTS)
    }
}

#[inline]
fn split(whole: &str) -> (&str, &str) {
    whole.bytes().position(|byte| byte == b'/').map_or((whole, ""), |at| (&whole[..at], &whole[at + 1..]))
}

#[inline]
fn hash_of(whole: &[u8]) -> u64 {
    let hash = xxhash_rust::xxh3::xxh3_64(whole);
    let spelled = || {
        let name = whole[whole.iter().position(|&byte| byte == b'/')?..].strip_prefix(b"/~")?;
        let digits = &name[..name.iter().position(|&byte| byte == b'.')?];
        u32::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
    };
    spelled().map_or(hash, |slot| hash & !u64::from(SLOTS - 1) | u64::from(slot % SLOTS))
}

impl From<&str> for Key {
    fn from(whole: &str) -> Key {
        Key::joined([whole])
    }
}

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
        state.write_u64(match salt_for::<H>() {
            Some(salt) => xxhash_rust::xxh3::xxh3_64_with_seed(self.as_str().as_bytes(), salt),
            None => self.public_hash(),
        });
    }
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
