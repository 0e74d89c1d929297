//! What can be stored in the world.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::codec::proof::Proof;
use crate::schema::{Keeps, Reading};
use crate::shape::Shape;

/// A type whose values live in the world, each under a name. Derive it:
///
/// ```
/// # use unzoned_api::prelude::*;
/// #[derive(Object, Serialize, Deserialize, Clone)]
/// struct GuildVault { gold: u64, banner: Bytes }
///
/// #[derive(Object, Serialize, Deserialize, Clone)]
/// #[object(kind = "boss")]
/// struct SeaMonster { hp: u64 }
///
/// assert_eq!((GuildVault::KIND, SeaMonster::KIND), ("guild_vault", "boss"));
/// ```
///
/// A cell caches the value beside its bytes, and only the bytes are replicated. So a value must survive a
/// trip through serde unchanged, and hold nothing that changes behind `&`, such as a `Mutex`. Every write
/// makes that trip, so whatever it loses is lost at once, and what cannot come back is not stored. Derive
/// [`Codec`](crate::Codec) in place of serde's traits, and the trip is known to be safe and is not made.
///
/// # Changing a type
///
/// Add a field, and older objects have it as zero, `false`, `None` or empty. For any other change, keep the
/// old type under another name, and give the new one a version and a function that is applied on read.
/// `docs/game/changing-types.md` specifies every case, and says when to raise the game's revision.
///
/// A task that reads a field which its build does not know, and changes anything, is `outdated`. With
/// `#[object(keep_unknown_fields)]` it works, and the field stays under the object's name. So you promise that no handler
/// swaps, replaces or copies a whole value of the type. `keep_unknown_fields(nested)` promises that of its parts too.
///
/// ```
/// # use unzoned_api::prelude::*;
/// #[derive(Object, Serialize, Deserialize, Clone)]
/// struct PlayerV1 { gold: u32 }
///
/// #[derive(Object, Serialize, Deserialize, Clone)]
/// #[object(version = 2, upgrade = count_in_pennies)]
/// struct Player { pennies: u64 }
///
/// fn count_in_pennies(old: PlayerV1) -> Player {
///     Player { pennies: u64::from(old.gold) * 100 }
/// }
/// ```
#[diagnostic::on_unimplemented(
    message = "`{Self}` is not an object",
    label = "add `#[derive(Object, Serialize, Deserialize, Clone)]` to this type"
)]
pub trait Object: Serialize + DeserializeOwned + Clone + Send + Sync + 'static {
    /// The first part of these objects' keys. It is stored, so keep it when you rename the type.
    const KIND: &'static str;

    /// Stored with each value, so that it is never taken for another version. See [above](Object#changing-a-type).
    const VERSION: u16 = 1;

    /// The runtime never moves the values of its own kinds.
    #[doc(hidden)]
    const KEEPS: Keeps =
        if matches!(Self::KIND.as_bytes(), [b'@', ..]) { Keeps::Nested } else { Keeps::Nothing };

    /// See [`StoredType::omitted`](crate::host::probe::StoredType::omitted).
    #[doc(hidden)]
    const OMITTED: Option<&'static [usize]> = None;

    /// See [`StoredType::defaulted`](crate::host::probe::StoredType::defaulted).
    #[doc(hidden)]
    const DEFAULTED: &'static [usize] = &[];

    #[doc(hidden)]
    const HAS_INDEXES: bool = false;

    #[doc(hidden)]
    fn upgrade_stored(older: Reading<'_>) -> crate::Result<Self> {
        older.refuse()
    }

    #[doc(hidden)]
    #[inline]
    fn proof() -> Option<Proof<Self>> {
        None
    }

    /// What these objects look like, for generating clients' types.
    #[doc(hidden)]
    fn shape() -> Shape {
        Shape::unknown::<Self>()
    }
}

/// Whether these objects take the fast path: they derive [`Codec`](crate::Codec), and so does all that is in them.
/// Assert it in a test, since one field of another type is enough to leave the whole object to serde.
///
/// ```
/// # use unzoned_api::prelude::*;
/// #[derive(Object, Codec, Clone)]
/// struct Pack { items: Vec<Item> }
///
/// #[derive(Codec, Clone)]
/// enum Item { Ore(u32), Sword { edge: u8 } }
///
/// assert!(unzoned_api::has_codec::<Pack>());
/// ```
pub fn has_codec<T: Object>() -> bool {
    T::proof().is_some()
}
