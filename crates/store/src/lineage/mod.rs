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
//!
//! A disk that is not proved need not have lost anything. [`history`] says when it has.

mod earlier;
mod folder;
mod history;
mod loss;
mod note;

use std::fs;
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use postcard::fixint;
use serde::{Deserialize, Serialize};
use tracing::{error, info, warn};
use unzoned_wire::CellId;
use unzoned_wire::disk::{Claim, Milestone};

pub(crate) use self::earlier::Remains;
pub use self::folder::{DEFAULT_PROOF_DIR, drop_proof};
pub use self::history::CaughtUp;
pub(crate) use self::history::{Ends, History};
pub(crate) use self::loss::Loss;
pub use self::loss::{Shortfall, accept_loss};
pub(crate) use self::note::Note;
use self::note::{NoteFile, RETRACTED, Sequel};
use crate::Options;
use crate::error::{Result, Trouble};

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
    #[error("another process is running as this node, or has been, with another data folder")]
    Twin,
    #[error("it lacks writes to the {0} that this node had synced: it is an old copy, or has been damaged")]
    Behind(&'static str),
    #[error("it is not the one that this node last wrote to on this machine, or has been used since")]
    OtherHistory,
}

/// The last run's note, locked and unchanged.
struct Reading {
    file: NoteFile,
    boot: u64,
    /// The lineage, and when the note was written.
    proved: Result<(u64, i64), Doubt>,
    is_of_format7: bool,
    claim: Claim,
    /// Those of the displaced notes.
    twins: Vec<Claim>,
    /// The displaced notes that will claim no more.
    ended: Vec<PathBuf>,
}

impl Reading {
    fn of(
        options: &Options,
        log: Position,
        objects: Position,
        history: &mut History,
        loss: &Loss,
    ) -> io::Result<Reading> {
        let boot = folder::boot()? ^ options.generation;
        let (file, displaced) = folder::claim(&options.proof_dir, &options.identity)?;
        let mut bytes = Vec::new();
        (&file).read_to_end(&mut bytes)?;
        let changed_ms = file.metadata().map(|it| it.ctime() * 1000 + it.ctime_nsec() / 1_000_000)?;
        let both = Note::parse(&bytes);
        let proved = match &both {
            _ if !displaced.is_empty() => Err(Doubt::Twin),
            Some((note, _)) => note.vouch(boot, log, objects).and_then(|lineage| {
                (changed_ms <= note.written_ms.saturating_add(WRITE_MS))
                    .then_some((lineage, note.written_ms))
                    .ok_or(Doubt::CopiedNote)
            }),
            None if bytes.is_empty() => Err(Doubt::NoNote),
            None => Err(Doubt::DamagedNote),
        };
        let is_of_format7 = matches!(both, Some((_, Sequel::Format7(_))));
        let mut claim_of = |(note, sequel)| match sequel {
            Sequel::Claim(claim) => claim,
            Sequel::Format7(before) => history.claim_of_format7(note, before, boot, loss),
        };
        let claim = both.map(&mut claim_of).unwrap_or_default();
        let twins =
            displaced.iter().filter_map(|(path, _)| Note::read_unlocked(path)).map(claim_of).collect();
        let ended = displaced.into_iter().filter_map(|(path, has_ended)| has_ended.then_some(path)).collect();
        Ok(Reading { file: NoteFile::new(file, &bytes), boot, proved, is_of_format7, claim, twins, ended })
    }

    /// Marks the folder if it lacks what any of the notes claims. Only a folder that has it all can stand for the displaced ones.
    fn judge(&mut self, history: &mut History, loss: &mut Loss) -> io::Result<()> {
        for claim in [&self.claim].into_iter().chain(&self.twins) {
            history.judge(claim, loss, |_| true)?;
        }
        history.note_witness(&self.claim);
        for twin in &self.twins {
            if history.has_all(&self.claim) {
                history.join(&mut self.claim, twin);
            }
        }
        if !history.has_all(&self.claim) {
            self.ended.clear();
        }
        Ok(())
    }
}

