//! Keeps the control plane supplied with a way to reach etcd, and with what the node's certificate is worth.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::sync::watch;
use tokio_rustls::rustls::pki_types::UnixTime;
use tracing::{error, warn};
use unzoned_control::{Credentials, EtcdLogin, Trust, etcd_http};

use super::{Certificate, Renewed, Texts, tls};
use crate::NodeConfig;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const WARN_EVERY_S: u64 = 3600;
const WARN_AHEAD_S: u64 = 7 * 24 * 3600;

/// `None` if the node has no use for TLS or a login here. Must be called within a runtime.
pub fn follow(
    config: &NodeConfig,
    certificate: Option<Renewed<Certificate>>,
) -> anyhow::Result<Option<watch::Receiver<Credentials>>> {
    let etcd = etcd(config, certificate.clone())?;
    let login = Renewed::start([config.etcd_login_file.clone()], |[text]| {
        text.unwrap_or_default().parse::<EtcdLogin>().map_err(anyhow::Error::msg)
    })?;
    if etcd.is_none() && certificate.is_none() && login.is_none() {
        return Ok(None);
    }
    let etcd = etcd.unwrap_or(Renewed::fixed(etcd_http().build()?));
    let certificate = move || certificate.as_ref().map(Renewed::get);
    let trust = |certificate: Option<&Certificate>| certificate.map_or(Ok(Trust::default()), |it| it.trust());
    let login = move || login.as_ref().map(|it| EtcdLogin::clone(&it.get()));
    let mut http = etcd.get();
    let (renew, current) = watch::channel(Credentials {
        http: (*http).clone(),
        login: login(),
        trust: trust(certificate().as_deref()),
    });
    tokio::spawn(async move {
        let mut warned_s = 0;
        loop {
            let (now_s, certificate) = (UnixTime::now().as_secs(), certificate());
            let left_s = certificate.as_ref().map_or(u64::MAX, |it| it.expires_s.saturating_sub(now_s));
            if left_s < WARN_AHEAD_S && now_s >= warned_s + WARN_EVERY_S {
                warn!("this node's certificate has {} hours left: renew it", left_s / 3600);
                warned_s = now_s;
            }
            let trust = trust(certificate.as_deref());
            if trust != renew.borrow().trust
                || login() != renew.borrow().login
                || !Arc::ptr_eq(&http, &etcd.get())
            {
                trust.as_ref().err().into_iter().for_each(|why| error!("no new link can be made: {why}"));
                http = etcd.get();
                renew.send_replace(Credentials { http: (*http).clone(), login: login(), trust });
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    });
    Ok(Some(current))
}

fn etcd(
    config: &NodeConfig,
    certificate: Option<Renewed<Certificate>>,
) -> anyhow::Result<Option<Renewed<reqwest::Client>>> {
    if !config.etcd.iter().any(|url| url.starts_with("https://")) {
        return Ok(None);
    }
    let authorities = config.etcd_ca_file.as_ref().or(config.cluster_ca_file.as_ref());
    let authorities = authorities.context("etcd's https:// addresses need --etcd-ca-file")?;
    let chain = config.etcd_cert_file.clone().or(config.node_cert_file.clone());
    let key = config.etcd_key_file.clone().or(config.node_key_file.clone());
    Renewed::start_with(
        Certificate::reader(config, certificate),
        [Some(authorities.clone()), chain, key],
        etcd_reader(),
    )
}

/// A node starts with any certificate for etcd, since it can serve without that, but never changes to one that is out of date.
fn etcd_reader() -> impl Fn(Texts<'_, 3>) -> anyhow::Result<reqwest::Client> {
    let in_use = RefCell::new(None::<String>);
    move |texts @ [_, chain, _]| {
        let is_change = in_use.borrow().as_deref().is_some_and(|old| Some(old) != chain);
        let client = etcd_client(texts, is_change)?;
        in_use.replace(chain.map(String::from));
        Ok(client)
    }
}

fn etcd_client(
    [authorities, chain, key]: Texts<'_, 3>,
    must_be_current: bool,
) -> anyhow::Result<reqwest::Client> {
    let builder = tls::client(tls::authorities(authorities.unwrap_or_default(), "--etcd-ca-file")?)?;
    let tls = match chain.zip(key).map(|(chain, key)| tls::chain_and_key(chain, key, "etcd")).transpose()? {
        Some((chain, key)) => {
            ensure!(
                !must_be_current || tls::is_current(&chain),
                "the certificate for etcd has expired, or is not valid yet"
            );
            builder
                .with_client_auth_cert(chain, key)
                .context("the key is not that of the first certificate")?
        }
        None => builder.with_no_client_auth(),
    };
    Ok(etcd_http().use_preconfigured_tls(tls).build()?)
}

#[cfg(test)]
mod tests {
    use rcgen::{CertificateParams, KeyPair, date_time_ymd};

    #[test]
    fn an_expired_certificate_for_etcd_is_not_changed_to_and_holds_up_no_new_authority() {
        let (key, read) = (KeyPair::generate().unwrap(), super::etcd_reader());
        let [expired, valid, other] = [2001, 4001, 4002].map(|year| {
            let mut terms = CertificateParams::default();
            terms.not_after = date_time_ymd(year, 1, 1);
            terms.self_signed(&key).unwrap().pem()
        });
        let files = [(&valid, &expired), (&other, &expired), (&other, &valid), (&other, &expired)];
        let taken =
            files.map(|(ca, chain)| read([Some(ca), Some(chain), Some(&key.serialize_pem())]).is_ok());
        assert_eq!(taken, [true, true, true, false]);
    }
}
