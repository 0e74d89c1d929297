//! Decides what to break. The seed fixes the order of faults; what they interrupt is up to the machine.
//!
//! Faults come in episodes. Each is led by the next card of a shuffled deck, so that a run of any length
//! meets all kinds about equally, and may have company: at most one fault from each other family.

mod aimed;
mod disks;
mod machines;
mod partitions;
mod reshaper;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};
use unzoned_check::Split;

pub use self::aimed::Score;
use self::disks::Disks;
pub use self::reshaper::Reshaper;
use crate::rig::Rig;

const COMPANY_CHANCE: f64 = 0.25;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub enum Fault {
    Kill,
    Restart,
    KillMajority,
    KillAll,
    CrashLoop,
    Pause,
    Stutter,
    PauseAll,
    FailedSync,
    FullDisk,
    EmptyDisk,
    OldDisk,
    FlippedBytes,
    TruncatedFile,
    NeverReturns,
    Split,
    OneWay,
    Partial,
    Flapping,
    SlowLinks,
    EtcdDown,
    EtcdCutOff,
    SlowDisk,
    ClockJump,
    MidSnapshot,
    SecondFailure,
}

/// Faults of one family would get in each other's way.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Family {
    Process,
    Network,
    Etcd,
    Speed,
    Clock,
}

impl Fault {
    fn family(self) -> Family {
        use Fault::*;
        match self {
            Split | OneWay | Partial | Flapping | SlowLinks => Family::Network,
            EtcdDown | EtcdCutOff => Family::Etcd,
            SlowDisk => Family::Speed,
            ClockJump => Family::Clock,
            _ => Family::Process,
        }
    }

    /// These are within the promise only if every cell has recovered from the last one.
    fn loses_data(self) -> bool {
        use Fault::*;
        matches!(self, EmptyDisk | OldDisk | FlippedBytes | TruncatedFile) || self.is_aimed()
    }

    /// When the rest of their episode is over, these wait for a certain moment, and strike again.
    fn is_aimed(self) -> bool {
        self == Fault::MidSnapshot || self.loses_node()
    }

    fn loses_node(self) -> bool {
        matches!(self, Fault::NeverReturns | Fault::SecondFailure)
    }
}

/// One fault in progress. Each family's module adds its methods.
struct Act<'a> {
    fault: Fault,
    rig: &'a Rig,
    rng: SmallRng,
}

impl Act<'_> {
    fn say(&self, what: impl std::fmt::Display) {
        crate::say(format_args!("{}: {what}", self.fault));
    }

    fn names(&self, nodes: &[usize]) -> String {
        nodes.iter().map(|&node| self.rig.process(node).name.clone()).collect::<Vec<_>>().join(" ")
    }

    /// From `least` to `most` different nodes.
    fn nodes(&mut self, least: usize, most: usize) -> Vec<usize> {
        let count = self.rng.random_range(least..=most);
        rand::seq::index::sample(&mut self.rng, self.rig.nodes().len(), count).into_vec()
    }

    fn minority(&mut self) -> Vec<usize> {
        self.nodes(1, self.rig.shape.minority())
    }

    /// Each order of magnitude is as likely as the next.
    fn time(&mut self, least_ms: u32, most_ms: u32) -> Duration {
        let exponent = self.rng.random_range(f64::from(least_ms).ln()..=f64::from(most_ms).ln());
        Duration::from_millis(exponent.exp() as u64)
    }
}

pub struct Nemesis<'a> {
    rig: &'a Rig,
    rng: SmallRng,
    faults: Vec<Fault>,
    deck: Vec<Fault>,
    longest_pause_ms: u32,
    disks: tokio::sync::Mutex<Disks>,
    splits: Mutex<Vec<Split>>,
    pub injected: BTreeMap<Fault, usize>,
    pub score: Score,
    pub reshaper: Option<Reshaper>,
}

