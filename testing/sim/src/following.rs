//! A backup that follows the world through a storm. Each of its cuts must be a moment of the history.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use unzoned_api::Key;
use unzoned_backup::{Archive, Following, InMemory, Manifest, Origin, Plan, Reach, follow};
use unzoned_check::cut::Cut;

use crate::backups::{ENDLESS, lists_among, objects_in};
use crate::env::{MS, SECOND};
use crate::{Setup, World};

/// Each takes a pass over the history.
const CUTS_JUDGED: usize = 8;

/// Panics on a failure. Returns how many layers were copied from the world, how many of those are bases, and how many were folded.
pub fn follow_a_storm(setup: Setup) -> (usize, usize, usize) {
    let (is_shared, every_ms) = (setup.seed.is_multiple_of(2), 100 + setup.seed % 7 * 100);
    let (mut world, folder) = (World::new(setup), InMemory::default());
    let files = folder.clone();
    let _follower = world.start_tool(async move |terminal| {
        let origin = || Origin {
            id: terminal.new_run(),
            began_ms: terminal.now().as_millis() as u64,
            ..Origin::default()
        };
        let plan = Plan {
            shared: is_shared.then(|| terminal.share(&files)),
            step_bytes: 4000,
            ..Plan::new(origin())
        };
        let following =
            Following { every: Duration::from_millis(every_ms), keep: 24 * ENDLESS, unfolded_bytes: 0 };
        follow(&terminal, &files, &plan, following, origin).await
    });
    world.storm();
    world.finish();

    // A change that any cut of the chain has missed is still missing from the last.
    let before = objects_at(&world.take_backup(), None);
    let now_ms = world.now() / MS + 1;
    let lacks_a_cut = || manifests(&folder).last().is_none_or(|it| it.origin.began_ms <= now_ms);
    world.run_while(SECOND, |_| lacks_a_cut().then(|| "no more cuts are stored".into()));
    let (all, cut) = (manifests(&folder), objects_at(&folder, None));
    let after = objects_at(&world.take_backup(), None);
    for key in before.keys().chain(cut.keys()).filter(|key| before.get(key) == after.get(key)) {
        assert_eq!(cut.get(key), after.get(key), "the last cut has another {key} than the world");
    }

    let (history, unfolded) = (world.history(), InMemory(std::rc::Rc::new((*folder.0).clone())));
    unfolded.0.borrow_mut().retain(|name, text| manifest_in(name, text).is_none_or(|it| !it.is_folded()));
    let folded = folder.0.borrow().len() - unfolded.0.borrow().len();
    for manifest in all.iter().step_by(all.len().div_ceil(CUTS_JUDGED)) {
        let objects = objects_at(&folder, Some(manifest));
        assert!(objects == objects_at(&unfolded, Some(manifest)), "a fold has other objects than its cuts");
        let lists = lists_among(objects, &history);
        // Two layers that begin in one millisecond are named after two.
        let began = manifest.origin.began_ms.saturating_sub(1) * MS;
        unzoned_check::cut::check(&history, &Cut { began, ..lists })
            .unwrap_or_else(|anomaly| panic!("{anomaly}"));
    }
    (all.len(), all.iter().filter(|it| !it.is_a_cut()).count(), folded)
}

fn manifest_in(name: &str, text: &[u8]) -> Option<Manifest> {
    name.ends_with("backup.json").then(|| serde_json::from_slice(text).expect("it is whole"))
}

/// Of the layers that were copied from the world.
fn manifests(folder: &InMemory) -> Vec<Manifest> {
    let files = folder.0.borrow();
    let mut all = Vec::from_iter(
        files.iter().filter_map(|(name, text)| manifest_in(name, text)).filter(|it| !it.is_folded()),
    );
    all.sort_by_key(|it| it.origin.began_ms);
    all
}

fn objects_at(folder: &InMemory, layer: Option<&Manifest>) -> BTreeMap<Key, Bytes> {
    let archive = Archive::at(folder.clone(), layer.map(Manifest::taken)).now_or_never();
    objects_in(&archive.expect("memory never waits").expect("a stored cut is whole"))
}
