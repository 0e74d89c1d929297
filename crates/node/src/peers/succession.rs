//! Which of a sender's connections counts, at the receiver.
//!
//! A sender that is in doubt makes several, directly and through relays, and uses at most one. So a hello ends
//! nothing. A connection takes over when frames have come on it, and then all that are older are closed.

use parking_lot::Mutex;
use tokio::task::{AbortHandle, Id};
use unzoned_api::host::SaltedMap;
use unzoned_cell::NodeId;

/// The end of an unused connection may be lost on a link that is cut.
const MAX_CONNECTIONS: usize = 16;

/// The tasks that read each sender's connections, the oldest first.
#[derive(Default)]
pub struct Succession(Mutex<SaltedMap<NodeId, Vec<AbortHandle>>>);

impl Succession {
    pub fn add(&self, from: NodeId, task: AbortHandle) {
        let mut senders = self.0.lock();
        let tasks = senders.entry(from).or_default();
        tasks.retain(|task| !task.is_finished());
        if tasks.len() >= MAX_CONNECTIONS {
            // The first is the one in use, if any is.
            tasks.remove(1).abort();
        }
        tasks.push(task);
    }

    pub fn take_over(&self, from: NodeId, task: Id) {
        let mut senders = self.0.lock();
        let tasks = senders.entry(from).or_default();
        let older = tasks.iter().position(|it| it.id() == task).unwrap_or(0);
        tasks.drain(..older).for_each(|task| task.abort());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_connection_in_use_outlives_any_number_of_unused_ones_until_a_newer_one_is_used() {
        let (succession, from) = (Succession::default(), NodeId(1));
        let mut tasks =
            Vec::from_iter((0..=MAX_CONNECTIONS).map(|_| tokio::spawn(std::future::pending::<()>())));
        tasks.iter().for_each(|task| succession.add(from, task.abort_handle()));
        assert!(tasks.remove(1).await.unwrap_err().is_cancelled());
        assert!(tasks.iter().all(|task| !task.is_finished()));

        succession.take_over(from, tasks[1].id());
        assert!(tasks.remove(0).await.unwrap_err().is_cancelled());
        assert!(tasks.iter().all(|task| !task.is_finished()));
    }
}
