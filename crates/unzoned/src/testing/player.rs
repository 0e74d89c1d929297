//! Somebody who plays in a test's world, and all that a real client could do there.

use std::cell::RefMut;
use std::fmt::{self, Display};

use serde::Serialize;
use serde::de::DeserializeOwned;
use unzoned_api::host::{LiveReply, Origin, Permit, Rejection};
use unzoned_api::space::{Member, Space};
use unzoned_api::{Bytes, Key, Leaving, Object, Ref, Task};

use super::sessions::Session;
use super::stage::{Order, Stage};
use super::{Ear, World};

/// One session of a player or an operator. [`World::player`] and [`World::operator`] make them.
///
/// It stays connected until the test says otherwise, even if this value is dropped.
pub struct Player {
    world: World,
    session: Session,
}

/// Tasks and watches. These panic if the player is not connected.
impl Player {
    /// Sends a task, and returns its final answer. The reply is decoded from its bytes, as a client's would be.
    ///
    /// Tasks that it schedules, even without a delay, wait for [`World::advance`] or [`World::settle`].
    #[track_caller]
    pub fn call<T: Task<Reply: DeserializeOwned>>(&self, task: T) -> Result<T::Reply, Rejection> {
        self.call_by_name(T::NAME, &task)
    }

    /// As [`call`](Player::call), with the caller's own id for the task. Of all of an account's tasks with one
    /// id, at most one commits, and a repeat gets the first reply.
    #[track_caller]
    pub fn call_with_id<T: Task<Reply: DeserializeOwned>>(
        &self,
        id: impl Display,
        task: T,
    ) -> Result<T::Reply, Rejection> {
        let args = encode(T::NAME, &task);
        let reply = self.connected().run_once(self.session.task(T::NAME, &args), id.to_string())?;
        Ok(decode(T::NAME, &reply))
    }

    /// Sends any name with any arguments, such as a `serde_json::json!` map, and reads the reply as any type.
    /// Use it for what an old or a hostile client might send, and for replies that are not `Deserialize`.
    #[track_caller]
    pub fn call_by_name<R: DeserializeOwned>(
        &self,
        name: &str,
        args: &impl Serialize,
    ) -> Result<R, Rejection> {
        let reply = self.connected().run(self.session.task(name, &encode(name, args)))?;
        Ok(decode(name, &reply))
    }

    /// What a watch of the object would show this player now, read as a `V`: `None` if the object does not
    /// exist, and a rejection if the game does not allow it.
    ///
    /// ```
    /// # use unzoned::prelude::*;
    /// # use unzoned::testing::World;
    /// #[derive(Object, Serialize, Deserialize, Clone)]
    /// struct Purse { gold: u64 }
    ///
    /// let world = World::new(Game::new().watch(watch::owner, |purse: &Purse| purse.gold));
    /// let purse = Ref::named("ann");
    /// world.plant(&purse, Purse { gold: 5 });
    /// assert_eq!(world.player("ann").watch(&purse), Ok(Some(5)));
    /// assert_eq!(world.player("bob").watch::<u64>(&purse).unwrap_err().code, "forbidden");
    /// ```
    #[track_caller]
    pub fn watch<V: DeserializeOwned>(&self, object: &Ref<impl Object>) -> Result<Option<V>, Rejection> {
        let key = object.key();
        let exists = self.connected().state.shelf.objects.contains_key(key);
        Ok(self.look(key, exists)?.map(|shown| decode(&format!("watch {}", key.kind()), &shown)))
    }

    /// What a watch of the [live query](crate::live) would show this player now.
    #[track_caller]
    pub fn live<T: Task<Reply: DeserializeOwned>>(&self, query: T) -> Result<T::Reply, Rejection> {
        self.live_by_name(T::NAME, &query)
    }

    /// The same, as [`call_by_name`](Player::call_by_name) is to `call`.
    #[track_caller]
    pub fn live_by_name<R: DeserializeOwned>(
        &self,
        name: &str,
        args: &impl Serialize,
    ) -> Result<R, Rejection> {
        let key = match unzoned_client::live_key(name, args) {
            Ok(key) => Key::from(&*key),
            Err(error) => panic!("`{name}` cannot be watched: {error}"),
        };
        let reply = self.look(&key, true)?.and_then(|it| LiveReply::from_reply(&it));
        Ok(decode(name, &reply.expect("it has been run").shown))
    }

