//! Promise 5: the smaller side of a split acknowledges nothing that was sent after the split began.

use crate::{Anomaly, Answer, Concern, History};

pub fn check(history: &History) -> Result<(), Anomaly> {
    for split in &history.splits {
        for task in history.tasks.iter().filter(|task| task.began() > split.from) {
            let cut_off =
                task.heard.iter().filter(|h| h.at < split.until && split.minority.contains(&h.node));
            for heard in cut_off {
                // A refusal that tells of the world's state needs a majority just as a commit does.
                let needs_majority = match &heard.answer {
                    Answer::Committed(_) => true,
                    Answer::Rejected { reads, .. } => !reads.is_empty(),
                    Answer::Busy => false,
                };
                if needs_majority {
                    return Concern::Minority
                        .broken(format!("node {} answered {task} during {split:?}", heard.node));
                }
            }
        }
    }
    Ok(())
}
