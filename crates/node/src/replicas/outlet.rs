//! Where a replica's packets and disk requests go.

use std::sync::Arc;

use unzoned_cell::packet::Packet;
use unzoned_cell::{CellId, Output, Time};
use unzoned_store::Disk;

use super::stage::Stage;
use crate::births::Label;
use crate::peers::Sender;
use crate::router::Router;
use crate::waits::Wait;
use crate::{clock, priority};

pub struct Outlet {
    /// The replica has no time for system calls, so another thread sends its packets. That delays each by a wake-up.
    pub is_busy: bool,
    router: Arc<Router>,
    disk: Disk,
    label: Label,
    sending: Stage<(Vec<Packet>, Time)>,
}

impl Outlet {
    pub fn new(cell: CellId, router: Arc<Router>, disk: Disk, label: Label) -> Outlet {
        let theirs = router.clone();
        let sending = Stage::merging(format!("send-{cell}"), move |(mut packets, since), more| {
            priority::wake_promptly();
            theirs.send_merging(&mut packets, Sender::Other, || Some(more()?.0));
            theirs.board.waits.record(Wait::Handoff, since);
        });
        Outlet { is_busy: false, router, disk, label, sending }
    }

    /// Leaves the rest of the output as it is.
    pub fn send(&mut self, output: &mut Output) {
        if !output.packets.is_empty() && (self.is_busy || !self.sending.is_idle()) {
            self.sending.push((std::mem::take(&mut output.packets), clock::time()));
        }
        for mut request in output.disk.drain(..) {
            self.label.attach(&self.router.links.births, &mut request);
            self.disk.submit(request);
        }
        self.router.send(&mut output.packets, Sender::Replica);
    }
}
