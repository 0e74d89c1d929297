//! How well a machine is doing, as its replicas tell their fellows.

use serde::{Deserialize, Serialize};

/// What a machine loses its time to. An earlier one may cause a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ailment {
    Processor,
    Disk,
    PacketLoss,
    Links,
    Elections,
}

impl Ailment {
    pub const ALL: [Ailment; 5] =
        [Ailment::Processor, Ailment::Disk, Ailment::PacketLoss, Ailment::Links, Ailment::Elections];

    pub fn name(self) -> &'static str {
        match self {
            Ailment::Processor => "processor",
            Ailment::Disk => "disk",
            Ailment::PacketLoss => "packet_loss",
            Ailment::Links => "links",
            Ailment::Elections => "elections",
        }
    }

    /// For operators, after the node's name.
    pub fn remark(self) -> String {
        let reason = match self {
            Ailment::Processor => "its process often gets no processor",
            Ailment::Disk => "its disk is often behind",
            Ailment::PacketLoss => "many of its packets to other nodes are lost",
            Ailment::Links => "its links to other nodes often stall: check their bandwidth and MTU",
            Ailment::Elections => "it loses a lead as soon as it has one: check its links and their MTU",
        };
        format!("is shunned as a leader, since {reason}")
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fitness {
    /// To each of [`Ailment::ALL`].
    pub lost: [LostTime; 5],
    /// For how long it has been measuring its processor and its links, up to 30.
    pub watched_s: u8,
    pub probed_s: u8,
    /// It has lately done clearly worse than its fellows.
    pub is_shunned: bool,
    /// It is shunned, or was not long ago.
    #[serde(default)]
    pub is_on_probation: bool,
    /// It has so many busy leaders that it takes none from a shunned node.
    pub is_crowded: bool,
    /// That of its busiest leader's thread.
    #[serde(default)]
    pub busy_percent: u8,
}

impl Fitness {
    /// One that began to measure much later knows nothing of a bad spell that all have had, and would look better.
    pub fn has_measured_as_long_as(self, other: Fitness, ailment: Ailment) -> bool {
        const SLACK_S: u8 = 4;
        match ailment {
            Ailment::Processor => self.watched_s.saturating_add(SLACK_S) >= other.watched_s,
            Ailment::Links => self.probed_s > 0 && self.probed_s.saturating_add(SLACK_S) >= other.probed_s,
            Ailment::PacketLoss => self.probed_s > 0,
            Ailment::Disk | Ailment::Elections => true,
        }
    }

    /// Whether this node should give its leads to the other. Two nodes never yield to each other.
    pub fn yields_to(self, other: Fitness) -> bool {
        self.is_shunned && !other.is_crowded && self.is_clearly_worse_than(other)
    }

    /// Each ailment is compared by itself, so that one which all machines have hides no other.
    pub fn is_clearly_worse_than(self, other: Fitness) -> bool {
        let excess = |more: Fitness, less: Fitness| {
            let pairs = more.lost.into_iter().zip(less.lost);
            let clear = pairs.filter(|&(more, less)| more.is_clearly_more_than(less));
            clear.map(|(more, less)| u32::from(more.0 - less.0)).max().unwrap_or(0)
        };
        excess(self, other) > 2 * excess(other, self)
    }
}

/// The share of its time in which a machine would keep a leader's players waiting, in thousandths.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LostTime(pub u16);

impl LostTime {
    pub const ALL: LostTime = LostTime(1000);
    const MARGIN: u32 = 50;

    /// By a factor, so that machines that are all noisy keep their leads, and by a margin, so that quiet ones do. Small
    /// shares are measured less exactly, so between those the factor is greater.
    pub fn is_clearly_more_than(self, other: LostTime) -> bool {
        let other = u32::from(other.0);
        u32::from(self.0) >= (4 * other + LostTime::MARGIN).min(2 * (other + LostTime::MARGIN))
    }
}
