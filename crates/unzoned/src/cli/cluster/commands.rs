//! The command lines of a local cluster's processes. They are kept in `cluster.json`, which therefore
//! says all that there is to know about how the cluster was set up.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use unzoned_control::local::{ClusterFile, EtcdEntry, NodeEntry};

use crate::cli::notes;
use crate::cli::ports::Ports;

const ETCD_VARIABLE: &str = "UNZONED_ETCD_BIN";
/// The last flag that we give a node. The user's own come after it.
const LAST_FLAG: &str = "--insecure";
/// What stands in its place in a secured cluster, with a path after it.
pub(super) const SECURE_LAST_FLAG: &str = "--token-secret-file=";
const NODE_PORTS: [&str; 3] = ["--listen", "--admin-listen", "--peer-listen"];
const ETCD_PORTS: [&str; 2] = ["--listen-client-urls", "--listen-peer-urls"];

/// What is fixed when a cluster is made.
#[derive(Clone, Copy, Debug)]
pub(super) struct Shape {
    pub nodes: u16,
    pub replicas: u16,
    pub cells_per_node: u16,
    /// 0 if the nodes declare none.
    pub zones: u16,
}

impl Shape {
    pub fn of(file: &ClusterFile) -> Shape {
        let number = |name| flag(&file.nodes.first()?.command, name)?.parse().ok();
        let zones = file.nodes.iter().filter_map(|node| flag(&node.command, "--zone"));
        Shape {
            nodes: file.nodes.len() as u16,
            replicas: number("--replicas").unwrap_or_default(),
            cells_per_node: number("--cells-per-node").unwrap_or_default(),
            zones: zones.collect::<std::collections::BTreeSet<_>>().len() as u16,
        }
    }
}

/// A cluster that has not been started yet.
pub(super) fn new_cluster(dir: &Path, shape: Shape, ports: &mut Ports) -> anyhow::Result<ClusterFile> {
    let node = |at: u16| {
        let name = format!("n{}", at + 1);
        let mut command = vec![String::new(), "node".into()];
        set_flag(&mut command, "--name", &name);
        set_flag(&mut command, "--nodes-per-machine", shape.nodes);
        set_flag(&mut command, "--replicas", shape.replicas);
        set_flag(&mut command, "--cells-per-node", shape.cells_per_node);
        if shape.zones > 0 {
            set_flag(&mut command, "--zone", format!("z{}", at % shape.zones + 1));
        }
        command.push(LAST_FLAG.into());
        NodeEntry { name, pid: 0, url: String::new(), admin: String::new(), data: PathBuf::new(), command }
    };
    let mut command = vec![String::new()];
    set_flag(&mut command, "--logger", "zap");
    set_flag(&mut command, "--auto-compaction-retention", "1h");
    // A lone etcd needs no election, but waits for one of these at every start.
    set_flag(&mut command, "--heartbeat-interval", 50);
    set_flag(&mut command, "--election-timeout", 250);
    let etcd = EtcdEntry { pid: 0, url: String::new(), data: PathBuf::new(), command };
    let mut file = ClusterFile { nodes: (0..shape.nodes).map(node).collect(), etcd: Some(etcd) };
    for entry in file.nodes.iter().map(|node| node.name.as_str()).chain(["etcd"]) {
        let data = dir.join(entry);
        ensure!(!data.exists(), "{} is in the way of a new cluster: choose another --dir", data.display());
    }
    relocate(&mut file, dir);
    assign_ports(&mut file, ports)?;
    Ok(file)
}

/// Has the nodes of a new cluster make a world that waits for a backup.
pub(super) fn await_restore(file: &mut ClusterFile) {
    file.nodes.iter_mut().for_each(|node| node.command.insert(2, "--await-restore".into()));
}

/// Points every process at its data in `dir`. True if any pointed elsewhere: the folder was moved or copied.
pub(super) fn relocate(file: &mut ClusterFile, dir: &Path) -> bool {
    let before = file.clone();
    for node in &mut file.nodes {
        node.data = dir.join(&node.name);
        set_flag(&mut node.command, "--data", node.data.display());
    }
    if let Some(etcd) = &mut file.etcd {
        etcd.data = dir.join("etcd");
        set_flag(&mut etcd.command, "--data-dir", etcd.data.display());
    }
    *file != before
}

/// For a copy.
pub(super) fn assign_notes(file: &mut ClusterFile) -> anyhow::Result<()> {
    let name = notes::new_name();
    for node in &mut file.nodes {
        notes::take_flag(&mut node.command, notes::NAME_FLAG);
        set_flag(&mut node.command, notes::NAME_FLAG, &name);
    }
    file.nodes.iter_mut().try_for_each(|node| keep_notes_apart(&mut node.command, &notes::new_name()))
}

fn keep_notes_apart(command: &mut Vec<String>, name: &str) -> anyhow::Result<()> {
    let mut flags = command.split_off(command.len().min(2));
    let place = notes::take_for_copy(&mut flags, name)?;
    command.append(&mut flags);
    set_flag(command, notes::FLAG, place.display());
    Ok(())
}

pub(super) fn assign_ports(file: &mut ClusterFile, ports: &mut Ports) -> anyhow::Result<()> {
    let Some(etcd) = &mut file.etcd else { return Ok(()) };
    let (client, peer) = (format!("http://{}", ports.any()?), format!("http://{}", ports.any()?));
    for (name, url) in ETCD_PORTS.into_iter().zip([&client, &peer]) {
        set_flag(&mut etcd.command, name, url);
    }
    set_flag(&mut etcd.command, "--advertise-client-urls", &client);
    set_flag(&mut etcd.command, "--initial-advertise-peer-urls", &peer);
    set_flag(&mut etcd.command, "--initial-cluster", format!("default={peer}"));
    etcd.url = client;
    file.nodes.iter_mut().try_for_each(|node| connect(node, &etcd.url, ports))
}

