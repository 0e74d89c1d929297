//! What lets different builds share a cluster, including builds that do not exist yet.
//!
//! A build states the range of *wire* versions that it speaks, and of *formats* that it reads. A format covers
//! all that outlives a link: the store, log entries, books, the map and reports. The cluster moves on to a new
//! one in two steps, so that no folder ever holds what a build that it would let in cannot read:
//!
//! ```text
//! every member's build reads F ──> the map's format is F ──> every member has saved that map ──> F is written
//!                                  (older builds are refused)
//! ```
//!
//! A kind of object comes to have indexes by the same two steps, so that no build which would leave them stale can run.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};
use unzoned_wire::{FORMAT, NodeId, OLDEST_FORMAT};

use crate::ClusterMap;

/// Raise `newest` with every change to how packets are encoded, and `oldest` only a release later.
pub const WIRE: Span = Span { oldest: 13, newest: 13 };
pub const FORMATS: Span = Span { oldest: OLDEST_FORMAT as u32, newest: FORMAT as u32 };

/// The fields that a newer build has added to a part of the map. They are written back as they were read.
pub type Unknown = BTreeMap<String, serde_json::Value>;

/// Versions, with both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(u32, u32)", into = "(u32, u32)")]
pub struct Span {
    pub oldest: u32,
    pub newest: u32,
}

/// What a node runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Build {
    /// Empty for a game that has no tasks yet.
    pub game: String,
    /// Tells one build of the game from another.
    pub id: String,
    /// Unzoned's version, for people.
    pub runtime: String,
    pub wire: Span,
    pub formats: Span,
    /// It forgets stored fields once the map says this of every node, and shows no other build.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub drops_fields: bool,
    /// Before it changes an object of one of these kinds, it looks whether the world has indexes of it.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub indexed_kinds: BTreeSet<String>,
    #[serde(flatten)]
    pub unknown: Unknown,
}

/// What the map asks of every node. In every format, these fields are at the map's top level.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// A build that cannot read this is refused. It only rises.
    #[serde(default = "before_maps_had_formats")]
    pub format: u32,
    #[serde(default)]
    pub game: String,
    /// A build that lacks one of these is refused. It only grows.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub indexed_kinds: BTreeSet<String>,
    #[serde(flatten)]
    pub unknown: Unknown,
}

/// What the map knows of a member's folder.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The format of the last map that the node has saved.
    #[serde(default)]
    pub saved_format: u32,
    /// The indexed kinds of that map.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub saved_kinds: BTreeSet<String>,
    #[serde(flatten)]
    pub unknown: Unknown,
}

impl Standing {
    /// Of a node that has saved a map with these terms, or will before it starts.
    pub(crate) fn of(terms: &Terms) -> Standing {
        let mut standing = Standing::default();
        standing.raise(terms);
        standing
    }

    pub(crate) fn has_saved(&self, terms: &Terms) -> bool {
        self.saved_format >= terms.format && self.saved_kinds.is_superset(&terms.indexed_kinds)
    }

    fn raise(&mut self, saved: &Terms) {
        self.saved_format = self.saved_format.max(saved.format);
        self.saved_kinds.extend(saved.indexed_kinds.iter().cloned());
    }
}

fn before_maps_had_formats() -> u32 {
    3
}

impl Span {
    pub fn contains(self, version: u32) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    pub fn highest_in_common(self, other: Span) -> Option<u32> {
        Some(self.newest.min(other.newest)).filter(|&it| self.contains(it) && other.contains(it))
    }
}

impl From<(u32, u32)> for Span {
    fn from((oldest, newest): (u32, u32)) -> Span {
        Span { oldest, newest }
    }
}

impl From<Span> for (u32, u32) {
    fn from(span: Span) -> (u32, u32) {
        (span.oldest, span.newest)
    }
}

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.oldest)?;
        if self.newest == self.oldest { Ok(()) } else { write!(f, " to {}", self.newest) }
    }
}

impl Default for Build {
    /// This runtime, with no game.
    fn default() -> Build {
        let (game, id, drops_fields, indexed_kinds, unknown) = Default::default();
        Build {
            game,
            id,
            runtime: env!("CARGO_PKG_VERSION").into(),
            wire: WIRE,
            formats: FORMATS,
            drops_fields,
            indexed_kinds,
            unknown,
        }
    }
}

impl Build {
    /// The wire version of a link between the two, or why there can be none. It reads the same from both ends.
    pub fn agree(&self, other: &Build) -> Result<u32, String> {
        if are_different_games(&self.game, &other.game) {
            return Err(format!("one runs the game {:?}, and the other {:?}", self.game, other.game));
        }
        self.wire.highest_in_common(other.wire).ok_or_else(|| {
            format!(
                "one speaks wire version {}, and the other {}: see docs/operate/upgrading.md for the way between them",
                self.wire, other.wire
            )
        })
    }
}

impl Terms {
    /// Of a new cluster, before any node has registered.
    pub fn new(format: u32) -> Terms {
        Terms { format, game: String::new(), indexed_kinds: BTreeSet::new(), unknown: Unknown::new() }
    }

