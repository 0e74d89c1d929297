//! A start that refuses a cell's only copy leaves it as it was, and only an operator's record is consent to a loss.

mod support;

use std::fs;
use std::path::Path;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use support::image::Image;
use support::machine::{Machine, go_on};
use support::workload::Workload;
use support::{Node, World, append, options};
use tempfile::tempdir;
use unzoned_store::{Fault, OpenError, Options, Shortfall, Store, accept_loss, drop_proof};
use unzoned_wire::CellId;

const LOG: &str = "data/log/0000000000000001.raftlog";

fn open_only_copy(options: Options) -> Result<Node, OpenError> {
    Node::with(Options { is_only_copy: true, ..options }).inspect(|node| node.store.set_only_copy(true))
}

fn without_a_note(dir: &Path) -> Result<Node, OpenError> {
    open_only_copy(Options { proves: false, proof_dir: dir.join("none"), ..options(dir) })
}

/// Marks and the engine's lock are empty.
fn bytes_in(mut image: Image) -> Image {
    image.0.retain(|_, bytes| !bytes.is_empty());
    image
}

/// A folder at two times, and what it holds at the second.
fn history(seed: u64) -> (Image, Image, World) {
    let (dir, mut workload) = (tempdir().unwrap(), Workload::new(seed));
    let [older, newest] = [150, 40].map(|steps| {
        let node = without_a_note(dir.path()).unwrap();
        (0..steps).for_each(|_| workload.next_step().run(&node).unwrap());
        drop(node);
        // The log's last write then vouches for the last manifest.
        without_a_note(dir.path()).unwrap().replica(9).unwrap().ask(append(1..=3, steps)).unwrap();
        Image::of(dir.path())
    });
    let world = without_a_note(dir.path()).unwrap().contents().unwrap();
    (older, newest, world)
}

/// With one file or folder missing, old, cut short or damaged, or with old files laid over the present ones.
fn mishaps(older: &Image, newest: &Image, random: &mut StdRng) -> Vec<(String, Image)> {
    let mut all = Vec::new();
    let mut add = |how: &str, path: &Path, change: &mut dyn FnMut(&mut Image)| {
        let mut image = newest.clone();
        change(&mut image);
        all.extend((image != *newest).then(|| (format!("{} is {how}", path.display()), image)));
    };
    for (path, bytes) in bytes_in(newest.clone()).0 {
        let name = path.to_str().unwrap();
        let at = random.random_range(..=bytes.iter().rposition(|&it| it != 0).unwrap());
        add("missing", &path, &mut |it| drop(it.0.remove(&path)));
        add("short", &path, &mut |it| it.file(name).truncate(at));
        add("damaged", &path, &mut |it| it.file(name)[at] ^= 4);
        add("old", &path, &mut |it| it.0.extend(older.0.get(&path).map(|old| (path.clone(), old.clone()))));
    }
    for folder in ["data/log", "data/objects"].map(Path::new) {
        add("missing", folder, &mut |it| it.take_from(&Image::default(), folder));
        add("old", folder, &mut |it| it.take_from(older, folder));
        let old_files =
            Vec::from_iter(older.0.clone().into_iter().filter(|(path, _)| path.starts_with(folder)));
        add("overlaid", folder, &mut |it| it.0.extend(old_files.clone()));
    }
    all
}

#[test]
fn whichever_file_is_amiss_the_store_opens_whole_or_does_once_that_file_is_back() {
    let (mut refused, mut short) = (0, 0);
    for seed in 0..2 {
        let (older, newest, world) = history(seed);
        let mut random = StdRng::seed_from_u64(seed);
        for (what, image) in mishaps(&older, &newest, &mut random) {
            let dir = image.restore();
            if random.random() || what.ends_with("overlaid") {
                // As a node does on a full disk.
                Store::make_room(dir.path());
            }
            match without_a_note(dir.path()).map(|node| (node.contents(), node.store.loss_code())) {
                Ok((Ok(found), loss)) => {
                    assert!(
                        found == world && loss.is_none(),
                        "seed {seed}: {what}, and it has opened without all"
                    );
                    continue;
                }
                // An object's bytes are checked when it is read.
                Ok((Err(fault), _)) => assert!(matches!(fault, Fault::Damaged { .. }), "{what}: {fault}"),
                Err(error) => {
                    let is_untouched = bytes_in(Image::of(dir.path())) == bytes_in(image.clone());
                    assert!(is_untouched, "seed {seed}: {what}, and the refused start has changed files");
                    refused += 1;
                    short += usize::from(matches!(error, OpenError::ShortLog { .. }));
                }
            }
            let mut right = newest.clone();
            right.0.retain(|path, bytes| image.0.get(path) != Some(bytes));
            right.write_to(dir.path());
            let node =
                without_a_note(dir.path()).unwrap_or_else(|error| panic!("seed {seed}: {what}: {error}"));
            assert!(
                node.contents().unwrap() == world,
                "seed {seed}: {what}, and to put it back did not help"
            );
            assert_eq!(node.store.loss_code(), None, "seed {seed}: {what}");
        }
    }
    assert!(refused > 50 && short > 0, "{refused} starts were refused, and {short} for a short log");
}

