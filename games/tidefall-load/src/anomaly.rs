//! What the check and the audit report when something is wrong.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A rule of the check or of the audit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub enum Rule {
    /// The writers of an object saw each of its revs exactly once, and its readers saw only those.
    Revs,
    /// One order of all tasks explains what each saw, and keeps each session's send order.
    Order,
    /// That order never puts a task before one that was answered before it was sent.
    RealTime,
    /// Each reply is the model's.
    Replies,
    /// Each rejection had a reason.
    Rejections,
    /// A lot is settled if and only if somebody closed it.
    Settlements,
    Existence,
    Lore,
    Gold,
    UniqueItems,
    ItemCount,
    SectorCounts,
    /// An object's `rev` is the number of commits that wrote it.
    FinalRevs,
    /// An object is as the model left it.
    FinalState,
}

/// A broken rule, and the evidence.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Anomaly {
    pub rule: Rule,
    pub evidence: String,
}

impl Rule {
    pub fn broken(self, evidence: String) -> Anomaly {
        Anomaly { rule: self, evidence }
    }

    pub fn broken_often(self, first: String, times: u64) -> Anomaly {
        self.broken(if times > 1 { format!("{first} (and {} more like it)", times - 1) } else { first })
    }
}

impl fmt::Display for Anomaly {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.rule, self.evidence)
    }
}
