//! A session and the objects that are named after its player move together.
//!
//! Each task votes for the cell of the heaviest object that it shares with others. A task that touches only
//! its caller's own objects can run anywhere, and has no vote. When one cell leads clearly, the session is
//! given to it with the player's small objects, rather than each finding its own way there, one wait at a time.

use std::time::Duration;

use smol_str::SmolStr;
use unzoned_api::Key;

use super::migration::Loads;
use crate::leader::objects::heat::HEAVY;
use crate::leader::objects::{Objects, Usage};
use crate::request::SESSION_KIND;
use crate::{CellId, Time};

/// An object this heavy has several users, so it is worth two votes. A light one may have been met by chance.
pub(super) const SHARED: f32 = 1.6;

const LEAD_TO_MOVE: u8 = 4;
/// A player who is torn between two cells must not move with every other task.
const LEAD_TO_MOVE_AGAIN: u8 = 7;
/// A player who votes for one cell this often in a row moves however busy it is. All that player's tasks run
/// there anyway, and cost it less than they do as visitors.
const DEVOTED: u8 = 16;
const RECENTLY: Duration = Duration::from_secs(1);

/// Counts a task's vote for the cell that has an object of this weight. Returns whether to move there.
pub(super) fn vote(
    now: Time,
    objects: &mut Usage,
    loads: Loads,
    session: &Key,
    (cell, weight): (CellId, f32),
    count: u8,
) -> bool {
    let other = (cell != objects.here()).then_some(cell);
    let Some(heat) = objects.heat_mut(session).filter(|_| session.kind() == SESSION_KIND) else {
        return false;
    };

    let needed = if heat.was_kept_within(now, RECENTLY) { LEAD_TO_MOVE_AGAIN } else { LEAD_TO_MOVE };
    // One task that stands for several may hold a session back, but is too little to move it.
    let votes = if weight >= SHARED { 2 } else { 1 } * if other.is_none() { count } else { 1 };
    let leads = heat.court(other, votes) >= needed;
    let is_devoted = heat.unopposed >= DEVOTED;
    leads
        && objects.draft.may_settle(cell)
        && loads.would_send_to(cell).unwrap_or_else(|| is_devoted || loads.has_room_at(cell, weight >= HEAVY))
}

/// The player's objects that go along with the session.
pub(super) fn belongings<'a>(
    now: Time,
    objects: &'a Objects,
    kinds: &'a [SmolStr],
    player: &'a str,
    portable_bytes: usize,
) -> impl Iterator<Item = Key> {
    kinds.iter().map(|kind| Key::new(kind, player)).filter(move |key| {
        let is_portable = objects.size(key).is_some_and(|bytes| (1..=portable_bytes).contains(&bytes));
        is_portable && objects.can_lend(key) && objects.weight(now, key) < HEAVY
    })
}
