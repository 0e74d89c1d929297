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

mod bounds;
mod folder;
mod format7;
mod history;
mod loss;

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use postcard::fixint;
use serde::{Deserialize, Serialize};
use tracing::{error, info, warn};
use unzoned_wire::disk::{Claim, Milestone, Stamp};

pub use self::folder::{DEFAULT_PROOF_DIR, drop_proof};
use self::format7::Earlier;
pub(crate) use self::history::{End, History, Stretch};
use self::loss::Cells;
pub use self::loss::accept_loss;
pub(crate) use self::loss::{ALL_CELLS, Loss, bit};
use crate::error::{Result, Trouble};
use crate::{Options, record};

const NOTE: &[u8] = b"note";
const CLAIM: &[u8] = b"claim";
/// What followed a note in format 7, during a loss.
const EARLIER: &[u8] = b"earlier";
/// Of a [`Note`]'s record. A [`Claim`]'s follows it, and then zeros.
const NOTE_BYTES: usize = 72;
const FILE_BYTES: usize = 1024;
/// Of an earlier release's file, whose claim has no ends.
const SHORT_FILE_BYTES: usize = 160;
/// The boot of a note that is to prove nothing.
const RETRACTED: u64 = 0;
/// A write of the note that takes longer than this costs the proof, if it is the last.
const WRITE_MS: i64 = 250;
/// A read that meets a twin's write may be torn. A note that fails so many is damaged.
const READS: usize = 100;

/// Names one write of one engine, and with it all that came before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Position {
    #[serde(with = "fixint::le")]
    pub(crate) run: u64,
    #[serde(with = "fixint::le")]
    pub(crate) write: u64,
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

/// What follows a [`Note`] in its file.
enum Sequel {
    Claim(Box<Claim>),
    Format7(Option<Earlier>),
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

impl Note {
    fn write_to(&mut self, file: &File, claim: Claim) -> io::Result<()> {
        // Straight from the kernel, whose clock stamps the file, whatever a library makes of the time.
        let now = rustix::time::clock_gettime(rustix::time::ClockId::Realtime);
        self.written_ms = now.tv_sec * 1000 + now.tv_nsec / 1_000_000;
        let mut bytes = [record::encode(NOTE, self), record::encode(CLAIM, &claim)].concat();
        bytes.resize(FILE_BYTES, 0);
        file.write_all_at(&bytes, 0)
    }

    /// `None` if it is damaged.
    fn parse(bytes: &[u8]) -> Option<(Note, Sequel)> {
        let (first, rest) = bytes.split_at_checked(NOTE_BYTES)?;
        let note = record::decode(NOTE, first).ok()?;
        if bytes.len() == FILE_BYTES && record::begins::<Claim>(CLAIM, rest) {
            return Some((note, Sequel::Claim(postcard::from_bytes(rest).ok()?)));
        }
        if bytes.len() == SHORT_FILE_BYTES && record::begins::<(Stamp, u64, Cells)>(CLAIM, rest) {
            let (last, stray_epoch, stray_cells) = postcard::from_bytes(rest).ok()?;
            let claim = Claim { last, stray_epoch, stray_cells, ..Claim::default() };
            return Some((note, Sequel::Claim(claim.into())));
        }
        let earlier = (!rest.is_empty()).then(|| record::decode(EARLIER, rest)).transpose().ok()?;
        Some((note, Sequel::Format7(earlier)))
    }

    fn read_unlocked(path: &Path) -> Option<(Note, Sequel)> {
        (0..READS).find_map(|_| Note::parse(&fs::read(path).ok()?))
    }

    fn milestone(&self, claim: Option<Claim>) -> Milestone {
        Milestone {
            lineage: self.lineage,
            run: self.run,
            write: self.log.write,
            claim,
            before_upgrade: None,
            at_ms: self.written_ms,
        }
    }

