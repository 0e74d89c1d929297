//! What can go wrong, and above all whether the data or the machine is to blame.
//!
//! Damaged data is set aside. Doing that to good data because the disk was full, or because the process
//! ran out of file descriptors, could empty every replica of a cell at once.

use std::cell::Cell;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use crate::Shortfall;

/// Why a folder cannot be used. The message says what to do.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("the data folder {0} is in use by another process: stop that one, or choose another folder")]
    InUse(PathBuf),
    #[error("the data folder {dir} holds {example:?}, which is not Unzoned's: choose an empty folder")]
    NotOurs { dir: PathBuf, example: String },
    #[error(
        "the data folder {dir} belongs to the cluster {found:?}, and this node is joining {wanted:?}: \
         keep that folder, and check the cluster's address"
    )]
    OtherCluster { dir: PathBuf, found: String, wanted: String },
    #[error(
        "the data folder {dir} belongs to the node {found:?}, and this one is {wanted:?}: \
         start it under that name, or choose another folder"
    )]
    OtherNode { dir: PathBuf, found: String, wanted: String },
    #[error(
        "the data folder {dir} is in format {found}, and this program reads format {supported}: \
         run the version that wrote it. To bring an older world forward, take a `backup` with that version, and \
         `restore` it with this one: see docs/operate/upgrading.md"
    )]
    OtherFormat { dir: PathBuf, found: u32, supported: u32 },
    #[error(
        "the data folder {dir} has data of an earlier release that this program cannot read, such as loans of \
         `--advances true` ({cause}). The program that wrote it can still open it: take a `backup` with that, and \
         `restore` it with this one. See docs/operate/upgrading.md"
    )]
    Unreadable { dir: PathBuf, cause: String },
    #[error(
        "both identity files in {0} are damaged, so there is no telling whose folder it is: \
         move it away, and the node will catch up from the others"
    )]
    Unidentified(PathBuf),
    #[error(
        "the data in {dir} is damaged: {cause}. There is no other replica to mend it from, so it is left as it is. \
         Put back a sound copy of what is damaged, or keep the folder and restore a backup: see docs/operate/backup.md"
    )]
    OnlyCopyDamaged { dir: PathBuf, cause: String },
    #[error(
        "the end of the log in {dir} is damaged or missing, though it had been synced and may have been answered. There \
         is no other replica to mend it from, so it is left as it is"
    )]
    ShortLog { dir: PathBuf, shortfall: Shortfall },
    #[error(
        "cannot open the data folder {dir}: {cause}. Check its permissions, the free space and the \
         limit on open files"
    )]
    Io { dir: PathBuf, cause: String },
}

impl OpenError {
    pub(crate) fn io(dir: impl Into<PathBuf>, cause: impl ToString) -> OpenError {
        OpenError::Io { dir: dir.into(), cause: cause.to_string() }
    }
}

/// The disk failed, and the node must stop. The message says what to do.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Fault {
    #[error(
        "the disk under {dir} failed: {cause}. Nothing was acknowledged without being synced. Free some \
         space or repair the disk, and start the node again"
    )]
    Io { dir: PathBuf, cause: String },
    #[error(
        "the data in {dir} is damaged: {cause}. Start the node again: it will set the data aside and \
         catch up from the others, unless there is no other replica"
    )]
    Damaged { dir: PathBuf, cause: String },
    #[error(
        "the store in {dir} stopped: {cause}. Check the disk and its free space, and start the node \
         again: it will verify all of its data first"
    )]
    Unexplained { dir: PathBuf, cause: String },
    #[error("the data folder {dir} has changed under the node: {cause}. Start the node again")]
    Changed { dir: PathBuf, cause: String },
}

/// An error inside the store.
#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum Trouble {
    /// The operating system refused. The data may be perfectly good.
    #[error("{0}")]
    Io(String),
    /// The disk could not read this file. If it still cannot at the next start, and can read others, that is damage.
    #[error("reading {0}: Input/output error (os error 5)")]
    Unreadable(PathBuf),
    /// The files hold something that was never written, or lack something that was.
    #[error("{0}")]
    Damaged(String),
    /// It could be either, or a bug.
    #[error("{0}")]
    Unexplained(String),
}

