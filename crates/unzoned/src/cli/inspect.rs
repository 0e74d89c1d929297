//! `inspect`: one object's committed value and where it is, or its value in a backup.

use anyhow::ensure;
use bytesize::ByteSize;
use unzoned_api::{Handlers, Key};
use unzoned_node::{AdminAccess, Inspection, Stored, Whereabouts};

use super::admin::Admin;
use super::disaster::{FromBackup, Reader};
use super::output;

const MAX_LINE: usize = 200;
const NO_SUCH_OBJECT: &str = "there is no such object: a key is a kind and a name, as in ship/7";

#[derive(clap::Args)]
pub(super) struct Inspect {
    /// The object's kind and name, such as ship/7. Sessions are '$s/NAME', and timers '$timer/NAME'
    key: String,
    /// The folder of `cluster up` or `dev`, or the admin addresses of some nodes with commas between them
    #[arg(long, value_name = "DIR|ADDRESSES")]
    cluster: Option<String>,
    #[command(flatten)]
    backup: FromBackup,
    /// Print JSON, with long strings whole
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    access: AdminAccess,
}

impl Inspect {
    pub fn run(self, game: &Handlers) -> anyhow::Result<()> {
        let key = output::parse_key(&self.key);
        if let Some(from) = &self.backup.from {
            return self.in_backup(&Reader::new(from, &self.backup.manner, game)?, &key);
        }
        let cluster = self.cluster.expect("--cluster is required without --from").parse()?;
        let answer =
            Admin::new(&self.access, &cluster)?.ask_any(&cluster, "api/object", &[("key", key.as_str())])?;
        let inspection: Inspection = serde_json::from_str(&answer)?;
        ensure!(self.json || inspection.stored.is_some(), NO_SUCH_OBJECT);
        output::print(&if self.json { output::pretty(&answer) } else { describe(&inspection) })?;
        Ok(())
    }

    fn in_backup(&self, reader: &Reader<'_>, key: &Key) -> anyhow::Result<()> {
        #[derive(serde::Serialize)]
        struct Found<'a> {
            key: &'a Key,
            at: String,
            stored: Option<Stored>,
        }

        let archive = reader.find(self.backup.at)?;
        let stored = reader.run(archive.get(key))?.map(|bytes| Stored::of(key, &reader.upgrade(key, bytes)));
        let found = Found { key, at: archive.manifest.taken().to_string(), stored };
        output::print(&match &found.stored {
            _ if self.json => output::pretty(&serde_json::to_string(&found)?),
            None => anyhow::bail!(NO_SUCH_OBJECT),
            Some(stored) => {
                let facts = [vec!["at".into(), found.at], vec!["size".into(), size(stored)]];
                let facts = output::table(["object", &output::printable_key(key)], facts.into_iter());
                format!("{facts}\n\n{}", abridged(&output::pretty(stored.value.get())))
            }
        })?;
        reader.finish()
    }
}

fn size(stored: &Stored) -> String {
    format!("{}, as version {} of its type", ByteSize(stored.bytes as u64), stored.version)
}

fn describe(inspection: &Inspection) -> String {
    let Inspection { key, slot, home, owner, borrower, may_lag, copies, weight, pinned, stored } = inspection;
    let place = |Whereabouts { cell, node }: &Whereabouts| match node {
        Some(node) => format!("cell {cell}, led by {node}"),
        None => format!("cell {cell}"),
    };
    let copies = Vec::from_iter(copies.iter().map(ToString::to_string)).join(", ");
    let mut facts = vec![
        ["owner".into(), place(owner)],
        ["home".into(), format!("cell {home}, slot {slot}")],
        ["lent to".into(), borrower.as_ref().map_or("nobody".into(), place)],
        ["copies in".into(), if copies.is_empty() { "no cell".into() } else { format!("cells {copies}") }],
        [
            "weight".into(),
            format!("{weight:.1}{}", if *pinned { ", and tasks are waiting for it" } else { "" }),
        ],
    ];
    facts.extend(stored.iter().map(|stored| ["size".into(), size(stored)]));
    let mut parts =
        vec![output::table(["object", &output::printable_key(key)], facts.into_iter().map(Vec::from))];
    parts.extend(
        may_lag.then(|| "The borrower did not answer. This is the committed value that it was lent.".into()),
    );
    parts.extend(stored.iter().map(|stored| abridged(&output::pretty(stored.value.get()))));
    parts.join("\n\n")
}

/// One long string must not push all other fields off the screen.
fn abridged(json: &str) -> String {
    let line = |line: &str| match line.chars().count() {
        ..=MAX_LINE => line.into(),
        length => format!("{line:.60}… ({} more with --json)", length - 60),
    };
    Vec::from_iter(json.lines().map(line)).join("\n")
}
