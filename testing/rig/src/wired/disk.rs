//! What can be done to a node's data folder: copying it, replacing it, and damaging a file in it.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::Rng;
use rand::seq::IndexedRandom;
use walkdir::WalkDir;

pub fn erase(dir: &Path) -> io::Result<()> {
    unless_gone(fs::remove_dir_all(dir))
}

/// Where an old copy of a node's folder is kept.
pub fn copy_of(data: &Path) -> PathBuf {
    data.with_extension("old")
}

/// One file after another, as `cp -r` does. If the node is running, the copy is of no one moment.
pub fn copy(from: &Path, to: &Path) -> io::Result<()> {
    erase(to)?;
    for entry in WalkDir::new(from).into_iter().flatten() {
        let twin = to.join(entry.path().strip_prefix(from).expect("it was found there"));
        if entry.file_type().is_dir() {
            fs::create_dir(twin)?;
        } else {
            unless_gone(fs::copy(entry.path(), twin).map(drop))?;
        }
    }
    Ok(())
}

/// Flips bits in one file, and says what it did.
pub fn flip(dir: &Path, rng: &mut impl Rng) -> io::Result<String> {
    let (path, used) = victim(dir, rng)?;
    let file = File::options().read(true).write(true).open(&path)?;
    let places: Vec<u64> = (0..rng.random_range(1..=4)).map(|_| rng.random_range(0..used)).collect();
    for &at in &places {
        let mut byte = [0];
        file.read_exact_at(&mut byte, at)?;
        file.write_all_at(&[byte[0] ^ rng.random_range(1..=255)], at)?;
    }
    Ok(format!("bytes {places:?} of {}", path.display()))
}

/// Cuts one file short, and says what it did.
pub fn truncate(dir: &Path, rng: &mut impl Rng) -> io::Result<String> {
    let (path, used) = victim(dir, rng)?;
    let most = if rng.random() { used } else { used.min(4096) };
    let lost = rng.random_range(1..=most);
    File::options().write(true).open(&path)?.set_len(used - lost)?;
    Ok(format!("the last {lost} of {used} bytes of {}", path.display()))
}

/// A file, and its length without the zeros that were set aside for later. Small files get their turn too.
fn victim(dir: &Path, rng: &mut impl Rng) -> io::Result<(PathBuf, u64)> {
    let in_use =
        WalkDir::new(dir).sort_by_file_name().into_iter().filter_entry(|it| it.file_name() != "damaged");
    let mut files = Vec::new();
    for entry in in_use.flatten().filter(|entry| entry.file_type().is_file()) {
        if let Some(last) = fs::read(entry.path())?.iter().rposition(|&byte| byte != 0) {
            files.push((entry.into_path(), last as u64 + 1));
        }
    }
    files.choose_weighted(rng, |(_, used)| (*used as f64).powf(0.25)).cloned().map_err(io::Error::other)
}

fn unless_gone(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
