//! The defence against old disks.

pub(super) mod forks;
pub(super) mod muster;
pub(super) mod recovery;
pub(super) mod survivors;
