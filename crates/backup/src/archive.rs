//! A finished backup: parts that hold keys and values, and a manifest that lists them.
//!
//! It says nothing of cells, logs or loans, so it fits a world of any shape, and outlives changes to those.
//! The manifest is written last. A folder without one is not a backup.

use std::io::{ErrorKind, Read};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use unzoned_api::Key;
use xxhash_rust::xxh3::xxh3_64;

use crate::Folder;
use crate::frames::{Reader, Writer};

/// Raise it when the files change, or the encoding of a session, a timer, a collection or a channel does.
const FORMAT: u32 = 1;
const MANIFEST: &str = "backup.json";

/// Whose backup it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// Random. A world that holds part of this backup takes no other.
    pub id: u64,
    /// The id of the cluster.
    pub world: String,
    pub game: String,
    /// Since the Unix epoch. All that was acknowledged before then is in the backup.
    pub began_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    format: u32,
    pub origin: Origin,
    /// What a salvage found to be lost or had to guess. `None` for a true backup.
    pub doubts: Option<Vec<String>>,
    /// No key was minted in a slot of this version or a later one.
    pub(crate) slot_version: u32,
    pub(crate) parts: Vec<Part>,
    /// Of this manifest with 0 here.
    checksum: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Part {
    pub cell: u32,
    pub objects: u64,
    pub bytes: u64,
    pub checksum: u64,
}

impl Part {
    pub fn file(cell: u32) -> String {
        format!("{cell}.objects")
    }
}

impl Manifest {
    pub(crate) fn new(
        origin: Origin,
        slot_version: u32,
        parts: Vec<Part>,
        doubts: Option<Vec<String>>,
    ) -> Manifest {
        let manifest = Manifest { format: FORMAT, origin, doubts, slot_version, parts, checksum: 0 };
        Manifest { checksum: manifest.reckon(), ..manifest }
    }

    /// Writes a backup that has these objects in each of two parts.
    #[doc(hidden)]
    pub fn for_tests(folder: &dyn Folder, frames: &[Vec<(Key, Bytes)>]) -> Manifest {
        let part = |cell| {
            let mut writer = Writer::create(folder, Part::file(cell)).expect("the folder can be written");
            writer.write(&vec![(Key::new("part", &cell.to_string()), Bytes::new())]).expect("likewise");
            frames.iter().for_each(|objects| writer.write(objects).expect("likewise"));
            Part { cell, objects: 0, bytes: writer.bytes, checksum: writer.checksum }
        };
        let origin = Origin { game: "chess".into(), ..Origin::default() };
        let manifest = Manifest::new(origin, 1, vec![part(0), part(7)], None);
        manifest.publish(folder).expect("likewise");
        manifest
    }

    pub fn objects(&self) -> u64 {
        self.parts.iter().map(|part| part.objects).fold(0, u64::saturating_add)
    }

    pub fn bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.bytes).fold(0, u64::saturating_add)
    }

    pub fn check_game(&self, game: &str) -> Result<()> {
        let ours = &self.origin.game;
        ensure!(
            ours == game || ours.is_empty(),
            "the backup is of another game: {ours:?}, and not {game:?}. Restore it with its own, or, if this is the \
             same one under a new name, give the nodes --game {ours}"
        );
        Ok(())
    }

    /// The parts must have been synced.
    pub(crate) fn publish(&self, folder: &dyn Folder) -> Result<()> {
        let written = folder.append(MANIFEST, &serde_json::to_vec_pretty(self)?);
        written.and_then(|()| folder.sync(MANIFEST)).with_context(|| format!("cannot write {MANIFEST}"))
    }

    fn read(folder: &dyn Folder) -> Result<Manifest> {
        #[derive(Deserialize)]
        struct Versioned {
            format: u32,
        }

        let mut text = Vec::new();
        match folder.open(MANIFEST).and_then(|file| file.take(1 << 26).read_to_end(&mut text)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                bail!("it has no {MANIFEST}, so it is no backup, or one that never finished")
            }
            read => read.with_context(|| format!("cannot read {MANIFEST}"))?,
        };
        let damaged = || format!("it is damaged: {MANIFEST} is not as it was written");
        let Versioned { format } = serde_json::from_slice(&text).with_context(damaged)?;
        ensure!(
            format == FORMAT,
            "it has format {format}, and this program reads format {FORMAT}: use a build as new as the one that made it"
        );
        let manifest: Manifest = serde_json::from_slice(&text).with_context(damaged)?;
        ensure!(manifest.checksum == manifest.reckon(), damaged());
        Ok(manifest)
    }

    fn reckon(&self) -> u64 {
        xxh3_64(&serde_json::to_vec(&Manifest { checksum: 0, ..self.clone() }).expect("it is plain data"))
    }
}

