//! All that a game has registered. This part knows none of the features, which keep what they are told in registries.

mod dispatch;
mod features;
mod tasks;

use std::any::{Any, TypeId};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use unzoned_base::SaltedMap;

use crate::boundary::{Call, Effects, Host, Misfits};
use crate::numbering::Start;
use crate::schema::stored_type::StoredType;
use crate::schema::{Dropped, Stamp};
use crate::shape::{Shape, Signature};
use crate::{Key, Result, Task, Tx, code, reject};

type NewWorld = dyn Fn(&mut Tx<'_>) -> Result<()> + Send + Sync;
type Guard = dyn Fn(&mut Tx<'_>, &str) -> Result<()> + Send + Sync;

/// All the handlers of a game. Games reach it through `unzoned::Game`, which has the same methods.
///
/// Registering a name twice panics, so the mistake stops the game's first start.
pub struct Handlers {
    /// The crate of the first task.
    game: &'static str,
    pub(crate) stamp: Stamp,
    tasks: SaltedMap<&'static str, Registered>,
    new_world: Option<Box<NewWorld>>,
    messages: Vec<Shape>,
    guard: Option<Box<Guard>>,
    /// Every task asks, so it is in no registry.
    pub(crate) tracks_accounts: bool,
    /// See [`Logic::enter_world`](crate::host::Logic::enter_world).
    restore: AtomicU64,
    recovery: AtomicU64,
    /// Of all that is not a task.
    other_panics: AtomicU64,
    dropped: Dropped,
    misfits: Mutex<Misfits>,
    pub(crate) upkeep: Option<Upkeep>,
    /// What the game has told the parts that are built on top of this one. Each has a type of its own.
    registries: Vec<(TypeId, Box<dyn Any + Send + Sync>)>,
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

    /// Tells this build from others of its revision. With `None` it compares even what it has written itself.
    #[doc(hidden)]
    pub fn built_as(mut self, build: Option<u32>) -> Handlers {
        self.stamp.build = build.unwrap_or(Stamp::NO_BUILD);
        self
    }

    /// Names a type that handlers send as a message, so that clients' generated types include it.
    pub fn message<T: schemars::JsonSchema>(mut self) -> Handlers {
        self.messages.push(Shape::of::<T>());
        self
    }

    /// The types that were named with [`Handlers::message`].
    pub fn messages(&self) -> &[Shape] {
        &self.messages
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
}

impl Handlers {
    /// Without even the features that every game has.
    fn bare() -> Handlers {
        let (game, stamp, tasks, new_world, messages, guard, tracks_accounts) = Default::default();
        let (restore, recovery, other_panics, dropped, misfits, upkeep, registries) = Default::default();
        Handlers {
            game,
            stamp,
            tasks,
            new_world,
            messages,
            guard,
            tracks_accounts,
            restore,
            recovery,
            other_panics,
            dropped,
            misfits,
            upkeep,
            registries,
        }
    }

    #[inline]
    pub(crate) fn registry<R: Any>(&self) -> Option<&R> {
        self.registries.iter().find(|(id, _)| *id == TypeId::of::<R>())?.1.downcast_ref()
    }

    /// That of a feature which every game has.
    #[inline]
    pub(crate) fn registered<R: Any>(&self) -> &R {
        self.registry().expect("its feature has registered it")
    }

    pub(crate) fn registry_mut<R: Any + Default + Send + Sync>(&mut self) -> &mut R {
        if self.registry::<R>().is_none() {
            self.registries.push((TypeId::of::<R>(), Box::new(R::default())));
        }
        self.registries.iter_mut().find_map(|(_, it)| it.downcast_mut()).expect("it has been added")
    }

    pub(crate) fn heeds_indexes_of(&self, kind: &str) -> bool {
        self.upkeep.as_ref().is_some_and(|upkeep| upkeep.kinds.iter().any(|it| it == kind))
    }

    pub(crate) fn start(&self) -> Start {
        Start {
            restore: self.restore.load(Ordering::Relaxed),
            recovery: self.recovery.load(Ordering::Relaxed),
        }
    }
}
