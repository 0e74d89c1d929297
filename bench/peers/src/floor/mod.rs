//! The least work that a durable, replicated task needs: the roofline that a real server is measured against.
//!
//! It is a floor, and not a server. It has no elections, recovery, checkpoints, sessions, logins, WebSockets or TLS,
//! its queues have no bounds, and it never reads its log back.
//!
//! ```text
//!   players ── gateway threads ── the node's thread ── the disk's thread
//!                                        └── the next two nodes of the ring, and their disks
//! ```

mod connections;
mod disk;
mod gateway;
pub mod node;
pub mod peak;
pub mod players;
mod work;

use std::io::Read;
use std::net::{Ipv4Addr, TcpStream};
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};

use crate::machine::free_port;
use crate::servers::Servers;

/// Running nodes. Each leads one log, which the next two follow.
pub struct Ring {
    pub servers: Servers,
    pub player_ports: Vec<u16>,
    pub audit_ports: Vec<u16>,
}

impl Ring {
    pub fn start(dir: &Path, nodes: usize, flags: &[String]) -> Result<Ring> {
        let [player_ports, audit_ports, peer_ports] =
            [(); 3].map(|()| (0..nodes).map(|_| free_port()).collect::<Vec<_>>());
        let program = std::env::current_exe()?;
        let servers = Servers::start(dir, nodes, |index| {
            let mut command = Command::new(&program);
            command.args(["floor-node", &format!("--index={index}")]).args(flags);
            command
                .args([format!("--port={}", player_ports[index]), format!("--audit={}", audit_ports[index])]);
            command.args(peer_ports.iter().map(|port| format!("--peers=127.0.0.1:{port}")));
            command
        })?;
        servers.patiently(|| audit_ports.iter().try_for_each(|&port| audit(port).map(drop)))?;
        Ok(Ring { servers, player_ports, audit_ports })
    }
}

/// How many tasks a server has applied, and then its balances.
pub fn audit(port: u16) -> Result<Vec<i64>> {
    let mut bytes = Vec::new();
    TcpStream::connect((Ipv4Addr::LOCALHOST, port))?.read_to_end(&mut bytes)?;
    ensure!(!bytes.is_empty(), "the server hung up");
    Ok(bytes.as_chunks().0.iter().copied().map(i64::from_be_bytes).collect())
}
