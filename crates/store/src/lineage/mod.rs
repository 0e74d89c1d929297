//! Proves at a start that the disk has lost nothing that it answered for.
//!
//! A disk cannot say whether it is old, but the machine's memory can. A *note* there outlives the process,
//! and names the last write that each engine has synced. It is rewritten after every sync, before anybody is
//! answered. The next start keeps the note's lineage only if both engines have those writes.
//!
//! A write's number is not enough to name it: two copies of a folder that have each been run both have a write
//! number 100. So each write also carries the random number of its *run*, from one opening to the next.
//!
//! The note proves too much if the machine's memory has gone back with its disk, or the node has run elsewhere since.
//! Only others can know that. When they say so, the lineage is *withdrawn*, and the run goes on under a new one.

mod count;
mod folder;
mod loss;

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use postcard::fixint;
use serde::{Deserialize, Serialize};
use tracing::{error, info, warn};
use unzoned_wire::disk::Milestone;

use self::count::{Count, Unchecked};
pub use self::folder::{DEFAULT_PROOF_DIR, drop_proof};
pub use self::loss::accept_loss;
pub(crate) use self::loss::{ALL_CELLS, Cells, Loss, bit};
use crate::error::{Result, Trouble};
use crate::{Options, record};

const NOTE: &[u8] = b"note";
const EARLIER: &[u8] = b"earlier";
/// Of a [`Note`]'s record. An [`Earlier`] may follow it.
const NOTE_BYTES: usize = 72;
/// More than both have.
const MAX_NOTE_BYTES: u64 = 256;
/// A write of the note that takes longer than this costs the proof, if it is the last.
const WRITE_MS: i64 = 250;

/// Names one write of one engine, and with it all that came before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Position {
    #[serde(with = "fixint::le")]
    pub(crate) run: u64,
    #[serde(with = "fixint::le")]
    pub(crate) write: u64,
}

/// Where the log and the objects were at each of the last starts that could not prove the disk. The folder may have come
/// from another machine then, whose note still names that place.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Arrivals(Vec<(Position, Position)>);

impl Arrivals {
    const KEPT: usize = 1024;

    pub(crate) fn push(&mut self, log: Position, objects: Position) {
        self.0.insert(0, (log, objects));
        self.0.truncate(Arrivals::KEPT);
    }

    /// Whether the folder once had all that this note knows of, and has only been written since.
    fn have_passed(&self, note: &Note) -> bool {
        self.0.iter().any(|&(log, objects)| note.vouch(note.boot, log, objects).is_ok())
    }
}

/// Always the same size, so that one small write replaces it. A kill cannot tear that.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Note {
    #[serde(with = "fixint::le")]
    boot: u64,
    #[serde(with = "fixint::le")]
    lineage: u64,
    /// The run that keeps this note. It is named here before it writes anything.
    #[serde(with = "fixint::le")]
    run: u64,
    log: Position,
    objects: Position,
    /// A file that the kernel says was changed later than this has been put back from a copy.
    #[serde(with = "fixint::le")]
    written_ms: i64,
}

/// The note from before a loss, kept for as long as that lasts. The node may have been started on the wrong folder, or on
/// an empty one, and this knows the right one when it is put back.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Earlier {
    note: Note,
    /// The cells that have logged entries since, which the right folder lacks.
    #[serde(with = "fixint::le")]
    touched: Cells,
}

/// Why a disk is not proved.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Doubt {
    #[error("the proof is turned off")]
    TurnedOff,
    #[error("no note can be kept in memory: {0}")]
    NoPlace(String),
    #[error("the machine has no note of it, as after a reboot, a disk fault or a first start")]
    NoNote,
    #[error("its note is damaged")]
    DamagedNote,
    #[error("its note is from before the machine's last reboot, or its return to a snapshot")]
    OtherBoot,
    #[error("its note has been put back from a copy")]
    CopiedNote,
    #[error("another process is running as this node, with another data folder")]
    Twin,
    #[error("it lacks writes to the {0} that this node had synced: it is an old copy, or has been damaged")]
    Behind(&'static str),
    #[error("it is not the one that this node last wrote to on this machine, or has been used since")]
    OtherHistory,
}

