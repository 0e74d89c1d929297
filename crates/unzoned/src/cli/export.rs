//! `list` and `export`: the objects of a kind or a prefix, at one moment of a running world.

use std::io::{BufWriter, ErrorKind, Write, stdout};

use anyhow::{Context, ensure};
use clap::value_parser;
use unzoned_api::Key;
use unzoned_backup::{Keys, Plan, export, list};
use unzoned_node::{Remote, Storage, json_line};

use super::output::{harmless, parse_key, printable_key};
use super::target::Target;

/// The flags that say which objects.
#[derive(clap::Args)]
struct Selection {
    /// The cluster's folder, or the admin addresses of some of its nodes, with commas between them
    #[arg(long)]
    cluster: String,
    /// Only objects of this kind, such as ship
    #[arg(long)]
    kind: Option<String>,
    /// Only those whose names begin with this. Without --kind, those whose keys do
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
    #[command(flatten)]
    target: Target,
}

impl Selection {
    fn find(self) -> anyhow::Result<(Remote, Plan, Keys)> {
        let keys = match self.kind {
            None => Keys::WithPrefix(self.prefix),
            Some(kind) => {
                ensure!(
                    !kind.is_empty() && !kind.contains('/'),
                    "a kind is what comes before a key's slash: ship, for ship/7"
                );
                if self.prefix.is_empty() {
                    Keys::OfKind(kind)
                } else {
                    Keys::WithPrefix(format!("{kind}/{}", self.prefix))
                }
            }
        };
        let remote = self.target.find(&self.cluster)?.quiet();
        let plan = Plan { patience: self.target.patience(), ..Plan::new(remote.origin()) };
        Ok((remote, plan, keys))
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
    pub fn run(self) -> anyhow::Result<()> {
        let (remote, plan, keys) = self.selection.find()?;
        let after = self.after.as_deref().map(|key| if self.json { Key::from(key) } else { parse_key(key) });
        let listing =
            remote.run(list(&remote, &plan, keys, after, self.limit as usize)).context("cannot list")?;
        if self.json {
            return print(|out| Ok(writeln!(out, "{}", harmless(&serde_json::to_string(&listing)?))?));
        }
        print(|out| Ok(listing.keys.iter().try_for_each(|key| writeln!(out, "{}", printable_key(key)))?))?;
        let advice =
            if listing.more { ". For more, raise --limit, or give the last one to --after" } else { "" };
        unzoned_node::remark!("{} of {} keys{advice}", listing.keys.len(), listing.total);
        Ok(())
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
    pub fn run(self) -> anyhow::Result<()> {
        let (remote, plan, keys) = self.selection.find()?;
        let plan = Plan { bytes_per_s: u64::from(self.mib_per_s) << 20, ..plan };
        // A part that a node fails in is made again, so nothing is printed until all are here.
        let scratch = tempfile::tempdir().context("cannot make a temporary folder: set TMPDIR")?;
        let fetched = export(&remote, Storage::Disk(scratch.path().into()), &plan, keys);
        let archive = remote.run(fetched).context("cannot export")?;
        print(|out| {
            remote.run(
                archive.for_each(|key, bytes| Ok(writeln!(out, "{}", harmless(&json_line(&key, &bytes)))?)),
            )
        })?;
        unzoned_node::remark!("Exported {} objects", archive.manifest.objects());
        Ok(())
    }
}

fn print(write: impl FnOnce(&mut dyn Write) -> anyhow::Result<()>) -> anyhow::Result<()> {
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
