//! Storms that do not keep still: hot spots that move, hot objects that are needed together, and objects
//! that change between being read and being written.

use std::ops::Range;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rustc_hash::FxHashSet;
use tidefall::Size;

use super::SECOND_US;
use super::sea::Sea;
use crate::task::Task;

const SPOTS: usize = 4;
/// A spot's crowd, and those who sail to and fro, are one player in this many.
const PLAYERS_PER_FOLLOWER: usize = 5;
const CELEBRITIES: usize = 8;
const DECREED_RECIPES: u32 = 4;
/// How long a spot or a mood lasts.
const SPELL_US: Range<u64> = 2 * SECOND_US..5 * SECOND_US;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Storm {
    Roaming,
    Celebrities,
    Fickle,
    Plunder,
    Decrees,
}

pub struct Untidy {
    size: Size,
    /// Everybody, shuffled. Crowds are stretches of it, so they overlap.
    players: Vec<u32>,
    celebrities: Vec<u32>,
    open_lots: Vec<u32>,
    spots: [Option<Spot>; SPOTS],
    ports: [u32; 2],
    recipe: u32,
    retuning: Mood,
    striking: Mood,
}

struct Spot {
    until_us: u64,
    attraction: Attraction,
    crowd_from: usize,
    /// Those of the crowd who have joined the guild, if it is a vault.
    members: FxHashSet<u32>,
}

#[derive(Clone, Copy)]
enum Attraction {
    Boss(u32),
    Lot(u32),
    Vault(u32),
}

/// Off for a spell, then on for a spell, and so on.
#[derive(Default)]
struct Mood {
    spells: u32,
    until_us: u64,
}

impl Mood {
    fn is_on(&mut self, now_us: u64, rng: &mut impl Rng) -> bool {
        self.spell(now_us, rng).is_multiple_of(2)
    }

    /// Its number, from 1.
    fn spell(&mut self, now_us: u64, rng: &mut impl Rng) -> u32 {
        if now_us >= self.until_us {
            (self.spells, self.until_us) = (self.spells + 1, now_us + rng.random_range(SPELL_US));
        }
        self.spells
    }
}

impl Untidy {
    /// The world must have more players than there are celebrities.
    pub fn new(size: Size, open_lots: Vec<u32>, recipe: u32, rng: &mut impl Rng) -> Untidy {
        let mut players: Vec<u32> = (0..size.players).collect();
        players.shuffle(rng);
        let celebrities = players.split_off(players.len() - CELEBRITIES);
        let port = rng.random_range(0..size.sectors());
        let ports = [port, (port + 1) % size.sectors()];
        let (spots, retuning, striking) = Default::default();
        Untidy { size, players, celebrities, open_lots, spots, ports, recipe, retuning, striking }
    }

    /// The storm's next task, and who sends it.
    pub fn draw(&mut self, storm: Storm, now_us: u64, sea: &Sea, rng: &mut impl Rng) -> (u32, Task) {
        match storm {
            Storm::Roaming => self.roaming(now_us, rng),
            Storm::Celebrities => self.celebrities(sea, rng),
            Storm::Fickle => self.fickle(now_us, rng),
            Storm::Plunder => self.plunder(now_us, rng),
            Storm::Decrees => self.decrees(now_us, rng),
        }
    }

    fn roaming(&mut self, now_us: u64, rng: &mut impl Rng) -> (u32, Task) {
        let nth = rng.random_range(0..SPOTS);
        let lasting = self.spots[nth].take().filter(|spot| now_us < spot.until_us);
        let mut spot = lasting.unwrap_or_else(|| self.new_spot(now_us, rng));
        let me = self.follower(spot.crowd_from, rng);
        let task = match spot.attraction {
            Attraction::Boss(boss) => Task::HitBoss { boss },
            Attraction::Lot(lot) => Task::Bid { lot, raise: rng.random_range(1..=10) },
            Attraction::Vault(guild) if spot.members.insert(me) => Task::Join { guild },
            Attraction::Vault(_) => Task::Deposit { gold: rng.random_range(1..=100) },
        };
        self.spots[nth] = Some(spot);
        (me, task)
    }

