//! The nodes that hold one cell's moment, as the tool knows them. The first does the work, and the others stand by.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures_util::future::join_all;
use unzoned_cell::NodeId;

use crate::call::{Answer, Caller, LEASE, Moment, Step};
use crate::reach::Cluster;
use crate::{Dispatch, Plan};

/// How long a holder may be silent or behind before the next is tried.
const TURN: Duration = Duration::from_secs(3);

/// One run of a tool.
pub(crate) struct Tool<'a, D> {
    pub cluster: Cluster<'a, D>,
    pub caller: Caller<'a, D>,
    pub plan: &'a Plan,
}

/// No node holds the moment of this cell any more. Another moment is then tried.
#[derive(Debug, thiserror::Error)]
#[error("every node that held cell {} has restarted, fallen behind or fallen silent", .0.cell)]
pub(crate) struct MomentLost(Moment);

#[derive(Debug, thiserror::Error)]
#[error("{0} works for as many backups and exports as it can")]
pub(crate) struct NoRoom(String);

pub(crate) struct Holders {
    pub moment: Moment,
    /// Each with how many of `steps` it has taken.
    nodes: VecDeque<(NodeId, usize)>,
    /// What a holder must do before it can write the part.
    steps: Vec<Step>,
    failure: Option<anyhow::Error>,
    /// The turns that have come to nothing, since the last answer.
    vain_turns: u32,
}

impl Holders {
    /// Asks every replica to hold the moment, until at least one does.
    pub async fn find(
        tool: &Tool<'_, impl Dispatch>,
        moment: Moment,
        follows: Option<u64>,
    ) -> Result<Holders> {
        let (Tool { cluster, caller, plan }, cell) = (tool, moment.cell);
        let began = cluster.reach.now();
        while cluster.has(cell) {
            let hold = async |node| {
                (node, caller.step(node, cell.0, Step::Hold { moment, poll: plan.poll, follows }).await)
            };
            let answers = join_all(cluster.replicas(cell).into_iter().map(hold)).await;
            let mut holders =
                Holders { moment, nodes: VecDeque::new(), steps: Vec::new(), failure: None, vain_turns: 0 };
            let mut is_past = false;
            for (node, answer) in answers {
                match answer {
                    Some(Answer::Done) => holders.nodes.push_back((node, 0)),
                    Some(Answer::Failed(why)) => holders.note_failure(tool, node, &why),
                    Some(Answer::Full) => return Err(NoRoom(cluster.reach.name(node)).into()),
                    answer => is_past |= matches!(answer, Some(Answer::Lost)),
                }
            }
            if is_past || holders.failure.is_some() || !holders.nodes.is_empty() {
                return holders.first().map(|_| holders);
            }
            cluster.wait_for(cell, began).await?;
        }
        Err(MomentLost(moment).into())
    }

    /// Lets the one with the least to do go first. The last is thought to lead the cell, and is spared if there is another.
    pub fn prefer(&mut self, to_do: impl Fn(NodeId) -> usize) -> NodeId {
        let followers = self.nodes.len() - 1;
        self.nodes.make_contiguous()[..followers].sort_by_key(|&(node, _)| to_do(node));
        self.nodes[0].0
    }

    /// Takes a step that every later holder must take too.
    pub async fn prepare(&mut self, tool: &Tool<'_, impl Dispatch>, step: Step) -> Result<Answer> {
        self.steps.push(step);
        Ok(self.catch_up(tool).await?.expect("nobody had taken the last step"))
    }

    /// Returns when the first holder is prepared, with the answer to its last step if it had to take any.
    pub async fn catch_up(&mut self, tool: &Tool<'_, impl Dispatch>) -> Result<Option<Answer>> {
        let mut last = None;
        loop {
            let (_, taken) = self.first()?;
            let Some(step) = self.steps.get(taken).cloned() else { return Ok(last) };
            last = self.ask_first(tool, step).await?;
            if last.is_some() {
                self.nodes[0].1 += 1;
            }
        }
    }

    /// `None` if the first holder was of no use, and has made way for the next.
    pub async fn ask_first(&mut self, tool: &Tool<'_, impl Dispatch>, step: Step) -> Result<Option<Answer>> {
        let ((node, _), reach) = (self.first()?, tool.cluster.reach);
        let began = reach.now();
        while reach.now() < began + TURN {
            match tool.caller.step(node, self.moment.cell.0, step.clone()).await {
                None | Some(Answer::Later) => {
                    reach.sleep(tool.plan.poll).await;
                    continue;
                }
                Some(Answer::Lost | Answer::Full) => {}
                Some(Answer::Failed(why)) => self.note_failure(tool, node, &why),
                answer => {
                    self.vain_turns = 0;
                    return Ok(answer);
                }
            }
            self.nodes.pop_front();
            return Ok(None);
        }
        self.nodes.rotate_left(1);
        self.vain_turns += 1;
        if TURN * self.vain_turns >= LEASE {
            self.nodes.clear();
        }
        Ok(None)
    }

    /// Lets them all go.
    pub async fn release(&self, tool: &Tool<'_, impl Dispatch>) {
        join_all(self.nodes.iter().map(|&(node, _)| tool.caller.end(node, self.moment.cell.0))).await;
    }

    /// The same, but their jobs stay for the chain's next cut.
    pub async fn rest(&self, tool: &Tool<'_, impl Dispatch>) {
        let cell = self.moment.cell;
        join_all(
            tool.cluster.replicas(cell).into_iter().map(|node| tool.caller.step(node, cell.0, Step::Rest)),
        )
        .await;
    }

    fn first(&mut self) -> Result<(NodeId, usize)> {
        let first = self.nodes.front().copied();
        first.ok_or_else(|| self.failure.take().unwrap_or_else(|| MomentLost(self.moment).into()))
    }

    fn note_failure(&mut self, tool: &Tool<'_, impl Dispatch>, node: NodeId, why: &str) {
        let failure =
            anyhow!("{} cannot copy cell {}: {why}", tool.cluster.reach.name(node), self.moment.cell);
        tool.cluster.reach.tell(&failure.to_string());
        self.failure = Some(failure);
    }
}
