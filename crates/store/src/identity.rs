//! Whose folder this is. Nothing in a folder is changed until its identity has been checked.
//!
//! The file is text, for people to read, and is kept twice: damaged data can be fetched again, but only
//! once we know that the folder is ours to empty.

use std::fs;
use std::io;
use std::path::Path;

use xxhash_rust::xxh3::xxh3_64;

use crate::OpenError;
use crate::error::is_disks_error;
use crate::record::{UNFINISHED, if_present, replace_file};

const FORMAT: u32 = unzoned_wire::FORMAT as u32;
const OLDEST_FORMAT: u32 = unzoned_wire::OLDEST_FORMAT as u32;
const FILES: [&str; 2] = ["identity", "identity.copy"];

/// Whose folder this is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    pub cluster: String,
    pub node: String,
}

impl Identity {
    /// Whose folder `dir` is, without locking or changing it. `None` if it is missing or empty.
    pub fn read(dir: &Path) -> Result<Option<Identity>, OpenError> {
        let (mut damaged, mut unreadable) = (false, None);
        for file in FILES {
            let text = match if_present(fs::read(dir.join(file))) {
                Err(error) if is_disks_error(&error) => {
                    unreadable = Some(io::Error::other(format!("{file} cannot be read: {error}")));
                    continue;
                }
                other => other.map_err(|error| OpenError::io(dir, error))?,
            };
            match text.as_deref().map(parse) {
                Some(Some(Parsed::Known(identity))) => return Ok(Some(identity)),
                Some(Some(Parsed::OtherFormat(found))) => {
                    return Err(OpenError::OtherFormat { dir: dir.into(), found, supported: FORMAT });
                }
                Some(None) => damaged = true,
                None => {}
            }
        }
        if let Some(error) = unreadable {
            return Err(OpenError::io(dir, error));
        }
        if damaged {
            return Err(OpenError::Unidentified(dir.into()));
        }
        match stranger(dir).map_err(|error| OpenError::io(dir, error))? {
            Some(example) => Err(OpenError::NotOurs { dir: dir.into(), example }),
            None => Ok(None),
        }
    }

    /// That a folder is ours, or empty.
    pub(crate) fn check(&self, dir: &Path) -> Result<(), OpenError> {
        match Identity::read(dir)? {
            Some(Identity { cluster: found, .. }) if found != self.cluster => {
                Err(OpenError::OtherCluster { dir: dir.into(), found, wanted: self.cluster.clone() })
            }
            Some(Identity { node: found, .. }) if found != self.node => {
                Err(OpenError::OtherNode { dir: dir.into(), found, wanted: self.node.clone() })
            }
            _ => Ok(()),
        }
    }

    /// The caller holds the folder's lock, and has checked it.
    pub(crate) fn write(&self, dir: &Path) -> io::Result<()> {
        let text = self.text(FORMAT);
        if parse(text.as_bytes()) != Some(Parsed::Known(self.clone())) {
            return Err(io::Error::other("the names of the cluster and the node must be one line each"));
        }
        for file in FILES {
            let found = match if_present(fs::read(dir.join(file))) {
                Err(error) if is_disks_error(&error) => None,
                other => other?,
            };
            if found.as_deref() != Some(text.as_bytes()) {
                replace_file(dir, file, text.as_bytes())?;
            }
        }
        Ok(())
    }

    /// Whether `dir` is ours, and in this build's newest format.
    pub fn has_converted(&self, dir: &Path) -> bool {
        fs::read(dir.join(FILES[0])).is_ok_and(|text| text == self.text(FORMAT).as_bytes())
    }

    fn text(&self, format: u32) -> String {
        let body = format!("unzoned format {format}\ncluster {}\nnode {}\n", self.cluster, self.node);
        format!("{body}checksum {:016x}\n", xxh3_64(body.as_bytes()))
    }
}

#[derive(Debug, PartialEq)]
pub(crate) enum Parsed {
    Known(Identity),
    OtherFormat(u32),
}

pub(crate) fn parse(text: &[u8]) -> Option<Parsed> {
    let (body, checksum) = str::from_utf8(text).ok()?.rsplit_once("checksum ")?;
    if checksum != format!("{:016x}\n", xxh3_64(body.as_bytes())) {
        return None;
    }
    let mut lines = body.lines();
    let mut field = |name| lines.next()?.strip_prefix(name);
    match field("unzoned format ")?.parse().ok()? {
        OLDEST_FORMAT..=FORMAT => {
            Some(Parsed::Known(Identity { cluster: field("cluster ")?.into(), node: field("node ")?.into() }))
        }
        other => Some(Parsed::OtherFormat(other)),
    }
}

/// Something that a folder with no identity should not hold.
fn stranger(dir: &Path) -> io::Result<Option<String>> {
    for entry in if_present(fs::read_dir(dir))?.into_iter().flatten() {
        let name = entry?.file_name().to_string_lossy().into_owned();
        // The root of a new file system, or a first start that was cut short.
        if name != "lost+found" && name.strip_suffix(UNFINISHED) != Some(FILES[0]) {
            return Ok(Some(name));
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    #[test]
    fn a_folder_in_an_earlier_or_a_later_format_is_refused_and_left_alone() {
        for format in [OLDEST_FORMAT - 1, FORMAT + 1] {
            let dir = tempfile::tempdir().unwrap();
            let identity = Identity { cluster: "c".into(), node: "n".into() };
            fs::write(dir.path().join(FILES[0]), identity.text(format)).unwrap();
            assert!(matches!(identity.check(dir.path()), Err(OpenError::OtherFormat { .. })));
            assert_eq!(fs::read_to_string(dir.path().join(FILES[0])).unwrap(), identity.text(format));
            assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);
        }
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_file_that_the_disk_cannot_read_is_written_again_only_if_the_other_is_sound() {
        let identity = Identity { cluster: "c".into(), node: "n".into() };
        for unreadable in [&FILES[..1], &FILES[1..], &FILES] {
            let dir = tempfile::tempdir().unwrap();
            identity.write(dir.path()).unwrap();
            for path in unreadable.iter().map(|file| dir.path().join(file)) {
                // To read the first page of a process's memory gives EIO.
                fs::remove_file(&path)
                    .and_then(|()| std::os::unix::fs::symlink("/proc/self/mem", path))
                    .unwrap();
            }
            let is_claimed = identity.check(dir.path()).is_ok() && identity.write(dir.path()).is_ok();
            let is_mended = fs::read(dir.path().join(unreadable[0])).is_ok();
            assert_eq!([is_claimed, is_mended], [unreadable.len() == 1; 2]);
        }
    }

    proptest! {
        #[test]
        fn an_identity_reads_back_unless_a_byte_has_changed(
            cluster in "\\PC*", node in "\\PC*", at: Index, flip in 1..=255u8,
        ) {
            let identity = Identity { cluster, node };
            let mut text = identity.text(FORMAT).into_bytes();
            prop_assert_eq!(parse(&text), Some(Parsed::Known(identity)));
            *at.get_mut(&mut text) ^= flip;
            prop_assert_eq!(parse(&text), None);
        }

        #[test]
        fn no_bytes_make_parsing_panic(noise: Vec<u8>, body in "(unzoned format [0-9]{0,12}\n)?(?s).*") {
            parse(&noise);
            parse(format!("{body}checksum {:016x}\n", xxh3_64(body.as_bytes())).as_bytes());
        }
    }
}
