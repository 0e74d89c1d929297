//! What a node's folder remembers of its cluster: whose folder it is, and the latest map.
//!
//! This is what lets a node start while etcd is down, and what stops an empty or foreign etcd from
//! founding a new world on top of an old one.
//!
//! The file has a checksum, since a changed digit would otherwise be believed, and even spread through
//! etcd. A file that was edited by hand must leave it out.
//!
//! A node of a cluster keeps a copy too. Without either, it could not tell an old map in etcd from a new one.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use tracing::warn;
use unzoned_wire::NodeId;

use crate::{Backend, Build, ClusterMap, ControlError, Profile, Settings, Terms, files};

/// On the second line, of the lines after it.
const CHECKSUM: &str = "crc32";
/// Of the other fields, in order of their names.
const CHECKSUM_OF_FORMAT_6: &str = "checksum";
const ASIDE: &str = "damaged";
const COPY: &str = "copy";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Memory {
    pub name: String,
    pub id: NodeId,
    pub embedded: bool,
    /// Always a founded one.
    pub map: Arc<ClusterMap>,
    /// The builds under which etcd may list this node as one that [drops fields](Build::drops_fields).
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub dropping_builds: BTreeSet<String>,
}

impl Memory {
    /// `None` if the map is to come from elsewhere. Fails if the folder is not this node's.
    pub fn load(settings: &Settings) -> Result<Option<Memory>, ControlError> {
        let (dir, path) = (settings.dir.clone(), path(&settings.dir));
        let is_only_copy = settings.backend == Backend::Embedded;
        if let Some(owner) = settings.owner.as_ref().filter(|owner| owner.name != settings.profile.name) {
            return Err(ControlError::OtherNode { dir, owner: owner.name.clone() });
        }
        let memory = match read_original(settings) {
            Ok(Some(memory)) => memory,
            Ok(None) if is_only_copy && settings.owner.is_some() => return Err(ControlError::NoMap { path }),
            Ok(None) => return Ok(None),
            Err(ControlError::Damaged { cause, .. }) if !is_only_copy => {
                warn!("{} is damaged ({cause}), so the map must come from etcd", path.display());
                return Ok(None);
            }
            Err(error) => return Err(error),
        };
        if memory.embedded != (settings.backend == Backend::Embedded) {
            let how = if memory.embedded { "alone, without --etcd" } else { "in a cluster, with --etcd" };
            return Err(ControlError::OtherBackend { dir, how });
        }
        if memory.name != settings.profile.name {
            return Err(ControlError::OtherNode { dir, owner: memory.name });
        }
        if let Some(owner) = settings.owner.as_ref().filter(|owner| owner.cluster != memory.map.cluster) {
            return Err(ControlError::OtherMap { path, ours: owner.cluster, theirs: memory.map.cluster });
        }
        Ok(Some(memory))
    }

    /// Keeps a damaged map from being written over. Call it only once the folder has been accepted.
    pub fn set_aside_if_damaged(settings: &Settings) -> Result<(), ControlError> {
        let path = path(&settings.dir);
        match read_original(settings) {
            Err(ControlError::Damaged { .. }) => std::fs::rename(&path, path.with_extension(ASIDE))
                .map_err(|cause| ControlError::File { path, cause }),
            other => other.map(drop),
        }
    }

    /// The copy, if it is sound, and goes with the data in the folder.
    pub fn load_copy(settings: &Settings) -> Result<Option<Memory>, ControlError> {
        let Some(owner) = &settings.owner else { return Ok(None) };
        match read(&path(&settings.dir).with_extension(COPY), &settings.profile.build) {
            Ok(copy) => Ok(copy.filter(|it| it.name == owner.name && it.map.cluster == owner.cluster)),
            // It may be sound, and newer than etcd's, which would be saved over it.
            Err(error @ ControlError::File { .. }) => Err(error),
            Err(error) => {
                warn!("the cluster map's copy is of no use: {error}");
                Ok(None)
            }
        }
    }

    /// Otherwise it would be written only when the map next changes. Call it only once the folder has been accepted.
    pub fn mend_copy(&self, settings: &Settings) {
        let copy = path(&settings.dir).with_extension(COPY);
        let mended = match read(&copy, &settings.profile.build) {
            // It may be the newer, and so may one that cannot be read.
            Ok(Some(it)) if it.name == self.name && it.map.cluster == self.map.cluster => Ok(()),
            Ok(_) | Err(ControlError::Damaged { .. }) => {
                warn!("{} is missing, damaged or another node's, and is written again", copy.display());
                files::write_each(&[copy], &self.sealed())
            }
            Err(error) => Err(error),
        };
        mended.unwrap_or_else(|error| warn!("the cluster map has no sound copy: {error}"));
    }

