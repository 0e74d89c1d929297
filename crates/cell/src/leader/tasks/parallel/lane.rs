//! A few dozen requests of a batch, as one thread runs them against the snapshot. It changes nothing but itself.

use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use smallvec::SmallVec;
use smol_str::SmolStr;
use unzoned_api::Key;
use unzoned_api::host::{Access, Call, Host, Logic, MAX_OBJECT_BYTES, Missing, Origin, Value};

use crate::leader::commit::{Logged, Write};
use crate::leader::objects::{Place, Snapshot};
use crate::leader::placement::{Sampling, is_own};
use crate::leader::stopwatch::Stopwatch;
use crate::leader::tasks::arrivals::OwnKinds;
use crate::leader::tasks::serving::TASKS_AT_A_TIME;
use crate::leader::tasks::waiting::Waiting;
use crate::request::{Committed, Header, RequestRef, Requests, Responses, Tasks};
use crate::state::books::Op;
use crate::state::session::{Presence, Session};
use crate::wire::errand::{Age, Need};
use crate::{CellId, Now, Path, Time};

/// A lane that has made this much leaves the rest of its requests.
const FULL_BYTES: usize = 256 << 10;

/// All that a lane may look at.
#[derive(Clone, Copy)]
pub(super) struct Scene<'a> {
    pub objects: Snapshot<'a>,
    pub waiting: &'a Waiting,
    pub own_kinds: &'a OwnKinds,
    pub stopwatch: &'a Stopwatch,
    pub sampling: Sampling,
    pub now: Now,
    pub here: CellId,
    pub is_packed: bool,
}

/// Its buffers are used again. Each request has a stretch of each, up to its [`Ends`].
#[derive(Default)]
#[repr(align(128))]
pub(super) struct Lane {
    pub runs: Vec<Run>,
    pub uses: Vec<Use>,
    pub ops: Vec<u8>,
    pub responses: Responses,
    pub tasks: Vec<Finished>,
    pub samples: Vec<Sample>,
    /// Those of its tasks, each once.
    pub names: SmallVec<[SmolStr; 8]>,
    keys: Vec<Key>,
    scratch: Vec<u8>,
}

/// What came of one request.
pub(super) struct Run {
    /// Where it starts in its gateway's buffer.
    pub at: usize,
    /// All of its tasks have committed, as far as the snapshot shows. Otherwise its stretches are empty.
    pub is_done: bool,
    pub ends: Ends,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Ends {
    pub uses: usize,
    pub ops: usize,
    pub responses: usize,
    pub tasks: usize,
    pub samples: usize,
}

/// One of the cell's objects that a request has used. Its session is the first.
pub(super) struct Use {
    pub place: Place,
    /// What it has written. Once that is in the cache, this is the old value, for the lane's next thread to free.
    pub value: Option<Value>,
    pub logged: Logged,
}

pub(super) struct Finished {
    /// In [`Lane::names`].
    pub name: u16,
    pub is_sampled: bool,
}

/// A task that placement and the diary are to look at.
pub(super) struct Sample {
    pub name: u16,
    pub count: u8,
    pub caller: SmolStr,
    pub born_us: u64,
    pub touched: SmallVec<[Need; 5]>,
}

impl Lane {
    pub fn run(
        &mut self,
        scene: Scene,
        logic: &dyn Logic,
        (since, requests): &(Time, Requests),
        part: Range<usize>,
        seed: u64,
    ) {
        self.clear();
        let scene = Scene { stopwatch: &scene.stopwatch.started(), ..scene };
        let mut at = part.start;
        let requests =
            requests.iter_from(at).map(|(request, next)| (std::mem::replace(&mut at, next), request));
        let requests = requests.take_while(|(at, _)| *at < part.end).map(|(at, request)| match request {
            RequestRef::Tasks(header, tasks) => (at, Some((Key::from(header.session), header, tasks))),
            RequestRef::Other(_) => (at, None),
        });
        let requests = Vec::from_iter(requests);
        self.prefetch(scene, logic, requests.iter().filter_map(|(_, request)| request.as_ref()));
        let (mut rng, mut path) = (SmallRng::seed_from_u64(seed), Path::default());
        path.queued_us = (scene.now.time - *since).as_micros().try_into().unwrap_or(u32::MAX);
        (path.is_of_known_task, path.is_packed) = (true, scene.is_packed);
        for (at, request) in requests {
            let before = self.ends();
            let request = request.filter(|_| before.ops + before.responses < FULL_BYTES);
            let is_done =
                request.and_then(|request| self.serve(scene, logic, &mut rng, path, request)).is_some();
            if !is_done {
                self.truncate(before);
            }
            self.runs.push(Run { at, is_done, ends: self.ends() });
        }
    }

