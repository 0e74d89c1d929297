//! How well a machine is doing, as its replicas tell their fellows.

use serde::{Deserialize, Serialize};

/// What a machine loses its time to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ailment {
    #[default]
    Processor,
    Links,
    Disk,
    Elections,
}

impl Ailment {
    pub const ALL: [Ailment; 4] = [Ailment::Processor, Ailment::Links, Ailment::Disk, Ailment::Elections];

    pub fn name(self) -> &'static str {
        match self {
            Ailment::Processor => "processor",
            Ailment::Links => "links",
            Ailment::Disk => "disk",
            Ailment::Elections => "elections",
        }
    }

    /// For operators, after the node's name.
    pub fn remark(self) -> &'static str {
        match self {
            Ailment::Processor => "is shunned as a leader, since its process often gets no processor",
            Ailment::Links => {
                "is shunned as a leader, since its links to other nodes often stall or lose packets"
            }
            Ailment::Disk => "is shunned as a leader, since its disk is often behind",
            Ailment::Elections => {
                "is shunned as a leader, since it loses a lead as soon as it has one: check its MTU"
            }
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fitness {
    pub lost: LostTime,
    /// It has lately done clearly worse than its fellows.
    pub is_shunned: bool,
    /// It has so many busy leaders that it takes none from a shunned node.
    pub is_crowded: bool,
}

impl Fitness {
    /// Whether this node should give its leads to the other.
    pub fn yields_to(self, other: Fitness) -> bool {
        self.is_shunned && self.lost.is_clearly_more_than(other.lost) && !other.is_crowded
    }
}

/// The share of its time in which a machine would keep a leader's players waiting, in thousandths.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LostTime(pub u16);

impl LostTime {
    pub const ALL: LostTime = LostTime(1000);
    const MARGIN: u32 = 50;

    /// By a factor, so that machines that are all noisy keep their leads, and by a margin, so that quiet ones do.
    pub fn is_clearly_more_than(self, other: LostTime) -> bool {
        u32::from(self.0) >= 4 * u32::from(other.0) + LostTime::MARGIN
    }
}
