//! What the runtime did for each commit. These are counts, so a busy machine changes them little.

use std::fmt::{self, Display, Formatter};

use serde::{Serialize, Serializer};

/// Each figure, and the nodes' counters that add up to it.
const FIGURES: [(&str, &[&str]); 10] = [
    ("crossings", &["tasks_waited"]),
    ("loans", &["loans_granted"]),
    ("abandoned", &["attempts_abandoned"]),
    ("household_moves", &["households_moved"]),
    ("mails", &["mails_sent"]),
    ("packets", &["peer_packets_sent"]),
    ("repeated_wants", &["wants_repeated"]),
    ("repeated_recalls", &["recalls_repeated"]),
    ("repeated_letters", &["letters_resent"]),
    ("repeated_requests", &["gateway_resent_on_timeout", "gateway_resent_on_news"]),
];

/// A figure is `None` if nothing committed, or the nodes' build does not count it.
#[derive(Debug, Default)]
pub struct PerCommit([Option<f64>; FIGURES.len()]);

impl PerCommit {
    /// `growth` tells how much a counter has grown, over all nodes. Scheduled tasks are among the commits.
    pub fn new(growth: impl Fn(&str) -> Option<u64>) -> PerCommit {
        let commits = growth("tasks_committed").filter(|&commits| commits > 0);
        let sum = |counters: &[&str]| counters.iter().map(|name| growth(name)).sum::<Option<u64>>();
        PerCommit(FIGURES.map(|(_, counters)| Some(sum(counters)? as f64 / commits? as f64)))
    }

    fn iter(&self) -> impl Iterator<Item = (&'static str, Option<f64>)> {
        FIGURES.iter().map(|(name, _)| *name).zip(self.0)
    }
}

impl Serialize for PerCommit {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.iter())
    }
}

impl Display for PerCommit {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let known =
            self.iter().filter_map(|(name, it)| Some(format!("{:.4} {}", it?, name.replace('_', " "))));
        f.write_str(&Vec::from_iter(known).join(", "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_add_up_and_one_that_a_build_lacks_is_not_taken_for_zero() {
        let counts = PerCommit::new(|name| match name {
            "tasks_committed" => Some(8),
            "mails_sent" => None,
            _ => Some(2),
        });
        let json = serde_json::to_value(counts).unwrap();
        assert_eq!([&json["loans"], &json["repeated_requests"]], [0.25, 0.5]);
        assert!(json["mails"].is_null());
    }
}
