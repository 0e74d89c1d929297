//! This machine: its cores, ports and disk, and the processor time that programs use on it.

use std::fs::{self, File};
use std::io::Write;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, ToSocketAddrs, UdpSocket};
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hdrhistogram::Histogram;
use tempfile::TempDir;
use tokio::net::{TcpSocket, TcpStream};

/// Those that this run may use.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// The processor, and the median time of a synced write in `dir`.
pub fn describe(dir: &Path) -> Result<String> {
    let info = fs::read_to_string("/proc/cpuinfo").unwrap_or_default();
    let model = info.lines().find_map(|line| line.strip_prefix("model name")?.split_once(": "));
    let (mut file, mut syncs) = (File::create(dir.join("probe"))?, Waits::default());
    for _ in 0..100 {
        let began = Instant::now();
        file.write_all(&[0; 4096])?;
        file.sync_data()?;
        syncs.add(began.elapsed());
    }
    let model = model.map_or("an unknown processor", |(_, model)| model);
    Ok(format!("{} cores of {model}. A synced write takes {:.2} ms.", cores(), syncs.ms_at(0.5)))
}

/// A new folder for servers' data. Its path is the one that [`servers_cpu_us`] sees.
pub fn data_folder(under: &Path) -> Result<TempDir> {
    let folder = under.canonicalize().and_then(|under| TempDir::with_prefix_in("peers.", under));
    folder.with_context(|| format!("cannot make a folder in {}", under.display()))
}

/// The processor time so far of all processes that work in `dir`, as every system's servers do.
pub fn servers_cpu_us(dir: &Path) -> Result<u64> {
    let processes = fs::read_dir("/proc")?.flatten().map(|entry| entry.path());
    let servers = processes.filter(|it| it.join("cwd").read_link().is_ok_and(|cwd| cwd.starts_with(dir)));
    Ok(servers.filter_map(|process| cpu_us(&process)).sum())
}

pub fn own_cpu_us() -> u64 {
    cpu_us(Path::new("/proc/self")).unwrap_or(0)
}

fn cpu_us(process: &Path) -> Option<u64> {
    let stat = fs::read_to_string(process.join("stat")).ok()?;
    let user_and_kernel = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
    let ticks: u64 = user_and_kernel.map(|ticks| ticks.parse::<u64>().ok()).sum::<Option<_>>()?;
    Some(ticks * 1_000_000 / rustix::param::clock_ticks_per_second())
}

/// Ports below those that Linux hands out by itself, so that no connection takes one while a server starts.
pub fn free_port() -> u16 {
    static TRIED: AtomicU16 = AtomicU16::new(0);
    // Two runs on one machine seldom start at the same one.
    let first = 20_000 + (std::process::id() % 250) as u16 * 40;
    loop {
        let address = (Ipv4Addr::LOCALHOST, first + TRIED.fetch_add(1, Ordering::Relaxed));
        if TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok() {
            return address.1;
        }
    }
}

pub fn free_ports<const N: usize>() -> [u16; N] {
    [(); N].map(|()| free_port())
}

/// A loopback address for a client. From a single one, Linux runs short of ports at about 14,000 connections.
pub fn source(client: usize) -> IpAddr {
    [127, 0, 1, (client % 251) as u8].into()
}

pub async fn connect(client: usize, port: u16) -> Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    socket.bind((source(client), 0).into())?;
    Ok(socket.connect((Ipv4Addr::LOCALHOST, port).into()).await?)
}

/// Runs a command to its end, and returns what it printed.
pub fn output(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8_lossy(&output.stdout).trim().into())
}

/// An event loop for one thread.
pub fn runtime() -> Result<tokio::runtime::Runtime> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?)
}

/// For flags.
pub fn seconds(text: &str) -> Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}

/// For flags.
pub fn address(text: &str) -> Result<SocketAddr> {
    text.to_socket_addrs()?.next().context("the name has no address")
}

/// Durations, to three digits.
pub struct Waits(Histogram<u64>);

impl Default for Waits {
    fn default() -> Waits {
        Waits(Histogram::new(3).expect("three digits are allowed"))
    }
}

impl Waits {
    pub fn add(&mut self, wait: Duration) {
        self.0 += wait.as_micros() as u64;
    }

    pub fn len(&self) -> u64 {
        self.0.len()
    }

    pub fn shorter_than(&self, wait: Duration) -> u64 {
        self.0.count_between(0, self.0.lowest_equivalent(wait.as_micros() as u64).saturating_sub(1))
    }

    pub fn ms_at(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1e3
    }

    /// Microseconds, each with its count.
    pub fn buckets(&self) -> Vec<(u64, u64)> {
        self.0.iter_recorded().map(|it| (it.value_iterated_to(), it.count_at_value())).collect()
    }

    pub fn absorb(&mut self, buckets: Vec<(u64, u64)>) {
        buckets.into_iter().for_each(|(us, count)| self.0.record_n(us, count).expect("it grows as needed"));
    }
}
