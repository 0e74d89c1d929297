//! Who may watch an object, and what they see of it. Nobody may watch a kind that has no view.
//!
//! A *view* is a function of the object alone, so a cell works it out once, however many are watching. Its
//! *rule* is asked about each watcher, and may read the world as a task does. Of a kind's views, a watcher gets
//! the first whose rule says yes.
//!
//! ```
//! use unzoned_api::prelude::*;
//! use unzoned_api::watch;
//!
//! #[derive(Object, Serialize, Deserialize, Clone)]
//! struct Ship { x: i32, y: i32, gold: u64, fleet: u32 }
//!
//! fn same_fleet(tx: &Tx, ship: &Ref<Ship>) -> Result<bool> {
//!     Ok(tx.read(ship)?.fleet == tx.read(Ref::<Ship>::named(tx.caller()))?.fleet)
//! }
//!
//! let game = unzoned_api::Handlers::new()
//!     .watch(watch::owner, Ship::clone)
//!     .watch(same_fleet, |ship| (ship.x, ship.y));
//! ```

use std::any::type_name;

use serde::Serialize;
use unzoned_base::ViewId;

use crate::boundary::{Call, Effects, Host, MAX_NAME_BYTES, Origin, Permit};
use crate::shape::Shape;
use crate::space::{Eye, Reaches, Space};
use crate::{Handlers, Key, Object, Ref, Result, Tx, code, live, reject};

/// A rule that lets in everybody who has logged in.
pub fn anyone<T: Object>(_: &Tx<'_>, _: &Ref<T>) -> Result<bool> {
    Ok(true)
}

/// A rule that lets in the account that the object is named after.
pub fn owner<T: Object>(tx: &Tx<'_>, object: &Ref<T>) -> Result<bool> {
    Ok(object.name() == tx.caller())
}

/// A rule that lets in operators.
pub fn operators<T: Object>(tx: &Tx<'_>, _: &Ref<T>) -> Result<bool> {
    Ok(tx.is_operator())
}

