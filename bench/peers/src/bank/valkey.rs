//! Valkey: a primary with I/O threads, and two replicas with `appendfsync always`. Each transfer is a command written
//! in C, and goes with a `WAITAOF` for both replicas' disks. The primary keeps no log, which is its fastest way to two
//! synced disks, though it stops if either replica does.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};

use super::Args;
use super::link::{Link, Wire};
use super::load::{Clients, Gauge, Step, Tally};
use super::system::System;
use super::workload::{STARTING_GOLD, Transfer, Workload};
use crate::machine::{cores, free_ports, output};
use crate::servers::Servers;

const NUDGE_EVERY: Duration = Duration::from_millis(1);

/// The log is never rewritten, and no snapshot is taken, which flatters it.
const SETTINGS: [(&str, &str); 11] = [
    ("--bind", "127.0.0.1"),
    ("--save", ""),
    ("--appendonly", "yes"),
    ("--appendfsync", "always"),
    ("--auto-aof-rewrite-percentage", "0"),
    ("--repl-diskless-sync-delay", "0"),
    ("--repl-backlog-size", "64mb"),
    ("--client-output-buffer-limit", "replica 0 0 0"),
    ("--maxclients", "20000"),
    ("--tcp-backlog", "4096"),
    ("--latency-tracking", "no"),
];

pub struct Valkey {
    program: PathBuf,
    ports: [u16; 3],
    accounts: i32,
    clients: Clients<Link<Resp>>,
    _servers: Servers,
}

struct Resp;

impl Valkey {
    pub fn start(dir: &Path, args: &Args) -> Result<Valkey> {
        let home =
            PathBuf::from(std::env::var_os("VALKEY_HOME").context("set VALKEY_HOME, or use bench/bank.sh")?);
        let (program, ports) = (home.join("bin/valkey-server"), free_ports::<3>());
        let servers = Servers::start(dir, 3, |number| {
            let mut command = Command::new(&program);
            command.args(SETTINGS.iter().flat_map(|&(name, value)| [name, value]));
            command.args(["--port", &ports[number].to_string(), "--loadmodule"]).arg(home.join("bank.so"));
            match number {
                0 => command
                    .args(["--appendonly", "no", "--io-threads", &cores().div_ceil(4).to_string()])
                    .args(&args.settings),
                _ => command.args(["--replicaof", "127.0.0.1", &ports[0].to_string()]),
            };
            command
        })?;
        let mut primary = servers.patiently(|| {
            let mut primary = Console::open(ports[0])?;
            let info = String::from_utf8(primary.ask(&[b"INFO", b"replication"])?.remove(0))?;
            ensure!(info.matches("state=online").count() == 2, "the replicas have not joined");
            Ok(primary)
        })?;
        let gold = STARTING_GOLD.to_le_bytes();
        let keys = keys(args.accounts);
        let pairs = keys.iter().flat_map(|key| [key.as_bytes(), &gold]);
        primary.ask(&[&b"MSET"[..]].into_iter().chain(pairs).collect::<Vec<_>>())?;
        servers.patiently(|| {
            ensure!(
                primary.ask(&[b"WAITAOF", b"0", b"2", b"50"])?[1] == b"2",
                "the replicas have not synced"
            );
            Ok(())
        })?;
        std::thread::spawn(move || nudge(ports[0]));
        Ok(Valkey { program, ports, accounts: args.accounts, clients: Clients::new()?, _servers: servers })
    }
}

/// A replica tells what it has synced when it is asked, or else once a second. The question that a `WAITAOF`
/// prompts can be answered before the sync, so this asks again, with a `WAIT` that cannot be met.
fn nudge(port: u16) -> Result<()> {
    let (mut waiter, mut waker) = (Console::open(port)?, Console::open(port)?);
    let id = waiter.ask(&[b"CLIENT", b"ID"])?.remove(0);
    loop {
        waiter.send(&[b"WAIT", b"3", b"0"])?;
        std::thread::sleep(NUDGE_EVERY);
        while waker.ask(&[b"CLIENT", b"UNBLOCK", &id])?[0] != b"1" {}
        waiter.receive(&mut Vec::new())?;
    }
}

fn keys(accounts: i32) -> Vec<String> {
    (0..=accounts).map(|account| account.to_string()).collect()
}

