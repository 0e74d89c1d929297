//! `recover`: goes on without nodes that took a cell's majority with them.

use anyhow::{Context, bail, ensure};
use unzoned_backup::{Reach, Verdict, Wreck, recover, survey};
use unzoned_cell::NodeId;
use unzoned_node::Remote;

use crate::cli::target::Target;

const TEARS_SHOWN: usize = 20;

#[derive(clap::Args)]
pub(in crate::cli) struct Recover {
    /// The cluster's folder, or the admin addresses of some of its nodes, with commas between them
    #[arg(long)]
    cluster: String,
    /// The names of the nodes that are gone for good. Make sure that they are switched off
    #[arg(long, value_delimiter = ',', value_name = "NAME")]
    lost: Vec<String>,
    /// Do it, though acknowledged tasks may be lost. Without this, it only says what it would do
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    target: Target,
}

impl Recover {
    pub fn run(self) -> anyhow::Result<()> {
        let (remote, patience) = (self.target.find(&self.cluster)?, self.target.patience());
        let map = remote.map();
        let id = |name: &String| {
            map.named(name).map(|it| it.id).with_context(|| format!("no node is named {name}"))
        };
        let lost: Vec<NodeId> = self.lost.iter().map(id).collect::<Result<_, _>>()?;
        let wrecks = remote.run(survey(&remote, &lost, patience)).context("nothing was changed")?;
        wrecks.iter().for_each(|wreck| say!("{}", describe(&remote, wreck)));
        let whole = wrecks.iter().filter(|wreck| wreck.is_whole).count();
        let gone = wrecks.iter().filter(|wreck| wreck.survivors.is_empty()).count();
        say!(
            "{} of {} cells have no leader: {whole} with most of their replicas left, {} with fewer, and {gone} with none.",
            wrecks.len(),
            map.cells.len(),
            wrecks.len() - whole - gone
        );
        if !self.accept_data_loss {
            ensure!(
                !wrecks.is_empty(),
                "every cell has a leader, so nothing was changed. To finish a recovery that was cut short, pass \
                 --accept-data-loss"
            );
            bail!(
                "nothing was changed. If the lost nodes can be brought back, do that instead: it loses nothing. \
                 Otherwise read docs/operate/recovery.md, and run this again with --accept-data-loss. It cannot be undone"
            );
        }
        match remote.run(recover(&remote, &wrecks, &lost, patience)).context("run this again to finish it")? {
            Verdict::InPlace(cells) => {
                ensure!(!cells.is_empty(), "every cell has a leader, so there is nothing to recover");
                say!("The survivors agree with the rest of the world, and {} cells go on.", cells.len());
                say!(
                    "They are short of replicas: start new nodes now. A node in --lost that returns joins afresh."
                );
                Ok(())
            }
            Verdict::Torn(tears) => {
                tears.iter().take(TEARS_SHOWN).for_each(|tear| say!("{tear}"));
                let gone = wrecks.iter().filter(|wreck| wreck.survivors.is_empty());
                let without: String = gone.map(|wreck| format!(" --without {}", wreck.cell)).collect();
                bail!(
                    "THIS WORLD CANNOT GO ON: the survivors lack commits that other cells have acted on. Keep players \
                     away. Then restore your last backup into a new cluster, or restore what is left, from \
                     `backup --cluster {} --to DIR --salvage{without}`",
                    self.cluster
                )
            }
        }
    }
}

fn describe(remote: &Remote, Wreck { cell, survivors, is_whole, is_doubted, .. }: &Wreck) -> String {
    let names: Vec<String> = survivors.iter().map(|&node| remote.name(node)).collect();
    match (names.join(", "), is_whole) {
        (names, _) if names.is_empty() => {
            format!("cell {cell}: NO REPLICA IS LEFT. All that it held is lost")
        }
        (names, true) if *is_doubted => format!(
            "cell {cell}: a majority is left ({names}). But etcd may have lost data: if the cell has moved to nodes that \
             are switched off, ALL TASKS SINCE THEN ARE LOST. First start every node that the cluster has had"
        ),
        (names, true) => format!(
            "cell {cell}: a majority is left ({names}). Nothing is lost, unless a disk is an old copy"
        ),
        (names, false) => {
            format!("cell {cell}: a minority is left ({names}). ITS LAST ACKNOWLEDGED TASKS MAY BE LOST")
        }
    }
}
