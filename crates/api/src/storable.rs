//! The types that can be stored by themselves: as objects, or as the values in a collection.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, SystemTime};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::codec::proof::Proof;
use crate::schema::{Keeps, Reading};
use crate::{Bytes, Object, Result};

/// What a collection can hold: any [`Object`], and the usual numbers, strings, tuples and containers.
///
/// An object in a collection is only a value, with no name of its own. It has its type's version, and is
/// upgraded when it is read.
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot be kept in a collection",
    label = "add `#[derive(Object, Serialize, Deserialize, Clone)]` to this type, or wrap it in a struct that has them"
)]
pub trait Storable: Serialize + DeserializeOwned {
    #[doc(hidden)]
    const STORED_VERSION: u16 = 1;

    /// What the path of a dropped field begins with.
    #[doc(hidden)]
    const STORED_NAME: &'static str = "";

    #[doc(hidden)]
    const STORED_KEEPS: Keeps = Keeps::Nothing;

    #[doc(hidden)]
    fn from_older(older: Reading<'_>) -> Result<Self> {
        older.refuse()
    }

    #[doc(hidden)]
    fn stored_proof() -> Option<Proof<Self>> {
        None
    }
}

#[diagnostic::do_not_recommend]
impl<T: Object> Storable for T {
    const STORED_VERSION: u16 = T::VERSION;
    const STORED_NAME: &'static str = T::KIND;
    const STORED_KEEPS: Keeps = T::KEEPS;

    fn from_older(older: Reading<'_>) -> Result<T> {
        T::upgrade_stored(older)
    }

    fn stored_proof() -> Option<Proof<T>> {
        T::proof()
    }
}

macro_rules! without_versions {
    ($($([$($parameter:ident),*])? : $type:ty),*) => {$(
        #[diagnostic::do_not_recommend]
        impl<$($($parameter),*)?> $crate::Storable for $type where Self: serde::Serialize + serde::de::DeserializeOwned {
            fn stored_proof() -> Option<$crate::codec::proof::Proof<Self>> {
                #[allow(unused_imports, reason = "only a type with no codec needs it")]
                use $crate::codec::proof::Unproved as _;
                $crate::codec::proof::Prover::<Self>::PROOF
            }
        }
    )*};
}

pub(crate) use without_versions;

without_versions! {
    :(), :bool, :char, :f32, :f64, :String, :Bytes, :Duration, :SystemTime,
    :u8, :u16, :u32, :u64, :u128, :usize, :i8, :i16, :i32, :i64, :i128, :isize,
    [T]: Option<T>, [T]: Vec<T>, [T]: VecDeque<T>, [T]: BTreeSet<T>, [K, V]: BTreeMap<K, V>,
    [A]: (A,), [A, B]: (A, B), [A, B, C]: (A, B, C), [A, B, C, D]: (A, B, C, D)
}
