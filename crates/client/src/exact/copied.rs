//! The numbers that an `f32` would round, of those that a type has taken without saying what it wants.
//!
//! They are kept by thread, since to carry a list through the decoder slows the types that never need it.
//! It is a stack, so a type may decode another value in the middle of its own.

use std::cell::{Cell, RefCell};

use super::Number;

thread_local! {
    /// The length of `NUMBERS`, which is cheaper to read by itself.
    static COUNT: Cell<usize> = const { Cell::new(0) };
    static NUMBERS: RefCell<Vec<Number>> = const { RefCell::new(Vec::new()) };
    /// For each place in `NUMBERS`, what the type gets instead.
    static REPLACED: RefCell<Vec<Option<StandIn>>> = const { RefCell::new(Vec::new()) };
}

#[derive(Clone, Copy)]
pub(super) enum StandIn {
    Neighbour(f32),
    /// See [`super::probe`].
    Probe,
}

#[inline]
pub(super) fn count() -> usize {
    COUNT.get()
}

pub(super) fn take_from(first: usize) -> Vec<Number> {
    COUNT.set(first);
    NUMBERS.with_borrow_mut(|numbers| numbers.split_off(first))
}

/// Gives what to pass on in the number's place, if anything.
#[inline]
pub(super) fn note(number: Number) -> Option<StandIn> {
    if number.is(number.narrow().into()) { None } else { push(number) }
}

#[cold]
fn push(number: Number) -> Option<StandIn> {
    NUMBERS.with_borrow_mut(|numbers| numbers.push(number));
    let place = COUNT.replace(count() + 1);
    REPLACED.with_borrow(|replaced| replaced.get(place).copied().flatten())
}

/// `which` has an entry for each number that `read` will note.
pub(super) fn replacing<T>(which: &[Option<StandIn>], read: impl FnOnce() -> T) -> T {
    /// Also after a panic, or the thread's next value would get false numbers.
    struct Restore(usize, Vec<Option<StandIn>>);

    impl Drop for Restore {
        fn drop(&mut self) {
            take_from(self.0);
            REPLACED.set(std::mem::take(&mut self.1));
        }
    }

    let _restore = Restore(count(), REPLACED.replace([&vec![None; count()], which].concat()));
    read()
}
