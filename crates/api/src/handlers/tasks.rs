//! A game's tasks by name, and who may start each.

use std::any::TypeId;
use std::sync::atomic::AtomicU64;

use super::{Audience, Handlers, Registered};
use crate::boundary::Origin;
use crate::outside::calls;
use crate::schema::Stored;
use crate::schema::probe::{probe, takes, written};
use crate::schema::stored_type::StoredType;
use crate::shape::Signature;
use crate::{Handler, Result, Task, Tx, arguments, guessable, hooks, timers};

impl Handlers {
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

    /// Sets the handler that runs before each task that a player sends.
    #[track_caller]
    pub fn before_task(
        mut self,
        guard: impl Fn(&mut Tx<'_>, &str) -> Result<()> + Send + Sync + 'static,
    ) -> Handlers {
        hooks::set(&mut self.guard, Box::new(guard), "before_task");
        self
    }

    /// Each task's arguments, as a timer would store them.
    pub fn stored_tasks(&self) -> impl Iterator<Item = StoredType> {
        self.in_order().map(|(_, task)| task.stored)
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
                let id = if handlers.tracks_accounts { host.task_id() } else { None };
                Tx::attempt(handlers, call, host, |tx| {
                    let task: T = match call.origin {
                        Origin::Timer => timers::decode(calls::without_outcome(call.args), handlers.stamp)?,
                        Origin::Player => {
                            guessable::without_handles(T::NAME, || arguments::decode_arguments(call.args))?
                        }
                        _ => arguments::decode_arguments(call.args)?,
                    };
                    if let Some(guard) = handlers.guard.as_ref().filter(|_| call.origin == Origin::Player) {
                        guard(tx, call.name)?;
                    }
                    let reply = task.run(tx)?;
                    id.map_or(Ok(()), |id| tx.check_partial_reads().and_then(|()| tx.track_task(&id)))
                        .map(|()| reply)
                })
            },
            decode: |args| arguments::decode_by_serde::<T>(Stored::of(args).body).map(drop),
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
}

impl StoredType {
    fn task<T: Task>() -> StoredType {
        let shapes = || T::signature().parameters.iter().map(|it| (Some(it.name), it.shape)).collect();
        StoredType {
            name: T::NAME,
            version: 1,
            shapes,
            omitted: || Some(&[]),
            defaulted: &[],
            keeps_unknown_fields: false,
            probe: probe::<T>,
            takes: takes::<T>,
            written: written::<T>,
            upgrade: |_| Ok(None),
            marked: |_| Ok(None),
        }
    }
}
