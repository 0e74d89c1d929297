//! A store that has a cell's only copy tells a damaged last write from a torn one, without the machine's note.

mod support;

use std::path::Path;

use support::image::Image;
use support::{Node, append};
use tempfile::tempdir;
use unzoned_wire::CellId;

const LOG: &str = "data/log/0000000000000001.raftlog";
const RECEIPT: &str = "data/receipt";

/// The folder after each of three writes. The store has the only copy while `is_only_copy` says so for the write.
fn images(is_only_copy: [bool; 3]) -> [Image; 3] {
    let dir = tempdir().unwrap();
    let node = Node::unproved(dir.path());
    let replica = node.replica(1).unwrap();
    [0, 1, 2].map(|write| {
        node.store.set_only_copy(is_only_copy[write as usize]);
        replica.ask(append(3 * write + 1..=3 * write + 3, 1)).unwrap();
        Image::of(dir.path())
    })
}

/// Whether a start knows of a loss, and how many entries it has.
fn start(dir: &Path) -> (bool, usize) {
    let node = Node::unproved(dir);
    (node.store.has_lost_writes(CellId(1)), node.replica(1).unwrap().recovered.entries.len())
}

fn with_log_of(image: &Image, earlier: &Image) -> Image {
    let mut image = image.clone();
    image.take_from(earlier, LOG);
    image
}

#[test]
fn an_answered_write_is_known_to_be_lost_wherever_it_is_damaged() {
    let [_, mut before, mut after] = images([true; 3]);
    let end = |log: &Vec<u8>| log.iter().rposition(|&byte| byte != 0).unwrap() + 1;
    for at in (end(before.file(LOG)) + 4..end(after.file(LOG))).step_by(7) {
        let (mut cut, mut flipped) = (after.clone(), after.clone());
        cut.file(LOG).truncate(at);
        flipped.file(LOG)[at] ^= 1;
        for image in [cut, flipped] {
            assert_eq!(start(image.restore().path()), (true, 6), "at byte {at}");
        }
    }
}

#[test]
fn the_loss_outlasts_restarts_until_it_is_accepted_and_is_then_not_found_again() {
    let [first, _, last] = images([true; 3]);
    let dir = with_log_of(&last, &first).restore();
    assert_eq!([start(dir.path()), start(dir.path())], [(true, 3); 2]);
    let code = Node::unproved(dir.path()).store.loss_code().unwrap();
    assert!(unzoned_store::accept_loss(dir.path(), &code).unwrap());
    assert_eq!(start(dir.path()), (false, 3));
}

#[test]
fn a_power_cut_during_the_write_or_during_its_receipt_is_no_loss() {
    let [_, before, mut after] = images([true; 3]);
    let mut torn_write = with_log_of(&before, &after);
    let end = torn_write.file(LOG).iter().rposition(|&byte| byte != 0).unwrap();
    torn_write.file(LOG).truncate(end - 8);
    assert_eq!(start(torn_write.restore().path()), (false, 6));

    assert_eq!(start(with_log_of(&before, &after).restore().path()), (false, 9));
    after.file(RECEIPT).fill(0xff);
    assert_eq!(start(after.restore().path()), (false, 9));
}

#[test]
fn a_torn_receipt_leaves_the_one_before_it() {
    let [first, _, last] = images([true; 3]);
    for slot in [0..4096, 4096..8192] {
        let mut image = with_log_of(&last, &first);
        image.file(RECEIPT)[slot].fill(0xff);
        assert_eq!(start(image.restore().path()), (true, 3));
    }
}

#[test]
fn a_store_whose_cells_have_other_replicas_writes_no_receipt() {
    assert!(!images([false; 3])[2].0.contains_key(Path::new(RECEIPT)));
    let [mut alone, _, mut grown] = images([true, false, false]);
    assert_eq!(alone.file(RECEIPT), grown.file(RECEIPT));
}
