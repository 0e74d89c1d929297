//! A test's world: who enters it, its clock, and looking at or changing objects behind the game's back.

use std::cell::{RefCell, RefMut};
use std::fmt::Display;
use std::rc::Rc;
use std::time::Duration;

use serde::Serialize;
use unzoned_api::host::{Logic, Rejection, Stamp, Value};
use unzoned_api::{Handlers, Key, Object, Ref, Result, Tx};

use super::stage::{Stage, State};
use super::{Player, Unheard};

/// A game's whole world, in memory. Nothing happens in it but what the test does.
pub struct World(Rc<RefCell<Stage>>);

/// How a world starts. The same options and the same calls always give the same results.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// Decides all that [`Tx::rng`] draws, and the order of timers that are due together. The default is 0.
    pub seed: u64,
    /// The clock, in milliseconds since the Unix epoch. The default is the start of 2030, in UTC.
    pub now_ms: u64,
    /// Whether each task is first tried with every object elsewhere, so that it starts again at each one that
    /// it touches. It must settle, and do the same as with all of them at hand. On by default. Turn it off to
    /// make a long test faster, or to step through a handler in a debugger.
    pub rehearse: bool,
}

impl Default for Options {
    fn default() -> Options {
        Options { seed: 0, now_ms: 1_893_456_000_000, rehearse: true }
    }
}

/// A world as it was at one moment. See [`World::snapshot`].
#[derive(Clone)]
pub struct Snapshot(State);

/// Making a world, and entering it.
impl World {
    /// A new world of this game, in which `on_new_world` has run. Panics if that is rejected.
    #[track_caller]
    pub fn new(game: impl Into<Handlers>) -> World {
        World::with_options(game, Options::default())
    }

    /// As [`new`](World::new), with another seed or clock.
    ///
    /// ```
    /// # use unzoned::prelude::*;
    /// # use unzoned::testing::{Options, World};
    /// #[task]
    /// fn roll(tx: &mut Tx) -> Result<u8> {
    ///     Ok(tx.rng().random_range(1..=6))
    /// }
    ///
    /// for seed in 0..100 {
    ///     let world = World::with_options(Game::new().task(roll), Options { seed, ..Options::default() });
    ///     assert!((1..=6).contains(&world.player("ann").call(roll()).unwrap()));
    /// }
    /// ```
    #[track_caller]
    pub fn with_options(game: impl Into<Handlers>, options: Options) -> World {
        World(Rc::new(RefCell::new(Stage::new(game.into(), options))))
    }

    /// Logs a player in, with a new session. An account may have many. Panics if `on_login` refuses.
    #[track_caller]
    pub fn player(&self, account: impl Display) -> Player {
        match self.try_player(&account) {
            Ok(player) => player,
            Err(rejection) => panic!("`{account}` could not log in: {rejection}"),
        }
    }

    /// As [`player`](World::player), but returns the rejection of `on_login`, or `unavailable` if the runtime
    /// has refused to run that.
    #[track_caller]
    pub fn try_player(&self, account: impl Display) -> Result<Player, Rejection> {
        Player::log_in(self, account.to_string(), false)
    }

    /// Logs in an operator, who may also send the game's operator tasks. No hook runs for it.
    /// Its account is `operator#` and the name.
    pub fn operator(&self, name: impl Display) -> Player {
        let account = unzoned_api::host::operator_account(&name.to_string());
        Player::log_in(self, account.into(), true).expect("only a hook refuses a login")
    }

    pub(super) fn share(&self) -> World {
        World(self.0.clone())
    }

    pub(super) fn stage(&self) -> RefMut<'_, Stage> {
        self.0.borrow_mut()
    }
}

/// Time.
impl World {
    /// What [`Tx::now_ms`] gives. Only [`advance`](World::advance) changes it.
    pub fn now_ms(&self) -> u64 {
        self.stage().state.now_ms
    }

    /// Moves the clock on, by whole milliseconds. Each timer that comes due fires in its turn, and sees the
    /// time for which it was set. That includes timers that are set on the way. Disconnected players leave
    /// when their grace period ends. Timers and hooks that the runtime has refused are tried again, at the start
    /// and at the end.
    #[track_caller]
    pub fn advance(&self, by: Duration) {
        let until_ms = self.after(by);
        self.stage().advance(until_ms);
    }

    /// As [`advance`](World::advance), but the cluster is down meanwhile. So the timers that come due all fire at the end.
    #[track_caller]
    pub fn outage(&self, length: Duration) {
        let until_ms = self.after(length);
        self.stage().state.now_ms = until_ms;
        self.settle();
    }

    fn after(&self, time: Duration) -> u64 {
        self.now_ms().saturating_add(time.as_millis().try_into().unwrap_or(u64::MAX))
    }

    /// Runs the tasks that were scheduled without a delay, and those that they schedule so.
    #[track_caller]
    pub fn settle(&self) {
        self.advance(Duration::ZERO);
    }

    /// The rejections that nobody was told of, since this was last called. A panic in a scheduled task is one.
    /// A timer or a hook that is stuck is here once, however often it has been tried.
    pub fn take_unheard(&self) -> Vec<Unheard> {
        std::mem::take(&mut self.stage().state.unheard)
    }
}

