//! Which build this node runs, and what it does about a task that it cannot run while other builds are about.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tracing::info;
use unzoned_api::code;
use unzoned_api::host::{Call, Logic, Origin, Rejection};
use unzoned_control::{Build, ClusterMap, Control};
use unzoned_protocol::STAND_IN;

use crate::{NodeConfig, clock};

/// How long another build counts as present after its last frame.
const MEMORY: Duration = Duration::from_secs(10);

/// Tells this build from others in what it stores: by its program, and by its name if it is given one.
pub fn build_hash(name: Option<&str>) -> u32 {
    xxhash_rust::xxh3::xxh3_64_with_seed(name.unwrap_or_default().as_bytes(), crate::program::hash().into())
        as u32
}

/// Unless it is given a name, a build is known by a hash of the program.
pub fn this_build(config: &NodeConfig, logic: &dyn Logic) -> Build {
    let hash = || format!("{:08x}", crate::program::hash());
    let game = config.game.clone().unwrap_or_else(|| logic.game().into());
    let id = config.build.clone().unwrap_or_else(hash);
    let tracked = logic.hooks().tracks_accounts().then(|| unzoned_api::host::TRACKED_KIND.into());
    let indexed_kinds = logic.indexed_kinds().iter().cloned().chain(tracked).collect();
    Build { game, id, drops_fields: logic.drops_fields(), indexed_kinds, ..Build::default() }
}

/// Whether builds are mixed. The map tells before the first frame, and links tell when etcd is down.
#[derive(Default)]
pub struct Rollout {
    is_mixed_in_map: AtomicBool,
    is_mixed_until_us: AtomicU64,
    control: Option<Control>,
}

impl Rollout {
    /// Must be called within a runtime.
    pub fn follow(build: &Build, control: &Control) -> Arc<Rollout> {
        let rollout = Arc::new(Rollout { control: Some(control.clone()), ..Rollout::default() });
        let (mut maps, id) = (control.maps(), build.id.clone());
        rollout.read(&maps.borrow_and_update(), &id);
        let following = rollout.clone();
        tokio::spawn(async move {
            while maps.changed().await.is_ok() {
                let map = maps.borrow_and_update().clone();
                following.read(&map, &id);
            }
        });
        rollout
    }

    fn read(&self, map: &ClusterMap, id: &str) {
        // A node that holds nothing does not count, or one that has died would keep the builds mixed for ever.
        let seats = map.cells.values().flat_map(|wish| &wish.seats);
        let is_mixed = seats.filter_map(|&node| map.member(node)).any(|it| it.profile.build.id != id);
        if self.is_mixed_in_map.swap(is_mixed, Relaxed) != is_mixed {
            info!("{} run this node's build, {id}", if is_mixed { "not all nodes" } else { "all nodes now" });
        }
    }

    pub fn note_other_build(&self) {
        self.is_mixed_until_us.store((clock::time() + MEMORY).0, Relaxed);
    }

    /// While builds are mixed, a task that this one lacks may well exist, so the player is told to try again.
    pub fn soften(&self, call: &Call<'_>, rejection: Rejection) -> Rejection {
        let is_sent = matches!(call.origin, Origin::Player | Origin::Operator) && call.name != STAND_IN;
        if !is_sent || rejection.code != code::UNKNOWN_TASK || !self.is_mixed() {
            return rejection;
        }
        let message =
            format!("the game is being upgraded, so try again soon. For now, {}", rejection.message);
        Rejection::new(code::UNAVAILABLE, message)
    }

    /// See [`unzoned_api::host::Host::is_only_build`].
    pub fn is_only_build(&self) -> bool {
        self.control.as_ref().is_some_and(Control::may_drop_fields) && !self.is_mixed()
    }

    /// See [`unzoned_api::host::Host::all_heed_indexes_of`]. Once a map has said so it stays true, so an old one will do.
    pub fn all_heed_indexes_of(&self, kind: &str) -> bool {
        self.control.as_ref().is_some_and(|control| control.map().all_heed_indexes_of(kind))
    }

    fn is_mixed(&self) -> bool {
        self.is_mixed_in_map.load(Relaxed) || clock::time().0 < self.is_mixed_until_us.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn while_builds_are_mixed_a_task_that_was_given_up_is_not_told_to_try_again() {
        let rollout = Rollout { is_mixed_in_map: true.into(), ..Rollout::default() };
        let codes = ["newer", STAND_IN].map(|name| {
            let call = Call { name, args: &[], caller: "1", origin: Origin::Player, now_ms: 0, seed: &0 };
            rollout.soften(&call, Rejection::new(code::UNKNOWN_TASK, "")).code.to_string()
        });
        assert_eq!(codes, ["unavailable", code::UNKNOWN_TASK]);
    }
}
