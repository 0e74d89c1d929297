//! One moment of a world, as its files have it: a plain backup, or the layers of a chain.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, HashSet};
use std::ops::RangeInclusive;
use std::rc::Rc;

use anyhow::{Context, Result};
use bytes::Bytes;
use unzoned_api::Key;

use crate::frames::{Cursor, Objects, Part, Reader};
use crate::gone::Digest;
use crate::manifest::{Layer, Link};
use crate::name::{Name, Number};
use crate::{Folder, Manifest, Time, Timeline, way};

pub struct Archive<F> {
    /// Of its last layer.
    pub manifest: Manifest,
    pub(crate) folder: F,
    /// All layers of the folder.
    names: Rc<[Name]>,
    /// The [way](crate::way) by which it is read. It changes if a file turns out to be damaged.
    layers: RefCell<Rc<[Layer]>>,
    /// Whether that has been read from end to end.
    is_checked: Cell<bool>,
}

impl<F: Folder> Archive<F> {
    /// Just these layers, the latest first.
    pub(crate) fn of(folder: F, layers: Vec<Layer>) -> Archive<F> {
        Archive::among(folder, Rc::default(), layers)
    }

    /// The same, but the layers that have those `names` may stand in for them.
    pub(crate) fn among(folder: F, names: Rc<[Name]>, layers: Vec<Layer>) -> Archive<F> {
        let manifest = layers[0].manifest.clone();
        Archive { manifest, folder, names, layers: RefCell::new(layers.into()), is_checked: false.into() }
    }

    pub(crate) fn plain(folder: F, manifest: Manifest) -> Archive<F> {
        Archive::of(folder, vec![Layer { name: None, manifest }])
    }

    /// Reads a backup's last moment from end to end.
    pub async fn open(folder: F) -> Result<Archive<F>> {
        let archive = Archive::at(folder, None).await?;
        archive.check().await.map(|_| archive)
    }

    /// The last moment at or before that time. It reads only manifests.
    pub async fn at(folder: F, time: Option<Time>) -> Result<Archive<F>> {
        let found = Timeline::read(&folder).await?.archive_at(time).await?.by(());
        Ok(found.by(folder))
    }

    /// The same moment, by another way to the same files.
    pub fn read_through<G: Folder>(&self, folder: G) -> Archive<G> {
        self.by(folder)
    }

    /// Whether it is a backup by itself, and no moment of a chain.
    pub fn is_plain(&self) -> bool {
        self.span().is_none()
    }

    /// From its base to its own moment. `None` for a plain backup.
    pub(crate) fn span(&self) -> Option<RangeInclusive<Number>> {
        let layers = self.layers.borrow();
        Some(layers.last()?.name?.number..=layers[0].name?.number)
    }

    /// The layer that its oldest one changes, unless that is a base.
    pub(crate) fn lies_on(&self) -> Option<Link> {
        self.layers.borrow().last()?.manifest.after
    }

    /// Of all its files.
    pub fn bytes(&self) -> u64 {
        self.layers.borrow().iter().map(|it| it.manifest.bytes()).fold(0, u64::saturating_add)
    }

    /// Fails if a follower has begun to delete it.
    pub async fn confirm(&self) -> Result<()> {
        let names = Timeline::read(&self.folder).await?.names;
        let is_there = |layer: &Layer| layer.name.is_none_or(|name| names.binary_search(&name).is_ok());
        self.layers.borrow().iter().all(is_there).then_some(()).with_context(|| {
            format!("the cut of {} has just been deleted, as older than --keep", self.manifest.taken())
        })
    }

    /// Reads all of it. Returns how many objects it has.
    pub async fn check(&self) -> Result<u64> {
        let count = async || {
            let (mut contents, mut count) = (self.contents(), 0);
            loop {
                match contents.read().await {
                    Ok(Some(objects)) => count += objects.len() as u64,
                    Ok(None) => return Ok(count),
                    Err(error) => return Err((contents.layer().and_then(|it| it.name), error)),
                }
            }
        };
        self.by_any_way(count).await.inspect(|_| self.is_checked.set(true))
    }

    /// Goes through every object, and checks each frame.
    pub async fn for_each(&self, mut each: impl FnMut(Key, Bytes) -> Result<()>) -> Result<()> {
        // It is too late for another way once objects have been handed out.
        if !self.is_checked.get() && self.names.windows(2).any(|two| two[0].number == two[1].number) {
            self.check().await?;
        }
        let mut contents = self.contents();
        while let Some(objects) = contents.read().await? {
            objects.into_iter().try_for_each(|(key, bytes)| each(key, bytes))?;
        }
        Ok(())
    }

    /// One object's value. It reads only the parts' indexes, and the frames that those name.
    pub async fn get(&self, key: &Key) -> Result<Option<Bytes>> {
        self.find(key).await.map(Option::flatten)
    }

