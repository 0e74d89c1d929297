//! A fault that lies in wait for the first replica to do some particular thing.
//!
//! The moments that matter, such as the one between a keep and its notice, are too short for chance to hit.

use std::collections::BTreeMap;

use strum::IntoEnumIterator;
use unzoned_cell::disk::DiskRequest;
use unzoned_cell::{Counters, Event, NodeId};

use crate::cluster::Cluster;
use crate::env::{Env, Happening, MS};
use crate::nemesis::Menace;

pub struct Trap {
    bait: Bait,
    pub menace: Menace,
    /// Each replica's count when it was first watched.
    counts: BTreeMap<u64, u64>,
    sprung: Option<NodeId>,
}

#[derive(Clone, Copy, Debug)]
enum Bait {
    Counted(Event),
    Append,
    Checkpoint,
    Snapshot,
}

/// What a replica has just done.
pub struct Moment<'a> {
    pub run: u64,
    pub counters: &'a Counters,
    pub disk: &'a [DiskRequest],
}

impl Trap {
    pub fn set(cluster: &mut Cluster, menace: Menace) -> Trap {
        let bait = choose_bait(cluster);
        tracing::debug!("{menace:?} waits for {bait:?}");
        Trap { bait, menace, counts: BTreeMap::new(), sprung: None }
    }

    /// If the trap has sprung, has its fault strike at once or in a moment.
    pub fn check(env: &mut Env) {
        if let Some(Trap { menace, sprung: Some(node), .. }) = env.trap.take_if(|trap| trap.sprung.is_some())
        {
            env.coverage.count("sim_traps_sprung");
            let delay = env.dice.pick(&[0, 1, 1]) * env.dice.scale(50..=10 * MS);
            env.after(delay, Happening::Strike(menace, node, None));
        }
    }

    pub fn watch(&mut self, node: NodeId, moment: Moment<'_>) {
        let asks = |wanted: fn(&DiskRequest) -> bool| moment.disk.iter().any(wanted);
        let taken = match self.bait {
            Bait::Counted(event) => {
                let count = moment.counters.get(event);
                *self.counts.entry(moment.run).or_insert(count) < count
            }
            Bait::Append => asks(|request| matches!(request, DiskRequest::Append(_))),
            Bait::Checkpoint => asks(|request| matches!(request, DiskRequest::Checkpoint(_))),
            Bait::Snapshot => asks(|request| {
                matches!(
                    request,
                    DiskRequest::Scan { .. }
                        | DiskRequest::Stage { .. }
                        | DiskRequest::Install(_)
                        | DiskRequest::Preserve { .. }
                )
            }),
        };
        if taken {
            self.sprung.get_or_insert(node);
        }
    }
}

/// Mostly something that this run is known to do, with rare things as likely as common ones.
fn choose_bait(cluster: &mut Cluster) -> Bait {
    let processes = cluster.nodes.iter().flat_map(|node| &node.vitals.process);
    let done: Vec<&str> =
        processes.flat_map(|p| p.counters()).filter(|&(_, n)| n > 0).map(|(name, _)| name).collect();
    let anything = cluster.env.dice.chance(0.3);
    // Other baits cover these. One more would change what every seed that has ever failed does.
    let left_out = [
        Event::ReplicasPreserved,
        Event::RecallsRepeated,
        Event::WantsRepeated,
        Event::MailsSent,
        Event::TasksWithoutRoom,
    ];
    let events = Event::iter().filter(|event| !left_out.contains(event));
    let events = events.filter(|&event| anything || done.contains(&event.into())).map(Bait::Counted);
    let on_disk = [Bait::Append, Bait::Checkpoint, Bait::Snapshot];
    cluster.env.dice.pick(&events.chain(on_disk).chain(on_disk).collect::<Vec<_>>())
}
