//! The certificate that a node shows to players.

use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

use super::renewed::Texts;

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds with a C compiler alone")]
pub fn server(texts: Texts<'_>) -> anyhow::Result<ServerConfig> {
    let [Some(chain), Some(key)] = texts else { bail!("pass both --tls-cert-file and --tls-key-file") };
    let chain = CertificateDer::pem_slice_iter(chain.as_bytes()).collect::<Result<Vec<_>, _>>();
    let chain = chain.context("--tls-cert-file is not PEM")?;
    ensure!(!chain.is_empty(), "--tls-cert-file holds no `BEGIN CERTIFICATE`");
    let key = PrivateKeyDer::from_pem_slice(key.as_bytes())
        .context("--tls-key-file must hold a private key in PEM, without a passphrase")?;
    // Not P-384, which would be the first choice, and makes a handshake several times dearer.
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    let mut config = ServerConfig::builder_with_provider(Arc::new(CryptoProvider {
        kx_groups,
        ..ring::default_provider()
    }))
    .with_safe_default_protocol_versions()?
    .with_no_client_auth()
    .with_single_cert(chain, key)
    .context("the key is not that of the first certificate")?;
    // Players who come back mostly go to another node, where a ticket of this one's is worth nothing.
    config.send_tls13_tickets = 0;
    Ok(config)
}
