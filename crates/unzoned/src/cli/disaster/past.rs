//! `history` and `diff`: what became of one object from cut to cut, and what changed in many between two times.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde_json::Value;
use unzoned_api::prelude::Bytes;
use unzoned_api::{Handlers, Key};
use unzoned_backup::{Archive, Time, Timeline};
use unzoned_node::json_line;

use super::reading::{Manner, Reader};
use crate::cli::export::{Wanted, print};
use crate::cli::output::{harmless, parse_key};

#[derive(clap::Args)]
pub(in crate::cli) struct History {
    /// The object's kind and name, such as ship/7
    key: String,
    /// The folder of `backup --follow`, or s3://BUCKET/FOLDER
    #[arg(long, value_name = "DIR|URL")]
    from: String,
    /// Begin with the last cut at or before this time, such as 2027-01-31T14:02:00Z [default: the first of all]
    #[arg(long, value_name = "TIME")]
    since: Option<Time>,
    /// End with the last cut at or before this time [default: the last of all]
    #[arg(long, value_name = "TIME")]
    until: Option<Time>,
    #[command(flatten)]
    manner: Manner,
}

impl History {
    pub fn run(self, game: &Handlers) -> Result<()> {
        let (reader, key) = (Reader::new(&self.from, &self.manner, game)?, parse_key(&self.key));
        reader.check_game(&reader.run(Archive::at(&reader.folder, self.since))?.manifest)?;
        let (mut lines, mut last) = (Vec::new(), None);
        let add = |at: Time, bytes: Option<&Bytes>| {
            let object = Shown::of(&reader, &key, bytes);
            if last.as_ref().is_none_or(|last| object.differs_from(last)) {
                lines.push(format!(r#"{{"at":"{at}","object":{}}}"#, object.0));
            }
            last = Some(object);
            Ok(())
        };
        let history = async {
            Timeline::read(&reader.folder).await?.history(&key, (self.since, self.until), add).await
        };
        reader.run(history)?;
        print(|out| Ok(lines.iter().try_for_each(|line| writeln!(out, "{}", harmless(line)))?))?;
        reader.finish()
    }
}

#[derive(clap::Args)]
pub(in crate::cli) struct Diff {
    /// The folder of `backup --follow`, or s3://BUCKET/FOLDER
    #[arg(long, value_name = "DIR|URL")]
    from: String,
    /// Compare the last cut at or before this time, such as 2027-01-31T14:02:00Z
    #[arg(long, value_name = "TIME")]
    since: Time,
    /// With the last cut at or before this one [default: the last of all]
    #[arg(long, value_name = "TIME")]
    until: Option<Time>,
    #[command(flatten)]
    wanted: Wanted,
    #[command(flatten)]
    manner: Manner,
}

impl Diff {
    pub fn run(self, game: &Handlers) -> Result<()> {
        ensure!(self.until.is_none_or(|until| self.since <= until), "--until is before --since");
        let (reader, keys) = (Reader::new(&self.from, &self.manner, game)?, self.wanted.keys()?);
        let mut both = BTreeMap::<Key, [Option<Bytes>; 2]>::new();
        for (side, at) in [Some(self.since), self.until].into_iter().enumerate() {
            let keep = |key: Key, bytes| {
                if keys.has(&key) {
                    both.entry(key).or_default()[side] = Some(bytes);
                }
                Ok(())
            };
            reader.run(reader.find(at)?.for_each(keep))?;
        }
        let mut count = 0;
        print(|out| {
            for (key, values) in both.iter().filter(|(_, [before, after])| before != after) {
                let [before, after] = values.each_ref().map(|bytes| Shown::of(&reader, key, bytes.as_ref()));
                if after.differs_from(&before) {
                    let line = format!(
                        r#"{{"key":{},"before":{},"after":{}}}"#,
                        Value::from(key.as_str()),
                        before.0,
                        after.0
                    );
                    writeln!(out, "{}", harmless(&line))?;
                    count += 1;
                }
            }
            Ok(())
        })?;
        unzoned_node::remark!("{count} of {} objects differ", both.len());
        reader.finish()
    }
}

/// An object as `export` prints it, or `null`.
struct Shown(String);

impl Shown {
    fn of(reader: &Reader<'_>, key: &Key, bytes: Option<&Bytes>) -> Shown {
        Shown(bytes.map_or("null".into(), |bytes| json_line(key, &reader.upgrade(key, bytes.clone()))))
    }

    /// The order of a map's entries does not count.
    fn differs_from(&self, other: &Shown) -> bool {
        let [ours, theirs] = [self, other].map(|it| serde_json::from_str::<Value>(&it.0).ok());
        self.0 != other.0 && (ours.is_none() || ours != theirs)
    }
}
