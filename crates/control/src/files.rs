//! Small JSON files that are replaced whole, so that a crash leaves the old one or the new one.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::ControlError;

/// Odd while a file is being written.
static STEPS: AtomicU64 = AtomicU64::new(0);

/// `None` if there is no such file.
pub(crate) fn read<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, ControlError> {
    let parsed = read_bytes(path)?.map(|bytes| serde_json::from_slice(&bytes));
    parsed.transpose().map_err(|cause| ControlError::Damaged { path: path.into(), cause })
}

pub(crate) fn read_bytes(path: &Path) -> Result<Option<Vec<u8>>, ControlError> {
    match fs::read(path) {
        Ok(bytes) => Ok(Some(bytes)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(cause) => Err(ControlError::File { path: path.into(), cause }),
    }
}

pub(crate) fn write(path: &Path, value: &impl Serialize) -> Result<(), ControlError> {
    write_each(
        &[path.into()],
        &serde_json::to_vec_pretty(value)
            .map_err(|cause| ControlError::File { path: path.into(), cause: cause.into() })?,
    )
}

/// A number that changes with each file that this process writes, such as the map. `None` while it writes none.
pub fn write_progress() -> Option<u64> {
    Some(STEPS.load(Relaxed)).filter(|steps| steps % 2 == 1)
}

/// In order, and with no other write between them.
pub(crate) fn write_each(paths: &[PathBuf], bytes: &[u8]) -> Result<(), ControlError> {
    // A write goes on after its caller has given up, and the next one would use the same draft.
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock();
    let replace = |path: &Path| -> io::Result<()> {
        let folder = std::path::absolute(path)?.with_file_name("");
        fs::create_dir_all(&folder)?;
        let draft = path.with_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        File::open(folder)?.sync_all()
    };
    paths.iter().try_for_each(|path| {
        STEPS.fetch_add(1, Relaxed);
        let replaced = replace(path);
        STEPS.fetch_add(1, Relaxed);
        replaced.map_err(|cause| ControlError::File { path: path.into(), cause })
    })
}
