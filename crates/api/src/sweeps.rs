//! Sweeps: work that is done once for each object of a kind.
//!
//! No task can search the world, so an operator's tool lists the keys, in order, and sends them a few at a time. The
//! task that visits them also moves the sweep's cursor past them. So whatever fails, the tool can be run again, and no
//! object is visited twice. It lists only after the sweep has begun, so it misses none that is there throughout.
//!
//! That order is by [`Place`], and the cursor is a point between two keys. So it names nobody, whoever is erased meanwhile.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::boundary::Access;
use crate::builtin::{Builtin, Start};
use crate::{Handlers, Key, Need, Object, Ref, Result, Tx, code, reject};

/// The operator's task that takes a [`Step`]. It gives the [`Progress`] of the sweep, or of all.
pub const SWEEP: &str = "$sweep_objects";

const TASKS: [Builtin; 1] = [(SWEEP, Start::FromOperator, |it| it.run(take_step))];

/// The arguments of [`SWEEP`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    /// Only asks how far each sweep has got.
    Look {},
    /// Begins a sweep, unless it has begun before.
    Begin {
        /// The sweep's.
        name: String,
        /// Even if it has.
        again: bool,
    },
    /// Visits some objects.
    Visit {
        /// The sweep's.
        name: String,
        /// As the last step has left it.
        from: Run,
        /// The next keys, by their places, from a list that was made after that run had begun.
        keys: Vec<Key>,
        /// The one that follows them there, unless they are the last.
        next: Option<Key>,
    },
}

/// A point in the order in which sweeps take keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place(u64, u64);

impl Place {
    /// A hash that nobody can make two keys share. Unfinished sweeps depend on it, so it never changes.
    pub fn of(key: &Key) -> Place {
        let hash = Sha256::digest(key.as_str());
        Place::from_bits(u128::from_be_bytes(*hash.first_chunk().expect("it has 32 bytes")))
    }

    /// The roundest place after this one, up to a `later` one. It has too few bits to confirm a guess at either's key.
    fn towards(self, later: Place) -> Place {
        let spare_bits = (self.bits() ^ later.bits()).ilog2();
        Place::from_bits(later.bits() >> spare_bits << spare_bits)
    }

    fn from_bits(bits: u128) -> Place {
        Place((bits >> 64) as u64, bits as u64)
    }

    fn bits(self) -> u128 {
        u128::from(self.0) << 64 | u128::from(self.1)
    }
}

/// How far a sweep has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The sweep's.
    pub name: String,
    /// Of the objects that it visits.
    pub kind: String,
    /// `None` if it has not begun.
    pub run: Option<Run>,
}

impl Progress {
    fn of(name: &str, sweep: &dyn Sweep, stored: Option<Run>) -> Progress {
        let run = stored.filter(|run| run.purpose == sweep.purpose());
        Progress { name: name.into(), kind: sweep.kind().into(), run }
    }
}

/// One pass of a sweep over its objects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    id: Key,
    purpose: String,
    /// It has dealt with the keys before this place.
    pub reached: Place,
    /// How many keys it has dealt with.
    pub visited: u64,
    /// It has dealt with all.
    pub is_done: bool,
}

impl Object for Run {
    const KIND: &'static str = "@sweep";
}

pub(crate) trait Sweep: Send + Sync {
    fn kind(&self) -> &'static str;

    /// A run that had another purpose does not count, though it has this sweep's name.
    fn purpose(&self) -> &str {
        self.kind()
    }

    fn begin(&self, _tx: &Tx<'_>) -> Result<()> {
        Ok(())
    }

    /// Some of the objects may be gone by now.
    fn visit(&self, tx: &mut Tx<'_>, objects: &[Key]) -> Result<()>;

    fn end(&self, _tx: &Tx<'_>) -> Result<()> {
        Ok(())
    }
}

#[derive(Default)]
struct Sweeps(BTreeMap<String, Box<dyn Sweep>>);

type Visitor = dyn Fn(&mut Tx<'_>, &Key) -> Result<()> + Send + Sync;

/// One of the game's own.
struct Visiting(&'static str, Box<Visitor>);

impl Sweep for Visiting {
    fn kind(&self) -> &'static str {
        self.0
    }

    fn visit(&self, tx: &mut Tx<'_>, objects: &[Key]) -> Result<()> {
        tx.prefetch(objects.iter().map(|key| Need { key, access: Access::Write }))?;
        objects.iter().try_for_each(|key| self.1(tx, key))
    }
}

impl Handlers {
    /// Adds a sweep. See `unzoned::Game::sweep`.
    #[track_caller]
    pub fn sweep<T: Object>(
        mut self,
        name: &str,
        visit: impl Fn(&mut Tx<'_>, Ref<T>) -> Result<()> + Send + Sync + 'static,
    ) -> Handlers {
        let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte));
        assert!(
            is_plain && (1..=64).contains(&name.len()),
            "a sweep's name is 1 to 64 ASCII letters, digits, `_` or `-`"
        );
        let visitor = move |tx: &mut Tx<'_>, key: &Key| {
            let object = Ref::from_key(key.clone());
            if tx.exists(&object)? { visit(tx, object) } else { Ok(()) }
        };
        self.add_sweep(name.into(), Box::new(Visiting(T::KIND, Box::new(visitor))));
        self
    }

