//! A finished backup: parts that hold keys and values, and a manifest that lists them.
//!
//! It says nothing of cells, logs or loans, so it fits a world of any shape, and outlives changes to those.
//! The manifest is written last. A folder without one is not a backup.
//!
//! A cut of a [chain](crate::timeline) has the same files, but only the objects that have changed, and a list of those that have [gone](crate::gone).

use std::io::ErrorKind;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::FutureExt;
use serde::{Deserialize, Serialize};
use unzoned_api::Key;
use unzoned_api::channels::Starts;
use xxhash_rust::xxh3::xxh3_64;

use crate::frames::{Framer, Part};
use crate::name::{Kind, Name, Number};
use crate::{Folder, InMemory, Time};

/// Raise it when the files change, or the encoding of a session, a timer, a collection or a channel does.
const FORMAT: u32 = 4;
pub(crate) const MANIFEST: &str = "backup.json";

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
    pub(crate) format: u32,
    pub origin: Origin,
    /// What a salvage found to be lost or had to guess. `None` for a true backup.
    pub doubts: Option<Vec<String>>,
    /// No key was minted in a slot of this version or a later one.
    pub(crate) slot_version: u32,
    pub(crate) parts: Vec<Part>,
    /// Of the world that it was made of.
    #[serde(default, skip_serializing_if = "Starts::is_empty")]
    pub starts: Starts,
    /// Nothing that was sent after this time is in the backup. Formats 1 and 2 lack it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) taken_ms: Option<u64>,
    /// For a cut: the layer that it changes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) after: Option<Link>,
    /// For a cut: digests of keys, without values. Their objects have been deleted, unless one of its parts has them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) gone: Option<Part>,
    /// For a layer that was [folded](crate::fold) from others: the cut whose moment it has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    stands_for: Option<Link>,
    /// For a chain's base that was copied from the world: the folder's last moment until then. Without it, deleted cuts would look
    /// like a time in which nothing followed the world. Format 3 lacks it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) follows: Option<Number>,
    /// Of this manifest with 0 here.
    checksum: u64,
}

/// Names a manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Link {
    pub began_ms: u64,
    checksum: u64,
}

impl Manifest {
    pub(crate) fn new(
        origin: Origin,
        slot_version: u32,
        parts: Vec<Part>,
        doubts: Option<Vec<String>>,
    ) -> Manifest {
        let (starts, taken_ms, after, gone, stands_for, follows, checksum) = Default::default();
        Manifest {
            format: FORMAT,
            origin,
            doubts,
            slot_version,
            parts,
            starts,
            taken_ms,
            after,
            gone,
            stands_for,
            follows,
            checksum,
        }
    }

    pub(crate) fn link(&self) -> Link {
        self.stands_for.unwrap_or_else(|| Link { began_ms: self.origin.began_ms, checksum: self.reckon() })
    }

    /// The same moment, as these files have it.
    pub(crate) fn folded(&self, after: Option<Link>, parts: Vec<Part>, gone: Option<Part>) -> Manifest {
        Manifest { format: FORMAT, after, parts, gone, stands_for: Some(self.link()), ..self.clone() }
    }

    /// Whether it was made of other layers, and not copied from the world.
    pub fn is_folded(&self) -> bool {
        self.stands_for.is_some()
    }

    /// Whether it has only what has changed since another.
    pub fn is_a_cut(&self) -> bool {
        self.after.is_some()
    }

    /// The time of its moment.
    pub fn taken(&self) -> Time {
        Time(self.taken_ms.unwrap_or(self.origin.began_ms))
    }

    /// The gone keys come last.
    pub(crate) fn all_parts(&self) -> impl Iterator<Item = &Part> {
        self.parts.iter().chain(&self.gone)
    }

    /// Writes a backup that has these objects in each of two parts.
    #[doc(hidden)]
    pub fn for_tests(folder: &InMemory, frames: &[Vec<(Key, Bytes)>]) -> Manifest {
        let part = |number: u32| {
            let (mut framer, mut file) = (Framer::new(number), Vec::new());
            framer.frame(&[(Key::new("part", &number.to_string()), Bytes::new())], &mut file);
            frames.iter().for_each(|objects| _ = framer.frame(objects, &mut file));
            framer.close(&mut file);
            folder.0.borrow_mut().insert(framer.part.file(""), file);
            Part { objects: 0, ..framer.part }
        };
        let origin = Origin { game: "chess".into(), ..Origin::default() };
        let manifest = Manifest::new(origin, 1, vec![part(0), part(7)], None);
        assert!(
            matches!(manifest.publish(folder, "").now_or_never(), Some(Ok(()))),
            "memory takes anything at once"
        );
        manifest
    }

    pub fn objects(&self) -> u64 {
        self.parts.iter().map(|part| part.objects).fold(0, u64::saturating_add)
    }

