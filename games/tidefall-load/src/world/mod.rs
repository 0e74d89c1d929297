//! A cluster's world as an operator sees it: seeding it in bulk, and reading it back.

pub mod batches;
mod digest;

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

use crate::audit::{Audit, Expected, Findings};
use crate::check::settlements::Settled;
use crate::model::Model;
use crate::object::{Kind, Object};
use crate::progress::Progress;
use batches::Group;

/// How many tasks each session has in flight.
const PIPELINE: usize = 2;
/// How long one task may go unanswered, or stay `unavailable`.
const PATIENCE: Duration = Duration::from_secs(120);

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
            Some(Charter { size: Size { players, accounts }, .. }) => bail!(
                "this world is only partly seeded; finish it with \
                 `tidefall-load seed --players {players} --accounts {accounts}`"
            ),
            None => bail!("this world is empty; fill it with `tidefall-load seed`"),
        }
    }

    /// Seeds whatever is missing, which may be nothing.
    pub fn seed(&self, size: Size) -> Result<()> {
        let charter = self.once(|| operator::begin_seeding(size))?;
        ensure!(
            charter.size == size,
            "this world was made for {}, not for {size}; ask for its size, or start a cluster in a new folder",
            charter.size
        );
        if !charter.seeded {
            let kinds: Vec<_> = Kind::iter().collect();
            let mut progress = Progress::of_objects("seeding", count(size, &kinds));
            let task = move |group: &Group| operator::seed(size, group.batch());
            self.in_bulk(
                size,
                &kinds,
                task,
                |group, ()| Ok(group.numbers.len()),
                |seeded| progress.advance(seeded),
            )?;
            self.once(operator::finish_seeding)?;
            progress.finish();
        }
        Ok(())
    }

    /// The whole world, for a run to start from.
    pub fn opening(&self, size: Size) -> Result<Model> {
        let (mut model, mut missing) = (Model::new(size), None);
        self.read_all("reading the world", size, |object, found| match found {
            Some(found) => model.adopt(object, found.entry),
            None => missing = Some(object),
        })?;
        missing.map_or(Ok(model), |object| {
            Err(anyhow!("the world is damaged: {object} was seeded, and is gone"))
        })
    }

    pub fn settled(&self, size: Size) -> Result<Settled> {
        let mut settled = Settled::new();
        self.survey(size, &[Kind::Lot], |lot, found| {
            settled.extend(found.and_then(|found| Some((lot.number, found.settlement?))));
        })?;
        Ok(settled)
    }

    pub fn audit(&self, size: Size, expected: Option<&Expected>) -> Result<Findings> {
        let mut audit = Audit::new(size, expected);
        self.read_all("auditing", size, |object, found| audit.take(object, found.as_ref()))?;
        Ok(audit.finish())
    }

    fn read_all(
        &self,
        why: &'static str,
        size: Size,
        mut take: impl FnMut(Object, Option<Found>),
    ) -> Result<()> {
        let kinds: Vec<_> = Kind::iter().collect();
        let mut progress = Progress::of_objects(why, count(size, &kinds));
        self.survey(size, &kinds, |object, found| {
            take(object, found);
            progress.advance(1);
        })?;
        progress.finish();
        Ok(())
    }

    fn survey(&self, size: Size, kinds: &[Kind], mut take: impl FnMut(Object, Option<Found>)) -> Result<()> {
        let task = |group: &Group| operator::survey(group.batch());
        self.in_bulk(size, kinds, task, decode, |all| {
            all.into_iter().for_each(|(object, found)| take(object, found))
        })
    }

    /// Sends a task for each group of objects. `digest` runs on many threads, and `take` on this one.
    fn in_bulk<T: Task<Reply: DeserializeOwned + Send> + Send + Sync, D: Send + 'static>(
        &self,
        size: Size,
        kinds: &[Kind],
        task: impl Fn(&Group) -> T + Copy + Send + Sync + 'static,
        digest: fn(&Group, T::Reply) -> Result<D>,
        mut take: impl FnMut(D),
    ) -> Result<()> {
        let lanes = batches::lanes(size, kinds);
        let (results, mut inbox) = mpsc::channel(lanes.len());
        // Dropping the set on an error stops the other lanes.
        let mut running = JoinSet::new();
        for (lane, groups) in lanes.into_iter().enumerate() {
            let (session, results) = (open(self.urls.clone(), lane), results.clone());
            let work = async move {
                let client = &match session.await {
                    Ok(client) => client,
                    Err(error) => return drop(results.send(Err(error)).await),
                };
                let calls = groups
                    .into_iter()
                    .map(|group| async move { digest(&group, call(client, task(&group)).await?) });
                let mut digests = stream::iter(calls).buffered(PIPELINE);
                while let Some(digest) = digests.next().await {
                    let _ = results.send(digest).await;
                }
            };
            running.spawn_on(work, self.runtime.handle());
        }
        drop(results);
        while let Some(digest) = inbox.blocking_recv() {
            take(digest?);
        }
        self.runtime.block_on(running.join_all());
        Ok(())
    }

    fn once<T: Task<Reply: DeserializeOwned>>(&self, task: impl FnOnce() -> T) -> Result<T::Reply> {
        self.runtime.block_on(async { call(&open(self.urls.clone(), 0).await?, task()).await })
    }
}

/// Pairs the reply to a `survey` with the objects that were asked for.
pub fn decode(group: &Group, digests: Vec<Option<unzoned::Bytes>>) -> Result<Vec<(Object, Option<Found>)>> {
    ensure!(digests.len() == group.numbers.len(), "`survey` answered for the wrong number of objects");
    let objects = group.numbers.iter().map(|&number| group.kind.at(number));
    let decode = |object, digest: Option<unzoned::Bytes>| digest.map(|digest| Found::decode(object, &digest));
    objects.zip(digests).map(|(object, digest)| Ok((object, decode(object, digest).transpose()?))).collect()
}

fn count(size: Size, kinds: &[Kind]) -> u64 {
    kinds.iter().map(|kind| u64::from(kind.count(size))).sum()
}

async fn open(mut urls: Vec<String>, lane: usize) -> Result<Client> {
    let first = lane % urls.len();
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
