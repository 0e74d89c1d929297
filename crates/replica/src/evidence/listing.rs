//! Asking the other replicas who is among etcd's [holders](crate::Wish::holders), when our own map is too old to tell.
//!
//! Any map will do that is as late as the membership, whichever node has it. So an answer says only that there has been
//! such a map. That stays true, however late or often the answer arrives.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::membership::Membership;
use crate::{Era, NodeId, Wish};

/// That a map of at least this edition and era, which is not doubted, names the holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub holder: NodeId,
    edition: u64,
    era: Era,
}

impl Listing {
    /// What must be shown before a commit under this membership may rest on the holder's disk.
    pub fn of(holder: NodeId, membership: &Membership) -> Listing {
        Listing { holder, edition: membership.roll.edition, era: membership.origin.era }
    }

    pub fn is_shown_by(self, wish: &Wish) -> bool {
        !self.is_later_than(wish) && !wish.doubted && wish.holders.contains(&self.holder)
    }

    /// The end of a doubt takes the learners off the holders, and a new era all but its voters.
    pub fn is_later_than(self, wish: &Wish) -> bool {
        wish.roll.edition < self.edition || wish.era < self.era
    }
}

/// What other replicas' maps have shown. A restart forgets it.
#[derive(Debug, Default)]
pub struct Listings(BTreeMap<NodeId, Listing>);

impl Listings {
    pub fn note(&mut self, listing: Listing, wanted: Listing) {
        if listing == wanted {
            self.0.insert(listing.holder, listing);
        }
    }

    /// Only while our own `wish` is too old to tell.
    pub fn show(&self, listing: Listing, wish: &Wish) -> bool {
        listing.is_later_than(wish) && self.0.get(&listing.holder) == Some(&listing)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_map_that_is_late_enough_and_not_doubted_shows_a_holder() {
        let listing = Listing { holder: NodeId(1), edition: 7, era: Era(2) };
        let shows = |change: fn(&mut Wish)| {
            let mut wish = Wish::new(vec![NodeId(1)], unzoned_wire::Stage::Open);
            (wish.roll.edition, wish.era, wish.holders) = (7, Era(2), [NodeId(1)].into());
            change(&mut wish);
            listing.is_shown_by(&wish)
        };
        assert!(shows(|_| {}) && shows(|it| it.roll.edition = 8));
        assert!(!shows(|it| it.roll.edition = 6) && !shows(|it| it.era = Era(1)));
        assert!(!shows(|it| it.doubted = true) && !shows(|it| it.holders.clear()));
    }

    #[test]
    fn an_answer_holds_only_for_the_edition_that_was_asked_about_and_gives_way_to_our_own_map() {
        let [old, new] = [6, 7].map(|edition| Listing { holder: NodeId(1), edition, era: Era(0) });
        let (mut listings, mut wish) =
            (Listings::default(), Wish::new(Vec::new(), unzoned_wire::Stage::Open));
        listings.note(old, old);
        assert!(listings.show(old, &wish) && !listings.show(new, &wish));
        [new, old].into_iter().for_each(|answer| listings.note(answer, new));
        assert!(listings.show(new, &wish));
        wish.roll.edition = 7;
        assert!(!listings.show(new, &wish));
    }
}
