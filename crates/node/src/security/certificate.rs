//! A node's own certificate, and the TLS settings that come of it.
//!
//! A certificate belongs to a cluster if an authority in `--cluster-ca-file` signed it for the name
//! `CLUSTER.unzoned.internal`. That name is never looked up. So one authority can serve many clusters, and
//! nodes can change their addresses. The members of a cluster trust each other fully.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, anyhow, bail};
use tokio_rustls::rustls::client::Resumption;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, TrustAnchor, UnixTime};
use tokio_rustls::rustls::version::TLS13;
use tokio_rustls::rustls::{ClientConfig, Error, RootCertStore, ServerConfig};
use unzoned_control::Trust;

use super::files::read_key_file;
use super::verifiers::Members;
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
    pub members: Arc<Members>,
    pub peer_server: Arc<ServerConfig>,
    pub peer_client: Arc<ClientConfig>,
    pub admin_server: Arc<ServerConfig>,
    /// When the first certificate of the chain runs out, in seconds since the Unix epoch.
    pub expires_s: u64,
    chain: Vec<CertificateDer<'static>>,
    trust: Trust,
    texts: [String; 3],
}

impl Certificate {
    /// `None` if the node has none. Fails if the node's own authorities would refuse it.
    pub fn load(config: &NodeConfig) -> anyhow::Result<Option<Renewed<Certificate>>> {
        let cluster_name = config.cluster_name.clone();
        Renewed::start(files(config), move |texts| Certificate::new(texts, &cluster_name))
    }

    /// Reads files for the node's clients. Its own three are as it has them in use, so that none takes up what it refused.
    pub fn reader(
        config: &NodeConfig,
        certificate: Option<Renewed<Certificate>>,
    ) -> impl Fn(&Path) -> anyhow::Result<String> + use<> {
        let files = files(config);
        move |path| match certificate.as_ref().zip(files.iter().position(|it| it.as_deref() == Some(path))) {
            Some((certificate, at)) => Ok(certificate.get().texts[at].clone()),
            None => read_key_file(path),
        }
    }

    pub fn new(texts: Texts<'_, 3>, cluster_name: &str) -> anyhow::Result<Certificate> {
        let [Some(ca), Some(chain), Some(key)] = texts else { bail!("a node's three files go together") };
        let texts = [ca, chain, key].map(String::from);
        let (roots, host) = (tls::authorities(ca, "--cluster-ca-file")?, cluster_host(cluster_name)?);
        let (chain, key) = tls::chain_and_key(chain, key, "node")?;
        let members = Arc::new(Members::new(roots.clone(), host.clone())?);
        members.check(&chain, UnixTime::now()).map_err(|error| anyhow!(own_flaw(error)))?;
        let has_signed = |anchor: &&TrustAnchor<'static>| {
            let alone = Members::new(RootCertStore { roots: vec![(*anchor).clone()] }, host.clone());
            alone.is_ok_and(|it| it.check(&chain, UnixTime::now()).is_ok())
        };
        let trust = Trust {
            signer: roots.roots.iter().find(has_signed).map(fingerprint),
            believes: roots.roots.iter().map(fingerprint).collect(),
            ..Trust::default()
        };

        let server = || ServerConfig::builder_with_provider(tls::provider());
        let admin_server = (server().with_safe_default_protocol_versions()?.with_no_client_auth())
            .with_single_cert(chain.clone(), key.clone_key())
            .context("--node-key-file is not the key of the first certificate")?;
        let mut peer_server = (server().with_protocol_versions(&[&TLS13])?)
            .with_client_cert_verifier(members.clone())
            .with_single_cert(chain.clone(), key.clone_key())?;
        let mut peer_client = tls::client(roots)?.with_client_auth_cert(chain.clone(), key)?;
        // Every link shows its certificates anew.
        (peer_server.send_tls13_tickets, peer_client.resumption) = (0, Resumption::disabled());
        Ok(Certificate {
            members,
            peer_server: peer_server.into(),
            peer_client: peer_client.into(),
            admin_server: admin_server.into(),
            expires_s: chain.iter().filter_map(expiry_s).min().unwrap_or(0),
            chain,
            trust,
            texts,
        })
    }

    /// For the cluster map. Fails once the certificate has expired.
    pub fn trust(&self) -> Result<Trust, String> {
        self.members.check(&self.chain, UnixTime::now()).map(|()| self.trust.clone()).map_err(own_flaw)
    }
}

fn files(config: &NodeConfig) -> [Option<PathBuf>; 3] {
    [&config.cluster_ca_file, &config.node_cert_file, &config.node_key_file].map(Clone::clone)
}

fn own_flaw(error: Error) -> String {
    match error {
        Error::InvalidCertificate(flaw) => format!("this node's certificate {}", tls::describe(&flaw)),
        other => format!("this node's certificate is of no use: {other}"),
    }
}

/// Of the key, so that it outlasts a renewal of the authority's own certificate.
fn fingerprint(authority: &TrustAnchor<'_>) -> String {
    format!("{:016x}", xxhash_rust::xxh3::xxh3_64(&authority.subject_public_key_info))
}

fn expiry_s(certificate: &CertificateDer<'_>) -> Option<u64> {
    x509_parser::parse_x509_certificate(certificate).ok()?.1.validity().not_after.timestamp().try_into().ok()
}
