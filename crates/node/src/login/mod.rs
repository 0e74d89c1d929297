//! Who gets in: tokens, TLS, and the limits for each address and account.
//!
//! Whatever a stranger can make a node compute, a handshake or a signature, is done on a greeter's thread.
//! A gateway's thread serves those who are in, and only hears the verdict.

mod keys;
mod quota;
mod sessions;
mod tls;
mod tokens;

use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use ipnet::IpNet;
use smol_str::SmolStr;
use tokio::sync::Semaphore;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use unzoned_cell::request::Identity;
use unzoned_gateway::{Authenticator, ConnectionId, DevTokens, Rate, Refusal, Verdict};

use self::quota::Quota;
pub use self::quota::{Excess, Seat};
use self::sessions::SessionQuota;
pub use self::tokens::Signer;
pub(crate) use self::tokens::{Rules, Tokens};
use crate::players::{Greeters, Mailbox};
use crate::security::Renewed;
use crate::{NodeConfig, clock};

/// How many tokens may wait for each greeter.
const MAX_UNCHECKED: usize = 4096;
/// An account's logins are paced too, resumes among them, because each costs a commit.
const ACCOUNT_LOGINS_PER_S: u32 = 2;

/// What all of a node's doors and gateways share.
pub struct Login {
    insecure: bool,
    tokens: Option<Renewed<Tokens>>,
    tls: Option<Renewed<ServerConfig>>,
    unlimited_from: Vec<IpNet>,
    addresses: Quota<IpAddr>,
    accounts: Quota<SmolStr>,
    sessions: Option<SessionQuota>,
}

impl Login {
    /// Fails if a file of keys or certificates is of no use.
    pub fn new(config: &NodeConfig) -> anyhow::Result<Login> {
        let rules = Rules {
            issuer: config.token_issuer.clone(),
            audiences: config.token_audience.clone(),
            operator_claim: config.token_operator_claim.clone(),
        };
        let files = [config.token_secret_file.clone(), config.token_keys_file.clone()];
        let tokens = Renewed::start(files, move |[secrets, keys]| Tokens::new(secrets, keys, rules.clone()))?;
        let tls = Renewed::start([config.tls_cert_file.clone(), config.tls_key_file.clone()], tls::reader())?;
        let (per_address, per_account) = (config.address_connections, config.account_connections);
        Ok(Login {
            insecure: config.insecure,
            tokens,
            tls,
            unlimited_from: config.unlimited_from.clone(),
            addresses: Quota::new(
                per_address,
                Rate { per_s: config.address_logins_per_s, burst: per_address },
            ),
            accounts: Quota::new(
                per_account,
                Rate { per_s: ACCOUNT_LOGINS_PER_S, burst: per_account.saturating_mul(2) },
            ),
            sessions: config
                .sessions_per_hour()
                .map(|per_hour| SessionQuota::new(per_hour, config.account_session_burst)),
        })
    }

    pub fn tls(&self) -> Option<TlsAcceptor> {
        self.tls.as_ref().map(|config| config.get().into())
    }

    /// A connection gets one try at logging in, so to pace connections is to pace those tries.
    pub fn admit(&self, address: IpAddr) -> Result<Option<Seat<IpAddr>>, Excess> {
        let address = address.to_canonical();
        if self.unlimited_from.iter().any(|net| net.contains(&address)) {
            return Ok(None);
        }
        let subscriber = match address {
            // Whoever has one address of a /64 has them all.
            IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
            IpAddr::V4(_) => address,
        };
        self.addresses.take(clock::time(), subscriber).map(Some)
    }

    fn judge(&self, tokens: &Tokens, token: &str) -> (Verdict, Option<Seat<SmolStr>>) {
        match tokens.check(token) {
            Err(why) => (Err(Refusal::BadToken(why)), None),
            Ok(identity) if identity.operator => (Ok(identity), None),
            Ok(identity) => match self.accounts.take(clock::time(), identity.account.clone()) {
                Ok(seat) => (Ok(identity), Some(seat)),
                Err(excess @ Excess::TooMany) => {
                    (Err(Refusal::TooManyConnections(excess.advice("account"))), None)
                }
                Err(excess) => (Err(Refusal::NotNow(excess.advice("account"))), None),
            },
        }
    }
}

/// One gateway's authenticator.
pub struct Checker {
    login: Arc<Login>,
    greeters: Greeters,
    gateway: Arc<Mailbox>,
    room: Arc<Semaphore>,
}

impl Checker {
    pub fn new(login: Arc<Login>, greeters: Greeters, gateway: Arc<Mailbox>) -> Checker {
        Checker { login, greeters, gateway, room: Arc::new(Semaphore::new(MAX_UNCHECKED)) }
    }
}

impl Authenticator for Checker {
    fn authenticate(&self, id: ConnectionId, token: &str) -> Option<Verdict> {
        let is_dev = token.starts_with("dev:") || token.starts_with("dev-operator:");
        let refuse = |advice: &str| Some(Err(Refusal::BadToken(advice.into())));
        let tokens = match &self.login.tokens {
            Some(tokens) if !is_dev => tokens.get(),
            _ if self.login.insecure => return DevTokens.authenticate(id, token),
            Some(_) => return refuse("this node takes only signed tokens"),
            None => {
                return refuse(
                    "this node takes no tokens; start it with --token-secret-file or --token-keys-file",
                );
            }
        };
        let Ok(permit) = self.room.clone().try_acquire_owned() else {
            return Some(Err(Refusal::NotNow("too many are logging in at this node; try again".into())));
        };
        let (login, gateway, token) = (self.login.clone(), self.gateway.clone(), token.to_owned());
        self.greeters.spawn(async move {
            let (verdict, seat) = login.judge(&tokens, &token);
            gateway.push_verdict(id, verdict, seat);
            drop(permit);
        });
        None
    }

    fn admit_session(&self, identity: &Identity) -> Result<(), String> {
        let quota = self.login.sessions.as_ref().filter(|_| !identity.operator);
        quota.map_or(Ok(()), |quota| quota.take(clock::time(), &identity.account))
    }

    fn refund_session(&self, identity: &Identity) {
        self.login.sessions.iter().for_each(|quota| quota.refund(&identity.account));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_are_limited_by_subscriber_unless_they_are_private() {
        let login = Login::new(&NodeConfig { address_connections: 1, ..NodeConfig::default() }).unwrap();
        let is_second_admitted = |first: &str, second: &str| {
            let _seat = login.admit(first.parse().unwrap()).unwrap();
            login.admit(second.parse().unwrap()).is_ok()
        };
        assert!(!is_second_admitted("192.0.2.1", "::ffff:192.0.2.1"));
        assert!(!is_second_admitted("2001:db8::1", "2001:db8::ffff:2"));
        assert!(is_second_admitted("2001:db8:0:1::1", "2001:db8:0:2::1"));
        assert!(is_second_admitted("127.0.0.1", "127.0.0.1") && is_second_admitted("10.1.2.3", "10.1.2.3"));
    }
}
