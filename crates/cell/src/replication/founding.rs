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
use crate::{Era, NodeId, Roll, Wish};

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
        // The seats that are off the roll get voters that never answer, so that a majority is one of all the
        // seats. There are too few others for that only just after `recover`.
        let vacancies = wish.seats.len().saturating_sub(heard.len());
        let unheard = wish.seats.iter().copied().filter(|node| !heard.contains_key(node));
        let unheard = Vec::from_iter(unheard.take(if vacancies < heard.len() { vacancies } else { 0 }));
        Ok(Founding::of(&heard, &unheard, wish.roll.clone(), 0))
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
        let founding =
            Founding::of(&heard, &[], Roll { edition: wish.roll.edition, nodes }, era.first_term());
        if heard.values().all(Report::is_blank) || heard.values().any(|it| Era::of(it.last.term) >= *era) {
            return Err("its survivors are not as they were when `recover` looked at them".into());
        }
        Ok(founding)
    }

    /// All who were heard have a vote. The leader that they elect removes those that the layout does not want.
    ///
    /// An empty disk casts its own only if there is no majority without it, or the cell is new. Otherwise it catches up
    /// first, as a learner.
    fn of(heard: &Reports, unheard: &[NodeId], roll: Roll, least_term: u64) -> Founding {
        let term = heard.values().map(|report| report.term).fold(least_term, u64::max) + 1;
        let with_data = heard.values().filter(|report| !report.is_blank()).count();
        let needed = if with_data == 0 { heard.len() } else { (heard.len() + unheard.len()) / 2 + 1 };
        let blank = heard.values().filter(|report| report.is_blank());
        let spare = Vec::from_iter(blank.skip(needed.saturating_sub(with_data)).map(|report| report.id));
        let voter = |id: ReplicaId| if spare.contains(&id) { ReplicaId::absent(id.node()) } else { id };
        let voters = heard.values().map(|report| voter(report.id));
        let voters = voters.chain(unheard.iter().copied().map(ReplicaId::absent)).collect();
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
    let could_commit = newest.is_some_and(|it| count_emptied(it, heard) >= it.quorum());
    let blank = heard.values().filter(|report| report.is_blank()).count();
    if could_commit || blank == heard.len() {
        return Err(format!(
            "{blank} of its {} replicas have empty disks, so committed tasks may be lost: put their data back",
            heard.len()
        ));
    }
    Ok(())
}

/// How many voters have empty disks. One that a muster did without counts only if what that muster found may be gone.
fn count_emptied(Membership { version, voters, .. }: &Membership, heard: &Reports) -> usize {
    let blank = voters.iter().filter_map(|&id| Some((id, heard.get(&id.node()).filter(|it| it.is_blank())?)));
    let (absent, ran): (Vec<_>, Vec<_>) = blank.partition(|&(id, _)| id == ReplicaId::absent(id.node()));
    let has_been_led = heard.values().any(|report| report.last.term >= version.term);
    let is_unchanged = ran.iter().all(|(_, report)| report.membership.version == *version);
    ran.len() + if has_been_led || is_unchanged { 0 } else { absent.len() }
}

#[cfg(test)]
mod tests {
    use super::*;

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

    fn founded(logs: &[u64], unheard: &[NodeId]) -> Membership {
        Founding::of(&reports(logs, &Membership::default()), unheard, Roll::default(), 0).membership
    }

    #[test]
    fn an_empty_disk_votes_only_if_there_is_no_majority_without_it() {
        let casts = |logs, unheard| {
            let voters = founded(logs, unheard).voters;
            Vec::from_iter(voters.iter().map(|&id| id != ReplicaId::absent(id.node())))
        };
        assert_eq!(casts(&[5, 0, 5], &[]), [true, false, true]);
        assert_eq!(casts(&[0, 0, 5], &[]), [true, false, true]);
        assert_eq!(casts(&[0, 0, 0], &[]), [true, true, true]);
        assert_eq!(casts(&[5, 0, 5], &[NodeId(4), NodeId(5)]), [true, true, true, false, false]);
    }

    /// The disks at one muster, and at the next. If a leader came between, the third has an entry of that leader's.
    fn is_refused(before: &[u64], after: &[u64], has_been_led: bool) -> bool {
        let mustered = founded(before, &[]);
        let mut heard = reports(after, &mustered);
        for (report, _) in heard.values_mut().zip(before).filter(|(_, log)| **log == 0) {
            if mustered.voters.contains(&report.id) {
                report.membership = mustered.clone();
            }
        }
        heard.get_mut(&NodeId(3)).unwrap().last.term += if has_been_led { 2 } else { 0 };
        check_not_emptied(&heard).is_err()
    }

    #[test]
    fn a_disk_that_was_empty_at_the_last_muster_is_no_loss_while_all_that_was_found_is_kept() {
        assert!(!is_refused(&[5, 0, 5], &[0, 0, 9], true));
        assert!(!is_refused(&[0, 0, 5], &[0, 0, 5], false));
        assert!(is_refused(&[9, 0, 5], &[0, 0, 5], false));
        assert!(is_refused(&[5, 5, 5], &[0, 0, 9], true));
    }
}
