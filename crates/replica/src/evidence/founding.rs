//! What a muster makes of its reports: a membership, and a floor for the election that follows.
//!
//! Who must report is decided by etcd's [`Roll`]. What the disks say can only add to that, if etcd has lost data.

use serde::{Deserialize, Serialize};

use super::report::{Report, Reports, of_newest_era};
use crate::membership::{Membership, ReplicaId};
use crate::planted::{self, Bug};
use crate::position::Position;
use crate::query::Decree;
use crate::setting::Setting;
use crate::{Era, LostWrites, NodeId, Objection, Origin, Roll, Wish};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Founding {
    pub membership: Membership,
    /// The end of the best log.
    pub floor: Position,
}

impl Founding {
    /// Fails, with words for an operator, if these reports show that commits may have been lost.
    pub(crate) fn new(
        &Setting { wish, world_opened, unix_s, .. }: &Setting,
        reports: &Reports,
    ) -> Result<Founding, String> {
        let heard = of_newest_era(reports);
        if world_opened {
            check_not_emptied(wish, &heard, 0)?;
            check_roll_is_of_their_era(wish, &heard)?;
            if let Some(decree) = decree_for_accepted_loss(wish, &heard, unix_s) {
                return Founding::by_decree(wish, &heard, &decree);
            }
        }
        // The seats that are off the roll have voters too, so that a majority is one of all the seats. There are too
        // few others for that only just after `recover`.
        let vacancies = wish.seats.len().saturating_sub(heard.len());
        let unheard = wish.seats.iter().copied().filter(|node| !heard.contains_key(node));
        let unheard = Vec::from_iter(unheard.take(if vacancies < heard.len() { vacancies } else { 0 }));
        let former = newest_membership(&heard).map_or(Vec::new(), |it| it.electors().collect());
        let mut voters = choose_voters(&heard, &unheard, &former, wish.seats.len());
        keep_stood_in(&mut voters, &heard, &former, &wish.roll);
        let origin = newest_membership(&heard).map(|it| it.origin.clone()).unwrap_or_default();
        let mut founding = Founding::of(&heard, voters, wish.roll.clone(), origin);
        founding.membership.outgoing.extend(choose_anchor(&heard, wish.seats.len()));
        Ok(founding)
    }

    /// On an operator's word that there are no other reports to be had.
    pub(crate) fn by_decree(
        wish: &Wish,
        reports: &Reports,
        Decree { survivors, origin }: &Decree,
    ) -> Result<Founding, String> {
        let heard: Option<Reports> =
            survivors.iter().map(|&node| Some((node, reports.get(&node)?.clone()))).collect();
        let heard = heard.ok_or("it is to go on from its survivors, and has not heard them all")?;
        let nodes = wish.enrolled().chain(survivors.iter().copied()).collect();
        // The caller's map may be from before the last muster, which would have ended this group too.
        let edition = heard.values().map(|it| it.newest.roll.edition).fold(wish.roll.edition, u64::max);
        let (voters, roll) = (choose_voters(&heard, &[], &[], heard.len()), Roll { edition, nodes });
        let mut origin = origin.clone();
        for report in heard.values() {
            origin.after.extend(report.membership.origin.earlier_eras().chain([Era::of(report.term)]));
        }
        if heard.values().all(Report::is_blank)
            || heard.values().any(|it| Era::of(it.last.term) >= origin.era)
        {
            return Err("its survivors are not as they were when `recover` looked at them".into());
        }
        Ok(Founding::of(&heard, voters, roll, origin))
    }

    fn of(heard: &Reports, voters: Vec<ReplicaId>, roll: Roll, origin: Origin) -> Founding {
        // A voter that a muster did without may have heard of its membership, and not of its term.
        let terms = heard.values().map(|report| report.term.max(report.membership.version.term));
        let term = terms.fold(origin.era.first_term(), u64::max) + 1;
        let floor = heard.values().map(|report| report.last).max().filter(|_| !planted::is(Bug::SkipFloor));
        let membership = Membership {
            version: Position { term, index: 0 },
            roll,
            voters,
            founded_in: term,
            origin,
            ..Membership::default()
        };
        Founding { membership, floor: floor.unwrap_or_default() }
    }
}

