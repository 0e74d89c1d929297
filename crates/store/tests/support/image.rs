//! A copy of a folder in memory, to compare, damage and put back.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::path::{Path, PathBuf};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Image(pub BTreeMap<PathBuf, Vec<u8>>);

impl Image {
    pub fn of(root: &Path) -> Image {
        let (mut files, mut folders) = (BTreeMap::new(), vec![root.to_owned()]);
        while let Some(folder) = folders.pop() {
            for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
                if path.is_dir() {
                    folders.push(path);
                    continue;
                }
                let is_journal = path.extension().is_some_and(|ending| ending == "jnl");
                let bytes = match File::open(&path) {
                    Ok(_) if is_journal => without_padding(&path),
                    Ok(mut file) => {
                        let mut bytes = Vec::new();
                        file.read_to_end(&mut bytes).map(|_| bytes).unwrap()
                    }
                    // A store that is running has swept it away.
                    Err(error) if error.kind() == ErrorKind::NotFound => continue,
                    Err(error) => panic!("{}: {error}", path.display()),
                };
                files.insert(path.strip_prefix(root).unwrap().to_owned(), bytes);
            }
        }
        Image(files)
    }

    pub fn file(&mut self, path: &str) -> &mut Vec<u8> {
        self.0.get_mut(Path::new(path)).unwrap_or_else(|| panic!("there is no file {path}"))
    }

    /// Replaces a file or a folder by the one in `other`.
    pub fn take_from(&mut self, other: &Image, part: impl AsRef<Path>) {
        self.0.retain(|path, _| !path.starts_with(&part));
        self.0.extend(
            other.0.iter().filter(|(path, _)| path.starts_with(&part)).map(|(p, b)| (p.clone(), b.clone())),
        );
    }

    pub fn restore(&self) -> tempfile::TempDir {
        let root = tempfile::tempdir().unwrap();
        self.write_to(root.path());
        root
    }

    pub fn write_to(&self, root: &Path) {
        for (path, bytes) in &self.0 {
            let path = root.join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
        }
    }
}

/// A journal of format 6 is padded with zeros to 64 MiB, and damage to the padding would prove nothing.
fn without_padding(journal: &Path) -> Vec<u8> {
    let (file, mut bytes) = (File::open(journal).unwrap(), Vec::new());
    while (&file).take(1 << 16).read_to_end(&mut bytes).unwrap() > 0 && !bytes.ends_with(&[0; 4096]) {}
    bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1));
    bytes
}
