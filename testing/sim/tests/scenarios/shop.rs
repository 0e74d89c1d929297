//! Kicks, erasure, outside calls, events and ranks, while one node after another fails.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::de::DeserializeOwned;
use unzoned_api::events::{Batch, PARTS, READ, Read};
use unzoned_api::host::{self, Effects, HookSet, Host, Logic, Patience, Rejection};
use unzoned_api::outside::calls::{CALLER, CLAIM, Hint, REPORT, Report, judge};
use unzoned_api::outside::{Response, Service, Try};
use unzoned_api::{Handlers, Key, Leaving, Ref, Task};
use unzoned_client::{Call, Error};
use unzoned_shop::{accounts, purchases};
use unzoned_sim::{Cut, Fault, MS, Micros, SECOND, Setup, World};

/// The operator `node` stands for the nodes' own sessions.
struct Game(Handlers);

impl Logic for Game {
    fn run(&self, call: &host::Call<'_>, host: &mut dyn Host) -> Result<Effects, Rejection> {
        let caller = if call.caller == "operator#node" { CALLER } else { call.caller };
        self.0.run(&host::Call { caller, ..*call }, host)
    }

    fn references(&self, _: &str, _: &[u8]) -> Vec<Key> {
        Vec::new()
    }

    fn hooks(&self) -> HookSet {
        self.0.hooks()
    }

    fn has_task(&self, name: &str) -> bool {
        self.0.has_task(name)
    }

    fn patience(&self) -> Option<Patience> {
        self.0.patience()
    }
}

struct Shop {
    world: World,
    rng: SmallRng,
    hints: mpsc::Receiver<Hint>,
    has_faults: bool,
    /// When the next fault begins, or this one is mended.
    turn: (Micros, Option<Fault>),
}

/// `SHOP_SEEDS` asks for more seeds.
fn play(has_faults: bool, scenario: impl Fn(&mut Shop)) {
    std::env::var("RUST_LOG").iter().for_each(|filter| unzoned_sim::trace::print(filter));
    for seed in 0..std::env::var("SHOP_SEEDS").map_or(8, |seeds| seeds.parse().unwrap()) {
        println!("seed {seed}");
        let game = unzoned_shop::game(Service::at("https://payments.invalid"));
        let (hint, hints) = mpsc::channel();
        game.services().unwrap().on_due.get_or_init(|| Box::new(move |it| _ = hint.send(it)));
        let mut world = World::of_game(Setup::quiet(seed, 3 + seed as usize % 3, 3), Arc::new(Game(game)));
        world.settle();
        scenario(&mut Shop { world, rng: SmallRng::seed_from_u64(seed), hints, has_faults, turn: (0, None) });
    }
}

fn call<T: Task>(task: T) -> Call {
    Call::new(T::NAME, &task).unwrap()
}

impl Shop {
    fn tick(&mut self) {
        self.world.poll_guests();
        self.world.run_for(MS);
        let (now, mut nodes) = (self.world.now(), self.world.cluster.node_ids());
        assert!(now < 600 * SECOND, "no progress");
        if !self.has_faults || now < self.turn.0 {
            return;
        }
        let node = nodes.remove(self.rng.random_range(0..nodes.len()));
        let (fault, mend) = match (self.turn.1.take(), self.rng.random_range(0..3)) {
            (Some(mend), _) => (mend, None),
            (_, 0) => (Fault::Crash(node), Some(Fault::Start(node))),
            (_, 1) => (Fault::Pause(node), Some(Fault::Resume(node))),
            _ => (Fault::Cut(now, Cut::between(&[node], &nodes)), Some(Fault::Heal(now))),
        };
        let lasts_ms = self.rng.random_range(if mend.is_some() { 50..1200 } else { 1..200 });
        self.world.cluster.apply(fault);
        self.turn = (now + lasts_ms * MS, mend);
    }

    /// Until it commits, or the session ends.
    fn try_send<R: DeserializeOwned + serde::Serialize>(&mut self, guest: usize, call: Call) -> Option<R> {
        self.world.guest(guest).session.submit(call.clone());
        loop {
            match self.world.guest(guest).answers.pop_front() {
                Some(Err(why)) if why.code == "unavailable" => return self.try_send(guest, call),
                Some(answer) => return Some(answer.unwrap().decode().unwrap()),
                None if self.world.guest(guest).ending.is_some() => return None,
                None => self.tick(),
            }
        }
    }