type Rule = dyn Fn(&Tx<'_>, &Key) -> Result<bool> + Send + Sync;
type Look = dyn Fn(&Handlers, &Call<'_>, &mut dyn Host, &Key) -> Result<Effects> + Send + Sync;

/// A game's views, in the order in which they were added.
pub(crate) struct Views {
    all: Vec<View>,
    /// Drawn by chance, so a permit holds only in the process that gave it. Nothing shows whether another's rules and views
    /// mean the same: even in one build, they may depend on settings.
    first_id: u32,
    pub reaches: Reaches,
    described: Vec<Shape>,
}

impl Default for Views {
    fn default() -> Views {
        Views { all: Vec::new(), first_id: rand::random(), reaches: Reaches::new(), described: Vec::new() }
    }
}

struct View {
    kind: &'static str,
    shape: Shape,
    rule: Box<Rule>,
    look: Box<Look>,
}

impl Handlers {
    /// Lets players watch objects of type `T`. Those whom `rule` lets in see what `view` makes of the object.
    /// Add several views of one type to show more to some than to others: the first rule that says yes counts.
    /// See [`watch`](crate::watch).
    #[track_caller]
    pub fn watch<T: Object, V: Serialize>(
        mut self,
        rule: impl Fn(&Tx<'_>, &Ref<T>) -> Result<bool> + Send + Sync + 'static,
        view: impl Fn(&T) -> V + Send + Sync + 'static,
    ) -> Handlers {
        self.registry_mut::<Views>().add(rule, view);
        self
    }

    /// Lets each player watch what its own eye sees of the space. See [`space`](crate::space).
    #[track_caller]
    pub fn space<L>(mut self, space: Space<L>) -> Handlers {
        self.registry_mut::<Views>().add_space(&space);
        self
    }

    /// Gives a view its type in clients' generated types. A view that is the whole object needs no such call.
    pub fn describe<V: schemars::JsonSchema>(mut self) -> Handlers {
        self.registry_mut::<Views>().described.push(Shape::of::<V>());
        self
    }

    /// The kind and the type of each view.
    pub fn views(&self) -> impl Iterator<Item = (&'static str, Shape)> {
        let views = self.registered::<Views>();
        views.shapes().map(|(kind, shape)| {
            (kind, views.described.iter().copied().find(|known| known.rust == shape.rust).unwrap_or(shape))
        })
    }

    /// For a host whose runs must repeat exactly. It must then keep its processes' permits apart itself.
    #[doc(hidden)]
    pub fn number_views_from_zero(mut self) -> Handlers {
        self.registry_mut::<Views>().first_id = 0;
        self
    }
}

impl Views {
    fn add<T: Object, V: Serialize>(
        &mut self,
        rule: impl Fn(&Tx<'_>, &Ref<T>) -> Result<bool> + Send + Sync + 'static,
        view: impl Fn(&T) -> V + Send + Sync + 'static,
    ) {
        self.all.push(View {
            kind: T::KIND,
            shape: if type_name::<V>() == type_name::<T>() { T::shape() } else { Shape::unknown::<V>() },
            rule: Box::new(move |tx, key| rule(tx, &Ref::from_key(key.clone()))),
            look: Box::new(move |handlers, call, host, key| {
                Tx::attempt(handlers, call, host, |tx| Ok(view(&*tx.read(Ref::<T>::from_key(key.clone()))?)))
            }),
        });
    }

    /// An eye may be watched by its account, and by operators. Gateways read it as it is stored, so its view never runs.
    fn add_space<L>(&mut self, space: &Space<L>) {
        let kind: &str = space.eye_kind().to_string().leak();
        assert!(self.of(kind).next().is_none(), "`{kind}` is registered twice: give each space its own name");
        self.add(|tx, eye: &Ref<Eye>| Ok(eye.key().name() == tx.caller() || tx.is_operator()), |_| ());
        let view = self.all.last_mut().expect("it was just added");
        (view.kind, view.shape) = (kind, Shape::unknown::<L>());
        self.reaches.insert(space.name, space.reach);
    }

    /// The kind and the type of each.
    fn shapes(&self) -> impl Iterator<Item = (&'static str, Shape)> {
        self.all.iter().map(|view| (view.kind, view.shape))
    }

    fn of(&self, kind: &str) -> impl Iterator<Item = &View> {
        self.all.iter().filter(move |view| view.kind == kind)
    }

    fn with_ids(&self, kind: &str) -> impl Iterator<Item = (ViewId, &View)> {
        (0..).map(|place| ViewId(self.first_id.wrapping_add(place))).zip(self.of(kind))
    }

    /// For [`Origin::Watcher`] and [`Origin::View`]. A view is `forbidden` only if its id is not this process's.
    pub fn attempt(&self, handlers: &Handlers, call: &Call<'_>, host: &mut dyn Host) -> Result<Effects> {
        let key = Key::from(&*String::from_utf8_lossy(call.args));
        if let Some(outcome) = live::attempt(handlers, call, host, (&key, ViewId(self.first_id))) {
            return outcome;
        }
        let Origin::View(id) = call.origin else { return self.choose(handlers, call, host, &key) };
        let (_, view) = self.with_ids(key.kind()).find(|it| it.0 == id).ok_or_else(|| {
            reject!(code = code::FORBIDDEN, "another process has given this permit to watch {key}")
        })?;
        (view.look)(handlers, call, host, &key)
    }

    fn choose(
        &self,
        handlers: &Handlers,
        call: &Call<'_>,
        host: &mut dyn Host,
        key: &Key,
    ) -> Result<Effects> {
        let kind = key.kind();
        if self.of(kind).next().is_none() {
            if let Some(space) = Eye::space_of(key) {
                return Err(reject!(
                    code = code::FORBIDDEN,
                    "the game has no space `{space}`: it adds one with `.space(...)`"
                ));
            }
            return Err(reject!(
                code = code::FORBIDDEN,
                "nobody may watch objects of the kind `{kind}`: a game allows it with `.watch(rule, view)`"
            ));
        }
        if key.name().len() > MAX_NAME_BYTES {
            return Err(reject!(code = code::BAD_NAME, "a name may have at most {MAX_NAME_BYTES} bytes"));
        }
        ask_rules(handlers, call, host, key, |tx| {
            for (id, view) in self.with_ids(kind) {
                if (view.rule)(tx, key)? {
                    return Ok(Some(id));
                }
            }
            Ok(None)
        })
    }
}

/// The reply is a [`Permit`] for the view that `rules` give, if they give one.
pub(crate) fn ask_rules(
    handlers: &Handlers,
    call: &Call<'_>,
    host: &mut dyn Host,
    key: &Key,
    rules: impl FnOnce(&Tx<'_>) -> Result<Option<ViewId>>,
) -> Result<Effects> {
    let effects = Tx::attempt(handlers, call, host, |tx| match rules(tx)? {
        Some(view) => Ok(Permit { view, is_fickle: tx.is_fickle.get() }),
        None => Err(reject!(code = code::FORBIDDEN, "the game does not let this account watch {key}")),
    })?;
    if !effects.writes.is_empty() {
        return Err(reject!(
            code = code::FORBIDDEN,
            "the rule for watching `{}` tried to change the world: a rule may only read",
            key.kind()
        ));
    }
    Ok(effects)
}

pub(crate) fn register(handlers: &mut Handlers) {
    handlers.registry_mut::<Views>();
}
