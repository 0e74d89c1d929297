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

    /// A resume is answered only once it has committed.
    ResumeIsAWrite,
    /// A resume shuts out the session's earlier connections.
    Epochs,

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
}

/// The rules that are in force.
#[derive(Clone, Copy, Debug)]
pub struct Rules {
    taken_out: u64,
}

impl Rules {
    pub const ALL: Rules = Rules { taken_out: 0 };

    pub fn without(self, rule: Rule) -> Rules {
        Rules { taken_out: self.taken_out | 1 << rule as u64 }
    }

    pub fn has(self, rule: Rule) -> bool {
        self.taken_out & 1 << rule as u64 == 0
    }
}
