//! How a handler fails.

use std::borrow::Cow;
use std::fmt;

pub use unzoned_base::code;
use unzoned_base::{PRIVATE, Rejection};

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
