//! What people may edit, and so has no checksum: the cluster map, settings and traces.

use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use clap::{Args, Command, FromArgMatches};
use serde_json::json;
use tidefall_load::traffic::trace;
use unzoned_cell::Time;
use unzoned_control::local::{Addresses, ClusterFile};
use unzoned_control::{ClusterMap, Health, Planner, Policy, Profile, fuzzing};
use unzoned_node::NodeArgs;

use crate::{parts, scratch};

/// An answer of etcd, or a value inside one, or `cluster.json`. A map that decodes is given to the planner,
/// with the second part as the nodes' health.
pub fn map(input: &[u8]) -> bool {
    let mut parts = parts(input);
    let document = parts.next().unwrap_or_default();
    let health: Health = parts.next().and_then(|it| serde_json::from_slice(it).ok()).unwrap_or_default();
    let answer = json!({"kvs": [{"value": BASE64_STANDARD.encode(document)}]}).to_string();
    let maps = [fuzzing::etcd_listing(document), fuzzing::etcd_listing(answer.as_bytes())].concat();
    maps.iter().for_each(|map| plan(map.clone(), &health));
    let addresses = serde_json::from_slice::<ClusterFile>(document).map(|file| Addresses::from(&file));
    !maps.is_empty() | addresses.is_ok() | fuzzing::memory(document)
}

fn plan(mut map: ClusterMap, health: &Health) {
    let mut planner = Planner::new(Policy {
        replace_after: Duration::from_secs(1),
        reshape_after: Duration::ZERO,
        ..Policy::default()
    });
    for second in 0..4 {
        map = planner.plan(Time(second * 1_000_000), &map, health).unwrap_or(map);
        map.layout().home(&"player/1".into());
    }
    map.register(Profile { name: "newcomer".into(), ..Profile::default() });
}

/// A node's TOML file, a `--cluster` flag, or the note that a node leaves of its running handler.
pub fn settings(input: &[u8]) -> bool {
    let dir = scratch();
    let path = dir.path().join("file");
    std::fs::write(&path, input).unwrap();
    let words = ["node".as_ref(), "--config".as_ref(), path.as_os_str()];
    let matches = NodeArgs::augment_args(Command::new("node")).try_get_matches_from(words).unwrap();
    NodeArgs::from_arg_matches(&matches).is_ok_and(|args| args.0.validate().is_ok())
        | String::from_utf8_lossy(input).parse::<Addresses>().is_ok()
        | unzoned_node::fuzzing::breadcrumb(&path)
}

/// A trace, plain or compressed.
pub fn trace(input: &[u8]) -> bool {
    let dir = scratch();
    let path = dir.path().join("trace");
    std::fs::write(&path, input).unwrap();
    trace::Reader::open(&path).and_then(trace::Reader::validate).is_ok()
}
