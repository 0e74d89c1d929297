//! Promise 4, second half: once a resume has been answered, no earlier connection of the session starts a task.
//!
//! The answer names the first task that has not run. That task and those after it may then run only by a copy that is
//! sent later. A client that sends them again at once hides a breach, so a history needs some that do not.

use rustc_hash::FxHashMap;

use crate::lists::sightings;
use crate::{Anomaly, Concern, History, Resume};

pub fn check(history: &History) -> Result<(), Anomaly> {
    let seen = sightings(history);
    let mut resumes: FxHashMap<u64, Vec<&Resume>> = FxHashMap::default();
    history.resumes.iter().for_each(|resume| resumes.entry(resume.next.session).or_default().push(resume));

    for task in history.tasks.iter().filter(|task| task.outcome().is_some() || seen.contains_key(&task.mark))
    {
        let Some(turn) = task.turn else { continue };
        let answered = task.outcome().map_or(u64::MAX, |heard| heard.at);
        let Some(&last_copy) = task.sent.iter().rfind(|&&sent| sent <= answered) else { continue };
        let shuts_out = |resume: &&&Resume| resume.next.seq <= turn.seq && last_copy < resume.dialled;
        if let Some(Resume { dialled, next }) =
            resumes.get(&turn.session).into_iter().flatten().find(shuts_out)
        {
            return Concern::SessionOrder.broken(format!(
                "a connection made at {dialled} µs was told to go on from {}, and yet an earlier one ran {task}",
                next.seq
            ));
        }
    }
    Ok(())
}
