//! One backup: each cell cuts its log at some time, and the cuts together must hold exactly the writes before them.
//!
//! Every mail carries its sender's cut, and the receiver cuts before it takes anything. Here the receiver waits
//! until it has cut, which comes to the same.

use std::sync::Arc;

use super::Objects;
use super::books::{Letter, Loan, Version};
use crate::cells::{CellId, Logged, Turn, View, Work, World};

pub(super) fn cut(turn: &mut Turn<'_, Objects>) {
    turn.books.cut = Some(Arc::new(Logged { books: turn.books.clone(), mail: turn.mail.clone() }));
}

/// Whether the work would bring in something that its sender did after its cut.
pub(super) fn must_cut_first(view: &View<'_, Objects>, work: &Work<Objects>) -> bool {
    let cut_of = |cell| view.world.committed(cell).cut.as_ref();
    view.leader.logged.books.cut.is_none()
        && match work {
            Work::Step(_) => false,
            Work::Take(it) => cut_of(it.from).is_some_and(|cut| it.seq >= cut.mail.next_seq(view.me)),
            Work::Acknowledged(it) => cut_of(it.to).is_some_and(|cut| !cut.mail.has_taken(it)),
        }
}

pub(super) fn cuts(world: &World<Objects>) -> Option<Vec<&Logged<Objects>>> {
    world.cell_ids().map(|id| world.committed(id).cut.as_deref()).collect()
}

pub(super) fn is_whole(cuts: &[&Logged<Objects>]) -> bool {
    let values = Vec::from_iter((0..cuts.len() as u8).filter_map(|id| flatten(cuts, CellId(id))));
    // An object that does not exist may be under way with its slot.
    writes(cuts).is_some_and(|writes| values == [writes] || values.is_empty() && writes == 0)
}

/// How many writes come before the cuts, unless one of them builds on a write that does not.
pub(super) fn writes(cuts: &[&Logged<Objects>]) -> Option<Version> {
    let written = cuts.iter().fold(0, |all, cut| all | cut.books.written);
    (written.trailing_ones() == written.count_ones()).then_some(written.count_ones() as Version)
}

/// The cell's value of x, if it owns x once every loan has been returned, and every Return and Kept taken.
fn flatten(cuts: &[&Logged<Objects>], me: CellId) -> Option<Version> {
    let Logged { books, mail } = cuts[me.index()];
    let mut value = books.owns(me).then_some(books.stored)?;
    for (peer, theirs) in (0..).map(CellId).zip(cuts) {
        let posted = theirs.mail.outbox.iter().filter(|it| it.to == me && !mail.has_taken(it));
        let borrowed = theirs.books.borrowed.filter(|it| it.loan.peer == me);
        let returned = borrowed.map(|it| Letter::Return { loan: it.loan.seq, changes: it.changes });
        let is_lent = |seq| books.lent.is_some_and(|(loan, _)| loan == Loan { peer, seq });
        for letter in posted.map(|it| it.letter).chain(returned) {
            match letter {
                Letter::Return { loan, changes } if is_lent(loan) => value += changes,
                Letter::Kept { loan } if is_lent(loan) => return None,
                _ => {}
            }
        }
    }
    Some(value)
}
