//! What was done to the cluster during a run, and which sessions that could touch.
//!
//! Nothing here looks at how long a task took, so a slow session is never excused for being slow.

use std::path::Path;

use anyhow::{Context, Result};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Deserialize;
use strum::IntoEnumIterator;
use tidefall::Size;
use unzoned::Key;
use unzoned_cell::request::SESSION_KIND;
use unzoned_cell::{CellId, Census, Layout};

use crate::history::Record;
use crate::object::{Kind, Object};
use crate::play::Played;
use crate::traffic::SECOND_US;

/// A session that needs the node's cells within this long of the fault is affected. It is the time allowed
/// for recovery: one that first needs them later must find them working.
pub const EXPOSURE_US: u64 = SECOND_US;

/// The file that `bench/fault.py` leaves.
#[derive(Deserialize)]
pub struct Fault {
    pub kind: String,
    pub node: String,
    /// Its place among the addresses for players.
    pub index: usize,
    pub census_unix_us: u64,
    pub at_unix_us: u64,
    pub back_unix_us: u64,
    /// Each node's `/census`, in the same order.
    census: Vec<NodeCensus>,
}

#[derive(Deserialize)]
struct NodeCensus {
    layout: Layout,
    cells: Vec<Census>,
}

/// Where everything was just before the fault.
pub struct Whereabouts<'a> {
    layout: &'a Layout,
    /// The cells that the node led.
    pub lost: Vec<CellId>,
    guests: FxHashMap<&'a Key, CellId>,
    copies: FxHashMap<&'a Key, &'a [CellId]>,
}

impl Fault {
    pub fn read(path: &Path) -> Result<Fault> {
        let read = || {
            let fault: Fault = serde_json::from_slice(&std::fs::read(path)?)?;
            anyhow::ensure!(fault.index < fault.census.len(), "it has no census of the node that was hit");
            Ok(fault)
        };
        read().with_context(|| format!("cannot read the fault in {}", path.display()))
    }

    pub fn whereabouts(&self) -> Whereabouts<'_> {
        let NodeCensus { layout, cells: lost } = &self.census[self.index];
        let all = || self.census.iter().flat_map(|node| &node.cells);
        Whereabouts {
            layout,
            lost: lost.iter().map(|census| census.cell).collect(),
            guests: all().flat_map(|census| census.guests.iter().map(|key| (key, census.cell))).collect(),
            copies: all()
                .flat_map(|census| &census.copied)
                .map(|(key, holders)| (key, &holders[..]))
                .collect(),
        }
    }

    /// The players who were connected to the node, and all those who were affected.
    pub fn victims(&self, played: &Played, start_unix_us: u64) -> (FxHashSet<u32>, FxHashSet<u32>) {
        let [census_us, at_us] =
            [self.census_unix_us, self.at_unix_us].map(|us| us.saturating_sub(start_unix_us));
        let world = self.whereabouts();
        let here = played.sessions.iter().filter(|session| session.node_at(at_us) == Some(self.index));
        let connected: FxHashSet<u32> = here.map(|session| session.player).collect();
        let cell_of = |name: &str| world.owner(&Key::new(SESSION_KIND, name));
        let cells: FxHashMap<_, _> =
            played.sessions.iter().map(|it| (it.player, cell_of(&it.name))).collect();

        let open = |record: &Record| record.answered_us >= census_us && record.due_us < at_us + EXPOSURE_US;
        let records: Vec<_> = played.history.iter().map(|(_, record)| record).filter(open).collect();
        let needs_lost = |record: &&Record| world.needs_lost(cells[&record.player], record);
        // Between the census and the fault, these may have been lent to the node's cells, or kept there.
        let before = records.iter().filter(|record| record.sent_us < at_us).filter(needs_lost);
        let adrift: FxHashSet<Object> = before.flat_map(touched).filter(|it| !world.is_copied(*it)).collect();

        let exposed = records.iter().filter(|record| record.answered_us >= at_us);
        let needy =
            exposed.filter(|record| needs_lost(record) || touched(record).any(|it| adrift.contains(&it)));
        let affected = needy.map(|record| record.player).chain(connected.iter().copied()).collect();
        (connected, affected)
    }
}

impl Whereabouts<'_> {
    fn owner(&self, key: &Key) -> CellId {
        self.guests.get(key).copied().unwrap_or_else(|| self.layout.home(key))
    }

    fn is_copied(&self, object: Object) -> bool {
        self.copies.contains_key(&object.key())
    }

    /// The game's objects that the node's cells owned.
    pub fn lost_objects(&self, size: Size) -> impl Iterator<Item = Object> {
        let all = Kind::iter().flat_map(move |kind| kind.all(size));
        all.filter(|object| self.lost.contains(&self.owner(&object.key())))
    }

    /// Whether a task, from a session in `cell`, could have to wait for one of the node's cells.
    fn needs_lost(&self, cell: CellId, record: &Record) -> bool {
        let objects: Vec<_> = touched(record).collect();
        let needs = |&object: &Object| {
            let key = object.key();
            let (owner, holders) = (self.owner(&key), self.copies.get(&key).copied().unwrap_or_default());
            let writes = record.task.wrote(record.player, object, objects.len());
            if !writes && (owner == cell || holders.contains(&cell)) {
                return false;
            }
            // The home may be asked where an object is, and every holder must give up its copy.
            let asked = (owner != cell).then(|| self.layout.home(&key));
            let revoked = holders.iter().copied().filter(|_| writes);
            revoked.chain(asked).chain([owner]).any(|needed| self.lost.contains(&needed))
        };
        self.lost.contains(&cell) || objects.iter().any(needs)
    }
}

/// By its reply, or failing that by its arguments.
fn touched(record: &Record) -> impl Iterator<Item = Object> + use<> {
    let objects = match record.reply() {
        Some(reply) => reply.seen.iter().map(|&(object, _)| object).collect(),
        None => record.task.reach(record.player).objects,
    };
    objects.into_iter()
}
