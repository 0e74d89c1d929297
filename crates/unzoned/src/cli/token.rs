//! `token`: signs a token with a shared secret. A real game has its own login service do that.

use std::path::PathBuf;
use std::time::Duration;

use unzoned_node::{NodeConfig, Signer};

#[derive(clap::Args)]
pub(super) struct Token {
    /// Whom the token logs in as
    account: String,
    /// Make it an operator's
    #[arg(long)]
    operator: bool,
    /// How long it is good for
    #[arg(long, default_value_t = 3600, value_name = "SECONDS")]
    lifetime_s: u64,
    /// The nodes' file of secrets. Its first line signs
    #[arg(long, env = "UNZONED_TOKEN_SECRET_FILE", value_name = "FILE")]
    token_secret_file: PathBuf,
    /// As the nodes have it
    #[arg(long, env = "UNZONED_TOKEN_ISSUER", value_name = "NAME")]
    token_issuer: Option<String>,
    /// As the nodes have it
    #[arg(long, env = "UNZONED_TOKEN_AUDIENCE", value_name = "NAME")]
    token_audience: Option<String>,
    /// As the nodes have it
    #[arg(long, env = "UNZONED_TOKEN_OPERATOR_CLAIM", value_name = "NAME")]
    #[arg(default_value_t = NodeConfig::default().token_operator_claim)]
    token_operator_claim: String,
}

impl Token {
    pub fn run(self) -> anyhow::Result<()> {
        let signer = Signer::new(&self.token_secret_file, self.token_issuer, self.token_audience)?
            .with_operator_claim(self.token_operator_claim);
        say!("{}", signer.sign(&self.account, self.operator, Duration::from_secs(self.lifetime_s))?);
        Ok(())
    }
}
