//! Somebody who plays in a test's world, and all that a real client could do there.

use std::fmt::{self, Display};

use serde::Serialize;
use serde::de::DeserializeOwned;
use unzoned_api::Task;
use unzoned_api::host::{Origin, Rejection};

use super::World;
use super::stage::Order;

/// One session of a player or an operator. [`World::player`] and [`World::operator`] make them.
pub struct Player {
    world: World,
    account: String,
    origin: Origin,
}

impl Player {
    pub(super) fn new(world: &World, account: String, origin: Origin) -> Player {
        Player { world: world.share(), account, origin }
    }

    /// What the handlers of this player's tasks get from [`Tx::caller`](crate::Tx::caller).
    pub fn account(&self) -> &str {
        &self.account
    }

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
        let reply = self.world.stage().run_once(self.order(T::NAME, &args), id.to_string())?;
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
        let reply = self.world.stage().run(self.order(name, &encode(name, args)))?;
        Ok(decode(name, &reply))
    }

    fn order<'a>(&'a self, name: &'a str, args: &'a [u8]) -> Order<'a> {
        Order { name, args, caller: &self.account, origin: self.origin }
    }
}

impl fmt::Debug for Player {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Player").field(&self.account).finish()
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
            panic!("`{task}` committed, but its reply is no `{}`: {error}", std::any::type_name::<R>())
        }
    }
}
