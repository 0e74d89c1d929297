//! One run of a request's handlers in a batch. It changes nothing, and only notes what they use and answer.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use smol_str::SmolStr;
use unzoned_api::Key;
use unzoned_api::host::{Access, Call, Host, Logic, MAX_OBJECT_BYTES, Missing, Origin, Value};

use super::order::Order;
use super::results::origin;
use super::{Scene, Source};
use crate::leader::objects::Place;
use crate::leader::placement::is_own;
use crate::leader::run::attempt::Placeholders;
use crate::leader::run::dice::Throw;
use crate::leader::run::serving::TASKS_AT_A_TIME;
use crate::request::{Answer, Connection, Header, TaskRef, answer_size};
use crate::state::session::{Presence, Session};
use crate::wire::errand::{Age, Need, Needs};

/// A request that a lane may serve: the next tasks of a player who is present.
pub(super) struct Ordinary<'r> {
    pub source: Source,
    pub header: Header<'r>,
    pub tasks: &'r [TaskRef<'r>],
    pub key: Key,
    pub session: Session,
    pub place: Place,
    pub age: Age,
}

/// An object that a request has used.
pub(super) struct Use {
    pub place: Place,
    access: Access,
    /// What it has written. Once that is in the cache, this is the old value, for the lane's next thread to free.
    pub value: Option<Value>,
    /// A bound on that value.
    pub bytes: u32,
    /// No earlier request of the batch has written it.
    pub is_first: bool,
}

pub(super) struct Finished {
    pub answer: Answer,
    /// How many tasks it stands for with placement. If any, or if it was rejected, it has `touched`.
    pub count: u8,
    pub touched: Vec<Need>,
    pub took: Duration,
}

/// What a lane's runs have left, each in a stretch of its own.
pub(super) struct Traces<'a> {
    pub uses: &'a mut Vec<Use>,
    pub tasks: &'a mut Vec<Finished>,
    /// Picks the tasks that are sampled.
    pub rng: SmallRng,
}

/// Its session is its first use, and has no value there.
pub(super) struct Run {
    pub uses: Range<usize>,
    pub tasks: Range<usize>,
    pub reply_bytes: usize,
    /// It has used what an earlier request of the batch wrote.
    pub has_conflicted: bool,
}

/// What a task has shown that it needs, some of which is not here.
pub(super) struct Lack {
    pub needs: Needs,
    pub caller: SmolStr,
}

impl Use {
    fn of(place: Place, access: Access) -> Use {
        Use { place, access, value: None, bytes: 0, is_first: false }
    }
}

impl<'r> Ordinary<'r> {
    #[inline]
    pub fn new(
        scene: Scene,
        source: Source,
        key: Key,
        header: Header<'r>,
        tasks: &'r [TaskRef<'r>],
    ) -> Option<Ordinary<'r>> {
        let age = Age::of(header.born_us, scene.now, scene.here);
        let (place, value) = scene.objects.find(&key, Access::Write).filter(|_| Session::is_key(&key))?;
        let session = Session::from_value(value.as_ref()?)?;
        let connection = Connection { gateway: origin(scene, source).0, number: header.connection };
        let is_served = matches!(session.presence, Presence::Ignored | Presence::Present)
            && session.is_held_by(connection, header.epoch)
            && !session.identity.operator
            && !tasks.is_empty()
            && !scene.objects.at(place).is_borrowed
            && !scene.waiting.is_reserved(&key, Access::Write, age);
        is_served.then_some(Ordinary { source, header, tasks, key, session, place, age })
    }

    /// Runs its tasks on the snapshot, or after all that is in `order`, for as long as each is next in its session, and only
    /// changes objects that are here. If the first does not, it may have a lack.
    #[inline]
    pub fn run(
        &self,
        scene: Scene,
        logic: &dyn Logic,
        order: Option<&Order>,
        traces: &mut Traces,
    ) -> Result<Run, Option<Box<Lack>>> {
        let (Traces { uses, tasks: finished, rng }, Ordinary { session, .. }) = (traces, self);
        let (first, first_task) = (uses.len(), finished.len());
        uses.push(Use {
            bytes: scene.objects.at(self.place).logged.len,
            ..Use::of(self.place, Access::Write)
        });
        let mut trial = Trial {
            scene,
            order,
            age: self.age,
            uses,
            first,
            touched: None,
            missing: Vec::new(),
            is_odd: false,
            placeholders: Placeholders::default(),
        };
        let (mut written_bytes, mut reply_bytes) = (0, 0);
        for (nth, task) in self.tasks.iter().enumerate() {
            let is_next = task.seq == session.next + nth as u64 && session.has_room_after(nth, reply_bytes);
            let has_had_its_turn = nth >= TASKS_AT_A_TIME
                || written_bytes + reply_bytes > MAX_OBJECT_BYTES
                || scene.stopwatch.is_long_up();
            if !is_next || task.id.is_some() || has_had_its_turn {
                break;
            }
            let has_waited = nth == 0 && matches!(self.source, Source::Job(_));
            let count = if has_waited { 1 } else { scene.sampling.draw(rng.random()) };
            let caller = &session.identity.account;
            let anchor = || Need::sure(&self.key, Access::Write);
            trial.touched = (count > 0).then(|| vec![anchor()]);
            let (&TaskRef { seq, name, args, .. }, origin) = (task, Origin::Player);
            let seed = Throw { anchor: &self.key, seq, name, args }.seed(scene.secret, origin);
            let call = Call { name, args, caller, origin, now_ms: scene.now.wall_ms(), seed };
            let began = (count > 0).then(scene.clock);
            let mut result = logic.run(&call, &mut trial);
            let took = began.map_or(Duration::ZERO, |began| (scene.clock)() - began);
            let writes = result.as_mut().map_or(Vec::new(), |effects| std::mem::take(&mut effects.writes));
            if nth == 0 && !trial.missing.is_empty() && !trial.is_odd {
                return Err(Some(Box::new(Lack { needs: trial.needs(&call), caller: caller.clone() })));
            }
            let Some(bytes) = trial.write(writes) else { break };
            written_bytes += bytes;
            let answer = result.map(|effects| effects.reply);
            reply_bytes += answer_size(&answer);
            let touched = trial.touched.take();
            let mut touched = touched.or_else(|| answer.is_err().then(|| vec![anchor()])).unwrap_or_default();
            touched.iter_mut().skip(1).for_each(|need| need.own = is_own(&call, &need.key));
            finished.push(Finished { answer, count, touched, took });
        }
        let has_conflicted =
            order.is_some_and(|order| uses[first..].iter().any(|it| order.is_written(it.place)));
        Some(Run { uses: first..uses.len(), tasks: first_task..finished.len(), reply_bytes, has_conflicted })
            .filter(|run| !run.tasks.is_empty())
            .ok_or(None)
    }
}

