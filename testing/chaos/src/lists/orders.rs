//! Draws tasks, over four kinds of list that make objects travel in different ways.

use std::collections::HashMap;

use rand::Rng;
use rand::seq::IndexedRandom;
use unzoned_check::Key;

use crate::game::Order;

/// A list is retired after this many appends, so that every read can return all of it.
const APPENDS_PER_LIST: u32 = 40;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, strum::Display)]
#[strum(serialize_all = "snake_case")]
enum Kind {
    /// Everybody fights over these, so tasks travel to them.
    Hot,
    /// Read everywhere and seldom written, so they are copied and recalled.
    ReadMostly,
    /// One player's, so they are kept.
    Own,
    /// Seldom used, so they go home and are evicted.
    Cold,
}

pub struct Orders {
    prefix: String,
    appends: HashMap<(Kind, usize), u32>,
    /// If there are any, these are the cold lists.
    pub cold: Vec<Key>,
}

impl Orders {
    /// Every list's name starts with `prefix`.
    pub fn new(prefix: &str) -> Orders {
        Orders { prefix: prefix.into(), appends: HashMap::new(), cold: Vec::new() }
    }

    pub fn draw(&mut self, rng: &mut impl Rng, player: usize) -> Order {
        let mut order =
            Order { prefetch: rng.random_bool(0.5), refuse: rng.random_bool(0.04), ..Order::default() };
        let only_reads = rng.random_bool(0.2);
        for _ in 0..*[1, 1, 2, 2, 3, 5].choose(rng).expect("there are some") {
            let (kind, number, append_chance) = match rng.random_range(0..100) {
                0..20 => (Kind::Hot, rng.random_range(0..3), 0.6),
                20..45 => (Kind::ReadMostly, rng.random_range(0..6), 0.02),
                45..75 => (Kind::Own, 2 * player + rng.random_range(0..2), 0.8),
                75..80 => (Kind::Own, rng.random_range(0..2 * player + 4), 0.5),
                _ => (Kind::Cold, rng.random_range(0..2000), 0.7),
            };
            let appends = self.appends.entry((kind, number)).or_default();
            let key = match self.cold.choose(rng) {
                Some(key) if kind == Kind::Cold => key.clone(),
                _ => format!("{}.{kind}{number}.{}", self.prefix, *appends / APPENDS_PER_LIST).into(),
            };
            if order.reads.contains(&key) || order.appends.contains(&key) {
                continue;
            }
            if !only_reads && rng.random_bool(append_chance) {
                *appends += 1;
                order.appends.push(key);
            } else {
                order.reads.push(key);
            }
        }
        order
    }
}
