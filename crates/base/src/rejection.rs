//! Why a task changed nothing, as sessions store it and clients see it.

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

/// Makes each code a constant and a variant, so that none can be added without a place in [`Rejection::is_verdict`].
macro_rules! codes {
    ($(#[$doc:meta] $name:ident = $text:literal,)*) => {
        /// The codes of rejections. Clients may depend on them, so they never change.
        pub mod code {
            $(#[$doc] pub const $name: &str = $text;)*
        }

        #[allow(non_camel_case_types, clippy::upper_case_acronyms, reason = "they are named after the constants")]
        enum Code {
            $($name,)*
            OfTheGame,
        }

        impl Code {
            fn of(text: &str) -> Code {
                match text {
                    $($text => Code::$name,)*
                    _ => Code::OfTheGame,
                }
            }
        }
    };
}

codes! {
    /// The handler said no, with `reject!` or by passing on another library's error.
    REJECTED = "rejected",
    /// No task of that name is registered.
    UNKNOWN_TASK = "unknown_task",
    /// The task is not open to this caller.
    FORBIDDEN = "forbidden",
    /// An argument is missing, unknown or malformed.
    BAD_ARGUMENTS = "bad_arguments",
    /// The object does not exist.
    NOT_FOUND = "not_found",
    /// The object to be created exists.
    ALREADY_EXISTS = "already_exists",
    /// Two objects would have the same fields in a unique index.
    DUPLICATE = "duplicate",
    /// An index cannot answer, as when it has not been filled yet.
    UNINDEXED = "unindexed",
    /// A reference is to another kind of object, or a stored object does not fit its Rust type.
    WRONG_TYPE = "wrong_type",
    /// A newer build of the game has stored something that this one cannot read, or would lose.
    OUTDATED = "outdated",
    /// A name is too long, or is one that only the runtime may give.
    BAD_NAME = "bad_name",
    /// The handler asked for an object while it held that object's write guard.
    IN_USE = "in_use",
    /// An object, a reply or the task as a whole is over a limit.
    TOO_LARGE = "too_large",
    /// An object, a reply or a scheduled task's arguments could not be encoded.
    BAD_VALUE = "bad_value",
    /// The handler panicked.
    PANICKED = "panicked",
    /// The task would take an account over its limit of scheduled tasks, or of ids for tasks.
    OVER_QUOTA = "over_quota",
    /// Each attempt at the task asked for other objects than the last.
    UNSETTLED = "unsettled",
    /// The handler has looped, blocked or ended its process, and the call or the whole task is barred.
    RUNAWAY = "runaway",
    /// A task with this operator's `id` has committed, and `mend` has withdrawn its reply.
    WITHDRAWN = "withdrawn",
    /// An object that the task needs was out of reach.
    UNAVAILABLE = "unavailable",
    /// One of the runtime's own tasks, such as a step of an erasure, has failed. It is tried again, and no client sees this.
    UNFINISHED = "unfinished",
}

/// How a message begins that is not for players, where its code does not say so.
pub const PRIVATE: &str = "not shown to players: ";
/// How a message begins that is about what the caller has sent.
pub const BAD_ARGUMENT: &str = "bad argument";

/// Whether a rejection's message may quote what the game never meant to tell a player: a panic, a path in its source,
/// another library's error or a stored value.
pub fn is_private(code: &str, message: &str) -> bool {
    match code {
        code::PANICKED | code::OUTDATED | code::BAD_VALUE => true,
        code::WRONG_TYPE => !message.starts_with(BAD_ARGUMENT),
        _ => message.starts_with(PRIVATE),
    }
}

/// Why a task changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rejection {
    /// For programs: `rejected`, `not_found`, `unavailable` and so on.
    pub code: SmolStr,
    /// For people: what happened, to what, and what to do next.
    pub message: String,
}

impl Rejection {
    /// The `code` is one of [`code`], or of the runtime or the game.
    pub fn new(code: &str, message: impl Into<String>) -> Rejection {
        Rejection { code: code.into(), message: message.into() }
    }

    /// The message, for passing on under another code. If it is private, it stays so.
    pub fn into_message(self) -> String {
        let needs_mark = is_private(&self.code, &self.message) && !self.message.starts_with(PRIVATE);
        if needs_mark { format!("{PRIVATE}{}", self.message) } else { self.message }
    }

    /// Whether this is the handler's own answer: it said no, panicked, or passed on that an object does or does
    /// not exist. Only that uses up a timer or a hook. Otherwise the runtime has refused it, and it stays pending.
    pub fn is_verdict(&self) -> bool {
        use Code::*;
        match Code::of(&self.code) {
            OfTheGame | REJECTED | PANICKED | NOT_FOUND | ALREADY_EXISTS | FORBIDDEN => true,
            UNKNOWN_TASK | BAD_ARGUMENTS | DUPLICATE | UNINDEXED | WRONG_TYPE | OUTDATED | BAD_NAME
            | IN_USE | TOO_LARGE | BAD_VALUE | OVER_QUOTA | UNSETTLED | RUNAWAY | WITHDRAWN | UNAVAILABLE
            | UNFINISHED => false,
        }
    }
}

impl std::fmt::Display for Rejection {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} ({})", self.message, self.code)
    }
}

impl std::error::Error for Rejection {}
