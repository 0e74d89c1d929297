//! `list` and `export`: the objects of a kind or a prefix, at one moment of a running world or of a backup.

use std::collections::BTreeSet;
use std::io::{BufWriter, ErrorKind, Write, stdout};

use anyhow::{Context, ensure};
use clap::value_parser;
use unzoned_api::{Handlers, Key};
use unzoned_backup::{Keys, Listing, Plan, export, list};
use unzoned_node::{Remote, Storage, json_line};

use super::disaster::{FromBackup, Reader};
use super::output::{harmless, parse_key, printable_key};
use super::target::Target;

/// The flags that say which objects.
#[derive(clap::Args)]
pub(super) struct Wanted {
    /// Only objects of this kind, such as ship
    #[arg(long)]
    kind: Option<String>,
    /// Only those whose names begin with this. Without --kind, those whose keys do
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
}

impl Wanted {
    pub fn keys(&self) -> anyhow::Result<Keys> {
        let Some(kind) = &self.kind else { return Ok(Keys::WithPrefix(self.prefix.clone())) };
        ensure!(
            !kind.is_empty() && !kind.contains('/'),
            "a kind is what comes before a key's slash: ship, for ship/7"
        );
        Ok(match self.prefix.is_empty() {
            true => Keys::OfKind(kind.clone()),
            false => Keys::WithPrefix(format!("{kind}/{}", self.prefix)),
        })
    }
}

/// The same, and where they are.
#[derive(clap::Args)]
struct Selection {
    /// The cluster's folder, or the admin addresses of some of its nodes, with commas between them
    #[arg(long)]
    cluster: Option<String>,
    #[command(flatten)]
    wanted: Wanted,
    #[command(flatten)]
    backup: FromBackup,
    #[command(flatten)]
    target: Target,
}

enum Source<'a> {
    /// This command questions the cells itself.
    Cells(Remote, Box<Plan>),
    /// A token that can only read must have a node do that.
    Node,
    Backup(Reader<'a>),
}

impl Selection {
    fn find<'a>(&self, game: &'a Handlers) -> anyhow::Result<Source<'a>> {
        if let Some(from) = &self.backup.from {
            return Reader::new(from, &self.backup.manner, game).map(Source::Backup);
        }
        let remote = match self.target.find(self.cluster()) {
            Err(_) if self.target.may_only_read(self.cluster()) => return Ok(Source::Node),
            found => found?.quiet(),
        };
        let plan = Plan { patience: self.target.patience(), ..Plan::new(remote.origin()) };
        Ok(Source::Cells(remote, plan.into()))
    }

    fn cluster(&self) -> &str {
        self.cluster.as_deref().expect("--cluster is required without --from")
    }

    fn ask_a_node(&self, path: &str, keys: &Keys, more: &[(&str, &str)]) -> anyhow::Result<String> {
        let keys = match keys {
            Keys::All => ("prefix", ""),
            Keys::WithPrefix(prefix) => ("prefix", &**prefix),
            Keys::OfKind(kind) => ("kind", &**kind),
        };
        self.target.post_to_any(self.cluster(), path, &[&[keys], more].concat())
    }
}

#[derive(clap::Args)]
pub(super) struct List {
    #[command(flatten)]
    selection: Selection,
    /// Print at most this many keys
    #[arg(long, default_value_t = 1000, value_name = "N", value_parser = value_parser!(u32).range(..=1_000_000))]
    limit: u32,
    /// Begin after this key, which is the last of the page before: as it was printed, or with --json, the key itself
    #[arg(long, value_name = "KEY")]
    after: Option<String>,
    /// Print JSON: the keys, how many there are on all pages, and whether there are more
    #[arg(long)]
    json: bool,
}

impl List {
    pub fn run(self, game: &Handlers) -> anyhow::Result<()> {
        let listing = self.list(game)?;
        if self.json {
            return print(|out| Ok(writeln!(out, "{}", harmless(&serde_json::to_string(&listing)?))?));
        }
        print(|out| Ok(listing.keys.iter().try_for_each(|key| writeln!(out, "{}", printable_key(key)))?))?;
        let advice =
            if listing.more { ". For more, raise --limit, or give the last one to --after" } else { "" };
        unzoned_node::remark!("{} of {} keys{advice}", listing.keys.len(), listing.total);
        Ok(())
    }