    pub fn bytes(&self) -> u64 {
        self.all_parts().map(|part| part.bytes).fold(0, u64::saturating_add)
    }

    pub fn check_game(&self, game: &str) -> Result<()> {
        let ours = &self.origin.game;
        ensure!(
            ours.trim() == game || ours.is_empty(),
            "the backup is of another game: {ours:?}, and not {game:?}. Restore it with its own, or, if this is the \
             same one under a new name, give the nodes --game {ours}"
        );
        Ok(())
    }

    /// The parts must have been synced.
    pub(crate) async fn publish(&self, folder: &impl Folder, prefix: &str) -> Result<()> {
        let (name, sealed) =
            (format!("{prefix}{MANIFEST}"), Manifest { checksum: self.reckon(), ..self.clone() });
        let published = folder.publish(&name, serde_json::to_vec_pretty(&sealed)?.into()).await;
        published.with_context(|| format!("cannot write {name}"))
    }

    /// That of a plain backup. It reads none of the parts.
    pub async fn read(folder: &impl Folder) -> Result<Manifest> {
        Manifest::read_in(folder, "").await
    }

    async fn read_in(folder: &impl Folder, prefix: &str) -> Result<Manifest> {
        #[derive(Deserialize)]
        struct Versioned {
            format: u32,
        }

        let name = format!("{prefix}{MANIFEST}");
        let text = match folder.read_up_to(&name, 1 << 26).await {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                bail!(Unsound(format!("it has no {name}, so it is no backup, or one that never finished")))
            }
            read => read.with_context(|| format!("cannot read {name}"))?,
        };
        let damaged = || Unsound(format!("it is damaged: {name} is not as it was written"));
        let Versioned { format } = serde_json::from_slice(&text).with_context(damaged)?;
        let manifest = serde_json::from_slice::<Manifest>(&text);
        // A bad bit in the number does not make it a later release's.
        let is_ours = |it: &Manifest| {
            (1..=FORMAT).any(|format| it.checksum == Manifest { format, ..it.clone() }.reckon())
        };
        ensure!(
            (1..=FORMAT).contains(&format) || manifest.as_ref().is_ok_and(is_ours),
            "it has format {format}, and this program reads formats 1 to {FORMAT}: use a build as new as the one that made it"
        );
        let manifest = manifest.with_context(damaged)?;
        ensure!(manifest.checksum == manifest.reckon(), damaged());
        Ok(manifest)
    }

    fn reckon(&self) -> u64 {
        xxh3_64(&serde_json::to_vec(&Manifest { checksum: 0, ..self.clone() }).expect("it is plain data"))
    }
}

/// A manifest is missing or damaged, and asking again will not help.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Unsound(String);

/// A manifest, and the name of its files.
#[derive(Clone)]
pub(crate) struct Layer {
    /// `None` for a plain backup.
    pub name: Option<Name>,
    pub manifest: Manifest,
}

impl Layer {
    pub async fn read(folder: &impl Folder, name: Name) -> Result<Layer> {
        let manifest = Manifest::read_in(folder, &name.prefix()).await?;
        let is_as_named =
            manifest.origin.began_ms == name.label_ms && manifest.is_a_cut() == (name.kind != Kind::Base);
        ensure!(is_as_named, Unsound(format!("it is damaged: {} is of another cut", name.manifest())));
        Ok(Layer { name: Some(name), manifest })
    }

    pub fn prefix(&self) -> String {
        self.name.map(Name::prefix).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Archive;

    fn backup() -> InMemory {
        let folder = InMemory::default();
        Manifest::for_tests(&folder, &[vec![("ship/7".into(), "a ship".into())], vec![fleet()]]);
        folder
    }

    fn fleet() -> (Key, Bytes) {
        ("fleet/1".into(), "a ship, ".repeat(500).into())
    }

    #[test]
    fn a_backup_is_compressed_and_reads_back_whole() {
        let archive = Archive::open(backup()).now_or_never().unwrap().unwrap();
        assert!(archive.bytes() < 600, "it has {} bytes", archive.bytes());
        assert_eq!(archive.get(&fleet().0).now_or_never().unwrap().unwrap(), Some(fleet().1));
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
        let complaint = complaint(MANIFEST, |file| *file = br#"{"format": 5, "shelves": []}"#.into());
        assert!(complaint.unwrap().contains("format 5"));
    }

    /// They read formats 1 and 2, and could not read what this release stores.
    #[test]
    fn a_new_backup_has_a_format_that_earlier_releases_refuse() {
        let manifest: serde_json::Value = serde_json::from_slice(&backup().0.borrow()[MANIFEST]).unwrap();
        assert!(manifest["format"].as_u64() > Some(2));
    }
}