/// Objects, behind the game's back.
impl World {
    /// The object, decoded from its stored bytes. Panics if it does not exist, or does not fit its type.
    #[track_caller]
    pub fn read<T: Object>(&self, object: impl AsRef<Ref<T>>) -> T {
        match self.try_read(&object) {
            Some(object) => object,
            None => panic!("{} does not exist", object.as_ref()),
        }
    }

    /// As [`read`](World::read), but `None` if the object does not exist.
    #[track_caller]
    pub fn try_read<T: Object>(&self, object: impl AsRef<Ref<T>>) -> Option<T> {
        self.must(|tx| Ok(tx.try_read(object)?.map(|object| T::clone(&object))))
    }

    /// Stores an object, in place of any that has the name.
    #[track_caller]
    pub fn plant<T: Object>(&self, name: impl AsRef<Ref<T>>, object: T) {
        self.must(|tx| {
            if name.as_ref().name().starts_with('~') {
                return tx.write(name).map(|mut minted| *minted = object);
            }
            if tx.exists(&name)? {
                tx.delete(&name)?;
            }
            tx.create(name, object)
        });
    }

    /// Stores anything at all under a key, such as an object of an older version of the game, or a
    /// `serde_json::json!` map. Nothing is checked until a task reads it, unless its kind has indexes, which it then enters.
    #[track_caller]
    pub fn plant_raw(&self, key: &str, object: &impl Serialize) {
        let bytes = rmp_serde::to_vec_named(object).expect("what is planted can be encoded");
        let (key, value) = (Key::from(key), Value::new(bytes.into()));
        if self.stage().game.indexed_kinds().iter().any(|kind| kind == key.kind()) {
            return self.must(|tx| tx.plant_raw(&key, value));
        }
        self.stage().state.shelf.write(key, Some(value));
    }

    /// The references of all objects of one type, in the order of their names as text. No handler can do this.
    pub fn all<T: Object>(&self) -> Vec<Ref<T>> {
        self.stage().state.shelf.keys_of(T::KIND).map(|key| Ref::named(key.name())).collect()
    }

    /// The keys of all objects that have this text in their names or their bytes, the runtime's own included. After
    /// an [erasure](Tx::erase_account), it shows what a backup would still hold of the account.
    pub fn traces_of(&self, text: &str) -> Vec<String> {
        let has_it = |key: &Key, value: &Value| {
            key.name().contains(text) || String::from_utf8_lossy(value.bytes()).contains(text)
        };
        let stage = self.stage();
        let traces = stage.state.shelf.objects.iter().filter(|(key, value)| has_it(key, value));
        traces.map(|(key, _)| key.to_string()).collect()
    }

    /// Runs a closure once, as a task without a caller. It can do all that a handler can, and may borrow
    /// from the test. Like a handler, it changes nothing if it fails.
    ///
    /// ```
    /// # use unzoned::prelude::*;
    /// # use unzoned::testing::World;
    /// # #[derive(Object, Serialize, Deserialize, Clone)] struct Ship { hull: u32 }
    /// # let world = World::new(Game::new());
    /// let ship = world.run(|tx| tx.insert(Ship { hull: 1000 })).unwrap();
    /// world.run(|tx| Ok(tx.write(&ship)?.hull = 1)).unwrap();
    /// assert_eq!(world.read(&ship).hull, 1);
    /// ```
    #[track_caller]
    pub fn run<R>(&self, task: impl FnOnce(&mut Tx<'_>) -> Result<R>) -> Result<R, Rejection> {
        self.stage().improvise(task)
    }

    #[track_caller]
    fn must<R>(&self, task: impl FnOnce(&mut Tx<'_>) -> Result<R>) -> R {
        match self.run(task) {
            Ok(reply) => reply,
            Err(rejection) => panic!("{rejection}"),
        }
    }
}

/// Going back, and changing the game.
impl World {
    /// The world as it is now: its objects, timers, ids, sessions, clock and luck.
    pub fn snapshot(&self) -> Snapshot {
        Snapshot(self.stage().state.clone())
    }

    /// Puts the world back as it was, so that one setting can be played out in several ways.
    pub fn restore(&self, snapshot: &Snapshot) {
        self.stage().state = snapshot.0.clone();
    }

    /// Carries on with another version of the game, as after a restart with a new binary. Objects and timers
    /// stay as they were stored, and `on_new_world` does not run again. It counts as another build, so it shows
    /// what would be `outdated` without a higher [`revision`](crate::Game::revision). Panics if a cluster would refuse the build
    /// for want of [`had_indexes`](crate::Game::had_indexes).
    #[track_caller]
    pub fn deploy(&self, game: impl Into<Handlers>) {
        let (mut stage, game) = (self.stage(), game.into());
        if let Some(kind) = stage.game.indexed_kinds().iter().find(|it| !game.indexed_kinds().contains(it)) {
            panic!(
                "the world has had indexes of `{kind}`, and this build has none: add `.had_indexes({kind:?})`"
            );
        }
        // A cluster lets such a build in only until all nodes have tracked accounts, and so before their lists are whole.
        if !game.hooks().tracks_accounts() {
            stage.state.shelf.write(unzoned_api::host::WHOLE_KEY.into(), None);
        }
        stage.deploys += 1;
        stage.game = game.built_as(Some(Stamp::default().build + stage.deploys));
        stage.state.shelf.objects.values_mut().for_each(|value| *value = Value::new(value.bytes().clone()));
    }
}
