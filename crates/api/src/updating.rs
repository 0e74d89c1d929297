//! The entries that `update` has handed to a closure. The closure works on a copy, which is stored when it
//! returns. Until then the map's own entry is out of date, so it is in use, as an object is behind a write guard.

use std::any::Any;
use std::cell::RefCell;

use crate::{Key, Result, code, reject};

/// Each entry's map and key, the innermost last.
#[derive(Default)]
pub(crate) struct Updating(RefCell<Vec<(Key, Box<dyn Any>)>>);

/// Keeps an entry in use until it is dropped.
pub(crate) struct Held<'a>(&'a Updating);

impl Updating {
    pub(crate) fn hold<K: Any>(&self, map: &Key, key: K) -> Held<'_> {
        self.0.borrow_mut().push((map.clone(), Box::new(key)));
        Held(self)
    }

    /// Fails if an entry of `map` is in use whose key `is_needed`, or is of another type.
    pub(crate) fn check<K: Any>(&self, map: &Key, is_needed: impl Fn(&K) -> bool) -> Result<()> {
        if !self.0.borrow().iter().any(|(it, key)| it == map && key.downcast_ref().is_none_or(&is_needed)) {
            return Ok(());
        }
        Err(reject!(
            code = code::IN_USE,
            "this task is already updating that entry of {map}: the handler must let `update` return before it \
             uses the entry again"
        ))
    }
}

impl Drop for Held<'_> {
    fn drop(&mut self) {
        self.0.0.borrow_mut().pop();
    }
}
