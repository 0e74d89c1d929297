//! How a handler fails, and the codes that clients see when it does.

use std::borrow::Cow;
use std::fmt;

use crate::host::Rejection;

/// The codes of rejections. Clients may depend on them, so they never change.
pub mod code {
    /// The handler said no, with [`reject!`](crate::reject) or by passing on another library's error.
    pub const REJECTED: &str = "rejected";
    /// No task of that name is registered.
    pub const UNKNOWN_TASK: &str = "unknown_task";
    /// The task is not open to this caller.
    pub const FORBIDDEN: &str = "forbidden";
    /// An argument is missing, unknown or malformed.
    pub const BAD_ARGUMENTS: &str = "bad_arguments";
    /// The object does not exist.
    pub const NOT_FOUND: &str = "not_found";
    /// The object to be created exists.
    pub const ALREADY_EXISTS: &str = "already_exists";
    /// Two objects would have the same fields in a unique index.
    pub const DUPLICATE: &str = "duplicate";
    /// An index cannot answer, as when it has not been filled yet.
    pub const UNINDEXED: &str = "unindexed";
    /// A reference is to another kind of object, or a stored object does not fit its Rust type.
    pub const WRONG_TYPE: &str = "wrong_type";
    /// A newer build of the game has stored something that this one cannot read, or would lose.
    pub const OUTDATED: &str = "outdated";
    /// A name is too long, or is one that only the runtime may give.
    pub const BAD_NAME: &str = "bad_name";
    /// The handler asked for an object while it held that object's write guard.
    pub const IN_USE: &str = "in_use";
    /// An object, a reply or the task as a whole is over a limit.
    pub const TOO_LARGE: &str = "too_large";
    /// An object, a reply or a scheduled task's arguments could not be encoded.
    pub const BAD_VALUE: &str = "bad_value";
    /// The handler panicked.
    pub const PANICKED: &str = "panicked";
    /// The task would take an account over its limit of scheduled tasks, or of ids for tasks.
    pub const OVER_QUOTA: &str = "over_quota";
    /// Each attempt at the task asked for other objects than the last.
    pub const UNSETTLED: &str = "unsettled";
    /// The handler has looped, blocked or ended its process, and the call or the whole task is barred.
    pub const RUNAWAY: &str = "runaway";
    /// A task with this operator's `id` has committed, and `mend` has withdrawn its reply.
    pub const WITHDRAWN: &str = "withdrawn";
    /// One of the runtime's own tasks, such as a step of an erasure, has failed. It is tried again, and no client sees this.
    pub const UNFINISHED: &str = "unfinished";
}

/// How a message begins that is not for players, where its code does not say so.
const PRIVATE: &str = "not shown to players: ";
/// How a message begins that is about what the caller has sent.
pub(crate) const BAD_ARGUMENT: &str = "bad argument";

/// Whether a rejection's message may quote what the game never meant to tell a player: a panic, a path in its source,
/// another library's error or a stored value.
pub fn is_private(code: &str, message: &str) -> bool {
    match code {
        code::PANICKED | code::OUTDATED | code::BAD_VALUE => true,
        code::WRONG_TYPE => !message.starts_with(BAD_ARGUMENT),
        _ => message.starts_with(PRIVATE),
    }
}

impl Rejection {
    /// The message, for passing on under another code. If it is private, it stays so.
    pub fn into_message(self) -> String {
        let needs_mark = is_private(&self.code, &self.message) && !self.message.starts_with(PRIVATE);
        if needs_mark { format!("{PRIVATE}{}", self.message) } else { self.message }
    }
}

/// Rejections are stored in sessions, and may quote what a client sent.
const MAX_MESSAGE_BYTES: usize = 1024;

/// What a handler, and every method of [`Tx`](crate::Tx) that can fail, returns.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Ends an attempt and undoes it. Make one with [`reject!`](crate::reject), and pass it on with `?`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error {
    code: &'static str,
    message: Cow<'static, str>,
    source: Source,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Source {
    Rejection,
    /// The message is another library's.
    Library,
    /// No game can make one, whatever code it gives.
    MissingObject,
}

impl Error {
    /// An object is elsewhere. The cell runs the task again, and no client sees this. It has no message,
    /// so that abandoning an attempt allocates nothing.
    pub(crate) const MISSING: Error =
        Error { code: "missing", message: Cow::Borrowed(""), source: Source::MissingObject };

    /// Usually written as [`reject!`](crate::reject). A message without arguments allocates nothing.
    pub fn new(code: &'static str, message: fmt::Arguments<'_>) -> Error {
        let message = message.as_str().map_or_else(|| message.to_string().into(), Cow::Borrowed);
        Error { code, message, source: Source::Rejection }
    }

    /// One of [`code`], or the game's own.
    pub fn code(&self) -> &'static str {
        self.code
    }

    pub(crate) fn into_rejection(mut self) -> Rejection {
        if self.source == Source::Library {
            self.message.to_mut().insert_str(0, PRIVATE);
        }
        if self.message.len() <= MAX_MESSAGE_BYTES {
            return Rejection::new(self.code, self.message);
        }
        let kept = self.message.floor_char_boundary(MAX_MESSAGE_BYTES - "...".len());
        Rejection::new(self.code, format!("{}...", &self.message[..kept]))
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if *self == Error::MISSING { "an object is being fetched" } else { &self.message })
    }
}

/// Lets `?` pass on any library's error, with the code `rejected`. Its text goes to the log, and not to the player.
impl<E: std::error::Error> From<E> for Error {
    fn from(error: E) -> Error {
        Error { source: Source::Library, ..crate::reject!("{error}") }
    }
}

/// An [`Error`] that refuses the task, with a message as for `format!` and optionally a code of your own.
///
/// ```
/// # use unzoned_api::prelude::*;
/// fn spend(gold: u64, price: u64) -> Result<u64> {
///     if price == 0 {
///         return Err(reject!("nothing is free"));
///     }
///     gold.checked_sub(price).ok_or_else(|| reject!(code = "too_poor", "that costs {price} gold"))
/// }
/// assert_eq!(spend(1, 0).unwrap_err().code(), "rejected");
/// assert_eq!(spend(1, 2).unwrap_err().code(), "too_poor");
/// ```
#[macro_export]
macro_rules! reject {
    (code = $code:expr, $($message:tt)+) => {
        $crate::Error::new($code, ::std::format_args!($($message)+))
    };
    ($($message:tt)+) => {
        $crate::Error::new($crate::code::REJECTED, ::std::format_args!($($message)+))
    };
}
