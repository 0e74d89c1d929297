//! Traces: traffic as a file of JSON lines, plain or compressed with zstd.
//!
//! One that was recorded from a cluster holds whatever its players sent. What is not Tidefall's is skipped.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
use tidefall::Size;

use super::Arrival;

const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];
/// A small compressed file can hold a line of any length. The longest that a player can cause is 1.5 MiB.
const MAX_LINE_BYTES: u64 = 2 << 20;
/// A larger world is not seeded on a guess.
const MAX_GUESSED_PLAYERS: u32 = 300_000;
const NO_WORLD: &str =
    r#"its first line must describe the world, as in {"players": 3000, "accounts": 12000}"#;

#[derive(Deserialize)]
struct Header {
    players: Option<u32>,
    accounts: Option<u32>,
    recorded_at: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct Line {
    t: u64,
    player: u32,
    task: String,
    #[serde(default)]
    args: Map<String, Value>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    storm: bool,
}

struct Lines(Box<dyn BufRead + Send>);

impl Lines {
    fn next(&mut self) -> Option<Result<String>> {
        let mut line = String::new();
        match self.0.by_ref().take(MAX_LINE_BYTES).read_line(&mut line) {
            Ok(0) => None,
            Ok(length) if length as u64 == MAX_LINE_BYTES => Some(Err(anyhow!("a line must be under 2 MiB"))),
            read => Some(
                read.map(|_| line.strip_prefix('\u{feff}').map(String::from).unwrap_or(line))
                    .map_err(Into::into),
            ),
        }
    }
}

/// Reads a trace, one arrival at a time.
pub struct Reader {
    pub size: Size,
    path: PathBuf,
    lines: Lines,
    line_number: u64,
    latest_us: u64,
    is_recorded: bool,
    skipped: Skipped,
}

/// The lines of a recording that cannot be played.
#[derive(Debug, Default)]
pub struct Skipped {
    pub lines: u64,
    /// What is wrong with the first of them.
    pub first: Option<anyhow::Error>,
}

impl Reader {
    pub fn open(path: &Path) -> Result<Reader> {
        Reader::open_in(path, None)
    }

    /// A recording need not describe its world. Then it is `world`, or else one just large enough for its players.
    pub fn open_in(path: &Path, world: Option<Size>) -> Result<Reader> {
        let open = || {
            let mut file = BufReader::new(File::open(path)?);
            let text: Box<dyn BufRead + Send> = match file.fill_buf()?.starts_with(&ZSTD_MAGIC) {
                true => Box::new(BufReader::new(zstd::Decoder::with_buffer(file)?)),
                false => Box::new(file),
            };
            let mut lines = Lines(text);
            let Header { players, accounts, recorded_at } =
                serde_json::from_str(&lines.next().context("it is empty")??).context(NO_WORLD)?;
            let is_recorded = recorded_at.is_some();
            let size = match (players, world) {
                (Some(players), _) => Size::new(players, accounts).map_err(anyhow::Error::msg)?,
                (None, _) if !is_recorded => bail!(NO_WORLD),
                (None, Some(world)) => world,
                (None, None) => guess_size(path, accounts)?,
            };
            let (path, skipped) = (path.into(), Skipped::default());
            anyhow::Ok(Reader { size, path, lines, line_number: 1, latest_us: 0, is_recorded, skipped })
        };
        open().with_context(|| format!("cannot read the trace {}", path.display()))
    }

    /// Reads to the end, so that a bad line shows before the run and not in it. Returns the last `t`.
    pub fn validate(mut self) -> Result<(u64, Skipped)> {
        self.try_for_each(|arrival| arrival.map(drop))?;
        Ok((self.latest_us, self.skipped))
    }

    /// The inner error is a well-formed line that is not one of Tidefall's.
    fn parse(&mut self, text: &str) -> Result<Result<Arrival>> {
        let Line { t, player, task, mut args, storm } = match serde_json::from_str(text) {
            Err(error) if error.is_data() => return Ok(Err(error.into())),
            line => line?,
        };
        ensure!(t >= self.latest_us, "t goes back from {} to {t}; sort the lines by t", self.latest_us);
        self.latest_us = t;
        if player >= self.size.players {
            return Ok(Err(anyhow!("player {player} is not one of the {} online", self.size.players)));
        }
        // The players of a trace do not listen, so they have no use for their sectors' channels.
        if task == "sail" {
            args.remove("chat");
        }
        let task = serde_json::from_value(json!({ task: args })).map_err(Into::into);
        Ok(task.map(|task| Arrival { due_us: t, player, task, storm }))
    }

    fn place(&self) -> String {
        format!("{}, line {}", self.path.display(), self.line_number)
    }
}

impl Iterator for Reader {
    type Item = Result<Arrival>;

    fn next(&mut self) -> Option<Result<Arrival>> {
        loop {
            self.line_number += 1;
            let parsed = match self.lines.next()? {
                Ok(text) if text.trim().is_empty() => continue,
                Ok(text) => self.parse(&text),
                Err(error) => Err(error),
            };
            match parsed {
                Ok(Err(foreign)) if self.is_recorded => {
                    self.skipped.lines += 1;
                    self.skipped.first =
                        self.skipped.first.take().or_else(|| Some(foreign.context(self.place())));
                }
                parsed => return Some(parsed.flatten().with_context(|| self.place())),
            }
        }
    }
}

fn guess_size(path: &Path, accounts: Option<u32>) -> Result<Size> {
    let mut arrivals =
        Reader::open_in(path, Some(Size { players: u32::MAX, accounts: u32::MAX, shrunk: false }))?;
    let players = arrivals.try_fold(2, |players, arrival| arrival.map(|it| players.max(it.player + 1)))?;
    ensure!(
        players <= MAX_GUESSED_PLAYERS,
        "it does not say how large its world is; seed one first, with `seed --players P`"
    );
    Size::new(players, accounts).map_err(anyhow::Error::msg)
}

/// Writes a trace, compressed if its name ends in `.zst`. Returns how many tasks it holds.
pub fn write(path: &Path, size: Size, arrivals: impl Iterator<Item = Arrival>) -> Result<u64> {
    let write = || {
        let file = File::create(path)?;
        if path.extension().is_none_or(|extension| extension != "zst") {
            return write_lines(file, size, arrivals);
        }
        let mut encoder = zstd::Encoder::new(file, zstd::DEFAULT_COMPRESSION_LEVEL)?;
        let tasks = write_lines(&mut encoder, size, arrivals)?;
        encoder.finish()?;
        Ok(tasks)
    };
    write().with_context(|| format!("cannot write the trace {}", path.display()))
}

fn write_lines(out: impl Write, size: Size, arrivals: impl Iterator<Item = Arrival>) -> Result<u64> {
    let mut out = BufWriter::new(out);
    writeln!(out, "{}", serde_json::to_string(&size)?)?;
    let mut tasks = 0;
    for Arrival { due_us, player, task, storm } in arrivals {
        let Value::Object(args) = serde_json::to_value(&task)?[task.name()].take() else {
            bail!("the arguments of {task:?} are not a map");
        };
        serde_json::to_writer(&mut out, &Line { t: due_us, player, task: task.name().into(), args, storm })?;
        writeln!(out)?;
        tasks += 1;
    }
    out.flush()?;
    Ok(tasks)
}
