//! Finds out which type a copied number goes to, where the result does not show that.
//!
//! The type is given a [`PROBE`] in the number's place, and its complaint names what it wanted. An untagged enum swallows such
//! errors, so they are watched as they are made.

use std::cell::RefCell;
use std::fmt;

use serde::de::{Error, Expected, Unexpected};

/// It is no UTF-8, so a string does not take it either.
pub(super) const PROBE: &[u8] = b"\xff a number's place";

thread_local! {
    static WANTED: RefCell<Vec<String>> = const { RefCell::new(Vec::new()) };
}

/// What each type that has refused a probe during `read` calls itself, such as `f32`.
pub(super) fn wanted_during(read: impl FnOnce()) -> Vec<String> {
    let before = WANTED.with_borrow(Vec::len);
    read();
    WANTED.with_borrow_mut(|wanted| wanted.split_off(before))
}

/// A decoder's error, which notes who has refused a probe.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub(super) struct Watched<E>(pub E);

impl<E: Error> Error for Watched<E> {
    fn custom<T: fmt::Display>(message: T) -> Self {
        Watched(E::custom(message))
    }

    fn invalid_type(found: Unexpected<'_>, wanted: &dyn Expected) -> Self {
        if found == Unexpected::Bytes(PROBE) {
            WANTED.with_borrow_mut(|all| all.push(wanted.to_string()));
        }
        Watched(E::invalid_type(found, wanted))
    }
}
