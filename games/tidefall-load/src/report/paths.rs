//! Where each kind of task spent its time, from its arrival at a gateway until its answer left there.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use serde::Serialize;
use unzoned_node::{MeanPath, Paths};

use crate::servers::NodeLoad;

/// Empty if the nodes' build does not say.
#[derive(Debug, Default, Serialize)]
pub struct TimeSpent {
    /// The names of each path's parts.
    pub parts: Vec<&'static str>,
    pub median: BTreeMap<String, MeanPath>,
    pub slowest: BTreeMap<String, MeanPath>,
}

impl TimeSpent {
    pub fn new(nodes: &[NodeLoad]) -> TimeSpent {
        let mut all = Paths::default();
        nodes.iter().for_each(|node| all.add(&node.paths));
        TimeSpent::of(&all)
    }

    pub fn of(all: &Paths) -> TimeSpent {
        let between = |low, high| all.between(low, high).map(|(name, mean)| (name.into(), mean)).collect();
        TimeSpent { parts: Paths::PARTS.into(), median: between(0.45, 0.55), slowest: between(0.99, 1.0) }
    }
}

impl Display for TimeSpent {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for (title, means) in [("the median, ms", &self.median), ("the slowest 1%, ms", &self.slowest)] {
            if means.is_empty() {
                continue;
            }
            write!(f, "{title:>18}")?;
            self.parts.iter().try_for_each(|part| write!(f, " {part:>10}"))?;
            writeln!(f, "  commits in a row")?;
            for (name, MeanPath { commits, parts_ms }) in means {
                write!(f, "{name:>18}")?;
                parts_ms.iter().try_for_each(|ms| write!(f, " {ms:>10.1}"))?;
                writeln!(f, " {commits:>17.1}")?;
            }
            writeln!(f)?;
        }
        Ok(())
    }
}
