//! Three cells' books pass one slot and its keys around at random, while its titles go ahead one at a time.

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
