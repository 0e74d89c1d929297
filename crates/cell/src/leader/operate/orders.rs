//! What a leader does on an operator's order: it logs a note, or loads a piece of a backup.

use std::time::Duration;

use bytes::Bytes;
use unzoned_api::Key;
use unzoned_api::host::{TIMER_KIND, Timer, Value};

use crate::leader::Context;
use crate::leader::commit::{Draft, MAX_UNCOMMITTED_BYTES};
use crate::leader::gate::MAX_DELAY;
use crate::leader::run::alarms::WORLD;
use crate::leader::run::presence::ring_of_session;
use crate::leader::run::ringer::SHEET_KIND;
use crate::query::{Order, Reply, Step};
use crate::request::SESSION_KIND;
use crate::state::books::{Alarm, Note, Op, Ring, Tenure};
use crate::state::overlay::Change;
use crate::state::session::Session;
use crate::{CellId, Era, Stage};

/// A disk that is full for this long, with no checkpoint under way, has freed all that it can.
const FULL_FOR_GOOD: Duration = Duration::from_secs(10);

/// Whether the world waits for a backup to be loaded. Until it has begun, no task or alarm may see its objects.
pub(crate) fn awaits_restore(cx: &Context, draft: &Draft) -> bool {
    cx.layout.restored && !draft.books().begun()
}

/// A cell that is no founder notes which others it may ever have had dealings with.
pub(crate) fn note_birth(cx: &Context, draft: &mut Draft) {
    let here = draft.here();
    if here.0 >= cx.layout.founders && draft.books().notes().elders.is_none() {
        // One that is closing has nothing to deal in, and may go without our farewell.
        let is_elder = |&cell: &CellId| cell < here && cx.layout.stage(cell) < Some(Stage::Closing);
        draft.record(Op::Note(Note::Born(cx.layout.cell_ids().filter(is_elder).collect())));
    }
}

/// What an order comes to, if it touches no object. It is at least one note, so that it makes an entry.
pub(crate) fn notes(order: &Order, term: u64) -> Option<Vec<Note>> {
    match *order {
        Order::Cut(number) => Some(vec![Note::Cut(number)]),
        Order::Fence(ref cells) => {
            Some(cells.iter().map(|&(cell, era)| Note::Fence(cell, era)).chain([Note::Cut(0)]).collect())
        }
        Order::Release(era) => Some(vec![Note::Release(era.min(Era::of(term)))]),
        Order::Restore(..) | Order::Load { .. } => None,
    }
}

/// Logs at least one op, or says why not. `None` means later.
pub(crate) fn record(cx: &Context, draft: &mut Draft, term: u64, order: Order) -> Result<(), Option<Reply>> {
    let notes = match order {
        Order::Restore(_, era) if era != Era::of(term) => vec![Note::Cut(0)],
        Order::Restore(restore, _) => {
            step_of(cx, draft, restore.backup)?;
            vec![Note::Restore(restore)]
        }
        Order::Load { backup, objects } => {
            match step_of(cx, draft, backup)? {
                None => return Err(Some(Reply::NotHome)),
                Some(Step::Loading) => load(cx, draft, objects)?,
                Some(Step::Sealed | Step::Open) => {}
            }
            vec![Note::Cut(0)]
        }
        order => notes(&order, term).unwrap_or_default(),
    };
    notes.into_iter().for_each(|note| draft.record(Op::Note(note)));
    Ok(())
}

/// Fails unless this backup is the one that the world is made of, or the first to be offered.
fn step_of(cx: &Context, draft: &Draft, backup: u64) -> Result<Option<Step>, Option<Reply>> {
    let refuse = |why: &str| Err(Some(Reply::Refused(why.into())));
    match draft.books().notes().restore {
        Some(restore) if restore.backup == backup => Ok(Some(restore.step)),
        _ if !awaits_restore(cx, draft) => refuse("it is part of a live world"),
        Some(_) => refuse("it holds part of another backup"),
        None => Ok(None),
    }
}

/// The objects go past the cache, which has none of them: nothing has run yet.
fn load(cx: &Context, draft: &mut Draft, objects: Vec<(Key, Bytes)>) -> Result<(), Option<Reply>> {
    if let Some(since) = cx.full_since {
        let why = "a disk of its replicas is full: enlarge the disks and run the restore again, or restore into more nodes";
        let is_for_good = cx.now.time - since >= FULL_FOR_GOOD && !cx.overlay.is_frozen();
        return Err(is_for_good.then(|| Reply::Refused(why.into())));
    }
    if cx.inbox_delay > MAX_DELAY || cx.is_ahead_of_disk || draft.uncommitted_bytes() > MAX_UNCOMMITTED_BYTES
    {
        return Err(None);
    }
    // Writing the first is what begins the world. Alarms are set afresh, below.
    let is_wanted = |key: &Key| key.as_str() != WORLD && key.kind() != SHEET_KIND;
    let objects: Vec<_> = objects.into_iter().filter(|(key, _)| is_wanted(key)).collect();
    let books = draft.books();
    let rests_here = |key| books.tenure(key) == Tenure::Owned && !books.has_record(key);
    if !objects.iter().all(|(key, _)| rests_here(key)) {
        return Err(Some(Reply::NotHome));
    }
    for (key, bytes) in objects {
        if let Some(ring) = ring_of(&key, &bytes) {
            draft.ring_at(ring, Alarm { due_ms: ring.at_ms, key: key.clone() });
        }
        draft.record(Op::Write { key, change: Change::Put(bytes) });
    }
    Ok(())
}

/// A timer or a session says itself which alarm counts, so a backup holds no alarms.
fn ring_of(key: &Key, bytes: &Bytes) -> Option<Ring> {
    let value = || Value::new(bytes.clone());
    match key.kind() {
        TIMER_KIND => Timer::from_value(&value()).map(|timer| Ring::of_timer(&timer, timer.due_ms)),
        SESSION_KIND => Session::from_value(&value()).map(|session| ring_of_session(&session, 0)),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::leader::testing::{Bench, x};

    #[test]
    fn a_timer_that_was_backed_up_under_a_clock_that_was_ahead_rings_early_once_it_is_restored() {
        let Bench { cx, objects, .. } = &mut Bench::owner("value");
        let (name, args, caller, due_ms, unrun) = Default::default();
        let timer = Timer { name, args, caller, due_ms, period_ms: Some(100), skips: true, unrun };
        let bytes = timer.next(3_600_000).unwrap().to_value().bytes().clone();
        assert!(load(cx, &mut objects.draft, vec![(Key::new(TIMER_KIND, "~0.1"), bytes)]).is_ok());
        let (_, ring) = objects.draft.books().alarms().first_key_value().unwrap();
        assert!(ring.is_out_of_reach(cx.now.wall_ms()));
    }

    #[test]
    fn a_backup_is_not_loaded_into_a_live_world() {
        let Bench { cx, objects, .. } = &mut Bench::owner("value");
        let order = Order::Load { backup: 1, objects: vec![(x(), "other".into())] };
        assert!(matches!(record(cx, &mut objects.draft, 2, order), Err(Some(Reply::Refused(_)))));
    }
}
