//! Where the notes are: a folder in the machine's memory, which only this user can write to.
//!
//! A note is named after its cluster and node, and not after the data folder. To run a node from a second
//! folder must end the proof of the first. If that one still runs, its note is *displaced*: it gets another name, under which
//! it proves nothing, and goes on telling of the entries that its process logs.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::Identity;
use crate::record::if_present;

/// Where Linux keeps files in memory.
pub const DEFAULT_PROOF_DIR: &str = "/dev/shm";
/// Beyond this many, the oldest notes of nodes that are not running are removed. Each takes a page.
const MAX_NOTES: usize = 1000;
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// Removes a node's note, as a reboot would. Its next start cannot prove its disk.
pub fn drop_proof(proof_dir: &Path, identity: &Identity) -> io::Result<()> {
    let path = note_path(proof_dir, identity);
    displaced(&path).unwrap_or_default().iter().for_each(|(path, _)| drop(fs::remove_file(path)));
    let may_be_ours = || match fs::symlink_metadata(&path) {
        Ok(it) => it.is_file() && it.uid() == user(),
        Err(error) => !matches!(
            error.kind(),
            ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::PermissionDenied
        ),
    };
    match fs::remove_file(&path) {
        // If there is one by now, a twin has made it since.
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        // Another user's file would never be believed.
        Err(error) if may_be_ours() => {
            Err(about(&path, format_args!("must be removed, and cannot be: {error}")))
        }
        _ => Ok(()),
    }
}

pub(super) fn boot() -> io::Result<u64> {
    fs::read(BOOT_ID).map(|id| xxh3_64(&id)).map_err(unusable(Path::new(BOOT_ID)))
}

/// A displaced note, and whether its process has ended.
pub(super) type Displaced = (PathBuf, bool);

/// The node's note, locked, and those that this start or an earlier one has displaced.
pub(super) fn claim(proof_dir: &Path, identity: &Identity) -> io::Result<(File, Vec<Displaced>)> {
    let (folder, path) = (own_folder(proof_dir), note_path(proof_dir, identity));
    // A note on a disk could be put back together with an old copy.
    if !is_in_memory(proof_dir).map_err(unusable(proof_dir))? {
        return Err(about(proof_dir, "is not on a tmpfs. Choose a folder that is"));
    }
    make_private(&folder)?;
    let file = loop {
        if let Some(file) = lock(&path, OFlags::CREATE)? {
            break file;
        }
        if_present(fs::rename(&path, path.with_extension(format!("{:016x}", rand::random::<u64>()))))?;
    };
    sweep(&folder, MAX_NOTES);
    Ok((file, displaced(&path)?))
}

fn displaced(note: &Path) -> io::Result<Vec<Displaced>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(note.parent().expect("a note is in a folder"))? {
        let path = entry?.path();
        if path.extension().is_some() && path.file_stem() == note.file_name() {
            let has_ended = matches!(lock(&path, OFlags::empty()), Ok(Some(_)));
            found.push((path, has_ended));
        }
    }
    Ok(found)
}

fn own_folder(proof_dir: &Path) -> PathBuf {
    proof_dir.join(format!("unzoned-{}", user()))
}

fn note_path(proof_dir: &Path, Identity { cluster, node }: &Identity) -> PathBuf {
    own_folder(proof_dir).join(format!("{:032x}", xxh3_128(format!("{cluster}\n{node}").as_bytes())))
}

fn make_private(folder: &Path) -> io::Result<()> {
    match DirBuilder::new().mode(0o700).create(folder) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(unusable(folder)(error)),
        _ => {}
    }
    let found = fs::symlink_metadata(folder).map_err(unusable(folder))?;
    if !found.is_dir() || found.uid() != user() || found.mode() & 0o022 != 0 {
        return Err(about(folder, "is not a folder that is this user's alone. Remove it"));
    }
    Ok(())
}

/// `None` if another process has it.
fn lock(path: &Path, flags: OFlags) -> io::Result<Option<File>> {
    let flags = flags | OFlags::RDWR | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let opened = rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR);
    let file = File::from(opened.map_err(|error| unusable(path)(error.into()))?);
    let found = file.metadata()?;
    if !found.is_file() || found.uid() != user() {
        return Err(about(path, "is not this user's file"));
    }
    match file.try_lock() {
        Ok(()) => Ok(Some(file)),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(error)) => Err(unusable(path)(error)),
    }
}

/// Nothing says that a node will never start again, and a machine that runs tests sees thousands.
/// Other starts sweep at the same time, so errors mean little.
fn sweep(folder: &Path, keep: usize) {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let mut notes: Vec<_> =
        entries.filter_map(|entry| Some((entry.metadata().ok()?.modified().ok()?, entry.path()))).collect();
    notes.sort_unstable();
    for (_, path) in notes.iter().rev().skip(keep) {
        if let Ok(Some(_unused)) = lock(path, OFlags::empty()) {
            drop(fs::remove_file(path));
        }
    }
}

#[cfg(target_os = "linux")]
fn is_in_memory(dir: &Path) -> io::Result<bool> {
    const TMPFS: rustix::fs::FsWord = 0x0102_1994;
    Ok(rustix::fs::statfs(dir)?.f_type == TMPFS)
}

#[cfg(not(target_os = "linux"))]
fn is_in_memory(_dir: &Path) -> io::Result<bool> {
    Ok(false)
}

fn user() -> u32 {
    rustix::process::geteuid().as_raw()
}

fn about(path: &Path, trouble: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!("{} {trouble}", path.display()))
}

fn unusable(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| about(path, format_args!("cannot be used: {error}"))
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    use super::*;

    #[test]
    fn a_proof_is_dropped_though_twins_keep_making_new_ones() {
        let dir = tempfile::tempdir().unwrap();
        let identity = Identity { cluster: "c".into(), node: "n".into() };
        make_private(&own_folder(dir.path())).unwrap();
        let twin = || {
            for _ in 0..5000 {
                drop_proof(dir.path(), &identity).unwrap();
                File::create(note_path(dir.path(), &identity)).unwrap();
            }
        };
        std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(twin))));
    }

    #[test]
    fn the_oldest_notes_are_swept_away_unless_their_nodes_are_running() {
        let folder = tempfile::tempdir().unwrap();
        let path = |age: u64| folder.path().join(age.to_string());
        for age in 0..5 {
            File::create(path(age))
                .unwrap()
                .set_modified(SystemTime::now() - Duration::from_secs(age))
                .unwrap();
        }
        let _running = lock(&path(3), OFlags::empty()).unwrap();
        sweep(folder.path(), 2);
        assert_eq!(Vec::from_iter((0..5).filter(|&age| path(age).exists())), [0, 1, 3]);
    }
}
