//! A load for the market. It is no part of the game: it plays as clients do, and then checks every answer.

mod player;
pub mod record;
mod watchers;

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::value_parser;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use unzoned::indexes::{Cursor, Found, MAX_FOUND};
use unzoned::{Ref, Task};
use unzoned_client::{Client, Error, Options};

use self::player::{KINDS, Player, get};
pub use self::watchers::{Lags, Watchers};
use crate::{FIRST_GOLD, FIRST_GOODS, Listing, Trader, ending_soon, enter, mine, search, sell};

/// Of the lots that end together. No player looks for it.
const ENDING_KIND: u32 = 0;
const AT_ONCE: usize = 32;

#[derive(Clone, clap::Args)]
pub struct Plan {
    #[arg(long, default_value_t = 1000, value_parser = value_parser!(u32).range(1..))]
    pub players: u32,
    /// How many are offered before the play begins
    #[arg(long, default_value_t = 200_000)]
    pub listings: u32,
    /// How many actions are begun each second. Each of a list is played in turn
    #[arg(long, default_value = "5000", value_delimiter = ',', value_parser = value_parser!(u32).range(1..))]
    pub per_s: Vec<u32>,
    /// For how long each is played
    #[arg(long, default_value_t = 15)]
    pub seconds: u32,
    /// So many more lots are offered before each play, and all end at one moment in it
    #[arg(long, default_value_t = 0)]
    pub ending: u32,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

impl Plan {
    pub fn length(&self) -> Duration {
        Duration::from_secs(self.seconds.into())
    }
}

pub struct Market {
    players: Vec<Player>,
    ending: u32,
    /// How long each of the first listings took.
    pace: Duration,
    epoch: Instant,
}

pub struct Report {
    per_s: u32,
    length: Duration,
    /// Each task's, in order. An action's first task counts from when it was due.
    pub latencies: Vec<Duration>,
    ending_took: Option<Duration>,
}

impl Market {
    pub async fn seed(plan: &Plan, log_in: impl AsyncFn(usize) -> Result<Client, Error>) -> Result<Market> {
        let epoch = Instant::now();
        let join = async |number: usize| {
            let client = log_in(number).await?;
            let is_new = get(&client, enter()).await? == Trader { gold: FIRST_GOLD, goods: FIRST_GOODS };
            ensure!(is_new, "the world has been played in: start a new one");
            Ok(Player::new(client, SmallRng::seed_from_u64(plan.seed << 32 | number as u64), epoch))
        };
        let players =
            stream::iter(0..plan.players as usize).map(join).buffered(AT_ONCE).try_collect().await?;
        let (mut market, began) =
            (Market { players, ending: plan.ending, pace: Duration::ZERO, epoch }, Instant::now());
        let Plan { players, listings, .. } = *plan;
        let stock = move |number: u32, mut player: Player| async move {
            for _ in (number..listings).step_by(players as usize) {
                player.sell().await?;
            }
            Ok((player, ()))
        };
        market.each(stock).await?;
        market.pace = began.elapsed() / listings.max(1);
        Ok(market)
    }

    /// So many more players log in, and each watches the cheapest lots of one kind.
    pub async fn watch(&self, count: usize, options: impl Fn(usize) -> Options) -> Result<Watchers> {
        let watchers = Watchers::start(count, self.epoch, options).await?;
        watchers.await_the_last_pages().await.map(|()| watchers)
    }

    /// Checks all that they have been shown, and that each ends on the page that a search finds.
    pub async fn audit_watchers(&self, watchers: &Watchers) -> Result<Lags> {
        watchers.await_the_last_pages().await?;
        watchers.check(&self.outcome()?)
    }

    fn outcome(&self) -> Result<record::Outcome> {
        record::check(&Vec::from_iter(self.players.iter().map(|it| &it.diary)))
    }

    /// Has every player do something, on all threads.
    async fn each<R: Send + 'static, F: Future<Output = Result<(Player, R)>> + Send + 'static>(
        &mut self,
        work: impl Fn(u32, Player) -> F,
    ) -> Result<Vec<R>> {
        let running = (0..).zip(self.players.drain(..)).map(|(number, it)| tokio::spawn(work(number, it)));
        let outcomes;
        (self.players, outcomes) = try_join_all(running.map(async |it| it.await?)).await?.into_iter().unzip();
        Ok(outcomes)
    }

    /// Plays until `meanwhile` is done, and the lots that were to end have.
    pub async fn play(&mut self, per_s: u32, meanwhile: impl Future<Output = ()>) -> Result<Report> {
        let (ends, watcher) = (self.offer_ending().await?, self.players[0].client.clone());
        let (began, is_over) = (Instant::now(), Arc::new(AtomicBool::new(false)));
        let mean_gap = Duration::from_secs(self.players.len() as u64) / per_s;
        let playing = self.each(|_, mut player| {
            let is_over = is_over.clone();
            async move {
                let (mut due, mut latencies) = (began + mean_gap.mul_f64(player.rng.random()), Vec::new());
                while !is_over.load(Relaxed) {
                    tokio::time::sleep_until(due.into()).await;
                    let (late, first) = (due.elapsed(), player.diary.len());
                    player.act().await?;
                    let tasks = player.diary[first..].iter().zip([late, Duration::ZERO]);
                    latencies.extend(tasks.map(|((span, _), late)| span.answered - span.sent + late));
                    due += mean_gap.mul_f64(player.rng.random_range(0.5..1.5));
                }
                Ok((player, latencies))
            }
        });
        let waiting = async {
            let (took, ()) = tokio::join!(await_ending(&watcher, ends), meanwhile);
            is_over.store(true, Relaxed);
            took
        };
        let (latencies, ending_took) = tokio::try_join!(playing, waiting)?;
        let mut latencies = latencies.concat();
        latencies.sort_unstable();
        Ok(Report { per_s, length: began.elapsed(), latencies, ending_took })
    }

