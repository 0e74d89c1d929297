//! The flags with which a command logs in as a player.

mod one_world;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use unzoned_client::{Client, Options, Trust};
use unzoned_control::local::Addresses;
use unzoned_node::{Signer, read_key_file};

pub(super) use self::one_world::OneWorld;

const OPEN_TIMEOUT: Duration = Duration::from_secs(15);
const LOGOUT_TIMEOUT: Duration = Duration::from_secs(3);
const TOKEN_LIFETIME: Duration = Duration::from_secs(24 * 3600);

#[derive(clap::Args)]
pub(super) struct Login {
    /// The folder of `cluster up` or `dev`, or the nodes' ws:// addresses with commas between them
    #[arg(long, env = "UNZONED_CLUSTER", default_value = "unzoned-dev", value_name = "DIR|ADDRESSES")]
    cluster: String,
    /// Log in as this account, with a development token, or one signed with the secret in the cluster's folder
    #[arg(long = "as", value_name = "ACCOUNT", required_unless_present = "token")]
    account: Option<String>,
    /// With --as: log in as an operator
    #[arg(long, requires = "account")]
    operator: bool,
    /// Log in with this token, unless --as is given
    #[arg(long, env = "UNZONED_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// The authorities to believe at wss:// addresses, as PEM [default: the system's]
    #[arg(long, env = "UNZONED_CA_FILE", value_name = "FILE")]
    ca_file: Option<PathBuf>,
}

impl Login {
    /// As if --operator had been given.
    pub fn of_operator(self) -> Login {
        Login { operator: true, ..self }
    }

    /// The admin ports among them are for [`OneWorld`] alone.
    fn addresses(&self) -> anyhow::Result<Addresses> {
        Ok(self.cluster.parse()?)
    }

    /// Runs `play` in a session of its own, which is then ended, so that the game does not wait for a resume.
    pub fn play<R>(&self, play: impl AsyncFnOnce(&Client) -> anyhow::Result<R>) -> anyhow::Result<R> {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(self.in_a_session(play))
    }

    async fn in_a_session<R>(
        &self,
        play: impl AsyncFnOnce(&Client) -> anyhow::Result<R>,
    ) -> anyhow::Result<R> {
        let client = Client::open(self.options()?).await?;
        let outcome = play(&client).await;
        // If this fails, the session expires by itself.
        let _ = tokio::time::timeout(LOGOUT_TIMEOUT, client.log_out()).await;
        outcome
    }

    fn options(&self) -> anyhow::Result<Options> {
        let Addresses { play: urls, secrets, .. } = self.addresses()?;
        ensure!(!urls.is_empty(), "give the addresses that players use, like ws://host:7001/play");
        let token = match (&self.account, &secrets) {
            (None, _) => self.token.clone().unwrap_or_default(),
            (Some(account), Some(secrets)) => Signer::new(&secrets.login_secret(), None, None)?.sign(
                account,
                self.operator,
                TOKEN_LIFETIME,
            )?,
            (Some(account), None) => {
                format!("{}:{account}", if self.operator { "dev-operator" } else { "dev" })
            }
        };
        let ca_file = self.ca_file.clone().or(secrets.map(|secrets| secrets.authorities()));
        let trust = |file: PathBuf| anyhow::Ok(Trust::from_pem(read_key_file(&file)?.as_bytes())?);
        let trust = ca_file.map(trust).transpose().context("cannot use --ca-file")?.unwrap_or_default();
        Ok(Options { trust, open_timeout: OPEN_TIMEOUT, ..Options::new(urls, token) })
    }
}