impl Note {
    fn write_to(&mut self, file: &File, earlier: Option<Earlier>) -> io::Result<()> {
        // Straight from the kernel, whose clock stamps the file, whatever a library makes of the time.
        let now = rustix::time::clock_gettime(rustix::time::ClockId::Realtime);
        self.written_ms = now.tv_sec * 1000 + now.tv_nsec / 1_000_000;
        let earlier = earlier.map_or(Vec::new(), |it| record::encode(EARLIER, &it));
        file.write_all_at(&[record::encode(NOTE, self), earlier].concat(), 0)
    }

    fn milestone(&self, count: Count) -> Milestone {
        let (write, skips_to) = (count.at(self.log.write), count.skips_to);
        Milestone { lineage: self.lineage, run: self.run, write, skips_to, at_ms: self.written_ms }
    }

    fn vouch(&self, boot: u64, log: Position, objects: Position) -> Result<u64, Doubt> {
        if self.boot != boot {
            return Err(Doubt::OtherBoot);
        }
        for (engine, noted, found) in [("log", self.log, log), ("objects", self.objects, objects)] {
            if found.write < noted.write {
                return Err(Doubt::Behind(engine));
            }
            // The last run may have been killed between a write and its note.
            if found != noted && found.run != self.run {
                return Err(Doubt::OtherHistory);
            }
        }
        Ok(self.lineage)
    }
}

/// The last run's note, locked and unchanged.
struct Reading {
    file: File,
    boot: u64,
    /// The lineage, and when the note was written.
    proved: Result<(u64, i64), Doubt>,
    /// What a folder must have, if it is to have lost nothing but in the cells that have been touched.
    earlier: Option<Earlier>,
}

impl Reading {
    fn of(options: &Options, log: Position, objects: Position, arrivals: &Arrivals) -> io::Result<Reading> {
        let boot = folder::boot()? ^ options.generation;
        let (file, was_in_use) = folder::claim(&options.proof_dir, &options.identity)?;
        let mut bytes = Vec::new();
        (&file).take(MAX_NOTE_BYTES).read_to_end(&mut bytes)?;
        let changed_ms = file.metadata().map(|it| it.ctime() * 1000 + it.ctime_nsec() / 1_000_000)?;
        let (first, rest) = bytes.split_at(NOTE_BYTES.min(bytes.len()));
        let second = || (!rest.is_empty()).then(|| record::decode::<Earlier>(EARLIER, rest)).transpose();
        let both = record::decode::<Note>(NOTE, first).and_then(|note| Ok((note, second()?)));
        let proved = match &both {
            _ if was_in_use => Err(Doubt::Twin),
            Ok((note, _)) => note.vouch(boot, log, objects).and_then(|lineage| {
                (changed_ms <= note.written_ms.saturating_add(WRITE_MS))
                    .then_some((lineage, note.written_ms))
                    .ok_or(Doubt::CopiedNote)
            }),
            Err(_) if bytes.is_empty() => Err(Doubt::NoNote),
            Err(_) => Err(Doubt::DamagedNote),
        };
        let earlier = match (&proved, both) {
            (Ok(_), Ok((_, earlier))) => earlier,
            (Err(Doubt::Behind(_) | Doubt::OtherHistory), Ok((note, earlier)))
                if earlier.is_some() || !arrivals.have_passed(&note) =>
            {
                earlier.or(Some(Earlier { note, touched: 0 }))
            }
            _ => None,
        };
        Ok(Reading { file, boot, proved, earlier })
    }
}

/// What a start has found.
pub(crate) struct Verdict {
    pub(crate) lineage: u64,
    pub(crate) doubt: Option<Doubt>,
}

