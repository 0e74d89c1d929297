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

/// A backup's files. Use it within a Tokio runtime, on a thread that may block.
pub enum Storage {
    Disk(PathBuf),
    Bucket(Arc<dyn ObjectStore>),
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
            Place::Bucket(bucket) => bucket::open(bucket).map(Storage::Bucket),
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
            Storage::Bucket(store) => Ok(Writer::Bucket(Upload::new(store.clone(), name))),
        }
    }

    async fn write(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        match self {
            Storage::Disk(folder) => disk::write(folder, name, &bytes),
            Storage::Bucket(store) => Ok(store.put(&name.into(), bytes.into()).await.map(drop)?),
        }
    }

    async fn list(&self, limit: usize) -> io::Result<Vec<String>> {
        match self {
            Storage::Disk(folder) => std::fs::read_dir(folder)?
                .take(limit)
                .map(|it| Ok(it?.file_name().to_string_lossy().into()))
                .collect(),
            Storage::Bucket(store) => {
                Ok(store.list(None).take(limit).map_ok(|it| String::from(it.location)).try_collect().await?)
            }
        }
    }

    async fn size(&self, name: &str) -> io::Result<u64> {
        match self {
            // Opening it makes a network file system look afresh, and shows that this user may read it.
            Storage::Disk(folder) => Ok(std::fs::File::open(folder.join(name))?.metadata()?.len()),
            Storage::Bucket(store) => Ok(store.head(&name.into()).await?.size),
        }
    }

    async fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        match self {
            Storage::Disk(folder) => disk::read(&folder.join(name), range),
            Storage::Bucket(store) => Ok(store.get_range(&name.into(), range).await?),
        }
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        let removed = match self {
            Storage::Disk(folder) => std::fs::remove_file(folder.join(name)),
            Storage::Bucket(store) => store.delete(&name.into()).await.map_err(io::Error::from),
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
            std::thread::spawn(move || storage.write("backup.json", vec![7; BYTES].into()).now_or_never());
        while !writer.is_finished() {
            let size = folder.path().join("backup.json").metadata().map_or(BYTES as u64, |it| it.len());
            assert_eq!(size, BYTES as u64);
        }
        writer.join().unwrap().unwrap().unwrap();
        assert_eq!(folder.path().read_dir().unwrap().count(), 1);
    }
}
