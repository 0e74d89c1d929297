//! Which mail is written at once, and does not wait to share a write with other packets for its node.

use crate::leader::objects::heat::{Tag, tag};
use crate::wire::mail::Parcel;

/// No more than one mail in so many is urgent, but for a burst of this many. Otherwise no write would be shared.
const ONE_IN: u32 = 8;
const BURST: u32 = 16;

#[derive(Debug, Default)]
pub(crate) struct Hurry {
    /// Many tasks wait while an object of this kind is on its way.
    pub kind: Option<Tag>,
    /// How many more mails must go before the urgent ones have been made up for.
    owed: u32,
}

impl Hurry {
    /// Call it once for each mail.
    pub fn is_urgent(&mut self, parcels: &[Parcel]) -> bool {
        let mut keys = parcels.iter().flat_map(|it| it.letter.keys());
        let is_urgent = self.owed < ONE_IN * BURST
            && self.kind.is_some_and(|kind| keys.any(|key| tag(key.kind()) == kind));
        self.owed = (self.owed + ONE_IN * u32::from(is_urgent)).saturating_sub(1);
        is_urgent
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::leader::testing::{B, Bench, x};

    #[test]
    fn mail_that_moves_an_anchor_is_urgent_unless_most_mail_does() {
        let mut bench = Bench::owner("value");
        bench.objects.lend(&mut bench.cx, &x(), B, false);
        bench.commit();
        let parcels = bench.sent().remove(0).1.parcels;
        let urgent = |kind, one_in| {
            let mut hurry = Hurry { kind: Some(tag(kind)), owed: 0 };
            (0..8000).filter(|it| hurry.is_urgent(if it % one_in == 0 { &parcels } else { &[] })).count()
        };
        assert_eq!([urgent("x", 10), urgent("y", 10)], [800, 0]);
        assert!((1000..1020).contains(&urgent("x", 1)));
    }
}