    fn run<T: Task<Reply: DeserializeOwned + serde::Serialize>>(
        &mut self,
        guest: usize,
        task: T,
    ) -> T::Reply {
        self.try_send(guest, call(task)).expect("the session goes on")
    }

    /// Kicks a busy session and an idle one. Returns how long it took until both had heard.
    fn kick(&mut self, op: usize) -> Micros {
        let guests @ [busy, _] = ["dev:ann"; 2].map(|token| self.world.add_guest(token));
        guests.iter().for_each(|&guest| _ = self.run(guest, accounts::note("".into())));
        assert!(self.run(op, accounts::kick("ann".into(), "go".into())) >= 2);
        let kicked_at = self.world.now();
        while self.try_send::<(String, u64)>(busy, call(accounts::note("".into()))).is_some() {}
        while guests.iter().any(|&guest| self.world.guest(guest).ending.is_none()) {
            self.tick();
        }
        let took = self.world.now() - kicked_at;
        for guest in guests {
            let ending = self.world.guest(guest).ending.clone();
            assert!(self.has_faults || ending == Some(Error::Refused("go".into())), "{ending:?}");
            let session = self.world.guest(guest).session.name().unwrap().to_owned();
            while self.run(op, accounts::exits(session.clone())).is_empty() {}
            assert_eq!(self.run(op, accounts::exits(session)), [Leaving::Ended]);
        }
        took
    }
}

#[test]
fn a_kick_reaches_busy_and_idle_sessions_within_a_second() {
    play(false, |shop| {
        let op = shop.world.add_guest("dev-operator:op");
        assert!((0..10).all(|_| shop.kick(op) < SECOND));
    });
}

#[test]
fn kicked_sessions_end_once_through_failovers() {
    play(true, |shop| {
        let op = shop.world.add_guest("dev-operator:op");
        (0..30).for_each(|_| _ = shop.kick(op));
    });
}

#[test]
fn a_kick_reaches_idle_sessions_within_a_second_though_a_node_dies_just_then() {
    for delay_ms in 0..12 {
        play(false, |shop| {
            let op = shop.world.add_guest("dev-operator:op");
            let mut guests = ["dev:ann"; 6].map(|token| shop.world.add_guest(token)).to_vec();
            guests.iter().for_each(|&guest| _ = shop.run(guest, accounts::note("".into())));
            shop.run(op, accounts::kick("ann".into(), "go".into()));
            let (kicked_at, nodes) = (shop.world.now(), shop.world.cluster.node_ids());
            (0..delay_ms).for_each(|_| shop.tick());
            let victim = nodes[delay_ms % nodes.len()];
            guests.retain(|&guest| shop.world.guest(guest).node != Some(victim));
            shop.world.cluster.apply(Fault::Crash(victim));
            while guests.iter().any(|&guest| shop.world.guest(guest).ending.is_none()) {
                shop.tick();
            }
            let took = shop.world.now() - kicked_at;
            assert!(took < SECOND, "it took {} ms, with a crash after {delay_ms} ms", took / MS);
            for guest in guests {
                assert_eq!(shop.world.guest(guest).ending, Some(Error::Refused("go".into())));
            }
        });
    }
}

#[test]
fn no_owner_of_a_name_gets_an_earlier_ones_replies_through_failovers() {
    play(true, |shop| {
        let op = shop.world.add_guest("dev-operator:op");
        for life in (0..12).map(|life| format!("life {life}")) {
            let ann = shop.world.add_guest("dev:ann");
            for id in [1, 2, 1, 3, 2] {
                let reply = shop.try_send(ann, call(accounts::note(life.clone())).with_id(id));
                assert_eq!(reply, Some((life.clone(), id)));
            }
            shop.run(ann, accounts::say("inn".into(), "".into()));
            // These race with the erasure.
            for id in 4..20 {
                shop.world.guest(ann).session.submit(call(accounts::note(life.clone())).with_id(id));
            }
            shop.run(op, accounts::erase("ann".into()));
            while shop.run(op, accounts::is_being_erased("ann".into())) {}
            for reply in shop.world.guest(ann).answers.drain(..).flatten() {
                assert_eq!(reply.decode::<(String, u64)>().unwrap().0, life);
            }
        }
    });
}

