//! What only a value can show: which numbers and texts a game's own code takes, and which names a struct writes and never reads.

use std::collections::{BTreeMap, BTreeSet};

use rmpv::Value;
use serde::{Deserialize, Serialize};
use unzoned_api::host::probe::{Leaf, Step, StoredType};

/// Their types do not change with a game's release.
const LIBRARIES: [&str; 10] =
    ["core", "std", "alloc", "unzoned_api", "smol_str", "chrono", "time", "jiff", "uuid", "url"];
const MAX_TEXT_BYTES: i64 = 300;

/// One step into a whole sample.
#[derive(Clone)]
pub(super) struct Turn {
    /// See [`StoredType::written`].
    pub step: Step<'static>,
    pub way: Way,
}

/// Where a step leads in what is written.
#[derive(Clone)]
pub(super) enum Way {
    /// Into an option or a wrapper.
    Same,
    Item(usize),
    Key,
    Value,
    Named(Vec<String>),
}

/// What the game's own code makes of the samples. Outlines are compared across releases, so those never change.
#[derive(Serialize, Deserialize, PartialEq)]
pub(super) struct Taken {
    /// The stretches of numbers, or of the lengths of texts, that are read and then told from the one before.
    stretches: Vec<(i64, i64)>,
    /// Of a text that takes no sample, as an enum's name does. It is empty unless it says which texts those are.
    schemas: BTreeMap<String, serde_json::Value>,
}

impl Taken {
    /// `None` for other values than integers and texts, and if all samples are taken.
    pub fn of(
        stored: StoredType,
        (path, turns): (&[Step], &[Turn]),
        word: &str,
        schemas: impl FnOnce() -> BTreeMap<String, serde_json::Value>,
    ) -> Option<Taken> {
        let is_text = word == "a string";
        let samples = if is_text { (0..=MAX_TEXT_BYTES).collect() } else { numbers(word)? };
        let (steps, text) = (steps(turns), "a".repeat(MAX_TEXT_BYTES as usize));
        let (mut stretches, mut before, mut is_open) = (Vec::<(i64, i64)>::new(), None, false);
        for &sample in &samples {
            let leaf = if is_text { Leaf::Text(&text[..sample as usize]) } else { Leaf::Number(sample) };
            let is_read = (stored.takes)(path, leaf);
            let written = is_read.then(|| (stored.written)(&steps, Some(leaf))).flatten();
            let is_taken = is_read && (written.is_none() || written != before);
            match stretches.last_mut() {
                Some(last) if is_taken && is_open => last.1 = sample,
                _ => stretches.extend(is_taken.then_some((sample, sample))),
            }
            (before, is_open) = (written, is_taken);
        }
        if stretches == [(*samples.first()?, *samples.last()?)] {
            return None;
        }
        let mut taken = Taken { stretches, schemas: BTreeMap::new() };
        if is_text && taken.is_closed() {
            let schemas = schemas();
            let mut keywords = schemas.values().filter_map(|it| it.as_object()).flat_map(|it| it.keys());
            if keywords.any(|it| ["enum", "oneOf", "const", "pattern", "format"].contains(&&**it)) {
                taken.schemas = schemas;
            }
        }
        Some(taken)
    }

    /// One that is taken may stand for all others, as with an enum that has a variant for the rest.
    fn is_closed(&self) -> bool {
        matches!(self.stretches[..], [] | [(0, 0)])
    }

    /// Whether nothing is known of what it takes.
    pub fn is_hidden(&self, is_text: bool) -> bool {
        self.schemas.is_empty() && if is_text { self.is_closed() } else { self.stretches.is_empty() }
    }

    pub fn has_the_schema_of(&self, other: &Taken) -> bool {
        self.schemas == other.schemas
    }

    pub fn is_within(&self, other: &Taken) -> bool {
        (self.stretches.iter()).all(|it| other.stretches.iter().any(|wide| wide.0 <= it.0 && it.1 <= wide.1))
    }
}

/// Whether the game's own code may refuse or change the values of this Rust type.
pub(super) fn is_games_own(rust: &str) -> bool {
    let inner = rust.rsplit('<').next().unwrap_or(rust);
    inner.split_once("::").is_some_and(|(library, _)| !LIBRARIES.contains(&library))
}

/// The small ones, and the round ones with their neighbours, that fit a type such as `u8`.
fn numbers(word: &str) -> Option<BTreeSet<i64>> {
    let (is_signed, bits) = (word.starts_with('i'), word.strip_prefix(['i', 'u'])?.parse::<u32>().ok()?);
    let most = i64::MAX >> (63 - (bits - u32::from(is_signed)).min(63));
    let tens = (3..18).flat_map(|power| (1..10).map(move |digit| digit * 10i64.pow(power)));
    let round = tens.chain((10..63).map(|power| 1 << power)).flat_map(|it| [it - 1, it, it + 1]);
    let signed = (0..=1024).chain(round).flat_map(|it| [it, -it]);
    Some(signed.filter(|it| (if is_signed { -most - 1 } else { 0 }..=most).contains(it)).collect())
}

fn steps(turns: &[Turn]) -> Vec<Step<'static>> {
    turns.iter().map(|it| it.step).collect()
}

/// The names that a sample of the struct writes. There are none if no sample can be made.
pub(super) fn written_names(stored: StoredType, turns: &[Turn]) -> Vec<String> {
    let whole = (stored.written)(&steps(turns), None).and_then(|it| rmpv::decode::read_value(&mut &*it).ok());
    let part = whole.as_ref().and_then(|it| turns.iter().try_fold(it, |value, turn| turn.way.find(value)));
    let entries = part.and_then(Value::as_map).into_iter().flatten();
    entries.filter_map(|(name, _)| Some(name.as_str()?.into())).collect()
}

impl Way {
    fn find<'v>(&self, value: &'v Value) -> Option<&'v Value> {
        match self {
            Way::Same => Some(value),
            Way::Item(at) => value.as_array()?.get(*at),
            Way::Key => Some(&value.as_map()?.first()?.0),
            Way::Value => Some(&value.as_map()?.first()?.1),
            Way::Named(names) => {
                let is_it = |name: &Value| names.iter().any(|it| name.as_str() == Some(it));
                Some(&value.as_map()?.iter().find(|it| is_it(&it.0))?.1)
            }
        }
    }
}
