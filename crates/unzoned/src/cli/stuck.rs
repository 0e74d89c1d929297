//! `stuck`: the scheduled tasks and hooks that get nowhere, as each cell's leader knows them.

use std::cmp::Reverse;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::ensure;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, stream};
use serde::Serialize;
use unzoned_backup::Reach;
use unzoned_cell::query::{Query, Reply};
use unzoned_cell::{CellId, NodeId, Stuck};
use unzoned_control::local::Addresses;
use unzoned_node::AdminAccess;
use unzoned_node::Remote;

use super::output;

const CELLS_AT_ONCE: usize = 64;
/// A little over the longest pause between two tries.
const REFILL: Duration = Duration::from_secs(35);
pub(super) const HEADER: [&str; 6] = ["TIMER OR SESSION", "TASK", "CALLER", "OVERDUE", "CELL", "WHY"];

#[derive(clap::Args)]
pub(super) struct ListStuck {
    /// The folder of `cluster up` or `dev`, or the admin addresses of some nodes with commas between them
    #[arg(long, value_name = "DIR|ADDRESSES")]
    cluster: String,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    access: AdminAccess,
}

#[derive(Default, Serialize)]
pub(super) struct Listing {
    /// The longest overdue first.
    pub stuck: Vec<Stuck>,
    /// The cells whose leader did not answer.
    unanswered: Vec<CellId>,
    /// How many tasks have been put off, and may have been on a list that was lost.
    untried: usize,
    #[serde(skip)]
    follows_loss: bool,
}

impl ListStuck {
    pub fn run(self) -> anyhow::Result<()> {
        let cluster: Addresses = self.cluster.parse()?;
        let listing = Listing::gather(&Remote::find(self.access.client(&cluster)?, &cluster.admin)?);
        let now_ms = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64;
        output::print(&if self.json {
            output::pretty(&serde_json::to_string(&listing)?)
        } else if listing.stuck.is_empty() {
            "No stuck task was found.".into()
        } else {
            let table = output::table(HEADER, listing.stuck.iter().map(|it| row(it, now_ms).into()));
            format!(
                "{table}\n\nEach is tried again and again. `cancel` deletes the game's timers, by name or by --task."
            )
        })?;
        listing.check_whole()
    }
}

pub(super) fn row(Stuck { anchor, task, caller, due_ms, cell, why, .. }: &Stuck, now_ms: u64) -> [String; 6] {
    let overdue = format!("{} s", now_ms.saturating_sub(*due_ms) / 1000);
    [anchor.to_string(), task.to_string(), caller.to_string(), overdue, cell.to_string(), why.clone()]
}

impl Listing {
    fn gather(remote: &Remote) -> Listing {
        let layout = remote.map().layout();
        let ask = async |cell| (cell, ask_leader(remote, cell, layout.replicas(cell)).await);
        Listing::of_rounds(|| {
            remote.run(stream::iter(layout.cell_ids()).map(&ask).buffer_unordered(CELLS_AT_ONCE).collect())
        })
    }

    /// Cells answer at different moments, so one round can miss alarms that go from one to another, as when a sheet
    /// is opened. The next finds them where they went.
    fn of_rounds(mut ask_all: impl FnMut() -> Vec<(CellId, Option<Vec<Stuck>>)>) -> Listing {
        let first = Listing::of(ask_all());
        if first.follows_loss && first.check_whole().is_ok() { Listing::of(ask_all()) } else { first }
    }

    /// Gives new leaders the time to try what their forerunners had put off.
    pub fn gather_patiently(remote: &Remote) -> Listing {
        let (began, mut listing) = (Instant::now(), Listing::gather(remote));
        if listing.untried > 0 {
            unzoned_node::remark!(
                "A cell has a new leader. Waiting up to {} s for its list.",
                REFILL.as_secs()
            );
        }
        while listing.untried > 0 && began.elapsed() < REFILL {
            std::thread::sleep(Duration::from_secs(1));
            remote.run(remote.layout());
            listing = Listing::gather(remote);
        }
        listing
    }