    /// How far each sweep has got, for a tool that can `look` at stored objects.
    #[doc(hidden)]
    pub fn sweeps<E>(
        &self,
        mut look: impl FnMut(&Key) -> Result<Option<Run>, E>,
    ) -> Result<Vec<Progress>, E> {
        let all = self.registry::<Sweeps>().into_iter().flat_map(|it| &it.0);
        all.map(|(name, sweep)| Ok(Progress::of(name, &**sweep, look(Ref::<Run>::named(name).key())?)))
            .collect()
    }

    #[track_caller]
    pub(crate) fn add_sweep(&mut self, name: String, sweep: Box<dyn Sweep>) {
        let sweeps = &mut self.registry_mut::<Sweeps>().0;
        assert!(!sweeps.contains_key(&name), "the sweep `{name}` is registered twice: rename one");
        sweeps.insert(name, sweep);
        self.add_builtins(&TASKS);
    }
}

fn all<'a>(tx: &Tx<'a>) -> &'a BTreeMap<String, Box<dyn Sweep>> {
    &tx.handlers.registry::<Sweeps>().expect("only a game with sweeps has their task").0
}

fn find<'a>(tx: &Tx<'a>, name: &str) -> Result<&'a dyn Sweep> {
    all(tx).get(name).map(|it| &**it).ok_or_else(|| {
        let names = Vec::from_iter(all(tx).keys().map(|it| &**it)).join(", ");
        reject!(code = code::BAD_ARGUMENTS, "this build has no sweep or index `{name}`. It has: {names}")
    })
}

fn progress(tx: &Tx<'_>, name: &str) -> Result<Progress> {
    let sweep = find(tx, name)?;
    Ok(Progress::of(name, sweep, tx.try_read(Ref::<Run>::named(name))?.as_deref().cloned()))
}

fn take_step(tx: &mut Tx<'_>, step: Step) -> Result<Vec<Progress>> {
    let name = match step {
        Step::Look {} => return all(tx).keys().map(|name| progress(tx, name)).collect(),
        Step::Begin { name, again } => {
            if progress(tx, &name)?.run.is_none() || again {
                find(tx, &name)?.begin(tx)?;
                start_run(tx, &name, false)?;
            }
            name
        }
        Step::Visit { name, from, keys, next } => {
            visit(tx, &name, &from, &keys, next.as_ref()).map(|()| name)?
        }
    };
    Ok(vec![progress(tx, &name)?])
}

fn start_run(tx: &Tx<'_>, name: &str, is_done: bool) -> Result<()> {
    let (id, purpose) = (tx.unique_key(Run::KIND)?, find(tx, name)?.purpose().into());
    forget(tx, name)?;
    tx.create(Ref::named(name), Run { id, purpose, reached: Place::default(), visited: 0, is_done })
}

fn visit(tx: &mut Tx<'_>, name: &str, from: &Run, keys: &[Key], next: Option<&Key>) -> Result<()> {
    let sweep = find(tx, name)?;
    if from.is_done || progress(tx, name)?.run.as_ref() != Some(from) {
        return Err(reject!("somebody else has moved, restarted or dropped the sweep `{name}` meanwhile"));
    }
    let places = Vec::from_iter(keys.iter().chain(next).map(Place::of));
    let is_in_order = places.first().is_none_or(|&first| from.reached <= first)
        && places.is_sorted_by(|one, next| one < next);
    if !is_in_order || keys.iter().chain(next).any(|key| key.kind() != sweep.kind()) {
        let kind = sweep.kind();
        return Err(reject!(
            code = code::BAD_ARGUMENTS,
            "`{name}` takes the next keys of kind `{kind}`, in order"
        ));
    }
    sweep.visit(tx, keys)?;
    if next.is_none() {
        sweep.end(tx)?;
    }
    let mut run = tx.write(Ref::<Run>::named(name))?;
    if let (&[.., last, next], Some(_)) = (&places[..], next) {
        run.reached = last.towards(next);
    }
    (run.visited, run.is_done) = (from.visited + keys.len() as u64, next.is_none());
    Ok(())
}

/// For a sweep that has no objects to visit.
pub(crate) fn declare_done(tx: &Tx<'_>, name: &str) -> Result<()> {
    start_run(tx, name, true)
}

/// It is then as if it had never begun.
pub(crate) fn forget(tx: &Tx<'_>, name: &str) -> Result<()> {
    tx.remove(Ref::<Run>::named(name).key()).map(drop)
}
