//! What belongs to the process as a whole: its log, its limits, its folder, its ports and how it dies.

use std::fs::{File, TryLockError};
use std::io::{ErrorKind, IsTerminal};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio::sync::mpsc;
use tracing::{error, warn};
use tracing_subscriber::EnvFilter;

use crate::clock::Throttle;
use crate::runaway;

const RESERVED_FILES: u64 = 4096;

/// Lets any thread stop the node, with a reason. The first reason is the one that is shown.
#[derive(Clone)]
pub struct Fatal(mpsc::Sender<anyhow::Error>);

impl Fatal {
    pub fn channel() -> (Fatal, mpsc::Receiver<anyhow::Error>) {
        let (sender, receiver) = mpsc::channel(1);
        (Fatal(sender), receiver)
    }

    pub fn raise(&self, error: impl Into<anyhow::Error>) {
        drop(self.0.try_send(error.into()));
    }
}

/// How the log is written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    Text,
    /// One object on each line
    Json,
}

/// Logs to standard error, unless the game has already set up logging of its own.
pub fn start_logging(filter: &str, format: LogFormat) -> anyhow::Result<()> {
    let parsed = EnvFilter::try_new(format!("fjall=warn,lsm_tree=warn,raft_engine=warn,{filter}"));
    let filter = parsed.map_err(|_| anyhow!("--log {filter:?} is not a filter: try `info` or `debug`"))?;
    // Not through `stderr()`, whose lock a runaway handler may hold for good.
    let file = File::from(std::io::stderr().as_fd().try_clone_to_owned()?);
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_ansi(file.is_terminal());
    let logger = logger.log_internal_errors(false).with_writer(file);
    drop(match format {
        LogFormat::Text => logger.with_target(false).try_init(),
        LogFormat::Json => {
            logger.with_ansi(false).json().flatten_event(true).with_span_list(false).try_init()
        }
    });
    Ok(())
}

/// From now on a panic stops the process. It means a broken invariant, and a node that limps on without
/// one of its threads is worse than a dead one. A handler's panic never gets here: the game's hook, which
/// is set later, keeps those to itself.
pub fn stop_on_panic() {
    let previous = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        runaway::Probe::excuse();
        // The usual hook takes the lock on backtraces, which a parked thread may have.
        if runaway::any_parked() {
            error!("{panic}")
        } else {
            previous(panic)
        }
        if unzoned_store::contains_panic() {
            return;
        }
        error!("the node is stopping on a bug outside any handler. Please report it, with this log");
        runaway::exit_now(101);
    }));
}

/// How the limit on open files is shared out. A store that cannot open a file stops its node, so whatever
/// strangers can make a node open has a share, and some files are left over for the log and the other nodes.
#[derive(Clone, Copy)]
pub struct Files {
    /// A player is turned away once this many are open, of any kind.
    pub players: u64,
    /// The callers that the admin port holds, and the handshakes that the peers' port does.
    pub lobby: usize,
    /// The files of objects that the store keeps open.
    pub tables: usize,
}

pub fn raise_open_file_limit() -> Files {
    let limit = rlimit::increase_nofile_limit(u64::MAX).unwrap_or_else(|error| {
        warn!("cannot raise the limit on open files, so few players can connect: {error}");
        rlimit::Resource::NOFILE.get_soft().unwrap_or(u64::MAX)
    });
    let reserved = (limit / 4).min(RESERVED_FILES);
    Files { players: limit - reserved, lobby: (reserved as usize / 8).max(1), tables: reserved as usize / 2 }
}

/// The folder is ours for as long as the file stays open.
pub fn lock_folder(dir: &Path) -> anyhow::Result<File> {
    let file = unzoned_store::create_folder(dir).and_then(|()| File::create(dir.join("node.lock")));
    let dir = dir.display();
    let advice =
        || format!("cannot use the data folder {dir}: check its permissions, or pass another --data");
    let file = file.with_context(advice)?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => {
            bail!("the data folder {dir} is in use by another node: stop that one, or pass another --data")
        }
        Err(TryLockError::Error(error)) => Err(error).with_context(advice),
    }
}

/// `flag` is the setting that an error tells the operator to change.
pub fn listen(address: SocketAddr, flag: &str) -> anyhow::Result<TcpListener> {
    let listen = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        // Deep, because all the players of a node that dies come to the others at once.
        socket.listen(16_384)
    };
    listen().map_err(|error| match error.kind() {
        ErrorKind::AddrInUse => {
            anyhow!("the port {address} is already in use: stop what has taken it, or pass another {flag}")
        }
        _ => anyhow!("cannot listen on {address}: {error}. Pass another {flag}"),
    })
}

/// The next connection. Failures pass, such as running out of files, so they are waited out.
pub async fn accept(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    static FAILURES: Throttle = Throttle::new();
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) if FAILURES.allows() => warn!("cannot accept a connection: {error}"),
            Err(_) => {}
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// Starts a thread that runs async tasks. Those on one thread share its wake-ups.
pub fn reactor(name: &str) -> std::io::Result<Handle> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    std::thread::Builder::new()
        .name(name.into())
        .spawn(move || runtime.block_on(std::future::pending::<()>()))?;
    Ok(handle)
}
