//! Whose certificates a client believes, at `wss://` addresses.

use std::sync::{Arc, LazyLock};

use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use crate::Error;

/// The default is the operating system's authorities. Clones are cheap.
#[derive(Clone, Debug, Default)]
pub struct Trust(Option<Arc<ClientConfig>>);

impl Trust {
    /// Believes these authorities, and no others.
    pub fn from_pem(certificates: &[u8]) -> Result<Trust, Error> {
        let mut roots = RootCertStore::empty();
        match roots.add_parsable_certificates(CertificateDer::pem_slice_iter(certificates).flatten()) {
            (0, _) => {
                Err(Error::CannotOpen("the authorities hold no `BEGIN CERTIFICATE` that can be read".into()))
            }
            _ => Ok(Trust(Some(config(roots)))),
        }
    }

    pub(crate) fn connector(&self) -> TlsConnector {
        static SYSTEM: LazyLock<Arc<ClientConfig>> = LazyLock::new(|| {
            let mut roots = RootCertStore::empty();
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
            config(roots)
        });
        self.0.clone().unwrap_or_else(|| SYSTEM.clone()).into()
    }
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds with a C compiler alone")]
fn config(roots: RootCertStore) -> Arc<ClientConfig> {
    // The cheapest first, since a key of that kind is made for every connection.
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1, ring::kx_group::SECP384R1];
    let builder = ClientConfig::builder_with_provider(Arc::new(CryptoProvider {
        kx_groups,
        ..ring::default_provider()
    }));
    let builder = builder.with_safe_default_protocol_versions().expect("ring has suites for each version");
    Arc::new(builder.with_root_certificates(roots).with_no_client_auth())
}
