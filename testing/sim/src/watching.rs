//! The record of what players watch and are shown, and the demand that it ends on the latest.

use std::collections::{BTreeMap, BTreeSet};

use unzoned_api::Ref;
use unzoned_check::watching::{self, Sight, Watch};
use unzoned_check::{Key, Mark, Read};
use unzoned_protocol::{ServerMessage, code};

use crate::clock::{FASTEST_PACE, TRUE_PACE};
use crate::env::{Env, MS, Micros};
use crate::game::{self, Ending};
use crate::lines::{Line, LineId};
use crate::workload::Order;
use crate::{Menace, World};

#[derive(Default)]
pub struct Watches {
    all: Vec<Watch>,
    /// The latest watch of each list on each connection.
    places: BTreeMap<(LineId, Key), usize>,
    /// The places of those that were not the first. Only the client can say which values are theirs.
    repeats: BTreeSet<usize>,
    /// The last message, if it was a value for one of those.
    offered: Option<(usize, Sight)>,
    /// How many values have arrived on each line.
    arrived: BTreeMap<LineId, usize>,
    /// The last value of each watched flag.
    flags: BTreeMap<(LineId, Key), Option<usize>>,
}

impl Watches {
    pub fn has(&self, line: LineId, list: &Key) -> bool {
        self.places.contains_key(&(line, list.clone()))
    }

    pub fn sent(&mut self, now: Micros, line: LineId, key: &str) {
        if let Some(list) = key.strip_prefix("list/") {
            if self.places.insert((line, list.into()), self.all.len()).is_some() {
                self.repeats.insert(self.all.len());
            }
            self.all.push(Watch { key: list.into(), sent: now, sights: Vec::new() });
        }
    }

    /// The client has handed the last message to its player.
    pub fn shown(&mut self) {
        self.offered.take().into_iter().for_each(|(place, sight)| self.all[place].sights.push(sight));
    }

    pub fn heard(&mut self, env: &mut Env, (id, line): (LineId, &Line), message: &ServerMessage) {
        self.offered = None;
        let (key, value) = match message {
            ServerMessage::Changed { key, .. } if unzoned_protocol::near::space_of(key).is_some() => return,
            ServerMessage::Changed { key, value } => (key, value.as_deref()),
            ServerMessage::WatchEnded { key, code, message } => {
                let is_due = code == unzoned_api::code::FORBIDDEN && !game::may_be_watched(key);
                return assert!(
                    is_due || code == code::TOO_MANY_WATCHES,
                    "the watch of {key} ended: {message}"
                );
            }
            _ => return,
        };
        assert!(game::may_be_watched(key), "{key} was shown, against the game's rules");
        let arrived = self.arrived.entry(id).or_default();
        let left = line.changes_left_at[std::mem::replace(arrived, *arrived + 1)];
        let (kind, name) = key.split_once('/').expect("the game has no singletons");
        if kind == "flag" {
            let flag = value.map(|value| rmp_serde::from_slice(value).expect("a value is the view's own"));
            if self.flags.insert((id, name.into()), flag).flatten().is_some() && flag.is_none() {
                env.coverage.count("sim_deletions_seen");
            }
            return;
        }
        let (skipped, marks): (usize, Vec<Mark>) = value.map_or((0, Vec::new()), |value| {
            rmp_serde::from_slice(value).expect("a value is the view's own")
        });
        let place = self.places.get(&(id, name.into())).unwrap_or_else(|| panic!("nobody asked for {key}"));
        let read = Read { key: name.into(), skipped, marks };
        self.offered = Some((*place, Sight { node: line.node.0, left, at: env.now, read }));
        if !self.repeats.contains(place) {
            self.shown();
        }
    }
}

impl World {
    pub fn watch(&mut self, player: usize, list: &str) {
        self.with_player(player, |player, _| player.set_watched(list.into(), true));
    }

    /// When values of the list have reached its watchers.
    pub fn sightings(&self, list: &str) -> Vec<Micros> {
        let watches = self.record.watches.all.iter().filter(|watch| watch.key == list);
        watches.flat_map(|watch| &watch.sights).map(|sight| sight.at).collect()
    }

    pub(crate) fn check_watches(&self, is_audited: bool) {
        // A tick is measured by its node's clock, which may run fast.
        let fastest = if self.cluster.setup.temper.has(Menace::Clock) { FASTEST_PACE } else { TRUE_PACE };
        let tick = unzoned_cell::feed::TICK.as_micros() as Micros * TRUE_PACE / fastest - 1;
        let (history, watches) = (&self.history(), &self.record.watches.all);
        let lasting = || if is_audited { watching::check_lasting(history, watches) } else { Ok(()) };
        if let Err(anomaly) = watching::check(history, watches, tick).and_then(|()| lasting()) {
            panic!("{anomaly}");
        }
    }

    /// Waits until all watches show the latest. It writes nothing, since a write would repair a missed push.
    pub(crate) fn await_watchers(&mut self) {
        self.run_while(10 * MS, |world| {
            let is_leaving = world.players.iter().any(|it| it.is_logging_out() && !it.watched.is_empty());
            is_leaving.then(|| "a watcher is still logging out".into())
        });
        let watchers: Vec<usize> =
            (0..self.players.len()).filter(|&it| !self.players[it].watched.is_empty()).collect();
        if watchers.is_empty() {
            return;
        }
        // A real client pings a quiet node. These find out that theirs has gone by sending a task.
        for &player in &watchers {
            self.submit(player, |mark| Order::update(mark, vec![], vec![], Ending::Commit));
        }
        let lists: BTreeSet<Key> = self.players.iter().flat_map(|player| player.watched.clone()).collect();
        self.commit_all(&watchers, &Vec::from_iter(&lists), |mark, list| {
            Order::update(mark, vec![Ref::named(list)], vec![], Ending::Commit)
        });
        self.run_while(100 * MS, |world| {
            let mut watched =
                world.players.iter().flat_map(|it| it.watched.iter().map(|list| (it.line, list)));
            watched.find_map(|(line, list)| world.lag(line, list))
        });
    }

    /// What keeps one player's watch of a list from being up to date.
    fn lag(&self, line: Option<LineId>, list: &Key) -> Option<String> {
        let Watches { all, places, flags, .. } = &self.record.watches;
        let Some((name, &place)) = line.and_then(|line| places.get_key_value(&(line, list.clone()))) else {
            return Some(format!("the watcher of {list} has not connected"));
        };
        if let Err(anomaly) = watching::check_latest(&self.record.history, &all[place]) {
            return Some(anomaly.to_string());
        }
        let length = all[place].sights.last()?.read.end();
        let is_right = !game::has_flag(list) || flags.get(name) == Some(&(length % 2 == 1).then_some(length));
        (!is_right)
            .then(|| format!("{list} is {length} long, but its flag was last seen as {:?}", flags.get(name)))
    }
}