    /// Fails, with the reason and the cure, if `build` has no place in this world.
    pub fn admit(&self, build: &Build) -> Result<(), String> {
        let Terms { format, game, .. } = self;
        if !build.formats.contains(*format) {
            let cure = if *format > build.formats.newest {
                "Run the newer build: a world cannot go back to an older format"
            } else {
                "Run the build that wrote it, take a `backup` with that, and `restore` it with this one: see docs/operate/upgrading.md"
            };
            return Err(format!("its format is {format}, and this build reads {}. {cure}", build.formats));
        }
        if are_different_games(game, &build.game) {
            return Err(format!(
                "it is a world of the game {game:?}, and this is {:?}. Run that game, or, if this is the \
                 same one under a new name, pass --game {game}",
                build.game
            ));
        }
        // A tool has no id, and changes no object.
        let lacking = self.indexed_kinds.difference(&build.indexed_kinds).filter(|_| !build.id.is_empty());
        let lacking = Vec::from_iter(lacking.map(|it| &**it));
        if lacking.contains(&unzoned_base::TRACKED_KIND) {
            return Err("it tracks accounts, and erasures would miss what this build stores. Add `.track_accounts()` \
                        to the game, or pass --track-accounts"
                .into());
        }
        let lacking = lacking.join(",");
        if !lacking.is_empty() {
            return Err(format!(
                "it may have indexes of {lacking}, which this build would leave stale. Run a build that has them, or \
                 give them up with `drop-index` and pass --had-indexes {lacking}"
            ));
        }
        Ok(())
    }
}

/// A world of 0.4 may have a line end in its game's name, which no node can be given any more.
fn are_different_games(one: &str, other: &str) -> bool {
    one.trim() != other.trim() && !one.is_empty() && !other.is_empty()
}

impl ClusterMap {
    /// The newest format that may be written. It only rises, since a newcomer starts at the map's.
    pub fn writable_format(&self) -> u32 {
        self.nodes.iter().map(|member| member.standing.saved_format).fold(self.terms.format, u32::min)
    }

    /// The id of the build that every member has, if all of them drop fields. Even one that has died and been replaced
    /// counts, since what it has stored is still there.
    pub fn only_dropping_build(&self) -> Option<&str> {
        let id = &self.nodes.first()?.profile.build.id;
        self.nodes.iter().map(|it| &it.profile.build).all(|it| it.id == *id && it.drops_fields).then_some(id)
    }

    /// Whether no build without this among its indexed kinds runs, or ever can. One on an old folder gets no link.
    pub fn all_heed_indexes_of(&self, kind: &str) -> bool {
        self.terms.indexed_kinds.contains(kind)
            && self.nodes.iter().all(|it| it.standing.saved_kinds.contains(kind))
    }

    /// Takes the steps that are due, after the node `id` has registered or has saved a map with these terms.
    pub(crate) fn settle(&mut self, id: NodeId, saved: &Terms) {
        if !self.is_settled(id, saved) {
            self.terms = self.due_terms();
            let standings = self.nodes.iter_mut().filter(|it| it.id == id).map(|it| &mut it.standing);
            standings.for_each(|it| it.raise(saved));
            self.version += 1;
        }
    }

    pub(crate) fn is_settled(&self, id: NodeId, saved: &Terms) -> bool {
        self.member(id).is_none_or(|it| it.standing.has_saved(saved) && self.terms == self.due_terms())
    }

    /// Takes both steps for a world that is being founded. No folder has it yet, and no node starts before it has saved it.
    pub(crate) fn settle_founders(&mut self) {
        self.terms = self.due_terms();
        self.nodes.iter_mut().for_each(|member| member.standing.raise(&self.terms));
    }