    /// Asks the rules, and then runs the view, if there is anything to show.
    #[track_caller]
    fn look(&self, key: &Key, exists: bool) -> Result<Option<Bytes>, Rejection> {
        let stage = self.connected();
        let name = format!("watch {}", key.kind());
        let origin = Origin::Watcher { operator: self.session.operator };
        let rules = Order { origin, ..self.session.task(&name, key.as_str().as_bytes()) };
        let view = Permit::from_reply(&stage.look(rules)?).expect("the rules name a view").view;
        exists.then(|| stage.look(Order { origin: Origin::View(view), caller: "", ..rules })).transpose()
    }

    /// What a watch of the space would show this player now, by id. It is `forbidden` if the game has not registered the space.
    #[track_caller]
    pub fn near<L: DeserializeOwned>(&self, space: Space<L>) -> Result<Vec<Member<L>>, Rejection> {
        let (mut stage, key) = (self.connected(), space.eye_key(self.account()));
        let origin = Origin::Watcher { operator: self.session.operator };
        stage.look(Order { origin, ..self.session.task("near", key.as_str().as_bytes()) })?;
        stage.improvise(|tx| space.in_sight(tx, self.account()))
    }

    /// Listens to all that is sent to this player's account from now on. See [`World::listen`].
    pub fn listen(&self) -> Ear {
        self.world.listen(self.account())
    }

    #[track_caller]
    fn connected(&self) -> RefMut<'_, Stage> {
        let stage = self.world.stage();
        self.session.insist_on_connection(&stage);
        stage
    }
}

/// Coming and going. A hook that fails here is among [`World::take_unheard`].
impl Player {
    #[track_caller]
    pub(super) fn log_in(world: &World, account: String, operator: bool) -> Result<Player, Rejection> {
        let session = Session::open(&mut world.stage(), account, operator)?;
        Ok(Player { world: world.share(), session })
    }

    /// What the handlers of this player's tasks get from [`Tx::caller`](crate::Tx::caller).
    pub fn account(&self) -> &str {
        &self.session.account
    }

    /// The session's name, which hooks are given.
    pub fn session(&self) -> &str {
        &self.session.name
    }

    /// Loses the connection, so `on_drop` runs. Unless the player resumes, `on_leave` runs when the clock
    /// reaches the end of the grace period.
    #[track_caller]
    pub fn disconnect(&self) {
        self.session.disconnect(&mut self.world.stage());
    }

    /// Connects again, so `on_resume` runs, after `on_drop` if the player was still connected. Fails with
    /// `unknown_session` if the session has expired, and with `unavailable` if the runtime refuses either hook.
    #[track_caller]
    pub fn resume(&self) -> Result<(), Rejection> {
        self.session.resume(&mut self.world.stage())
    }

    /// The reason that a task gave for [ending this session](crate::Tx::end_sessions), if one has. That takes effect
    /// at the next [`World::settle`] or [`World::advance`].
    pub fn ended_because(&self) -> Option<String> {
        self.world.stage().state.away.reasons.get(&self.session).cloned()
    }

    /// Ends the session for good, so `on_leave` runs.
    #[track_caller]
    pub fn log_out(self) {
        self.session.end(&mut self.connected(), Leaving::LoggedOut);
    }
}

impl fmt::Debug for Player {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Player").field(&self.account()).finish()
    }
}

#[track_caller]
fn encode(task: &str, args: &impl Serialize) -> Vec<u8> {
    match rmp_serde::to_vec_named(args) {
        Ok(args) => args,
        Err(error) => panic!("the arguments of `{task}` cannot be encoded: {error}"),
    }
}

#[track_caller]
fn decode<R: DeserializeOwned>(task: &str, reply: &[u8]) -> R {
    match rmp_serde::from_slice(reply) {
        Ok(reply) => reply,
        Err(error) => {
            panic!("`{task}` succeeded, but what it gave is no `{}`: {error}", std::any::type_name::<R>())
        }
    }
}