    fn new_spot(&self, now_us: u64, rng: &mut impl Rng) -> Spot {
        let attraction = match (rng.random_range(0..3), self.open_lots.choose(rng)) {
            (0, Some(&lot)) => Attraction::Lot(lot),
            (1, _) => Attraction::Vault(rng.random_range(0..self.size.guilds())),
            _ => Attraction::Boss(rng.random_range(0..Size::BOSSES)),
        };
        let (until_us, crowd_from) =
            (now_us + rng.random_range(SPELL_US), rng.random_range(0..self.players.len()));
        Spot { until_us, attraction, crowd_from, members: FxHashSet::default() }
    }

    fn follower(&self, crowd_from: usize, rng: &mut impl Rng) -> u32 {
        let crowd = self.players.len().div_ceil(PLAYERS_PER_FOLLOWER);
        self.players[(crowd_from + rng.random_range(0..crowd)) % self.players.len()]
    }

    fn celebrities(&self, sea: &Sea, rng: &mut impl Rng) -> (u32, Task) {
        let fan = *self.players.choose(rng).expect("there are fans");
        let celebrity = *self.celebrities.choose(rng).expect("there are celebrities");
        match rng.random_range(0..100) {
            0..40 => {
                let how_many = rng.random_range(2..=4);
                let targets = self.celebrities.choose_multiple(rng, how_many).copied().collect();
                (fan, Task::Broadside { targets })
            }
            40..56 => (fan, Task::Inspect { target: celebrity }),
            // They make as much as they sell, so that there is mostly something to buy.
            56..58 => (fan, Task::Buy { seller: celebrity, price: rng.random_range(1..=100) }),
            58..60 => (celebrity, Task::Craft { recipe: self.recipe }),
            _ => {
                let me = self.follower(0, rng);
                let sector = self.ports[usize::from(sea.sector_of(me) == self.ports[0])];
                (me, Task::Sail { sector, x: rng.random_range(0..1000), y: rng.random_range(0..1000) })
            }
        }
    }

    fn plunder(&mut self, now_us: u64, rng: &mut impl Rng) -> (u32, Task) {
        let me = *self.players.choose(rng).expect("there are fans");
        let (spell, victims) =
            (self.striking.spell(now_us, rng), (self.size.accounts - self.size.players).max(1));
        // By Zipf's law, from another account in each spell.
        let rank = f64::from(victims).powf(rng.random()) as u32;
        let target = self.size.accounts - 1 - rank.wrapping_add(spell.wrapping_mul(0x9e37_79b9)) % victims;
        let task = match rng.random_range(0..10) {
            0..6 => Task::Strike { target },
            6..9 => Task::Inspect { target },
            _ => Task::Buy { seller: target, price: rng.random_range(1..=100) },
        };
        (me, task)
    }

    fn decrees(&mut self, now_us: u64, rng: &mut impl Rng) -> (u32, Task) {
        let me = *self.players.choose(rng).expect("there are fans");
        let recipe = (self.recipe + rng.random_range(0..DECREED_RECIPES)) % Size::RECIPES;
        let crafts_per_retuning = [10_000, 1_000, 100][self.retuning.spell(now_us, rng) as usize % 3];
        match rng.random_ratio(1, crafts_per_retuning) {
            true => (me, Task::Retune { recipe, xp: rng.random_range(1..=10) }),
            false => (me, Task::Craft { recipe }),
        }
    }

    fn fickle(&mut self, now_us: u64, rng: &mut impl Rng) -> (u32, Task) {
        let me = *self.players.choose(rng).expect("there are fans");
        let (recipe, target) = (self.recipe, self.celebrities[0]);
        let task = match rng.random_range(0..10) {
            0 if self.retuning.is_on(now_us, rng) => Task::Retune { recipe, xp: rng.random_range(1..=10) },
            0..5 => Task::Craft { recipe },
            _ if self.striking.is_on(now_us, rng) => Task::Strike { target },
            _ => Task::Inspect { target },
        };
        (me, task)
    }
}