    fn vouch(&self, boot: u64, log: Position, objects: Position) -> Result<u64, Doubt> {
        if self.boot != boot {
            return Err(if self.boot == RETRACTED { Doubt::NoNote } else { Doubt::OtherBoot });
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
        history: &History,
        marked: Cells,
    ) -> io::Result<Reading> {
        let boot = folder::boot()? ^ options.generation;
        let (file, displaced) = folder::claim(&options.proof_dir, &options.identity)?;
        let mut bytes = Vec::new();
        (&file).take(FILE_BYTES as u64 + 1).read_to_end(&mut bytes)?;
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
        let claim_of = |(note, sequel)| match sequel {
            Sequel::Claim(claim) => *claim,
            Sequel::Format7(earlier) => format7::claim_of_note(note, earlier, boot, history, marked),
        };
        let twins =
            displaced.iter().filter_map(|(path, _)| Note::read_unlocked(path)).map(claim_of).collect();
        let ended = displaced.into_iter().filter_map(|(path, has_ended)| has_ended.then_some(path)).collect();
        Ok(Reading { file, boot, proved, claim: both.map(claim_of).unwrap_or_default(), twins, ended })
    }

    /// Marks the folder if it lacks what any of the notes claims. Only a folder that has it all can stand for the displaced ones.
    fn judge(&mut self, history: &mut History, loss: &mut Loss) -> io::Result<()> {
        for &claim in [&self.claim].into_iter().chain(&self.twins) {
            history.judge(claim, loss.cells()).map(|cells| loss.record(cells)).transpose()?;
        }
        for &twin in &self.twins {
            if history.lacks(self.claim) == 0 {
                self.claim = history.join(self.claim, twin);
            }
        }
        if history.lacks(self.claim) != 0 {
            self.ended.clear();
        }
        Ok(())
    }
}

fn supersedes(witnessed: Milestone, began: &Milestone) -> bool {
    witnessed.lineage != began.lineage && witnessed.at_ms > began.at_ms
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
    /// This run has given a milestone.
    has_testified: AtomicBool,
    /// It may give one.
    is_checked: AtomicBool,
    /// What etcd is to keep. It is apart from the note's claim, since neither need imply the other.
    for_etcd: Mutex<Option<Claim>>,
    before_upgrade: Mutex<Option<Stamp>>,
    kept: Mutex<Option<(File, Note, Claim)>>,
}

impl Default for Witness {
    fn default() -> Witness {
        Witness {
            run: rand::random(),
            lineage: AtomicU64::new(0),
            began: OnceLock::new(),
            has_testified: AtomicBool::new(false),
            is_checked: AtomicBool::new(false),
            for_etcd: Mutex::default(),
            before_upgrade: Mutex::default(),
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
            Reading::of(options, log, objects, history, loss.cells()).map_err(no_place)
        } else {
            Err(Doubt::TurnedOff)
        };
        history.inherit(loss.cells());
        if loss.cells() == 0 && loss.accepted_cells() != 0 {
            history.accept_loss();
        }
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
        history.is_unchecked |= options.awaits_check && verdict.doubt.is_some();
        Ok(verdict)
    }

    fn take_over(&self, reading: Reading, log: Position, objects: Position) -> io::Result<Verdict> {
        let Reading { file, boot, proved, claim, ended, .. } = reading;
        if proved == Err(Doubt::DamagedNote) {
            file.set_len(0)?;
        }
        let lineage = proved.as_ref().map_or_else(|_| rand::random(), |&(lineage, _)| lineage);
        let mut note = Note { boot, lineage, run: self.run, log, objects, written_ms: 0 };
        note.write_to(&file, claim)?;
        // One that stays only costs the next start its proof.
        ended.iter().for_each(|path| drop(fs::remove_file(path)));
        let at_ms = proved.as_ref().map_or(note.written_ms, |&(_, at_ms)| at_ms);
        self.began.get_or_init(|| Milestone { at_ms, ..note.milestone(None) });
        *self.kept.lock() = Some((file, note, claim));
        Ok(Verdict { lineage, doubt: proved.err() })
    }

    pub(crate) fn lineage(&self) -> u64 {
        self.lineage.load(Ordering::Acquire)
    }

    pub(crate) fn milestone(&self) -> Option<Milestone> {
        let is_checked = self.is_checked.load(Ordering::Acquire);
        self.has_testified.fetch_or(is_checked, Ordering::AcqRel);
        let kept = self.kept.lock();
        let (_, note, noted) = kept.as_ref().filter(|_| is_checked)?;
        // An etcd that had nothing learns what the note knows.
        let claim = *self.for_etcd.lock().get_or_insert(*noted);
        let before_upgrade = self.before_upgrade.lock().filter(|_| claim.last.epoch <= format7::UPGRADE);
        Some(Milestone { before_upgrade, ..note.milestone(Some(claim)) })
    }

    pub(crate) fn has_testified(&self) -> bool {
        self.has_testified.load(Ordering::Acquire)
    }

