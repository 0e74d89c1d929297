//! `list`, `export` and `versions`: the objects of a kind or a prefix, at one moment of a running world or of a backup.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufWriter, ErrorKind, Write, stdout};

use anyhow::{Context, ensure};
use clap::value_parser;
use unzoned_api::host::Stored;
use unzoned_api::{Bytes, Handlers, Key};
use unzoned_backup::{Keys, Listing, PageStart, Plan, export, list};
use unzoned_node::{Remote, Storage, json_line};

use super::disaster::{FromBackup, Reader};
use super::entries;
use super::output::{harmless, parse_key, printable_key, table};
use super::target::Target;
use super::upgrading::Upgrading;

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
                remote.run(list(&remote, &plan, keys, PageStart::After(after), limit)).context("cannot list")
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

/// An object, as far as its source gives it.
pub(super) enum Object<'a> {
    Stored(Key, Bytes),
    /// A node has made the line already.
    Printed(Heading, &'a str),
}

#[derive(serde::Deserialize)]
pub(super) struct Heading {
    key: Key,
    version: u16,
}

impl Object<'_> {
    pub fn key(&self) -> &Key {
        let (Object::Stored(key, _) | Object::Printed(Heading { key, .. }, _)) = self;
        key
    }

    fn version(&self) -> u16 {
        match self {
            Object::Stored(_, bytes) => Stored::of(bytes).version,
            Object::Printed(heading, _) => heading.version,
        }
    }

    pub fn line(&self) -> String {
        match self {
            Object::Stored(key, bytes) => json_line(key, bytes),
            Object::Printed(_, line) => (*line).into(),
        }
    }

    fn upgraded(self, upgrade: impl FnOnce(&Key, Bytes) -> Bytes) -> Self {
        let Object::Stored(key, bytes) = self else { return self };
        let bytes = upgrade(&key, bytes);
        Object::Stored(key, bytes)
    }
}

/// Makes a pass over the objects of one moment.
pub(super) type Objects<'a> =
    dyn Fn(&mut dyn FnMut(Object<'_>) -> anyhow::Result<()>) -> anyhow::Result<()> + 'a;

/// The flags of a command that fetches whole objects.
#[derive(clap::Args)]
struct Fetch {
    #[command(flatten)]
    selection: Selection,
    /// How fast objects are fetched, from all nodes together
    #[arg(long, default_value_t = 128, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    mib_per_s: u32,
}

impl Fetch {
    /// A part that a node fails in is made again, so `read` is called only once all are here.
    fn run(
        &self,
        source: &Source<'_>,
        keys: Keys,
        read: impl FnOnce(&Objects<'_>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        match source {
            Source::Cells(remote, plan) => {
                let plan = Plan { bytes_per_s: u64::from(self.mib_per_s) << 20, ..Plan::clone(plan) };
                let scratch = tempfile::tempdir().context("cannot make a temporary folder: set TMPDIR")?;
                let fetched = export(remote, Storage::Disk(scratch.path().into()), &plan, keys);
                let archive = remote.run(fetched).context("cannot export")?;
                read(&|visit| remote.run(archive.for_each(|key, bytes| visit(Object::Stored(key, bytes)))))
            }
            Source::Node => {
                let lines = self.selection.ask_a_node("api/export", &keys, &[])?;
                read(&|visit| {
                    lines.lines().try_for_each(|it| visit(Object::Printed(serde_json::from_str(it)?, it)))
                })
            }
            Source::Backup(reader) => {
                let archive = reader.open(self.selection.backup.at)?;
                read(&|visit| {
                    reader.run(archive.for_each(|key, bytes| match keys.has(&key) {
                        true => visit(Object::Stored(key, bytes)),
                        false => Ok(()),
                    }))
                })
            }
        }
    }
}

#[derive(clap::Args)]
pub(super) struct Export {
    #[command(flatten)]
    fetch: Fetch,
    /// Print objects as this build's types and upgrades read them, and not as they are stored. With --from that is the default
    #[arg(long, conflicts_with = "raw")]
    current: bool,
    /// Print the entries of one map, as they are stored: @map/NAME, or @sorted/NAME for a sorted or ranked one
    #[arg(long, value_name = "KEY", conflicts_with_all = ["kind", "prefix", "current"])]
    collection: Option<String>,
}

impl Export {
    pub fn run(self, game: &Handlers) -> anyhow::Result<()> {
        let (selection, root) = (&self.fetch.selection, self.collection.as_deref().map(parse_key));
        root.iter().try_for_each(entries::check_root)?;
        let keys = if root.is_some() { Keys::WithPrefix("@".into()) } else { selection.wanted.keys()? };
        let (source, current) = (selection.find(game)?, self.current.then(|| Upgrading::new(game)));
        ensure!(
            !(self.current && matches!(source, Source::Node)),
            "--current needs the stored bytes, which a token that can only read is not given: use the admin's, or --from a backup"
        );
        let upgrade = |key: &Key, bytes| match (&source, &current) {
            (Source::Backup(reader), _) => reader.upgrade(key, bytes),
            (_, Some(current)) => current.upgrade(key, bytes),
            (_, None) => bytes,
        };
        let mut count = 0_u64;
        self.fetch.run(&source, keys, |objects| {
            print(|out| {
                let mut put = |line: &str| {
                    count += 1;
                    Ok(writeln!(out, "{}", harmless(line))?)
                };
                match &root {
                    Some(root) => entries::for_each(objects, root, put),
                    None => objects(&mut |object| put(&object.upgraded(upgrade).line())),
                }
            })
        })?;
        unzoned_node::remark!("Exported {count} {}", if root.is_some() { "entries" } else { "objects" });
        current.map_or(Ok(()), |it| it.finish("leave out --current"))?;
        if let Source::Backup(reader) = source { reader.finish() } else { Ok(()) }
    }
}

#[derive(clap::Args)]
pub(super) struct Versions {
    #[command(flatten)]
    fetch: Fetch,
}

impl Versions {
    pub fn run(self, game: &Handlers) -> anyhow::Result<()> {
        let (selection, mut counts) = (&self.fetch.selection, BTreeMap::<(String, u16), u64>::new());
        self.fetch.run(&selection.find(game)?, selection.wanted.keys()?, |objects| {
            objects(&mut |object| {
                if !object.key().kind().starts_with(['@', '$']) {
                    *counts.entry((object.key().kind().into(), object.version())).or_default() += 1;
                }
                Ok(())
            })
        })?;
        let rows = counts
            .iter()
            .map(|((kind, version), count)| vec![kind.clone(), version.to_string(), count.to_string()]);
        print(|out| Ok(writeln!(out, "{}", table(["KIND", "VERSION", "OBJECTS"], rows))?))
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
