//! Limits how many tasks of one name are [bound](crate::leader::run::binding) in a cell.
//!
//! A bound task cannot be refused, so beyond the limits the others of its name are, before they run. That treats all outcomes
//! alike. Nothing here is logged: a new leader counts each bound task when it is next tried.

use smol_str::SmolStr;
use unzoned_api::Key;
use unzoned_api::host::{Access, SaltedMap, Start};

use crate::Time;
use crate::leader::Context;
use crate::leader::objects::Objects;
use crate::request::Seq;
use crate::state::books::Tenure;
use crate::state::session::Session;

/// Of [`Config::max_waiting`](crate::Config), one part in so many may have been bound for longer than a task's deadline.
const OVERDUE_PARTS: usize = 64;

#[derive(Default)]
pub(crate) struct Bindings {
    /// For each name, the sessions that were seen bound, to which task, and since when. A task may have finished since.
    by_name: SaltedMap<SmolStr, SaltedMap<Key, (Seq, Time)>>,
    closed: Vec<(SmolStr, Excess)>,
    /// A recovery changes this, and frees them all.
    start: Option<Start>,
}

/// Why no more tasks of a name are run.
#[derive(Clone, Copy)]
pub(crate) enum Excess {
    /// As many are bound as jobs may wait. That is an overload, so the others are told `busy`.
    UnderWay,
    /// They are getting nowhere. `busy` would hold up all their players too, so the others are `unavailable`.
    Overdue,
}

impl Bindings {
    pub fn note(&mut self, now: Time, (name, session, seq): (SmolStr, Key, Seq)) {
        let known = self.by_name.entry(name).or_default().entry(session).or_insert((seq, now));
        if known.0 != seq {
            *known = (seq, now);
        }
    }

    #[inline]
    pub fn excess_of(&self, name: &str) -> Option<Excess> {
        self.closed.iter().find(|(closed, _)| closed == name).map(|&(_, excess)| excess)
    }

    /// Counts again. A task may finish in any cell, so only its session shows whether it has.
    pub fn sweep(&mut self, cx: &Context, objects: &Objects) {
        let (most, most_overdue) = (cx.config.max_waiting, cx.config.max_waiting.div_ceil(OVERDUE_PARTS));
        self.closed.clear();
        if self.start.replace(objects.draft.start()).is_some_and(|before| before != objects.draft.start()) {
            self.by_name.clear();
        }
        for (name, sessions) in self.by_name.iter_mut().filter(|(_, it)| it.len() >= most_overdue) {
            sessions.retain(|key, &mut (seq, _)| match objects.get(key, Access::Read) {
                Some(session) => session.as_ref().and_then(Session::next_in) == Some(seq),
                None => matches!(objects.tenure(key), Tenure::Lent { .. }),
            });
            let overdue =
                sessions.values().filter(|&&(_, since)| cx.now.time - since >= cx.config.task_deadline);
            if overdue.count() >= most_overdue {
                self.closed.push((name.clone(), Excess::Overdue));
            } else if sessions.len() >= most {
                self.closed.push((name.clone(), Excess::UnderWay));
            }
        }
    }
}
