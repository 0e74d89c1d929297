//! Watching an object: the handle that a program holds, and the driver's list of who wants which key.

use std::collections::HashMap;
use std::time::Instant;

use serde::de::DeserializeOwned;
use smol_str::SmolStr;
use tokio::sync::watch;

use crate::session::Session;
use crate::{Client, Error, Event, Rejection, Reply};

/// What the game shows of an object, which is `None` while it does not exist, or why the watch is over.
pub type Sight = Result<Option<Reply>, Rejection>;

/// One object, watched until this is dropped. It carries on at whatever node the session moves to.
///
/// ```no_run
/// # async fn example(client: unzoned_client::Client) -> Result<(), unzoned_client::Error> {
/// #[derive(serde::Deserialize)]
/// struct Boss { hp: u64 }
///
/// let mut boss = client.watch("boss/0")?;
/// while let Some(Boss { hp }) = boss.changed().await? {
///     println!("{hp} to go");
/// }
/// # Ok(()) }
/// ```
#[derive(Debug)]
pub struct Watch {
    client: Client,
    key: SmolStr,
    sights: Option<watch::Receiver<Sight>>,
}

impl Watch {
    pub(crate) fn start(client: &Client, key: &str) -> Result<Watch, Error> {
        let (sender, sights) = watch::channel(Ok(None));
        client.wish(key, Interest::Handle(sender))?;
        Ok(Watch { client: client.clone(), key: key.into(), sights: Some(sights) })
    }

    /// Waits for a value that this has not returned yet. It is the latest: any that came meanwhile are
    /// skipped. `None` says that the object does not exist, and the watch goes on.
    pub async fn changed<T: DeserializeOwned>(&mut self) -> Result<Option<T>, Error> {
        let sights = self.sights.as_mut().expect("only a drop takes it");
        let is_over = sights.changed().await.is_err();
        match &*sights.borrow_and_update() {
            Err(why) => Err(Error::WatchEnded(why.clone())),
            Ok(_) if is_over => Err(self.client.ending()),
            Ok(value) => value.as_ref().map(Reply::decode).transpose(),
        }
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        self.sights = None;
        // A session that has ended watches nothing.
        let _ = self.client.wish(&self.key, Interest::HandleDropped);
    }
}

/// What a program asks about one key.
#[derive(Debug)]
pub(crate) enum Interest {
    Handle(watch::Sender<Sight>),
    HandleDropped,
    /// Whether the listener is to be told.
    Listener(bool),
}

#[derive(Default)]
pub(crate) struct Watchers(HashMap<SmolStr, OfKey>);

#[derive(Default)]
struct OfKey {
    handles: Vec<watch::Sender<Sight>>,
    listener: bool,
}

impl Watchers {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn handle_interest(&mut self, key: SmolStr, interest: Interest, session: &mut Session) {
        let watchers = self.0.entry(key.clone()).or_default();
        if let Interest::Handle(_) | Interest::Listener(true) = interest {
            session.watch(&key);
        }
        match interest {
            Interest::Handle(sender) => watchers.handles.push(sender),
            Interest::HandleDropped => watchers.handles.retain(|sender| !sender.is_closed()),
            Interest::Listener(listens) => watchers.listener = listens,
        }
        if watchers.handles.is_empty() && !watchers.listener {
            self.0.remove(&key);
            session.unwatch(&key);
        }
    }

    /// Returns what to tell the listener.
    pub fn handle_sight(&mut self, key: SmolStr, sight: Sight, received_at: Instant) -> Option<Event> {
        let &OfKey { ref handles, listener } = self.0.get(&key)?;
        handles.iter().for_each(|sender| drop(sender.send_replace(sight.clone())));
        if sight.is_err() {
            self.0.remove(&key);
        }
        listener.then_some(Event::Changed { key, sight, received_at })
    }
}
