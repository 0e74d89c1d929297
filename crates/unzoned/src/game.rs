//! A game: its handlers, and the `main` that turns them into a server.

use std::process::ExitCode;
use std::time::Duration;

use unzoned_api::indexes::Indexed;
use unzoned_api::prelude::Serialize;
use unzoned_api::{Handler, Handlers, Leaving, Object, Ref, Result, Tx};

/// Lists a game's tasks, and who may start each. Registering a name twice panics.
#[derive(Default)]
#[must_use = "a game does nothing until its `main` is called"]
pub struct Game(Handlers);

impl Game {
    /// A game with no tasks.
    pub fn new() -> Game {
        Game::default()
    }

    /// Adds a task that players may send. Operators and timers may too.
    #[track_caller]
    pub fn task<A>(self, handler: impl Handler<A>) -> Game {
        Game(self.0.task(handler))
    }

    /// Adds a task that only operators and timers may start.
    #[track_caller]
    pub fn operator<A>(self, handler: impl Handler<A>) -> Game {
        Game(self.0.operator(handler))
    }

    /// Adds a task that only timers may start.
    #[track_caller]
    pub fn scheduled<A>(self, handler: impl Handler<A>) -> Game {
        Game(self.0.scheduled(handler))
    }

    /// Sets the handler that runs once in a world's life, before any player's task.
    #[track_caller]
    pub fn on_new_world(self, handler: impl Fn(&mut Tx<'_>) -> Result<()> + Send + Sync + 'static) -> Game {
        Game(self.0.on_new_world(handler))
    }

    /// Declares that this build reads all that builds of lower revisions have stored. The default is 0.
    ///
    /// A build gives `outdated` for a value from another build, if it would change or drop some of it. Raise the
    /// revision when that is what you mean, as with an alias in a tagged enum. Write the number in the source, so that a
    /// revert takes it back, and never take it from a CI counter. Values may then change as they are read, but a stored name is
    /// lost only if [`Game::drop_field`] lists it. `docs/game/changing-types.md` specifies every case.
    pub fn revision(self, revision: u16) -> Game {
        Game(self.0.revision(revision))
    }

    /// Forgets a stored field that this build does not have, such as `player.bag.*.traded`. Each object loses it for good
    /// when it is next written. A node's `--drop-fields` does the same, with no new build.
    ///
    /// The path begins with a kind, or with the task of a timer. `*` stands for each item of a list or value of a map.
    pub fn drop_field(self, path: &str) -> Game {
        Game(self.0.drop_field(path))
    }

    /// Keeps the [indexes](crate::indexes) that the type declares with `#[index(...)]`. A new world has them from its
    /// start. In an older one, an operator fills each with `sweep`.
    #[track_caller]
    pub fn indexes<T: Indexed>(self) -> Game {
        Game(self.0.indexes::<T>())
    }

    /// Lets this build into a world that has had indexes of a kind for which it declares none. It then looks, before each
    /// change to such an object, whether any is left that it would spoil. A node's `--had-indexes` does the same, with no new build.
    pub fn had_indexes(self, kind: &str) -> Game {
        Game(self.0.had_indexes(kind))
    }

    /// Adds work that an operator's `sweep NAME` does once for each object of type `T`. One task may visit several.
    /// A rejection stops the sweep at that object. `docs/game/sweeps.md` specifies every case.
    ///
    /// ```
    /// # use unzoned::prelude::*;
    /// #[derive(Object, Serialize, Deserialize, Clone)]
    /// struct Player { gold: u64 }
    ///
    /// let game = Game::new().sweep("apology", |tx, player: Ref<Player>| tx.write(player).map(|mut it| it.gold += 100));
    ///
    /// let (world, ann) = (unzoned::testing::World::new(game), Ref::named("ann"));
    /// world.plant(&ann, Player { gold: 1 });
    /// assert_eq!((world.sweep("apology"), world.sweep("apology")), (Ok(1), Ok(1)));
    /// assert_eq!(world.read(&ann).gold, 101);
    /// ```
    #[track_caller]
    pub fn sweep<T: Object>(
        self,
        name: &str,
        visit: impl Fn(&mut Tx<'_>, Ref<T>) -> Result<()> + Send + Sync + 'static,
    ) -> Game {
        Game(self.0.sweep(name, visit))
    }

    /// Names a type that handlers send as a message, so that clients' generated types include it.
    pub fn message<T: unzoned_api::schemars::JsonSchema>(self) -> Game {
        Game(self.0.message::<T>())
    }

    /// Lets players watch objects of type `T`. Those whom `rule` lets in see what `view` makes of the object.
    /// Add several views of one type to show more to some than to others: the first rule that says yes counts.
    /// See [`watch`](mod@crate::watch).
    #[track_caller]
    pub fn watch<T: Object, V: Serialize>(
        self,
        rule: impl Fn(&Tx<'_>, &Ref<T>) -> Result<bool> + Send + Sync + 'static,
        view: impl Fn(&T) -> V + Send + Sync + 'static,
    ) -> Game {
        Game(self.0.watch(rule, view))
    }

    /// Lets players watch what a task that only reads would reply. `rule` is asked about each watcher, and is given the
    /// arguments as a tuple. See [`live`](crate::live).
    #[track_caller]
    pub fn live_query<A: 'static>(
        self,
        rule: impl Fn(&Tx<'_>, &A) -> Result<bool> + Send + Sync + 'static,
        handler: impl Handler<A>,
    ) -> Game {
        Game(self.0.live_query(rule, handler))
    }

    /// Lets each player watch what its own eye sees of the space. See [`space`](crate::space).
    #[track_caller]
    pub fn space<L>(self, space: unzoned_api::space::Space<L>) -> Game {
        Game(self.0.space(space))
    }

    /// Gives a view its type in clients' generated types. A view that is the whole object needs no such call.
    pub fn describe<V: unzoned_api::schemars::JsonSchema>(self) -> Game {
        Game(self.0.describe::<V>())
    }

    /// Lists an [outside service](crate::outside) that tasks may [call](Tx::call). No other host is ever called.
    #[track_caller]
    pub fn service(self, name: &'static str, service: unzoned_api::outside::Service) -> Game {
        Game(self.0.service(name, service))
    }

    /// Declares a topic that tasks may [emit](Tx::emit) events to, and names its readers. Each has its own cursor, and an
    /// event is kept until all of them have had it.
    #[track_caller]
    pub fn topic(self, name: &'static str, readers: &'static [&'static str]) -> Game {
        Game(self.0.topic(name, readers))
    }

    /// Keeps no more events for a reader that the topic once had. Without this, they are kept for every reader that has
    /// ever read it, since a build cannot tell one that has been removed from one that a newer build has added.
    /// Panics unless the topic has been declared, without that reader.
    #[track_caller]
    pub fn retire_reader(self, topic: &str, reader: &'static str) -> Game {
        Game(self.0.retire_reader(topic, reader))
    }

    /// Does what the command line says: `dev`, `node`, `cluster` and so on. Return the result from `main`.
    ///
    /// A release build needs `overflow-checks = true` under `[profile.release]`. Without it, this says so and fails.
    pub fn main(self) -> ExitCode {
        if let Err(error) = self.0.check_overflow() {
            unzoned_node::remark!("error: {error}");
            return ExitCode::FAILURE;
        }
        crate::cli::main(self.0)
    }
}

/// Hooks: what happens when a player comes and goes. Each is a plain function, without `#[task]`, that runs
/// as a transaction, once for each event, in order with the session's tasks. It is given the session's name,
/// and `tx.caller()` is the account.
///
/// ```
/// # use std::time::Duration;
/// # use unzoned::prelude::*;
/// #[derive(Object, Serialize, Deserialize, Clone)]
/// struct Ashore;
///
/// fn arrive(tx: &mut Tx, _session: &str) -> Result<()> {
///     let me = Ref::<Ashore>::named(tx.caller());
///     if tx.exists(&me)? {
///         return Err(reject!("you are playing already"));
///     }
///     tx.create(me, Ashore)
/// }
///
/// fn depart(tx: &mut Tx, _session: &str, _why: Leaving) -> Result<()> {
///     tx.delete(Ref::<Ashore>::named(tx.caller()))
/// }
///
/// let game = Game::new().on_login(arrive).on_leave(depart).grace_period(Duration::from_secs(30));
/// ```
impl Game {
    /// Sets the handler that runs before a new session's first task. Its rejection refuses the login.
    #[track_caller]
    pub fn on_login(self, handler: impl Fn(&mut Tx<'_>, &str) -> Result<()> + Send + Sync + 'static) -> Game {
        Game(self.0.on_login(handler))
    }

    /// Sets the handler that runs when a session has lost its connection. The player may yet resume.
    #[track_caller]
    pub fn on_drop(self, handler: impl Fn(&mut Tx<'_>, &str) -> Result<()> + Send + Sync + 'static) -> Game {
        Game(self.0.on_drop(handler))
    }

    /// Sets the handler that runs when a dropped session has a connection again.
    #[track_caller]
    pub fn on_resume(
        self,
        handler: impl Fn(&mut Tx<'_>, &str) -> Result<()> + Send + Sync + 'static,
    ) -> Game {
        Game(self.0.on_resume(handler))
    }

    /// Sets the handler that runs when a session ends for good.
    #[track_caller]
    pub fn on_leave(
        self,
        handler: impl Fn(&mut Tx<'_>, &str, Leaving) -> Result<()> + Send + Sync + 'static,
    ) -> Game {
        Game(self.0.on_leave(handler))
    }

    /// Sets how long a channel outlives its last member, so that former members can fetch what they missed.
    /// The default is a day, and `Duration::MAX` keeps channels for good.
    pub fn keep_empty_channels(self, period: Duration) -> Game {
        Game(self.0.keep_empty_channels(period))
    }

    /// Sets how long a dropped player has to resume. The default is the node's `--session-ttl-ms`, an hour.
    pub fn grace_period(self, period: Duration) -> Game {
        Game(self.0.grace_period(period))
    }

    /// Sets how soon a player is dropped whose connection ended without a word, as when its node died.
    /// The default is 15 s. Panics below 1 s.
    #[track_caller]
    pub fn drop_after(self, silence: Duration) -> Game {
        Game(self.0.drop_after(silence))
    }
}

/// Kicks, bans and erasure. `docs/game/accounts.md` specifies them.
///
/// ```
/// # use unzoned::prelude::*;
/// #[derive(Object, Serialize, Deserialize, Clone)]
/// struct Ban;
///
/// #[task]
/// fn ban(tx: &mut Tx, account: String) -> Result<()> {
///     tx.create(Ref::named(&account), Ban)?;
///     tx.end_sessions(&account, "you are banned").map(drop)
/// }
///
/// fn not_banned(tx: &mut Tx, _: &str) -> Result<()> {
///     if tx.exists(Ref::<Ban>::named(tx.caller()))? { Err(reject!("you are banned")) } else { Ok(()) }
/// }
///
/// let game = Game::new().track_accounts().operator(ban).on_login(not_banned).before_task(not_banned);
/// ```
impl Game {
    /// Lists each account's sessions, ids and messages, which [`Tx::end_sessions`] and [`Tx::erase_account`] need.
    /// It costs what a hook does, and one more object in a task that has an id or sends a message.
    pub fn track_accounts(self) -> Game {
        Game(self.0.track_accounts())
    }

    /// Sets the handler that runs before each task that a player sends, in the same transaction. It is given the task's
    /// name, and its rejection is the task's. It does not run before operators' tasks, scheduled tasks or hooks.
    #[track_caller]
    pub fn before_task(
        self,
        guard: impl Fn(&mut Tx<'_>, &str) -> Result<()> + Send + Sync + 'static,
    ) -> Game {
        Game(self.0.before_task(guard))
    }

    /// Sets the handler that deletes the game's own data of an account that is being erased, once its sessions have
    /// ended. It is given the account, and runs again until it returns `true`. This also [tracks accounts](Game::track_accounts).
    #[track_caller]
    pub fn on_erase(
        self,
        handler: impl Fn(&mut Tx<'_>, &str) -> Result<bool> + Send + Sync + 'static,
    ) -> Game {
        Game(self.0.on_erase(handler))
    }

    /// Has an erasure cancel the account's pending timers and outside calls for this task. Those for other tasks still run,
    /// with [`ERASED`](crate::ERASED) as their caller. This also [tracks accounts](Game::track_accounts).
    pub fn cancel_on_erase<A, H: Handler<A>>(self, handler: H) -> Game {
        Game(self.0.cancel_on_erase(handler))
    }

    /// Sets how long an erasure waits for readers to have the account's events, before it deletes those that are left.
    /// The default is 5 s. This also [tracks accounts](Game::track_accounts).
    pub fn erase_events_after(self, patience: Duration) -> Game {
        Game(self.0.erase_events_after(patience))
    }

    /// Declares that all of a topic's keys are accounts. An erasure then also deletes the events that others have emitted
    /// there with its account as their key. This also [tracks accounts](Game::track_accounts). Panics unless the topic has been declared.
    #[track_caller]
    pub fn erase_events_by_key(self, topic: &str) -> Game {
        Game(self.0.erase_events_by_key(topic))
    }

    /// Forgets each task's id, and its reply, once it is this old. A task that is sent again after that runs again.
    /// This also [tracks accounts](Game::track_accounts). Panics below 1 s.
    #[track_caller]
    pub fn expire_ids_after(self, period: Duration) -> Game {
        Game(self.0.expire_ids_after(period))
    }
}

impl From<Handlers> for Game {
    fn from(handlers: Handlers) -> Game {
        Game(handlers)
    }
}

/// For running a game's tasks without a cluster.
impl From<Game> for Handlers {
    fn from(game: Game) -> Handlers {
        game.0
    }
}
