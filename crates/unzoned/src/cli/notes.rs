//! Gives a copy of the folder of `dev` or `cluster up` a `--proof-dir` of its own.
//!
//! Its nodes have the names of the original's. With the same notes, each of the two would lack what the other has logged.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

pub(super) const FLAG: &str = "--proof-dir";
const PREFIX: &str = "unzoned-copy-";

/// Removes the flag from these words, and returns its value.
pub(super) fn take(words: &mut Vec<String>) -> Option<PathBuf> {
    let at = words.iter().position(|word| word.split('=').next() == Some(FLAG))?;
    match words.remove(at).split_once('=') {
        Some((_, value)) => Some(value.into()),
        None => (at < words.len()).then(|| words.remove(at).into()),
    }
}

pub(super) fn given(words: &[String]) -> Option<PathBuf> {
    take(&mut words.to_vec())
}

/// A new place, on the same tmpfs as that of the `original`. Not even an earlier copy at the same path has used it.
pub(super) fn for_copy(original: Option<PathBuf>) -> anyhow::Result<PathBuf> {
    let mut place = original.map_or_else(|| super::parse_node_flags(&[]).map(|it| it.proof_dir), Ok)?;
    if is_of_copy(&place) {
        place.pop();
    }
    Ok(place.join(format!("{PREFIX}{:016x}", rand::random::<u64>())))
}

pub(super) fn is_of_copy(place: &Path) -> bool {
    place.file_name().is_some_and(|name| name.to_string_lossy().starts_with(PREFIX))
}

/// Makes a copy's place, which each reboot removes. If that fails, the node says that it keeps no proof.
pub(super) fn prepare(command: &[String]) {
    if let Some(place) = given(command).filter(|place| is_of_copy(place)) {
        drop(DirBuilder::new().mode(0o700).create(place));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_flag_is_taken_out_in_either_spelling() {
        for line in ["a --proof-dir /p b", "a --proof-dir=/p b"] {
            let mut words = Vec::from_iter(line.split(' ').map(String::from));
            assert_eq!((take(&mut words), words.join(" ")), (Some("/p".into()), "a b".into()));
        }
    }

    #[test]
    fn a_copy_of_a_copy_gets_another_place_beside_it() {
        let first = for_copy(Some("/p".into())).unwrap();
        let second = for_copy(Some(first.clone())).unwrap();
        assert!(first != second && second.parent() == Some(Path::new("/p")));
    }
}
