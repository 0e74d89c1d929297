//! Decides when alarms ring, and keeps all but the earliest of them on disk.
//!
//! When the books hold too many, the later half is sorted into *sheets*. A sheet is an ordinary object, with one
//! alarm of its own that brings its contents back. That alarm may be put on a sheet in its turn, so the books stay
//! small however many timers there are.
//!
//! An alarm that is further ahead than it [can rightly be](Ring::within) was set before a clock went back. It rings *early*,
//! which runs nothing, and only lets its timer or session set a sooner one.

use std::collections::{BTreeSet, VecDeque};
use std::hash::BuildHasher;
use std::time::Duration;

use unzoned_api::host::{Salted, Value};
pub(crate) use unzoned_wire::observe::stuck::SHEET_KIND;

use super::mint::Mint;
use crate::leader::Context;
use crate::leader::commit::Draft;
use crate::leader::objects::Objects;
use crate::state::books::{Alarm, Op, Ring};
use crate::{Config, Event, Now, Time};

/// How many sheets would hold all that the books may.
const SHEETS: usize = 64;
/// How many alarms may be under way. More would make players queue behind them.
const WINDOW: usize = 128;
/// A sheet takes this much of the window, since each brings many more.
const SHEET_WEIGHT: usize = 32;
/// An alarm that has not been answered in this time is waiting for something, and leaves the window.
const PROMPT: Duration = Duration::from_millis(100);
/// One that has not been answered in this time is put off, for about twice as long each time.
const PATIENCE: Duration = Duration::from_secs(1);
const FIRST_PAUSE_MS: u64 = 100;
/// With its jitter and [`PATIENCE`], it is under the 30 s that are promised.
const LONGEST_PAUSE_MS: u64 = 23_000;
/// An alarm that is put off for longer than this was put off by a clock that was ahead.
const PROMISED_MS: u64 = 30_000;
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// How many sheets are opened early at once. With more, their alarms would go back to disk before they had rung.
const EARLY_SHEETS: usize = SHEETS / 8;

#[derive(Debug)]
pub(crate) struct Ringer {
    /// Some may have been cleared or put off since.
    upcoming: BTreeSet<(Ring, Alarm)>,
    unanswered: VecDeque<(Time, Alarm)>,
    early: BTreeSet<Alarm>,
    /// What is left of the window.
    room: usize,
    reviewed_at: Time,
    /// As of then.
    pub late_ms: u64,
}

impl Ringer {
    pub fn new(draft: &Draft) -> Ringer {
        let upcoming = draft.books().alarms().iter().map(|(alarm, &ring)| (ring, alarm.clone())).collect();
        Ringer {
            upcoming,
            unanswered: VecDeque::new(),
            early: BTreeSet::new(),
            room: 0,
            reviewed_at: Time::default(),
            late_ms: 0,
        }
    }

    pub fn poll(&mut self, now: Now, draft: &Draft) -> Option<Alarm> {
        while self.room > 0 && self.upcoming.first()?.0.at_ms <= now.wall_ms() {
            let (ring, alarm) = self.upcoming.pop_first()?;
            if draft.books().alarms().get(&alarm) == Some(&ring) {
                self.room = self.room.saturating_sub(weight(&alarm));
                self.unanswered.push_back((now.time, alarm.clone()));
                return Some(alarm);
            }
        }
        None
    }

    pub fn poll_early(&mut self) -> Option<Alarm> {
        self.early.pop_first()
    }

    /// The alarm needs a cell that is silent, or the runtime has refused its task. It makes way for others at once.
    pub fn handle_stuck(&mut self, cx: &mut Context, draft: &mut Draft, alarm: Alarm) {
        if let Some(place) = self.unanswered.iter().rposition(|(_, other)| *other == alarm) {
            self.unanswered.remove(place);
            put_off(cx, draft, alarm, PATIENCE.as_millis() as u64);
        }
    }

