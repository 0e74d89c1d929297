//! One share of a world at rest: what the audit sums up, and each object's rev, sketched.

use serde::{Deserialize, Serialize};
use tidefall::Size;

use super::sketch::Sketch;
use crate::audit::{Audit, Sums};
use crate::check::settlements::Settled;
use crate::object::Object;
use crate::play::Share;
use crate::world::Found;

#[derive(Clone, Serialize, Deserialize)]
pub struct Survey {
    pub size: Size,
    pub share: Share,
    pub sums: Sums,
    /// A stride from 0 to each object's rev.
    pub revs: Sketch,
    pub settled: Settled,
}

/// A survey in the making.
pub struct Surveyor {
    audit: Audit<'static>,
    survey: Survey,
}

impl Survey {
    /// That of a world in which nobody has played, as far as the check is concerned.
    pub fn blank(size: Size, share: Share) -> Survey {
        Survey { size, share, sums: Sums::default(), revs: Sketch::default(), settled: Settled::new() }
    }

    pub fn absorb(&mut self, other: &Survey) {
        self.sums.absorb(other.sums.clone());
        self.revs.add(&other.revs);
        self.settled.extend(other.settled.clone());
    }
}

impl Surveyor {
    pub fn new(size: Size, share: Share) -> Surveyor {
        Surveyor { audit: Audit::of_share(size, share), survey: Survey::blank(size, share) }
    }

    /// It must be given each object that [`crate::audit::must_read`] names.
    pub fn take(&mut self, object: Object, found: Option<Found>) {
        if !self.audit.covers(object) {
            return found.iter().for_each(|found| self.audit.search(object, found));
        }
        self.audit.take(object, found.as_ref());
        if let Some(Found { entry, settlement, .. }) = found {
            self.survey.revs.stride(object, 0..entry.rev);
            self.survey.settled.extend(settlement.map(|reply| (object.number, reply)));
        }
    }

    pub fn finish(self) -> Survey {
        Survey { sums: self.audit.into_sums(), ..self.survey }
    }
}
