//! Times attempts over a host that costs almost nothing, to show the API's share of a task's budget. Each runs with
//! serde's derives, and with `Codec`.
//!
//!     cargo run --release -p unzoned-api --example attempt_cost

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::hint::black_box;
use std::time::{Duration, Instant};

use unzoned_api::host::{Access, Call, Host, Logic, Missing, Origin, Value};
use unzoned_api::prelude::*;
use unzoned_api::{Handlers, Key, Slot};

macro_rules! game {
    ($game:ident: $($derive:ident),*) => {
        mod $game {
            use super::*;

            #[derive(Object, $($derive),*, Clone)]
            struct Account { gold: u64 }

            #[derive(Object, $($derive),*, Clone)]
            struct Ship { hull: u64, lore: Bytes }

            /// A ship whose bytes are an array of numbers.
            #[derive(Object, $($derive),*, Clone)]
            struct Barge { hull: u64, lore: Vec<u8> }

            #[derive(Object, $($derive),*, Clone)]
            #[object(keep_unknown_fields)]
            struct Journal { quests: Vec<Quest> }

            #[derive($($derive),*, Clone)]
            struct Quest { id: u32, progress: u32 }

            #[derive(Object, $($derive),*, Clone)]
            struct Boss { hitters: VecDeque<Ref<Ship>> }

            #[derive(Object, $($derive),*, Clone)]
            struct Guild { dues: BTreeMap<String, u64> }

            /// It has no codec in either game.
            #[derive(Object, $($derive),*, Clone)]
            struct Market { dues: HashMap<String, u64> }

            #[task]
            fn pay(tx: &mut Tx, target: Ref<Account>) -> Result<u64> {
                tx.write(Ref::<Account>::named(tx.caller()))?.gold -= 1;
                tx.write(target)?.gold += 1;
                Ok(1)
            }

            #[task]
            fn strike(tx: &mut Tx, target: Ref<Ship>) -> Result<u64> {
                let guns = tx.read(Ref::<Ship>::named("escort"))?.hull;
                tx.write(Ref::<Ship>::named(tx.caller()))?.hull += 1;
                tx.write(target)?.hull -= guns;
                Ok(guns)
            }

            #[task]
            fn ram(tx: &mut Tx, target: Ref<Barge>) -> Result<()> {
                tx.write(target).map(|mut barge| barge.hull += 1)
            }

            #[task]
            fn quest(tx: &mut Tx, target: Ref<Journal>) -> Result<()> {
                tx.write(target).map(|mut journal| journal.quests[100].progress += 1)
            }

            #[task]
            fn hit(tx: &mut Tx, target: Ref<Boss>) -> Result<()> {
                let hitters = &mut tx.write(target)?.hitters;
                hitters.pop_front();
                hitters.push_back(Ref::named(tx.caller()));
                Ok(())
            }

            #[task]
            fn join(tx: &mut Tx, target: Ref<Guild>) -> Result<Option<u64>> {
                Ok(tx.write(target)?.dues.insert("no. 17 and a half".into(), 1))
            }

            #[task]
            fn trade(tx: &mut Tx, target: Ref<Market>) -> Result<Option<u64>> {
                Ok(tx.write(target)?.dues.insert("no. 17 and a half".into(), 1))
            }

            #[task]
            fn survey(tx: &mut Tx, target: u32) -> Result<u64> {
                (target..target + 1024).map(|name| Ok(tx.read(Ref::<Ship>::named(name))?.hull)).sum()
            }

            #[task]
            fn fuse(tx: &mut Tx, target: Ref<Ship>) -> Result<()> {
                tx.schedule(strike(target)).map(drop)
            }

            pub fn handlers() -> Handlers {
                let game = Handlers::new().task(pay).task(strike).task(ram).task(quest).task(hit);
                game.task(join).task(trade).task(survey).task(fuse)
            }
        }
    };
}

game!(by_serde: Serialize, Deserialize);
game!(by_codec: Codec);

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

/// With its fields in this order.
macro_rules! encode {
    ($($name:ident: $value:expr),*) => {{
        #[derive(Serialize)]
        struct Fields<$($name),*> { $($name: $name),* }
        Bytes::from(rmp_serde::to_vec_named(&Fields { $($name: $value),* }).expect("plain data"))
    }};
}

#[derive(Serialize, Clone)]
struct Quest {
    id: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    progress: Option<u32>,
}

