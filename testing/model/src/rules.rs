//! The rules that the protocols rest on. Each is a switch, so that a test can show what it prevents.

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumString, strum::VariantNames)]
#[strum(serialize_all = "kebab-case")]
pub enum Rule {
    /// A letter leaves only once the entry that made it has committed.
    LettersAfterCommit,
    /// A letter is acknowledged only once the entry that took it has committed.
    AcksAfterCommit,
    /// A task that only reads is answered only once an entry made after it has committed.
    ReadsAfterCommit,
    /// A cell takes another's letters in the order of their numbers.
    LettersInOrder,
    /// A cell drops a letter whose number it has taken.
    DropRepeats,

    /// Return and Kept name their loan, and mean nothing for any other.
    NameTheLoan,
    /// A keeper's loans cannot be kept until the old owner has committed its move.
    SettleBeforeKeep,
    /// An object is lent only when no copies are out.
    RevokeBeforeLend,
    /// An object is written only when no copies are out.
    RevokeBeforeWrite,
    /// The acknowledgement of a Revoke does not cancel a copy that was granted after it.
    RememberRegrant,

    /// A slot moves through both cells' logs. The cluster map is only a hint.
    SlotsThroughLogs,
    /// The next home is told who owns each object of the slot. The objects stay where they are.
    TitlesGoWithSlot,
    /// A home believes the keep with the highest stamp, and not the one that it heard of last.
    Stamps,
    /// The next home's stamps are higher than any that the last one knew of.
    ClockGoesWithSlot,
    /// A loan that is out when the slot goes may have been kept, so the title is older than that keep.
    TitleBeforeLoan,
    /// A cell that has handed a slot on passes on the news of its keeps.
    ForwardNews,
    /// A lender that has handed the slot on during the loan tells the next home if it ends in a keep.
    LenderTellsNextHome,

    /// A cell goes only when it has taken every other cell's farewell.
    AwaitFarewells,
    /// A cell grants nothing to one that it has said farewell to, whatever its layout says.
    FarewellIsFinal,
    /// A cell says farewell only when its books name another as the home.
    LearnBeforeFarewell,
    /// An order to move slots lapses once they have changed hands, so none go to a cell that is closing.
    OldMovesLapse,

    /// Mail carries its sender's cut for a backup, and the receiver cuts before it takes anything.
    MailCarriesCut,

    /// A resume is answered only once it has committed.
    ResumeIsAWrite,
    /// A resume shuts out the session's earlier connections.
    Epochs,

    /// A replica tells another how far it has seen it get, and that one gives up its id if it has not come so far.
    Testify,
    /// A candidate or a leader that has not come as far as it once had is ignored.
    RefuseTheForgetful,
    /// An append is not taken if the follower has another entry of the same term and index.
    MarkAppends,
    /// A vote is not counted if the candidate has another entry where the voter's log ends.
    MarkVotes,
    /// Nor if it has another where the voter has heard of a commit.
    MarkHearsay,
    /// No log is elected that ends before a commit of which the voter or the candidate has heard.
    HearsayIsAFloor,
    /// At a fork, only the leader of that term drops its entries.
    OnlyTheAuthorGivesWay,

    /// A replica resumes its Raft id only with proof that its disk has lost nothing.
    Proof,
    /// A replica that starts adopts all but the last of the memberships in its log.
    AdoptAtStart,

    /// Entries are sent only to nodes on the effective roll.
    AcksOnRoll,
    /// Votes are asked only of nodes on the effective roll.
    VotesOnRoll,
    /// A replica that is off its own effective roll does not stand for election.
    StandOnRoll,
    /// It is requests that are held back. Without this rule they are sent, and the answers are ignored instead.
    AskOnlyTheRoll,
    /// A membership's roll holds from when it is in the log, and not from when it is applied.
    PendingRoll,
    /// A copy of the wish counts only if it is no older than the newest membership.
    IgnoreOlderEditions,
    /// A leader is on the roll of each membership that it proposes.
    LeaderOnRoll,
    /// A node is promoted only by a membership whose roll has it.
    PromoteOnRoll,

    /// The planner strikes a node only on a report of the wish's own edition.
    StrikeSameEdition,
    /// The planner strikes a node only on a report of a membership that has committed.
    StrikeAfterCommit,
    /// A strike raises the edition.
    StrikeRaisesEdition,
    /// An order to erase counts only if it is no older than the replica's newest membership.
    IgnoreOlderErasures,