/// All who were heard with data have a vote. The leader that they elect removes those that the layout does not want.
///
/// An empty disk casts one only if there is no majority without it, or the cell is new. Otherwise it catches up first,
/// as a learner. The votes that are left, which are a minority, stay with the `former` voters that were not heard:
/// nobody has ended those identities, and they can stand in when they are back.
fn choose_voters(heard: &Reports, unheard: &[NodeId], former: &[ReplicaId], seats: usize) -> Vec<ReplicaId> {
    let (mut blank, with_data): (Vec<&Report>, Vec<_>) = heard.values().partition(|it| it.is_blank());
    if with_data.is_empty() {
        return blank.iter().map(|it| it.id).chain(unheard.iter().copied().map(ReplicaId::absent)).collect();
    }
    // An empty disk never makes a voter too many, or the leader would be rid of one that has the data.
    let size = (heard.len() + unheard.len()).min(seats.max(with_data.len()));
    blank.sort_by_key(|it| former.iter().all(|id| id.node() != it.id.node()));
    let (casting, spare) = blank.split_at((size / 2 + 1).saturating_sub(with_data.len()));
    let mut voters = Vec::from_iter(with_data.iter().chain(casting).map(|it| it.id));
    voters.sort_by_key(|id| id.node());

    let is_kept = |id: &&ReplicaId| !heard.contains_key(&id.node()) && **id != ReplicaId::absent(id.node());
    let mut kept = Vec::from_iter(former.iter().rev().filter(is_kept).copied());
    kept.sort_by_key(|id| !unheard.contains(&id.node()));
    let vacant = spare.iter().map(|it| it.id.node()).chain(unheard.iter().copied()).map(ReplicaId::absent);
    for id in kept.into_iter().chain(vacant) {
        if voters.len() < size && voters.iter().all(|voter| voter.node() != id.node()) {
            voters.push(id);
        }
    }
    voters
}

/// A voter on the roll that was not heard keeps its vote even beyond the seats, if the others are still a majority. So
/// the new group needs as many disks for a commit as [`check_no_move_is_forgotten`] counts on.
fn keep_stood_in(voters: &mut Vec<ReplicaId>, heard: &Reports, former: &[ReplicaId], roll: &Roll) {
    let counted = voters.iter().filter(|id| roll.nodes.contains(&id.node()));
    let present = counted.filter(|&id| heard.get(&id.node()).is_some_and(|it| it.id == *id)).count();
    for &id in former.iter().rev().filter(|id| roll.nodes.contains(&id.node())) {
        let is_left_out = !heard.contains_key(&id.node()) && voters.iter().all(|it| it.node() != id.node());
        if is_left_out && 2 * present > voters.len() + 1 {
            voters.push(id);
        }
    }
}

/// After `recover`, or while a cell grows, a minority commits, and the roster replaces the memberships that say so. So it names a replica with the
/// best log as its one outgoing voter. That disk is missed until a leader has logged a change behind those commits.
fn choose_anchor(heard: &Reports, seats: usize) -> Option<ReplicaId> {
    let is_frail =
        |it: &Membership| !it.voters.is_empty() && it.quorum() <= seats / 2 || it.anchor().is_some();
    let best = heard.values().rev().max_by_key(|it| it.last)?;
    (heard.len() > 1 && heard.values().any(|it| is_frail(&it.newest))).then_some(best.id)
}

/// What is wrong with this wish's roll, if the logs show that it is not the latest.
///
/// While it is doubted, seats may have moved since it was written. A newcomer votes only once a majority has an entry
/// that names it, so the best log leads to it. Until all have been heard, the best may be an old one, and name nodes
/// that are long gone.
pub(crate) fn objection(wish: &Wish, reports: &Reports) -> Option<Objection> {
    let is_doubted = wish.doubted && check_all_heard(&wish.roll, reports).is_ok();
    let reports = &of_newest_era(reports);
    let edition = reports.values().map(|report| report.newest.roll.edition).max()?;
    let logged = Roll { edition, nodes: latest_memberships(reports).flat_map(Membership::nodes).collect() };
    let is_trusted = planted::is(Bug::TrustOldRoll) || planted::is(Bug::GrantOldPetition);
    let is_old = edition > wish.roll.edition || is_doubted && !logged.nodes.is_subset(&wish.roll.nodes);
    (is_old && !is_trusted).then_some(Objection { against: wish.roll.edition, logged })
}

