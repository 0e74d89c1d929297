//! The calls that were running when this node's process died, kept in a file for as long as the build is the same.
//!
//! One death proves nothing: anybody may be running when a node is killed. It makes the call a suspect.
//! A suspect that runs to its end is cleared, and one that is running at another death is banned.
//!
//! The file also has the timers and hooks that ran away. A restart lifts their bans, and if they went first, they would
//! have their task barred again before the sound ones had run.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use anyhow::Context;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tracing::warn;
use unzoned_api::code;
use unzoned_api::host::Rejection;
use unzoned_cell::Time;

use super::bans::{Bans, Deed, MAX_BANS, Offence};
use super::breadcrumb::Breadcrumb;
use crate::clock;

const FILE: &str = "deaths";
/// Twice the longest pause between two tries at a stuck timer.
const HOLD_BACK: Duration = Duration::from_secs(60);

pub struct Deaths {
    /// Holds the file, and a breadcrumb for each cell.
    dir: PathBuf,
    /// Spares every task of a healthy node the lock.
    any_suspects: AtomicBool,
    record: Mutex<Record>,
    /// The `runaways` of earlier processes, and until when they wait.
    held_back: (Vec<Deed>, Time),
}

/// Each list has the oldest first, and forgets it beyond [`MAX_BANS`].
#[derive(Default, Serialize, Deserialize)]
struct Record {
    build: String,
    suspects: Vec<Deed>,
    killers: Vec<(Offence, SystemTime)>,
    runaways: Vec<Deed>,
    /// Those of them that only earlier processes have seen run away.
    #[serde(skip)]
    inherited: Vec<Deed>,
}

impl Deaths {
    /// Takes in the breadcrumbs that the last process left in the data folder, and bans every known killer.
    pub fn open(data: &Path, build: &str, bans: &Bans) -> anyhow::Result<Deaths> {
        let dir = data.join("breadcrumbs");
        let last = postcard::from_bytes::<Record>(&fs::read(dir.join(FILE)).unwrap_or_default()).ok();
        let last = last.filter(|last| last.build == build);
        let mut running = take_breadcrumbs(&dir).with_context(|| cannot_write(&dir))?;
        if last.is_none() {
            running.clear();
        }
        let mut record = last.unwrap_or_else(|| Record { build: build.into(), ..Record::default() });
        for (offence, at) in &record.killers {
            bans.recall(offence.clone(), at.elapsed().unwrap_or_default());
        }
        for offence in running {
            if record.clear(offence.deed) {
                bans.convict(offence.clone());
                push(&mut record.killers, (offence, SystemTime::now()));
            } else {
                push(&mut record.suspects, offence.deed);
            }
        }
        let held_back = (record.runaways.clone(), clock::time() + HOLD_BACK);
        record.inherited = record.runaways.clone();
        record.save(&dir).with_context(|| cannot_write(&dir))?;
        Ok(Deaths {
            dir,
            any_suspects: AtomicBool::new(!record.suspects.is_empty()),
            record: Mutex::new(record),
            held_back,
        })
    }

    pub fn breadcrumb(&self, thread: &str) -> anyhow::Result<Breadcrumb> {
        Breadcrumb::new(&self.dir.join(thread)).with_context(|| cannot_write(&self.dir))
    }

    /// This has run to its end, so it is no suspect.
    pub fn clear(&self, deed: Deed) {
        if !self.any_suspects.load(Relaxed) {
            return;
        }
        let mut record = self.record.lock();
        if record.clear(deed) {
            self.any_suspects.store(!record.suspects.is_empty(), Relaxed);
            self.save(&record);
        }
    }

    /// This timer or hook has run away itself.
    pub fn note_runaway(&self, deed: Deed) {
        let mut record = self.record.lock();
        record.inherited.retain(|inherited| *inherited != deed);
        if !record.runaways.contains(&deed) {
            push(&mut record.runaways, deed);
            self.save(&record);
        }
    }

    /// This timer or hook has run to its end, so the next restart need not hold it back.
    pub fn forgive(&self, deed: Deed) {
        if !self.held_back.0.contains(&deed) {
            return;
        }
        let mut record = self.record.lock();
        if let Some(place) = record.runaways.iter().position(|runaway| *runaway == deed) {
            record.runaways.remove(place);
            self.save(&record);
        }
    }

    /// Forgets the runaways of earlier processes that have had their turn, and have not run away again. They may
    /// have run on another node, or been cancelled.
    pub fn sweep(&self, now: Time) {
        if self.held_back.0.is_empty() || now < self.held_back.1 + HOLD_BACK {
            return;
        }
        let mut record = self.record.lock();
        let inherited = std::mem::take(&mut record.inherited);
        if !inherited.is_empty() {
            record.runaways.retain(|runaway| !inherited.contains(runaway));
            self.save(&record);
        }
    }

    /// Fails for a while if this timer or hook ran away before the restart.
    pub fn check_turn(&self, deed: Deed) -> Result<(), Rejection> {
        let (deeds, until) = &self.held_back;
        if deeds.is_empty() || clock::time() >= *until || !deeds.contains(&deed) {
            return Ok(());
        }
        Err(Rejection::new(code::RUNAWAY, "this call ran away before the node restarted, so others go first"))
    }

    fn save(&self, record: &Record) {
        if let Err(error) = record.save(&self.dir) {
            warn!("{}: {error}", cannot_write(&self.dir));
        }
    }
}