    fn prefetch<'r>(
        &mut self,
        Scene { objects, own_kinds, .. }: Scene,
        logic: &dyn Logic,
        requests: impl Iterator<Item = &'r (Key, Header<'r>, Tasks<'r>)> + Clone,
    ) {
        for (session, _, tasks) in requests.clone() {
            self.keys.push(session.clone());
            tasks.clone().for_each(|task| _ = logic.peek_references(task.name, task.args, &mut self.keys));
        }
        objects.prefetch(&self.keys);
        self.keys.clear();
        for (session, _, tasks) in requests {
            let session = || objects.find(session, Access::Write)?.1.as_ref();
            own_kinds.add_keys(tasks.clone().map(|task| task.name), session, &mut self.keys);
        }
        objects.prefetch(&self.keys);
        self.keys.clear();
    }

    /// `None` unless the request is an ordinary one: a player's next tasks, which commit, and only change objects that are here.
    fn serve(
        &mut self,
        scene: Scene,
        logic: &dyn Logic,
        rng: &mut SmallRng,
        mut path: Path,
        (key, Header { connection, ticket, born_us, epoch, ack, .. }, tasks): (Key, Header, Tasks),
    ) -> Option<()> {
        let age = Age::of(born_us, scene.now, scene.here);
        let (first, mut written_bytes) = (self.uses.len(), 0);
        let mut trial = Trial { scene, age, uses: &mut self.uses, first, touched: None, has_failed: false };
        let mut session = Session::from_value(
            trial.look(&key, Access::Write)?.as_ref().filter(|_| Session::is_key(&key))?,
        )?;
        let is_served =
            matches!(session.presence, Presence::Ignored | Presence::Present) && session.epoch == epoch;
        if !is_served || session.identity.operator || tasks.is_empty() {
            return None;
        }
        path.session_bytes = session.unacknowledged_bytes() as u32;
        session.acknowledge(ack);
        for (nth, task) in tasks.enumerate() {
            let is_next = task.id.is_none() && session.outcome_without_running(task.seq).is_none();
            if !is_next || nth >= TASKS_AT_A_TIME || scene.stopwatch.is_long_up() {
                return None;
            }
            let (count, caller) = (scene.sampling.draw(rng.random()), &session.identity.account);
            trial.touched = (count > 0).then(|| SmallVec::from_elem(Need::sure(&key, Access::Write), 1));
            let (now_ms, seed) = (scene.now.wall_ms(), rng.random());
            let call =
                Call { name: task.name, args: task.args, caller, origin: Origin::Player, now_ms, seed };
            let effects =
                logic.run(&call, &mut trial).ok().filter(|it| !trial.has_failed && it.alarms.is_empty())?;
            for (key, value) in effects.writes {
                written_bytes += value.as_ref()?.max_len();
                trial.write(
                    &key,
                    value.filter(|_| !key.is_internal() && written_bytes <= MAX_OBJECT_BYTES)?,
                )?;
            }
            let name = self.names.iter().position(|name| name == task.name).unwrap_or_else(|| {
                self.names.push(task.name.into());
                self.names.len() - 1
            }) as u16;
            self.tasks.push(Finished { name, is_sampled: count > 0 });
            if let Some(mut touched) = trial.touched.take() {
                touched[1..].iter_mut().for_each(|need| need.own = is_own(&call, &need.key));
                self.samples.push(Sample {
                    name,
                    count,
                    caller: caller.clone(),
                    born_us: age.born_us,
                    touched,
                });
            }
            let (session_at, seq, reply) = (scene.here, task.seq, &effects.reply);
            self.responses.push_committed(Committed { connection, ticket, session_at, seq, path, reply });
            path.session_bytes = 0;
            session.finish(&Ok(effects.reply));
        }
        session.note_use(scene.now);
        self.uses[first].value = Some(session.to_value());
        self.encode_writes(scene.objects, first);
        Some(())
    }

