//! Learns which kinds of object players have one of each, named after them.
//!
//! A name alone does not tell. Where accounts and zones are both numbered, zone 17 is not player 17's.

use smol_str::SmolStr;
use unzoned_api::Key;

use crate::request::SESSION_KIND;
use crate::wire::errand::Need;

/// A kind is a belonging if this share of the tasks that use it use the one with their player's name.
const NAMESAKES: f32 = 0.125;
/// The share is of about this many tasks.
const REMEMBERED: f32 = 32.0;
/// So many tasks are all learned from, and then one in so many.
const ALL_TEACH: u64 = 1024;
const THEN_EVERY: u64 = 7;
pub(super) const MAX_KINDS: usize = 32;

#[derive(Debug, Default)]
pub(super) struct Belongings {
    kinds: Vec<Kind>,
    tasks: u64,
}

#[derive(Debug)]
struct Kind {
    name: SmolStr,
    tasks: f32,
    share: f32,
}

impl Belongings {
    pub fn kinds(&self) -> impl Iterator<Item = &str> {
        self.kinds.iter().filter(|it| it.share >= NAMESAKES).map(|it| it.name.as_str())
    }

    /// Whether it is of a kind that players own.
    pub fn includes(&self, key: &Key) -> bool {
        self.kinds().any(|kind| key.is_of_kind(kind))
    }

    /// Learns from a task's needs, of which those with its caller's name are marked as its own. Unmarks those that have it by chance.
    pub fn sift(&mut self, needs: &mut [Need]) {
        self.tasks += 1;
        let is_players = needs.first().is_some_and(|need| need.key.is_of_kind(SESSION_KIND));
        if is_players && (self.tasks < ALL_TEACH || self.tasks.is_multiple_of(THEN_EVERY)) {
            self.learn(needs);
        }
        for need in needs.iter_mut().filter(|need| need.own && !need.key.is_internal()) {
            need.own = self.kinds.iter().all(|it| it.share >= NAMESAKES || !need.key.is_of_kind(&it.name));
        }
    }

    fn learn(&mut self, needs: &[Need]) {
        for (nth, need) in needs.iter().enumerate().filter(|(_, need)| !need.key.is_internal()) {
            let name = need.key.kind();
            if !needs[..nth].iter().any(|earlier| earlier.key.is_of_kind(name)) {
                self.count(name, needs[nth..].iter().any(|it| it.own && it.key.is_of_kind(name)));
            }
        }
    }

    fn count(&mut self, name: &str, is_namesake: bool) {
        if let Some(kind) = self.kinds.iter_mut().find(|it| it.name == name) {
            kind.tasks = REMEMBERED.min(kind.tasks + 1.0);
            kind.share += (f32::from(is_namesake) - kind.share) / kind.tasks;
        } else if self.kinds.len() < MAX_KINDS {
            self.kinds.push(Kind { name: name.into(), tasks: 1.0, share: is_namesake.into() });
        }
    }
}

#[cfg(test)]
mod tests {
    use unzoned_api::host::Access;

    use super::*;

    #[test]
    fn a_zone_is_not_the_own_object_of_the_player_who_has_its_number() {
        let mut belongings = Belongings::default();
        let mut owns = |player: u32| {
            let (name, session) = (player.to_string(), Key::new(SESSION_KIND, "~0.1"));
            let keys = [session, "ship/99".into(), Key::new("ship", &name), "zone/17".into()];
            let mut needs =
                keys.map(|key| Need { own: key.name() == name, ..Need::sure(&key, Access::Write) });
            belongings.sift(&mut needs);
            needs.map(|need| need.own)
        };
        (0..20).for_each(|player| assert_eq!(owns(player), [false, false, true, false]));
        assert!(belongings.kinds().eq(["ship"]));
    }
}
