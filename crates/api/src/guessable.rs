//! Keeps the handles of timers and collections out of players' arguments. Their names can be guessed, and whoever has one
//! may use it, so a task that took one from a player would cancel anybody's timer, or empty anybody's queue.

use std::cell::Cell;

use crate::{Result, code, reject};

thread_local! {
    // Serde passes no context down. To fail while decoding would not do either: an untagged enum would try its next variant.
    static HAS_DECODED_HANDLE: Cell<bool> = const { Cell::new(false) };
}

/// Called wherever a handle is decoded.
#[inline]
pub(crate) fn note_handle() {
    HAS_DECODED_HANDLE.set(true);
}

/// Decodes what a player has sent to `task`, and fails if there is a handle anywhere in it.
#[inline]
pub(crate) fn without_handles<T>(task: &str, decode: impl FnOnce() -> Result<T>) -> Result<T> {
    HAS_DECODED_HANDLE.set(false);
    let arguments = decode();
    if HAS_DECODED_HANDLE.get() {
        return Err(refuse(task));
    }
    arguments
}

#[cold]
fn refuse(task: &str) -> crate::Error {
    reject!(
        code = code::FORBIDDEN,
        "a player cannot pass the handle of a timer or a collection to `{task}`: the game must keep it in an \
         object, and take a reference to that"
    )
}
