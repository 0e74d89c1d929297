//! A cluster's world as an operator sees it: seeding it in bulk, and reading it back.

pub mod batches;
mod digest;
mod seeding;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::{StreamExt, stream};
use serde::de::DeserializeOwned;
use strum::IntoEnumIterator;
use tidefall::Size;
use tidefall::operator::{self, Charter};
use tokio::runtime::Runtime;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use unzoned::Task;
use unzoned_client::{Client, Error};

pub use digest::Found;

use crate::audit::{self, Audit, Expected, Findings};
use crate::check::settlements::Settled;
use crate::fleet::survey::{Survey, Surveyor};
use crate::model::Model;
use crate::object::{Kind, Object};
use crate::play::Share;
use crate::progress::Progress;
use batches::{Group, Lane};

/// How many sessions work at once, each on a lane of its own.
const SESSIONS: usize = 32;
/// How many tasks each session has in flight.
const PIPELINE: usize = 2;
/// How long one task may go unanswered, or stay `unavailable`.
const PATIENCE: Duration = Duration::from_secs(120);

type Results<D> = mpsc::Sender<Result<D>>;

pub struct World {
    urls: Vec<String>,
    runtime: Runtime,
}

impl World {
    pub fn at(urls: &[String]) -> Result<World> {
        ensure!(!urls.is_empty(), "--cluster has no address for players; add one like ws://HOST:7001/play");
        Ok(World { urls: urls.to_vec(), runtime: Runtime::new()? })
    }

    /// `None` if seeding has not begun.
    pub fn charter(&self) -> Result<Option<Charter>> {
        self.once(operator::charter)
    }

    /// The size of a world that must have been seeded already.
    pub fn size(&self) -> Result<Size> {
        match self.charter()? {
            Some(Charter { size, seeded: true }) => Ok(size),
            Some(Charter { size: Size { players, accounts, shrunk }, .. }) => bail!(
                "this world is only partly seeded; finish it with \
                 `tidefall-load seed --players {players} --accounts {accounts}{}`",
                if shrunk { " --shrunk" } else { "" }
            ),
            None => bail!("this world is empty; fill it with `tidefall-load seed`"),
        }
    }

    /// The whole world, for a run to start from.
    pub fn opening(&self, size: Size) -> Result<Model> {
        let (mut model, mut missing) = (Model::new(size), None);
        self.read("reading the world", size, Share::ALL, |object, found| match found {
            Some(found) => model.adopt(object, found.entry),
            None => missing = Some(object),
        })?;
        missing.map_or(Ok(model), |object| {
            Err(anyhow!("the world is damaged: {object} was seeded, and is gone"))
        })
    }

    pub fn settled(&self, size: Size) -> Result<Settled> {
        Ok(self.lots(size)?.0)
    }

    /// Those that are settled, and whether no lot has ever been written.
    pub fn lots(&self, size: Size) -> Result<(Settled, bool)> {
        let (mut settled, mut are_new) = (Settled::new(), true);
        self.survey(size, batches::lanes(size, &[Kind::Lot]), |lot, found| {
            are_new &= found.as_ref().is_some_and(|found| found.entry.rev == 0);
            settled.extend(found.and_then(|found| Some((lot.number, found.settlement?))));
        })?;
        Ok((settled, are_new))
    }

    pub fn audit(&self, size: Size, expected: Option<&Expected>) -> Result<Findings> {
        let mut audit = Audit::new(size, expected);
        self.read("auditing", size, Share::ALL, |object, found| audit.take(object, found.as_ref()))?;
        Ok(audit.finish())
    }

    pub fn audit_share(&self, size: Size, share: Share) -> Result<Survey> {
        let mut surveyor = Surveyor::new(size, share);
        self.read("auditing", size, share, |object, found| surveyor.take(object, found))?;
        Ok(surveyor.finish())
    }

    fn read(
        &self,
        why: &'static str,
        size: Size,
        share: Share,
        mut take: impl FnMut(Object, Option<Found>),
    ) -> Result<()> {
        let kinds: Vec<_> = Kind::iter().collect();
        let mut lanes =
            batches::lanes_where(size, &kinds, |it, lane| audit::must_read(size, share, it, lane));
        // What every share reads, they do not all read at the same moment.
        let first = lanes.len() * share.index as usize / share.of as usize;
        lanes.rotate_left(first);
        let mut progress = Progress::of_objects(why, batches::objects_in(&lanes));
        self.survey(size, lanes, |object, found| {
            take(object, found);
            progress.advance(1);
        })?;
        progress.finish();
        Ok(())
    }