    /// Catches up with the alarms that have been set and cleared. Call it only between tasks.
    pub fn tidy(&mut self, cx: &mut Context, objects: &mut Objects, mint: &Mint) {
        let (now, limit) = (cx.now.time, cx.config.alarms_in_memory);
        let draft = &mut objects.draft;
        self.unanswered.retain(|(_, alarm)| draft.books().alarms().contains_key(alarm));
        while let Some((_, alarm)) = self.unanswered.pop_front_if(|(at, _)| now - *at >= PATIENCE) {
            put_off(cx, draft, alarm, 0);
        }
        let is_full = draft.books().alarms().len() > limit && draft.books().slots() > 0;
        if is_full || now - self.reviewed_at >= REVIEW_INTERVAL {
            (self.reviewed_at, self.late_ms) = (now, late_ms(cx.now, draft));
            bring_forward(cx.now, draft);
            ring_early(cx, draft, &mut self.early);
        }
        if is_full {
            fill_sheets(cx, objects, mint, &self.early);
        }
        let draft = &mut objects.draft;
        self.upcoming.extend(draft.take_new_alarms());
        if self.upcoming.len() > 2 * limit.max(draft.books().alarms().len()) {
            self.upcoming.retain(|(ring, alarm)| draft.books().alarms().get(alarm) == Some(ring));
        }

        // The unanswered are the earliest. If they filled the half that stays in the books, a sheet's alarms would go
        // straight back to disk.
        let prompt = self.unanswered.iter().rev().take_while(|(at, _)| now - *at < PROMPT);
        let window = WINDOW.saturating_sub(prompt.map(|(_, alarm)| weight(alarm)).sum());
        self.room = window.min((limit / 4).saturating_sub(self.unanswered.len()));
    }

    pub fn wake_at(&self, now: Now) -> Option<Time> {
        if !self.early.is_empty() {
            return Some(now.time);
        }
        let (ring, _) = self.upcoming.first().filter(|_| self.room > 0)?;
        Some(now.time + Duration::from_micros(ring.at_ms.saturating_mul(1000).saturating_sub(now.wall_us)))
    }
}

fn put_off(cx: &mut Context, draft: &mut Draft, alarm: Alarm, extra_ms: u64) {
    let Some(&ring) = draft.books().alarms().get(&alarm) else { return };
    cx.counters.count(Event::AlarmsPutOff);
    let at_ms = cx.now.wall_ms().max(alarm.due_ms) + extra_ms + pause_ms(&alarm, ring.tries_in_vain());
    draft.ring_at(ring.again_at(at_ms), alarm);
}

/// How long the most overdue alarm has been due. Those that have been put off are reported as stuck, and would hide the rest.
fn late_ms(now: Now, draft: &Draft) -> u64 {
    let alarms = draft
        .books()
        .alarms()
        .iter()
        .filter(|(it, ring)| ring.tries_in_vain() == 0 && it.due_ms < now.wall_ms());
    let due = alarms.map(|(it, ring)| if it.key.kind() == SHEET_KIND { ring.at_ms } else { it.due_ms });
    due.min().map_or(0, |due_ms| now.wall_ms().saturating_sub(due_ms))
}

/// Ends the pauses that have become too long because the clock has gone back.
fn bring_forward(now: Now, draft: &mut Draft) {
    let sooner = |(alarm, &ring): (&Alarm, &Ring)| {
        let earliest_ms = now.wall_ms().max(alarm.due_ms);
        if ring.tries_in_vain() > 0 && earliest_ms - now.wall_ms() > PROMISED_MS {
            // It had been due, and its tries have taken the place of its reach.
            return Some((alarm.clone(), Ring::within(earliest_ms, 0)));
        }
        let is_late = ring.at_ms.saturating_sub(earliest_ms) > PROMISED_MS;
        is_late.then(|| (alarm.clone(), Ring { at_ms: earliest_ms, ..ring }))
    };
    for (alarm, ring) in Vec::from_iter(draft.books().alarms().iter().filter_map(sooner)) {
        draft.ring_at(ring, alarm);
        draft.seal_if_full();
    }
}