fn connect(node: &mut NodeEntry, etcd: &str, ports: &mut Ports) -> anyhow::Result<()> {
    let [play, admin, peer] = [ports.any()?, ports.any()?, ports.any()?];
    for (name, address) in NODE_PORTS.into_iter().zip([play, admin, peer]) {
        set_flag(&mut node.command, name, address);
    }
    set_flag(&mut node.command, "--etcd", etcd);
    let scheme = if node.url.starts_with("wss:") { "wss" } else { "ws" };
    (node.url, node.admin) = (format!("{scheme}://{play}/play"), format!("http://{admin}"));
    Ok(())
}

/// Adds a node like the first, under a name that the cluster has not had.
pub(super) fn add_node(
    file: &mut ClusterFile,
    dir: &Path,
    share: Option<u16>,
    ports: &mut Ports,
) -> anyhow::Result<()> {
    let mut node = file.nodes.first().context("cluster.json has no nodes")?.clone();
    let is_used = |name: &str| {
        file.nodes.iter().any(|node| node.name == name)
            || dir.join(name).exists()
            || dir.join(name).with_extension("log").exists()
    };
    let number =
        (1..=u16::MAX).find(|number| !is_used(&format!("n{number}"))).context("all names are used")?;
    (node.name, node.pid) = (format!("n{number}"), 0);
    set_flag(&mut node.command, "--name", &node.name);
    set_flag(&mut node.command, "--nodes-per-machine", file.nodes.len() + 1);
    share.into_iter().for_each(|share| set_flag(&mut node.command, "--cells-per-node", share));
    if let Some(zone) = (number - 1).checked_rem(Shape::of(file).zones) {
        set_flag(&mut node.command, "--zone", format!("z{}", zone + 1));
    }
    connect(&mut node, &file.etcd.as_ref().context("cluster.json has no etcd")?.url, ports)?;
    file.nodes.push(node);
    relocate(file, dir);
    Ok(())
}

/// Makes the nodes run this program. `node_flags`, unless empty, replace those that were given before.
pub(super) fn set_programs(file: &mut ClusterFile, node_flags: &[String]) -> anyhow::Result<()> {
    super::secure::lock_up(file)?;
    if let Some(etcd) = &mut file.etcd {
        let earlier = etcd.command.first().cloned().unwrap_or_default();
        etcd.command.splice(..etcd.command.len().min(1), [find_etcd(&earlier)?]);
    }
    for node in &mut file.nodes {
        node.command.splice(..node.command.len().min(1), [crate::cli::program()?]);
        if !node_flags.is_empty() {
            let copy = notes::name_in(&node.command);
            let last_name = notes::take_flag(&mut node.command, notes::NAME_FLAG);
            notes::take(&mut node.command);
            let ours = node.command.iter().position(|word| is_last_flag(word)).map(|at| at + 1);
            node.command.splice(ours.unwrap_or(node.command.len()).., node_flags.iter().cloned());
            if let Some(name) = notes::take_flag(&mut node.command, notes::NAME_FLAG).or(last_name) {
                set_flag(&mut node.command, notes::NAME_FLAG, name);
            }
            copy.map(|name| keep_notes_apart(&mut node.command, &name)).transpose()?;
        }
        let config = crate::cli::node_config(&node.command)?;
        node.url = config.play_url(config.listen);
    }
    Ok(())
}

/// The addresses that a node's or etcd's command listens on.
pub(super) fn listens_on(command: &[String]) -> impl Iterator<Item = SocketAddr> {
    let address = |name| flag(command, name)?.rsplit("://").next()?.parse().ok();
    NODE_PORTS.into_iter().chain(ETCD_PORTS).filter_map(address)
}

fn find_etcd(earlier: &str) -> anyhow::Result<String> {
    let found = if let Some(chosen) = std::env::var_os(ETCD_VARIABLE).map(PathBuf::from) {
        ensure!(chosen.is_file(), "{ETCD_VARIABLE} is {chosen:?}, which is no file: set it to etcd's path");
        chosen
    } else {
        let path = std::env::var_os("PATH").unwrap_or_default();
        let mut places = std::env::split_paths(&path).map(|dir| dir.join("etcd")).chain([earlier.into()]);
        places.find(|place| place.is_file()).with_context(|| {
            format!(
                "a cluster needs etcd (3.4 or later), and there is none on the PATH. Install it with \
                 `sudo apt-get install etcd-server` or `brew install etcd`, or set {ETCD_VARIABLE} to its \
                 path. `dev` runs without it"
            )
        })?
    };
    Ok(std::path::absolute(found)?.display().to_string())
}

fn flag<'a>(command: &'a [String], name: &str) -> Option<&'a str> {
    command.windows(2).find(|pair| pair[0] == name).map(|pair| pair[1].as_str())
}

pub(super) fn is_last_flag(word: &str) -> bool {
    word == LAST_FLAG || word.starts_with(SECURE_LAST_FLAG)
}

pub(super) fn set_flag(command: &mut Vec<String>, name: &str, value: impl ToString) {
    if let Some(at) = command.windows(2).position(|pair| pair[0] == name) {
        command[at + 1] = value.to_string();
    } else {
        let end = command.iter().position(|word| is_last_flag(word)).unwrap_or(command.len());
        command.splice(end..end, [name.into(), value.to_string()]);
    }
}
