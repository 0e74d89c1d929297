//! Turns a game's panics into errors, quietly, while the runtime's own panics stay loud and fatal.

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::{Result, code, reject};

thread_local! {
    /// Whether a panic on this thread, now, would be the game's.
    static IN_GAME: Cell<bool> = const { Cell::new(false) };
    /// Where the game last panicked, which only the hook is told.
    static LOCATION: Cell<Option<String>> = const { Cell::new(None) };
}

/// Keeps the game's panics from the process's panic hook, or any player could fill a log with backtraces.
///
/// Installed just before the first handler runs, so that it wraps the hooks that were set at start.
pub fn install_hook() {
    static INSTALL: Once = Once::new();
    INSTALL.call_once(|| {
        let previous = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            if IN_GAME.get() {
                LOCATION.set(info.location().map(|location| format!(" at {location}")));
            } else {
                previous(info);
            }
        }));
    });
}

/// Runs the game's code for `task`. An attempt changes nothing outside itself, so a panic leaves no mess.
pub(crate) fn contain<R>(task: &str, game: impl FnOnce() -> Result<R>) -> Result<R> {
    install_hook();
    let outer = IN_GAME.replace(true);
    let outcome = panic::catch_unwind(AssertUnwindSafe(game));
    let was_in_game = IN_GAME.replace(outer);
    outcome.unwrap_or_else(|payload| {
        if !was_in_game {
            panic::resume_unwind(payload);
        }
        let text = payload.downcast_ref::<&str>().copied();
        let text = text.or(payload.downcast_ref::<String>().map(String::as_str)).unwrap_or("no message");
        let location = LOCATION.take().unwrap_or_default();
        Err(reject!(code = code::PANICKED, "`{task}` panicked{location}, and changed nothing: {text}"))
    })
}

/// Runs the game's code where a panic only means that there is no result.
///
/// It installs no hook, since a game may call it before a node has set its own.
pub(crate) fn attempt<R>(game: impl FnOnce() -> Option<R>) -> Option<R> {
    let outer = IN_GAME.replace(true);
    let outcome = panic::catch_unwind(AssertUnwindSafe(game));
    IN_GAME.set(outer);
    outcome.ok()?
}

/// Drops something of the game's where no task can be blamed if that panics. Logs the 1st, 2nd, 4th... time.
pub(crate) fn discard<T>(value: T) {
    static PANICS: AtomicU64 = AtomicU64::new(0);
    let dropped = contain("drop", || {
        drop(value);
        Ok(())
    });
    let Err(error) = dropped else { return };
    let count = PANICS.fetch_add(1, Relaxed) + 1;
    if count.is_power_of_two() {
        tracing::error!(count, reason = ?error.into_rejection().message, "an object panicked as it was dropped");
    }
}

/// Calls back into the cell. A panic there is a broken invariant, and must not pass for a rejection.
pub(crate) fn in_runtime<R>(runtime: impl FnOnce() -> R) -> R {
    let outer = IN_GAME.replace(false);
    let result = runtime();
    IN_GAME.set(outer);
    result
}
