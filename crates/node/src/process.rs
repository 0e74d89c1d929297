//! What belongs to the process as a whole: its limits, its folder, its ports and how it dies.

use std::fs::{File, TryLockError};
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tracing::{error, warn};

use crate::clock::Throttle;
use crate::threads::{self, SpawnOwn};
use crate::{logging, runaway};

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

/// From now on a panic on this thread, or another of the node's own, stops the process. It means a broken invariant, and a
/// node that limps on without one of its threads is worse than a dead one. A handler's panic never gets here: the game's
/// hook, which is set later, keeps those to itself. One on a thread of the game's is left to whoever joins that.
pub fn stop_on_panic() {
    static OF_THE_GAME: Throttle = Throttle::new();
    threads::adopt();
    let previous = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        runaway::Probe::excuse();
        if unzoned_store::contains_panic() {
            return error!("{panic}");
        }
        if !threads::is_own() {
            if OF_THE_GAME.allows() {
                error!(reason = ?format!("{:.1000}", panic.to_string()), "a thread that the game has started panicked");
            }
            return;
        }
        exit_soon(101);
        logging::flush();
        // The usual hook takes the lock on backtraces, which a parked thread may have.
        if runaway::any_parked() {
            error!("{panic}")
        } else {
            previous(panic)
        }
        error!("the node is stopping on a bug outside any handler. Please report it, with this log");
        logging::flush();
        runaway::exit_now(101);
    }));
}

/// For a process that is ending, and is about to write to standard error itself. If nobody reads that, it ends all the same.
pub fn exit_soon(code: i32) {
    let exit = move || {
        std::thread::sleep(2 * logging::LAST_WORDS);
        runaway::exit_now(code)
    };
    drop(std::thread::Builder::new().name("exit".into()).spawn_own(exit));
}

/// How the limit on open files is shared out. A store that cannot open a file stops its node, so whatever
/// strangers can make a node open has a share, and some files are left over for the log and the other nodes.
#[derive(Clone, Copy)]
pub struct Files {
    /// A player is turned away once this many are open, of any kind.
    pub players: u64,
    /// The callers that the admin port holds, and the handshakes that the peers' port does.
    pub lobby: usize,
}

pub fn raise_open_file_limit() -> Files {
    let limit = rlimit::increase_nofile_limit(u64::MAX).unwrap_or_else(|error| {
        warn!("cannot raise the limit on open files, so few players can connect: {error}");
        rlimit::Resource::NOFILE.get_soft().unwrap_or(u64::MAX)
    });
    let reserved = (limit / 4).min(RESERVED_FILES);
    Files { players: limit - reserved, lobby: (reserved as usize / 8).max(1) }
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
    let runtime = threads::runtime()?;
    let handle = runtime.handle().clone();
    std::thread::Builder::new()
        .name(name.into())
        .spawn_own(move || runtime.block_on(std::future::pending::<()>()))?;
    Ok(handle)
}
