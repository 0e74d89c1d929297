//! Blows that are aimed at a replica while it is being rebuilt, or is taking a snapshot.
//!
//! Either is over in a moment, so a fault that keeps its own time hardly ever meets one. Here the disks are slowed,
//! and the nodes are asked until they show a transfer under way. Only a blow that follows such an answer is counted.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Result, ensure};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use tokio::time::sleep;
use unzoned_cell::{CellId, NodeId, Role, Status};

use super::{Act, Fault};
use crate::rig::{Crash, Dial, Health, Link, Signal, Trouble};
use crate::until;

const MOST_BLOWS: usize = 3;
/// Once or twice may be bad luck: early in a run, no log has been truncated, and no snapshot is needed.
const MISSES_THAT_FAIL: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub enum Blow {
    Kill,
    Restart,
    PowerCut,
    Pause,
    Cut,
}

/// A replica that is catching up, by the nodes at either end.
#[derive(Clone, Copy)]
struct Transfer {
    cell: CellId,
    sender: usize,
    receiver: usize,
}

/// For each aimed fault: how many episodes it had, and the blows that landed.
#[derive(Default)]
pub struct Score(BTreeMap<Fault, (usize, BTreeMap<Blow, usize>)>);

impl Score {
    pub(super) fn add_episode(&mut self, fault: Fault, landed: &[Blow]) {
        let (episodes, blows) = self.0.entry(fault).or_default();
        *episodes += 1;
        landed.iter().for_each(|&blow| *blows.entry(blow).or_default() += 1);
    }

    /// Fails if a fault had its chances and never met its moment, since the run then proves less than it seems to.
    pub fn check(&self) -> Result<()> {
        for (fault, (episodes, blows)) in &self.0 {
            ensure!(
                *episodes < MISSES_THAT_FAIL || !blows.is_empty(),
                "{fault} had {episodes} episodes, and never struck at the moment that it is for. \
                 Is the load too light for these limits on the log?"
            );
        }
        Ok(())
    }
}

impl fmt::Display for Score {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0.is_empty() {
            writeln!(f, "aimed     NOTHING: this run did not try to strike during a rebuild or a snapshot")?;
        }
        for (fault, (episodes, blows)) in &self.0 {
            let blows = Vec::from_iter(blows.iter().map(|(blow, count)| format!("{blow} {count}")));
            let landed = if blows.is_empty() { "NO BLOW LANDED".into() } else { blows.join(", ") };
            writeln!(f, "aimed     {fault}, in {episodes} episodes: {landed}")?;
        }
        Ok(())
    }
}

