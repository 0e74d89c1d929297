//! Bounds the connections that have not logged in, from the moment that they are accepted.
//!
//! Each needs one of a fixed number of places. If they could keep those until their deadlines, whoever took
//! them all would lock players out. So while a newcomer waits, all who have had their place for two seconds
//! must leave. Nobody leaves sooner, or a dead node's players, who come all at once, would evict each other.
//! The same goes for a newcomer who finds the node out of files or connections.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use unzoned_cell::Time;

use crate::clock;

/// The most that is read of a stranger's handshakes, and again of its frames. A token may have 8 KiB.
pub const MAX_BYTES: usize = 16 << 10;
/// Enough for the four round trips of a login over TLS, from the other side of the world.
const GRACE: Duration = Duration::from_secs(2);
/// A gateway looks at its strangers several times in this long.
const EVICTION: Duration = Duration::from_millis(500);

pub struct Strangers {
    places: Arc<Semaphore>,
    /// With the end of its grace, oldest first. Some have been given back.
    taken: VecDeque<(Time, Weak<OwnedSemaphorePermit>)>,
    /// When the first and the last of a run of newcomers found no file.
    shortage: Option<(Time, Time)>,
    is_crowded: watch::Sender<bool>,
}

/// It is given back when dropped.
pub struct Place {
    _permit: Arc<OwnedSemaphorePermit>,
    safe_until: Time,
    is_crowded: watch::Receiver<bool>,
}

impl Strangers {
    pub fn new(places: usize) -> Strangers {
        let places = Semaphore::new(places.min(Semaphore::MAX_PERMITS)).into();
        Strangers { places, taken: VecDeque::new(), shortage: None, is_crowded: watch::Sender::new(false) }
    }

    pub async fn enter(&mut self) -> Place {
        let permit = match self.places.clone().try_acquire_owned() {
            Ok(permit) => permit,
            Err(_) => {
                self.is_crowded.send_replace(true);
                let permit = self.places.clone().acquire_owned().await;
                self.is_crowded.send_replace(false);
                permit.expect("the semaphore is never closed")
            }
        };
        let (permit, safe_until) = (Arc::new(permit), clock::time() + GRACE);
        self.forget_the_gone();
        self.taken.push_back((safe_until, Arc::downgrade(&permit)));
        Place { _permit: permit, safe_until, is_crowded: self.is_crowded.subscribe() }
    }

    /// Has strangers leave as their grace ends, until a newcomer finds what it lacks, or there are none.
    ///
    /// In a brief shortage a newcomer does better to try another node. In one that lasts it must wait its turn, or
    /// strangers who come again and again would keep all that they have.
    pub async fn make_room<T>(&mut self, find: impl Fn() -> Option<T>) -> Option<T> {
        self.forget_the_gone();
        let (began, mut found) = (clock::time(), None);
        let since = self.shortage.filter(|&(_, last)| began < last + 2 * GRACE).map_or(began, |it| it.0);
        self.shortage = Some((since, began));
        self.taken.front().filter(|(safe_until, _)| began >= (*safe_until).min(since + GRACE))?;
        self.is_crowded.send_replace(true);
        while found.is_none() {
            self.forget_the_gone();
            match self.taken.front() {
                Some(&(safe_until, _)) if clock::time() < safe_until.max(began) + EVICTION => {}
                _ => break,
            }
            tokio::time::sleep(EVICTION / 100).await;
            found = find();
        }
        self.is_crowded.send_replace(false);
        found.or_else(find)
    }

    fn forget_the_gone(&mut self) {
        while self.taken.pop_front_if(|(_, permit)| permit.strong_count() == 0).is_some() {}
    }
}

impl Place {
    /// For one who has had to wait, and could not log in meanwhile.
    pub fn renew_grace(&mut self, now: Time) {
        self.safe_until = now + GRACE;
    }

    pub fn has_had_grace(&self, now: Time) -> bool {
        now >= self.safe_until
    }

    pub fn is_forfeit(&self, now: Time) -> bool {
        self.has_had_grace(now) && *self.is_crowded.borrow()
    }

    /// Returns when [`Place::is_forfeit`].
    pub async fn forfeited(&mut self) {
        tokio::time::sleep(self.safe_until - clock::time()).await;
        drop(self.is_crowded.wait_for(|&is_crowded| is_crowded).await);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_place_is_forfeit_only_after_its_grace_and_only_while_somebody_waits() {
        let (mut strangers, early) = (Strangers::new(1), clock::time());
        let first = strangers.enter().await;
        let late = clock::time() + GRACE;
        assert!(!first.is_forfeit(late));

        let mut second = std::pin::pin!(strangers.enter());
        assert!((&mut second).now_or_never().is_none());
        assert!(first.is_forfeit(late) && !first.is_forfeit(early));
        drop(first);
        assert!(!second.await.is_forfeit(late + GRACE + GRACE));
    }
}
