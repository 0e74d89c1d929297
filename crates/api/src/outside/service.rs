//! The services that a game lists. No other host is ever called.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::time::Duration;

use http::{HeaderMap, HeaderName, HeaderValue};
use url::Url;

use super::message::Hint;
use crate::Handlers;

/// Where a service is, and how patiently it is called. None of this is stored, so it may differ between worlds.
#[derive(Clone, Debug)]
#[must_use = "give it to `Game::service`"]
pub struct Service {
    #[doc(hidden)]
    pub url: Url,
    #[doc(hidden)]
    pub headers: HeaderMap,
    #[doc(hidden)]
    pub timeout: Duration,
    pub(super) give_up_after: Duration,
}

impl Service {
    /// Requests' paths are added to this URL. Panics unless it is `http` or `https`, with no query and no password.
    #[track_caller]
    pub fn at(url: impl AsRef<str>) -> Service {
        let is_plain = |url: &Url| {
            let has_login = !url.username().is_empty() || url.password().is_some();
            matches!(url.scheme(), "http" | "https") && url.query().or(url.fragment()).is_none() && !has_login
        };
        let url = Url::parse(url.as_ref()).ok().filter(is_plain).expect(
            "a service's URL must be like `https://pay.example.com/v1`, with no query: give a password with `header`",
        );
        let (timeout, give_up_after) = (Duration::from_secs(10), Duration::from_hours(24));
        Service { url, headers: HeaderMap::new(), timeout, give_up_after }
    }

    /// Sent with each request, and to no other host. This is the place for a secret. Panics if HTTP does not allow it.
    #[track_caller]
    pub fn header(mut self, name: &str, value: impl AsRef<str>) -> Service {
        let Some((name, mut value)) = parse_header(name, value.as_ref().trim()) else {
            panic!("the service's header `{name}` has a character that HTTP does not allow")
        };
        value.set_sensitive(true);
        self.headers.insert(name, value);
        self
    }

    /// How long one try may take. The default is 10 s. Panics unless it is 1 ms to 5 min.
    #[track_caller]
    pub fn timeout(self, timeout: Duration) -> Service {
        let allowed = Duration::from_millis(1)..=Duration::from_mins(5);
        assert!(allowed.contains(&timeout), "a service's timeout must be 1 ms to 5 min, not {timeout:?}");
        Service { timeout, ..self }
    }

    /// How long after its first try a call is still tried again. The default is a day. With zero it is tried once.
    pub fn give_up_after(self, give_up_after: Duration) -> Service {
        Service { give_up_after, ..self }
    }
}

pub(super) fn parse_header(name: &str, value: &str) -> Option<(HeaderName, HeaderValue)> {
    Some((name.parse().ok()?, value.parse().ok()?))
}

type OnDue = Box<dyn Fn(Hint) + Send + Sync>;

/// A game's services.
#[derive(Default)]
pub struct Services {
    /// As listed.
    pub by_name: BTreeMap<&'static str, Service>,
    /// Set by whoever makes this process's calls. It is called within an attempt, so it must not block.
    pub on_due: OnceLock<OnDue>,
}

impl Handlers {
    /// Lists a service that tasks may call.
    #[track_caller]
    pub fn service(mut self, name: &'static str, service: Service) -> Handlers {
        let earlier = self.registry_mut::<Services>().by_name.insert(name, service);
        assert!(earlier.is_none(), "the service `{name}` is listed twice: remove one");
        self
    }
}
