//! The steps of an outside call run in the call's own cell.
//!
//! A node claims a call, and reports on it, through sessions that may be in any cell. If such a cell borrowed the call, or
//! came to hold its timer, the call would wait whenever that cell is down. So the step travels, and only its session is at stake.

use unzoned_api::Key;
use unzoned_api::outside::calls::KIND;

use super::job::Job;
use super::travel::travel;
use crate::leader::scheduler::Dispatch;

/// A guess, the call's home, and its owner, which may have changed meanwhile.
const MAX_TRAVELS: u8 = 4;

impl Job {
    /// The call whose step it is. A step asks for that right after its session or timer.
    pub fn call(&self) -> Option<&Key> {
        self.needs.get(1).filter(|need| need.sure && need.key.kind() == KIND).map(|need| &need.key)
    }
}

impl Dispatch<'_> {
    /// The call is another cell's. Whoever has sent a step that cannot go there sends it again.
    pub(super) fn send_to_call(&mut self, call: Key, job: Box<Job>) {
        let (now, travels) = (self.cx.now.time, job.turn.travels);
        let host = self.placement.reach(now, self.objects, self.peers).whom_to_ask(&call, travels == 0);
        match host.filter(|&to| travels < MAX_TRAVELS && self.peers.may_lend_to(now, &self.objects.draft, to))
        {
            Some(to) => travel(&mut self.tending(), *job, to, (call, 1.0)),
            None => self.refuse(&job.errand),
        }
    }
}
