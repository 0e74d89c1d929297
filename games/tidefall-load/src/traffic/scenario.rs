//! The scenarios. Each is a few streams of arrivals, merged in order of time.
//!
//! Many Poisson players add up to one Poisson stream in which each arrival goes to a player drawn by
//! rate, so drawing a task takes the same time for any number of players.

use std::ops::Range;

use anyhow::Result;
use rand::seq::{IndexedRandom, index};
use rand::{Rng, SeedableRng};
use rand_distr::weighted::WeightedAliasIndex;
use rand_distr::{Exp1, LogNormal};
use rand_xoshiro::Xoshiro256PlusPlus;
use tidefall::Size;

use super::friends::Friends;
use super::plan::{Plan, STORM_PLAYERS, Scenario};
use super::ranking::Ranking;
use super::sea::Sea;
use super::untidy::{Storm, Untidy};
use super::{Arrival, SECOND_US};
use crate::task::Task;

const TASKS_PER_PLAYER_PER_S: f64 = 5.0;
const PLAYERS_PER_RAIDER: u32 = 60;
const HITS_PER_RAIDER_PER_S: f64 = 6.0;
const SAYS_PER_PLAYER_PER_S: f64 = 1.0 / 60.0;
/// The shares of all tasks but `hit_boss`, in percent.
const EVERYDAY_PERCENT: u32 = 98;
const THRASHED_VAULTS: usize = 50;
const SETTLE_AFTER_MS: u64 = 1_000;
/// Bursts take a tenth of the time, so the mean rate is that of `peak`.
const BURST_US: Range<f64> = 100e3..300e3;
const LULL_US: Range<f64> = 800e3..2_800e3;
const RATE_IN_A_LULL: f64 = 0.75;
const RATE_IN_A_BURST: f64 = 3.25;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    Everyday,
    Raid,
    Retune,
    Closing,
    Trade,
    Storm,
    Hammer,
    Chat,
    Untidy(Storm),
}

impl Source {
    /// Whether it goes by the clock, however many play.
    fn is_regular(self) -> bool {
        matches!(self, Source::Retune | Source::Closing | Source::Hammer)
    }
}

struct Stream {
    source: Source,
    next_us: f64,
    until_us: f64,
    gap_us: f64,
    /// For a stream that rests between bursts.
    burst_ends_us: Option<f64>,
}

impl Stream {
    fn advance(&mut self, rng: &mut impl Rng) {
        self.next_us += self.gap_us * if self.source.is_regular() { 1.0 } else { rng.sample(Exp1) };
        if let Some(ends_us) = self.burst_ends_us.as_mut().filter(|ends_us| self.next_us >= **ends_us) {
            self.next_us = *ends_us + rng.random_range(LULL_US);
            *ends_us = self.next_us + rng.random_range(BURST_US);
        }
    }
}

/// Draws the arrivals of a [`Plan`].
pub struct Generator {
    plan: Plan,
    rng: Xoshiro256PlusPlus,
    streams: Vec<Stream>,
    by_rate: WeightedAliasIndex<f64>,
    sectors: Ranking,
    lots: Ranking,
    recipes: Ranking,
    raiders: Vec<u32>,
    stormers: Vec<u32>,
    sea: Sea,
    friends: Option<Friends>,
    untidy: Option<Untidy>,
    has_sailed: Vec<bool>,
    /// An arrival that had to let its player's first `sail` go ahead.
    held: Option<Arrival>,
}

impl Generator {
    pub fn new(plan: Plan) -> Result<Generator> {
        plan.validate()?;
        let size = plan.size;
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(plan.seed);
        let rates = LogNormal::new(0.0, 0.5)?;
        let by_rate = WeightedAliasIndex::new((0..size.players).map(|_| rng.sample(rates)).collect())?;
        let mut lots = Ranking::new(size.lots(), 1.0, &mut rng);
        lots.demote(|lot| plan.closed_lots.contains(&lot));
        let raiders = some_of(size.players, (size.players / PLAYERS_PER_RAIDER).max(1) as usize, &mut rng);
        let stormers = match plan.scenario {
            Scenario::Boss => some_of(size.players, STORM_PLAYERS as usize, &mut rng),
            Scenario::Thrash => {
                let guilds = some_of(size.guilds(), THRASHED_VAULTS, &mut rng);
                (0..size.players).filter(|player| guilds.contains(&(player % size.guilds()))).collect()
            }
            _ => (0..size.players).collect(),
        };
        let mut streams = streams(&plan, raiders.len(), &mut rng);
        streams.iter_mut().for_each(|stream| stream.advance(&mut rng));
        let sectors = Ranking::new(size.sectors(), 0.6, &mut rng);
        let recipes = Ranking::new(Size::RECIPES, 1.0, &mut rng);
        let untidy = (!plan.scenario.untidy_storms().is_empty()).then(|| {
            // The other half may be closed at any time.
            let open = lots.more_popular_half().iter().filter(|lot| !plan.closed_lots.contains(lot));
            Untidy::new(size, open.copied().collect(), recipes.most_popular(), &mut rng)
        });
        Ok(Generator {
            streams,
            by_rate,
            sectors,
            lots,
            recipes,
            raiders,
            stormers,
            sea: if plan.ramp_us == 0 { Sea::new(size) } else { Sea::empty(size) },
            friends: plan.scenario.has_friends().then(|| Friends::new(size.players, &mut rng)),
            untidy,
            has_sailed: vec![plan.scenario == Scenario::Uniform; size.players as usize],
            held: None,
            plan,
            rng,
        })
    }

