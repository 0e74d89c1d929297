//! A replica that has started, and the brief turns that other threads take for it while its own sleeps.
//!
//! A commit waits twice for a follower, which only passes something on: an entry to the disk, and then the disk's word to the
//! leader. To wake its thread would take longer than the work, and far longer on a host that steals time. So the thread that
//! brings such an input takes the turn itself, if the replica is free. Inputs still pass through the inbox, in their order.
//!
//! That thread reads the links or writes the log. So a brief turn takes no lock that is held while a disk is waited for.

use std::sync::Arc;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tracing::Span;
use unzoned_cell::{Now, Output, Replica, Time};

use super::Shared;
use super::inbox::{Inbox, Input};
use super::outlet::Outlet;
use crate::clock;

pub struct Hosted {
    pub replica: Replica,
    pub outlet: Outlet,
    /// Taken from the inbox, and not yet handled.
    pub batch: Vec<Input>,
    pub output: Output,
    /// Without it, others take no turns.
    pub leave: Option<Leave>,
    /// What a brief turn has found, and left to the replica's own thread.
    pub refuted_lineage: Option<u64>,
}

#[derive(Clone, Copy)]
pub struct Leave {
    /// When the replica's own thread wakes.
    pub until: Time,
    /// The one that the replica was last told. Of its surroundings, only that bears on what it may acknowledge.
    pub lineage: u64,
}

/// The hold that a replica's own thread has on it. The replica is dropped with this, and so never on another thread.
pub struct Hold(Arc<Mutex<Option<Hosted>>>);

impl Hold {
    pub fn new(replica: Replica, outlet: Outlet, shared: Arc<Shared>, inbox: &Inbox) -> Hold {
        let (batch, output, leave, refuted_lineage) = Default::default();
        let hosted = Hosted { replica, outlet, batch, output, leave, refuted_lineage };
        let hosted = Arc::new(Mutex::new(Some(hosted)));
        let (lent, span) = (hosted.clone(), Span::current());
        let take_turn = move |inbox: &Inbox| {
            let (mut lent, _span) = (lent.try_lock(), span.enter());
            let hosted = lent.as_deref_mut().and_then(Option::as_mut);
            hosted.is_some_and(|hosted| hosted.take_brief_turn(&shared, inbox))
        };
        assert!(inbox.brief_turn.set(Box::new(take_turn)).is_ok(), "each replica has a new inbox");
        Hold(hosted)
    }

    pub fn lock(&self) -> MappedMutexGuard<'_, Hosted> {
        MutexGuard::map(self.0.lock(), |hosted| hosted.as_mut().expect("it goes only with its hold"))
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let hosted = self.0.lock().take();
        drop(hosted);
    }
}

impl Hosted {
    /// False if the inputs are still in the inbox.
    fn take_brief_turn(&mut self, shared: &Shared, inbox: &Inbox) -> bool {
        let now = clock::now();
        let Some(leave) = self.leave.filter(|it| now.time < it.until && self.replica.only_follows()) else {
            return false;
        };
        if !inbox.take_routine(&mut self.batch, &shared.router.board.waits) {
            return false;
        }
        let due_at = if shared.store.lineage() == leave.lineage { self.pass_on(now) } else { now.time };
        if due_at < leave.until {
            self.leave = None;
            inbox.push_certain(Input::Leftovers);
        }
        true
    }

    /// Returns when the replica's own thread is due.
    fn pass_on(&mut self, now: Now) -> Time {
        let Hosted { replica, outlet, batch, output, refuted_lineage, .. } = self;
        for input in batch.drain(..) {
            match input {
                Input::Message(from, message) => replica.handle_message(now, from, message),
                Input::Disk(reply) => replica.handle_disk(now, reply).expect("only a poll finds damage"),
                _ => unreachable!("no other input is routine"),
            }
        }
        *refuted_lineage = replica.take_refuted_lineage();
        if refuted_lineage.is_some() || !replica.only_follows() {
            return now.time;
        }
        let due_at = replica.poll_briefly(now, output);
        outlet.send(output);
        due_at
    }
}
