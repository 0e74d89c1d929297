//! A backup's files in a folder of this machine. All of it blocks.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use bytes::Bytes;

/// Left to itself, the system writes gigabytes at once, and a node that shares the disk waits behind them.
const SYNC_EVERY_BYTES: usize = 2 << 20;

pub struct Appender {
    folder: PathBuf,
    file: File,
    unsynced_bytes: usize,
}

impl Appender {
    pub fn create(folder: &Path, name: &str) -> io::Result<Appender> {
        // The folder may be one that the operator made, and that others can read.
        let file = File::options().write(true).create_new(true).mode(0o600).open(folder.join(name))?;
        Ok(Appender { folder: folder.into(), file, unsynced_bytes: 0 })
    }

    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all(bytes)?;
        self.unsynced_bytes += bytes.len();
        if self.unsynced_bytes >= SYNC_EVERY_BYTES {
            self.unsynced_bytes = 0;
            self.file.sync_data()?;
        }
        Ok(())
    }

    pub fn finish(self) -> io::Result<()> {
        self.file.sync_all()?;
        File::open(self.folder)?.sync_all()
    }
}

/// The file gets its name only once all of it is durable. An empty one needs no room, so a full disk takes it.
pub fn publish(folder: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    let (path, draft) = (folder.join(name), format!("{name}.draft"));
    let named = if bytes.is_empty() {
        Appender::create(folder, name).map(drop)
    } else {
        let mut file = Appender::create(folder, &draft)?;
        let written = file.append(bytes).and_then(|()| file.finish());
        let named = written.and_then(|()| link(&folder.join(&draft), &path));
        _ = fs::remove_file(folder.join(draft));
        named
    };
    match named {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists || fs::read(path)? != bytes => Err(error),
        _ => File::open(folder)?.sync_all(),
    }
}

/// Unlike a renaming, it replaces nothing.
fn link(draft: &Path, path: &Path) -> io::Result<()> {
    match fs::hard_link(draft, path) {
        // Some file systems have no links.
        Err(_) if !path.try_exists()? => fs::rename(draft, path),
        linked => linked,
    }
}

pub fn read(path: &Path, range: Range<u64>) -> io::Result<Bytes> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    File::open(path)?.read_exact_at(&mut bytes, range.start).map(|()| bytes.into())
}
