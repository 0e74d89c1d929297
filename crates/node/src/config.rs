//! A node's settings. A flag beats the environment, which beats the TOML file, which beats the default.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clap::parser::ValueSource;
use clap::{Arg, ArgAction, ArgMatches, Args, Command, FromArgMatches, value_parser};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use unzoned_gateway::Rate;
use unzoned_store::Identity;

use crate::logging::{self, LogFormat};
use crate::memory::{Budget, LogShare};
use crate::security::{self, Port};

const WORLD: &str = "A new world (read only when it is made)";
const LOGIN: &str = "Logging in";
const SECURITY: &str = "Certificates and admin tokens (`certs --help` makes them)";
const TUNING: &str = "Tuning";
const SIMULATED: &str = "Simulated delays (never in production)";
/// Proxies and one's own tools come from these, with many players behind one address.
const PRIVATE: [&str; 6] =
    ["127.0.0.0/8", "10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "::1/128", "fc00::/7"];

/// What `node --help` shows: all that a first real cluster needs. The rest are under `--help-all`.
const COMMON: &str = "name data zone etcd cluster_name listen admin_listen peer_listen advertise admin_advertise \
    peer_advertise insecure cells_per_node placement replicas memory log log_format token_secret_file token_keys_file \
    token_issuer token_audience tls_cert_file tls_key_file cluster_ca_file node_cert_file node_key_file \
    admin_token_file metrics_token_file await_restore";

/// Settings that are gone, which a node refuses: the flag, the variable, and what to do instead.
const GONE: [[&str; 3]; 1] = [[
    "initial-nodes",
    "UNZONED_INITIAL_NODES",
    "to make a new world, run `found --nodes N --data DIR` once, beside one node",
]];

/// Everything that a node can be told. In TOML, each setting has its field's name.
#[derive(Clone, Debug, PartialEq, Args, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[command(about = None, long_about = None)]
pub struct NodeConfig {
    /// This node's name: unique in its cluster, and the same at every start. Required
    #[arg(long, env = "UNZONED_NAME", default_value = "", hide_default_value = true)]
    pub name: String,
    /// The folder for this node's log and objects
    #[arg(long, env = "UNZONED_DATA", default_value = "unzoned-data", value_name = "DIR")]
    pub data: PathBuf,
    /// A folder on a tmpfs, for the note with which a restarted node proves that its disk is current
    #[arg(long, env = "UNZONED_PROOF_DIR", default_value = unzoned_store::DEFAULT_PROOF_DIR, value_name = "DIR")]
    pub proof_dir: PathBuf,
    /// Keep no such note, and remove any that there is. Every restart then counts as a reboot
    #[arg(long, env = "UNZONED_NO_PROOF")]
    pub no_proof: bool,
    /// The hypervisor's page that shows when this machine is resumed from a snapshot. If this is given, it must work [default: /dev/vmclock0, if it does]
    #[arg(long, env = "UNZONED_VMCLOCK", value_name = "FILE")]
    pub vmclock: Option<PathBuf>,
    /// The failure domain that this node is in. A cell's replicas are spread over zones
    #[arg(long, env = "UNZONED_ZONE", default_value = "", hide_default_value = true)]
    pub zone: String,
    /// etcd's client URLs. With none, this node is a whole cluster by itself
    #[arg(long, env = "UNZONED_ETCD", value_delimiter = ',', value_name = "URL")]
    pub etcd: Vec<String>,
    /// The cluster's name in etcd, so that several can share one, and in its certificates
    #[arg(long, env = "UNZONED_CLUSTER_NAME", default_value = "unzoned", value_name = "NAME")]
    pub cluster_name: String,
    /// For every node of a copy of a whole cluster, at every start: a name that makes it another world than its original
    #[arg(long, env = "UNZONED_COPY_NAME", value_name = "NAME")]
    pub copy_name: Option<String>,
    /// What `status` calls this build, such as 1.4.2. Different builds must differ in it [default: a hash]
    #[arg(long, env = "UNZONED_BUILD", value_name = "NAME")]
    pub build: Option<String>,
    /// After a rollback: stored fields for objects to LOSE, such as player.bag.*.traded, with commas between them
    #[arg(long, env = "UNZONED_DROP_FIELDS", value_name = "PATHS", value_delimiter = ',')]
    #[serde(deserialize_with = "names")]
    pub drop_fields: Vec<String>,
    /// After a rollback: kinds that have had indexes, though this build declares none, with commas between them
    #[arg(long, env = "UNZONED_HAD_INDEXES", value_name = "KINDS", value_delimiter = ',')]
    #[serde(deserialize_with = "names")]
    pub had_indexes: Vec<String>,
    /// After a rollback: go on tracking accounts, though this build does not ask for that
    #[arg(long, env = "UNZONED_TRACK_ACCOUNTS")]
    pub track_accounts: bool,
    /// The game's name. A world refuses any other than its own [default: the crate of the first task]
    #[arg(long, env = "UNZONED_GAME", value_name = "NAME")]
    pub game: Option<String>,

    /// Where to listen for players
    #[arg(long, env = "UNZONED_LISTEN", default_value = "127.0.0.1:7001", value_name = "IP:PORT")]
    pub listen: SocketAddr,
    /// Where to serve health, status and metrics
    #[arg(long, env = "UNZONED_ADMIN_LISTEN", default_value = "127.0.0.1:7002", value_name = "IP:PORT")]
    pub admin_listen: SocketAddr,
    /// Where to listen for other nodes
    #[arg(long, env = "UNZONED_PEER_LISTEN", default_value = "127.0.0.1:7003", value_name = "IP:PORT")]
    pub peer_listen: SocketAddr,
    /// Where players reach this node, if not at --listen
    #[arg(long, env = "UNZONED_ADVERTISE", value_name = "HOST:PORT")]
    pub advertise: Option<String>,
    /// Where tools reach this node, if not at --admin-listen
    #[arg(long, env = "UNZONED_ADMIN_ADVERTISE", value_name = "HOST:PORT")]
    pub admin_advertise: Option<String>,
    /// Where other nodes reach this node, if not at --peer-listen
    #[arg(long, env = "UNZONED_PEER_ADVERTISE", value_name = "HOST:PORT")]
    pub peer_advertise: Option<String>,
    /// Accept `dev:` and `dev-operator:` tokens, with which anybody can log in as anybody. Implies all --insecure-ports
    #[arg(long, env = "UNZONED_INSECURE")]
    pub insecure: bool,
    /// This node's share of the world: how many cells it leads. With 0 it is a spare [default: one for every 8 cores, up to 8]
    #[arg(long, env = "UNZONED_CELLS_PER_NODE", value_name = "N")]
    pub cells_per_node: Option<u16>,
    /// Whether to pack the load into as few cells as it needs, or to spread it evenly over all. Give every node the same
    #[arg(long, env = "UNZONED_PLACEMENT", default_value = "packed", value_name = "HOW")]
    pub placement: Placement,
    /// How many replicas each cell should have. A world grows to the lowest number that a node names, and never shrinks [default: 3]
    #[arg(long, env = "UNZONED_REPLICAS", value_name = "N")]
    pub replicas: Option<usize>,
    /// The memory for this node's caches and logs [default: half of the machine's, shared by its nodes]
    #[arg(long, env = "UNZONED_MEMORY", value_name = "SIZE")]
    pub memory: Option<ByteSize>,
    /// How many nodes run on this machine, for the default of --memory
    #[arg(long, env = "UNZONED_NODES_PER_MACHINE", default_value_t = 1, value_name = "N")]
    pub nodes_per_machine: usize,
    /// What to log, such as `debug` or `info,unzoned_cell=debug`
    #[arg(long, env = "UNZONED_LOG", default_value = "info", value_name = "FILTER")]
    pub log: String,
    /// How to write the log
    #[arg(long, env = "UNZONED_LOG_FORMAT", default_value = "text", value_name = "FORMAT")]
    pub log_format: LogFormat,

    /// Accept tokens that are signed with a shared secret: one on each line of this file
    #[arg(long, env = "UNZONED_TOKEN_SECRET_FILE", value_name = "FILE", help_heading = LOGIN)]
    pub token_secret_file: Option<PathBuf>,
    /// Accept tokens that these public keys verify, as PEM or JWKS
    #[arg(long, env = "UNZONED_TOKEN_KEYS_FILE", value_name = "FILE", help_heading = LOGIN)]
    pub token_keys_file: Option<PathBuf>,
    /// What a token's `iss` must be
    #[arg(long, env = "UNZONED_TOKEN_ISSUER", value_name = "NAME", help_heading = LOGIN)]
    pub token_issuer: Option<String>,
    /// What a token's `aud` must be: any one of these, with commas between them. Without this, a token may have no `aud`
    #[arg(long, env = "UNZONED_TOKEN_AUDIENCE", value_name = "NAMES", value_delimiter = ',', help_heading = LOGIN)]
    #[serde(deserialize_with = "names")]
    pub token_audience: Vec<String>,
    /// A token in which this claim is `true` is an operator's
    #[arg(long, env = "UNZONED_TOKEN_OPERATOR_CLAIM", default_value = "unzoned_operator", value_name = "NAME", help_heading = LOGIN)]
    pub token_operator_claim: String,
    /// Serve players over TLS only, with this chain of certificates in PEM
    #[arg(long, env = "UNZONED_TLS_CERT_FILE", value_name = "FILE", help_heading = LOGIN)]
    pub tls_cert_file: Option<PathBuf>,
    /// The certificate's private key, in PEM
    #[arg(long, env = "UNZONED_TLS_KEY_FILE", value_name = "FILE", help_heading = LOGIN)]
    pub tls_key_file: Option<PathBuf>,
    /// A player's tasks beyond this many a second get `busy` [default: 500, or no limit with --insecure]
    #[arg(long, env = "UNZONED_SESSION_TASKS_PER_S", value_name = "N", help_heading = LOGIN)]
    pub session_tasks_per_s: Option<u32>,
    /// The most connections to this node with one player's signed tokens
    #[arg(long, env = "UNZONED_ACCOUNT_CONNECTIONS", default_value_t = 16, value_name = "N", help_heading = LOGIN)]
    pub account_connections: u32,
    /// How many new sessions an hour one player's account may open at this node [default: 360, or no limit with --insecure]
    #[arg(long, env = "UNZONED_ACCOUNT_SESSIONS_PER_HOUR", value_name = "N", help_heading = LOGIN)]
    pub account_sessions_per_hour: Option<u32>,
    /// How many of those may come at once
    #[arg(long, env = "UNZONED_ACCOUNT_SESSION_BURST", default_value_t = 100, value_name = "N", help_heading = LOGIN)]
    pub account_session_burst: u32,
    /// How many scheduled tasks one player's account may have pending. Give all nodes the same [default: 100000]
    #[arg(long, env = "UNZONED_ACCOUNT_TIMERS", value_name = "N", help_heading = LOGIN)]
    pub account_timers: Option<u64>,
    /// How many new ids for tasks one player's account may use in a day. Give all nodes the same [default: 100000]
    #[arg(long, env = "UNZONED_ACCOUNT_IDS_PER_DAY", value_name = "N", help_heading = LOGIN)]
    pub account_ids_per_day: Option<u64>,
    /// The most connections to this node from one address
    #[arg(long, env = "UNZONED_ADDRESS_CONNECTIONS", default_value_t = 512, value_name = "N", help_heading = LOGIN)]
    pub address_connections: u32,
    /// The most new connections a second from one address, after a first --address-connections
    #[arg(long, env = "UNZONED_ADDRESS_LOGINS_PER_S", default_value_t = 20, value_name = "N", help_heading = LOGIN)]
    pub address_logins_per_s: u32,
    /// The networks whose addresses have no limits
    #[arg(long, env = "UNZONED_UNLIMITED_FROM", default_values = PRIVATE, value_delimiter = ',', num_args = 0.., value_name = "CIDR", help_heading = LOGIN)]
    pub unlimited_from: Vec<IpNet>,

    /// The authorities that sign the certificates of this cluster's nodes, in PEM
    #[arg(long, env = "UNZONED_CLUSTER_CA_FILE", value_name = "FILE", help_heading = SECURITY)]
    pub cluster_ca_file: Option<PathBuf>,
    /// This node's chain of certificates in PEM, for other nodes and for the admin port
    #[arg(long, env = "UNZONED_NODE_CERT_FILE", value_name = "FILE", help_heading = SECURITY)]
    pub node_cert_file: Option<PathBuf>,
    /// Its private key, in PEM
    #[arg(long, env = "UNZONED_NODE_KEY_FILE", value_name = "FILE", help_heading = SECURITY)]
    pub node_key_file: Option<PathBuf>,
    /// The admin port needs one of the tokens in this file, one on each line. Nodes show each other the first
    #[arg(long, env = "UNZONED_ADMIN_TOKEN_FILE", value_name = "FILE", help_heading = SECURITY)]
    pub admin_token_file: Option<PathBuf>,
    /// Tokens that can read every object and change nothing: for the console, `top`, `inspect`, `list` and `export`
    #[arg(long, env = "UNZONED_READ_TOKEN_FILE", value_name = "FILE", help_heading = SECURITY)]
    pub read_token_file: Option<PathBuf>,
    /// Tokens that are good only for /metrics
    #[arg(long, env = "UNZONED_METRICS_TOKEN_FILE", value_name = "FILE", help_heading = SECURITY)]
    pub metrics_token_file: Option<PathBuf>,
    /// The authorities to believe at etcd's https:// addresses [default: --cluster-ca-file]
    #[arg(long, env = "UNZONED_ETCD_CA_FILE", value_name = "FILE", help_heading = SECURITY)]
    pub etcd_ca_file: Option<PathBuf>,
    /// The certificate to show to etcd [default: --node-cert-file]
    #[arg(long, env = "UNZONED_ETCD_CERT_FILE", value_name = "FILE", help_heading = SECURITY)]
    pub etcd_cert_file: Option<PathBuf>,
    /// Its private key [default: --node-key-file]
    #[arg(long, env = "UNZONED_ETCD_KEY_FILE", value_name = "FILE", help_heading = SECURITY)]
    pub etcd_key_file: Option<PathBuf>,
    /// Has one line, NAME:PASSWORD, for an etcd that has users
    #[arg(long, env = "UNZONED_ETCD_LOGIN_FILE", value_name = "FILE", help_heading = SECURITY)]
    pub etcd_login_file: Option<PathBuf>,
    /// Let these go beyond loopback without TLS or tokens, as behind a proxy that adds them
    #[arg(long, env = "UNZONED_INSECURE_PORTS", value_delimiter = ',', value_name = "PORTS", help_heading = SECURITY)]
    pub insecure_ports: Vec<Port>,

    /// Make the world empty and shut, until `restore` has filled it from a backup
    #[arg(long, env = "UNZONED_AWAIT_RESTORE", help_heading = WORLD)]
    pub await_restore: bool,

    /// A node that is away for this long has its replicas rebuilt elsewhere
    #[arg(long, env = "UNZONED_REPLACE_AFTER_MS", default_value_t = 60_000, value_name = "MS", help_heading = TUNING)]
    pub replace_after_ms: u64,
    /// On SIGTERM, how long this node may take to hand over its cells' leads and its players
    #[arg(long, env = "UNZONED_STOP_WITHIN_MS", default_value_t = 20_000, value_name = "MS", help_heading = TUNING)]
    pub stop_within_ms: u64,
    /// How many bytes a second a cell sends to others when the world grows or shrinks, beside what tasks add meanwhile [default: 4MiB]
    #[arg(long, env = "UNZONED_MOVE_RATE", value_name = "SIZE", help_heading = TUNING)]
    pub move_rate: Option<ByteSize>,
    /// The most threads that serve players [default: one for every 2 of this node's cores]
    #[arg(long, env = "UNZONED_GATEWAYS", value_name = "N", help_heading = TUNING)]
    pub gateways: Option<u16>,
    /// How many threads a busy cell runs handlers on [default: three quarters of the cores, up to 24]
    #[arg(long, env = "UNZONED_HANDLER_THREADS", value_name = "N", value_parser = clap::value_parser!(u16).range(1..=64), help_heading = TUNING)]
    pub handler_threads: Option<u16>,
    /// How long a busy gateway gathers messages into one batch. Longer saves processor time
    #[arg(long, env = "UNZONED_GATHER_US", default_value_t = 1000, value_name = "US", help_heading = TUNING)]
    pub gather_us: u64,
    /// Never tell a player to move to the node that leads its session's cell
    #[arg(long, env = "UNZONED_NO_PLAYER_MOVES", help_heading = TUNING)]
    pub no_player_moves: bool,
    /// The most players' connections that this node holds
    #[arg(long, env = "UNZONED_MAX_CONNECTIONS", default_value_t = 200_000, value_name = "N", help_heading = TUNING)]
    pub max_connections: usize,
    /// The most connections that have not logged in yet. Further ones wait, and the slow are sent away
    #[arg(long, env = "UNZONED_MAX_STRANGERS", default_value_t = 4096, value_name = "N", help_heading = TUNING)]
    pub max_strangers: usize,
    /// The memory for all players' unfinished frames and unread output [default: from --memory]
    #[arg(long, env = "UNZONED_PLAYER_BUFFERS", value_name = "SIZE", help_heading = TUNING)]
    pub player_buffers: Option<ByteSize>,
    /// A handler that computes for this long in one attempt is a runaway
    #[arg(long, env = "UNZONED_HANDLER_CPU_MS", default_value_t = 250, value_name = "MS", help_heading = TUNING)]
    pub handler_cpu_ms: u64,
    /// A handler that blocks for this long in one attempt is a runaway
    #[arg(long, env = "UNZONED_HANDLER_BLOCKED_MS", default_value_t = 3000, value_name = "MS", help_heading = TUNING)]
    pub handler_blocked_ms: u64,
    /// A follower that hears nothing for one to two times this stands for election [default: 300]
    #[arg(long, env = "UNZONED_ELECTION_TIMEOUT_MS", value_name = "MS", help_heading = TUNING)]
    pub election_timeout_ms: Option<u64>,
    /// A task that cannot gather its objects for this long is rejected [default: 5000]
    #[arg(long, env = "UNZONED_TASK_DEADLINE_MS", value_name = "MS", help_heading = TUNING)]
    pub task_deadline_ms: Option<u64>,
    /// How busy packing aims to keep a cell's thread. At 1.4 times this, the load is spread further
    #[arg(long, env = "UNZONED_PACK_TO_PERCENT", default_value_t = 60, value_parser = clap::value_parser!(u8).range(1..=65), value_name = "N", help_heading = TUNING)]
    pub pack_to_percent: u8,
    /// A session that is unused for this long expires [default: 3600000]
    #[arg(long, env = "UNZONED_SESSION_TTL_MS", value_name = "MS", help_heading = TUNING)]
    pub session_ttl_ms: Option<u64>,
    /// An object that is unused for this long goes home [default: 300000]
    #[arg(long, env = "UNZONED_DRIFT_AFTER_MS", value_name = "MS", help_heading = TUNING)]
    pub drift_after_ms: Option<u64>,
    /// A cell with this many requests queued or waiting for objects answers `busy` [default: 4096]
    #[arg(long, env = "UNZONED_MAX_WAITING", value_name = "N", help_heading = TUNING)]
    pub max_waiting: Option<usize>,
    /// Each replica's cache of objects [default: its share of --memory]
    #[arg(long, env = "UNZONED_CELL_CACHE", value_name = "SIZE", help_heading = TUNING)]
    pub cell_cache: Option<ByteSize>,
    /// A replica writes a checkpoint when its log has grown by this much [default: from --memory]
    #[arg(long, env = "UNZONED_CHECKPOINT_AFTER", value_name = "SIZE", help_heading = TUNING)]
    pub checkpoint_after: Option<ByteSize>,
    /// The log that is kept from before a checkpoint, for replicas that are behind [default: from --memory]
    #[arg(long, env = "UNZONED_RETAINED_LOG", value_name = "SIZE", help_heading = TUNING)]
    pub retained_log: Option<ByteSize>,
    /// The most that a replica pulls of a snapshot in a second [default: 64MiB, or no limit while the cell logs over half that]
    #[arg(long, env = "UNZONED_SNAPSHOT_RATE", value_name = "SIZE", help_heading = TUNING)]
    pub snapshot_rate: Option<ByteSize>,
    /// Note nothing about single tasks and objects, so that the console and the metrics show only totals
    #[arg(long, env = "UNZONED_NO_DIARY", help_heading = TUNING)]
    pub no_diary: bool,

    /// Hold what other nodes send for half of this. On all nodes, it adds this to each round trip
    #[arg(long, env = "UNZONED_SIMULATE_ROUND_TRIP_MS", default_value_t = 0.0, value_name = "MS", help_heading = SIMULATED)]
    pub simulate_round_trip_ms: f64,
    /// And up to this much more, at random
    #[arg(long, env = "UNZONED_SIMULATE_ROUND_TRIP_JITTER_MS", default_value_t = 0.0, value_name = "MS", help_heading = SIMULATED)]
    pub simulate_round_trip_jitter_ms: f64,
    /// Make each sync of the log take this much longer
    #[arg(long, env = "UNZONED_SIMULATE_SYNC_MS", default_value_t = 0.0, value_name = "MS", help_heading = SIMULATED)]
    pub simulate_sync_ms: f64,
    /// And up to this much more, at random
    #[arg(long, env = "UNZONED_SIMULATE_SYNC_JITTER_MS", default_value_t = 0.0, value_name = "MS", help_heading = SIMULATED)]
    pub simulate_sync_jitter_ms: f64,
}

impl Default for NodeConfig {
    /// The flags' defaults, whatever the environment says.
    fn default() -> NodeConfig {
        let command = NodeConfig::augment_args(Command::new("node")).mut_args(|arg| arg.env(None));
        NodeConfig::from_arg_matches(&command.get_matches_from(["node"])).expect("the defaults are valid")
    }
}

/// Where the load goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Placement {
    Packed,
    Even,
}

