//! Keeps in etcd how far this node's disk has got, so that a machine which goes back in time can be told.
//!
//! A milestone that this process does not remember writing is handed to the node, and is overwritten only when the node
//! has judged it. The first is read before the node is admitted, and so before any replica starts.

use std::convert::Infallible;
use std::time::Duration;

use tokio::sync::watch;
use unzoned_cell::disk::Milestone;

use super::Etcd;
use super::client::{Guard, Hiccup, Revision};

/// A machine that goes back by less than this may go unnoticed.
const SHORTEST_PAUSE: Duration = Duration::from_millis(1500);
/// In a larger cluster the pause is this long for each node, so etcd takes twenty milestones a second at most.
const TURN: Duration = Duration::from_millis(50);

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
            self.0.send_modify(|state| state.sent = reached);
            if etcd.client.put_if(&[Guard::LastChanged(&key, changed)], &key, &reached, None).await? {
                tokio::time::sleep(SHORTEST_PAUSE.max(TURN * nodes)).await;
            }
        }
    }
}

fn key(etcd: &Etcd, name: &str) -> String {
    format!("{}{name}", etcd.milestone_prefix)
}
