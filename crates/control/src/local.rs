//! How tools find a cluster: `cluster.json` in the folder of one on this machine, or a list of addresses.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{ControlError, Profile, files};

/// Of `cluster.json`. Raise it if an older command would do harm by ignoring or dropping a new field.
const FORMAT: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Stamped<T> {
    #[serde(default)]
    format: u32,
    #[serde(flatten)]
    file: T,
}

/// `cluster.json`, as kept by `cluster up` and `dev`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterFile {
    pub nodes: Vec<NodeEntry>,
    /// `None` for `dev`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub etcd: Option<EtcdEntry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeEntry {
    pub name: String,
    /// As of the last `cluster up`. A node that was started again by hand has another.
    pub pid: u32,
    /// For players: `ws://127.0.0.1:7001/play`.
    pub url: String,
    /// For operators: `http://127.0.0.1:7002`.
    pub admin: String,
    pub data: PathBuf,
    /// Starts the node again, in the foreground and on the same ports.
    pub command: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EtcdEntry {
    pub pid: u32,
    pub url: String,
    pub data: PathBuf,
    pub command: Vec<String>,
}

impl ClusterFile {
    pub fn path(dir: &Path) -> PathBuf {
        dir.join("cluster.json")
    }

    /// `None` if the folder holds no cluster.
    pub fn load(dir: &Path) -> Result<Option<ClusterFile>, ControlError> {
        let path = ClusterFile::path(dir);
        if let Some(format) = files::read::<Stamped<()>>(&path)?.map(|it| it.format).filter(|&it| it > FORMAT)
        {
            let why = format!("its format is {format}, and this build reads {FORMAT}. Use the newer build");
            return Err(ControlError::Incompatible {
                what: format!("the cluster of {}", path.display()),
                why,
            });
        }
        files::read(&path)
    }

    /// Whether the nodes that it names run on other folders than those in `dir`.
    fn is_copied_to(&self, dir: &Path) -> bool {
        let identity = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
        let is_copied = |node: &NodeEntry| {
            identity(&dir.join(&node.name)).is_some_and(|here| Some(here) != identity(&node.data))
        };
        self.nodes.iter().any(is_copied)
    }

    /// Replaces the file in one step, so a reader never sees half of it.
    pub fn save(&self, dir: &Path) -> Result<(), ControlError> {
        files::write(&ClusterFile::path(dir), &Stamped { format: FORMAT, file: self })
    }
}

/// The certificates and tokens that `certs` makes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SecretsFolder(pub PathBuf);

impl SecretsFolder {
    /// Where `cluster up --secure` keeps them.
    pub fn of_cluster(dir: &Path) -> SecretsFolder {
        SecretsFolder(dir.join("secrets"))
    }

    /// `None` unless the cluster in `dir` is a secured one.
    pub fn find(dir: &Path) -> Option<SecretsFolder> {
        Some(SecretsFolder::of_cluster(dir)).filter(|folder| folder.authorities().exists())
    }

    pub fn authorities(&self) -> PathBuf {
        self.0.join("ca.pem")
    }

    /// Holds the name of the cluster for which the nodes' certificates are made.
    pub fn cluster_name_file(&self) -> PathBuf {
        self.0.join("cluster-name")
    }

    pub fn admin_token(&self) -> PathBuf {
        self.0.join("admin.token")
    }

    pub fn metrics_token(&self) -> PathBuf {
        self.0.join("metrics.token")
    }

    /// For `--token-secret-file`.
    pub fn login_secret(&self) -> PathBuf {
        self.0.join("login.secret")
    }

    pub fn certificate(&self, name: &str) -> PathBuf {
        self.0.join(format!("{name}.pem"))
    }

    pub fn key(&self, name: &str) -> PathBuf {
        self.0.join(format!("{name}.key"))
    }
}

/// Where a cluster's nodes listen: the value of a `--cluster` flag.
///
/// It parses from a cluster's folder, or from addresses with commas between them. `ws://` and `wss://`
/// ones are for players; `http://`, `https://` and plain `host:port` ones are admin ports. So with
/// addresses, either list may be empty.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Addresses {
    /// Like `ws://host:7001/play`.
    pub play: Vec<String>,
    /// Like `http://host:7002`, with no slash at the end.
    pub admin: Vec<String>,
    /// If a folder was given, the name of the node at each admin address.
    pub names: Vec<String>,
    /// If a folder was given, and its cluster is a secured one.
    pub secrets: Option<SecretsFolder>,
}

impl From<&ClusterFile> for Addresses {
    fn from(file: &ClusterFile) -> Addresses {
        let (play, admin) = file.nodes.iter().map(|node| (node.url.clone(), node.admin.clone())).unzip();
        Addresses {
            play,
            admin,
            names: file.nodes.iter().map(|node| node.name.clone()).collect(),
            secrets: None,
        }
    }
}

impl Addresses {
    /// A folder knows better than the map. That of a copy has the original's address, until the node has registered.
    pub fn admin_of<'a>(&'a self, profile: &'a Profile) -> &'a str {
        self.names.iter().position(|name| *name == profile.name).map_or(&profile.admin, |at| &self.admin[at])
    }
}

impl FromStr for Addresses {
    type Err = ControlError;

    fn from_str(text: &str) -> Result<Addresses, ControlError> {
        let no_cluster = || ControlError::NoCluster(text.into());
        if Path::new(text).is_dir() {
            let file = ClusterFile::load(Path::new(text))?.ok_or_else(no_cluster)?;
            if file.is_copied_to(Path::new(text)) {
                return Err(ControlError::Copied(text.into()));
            }
            let secrets = SecretsFolder::find(Path::new(text));
            return Ok(Addresses { secrets, ..Addresses::from(&file) });
        }
        let mut addresses = Addresses::default();
        for address in text.split(',').map(|address| address.trim().trim_end_matches('/')) {
            match address.split_once("://") {
                Some(("ws" | "wss", rest)) if rest.contains('/') => addresses.play.push(address.into()),
                Some(("ws" | "wss", _)) => addresses.play.push(format!("{address}/play")),
                Some(("http" | "https", _)) => addresses.admin.push(address.into()),
                None if has_port(address) => addresses.admin.push(format!("http://{address}")),
                _ => return Err(no_cluster()),
            }
        }
        Ok(addresses)
    }
}

fn has_port(address: &str) -> bool {
    address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_are_sorted_by_their_scheme() {
        let addresses: Addresses = "ws://a:1,wss://b:1/play, http://a:2/,b:2".parse().unwrap();
        assert_eq!(addresses.play, ["ws://a:1/play", "wss://b:1/play"]);
        assert_eq!(addresses.admin, ["http://a:2", "http://b:2"]);
    }

    #[test]
    fn a_file_of_a_newer_command_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        ClusterFile::default().save(dir.path()).unwrap();
        assert_eq!(ClusterFile::load(dir.path()).unwrap(), Some(ClusterFile::default()));
        std::fs::write(ClusterFile::path(dir.path()), r#"{"format": 2, "nodes": 7}"#).unwrap();
        assert!(matches!(ClusterFile::load(dir.path()), Err(ControlError::Incompatible { .. })));
    }

    #[test]
    fn a_folder_without_a_cluster_is_refused() {
        let empty = tempfile::tempdir().unwrap();
        for text in [empty.path().to_str().unwrap(), "no/such/folder", ""] {
            assert!(matches!(text.parse::<Addresses>(), Err(ControlError::NoCluster(_))), "{text}");
        }
    }
}
