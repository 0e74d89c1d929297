//! Seeds in which a machine is resumed from a snapshot, with its process.
//!
//! A process cannot be copied. So the seed is run a second time, up to the snapshot, and the process is taken from there.

use unzoned_cell::{CellId, NodeId};

use crate::cluster::Cluster;
use crate::dice::Dice;
use crate::env::{MS, Micros, SECOND};
use crate::faults::Fault;
use crate::lines::{Down, Up};
use crate::nemesis::Menace;
use crate::network::Cut;
use crate::process::{Input, Process};
use crate::seed::{Extras, Mode, Seed};
use crate::{Setup, World};

/// No disk is harmed.
pub(crate) fn draw(seed: Seed) -> Setup {
    use Menace::*;
    let dice = &mut Dice::new(seed.entropy().rotate_left(11));
    let base =
        if seed.extras == Extras::default() { Mode::Plain } else { dice.pick(&[Mode::Plain, Mode::Hooks]) };
    let mut setup = Setup::draw(seed.base(base, seed.extras));
    setup.temper.menaces.retain(|(it, _)| {
        matches!(it, Split | OneWayCut | PartialCut | Flapping | Weather | Overload | Etcd | Censor | Slander)
    });
    setup.temper.menaces.push((Slander, 1));
    (setup.resumes_a_process, setup.temper.early) = (setup.policy.replicas > 1, false);
    setup
}

impl World {
    pub(crate) fn resume_a_process(&mut self) {
        let mut twin = World::new(self.cluster.setup.clone());
        twin.begin_storm();
        let (dice, storm) =
            (&mut Dice::new(self.cluster.setup.seed.rotate_left(9)), self.cluster.setup.storm);
        let (id, before) = (dice.pick(&self.cluster.node_ids()), dice.within(0..=storm / 4));
        let since = self.now() + before;
        for world in [&mut *self, &mut twin] {
            world.run_for(before);
            world.freeze(id, 0);
        }
        let snapshot_at = self.now();
        self.cluster.apply(Fault::Resume(id));
        self.run_for(dice.scale(5 * MS..=storm / 4));
        self.freeze(id, dice.pick(&[5 * MS, 50 * MS, SECOND]));
        if !self.cluster.others_have_all_of(id) {
            return self.cluster.apply(Fault::Resume(id));
        }
        self.cluster.env.coverage.count("sim_processes_resumed");
        self.note_going_back(id, since - MS, snapshot_at);
        self.cluster.go_back_with_process(id, &mut twin.cluster);

        // Its links to the others may take longer to come back than its players.
        let (lasts, nodes) = (dice.scale(MS..=SECOND), self.cluster.node_ids());
        let (cut, heal) = self.nemesis.cut(Cut::between(&[id], &nodes));
        [cut, Fault::Resume(id)].into_iter().for_each(|fault| self.cluster.apply(fault));
        self.nemesis.later(&mut self.cluster, lasts, heal);
        if dice.chance(0.5) {
            self.run_for(dice.within(0..=lasts));
            let end = dice.pick(&[Fault::Crash(id), Fault::PowerCut(id)]);
            [end, Fault::Start(id)].into_iter().for_each(|fault| self.cluster.apply(fault));
        }
    }

    /// Pauses the process until its disk has nothing under way.
    fn freeze(&mut self, id: NodeId, at_least: Micros) {
        self.cluster.apply(Fault::Pause(id));
        self.run_for(at_least);
        while self.now() <= self.cluster.node(id).machine.disk_busy_until {
            self.run_for(MS);
        }
    }
}

impl Cluster {
    /// The term and the index of the last entry that is on this node's disk.
    pub fn log_end(&self, id: NodeId, cell: CellId) -> Option<(u64, u64)> {
        self.node(id).machine.disk.volumes.get(&cell)?.entries().last().map(|it| (it.term, it.index))
    }

    /// What the entries on this node's disk say, with their indexes.
    pub fn log_on_disk(&self, id: NodeId, cell: CellId) -> Vec<(u64, Vec<u8>)> {
        let entries = self.node(id).machine.disk.volumes.get(&cell).into_iter().flat_map(|it| it.entries());
        entries.map(|it| (it.index, it.data.to_vec())).collect()
    }

    /// The same for each copy that the node has preserved.
    pub fn preserved_logs(&self, id: NodeId, cell: CellId) -> Vec<Vec<(u64, Vec<u8>)>> {
        let copies = self.node(id).machine.disk.preserved.iter().filter(|((of, _), _)| *of == cell);
        copies
            .map(|(_, copy)| copy.entries().iter().map(|it| (it.index, it.data.to_vec())).collect())
            .collect()
    }

    /// Stands for a great many elections. The node must be down.
    pub fn set_term(&mut self, id: NodeId, cell: CellId, term: u64) {
        self.node_mut(id).machine.disk.volumes.get_mut(&cell).expect("it has the cell").set_term(term);
    }

    /// Only then is it sure that no commit rests on what it forgets: see journal/bugs/memory-goes-back.md.
    fn others_have_all_of(&self, id: NodeId) -> bool {
        self.node(id).statuses().all(|status| {
            let mut others = self.statuses().filter(|(_, it)| it.cell == status.cell);
            others.all(|(node, it)| {
                it.term >= status.term && self.log_end(node, it.cell) >= self.log_end(id, it.cell)
            })
        })
    }

    /// No connection outlasts that.
    fn go_back_with_process(&mut self, id: NodeId, twin: &mut Cluster) {
        let lines = |cluster: &Cluster| {
            Vec::from_iter(cluster.node(id).vitals.process.iter().flat_map(Process::lines))
        };
        lines(twin).into_iter().for_each(|line| self.lines.go_back(line, &twin.lines));
        for line in lines(self) {
            self.lines.send_down(&mut self.env, line, Down::Close);
        }
        self.swap_paused(id, twin);
        self.node_mut(id).machine.life += 1;
        self.node_mut(id).vitals.forget_packets_and_players();
        lines(self).into_iter().for_each(|line| self.deliver(id, Input::Line(line, Up::Close)));
        // Its appointments were in the twin's agenda.
        self.on(id, |vitals, around| vitals.process.iter_mut().for_each(|it| it.make_appointments(around)));
    }
}
