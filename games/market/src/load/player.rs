//! One trader: what it sends, and what it notes of each answer.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use rand::Rng;
use rand::rngs::SmallRng;
use serde::Serialize;
use serde::de::DeserializeOwned;
use unzoned::{Ref, Task};
use unzoned_client::{Client, Error};

use super::record::{Deed, Diary, Span, lot};
use crate::{Listing, buy, reprice, search, sell, withdraw};

pub const KINDS: u32 = 200;
const PAGE: usize = 20;
const DEAREST: u64 = 10_000;
const DAY_MS: u64 = 24 * 3_600_000;

pub struct Player {
    pub client: Client,
    pub rng: SmallRng,
    pub diary: Diary,
    /// Some may have been bought.
    lots: Vec<Ref<Listing>>,
    epoch: Instant,
}

/// The task's reply, or the code of a rejection that is among the `expected`. What is `unavailable` is sent again.
pub async fn ask<T: Task<Reply: DeserializeOwned + Serialize>>(
    client: &Client,
    task: T,
    expected: &[&'static str],
) -> Result<Result<T::Reply, &'static str>> {
    loop {
        match client.call(T::NAME, &task).await {
            Ok(reply) => return Ok(Ok(reply)),
            Err(Error::Rejected(why)) if why.code == "unavailable" => {}
            Err(Error::Rejected(why)) if let Some(code) = expected.iter().find(|it| **it == why.code) => {
                return Ok(Err(code));
            }
            Err(error) => bail!("`{}` has failed: {error}", T::NAME),
        }
    }
}

pub async fn get<T: Task<Reply: DeserializeOwned + Serialize>>(client: &Client, task: T) -> Result<T::Reply> {
    Ok(ask(client, task, &[]).await?.expect("no rejection is expected"))
}

impl Player {
    pub fn new(client: Client, rng: SmallRng, epoch: Instant) -> Player {
        Player { client, rng, diary: Diary::new(), lots: Vec::new(), epoch }
    }

    /// By Zipf's law, near enough: the first is wanted twice as often as the second.
    fn kind(&mut self) -> u32 {
        (f64::from(KINDS + 1).powf(self.rng.random()) as u32).clamp(1, KINDS)
    }

    fn price(&mut self) -> u64 {
        self.rng.random_range(1..=DEAREST)
    }

    fn note(&mut self, sent: Duration, deed: Deed) {
        self.diary.push((Span { sent, answered: self.epoch.elapsed() }, deed));
    }

    /// 40% search, 25% sell, 20% search and buy, and 15% reprice or withdraw. Each is one or two tasks.
    pub async fn act(&mut self) -> Result<()> {
        match self.rng.random_range(0..100) {
            0..40 => self.search().await.map(drop),
            40..65 => self.sell().await,
            65..85 => self.buy().await,
            _ if self.lots.is_empty() => self.sell().await,
            85..95 => self.reprice().await,
            _ => self.withdraw().await,
        }
    }

    pub async fn sell(&mut self) -> Result<()> {
        let (kind, price, sent) = (self.kind(), self.price(), self.epoch.elapsed());
        let name = get(&self.client, sell(kind, price, DAY_MS)).await?;
        self.note(sent, Deed::Sold { lot: lot(&name), kind, price });
        self.lots.push(name);
        Ok(())
    }

    async fn search(&mut self) -> Result<Vec<(Ref<Listing>, Listing)>> {
        let (kind, at_most, sent) = (self.kind(), self.price(), self.epoch.elapsed());
        let found = get(&self.client, search(kind, at_most, None, PAGE)).await?.entries;
        let is_in_order = found.is_sorted_by(|one, next| (one.1.price, &one.0) < (next.1.price, &next.0));
        let is_wanted = found.iter().all(|(_, it)| it.kind == kind && it.price <= at_most);
        ensure!(
            is_in_order && is_wanted && found.len() <= PAGE,
            "a search for {kind} up to {at_most} gave {found:?}"
        );
        let whole_below = found.get(PAGE - 1).map_or(at_most + 1, |(_, last)| last.price);
        let lots = found.iter().map(|(name, it)| (lot(name), it.price)).collect();
        self.note(sent, Deed::Saw { kind, whole_below, lots });
        Ok(found)
    }

    async fn buy(&mut self) -> Result<()> {
        let found = self.search().await?;
        let Some((name, listing)) = found.get(self.rng.random_range(0..found.len().max(1))) else {
            return Ok(());
        };
        let (lot, price, sent) = (lot(name), listing.price, self.epoch.elapsed());
        let deed = match ask(&self.client, buy(name.clone(), price), &["not_found", "too_late"]).await? {
            Ok(()) => Deed::Took { lot, paid: Some(price) },
            Err(code) => Deed::Missed { lot, price: (code == "too_late").then_some(price) },
        };
        self.note(sent, deed);
        Ok(())
    }

    async fn reprice(&mut self) -> Result<()> {
        let name = self.lots.swap_remove(self.rng.random_range(0..self.lots.len()));
        let (lot, price, sent) = (lot(&name), self.price(), self.epoch.elapsed());
        let answer = ask(&self.client, reprice(name.clone(), price), &["not_found"]).await?;
        self.note(sent, answer.map_or(Deed::Missed { lot, price: None }, |()| Deed::Repriced { lot, price }));
        self.lots.extend(answer.ok().map(|()| name));
        Ok(())
    }

    async fn withdraw(&mut self) -> Result<()> {
        let name = self.lots.swap_remove(self.rng.random_range(0..self.lots.len()));
        let (lot, sent) = (lot(&name), self.epoch.elapsed());
        let answer = ask(&self.client, withdraw(name), &["not_found"]).await?;
        self.note(
            sent,
            answer.map_or(Deed::Missed { lot, price: None }, |()| Deed::Took { lot, paid: None }),
        );
        Ok(())
    }
}
