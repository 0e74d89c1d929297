//! What a replica knows and tells of logs and disks, and what follows from that. Nothing here changes a replica.

pub(super) mod founding;
pub(super) mod listing;
pub(super) mod marks;
pub(super) mod report;
pub(super) mod sample;
pub(super) mod standing;
pub(super) mod vigil;
pub(super) mod witness;