    /// A muster needs all on the roll, and not just a majority.
    MusterAll,
    /// A muster founds nothing until the planner has granted it.
    Grant,
    /// The planner grants a muster only if the edition is still the one that it was called on.
    GrantSameEdition,
    /// A grant raises the edition.
    GrantRaisesEdition,
    /// A node answers a muster only if it has the Raft id that it had before the call.
    NameIds,
    /// A node answers a muster only if its log ends where it did before the call.
    NameLogs,
    /// A replica syncs that it has dropped its Raft id before it reports.
    SyncDrop,
    /// After a muster, no log worse than the best reported one gets a vote.
    Floor,
    /// The floor is synced with the Raft id.
    SyncFloor,
    /// Those who adopt a roster move to a term above all that were reported.
    HigherTerm,
    /// A roster has at least as many voters as the cell has replicas, with dead ids to make up the number.
    Padding,
    /// A candidate does not stand with a log that is below its own floor.
    OwnFloor,
    /// While two voters change places, the voters from before and those from after must both agree.
    BothMajorities,
    /// A wish is believed only in the etcd term that wrote it. In any other it is taken for one that was put back.
    BelieveOneTerm,
    /// A wish that is put back has every seat on its roll again.
    DoubtTheRoll,
    /// Such a wish does not give a voter that has left the roll its vote back. Only a membership that commits does.
    DoubtTheReturn,
    /// The roll that ends the doubt is fenced as a muster's is, since etcd may have forgotten one.
    FenceAfterDoubt,
    /// A muster on such a wish also hears the nodes that the best log names.
    HearTheNamed,
    /// Nor is a muster held on such a roll if blank disks and a minority of old ones could be a majority of the voters.
    AllowForErasure,
    /// A voter that has lost its id, or is off the roll, counts as old there: another may have gone back to its first machine.
    ProveByIdentity,
    /// The same count is made over the members on the log's roll, since a forgotten muster may have given a learner a vote.
    CountTheLearners,
    /// A muster does without a node only if the voters that it has not heard are no quorum.
    EndTheGroup,
    /// Nor may they be a majority of the seats, since they may not have applied the last change.
    EndTheGroupBefore,
    /// A voter on the roll that a muster did without keeps its vote, even if a learner gets one too.
    KeepStoodIn,
    /// A replica whose membership is from before the last muster counts nobody.
    Fence,
    /// So does one whose log has a membership from after a muster, while it has one from before in force.
    FenceInTheLog,
    /// A muster does without a node only if the others on the roll are trusted to have what they have acknowledged.
    HearTheTrusted,
    /// A node that a muster has given a vote is trusted only once it has an entry from after that muster.
    TrustAfterCatchingUp,
    /// A node is not trusted if the best log counts a voter of its that is on another machine.
    NoForeignVoter,
    /// A voter that comes back onto the roll is counted only on the machine that etcd has enrolled.
    CountTheEnrolledMachine,
    /// A leader that a muster did without takes up its roster only when it no longer leads.
    StepDownFirst,
    /// On a doubted roll, each seat for which a log that is short of voters has no member counts as a blank disk.
    CountTheStrangers,

    /// A muster refuses if more than half as many of etcd's holders as there are seats have empty disks.
    CountTheHolders,
    /// A leader promotes only a learner that its copy of the wish names as a holder.
    PromoteHolders,
    /// It promotes nobody while that copy is doubted.
    PromoteAfterDoubt,
    /// Nor while that copy is older than the roll in its log.
    PromoteOnCurrentWish,
    /// A voter that a muster has made helps to commit nothing until its copy of the wish names it as a holder.
    AwaitTheListing,
    /// It waits as well while that copy is older than the muster, unless it came as a voter and a holder, with the best log.
    AwaitACurrentWish,
    /// On a doubted roll, a holder counts only if it is a voter in the best log.
    DoubtTheHolders,
    /// Neither the end of a doubt nor a new era makes a holder of a node for which a muster has only kept a vote.
    SkipTheUnfilled,
    /// The end of a doubt keeps only the leader's voters as holders.
    SiftTheHolders,
    /// It makes all of them holders.
    ListTheVoters,
    /// A voter that waits to be listed does not stand for election.
    StandOnceListed,
    /// Replicas without a leader tell etcd of an edition that it has lost, even if an election could be won.
    ObjectThoughElectable,
    /// So does a leader that has yet to commit.
    ObjectAsLeader,

    /// A leader promotes nobody while its copy of the wish is from before `recover`.
    PromoteInTheEra,
    /// When etcd hears of the new era, the leader's voters become the holders. Otherwise it forgets them all.
    ListTheSurvivors,
    /// A voter that a later muster has made waits to be listed, though its copy is from before `recover`.
    AwaitInANewEra,
    /// A leader that can commit on a minority of the seats proposes nothing behind a change of membership, until that is in force.
    ChangeBeforeTasks,
    /// A muster of such a group makes a node with the best log the outgoing voter, and the next refuses if its disk is empty.
    KeepTheBestDisk,
    /// A log does not show that a recovered cell is still short of voters, if etcd has granted a muster since.
    ShortUntilMustered,
    /// etcd drops no holder for the new era on a report from before a muster that it has granted.
    DropHoldersOnFreshWord,

    /// A muster with a stand-in relies on a node that has a voter of its present lineage only if that node vouches.
    VotersVouch,
    /// One replica at least must vouch in such a muster.
    SomebodyVouches,

    /// A write of the map takes effect only if etcd has the digest of the map that it was made from.
    DigestGuardsWrites,
    /// A node reads the whole map again if the changes do not lead to etcd's digest.
    DigestChecksReads,

    /// A node believes a roll only while the ages of the planner's two leases differ.
    CompareTheLeases,
    /// It asks for the leases that the map itself names.
    PairInTheMap,
    /// The second lease must be older than the node's question for the first.
    SecondLeaseHasAged,
    /// A planner gives a pair only to a doubt that it has written since it took the first lease.
    EndOwnDoubt,
    /// Once it has the second, it checks by its own clock that the first has aged all along.
    FirstLeaseHasAged,
}

/// The rules that are in force.
#[derive(Clone, Copy, Debug)]
pub struct Rules {
    taken_out: u128,
}

impl Rules {
    pub const ALL: Rules = Rules { taken_out: 0 };

    pub fn without(self, rule: Rule) -> Rules {
        Rules { taken_out: self.taken_out | 1 << rule as u32 }
    }

    pub fn has(self, rule: Rule) -> bool {
        self.taken_out & 1 << rule as u32 == 0
    }
}