    pub fn raiders(&self) -> &[u32] {
        &self.raiders
    }

    /// `None` if its sender has yet to begin.
    fn arrival(&mut self, source: Source, due_us: u64) -> Option<Arrival> {
        if let (Source::Untidy(storm), Some(untidy)) = (source, &mut self.untidy) {
            let (player, task) = untidy.draw(storm, due_us, &self.sea, &mut self.rng);
            if due_us < self.plan.begins_at_us(player) {
                return None;
            }
            self.held = Some(Arrival { due_us, player, task, storm: true });
            let has_sailed = std::mem::replace(&mut self.has_sailed[player as usize], true);
            return if has_sailed { self.next() } else { Some(self.first_sail(due_us, player)) };
        }

        let player = match self.sender(source) {
            player if due_us >= self.plan.begins_at_us(player) => player,
            _ if source.is_regular() => 0,
            _ => return None,
        };
        let storm = source == Source::Storm;
        if std::mem::replace(&mut self.has_sailed[player as usize], true) {
            return Some(Arrival { due_us, player, task: self.task(source, player, due_us), storm });
        }
        if source != Source::Everyday {
            self.held = Some(Arrival { due_us, player, task: self.task(source, player, due_us), storm });
        }
        Some(self.first_sail(due_us, player))
    }

    fn sender(&mut self, source: Source) -> u32 {
        let rng = &mut self.rng;
        match source {
            Source::Everyday => rng.sample(&self.by_rate) as u32,
            Source::Raid => *self.raiders.choose(rng).expect("there is a raider"),
            Source::Storm => *self.stormers.choose(rng).expect("a storm has players"),
            _ => rng.random_range(0..self.plan.size.players),
        }
    }

    fn task(&mut self, source: Source, me: u32, due_us: u64) -> Task {
        let rng = &mut self.rng;
        let close = |lot| Task::CloseLot { lot, after_ms: SETTLE_AFTER_MS };
        match (source, self.plan.scenario) {
            (Source::Everyday, _) => self.everyday(me),
            (Source::Raid, _) | (Source::Storm, Scenario::Boss) => Task::HitBoss { boss: 0 },
            (Source::Storm, Scenario::Auction) => {
                Task::Bid { lot: self.lots.most_popular(), raise: rng.random_range(1..=10) }
            }
            (Source::Storm, _) => Task::Deposit { gold: rng.random_range(1..=100) },
            (Source::Retune, _) => {
                Task::Retune { recipe: self.recipes.draw(rng), xp: rng.random_range(1..=10) }
            }
            (Source::Closing, _) => {
                close(*self.lots.less_popular_half().choose(rng).expect("there are lots"))
            }
            (Source::Untidy(_), _) => unreachable!("an untidy storm draws a task with its sender"),
            // Those who hear it can then tell how long it took.
            (Source::Chat, _) => Task::Say { text: due_us.to_string().into() },
            (Source::Hammer, _) => close(self.lots.most_popular()),
            (Source::Trade, _) => {
                Task::Buy { seller: other(me, self.plan.size.players, rng), price: rng.random_range(1..=100) }
            }
        }
    }

    fn everyday(&mut self, me: u32) -> Task {
        let Size { players, accounts, .. } = self.plan.size;
        let rng = &mut self.rng;
        let near_or = |near: f64, among: u32, rng: &mut Xoshiro256PlusPlus| match rng.random_bool(near) {
            true => match &self.friends {
                Some(friends) => friends.several(me, 1, rng)[0],
                None => self.sea.near(me, rng),
            },
            false => other(me, among, rng),
        };
        match rng.random_range(0..EVERYDAY_PERCENT) {
            0..30 => {
                let far = rng.random_ratio(1, 20);
                let sector = if far { self.another_sector(me) } else { self.sea.sector_of(me) };
                self.sail(me, sector)
            }
            30..55 => Task::Strike { target: near_or(0.9, players, rng) },
            55..58 => {
                let wanted = rng.random_range(2..=8);
                let targets = match &self.friends {
                    Some(friends) => friends.several(me, wanted, rng),
                    None => self.sea.several_near(me, wanted, rng),
                };
                Task::Broadside { targets }
            }
            58..68 => Task::Gather {},
            68..78 => Task::Craft { recipe: self.recipes.draw(rng) },
            78..83 => Task::Quest { quest: rng.random_range(0..256) },
            83..88 => Task::Buy { seller: near_or(0.5, accounts, rng), price: rng.random_range(1..=100) },
            88..91 => Task::Deposit { gold: rng.random_range(1..=100) },
            91 => Task::Withdraw { gold: rng.random_range(1..=20) },
            92..94 => Task::Bid { lot: self.lots.draw(rng), raise: rng.random_range(1..=10) },
            _ => Task::Inspect { target: near_or(0.5, players, rng) },
        }
    }

