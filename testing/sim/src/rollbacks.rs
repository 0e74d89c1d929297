//! Going back in time: a machine with its memory, or an etcd that has lost its data.

use std::sync::Arc;

use unzoned_cell::{CellId, NodeId, Role};
use unzoned_control::ClusterMap;

use crate::cluster::Cluster;
use crate::dice::Dice;
use crate::disk::Disk;
use crate::env::{Happening, MS, SECOND};
use crate::etcd::Etcd;
use crate::faults::Fault;
use crate::nemesis::{Menace, Nemesis};
use crate::network::ETCD;
use crate::{Mode, Seed, Setup, World};

pub(crate) fn draw(seed: Seed) -> Setup {
    let dice = &mut Dice::new(seed.entropy().rotate_left(20));
    let base = dice.pick(&[Mode::Plain, Mode::Reshaping, Mode::Plots]);
    let mut setup = Setup::draw(seed.base(base, seed.extras));
    let others = 1 + setup.temper.menaces.iter().map(|(_, weight)| weight).sum::<u64>();
    let (machines, etcd) = dice.pick(&[(1, 0), (0, 1), (0, 1), (1, 1)]);
    setup.temper.menaces.extend([(Menace::Snapshot, machines * others), (Menace::EtcdLoss, etcd * others)]);
    setup.temper.gap /= 2;
    setup
}

impl Nemesis {
    /// Takes a snapshot, or else stops the process, or else goes back.
    pub(crate) fn snapshot(&mut self, cluster: &mut Cluster, dice: &mut Dice, id: NodeId) {
        if cluster.node(id).departed {
            cluster.node_mut(id).snapshot = None;
        } else if cluster.node(id).snapshot.is_none() {
            cluster.node_mut(id).snapshot = Some(cluster.copy_machine(id));
        } else if cluster.node(id).vitals.process.is_some() {
            let lasts = dice.scale(50 * MS..=2 * SECOND);
            cluster.apply(Fault::Crash(id));
            cluster.env.after(lasts, Happening::Strike(Menace::Snapshot, id, None));
            self.later(cluster, lasts + MS, Fault::Start(id));
        } else if cluster.has_nothing_of_its_own(id) {
            cluster.env.coverage.count("sim_machines_gone_back");
            let copy = cluster.node_mut(id).snapshot.take().expect("it has one");
            cluster.go_back_to(id, copy);
        }
    }
}

impl World {
    /// For when all faults have ended. On a doubted roll, a cell may be unable to rule out that a seat has moved,
    /// or that a dead node has been back. Only then does an operator help, and the history must show no loss for it.
    pub fn recover_if_asked(&mut self) {
        let says = |world: &World, cell, words: &str| {
            let mut replicas = world.cluster.statuses().filter(|(_, it)| it.cell == cell);
            replicas.any(|(_, it)| it.trouble.is_some_and(|it| it.contains(words)))
        };
        let has_cause = |world: &World, cell| {
            let cluster = &world.cluster;
            let awaits = |dead| format!("has lost its majority, and waits for the nodes with ids {dead:?}");
            says(world, cell, "may have been moved") && cluster.may_hide_a_move(cell)
                || cluster.may_hide_a_return(cell).is_some_and(|dead| says(world, cell, &awaits(dead)))
        };
        let doubted = |world: &World| {
            let cells = world.cluster.map().cells.iter().filter(|(_, wish)| wish.doubted);
            Vec::from_iter(cells.map(|(&cell, _)| cell))
        };
        // After an election the rolls are doubted only once the planner has reached etcd.
        self.run_while(10 * MS, |world| {
            world.cluster.etcd.believed_map().is_none().then(|| "the map is of an earlier term".into())
        });
        self.run_while(10 * MS, |world| {
            let cell = doubted(world).into_iter().find(|&cell| !has_cause(world, cell))?;
            Some(format!("the roll of cell {cell} stays doubted"))
        });
        // A survey takes time. A late hello can meanwhile call a muster that comes to nothing, but silences the cell.
        let asked = doubted(self);
        if asked.is_empty() {
            return;
        }
        let dead = self.cluster.nodes.iter().filter(|node| node.retired).map(|node| node.machine.id);
        let dead = Vec::from_iter(dead);
        let wrecks = self.surveys(dead.clone()).unwrap_or_else(|why| panic!("the survey failed: {why}"));
        for cell in wrecks.iter().map(|it| it.cell) {
            self.cluster.env.coverage.count("sim_doubts_ended_by_an_operator");
            assert!(
                asked.contains(&cell),
                "cell {cell} needs `recover` for no good reason{}",
                self.describe()
            );
            self.run_while(10 * MS, |world| {
                (!has_cause(world, cell)).then(|| format!("cell {cell} has lost its reason to wait"))
            });
        }
        // A backup refuses a cell that `recover` is holding, so the operator starts each again afterwards.
        let interrupted = self.backups.extract_if(.., |(run, _)| !run.is_over()).count();
        assert!(self.recovers(wrecks, dead), "`recover` has found commits to be lost");
        for _ in 0..interrupted {
            let backup = (self.back_up(None), self.now());
            self.backups.push(backup);
        }
    }
}

