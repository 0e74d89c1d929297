//! `history` and `diff`: what became of one object from cut to cut, and what changed in many between two times.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde_json::Value;
use unzoned_api::host::probe::Upgrades;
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
        let (mut lines, mut last, types) = (Vec::new(), None, Upgrades::of(game));
        let add = |at: Time, bytes: Option<&Bytes>| {
            let object = Shown::of(&reader, &key, bytes);
            if last.as_ref().is_none_or(|last| object.differs_from(last, &key, &types)) {
                lines.push(format!(r#"{{"at":"{at}","object":{}}}"#, object.line));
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
        let (mut count, types) = (0, Upgrades::of(game));
        print(|out| {
            for (key, values) in both.iter().filter(|(_, [before, after])| before != after) {
                let [before, after] = values.each_ref().map(|bytes| Shown::of(&reader, key, bytes.as_ref()));
                if after.differs_from(&before, key, &types) {
                    let line = format!(
                        r#"{{"key":{},"before":{},"after":{}}}"#,
                        Value::from(key.as_str()),
                        before.line,
                        after.line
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

struct Shown {
    /// The object as `export` prints it, or `null`.
    line: String,
    bytes: Option<Bytes>,
}

impl Shown {
    fn of(reader: &Reader<'_>, key: &Key, bytes: Option<&Bytes>) -> Shown {
        let bytes = bytes.map(|bytes| reader.upgrade(key, bytes.clone()));
        Shown { line: bytes.as_ref().map_or("null".into(), |bytes| json_line(key, bytes)), bytes }
    }

    /// The order of a map's entries, or of a hashed set's, does not count. The runtime's objects have values packed in them,
    /// which only their JSON shows.
    fn differs_from(&self, other: &Shown, key: &Key, types: &Upgrades) -> bool {
        let [ours, theirs] = [self, other].map(|it| serde_json::from_str::<Value>(&it.line).ok());
        let both = self.bytes.as_ref().zip(other.bytes.as_ref());
        self.line != other.line
            && (ours.is_none() || ours != theirs)
            && !both.is_some_and(|(one, other)| types.are_alike(key, one, other))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{HashMap, HashSet};

    use serde_json::json;

    use super::*;

    #[derive(unzoned_api::Object, serde::Serialize, serde::Deserialize, Clone)]
    struct Troop {
        badges: Vec<HashSet<u8>>,
        camps: HashMap<(u8, u8), u8>,
        march: Vec<u8>,
    }

    #[test]
    fn the_order_of_a_list_is_a_difference_and_that_of_a_set_or_a_map_is_none() {
        let (key, types) = (Key::new("troop", "1"), Upgrades::of(&Handlers::new()));
        let shown = |badges: [[u8; 2]; 2], camps: [u8; 2], march: [u8; 2]| {
            let plain = |it| rmpv::ext::to_value::<Value>(it).unwrap();
            let camps = rmpv::Value::Map(camps.map(|it| (plain(json!([it, it])), it.into())).into());
            let fields = [("badges", plain(json!(badges))), ("camps", camps), ("march", plain(json!(march)))];
            let mut bytes = Vec::new();
            let value = rmpv::Value::Map(fields.map(|(name, it)| (name.into(), it)).into());
            rmpv::encode::write_value(&mut bytes, &value).unwrap();
            let bytes = Bytes::from(bytes);
            Shown { line: json_line(&key, &bytes), bytes: Some(bytes) }
        };
        let first = shown([[1, 2], [3, 4]], [1, 2], [1, 2]);
        let others = [
            shown([[1, 2], [3, 4]], [2, 1], [1, 2]),
            shown([[2, 1], [4, 3]], [2, 1], [1, 2]),
            shown([[3, 4], [1, 2]], [1, 2], [1, 2]),
            shown([[1, 5], [3, 4]], [1, 2], [1, 2]),
            shown([[1, 2], [3, 4]], [1, 3], [1, 2]),
            shown([[2, 1], [3, 4]], [1, 2], [2, 1]),
        ];
        assert_eq!(
            others.map(|it| it.differs_from(&first, &key, &types)),
            [false, false, true, true, true, true]
        );
    }
}