#[test]
fn a_refused_start_leaves_a_folder_in_the_format_of_the_release_that_wrote_it() {
    let (_, mut image, _) = history(0);
    let body = "unzoned format 9\ncluster atlantis\nnode n1\n";
    let identity = format!("{body}checksum {:016x}\n", xxhash_rust::xxh3::xxh3_64(body.as_bytes()));
    image.0.extend(["identity", "identity.copy"].map(|name| (name.into(), identity.clone().into_bytes())));
    image.file("data/objects/manifest").pop();
    let dir = image.restore();
    assert!(matches!(without_a_note(dir.path()), Err(OpenError::OnlyCopyDamaged { .. })));
    assert!(Image::of(dir.path()) == image);
}

/// Its last write was answered, and has a bad bit. Returns what etcd would have.
fn damage_the_last_write(machine: &Machine) -> unzoned_wire::disk::Milestone {
    let node = open_only_copy(machine.options()).unwrap();
    (0..2).for_each(|_| go_on(&node, 1));
    let milestone = node.store.milestone().unwrap();
    drop(node);
    let mut image = machine.copy();
    let end = image.file(LOG).iter().rposition(|&byte| byte != 0).unwrap();
    image.file(LOG)[end - 100] ^= 1;
    machine.put_back(&image);
    milestone
}

fn shortfall(machine: &Machine) -> Shortfall {
    match open_only_copy(machine.options()) {
        Err(OpenError::ShortLog { shortfall, .. }) => shortfall,
        _ => panic!("the short log went unnoticed"),
    }
}

#[test]
fn a_short_log_needs_one_consent_whichever_witnesses_know_of_it_and_the_next_needs_another() {
    for reboots in [false, true] {
        let (machine, mut codes) = (Machine::new(), Vec::<String>::new());
        for _ in 0..2 {
            let milestone = damage_the_last_write(&machine);
            if reboots {
                drop_proof(machine.memory.path(), &machine.options().identity).unwrap();
            }
            let (found, dir) = (shortfall(&machine), machine.disk.path());
            assert!(!codes.iter().any(|earlier| accept_loss(dir, earlier).unwrap()));
            assert!(!found.is_accepted(dir).unwrap() && shortfall(&machine).code() == found.code());
            assert!(accept_loss(dir, found.code()).unwrap() && found.is_accepted(dir).unwrap());
            let node = open_only_copy(machine.options()).unwrap();
            node.store.hear_of(&milestone).unwrap();
            assert!(node.store.loss_code().is_none() && node.store.has_accepted_loss(CellId(1)));
            codes.push(found.code().into());
        }
    }
}

#[test]
fn consent_to_a_short_log_does_not_cover_what_the_node_has_logged_since_in_another_folder() {
    let machine = Machine::new();
    damage_the_last_write(&machine);
    let (code, mut mended) = (shortfall(&machine).code().to_owned(), machine.copy());
    let short = mended.clone();
    let end = mended.file(LOG).iter().rposition(|&byte| byte != 0).unwrap();
    mended.file(LOG)[end - 100] ^= 1;
    machine.put_back(&mended);
    go_on(&open_only_copy(machine.options()).unwrap(), 1);

    machine.put_back(&short);
    assert!(accept_loss(machine.disk.path(), &code).unwrap());
    assert!(open_only_copy(machine.options()).unwrap().store.has_lost_writes(CellId(1)));
}

/// The machine has an old folder. Returns the right one.
fn go_back(machine: &Machine) -> Image {
    let [old, right] = [(); 2].map(|()| {
        go_on(&machine.start(), 1);
        machine.copy()
    });
    machine.put_back(&old);
    right
}

#[test]
fn a_folder_that_is_swapped_under_a_waiting_store_stops_it_and_accepts_nothing() {
    let machine = Machine::new();
    let right = go_back(&machine);
    let node = machine.start();
    machine.put_back(&right);
    assert!(matches!(node.store.review_loss(None), Err(Fault::Changed { .. })));
    assert!(node.store.has_lost_writes(CellId(1)));
    drop(node);
    assert_eq!(machine.start().store.loss_code(), None);
}

#[test]
fn to_delete_the_mark_of_a_loss_does_not_accept_it() {
    let machine = Machine::new();
    go_back(&machine);
    let code = machine.start().store.loss_code().unwrap();
    fs::remove_file(machine.disk.path().join(format!("lost-writes-{code}-some"))).unwrap();
    drop_proof(machine.memory.path(), &machine.options().identity).unwrap();
    assert!(machine.start().store.has_lost_writes(CellId(1)));
}
