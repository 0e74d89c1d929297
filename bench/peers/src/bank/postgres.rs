//! PostgreSQL: a primary and two standbys with quorum commit. The settings and procedures are in `postgres/`.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use tokio::runtime::Runtime;
use tokio_postgres::{Client, NoTls, Statement};

use super::Args;
use super::load::{Clients, Gauge, Step, Tally, Teller};
use super::system::System;
use super::workload::{STARTING_GOLD, Transfer, Workload};
use crate::machine::{free_ports, output, runtime};

const PRIMARY: &str = "primary";
const STANDBYS: [&str; 2] = ["standby1", "standby2"];
/// A server that has run for a while reuses its log segments. A new one would make commits wait while it
/// fills each with zeros, so it is given this many spares, of 16 MB each.
const SPARE_SEGMENTS: usize = 96;
/// The user and group that run the servers in place of root, which PostgreSQL refuses.
const NOBODY: u32 = 65534;

pub struct Postgres {
    bin: PathBuf,
    dir: PathBuf,
    is_root: bool,
    port: u16,
    runtime: Runtime,
}

impl Postgres {
    pub fn start(dir: &Path, Args { accounts, settings, .. }: &Args) -> Result<Postgres> {
        let bin = std::env::var_os("POSTGRES_BIN").context("set POSTGRES_BIN, or use bench/bank.sh")?;
        let ports: [u16; 3] = free_ports();
        let is_root = fs::metadata(dir)?.uid() == 0;
        if is_root {
            chown(dir, Some(NOBODY), Some(NOBODY))?;
        }
        let this =
            Postgres { bin: bin.into(), dir: dir.into(), is_root, port: ports[0], runtime: runtime()? };

        output(this.tool("initdb").args(["-D", PRIMARY, "-U", "bank", "-A", "trust", "--no-locale"]))?;
        let mut file = OpenOptions::new().append(true).open(dir.join(PRIMARY).join("postgresql.conf"))?;
        writeln!(file, "{}\n{}", include_str!("../../postgres/postgresql.conf"), settings.join("\n"))?;
        this.start_server(PRIMARY, this.port)?;
        this.runtime.block_on(this.open_accounts(*accounts))?;

        // Unlike a base backup, a cold copy gives the standbys the spare log segments too.
        output(this.tool("pg_ctl").args(["stop", "-D", PRIMARY]))?;
        for name in STANDBYS {
            output(Command::new("cp").current_dir(dir).args(["-a", PRIMARY, name]))?;
            fs::write(dir.join(name).join("standby.signal"), "")?;
            let source = format!("primary_conninfo = '{} application_name={name}'", this.address());
            fs::write(dir.join(name).join("postgresql.auto.conf"), source)?;
            output(this.tool("initdb").args(["--sync-only", "-D", name]))?;
        }
        for (name, port) in [PRIMARY].into_iter().chain(STANDBYS).zip(ports) {
            this.start_server(name, port)?;
        }
        Ok(this)
    }

    fn start_server(&self, name: &str, port: u16) -> Result<String> {
        let (log, port) = (format!("{name}.log"), format!("-p {port}"));
        output(self.tool("pg_ctl").args(["start", "-D", name, "-l", &log, "-o", &port]))
            .with_context(|| fs::read_to_string(self.dir.join(log)).unwrap_or_default())
    }

    fn tool(&self, name: &str) -> Command {
        let mut command = Command::new(self.bin.join(name));
        command.current_dir(&self.dir);
        if self.is_root {
            command.uid(NOBODY).gid(NOBODY);
        }
        command
    }

    fn address(&self) -> String {
        format!("host=127.0.0.1 port={} user=bank dbname=postgres", self.port)
    }

    async fn connect(&self) -> Result<Client> {
        let (client, connection) = tokio_postgres::connect(&self.address(), NoTls).await?;
        tokio::spawn(connection);
        Ok(client)
    }

    async fn open_accounts(&self, accounts: i32) -> Result<()> {
        let client = self.connect().await?;
        // There are no standbys yet.
        client.batch_execute("SET synchronous_commit = local").await?;
        for _ in 0..SPARE_SEGMENTS {
            client.batch_execute("SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal()").await?;
        }
        client.batch_execute(include_str!("../../postgres/bank.sql")).await?;
        let fill = format!("INSERT INTO account SELECT generate_series(0, {accounts}), {STARTING_GOLD}");
        for statement in [&fill, "VACUUM (FREEZE, ANALYZE) account", "CHECKPOINT"] {
            client.batch_execute(statement).await?;
        }
        Ok(())
    }

    async fn teller(&self, workload: Workload) -> Result<Connection> {
        let call = match workload {
            Workload::Uniform | Workload::Local => "SELECT transfer($1, $2, $3, $4)",
            Workload::Zipf | Workload::Hot => "CALL transfer_early($1, $2, $3, $4, NULL)",
        };
        let client = self.connect().await?;
        Ok(Connection { transfer: client.prepare(call).await?, client })
    }
}

impl System for Postgres {
    fn version(&self) -> String {
        output(self.tool("postgres").arg("--version")).unwrap_or_default()
    }

    fn ladder(&self, workload: Workload) -> &'static [usize] {
        match workload {
            Workload::Uniform | Workload::Local => &[128, 256, 512],
            Workload::Zipf => &[64, 128, 256],
            Workload::Hot => &[16, 32, 64],
        }
    }

    fn run(&mut self, step: &Step, gauge: &Gauge) -> Result<Tally> {
        Clients::new()?.run(step, gauge, async |_| self.teller(step.script.workload).await)
    }

    fn balances(&mut self) -> Result<Vec<Vec<i64>>> {
        self.runtime.block_on(async {
            let client = self.connect().await?;
            let quorum =
                client.query("SELECT FROM pg_stat_replication WHERE sync_state = 'quorum'", &[]).await?;
            ensure!(quorum.len() == 2, "{} standbys are in the quorum, and there should be 2", quorum.len());
            let rows = client.query("SELECT gold FROM account ORDER BY id", &[]).await?;
            Ok(vec![rows.iter().map(|row| row.get(0)).collect()])
        })
    }
}

struct Connection {
    client: Client,
    transfer: Statement,
}

impl Teller for Connection {
    async fn commit(&mut self, transfers: &[Transfer]) -> Result<u64> {
        let query = async |Transfer { from, to, gold, fee }: &Transfer| {
            self.client.query_one(&self.transfer, &[from, to, gold, fee]).await
        };
        futures_util::future::try_join_all(transfers.iter().map(query)).await?;
        Ok(0)
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        for name in [PRIMARY].into_iter().chain(STANDBYS) {
            // This fails for a server that never started.
            _ = output(self.tool("pg_ctl").args(["stop", "-D", name, "-m", "immediate"]));
        }
    }
}