impl Verdict {
    pub(crate) fn log(&self) {
        const COST: &str = "Its replicas will catch up before they count";
        match &self.doubt {
            None => info!("the disk is proved to be current"),
            Some(doubt @ (Doubt::TurnedOff | Doubt::NoNote | Doubt::OtherBoot)) => {
                info!("the disk is not proved to be current: {doubt}. {COST}");
            }
            Some(doubt) => warn!("the disk is not proved to be current: {doubt}. {COST}"),
        }
    }
}

/// Keeps the note for one run. **A note is either up to date or gone,** since one that had fallen behind
/// would vouch for an old copy.
pub(crate) struct Witness {
    run: u64,
    lineage: AtomicU64,
    /// Where the last run left the disk, or else where this one found it.
    began: OnceLock<Milestone>,
    /// The right folder is back, so what others have seen of the runs in between tells nothing new.
    is_put_back: AtomicBool,
    /// This run has given a milestone.
    has_testified: AtomicBool,
    count: Mutex<Count>,
    /// With the count that the first run which has not heard from etcd had found.
    unchecked: Mutex<Option<(Unchecked, u64)>>,
    kept: Mutex<Option<(File, Note, Option<Earlier>)>>,
}

impl Default for Witness {
    fn default() -> Witness {
        Witness {
            run: rand::random(),
            lineage: AtomicU64::new(0),
            began: OnceLock::new(),
            is_put_back: AtomicBool::new(false),
            has_testified: AtomicBool::new(false),
            count: Mutex::default(),
            unchecked: Mutex::new(None),
            kept: Mutex::new(None),
        }
    }
}

impl Witness {
    pub(crate) fn run(&self) -> u64 {
        self.run
    }

    /// Gives no milestone until [`Witness::note_checked`]. Call it before [`Witness::begin`], with the log's last write.
    pub(crate) fn await_check(&self, data: &Path, write: u64) -> Result<()> {
        let found = self.count.lock().at(write);
        *self.unchecked.lock() = Some(Unchecked::keep(data, found)?);
        Ok(())
    }

    pub(crate) fn note_checked(&self) -> Result<()> {
        let mut unchecked = self.unchecked.lock();
        unchecked.iter().try_for_each(|(file, _)| file.remove())?;
        *unchecked = None;
        Ok(())
    }

    /// Judges what the engines were found to hold, and takes over the note. Call it before the run's first
    /// write to an existing store, which the old note would take for a stranger's.
    pub(crate) fn begin(
        &self,
        options: &Options,
        log: Position,
        objects: Position,
        arrivals: &Arrivals,
        loss: &mut Loss,
    ) -> Result<Verdict> {
        let no_place = |error: io::Error| Doubt::NoPlace(error.to_string());
        let mut reading = if options.proves {
            Reading::of(options, log, objects, arrivals).map_err(no_place)
        } else {
            Err(Doubt::TurnedOff)
        };
        // The old note is the only evidence, so it stays until this is durable.
        if let Ok(Reading { boot, proved, earlier, .. }) = &mut reading {
            if proved.is_ok() {
                earlier.take_if(|_| loss.code().is_none());
            } else if let Some(Earlier { touched, .. }) =
                earlier.take_if(|it| it.note.vouch(*boot, log, objects).is_ok())
            {
                self.is_put_back.store(true, Ordering::Release);
                (touched != 0).then(|| loss.record(touched)).transpose()?;
            } else if earlier.is_some() {
                loss.record(ALL_CELLS)?;
            }
        }
        let attempt = reading.and_then(|reading| self.take_over(reading, log, objects).map_err(no_place));
        let verdict = attempt.or_else(|doubt| {
            drop_proof(&options.proof_dir, &options.identity)
                .map(|()| Verdict { lineage: rand::random(), doubt: Some(doubt) })
        })?;
        self.lineage.store(verdict.lineage, Ordering::Release);
        Ok(verdict)
    }

