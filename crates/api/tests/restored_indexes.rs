//! A restored world takes an index for whole only if the backup's world did.

use serde_json::json;
use unzoned_api::Handlers;
use unzoned_api::host::{Call, Logic, Origin, RESTORED, Start, Value};
use unzoned_api::prelude::*;
use unzoned_base::Starts;

use self::world::{World, assert_rejected, call};

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "handlers/world.rs"]
mod world;

#[derive(Object, Serialize, Deserialize, Clone)]
#[index(by_price = price)]
struct Lot {
    price: u8,
}

#[task]
fn has_lots(tx: &mut Tx) -> Result<bool> {
    Ok(Lot::by_price().first(tx)?.is_some())
}

#[test]
fn an_index_is_not_whole_in_a_salvage_or_in_a_backup_of_a_world_that_has_been_recovered_since_it_was_filled()
{
    let game = |start| {
        let game = Handlers::new().indexes::<Lot>().task(has_lots);
        game.enter_world(start);
        game
    };
    let ask_restored = |key, recoveries: &[u64]| {
        let (mut world, opening) = (World::default(), Call { origin: Origin::NewWorld, ..call("", &[]) });
        world.attempt(&game(Start { restore: 0, recovery: 5 }), opening).unwrap();
        let starts = Starts { restore: 0, recoveries: recoveries.iter().copied().collect() };
        world.objects.insert(key, Value::new(starts.encode()));
        let restored = game(Start { restore: 9, recovery: 0 });
        world.attempt(&restored, Call { name: RESTORED, ..opening }).unwrap();
        world.send(&restored, "has_lots", json!({}))
    };
    assert_eq!(ask_restored(Starts::key_before(9), &[5]), Ok(json!(false)));
    assert_rejected(ask_restored(Starts::key_before(9), &[5, 7]), "unindexed", "`sweep lot.by_price`");
    assert_rejected(ask_restored(Starts::key_of_salvage(9), &[]), "unindexed", "`sweep lot.by_price`");
}