    fn encode_writes(&mut self, objects: Snapshot, first: usize) {
        for Use { place, value, logged } in self.uses[first..].iter_mut().filter(|it| it.value.is_some()) {
            let (key, entry) = objects.at(*place);
            *logged = entry.logged;
            let write = Write {
                key,
                is_borrowed: false,
                old: entry.value().and_then(Option::as_ref),
                new: value.as_ref(),
            };
            match write.change(logged, &mut self.scratch) {
                Some(change) => Op::encode_write(key, change, &mut self.ops),
                None => *value = None,
            }
        }
    }

    fn ends(&self) -> Ends {
        let (uses, ops, tasks, samples) =
            (self.uses.len(), self.ops.len(), self.tasks.len(), self.samples.len());
        Ends { uses, ops, responses: self.responses.size(), tasks, samples }
    }

    fn truncate(&mut self, ends: Ends) {
        self.uses.truncate(ends.uses);
        self.ops.truncate(ends.ops);
        self.responses.truncate(ends.responses);
        self.tasks.truncate(ends.tasks);
        self.samples.truncate(ends.samples);
    }

    pub fn clear(&mut self) {
        let old = || self.uses.iter().filter_map(|it| it.value.as_ref());
        old().for_each(Value::prefetch);
        old().for_each(Value::prefetch_contents);
        self.truncate(Ends::default());
        self.runs.clear();
    }
}

/// The snapshot as one request's handlers see it, with what its earlier tasks have written.
struct Trial<'a> {
    scene: Scene<'a>,
    age: Age,
    uses: &'a mut Vec<Use>,
    /// Where the request's uses begin.
    first: usize,
    touched: Option<SmallVec<[Need; 5]>>,
    has_failed: bool,
}

impl Trial<'_> {
    #[inline]
    fn look(&mut self, key: &Key, access: Access) -> Option<&Option<Value>> {
        let Scene { objects, waiting, .. } = self.scene;
        let Some((place, value)) = objects.find(key, access) else { return objects.copy(key, access) };
        if waiting.is_reserved(key, access, self.age) {
            return None;
        }
        let Some(at) = self.uses[self.first..].iter().position(|it| it.place == place) else {
            self.uses.push(Use { place, value: None, logged: Logged::default() });
            return Some(value);
        };
        Some(&self.uses[self.first + at].value).filter(|written| written.is_some()).or(Some(value))
    }

    #[inline]
    fn write(&mut self, key: &Key, value: Value) -> Option<()> {
        let (place, _) = self.scene.objects.find(key, Access::Write)?;
        self.uses[self.first..].iter_mut().rfind(|it| it.place == place)?.value = Some(value);
        Some(())
    }
}

impl Host for Trial<'_> {
    fn get(&mut self, key: &Key, access: Access) -> Result<Option<Value>, Missing> {
        if let Some(touched) = &mut self.touched {
            let new = Need::raise(touched, key, access);
            touched.extend(new);
        }
        let value = self.look(key, access).cloned();
        self.has_failed |= value.is_none();
        value.ok_or(Missing)
    }

    fn mint(&mut self, kind: &str) -> Key {
        self.has_failed = true;
        Key::new(kind, "~0.")
    }

    fn pause(&mut self) -> Result<(), Missing> {
        self.has_failed = true;
        Err(Missing)
    }
}