    fn take_over(&self, reading: Reading, log: Position, objects: Position) -> io::Result<Verdict> {
        let Reading { file, boot, proved, earlier } = reading;
        if earlier.is_none() {
            file.set_len(if proved.is_ok() { NOTE_BYTES as u64 } else { 0 })?;
        }
        let lineage = proved.as_ref().map_or_else(|_| rand::random(), |&(lineage, _)| lineage);
        let mut note = Note { boot, lineage, run: self.run, log, objects, written_ms: 0 };
        note.write_to(&file, earlier)?;
        let at_ms = proved.as_ref().map_or(note.written_ms, |&(_, at_ms)| at_ms);
        let found = note.milestone(*self.count.lock());
        let write = self.unchecked.lock().as_ref().map_or(found.write, |&(_, count)| count);
        self.began.get_or_init(|| Milestone { at_ms, write, ..found });
        *self.kept.lock() = Some((file, note, earlier));
        Ok(Verdict { lineage, doubt: proved.err() })
    }

    pub(crate) fn lineage(&self) -> u64 {
        self.lineage.load(Ordering::Acquire)
    }

    pub(crate) fn milestone(&self) -> Option<Milestone> {
        let (count, is_checked) = (*self.count.lock(), self.unchecked.lock().is_none());
        self.has_testified.fetch_or(is_checked, Ordering::AcqRel);
        self.kept.lock().as_ref().filter(|_| is_checked).map(|(_, note, _)| note.milestone(count))
    }

    pub(crate) fn has_testified(&self) -> bool {
        self.has_testified.load(Ordering::Acquire)
    }

    pub(crate) fn count_on_from(&self, witnessed: Milestone) {
        self.count.lock().hear_of(witnessed, self.lineage());
    }

    /// What the log is to record as skipped, if this write of it has entries.
    pub(crate) fn skip_due(&self, write: u64) -> Option<u64> {
        self.count.lock().skip_due(write)
    }

    /// Only once the log has that durably.
    pub(crate) fn set_skipped(&self, skipped: u64) {
        self.count.lock().skipped = skipped;
    }

    /// Whether this node may have been further than this run knows. `witnessed` is not one that this run remembers giving.
    pub(crate) fn is_refuted_by(&self, witnessed: Milestone) -> bool {
        self.began.get().is_some_and(|began| match witnessed.lineage == began.lineage {
            _ if witnessed.run == self.run => true,
            true => witnessed.write > began.write,
            // The other disk has counted from 0, if etcd had lost its data by then.
            false => self.is_behind(witnessed) || witnessed.at_ms > began.at_ms,
        })
    }

    /// Whether this node has written more than this run found on the disk, under whichever lineage.
    pub(crate) fn is_behind(&self, witnessed: Milestone) -> bool {
        witnessed.run == self.run
            || !self.is_put_back.load(Ordering::Acquire)
                && self.began.get().is_some_and(|began| witnessed.write > began.write)
    }

    /// Draws a new lineage, unless this one has been withdrawn already.
    pub(crate) fn withdraw(&self, lineage: u64) -> Result<()> {
        // A machine that goes back to one snapshot twice has the same dice both times, but not the same nanosecond.
        let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
        let new = xxhash_rust::xxh3::xxh3_64_with_seed(&now.to_le_bytes(), rand::random());
        if self.lineage.compare_exchange(lineage, new, Ordering::AcqRel, Ordering::Acquire).is_err() {
            return Ok(());
        }
        error!(
            "this node has been further than its disk: its machine has gone back to a snapshot, or it has run \
             elsewhere meanwhile. Its replicas will catch up before they count again"
        );
        self.update(0, |note| note.lineage = self.lineage())
    }

    /// The loss has been made good or accepted, so the folder from before it is an old copy like any other.
    pub(crate) fn forget_earlier(&self) -> Result<()> {
        if let Some((file, _, earlier)) = &mut *self.kept.lock() {
            file.set_len(NOTE_BYTES as u64)?;
            *earlier = None;
        }
        // To cut the file has changed its time.
        self.update(0, |_| {})
    }