impl System for Valkey {
    fn version(&self) -> String {
        output(Command::new(&self.program).arg("--version")).unwrap_or_default()
    }

    fn ladder(&self, _: Workload) -> &'static [usize] {
        &[256, 512, 1024, 2048, 4096]
    }

    fn run(&mut self, step: &Step, gauge: &Gauge) -> Result<Tally> {
        self.clients.run(step, gauge, async |client| Link::connect(Resp, client, self.ports[0]).await)
    }

    fn balances(&mut self) -> Result<Vec<Vec<i64>>> {
        let mut primary = Console::open(self.ports[0])?;
        primary.ask(&[b"INCR", b"audits"])?;
        ensure!(primary.ask(&[b"WAIT", b"2", b"20000"])?[0] == b"2", "a replica has not caught up");
        let keys = keys(self.accounts);
        let words: Vec<&[u8]> = [&b"MGET"[..]].into_iter().chain(keys.iter().map(String::as_bytes)).collect();
        let balance = |value: Vec<u8>| Ok(i64::from_le_bytes(value[..].try_into()?));
        self.ports
            .iter()
            .map(|&port| Console::open(port)?.ask(&words)?.into_iter().map(balance).collect())
            .collect()
    }
}

impl Wire for Resp {
    fn request(&self, transfers: &[Transfer], out: &mut Vec<u8>) {
        for &Transfer { from, to, gold, fee } in transfers {
            out.extend_from_slice(b"*6\r\n$8\r\ntransfer\r\n");
            for number in [from, to, 0, gold, fee] {
                _ = write!(out, "${}\r\n{number}\r\n", number.checked_ilog10().unwrap_or(0) + 1);
            }
        }
        out.extend_from_slice(b"*4\r\n$7\r\nWAITAOF\r\n$1\r\n0\r\n$1\r\n2\r\n$1\r\n0\r\n");
    }

    /// What each payer has left, and then how many disks have it: none of the primary's, and both replicas'.
    fn is_answered(&self, bytes: &[u8], count: usize) -> Result<bool> {
        let lines = bytes.iter().filter(|&&byte| byte == b'\n').count();
        let mut lefts = bytes.split_inclusive(|&byte| byte == b'\n').take(count);
        let is_right = lefts.all(|line| line.starts_with(b":"))
            && (lines < count + 3 || bytes.ends_with(b"*2\r\n:0\r\n:2\r\n"));
        ensure!(is_right, "the server said {}", bytes.escape_ascii());
        Ok(lines >= count + 3)
    }
}

/// A connection for everything but transfers.
struct Console(BufReader<TcpStream>);

impl Console {
    fn open(port: u16) -> Result<Console> {
        let socket = TcpStream::connect((Ipv4Addr::LOCALHOST, port))?;
        socket.set_nodelay(true)?;
        Ok(Console(BufReader::new(socket)))
    }

    /// Returns the reply's values, with any arrays flattened.
    fn ask(&mut self, words: &[&[u8]]) -> Result<Vec<Vec<u8>>> {
        self.send(words)?;
        let mut values = Vec::new();
        self.receive(&mut values)?;
        Ok(values)
    }

    fn send(&mut self, words: &[&[u8]]) -> Result<()> {
        let mut out = format!("*{}\r\n", words.len()).into_bytes();
        for word in words {
            write!(out, "${}\r\n", word.len())?;
            out.extend_from_slice(word);
            out.extend_from_slice(b"\r\n");
        }
        Ok(self.0.get_mut().write_all(&out)?)
    }

    fn receive(&mut self, values: &mut Vec<Vec<u8>>) -> Result<()> {
        let mut line = String::new();
        self.0.read_line(&mut line)?;
        match line.trim_end().split_at_checked(1).context("the server hung up")? {
            ("+" | ":", value) => values.push(value.into()),
            ("*", count) => (0..count.parse::<usize>()?).try_for_each(|_| self.receive(values))?,
            ("$", length) => {
                let mut value = vec![0; length.parse::<usize>().context("a key is missing")?];
                self.0.read_exact(&mut value)?;
                self.0.read_exact(&mut [0; 2])?;
                values.push(value);
            }
            _ => bail!("the server said {line}"),
        }
        Ok(())
    }
}
