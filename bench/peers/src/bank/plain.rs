//! Aeron Cluster and the floor. The servers of both were written for this benchmark, and speak the same plain protocol.
//!
//! A transfer is four little-endian 32-bit numbers, and its answer is one of 64 bits: what the payer has left, or -1.
//! Whoever connects to a server's audit port is sent how many transfers it has applied and every balance, big-endian.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;

use super::Args;
use super::link::{Link, Wire};
use super::load::{Clients, Gauge, Step, Tally};
use super::system::{LONG_LADDER, System};
use super::workload::{STARTING_GOLD, Transfer, Workload};
use crate::floor::{self, audit};
use crate::machine::{cores, free_ports};
use crate::servers::Servers;

const JVM_FLAGS: [&str; 10] = [
    "-Xms1g",
    "-Xmx1g",
    "-XX:+UseParallelGC",
    "-XX:ParallelGCThreads=2",
    "-XX:-UsePerfData",
    "-Daeron.threading.mode=SHARED",
    "-Djava.net.preferIPv4Stack=true",
    "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
    "--add-opens=java.base/java.util.zip=ALL-UNNAMED",
    "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
];
const JVM_PRIMING: Duration = Duration::from_secs(8);

pub struct Plain {
    version: String,
    priming: Duration,
    port: u16,
    audit_ports: Vec<u16>,
    clients: Clients<Link<Numbers>>,
    servers: Servers,
    _shared_memory: Option<TempDir>,
}

impl Plain {
    /// Three members that sync their logs, each with gateways for the clients. See `aeron/`.
    pub fn aeron(dir: &Path, args: &Args) -> Result<Plain> {
        let classes =
            std::env::var("AERON_CLASSPATH").context("set AERON_CLASSPATH, or use bench/bank.sh")?;
        let shared_memory = TempDir::with_prefix_in("peers.", "/dev/shm")?;
        let (audit_ports, ports) = (free_ports::<3>(), free_ports::<16>());
        let numbers = [cores().div_ceil(8) as i64, args.accounts.into(), STARTING_GOLD];
        let servers = Servers::start(dir, 3, |number| {
            let mut command = Command::new("java");
            command.args(JVM_FLAGS).args(&args.settings).args(["-cp", &classes]);
            command.args(["Server", &number.to_string()]).arg(shared_memory.path());
            command.args(numbers.map(|number| number.to_string()));
            command.args([audit_ports[number]].iter().chain(&ports).map(u16::to_string));
            command
        })?;
        let mut this = Plain {
            version: classes.rsplit('/').next().unwrap_or_default().into(),
            priming: JVM_PRIMING,
            port: ports[0],
            audit_ports: audit_ports.into(),
            clients: Clients::new()?,
            servers,
            _shared_memory: Some(shared_memory),
        };
        this.balances()?;
        Ok(this)
    }

    /// Every client is at the node that leads the accounts, which has as many gateways as all of Aeron's members.
    pub fn floor(dir: &Path, args: &Args) -> Result<Plain> {
        let gateways = 3 * cores().div_ceil(8);
        let flags = [format!("--accounts={}", args.accounts), format!("--gateways={gateways}")];
        let ring = floor::Ring::start(dir, 3, &[&flags[..], &args.settings].concat())?;
        Ok(Plain {
            version: "the floor".into(),
            priming: Duration::ZERO,
            port: ring.player_ports[0],
            audit_ports: ring.audit_ports,
            clients: Clients::new()?,
            servers: ring.servers,
            _shared_memory: None,
        })
    }
}

impl System for Plain {
    fn version(&self) -> String {
        self.version.clone()
    }

    fn ladder(&self, _: Workload) -> &'static [usize] {
        &LONG_LADDER[1..]
    }

    fn priming(&self) -> Duration {
        self.priming
    }

    fn run(&mut self, step: &Step, gauge: &Gauge) -> Result<Tally> {
        self.clients.run(step, gauge, async |client| Link::connect(Numbers, client, self.port).await)
    }

    fn balances(&mut self) -> Result<Vec<Vec<i64>>> {
        self.servers.patiently(|| {
            let audits = self.audit_ports.iter().map(|&port| audit(port)).collect::<Result<Vec<_>>>()?;
            ensure!(audits.iter().all(|audit| audit[0] == audits[0][0]), "a server is behind");
            Ok(audits.iter().map(|audit| audit[1..].to_vec()).collect())
        })
    }
}

struct Numbers;

impl Wire for Numbers {
    fn request(&self, transfers: &[Transfer], out: &mut Vec<u8>) {
        for &Transfer { from, to, gold, fee } in transfers {
            out.extend_from_slice([from, to, gold, fee].map(i32::to_le_bytes).as_flattened());
        }
    }

    fn is_answered(&self, bytes: &[u8], count: usize) -> Result<bool> {
        let answers = bytes.as_chunks().0;
        ensure!(bytes.len() <= count * size_of::<i64>(), "more answers came than were owed");
        ensure!(answers.iter().all(|&left| i64::from_le_bytes(left) >= 0), "not enough gold");
        Ok(answers.len() == count)
    }
}
