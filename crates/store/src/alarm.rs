//! The first fault, which is also the last: once it is raised the store neither writes nor answers.

use std::sync::{Arc, OnceLock};

use crate::Fault;
use crate::engines::Synced;
use crate::error::{Result, Trouble, contain};
use crate::folder::{Folder, Mark};

pub(crate) struct Alarm {
    folder: Arc<Folder>,
    synced: Arc<Synced>,
    fault: OnceLock<Fault>,
    on_fault: Box<dyn Fn(Fault) + Send + Sync>,
}

impl Alarm {
    pub(crate) fn new(
        folder: Arc<Folder>,
        synced: Arc<Synced>,
        on_fault: impl Fn(Fault) + Send + Sync + 'static,
    ) -> Alarm {
        Alarm { folder, synced, fault: OnceLock::new(), on_fault: Box::new(on_fault) }
    }

    pub(crate) fn check(&self) -> Result<(), Fault> {
        self.fault.get().cloned().map_or(Ok(()), Err)
    }

    /// Does `work` unless there has been a fault, and raises one if it fails or panics.
    pub(crate) fn guard<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T, Fault> {
        self.check()?;
        contain(work).map_err(|trouble| self.raise(trouble))
    }

    /// For a folder that may no longer be this store's, so nothing is noted in it.
    pub(crate) fn stop(&self, cause: std::io::Error) -> Fault {
        self.raise_with(|| Fault::Changed { dir: self.folder.root().into(), cause: cause.to_string() })
    }

    fn raise(&self, trouble: Trouble) -> Fault {
        self.raise_with(|| self.record(trouble))
    }

    fn raise_with(&self, fault: impl FnOnce() -> Fault) -> Fault {
        let mut first = false;
        let fault = self.fault.get_or_init(|| {
            first = true;
            fault()
        });
        if first {
            tracing::error!("{fault}");
            (self.on_fault)(fault.clone());
        }
        fault.clone()
    }

    /// Tells the next start, before the callback has a chance to end the process.
    fn record(&self, trouble: Trouble) -> Fault {
        // After a failed sync, the next start may read from the kernel's cache what the disk does not have.
        if let Err(error) = self.synced.witness.retract() {
            tracing::warn!(%error, "could not withdraw the proof of the disk: reboot before the next start");
        }
        let dir = self.folder.root().to_owned();
        let (fault, mark) = match trouble {
            Trouble::Io(cause) => (Fault::Io { dir, cause }, None),
            Trouble::Unreadable(ref file) => {
                crate::sectors::note_unreadable(&self.folder, file);
                (Fault::Io { dir, cause: trouble.to_string() }, None)
            }
            Trouble::Damaged(cause) => (Fault::Damaged { dir, cause }, Some(Mark::Damaged)),
            Trouble::Unexplained(cause) => (Fault::Unexplained { dir, cause }, Some(Mark::Suspect)),
        };
        if let Some(Err(error)) = mark.map(|mark| self.folder.mark(mark)) {
            tracing::warn!(%error, "could not mark the data folder; the next run will meet the fault again");
        }
        fault
    }
}