    /// Returns when they will end, if there are any. Their goods come back, so the record leaves them out.
    async fn offer_ending(&mut self) -> Result<Option<Instant>> {
        let (count, players) = (self.ending, self.players.len());
        let ends = Instant::now() + 2 * self.pace * count + Duration::from_secs(1);
        let offer = move |number: u32, mut player: Player| async move {
            for _ in (number..count).step_by(players) {
                let lasts_ms = ends.saturating_duration_since(Instant::now()).as_millis() as u64;
                get(&player.client, sell(ENDING_KIND, player.rng.random_range(1..10_000), lasts_ms)).await?;
            }
            Ok((player, ()))
        };
        self.each(offer).await.map(|_| (count > 0).then_some(ends))
    }

    /// Checks the record, and then each trader and all of each index against it. Returns the listings.
    pub async fn audit(&self) -> Result<Vec<Ref<Listing>>> {
        let outcome = self.outcome()?;
        let client = |number: usize| &self.players[number % self.players.len()].client;
        for (number, traders) in (0..).step_by(AT_ONCE).zip(outcome.traders.chunks(AT_ONCE)) {
            let found = try_join_all((number..).zip(traders).map(|(it, _)| get(client(it), enter()))).await?;
            ensure!(
                found == traders,
                "the traders from {number} on are {found:?}, and should be {traders:?}"
            );
        }
        let kinds = (0..=KINDS)
            .map(|kind| all(client(kind as usize), move |at| search(kind, u64::MAX, at, MAX_FOUND)));
        let sellers = (0..self.players.len()).map(|number| all(client(number), |at| mine(at, MAX_FOUND)));
        let by_price: Vec<_> = stream::iter(kinds).buffered(AT_ONCE).try_concat().await?;
        let by_seller: Vec<_> = stream::iter(sellers).buffered(AT_ONCE).try_concat().await?;
        let by_end = all(client(0), |at| ending_soon(at, MAX_FOUND)).await?;
        let facts = |it: &Listing| (it.kind, it.price, it.seller.number().unwrap_or(u64::MAX) as usize);
        for (name, found, is_in_order) in [
            ("by_price", &by_price, by_price.is_sorted_by_key(|(_, it)| (it.kind, it.price))),
            ("by_seller", &by_seller, by_seller.is_sorted_by_key(|(_, it)| (facts(it).2, it.ends_ms))),
            ("by_end", &by_end, by_end.is_sorted_by_key(|(_, it)| it.ends_ms)),
        ] {
            let lots: HashMap<_, _> = found.iter().map(|(name, it)| (record::lot(name), facts(it))).collect();
            let (has, wanted) = (found.len(), outcome.lots.len());
            ensure!(is_in_order, "`{name}` is out of order");
            ensure!(
                has == wanted && lots == outcome.lots,
                "the {has} lots in `{name}` are not the {wanted} on offer"
            );
        }
        Ok(by_end.into_iter().map(|(name, _)| name).collect())
    }
}

/// Returns how late the last lot has ended.
async fn await_ending(client: &Client, ends: Option<Instant>) -> Result<Option<Duration>> {
    let Some(ends) = ends else { return Ok(None) };
    tokio::time::sleep_until(ends.into()).await;
    while !get(client, search(ENDING_KIND, u64::MAX, None, 1)).await?.entries.is_empty() {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    Ok(Some(ends.elapsed()))
}

async fn all<T: Task<Reply = Found<Listing>>>(
    client: &Client,
    query: impl Fn(Option<Cursor>) -> T,
) -> Result<Vec<(Ref<Listing>, Listing)>> {
    let Found { mut entries, mut next } = get(client, query(None)).await?;
    while next.is_some() {
        let page = get(client, query(next)).await?;
        entries.extend(page.entries);
        next = page.next;
    }
    Ok(entries)
}

/// Of times that are in order.
fn percentiles(times: &[Duration]) -> String {
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|share| {
        let place = (times.len().saturating_sub(1) as f64 * share) as usize;
        times.get(place).map_or(0.0, |it| it.as_secs_f64() * 1000.0)
    });
    format!("p50 {p50:.1} ms, p99 {p99:.1} ms, max {max:.1} ms")
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Report { per_s, length, latencies, ending_took } = self;
        let rate = latencies.len() as f64 / length.as_secs_f64();
        write!(f, "{per_s} actions/s: {rate:.0} tasks/s, {}", percentiles(latencies))?;
        ending_took.map_or(Ok(()), |took| write!(f, "; the lots had ended after {:.1} s", took.as_secs_f64()))
    }
}