pub(crate) fn check_all_heard(roll: &Roll, reports: &Reports) -> Result<(), String> {
    let missing = Vec::from_iter(roll.nodes.iter().filter(|it| !reports.contains_key(it)).map(|it| it.0));
    let excused = if planted::is(Bug::VoteFromOldDisk) { roll.nodes.len().saturating_sub(1) / 2 } else { 0 };
    if missing.len() > excused {
        return Err(format!(
            "it has lost its majority, and waits for the nodes with ids {missing:?}: start them, or see `recover`. \
             If they run, this replica does not hear them, and `status` says whether the cell has a leader"
        ));
    }
    Ok(())
}

/// Whether a muster can do without the nodes on the roll that it has not heard.
///
/// The last commit was acknowledged by a majority of the seats, all of them on the roll. So one of the
/// [trusted](Wish::trusted) has it, if the rest of the roll are a minority. Nor can those go on by themselves.
pub(crate) fn can_do_without_the_rest(wish: &Wish, reports: &Reports) -> bool {
    let (heard, seats) = (&of_newest_era(reports), wish.seats.len());
    let Some(best) = heard.values().max_by_key(|it| (it.last, it.membership.version)) else { return false };
    let is_sound = |node: &&NodeId| {
        let Some(report) = heard.get(node) else { return false };
        // A voter of another lineage may have voted elsewhere, unseen by etcd. One of this lineage may have gone back with
        // its note, unless it has run all along.
        let has_doubtful_voter = |it: &Membership| {
            let mut voters =
                it.electors().filter(|&id| id.node() == **node && id != ReplicaId::absent(**node));
            voters.any(|id| {
                if id.is_foreign(wish) { it.roll.nodes.contains(node) } else { !report.vouches_for_etcd }
            })
        };
        wish.trusted.get(node) == Some(&report.lineage)
            && !has_doubtful_voter(&best.membership)
            && !has_doubtful_voter(&best.newest)
    };
    let unsound = wish.roll.nodes.len() - wish.roll.nodes.iter().filter(is_sound).count();
    // After `recover` a minority commits, until the cell has logged a membership of full size.
    let (era, Membership { version, voters, .. }) = (Era::of(best.last.term), &best.membership);
    let has_regrown =
        era == Era(0) || version.index > 0 && voters.len() >= seats && Era::of(version.term) == era;
    // A node that is in touch with etcd will soon be heard, or else its lapse would end the muster.
    let are_away = wish.roll.nodes.iter().all(|node| reports.contains_key(node) || wish.away.contains(node));
    // An etcd that is resumed with its memory would trust any disk of a node that was off the roll then.
    let is_vouched_for = heard.values().any(|it| it.vouches_for_etcd);
    let is_current = is_vouched_for && !wish.doubted && !best.is_blank() && era >= wish.era;
    // With a voter that is off the roll, the absent could elect a leader if etcd forgot this muster. They may not know
    // that the last change has committed, so it is not enough that they are no quorum now. Half of the seats would be safe,
    // but the rest can go on as soon as one of those returns, and not if a death has cut their muster short.
    let is_absent = |&id: &ReplicaId| id != ReplicaId::absent(id.node()) && !reports.contains_key(&id.node());
    let is_ended = |it: &Membership| 2 * it.electors().filter(is_absent).count() < seats;
    let ends_the_group = is_ended(&best.membership) && is_ended(&best.newest);
    2 * unsound < seats && 2 * heard.len() > seats && has_regrown && are_away && is_current && ends_the_group
}