    /// A world has the newest format that all its members read, the first game that one of them names, and the
    /// indexed kinds that all have.
    fn due_terms(&self) -> Terms {
        let builds = || self.nodes.iter().map(|member| &member.profile.build).filter(|_| self.is_founded());
        let readable = builds().map(|build| build.formats.newest).min().unwrap_or(0);
        let mut games = [&self.terms.game].into_iter().chain(builds().map(|build| &build.game));
        let game = games.find(|game| !game.is_empty()).cloned().unwrap_or_default();
        let shared = builds().map(|build| build.indexed_kinds.clone()).reduce(|one, other| &one & &other);
        let indexed_kinds = &self.terms.indexed_kinds | &shared.unwrap_or_default();
        Terms { format: self.terms.format.max(readable), game, indexed_kinds, ..self.terms.clone() }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;
    use crate::{ClusterId, Health, Planner, Policy, Profile, Report};

    const NOW: u32 = FORMATS.oldest;

    fn build(oldest: u32, newest: u32) -> Build {
        let span = Span { oldest, newest };
        Build { game: "chess".into(), wire: span, formats: span, ..Build::default() }
    }

    fn start(map: &mut ClusterMap, name: &str, build: Build) -> NodeId {
        map.terms.admit(&build).unwrap();
        let id = map.register(Profile { name: name.into(), build, share: 1, ..Profile::default() });
        map.settle(id, &map.terms.clone());
        id
    }

    fn founded() -> ClusterMap {
        let mut map = ClusterMap::new(ClusterId(1));
        let ids = ["a", "b", "c"].map(|name| start(&mut map, name, build(NOW, NOW)));
        let health = Health::from(ids.map(|id| (id, Report::default())));
        let mut map = Planner::new(Policy::default()).plan(Default::default(), &map, &health).unwrap();
        map.settle(ids[0], &Terms::new(NOW));
        map
    }

    #[test]
    fn a_link_has_the_highest_wire_version_in_common() {
        assert_eq!(build(4, 6).agree(&build(5, 9)), Ok(6));
        assert_eq!(build(4, 5).agree(&build(4, 4)), Ok(4));
        assert!(build(5, 6).agree(&build(4, 4)).unwrap_err().contains("5 to 6"));
    }

    #[test]
    fn a_build_of_wire_10_is_refused() {
        assert!(Build::default().agree(&build(10, 10)).is_err());
    }

    #[test]
    fn a_new_format_is_written_only_once_no_folder_would_let_an_old_build_in() {
        let mut map = founded();
        for name in ["a", "b"] {
            start(&mut map, name, build(NOW, NOW + 1));
        }
        start(&mut map, "a", build(NOW, NOW));
        start(&mut map, "c", build(NOW, NOW + 1));
        assert_eq!(map.terms.format, NOW, "one node has gone back");

        start(&mut map, "a", build(NOW, NOW + 1));
        assert!(map.terms.admit(&build(NOW, NOW)).unwrap_err().contains("newer build"));
        for member in map.nodes.clone() {
            assert_eq!(map.writable_format(), NOW);
            map.settle(member.id, &Terms::new(NOW + 1));
        }
        start(&mut map, "newcomer", build(NOW + 1, NOW + 2));
        assert_eq!((map.terms.format, map.writable_format()), (NOW + 1, NOW + 1));
    }

    #[test]
    fn a_kind_may_be_indexed_only_once_no_folder_would_let_a_build_without_indexes_in() {
        let old = Build { id: "old".into(), ..build(NOW, NOW) };
        let new = Build { indexed_kinds: ["lot".into()].into(), ..old.clone() };
        let mut map = founded();
        for (name, build) in [("a", &new), ("b", &new), ("a", &old), ("c", &new)] {
            start(&mut map, name, build.clone());
        }
        assert_eq!(map.terms.admit(&old), Ok(()), "one node has gone back");

        start(&mut map, "a", new.clone());
        assert!(map.terms.admit(&old).unwrap_err().contains("--had-indexes lot"));
        assert_eq!(map.terms.admit(&Build { id: String::new(), ..old }), Ok(()));
        for member in map.nodes.clone() {
            assert!(!map.all_heed_indexes_of("lot"));
            map.settle(member.id, &map.terms.clone());
        }
        start(&mut map, "newcomer", new);
        assert!(map.all_heed_indexes_of("lot") && !map.all_heed_indexes_of("purse"));
    }

    /// See journal/bugs/new-world-at-format-6.md.
    #[test]
    fn a_new_world_has_the_newest_format_and_its_game_so_no_founder_need_write_the_map_again() {
        let mut map = ClusterMap::new(ClusterId(1));
        let ids = ["a", "b", "c"].map(|name| start(&mut map, name, build(NOW, NOW + 1)));
        let health = Health::from(ids.map(|id| (id, Report::default())));
        let map = Planner::new(Policy::default()).plan(Default::default(), &map, &health).unwrap();
        assert_eq!((map.writable_format(), &*map.terms.game), (NOW + 1, "chess"));
        assert!(ids.iter().all(|&id| map.is_settled(id, &Terms::new(NOW + 1))));
    }

    #[test]
    fn a_world_belongs_to_the_game_that_founded_it() {
        let other = Build { game: "go".into(), ..Build::default() };
        assert!(founded().terms.admit(&other).unwrap_err().contains("--game chess"));
        assert_eq!(Terms { game: "go\r".into(), ..Terms::new(NOW) }.admit(&other), Ok(()));
    }

    /// This covers whatever is added to the map later: give a new struct a field of [`Unknown`].
    /// Wishes and moves are replaced whole, so they may not grow, and never parse with a field missed out.
    #[test]
    fn every_part_of_the_map_keeps_the_fields_of_a_newer_build() {
        fn widen(value: &mut Value) {
            match value {
                Value::Array(items) => items.iter_mut().for_each(widen),
                Value::Object(fields) => {
                    let is_closed = |name: &str| ["cells", "moves"].contains(&name);
                    fields.iter_mut().filter(|(name, _)| !is_closed(name)).for_each(|(_, it)| widen(it));
                    if fields.keys().any(|key| key.parse::<u64>().is_err()) {
                        fields.insert("from_the_future".into(), json!({"big": u64::MAX}));
                    }
                }
                _ => {}
            }
        }
        let mut document = json!(founded());
        widen(&mut document);
        assert_eq!(json!(serde_json::from_value::<ClusterMap>(document.clone()).unwrap()), document);
        document["cells"]["0"]["from_the_future"] = json!(1);
        assert!(serde_json::from_value::<ClusterMap>(document).is_err());
    }
}
