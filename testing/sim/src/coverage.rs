//! Which paths a run reached: the runtime's own counters, and the simulator's count of what it did.

use std::collections::BTreeMap;
use std::fmt;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(BTreeMap<&'static str, Reach>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Reach {
    times: u64,
    runs: u64,
}

impl Coverage {
    /// How often a path was taken. Panics on a name that nothing counts, which is a typing mistake.
    pub fn times(&self, name: &str) -> u64 {
        self.0.get(name).unwrap_or_else(|| panic!("nothing counts `{name}`")).times
    }

    pub fn never_reached(&self) -> Vec<&'static str> {
        self.0.iter().filter(|(_, reach)| reach.times == 0).map(|(&name, _)| name).collect()
    }

    /// Adds other runs to these.
    pub fn merge(&mut self, other: &Coverage) {
        for (name, other) in &other.0 {
            let reach = self.0.entry(name).or_default();
            *reach = Reach { times: reach.times + other.times, runs: reach.runs + other.runs };
        }
    }

    pub(crate) fn count(&mut self, name: &'static str) {
        self.add([(name, 1)]);
    }

    /// Adds to one run's counts.
    pub(crate) fn add(&mut self, counts: impl IntoIterator<Item = (&'static str, u64)>) {
        for (name, times) in counts {
            let reach = self.0.entry(name).or_default();
            reach.times += times;
            reach.runs = reach.times.min(1);
        }
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut reached: Vec<_> = self.0.iter().filter(|(_, reach)| reach.times > 0).collect();
        reached.sort_by_key(|(_, reach)| std::cmp::Reverse(reach.runs));
        writeln!(f, "{:<36}{:>10}{:>16}", "path", "seeds", "times")?;
        for (name, reach) in reached {
            writeln!(f, "{name:<36}{:>10}{:>16}", reach.runs, reach.times)?;
        }
        match &self.never_reached()[..] {
            [] => write!(f, "Every counted path was reached."),
            never => write!(f, "Never reached: {}", never.join(", ")),
        }
    }
}