/// More has been lost than the promises allow. This much can be seen, so the cell stops instead of forgetting.
///
/// A newcomer's disk looks like one that has been emptied, and the disk that is left may not know of the last move.
/// So it is etcd that says who has had data. A membership from before the edition `mustered` may have been replaced unseen.
fn check_not_emptied(wish: &Wish, heard: &Reports, mustered: u64) -> Result<(), String> {
    let is_blank = |node: NodeId| heard.get(&node).is_some_and(Report::is_blank);
    let is_emptied = |id: ReplicaId| id != ReplicaId::absent(id.node()) && is_blank(id.node());
    let could_commit = newest_membership(heard).is_some_and(|it| it.is_quorum_of_disks(is_emptied));
    // Until a recovered cell has grown again, etcd's holders may be those that it gave up, and had erased.
    // Only its voters can show that it has not: it may have grown without any other replica.
    let lacks_data = |id: ReplicaId| heard.get(&id.node()).is_none_or(Report::is_blank);
    let is_short = |it: &Membership| {
        it.origin.era > Era(0) && it.voters.len() < wish.seats.len() && !it.is_quorum(lacks_data)
    };
    let logged = heard.values().map(|it| &it.newest).max_by_key(|it| it.version);
    let has_regrown = !logged.is_some_and(|it| is_short(it) && it.roll.edition >= mustered);
    let lacks_its_anchor = logged.and_then(Membership::anchor).is_some_and(is_emptied);
    // A map that was put back may name holders that have been dismissed since. If the logs have only not heard of them,
    // that is for `check_no_move_is_forgotten`.
    let votes = |node| latest_memberships(heard).flat_map(Membership::electors).any(|id| id.node() == node);
    let holders = wish.holders.iter().filter(|&&node| !wish.doubted || votes(node));
    let emptied = holders.filter(|&&node| has_regrown && is_blank(node)).count();
    let blank = heard.values().filter(|report| report.is_blank()).count();
    if could_commit || lacks_its_anchor || emptied > wish.seats.len() / 2 || blank == heard.len() {
        let or_else = if wish.doubted { ", or start the nodes that have taken their place" } else { "" };
        return Err(format!(
            "{blank} of its {} replicas have empty disks, so committed tasks may be lost: put their data \
             back{or_else}, or see `recover`",
            heard.len()
        ));
    }
    Ok(())
}

/// Whether a commit may have been on only the disks that `lack` writes, or have been emptied.
fn could_have_committed(wish: &Wish, heard: &Reports, lack: fn(&Report) -> bool) -> bool {
    let is_short = |node: NodeId| heard.get(&node).is_some_and(|it| lack(it) || it.is_blank());
    let is_short_voter = |id: ReplicaId| id != ReplicaId::absent(id.node()) && is_short(id.node());
    // The logs that are left may not know of the last move, and etcd does, unless it has lost data.
    let holders = wish.holders.iter().filter(|&&node| !wish.doubted && is_short(node)).count();
    2 * holders > wish.seats.len()
        || latest_memberships(heard).any(|it| it.is_quorum_of_disks(is_short_voter))
}

/// Other cells may have acted on the commits that `accept-loss` gives up. So the cell goes on as after `recover`: in a
/// new era, in which it is held until it has been compared with them.
fn decree_for_accepted_loss(wish: &Wish, heard: &Reports, unix_s: u64) -> Option<Decree> {
    let with_data = heard.values().filter(|it| !it.is_blank());
    let first = with_data.clone().find(|it| it.lost_writes == LostWrites::Accepted)?.id.node();
    let newest = heard.values().map(|it| Era::of(it.term)).fold(wish.era, Era::max);
    let after = wish.past_eras.iter().copied().chain([wish.era]);
    could_have_committed(wish, heard, |it| it.lost_writes != LostWrites::NoneKnown).then(|| Decree {
        survivors: with_data.map(|it| it.id.node()).collect(),
        origin: Origin::of_accepted_loss(newest.next(unix_s, first), after),
    })
}

pub(crate) fn check_losses_can_be_made_good(wish: &Wish, hellos: &Reports) -> Result<(), String> {
    let heard = &of_newest_era(hellos);
    let could_commit = could_have_committed(wish, heard, |it| it.lost_writes == LostWrites::Missed);
    let behind = heard.values().filter(|it| it.lost_writes == LostWrites::Missed && !it.is_blank());
    let behind = Vec::from_iter(behind.map(|it| it.id.node().0));
    if could_commit && !behind.is_empty() {
        return Err(format!(
            "the nodes with ids {behind:?} lack writes that they had synced, and no other replica is sure to have \
             them, so committed tasks may be lost: put their data back, or see `accept-loss`"
        ));
    }
    Ok(())
}

