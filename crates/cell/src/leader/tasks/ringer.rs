//! Decides when alarms ring, and keeps all but the earliest of them on disk.
//!
//! When the books hold too many, the later half is sorted into *sheets*. A sheet is an ordinary object, with one
//! alarm of its own that brings its contents back. That alarm may be put on a sheet in its turn, so the books stay
//! small however many timers there are.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use unzoned_api::host::Value;

use super::attempt::Mint;
use crate::leader::Context;
use crate::leader::commit::Draft;
use crate::leader::objects::Objects;
use crate::state::books::{Alarm, Op};
use crate::{Config, Event, Now, Time};

pub(crate) const SHEET_KIND: &str = "$alarms";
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
const LONGEST_PAUSE_MS: u64 = 30_000;

#[derive(Debug)]
pub(super) struct Ringer {
    /// By when they ring, with how often they have rung in vain. Some may have been cleared or put off since.
    upcoming: BTreeMap<(u64, Alarm), u8>,
    unanswered: VecDeque<(Time, Alarm, u8)>,
    /// What is left of the window.
    room: usize,
}

impl Ringer {
    pub fn new(draft: &Draft) -> Ringer {
        let upcoming =
            draft.books().alarms().iter().map(|(alarm, &ring_ms)| ((ring_ms, alarm.clone()), 0)).collect();
        Ringer { upcoming, unanswered: VecDeque::new(), room: 0 }
    }

    pub fn poll(&mut self, now: Now, draft: &Draft) -> Option<Alarm> {
        while self.room > 0 && self.upcoming.first_key_value()?.0.0 <= now.wall_ms() {
            let ((ring_ms, alarm), tries) = self.upcoming.pop_first()?;
            if draft.books().alarms().get(&alarm) == Some(&ring_ms) {
                self.room = self.room.saturating_sub(weight(&alarm));
                self.unanswered.push_back((now.time, alarm.clone(), tries));
                return Some(alarm);
            }
        }
        None
    }

    /// Catches up with the alarms that have been set and cleared. Call it only between tasks.
    pub fn tidy(&mut self, cx: &mut Context, objects: &mut Objects, mint: &mut Mint) {
        let (now, limit) = (cx.now.time, cx.config.alarms_in_memory);
        let draft = &mut objects.draft;
        self.unanswered.retain(|(_, alarm, _)| draft.books().alarms().contains_key(alarm));
        while let Some((_, alarm, tries)) = self.unanswered.pop_front_if(|(at, ..)| now - *at >= PATIENCE) {
            cx.counters.count(Event::AlarmsPutOff);
            let ring_ms = cx.now.wall_ms().max(alarm.due_ms) + pause_ms(&alarm, tries);
            self.upcoming.insert((ring_ms, alarm.clone()), tries.saturating_add(1));
            draft.ring_at(ring_ms, alarm);
        }
        if draft.books().alarms().len() > limit && draft.books().slots() > 0 {
            fill_sheets(cx, objects, mint);
        }
        let draft = &mut objects.draft;
        draft.take_new_alarms().for_each(|new| _ = self.upcoming.entry(new).or_default());
        if self.upcoming.len() > 2 * limit.max(draft.books().alarms().len()) {
            self.upcoming.retain(|(ring_ms, alarm), _| draft.books().alarms().get(alarm) == Some(ring_ms));
        }

        // The unanswered are the earliest. If they filled the half that stays in the books, a sheet's alarms would go
        // straight back to disk.
        let prompt = self.unanswered.iter().rev().take_while(|(at, ..)| now - *at < PROMPT);
        let window = WINDOW.saturating_sub(prompt.map(|(_, alarm, _)| weight(alarm)).sum());
        self.room = window.min((limit / 4).saturating_sub(self.unanswered.len()));
    }

    pub fn wake_at(&self, now: Now) -> Option<Time> {
        let ((ring_ms, _), _) = self.upcoming.first_key_value().filter(|_| self.room > 0)?;
        Some(now.time + Duration::from_micros(ring_ms.saturating_mul(1000).saturating_sub(now.wall_us)))
    }
}

/// Alarms that a busy cell has refused together must not come back together.
fn pause_ms(alarm: &Alarm, tries: u8) -> u64 {
    let most = (FIRST_PAUSE_MS << tries.min(16)).min(LONGEST_PAUSE_MS);
    most / 2 + FxBuildHasher.hash_one((alarm, tries)) % (most / 2)
}

fn weight(alarm: &Alarm) -> usize {
    if alarm.key.kind() == SHEET_KIND { SHEET_WEIGHT } else { 1 }
}

fn fill_sheets(cx: &mut Context, objects: &mut Objects, mint: &mut Mint) {
    let Config { alarms_in_memory, .. } = cx.config;
    let alarms = objects.draft.books().alarms();
    let mut alarms = Vec::from_iter(alarms.iter().map(|(alarm, &ring_ms)| (ring_ms, alarm.clone())));
    alarms.sort_by_key(|&(ring_ms, _)| ring_ms);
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
        draft.set_alarm(Alarm { due_ms: sheet[0].0.saturating_add(1), key });
        objects.draft.seal_if_full();
    }
}

/// Sets a sheet's alarms again, in whichever cell has the sheet by now.
pub(super) fn open_sheet(draft: &mut Draft, sheet: &Value) {
    let alarms: Vec<(u64, Alarm)> = postcard::from_bytes(sheet.bytes()).expect("only a leader writes sheets");
    alarms.into_iter().for_each(|(ring_ms, alarm)| draft.ring_at(ring_ms, alarm));
}