impl NodeConfig {
    /// Fails, saying what to change, if no node could run with these settings.
    pub fn validate(&self) -> anyhow::Result<()> {
        self.check_texts()?;
        ensure!(!self.name.is_empty(), "this node has no name: pass --name, such as --name n1");
        let plain = |c: char| c.is_ascii_alphanumeric() || "-_.".contains(c);
        ensure!(
            self.name.len() <= 128 && self.name.chars().all(plain),
            "--name {:?} will not do: use up to 128 letters, digits, dots, dashes and underscores",
            self.name
        );
        for (flag, name) in [("build", &self.build), ("game", &self.game), ("copy-name", &self.copy_name)] {
            let is_good = name.as_ref().is_none_or(|name| (1..=128).contains(&name.len()));
            ensure!(is_good, "--{flag} will not do: give it 1 to 128 characters");
        }
        let reachable = self.peer_advertise.is_some() || !self.peer_listen.ip().is_unspecified();
        ensure!(
            reachable || self.etcd.is_empty(),
            "other nodes cannot connect to {}: pass --peer-advertise HOST:PORT",
            self.peer_listen
        );
        for (flag, address) in [
            ("advertise", &self.advertise),
            ("admin-advertise", &self.admin_advertise),
            ("peer-advertise", &self.peer_advertise),
        ] {
            let Some(address) = address else { continue };
            let (host, port) = address.rsplit_once(':').unwrap_or_default();
            let valid = !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok();
            ensure!(valid, "--{flag} {address:?} is not an address: write it as HOST:PORT");
        }
        ensure!(
            self.tls_cert_file.is_some() == self.tls_key_file.is_some(),
            "TLS needs a certificate and its key: pass both --tls-cert-file and --tls-key-file"
        );
        logging::filter(&self.log)?;
        security::check_exposure(self)?;
        self.check_simulated_delays()?;
        ensure!(
            self.share() > 0 || !self.etcd.is_empty(),
            "a node that is a whole cluster by itself cannot be a spare: make --cells-per-node at least 1"
        );
        ensure!(self.gather_us <= 50_000, "--gather-us is too large: make it at most 50000");
        let bytes = |size: Option<ByteSize>| size.map(|size| size.0);
        for (flag, value, least) in [
            ("move-rate", bytes(self.move_rate), 1 << 10),
            ("replicas", self.replicas.map(|n| n as u64), 1),
            ("gateways", self.gateways.map(u64::from), 1),
            ("max-connections", Some(self.max_connections as u64), 1),
            ("max-strangers", Some(self.max_strangers as u64), 1),
            ("player-buffers", bytes(self.player_buffers), 1 << 20),
            ("session-tasks-per-s", self.session_tasks_per_s.map(u64::from), 1),
            ("account-connections", Some(self.account_connections.into()), 1),
            ("account-sessions-per-hour", self.account_sessions_per_hour.map(u64::from), 1),
            ("account-session-burst", Some(self.account_session_burst.into()), 1),
            ("address-connections", Some(self.address_connections.into()), 1),
            ("address-logins-per-s", Some(self.address_logins_per_s.into()), 1),
            ("max-waiting", self.max_waiting.map(|n| n as u64), 1),
            ("handler-cpu-ms", Some(self.handler_cpu_ms), 10),
            ("handler-blocked-ms", Some(self.handler_blocked_ms), 10),
            ("election-timeout-ms", self.election_timeout_ms, 10),
            ("task-deadline-ms", self.task_deadline_ms, 10),
            ("session-ttl-ms", self.session_ttl_ms, 10),
            ("drift-after-ms", self.drift_after_ms, 10),
            ("nodes-per-machine", Some(self.nodes_per_machine as u64), 1),
            ("memory", bytes(self.memory), 1 << 20),
            ("checkpoint-after", bytes(self.checkpoint_after), 1 << 10),
            ("snapshot-rate", bytes(self.snapshot_rate), 1 << 10),
        ] {
            ensure!(
                value.is_none_or(|value| value >= least),
                "--{flag} is too small: make it at least {least}"
            );
        }
        self.check_upper_bounds()
    }

