//! A job's departure for another cell.

use smol_str::SmolStr;
use unzoned_api::Key;
use unzoned_api::host::Access;

use super::broker::Broker;
use super::heat::HEAVY;
use super::job::{Job, Need};
use super::mail::{Hint, Visit};
use super::placement::Lending;
use super::{Context, Desk, household};
use crate::{CellId, Event};

/// Sends a job to another cell, with those of its objects that are light and free.
pub(super) fn travel(
    cx: &mut Context,
    desk: &mut Desk,
    broker: &mut Broker,
    own_kinds: &[SmolStr],
    job: Job,
    to: CellId,
    drawn_by: (Key, f32),
) {
    let now = cx.now.time;
    cx.counters.count(Event::TasksTravelled);
    let anchor = job.errand.anchor().expect("only a job with an anchor travels");
    let is_heading_home = job.needs.iter().any(|need| need.own && need.key == drawn_by.0);
    let moves = household::vote(now, desk, anchor, (to, if is_heading_home { 1.0 } else { drawn_by.1 }));
    cx.counters.add(Event::HouseholdsMoved, moves.into());
    let player = job.needs.iter().find(|need| need.own && moves).map(|need| need.key.name());
    let mut belongings: Vec<_> =
        player.into_iter().flat_map(|it| household::belongings(now, desk, own_kinds, it)).collect();
    for Need { key, access, .. } in &job.needs {
        let is_free = desk.holdings.can_lend(key)
            && !broker.is_wanted(key)
            && desk.trails.holds(now, key).is_none()
            && desk.waiting.demand(key).is_none_or(|demand| job.age < demand.oldest);
        let Some(entry) = desk.holdings.cache.get_mut(key).filter(|_| is_free) else { continue };
        let is_light = entry.heat.weight(now) < HEAVY.max(drawn_by.1 / 4.0) || key.is_internal();
        if is_light && (*access == Access::Write || !entry.heat.is_read_mostly()) {
            entry.heat.note_uses(now, *access, 1);
            let stays = belongings.extract_if(.., |own| own == key).count() > 0 || moves && key == anchor;
            desk.lend(cx, key, to, if stays { Lending::Gift } else { Lending::Carried });
            broker.handle_letter(key.clone());
        }
    }
    desk.gifts.extend(belongings.into_iter().map(|key| (key, to)));
    let (needs, travels) = (job.needs.clone(), job.turn.travels + 1);
    let visit = Visit { needs, travels, drawn_by: Some(drawn_by), ..visit(job) };
    desk.holdings.draft.hint(to, Hint::Visit(Box::new(visit)));
}

/// The job as a message, bringing nothing with it.
pub(super) fn visit(job: Job) -> Visit {
    Visit {
        errand: job.errand,
        born_us: job.age.born_us,
        needs: Vec::new(),
        travels: 0,
        forwards: 0,
        seed: job.turn.luck.seed,
        retries: job.turn.story.retries,
        drawn_by: None,
    }
}
