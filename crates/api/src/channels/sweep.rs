//! The end of a channel that has no members.
//!
//! A name can be used again, and an old cursor must never take the new channel's messages for the old one's.
//! So a deleted channel leaves its last number in a [`Floor`], and a new one counts on from there. Many
//! names share each floor, which keeps their number fixed.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::log::Log;
use super::stored::Channel;
use crate::boundary::Timer;
use crate::periods::whole_ms;
use crate::{Handlers, Object, Ref, Result, Tx};

/// The runtime's own task, whose arguments are a channel's name. No game's task can have such a name.
pub(crate) const SWEEP: &str = "$sweep_channel";
const KEEP_EMPTY: Duration = Duration::from_secs(24 * 3600);
/// Stored floors depend on this, so it never changes.
const FLOORS: u64 = 256;

/// The highest number that any of its deleted channels had reached.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Floor {
    last: u64,
}

#[diagnostic::do_not_recommend]
impl Object for Floor {
    const KIND: &'static str = "@floor";
}

#[derive(Default)]
struct KeepEmpty(Duration);

impl Handlers {
    /// Sets how long a channel outlives its last member, so that former members can fetch what they missed.
    /// The default is a day, and `Duration::MAX` keeps channels for good.
    pub fn keep_empty_channels(mut self, period: Duration) -> Handlers {
        self.registry_mut::<KeepEmpty>().0 = period;
        self
    }
}

impl Tx<'_> {
    /// What a channel that does not exist starts as.
    pub(super) fn new_channel(&self, name: &str) -> Result<Channel> {
        let floor = self.try_read(floor_of(name))?.map_or(0, |floor| floor.last);
        Ok(Channel { log: Log::after(floor, self.handlers.start()), ..Channel::default() })
    }

    /// The last member is about to leave. However often that happens, one timer is enough.
    pub(super) fn note_emptied(&self, name: &str, channel: &mut Channel) -> Result<()> {
        channel.kept_until_ms = self.end_of_keeping(self.now_ms());
        if let (Some(due_ms), None) = (channel.kept_until_ms, channel.emptied_ms) {
            self.sweep_at(name, due_ms)?;
        }
        channel.emptied_ms = channel.kept_until_ms.and(Some(self.now_ms()));
        Ok(())
    }

    /// A second timer does no harm.
    pub(crate) fn mend_channel(&self, name: &str) -> Result<()> {
        let is_owed = self.try_read(Ref::<Channel>::named(name))?.is_some_and(|it| it.emptied_ms.is_some());
        if is_owed { self.sweep_at(name, self.now_ms()) } else { Ok(()) }
    }

    /// The handler of [`SWEEP`].
    pub(crate) fn sweep(&self, name: &str) -> Result<()> {
        let channel = Ref::<Channel>::named(name);
        let Some(mut stored) = self.try_write(&channel)? else { return Ok(()) };
        let emptied_ms = stored.emptied_ms.filter(|_| stored.members.is_empty());
        let due_ms = emptied_ms.and_then(|emptied_ms| self.end_of_keeping(emptied_ms));
        match due_ms.map(|due_ms| due_ms.max(stored.kept_until_ms.unwrap_or(0))) {
            None => (stored.emptied_ms, stored.kept_until_ms) = (None, None),
            Some(due_ms) if self.now_ms() < due_ms => self.sweep_at(name, due_ms)?,
            Some(_) => {
                drop(stored);
                self.delete_channel(&channel)?;
            }
        }
        Ok(())
    }

    /// It must have no members.
    pub(super) fn delete_channel(&self, channel: &Ref<Channel>) -> Result<()> {
        let (floor, last) = (floor_of(channel.name()), self.read(channel)?.log.last());
        if self.try_read(&floor)?.map_or(0, |floor| floor.last) < last {
            self.write_or_create(&floor)?.last = last;
        }
        self.delete(channel)
    }

    /// `None` if the game keeps channels for good.
    fn end_of_keeping(&self, emptied_ms: u64) -> Option<u64> {
        let period_ms = whole_ms(self.handlers.registry().map_or(KEEP_EMPTY, |KeepEmpty(period)| *period));
        Some(emptied_ms.saturating_add(period_ms)).filter(|&due_ms| due_ms < u64::MAX)
    }

    fn sweep_at(&self, name: &str, due_ms: u64) -> Result<()> {
        let timer = Timer::once(SWEEP, Bytes::copy_from_slice(name.as_bytes()), "", due_ms);
        self.store_timer(timer.to_value(), "", due_ms).map(drop)
    }
}

fn floor_of(channel: &str) -> Ref<Floor> {
    Ref::named(xxhash_rust::xxh3::xxh3_64(channel.as_bytes()) % FLOORS)
}