impl<'a> Nemesis<'a> {
    pub fn new(rig: &'a Rig, faults: &[Fault], longest_pause_ms: u32, seed: u64) -> Nemesis<'a> {
        Nemesis {
            rig,
            rng: SmallRng::seed_from_u64(seed),
            faults: faults.into(),
            deck: Vec::new(),
            longest_pause_ms,
            disks: Default::default(),
            splits: Mutex::default(),
            injected: BTreeMap::new(),
            score: Score::default(),
            reshaper: None,
        }
    }

    /// Starts episodes for this long, and returns with every fault undone and the cluster whole.
    pub async fn rage(&mut self, length: Duration) -> Result<()> {
        let end = Instant::now() + length;
        while Instant::now() < end {
            let faults = self.draw();
            // Otherwise the next fault often lands in the middle of the recovery from the last.
            let loses_data = faults.iter().any(|fault| fault.loses_data());
            if self.rng.random_bool(0.5) || loses_data {
                self.recover().await?;
            }
            // A node that leaves takes its disk with it, from under a fault that is harming that.
            if let Some(reshaper) = self.reshaper.as_mut().filter(|_| !loses_data) {
                reshaper.stir(self.rig).await?;
            }
            sleep(Duration::from_millis(self.rng.random_range(0..1500))).await;
            let mut acts = Vec::new();
            for &fault in &faults {
                *self.injected.entry(fault).or_default() += 1;
                acts.push(Act { fault, rig: self.rig, rng: SmallRng::from_rng(&mut self.rng) });
            }
            try_join_all(acts.iter_mut().map(|act| self.perform(act))).await?;
            if let Some(act) = acts.first_mut().filter(|act| act.fault.is_aimed()) {
                let landed = match act.fault {
                    Fault::SecondFailure => act.strike_survivor().await?,
                    _ => act.strike_transfers().await?,
                };
                self.score.add_episode(act.fault, &landed);
            }
            // These last until the replicas are rebuilt. A fault that is not aimed could take a second disk
            // from a cell that has lost one for good, and such a cell rightly waits for an operator.
            if faults.iter().any(|fault| fault.loses_node()) {
                self.recover().await?;
                if let Some(reshaper) = &mut self.reshaper {
                    reshaper.bury(self.rig).await?;
                }
            }
        }
        if self.reshaper.is_some() {
            self.rig.in_shape().await?;
        }
        self.recover().await
    }

    /// The splits since the last call whose smaller side was a minority of every cell.
    pub fn take_splits(&mut self) -> Vec<Split> {
        std::mem::take(self.splits.get_mut())
    }

    async fn recover(&mut self) -> Result<()> {
        self.rig.whole().await?;
        self.disks.get_mut().caught_up(self.rig);
        Ok(())
    }

    fn draw(&mut self) -> Vec<Fault> {
        if self.deck.is_empty() {
            self.deck = self.faults.clone();
            self.deck.shuffle(&mut self.rng);
        }
        let mut faults = Vec::from_iter(self.deck.pop());
        // Their moment would be over before their company was.
        if let [Fault::MidSnapshot | Fault::SecondFailure] = faults[..] {
            return faults;
        }
        for family in [Family::Process, Family::Network, Family::Etcd, Family::Speed, Family::Clock] {
            let fits = |fault: &&Fault| fault.family() == family && !fault.is_aimed();
            let choice: Vec<Fault> = self.faults.iter().filter(fits).copied().collect();
            if faults.iter().all(|fault| fault.family() != family) && self.rng.random_bool(COMPANY_CHANCE) {
                faults.extend(choice.choose(&mut self.rng));
            }
        }
        faults
    }

    async fn perform(&self, act: &mut Act<'_>) -> Result<()> {
        sleep(act.time(1, 1000)).await;
        match act.fault.family() {
            Family::Network => {
                let split = act.spoil_links().await;
                self.splits.lock().extend(split);
                Ok(())
            }
            _ if act.fault.loses_data() => self.disks.lock().await.harm(act).await,
            _ => act.upset_machines(self.longest_pause_ms).await,
        }
    }
}
