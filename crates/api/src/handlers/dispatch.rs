//! Finds the handler for a call. This is the [`Logic`] that cells run.

use std::sync::atomic::Ordering;
use std::sync::{MutexGuard, PoisonError};

use unzoned_base::{Rejection, is_private};

use super::{Audience, Handlers};
use crate::boundary::{
    Access, CANCEL_TASK, Call, Effects, Hook, HookSet, Host, INDEXES_KEY, MAX_OBJECTS, Misfits, Origin,
    Patience, RESTORED, TRACK_SESSION, unheeded_in_backup,
};
use crate::hooks::Hooks;
use crate::logic::Logic;
use crate::numbering::Start;
use crate::outside::Services;
use crate::schema::dropping;
use crate::schema::stored_type::StoredType;
use crate::watch::Views;
use crate::{Error, Key, Result, Tx, accounts, builtin, code, panics, reference, reject, timers};

impl Handlers {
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

    fn attempt(&self, call: &Call<'_>, host: &mut dyn Host) -> Result<Effects> {
        let name = call.name;
        if call.origin == Origin::NewWorld {
            return Tx::attempt(self, call, host, |tx| self.open_world(tx, name == RESTORED));
        }
        if let Origin::Hook(hook) = call.origin {
            return self.attempt_hook(hook, call, host);
        }
        if let Origin::Watcher { .. } | Origin::View(_) = call.origin {
            return self.registered::<Views>().attempt(self, call, host);
        }
        let Some(registered) = self.tasks.get(name) else {
            if let Some(outcome) = builtin::attempt(self, call, host) {
                return outcome;
            }
            return match call.origin {
                Origin::Operator if name == CANCEL_TASK => {
                    Tx::attempt(self, call, host, |tx| builtin::cancel_by_name(tx, call.args))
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

    fn attempt_hook(&self, hook: Hook, call: &Call<'_>, host: &mut dyn Host) -> Result<Effects> {
        let session = str::from_utf8(call.args)?;
        let hooks = self.registry::<Hooks>().filter(|_| call.name != TRACK_SESSION);
        let outcome = Tx::attempt(self, call, host, |tx| {
            hooks.map_or(Ok(()), |it| it.run(hook, tx, session))?;
            tx.check_partial_reads()?;
            tx.track_session(hook, session)
        });
        // A sequel that had to wait for the list would let go of the hook's objects, and they might never be here together.
        if let Err(error) = &outcome
            && *error != Error::MISSING
            && self.hooks().sequel::<()>(hook, &Err(Rejection::new(error.code(), ""))).is_some()
        {
            host.get(&Key::new(accounts::KIND, call.caller), Access::Write).map_err(|_| Error::MISSING)?;
        }
        outcome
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
        Some(self.registered::<Services>()).filter(|services| !services.by_name.is_empty())
    }

    fn patience(&self) -> Option<Patience> {
        self.registry::<Hooks>().map(|hooks| hooks.patience)
    }

    fn hooks(&self) -> HookSet {
        Hooks::set_of(self)
    }

    fn reaches(&self) -> crate::space::Reaches {
        self.registered::<Views>().reaches.clone()
    }

    fn kinds(&self) -> Vec<&'static str> {
        let kinds = StoredType::objects().map(|it| it.name).filter(|kind| !kind.starts_with('$'));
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
