//! The certificate that a node shows to players.

use anyhow::{Context, bail};
use tokio_rustls::rustls::ServerConfig;

use crate::security::{self, Texts};

pub fn server(texts: Texts<'_>) -> anyhow::Result<ServerConfig> {
    let [Some(chain), Some(key)] = texts else { bail!("pass both --tls-cert-file and --tls-key-file") };
    let (chain, key) = security::chain_and_key(chain, key, "tls")?;
    let mut config = ServerConfig::builder_with_provider(security::provider())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .context("the key is not that of the first certificate")?;
    // Players who come back mostly go to another node, where a ticket of this one's is worth nothing.
    config.send_tls13_tickets = 0;
    Ok(config)
}