pub(crate) type Result<T, E = Trouble> = std::result::Result<T, E>;

impl Trouble {
    pub(crate) fn damaged(what: impl Into<String>) -> Trouble {
        Trouble::Damaged(what.into())
    }

    /// Notes which file it was, if the disk is to blame for a failed read. `judge` is for any other error.
    pub(crate) fn in_file(
        path: &Path,
        error: io::Error,
        judge: impl FnOnce(io::Error) -> Trouble,
    ) -> Trouble {
        if is_disks_error(&error) { Trouble::Unreadable(path.into()) } else { judge(error) }
    }

    /// Judges an error met while following one file's word about another file, or about itself.
    pub(crate) fn reading(what: &str, error: &io::Error) -> Trouble {
        use io::ErrorKind::{AlreadyExists, InvalidData, InvalidInput, NotFound, UnexpectedEof};
        let cause = format!("{what}: {error}");
        match error.kind() {
            // `InvalidInput` is a seek to before the start of a file that is too short.
            UnexpectedEof | InvalidData | InvalidInput | NotFound | AlreadyExists => Trouble::Damaged(cause),
            _ => Trouble::Io(cause),
        }
    }
}

pub(crate) fn is_disks_error(error: &io::Error) -> bool {
    rustix::io::Errno::from_io_error(error) == Some(rustix::io::Errno::IO)
}

impl From<io::Error> for Trouble {
    fn from(error: io::Error) -> Trouble {
        Trouble::Io(error.to_string())
    }
}

thread_local! {
    static CONTAINING: Cell<bool> = const { Cell::new(false) };
}

/// For panic hooks: whether the store will turn a panic on this thread, now, into a [`Fault`]. A hook that
/// ends the process first would leave no mark of the damage, and the next start would meet it again.
pub fn contains_panic() -> bool {
    match thread::current().name() {
        _ if CONTAINING.get() => true,
        // It runs only while objects of format 6 are read, and that does not depend on it.
        Some("fjall:worker") => true,
        Some(_) => false,
        None => POOLS.load(Ordering::SeqCst) > 0,
    }
}

/// How many calls of [`contain_with_pool`] are running.
static POOLS: AtomicUsize = AtomicUsize::new(0);

/// For work that starts nameless threads and rethrows their panics, as the log's recovery does.
pub(crate) fn contain_with_pool<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    POOLS.fetch_add(1, Ordering::SeqCst);
    let result = contain(work);
    POOLS.fetch_sub(1, Ordering::SeqCst);
    result
}

/// Runs `work`, and turns a panic into an error. The engines assert things about what they read.
pub(crate) fn contain<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    let outer = CONTAINING.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    CONTAINING.set(outer);
    outcome.unwrap_or_else(|panic| {
        let owned = panic.downcast_ref::<String>().map(String::as_str);
        let message = owned.or_else(|| panic.downcast_ref::<&str>().copied()).unwrap_or("no message");
        // They also unwrap a few system calls, such as starting a thread or opening a folder to sync it.
        Err(if message.contains("Os { code:") {
            Trouble::Io(message.to_owned())
        } else {
            Trouble::Unexplained(format!("panic: {message}"))
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_by_the_system_is_never_taken_for_damage() {
        // EPERM, EIO, EAGAIN, ENOMEM, EACCES, ENFILE, EMFILE, EFBIG, ENOSPC, EROFS
        for code in [1, 5, 11, 12, 13, 23, 24, 27, 28, 30] {
            let error = io::Error::from_raw_os_error(code);
            assert!(matches!(Trouble::reading("a file", &error), Trouble::Io(_)), "{error}");
            assert!(matches!(contain::<()>(|| panic!("{error:?}")), Err(Trouble::Io(_))), "{error}");
        }
    }
}
