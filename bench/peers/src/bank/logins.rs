//! Many players log in at once, and each makes a transfer. How long does that take, and how much memory?

use std::io::{BufRead, BufReader, Read};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use unzoned_client::Client;

use super::load::Teller;
use super::session::Session;
use super::workload::{STARTING_GOLD, Transfer};
use crate::cluster::{Cluster, Game};
use crate::{interrupt, machine};

/// A process may be limited to 20,000 files, and a node keeps some for itself.
const PLAYERS_PER_NODE: usize = 15_000;
const AT_ONCE_PER_NODE: usize = 256;
const ACCOUNTS: usize = 100;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 300_000)]
    players: usize,
    /// Where the nodes keep their data
    #[arg(long, default_value = "/var/tmp")]
    under: PathBuf,
    /// Flags for `cluster up`
    #[arg(last = true)]
    settings: Vec<String>,
}

/// The players of one node.
#[derive(clap::Args)]
pub struct Share {
    url: String,
    node: usize,
    players: usize,
}

pub fn measure(args: &Args) -> Result<()> {
    interrupt::catch()?;
    let (folder, nodes) =
        (machine::data_folder(&args.under)?, args.players.div_ceil(PLAYERS_PER_NODE).max(3));
    let cluster = Cluster::up(Game::new(None, "peers-bank")?, folder.path(), nodes, &args.settings)?;
    machine::runtime()?.block_on(async {
        let accounts = json!({ "accounts": Vec::from_iter(0..ACCOUNTS), "gold": STARTING_GOLD });
        Client::open(cluster.options(0, "dev-operator:bench")).await?.call::<(), _>("open", &accounts).await
    })?;

    let (each, before_kib, began) = (args.players.div_ceil(nodes), cluster.resident_kib()?, Instant::now());
    let start = |node: usize| {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["logins-share", cluster.url(node), &node.to_string(), &each.to_string()]);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()
    };
    let mut shares = (0..nodes).map(start).collect::<Result<Vec<_>, _>>()?;
    for share in &mut shares {
        let mut said = BufReader::new(share.stdout.take().context("it has no output")?).lines();
        ensure!(said.next().is_some(), "some players were not served");
    }
    let (took, grown_kib) = (began.elapsed(), cluster.resident_kib()?.saturating_sub(before_kib));
    let (players, kib) = (nodes * each, grown_kib as f64 / (nodes * each) as f64);
    println!(
        "{players} players on {nodes} nodes were logged in and served in {took:.1?}, at {kib:.1} KiB each"
    );
    Ok(shares.iter_mut().try_for_each(|share| share.wait().map(drop))?)
}

/// Prints a line once all are served, and keeps them connected until its input ends.
pub fn play(&Share { ref url, node, players }: &Share) -> Result<()> {
    let from = (2 * node % ACCOUNTS) as i32;
    let logins = stream::iter(node * players..(node + 1) * players).map(async |player| {
        let mut session = Session::open(player, url, 0).await?;
        session.commit(&[Transfer { from, to: from + 1, gold: 1, fee: 0 }]).await.map(|_| session)
    });
    let runtime = machine::runtime()?;
    let sessions: Vec<Session> = runtime.block_on(logins.buffer_unordered(AT_ONCE_PER_NODE).try_collect())?;
    println!("{}", sessions.len());
    Ok(std::io::stdin().read_to_end(&mut Vec::new()).map(drop)?)
}
