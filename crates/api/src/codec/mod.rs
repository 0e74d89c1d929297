//! Types that are known to give back what went in, and so need none of the checks that serde's output does.
//!
//! `#[derive(Codec)]` makes a type's [`Codec`] and its serde traits from one definition. The codec writes the bytes that
//! serde would. It reads only those very bytes, so a value that it has decoded is known to encode as what is stored,
//! whichever build wrote that. Anything else is left to `schema`.
//!
//! | job | where |
//! |---|---|
//! | encode, or count the bytes, or bound them | `sink` |
//! | decode | `input` |
//! | find what has changed between two values, without their bytes | `changes` |
//! | all that, for numbers, strings and containers | `standard` |
//! | find a type's codec, if it has one | `proof` |
//! | hold all that against serde, in debug builds | `audit` |

pub(crate) mod audit;
mod changes;
mod inline;
mod input;
pub(crate) mod proof;
mod sink;
mod standard;

pub use self::changes::Changes;
pub(crate) use self::inline::InlineBytes;
pub use self::input::Input;
use self::sink::Count;
pub use self::sink::Sink;

/// Only the derive implements this. No method runs any of the game's code, except that `decode` orders keys.
pub trait Codec: Sized {
    /// The most lists and maps, one in another. `usize::MAX` if some value would come back as another.
    const NESTING: usize = 0;
    /// An `Option` of such a type cannot be told from `None`.
    const MAY_BE_NIL: bool = false;

    fn encode<S: Sink>(&self, sink: &mut S);

    /// `None` unless the input starts with just what `encode` writes for some value.
    fn decode(input: &mut Input<'_>) -> Option<Self>;

    /// As `decode`, but a task's arguments may come in any order, and without those that may be `absent`.
    #[inline]
    fn decode_arguments(_: &mut Input<'_>) -> Option<Self> {
        None
    }

    /// What serde makes of a field of this type that is left out, if that is known.
    #[inline]
    fn absent() -> Option<Self> {
        None
    }

    /// Whether the two are encoded alike. So floats are compared by their bits.
    fn is_same(&self, other: &Self) -> bool;

    /// Says how the bytes of `old` become those of this value.
    #[inline]
    fn compare(&self, old: &Self, changes: &mut Changes) {
        if self.is_same(old) { changes.keep(size(old)) } else { changes.replace(old, self) }
    }
}

/// The length of a value's encoding.
#[inline]
pub(crate) fn size<T: Codec>(value: &T) -> usize {
    let mut count = Count(0);
    value.encode(&mut count);
    count.0
}

/// The `NESTING` of a list or a map, given those of its parts.
pub const fn around(parts: &[usize]) -> usize {
    deepest(parts).saturating_add(1)
}

/// The `NESTING` of a choice between these.
pub const fn deepest(parts: &[usize]) -> usize {
    let (mut at, mut most) = (0, 0);
    while at < parts.len() {
        most = if parts[at] > most { parts[at] } else { most };
        at += 1;
    }
    most
}
