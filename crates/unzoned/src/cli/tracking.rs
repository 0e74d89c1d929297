//! `track-accounts` has everything put on its account's lists, mends what format 7 has left, and then tells erasures that those are whole.

use std::time::{Duration, Instant};

use anyhow::Context;
use serde_json::{Value, json};
use unzoned_api::host::{MEND, TRACK_ACCOUNTS, Tracking, mended_kinds};
use unzoned_api::{Key, Unsigned, code};
use unzoned_backup::{Keys, PageStart, Plan, list};
use unzoned_client::{Client, Error};

use super::exported::{KEYS_PER_TASK, Readers, send};
use super::login::Login;
use super::sweep::KEYS_PER_LIST;
use super::target::Target;

/// While nodes that have just started have yet to say what they run.
const RETRY_PAUSE: Duration = Duration::from_millis(250);
const TIME_TO_HEAR_OF_ALL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[command(mut_arg("operator", |flag| flag.hide(true)))]
pub(super) struct TrackAccounts {
    /// What becomes of messages and events that name no account
    #[arg(long, value_name = "WHAT")]
    unsigned: Choice,
    #[command(flatten)]
    readers: Readers,
    #[command(flatten)]
    login: Login,
    #[command(flatten)]
    target: Target,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Choice {
    /// DELETE such messages, the game's own too, and have erasures wait until such events have been read
    Forget,
    /// Leave them where no erasure finds them. That is right for a world that has always tracked accounts
    Keep,
}

impl TrackAccounts {
    pub fn run(self) -> anyhow::Result<()> {
        let login = self.login.of_operator();
        let world = self.target.find_for(&login)?;
        let remote = &world.remote;
        let plan = Plan { patience: self.target.patience(), ..Plan::new(remote.origin()) };
        let unsigned = match self.unsigned {
            Choice::Forget => Unsigned::Forget,
            Choice::Keep => Unsigned::Keep,
        };
        world.play(begin)?;
        let visit_all = |kind: &str, task: &str, args: &dyn Fn(&[Key]) -> Value| {
            let keys =
                kind.strip_suffix('*').map_or(Keys::OfKind(kind.into()), |it| Keys::WithPrefix(it.into()));
            let (mut after, mut visited) = (None, 0);
            loop {
                let listing = list(remote, &plan, keys.clone(), PageStart::After(after), KEYS_PER_LIST);
                let mut listing = remote.run(listing).context("cannot list")?;
                (world.play(async |client: &Client| visit(client, task, args, &listing.keys).await))
                    .context("it has stopped, and erasures go on waiting: run it again")?;
                visited += listing.keys.len();
                after = listing.keys.pop();
                if !listing.more {
                    return anyhow::Ok(visited);
                }
            }
        };
        let mut visited = 0;
        // First, since it may stop to ask for the readers.
        for kind in mended_kinds() {
            visited += visit_all(kind, MEND, &|keys| self.readers.mending(keys))?;
        }
        for kind in unsigned.kinds() {
            visited += visit_all(kind, TRACK_ACCOUNTS, &|keys| json!({"visit": keys}))?;
        }
        world.play(async |it: &Client| {
            Ok(it.call::<(), _>(TRACK_ACCOUNTS, &Tracking::End(unsigned)).await?)
        })?;
        say!("Visited {visited} objects. Erasures can now end");
        Ok(())
    }
}

async fn begin(client: &Client) -> anyhow::Result<()> {
    let began = Instant::now();
    loop {
        match client.call(TRACK_ACCOUNTS, &Tracking::Begin {}).await {
            Err(Error::Rejected(why))
                if why.code == code::UNFINISHED && began.elapsed() < TIME_TO_HEAR_OF_ALL =>
            {
                tokio::time::sleep(RETRY_PAUSE).await
            }
            outcome => return Ok(outcome?),
        }
    }
}

async fn visit(
    client: &Client,
    task: &str,
    args: &dyn Fn(&[Key]) -> Value,
    keys: &[Key],
) -> anyhow::Result<()> {
    for keys in keys.chunks(KEYS_PER_TASK) {
        send::<_, ()>(client, task, args, keys).await?;
    }
    Ok(())
}
