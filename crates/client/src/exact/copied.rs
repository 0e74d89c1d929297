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
    /// For each place in `NUMBERS`, whether the type gets another number.
    static REPLACED: RefCell<Vec<bool>> = const { RefCell::new(Vec::new()) };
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
pub(super) fn note(number: Number) -> Option<f32> {
    if number.is(number.narrow().into()) { None } else { push(number) }
}

#[cold]
fn push(number: Number) -> Option<f32> {
    NUMBERS.with_borrow_mut(|numbers| numbers.push(number));
    let (place, narrow) = (COUNT.replace(count() + 1), number.narrow());
    // The next `f32` towards zero, which fits wherever the number does.
    let other = || if narrow == 0.0 { f32::MIN_POSITIVE } else { f32::from_bits(narrow.to_bits() - 1) };
    REPLACED.with_borrow(|replaced| replaced.get(place) == Some(&true)).then(other)
}

/// `which` has an entry for each number that `read` will note.
pub(super) fn replacing<T>(which: &[bool], read: impl FnOnce() -> T) -> T {
    /// Also after a panic, or the thread's next value would get false numbers.
    struct Restore(usize, Vec<bool>);

    impl Drop for Restore {
        fn drop(&mut self) {
            take_from(self.0);
            REPLACED.set(std::mem::take(&mut self.1));
        }
    }

    let _restore = Restore(count(), REPLACED.replace([&vec![false; count()], which].concat()));
    read()
}
