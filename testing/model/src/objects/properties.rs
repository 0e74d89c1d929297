//! What must always hold of the object, and what must be reachable for that to mean anything.

use stateright::Property;

use super::books::{Books, FIRST_HOME, Letter, Loan, Version};
use super::{Objects, backups};
use crate::cells::{self, CellId, Cells, Deposed, Envelope};

type World = cells::World<Objects>;

pub const ONE_USER: &str = "while one cell may write x, no other may use it";
pub const NOT_LOST: &str = "the latest value can be rebuilt from committed entries";
pub const NOT_STALE: &str = "no task is answered from an old value";
pub const NOT_DIRTY: &str = "no task is answered from a value that has not committed";
pub const NO_CONTRADICTION: &str =
    "no leader that can still commit takes a letter that contradicts its books";
pub const POINTER: &str = "once all is quiet there is one owner, and the home knows it";
pub const VALUE_STANDS: &str = "the value behind a letter does not change until the letter is taken";
pub const NOTHING_OWED: &str = "a cell that is gone has taken every letter that is ever sent to it";
pub const LOAN_ARRIVES: &str = "once all is quiet, the cell that x is lent to has it";
pub const WHOLE_BACKUP: &str = "a backup has one value of x, with exactly the writes before its cuts";
pub const DOOMED_CONTRADICTION: &str = "a doomed leader takes a letter that contradicts its books";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fact {
    Read(Version),
    /// With the value that the task read first.
    Wrote(Version),
    Contradiction,
}

/// Replays the tasks one at a time, in the order of their commits. A task commits between its request
/// and its answer, so if each sees the same value in the replay, they are strictly serializable.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Witness {
    latest: Version,
    stale: bool,
    dirty: bool,
    contradiction: bool,
}

impl Witness {
    pub(super) fn learn(&mut self, fact: Fact) {
        match fact {
            Fact::Read(seen) => {
                self.stale |= seen < self.latest;
                self.dirty |= seen > self.latest;
            }
            Fact::Wrote(seen) => {
                self.learn(Fact::Read(seen));
                self.latest = self.latest.max(seen + 1);
            }
            Fact::Contradiction => self.contradiction = true,
        }
    }
}

pub(super) fn of(model: &Cells<Objects>) -> Vec<Property<Cells<Objects>>> {
    let mut properties = vec![
        Property::always(ONE_USER, |_, world| has_one_user(world)),
        Property::always(NOT_LOST, |_, world| is_not_lost(world)),
        Property::always(NOT_STALE, |_, world: &World| !world.witness.stale),
        Property::always(NOT_DIRTY, |_, world: &World| !world.witness.dirty),
        Property::always(NO_CONTRADICTION, |_, world: &World| {
            !world.witness.contradiction
                && world.leaders().all(|(_, leader)| leader.doomed || !leader.memory.contradicted)
        }),
        Property::always(POINTER, |_, world: &World| !world.is_quiet() || home_knows_the_owner(world)),
        Property::always(VALUE_STANDS, |_, world| values_stand(world)),
        Property::always(NOTHING_OWED, |_, world| owes_nothing_to_the_gone(world)),
        Property::always(LOAN_ARRIVES, |_, world: &World| !world.is_quiet() || loans_have_arrived(world)),
        Property::always(WHOLE_BACKUP, |_, world| {
            backups::cuts(world).is_none_or(|cuts| backups::is_whole(&cuts))
        }),
    ];
    let Objects { loans, copies, moves, closes, .. } = model.protocol;
    let mut reachable = |when: bool, name, condition: fn(&Cells<Objects>, &World) -> bool| {
        properties.extend(when.then(|| Property::sometimes(name, condition)));
    };
    reachable(true, "every loan, copy, write and move is used, and x comes to rest", |model, world| {
        let total = |counter: fn(&Books) -> u8| world.cell_ids().map(|id| counter(world.committed(id))).sum();
        let (loans, copies) = (total(|books| books.loans_made), total(|books| books.copies_made));
        let moves = world.cell_ids().map(|id| world.committed(id).home.version).max().unwrap_or(0);
        let (writes, closes) = (world.witness.latest, world.committed(FIRST_HOME).is_gone);
        world.is_quiet()
            && Objects { loans, copies, writes, moves, closes, ..model.protocol } == model.protocol
    });
    reachable(
        loans > 0 && model.protocol.writes > 0,
        "a borrower's new leader has changes but no value",
        |_, world| {
            world.cells.iter().any(|cell| {
                cell.committed.books.borrowed.is_some_and(|borrowed| borrowed.changes > 0)
                    && cell.leader.logged == cell.committed
                    && cell.leader.memory.borrowed.is_none()
            })
        },
    );
    reachable(loans > 1, "a loan may not be kept", |_, world| {
        world.cell_ids().any(|id| world.committed(id).borrowed.is_some_and(|borrowed| !borrowed.keepable))
    });
    reachable(loans > 1 && model.size.cells > 2, "the home's pointer is out of date", |_, world| {
        world.committed(FIRST_HOME).away.is_some_and(|title| !world.committed(title.owner).guest)
    });
    reachable(loans > 0 && moves > 0, "news of a keep is passed on", |_, world| {
        let mut letters = world.cells.iter().flat_map(|cell| &cell.committed.mail.outbox);
        letters.any(|it| matches!(it.letter, Letter::Moved(news) if news.owner != it.from))
    });
    reachable(loans > 1 && closes, "a loan to the cell that closes is out after a farewell", |_, world| {
        let mut books = world.cell_ids().map(|id| world.committed(id));
        books.any(|it| it.said_farewell && it.lent.is_some_and(|(loan, _)| loan.peer == FIRST_HOME))
    });
    reachable(
        copies > 0 && model.size.ahead > 0 && model.size.deposed != Deposed::Never,
        "a deposed leader holds a copy",
        |_, world| {
            world
                .cells
                .iter()
                .any(|cell| cell.deposed.as_ref().is_some_and(|leader| leader.memory.copy.is_some()))
        },
    );
    reachable(
        loans > 1 && model.size.cells > 2 && model.size.deposed == Deposed::Forever,
        DOOMED_CONTRADICTION,
        |_, world| world.leaders().any(|(_, leader)| leader.doomed && leader.memory.contradicted),
    );
    reachable(model.protocol.backup, "a backup has every write", |model, world| {
        backups::cuts(world).is_some_and(|cuts| backups::writes(&cuts) == Some(model.protocol.writes))
    });
    properties
}

