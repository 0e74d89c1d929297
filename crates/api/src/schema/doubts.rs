//! The stored names that went out of our sight and are not written again. Each is settled by
//! [trials](super::trials), or the read is refused. Doubts that ask the same question share their trials.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use rmpv::ValueRef as Value;
use xxhash_rust::xxh3::xxh3_64;

use super::excerpt::{Field, encode};
use super::misread::looks_renamed;
use super::noted::{Written, chain, digest, items_of, kind, parse, text};
use super::trials::{Scope, Trials};

pub(super) struct Doubt<'a> {
    /// The path to the field's value: so much of the path of the doubt before, and then the rest.
    pub path: (usize, Vec<usize>),
    pub field: &'a Field<'a>,
    pub proof: Proof<'a>,
}

/// What would settle a doubt.
pub(super) enum Proof<'a> {
    /// The struct lacks no field. It remains to show that no other field or variant would take the value.
    IsAdded { written: Written<'a>, place: u64 },
    /// The struct reads the name, though it may be `missing` some field. It has a question for each [`Scope`],
    /// unless we cannot tell what has become of it.
    IsRead { missing: Option<&'a str>, questions: Option<[u64; 3]> },
}

/// `noted` is what the type has made of the whole.
pub(super) fn settle(doubts: &[Doubt], trials: &Trials, noted: &Value) -> Result<(), String> {
    let mut court = Court { trials, settled: BTreeSet::new() };
    let structs = LazyCell::new(|| {
        let mut structs = BTreeSet::new();
        list_structs(noted, &mut structs);
        structs
    });
    let (mut path, mut added) = (Vec::new(), None::<Vec<usize>>);
    for Doubt { path: (shared, rest), field, proof } in doubts {
        path.truncate(*shared);
        path.extend(rest);
        if added.as_ref().is_some_and(|added| path.starts_with(added)) {
            continue;
        }
        let (map, name) = (&path[..path.len() - 1], text(&field.0).unwrap_or_default());
        match proof {
            Proof::IsAdded { written, place } => court.is_added(map, field, written, *place)?,
            Proof::IsRead { questions, .. } if court.is_read(map, field, *questions)? => {}
            Proof::IsRead { missing, .. } => {
                // In a set, it may have been compared with another item. That cannot be if it is the only one.
                let alone = trials.alone(map);
                let alone = alone.as_deref().and_then(|bytes| parse(bytes).ok());
                let (written, place) = (alone.as_ref())
                    .and_then(|alone| find_if_complete(trials.whole, alone, map))
                    // Alone, it could be taken for another variant.
                    .filter(|(it, _)| !trials.has_passed_over || structs.contains(&identity(it)))
                    .ok_or_else(|| refusal(*missing, name))?;
                court.is_added(map, field, &written, place)?;
                added = Some(path.clone());
            }
        }
    }
    Ok(())
}

struct Court<'a> {
    trials: &'a Trials<'a>,
    /// The questions that have had a harmless answer.
    settled: BTreeSet<u64>,
}

impl Court<'_> {
    /// Whether a value would fit some field is taken to depend only on its kind. A variant that was passed over may
    /// also care for its name, and for the `place` in the type.
    fn is_added(
        &mut self,
        path: &[usize],
        (key, value): &Field,
        written: &Written,
        place: u64,
    ) -> Result<(), String> {
        let name = text(key).unwrap_or_default();
        let fit = chain(xxh3_64(&encode(written.about().into_iter().chain(written.names()))), kind(value));
        let is_new_fit = self.settled.insert(fit);
        let is_new_here =
            self.trials.has_passed_over && self.settled.insert(chain(chain(fit, place), digest(key)));
        if !is_new_fit && !is_new_here {
            return Ok(());
        }
        let trial = self.trials.of(path, name)?;
        if is_new_fit && trial.is_second_hand(value) {
            return Err(refusal(None, name));
        }
        if is_new_fit && trial.has_field_for(value, written.fields.len(), written.tag.is_some()) {
            return Err(format!("`{name}` is stored but unknown, and may be a field that is missing"));
        }
        if trial.has_rival(value, &Vec::from_iter(written.names().filter_map(text))) {
            return Err(format!(
                "`{name}` is stored but unknown, and may belong to an earlier untagged variant"
            ));
        }
        Ok(())
    }

    fn is_read(
        &mut self,
        path: &[usize],
        (key, value): &Field,
        questions: Option<[u64; 3]>,
    ) -> Result<bool, String> {
        if questions.iter().flatten().any(|question| self.settled.contains(question)) {
            return Ok(true);
        }
        let trial = self.trials.of(path, text(key).unwrap_or_default())?;
        let mut scope: Option<Scope> = trial.reads();
        let first_hand = questions.map(|questions| chain(questions[Scope::All as usize], 0));
        if scope.is_some() && first_hand.is_none_or(|it| !self.settled.contains(&it)) {
            match trial.is_second_hand(value) {
                true => scope = scope.filter(|_| trial.reads_at_second_hand()),
                false => self.settled.extend(first_hand),
            }
        }
        self.settled.extend(scope.zip(questions).map(|(scope, questions)| questions[scope as usize]));
        Ok(scope.is_some())
    }
}

/// What has become of the map at `path`, and its place, if it is a struct that lacks no field. Each collection
/// on the way must have only one item in `noted`.
fn find_if_complete<'a>(
    mut stored: &Value,
    mut noted: &'a Value<'a>,
    path: &[usize],
) -> Option<(Written<'a>, u64)> {
    let mut place = 0;
    for &at in path {
        let step;
        (stored, noted, step) = match (stored, noted) {
            (Value::Array(items), Value::Array(read)) => match items_of(read) {
                ([only], true) => (&items[at], only, 0),
                (read, is_collection) => (&items[at], read.get(at).filter(|_| !is_collection)?, at as u64),
            },
            (Value::Map(fields), Value::Map(read)) => {
                let (field, written) = (&fields[at / 2], Written::of(read));
                let read = match written.fields {
                    [only] if written.is_collection => only,
                    read => read.iter().find(|it| it.0 == field.0)?,
                };
                let step = written.step(&field.0);
                if at % 2 == 0 { (&field.0, &read.0, step) } else { (&field.1, &read.1, step) }
            }
            _ => return None,
        };
        place = chain(place, step);
    }
    let (Value::Map(stored), Value::Map(read)) = (stored, noted) else { return None };
    let written = Written::of(read);
    let is_complete = written.is_struct()
        && written.skipped.is_some()
        && written.names().all(|name| stored.iter().any(|it| it.0 == *name));
    is_complete.then_some((written, place))
}

/// Stands for a struct's type and contents.
fn identity(written: &Written) -> u64 {
    written.fields.iter().map(|(_, value)| digest(value)).fold(xxh3_64(&encode(written.about())), chain)
}

fn list_structs(noted: &Value, structs: &mut BTreeSet<u64>) {
    match noted {
        Value::Array(items) => items.iter().for_each(|item| list_structs(item, structs)),
        Value::Map(entries) => {
            let written = Written::of(entries);
            structs.extend(written.is_struct().then(|| identity(&written)));
            written
                .fields
                .iter()
                .flat_map(|(key, it)| [key, it])
                .for_each(|part| list_structs(part, structs));
        }
        _ => {}
    }
}

fn refusal(missing: Option<&str>, stranger: &str) -> String {
    let hidden = || {
        format!(
            "`{stranger}` is stored but unknown, and serde does not show whether its struct has it under \
             another name, as in one that is flattened"
        )
    };
    missing.map_or_else(hidden, |field| looks_renamed(field, stranger))
}
