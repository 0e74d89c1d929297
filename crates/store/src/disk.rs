//! One replica's way to the disk, and the rule that its replies never reach its successor.

use std::convert::Infallible;
use std::sync::Arc;

use crossbeam_channel::{Receiver, Sender, bounded};
use parking_lot::RwLock;
use unzoned_wire::CellId;
use unzoned_wire::disk::{DiskReply, DiskRequest};

use crate::workers::Queues;

/// One replica's way to the disk. Once it is dropped no more replies come, but its writes are finished.
pub struct Disk {
    port: Arc<Port>,
}

impl Disk {
    /// Never waits for the disk. Does nothing once the cell has been recovered again or erased, or the
    /// store has been dropped.
    pub fn submit(&self, request: DiskRequest) {
        // Recursive, since a reply's callback may submit.
        if let Some(open) = &*self.port.open.read_recursive() {
            open.queues.push(Caller { port: self.port.clone(), _busy: open.busy.clone() }, request);
        }
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        self.port.close();
    }
}

struct Port {
    cell: CellId,
    open: RwLock<Option<Open>>,
}

struct Open {
    queues: Queues,
    reply: Box<dyn Fn(DiskReply) + Send + Sync>,
    /// Every request holds a clone, so the channel disconnects when the last is done.
    busy: Sender<Infallible>,
}

impl Port {
    /// Waits for any reply that is being delivered.
    fn close(&self) {
        let open = self.open.write().take();
        drop(open);
    }
}

/// Travels with a request.
pub(crate) struct Caller {
    port: Arc<Port>,
    _busy: Sender<Infallible>,
}

impl Caller {
    pub(crate) fn cell(&self) -> CellId {
        self.port.cell
    }

    pub(crate) fn reply(self, reply: DiskReply) {
        if let Some(open) = &*self.port.open.read_recursive() {
            (open.reply)(reply);
        }
    }
}

/// The store's hold on a [`Disk`].
pub(crate) struct Tenant {
    port: Arc<Port>,
    idle: Receiver<Infallible>,
}

impl Tenant {
    pub(crate) fn admit(
        cell: CellId,
        queues: Queues,
        reply: impl Fn(DiskReply) + Send + Sync + 'static,
    ) -> (Tenant, Disk) {
        let (busy, idle) = bounded(0);
        let port =
            Arc::new(Port { cell, open: RwLock::new(Some(Open { queues, reply: Box::new(reply), busy })) });
        (Tenant { port: port.clone(), idle }, Disk { port })
    }

    /// Stops requests and replies, and waits until those already submitted have been served.
    pub(crate) fn evict(self) {
        self.port.close();
        let Err(_disconnected) = self.idle.recv();
    }
}
