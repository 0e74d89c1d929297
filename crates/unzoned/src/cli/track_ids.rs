//! `track-ids`: lists the ids and timers from before a game tracked accounts, so that they too can expire and be erased.

use std::io::BufRead;

use anyhow::Context;
use serde_json::json;
use unzoned_api::host::TRACK_IDS;
use unzoned_client::Client;

use super::login::Login;

/// Each may be another account's, whose list has to be fetched.
const IDS_PER_TASK: usize = 32;
const BOM: &[u8] = "\u{feff}".as_bytes();

#[derive(clap::Args)]
pub(super) struct TrackIds {
    #[command(flatten)]
    login: Login,
}

#[derive(serde::Deserialize)]
struct Exported {
    key: String,
}

impl TrackIds {
    pub fn run(self) -> anyhow::Result<()> {
        let mut input = std::io::stdin().lock();
        if input.fill_buf()?.starts_with(BOM) {
            input.consume(BOM.len());
        }
        let lines = serde_json::Deserializer::from_reader(input).into_iter::<Exported>();
        let keys = lines.map(|line| line.map(|it| it.key)).collect::<Result<Vec<_>, _>>();
        let keys = keys.context("the input must be what `export --kind '$id'` prints")?;
        self.login.of_operator().play(async |client: &Client| {
            for (done, keys) in keys.chunks(IDS_PER_TASK).enumerate() {
                let tracked = client.call::<(), _>(TRACK_IDS, &json!({"keys": keys})).await;
                tracked.with_context(|| format!("stopped after the first {} lines", done * IDS_PER_TASK))?;
            }
            println!("Tracked {} ids", keys.len());
            Ok(())
        })
    }
}