    /// A line end or a space that nobody sees would make another zone, folder or cluster.
    fn check_texts(&self) -> anyhow::Result<()> {
        // Only a path that is no UTF-8 fails here.
        let Ok(serde_json::Value::Object(settings)) = serde_json::to_value(self) else { return Ok(()) };
        for (name, value) in &settings {
            let values = value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice);
            let is_stray = |it: &str| it.trim() != it || it.contains(char::is_control);
            ensure!(
                !values.iter().filter_map(serde_json::Value::as_str).any(is_stray),
                "--{} has a line end or another control character, or a space at one end: take that out, and check \
                 whether its file has Windows line ends",
                name.replace('_', "-")
            );
        }
        Ok(())
    }

    /// These are far beyond any use, and leave room for the sums and products that are made of each setting.
    fn check_upper_bounds(&self) -> anyhow::Result<()> {
        const CENTURY_MS: u64 = 100 * 365 * 24 * 3_600_000;
        let times = [
            ("replace-after-ms", Some(self.replace_after_ms)),
            ("stop-within-ms", Some(self.stop_within_ms)),
            ("handler-cpu-ms", Some(self.handler_cpu_ms)),
            ("handler-blocked-ms", Some(self.handler_blocked_ms)),
            ("election-timeout-ms", self.election_timeout_ms),
            ("task-deadline-ms", self.task_deadline_ms),
            ("session-ttl-ms", self.session_ttl_ms),
            ("drift-after-ms", self.drift_after_ms),
        ];
        let counts = [
            ("replicas", self.replicas),
            ("nodes-per-machine", Some(self.nodes_per_machine)),
            ("max-connections", Some(self.max_connections)),
            ("max-strangers", Some(self.max_strangers)),
            ("max-waiting", self.max_waiting),
        ];
        let sizes = [
            ("memory", self.memory),
            ("move-rate", self.move_rate),
            ("player-buffers", self.player_buffers),
            ("cell-cache", self.cell_cache),
            ("checkpoint-after", self.checkpoint_after),
            ("retained-log", self.retained_log),
            ("snapshot-rate", self.snapshot_rate),
        ];
        let times = times.map(|(flag, ms)| (flag, ms, CENTURY_MS));
        let counts = counts.map(|(flag, count)| (flag, count.map(|it| it as u64), u32::MAX.into()));
        let sizes = sizes.map(|(flag, size)| (flag, size.map(|it| it.0), ByteSize::pib(1).0));
        for (flag, value, most) in times.into_iter().chain(counts).chain(sizes) {
            ensure!(value.is_none_or(|value| value <= most), "--{flag} is too large: make it at most {most}");
        }
        Ok(())
    }

    /// The URL for players, of a node that they reach at `address`.
    pub fn play_url(&self, address: impl std::fmt::Display) -> String {
        format!("{}://{address}/play", if self.tls_cert_file.is_some() { "wss" } else { "ws" })
    }

    /// The URL for operators, of a node that they reach at `address`.
    pub fn admin_url(&self, address: impl std::fmt::Display) -> String {
        format!("{}://{address}", if self.node_cert_file.is_some() { "https" } else { "http" })
    }

    /// How fast one player may send tasks. A second's worth may come at once.
    pub(crate) fn task_rate(&self) -> Option<Rate> {
        let per_s = self.session_tasks_per_s.or((!self.insecure).then_some(500))?;
        Some(Rate { per_s, burst: per_s })
    }

    /// How fast one account may open sessions here. With `--insecure`, anybody can take another account.
    pub(crate) fn sessions_per_hour(&self) -> Option<u32> {
        self.account_sessions_per_hour.or((!self.insecure).then_some(360))
    }

    pub(crate) fn budget(&self) -> Budget {
        self.memory.map_or_else(|| Budget::of_machine(self.nodes_per_machine), |size| Budget(size.0))
    }

    /// Each gateway's part of `--player-buffers`.
    pub(crate) fn gateway_buffer_bytes(&self, gateways: usize) -> usize {
        let given = self.player_buffers.map(|size| size.0 / gateways as u64);
        given.unwrap_or(self.budget().gateway_buffers(gateways)) as usize
    }

    /// The cache of each leader, on a node that has this many.
    pub(crate) fn cell_cache_bytes(&self, share: f64) -> usize {
        self.cell_cache.map_or((self.budget().cell_caches() as f64 * share) as u64, |size| size.0) as usize
    }

    /// This node's share of the machine's cores.
    pub(crate) fn cores(&self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        cores
            .min(crate::cgroups::Limits::of_process().cores.unwrap_or(cores))
            .div_ceil(self.nodes_per_machine)
    }

    /// Of the whole machine, since in a packed world its other nodes have little to do.
    pub(crate) fn handler_threads(&self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        self.handler_threads.map_or((cores * 3 / 4).clamp(1, 24), usize::from)
    }

    /// The fewer the cells, the fewer tasks need two of them, and the more share each entry and each packet.
    pub(crate) fn share(&self) -> u16 {
        self.cells_per_node.unwrap_or(self.cores().div_ceil(8).min(8) as u16)
    }

    /// A node that holds few replicas so far leaves room for the usual number.
    fn planned_replicas(&self, replicas: usize) -> usize {
        let each = self.replicas.unwrap_or(unzoned_control::Policy::default().replicas);
        replicas.max(usize::from(self.share().max(1)).saturating_mul(each))
    }

    /// The limits of the store, on a node that holds `replicas`.
    pub(crate) fn store(&self, identity: Identity, replicas: usize) -> unzoned_store::Options {
        let logs = (self.cell(replicas).checkpoint_bytes).saturating_mul(self.planned_replicas(replicas));
        let default = unzoned_store::Options::new(self.store_dir(), identity);
        let disk_bytes = crate::space::free_and_size(&self.data).map_or(u64::MAX, |(_, size)| size);
        unzoned_store::Options {
            preserved_dir: self.data.join(unzoned_store::PRESERVED),
            proof_dir: self.proof_dir.clone(),
            proves: !self.no_proof,
            scrubs_at_once: true,
            awaits_check: !self.etcd.is_empty(),
            generation: unzoned_control::generation::current().unwrap_or(0),
            // Half as much again, so that a busy cell's entries are truncated before their file is wanted.
            log_bytes: (logs as u64 / 2 * 3).min(disk_bytes / 8).clamp(16 << 20, 16 << 30),
            // Garbage is collected a file at a time, which must fit in the reserve.
            file_bytes: (unzoned_host::reserve_bytes(disk_bytes) / 8).clamp(1 << 20, default.file_bytes),
            readers: self.cores().clamp(3, 8),
            writers: (self.cores() / 3).clamp(1, 3),
            sync_delay: self.sync_delay(),
            ..default
        }
    }

    pub(crate) fn store_dir(&self) -> PathBuf {
        self.data.join("store")
    }

    /// The limits of each replica, on a node that holds `replicas` of them.
    pub(crate) fn cell(&self, replicas: usize) -> unzoned_cell::Config {
        let default = unzoned_cell::Config::default();
        let time = |ms: Option<u64>, default| ms.map_or(default, Duration::from_millis);
        let size = |size: Option<ByteSize>, default| size.map_or(default, |size| size.0 as usize);
        let LogShare { checkpoint_bytes, retained_bytes } =
            self.budget().log_share(self.planned_replicas(replicas));
        let checkpoint_after = size(self.checkpoint_after, checkpoint_bytes as usize);
        unzoned_cell::Config {
            election_timeout: time(self.election_timeout_ms, default.election_timeout),
            pack_to: (self.placement == Placement::Packed).then_some(f32::from(self.pack_to_percent) / 100.0),
            task_deadline: time(self.task_deadline_ms, default.task_deadline),
            session_ttl: time(self.session_ttl_ms, default.session_ttl),
            drift_after: time(self.drift_after_ms, default.drift_after),
            max_waiting: self.max_waiting.unwrap_or(default.max_waiting),
            account_timers: self.account_timers.unwrap_or(default.account_timers),
            account_ids_per_day: self.account_ids_per_day.unwrap_or(default.account_ids_per_day),
            cache_bytes: self.cell_cache_bytes(1.0 / replicas.max(1) as f64),
            checkpoint_bytes: checkpoint_after,
            max_backlog_bytes: checkpoint_after.max(checkpoint_bytes as usize),
            retained_log_bytes: size(self.retained_log, retained_bytes as usize),
            keeps_diary: !self.no_diary,
            snapshot_bytes_per_s: self.snapshot_rate.map_or(default.snapshot_bytes_per_s, |rate| rate.0),
            snapshots_keep_pace: self.snapshot_rate.is_none(),
            move_bytes_per_s: self.move_rate.map_or(default.move_bytes_per_s, |rate| rate.0),
            ..default
        }
    }
}

