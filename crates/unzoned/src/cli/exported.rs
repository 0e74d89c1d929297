//! `track-ids` and `mend`: each gives one of the runtime's tasks the keys of the objects that `export` has printed.

use std::io::BufRead;

use anyhow::{Context, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use unzoned_api::code;
use unzoned_api::host::{COUNT, MEND, TRACK_IDS};
use unzoned_client::{Client, Error};

use super::login::Login;

/// Each may be another account's, whose list has to be fetched.
pub(super) const KEYS_PER_TASK: usize = 32;
const BOM: &[u8] = "\u{feff}".as_bytes();

#[derive(clap::Args)]
pub(super) struct WithExported {
    #[command(flatten)]
    login: Login,
}

#[derive(clap::Args)]
pub(super) struct Mend {
    #[command(flatten)]
    exported: WithExported,
    #[command(flatten)]
    readers: Readers,
}

#[derive(clap::Args)]
pub(super) struct Readers {
    /// The operators as whom events were read. Only their ids and sessions lose replies that look like batches of events
    #[arg(long, value_name = "NAME")]
    read_as: Vec<String>,
}

impl Readers {
    /// The arguments of [`MEND`].
    pub fn mending(&self, keys: &[impl Serialize]) -> Value {
        json!({"keys": keys, "read_as": self.read_as})
    }
}

impl Mend {
    pub fn run(self) -> anyhow::Result<()> {
        let report = |count| say!("Checked {count} objects, and mended any that needed it");
        self.exported.run(MEND, |keys| self.readers.mending(keys), "@outbox", report)
    }
}

#[derive(serde::Deserialize)]
struct Exported {
    key: String,
}

impl WithExported {
    pub fn track_ids(self) -> anyhow::Result<()> {
        self.run(TRACK_IDS, |keys| json!({"keys": keys}), "$id", |count| say!("Tracked {count} ids"))
    }

    fn run(
        self,
        task: &str,
        args: impl Fn(&[String]) -> Value,
        usual_kind: &str,
        report: fn(usize),
    ) -> anyhow::Result<()> {
        let mut input = std::io::stdin().lock();
        if input.fill_buf()?.starts_with(BOM) {
            input.consume(BOM.len());
        }
        let lines = serde_json::Deserializer::from_reader(input).into_iter::<Exported>();
        let keys = lines.map(|line| line.map(|it| it.key)).collect::<Result<Vec<_>, _>>();
        let keys =
            keys.with_context(|| format!("the input must be what `export --kind '{usual_kind}'` prints"))?;
        self.login.of_operator().play(async |client: &Client| {
            let mut found = 0;
            for (done, keys) in keys.chunks(KEYS_PER_TASK).enumerate() {
                let stopped = || format!("stopped after the first {} lines", done * KEYS_PER_TASK);
                let counts = send(client, COUNT, |keys| json!({"keys": keys}), keys).await;
                send::<_, ()>(client, task, &args, keys).await.with_context(stopped)?;
                found += counts.with_context(stopped)?.iter().sum::<usize>();
            }
            // An export does not say whose it is, and its objects may have gone since.
            let missing = keys.len() - found;
            ensure!(
                found > 0 || missing == 0,
                "none of the {missing} objects is in this world. Unless all have gone since, the export is another \
                 world's: give `export` the same --cluster"
            );
            report(found);
            if missing > 0 {
                say!("{missing} more are not in this world. They have gone since the export, or it is another world's");
            }
            Ok(())
        })
    }
}

/// Sends the keys one at a time if their objects are too much for one task, as a few full sessions are.
pub(super) async fn send<K, R: Serialize + DeserializeOwned>(
    client: &Client,
    task: &str,
    args: impl Fn(&[K]) -> Value,
    keys: &[K],
) -> Result<Vec<R>, Error> {
    let call = async |keys: &[K]| client.call::<R, _>(task, &args(keys)).await;
    match call(keys).await {
        Err(Error::Rejected(rejection)) if rejection.code == code::TOO_LARGE => {
            let mut replies = Vec::new();
            for key in keys.chunks(1) {
                replies.push(call(key).await?);
            }
            Ok(replies)
        }
        outcome => outcome.map(|reply| vec![reply]),
    }
}
