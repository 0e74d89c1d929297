//! Gives a copy of the folder of `dev` or `cluster up` a `--proof-dir` and a `--copy-name` of its own.
//!
//! Its nodes have the names of the original's. With the same notes, each of the two would lack what the other has logged.
//! A folder that was only moved must keep them, or an old copy of it would go unnoticed. Only the user knows which it is.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

pub(super) const FLAG: &str = "--proof-dir";
pub(super) const NAME_FLAG: &str = "--copy-name";
const PREFIX: &str = "unzoned-copy-";

#[derive(clap::Args)]
pub(super) struct Relocation {
    /// The folder has been moved here, or takes the place of one. It is then checked for tasks that it lacks
    #[arg(long, conflicts_with = "copy")]
    moved: bool,
    /// The folder is a copy, and goes on as a world of its own. It is served as it is, however old
    #[arg(long)]
    copy: bool,
}

impl Relocation {
    /// For a `dir` whose first node last had its `data` elsewhere.
    pub fn is_copy(&self, dir: &Path, data: &Path) -> anyhow::Result<bool> {
        anyhow::ensure!(
            self.moved || self.copy,
            "the world in {} was last started in {}, so nothing was started. Pass --moved if it has been moved here, or is \
             to take the place of that world. Pass --copy if it is to be a world of its own",
            dir.display(),
            data.parent().unwrap_or(data).display()
        );
        Ok(self.copy)
    }
}

/// Removes the flag from these words, and returns its value.
pub(super) fn take(words: &mut Vec<String>) -> Option<PathBuf> {
    take_flag(words, FLAG).map(PathBuf::from)
}

/// Puts the copy's name among these node flags: a new one, or else the one in the `last` command, unless they have one.
pub(super) fn name_copy(flags: &mut Vec<String>, is_new: bool, last: &[String]) {
    let last = if is_new { Some(new_name()) } else { take_flag(&mut last.to_vec(), NAME_FLAG) };
    if let Some(name) = take_flag(flags, NAME_FLAG).filter(|_| !is_new).or(last) {
        flags.extend([NAME_FLAG.into(), name]);
    }
}

pub(super) fn take_flag(words: &mut Vec<String>, flag: &str) -> Option<String> {
    let at = words.iter().position(|word| word.split('=').next() == Some(flag))?;
    match words.remove(at).split_once('=') {
        Some((_, value)) => Some(value.into()),
        None => (at < words.len()).then(|| words.remove(at)),
    }
}

fn given(words: &[String]) -> Option<PathBuf> {
    take(&mut words.to_vec())
}

/// Not even an earlier copy at the same path has had it.
pub(super) fn new_name() -> String {
    format!("{PREFIX}{:016x}", rand::random::<u64>())
}

/// That of the place which these words give, if it is a copy's.
pub(super) fn name_in(words: &[String]) -> Option<String> {
    Some(given(words).filter(|place| is_of_copy(place))?.file_name()?.to_string_lossy().into())
}

/// Takes the flag out of a copy's node flags, and returns the place for it: inside the one that it would have had.
pub(super) fn take_for_copy(flags: &mut Vec<String>, name: &str) -> anyhow::Result<PathBuf> {
    let mut place = take(flags).map_or_else(|| super::parse_node_flags(flags).map(|it| it.proof_dir), Ok)?;
    if is_of_copy(&place) {
        place.pop();
    }
    Ok(place.join(name))
}

fn is_of_copy(place: &Path) -> bool {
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
        let copy =
            |of: &Path| take_for_copy(&mut vec![format!("{FLAG}={}", of.display())], &new_name()).unwrap();
        let first = copy(Path::new("/p"));
        let second = copy(&first);
        assert!(first != second && second.parent() == Some(Path::new("/p")));
    }
}
