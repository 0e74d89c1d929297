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
        // Only a replica that is to stay is worth another turn.
        tool.cluster.refresh().await;
        if tool.cluster.has_replica(self.moment.cell, node) {
            self.nodes.rotate_left(1);
        } else {
            self.nodes.pop_front();
        }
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

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use futures_util::FutureExt;
    use unzoned_cell::query::{Query, Reply};
    use unzoned_cell::{CellId, Layout};

    use super::*;
    use crate::{Call, Origin, Reach};

    /// Its nodes answer no call, and its clock moves only in a sleep.
    struct Silence {
        layout: RefCell<Layout>,
        now: Cell<Duration>,
    }

    impl Reach for Silence {
        async fn layout(&self) -> Option<Layout> {
            Some(self.layout.borrow().clone())
        }

        async fn ask(&self, _: NodeId, _: CellId, _: &Query) -> Option<Reply> {
            None
        }

        async fn sleep(&self, time: Duration) {
            self.now.update(|now| now + time);
        }

        fn now(&self) -> Duration {
            self.now.get()
        }

        fn name(&self, node: NodeId) -> String {
            node.to_string()
        }

        fn tell(&self, _: &str) {}
    }

    impl Dispatch for Silence {
        async fn call(&self, _: NodeId, _: &Call) -> Option<Answer> {
            None
        }
    }

    /// How many turns the last holder of cell 1, node 2, is given, if the map changes so after the cut.
    fn turns_of_a_silent_holder(change: impl FnOnce(&mut Layout)) -> u64 {
        let nodes = vec![NodeId(1), NodeId(2)];
        let layout = Layout::founded(nodes.clone(), nodes.iter().map(|&node| vec![node]).collect(), true);
        let (reach, plan) =
            (Silence { layout: layout.into(), now: Cell::default() }, Plan::new(Origin::default()));
        let cluster = Cluster::find(&reach, plan.patience).now_or_never().unwrap().unwrap();
        let tool = Tool { cluster, caller: Caller::new(&reach, 1, plan.patience), plan: &plan };
        let moment = Moment { cell: CellId(1), era: Default::default(), cut: 1, founders: 2 };
        let mut holders = Holders {
            moment,
            nodes: [(NodeId(2), 0)].into(),
            steps: Vec::new(),
            failure: None,
            vain_turns: 0,
        };
        change(&mut reach.layout.borrow_mut());
        let outcome = holders.prepare(&tool, Step::Rest).now_or_never().unwrap();
        assert!(outcome.is_err_and(|error| error.is::<MomentLost>()));
        reach.now().as_secs() / TURN.as_secs()
    }

    #[test]
    fn a_silent_holder_that_has_left_or_whose_cell_has_been_retired_gets_only_one_turn() {
        let moved = unzoned_cell::Wish::new(vec![NodeId(1)], unzoned_cell::Stage::Open);
        assert_eq!(turns_of_a_silent_holder(|layout| _ = layout.cells.insert(CellId(1), moved)), 1);
        assert_eq!(turns_of_a_silent_holder(|layout| _ = layout.cells.remove(&CellId(1))), 1);
    }

    #[test]
    fn a_silent_holder_that_still_has_its_replica_is_waited_for_until_its_lease_ends() {
        assert_eq!(turns_of_a_silent_holder(|_| {}), LEASE.as_secs() / TURN.as_secs());
    }
}
