//! Makes one layer of several, with no help from the cluster. If the oldest is a base, so is the new one.
//!
//! It *stands for* the latest of them: it has that cut's moment, and whatever follows the cut follows it too.

use anyhow::Result;

use crate::frames::{Part, Writer};
use crate::manifest::Layer;
use crate::name::Name;
use crate::prune::discard;
use crate::{Archive, Folder, Manifest};

/// A bucket's file has a limit, and so may what is lost with one.
const FULL_PART_BYTES: u64 = 1 << 30;

/// The latest of the `layers` is first. `pace` is told of the bytes that have been read. The manifest is not yet published.
pub(crate) async fn fold<F: Folder>(
    folder: &F,
    name: Name,
    layers: Vec<Layer>,
    pace: impl AsyncFn(u64),
) -> Result<Layer> {
    let manifest = merge(&Archive::of(folder, layers), folder, &name.prefix(), pace).await?;
    Ok(Layer { name: Some(name), manifest })
}

impl<F: Folder> Archive<F> {
    /// Writes its moment into an empty folder, where no follower deletes it.
    pub async fn copy_to<G: Folder>(&self, folder: G) -> Result<Archive<G>> {
        let manifest = merge(self, &folder, "", async |_| ()).await?;
        Ok(Archive::plain(folder, manifest))
    }
}

