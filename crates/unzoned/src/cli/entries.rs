//! The entries of a map, put together from the objects of its tree.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::value::RawValue;
use unzoned_api::Key;

use super::export::Objects;

const ROOT_KINDS: [&str; 2] = ["@map", "@sorted"];
const NODE_KIND: &str = "@node";

#[derive(Deserialize)]
struct Line {
    value: Node,
}

#[derive(Deserialize)]
struct Node {
    keys: Vec<Box<RawValue>>,
    values: Vec<Box<RawValue>>,
    children: Vec<String>,
}

pub(super) fn check_root(root: &Key) -> Result<()> {
    ensure!(
        ROOT_KINDS.contains(&root.kind()),
        "a collection is @map/NAME for a Map, and @sorted/NAME for a SortedMap or a RankedMap. A queue cannot be exported so"
    );
    Ok(())
}

/// Gives each entry as a line of JSON, in the map's order. It takes one pass over the objects for each level of the tree.
pub(super) fn for_each(
    objects: &Objects<'_>,
    root: &Key,
    mut put: impl FnMut(&str) -> Result<()>,
) -> Result<()> {
    let mut level = vec![root.clone()];
    while !level.is_empty() {
        let (wanted, mut found) = (HashSet::<&Key>::from_iter(&level), HashMap::new());
        objects(&mut |object| {
            if wanted.contains(object.key()) {
                found.insert(object.key().clone(), serde_json::from_str::<Line>(&object.line())?.value);
            }
            Ok(())
        })?;
        let mut below = Vec::new();
        for key in &level {
            let node = found
                .get(key)
                .with_context(|| format!("{key} does not exist. An empty map has no object"))?;
            below.extend(node.children.iter().map(|name| Key::new(NODE_KIND, name)));
            for (key, value) in node.keys.iter().zip(&node.values) {
                put(&format!(r#"{{"key":{key},"value":{value}}}"#))?;
            }
        }
        level = below;
    }
    Ok(())
}
