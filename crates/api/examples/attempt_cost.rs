//! Times attempts over a host that costs almost nothing, to show the API's share of a task's budget.
//!
//!     cargo run --release -p unzoned-api --example attempt_cost

use std::hint::black_box;
use std::time::Instant;

use unzoned_api::host::{Access, Call, Host, Logic, Missing, Origin, Value};
use unzoned_api::prelude::*;
use unzoned_api::{Handlers, Key, Slot};

#[derive(Object, Serialize, Deserialize, Clone)]
struct Ship {
    hull: u64,
    lore: Bytes,
}

/// A ship whose bytes are an array of numbers.
#[derive(Object, Serialize, Deserialize, Clone)]
struct Barge {
    hull: u64,
    lore: Vec<u8>,
}

#[derive(Object, Serialize, Deserialize, Clone)]
struct Journal {
    quests: Vec<Quest>,
}

#[derive(Serialize, Deserialize, Clone)]
struct Quest {
    id: u32,
    progress: u32,
}

#[task]
fn strike(tx: &mut Tx, target: Ref<Ship>) -> Result<u64> {
    let guns = tx.read(Ref::<Ship>::named("escort"))?.hull;
    tx.write(Ref::<Ship>::named(tx.caller()))?.hull += 1;
    tx.write(target)?.hull -= guns;
    Ok(guns)
}

#[task]
fn ram(tx: &mut Tx, target: Ref<Barge>) -> Result<u64> {
    let guns = tx.read(Ref::<Barge>::named("escort"))?.hull;
    tx.write(Ref::<Barge>::named(tx.caller()))?.hull += 1;
    tx.write(target)?.hull -= guns;
    Ok(guns)
}

#[task]
fn quest(tx: &mut Tx, target: Ref<Journal>) -> Result<()> {
    tx.write(target)?.quests[0].progress += 1;
    Ok(())
}

#[task]
fn survey(tx: &mut Tx, target: u32) -> Result<u64> {
    (target..target + 1024).map(|name| Ok(tx.read(Ref::<Ship>::named(name))?.hull)).sum()
}

/// Gives the same answer for every key.
enum Always {
    Cached(Value),
    Undecoded(Bytes),
    Elsewhere,
}

impl Host for Always {
    fn get(&mut self, _: &Key, _: Access) -> Result<Option<Value>, Missing> {
        match self {
            Always::Cached(value) => Ok(Some(value.clone())),
            Always::Undecoded(bytes) => Ok(Some(Value::new(bytes.clone()))),
            Always::Elsewhere => Err(Missing),
        }
    }

    fn mint(&mut self, kind: &str) -> Key {
        Key::minted(kind, Slot(0), 0)
    }
}

fn encode(object: impl Serialize) -> Bytes {
    rmp_serde::to_vec_named(&object).expect("plain data").into()
}

/// Prints the best of many batches, since other work on the machine can only add time.
fn time<R>(label: &str, mut work: impl FnMut() -> R) {
    let batches = (0..50).map(|_| {
        let start = Instant::now();
        (0..200).for_each(|_| drop(black_box(work())));
        start.elapsed() / 200
    });
    println!("{:>10.2?}  {label}", batches.min().unwrap_or_default());
}

fn main() {
    let game = Handlers::new().task(strike).task(ram).task(quest).task(survey);
    let args = encode(serde_json::json!({"target": 7}));
    let attempt = |label, name, mut host: Always| {
        let call = Call { name, args: &args, caller: "17", origin: Origin::Player, now_ms: 0, seed: 0 };
        assert_eq!(game.run(&call, &mut host).is_err(), matches!(host, Always::Elsewhere));
        time(label, || game.run(&call, &mut host));
    };
    let lore: Vec<u8> = (0..2000).map(|_| rand::random()).collect();
    let ship = encode(Ship { hull: 1000, lore: lore.clone().into() });
    let barge = encode(Barge { hull: 1000, lore });
    let journal = encode(Journal { quests: (0..256).map(|id| Quest { id, progress: 0 }).collect() });
    let cached = |bytes: &Bytes| Always::Cached(Value::new(bytes.clone()));

    attempt("read one 2 KB object and write two", "strike", cached(&ship));
    attempt("the same, not yet decoded", "strike", Always::Undecoded(ship.clone()));
    attempt("the same, cached, with Vec<u8> for Bytes", "ram", cached(&barge));
    attempt("write an object that holds 256 structs", "quest", cached(&journal));
    attempt("the same, not yet decoded", "quest", Always::Undecoded(journal.clone()));
    let quests = |quest| encode(serde_json::json!({"quests": vec![quest; 256]}));
    attempt(
        "the same, stored without a field",
        "quest",
        Always::Undecoded(quests(serde_json::json!({"id": 1}))),
    );
    let newer =
        encode(serde_json::json!({"quests": vec![Quest { id: 1, progress: 0 }; 256], "title": "Sir"}));
    attempt("the same, cached, stored with an unknown field", "quest", cached(&newer));
    let of_another_build =
        |bytes: &[u8]| Always::Undecoded([b"\x92\xd7s\0\x01\0\0anew", bytes].concat().into());
    attempt("the same, not yet decoded, from another build", "quest", of_another_build(&journal));
    attempt("the same, with an unknown field", "quest", of_another_build(&newer));
    attempt("read 1,024 objects", "survey", cached(&ship));
    attempt("give up at a missing object", "strike", Always::Elsewhere);
    time("find the references in the arguments", || game.references("strike", &args));
}
