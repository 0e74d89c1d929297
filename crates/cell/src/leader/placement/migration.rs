//! When an object that is lent should stay with its borrower.

use std::time::Duration;

use unzoned_api::Key;
use unzoned_api::host::TIMER_KIND;

use super::SETTLING;
use crate::leader::objects::Usage;
use crate::leader::objects::heat::{HEAVY, HOT};
use crate::{CellId, Time};

/// A borrower keeps an object once it leads all other users by so many votes. Fewer loans in a row go to one cell by chance.
const LEAD_TO_KEEP: usize = 4;
/// It takes one more for so many bytes, since a keep logs the whole value.
const BYTES_PER_LEAD: usize = 2048;
/// A full cell takes only an object that nobody else uses, since that costs it less to own than to borrow.
const MAX_LEAD: usize = 16;
/// How long a player's object is taken to be with its session, after a use or a move.
const ATTENDED_FOR: Duration = Duration::from_secs(5);

/// Why an object is lent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lending {
    /// It `follows` if it is named after a player whose session lives in the asking cell.
    Asked { follows: bool },
    /// It goes along with a task.
    Carried,
    /// It is to stay there.
    Gift,
}

/// Notes that one of our objects is being lent, and says whether it belongs with the borrower.
pub(super) fn belongs_there(
    now: Time,
    mut objects: Usage,
    (key, to): (&Key, CellId),
    why: Lending,
    portable_bytes: usize,
    is_full_there: bool,
) -> bool {
    let bytes = objects.size(key).unwrap_or(0);
    let heat = objects.heat_mut(key).expect("only what is in memory is lent");
    match why {
        Lending::Gift => return true,
        // A session moves only with its household. A periodic timer follows its task, as any object would.
        Lending::Carried if key.is_internal() && key.kind() != TIMER_KIND => return false,
        Lending::Carried => {}
        Lending::Asked { .. } => heat.note_asked_loan(now, to),
    }
    let (weight, follows) = (heat.weight(now), why == Lending::Asked { follows: true });
    // A player's object lives with the session, unless it has grown into an attraction of its own.
    if weight < HOT {
        // A player with two sessions must not pull it to and fro.
        let is_contested = heat.was_kept_within(now, SETTLING / 3) && heat.attended_at > heat.kept_at;
        if follows && (1..=portable_bytes).contains(&bytes) && !is_contested {
            return true;
        } else if !follows && heat.attended_at.is_some_and(|at| now - at < ATTENDED_FOR) {
            return false;
        }
    }
    // Each use by its owner is one vote against. A heavy object is lent only to a heavier one, and tasks queue for it meanwhile.
    // So two that are needed together in a fifth of the lighter one's uses come to have one owner.
    let (votes, needed) = match why {
        _ if weight >= HOT => (4, MAX_LEAD / 2),
        _ if weight >= HEAVY => (4, MAX_LEAD),
        _ if is_full_there => (1, MAX_LEAD),
        Lending::Carried => (2, LEAD_TO_KEEP + bytes / BYTES_PER_LEAD),
        _ => (1, LEAD_TO_KEEP + bytes / BYTES_PER_LEAD),
    };
    // A key without an object costs a record away from its home. That is worth it only for a player who keeps needing it.
    (bytes > 0 || follows) && usize::from(heat.court(Some(to), votes)) >= needed.min(MAX_LEAD)
}