async fn merge(
    archive: &Archive<impl Folder>,
    folder: &impl Folder,
    prefix: &str,
    pace: impl AsyncFn(u64),
) -> Result<Manifest> {
    let (after, mut parts) = (archive.lies_on(), Vec::new());
    let write = async {
        let (mut contents, mut gone) = (archive.contents(), Vec::new());
        let mut writer = Writer::create(folder, prefix, 0).await?;
        while let Some((objects, are_gone)) = contents.read_any().await? {
            pace(std::mem::take(&mut contents.read_bytes)).await;
            if are_gone {
                // A base does not even keep the names.
                gone.extend(objects.into_iter().filter(|_| after.is_some()));
                continue;
            } else if writer.bytes() >= FULL_PART_BYTES {
                parts.push(writer.finish(folder).await?);
                writer = Writer::create(folder, prefix, parts.len() as u32).await?;
            }
            writer.push(objects).await?;
        }
        parts.push(writer.finish(folder).await?);
        if gone.is_empty() {
            return anyhow::Ok(None);
        }
        let mut writer = Writer::create(folder, prefix, parts.len() as u32).await?;
        writer.push(gone).await?;
        writer.finish(folder).await.map(Some)
    };
    match write.await {
        Ok(gone) => Ok(archive.manifest.folded(after, parts, gone)),
        Err(error) => {
            discard(folder, (0..=parts.len() as u32).map(|number| Part::new(number).file(prefix))).await;
            Err(error)
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use bytes::Bytes;
    use futures_util::FutureExt;
    use unzoned_api::Key;
    use xxhash_rust::xxh3::xxh3_128;

    use super::*;
    use crate::gone::Digest;
    use crate::name::{Kind, Number};
    use crate::{InMemory, Origin, Time, Timeline};

    type World = BTreeMap<Key, Bytes>;

    fn now<T>(work: impl Future<Output = Result<T>>) -> T {
        work.now_or_never().expect("memory never waits").unwrap()
    }

    fn name_of(ms: u64, kind: Kind) -> Name {
        Name { number: Number { writer: 0, tick: ms }, kind, attempt: 0, label_ms: ms }
    }

    fn ship(number: u64) -> Key {
        Key::new("ship", &number.to_string())
    }

    /// A base of several frames at the time 10, and a cut every 10 ms. Returns them and each one's world, the oldest first.
    fn chain(folder: &InMemory) -> (Vec<Layer>, Vec<World>) {
        let (mut layers, mut worlds, mut world) = (Vec::<Layer>::new(), Vec::new(), World::new());
        for turn in 1..=6 {
            let noise = |n: u64| {
                (0..64)
                    .flat_map(move |it| xxh3_128(&[n, turn, it].map(u64::to_le_bytes).concat()).to_le_bytes())
            };
            let changed = (0..1500).filter(|n| n % turn == 0).map(|n| (ship(n), Bytes::from_iter(noise(n))));
            let gone = (0..1500).filter(|n| turn > 1 && n % (turn + 1) == 0).map(|n| (ship(n), Bytes::new()));
            let (changed, gone) = (Vec::from_iter(changed), Vec::from_iter(gone));
            gone.iter().for_each(|(key, _)| _ = world.remove(key));
            world.extend(changed.clone());
            let gone = Vec::from_iter(gone.into_iter().map(|(key, it)| (Digest::of(&key).entry(), it)));
            let name = name_of(10 * turn, if turn > 1 { Kind::Cut } else { Kind::Base });
            let prefix = name.prefix();
            let write = |number, objects| {
                let mut writer = now(Writer::create(folder, &prefix, number));
                now(writer.push(objects));
                now(writer.finish(folder))
            };
            let origin = Origin { began_ms: 10 * turn, ..Origin::default() };
            let mut manifest = Manifest::new(origin, 1, vec![write(0, changed)], None);
            (manifest.after, manifest.gone) =
                layers.last().map(|it| (it.manifest.link(), write(1, gone))).unzip();
            now(manifest.publish(folder, &prefix));
            layers.push(Layer { name: Some(name), manifest });
            worlds.push(world.clone());
        }
        (layers, worlds)
    }

    fn fold_up(folder: &InMemory, oldest_first: &[Layer]) -> Layer {
        let kind = if oldest_first[0].manifest.is_a_cut() { Kind::Fold } else { Kind::Base };
        let name = name_of(oldest_first.last().unwrap().manifest.origin.began_ms, kind);
        let layer = now(fold(folder, name, oldest_first.iter().rev().cloned().collect(), async |_| ()));
        now(layer.manifest.publish(folder, &layer.prefix()));
        layer
    }

    /// By a later command than that of the chain.
    fn store_base(folder: &InMemory, ms: u64) {
        let name = Name { number: Number { writer: 1, tick: ms }, ..name_of(ms, Kind::Base) };
        let origin = Origin { began_ms: ms, ..Origin::default() };
        let mut manifest = Manifest::new(origin, 1, Vec::new(), None);
        manifest.follows = now(Timeline::read(folder)).names.last().map(|it| it.number);
        now(manifest.publish(folder, &name.prefix()));
    }

    fn refusal_at(folder: &InMemory, ms: u64) -> String {
        Archive::at(folder, Some(Time(ms))).now_or_never().unwrap().err().unwrap().to_string()
    }

    /// By reading all of it, and by its indexes.
    fn assert_has(folder: &InMemory, worlds: &[World], moments: std::ops::Range<usize>) {
        for at in moments.clone() {
            let (archive, mut found) =
                (now(Archive::at(folder, Some(Time(10 * at as u64 + 10)))), World::new());
            now(archive.for_each(|key, bytes| {
                assert!(found.insert(key, bytes).is_none());
                Ok(())
            }));
            assert!(found == worlds[at], "at {at}");
        }
        for key in [0, 1, 3, 4, 15, 35, 1499, 1500].map(ship) {
            let (mut history, mut expected) =
                (Vec::new(), Vec::from_iter(worlds[moments.clone()].iter().map(|it| it.get(&key).cloned())));
            let timeline = now(Timeline::read(folder));
            now(timeline.history(&key, (None, None), |_, value| {
                history.push(value.cloned());
                Ok(())
            }));
            expected.dedup();
            assert!(history == expected, "of {key}");
        }
    }

    #[test]
    fn every_moment_is_the_same_once_cuts_have_been_folded_and_the_layers_before_a_new_base_deleted() {
        let folder = InMemory::default();
        let (layers, worlds) = chain(&folder);
        assert_has(&folder, &worlds, 0..6);
        let fold = fold_up(&folder, &layers[1..4]);
        assert_has(&folder, &worlds, 0..6);
        let base = fold_up(&folder, &[layers[0].clone(), fold, layers[4].clone()]);
        assert_has(&folder, &worlds, 0..6);
        assert_eq!((base.manifest.objects(), base.manifest.gone), (worlds[4].len() as u64, None));
        folder.0.borrow_mut().retain(|name, _| name.starts_with("50-base") || name.starts_with("60-"));
        assert_has(&folder, &worlds, 4..6);
    }

    #[test]
    fn every_moment_is_the_same_whichever_file_of_a_fold_is_damaged() {
        let folder = InMemory::default();
        let (layers, worlds) = chain(&folder);
        let fold = fold_up(&folder, &layers[1..4]);
        fold_up(&folder, &[layers[0].clone(), fold, layers[4].clone()]);
        for file in ["50-base-0.objects", "40-fold-1.objects", "50-base-backup.json"] {
            folder.0.borrow_mut().get_mut(file).unwrap()[30] ^= 1;
            assert_has(&folder, &worlds, 0..6);
        }
    }

    #[test]
    fn a_time_after_every_label_means_the_last_cut_though_earlier_ones_have_later_labels() {
        let folder = InMemory::default();
        chain(&folder);
        store_base(&folder, 5);
        let taken = |at| now(Archive::at(&folder, Some(Time(at)))).manifest.taken().0;
        assert_eq!([999, 60, 40, 5].map(taken), [5, 60, 40, 5]);
        assert!(refusal_at(&folder, 45).contains("two cuts fit"));
        store_base(&folder, 70);
        assert_eq!(taken(55), 5);
    }

    #[test]
    fn a_cut_by_a_slow_clock_does_not_stand_for_the_time_by_which_that_is_set_forward() {
        let folder = InMemory::default();
        for (tick, label_ms) in [(1, 5000), (2, 6000), (3, 7), (4, 9000)] {
            let name = Name { number: Number { writer: 1, tick }, ..name_of(label_ms, Kind::Base) };
            let origin = Origin { began_ms: label_ms, ..Origin::default() };
            now(Manifest::new(origin, 1, Vec::new(), None).publish(&folder, &name.prefix()));
        }
        assert!(refusal_at(&folder, 5500).contains("two cuts fit"));
    }

    #[test]
    fn a_gap_that_ends_in_a_base_from_the_world_is_refused() {
        let folder = InMemory::default();
        chain(&folder);
        store_base(&folder, 70);
        assert_eq!(now(Archive::at(&folder, Some(Time(65)))).manifest.taken(), Time(60));
        folder.0.borrow_mut().retain(|name, _| !name.starts_with("50-") && !name.starts_with("60-"));
        assert!(refusal_at(&folder, 60).contains("gap"));
        assert_eq!(now(Archive::at(&folder, Some(Time(40)))).manifest.taken(), Time(40));
    }

    #[test]
    fn the_cut_that_stays_before_a_gap_stands_for_its_own_time_only() {
        let folder = InMemory::default();
        let (layers, worlds) = chain(&folder);
        fold_up(&folder, &layers[..5]);
        folder.0.borrow_mut().retain(|name, _| !name.starts_with("30-") && !name.starts_with("40-"));
        assert_has(&folder, &worlds, 4..6);
        assert_eq!(now(Archive::at(&folder, Some(Time(20)))).manifest.taken(), Time(20));
        assert!(refusal_at(&folder, 30).contains("gap"));
        let (timeline, key) = (now(Timeline::read(&folder)), ship(0));
        let history = timeline.history(&key, (Some(Time(10)), None), |_, _| Ok(())).now_or_never().unwrap();
        assert!(history.unwrap_err().to_string().contains("gap"));
    }

    #[test]
    fn a_copy_of_a_moment_needs_nothing_of_its_folder() {
        let folder = InMemory::default();
        let (_, mut worlds) = chain(&folder);
        let copy = now(now(Archive::at(&folder, None)).copy_to(InMemory::default()));
        folder.0.take();
        now(copy.for_each(|key, bytes| {
            assert!(worlds[5].remove(&key) == Some(bytes));
            Ok(())
        }));
        assert!(worlds[5].is_empty());
    }

    #[test]
    fn a_damaged_cut_is_not_folded_and_leaves_nothing_behind() {
        let folder = InMemory::default();
        let (layers, _) = chain(&folder);
        folder.0.borrow_mut().get_mut("20-cut-0.objects").unwrap()[100] ^= 1;
        let outcome =
            fold(&folder, name_of(60, Kind::Base), layers.into_iter().rev().collect(), async |_| ())
                .now_or_never()
                .unwrap();
        assert!(outcome.is_err() && !folder.0.borrow().keys().any(|name| name.starts_with("60-base")));
    }

    #[test]
    fn a_key_is_found_by_its_own_frame_and_never_wrongly_whatever_is_damaged() {
        let folder = InMemory::default();
        let (_, worlds) = chain(&folder);
        let size = folder.0.borrow()["10-base-0.objects"].len();
        let flip = |at: usize| folder.0.borrow_mut().get_mut("10-base-0.objects").unwrap()[at] ^= 1;
        let is_found = |at| {
            flip(at);
            let found = now(Archive::at(&folder, Some(Time(10)))).get(&ship(1)).now_or_never().unwrap();
            flip(at);
            found.is_ok_and(|it| it.as_ref().eq(&worlds[0].get(&ship(1))) || panic!("a wrong answer"))
        };
        // Its own frame, another, the hashes, and their length.
        assert_eq!([100, size / 2, size - 3000, size - 8].map(is_found), [false, true, false, false]);
    }
}
