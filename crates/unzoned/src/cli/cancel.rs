//! `cancel`: deletes timers. Each deletion is an operator's task, so the timer either runs or is deleted.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures_util::{StreamExt, stream};
use serde_json::json;
use unzoned_api::host::{CANCEL_TASK, TIMER_KIND};
use unzoned_api::{Key, code};
use unzoned_cell::request::SESSION_KIND;
use unzoned_client::{Client, Error};
use unzoned_node::AdminAccess;

use super::login::{Login, OneWorld};
use super::output;
use super::stuck::Listing;

const IN_FLIGHT: usize = 64;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
#[command(mut_arg("operator", |flag| flag.hide(true)))]
pub(super) struct Cancel {
    /// Timers as `stuck` lists them, in single quotes, or only what follows the slash
    #[arg(value_name = "TIMER", required_unless_present = "task", conflicts_with = "task")]
    timers: Vec<String>,
    /// Every timer that `stuck` lists with this task. --cluster then needs an admin address too
    #[arg(long, value_name = "NAME")]
    task: Option<String>,
    /// Also take sessions, whose hooks are stuck. Each is ended if it is still overdue, and no further hook of it runs
    #[arg(long)]
    end_sessions: bool,
    #[command(flatten)]
    login: Login,
    #[command(flatten)]
    access: AdminAccess,
}

impl Cancel {
    pub fn run(self) -> anyhow::Result<()> {
        let login = self.login.of_operator();
        let Some(task) = self.task else {
            let timers = checked(self.timers.iter().map(|text| key(text)), self.end_sessions)?;
            return login.play(async |client: &Client| cancel_all(client, &timers).await);
        };
        let world = OneWorld::find(&login, &self.access, ANSWER_TIMEOUT)?;
        let listing = Listing::gather_patiently(&world.remote);
        let timers = listing.stuck.iter().filter(|it| it.task == task).map(|it| it.anchor.clone());
        let timers = checked(timers, self.end_sessions)?;
        // Even with none, since that says nothing if the list is another world's.
        world.play(async |client: &Client| cancel_all(client, &timers).await)?;
        if timers.is_empty() {
            listing.check_whole()?;
            bail!("no stuck task is named {task:?}, so nothing was cancelled. `stuck` lists them");
        }
        listing.check_whole()
    }
}

fn key(text: &str) -> Key {
    if text.contains('/') { text.into() } else { Key::new(TIMER_KIND, text) }
}

fn checked(timers: impl Iterator<Item = Key>, ends_sessions: bool) -> anyhow::Result<Vec<Key>> {
    let timers = Vec::from_iter(timers);
    timers.iter().try_for_each(|key| check_kind(key, ends_sessions))?;
    Ok(timers)
}

async fn cancel_all(client: &Client, timers: &[Key]) -> anyhow::Result<()> {
    let mut outcomes =
        stream::iter(timers).map(async |timer| (timer, cancel(client, timer).await)).buffered(IN_FLIGHT);
    let mut failures = 0;
    while let Some((timer, outcome)) = outcomes.next().await {
        match outcome {
            Ok(true) => _ = output::print(&format!("{timer}: cancelled"))?,
            Ok(false) => {
                output::print(&format!("{timer}: no such {}. It has run, or been cancelled", noun(timer)))?;
            }
            Err(error) => {
                unzoned_node::remark!("{timer}: {error:#}");
                failures += 1;
            }
        }
    }
    ensure!(failures == 0, "{failures} of {} may not be cancelled. It is safe to try again", timers.len());
    Ok(())
}

fn check_kind(key: &Key, ends_sessions: bool) -> anyhow::Result<()> {
    match key.kind() {
        TIMER_KIND => Ok(()),
        SESSION_KIND if ends_sessions => Ok(()),
        SESSION_KIND => bail!(
            "nothing was cancelled: {key} is a session, and its hook cannot be cancelled unless the session \
             ends too, with no `on_leave`. Add --end-sessions for that"
        ),
        _ => bail!("nothing was cancelled: {key} is not a timer. Put '$timer/NAME' in single quotes"),
    }
}

fn noun(key: &Key) -> &'static str {
    if key.kind() == SESSION_KIND { "session" } else { "timer" }
}

/// Whether there was such a timer.
async fn cancel(client: &Client, timer: &Key) -> anyhow::Result<bool> {
    let answer = client.call(CANCEL_TASK, &json!({ noun(timer): timer.name() }));
    match tokio::time::timeout(ANSWER_TIMEOUT, answer).await.context("no answer came")? {
        Err(Error::Rejected(rejection)) if rejection.code == code::UNKNOWN_TASK => {
            bail!("only an operator may cancel: log in with an operator's token")
        }
        answer => Ok(answer?),
    }
}
