//! The control plane of a cluster of one: the same planner, with the node's folder in place of etcd.

use std::convert::Infallible;

use unzoned_wire::Time;

use crate::control::Link;
use crate::memory::Memory;
use crate::{ClusterId, ClusterMap, ControlError, Health, Planner, Policy, Settings, Terms};

pub(crate) async fn run(
    settings: &Settings,
    memory: Option<Memory>,
    link: &mut Link,
) -> Result<Infallible, ControlError> {
    let mut planner = Planner::new(Policy { nodes: 1, replicas: 1, ..settings.policy.clone() });
    let mut map = memory
        .map_or_else(|| ClusterMap::new(ClusterId(rand::random())), |memory| ClusterMap::clone(&memory.map));
    let id = map.register(settings.profile.clone());
    map.ensure_secret(None);
    let mut saved_version = None;
    loop {
        let health = Health::from([(id, link.reports.borrow_and_update().clone())]);
        // Time only tells the planner who has stayed away, and the one node is always here.
        while let Some(next) = planner.plan(Time(0), &map, &health) {
            map = next;
        }
        // One file holds both the terms and the word that they are saved.
        let build = &settings.profile.build;
        map.settle(
            id,
            &Terms { indexed_kinds: build.indexed_kinds.clone(), ..Terms::new(build.formats.newest) },
        );
        if saved_version.replace(map.version) != Some(map.version) {
            let memory = Memory::new(settings, id, map.clone().into());
            memory.save(&settings.dir).await?;
            link.publish(&memory);
        }
        if link.reports.changed().await.is_err() {
            return std::future::pending().await;
        }
    }
}
