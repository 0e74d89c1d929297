//! A finished backup: parts that hold keys and values, and a manifest that lists them.
//!
//! It says nothing of cells, logs or loans, so it fits a world of any shape, and outlives changes to those.
//! The manifest is written last. A folder without one is not a backup.

use std::io::ErrorKind;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::FutureExt;
use serde::{Deserialize, Serialize};
use unzoned_api::Key;
use unzoned_api::channels::Starts;
use xxhash_rust::xxh3::xxh3_64;

use crate::frames::{Cursor, Part, Reader};
use crate::{Folder, InMemory};

/// Raise it when the files change, or the encoding of a session, a timer, a collection or a channel does.
const FORMAT: u32 = 2;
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
    /// Of the world that it was made of.
    #[serde(default, skip_serializing_if = "Starts::is_empty")]
    pub starts: Starts,
    /// Of this manifest with 0 here.
    checksum: u64,
}

impl Manifest {
    pub(crate) fn new(
        origin: Origin,
        slot_version: u32,
        parts: Vec<Part>,
        doubts: Option<Vec<String>>,
    ) -> Manifest {
        Manifest {
            format: FORMAT,
            origin,
            doubts,
            slot_version,
            parts,
            starts: Starts::default(),
            checksum: 0,
        }
        .with_starts(Starts::default())
    }

    pub(crate) fn with_starts(self, starts: Starts) -> Manifest {
        let manifest = Manifest { starts, ..self };
        Manifest { checksum: manifest.reckon(), ..manifest }
    }

    /// Writes a backup that has these objects in each of two parts.
    #[doc(hidden)]
    pub fn for_tests(folder: &InMemory, frames: &[Vec<(Key, Bytes)>]) -> Manifest {
        let part = |number: u32| {
            let (mut part, mut file) = (Part::new(number), Vec::new());
            part.frame(&[(Key::new("part", &number.to_string()), Bytes::new())], &mut file);
            frames.iter().for_each(|objects| part.frame(objects, &mut file));
            folder.0.borrow_mut().insert(part.file(), file);
            Part { objects: 0, ..part }
        };
        let origin = Origin { game: "chess".into(), ..Origin::default() };
        let manifest = Manifest::new(origin, 1, vec![part(0), part(7)], None);
        assert!(
            matches!(manifest.publish(folder).now_or_never(), Some(Ok(()))),
            "memory takes anything at once"
        );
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
    pub(crate) async fn publish(&self, folder: &impl Folder) -> Result<()> {
        let written = folder.write(MANIFEST, serde_json::to_vec_pretty(self)?.into()).await;
        if written.is_err() {
            // Only the last sync may have failed, or the store's answer have been lost.
            _ = folder.remove(MANIFEST).await;
        }
        written.with_context(|| format!("cannot write {MANIFEST}"))
    }

    /// It reads none of the parts.
    pub async fn read(folder: &impl Folder) -> Result<Manifest> {
        #[derive(Deserialize)]
        struct Versioned {
            format: u32,
        }

        let text = match folder.read_up_to(MANIFEST, 1 << 26).await {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                bail!("it has no {MANIFEST}, so it is no backup, or one that never finished")
            }
            read => read.with_context(|| format!("cannot read {MANIFEST}"))?,
        };
        let damaged = || format!("it is damaged: {MANIFEST} is not as it was written");
        let Versioned { format } = serde_json::from_slice(&text).with_context(damaged)?;
        ensure!(
            (1..=FORMAT).contains(&format),
            "it has format {format}, and this program reads formats 1 to {FORMAT}: use a build as new as the one that made it"
        );
        let manifest: Manifest = serde_json::from_slice(&text).with_context(damaged)?;
        ensure!(manifest.checksum == manifest.reckon(), damaged());
        Ok(manifest)
    }

    fn reckon(&self) -> u64 {
        xxh3_64(&serde_json::to_vec(&Manifest { checksum: 0, ..self.clone() }).expect("it is plain data"))
    }
}

/// Parts that are known to be whole.
pub struct Archive<F> {
    pub manifest: Manifest,
    pub(crate) folder: F,
}

impl<F: Folder> Archive<F> {
    /// Reads a backup from end to end.
    pub async fn open(folder: F) -> Result<Archive<F>> {
        let archive = Archive { manifest: Manifest::read(&folder).await?, folder };
        archive.for_each(|_, _| Ok(())).await?;
        Ok(archive)
    }

    /// Goes through every object. The checks are made again.
    pub async fn for_each(&self, mut each: impl FnMut(Key, Bytes) -> Result<()>) -> Result<()> {
        for &part in &self.manifest.parts {
            let mut reader = Reader::open(&self.folder, part, Cursor::default()).await?;
            while let Some(objects) = reader.read().await? {
                objects.into_iter().try_for_each(|(key, bytes)| each(key, bytes))?;
            }
        }
        Ok(())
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
        Archive::open(folder).now_or_never().unwrap().err().map(|error| format!("{error:#}"))
    }

    #[test]
    fn a_backup_is_refused_whichever_bit_is_flipped_and_wherever_a_file_ends() {
        assert_eq!(complaint(MANIFEST, |_| {}), None);
        for (name, bytes) in backup().0.take() {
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
        for name in backup().0.take().keys() {
            let folder = backup();
            folder.0.borrow_mut().remove(name);
            assert!(
                format!("{:#}", Archive::open(folder).now_or_never().unwrap().err().unwrap()).contains(name)
            );
        }
        let other = backup().0.borrow()["7.objects"].clone();
        assert!(complaint("0.objects", |file| *file = other).unwrap().contains("another backup"));
    }

    #[test]
    fn a_newer_format_is_named_as_such_whatever_else_has_changed() {
        let complaint = complaint(MANIFEST, |file| *file = br#"{"format": 3, "shelves": []}"#.into());
        assert!(complaint.unwrap().contains("format 3"));
    }

    /// They read only format 1, and could not read what this release stores.
    #[test]
    fn a_new_backup_has_a_format_that_earlier_releases_refuse() {
        let manifest: serde_json::Value = serde_json::from_slice(&backup().0.borrow()[MANIFEST]).unwrap();
        assert!(manifest["format"].as_u64() > Some(1));
    }
}
