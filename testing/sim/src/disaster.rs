//! The end of some runs: nodes are lost for good under load, and an operator recovers what is left.
//!
//! If the cells go on in place, the lost nodes then come back, with their old disks or even their old memory. The
//! world must pass its audit all the same, and if each cell had a majority of survivors, its whole history must hold.

use std::time::Duration;

use tracing::info;
use unzoned_backup::{Reach, Verdict, Wreck, recover, survey};
use unzoned_cell::query::{Order, Query, Reply};
use unzoned_cell::{CellId, NodeId};

use crate::backups::ENDLESS;
use crate::dice::Dice;
use crate::env::{Happening, MS, SECOND};
use crate::tools::Run;
use crate::{Cut, Damage, Fault, Menace, World};

impl World {
    pub(crate) fn lose_majority(&mut self) {
        info!("disaster");
        let dice = &mut Dice::new(self.cluster.env.dice.seed());
        let (mut nodes, retired): (Vec<NodeId>, Vec<NodeId>) =
            self.cluster.node_ids().into_iter().partition(|&node| !self.cluster.node(node).retired);
        if nodes.len() < 2 {
            return;
        }
        self.dismiss_players();
        for habits in self.cluster.setup.players.clone() {
            let player = self.add_player(None);
            self.players[player].habits = Some(habits);
            self.cluster.env.after(0, Happening::Play(player));
        }
        if self.cluster.setup.temper.has(Menace::Reshape) {
            self.cluster.reshape(dice);
        }
        self.run_for(dice.scale(200 * MS..=2 * SECOND));

        let layout = self.cluster.layout();
        let cell = dice.pick(&Vec::from_iter(layout.cell_ids()));
        dice.shuffle(&mut nodes);
        nodes.sort_by_key(|node| !layout.replicas(cell).contains(node));
        let majority = self.cluster.setup.policy.replicas / 2 + 1;
        let count = dice.pick(&[1, majority, majority]).min(nodes.len() - 1);
        let (victims, survivors) = nodes.split_at(count);
        self.strike_down(dice, cell, victims, survivors);
        self.run_for(dice.scale(MS..=2 * SECOND));
        self.dismiss_players();

        let lost = [victims, &retired].concat();
        let is_whole = |wrecks: &[Wreck]| wrecks.iter().all(|wreck| wreck.is_whole);
        let first = self.start_tool({
            let lost = lost.clone();
            async move |terminal| survey(&terminal, &lost, ENDLESS).await
        });
        let mut wrecks = self.await_tool("survey", first);
        let mut lost_nothing = is_whole(&wrecks);
        if dice.chance(0.5) {
            // The tool dies, and perhaps a survivor with it.
            let doomed = self.start_recovery(wrecks, lost.clone(), ENDLESS);
            self.run_for(dice.scale(10 * MS..=SECOND));
            drop(doomed);
            if dice.chance(0.5) {
                let node = dice.pick(survivors);
                let crash = dice.pick(&[Fault::Crash(node), Fault::PowerCut(node)]);
                [crash, Fault::Start(node)].into_iter().for_each(|it| self.cluster.apply(it));
            }
            let lost = lost.clone();
            let second = self.start_tool(async move |terminal| survey(&terminal, &lost, ENDLESS).await);
            wrecks = self.await_tool("second survey", second);
            lost_nothing &= is_whole(&wrecks);
        }
        let gone: Vec<_> =
            wrecks.iter().filter(|wreck| wreck.survivors.is_empty()).map(|wreck| wreck.cell).collect();
        let run = self.start_recovery(wrecks, lost, ENDLESS);
        match self.await_tool("recovery", run) {
            Verdict::InPlace(cells) => {
                let path =
                    if lost_nothing { "sim_recovered_from_majority" } else { "sim_recovered_from_minority" };
                self.cluster.env.coverage.add([(path, cells.len() as u64)]);
                self.run_for(dice.scale(MS..=SECOND));
                self.go_on(lost_nothing);
            }
            Verdict::Torn(tears) => {
                assert!(!lost_nothing, "a majority of survivors was found wanting: {tears:?}");
                self.cluster.env.coverage.count("sim_worlds_salvaged");
                let (is_all_there, run) = (gone.is_empty(), self.back_up(Some(gone)));
                match self.outcome_of("salvage", run) {
                    Ok(folder) => drop(self.restore(folder, |_| {})),
                    // Only newborn cells are left, which never had anything.
                    Err(error) if !is_all_there && error.to_string().contains("nothing to back up") => {}
                    Err(error) => panic!("the salvage failed: {error:#}{}", self.describe()),
                }
            }
        }
    }