    fn survey(
        &self,
        size: Size,
        lanes: Vec<Lane>,
        mut take: impl FnMut(Object, Option<Found>),
    ) -> Result<()> {
        let read = move |client: Client, lane: Lane, results: Results<_>| async move {
            let client = &client;
            let calls = lane.into_iter().map(|group| async move {
                decode(size, &group, call(client, operator::survey(group.batch())).await?)
            });
            let mut answers = stream::iter(calls).buffered(PIPELINE);
            while let Some(answer) = answers.next().await {
                let _ = results.send(Ok(answer?)).await;
            }
            Ok(())
        };
        self.on_lanes(lanes, read, |all| all.into_iter().for_each(|(object, found)| take(object, found)))
    }

    /// Has [`SESSIONS`] sessions work through the lanes. `work` runs on many threads, and `take` on this one.
    fn on_lanes<D: Send + 'static, F: Future<Output = Result<()>> + Send>(
        &self,
        mut lanes: Vec<Lane>,
        work: impl Fn(Client, Lane, Results<D>) -> F + Copy + Send + Sync + 'static,
        mut take: impl FnMut(D),
    ) -> Result<()> {
        lanes.retain(|lane| !lane.is_empty());
        let (sessions, lanes) = (lanes.len().min(SESSIONS), Arc::new(Mutex::new(lanes.into_iter())));
        let (results, mut inbox) = mpsc::channel(SESSIONS);
        // Dropping the set on an error stops the other sessions.
        let mut running = JoinSet::new();
        // Other machines may be doing the same, and should not all pick the same nodes.
        let first = rand::random_range(0..self.urls.len());
        for nth in first..first + sessions {
            let (session, lanes, results) = (open(self.urls.clone(), nth), lanes.clone(), results.clone());
            let next = move || lanes.lock().expect("taking a lane does not panic").next();
            let session = async move {
                let all = async {
                    let client = session.await?;
                    while let Some(lane) = next() {
                        work(client.clone(), lane, results.clone()).await?;
                    }
                    Ok(())
                };
                if let Err(error) = all.await {
                    let _ = results.send(Err(error)).await;
                }
            };
            running.spawn_on(session, self.runtime.handle());
        }
        drop(results);
        while let Some(result) = inbox.blocking_recv() {
            take(result?);
        }
        self.runtime.block_on(running.join_all());
        Ok(())
    }

    fn once<T: Task<Reply: DeserializeOwned>>(&self, task: impl FnOnce() -> T) -> Result<T::Reply> {
        self.runtime.block_on(async { call(&open(self.urls.clone(), 0).await?, task()).await })
    }
}

/// Pairs the reply to a `survey` with the objects that were asked for.
pub fn decode(
    size: Size,
    group: &Group,
    digests: Vec<Option<unzoned::Bytes>>,
) -> Result<Vec<(Object, Option<Found>)>> {
    ensure!(digests.len() == group.numbers.len(), "`survey` answered for the wrong number of objects");
    let objects = group.numbers.iter().map(|&number| group.kind.at(number));
    let decode =
        |object, digest: Option<unzoned::Bytes>| digest.map(|digest| Found::decode(size, object, &digest));
    objects.zip(digests).map(|(object, digest)| Ok((object, decode(object, digest).transpose()?))).collect()
}

async fn open(mut urls: Vec<String>, nth: usize) -> Result<Client> {
    let first = nth % urls.len();
    urls.rotate_left(first);
    Client::open(crate::credentials::options(urls, "tidefall-load", true)).await.context(
        "cannot log in as an operator; is the cluster up? Without --insecure on its nodes, pass --token-secret-file",
    )
}

/// Every operator task is safe to repeat, so one that was `unavailable` is sent again.
async fn call<T: Task<Reply: DeserializeOwned>>(client: &Client, task: T) -> Result<T::Reply> {
    let answered = async {
        loop {
            match client.call(T::NAME, &task).await {
                Err(Error::Rejected(rejection)) if rejection.code == "unavailable" => {
                    tokio::time::sleep(Duration::from_millis(200)).await;
                }
                answer => return answer,
            }
        }
    };
    let answer = tokio::time::timeout(PATIENCE, answered).await.map_err(|_| {
        anyhow!("the cluster did not finish the task `{}` in {PATIENCE:?}; see `tidefall status`", T::NAME)
    })?;
    answer.with_context(|| format!("the operator task `{}` failed", T::NAME))
}
