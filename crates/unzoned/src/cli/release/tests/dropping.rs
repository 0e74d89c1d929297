//! A flag that drops a field takes nothing else.

use std::collections::BTreeSet;
use std::process::Command;

use serde_json::json;

use super::*;
use crate::cli::release::dropped;

#[derive(Object, Serialize, Deserialize, Clone)]
#[object(kind = "miser")]
struct MiserV1 {
    gold: u32,
}

#[derive(Object, Serialize, Deserialize, Clone)]
#[object(version = 2, upgrade = upgrade)]
struct Miser {
    gems: u32,
    stack: Stack,
}

fn upgrade(old: MiserV1) -> Miser {
    Miser { gems: old.gold, stack: STACK }
}

#[test]
fn a_build_that_has_the_field_refuses_the_flag_though_an_earlier_version_lacks_it() {
    let check = |path| dropped::check(StoredType::objects(), [].into_iter(), path);
    assert!(check("miser.gems").unwrap_err().to_string().contains("has that field"));
    check("miser.gold").unwrap();
    check("miser.stack.traded").unwrap();
}

#[test]
fn a_build_keeps_a_field_that_it_has_though_it_leaves_it_out_when_it_is_empty() {
    types! {
        struct Purse { keys: u8, #[serde(default, skip_serializing_if = "Option::is_none")] gems: Option<u32> }
        struct Player { gold: u8, purse: Purse }
        #[serde(deny_unknown_fields)] struct Strict { gold: u8, purse: Purse }
    }
    let game = || Game::new().drop_field("it.purse.gems");
    for (game, is_strict) in [(game(), false), (game().drop_field("it.pets"), true)] {
        let world = World::new(game);
        world.plant_raw("it/1", &json!({"gold": 1, "purse": {"keys": 0, "gems": 500}, "pets": 2}));
        match is_strict {
            true => world.run(|tx| tx.write(Ref::<Strict>::named(1)).map(|mut it| it.gold += 1)).unwrap(),
            false => world.run(|tx| tx.write(Ref::<Player>::named(1)).map(|mut it| it.gold += 1)).unwrap(),
        }
        assert_eq!(world.read(Ref::<Player>::named(1)).purse.gems, Some(500));
    }
}

#[test]
fn a_new_field_in_the_items_of_a_set_is_one_way_and_no_flag_makes_two_items_one() {
    types! {
        #[derive(PartialEq, Eq, PartialOrd, Ord)] struct Sword { power: u8 }
        #[derive(PartialEq, Eq, PartialOrd, Ord)] struct Sold { power: u8, traded: u8 }
        struct Old { bag: BTreeSet<Sword> }
        struct New { bag: BTreeSet<Sold> }
    }
    let new = New { bag: [1, 2].map(|traded| Sold { power: 5, traded }).into() };
    let world = World::new(Game::new());
    world.plant(Ref::named(1), new.clone());
    world.deploy(Game::new().revision(1).drop_field("it.bag.*.traded"));
    let emptied = world.run(|tx| tx.write(Ref::<Old>::named(1)).map(|mut it| it.bag.clear()));
    assert_eq!(emptied.unwrap_err().code, "outdated");
    check(Old { bag: [].into() }, new, &[(OneWay, "it.bag.*.traded")]);
}

/// It runs in a process of its own, since only the first error reads the environment.
#[test]
fn a_node_that_is_to_drop_a_field_starts_though_backtraces_are_on() {
    const CHILD: &str = "IS_TEST_OF_BACKTRACES";
    if std::env::var_os(CHILD).is_none() {
        let mut child = Command::new(std::env::current_exe().unwrap());
        child.arg("starts_though_backtraces_are_on").env(CHILD, "1").env("RUST_BACKTRACE", "1");
        let said =
            String::from_utf8(child.env_remove("RUST_LIB_BACKTRACE").output().unwrap().stdout).unwrap();
        return assert!(said.contains(" 1 passed"), "{said}");
    }
    let flags =
        ["--name", "no good", "--data", "unused", "--drop-fields", "miser.stack.traded"].map(String::from);
    let config = crate::cli::parse_node_flags(&flags).unwrap();
    let refusal = crate::cli::run_node(config, Game::new().into()).unwrap_err().to_string();
    assert!(refusal.contains("--name"), "{refusal}");
}
