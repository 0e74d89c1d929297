//! Which tasks go on when a disk is full. That is known only once the handler has run, and nothing has come of it by then.

use unzoned_api::code;
use unzoned_api::host::{Access, Effects, Host, Origin, Rejection, is_builtin};

use super::attempt::Attempt;
use super::runner::Assignment;
use crate::Fullness;

/// What the runtime's own tasks and the hooks may add all the same. Nobody could log in otherwise, or order an erasure.
const SLACK_BYTES: usize = 1024;

/// Whether this cell has room for what a task has done, and so have those that have lent it what it writes.
#[cold]
pub(super) fn is_there_for(
    task: &Assignment,
    effects: &Effects,
    has_new_id: bool,
    attempt: &mut Attempt,
) -> bool {
    let scene = attempt.serving.scene;
    let (mut fullness, mut before, mut after) = (scene.fullness, 0, 0);
    for (key, value) in &effects.writes {
        let place = scene.objects.find(key, Access::Write).map(|(place, _)| place);
        let lender = place.and_then(|place| scene.objects.at(place).lender);
        fullness = fullness.max(lender.map_or(Fullness::Roomy, |cell| scene.full_cells.of(cell)));
        let size = |value: &unzoned_api::host::Value| key.as_str().len() + value.bytes().len();
        before += attempt.get(key, Access::Write).ok().flatten().as_ref().map_or(0, size);
        after += value.as_ref().map_or(0, size);
    }
    if let Some(timer) = task.timer.filter(|timer| timer.period_ms.is_none()) {
        before += task.anchor.as_str().len() + timer.to_value().bytes().len();
    }
    if has_new_id {
        after += effects.reply.len().saturating_sub(SLACK_BYTES);
    }
    if is_builtin(task.name) || matches!(task.origin, Origin::Hook(_)) {
        before += SLACK_BYTES;
    }
    match fullness {
        _ if task.origin == Origin::NewWorld => true,
        Fullness::Roomy | Fullness::Tight => true,
        Fullness::Full => after <= before,
        Fullness::InReserve | Fullness::Exhausted => after == 0 || after < before,
    }
}

/// It is no verdict, so a timer or a hook stays pending. A player is told `busy` instead.
pub(super) fn refusal() -> Rejection {
    Rejection::new(
        code::OVER_QUOTA,
        "a disk that it would write to is full: delete objects, enlarge the disks or add nodes",
    )
}
