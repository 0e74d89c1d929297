//! Fields that a build has been told to forget, such as one that a newer build added before it was rolled back.
//!
//! They are taken out of a value as it is read, so they are gone once it is next written.
//!
//! A value does not tell whether it was written before a rollback, or just now, in the next rollout. So while another build
//! may be running, fields are dropped only from the values of lower revisions.

use std::cell::RefCell;
use std::sync::Arc;

use rmpv::ValueRef;

use super::plain::{parse_in_place, text};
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

/// A value of this kind without its dropped fields. `None` if it has none, or must keep them for now.
pub(super) fn strip(kind: &str, body: &[u8], is_older: bool) -> Option<Vec<u8>> {
    let (fields, _) =
        DROPPED.with_borrow(Clone::clone).filter(|&(_, is_only_build)| is_only_build || is_older)?;
    let mut paths = fields.iter().filter_map(|path| path.strip_prefix(kind)?.strip_prefix('.')).peekable();
    paths.peek()?;
    let (mut value, mut stripped) = (parse_in_place(body).ok()?, Vec::with_capacity(body.len()));
    let removed: usize = paths.map(|path| remove(&mut value, path)).sum();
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
