//! `status`: a table of nodes and a table of cells, put together from what each node says of itself.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{bail, ensure};
use bytesize::ByteSize;
use serde::Serialize;
use serde_json::{Value, json};
use unzoned_cell::{CellId, NodeId, Role};
use unzoned_control::Member;
use unzoned_control::local::{Addresses, ClusterFile};
use unzoned_node::{AdminAccess, AdminError, NodeStatus};

use super::admin::Admin;
use super::output::{self, table};
use super::sweep;

#[derive(clap::Args)]
pub(super) struct Status {
    /// The folder of `cluster up` or `dev`, or admin addresses with commas between them. One node is enough, if
    /// the others can be reached at the addresses that they announce
    #[arg(long, value_name = "DIR|ADDRESSES")]
    cluster: String,
    /// Print JSON, with everything that the nodes reported
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    access: AdminAccess,
}

/// One address, and what was found there.
struct Node {
    admin: String,
    name: Option<String>,
    answer: Result<NodeStatus, AdminError>,
}

#[derive(Serialize)]
struct Cell {
    cell: CellId,
    leader: Option<String>,
    /// Whether that leader says so itself.
    #[serde(skip)]
    is_led: bool,
    term: u64,
    voters: Vec<String>,
    tasks_per_s: u64,
    /// Of its thread.
    busy_percent: u64,
    rests: bool,
    waiting: usize,
    /// Empty if all is well.
    troubles: Vec<String>,
}

impl Status {
    pub fn run(self, game: &unzoned_api::Handlers) -> anyhow::Result<()> {
        let (nodes, waits) = self.ask()?;
        let cells = cells(&nodes);
        // The inspector would wait for a cell that has no leader.
        let are_led = !cells.is_empty() && cells.iter().all(|cell| cell.is_led);
        let sweeps = are_led.then(|| sweep::look(game, &self.access, &self.cluster).ok()).flatten();
        let text = if self.json {
            format!(
                "{:#}",
                json!({"nodes": nodes.iter().map(Node::json).collect::<Vec<_>>(), "cells": cells, "sweeps": sweeps, "waits": waits})
            )
        } else {
            let mut left = sweeps.unwrap_or_default();
            left.retain(|it| it.run.as_ref().is_none_or(|run| !run.is_done));
            let left = (!left.is_empty()).then(|| format!("\n\n{}", sweep::progress_table(&left)));
            tables(&nodes, &cells, &waits) + &left.unwrap_or_default()
        };
        output::print(&text)?;
        for node in &nodes {
            if let Err(AdminError::Refused(why)) = &node.answer {
                bail!("cannot ask {}: {why}", node.admin);
            }
        }
        ensure!(nodes.iter().any(|node| node.answer.is_ok()), "no node answers: is the cluster running?");
        Ok(())
    }

    /// Returns the nodes, and what the planner waits for.
    fn ask(&self) -> anyhow::Result<(Vec<Node>, Vec<String>)> {
        let cluster = self.cluster.parse::<Addresses>()?;
        ensure!(
            !cluster.admin.is_empty(),
            "`status` needs the nodes' admin addresses, like http://host:7002"
        );
        let listed = ClusterFile::load(Path::new(&self.cluster)).ok().flatten().unwrap_or_default().nodes;
        let admin = Admin::new(&self.access, &cluster)?;
        let answers = admin.statuses(&cluster.admin);
        let nodes = cluster.admin.into_iter().zip(answers).map(|(admin, answer)| {
            let listed = listed.iter().find(|node| node.admin == admin).map(|node| &node.name);
            let name = answer.as_ref().ok().map(|status| &status.name).or(listed).cloned();
            Node { admin, name, answer }
        });
        let mut nodes = Vec::from_iter(nodes);
        let mut joined = nodes.iter().filter(|node| node.status().is_some_and(|it| it.format.is_some()));
        let Some((source, map)) = joined.find_map(|node| Some((&node.admin, admin.map(&node.admin).ok()?)))
        else {
            return Ok((nodes, Vec::new()));
        };
        if listed.is_empty() {
            nodes.extend(ask_the_rest(&admin, &nodes, source, map.nodes));
        }
        Ok((nodes, map.waits))
    }
}

/// The `members` that are not among those `asked`. The map came from `source`.
fn ask_the_rest(admin: &Admin, asked: &[Node], source: &str, members: Vec<Member>) -> Vec<Node> {
    let scheme = source.split_once("://").map_or("http", |(scheme, _)| scheme);
    let announced =
        members.into_iter().map(|it| (it.profile.name, format!("{scheme}://{}", it.profile.admin)));
    let is_new = |(name, address): &(String, String)| {
        asked.iter().all(|node| node.name.as_ref() != Some(name) && node.admin != *address)
    };
    let (names, addresses): (Vec<_>, Vec<_>) = announced.filter(is_new).unzip();
    let answers = admin.statuses(&addresses);
    let found = names.into_iter().zip(addresses).zip(answers);
    found.map(|((name, admin), answer)| Node { admin, name: Some(name), answer }).collect()
}