    pub fn new(settings: &Settings, id: NodeId, map: Arc<ClusterMap>) -> Memory {
        let embedded = settings.backend == Backend::Embedded;
        let Profile { name, build, .. } = &settings.profile;
        let dropping_builds = build.drops_fields.then(|| build.id.clone()).into_iter().collect();
        Memory { name: name.clone(), id, embedded, map, dropping_builds }
    }

    /// Others act on what the node is about to register, so it must not forget that.
    pub async fn note_dropping(&mut self, settings: &Settings) -> Result<(), ControlError> {
        let build = &settings.profile.build;
        if build.drops_fields && self.dropping_builds.insert(build.id.clone()) {
            Memory::set_aside_if_damaged(settings)?;
            self.save(&settings.dir).await?;
        }
        Ok(())
    }

    /// Whether others may be dropping fields that `build` would store, since they take this node for one of their own build.
    pub fn would_lose_fields(&self, build: &Build) -> bool {
        self.dropping_builds.iter().any(|id| *id != build.id)
    }

    /// Syncs on another thread, as the caller's may be serving players.
    pub async fn save(&self, dir: &Path) -> Result<(), ControlError> {
        let (path, memory) = (path(dir), self.clone());
        // The copy is first, so that it is never the older.
        let paths = if self.embedded { vec![path] } else { vec![path.with_extension(COPY), path] };
        match tokio::task::spawn_blocking(move || files::write_each(&paths, &memory.sealed())).await {
            Ok(result) => result,
            Err(stopped) => Err(ControlError::File { path: dir.into(), cause: stopped.into() }),
        }
    }

    fn sealed(&self) -> Vec<u8> {
        let json = serde_json::to_vec(self).expect("it is plain data");
        let fields = &json[1..];
        [format!("{{\n\"{CHECKSUM}\": {},\n", crc32fast::hash(fields)).as_bytes(), fields].concat()
    }
}

/// Whether a node has joined a cluster from this folder, even if its map is damaged now.
pub fn has_joined(dir: &Path) -> Result<bool, ControlError> {
    let exists = |path: PathBuf| path.try_exists().map_err(|cause| ControlError::File { path, cause });
    Ok(exists(path(dir))? || exists(path(dir).with_extension(ASIDE))?)
}

/// The latest map in a node's folder, if it has one that this build can read.
pub fn saved_map(dir: &Path) -> Option<Arc<ClusterMap>> {
    Some(read(&path(dir), &Build::default()).ok()??.map)
}

/// A file that the disk cannot read is damaged if its copy, which is never the older, shows that the disk works.
fn read_original(settings: &Settings) -> Result<Option<Memory>, ControlError> {
    match read(&path(&settings.dir), &settings.profile.build) {
        Err(ControlError::File { path, cause })
            if cause.raw_os_error() == Some(libc::EIO)
                && matches!(Memory::load_copy(settings), Ok(Some(_))) =>
        {
            Err(ControlError::Damaged { path, cause: serde_json::Error::io(cause) })
        }
        other => other,
    }
}

fn read(path: &Path, build: &Build) -> Result<Option<Memory>, ControlError> {
    let Some(file) = files::read_bytes(path)? else { return Ok(None) };
    let damaged = |cause| ControlError::Damaged { path: path.into(), cause };
    let mut memory: Value = serde_json::from_slice(&file).map_err(damaged)?;
    if !is_intact(&file, &mut memory) {
        return Err(damaged(serde::de::Error::custom("its checksum is wrong")));
    }
    // First, since a map in another format may not parse, and must not be taken for a damaged one.
    if let Ok(terms) = Terms::deserialize(&memory["map"]) {
        let what = format!("the world in {}", path.parent().unwrap_or(path).display());
        terms.admit(build).map_err(|why| ControlError::Incompatible { what, why })?;
    }
    serde_json::from_value(memory).map(Some).map_err(damaged)
}

fn is_intact(file: &[u8], memory: &mut Value) -> bool {
    if let Some(sum) = memory.as_object_mut().and_then(|fields| fields.remove(CHECKSUM_OF_FORMAT_6)) {
        memory.sort_all_objects();
        return sum == crc32fast::hash(memory.to_string().as_bytes());
    }
    let fields = file.splitn(3, |&byte| byte == b'\n').nth(2).unwrap_or_default();
    memory.get(CHECKSUM).is_none_or(|sum| *sum == crc32fast::hash(fields))
}