/// A list, or one string as the flag takes it.
fn names<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Vec<String>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "a name, or a list of names")]
    enum Names {
        Joined(String),
        Listed(Vec<String>),
    }
    Ok(match Names::deserialize(from)? {
        Names::Joined(names) => names.split(',').map(String::from).collect(),
        Names::Listed(names) => names,
    })
}

/// The arguments of a `node` command: every flag of [`NodeConfig`], and `--config FILE` beneath them.
#[derive(Clone, Debug)]
pub struct NodeArgs(pub NodeConfig);

impl Args for NodeArgs {
    fn augment_args(command: Command) -> Command {
        let file = Arg::new("config").long("config").env("UNZONED_CONFIG").value_name("FILE");
        let help = "A TOML file of settings. Flags and the environment override it";
        let settings = NodeConfig::augment_args(Command::new("node"));
        let is_common = |arg: &Arg| COMMON.split(' ').any(|name| arg.get_id() == name);
        let helps = [
            Arg::new("help")
                .short('h')
                .long("help")
                .action(ArgAction::HelpShort)
                .help("Show the common settings"),
            Arg::new("help-all").long("help-all").action(ArgAction::HelpLong).help("Show all settings"),
        ];
        command
            .disable_help_flag(true)
            .arg(file.value_parser(value_parser!(PathBuf)).help(help))
            .args(settings.get_arguments().map(|arg| arg.clone().hide_short_help(!is_common(arg))))
            .args(helps)
            .args(GONE.map(|[flag, name, _]| Arg::new(flag).long(flag).env(name).num_args(0..=1).hide(true)))
    }

