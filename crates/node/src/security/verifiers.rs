//! Which names a certificate must have. All else about it is left to rustls's own verifiers.

use std::sync::Arc;

use tokio_rustls::rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use tokio_rustls::rustls::client::{WebPkiServerVerifier, verify_server_name};
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use tokio_rustls::rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use tokio_rustls::rustls::{
    ClientConfig, DigitallySignedStruct, DistinguishedName, Error, RootCertStore, SignatureScheme,
};

use super::tls;

/// The methods that the two traits share, passed on to a field.
macro_rules! signatures_by {
    ($usual:ident) => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            leaf: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.$usual.verify_tls12_signature(message, leaf, signature)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            leaf: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.$usual.verify_tls13_signature(message, leaf, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.$usual.supported_verify_schemes()
        }
    };
}

/// Tells the nodes of a cluster from whoever else its authorities have signed for.
#[derive(Debug)]
pub struct Members {
    pub host: ServerName<'static>,
    callers: Arc<dyn ClientCertVerifier>,
    called: Arc<WebPkiServerVerifier>,
}

impl Members {
    pub fn new(roots: RootCertStore, host: ServerName<'static>) -> anyhow::Result<Members> {
        let roots = Arc::new(roots);
        let callers = WebPkiClientVerifier::builder_with_provider(roots.clone(), tls::provider()).build()?;
        let called = WebPkiServerVerifier::builder_with_provider(roots, tls::provider()).build()?;
        Ok(Members { host, callers, called })
    }

    /// Whether the chain would do at both ends of a link.
    pub fn check(&self, chain: &[CertificateDer<'_>], at: UnixTime) -> Result<(), Error> {
        let (leaf, rest) = chain.split_first().ok_or(Error::NoCertificatesPresented)?;
        self.called.verify_server_cert(leaf, rest, &self.host, &[], at)?;
        self.verify_client_cert(leaf, rest, at).map(drop)
    }

    /// For calling admin ports. It believes a node of the cluster at any address, and a proxy at its own.
    pub fn admin_client(self) -> anyhow::Result<ClientConfig> {
        let builder =
            ClientConfig::builder_with_provider(tls::provider()).with_safe_default_protocol_versions()?;
        Ok(builder.dangerous().with_custom_certificate_verifier(Arc::new(self)).with_no_client_auth())
    }
}

impl ClientCertVerifier for Members {
    fn verify_client_cert(
        &self,
        leaf: &CertificateDer<'_>,
        rest: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let verified = self.callers.verify_client_cert(leaf, rest, now)?;
        verify_server_name(&ParsedCertificate::try_from(leaf)?, &self.host).map(|()| verified)
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    signatures_by!(callers);
}

impl ServerCertVerifier for Members {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        rest: &[CertificateDer<'_>],
        dialled: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verify = |name| self.called.verify_server_cert(leaf, rest, name, ocsp, now);
        verify(dialled).or_else(|_| verify(&self.host))
    }

    signatures_by!(called);
}
