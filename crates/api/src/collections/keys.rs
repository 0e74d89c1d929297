//! The types that a map can look for: those whose order and encoding are derived, down to their last part.
//!
//! Such an order changes only with the type's definition, which [samples](super::key_type) show. One that a game has written may
//! change for a single key, in a leaf that a task has no reason to read.

use std::cmp::Reverse;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::num::NonZero;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use smol_str::SmolStr;

use crate::{Key, Ref, TimerHandle};

/// What a [`Map`](super::Map) can look for: a [`SortedKey`], a float, or a type with
/// [`#[map_key(unsorted)]`](crate::map_key), and tuples, lists and options of those.
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot be a map's key, since a release could change its encoding unnoticed",
    label = "not a `MapKey`",
    note = "put `#[map_key]` on a type of your own, or `#[map_key(unsorted)]` if it has floats",
    note = "for another crate's type, use what it is stored as, such as `String` or `Bytes`",
    note = "`page`, `clear` and `delete` take any key, so entries can be moved to another map"
)]
pub trait MapKey: Serialize + DeserializeOwned {
    /// Only `#[map_key]` implements this. It names the trait for each of the type's parts.
    #[doc(hidden)]
    fn __encoding_is_derived();
}

/// What a [`SortedMap`](super::SortedMap) can look for: an integer, a string, `Bytes`, a reference, a `Duration`, an address or a type with
/// [`#[map_key]`](crate::map_key), and tuples, lists, options and [`Reverse`]s of those.
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot be a sorted map's key, since a release could change its order unnoticed",
    label = "not a `SortedKey`",
    note = "put `#[map_key]` on a type of your own. In place of a written `Ord`, wrap a field in `Reverse`",
    note = "for another crate's type, use what it is stored as, such as `String` or `Bytes`",
    note = "`page`, `clear` and `delete` take any key, so entries can be moved to another map"
)]
pub trait SortedKey: MapKey + Ord + Clone + Send + Sync + 'static {
    /// Only `#[map_key]` implements this. It names the trait for each of the type's parts.
    #[doc(hidden)]
    fn __order_is_derived();
}

/// Each type comes after its parameters, which must be keys too.
macro_rules! keys {
    ($(<$($part:ident),*> $($key:ty)|+;)*) => {$(keys!(@each [$($part),*] $($key)|+);)*};
    (@each $parts:tt $($key:ty)|+) => {$(keys!(@one $parts $key);)+};
    (@one [$($part:ident),*] $key:ty) => {
        #[diagnostic::do_not_recommend]
        impl<$($part: MapKey),*> MapKey for $key {
            fn __encoding_is_derived() {}
        }

        #[diagnostic::do_not_recommend]
        impl<$($part: SortedKey),*> SortedKey for $key {
            fn __order_is_derived() {}
        }
    };
}

// Sets and paths are missing on purpose. Samples do not tell them from lists and strings, which have other orders.
keys! {
    <> () | bool | char | String | Box<str> | Arc<str> | SmolStr | Bytes | Key | TimerHandle;
    <> u8 | u16 | u32 | u64 | u128 | usize | i8 | i16 | i32 | i64 | i128 | isize;
    <> NonZero<u8> | NonZero<u16> | NonZero<u32> | NonZero<u64> | NonZero<u128> | NonZero<usize>;
    <> NonZero<i8> | NonZero<i16> | NonZero<i32> | NonZero<i64> | NonZero<i128> | NonZero<isize>;
    <> Duration | SystemTime | IpAddr | Ipv4Addr | Ipv6Addr;
    <A> Option<A> | Vec<A> | Box<[A]> | Box<A> | Arc<A> | Reverse<A> | (A,);
    <A, B> (A, B);
    <A, B, C> (A, B, C);
    <A, B, C, D> (A, B, C, D);
    <A, B, C, D, E> (A, B, C, D, E);
    <A, B, C, D, E, F> (A, B, C, D, E, F);
    <A, B, C, D, E, F, G> (A, B, C, D, E, F, G);
    <A, B, C, D, E, F, G, H> (A, B, C, D, E, F, G, H);
}

#[diagnostic::do_not_recommend]
impl MapKey for f32 {
    fn __encoding_is_derived() {}
}

#[diagnostic::do_not_recommend]
impl MapKey for f64 {
    fn __encoding_is_derived() {}
}

#[diagnostic::do_not_recommend]
impl<A: MapKey, const N: usize> MapKey for [A; N]
where
    Self: Serialize + DeserializeOwned,
{
    fn __encoding_is_derived() {}
}

#[diagnostic::do_not_recommend]
impl<A: SortedKey, const N: usize> SortedKey for [A; N]
where
    Self: MapKey,
{
    fn __order_is_derived() {}
}

#[diagnostic::do_not_recommend]
impl<T: crate::Object> MapKey for Ref<T> {
    fn __encoding_is_derived() {}
}

#[diagnostic::do_not_recommend]
impl<T: crate::Object> SortedKey for Ref<T> {
    fn __order_is_derived() {}
}
