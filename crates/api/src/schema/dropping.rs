//! Fields that a build has been told to forget, such as one that a newer build added before it was rolled back.
//!
//! Such a field may be missing from what the build writes back, so it is gone once the value is next written. The type is still
//! offered it, so a build that has the field keeps it. It is taken out first only if the value cannot be read with it.
//!
//! A value does not tell whether it was written before a rollback, or just now, in the next rollout. So while another build
//! may be running, fields are dropped only from the values of lower revisions.

use std::cell::RefCell;
use std::sync::Arc;

use rmpv::ValueRef;

use super::notes::Notes;
use super::plain::text;
use super::within::items;
use crate::boundary::Host;

/// Paths such as `player.bag.*.traded`. Each begins with a kind, or with the task of a timer.
pub(crate) type Dropped = Arc<[String]>;

thread_local! {
    /// With [`Host::is_only_build`].
    static DROPPED: RefCell<Option<(Dropped, bool)>> = const { RefCell::new(None) };
}

/// Has all that `attempt` reads lose these fields.
#[inline]
pub(crate) fn dropping<R>(
    fields: &Dropped,
    host: &mut dyn Host,
    attempt: impl FnOnce(&mut dyn Host) -> R,
) -> R {
    let outer = (!fields.is_empty()).then(|| DROPPED.replace(Some((fields.clone(), host.is_only_build()))));
    let outcome = attempt(host);
    if let Some(outer) = outer {
        DROPPED.set(outer);
    }
    outcome
}

/// The paths within a value of this kind. There are none while it must keep its fields.
pub(super) fn paths(kind: &str, is_older: bool) -> Vec<String> {
    DROPPED.with_borrow(|dropped| {
        let fields = dropped.iter().filter(|it| it.1 || is_older).flat_map(|it| it.0.iter());
        fields.filter_map(|path| Some(path.strip_prefix(kind)?.strip_prefix('.')?.into())).collect()
    })
}

/// What a path leads to in one value.
#[derive(Default)]
pub(super) struct Trail<'a> {
    pub names: Vec<&'a str>,
    /// Of the lists on the way.
    items: usize,
}

impl<'a> Trail<'a> {
    pub fn of(value: &ValueRef<'a>, path: &str) -> Trail<'a> {
        let mut trail = Trail::default();
        trail.follow(value, path);
        trail
    }

    /// Items of a set that differ only in the field become one without it, and no flag allows that.
    pub fn has_more_items_than(&self, written: &Trail) -> bool {
        self.items > written.items
    }

    fn follow(&mut self, value: &ValueRef<'a>, path: &str) {
        match (value, path.split_once('.')) {
            (ValueRef::Map(entries), None) => {
                self.names.extend(entries.iter().filter_map(|it| text(&it.0)).filter(|name| *name == path))
            }
            (ValueRef::Map(entries), Some((step, rest))) => (entries.iter())
                .filter(|(name, _)| step == "*" || text(name) == Some(step))
                .for_each(|(_, part)| self.follow(part, rest)),
            (ValueRef::Array(all), Some(("*", rest))) => {
                self.items += items(all).0.len();
                all.iter().for_each(|item| self.follow(item, rest));
            }
            (ValueRef::Array(all), Some((step, rest))) => {
                step.parse().ok().and_then(|at: usize| all.get(at)).inspect(|item| self.follow(item, rest));
            }
            _ => {}
        }
    }
}

/// Notes the stored names that need not be written back.
pub(super) fn note(paths: &[String], stored: &ValueRef, marked: &ValueRef, notes: &Notes) {
    for path in paths {
        let trail = Trail::of(stored, path);
        if !trail.has_more_items_than(&Trail::of(marked, path)) {
            trail.names.iter().for_each(|name| notes.dropped.add(name));
        }
    }
}

/// The value without these fields. `None` if it has none of them.
pub(super) fn strip(stored: &ValueRef, paths: &[String]) -> Option<Vec<u8>> {
    let (mut value, mut stripped) = (stored.clone(), Vec::new());
    let removed: usize = paths.iter().map(|path| remove(&mut value, path)).sum();
    (removed > 0 && rmpv::encode::write_value_ref(&mut stripped, &value).is_ok()).then_some(stripped)
}

fn remove(value: &mut ValueRef<'_>, path: &str) -> usize {
    match (value, path.split_once('.')) {
        (ValueRef::Map(entries), None) => {
            entries.extract_if(.., |(name, _)| text(name) == Some(path)).count()
        }
        (ValueRef::Map(entries), Some((step, rest))) => (entries.iter_mut())
            .filter(|(name, _)| step == "*" || text(name) == Some(step))
            .map(|(_, part)| remove(part, rest))
            .sum(),
        (ValueRef::Array(items), Some(("*", rest))) => items.iter_mut().map(|item| remove(item, rest)).sum(),
        (ValueRef::Array(items), Some((step, rest))) => {
            step.parse().ok().and_then(|at: usize| items.get_mut(at)).map_or(0, |item| remove(item, rest))
        }
        _ => 0,
    }
}
