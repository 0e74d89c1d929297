//! Where a client connects, and how patient it is.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use unzoned_protocol::Encoding;

use crate::{Lookout, Since, Trust};

/// How to reach a cluster. Start from [`Options::new`].
#[derive(Clone, Debug)]
pub struct Options {
    /// Nodes, as `ws://host:port/play` or `wss://`. They are tried in turn from the first, so rotate or
    /// shuffle the list to spread many clients.
    pub urls: Vec<String>,
    /// The nodes that the session moves to when the cluster says that it would be served sooner there. A hint that
    /// names another address is ignored, so the token goes nowhere else. `None` stands for `urls`, and with an
    /// empty list it stays where it is.
    pub moves_to: Option<Arc<[String]>>,
    /// What logs the player in: a signed token, or `dev:17` at an insecure node.
    pub token: String,
    /// A session of the same account to take from the program that has it, in place of opening a new one.
    pub take_over: Option<String>,
    /// Whose certificates to believe, for `wss://`.
    pub trust: Trust,
    /// JSON or MessagePack.
    pub encoding: Encoding,
    /// Asks for the account's messages, which come as [`Event::Delivered`](crate::Event::Delivered).
    pub listen: Option<Since>,
    /// The local address to connect from. One address has ports for about 28,000 connections to a node.
    pub bind: Option<IpAddr>,
    /// With this many tasks unanswered, more are refused with [`Error::Backlog`](crate::Error::Backlog).
    pub max_backlog: usize,
    /// How long [`Client::open`](crate::Client::open) tries. Once a session is open, it never gives up.
    pub open_timeout: Duration,
    /// When to give up on a node.
    pub timeouts: Timeouts,
    /// A program with many sessions should give them clones of one, so that they watch each node only once.
    pub lookout: Lookout,
}

impl Options {
    /// These nodes and this token, and defaults for the rest.
    pub fn new(urls: impl IntoIterator<Item = impl Into<String>>, token: impl Into<String>) -> Options {
        Options {
            urls: urls.into_iter().map(Into::into).collect(),
            moves_to: None,
            token: token.into(),
            take_over: None,
            trust: Trust::default(),
            encoding: Encoding::default(),
            listen: None,
            bind: None,
            max_backlog: 65_536,
            open_timeout: Duration::from_secs(30),
            timeouts: Timeouts::default(),
            lookout: Lookout::default(),
        }
    }

    pub(crate) fn destinations(&self) -> &[String] {
        self.moves_to.as_deref().unwrap_or(&self.urls)
    }

    /// With one address, which may be a load balancer's, there is nowhere to go.
    pub(crate) fn may_move(&self) -> bool {
        self.destinations().iter().any(|url| self.urls.len() > 1 || *url != self.urls[0])
    }

    /// Which of the destinations is the node at this `host:port`.
    pub(crate) fn destination(&self, address: &str) -> Option<usize> {
        self.destinations().iter().position(|url| {
            let (scheme, rest) = url.split_once("://").unwrap_or_default();
            let authority = rest.split(['/', '?']).next().unwrap_or_default();
            let without_usual_port = address.strip_suffix(if scheme == "wss" { ":443" } else { ":80" });
            [Some(address), without_usual_port]
                .into_iter()
                .flatten()
                .any(|it| it.eq_ignore_ascii_case(authority))
        })
    }
}

/// When a session leaves one node for the next. Each is cut to a day, and is raised to what any node needs: a quarter of a
/// second for an answer, and a millisecond for a pause.
#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    /// A node that owes an answer and gives none for this long is left for the next. The wait doubles,
    /// up to four times this, while no node does better, and further for a task that is large enough to explain it.
    /// A connection with no tasks is pinged after 3 s of quiet, and has this long to answer, plus what its handshake took.
    pub silence: Duration,
    /// The same for a node that shows signs of life, and so is probably no slower than the next would be.
    /// Each session waits between one and two of these, so that a crowd does not leave at once. It doubles
    /// each time that it runs out, until an answer comes.
    pub patience: Duration,
    /// The pause after a failed connection. It doubles with each further failure.
    pub min_backoff: Duration,
    /// The longest that the pause grows to.
    pub max_backoff: Duration,
}

impl Timeouts {
    /// Within the range in which they can be doubled and added up, and a session neither spins nor leaves every node.
    pub(crate) fn workable(self) -> Timeouts {
        let within = |least_ms, time: Duration| {
            time.clamp(Duration::from_millis(least_ms), Duration::from_secs(24 * 3600))
        };
        Timeouts {
            silence: within(250, self.silence),
            patience: within(250, self.patience),
            min_backoff: within(1, self.min_backoff),
            max_backoff: within(1, self.max_backoff),
        }
    }
}

impl Default for Timeouts {
    fn default() -> Timeouts {
        Timeouts {
            silence: Duration::from_secs(2),
            patience: Duration::from_secs(10),
            min_backoff: Duration::from_millis(20),
            max_backoff: Duration::from_secs(1),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hint_is_followed_only_to_a_listed_host_and_port() {
        let options = Options::new(["wss://A.example/play", "ws://b:7001/play", "ws://[::1]:7/play"], "t");
        let hints = ["a.example:443", "b:7001", "[::1]:7", "a.example:80", "b:700", "evil:7001", ""];
        assert_eq!(
            hints.map(|it| options.destination(it)),
            [Some(0), Some(1), Some(2), None, None, None, None]
        );
    }

    #[test]
    fn a_client_with_one_address_asks_for_no_hints_unless_it_is_given_more() {
        let balanced = Options::new(["wss://all.example/play"], "t");
        assert!(!balanced.may_move());
        assert!(Options { moves_to: Some(["wss://a.example/play".into()].into()), ..balanced }.may_move());
    }
}
