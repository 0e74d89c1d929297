//! A player's bytes may look like a write of the log. They are never read as one.

mod support;

use std::path::Path;

use support::image::Image;
use support::{Node, World, append, format6};
use tempfile::tempdir;
use unzoned_wire::disk::{Append, DiskRequest, Entry};

/// One item, which empties the region that has the seal.
const ERASES_THE_SEAL: &[u8] = &[1, 0, 2, 1];
/// The engine would reserve memory for 2^42 items.
const CLAIMS_MANY_ITEMS: &[u8] = &[0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 1];

/// What the engine takes for a write, in the file of this number.
fn lookalike(file: u32, entries: &[u8], items: &[u8]) -> Vec<u8> {
    let items_at = 16 + entries.len() as u64;
    let header = [(items_at + items.len() as u64 + 4) << 8, items_at].map(u64::to_be_bytes);
    [header.as_flattened(), entries, items, &(crc32fast::hash(items) ^ file).to_le_bytes()].concat()
}

fn newest(image: &mut Image) -> (u32, &mut Vec<u8>) {
    let is_log = |path: &Path| path.extension().is_some_and(|ending| ending == "raftlog");
    let (path, bytes) = image.0.iter_mut().rfind(|(path, _)| is_log(path)).unwrap();
    (path.file_stem().unwrap().to_str().unwrap().parse().unwrap(), bytes)
}

fn contents(image: &Image) -> World {
    let dir = image.restore();
    unzoned_store::check_upgrade(dir.path(), unzoned_cell::check_readable).unwrap();
    Node::unproved(dir.path()).contents().unwrap()
}

/// Each of its appends fills a file.
fn closed_store(appends: u64) -> Image {
    let dir = tempdir().unwrap();
    let node = Node::unproved(dir.path());
    (1..=appends).for_each(|term| drop(node.replica(1).unwrap().ask(append(1..=20, term)).unwrap()));
    drop(node);
    Image::of(dir.path())
}

#[test]
fn entries_that_are_full_of_lookalikes_survive_a_stop_wherever_the_log_ends() {
    const FILE: u32 = 45;
    let dir = tempdir().unwrap();
    let node = Node::unproved(dir.path());
    let (replica, text) = (node.replica(1).unwrap(), lookalike(FILE, &[], ERASES_THE_SEAL).repeat(200));
    let has_reached = |file: u32| dir.path().join(format!("data/log/{file:016}.raftlog")).exists();
    let mut stops = 0;
    for index in (1..).take_while(|_| !has_reached(FILE + 1)) {
        let data = if has_reached(FILE - 1) { vec![b'x'; index as usize % 24] } else { text.clone() };
        let entries = vec![Entry { index, term: 1, data: data.into(), ..Entry::default() }];
        replica.ask(DiskRequest::Append(Append { entries, ..Append::default() })).unwrap();
        if has_reached(FILE) {
            // A purge may still be moving entries.
            let copy = || Some(Image::of(dir.path())).filter(|first| *first == Image::of(dir.path()));
            let mut image = std::iter::repeat_with(copy).flatten().next().unwrap();
            assert_eq!(contents(&image).get(&1).map(|it| it.entries.len() as u64), Some(index));
            assert!(
                !newest(&mut image).1.windows(24).any(|it| it == &text[..24]),
                "old entries lie past the end"
            );
            stops += 1;
        }
    }
    assert!(stops > 10);
}

/// Earlier releases wrote over old files, so anything may lie there.
#[test]
fn a_lookalike_just_past_the_end_of_the_log_is_cut_off() {
    let mut old = Image::of(&format6::unpack(tempdir().unwrap().path()));
    let file = newest(&mut old).1;
    file.truncate(file.iter().rposition(|&byte| byte != 0).unwrap() + 1);
    let mut begun = closed_store(3);
    newest(&mut begun).1.truncate(69);
    for items in [ERASES_THE_SEAL, CLAIMS_MANY_ITEMS] {
        for mut image in [closed_store(1), closed_store(3), begun.clone(), old.clone()] {
            let before = contents(&image);
            let (number, file) = newest(&mut image);
            file.extend(lookalike(number, &[], items).repeat(3));
            assert!(!before.is_empty() && contents(&image) == before);
        }
    }
}

/// A player can make a seal of another store, and in a file that was written over, can end a lookalike in an old one.
#[test]
fn a_lookalike_gains_nothing_by_ending_in_a_strangers_seal_or_an_old_one() {
    let mut ours = closed_store(3);
    let sealed = [newest(&mut ours).1.clone(), newest(&mut closed_store(4)).1.clone()];
    for source in sealed {
        let mut image = ours.clone();
        let (number, file) = newest(&mut image);
        file.extend(lookalike(number, &[], &[ERASES_THE_SEAL, &source[source.len() - 90..][..86]].concat()));
        assert!(contents(&image) == contents(&ours));
    }
}

/// A sector may end within a write's header. If the next is lost, the header says that the items begin among the entries.
#[test]
fn a_torn_header_does_not_turn_entries_into_items() {
    let mut image = closed_store(3);
    let (number, file) = newest(&mut image);
    let write = file.split_off(69);
    let before = contents(&image);
    let items = [ERASES_THE_SEAL, &write[write.len() - 200..][..196]].concat();
    newest(&mut image).1.extend(lookalike(number, &[0; 752], &items));
    assert!(!before.is_empty() && contents(&image) == before);
}