    /// `None` if no layer says anything of it.
    pub(crate) async fn find(&self, key: &Key) -> Result<Option<Option<Bytes>>> {
        let find = async || {
            let layers = self.layers.borrow().clone();
            for (at, part) in parts(&layers) {
                let (layer, prefix) = (&layers[at], layers[at].prefix());
                let are_gone = layer.manifest.gone == Some(part);
                let entry = (are_gone && layer.manifest.format > 3).then(|| Digest::of(key).entry());
                let found = part.find(&self.folder, &prefix, entry.as_ref().unwrap_or(key)).await;
                if let Some(bytes) = found.map_err(|error| (layer.name, error))? {
                    return Ok(Some((!are_gone).then_some(bytes)));
                }
            }
            Ok(None)
        };
        self.by_any_way(find).await
    }

    /// Whenever `read` fails in a layer, it is tried again by a way that lacks that one.
    async fn by_any_way<T>(
        &self,
        read: impl AsyncFn() -> Result<T, (Option<Name>, anyhow::Error)>,
    ) -> Result<T> {
        let mut shunned = BTreeSet::new();
        loop {
            let (name, error) = match read().await {
                Ok(outcome) => return Ok(outcome),
                Err(failure) => failure,
            };
            let Some((name, span)) = name.zip(self.span()) else { return Err(error) };
            shunned.insert(name);
            let moment = (*span.end(), Some(self.manifest.link()));
            let Ok(way) = way::find(&self.folder, &self.names, moment, &mut shunned).await else {
                return Err(error);
            };
            self.layers.replace(way.into());
            self.is_checked.set(false);
        }
    }

    pub(crate) fn contents(&self) -> Contents<'_, F> {
        let layers = self.layers.borrow().clone();
        let left = parts(&layers).rev().collect();
        Contents { folder: &self.folder, layers, left, reader: None, decided: HashSet::new(), read_bytes: 0 }
    }
}

impl<F> Archive<F> {
    fn by<G>(&self, folder: G) -> Archive<G> {
        let (names, layers, is_checked) = (self.names.clone(), self.layers.clone(), self.is_checked.clone());
        Archive { manifest: self.manifest.clone(), folder, names, layers, is_checked }
    }
}

/// Each with the place of its layer. The first that has a key decides on it.
fn parts(layers: &[Layer]) -> impl DoubleEndedIterator<Item = (usize, Part)> {
    let of =
        |(at, layer): (usize, &Layer)| Vec::from_iter(layer.manifest.all_parts().map(|&part| (at, part)));
    layers.iter().enumerate().flat_map(of)
}

/// Reads each object of an archive once, with its latest value.
pub(crate) struct Contents<'a, F> {
    folder: &'a F,
    layers: Rc<[Layer]>,
    /// The last is being read.
    left: Vec<(usize, Part)>,
    reader: Option<Reader<'a, F>>,
    /// The keys of the cuts so far.
    decided: HashSet<Digest>,
    /// Of all keys and values so far, whether or not they were the latest.
    pub read_bytes: u64,
}

impl<F: Folder> Contents<'_, F> {
    /// The one that is being read.
    fn layer(&self) -> Option<&Layer> {
        self.left.last().map(|&(at, _)| &self.layers[at])
    }

    /// `None` at the end.
    pub async fn read(&mut self) -> Result<Option<Objects>> {
        Ok(self.read_any().await?.map(|(objects, are_gone)| if are_gone { Vec::new() } else { objects }))
    }

    /// The same, but also the entries of objects that have been deleted. It says whether these are such.
    pub async fn read_any(&mut self) -> Result<Option<(Objects, bool)>> {
        while let Some(&(at, part)) = self.left.last() {
            let layer = &self.layers[at];
            let reader = match &mut self.reader {
                Some(reader) => reader,
                none => {
                    none.insert(Reader::open(self.folder, &layer.prefix(), part, Cursor::default()).await?)
                }
            };
            let Some(mut objects) = reader.read().await? else {
                (self.reader, _) = (None, self.left.pop());
                continue;
            };
            self.read_bytes +=
                objects.iter().map(|(key, it)| (key.as_str().len() + it.len()) as u64).sum::<u64>();
            let are_gone = layer.manifest.gone == Some(part);
            objects.retain_mut(|(key, _)| match layer.manifest.after {
                Some(_) if are_gone => {
                    let digest = Digest::listed_as(key);
                    *key = digest.entry();
                    self.decided.insert(digest)
                }
                Some(_) => self.decided.insert(Digest::of(key)),
                None => self.decided.is_empty() || !self.decided.contains(&Digest::of(key)),
            });
            return Ok(Some((objects, are_gone)));
        }
        Ok(None)
    }
}
