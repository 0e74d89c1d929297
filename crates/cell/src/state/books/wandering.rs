//! Three cells' books pass slots and their keys around at random, while the titles go ahead one at a time.

use indexmap::IndexSet;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

struct Cells([Books; 3]);

impl Cells {
    fn apply(&mut self, cell: usize, op: Op) {
        self.0[cell].apply(op, &mut |_| {});
    }

    /// The next letter, if there is one.
    fn deliver(&mut self, from: usize, to: usize) -> bool {
        let [sender, receiver] = [from, to].map(|cell| self.0[cell].here);
        let next = self.0[from].channel(receiver).and_then(|channel| channel.unacknowledged().next());
        let Some((through, letter)) = next.map(|(number, letter)| (number, letter.clone())) else {
            return false;
        };
        self.apply(to, Op::Take { from: sender, letter });
        self.apply(from, Op::Acknowledged { by: receiver, through });
        true
    }

    /// Only the first key exists, so only that one is listed.
    fn step(&mut self, rng: &mut SmallRng, keys: &[Key]) {
        let (cell, key) = (rng.random_range(0..3), keys[rng.random_range(0..keys.len())].clone());
        // Mostly the same one, so that pieces add up.
        let other = (cell + if rng.random_bool(0.8) { 1 } else { 2 }) % 3;
        let (books, to, slots) = (&self.0[cell], self.0[other].here, 0..1);
        let (is_home, home) = (books.is_home(&key), books.homes.holder(key.slot()));
        let op = match (rng.random_range(0..40), books.tenure(&key)) {
            (0, _) if is_home => Op::HandOver { slots, to, keys: keys[..1].to_vec() },
            (1, _) => Op::CallOffDeparture,
            (2..8, _) if is_home => Op::Entitle { slots, to, keys: keys[..1].to_vec(), send: 1 },
            (8..12, _) if books.has_needless_title(&key) => Op::Untitle(key),
            (12..18, Tenure::Owned) => Op::Lend { key, to },
            (12..22, Tenure::Borrowed { keepable: true, .. }) => Op::Keep { key, value: None, home },
            (22..25, Tenure::Borrowed { .. }) => Op::Return { key, uses: 0 },
            (25.., _) => {
                self.deliver(cell, other);
                return;
            }
            _ => return,
        };
        self.apply(cell, op);
    }

    fn owners(&self, key: &Key) -> Vec<CellId> {
        let owns = |books: &&Books| matches!(books.tenure(key), Tenure::Owned | Tenure::Borrowed { .. });
        self.0.iter().filter(owns).map(Books::here).collect()
    }
}

#[test]
fn a_key_never_has_two_users_and_in_the_end_its_home_knows_its_owner() {
    let keys = ["x/~0.1", "x/~0.2", "x/~0.3"].map(Key::from);
    for seed in 0..2000 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut cells = Cells([0, 1, 2].map(|cell| Books::new(CellId(cell), 3)));
        for _ in 0..600 {
            cells.step(&mut rng, &keys);
            assert!(keys.iter().all(|key| cells.owners(key).len() <= 1), "seed {seed}");
        }
        while (0..9).any(|pair| cells.deliver(pair / 3, pair % 3)) {}
        for key in &keys {
            let owns = |books: &&Books| matches!(books.tenure(key), Tenure::Owned | Tenure::Lent { .. });
            let [owner] = Vec::from_iter(cells.0.iter().filter(owns))[..] else { panic!("seed {seed}") };
            let home = cells.0.iter().find(|books| books.is_home(key)).expect("the slot has arrived");
            let known = home.directory.get(key).map(|(cell, _)| cell);
            assert!(home.here == owner.here || known == Some(owner.here), "seed {seed}");
        }
    }
}