fn loans_have_arrived(world: &World) -> bool {
    world.cell_ids().all(|id| {
        world.committed(id).lent.is_none_or(|(Loan { peer, seq }, _)| {
            world.committed(peer).borrowed.is_some_and(|it| it.loan == Loan { peer: id, seq })
        })
    })
}

fn has_one_user(world: &World) -> bool {
    let leaders = || world.leaders().filter(|(_, leader)| !leader.doomed);
    leaders().filter(|(id, leader)| leader.logged.books.writable(*id, &leader.memory)).all(|(writer, _)| {
        leaders()
            .all(|(id, leader)| id == writer || leader.logged.books.readable(id, &leader.memory).is_none())
    })
}

fn is_not_lost(world: &World) -> bool {
    let is_rebuilt = |id| {
        let books = world.committed(id);
        books.owns(id) && !books.is_gone && books.stored + changes_on_loan(world, id) == world.witness.latest
    };
    // An object that does not exist may travel with its slot.
    let is_under_way = under_way(world).any(|it| matches!(it.letter, Letter::Slot { title: None, .. }));
    world.cell_ids().any(is_rebuilt) || is_under_way && world.witness.latest == 0
}

/// The committed letters whose receivers have not committed them.
fn under_way(world: &World) -> impl Iterator<Item = &Envelope<Letter>> {
    let letters = world.cells.iter().flat_map(|cell| &cell.committed.mail.outbox);
    letters.filter(|envelope| !world.cell(envelope.to).committed.mail.has_taken(envelope))
}

fn owes_nothing_to_the_gone(world: &World) -> bool {
    under_way(world).all(|it| !world.committed(it.to).is_gone)
}

/// They are in the borrower's books, or in its Return.
fn changes_on_loan(world: &World, owner: CellId) -> u8 {
    let lent = world.committed(owner).lent;
    let counts = |peer, seq| lent.is_some_and(|(loan, _)| loan == Loan { peer, seq });
    let borrowed = world.cell_ids().filter_map(|id| {
        world.committed(id).borrowed.filter(|it| it.loan.peer == owner && counts(id, it.loan.seq))
    });
    let returned = under_way(world).filter_map(|it| match it.letter {
        Letter::Return { loan, changes } if it.to == owner && counts(it.from, loan) => Some(changes),
        _ => None,
    });
    borrowed.map(|it| it.changes).chain(returned).sum()
}

fn home_knows_the_owner(world: &World) -> bool {
    let mut homes = world.cell_ids().filter(|&id| world.committed(id).home.cell == id);
    let (Some(home), None) = (homes.next(), homes.next()) else { return false };
    let owner = world.committed(home).away.map_or(home, |title| title.owner);
    world.cell_ids().all(|id| world.committed(id).owns(id) == (id == owner))
}

/// The model puts the value in the letter when it is made. The runtime attaches the sending leader's value
/// at each resend. This shows that the two are the same for as long as the letter can have any effect.
fn values_stand(world: &World) -> bool {
    world.cells.iter().all(|cell| {
        cell.committed.mail.outbox.iter().all(|envelope| {
            let (Letter::Loan { value, .. } | Letter::Copy { value }) = envelope.letter else { return true };
            let mut senders = cell.leaders().filter(|leader| !leader.doomed);
            let receiver = &world.cell(envelope.to).committed;
            receiver.mail.has_taken(envelope)
                || senders.all(|leader| value == Some(leader.logged.books.stored))
        })
    })
}
