//! Keeps in etcd how far this node's disk has got, so that a machine which goes back in time can be told.
//!
//! A milestone that this process does not remember writing is handed to the node, and is overwritten only when the node
//! has judged it. The first is read before the node is admitted, and so before any replica starts. A process that is resumed
//! with its machine has no start, so the node can also ask for a [`Milestones::check`].

use std::convert::Infallible;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use unzoned_cell::disk::Milestone;

use super::Etcd;
use super::client::{Guard, Hiccup, Revision};

/// A machine that goes back by less than this may go unnoticed.
const SHORTEST_PAUSE: Duration = Duration::from_millis(1500);
/// In a larger cluster the pause is this long for each node, so etcd takes twenty milestones a second at most.
const TURN: Duration = Duration::from_millis(50);
/// How long a check waits for etcd, and for how long none is made after one has waited in vain.
const PATIENCE: Duration = Duration::from_millis(250);
const RESPITE: Duration = Duration::from_secs(10);
/// A resumed process finds out only by using them that its connections to etcd are dead.
const READS_PER_CHECK: usize = 4;

/// Shared by the node and its backend.
#[derive(Debug, Default)]
pub(crate) struct Milestones(watch::Sender<State>);

#[derive(Debug, Default)]
struct State {
    /// The last one that was found in etcd, and is not this process's.
    witnessed: Option<Milestone>,
    judged: Option<Milestone>,
    reached: Option<Milestone>,
    /// The last that this process has tried to write.
    sent: Option<Milestone>,
    /// How many checks have been asked for, and how many of those before the last read that has ended.
    asked: u64,
    answered: u64,
    unanswered_at: Option<Instant>,
}

impl Milestones {
    pub fn exchange<E>(
        &self,
        node: impl FnOnce(Option<Milestone>) -> Result<Option<Milestone>, E>,
    ) -> Result<(), E> {
        let State { witnessed, judged, .. } = *self.0.borrow();
        let reached = node(witnessed.filter(|_| witnessed != judged))?;
        self.0.send_modify(|state| (state.judged, state.reached) = (witnessed, reached));
        Ok(())
    }

    /// Returns when etcd has been read afresh and the node has judged what it had, or else when etcd cannot be had.
    pub async fn check(&self) {
        let State { sent, unanswered_at, .. } = *self.0.borrow();
        // Before its first write this may be another world's etcd, or there is no proof to refute.
        if sent.is_none() || unanswered_at.is_some_and(|at| at.elapsed() < RESPITE) {
            return;
        }
        self.0.send_modify(|state| state.asked += 1);
        let (asked, mut state) = (self.0.borrow().asked, self.0.subscribe());
        if timeout(PATIENCE, state.wait_for(|it| it.answered >= asked)).await.is_err() {
            return self.0.send_modify(|state| state.unanswered_at = Some(Instant::now()));
        }
        drop(state.wait_for(|it| it.witnessed == it.judged).await);
    }

    /// It needs no lease, which a resumed process takes seconds to get again.
    pub(super) async fn answer_checks(&self, etcd: &Etcd, name: &str) -> Infallible {
        let mut state = self.0.subscribe();
        loop {
            let asked = state.wait_for(|it| it.asked > it.answered).await.expect("it has the sender").asked;
            for _ in 0..READS_PER_CHECK {
                if self.read(etcd, name).await.is_ok() {
                    break;
                }
            }
            self.0.send_modify(|state| state.answered = asked);
        }
    }

    /// Returns what etcd has, and when that was written.
    pub(super) async fn read(
        &self,
        etcd: &Etcd,
        name: &str,
    ) -> Result<(Option<Milestone>, Revision), Hiccup> {
        let (entry, _) = etcd.client.get::<Milestone>(&key(etcd, name)).await?;
        let (stored, changed) = entry.map(|entry| (entry.value, entry.changed)).unzip();
        self.0.send_modify(|state| {
            let is_ours =
                |it: &Milestone| state.sent.is_some_and(|sent| it.run == sent.run && it.write <= sent.write);
            state.witnessed = stored.filter(|it| !is_ours(it)).or(state.witnessed);
        });
        Ok((stored, changed.unwrap_or_default()))
    }

    pub(super) async fn keep(&self, etcd: &Etcd, name: &str, nodes: u32) -> Result<Infallible, Hiccup> {
        let (key, mut state) = (key(etcd, name), self.0.subscribe());
        loop {
            let (stored, changed) = self.read(etcd, name).await?;
            let is_news =
                |it: &State| it.witnessed == it.judged && it.reached.is_some() && it.reached != stored;
            let reached = state.wait_for(is_news).await.expect("the sender is in `self`").reached;
            let before = self.0.borrow().sent;
            self.0.send_modify(|state| state.sent = reached);
            if etcd.client.put_if(&[Guard::LastChanged(&key, changed)], &key, &reached, None).await? {
                tokio::time::sleep(SHORTEST_PAUSE.max(TURN * nodes)).await;
            } else {
                // Or a milestone that this process has forgotten could pass for the one that was refused.
                self.0.send_modify(|state| state.sent = before);
            }
        }
    }
}

fn key(etcd: &Etcd, name: &str) -> String {
    format!("{}{name}", etcd.milestone_prefix)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SENT: Milestone = Milestone { lineage: 1, run: 2, write: 3, at_ms: 4 };

    fn in_touch() -> Milestones {
        Milestones(watch::Sender::new(State { sent: Some(SENT), ..State::default() }))
    }

    #[tokio::test]
    async fn a_check_lasts_until_the_node_has_judged_what_etcd_had() {
        let milestones = in_touch();
        let mut check = std::pin::pin!(milestones.check());
        assert!(timeout(Duration::ZERO, &mut check).await.is_err());
        let forgotten = Some(Milestone { write: 9, ..SENT });
        milestones.0.send_modify(|state| (state.witnessed, state.answered) = (forgotten, state.asked));
        assert!(timeout(Duration::ZERO, &mut check).await.is_err());
        milestones.exchange(|_| Ok::<_, ()>(Some(SENT))).unwrap();
        check.await;
    }

    #[tokio::test]
    async fn a_silent_etcd_holds_up_one_check_and_not_the_next() {
        let milestones = in_touch();
        milestones.check().await;
        milestones.check().await;
        assert_eq!(milestones.0.borrow().asked, 1);
    }
}
