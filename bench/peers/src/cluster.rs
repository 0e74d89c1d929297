//! A local cluster of Unzoned, started as a user would, with `cluster up`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use serde::Deserialize;
use unzoned_client::Options;

use crate::machine::output;

pub struct Game {
    pub program: PathBuf,
    /// These are set in its environment.
    pub variables: Vec<&'static str>,
}

impl Game {
    /// The program that was asked for, or else the one of this name that was built beside this one.
    pub fn new(asked_for: Option<&Path>, name: &str) -> Result<Game> {
        let own = std::env::current_exe()?.with_file_name(name);
        Ok(Game { program: std::path::absolute(asked_for.unwrap_or(&own))?, variables: Vec::new() })
    }
}

/// Dropping it stops it.
pub struct Cluster {
    game: Game,
    dir: PathBuf,
    nodes: Vec<Node>,
}

#[derive(Deserialize)]
struct Listing {
    nodes: Vec<Node>,
}

#[derive(Deserialize)]
struct Node {
    url: String,
    admin: String,
    pid: u32,
}

#[derive(Deserialize)]
struct Status {
    counters: BTreeMap<String, u64>,
}

impl Cluster {
    pub fn up(game: Game, dir: &Path, nodes: usize, flags: &[String]) -> Result<Cluster> {
        let mut this = Cluster { game, dir: dir.into(), nodes: Vec::new() };
        output(this.command("up").args(["--nodes", &nodes.to_string()]).args(flags))?;
        this.nodes =
            serde_json::from_slice::<Listing>(&std::fs::read(dir.join("world/cluster.json"))?)?.nodes;
        Ok(this)
    }

    fn command(&self, verb: &str) -> Command {
        let mut command = Command::new(&self.game.program);
        command.envs(self.game.variables.iter().map(|name| (name, "1")));
        command.current_dir(&self.dir).args(["cluster", verb, "--dir"]).arg(self.dir.join("world"));
        command
    }

    /// For a session that opens at each node in turn, by its `number`.
    pub fn options(&self, number: usize, token: &str) -> Options {
        let urls = self.nodes.iter().cycle().skip(number % self.nodes.len()).take(self.nodes.len());
        Options::new(urls.map(|node| &node.url), token)
    }

    /// That of each node in turn, by a client's `number`.
    pub fn url(&self, number: usize) -> &str {
        &self.nodes[number % self.nodes.len()].url
    }

    /// The memory of all the nodes' processes. The kernel's for their sockets is not in it.
    pub fn resident_kib(&self) -> Result<u64> {
        let resident = |node: &Node| {
            let status = std::fs::read_to_string(format!("/proc/{}/status", node.pid))?;
            let line =
                status.lines().find_map(|line| line.strip_prefix("VmRSS:")).context("a node has ended")?;
            anyhow::Ok(line.trim_end_matches("kB").trim().parse::<u64>()?)
        };
        self.nodes.iter().map(resident).sum()
    }

    /// Summed over the nodes.
    pub fn counters(&self) -> Result<BTreeMap<String, u64>> {
        let http = reqwest::blocking::Client::builder().no_proxy().build()?;
        let mut sums = BTreeMap::new();
        for node in &self.nodes {
            let status: Status = http.get(format!("{}/status", node.admin)).send()?.json()?;
            for (name, count) in status.counters {
                *sums.entry(name).or_default() += count;
            }
        }
        Ok(sums)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if let Err(error) = output(&mut self.command("down")) {
            eprintln!("warning: {error:#}");
        }
    }
}