/// A node's folder, with the note that proves it.
pub struct MachineCopy(Disk, u64);

impl Cluster {
    /// Whether the cell has a right to wait, by the disks and by what has been done to the machines. Its blank disks, with
    /// a minority of those that have rebooted or are off the roll, must be a majority. One that never had data, or that is a
    /// voter to no disk, counts only beside a voter that is off the roll or gone, whose vote a muster might have given it. A
    /// voter that the newest disk lacks counts as blank. A voter that is off the roll and its own heir are one seat, not two.
    /// An entry that takes a voter off the roll counts from when it is logged, since it may have committed on a blank disk.
    fn may_hide_a_move(&self, cell: CellId) -> bool {
        let Some(wish) = self.map().cells.get(&cell).filter(|it| it.doubted) else { return false };
        let statuses = Vec::from_iter(self.statuses().map(|(_, it)| it).filter(|it| it.cell == cell));
        let replicas = wish.seats.len();
        let newest = statuses.iter().filter(|it| it.has_data).max_by_key(|it| it.applied);
        let lacking = newest.map_or(0, |it| replicas.saturating_sub(it.voters.len()));
        let lacks_a_voter = lacking > 0 || statuses.iter().any(|it| !it.vacant.is_empty());
        let has_voted =
            |id| self.have_had.contains(&(cell, id)) && statuses.iter().any(|it| it.voters.contains(&id));
        let is_blank =
            |&id: &NodeId| self.node(id).machine.disk.volumes.get(&cell).is_none_or(|it| it.is_blank());
        let (blank, others): (Vec<NodeId>, Vec<NodeId>) = wish.roll.nodes.iter().copied().partition(is_blank);
        let is_majority = |blank: usize, counts_vacant: bool| {
            let is_unproved = |id: &&NodeId| {
                self.node(**id).rebooted
                    || self.node(**id).forgetful
                    || counts_vacant
                        && statuses.iter().any(|it| it.vacant.contains(id) || it.struck.contains(id))
            };
            blank + others.iter().filter(is_unproved).count().min((replicas - 1) / 2) > replicas / 2
        };
        is_majority(blank.iter().filter(|&&id| has_voted(id)).count(), true)
            || lacks_a_voter && is_majority(blank.len().max(lacking), lacking > 0)
    }

    /// The nodes that are dead for good, if the cell has a right to wait for them: its voters that have never left the
    /// roll or lost their votes are no majority. See journal/140-a-map-is-believed-for-one-term.md.
    fn may_hide_a_return(&self, cell: CellId) -> Option<Vec<u16>> {
        let wish = self.map().cells.get(&cell).filter(|it| it.doubted)?;
        let statuses = self.statuses().map(|(_, it)| it).filter(|it| it.cell == cell);
        let best = statuses.max_by_key(|it| it.applied)?;
        let has_vote = |&&id: &&NodeId| {
            let node = self.node(id);
            !(node.retired || node.rebooted || node.forgetful)
        };
        let counted = best.voters.iter().filter(has_vote).filter(|id| !best.vacant.contains(id)).count();
        let dead = Vec::from_iter(wish.roll.nodes.iter().filter(|&&id| self.node(id).retired).map(|id| id.0));
        (!dead.is_empty() && 2 * counted <= best.voters.len()).then_some(dead)
    }

    pub fn copy_machine(&mut self, id: NodeId) -> MachineCopy {
        let machine = &self.nodes[usize::from(id.0) - 1].machine;
        MachineCopy(machine.disk.after_crash(&mut self.env.dice), machine.lineage)
    }

    /// The process dies. The next one finds that folder and that note.
    pub fn go_back_to(&mut self, id: NodeId, MachineCopy(disk, lineage): MachineCopy) {
        self.apply(Fault::Crash(id));
        let node = self.node_mut(id);
        (node.machine.disk, node.machine.lineage, node.forgetful) = (disk, lineage, true);
        node.machine.has_gone_back = true;
    }

    /// The paused process is replaced by an earlier self, with its disk. A process cannot be copied, so that one is
    /// taken from a `twin`, which has the same seed and was paused earlier.
    pub fn swap_paused(&mut self, id: NodeId, twin: &mut Cluster) {
        let (node, earlier) = (self.node_mut(id), twin.node_mut(id));
        std::mem::swap(&mut node.vitals, &mut earlier.vitals);
        std::mem::swap(&mut node.machine.disk, &mut earlier.machine.disk);
        (node.forgetful, node.machine.has_gone_back) = (true, true);
    }