    fn list(&self, game: &Handlers) -> anyhow::Result<Listing> {
        let (keys, limit) = (self.selection.wanted.keys()?, self.limit as usize);
        let after = self.after.as_deref().map(|key| if self.json { Key::from(key) } else { parse_key(key) });
        match self.selection.find(game)? {
            Source::Cells(remote, plan) => {
                remote.run(list(&remote, &plan, keys, after, limit)).context("cannot list")
            }
            Source::Node => {
                let limit = limit.to_string();
                let page =
                    Vec::from_iter(after.iter().map(|it| ("after", it.as_str())).chain([("limit", &*limit)]));
                Ok(serde_json::from_str(&self.selection.ask_a_node("api/keys", &keys, &page)?)?)
            }
            Source::Backup(reader) => {
                let (mut page, mut total, mut more) = (BTreeSet::new(), 0, false);
                let count = |key: Key, _| {
                    total += u64::from(keys.has(&key));
                    if keys.has(&key) && Some(&key) > after.as_ref() {
                        page.insert(key);
                        more |= page.len() > limit && page.pop_last().is_some();
                    }
                    Ok(())
                };
                reader.run(reader.find(self.selection.backup.at)?.for_each(count))?;
                Ok(Listing { keys: page.into_iter().collect(), total, more })
            }
        }
    }
}

#[derive(clap::Args)]
pub(super) struct Export {
    #[command(flatten)]
    selection: Selection,
    /// How fast objects are fetched, from all nodes together
    #[arg(long, default_value_t = 128, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    mib_per_s: u32,
}

impl Export {
    pub fn run(self, game: &Handlers) -> anyhow::Result<()> {
        let (keys, mut count) = (self.selection.wanted.keys()?, 0_u64);
        let mut put = |out: &mut dyn Write, line: &str| {
            count += 1;
            anyhow::Ok(writeln!(out, "{}", harmless(line))?)
        };
        let source = self.selection.find(game)?;
        match &source {
            Source::Cells(remote, plan) => {
                let plan = Plan { bytes_per_s: u64::from(self.mib_per_s) << 20, ..Plan::clone(plan) };
                // A part that a node fails in is made again, so nothing is printed until all are here.
                let scratch = tempfile::tempdir().context("cannot make a temporary folder: set TMPDIR")?;
                let fetched = export(remote, Storage::Disk(scratch.path().into()), &plan, keys);
                let archive = remote.run(fetched).context("cannot export")?;
                print(|out| remote.run(archive.for_each(|key, bytes| put(out, &json_line(&key, &bytes)))))?;
            }
            Source::Node => {
                let lines = self.selection.ask_a_node("api/export", &keys, &[])?;
                print(|out| lines.lines().try_for_each(|line| put(out, line)))?;
            }
            Source::Backup(reader) => {
                let archive = reader.open(self.selection.backup.at)?;
                print(|out| {
                    reader.run(archive.for_each(|key, bytes| match keys.has(&key) {
                        true => put(out, &json_line(&key, &reader.upgrade(&key, bytes))),
                        false => Ok(()),
                    }))
                })?;
            }
        }
        unzoned_node::remark!("Exported {count} objects");
        if let Source::Backup(reader) = source { reader.finish() } else { Ok(()) }
    }
}

pub(super) fn print(write: impl FnOnce(&mut dyn Write) -> anyhow::Result<()>) -> anyhow::Result<()> {
    let mut out = BufWriter::with_capacity(256 << 10, stdout().lock());
    match write(&mut out).and_then(|()| Ok(out.flush()?)) {
        // A reader such as `head` may leave early.
        Err(error)
            if error.downcast_ref().is_some_and(|it: &std::io::Error| it.kind() == ErrorKind::BrokenPipe) =>
        {
            Ok(())
        }
        outcome => outcome.context("the output is incomplete"),
    }
}