fn milestone_of(note: &Note) -> Milestone {
    let &Note { lineage, run, log, written_ms: at_ms, .. } = note;
    Milestone { lineage, run, write: log.write, at_ms, ..Milestone::default() }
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

/// Keeps the note for one run. **A note is either up to date or retracted,** since one that had fallen behind
/// would vouch for an old copy.
pub(crate) struct Witness {
    run: u64,
    lineage: AtomicU64,
    /// Where the last run left the disk, or else where this one found it.
    began: OnceLock<Milestone>,
    /// The lineage that a note of format 7 has proved at this start.
    proved_by_format7: OnceLock<u64>,
    /// This run has given a milestone.
    has_testified: AtomicBool,
    /// It may give one.
    is_checked: AtomicBool,
    /// What etcd is to keep. It is apart from the note's claim, since neither need imply the other.
    for_etcd: Mutex<Option<Claim>>,
    kept: Mutex<Option<(NoteFile, Note, Claim)>>,
}

impl Default for Witness {
    fn default() -> Witness {
        Witness {
            run: rand::random(),
            lineage: AtomicU64::new(0),
            began: OnceLock::new(),
            proved_by_format7: OnceLock::new(),
            has_testified: AtomicBool::new(false),
            is_checked: AtomicBool::new(false),
            for_etcd: Mutex::default(),
            kept: Mutex::new(None),
        }
    }
}

impl Witness {
    pub(crate) fn run(&self) -> u64 {
        self.run
    }

    pub(crate) fn note_checked(&self) {
        self.is_checked.store(true, Ordering::Release);
    }

    pub(crate) fn is_checked(&self) -> bool {
        self.is_checked.load(Ordering::Acquire)
    }

    /// Judges what the engines were found to hold, and takes over the note. Call it before the run's first
    /// write to an existing store, which the old note would take for a stranger's.
    pub(crate) fn begin(
        &self,
        options: &Options,
        log: Position,
        objects: Position,
        history: &mut History,
        loss: &mut Loss,
    ) -> Result<Verdict> {
        let no_place = |error: io::Error| Doubt::NoPlace(error.to_string());
        let mut reading = if options.proves {
            Reading::of(options, log, objects, history, loss).map_err(no_place)
        } else {
            Err(Doubt::TurnedOff)
        };
        if loss.code().is_none() && loss.has_any_mark() {
            history.accept_loss();
        } else if loss.code().is_none() && !history.owed.is_empty() {
            // The mark has been deleted.
            loss.record(false)?;
        }
        loss.follow(history);
        if let Ok(reading) = &mut reading {
            reading.judge(history, loss)?;
        }
        let attempt = reading.and_then(|reading| self.take_over(reading, log, objects).map_err(no_place));
        let verdict = attempt.or_else(|doubt| {
            drop_proof(&options.proof_dir, &options.identity)
                .map(|()| Verdict { lineage: rand::random(), doubt: Some(doubt) })
        })?;
        self.lineage.store(verdict.lineage, Ordering::Release);
        self.is_checked.store(!options.awaits_check, Ordering::Release);
        Ok(verdict)
    }

    fn take_over(&self, reading: Reading, log: Position, objects: Position) -> io::Result<Verdict> {
        let Reading { mut file, boot, proved, is_of_format7, claim, ended, .. } = reading;
        let lineage = proved.as_ref().map_or_else(|_| rand::random(), |&(lineage, _)| lineage);
        let mut note = Note { boot, lineage, run: self.run, log, objects, written_ms: 0 };
        file.write(&mut note, &claim)?;
        // One that stays only costs the next start its proof.
        ended.iter().for_each(|path| drop(fs::remove_file(path)));
        let at_ms = proved.as_ref().map_or(note.written_ms, |&(_, at_ms)| at_ms);
        self.began.get_or_init(|| Milestone { at_ms, ..milestone_of(&note) });
        if is_of_format7 && proved.is_ok() {
            self.proved_by_format7.get_or_init(|| lineage);
        }
        *self.kept.lock() = Some((file, note, claim));
        Ok(Verdict { lineage, doubt: proved.err() })
    }

    pub(crate) fn lineage(&self) -> u64 {
        self.lineage.load(Ordering::Acquire)
    }

    pub(crate) fn milestone(&self) -> Option<Milestone> {
        let is_checked = self.is_checked();
        self.has_testified.fetch_or(is_checked, Ordering::AcqRel);
        let kept = self.kept.lock();
        let (_, note, noted) = kept.as_ref().filter(|_| is_checked)?;
        // An etcd that had nothing learns what the note knows.
        let claim = self.for_etcd.lock().get_or_insert_with(|| noted.clone()).clone();
        Some(Milestone { claim: Some(claim), ..milestone_of(note) })
    }

    pub(crate) fn has_testified(&self) -> bool {
        self.has_testified.load(Ordering::Acquire)
    }

    /// Judges what etcd has, and takes it up, so that this run's milestones do not erase it. Returns whether it shows a new
    /// loss in a cell that `is_here`.
    pub(crate) fn hear_of(
        &self,
        witnessed: &Milestone,
        history: &mut History,
        loss: &mut Loss,
        is_here: impl Fn(&CellId) -> bool,
    ) -> io::Result<bool> {
        let mut is_loss = self.has_gone_back(witnessed);
        is_loss.then(|| loss.record(true)).transpose()?;
        if let Some(claim) = history.claim_of_milestone(witnessed, self.proved_by_format7.get().copied()) {
            is_loss |= history.judge(&claim, loss, is_here)?;
            if !history.inheritance.has_outlived(witnessed) {
                history.note_witness(&claim);
            }
            history.join(self.for_etcd.lock().get_or_insert_default(), &claim);
        }
        Ok(is_loss)
    }

    /// Whether the note has gone back with the disk. `witnessed` is not one that this run remembers giving.
    fn has_gone_back(&self, witnessed: &Milestone) -> bool {
        let is_ahead_of = |it: &Milestone| witnessed.lineage == it.lineage && witnessed.write > it.write;
        // Without a claim, its number is judged as one.
        let has_claim = witnessed.claim.is_some() || witnessed.claim8.is_some();
        witnessed.run == self.run || has_claim && self.began.get().is_some_and(is_ahead_of)
    }

    /// Whether the clocks say that this node has since run under another lineage, which it may have voted under.
    pub(crate) fn is_superseded_by(&self, witnessed: &Milestone) -> bool {
        self.began.get().is_some_and(|it| witnessed.lineage != it.lineage && witnessed.at_ms > it.at_ms)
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
        self.update(|note, _| note.lineage = self.lineage())
    }

    pub(crate) fn log_synced(&self, write: u64, history: &History) -> Result<()> {
        self.for_etcd.lock().iter_mut().for_each(|claim| history.tell(claim));
        self.update(|note, claim| {
            note.log = Position { run: self.run, write };
            history.tell(claim);
        })
    }

    pub(crate) fn objects_synced(&self, write: u64) -> Result<()> {
        self.update(|note, _| note.objects = Position { run: self.run, write })
    }

    fn update(&self, change: impl FnOnce(&mut Note, &mut Claim)) -> Result<()> {
        let mut kept = self.kept.lock();
        let Some((file, note, claim)) = &mut *kept else { return Ok(()) };
        change(note, claim);
        let Err(error) = file.write(note, claim) else { return Ok(()) };
        drop(kept);
        warn!(%error, "cannot update the note in memory, so the next start will not prove the disk");
        self.retract()
    }

    /// Makes sure that the next start draws a new lineage. The claim stays, if the note can be written.
    pub(crate) fn retract(&self) -> Result<()> {
        let mut kept = self.kept.lock();
        if let Some((file, note, claim)) = &mut *kept
            && file.write(&mut Note { boot: RETRACTED, ..*note }, claim).is_err()
        {
            file.empty().map_err(|error| Trouble::Io(format!("emptying the note in memory: {error}")))?;
        }
        *kept = None;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use super::note::tests::A_NOTE;
    use super::*;

    #[test]
    fn only_a_milestone_from_after_the_last_run_refutes_the_proof() {
        let claim = Some(Claim::default());
        let began = Milestone { lineage: 9, run: 2, write: 100, claim, at_ms: 5000, ..Milestone::default() };
        let witness = Witness { run: 2, began: began.clone().into(), ..Witness::default() };
        let refutes = |lineage, write, at_ms| {
            let witnessed = Milestone { lineage, run: 1, write, at_ms, ..began.clone() };
            witness.has_gone_back(&witnessed) || witness.is_superseded_by(&witnessed)
        };
        assert!(!refutes(9, 100, 9000) && refutes(9, 101, 1000));
        assert!(!refutes(8, 100, 5000) && !refutes(8, 101, 1000) && refutes(8, 1, 5001));
        assert!(witness.has_gone_back(&began));
    }

    #[test]
    fn a_note_that_cannot_be_updated_is_emptied_or_else_the_write_fails() {
        let path = tempfile::NamedTempFile::new().unwrap();
        let keeping = |file| Witness {
            run: 2,
            kept: Mutex::new(Some((NoteFile::new(file, &[]), A_NOTE, Claim::default()))),
            ..Witness::default()
        };
        let read_only = keeping(File::open(&path).unwrap());
        assert!(
            read_only.log_synced(2, &History::default()).is_err() && read_only.objects_synced(2).is_err()
        );

        // A file that can shrink, but not take a whole note.
        #[cfg(target_os = "linux")]
        {
            use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
            let file = File::from(memfd_create("note", MemfdFlags::ALLOW_SEALING).unwrap());
            file.set_len(8).unwrap();
            fcntl_add_seals(&file, SealFlags::GROW).unwrap();
            keeping(file.try_clone().unwrap()).log_synced(2, &History::default()).unwrap();
            assert_eq!(file.metadata().unwrap().len(), 0);
        }
    }
}
