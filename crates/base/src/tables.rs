//! The runtime's hash tables. Games never use them.
//!
//! Players choose names, so a node must hash them in a way that they cannot foresee. But a game may choose a shard by
//! the hash of a [`Key`](crate::Key), which must then be the same on every node. So only these tables have the secret.

use std::any::type_name;
use std::hash::{BuildHasher, Hasher};
use std::sync::OnceLock;

use rustc_hash::FxHasher;

/// A map in which a [`Key`](crate::Key) may be one that a player has made up. Other kinds of key get no secret.
pub type SaltedMap<K, V> = std::collections::HashMap<K, V, Salted>;
/// Likewise, a set.
pub type SaltedSet<K> = std::collections::HashSet<K, Salted>;

/// The first use settles it.
static SALT: OnceLock<Option<u64>> = OnceLock::new();

/// Gives this process its secret. Without one, as in the simulator, tables have the same order in every run.
/// False if it is too late, since one of these tables has hashed a key.
#[must_use]
pub fn salt_tables(secret: u64) -> bool {
    SALT.set(Some(secret)).is_ok()
}

/// Whether `H` is to be told the secret. `Hash` allows hashers that are not `'static`, so `TypeId` cannot be used.
#[inline]
pub(crate) fn is_salted<H: Hasher>() -> bool {
    type_name::<H>() == type_name::<SaltedHasher>()
}

#[inline]
pub(crate) fn salt_if_settled() -> Option<Option<u64>> {
    SALT.get().copied()
}

pub(crate) fn settle_salt() {
    SALT.get_or_init(|| None);
}

/// Hashes a [`Key`](crate::Key) with this process's secret, and all else as `FxHasher` does.
#[derive(Clone, Copy, Debug, Default)]
pub struct Salted;

impl BuildHasher for Salted {
    type Hasher = SaltedHasher;

    #[inline]
    fn build_hasher(&self) -> SaltedHasher {
        SaltedHasher(FxHasher::default())
    }
}

/// What [`Salted`] builds.
pub struct SaltedHasher(FxHasher);

macro_rules! forward {
    ($($write:ident($what:ty)),*) => {$(
        #[inline]
        fn $write(&mut self, what: $what) {
            self.0.$write(what);
        }
    )*};
}

impl Hasher for SaltedHasher {
    forward!(write(&[u8]), write_u8(u8), write_u16(u16), write_u32(u32), write_u64(u64));
    forward!(write_u128(u128), write_usize(usize));

    #[inline]
    fn finish(&self) -> u64 {
        self.0.finish()
    }
}
