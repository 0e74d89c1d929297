//! A game's tasks by name, and who may start each. This is the [`Logic`] that cells run.

use std::any::{Any, TypeId};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use serde::Serialize;

use crate::accounts::Accounts;
use crate::events::Topics;
use crate::hooks::{self, Hooks};
use crate::host::{
    CANCEL_TASK, Call, Effects, HookSet, Host, INDEXES_KEY, Logic, MAX_OBJECTS, Misfits, Origin, Patience,
    RESTORED, Rejection, SaltedMap, Stamp, Start, Stored, is_private, unheeded_in_backup,
};
use crate::outside::{Services, calls};
use crate::schema::probe::StoredType;
use crate::schema::{Dropped, dropping};
use crate::shape::{Shape, Signature};
use crate::watch::Views;
use crate::{Handler, Key, Object, Ref, Result, Task, Tx};
use crate::{builtin, code, encoding, guessable, panics, reference, reject, timers};

type NewWorld = dyn Fn(&mut Tx<'_>) -> Result<()> + Send + Sync;

/// All the handlers of a game. Games reach it through `unzoned::Game`, which has the same methods.
///
/// Registering a name twice panics, so the mistake stops the game's first start.
#[derive(Default)]
pub struct Handlers {
    /// The crate of the first task.
    game: &'static str,
    pub(crate) stamp: Stamp,
    tasks: SaltedMap<&'static str, Registered>,
    new_world: Option<Box<NewWorld>>,
    messages: Vec<Shape>,
    described: Vec<Shape>,
    pub(crate) hooks: Option<Hooks>,
    pub(crate) accounts: Accounts,
    pub(crate) services: Services,
    pub(crate) topics: Topics,
    views: Views,
    pub(crate) keep_empty_channels: Option<Duration>,
    /// See [`Logic::enter_world`].
    restore: AtomicU64,
    recovery: AtomicU64,
    /// Of all that is not a task.
    other_panics: AtomicU64,
    dropped: Dropped,
    misfits: Mutex<Misfits>,
    pub(crate) builtins: Vec<builtin::Builtin>,
    pub(crate) upkeep: Option<Upkeep>,
    /// What the game has told the parts that are built on top of this one. Each has a type of its own.
    registries: Vec<Box<dyn Any + Send + Sync>>,
}

/// What a game with indexes does besides its handlers.
pub(crate) struct Upkeep {
    pub kinds: Vec<String>,
    /// Before anything else runs in a world. It is told whether that is a restored one.
    pub open_world: fn(&Tx<'_>, bool) -> Result<()>,
    /// After each handler that has succeeded.
    pub follow_changes: fn(&Tx<'_>) -> Result<()>,
}

struct Registered {
    audience: Audience,
    task: TypeId,
    attempt: fn(&Handlers, &Call<'_>, &mut dyn Host) -> Result<Effects>,
    decode: fn(&[u8]) -> Result<()>,
    peek_references: fn(&[u8], &mut Vec<Key>) -> bool,
    signature: fn() -> Signature,
    stored: StoredType,
    overflow: fn(),
    panics: AtomicU64,
}

/// Who may start a task, besides timers.
#[derive(Clone, Copy)]
enum Audience {
    Everybody,
    Operators,
    Nobody,
}

impl Handlers {
    /// A game with no tasks.
    pub fn new() -> Handlers {
        Handlers::default()
    }

    /// Adds a task that players may send. Operators and timers may too.
    #[track_caller]
    pub fn task<A, H: Handler<A>>(self, _handler: H) -> Handlers {
        self.register::<H::Task>(Audience::Everybody)
    }

    /// Adds a task that only operators and timers may start.
    #[track_caller]
    pub fn operator<A, H: Handler<A>>(self, _handler: H) -> Handlers {
        self.register::<H::Task>(Audience::Operators)
    }

    /// Adds a task that only timers may start.
    #[track_caller]
    pub fn scheduled<A, H: Handler<A>>(self, _handler: H) -> Handlers {
        self.register::<H::Task>(Audience::Nobody)
    }

    /// Sets the handler that runs once in a world's life. It is a plain function, without `#[task]`.
    #[track_caller]
    pub fn on_new_world(
        mut self,
        handler: impl Fn(&mut Tx<'_>) -> Result<()> + Send + Sync + 'static,
    ) -> Handlers {
        assert!(self.new_world.is_none(), "`on_new_world` is set twice: let one handler call the other");
        self.new_world = Some(Box::new(handler));
        self
    }

    /// Declares that this build reads all that builds of lower revisions have stored. See `unzoned::Game::revision`.
    pub fn revision(mut self, revision: u16) -> Handlers {
        self.stamp.revision = revision;
        self
    }

    /// Forgets a stored field that this build does not have. See `unzoned::Game::drop_field`.
    pub fn drop_field(mut self, path: &str) -> Handlers {
        self.dropped = self.dropped.iter().cloned().chain([path.into()]).collect();
        self
    }

    /// The paths that were given to [`Handlers::drop_field`].
    pub fn dropped_fields(&self) -> &[String] {
        &self.dropped
    }

    /// Each task's arguments, as a timer would store them.
    pub fn stored_tasks(&self) -> impl Iterator<Item = StoredType> {
        self.in_order().map(|(_, task)| task.stored)
    }

    /// Tells this build from others of its revision. With `None` it compares even what it has written itself.
    #[doc(hidden)]
    pub fn built_as(mut self, build: Option<u32>) -> Handlers {
        self.stamp.build = build.unwrap_or(Stamp::NO_BUILD);
        self
    }

    /// For a host whose runs must repeat exactly. It must then keep its processes' permits apart itself.
    #[doc(hidden)]
    pub fn number_views_from_zero(mut self) -> Handlers {
        self.views.first_id = 0;
        self
    }

    /// Names a type that handlers send as a message, so that clients' generated types include it.
    pub fn message<T: schemars::JsonSchema>(mut self) -> Handlers {
        self.messages.push(Shape::of::<T>());
        self
    }

    /// Sets how long a channel outlives its last member, so that former members can fetch what they missed.
    /// The default is a day, and `Duration::MAX` keeps channels for good.
    pub fn keep_empty_channels(mut self, period: Duration) -> Handlers {
        self.keep_empty_channels = Some(period);
        self
    }

    /// The types that were named with [`Handlers::message`].
    pub fn messages(&self) -> &[Shape] {
        &self.messages
    }

    /// Lets players watch objects of type `T`. Those whom `rule` lets in see what `view` makes of the object.
    /// Add several views of one type to show more to some than to others: the first rule that says yes counts.
    /// See [`watch`](crate::watch).
    #[track_caller]
    pub fn watch<T: Object, V: Serialize>(
        mut self,
        rule: impl Fn(&Tx<'_>, &Ref<T>) -> Result<bool> + Send + Sync + 'static,
        view: impl Fn(&T) -> V + Send + Sync + 'static,
    ) -> Handlers {
        self.views.add(rule, view);
        self
    }

    /// Lets each player watch what its own eye sees of the space. See [`space`](crate::space).
    #[track_caller]
    pub fn space<L>(mut self, space: crate::space::Space<L>) -> Handlers {
        self.views.add_space(&space);
        self
    }

    /// Gives a view its type in clients' generated types. A view that is the whole object needs no such call.
    pub fn describe<V: schemars::JsonSchema>(mut self) -> Handlers {
        self.described.push(Shape::of::<V>());
        self
    }

    /// The kind and the type of each view.
    pub fn views(&self) -> impl Iterator<Item = (&'static str, Shape)> {
        self.views.shapes().map(|(kind, shape)| {
            (kind, self.described.iter().copied().find(|known| known.rust == shape.rust).unwrap_or(shape))
        })
    }

    /// The names of all tasks, in alphabetical order.
    pub fn names(&self) -> impl Iterator<Item = &'static str> {
        self.in_order().map(|(name, _)| name)
    }

    /// Says what to change, if this program was built so that an overflow would not reject its task.
    /// It swaps the panic hook for a moment, so call it before any thread is started.
    pub fn check_overflow(&self) -> Result<(), String> {
        crate::overflow::check(self.in_order().map(|(name, task)| (name, task.overflow)))
    }

    /// Makes one attempt at a closure, as if it were a handler of this game. For the test kit.
    #[doc(hidden)]
    pub fn run_closure<R>(
        &self,
        call: &Call<'_>,
        host: &mut dyn Host,
        closure: impl FnOnce(&mut Tx<'_>) -> Result<R>,
    ) -> Result<(R, Effects), Rejection> {
        let mut reply = None;
        let effects = dropping(&self.dropped, host, |host| {
            Tx::attempt(self, call, host, |tx| closure(tx).map(|value| reply = Some(value)))
        });
        let effects = effects.map_err(|error| error.into_rejection())?;
        Ok((reply.expect("the closure has succeeded"), effects))
    }

    /// The tasks that a player may send, or an operator, in alphabetical order.
    pub fn signatures(&self, for_operators: bool) -> impl Iterator<Item = (&'static str, Signature)> {
        let may_send = move |task: &Registered| {
            matches!((task.audience, for_operators), (Audience::Everybody, _) | (Audience::Operators, true))
        };
        self.in_order().filter(move |(_, task)| may_send(task)).map(|(name, task)| (name, (task.signature)()))
    }

    fn in_order(&self) -> impl Iterator<Item = (&'static str, &Registered)> {
        std::collections::BTreeMap::from_iter(self.tasks.iter().map(|(&name, task)| (name, task))).into_iter()
    }

    #[track_caller]
    fn register<T: Task>(mut self, audience: Audience) -> Handlers {
        if self.game.is_empty() {
            self.game = std::any::type_name::<T>().split("::").next().unwrap_or_default();
        }
        let registered = Registered {
            audience,
            task: TypeId::of::<T>(),
            attempt: |handlers, call, host| {
                let id = if handlers.accounts.are_tracked { host.task_id() } else { None };
                Tx::attempt(handlers, call, host, |tx| {
                    let task: T = match call.origin {
                        Origin::Timer => timers::decode(calls::without_outcome(call.args), handlers.stamp)?,
                        Origin::Player => {
                            guessable::without_handles(T::NAME, || encoding::decode_arguments(call.args))?
                        }
                        _ => encoding::decode_arguments(call.args)?,
                    };
                    handlers.accounts.guard(tx, call)?;
                    let reply = task.run(tx)?;
                    id.map_or(Ok(()), |id| tx.check_partial_reads().and_then(|()| tx.track_task(&id)))
                        .map(|()| reply)
                })
            },
            decode: |args| encoding::decode_by_serde::<T>(Stored::of(args).body).map(drop),
            peek_references: |args, keys| T::proof().is_some_and(|it| it.peek_references(args, keys)),
            signature: T::signature,
            stored: StoredType::task::<T>(),
            overflow: T::overflow,
            panics: AtomicU64::new(0),
        };
        assert!(
            self.tasks.insert(T::NAME, registered).is_none(),
            "the task `{}` is registered twice: remove one, or rename it with #[task(name = \"...\")]",
            T::NAME
        );
        self
    }

    /// A timer for a task that is not registered would fail much later, with nobody to tell.
    pub(crate) fn check_registered<T: Task>(&self) -> Result<()> {
        if self.tasks.get(T::NAME).is_some_and(|registered| registered.task == TypeId::of::<T>()) {
            return Ok(());
        }
        Err(reject!(
            code = code::UNKNOWN_TASK,
            "`{}` cannot be scheduled, because the game has not registered it: add it with `.scheduled(...)`",
            T::NAME
        ))
    }

    fn attempt(&self, call: &Call<'_>, host: &mut dyn Host) -> Result<Effects> {
        let name = call.name;
        if call.origin == Origin::NewWorld {
            return Tx::attempt(self, call, host, |tx| self.open_world(tx, name == RESTORED));
        }
        if let Origin::Hook(hook) = call.origin {
            return hooks::attempt(self, hook, call, host);
        }
        if let Origin::Watcher { .. } | Origin::View(_) = call.origin {
            return self.views.attempt(self, call, host);
        }
        let Some(registered) = self.tasks.get(name) else {
            if let Some(outcome) = builtin::attempt(self, call, host) {
                return outcome;
            }
            return match call.origin {
                Origin::Operator if name == CANCEL_TASK => {
                    Tx::attempt(self, call, host, |tx| timers::cancel_by_name(tx, call.args))
                }
                Origin::Timer => Err(timers::outdated(name, "it has no such task")),
                _ => Err(reject!(
                    code = code::UNKNOWN_TASK,
                    "this game has no task `{name}`: check its spelling and registration"
                )),
            };
        };
        match (registered.audience, call.origin) {
            (Audience::Operators, Origin::Player) => {
                Err(reject!(code = code::FORBIDDEN, "`{name}` is for operators: log in as one to send it"))
            }
            (Audience::Nobody, Origin::Player | Origin::Operator) => Err(reject!(
                code = code::FORBIDDEN,
                "`{name}` cannot be sent: only another task can schedule it"
            )),
            _ => (registered.attempt)(self, call, host),
        }
    }

    fn open_world(&self, tx: &mut Tx<'_>, is_restored: bool) -> Result<()> {
        tx.open_tracking(is_restored)?;
        match &self.upkeep {
            Some(upkeep) => (upkeep.open_world)(tx, is_restored)?,
            None if is_restored && tx.stored(&INDEXES_KEY.into())?.is_some() => {
                return Err(unheeded_in_backup("a kind"));
            }
            None => {}
        }
        self.new_world.as_ref().filter(|_| !is_restored).map_or(Ok(()), |run| run(tx))
    }

    fn lock_misfits(&self) -> MutexGuard<'_, Misfits> {
        self.misfits.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Logs a task's 1st, 2nd, 4th, 8th... panic, so that a bug is seen but cannot flood the log.
    fn report_panic(&self, task: &str, rejection: &Rejection) {
        let panics = self.tasks.get(task).map_or(&self.other_panics, |task| &task.panics);
        let earlier = panics.fetch_add(1, Ordering::Relaxed);
        if (earlier + 1).is_power_of_two() {
            tracing::error!(task, count = earlier + 1, reason = ?rejection.message, "a handler panicked");
        }
    }
}

impl Handlers {
    pub(crate) fn registry<R: Any>(&self) -> Option<&R> {
        self.registries.iter().find_map(|it| it.downcast_ref())
    }

    pub(crate) fn registry_mut<R: Any + Default + Send + Sync>(&mut self) -> &mut R {
        if self.registry::<R>().is_none() {
            self.registries.push(Box::new(R::default()));
        }
        self.registries.iter_mut().find_map(|it| it.downcast_mut()).expect("it has been added")
    }

    pub(crate) fn heeds_indexes_of(&self, kind: &str) -> bool {
        self.indexed_kinds().iter().any(|it| it == kind)
    }

    pub(crate) fn start(&self) -> Start {
        Start {
            restore: self.restore.load(Ordering::Relaxed),
            recovery: self.recovery.load(Ordering::Relaxed),
        }
    }
}

impl Logic for Handlers {
    fn run(&self, call: &Call<'_>, host: &mut dyn Host) -> Result<Effects, Rejection> {
        dropping(&self.dropped, host, |host| self.attempt(call, host)).map_err(|error| {
            let rejection = error.into_rejection();
            // Whoever runs a hook logs its failures.
            if rejection.code == code::PANICKED && !matches!(call.origin, Origin::Hook(_)) {
                self.report_panic(call.name, &rejection);
            }
            if matches!(&*rejection.code, code::OUTDATED | code::WRONG_TYPE)
                && is_private(&rejection.code, &rejection.message)
            {
                let mut misfits = self.lock_misfits();
                *misfits = Misfits {
                    count: misfits.count + 1,
                    last_ms: call.now_ms,
                    last: rejection.message.clone(),
                };
            }
            rejection
        })
    }

    fn drops_fields(&self) -> bool {
        !self.dropped.is_empty()
    }

    fn indexed_kinds(&self) -> &[String] {
        self.upkeep.as_ref().map_or(&[], |upkeep| &upkeep.kinds)
    }

    fn misfits(&self) -> Misfits {
        self.lock_misfits().clone()
    }

    fn has_task(&self, name: &str) -> bool {
        self.tasks.contains_key(name) || name == CANCEL_TASK || builtin::is_sent(self, name)
    }

    fn enter_world(&self, start: Start) {
        self.restore.store(start.restore, Ordering::Relaxed);
        self.recovery.fetch_max(start.recovery, Ordering::Relaxed);
    }

    fn game(&self) -> &str {
        self.game
    }

    fn services(&self) -> Option<&Services> {
        Some(&self.services).filter(|services| !services.by_name.is_empty())
    }

    fn patience(&self) -> Option<Patience> {
        self.hooks.as_ref().map(|hooks| hooks.patience)
    }

    fn hooks(&self) -> HookSet {
        self.hooks.as_ref().map(Hooks::set).unwrap_or_default()
    }

    fn reaches(&self) -> crate::space::Reaches {
        self.views.reaches.clone()
    }

    fn kinds(&self) -> Vec<&'static str> {
        let kinds = crate::schema::probe::StoredType::objects()
            .map(|it| it.name)
            .filter(|kind| !kind.starts_with('$'));
        std::collections::BTreeSet::from_iter(kinds).into_iter().collect()
    }

    fn peek_references(&self, name: &str, args: &[u8], keys: &mut Vec<Key>) -> bool {
        self.tasks.get(name).is_some_and(|registered| (registered.peek_references)(args, keys))
    }

    fn references(&self, name: &str, args: &[u8]) -> Vec<Key> {
        let Some(registered) = self.tasks.get(name) else { return Vec::new() };
        let (decoded, seen) = reference::observe(|| panics::contain(name, || (registered.decode)(args)));
        let mut keys = decoded.map_or(Vec::new(), |()| seen.keys);
        keys.truncate(MAX_OBJECTS);
        keys.sort_unstable();
        keys.dedup();
        keys
    }
}
