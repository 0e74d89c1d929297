//! A node's data folder: our own records, and the files of the two engines beneath them.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::{LazyLock, mpsc};

use bytes::Bytes;
use unzoned::Key;
use unzoned_cell::CellId;
use unzoned_cell::disk::{Append, CheckpointJob, DiskReply, DiskRequest, Entry};
use unzoned_store::{Identity, Options, Store};

use crate::{parts, scratch};

const CELL: CellId = CellId(0);
const ROUNDS: u64 = 4;

pub fn records(input: &[u8]) -> bool {
    unzoned_store::fuzzing::records(input)
}

/// Damages a real folder, and opens it. The store may refuse, or come back empty or older, but all that it
/// does return must be what was written.
///
/// A part is a file's number, a place in two bytes, and bits to flip from there on. With none, the file ends there.
pub fn folder(input: &[u8]) -> bool {
    let (dir, Folder { folders, files }) = (scratch(), &*FOLDER);
    let mut files = files.clone();
    for part in parts(input).take(8) {
        let [number, high, low, flips @ ..] = part else { continue };
        let number = usize::from(*number) % files.len();
        let (_, bytes, length) = &mut files[number];
        let at = usize::from(u16::from_be_bytes([*high, *low])) % (bytes.len() + 1);
        bytes[at..].iter_mut().zip(flips).for_each(|(byte, flip)| *byte ^= flip);
        if flips.is_empty() {
            *length = at as u64;
        }
    }
    folders.iter().for_each(|path| fs::create_dir_all(dir.path().join(path)).unwrap());
    for (path, bytes, length) in files {
        let mut file = File::create(dir.path().join(path)).unwrap();
        file.write_all(&bytes).and_then(|()| file.set_len(length)).unwrap();
    }
    read_back(dir.path()).is_some_and(|objects| objects > 0)
}

/// For each file in which `bytes` occur, the start of a part that damages what follows them.
pub fn places_after(bytes: &[u8]) -> impl Iterator<Item = [u8; 3]> {
    (0..).zip(&FOLDER.files).filter_map(move |(number, (_, file, _))| {
        let end = file.windows(bytes.len()).rposition(|it| it == bytes)? + bytes.len();
        Some([number, (end >> 8) as u8, end as u8])
    })
}

/// Returns how many objects there are.
fn read_back(dir: &Path) -> Option<usize> {
    let (replies, replied) = mpsc::channel();
    let faults = replies.clone();
    let store = Store::open(options(dir), move |_| drop(faults.send(None))).ok()?;
    let (disk, recovered) = store.recover(CELL, move |reply| drop(replies.send(Some(reply)))).ok()?;
    recovered.entries.iter().for_each(|entry| assert_eq!(entry.data, contents(entry.index)));
    disk.submit(DiskRequest::Scan { ticket: 1, after: None, max_bytes: 1 << 20 });
    let DiskReply::Scanned { objects, .. } = replied.recv().unwrap()? else { panic!("a scan was asked for") };
    for (key, stored) in &objects {
        assert_eq!((key, &stored.bytes), (&name(stored.stamp), &contents(stored.stamp)));
    }
    let checkpointed = recovered.checkpoint.map_or(0, |checkpoint| checkpoint.index);
    assert!(objects.len() as u64 >= checkpointed, "objects from before the checkpoint are missing");
    Some(objects.len())
}

#[derive(Default)]
struct Folder {
    folders: Vec<PathBuf>,
    /// Each without the zeros at its end, and with its length.
    files: Vec<(PathBuf, Vec<u8>, u64)>,
}

static FOLDER: LazyLock<Folder> = LazyLock::new(|| {
    let dir = scratch();
    for index in 1..=ROUNDS {
        let (replies, replied) = mpsc::channel();
        let store = Store::open(options(dir.path()), |fault| panic!("{fault}")).unwrap();
        let (disk, _) = store.recover(CELL, move |reply| drop(replies.send(reply))).unwrap();
        let entries = vec![Entry { index, term: 1, data: contents(index), ..Entry::default() }];
        disk.submit(DiskRequest::Append(Append {
            entries,
            state: Some(contents(index)),
            ..Append::default()
        }));
        replied.recv().unwrap();
        let objects = vec![(name(index), Some(contents(index)))];
        disk.submit(DiskRequest::Checkpoint(CheckpointJob::for_tests(index, 1, objects)));
        replied.recv().unwrap();
    }
    let mut folder = Folder::default();
    folder.take(dir.path(), Path::new(""));
    // Files of objects have random names.
    folder
        .files
        .sort_by_key(|(path, _, length)| (path.extension().map(ToOwned::to_owned), *length, path.clone()));
    folder
});

impl Folder {
    fn take(&mut self, root: &Path, within: &Path) {
        for entry in fs::read_dir(root.join(within)).unwrap() {
            let path = within.join(entry.unwrap().file_name());
            if root.join(&path).is_dir() {
                self.take(root, &path);
                self.folders.push(path);
            } else {
                let bytes = fs::read(root.join(&path)).unwrap();
                let end = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
                self.files.push((path, bytes[..end].to_vec(), bytes.len() as u64));
            }
        }
    }
}

fn options(dir: &Path) -> Options {
    Options { log_bytes: 1 << 20, ..Options::new(dir, Identity { cluster: "c".into(), node: "n".into() }) }
}

fn name(index: u64) -> Key {
    Key::new("object", &index.to_string())
}

fn contents(index: u64) -> Bytes {
    format!("the bytes of number {index}").into()
}
