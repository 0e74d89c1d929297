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

    /// All who were heard are voters. The leader that they elect removes those that the layout does not want.
    fn of(heard: &Reports, roll: Roll, least_term: u64) -> Founding {
        let term = heard.values().map(|report| report.term).fold(least_term, u64::max) + 1;
        let voters = heard.values().map(|report| report.id).collect();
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
    // A muster may have given a vote to a replica that has had no time to get any data, and so has lost none since.
    // All that the muster found is safe if a leader has taken over, or if no other disk has been emptied.
    let last_term = heard.values().map(|report| report.last.term).max().unwrap_or(0);
    let was_mustered = |it: &Report| it.membership.version.index == 0 && it.membership.version.term > 0;
    let is_unchanged = heard.values().filter(|it| it.is_blank()).all(was_mustered);
    let is_newcomer =
        |it: &Report| was_mustered(it) && (it.membership.version.term < last_term || is_unchanged);
    let is_blank =
        |id: &&ReplicaId| heard.get(&id.node()).is_some_and(|it| it.is_blank() && !is_newcomer(it));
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

    #[test]
    fn a_newcomer_that_a_muster_gave_a_vote_has_not_lost_a_disk() {
        let voters = Vec::from_iter((1..=3).map(|node| ReplicaId::absent(NodeId(node))));
        let mustered = Membership {
            version: Position { term: 5, index: 0 },
            voters: voters.clone(),
            ..Default::default()
        };
        let is_refused = |newcomers: &Membership, last_term| {
            let disks = [(Membership::default(), 0), (newcomers.clone(), 0), (mustered.clone(), last_term)];
            let reports = voters.iter().zip(disks).map(|(&id, (membership, term))| {
                let (last, floor, counted) =
                    (Position { term, index: term }, Position::default(), Default::default());
                (id.node(), Report { id, term, last, floor, membership, counted })
            });
            check_not_emptied(&reports.collect()).is_err()
        };
        assert_eq!(
            [is_refused(&mustered, 6), is_refused(&mustered, 4), is_refused(&Membership::default(), 6)],
            [false, true, true]
        );
    }
}
