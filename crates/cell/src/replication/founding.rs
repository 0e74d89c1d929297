//! What a muster makes of its reports: a membership, and a floor for the election that follows.
//!
//! Who must report is decided by etcd's [`Roll`] alone. What the disks say of it is never believed.

use serde::{Deserialize, Serialize};

use super::Setting;
use super::log::Position;
use super::membership::{Membership, ReplicaId};
use super::report::{Report, Reports, of_newest_era};
use crate::planted::{self, Bug};
use crate::query::Decree;
use crate::{Era, Roll, Wish};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Founding {
    pub membership: Membership,
    /// The end of the best log.
    pub floor: Position,
}

impl Founding {
    /// Fails, with words for an operator, if these reports show that commits may have been lost.
    pub(super) fn new(
        &Setting { wish, world_opened, .. }: &Setting,
        reports: &Reports,
    ) -> Result<Founding, String> {
        let heard = of_newest_era(reports);
        if world_opened {
            check_not_emptied(&heard)?;
        }
        let mut founding = Founding::of(&heard, wish.roll.clone(), 0);
        // The seats that are off the roll get voters that never answer, so that a majority is one of all the
        // seats. There are too few others for that only just after `recover`.
        let voters = &mut founding.membership.voters;
        if 2 * voters.len() > wish.seats.len() {
            let unheard = wish.seats.iter().filter(|node| !heard.contains_key(node));
            let vacancies = wish.seats.len().saturating_sub(voters.len());
            voters.extend(unheard.take(vacancies).map(|&node| ReplicaId::absent(node)));
        }
        Ok(founding)
    }

    /// On an operator's word that there are no other reports to be had.
    pub(super) fn by_decree(
        wish: &Wish,
        reports: &Reports,
        Decree { survivors, era }: &Decree,
    ) -> Result<Founding, String> {
        let heard: Option<Reports> =
            survivors.iter().map(|&node| Some((node, reports.get(&node)?.clone()))).collect();
        let heard = heard.ok_or("it is to go on from its survivors, and has not heard them all")?;
        let nodes = wish.enrolled().chain(survivors.iter().copied()).collect();
        let founding = Founding::of(&heard, Roll { edition: wish.roll.edition, nodes }, era.first_term());
        if heard.values().all(Report::is_blank) || heard.values().any(|it| Era::of(it.last.term) >= *era) {
            return Err("its survivors are not as they were when `recover` looked at them".into());
        }
        Ok(founding)
    }

    /// All who were heard have a vote. The leader that they elect removes those that the layout does not want.
    ///
    /// An empty disk casts its own only if there is no majority without it, or the cell is new. Otherwise it catches up
    /// first, as a learner. So if a majority of the voters that ever ran have empty disks, data has been lost.
    fn of(heard: &Reports, roll: Roll, least_term: u64) -> Founding {
        let term = heard.values().map(|report| report.term).fold(least_term, u64::max) + 1;
        let with_data = heard.values().filter(|report| !report.is_blank()).count();
        let needed = if with_data == 0 { heard.len() } else { heard.len() / 2 + 1 };
        let blank = heard.values().filter(|report| report.is_blank());
        let spare = Vec::from_iter(blank.skip(needed.saturating_sub(with_data)).map(|report| report.id));
        let voter = |id: ReplicaId| if spare.contains(&id) { ReplicaId::absent(id.node()) } else { id };
        let voters = heard.values().map(|report| voter(report.id)).collect();
        let floor = heard.values().map(|report| report.last).max().filter(|_| !planted::is(Bug::SkipFloor));
        let membership =
            Membership { version: Position { term, index: 0 }, roll, voters, learners: Vec::new() };
        Founding { membership, floor: floor.unwrap_or_default() }
    }
}

pub(super) fn check_all_heard(roll: &Roll, reports: &Reports) -> Result<(), String> {
    let missing = Vec::from_iter(roll.nodes.iter().filter(|it| !reports.contains_key(it)).map(|it| it.0));
    let excused = if planted::is(Bug::VoteFromOldDisk) { roll.nodes.len().saturating_sub(1) / 2 } else { 0 };
    if missing.len() > excused {
        return Err(format!(
            "it has lost its majority, and waits for the nodes with ids {missing:?}: start them, or see `recover`"
        ));
    }
    Ok(())
}

/// More has been lost than the promises allow. This much can be seen, so the cell stops instead of forgetting.
fn check_not_emptied(heard: &Reports) -> Result<(), String> {
    let newest = heard.values().map(|report| &report.membership).max_by_key(|membership| membership.version);
    let is_blank = |&&id: &&ReplicaId| {
        id != ReplicaId::absent(id.node()) && heard.get(&id.node()).is_some_and(Report::is_blank)
    };
    let could_commit = newest.is_some_and(|it| it.voters.iter().filter(is_blank).count() >= it.quorum());
    let blank = heard.values().filter(|report| report.is_blank()).count();
    if could_commit || blank == heard.len() {
        return Err(format!(
            "{blank} of its {} replicas have empty disks, so committed tasks may be lost: put their data back",
            heard.len()
        ));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeId;

    /// From nodes 1, 2 and so on, whose logs are this long. Those with data have this membership.
    fn reports(logs: &[u64], membership: &Membership) -> Reports {
        let report = |(node, &index): (u16, &u64)| {
            let (id, last) = (ReplicaId(2 << 16 | u64::from(node)), Position { term: index.min(1), index });
            let membership = if index == 0 { Membership::default() } else { membership.clone() };
            let (floor, counted) = Default::default();
            (NodeId(node), Report { id, term: last.term, last, floor, membership, counted })
        };
        (1..).zip(logs).map(report).collect()
    }

    fn founded(logs: &[u64]) -> Membership {
        Founding::of(&reports(logs, &Membership::default()), Roll::default(), 0).membership
    }

    #[test]
    fn an_empty_disk_votes_only_if_there_is_no_majority_without_it() {
        let casts =
            |logs| Vec::from_iter(founded(logs).voters.iter().map(|&id| id != ReplicaId::absent(id.node())));
        assert_eq!(casts(&[5, 0, 5]), [true, false, true]);
        assert_eq!(casts(&[0, 0, 5]), [true, false, true]);
        assert_eq!(casts(&[0, 0, 0]), [true, true, true]);
    }

    #[test]
    fn a_newcomer_that_never_had_data_has_not_lost_a_disk() {
        let is_refused = |before, after| check_not_emptied(&reports(after, &founded(before))).is_err();
        assert!(!is_refused(&[5, 0, 5], &[0, 0, 9]));
        assert!(is_refused(&[5, 5, 5], &[0, 0, 9]));
    }
}
