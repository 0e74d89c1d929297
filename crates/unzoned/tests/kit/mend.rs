//! `mend` reaches the very objects that it is given, however large they are.

use std::time::Duration;

use serde_json::json;
use unzoned::prelude::*;
use unzoned::testing::World;

const SECOND: Duration = Duration::from_secs(1);
const TOWN: Space<u8> = Space::new("town", 10);

fn mend(world: &World, keys: &[impl Serialize]) {
    world.operator("op").call_by_name::<()>("$mend", &json!({"keys": keys})).unwrap();
    world.advance(SECOND);
}

#[test]
fn an_eye_that_is_on_no_list_and_in_no_space_is_erased_once_it_has_been_mended() {
    let world = World::new(Game::new().space(TOWN));
    for account in ["annabel", "robert"] {
        world.run(|tx| TOWN.set_eye(tx, account, Eye::new((0, 0), 1))).unwrap();
    }
    world.deploy(Game::new().track_accounts());
    world.track_accounts(unzoned::Unsigned::Keep);
    mend(&world, &["@eye:town/annabel", "@eye:town/robert", "@eye:town/nobody"]);
    world.run(|tx| tx.erase_account("annabel")).unwrap();
    world.advance(SECOND);
    assert_eq!([world.traces_of("annabel"), world.traces_of("nobody")].concat(), [""; 0]);
    assert!(world.traces_of("robert").contains(&"@eye:town/robert".into()));
}

/// As format 7 stored it: with leaves that are half full, and erased accounts as their bounds.
fn plant_places(world: &World, key: &str, number: u32, leaves: u32) {
    let children = Vec::from_iter((0..leaves).map(|leaf| format!("~{number}.{leaf}")));
    let bounds = Vec::from_iter((1..leaves).map(|leaf| format!("@inbox/{leaf:02} erased")));
    world.plant_raw(key, &json!({"height": 1, "keys": bounds, "values": [], "children": children}));
    for (leaf, name) in children.iter().enumerate() {
        let keys = Vec::from_iter((0..32).map(|place| format!("@inbox/{leaf:02} kept {place:02}")));
        let node = json!({"height": 0, "keys": keys, "values": vec![[0xc0]; 32], "children": []});
        world.plant_raw(&format!("@node/{name}"), &node);
    }
}

#[test]
fn one_task_mends_32_accounts_that_have_each_sent_to_a_thousand_places() {
    let world = World::new(Game::new().track_accounts());
    let keys = Vec::from_iter((1..=32).map(|n| format!("@sent/veteran {n}")));
    keys.iter().zip(1..).for_each(|(key, number)| plant_places(&world, key, number, 33));
    mend(&world, &keys);
    assert_eq!(world.traces_of(" erased"), [""; 0]);
}

#[test]
fn an_account_whose_name_begins_with_two_tildes_is_not_taken_for_another() {
    let world = World::new(Game::new().track_accounts());
    let stranded = json!({"sessions": [], "id_expiry": null, "is_being_erased": true});
    world.plant_raw("@account/~~annabel", &stranded);
    mend(&world, &["@account/~~annabel"]);
    assert_eq!(world.traces_of("annabel"), [""; 0]);
}

#[test]
fn a_list_is_mended_though_its_key_has_one_more_tilde_than_its_account() {
    let world = World::new(Game::new().track_accounts());
    plant_places(&world, "@sent/~~ann", 1, 2);
    mend(&world, &["@sent/~~ann"]);
    assert_eq!(world.traces_of(" erased"), [""; 0]);
}
