//! Unzoned: nodes of `game.rs` with every setting at its default, and one session for each client.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;
use serde_json::json;
use tokio::runtime::Runtime;
use unzoned_api::Key;
use unzoned_client::{Client, Error};

use super::Args;
use super::load::{Clients, Gauge, Step, Tally};
use super::session::Session;
use super::system::{LONG_LADDER, System};
use super::workload::{STARTING_GOLD, Workload};
use crate::cluster::{Cluster, Game};
use crate::machine::runtime;

/// How many accounts one task opens or reads, and how many such tasks run at once.
const BATCH: usize = 100;
const BATCHES_AT_ONCE: usize = 32;

pub struct Unzoned {
    accounts: i32,
    compute_us: u64,
    sessions: Clients<Session>,
    runtime: Runtime,
    cluster: Cluster,
}

impl Unzoned {
    pub fn start(dir: &Path, args: &Args) -> Result<Unzoned> {
        let this = Unzoned {
            accounts: args.accounts,
            compute_us: args.compute_us,
            sessions: Clients::new()?,
            runtime: runtime()?,
            cluster: Cluster::up(
                Game::new(args.game.as_deref(), "peers-bank")?,
                dir,
                args.nodes,
                &args.settings,
            )?,
        };
        this.for_all_accounts::<()>("open", json!({ "gold": STARTING_GOLD }))?;
        Ok(this)
    }

    /// Runs an operator's task on batches of accounts, and returns each batch with its reply.
    fn for_all_accounts<R: DeserializeOwned + serde::Serialize>(
        &self,
        task: &str,
        args: serde_json::Value,
    ) -> Result<Vec<(Vec<i32>, R)>> {
        // A batch then mostly shares a home, so that a bulk load leaves each account at rest there.
        let mut accounts: Vec<i32> = (0..=self.accounts).collect();
        accounts.sort_by_cached_key(|account| Key::new("account", &account.to_string()).slot());
        let batches = stream::iter(accounts.chunks(BATCH).enumerate()).map(async |(number, batch)| {
            let mut args = args.clone();
            args["accounts"] = batch.into();
            let session = Client::open(self.cluster.options(number, "dev-operator:bench")).await?;
            Ok::<_, Error>((batch.to_vec(), session.call(task, &args).await?))
        });
        let replies = self.runtime.block_on(batches.buffer_unordered(BATCHES_AT_ONCE).try_collect());
        replies.with_context(|| format!("`{task}` failed"))
    }
}

impl System for Unzoned {
    fn version(&self) -> String {
        format!("Unzoned {}", env!("CARGO_PKG_VERSION"))
    }

    fn ladder(&self, _: Workload) -> &'static [usize] {
        LONG_LADDER
    }

    fn run(&mut self, step: &Step, gauge: &Gauge) -> Result<Tally> {
        let with_counters = || Ok(gauge()?.into_iter().chain(self.cluster.counters()?).collect());
        self.sessions.run(step, &with_counters, async |number| {
            Session::open(number, self.cluster.url(number), self.compute_us).await
        })
    }

    fn balances(&mut self) -> Result<Vec<Vec<i64>>> {
        let batches = self.for_all_accounts::<Vec<i64>>("balances", json!({}))?;
        let by_account: BTreeMap<i32, i64> =
            batches.into_iter().flat_map(|(accounts, gold)| accounts.into_iter().zip(gold)).collect();
        Ok(vec![by_account.into_values().collect()])
    }
}
