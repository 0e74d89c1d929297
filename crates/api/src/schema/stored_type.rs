//! A list of all the types of object in this program, for tools.

use super::probe::{Asked, Leaf, Step, probe, takes, written};
use super::{Keeps, Reading};
use crate::shape::Shape;
use crate::{Object, Result};

/// A type of object, or a task's arguments, which a timer stores.
#[derive(Clone, Copy)]
pub struct StoredType {
    /// The object's kind, or the task's name.
    pub name: &'static str,
    /// A task's is 1.
    pub version: u16,
    /// The object's own, or each argument's under its name.
    pub shapes: fn() -> Vec<(Option<&'static str>, Shape)>,
    /// The places of those of the object's own fields that it does not always write. `None` if that is not known.
    pub omitted: fn() -> Option<&'static [usize]>,
    /// The places of those whose default is a function, or comes from the struct's.
    pub defaulted: &'static [usize],
    /// Whether it has `#[object(keep_unknown_fields)]`.
    pub keeps_unknown_fields: bool,
    /// What the type asks for at the end of a path. `None` if it cannot be led there.
    pub probe: fn(&[Step]) -> Option<Asked>,
    /// Whether the type at the end of a path takes a value.
    pub takes: fn(&[Step], Leaf) -> bool,
    /// Encodes a whole sample, with that value there. In this path, a struct's field goes by its place.
    pub written: fn(&[Step], Option<Leaf>) -> Option<Vec<u8>>,
    /// Reads an object of any version, and encodes it again. `None` if that would drop a field, and for a task.
    pub upgrade: fn(Reading<'_>) -> Result<Option<Vec<u8>>>,
    /// The same, but its sets are marked, so it is only for comparing.
    pub marked: fn(Reading<'_>) -> Result<Option<Vec<u8>>>,
}

inventory::collect!(StoredType);

impl StoredType {
    /// For the derive's output only.
    pub const fn object<T: Object>() -> StoredType {
        StoredType {
            name: T::KIND,
            version: T::VERSION,
            shapes: || vec![(None, T::shape())],
            omitted: || T::OMITTED.or(T::proof().map(|_| &[][..])),
            defaulted: T::DEFAULTED,
            keeps_unknown_fields: !matches!(T::KEEPS, Keeps::Nothing),
            probe: probe::<T>,
            takes: takes::<T>,
            written: written::<T>,
            upgrade: upgrade::<T, false>,
            marked: upgrade::<T, true>,
        }
    }

    /// Every type in this program that derives `Object`, in no order.
    pub fn objects() -> impl Iterator<Item = StoredType> {
        inventory::iter::<StoredType>.into_iter().copied()
    }
}

/// See [`StoredType::upgrade`].
fn upgrade<T: Object, const MARKING: bool>(stored: Reading<'_>) -> Result<Option<Vec<u8>>> {
    match stored.read::<T>()? {
        (value, None) => stored.rewrite::<T, MARKING>(&value).map(Some),
        (_, Some(_)) => Ok(None),
    }
}
