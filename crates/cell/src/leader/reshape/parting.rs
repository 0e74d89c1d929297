//! What every other cell does when one is closing, and when it is gone.
//!
//! A letter to a cell that is gone would never be taken, and a loan to it would lose the object. So a cell goes
//! only when it has nothing, and has taken every other cell's farewell, after which that one's books refuse to
//! post anything new. No layout, however old, can undo that.

use crate::leader::Context;
use crate::leader::objects::Objects;
use crate::leader::placement::Placement;
use crate::state::books::{Books, LetterNo, Op};
use crate::{CellId, Event, Layout, Stage};

/// The last letter to each cell that is gone. It took them all before it went, though its last receipt may have been lost.
pub(crate) fn missing_receipts(layout: &Layout, books: &Books) -> Vec<(CellId, LetterNo)> {
    let gone =
        books.channels().filter(|(cell, it)| layout.is_gone(*cell) && it.acknowledged < it.last_posted());
    gone.map(|(cell, channel)| (cell, channel.last_posted())).collect()
}

/// Bids farewell to the cells that are closing. Returns whether all is done that this layout asks for.
pub(crate) fn attend(cx: &mut Context, objects: &mut Objects, placement: &mut Placement) -> bool {
    let (layout, here) = (cx.layout.clone(), objects.here());
    let is_owed = |&cell: &CellId| {
        cell != here
            && layout.stage(cell) == Some(Stage::Closing)
            && !objects.draft.books().is_closed_to(cell)
    };
    let closing: Vec<_> = layout.cell_ids().filter(is_owed).collect();
    if closing.is_empty() || layout.stage(here).is_none_or(|stage| stage == Stage::Founding) {
        return true;
    }
    // The next leader's layout may be older than this one, and name those cells as homes.
    let books = objects.draft.books();
    let news = layout.homes.runs().flat_map(|run| books.homes().news_in(run));
    for (run, _) in Vec::from_iter(news.filter(|(run, known)| run.holder != here && *known != here)) {
        objects.draft.record(Op::Learn(run));
    }
    placement.locations.forget_cells(|cell| closing.contains(&cell));
    let mut is_done = true;
    for cell in closing {
        if objects.draft.books().homes().runs_of(cell).next().is_some() {
            is_done = false;
            continue;
        }
        for key in Vec::from_iter(objects.draft.books().copied_to(cell).cloned()) {
            objects.revoke(cx, &key, |holder| holder == cell);
            objects.draft.seal_if_full();
        }
        cx.counters.count(Event::Farewells);
        objects.draft.record(Op::Farewell(cell));
    }
    is_done
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use unzoned_api::Key;

    use super::*;
    use crate::Run;
    use crate::leader::testing::{B, Bench, C};

    #[test]
    fn no_farewell_goes_to_a_cell_that_is_still_known_to_have_slots() {
        let Bench { cx, objects, .. } = &mut Bench::owner("value");
        Arc::make_mut(&mut cx.layout).cells.get_mut(&B).unwrap().stage = Stage::Closing;
        assert!(!attend(cx, objects, &mut Placement::default()));
        assert!(!objects.draft.books().is_closed_to(B));
    }

    #[test]
    fn the_copies_of_a_closing_cell_are_revoked_in_entries_of_the_usual_size() {
        let mut bench = Bench::owner("value");
        let slots = bench.objects.draft.books().homes().runs_of(B).next().unwrap().slots;
        bench.objects.draft.record(Op::Learn(Run { slots, holder: C, version: 1 }));
        for n in 0..10_000 {
            bench.objects.draft.record(Op::Copy { key: Key::new("x", &format!("~0.{n:x<240}.{n}")), to: B });
        }
        bench.commit();
        let Bench { cx, objects, .. } = &mut bench;
        Arc::make_mut(&mut cx.layout).cells.get_mut(&B).unwrap().stage = Stage::Closing;
        assert!(attend(cx, objects, &mut Placement::default()));
        objects.draft.seal();
        let sizes =
            std::iter::from_fn(|| objects.draft.poll_entry(cx.now.time)).map(|(_, entry)| entry.len());
        let largest = sizes.max().unwrap();
        assert!(largest < 1 << 20, "an entry of {largest} bytes");
    }
}