/// The cell as one request's handlers see it, with what its earlier tasks have written.
struct Trial<'a> {
    scene: Scene<'a>,
    order: Option<&'a Order<'a>>,
    age: Age,
    uses: &'a mut Vec<Use>,
    /// Where the request's uses begin.
    first: usize,
    touched: Option<Vec<Need>>,
    missing: Needs,
    /// It has asked for what only a job can have.
    is_odd: bool,
    placeholders: Placeholders,
}

impl Trial<'_> {
    #[inline]
    fn look(&mut self, key: &Key, access: Access) -> Option<&Option<Value>> {
        let Scene { objects, waiting, .. } = self.scene;
        let Some((place, value)) = objects.find(key, access) else { return objects.copy(key, access) };
        // A session's new value is made only after its lane's turn.
        if waiting.is_reserved(key, access, self.age) || Session::is_key(key) {
            return None;
        }
        match self.uses[self.first..].iter().position(|it| it.place == place).map(|at| self.first + at) {
            Some(at) if self.uses[at].value.is_some() => return Some(&self.uses[at].value),
            Some(at) => self.uses[at].access = self.uses[at].access.max(access),
            None => self.uses.push(Use::of(place, access)),
        }
        self.order.and_then(|order| order.latest(place, self.uses)).or(Some(value))
    }

    fn needs(&self, call: &Call) -> Needs {
        let used = self.uses[self.first..].iter().map(|it| (self.scene.objects.at(it.place).key, it.access));
        let mut needs = Needs::with_capacity(8);
        for (key, access) in used.chain(self.missing.iter().map(|it| (&it.key, it.access))) {
            let new = Need::raise(&mut needs, key, access);
            needs.extend(new.map(|need| Need { own: is_own(call, key), ..need }));
        }
        needs
    }

    /// Takes all of a task's writes, and returns a bound on their bytes. Or takes none, if the task is out of the ordinary.
    #[inline]
    fn write(&mut self, writes: Vec<(Key, Option<Value>)>) -> Option<usize> {
        // Timers are among the runtime's own objects.
        let sizes = writes
            .iter()
            .map(|(key, value)| value.as_ref().filter(|_| !key.is_internal()).map(Value::max_len));
        let bytes = sizes
            .sum::<Option<usize>>()
            .filter(|&bytes| bytes <= MAX_OBJECT_BYTES && !self.is_odd && self.missing.is_empty())?;
        let objects = self.scene.objects;
        for (key, value) in writes {
            let used = self.uses[self.first..].iter_mut().rfind(|it| *objects.at(it.place).key == key);
            let used = used
                .filter(|it| it.access == Access::Write)
                .expect("a task writes only what it has asked for");
            (used.bytes, used.value) = (value.as_ref().map_or(0, Value::max_len) as u32, value);
        }
        Some(bytes)
    }
}

impl Host for Trial<'_> {
    fn get(&mut self, key: &Key, access: Access) -> Result<Option<Value>, Missing> {
        if let Some(touched) = &mut self.touched {
            let new = Need::raise(touched, key, access);
            touched.extend(new);
        }
        let value = self.look(key, access).cloned();
        if value.is_none() {
            self.missing.push(Need::sure(key, access));
        }
        value.ok_or(Missing)
    }

    fn mint(&mut self, kind: &str) -> Key {
        self.is_odd = true;
        self.placeholders.key(kind)
    }

    fn pause(&mut self) -> Result<(), Missing> {
        self.is_odd = true;
        Err(Missing)
    }
}
