//! The names of objects, and the slots that they fall into.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smol_str::{SmolStr, format_smolstr};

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
#[derive(Clone)]
pub struct Key {
    text: SmolStr,
    /// Anybody can work it out. The low bits are the slot.
    hash: u64,
}

/// The longest text that needs no allocation.
const INLINE_BYTES: usize = 23;

impl Key {
    /// The key of the object of this kind with this name, which may be empty.
    pub fn new(kind: &str, name: &str) -> Key {
        let mut buffer = [b'/'; INLINE_BYTES];
        match buffer.get_mut(..kind.len() + 1 + name.len()) {
            _ if name.is_empty() => Key::from(kind),
            Some(whole) => {
                whole[..kind.len()].copy_from_slice(kind.as_bytes());
                whole[kind.len() + 1..].copy_from_slice(name.as_bytes());
                Key::from(str::from_utf8(whole).expect("its parts are text"))
            }
            None => Key::from(&*[kind, name].join("/")),
        }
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
    pub fn as_str(&self) -> &str {
        &self.text
    }

    /// The part before the first slash.
    #[inline]
    pub fn kind(&self) -> &str {
        split(&self.text).0
    }

    /// The part after the first slash.
    #[inline]
    pub fn name(&self) -> &str {
        split(&self.text).1
    }

    /// Whether this is one of the runtime's own objects: a session, a timer, a caller's id.
    #[inline]
    pub fn is_internal(&self) -> bool {
        self.text.starts_with('$')
    }

    /// The same on every node, so players can make it collide.
    #[doc(hidden)]
    #[inline]
    pub fn public_hash(&self) -> u64 {
        self.hash
    }

    /// The slot that decides this key's home. Stored worlds depend on it, so it never changes.
    #[inline]
    pub fn slot(&self) -> Slot {
        Slot(self.hash as u32 % SLOTS)
    }
}

#[inline]
fn split(whole: &str) -> (&str, &str) {
    whole.bytes().position(|byte| byte == b'/').map_or((whole, ""), |at| (&whole[..at], &whole[at + 1..]))
}

impl From<&str> for Key {
    fn from(whole: &str) -> Key {
        let hash = xxhash_rust::xxh3::xxh3_64(whole.as_bytes());
        let spelled = split(whole).1.strip_prefix('~').and_then(|name| {
            let digits = name.bytes().position(|byte| byte == b'.')?;
            u32::from_str_radix(&name[..digits], 16).ok()
        });
        let hash = spelled.map_or(hash, |slot| hash & !u64::from(SLOTS - 1) | u64::from(slot % SLOTS));
        let text = if whole.len() <= INLINE_BYTES { SmolStr::new_inline(whole) } else { SmolStr::new(whole) };
        Key { text, hash }
    }
}

impl PartialEq for Key {
    #[inline]
    fn eq(&self, other: &Key) -> bool {
        self.hash == other.hash && self.text == other.text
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
        state.write_u64(match salt_for::<H>() {
            Some(salt) => xxhash_rust::xxh3::xxh3_64_with_seed(self.text.as_bytes(), salt),
            None => self.hash,
        });
    }
}

impl Serialize for Key {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.text)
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
        f.write_str(&self.text)
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
