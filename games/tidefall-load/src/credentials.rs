//! How this process logs in: with `dev:` tokens, or with tokens that it signs, and over TLS.

use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, Result};
use unzoned_client::{Options, Trust};
use unzoned_control::local::SecretsFolder;
use unzoned_node::{Signer, read_key_file};

/// Longer than any run, since a player must be able to resume at its end.
const LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);

static ADOPTED: OnceLock<(Credentials, Option<Signer>, Trust)> = OnceLock::new();

#[derive(Clone, Debug, Default, clap::Args)]
#[command(about = None, long_about = None, next_help_heading = "Logging in")]
pub struct Credentials {
    /// Sign tokens with the nodes' secret [default: use `dev:` tokens]
    #[arg(long, global = true, value_name = "FILE")]
    token_secret_file: Option<PathBuf>,
    /// As the nodes have it
    #[arg(long, global = true, value_name = "NAME")]
    token_issuer: Option<String>,
    /// As the nodes have it
    #[arg(long, global = true, value_name = "NAME")]
    token_audience: Option<String>,
    /// The authorities to believe at wss:// addresses, as PEM [default: the system's]
    #[arg(long, global = true, value_name = "FILE")]
    ca_file: Option<PathBuf>,
}

impl Credentials {
    /// Takes what no flag gave from the folder of a secured cluster.
    pub fn or_from(mut self, secrets: Option<&SecretsFolder>) -> Credentials {
        self.token_secret_file = self.token_secret_file.or(secrets.map(SecretsFolder::login_secret));
        self.ca_file = self.ca_file.or(secrets.map(SecretsFolder::authorities));
        self
    }

    /// From now on, the whole process logs in so.
    pub fn adopt(self) -> Result<()> {
        let signer =
            |file: &PathBuf| Signer::new(file, self.token_issuer.clone(), self.token_audience.clone());
        let signer = self.token_secret_file.as_ref().map(signer).transpose()?;
        let trust =
            |file: &PathBuf| -> Result<Trust> { Ok(Trust::from_pem(read_key_file(file)?.as_bytes())?) };
        let trust = self.ca_file.as_ref().map(trust).transpose().context("cannot use --ca-file")?;
        ADOPTED.get_or_init(|| (self, signer, trust.unwrap_or_default()));
        Ok(())
    }
}

/// The flags with which a worker process logs in as this one does.
pub fn flags() -> Vec<OsString> {
    let Credentials { token_secret_file, token_issuer, token_audience, ca_file } = adopted().0.clone();
    let flags = [
        ("--token-secret-file", token_secret_file.map(OsString::from)),
        ("--token-issuer", token_issuer.map(OsString::from)),
        ("--token-audience", token_audience.map(OsString::from)),
        ("--ca-file", ca_file.map(OsString::from)),
    ];
    flags.into_iter().filter_map(|(flag, value)| Some([flag.into(), value?])).flatten().collect()
}

pub fn options(urls: impl IntoIterator<Item = impl Into<String>>, account: &str, operator: bool) -> Options {
    let (_, signer, trust) = adopted();
    let token = match signer {
        Some(signer) => signer.sign(account, operator, LIFETIME).expect("our accounts have plain names"),
        None => format!("{}:{account}", if operator { "dev-operator" } else { "dev" }),
    };
    Options { trust: trust.clone(), ..Options::new(urls, token) }
}

fn adopted() -> &'static (Credentials, Option<Signer>, Trust) {
    ADOPTED.get_or_init(Default::default)
}
