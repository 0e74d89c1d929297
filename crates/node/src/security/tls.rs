//! What all uses of TLS share: the ciphers, reading PEM, and failures in plain words.

use std::error::Error;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Context, ensure};
use tokio::net::TcpStream;
use tokio_rustls::rustls::client::WantsClientCert;
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{
    self, AlertDescription as Alert, CertificateError as Flaw, ClientConfig, ConfigBuilder, RootCertStore,
};
use x509_parser::time::ASN1Time;

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds with a C compiler alone")]
pub fn provider() -> Arc<CryptoProvider> {
    // Not P-384, which would be the first choice, and makes a handshake several times dearer.
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    Arc::new(CryptoProvider { kx_groups, ..ring::default_provider() })
}

pub fn client(roots: RootCertStore) -> anyhow::Result<ConfigBuilder<ClientConfig, WantsClientCert>> {
    let builder = ClientConfig::builder_with_provider(provider()).with_safe_default_protocol_versions()?;
    Ok(builder.with_root_certificates(roots))
}

/// `stem` is how the two flags begin: `tls` stands for `--tls-cert-file` and `--tls-key-file`.
pub fn chain_and_key(
    chain: &str,
    key: &str,
    stem: &str,
) -> anyhow::Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>)> {
    let chain = certificates(chain, &format!("--{stem}-cert-file"))?;
    let key = PrivateKeyDer::from_pem_slice(key.as_bytes())
        .with_context(|| format!("--{stem}-key-file must hold a private key in PEM, without a passphrase"))?;
    Ok((chain, key))
}

/// Whether this machine's clock is within the dates of each. The library's own check panics beyond the year 9999.
pub fn is_current(chain: &[CertificateDer<'_>]) -> bool {
    chain.iter().filter_map(|it| x509_parser::parse_x509_certificate(it).ok()).all(|(_, it)| {
        let span = it.validity().not_before.timestamp()..=it.validity().not_after.timestamp();
        UNIX_EPOCH.elapsed().is_ok_and(|now| span.contains(&(now.as_secs() as i64)))
    })
}

pub fn authorities(pem: &str, flag: &str) -> anyhow::Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    for certificate in certificates(pem, flag)? {
        roots.add(certificate).with_context(|| format!("{flag} holds a damaged certificate"))?;
    }
    Ok(roots)
}

fn certificates(pem: &str, flag: &str) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let all = CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<Vec<_>, _>>();
    let all = all.with_context(|| format!("{flag} is not PEM"))?;
    ensure!(!all.is_empty(), "{flag} holds no `BEGIN CERTIFICATE`");
    Ok(all)
}

/// Why a handshake failed, if TLS is behind `error`. "It" is the other side.
pub fn explain(error: &(dyn Error + 'static)) -> Option<String> {
    let refusal = |why: &str| format!("it refused our certificate, {why}");
    Some(match find(error)? {
        rustls::Error::InvalidCertificate(flaw) => format!("its certificate {}", describe(flaw)),
        rustls::Error::NoCertificatesPresented => "it showed no certificate".into(),
        rustls::Error::AlertReceived(Alert::UnknownCA | Alert::DecryptError) => {
            refusal("which no authority that it trusts has signed")
        }
        rustls::Error::AlertReceived(Alert::CertificateExpired) => {
            refusal("which by its clock has expired, or is not valid yet")
        }
        rustls::Error::AlertReceived(Alert::BadCertificate | Alert::UnsupportedCertificate) => {
            refusal("which is not for a node of its cluster")
        }
        rustls::Error::AlertReceived(Alert::CertificateRequired) => "it wants a certificate".into(),
        rustls::Error::InvalidMessage(_) => "it does not speak TLS".into(),
        other => format!("TLS failed: {other}"),
    })
}

/// The rest of a sentence about a certificate.
pub fn describe(flaw: &Flaw) -> String {
    match flaw {
        // Two authorities may have one name, and then it is the signature that does not fit.
        Flaw::UnknownIssuer | Flaw::BadSignature => {
            "was signed by no authority in --cluster-ca-file: is it another cluster's?".into()
        }
        Flaw::ExpiredContext { not_after, .. } => {
            match ASN1Time::from_timestamp(not_after.as_secs() as i64) {
                Ok(time) => format!("expired at {time}: renew it"),
                Err(_) => "has expired: renew it".into(),
            }
        }
        Flaw::NotValidYet | Flaw::NotValidYetContext { .. } => "is not valid yet: check the clocks".into(),
        Flaw::NotValidForNameContext { expected, presented } => format!(
            "is not for {}, but for {}: is it another cluster's? See --cluster-name",
            expected.to_str(),
            presented.join(", ").replace("DnsName", "").replace("IpAddress", "").replace(['(', '"', ')'], "")
        ),
        Flaw::InvalidPurpose | Flaw::InvalidPurposeContext { .. } => {
            "is not a node's, which must be good for both serverAuth and clientAuth".into()
        }
        other => format!("is of no use: {other}"),
    }
}

fn find<'a>(error: &'a (dyn Error + 'static)) -> Option<&'a rustls::Error> {
    // The source of an I/O error is that of what it wraps, so `source` would step over that.
    let wrapped = error.downcast_ref::<std::io::Error>().and_then(|error| error.get_ref());
    error.downcast_ref().or_else(|| find(wrapped.map(|inner| inner as _).or(error.source())?))
}

/// Whether what a caller sends first is a TLS handshake. Takes nothing from the stream.
pub async fn is_next(stream: &TcpStream) -> std::io::Result<bool> {
    let mut first = [0, 3];
    if stream.peek(&mut first).await? == 0 {
        return Err(std::io::Error::new(std::io::ErrorKind::UnexpectedEof, "it hung up"));
    }
    Ok(first == [u8::from(rustls::ContentType::Handshake), 3])
}