/// Two slots move in ranges that differ, and objects are made and deleted meanwhile. Receipts come late.
#[test]
fn an_object_is_stored_only_by_its_owner_while_slots_wander() {
    let keys = ["x/~0.1", "x/~0.2", "x/~1.1", "x/~1.2"].map(Key::from);
    for seed in 0..1000 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut cells = [0, 1, 2].map(|cell| (Books::new(CellId(cell), 3), IndexSet::<Key>::new()));
        let next_letter = |from: &Books, to: &Books| {
            let mut letters = from.channel(to.here)?.unacknowledged();
            let (_, letter) = letters.find(|(number, _)| *number > to.taken_from(from.here))?;
            Some(Op::Take { from: from.here, letter: letter.clone() })
        };
        for step in 0..3000 {
            let (cell, key) = (rng.random_range(0..3), keys[rng.random_range(0..keys.len())].clone());
            let other = (cell + if rng.random_bool(0.8) { 1 } else { 2 }) % 3;
            let ((books, stored), peer) = (&cells[cell], &cells[other].0);
            let slots = [0..1, 1..2, 0..2][rng.random_range(0..3)].clone();
            let (slots, to) =
                books.departure.clone().filter(|_| rng.random_bool(0.8)).unwrap_or((slots, peer.here));
            let listed = Vec::from_iter(stored.iter().filter(|key| slots.contains(&key.slot().0)).cloned());
            let (holds, home) = (books.holds(slots.clone()), books.homes.holder(key.slot()));
            let value = rng.random_bool(0.5).then(Bytes::new);
            let op = match (if step < 1500 { rng.random_range(0..50) } else { 49 }, books.tenure(&key)) {
                (0..2, _) if holds => Op::HandOver { slots, to, keys: listed },
                (2, _) => Op::CallOffDeparture,
                (3..9, _) if holds => {
                    Op::Entitle { slots, to, keys: listed.into_iter().take(1).collect(), send: 1 }
                }
                (9, _) if books.has_needless_title(&key) => Op::Untitle(key),
                (10..14, Tenure::Owned) => {
                    Op::Write { key, change: value.map_or(Change::Delete, Change::Put) }
                }
                (14..20, Tenure::Owned) => Op::Lend { key, to: peer.here },
                (10..22, Tenure::Borrowed { keepable: true, .. }) => Op::Keep { key, value, home },
                (22..25, Tenure::Borrowed { .. }) => Op::Return { key, uses: 0 },
                (25..32, _) => Op::Acknowledged { by: peer.here, through: peer.taken_from(books.here) },
                (32.., _) => match next_letter(peer, books) {
                    Some(op) => op,
                    None => continue,
                },
                _ => continue,
            };
            let (books, stored) = &mut cells[cell];
            books.apply(op, &mut |effect| match effect {
                Effect::Changed(key, Change::Delete) => _ = stored.swap_remove(&key),
                Effect::Changed(key, _) => _ = stored.insert(key),
                _ => {}
            });
            if step % 100 == 0 {
                *books = Books::decode(&books.encode()).unwrap();
            }
            assert!(stored.iter().all(|key| owns(books, key)), "seed {seed}: an object is lost");
            let uses =
                |books: &Books, key| matches!(books.tenure(key), Tenure::Owned | Tenure::Borrowed { .. });
            assert!(
                keys.iter().all(|key| cells.iter().filter(|it| uses(&it.0, key)).count() <= 1),
                "seed {seed}"
            );
        }
        for key in &keys {
            let [(owner, _)] = Vec::from_iter(cells.iter().filter(|it| owns(&it.0, key)))[..] else {
                panic!("seed {seed}")
            };
            let (home, _) = cells.iter().find(|it| it.0.is_home(key)).expect("the slot has arrived");
            let known = home.directory.get(key).map(|(cell, _)| cell);
            assert!(home.here == owner.here || known == Some(owner.here), "seed {seed}");
        }
    }
}

fn owns(books: &Books, key: &Key) -> bool {
    matches!(books.tenure(key), Tenure::Owned | Tenure::Lent { .. })
}
