//! The only way for a command to use both a session and the admin ports. It proves that they are of one world.
//!
//! Ids and sessions' names are no proof, since a copy has the same. So each session has a random number echoed, and the
//! admin ports must show that reply in it.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use serde_json::{Value, json};
use unzoned_api::host::{ECHO, SESSION_KIND};
use unzoned_api::{Key, code};
use unzoned_client::{Client, Error};
use unzoned_node::{AdminAccess, Remote};

use super::Login;

const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// A leader that has just been replaced may show an old value.
const LOOKS: u32 = 5;

pub(in crate::cli) struct OneWorld<'a> {
    login: &'a Login,
    pub remote: Remote,
    patience: Duration,
}

impl<'a> OneWorld<'a> {
    /// `login` must be an operator's.
    pub fn find(login: &'a Login, access: &AdminAccess, patience: Duration) -> anyhow::Result<OneWorld<'a>> {
        let addresses = login.addresses()?;
        let remote = Remote::find(access.client(&addresses)?, &addresses.admin)?.within(&addresses).quiet();
        Ok(OneWorld { login, remote, patience })
    }

    /// As [`Login::play`]. Each session is proved anew, since it may be opened at another of the addresses.
    pub fn play<R>(&self, play: impl AsyncFnOnce(&Client) -> anyhow::Result<R>) -> anyhow::Result<R> {
        self.remote.run(self.login.in_a_session(async |client: &Client| {
            self.prove(client).await?;
            play(client).await
        }))
    }

    async fn prove(&self, client: &Client) -> anyhow::Result<()> {
        let (number, began) = (rand::random(), Instant::now());
        let unanswered = || format!("the cluster has not answered in {} s", self.patience.as_secs());
        tokio::time::timeout(self.patience, echo(client, number)).await.ok().with_context(unanswered)??;
        let (session, mut looks) = (Key::new(SESSION_KIND, client.session()), 0);
        while looks < LOOKS {
            match self.remote.inspect(&session).await.filter(|it| !it.may_lag).map(|it| it.stored) {
                Some(Some(stored)) if has_reply(&serde_json::from_str(stored.value.get())?, number) => {
                    return Ok(());
                }
                Some(_) => looks += 1,
                None => ensure!(began.elapsed() < self.patience, unanswered()),
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
        bail!(
            "the ws:// address and the admin address in --cluster are of different worlds: give the addresses of one"
        )
    }
}

async fn echo(client: &Client, number: u64) -> anyhow::Result<u64> {
    loop {
        match client.call(ECHO, &json!({"number": number})).await {
            Err(Error::Rejected(why)) if why.code == "unavailable" => tokio::time::sleep(RETRY_PAUSE).await,
            Err(Error::Rejected(why)) if why.code == code::UNKNOWN_TASK => {
                bail!("only an operator may do this: log in with an operator's token")
            }
            answer => return Ok(answer?),
        }
    }
}

fn has_reply(session: &Value, number: u64) -> bool {
    session["unacknowledged"].as_array().into_iter().flatten().any(|answer| answer["reply"] == number)
}