impl Node {
    fn status(&self) -> Option<&NodeStatus> {
        self.answer.as_ref().ok()
    }

    fn state(&self) -> &'static str {
        match &self.answer {
            Ok(status) if status.ready => "ready",
            Ok(_) => "catching up",
            Err(AdminError::Down(_)) => "down",
            Err(AdminError::Silent) => "not answering",
            Err(AdminError::Refused(_)) => "refused",
            Err(AdminError::Failed { .. } | AdminError::Garbled(_)) => "not a node's admin port",
        }
    }

    fn json(&self) -> Value {
        let mut all =
            self.status().map_or(json!({"name": self.name, "ready": false}), |status| json!(status));
        (all["admin"], all["state"]) = (json!(self.admin), json!(self.state()));
        all
    }

    fn row(&self) -> Vec<String> {
        let mut row = vec![self.name.clone().unwrap_or("?".into()), self.admin.clone(), self.state().into()];
        if let Some(status) = self.status() {
            let led = || status.replicas.iter().filter(|replica| replica.role == Role::Leader);
            row.extend([
                format!("#{}", status.id),
                format!("{} of {}", led().count(), status.replicas.len()),
                status.sessions.to_string(),
                led().map(|replica| replica.tasks_per_s).sum::<u64>().to_string(),
                ByteSize(status.rss_bytes).to_string(),
                status.vm_generation.map_or("no", |_| "yes").into(),
                status.build.id.clone(),
            ]);
        }
        row
    }
}

fn wanted_replicas(nodes: &[Node]) -> usize {
    nodes.iter().filter_map(Node::status).map(|status| status.wanted_replicas).max().unwrap_or(0)
}

fn cells(nodes: &[Node]) -> Vec<Cell> {
    let statuses = || nodes.iter().filter_map(Node::status);
    let names = BTreeMap::from_iter(statuses().flat_map(|node| &node.names));
    let label = |id: NodeId| names.get(&id).map_or(format!("#{id}"), |name| name.to_string());
    let mut replicas: BTreeMap<CellId, Vec<(&str, &unzoned_cell::Status)>> = BTreeMap::new();
    for node in statuses() {
        for replica in &node.replicas {
            replicas.entry(replica.cell).or_default().push((&node.name, replica));
        }
    }
    let wanted = wanted_replicas(nodes);
    let cells = replicas.into_values().filter_map(|replicas| {
        let (_, best) = replicas.iter().max_by_key(|(_, it)| (it.term, it.role == Role::Leader))?;
        let mut troubles = Vec::from_iter(best.leader.is_none().then(|| "no leader".to_string()));
        troubles.extend(unzoned_node::shortfall(&best.voters, wanted));
        let unseen = best.voters.iter().filter(|&&id| statuses().all(|node| node.id != id));
        troubles.extend(unseen.map(|&id| format!("no word from {}", label(id))));
        troubles.extend(unzoned_node::lateness(best.timers_late_ms));
        let is_led = best.role == Role::Leader;
        for (node, replica) in &replicas {
            let recovering = (!replica.is_counted).then_some("catching up");
            let trouble = replica.trouble_given(is_led);
            troubles.extend(trouble.or(recovering).map(|text| format!("{node}: {text}")));
        }
        let mut voters: Vec<String> = best.voters.iter().copied().map(label).collect();
        voters.sort();
        let &&unzoned_cell::Status { cell, term, tasks_per_s, busy_percent, rests, waiting, .. } = best;
        Some(Cell {
            cell,
            leader: best.leader.map(label),
            is_led,
            term,
            voters,
            tasks_per_s,
            busy_percent,
            rests,
            waiting,
            troubles,
        })
    });
    cells.collect()
}

