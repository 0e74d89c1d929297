//! A replica's disk, in memory.

use std::collections::HashMap;

use unzoned_api::Key;
use unzoned_cell::disk::{DiskReply, DiskRequest, Stored};

pub struct Disk {
    /// `None` for a follower's, which nobody would ever read.
    objects: Option<HashMap<Key, Stored>>,
}

impl Disk {
    pub fn new(keeps_objects: bool) -> Disk {
        Disk { objects: keeps_objects.then(HashMap::new) }
    }

    pub fn serve(&mut self, request: DiskRequest) -> Option<DiskReply> {
        match request {
            DiskRequest::Append(_) => Some(DiskReply::Appended),
            DiskRequest::Load { ticket, key } => {
                let stored = self.objects.as_ref().and_then(|objects| objects.get(&key).cloned());
                Some(DiskReply::Loaded { ticket, stored, key })
            }
            DiskRequest::Checkpoint(job) => {
                if let Some(objects) = &mut self.objects {
                    for key in job.keys() {
                        let merged = job.changes(key).merge(objects.remove(key)).expect("the log is good");
                        objects.extend(merged.map(|stored| (key.clone(), stored)));
                    }
                }
                Some(DiskReply::Checkpointed(job.checkpoint()))
            }
            DiskRequest::Warm { .. } => Some(DiskReply::Warmed(Vec::new())),
            DiskRequest::Truncate { .. } | DiskRequest::Free(_) => None,
            other => {
                unreachable!("a replica that never fails, and whose slots stay, has asked for {other:?}")
            }
        }
    }
}