    fn another_sector(&mut self, me: u32) -> u32 {
        loop {
            let sector = self.sectors.draw(&mut self.rng);
            if sector != self.sea.sector_of(me) {
                return sector;
            }
        }
    }

    fn first_sail(&mut self, due_us: u64, player: u32) -> Arrival {
        let sector = self.sectors.draw(&mut self.rng);
        Arrival { due_us, player, task: self.sail(player, sector), storm: false }
    }

    fn sail(&mut self, me: u32, sector: u32) -> Task {
        self.sea.sail(me, sector);
        Task::Sail { sector, x: self.rng.random_range(0..1000), y: self.rng.random_range(0..1000) }
    }
}

impl Iterator for Generator {
    type Item = Arrival;

    fn next(&mut self) -> Option<Arrival> {
        if let Some(held) = self.held.take() {
            if let Task::Sail { sector, .. } = held.task {
                self.sea.sail(held.player, sector);
            }
            return Some(held);
        }
        loop {
            let running = self.streams.iter_mut().filter(|stream| stream.next_us < stream.until_us);
            let stream = running.min_by(|a, b| a.next_us.total_cmp(&b.next_us))?;
            let (source, due_us) = (stream.source, stream.next_us as u64);
            stream.advance(&mut self.rng);
            if let Some(arrival) = self.arrival(source, due_us) {
                return Some(arrival);
            }
        }
    }
}

/// The rate of all players' ordinary play.
pub fn play_per_s(size: Size, in_a_burst: bool) -> f64 {
    TASKS_PER_PLAYER_PER_S * f64::from(size.players) * if in_a_burst { RATE_IN_A_BURST } else { 1.0 }
}

/// The streams of a plan, each one gap before its first arrival.
fn streams(plan: &Plan, raiders: usize, rng: &mut impl Rng) -> Vec<Stream> {
    let second = SECOND_US as f64;
    let (warm, end) = (plan.timed_us.start as f64, plan.timed_us.end as f64);
    let stream = |source, per_s: f64, during: Range<f64>| Stream {
        source,
        next_us: during.start,
        until_us: during.end,
        gap_us: second / per_s,
        burst_ends_us: None,
    };
    let total_per_s = play_per_s(plan.size, false);
    if plan.scenario == Scenario::Uniform {
        return vec![stream(Source::Trade, total_per_s, 0.0..end)];
    }
    let raid_end = if plan.scenario == Scenario::Boss { warm } else { end };
    let everyday_per_s = total_per_s * f64::from(EVERYDAY_PERCENT) / 100.0;
    let steady = if plan.scenario.has_bursts() { RATE_IN_A_LULL } else { 1.0 };
    let mut streams = vec![
        stream(Source::Everyday, everyday_per_s * steady, 0.0..end),
        stream(Source::Raid, HITS_PER_RAIDER_PER_S * raiders as f64, 0.0..raid_end),
        stream(Source::Retune, 1.0, -0.5 * second..end),
        stream(Source::Closing, 0.1, -5.0 * second..end),
    ];
    if plan.scenario == Scenario::Crowd {
        streams.push(stream(Source::Chat, SAYS_PER_PLAYER_PER_S * f64::from(plan.size.players), 0.0..end));
    }
    if plan.scenario.has_bursts() {
        let extra = stream(Source::Everyday, everyday_per_s * (RATE_IN_A_BURST - steady), 0.0..end);
        let next_us = rng.random_range(LULL_US);
        streams.push(Stream { next_us, burst_ends_us: Some(next_us + rng.random_range(BURST_US)), ..extra });
    }
    if plan.scenario == Scenario::Surge {
        streams.push(stream(Source::Everyday, f64::from(plan.storm_per_s), warm..(warm + 2.0 * end) / 3.0));
    }
    let untidy = plan.scenario.untidy_storms();
    let untidy_per_s = f64::from(plan.storm_per_s) / untidy.len() as f64;
    streams.extend(untidy.iter().map(|&storm| stream(Source::Untidy(storm), untidy_per_s, warm..end)));
    if plan.scenario.has_steady_storm() {
        streams.push(stream(Source::Storm, f64::from(plan.storm_per_s), warm..end));
    }
    if plan.scenario == Scenario::Auction {
        let at = (end - second - SETTLE_AFTER_MS as f64 * 1e3).max(0.0);
        streams.push(stream(Source::Hammer, 1.0, at - second..at + 1.0));
    }
    streams
}

fn some_of(among: u32, how_many: usize, rng: &mut impl Rng) -> Vec<u32> {
    index::sample(rng, among as usize, how_many).iter().map(|chosen| chosen as u32).collect()
}

/// Anybody in `0..among` but `me`.
fn other(me: u32, among: u32, rng: &mut impl Rng) -> u32 {
    let drawn = rng.random_range(0..among - 1);
    drawn + u32::from(drawn >= me)
}
