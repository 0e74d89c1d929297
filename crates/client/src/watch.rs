//! Watching an object: the handle that a program holds, and the driver's list of who wants which key.

use std::collections::HashMap;
use std::time::Instant;

use serde::Serialize;
use serde::de::DeserializeOwned;
use smol_str::SmolStr;
use tokio::sync::watch;
use unzoned_protocol::near::Scene;

use crate::session::Session;
use crate::{Client, Error, Event, Rejection, Reply};

/// What the game shows of an object, which is `None` while it does not exist, or why the watch is over.
pub type Sight = Result<Option<Reply>, Rejection>;

/// One object, watched until this is dropped. It carries on at whatever node the session moves to.
///
/// ```no_run
/// # async fn example(client: unzoned_client::Client) -> Result<(), unzoned_client::Error> {
/// #[derive(serde::Serialize, serde::Deserialize)]
/// struct Boss { hp: u64 }
///
/// let mut boss = client.watch("boss/0")?;
/// while let Some(Boss { hp }) = boss.changed().await? {
///     println!("{hp} to go");
/// }
/// # Ok(()) }
/// ```
#[derive(Debug)]
pub struct Watch(Subscription<Option<Reply>>);

impl Watch {
    pub(crate) fn start(client: &Client, key: &str) -> Result<Watch, Error> {
        Subscription::start(client, key, Handle::Object).map(Watch)
    }

    /// Waits for a value that this has not returned yet. It is the latest: any that came meanwhile are
    /// skipped. `None` says that the object does not exist, and the watch goes on.
    pub async fn changed<T: DeserializeOwned + Serialize>(&mut self) -> Result<Option<T>, Error> {
        self.0.changed(|value| value.as_ref().map(Reply::decode).transpose()).await
    }
}

/// A program's end of a watch, which always has the latest state.
#[derive(Debug)]
pub(crate) struct Subscription<S> {
    client: Client,
    key: SmolStr,
    states: Option<watch::Receiver<Result<S, Rejection>>>,
}

impl<S: Default> Subscription<S> {
    pub fn start(
        client: &Client,
        key: &str,
        handle: fn(watch::Sender<Result<S, Rejection>>) -> Handle,
    ) -> Result<Self, Error> {
        let (sender, states) = watch::channel(Ok(S::default()));
        client.wish(key, Interest::Handle(handle(sender)))?;
        Ok(Subscription { client: client.clone(), key: key.into(), states: Some(states) })
    }

    pub async fn changed<T>(&mut self, read: impl FnOnce(&S) -> Result<T, Error>) -> Result<T, Error> {
        let states = self.states.as_mut().expect("only a drop takes it");
        let is_over = states.changed().await.is_err();
        match &*states.borrow_and_update() {
            Err(why) => Err(Error::WatchEnded(why.clone())),
            Ok(_) if is_over => Err(self.client.ending()),
            Ok(state) => read(state),
        }
    }
}

impl<S> Drop for Subscription<S> {
    fn drop(&mut self) {
        self.states = None;
        // A session that has ended watches nothing.
        let _ = self.client.wish(&self.key, Interest::HandleDropped);
    }
}

/// The driver's end.
#[derive(Debug)]
pub(crate) enum Handle {
    Object(watch::Sender<Sight>),
    Near(watch::Sender<Result<Scene, Rejection>>),
}

impl Handle {
    fn show(&self, sight: &Sight) {
        match self {
            Handle::Object(sender) => drop(sender.send_replace(sight.clone())),
            Handle::Near(sender) => crate::near::apply(sender, sight),
        }
    }

    fn is_closed(&self) -> bool {
        match self {
            Handle::Object(sender) => sender.is_closed(),
            Handle::Near(sender) => sender.is_closed(),
        }
    }
}

/// What a program asks about one key.
#[derive(Debug)]
pub(crate) enum Interest {
    Handle(Handle),
    HandleDropped,
    /// Whether the listener is to be told.
    Listener(bool),
}

#[derive(Default)]
pub(crate) struct Watchers(HashMap<SmolStr, OfKey>);

/// A newcomer needs the watch to start afresh, which shows the others nothing for a round trip. So it waits until the
/// last start has shown something, or a stream of newcomers would starve them all.
#[derive(Default)]
struct OfKey {
    served: Party,
    newcomers: Party,
    is_starting: bool,
}

