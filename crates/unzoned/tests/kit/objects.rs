//! Who may send what, ids, and objects as the test sees them.

use serde_json::json;
use unzoned::prelude::*;
use unzoned::testing::World;

#[derive(Object, Serialize, Deserialize, Clone, Debug, PartialEq)]
struct Ship {
    hull: u32,
}

#[derive(Object, Serialize, Deserialize, Clone)]
struct Shipyard;

#[task]
fn hit(tx: &mut Tx, ship: Ref<Ship>, damage: u32) -> Result<u32> {
    let mut ship = tx.write(ship)?;
    ship.hull = ship.hull.checked_sub(damage).ok_or(reject!("too much"))?;
    Ok(ship.hull)
}

#[task]
fn launch(tx: &mut Tx) -> Result<Ref<Ship>> {
    tx.insert(Ship { hull: 10 })
}

fn ship() -> Ref<Ship> {
    Ref::named(1)
}

fn world() -> World {
    let world = World::new(Game::new().task(hit).operator(launch));
    world.plant(ship(), Ship { hull: 10 });
    world
}

#[test]
fn only_an_operator_may_send_an_operators_task() {
    let world = world();
    assert_eq!(world.player("ann").call(launch()).unwrap_err().code, "forbidden");
    let ships = [(); 2].map(|()| world.operator("ann").call(launch()).unwrap());
    assert_ne!(ships[0], ships[1]);
}

#[test]
fn malformed_tasks_get_the_real_rejections() {
    let ann = world().player("ann");
    let code = |name, args| ann.call_by_name::<u32>(name, &args).unwrap_err().code;
    assert_eq!(code("miss", json!({})), "unknown_task");
    assert_eq!(code("hit", json!({"ship": 1, "damage": -1})), "bad_arguments");
    assert_eq!(code("hit", json!({"ship": "shipyard/1", "damage": 1})), "wrong_type");
}

#[test]
fn an_id_belongs_to_one_account_and_a_rejection_does_not_use_it_up() {
    let world = world();
    let hit = |account, damage| world.player(account).call_with_id(5, hit(ship(), damage)).ok();
    assert_eq!(
        [hit("ann", 99), hit("ann", 1), hit("ann", 2), hit("bob", 2)],
        [None, Some(9), Some(9), Some(7)]
    );
}

#[test]
fn planting_replaces_any_object_and_all_lists_one_kind() {
    let world = world();
    let minted = world.operator("ann").call(launch()).unwrap();
    world.plant(Ref::named(1), Shipyard);
    world.plant_raw("ship/1", &json!("a wreck"));
    for ship in [&minted, &ship()] {
        world.plant(ship, Ship { hull: 3 });
        assert_eq!(world.read(ship), Ship { hull: 3 });
    }
    assert_eq!(world.all::<Ship>(), [ship(), minted]);
    assert_eq!(world.try_read(Ref::<Ship>::named(2)), None);
}

#[test]
fn a_restored_world_has_its_objects_and_ids_as_they_were() {
    let world = world();
    let (ann, before) = (world.player("ann"), world.snapshot());
    assert_eq!(ann.call_with_id("once", hit(ship(), 1)), Ok(9));
    world.restore(&before);
    assert_eq!(ann.call_with_id("once", hit(ship(), 2)), Ok(8));
}

#[test]
fn a_new_version_of_the_game_finds_the_old_ones_objects() {
    #[derive(Object, Serialize, Deserialize, Clone)]
    #[object(kind = "ship")]
    struct Galleon {
        hull: u32,
        #[serde(default)]
        masts: u32,
    }
    #[task]
    fn survey(tx: &mut Tx) -> Result<(u32, u32)> {
        tx.read(Ref::<Galleon>::named(1)).map(|galleon| (galleon.hull, galleon.masts))
    }
    let world = world();
    world.deploy(Game::new().task(survey).on_new_world(|_| Err(reject!("not again"))));
    assert_eq!(world.player("ann").call(survey()), Ok((10, 0)));
}

#[test]
fn an_upgrade_can_be_tried_and_so_can_going_back() {
    #[derive(Object, Serialize, Deserialize, Clone)]
    #[object(kind = "ship", version = 2, upgrade = plate)]
    struct Ironclad {
        armour: u32,
    }
    fn plate(old: Ship) -> Ironclad {
        Ironclad { armour: old.hull * 2 }
    }
    let (world, ironclad) = (world(), Ref::<Ironclad>::named(1));
    assert_eq!(world.read(&ironclad).armour, 20);
    assert_eq!(world.player("ann").call(hit(ship(), 1)), Ok(9));
    world.plant(&ironclad, Ironclad { armour: 5 });
    assert_eq!(world.player("ann").call(hit(ship(), 1)).unwrap_err().code, "outdated");
}

#[test]
fn collections_split_and_merge_alike_in_every_attempt() {
    #[task]
    fn score(tx: &mut Tx, name: u32, points: Option<u32>) -> Result<()> {
        let (scores, ranking) = (Map::<u32, u32>::named("scores"), SortedMap::named("ranking"));
        if let Some(old) = scores.update(tx, &name, |slot| std::mem::replace(slot, points))? {
            ranking.remove(tx, &(old, name))?;
        }
        points.map(|points| ranking.insert(tx, &(points, name), ())).transpose()?;
        Queue::named("log").push(tx, name)
    }
    let world = World::new(Game::new().task(score));
    let ann = world.player("ann");
    (0..300).for_each(|name| ann.call(score(name, Some(name * 7 % 300))).unwrap());
    (2..300).for_each(|name| ann.call(score(name, None)).unwrap());
    let ranking = world.run(|tx| SortedMap::<(u32, u32), ()>::named("ranking").range(..).rev().page(tx, 9));
    assert_eq!(ranking.unwrap().entries, [((7, 1), ()), ((0, 0), ())]);
    assert_eq!(world.run(|tx| Queue::<u32>::named("log").len(tx)), Ok(598));
}

#[test]
#[should_panic(expected = "nobody could ever log in: no sea")]
fn a_world_whose_first_handler_fails_cannot_be_made() {
    World::new(Game::new().on_new_world(|_| Err(reject!("no sea"))));
}
