//! A backup's folder, on a disk or in a bucket.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt};
use object_store::{ObjectStore, ObjectStoreExt};
use unzoned_backup::{Folder, NewFile, Place};

use super::bucket::{self, Upload};
use super::disk::{self, Appender};
use super::versions::Eraser;

/// What file systems and file browsers put in a folder, besides hidden files. The empty name is a bucket's marker for the folder itself.
const DROPPINGS: [&str; 8] = [
    "",
    "lost+found",
    "Thumbs.db",
    "desktop.ini",
    "$RECYCLE.BIN",
    "System Volume Information",
    "@eaDir",
    "#recycle",
];

fn is_dropping(file: &str) -> bool {
    let top = file.split('/').next().unwrap_or(file);
    top.starts_with('.') || DROPPINGS.contains(&top)
}

/// A folder may have many files, and a slow disk. Cuts and leases go on meanwhile.
async fn aside<T: Send + 'static>(work: impl FnOnce() -> io::Result<T> + Send + 'static) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}

/// A backup's files. Use it within a Tokio runtime, on a thread that may block.
pub enum Storage {
    Disk(PathBuf),
    Bucket(Arc<dyn ObjectStore>, Box<Eraser>),
}

pub enum Writer {
    Disk(Appender),
    Bucket(Upload),
}

impl Storage {
    /// It touches nothing yet.
    pub fn open(place: &Place) -> anyhow::Result<Storage> {
        match place {
            Place::Disk(folder) => Ok(Storage::Disk(folder.clone())),
            Place::Bucket(bucket) => {
                bucket::open(bucket).map(|(store, eraser)| Storage::Bucket(store, eraser.into()))
            }
        }
    }

    /// Makes the folder if there is none. Returns whether it is empty.
    pub async fn prepare(&self) -> io::Result<bool> {
        if let Storage::Disk(folder) = self {
            unzoned_store::create_folder(folder)?;
        }
        Ok(self.list(1).await?.is_empty())
    }
}

impl Folder for Storage {
    type NewFile = Writer;

    async fn create(&self, name: &str) -> io::Result<Writer> {
        match self {
            Storage::Disk(folder) => Appender::create(folder, name).map(Writer::Disk),
            Storage::Bucket(store, _) => Ok(Writer::Bucket(Upload::new(store.clone(), name))),
        }
    }

    async fn publish(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        match self {
            Storage::Disk(folder) => disk::publish(folder, name, &bytes),
            Storage::Bucket(store, _) => bucket::publish(store, name, bytes).await,
        }
    }

    async fn list(&self, limit: usize) -> io::Result<Vec<String>> {
        let counts = |file: &io::Result<String>| !file.as_ref().is_ok_and(|it| is_dropping(it));
        match self {
            Storage::Disk(folder) => {
                let files = std::fs::read_dir(folder)?.map(|it| Ok(it?.file_name().to_string_lossy().into()));
                aside(move || files.filter(counts).take(limit).collect()).await
            }
            Storage::Bucket(store, _) => {
                let files = store.list(None).map(|it| Ok(it?.location.into()));
                files.filter(|it| std::future::ready(counts(it))).take(limit).try_collect().await
            }
        }
    }

    async fn size(&self, name: &str) -> io::Result<u64> {
        match self {
            // Opening it makes a network file system look afresh, and shows that this user may read it.
            Storage::Disk(folder) => Ok(std::fs::File::open(folder.join(name))?.metadata()?.len()),
            Storage::Bucket(store, _) => Ok(store.head(&name.into()).await?.size),
        }
    }

    async fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        match self {
            Storage::Disk(folder) => disk::read(&folder.join(name), range),
            Storage::Bucket(store, _) => Ok(store.get_range(&name.into(), range).await?),
        }
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        let removed = match self {
            Storage::Disk(folder) => {
                let path = folder.join(name);
                aside(move || std::fs::remove_file(path)).await
            }
            Storage::Bucket(_, eraser) => eraser.erase(name).await,
        };
        removed.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
    }
}

impl NewFile for Writer {
    async fn append(&mut self, bytes: Bytes) -> io::Result<()> {
        match self {
            Writer::Disk(file) => file.append(&bytes),
            Writer::Bucket(upload) => upload.append(bytes).await,
        }
    }

    async fn finish(self) -> io::Result<()> {
        match self {
            Writer::Disk(file) => file.finish(),
            Writer::Bucket(upload) => upload.finish().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_file_that_is_written_in_one_go_is_never_there_in_part() {
        const BYTES: usize = 32 << 20;
        let folder = tempfile::tempdir().unwrap();
        let storage = Storage::Disk(folder.path().into());
        let writer =
            std::thread::spawn(move || storage.publish("backup.json", vec![7; BYTES].into()).now_or_never());
        while !writer.is_finished() {
            let size = folder.path().join("backup.json").metadata().map_or(BYTES as u64, |it| it.len());
            assert_eq!(size, BYTES as u64);
        }
        writer.join().unwrap().unwrap().unwrap();
        assert_eq!(folder.path().read_dir().unwrap().count(), 1);
    }

    #[tokio::test]
    async fn a_file_that_is_published_is_never_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let storage = Storage::Disk(folder.path().into());
        for (text, refusal) in [("ours", None), ("theirs", Some(ErrorKind::AlreadyExists)), ("ours", None)] {
            assert_eq!(storage.publish("backup.json", text.into()).await.err().map(|it| it.kind()), refusal);
            assert_eq!(storage.read_up_to("backup.json", 9).await.unwrap(), "ours");
        }
    }

    #[tokio::test]
    async fn a_folder_is_empty_whatever_a_file_system_or_a_file_browser_has_put_there() {
        let folder = tempfile::tempdir().unwrap();
        let (storage, path) = (Storage::Disk(folder.path().into()), folder.path());
        std::fs::create_dir(path.join("lost+found")).and(std::fs::write(path.join(".DS_Store"), "")).unwrap();
        assert!(storage.prepare().await.unwrap());
        std::fs::write(path.join("notes"), "").unwrap();
        assert!(!storage.prepare().await.unwrap());
    }

    /// The one thread for blocking work is taken, so a deletion cannot have ended unless it has held up its caller.
    #[test]
    fn deleting_from_a_disk_lets_other_work_go_on() {
        let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).build().unwrap();
        let (folder, (_takes_it, freed)) = (tempfile::tempdir().unwrap(), std::sync::mpsc::channel::<()>());
        let (storage, _within) = (Storage::Disk(folder.path().into()), runtime.enter());
        runtime.spawn_blocking(move || freed.recv());
        assert!(storage.remove("0.objects").now_or_never().is_none());
        assert!(storage.list(1).now_or_never().is_none());
    }
}
