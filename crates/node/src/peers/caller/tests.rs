//! What each end of a link is told, for each way in which a certificate can be wrong.

use std::time::{Duration, SystemTime};

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use tokio::net::TcpListener;
use tokio_rustls::rustls::pki_types::PrivateKeyDer;
use unzoned_control::{ClusterId, Profile};

use super::*;
use crate::security::{self, Certificate, Renewed};

type Authority = CertifiedIssuer<'static, KeyPair>;

const OURS: &str = "ours.unzoned.internal";

fn authority() -> Authority {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap()
}

fn issue(authority: &Authority, host: &str, has_expired: bool) -> (rcgen::Certificate, KeyPair) {
    let (mut params, key) = (CertificateParams::new([host.into()]).unwrap(), KeyPair::generate().unwrap());
    if has_expired {
        params.not_after = (SystemTime::now() - Duration::from_secs(60)).into();
    }
    (params.signed_by(&key, authority).unwrap(), key)
}

fn load(authority: &Authority, (leaf, key): (rcgen::Certificate, KeyPair)) -> anyhow::Result<Certificate> {
    Certificate::new([Some(&authority.pem()), Some(&leaf.pem()), Some(&key.serialize_pem())], "ours")
}

fn member(authority: &Authority) -> Option<Certificate> {
    Some(load(authority, issue(authority, OURS, false)).unwrap())
}

/// One who believes the cluster's nodes, and shows what no node would load.
fn intruder(authority: &Authority, shown: Option<(rcgen::Certificate, KeyPair)>) -> Option<Certificate> {
    let mut certificate = member(authority)?;
    let client = security::client(security::authorities(&authority.pem(), "").unwrap()).unwrap();
    certificate.peer_client = Arc::new(match shown {
        Some((leaf, key)) => {
            let key = PrivateKeyDer::try_from(key.serialize_der()).unwrap();
            client.with_client_auth_cert(vec![leaf.into()], key).unwrap()
        }
        None => client.with_no_client_auth(),
    });
    Some(certificate)
}

/// What the caller and the called would log.
async fn meet(calling: Option<Certificate>, called: Option<Certificate>) -> [String; 2] {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut map = ClusterMap::new(ClusterId(1));
    let to = map.register(Profile { peer: listener.local_addr().unwrap().to_string(), ..Profile::default() });
    let maps = watch::channel(Arc::new(map)).1;
    let [calling, called] = [(NodeId(9), calling), (to, called)].map(|(id, certificate)| Caller {
        id,
        build: Build::default(),
        lock: Lock(certificate.map(Renewed::fixed)),
        guard: None,
        maps: maps.clone(),
    });
    let answer = async { called.answer(listener.accept().await?.0).await.map(drop) };
    let (said, heard) = tokio::join!(async { calling.call(to, None).await.map(drop) }, answer);
    [said, heard].map(|outcome| outcome.map_or_else(|error| error.to_string(), |()| "linked".into()))
}

#[tokio::test]
async fn both_ends_learn_why_a_certificate_is_refused() {
    let (ours, theirs) = (authority(), authority());
    let showing = |authority, host, has_expired| intruder(&ours, Some(issue(authority, host, has_expired)));
    for (calling, called, mentions) in [
        (member(&ours), member(&ours), ["linked", "linked"]),
        (member(&theirs), member(&ours), ["signed by no authority", "no authority that it trusts"]),
        (showing(&theirs, OURS, false), member(&ours), ["no authority that it trusts", "by no authority"]),
        (showing(&ours, OURS, true), member(&ours), ["has expired", "expired at"]),
        (showing(&ours, "next.unzoned.internal", false), member(&ours), ["of its cluster", "next.unzoned"]),
        (intruder(&ours, None), member(&ours), ["wants a certificate", "showed no certificate"]),
        (None, member(&ours), ["only one of the two has TLS", "only one of the two has TLS"]),
        (member(&ours), None, ["does not speak TLS", "only one of the two has TLS"]),
    ] {
        let words = meet(calling, called).await;
        assert!(words.iter().zip(mentions).all(|(words, it)| words.contains(it)), "{mentions:?}: {words:?}");
    }
}

#[tokio::test]
async fn a_call_that_is_dropped_is_told_from_one_that_is_refused() {
    for certificate in [None, member(&authority())] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let maps = watch::channel(Arc::new(ClusterMap::new(ClusterId(1)))).1;
        let lock = Lock(certificate.map(Renewed::fixed));
        let called = Caller { id: NodeId(1), build: Build::default(), lock, guard: None, maps };
        drop(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap());
        let error = called.answer(listener.accept().await.unwrap().0).await.err().unwrap();
        assert!(stream::is_hang_up(&error), "{error}");
    }
}

#[test]
fn a_node_does_not_take_up_a_certificate_that_the_others_would_refuse() {
    let ours = authority();
    for (files, mention) in [
        (issue(&authority(), OURS, false), "signed by no authority"),
        (issue(&ours, OURS, true), "expired at"),
        (issue(&ours, "next.unzoned.internal", false), "--cluster-name"),
        ((issue(&ours, OURS, false).0, KeyPair::generate().unwrap()), "not the key"),
    ] {
        let refusal = load(&ours, files).err().unwrap().to_string();
        assert!(refusal.contains(mention), "{refusal}");
    }
}
