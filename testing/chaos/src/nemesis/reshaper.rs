//! An operator who adds, drains and resizes nodes just before other faults strike. It has dice of its own.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use tokio::time::timeout;

use crate::rig::{Rig, Signal};
use crate::{say, until};

/// For each episode that loses no data.
const CHANCE: f64 = 0.5;
/// The planner waits a few seconds after the nodes have changed, and may find nothing to do.
const BEGINS_WITHIN: Duration = Duration::from_secs(8);

pub struct Reshaper {
    rng: SmallRng,
    pub done: BTreeMap<&'static str, usize>,
}

impl Reshaper {
    pub fn new(seed: u64) -> Reshaper {
        Reshaper { rng: SmallRng::seed_from_u64(!seed), done: BTreeMap::new() }
    }

    /// Perhaps starts a change, and then returns when it is under way. Every node must be running.
    pub async fn stir(&mut self, rig: &Rig) -> Result<()> {
        let staying = rig.nodes().filter(|&node| rig.process(node).heirs_share.is_none());
        let Some(node) = staying.choose(&mut self.rng).filter(|_| self.rng.random_bool(CHANCE)) else {
            return Ok(());
        };
        let before = rig.map().await;
        let name = rig.process(node).name.clone();
        let (is_spare, share) = (rig.process(node).share() == 0, self.share(rig));
        let deed = if is_spare || self.rng.random_bool(0.6) {
            // A spare leaves to make room for a new node.
            match (rig.drain(&[node], if is_spare { share } else { 0 }).await, is_spare) {
                (Ok(()), true) => "add",
                (Ok(()), false) => "drain",
                (Err(refusal), _) if refusal.to_string().contains("Add a node first") => "drain-refused",
                (Err(error), _) => return Err(error),
            }
        } else {
            rig.stop(&[node], Signal::TERM).await?;
            rig.process(node).set_share(share);
            rig.restart(&[node])?;
            "resize"
        };
        say(format_args!("{deed}: {name}"));
        *self.done.entry(deed).or_default() += 1;
        let has_begun =
            async || rig.map().await.zip(before.as_ref()).is_some_and(|(a, b)| a.moves != b.moves);
        if deed != "drain-refused" {
            let _ = timeout(BEGINS_WITHIN, until("slots to move", has_begun)).await;
        }
        Ok(())
    }

    /// Drains the nodes that will never return, and has their places taken by nodes with shares.
    pub async fn bury(&mut self, rig: &Rig) -> Result<()> {
        for node in rig.nodes().filter(|&node| rig.process(node).share() == 0) {
            rig.stop(&[node], Signal::TERM).await?;
            rig.process(node).set_share(self.share(rig));
            rig.restart(&[node])?;
            rig.whole().await?;
        }
        let is_dead = |name: &String| rig.nodes().all(|node| rig.process(node).name != *name);
        let members = rig.map().await.into_iter().flat_map(|map| map.nodes);
        rig.order_drain(members.map(|member| member.profile.name).filter(is_dead).collect()).await
    }

    fn share(&mut self, rig: &Rig) -> u8 {
        self.rng.random_range(1..=rig.shape.cells_per_node.saturating_add(1))
    }
}
