//! A folder of files that have no names on the disk, so that they go with the process, however it ends.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::rc::Rc;

use bytes::Bytes;
use unzoned_backup::{Folder, NewFile};

#[derive(Default)]
pub(super) struct Scratch(RefCell<BTreeMap<String, Rc<File>>>);

pub(super) struct Appender(Rc<File>);

impl Scratch {
    fn file(&self, name: &str) -> io::Result<Rc<File>> {
        Ok(self.0.borrow().get(name).ok_or(ErrorKind::NotFound)?.clone())
    }
}

impl Folder for Scratch {
    type NewFile = Appender;

    async fn create(&self, name: &str) -> io::Result<Appender> {
        let file = Rc::new(tempfile::tempfile()?);
        self.0.borrow_mut().insert(name.into(), file.clone());
        Ok(Appender(file))
    }

    async fn list(&self, limit: usize) -> io::Result<Vec<String>> {
        Ok(self.0.borrow().keys().take(limit).cloned().collect())
    }

    async fn size(&self, name: &str) -> io::Result<u64> {
        Ok(self.file(name)?.metadata()?.len())
    }

    async fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.file(name)?.read_exact_at(&mut bytes, range.start).map(|()| bytes.into())
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        self.0.borrow_mut().remove(name);
        Ok(())
    }

    async fn publish(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.create(name).await?.append(bytes).await
    }
}

impl NewFile for Appender {
    async fn append(&mut self, bytes: Bytes) -> io::Result<()> {
        (&*self.0).write_all(&bytes)
    }

    async fn finish(self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[tokio::test]
    async fn a_file_can_be_read_though_it_has_no_name_on_the_disk() {
        let scratch = Scratch::default();
        scratch.publish("0.objects", "ann".into()).await.unwrap();
        assert_eq!(scratch.read_up_to("0.objects", 9).await.unwrap(), "ann");
        assert_eq!(scratch.file("0.objects").unwrap().metadata().unwrap().nlink(), 0);
    }
}