impl Act<'_> {
    /// Strikes at either end of the transfers that the fault leads to, and returns the blows that landed.
    pub async fn strike_transfers(&mut self) -> Result<Vec<Blow>> {
        let mut landed = Vec::new();
        self.slow_disks();
        for _ in 0..self.rng.random_range(1..=MOST_BLOWS) {
            let Some((transfer, health)) = self.await_transfer().await? else { break };
            let blow = *[Blow::Kill, Blow::Restart, Blow::Pause, Blow::Cut].choose(&mut self.rng).unwrap();
            let Transfer { cell, sender, receiver } = transfer;
            let ends = if self.rng.random() { [sender, receiver] } else { [receiver, sender] };
            let may_stop = |&node: &usize| self.fault != Fault::NeverReturns || self.can_spare(&health, node);
            let (blow, node) = match (blow, ends.into_iter().find(may_stop)) {
                (Blow::Kill | Blow::Restart, Some(node)) => (blow, node),
                (Blow::Kill | Blow::Restart, None) => (Blow::Pause, ends[0]),
                _ => (blow, ends[0]),
            };
            let (from, to) = (self.names(&[sender]), self.names(&[receiver]));
            self.say(format_args!("{blow}, while cell {cell} goes from {from} to {to}"));
            self.deal(blow, node).await?;
            landed.push(blow);
        }
        self.set_sync_delay(0);
        Ok(landed)
    }

    /// Stops and starts a node that a cell cannot do without, since another is gone for good. Half of the time
    /// that is before the rebuild, and otherwise during it. The cell must recover by itself.
    pub async fn strike_survivor(&mut self) -> Result<Vec<Blow>> {
        let blow = *[Blow::Kill, Blow::Restart, Blow::PowerCut].choose(&mut self.rng).unwrap();
        if blow == Blow::PowerCut {
            // Any sooner, and the cell would rightly wait for the dead node or an operator.
            self.await_living_rolls().await?;
        }
        if self.rng.random() {
            // The rebuild begins about six seconds after the dead node has left the rolls.
            sleep(self.time(100, if blow == Blow::PowerCut { 6000 } else { 12_000 })).await;
        } else {
            self.slow_disks();
            self.await_transfer().await?;
        }
        let health = self.rig.health().await;
        let is_alive = |id: &&NodeId| health.answering().any(|(_, node)| node.id == **id);
        let is_short =
            |it: &Status| it.voters.iter().filter(is_alive).count() < self.rig.shape.replicas.into();
        let survivor = health.voters().filter(|(_, it)| is_short(it)).choose(&mut self.rng);
        let mut landed = Vec::new();
        if let Some((node, Status { cell, .. })) = survivor {
            let (name, length) = (self.names(&[node]), self.time(50, 8000));
            self.say(format_args!("{blow} {name} for {length:?}, while cell {cell} lacks a replica"));
            match blow {
                Blow::PowerCut => self.rig.crash(&[node], Crash::PowerCut).await?,
                Blow::Restart => self.rig.stop(&[node], Signal::TERM).await?,
                _ => self.rig.crash(&[node], Crash::Kill).await?,
            }
            sleep(length).await;
            self.rig.restart(&[node])?;
            landed.push(blow);
        }
        self.set_sync_delay(0);
        Ok(landed)
    }

    async fn await_living_rolls(&self) -> Result<()> {
        until("the dead node to leave every roll", async || {
            let (health, map) = (self.rig.health().await, self.rig.map().await);
            let is_alive = |id: &NodeId| health.answering().any(|(_, node)| node.id == *id);
            map.is_some_and(|map| map.cells.values().flat_map(|wish| &wish.roll.nodes).all(is_alive))
        })
        .await
    }

    fn slow_disks(&mut self) {
        let delay = self.time(20, 150);
        self.set_sync_delay(delay.as_millis() as i64);
    }

    fn set_sync_delay(&self, ms: i64) {
        self.rig.shims.iter().for_each(|shim| shim.set(Dial::SyncDelayMs, ms));
    }

    async fn deal(&mut self, blow: Blow, node: usize) -> Result<()> {
        let (rig, length) = (self.rig, self.time(300, 5000));
        match blow {
            Blow::Kill => return self.stop(&[node], Signal::KILL).await,
            Blow::Restart => return self.stop(&[node], Signal::TERM).await,
            Blow::PowerCut => unreachable!("only `strike_survivor` draws it"),
            Blow::Pause | Blow::Cut => self.say(format_args!("{} for {length:?}", self.names(&[node]))),
        }
        if blow == Blow::Pause {
            self.pause(&[node], length).await;
        } else {
            let others = rig.nodes().filter(|&other| other != node);
            let links: Vec<Link> = others.flat_map(|it| [rig.link(node, it), rig.link(it, node)]).collect();
            self.hold(&links, Trouble::BlackHole, length).await;
        }
        Ok(())
    }

    /// `None` if the cluster has become whole without showing one.
    async fn await_transfer(&mut self) -> Result<Option<(Transfer, Health)>> {
        let (rig, mut found) = (self.rig, None);
        until("a replica to catch up", async || {
            let health = rig.health().await;
            let transfer = transfers(self.fault, &health).into_iter().choose(&mut self.rng);
            found = transfer.map(|transfer| (transfer, health));
            found.is_some() || rig.is_whole().await
        })
        .await?;
        Ok(found)
    }

    /// Whether each of the node's cells has a majority without it. Taking that from a cell which has lost a node
    /// for good is left to [`Act::strike_survivor`].
    fn can_spare(&self, health: &Health, node: usize) -> bool {
        let is_sound = |other: usize| other != node && !self.rig.process(other).may_stop;
        let has_majority = |cell| {
            let voters = health.voters().filter(|&(other, it)| it.cell == cell && is_sound(other));
            2 * voters.count() > self.rig.shape.replicas.into()
        };
        health.0[node].iter().flat_map(|it| &it.replicas).all(|replica| has_majority(replica.cell))
    }
}

/// The transfers under way, of the kind that the fault is aimed at.
fn transfers(fault: Fault, health: &Health) -> Vec<Transfer> {
    let mut transfers = Vec::new();
    for (sender, led) in health.leaders() {
        for (receiver, node) in health.answering() {
            let count = |counter| node.counters.get(counter).copied().unwrap_or(0);
            let is_apt = match fault {
                Fault::MidSnapshot => count("snapshots_started") > count("snapshots_installed"),
                _ => !led.voters.contains(&node.id),
            };
            if is_apt && node.replicas.iter().any(|it| it.cell == led.cell && it.role == Role::Recovering) {
                transfers.push(Transfer { cell: led.cell, sender, receiver });
            }
        }
    }
    transfers
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_fails_if_an_aimed_fault_keeps_missing_and_says_so_from_the_first_miss() {
        let mut score = Score::default();
        score.add_episode(Fault::MidSnapshot, &[]);
        assert!(score.check().is_ok() && score.to_string().contains("NO BLOW LANDED"));
        (1..MISSES_THAT_FAIL).for_each(|_| score.add_episode(Fault::MidSnapshot, &[]));
        assert!(score.check().is_err());
        score.add_episode(Fault::MidSnapshot, &[Blow::Cut]);
        assert!(score.check().is_ok());
    }
}
