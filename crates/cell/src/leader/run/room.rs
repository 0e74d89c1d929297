//! Which tasks go on when a disk is full. That is known only once the handler has run, and nothing has come of it by then.

use unzoned_api::host::{Access, Effects, Hook, Host, Origin, Rejection, Value, is_builtin};
use unzoned_api::{Key, code};

use super::attempt::Attempt;
use super::runner::Assignment;
use super::scene::Scene;
use crate::Fullness;

/// What the runtime's own tasks and the hooks may add all the same. Nobody could log in otherwise, or order an erasure.
const SLACK_BYTES: usize = 1024;

/// Whether this cell has room for what a task has done, and so have those that have lent it what it writes.
#[cold]
pub(super) fn is_there_for(
    task: &Assignment,
    effects: &Effects,
    new_id: Option<&Key>,
    attempt: &mut Attempt,
) -> bool {
    let scene = attempt.serving.scene;
    let mut stored_bytes = |key: &Key| size(key, attempt.get(key, Access::Write).ok().flatten().as_ref());
    let (mut fullness, mut before, mut after) = (scene.fullness, 0, 0);
    let id = new_id.map(|id| (id.clone(), Some(Value::new(effects.reply.clone()))));
    for (key, value) in effects.writes.iter().chain(&id) {
        fullness = fullness.max(of_lender(scene, key));
        before += stored_bytes(key);
        after += size(key, value.as_ref());
    }
    if let Some(timer) = task.timer.filter(|timer| timer.period_ms.is_none()) {
        before += size(task.anchor, Some(&timer.to_value()));
    }
    // Players can cause any number of these, so their slack has to end somewhere.
    let is_open = fullness < Fullness::Closed;
    before += match task.origin {
        Origin::Hook(_) if is_open => SLACK_BYTES,
        // The session is deleted with it.
        Origin::Hook(Hook::Leave(_)) => stored_bytes(task.anchor),
        Origin::Hook(_) => return after <= before,
        origin if is_builtin(task.name) && (is_open || origin != Origin::Player) => SLACK_BYTES,
        _ => 0,
    };
    match fullness {
        _ if task.origin == Origin::NewWorld => true,
        Fullness::Roomy | Fullness::Tight => true,
        Fullness::Full => after <= before,
        Fullness::InReserve | Fullness::Closed | Fullness::Exhausted => after == 0 || after < before,
    }
}

/// How full the cell is that has lent this object, if any has.
pub(super) fn of_lender(scene: &Scene, key: &Key) -> Fullness {
    let place = scene.objects.find(key, Access::Write).map(|(place, _)| place);
    let lender = place.and_then(|place| scene.objects.at(place).lender);
    lender.map_or(Fullness::Roomy, |cell| scene.full_cells.of(cell))
}

fn size(key: &Key, value: Option<&Value>) -> usize {
    value.map_or(0, |value| key.as_str().len() + value.bytes().len())
}

/// It is no verdict, so a timer or a hook stays pending. A player is told `busy` instead.
pub(super) fn refusal() -> Rejection {
    Rejection::new(
        code::OVER_QUOTA,
        "a disk that it would write to is full: delete objects, enlarge the disks or add nodes",
    )
}
