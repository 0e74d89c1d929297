//! Opens a folder in two steps: it is judged, and only then written to.
//!
//! [`Findings::of`] reads the log, the manifest, the receipt and the marks. All that cuts, deletes or stamps needs its result, so
//! a start that refuses leaves every file as it was, and an operator can still put the right ones back.

use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::engines::{Engines, Pairing, Start, Synced, ends};
use crate::error::{Result, Trouble, contain};
use crate::folder::{Folder, Mark};
use crate::lineage::{Ends, History, Loss, Shortfall};
use crate::log::Log;
use crate::objects::{Objects, format6};
use crate::record::sync_dir;
use crate::{Identity, OpenError, Options, sectors};

/// Damaged data is set aside, and the store starts empty, unless it is the only copy.
pub(crate) fn open(folder: &Folder, options: &Options) -> Result<Engines, OpenError> {
    let dir = || folder.root().to_owned();
    match contain(|| reopen(folder, options)) {
        Ok(Reopened::Engines(engines)) => return Ok(*engines),
        Ok(Reopened::Nothing) => {}
        Ok(Reopened::Short(shortfall)) => return Err(OpenError::ShortLog { dir: dir(), shortfall }),
        Err(Trouble::Io(cause)) => return Err(OpenError::io(dir(), cause)),
        Err(ref trouble @ Trouble::Unreadable(ref file)) => {
            sectors::note_unreadable(folder, file);
            return Err(OpenError::io(dir(), trouble));
        }
        // Only the engines have run so far, and only on what they read: a panic means bad data.
        Err(Trouble::Damaged(cause) | Trouble::Unexplained(cause)) => {
            if options.is_only_copy {
                return Err(OpenError::OnlyCopyDamaged { dir: dir(), cause });
            }
            let aside = folder.set_aside().map_err(|error| OpenError::io(dir(), error))?;
            tracing::error!(
                "THIS NODE'S DATA IS DAMAGED: {cause}. It has been moved to {}. The node starts \
                 empty, and will catch up from the other replicas",
                aside.display()
            );
        }
    }
    contain(|| create(folder, options)).map_err(|trouble| OpenError::io(dir(), trouble))
}

/// See [`Store::make_room`](crate::Store::make_room).
pub(crate) fn make_room(dir: &Path) -> Option<()> {
    let options = Options::new(dir, Identity::read(dir).ok()??);
    let folder = Folder::claim(dir, &options.identity).ok()?;
    let delete_strays = || {
        // To judge objects of format 6 converts them.
        if !folder.has_data()? || format6::is_in(&folder.data().join("objects"))? {
            return Ok(());
        }
        let findings = Findings::of(&folder, &options, Start::Existing)?;
        if findings.shortfall.is_none() { findings.objects.finish_recovery() } else { Ok(()) }
    };
    contain(delete_strays).ok()
}

enum Reopened {
    Engines(Box<Engines>),
    Nothing,
    Short(Shortfall),
}

fn reopen(folder: &Folder, options: &Options) -> Result<Reopened> {
    if !folder.has_data()? {
        return Ok(Reopened::Nothing);
    }
    // An operator may have mended the only copy.
    if folder.has(Mark::Damaged)? && !options.is_only_copy {
        return Err(Trouble::damaged("the last run found damage, and said what it was"));
    }
    let mut findings = Findings::of(folder, options, Start::Existing)?;
    match findings.shortfall.clone() {
        Some(shortfall) if findings.loss.takes_as_accepted(&shortfall) => {}
        Some(shortfall) if options.is_only_copy => {
            shortfall.ask_for_consent(folder.root())?;
            return Ok(Reopened::Short(shortfall));
        }
        Some(_) => {
            tracing::error!(
                "the end of the log is damaged or missing, though it had been synced and may have been answered"
            );
            findings.loss.record(true)?;
        }
        None => {}
    }
    findings.take_over(folder, options).map(|engines| Reopened::Engines(engines.into()))
}

fn create(folder: &Folder, options: &Options) -> Result<Engines> {
    folder.stamp()?;
    folder.start_afresh()?;
    let pairing = Pairing { id: rand::random(), ..Pairing::default() };
    let engines = Findings::of(folder, options, Start::New(pairing))?.take_over(folder, options)?;
    sync_dir(&folder.data())?;
    folder.unmark(Mark::Creating)?;
    Ok(engines)
}

