//! The handle of a timer or a collection can be guessed, so a player's arguments may hold none.

use std::collections::BTreeMap;

use serde_json::{Value as Json, json};
use unzoned_api::Handlers;
use unzoned_api::host::{Call, Origin, Rejection, Timer};
use unzoned_api::prelude::*;

use crate::world::{World, assert_rejected, call, pack};

#[derive(Codec, Clone)]
enum Fast {
    Nothing,
    Timers(Vec<Option<TimerHandle>>),
    Keys(BTreeMap<TimerHandle, u8>),
    Map(Map<u8, u8>),
    Sorted(SortedMap<u8, u8>),
    Queue(Queue<u8>),
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Slow {
    Ranked(RankedMap<u8, u8>),
    Flat {
        #[serde(flatten)]
        inner: Tagged,
    },
    Converted(Converted),
    Anything(Json),
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "is")]
enum Tagged {
    Fuse { timer: Box<TimerHandle> },
}

#[derive(Serialize, Deserialize)]
#[serde(from = "TimerHandle")]
struct Converted([TimerHandle; 1]);

impl From<TimerHandle> for Converted {
    fn from(timer: TimerHandle) -> Converted {
        Converted([timer])
    }
}

#[task]
fn fast(_tx: &mut Tx, _it: Fast) -> Result<()> {
    Ok(())
}

#[task]
fn slow(_tx: &mut Tx, _it: Slow) -> Result<()> {
    Ok(())
}

#[derive(Object, Codec, Clone)]
struct Keg(TimerHandle);

#[task]
fn light(tx: &mut Tx) -> Result<TimerHandle> {
    let fuse = tx.schedule(fast(Fast::Queue(Queue::named("mail"))))?;
    tx.create(Ref::singleton(), Keg(fuse.clone())).map(|()| fuse)
}

#[task]
fn snuff(tx: &mut Tx) -> Result<bool> {
    tx.cancel(&tx.read(Ref::<Keg>::singleton())?.0)
}

fn game() -> Handlers {
    Handlers::new().task(fast).task(slow).task(light).task(snuff)
}

fn send(origin: Origin, task: &str, it: &Json) -> Result<(), Rejection> {
    World::new().attempt(&game(), Call { origin, ..call(task, &pack(&json!({"_it": it}))) }).map(drop)
}

#[test]
fn a_handle_at_any_depth_is_refused_from_a_player_and_taken_from_an_operator() {
    for (task, it) in [
        ("fast", json!({"Timers": [null, "~5.1"]})),
        ("fast", json!({"Timers": vec!["~5.1"; 2000]})),
        ("fast", json!({"Keys": {"~5.1": 1}})),
        ("fast", json!({"Map": "@map/~5.1"})),
        ("fast", json!({"Sorted": "@sorted/scores"})),
        ("fast", json!({"Queue": "@queue/~5.1+~5.2"})),
        ("slow", json!("@sorted/~5.1")),
        ("slow", json!({"is": "Fuse", "timer": "~5.1"})),
        ("slow", json!("~5.1")),
    ] {
        assert_rejected(send(Origin::Player, task, &it), "forbidden", "handle");
        assert_eq!(send(Origin::Operator, task, &it), Ok(()), "{it}");
    }
}

#[test]
fn a_player_may_send_a_type_that_has_room_for_a_handle_but_holds_none() {
    for (task, it) in
        [("fast", json!("Nothing")), ("fast", json!({"Timers": [null]})), ("slow", json!("fuse"))]
    {
        assert_eq!(send(Origin::Player, task, &it), Ok(()), "{it}");
    }
}

#[test]
fn a_players_task_may_store_read_return_and_schedule_handles() {
    let mut world = World::new();
    let fuse = world.send(&game(), "light", json!({})).unwrap();
    let timer =
        Timer::from_value(&world.objects[&(*format!("$timer/{}", fuse.as_str().unwrap())).into()]).unwrap();
    world.attempt(&game(), Call { origin: Origin::Timer, ..call(&timer.name, &timer.args) }).unwrap();
    assert_eq!(world.at_revision(0).send(&game(), "snuff", json!({})), Ok(json!(true)));
}