    /// What `recover` would do without these nodes, or why it refuses.
    pub fn surveys(&mut self, lost: Vec<NodeId>) -> Result<Vec<Wreck>, String> {
        let survey = self.start_tool(async move |terminal| survey(&terminal, &lost, ENDLESS).await);
        self.outcome_of("survey", survey).map_err(|error| format!("{error:#}"))
    }

    /// Whether `recover` lets the world go on in place without these nodes.
    pub fn recovers_in_place(&mut self, lost: Vec<NodeId>) -> bool {
        let wrecks = self
            .surveys(lost.clone())
            .unwrap_or_else(|why| panic!("the survey failed: {why}{}", self.describe()));
        self.recovers(wrecks, lost)
    }

    /// `recover` gives up after ten seconds without progress.
    pub fn tries_to_recover(&mut self, lost: Vec<NodeId>) -> Result<Verdict, String> {
        self.tries_to_recover_while(lost, |_| {})
    }

    pub fn tries_to_recover_while(
        &mut self,
        lost: Vec<NodeId>,
        meanwhile: impl FnOnce(&mut World),
    ) -> Result<Verdict, String> {
        let (wrecks, patience) = (self.surveys(lost.clone())?, Duration::from_secs(10));
        let run = self.start_recovery(wrecks, lost, patience);
        meanwhile(self);
        self.outcome_of("recovery", run).map_err(|error| format!("{error:#}"))
    }

    /// `recover` dies as soon as this cell has been founded again.
    pub fn leave_held(&mut self, cell: CellId, lost: Vec<NodeId>) {
        let wrecks = self.surveys(lost.clone()).unwrap_or_else(|why| panic!("the survey failed: {why}"));
        let _doomed = self.start_recovery(wrecks, lost, ENDLESS);
        self.run_while(MS / 10, |world| world.cluster.leader(cell).is_none().then(|| "no leader".into()));
    }

    /// Above which this node, as the cell's leader, numbers messages and events for the last recovery.
    pub fn start_of_numbers(&mut self, node: NodeId, cell: CellId) -> u64 {
        let ask = self.start_tool(async move |terminal| {
            Ok(terminal.ask(node, cell, &Query::Order(Order::Cut(0))).await)
        });
        let Some(Reply::Done(summary)) = self.await_tool("question", ask) else {
            panic!("it gives no summary")
        };
        self.cluster.layout().start_after(summary.last_era()).recovery
    }

    fn start_recovery(
        &mut self,
        wrecks: Vec<Wreck>,
        lost: Vec<NodeId>,
        patience: Duration,
    ) -> Run<anyhow::Result<Verdict>> {
        self.start_tool(async move |terminal| recover(&terminal, &wrecks, &lost, patience).await)
    }

    pub fn recovers(&mut self, wrecks: Vec<Wreck>, lost: Vec<NodeId>) -> bool {
        let run = self.start_recovery(wrecks, lost, ENDLESS);
        matches!(self.await_tool("recovery", run), Verdict::InPlace(_))
    }

    fn strike_down(&mut self, dice: &mut Dice, cell: CellId, victims: &[NodeId], survivors: &[NodeId]) {
        // The survivors may have fallen behind, or even have led on in vain.
        if dice.chance(0.5) {
            // If that is so in one cell only, the others go on dealing with it.
            let only = dice.chance(0.7).then(|| format!("{cell:?}, message: CellMessage(Replication"));
            self.cluster.apply(Fault::Cut(u64::MAX, Cut { only, ..Cut::between(victims, survivors) }));
            self.run_for(dice.scale(MS..=2 * SECOND));
        }
        for &node in victims {
            let fault = dice.pick(&[
                Fault::Crash(node),
                Fault::PowerCut(node),
                Fault::Pause(node),
                Fault::Damage(node, Damage::Empty),
            ]);
            self.cluster.apply(fault);
        }
        self.cluster.apply(Fault::Heal(u64::MAX));
        if victims.len() == 1 || dice.chance(0.3) {
            let restart = survivors.iter().flat_map(|&node| [Fault::PowerCut(node), Fault::Start(node)]);
            restart.for_each(|fault| self.cluster.apply(fault));
        }
    }

    fn go_on(&mut self, lost_nothing: bool) {
        self.cluster.mend(self.latest_wall_us());
        self.settle();
        self.audit();
        if lost_nothing {
            unzoned_check::check(&self.history()).unwrap_or_else(|anomaly| panic!("{anomaly}"));
        }
        // A backup fails unless all cells agree about their letters, and each key has one owner.
        let run = self.back_up(None);
        self.await_tool("backup after a recovery", run);
    }

    /// Their clients would rightly be appalled at what follows.
    fn dismiss_players(&mut self) {
        self.players.iter_mut().for_each(|player| player.vanish());
    }
}
