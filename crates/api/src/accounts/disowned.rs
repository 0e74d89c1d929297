//! The timers and calls that have lost their caller to an erasure which is still under way, and those that they set.
//!
//! A later build may yet have the erasure cancel them. They no longer name the account, so a [`Tag`] leads back from each.

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::settings::ERASED;
use super::terms::Terms;
use super::timers::{TIMERS_PER_STEP, entry_of, key_of};
use crate::collections::SortedMap;
use crate::{Key, Object, Ref, Result, Tx};

#[derive(Clone, Serialize, Deserialize)]
struct Tag {
    account: SmolStr,
    /// How many tasks the erasure cancelled when it spared the timer. Those only ever grow in number.
    cancelled: usize,
}

#[diagnostic::do_not_recommend]
impl Object for Tag {
    const KIND: &'static str = "@timer_tag";
}

fn tag_of(timer: &Key) -> Ref<Tag> {
    Ref::named(timer.as_str())
}

/// By [`Tag::cancelled`] and their [entries](entry_of).
fn disowned_by(account: &str) -> SortedMap<(usize, String), ()> {
    SortedMap::of_kind("@disowned", account)
}

impl Tx<'_> {
    pub(super) fn list_disowned(&self, account: &str, terms: &Terms, timer: &Key) -> Result<()> {
        self.tag(timer, Tag { account: account.into(), cancelled: terms.cancelled.len() })
    }

    /// Lists `timer` where `parent` is listed, and says whether that is anywhere.
    pub(super) fn list_disowned_like(&self, parent: &Key, timer: &Key) -> Result<bool> {
        let Some(tag) = self.try_read(self.tag_beside(parent)?)? else { return Ok(false) };
        self.tag(timer, Tag::clone(&tag)).map(|()| true)
    }

    /// Whether the timer that has started this task is.
    pub(super) fn is_listed_as_disowned(&self) -> Result<bool> {
        let running = self.task_id().filter(|_| self.caller() == ERASED);
        running.map_or(Ok(false), |timer| self.exists(self.tag_beside(&timer)?))
    }

    /// It counts as one object with its timer. Otherwise a game's task that fits its limit would not after an erasure.
    fn tag_beside(&self, timer: &Key) -> Result<Ref<Tag>> {
        let tag = tag_of(timer);
        self.touch_uncounted(tag.key()).map(|()| tag)
    }

    fn tag(&self, timer: &Key, tag: Tag) -> Result<()> {
        disowned_by(&tag.account).insert(self, &(tag.cancelled, entry_of(timer)), ())?;
        self.put(self.tag_beside(timer)?.key(), tag)
    }

    pub(super) fn unlist_disowned(&self, timer: &Key) -> Result<()> {
        let Some(tag) = self.try_read(self.tag_beside(timer)?)? else { return Ok(()) };
        disowned_by(&tag.account).discard(self, &(tag.cancelled, entry_of(timer)))?;
        self.delete(tag_of(timer))
    }

    /// Some of the timers that were spared while fewer than so many tasks were `cancelled`.
    pub(super) fn some_disowned(&self, account: &str, cancelled: usize) -> Result<Vec<Key>> {
        let page = disowned_by(account).range(..(cancelled, String::new())).page(self, TIMERS_PER_STEP)?;
        Ok(page.entries.iter().map(|((_, entry), ())| key_of(entry)).collect())
    }

    pub(super) fn prefetch_tags(&self, timers: &[Key]) -> Result<()> {
        self.prefetch(Vec::from_iter(timers.iter().map(tag_of)).iter().map(Ref::for_write))
    }

    /// Unlists some, and says whether those were the last.
    pub(super) fn forget_disowned(&self, account: &str) -> Result<bool> {
        let timers = self.some_disowned(account, usize::MAX)?;
        self.prefetch_tags(&timers)?;
        timers.iter().try_for_each(|timer| self.unlist_disowned(timer))?;
        disowned_by(account).is_empty(self)
    }
}