fn tables(nodes: &[Node], cells: &[Cell], waits: &[String]) -> String {
    let mut text = table(
        ["NODE", "ADMIN", "STATE", "ID", "LEADS", "SESSIONS", "TASKS/S", "MEMORY", "VMCLOCK", "BUILD"],
        nodes.iter().map(Node::row),
    );
    if !cells.is_empty() {
        let row = |cell: &Cell| {
            vec![
                cell.cell.to_string(),
                cell.leader.clone().unwrap_or("-".into()),
                cell.term.to_string(),
                cell.voters.join(" "),
                cell.tasks_per_s.to_string(),
                if cell.rests { "rests".into() } else { format!("{}%", cell.busy_percent) },
                cell.waiting.to_string(),
                if cell.troubles.is_empty() { "ok".into() } else { cell.troubles.join("; ") },
            ]
        };
        let header = ["CELL", "LEADER", "TERM", "VOTERS", "TASKS/S", "BUSY", "WAITING", "HEALTH"];
        text = format!("{text}\n\n{}", table(header, cells.iter().map(row)));
    }
    let is_led = |cell| cells.iter().any(|it| it.cell == cell && it.is_led);
    for node in nodes.iter().filter_map(Node::status) {
        text.extend(node.waiting_given(is_led).map(|what| format!("\n{} is waiting for {what}.", node.name)));
        text.extend(node.shunned_for.map(|ailment| format!("\n{} {}.", node.name, ailment.remark())));
    }
    let wanted = wanted_replicas(nodes);
    if cells.iter().any(|cell| (1..wanted).contains(&cell.voters.len())) {
        text += &format!(
            "\n\nTOO FEW REPLICAS: one lost disk may lose data. Cells grow to {wanted} by themselves, once {wanted} \
             nodes are up that are no spares."
        );
    }
    text.extend(waits.iter().map(|wait| format!("\n\nWAITING: {wait}.")));
    for (strain, names) in by_remark(nodes, |node| &node.conditions.strains) {
        text += &format!("\n\nSTRAINED at {names}: {strain}.");
    }
    for (delays, names) in by_remark(nodes, |node| node.simulated.as_slice()) {
        text += &format!("\n\nSIMULATED DELAYS at {names}: {delays}.");
    }
    let builds = BTreeSet::from_iter(nodes.iter().filter_map(Node::status).map(|status| &status.build.id));
    if builds.len() > 1 {
        text += &format!("\n\nThe nodes run {} different builds.", builds.len());
    }
    text.extend(outdated(nodes));
    let ready = nodes.iter().filter_map(Node::status).filter(|status| status.ready).count();
    let led = cells.iter().filter(|cell| cell.leader.is_some()).count();
    format!(
        "{text}\n\n{ready} of {} nodes are ready. {led} of {} cells seen have a leader.",
        nodes.len(),
        cells.len()
    )
}

/// Each thing that nodes say, with the names of those that do.
fn by_remark(nodes: &[Node], remarks: fn(&NodeStatus) -> &[String]) -> impl Iterator<Item = (&str, String)> {
    let mut names: BTreeMap<&str, Vec<&str>> = BTreeMap::new();
    for node in nodes.iter().filter_map(Node::status) {
        remarks(node).iter().for_each(|remark| names.entry(remark).or_default().push(&node.name));
    }
    names.into_iter().map(|(remark, names)| (remark, names.join(" ")))
}

/// It is shown for a while, since only some tasks may meet such data.
fn outdated(nodes: &[Node]) -> Option<String> {
    let all = || nodes.iter().filter_map(Node::status).map(|status| &status.outdated);
    let latest = all().max_by_key(|it| it.last_ms)?;
    let ago = UNIX_EPOCH.elapsed().ok()?.saturating_sub(Duration::from_millis(latest.last_ms));
    (ago < Duration::from_mins(10)).then(|| {
        format!(
            "\n\nOUTDATED: tasks are rejected because a build's types do not fit what is stored, {} so far. The last was \
             {} s ago: {}\nBring the newer build back, or see what its `check-release` says about --drop-fields.",
            all().map(|it| it.count).sum::<u64>(),
            ago.as_secs(),
            latest.last.replace(char::is_control, " ")
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is printed if n1 has this role and trouble, and n2 hears no leader.
    fn printed(role: &str, trouble: Option<&str>) -> String {
        let nodes = [(1, role, trouble), (2, "follower", Some("it is lost"))].map(|(id, role, trouble)| {
            let replica = json!({
                "cell": 0, "role": role, "leader": (role == "leader").then_some(id), "trouble": trouble, "term": 1,
                "is_counted": true, "voters": [1, 2], "applied": 1, "begun": true, "is_handing_over": false,
                "tasks_per_s": 0, "waiting": 0, "cached_bytes": 0,
            });
            let status = json!({
                "name": format!("n{id}"), "id": id, "ready": trouble.is_none(), "replicas": [replica],
                "waiting_for": trouble.map(|it| format!("the replica of cell 0 to catch up ({it})")),
                "cpu_us": 0, "rss_bytes": 1, "connections": 0, "sessions": 0, "counters": {}, "wal_bytes": 0, "wal_syncs": 0,
            });
            Node { admin: String::new(), name: None, answer: Ok(serde_json::from_value(status).unwrap()) }
        });
        tables(&nodes, &cells(&nodes), &[])
    }

    #[test]
    fn a_cell_is_called_lost_only_if_it_has_no_leader() {
        let led = printed("leader", None);
        assert!(!led.contains("it is lost") && led.contains("n2: it does not hear"), "{led}");
        let lost = printed("follower", None);
        assert_eq!(lost.matches("it is lost").count(), 2, "{lost}");
        let held = printed("leader", Some("it is held"));
        assert_eq!(held.matches("it is held").count(), 2, "{held}");
    }
}
