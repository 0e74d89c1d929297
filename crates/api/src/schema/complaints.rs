//! Overhears why the variants of an untagged enum do not fit.
//!
//! Serde tries each variant in turn and drops its error, but makes that with the error type of whoever
//! supplied the value. So the [reader](super::reader) supplies one that keeps a log.

use std::cell::{Cell, RefCell};
use std::fmt::Display;

use serde::de::{Error, Expected, Unexpected};

#[derive(Clone, PartialEq)]
pub(super) enum Complaint {
    Missing(&'static str),
    WrongKind { found: String, expected: String },
    Other(String),
}

thread_local! {
    static HAS_ANY: Cell<bool> = const { Cell::new(false) };
    /// `None` unless somebody is listening.
    static LOG: RefCell<Option<Vec<Complaint>>> = const { RefCell::new(None) };
}

/// Forgets the complaints so far.
pub(super) fn begin_pass() {
    HAS_ANY.set(false);
    LOG.with_borrow_mut(|log| log.iter_mut().for_each(Vec::clear));
}

/// Whether this pass has had a complaint. If it has succeeded all the same, it has passed over some variant.
pub(super) fn has_any() -> bool {
    HAS_ANY.get()
}

/// What `read` gives, and the complaints of its last pass, in order.
pub(super) fn listen<T>(read: impl FnOnce() -> T) -> (T, Vec<Complaint>) {
    /// The game's code may panic.
    struct Listening;
    impl Drop for Listening {
        fn drop(&mut self) {
            LOG.set(None);
        }
    }
    let _listening = Listening;
    LOG.set(Some(Vec::new()));
    (read(), LOG.take().unwrap_or_default())
}

fn note(complaint: impl FnOnce() -> Complaint) {
    HAS_ANY.set(true);
    LOG.with_borrow_mut(|log| log.as_mut().map(|log| log.push(complaint())));
}

/// The format's error, which is noted as it is made.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct Overheard<E>(pub E);

impl<E> From<E> for Overheard<E> {
    fn from(error: E) -> Self {
        Overheard(error)
    }
}

impl<E: Error> Error for Overheard<E> {
    fn custom<T: Display>(message: T) -> Self {
        let error = E::custom(message);
        note(|| Complaint::Other(error.to_string()));
        Overheard(error)
    }

    fn invalid_type(found: Unexpected<'_>, expected: &dyn Expected) -> Self {
        note(|| Complaint::WrongKind { found: found.to_string(), expected: expected.to_string() });
        Overheard(E::invalid_type(found, expected))
    }

    fn missing_field(field: &'static str) -> Self {
        note(|| Complaint::Missing(field));
        Overheard(E::missing_field(field))
    }
}
