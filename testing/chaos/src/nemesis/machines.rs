//! Faults that lose nothing that was synced, so any number of nodes may have them at once.

use anyhow::Result;
use rand::Rng;
use tokio::time::sleep;

use super::{Act, Fault};
use crate::rig::{Crash, Dial, Signal, Trouble};

/// Tidefall's check gives timers 90 s, and a clock that is put back makes them that much late.
const LARGEST_CLOCK_JUMP_S: i64 = 40;

impl Act<'_> {
    pub async fn upset_machines(&mut self, longest_pause_ms: u32) -> Result<()> {
        let (all, minority) = (self.rig.nodes().len(), self.minority());
        match self.fault {
            Fault::Kill => self.stop(&minority, Signal::KILL).await?,
            Fault::Restart => self.stop(&minority, Signal::TERM).await?,
            Fault::KillMajority => {
                let nodes = self.nodes(self.rig.shape.minority() + 1, all - 1);
                self.stop(&nodes, Signal::KILL).await?;
            }
            Fault::KillAll => self.stop(&Vec::from_iter(0..all), Signal::KILL).await?,
            Fault::EtcdDown => self.stop(&[self.rig.etcd()], Signal::KILL).await?,
            Fault::CrashLoop => self.crash_loop().await?,
            Fault::Pause => {
                let length = self.time(200, longest_pause_ms);
                self.say(format_args!("{} for {length:?}", self.names(&minority)));
                self.pause(&minority, length).await;
            }
            Fault::PauseAll => {
                let length = self.time(100, 6000);
                self.say(format_args!("for {length:?}"));
                self.pause(&Vec::from_iter(0..all), length).await;
            }
            Fault::Stutter => {
                self.say("one node after another, for 2 ms to 1 s");
                for _ in 0..15 {
                    let (node, length) = (self.nodes(1, 1), self.time(2, 1000));
                    self.pause(&node, length).await;
                }
            }
            Fault::FailedSync | Fault::FullDisk => {
                // Disks that fill at the same pace are full at the same time.
                let nodes = if self.rng.random_bool(0.3) { Vec::from_iter(0..all) } else { minority };
                nodes.iter().for_each(|&node| self.rig.process(node).may_stop = true);
                let dial = if self.fault == Fault::FullDisk { Dial::DiskFull } else { Dial::SyncFails };
                self.turn(&nodes, dial, 1).await;
            }
            Fault::SlowDisk => {
                let (nodes, delay) = (self.nodes(1, all), self.time(5, 2000));
                self.turn(&nodes, Dial::SyncDelayMs, delay.as_millis() as i64).await;
            }
            Fault::ClockJump => {
                let shift_s = self.rng.random_range(-LARGEST_CLOCK_JUMP_S..=LARGEST_CLOCK_JUMP_S);
                let nodes = self.nodes(1, all - 1);
                self.turn(&nodes, Dial::ClockShiftS, shift_s).await;
            }
            Fault::EtcdCutOff => {
                let (nodes, length) = (self.nodes(1, all), self.time(1000, 15_000));
                self.say(format_args!("from {} for {length:?}", self.names(&nodes)));
                let links: Vec<_> = nodes.iter().map(|&node| self.rig.link(node, self.rig.etcd())).collect();
                self.rig.network.spoil(&links, Trouble::BlackHole);
                sleep(length).await;
                self.rig.network.heal(&links);
            }
            other => unreachable!("{other} is another module's"),
        }
        Ok(())
    }

    /// Each comes back in its own time.
    pub async fn stop(&mut self, nodes: &[usize], signal: Signal) -> Result<()> {
        let length = self.time(50, 8000);
        self.say(format_args!("{} for {length:?}", self.names(nodes)));
        self.rig.stop(nodes, signal).await?;
        self.perhaps_cut_power(nodes, length).await?;
        sleep(length).await;
        for &node in nodes {
            self.rig.restart(&[node])?;
            sleep(self.time(1, 700)).await;
        }
        Ok(())
    }

    /// Half of the time, these stopped nodes' machines go down too. It draws nothing, so a seed keeps its faults.
    pub async fn perhaps_cut_power(&self, nodes: &[usize], drawn: std::time::Duration) -> Result<()> {
        if drawn.as_millis().is_multiple_of(2) {
            return Ok(());
        }
        self.say("and the power is cut");
        self.rig.crash(nodes, Crash::PowerCut).await
    }

    /// Kills nodes again while they read their logs, rejoin, or pull snapshots.
    async fn crash_loop(&mut self) -> Result<()> {
        let nodes = self.nodes(1, self.rig.nodes().len());
        self.say(self.names(&nodes));
        for _ in 0..8 {
            let node = nodes[self.rng.random_range(0..nodes.len())];
            self.rig.stop(&[node], Signal::KILL).await?;
            self.rig.restart(&[node])?;
            sleep(self.time(20, 1200)).await;
        }
        Ok(())
    }

    pub async fn pause(&self, nodes: &[usize], length: std::time::Duration) {
        nodes.iter().for_each(|&node| self.rig.process(node).signal(Signal::STOP));
        sleep(length).await;
        nodes.iter().for_each(|&node| self.rig.process(node).signal(Signal::CONT));
    }

    async fn turn(&mut self, nodes: &[usize], dial: Dial, value: i64) {
        let length = self.time(300, 5000);
        self.say(format_args!("{dial:?} = {value} at {} for {length:?}", self.names(nodes)));
        nodes.iter().for_each(|&node| self.rig.shims[node].set(dial, value));
        sleep(length).await;
        nodes.iter().for_each(|&node| self.rig.shims[node].set(dial, 0));
    }
}