/// The best of many batches, in microseconds, since other work on the machine can only add time.
fn time<R>(mut work: impl FnMut() -> R) -> String {
    let mut batch = |runs: u32| {
        let start = Instant::now();
        (0..runs).for_each(|_| drop(black_box(work())));
        start.elapsed()
    };
    let runs = 1 + Duration::from_micros(500).div_duration_f64(batch(1).min(batch(1))) as u32;
    let best = (0..20).map(|_| batch(runs)).min().unwrap_or_default();
    format!("{:>9.2}", best.as_secs_f64() * 1e6 / f64::from(runs))
}

#[allow(non_camel_case_types, reason = "`encode!` names each field's type after it")]
fn main() {
    let (games, args) = ([by_serde::handlers(), by_codec::handlers()], encode!(target: 7));
    let row = |label: &str, name: &str, host: &dyn Fn() -> Always| {
        let call = Call { name, args: &args, caller: "17", origin: Origin::Player, now_ms: 0, seed: &0 };
        let [by_serde, by_codec] = games.each_ref().map(|game| {
            let mut host = host();
            assert_eq!(game.run(&call, &mut host).is_err(), matches!(host, Always::Elsewhere), "{label}");
            time(|| game.run(&call, &mut host))
        });
        let (mut host, mut later) = (host(), String::new());
        let written = games[1].run(&call, &mut host).ok().and_then(|mut it| it.writes.pop()?.1);
        if let (Always::Cached(old), Some(new)) = (&host, written.filter(|it| !it.is_encoded())) {
            let old = old.clone();
            let room = &mut Default::default();
            later += &time(|| new.changes_since(&old, room).expect("it is a small change").is_empty());
            later +=
                &time(|| games[1].run(&call, &mut host).ok()?.writes.pop()?.1.map(|it| it.bytes().len()));
        }
        println!("{by_serde}{by_codec}{later:18}  {label}");
    };
    let both = |label: &str, name: &str, bytes: Bytes| {
        row(label, name, &|| Always::Cached(Value::new(bytes.clone())));
        row("  undecoded", name, &|| Always::Undecoded(bytes.clone()));
    };
    let lore = |bytes: usize| Vec::<u8>::from_iter((0..bytes).map(|_| rand::random()));
    let quests = |count: u32, progress| Vec::from_iter((0..count).map(|id| Quest { id, progress }));
    let dues = |count: u32| BTreeMap::from_iter((0..count).map(|n| (format!("no. {n}"), n)));
    let by_another_build =
        |bytes: Bytes| Always::Undecoded([b"\x92\xd7s\0\x01\0\0anew", &bytes[..]].concat().into());

    println!("    serde    codec  changes  w/bytes");
    both("write two of 10 B", "pay", encode!(gold: 1000));
    both("2 KB: read one, write two", "strike", encode!(hull: 1000, lore: Bytes::from(lore(2000))));
    both("the same of 1 MB", "strike", encode!(hull: 1000, lore: Bytes::from(lore(1_000_000))));
    both("2 KB as Vec<u8>", "ram", encode!(hull: 1000, lore: lore(2000)));
    both("256 structs", "quest", encode!(quests: quests(256, Some(0))));
    row("  another build's", "quest", &|| by_another_build(encode!(quests: quests(256, Some(0)))));
    row("  lacks a field", "quest", &|| by_another_build(encode!(quests: quests(256, None))));
    row("  has one more", "quest", &|| by_another_build(encode!(quests: quests(256, Some(0)), title: "Sir")));
    both("50,000 structs", "quest", encode!(quests: quests(50_000, Some(0))));
    both("32 references", "hit", encode!(hitters: Vec::from_iter(1000..1032)));
    both("BTreeMap of 1,000", "join", encode!(dues: dues(1000)));
    both("HashMap of 50,000", "trade", encode!(dues: dues(50_000)));
    row("  another build's", "trade", &|| by_another_build(encode!(dues: dues(50_000))));
    row("read 1,024", "survey", &|| Always::Cached(Value::new(encode!(hull: 1, lore: Bytes::new()))));
    row("set a timer", "fuse", &|| Always::Undecoded(Bytes::new()));
    row("miss an object", "strike", &|| Always::Elsewhere);
    println!("{}{:27}  find the references", time(|| games[0].references("strike", &args)), "");
}