#[test]
fn an_erased_accounts_timers_run_once_and_never_as_its_next_owner_through_failovers() {
    play(true, |shop| {
        let (op, ann) = (shop.world.add_guest("dev-operator:op"), shop.world.add_guest("dev:ann"));
        // The first are due after the erasure, and the last race with it.
        let delays_ms = Vec::from_iter((0..40).map(|nth| 10 + (60_000 >> (nth / 3))));
        delays_ms.iter().for_each(|&delay_ms| shop.run(ann, accounts::plan("".into(), delay_ms)));
        shop.run(ann, purchases::report("market".into(), 0, 300, true));
        shop.run(op, accounts::erase("ann".into()));
        while shop.run(op, accounts::is_being_erased("ann".into())) {}
        let before = shop.run(op, accounts::restockers()).len();
        for part in 0..PARTS {
            let read = Read { topic: "sales".into(), reader: "audit".into(), part, done: 0 };
            assert_eq!(shop.try_send::<Batch<i64>>(op, Call::new(READ, &read).unwrap()).unwrap().events, []);
        }
        while shop.run(op, accounts::restockers()).len() < delays_ms.len() {
            (0..500).for_each(|_| shop.tick());
        }
        let callers = shop.run(op, accounts::restockers());
        assert!(before < delays_ms.len());
        assert_eq!(callers[before..], vec![unzoned_api::ERASED; delays_ms.len() - before]);
    });
}

#[test]
fn each_purchase_has_one_key_one_delivery_and_one_event_through_failovers() {
    play(true, |shop| {
        let node = shop.world.add_guest("dev-operator:node");
        let buyers = Vec::from_iter((1..=8).map(|gems| (gems, shop.world.add_guest(&format!("dev:{gems}")))));
        let mut unsent = Vec::from_iter(buyers.iter().flat_map(|&(gems, buyer)| vec![buyer; gems as usize]));
        let (total, mut keys, mut answered) = (unsent.len(), BTreeMap::new(), 0);
        while answered < total {
            shop.tick();
            unsent
                .pop()
                .into_iter()
                .for_each(|buyer| shop.run(buyer, purchases::buy(Ref::named(unsent.len()))));
            let Ok(hint) = shop.hints.try_recv() else { continue };
            let claim = Call::new(CLAIM, &hint.claim(shop.world.now())).unwrap();
            let Some(number) = shop.try_send::<Option<u32>>(node, claim).unwrap() else { continue };
            let Hint { call, tried: Try { request, idempotency_key, .. }, .. } = hint;
            assert_eq!(*keys.entry(request.path).or_insert(idempotency_key.clone()), idempotency_key);
            // With 0, the node dies before it reports. The pauses between more than 16 tries can outlast the scenario.
            let drawn = [0, 503, 200][shop.rng.random_range(0..3)];
            let status @ 1.. = (if number < 16 { drawn } else { 200 }) else { continue };
            let report =
                Call::new(REPORT, &Report { call, number, result: judge(Response::new(status, "1"), 0) });
            (0..2).for_each(|_| shop.try_send(node, report.clone().unwrap()).unwrap());
            answered += usize::from(status == 200);
        }
        assert_eq!(BTreeMap::from_iter(keys.iter().map(|(path, key)| (key, path))).len(), total);

        let (mut sales, mut done) = (BTreeMap::<String, Vec<i64>>::new(), [0; PARTS as usize]);
        while done.iter().sum::<u64>() < total as u64 {
            let part = shop.rng.random_range(0..PARTS);
            let done = &mut done[part as usize];
            let read = Read { topic: "sales".into(), reader: "audit".into(), part, done: *done };
            for event in shop.try_send::<Batch<i64>>(node, Call::new(READ, &read).unwrap()).unwrap().events {
                *done += 1;
                assert_eq!(event.number, *done);
                sales.entry(event.key).or_default().push(event.body);
            }
        }
        for (gems, buyer) in buyers {
            assert_eq!(sales[&gems.to_string()], Vec::from_iter(1..=gems));
            assert_eq!(shop.run(buyer, purchases::standing()), (gems, 8 - gems as u64));
        }
    });
}
