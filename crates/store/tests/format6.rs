//! A folder of format 6 comes forward whole, or is refused or set aside unharmed. `failures.rs` cuts the power meanwhile.

mod support;

use std::fs;
use std::path::Path;
use std::sync::LazyLock;

use support::image::Image;
use support::{Node, World, format6};
use tempfile::tempdir;
use unzoned_store::{OpenError, check_upgrade};
use unzoned_wire::disk::{Append, DiskRequest, Entry};

const JOURNAL: &str = "data/objects/0.jnl";
const TABLE: &str = "data/objects/keyspaces/1/tables/3";

static OLD: LazyLock<Image> = LazyLock::new(|| Image::of(&format6::unpack(tempdir().unwrap().path())));
static WORLD: LazyLock<World> = LazyLock::new(|| Node::unproved(OLD.restore().path()).contents().unwrap());

/// Where each batch of the journal ends.
fn batch_ends() -> Vec<usize> {
    let windows = OLD.0[Path::new(JOURNAL)].windows(4).enumerate();
    windows.filter(|(_, it)| it == b"FJL\x03").map(|(at, _)| at + 4).collect()
}

#[track_caller]
fn assert_comes_forward(image: &Image) {
    let dir = image.restore();
    check_upgrade(dir.path(), unzoned_cell::check_readable).unwrap();
    assert!(Node::unproved(dir.path()).contents().unwrap() == *WORLD);
}

#[track_caller]
fn assert_set_aside_with_its_journal(image: &Image) {
    let dir = image.restore();
    check_upgrade(dir.path(), unzoned_cell::check_readable).unwrap();
    assert!(Node::unproved(dir.path()).store.cells().is_empty());
    let aside = fs::read(dir.path().join("damaged/objects/0.jnl")).unwrap();
    assert!(aside == image.0[Path::new(JOURNAL)], "the journal was changed");
}

#[test]
fn all_objects_come_forward_and_the_old_files_go() {
    let objects = || WORLD.values().flat_map(|cell| &cell.objects);
    let filled = objects().filter(|(key, it)| key.kind() == "blob" && it.bytes.ends_with(&[7; 300_000]));
    assert!(filled.count() >= 7 && objects().filter(|(key, _)| key.kind() == "wallet").count() == 11);
    assert!(WORLD.len() == 2 && WORLD.values().all(|cell| cell.checkpoint.is_some()));

    let dir = OLD.restore();
    drop(Node::unproved(dir.path()));
    assert!(!dir.path().join(JOURNAL).exists() && !dir.path().join("data/objects/keyspaces").exists());
    assert!(fs::read_to_string(dir.path().join("identity")).unwrap().starts_with("unzoned format 10"));
    assert!(Node::unproved(dir.path()).contents().unwrap() == *WORLD);
}

#[test]
fn a_log_that_this_build_cannot_read_is_refused_and_the_folder_stays_in_format_6() {
    // The log is the same in both formats, so this build can write the entry. It is a hail, of `--advances true`.
    let dir = OLD.restore();
    let entries = vec![Entry { index: 1, term: 1, data: vec![6, 18, 1, 5].into(), ..Entry::default() }];
    let request = DiskRequest::Append(Append { entries, ..Append::default() });
    Node::unproved(dir.path()).replica(9).unwrap().ask(request).unwrap();
    let mut image = OLD.clone();
    image.take_from(&Image::of(dir.path()), "data/log");

    let dir = image.restore();
    let error = check_upgrade(dir.path(), unzoned_cell::check_readable).unwrap_err();
    assert!(matches!(error, OpenError::Unreadable { .. }) && error.to_string().contains("cell 9"), "{error}");
    let after = Image::of(dir.path());
    for file in ["identity", "identity.copy", JOURNAL, TABLE].map(Path::new) {
        assert!(after.0[file] == image.0[file], "{} was changed", file.display());
    }
    assert!(!dir.path().join("damaged").exists() && !dir.path().join("data/objects/manifest").exists());
}

/// An item gives the length of its value twice, and a sector may end between the two. And a full disk can refuse a batch
/// half way, while a flush that was already due begins the next journal.
#[test]
fn a_torn_last_batch_is_no_damage() {
    let [.., start, end] = batch_ends()[..] else { panic!("the journal is too short") };
    let batch = &OLD.0[Path::new(JOURNAL)][start..end];
    for at in (0..40).chain((40..batch.len()).step_by(batch.len() / 12)) {
        let mut holed = batch.to_vec();
        holed[at..batch.len().min(at + 64)].fill(0);
        for (torn, next_journal) in [(&batch[..at], None), (&holed[..], Some(at % 2 * (1 << 20)))] {
            let mut image = OLD.clone();
            image.file(JOURNAL).extend(torn);
            image.0.extend(next_journal.map(|padding| ("data/objects/1.jnl".into(), vec![0; padding])));
            assert_comes_forward(&image);
        }
    }
}

#[test]
fn damage_before_the_last_batch_is_not_taken_for_a_tear_and_destroys_nothing() {
    let ends = batch_ends();
    // The receipt is a batch's last item, and nine bytes and the trailer follow it.
    let first_receipt = ends[0] - 14;
    let [.., start, end, _] = ends[..] else { panic!("the journal is too short") };
    for at in (start + 13..end).step_by((end - start) / 20).chain([0, start, first_receipt]) {
        let mut image = OLD.clone();
        image.file(JOURNAL)[at] ^= 0x40;
        assert_set_aside_with_its_journal(&image);
    }
}

#[test]
fn batches_that_are_lost_or_out_of_order_are_detected() {
    let [.., first, second, _] = batch_ends()[..] else { panic!("the journal is too short") };
    let (mut lost, mut renumbered) = (OLD.clone(), OLD.clone());
    lost.file(JOURNAL).drain(first..second);
    // A batch starts with a tag, a count and its number, and its checksum covers none of them.
    renumbered.file(JOURNAL)[first + 8] ^= 1;
    [lost, renumbered].iter().for_each(assert_set_aside_with_its_journal);
}

#[test]
fn damage_to_a_table_or_to_the_list_of_tables_is_never_copied() {
    let table = &OLD.0[Path::new(TABLE)];
    let sections = table.windows(4).rposition(|bytes| bytes == b"TOC!").unwrap() + 7;
    for (file, at) in [(TABLE, table.len() / 2), (TABLE, sections), ("data/objects/keyspaces/1/v5", 100)] {
        let mut image = OLD.clone();
        image.file(file)[at] ^= 0xff;
        let dir = image.restore();
        let found = Node::unproved(dir.path()).contents().unwrap();
        assert!(found == *WORLD || found.is_empty() && dir.path().join("damaged").exists(), "{file}");
    }
}

/// A power cut or a full disk can end a new table anywhere, and so within a player's object.
#[test]
fn an_unfinished_table_is_no_damage_whatever_it_ends_with() {
    let mut image = OLD.clone();
    let looks_like_a_damaged_end = [&b"TOC!\xff\xff\xff\xff"[..], &[0; 504]].concat();
    image.0.insert("data/objects/keyspaces/1/tables/7".into(), looks_like_a_damaged_end);
    assert_comes_forward(&image);
}