fn path(dir: &Path) -> PathBuf {
    dir.join("map.json")
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::{ClusterId, Owner, Policy};

    /// Saves a memory in `dir`, and returns the settings that load it.
    async fn saved(dir: &Path, backend: Backend) -> Settings {
        let profile = Profile { name: "n1".into(), peer: "here:1".into(), ..Profile::default() };
        let mut map = ClusterMap::new(ClusterId(u64::MAX));
        let id = map.register(profile.clone());
        let owner = Some(Owner {
            cluster: map.cluster,
            name: profile.name.clone(),
            is_converted: true,
            is_scratch: false,
        });
        let settings = Settings {
            profile,
            dir: dir.into(),
            owner,
            backend,
            policy: Policy::default(),
            credentials: None,
        };
        Memory::new(&settings, id, map.into()).save(dir).await.unwrap();
        settings
    }

    #[tokio::test]
    async fn a_damaged_copy_is_mended_at_a_start() {
        let dir = tempfile::tempdir().unwrap();
        let settings = saved(dir.path(), Backend::Etcd { endpoints: Vec::new(), prefix: "/".into() }).await;
        assert!(Memory::load_copy(&settings).unwrap().is_some());
        fs::write(path(dir.path()).with_extension(COPY), "rot").unwrap();
        let memory = Memory::load(&settings).unwrap().unwrap();
        assert!(
            Memory::load_copy(&settings).unwrap().is_none(),
            "a folder that may yet be refused was written to"
        );
        memory.mend_copy(&settings);
        assert!(Memory::load_copy(&settings).unwrap().is_some(), "the copy stays damaged");
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_map_that_the_disk_cannot_read_is_set_aside_only_if_its_copy_is_sound() {
        let dir = tempfile::tempdir().unwrap();
        let settings = saved(dir.path(), Backend::Etcd { endpoints: Vec::new(), prefix: "/".into() }).await;
        // To read the first page of a process's memory gives EIO.
        let spoil = |file: PathBuf| {
            drop(fs::remove_file(&file));
            std::os::unix::fs::symlink("/proc/self/mem", file).unwrap();
        };
        spoil(path(dir.path()));
        assert!(Memory::load(&settings).unwrap().is_none());
        Memory::set_aside_if_damaged(&settings).unwrap();
        assert!(dir.path().join("map.damaged").is_symlink());

        spoil(path(dir.path()));
        spoil(path(dir.path()).with_extension(COPY));
        assert!(matches!(Memory::load(&settings), Err(ControlError::File { .. })));
    }

    #[tokio::test]
    async fn another_clusters_map_is_refused_and_not_copied() {
        let dir = tempfile::tempdir().unwrap();
        let mut settings =
            saved(dir.path(), Backend::Etcd { endpoints: Vec::new(), prefix: "/".into() }).await;
        settings.owner.as_mut().unwrap().cluster = ClusterId(1);
        fs::remove_file(path(dir.path()).with_extension(COPY)).unwrap();
        let loaded = Memory::load(&settings);
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1, "the map was copied");
        assert!(loaded.unwrap_err().to_string().contains("another cluster"));
    }

    #[tokio::test]
    async fn a_flipped_bit_changes_nothing_or_has_the_map_set_aside() {
        let dir = tempfile::tempdir().unwrap();
        let settings = saved(dir.path(), Backend::Etcd { endpoints: Vec::new(), prefix: "/".into() }).await;
        let (file, good) = (fs::read(path(dir.path())).unwrap(), Memory::load(&settings).unwrap().unwrap());
        for bit in 0..8 * file.len() {
            let mut damaged = file.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            fs::write(path(dir.path()), &damaged).unwrap();
            match Memory::load(&settings).unwrap() {
                Some(memory) => assert_eq!((memory.id, &memory.map), (good.id, &good.map), "bit {bit}"),
                None => {
                    assert!(path(dir.path()).exists(), "a folder that may yet be refused was written to");
                    Memory::set_aside_if_damaged(&settings).unwrap();
                    assert_eq!(fs::read(dir.path().join("map.damaged")).unwrap(), damaged);
                }
            }
        }
    }

    #[tokio::test]
    async fn a_map_in_a_newer_format_is_refused_and_not_taken_for_damage() {
        let dir = tempfile::tempdir().unwrap();
        let settings = saved(dir.path(), Backend::Etcd { endpoints: Vec::new(), prefix: "/".into() }).await;
        let newer = r#"{"map": {"format": 99, "nodes": "in another shape"}}"#;
        fs::write(path(dir.path()), newer).unwrap();
        assert!(Memory::load(&settings).unwrap_err().to_string().contains("its format is 99"));
        assert_eq!(fs::read_to_string(path(dir.path())).unwrap(), newer);
    }

    #[tokio::test]
    async fn a_lone_node_that_has_lost_its_map_does_not_found_another_world() {
        let dir = tempfile::tempdir().unwrap();
        let settings = saved(dir.path(), Backend::Embedded).await;
        fs::write(path(dir.path()), "noise").unwrap();
        assert!(matches!(Memory::load(&settings), Err(ControlError::Damaged { .. })));
        fs::remove_file(path(dir.path())).unwrap();
        assert!(matches!(Memory::load(&settings), Err(ControlError::NoMap { .. })));
    }
}