    fn augment_args_for_update(command: Command) -> Command {
        NodeArgs::augment_args(command)
    }
}

impl FromArgMatches for NodeArgs {
    fn from_arg_matches(matches: &ArgMatches) -> Result<NodeArgs, clap::Error> {
        let flags = NodeConfig::from_arg_matches(matches)?;
        let merged = refuse_gone(|flag| matches.contains_id(flag)).and_then(|()| {
            let Some(path) = matches.get_one::<PathBuf>("config") else { return Ok(flags) };
            merge(matches, path).with_context(|| format!("cannot use {}", path.display()))
        });
        merged
            .map(NodeArgs)
            .map_err(|error| clap::Error::raw(clap::error::ErrorKind::InvalidValue, format!("{error:#}")))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        *self = NodeArgs::from_arg_matches(matches)?;
        Ok(())
    }
}

fn refuse_gone(is_given: impl Fn(&str) -> bool) -> anyhow::Result<()> {
    for [flag, variable, instead] in GONE {
        ensure!(!is_given(flag), "--{flag} (or {variable}) is gone, so remove it: {instead}");
    }
    Ok(())
}

/// Takes from the file each setting that neither a flag nor the environment gave.
fn merge(matches: &ArgMatches, path: &Path) -> anyhow::Result<NodeConfig> {
    let given = |name: &str| {
        matches.ids().any(|id| id == name) && matches.value_source(name) != Some(ValueSource::DefaultValue)
    };
    let file: toml::Table = std::fs::read_to_string(path)?.parse()?;
    refuse_gone(|flag| file.contains_key(&flag.replace('-', "_")))?;
    let mut settings = toml::Table::try_from(NodeConfig::default())?;
    settings.extend(file.into_iter().filter(|(name, _)| !given(name)));
    // The flags are not written as TOML, which would round their sizes.
    let (mut config, mut flags): (NodeConfig, _) = (settings.try_into()?, matches.clone());
    for id in matches.ids().filter(|id| !given(id.as_str())) {
        flags.try_clear_id(id.as_str())?;
    }
    config.update_from_arg_matches(&flags)?;
    Ok(config)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(file: &str, flags: &[&str]) -> Result<NodeConfig, clap::Error> {
        let path = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&path, file).unwrap();
        let words = [&["node", "--config", path.path().to_str().unwrap()], flags].concat();
        let matches = NodeArgs::augment_args(Command::new("node")).try_get_matches_from(words)?;
        NodeArgs::from_arg_matches(&matches).map(|args| args.0)
    }

    #[test]
    fn a_time_a_count_or_a_size_that_sums_would_overflow_on_is_refused() {
        for flag in ["--session-ttl-ms", "--max-waiting", "--retained-log"] {
            let check = |value| parse("insecure = true", &["--name", "n1", flag, value]).unwrap().validate();
            check("60000").unwrap();
            let refusal = check("9000000000000000000").unwrap_err().to_string();
            assert!(refusal.starts_with(&format!("{flag} is too large")), "{refusal}");
        }
    }

    #[test]
    fn a_line_end_or_a_stray_space_in_any_setting_is_refused_by_its_name() {
        for flag in ["--zone", "--cluster-name", "--game", "--token-audience", "--data", "--build"] {
            let check = |value| parse("insecure = true", &["--name", "n1", flag, value]).unwrap().validate();
            check("a b").unwrap();
            for value in ["a\r", "a ", " a", "a\nb"] {
                assert!(check(value).is_err_and(|it| it.to_string().starts_with(flag)), "{flag} {value:?}");
            }
        }
    }

    #[test]
    fn a_flag_is_exact_beside_a_file() {
        let config = parse("no_proof = true", &["--memory", "1075MiB", "--insecure"]).unwrap();
        let memory = Some(ByteSize::mib(1075));
        assert_eq!(config, NodeConfig { memory, insecure: true, no_proof: true, ..NodeConfig::default() });
    }

    #[test]
    fn a_flag_beats_the_file_and_the_file_beats_the_default() {
        let file = "name = 'file'\nmemory = '8GiB'\ninsecure = true\netcd = ['http://e:2379']\ngateways = 5";
        let expected = NodeConfig {
            name: "flag".into(),
            memory: Some(ByteSize::gib(8)),
            insecure: true,
            etcd: vec!["http://e:2379".into()],
            gateways: Some(5),
            ..NodeConfig::default()
        };
        assert_eq!(parse(file, &["--name", "flag"]).unwrap(), expected);
    }

    #[test]
    fn help_shows_the_common_settings_and_help_all_shows_every_one() {
        let flags = |help: &str| {
            let text = parse("", &[help]).unwrap_err().to_string();
            text.lines().filter(|line| line.starts_with("      --")).count()
        };
        // With `--config` and `--help-all`.
        assert_eq!(flags("--help"), COMMON.split(' ').count() + 2);
        assert!(flags("--help") <= 32);
        assert_eq!(
            flags("--help-all"),
            NodeConfig::augment_args(Command::new("")).get_arguments().count() + 2
        );
    }

    #[test]
    fn a_misspelt_setting_in_the_file_is_named() {
        assert!(parse("nmae = 'n1'", &[]).unwrap_err().to_string().contains("nmae"));
    }

    #[test]
    fn a_node_that_listens_everywhere_must_say_where_peers_find_it() {
        let config = parse("name = 'n1'\netcd = ['e']\npeer_listen = '0.0.0.0:1'", &[]).unwrap();
        assert!(config.validate().unwrap_err().to_string().contains("--peer-advertise"));
    }

    #[test]
    fn audiences_are_one_or_several_in_a_flag_or_the_file() {
        let audiences = |file, flags| parse(file, flags).unwrap().token_audience;
        assert_eq!(audiences("token_audience = 'web'", &[]), ["web"]);
        assert_eq!(audiences("token_audience = ['web', 'ios']", &[]), ["web", "ios"]);
        assert_eq!(audiences("\u{feff}name = 'n1'\r\n", &["--token-audience=web,ios"]), ["web", "ios"]);
    }
}
