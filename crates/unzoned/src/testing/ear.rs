//! Listening to channels and direct messages in a test, by the same rules as a gateway applies.

use std::collections::BTreeMap;
use std::fmt::Display;

use serde::de::DeserializeOwned;
use unzoned_api::channels::{Channel, Inbox};
use unzoned_api::{Bytes, Key, Object};
pub use unzoned_client::Delivery;
use unzoned_gateway::{ChannelView, History, InboxView, Listener};

use super::World;

/// A client that listens for one account. [`World::listen`] makes it.
///
/// It catches up when it is asked, so a test that lets more than a window pass sees a gap, as a client would.
pub struct Ear {
    world: World,
    inbox: Key,
    listener: Listener,
}

/// Messages.
impl World {
    /// Listens to all that is sent to the account from now on, directly or through its channels.
    ///
    /// ```
    /// # use unzoned::prelude::*;
    /// # use unzoned::testing::World;
    /// #[task]
    /// fn enter(tx: &mut Tx) -> Result<()> {
    ///     tx.send("tavern", &format!("{} comes in", tx.caller()))?;
    ///     tx.join("tavern", tx.caller()).map(drop)
    /// }
    ///
    /// let world = World::new(Game::new().task(enter));
    /// let (mut ann, mut bob) = (world.listen("ann"), world.listen("bob"));
    /// world.player("ann").call(enter()).unwrap();
    /// world.player("bob").call(enter()).unwrap();
    /// assert_eq!(ann.messages::<String>(), ["bob comes in"]);
    /// assert!(bob.messages::<String>().is_empty());
    /// ```
    pub fn listen(&self, account: impl Display) -> Ear {
        let account = account.to_string();
        let inbox = Key::new(Inbox::KIND, &account);
        let mut ear = Ear { world: self.share(), inbox, listener: Listener::new(account.into(), None) };
        ear.deliveries();
        ear
    }
}

impl Ear {
    /// The messages since the last look. Panics on a gap, or on a message that is no `T`.
    #[track_caller]
    pub fn messages<T: DeserializeOwned>(&mut self) -> Vec<T> {
        let mut messages = Vec::new();
        for delivery in self.deliveries() {
            match delivery {
                Delivery::Message { body, .. } => match rmp_serde::from_slice(&body) {
                    Ok(message) => messages.push(message),
                    Err(error) => panic!("a message is no `{}`: {error}", std::any::type_name::<T>()),
                },
                Delivery::Gap { .. } => panic!("{delivery:?}: look more often, or use `deliveries`"),
                _ => {}
            }
        }
        messages
    }

    /// All since the last look, with joins, leaves and gaps.
    pub fn deliveries(&mut self) -> Vec<Delivery> {
        let inbox = Inbox::decode(&self.stored(&self.inbox))
            .and_then(InboxView::new)
            .expect("only the runtime writes inboxes");
        let mut deliveries = Vec::new();
        loop {
            let view = |name: &str| {
                let stored = self.stored(&Key::new(Channel::KIND, name));
                let view = Channel::decode(&stored).and_then(|it| ChannelView::new(it, !stored.is_empty()));
                view.expect("only the runtime writes channels")
            };
            let views =
                BTreeMap::from_iter(self.listener.needs(&inbox).map(|name| (name.clone(), view(name))));
            let turn = self.listener.turn(&History::default(), &inbox, |name| views.get(name));
            if let Some((_, leave)) = turn.missing {
                self.listener.write_off(leave);
            } else if turn.deliveries.is_empty() && self.listener.needs(&inbox).eq(views.keys()) {
                return deliveries;
            }
            deliveries.extend(turn.deliveries);
        }
    }

    fn stored(&self, key: &Key) -> Bytes {
        self.world.stage().state.shelf.objects.get(key).map_or_else(Bytes::new, |value| value.bytes().clone())
    }
}
