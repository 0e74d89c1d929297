//! What one machine brings back from a run, and how several of those become one.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::fleet::Summary;
use crate::fleet::run::Stay;
use crate::model::Model;
use crate::play::{Played, Script, Share};
use crate::report::Machine;
use crate::servers::NodeLoad;

/// The files are for passing between copies of one build, and have no lasting format.
const HEADING: &str = concat!("tidefall-load ", env!("CARGO_PKG_VERSION"), "\n");

#[derive(Debug, Serialize, Deserialize)]
pub struct Part {
    pub script: Script,
    pub share: Share,
    pub start_unix_us: u64,
    pub stay: Stay,
    pub played: Played,
    pub machines: Vec<Machine>,
    /// The first part reads the world before the run, and watches the servers during it.
    pub opening: Option<Model>,
    pub nodes: Vec<NodeLoad>,
}

impl Part {
    /// Joins all the parts of one run.
    pub fn merge(mut parts: Vec<Part>) -> Result<Part> {
        parts.sort_by_key(|part| part.share.index);
        Share::check_whole(parts.iter().map(|part| part.share))?;
        let mut parts = parts.into_iter();
        let mut whole = parts.next().context("there are no parts to merge")?;
        for part in parts {
            ensure!(
                whole.script.is_same_as(&part.script) && part.start_unix_us == whole.start_unix_us,
                "part {} is from another run than part 1; all need the same flags, but for --part",
                part.share.index + 1
            );
            whole.played.absorb(part.played);
            whole.machines.extend(part.machines);
        }
        Ok(Part { share: Share::ALL, ..whole })
    }
}

/// Says in a file's heading what it holds.
pub trait Saved: Serialize + DeserializeOwned {
    const WHAT: &str;
}

impl Saved for Part {
    const WHAT: &str = "a part of a run";
}

impl Saved for Played {
    const WHAT: &str = "a worker's history";
}

impl Saved for Summary {
    const WHAT: &str = "a summary";
}

pub fn save<T: Saved>(path: &Path, value: &T) -> Result<()> {
    let save = || {
        // Whoever finds the file can take it for finished.
        let unfinished = path.with_added_extension("unfinished");
        let mut encoder = zstd::Encoder::new(File::create(&unfinished)?, 1)?;
        encoder.include_checksum(true)?;
        let mut out = BufWriter::new(&mut encoder);
        out.write_all([HEADING, T::WHAT].concat().as_bytes())?;
        postcard::to_io(value, out)?.flush()?;
        encoder.finish()?;
        anyhow::Ok(std::fs::rename(unfinished, path)?)
    };
    save().with_context(|| format!("cannot write {}", path.display()))
}

pub fn load<T: Saved>(path: &Path) -> Result<T> {
    let load = || {
        let bytes = zstd::decode_all(File::open(path)?)?;
        let body = bytes.strip_prefix(HEADING.as_bytes()).context("another program or version wrote it")?;
        let body = body.strip_prefix(T::WHAT.as_bytes()).context("it is another kind of file")?;
        anyhow::Ok(postcard::from_bytes(body)?)
    };
    load().with_context(|| format!("cannot read {} as {}", path.display(), T::WHAT))
}
