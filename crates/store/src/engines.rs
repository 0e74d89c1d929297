//! Opens the log and the objects as a pair, and starts afresh if either is damaged or they do not match.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use unzoned_wire::CellId;

use crate::error::{Result, Trouble, contain};
use crate::folder::{Folder, Mark};
use crate::lineage::{Ends, History, Loss, Position, Verdict, Witness};
use crate::log::{Change, Log};
use crate::objects::Objects;
use crate::record::{self, sync_dir};
use crate::{Options, sectors};

/// Goes into every write of each engine, to show later that the two come from the same moment.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Pairing {
    /// Drawn when the pair was made.
    pub(crate) id: u64,
    /// Drawn when the store was opened by the process that made this write.
    pub(crate) run: u64,
    /// The number of this write.
    pub(crate) own: u64,
    /// The last write that the other engine had synced by then.
    pub(crate) other: u64,
}

impl Pairing {
    pub(crate) fn next(self, run: u64, other: &AtomicU64) -> Pairing {
        Pairing { id: self.id, run, own: self.own + 1, other: other.load(Ordering::Acquire) }
    }

    fn position(self) -> Position {
        Position { run: self.run, write: self.own }
    }
}

/// The numbers of those writes of the pair `id` that can still be made out in `bytes`, which an engine cannot parse.
///
/// Each write has a record `T` that begins with its [`Pairing`]. No player knows the id, so no object can pass for one.
pub(crate) fn writes_in<T: DeserializeOwned>(
    bytes: &[u8],
    id: u64,
    name: impl Fn(u64) -> Vec<u8>,
) -> BTreeSet<u64> {
    let mark = postcard::to_stdvec(&id).expect("a number can be encoded");
    let write_at = |at: usize| {
        let (Pairing { own, .. }, _) = postcard::take_from_bytes(&bytes[at..]).ok()?;
        record::begins::<T>(&name(own), &bytes[at..]).then_some(own)
    };
    let places = bytes.windows(mark.len()).enumerate().filter(|(_, it)| it[0] == mark[0] && *it == mark);
    places.filter_map(|(at, _)| write_at(at)).collect()
}

/// The last write that each engine has synced.
#[derive(Default)]
pub(crate) struct Synced {
    pub(crate) log: AtomicU64,
    pub(crate) objects: AtomicU64,
    /// Must be told of each before it is answered.
    pub(crate) witness: Witness,
}

/// Whether an engine's folder is expected to hold anything.
#[derive(Clone, Copy)]
pub(crate) enum Start {
    New(Pairing),
    Existing,
}

pub(crate) struct Engines {
    pub(crate) log: Log,
    pub(crate) objects: Objects,
    pub(crate) synced: Arc<Synced>,
    pub(crate) verdict: Verdict,
    /// Also held while the lineage changes.
    pub(crate) loss: Mutex<Loss>,
    /// A scrub has ended since the start.
    pub(crate) is_scrubbed: AtomicBool,
}

impl Engines {
    pub(crate) fn open(folder: &Folder, options: &Options) -> Result<Engines> {
        if folder.data().try_exists()? && !folder.has(Mark::Creating)? {
            match contain(|| Engines::reopen(folder, options)) {
                Ok(engines) => return Ok(engines),
                Err(Trouble::Io(cause)) => return Err(Trouble::Io(cause)),
                Err(Trouble::Unreadable(file)) => {
                    sectors::note_unreadable(folder, &file);
                    return Err(Trouble::Unreadable(file));
                }
                // Only the engines have run so far, and only on what they read: a panic means bad data.
                Err(Trouble::Damaged(cause) | Trouble::Unexplained(cause)) => {
                    if options.is_only_copy {
                        return Err(Trouble::Damaged(cause));
                    }
                    let aside = folder.set_aside()?;
                    tracing::error!(
                        "THIS NODE'S DATA IS DAMAGED: {cause}. It has been moved to {}. The node starts \
                         empty, and will catch up from the other replicas",
                        aside.display()
                    );
                }
            }
        }
        contain(|| Engines::create(folder, options))
    }

    fn create(folder: &Folder, options: &Options) -> Result<Engines> {
        folder.start_afresh()?;
        let pairing = Pairing { id: rand::random(), ..Pairing::default() };
        let engines = Engines::start(folder, options, Start::New(pairing))?;
        sync_dir(&folder.data())?;
        folder.unmark(Mark::Creating)?;
        Ok(engines)
    }

    fn reopen(folder: &Folder, options: &Options) -> Result<Engines> {
        // An operator may have mended the only copy.
        if folder.has(Mark::Damaged)? && !options.is_only_copy {
            return Err(Trouble::damaged("the last run found damage, and said what it was"));
        }
        sectors::read_again(folder)?;
        let engines = Engines::start(folder, options, Start::Existing)?;
        for cell in engines.objects.half_erased() {
            engines.erase(cell)?;
        }
        Ok(engines)
    }

