//! Which folders a store accepts, and that it leaves the others as it found them.

mod support;

use std::fs;
use std::os::unix::fs::PermissionsExt;

use support::image::Image;
use support::{Node, append, options};
use tempfile::tempdir;
use unzoned_store::{Identity, OpenError, Options};
use unzoned_wire::CellId;

fn refusal(options: Options) -> OpenError {
    let dir = options.dir.clone();
    let before = Image::of(&dir);
    let error = Node::with(options).err().expect("the folder should be refused");
    assert!(Image::of(&dir) == before, "the folder was changed");
    error
}

#[test]
fn a_folder_in_use_is_refused_until_it_is_closed() {
    let dir = tempdir().unwrap();
    let node = Node::open(dir.path());
    let _outlives_the_store = node.replica(1).unwrap();
    assert!(matches!(refusal(options(dir.path())), OpenError::InUse(_)));
    drop(node);
    Node::open(dir.path());
}

#[test]
fn the_folder_of_another_cluster_or_node_is_refused() {
    let dir = tempdir().unwrap();
    drop(Node::open(dir.path()));
    let as_node = |cluster: &str, node: &str| {
        refusal(Options::new(dir.path(), Identity { cluster: cluster.into(), node: node.into() }))
    };
    assert!(matches!(as_node("lemuria", "n1"), OpenError::OtherCluster { .. }));
    assert!(matches!(as_node("atlantis", "n2"), OpenError::OtherNode { .. }));
}

#[test]
fn a_folder_with_other_files_is_refused() {
    let dir = tempdir().unwrap();
    fs::write(dir.path().join("thesis.txt"), "the only copy").unwrap();
    assert!(refusal(options(dir.path())).to_string().contains("thesis.txt"));
}

#[test]
fn a_missing_folder_or_a_new_file_system_is_accepted() {
    let dir = tempdir().unwrap();
    let missing = dir.path().join("a/b");
    assert_eq!(Identity::read(&missing).unwrap(), None);
    drop(Node::open(&missing));
    assert_eq!(Identity::read(&missing).unwrap(), Some(options(&missing).identity));

    fs::create_dir_all(dir.path().join("disk/lost+found")).unwrap();
    Node::open(&dir.path().join("disk"));
}

#[test]
fn one_damaged_identity_file_is_mended_and_two_are_refused() {
    let dir = tempdir().unwrap();
    Node::open(dir.path()).replica(1).unwrap().ask(append(1..=1, 1)).unwrap();
    let damage = |file| fs::write(dir.path().join(file), "noise").unwrap();
    for file in ["identity", "identity.copy"] {
        damage(file);
        assert_eq!(Node::open(dir.path()).store.cells(), [CellId(1)]);
    }
    damage("identity");
    damage("identity.copy");
    assert!(matches!(refusal(options(dir.path())), OpenError::Unidentified(_)));
}

#[test]
fn a_first_start_that_was_cut_short_begins_again() {
    let dir = tempdir().unwrap();
    drop(Node::open(dir.path()));
    fs::write(dir.path().join("creating"), "").unwrap();
    fs::remove_dir_all(dir.path().join("data/objects")).unwrap();
    Node::open(dir.path());
    assert!(!dir.path().join("damaged").exists());
}

#[test]
fn only_its_owner_can_enter_the_folder_whoever_made_it() {
    let parent = tempdir().unwrap();
    let (new, given) = (parent.path().join("new"), parent.path().join("given"));
    fs::create_dir(&given).unwrap();
    fs::set_permissions(&given, fs::Permissions::from_mode(0o777)).unwrap();
    for dir in [new, given] {
        drop(Node::open(&dir));
        assert_eq!(fs::metadata(dir).unwrap().permissions().mode() & 0o777, 0o700);
    }
}

#[test]
fn room_is_made_in_a_closed_store_by_deleting_only_what_its_manifest_does_not_name() {
    let dir = tempdir().unwrap();
    let node = Node::open(dir.path());
    let replica = node.replica(1).unwrap();
    replica.ask(append(1..=3, 1)).unwrap();
    replica.ask(support::checkpoint(3, &["a", "b"], &[7; 10_000])).unwrap();
    drop((replica, node));
    let (before, stray) = (Image::of(dir.path()), dir.path().join("data/objects/half-a-snapshot"));
    fs::write(&stray, [0; 100]).unwrap();
    unzoned_store::Store::make_room(dir.path());
    assert!(Image::of(dir.path()) == before);

    fs::write(&stray, [0; 100]).unwrap();
    fs::write(dir.path().join("data/objects/manifest"), "damaged").unwrap();
    let damaged = Image::of(dir.path());
    unzoned_store::Store::make_room(dir.path());
    assert!(Image::of(dir.path()) == damaged);
}
