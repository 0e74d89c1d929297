//! Watching what is near: the handle that a program holds, and what it has been told so far.

use std::collections::BTreeMap;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use unzoned_protocol::near::{self, Member, Scene};

use crate::watch::{Handle, Subscription};
use crate::{Client, Error, Rejection, Reply, Sight};

/// What has happened to one member of a space, whose look is an `L`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change<L> {
    Entered(Member<L>),
    /// It has moved, or looks different.
    Changed(Member<L>),
    /// With its id.
    Left(u64),
}

/// What an account's eye sees of a space, watched until this is dropped. It carries on at whatever node the session moves to.
///
/// ```no_run
/// # async fn example(client: unzoned_client::Client) -> Result<(), unzoned_client::Error> {
/// let mut town = client.near("town", "ann")?;
/// loop {
///     for change in town.changed::<String>().await? {
///         println!("{change:?}");
///     }
/// }
/// # }
/// ```
#[derive(Debug)]
pub struct Near {
    subscription: Subscription<Scene>,
    known: Known,
}

impl Near {
    pub(crate) fn start(client: &Client, space: &str, account: &str) -> Result<Near, Error> {
        let subscription = Subscription::start(client, &near::key(space, account), Handle::Near)?;
        Ok(Near { subscription, known: Known::default() })
    }

    /// Waits for news, and returns how the latest sight differs from the one that this last returned. That may be not at
    /// all, as when the first sight is empty.
    pub async fn changed<L: DeserializeOwned + Serialize>(&mut self) -> Result<Vec<Change<L>>, Error> {
        self.subscription.changed(|scene| self.known.catch_up(scene)).await
    }
}

/// The members that a program has been told of.
#[derive(Debug, Default)]
pub struct Known(BTreeMap<u64, Member>);

impl Known {
    /// Returns those that have left, and then the rest by id. After an error, it knows what it knew before.
    pub fn catch_up<L: DeserializeOwned + Serialize>(
        &mut self,
        scene: &Scene,
    ) -> Result<Vec<Change<L>>, Error> {
        let (mut known, mut left, mut news) = (self.0.values().peekable(), Vec::new(), Vec::new());
        for member in scene.members().values() {
            left.extend(std::iter::from_fn(|| known.next_if(|it| it.id < member.id)).map(|it| it.id));
            let before = known.next_if(|it| it.id == member.id);
            if before != Some(member) {
                let decoded =
                    Member { id: member.id, at: member.at, look: Reply(member.look.clone()).decode()? };
                news.push((
                    member,
                    if before.is_some() { Change::Changed(decoded) } else { Change::Entered(decoded) },
                ));
            }
        }
        left.extend(known.map(|it| it.id));
        left.iter().for_each(|id| drop(self.0.remove(id)));
        self.0.extend(news.iter().map(|&(it, _)| (it.id, it.clone())));
        Ok(left.into_iter().map(Change::Left).chain(news.into_iter().map(|it| it.1)).collect())
    }
}

/// Every message is applied at once, so a program that is slow skips sights, and piles nothing up.
pub(crate) fn apply(handle: &watch::Sender<Result<Scene, Rejection>>, sight: &Sight) {
    handle.send_modify(|state| {
        let Ok(scene) = state else { return };
        let applied = sight.clone().and_then(|value| {
            let applied = scene.apply(value.as_ref().map_or(&[], |it| &it.0));
            applied.map_err(|error| Rejection { code: error.code.into(), message: error.message })
        });
        if let Err(why) = applied {
            *state = Err(why);
        }
    });
}