/// Adds some alarms that are out of reach. Nothing answers an early ring, and it may be lost. So each doubles the alarm's
/// reach, and it rings until that is enough.
fn ring_early(cx: &Context, draft: &mut Draft, early: &mut BTreeSet<Alarm>) {
    let (now, room) = (cx.now, cx.config.alarms_in_memory.div_ceil(4) - early.len());
    let far = draft
        .books()
        .alarms()
        .iter()
        .filter(|(it, ring)| ring.is_out_of_reach(now.wall_ms()) && !early.contains(it));
    let (sheets, mut others): (Vec<_>, Vec<_>) =
        far.map(|(alarm, &ring)| (alarm.clone(), ring)).partition(|(it, _)| it.key.kind() == SHEET_KIND);
    others.sort_by_key(|(_, ring)| ring.reach_ms());
    let sheets = sheets.into_iter().take(if early.is_empty() { EARLY_SHEETS } else { 0 });
    for (alarm, ring) in others.into_iter().chain(sheets).take(room) {
        draft.ring_at(Ring::within(ring.at_ms, 2 * ring.reach_ms().unwrap_or(0)), alarm.clone());
        draft.seal_if_full();
        early.insert(alarm);
    }
}

fn pause_ms(alarm: &Alarm, tries: u8) -> u64 {
    let least_ms = (FIRST_PAUSE_MS << tries.min(16)).min(LONGEST_PAUSE_MS);
    // Alarms that a busy cell has refused together must not come back together.
    least_ms + Salted.hash_one((alarm, tries)) % (least_ms / 4)
}

fn weight(alarm: &Alarm) -> usize {
    if alarm.key.kind() == SHEET_KIND { SHEET_WEIGHT } else { 1 }
}

fn fill_sheets(cx: &mut Context, objects: &mut Objects, mint: &Mint, staying: &BTreeSet<Alarm>) {
    let Config { alarms_in_memory, .. } = cx.config;
    let alarms = objects.draft.books().alarms();
    let mut alarms = Vec::from_iter(alarms.iter().map(|(alarm, &ring)| (ring, alarm.clone())));
    alarms.sort_by_key(|(ring, alarm)| (!staying.contains(alarm), *ring));
    for sheet in alarms[alarms_in_memory / 2..].chunks((alarms_in_memory / SHEETS).max(4)) {
        cx.counters.count(Event::AlarmSheetsFilled);
        let (key, bytes) = (
            mint.key(objects.draft.books(), SHEET_KIND),
            postcard::to_stdvec(sheet).expect("it is plain data"),
        );
        objects.write(cx.now.time, key.clone(), Some(Value::new(bytes.into())));
        let draft = &mut objects.draft;
        sheet.iter().for_each(|(_, alarm)| draft.record(Op::ClearAlarm(alarm.clone())));
        // After its first alarm, so that this rings before the next sheet is opened, even if all are due together.
        let at_ms = sheet[0].0.at_ms.saturating_add(1);
        // It is due with those of its alarms that have been put off, so that it is brought forward as they would be.
        let put_off = sheet.iter().filter(|(ring, alarm)| ring.at_ms > alarm.due_ms);
        let due_ms = put_off.map(|(_, alarm)| alarm.due_ms).fold(at_ms, u64::min);
        let (now_ms, rings) = (cx.now.wall_ms(), || sheet.iter().map(|(ring, _)| ring));
        let ring = if rings().any(|it| it.is_out_of_reach(now_ms)) {
            Ring::within(at_ms, 0)
        } else if rings().any(|it| it.reach_ms().is_some()) {
            Ring::within(at_ms, at_ms.saturating_sub(now_ms))
        } else {
            Ring { at_ms, tries: 0 }
        };
        draft.ring_at(ring, Alarm { due_ms, key });
        objects.draft.seal_if_full();
    }
}

/// Sets a sheet's alarms again, in whichever cell has the sheet by now.
pub(crate) fn open_sheet(draft: &mut Draft, sheet: &Value) {
    let alarms: Vec<(Ring, Alarm)> =
        postcard::from_bytes(sheet.bytes()).expect("only a leader writes sheets");
    alarms.into_iter().for_each(|(ring, alarm)| draft.ring_at(ring, alarm));
}

#[cfg(test)]
mod tests {
    use unzoned_api::Key;

    use super::*;

    #[test]
    fn an_alarm_that_is_put_off_rings_again_within_30_s_of_its_last_try() {
        let alarms = (0..1000).map(|n| Alarm { due_ms: 0, key: Key::new("$timer", &n.to_string()) });
        let longest_ms = alarms.flat_map(|alarm| (0..20).map(move |tries| pause_ms(&alarm, tries))).max();
        let gap = PATIENCE + Duration::from_millis(longest_ms.unwrap());
        assert!(gap <= Duration::from_secs(30), "{gap:?}");
    }
}
