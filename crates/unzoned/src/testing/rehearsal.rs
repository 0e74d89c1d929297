//! Starts a handler in the ways that a cluster might, and insists that they come to the same.
//!
//! Each attempt has the same arguments, clock, random numbers and minted keys, so any difference comes from
//! something that is not in the world's bytes. In a cluster, that would show only when an object moved or a
//! node failed.

use std::collections::BTreeMap;

use rmpv::Value as Packed;
use unzoned_api::Key;
use unzoned_api::host::{Call, Effects, Logic, MAX_OBJECTS, Rejection};

use super::shelf::{Attempt, Scene, Shelf};

type Outcome = Result<Effects, Rejection>;

/// Enough for a task to miss each object that it may touch twice: to read it, and then to write it.
const MAX_ATTEMPTS: usize = 2 * MAX_OBJECTS + 1;
const SHOWN_CHARS: usize = 600;
const SHOWN_KEYS: usize = 4;

/// Makes the attempts that do not count, and returns the outcome that the one which counts must match.
///
/// Every object begins elsewhere. An attempt that misses one is abandoned, and the next has it.
#[track_caller]
pub(super) fn rehearse(
    task: &str,
    logic: &dyn Logic,
    call: &Call<'_>,
    id: Option<&Key>,
    shelf: &Shelf,
) -> Outcome {
    let (mut fetched, mut misses) = (BTreeMap::new(), Vec::new());
    for _ in 0..MAX_ATTEMPTS {
        let mut attempt = Attempt::new(shelf, Scene::Elsewhere { fetched: &fetched });
        attempt.id = id.cloned();
        let outcome = logic.run(call, &mut attempt);
        let missed = attempt.missed;
        let Some((first, _)) = missed.first() else { return outcome };
        misses.push(first.to_string());
        for (key, access) in missed {
            fetched.entry(key).and_modify(|granted| *granted = access.max(*granted)).or_insert(access);
        }
    }
    panic!(
        "`{task}` never settles, so on a cluster it would never commit. It was started {MAX_ATTEMPTS} times, and \
         each time it wanted an object that it had not wanted before. The last were: {}\n\
         A handler starts again whenever an object has to be fetched, and must then name the same objects. Take \
         names from the arguments, from objects or from `tx`, and never from a global variable, the system's \
         clock or `rand::rng()`.",
        misses[MAX_ATTEMPTS - SHOWN_KEYS..].join(", ")
    );
}

#[track_caller]
pub(super) fn insist_on_same(task: &str, rehearsed: &Outcome, counted: &Outcome) {
    let (first, second) = (parts(rehearsed), parts(counted));
    for part in first.keys().chain(second.keys()) {
        let (first, second) = (first.get(part), second.get(part));
        if first == second || first.map(Part::unordered) == second.map(Part::unordered) {
            continue;
        }
        let show = |part: Option<&Part>| -> String {
            part.map_or("nothing".into(), Part::show).chars().take(SHOWN_CHARS).collect()
        };
        panic!(
            "`{task}` was started twice on the same world, and did different things. They differ in {part}:\n  \
             with objects read from their bytes: {}\n  with objects as they were written:  {}\n\
             Either the handler uses something besides `tx`, such as a global variable, the system's clock or \
             `rand::rng()`, or an object holds data that serde does not store, such as a #[serde(skip)] field.",
            show(first),
            show(second)
        );
    }
}

#[derive(PartialEq)]
enum Part<'a> {
    Words(String),
    Bytes(&'a [u8]),
}

/// All that an attempt did, by name.
fn parts(outcome: &Outcome) -> BTreeMap<String, Part<'_>> {
    let (answer, writes) = match outcome {
        Ok(effects) => (Part::Bytes(&effects.reply), &effects.writes[..]),
        Err(rejection) => (Part::Words(rejection.to_string()), &[][..]),
    };
    let writes = writes.iter().map(|(key, value)| {
        let part = value.as_ref().map_or(Part::Words("deleted".into()), |value| Part::Bytes(value.bytes()));
        (format!("the object {key}"), part)
    });
    writes.chain([("the answer".into(), answer)]).collect()
}

impl Part<'_> {
    fn show(&self) -> String {
        self.render(Packed::to_string)
    }

    /// Two equal `HashMap`s or `HashSet`s are encoded in different orders, and that breaks no promise.
    fn unordered(&self) -> String {
        self.render(sorted)
    }

    fn render(&self, render: fn(&Packed) -> String) -> String {
        match self {
            Part::Words(words) => words.clone(),
            Part::Bytes(bytes) => {
                let mut rest = *bytes;
                match rmpv::decode::read_value(&mut rest) {
                    Ok(value) if rest.is_empty() => render(&value),
                    _ => bytes.escape_ascii().to_string(),
                }
            }
        }
    }
}

fn sorted(value: &Packed) -> String {
    let mut items: Vec<String> = match value {
        Packed::Array(items) => items.iter().map(sorted).collect(),
        Packed::Map(pairs) => pairs.iter().map(|(key, value)| sorted(key) + ":" + &sorted(value)).collect(),
        Packed::Binary(bytes) => return sorted_within(bytes).unwrap_or_else(|| value.to_string()),
        plain => return plain.to_string(),
    };
    items.sort_unstable();
    format!("[{}]", items.join(","))
}

/// The runtime keeps a collection's values, a timer's arguments, messages, events and looks as MessagePack, one or
/// several end to end. A request's body may be JSON.
fn sorted_within(mut bytes: &[u8]) -> Option<String> {
    if let Ok(json @ (Packed::Array(_) | Packed::Map(_))) = serde_json::from_slice(bytes) {
        return Some(format!("json({})", sorted(&json)));
    }
    let mut values = Vec::new();
    while !bytes.is_empty() {
        values.push(sorted(&rmpv::decode::read_value(&mut bytes).ok()?));
    }
    Some(format!("packed({})", values.join(",")))
}
