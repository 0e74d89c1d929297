//! Players who only watch the cheapest lots of a kind. Each page that they are shown is held against the record.

use std::collections::hash_map::{Entry, HashMap};
use std::fmt;
use std::sync::{Arc, Mutex, RwLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use unzoned::Bytes;
use unzoned::indexes::Found;
use unzoned_client::{Client, Event, Options, Reply, live_key};

use super::player::{KINDS, get};
use super::record::{Deed, Lot, Outcome, Span, lot};
use super::{AT_ONCE, percentiles};
use crate::{CHEAPEST, Listing, cheapest, search};

/// How long the last pages may take to come.
const PATIENCE: Duration = Duration::from_secs(10);

type Page = Vec<(Lot, u64)>;
/// With its time. A page is kept once, however many are shown it. `None` if the watch has ended.
type Sighting = (Duration, Option<Arc<Bytes>>);

pub struct Watchers(Vec<Watcher>);

struct Watcher {
    client: Client,
    kind: u32,
    since: Duration,
    sightings: Arc<Mutex<Vec<Sighting>>>,
}

/// How long after the answer to a purchase, a withdrawal or a new price each watcher still had the lot as it had been.
pub struct Lags(Vec<Duration>);

impl Watchers {
    /// They are dealt evenly to the kinds.
    pub(super) async fn start(
        count: usize,
        epoch: Instant,
        options: impl Fn(usize) -> Options,
    ) -> Result<Watchers> {
        let pages =
            Vec::from_iter((0..KINDS).map(|_| Arc::new(RwLock::new(HashMap::<Bytes, Arc<Bytes>>::new()))));
        let join = async |number: usize| {
            let (kind, sightings) = (number as u32 % KINDS + 1, Arc::new(Mutex::new(Vec::new())));
            let (pages, noted) = (pages[kind as usize - 1].clone(), sightings.clone());
            let listener = move |event| {
                let Event::Changed { sight, received_at, .. } = event else { return };
                let page = sight.ok().flatten().map(|Reply(bytes)| {
                    let known = pages.read().expect("nobody panics").get(&bytes).cloned();
                    let add = || {
                        pages
                            .write()
                            .expect("nobody panics")
                            .entry(bytes.clone())
                            .or_insert(bytes.into())
                            .clone()
                    };
                    known.unwrap_or_else(add)
                });
                noted.lock().expect("nobody panics").push((received_at - epoch, page));
            };
            let (client, since) = (Client::open_with(options(number), listener).await?, epoch.elapsed());
            client.follow(&live_key("cheapest", &cheapest(kind))?)?;
            anyhow::Ok(Watcher { client, kind, since, sightings })
        };
        stream::iter(0..count).map(join).buffered(8 * AT_ONCE).try_collect().await.map(Watchers)
    }

    /// Call it once the play is over.
    pub(super) async fn await_the_last_pages(&self) -> Result<()> {
        let (deadline, mut last) = (Instant::now() + PATIENCE, Vec::new());
        for Watcher { client, kind, .. } in self.0.iter().take(KINDS as usize) {
            last.push(page(&get(client, search(*kind, u64::MAX, None, CHEAPEST)).await?));
        }
        for Watcher { kind, sightings, .. } in &self.0 {
            let shown = || sightings.lock().expect("nobody panics").last().and_then(|(_, page)| page.clone());
            while shown().map(|it| decode(&it)).transpose()?.as_ref() != Some(&last[*kind as usize - 1]) {
                ensure!(Instant::now() < deadline, "a watcher of {kind} has not been shown the last page");
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
        Ok(())
    }

    /// Each page must have stood at some moment since the watcher's last. For one watcher of each kind it must lack no lot either.
    pub(super) fn check(&self, outcome: &Outcome) -> Result<Lags> {
        let (mut known, mut lags, mut reads) = (HashMap::new(), Vec::new(), Vec::new());
        for (number, Watcher { kind, since, sightings, .. }) in self.0.iter().enumerate() {
            let (mut earliest, mut outdated_at) = (*since, Duration::MAX);
            for (at, bytes) in sightings.lock().expect("nobody panics").iter() {
                let bytes = bytes.as_ref().with_context(|| format!("a watch of {kind} has ended"))?;
                if let Entry::Vacant(place) = known.entry(Arc::as_ptr(bytes)) {
                    let lots = decode(bytes)?;
                    place.insert((outcome.may_have_stood(&lots)?, lots));
                }
                let (stood, lots) = &known[&Arc::as_ptr(bytes)];
                earliest = earliest.max(stood.sent);
                let span = Span { sent: earliest, answered: stood.answered.min(*at) };
                ensure!(
                    span.sent <= span.answered,
                    "a page of {kind} at {at:?} is torn, or goes backwards: {lots:?}"
                );
                lags.extend(at.checked_sub(std::mem::replace(&mut outdated_at, stood.answered)));
                if number < KINDS as usize {
                    let whole_below = lots.get(CHEAPEST - 1).map_or(u64::MAX, |&(_, price)| price);
                    reads.push((span, Deed::Saw { kind: *kind, whole_below, lots: lots.clone() }));
                }
            }
        }
        outcome.check_reads(reads.iter().map(|(span, deed)| (*span, deed)).collect())?;
        lags.sort_unstable();
        Ok(Lags(lags))
    }
}

fn decode(bytes: &Bytes) -> Result<Page> {
    Ok(page(&Reply(bytes.clone()).decode()?))
}

fn page(found: &Found<Listing>) -> Page {
    found.entries.iter().map(|(name, it)| (lot(name), it.price)).collect()
}

impl fmt::Display for Lags {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} changes were shown after {}", self.0.len(), percentiles(&self.0))
    }
}
