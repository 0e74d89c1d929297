//! `dev`: a whole world in one process.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::{Path, PathBuf};

use anyhow::{bail, ensure};
use unzoned_api::Handlers;
use unzoned_control::local::{ClusterFile, NodeEntry};

use super::folder::Folder;
use super::notes;
use super::ports::{self, Ports};

const NAME: &str = "dev";

#[derive(clap::Args)]
pub(super) struct Dev {
    /// Where the world is kept from one run to the next
    #[arg(long, default_value = "unzoned-dev")]
    dir: PathBuf,
    /// The loopback port for players [default: 7001, or a free one]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    port: Option<u16>,
    /// The loopback port for health, status and metrics [default: 7002, or a free one]
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    admin_port: Option<u16>,
    #[command(flatten)]
    relocation: notes::Relocation,
    /// More flags for the node: see `node --help`
    #[arg(last = true, value_name = "NODE_FLAGS")]
    node_flags: Vec<String>,
}

impl Dev {
    pub fn run(mut self, logic: Handlers) -> anyhow::Result<()> {
        let folder = Folder::lock(&self.dir)?;
        let dir = folder.path.display();
        let last = ClusterFile::load(&folder.path)?.unwrap_or_default();
        ensure!(
            last.etcd.is_none(),
            "{dir} holds a cluster: start it with `cluster up`, or give `dev` another --dir"
        );
        let data = folder.path.join(NAME);
        last.nodes.first().map(|last| self.keep_notes_apart(last, &folder.path)).transpose()?;
        let mut ports = Ports::default();
        let mut choose = |wanted: Option<u16>, usual, flag| match wanted.map(ports::loopback) {
            Some(address) if ports::becomes_free(address) => Ok(address),
            Some(address) => {
                bail!("cannot listen on {address}: stop what has taken that port, or pass another {flag}")
            }
            None => ports.preferring(usual),
        };
        // After runaway handlers a node runs this command again, in the same process, and its players must find it.
        let own = last.nodes.first().filter(|node| node.pid == std::process::id());
        let had = |flag| own?.command.windows(2).find(|pair| pair[0] == flag)?[1].parse().ok();
        let play = choose(self.port, had("--port").unwrap_or(7001), "--port")?;
        let admin = choose(self.admin_port, had("--admin-port").unwrap_or(7002), "--admin-port")?;
        let peer = ports.any()?;
        let command = |words: &[&dyn ToString]| -> anyhow::Result<Vec<String>> {
            let words = words.iter().map(|word| word.to_string()).chain(self.node_flags.iter().cloned());
            Ok([super::program()?].into_iter().chain(words).collect())
        };

        #[rustfmt::skip]
        let mut config = super::node_config(&command(&[
            &"node", &"--name", &NAME, &"--data", &data.display(), &"--insecure",
            &"--listen", &play, &"--admin-listen", &admin, &"--peer-listen", &peer,
        ])?)?;
        // Whatever the environment says, this insecure node joins nobody's cluster.
        config.etcd.clear();
        let build = build_hash()?;
        config.build.get_or_insert(format!("{build:08x}"));

        #[rustfmt::skip]
        let command = command(&[
            &"dev", &"--dir", &dir, &"--port", &play.port(), &"--admin-port", &admin.port(), &"--",
        ])?;
        let (url, admin) = (config.play_url(play), format!("http://{admin}"));
        say!("world    {dir}\nplayers  {url}  (the token dev:17 logs in as 17)\nadmin    {admin}");
        let node = NodeEntry { name: NAME.into(), pid: std::process::id(), url, admin, data, command };
        ClusterFile { nodes: vec![node], etcd: None }.save(&folder.path)?;
        super::run_node(config, logic.built_as(Some(build)))
    }

    /// A copy gets a name, and a place for its note, and keeps them.
    fn keep_notes_apart(&mut self, last: &NodeEntry, dir: &Path) -> anyhow::Result<()> {
        let is_copy = last.data != dir.join(NAME) && self.relocation.is_copy(dir, &last.data)?;
        let name = if is_copy { Some(notes::new_name()) } else { notes::name_in(&last.command) };
        if let Some(name) = name {
            let place = notes::take_for_copy(&mut self.node_flags, &name)?;
            self.node_flags.extend([notes::FLAG.into(), place.display().to_string()]);
        }
        notes::name_copy(&mut self.node_flags, is_copy, &last.command);
        notes::prepare(&self.node_flags);
        Ok(())
    }
}

/// No other node has to agree on it, so it need not come from the program's contents, which take seconds to hash in a
/// debug build.
fn build_hash() -> anyhow::Result<u32> {
    let program = std::fs::metadata(super::program()?)?;
    Ok(BuildHasherDefault::<DefaultHasher>::new().hash_one((program.len(), program.modified()?)) as u32)
}