/// The same for the reports on which a cell is about to be founded. A muster may be called before its nodes reach etcd, which
/// may then tell them of a loss. So until it has heard, each counts as having one.
pub(crate) fn is_loss_ruled_out(wish: &Wish, reports: &Reports) -> bool {
    let mut at_worst = reports.clone();
    at_worst.values_mut().filter(|it| !it.has_heard_etcd).for_each(|it| it.lost_writes = LostWrites::Missed);
    check_losses_can_be_made_good(wish, &at_worst).is_ok()
}

/// An earlier muster may have let a recovered cell grow, though its voters missed the outcome. This goes by the hellos,
/// since the grant of the present muster would look like one.
pub(crate) fn check_no_growth_is_unseen(wish: &Wish, hellos: &Reports) -> Result<(), String> {
    check_not_emptied(wish, &of_newest_era(hellos), wish.mustered)
}

/// `recover` strikes off those that it gives up. If all that it left is lost, they may go on, but the roll says nothing of
/// which of them has the last commit.
fn check_roll_is_of_their_era(wish: &Wish, heard: &Reports) -> Result<(), String> {
    let absent = wish.seats.iter().chain(&wish.leaving).filter(|node| !heard.contains_key(node));
    let absent = Vec::from_iter(absent.map(|node| node.0));
    if !absent.is_empty() && heard.values().all(|it| Era::of(it.last.term) < wish.era) {
        return Err(format!(
            "it has lost all that `recover` went on from, so it waits for the nodes with ids {absent:?}: start them, or \
             see `recover`"
        ));
    }
    Ok(())
}

/// The best log leads to a seat that has moved only if a voter still has the entry that moved it. A voter whose disk is
/// blank may have been erased for that very move, which is no fault. So a minority of old disks must be allowed for too.
///
/// This goes by the hellos, since the muster itself ends the identities that are the proof.
pub(crate) fn check_no_move_is_forgotten(wish: &Wish, hellos: &Reports) -> Result<(), String> {
    let (heard, seats) = (&of_newest_era(hellos), wish.seats.len());
    let is_blank = |id: &ReplicaId| heard.get(&id.node()).is_some_and(Report::is_blank);
    let suspect = |it: &Membership| {
        // If one has lost its identity or is off the roll, there may have been a muster. The others' identities may then be
        // on machines that they had left, and it is their disks that are old.
        let is_proved = |id: &ReplicaId| {
            it.roll.nodes.contains(&id.node()) && heard.get(&id.node()).is_some_and(|report| report.id == *id)
        };
        let may_have_forgotten = |voters: &[ReplicaId], strangers: usize| {
            let blank = strangers + voters.iter().filter(|id| is_blank(id)).count();
            let unproved = voters.iter().filter(|id| !is_blank(id) && !is_proved(id)).count();
            voters.is_empty()
                || 2 * (blank + unproved.min(seats.saturating_sub(1) / 2)) > voters.len() + strangers
        };
        // A muster that these disks know nothing of would have given its votes to those on the roll, learners too.
        let member_on = |&node: &NodeId| it.members().find(|id| id.node() == node);
        let mustered = Vec::from_iter(it.roll.nodes.iter().filter_map(member_on));
        // Where voters are lacking, nodes that no log names may have stood in. Not after `recover`, which allows none.
        let is_short = it.voters.len() < seats && it.origin.era == Era(0);
        let strangers = if is_short { seats.saturating_sub(mustered.len()) } else { 0 };
        let by_raft = may_have_forgotten(&it.voters, 0) && may_have_forgotten(&it.outgoing, 0);
        let by_muster = may_have_forgotten(&mustered, strangers);
        // With so few voters, old disks alone can be enough.
        let unproved = it.members().find(|id| (by_raft || by_muster && strangers > 0) && !is_proved(id));
        let mut voters = it.electors().filter(|_| by_raft).chain(mustered.into_iter().filter(|_| by_muster));
        let blank = voters.find(is_blank).map(|id| (id, "has none of this cell"));
        blank.or(unproved.map(|id| (id, "may have an old copy of this cell")))
    };
    match latest_memberships(heard).filter(|_| wish.doubted).find_map(suspect) {
        Some((id, what)) => Err(format!(
            "etcd may have lost data, and the node with id {} {what}, so its replica may have been moved to a node that is \
             not heard: start every node that the cluster has had. If all run, see `recover`",
            id.node()
        )),
        None => Ok(()),
    }
}

