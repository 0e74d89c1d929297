//! `sweep` lists the objects of a kind, and has the game visit each. `drop-index` undoes an index's sweep.

use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use clap::value_parser;
use serde_json::json;
use unzoned_api::indexes::DROP_INDEX;
use unzoned_api::sweeps::{Progress, Run, SWEEP, Step};
use unzoned_api::{Handlers, code};
use unzoned_backup::{Keys, Listing, PageStart, Plan, list};
use unzoned_client::{Client, Error};
use unzoned_node::{AdminAccess, Inspection};

use super::admin::Admin;
use super::login::Login;
use super::output::{self, printable_key, table};
use super::target::Target;

/// Each list takes a pass over the kind.
pub(super) const KEYS_PER_LIST: usize = 500_000;
/// Players wait for a task that has their objects, so it is kept short.
const KEYS_PER_TASK: usize = 64;
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(mut_arg("operator", |flag| flag.hide(true)))]
pub(super) struct Sweep {
    /// One of the game's sweeps, or an index, such as listing.by_price. Without it, print how far each has got
    name: Option<String>,
    /// Begin anew, though it has begun or finished before. An index answers no query until it is full again
    #[arg(long, requires = "name")]
    again: bool,
    /// Visit at most this many objects a second
    #[arg(long, default_value_t = 5000, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    per_s: u32,
    #[command(flatten)]
    login: Login,
    #[command(flatten)]
    target: Target,
}

impl Sweep {
    pub fn run(mut self) -> anyhow::Result<()> {
        self.login = self.login.of_operator();
        let Some(name) = self.name.clone() else {
            let all = self.login.play(async |client: &Client| self.take(client, &Step::Look {}).await)?;
            output::print(&progress_table(&all))?;
            return Ok(());
        };
        let world = self.target.find_for(&self.login)?;
        let remote = &world.remote;
        let begin = Step::Begin { name: name.clone(), again: self.again };
        let mut progress = world.play(async |client: &Client| only(self.take(client, &begin).await?))?;
        while let Some(run) = progress.run.clone().filter(|run| !run.is_done) {
            let plan = Plan { patience: self.target.patience(), ..Plan::new(remote.origin()) };
            let listing =
                list(remote, &plan, Keys::OfKind(progress.kind), PageStart::At(run.reached), KEYS_PER_LIST);
            progress = (remote.run(listing).context("cannot list"))
                .and_then(|keys| world.play(async |it: &Client| self.visit(it, &name, run, &keys).await))
                .with_context(|| format!("the sweep has stopped: `sweep {name}` goes on from there"))?;
        }
        say!("{name}: {}", describe(progress.run.as_ref()));
        Ok(())
    }

    /// Keys that are rejected together are tried in halves, so that only one which fails by itself stops the sweep.
    async fn visit(
        &self,
        client: &Client,
        name: &str,
        mut from: Run,
        listing: &Listing,
    ) -> anyhow::Result<Progress> {
        let most = KEYS_PER_TASK.min(self.per_s.div_ceil(10) as usize);
        // A step names the key that follows its own, so the last of a list that has more is left to the next list.
        let (mut rest, beyond) = listing.keys.split_at(listing.keys.len() - usize::from(listing.more));
        let (mut count, mut reported) = (most, Instant::now());
        loop {
            let (keys, later) = rest.split_at(count.min(rest.len()));
            let (began, next) = (Instant::now(), later.first().or(beyond.first()).cloned());
            let step = Step::Visit { name: name.into(), from: from.clone(), keys: keys.into(), next };
            let progress = match (self.take(client, &step).await, keys) {
                (Ok(progress), _) => only(progress)?,
                (Err(error), [_, _, ..]) if matches!(error.downcast_ref(), Some(Error::Rejected(_))) => {
                    count = keys.len() / 2;
                    continue;
                }
                (Err(error), [key]) => return Err(error.context(format!("at {}", printable_key(key)))),
                (Err(error), _) => return Err(error),
            };
            let Some(run) = progress.run.clone().filter(|_| !later.is_empty()) else { return Ok(progress) };
            if reported.elapsed() >= REPORT_INTERVAL {
                unzoned_node::remark!("{} of about {} objects", run.visited, listing.total);
                reported = Instant::now();
            }
            (from, rest, count) = (run, later, most.min(count + count.div_ceil(8)));
            let share = Duration::from_secs(keys.len() as u64) / self.per_s;
            tokio::time::sleep(share.saturating_sub(began.elapsed())).await;
        }
    }

    async fn take(&self, client: &Client, step: &Step) -> anyhow::Result<Vec<Progress>> {
        let patience = self.target.patience();
        let answered = async {
            loop {
                match client.call(SWEEP, step).await {
                    Err(Error::Rejected(why)) if why.code == "unavailable" => {
                        tokio::time::sleep(RETRY_PAUSE).await
                    }
                    outcome => return outcome,
                }
            }
        };
        match tokio::time::timeout(patience, answered).await {
            Ok(Err(Error::Rejected(why))) if why.code == code::UNKNOWN_TASK => {
                bail!("the build that the cluster runs has no sweeps and no indexes")
            }
            Ok(outcome) => Ok(outcome?),
            Err(_) => bail!("the cluster has taken no step in {} s", patience.as_secs()),
        }
    }
}

/// How far each of this build's sweeps has got, by the inspector. So it takes no login.
pub(super) fn look(game: &Handlers, access: &AdminAccess, cluster: &str) -> anyhow::Result<Vec<Progress>> {
    game.sweeps(|key| {
        let cluster = cluster.parse()?;
        let answer =
            Admin::new(access, &cluster)?.ask_any(&cluster, "api/object", &[("key", key.as_str())])?;
        let stored = serde_json::from_str::<Inspection>(&answer)?.stored;
        Ok(stored.map(|it| serde_json::from_str(it.value.get())).transpose()?)
    })
}

pub(super) fn progress_table(all: &[Progress]) -> String {
    let row = |it: &Progress| vec![it.name.clone(), it.kind.clone(), describe(it.run.as_ref())];
    table(["SWEEP", "KIND", "PROGRESS"], all.iter().map(row))
}

fn only(mut all: Vec<Progress>) -> anyhow::Result<Progress> {
    all.pop().context("the cluster has not said how far the sweep has got")
}

fn describe(run: Option<&Run>) -> String {
    match run {
        None => "not begun".into(),
        Some(Run { is_done: true, visited, .. }) => format!("done, after {visited} objects"),
        Some(Run { visited, .. }) => format!("not finished, after {visited} objects"),
    }
}

#[derive(clap::Args)]
#[command(mut_arg("operator", |flag| flag.hide(true)))]
pub(super) struct DropIndex {
    /// Such as listing.by_price
    name: String,
    #[command(flatten)]
    login: Login,
}

impl DropIndex {
    pub fn run(self) -> anyhow::Result<()> {
        let DropIndex { name, login } = self;
        let drop = async |client: &Client| Ok(client.call(DROP_INDEX, &json!({"name": name})).await?);
        let had_it: bool = login.of_operator().play(drop)?;
        anyhow::ensure!(
            had_it,
            "the world has no index {name:?}. A name has the kind first, as in listing.by_price"
        );
        say!("Dropped {name}. Its objects are being deleted");
        Ok(())
    }
}