    /// `touched` are the cells that have entries in that write.
    pub(crate) fn log_synced(&self, write: u64, touched: Cells) -> Result<()> {
        self.update(touched, |note| note.log = Position { run: self.run, write })
    }

    pub(crate) fn objects_synced(&self, write: u64) -> Result<()> {
        self.update(0, |note| note.objects = Position { run: self.run, write })
    }

    fn update(&self, touched: Cells, change: impl FnOnce(&mut Note)) -> Result<()> {
        let mut kept = self.kept.lock();
        let Some((file, note, earlier)) = &mut *kept else { return Ok(()) };
        earlier.iter_mut().for_each(|it| it.touched |= touched);
        change(note);
        let Err(error) = note.write_to(file, *earlier) else { return Ok(()) };
        drop(kept);
        warn!(%error, "cannot update the note in memory, so the next start will not prove the disk");
        self.retract()
    }

    /// Makes sure that the next start draws a new lineage.
    pub(crate) fn retract(&self) -> Result<()> {
        let mut kept = self.kept.lock();
        if let Some((file, ..)) = &*kept {
            file.set_len(0).map_err(|error| Trouble::Io(format!("emptying the note in memory: {error}")))?;
        }
        *kept = None;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: Position = Position { run: 1, write: 1 };
    const A_NOTE: Note = Note { written_ms: 0, boot: 7, lineage: 9, run: 2, log: FIRST, objects: FIRST };

    #[test]
    fn a_note_has_the_size_by_which_it_is_told_from_what_follows() {
        assert_eq!(record::encode(NOTE, &A_NOTE).len(), NOTE_BYTES);
    }

    #[test]
    fn a_note_from_another_boot_proves_nothing() {
        assert_eq!(A_NOTE.vouch(7, FIRST, FIRST), Ok(9));
        assert_eq!(A_NOTE.vouch(8, FIRST, FIRST), Err(Doubt::OtherBoot));
    }

    #[test]
    fn a_write_that_is_not_noted_must_be_the_last_runs() {
        let second = |run| Position { run, write: 2 };
        assert_eq!(A_NOTE.vouch(7, second(2), second(2)), Ok(9));
        assert_eq!(A_NOTE.vouch(7, second(3), FIRST), Err(Doubt::OtherHistory));
        assert_eq!(A_NOTE.vouch(7, FIRST, second(1)), Err(Doubt::OtherHistory));
    }

    #[test]
    fn only_a_milestone_from_after_the_last_run_refutes_the_proof() {
        let began = Milestone { lineage: 9, run: 2, write: 100, skips_to: 0, at_ms: 5000 };
        let witness = Witness { run: 2, began: began.into(), ..Witness::default() };
        let refutes = |lineage, write, at_ms| {
            witness.is_refuted_by(Milestone { lineage, run: 1, write, at_ms, ..began })
        };
        assert!(!refutes(9, 100, 9000) && refutes(9, 101, 1000));
        assert!(!refutes(8, 100, 5000) && refutes(8, 101, 1000) && refutes(8, 1, 5001));
        assert!(witness.is_refuted_by(began));
    }

    #[test]
    fn a_note_that_cannot_be_updated_is_emptied_or_else_the_write_fails() {
        let path = tempfile::NamedTempFile::new().unwrap();
        let keeping =
            |file| Witness { run: 2, kept: Mutex::new(Some((file, A_NOTE, None))), ..Witness::default() };
        let read_only = keeping(File::open(&path).unwrap());
        assert!(read_only.log_synced(2, 0).is_err() && read_only.objects_synced(2).is_err());

        // A file that can shrink, but not take a whole note.
        #[cfg(target_os = "linux")]
        {
            use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
            let file = File::from(memfd_create("note", MemfdFlags::ALLOW_SEALING).unwrap());
            file.set_len(8).unwrap();
            fcntl_add_seals(&file, SealFlags::GROW).unwrap();
            keeping(file.try_clone().unwrap()).log_synced(2, 0).unwrap();
            assert_eq!(file.metadata().unwrap().len(), 0);
        }
    }
}