/// Those of the best log, and the newest that is in force.
fn latest_memberships(heard: &Reports) -> impl Iterator<Item = &Membership> {
    let best = heard.values().max_by_key(|report| (report.last, report.membership.version));
    best.into_iter().flat_map(|it| [&it.membership, &it.newest]).chain(newest_membership(heard))
}

fn newest_membership(heard: &Reports) -> Option<&Membership> {
    heard.values().map(|report| &report.membership).max_by_key(|membership| membership.version)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// From nodes 1, 2 and so on, whose logs are this long. Those with data have this membership.
    fn reports(logs: &[u64], membership: &Membership) -> Reports {
        let report = |(node, &index): (u16, &u64)| {
            let (id, last) = (ReplicaId(2 << 16 | u64::from(node)), Position { term: index.min(1), index });
            let membership = if index == 0 { Membership::default() } else { membership.clone() };
            let (mark, floor, counted, newest, vouches_for_etcd) = Default::default();
            (
                NodeId(node),
                Report {
                    id,
                    lineage: 0,
                    lost_writes: LostWrites::NoneKnown,
                    has_heard_etcd: true,
                    term: last.term,
                    last,
                    mark,
                    commit: None,
                    floor,
                    membership,
                    newest,
                    counted,
                    vouches_for_etcd,
                },
            )
        };
        (1..).zip(logs).map(report).collect()
    }

    fn founded(logs: &[u64], unheard: &[NodeId]) -> Membership {
        let heard = reports(logs, &Membership::default());
        let voters = choose_voters(&heard, unheard, &[], logs.len() + unheard.len());
        Founding::of(&heard, voters, Roll::default(), Origin::default()).membership
    }

    #[test]
    fn a_cell_is_not_founded_again_if_a_commit_may_have_been_only_on_disks_that_lost_writes() {
        let goes_on = |logs: &[u64], voters: usize, behind: &[u16]| {
            let mut heard = reports(logs, &founded(&vec![5; voters], &[]));
            behind
                .iter()
                .for_each(|&node| heard.get_mut(&NodeId(node)).unwrap().lost_writes = LostWrites::Missed);
            let mut wish = Wish::new(heard.keys().copied().collect(), unzoned_wire::Stage::Open);
            wish.holders = heard.keys().copied().take(voters).collect();
            check_losses_can_be_made_good(&wish, &heard).is_ok()
        };
        assert!(goes_on(&[5], 1, &[]) && !goes_on(&[5], 1, &[1]));
        assert!(goes_on(&[5, 5], 2, &[1]) && !goes_on(&[5, 5], 2, &[1, 2]));
        assert!(goes_on(&[5, 5, 5], 3, &[3]) && !goes_on(&[5, 5, 5], 3, &[1, 3]));
        assert!(!goes_on(&[5, 0, 5], 3, &[1]), "an emptied disk has lost them too");
        assert!(!goes_on(&[5, 4, 4], 1, &[1]), "a lone voter commits without its learners");
    }

    #[test]
    fn an_empty_disk_votes_only_if_there_is_no_majority_without_it() {
        let casts = |logs, unheard| {
            let mut voters = founded(logs, unheard).voters;
            voters.sort_by_key(|id| id.node());
            Vec::from_iter(voters.iter().map(|&id| id != ReplicaId::absent(id.node())))
        };
        assert_eq!(casts(&[5, 0, 5], &[]), [true, false, true]);
        assert_eq!(casts(&[0, 0, 5], &[]), [true, false, true]);
        assert_eq!(casts(&[0, 0, 0], &[]), [true, true, true]);
        assert_eq!(casts(&[5, 0, 5], &[NodeId(4), NodeId(5)]), [true, true, true, false, false]);
    }

    /// For three seats. `23` is node 2's identity from before the muster, `22` its new one, and `21` a vacancy.
    fn chosen(logs: &[u64], unheard: &[u16], former: &[u64]) -> Vec<u64> {
        let former = Vec::from_iter(former.iter().map(|it| ReplicaId((it % 10) << 16 | (it / 10))));
        let unheard = Vec::from_iter(unheard.iter().copied().map(NodeId));
        let voters = choose_voters(&reports(logs, &Membership::default()), &unheard, &former, 3);
        voters.iter().map(|id| 10 * u64::from(id.node().0) + (id.0 >> 16)).collect()
    }

    #[test]
    fn a_voter_that_was_not_heard_keeps_its_vote_even_if_its_seat_has_gone() {
        assert_eq!(chosen(&[5, 5], &[3], &[13, 23, 33]), [12, 22, 33]);
        assert_eq!(chosen(&[5, 5], &[3], &[13, 23, 43]), [12, 22, 43]);
        assert_eq!(chosen(&[5, 5, 0], &[], &[13, 23, 43]), [12, 22, 43]);
        assert_eq!(chosen(&[5, 5], &[3], &[13, 23, 43, 33]), [12, 22, 33]);
        assert_eq!(chosen(&[5, 5, 5], &[], &[13, 23, 43]), [12, 22, 32]);
    }

    #[test]
    fn a_learner_that_stands_in_does_not_make_two_disks_a_majority_of_a_roll_of_four() {
        let voters = |logs: &[u64]| {
            let (heard, roll) = (reports(logs, &Membership::default()), [1, 2, 3, 4].map(NodeId).into());
            let former = [1, 2, 4].map(|node| ReplicaId(3 << 16 | node));
            let mut voters = choose_voters(&heard, &[], &former, 3);
            keep_stood_in(&mut voters, &heard, &former, &Roll { edition: 0, nodes: roll });
            Vec::from_iter(voters.iter().map(|id| id.node().0))
        };
        assert_eq!(voters(&[5, 5, 5]), [1, 2, 3, 4]);
        assert_eq!(voters(&[5, 5, 0]), [1, 2, 4]);
    }

    #[test]
    fn a_newcomer_with_no_data_takes_no_voters_place() {
        assert_eq!(chosen(&[5, 0, 5, 5], &[], &[13, 33, 43]), [12, 32, 42]);
        assert_eq!(chosen(&[5, 0, 0, 5], &[], &[13, 33, 43]), [12, 42, 31]);
    }

    #[test]
    fn survivors_are_not_taken_for_a_group_that_a_muster_has_ended_though_the_callers_map_is_old() {
        let mut heard = reports(&[5, 5], &Membership::default());
        heard.get_mut(&NodeId(2)).unwrap().newest.roll.edition = 7;
        let old = Wish::new([1, 2, 3, 4, 5].map(NodeId).into(), unzoned_wire::Stage::Open);
        let origin = Origin { era: Era(1), ..Origin::default() };
        let decree = Decree { survivors: heard.keys().copied().collect(), origin };
        let roll = Founding::by_decree(&old, &heard, &decree).unwrap().membership.roll;
        assert!(!roll.is_ended(&Wish { mustered: 7, ..old }));
    }

    #[test]
    fn the_logs_add_to_a_doubted_roll_only_when_all_who_are_on_it_have_been_heard() {
        let mut wish = Wish::new([1, 2, 3].map(NodeId).into(), unzoned_wire::Stage::Open);
        let moved = founded(&[5, 5], &[NodeId(4)]);
        let adds = |wish: &Wish, logs| objection(wish, &reports(logs, &moved)).map(|it| it.logged.nodes);
        assert_eq!(adds(&wish, &[0, 5, 0]), None);
        wish.doubt(0);
        assert_eq!(adds(&wish, &[0, 5]), None);
        assert_eq!(adds(&wish, &[0, 5, 0]), Some([1, 2, 4].map(NodeId).into()));
    }

    /// On a doubted roll, with these voters on nodes 1, 2 and so on, of which the `rebooted` have no proof.
    fn waits(seats: u16, logs: &[u64], voters: u16, rebooted: &[u16]) -> bool {
        let mut wish = Wish::new((1..=seats).map(NodeId).collect(), unzoned_wire::Stage::Open);
        let roll = Roll { edition: 0, nodes: (1..=voters).map(NodeId).collect() };
        let origin = Origin { era: Era((voters < seats).into()), ..Origin::default() };
        let mut heard = reports(logs, &Membership { roll, origin, ..founded(&vec![5; voters.into()], &[]) });
        rebooted.iter().for_each(|&node| heard.get_mut(&NodeId(node)).unwrap().id.0 += 1 << 16);
        assert_eq!(check_no_move_is_forgotten(&wish, &heard), Ok(()));
        wish.doubt(0);
        check_no_move_is_forgotten(&wish, &heard).is_err()
    }

    #[test]
    fn a_doubted_roll_will_not_do_if_blank_disks_and_a_minority_of_old_ones_could_be_a_majority() {
        assert!(waits(3, &[5, 5, 0], 3, &[1]) && waits(3, &[5, 4, 0], 3, &[2]));
        assert!(!waits(3, &[5, 5, 0], 3, &[3]) && !waits(3, &[5, 5, 5], 3, &[1, 2, 3]));
        assert!(!waits(3, &[5, 5, 5, 0], 3, &[1, 2, 3, 4]), "a newcomer has not voted");
        assert!(!waits(3, &[5, 5, 0, 5], 4, &[1, 2, 3, 4]), "a move that the logs know of");
        assert!(waits(3, &[5, 0, 0], 1, &[1]) && !waits(3, &[5, 5, 0], 2, &[1, 2]), "just after `recover`");
        assert!(waits(5, &[5, 5, 5, 5, 0], 5, &[1, 2]) && !waits(5, &[5, 5, 5, 5, 0], 5, &[1]));
    }

    /// The same in the first era, with three seats. Nodes that are on the `roll` and no voters are learners.
    fn waits_with_roll(roll: &[u16], logs: &[u64], voters: u16, rebooted: &[u16]) -> bool {
        let mut wish = Wish::new((1..=3).map(NodeId).collect(), unzoned_wire::Stage::Open);
        let nodes = roll.iter().copied().map(NodeId);
        let learners = nodes.clone().filter(|node| node.0 > voters).map(ReplicaId::absent).collect();
        let roll = Roll { edition: 0, nodes: nodes.collect() };
        let mut heard =
            reports(logs, &Membership { roll, learners, ..founded(&vec![5; voters.into()], &[]) });
        rebooted.iter().for_each(|&node| heard.get_mut(&NodeId(node)).unwrap().id.0 += 1 << 16);
        wish.doubt(0);
        check_no_move_is_forgotten(&wish, &heard).is_err()
    }

    #[test]
    fn a_voter_that_is_lacking_or_off_the_roll_makes_a_cell_wait_only_beside_another_doubt() {
        let waits = waits_with_roll;
        assert!(waits(&[1, 2], &[5, 0, 5], 3, &[]) && !waits(&[1, 2], &[5, 5, 5], 3, &[1, 2, 3]));
        assert!(waits(&[1, 2, 4], &[5, 5, 5, 0], 3, &[1]), "a blank heir and a reboot");
        assert!(!waits(&[1, 2, 4], &[5, 5, 5, 0], 3, &[3]), "only the struck node has rebooted");
        assert!(waits(&[1, 2], &[5, 5, 0], 2, &[1]) && !waits(&[1, 2], &[5, 5, 0], 2, &[]));
        assert!(
            !waits(&[1, 2, 3], &[5, 5, 5], 2, &[1, 2, 3]),
            "a learner with data leaves no room for a stranger"
        );
    }

    /// The disks at one muster and at the next, and the nodes that etcd has seen with data.
    fn is_refused(before: &[u64], after: &[u64], holders: &[u16]) -> bool {
        let mut wish = Wish::new([1, 2, 3].map(NodeId).into(), unzoned_wire::Stage::Open);
        wish.holders.extend(holders.iter().copied().map(NodeId));
        check_not_emptied(&wish, &reports(after, &founded(before, &[])), 0).is_err()
    }

    #[test]
    fn only_a_disk_that_has_had_data_can_have_lost_it() {
        assert!(!is_refused(&[5, 0, 5], &[0, 0, 9], &[1, 3]));
        assert!(!is_refused(&[0, 0, 5], &[0, 0, 5], &[1, 3]));
        assert!(is_refused(&[9, 0, 5], &[0, 0, 5], &[1, 2, 3]));
        assert!(is_refused(&[5, 5, 5], &[0, 0, 9], &[]));
    }
}