/// A log and objects that are sound, and belong together.
struct Findings {
    log: Log,
    objects: Objects,
    synced: Arc<Synced>,
    ends: Ends,
    loss: Loss,
    shortfall: Option<Shortfall>,
}

impl Findings {
    /// Changes no file that the store has. Objects of format 6 are copied, since their own engine writes whenever it reads.
    fn of(folder: &Folder, options: &Options, start: Start) -> Result<Findings> {
        sectors::read_again(folder)?;
        let synced = Arc::<Synced>::default();
        let log = Log::open(&folder.data().join("log"), options, start, synced.clone())?;
        let dir = folder.data().join("objects");
        if format6::is_in(&dir)? {
            folder.stamp()?;
        }
        let objects = Objects::open(&dir, options, start, log.pairing().id, synced.clone())?;
        check_pair(log.pairing(), objects.pairing())?;
        for (mark, why) in [(Mark::Suspect, "stopped without knowing why"), (Mark::Damaged, "found damage")] {
            if folder.has(mark)? {
                tracing::warn!("verifying every object, because the last run {why}");
                objects.verify()?;
            }
        }
        let shortfall = log.receipts.last(log.pairing().id)?.and_then(|it| Shortfall::of(log.pairing(), it));
        let (ends, loss) = (ends(&log, &objects)?, Loss::read(folder.root())?);
        Ok(Findings { log, objects, synced, ends, loss, shortfall })
    }

    /// Any shortfall must have been accepted, or recorded as a loss.
    fn take_over(self, folder: &Folder, options: &Options) -> Result<Engines> {
        let Findings { log, objects, synced, ends, mut loss, shortfall } = self;
        folder.stamp()?;
        sectors::forget(folder)?;
        [Mark::Suspect, Mark::Damaged].into_iter().try_for_each(|mark| folder.unmark(mark))?;
        Shortfall::stop_asking(folder.root())?;
        log.finish_recovery()?;
        objects.finish_recovery()?;
        if shortfall.is_some() {
            log.receipts.discard()?;
        }
        let (of_log, of_objects) = (log.pairing().position(), objects.pairing().position());
        // If the last process was killed before its sync, the log's tail is so far only in memory.
        let verdict = log.begin_run(|history| {
            if let Some(remains) = log.remains.clone() {
                *history = History::upgrade(remains, ends, &options.earlier_maps, &loss);
            }
            synced.witness.begin(options, of_log, of_objects, history, &mut loss)
        })?;
        let engines =
            Engines { log, objects, synced, verdict, loss: Mutex::new(loss), is_scrubbed: false.into() };
        engines.objects.half_erased().into_iter().try_for_each(|cell| engines.erase(cell))?;
        Ok(engines)
    }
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

    use unzoned_wire::CellId;
    use unzoned_wire::disk::CheckpointJob;

    use super::*;

    #[test]
    fn a_write_that_the_system_refuses_during_a_start_is_not_taken_for_damage() {
        let dir = tempfile::tempdir().unwrap();
        let identity = Identity { cluster: "c".into(), node: "unflushed".into() };
        let options = Options { proves: false, ..Options::new(dir.path(), identity) };
        let folder = Folder::claim(dir.path(), &options.identity).unwrap();
        let engines = open(&folder, &options).unwrap();
        let object = vec![("kept".into(), Some("value".into()))];
        engines.objects.checkpoint(CellId(0), &CheckpointJob::for_tests(1, 1, object)).unwrap();
        // The next start finishes this.
        engines.objects.begin_erasing(CellId(1)).unwrap();
        drop(engines);

        // As on a full disk, no new manifest can be written.
        let obstacle = folder.data().join("objects/manifest.unfinished");
        fs::create_dir(&obstacle).unwrap();
        assert!(matches!(open(&folder, &options), Err(OpenError::Io { .. })), "sound data was set aside");
        fs::remove_dir(obstacle).unwrap();
        assert_eq!(open(&folder, &options).unwrap().cells(), [CellId(0)]);
    }
}
