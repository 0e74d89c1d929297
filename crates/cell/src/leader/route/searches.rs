//! What slow tasks have found so far. It belongs to the session's task, and outlasts the job, which belongs to a connection.
//!
//! A task may name objects after the time or its minted keys. If it got others at each resume, it would end only once a
//! connection lasted for its whole search.

use std::time::Duration;

use unzoned_api::Key;
use unzoned_api::host::SaltedMap;

use super::job::{Job, Luck};
use crate::request::{Task, Work};
use crate::wire::errand::{Errand, Needs};
use crate::{Now, Time};

/// A task that has taken less loses little by beginning again.
const SLOW_US: u64 = 1_000_000;
/// So does one that has made fewer attempts.
const LEAST_ATTEMPTS: u8 = 2;
const MAX_SEARCHES: usize = 256;

/// By session.
#[derive(Default)]
pub(crate) struct Searches(SaltedMap<Key, Search>);

struct Search {
    task: Task,
    /// Of the session's connection.
    epoch: u64,
    luck: Luck,
    needs: Needs,
    at: Time,
}

impl Searches {
    /// An attempt has shown these needs. If a job of an earlier connection got further, this one goes on from there.
    pub fn note_attempt(&mut self, now: Now, job: &mut Job, needs: &mut Needs) {
        let Job { errand: Errand::Request(request), turn, .. } = job else { return };
        let Work::Tasks { session, epoch, tasks, .. } = &request.work else { return };
        let Some(task) = tasks.front().filter(|task| Some(task.seq) == turn.seq) else { return };
        let is_same = |it: &&mut Search| {
            (it.task.seq, &it.task.name, &*it.task.args) == (task.seq, &task.name, &*task.args)
        };
        if let Some(search) = self.0.get_mut(session).filter(is_same) {
            if search.epoch < *epoch && search.needs.len() > needs.len() {
                (turn.luck, *needs) = (search.luck.clone(), search.needs.clone());
            } else if search.epoch <= *epoch {
                (search.luck, search.needs) = (turn.luck.clone(), needs.clone());
            }
            (search.epoch, search.at) = (search.epoch.max(*epoch), now.time);
        } else if turn.story.retries >= LEAST_ATTEMPTS
            && now.wall_us.saturating_sub(request.born_us) >= SLOW_US
            && self.0.len() < MAX_SEARCHES
        {
            let (task, luck, needs) = (task.clone(), turn.luck.clone(), needs.clone());
            self.0.insert(session.clone(), Search { task, epoch: *epoch, luck, needs, at: now.time });
        }
    }

    /// Forgets those that have made no attempt for so long.
    pub fn sweep(&mut self, now: Time, lasts: Duration) {
        self.0.retain(|_, search| now - search.at < lasts);
    }
}
