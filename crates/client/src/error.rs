//! What can go wrong, and what each case says about the task.

use smol_str::SmolStr;

use crate::Rejection;

/// Why a call, a watch or a session failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Final: the task changed nothing.
    #[error("the task was rejected: {0}")]
    Rejected(Rejection),
    /// The task was never sent.
    #[error("the task cannot be sent: {0}")]
    BadCall(String),
    /// The task was never sent.
    #[error("{0} tasks are waiting for answers; send this one when some have come")]
    Backlog(usize),
    /// The task committed.
    #[error("the task committed, but its reply is not of the expected type: {0}")]
    BadReply(String),
    /// The game refused the watch, or no longer allows it.
    #[error("the watch is over: {0}")]
    WatchEnded(Rejection),
    /// No node let the client in, for the reason given.
    #[error("no session could be opened: {0}")]
    CannotOpen(String),
    /// The game's login hook said no, with this message. Or the game has ended a session that was open, whose unanswered
    /// tasks may or may not have committed.
    #[error("the game refused the login: {0}")]
    Refused(String),
    /// The account has opened too many sessions of late. The client does not try again by itself, since that is
    /// what the quota is there to stop.
    #[error("no session could be opened: {0} (over_quota)")]
    OverQuota(String),
    /// The session has ended, as it was asked to.
    #[error("the session has been logged out; open a new one")]
    LoggedOut,
    /// The session expired, was resumed by somebody else, or was closed.
    #[error(
        "the session is over: {message} ({code}). Its unanswered tasks may or may not have committed; \
         those with an id are safe to send again in a new session"
    )]
    SessionLost { code: SmolStr, message: String },
}

// Not derived, which would make the rejection a source too, and a chain of errors would print it twice.
impl From<Rejection> for Error {
    fn from(rejection: Rejection) -> Error {
        Error::Rejected(rejection)
    }
}

impl Error {
    pub(crate) fn shut_down() -> Error {
        Error::SessionLost { code: "closed".into(), message: "the client was shut down".into() }
    }
}