impl Record {
    /// Says whether it was a suspect.
    fn clear(&mut self, deed: Deed) -> bool {
        let place = self.suspects.iter().position(|suspect| *suspect == deed);
        place.map(|place| self.suspects.remove(place)).is_some()
    }

    /// It has to outlive only the process, so it is not synced.
    fn save(&self, dir: &Path) -> io::Result<()> {
        let draft = dir.join(FILE).with_extension("new");
        fs::write(&draft, postcard::to_stdvec(self).map_err(io::Error::other)?)?;
        fs::rename(draft, dir.join(FILE))
    }
}

/// Removes them, so that no death is counted twice. Nor is it if two cells were running the same call.
fn take_breadcrumbs(dir: &Path) -> io::Result<Vec<Offence>> {
    fs::create_dir_all(dir)?;
    let mut running = Vec::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().split('-').all(|part| part.parse::<u32>().is_ok()) {
            running.extend(Breadcrumb::read(&entry.path()).filter(|offence| !running.contains(offence)));
            fs::remove_file(entry.path())?;
        }
    }
    Ok(running)
}

fn cannot_write(dir: &Path) -> String {
    format!("cannot write in {}: check the disk's free space", dir.display())
}

fn push<T>(list: &mut Vec<T>, newest: T) {
    list.drain(..list.len().saturating_sub(MAX_BANS - 1));
    list.push(newest);
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;
    use unzoned_control::ClusterId;

    use super::super::bans::Fingerprint;
    use super::*;

    fn deed(call: u64) -> Deed {
        Deed { call: Fingerprint(call), account: Some(Fingerprint(1)) }
    }

    fn start(data: &TempDir, build: &str) -> (Deaths, Bans) {
        let bans = Bans::new(ClusterId(1));
        (Deaths::open(data.path(), build, &bans).unwrap(), bans)
    }

    /// A process starts, and dies with each of these calls running in a cell of its own.
    fn die_in(data: &TempDir, calls: &[u64]) {
        let (deaths, _) = start(data, "first");
        for (cell, &call) in (0..).zip(calls) {
            deaths.breadcrumb(&cell.to_string()).unwrap().enter("hoard_everything", deed(call));
        }
    }

    /// Which of the calls 1 to 4 the next process refuses.
    fn barred(data: &TempDir, build: &str) -> Vec<u64> {
        let (_, bans) = start(data, build);
        (1..=4).filter(|&call| bans.check("hoard_everything", Deed::default(), deed(call)).is_err()).collect()
    }

    #[test]
    fn calls_that_take_turns_at_killing_the_process_stay_barred_until_another_build() {
        let data = tempfile::tempdir().unwrap();
        [1, 2, 1, 2].into_iter().for_each(|call| die_in(&data, &[call]));
        assert_eq!([barred(&data, "first"), barred(&data, "first")], [[1, 2], [1, 2]]);
        assert!(barred(&data, "second").is_empty());
    }

    #[test]
    fn a_runaway_is_held_back_after_two_quick_restarts() {
        let data = tempfile::tempdir().unwrap();
        start(&data, "first").0.note_runaway(deed(1));
        assert!(start(&data, "first").0.check_turn(deed(1)).is_err());
        assert!(start(&data, "first").0.check_turn(deed(1)).is_err(), "the runaway goes first again");
        start(&data, "first").0.forgive(deed(1));
        assert!(start(&data, "first").0.check_turn(deed(1)).is_ok());
    }

    #[test]
    fn a_runaway_that_is_not_seen_again_is_not_held_back_for_ever() {
        let data = tempfile::tempdir().unwrap();
        let held_back = |deaths: &Deaths| [1, 2].map(|call| deaths.check_turn(deed(call)).is_err());
        [1, 2].into_iter().for_each(|call| start(&data, "first").0.note_runaway(deed(call)));
        start(&data, "first").0.sweep(clock::time() + HOLD_BACK / 2);
        let (deaths, _) = start(&data, "first");
        assert_eq!(held_back(&deaths), [true, true]);
        deaths.note_runaway(deed(2));
        deaths.sweep(clock::time() + 2 * HOLD_BACK);
        assert_eq!(held_back(&start(&data, "first").0), [false, true]);
    }

    #[test]
    fn three_killers_bar_their_account_from_the_task() {
        let data = tempfile::tempdir().unwrap();
        [1, 1, 2, 2, 3, 3].into_iter().for_each(|call| die_in(&data, &[call]));
        assert_eq!(barred(&data, "first"), [1, 2, 3, 4]);
    }

    #[test]
    fn what_is_not_a_breadcrumb_is_left_alone() {
        let data = tempfile::tempdir().unwrap();
        let dir = data.path().join("breadcrumbs");
        fs::create_dir_all(dir.join(".snapshot")).unwrap();
        fs::write(dir.join("notes"), "").unwrap();
        die_in(&data, &[1]);
        assert!(dir.join("notes").exists());
    }

    #[test]
    fn one_death_convicts_nobody() {
        let data = tempfile::tempdir().unwrap();
        die_in(&data, &[1, 1, 2]);
        assert!(barred(&data, "first").is_empty() && barred(&data, "first").is_empty());
    }

    #[test]
    fn a_call_that_ran_to_its_end_between_two_deaths_is_innocent() {
        let data = tempfile::tempdir().unwrap();
        die_in(&data, &[1, 2]);
        start(&data, "first").0.clear(deed(1));
        die_in(&data, &[1, 2]);
        assert_eq!(barred(&data, "first"), [2]);
    }
}
