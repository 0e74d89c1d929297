//! The real game on a table top: its handlers run one at a time against objects in a map, with no cluster.
//! What it records is a correct history, which the tests then spoil.

use std::collections::HashMap;

use serde::de::DeserializeOwned;
use strum::IntoEnumIterator;
use tidefall::objects::Piece;
use tidefall::{Size, operator};
use tidefall_load::anomaly::Rule;
use tidefall_load::audit::{Audit, Expected};
use tidefall_load::check::settlements::{Closings, Settled};
use tidefall_load::check::{Depth, check};
use tidefall_load::history::{Fate, History, NEVER, Record};
use tidefall_load::model::Model;
use tidefall_load::object::{Kind, Object};
use tidefall_load::reply::Reply;
use tidefall_load::task::Task;
use tidefall_load::world::{self, Found, batches};
use unzoned::host::{Access, Call, Host, Logic, Missing, Origin, Rejection, Timer, Value};
use unzoned::{Bytes, Handlers, Key, Ref, Slot};

pub const SIZE: Size = Size { players: 120, accounts: 150, shrunk: false };

#[derive(Clone, Default)]
pub struct Objects(HashMap<Key, Value>, u64);

impl Host for Objects {
    fn get(&mut self, key: &Key, _: Access) -> Result<Option<Value>, Missing> {
        Ok(self.0.get(key).cloned())
    }

    fn mint(&mut self, kind: &str) -> Key {
        self.1 += 1;
        Key::minted(kind, Slot(0), self.1)
    }
}

pub struct Table {
    pub objects: Objects,
    pub records: Vec<Record>,
    pub timers: Vec<Timer>,
    size: Size,
    game: Handlers,
    opening: Model,
    now_us: u64,
}

impl Table {
    pub fn new() -> Table {
        Table::of(SIZE)
    }

    pub fn shrunk() -> Table {
        Table::of(Size { shrunk: true, ..SIZE })
    }

    fn of(size: Size) -> Table {
        let (game, opening) = (tidefall::game().into(), Model::new(size));
        let mut table = Table {
            objects: Objects::default(),
            records: vec![],
            timers: vec![],
            size,
            game,
            opening,
            now_us: 0,
        };
        table.seed();
        table
    }

    pub fn seed(&mut self) {
        for group in groups() {
            self.operate(operator::seed(self.size, group.batch()));
        }
    }

    /// Forgets the history, and goes on from the world as it is.
    pub fn begin_another_run(&mut self) {
        self.records.clear();
        for (object, found) in self.survey() {
            self.opening.adopt(object, found.unwrap().entry);
        }
    }

    /// Runs a task that is sent after all earlier ones were answered.
    pub fn play(&mut self, player: u32, task: Task) -> &mut Record {
        let fate = match self.run(task.name(), &task.args(), &player.to_string(), Origin::Player) {
            Ok(reply) => Fate::Committed(Reply::decode(&reply).unwrap()),
            Err(rejection) => Fate::Rejected(rejection.message),
        };
        self.now_us += 100;
        let (seq, sent_us, answered_us) = (self.now_us, self.now_us, self.now_us + 50);
        let due_us = sent_us;
        self.records.push(Record {
            player,
            seq,
            task,
            storm: false,
            due_us,
            sent_us,
            answered_us,
            refused: false,
            fate,
        });
        self.records.last_mut().unwrap()
    }

    /// Runs a task whose answer never arrives.
    pub fn play_unanswered(&mut self, player: u32, task: Task) {
        let record = self.play(player, task);
        (record.fate, record.answered_us) = (Fate::Unknown, NEVER);
    }

    /// Records a task as rejected, without running it.
    pub fn wrongly_reject(&mut self, player: u32, task: Task) -> &mut Record {
        let before = self.objects.clone();
        self.play(player, task).fate = Fate::Rejected("no".into());
        self.objects = before;
        self.records.last_mut().unwrap()
    }

    pub fn fire_timers(&mut self) {
        for Timer { name, args, caller, .. } in std::mem::take(&mut self.timers) {
            self.run(&name, &args, &caller, Origin::Timer).unwrap();
        }
    }

    /// Makes all tasks so far concurrent, so that real time says nothing about their order.
    pub fn overlap_all(&mut self) {
        self.records
            .iter_mut()
            .for_each(|record| (record.sent_us, record.answered_us) = (0, self.now_us + 50));
    }

    /// Changes an object behind the game's back.
    pub fn tamper<T: Piece>(&mut self, number: u32, change: impl FnOnce(&mut T)) {
        let value = self.objects.0.get_mut(Ref::<T>::named(number).key()).unwrap();
        let mut object = rmp_serde::from_slice(unzoned::host::Stored::of(value.bytes()).body).unwrap();
        change(&mut object);
        *value = Value::new(rmp_serde::to_vec_named(&object).unwrap().into());
    }

    pub fn remove(&mut self, object: Object) {
        self.objects.0.remove(&object.key());
    }

    /// The rules of the full check and of the audit that are broken.
    pub fn broken_rules(&mut self) -> Vec<Rule> {
        self.judge(Depth::Full, 0)
    }

    pub fn judge(&mut self, depth: Depth, tolerance_us: u64) -> Vec<Rule> {
        let world = self.survey();
        let settlement =
            |(lot, found): &(Object, Option<Found>)| Some((lot.number, found.clone()?.settlement?));
        let settled: Settled = world.iter().filter_map(settlement).collect();
        // A history is in no particular order, and the check must not lean on this one's.
        let mut history: History = self.records.iter().rev().collect();
        let settlements =
            Closings::of(&history, &self.opening).record(&mut history, &self.opening, &settled, NEVER - 1);
        let mut expected = Expected::after(&history, &self.opening);
        let checked = settlements.and_then(|()| check(&history, self.opening.clone(), depth, tolerance_us));
        let failed_check = checked.map(|replayed| expected.replayed = replayed).err();

        let mut audit = Audit::new(SIZE, Some(&expected));
        world.iter().for_each(|(object, found)| audit.take(*object, found.as_ref()));
        let anomalies = failed_check.into_iter().chain(audit.finish().anomalies);
        anomalies.inspect(|anomaly| println!("{anomaly}")).map(|anomaly| anomaly.rule).collect()
    }

    pub fn survey(&mut self) -> Vec<(Object, Option<Found>)> {
        let survey =
            |group| world::decode(self.size, &group, self.operate(operator::survey(group.batch()))).unwrap();
        groups().flat_map(survey).collect()
    }

    fn operate<T: unzoned::Task<Reply: DeserializeOwned>>(&mut self, task: T) -> T::Reply {
        let args = rmp_serde::to_vec_named(&task).unwrap();
        rmp_serde::from_slice(&self.run(T::NAME, &args, "operator", Origin::Operator).unwrap()).unwrap()
    }

    fn run(&mut self, name: &str, args: &[u8], caller: &str, origin: Origin) -> Result<Bytes, Rejection> {
        let effects =
            self.game.run(&Call { name, args, caller, origin, now_ms: 0, seed: &0 }, &mut self.objects)?;
        for (key, value) in effects.writes {
            let value = value.expect("Tidefall deletes nothing");
            if key.is_internal() {
                self.timers.extend(Timer::from_value(&value));
            } else {
                self.objects.0.insert(key, value);
            }
        }
        Ok(effects.reply)
    }
}

fn groups() -> impl Iterator<Item = batches::Group> {
    batches::lanes(SIZE, &Kind::iter().collect::<Vec<_>>()).into_iter().flatten()
}