    fn start(folder: &Folder, options: &Options, start: Start) -> Result<Engines> {
        let synced = Arc::<Synced>::default();
        let log = Log::open(&folder.data().join("log"), options, start, synced.clone())?;
        let dir = folder.data().join("objects");
        let objects = Objects::open(&dir, options, start, log.pairing().id, synced.clone())?;
        check_pair(log.pairing(), objects.pairing())?;
        for (mark, why) in [(Mark::Suspect, "stopped without knowing why"), (Mark::Damaged, "found damage")] {
            if folder.has(mark)? {
                tracing::warn!("verifying every object, because the last run {why}");
                objects.verify()?;
                folder.unmark(mark)?;
            }
        }
        log.finish_recovery()?;
        objects.finish_recovery()?;
        let mut loss = Loss::read(folder.root())?;
        if log.receipts.show_a_write_after(log.pairing())? {
            tracing::error!(
                "the end of the log is damaged or missing, though it had been synced and may have been answered"
            );
            loss.record(true)?;
            log.receipts.discard()?;
        }
        let (of_log, of_objects) = (log.pairing().position(), objects.pairing().position());
        let ends = ends(&log, &objects)?;
        // If the last process was killed before its sync, the log's tail is so far only in memory.
        let verdict = log.begin_run(|history| {
            if let Some(remains) = log.remains.clone() {
                *history = History::upgrade(remains, ends, &options.earlier_maps, &loss);
            }
            synced.witness.begin(options, of_log, of_objects, history, &mut loss)
        })?;
        Ok(Engines { log, objects, synced, verdict, loss: Mutex::new(loss), is_scrubbed: false.into() })
    }

    pub(crate) fn cells(&self) -> Vec<CellId> {
        cells(&self.log, &self.objects).into_iter().collect()
    }

    pub(crate) fn ends(&self) -> Result<Ends> {
        ends(&self.log, &self.objects)
    }

    /// The first step commits to it, and a start after a crash takes the rest.
    pub(crate) fn erase(&self, cell: CellId) -> Result<()> {
        self.objects.begin_erasing(cell)?;
        self.log.write([(cell, &Change::Erase)])?;
        self.objects.finish_erasing(cell)
    }
}

fn cells(log: &Log, objects: &Objects) -> BTreeSet<CellId> {
    log.cells().into_iter().chain(objects.cells()).collect()
}

fn ends(log: &Log, objects: &Objects) -> Result<Ends> {
    let mut ends = Ends::new();
    for cell in cells(log, objects) {
        let stored = objects
            .last_checkpoint(cell)?
            .map(|it| unzoned_wire::Position { term: it.term, index: it.index });
        ends.extend(log.last(cell).max(stored).map(|end| (cell, end)));
    }
    Ok(ends)
}

fn check_pair(log: Pairing, objects: Pairing) -> Result<()> {
    if log.id != objects.id {
        Err(Trouble::damaged("the log and the objects come from different folders"))
    } else if objects.own < log.other {
        Err(Trouble::damaged("the objects lack writes that were synced before the log's last"))
    } else if log.own < objects.other {
        Err(Trouble::damaged("the log lacks writes that were synced before the objects' last"))
    } else {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use unzoned_wire::disk::CheckpointJob;

    use super::*;
    use crate::Identity;

    #[test]
    fn a_write_that_the_system_refuses_during_a_start_is_not_taken_for_damage() {
        let dir = tempfile::tempdir().unwrap();
        let identity = Identity { cluster: "c".into(), node: "unflushed".into() };
        let options = Options { proves: false, ..Options::new(dir.path(), identity) };
        let folder = Folder::claim(dir.path(), &options.identity).unwrap();
        let engines = Engines::open(&folder, &options).unwrap();
        let object = vec![("kept".into(), Some("value".into()))];
        engines.objects.checkpoint(CellId(0), &CheckpointJob::for_tests(1, 1, object)).unwrap();
        // The next start finishes this.
        engines.objects.begin_erasing(CellId(1)).unwrap();
        drop(engines);

        // As on a full disk, no new manifest can be written.
        let obstacle = folder.data().join("objects/manifest.unfinished");
        fs::create_dir(&obstacle).unwrap();
        assert!(matches!(Engines::open(&folder, &options), Err(Trouble::Io(_))), "sound data was set aside");
        fs::remove_dir(obstacle).unwrap();
        assert_eq!(Engines::open(&folder, &options).unwrap().cells(), [CellId(0)]);
    }
}
