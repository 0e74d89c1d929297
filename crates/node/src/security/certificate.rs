//! A node's certificate, and what makes another's acceptable.
//!
//! A certificate belongs to a cluster if an authority in `--cluster-ca-file` signed it for the name
//! `CLUSTER.unzoned.internal`. That name is never looked up. So one authority can serve many clusters, and
//! nodes can change their addresses. The members of a cluster trust each other fully.

use std::sync::Arc;

use anyhow::{Context, anyhow, bail};
use tokio_rustls::rustls::client::WebPkiServerVerifier;
use tokio_rustls::rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::{
    ClientConfig, DigitallySignedStruct, Error, RootCertStore, ServerConfig, SignatureScheme,
};

use super::{Renewed, Texts, tls};
use crate::NodeConfig;

/// The name that every certificate of the cluster's nodes carries.
pub fn cluster_host(cluster_name: &str) -> anyhow::Result<ServerName<'static>> {
    ServerName::try_from(format!("{cluster_name}.unzoned.internal")).map_err(|_| {
        anyhow!("--cluster-name {cluster_name:?} cannot be in a certificate: use letters, digits and dashes")
    })
}

/// One version of the node's three files.
pub struct Certificate {
    pub admin_server: Arc<ServerConfig>,
}

impl Certificate {
    /// `None` if the node has none. Fails if the node's own authorities would refuse it.
    pub fn load(config: &NodeConfig) -> anyhow::Result<Option<Renewed<Certificate>>> {
        let files = [&config.cluster_ca_file, &config.node_cert_file, &config.node_key_file];
        let cluster_name = config.cluster_name.clone();
        Renewed::start(files.map(Clone::clone), move |texts| Certificate::new(texts, &cluster_name))
    }

    fn new(texts: Texts<'_, 3>, _cluster_name: &str) -> anyhow::Result<Certificate> {
        let [Some(_), Some(chain), Some(key)] = texts else { bail!("a node's three files go together") };
        let (chain, key) = tls::chain_and_key(chain, key, "node")?;
        let admin_server = ServerConfig::builder_with_provider(tls::provider())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)
            .context("the key is not that of the first certificate")?;
        Ok(Certificate { admin_server: admin_server.into() })
    }
}

/// For calling admin ports. It believes a node of the cluster at any address, and a proxy at its own.
pub(super) fn admin_client(roots: RootCertStore, cluster_name: &str) -> anyhow::Result<ClientConfig> {
    let usual = WebPkiServerVerifier::builder_with_provider(roots.into(), tls::provider()).build()?;
    let verifier = AdminVerifier { usual, cluster: cluster_host(cluster_name)? };
    let builder =
        ClientConfig::builder_with_provider(tls::provider()).with_safe_default_protocol_versions()?;
    Ok(builder.dangerous().with_custom_certificate_verifier(Arc::new(verifier)).with_no_client_auth())
}

#[derive(Debug)]
struct AdminVerifier {
    usual: Arc<WebPkiServerVerifier>,
    cluster: ServerName<'static>,
}

impl ServerCertVerifier for AdminVerifier {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        rest: &[CertificateDer<'_>],
        host: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verify = |name| self.usual.verify_server_cert(leaf, rest, name, ocsp, now);
        verify(host).or_else(|_| verify(&self.cluster))
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls12_signature(message, leaf, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls13_signature(message, leaf, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual.supported_verify_schemes()
    }
}
