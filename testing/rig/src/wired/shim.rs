//! Steers `shim.c`, the library that stands between a node and the system's disk and clock.

use std::fs::{self, File};
use std::io;
use std::net::Ipv4Addr;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/shim.so"));

/// One number in the file that a node shares with us. All are 0 while nothing is wrong.
#[derive(Clone, Copy, Debug)]
pub enum Dial {
    SyncFails,
    DiskFull,
    /// A sync that is already waiting follows a change of this.
    SyncDelayMs,
    ClockShiftS,
    /// This one reaches the store too. It works only on x86-64, in a process that has started with it set.
    KernelClockShiftS,
    /// Counts the calls that failed or waited.
    CallsHit,
}

/// One node's dials. They keep their settings when it restarts.
pub struct Shim {
    library: PathBuf,
    path: PathBuf,
    dials: File,
    address: Ipv4Addr,
}

impl Shim {
    /// The node's connections will come from `address`.
    pub fn new(dir: &Path, address: Ipv4Addr) -> io::Result<Shim> {
        let (library, path) = (dir.join("shim.so"), dir.join(format!("{address}.dials")));
        if !library.exists() {
            fs::write(&library, LIBRARY)?;
        }
        let dials = File::create_new(&path)?;
        dials.set_len(offset(Dial::CallsHit) + 8)?;
        Ok(Shim { library, path, dials, address })
    }

    pub fn load_into(&self, command: &mut Command) {
        command.env("LD_PRELOAD", &self.library).env("CHAOS_DIALS", &self.path);
        command.env("CHAOS_ADDRESS", self.address.to_string());
    }

    pub fn set(&self, dial: Dial, value: i64) {
        self.dials.write_all_at(&value.to_ne_bytes(), offset(dial)).expect("the file is ours");
    }

    pub fn get(&self, dial: Dial) -> i64 {
        let mut bytes = [0; 8];
        self.dials.read_exact_at(&mut bytes, offset(dial)).expect("the file is ours");
        i64::from_ne_bytes(bytes)
    }
}

fn offset(dial: Dial) -> u64 {
    8 * dial as u64
}