    /// Takes up what etcd has, so that this run's milestones do not erase it. Returns its claim.
    pub(crate) fn hear_of(&self, witnessed: Milestone, history: &mut History, marked: Cells) -> Claim {
        let unmatched = format7::settle_if_own(witnessed, history, marked);
        {
            let mut before_upgrade = self.before_upgrade.lock();
            *before_upgrade = unmatched.max(*before_upgrade);
        }
        let claim = witnessed
            .claim
            .unwrap_or_else(|| format7::claim_of_milestone(witnessed, self.began.get(), history, marked));
        let mut for_etcd = self.for_etcd.lock();
        *for_etcd = Some(history.join(for_etcd.unwrap_or_default(), claim));
        claim
    }

    /// Whether the note has gone back with the disk. `witnessed` is not one that this run remembers giving.
    pub(crate) fn has_gone_back(&self, witnessed: Milestone) -> bool {
        let is_ahead_of = |it: &Milestone| witnessed.lineage == it.lineage && witnessed.write > it.write;
        // Without a claim, its number is judged as one.
        witnessed.run == self.run || witnessed.claim.is_some() && self.began.get().is_some_and(is_ahead_of)
    }

    /// Whether the clocks say that this node has since run under another lineage, which it may have voted under.
    pub(crate) fn is_superseded_by(&self, witnessed: Milestone) -> bool {
        self.began.get().is_some_and(|it| supersedes(witnessed, it))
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
        let pass_on = |claim: &mut Claim| *claim = history.pass_on(*claim);
        self.for_etcd.lock().iter_mut().for_each(pass_on);
        self.update(|note, claim| {
            note.log = Position { run: self.run, write };
            pass_on(claim);
        })
    }

    pub(crate) fn objects_synced(&self, write: u64) -> Result<()> {
        self.update(|note, _| note.objects = Position { run: self.run, write })
    }

    fn update(&self, change: impl FnOnce(&mut Note, &mut Claim)) -> Result<()> {
        let mut kept = self.kept.lock();
        let Some((file, note, claim)) = &mut *kept else { return Ok(()) };
        change(note, claim);
        let Err(error) = note.write_to(file, *claim) else { return Ok(()) };
        drop(kept);
        warn!(%error, "cannot update the note in memory, so the next start will not prove the disk");
        self.retract()
    }

    /// Makes sure that the next start draws a new lineage. The claim stays, if the note can be written.
    pub(crate) fn retract(&self) -> Result<()> {
        let mut kept = self.kept.lock();
        if let Some((file, note, claim)) = &*kept
            && (Note { boot: RETRACTED, ..*note }).write_to(file, *claim).is_err()
        {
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
    fn a_claim_is_read_back_from_the_longest_note_and_from_one_without_ends() {
        let read = |bytes: &[u8]| match Note::parse(bytes) {
            Some((_, Sequel::Claim(claim))) => *claim,
            _ => panic!("it has no claim"),
        };
        let most = u64::MAX;
        let last = Stamp { epoch: most, run: most, write: most };
        let short = Claim { last, stray_epoch: most, stray_cells: most, ..Claim::default() };
        let mut bytes = [record::encode(NOTE, &A_NOTE), record::encode(CLAIM, &(last, most, most))].concat();
        bytes.resize(SHORT_FILE_BYTES, 0);
        assert_eq!(read(&bytes), short);

        let end = (unzoned_wire::CellId(u32::MAX), unzoned_wire::Position { term: most, index: most });
        let (long, file) =
            (Claim { ends: vec![end; 100].into(), ..short }, tempfile::NamedTempFile::new().unwrap());
        { A_NOTE }.write_to(file.as_file(), long).unwrap();
        assert_eq!(read(&std::fs::read(&file).unwrap()), long);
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
        let began = Milestone {
            lineage: 9,
            run: 2,
            write: 100,
            claim: Some(Claim::default()),
            before_upgrade: None,
            at_ms: 5000,
        };
        let witness = Witness { run: 2, began: began.into(), ..Witness::default() };
        let refutes = |lineage, write, at_ms| {
            let witnessed = Milestone { lineage, run: 1, write, at_ms, ..began };
            witness.has_gone_back(witnessed) || witness.is_superseded_by(witnessed)
        };
        assert!(!refutes(9, 100, 9000) && refutes(9, 101, 1000));
        assert!(!refutes(8, 100, 5000) && !refutes(8, 101, 1000) && refutes(8, 1, 5001));
        assert!(witness.has_gone_back(began));
    }

    #[test]
    fn a_note_that_cannot_be_updated_is_emptied_or_else_the_write_fails() {
        let path = tempfile::NamedTempFile::new().unwrap();
        let keeping = |file| Witness {
            run: 2,
            kept: Mutex::new(Some((file, A_NOTE, Claim::default()))),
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
