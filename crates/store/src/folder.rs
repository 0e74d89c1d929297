//! The data folder: its lock, the marks that one run leaves for the next, and setting damaged data aside.

use std::fs::{self, DirBuilder, File, Permissions, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use crate::record::{if_present, sync_dir};
use crate::{Identity, OpenError};

/// Where a store puts data that has failed its checks.
pub const DAMAGED: &str = "damaged";

/// A note to the next start. It is a file's name and no more, so it fits on a disk that is full.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Mark {
    /// `data/` is being made, and nothing in it has been acknowledged.
    Creating,
    /// `data/` must be set aside.
    Damaged,
    /// All of `data/` must be read before it is trusted.
    Suspect,
}

/// A folder that is ours, and locked until this is dropped.
pub(crate) struct Folder {
    root: PathBuf,
    identity: Identity,
    _lock: File,
}

impl Folder {
    pub(crate) fn claim(dir: &Path, identity: &Identity) -> Result<Folder, OpenError> {
        let failed = |error| OpenError::io(dir, error);
        let root = std::path::absolute(dir).map_err(failed)?;
        create_folder(&root).map_err(failed)?;
        // Locking the folder itself leaves no trace in one that turns out to be somebody else's.
        let lock = File::open(&root).map_err(failed)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => OpenError::InUse(root.clone()),
            TryLockError::Error(error) => failed(error),
        })?;
        identity.check(&root)?;
        make_private(&root).map_err(failed)?;
        Ok(Folder { root, identity: identity.clone(), _lock: lock })
    }

    /// Says whose it is, and that it has this build's format. No earlier build opens it afterwards.
    pub(crate) fn stamp(&self) -> io::Result<()> {
        self.identity.write(&self.root)
    }

    pub(crate) fn has_data(&self) -> io::Result<bool> {
        Ok(self.data().try_exists()? && !self.has(Mark::Creating)?)
    }

    pub(crate) fn root(&self) -> &Path {
        &self.root
    }

    pub(crate) fn data(&self) -> PathBuf {
        self.root.join("data")
    }

    pub(crate) fn has(&self, mark: Mark) -> io::Result<bool> {
        self.path(mark).try_exists()
    }

    pub(crate) fn mark(&self, mark: Mark) -> io::Result<()> {
        File::create(self.path(mark))?;
        self.sync_parent(mark)
    }

    pub(crate) fn unmark(&self, mark: Mark) -> io::Result<()> {
        if_present(fs::remove_file(self.path(mark)))?.map_or(Ok(()), |()| self.sync_parent(mark))
    }

    /// Leaves an empty `data/`, marked as [`Mark::Creating`].
    pub(crate) fn start_afresh(&self) -> io::Result<()> {
        self.mark(Mark::Creating)?;
        if_present(fs::remove_dir_all(self.data()))?;
        create_folder(&self.data())
    }

    /// Moves `data/` out of the way, and says where to.
    pub(crate) fn set_aside(&self) -> io::Result<PathBuf> {
        let aside = self.root.join(DAMAGED);
        crate::aside::set_aside(&self.data(), &aside).map(|()| aside)
    }

    fn path(&self, mark: Mark) -> PathBuf {
        match mark {
            Mark::Creating => self.root.join("creating"),
            // These two are inside `data/`, so that they leave with it.
            Mark::Damaged => self.data().join("found-damaged"),
            Mark::Suspect => self.data().join("suspect"),
        }
    }

    fn sync_parent(&self, mark: Mark) -> io::Result<()> {
        sync_dir(self.path(mark).parent().expect("a mark is in a folder"))
    }
}

/// Creates a folder that only its owner can enter, if there is none, and sees to it that it outlasts a power cut.
pub fn create_folder(dir: &Path) -> io::Result<()> {
    let dir = std::path::absolute(dir)?;
    let missing = dir.ancestors().take_while(|folder| !folder.is_dir()).count();
    dir.parent().map_or(Ok(()), fs::create_dir_all)?;
    DirBuilder::new().recursive(true).mode(0o700).create(&dir)?;
    for (height, parent) in dir.ancestors().skip(1).enumerate() {
        // Whoever made the others a moment ago may not have synced them. They may be closed to us, or read-only.
        match sync_dir(parent) {
            Err(error) if height < missing => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

/// Shuts other users out of a folder, unless it is another's, as a volume's root may be, or everybody's, as `/tmp` is.
pub fn make_private(dir: &Path) -> io::Result<()> {
    const OTHERS: u32 = 0o077;
    const STICKY: u32 = 0o1000;
    let found = fs::metadata(dir)?;
    let is_ours = found.uid() == rustix::process::geteuid().as_raw() && found.mode() & STICKY == 0;
    if is_ours && found.mode() & OTHERS != 0 {
        fs::set_permissions(dir, Permissions::from_mode(found.mode() & !OTHERS))?;
    }
    Ok(())
}
