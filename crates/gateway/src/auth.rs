//! Who a token belongs to.

use unzoned_api::host::operator_account;
use unzoned_wire::request::Identity;

use crate::ConnectionId;

/// The longest account name. With a caller's id, it must fit in the name of an object.
const MAX_ACCOUNT_BYTES: usize = 100;

pub type Verdict = Result<Identity, Refusal>;

/// The text is shown to the client.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusal {
    BadToken(String),
    /// The same token may do later, or at another node.
    NotNow(String),
    /// The account has as many connections to this node as it may.
    TooManyConnections(String),
}

/// How far a connection has got in showing who it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proof {
    Missing,
    /// Its token waits for a verdict.
    BeingChecked,
    Given,
}

/// Checks tokens. It is called on the gateway's thread, so it must be quick.
pub trait Authenticator: Send {
    /// `None` promises a call of [`Gateway::handle_verdict`](crate::Gateway::handle_verdict).
    fn authenticate(&self, id: ConnectionId, token: &str) -> Option<Verdict>;

    /// Counts a new session against its account, or tells the client why it may not have one.
    fn admit_session(&self, _identity: &Identity) -> Result<(), String> {
        Ok(())
    }

    /// The cluster did not answer. Otherwise a player who kept trying through an outage would be shut out after it.
    fn refund_session(&self, _identity: &Identity) {}
}

/// Believes everybody: `dev:17` is the player 17, and `dev-operator:ann` is the operator ann.
#[derive(Clone, Copy, Debug)]
pub struct DevTokens;

impl Authenticator for DevTokens {
    fn authenticate(&self, _id: ConnectionId, token: &str) -> Option<Verdict> {
        let identity = match token.split_once(':') {
            Some(("dev", account)) => identity(account, false),
            Some(("dev-operator", account)) => identity(account, true),
            _ => Err("this node takes tokens like `dev:17` or `dev-operator:ann`".into()),
        };
        Some(identity.map_err(Refusal::BadToken))
    }
}

/// Fails for an account that could not name an object.
pub fn identity(account: &str, operator: bool) -> Result<Identity, String> {
    let plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.@|:+".contains(&byte);
    if !(1..=MAX_ACCOUNT_BYTES).contains(&account.len()) || !account.bytes().all(plain) {
        return Err(format!("an account is 1 to {MAX_ACCOUNT_BYTES} letters, digits or any of `-_.@|:+`"));
    }
    Ok(Identity { account: if operator { operator_account(account) } else { account.into() }, operator })
}
