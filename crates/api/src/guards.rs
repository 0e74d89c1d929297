//! The guards through which a handler sees an object.

use std::cell::RefCell;
use std::fmt;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use crate::Object;
use crate::touched::{Place, Touched};

/// An object as it was when [`Tx::read`](crate::Tx::read) returned. It does not see later writes.
#[derive(Clone)]
pub struct ReadGuard<T>(pub(crate) Arc<T>);

impl<T> Deref for ReadGuard<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T: fmt::Debug> fmt::Debug for ReadGuard<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// An object that the handler may change. The task can ask for the object again once this is dropped.
///
/// The object is cloned at the first change. A guard that is only looked through writes nothing, unless an older
/// type has stored the object. Then it is stored as this type has it, so `tx.write(object)?` alone migrates one.
pub struct WriteGuard<'tx, T: Object> {
    object: Held<T>,
    place: Place,
    touched: &'tx RefCell<Touched>,
}

enum Held<T> {
    Shared {
        object: Arc<T>,
        is_changed: bool,
    },
    /// Outside of an `Arc`, each change is spared an atomic check.
    Own(T),
    Released,
}

impl<'tx, T: Object> WriteGuard<'tx, T> {
    #[inline]
    pub(crate) fn hold(touched: &'tx RefCell<Touched>, place: Place, object: Arc<T>) -> Self {
        let is_changed = touched.borrow_mut()[place].hold();
        let own = if is_changed { Arc::try_unwrap(object) } else { Err(object) };
        WriteGuard {
            object: own.map_or_else(|object| Held::Shared { object, is_changed }, Held::Own),
            place,
            touched,
        }
    }
}

impl<T: Object> Deref for WriteGuard<'_, T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        match &self.object {
            Held::Shared { object, .. } => object,
            Held::Own(object) => object,
            Held::Released => unreachable!("the guard has been dropped"),
        }
    }
}

impl<T: Object> DerefMut for WriteGuard<'_, T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut T {
        if let Held::Shared { object, .. } = &self.object {
            self.object = Held::Own(T::clone(object));
        }
        let Held::Own(object) = &mut self.object else { unreachable!("the guard has been dropped") };
        object
    }
}

impl<T: Object> Drop for WriteGuard<'_, T> {
    fn drop(&mut self) {
        let (object, is_changed) = match std::mem::replace(&mut self.object, Held::Released) {
            Held::Shared { object, is_changed } => (object, is_changed),
            Held::Own(object) => (Arc::new(object), true),
            Held::Released => return,
        };
        self.touched.borrow_mut()[self.place].release(object, is_changed);
    }
}

impl<T: Object + fmt::Debug> fmt::Debug for WriteGuard<'_, T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        T::fmt(self, f)
    }
}