/// A backup that has been read from end to end, and found whole.
pub struct Archive<'a> {
    pub manifest: Manifest,
    folder: &'a dyn Folder,
}

impl<'a> Archive<'a> {
    pub fn open(folder: &'a dyn Folder) -> Result<Archive<'a>> {
        let archive = Archive { manifest: Manifest::read(folder)?, folder };
        archive.batches().try_for_each(|batch| batch.map(drop))?;
        Ok(archive)
    }

    /// Every object, a few at a time. The checks are made again.
    pub fn batches(&self) -> impl Iterator<Item = Result<Vec<(Key, Bytes)>>> {
        let (mut parts, mut open) = (self.manifest.parts.iter(), None);
        let mut next = move || loop {
            let (part, reader): &mut (&Part, Reader) = match &mut open {
                Some(open) => open,
                None => match parts.next() {
                    Some(part) => open.insert((part, Reader::open(self.folder, &Part::file(part.cell))?)),
                    None => return Ok(None),
                },
            };
            if let Some(objects) = reader.read()? {
                return Ok(Some(objects));
            }
            let file = Part::file(part.cell);
            ensure!(reader.checksum == part.checksum, "{file} is cut short, or belongs to another backup");
            open = None;
        };
        std::iter::from_fn(move || next().context("it is damaged or partial").transpose())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::InMemory;

    fn backup() -> InMemory {
        let folder = InMemory::default();
        Manifest::for_tests(&folder, &[vec![("ship/7".into(), "a ship".into())]]);
        folder
    }

    fn complaint(name: &str, harm: impl FnOnce(&mut Vec<u8>)) -> Option<String> {
        let folder = backup();
        harm(folder.0.borrow_mut().get_mut(name).unwrap());
        Archive::open(&folder).err().map(|error| format!("{error:#}"))
    }

    #[test]
    fn a_backup_is_refused_whichever_bit_is_flipped_and_wherever_a_file_ends() {
        assert_eq!(complaint(MANIFEST, |_| {}), None);
        for (name, bytes) in backup().0.into_inner() {
            for at in 0..bytes.len() {
                assert!(complaint(&name, |file| file.truncate(at)).is_some(), "{name} cut at {at}");
                // With other whitespace, a manifest still says the same.
                for bit in (0..8).filter(|_| name != MANIFEST || !bytes[at].is_ascii_whitespace()) {
                    assert!(
                        complaint(&name, |file| file[at] ^= 1 << bit).is_some(),
                        "{name}, bit {bit} of {at}"
                    );
                }
            }
        }
    }

    #[test]
    fn a_backup_is_refused_if_a_file_is_missing_or_is_another_one() {
        for name in backup().0.into_inner().keys() {
            let folder = backup();
            folder.remove(name).unwrap();
            assert!(format!("{:#}", Archive::open(&folder).err().unwrap()).contains(name));
        }
        let other = backup().0.borrow()["7.objects"].clone();
        assert!(complaint("0.objects", |file| *file = other).unwrap().contains("another backup"));
    }

    #[test]
    fn a_newer_format_is_named_as_such_whatever_else_has_changed() {
        let complaint = complaint(MANIFEST, |file| *file = br#"{"format": 2, "shelves": []}"#.into());
        assert!(complaint.unwrap().contains("format 2"));
    }
}
