//! Faults that lose data. They stay within the promise: never more than a minority of any cell.
//!
//! A damaged file may lie unread for long, while its node seems to have caught up. So a disk counts
//! against the minority until it has been replaced, or its node has found the damage.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::Result;
use rand::Rng;
use rand::seq::IteratorRandom;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::{Act, Fault};
use crate::rig::disk::copy_of;
use crate::rig::{Rig, Signal, disk};

/// Where a node puts data that it has found damaged.
const SET_ASIDE: &str = "store/damaged";

#[derive(Default)]
pub struct Disks {
    /// The nodes whose files may hold damage that nobody has found.
    doubtful: BTreeSet<usize>,
    /// The nodes that have an old copy of their folder, and whether the copy is sound.
    copies: BTreeMap<usize, bool>,
}

impl Disks {
    /// The cluster is whole, so only a doubtful disk is still a reason for a node to stop.
    pub fn caught_up(&mut self, rig: &Rig) {
        self.doubtful.retain(|&node| !rig.process(node).data.join(SET_ASIDE).exists());
        rig.nodes().for_each(|node| rig.process(node).may_stop = self.doubtful.contains(&node));
    }

    pub async fn harm(&mut self, act: &mut Act<'_>) -> Result<()> {
        let (rig, drawn) = (act.rig, act.minority());
        let mut victims = Vec::from_iter(self.doubtful.iter().copied());
        victims.extend(drawn.iter().filter(|node| !self.doubtful.contains(node)));
        victims.truncate(drawn.len());

        if act.fault.loses_node() {
            let node = victims[0];
            act.say(act.names(&[node]));
            self.doubtful.remove(&node);
            self.copies.remove(&node);
            // A spare, so that the world keeps its size.
            return rig.replace(node, 0).await;
        }
        if act.fault == Fault::MidSnapshot {
            rig.stop(&victims[..1], Signal::KILL).await?;
            self.spoil(act, victims[0]).await?;
            return rig.restart(&victims[..1]);
        }
        if act.fault == Fault::OldDisk {
            for &node in &victims {
                // An older copy is used again now and then.
                if act.rng.random_bool(0.7) || !copy_of(&data(rig, node)).exists() {
                    self.take_copy(act, node).await?;
                }
            }
        }
        if act.rng.random_bool(0.35) {
            return self.ambush(act, &victims).await;
        }
        sleep(act.time(300, 4000)).await;
        rig.stop(&victims, Signal::KILL).await?;
        for &node in &victims {
            self.spoil(act, node).await?;
        }
        sleep(act.time(10, 3000)).await;
        rig.restart(&victims)
    }

    /// The victims lose commits that some other nodes never had. Then every node is killed, and those two
    /// groups come back first: a majority that agrees on a past with those commits missing.
    async fn ambush(&mut self, act: &mut Act<'_>, victims: &[usize]) -> Result<()> {
        let (rig, all) = (act.rig, Vec::from_iter(act.rig.nodes()));
        let others = rig.nodes().filter(|node| !victims.contains(node));
        let laggards = others.choose_multiple(&mut act.rng, rig.shape.minority());
        rig.whole().await?;
        act.say(format_args!("{} will lag, and then every node is killed", act.names(&laggards)));
        rig.stop(&laggards, Signal::KILL).await?;
        let lag = act.time(1500, 4000);
        sleep(lag).await;
        rig.stop(&all, Signal::KILL).await?;
        act.perhaps_cut_power(&all, lag).await?;
        for &node in victims {
            self.spoil(act, node).await?;
        }
        rig.restart(&[victims, &laggards].concat())?;
        sleep(act.time(1500, 5000)).await;
        rig.restart(&all)
    }

    async fn take_copy(&mut self, act: &mut Act<'_>, node: usize) -> Result<()> {
        let (rig, data) = (act.rig, data(act.rig, node));
        let stops = act.rng.random_bool(0.4);
        act.say(format_args!(
            "copying {} {}",
            act.names(&[node]),
            if stops { "after a clean stop" } else { "as it runs" }
        ));
        if stops {
            rig.stop(&[node], Signal::TERM).await?;
        }
        spawn_blocking(move || disk::copy(&data, &copy_of(&data))).await??;
        self.copies.insert(node, stops && !self.doubtful.contains(&node));
        rig.restart(&[node])
    }

    async fn spoil(&mut self, act: &mut Act<'_>, node: usize) -> Result<()> {
        let data = data(act.rig, node);
        let (is_sound, what) = match act.fault {
            Fault::EmptyDisk | Fault::MidSnapshot => {
                disk::erase(&data).map(|()| (true, act.names(&[node])))?
            }
            Fault::OldDisk => {
                let data = data.clone();
                spawn_blocking(move || disk::copy(&copy_of(&data), &data)).await??;
                (self.copies[&node], format!("{} gets its copy back", act.names(&[node])))
            }
            Fault::FlippedBytes => (false, disk::flip(&data, &mut act.rng)?),
            Fault::TruncatedFile => (false, disk::truncate(&data, &mut act.rng)?),
            other => unreachable!("{other} is another module's"),
        };
        act.say(what);
        disk::erase(&data.join(SET_ASIDE))?;
        act.rig.process(node).may_stop = !is_sound;
        if is_sound {
            self.doubtful.remove(&node);
        } else {
            self.doubtful.insert(node);
        }
        Ok(())
    }
}

fn data(rig: &Rig, node: usize) -> PathBuf {
    rig.process(node).data.clone()
}
