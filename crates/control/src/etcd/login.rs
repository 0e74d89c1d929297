//! Logging in to an etcd that has users and roles.
//!
//! etcd gives a token for a name and a password, and forgets it when it restarts, when the token has gone unused, or when
//! its users change. So a call that is refused for its token logs in again, and is sent once more.

use std::fmt;
use std::str::FromStr;

use reqwest::header::HeaderValue;
use serde::Serialize;

/// A user of etcd's.
#[derive(Clone, PartialEq, Eq, Serialize)]
pub struct EtcdLogin {
    name: String,
    password: String,
}

/// Reads `NAME:PASSWORD`, as `etcdctl --user` does. Empty lines around it, and a comment after it, are passed over. No error quotes the text.
impl FromStr for EtcdLogin {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<EtcdLogin, &'static str> {
        let comment = text.match_indices('#').find(|&(at, _)| text[..at].ends_with([' ', '\t']));
        match text[..comment.map_or(text.len(), |(at, _)| at)].trim().split_once(':') {
            Some((name, password))
                if !name.is_empty() && !password.is_empty() && !text.trim().contains('\n') =>
            {
                Ok(EtcdLogin { name: name.into(), password: password.into() })
            }
            _ => Err("it must have one line, of the form NAME:PASSWORD"),
        }
    }
}

impl fmt::Debug for EtcdLogin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("EtcdLogin").field("name", &self.name).finish_non_exhaustive()
    }
}

/// What the last login gave. It is empty before the first, which only a refusal brings about.
pub(super) type Token = Option<HeaderValue>;

/// Whether etcd's refusal says that a new token would do. It uses several HTTP statuses for that.
pub(super) fn asks_for_a_token(refusal: &str) -> bool {
    ["user name is empty", "invalid auth token", "revision of auth store is old", "revision in header is old"]
        .iter()
        .any(|words| refusal.contains(words))
}

/// What an operator can do about this refusal, to be put after it.
pub(super) fn advice(refusal: &str) -> &'static str {
    if refusal.contains("CommonName of client") {
        ". With users, etcd takes only a certificate that has no common name: see --etcd-cert-file"
    } else if refusal.contains("user name is empty") || refusal.contains("authentication failed") {
        ". etcd has users, and wants a name and its password: see --etcd-login-file"
    } else if refusal.contains("permission denied") {
        ". The user of --etcd-login-file must be allowed to read and write all keys that begin with /CLUSTER-NAME/"
    } else {
        ""
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_login_is_one_line_that_may_end_in_a_comment_and_its_password_is_never_shown() {
        let login: EtcdLogin = "\n\nann:a:b c#d  # since May #2\n".parse().unwrap();
        assert_eq!((login.name.as_str(), login.password.as_str()), ("ann", "a:b c#d"));
        assert!(!format!("{login:?}").contains("a:b"));
        for bad in
            ["", "ann", "ann:", ":word", "ann: # word", "ann:word # old\nbob:word", "ann:word\nbob:word"]
        {
            assert!(bad.parse::<EtcdLogin>().is_err(), "{bad:?}");
        }
    }
}