    /// The same, but the `twin` keeps another machine of the node's, with a lineage of its own.
    pub fn swap_machines(&mut self, id: NodeId, twin: &mut Cluster) {
        self.swap_paused(id, twin);
        std::mem::swap(&mut self.node_mut(id).machine.lineage, &mut twin.node_mut(id).machine.lineage);
    }

    /// The next lineage that it draws is the same as the present one in the 16 bits that an identity carries.
    pub fn let_lineages_collide(&mut self, id: NodeId) {
        let machine = &mut self.node_mut(id).machine;
        machine.lineages = machine.lineage + u64::from(u16::MAX);
    }

    /// Whether every other replica runs, follows one leader, and has all that this node may have acknowledged. Only then
    /// is a machine that goes back sure to do no harm: see journal/bugs/memory-goes-back.md.
    fn has_nothing_of_its_own(&self, id: NodeId) -> bool {
        let is_present =
            |it: &crate::node::Node| it.machine.id == id || it.vitals.is_running() && !it.forgetful;
        let last = |cell| {
            let disk = self.node(id).machine.disk.volumes.get(&cell)?.recovered(0);
            disk.entries.last().map(|it| it.index).max(disk.checkpoint.map(|it| it.index))
        };
        let has_leader = |cell| self.leader(cell).is_some();
        self.nodes.iter().all(is_present)
            && self.layout().cell_ids().all(has_leader)
            && self.statuses().all(|(_, it)| {
                matches!(it.role, Role::Follower | Role::Leader)
                    && self.leader(it.cell).is_some_and(|(_, leader)| leader.term == it.term)
                    && Some(it.applied) >= last(it.cell)
            })
    }

    /// The cells' wishes go back to what this node has. Nothing else does, so that the map does not fork. A muster
    /// would then wait for a node that is dead for good, so there must be none.
    pub(crate) fn lose_wishes(&mut self, id: NodeId) {
        let (Some(old), map) = (self.node(id).machine.disk.map.clone(), self.etcd.map.clone()) else {
            return;
        };
        let stages = |map: &ClusterMap| Vec::from_iter(map.cells.iter().map(|(&cell, it)| (cell, it.stage)));
        let nodes = |map: &ClusterMap| Vec::from_iter(map.nodes.iter().map(|it| it.id));
        if old.opened
            && stages(&old) == stages(&map)
            && nodes(&old) == nodes(&map)
            && !self.nodes.iter().any(|it| it.retired)
        {
            tracing::info!(target: "sim::fault", "etcd gets back the wishes of map {}", old.version);
            self.env.coverage.count(if old.cells == map.cells {
                "sim_wishes_put_back"
            } else {
                "sim_wishes_lost"
            });
            let mut next = ClusterMap::clone(&map);
            next.cells = old.cells.clone();
            let random = self.env.dice.seed() as u32;
            if random.is_multiple_of(2) {
                next = next.put_back_with(None, random);
            }
            self.etcd.map = Arc::new(next);
            self.apply(Fault::EtcdElection);
        }
    }

    /// etcd loses its data, and the nodes that reach it put back the newest map that they have.
    pub fn wipe_etcd(&mut self) {
        self.etcd = Etcd::new(self.setup.policy.clone());
        self.offer_maps();
        assert!(self.etcd.map.opened, "no node that has a map reaches etcd");
    }

    /// etcd is started from a copy of its folder.
    pub fn restore_etcd(&mut self, saved: ClusterMap) {
        self.resume_etcd(saved);
        self.apply(Fault::EtcdElection);
    }

    /// etcd's machine is resumed with its memory, in the term that wrote that map. Only a node with a newer one can tell.
    pub fn resume_etcd(&mut self, saved: ClusterMap) {
        self.etcd = Etcd::new(self.setup.policy.clone());
        (self.etcd.term, self.etcd.map) = (saved.etcd_term().unwrap_or_default(), Arc::new(saved));
        let aware = self.nodes.iter_mut().filter(|node| !node.machine.is_unaware);
        aware.for_each(|node| node.machine.etcd_contact = None);
        self.offer_maps();
    }

    /// As on a machine that was suspended, and whose clock has stood still, until its next call to etcd has failed.
    pub fn set_unaware_of_losing_etcd(&mut self, id: NodeId, is_unaware: bool) {
        self.nodes[usize::from(id.0) - 1].machine.is_unaware = is_unaware;
    }

    /// What `Registry::better` does for each node that reaches etcd, as long as no map has forked.
    pub fn offer_maps(&mut self) {
        for node in &self.nodes {
            let is_in_touch = node.vitals.is_running() && self.network.connects(node.machine.id, ETCD);
            let ours = node.machine.disk.map.as_ref().filter(|_| is_in_touch);
            if let Some(ours) = ours.filter(|it| !self.etcd.map.opened || it.version > self.etcd.map.version)
            {
                self.etcd.map =
                    Arc::new(ours.put_back_with(Some(&self.etcd.map), self.env.dice.seed() as u32));
            }
        }
    }
}
