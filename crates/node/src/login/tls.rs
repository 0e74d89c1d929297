//! The certificate that a node shows to players.

use std::cell::Cell;

use anyhow::{Context, bail, ensure};
use tokio_rustls::rustls::ServerConfig;

use crate::security::{self, Texts};

/// Reads the files at the start, and after each change. A node starts even with a certificate that is out of date, since
/// its cells need its replicas, but never changes to one.
pub fn reader() -> impl Fn(Texts<'_>) -> anyhow::Result<ServerConfig> {
    let is_start = Cell::new(true);
    move |texts| server(texts, is_start.replace(false))
}

fn server(texts: Texts<'_>, is_start: bool) -> anyhow::Result<ServerConfig> {
    let [Some(chain), Some(key)] = texts else { bail!("pass both --tls-cert-file and --tls-key-file") };
    let (chain, key) = security::chain_and_key(chain, key, "tls")?;
    if !security::tls::is_current(&chain) {
        let why = "a certificate in --tls-cert-file has expired, or is not valid yet";
        ensure!(is_start, why);
        tracing::warn!("players cannot connect: {why}");
    }
    let mut config = ServerConfig::builder_with_provider(security::provider())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .context("the key is not that of the first certificate")?;
    // Players who come back mostly go to another node, where a ticket of this one's is worth nothing.
    config.send_tls13_tickets = 0;
    Ok(config)
}

#[cfg(test)]
mod tests {
    use rcgen::{CertificateParams, KeyPair, date_time_ymd};

    #[test]
    fn a_node_starts_with_an_expired_certificate_but_changes_only_to_a_valid_one() {
        let (key, read) = (KeyPair::generate().unwrap(), super::reader());
        let until = |year| {
            let mut terms = CertificateParams::default();
            terms.not_after = date_time_ymd(year, 1, 1);
            terms.self_signed(&key).unwrap().pem()
        };
        let chains = [until(2001), until(4001), until(2001), until(4001) + &until(2001)];
        let taken = chains.map(|chain| read([Some(&chain), Some(&key.serialize_pem())]).is_ok());
        assert_eq!(taken, [true, true, false, false]);
    }
}
