//! Other cells' asks that the leader has had no time for yet, and the credits that keep them few.
//!
//! All else in a mail finishes work or frees something, and is read as it comes. But a visitor runs as its letter is taken,
//! and letters never overtake each other. So its mail waits whole, and so does all that follows from that cell.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::TURN;
use crate::leader::commit::MAX_UNCOMMITTED_BYTES;
use crate::leader::inbox::Inbox;
use crate::leader::peers::LEAST_CREDITS;
use crate::leader::scheduler::Dispatch;
use crate::wire::mail::{Mail, Parcel, Unnumbered};
use crate::{CellId, Config, Time};

/// Asks are read as they come until the replica has been at work for this long.
const READS_ASKS_FOR: Duration = Duration::from_millis(2);
/// Fewer credits are granted while asks wait for longer than this, and otherwise more, once in as long.
const AIM: Duration = TURN.saturating_mul(2);
/// Mail beyond this is lost.
const MAX_BYTES: usize = 128 << 20;

pub(crate) struct Unread {
    queue: VecDeque<Held>,
    bytes: usize,
    /// How many of each cell's mails wait whole.
    whole: BTreeMap<CellId, usize>,
    credits: u32,
    adjusted_at: Time,
}

struct Held {
    since: Time,
    bytes: usize,
    is_whole: bool,
    mail: Mail,
}

impl Unread {
    pub fn new(config: &Config) -> Unread {
        let (queue, bytes, whole, adjusted_at) = Default::default();
        Unread { queue, bytes, whole, credits: most_credits(config), adjusted_at }
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// How many asks each other cell may have on their way here.
    pub fn credits(&self) -> u32 {
        self.credits
    }

    /// How long the next has waited, with its time in the driver's queue.
    pub fn lag(&self, now: Time, inbox_delay: Duration) -> Duration {
        self.queue.front().map_or(Duration::ZERO, |held| inbox_delay + (now - held.since))
    }
}

fn most_credits(config: &Config) -> u32 {
    u32::try_from(config.gathering).unwrap_or(u32::MAX).max(LEAST_CREDITS)
}

impl Dispatch<'_> {
    pub fn receive(&mut self, mut mail: Mail) {
        let (from, has_asks) = (mail.from.cell, mail.count_asks() > 0);
        let follows_a_visitor = self.jobs.unread.whole.contains_key(&from);
        if !follows_a_visitor && (!has_asks || self.has_time_for_asks()) {
            self.read(mail);
            return if has_asks {
                self.peers.note_read(from, 0)
            };
        }
        let has_visitor = |it: &_| matches!(it, Unnumbered::Visit(_));
        let is_whole = follows_a_visitor || mail.unnumbered.iter().any(has_visitor);
        let mut rest = mail.sign_of_life();
        if !is_whole {
            rest.unnumbered = mail.unnumbered.extract_if(.., |it| it.is_ask()).collect();
            std::mem::swap(&mut mail, &mut rest);
        }
        self.hold(Mail { was_held: true, ..mail }, is_whole);
        self.read(rest);
    }

    fn has_time_for_asks(&mut self) -> bool {
        self.jobs.unread.is_empty()
            && !self.is_finishing()
            && self.cx.stopwatch.at_work_for() < READS_ASKS_FOR
    }

    /// Whether the last turn has left jobs that are under way.
    fn is_finishing(&self) -> bool {
        self.jobs.waiting.woken_since().is_some_and(|at| at < self.cx.now.time)
    }

    fn hold(&mut self, mail: Mail, is_whole: bool) {
        let (unread, from) = (&mut self.jobs.unread, mail.from.cell);
        let contents =
            mail.parcels.iter().map(Parcel::size).chain(mail.unnumbered.iter().map(Unnumbered::size));
        let bytes = size_of::<Mail>() + contents.sum::<usize>();
        if unread.bytes < MAX_BYTES {
            self.peers.note_unread(from, mail.count_asks());
            unread.bytes += bytes;
            if is_whole {
                *unread.whole.entry(from).or_default() += 1;
            }
            unread.queue.push_back(Held { since: self.cx.now.time, bytes, is_whole, mail });
        }
    }

    /// Reads for a slice of time, or only one mail if there are jobs to finish first. Then sets the credits by what is left.
    pub fn read_asks(&mut self) {
        let (slice, is_finishing) = (self.cx.stopwatch.started(), self.is_finishing());
        while let Some(Held { bytes, is_whole, mail, .. }) = self.jobs.unread.queue.pop_front() {
            let (unread, from, asks) = (&mut self.jobs.unread, mail.from.cell, mail.count_asks());
            unread.bytes -= bytes;
            if is_whole {
                unread.whole.entry(from).and_modify(|count| *count -= 1);
                unread.whole.retain(|_, count| *count > 0);
            }
            self.read(mail);
            self.peers.note_read(from, asks);
            if is_finishing || slice.is_long_up() {
                break;
            }
        }
        self.grant_credits();
    }

    fn grant_credits(&mut self) {
        let (now, Unread { credits, adjusted_at, .. }) = (self.cx.now.time, &self.jobs.unread);
        if now - *adjusted_at < AIM {
            return;
        }
        let is_late = self.jobs.unread.lag(now, self.cx.inbox_delay) > AIM;
        let credits = if is_late || self.jobs.is_out_of_room(self.cx, &self.objects.draft) {
            // Credits that nobody uses would take long to shrink.
            let in_use = if is_late { self.peers.most_unread() } else { u64::MAX };
            (in_use.min((*credits).into()) * 3 / 4) as u32
        } else {
            credits.saturating_add(credits.div_ceil(4))
        };
        self.jobs.unread.credits = credits.clamp(LEAST_CREDITS, most_credits(&self.cx.config));
        self.jobs.unread.adjusted_at = now;
    }

    fn read(&mut self, mail: Mail) {
        // A leader that cannot commit must not run ahead without end. Letters are resent.
        if self.objects.draft.uncommitted_bytes() <= 4 * MAX_UNCOMMITTED_BYTES {
            (self.cx.mail_toll)(mail.parcels.len(), mail.unnumbered.len());
            let Dispatch { cx, objects, peers, placement, broker, jobs } = self;
            Inbox(Dispatch { cx, objects, peers, placement, broker, jobs }).handle_mail(mail);
        }
    }
}
