//! Notices a node that follows well and cannot lead, as one whose link drops only large packets.

use std::collections::BTreeMap;
use std::time::Duration;

use unzoned_cell::{CellId, Role, Status, Time};

/// A lead that is lost sooner than this never worked.
const BRIEF: Duration = Duration::from_secs(5);
/// For so long a lost lead makes the next one suspect, and two count as an ailment.
const REMEMBERED_FOR: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(super) struct Falls {
    /// Since when the node has led each cell, and whether it is about to hand that over.
    leads: BTreeMap<CellId, (Time, bool)>,
    /// When it last lost a lead against its will.
    fell_at: Option<Time>,
    ails_until: Time,
}

impl Falls {
    /// One pause or cut ends any number of leads, and says nothing. It takes another, begun since, unless the node
    /// `is_suspect` already. A node that `has_paused` is judged by its pauses.
    pub fn look(&mut self, now: Time, replicas: &[&Status], is_suspect: bool, has_paused: bool) {
        let mut ended = std::mem::take(&mut self.leads);
        for status in replicas.iter().filter(|it| it.role == Role::Leader) {
            let since = ended.remove(&status.cell).map_or(now, |(since, _)| since);
            self.leads.insert(status.cell, (since, status.is_handing_over));
        }
        for (since, _) in ended.into_values().filter(|&(_, was_handed_over)| !was_handed_over) {
            let follows_a_fall = self.fell_at.is_some_and(|at| at < since && now - at < REMEMBERED_FOR);
            if now - since < BRIEF && (follows_a_fall || is_suspect) && !has_paused {
                self.ails_until = now + REMEMBERED_FOR;
            }
            self.fell_at = Some(now);
        }
    }

    pub fn ails(&self, now: Time) -> bool {
        now < self.ails_until
    }
}