    fn of(answers: Vec<(CellId, Option<Vec<Stuck>>)>) -> Listing {
        let mut all = Listing::default();
        for (cell, answer) in answers {
            match answer {
                Some(stuck) => all.stuck.extend(stuck),
                None => all.unanswered.push(cell),
            }
        }
        all.untried = Stuck::count_missing(&all.stuck);
        all.follows_loss = all.stuck.iter().any(Stuck::is_loss);
        all.stuck.retain(|it| !it.is_untried());
        // A task that travels is known to each cell in which it has been tried.
        all.stuck.sort_by_key(|it| (it.due_ms, it.anchor.clone(), Reverse(it.tried_ms)));
        all.stuck.dedup_by(|later, first| later.anchor == first.anchor);
        all.unanswered.sort();
        all
    }

    pub fn check_whole(&self) -> anyhow::Result<()> {
        ensure!(
            self.unanswered.is_empty(),
            "there may be more, since no leader answered for these cells: {}. See `status`",
            Vec::from_iter(self.unanswered.iter().map(ToString::to_string)).join(", ")
        );
        ensure!(
            self.untried == 0,
            "there may be more, since new leaders have yet to try {} or more that were waiting. Ask again in {} s",
            self.untried,
            REFILL.as_secs()
        );
        Ok(())
    }
}

/// Asks all replicas at once, so that a silent one costs nothing unless it leads.
async fn ask_leader(remote: &Remote, cell: CellId, replicas: &[NodeId]) -> Option<Vec<Stuck>> {
    let ask = |node| remote.ask(node, cell, &Query::Stuck);
    let mut asked = replicas.to_vec();
    let mut replies = FuturesUnordered::from_iter(replicas.iter().copied().map(ask));
    while let Some(reply) = replies.next().await {
        match reply {
            Some(Reply::Stuck(stuck)) => return Some(stuck),
            // The map has only where the replicas should be.
            Some(Reply::Later { leader: Some(leader) }) if !asked.contains(&leader) => {
                asked.push(leader);
                replies.push(ask(leader));
            }
            _ => {}
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tried(cell: u32, tried_ms: u64) -> (CellId, Option<Vec<Stuck>>) {
        let (task, caller, why) = Default::default();
        let (anchor, cell) = ("$timer/t".into(), CellId(cell));
        (cell, Some(vec![Stuck { anchor, task, caller, due_ms: 1, cell, tried_ms, why }]))
    }

    #[test]
    fn an_untried_task_is_not_listed_and_makes_the_list_doubtful_unless_another_cell_lists_it() {
        let listing = Listing::of(vec![tried(0, 0)]);
        assert!(listing.stuck.is_empty() && listing.check_whole().is_err());
        let listing = Listing::of(vec![tried(0, 0), tried(1, 9)]);
        assert!(listing.stuck.len() == 1 && listing.check_whole().is_ok());
    }

    #[test]
    fn after_a_loss_an_alarm_that_changes_cells_between_their_answers_is_not_missed() {
        let loss = || {
            let (cell, answer) = tried(0, 0);
            (cell, answer.map(|it| vec![Stuck { anchor: "$loss".into(), ..it[0].clone() }]))
        };
        let mut rounds = [vec![loss()], vec![loss(), tried(1, 0)]].into_iter();
        assert!(Listing::of_rounds(|| rounds.next().unwrap()).check_whole().is_err());
    }

    #[test]
    fn a_task_that_two_cells_know_is_listed_once_and_a_silent_cell_is_named() {
        let listing = Listing::of(vec![tried(0, 5), (CellId(7), None), tried(1, 9)]);
        assert_eq!(Vec::from_iter(listing.stuck.iter().map(|it| it.cell)), [CellId(1)]);
        assert!(listing.check_whole().unwrap_err().to_string().contains("cells: 7."));
    }
}