#[derive(Default)]
struct Party {
    handles: Vec<Handle>,
    listener: bool,
}

impl Party {
    fn is_empty(&self) -> bool {
        self.handles.is_empty() && !self.listener
    }
}

impl Watchers {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn handle_interest(&mut self, key: SmolStr, interest: Interest, session: &mut Session) {
        let OfKey { served, newcomers, .. } = self.0.entry(key.clone()).or_default();
        match interest {
            Interest::Handle(sender) => newcomers.handles.push(sender),
            Interest::HandleDropped => {
                served.handles.retain(|sender| !sender.is_closed());
                newcomers.handles.retain(|sender| !sender.is_closed());
            }
            Interest::Listener(true) => newcomers.listener = true,
            Interest::Listener(false) => (served.listener, newcomers.listener) = (false, false),
        }
        self.start_or_stop(&key, session);
    }

    /// Returns what to tell the listener.
    pub fn handle_sight(
        &mut self,
        key: SmolStr,
        sight: Sight,
        received_at: Instant,
        session: &mut Session,
    ) -> Option<Event> {
        let OfKey { served, is_starting, .. } = self.0.get_mut(&key)?;
        served.handles.iter().for_each(|handle| handle.show(&sight));
        let listener = served.listener;
        *is_starting = false;
        if sight.is_err() {
            *served = Party::default();
        }
        self.start_or_stop(&key, session);
        listener.then_some(Event::Changed { key, sight, received_at })
    }

    fn start_or_stop(&mut self, key: &SmolStr, session: &mut Session) {
        let Some(OfKey { served, newcomers, is_starting }) = self.0.get_mut(key) else { return };
        if !newcomers.is_empty() && (!*is_starting || served.is_empty()) {
            if served.is_empty() {
                session.unwatch(key);
            }
            served.handles.append(&mut newcomers.handles);
            served.listener |= std::mem::take(&mut newcomers.listener);
            *is_starting = true;
            session.watch(key);
        } else if served.is_empty() {
            self.0.remove(key);
            session.unwatch(key);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::time::Duration;

    use unzoned_protocol::{ClientMessage, ServerMessage};

    use super::*;
    use crate::Timeouts;
    use crate::session::Action;

    const KEY: &str = "ship/1";
    const ROUND_TRIP: u8 = 3;

    /// At each step a watcher joins, and the node shows the step's number, which takes a round trip to arrive.
    #[test]
    fn watchers_that_keep_joining_starve_none_and_get_nothing_older_than_themselves() {
        let (mut session, now) = (Session::new("t".into(), Timeouts::default(), 1), Duration::ZERO);
        session.poll(now);
        session.handle_connected(now);
        session.handle_message(now, ServerMessage::Opened { session: "s".into(), next: 1 });
        let (mut watchers, mut handles) = (Watchers::default(), Vec::new());
        let mut on_the_way = VecDeque::new();
        for step in 0..20 {
            let (sender, handle) = watch::channel(Ok(None));
            watchers.handle_interest(KEY.into(), Interest::Handle(Handle::Object(sender)), &mut session);
            handles.push(handle);
            while let Some((_, message)) = on_the_way.pop_front_if(|(at, _)| *at <= step) {
                session.handle_message(now, message);
            }
            while let Some(action) = session.poll(now) {
                match action {
                    Action::Send(ClientMessage::Ping) => {
                        on_the_way.push_back((step + ROUND_TRIP, ServerMessage::Pong));
                    }
                    Action::Changed { key, sight } => {
                        watchers.handle_sight(key, sight, Instant::now(), &mut session);
                    }
                    _ => {}
                }
            }
            let changed = ServerMessage::Changed { key: KEY.into(), value: Some(vec![step].into()) };
            on_the_way.push_back((step + ROUND_TRIP, changed));
            for (joined, handle) in (0..).zip(&handles) {
                let shown = handle.borrow().clone().unwrap().map(|it| it.decode::<u8>().unwrap());
                assert!(shown.is_none_or(|shown| shown >= joined), "{joined} was shown {shown:?}");
                let is_recent = shown.is_some_and(|shown| step - shown <= 2 * ROUND_TRIP);
                assert!(is_recent || step <= joined + 2 * ROUND_TRIP, "at {step}, {joined} has {shown:?}");
            }
        }
    }
}
